//! A set of one process's sequences, which mostly fills up from its start.

use std::ops::Range;

#[derive(Clone, Default)]
pub(super) struct Sequences {
    /// The first that is missing.
    first_missing: u64,
    /// Those beyond it, in order and with gaps between them.
    ahead: Vec<Range<u64>>,
}

impl Sequences {
    pub(super) fn first_missing(&self) -> u64 {
        self.first_missing
    }

    pub(super) fn contains(&self, sequence: u64) -> bool {
        let place = self.ahead.partition_point(|it| it.end <= sequence);
        sequence < self.first_missing
            || self.ahead.get(place).is_some_and(|it| it.start <= sequence)
    }

    /// All of it, beginning with the range that starts at 0.
    pub(super) fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        std::iter::once(0..self.first_missing).chain(self.ahead.iter().cloned())
    }

    pub(super) fn insert(&mut self, new: Range<u64>) {
        let from = self.ahead.partition_point(|it| it.end < new.start);
        let until = from + self.ahead[from..].partition_point(|it| it.start <= new.end);
        let touched = self.ahead.drain(from..until);
        let new = touched.fold(new, |all, it| all.start.min(it.start)..all.end.max(it.end));
        if new.start <= self.first_missing {
            self.first_missing = self.first_missing.max(new.end);
        } else if !new.is_empty() {
            self.ahead.insert(from, new);
        }
    }

    pub(super) fn shrink(&mut self) {
        self.ahead.shrink_to(4);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_join_as_their_gaps_fill() {
        let mut set = Sequences::default();
        let mut insert = |new| {
            set.insert(new);
            Vec::from_iter((0..9).filter(|&it| set.contains(it)))
        };
        assert_eq!(insert(6..7), [6]);
        assert_eq!(insert(2..3), [2, 6]);
        assert_eq!(insert(4..6), [2, 4, 5, 6]);
        assert_eq!(insert(0..2), [0, 1, 2, 4, 5, 6]);
        assert_eq!(insert(3..4), [0, 1, 2, 3, 4, 5, 6]);
        assert_eq!(set.ranges().count(), 1);
    }
}
