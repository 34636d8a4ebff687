//! `torc status`: the state of a ring, for a person or for a script.

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::process::ExitCode;

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use comfy_table::{Table, presets};
use indicatif::{HumanBytes, HumanDuration};
use serde_json::{Value, json};
use torc_protocol::keys::{Key, KeyRange};
use torc_protocol::report::{ContactReport, CoverReport, Report, UnreachablePeer};
use torc_protocol::time::Timestamp;
use torc_tls::Forbidden;
use torc_topology::{
    Member, Move, ReplicaStatus, Segment, Severity, Topology, Verdict, abridge, client_ops_per_second,
};

use crate::caller::Caller;
use crate::flags::Entrance;

/// The exit code when the ring needs a person. With `--json` the report says so instead.
const NEEDS_PERSON: u8 = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    entrance: Entrance,
    // Gains output that a program can read. It is off because people read the text more easily. Turn it on in
    // scripts. The gain was not measured. No journal entry is about this flag; journal/decisions/seeing-the-ring.md is
    // about how the nodes are asked.
    /// Print JSON, with keys in base64 and "" for the open end
    #[arg(long)]
    json: bool,
    // Gains a quicker answer from a ring that is changing. It is off because a change of view may then look
    // like a flaw. Turn it on if you ask again and again anyway. The gain was not measured. No journal entry
    // is about this flag; journal/decisions/seeing-the-ring.md is about how the nodes are asked.
    /// Ask each node once, although a change of view may then look like a flaw
    #[arg(long)]
    once: bool,
    /// Show only this key's replicas, and the route to each
    #[arg(long, value_name = "KEY", conflicts_with = "json")]
    locate: Option<OsString>,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let caller = Caller::new(&args.entrance.certificates)?;
    let mut topology = match caller.look(&args.entrance.endpoint, args.once).await {
        // No key can be located among the numbers that a monitor gets for the borders.
        Err(refusal) if refusal.is::<Forbidden>() && args.locate.is_none() => {
            caller.look_without_keys(&args.entrance.endpoint).await?
        }
        topology => topology?,
    };
    // A node of 0.2.0 does not tell.
    topology.leaps = caller.leaps(topology.endpoint.as_deref().unwrap_or_default()).await.unwrap_or_default();
    if topology.verdict().severity == Severity::Well {
        let check = || caller.check_health(topology.endpoint.as_deref().unwrap_or_default());
        // One failure may be a moment's.
        let health = if check().await.is_ok() { Ok(()) } else { check().await };
        topology.failed_check = health.err().map(|error| format!("{error:#}"));
    }
    let last_backup = caller.last_backup(topology.endpoint.as_deref().unwrap_or_default()).await;
    let last_backup = last_backup.ok().flatten().map(Timestamp);
    let text = match args.locate {
        Some(key) => format!("{}\n\n{}", verdict(&topology), replicas_of(&topology, &key.into_vec().into())),
        None if args.json => format!("{:#}", as_json(&topology, last_backup)),
        None => as_text(&topology, last_backup),
    };
    print(&text)?;
    let needs_person = topology.verdict().severity == Severity::NeedsPerson;
    Ok(if needs_person && !args.json { ExitCode::from(NEEDS_PERSON) } else { ExitCode::SUCCESS })
}

pub fn print(text: &str) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        // A reader such as `head` has seen all that it wants.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

