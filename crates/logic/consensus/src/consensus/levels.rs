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
        // No node of a raised cell speaks less, whether or not it has been heard.
        let theirs = theirs.max(self.log().applied().version());
        theirs.min(level::newest())
    }

    /// The level that all three nodes have confirmed.
    pub(super) fn confirmed_by_all(&self, host: &Host) -> u16 {
        let of_peer = |peer| self.known(peer).map_or(0, |it| it.levels.confirmed);
        PEERS.into_iter().map(of_peer).fold(host.confirmed_level, u16::min).max(level::OLDEST)
    }

    /// The levels of the peers that it has heard.
    pub fn levels_of_peers(&self) -> impl Iterator<Item = level::Levels> {
        PEERS.into_iter().filter_map(|peer| Some(self.peers[peer].status?.levels))
    }

    /// As the leader, raises the cell to the level that its three nodes have confirmed.
    pub fn raise_level(&mut self, host: &mut Host) {
        let Some(tip) = self.tip().filter(|_| self.is_open_in(self.term())) else { return };
        let confirmed = self.confirmed_by_all(host);
        if confirmed > tip.version().max(level::OLDEST) {
            self.propose_note(host, Topic::Upgraded, &level::note_text(confirmed));
        }
    }

    /// Whether this leader's chain is at a level that has `record`, or is being raised to one.
    pub fn level_allows(&self, record: &Record<'_>) -> bool {
        let level = self.tip().map_or(0, |tip| tip.version()).max(level::OLDEST);
        record.version() <= level
            || matches!(
                record,
                Record::Genesis { .. } | Record::Note { topic: Topic::Upgraded, .. }
            )
    }

    /// The note is never proposed again, so it stands outside this process's sequence.
    fn propose_note(&mut self, host: &mut Host, topic: Topic, text: &str) {
        let (origin, time) = (Origin::named(self.log().head().tag()), host.now.wall);
        let node = &host.identity.name.clone();
        self.propose_record(host, &Record::Note { origin, time, topic, node, text });
    }
}
