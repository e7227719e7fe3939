//! Which connections should exist, and whether the controller is in reach. A steady line skips this.

use qgate_chain::{PutOff, Summary};
use qgate_config::Controller;
use qgate_types::{Instant, WriteSource};

use super::Connections;
use super::channel::ChannelMode;
use super::codec::Codec;
use super::connection::DeviceConnection;
use super::destination::Aim;
use super::dialer::Goal;
use super::health::Trouble;
use super::profile::Profile;
use super::readers::Readers;
use super::sockets::SocketId;
use super::step::Step;
use super::timing::{REACTION_MAX, UNREACHABLE_AFTER};
use crate::barriers::Barrier;
use crate::border::LineEvent;
use crate::request::Accepts;

impl Connections {
    /// Looks at every connection that exists or should exist.
    #[inline(never)]
    pub(super) fn review(&mut self, step: &mut Step<'_>) -> Instant {
        step.profile.is_steady = false;
        // The present connection finishes its requests first.
        if std::mem::replace(&mut self.source, step.cell.source) != step.cell.source {
            self.writes.handle_source(self.source);
        }
        step.device.queue.ways.differ_by_address = self.source != WriteSource::Own;
        self.set_wanted(step, step.cell.is_wanted);
        let mode = loop {
            self.watch_for_takeover(step);
            let mode = self.mode(step);
            let aside = self.onlookers.in_flight();
            let is_held = self.holds_writes();
            step.profile.in_flight_elsewhere = if is_held { usize::MAX } else { aside };
            self.writes.drive(step, mode);
            let asked = (step.profile.probe.turn(), step.profile.must_reconnect);
            let is_serving = mode != ChannelMode::Rest
                && self.writes.has_been_accepted()
                && self.new_settings.is_none();
            let free_slots = self.free_slots(step);
            self.onlookers.drive(step, (is_serving, free_slots), &self.writes);
            step.profile.in_flight_elsewhere = 0;
            let had_first = self.writes.connection.is_some();
            self.readers.drive(step, (is_serving, step.cell.source), &mut self.writes);
            self.polls.drive(step, (is_serving, self.free_slots(step)), &self.writes);
            // Each part may have learnt something that changes another's work.
            let is_settled = !self.finish_hanging_up(step)
                && asked == (step.profile.probe.turn(), step.profile.must_reconnect)
                && is_held == self.holds_writes()
                && had_first == self.writes.connection.is_some()
                && free_slots >= self.free_slots(step)
                && aside <= self.onlookers.in_flight();
            if !self.apply_settings(step) && is_settled && self.mode(step) == mode {
                break mode;
            }
        };
        self.writes.finish_giving(step);
        for (news, unit, function) in step.profile.slow_commands.news.drain(..) {
            step.output.line.push(LineEvent::PutOff(news, unit, function));
        }
        let ping_at = self.drive_ping(step);
        self.report_reach(step);
        let is_working = self.is_in_order(step);
        step.device.work.set_running(step.cell.clock, is_working);
        self.mode = mode;
        self.review_health(step);
        self.sweep_at = step.sockets.sweep();
        let own_at = self
            .writes
            .wake_at(step.now, step.profile, mode)
            .min(self.next_chore(step))
            .min(ping_at);
        step.profile.is_steady = is_working && self.is_steady(step);
        let (now, profile) = (step.now, &*step.profile);
        let lacks_connection = self.writes.connection.is_none();
        [self.release_at(profile), step.hushed_until()]
            .into_iter()
            .chain(lacks_connection.then(|| self.unreachable_at(step)))
            .filter(|&at| at > now)
            .fold(own_at, Instant::min)
            .min(self.polls.wake_at(now, profile))
            .min(self.readers.wake_at(now, profile, &self.writes))
            .min(self.onlookers.wake_at(now, profile))
    }

    /// Whether the connection for writes stays open, and takes no request for the moment.
    fn holds_writes(&self) -> bool {
        self.readers.holds_first() || self.new_settings.is_some() && self.keeps_connection
    }

    /// Whether another review would find nothing new until something out of the ordinary happens.
    fn is_steady(&self, step: &Step<'_>) -> bool {
        let (now, profile) = (step.now, &*step.profile);
        self.is_alone
            && self.new_settings.is_none()
            && self.mode != ChannelMode::Rest
            && self.reached == Some((true, profile.health.connects))
            && profile.is_plain(now)
            && self.writes.is_plain(self.mode)
            && self.writes.connection.as_ref().is_some_and(|it| it.is_plain(now, profile))
            && step.sockets.is_current(SocketId::WRITES)
            && self.readers.is_at_rest(step)
    }

    fn review_health(&mut self, step: &mut Step<'_>) {
        // A request that was lost or cut short says nothing about the device.
        let health = &mut step.profile.health;
        let is_failing = health.is_failing();
        health.silent_since.take_if(|_| !is_failing && self.open().all(DeviceConnection::is_idle));
        if health.fails_successor() && self.source == WriteSource::Own {
            step.note(Trouble::FailsSuccessor);
        }
        step.profile.units.forget_old_polls(step.now);
        self.report_silence(step);
        self.judge_speed(step);
    }

