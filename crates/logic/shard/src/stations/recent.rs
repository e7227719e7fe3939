//! What a port remembers of a bounded number of its stations.

use std::collections::BTreeMap;

use qgate_cell::Instant;

/// The keys that were noted last, each with a `T` and the time.
pub(super) struct Recent<K, T> {
    entries: BTreeMap<K, (T, Instant)>,
    len_max: usize,
}

impl<K: Copy + Ord, T: Copy> Recent<K, T> {
    pub(super) fn new(len_max: usize) -> Self {
        Self { entries: BTreeMap::new(), len_max }
    }

    pub(super) fn note(&mut self, now: Instant, key: K, detail: T) {
        self.entries.insert(key, (detail, now));
        if self.entries.len() > self.len_max
            && let Some((&oldest, _)) = self.entries.iter().min_by_key(|it| it.1.1)
        {
            self.entries.remove(&oldest);
        }
    }

    pub(super) fn take(&mut self, key: K) -> Option<T> {
        self.entries.remove(&key).map(|it| it.0)
    }

    /// Those that were noted after that time.
    pub(super) fn since(&self, time: Instant) -> impl Iterator<Item = (K, T)> {
        self.entries.iter().filter(move |it| time < it.1.1).map(|(&key, it)| (key, it.0))
    }
}
