//! A queue that stays in the cache.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

/// A [`VecDeque`] that starts again at its first place whenever it's empty. Otherwise a queue that
/// holds one request at a time would walk through all the room that its last burst took.
#[derive(Debug)]
pub struct Fifo<T>(VecDeque<T>);

impl<T> Fifo<T> {
    /// Adds an item at the end.
    #[inline]
    pub fn push_back(&mut self, item: T) {
        if self.is_empty() {
            self.0.clear();
        }
        self.0.push_back(item);
    }

    /// Adds an item before the one at `place`.
    pub fn insert(&mut self, place: usize, item: T) {
        if place == self.len() { self.push_back(item) } else { self.0.insert(place, item) }
    }

    /// Takes the item at `place`, which is usually the first.
    #[inline]
    pub fn take(&mut self, place: usize) -> T {
        let item = if place == 0 { self.0.pop_front() } else { self.0.remove(place) };
        item.expect("it has an item at that place")
    }

    /// Frees most of the spare room, but leaves enough that ordinary traffic allocates nothing.
    pub fn shrink(&mut self) {
        self.0.shrink_to(64.max(2 * self.len()));
    }
}

impl<T> Default for Fifo<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Deref for Fifo<T> {
    type Target = VecDeque<T>;

    fn deref(&self) -> &VecDeque<T> {
        &self.0
    }
}

impl<T> DerefMut for Fifo<T> {
    fn deref_mut(&mut self) -> &mut VecDeque<T> {
        &mut self.0
    }
}
