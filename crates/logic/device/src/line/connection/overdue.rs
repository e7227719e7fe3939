//! What a connection does when an acknowledgement fails to come.
//!
//! A missing acknowledgement has three causes: the device delays it, the request was lost, or it
//! lies in a stalled link. A reset would lose the answer in the first case, and the knowledge that
//! the write came late in the third. So the line keeps the connection, and pings the device. While
//! no ping is answered, the path is stalled. Once one is, the device is asked again what it
//! has received, and a request that is still missing was lost.

use std::time::Duration;

use qgate_types::Instant;

use super::DeviceConnection;
use super::timers::patience;
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::Sockets;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_MAX, ACK_DELAY_USUAL, ACK_POLL};

/// How long a near controller's ping has to be answered before the path counts as stalled.
const PING_GRACE: Duration = ACK_POLL.saturating_mul(4);

/// The same, before it shows that a quick device's write is late. Nothing else follows from that.
const QUICK_PING_GRACE: Duration = ACK_POLL.saturating_mul(2);

/// A request has gone unacknowledged for longer than its device usually needs.
#[derive(Clone, Copy)]
pub(super) struct Overdue {
    /// Its end in the stream.
    pub(super) end: u64,
    /// When the latest ping was asked for, and whether it has been answered.
    pinged_at: Instant,
    is_answered: bool,
    /// When that ping was first seen to be on its way.
    unanswered_since: Option<Instant>,
    /// The path counts as stalled only from then on.
    patient_until: Instant,
    /// Since when pings have been answered.
    clear_since: Option<Instant>,
    /// By when the device will have said again what it has received, if it has been asked.
    told_by: Instant,
}

impl DeviceConnection {
    /// Whether a ping would show why an acknowledgement is missing.
    pub(crate) fn wants_ping(&self) -> bool {
        self.overdue().is_some_and(|overdue| !overdue.is_answered)
    }

    /// Whether a ping that followed the overdue request has been answered.
    pub(super) fn is_path_clear(&self) -> bool {
        self.overdue().is_some_and(|overdue| overdue.clear_since.is_some())
    }

    pub(crate) fn handle_ping_answered(&mut self, now: Instant, sockets: &mut dyn Sockets) {
        let was_stalled =
            self.unacknowledged().any(|it| it.job.is_write() && it.arrival.stalled_at.is_some());
        if let Some(overdue) = &mut self.overdue {
            // It may be the acknowledgement that was lost, and the fence stops TCP from finding out.
            if was_stalled
                && overdue.clear_since.is_none()
                && sockets.ask_for_acknowledgement(self.stream.socket)
            {
                overdue.told_by = sockets.now() + PING_GRACE.max(2 * self.round_trip);
            }
            overdue.is_answered = true;
            overdue.clear_since.get_or_insert(now);
        }
    }

    /// Notes that the ping has no answer as of `seen_at`, which is later than the turn's `now`.
    pub(crate) fn handle_ping_unanswered(&mut self, now: Instant, seen_at: Instant) {
        let acknowledged = self.stream.acknowledged;
        let Some(overdue) = self.overdue.as_mut().filter(|it| !it.is_answered) else { return };
        let since = *overdue.unanswered_since.get_or_insert(seen_at);
        // Only a flight that this turn has looked at is known to be missing.
        if now >= since + QUICK_PING_GRACE && self.acknowledgements_checked_at == now {
            let missing = self.flights.iter_mut().filter(|it| it.bytes.end > acknowledged);
            missing
                .filter(|it| it.arrival.is_watched)
                .for_each(|flight| flight.arrival.missing_at = now);
        }
    }

    /// Whether the path passes nothing. That is too little to reset on, but enough to let another
    /// node try.
    pub(crate) fn is_stalled(&self) -> bool {
        let has_had_time = |it: Overdue| {
            let grace = PING_GRACE.max(2 * self.round_trip);
            self.acknowledgements_checked_at >= it.pinged_at.max(it.patient_until) + grace
        };
        self.wants_ping() && self.overdue.is_some_and(has_had_time)
    }

