//! Certificates beside wall clocks that are wrong, or that leap.

use std::fs;
use std::path::PathBuf;

use nix::sys::signal::Signal;

use super::caller::{Caller, Reception, Route, await_hang_up};
use super::lifecycle::{await_reception, settle_in};
use crate::faults::compile;
use crate::support::fleet::Fleet;
use crate::support::{said_by, torc};

/// A library for `LD_PRELOAD`, and what puts its clock ten days ahead.
fn other_clock(fleet: &Fleet) -> (PathBuf, impl Fn() + use<>) {
    let days = fleet.folder().join("days");
    let library = compile("wall_clock", &format!("-DDAYS={days:?}"), fleet.folder());
    (library, move || fs::write(&days, [0; 10]).unwrap())
}

#[tokio::test]
async fn what_the_authority_signs_under_a_fast_clock_is_good_at_once() {
    let fleet = Fleet::found_with_tls(5).await;
    let (library, leap) = other_clock(&fleet);
    leap();
    let sign = |line: &str| {
        let mut command = torc();
        command.env("LD_PRELOAD", &library).current_dir(fleet.folder());
        said_by(command.arg("authority").args(line.split(' '))).unwrap();
    };
    fleet.authority("certify operator --role admin");
    sign("renew --valid-for 2years");
    let renewals = fs::read_to_string(fleet.folder().join("torc-authority/renewals.pem")).unwrap();
    let post = Route::Http("POST /renewals", renewals);
    assert_eq!(Caller::client(&fleet, "operator").visit(fleet[0].client, &post).await, Reception::Served);
    sign("certify app --role read-only");
    for node in fleet.running() {
        node.await_log("renewed its certificate").await;
        await_reception(&Caller::client(&fleet, "app"), node, Reception::Served).await;
    }
    sign(&format!("replace --endpoint {}", fleet[0].client));
    fleet.await_whole().await;
}

#[tokio::test]
async fn a_connection_ends_when_the_wall_clock_leaps_past_its_certificate() {
    let mut fleet = Fleet::found_with_tls(5).await;
    let (library, leap) = other_clock(&fleet);
    fleet[4].stop(Signal::SIGINT).await;
    fleet[4].preload = Some(library);
    fleet.start(4);
    fleet.authority("certify brief --role read-only --valid-for 1day");
    let brief = Caller::client(&fleet, "brief");
    await_reception(&brief, &fleet[4], Reception::Served).await;
    let stay = settle_in(&brief, &fleet[4]).await;
    leap();
    await_hang_up(stay).await;
}
