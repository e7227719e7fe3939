//! The line to one controller, as a state machine with no I/O, clock or thread of its own.
//!
//! A [`Line`] takes requests from its device's queue, which decides their order, and gives each one back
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
//! | `profile` | What the line learns about its controller: `adapter`, `debts`, `link`, `probe`, `reuse`, `shapes`, `slow_commands`, `speed`, `strays` and `units` |
//! | `health` | Counters, and the diagnosis that names a setting |

mod channel;
mod codec;
mod connection;
pub(crate) mod destination;
mod dialer;
mod flight;
pub(crate) mod health;
mod onlookers;
pub(crate) mod pollers;
pub(crate) mod profile;
mod readers;
mod review;
pub(crate) mod sockets;
mod step;
pub(crate) mod stream;
pub(crate) mod timing;
mod workload;

use qgate_config::Controller;
use qgate_types::{Instant, WriteSource};

use self::channel::{Channel, ChannelMode};
use self::connection::DeviceConnection;
use self::destination::Aim;
use self::dialer::Dialer;
use self::health::{LineState, Refusal, Report, Trouble};
use self::onlookers::Onlookers;
use self::pollers::Pollers;
use self::profile::Profile;
use self::readers::Readers;
use self::sockets::{SocketId, Sockets};
use self::step::Step;
use self::workload::{OWN_TIME_MIN, Sample, Service, Workload};
use crate::request::Accepts;
use crate::{Device, Drive};

/// The connections to one controller, for as long as the queue wants any.
///
/// A line is *steady* while it has one sound connection and nothing is under way but traffic. A drive
/// then looks only at that connection.
pub(crate) struct Line {
    profile: Profile,
    connections: Connections,
    /// When to drive it if nothing else happens first.
    pub(crate) wake_at: Instant,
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
    workload: Workload,
    /// What the connection for writes is to do, while the line is steady.
    steady: Option<ChannelMode>,
}

impl Line {
    /// An idle line.
    pub(crate) fn new(settings: Controller, sockets: &mut dyn Sockets) -> Self {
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
            workload: Workload::default(),
            steady: None,
        };
        let profile = Profile { settings, ..Profile::default() };
        Self { profile, connections, wake_at: Instant::default() }
    }

    /// Notes that a socket has bytes to read, or that its stream has ended or failed.
    pub(crate) fn handle_ready(&mut self, socket: SocketId, is_ending: bool) {
        let found = match socket {
            SocketId::WRITES => self.connections.writes.connection.as_deref_mut(),
            _ => self.connections.open_mut().find(|open| open.stream.socket == socket),
        };
        found.into_iter().for_each(|connection| connection.handle_ready(is_ending));
    }

    /// Only reads the connection for writes. Says whether that has left nothing to do.
    pub(crate) fn receive(&mut self, device: &mut Device, drive: Drive<'_>) -> bool {
        let step = &mut Step::new(drive, device, &mut self.profile);
        let connections = &mut self.connections;
        connections.writes.receive(step);
        let is_done = connections.writes.idle_since() == step.now && step.device.is_idle();
        let Some(mode) = connections.steady_mode(step).filter(|_| is_done) else { return false };
        self.wake_at = connections.follow_traffic(step, mode);
        true
    }

    pub(crate) fn drive(&mut self, device: &mut Device, drive: Drive<'_>) -> bool {
        let step = &mut Step::new(drive, device, &mut self.profile);
        self.wake_at = self.connections.drive(step);
        !step.output.has_handshake()
    }

    /// Resets every connection at once, and gives back every request in flight.
    pub(crate) fn close(&mut self, device: &mut Device, drive: Drive<'_>) {
        self.connections.close_all(&mut Step::new(drive, device, &mut self.profile));
    }

    /// Whether it lacks ids, or may after new settings.
    pub(crate) fn may_lack_ids(&self) -> bool {
        !self.profile.settings.has_ids() || self.connections.new_settings.is_some()
    }

    /// Whether it may have a host name.
    pub(crate) fn may_have_name(&self) -> bool {
        self.connections.aim.look_up_at != Instant::NEVER
    }

    /// Whether the connection for writes must have an answer before it takes another request.
    pub(crate) fn is_full(&self) -> bool {
        let connection = self.connections.writes.connection.as_ref();
        connection.is_some_and(|it| it.flights().count() >= self.profile.settings.max_in_flight)
    }

    /// Changes the settings. If that concerns the line, it finishes its requests and connects anew.
    pub(crate) fn reconfigure(&mut self, settings: Controller) {
        if settings.commanded_by != self.profile.settings.commanded_by {
            self.profile.health.hung_up_at = None;
        }
        // A new connection can trip the device's watchdog.
        if is_same_line(&self.profile.settings, &settings) {
            self.profile.settings.clone_from(&settings);
        }
        self.connections.new_settings =
            (settings != self.profile.settings).then(|| Box::new(settings));
        (self.wake_at, self.connections.steady) = Default::default();
    }

    /// The line's state, diagnosis and counts.
    pub(crate) fn report(&self, now: Instant) -> Report {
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
        let mut report = self.profile.health.report(now, state, self.profile.holds_writes());
        if let Some(refusal) = Refusal::of(&self.profile).filter(|_| state != LineState::Idle) {
            let outage = report.diagnosis.filter(|_| state == LineState::Down);
            let also = outage.map(|it| format!("; {it}")).unwrap_or_default();
            (report.diagnosis, report.is_only_slow) = (Some(format!("{refusal}{also}")), false);
        }
        let answer_time = self.profile.speed.answer_time();
        let is_slow = answer_time + self.profile.settings.gap >= OWN_TIME_MIN;
        Report { failing_for, answer_time, is_slow, losses: self.profile.link.losses, ..report }
    }
}

