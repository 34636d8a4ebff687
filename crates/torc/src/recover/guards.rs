//! The reasons for which `torc recover` changes nothing.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use torc_protocol::era::{Distrust, Forecast, LossKind};
use torc_protocol::formats::WIRE;
use torc_topology::{Silence, Topology};

use super::args::Args;

pub const HOW_TO_CHOOSE: &str = "to choose between two groups, stop the nodes that are only in the one that is to \
                                 lose, and run `torc recover` at a node of the other";

/// What no flag can allow.
pub fn check_ring(topology: &Topology) -> Result<()> {
    // Such a node cannot sign, and before wire version 19 it would never learn that it is out.
    let nodes = topology.nodes.iter().map(|node| (node.peer.address, node.speaks));
    let strangers = topology.nodes.iter().flat_map(|node| node.strangers.iter().copied());
    // A node that has just been upgraded is still remembered as a stranger.
    let strangers = strangers.filter(|(address, _)| nodes.clone().all(|node| node.0 != *address));
    let misfits = nodes.clone().chain(strangers).filter(|&(_, speaks)| WIRE.agree_with(speaks).is_err());
    let misfits = Vec::from_iter(BTreeSet::from_iter(misfits.map(|(address, _)| address.to_string())));
    ensure!(
        misfits.is_empty(),
        "another release of torc runs at {}. Give those nodes this command's release, which loses nothing. Otherwise stop \
         them, EMPTY THEIR FOLDERS, and wait for a minute. They might never hear that they are out, and serve on",
        misfits.join(", ")
    );
    if let Some(node) = topology.later_era() {
        bail!("a recovery has gone on without this node, so ask {}", node.client_address);
    }
    // To recover one of two groups would be to choose it unasked.
    ensure!(topology.rivals.is_empty() || topology.is_recovering(), HOW_TO_CHOOSE);
    Ok(())
}

pub fn check_flags(args: &Args, topology: &Topology, forecast: &Forecast) -> Result<()> {
    let loses = |kind| forecast.losses.iter().any(|loss| loss.kind == kind);
    ensure!(
        args.not_a_partition || !topology.is_out(),
        "an earlier recovery has gone on without these nodes, and this would make a second ring. If that was a \
         mistake, and you have stopped every node that it has recovered, add --not-a-partition"
    );
    // Witnesses object when former members have come back on old disks. To recover those would make a second group.
    let is_refuted = topology.segments.iter().any(|segment| !segment.serves() && segment.is_refuted);
    // Where all the members answer and no witness objects, the disks are merely copies, or older than their seats.
    let is_outdated =
        |key| topology.segment_at(key).is_some_and(|index| topology.segments[index].is_outdated);
    let distrust = forecast.losses.iter().filter_map(|loss| {
        loss.distrust.filter(|&it| it == Distrust::Objection || !is_outdated(&loss.range.start))
    });
    match distrust.chain(is_refuted.then_some(Distrust::Objection)).max().filter(|_| !args.overrule_witnesses)
    {
        None => {}
        Some(Distrust::Copied) => bail!(
            "some members run on copies of their folders. If the originals have not run since and never will, add \
             --folders-were-moved. If the copies are older, start the originals, or if those are lost, add \
             --overrule-witnesses"
        ),
        Some(Distrust::OlderThanSeat | Distrust::Objection) => bail!(
            "witnesses object to the members' disks. Look for the later group, and start these nodes \
             on their latest disks or empty, or if no later disk will ever return, add --overrule-witnesses"
        ),
    }
    ensure!(
        args.give_up_older_data || !loses(LossKind::OlderData),
        "bring back a node with a full and recent copy, or if none ever will return, add --give-up-older-data"
    );
    ensure!(
        args.found_anew || !loses(LossKind::Everything),
        "some keys stay unavailable until one of their nodes returns. If none ever will, \
         --found-anew gives them up"
    );
    // The survey decides who counts as silent. The topology is a glance that misses nodes while they restart, and has
    // those that only the operator reaches.
    let mut silent = topology.silent_sites();
    silent.extend(forecast.silent.iter().map(|(peer, location)| (peer.id, &*location.site)));
    forecast.signers.iter().for_each(|(peer, _)| _ = silent.remove(&peer.id));
    // Witnesses that are only out of reach may know that the members were replaced long ago.
    let mut awaited = topology.segments.iter().filter(|it| !it.serves()).flat_map(|it| &it.missing_witnesses);
    let gives_up_witnesses = awaited.any(|witness| silent.contains_key(&witness.id));
    let answering = Vec::from_iter(forecast.signers.iter().map(|(_, location)| &*location.site));
    let silence = Silence::if_wide(&answering, &Vec::from_iter(silent.into_values()));
    rule_out_partition(args, silence.filter(|_| gives_up_witnesses || !forecast.losses.is_empty()))?;
    ensure!(
        !args.yes || !forecast.exceeds_consent,
        "--yes has confirmed only what was printed first. Bring back the nodes that have fallen silent, or if they \
         are gone for good too, run this command again"
    );
    Ok(())
}

