//! Sends the stations to a host that has the address again: a released controller, or one that a
//! blocked link had hidden.
//!
//! A station keeps a node's hardware address for a minute or longer, and such a host announces
//! nothing. So a node that has given the address up announces it in its place.

use std::time::{Duration, Instant};

use crate::arp::{Mac, Outbox};

const ANNOUNCEMENTS: u32 = 2;
const ANNOUNCEMENT_GAP: Duration = Duration::from_secs(1);

pub(crate) struct HandBack {
    host: Mac,
    epoch: Option<u64>,
    announcements_left: u32,
    announce_at: Instant,
}

impl HandBack {
    /// No node holds an address in this epoch. It tells the other nodes to give the address up too.
    pub(crate) const EPOCH: u64 = 0;

    pub(crate) fn released(now: Instant, controller: Mac) -> Self {
        Self { host: controller, epoch: None, announcements_left: ANNOUNCEMENTS, announce_at: now }
    }

    pub(crate) fn wrongly_taken(now: Instant, host: Mac) -> Self {
        Self { epoch: Some(Self::EPOCH), ..Self::released(now, host) }
    }

    pub(crate) fn speak(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.wake_at().is_some_and(|at| now >= at) {
            outbox.announce_for(self.host, self.epoch);
            self.announcements_left -= 1;
            self.announce_at = now + ANNOUNCEMENT_GAP;
        }
    }

    pub(crate) fn wake_at(&self) -> Option<Instant> {
        (self.announcements_left > 0).then_some(self.announce_at)
    }
}
