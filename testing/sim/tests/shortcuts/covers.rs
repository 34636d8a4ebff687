//! Shortcuts in opening a cover, writing under it, and closing it.
//!
//! Most of these stories end alike. A write is acknowledged at a high timestamp, without the root hearing of it. A reader
//! then takes a low timestamp at the root, and reads the whole range at that.

use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Read, Request, Span, Step};
use torc_protocol::config::{Bug, Tuning};
use torc_protocol::events::Event;
use torc_protocol::{MessageKind, ReplyKind, RequestKind};
use torc_sim::script::carries_any;
use torc_sim::{Envelope, Layout, MachineId, Topology};

use crate::shortcuts::stage::{Casting, Rule, SECOND, Stage};

/// Long enough for several changes of view.
const FAR_AHEAD: Duration = Duration::from_secs(30);

/// The keys from `k` and the keys from `z` have a group each, and the other nodes named here belong to neither.
struct Cast {
    k: Vec<MachineId>,
    z: Vec<MachineId>,
    /// Its clock runs far ahead once the story has hurried it.
    fast: MachineId,
    slow: MachineId,
}

fn two_groups(casting: Casting, cover_memory: Duration) -> (Stage, Cast) {
    let layout = Layout { clock_lag: 2 * FAR_AHEAD, sites: &[0], ..Layout::even(12, 3) };
    let mut stage = casting.ring(layout, |tuning| {
        *tuning = Tuning {
            sample_bytes: 16,
            min_segment_bytes: 256,
            max_segment_bytes: 2048,
            // Nobody finishes a commit that the story is holding up.
            commit_timeout: 5 * SECOND,
            max_lateness: 4 * FAR_AHEAD,
            repair_after: 3600 * SECOND,
            cover_segments: 2,
            cover_pages: 2,
            cover_write_cost: 0,
            cover_memory,
            ..tuning.clone()
        }
    });
    fill(&mut stage, "m");
    let topology = stage.settle();
    let [k, z] = ["k", "z"].map(|key| topology.group_of(key).machines());
    let outsiders = stage.running().into_iter().filter(|node| !k.contains(node) && !z.contains(node));
    let [fast, slow, ..] = outsiders.collect::<Vec<_>>()[..] else {
        unreachable!("two groups leave six over")
    };
    // Anti-entropy would carry the fast clock from group to group.
    stage.lose(|packet| packet.carries(RequestKind::Pull));
    (stage, Cast { k, z, fast, slow })
}

/// Moves the clocks of the last segment far ahead, and writes nothing.
fn hurry_z(stage: &mut Stage, cast: &Cast) {
    stage.set_clock_ahead(cast.fast, FAR_AHEAD);
    stage.get(cast.fast, "zzz");
}

/// The root will lie at `k`, since the newest key does.
fn rooted_at_k(casting: Casting) -> (Stage, Cast) {
    let (mut stage, cast) = two_groups(casting, 3600 * SECOND);
    stage.put(cast.slow, "k0");
    (stage, cast)
}

fn fill(stage: &mut Stage, prefix: &str) {
    let filler: Vec<_> = (0..64).map(|n| stage.write(&format!("{prefix}{n:02}"))).collect();
    stage.ask(MachineId(0), Request::of(filler));
}

/// The keys from `zz` lie in the last segment, but not under the cover.
fn listing() -> Span {
    Span::new("k", "zz")
}

fn page(span: &Span, limit: usize, descending: bool) -> Read {
    Read { limit: Some(limit), descending, ..Read::of(span.clone()) }
}

fn ask_for_cover(stage: &mut Stage, via: MachineId, span: &Span) {
    for _ in 0..4 {
        stage.ask(via, Request::of([Step::Read(page(span, 1, false))]));
    }
}

/// A sound ring may put the event off for as long as the story holds something up.
fn await_event(stage: &mut Stage, event: Event, limit: Duration) -> bool {
    let has_happened = stage.step_until(limit, |stage| stage.events().get(event) > 0);
    stage.run_for(SECOND / 5);
    has_happened
}

fn open_cover(stage: &mut Stage, via: MachineId, span: &Span) {
    ask_for_cover(stage, via, span);
    assert!(await_event(stage, Event::CoverOpened, 10 * SECOND), "the story has missed its cue");
}

/// Stops the opening of a cover before any segment but the root's lists it.
fn hold_opening(stage: &mut Stage, cast: &Cast) -> Rc<Rule> {
    let opening = stage.hold(|packet| packet.carries(RequestKind::AwaitWriters));
    ask_for_cover(stage, cast.slow, &listing());
    stage.await_catch(&opening);
    opening
}

fn read_everything(stage: &mut Stage, cast: &Cast, span: &Span) {
    stage.ask(cast.k[0], Request::of([Step::Read(page(span, 1000, false))]));
}

fn brings_views(packet: &Envelope) -> bool {
    carries_any(packet, &[MessageKind::Views, MessageKind::AnnounceView]) || packet.carries(ReplyKind::Moved)
}

