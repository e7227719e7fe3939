//! One place for a connection: opening it, filling it with requests, and replacing it.

use std::io::ErrorKind;
use std::net::SocketAddr;

use qgate_cell::{Accepts, Dispatch, Instant, Supersedes, WriteResult};
use qgate_chain::DropReason;

use crate::connection::Connection;
use crate::device::Device;
use crate::dialer::{Dialer, End, Goal, Handshake};
use crate::flight::Job;
use crate::health::Trouble;
use crate::queue::{Queue, Request};
use crate::sockets::SocketId;
use crate::step::Step;
use crate::timing::{ACK_DELAY_USUAL, REACTION_MAX};

pub(crate) struct Channel<Q: Queue> {
    pub(crate) dialer: Dialer,
    pub(crate) connection: Option<Connection<Q>>,
    /// The cell's shared address and port, if the connection comes from there.
    shared_source: Option<SocketAddr>,
    /// Where the last write whose fate was unknown came from. Any earlier one has been waited out.
    unknown_source: Option<SocketAddr>,
    /// The device ended the last connection before it had served anything.
    was_turned_away: bool,
    batch: Vec<Job<Q>>,
}

/// What a channel is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Duty {
    /// Hold a connection, from the cell's shared source if one is given, and send these on it.
    Serve(Accepts, Option<SocketAddr>),
    /// Finish what is in flight, and hold no connection.
    Rest,
}

/// Why a connection is closed.
enum Ending {
    /// It is no longer needed, or must make way for another.
    Retired,
    /// The device is done with it: it has had its one request, or has been evicted.
    Spent,
    Failed(Trouble),
}

impl<Q: Queue> Channel<Q> {
    pub(crate) fn new(socket: SocketId) -> Self {
        Self {
            dialer: Dialer::new(socket),
            connection: None,
            shared_source: None,
            unknown_source: None,
            was_turned_away: false,
            batch: Vec::new(),
        }
    }

    /// Takes replies, replaces the connection if need be, and sends requests.
    pub(crate) fn drive(&mut self, step: &mut Step<'_, Q>, duty: Duty) {
        self.serve(step, duty);
        if self.connection.is_none() {
            self.dial(step, duty);
            self.serve(step, duty);
        }
        let (socket, is_busy) =
            (self.dialer.socket.0, self.connection.iter().any(|it| !it.is_idle()));
        step.device.busy_sockets =
            step.device.busy_sockets & !(1 << socket) | u64::from(is_busy) << socket;
    }

    /// Resets the connection at once, and gives back every request in flight.
    pub(crate) fn close(&mut self, step: &mut Step<'_, Q>) {
        if let Some(connection) = self.connection.take() {
            self.end(step, connection, Ending::Retired);
        }
        self.dialer.reset(step.sockets);
        self.was_turned_away = false;
    }

    pub(crate) fn was_turned_away(&self) -> bool {
        self.was_turned_away
    }

    /// Whether nothing has gone wrong since the device last served a connection.
    pub(crate) fn has_been_accepted(&self) -> bool {
        self.dialer.failing_since.is_none()
    }

    /// Since when its connection has had nothing to do, or [`Instant::NEVER`].
    pub(crate) fn idle_since(&self) -> Instant {
        self.connection.as_ref().map_or(Instant::NEVER, Connection::idle_since)
    }

    /// Whether there is a connection that the device means to serve.
    pub(crate) fn is_accepted(&self, now: Instant, device: &Device) -> bool {
        self.connection.as_ref().is_some_and(|connection| {
            has_worked(connection, now) || !(self.was_turned_away || device.holds_writes())
        })
    }

    /// When the channel next needs attention, given that it has had some at `now`.
    pub(crate) fn wake_at(&self, now: Instant, device: &Device, duty: Duty) -> Instant {
        let Some(connection) = &self.connection else {
            return self.goal(duty).map_or(Instant::NEVER, |_| self.dialer.due_at());
        };
        let accepted_at = match self.is_accepted(now, device) {
            true => Instant::NEVER,
            false => connection.opened_at + REACTION_MAX,
        };
        [accepted_at, keep_alive_at(connection, device), spent_at(connection, device)]
            .into_iter()
            .filter(|&at| at > now)
            .fold(connection.wake_at(now, device), Instant::min)
    }

