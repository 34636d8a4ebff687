//! Every stretch of keys lies evenly on all nodes, however it was loaded, and stays so while machines are replaced.

use std::time::Duration;

use torc_protocol::MessageKind;
use torc_protocol::events::Event;
use torc_sim::script::{SECOND, lose};
use torc_sim::{Fleet, Loading};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn a_bulk_load_lies_evenly_and_stays_so_while_machines_are_replaced() {
    let mut fleet = Fleet::new(1, 30);
    fleet.load(Loading::Presplit);
    let loaded = fleet.evenness();
    assert!(loaded.peak_twelfth < 1.5 && loaded.peak_bytes < 1.1, "{loaded}");
    assert!(fleet.copied() < 0.01, "{}", fleet.copied());
    let churn = fleet.churn(8, 3 * MINUTE);
    println!("{loaded}\n{churn}");
    assert!(churn.evenness.peak_twelfth < 1.6 && churn.evenness.peak_work < 1.4, "{churn}");
    assert!(churn.copied < 1.5 && churn.node_is_back < 5 * MINUTE, "{churn}");
}

#[test]
fn puts_in_a_random_order_come_to_lie_evenly_and_then_no_holdings_are_sent() {
    let mut fleet = Fleet::new(1, 18);
    fleet.load(Loading::Shuffled);
    fleet.rest(30 * MINUTE);
    let loaded = fleet.evenness();
    println!("{loaded}, {:.2} copied", fleet.copied());
    assert!(loaded.peak_twelfth < 1.5 && fleet.copied() < 1.0, "{loaded}, {:.2} copied", fleet.copied());
    lose(&mut fleet.ring, |envelope| {
        assert!(!envelope.carries(MessageKind::AskHoldings), "a calm ring asks for holdings");
        false
    });
    fleet.ring.run_for(20 * SECOND);
}

#[test]
fn an_even_ring_with_clients_moves_next_to_nothing_although_machines_are_slow_now_and_then() {
    let mut fleet = Fleet::new(1, 18);
    fleet.load(Loading::Presplit);
    fleet.open_to_clients();
    fleet.rest(40 * MINUTE);
    let (evenness, spells) = (fleet.evenness(), fleet.ring.events().get(Event::BecameSlow));
    println!("{evenness}; {:.3} copied after {spells} slow spells", fleet.copied());
    assert!(spells >= 5 && fleet.copied() < 0.03 && evenness.peak_bytes < 1.15);
}
