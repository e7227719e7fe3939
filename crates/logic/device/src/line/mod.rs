//! The line to one controller, as a state machine with no I/O, clock or thread of its own.
//!
//! A [`Line`] takes requests from its device's queue, which decides their order, and gives each one back
//! with the truth about what became of it. It reaches the controller through [`Sockets`], which
//! are the kernel's in a node (`qgate-device-io`) and a model of TCP in the simulator.
//!
//! | module | its one job |
//! | --- | --- |
//! | `review` | Which connections should exist, and whether the controller is in reach |
//! | `unasked` | The limits of what the line does of its own accord |
//! | `destination` | The address that a host name stands for |
//! | `pollers` | The further connections that carry a slow controller's polls |
//! | `readers` | The one that such a controller gets by default, once it has passed a trial |
//! | `onlookers` | The second connection, which keeps other stations' polls from feeding a watchdog |
//! | `channel` | One place for a connection: opening it, filling it and replacing it |
//! | `dialer` | Handshakes, and the port that they come from |
//! | `pace` | How soon a device that turns connections away gets the next |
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
mod pace;
pub(crate) mod pollers;
pub(crate) mod profile;
pub(crate) mod readers;
mod review;
pub(crate) mod sockets;
mod step;
pub(crate) mod stream;
pub(crate) mod timing;
mod unasked;
mod workload;

use qgate_config::Controller;
use qgate_types::{Instant, WriteSource};

use self::channel::{Channel, ChannelMode};
use self::connection::DeviceConnection;
use self::destination::Aim;
use self::dialer::Dialer;
use self::health::{LineState, Refusal, Report};
use self::onlookers::Onlookers;
use self::pollers::Pollers;
use self::profile::Profile;
use self::readers::{Readers, Vetting};
use self::sockets::{SocketId, Sockets};
use self::step::Step;
use self::workload::{OWN_TIME_MIN, Sample, Service, Workload};
use crate::request::Accepts;
use crate::{Device, Drive};

/// The connections to one controller, for as long as the queue wants any.
///
/// A line is [*steady*](Profile::is_steady) while it has one sound connection and nothing is under way
/// but ordinary traffic. A drive then only reads and fills that connection. Any other runs a review.
pub(crate) struct Line {
    profile: Profile,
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
    /// The one for writes stays open under those.
    keeps_connection: bool,
    is_wanted: bool,
    /// This node has had the device to itself since it last took it over.
    is_alone: bool,
    /// The connection was closed for being idle, and the next request will open another.
    is_released: bool,
    /// What the queue was last told, and how many connections had been made by then.
    reached: Option<(bool, u64)>,
    workload: Workload,
    /// When to reset a closed connection whose other half the device has left open.
    sweep_at: Instant,
    /// What the last review gave the connection for writes to do.
    mode: ChannelMode,
}

impl Device {
    /// Whether it has been given a line, and so sockets.
    pub fn has_line(&self) -> bool {
        self.line.is_some()
    }

    /// Whether a drive may depend on a connection that is open here.
    pub(crate) fn has_written_connection(&self) -> bool {
        let connection =
            self.line.as_ref().and_then(|it| it.connections.writes.connection.as_ref());
        connection.is_some_and(|it| it.has_written)
    }

    /// Gives it a line, which must ask for the reads that an earlier one may not have seen answered.
    pub fn open_line(&mut self, settings: Controller, sockets: &mut dyn Sockets) {
        sockets.configure(&settings);
        let connections = Connections {
            writes: Channel::new(SocketId::WRITES),
            polls: Pollers::default(),
            readers: Readers::new(),
            onlookers: Onlookers::new(),
            ping: Dialer::new(SocketId::PING),
            source: WriteSource::Own,
            aim: Aim::default(),
            new_settings: None,
            keeps_connection: false,
            is_wanted: false,
            is_alone: false,
            is_released: false,
            reached: None,
            workload: Workload::default(),
            sweep_at: Instant::NEVER,
            mode: ChannelMode::Rest,
        };
        let line =
            Line { profile: Profile::new(settings), connections, wake_at: Instant::default() };
        assert!(
            self.line.replace(Box::new(line)).is_none(),
            "an earlier line would keep its requests"
        );
        self.holds.handle_elected();
        self.has_new_line = true;
    }

