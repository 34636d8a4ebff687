//! A connection on which a node streams frames. It is kept for the next query, since the node has found its pace.

use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use bytes::{Buf, BytesMut};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout, timeout_at};
use torc_node::backup_calls::{Query, clamp_window, widen_receive_buffer};
use torc_tls::{Connector, Pieces, Visit};

use super::sources::Slot;
use crate::copy::archive::MAX_FRAME_BYTES;

pub struct Connection {
    visit: Visit,
    socket: OwnedFd,
    answer: Pieces,
    unparsed: BytesMut,
    /// Of the bytes that have arrived.
    count: usize,
    longest_silence: Duration,
    /// Set while bytes are being waited for.
    silent_since: Option<Instant>,
}

impl Connection {
    pub async fn ask(
        connector: &Connector,
        slot: &Slot,
        path: &str,
        query: &Query,
        longest_silence: Duration,
    ) -> Result<Self> {
        let ask = async {
            // The node may have closed it meanwhile.
            if let Some(Self { visit, socket, mut answer, .. }) = slot.take_connection()
                && let Ok(None) = answer.next().await
                && let Ok(connection) = Self::ask_on(visit, socket, path, query, longest_silence).await
            {
                return Ok(connection);
            }
            Self::open(connector, slot.address(), path, query, longest_silence).await
        };
        timeout(longest_silence, ask).await.ok().context("it does not answer")?
    }

    pub async fn open(
        connector: &Connector,
        node: &str,
        path: &str,
        query: &Query,
        longest_silence: Duration,
    ) -> Result<Self> {
        let stream = connector.http1_stream(node).await?;
        let socket = stream.socket().as_fd().try_clone_to_owned()?;
        widen_receive_buffer(&socket)?;
        Self::ask_on(Visit::begin(stream, node.to_owned()).await?, socket, path, query, longest_silence).await
    }

    async fn ask_on(
        mut visit: Visit,
        socket: OwnedFd,
        path: &str,
        query: &Query,
        longest_silence: Duration,
    ) -> Result<Self> {
        let answer = visit.post_for_pieces(path, "application/json", serde_json::to_vec(query)?).await?;
        Ok(Self {
            visit,
            socket,
            answer,
            unparsed: BytesMut::new(),
            count: 0,
            longest_silence,
            silent_since: None,
        })
    }

    /// Dropping the call loses nothing.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<T> {
        loop {
            if let Ok(length) = (&self.unparsed[..]).try_get_u32().map(|length| length as usize) {
                ensure!(length < MAX_FRAME_BYTES, "it has announced a frame of {length} bytes");
                if self.unparsed.len() >= 4 + length {
                    let frame = self.unparsed.split_to(4 + length);
                    return postcard::from_bytes::<Result<T, String>>(&frame[4..])?.map_err(Error::msg);
                }
            }
            clamp_window(&self.socket)?;
            let deadline = *self.silent_since.get_or_insert_with(Instant::now) + self.longest_silence;
            let piece =
                timeout_at(deadline, self.answer.next()).await.ok().context("it has fallen silent")?;
            let piece = piece?.context("it has ended the call")?;
            self.silent_since = None;
            self.count += piece.len();
            self.unparsed.extend_from_slice(&piece);
        }
    }

    /// How many bytes have arrived since the last call.
    pub fn take_count(&mut self) -> usize {
        std::mem::take(&mut self.count)
    }
}
