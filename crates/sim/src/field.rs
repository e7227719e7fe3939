//! The controllers, the wires to them, and the kernel's part of each connection, with its fence.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_chain::WriteRef;

use crate::NodeIndex;
use crate::clock::{Clock, Time, between, ms};
use crate::env::{Action, Env, trace};
use crate::history::Delivery;
use crate::line::LineNews;
use crate::process::Input;

/// All controllers, and every connection that was ever opened to one.
pub(crate) struct Field {
    pub(crate) controllers: Vec<Controller>,
    sockets: Vec<Socket>,
}

#[derive(Clone, Default)]
pub(crate) struct Controller {
    /// Until then, it takes requests in but doesn't work on them.
    busy_until: Time,
    /// Until then, it carries out requests without answering.
    pub(crate) silent_until: Time,
    /// Until then, no packet passes between it and each node.
    pub(crate) cut_until: [Time; 3],
    /// Until then, packets between it and each node lie in the network, beyond the fence.
    pub(crate) stalled_until: [Time; 3],
    /// Each node's wire keeps its packets in order.
    last_arrival: [Time; 3],
    connections: Vec<usize>,
}

/// Who opens a connection or sends a packet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) process: usize,
    pub(crate) node: NodeIndex,
    pub(crate) clock: Clock,
}

struct Socket {
    caller: Caller,
    controller: usize,
    /// Sent by the process, but not yet past the fence and onto a working wire.
    queue: VecDeque<Segment>,
    sent: usize,
    acknowledged: usize,
    closed: bool,
}

/// One request in a connection.
#[derive(Debug)]
pub(crate) struct Segment {
    number: usize,
    sent: Time,
    stalled: bool,
    write: Option<(WriteRef, Instant)>,
    pdu: Arc<[u8]>,
}

#[derive(Debug)]
pub(crate) enum FieldAction {
    Accept {
        socket: usize,
    },
    Retransmit {
        socket: usize,
    },
    Arrive {
        socket: usize,
        segment: Segment,
    },
    Answer {
        socket: usize,
        number: usize,
        pdu: Arc<[u8]>,
    },
    /// The controller notices that the other end has gone.
    Forget {
        socket: usize,
    },
}

impl Controller {
    pub(crate) fn stall(&mut self, until: Time) {
        self.busy_until = self.busy_until.max(until);
    }

    /// Ends its faults. It still answers in order, so a backlog stays.
    pub(crate) fn heal(&mut self) {
        (self.silent_until, self.cut_until) = Default::default();
    }
}

impl Field {
    pub(crate) fn new(controllers: usize) -> Self {
        Self { controllers: vec![Controller::default(); controllers], sockets: Vec::new() }
    }

    /// Whether the controller's TCP stack has acknowledged a request.
    pub(crate) fn is_acknowledged(&self, socket: usize, number: usize) -> bool {
        number < self.sockets[socket].acknowledged
    }
}

impl Env {
    /// Starts a connection, and returns its number.
    pub(crate) fn connect(&mut self, caller: Caller, controller: usize) -> usize {
        let socket = self.field.sockets.len();
        let queue = VecDeque::new();
        let state = Socket { caller, controller, queue, sent: 0, acknowledged: 0, closed: false };
        self.field.sockets.push(state);
        self.cross_wire(socket, FieldAction::Accept { socket });
        socket
    }

    /// Hands a request to the kernel, and returns its number in the connection.
    pub(crate) fn send_request(
        &mut self,
        socket: usize,
        write: Option<(WriteRef, Instant)>,
        pdu: &[u8],
    ) -> usize {
        let state = &mut self.field.sockets[socket];
        let number = state.sent;
        state.sent += 1;
        state.queue.push_back(Segment {
            number,
            sent: self.now,
            stalled: false,
            write,
            pdu: pdu.into(),
        });
        if state.queue.len() == 1 {
            self.transmit(socket);
        }
        number
    }

    /// Resets a connection from the node's end. The controller notices after `delay`.
    pub(crate) fn disconnect(&mut self, socket: usize, delay: Duration) {
        let state = &mut self.field.sockets[socket];
        state.closed = true;
        state.queue.clear();
        let noticed = (self.now + self.settings.wire_time + delay).max(self.stall_end(socket));
        self.at(noticed, Action::Field(FieldAction::Forget { socket }));
    }

    /// Resets all of a controller's connections from its own end.
    pub(crate) fn hang_up(&mut self, controller: usize) {
        for socket in std::mem::take(&mut self.field.controllers[controller].connections) {
            self.tell_caller(socket, LineNews::Reset);
        }
    }

