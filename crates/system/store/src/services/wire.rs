//! What peers say on a history connection. The side that opened it asks, and the other answers.
//!
//! ```text
//! version u8 | length u32 | postcard message
//! ```
//!
//! The version is that of the summary in the message, or 1 if it has none.

use std::io::{self, Read, Write};

use qgate_cell::CellId;
use qgate_chain::{Summary, level};
use qgate_history::{Block, FRAME_BYTES_MAX, SignedHead};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const MESSAGE_BYTES_MAX: usize = FRAME_BYTES_MAX + 64;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum HistoryRequest {
    /// Answered by one `Vec<(CellId, SignedHead)>`.
    Sign(Vec<SignRequest>),
    /// For the records from `from` to the end of their segment. Answered by a [`SegmentHeader`] or a
    /// refusal, then an `Option` of a block's bytes for each block, and `None`.
    Segment { cell: CellId, from: u64 },
}

/// Asks for a signature on `len` records, or on as many as the peer knows to be committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct SignRequest {
    pub(super) cell: CellId,
    pub(super) len: u64,
    /// The asker already has the peer's signature on this many.
    pub(super) known: u64,
}

/// The start of the answer to [`HistoryRequest::Segment`].
#[derive(Debug)]
pub(super) struct SegmentHeader {
    /// The chain before the segment. If that asked for is archived, this is the oldest that isn't.
    pub(super) start: Summary,
    /// The heads that end in it.
    pub(super) heads: Vec<SignedHead>,
    /// The length of the whole history.
    pub(super) history_len: u64,
}

/// Why an exchange with a peer failed.
#[derive(Debug, thiserror::Error)]
pub(super) enum PeerError {
    #[error("{0}")]
    Connection(#[from] io::Error),
    #[error("it speaks version {0} of the history protocol, and this node version {max}", max = level::newest())]
    Version(u8),
    #[error("it sent a malformed message")]
    Malformed,
    #[error("its copy is of no use: {0}")]
    BadCopy(String),
    /// Its copy is sound in itself, but may have been rewritten.
    #[error("{0}")]
    Unproven(String),
    /// Its copy contradicts this node's history.
    #[error("it doesn't follow from the first {0} records")]
    OtherChain(u64),
    /// This node's own disk is at fault, which must stop the node.
    #[error(transparent)]
    Local(#[from] crate::Error),
}

pub(super) struct HistoryConnection<S>(pub(super) S);

impl<S: Read + Write> HistoryConnection<S> {
    pub(super) fn send(&mut self, message: &impl Serialize) -> Result<(), PeerError> {
        self.send_with(1, |bytes| put(message, bytes))
    }

    fn send_with(&mut self, version: u8, fill: impl FnOnce(&mut Vec<u8>)) -> Result<(), PeerError> {
        let mut bytes = vec![version, 0, 0, 0, 0];
        fill(&mut bytes);
        let (head, body) = bytes.split_at_mut(5);
        head[1..].copy_from_slice(&(body.len() as u32).to_be_bytes());
        self.0.write_all(&bytes)?;
        Ok(self.0.flush()?)
    }

    pub(super) fn receive<T: DeserializeOwned>(&mut self) -> Result<T, PeerError> {
        take(&mut &self.receive_bytes()?.1[..])
    }

    /// The next message's version and bytes.
    fn receive_bytes(&mut self) -> Result<(u8, Vec<u8>), PeerError> {
        let mut head = [0; 5];
        self.0.read_exact(&mut head)?;
        let [version, len @ ..] = head;
        let len = u32::from_be_bytes(len) as usize;
        if !(1..=level::newest()).contains(&version.into()) {
            return Err(PeerError::Version(version));
        } else if len > MESSAGE_BYTES_MAX {
            return Err(PeerError::Malformed);
        }
        let mut body = vec![0; len];
        self.0.read_exact(&mut body)?;
        Ok((version, body))
    }

    /// Asks for signatures, and gives at most one for each wish.
    pub(super) fn sign(
        &mut self,
        requests: Vec<SignRequest>,
    ) -> Result<Vec<(CellId, SignedHead)>, PeerError> {
        let asked = requests.len();
        self.send(&HistoryRequest::Sign(requests))?;
        let mut heads: Vec<_> = self.receive()?;
        heads.truncate(asked);
        Ok(heads)
    }

    /// Asks for part of a segment. Read [`Self::next_block`] to its end before asking again.
    pub(super) fn segment(&mut self, cell: CellId, from: u64) -> Result<SegmentHeader, PeerError> {
        self.send(&HistoryRequest::Segment { cell, from })?;
        let (version, bytes) = self.receive_bytes()?;
        let bytes = &mut &bytes[..];
        take::<Result<(), String>>(bytes)?.map_err(PeerError::BadCopy)?;
        let start = Summary::decode(version.into(), bytes).ok_or(PeerError::Malformed)?;
        let (heads, history_len) = take(bytes)?;
        Ok(SegmentHeader { start, heads, history_len })
    }

    pub(super) fn send_segment(&mut self, segment: &SegmentHeader) -> Result<(), PeerError> {
        self.send_with(segment.start.version() as u8, |bytes| {
            put(&Ok::<(), String>(()), bytes);
            segment.start.encode(bytes);
            put(&(&segment.heads, segment.history_len), bytes);
        })
    }

    pub(super) fn refuse_segment(&mut self, reason: String) -> Result<(), PeerError> {
        self.send(&Err::<(), _>(reason))
    }

    pub(super) fn send_block(&mut self, block: Option<&Block>) -> Result<(), PeerError> {
        self.send(&block.map(|block| serde_bytes::Bytes::new(block.as_bytes())))
    }

    pub(super) fn next_block(&mut self) -> Result<Option<Block>, PeerError> {
        let bytes: Option<serde_bytes::ByteBuf> = self.receive()?;
        bytes
            .map(|bytes| Block::from_bytes(bytes.into_vec()).ok_or(PeerError::Malformed))
            .transpose()
    }
}

fn put(message: &impl Serialize, bytes: &mut Vec<u8>) {
    postcard::to_io(message, bytes).expect("a vector takes any message");
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, PeerError> {
    let (message, rest) = postcard::take_from_bytes(bytes).map_err(|_| PeerError::Malformed)?;
    *bytes = rest;
    Ok(message)
}

impl From<qgate_history::Error> for PeerError {
    /// For calls that add a peer's records, where damage is the peer's.
    fn from(error: qgate_history::Error) -> Self {
        match error {
            qgate_history::Error::Io { .. } => Self::Local(error.into()),
            other => Self::BadCopy(other.to_string()),
        }
    }
}

#[test]
fn requests_keep_their_bytes() {
    qgate_examples::freeze_postcard!("history-request", HistoryRequest);
}
