//! What all the cells of one engine share.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use qgate_consensus::{CellNumber, Fifo, Instant, Journal, PeerId};

use crate::request::Event;

/// The time, the links and the disk, with what only the gates share.
pub(crate) struct Host<J: ?Sized = dyn Journal> {
    pub(crate) events: Fifo<Event>,
    /// The cells that have replied to a write since the node last said that replies were sent.
    pub(crate) replied: Vec<CellNumber>,
    /// For encoding outcomes, which then needs no allocation.
    pub(crate) buffers: [Vec<u8>; 2],
    turns: u64,
    pub(crate) base: qgate_consensus::Host<J>,
}

impl<J> Host<J> {
    pub(crate) fn new(base: qgate_consensus::Host<J>) -> Self {
        Self {
            events: Fifo::default(),
            replied: Vec::new(),
            buffers: Default::default(),
            turns: 0,
            base,
        }
    }
}

impl Host {
    /// Says whether `peer`'s process is silent although its machine has answered a probe that was
    /// sent at `since` or later. If a probe might yet show that, one is asked for.
    pub(crate) fn has_stopped(&mut self, peer: PeerId, since: Instant) -> bool {
        if !self.has_come(since) || self.link(peer).liveness.hears() {
            return false;
        }
        let (now, probes) = (self.instant(), self.link(peer).probes);
        if probes.answered_at >= since {
            return true;
        }
        // The gaps grow, since a machine that doesn't answer at once is probably cut off.
        let gap = Duration::max(self.timing.beat() / 2, now.since(since) / 4);
        if self.has_come(probes.asked_at + gap) {
            self.link_mut(peer).probes.asked_at = now;
            self.events.push_back(Event::ProbePeer(peer));
            self.advance_at(now + gap);
        }
        false
    }

    /// Numbers this process's requests in the order of their coming.
    pub(crate) fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }
}

impl<J: ?Sized> Deref for Host<J> {
    type Target = qgate_consensus::Host<J>;

    fn deref(&self) -> &Self::Target {
        &self.base
    }
}

impl<J: ?Sized> DerefMut for Host<J> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.base
    }
}
