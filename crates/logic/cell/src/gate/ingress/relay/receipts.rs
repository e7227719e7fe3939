//! The receipts of this node's writes, from the answer's leaving until the chain has them.
//!
//! A write's own node gives its receipt, once. It tells the leader ahead of its later proposals, and
//! tells each new leader again until it has seen the receipt committed.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use qgate_chain::{BODY_BYTES_MAX, Outcomes, Receipt, Receipts, Statement};
use qgate_consensus::{CellKey, Instant, MEMORY, wire};
use qgate_types::{DELAY_MAX, Delivery, Ticket};

use crate::wire::Message;

/// Room for this many is kept after a flood.
const ROOM_KEPT: usize = 256;

#[derive(Default)]
pub(in crate::gate) struct ReceiptBook {
    /// By connection and ordinal, with the time at which each was noted.
    halves: HashMap<(u64, u32), (Half, Instant), FixedState>,
    /// This node's receipts that it hasn't seen committed, by their writes' indexes.
    unchained: HashMap<u64, (Receipt, Instant), FixedState>,
    /// Any node's that the current leader hasn't been told, or, on the leader, hasn't logged.
    untold: Vec<(u64, Receipt)>,
}

/// A receipt takes the write's end and its connection's word, and either may come first.
enum Half {
    /// The answer to the write at this index has left in time.
    Answered(u64),
    /// The station has closed promptly.
    Closed,
}

impl ReceiptBook {
    /// Notes that the answer to the write at `index` leaves, and whether its station should still wait.
    pub(super) fn handle_answer(
        &mut self,
        now: Instant,
        ticket: Ticket,
        index: u64,
        is_prompt: bool,
    ) {
        let earlier = match is_prompt {
            true => self.halves.insert(key(ticket), (Half::Answered(index), now)),
            false => self.halves.remove(&key(ticket)),
        };
        if let Some((Half::Closed, _)) = earlier {
            self.halves.remove(&key(ticket));
            self.give(now, index, Receipt::Closed);
        }
    }

    /// Notes that the write at `index` has no answer, and any receipt that it earns without one.
    pub(super) fn handle_silence(
        &mut self,
        now: Instant,
        ticket: Ticket,
        index: u64,
        earned: Option<Receipt>,
    ) {
        if let Some(receipt) = self.halves.remove(&key(ticket)).map(|_| Receipt::Closed).or(earned)
        {
            self.give(now, index, receipt);
        }
    }

    pub(in crate::gate) fn handle_delivery(
        &mut self,
        now: Instant,
        ticket: Ticket,
        delivery: Delivery,
    ) {
        match (self.halves.remove(&key(ticket)), delivery) {
            (Some((Half::Answered(at), _)), Delivery::Delivered) => {
                self.give(now, at, Receipt::Delivered)
            }
            (Some((Half::Answered(at), _)), Delivery::Closed) => {
                self.give(now, at, Receipt::Closed)
            }
            (_, Delivery::Closed) => _ = self.halves.insert(key(ticket), (Half::Closed, now)),
            _ => {}
        }
    }

    /// Takes a peer's receipts, to log them or to pass them on to the next leader.
    pub(in crate::gate) fn handle_told(&mut self, told: Receipts) {
        self.untold.extend(told.indexes().map(|index| (index, told.receipt)));
    }

    pub(in crate::gate) fn handle_committed(&mut self, list: Outcomes<'_>) {
        if !self.unchained.is_empty() {
            list.receipts().for_each(|(index, _)| _ = self.unchained.remove(&index));
        }
    }

    /// Forgets all, since another write may come to have the index of one that is lost.
    pub(in crate::gate) fn handle_possible_loss(&mut self) {
        *self = Self::default();
    }

    pub(super) fn tell_all(&mut self) {
        self.untold.extend(self.unchained.iter().map(|(&index, &(receipt, _))| (index, receipt)));
        self.sort();
    }

    pub(in crate::gate) fn has_untold(&self) -> bool {
        !self.untold.is_empty()
    }

    /// Whether one that it has lately given isn't committed yet. An older one may lie in history
    /// that this node has copied unread.
    pub(in crate::gate) fn has_fresh(&self, now: Instant) -> bool {
        self.unchained.values().any(|&(_, at)| now < at + DELAY_MAX)
    }

    /// Tells the leader all that it lacks.
    pub(in crate::gate) fn write_untold(&mut self, cell: CellKey, out: &mut Vec<u8>) {
        self.sort();
        for group in Receipts::group(self.untold.drain(..)) {
            wire::put_message(out, cell, &Message::Receipts(group));
        }
    }

    /// Adds as many as fit to the `list` of a leader's outcomes record.
    pub(in crate::gate) fn list_untold(&mut self, list: &mut Vec<u8>) {
        self.sort();
        let mut listed = 0;
        for group in Receipts::group(self.untold.iter().copied()) {
            let len = list.len();
            Statement::Receipts(group).encode(list);
            if list.len() >= BODY_BYTES_MAX {
                list.truncate(len);
                break;
            }
            listed += group.indexes().count();
        }
        self.untold.drain(..listed);
    }

    /// Forgets what is too old to matter to a repeat, and gives back the room that a flood took.
    pub(in crate::gate) fn tidy(&mut self, now: Instant) {
        self.halves.retain(|_, (_, at)| now < *at + MEMORY);
        self.unchained.retain(|_, (_, at)| now < *at + MEMORY);
        self.halves.shrink_to(ROOM_KEPT.max(4 * self.halves.len()));
        self.unchained.shrink_to(ROOM_KEPT.max(self.halves.capacity()));
        self.untold.shrink_to(ROOM_KEPT.max(self.halves.capacity()));
    }

    fn give(&mut self, now: Instant, index: u64, receipt: Receipt) {
        self.unchained.insert(index, (receipt, now));
        self.untold.push((index, receipt));
    }

    fn sort(&mut self) {
        self.untold.sort_unstable();
        self.untold.dedup();
    }
}

fn key(ticket: Ticket) -> (u64, u32) {
    (ticket.connection, ticket.number)
}
