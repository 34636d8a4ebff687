# etcd's own tests, run against torc

We ran the test suites of etcd and of three of its other clients against a ring. This page lists every test that passes on etcd and
fails on torc, with the reason.

| suite | pass on etcd | of those, pass on torc |
|---|--:|--:|
| etcd 3.4.23: `clientv3/integration`, `concurrency` and `ordering` | 186 | 132 |
| etcd 3.4.23: the tests in `integration` of keys, watches, leases, locks, elections and recipes | 99 | 65 |
| Python's `aetcd` 1.0.0 | 61 | 54 |
| Python's `etcd3gw` 2.8.0 | 23 | 23 |
| Rust's `etcd-client` 0.21.1 | 23 | 16 |
| all | 392 | 290 |

A failing test stops at its first complaint, so the reason given is that of the first. Some tests have short timeouts, and can also
fail on a busy machine: `TestBarrierMultiNode` did in one of three runs. The tests of that recipe pass only if the barrier is released before its waiters have looked,
[since a waiter that finds it raised is not released](../bugs/shared-revisions.md#what-stays-open).

## Running them

The suites are not part of `scripts/test`, because they take about a quarter of an hour and need Go.

```sh
scripts/setup && cargo build && sudo apt install golang-go golang-etcd-server-dev
scripts/suites/run /tmp/suites build
scripts/suites/run /tmp/suites etcd
scripts/suites/run /tmp/suites torc
scripts/suites/run /tmp/suites compare
```

Each test gets a fresh ring of three nodes, in a network namespace of its own. The tests themselves are not changed. etcd's tests start
a cluster within their own process, and reach each member through a proxy. `scripts/suites/redirect.go` leads those proxies to the ring's
nodes instead, and pauses a node while its member is stopped. Anything else that a test does to its cluster misses the ring, so a few of the
tests of partitions pass without having tested much. [The drill](../../docs/testing.md) covers those faults.

## Revisions are not consecutive: 28 tests

| reason | tests |
|---|---|
| They expect small revisions such as 2 or 3, or take 100 or 1,000 to lie in the future. | `TestKVCompact`, `TestKVCompactError`, `TestKVDelete`, `TestKVGetRetry`, `TestLeasingTxnOwnerIf`, `TestMirrorSync`, `TestNamespaceWatch`, `TestWatchRequestProgress`, `TestWatchResumeInitRev`, `TestV3RangeRequest`, `TestV3TxnInvalidRange`, `TestV3TxnRangeCompare`, `TestV3WatchEmptyKey`, `TestV3WatchFromCurrentRevision`, `TestV3WatchFutureRevision`, `TestV3WatchMultipleEventsPutUnsynced`, `TestV3WatchMultipleEventsTxnSynced`, `TestV3WatchMultipleEventsTxnUnsynced`, `TestV3WatchMultipleStreamsSynced`, `TestV3WatchMultipleStreamsUnsynced`, `TestV3WatchWithFilter` |
| They expect the revision to stand still between writes. In torc every read has a revision of its own. | `TestKVRange`, `TestLeasingPutInvalidateExisting`, `TestLeasingPutInvalidateNew`, `TestV3DeleteRange`, `TestV3LeaseNegativeID`, `TestV3TxnRevision` |
| It expects the next write to have the next revision. | `TestV3WatchCurrentPutOverlap` |

## User management: 7 tests

| reason | tests |
|---|---|
| They add users or roles, or switch authentication on or off. | aetcd's `test_auth`, `TestGetTokenWithoutAuth`, `TestRoleError`, `TestUserError`, `TestUserErrorAuth`, etcd-client's `test_role`, etcd-client's `test_user` |

## etcd's insides: 67 tests

| reason | tests |
|---|---|
| They change the membership of Raft's cluster through the API. | `TestBalancerSupportLearner`, `TestKVForLearner`, `TestMaxLearnerInCluster`, `TestMemberAdd`, `TestMemberAddForLearner`, `TestMemberAddWithExistingURLs`, `TestMemberPromote`, `TestMemberPromoteMemberNotExist`, `TestMemberPromoteMemberNotLearner`, `TestMemberRemove`, `TestMemberUpdate` |
| They expect exactly one leader, or move it. | `TestMaintenanceMoveLeader`, `TestMaintenanceStatus`, etcd-client's `test_move_leader` |
| They expect a change of leader to give leases their whole time again. | `TestV3LeaseCheckpoint`, `TestV3LeasePrmote` |
| They cut the links between etcd's own members, which does nothing to the ring, and wait for the effect. | `TestBalancerUnderNetworkPartitionWatchFollower`, `TestBalancerUnderNetworkPartitionWatchLeader`, `TestDropReadUnderNetworkPartition`, `TestEndpointSwitchResolvesViolation`, `TestV3LeaseFailover` |
| They expect a member that loses its leader to end its streams at once, even idle ones. A node says "no leader" only once it has failed to do something, which takes some seconds. | `TestWatchWithRequireLeader`, `TestGRPCStreamRequireLeader`, `TestV3LeaseRequireLeader` |
| They expect a member without a majority to answer a `serializable` read from its own copy. | `TestBalancerUnderServerStopInflightSerializableGetOnRestart`, `TestLeasingGetSerializable`, `TestDetectKvOrderViolation`, `TestDetectTxnOrderViolation`, `TestUnresolvableOrderViolation` |
| They hash, defragment or copy the file of etcd's database. | aetcd's `test_hash`, aetcd's `test_snapshot`, `TestMaintenanceHashKV`, `TestMaintenanceSnapshotError`, `TestMaintenanceSnapshotErrorInflight`, etcd-client's `test_defragment`, etcd-client's `test_hash`, etcd-client's `test_hash_kv`, etcd-client's `test_snapshot`, `TestV3Hash`, `TestV3HashKV`, `TestV3HashRestart` |
| They raise alarms by hand. | aetcd's `test_create_alarm_all_members`, aetcd's `test_create_alarm_specific_member`, aetcd's `test_disarm_alarm`, aetcd's `test_list_alarms` |
| They rely on the server's limits on requests or on its quota, which they set or take to be etcd's defaults. torc's limits are higher. | `TestKVLargeRequests`, `TestKVPutError`, `TestTxnError`, `TestV3LargeRequests`, `TestV3StorageQuotaAPI`, `TestV3TooLargeRequest`, `TestV3TxnTooManyOps` |
| They set the server's interval between notices of progress. torc's is five seconds. | `TestConfigurableWatchProgressNotifyInterval`, `TestWatchWithProgressNotify` (in both packages), `TestWatchWithProgressNotifyNoEvent` |
| They expect events to be grouped into responses as etcd happens to group them: one in each, or 10 MB in one. | `TestWatchFragmentDisable`, `TestWatchFragmentDisableWithGRPCLimit`, `TestWatchFragmentEnable`, `TestWatchFragmentEnableWithGRPCLimit`, `TestWatchMultiWatcher` |
| They read the metrics of the etcd in the test's own process. | `TestWatchCancelOnServer`, `TestV3WatchCancellation` |
| They give that etcd certificates of their own, and the ring of the test speaks plain text. | `TestTLSGRPCAcceptSecureAll`, `TestTLSReloadAtomicReplace`, `TestTLSReloadCopy`, `TestTLSReloadCopyIPOnly` |
