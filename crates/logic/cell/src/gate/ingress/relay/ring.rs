//! The one list of this process's records, in the order of their sequences.

use std::ops::{Index, IndexMut, Range};

use qgate_chain::Origin;
use qgate_consensus::{Fifo, Instant};

use super::write::{Outgoing, StationWrite};
use crate::wire::Condition;

#[derive(Default)]
pub(super) struct Ring {
    entries: Fifo<Entry>,
    /// No entry before this place has a record, so most searches begin here.
    first_record: usize,
    /// How many entries have a record.
    records: usize,
}

pub(super) struct Entry {
    pub(super) sequence: u64,
    pub(super) state: State,
}

/// An entry only ever moves down this list, and it has its record in the first three states.
pub(super) enum State {
    /// A write that may yet be forwarded, and whose station waits.
    Awaited(Box<StationWrite>),
    /// The same, once its station has been given silence. The chain may still lack it.
    Overdue(Box<StationWrite>),
    /// A record that reaches no controller, and ends with its commit.
    ToLog(Box<Outgoing>, Source),
    /// An overdue write that the chain has. Its end is still counted, if that comes before `until`.
    Abandoned { index: Option<u64>, until: Instant },
    /// It only fills a gap, since taking it out would move its neighbours.
    Done,
}

/// Where a record that is only to be logged comes from.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// It's a write that this process has dropped.
    Station,
    /// It's a note or a count of this process's.
    Node,
    /// It has this id, outside the sequence. Most such records are an earlier process's refusals.
    Inherited(Origin),
}

impl Ring {
    /// Adds an entry that has a record.
    pub(super) fn push(&mut self, sequence: u64, state: State) {
        debug_assert!(self.entries.back().is_none_or(|last| last.sequence < sequence));
        self.records += 1;
        self.entries.push_back(Entry { sequence, state });
    }

    /// Moves the entry at `place` on to the state that `next` makes of its present one. Places stay
    /// as they are until [`Self::trim`].
    pub(super) fn advance(&mut self, place: usize, next: impl FnOnce(State) -> State) {
        let state = &mut self.entries[place].state;
        let (rank, had_record) = (state.rank(), state.record().is_some());
        *state = next(std::mem::replace(state, State::Done));
        assert!(rank < state.rank(), "a record passes each state once, so a write ends once");
        self.records -= usize::from(had_record && state.record().is_none());
    }

    /// Forgets the entries at the front that are done.
    pub(super) fn trim(&mut self) {
        while self.entries.get(self.first_record).is_some_and(|it| it.state.record().is_none()) {
            self.first_record += 1;
        }
        while self.entries.pop_front_if(|it| matches!(it.state, State::Done)).is_some() {
            self.first_record -= 1;
        }
    }

    /// Forgets all that are done or too old, and gives back the room that a flood took.
    pub(super) fn tidy(&mut self, now: Instant) {
        self.entries.retain(|it| match it.state {
            State::Abandoned { until, .. } => now < until,
            State::Done => false,
            _ => true,
        });
        self.entries.shrink();
        self.first_record = 0;
        self.trim();
    }

    /// How many entries have a record.
    pub(super) fn records(&self) -> usize {
        self.records
    }

    /// The places at which an entry may have a record.
    pub(super) fn open_places(&self) -> Range<usize> {
        self.first_record..self.entries.len()
    }

    pub(super) fn all(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.iter()
    }

    /// The entries that have a record.
    pub(super) fn open(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.range(self.first_record..).filter(|it| it.state.record().is_some())
    }

    /// Those, from `sequence` on.
    pub(super) fn open_from(&mut self, sequence: u64) -> impl Iterator<Item = &mut Entry> {
        let first = self.search(sequence).unwrap_or_else(|next| next).max(self.first_record);
        self.entries.range_mut(first..).filter(|it| it.state.record().is_some())
    }

    pub(super) fn place_of(&self, sequence: u64) -> Option<usize> {
        self.search(sequence).ok()
    }

    /// Sequences seldom have a gap, so the distance from the last entry is nearly always right.
    fn search(&self, sequence: u64) -> Result<usize, usize> {
        let len = self.entries.len();
        let behind = self.entries.back().and_then(|last| last.sequence.checked_sub(sequence));
        match (len as u64).saturating_sub(1).checked_sub(behind.ok_or(len)?) {
            Some(guess) if self.entries[guess as usize].sequence == sequence => Ok(guess as usize),
            _ => self.entries.binary_search_by_key(&sequence, |it| it.sequence),
        }
    }
}

impl Index<usize> for Ring {
    type Output = Entry;

    fn index(&self, place: usize) -> &Entry {
        &self.entries[place]
    }
}

impl IndexMut<usize> for Ring {
    fn index_mut(&mut self, place: usize) -> &mut Entry {
        &mut self.entries[place]
    }
}

impl State {
    /// The state of a write that this node has dropped.
    pub(super) fn dropped(mut write: Box<StationWrite>) -> Self {
        write.record.condition = Condition::Refused;
        Self::ToLog(Box::new(write.record), Source::Station)
    }

    /// What the chain may still lack.
    pub(super) fn record(&self) -> Option<&Outgoing> {
        match self {
            Self::Awaited(write) | Self::Overdue(write) => Some(&write.record),
            Self::ToLog(record, _) => Some(record),
            _ => None,
        }
    }

    /// The write, if it may yet be forwarded.
    pub(super) fn write(&self) -> Option<&StationWrite> {
        let (Self::Awaited(write) | Self::Overdue(write)) = self else { return None };
        Some(write)
    }

    pub(super) fn write_mut(&mut self) -> Option<&mut StationWrite> {
        let (Self::Awaited(write) | Self::Overdue(write)) = self else { return None };
        Some(write)
    }

    pub(super) fn into_write(self) -> Option<Box<StationWrite>> {
        let (Self::Awaited(write) | Self::Overdue(write)) = self else { return None };
        Some(write)
    }

    /// The write, if its station waits.
    pub(super) fn awaited(&self) -> Option<&StationWrite> {
        if let Self::Awaited(write) = self { Some(write) } else { None }
    }

    /// Where a write that awaits its outcome is in the chain, if this node has seen its commit.
    pub(super) fn index(&self) -> Option<u64> {
        match self {
            Self::Abandoned { index, .. } => *index,
            _ => self.write()?.index,
        }
    }

    /// The record's id, if that lies outside this process's sequence.
    pub(super) fn inherited(&self) -> Option<Origin> {
        if let Self::ToLog(_, Source::Inherited(id)) = *self { Some(id) } else { None }
    }

    fn rank(&self) -> u8 {
        match self {
            Self::Awaited(_) => 0,
            Self::Overdue(_) => 1,
            Self::ToLog(..) => 2,
            Self::Abandoned { .. } => 3,
            Self::Done => 4,
        }
    }
}
