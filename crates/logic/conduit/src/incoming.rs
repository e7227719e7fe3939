//! Puts the peer's stream together from its pieces, whichever way they came and however often.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Violation;
use crate::wire::FrameHeader;

/// Pieces that may wait for a gap before them to close, which is about a megabyte.
const EARLY_PIECES_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Incoming {
    /// How much of the stream has been passed on.
    received: u64,
    /// By where they start.
    early: BTreeMap<u64, Vec<u8>>,
}

/// What a piece was good for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Arrival {
    New,
    Known,
    /// There is no room for it yet, so it counts as lost.
    Refused,
}

/// Finds the frames in the connection's bytes.
#[derive(Default)]
pub(crate) struct Deframer {
    header: Vec<u8>,
    /// The part of the stream that the present frame has yet to bring.
    awaited: Range<u64>,
}

pub(crate) enum Part<'a> {
    Header(FrameHeader),
    /// Bytes of the stream, and where they start.
    Piece(u64, &'a [u8]),
}

impl Incoming {
    pub(crate) fn received(&self) -> u64 {
        self.received
    }

    /// Takes a piece, and appends to `stream` all that now follows without a gap.
    pub(crate) fn insert(&mut self, start: u64, piece: &[u8], stream: &mut Vec<u8>) -> Arrival {
        if piece.is_empty() {
            return Arrival::Known;
        } else if start > self.received {
            return self.keep(start, piece);
        }
        let before = self.received;
        self.pass_on(start, piece, stream);
        while let Some(entry) = self.early.first_entry().filter(|it| *it.key() <= self.received) {
            let (start, piece) = entry.remove_entry();
            self.pass_on(start, &piece, stream);
        }
        if self.received > before { Arrival::New } else { Arrival::Known }
    }

    fn keep(&mut self, start: u64, piece: &[u8]) -> Arrival {
        if self.early.get(&start).is_some_and(|kept| kept.len() >= piece.len()) {
            Arrival::Known
        } else if self.early.len() == EARLY_PIECES_MAX {
            Arrival::Refused
        } else {
            self.early.insert(start, piece.to_vec());
            Arrival::New
        }
    }

    fn pass_on(&mut self, start: u64, piece: &[u8], stream: &mut Vec<u8>) {
        let new = &piece[(self.received - start).min(piece.len() as u64) as usize..];
        stream.extend_from_slice(new);
        self.received += new.len() as u64;
    }
}

impl Deframer {
    /// Takes the next part off `bytes`, or else all of them.
    pub(crate) fn take<'a>(&mut self, bytes: &mut &'a [u8]) -> Result<Option<Part<'a>>, Violation> {
        let mut take = |most: u64| {
            let taken;
            (taken, *bytes) = bytes.split_at(most.min(bytes.len() as u64) as usize);
            taken
        };
        let Range { start, end } = self.awaited;
        if start < end {
            let piece = take(end - start);
            self.awaited.start += piece.len() as u64;
            return Ok((!piece.is_empty()).then_some(Part::Piece(start, piece)));
        }
        self.header.extend_from_slice(take((FrameHeader::LEN - self.header.len()) as u64));
        if self.header.len() < FrameHeader::LEN {
            return Ok(None);
        }
        let header = FrameHeader::read(&self.header)?;
        self.header.clear();
        self.awaited = header.start..header.end;
        Ok(Some(Part::Header(header)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn early_pieces_take_bounded_room_and_never_keep_out_the_one_that_is_due() {
        let (mut incoming, mut stream) = (Incoming::default(), Vec::new());
        let last = EARLY_PIECES_MAX as u64;
        assert!((1..=last).all(|start| incoming.insert(start, &[1], &mut stream) == Arrival::New));
        assert!(incoming.insert(last + 1, &[1], &mut stream) == Arrival::Refused);
        assert!(incoming.insert(0, &[1], &mut stream) == Arrival::New);
        assert_eq!((stream.len(), incoming.early.len()), (EARLY_PIECES_MAX + 1, 0));
    }
}