pub fn an_earlier_write_lies_above_the_roots_clocks(casting: Casting) -> Stage {
    let (mut stage, cast) = rooted_at_k(casting);
    let opening = hold_opening(&mut stage, &cast);
    hurry_z(&mut stage, &cast);
    stage.put(cast.fast, "z1");
    stage.lift(opening);
    await_event(&mut stage, Event::CoverOpened, 10 * SECOND);
    read_everything(&mut stage, &cast, &listing());
    stage
}

pub fn a_prepare_follows_its_segment_under_a_cover(casting: Casting) -> Stage {
    let (mut stage, cast) = rooted_at_k(casting);
    stage.get(cast.slow, "z1");
    let prepares = stage.hold(|packet| packet.carries(RequestKind::Prepare));
    let writing = stage.begin_puts(cast.slow, ["z1"]);
    open_cover(&mut stage, cast.k[0], &listing());
    hurry_z(&mut stage, &cast);
    stage.lift(prepares);
    stage.finish(writing);
    read_everything(&mut stage, &cast, &listing());
    stage
}

pub fn an_earlier_writer_is_still_pending(casting: Casting) -> Stage {
    let (mut stage, cast) = rooted_at_k(casting);
    let topology = Topology::of(&stage);
    let is_apart = |key: &String| {
        let members = topology.group_of(key).machines();
        members.iter().all(|member| !cast.k.contains(member)) && members != cast.z
    };
    let Some(key) = (0..64).map(|n| format!("m{n:02}")).find(is_apart) else { return stage };
    let covered = Span::new("k", format!("{key}~"));

    // The writer has its lock under the cover, and takes its high timestamp from another lock, outside it.
    let z = cast.z.clone();
    let last_lock = stage.hold(move |packet| packet.carries(RequestKind::Prepare) && z.contains(&packet.to));
    let writing = stage.begin_puts(cast.slow, [&key, "z1"]);
    ask_for_cover_beside(&mut stage, &cast, &covered);
    await_event(&mut stage, Event::CoverOpened, 5 * SECOND);
    hurry_z(&mut stage, &cast);
    stage.lift(last_lock);
    stage.finish(writing);
    read_everything(&mut stage, &cast, &covered);
    stage
}

/// A page that meets a pending writer waits, but it counts as soon as it has begun.
fn ask_for_cover_beside(stage: &mut Stage, cast: &Cast, span: &Span) {
    for _ in 0..4 {
        stage.submit(cast.k[0], 0, Request::of([Step::Read(page(span, 1, false))]), SECOND / 10);
    }
}

pub fn the_old_view_still_serves_a_writer(casting: Casting) -> Stage {
    let (mut stage, cast) = rooted_at_k(casting);
    let opening = hold_opening(&mut stage, &cast);
    hurry_z(&mut stage, &cast);
    let z = cast.z.clone();
    let news = stage.lose(move |packet| brings_views(packet) && z.contains(&packet.to));
    stage.lift(opening);
    await_event(&mut stage, Event::CoverOpened, 5 * SECOND);
    stage.put(cast.z[0], "z1");
    stage.lift(news);
    read_everything(&mut stage, &cast, &listing());
    stage
}

pub fn a_segment_splits_under_the_cover(casting: Casting) -> Stage {
    let (mut stage, cast) = rooted_at_k(casting);
    open_cover(&mut stage, cast.slow, &listing());
    ["x", "y"].into_iter().for_each(|prefix| fill(&mut stage, prefix));
    await_event(&mut stage, Event::CoverSplit, 10 * SECOND);
    hurry_z(&mut stage, &cast);
    stage.put(cast.fast, "z1");
    read_everything(&mut stage, &cast, &listing());
    stage
}

pub fn the_roots_segment_splits_under_a_writer(casting: Casting) -> Stage {
    commit_ahead_of_the_root(casting, "l", |stage| {
        ["ka", "kb", "kc", "kd"].into_iter().for_each(|prefix| fill(stage, prefix));
        await_event(stage, Event::CoverSplit, 5 * SECOND);
    })
}

pub fn a_writer_locks_nothing_but_the_root_there(casting: Casting) -> Stage {
    commit_ahead_of_the_root(casting, "z", |_| {})
}

/// Each writer has one key under the cover, which begins with `prefix`. `meanwhile` they lack their last lock.
fn commit_ahead_of_the_root(casting: Casting, prefix: &str, meanwhile: impl FnOnce(&mut Stage)) -> Stage {
    let (mut stage, cast) = rooted_at_k(casting);
    open_cover(&mut stage, cast.k[0], &listing());
    // The segments cool down, so that nobody takes a stamp.
    stage.run_for(40 * SECOND);
    stage.get(cast.slow, "k0");
    let (k, z, writer) = (cast.k.clone(), cast.z.clone(), cast.slow);
    let last_lock = stage.hold(move |packet| packet.carries(RequestKind::Prepare) && z.contains(&packet.to));
    // Those whose managers are at `z` will be acknowledged without the root's replicas.
    let mut calls: Vec<_> =
        (0..6).map(|n| stage.begin_puts(writer, [&format!("{prefix}{n}"), &format!("zz{n}")])).collect();
    meanwhile(&mut stage);

    // The writers commit far ahead, and the root's replicas are not told until the reader has its timestamp.
    hurry_z(&mut stage, &cast);
    let outcome = stage.hold(move |packet| {
        k.contains(&packet.to) && carries_any(packet, &[RequestKind::AcceptVotes, RequestKind::Decide])
    });
    stage.lift(last_lock);
    stage.run_for(SECOND / 5);
    calls.push(stage.begin(cast.k[0], [Step::Read(page(&listing(), 1000, false))]));
    stage.run_for(SECOND / 5);
    stage.lift(outcome);
    calls.into_iter().for_each(|call| stage.finish(call));
    stage
}

