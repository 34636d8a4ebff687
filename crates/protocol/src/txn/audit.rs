//! Compares the replicas of a key that is in doubt, and writes the key anew if they differ for good.
//!
//! One member may have stored a commit that the others were told is aborted, once its managers had been given up. Nothing takes
//! a version back, but a later one outranks it. That is written by an ordinary transaction, which a majority validates, so it
//! cannot undo a write that a majority has. The model `testing/models/src/audit.rs` checks the rule.

use std::task::{Poll, ready};

use super::commit::Commit;
use super::finisher::Finisher;
use super::locking::{Attempt, Locking};
use super::upload::Uploads;
use crate::quorum::{Call, Context};
use crate::replica::{Server, exact};
use crate::types::{Instant, Key, KeyRange, LeaseId, Timestamp};
use crate::wire::{KeyMeta, Newest, Observation, Reply, Request, Row, TxnPart, Version, Write};

/// An audit gives up after so many commit timeouts, and is begun again.
const TIMEOUTS: u32 = 2;

#[derive(Debug)]
enum Stage {
    Starting,
    Asking(Call),
    /// With this node's own version, if the key exists here.
    Planning(Option<Row>),
    Locking(Locking, Option<KeyMeta>),
    Committing(Box<Commit>),
}

#[derive(Debug)]
pub(crate) struct Audit {
    key: Key,
    up_to: Timestamp,
    deadline: Instant,
    stage: Stage,
}

impl Audit {
    pub fn new(cx: &Context, key: Key, up_to: Timestamp) -> Self {
        let patience = TIMEOUTS * (cx.io.tuning.commit_timeout + 2 * cx.peers.detector.slow_round_trip());
        Self { key, up_to, deadline: cx.io.now + patience, stage: Stage::Starting }
    }

    /// Whatever remains to be done about its commit is added to `finishers`.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        server: &mut Server,
        finishers: &mut Vec<Finisher>,
    ) -> Poll<()> {
        if self.run(cx, server, finishers).is_pending() {
            ready!(cx.io.sleep_until(self.deadline));
            match &self.stage {
                Stage::Locking(locking, _) => locking.abort(cx),
                Stage::Committing(commit) => finishers.push(commit.abandon()),
                _ => {}
            }
        }
        server.doubts.end_audit();
        Poll::Ready(())
    }

    fn run(&mut self, cx: &mut Context, server: &mut Server, finishers: &mut Vec<Finisher>) -> Poll<()> {
        let Self { key, up_to, stage, .. } = self;
        loop {
            *stage = match stage {
                Stage::Starting => {
                    let view = ready!(cx.view_of(key));
                    Stage::Asking(Call::everyone(cx, &view, key, Request::Audit { up_to: *up_to }))
                }
                Stage::Asking(call) => {
                    if call.poll(cx).is_err() {
                        return Poll::Ready(());
                    }
                    match ready!(judge(call, cx, *up_to)) {
                        Verdict::Forget => {
                            server.doubts.forget(&mut cx.io, key, *up_to);
                            return Poll::Ready(());
                        }
                        Verdict::Agreed => {
                            server.doubts.settle(key, *up_to, call.view().id());
                            return Poll::Ready(());
                        }
                        Verdict::Rewrite(None) => Stage::Planning(None),
                        Verdict::Rewrite(Some(own)) => match exact(cx.io.disk.store(), key.clone(), own.at) {
                            None => return Poll::Ready(()),
                            row => Stage::Planning(row),
                        },
                    }
                }
                Stage::Planning(row) => {
                    let attempt = ready!(Attempt::plan(
                        cx,
                        &rewrite(key, row.as_ref()),
                        false,
                        None,
                        |cx, random| cx.choose_residue(random, 0),
                        &mut None
                    ));
                    let key_meta = row.as_ref().map(|Row { version, .. }| KeyMeta {
                        key: key.clone(),
                        created: version.created,
                        generation: version.generation + 1,
                    });
                    Stage::Locking(Locking::begin(cx, attempt, &Uploads::default()), key_meta)
                }
                Stage::Locking(locking, key_meta) => {
                    let Ok(locked) = ready!(locking.advance(cx, &Uploads::default())) else {
                        locking.abort(cx);
                        return Poll::Ready(());
                    };
                    Stage::Committing(Box::new(Commit::begin(cx, locked, key_meta.as_slice())))
                }
                Stage::Committing(commit) => {
                    finishers.extend(ready!(commit.advance(cx)).1);
                    return Poll::Ready(());
                }
            };
        }
    }
}

#[derive(Debug, PartialEq)]
enum Verdict {
    /// The key has been written again, or this node has no seat and has handed its note over.
    Forget,
    Agreed,
    /// This node is to write its own state anew, which is that live version or none.
    Rewrite(Option<Version>),
}

