use std::collections::BTreeMap;

use super::judge::State;
use super::{Folder, Workload, check};
use crate::leases::{Call, Reply, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    None,
    LosesAWrite,
    RepeatsAWrite,
    ForgetsNames,
    WritesAndRefuses,
    PollsThePast,
    SkipsAKey,
    Miscounts,
    ReusesARevision,
}

/// A store that takes one call at a time, leaves some unanswered, and has its fault in every seventh.
fn history(seed: u64, fault: Fault) -> Vec<Call> {
    let mut workload = Workload::new(seed, String::new());
    let (mut history, mut receipts) = (Vec::new(), BTreeMap::new());
    let mut folders: BTreeMap<Folder, Vec<State>> = BTreeMap::new();
    for step in 0..=500 {
        let requests =
            if step < 500 { workload.next_requests(&[1]) } else { workload.final_reads().collect() };
        for request in requests {
            let has = |meant| fault == meant && history.len() % 7 == 6;
            let mut reply = match &request {
                Request::Change(change) if change.must_fail() => Reply::NotANumber,
                Request::Change(change) if receipts.contains_key(&change.id) && !has(Fault::ForgetsNames) => {
                    Reply::clone(&receipts[&change.id])
                }
                Request::Change(change) => {
                    let states = folders.entry(change.folder.clone()).or_insert(vec![State::default()]);
                    for _ in 0..=usize::from(has(Fault::RepeatsAWrite)) {
                        states.push(states[states.len() - 1].after(change, states.len()));
                    }
                    let place = states.len() - 1;
                    let reply = Reply::Shown {
                        revision: place as i64,
                        entries: states[place].answer_to(change, place),
                    };
                    receipts.insert(change.id.clone(), reply.clone());
                    states.pop_if(|_| has(Fault::LosesAWrite));
                    match history.len() % 5 {
                        _ if has(Fault::WritesAndRefuses) => Reply::Refused,
                        0 => Reply::Unknown,
                        _ => reply,
                    }
                }
                Request::Poll(poll) => {
                    let states = folders.entry(poll.folder.clone()).or_insert(vec![State::default()]);
                    let place = (states.len() - 1).saturating_sub(has(Fault::PollsThePast).into());
                    let mut entries = states[place].read(poll);
                    if has(Fault::SkipsAKey) && poll.after.is_some() && entries.len() > 1 {
                        entries.remove(0);
                    }
                    Reply::Shown { revision: place as i64, entries }
                }
                _ => unreachable!(),
            };
            if let Reply::Shown { revision, entries } = &mut reply {
                *revision -= i64::from(has(Fault::ReusesARevision));
                let sums =
                    entries.iter_mut().filter(|entry| has(Fault::Miscounts) && entry.key.ends_with("sum"));
                sums.for_each(|sum| sum.value.push('1'));
            }
            let began = 2 * history.len() as u64;
            let call = Call { began, ended: began + 1, request, reply };
            workload.learn(&call);
            history.push(call);
        }
    }
    history
}

#[test]
fn a_sound_store_passes() {
    for seed in 0..20 {
        check(&history(seed, Fault::None)).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn every_fault_is_found() {
    use Fault::*;
    for fault in [
        LosesAWrite,
        RepeatsAWrite,
        ForgetsNames,
        WritesAndRefuses,
        PollsThePast,
        SkipsAKey,
        Miscounts,
        ReusesARevision,
    ] {
        let found = (0..20).filter(|&seed| check(&history(seed, fault)).is_err()).count();
        assert!(found > 10, "{fault:?} is found by {found} seeds of 20");
    }
}
