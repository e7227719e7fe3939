//! The further connections that carry a slow controller's polls.
//!
//! A controller that serves one request on each connection in each scan gets through as many polls
//! as it has connections, and a write never waits out a screen's poll. A writer's own stay with its writes.
//! A fast controller gains nothing, so it keeps its other slots free for a successor.

use std::time::Duration;

use qgate_config::Controller;
use qgate_types::Instant;

use crate::line::channel::{Channel, ChannelMode};
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::line::timing::{HANDSHAKE_WAIT, RETEST_AFTER};
use crate::request::Accepts;

/// A connection that has had no poll for this long is closed.
const IDLE_MAX: Duration = RETEST_AFTER.saturating_mul(30);
/// A connection that can't be had for this long is given up. It's soon, because polls wait for it.
const DIAL_TIME_MAX: Duration = HANDSHAKE_WAIT;

#[derive(Default)]
pub(crate) struct Pollers {
    pub(crate) pollers: Vec<Poller>,
    /// No connection is added before this, because the last one failed.
    grow_at: Instant,
    /// How many connections the line had left after that, and how often that has happened since.
    served_at_failure: usize,
    failures: u32,
}

pub(crate) struct Poller {
    pub(crate) channel: Channel,
    mode: ChannelMode,
    /// When it last had a poll, or was first ready for one. The line's own reads don't count.
    polled_at: Instant,
}

impl Pollers {
    /// Whether polls have, or are about to get, connections of their own. They wait for none to settle.
    pub(crate) fn take_polls(&self, step: &Step<'_>) -> bool {
        let (now, settle) = (step.now, step.settings().settle);
        let has_settled = |it: &Poller| {
            it.mode != ChannelMode::Rest
                && it.channel.connection.as_ref().is_some_and(|it| now >= it.opened_at + settle)
        };
        limit(step) > 0
            && !step.profile.keeps_polls_with_writes()
            && match settle.is_zero() {
                true => self.serving() > 0 || now >= self.grow_at,
                false => self.pollers.iter().any(has_settled),
            }
    }

    /// Drives the connections, adds one while polls wait for want of it, and drops idle ones.
    pub(crate) fn drive(
        &mut self,
        step: &mut Step<'_>,
        (is_wanted, free_slots): (bool, usize),
        writes: &Channel,
    ) {
        let slots_max = self.slots() + free_slots;
        let limit = if is_wanted { limit(step) } else { 0 };
        for place in 0..self.pollers.len() {
            self.drive_one(step, place, place < limit);
        }
        if std::mem::take(&mut step.profile.has_evicted)
            && let Some(newest) = self.pollers.iter().rposition(|it| it.mode != ChannelMode::Rest)
        {
            self.give_up(step, newest);
        }
        if self.serving() < limit
            && self.slots() < slots_max
            && self.would_use_another(step, writes)
        {
            let place = self.pollers.iter().position(|it| it.mode == ChannelMode::Rest);
            let place = place.unwrap_or_else(|| {
                let channel = Channel::new(SocketId(SocketId::POLLS.0 + self.pollers.len()));
                self.pollers.push(Poller {
                    channel,
                    mode: ChannelMode::Rest,
                    polled_at: Instant::default(),
                });
                self.pollers.len() - 1
            });
            self.pollers[place].mode =
                ChannelMode::Serve(Accepts::Readers(SocketId::POLLS.0 + place), None);
            self.pollers[place].polled_at = step.now + step.settings().settle;
            self.drive_one(step, place, true);
        }
    }

    pub(crate) fn wake_at(&self, now: Instant, profile: &Profile) -> Instant {
        let due_at = |poller: &Poller| {
            let idle_at = Some(poller.idle_at(profile)).filter(|&at| at > now);
            poller.channel.wake_at(now, profile, poller.mode).min(idle_at.unwrap_or(Instant::NEVER))
        };
        self.pollers.iter().map(due_at).min().unwrap_or(Instant::NEVER)
    }

