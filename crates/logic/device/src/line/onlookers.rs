//! The second connection, for polls that would feed a watchdog in a silent station's place.
//!
//! It takes turns with the connection for writes, so the device gets the same requests in the same
//! order as it would on one. Only `max_connections` allows it, since a device may close another
//! connection to make room. If the device won't serve it after all, the polls stay on the first.

use qgate_types::Instant;

use crate::line::channel::{Channel, ChannelMode};
use crate::line::pollers;
use crate::line::profile::Profile;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_USUAL, RETEST_AFTER};
use crate::request::Accepts;

/// How often the pause after a failure may grow fourfold, which makes it about an hour.
pub(super) const FAILURES_MAX: u32 = 6;
const SERVE: ChannelMode = ChannelMode::Serve(Accepts::Onlookers(SocketId::ONLOOKERS.0), None);

pub(crate) struct Onlookers {
    pub(crate) channel: Channel,
    /// When the present connection was asked for.
    since: Option<Instant>,
    /// How many connections in a row the device has not served for long.
    failures: u32,
    retry_at: Instant,
}

impl Onlookers {
    pub(crate) fn new() -> Self {
        let channel = Channel::new(SocketId::ONLOOKERS);
        Self { channel, since: None, failures: 0, retry_at: Instant::default() }
    }

    /// Whether it has the connection, or may have it soon enough for a poll to wait.
    pub(crate) fn take_polls(&self, step: &Step<'_>) -> bool {
        let now = step.now;
        let is_at_hand = match self.since {
            Some(since) => self.is_proven() || now < since + ACK_DELAY_USUAL,
            None => now >= self.retry_at,
        };
        is_at_hand && !step.profile.keeps_polls_with_writes() && is_allowed(step)
    }

    /// The polls that writes must take turns with. A probe that may never be read holds up nothing.
    pub(crate) fn in_flight(&self) -> usize {
        if self.is_proven() { self.channel.in_flight() } else { 0 }
    }

    pub(crate) fn has_slot(&self) -> bool {
        self.since.is_some()
    }

    pub(crate) fn drive(
        &mut self,
        step: &mut Step<'_>,
        (is_wanted, free_slots): (bool, usize),
        writes: &Channel,
    ) {
        let now = step.now;
        // The device may close the first connection for it, so that must have nothing to lose.
        if self.since.is_none()
            && is_wanted
            && free_slots > 0
            && writes.idle_since() != Instant::NEVER
            && step.queue().has_onlooker()
            && self.take_polls(step)
        {
            self.since = Some(now);
        }
        let Some(since) = self.since else { return };
        let has_served = self.is_proven() && now >= since + RETEST_AFTER;
        // It must not take or keep a slot that the connection for writes needs.
        let is_in_the_way = match &writes.connection {
            Some(first) => first.is_unserved() || first.opened_at > since && !self.is_proven(),
            None => !self.is_proven(),
        };
        let mode = if is_wanted && is_allowed(step) && step.cell.leads {
            SERVE
        } else {
            ChannelMode::Rest
        };
        step.profile.in_flight_elsewhere = writes.in_flight();
        let has_failed = std::mem::take(&mut step.profile.has_evicted)
            || is_in_the_way
            || now >= self.proof_due_at(step.profile)
            || !self.channel.drive_once(step, mode);
        if has_failed {
            // Until then the polls go with the writes, and show whether that connection has broken too.
            self.failures = if has_served { 0 } else { self.failures };
            // A device that has only turned slow needs it again as soon as it is quick.
            if is_allowed(step) {
                self.retry_at = now + RETEST_AFTER * 4_u32.pow(self.failures);
            }
            self.failures = (self.failures + u32::from(mode == SERVE)).min(FAILURES_MAX);
            self.since = None;
            self.channel.close(step);
        }
    }

    pub(crate) fn wake_at(&self, now: Instant, profile: &Profile) -> Instant {
        let Some(since) = self.since else { return Instant::NEVER };
        let own = [since + ACK_DELAY_USUAL, self.proof_due_at(profile)].into_iter();
        own.filter(|&at| at > now).fold(self.channel.wake_at(now, profile, SERVE), Instant::min)
    }

    fn is_proven(&self) -> bool {
        self.channel.connection.as_ref().is_some_and(|it| it.answers > 0)
    }

    /// It is given up before its probe times out, which would count against the device.
    fn proof_due_at(&self, profile: &Profile) -> Instant {
        let patience = profile.settings.timeout * 3 / 4;
        self.since.filter(|_| !self.is_proven()).map_or(Instant::NEVER, |since| since + patience)
    }
}

/// A slow controller's polls have connections of their own already.
fn is_allowed(step: &Step<'_>) -> bool {
    let settings = step.settings();
    settings.max_connections.is_some_and(|limit| limit > 1)
        && step.profile.takes_further_connections()
        && step.profile.can_vet_connections()
        && pollers::limit(step) == 0
}
