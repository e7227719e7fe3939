//! Reads a controller over the same lines that a node uses, so that it has the same quirks allowed.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Token};
use qgate_cell::{Instant, Timing};
use qgate_chain::{Origin, Summary};
use qgate_config::Controller;
use qgate_device::{
    Asker, CellState, Clock, ControllerConfig, Device, DeviceOutput, Drive, LineEvent, PollEnd,
    RequestEvent, Requester, SocketId,
};
use qgate_device_io::{DeviceSockets, TcpSockets};
use qgate_fence::{Fence, Policy, now_ns};
use qgate_modbus::Exception;

/// Most devices answer to unit 1, and a gateway usually has one.
const UNIT_DEFAULT: u8 = 1;

/// Clients of one controller, each with one connection.
pub(super) struct Clients {
    settings: Controller,
    interface: Option<NonZeroU32>,
    poll: mio::Poll,
    clients: Vec<Client>,
}

struct Client {
    device: Device,
    sockets: DeviceSockets,
    /// The number of its latest read, and when that left.
    reads: u64,
    sent_at: Option<Instant>,
    /// How long the answer took and its exception, if an answer came.
    result: Option<Option<(Duration, Option<Exception>)>>,
    is_out_of_reach: bool,
}

impl Clients {
    pub(super) fn new(settings: Controller, interface: Option<NonZeroU32>) -> io::Result<Self> {
        let (keep_alive, idle_close) = Default::default();
        let settings = Controller { max_connections: None, keep_alive, idle_close, ..settings };
        Ok(Self { settings, interface, poll: mio::Poll::new()?, clients: Vec::new() })
    }

    pub(super) fn add(&mut self) -> io::Result<()> {
        let fence = Fence::raise(Policy::Off, []).map_err(io::Error::other)?;
        let registry = Arc::new(self.poll.registry().try_clone()?);
        let first = self.clients.len() * SocketId::COUNT_MAX;
        let sockets = TcpSockets::new(fence, registry, move |id| Token(first + id.0));
        let mut sockets = DeviceSockets::from(sockets.with_interface(self.interface));
        // No write is ever sent, so none is short of time, and the caller gives a read up.
        let (deadline, timeout) = (Duration::MAX, Duration::MAX);
        let mut device = Device::new(ControllerConfig { deadline, timeout, ..Default::default() });
        device.open_line(self.settings.clone(), &mut sockets);
        let (reads, sent_at, result, is_out_of_reach) = Default::default();
        self.clients.push(Client { device, sockets, reads, sent_at, result, is_out_of_reach });
        Ok(())
    }

    /// Whether each client still has the first connection that it made.
    pub(super) fn are_undisturbed(&self) -> bool {
        self.clients.iter().all(|it| it.device.report(now()).connects == 1)
    }

    /// Has these clients read the probe at the same moment, and gives the slowest answer's time.
    pub(super) fn read(&mut self, which: Range<usize>) -> io::Result<Duration> {
        let Controller { probe_unit, settle, gap, timeout, .. } = self.settings;
        let (unit, pdu) = (probe_unit.unwrap_or(UNIT_DEFAULT), self.settings.probe_pdu());
        self.clients[which.clone()].iter_mut().for_each(|it| it.ask(unit, &pdu));
        let is_done = |it: &Client| it.result.is_some() || it.is_out_of_reach;
        let give_up_at = now() + settle + gap + 2 * timeout;
        self.run_until(give_up_at, |clients| clients[which.clone()].iter().all(is_done))?;
        let mut times = self.clients[which].iter().map(|client| client.result(unit));
        times.try_fold(Duration::ZERO, |slowest, time| Ok(slowest.max(time?)))
    }

    /// Has the first client read a `unit`, and gives the time of its exception 11, if that comes.
    pub(super) fn time_dead_unit(&mut self, unit: u8) -> Option<Duration> {
        self.settings.probe_unit = Some(unit);
        _ = self.read(0..1);
        let (took, exception) = self.clients[0].result??;
        (exception == Some(Exception::GATEWAY_NO_ANSWER)).then_some(took)
    }

    fn run_until(&mut self, end: Instant, is_done: impl Fn(&[Client]) -> bool) -> io::Result<()> {
        let mut events = Events::with_capacity(SocketId::COUNT_MAX);
        loop {
            self.clients.iter_mut().for_each(Client::drive);
            if is_done(&self.clients) || now() >= end {
                return Ok(());
            }
            let wake_at = self.clients.iter().map(|it| it.device.wake_at()).fold(end, Instant::min);
            match self.poll.poll(&mut events, Some(wake_at.since(now()))) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                let Token(number) = event.token();
                let socket = SocketId(number % SocketId::COUNT_MAX);
                let is_ending = event.is_read_closed() || event.is_error();
                self.clients[number / SocketId::COUNT_MAX].device.handle_ready(socket, is_ending);
            }
        }
    }
}

impl Client {
    fn ask(&mut self, unit: u8, pdu: &[u8]) {
        (self.reads, self.sent_at, self.result) = (self.reads + 1, None, None);
        let origin = Origin { incarnation: 0, sequence: self.reads };
        let asker = Asker {
            requester: Requester { peer: None, origin },
            station: SocketAddr::from(([0; 4], 0)).into(),
            connection: 0,
            route: 0,
            outlasts_route: false,
            is_awaited: false,
        };
        self.device.queue.clear_polls();
        self.device.push_poll(Clock::at(now()), &Timing::new(Duration::MAX), (unit, pdu), asker);
    }

    fn drive(&mut self) {
        let (began, chain, mut output) = (now(), Summary::default(), DeviceOutput::default());
        let (cell, sockets) = (&CellState::without_cell(began, &chain), &mut self.sockets);
        let drive = Drive { cell, sockets, before_sending: &mut |_| {}, output: &mut output };
        assert!(self.device.drive(drive), "only a write's connection needs a handshake's proof");
        if !self.device.queue.has_polls() {
            self.sent_at.get_or_insert(began);
        }
        for event in output.requests {
            if let RequestEvent::PollEnded(asker, end) = event
                && asker.requester.origin.sequence == self.reads
            {
                let took = now().since(self.sent_at.unwrap_or(began));
                self.result = Some(match end {
                    PollEnd::Answered(pdu, _) => {
                        Some((took, Exception::of_reply(&output.answers[pdu])))
                    }
                    PollEnd::Ignored | PollEnd::Lost => None,
                });
            }
        }
        for event in output.line {
            if let LineEvent::Reach(reached) = event {
                self.is_out_of_reach = !reached;
            }
        }
    }

    fn result(&self, unit: u8) -> io::Result<Duration> {
        let why = match self.result.flatten() {
            Some((_, Some(it @ (Exception::GATEWAY_NO_PATH | Exception::GATEWAY_NO_ANSWER)))) => {
                format!("unit {unit} got {it}; check probe_unit")
            }
            // Any other exception comes from the device itself, and so is an answer.
            Some((time, _)) => return Ok(time),
            None => self.device.report(now()).diagnosis.unwrap_or("no answer came".into()),
        };
        Err(io::Error::other(why))
    }
}

impl Drop for Client {
    /// Closes its connections as a node would.
    fn drop(&mut self) {
        let (chain, output) = (Summary::default(), &mut DeviceOutput::default());
        let (cell, sockets) = (&CellState::without_cell(now(), &chain), &mut self.sockets);
        self.device.close_line(Drive { cell, sockets, before_sending: &mut |_| {}, output });
    }
}

fn now() -> Instant {
    Instant(now_ns())
}