    pub(crate) fn handle_field(&mut self, action: FieldAction) {
        match action {
            FieldAction::Accept { socket } => self.accept(socket),
            FieldAction::Retransmit { socket } => self.transmit(socket),
            FieldAction::Arrive { socket, segment } => self.deliver(socket, segment),
            FieldAction::Answer { socket, number, pdu } => {
                self.tell_caller(socket, LineNews::Answer { number, pdu });
            }
            FieldAction::Forget { socket } => {
                self.controller(socket).connections.retain(|&other| other != socket);
            }
        }
    }

    fn accept(&mut self, socket: usize) {
        if self.is_wire_cut(socket) || self.field.sockets[socket].closed {
            return;
        }
        if self.settings.one_connection && !self.controller(socket).connections.is_empty() {
            return self.tell_caller(socket, LineNews::Reset);
        }
        self.controller(socket).connections.push(socket);
        self.tell_caller(socket, LineNews::Connected);
    }

    /// Sends what the kernel holds. This goes on while the process is paused.
    fn transmit(&mut self, socket: usize) {
        while let Some(segment) = self.field.sockets[socket].queue.front() {
            let now = self.field.sockets[socket].caller.clock.read(self.now).instant;
            if self.settings.fence && segment.write.is_some_and(|(_, deadline)| now > deadline) {
                return trace!(self, "the fence stops {:?}", segment.write);
            }
            if self.is_wire_cut(socket) {
                let backoff = between(&mut self.rng, ms(2), ms(60));
                return self.after(backoff, Action::Field(FieldAction::Retransmit { socket }));
            }
            let mut segment = self.field.sockets[socket].queue.pop_front().expect("it has a front");
            segment.stalled = self.now < self.stall_end(socket);
            self.cross_wire(socket, FieldAction::Arrive { socket, segment });
        }
    }

    fn deliver(&mut self, socket: usize, segment: Segment) {
        if !self.controller(socket).connections.contains(&socket) {
            return self.tell_caller(socket, LineNews::Reset);
        }
        let Segment { number, sent, stalled, write, pdu } = segment;
        if !self.is_wire_cut(socket) {
            self.field.sockets[socket].acknowledged = number + 1;
        }
        let (now, service_time) = (self.now, self.about(self.settings.service_time));
        let device = self.controller(socket);
        device.busy_until = device.busy_until.max(now) + service_time;
        let (done, answers) = (device.busy_until, now >= device.silent_until);
        let answer = answers.then(|| self.compose_answer(&pdu));
        if let Some(pdu) = answer.clone() {
            self.at(done, Action::Field(FieldAction::Answer { socket, number, pdu }));
        }
        let (controller, write) = (self.field.sockets[socket].controller, write.map(|pair| pair.0));
        trace!(self, "plc{controller} receives {pdu:02x?} {write:?}");
        let cell = self.settings.cell_of(controller);
        let delivery =
            Delivery { sent, arrived: now, stalled, controller, cell, write, pdu, answer };
        self.history.deliveries.push(delivery);
    }

    /// An echo or an exception for a plain write. Any other answer is unlike all others.
    fn compose_answer(&mut self, request: &[u8]) -> Arc<[u8]> {
        match request[0] {
            function @ (6 | 16) if self.chance(0.05) => [function | 0x80, 2].into(),
            6 | 16 => request[..request.len().min(5)].into(),
            function => {
                let serial = self.history.deliveries.len().to_be_bytes();
                [&[function, 8], &serial[..]].concat().into()
            }
        }
    }

    fn cross_wire(&mut self, socket: usize, action: FieldAction) {
        let arrival = (self.now + self.about(self.settings.wire_time)).max(self.stall_end(socket));
        let node = self.field.sockets[socket].caller.node;
        let last_arrival = &mut self.controller(socket).last_arrival[node];
        *last_arrival = arrival.max(*last_arrival);
        let in_order = *last_arrival;
        self.at(in_order, Action::Field(action));
    }

    fn tell_caller(&mut self, socket: usize, news: LineNews) {
        let Socket { caller, controller, .. } = self.field.sockets[socket];
        if !self.is_wire_cut(socket) {
            let input = Input::Line { controller, socket, news };
            let action = Action::Input { process: caller.process, input };
            self.at((self.now + self.settings.wire_time / 2).max(self.stall_end(socket)), action);
        }
    }

    fn stall_end(&self, socket: usize) -> Time {
        let Socket { caller, controller, .. } = self.field.sockets[socket];
        self.field.controllers[controller].stalled_until[caller.node]
    }

    fn is_wire_cut(&self, socket: usize) -> bool {
        let Socket { caller, controller, .. } = self.field.sockets[socket];
        self.now < self.field.controllers[controller].cut_until[caller.node]
    }

    fn controller(&mut self, socket: usize) -> &mut Controller {
        &mut self.field.controllers[self.field.sockets[socket].controller]
    }
}
