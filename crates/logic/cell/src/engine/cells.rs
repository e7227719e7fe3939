//! An engine's cells, and when each needs attention.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use qgate_consensus::{CellId, CellKey, CellNumber, Instant};

use crate::host::{Host, Sequel};
use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Cells {
    /// By number. A removed cell leaves a gap.
    slots: Vec<Option<Box<ScheduledCell>>>,
    numbers: BTreeMap<CellId, CellNumber>,
    /// The cells that have had an input from which something may yet follow.
    to_advance: Vec<CellNumber>,
    /// An entry counts only if it's still its cell's `timer`.
    timers: BinaryHeap<Reverse<(Instant, CellNumber)>>,
    /// Kept to save an allocation.
    due: Vec<(Instant, CellNumber)>,
}

struct ScheduledCell {
    is_listed: bool,
    sweep_at: Instant,
    /// When to look at everything, though nothing may have happened.
    review_at: Instant,
    /// The earlier of those two, as it stands in the heap.
    timer: Instant,
    replica: Replica,
}

impl Cells {
    /// The key that the cell gets if it's inserted next.
    pub(super) fn key_for(&self, id: CellId) -> CellKey {
        CellKey { id, number: CellNumber(self.slots.len() as u32) }
    }

    pub(super) fn insert(&mut self, host: &mut Host, key: CellKey, replica: Replica) {
        assert!(self.numbers.insert(key.id, key.number).is_none(), "a cell is added once");
        let review_at = next_review(host, key.number);
        let (sweep_at, timer) = (Instant::NEVER, Instant::NEVER);
        self.slots.push(Some(Box::new(ScheduledCell {
            is_listed: false,
            sweep_at,
            review_at,
            timer,
            replica,
        })));
        self.visit(host, key.number, |_, _| {});
    }

    pub(super) fn remove(&mut self, id: CellId) -> Option<Replica> {
        let number = self.numbers.remove(&id)?;
        self.slots[number.0 as usize].take().map(|slot| slot.replica)
    }

    pub(super) fn number_of(&self, id: CellId) -> Option<CellNumber> {
        qgate_tally::Step::LookUp.count();
        self.numbers.get(&id).copied()
    }

    pub(super) fn find(&self, id: CellId) -> Option<&Replica> {
        self.get(self.number_of(id)?)
    }

    pub(super) fn get(&self, cell: CellNumber) -> Option<&Replica> {
        self.slots.get(cell.0 as usize)?.as_ref().map(|slot| &slot.replica)
    }

    /// Gives out a cell for an input. Call [`Self::follow`] next, if anything can follow from it.
    pub(super) fn get_mut(&mut self, cell: CellNumber) -> Option<&mut Replica> {
        self.slot_mut(cell).map(|slot| &mut slot.replica)
    }

    pub(super) fn numbers(&self) -> impl Iterator<Item = CellNumber> + use<> {
        (0..self.slots.len() as u32).map(CellNumber)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.slots.iter().flatten().map(|slot| &slot.replica)
    }

    /// When [`Self::advance`] or [`Self::handle_time`] next has work.
    pub(super) fn wake_at(&self) -> Instant {
        match self.timers.peek() {
            _ if !self.to_advance.is_empty() => Instant::default(),
            Some(&Reverse((at, _))) => at,
            None => Instant::NEVER,
        }
    }

    /// Gives a cell an input, and notes what follows from it.
    pub(super) fn visit<T>(
        &mut self,
        host: &mut Host,
        cell: CellNumber,
        act: impl FnOnce(&mut Replica, &mut Host) -> T,
    ) -> Option<T> {
        let result = act(&mut self.slot_mut(cell)?.replica, host);
        self.follow(host, cell, Sequel::Traffic);
        Some(result)
    }

