//! The packets between peers: a [`Header`], then any number of items, each a [`Subject`] and a message.
//! All of them are in postcard's encoding.

use qgate_chain::{DecodeError, Hash};
use qgate_types::{CellId, CellKey, CellNumber, Instant};
use serde::{Deserialize, Serialize};

/// A node refuses a longer packet. The lists of a cell with all of a plant's controllers fit.
pub const PACKET_BYTES_MAX: usize = 2 << 20;
/// A packet that has grown to this length takes no further cell's share.
pub const PACKET_BYTES_AMPLE: usize = 64 << 10;
/// One cell's share of a packet, so that a hot or lagging cell can't hold up the rest.
pub const SHARE_BYTES: usize = 16 << 10;

/// A peer sent something that no correct node sends. Close its connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PacketError {
    /// The bytes aren't a packet.
    #[error("malformed packet")]
    Malformed,
    /// A record in it isn't one.
    #[error("malformed record: {0}")]
    Record(#[from] DecodeError),
    /// It's well-formed, but breaks the named rule.
    #[error("{0}")]
    Misbehaved(&'static str),
}

/// The start of each packet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    /// The sender's current nonce.
    pub from: Nonce,
    /// The receiver's nonce, as the sender last heard it.
    pub to: Option<Nonce>,
    /// Counts all packets of the sender's incarnation on this link.
    pub(crate) serial: u64,
    /// Counts those sent under `to`.
    pub position: u64,
    pub(crate) sent_at: Instant,
    pub(crate) hears_you: bool,
    /// The end of the receiver's lease, on its own clock.
    pub(crate) leased_until: Instant,
}

/// What a packet must quote for its messages to be accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    #[serde(with = "postcard::fixint::le")]
    pub(crate) incarnation: u64,
    pub(crate) session: u64,
}

/// Begins each item of a packet, and says what kind of message follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
pub enum Subject {
    /// A [`LinkMessage`].
    Link,
    /// A [`LogMessage`] about the cell that has this number at the sender.
    Log(CellNumber),
    /// A message about that cell from the log's user.
    User(CellNumber),
}

/// What concerns all the cells of a link.
#[derive(Debug, Serialize, Deserialize)]
pub enum LinkMessage {
    /// Says which cell that is. It comes before the session's first message about it.
    Name(CellNumber, CellId),
    /// The sender has taken and flushed these records of the receiver's stream. It will say nothing
    /// more of earlier ones.
    Flushed {
        /// The first number.
        from: u64,
        /// The number after the last.
        until: u64,
    },
    /// The requests of the sender's stations are waiting for its processor. It repeats this while they do.
    Full,
    /// The sender has just stood still for long enough to be suspected.
    Stalled,
}

/// What two nodes say to copy one cell's log. The order of the variants is part of the protocol.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant names its fields")]
pub enum LogMessage<'a> {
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
}

/// A run of one cell's records.
#[derive(Debug, Serialize, Deserialize)]
pub struct Append<'a> {
    pub(crate) term: u64,
    /// The index of the first record.
    pub from: u64,
    /// The hash before it.
    pub(crate) prev: Hash,
    #[serde(borrow)]
    pub(crate) records: Vec<AppendedRecord<'a>>,
    /// The tag of the last hash. A bit that flipped in the sender's memory must not start a fork.
    #[serde(with = "postcard::fixint::le")]
    pub last: u64,
}

/// One record on its way to a peer.
#[derive(Debug, Serialize, Deserialize)]
pub struct AppendedRecord<'a> {
    /// How much longer the node that appended this write might send it.
    pub remaining_us: u32,
    #[serde(with = "serde_bytes")]
    pub(crate) body: &'a [u8],
}

/// One record of a stream.
#[derive(Debug, Serialize, Deserialize)]
pub struct StreamedRecord<'a> {
    /// Its place in the stream.
    pub number: u64,
    pub(crate) term: u64,
    pub(crate) index: u64,
    /// How many of the records before it aren't committed.
    pub uncommitted: u64,
    /// The tag of its hash.
    #[serde(with = "postcard::fixint::le")]
    pub tag: u64,
    /// Whether it's a write that the sender will send only while it holds the receiver's lease.
    pub(crate) is_leased: bool,
    #[serde(borrow)]
    pub(crate) record: AppendedRecord<'a>,
}

/// One number, so that the first 63 cells take a byte.
impl From<Subject> for u32 {
    fn from(subject: Subject) -> Self {
        match subject {
            Subject::Link => 0,
            Subject::Log(cell) => 2 * cell.0 + 1,
            Subject::User(cell) => 2 * cell.0 + 2,
        }
    }
}

impl From<u32> for Subject {
    fn from(number: u32) -> Self {
        match number {
            0 => Self::Link,
            _ if number % 2 == 1 => Self::Log(CellNumber(number / 2)),
            _ => Self::User(CellNumber(number / 2 - 1)),
        }
    }
}

/// Splits a packet into its header and its messages.
pub fn take_header(mut packet: &[u8]) -> Result<(Header, &[u8]), PacketError> {
    Ok((take(&mut packet)?, packet))
}

/// Takes the messages off `bytes` that begin it and all have one `subject`, of which the first has
/// been taken. A sender posts a cell's messages of one turn together, so those are one batch.
pub fn take_batch<'a, T: Deserialize<'a>>(
    subject: Subject,
    bytes: &mut &'a [u8],
) -> impl Iterator<Item = Result<T, PacketError>> {
    let mut is_first = true;
    std::iter::from_fn(move || {
        let mut rest = *bytes;
        if !std::mem::take(&mut is_first) && take(&mut rest) != Ok(subject) {
            return None;
        }
        *bytes = rest;
        Some(take(bytes))
    })
}

/// Appends a message of the log's user.
pub fn put_message(out: &mut Vec<u8>, cell: CellKey, message: &impl Serialize) {
    put(out, &(Subject::User(cell.number), message));
}

/// Appends a message about the link.
pub fn put_link_message(out: &mut Vec<u8>, message: &LinkMessage) {
    put(out, &(Subject::Link, message));
}

pub(crate) fn put_log_message(out: &mut Vec<u8>, cell: CellKey, message: LogMessage<'_>) {
    put(out, &(Subject::Log(cell.number), message));
}

/// Appends any value.
#[inline]
pub fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("a vector takes any value");
}

/// Takes a value that was [`put`] off the front of `bytes`.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, PacketError> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).or(Err(PacketError::Malformed))?;
    Ok(value)
}
