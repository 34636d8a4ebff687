//! A machine that does much worse than its peers says so, gives up its seats if that lasts, and comes back.

use std::time::Duration;

use torc_checker::Request;
use torc_protocol::config::Tuning;
use torc_protocol::events::Event;
use torc_protocol::report::{Ailment, Report};
use torc_sim::scenes::assert_never_fails;
use torc_sim::script::*;
use torc_sim::{Layout, MachineId, Scenario, Spread};

const SICK_AFTER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
enum Trouble {
    None,
    SlowDisk,
    PacketLoss,
    Starved,
    /// Its turns take as long as if it were starved, but through its own work.
    LongTurns,
    LongTurnsAndPacketLoss,
    /// For one second in every eight.
    Paused,
}

struct Ring {
    world: Scenario,
    calls: usize,
}

impl Ring {
    fn new(layout: Layout) -> Self {
        Self::seeded(1, layout)
    }

    fn seeded(seed: u64, layout: Layout) -> Self {
        let tuning = Tuning { sick_after: SICK_AFTER, ..small_and_forgetful() };
        let mut world = Scenario::calm(seed, layout, tuning);
        write(&mut world, MachineId(0), filler);
        world.settle();
        world.use_tcp();
        Self { world, calls: 0 }
    }

    fn report(&self, id: MachineId) -> Report {
        self.world.report(id).unwrap()
    }

    fn fullest(&self) -> MachineId {
        self.world.running().into_iter().max_by_key(|&id| self.report(id).seats.len()).unwrap()
    }

    /// Serves a little traffic for so many seconds, while the `victims` have the trouble.
    fn run(&mut self, seconds: u64, victims: &[MachineId], trouble: Trouble) {
        for _ in 0..seconds {
            for &id in victims {
                self.afflict(id, trouble);
            }
            for via in self.world.running().into_iter().cycle().take(50) {
                self.calls += 1;
                let key = format!("m{:02}", self.calls % 31);
                let step =
                    if self.calls.is_multiple_of(7) { put(&key, self.calls.to_string()) } else { get(&key) };
                self.world.submit(via, self.calls, Request::of([step]), PROMISE);
                self.world.run_for(SECOND / 50);
            }
        }
    }

    fn afflict(&mut self, id: MachineId, trouble: Trouble) {
        let world = &mut self.world;
        world.lift_disk_cap(id);
        world.make_lossy(id, 0.0);
        match trouble {
            Trouble::Paused if world.now().as_secs().is_multiple_of(8) => world.pause(id),
            Trouble::None | Trouble::Paused => world.resume(id),
            Trouble::SlowDisk => world.cap_disk(id, 100.0),
            Trouble::PacketLoss => world.make_lossy(id, 0.05),
            Trouble::Starved => world.overload(id, Duration::from_millis(60), SECOND),
            Trouble::LongTurns => world.keep_busy(id, Duration::from_millis(60)),
            Trouble::LongTurnsAndPacketLoss => {
                world.keep_busy(id, Duration::from_millis(60));
                world.make_lossy(id, 0.05);
            }
        }
    }

    fn assert_well_spread(&mut self) {
        let best = Spread::best(&self.world);
        for group in &self.world.settle().groups {
            best.demand_of(group, &self.world).unwrap();
        }
    }
}

#[test]
fn a_sick_machine_alone_is_found_out_gives_up_its_seats_and_comes_back() {
    for (trouble, ailment) in [
        (Trouble::SlowDisk, Ailment::SlowDisk),
        (Trouble::PacketLoss, Ailment::LatePackets),
        (Trouble::Starved, Ailment::LatePackets),
        (Trouble::Paused, Ailment::LatePackets),
    ] {
        let mut ring = Ring::new(Layout::even(12, 5));
        let victim = ring.fullest();
        ring.run(15, &[victim], trouble);
        assert_eq!(ring.report(victim).slow, Some(ailment), "{trouble:?}");
        assert_eq!(ring.report(victim).sick, None, "{trouble:?}");

        ring.run(150, &[victim], trouble);
        assert_eq!(ring.report(victim).sick, Some(ailment), "{trouble:?}");
        assert!(ring.report(victim).seats.is_empty(), "{trouble:?}");
        assert_eq!(ring.world.events().get(Event::FellSick), 1, "{trouble:?}");

        ring.run(70, &[victim], Trouble::None);
        assert_eq!(ring.report(victim).sick, None, "{trouble:?}");
        ring.assert_well_spread();
        ring.world.judge().unwrap();
    }
}

#[test]
fn a_third_of_the_machines_are_relieved_together() {
    for trouble in [Trouble::SlowDisk, Trouble::PacketLoss, Trouble::Starved] {
        let mut ring = Ring::new(Layout::even(12, 5));
        let victims = [1, 2, 3, 4].map(MachineId);
        ring.run(120, &victims, trouble);
        let sick =
            Vec::from_iter(ring.world.running().into_iter().filter(|&id| ring.report(id).sick.is_some()));
        assert_eq!(sick, victims, "{trouble:?}");
        ring.world.judge().unwrap();
    }
}