    fn carries_writes(&self) -> bool {
        self.dialer.socket == SocketId::WRITES
    }

    fn goal(&self, duty: Duty) -> Option<Goal> {
        match duty {
            Duty::Serve(_, shared) => Some(Goal::Connect(shared)),
            Duty::Rest => self.dialer.suspects_half_open().then_some(Goal::Ping),
        }
    }

    fn dial(&mut self, step: &mut Step<'_, Q>, duty: Duty) {
        let Some(goal) = self.goal(duty) else { return self.dialer.reset(step.sockets) };
        if self.carries_writes() && std::mem::take(&mut step.device.must_reconnect) {
            self.dialer.reset(step.sockets);
        }
        let Handshake { began_at, path, end } =
            match self.dialer.advance(step.now.instant, step.sockets, goal) {
                Ok(Some(handshake)) => handshake,
                Ok(None) => return,
                Err(error) => return self.note_outage(step, error.into()),
            };
        let is_shared = goal == Goal::Connect(Some(path.source));
        if end == End::Connected {
            let socket = self.dialer.socket;
            self.connection = Some(Connection::new(socket, path, step.instant(), step.device));
            self.shared_source = is_shared.then_some(path.source);
            step.device.health.connects += 1;
            step.device.connected_at = step.instant();
        }
        let superseded = match end {
            End::Refused => None,
            _ if is_shared => Some(Supersedes::AllConnections),
            _ => (self.unknown_source == Some(path.source)).then_some(Supersedes::OwnConnections),
        };
        if let Some(superseded) = superseded {
            step.queue.handle_handshake(step.now, step.key, began_at, superseded);
        }
    }

    fn serve(&mut self, step: &mut Step<'_, Q>, duty: Duty) {
        let Some(mut connection) = self.connection.take() else { return };
        match self.exchange(step, &mut connection, duty) {
            Ok(None) => self.connection = Some(connection),
            Ok(Some(ending)) => self.end(step, connection, ending),
            Err(trouble) => self.end(step, connection, Ending::Failed(trouble)),
        }
    }

    /// Takes replies and sends requests, and says whether the connection should end.
    fn exchange(
        &mut self,
        step: &mut Step<'_, Q>,
        connection: &mut Connection<Q>,
        duty: Duty,
    ) -> Result<Option<Ending>, Trouble> {
        connection.date_requests(step.sockets);
        connection.receive(step)?;
        connection.handle_time(step)?;
        let now = step.instant();
        if has_worked(connection, now) {
            (self.was_turned_away, self.dialer.failing_since) = (false, None);
        }
        // A write that expires at the last moment leaves its room to the next request.
        while let Some(accepts) = self.intake(step, connection, duty) {
            if connection.requests == 0 || !step.device.is_single_use() {
                self.fill_batch(step, connection, accepts);
            } else if connection.is_idle() && is_on_trial(connection, now, step.device) {
                self.batch.extend(probe(step));
            } else if now >= spent_at(connection, step.device) {
                return Ok(Some(Ending::Spent));
            }
            if self.batch.is_empty() && !(self.carries_writes() && step.device.must_reconnect) {
                return Ok(None);
            }
            connection.send(step, &mut self.batch)?;
        }
        Ok(connection.flights().all(|flight| flight.job.is_probe()).then_some(Ending::Retired))
    }

    /// What the connection may be given, unless it should finish and close.
    fn intake(
        &self,
        step: &mut Step<'_, Q>,
        connection: &Connection<Q>,
        duty: Duty,
    ) -> Option<Accepts> {
        let Duty::Serve(accepts, shared) = duty else { return None };
        if self.carries_writes() && step.device.must_reconnect {
            // A handshake from any other port would prove nothing.
            let source = Some(connection.stream.path.source);
            step.device.must_reconnect = shared.is_some() || source == self.unknown_source;
            if step.device.must_reconnect {
                return None;
            }
        }
        (shared == self.shared_source && step.sockets.is_current(self.dialer.socket))
            .then_some(accepts)
    }

