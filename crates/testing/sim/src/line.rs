//! A process's line to one controller: the real [`qgate_device::Line`], on the sockets of [`tcp`].
//!
//! What the line sends waits in an outbox until the process's next step, so that a pause or a crash
//! can fall between the line's last look at the clock and the system call.
//!
//! [`tcp`]: crate::tcp

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use qgate_cell::{ControllerId, Instant, Now};
use qgate_chain::WriteRef;
use qgate_config::Controller;
use qgate_device::{Dial, DialError, Guard, SocketId, SocketPath, Sockets};
use qgate_fence::slew_max;
use qgate_modbus::{Access, Frame, classify};

use crate::clock::{Clock, Time};
use crate::env::{Env, trace};
use crate::field::Caller;
use crate::process::Engine;
use crate::tcp::{Socket, State};

pub(crate) struct Line {
    pub(crate) id: ControllerId,
    line: qgate_device::Line<Engine>,
    table: SocketTable,
    /// The records of the writes in the outbox, in order.
    writes: Vec<WriteRef>,
}

/// What a line needs of its process for one step.
pub(crate) struct Step<'a> {
    pub(crate) env: &'a mut Env,
    pub(crate) engine: &'a mut Engine,
    pub(crate) caller: Caller,
    pub(crate) now: Now,
}

struct SocketTable {
    controller: usize,
    /// The number of each open socket, by its id.
    open: [Option<usize>; SocketId::COUNT_MAX],
    /// Frames, each with the number of its socket.
    outbox: Vec<(usize, Vec<u8>)>,
}

struct ModelledSockets<'a> {
    env: &'a mut Env,
    caller: Caller,
    table: &'a mut SocketTable,
}

impl Line {
    pub(crate) fn new(env: &mut Env, id: ControllerId, controller: usize, caller: Caller) -> Self {
        let settings = env.settings.line_settings();
        let open = [None; SocketId::COUNT_MAX];
        let mut table = SocketTable { controller, open, outbox: Vec::new() };
        let sockets = &mut ModelledSockets { env, caller, table: &mut table };
        Self { id, line: qgate_device::Line::new(id, settings, sockets), table, writes: Vec::new() }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.line.is_full()
    }

    pub(crate) fn sockets(&self) -> impl Iterator<Item = usize> {
        self.table.open.into_iter().flatten()
    }

    pub(crate) fn holds_write(&self) -> bool {
        !self.writes.is_empty()
    }

    /// When the line is next to be driven.
    pub(crate) fn due(&self, clock: &Clock) -> Time {
        clock.when(self.line.wake_at())
    }

    pub(crate) fn handle_ready(&mut self, socket: SocketId, is_ending: bool) {
        self.line.handle_ready(socket, is_ending);
    }

    /// Takes the answers that have come on the connection for writes.
    pub(crate) fn receive(&mut self, Step { env, engine, caller, now }: Step<'_>) {
        self.line.receive(
            now,
            &mut ModelledSockets { env, caller, table: &mut self.table },
            engine,
        );
    }

    /// Drives the line, and says whether it has left something in the outbox.
    pub(crate) fn drive(&mut self, Step { env, engine, caller, now }: Step<'_>) -> bool {
        self.line.set_write_source(engine.write_source(self.id));
        self.line.drive(now, &mut ModelledSockets { env, caller, table: &mut self.table }, engine);
        self.writes.append(&mut engine.journal().sending);
        !self.table.outbox.is_empty()
    }

    /// Hands the outbox to the kernel.
    pub(crate) fn send(&mut self, env: &mut Env, clock: &Clock) {
        let mut writes = self.writes.drain(..);
        for (socket, frame) in self.table.outbox.drain(..) {
            let pdu = Frame::parse(&frame).ok().flatten().expect("the line sends whole frames").pdu;
            let write = (classify(pdu) != Ok(Access::Read)).then(|| writes.next()).flatten();
            if let Some(write) = write {
                trace!(env, "{} sends {write:?}", env.field.sockets[socket].caller.name);
            }
            env.field.sockets[socket].sent_at = Some(clock.read(env.now).instant);
            env.send_request(socket, write, &frame);
        }
    }
}

