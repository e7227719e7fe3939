//! Sends the stations to a controller that is on their network again.
//!
//! A station keeps a node's hardware address for a minute or longer, and a controller whose cable
//! is moved announces nothing. So a node that has given the address up announces it in its place.

use std::time::{Duration, Instant};

use crate::arp::{Mac, Outbox};

const ANNOUNCEMENTS: u32 = 2;
const ANNOUNCEMENT_GAP: Duration = Duration::from_secs(1);

pub(crate) struct HandBack {
    controller: Mac,
    announcements_left: u32,
    announce_at: Instant,
}

impl HandBack {
    pub(crate) fn new(now: Instant, controller: Mac) -> Self {
        Self { controller, announcements_left: ANNOUNCEMENTS, announce_at: now }
    }

    pub(crate) fn speak(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.wake_at().is_some_and(|at| now >= at) {
            outbox.announce_for(self.controller);
            self.announcements_left -= 1;
            self.announce_at = now + ANNOUNCEMENT_GAP;
        }
    }

    pub(crate) fn wake_at(&self) -> Option<Instant> {
        (self.announcements_left > 0).then_some(self.announce_at)
    }
}
