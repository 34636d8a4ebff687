//! Trial: switches that a file changes while the ring runs.
#![allow(clippy::all)]
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

#[derive(Clone, Copy, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Knob { NoDistant, NoSeek, OldFlow, NoFavour, NoFlow, Turn, SyncGap, A, B, C, D, E, F, G, H }
static VALUES: [AtomicU32; 32] = [const { AtomicU32::new(0) }; 32];

impl Knob {
    pub fn get(self) -> u32 { VALUES[self as usize].load(Relaxed) }
    pub fn on(self) -> bool { self.get() > 0 }
}

pub fn set(text: &str) {
    let mut values = [0; 32];
    for word in text.split_whitespace() {
        let (name, value) = word.split_once('=').unwrap_or((word, "1"));
        if let Ok(knob) = name.parse::<Knob>() { values[knob as usize] = value.parse().unwrap(); }
    }
    VALUES.iter().zip(values).for_each(|(it, value)| it.store(value, Relaxed));
}