    fn fill_batch(
        &mut self,
        step: &mut Step<'_, Q>,
        connection: &mut Connection<Q>,
        duty: Accepts,
    ) {
        let room = connection.room(step.instant(), step.device);
        while self.batch.len() < room {
            let Some(job) = self.next_job(step, connection, duty) else { break };
            let is_broadcast = step.device.is_broadcast(job.unit());
            let backs_off = step.device.units.backs_off(job.unit(), job.is_write(), step.instant());
            if backs_off && !job.is_probe() || is_broadcast && !job.is_write() {
                job.finish(step, WriteResult::NotSent(DropReason::ControllerDown));
                continue;
            }
            self.batch.push(job);
            if is_broadcast {
                break;
            }
        }
        let is_stale = step.instant() >= keep_alive_at(connection, step.device);
        if room > 0 && self.batch.is_empty() && is_stale {
            let unit = step.device.probe_unit(None).unwrap_or(1);
            self.batch.push(Job::Probe(unit, step.settings().probe_pdu()));
        }
    }

    fn next_job(
        &self,
        step: &mut Step<'_, Q>,
        connection: &mut Connection<Q>,
        duty: Accepts,
    ) -> Option<Job<Q>> {
        loop {
            // A device may accept more connections than it serves, and no poll is risked on that.
            if !self.carries_writes()
                && connection.answers == 0
                && step.device.can_vet_connections()
            {
                return (connection.requests == 0 && self.batch.is_empty()).then(|| probe(step))?;
            }
            let needs_read = self.needs_read(step.device, connection);
            let holds_polls = step.device.holds_polls();
            if needs_read
                && (holds_polls || !step.device.probe.has_failed())
                && let Some(probe) = probe(step)
            {
                return Some(probe);
            }
            let takes_writes = !step.device.holds_writes() && !self.was_turned_away;
            let accepts = if takes_writes { duty } else { Accepts::Polls(self.dialer.socket.0) };
            match (!holds_polls).then(|| step.queue.next_request(step.now, step.key, accepts))? {
                Some(Dispatch::Write(permit)) => {
                    let timing = step.queue.timing_of(step.key);
                    let head_start = connection.stream.head_start(step.sockets, &timing);
                    let send_by = permit.deadline() - head_start;
                    return Some(Job::Write(permit, send_by));
                }
                Some(Dispatch::Poll(poll)) => return Some(Job::Poll(poll)),
                // Requests that are in hand were ordered before this, so they can't meet it.
                Some(Dispatch::Probe { unit }) => step.device.probe.demand(Some(unit)),
                Some(Dispatch::Reconnect) => {
                    step.device.must_reconnect = true;
                    return None;
                }
                None => return needs_read.then(|| probe(step))?,
            }
        }
    }

    /// Whether requests wait for an answer that nothing under way would give.
    fn needs_read(&self, device: &Device, connection: &Connection<Q>) -> bool {
        let latest = device.probe.latest_demand();
        self.carries_writes()
            && (device.holds_writes() || device.holds_polls())
            && self.batch.iter().all(Job::is_write)
            && !connection.flights().any(|it| it.demand == latest && !it.job.is_write())
    }

    fn end(&mut self, step: &mut Step<'_, Q>, connection: Connection<Q>, ending: Ending) {
        let now = step.instant();
        let peer_reset = matches!(&ending, Ending::Failed(Trouble::Broke(error))
            if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe));
        let peer_closed = peer_reset || matches!(ending, Ending::Failed(Trouble::Closed));
        let (source, has_worked) = (connection.stream.path.source, has_worked(&connection, now));
        let waiting_since = connection.flights().next().map(|flight| flight.sent_at);
        let was_probing = connection.flights().any(|flight| flight.job.is_probe());
        let ending = match ending {
            Ending::Failed(trouble) if peer_closed => explain_close(step, &connection, trouble),
            other => other,
        };
        if matches!(ending, Ending::Failed(Trouble::SingleUse)) {
            step.device.reuse.note_failure(now);
        }
        let closed = connection.close(step, peer_reset);

