//! Endpoints fall silent, pass to another ring, or stop accepting a certificate.

use torc_client::{Certificates, Database, Error, Options};

use super::runner::{LANGUAGES, Runner, Step, get, list, put, python};
use super::switchboard::Switchboard;
use crate::support::fleet::Fleet;
use crate::support::{Ring, TIMEOUT, TORC, said_by};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_function_starts_over_if_its_endpoint_passes_to_another_ring() {
    let rings = [Ring::start(5), Ring::start(5)];
    let [old, new] = rings.each_ref().map(|ring| ring.endpoints[0]);
    // The new ring's keys are the older ones, so no compare of revisions tells them apart.
    for (node, value) in [(new, "new"), (old, "old")] {
        let mut runner = Runner::start(LANGUAGES[1], &[node.to_string()]).await;
        runner.run(&[put("a/1", value), put("b/1", value)]).await;
    }
    for language in LANGUAGES {
        for ending in [vec![list("b")], vec![list("b"), put("written", "")], vec![put("written", "")], vec![]]
        {
            let board = Switchboard::to(old).await;
            let mut runner = Runner::start(language, std::slice::from_ref(&board.address)).await;
            runner.run(&[put("takes a lease", "")]).await;
            let steps = [vec![list("a"), list("c"), board.switch(Some(new))], ending].concat();
            let ran = runner.try_run(&steps).await;
            // A commit that was sent as the connection broke may have reached the old ring.
            if ran.kind_of_error() != Some("unknown") {
                assert_eq!(ran.error, None);
                let values = Vec::from_iter(ran.reads.iter().flatten().map(|(_, value)| value));
                assert!(values.iter().all(|value| *value == "new"), "{language:?}: {steps:?}: {ran:?}");
            }
        }
        // Here the connection breaks before the commit.
        let board = Switchboard::to(old).await;
        let mut runner = Runner::start(language, std::slice::from_ref(&board.address)).await;
        let ran = runner.run(&[list("a"), board.switch(Some(new)), put("written", "")]).await;
        assert_eq!(ran.reads, [[("a/1".into(), "new".into())]], "{language:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_function_gets_past_a_whole_site_of_silent_endpoints() {
    let ring = Ring::start(5);
    // The first of them may refuse its connections instead.
    let firsts = [None, Some(([127, 0, 0, 1], 1).into())];
    for (language, first) in LANGUAGES.into_iter().flat_map(|language| firsts.map(|first| (language, first)))
    {
        let mut silent = Vec::new();
        for _ in 0..6 {
            silent.push(Switchboard::to(ring.endpoints[0]).await);
        }
        let endpoints = silent.iter().map(|board| board.address.clone());
        let endpoints = Vec::from_iter(endpoints.chain([ring.endpoints[1].to_string()]));
        let mut runner = Runner::with_timeout(language, &endpoints, 100).await;
        let steps = silent.iter().map(|board| board.switch(None));
        let steps = steps.chain([silent[0].switch(first), get("key"), put("key", "")]);
        runner.run(&Vec::from_iter(steps)).await;
    }
}

#[tokio::test]
async fn the_library_in_rust_reads_a_renewed_certificate() -> Result<(), Error> {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify app --role read-write");
    let [cacert, cert, key] = ["ca.crt", "app.crt", "app.key"].map(|it| fleet.folder().join(it));
    let options = Options { timeout: TIMEOUT, certificates: Some(Certificates { cacert, cert, key }) };
    let db = Database::connect_with([fleet.endpoint().to_string()], options).await?;
    fleet.authority("certify app --role read-write");
    fleet.authority(&format!("revoke app --keep-newest --endpoint {}", fleet.endpoint()));
    assert_eq!(db.transact(async |mut tr| tr.get("key").await).await?, None);
    Ok(())
}

#[tokio::test]
async fn the_library_in_python_outlasts_forks_sleep_renewals_and_dead_connections() {
    let fleet = Fleet::found_with_tls(5).await;
    fleet.authority("certify app --role read-write");
    said_by(python().arg("mishaps.py").arg(fleet.folder()).arg(fleet.endpoint().to_string()).arg(TORC))
        .unwrap_or_else(|said| panic!("{said}"));
}

#[tokio::test]
async fn a_commit_that_reaches_no_node_is_refused_and_not_called_unknown() {
    for language in LANGUAGES {
        let ring = Ring::start(5);
        let endpoints = [ring.endpoints[0].to_string()];
        let mut runner = Runner::with_timeout(language, &endpoints, 10).await;
        while runner.try_run(&[put("takes a lease", "")]).await.error.is_some() {}
        drop(ring);
        // The read finds the connection broken.
        assert_eq!(runner.try_run(&[get("key")]).await.kind_of_error(), Some("refused"));
        let ran = runner.try_run(&[Step::Add("key".into(), 1)]).await;
        assert_eq!(ran.kind_of_error(), Some("refused"), "{language:?}: {ran:?}");
    }
}
