//! The order in which connections are read.

use std::collections::VecDeque;
use std::hash::Hash;

use foldhash::HashMap;

/// A queue that gives its items back in some order.
pub(super) trait Queue: Default {
    type Item;

    fn push(&mut self, item: Self::Item);
    fn pop(&mut self) -> Option<Self::Item>;
    fn is_empty(&self) -> bool;
    /// Frees the room of whoever has nothing waiting.
    fn shrink(&mut self);
}

/// Serves a queue for each key in turn, so that no key gains by having more items waiting.
pub(super) struct RoundRobin<K, Q> {
    queues: HashMap<K, Q>,
    /// The keys whose queues have items.
    turns: VecDeque<K>,
}

impl<K, Q> Default for RoundRobin<K, Q> {
    fn default() -> Self {
        Self { queues: HashMap::default(), turns: VecDeque::new() }
    }
}

impl<K: Copy + Eq + Hash, Q: Queue> Queue for RoundRobin<K, Q> {
    type Item = (K, Q::Item);

    fn push(&mut self, (key, item): Self::Item) {
        let queue = self.queues.entry(key).or_default();
        if queue.is_empty() {
            self.turns.push_back(key);
        }
        queue.push(item);
    }

    fn pop(&mut self) -> Option<Self::Item> {
        let key = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&key)?;
        let item = queue.pop()?;
        if !queue.is_empty() {
            self.turns.push_back(key);
        }
        Some((key, item))
    }

    fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    fn shrink(&mut self) {
        self.queues.retain(|_, queue| !queue.is_empty());
        self.queues.values_mut().for_each(Q::shrink);
    }
}

impl<T> Queue for VecDeque<T> {
    type Item = T;

    fn push(&mut self, item: T) {
        self.push_back(item);
    }

    fn pop(&mut self) -> Option<T> {
        self.pop_front()
    }

    fn is_empty(&self) -> bool {
        self.is_empty()
    }

    fn shrink(&mut self) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_take_turns_and_so_do_each_hosts_ports() {
        let mut queue = RoundRobin::<char, RoundRobin<u16, VecDeque<u8>>>::default();
        for item in [('a', (1, 0)), ('a', (1, 1)), ('a', (1, 2)), ('a', (2, 3)), ('b', (1, 4))] {
            queue.push(item);
        }
        queue.shrink();
        let order = std::iter::from_fn(|| queue.pop()).map(|(_, (_, connection))| connection);
        assert_eq!(Vec::from_iter(order), [0, 4, 3, 1, 2]);
    }
}