        let is_done_with =
            peer_closed || matches!(ending, Ending::Spent | Ending::Failed(Trouble::SingleUse));
        if closed.has_unknown_write {
            self.unknown_source = Some(source);
            if peer_reset {
                step.queue.handle_handshake(step.now, step.key, now, Supersedes::OwnConnections);
            }
        }
        // The shared port is not ours to clear: by then it may be a successor's.
        if self.shared_source.take().is_none() && (closed.has_unknown_write || !is_done_with) {
            self.dialer.reuse(source, closed.has_unknown_write || closed.was_unacknowledged);
        }
        if self.carries_writes() && !is_done_with && step.device.is_short_of_connections() {
            step.device.probe.demand(None);
        }
        let Ending::Failed(trouble) = ending else { return };
        if was_probing && !matches!(trouble, Trouble::SingleUse | Trouble::Unacknowledged) {
            step.device.probe.note_failure();
        }
        match trouble {
            Trouble::Unacknowledged => self.dialer.failing_since = waiting_since,
            Trouble::SingleUse if !step.device.reuse.is_disproved() => return,
            _ if has_worked => {}
            _ => {
                self.was_turned_away = true;
                self.dialer.back_off(now);
                if self.carries_writes() {
                    step.device.probe.demand(None);
                }
            }
        }
        self.note_outage(step, trouble);
    }

    /// Records trouble. A further connection that can't be had is no outage, and its pool reports it.
    fn note_outage(&self, step: &mut Step<'_, Q>, trouble: Trouble) {
        if self.carries_writes() || !trouble.is_outage() {
            step.note(trouble);
        }
    }
}

fn probe<Q: Queue>(step: &Step<'_, Q>) -> Option<Job<Q>> {
    let unit = step.device.probe_unit(step.backlog().last_unit)?;
    Some(Job::Probe(unit, step.device.probe.pdu(step.settings())))
}

fn keep_alive_at<Q: Queue>(connection: &Connection<Q>, device: &Device) -> Instant {
    let interval = device.settings.keep_alive;
    if interval.is_zero() { Instant::NEVER } else { connection.idle_since() + interval }
}

fn has_worked<Q: Queue>(connection: &Connection<Q>, now: Instant) -> bool {
    connection.answers > 0 || now >= connection.opened_at + REACTION_MAX
}

/// Whether to find out if the device serves a second request on this connection after all.
fn is_on_trial<Q: Queue>(connection: &Connection<Q>, now: Instant, device: &Device) -> bool {
    let settings = &device.settings;
    (connection.requests, connection.answers) == (1, 1)
        && settings.reuse_connections
        && settings.answers_reads
        && device.reuse.is_trial_due(now)
        && connection.room(now, device) > 0
}

/// When to replace a connection that is good for only one request.
fn spent_at<Q: Queue>(connection: &Connection<Q>, device: &Device) -> Instant {
    if !device.is_single_use() || connection.requests == 0 || !connection.is_idle() {
        Instant::NEVER
    } else if device.settings.max_connections == Some(1) {
        // Until the device closes it, it may turn the next one away.
        connection.active_at + ACK_DELAY_USUAL / 2
    } else {
        Instant::default()
    }
}

/// Why the device has ended a connection.
fn explain_close<Q: Queue>(
    step: &mut Step<'_, Q>,
    connection: &Connection<Q>,
    how: Trouble,
) -> Ending {
    let now = step.instant();
    let idle = now.since(connection.active_at);
    let newest_at = step.device.connected_at;
    let makes_room = connection.opened_at < newest_at && now < newest_at + ACK_DELAY_USUAL;
    Ending::Failed(match connection.first_answer_at {
        None if !has_worked(connection, now) => Trouble::TurnedAway,
        Some(_) if step.device.is_single_use() && connection.is_idle() => return Ending::Spent,
        _ if makes_room && !step.device.is_single_use() => {
            step.device.has_evicted = true;
            return Ending::Spent;
        }
        Some(at) if now < at + REACTION_MAX => Trouble::SingleUse,
        _ if connection.is_idle() && idle >= REACTION_MAX => Trouble::ClosedIdle { idle },
        _ => how,
    })
}
