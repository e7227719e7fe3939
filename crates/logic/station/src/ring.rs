//! A connection's open and recent frames, in the order of their coming.
//!
//! An entry is found by its number. The ring also knows how many entries are in each phase and where
//! the first is, so "the next poll to release" needs no list of its own and no search.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use crate::entry::{FrameEntry, FrameState, Phase};

#[derive(Debug, Default)]
pub(crate) struct FrameRing {
    entries: VecDeque<FrameEntry>,
    /// The number of the next frame. Numbers wrap, and are only compared by their ages.
    next: u32,
    /// How many entries have left the front, modulo 2³².
    popped: u32,
    phases: [Occupancy; Phase::Settled as usize + 1],
    /// How many requests have yet to end.
    open: u32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Occupancy {
    count: u32,
    /// The place of the first, plus [`FrameRing::popped`]. It isn't kept for settled entries.
    first: u32,
}

/// Goes through the places of one phase. The entry that it has just given may change its phase.
pub(crate) struct Cursor {
    phase: Phase,
    place: usize,
    left: u32,
}

impl FrameRing {
    /// A ring whose next frame has this number. The `entries` must be older, and in order.
    pub(crate) fn with(entries: Vec<FrameEntry>, next: u32) -> Self {
        let mut ring = Self { entries: entries.into(), next, ..Self::default() };
        ring.recount();
        ring
    }

    pub(crate) fn next_number(&self) -> u32 {
        self.next
    }

    /// It's 1 for the newest frame.
    pub(crate) fn age(&self, number: u32) -> u32 {
        self.next.wrapping_sub(number)
    }

    pub(crate) fn entries(&self) -> &VecDeque<FrameEntry> {
        &self.entries
    }

    /// Adds the next frame, and gives its place. Earlier places may change.
    pub(crate) fn push(&mut self, entry: FrameEntry) -> usize {
        self.next = self.next.wrapping_add(1);
        self.pop_forgotten();
        if self.entries.len() == self.entries.capacity() {
            self.make_room();
        }
        let place = self.entries.len();
        self.enter(entry.state.phase(), place);
        self.entries.push_back(entry);
        place
    }

    /// Gives the next number to a frame that gets no entry.
    pub(crate) fn skip(&mut self) -> u32 {
        self.next = self.next.wrapping_add(1);
        self.next.wrapping_sub(1)
    }

    /// Takes an entry a step further.
    pub(crate) fn set(&mut self, place: usize, state: FrameState) {
        let (from, to) = (self.entries[place].state.phase(), state.phase());
        assert!(from.leads_to(to), "no request goes from {from:?} to {to:?}");
        self.entries[place].state = state;
        self.leave(from, place);
        self.enter(to, place);
    }

    /// Where the frame with this number is, unless it has been forgotten.
    pub(crate) fn place_of(&self, number: u32) -> Option<usize> {
        let age = self.age(number);
        let usual = self.entries.len().wrapping_sub(age as usize);
        if self.entries.get(usual).is_some_and(|it| it.header.number == number) {
            return Some(usual);
        }
        self.entries.binary_search_by(|it| age.cmp(&self.age(it.header.number))).ok()
    }

    pub(crate) fn open(&self) -> usize {
        self.open as usize
    }

    pub(crate) fn count(&self, phase: Phase) -> usize {
        self.phases[phase as usize].count as usize
    }

    pub(crate) fn has(&self, phase: Phase) -> bool {
        self.count(phase) > 0
    }

    /// The place of the oldest entry in a phase.
    pub(crate) fn first(&self, phase: Phase) -> Option<usize> {
        let Occupancy { count, first } = self.phases[phase as usize];
        (count > 0).then_some(first.wrapping_sub(self.popped) as usize)
    }

    pub(crate) fn cursor(&self, phase: Phase) -> Cursor {
        Cursor { phase, place: self.first(phase).unwrap_or(0), left: self.count(phase) as u32 }
    }

    /// The places of the entries in a phase, the oldest first.
    pub(crate) fn places(&self, phase: Phase) -> impl Iterator<Item = usize> {
        let mut cursor = self.cursor(phase);
        std::iter::from_fn(move || cursor.next(self))
    }

    /// Changes the data of the oldest entries in a phase, up to `limit` of them.
    pub(crate) fn amend(
        &mut self,
        phase: Phase,
        limit: usize,
        mut change: impl FnMut(&mut FrameEntry),
    ) {
        let mut cursor = self.cursor(phase);
        for _ in 0..limit {
            let Some(place) = cursor.next(self) else { return };
            change(&mut self.entries[place]);
        }
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        self.pop_forgotten();
        self.entries.shrink_to(2 * self.entries.len());
    }

    fn pop_forgotten(&mut self) {
        let next = self.next;
        while self.entries.pop_front_if(|it| it.is_forgotten(next)).is_some() {
            self.popped = self.popped.wrapping_add(1);
        }
    }

    fn enter(&mut self, phase: Phase, place: usize) {
        if phase != Phase::Settled {
            let first = self.first(phase).map_or(place, |it| it.min(place));
            let members = &mut self.phases[phase as usize];
            members.first = self.popped.wrapping_add(first as u32);
            members.count += 1;
            self.open += u32::from(phase.is_open());
        }
    }

    fn leave(&mut self, phase: Phase, place: usize) {
        self.open -= u32::from(phase.is_open());
        self.phases[phase as usize].count -= 1;
        if self.first(phase) == Some(place) {
            let next = self.cursor(phase).next(self).expect("it has more in that phase");
            self.phases[phase as usize].first = self.popped.wrapping_add(next as u32);
        }
    }

    /// One slow request keeps the front in its place, while any number pass it.
    #[cold]
    fn make_room(&mut self) {
        let next = self.next;
        self.entries.retain(|it| !it.is_forgotten(next));
        // Entries are large, and an idle connection keeps its recent ones.
        self.entries.reserve_exact(self.entries.len() / 2 + 1);
        self.recount();
    }

    fn recount(&mut self) {
        (self.phases, self.open) = Default::default();
        for place in 0..self.entries.len() {
            self.enter(self.entries[place].state.phase(), place);
        }
    }
}

impl Cursor {
    pub(crate) fn next(&mut self, ring: &FrameRing) -> Option<usize> {
        self.left = self.left.checked_sub(1)?;
        while ring[self.place].state.phase() != self.phase {
            self.place += 1;
        }
        self.place += 1;
        Some(self.place - 1)
    }
}

impl Index<usize> for FrameRing {
    type Output = FrameEntry;

    fn index(&self, place: usize) -> &FrameEntry {
        &self.entries[place]
    }
}

impl IndexMut<usize> for FrameRing {
    fn index_mut(&mut self, place: usize) -> &mut FrameEntry {
        &mut self.entries[place]
    }
}
