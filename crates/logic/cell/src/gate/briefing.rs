//! Tells the peers about the writes that went wrong lately. A peer may have been away, and may be
//! the next to lead or to get a resend.
//!
//! After an overload that can be a thousand writes in each of many cells. So a briefing stays with
//! its cell, goes out a piece at a time, and replaces any earlier one that is still waiting.

use std::collections::VecDeque;

use qgate_consensus::wire::{self};
use qgate_consensus::{CellKey, Consensus, PEERS, PeerIndex};

use super::Gate;
use crate::host::Host;
use crate::wire::Message;

/// Small, so that during a failover no cell's status waits long behind other cells' briefings.
const PIECE_BYTES: usize = 4 << 10;

/// The encoded messages that one peer has yet to be sent.
#[derive(Default)]
pub(super) struct Briefing {
    unanswered: VecDeque<Vec<u8>>,
    unreported: VecDeque<Vec<u8>>,
}

impl Gate {
    /// Whether some of a briefing has yet to be written to `peer`.
    pub(crate) fn is_briefing(&self, peer: PeerIndex) -> bool {
        let Briefing { unanswered, unreported } = &self.briefings[peer];
        !unanswered.is_empty() || !unreported.is_empty()
    }

    /// Writes the next piece of each of its lists.
    pub(crate) fn write_briefing(&mut self, peer: PeerIndex, out: &mut Vec<u8>) {
        let Briefing { unanswered, unreported } = &mut self.briefings[peer];
        for piece in [unanswered, unreported].into_iter().filter_map(VecDeque::pop_front) {
            out.extend(piece);
        }
    }

    pub(super) fn brief(&mut self, host: &Host, consensus: &Consensus, peer: PeerIndex) {
        let unreported = self.resends.unreported(host.instant()).map(Message::Unreported);
        self.briefings[peer].unreported = into_pieces(self.cell, unreported);
        self.tell_unanswered(host, consensus, peer);
    }

    /// Briefs both peers on the unanswered writes alone.
    pub(super) fn announce_unanswered(&mut self, host: &Host, consensus: &Consensus) {
        PEERS.into_iter().for_each(|peer| self.tell_unanswered(host, consensus, peer));
    }

    fn tell_unanswered(&mut self, host: &Host, consensus: &Consensus, peer: PeerIndex) {
        let unanswered = self.controllers.unanswered(host.instant(), consensus.log());
        self.briefings[peer].unanswered =
            into_pieces(self.cell, unanswered.map(Message::Unanswered));
    }
}

fn into_pieces<'a>(
    cell: CellKey,
    messages: impl Iterator<Item = Message<'a>>,
) -> VecDeque<Vec<u8>> {
    let (mut pieces, mut piece) = (VecDeque::new(), Vec::new());
    for message in messages {
        wire::put_message(&mut piece, cell, &message);
        if piece.len() >= PIECE_BYTES {
            pieces.push_back(std::mem::take(&mut piece));
        }
    }
    pieces.extend((!piece.is_empty()).then_some(piece));
    pieces
}
