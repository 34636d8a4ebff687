//! Times a hot tail in virtual time: 25 nodes at three sites, 500 edits and 200 newest pages a second.
//! `tail plain|slow|kill|pause|leave` sums up five seeds, each of which strikes another replica of the tail.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use torc_checker::{Outcome, Read, Request, Span, Step};
use torc_protocol::config::Tuning;
use torc_sim::script::{PROMISE, get, put, write};
use torc_sim::{Fate, Layout, MachineId, Scenario};

const ITEMS: usize = 40000;
const WARM_UP_MS: usize = 4000;
const TRAFFIC_MS: usize = 20_000;
const NAMES: [&str; 4] = ["commit", "edit", "page", "read"];
const LIMITS_MS: [usize; 4] = [350, 350, 200, 90];

fn item(edit: usize) -> String {
    format!("item/{:05}", edit * 4099 % ITEMS)
}

fn main() {
    let case = std::env::args().nth(1).unwrap_or_default();
    let mut times = [const { Vec::new() }; 4];
    // Messages in all, and packets between a replica of the tail and any other node, or another replica.
    let counts = Rc::new([const { Cell::new(0) }; 3]);
    for seed in [std::env::args().nth(2).unwrap().parse::<usize>().unwrap()] {
        let tuning = Tuning { light_work: 1 << 20, max_segment_bytes: 3 << 19, ..Tuning::default() };
        let mut ring = Scenario::calm(seed as u64, Layout::even(48, 5), tuning);
        for batch in 0..ITEMS / 100 {
            let row = |n, attempt| put(&item(batch * 100 + n), format!("{batch} {n} {attempt:0200}"));
            write(&mut ring, MachineId(0), |attempt| Request::of((0..100).map(|n| row(n, attempt))));
        }
        for batch in 0..99 {
            let row = |n, attempt| {
                put(&format!("recent/+{batch:02}{n:02}"), format!("{batch} {n} {attempt:01001}"))
            };
            write(&mut ring, MachineId(0), |attempt| Request::of((0..100).map(|n| row(n, attempt))));
        }
        ring.run_for(3 * PROMISE);
        ring.settle();
        let (mut victim, mut pending, mut nodes) = (None, Vec::new(), ring.running());
        let (mut paused, mut late, mut before) = (None, 0, ring.events());
        for ms in 0..WARM_UP_MS + TRAFFIC_MS + 2000 {
            if ms == WARM_UP_MS {
                let tail = torc_sim::Survey::of(&ring).group_of("recent0").machines();
                let outsider = nodes.iter().copied().find(|node| !tail.contains(node));
                victim = if case == "hiccups" {
                    None
                } else if case == "slow" {
                    outsider
                } else {
                    Some(tail[seed]).filter(|_| case != "plain")
                };
                nodes.retain(|&node| case == "slow" || Some(node) != victim);
                let counts = counts.clone();
                ring.intercept(move |envelope| {
                    counts[0].set(counts[0].get() + envelope.packet.kinds().count());
                    let ends = [envelope.from, envelope.to].iter().filter(|end| tail.contains(end)).count();
                    counts[ends].set(counts[ends].get() + ends.min(1));
                    Fate::Deliver
                });
            }
            match (victim, case.as_str(), ms.saturating_sub(WARM_UP_MS)) {
                (Some(node), "slow", ms) if ms % 600 == 0 => ring.pause(node),
                (Some(node), "slow", ms) if ms % 600 == 150 => ring.resume(node),
                (Some(node), "kill", 1000) => ring.crash(node),
                (Some(node), "leave", 1000) => ring.leave(node),
                (Some(node), "pause", ms) if ms % 2000 == 1000 => ring.pause(node),
                (Some(node), "pause", ms) if ms % 2000 == 1500 => ring.resume(node),
                _ => {}
            }
            if case == "hiccups" && ms % 700 == 0 {
                let (node, length) =
                    (nodes[(ms / 700 * 7 + seed * 11) % nodes.len()], 30 + (ms / 700 * 83) % 220);
                ring.pause(node);
                paused = Some((node, ms + length));
            }
            if let Some((node, _)) = paused.take_if(|(_, until)| *until == ms) {
                ring.resume(node);
            }
            if ms % 500 == 0 && ms > 0 {
                let now = ring.events();
                if late > 0 && ms > WARM_UP_MS {
                    println!(
                        "E {ms} late={late} tail={:?} {}",
                        torc_sim::Survey::of(&ring).group_of("recent0").machines(),
                        now.iter()
                            .filter(|&(e, n)| n > before.get(e))
                            .map(|(e, n)| format!("{e:?}={} ", n - before.get(e)))
                            .collect::<String>()
                    );
                }
                (late, before) = (0, now);
            }
            let via = nodes[(ms * 2_654_435_761 >> 16) % nodes.len()];
            let page =
                Read { limit: Some(50), descending: true, ..Read::of(Span::new("recent/", "recent0")) };
            for (kind, period, step) in
                [(1, 2, get(&item(ms))), (2, 5, Step::Read(page)), (3, 1, get(&item(ms * 13 + 5)))]
            {
                if ms % period == 0
                    && paused.is_none_or(|(node, _)| node != via)
                    && ms < WARM_UP_MS + TRAFFIC_MS
                {
                    pending.push((kind, via, ms, ms, ring.submit(via, 0, Request::of([step]), PROMISE)));
                }
            }
            ring.run_for(Duration::from_millis(1));
            for (kind, via, due, sent, call) in std::mem::take(&mut pending) {
                let mut note = |kind: usize, since, is_answered| {
                    let time = if is_answered { ms + 1 - since } else { usize::MAX };
                    if time > LIMITS_MS[kind] && kind == 2 {
                        late += 1;
                    }
                    times[kind].extend((due >= WARM_UP_MS).then_some(time));
                };
                match (kind, ring.outcome(call).map(|outcome| matches!(outcome, Outcome::Answered(_)))) {
                    (_, None) if ms - due < 1900 => pending.push((kind, via, due, sent, call)),
                    (1, Some(true)) => {
                        let keys =
                            [item(due), format!("{}/{due}", item(due * 7)), format!("recent/{due:08}")];
                        let request = Request::of(keys.map(|key| {
                            put(
                                &key,
                                format!("{due:0width$}", width = if key == item(due) { 200 } else { 1 }),
                            )
                        }));
                        pending.push((0, via, due, ms + 1, ring.submit(via, 0, request, PROMISE)));
                    }
                    (0, answered) => [(0, sent), (1, due)]
                        .into_iter()
                        .for_each(|(kind, since)| note(kind, since, answered == Some(true))),
                    (_, answered) => note(kind, due, answered == Some(true)),
                }
            }
        }
    }
    for (k, t) in times.iter().enumerate() {
        for t in t {
            println!("T {k} {t}");
        }
    }
    print!("{case:6}");
    for ((name, limit), times) in NAMES.into_iter().zip(LIMITS_MS).zip(&mut times) {
        times.sort_unstable();
        let late = times.iter().filter(|&&time| time > limit).count() as f64 / times.len() as f64;
        let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100].min(9999));
        print!(" {name} {p50}/{p99} ms, {:.2}% late;", 100.0 * late);
    }
    let [messages, outer, inner] = counts.each_ref().map(|count| count.get() as f64 / times[0].len() as f64);
    println!(" an edit: {messages:.1} messages, tail packets {outer:.1} outer and {inner:.1} inner");
}