    /// How many connections they have or are making, with those that are finishing their polls.
    pub(crate) fn slots(&self) -> usize {
        let has_slot =
            |it: &&Poller| it.mode != ChannelMode::Rest || it.channel.connection.is_some();
        self.pollers.iter().filter(has_slot).count()
    }

    fn serving(&self) -> usize {
        self.pollers.iter().filter(|poller| poller.mode != ChannelMode::Rest).count()
    }

    fn would_use_another(&self, step: &Step<'_>, writes: &Channel) -> bool {
        let mut serving = self.pollers.iter().filter(|poller| poller.mode != ChannelMode::Rest);
        step.now >= self.grow_at
            && !step.profile.keeps_polls_with_writes()
            && serving.all(|it| has_poll(&it.channel))
            && (step.queue().has_reader_s_poll()
                || !step.settings().settle.is_zero() && has_poll(writes))
    }

    fn drive_one(&mut self, step: &mut Step<'_>, place: usize, is_allowed: bool) {
        let (now, poller) = (step.now, &mut self.pollers[place]);
        if has_poll(&poller.channel) {
            poller.polled_at = now;
        }
        if !is_allowed {
            poller.mode = ChannelMode::Rest;
        }
        poller.channel.drive(step, poller.mode);
        if poller.mode != ChannelMode::Rest && now >= poller.idle_at(step.profile) {
            poller.mode = ChannelMode::Rest;
            poller.channel.drive(step, poller.mode);
        }
        let is_unserved = poller.channel.connection.as_ref().is_some_and(|it| it.is_unserved());
        let failing_for = poller.channel.dialer.failing_since.map(|since| now.since(since));
        let has_failed = poller.channel.was_turned_away() || failing_for > Some(DIAL_TIME_MAX);
        if poller.mode != ChannelMode::Rest && (is_unserved || has_failed) {
            self.give_up(step, place);
        }
    }

    /// Drops a connection that is more than the device takes.
    fn give_up(&mut self, step: &mut Step<'_>, place: usize) {
        self.pollers[place].mode = ChannelMode::Rest;
        self.pollers[place].channel.close(step);
        let (now, served) = (step.now, self.serving() + 1);
        // A former leader may hold some for a while, so only a limit that stays is reported.
        let is_repeat = served == self.served_at_failure && now < self.grow_at + IDLE_MAX;
        self.failures = if is_repeat { self.failures + 1 } else { 0 };
        self.served_at_failure = served;
        self.grow_at = now + RETEST_AFTER * (1 << self.failures.min(6));
        if is_repeat {
            step.note(Trouble::TooFewConnections { served });
        }
    }
}

impl Poller {
    fn idle_at(&self, profile: &Profile) -> Instant {
        let idle_close = Some(profile.settings.idle_close).filter(|span| !span.is_zero());
        if self.channel.idle_since() == Instant::NEVER {
            return Instant::NEVER;
        }
        self.polled_at + idle_close.unwrap_or(IDLE_MAX)
    }
}

pub(super) fn has_poll(channel: &Channel) -> bool {
    let mut flights = channel.connection.iter().flat_map(|it| it.flights());
    flights.any(|it| !it.job.is_probe() && !it.job.is_write())
}

/// How many connections polls may have to themselves.
pub(crate) fn limit(step: &Step<'_>) -> usize {
    let further = step.settings().max_connections.unwrap_or(1) - 1;
    let could_help = further > 0
        && step.profile.speed.is_slow()
        && step.profile.takes_further_connections()
        && step.cell.leads;
    if could_help { further.min(SocketId::COUNT_MAX - SocketId::POLLS.0) } else { 0 }
}

/// Whether a controller's settings leave room for further connections.
///
/// On a serial line, or with a pause between requests, more would only queue ahead of a write.
/// Without ids, a late reply might come on any of them.
pub fn allows_further_connections(settings: &Controller) -> bool {
    settings.has_ids() && settings.gap.is_zero()
}
