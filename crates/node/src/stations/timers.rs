//! What connections must do at a given time: acknowledge requests, and check on answers.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use qgate_cell::Instant;

use super::Stations;
use super::connection::Connection;

/// Soonest first, with the connection's id. An entry counts only if the connection still wants it.
pub(super) type Timers = BinaryHeap<Reverse<(Instant, Timer, u64)>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    Acknowledge,
    CheckDelivery,
}

impl Timer {
    pub(super) fn due_at(self, connection: &Connection) -> Option<Instant> {
        match self {
            Self::Acknowledge => connection.acknowledge_at(),
            Self::CheckDelivery => connection.check_delivery_at(),
        }
    }

    /// Sets the timer, if the connection now wants it for another time than it did.
    pub(super) fn reset(self, timers: &mut Timers, connection: &Connection, was: Option<Instant>) {
        if let Some(due_at) = self.due_at(connection).filter(|&due_at| Some(due_at) != was) {
            timers.push(Reverse((due_at, self, connection.id)));
        }
    }
}

impl Stations {
    /// Acts on the timers that are due. Call it after [`Self::write`], since a reply carries an
    /// acknowledgement for free.
    pub(crate) fn handle_time(&mut self, now: Instant) {
        while let Some(&Reverse((due_at, timer, id))) = self.timers.peek() {
            let is_wanted = |&slot: &usize| timer.due_at(&self.connections[slot]) == Some(due_at);
            let slot = self.slot_of(id).filter(is_wanted);
            if slot.is_some() && due_at > now {
                return;
            }
            self.timers.pop();
            let Some(connection) = slot.map(|slot| &mut self.connections[slot]) else { continue };
            match timer {
                Timer::Acknowledge => connection.acknowledge(),
                Timer::CheckDelivery => {
                    connection
                        .check_delivery(now, |write, how| self.undelivered.push((write, how)));
                }
            }
            timer.reset(&mut self.timers, connection, None);
        }
    }

    /// When to call [`Self::handle_time`] next.
    pub(crate) fn wake_at(&self) -> Instant {
        self.timers.peek().map_or(Instant::NEVER, |&Reverse((due_at, ..))| due_at)
    }
}
