//! What waits to be sent to one peer, in order.

use std::collections::VecDeque;

/// The outbox is kept in pieces of about this size, one to a packet.
const PIECE_BYTES: usize = 32 << 10;
/// Past this many, only what can't be worked out again later is added.
const PIECES_AMPLE: usize = 16;
/// A peer that leaves this many unread loses them, and the session.
const PIECES_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Outbox {
    full: VecDeque<Vec<u8>>,
    open: Vec<u8>,
}

impl Outbox {
    pub(super) fn has_room(&self) -> bool {
        self.full.len() < PIECES_AMPLE
    }

    pub(super) fn has_full_piece(&self) -> bool {
        !self.full.is_empty()
    }

    pub(super) fn is_overflowing(&self) -> bool {
        self.full.len() >= PIECES_MAX
    }

    /// Where to add the next whole items.
    pub(super) fn end(&mut self) -> &mut Vec<u8> {
        if self.open.len() >= PIECE_BYTES {
            self.full.push_back(std::mem::take(&mut self.open));
        }
        &mut self.open
    }

    /// Moves the first piece to `out`, and says whether that was the last.
    pub(super) fn take_piece(&mut self, out: &mut Vec<u8>) -> bool {
        let mut full = self.full.pop_front();
        out.append(full.as_mut().unwrap_or(&mut self.open));
        full.is_none()
    }

    pub(super) fn clear(&mut self) {
        self.full.clear();
        self.open.clear();
    }
}