    /// Resets every connection at once, and ends every request in flight.
    pub fn close_line(&mut self, drive: Drive<'_>) {
        let Line { profile, connections, .. } = &mut *self.line.take().expect("it has been opened");
        connections.close_all(&mut Step::new(drive, self, profile));
    }

    /// Notes that a socket has had its handshake, or bytes, or perhaps its end.
    pub fn handle_ready(&mut self, socket: SocketId, is_ending: bool) {
        let connections = &mut self.line.as_mut().expect("it has sockets").connections;
        let found = match socket {
            SocketId::WRITES => connections.writes.connection.as_deref_mut(),
            _ => connections.open_mut().find(|open| open.stream.socket == socket),
        };
        found.into_iter().for_each(|connection| connection.handle_ready(is_ending));
    }

    /// Only takes the replies on the connection for writes. Says whether that has left nothing to
    /// do, so that the socket's news needs no [drive](Self::drive).
    pub fn receive(&mut self, drive: Drive<'_>) -> bool {
        self.with_line(drive, |connections, step| {
            connections.writes.receive(step);
            let is_done = step.device.is_idle() && connections.writes.idle_since() == step.now;
            is_done.then(|| connections.stay_steady(step))?
        })
    }

    /// Does all that can be done now: takes replies, ends requests, connects and sends. Says whether it
    /// has finished, and has not stopped at a [handshake](crate::LineEvent::Handshake).
    #[must_use]
    pub fn drive(&mut self, drive: Drive<'_>) -> bool {
        self.with_line(drive, |connections, step| {
            Some(connections.drive(step)).filter(|_| !step.output.has_handshake())
        })
    }

    /// When to drive it if nothing else happens first.
    pub fn wake_at(&self) -> Instant {
        self.line.as_ref().map_or(Instant::NEVER, |it| it.wake_at)
    }

    /// Whether the next drive may look at [`CellState::details`](crate::CellState::details).
    pub fn needs_details(&self) -> bool {
        self.may_lack_ids()
            || self.line.as_ref().is_some_and(|it| it.connections.aim.look_up_at != Instant::NEVER)
    }

    /// Whether its replies lack ids, or may after new settings.
    pub fn may_lack_ids(&self) -> bool {
        self.line
            .as_ref()
            .is_some_and(|it| !it.profile.has_ids() || it.connections.new_settings.is_some())
    }

    /// How many polls and `committed` writes wait only because its connection for writes is full.
    pub fn backlog(&self, committed: u64) -> usize {
        let Some(line) = self.line.as_ref().filter(|_| !self.queue.is_empty()) else { return 0 };
        let in_flight = line.connections.writes.connection.iter().flat_map(|it| it.flights());
        let is_full = in_flight.count() >= line.profile.settings.max_in_flight;
        if is_full { self.queue.ready_requests(committed) } else { 0 }
    }

    /// Its line's state, diagnosis and counts.
    pub fn report(&self, now: Instant) -> Report {
        self.line.as_ref().map(|it| it.report(now)).unwrap_or_default()
    }

    /// Changes the settings. If that concerns the line, it finishes its requests first.
    pub fn reconfigure_line(&mut self, settings: Controller) {
        let Line { profile, connections, wake_at } =
            &mut **self.line.as_mut().expect("it has been opened");
        if settings.commanded_by != profile.settings.commanded_by {
            profile.health.hung_up_at = None;
        }
        // A new connection can trip the device's watchdog.
        connections.keeps_connection =
            connections.writes.is_served() && !settings.reconnects_after(&profile.settings);
        if is_same_line(&profile.settings, &settings) {
            profile.settings.clone_from(&settings);
        }
        connections.new_settings = (settings != profile.settings).then(|| Box::new(settings));
        (*wake_at, profile.is_steady) = (Instant::default(), false);
    }

