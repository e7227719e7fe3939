//! One controller's line: when to connect, what to pull from the queue, and what to report.

use std::io::ErrorKind;
use std::time::Duration;

use mio::event::Event;
use mio::{Registry, Token};
use qgate_cell::{Accepts, Instant, Now};
use qgate_chain::DropReason;
use qgate_config::Controller;
use qgate_fence::Fence;

use crate::connection::{Connection, Device};
use crate::dialer::Dialer;
use crate::flight::{End, Job};
use crate::forsaken::Forsaken;
use crate::fresh_clock;
use crate::health::{Health, LineState, Report, Trouble};
use crate::probe::Probe;
use crate::queue::{Queue, Work};
use crate::units::Units;

/// The connection to one controller, for as long as the queue wants one.
///
/// Call [`Self::drive`] after each [`Self::note_event`], whenever the queue has news for this
/// controller, and at [`Self::wake_at`].
pub struct Line<Q: Queue> {
    key: Q::Key,
    device: Device,
    dialer: Dialer,
    connection: Option<Connection<Q>>,
    forsaken: Option<Forsaken>,
    /// Settings that apply as soon as the present connection has finished its work.
    new_settings: Option<Controller>,
    wanted: bool,
    /// What the queue was last told.
    reached: Option<bool>,
    /// How long a new connection must last before it gets a write, if it answers nothing sooner.
    probation: Duration,
    batch: Vec<Job<Q>>,
    wake_at: Instant,
}

impl<Q: Queue> Line<Q> {
    /// An idle line, whose sockets will be registered under `token`.
    pub fn new(key: Q::Key, settings: Controller, fence: Fence, token: Token) -> Self {
        Self {
            key,
            dialer: Dialer::new(&settings.address, fence, token),
            device: Device {
                settings,
                health: Health::default(),
                units: Units::default(),
                probe: None,
            },
            connection: None,
            forsaken: None,
            new_settings: None,
            wanted: false,
            reached: None,
            probation: Duration::ZERO,
            batch: Vec::new(),
            wake_at: Instant::default(),
        }
    }

    /// Notes an event for this line's token.
    pub fn note_event(&mut self, event: &Event) {
        if let Some(connection) = &mut self.connection {
            connection.note_event(event);
        }
    }

    /// Does all that can be done now: reads, reports results, connects, pulls and sends.
    pub fn drive(&mut self, now: Now, registry: &Registry, queue: &mut Q) {
        self.set_wanted(now.instant, queue.wants_line(self.key));
        self.serve(now, queue);
        if self.connection.is_none() {
            if let Some(settings) = self.new_settings.take() {
                self.dialer.retarget(&settings.address);
                self.device.settings = settings;
            }
            if self.wanted {
                self.dial(now, registry, queue);
                self.serve(now, queue);
            }
        }
        self.forsaken.take_if(|it| it.clear(now.instant, registry, self.dialer.token));
        let knock_at = self.forsaken.as_ref().map_or(Instant::NEVER, |it| it.due_at);
        self.wake_at = self.next_timer(now.instant).min(knock_at);
    }

    /// When to call [`Self::drive`] if nothing else happens first.
    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    /// Changes the settings. If they differ, the line finishes its requests and connects anew.
    pub fn reconfigure(&mut self, settings: Controller) {
        self.new_settings = (settings != self.device.settings).then_some(settings);
        self.wake_at = Instant::default();
    }

    /// Resets the connection at once, and gives back every request in flight.
    pub fn close(&mut self, now: Now, queue: &mut Q) {
        if let Some(connection) = self.connection.take() {
            connection.close(now, false, &mut self.device, queue);
        }
        self.dialer.rest();
    }

    /// The line's state, diagnosis and counts.
    pub fn report(&self) -> Report {
        let state = match (self.wanted, self.connection.is_some()) {
            (false, _) => LineState::Idle,
            (true, true) if self.reached != Some(false) => LineState::Up,
            (true, _) => LineState::Down,
        };
        self.device.health.report(fresh_clock(), state)
    }

    fn set_wanted(&mut self, now: Instant, wanted: bool) {
        if wanted == self.wanted {
            return;
        }
        (self.wanted, self.reached, self.probation) = (wanted, None, Duration::ZERO);
        self.dialer.rest();
        if let Some(probe) = &mut self.device.probe {
            probe.give_up_at = Instant::NEVER; // Time without a line is no sign that it is ignored.
        }
        if wanted && self.connection.is_none() {
            self.doubt_next_connection(now);
        }
    }

