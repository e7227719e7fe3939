//! The packets between peers: a [`Header`], then any number of [`Item`]s, all in
//! postcard's encoding.

use std::net::{IpAddr, SocketAddr};

use qgate_chain::{Answer, DecodeError, DropReason, Hash, LONG_PDU_BYTES_MAX, Outcome, WriteRef};
use qgate_modbus::{Access, Dialect};
use serde::{Deserialize, Serialize};

use crate::address::Readiness;
use crate::config::{CellId, CellKey, CellNumber};
use crate::status::Status;
use crate::time::Instant;

/// The version of all that peers say to each other. Nodes that differ in it refuse each other.
pub const PROTOCOL_VERSION: u16 = 3;
/// No packet is longer.
pub const PACKET_BYTES_MAX: usize = 128 << 10;
/// One cell's share of a packet, so that a hot or lagging cell can't hold up the rest.
pub(crate) const SHARE_BYTES: usize = 16 << 10;

/// A peer sent something that no correct node sends. Close its connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PacketError {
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
    pub(crate) session: u64,
}

/// `M` is a [`Message`], or a reference to one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Item<M> {
    /// A message about the cell that has this number at the sender.
    About(CellNumber, M),
    /// Says which cell that is. It comes before the session's first message about it.
    Name(CellNumber, CellId),
    /// The sender has taken and flushed these records of the receiver's stream. It will say nothing
    /// more of earlier ones.
    Flushed { from: u64, until: u64 },
}

