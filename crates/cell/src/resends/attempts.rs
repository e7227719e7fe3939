//! A cell's recent attempts, in bounded memory.

use std::collections::{BTreeMap, VecDeque};

use super::attempt::{Attempt, Key};

/// How many of a cell's newest attempts are remembered without a gap. A resend of an older one is
/// still linked to it, but is carried out again, since a write in between may have overlapped it.
const RECENT_MAX: usize = 2048;
/// How many older ones are remembered: those that may yet be resent, and those that were.
const OLDER_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Attempts {
    /// In chain order.
    recent: VecDeque<Attempt>,
    /// Half of each one's key. The leader searches these for every write, and they fit the cache.
    prints: VecDeque<u32>,
    older: BTreeMap<Key, Attempt>,
}

impl Attempts {
    pub(super) fn push(&mut self, attempt: Attempt) {
        if self.recent.len() == RECENT_MAX
            && let Some(oldest) = self.pop_oldest()
        {
            self.older.remove(&oldest.key);
            if !oldest.is_beyond_doubt() || oldest.is_resend() {
                self.make_room();
                self.older.insert(oldest.key, oldest);
            }
        }
        self.prints.push_back(print(attempt.key));
        self.recent.push_back(attempt);
    }

    pub(super) fn newest_with(&self, key: Key) -> Option<&Attempt> {
        // Nearly every search fails, which `contains` finds out many prints at a time.
        if self.prints.contains(&print(key)) {
            let mut places = (0..self.prints.len()).rev().filter(|&p| self.prints[p] == print(key));
            if let Some(place) = places.find(|&place| self.recent[place].key == key) {
                return Some(&self.recent[place]);
            }
        }
        self.older.get(&key)
    }

    pub(super) fn get(&self, index: u64) -> Option<&Attempt> {
        Some(&self.recent[self.place(index)?])
    }

    pub(super) fn get_mut(&mut self, index: u64) -> Option<&mut Attempt> {
        self.place(index).map(|place| &mut self.recent[place])
    }

    /// The attempt at `index` and all after it, or none if there may be a gap among them.
    pub(super) fn since(&self, index: u64) -> impl Iterator<Item = &Attempt> {
        self.recent.range(self.place(index).unwrap_or(self.recent.len())..)
    }

    pub(super) fn newest_first(&self) -> impl Iterator<Item = &Attempt> {
        self.recent.iter().rev()
    }

    /// Each command's attempts come in chain order.
    pub(super) fn all(&self) -> impl Iterator<Item = &Attempt> {
        self.older.values().chain(&self.recent)
    }

    pub(super) fn newest_first_mut(&mut self) -> impl Iterator<Item = &mut Attempt> {
        self.recent.iter_mut().rev()
    }

    pub(super) fn truncate(&mut self, len: u64) {
        self.recent.truncate(self.recent.partition_point(|attempt| attempt.index < len));
        self.prints.truncate(self.recent.len());
        self.older.retain(|_, attempt| attempt.index < len);
    }

    pub(super) fn forget(&mut self, is_stale: impl Fn(&Attempt) -> bool) {
        while self.recent.front().is_some_and(&is_stale) {
            self.pop_oldest();
        }
        self.older.retain(|_, attempt| !is_stale(attempt));
    }

    /// Forgets the oldest eighth at once, since finding the oldest takes a look at all of them.
    fn make_room(&mut self) {
        if self.older.len() == OLDER_MAX {
            let mut indexes: Vec<_> = self.older.values().map(|attempt| attempt.index).collect();
            let first_kept = *indexes.select_nth_unstable(OLDER_MAX / 8).1;
            self.older.retain(|_, attempt| attempt.index >= first_kept);
        }
    }

    fn pop_oldest(&mut self) -> Option<Attempt> {
        self.prints.pop_front();
        self.recent.pop_front()
    }

    fn place(&self, index: u64) -> Option<usize> {
        // Outcomes are nearly always for the last few writes, which are still in the cache. Each
        // attempt has an index of its own, which bounds how far back this one can be.
        let behind = usize::try_from(self.recent.back()?.index.checked_sub(index)?).ok()?;
        let (mut low, mut high) = (self.recent.len().saturating_sub(behind + 1), self.recent.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.recent[middle].index < index { low = middle + 1 } else { high = middle }
        }
        (self.recent[low].index == index).then_some(low)
    }
}

fn print(key: Key) -> u32 {
    key.0 as u32
}
