//! The packets between peers: a [`Header`], then any number of `(CellId, Message)` pairs, all in
//! postcard's encoding.

use std::num::NonZeroU64;
use std::time::Duration;

use qgate_chain::{DecodeError, DropReason, Hash, Origin, Outcome, WriteRef};
use serde::{Deserialize, Serialize};

use crate::config::CellId;
use crate::request::Delivery;
use crate::resends::{Key, LooseEnd};
use crate::status::Status;
use crate::time::Instant;

/// The version of the packets between peers.
pub const PROTOCOL_VERSION: u16 = 1;
/// No packet is longer.
pub const PACKET_BYTES_MAX: usize = 128 << 10;

/// A peer sent something that no correct node sends. Close its connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PacketError {
    /// The peer runs a release that this one can't talk to.
    #[error("the peer speaks protocol version {0}, and this node {PROTOCOL_VERSION}")]
    Version(u16),
    /// The bytes aren't a packet.
    #[error("malformed packet: {0}")]
    Malformed(#[from] postcard::Error),
    /// A record in it isn't one.
    #[error("malformed record: {0}")]
    Record(#[from] DecodeError),
    /// It's well-formed, but breaks the named rule.
    #[error("{0}")]
    Misbehaved(&'static str),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(crate) version: u16,
    /// The sender's current nonce.
    pub(crate) from: Nonce,
    /// The receiver's nonce, as the sender last heard it.
    pub(crate) to: Option<Nonce>,
    /// Counts all packets of the sender's incarnation on this link.
    pub(crate) serial: u64,
    /// Counts those sent under `to`.
    pub(crate) position: u64,
    pub(crate) sent_at: Instant,
    pub(crate) hears_you: bool,
}

/// What a packet must quote for its messages to be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nonce {
    #[serde(with = "postcard::fixint::le")]
    pub(crate) incarnation: u64,
    pub(crate) epoch: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    /// Sent whenever it changes. Elections, handovers and recovery consist of nothing else.
    Status(Status),
    /// The sender no longer guards the cell.
    Gone,
    /// Asks for the receiver's log from index `from` on, for as long as it stays in `term`.
    Want { term: u64, from: u64 },
    /// The answer to `Want`, and all that is appended later.
    Append(#[serde(borrow)] Append<'a>),
    /// The first `len` records are committed.
    Commit { term: u64, len: u64 },
    /// The wanted records have left memory, and must be fetched as history.
    Sealed,
    /// The first `len` records match the leader's, and are flushed.
    Ack { term: u64, len: u64 },
    /// Asks the leader to log a record.
    Offer(#[serde(borrow)] Offer<'a>),
    /// The end of an offered write, once its record is committed.
    Settled {
        sequence: u64,
        /// Absent for a resend that was answered from the log.
        write: Option<WriteRef>,
        #[serde(borrow)]
        outcome: Outcome<&'a [u8]>,
    },
    /// Asks the leader to read from a controller.
    Poll(#[serde(borrow)] RelayedPoll<'a>),
    /// The end of a poll.
    Polled {
        term: u64,
        sequence: u64,
        #[serde(borrow, with = "serde_bytes")]
        answer: Option<&'a [u8]>,
    },
    /// Tells the leader an outcome that its log may lack.
    Claim {
        write: WriteRef,
        #[serde(borrow)]
        outcome: Outcome<&'a [u8]>,
    },
    /// A write's station may not have got the answer, so it may resend.
    Missed(Miss),
}

/// Travels as a write's id, in which no real sequence reaches the top two bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Origin", into = "Origin")]
pub(crate) enum Miss {
    /// The top bit says that the answer is only unacknowledged.
    Write(Origin, Delivery),
    /// Marked by the next bit. The rest of the sequence is the age in milliseconds and the index.
    Loose(LooseEnd),
}

impl Miss {
    const UNACKNOWLEDGED: u64 = 1 << 63;
    const LOOSE: u64 = 1 << 62;
    /// Enough for 80 years at 100,000 records a second, and leaves 16 s for the age.
    const INDEX_BITS: u32 = 48;
    const INDEX: u64 = (1 << Self::INDEX_BITS) - 1;
}

impl From<Miss> for Origin {
    fn from(missed: Miss) -> Self {
        match missed {
            Miss::Write(origin, Delivery::Missed) => origin,
            Miss::Write(origin, Delivery::Unacknowledged) => {
                Self { sequence: origin.sequence | Miss::UNACKNOWLEDGED, ..origin }
            }
            Miss::Loose(LooseEnd { key, first, age }) => {
                let age = (age.as_millis() as u64) << Miss::INDEX_BITS;
                Self { incarnation: key.0, sequence: Miss::LOOSE | age | first.get() }
            }
        }
    }
}

impl From<Origin> for Miss {
    fn from(id: Origin) -> Self {
        let sequence = id.sequence & !(Self::UNACKNOWLEDGED | Self::LOOSE);
        let origin = Origin { sequence, ..id };
        match NonZeroU64::new(sequence & Self::INDEX) {
            Some(first) if id.sequence & Self::LOOSE != 0 => {
                let age = Duration::from_millis(sequence >> Self::INDEX_BITS);
                Self::Loose(LooseEnd { key: Key(id.incarnation), first, age })
            }
            _ if origin == id => Self::Write(origin, Delivery::Missed),
            _ => Self::Write(origin, Delivery::Unacknowledged),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Append<'a> {
    pub(crate) term: u64,
    /// The index of the first record.
    pub(crate) from: u64,
    /// The hash before it.
    pub(crate) prev: Hash,
    #[serde(borrow)]
    pub(crate) records: Vec<Carried<'a>>,
    /// The tag of the last hash. A bit that flipped in the sender's memory must not start a fork.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) last: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Carried<'a> {
    /// How much longer the node that appended this write might send it.
    pub(crate) remaining_us: u32,
    #[serde(with = "serde_bytes")]
    pub(crate) body: &'a [u8],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer<'a> {
    pub(crate) term: u64,
    pub(crate) connection: u64,
    /// On the receiver's clock, or why the write's time ran out before it was offered.
    pub(crate) deadline: Result<Instant, DropReason>,
    #[serde(with = "serde_bytes")]
    pub(crate) body: &'a [u8],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RelayedPoll<'a> {
    pub(crate) term: u64,
    pub(crate) sequence: u64,
    pub(crate) connection: u64,
    pub(crate) neighbour: Neighbour,
    pub(crate) controller: &'a str,
    pub(crate) unit: u8,
    #[serde(with = "serde_bytes")]
    pub(crate) pdu: &'a [u8],
}

/// Where a poll stands towards the last write offered from its connection. An earlier leader may
/// have that write, and the two must still take effect in the order sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Neighbour {
    None,
    WriteBefore,
    WriteAfter,
    /// The write after it went to a later leader, so this one's log can't tell what became of it.
    Overtaken,
}

pub(crate) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("writing to a vector can't fail");
}

pub(crate) fn put_message(out: &mut Vec<u8>, cell: CellId, message: &Message<'_>) {
    put(out, &(cell, message));
}

/// Splits a packet into its header and its messages.
pub(crate) fn take_header(packet: &[u8]) -> Result<(Header, &[u8]), PacketError> {
    // The version comes first in every release, whatever follows it.
    match postcard::take_from_bytes(packet)? {
        (PROTOCOL_VERSION, _) => Ok(postcard::take_from_bytes(packet)?),
        (other, _) => Err(PacketError::Version(other)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resends::RESEND_WINDOW;

    #[test]
    fn every_kind_of_miss_survives_its_form_as_a_write_id() {
        let origin = Origin { incarnation: u64::MAX, sequence: 5 };
        let first = NonZeroU64::new(Miss::INDEX).unwrap();
        for missed in [
            Miss::Write(origin, Delivery::Missed),
            Miss::Write(origin, Delivery::Unacknowledged),
            Miss::Loose(LooseEnd { key: Key(u64::MAX), first, age: RESEND_WINDOW }),
        ] {
            let mut bytes = Vec::new();
            put(&mut bytes, &missed);
            assert_eq!(postcard::from_bytes(&bytes), Ok(missed));
            assert_eq!(postcard::from_bytes(&bytes), Ok(Origin::from(missed)));
        }
    }
}
