//! The headers of frames and datagrams. Each is a row of 64-bit words, most significant byte first.

use crate::Violation;
use crate::receipts::Receipts;

/// What precedes a piece of the stream on the connection.
#[derive(Clone, Copy)]
pub(crate) struct FrameHeader {
    /// How much of the opposite stream the sender has.
    pub(crate) received: u64,
    /// Where the piece begins and ends in the stream.
    pub(crate) start: u64,
    pub(crate) end: u64,
}

/// What precedes a piece of the stream, which may be empty, in a datagram.
#[derive(Clone, Copy)]
pub(crate) struct DatagramHeader {
    pub(crate) kind: Kind,
    /// Counts from 1. A repeat gets a new one, so that each receipt times one round trip.
    pub(crate) number: u64,
    pub(crate) received: u64,
    pub(crate) start: u64,
    /// Which of the opposite datagrams the sender has.
    pub(crate) receipts: Receipts,
    /// How many of the opposite repeats have brought it bytes that it lacked.
    pub(crate) repairs: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// It wants no receipt itself.
    Receipt,
    /// It asks whether datagrams get through, and how fast.
    Probe,
    Original,
    Repeat,
}

const KINDS: [Kind; 4] = [Kind::Receipt, Kind::Probe, Kind::Original, Kind::Repeat];
/// The kind is in the lowest bits of the number's word.
const KIND_BITS: u32 = KINDS.len().ilog2();

impl FrameHeader {
    pub(crate) const LEN: usize = 3 * 8;

    pub(crate) fn put(self, out: &mut Vec<u8>) {
        put([self.received, self.start, self.end], out);
    }

    pub(crate) fn read(bytes: &[u8]) -> Result<Self, Violation> {
        let ([received, start, end], _) = take(bytes)?;
        Ok(Self { received, start, end })
    }
}

impl DatagramHeader {
    pub(crate) const LEN: usize = 6 * 8;

    pub(crate) fn put(self, out: &mut Vec<u8>) {
        let Self { kind, number, received, start, receipts, repairs } = self;
        let first = number << KIND_BITS | kind as u64;
        put([first, received, start, receipts.latest, receipts.bits, repairs], out);
    }

    /// Splits a datagram into its header and its piece.
    pub(crate) fn take(bytes: &[u8]) -> Result<(Self, &[u8]), Violation> {
        let ([first, received, start, latest, bits, repairs], piece) = take(bytes)?;
        start.checked_add(piece.len() as u64).ok_or(Violation::Misplaced)?;
        let (kind, number) = (KINDS[first as usize % KINDS.len()], first >> KIND_BITS);
        let receipts = Receipts { latest, bits };
        Ok((Self { kind, number, received, start, receipts, repairs }, piece))
    }
}

fn put<const N: usize>(words: [u64; N], out: &mut Vec<u8>) {
    out.extend_from_slice(words.map(u64::to_be_bytes).as_flattened());
}

fn take<const N: usize>(bytes: &[u8]) -> Result<([u64; N], &[u8]), Violation> {
    let words = bytes.as_chunks().0.first_chunk::<N>().ok_or(Violation::Short)?;
    Ok((words.map(u64::from_be_bytes), &bytes[N * 8..]))
}
