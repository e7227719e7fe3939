//! Which of its writes one peer has replied to, and which are left.
//!
//! The first write of every new connection is compared with them, and stations that reconnect in a
//! flood bring thousands. So the list is kept between searches, and each reads only new records.

use std::ops::Range;

use qgate_chain::{Origin, Write, WriteRef, WriteVersion};
use qgate_consensus::{Fifo, Log};

use super::key::{Key, digest};
use super::unreported::ALIKE_MAX;
use crate::gate::ingress::sequences::Sequences;
use crate::wire::Handing;

#[derive(Default)]
pub(super) struct PeerWrites {
    pub(super) reports: Option<Reports>,
    /// Whether that process has been lost since. Its restart is then no second loss.
    pub(super) is_lost: bool,
    /// Its writes from the first unreported one on, as of the last search.
    writes: Fifo<PeerWrite>,
    /// How much of the log has been searched.
    searched: u64,
}

/// What one process has said of its writes.
#[derive(Clone)]
pub(super) struct Reports {
    pub(super) process: u64,
    replied: Sequences,
    /// Those whose answers it has asked to hand over.
    cleared: Sequences,
}

struct PeerWrite {
    index: u64,
    sequence: u64,
    /// That of its [`Key`].
    digest: u64,
}

impl Reports {
    /// Those of a process that has replied to all its writes before this one.
    pub(super) fn before(Origin { incarnation, sequence }: Origin) -> Self {
        let mut replied = Sequences::default();
        replied.insert(0..sequence);
        Self { process: incarnation, replied, cleared: Sequences::default() }
    }

    pub(super) fn first_unreported(&self) -> Origin {
        Origin { incarnation: self.process, sequence: self.replied.first_missing() }
    }

    pub(super) fn has_replied(&self, write: Origin) -> bool {
        write.incarnation == self.process && self.replied.contains(write.sequence)
    }

    pub(super) fn is_unreported(&self, write: Origin) -> bool {
        write.incarnation == self.process && !self.replied.contains(write.sequence)
    }

    /// What the process has said of a write's answer.
    pub(super) fn handing(&self, write: Origin) -> Handing {
        if self.has_replied(write) {
            Handing::Reported
        } else if write.incarnation == self.process && self.cleared.contains(write.sequence) {
            Handing::Possible
        } else {
            Handing::Unknown
        }
    }

    pub(super) fn handle_answering(&mut self, write: Origin) {
        if write.incarnation == self.process {
            self.cleared.insert(0..self.replied.first_missing());
            self.cleared.insert(write.sequence..write.sequence.saturating_add(1));
        }
    }
}

impl PeerWrites {
    /// Returns the part of `replied` that may be news.
    pub(super) fn handle_reported(&mut self, process: u64, replied: Range<u64>) -> Range<u64> {
        if self.process() != Some(process) {
            *self = Self::default();
        }
        let anew = || Reports::before(Origin { incarnation: process, sequence: 0 });
        let known = &mut self.reports.get_or_insert_with(anew).replied;
        let news = replied.start.max(known.first_missing())..replied.end;
        known.insert(replied);
        self.is_lost = false;
        while self.writes.pop_front_if(|it| it.sequence < known.first_missing()).is_some() {}
        news
    }

    pub(super) fn handle_truncated(&mut self, len: u64) {
        self.searched = self.searched.min(len);
        while self.writes.pop_back_if(|it| it.index >= len).is_some() {}
    }

    pub(super) fn shrink(&mut self) {
        self.writes.shrink();
        if let Some(Reports { replied, cleared, .. }) = &mut self.reports {
            cleared.insert(0..replied.first_missing());
            [replied, cleared].into_iter().for_each(Sequences::shrink);
        }
    }

    pub(super) fn process(&self) -> Option<u64> {
        self.reports.as_ref().map(|it| it.process)
    }

    /// The reports of a peer that seems well.
    pub(super) fn current(&self) -> Option<&Reports> {
        self.reports.as_ref().filter(|_| !self.is_lost)
    }

    /// While it seems well, its newest unreported writes whose keys have this digest.
    pub(super) fn with_digest<'a>(
        &'a self,
        log: &'a Log,
        digest: u64,
    ) -> impl Iterator<Item = (WriteRef, Write<'a>)> {
        let is_unreported =
            |sequence| self.current().is_some_and(|it| !it.replied.contains(sequence));
        let alike = self.writes.iter().rev().filter(move |it| it.digest == digest);
        let listed = alike.filter(move |it| is_unreported(it.sequence)).take(ALIKE_MAX);
        listed.filter_map(|it| log.write_at(it.index))
    }

    /// Brings the list up to date.
    pub(super) fn search(&mut self, log: &Log) {
        let Some(reports) = self.reports.as_ref().filter(|_| !self.is_lost) else { return };
        let searched = std::mem::replace(&mut self.searched, log.len());
        let from = index_before(log, reports.first_unreported(), searched);
        let new = (from..log.len()).filter_map(|index| {
            let (_, write) = log.write_at(index)?;
            reports.is_unreported(write.origin).then_some(PeerWrite {
                index,
                sequence: write.origin.sequence,
                digest: digest(Key::of(&write)),
            })
        });
        self.writes.extend(new);
    }
}

/// A client that starts its ids afresh repeats the first id in new commands, which no old answer may confirm.
pub(super) fn is_resendable(write: &Write<'_>) -> bool {
    matches!(write.version, WriteVersion::V2 { resendable: true, .. })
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
        let qgate_chain::Record::Write(frame) = write(0, transaction) else { unreachable!() };
        let found = peer.with_digest(log, digest(Key::of(&frame)));
        let mut indexes = Vec::from_iter(found.map(|(at, _)| at.index));
        indexes.sort_unstable();
        indexes
    }

    #[test]
    fn a_record_is_read_again_only_after_a_truncation() {
        let mut peer = PeerWrites::default();
        peer.handle_reported(1, 0..0);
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
        for (process, replied, left) in
            [(1, 0..1, 2), (1, 0..2, 1), (2, 0..0, 0), (1, 0..0, 3), (1, 1..2, 2)]
        {
            peer.handle_reported(process, replied);
            assert_eq!(find(&mut peer, &log, 7).len(), left);
        }
    }
}
