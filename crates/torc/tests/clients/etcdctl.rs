//! etcd's own command line works against a ring, unchanged.

use std::io::{Seek, Write};

use crate::support::{Ring, etcdctl};

#[test]
fn etcdctl_works_through_any_node() {
    let ring = Ring::start(5);
    let mut endpoints = ring.endpoints.iter().cycle();
    let mut run = |arguments: &str, input: &str| {
        let mut stdin = tempfile::tempfile().unwrap();
        stdin.write_all(input.as_bytes()).and_then(|()| stdin.rewind()).unwrap();
        let output =
            etcdctl(*endpoints.next().unwrap()).args(arguments.split(' ')).stdin(stdin).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success(), "etcdctl {arguments}: {printed}");
        printed
    };

    assert_eq!(run("put grass/big bluestem", ""), "OK\n");
    assert_eq!(run("put grass/switch panicum", ""), "OK\n");
    assert_eq!(run("get grass/big", ""), "grass/big\nbluestem\n");
    assert_eq!(run("get grass/ --prefix --order DESCEND --limit 1", ""), "grass/switch\npanicum\n");

    let rename = "value(\"grass/big\") = \"bluestem\"\n\nput grass/big andropogon\n\nget grass/big\n\n";
    assert_eq!(run("txn", rename), "SUCCESS\n\nOK\n");
    assert_eq!(run("txn", rename), "FAILURE\n\ngrass/big\nandropogon\n");

    assert_eq!(run("del grass/ --prefix", ""), "2\n");
    assert_eq!(run("get grass/ --prefix", ""), "");

    assert!(run("endpoint health", "").contains("is healthy"));
    assert!(run("endpoint status", "").contains("3.4."));
    // These are asked by their URLs, which this client sends in place of a host.
    assert!(run("endpoint status --cluster", "").contains("http://"));
    assert!(run("member list", "").contains("started"));
    assert_eq!(run("alarm list", ""), "");
}
