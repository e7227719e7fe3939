//! The line to one controller, as a state machine with no I/O, clock or thread of its own.
//!
//! A [`Line`] pulls requests from a [`RequestSource`], which decides their order, and gives each one back
//! with the truth about what became of it. It reaches the controller through [`Sockets`], which
//! are the kernel's in a node (`qgate-device-io`) and a model of TCP in the simulator.
//!
//! | module | its one job |
//! | --- | --- |
//! | `review` | Which connections should exist, and whether the controller is in reach |
//! | `destination` | The address that a host name stands for |
//! | `pollers` | The further connections that carry a slow controller's polls |
//! | `readers` | The one that such a controller gets by default, once it has passed a trial |
//! | `onlookers` | The second connection, which keeps other stations' polls from feeding a watchdog |
//! | `channel` | One place for a connection: opening it, filling it and replacing it |
//! | `dialer` | Handshakes: their pace, and the port that they come from |
//! | `connection` | The requests in flight on one socket, their replies, their timers and their lost packets |
//! | `stream` | How far a socket's bytes have got, and the fence's deadline for them |
//! | `codec` | How a request is sent, and where a reply ends |
//! | `device` | What the line learns about its controller: `adapter`, `debts`, `link`, `probe`, `reuse`, `shapes`, `slow_commands`, `speed`, `strays` and `units` |
//! | `health` | Counters, and the diagnosis that names a setting |

mod channel;
mod codec;
mod connection;
pub(crate) mod destination;
pub(crate) mod device;
mod dialer;
mod flight;
pub(crate) mod health;
mod onlookers;
pub(crate) mod pollers;
mod readers;
mod review;
pub(crate) mod sockets;
pub(crate) mod source;
mod step;
pub(crate) mod stream;
pub(crate) mod timing;
mod workload;

use qgate_config::Controller;
use qgate_types::{Instant, WriteSource};

use self::channel::{Channel, ChannelMode};
use self::connection::DeviceConnection;
use self::destination::Aim;
use self::device::Device;
use self::dialer::Dialer;
use self::health::{LineState, Refusal, Report, Trouble};
use self::onlookers::Onlookers;
use self::pollers::Pollers;
use self::readers::Readers;
use self::sockets::{SocketId, Sockets};
use self::source::RequestSource;
use self::step::Step;
use self::workload::{OWN_TIME_MIN, Sample, Service, Workload};
use crate::Accepts;

/// The connections to one controller, for as long as the queue wants any.
///
/// Call [`Self::drive`] after each other call that takes `&mut self`, whenever the queue has news
/// for this controller, and at [`Self::wake_at`].
///
/// A line is *steady* while it has one sound connection and nothing is under way but traffic. A drive
/// then looks only at that connection.
pub struct Line {
    device: Device,
    connections: Connections,
    wake_at: Instant,
}

/// All of a line that [`Step`] doesn't borrow.
struct Connections {
    writes: Channel,
    polls: Pollers,
    readers: Readers,
    onlookers: Onlookers,
    ping: Dialer,
    source: WriteSource,
    aim: Aim,
    /// Settings that apply as soon as the present connections have finished their work.
    new_settings: Option<Box<Controller>>,
    is_wanted: bool,
    /// This node has had the device to itself since it last took it over.
    is_alone: bool,
    /// The connection was closed for being idle, and the next request will open another.
    is_released: bool,
    /// What the queue was last told, and how many connections had been made by then.
    reached: Option<(bool, u64)>,
    /// The same, of the time from which the device counts as silent.
    silent_from: Instant,
    /// The same, of whether the line is in working order.
    is_working: Option<bool>,
    workload: Workload,
    /// What the connection for writes is to do, while the line is steady.
    steady: Option<ChannelMode>,
}

impl Line {
    /// An idle line.
    pub fn new(settings: Controller, sockets: &mut impl Sockets) -> Self {
        sockets.configure(&settings);
        let connections = Connections {
            writes: Channel::new(SocketId::WRITES),
            polls: Pollers::new(),
            readers: Readers::new(),
            onlookers: Onlookers::new(),
            ping: Dialer::new(SocketId::PING),
            source: WriteSource::Own,
            aim: Aim::default(),
            new_settings: None,
            is_wanted: false,
            is_alone: false,
            is_released: false,
            reached: None,
            silent_from: Instant::NEVER,
            is_working: None,
            workload: Workload::default(),
            steady: None,
        };
        let device = Device { settings, ..Device::default() };
        Self { device, connections, wake_at: Instant::default() }
    }

    /// Notes that a socket has bytes to read, or that its stream has ended or failed.
    pub fn handle_ready(&mut self, socket: SocketId, is_ending: bool) {
        let found = match socket {
            SocketId::WRITES => self.connections.writes.connection.as_deref_mut(),
            _ => self.connections.open_mut().find(|open| open.stream.socket == socket),
        };
        found.into_iter().for_each(|connection| connection.handle_ready(is_ending));
    }