fn as_json(topology: &Topology, last_backup: Option<Timestamp>) -> Value {
    let node = |node: &Report| {
        json!({
            "id": format!("{:016x}", node.peer.id.0),
            "client": node.client_address,
            "client_reachable": !topology.relayed.contains(&node.peer.id),
            "peer": node.peer.address,
            "site": node.location.site,
            "host": node.location.host,
            "release": node.release,
            "wire": node.speaks,
            "bytes": node.bytes,
            "ops_per_second": node.ops_per_second,
            "clock_offset_ms": node.clock_offset_ms,
            "leaving": node.leaving,
            "keeps_restarting": node.keeps_restarting,
            "slow": node.slow,
            "sick": node.sick,
            "client_ops_per_second": client_ops_per_second(node),
            "space": node.room.space,
            "spare_bytes": node.room.spare,
            "disk_free_bytes": node.vitals.disk.map(|disk| disk.free),
            "invitation_seconds_left": node.vitals.invitation_secs,
            "authority": node.vitals.authority,
        })
    };
    let gateway = |gateway: &Report| {
        json!({
            "client": gateway.client_address,
            "peer": gateway.peer.address,
            "site": gateway.location.site,
            "host": gateway.location.host,
            "release": gateway.release,
            "wire": gateway.speaks,
            "client_ops_per_second": client_ops_per_second(gateway),
            "invitation_seconds_left": gateway.vitals.invitation_secs,
            "plain_certificate_seconds_left": gateway.vitals.plain_certificate_secs,
            "authority": gateway.vitals.authority,
        })
    };
    let end_of =
        |range: &KeyRange| range.end.key().map(|end| BASE64_STANDARD.encode(end)).unwrap_or_default();
    let cover = |CoverReport { range, is_open, .. }: &CoverReport| json!({ "start": BASE64_STANDARD.encode(&range.start), "end": end_of(range), "open": is_open });
    let segment = |segment: &Segment| {
        json!({
            "start": BASE64_STANDARD.encode(&segment.range.start),
            "end": end_of(&segment.range),
            "epoch": segment.epoch,
            "bytes": segment.bytes,
            "members": Vec::from_iter(segment.with(ReplicaStatus::Voting).filter_map(|member| member.client)),
            "covers": Vec::from_iter(segment.covers.iter().map(cover)),
            "damaged": Vec::from_iter(segment.members.iter().filter(|it| !it.damaged.is_empty()).filter_map(|it| it.client)),
            "thin_voters": Vec::from_iter(segment.with(ReplicaStatus::Thin).filter_map(|member| member.client)),
        })
    };
    let unreachable = |node: &UnreachablePeer| json!({ "peer": node.address, "site": node.location.site, "host": node.location.host, "reason": node.reason });
    let verdict = topology.verdict();
    json!({
        "needs_person": verdict.severity == Severity::NeedsPerson,
        "recovering": topology.is_recovering(),
        "concerns": Vec::from_iter(verdict.concerns.iter().map(|concern| &concern.text)),
        "nodes": Vec::from_iter(topology.nodes.iter().map(node)),
        "gateways": Vec::from_iter(topology.gateways.iter().map(gateway)),
        "segments": Vec::from_iter(topology.segments.iter().map(segment)),
        "oldest_hold": topology.oldest_hold().map(|hold| json!({ "revision": hold.at.0, "age_seconds": hold.age.as_secs(), "holder": hold.holder })),
        "last_backup": last_backup.map(|at| json!({ "revision": at.0, "age_seconds": topology.age_of(at).as_secs() })),
        "sites": topology.sites(),
        "failures": topology.failures(),
        "silent": Vec::from_iter(topology.silent.iter().map(|contact| contact.client_address)),
        "keeps_restarting": topology.restarting(),
        "unreachable": Vec::from_iter(topology.unreachable().iter().map(unreachable)),
    })
}

fn as_text(topology: &Topology, last_backup: Option<Timestamp>) -> String {
    let mut parts = vec![verdict(topology)];
    parts.extend(backups(topology, last_backup));
    parts.extend([sites(topology), nodes(topology)]);
    parts.extend(gateways(topology));
    parts.push(segments(topology));
    parts.extend(moves(topology));
    parts.join("\n\n")
}

fn verdict(topology: &Topology) -> String {
    let Verdict { headline, concerns, .. } = topology.verdict();
    let mut lines = vec![headline.to_owned()];
    lines.extend(concerns.iter().map(|concern| format!("  - {}", concern.text)));
    if !topology.silent.is_empty() {
        let name =
            |contact: &ContactReport| format!("{} ({})", contact.location.host, contact.client_address);
        let silent = Vec::from_iter(topology.silent.iter().map(name));
        lines.push(format!("No answer from {}.", silent.join(", ")));
    }
    lines.join("\n")
}

fn backups(topology: &Topology, last_backup: Option<Timestamp>) -> Option<String> {
    let describe =
        |at: Timestamp| format!("revision {}, which is {} old", at.0, HumanDuration(topology.age_of(at)));
    let backup = last_backup.map(|at| format!("The last backup of all keys is of {}.", describe(at)));
    let hold = topology.oldest_hold().map(|hold| {
        let holder = hold.holder.map(|name| format!(", and {name:?} has asked for it")).unwrap_or_default();
        format!("The oldest hold is on {}{holder}.", describe(hold.at))
    });
    backup.into_iter().chain(hold).reduce(|backup, hold| format!("{backup}\n{hold}"))
}

fn sites(topology: &Topology) -> String {
    let rows = topology.sites().into_iter().map(|site| {
        [
            site.name.to_string(),
            site.nodes.to_string(),
            HumanBytes(site.bytes).to_string(),
            HumanBytes(site.room).to_string(),
            if site.segments_that_need_it == 0 { "yes" } else { "no" }.to_owned(),
        ]
    });
    table(["SITE", "NODES", "SIZE", "ROOM", "CAN BE LOST"], rows)
}