    /// A device that is short of connections may accept one that it won't read, or will close,
    /// while it still holds another: a former leader's, or one that we have just reset.
    fn doubt_next_connection(&mut self, now: Instant) {
        if self.device.settings.max_connections.is_some_and(|limit| limit < 3) {
            self.device.probe.get_or_insert(Probe::new(&self.device.settings, None, now));
            self.probation = REFUSAL_TIME_MAX;
        }
    }

    fn dial(&mut self, now: Now, registry: &Registry, queue: &mut Q) {
        let settings = &self.device.settings;
        match self.dialer.advance(now.instant, settings, registry) {
            Ok(Some(wire)) => {
                self.connection = Some(Connection::new(wire, now.instant, settings));
                self.device.health.connects += 1;
                self.reached.take_if(|reached| *reached); // The queue hears of every success.
            }
            Ok(None) => {}
            Err(trouble) => self.note_failure(now, trouble, queue),
        }
    }

    fn serve(&mut self, now: Now, queue: &mut Q) {
        let Some(mut connection) = self.connection.take() else { return };
        match self.exchange(now, &mut connection, queue) {
            Ok(true) => self.connection = Some(connection),
            Ok(false) => {
                self.forsake(now.instant, &connection);
                connection.close(now, false, &mut self.device, queue);
                if self.wanted {
                    self.doubt_next_connection(now.instant);
                }
            }
            Err(trouble) => self.hang_up(now, connection, trouble, queue),
        }
    }

    /// Takes answers and sends requests. Says whether the connection is still needed.
    fn exchange(
        &mut self,
        now: Now,
        connection: &mut Connection<Q>,
        queue: &mut Q,
    ) -> Result<bool, Trouble> {
        connection.receive(now, &mut self.device, queue)?;
        connection.handle_time(now, &mut self.device, queue)?;
        if self.device.probe.take_if(|probe| now.instant >= probe.give_up_at).is_some() {
            self.device.note(now, Trouble::ProbeIgnored);
        }
        let is_current =
            self.new_settings.is_none() && self.dialer.leads_by(&connection.wire.route);
        if !(self.wanted && is_current) {
            return Ok(connection.flights().any(|flight| !flight.job.is_own()));
        }
        let is_accepted =
            connection.has_answered || now.instant >= connection.opened_at + self.probation;
        if connection.seems_cut() {
            self.device.note(now, Trouble::Unacknowledged);
            self.report_reach(now, false, queue);
        } else if is_accepted {
            self.report_reach(now, true, queue);
        }
        // A write that expires at the last moment leaves its room to the next request.
        loop {
            self.fill_batch(now, connection, is_accepted, queue);
            if self.batch.is_empty() {
                return Ok(true);
            }
            connection.send(now, &mut self.batch, &self.device, queue)?;
        }
    }

    fn fill_batch(
        &mut self,
        now: Now,
        connection: &mut Connection<Q>,
        is_accepted: bool,
        queue: &mut Q,
    ) {
        let head_start = connection.wire.head_start(&queue.timing());
        let room = connection.room(now.instant, &self.device.settings);
        while self.batch.len() < room {
            if let Some(probe) = self.due_probe(now.instant, connection) {
                self.batch.push(probe);
                continue;
            }
            let takes_writes = is_accepted && self.device.probe.is_none();
            let accepts = if takes_writes { Accepts::Anything } else { Accepts::Polls };
            let job = match queue.next_request(now, self.key, accepts) {
                Some(Work::Write(permit, deadline)) => Job::Write(permit, deadline - head_start),
                Some(Work::Poll(poll)) => Job::Poll(poll),
                Some(Work::Probe { unit }) => {
                    let probe = Probe::new(&self.device.settings, Some(unit), now.instant);
                    self.device.probe = Some(probe);
                    continue;
                }
                None => break,
            };
            let is_broadcast = self.device.is_broadcast(job.unit());
            if self.device.units.is_resting(job.unit(), now.instant)
                || (is_broadcast && !job.is_write())
            {
                job.finish(queue, now, now.instant, End::NotSent(DropReason::ControllerDown));
                continue;
            }
            self.batch.push(job);
            if is_broadcast {
                break;
            }
        }
        if room > 0 && self.batch.is_empty() && now.instant >= self.keep_alive_at(connection) {
            self.batch.push(Job::Own(self.probe_unit(None), self.device.settings.probe_pdu()));
        }
    }

