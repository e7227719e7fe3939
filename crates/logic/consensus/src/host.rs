//! What all the cells of one engine share.

use std::time::Duration;

use qgate_chain::{Hash, Origin, level};
use qgate_types::{Instant, Now, PeerId, Timing};

use crate::disk::Disk;
use crate::journal::Journal;
use crate::link::Link;
use crate::priority::Priority;
use crate::stalls::Stalls;
use crate::status::Fitness;
use crate::wire::{self, LinkMessage};

/// Who this process is.
#[derive(Clone)]
pub struct Identity {
    /// The node's name.
    pub name: String,
    /// Drawn at random for each engine.
    pub incarnation: u64,
    /// A random number that the store keeps for exactly as long as the boot memo vouches for the
    /// disk. Under a new number, every cell recovers.
    pub boot: u64,
    /// Drawn at random for each engine, and never shown. The seeds of its terms follow from it.
    pub secret: [u8; 32],
}

/// The journal comes last so that cells can take `&mut Host` whatever its type.
pub struct Host<J: ?Sized = dyn Journal> {
    /// The time of the latest input.
    pub now: Now,
    /// Who this process is.
    pub identity: Identity,
    /// The plant's times.
    pub timing: Timing,
    /// How long two nodes wait for the third before they go on by themselves, if they ever do.
    pub restart_with_two_after: Option<Duration>,
    /// The level that the data folder is marked with.
    pub confirmed_level: u16,
    /// By [`PeerId`].
    pub links: Vec<Link>,
    /// The journal's batches.
    pub disk: Disk,
    /// This process's own.
    pub stalls: Stalls,
    /// The node is stopping.
    pub is_leaving: bool,
    /// When the cell that is being visited wants to be advanced again.
    pub alarm: Instant,
    draws: u64,
    /// Where all changes go.
    pub journal: J,
}

impl<J> Host<J> {
    /// A host without links.
    pub fn new(now: Now, identity: Identity, timing: Timing, journal: J) -> Self {
        Self {
            now,
            identity,
            timing,
            restart_with_two_after: None,
            confirmed_level: level::OLDEST,
            links: Vec::new(),
            disk: Disk::default(),
            stalls: Stalls::default(),
            is_leaving: false,
            alarm: Instant::NEVER,
            draws: 0,
            journal,
        }
    }
}

impl<J: ?Sized> Host<J> {
    /// The time on the clock of deadlines.
    pub fn instant(&self) -> Instant {
        self.now.instant
    }

    /// The first link to the node with this name, added if there is none.
    pub fn peer(&mut self, name: &str) -> PeerId {
        let known = self.links.iter().position(|link| link.name == name);
        known.map_or_else(|| self.add_link(name), PeerId)
    }

    /// Adds a link to the node with this name, even if there is one.
    pub fn add_link(&mut self, name: &str) -> PeerId {
        self.links.push(Link::new(name, self.identity.incarnation));
        PeerId(self.links.len() - 1)
    }

    /// The link with this number.
    pub fn link(&self, peer: PeerId) -> &Link {
        &self.links[peer.0]
    }

    /// The same, for a change.
    pub fn link_mut(&mut self, peer: PeerId) -> &mut Link {
        &mut self.links[peer.0]
    }

    /// The id of this process's record with this sequence.
    pub fn origin(&self, sequence: u64) -> Origin {
        Origin { incarnation: self.identity.incarnation, sequence }
    }

    /// Says whether `at` has come. If not, the cell is advanced again when it does.
    pub fn has_come(&mut self, at: Instant) -> bool {
        let pending = at > self.instant();
        if pending {
            self.advance_at(at);
        }
        !pending
    }

    /// Has the cell advanced again at `at`, or in the next turn if that is past.
    pub fn advance_at(&mut self, at: Instant) {
        self.alarm = self.alarm.min(at);
    }

    /// Has the cell advanced again in the next turn.
    pub fn advance_soon(&mut self) {
        self.advance_at(self.instant());
    }

    /// Counts a stall of this process that has just ended, and tells the peers.
    pub fn handle_stall(&mut self) {
        self.stalls.add(self.instant());
        for link in self.links.iter_mut().filter(|it| it.liveness.hears()) {
            wire::put_link_message(link.outbox(Priority::Lazy), &LinkMessage::Stalled);
        }
    }

    /// How fit this node is to lead any cell.
    pub fn fitness(&self) -> Fitness {
        if self.disk.is_slow(self.instant()) {
            Fitness::SlowDisk
        } else if self.is_leaving {
            Fitness::Leaving
        } else if self.disk.is_sluggish(self.instant()) {
            Fitness::Sluggish
        } else {
            Fitness::Fit
        }
    }

    /// A number as random as the incarnation that it derives from.
    pub(crate) fn draw(&mut self) -> u64 {
        self.draws += 1;
        let seed = [self.identity.incarnation, self.draws].map(u64::to_be_bytes);
        Hash::ZERO.link(seed.as_flattened()).tag()
    }
}
