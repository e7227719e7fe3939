//! Tells the peers about the writes that went wrong lately. A peer may have been away, and may be
//! the next to lead or to get a resend.
//!
//! After an overload that can be a thousand writes in each of many cells, so they go out a piece at
//! a time.

use qgate_consensus::{CellKey, Instant, Log, PeerIndex, wire};

use super::Gate;
use crate::wire::Message;

/// Small, so that during a failover no cell's status waits long behind other cells' lists.
const PIECE_BYTES: usize = 4 << 10;

/// For each list, the log index from which on one peer has yet to be told of it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Untold {
    pub(super) unanswered: Option<u64>,
    pub(super) unreported: Option<u64>,
}

impl Untold {
    pub(super) const NOTHING: Self = Self { unanswered: None, unreported: None };
    pub(super) const ALL: Self = Self { unanswered: Some(0), unreported: Some(0) };
}

impl Gate {
    pub(crate) fn has_untold_trouble(&self, peer: PeerIndex) -> bool {
        self.untold[peer] != Untold::NOTHING
    }

    /// Writes the next piece of each list.
    pub(crate) fn write_trouble(
        &mut self,
        now: Instant,
        log: &Log,
        peer: PeerIndex,
        out: &mut Vec<u8>,
    ) {
        let Untold { unanswered, unreported } = &mut self.untold[peer];
        *unanswered = unanswered.and_then(|from| {
            let all = self.controllers.unanswered(now, log);
            let mut rest = Vec::from_iter(all.filter(|it| it.write.index >= from));
            rest.sort_by_key(|it| it.write);
            let rest = rest.into_iter().map(|it| (it.write.index, Message::Unanswered(it)));
            write_piece(self.cell, rest, out)
        });
        *unreported = unreported.and_then(|from| {
            let rest = self.resends.unreported_from(now, log, from);
            write_piece(self.cell, rest.map(|it| (it.write.index, Message::Unreported(it))), out)
        });
    }

    /// Has both peers told of the unanswered writes again.
    pub(super) fn announce_unanswered(&mut self) {
        self.untold.iter_mut().for_each(|it| it.unanswered = Some(0));
    }
}

/// Returns the index of the first message that didn't fit.
fn write_piece<'a>(
    cell: CellKey,
    messages: impl Iterator<Item = (u64, Message<'a>)>,
    out: &mut Vec<u8>,
) -> Option<u64> {
    let limit = out.len() + PIECE_BYTES;
    for (index, message) in messages {
        if out.len() >= limit {
            return Some(index);
        }
        wire::put_message(out, cell, &message);
    }
    None
}
