//! A connection on which a node streams compressed pages. It is kept for the next range, since the node has found its pace.

use std::os::fd::{AsFd, OwnedFd};

use anyhow::{Context, Error, Result, ensure};
use bytes::{Buf, BytesMut};
use torc_node::pages::{Frame, PAGES, PagesQuery, clamp_window, widen_receive_buffer};
use torc_protocol::keys::{KeyRange, successor};
use torc_tls::{Connector, Pieces, Visit};

use crate::copy::Tally;
use crate::copy::archive::{Packed, PackedPage};
use crate::copy::nodes::MAX_PAGE_BYTES;

pub struct Connection {
    visit: Visit,
    socket: OwnedFd,
    answer: Pieces,
    unparsed: BytesMut,
    /// Of the bytes that have arrived.
    count: usize,
}

impl Connection {
    pub async fn ask(
        connector: &Connector,
        node: &str,
        kept: Option<Self>,
        query: &PagesQuery,
    ) -> Result<Self> {
        // The node may have closed it meanwhile.
        if let Some(Self { visit, socket, mut answer, .. }) = kept
            && let Ok(None) = answer.next().await
            && let Ok(connection) = Self::ask_on(visit, socket, query).await
        {
            return Ok(connection);
        }
        let stream = connector.http1_stream(node).await?;
        let socket = stream.socket().as_fd().try_clone_to_owned()?;
        widen_receive_buffer(&socket)?;
        Self::ask_on(Visit::begin(stream, node.to_owned()).await?, socket, query).await
    }

    async fn ask_on(mut visit: Visit, socket: OwnedFd, query: &PagesQuery) -> Result<Self> {
        let answer = visit.post_for_pieces(PAGES, "application/json", serde_json::to_vec(query)?).await?;
        Ok(Self { visit, socket, answer, unparsed: BytesMut::new(), count: 0 })
    }

    /// Gives the page with which `unread` begins, and how many leased keys it leaves out. Dropping the call loses nothing.
    pub async fn next_page(&mut self, unread: &KeyRange) -> Result<(PackedPage, u64)> {
        let page = postcard::from_bytes::<Frame>(&self.next_frame().await?)?.map_err(Error::msg)?;
        let mut range = unread.clone();
        if let Some(last) = page.last_key {
            ensure!(unread.contains(&last), "it has sent a page of other keys");
            range = KeyRange::new(range.start, successor(&last));
        }
        let tally = Tally { keys: page.keys, bytes: page.bytes };
        Ok((
            PackedPage { range, tally, pairs: Packed::Zstd { length: page.length, bytes: page.pairs } },
            page.leased,
        ))
    }

    async fn next_frame(&mut self) -> Result<BytesMut> {
        loop {
            if let Ok(length) = (&self.unparsed[..]).try_get_u32().map(|length| length as usize) {
                ensure!(length <= MAX_PAGE_BYTES, "it has announced a page of {length} bytes");
                if self.unparsed.len() >= 4 + length {
                    self.unparsed.advance(4);
                    return Ok(self.unparsed.split_to(length));
                }
            }
            clamp_window(&self.socket)?;
            let piece = self.answer.next().await?.context("it has ended the call")?;
            self.count += piece.len();
            self.unparsed.extend_from_slice(&piece);
        }
    }

    /// How many bytes have arrived since the last call.
    pub fn take_count(&mut self) -> usize {
        std::mem::take(&mut self.count)
    }
}