    /// Runs `act`, which says when the line is next due if it has finished. Says whether it has.
    fn with_line(
        &mut self,
        drive: Drive<'_>,
        act: impl FnOnce(&mut Connections, &mut Step<'_>) -> Option<Instant>,
    ) -> bool {
        let mut line = self.line.take().expect("only a device with sockets is driven");
        let wake_at = act(&mut line.connections, &mut Step::new(drive, self, &mut line.profile));
        line.wake_at = wake_at.unwrap_or_default();
        self.line = Some(line);
        wake_at.is_some()
    }
}

impl Line {
    /// What a successor must know at once, if the connection for writes may go to it.
    pub(crate) fn vetting_if_carriable(&self) -> Option<Vetting> {
        self.connections.writes.can_promise().then(|| self.connections.readers.vetting())
    }

    pub(crate) fn final_vetting(&self) -> Option<Vetting> {
        self.connections.readers.final_vetting()
    }

    pub(crate) fn take_vetting(&mut self, vetting: Vetting) {
        self.connections.readers.take_vetting(vetting);
    }

    fn report(&self, now: Instant) -> Report {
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
        let answer_time = self.profile.speed.longest_answer_time();
        let is_slow = self.profile.speed.answer_time() + self.profile.settings.gap >= OWN_TIME_MIN;
        Report { failing_for, answer_time, is_slow, losses: self.profile.link.losses, ..report }
    }
}

impl Connections {
    /// Returns when to do this again.
    fn drive(&mut self, step: &mut Step<'_>) -> Instant {
        let has_moved = self.aim.look_up_at != Instant::NEVER && self.aim.follow(step);
        step.profile.is_steady &= !has_moved && self.is_cell_unchanged(step);
        if step.profile.is_steady
            && let ChannelMode::Serve(accepts, _) = self.mode
        {
            self.writes.drive_steadily(step, accepts);
        }
        self.stay_steady(step).unwrap_or_else(|| self.review(step))
    }

    fn is_cell_unchanged(&self, step: &Step<'_>) -> bool {
        step.cell.is_wanted && step.cell.leads && step.cell.source == self.source
    }

    /// Says when the line is next due, unless it needs a review.
    fn stay_steady(&mut self, step: &mut Step<'_>) -> Option<Instant> {
        let connection = self.writes.connection.as_ref().filter(|_| step.profile.is_steady)?;
        let steady_until = connection.steady_until(&step.timing());
        if step.now >= steady_until.min(self.sweep_at) || !self.is_cell_unchanged(step) {
            return None;
        }
        if step.profile.speed.is_slow() {
            self.judge_speed(step);
            if !self.readers.is_at_rest(step) {
                return None;
            }
        }
        step.device.queue.silent_from = None;
        Some(steady_until.min(self.next_chore(step)))
    }

    /// When the queue has something ready that waits for no event, or the name or the sockets need a look.
    fn next_chore(&self, step: &Step<'_>) -> Instant {
        let (due_at, own_at) = (step.queue().due_at, self.aim.look_up_at.min(self.sweep_at));
        if due_at > step.now { due_at.min(own_at) } else { own_at }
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
    fn judge_speed(&mut self, step: &mut Step<'_>) {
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
                self.mode,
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
        [&self.writes, &self.onlookers.channel, &self.readers.channel]
            .into_iter()
            .chain(&self.readers.others)
            .chain(polls)
            .filter_map(|channel| channel.connection.as_deref())
    }

    fn open_mut(&mut self) -> impl Iterator<Item = &mut DeviceConnection> {
        let polls = self.polls.pollers.iter_mut().map(|poller| &mut poller.channel);
        let Readers { channel, others, .. } = &mut self.readers;
        [&mut self.writes, &mut self.onlookers.channel, channel]
            .into_iter()
            .chain(others)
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
            interlocks: old.interlocks,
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