    /// Starts loading the connection for writes.
    pub fn prefetch(&self) {
        self.connections.writes.connection.as_deref().inspect(|&it| qgate_prefetch::prefetch(it));
    }

    /// Starts loading what that points to.
    pub fn prefetch_buffers(&self) {
        self.connections.writes.prefetch_batch();
        self.connections.writes.connection.as_ref().inspect(|it| it.prefetch_buffers());
    }

    /// Only reads the connection for writes, and reports its results. Says whether that has left
    /// nothing to do, so that the socket's news needs no [drive](Self::drive).
    pub fn receive(
        &mut self,
        now: Instant,
        sockets: &mut impl Sockets,
        queue: &mut impl RequestSource,
    ) -> bool {
        let step = &mut Step::new(now, queue, sockets, &mut self.device);
        let connections = &mut self.connections;
        connections.writes.receive(step);
        let is_done = connections.writes.idle_since() == now && step.queue.is_idle();
        let Some(mode) = connections.steady_mode(step).filter(|_| is_done) else { return false };
        self.wake_at = connections.follow_traffic(step, mode);
        true
    }

    /// Does all that can be done now: reads, reports results, connects, pulls and sends.
    pub fn drive(
        &mut self,
        now: Instant,
        sockets: &mut impl Sockets,
        queue: &mut impl RequestSource,
    ) {
        let step = &mut Step::new(now, queue, sockets, &mut self.device);
        self.wake_at = self.connections.drive(step);
    }

    /// Whether the connection for writes must have an answer before it takes another request.
    pub fn is_full(&self) -> bool {
        let connection = self.connections.writes.connection.as_ref();
        connection.is_some_and(|it| it.flights().count() >= self.device.settings.max_in_flight)
    }

    /// When to call [`Self::drive`] if nothing else happens first.
    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    /// Changes the settings. If that concerns the line, it finishes its requests and connects anew.
    pub fn reconfigure(&mut self, settings: Controller) {
        if settings.commanded_by != self.device.settings.commanded_by {
            self.device.health.hung_up_at = None;
        }
        // A new connection can trip the device's watchdog.
        if is_same_line(&self.device.settings, &settings) {
            self.device.settings.clone_from(&settings);
        }
        self.connections.new_settings =
            (settings != self.device.settings).then(|| Box::new(settings));
        (self.wake_at, self.connections.steady) = Default::default();
    }

    /// Changes where writes come from. The present connection finishes its requests first.
    pub fn set_write_source(&mut self, source: WriteSource) {
        if std::mem::replace(&mut self.connections.source, source) != source {
            self.connections.writes.handle_source(source);
            (self.wake_at, self.connections.steady) = Default::default();
        }
    }

    /// Resets every connection at once, and gives back every request in flight.
    pub fn close(
        &mut self,
        now: Instant,
        sockets: &mut impl Sockets,
        queue: &mut impl RequestSource,
    ) {
        let step = &mut Step::new(now, queue, sockets, &mut self.device);
        self.connections.close_all(step);
    }

    /// The line's state, diagnosis and counts.
    pub fn report(&self, now: Instant) -> Report {
        let Connections { is_wanted, is_alone, is_released, reached, writes, .. } =
            &self.connections;
        let state = match reached {
            _ if !is_wanted => LineState::Idle,
            // A follower's trial only connects, which says nothing of whether the device serves anybody.
            Some((true, _))
                if !is_alone && writes.connection.as_ref().is_none_or(|it| it.answers == 0) =>
            {
                LineState::Idle
            }
            Some((true, _)) => LineState::Up,
            None if *is_released || writes.connection.is_some() => LineState::Up,
            _ => LineState::Down,
        };
        let failing_for = writes.dialer.failing_since.map(|since| now.since(since));
        let mut report = self.device.health.report(now, state, self.device.holds_writes());
        if let Some(refusal) = Refusal::of(&self.device).filter(|_| state != LineState::Idle) {
            let outage = report.diagnosis.filter(|_| state == LineState::Down);
            let also = outage.map(|it| format!("; {it}")).unwrap_or_default();
            (report.diagnosis, report.is_only_slow) = (Some(format!("{refusal}{also}")), false);
        }
        let is_slow = self.device.speed.answer_time() + self.device.settings.gap >= OWN_TIME_MIN;
        Report { failing_for, is_slow, losses: self.device.link.losses, ..report }
    }
}

impl Connections {
    /// Returns when to do this again.
    fn drive(&mut self, step: &mut Step<'_>) -> Instant {
        if self.aim.follow(step) {
            self.steady = None;
        }
        if let Some(mode) = self.steady_mode(step) {
            self.writes.drive(step, mode);
            if self.steady_mode(step).is_some() {
                return self.follow_traffic(step, mode);
            }
        }
        self.review(step)
    }

