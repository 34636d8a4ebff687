//! One node's sockets. All that it has for a peer in one turn leaves in one packet.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{self, SocketAddr};
use std::time::Duration;

use bytes::{Buf, BufMut};
use mio::net::{TcpStream, UdpSocket};
use mio::{Events, Interest, Poll, Token, Waker};

const DATAGRAMS: Token = Token(usize::MAX);
const WAKER: Token = Token(usize::MAX - 1);
/// This leaves room for the headers, and for what encryption would add.
const MAX_DATAGRAM_BYTES: usize = 1400;
const HEADER_BYTES: usize = 19;

#[derive(Clone, Copy)]
pub struct Message {
    pub bytes: u32,
    /// Zero if it is not answered.
    pub reply_bytes: u32,
    pub operation: u64,
    pub from: u16,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, strum::FromRepr)]
#[repr(u8)]
pub enum Purpose {
    Read,
    /// It is logged, and any reply waits for a sync.
    Write,
    Reply,
}

struct Link {
    stream: TcpStream,
    address: SocketAddr,
    received: Vec<u8>,
    /// Whether the stream has taken only a part of some message.
    is_backed_up: bool,
}

pub struct Links {
    me: usize,
    poll: Poll,
    events: Events,
    socket: UdpSocket,
    sends_datagrams: bool,
    links: BTreeMap<usize, Link>,
    unsent: BTreeMap<usize, Vec<u8>>,
    to_self: Vec<Message>,
    buffer: Vec<u8>,
}

impl Links {
    pub fn new(me: usize, socket: net::UdpSocket, sends_datagrams: bool) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let (poll, mut socket) = (Poll::new()?, UdpSocket::from_std(socket));
        poll.registry().register(&mut socket, DATAGRAMS, Interest::READABLE)?;
        let (events, buffer) = (Events::with_capacity(1024), vec![0; 256 << 10]);
        let (links, unsent, to_self) = Default::default();
        Ok(Self { me, poll, events, socket, sends_datagrams, links, unsent, to_self, buffer })
    }

    /// Where it gets datagrams.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub fn add(&mut self, peer: usize, stream: net::TcpStream, address: SocketAddr) -> io::Result<()> {
        stream.set_nonblocking(true)?;
        stream.set_nodelay(true)?;
        let mut stream = TcpStream::from_std(stream);
        self.poll.registry().register(&mut stream, Token(peer), Interest::READABLE)?;
        self.links.insert(peer, Link { stream, address, received: Vec::new(), is_backed_up: false });
        Ok(())
    }

    pub fn waker(&self) -> io::Result<Waker> {
        Waker::new(self.poll.registry(), WAKER)
    }

    pub fn send(&mut self, to: usize, message: Message) {
        if to == self.me {
            return self.to_self.push(message);
        }
        let unsent = self.unsent.entry(to).or_default();
        unsent.reserve(message.bytes as usize);
        unsent.put_u32(message.bytes);
        unsent.put_u32(message.reply_bytes);
        unsent.put_u64(message.operation);
        unsent.put_u16(message.from);
        unsent.put_u8(message.purpose as u8);
        unsent.put_bytes(0, message.bytes as usize - HEADER_BYTES);
    }

    pub fn next_to_self(&mut self) -> Option<Message> {
        self.to_self.pop()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        for (peer, unsent) in &mut self.unsent {
            let link = self.links.get_mut(peer).expect("all nodes are connected");
            let sent = if self.sends_datagrams && unsent.len() <= MAX_DATAGRAM_BYTES && !link.is_backed_up {
                self.socket.send_to(unsent, link.address)
            } else {
                link.stream.write(unsent)
            };
            unsent.drain(..unless_blocked(sent)?);
            link.is_backed_up = !unsent.is_empty();
        }
        self.unsent.retain(|_, unsent| !unsent.is_empty());
        Ok(())
    }

    pub fn receive(&mut self, timeout: Duration, messages: &mut Vec<Message>) -> io::Result<()> {
        self.poll
            .poll(&mut self.events, Some(if self.unsent.is_empty() { timeout } else { Duration::ZERO }))?;
        for token in self.events.iter().map(|event| event.token()) {
            if token == DATAGRAMS {
                while let count @ 1.. = unless_blocked(self.socket.recv(&mut self.buffer))? {
                    parse(&self.buffer[..count], messages);
                }
            } else if let Some(link) = self.links.get_mut(&token.0) {
                let mut count = self.buffer.len();
                while count == self.buffer.len() {
                    count = unless_blocked(link.stream.read(&mut self.buffer))?;
                    link.received.extend_from_slice(&self.buffer[..count]);
                }
                link.received.drain(..parse(&link.received, messages));
            }
        }
        Ok(())
    }
}

fn unless_blocked(count: io::Result<usize>) -> io::Result<usize> {
    count.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}

/// Returns how many of the bytes were whole messages.
fn parse(bytes: &[u8], messages: &mut Vec<Message>) -> usize {
    let mut rest = bytes;
    while let Some(&length) = rest.first_chunk()
        && let Some(mut message) = rest.split_off(..u32::from_be_bytes(length) as usize)
    {
        messages.push(Message {
            bytes: message.get_u32(),
            reply_bytes: message.get_u32(),
            operation: message.get_u64(),
            from: message.get_u16(),
            purpose: Purpose::from_repr(message.get_u8()).expect("only the skeleton sends to its ports"),
        });
    }
    bytes.len() - rest.len()
}
