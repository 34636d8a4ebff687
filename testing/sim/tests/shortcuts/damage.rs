//! Shortcuts in filling the holes that damage has left.

use torc_protocol::RequestKind;
use torc_protocol::events::Event;
use torc_protocol::keys::KeyRange;

use crate::shortcuts::stage::{Casting, SECOND, Stage};

pub fn the_only_source_missed_the_write(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], _) = casting.trio(|_| {});
    stage.lose(move |packet| packet.from == c && packet.carries(RequestKind::Pull));
    stage.without(c, |stage| stage.put(a, "k"));
    stage.run_for(2 * SECOND);
    stage.without(b, |stage| {
        stage.damage(a, &KeyRange::single(b"k"));
        stage.start(a);
        stage.run_for(8 * SECOND);
        stage.get(c, "k");
    });
    stage
}

pub fn the_sources_have_the_write_only_as_an_intent(casting: Casting) -> Stage {
    let (mut stage, [a, b, c], [writer, ..]) = casting.trio(|tuning| tuning.commit_timeout = 30 * SECOND);
    stage.lose(move |packet| packet.from != a && packet.carries(RequestKind::Pull));
    stage.lose(move |packet| packet.to != a && packet.carries(RequestKind::Decide));
    stage.without(c, |stage| stage.put(writer, "k"));
    stage.crash(writer);
    stage.run_for(2 * SECOND);
    stage.damage(a, &KeyRange::single(b"k"));
    stage.start(a);
    stage.step_until(10 * SECOND, |stage| stage.events().get(Event::HolesMended) > 0);
    stage.without(b, |stage| {
        stage.run_for(5 * SECOND);
        stage.get(c, "k");
    });
    stage
}
