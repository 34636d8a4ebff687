//! A node's figures for Prometheus. They are gathered only when somebody asks.

use std::fs;
use std::time::Duration;

use nix::time::ClockId;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::driver::Snapshot;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn render(snapshot: Snapshot) -> String {
    let mut registry = Registry::default();
    describe_process(&mut registry);
    describe_node(registry.sub_registry_with_prefix("torc"), snapshot);
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    text
}

fn describe_process(registry: &mut Registry) {
    if let Ok(cpu) = ClockId::CLOCK_PROCESS_CPUTIME_ID.now() {
        let seconds = ConstCounter::new(Duration::from(cpu).as_secs_f64());
        registry.register("process_cpu_seconds", "User and system CPU time", seconds);
    }
    if let Some(bytes) = resident_bytes() {
        registry.register("process_resident_memory_bytes", "Resident memory", ConstGauge::new(bytes));
    }
}

fn resident_bytes() -> Option<i64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.split_whitespace().next()?.parse::<i64>().ok()? * 1024)
}

fn describe_node(registry: &mut Registry, snapshot: Snapshot) {
    let Snapshot { report, events, traffic, syncs, requests_in_progress } = snapshot;

    let by_event = Family::<[(&str, &str); 1], Counter>::default();
    for (event, count) in events.iter() {
        by_event.get_or_create(&[("event", event.into())]).inc_by(count);
    }
    registry.register("events", "What the protocol has done", by_event);

    for (name, help, count) in [
        ("disk_syncs", "Syncs of the log", syncs),
        ("peer_packets_sent", "Packets queued for peers", traffic.packets_sent.get()),
        ("peer_packets_received", "Packets from peers", traffic.packets_received.get()),
        ("peer_packets_dropped", "Packets for unreachable or slow peers", traffic.packets_dropped.get()),
        ("peer_bytes_sent", "Bytes written to peers", traffic.bytes_sent.get()),
        ("peer_bytes_received", "Bytes read from peers", traffic.bytes_received.get()),
        ("peer_connections_opened", "Connections dialled or accepted", traffic.connections_opened.get()),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }

    let voting = report.seats.iter().filter(|seat| seat.voting).count();
    let suspected = report.contacts.iter().filter(|contact| contact.suspected).count();
    for (name, help, level) in [
        ("stored_bytes", "Estimated size of the replicas held here", report.bytes as usize),
        ("segments", "Segments that name this node", report.seats.len()),
        ("segments_voting", "Segments in which this node has caught up", voting),
        ("contacts", "Peers that this node keeps track of", report.contacts.len()),
        ("contacts_suspected", "Contacts that seem dead", suspected),
        ("intents", "Transactions that hold locks here", report.intents),
        ("open_dockets", "Unfinished transactions managed here", report.open_dockets),
        ("requests_in_progress", "Client requests not yet answered", requests_in_progress),
    ] {
        registry.register(name, help, ConstGauge::new(level as i64));
    }
}