impl ModelledSockets<'_> {
    fn number(&self, id: SocketId) -> usize {
        self.table.open[id.0].expect("a line uses only the sockets that it has dialled")
    }

    fn socket(&self, id: SocketId) -> &Socket {
        &self.env.field.sockets[self.number(id)]
    }

    fn socket_mut(&mut self, id: SocketId) -> &mut Socket {
        let number = self.number(id);
        &mut self.env.field.sockets[number]
    }

    fn bytes_in_outbox(&self, id: SocketId) -> u64 {
        let own = self.table.outbox.iter().filter(|&&(socket, _)| socket == self.number(id));
        own.map(|(_, frame)| frame.len() as u64).sum()
    }
}

impl Sockets for ModelledSockets<'_> {
    fn now(&self) -> Instant {
        self.caller.clock.read(self.env.now).instant
    }

    fn configure(&mut self, _: &Controller) {}

    fn dial(&mut self, id: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        let port = dial.source.map(|source| source.port());
        let socket = self.env.connect(self.caller, self.table.controller, id, port, dial.is_ping);
        self.env.field.sockets[socket].is_shared = dial.is_shared;
        let own = Ipv4Addr::UNSPECIFIED.into();
        let address = dial.source.filter(|_| dial.is_shared).map_or(own, |source| source.ip());
        assert_eq!(self.table.open[id.0].replace(socket), None, "the socket was open");
        let settings = &self.env.settings;
        Ok(SocketPath {
            source: SocketAddr::new(address, self.socket(id).port),
            guard: if settings.fence { Guard::Fence } else { Guard::None },
            retransmit_after: settings.retransmit_after,
        })
    }

    fn is_established(&mut self, id: SocketId) -> io::Result<bool> {
        match self.socket(id).state {
            State::Failed(why) => Err(why.into()),
            state => Ok(state == State::Established),
        }
    }

    fn is_current(&self, _: SocketId) -> bool {
        true
    }

    fn least_round_trip(&self, _: SocketId) -> Duration {
        self.env.settings.wire_time
    }

    fn fence(&mut self, id: SocketId, limit: Instant) -> io::Result<Instant> {
        // The real filter's clock may be slewed, so it closes early.
        let early = if limit == Instant::NEVER {
            Duration::ZERO
        } else {
            slew_max(limit.since(self.now()))
        };
        self.socket_mut(id).fenced_from = self.caller.clock.when(limit - early);
        Ok(limit - early)
    }

    fn send(&mut self, _: Instant, id: SocketId, bytes: &[u8]) -> io::Result<usize> {
        self.is_established(id)?;
        let mut rest = bytes;
        while let Ok(Some(frame)) = Frame::parse(rest) {
            let frame = rest.split_off(..frame.wire_len()).expect("the frame is in there");
            self.table.outbox.push((self.number(id), frame.to_vec()));
        }
        Ok(bytes.len() - rest.len())
    }

    fn sent_at(&self, id: SocketId) -> Option<Instant> {
        self.socket(id).sent_at.filter(|_| self.bytes_in_outbox(id) == 0)
    }

    fn receive(&mut self, _: Instant, id: SocketId, input: &mut Vec<u8>) -> io::Result<usize> {
        let inbox = &mut self.socket_mut(id).inbox;
        let length = inbox.len().min(input.capacity() - input.len());
        input.extend(inbox.drain(..length));
        match length {
            0 => self.is_established(id).and(Err(ErrorKind::WouldBlock.into())),
            _ => Ok(length),
        }
    }

    fn acknowledge(&mut self, _: SocketId) -> io::Result<()> {
        Ok(())
    }

    fn unacknowledged_bytes(&self, id: SocketId) -> u64 {
        self.socket(id).unacknowledged_bytes() + self.bytes_in_outbox(id)
    }

    fn unsent_bytes(&self, id: SocketId) -> u64 {
        self.socket(id).unsent_bytes() + self.bytes_in_outbox(id)
    }

    fn close(&mut self, id: SocketId) {
        let socket = self.number(id);
        self.table.open[id.0] = None;
        self.table.outbox.retain(|&(other, _)| other != socket);
        self.env.disconnect(socket, Duration::ZERO);
    }

    fn half_close(&mut self, _: SocketId) -> io::Result<()> {
        unreachable!("only a chain from an older format calls for that")
    }

    fn silence(&mut self, id: SocketId) {
        self.socket_mut(id).is_silenced = true;
    }
}
