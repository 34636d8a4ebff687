//! `torc status`: the state of a ring, for a person or for a script.

mod abridge;
mod concerns;

use std::io::{self, Write};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use comfy_table::{Table, presets};
use indicatif::HumanBytes;
use serde_json::{Value, json};
use torc_protocol::report::Report;

use crate::flags::Entrance;
use crate::survey::{Caller, Member, Segment, Standing, Survey};
use concerns::concerns;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    entrance: Entrance,
    /// Print JSON, with keys in base64 and "" for the open end
    #[arg(long)]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let survey = Survey::take(&Caller::new(&args.entrance.certificates)?, args.entrance.endpoint).await?;
    let text = if args.json { format!("{:#}", as_json(&survey)) } else { as_text(&survey) };
    match writeln!(io::stdout(), "{text}") {
        // A reader such as `head` has seen all that it wants.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => Ok(outcome?),
    }
}

fn as_json(survey: &Survey) -> Value {
    let node = |node: &Report| {
        json!({
            "id": format!("{:016x}", node.peer.id.0),
            "client": node.client_address,
            "peer": node.peer.address,
            "site": node.location.site,
            "host": node.location.host,
            "bytes": node.bytes,
            "ops_per_second": node.ops_per_second,
        })
    };
    let segment = |segment: &Segment| {
        json!({
            "start": BASE64_STANDARD.encode(&segment.range.start),
            "end": segment.range.end.key().map(|end| BASE64_STANDARD.encode(end)).unwrap_or_default(),
            "epoch": segment.epoch,
            "bytes": segment.bytes,
            "members": Vec::from_iter(segment.with(Standing::Voting).filter_map(|member| member.client)),
        })
    };
    json!({
        "concerns": concerns(survey),
        "nodes": Vec::from_iter(survey.nodes.iter().map(node)),
        "segments": Vec::from_iter(survey.segments.iter().map(segment)),
        "silent": survey.silent,
    })
}

fn as_text(survey: &Survey) -> String {
    let mut verdict = match &concerns(survey)[..] {
        [] => "All is well: every key has all its replicas, and nothing needs a person.".to_owned(),
        concerns => format!("Needs attention:\n  - {}", concerns.join("\n  - ")),
    };
    if !survey.silent.is_empty() {
        let silent = Vec::from_iter(survey.silent.iter().map(ToString::to_string));
        verdict += &format!("\nNo answer from {}.", silent.join(", "));
    }
    let nodes = survey.nodes.iter().map(|node| {
        [
            format!("{:?}", node.peer.id),
            node.client_address.to_string(),
            node.location.site.to_string(),
            node.location.host.to_string(),
            node.seats.len().to_string(),
            HumanBytes(node.bytes).to_string(),
            node.ops_per_second.to_string(),
        ]
    });
    let segments = survey.segments.iter().map(|segment| {
        [
            if segment.range.start.is_empty() {
                "(the first key)".to_owned()
            } else {
                abridge::key(&segment.range.start)
            },
            segment.epoch.to_string(),
            HumanBytes(segment.bytes).to_string(),
            Vec::from_iter(segment.members.iter().map(describe)).join(" "),
        ]
    });
    let nodes = table(["NODE", "CLIENT", "SITE", "HOST", "SEGMENTS", "SIZE", "OPS/S"], nodes);
    let segments = table(["SEGMENT FROM", "EPOCH", "SIZE", "MEMBERS"], segments);
    [verdict, nodes, segments].join("\n\n")
}

fn describe(member: &Member) -> String {
    let remark = match member.standing {
        Standing::Voting => "",
        Standing::Complete | Standing::Incomplete => "(catching up)",
        Standing::Unreachable => "(unreachable)",
    };
    format!("{:?}{remark}", member.peer.id)
}

fn table<const COLUMNS: usize>(
    header: [&str; COLUMNS],
    rows: impl Iterator<Item = [String; COLUMNS]>,
) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::survey::fixtures::{node, seat, survey};

    #[test]
    fn json_has_base64_keys_and_only_the_members_that_vote() {
        let json = as_json(&survey([node(1, [seat("m", "", 7, [1, 2, 3])]), node(2, [])]));
        let segment =
            json!({ "start": "bQ==", "end": "", "epoch": 7, "bytes": 0, "members": ["127.0.0.1:1"] });
        assert_eq!(json["segments"], json!([segment]));
        assert_eq!(json["nodes"][1]["client"], "127.0.0.1:2");
    }
}
