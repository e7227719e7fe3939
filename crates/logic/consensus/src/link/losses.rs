//! Decides whether a link keeps losing packets. It counts the seconds that had a loss and not the
//! packets, so that one burst proves nothing.

use qgate_types::{Instant, RETRY_GAP};

use crate::status::Cable;

/// A link is lossy once this many of the last 64 seconds had a loss, and stays so until none had.
/// A node that has given its leads away sends less, and so loses less.
const SECONDS_MIN: u32 = 4;

#[derive(Default)]
pub(super) struct Losses {
    packets: u64,
    /// A bit for each second, with the latest lowest.
    seconds: u64,
    is_lossy: bool,
}

impl super::Link {
    /// Takes the number of packets that it has lost so far, once a second.
    pub fn handle_losses(&mut self, now: Instant, packets: u64) {
        // What a cut has cost says nothing of the cable.
        let was_whole = self.liveness.alive_for(now) >= RETRY_GAP * 2;
        let losses = &mut self.losses;
        losses.seconds = losses.seconds << 1 | u64::from(was_whole && packets > losses.packets);
        losses.packets = losses.packets.max(packets);
        losses.is_lossy =
            losses.seconds.count_ones() >= if losses.is_lossy { 1 } else { SECONDS_MIN };
    }
}

impl Cable {
    /// What the losses on a node's links to a cell's two other nodes say of its own cable.
    pub(crate) fn behind(links: [&super::Link; 2]) -> Self {
        if links.iter().all(|link| link.losses.is_lossy) {
            Self::Bad
        } else if links.iter().any(|link| link.losses.seconds == 0 && link.liveness.is_alive()) {
            Self::Sound
        } else {
            Self::Doubtful
        }
    }
}
