//! An engine's cells, and which of them have work to do.

use foldhash::fast::FixedState;
use indexmap::IndexMap;

use crate::config::CellId;
use crate::host::Host;
use crate::link::Link;
use crate::replica::Replica;

#[derive(Default)]
pub(super) struct Cells {
    cells: IndexMap<CellId, Box<Slot>, FixedState>,
    /// The cells whose state has changed since they were last advanced.
    changed: Vec<CellId>,
    /// The cells that have outcomes to log.
    with_outcomes: Vec<CellId>,
    /// The cells that had something under way at the last sweep, or have had input since.
    active: Vec<CellId>,
}

struct Slot {
    replica: Replica,
    is_changed: bool,
    has_outcomes: bool,
    is_active: bool,
}

impl Cells {
    pub(super) fn insert(&mut self, id: CellId, replica: Replica) {
        let slot =
            Box::new(Slot { replica, is_changed: false, has_outcomes: false, is_active: false });
        assert!(self.cells.insert(id, slot).is_none(), "a cell is added once");
        self.change(id);
    }

    pub(super) fn remove(&mut self, id: CellId) -> Option<Replica> {
        self.active.retain(|&active| active != id);
        self.cells.shift_remove(&id).map(|slot| slot.replica)
    }

    pub(super) fn get(&self, id: CellId) -> Option<&Replica> {
        self.cells.get(&id).map(|slot| &slot.replica)
    }

    /// Gives out a cell for a change from which nothing follows.
    pub(super) fn get_mut(&mut self, id: CellId) -> Option<&mut Replica> {
        self.cells.get_mut(&id).map(|slot| &mut slot.replica)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.cells.values().map(|slot| &slot.replica)
    }

    pub(super) fn have_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Gives out a cell to be changed, and lists it to be advanced.
    pub(super) fn change(&mut self, id: CellId) -> Option<&mut Replica> {
        let slot = self.cells.get_mut(&id)?;
        if !std::mem::replace(&mut slot.is_changed, true) {
            self.changed.push(id);
        }
        if !std::mem::replace(&mut slot.is_active, true) {
            self.active.push(id);
        }
        Some(&mut slot.replica)
    }

    /// Gives every cell an input that isn't traffic.
    pub(super) fn change_all(&mut self, mut act: impl FnMut(&mut Replica)) {
        for place in 0..self.cells.len() {
            let replica = self.change(self.cells.keys()[place]).expect("it's listed");
            replica.disturb();
            act(replica);
        }
    }

    /// Works out what follows from all changes so far.
    pub(super) fn advance(&mut self, host: &mut Host) {
        for id in self.changed.drain(..) {
            let Some(slot) = self.cells.get_mut(&id) else { continue };
            slot.is_changed = false;
            slot.replica.advance(host);
            if slot.replica.has_outcomes_to_log()
                && !std::mem::replace(&mut slot.has_outcomes, true)
            {
                self.with_outcomes.push(id);
            }
        }
        // Outcomes wait for a packet that is going anyway, so they share a record and cost no packet.
        let is_due =
            |link: &Link| link.liveness.is_alive() && link.due_at(&host.timing) <= host.instant();
        if !self.with_outcomes.is_empty() && host.links.iter().any(is_due) {
            self.log_outcomes(host);
        }
    }

    /// Deals with all that has run out of time.
    pub(super) fn sweep(&mut self, host: &mut Host) {
        for place in 0..self.active.len() {
            self.change(self.active[place]).expect("it's listed").sweep(host);
        }
        self.advance(host);
        self.log_outcomes(host);
        self.active.retain(|id| {
            let slot = &mut self.cells[id];
            slot.is_active = !slot.replica.is_idle();
            slot.is_active
        });
    }

    fn log_outcomes(&mut self, host: &mut Host) {
        for id in self.with_outcomes.drain(..) {
            let Some(slot) = self.cells.get_mut(&id) else { continue };
            slot.has_outcomes = false;
            slot.replica.gate.log_outcomes(host, &mut slot.replica.consensus);
            slot.replica.schedule_output(host);
        }
    }
}