    /// The mode that the last review gave the line, if another would find nothing new.
    fn steady_mode(&mut self, step: &Step<'_>) -> Option<ChannelMode> {
        let device = &*step.device;
        let is_steady = step.authority.is_wanted
            && step.authority.leads
            && self.reached == Some((true, device.health.connects))
            && self.writes.connection.as_ref().is_some_and(|it| it.is_sound())
            && self.writes.is_clear(device)
            && self.readers.is_at_rest(step)
            && !(device.must_reconnect || device.hangs_up.is_some() || device.is_single_use());
        self.steady.take_if(|_| !is_steady);
        debug_assert!(
            self.steady.is_none_or(|mode| mode == self.mode(step) && self.is_in_order(step))
        );
        self.steady
    }

    /// Does what follows from any request or answer, and says when the connection for writes is due.
    fn follow_traffic(&mut self, step: &mut Step<'_>, mode: ChannelMode) -> Instant {
        // A request that was lost or cut short says nothing about the device.
        let health = &mut step.device.health;
        let is_failing = health.is_failing();
        health.silent_since.take_if(|_| !is_failing && self.open().all(DeviceConnection::is_idle));
        if health.fails_successor() && self.source == WriteSource::Own {
            step.note(Trouble::FailsSuccessor);
        }
        self.report_silence(step);
        self.judge_speed(step, mode);
        let due_at = Some(step.backlog().due_at).filter(|&at| at > step.now);
        self.writes
            .wake_at(step.now, step.device, mode)
            .min(due_at.unwrap_or(Instant::NEVER))
            .min(self.aim.look_up_at)
    }

    /// Tells the queue from when nothing shows that a request in its way is with the device.
    fn report_silence(&mut self, step: &mut Step<'_>) {
        let oldest = self
            .writes
            .oldest_unacknowledged()
            .or_else(|| self.onlookers.channel.oldest_unacknowledged());
        let from = oldest.map_or(Instant::NEVER, |flight| {
            // A slow device may save its acknowledgement for its answer.
            let usual = step.device.speed.answered_within(flight.job.is_write());
            flight.sent_at + usual.max(step.timing().cutoff() / 4)
        });
        if std::mem::replace(&mut self.silent_from, from) != from {
            step.queue.handle_silence(from);
        }
    }

    /// Checks whether the writes to a slow device can meet their deadline.
    fn judge_speed(&mut self, step: &mut Step<'_>, mode: ChannelMode) {
        let (answers, settings) = (step.device.speed.answers(), step.settings());
        let speed = &step.device.speed;
        if settings.gap.is_zero() && (!speed.is_slow() || speed.answer_time() < OWN_TIME_MIN) {
            return;
        }
        let (at, backlog) = (step.now, step.backlog());
        let (expired, queued) = (backlog.expired_writes, backlog.writes as u64);
        let service = Service {
            each: step.device.speed.answer_time() + settings.gap,
            at_once: settings.max_in_flight as u32,
            waits_out_polls: !matches!(
                mode,
                ChannelMode::Serve(Accepts::Writes | Accepts::Writers, _)
            ),
            may_connect: settings.max_connections.is_none()
                && step.device.takes_further_connections(),
        };
        let timing = step.timing();
        let (sample, wait_max) =
            (Sample { at, answers, expired, queued }, timing.cutoff() - timing.wire_margin());
        if let Some(too_slow) = self.workload.judge(sample, service, wait_max) {
            step.device.health.note_too_slow(at, too_slow);
        }
    }

    fn open(&self) -> impl Iterator<Item = &DeviceConnection> {
        let polls = self.polls.pollers.iter().map(|poller| &poller.channel);
        [&self.writes, &self.onlookers.channel, &self.readers.channel, &self.readers.spare]
            .into_iter()
            .chain(polls)
            .filter_map(|channel| channel.connection.as_deref())
    }

    fn open_mut(&mut self) -> impl Iterator<Item = &mut DeviceConnection> {
        let polls = self.polls.pollers.iter_mut().map(|poller| &mut poller.channel);
        let Readers { channel, spare, .. } = &mut self.readers;
        [&mut self.writes, &mut self.onlookers.channel, channel, spare]
            .into_iter()
            .chain(polls)
            .filter_map(|it| it.connection.as_deref_mut())
    }
}

/// Whether they differ only in what the stations' side or the log goes by.
fn is_same_line(old: &Controller, new: &Controller) -> bool {
    let old = old.clone();
    old.clone()
        == Controller {
            name: old.name,
            port: old.port,
            floating_address: old.floating_address,
            floating_port: old.floating_port,
            tls_port: old.tls_port,
            udp_stations: old.udp_stations,
            gateway: old.gateway,
            repeat_window: old.repeat_window,
            run_once: old.run_once,
            station_timeout: old.station_timeout,
            watch: old.watch,
            commanded_by: old.commanded_by,
            on_drop: old.on_drop,
            pass: old.pass,
            may_reach: old.may_reach,
            pass_mbit_s: old.pass_mbit_s,
            ..new.clone()
        }
}
