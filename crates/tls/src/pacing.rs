//! Has the kernel send a socket's bytes at a `Scavenger`'s rate.
//!
//! The kernel spaces the packets and times their round trips, so neither depends on how busy this process is. The rate is
//! only a ceiling for TCP's own congestion control, whichever that is.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

pub use super::scavenger::Competition;
use super::scavenger::{Sample, Scavenger};

const SAMPLE_EVERY: Duration = Duration::from_millis(10);
/// After a longer pause, others have taken the connection's share.
const FORGET_AFTER: Duration = Duration::from_secs(2);
const WINDOW_BYTES: u32 = 3 << 19;

/// The beginning of Linux's `tcp_info`, which `libc` has only in part.
#[derive(Clone, Copy)]
#[repr(C)]
pub struct TcpState {
    _state_to_rcv_mss: [u32; 6],
    unacked: u32,
    _sacked_to_last_data_recv: [u32; 7],
    last_ack_recv: u32,
    _pmtu_and_rcv_ssthresh: [u32; 2],
    rtt: u32,
    _rttvar_to_rcv_space: [u32; 7],
    total_retrans: u32,
    _pacing_rates: [u64; 2],
    bytes_acked: u64,
    _bytes_received_to_segs_in: [u32; 4],
    notsent_bytes: u32,
    min_rtt: u32,
}

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, TcpState);
sockopt_impl!(MaxPacingRate, SetOnly, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32);
sockopt_impl!(ReceiveLowWater, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, u32);
sockopt_impl!(WindowClamp, SetOnly, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, u32);

/// Linux holds back an acknowledgement that would shrink the window, until the process reads. To the sender that looks like a
/// queue. So the buffer has to be larger than the window, and a low-water mark makes it grow.
pub fn widen_receive_buffer(socket: &OwnedFd) -> io::Result<()> {
    setsockopt(socket, ReceiveLowWater, &(2 * WINDOW_BYTES))?;
    Ok(setsockopt(socket, ReceiveLowWater, &1)?)
}

/// The kernel undoes this whenever the packets' size changes.
pub fn clamp_window(socket: &OwnedFd) -> io::Result<()> {
    Ok(setsockopt(socket, WindowClamp, &WINDOW_BYTES)?)
}

/// Whether the socket has bytes to deliver, and has had no acknowledgement of any kind for so long.
pub fn is_unacknowledged_for(socket: &impl AsFd, span: Duration) -> bool {
    getsockopt(socket, TcpInfo).is_ok_and(|state| {
        (state.unacked > 0 || state.notsent_bytes > 0) && u128::from(state.last_ack_recv) >= span.as_millis()
    })
}

/// Paces a socket for as long as it is kept.
pub struct Pacer {
    pub written: Arc<Notify>,
    _task: JoinSet<io::Result<()>>,
}

impl Pacer {
    pub fn start(socket: OwnedFd, is_alone: Arc<AtomicBool>) -> Self {
        let written = Arc::new(Notify::new());
        Self {
            written: written.clone(),
            _task: JoinSet::from_iter([async move {
                let competition = || Competition { is_alone: is_alone.load(Relaxed), copies: None };
                keep_pacing(&socket, &written, competition).await
            }]),
        }
    }
}

/// Ends only with an error. `written` must be notified whenever bytes are given to the socket.
pub async fn keep_pacing(
    socket: &OwnedFd,
    written: &Notify,
    competition: impl Fn() -> Competition,
) -> io::Result<()> {
    loop {
        let mut scavenger = Scavenger::default();
        setsockopt(socket, MaxPacingRate, &(scavenger.rate() as u32))?;
        written.notified().await;
        pace_until_delivered(socket, &mut scavenger, &competition).await?;
        while timeout(FORGET_AFTER, written.notified()).await.is_ok() {
            pace_until_delivered(socket, &mut scavenger, &competition).await?;
        }
    }
}

async fn pace_until_delivered(
    socket: &OwnedFd,
    scavenger: &mut Scavenger,
    competition: impl Fn() -> Competition,
) -> io::Result<()> {
    let (mut before, mut sampled_at) = (getsockopt(socket, TcpInfo)?, Instant::now());
    loop {
        sleep(SAMPLE_EVERY).await;
        let (state, now) = (getsockopt(socket, TcpInfo)?, Instant::now());
        // Without an acknowledgement, the round trip is an old one.
        if state.bytes_acked > before.bytes_acked {
            scavenger.note(Sample {
                elapsed: now - sampled_at,
                round_trip: Duration::from_micros(state.rtt.into()),
                shortest_round_trip: Duration::from_micros(state.min_rtt.into()),
                delivered_bytes: state.bytes_acked - before.bytes_acked,
                has_lost: state.total_retrans != before.total_retrans,
                has_backlog: state.notsent_bytes > 0,
                competition: competition(),
            });
            setsockopt(socket, MaxPacingRate, &(scavenger.rate() as u32))?;
            tracing::trace!(state.rtt, state.min_rtt, state.notsent_bytes, ?socket, ?scavenger);
            (before, sampled_at) = (state, now);
        }
        if state.notsent_bytes == 0 && state.unacked == 0 {
            return Ok(());
        }
    }
}
