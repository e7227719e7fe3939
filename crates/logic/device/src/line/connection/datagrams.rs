//! What differs on a line that goes by UDP, where a *connection* is only a socket with a port of its own.
//!
//! - Only its answer shows that a request has arrived, so one is in flight at a time.
//! - A write is sent once. If no answer comes it is in doubt, and no new socket proves it gone.
//! - Any timeout ends the socket, and the next takes no write until the device has answered a read.
//! - A read that a quick device hasn't answered is sent again, since writes wait behind it.

use std::time::Duration;

use qgate_types::Instant;

use super::DeviceConnection;
use crate::line::flight::Job;
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::Segment;
use crate::line::step::Step;
use crate::line::timing::ACK_POLL;

/// The first copy of a read leaves after this time, and the second after twice as long again.
const REPEAT_AFTER: Duration = ACK_POLL.saturating_mul(5);

/// When to send the first copy of a request. A slow device, or a gateway's other unit, may well be
/// at work on it, and would then spend as long again on the copy.
pub(super) fn repeat_at(job: &Job, sent_at: Instant, profile: &Profile) -> Instant {
    let is_quick = profile.speed.answers() > 1
        && profile.speed.answer_time() < REPEAT_AFTER / 2
        && profile.units.last_heard == Some(job.unit());
    if is_quick && !job.is_write() { sent_at + REPEAT_AFTER } else { Instant::NEVER }
}

impl DeviceConnection {
    /// Sends a copy of the overdue read.
    pub(super) fn repeat_read(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        // If this process was paused, the answer may have come with no event seen yet.
        self.is_readable = true;
        self.receive(step)?;
        let (now, count) = (step.now, self.flights.len());
        let Some(flight) = self.flights.iter_mut().next() else { return Ok(()) };
        assert!(count == 1 && !flight.job.is_write(), "only a lone read is ever sent twice");
        let last_at = flight.sent_at + 3 * REPEAT_AFTER;
        flight.trail.ask_at = if now < last_at { last_at } else { Instant::NEVER };
        let copy = Segment::Copy { start: flight.bytes.start, bytes: &self.output };
        Ok(step.sockets.interject(self.stream.socket, copy)?)
    }
}
