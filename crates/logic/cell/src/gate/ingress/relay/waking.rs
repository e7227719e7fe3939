//! Finds out, after a pause or a cut, whether a floating address has moved away from under an answer.
//!
//! The address's next holder resets the station's connection. This node's socket would still take
//! the answer, which would then count as given. A move that was committed without this node is in
//! both peers' logs, so the answer waits until this node's chain is as long as either of those.

use qgate_chain::IdStyle;
use qgate_consensus::{Consensus, Instant, PEERS};
use qgate_types::Reply;

use super::Relay;
use super::answers::Ending;
use crate::host::Host;
use crate::request::Event;
use crate::wire::Message;

/// The floating address by which a write came.
#[derive(Clone, Copy)]
pub(super) struct Entrance {
    pub(super) slot: usize,
    pub(super) epoch: u64,
    /// It had not moved until then.
    pub(super) held_at: Instant,
}

/// The peers have been asked how long their logs are.
#[derive(Clone, Copy)]
pub(super) struct Inquiry {
    at: Instant,
    len: Option<u64>,
}

impl Ending {
    /// Whether the write's address may have moved, if this node was last out of touch `at` that time.
    pub(super) fn is_doubted(&self, host: &Host, at: Instant) -> bool {
        let may_have_moved =
            |it: Entrance| it.held_at <= at && it.held_at + host.timing.cutoff() <= host.instant();
        // A station that has long counted on can be given the answer twice.
        self.style != IdStyle::Counting && self.entrance.is_some_and(may_have_moved)
    }
}

impl Relay {
    /// When this node last woke, or lost or found a peer. It can't tell whose fault that was.
    pub(super) fn out_of_touch_at(&self, host: &Host) -> Instant {
        host.woke_at.max(self.peer_lost_at).max(self.rerouted_at)
    }

    /// Takes a peer's reply to the question that was asked `at` that time.
    pub(in crate::gate) fn handle_length(&mut self, at: Instant, len: u64) {
        if let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.at == at) {
            inquiry.len.get_or_insert(len);
        }
    }

    /// Has the question asked again, since it may be lost, or the log that it was about cut short.
    pub(in crate::gate) fn restart_inquiry(&mut self) {
        self.inquiry = None;
    }

    /// Ends the writes under way that came by a floating address which this node has just lost. Their
    /// stations are being reset, and a resend can come before the answer.
    pub(in crate::gate) fn handle_address_lost(&mut self, host: &mut Host, slot: usize) {
        let came_by_it = |it: &Ending| it.entrance.is_some_and(|it| it.slot == slot);
        for it in Vec::from_iter(self.held.extract_if(.., |it| came_by_it(&it.ending))) {
            self.keep_back(host, it.ending);
        }
        for (index, sequence) in Vec::from_iter(self.committed.iter().copied()) {
            let Some(place) = self.place_of(sequence) else { continue };
            let write = &mut host.records[self.pending[place].handle];
            if let Some(ending) = Ending::of(sequence, write, None).filter(came_by_it) {
                (write.ticket, self.pending[place].is_awaited) = (None, false);
                self.owe_answer(host.instant(), sequence, index);
                let (ticket, reply) = (ending.ticket, Reply::Silence);
                self.emit(host, sequence, Event::Reply { ticket, reply, waited: None });
            }
        }
        host.advance_soon();
    }

    /// Moves the doubted answers on. `has_moved` tells by the committed chain, from a slot and an epoch.
    pub(in crate::gate) fn settle_doubts(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        has_moved: impl Fn(usize, u64) -> bool,
    ) {
        let applied = consensus.log().applied().len();
        if let Some(inquiry) = self.inquiry.take_if(|it| it.len.is_some_and(|len| len <= applied)) {
            let at = self.out_of_touch_at(host);
            let moved = self.held.extract_if(.., |it| {
                let entrance = it.ending.entrance.as_mut().filter(|_| it.is_doubted);
                let Some(Entrance { slot, epoch, held_at }) = entrance else { return false };
                *held_at = inquiry.at.max(*held_at);
                let has_moved = has_moved(*slot, *epoch);
                it.is_doubted = it.ending.is_doubted(host, at);
                has_moved
            });
            for it in Vec::from_iter(moved) {
                self.keep_back(host, it.ending);
            }
        }
        if !self.held.iter().any(|it| it.is_doubted) {
            self.inquiry = None;
        } else if self.inquiry.is_none() {
            let at = host.instant();
            self.inquiry = Some(Inquiry { at, len: None });
            for peer in PEERS {
                host.link_mut(consensus.peer_id(peer)).post(self.cell, &Message::Woken { at });
            }
        }
    }
}