/// The root lies at `z`, and its cover is closed after a few idle seconds.
fn rooted_at_z(casting: Casting) -> (Stage, Cast) {
    let (mut stage, cast) = two_groups(casting, 4 * SECOND);
    ["z0", "z1"].into_iter().for_each(|key| stage.put(cast.slow, key));
    open_cover(&mut stage, cast.slow, &listing());
    (stage, cast)
}

/// Reads the newest page. Returns the read of all the rest at the same revision.
fn begin_paging(stage: &mut Stage, via: MachineId) -> Request {
    let first = stage.ask(via, Request::of([Step::Read(page(&listing(), 1, true))]));
    let revision = first.map(|response| response.revision);
    Request::of([Step::Read(Read { revision, ..page(&listing().beyond("z1", true), 1000, true) })])
}

fn await_unlisting(stage: &mut Stage) {
    await_event(stage, Event::CoverUnlisted, 20 * SECOND);
    stage.run_for(3 * SECOND);
}

pub fn a_later_write_falls_below_the_first_page(casting: Casting) -> Stage {
    let (mut stage, cast) = rooted_at_z(casting);
    hurry_z(&mut stage, &cast);
    let later_pages = begin_paging(&mut stage, cast.z[0]);
    await_unlisting(&mut stage);
    stage.put(cast.k[0], "k1");
    stage.ask(cast.fast, later_pages);
    stage
}

pub fn the_old_view_still_serves_a_reader(casting: Casting) -> Stage {
    let (mut stage, cast) = rooted_at_z(casting);

    // Only the member that proposes the closing learns of it. The other two are a majority of the old view.
    let unaware = [&cast.z[..], &[cast.fast]].concat();
    let fast = cast.fast;
    let first_read = stage.lose(move |packet| packet.from == fast && packet.carries(RequestKind::Read));
    hurry_z(&mut stage, &cast);
    stage.lift(first_read);
    let news = stage.lose(move |packet| brings_views(packet) && unaware.contains(&packet.to));
    await_event(&mut stage, Event::CoverClosed, 20 * SECOND);
    let z = cast.z.clone();
    stage.lose(move |packet| packet.carries(RequestKind::PromiseView) && z.contains(&packet.from));
    await_unlisting(&mut stage);
    let keeps_cover = |node: &MachineId| {
        stage.report(*node).is_some_and(|report| report.seats.iter().any(|seat| !seat.covers.is_empty()))
    };
    let (unaware, aware): (Vec<_>, Vec<_>) = cast.z.iter().copied().partition(keeps_cover);
    let ([reader, _], [closer]) = (&unaware[..], &aware[..]) else { return stage };
    stage.cut_off([*closer]);
    stage.get(fast, "zzz");
    let later_pages = begin_paging(&mut stage, *reader);
    stage.put(cast.k[0], "k1");
    stage.lift(news);
    stage.ask(*reader, later_pages);
    stage
}

/// Neighbours merge only if they have the same members, and so the same clocks. The invariant shows the harm sooner
/// than any answer could.
fn a_segment_merges_into_one_outside_the_cover(bug: Option<Bug>) {
    let mut stage = Casting::new(0, None).ring(Layout::even(3, 3), |tuning| {
        *tuning = Tuning {
            sample_bytes: 16,
            min_segment_bytes: 1024,
            max_segment_bytes: 1024,
            history: 2 * SECOND,
            max_lateness: 2 * SECOND,
            cover_segments: 2,
            cover_pages: 2,
            cover_memory: 3600 * SECOND,
            planted_bug: bug,
            ..Tuning::default()
        }
    });
    ["a", "b", "m", "n", "x", "y"].into_iter().for_each(|prefix| fill(&mut stage, prefix));
    stage.settle();
    open_cover(&mut stage, MachineId(0), &Span::new("m", "z"));
    stage.ask(MachineId(0), Request::of([Step::Delete(Span::new("a", "x"))]));
    stage.run_for(120 * SECOND);
    assert!(stage.events().get(Event::CoverMerged) > 0, "the story has missed its cue");
    stage.judge().unwrap();
}

#[test]
fn a_merge_keeps_the_covers_of_both_halves() {
    a_segment_merges_into_one_outside_the_cover(None);
}

#[test]
#[should_panic(expected = "does not list it")]
fn a_merge_that_forgets_a_cover_is_noticed() {
    a_segment_merges_into_one_outside_the_cover(Some(Bug::MergeForgetsCover));
}