impl Connections {
    /// Returns when to do this again.
    fn drive(&mut self, step: &mut Step<'_>) -> Instant {
        // The present connection finishes its requests first.
        if std::mem::replace(&mut self.source, step.cell.source) != step.cell.source {
            self.writes.handle_source(self.source);
            self.steady = None;
        }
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
        let profile = &*step.profile;
        let is_steady = step.cell.is_wanted
            && step.cell.source == self.source
            && step.cell.leads
            && self.reached == Some((true, profile.health.connects))
            && self.writes.connection.as_ref().is_some_and(|it| it.is_sound())
            && self.writes.is_clear(profile)
            && self.readers.is_at_rest(step)
            && !(profile.must_reconnect || profile.hangs_up.is_some() || profile.is_single_use());
        self.steady.take_if(|_| !is_steady);
        debug_assert!(
            self.steady.is_none_or(|mode| mode == self.mode(step) && self.is_in_order(step))
        );
        self.steady
    }

    /// Does what follows from any request or answer, and says when the connection for writes is due.
    fn follow_traffic(&mut self, step: &mut Step<'_>, mode: ChannelMode) -> Instant {
        // A request that was lost or cut short says nothing about the device.
        let health = &mut step.profile.health;
        let is_failing = health.is_failing();
        health.silent_since.take_if(|_| !is_failing && self.open().all(DeviceConnection::is_idle));
        if health.fails_successor() && self.source == WriteSource::Own {
            step.note(Trouble::FailsSuccessor);
        }
        self.report_silence(step);
        self.judge_speed(step, mode);
        let due_at = Some(step.queue().due_at).filter(|&at| at > step.now);
        self.writes
            .wake_at(step.now, step.profile, mode)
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
            let usual = step.profile.speed.answered_within(flight.job.is_write());
            flight.sent_at + usual.max(step.timing().cutoff() / 4)
        });
        step.device.queue.silent_from = Some(from);
    }

    /// Checks whether the writes to a slow device can meet their deadline.
    fn judge_speed(&mut self, step: &mut Step<'_>, mode: ChannelMode) {
        let (answers, settings) = (step.profile.speed.answers(), step.settings());
        let speed = &step.profile.speed;
        if settings.gap.is_zero() && (!speed.is_slow() || speed.answer_time() < OWN_TIME_MIN) {
            return;
        }
        let (at, queue) = (step.now, step.queue());
        let (expired, queued) = (queue.expired_writes, queue.waiting_writes() as u64);
        let service = Service {
            each: step.profile.speed.answer_time() + settings.gap,
            at_once: settings.max_in_flight as u32,
            waits_out_polls: !matches!(
                mode,
                ChannelMode::Serve(Accepts::Writes | Accepts::Writers, _)
            ),
            may_connect: settings.max_connections.is_none()
                && step.profile.takes_further_connections(),
        };
        let timing = step.timing();
        let (sample, wait_max) =
            (Sample { at, answers, expired, queued }, timing.cutoff() - timing.wire_margin());
        if let Some(too_slow) = self.workload.judge(sample, service, wait_max) {
            step.profile.health.note_too_slow(at, too_slow);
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
            separate_device: old.separate_device,
            repeat_window: old.repeat_window,
            run_once: old.run_once,
            station_timeout: old.station_timeout,
            watch: old.watch,
            commanded_by: old.commanded_by,
            watchdog: old.watchdog,
            on_drop: old.on_drop,
            pass: old.pass,
            may_reach: old.may_reach,
            pass_mbit_s: old.pass_mbit_s,
            ..new.clone()
        }
}
