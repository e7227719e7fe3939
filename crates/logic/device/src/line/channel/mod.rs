//! One place for a connection: opening it, filling it with requests, and replacing it.

mod carrying;
mod ending;
mod opening;
mod probes;
mod requests;

use std::net::SocketAddr;

use qgate_types::{Instant, WriteSource};

use self::carrying::Adoption;
use self::ending::Ending;
use self::probes::probe;
use self::requests::keep_alive_at;
use crate::line::connection::{DeviceConnection, Shift};
use crate::line::dialer::Dialer;
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::line::timing::{ACK_POLL, CLOSE_WAIT};
use crate::request::Accepts;

pub(crate) struct Channel {
    pub(crate) dialer: Dialer,
    /// Boxed, since each exchange takes it out and puts it back.
    pub(crate) connection: Option<Box<DeviceConnection>>,
    /// An old leader's connection, which is about to become that.
    adoption: Option<Box<Adoption>>,
    /// The cell's shared address and port, if the connection comes from there.
    shared_source: Option<SocketAddr>,
    /// That address has been away since the connection was made, so another node has ended it.
    is_superseded: bool,
    /// Where the last write whose fate was unknown came from. Any earlier one has been waited out.
    unknown_source: Option<SocketAddr>,
    /// The device ended the last connection before it had served anything.
    was_turned_away: bool,
    /// It did so by a close, and not by silence.
    was_closed: bool,
    batch: Vec<Job>,
}

/// What a channel is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChannelMode {
    /// Hold a connection, from the cell's shared source if one is given, and send these on it.
    Serve(Accepts, Option<SocketAddr>),
    /// Finish what is in flight, and hold no connection.
    Rest,
}

impl Channel {
    pub(crate) fn new(socket: SocketId) -> Self {
        Self {
            dialer: Dialer::new(socket),
            connection: None,
            adoption: None,
            shared_source: None,
            is_superseded: false,
            unknown_source: None,
            was_turned_away: false,
            was_closed: false,
            batch: Vec::new(),
        }
    }

    /// Takes replies.
    pub(crate) fn receive(&mut self, step: &mut Step<'_>) {
        if let Some(Err(trouble)) = self.connection.as_mut().map(|it| it.receive(step)) {
            let connection = self.connection.take().expect("it has just failed");
            self.end(step, *connection, Ending::Failed(trouble));
        }
    }

    /// Takes replies and sends requests for as long as the line stays steady.
    pub(crate) fn drive_steadily(&mut self, step: &mut Step<'_>, accepts: Accepts) {
        self.receive(step);
        while step.profile.is_steady && !step.device.is_idle() {
            let mut connection = self.connection.take().expect("a steady line has one");
            step.profile.is_steady = step.now < connection.steady_until(&step.timing())
                && step.sockets.is_current(SocketId::WRITES);
            if step.profile.is_steady {
                self.fill_batch(step, &mut connection, accepts);
            }
            let is_done = self.batch.is_empty();
            self.send_batch(step, connection);
            if is_done {
                return;
            }
        }
    }

    /// Takes replies, replaces the connection if need be, and sends requests.
    pub(crate) fn drive(&mut self, step: &mut Step<'_>, mode: ChannelMode) {
        self.serve(step, mode);
        if self.connection.is_none() && !(self.carries_writes() && step.profile.hangs_up.is_some())
        {
            self.dial(step, mode);
            self.serve(step, mode);
        }
    }

    /// The same without replacing a connection or repeating a handshake. Says whether it still has one.
    pub(crate) fn drive_once(&mut self, step: &mut Step<'_>, mode: ChannelMode) -> bool {
        if self.connection.is_none() && mode != ChannelMode::Rest {
            self.dial(step, mode);
            if self.connection.is_none() {
                return self.has_been_accepted();
            }
        }
        self.serve(step, mode);
        self.connection.is_some()
    }

    /// Sends a probe now, if the connection has room.
    pub(crate) fn send_probe(&mut self, step: &mut Step<'_>) {
        let Some(mut connection) = self.connection.take() else { return };
        self.add_probe(step, &mut connection);
        self.send_batch(step, connection);
    }

    /// Ends the connection at once, and gives back every request in flight.
    pub(crate) fn close(&mut self, step: &mut Step<'_>) {
        if let Some(connection) = self.connection.take() {
            self.end(step, *connection, Ending::Retired);
        }
        self.abandon_adoption(step);
        self.dialer.reset(step.sockets);
        self.was_turned_away = false;
    }

    /// Notes that writes must from now on come from `source`.
    pub(crate) fn handle_source(&mut self, source: WriteSource) {
        self.dialer.failing_since = None;
        self.dialer.forget_pace();
        self.is_superseded = self.shared_source.map(WriteSource::Shared) == Some(source);
    }

    pub(crate) fn was_turned_away(&self) -> bool {
        self.was_turned_away
    }

    /// Whether the device has accepted the last connection, and closed it unserved.
    pub(crate) fn was_closed(&self) -> bool {
        self.was_turned_away && self.was_closed
    }

