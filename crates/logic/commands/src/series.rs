//! The attempts at one command whose station may have gone without the answer.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use qgate_chain::{WallTime, Write};

/// No write is a retry of one that came longer ago.
pub const RETRY_WINDOW: Duration = Duration::from_secs(60);

/// A digest of a write's host, controller, unit and PDU. It's never stored or sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Command(u64);

/// The attempts at one command that aren't known to have been answered, each with a `T`.
#[derive(Debug)]
pub struct Series<T> {
    /// In the order of the chain.
    pub(crate) attempts: VecDeque<Attempt<T>>,
    /// Its station has had an answer since the attempts before this index.
    answered_before: u64,
}

#[derive(Debug)]
pub(crate) struct Attempt<T> {
    pub(crate) index: u64,
    pub(crate) time: WallTime,
    pub(crate) detail: T,
}

impl Command {
    /// What `write` is an attempt at.
    pub fn of(write: &Write<'_>) -> Self {
        let host = write.station.ip().to_canonical();
        Self(FixedState::default().hash_one((host, write.controller, write.unit, write.pdu)))
    }
}

impl<T> Series<T> {
    /// The index of the attempt of which one at `time` is a retry. That is the first within the
    /// [`RETRY_WINDOW`] since its station last had an answer.
    pub fn retry_of(&self, time: WallTime) -> Option<u64> {
        let is_past =
            |it: &Attempt<T>| it.index < self.answered_before || time.since(it.time) > RETRY_WINDOW;
        self.attempts.get(self.attempts.partition_point(is_past)).map(|first| first.index)
    }

    /// Adds the newest attempt.
    pub fn push(&mut self, index: u64, time: WallTime, detail: T) {
        assert!(self.attempts.back().is_none_or(|last| last.index < index));
        self.attempts.push_back(Attempt { index, time, detail });
    }

    /// Takes out the attempt at `index`, whose station has had its answer.
    pub fn handle_answered(&mut self, index: u64) -> Option<T> {
        self.answered_before = self.answered_before.max(index);
        self.remove(index)
    }

    pub(crate) fn remove(&mut self, index: u64) -> Option<T> {
        Some(self.attempts.remove(self.place_of(index)?)?.detail)
    }

    pub(crate) fn get_mut(&mut self, index: u64) -> Option<&mut T> {
        self.place_of(index).map(|place| &mut self.attempts[place].detail)
    }

    fn place_of(&self, index: u64) -> Option<usize> {
        self.attempts.binary_search_by_key(&index, |it| it.index).ok()
    }
}

impl<T> Default for Series<T> {
    fn default() -> Self {
        Self { attempts: VecDeque::new(), answered_before: 0 }
    }
}
