//! Watchers: those that follow a prefix from node to node, and those that try a watch's options for a few seconds.

use std::time::Duration;

use anyhow::Result;
use futures_util::{Stream, StreamExt, stream};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout_at};
use torc_etcd_api::pb;
use torc_etcd_api::pb::event::EventType;
use torc_etcd_api::pb::watch_client::WatchClient;
use torc_etcd_api::pb::watch_create_request::FilterType;
use torc_etcd_api::pb::watch_request::RequestUnion;

use super::client::DEADLINE;
use super::keys::CELL_COUNT;
use super::{Client, FLOOD, LEASED, wire};
use crate::record::{Delivery, Event, Filter, Op, Read, Revision, Span, Watch};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// A revision at which a watch of these keys may begin.
pub async fn present(client: &mut Client, span: &Span) -> Result<Revision> {
    let read = Read { span: span.clone(), count_only: true, ..Read::default() };
    Ok(client.insist(DEADLINE, |_| Op::Read(read.clone())).await?.revision)
}

pub async fn follow(mut client: Client, span: Span, mut position: Revision) {
    loop {
        let length = Duration::from_millis(client.rng.random_range(2000..10_000));
        let watch = Watch { span: span.clone(), start: position + 1, ..Watch::default() };
        let Some(watch) = watch_for(&mut client, watch, length).await else { continue };
        position = watch.claim().map_or(position, |(_, until)| until);
        if watch.cancelled.is_some() {
            client
                .recorder
                .note(format_args!("the watch of {} was cancelled: {:?}", span.start, watch.cancelled));
            position = present(&mut client, &span).await.unwrap_or(position);
        }
        client.hang_up();
    }
}

pub async fn sample(mut client: Client) {
    loop {
        let spans =
            [client.some_cells(CELL_COUNT), client.some_cells(4), Span::prefix(LEASED), Span::prefix(FLOOD)];
        let span = spans.choose(&mut client.rng).expect("it is not empty").clone();
        let start = match client.rng.random_range(0..3) {
            0 => 0,
            1 => present(&mut client, &span).await.map_or(0, |revision| revision + 1),
            _ => client.past_revision().unwrap_or(0),
        };
        client.rest(0..1000).await;
        let rng = &mut client.rng;
        let filter = *[None, None, Some(Filter::NoPuts), Some(Filter::NoDeletes)]
            .choose(rng)
            .expect("it is not empty");
        let watch = Watch {
            span,
            start,
            filter,
            previous: rng.random(),
            fragments: rng.random(),
            ..Watch::default()
        };
        let length = Duration::from_millis(rng.random_range(500..5000));
        watch_for(&mut client, watch, length).await;
        client.hang_up();
    }
}

/// Records the watch as it goes, and returns what became of it.
pub async fn watch_for(client: &mut Client, watch: Watch, length: Duration) -> Option<Watch> {
    let (node, channel) = client.connect().await?;
    let (recorder, deadline) = (&client.recorder, Instant::now() + length);
    let requests = requests(creation(&watch));
    let index = {
        let mut record = recorder.record();
        record.watches.push(Watch { node: node.to_string(), asked: recorder.now(), ..watch });
        record.watches.len() - 1
    };
    let mut service = WatchClient::new(channel).max_decoding_message_size(usize::MAX);
    if let Ok(Ok(responses)) = timeout_at(deadline, service.watch(requests)).await {
        let mut responses = responses.into_inner();
        while let Ok(Ok(Some(response))) = timeout_at(deadline, responses.message()).await {
            let (at, revision) = (recorder.now(), response.header.unwrap_or_default().revision);
            let events = response.events.iter().map(event).collect();
            let watch = &mut recorder.record().watches[index];
            if response.canceled {
                watch.cancelled = Some((response.compact_revision, response.cancel_reason));
                break;
            } else if response.created {
                watch.created = Some((at, revision));
            } else {
                watch.deliveries.push(Delivery { at, revision, is_fragment: response.fragment, events });
            }
        }
    }
    client.rest(10..50).await;
    Some(client.recorder.record().watches[index].clone())
}

fn requests(creation: RequestUnion) -> impl Stream<Item = pb::WatchRequest> + Send + 'static {
    let progress = stream::repeat(()).then(|()| async {
        sleep(PROGRESS_INTERVAL).await;
        RequestUnion::ProgressRequest(pb::WatchProgressRequest {})
    });
    stream::iter([creation]).chain(progress).map(|request| pb::WatchRequest { request_union: Some(request) })
}

fn creation(watch: &Watch) -> RequestUnion {
    let (key, range_end) = wire::bounds(&watch.span);
    let filter = watch.filter.map(|filter| match filter {
        Filter::NoPuts => FilterType::Noput.into(),
        Filter::NoDeletes => FilterType::Nodelete.into(),
    });
    RequestUnion::CreateRequest(pb::WatchCreateRequest {
        key,
        range_end,
        start_revision: watch.start,
        progress_notify: true,
        filters: filter.into_iter().collect(),
        prev_kv: watch.previous,
        watch_id: 0,
        fragment: watch.fragments,
    })
}

fn event(event: &pb::Event) -> Event {
    Event {
        is_deletion: event.r#type() == EventType::Delete,
        row: event.kv.as_ref().map(wire::row).unwrap_or_default(),
        previous: event.prev_kv.as_ref().map(wire::row),
    }
}
