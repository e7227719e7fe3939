//! How far one peer has replied to its stations, and which of its writes lie beyond that.
//!
//! The first write of every new connection is compared with them, and stations that reconnect in a
//! flood bring thousands. So the list is kept between searches, and each reads only new records.

use qgate_chain::{Origin, Write, WriteRef};
use qgate_consensus::{Fifo, Log};

use super::is_resendable;

#[derive(Default)]
pub(super) struct PeerWrites {
    /// The peer's first write whose reply may not have been handed over.
    pub(super) first_unreported: Option<Origin>,
    /// Whether that process has been lost since. Its restart is then no second loss.
    pub(super) is_lost: bool,
    /// Its resendable writes from there on, as of the last search.
    writes: Fifo<PeerWrite>,
    /// How much of the log has been searched.
    searched: u64,
}

struct PeerWrite {
    index: u64,
    sequence: u64,
    transaction: u16,
}

impl PeerWrites {
    pub(super) fn handle_reported(&mut self, first: Origin) {
        if !self.first_unreported.is_some_and(|old| is_from(first, old)) {
            *self = Self::default();
        }
        (self.first_unreported, self.is_lost) = (Some(first), false);
        while self.writes.pop_front_if(|it| it.sequence < first.sequence).is_some() {}
    }

    pub(in crate::gate) fn handle_truncated(&mut self, len: u64) {
        self.searched = self.searched.min(len);
        while self.writes.pop_back_if(|it| it.index >= len).is_some() {}
    }

    pub(super) fn shrink(&mut self) {
        self.writes.shrink();
    }

    /// Whether the peer seems well, and has yet to report this write.
    pub(super) fn may_report(&self, write: Origin) -> bool {
        !self.is_lost && self.first_unreported.is_some_and(|first| is_from(write, first))
    }

    /// Its unreported writes that have this transaction id, oldest first.
    pub(super) fn with_transaction<'a>(
        &'a self,
        log: &'a Log,
        transaction: u16,
    ) -> impl Iterator<Item = (WriteRef, Write<'a>)> {
        let listed = self.writes.iter().filter(move |it| it.transaction == transaction);
        listed.filter_map(|it| log.write_at(it.index))
    }

    /// Brings the list up to date.
    pub(super) fn search(&mut self, log: &Log) {
        let Some(first) = self.first_unreported.filter(|_| !self.is_lost) else { return };
        let searched = std::mem::replace(&mut self.searched, log.len());
        let new = (index_before(log, first, searched)..log.len()).filter_map(|index| {
            let (_, write) = log.write_at(index).filter(|(_, it)| is_resendable(it, first))?;
            Some(PeerWrite {
                index,
                sequence: write.origin.sequence,
                transaction: write.transaction,
            })
        });
        self.writes.extend(new);
    }
}

/// Whether `origin` is of the same process as `first`, and no earlier.
pub(super) fn is_from(origin: Origin, first: Origin) -> bool {
    origin.incarnation == first.incarnation && origin.sequence >= first.sequence
}

/// An index up to which the log, read from `start`, has nothing of that process from `first` on.
pub(super) fn index_before(log: &Log, first: Origin, start: u64) -> u64 {
    let mut from = log.applied().len().max(start);
    if log.applied().has_reached(first) {
        let is_reported =
            |it: Origin| it.incarnation == first.incarnation && it.sequence < first.sequence;
        let origin_at = |index| log.get(index).and_then(|entry| entry.record().origin());
        while from > log.base().max(start) && !origin_at(from - 1).is_some_and(is_reported) {
            from -= 1;
        }
    }
    from
}

#[cfg(test)]
mod tests {
    use super::super::tests::write;
    use super::*;

    /// A log with a write for each transaction id, whose sequence is its index.
    fn log(transactions: &[u16]) -> Log {
        Log::of((0..).zip(transactions).map(|(sequence, &id)| write(sequence, id)))
    }

    fn find(peer: &mut PeerWrites, log: &Log, transaction: u16) -> Vec<u64> {
        peer.search(log);
        peer.with_transaction(log, transaction).map(|(at, _)| at.index).collect()
    }

    #[test]
    fn a_record_is_read_again_only_after_a_truncation() {
        let mut peer = PeerWrites::default();
        peer.handle_reported(Origin { incarnation: 1, sequence: 0 });
        assert_eq!(find(&mut peer, &log(&[7, 8]), 8), [1]);
        let other = log(&[7, 9, 9]);
        assert_eq!(find(&mut peer, &other, 9), [2]);
        peer.handle_truncated(1);
        assert_eq!(find(&mut peer, &other, 9), [1, 2]);
        assert_eq!(find(&mut peer, &other, 8), [0; 0]);
    }

    #[test]
    fn the_list_follows_the_reports() {
        let (mut peer, log) = (PeerWrites::default(), log(&[7, 7, 7]));
        for (incarnation, sequence, left) in [(1, 1, 2), (1, 2, 1), (2, 0, 0), (1, 0, 3)] {
            peer.handle_reported(Origin { incarnation, sequence });
            assert_eq!(find(&mut peer, &log, 7).len(), left);
        }
    }
}
