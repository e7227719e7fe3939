//! What all the cells of one engine share.

use std::time::Duration;

use qgate_chain::{Hash, Origin};

use crate::config::{CellNumber, PeerId};
use crate::disk::Disk;
use crate::fifo::Fifo;
use crate::journal::Journal;
use crate::link::Link;
use crate::request::Event;
use crate::status::Fitness;
use crate::time::{Instant, Now};
use crate::timing::Timing;

/// Who this process is.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The node's name.
    pub name: String,
    /// Drawn at random for each engine.
    pub incarnation: u64,
    /// A random number that the store keeps for exactly as long as the boot memo vouches for the
    /// disk. Under a new number, every cell recovers.
    pub boot: u64,
}

/// How soon something must be flushed or sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// Nothing waits for it, so it goes along with whatever is next.
    Lazy,
    Urgent,
}

/// The journal comes last so that cells can take `&mut Host` whatever its type.
pub(crate) struct Host<J: ?Sized = dyn Journal> {
    pub(crate) now: Now,
    pub(crate) identity: Identity,
    pub(crate) timing: Timing,
    pub(crate) links: Vec<Link>,
    pub(crate) disk: Disk,
    pub(crate) events: Fifo<Event>,
    /// The cells that have replied to a write since the node last said that replies were sent.
    pub(crate) replied: Vec<CellNumber>,
    pub(crate) is_leaving: bool,
    /// When the cell that is being visited wants to be advanced again.
    pub(crate) alarm: Instant,
    draws: u64,
    turns: u64,
    pub(crate) journal: J,
}

impl<J> Host<J> {
    pub(crate) fn new(now: Now, identity: Identity, timing: Timing, journal: J) -> Self {
        Self {
            now,
            identity,
            timing,
            links: Vec::new(),
            disk: Disk::default(),
            events: Fifo::default(),
            replied: Vec::new(),
            is_leaving: false,
            alarm: Instant::NEVER,
            draws: 0,
            turns: 0,
            journal,
        }
    }
}

impl Host {
    pub(crate) fn instant(&self) -> Instant {
        self.now.instant
    }

    /// The first link to the node with this name, added if there is none.
    pub(crate) fn peer(&mut self, name: &str) -> PeerId {
        let known = self.links.iter().position(|link| link.name == name);
        known.map_or_else(|| self.add_link(name), PeerId)
    }

    pub(crate) fn add_link(&mut self, name: &str) -> PeerId {
        self.links.push(Link::new(name, self.identity.incarnation));
        PeerId(self.links.len() - 1)
    }

    pub(crate) fn link(&self, peer: PeerId) -> &Link {
        &self.links[peer.0]
    }

    pub(crate) fn link_mut(&mut self, peer: PeerId) -> &mut Link {
        &mut self.links[peer.0]
    }

    pub(crate) fn origin(&self, sequence: u64) -> Origin {
        Origin { incarnation: self.identity.incarnation, sequence }
    }

    /// Says whether `at` has come. If not, the cell is advanced again when it does.
    pub(crate) fn has_come(&mut self, at: Instant) -> bool {
        let pending = at > self.instant();
        if pending {
            self.advance_at(at);
        }
        !pending
    }

    /// Has the cell advanced again at `at`, or in the next turn if that is past.
    pub(crate) fn advance_at(&mut self, at: Instant) {
        self.alarm = self.alarm.min(at);
    }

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

    pub(crate) fn fitness(&self) -> Fitness {
        if self.disk.is_slow(self.instant()) {
            Fitness::SlowDisk
        } else if self.is_leaving {
            Fitness::Leaving
        } else {
            Fitness::Fit
        }
    }

    /// Numbers this process's requests in the order of their coming.
    pub(crate) fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }

    /// A number as random as the incarnation that it derives from.
    pub(crate) fn draw(&mut self) -> u64 {
        self.draws += 1;
        let seed = [self.identity.incarnation, self.draws].map(u64::to_be_bytes);
        Hash::ZERO.link(seed.as_flattened()).tag()
    }
}
