//! Probes a station while it works out its signature, so that its silence doesn't pass for a cut.

use qgate_backlog::{PROBE_INTERVAL, UNSEEN_MAX};
use qgate_cell::Instant;
use qgate_session::Socket;

pub(super) struct Vigil {
    /// No cut can have held up a request before this.
    pub(super) seen_until: Instant,
    /// When it last looked, and how many bare segments had come if it then sent a probe.
    looked_at: Instant,
    bare_segments: Option<u32>,
}

impl Vigil {
    pub(super) fn new(now: Instant) -> Self {
        Self { seen_until: Instant::default(), looked_at: now, bare_segments: None }
    }

    pub(super) fn keep(&mut self, now: Instant, socket: &mut impl Socket) {
        if now < self.looked_at + PROBE_INTERVAL {
            return;
        }
        let (state, probed_at) = (socket.state(), std::mem::replace(&mut self.looked_at, now));
        // No request can come before the node's own flight.
        if state.bytes_acknowledged == 0 {
            return;
        }
        self.seen_until = self.seen_until.max(now - state.since_sent);
        // After a lapse, only a proof can clear the connection. A node without privileges doubts none.
        if now < self.seen_until + UNSEEN_MAX + state.round_trip_min
            && let Ok((position, probe)) = socket.locate()
        {
            let before = self.bare_segments.replace(state.bare_segments);
            let lacks_bytes = position.announced.wrapping_sub(position.expected).cast_signed() > 0;
            if before.is_some_and(|it| it != state.bare_segments) && !lacks_bytes {
                self.seen_until = self.seen_until.max(probed_at);
            }
            _ = socket.probe(probe, false);
        }
    }
}