fn judge(call: &Call, cx: &Context, up_to: Timestamp) -> Poll<Verdict> {
    let (view, me) = (call.view(), cx.io.me.peer.id);
    let (mut own, mut all) = (None, Vec::new());
    for answer in call.answers() {
        if let Reply::Newest(newest) = &answer.reply {
            own = own.or((answer.from.peer.id == me).then_some(newest));
            all.push(newest);
        }
    }
    let verdict = match own {
        Some(own) => compare(own, &all, view.members.len(), up_to),
        None => (view.arc_of(me).is_none() && all.len() >= view.majority()).then_some(Verdict::Forget),
    };
    verdict.map_or(Poll::Pending, Poll::Ready)
}

/// `all` are the answers so far from a view of so many `members`, and include this node's `own`.
fn compare(own: &Newest, all: &[&Newest], members: usize, up_to: Timestamp) -> Option<Verdict> {
    let is_rewritten = |newest: &Newest| newest.version.is_some_and(|version| version.at > up_to);
    if is_rewritten(own) {
        return Some(Verdict::Forget);
    }
    // A member that has resolved both times is not merely behind, even with a deletion that another has collected.
    let horizon = all.iter().map(|newest| newest.tombstone_gc_ts).fold(up_to, Timestamp::max);
    if own.resolved_ts < horizon || all.iter().any(|newest| is_rewritten(newest)) {
        return None;
    }
    let state_of = |newest: &Newest| newest.version.filter(Version::is_live);
    let written = |newest: &Newest| newest.version.map(|version| version.at);
    let resolved = all.iter().filter(|newest| newest.resolved_ts >= horizon);
    let (alike, others): (Vec<&Newest>, Vec<_>) = resolved.partition(|it| state_of(it) == state_of(own));
    if others.is_empty() {
        return (alike.len() == members).then_some(Verdict::Agreed);
    }
    // The abort stands unless a majority has the version, in which case the earlier state could not be validated.
    let lacks_the_version = others.iter().any(|other| written(other) > written(own));
    (lacks_the_version || alike.len() > members / 2).then_some(Verdict::Rewrite(state_of(own)))
}

/// Writes what the key already is, on condition that no majority knows better.
fn rewrite(key: &Key, row: Option<&Row>) -> TxnPart {
    let read =
        Observation { range: KeyRange::single(key), rows: Vec::from_iter(row.map(Row::without_value)) };
    let lease = row.map_or(LeaseId::NONE, |row| row.version.lease);
    TxnPart::whole(
        vec![read],
        vec![Write { key: key.clone(), lease, value: row.map(|row| row.value.clone()) }],
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member is its version's time, or zero if it has none, with its resolved and tombstone GC timestamps. The first is
    /// this node, the view has five, and the doubt reaches up to 10. Gives the verdict in words.
    fn verdict(members: &[(u64, u64, u64)]) -> String {
        let answer = |&(at, resolved, collected): &(u64, u64, u64)| Newest {
            version: (at > 0).then(|| Version { generation: 1, ..Version::tombstone(Timestamp(at)) }),
            value: Default::default(),
            tombstone_gc_ts: Timestamp(collected),
            resolved_ts: Timestamp(resolved),
            heat: None,
        };
        let all = Vec::from_iter(members.iter().map(answer));
        match compare(&all[0], &Vec::from_iter(&all), 5, Timestamp(10)) {
            Some(Verdict::Rewrite(version)) => format!("Rewrite {}", version.map_or(0, |it| it.at.0)),
            Some(other) => format!("{other:?}"),
            None => "Wait".into(),
        }
    }

    #[test]
    fn a_key_is_written_anew_only_if_its_replicas_differ_for_good() {
        let (earlier, doubted) = ((3, 10, 0), (7, 10, 0));
        assert_eq!(verdict(&[earlier; 5]), "Agreed");
        assert_eq!(verdict(&[earlier; 4]), "Wait");
        assert_eq!(verdict(&[earlier, doubted]), "Rewrite 3");
        assert_eq!(verdict(&[(0, 10, 0), doubted]), "Rewrite 0");
        assert_eq!(verdict(&[doubted, doubted, earlier]), "Wait");
        assert_eq!(verdict(&[doubted, doubted, doubted, earlier]), "Rewrite 7");
        assert_eq!(verdict(&[(3, 6, 0), doubted]), "Wait", "it is merely behind");
        assert_eq!(verdict(&[(0, 20, 15), doubted]), "Wait", "the key may have been deleted since");
        assert_eq!(verdict(&[earlier, doubted, (11, 10, 0)]), "Wait");
        assert_eq!(verdict(&[(11, 10, 0), doubted]), "Forget");
    }
}
