//! What a certificate with key prefixes may do with leases, locks and compaction.

use crate::support::etcdctl;
use crate::support::fleet::Fleet;

#[tokio::test]
async fn a_lease_belongs_to_those_who_may_write_all_that_its_grantor_may() {
    let fleet = Fleet::found_with_tls(5).await;
    let certify = |line: &str| fleet.authority(&format!("certify {line}"));
    let bot = certify("bot --role read-write --prefix bot/");
    let other = certify("other --role read-write --prefix other/");
    let reader = certify("reader --role read-only");
    let admin = certify("admin --role admin");
    let run = |flags: &str, line: &str| {
        let mut command = etcdctl(fleet[0].client);
        let output = command
            .current_dir(fleet.folder())
            .args(flags.split_whitespace())
            .args(line.split(' '))
            .output()
            .unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let is_denied = |flags: &str, line: &str| run(flags, line).contains("permission denied");

    assert!(is_denied(&reader, "lease grant 600"));
    let granted = run(&bot, "lease grant 600");
    let lease = granted.split(' ').nth(1).unwrap();
    assert!(is_denied(&bot, &format!("put other/key value --lease {lease}")));
    assert_eq!(run(&bot, &format!("put bot/key value --lease {lease}")), "OK\n");
    assert_eq!(run(&other, &format!("put other/key value --lease {lease}")), "OK\n");

    let inspect = format!("lease timetolive --keys {lease}");
    assert!(run(&bot, &inspect).contains("[bot/key]"));
    assert!(run(&reader, &inspect).contains("[bot/key other/key]"));
    assert!(is_denied(&other, &inspect));
    assert!(run(&reader, "lease list").contains(lease) && !run(&other, "lease list").contains(lease));
    for stranger in [&other, &reader] {
        assert!(is_denied(stranger, &format!("lease keep-alive --once {lease}")));
        assert!(is_denied(stranger, &format!("lease revoke {lease}")));
    }
    assert!(run(&bot, &format!("lease keep-alive --once {lease}")).contains("TTL(600)"));
    assert!(run(&admin, &format!("lease revoke {lease}")).contains("revoked"));

    assert_eq!(run(&bot, "lock bot/job -- echo held"), "held\n");
    assert!(is_denied(&bot, "lock other/job -- echo held"));
    assert!(is_denied(&bot, "compaction 1"));
    assert!(!is_denied(&admin, "compaction 1"));
}
