//! A following backup whose certificate is limited to prefixes, and so may not look at the ring.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::support::fleet::{Fleet, eventually};
use crate::support::{etcdctl, torc};

struct Site {
    fleet: Fleet,
    /// The flags for each certificate.
    admin: String,
    bot: String,
}

impl Site {
    fn run(&self, mut command: Command, line: &str) -> Result<String, String> {
        command.current_dir(self.fleet.folder());
        let output =
            command.args(line.split_whitespace().chain(self.admin.split_whitespace())).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(said) } else { Err(said) }
    }

    /// Writes until the time of this node's ring is beyond `revision`.
    async fn write_beyond(&self, node: usize, key: &str, revision: i64) -> i64 {
        eventually(async || {
            let said = self.run(etcdctl(self.fleet[node].client), &format!("put {key} written -w json"))?;
            let answer: Value = serde_json::from_str(&said).map_err(|_| said.clone())?;
            answer["header"]["revision"].as_i64().filter(|&written| written > revision).ok_or(said)
        })
        .await
    }

    /// The last revision in the names of such files.
    fn saved(&self, kind: &str) -> i64 {
        let files = fs::read_dir(self.fleet.folder().join("backups")).into_iter().flatten();
        let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
        let revision =
            |name: String| name.strip_prefix(kind)?.strip_suffix(".torc")?.rsplit('-').next()?.parse().ok();
        names.filter_map(revision).max().unwrap_or(0)
    }

    /// Follows until the folder can be restored to a write of `key`.
    async fn follow_through(&self, node: usize, key: &str) {
        let line = format!(
            "backup backups --follow --prefix bot/ --save-every=300ms --endpoint={} {}",
            self.fleet[node].client, self.bot
        );
        let mut follower = tokio::process::Command::from(torc());
        follower.current_dir(self.fleet.folder()).args(line.split_whitespace()).stdout(Stdio::null());
        let mut follower = follower.kill_on_drop(true).spawn().unwrap();
        let written = self.write_beyond(node, key, self.saved("changes")).await;
        eventually(async || {
            self.write_beyond(node, "bot/tick", 0).await;
            let last = self.saved("changes").max(written);
            self.run(torc(), &format!("restore backups --check --until-revision={last}"))
        })
        .await;
        follower.kill().await.unwrap();
    }
}

#[tokio::test]
async fn a_limited_follower_carries_nothing_over_from_a_majority_that_has_served_beyond_its_recovery() {
    let fleet = Fleet::found_with_tls(5).await;
    let admin = fleet.authority("certify admin --role admin");
    let bot = fleet.authority("certify bot --role read-only --prefix bot/");
    let mut site = Site { fleet, admin, bot };
    site.follow_through(4, "bot/first").await;

    site.fleet.give_up(2..5, &site.admin).await;
    let recovered = site.write_beyond(0, "clock", 0).await;
    site.fleet.await_whole().await;

    site.fleet.kill([0, 1, 5, 6, 7]).await;
    (2..5).for_each(|number| site.fleet.start(number));
    // Only a leap of its own takes the majority's time beyond the survivors'.
    site.fleet.give_up(2..3, &site.admin).await;
    site.fleet.restart_at_time(3, recovered).await;
    site.write_beyond(4, "clock", recovered).await;
    site.follow_through(4, "bot/lost").await;

    site.fleet.kill([3, 4, 8]).await;
    site.fleet[0].advance_time(site.saved("changes"));
    [0, 1, 5, 6, 7].into_iter().for_each(|number| site.fleet.start(number));
    site.write_beyond(0, "clock", site.saved("changes")).await;
    site.follow_through(0, "bot/later").await;
    let survivor = site.fleet[0].client;
    let last = site.saved("changes");
    let line = format!("restore backups --until-revision={last} --overwrite --dry-run --endpoint={survivor}");
    let plan = eventually(async || site.run(torc(), &line)).await;
    assert!(!plan.contains("bot/lost"), "the ring never was in that state: {plan}");
}
