//! Recognises etcd's snapshot files, which only etcd can read.

/// So many bytes at the start of a file tell.
pub const HEAD_BYTES: usize = 20;
/// That of bbolt's files, after the header of their first page.
const MAGIC: u32 = 0xED0C_DAED;

pub const ADVICE: &str =
    "it is a snapshot of etcd, which only etcd can read. Start one on it, and import from that:
  etcdctl snapshot restore FILE --data-dir restored     # etcdutl, from etcd 3.6 on
  etcd --data-dir restored --listen-client-urls http://127.0.0.1:12379 \
--advertise-client-urls http://127.0.0.1:12379 --listen-peer-urls http://127.0.0.1:12380 &
  torc import --from 127.0.0.1:12379";

pub fn is_snapshot(head: &[u8]) -> bool {
    head.get(..HEAD_BYTES).is_some_and(|head| head.ends_with(&MAGIC.to_le_bytes()))
}
