//! `examples/cache.rs` ends up with exactly the ring's articles, whatever is killed meanwhile.

#[path = "../../../../examples/cache.rs"]
#[allow(dead_code, reason = "its main reads the command line")]
mod example;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use torc_etcd_api::pb;

use crate::support::client::{Client, Request, put};
use crate::support::fleet::{Fleet, eventually};
use crate::watch::watcher::write;

type Articles = BTreeMap<String, String>;

async fn edit_some(client: &Client, articles: &mut Articles) {
    for _ in 0..60 {
        let title = format!("Grass {}", rand::random_range(0..30));
        let (key, file) = (format!("article/{title}"), format!("{title}.txt"));
        let request = if rand::random_ratio(1, 4) {
            articles.remove(&file);
            Request::RequestDeleteRange(pb::DeleteRangeRequest { key: key.into(), ..Default::default() })
        } else {
            let text = rand::random::<u64>().to_string();
            articles.insert(file, text.clone());
            put(key, text)
        };
        write(client, request).await;
    }
}

async fn await_copy(folder: &Path, articles: &Articles) {
    eventually(async || {
        let files = fs::read_dir(folder.join("articles")).into_iter().flatten().flatten();
        let mut copy = Articles::from_iter(files.map(|file| {
            (file.file_name().into_string().unwrap(), fs::read_to_string(file.path()).unwrap_or_default())
        }));
        copy.remove("untouched");
        (copy == *articles)
            .then_some(())
            .ok_or_else(|| format!("the cache has {copy:?}, and not {articles:?}"))
    })
    .await
}

#[tokio::test]
async fn the_cache_resumes_after_a_kill_and_at_another_node_and_refills_after_a_compaction() {
    let mut fleet = Fleet::found(5).await;
    let folder = fleet.folder().join("cache");
    let endpoints = Vec::from_iter(fleet.running().map(|node| node.client.to_string()));
    let client = Client::new(fleet[4].client);
    let mut articles = Articles::new();
    // The cache is dropped wherever it is once `work` is done, and keeps nothing but its folder.
    let run_during = async |work: &mut (dyn Future<Output = ()> + Unpin)| {
        tokio::select! {
            ended = example::run(&folder, endpoints.clone()) => panic!("the cache has ended: {ended:?}"),
            () = work => {}
        }
    };

    edit_some(&client, &mut articles).await;
    run_during(&mut Box::pin(async {
        await_copy(&folder, &articles).await;
        edit_some(&client, &mut articles).await;
    }))
    .await;

    // A refill would remove this file.
    let untouched = folder.join("articles/untouched");
    fs::write(&untouched, "").unwrap();
    edit_some(&client, &mut articles).await;
    run_during(&mut Box::pin(async {
        await_copy(&folder, &articles).await;
        fleet.kill([0]).await;
        edit_some(&client, &mut articles).await;
        await_copy(&folder, &articles).await;
    }))
    .await;
    assert!(untouched.exists());

    edit_some(&client, &mut articles).await;
    let revision = write(&client, put("other", "")).await;
    client.post("/v3/kv/compaction", &format!(r#"{{"revision": {revision}}}"#)).await.unwrap();
    run_during(&mut Box::pin(await_copy(&folder, &articles))).await;
    assert!(!untouched.exists());
}
