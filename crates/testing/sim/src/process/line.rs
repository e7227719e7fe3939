//! The sockets of a process's lines, which [`tcp`] models.
//!
//! What a line sends waits in an outbox until the process's next step, so that a pause or a crash
//! can fall between the line's last look at the clock and the system call.
//!
//! [`tcp`]: crate::tcp

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use qgate_cell::{Instant, SocketState, Tenure};
use qgate_chain::WriteRef;
use qgate_config::Controller;
use qgate_device::{Dial, DialError, Guard, Overheard, Segment, SocketId, SocketPath, Sockets};
use qgate_fence::slew_max;
use qgate_modbus::{Access, Frame, classify};

use super::System;
use super::cpu::Work;
use crate::address::Shared;
use crate::clock::Clock;
use crate::env::{Env, trace};
use crate::tcp::{Socket, State};

/// The number of each open socket of a line, by its id.
pub(super) type LineSockets = [Option<usize>; SocketId::COUNT_MAX];

/// What a line has sent in the last step.
#[derive(Default)]
pub(super) struct Outbox {
    /// Each with the number of its socket.
    frames: Vec<(usize, Vec<u8>)>,
    /// The records of the writes among them, in order.
    writes: Vec<WriteRef>,
}

impl Outbox {
    pub(super) fn holds_write(&self) -> bool {
        !self.writes.is_empty()
    }

    pub(super) fn note_writes(&mut self, writes: &mut Vec<WriteRef>) {
        self.writes.append(writes);
    }

    /// Hands it to the kernel, and says whether it held anything.
    pub(super) fn send(&mut self, env: &mut Env, clock: &Clock) -> bool {
        if self.frames.is_empty() {
            return false;
        }
        let mut writes = self.writes.drain(..);
        for (socket, frame) in self.frames.drain(..) {
            let pdu = Frame::parse(&frame).ok().flatten().expect("the line sends whole frames").pdu;
            let write = (classify(pdu) != Ok(Access::Read)).then(|| writes.next()).flatten();
            if let Some(write) = write {
                trace!(env, "{} sends {write:?}", env.field.sockets[socket].caller.name);
            }
            env.field.sockets[socket].sent_at = Some(clock.read(env.now).instant);
            env.send_request(socket, write, &frame);
        }
        true
    }
}

impl System<'_> {
    fn controller(&self) -> usize {
        self.line.expect("the shard has chosen a line")
    }

    fn slot(&mut self, id: SocketId) -> &mut Option<usize> {
        let controller = self.controller();
        &mut self.host.lines[controller][id.0]
    }

    fn number(&self, id: SocketId) -> usize {
        self.host.lines[self.controller()][id.0]
            .expect("a line uses only the sockets that it has dialled")
    }

    fn socket(&self, id: SocketId) -> &Socket {
        &self.env.field.sockets[self.number(id)]
    }

    fn socket_mut(&mut self, id: SocketId) -> &mut Socket {
        let number = self.number(id);
        &mut self.env.field.sockets[number]
    }

    fn keep(&mut self, id: SocketId, socket: usize, source: SocketAddr) -> SocketPath {
        assert_eq!(self.slot(id).replace(socket), None, "the socket was open");
        self.work(Work::Dial);
        let settings = &self.env.settings;
        let guard = if settings.fence { Guard::Fence } else { Guard::None };
        SocketPath { source, guard, retransmit_after: settings.retransmit_after }
    }

    fn may_repair(&self) -> bool {
        let source = Shared::Source { cell: self.env.settings.cell_of(self.controller()) };
        self.env.addresses.standing(self.caller.node, source, Tenure::None).repairs_sockets
    }

    fn bytes_in_outbox(&self, id: SocketId) -> u64 {
        let own = self.host.outbox.frames.iter().filter(|&&(socket, _)| socket == self.number(id));
        own.map(|(_, frame)| frame.len() as u64).sum()
    }
}

impl Sockets for System<'_> {
    fn now(&self) -> Instant {
        self.caller.clock.read(self.env.now).instant
    }

    fn configure(&mut self, _: &Controller) {}

    fn dial(&mut self, id: SocketId, dial: Dial) -> Result<SocketPath, DialError> {
        let open = self.host.lines[self.controller()].iter().flatten();
        let held = open.filter(|&&it| !self.env.field.sockets[it].is_ping).count();
        let limit = self.env.settings.line_settings().max_connections.unwrap_or(usize::MAX);
        assert!(dial.is_ping || held < limit, "a line exceeds max_connections");
        let port = dial.source.map(|source| source.port());
        let socket = self.env.connect(self.caller, self.controller(), id, port, dial.is_ping);
        self.env.field.sockets[socket].is_shared = dial.is_shared;
        let own = Ipv4Addr::UNSPECIFIED.into();
        let address = dial.source.filter(|_| dial.is_shared).map_or(own, |source| source.ip());
        let source = SocketAddr::new(address, self.env.field.sockets[socket].port);
        Ok(self.keep(id, socket, source))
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
            self.host.outbox.frames.push((self.number(id), frame.to_vec()));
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

    fn can_interject(&self, _: SocketId) -> bool {
        self.env.settings.repairs
    }

    fn interject(&mut self, id: SocketId, segment: Segment<'_>) -> io::Result<()> {
        self.is_established(id)?;
        self.env.interject(self.number(id), segment);
        Ok(())
    }

    fn overhear(&mut self, id: SocketId) -> Option<Overheard> {
        self.socket_mut(id).overheard.as_mut()?.pop_front()
    }

    fn stop_overhearing(&mut self, id: SocketId) {
        self.socket_mut(id).overheard = None;
    }

    fn unacknowledged_bytes(&self, id: SocketId) -> u64 {
        self.socket(id).unacknowledged_bytes() + self.bytes_in_outbox(id)
    }

    fn unsent_bytes(&self, id: SocketId) -> u64 {
        self.socket(id).unsent_bytes() + self.bytes_in_outbox(id)
    }

    fn close(&mut self, id: SocketId) {
        let socket = self.number(id);
        *self.slot(id) = None;
        self.work(Work::Dial);
        self.host.outbox.frames.retain(|&(other, _)| other != socket);
        self.env.disconnect(socket, Duration::ZERO);
    }

    fn half_close(&mut self, _: SocketId) -> io::Result<()> {
        unreachable!("only a chain from an older format calls for that")
    }

    fn silence(&mut self, id: SocketId) {
        self.socket_mut(id).is_silenced = true;
    }

    fn park(&mut self, id: SocketId) -> io::Result<SocketState> {
        let state = self.may_repair().then(|| self.env.park_line(self.number(id)));
        state.flatten().ok_or(ErrorKind::ResourceBusy.into())
    }

    fn adopt(
        &mut self,
        id: SocketId,
        source: SocketAddr,
        state: &SocketState,
        _: Duration,
    ) -> Result<SocketPath, DialError> {
        let socket = self.env.parked_line(self.controller(), state).filter(|_| self.may_repair());
        let socket = socket.ok_or(DialError::Failed(ErrorKind::PermissionDenied.into()))?;
        self.env.adopt_line(self.caller, id, socket);
        Ok(self.keep(id, socket, source))
    }

    fn reset_parked(&mut self, _: SocketAddr, state: &SocketState) {
        self.env
            .parked_line(self.controller(), state)
            .inspect(|&it| self.env.reset_parked_line(it));
    }
}
