//! What one near replica does for a reader: counts, and reads that may be stale.

use std::cell::Cell;
use std::rc::Rc;

use torc_checker::{Answer, Outcome, Read, Request, Span, Step};
use torc_protocol::RequestKind;
use torc_protocol::config::Tuning;
use torc_sim::script::*;
use torc_sim::{Fate, Layout, MachineId, POSSIBLY_STALE, Scenario};

const VIA: MachineId = MachineId(0);

/// Also gives the number of packets that have asked for pages since the keys were written.
fn ring_with_keys(count: usize, key_bytes: usize, tuning: Tuning) -> (Scenario, Rc<Cell<usize>>) {
    let mut ring = Scenario::calm(1, Layout::even(3, 3), Tuning { min_segment_bytes: 1 << 28, ..tuning });
    ring.settle();
    for first in (0..count).step_by(100) {
        let row =
            |attempt, number: usize| put(&format!("k{number:0key_bytes$}"), format!("{number} {attempt}"));
        write(&mut ring, VIA, |attempt| Request::of((first..first + 100).map(|number| row(attempt, number))));
    }
    ring.run_for(10 * SECOND);
    let pages = Rc::new(Cell::new(0));
    let counter = pages.clone();
    ring.intercept(move |packet| {
        counter.update(|pages| pages + usize::from(packet.carries(RequestKind::Read)));
        Fate::Deliver
    });
    (ring, pages)
}

#[test]
fn a_long_count_asks_only_for_its_first_page_and_the_recent_keys() {
    let (mut ring, pages) =
        ring_with_keys(5000, 8, Tuning { page_rows: 64, count_rows: 512, ..Tuning::default() });
    write(&mut ring, VIA, |attempt| Request::of([put("k00002500+", format!("late {attempt}"))]));
    let count = Step::Read(Read { count_only: true, ..Read::of(Span::new("k", "l")) });
    let Outcome::Answered(response) = ring.call(VIA, Request::of([count]), SECOND / 2) else {
        panic!("it is late")
    };
    assert!(matches!(&response.answers[..], [Answer::Read(page)] if page.count == 5001), "{response:?}");
    assert!(pages.get() < 10, "{} pages", pages.get());
}

#[test]
fn a_delete_of_more_than_a_commit_can_hold_is_refused_after_a_few_pages() {
    let (mut ring, pages) = ring_with_keys(3300, 4000, Tuning::default());
    let outcome = ring.call(VIA, Request::of([Step::Delete(Span::new("k", "l"))]), PROMISE);
    assert!(matches!(outcome, Outcome::Refused));
    assert!(pages.get() < 15, "{} pages", pages.get());
}

/// No node there has looked the keys up before.
#[test]
fn every_node_of_a_site_that_is_cut_off_reads_every_key_as_it_was() {
    let tuning = Tuning { history: 3600 * SECOND, ..small_and_forgetful() };
    let mut ring = Scenario::calm(1, Layout::even(90, 5), tuning);
    let key = |number: usize| format!("k{number:04}");
    for first in (0..2000).step_by(50) {
        write(&mut ring, VIA, |attempt| {
            Request::of((first..first + 50).map(|n| put(&key(n), format!("{attempt} {n:080}"))))
        });
    }
    ring.settle();
    let site = Vec::from_iter(ring.running().into_iter().filter(|&node| ring.site(node) == 1));
    let inside = site.clone();
    lose(&mut ring, move |packet| inside.contains(&packet.from) != inside.contains(&packet.to));
    write(&mut ring, VIA, |attempt| Request::of([put(&key(0), format!("new {attempt}"))]));
    ring.run_for(10 * SECOND);
    let mut unread = Vec::new();
    for (&via, number) in site.iter().cycle().zip((0..2000).step_by(17)) {
        let read = Read { revision: Some(POSSIBLY_STALE), ..Read::of(Span::key(&key(number))) };
        match ring.call(via, Request::of([Step::Read(read)]), 2 * SECOND) {
            Outcome::Answered(it) => {
                assert!(it.answers[0].entries()[0].value.ends_with(&format!("{number:080}")))
            }
            _ => unread.push(number),
        }
    }
    assert_eq!(unread, [0; 0]);
    assert!(matches!(ring.call(site[0], Request::of([get(&key(0))]), SECOND), Outcome::Refused));
    ring.judge().unwrap();
}
