//! When a cell goes on at a higher [level](qgate_chain::level).
//!
//! An operator confirms each node by itself, and a confirmed node never runs the older program
//! again. The leader raises the cell only once all three say that they are confirmed. So no order
//! of restarts can bring a newer record to a program that can't read it.

use qgate_chain::{Origin, Record, Topic, level};
use qgate_types::{PEERS, PeerIndex};

use super::Consensus;
use crate::host::Host;

impl Consensus {
    /// The level of the messages that `peer` may be sent in this session.
    pub fn level_with(&self, peer: PeerIndex) -> u16 {
        let theirs = self.peers[peer].status.map_or(level::OLDEST, |it| it.levels.newest);
        theirs.min(level::newest())
    }

    /// As the leader, raises the cell to the level that its three nodes have confirmed.
    pub fn raise_level(&mut self, host: &mut Host) {
        let Some(tip) = self.tip().filter(|_| self.is_open_in(self.term())) else { return };
        let of_peer = |peer| self.member(peer).map_or(0, |it| it.levels.confirmed);
        let confirmed = PEERS.into_iter().map(of_peer).fold(host.confirmed_level, u16::min);
        if confirmed > tip.version().max(level::OLDEST) {
            self.propose_note(host, Topic::Upgraded, &level::note_text(confirmed));
        }
        #[cfg(feature = "next-level")]
        self.note_term_at_next_level(host);
    }

    /// Whether this leader's chain is at a level that has `record`, or is being raised to one.
    pub(super) fn level_allows(&self, record: &Record<'_>) -> bool {
        let level = self.tip().map_or(0, |tip| tip.version()).max(level::OLDEST);
        record.version() <= level || matches!(record, Record::Note { topic: Topic::Upgraded, .. })
    }

    /// The note is never proposed again, so it stands outside this process's sequence.
    fn propose_note(&mut self, host: &mut Host, topic: Topic, text: &str) {
        let (origin, time) = (Origin::named(self.log().head().tag()), host.now.wall);
        let node = &host.identity.name.clone();
        self.propose_record(host, &Record::Note { origin, time, topic, node, text });
    }
}

/// The record and the message of the [level that only tests have](qgate_chain::next_level).
#[cfg(feature = "next-level")]
mod next_level {
    use qgate_chain::next_level::LEVEL;

    use super::*;
    use crate::priority::Priority;
    use crate::wire::{self, LogMessage};

    impl Consensus {
        pub(super) fn note_term_at_next_level(&mut self, host: &mut Host) {
            let tip = self.tip().expect("it leads");
            if tip.version() >= LEVEL && tip.next_level.noted_term < self.term() {
                self.propose_note(host, Topic::NextLevel, "a term has begun");
            }
        }

        pub(crate) fn answer_status_at_next_level(&self, host: &mut Host, peer: PeerIndex) {
            if self.level_with(peer) >= LEVEL {
                let outbox = host.link_mut(self.peer_id(peer)).outbox(Priority::Lazy);
                wire::put_log_message(outbox, self.cell, LogMessage::NextLevel);
            }
        }
    }
}