    /// Whether its connection is the one that `mode` asks for, and has been served.
    pub(crate) fn is_plain(&self, mode: ChannelMode) -> bool {
        matches!(mode, ChannelMode::Serve(_, shared) if shared == self.shared_source)
            && !self.was_turned_away
            && self.has_been_accepted()
    }

    /// Whether nothing has gone wrong since the device last served a connection.
    pub(crate) fn has_been_accepted(&self) -> bool {
        self.dialer.failing_since.is_none()
    }

    /// Whether it keeps requests waiting because of a lost reply, an unanswered write or another leader.
    pub(crate) fn is_recovering(&self, step: &Step<'_>) -> bool {
        let probe = &step.profile.probe;
        let mut flights = self.connection.iter().flat_map(|it| it.flights());
        // Such a write may be a broadcast, and a poll can follow it on its own connection.
        let is_here = self.connection.as_ref().is_some_and(|it| it.has_unanswered_write());
        let settles = |it: &DeviceConnection| step.now < it.opened_at + step.settings().settle;
        let is_settling = self.connection.as_deref().is_some_and(settles);
        probe.is_draining() && step.profile.holds_writes() && !is_here && !is_settling
            || step.profile.debts().is_some_and(|debts| {
                step.now < debts.silent_until()
                    || flights.any(|it| it.job.is_probe() && debts.is_owing(it.job.unit()))
            })
            || may_have_successor(step)
    }

    /// How many of its requests the device has yet to answer.
    pub(crate) fn in_flight(&self) -> usize {
        self.connection
            .as_ref()
            .map_or(0, |it| it.flights().filter(|it| it.trail.is_open()).count())
    }

    pub(crate) fn oldest_unacknowledged(&self) -> Option<&Flight> {
        self.connection.as_ref()?.oldest_unacknowledged()
    }

    /// Since when its connection has had nothing to do, or [`Instant::NEVER`].
    pub(crate) fn idle_since(&self) -> Instant {
        self.connection.as_deref().map_or(Instant::NEVER, DeviceConnection::idle_since)
    }

    /// Whether there is a connection that the device means to serve.
    pub(crate) fn is_accepted(&self, now: Instant, profile: &Profile) -> bool {
        self.connection.as_ref().is_some_and(|connection| {
            has_worked(connection, now) || !(self.was_turned_away || profile.holds_writes())
        })
    }

    /// When the channel next needs attention, given that it has had some at `now`.
    pub(crate) fn wake_at(&self, now: Instant, profile: &Profile, mode: ChannelMode) -> Instant {
        if let Some(adoption) = &self.adoption {
            return adoption.due_at();
        }
        let Some(connection) = &self.connection else {
            return self.goal(mode).map_or(Instant::NEVER, |_| self.dialer.due_at());
        };
        let accepted_at = match self.is_accepted(now, profile) {
            true => Instant::NEVER,
            false => connection.opened_at + connection.probation,
        };
        let coming = |at| if at > now { at } else { Instant::NEVER };
        (connection.wake_at(now, profile))
            .min(coming(accepted_at))
            .min(connection.closes_by.map_or(Instant::NEVER, coming))
            .min(coming(profile.probe.next_at))
            .min(coming(keep_alive_at(connection, profile)))
            .min(coming(spent_at(connection, profile)))
    }

    fn carries_writes(&self) -> bool {
        self.dialer.socket == SocketId::WRITES
    }

    /// Sends the batch, and puts the connection back unless that fails.
    fn send_batch(&mut self, step: &mut Step<'_>, mut connection: Box<DeviceConnection>) {
        match connection.send(step, &mut self.batch) {
            Ok(()) => self.connection = Some(connection),
            Err(trouble) => self.end(step, *connection, Ending::Failed(trouble)),
        }
    }

    fn serve(&mut self, step: &mut Step<'_>, mode: ChannelMode) {
        let Some(mut connection) = self.connection.take() else { return };
        match self.exchange(step, &mut connection, mode) {
            Ok(None) => self.connection = Some(connection),
            Ok(Some(ending)) => self.end(step, *connection, ending),
            Err(trouble) => self.end(step, *connection, Ending::Failed(trouble)),
        }
    }

    /// Whether the next write leaves without waiting for the answer to a poll, which it may not outlast.
    /// Its own station has sent it behind that poll, so a cable would bring the device both. Only a device
    /// that has further connections is known to be no gateway.
    fn may_follow_poll(
        &self,
        step: &Step<'_>,
        connection: &DeviceConnection,
        accepts: Accepts,
    ) -> bool {
        accepts == Accepts::Writers
            && step.settings().max_in_flight == 1
            && step.queue().follows_own_poll()
            && self.is_clear(step.profile)
            && !step.profile.is_single_use()
            && connection.is_sound()
            && connection.has_lone_poll()
    }