    fn set_wanted(&mut self, step: &mut Step<'_>, is_wanted: bool) {
        if std::mem::replace(&mut self.is_wanted, is_wanted) == is_wanted {
            return;
        }
        (self.reached, self.is_released) = (None, false);
        (step.profile.health.silent_since, step.profile.health.wanted_at) = (None, step.now);
        if self.writes.connection.is_none() {
            self.writes.close(step);
            if is_wanted {
                step.profile.last_transaction = Codec::first_transaction(step.now);
                meet(step.profile);
            }
        }
    }

    /// The device may only just have answered an earlier leader. Without ids, this one may also get
    /// the replies that are still owed.
    fn watch_for_takeover(&mut self, step: &mut Step<'_>) {
        let is_alone = self.is_wanted && step.cell.leads;
        let was_alone = std::mem::replace(&mut self.is_alone, is_alone);
        let Profile { slow_commands, settings, .. } = &mut *step.profile;
        if is_alone != was_alone {
            slow_commands.hand_over();
        }
        if is_alone && slow_commands.news.is_empty() {
            slow_commands.follow(settings, put_off(step.cell.chain, &step.device.config.device));
        }
        if is_alone && !was_alone && step.cell.has_predecessor {
            let (overlap, transit_max) =
                (step.cell.details.overlap, step.device.config.transit_max);
            let (mut alone_at, profile) = (step.now, &mut *step.profile);
            if let Some(order) = &mut profile.by_order {
                alone_at = alone_at + overlap;
                order.debts.take_over(alone_at, transit_max);
            }
            profile.quiet_until = profile.quiet_until.max(alone_at + profile.settings.gap);
            profile.health.taken_over_at = Some(alone_at);
        }
    }

    /// What the write connection should do.
    pub(super) fn mode(&mut self, step: &Step<'_>) -> ChannelMode {
        if self.is_released || step.now >= self.release_at(step.profile) {
            self.is_released = !step.queue().has_requests();
        }
        if !self.is_wanted || self.is_released || self.is_outdated() {
            return ChannelMode::Rest;
        }
        let accepts = if self.polls.take_polls(step) {
            Accepts::Writers
        } else if self.onlookers.take_polls(step) {
            Accepts::Commands
        } else {
            self.readers.leaves(step, &self.writes).unwrap_or(Accepts::Anything)
        };
        // The end that closes first may not use its port again for a minute, so it's not the shared one.
        let is_pending = step.profile.probe.wants_close() || self.aim.holds_writes;
        let source = if is_pending { WriteSource::Pending } else { step.cell.source };
        match source {
            WriteSource::Own => ChannelMode::Serve(accepts, None),
            WriteSource::Pending => Barrier::Source
                .narrow(accepts)
                .map_or(ChannelMode::Rest, |it| ChannelMode::Serve(it, None)),
            WriteSource::Shared(source) => ChannelMode::Serve(accepts, Some(source)),
        }
    }

    /// Says whether the write connection has just been ended for a station that left. The device may
    /// watch for having no client, so the next one waits for a request if that costs a write nothing.
    fn finish_hanging_up(&mut self, step: &mut Step<'_>) -> bool {
        let Some(stayed) = step.profile.hangs_up.take_if(|_| self.writes.connection.is_none())
        else {
            return false;
        };
        let (profile, margin) = (&*step.profile, step.timing().wire_margin());
        self.is_released = self.open().next().is_none()
            && stayed >= REACTION_MAX
            && profile.settings.settle.is_zero()
            && !profile.holds_writes()
            && profile.round_trips.least().is_some_and(|it| it < margin);
        true
    }

    /// When to let the device have its connections back.
    fn release_at(&self, profile: &Profile) -> Instant {
        if profile.settings.idle_close.is_zero() || self.writes.connection.is_none() {
            return Instant::NEVER;
        }
        self.open().map(DeviceConnection::idle_since).max().unwrap_or_default()
            + profile.settings.idle_close
    }

    fn is_outdated(&self) -> bool {
        self.new_settings.is_some() && !self.keeps_connection || self.aim.is_outdated()
    }