#[test]
fn late_packets_during_a_bulk_load_make_no_node_sick_until_that_has_ended() {
    let mut ring = Ring::new(Layout::even(12, 5));
    let (victim, rng) = (ring.fullest(), &mut fastrand::Rng::with_seed(1));
    for piece in 0..12 {
        let value = String::from_iter((0..30_000).map(|_| rng.alphanumeric()));
        let load = Request::load(vec![(format!("z{piece:02}"), value)]).unwrap();
        ring.calls += 1;
        ring.world.submit(victim, ring.calls, load, PROMISE);
        ring.run(5, &[victim], Trouble::PacketLoss);
    }
    assert_eq!((ring.report(victim).slow, ring.report(victim).sick), (Some(Ailment::LatePackets), None));

    ring.run(60, &[victim], Trouble::PacketLoss);
    assert_eq!(ring.report(victim).sick, Some(Ailment::LatePackets));
}

/// A node with hundreds of seats works for tens of milliseconds at each tick.
#[test]
fn its_own_work_makes_no_node_sick_and_hides_no_bad_link() {
    let mut ring = Ring::new(Layout::even(12, 5));
    let victim = ring.fullest();
    ring.run(60, &[victim], Trouble::LongTurns);
    assert_eq!(ring.world.events().get(Event::BecameSlow), 0, "it blames its machine");

    ring.run(60, &[victim], Trouble::LongTurnsAndPacketLoss);
    assert_eq!(ring.report(victim).sick, Some(Ailment::LatePackets));
}

#[test]
fn trouble_that_all_share_makes_nobody_sick() {
    for trouble in [Trouble::SlowDisk, Trouble::PacketLoss, Trouble::Starved, Trouble::Paused] {
        let mut ring = Ring::new(Layout::even(12, 5));
        let everybody = ring.world.running();
        ring.run(90, &everybody, trouble);
        assert_eq!(ring.world.events().get(Event::BecameSlow), 0, "{trouble:?}");
    }
}

#[test]
#[should_panic(expected = "some nodes have called themselves slow")]
fn disks_that_all_become_slow_make_nobody_slow() {
    assert_never_fails(|seed| {
        let mut ring = Ring::seeded(seed, Layout::even(12, 5));
        let everybody = ring.world.running();
        ring.run(90, &everybody, Trouble::SlowDisk);
        let is_well = ring.world.events().get(Event::BecameSlow) == 0;
        is_well.then_some(()).ok_or("some nodes have called themselves slow".into())
    });
}

#[test]
fn one_long_pause_costs_no_more_than_a_spell_of_being_asked_last() {
    let mut ring = Ring::new(Layout::even(12, 5));
    let victim = ring.fullest();
    ring.world.pause(victim);
    ring.run(60, &[], Trouble::None);
    ring.run(60, &[victim], Trouble::None);
    assert_eq!(ring.world.events().get(Event::BecameSlow), 1);
    assert_eq!(ring.world.events().get(Event::FellSick), 0);
    assert_eq!(ring.report(victim).slow, None);
}

#[test]
fn a_paused_machine_does_not_make_its_peers_look_slow() {
    for number in 0..15 {
        let mut ring = Ring::new(Layout::even(15, 5));
        let victim = MachineId(number);
        ring.run(10, &[], Trouble::None);
        ring.world.pause(victim);
        ring.run(3, &[], Trouble::None);
        ring.run(10, &[victim], Trouble::None);
        assert_eq!(ring.world.events().get(Event::BecameSlow), 1, "{victim:?}");
    }
}

#[test]
fn the_only_machine_of_a_site_keeps_its_seats() {
    let mut ring = Ring::new(Layout { sites: &[0, 1, 0, 1, 2, 0, 1, 0, 1], ..Layout::even(9, 5) });
    let victim = MachineId(4);
    ring.run(90, &[victim], Trouble::SlowDisk);
    assert!(ring.report(victim).sick.is_some());
    ring.assert_well_spread();
}

#[test]
fn a_gateway_may_be_slow_but_has_nothing_to_give_up() {
    let mut ring = Ring::new(Layout::even(9, 5));
    let gateway = ring.world.add_gateway_at(0);
    let (calls, mut slow_for) = (3 * 20 * SICK_AFTER.as_secs() as usize, 0);
    for call in 0..calls {
        ring.afflict(gateway, Trouble::Starved);
        ring.world.submit(gateway, call, Request::of([get(&format!("m{:02}", call % 31))]), PROMISE);
        ring.world.run_for(SECOND / 20);
        let report = ring.report(gateway);
        assert_eq!(report.sick, None);
        slow_for += usize::from(report.slow.is_some());
    }
    // A node that held seats would have fallen sick in half of that time.
    assert!(3 * slow_for > 2 * calls, "it is slow for {slow_for} of {calls} calls");
}
