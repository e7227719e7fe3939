//! When a connection next needs attention.

use std::time::Duration;

use qgate_types::{Instant, Timing};

use super::DeviceConnection;
use super::overdue::Overdue;
use crate::line::flight::Flight;
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::Guard;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_USUAL, ACK_POLL};

/// Linux repeats a lone segment no sooner than 200 ms after sending it.
const BEFORE_RETRANSMIT: Duration = ACK_DELAY_USUAL.saturating_mul(3);

impl DeviceConnection {
    /// When the connection next needs attention, given that it has had some at `now`.
    pub(crate) fn wake_at(&self, now: Instant, profile: &Profile) -> Instant {
        let coming = [self.ready_at(profile), profile.units.retry_at(), self.second_request_at()];
        let ready_at = coming.into_iter().filter(|&at| at > now).min().unwrap_or(Instant::NEVER);
        match self.is_idle() {
            true => ready_at.min(self.tend_at),
            false => (ready_at.min(self.due_at(profile)))
                .min(self.stream.fence_due_at(self.fence_limit()))
                .min(self.ask_at())
                .min(self.recover_at(now, profile)),
        }
    }

    /// A time before which none of a steady connection's timers is due, and no request counts as met
    /// with silence. An answer usually comes sooner, which saves working those out.
    pub(crate) fn steady_until(&self, timing: &Timing) -> Instant {
        if self.is_idle() {
            return self.tend_at;
        }
        let patience = (ACK_DELAY_USUAL / 2).min(timing.cutoff() / 4);
        let due_at = |it: &Flight| {
            (it.sent_at + patience)
                .min(it.timeout_at)
                .min(it.trail.ask_at)
                .min(it.leaves_by - ACK_POLL)
        };
        self.flights
            .iter()
            .map(due_at)
            .fold(self.stream.fence_due_at(self.fence_limit()), Instant::min)
    }

    pub(crate) fn handle_time(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        let now = step.now;
        if now >= self.due_at(step.profile) {
            // If this process was paused, the answer may have come with no event seen yet.
            self.is_readable = true;
            self.receive(step)?;
            let is_timed_out = |flight: &Flight| now >= flight.timeout_at;
            if now >= self.short_reply_at || self.flights.front().is_some_and(is_timed_out) {
                self.take_input(step, true)?;
            }
            self.check_acknowledgements(step)?;
            while self.flights.front().is_some_and(is_timed_out) {
                if self.lacks_second_answer() {
                    return Err(Trouble::SingleUse);
                }
                self.time_out_oldest(step)?;
            }
        }
        self.handle_time_by_order(step)?;
        if !self.is_idle() {
            self.stream.fence_by(step.sockets, self.fence_limit(), now)?;
        } else if now >= self.tend_at {
            let gap = step.sockets.tend(self.stream.socket);
            self.tend_at = gap.map_or(Instant::NEVER, |it| now + it);
        }
        Ok(())
    }

    pub(super) fn overdue(&self) -> Option<Overdue> {
        self.overdue.filter(|overdue| overdue.end > self.stream.acknowledged)
    }

    /// When the oldest request times out, or an acknowledgement starts to matter.
    fn due_at(&self, profile: &Profile) -> Instant {
        let Some(oldest) = self.flights.front() else { return Instant::NEVER };
        let poll_at = self.acknowledgements_checked_at + ACK_POLL;
        let matters_at = |flight: &Flight| match flight.is_broadcast {
            true => poll_at,
            false if flight.bytes.end <= self.stream.acknowledged => Instant::NEVER,
            // Only its answer will come. From its deadline on, a write holds later ones back.
            false if profile.speaks_udp() => match flight.job.send_by() {
                send_by if self.acknowledgements_checked_at < send_by => send_by,
                _ => Instant::NEVER,
            },
            false => {
                let patience = match flight.arrival.was_ack_delayed {
                    true => patience(flight, profile),
                    false => patience(flight, profile).min(ACK_DELAY_USUAL),
                };
                let check_at =
                    (flight.sent_at + patience).min(flight.job.send_by() - ACK_POLL).max(poll_at);
                check_at.min(self.give_up_at(flight, profile))
            }
        };
        let first = oldest.timeout_at.min(self.short_reply_at);
        self.flights.iter().map(matters_at).fold(first, Instant::min)
    }

    /// When to reset the connection if `flight` is still unacknowledged.
    pub(super) fn give_up_at(&self, flight: &Flight, profile: &Profile) -> Instant {
        if profile.speaks_udp() {
            return Instant::NEVER;
        }
        let send_by = flight.job.send_by();
        let is_pipelined = profile.settings.max_in_flight > 1 || self.flights.len() > 1;
        let unguarded_until = match self.stream.path.guard {
            Guard::Fence => Instant::NEVER,
            // With several segments out, TCP probes for a lost tail after two round trips.
            Guard::None if is_pipelined => send_by,
            Guard::None | Guard::Loopback => send_by.max(flight.sent_at + BEFORE_RETRANSMIT),
        };
        let lost_at = self.overdue().map_or(Instant::NEVER, |it| self.lost_at(flight, it));
        flight.timeout_at.min(unguarded_until).min(lost_at)
    }
}

/// How long `flight` may go unacknowledged before the device is pinged.
pub(super) fn patience(flight: &Flight, profile: &Profile) -> Duration {
    let usual = profile.speed.ack_patience();
    // A false alarm has the followers connect, which can cost the leader a scarce connection.
    let may_hurry = usual == ACK_DELAY_USUAL && !profile.is_short_of_connections();
    if may_hurry && profile.speed.is_prompt(flight.job.is_write()) { usual / 2 } else { usual }
}
