//! What each of an event loop's `epoll` tokens stands for.

use mio::Token;

/// Something that can wake an event loop. The numbers are slots in their owners' tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// Another thread. Each turn looks for its messages anyway.
    Wakeup,
    /// A socket on which stations connect.
    Port(usize),
    /// A station's connection.
    Station(usize),
    /// The connections to a peer.
    Peer(usize),
    /// One of the sockets of a controller's line.
    Line(usize),
    /// A probe of another machine.
    Probe(usize),
}

const KIND_BITS: u32 = 3;

impl From<Source> for Token {
    fn from(source: Source) -> Self {
        let (kind, slot) = match source {
            Source::Wakeup => (0, 0),
            Source::Port(slot) => (1, slot),
            Source::Station(slot) => (2, slot),
            Source::Peer(slot) => (3, slot),
            Source::Line(slot) => (4, slot),
            Source::Probe(slot) => (5, slot),
        };
        Self(slot << KIND_BITS | kind)
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Self {
        let slot = token >> KIND_BITS;
        match token % (1 << KIND_BITS) {
            1 => Self::Port(slot),
            2 => Self::Station(slot),
            3 => Self::Peer(slot),
            4 => Self::Line(slot),
            5 => Self::Probe(slot),
            _ => Self::Wakeup,
        }
    }
}