/// A majority that is only out of reach goes on acknowledging writes, and is stopped when the two sides meet.
pub fn rule_out_partition(args: &Args, silence: Option<Silence>) -> Result<()> {
    if let Some(silence) = silence {
        println!("{silence}");
        ensure!(
            args.not_a_partition,
            "mend the network, or if you have seen that those nodes do not run, add --not-a-partition"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use torc_protocol::era::Loss;
    use torc_protocol::formats::Versions;
    use torc_protocol::keys::KeyRange;
    use torc_protocol::report::{Report, SeatReport, WitnessVerdict};
    use torc_topology::fixtures::{node, seat, topology};

    use super::super::explanation::tests::forecast;
    use super::*;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        args: Args,
    }

    fn is_allowed(topology: &Topology, forecast: &Forecast, flags: &[&str]) -> bool {
        let Command { args } = Command::parse_from([&["recover", "--yes"], flags].concat());
        check_flags(&args, topology, forecast).is_ok()
    }

    fn losing(kind: LossKind) -> Vec<Loss> {
        vec![Loss { range: KeyRange::ALL, kind, kept_to: Default::default(), distrust: None }]
    }

    fn refuted(kind: LossKind) -> Vec<Loss> {
        vec![Loss { distrust: Some(Distrust::Objection), ..losing(kind).remove(0) }]
    }

    #[test]
    fn witnesses_are_not_overruled_unasked_while_most_of_the_ring_is_silent() {
        let witnesses =
            Vec::from_iter((4..9).map(|number| node(number, [])).map(|it| (it.peer, it.location)));
        let objection = Some(WitnessVerdict::Objection);
        let old = SeatReport { voting: false, witnesses: objection, ..seat("", "", 1, [1, 2, 3]) };
        let member = |number| Report { witnesses: witnesses.clone(), ..node(number, [old.clone()]) };
        let topology = topology([1, 2, 3].map(member));
        let forecast = forecast(&[1, 2, 3], &[], refuted(LossKind::RecentWrites));
        assert!(!is_allowed(&topology, &forecast, &["--overrule-witnesses"]));
        assert!(is_allowed(&topology, &forecast, &["--overrule-witnesses", "--not-a-partition"]));
    }

    #[test]
    fn each_grave_loss_needs_its_own_flag() {
        let topology = topology([1, 2, 3].map(|number| node(number, [])));
        let flags = ["--overrule-witnesses", "--give-up-older-data", "--found-anew"];
        let losses =
            [refuted(LossKind::RecentWrites), losing(LossKind::OlderData), losing(LossKind::Everything)];
        for (needed, losses) in flags.into_iter().zip(losses) {
            let forecast = forecast(&[1, 2, 3], &[4], losses);
            for flag in flags {
                assert_eq!(is_allowed(&topology, &forecast, &[flag]), flag == needed, "{flag} for {needed}");
            }
        }
    }

    #[test]
    fn giving_up_older_data_does_not_overrule_the_witnesses() {
        let topology = topology([1, 2, 3].map(|number| node(number, [])));
        let forecast = forecast(&[1, 2, 3], &[4], refuted(LossKind::OlderData));
        assert!(!is_allowed(&topology, &forecast, &["--give-up-older-data"]));
        assert!(is_allowed(&topology, &forecast, &["--give-up-older-data", "--overrule-witnesses"]));
    }

    #[test]
    fn a_partition_counts_although_the_operator_reaches_both_sides() {
        let topology = topology([1, 2, 3].map(|number| node(number, [seat("", "", 1, [1, 2, 3])])));
        let forecast = forecast(&[1], &[2, 3], losing(LossKind::RecentWrites));
        assert!(
            !is_allowed(&topology, &forecast, &[])
                && is_allowed(&topology, &forecast, &["--not-a-partition"])
        );
    }

    #[test]
    fn nodes_that_were_only_restarting_when_the_command_began_are_no_partition() {
        let topology = topology([node(1, [seat("", "", 1, [1, 2, 3])])]);
        assert!(is_allowed(&topology, &forecast(&[1, 2, 3], &[], losing(LossKind::RecentWrites)), &[]));
    }

    #[test]
    fn a_node_of_an_old_release_stops_the_command_wherever_it_shows() {
        let old = Versions { oldest: 13, newest: 13 };
        let strangers = vec![(node(2, []).peer.address, old)];
        assert!(check_ring(&topology([node(1, []), node(2, [])])).is_ok());
        assert!(check_ring(&topology([node(1, []), Report { speaks: old, ..node(2, []) }])).is_err());
        assert!(check_ring(&topology([Report { strangers, ..node(1, []) }])).is_err());
    }
}
