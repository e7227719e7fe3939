//! Probes a station while it works out its signature, so that its silence doesn't pass for a cut.

use qgate_cell::Instant;
use qgate_station::backlog::Window;
use qgate_station::{Freshness, Socket, TICK_MAX};

#[derive(Default)]
pub(super) struct Vigil {
    /// It begins with the node's own flight, since no request can come before that.
    freshness: Option<Freshness>,
    look_at: Instant,
}

impl Vigil {
    /// No cut can have held up a request before this.
    pub(super) fn seen_until(&self) -> Instant {
        self.freshness.as_ref().map(|it| it.proof().clear_at()).unwrap_or_default()
    }

    pub(super) fn keep(&mut self, now: Instant, accepted_at: Instant, socket: &mut impl Socket) {
        if now < self.look_at {
            return;
        }
        let state = socket.state();
        let sent = state.bytes_acknowledged + socket.unacknowledged();
        if sent > 0 {
            // The kernel dates the flight by its last repeat.
            let sent_from =
                if state.repeats == 0 { now - state.since_sent - TICK_MAX } else { accepted_at };
            let begin = || Freshness::new(sent_from, &state);
            let freshness = self.freshness.get_or_insert_with(begin);
            let next = freshness.prove(now, (socket, &state), (sent, Window::default()), || true);
            self.look_at = next.unwrap_or(Instant::NEVER);
        }
    }
}