    /// The read to send, if writes are waiting for an answer and nothing under way would give it.
    fn due_probe(&mut self, now: Instant, connection: &Connection<Q>) -> Option<Job<Q>> {
        let probe = self.device.probe.as_mut().filter(|probe| now >= probe.not_before)?;
        if self.batch.iter().any(Job::is_own)
            || connection.flights().any(|it| it.job.is_own() && it.sent_at >= probe.not_before)
        {
            return None;
        }
        probe.give_up_at = probe.give_up_at.min(now + self.device.settings.timeout);
        let Probe { unit, pdu, .. } = *probe;
        Some(Job::Own(self.probe_unit(unit), pdu))
    }

    /// A unit that is likely to answer. The `suspect` may be the very one that doesn't.
    fn probe_unit(&self, suspect: Option<u8>) -> u8 {
        let choices = [self.device.settings.probe_unit, self.device.units.last_heard, suspect];
        choices.into_iter().flatten().find(|&unit| !self.device.is_broadcast(unit)).unwrap_or(1)
    }

    fn keep_alive_at(&self, connection: &Connection<Q>) -> Instant {
        let interval = self.device.settings.keep_alive;
        let is_idle = !interval.is_zero() && connection.flights().next().is_none();
        if is_idle { connection.active_at + interval } else { Instant::NEVER }
    }

    fn hang_up(&mut self, now: Now, connection: Connection<Q>, trouble: Trouble, queue: &mut Q) {
        let peer_reset = matches!(&trouble, Trouble::Broke(error)
            if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe));
        let peer_closed = peer_reset || matches!(trouble, Trouble::Closed);
        let age = now.instant.since(connection.opened_at);
        let has_worked = connection.has_answered || age > REFUSAL_TIME_MAX;
        let waiting_since = connection.flights().next().map(|flight| flight.sent_at);
        let trouble = match (peer_closed, has_worked, waiting_since) {
            (true, false, _) => Trouble::TurnedAway,
            (true, true, None) => {
                Trouble::ClosedIdle { idle_ms: now.instant.since(connection.active_at).as_millis() }
            }
            _ => trouble,
        };
        if !peer_closed {
            self.forsake(now.instant, &connection);
        }
        connection.close(now, peer_reset, &mut self.device, queue);

        self.probation = Duration::ZERO;
        if has_worked {
            self.dialer.rest();
            if matches!(trouble, Trouble::Unacknowledged) {
                self.dialer.failing_since = waiting_since;
            }
            if !peer_closed {
                self.doubt_next_connection(now.instant);
            }
            self.device.note(now, trouble);
        } else {
            self.probation = (2 * age).max(PROBATION_MIN);
            self.dialer.back_off(now.instant, now.instant);
            self.note_failure(now, trouble, queue);
        }
    }

    /// Remembers a connection that we are about to reset, in case the device never hears of that.
    fn forsake(&mut self, now: Instant, connection: &Connection<Q>) {
        let Some(mut forsaken) = Forsaken::new(&connection.wire, now) else { return };
        if connection.wire.is_unacknowledged() {
            forsaken.suspect(now);
        }
        if forsaken.is_suspected() || !self.forsaken.as_ref().is_some_and(Forsaken::is_suspected) {
            self.forsaken = Some(forsaken);
        }
    }

    fn note_failure(&mut self, now: Now, trouble: Trouble, queue: &mut Q) {
        self.device.note(now, trouble);
        if self.dialer.failing_since.is_some_and(|since| now.instant >= since + UNREACHABLE_AFTER) {
            self.report_reach(now, false, queue);
            self.forsaken.iter_mut().for_each(|forsaken| forsaken.suspect(now.instant));
        }
    }

    fn report_reach(&mut self, now: Now, reached: bool, queue: &mut Q) {
        if self.reached.replace(reached) != Some(reached) {
            queue.handle_reach(now, self.key, reached);
            match reached {
                true => self.device.health.note_reached(),
                false => self.device.health.note_unreachable(&self.device.settings),
            }
        }
    }

    fn next_timer(&self, now: Instant) -> Instant {
        let Some(connection) = &self.connection else {
            return if self.wanted { self.dialer.due_at() } else { Instant::NEVER };
        };
        let probe = self.device.probe.iter().flat_map(|it| [it.not_before, it.give_up_at]);
        probe
            .chain([connection.opened_at + self.probation, self.keep_alive_at(connection)])
            .filter(|&at| at > now)
            .fold(connection.wake_at(now, &self.device.settings), Instant::min)
    }
}

/// A connection that the device ends this soon, having answered nothing, was in truth refused.
const REFUSAL_TIME_MAX: Duration = Duration::from_millis(250);
const PROBATION_MIN: Duration = Duration::from_millis(5);
/// Longer than it takes an old leader to give up a device's only connection.
const UNREACHABLE_AFTER: Duration = Duration::from_millis(100);
