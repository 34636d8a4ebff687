//! Arbitrary bytes, through the peer port's decoders. None may panic. `PROPTEST_CASES` makes a run longer.
//!
//! Postcard has no framing to get right, so a run of mostly small numbers is often a packet. That reaches
//! every kind of message, future ones too, without a list of them.

use futures_util::FutureExt;
use proptest::prelude::*;
use torc_protocol::Packet;
use torc_protocol::formats::Versioned;

use super::wire::{self, Frame, Hello};

const TRIES_PER_CASE: usize = 200;
const VERSION: u8 = Packet::VERSIONS.newest;

fn noise(rng: &mut fastrand::Rng) -> Vec<u8> {
    let byte = |_| match rng.u8(..100) {
        0..70 => rng.u8(..2),
        70..90 => rng.u8(..6),
        90..98 => rng.u8(..64),
        _ => rng.u8(..),
    };
    (0..400).map(byte).collect()
}

fn framed(packet: &Packet) -> Vec<u8> {
    let mut frame = Vec::new();
    assert!(wire::append_frame(&mut frame, VERSION, packet, packet.codec()));
    frame
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_packet_out_of_noise_survives_the_wire_and_no_damage_to_it_panics(seed: u64) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        for _ in 0..TRIES_PER_CASE {
            let found = (0..100_000).find_map(|_| postcard::from_bytes::<Packet>(&noise(rng)).ok());
            let mut frame = framed(&found.expect("noise is often a packet"));
            let Ok(Some(Frame::Packet(again))) = wire::take_frame(&mut &frame[..], VERSION, &mut Default::default()) else { panic!("lost") };
            prop_assert_eq!(&framed(&again), &frame);

            let at = rng.usize(..frame.len());
            frame[at..].iter_mut().take(rng.usize(1..10)).for_each(|byte| *byte = rng.u8(..));
            drop(wire::take_frame::<Packet>(&mut &frame[..], VERSION, &mut Default::default()));
        }
    }

    #[test]
    fn no_hello_or_notice_panics(seed: u64, length in 0..400u16) {
        let noise = &noise(&mut fastrand::Rng::with_seed(seed))[..length.into()];
        drop(Hello::read(&mut &[b"torc", noise].concat()[..]).now_or_never());
        drop(wire::take_frame::<Packet>(&mut &[&[0x80, 0], &length.to_be_bytes(), noise].concat()[..], VERSION, &mut Default::default()));
    }
}