    /// Takes on new settings if the old ones are done with, and says whether it did.
    fn apply_settings(&mut self, step: &mut Step<'_>) -> bool {
        let is_kept = !self.is_outdated() && self.writes.connection.is_some();
        let is_done = |it: &DeviceConnection| {
            is_kept
                && it.stream.socket == SocketId::WRITES
                && it.flights().all(|it| it.job.is_probe())
        };
        let is_busy = self.readers.holds_first() || !self.open().all(is_done);
        if self.new_settings.is_none() && !self.is_outdated() || is_busy {
            return false;
        }
        if !is_kept {
            self.writes.close(step);
        }
        self.close_further(step);
        let profile = &mut *step.profile;
        let settings = self.new_settings.take().map_or_else(|| profile.settings.clone(), |it| *it);
        if settings.address != profile.settings.address || self.aim.is_outdated() {
            (profile.familiar, profile.read_whole) = Default::default();
            (profile.health.dead_unit_time, profile.health.gateway_wait) = (None, None);
            self.readers = Readers::new();
        }
        if settings.address != profile.settings.address {
            self.aim = Aim::default();
        }
        let way = |it: &Controller| (it.address.clone(), Codec::of(it), it.has_ids());
        let former_backlog_max = profile.backlog_max();
        if way(&settings) != way(&profile.settings) {
            (profile.slow_commands, self.is_alone) = Default::default();
            profile.by_order = (!settings.has_ids()).then(Box::default);
        }
        profile.former_backlog_max = former_backlog_max;
        profile.settings = settings;
        if is_kept {
            step.sockets.set_timeout(step.profile.settings.timeout);
        } else {
            step.sockets.configure(&step.profile.settings);
            self.aim.follow(step);
            self.aim.apply(step);
            step.profile.round_trips = Default::default();
        }
        step.profile.health.forget_advice();
        step.profile.units = Default::default();
        meet(step.profile);
        true
    }

    /// Pings the device while a connection wants to know if the path works. Returns when it's due.
    fn drive_ping(&mut self, step: &mut Step<'_>) -> Instant {
        if !self.open().any(DeviceConnection::wants_ping) {
            self.ping.reset(step.sockets);
            return Instant::NEVER;
        }
        let (now, wait) = (step.now, step.handshake_wait());
        match self.ping.advance(now, step.sockets, Goal::Ping, wait) {
            Ok(Some(_)) => {
                self.open_mut().for_each(|it| it.handle_ping_answered(now, step.sockets))
            }
            Ok(None) => {
                let seen_at = step.sockets.now();
                self.open_mut().for_each(|it| it.handle_ping_unanswered(now, seen_at));
            }
            Err(_) => {}
        }
        self.ping.due_at()
    }

    /// Tells the queue of each new connection, and of each change in reach.
    fn report_reach(&mut self, step: &mut Step<'_>) {
        let now = step.now;
        let reached = if !self.is_wanted {
            return;
        } else if self.open().any(DeviceConnection::is_stalled) {
            step.note(Trouble::Unacknowledged);
            false
        } else if self.writes.is_accepted(now, step.profile) {
            true
        } else if now >= self.unreachable_at(step) {
            false
        } else {
            return;
        };
        let news = (reached, if reached { step.profile.health.connects } else { 0 });
        if self.reached.replace(news) != Some(news) {
            step.tell_of_line(LineEvent::Reach(reached));
            step.device.reach.is_turned_away = !reached && self.writes.was_closed();
            step.profile.health.note_reach(reached, &step.profile.settings);
            if !reached && step.profile.codec() == Codec::Rtu {
                meet(step.profile);
            }
        }
    }

    /// When connecting will have failed for too long.
    fn unreachable_at(&self, step: &Step<'_>) -> Instant {
        // A distant controller gets the time for a second attempt.
        let wait = UNREACHABLE_AFTER.max(step.handshake_wait());
        self.writes.dialer.failing_since.map_or(Instant::NEVER, |since| since + wait)
    }

    /// Whether requests wait for the device, and not for the line to get over a fault. A sound
    /// line's handshakes, pauses and probes count as the device's time.
    pub(super) fn is_in_order(&self, step: &Step<'_>) -> bool {
        let is_up = matches!(self.reached, Some((true, _))) && self.writes.has_been_accepted();
        !self.open().any(DeviceConnection::is_stalled)
            && (is_up && !self.writes.is_recovering(step)
                || self.open().flat_map(DeviceConnection::flights).any(|it| !it.job.is_probe()))
    }

    pub(super) fn close_all(&mut self, step: &mut Step<'_>) {
        self.writes.close(step);
        self.close_further(step);
    }

    fn close_further(&mut self, step: &mut Step<'_>) {
        self.readers.close(step);
        self.onlookers.channel.close(step);
        self.polls.pollers.iter_mut().for_each(|poller| poller.channel.close(step));
        self.ping.reset(step.sockets);
    }
}

/// The functions that the chain says to be refused since `device` has given exception 5.
fn put_off(chain: &Summary, device: &str) -> Vec<PutOff> {
    chain.put_off().iter().filter(|it| it.device == device).cloned().collect()
}

/// Prepares for a device that others have had since this line last did.
///
/// One that is short of connections must show that it serves ours. An RTU gateway must show
/// whether it echoes, since the echo of a write looks just like its confirmation.
fn meet(profile: &mut Profile) {
    if profile.must_answer_first() || profile.codec() == Codec::Rtu {
        profile.probe.demand();
    }
}