fn nodes(topology: &Topology) -> String {
    let rows = topology.nodes.iter().map(|node| {
        let capacity = node.max_bytes.map(|most| format!(" of {}", HumanBytes(most))).unwrap_or_default();
        [
            format!("{:?}{}", node.peer.id, if node.leaving { "(leaving)" } else { "" }),
            node.client_address.to_string(),
            node.location.site.to_string(),
            node.location.host.to_string(),
            node.position.as_ref().map_or("spare".to_owned(), |(arc, _)| (arc + 1).to_string()),
            node.seats.len().to_string(),
            format!("{}{capacity}", HumanBytes(node.bytes)),
            node.vitals.disk.map(|disk| HumanBytes(disk.free).to_string()).unwrap_or_default(),
            format!("{:.0}", client_ops_per_second(node)),
            node.ops_per_second.to_string(),
            node.release.clone(),
        ]
    });
    table(
        [
            "NODE",
            "CLIENT",
            "SITE",
            "HOST",
            "ARC",
            "SEGMENTS",
            "SIZE",
            "DISK FREE",
            "CLIENT OPS/S",
            "WORK/S",
            "RELEASE",
        ],
        rows,
    )
}

fn gateways(topology: &Topology) -> Option<String> {
    let rows = topology.gateways.iter().map(|gateway| {
        [
            gateway.peer.address.to_string(),
            gateway.client_address.to_string(),
            gateway.location.site.to_string(),
            gateway.location.host.to_string(),
            format!("{:.0}", client_ops_per_second(gateway)),
            gateway.release.clone(),
        ]
    });
    let header = ["GATEWAY", "CLIENT", "SITE", "HOST", "CLIENT OPS/S", "RELEASE"];
    (!topology.gateways.is_empty()).then(|| table(header, rows))
}

fn segments(topology: &Topology) -> String {
    let rows = topology.segments.iter().map(|segment| {
        [
            abridge::start(&segment.range),
            segment.epoch.to_string(),
            HumanBytes(segment.bytes).to_string(),
            segment.members.iter().map(|member| member.ops_per_second).sum::<u64>().to_string(),
            Vec::from_iter(segment.members.iter().map(describe)).join(" "),
        ]
    });
    table(["SEGMENT FROM", "EPOCH", "SIZE", "WORK/S", "MEMBERS"], rows)
}

fn moves(topology: &Topology) -> Option<String> {
    let moves = topology.moves();
    let rows = moves.iter().map(|Move { segment, arc, from, to, purpose }| {
        let start = abridge::start(&topology.segments[*segment].range);
        [start, (arc + 1).to_string(), format!("{from:?} → {to:?}"), <&str>::from(purpose).to_owned()]
    });
    (!moves.is_empty()).then(|| table(["MOVING SEGMENT FROM", "ARC", "NODES", "FOR"], rows))
}

fn replicas_of(topology: &Topology, key: &Key) -> String {
    let Some(segment) = topology.segment_at(key).map(|index| &topology.segments[index]) else {
        return "No reachable node holds this key.".to_owned();
    };
    let rows = (0..).zip(&segment.members).map(|(arc, member)| {
        let route = topology.route(arc, key).into_iter().map(|hop| format!("{hop:?}"));
        [
            (arc + 1).to_string(),
            describe(member),
            member.location.site.to_string(),
            member.location.host.to_string(),
            Vec::from_iter(route).join(" → "),
        ]
    });
    let replicas = table(["ARC", "NODE", "SITE", "HOST", "ROUTE"], rows);
    format!("The key's segment holds {}.\n{replicas}", abridge::range(&segment.range))
}

fn describe(member: &Member) -> String {
    let remark = match member.status {
        ReplicaStatus::Voting => "",
        ReplicaStatus::Thin => "(thin)",
        ReplicaStatus::Incomplete if !member.damaged.is_empty() => "(damaged)",
        ReplicaStatus::Complete | ReplicaStatus::Incomplete => "(catching up)",
        ReplicaStatus::Unreachable => "(unreachable)",
    };
    format!("{:?}{remark}", member.peer.id)
}

pub fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl Iterator<Item = [String; COLUMNS]>,
) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}

#[cfg(test)]
mod tests {
    use torc_topology::fixtures::{node, seat, thin_seat, topology};

    use super::*;

    #[test]
    fn json_has_base64_keys_and_only_the_members_that_vote() {
        let json = as_json(&topology([node(1, [seat("m", "", 7, [1, 2, 3])]), node(2, [])]), None);
        let segment = json!({ "start": "bQ==", "end": "", "epoch": 7, "bytes": 0, "members": ["127.0.0.1:1"], "thin_voters": [], "covers": [], "damaged": [] });
        assert_eq!(json["segments"], json!([segment]));
        assert_eq!(json["nodes"][1]["client"], "127.0.0.1:2");
    }

    #[test]
    fn json_lists_thin_voters_apart() {
        let json =
            as_json(&topology([1, 2, 3].map(|number| node(number, [thin_seat([1, 2, 3], 2, 6)]))), None);
        assert_eq!(json["segments"][0]["members"], json!(["127.0.0.1:1", "127.0.0.1:2"]));
        assert_eq!(json["segments"][0]["thin_voters"], json!(["127.0.0.1:3"]));
    }
}