    /// Notes what an input has left to be done. [`Self::advance`] does that once for all of a cell's inputs.
    #[inline]
    pub(super) fn follow(&mut self, host: &mut Host, cell: CellNumber, sequel: Sequel) {
        let slot = self.slots[cell.0 as usize].as_mut().expect("it has just had an input");
        slot.replica.gate.take_own_replies(host);
        let is_steady = slot.replica.is_steady();
        if (sequel == Sequel::Traffic || !is_steady) && !slot.is_listed {
            slot.is_listed = true;
            self.to_advance.push(cell);
        }
        // A steady cell's sweep is never put off for longer than a new input would allow.
        let will_sweep = is_steady && (slot.is_listed || slot.sweep_at < Instant::NEVER);
        if !will_sweep || host.alarm < Instant::NEVER {
            let sweep_at = slot.replica.sweep_soon_at(host);
            self.set_timer(host, cell, sweep_at);
        }
    }

    /// Gives every cell an input that isn't traffic.
    pub(super) fn disturb_all(
        &mut self,
        host: &mut Host,
        mut act: impl FnMut(&mut Replica, &mut Host),
    ) {
        for cell in self.numbers() {
            self.visit(host, cell, |replica, host| {
                replica.disturb(host);
                act(replica, host);
            });
        }
    }

    /// Works out what follows from all inputs so far.
    pub(super) fn advance(&mut self, host: &mut Host) {
        for place in 0..self.to_advance.len() {
            let cell = self.to_advance[place];
            let Some(slot) = self.slot_mut(cell) else { continue };
            slot.is_listed = false;
            let sweep_at = if slot.replica.is_steady() {
                slot.replica.follow_traffic(host);
                slot.replica.sweep_soon_at(host)
            } else {
                slot.replica.advance(host);
                slot.replica.sweep_again_at(host)
            };
            self.set_timer(host, cell, sweep_at);
        }
        self.to_advance.clear();
    }

    /// Sweeps and reviews the cells whose time has come.
    pub(super) fn handle_time(&mut self, host: &mut Host) {
        let now = host.instant();
        // A timer that is set meanwhile waits for the next call, even if its time has come.
        let mut due = std::mem::take(&mut self.due);
        while let Some(Reverse(timer)) = self.timers.peek().copied().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            due.push(timer);
        }
        for (at, cell) in due.drain(..) {
            let Some(slot) = self.slot_mut(cell).filter(|slot| slot.timer == at) else { continue };
            (slot.timer, slot.sweep_at) = (Instant::NEVER, Instant::NEVER);
            if slot.review_at <= now {
                slot.review_at = next_review(host, cell);
                slot.replica.disturb(host);
            }
            slot.replica.sweep(host);
            slot.replica.gate.take_own_replies(host);
            let mut sweep_at = Instant::NEVER;
            if slot.replica.is_steady() {
                slot.replica.follow_traffic(host);
                sweep_at = slot.replica.sweep_again_at(host);
            } else if !std::mem::replace(&mut slot.is_listed, true) {
                self.to_advance.push(cell);
            }
            self.set_timer(host, cell, sweep_at);
        }
        self.due = due;
    }

    /// Has the cell swept by `sweep_at`, and reviewed by the alarm that it has just set.
    fn set_timer(&mut self, host: &mut Host, cell: CellNumber, sweep_at: Instant) {
        let slot = self.slots[cell.0 as usize].as_mut().expect("it has just been visited");
        assert!(host.own_replies.is_empty(), "a reply never reaches another cell");
        slot.sweep_at = slot.sweep_at.min(sweep_at);
        slot.review_at = slot.review_at.min(std::mem::replace(&mut host.alarm, Instant::NEVER));
        let timer = slot.sweep_at.min(slot.review_at);
        if timer < slot.timer {
            slot.timer = timer;
            self.timers.push(Reverse((timer, cell)));
        }
    }

    fn slot_mut(&mut self, cell: CellNumber) -> Option<&mut ScheduledCell> {
        self.slots.get_mut(cell.0 as usize)?.as_deref_mut()
    }
}

/// Each cell has its own phase in the gap between reviews. So what they decide, such as to hand the
/// lead back, never comes in a burst.
fn next_review(host: &Host, cell: CellNumber) -> Instant {
    const PHASES: u64 = 64;
    let gap = host.timing.review_gap().as_nanos() as u64;
    // Neighbours are about the golden ratio apart, which spreads any number of cells evenly.
    let phase = gap / PHASES * (u64::from(cell.0) * 39 % PHASES);
    Instant((host.instant().0 + phase) / gap * gap + gap - phase)
}
