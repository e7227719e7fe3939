//! Finds the writes that lie beyond a peer's mark.
//!
//! The first write of every new connection is compared with them, and stations that reconnect in a
//! flood bring thousands. So the list is kept between searches, and each reads only new records.

use qgate_chain::{Origin, Write, WriteRef};
use qgate_consensus::{Fifo, Log};

use super::is_resendable;

/// One peer's resendable writes in the log, from its mark on, as of the last search.
#[derive(Default)]
pub(super) struct BeyondMark {
    mark: Option<Origin>,
    /// In the log's order, which is also that of their sequences.
    writes: Fifo<Listed>,
    /// How much of the log has been searched.
    searched: u64,
}

struct Listed {
    index: u64,
    sequence: u64,
    transaction: u16,
}

impl BeyondMark {
    pub(super) fn mark(&self) -> Option<Origin> {
        self.mark
    }

    pub(super) fn set_mark(&mut self, mark: Origin) {
        if !self.mark.is_some_and(|old| is_beyond(mark, old)) {
            *self = Self::default();
        }
        self.mark = Some(mark);
        while self.writes.pop_front_if(|it| it.sequence < mark.sequence).is_some() {}
    }

    pub(super) fn handle_truncated(&mut self, len: u64) {
        self.searched = self.searched.min(len);
        while self.writes.pop_back_if(|it| it.index >= len).is_some() {}
    }

    pub(super) fn shrink(&mut self) {
        self.writes.shrink();
    }

    /// Those that have this transaction id, oldest first.
    pub(super) fn with_transaction<'a>(
        &'a mut self,
        log: &'a Log,
        transaction: u16,
    ) -> impl Iterator<Item = (WriteRef, Write<'a>)> {
        self.search(log);
        let listed = self.writes.iter().filter(move |it| it.transaction == transaction);
        listed.filter_map(|it| log.write_at(it.index))
    }

    fn search(&mut self, log: &Log) {
        let Some(mark) = self.mark else { return };
        let searched = std::mem::replace(&mut self.searched, log.len());
        let new = (first_beyond(log, mark, searched)..log.len()).filter_map(|index| {
            let (_, write) = log.write_at(index).filter(|(_, it)| is_resendable(it, mark))?;
            Some(Listed { index, sequence: write.origin.sequence, transaction: write.transaction })
        });
        self.writes.extend(new);
    }
}

/// Whether `origin` is of the same process as `mark`, and no earlier.
pub(super) fn is_beyond(origin: Origin, mark: Origin) -> bool {
    origin.incarnation == mark.incarnation && origin.sequence >= mark.sequence
}

/// An index up to which the log, read from `start`, has nothing of that process from `mark` on.
pub(super) fn first_beyond(log: &Log, mark: Origin, start: u64) -> u64 {
    let mut from = log.committed().len().max(start);
    if log.committed().has_reached(mark) {
        let is_reported =
            |it: Origin| it.incarnation == mark.incarnation && it.sequence < mark.sequence;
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

    fn find(beyond: &mut BeyondMark, log: &Log, transaction: u16) -> Vec<u64> {
        beyond.with_transaction(log, transaction).map(|(at, _)| at.index).collect()
    }

    #[test]
    fn a_record_is_read_again_only_after_a_truncation() {
        let mut beyond = BeyondMark::default();
        beyond.set_mark(Origin { incarnation: 1, sequence: 0 });
        assert_eq!(find(&mut beyond, &log(&[7, 8]), 8), [1]);
        let other = log(&[7, 9, 9]);
        assert_eq!(find(&mut beyond, &other, 9), [2]);
        beyond.handle_truncated(1);
        assert_eq!(find(&mut beyond, &other, 9), [1, 2]);
        assert_eq!(find(&mut beyond, &other, 8), [0; 0]);
    }

    #[test]
    fn the_list_follows_the_mark() {
        let (mut beyond, log) = (BeyondMark::default(), log(&[7, 7, 7]));
        for (incarnation, sequence, left) in [(1, 1, 2), (1, 2, 1), (2, 0, 0), (1, 0, 3)] {
            beyond.set_mark(Origin { incarnation, sequence });
            assert_eq!(find(&mut beyond, &log, 7).len(), left);
        }
    }
}