    /// Takes replies and sends requests, and says whether the connection should end.
    fn exchange(
        &mut self,
        step: &mut Step<'_>,
        connection: &mut DeviceConnection,
        mode: ChannelMode,
    ) -> Result<Option<Ending>, Trouble> {
        connection.date_requests(step.sockets);
        connection.receive(step)?;
        if std::mem::take(&mut self.is_superseded) {
            return Ok(Some(Ending::Superseded));
        }
        connection.repair(step)?;
        connection.handle_time(step)?;
        let now = step.now;
        if has_worked(connection, now) {
            (self.was_turned_away, self.dialer.failing_since) = (false, None);
        }
        if may_have_successor(step) {
            step.profile.quiet_until = step.profile.quiet_until.max(now + ACK_POLL);
        }
        // A write that expires at the last moment leaves its room to the next request.
        while let Some(accepts) = self.intake(step, connection, mode) {
            if connection.closes_by.is_some()
                || self.carries_writes() && step.profile.probe.wants_close()
            {
                return await_close(step, connection);
            }
            if let Some(restart) = self.restart(step, connection, accepts) {
                self.batch.push(restart);
            } else if self.may_follow_poll(step, connection, accepts) {
                step.profile.speed.takes_one_more = true;
                self.fill_batch(step, connection, Accepts::Writes);
                step.profile.speed.takes_one_more = false;
            } else if connection.requests == 0 || !step.profile.is_single_use() {
                self.fill_batch(step, connection, accepts);
            } else if connection.is_idle() && is_on_trial(connection, now, step.profile) {
                self.add_probe(step, connection);
            } else if now >= spent_at(connection, step.profile) {
                return Ok(Some(Ending::Spent));
            }
            if self.batch.is_empty()
                && !(self.carries_writes()
                    && (step.profile.must_reconnect || step.profile.hangs_up.is_some()))
            {
                return Ok(None);
            }
            connection.send(step, &mut self.batch)?;
        }
        Ok(self.retire(step, connection).then_some(Ending::Retired))
    }

    fn add_probe(&mut self, step: &mut Step<'_>, connection: &mut DeviceConnection) {
        if self.room(step, connection) > 0 {
            self.batch.extend(probe(step).filter(|it| !step.profile.refuses(it)));
        }
    }

    /// What the connection may be given, unless it should finish and close.
    fn intake(
        &self,
        step: &mut Step<'_>,
        connection: &DeviceConnection,
        mode: ChannelMode,
    ) -> Option<Accepts> {
        let ChannelMode::Serve(accepts, shared) = mode else { return None };
        if connection.shift == Shift::Likely && step.now >= step.profile.quiet_until
            || self.carries_writes() && step.profile.hangs_up.is_some()
        {
            return None;
        }
        if self.carries_writes() && step.profile.must_reconnect {
            // A handshake from any other port would prove nothing.
            let source = Some(connection.stream.path.source);
            step.profile.must_reconnect = shared.is_some() || source == self.unknown_source;
            if step.profile.must_reconnect {
                return None;
            }
        }
        (shared == self.shared_source && step.sockets.is_current(self.dialer.socket))
            .then_some(accepts)
    }

    /// Records trouble. A further connection that can't be had is no outage, and its pool reports it.
    fn note_outage(&self, step: &mut Step<'_>, trouble: Trouble) {
        if self.carries_writes() || !trouble.is_outage() {
            step.note(trouble);
        }
    }
}

/// Closes our half once nothing is in flight, and goes back to probing if the device keeps its own open.
fn await_close(
    step: &mut Step<'_>,
    connection: &mut DeviceConnection,
) -> Result<Option<Ending>, Trouble> {
    match connection.closes_by {
        None if connection.is_idle() => {
            connection.closes_by = Some(step.now + step.settings().timeout);
            step.sockets.half_close(connection.stream.socket)?;
        }
        Some(by) if step.now >= by => {
            step.profile.probe.forget_failures();
            return Ok(Some(Ending::Retired));
        }
        _ => {}
    }
    Ok(None)
}

/// Whether a request without an id might cross with those of a later leader.
fn may_have_successor(step: &Step<'_>) -> bool {
    if step.profile.has_ids() {
        return false;
    }
    step.cell.details.lease_ends_at.is_some_and(|at| step.sockets.now() >= at)
        || !step.cell.leads && step.queue().has_writes()
}

fn has_worked(connection: &DeviceConnection, now: Instant) -> bool {
    connection.answers > 0 || now >= connection.opened_at + connection.probation
}

/// Whether to find out if the device serves a second request on this connection after all.
fn is_on_trial(connection: &DeviceConnection, now: Instant, profile: &Profile) -> bool {
    let settings = &profile.settings;
    (connection.requests, connection.answers) == (1, 1)
        && settings.reuse_connections
        && settings.answers_reads
        && profile.reuse.is_trial_due(now)
        // A trial that failed would add to the debt, and pass for an ignored probe.
        && profile.debts().zip(profile.probe_unit(None)).is_none_or(|(it, unit)| !it.is_owing(unit))
}

/// When to replace a connection that is good for only one request.
fn spent_at(connection: &DeviceConnection, profile: &Profile) -> Instant {
    if !profile.is_single_use() || connection.requests == 0 || !connection.is_idle() {
        Instant::NEVER
    } else if profile.settings.max_connections == Some(1) {
        // Until the device closes it, it may turn the next one away.
        connection.active_at + CLOSE_WAIT
    } else {
        profile.by_order.as_ref().map(|it| it.adapter.listens_until()).unwrap_or_default()
    }
}