    pub(super) fn check_acknowledgements(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        let now = step.now;
        self.stream.refresh_acknowledged(step.sockets);
        self.date_arrivals(step.sockets);
        let checked_before = std::mem::replace(&mut self.acknowledgements_checked_at, now);
        let is_lost = |flight: &Flight| {
            let has_expired = now >= flight.job.send_by();
            now >= self.give_up_at(flight, step.profile)
                || has_expired && flight.bytes.end > self.stream.departed(step.sockets)
        };
        if self.unacknowledged().any(is_lost) {
            let departed = self.stream.departed(step.sockets);
            let oldest = self.unacknowledged().next();
            return Err(
                match oldest
                    .is_some_and(|it| it.arrival.has_missed_fence && it.bytes.start >= departed)
                {
                    true => Trouble::MissedFence,
                    false => Trouble::Unacknowledged,
                },
            );
        }

        for flight in self.unacknowledged() {
            if let Job::Write(permit, send_by) = &flight.job
                && checked_before < *send_by
                && *send_by <= now
            {
                step.device.hold_for(step.output, permit);
            }
        }
        if !step.profile.speaks_udp() {
            self.watch_path(now, step.profile);
        }

        let acknowledged = self.stream.acknowledged;
        // An acknowledgement is all that a broadcast will get.
        let is_done = |flight: &Flight| flight.is_broadcast && flight.bytes.end <= acknowledged;
        while let Some(done) = self.flights.iter().position(is_done) {
            let arrived_at = checked_before - ACK_DELAY_USUAL;
            self.pause_after_broadcast(&self.flights[done], arrived_at, step.profile);
            self.abandon(step, done);
        }
        Ok(())
    }

    /// From when `flight` counts as lost, given that it has stayed unacknowledged on a path that works.
    #[cold]
    pub(super) fn lost_at(&self, flight: &Flight, overdue: Overdue) -> Instant {
        let Some(answered_at) = overdue.clear_since else { return Instant::NEVER };
        let (send_by, repeats) = (flight.job.send_by(), self.stream.path.retransmit_after);
        // A device that delays acknowledgements still acknowledges a repeated segment at once.
        let was_repeated = repeats.is_some_and(|after| flight.sent_at + 3 * after < send_by);
        let acknowledged_by = (flight.sent_at + ACK_DELAY_MAX).max(answered_at + ACK_DELAY_USUAL);
        overdue.told_by.max(match flight.job.is_write() {
            true if was_repeated && flight.arrival.stalled_at.is_some() => send_by.max(answered_at),
            true => send_by.max(acknowledged_by),
            false => acknowledged_by,
        })
    }

    /// Asks for pings while a request is overdue, and marks the requests that are still missing.
    fn watch_path(&mut self, now: Instant, profile: &Profile) {
        // A write that left near its cutoff would be late long before the usual ping.
        let is_quick =
            profile.speed.acknowledges_writes_at_once() && !profile.is_short_of_connections();
        for flight in self.flights.iter_mut().filter(|it| is_quick && !it.is_broadcast) {
            flight.arrival.is_watched |=
                now >= (flight.sent_at + ACK_POLL).max(flight.job.send_by() - ACK_POLL);
        }
        let is_any_watched = self.unacknowledged().any(|it| it.arrival.is_watched);
        let oldest = self.unacknowledged().next().map(|flight| Overdue {
            end: flight.bytes.end,
            pinged_at: now,
            is_answered: false,
            unanswered_since: None,
            patient_until: flight.sent_at + patience(flight, profile),
            clear_since: None,
            told_by: Instant::default(),
        });
        self.overdue =
            self.overdue().or(oldest.filter(|it| is_any_watched || now >= it.patient_until));
        let is_stalled = self.is_stalled();
        match &mut self.overdue {
            Some(overdue) if is_stalled => overdue.clear_since = None,
            // The path may stall at any time.
            Some(overdue) if overdue.is_answered && now >= overdue.pinged_at + ACK_DELAY_USUAL => {
                (overdue.pinged_at, overdue.is_answered) = (now, false);
                overdue.unanswered_since = None;
            }
            _ => {}
        }
        // A stall that was put down to a quick device would hide a longer one.
        let clear_since = self.overdue.and_then(|it| it.clear_since);
        let is_the_devices = profile.speed.ack_patience() > ACK_DELAY_USUAL
            || clear_since.is_some_and(|since| now >= since + ACK_POLL);
        for flight in self.flights.iter_mut().filter(|it| it.bytes.end > self.stream.acknowledged) {
            flight.arrival.was_ack_delayed |=
                is_the_devices && now >= flight.sent_at + ACK_DELAY_USUAL;
            flight.arrival.stalled_at = is_stalled.then_some(now).or(flight.arrival.stalled_at);
            if is_stalled {
                flight.arrival.missing_at = now;
            }
        }
    }
}