/// The order of the variants is part of the protocol.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<'a> {
    /// Sent whenever it changes. Elections, handovers and recovery consist of nothing else.
    Status(Status),
    /// The sender has forgotten the cell. If it guards it again, it must be told everything anew.
    Gone,
    /// Asks for the receiver's log from index `from` on, for as long as it stays in `term`.
    Fetch { term: u64, from: u64 },
    /// The answer to `Fetch`, and all that is appended later.
    Append(#[serde(borrow)] Append<'a>),
    /// The next record of a cell that is attached to the sender's stream.
    Streamed(#[serde(borrow)] StreamedRecord<'a>),
    /// The first `len` records are committed.
    Commit { term: u64, len: u64 },
    /// The records asked for have left memory, and must be fetched as history.
    Sealed,
    /// The first `len` records match the leader's, and are flushed.
    Ack { term: u64, len: u64 },
    /// Asks the leader to log a record.
    Propose(#[serde(borrow)] Proposal<'a>),
    /// The end of a proposed write, once its record is committed.
    WriteReply {
        sequence: u64,
        /// Absent if the outcome says nothing that the chain should keep.
        write: Option<WriteRef>,
        #[serde(borrow)]
        outcome: Outcome<&'a [u8]>,
    },
    /// The sender has dropped a proposed write, whose record isn't committed yet.
    Withdrawn { sequence: u64 },
    /// Asks the leader to read from a controller.
    Poll(#[serde(borrow)] RelayedPoll<'a>),
    /// The end of a poll.
    PollReply {
        term: u64,
        connection: u64,
        turn: u64,
        #[serde(borrow, with = "serde_bytes")]
        answer: Option<&'a [u8]>,
    },
    /// An outcome that the receiver's log may lack.
    Outcome {
        write: WriteRef,
        #[serde(borrow)]
        outcome: Outcome<&'a [u8]>,
    },
    /// The sender's stations have been handed the replies to all its writes below `sequence`.
    Reported { sequence: u64 },
    /// A write of a lost node, which its station may resend.
    Unreported(#[serde(borrow)] UnreportedWrite<'a>),
    /// A write that its controller hasn't answered.
    Unanswered(#[serde(borrow)] UnansweredWrite<'a>),
    /// How many requests a second the sender's stations make.
    Load(u32),
    /// The committed record at index `since` names these nodes. It comes before each status.
    Members {
        #[serde(borrow)]
        nodes: [&'a str; 3],
        since: u64,
    },
    /// Whether the sender could hold a floating address. Sent whenever it changes.
    Candidacy { address: IpAddr, candidacy: Candidacy },
    /// A station's connection to the sender's floating address has opened or closed.
    Station { address: IpAddr, station: SocketAddr, is_open: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Candidacy {
    pub(crate) readiness: Readiness,
    /// The sender's place in the order of succession.
    pub(crate) rank: u8,
    /// It is stopping, and has answered its stations.
    pub(crate) has_left: bool,
    /// It has lost its way to the controller, and with it any request that it had sent.
    pub(crate) is_cut_off: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Append<'a> {
    pub(crate) term: u64,
    /// The index of the first record.
    pub(crate) from: u64,
    /// The hash before it.
    pub(crate) prev: Hash,
    #[serde(borrow)]
    pub(crate) records: Vec<AppendedRecord<'a>>,
    /// The tag of the last hash. A bit that flipped in the sender's memory must not start a fork.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) last: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AppendedRecord<'a> {
    /// How much longer the node that appended this write might send it.
    pub(crate) remaining_us: u32,
    #[serde(with = "serde_bytes")]
    pub(crate) body: &'a [u8],
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StreamedRecord<'a> {
    /// Its place in the stream.
    pub(crate) number: u64,
    pub(crate) term: u64,
    pub(crate) index: u64,
    /// How many of the records before it aren't committed.
    pub(crate) uncommitted: u64,
    /// The tag of its hash.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) tag: u64,
    #[serde(borrow)]
    pub(crate) record: AppendedRecord<'a>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal<'a> {
    pub(crate) term: u64,
    pub(crate) condition: Condition,
    /// On the receiver's clock, or why the write is to be logged as dropped.
    pub(crate) deadline: Result<Instant, DropReason>,
    /// The best estimate of a write's arrival, on the receiver's clock.
    pub(crate) arrival: Instant,
    #[serde(with = "serde_bytes")]
    pub(crate) body: &'a [u8],
}

/// What the leader must heed when it appends a write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Condition {
    None,
    /// It came by a floating address in this `epoch`, and is dropped if that has moved since.
    Floating {
        epoch: u64,
    },
    /// It becomes the `Resend` record of the write at index `of`, or is dropped if there is one.
    Resend {
        of: u64,
    },
    /// It went to a leader whose records may be lost, so nothing can tell whether it was forwarded.
    InDoubt,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RelayedPoll<'a> {
    pub(crate) term: u64,
    pub(crate) turn: u64,
    pub(crate) host: IpAddr,
    pub(crate) connection: u64,
    pub(crate) controller: &'a str,
    pub(crate) unit: u8,
    #[serde(with = "serde_bytes")]
    pub(crate) pdu: &'a [u8],
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UnreportedWrite<'a> {
    pub(crate) write: WriteRef,
    #[serde(with = "serde_bytes")]
    pub(crate) body: &'a [u8],
    /// The controller's answer, unless the write has no final outcome yet.
    #[serde(borrow, with = "serde_bytes")]
    pub(crate) answer: Option<&'a [u8]>,
    /// The index of its newest `Resend` record whose answer found the connection closed, or 0.
    pub(crate) unheard: u64,
    /// How much longer a resend is recognised.
    pub(crate) remaining_us: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UnansweredWrite<'a> {
    pub(crate) device: &'a str,
    pub(crate) write: WriteRef,
    pub(crate) unit: u8,
    /// How much longer it may be lying in a path that is known to have stalled.
    pub(crate) in_transit_us: u32,
}

impl Message<'_> {
    /// Refuses a PDU that no frame could hold, and a poll that would be an unlogged write.
    fn check(&self) -> Result<(), PacketError> {
        let pdu = match *self {
            Self::Poll(poll) if Dialect::Enron.classify(poll.pdu) != Ok(Access::Read) => {
                return Err(PacketError::Misbehaved("a relayed poll isn't a read"));
            }
            Self::PollReply { answer: Some(pdu), .. }
            | Self::Unreported(UnreportedWrite { answer: Some(pdu), .. })
            | Self::WriteReply {
                outcome: Outcome::Forwarded { answer: Answer::Pdu(pdu), .. },
                ..
            }
            | Self::Outcome {
                outcome: Outcome::Forwarded { answer: Answer::Pdu(pdu), .. }, ..
            } => pdu,
            _ => return Ok(()),
        };
        match pdu.len() {
            1..=LONG_PDU_BYTES_MAX => Ok(()),
            _ => Err(PacketError::Misbehaved("an answer has an impossible length")),
        }
    }
}

pub(crate) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("writing to a vector can't fail");
}

pub(crate) fn put_message(out: &mut Vec<u8>, cell: CellKey, message: &Message<'_>) {
    put(out, &Item::About(cell.number, message));
}

/// Splits a packet into its header and its messages.
pub(crate) fn take_header(packet: &[u8]) -> Result<(Header, &[u8]), PacketError> {
    Ok(postcard::take_from_bytes(packet)?)
}

/// Takes the next item off the front of `bytes`.
pub(crate) fn take_item<'a>(bytes: &mut &'a [u8]) -> Result<Item<Message<'a>>, PacketError> {
    let item: Item<Message<'_>>;
    (item, *bytes) = postcard::take_from_bytes(bytes)?;
    if let Item::About(_, message) = &item {
        message.check()?;
    }
    Ok(item)
}
