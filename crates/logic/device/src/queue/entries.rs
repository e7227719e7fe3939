//! A list of requests whose entries stay in it while they are in flight.

use std::collections::vec_deque::{Iter, IterMut};
use std::ops::Index;

use qgate_types::Fifo;

/// Those in flight come first, in the order of their sending. A *place* counts only those that wait.
pub(super) struct Entries<T> {
    all: Fifo<T>,
    in_flight: usize,
}

impl<T> Entries<T> {
    /// How many wait.
    pub(super) fn len(&self) -> usize {
        self.all.len() - self.in_flight
    }

    pub(super) fn first(&self) -> Option<&T> {
        self.all.get(self.in_flight)
    }

    pub(super) fn waiting(&self) -> Iter<'_, T> {
        self.all.range(self.in_flight..)
    }

    pub(super) fn waiting_mut(&mut self) -> IterMut<'_, T> {
        self.all.range_mut(self.in_flight..)
    }

    pub(super) fn in_flight(&self) -> Iter<'_, T> {
        self.all.range(..self.in_flight)
    }

    /// The first place where `is_before` is false, if the waiting ones are sorted by that.
    pub(super) fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        // Most searches are for the end, or for the newest entry.
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = if high == self.len() { high - 1 } else { low.midpoint(high) };
            if is_before(&self[middle]) { low = middle + 1 } else { high = middle }
        }
        low
    }

    pub(super) fn get_mut(&mut self, place: usize) -> Option<&mut T> {
        self.all.get_mut(self.in_flight + place)
    }

    pub(super) fn insert(&mut self, place: usize, entry: T) {
        self.all.insert(self.in_flight + place, entry);
    }

    /// Removes one that will never be sent.
    pub(super) fn remove(&mut self, place: usize) -> T {
        self.all.take(self.in_flight + place)
    }

    /// Removes all that wait.
    pub(super) fn clear(&mut self) {
        self.all.truncate(self.in_flight);
    }

    /// Has the one at `place` count as in flight.
    pub(super) fn send(&mut self, place: usize) -> &mut T {
        if place > 0 {
            let entry = self.remove(place);
            self.insert(0, entry);
        }
        self.in_flight += 1;
        &mut self.all[self.in_flight - 1]
    }

    /// Removes the oldest in flight that `has_ended`.
    pub(super) fn end(&mut self, has_ended: impl Fn(&T) -> bool) -> Option<T> {
        let position = self.in_flight().position(has_ended)?;
        self.in_flight -= 1;
        Some(self.all.take(position))
    }

    pub(super) fn shrink(&mut self) {
        self.all.shrink();
    }
}

impl<T> Default for Entries<T> {
    fn default() -> Self {
        Self { all: Fifo::default(), in_flight: 0 }
    }
}

impl<T> Index<usize> for Entries<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        &self.all[self.in_flight + place]
    }
}
