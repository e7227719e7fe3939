//! The controllers. [`tcp`](crate::tcp) has the connections to them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qgate_modbus::{Exception, Frame, Span, Write};

use crate::NodeIndex;
use crate::clock::{Clock, Time};
use crate::env::{Action, Env, trace};
use crate::history::Delivery;
use crate::name::Name;
use crate::tcp::{Segment, Socket, TcpEvent};

/// All controllers, and every connection that was ever opened to one.
pub(crate) struct Field {
    pub(crate) controllers: Vec<Controller>,
    pub(crate) sockets: Vec<Socket>,
    /// The share of all packets that is lost, and until when.
    pub(crate) loss: (f64, Time),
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
    /// Each node's wire keeps its packets in order, in each direction.
    pub(crate) last_arrival: [[Time; 2]; 3],
    /// The sockets whose connections it holds.
    pub(crate) connections: Vec<usize>,
    /// The requests that wait for a scan, by socket, each with its arrival. A reset takes none back.
    queues: BTreeMap<usize, VecDeque<(Time, Segment)>>,
    /// Its holding registers, in a plant that watches them. It ignores the unit id.
    registers: BTreeMap<u16, u16>,
}

/// Who opens a connection or sends a packet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) process: usize,
    pub(crate) node: NodeIndex,
    pub(crate) name: Name,
    pub(crate) clock: Clock,
}

#[derive(Debug)]
pub(crate) enum FieldAction {
    Tcp {
        socket: usize,
        event: TcpEvent,
    },
    /// A controller with queued requests starts a scan.
    Scan(usize),
    /// The controller has worked out a reply.
    Reply {
        socket: usize,
        frame: Vec<u8>,
        /// Its request's place among all deliveries.
        delivery: usize,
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
        let controllers = vec![Controller::default(); controllers];
        Self { controllers, sockets: Vec::new(), loss: Default::default() }
    }
}

impl Env {
    pub(crate) fn handle_field(&mut self, action: FieldAction) {
        match action {
            FieldAction::Tcp { socket, event } => self.handle_tcp(socket, event),
            FieldAction::Scan(controller) => self.scan(controller),
            FieldAction::Reply { socket, frame, delivery } => {
                self.send_reply(self.way_back(socket), &frame, delivery);
            }
        }
    }

    /// A gateway can't tell whose reply it has, and passes it to whoever is connected by then.
    fn way_back(&self, socket: usize) -> usize {
        let open = &self.field.controllers[self.field.sockets[socket].controller].connections;
        let is_orphaned = self.settings.lacks_ids && !open.contains(&socket);
        open.last().copied().filter(|_| is_orphaned).unwrap_or(socket)
    }

    /// Gives a request to its controller.
    pub(crate) fn deliver(&mut self, socket: usize, segment: &Segment) {
        if !self.settings.scans {
            return self.carry_out(socket, self.now, segment);
        }
        let controller = self.field.sockets[socket].controller;
        let queues = &mut self.field.controllers[controller].queues;
        let was_idle = queues.is_empty();
        queues.entry(socket).or_default().push_back((self.now, segment.clone()));
        if was_idle {
            self.await_scan(controller);
        }
    }

    fn await_scan(&mut self, controller: usize) {
        let due = self.now + self.service_time();
        let due = due.max(self.field.controllers[controller].busy_until);
        self.at(due, Action::Field(FieldAction::Scan(controller)));
    }

    /// The newest connection comes first, so that its writes would pass an older one's.
    fn scan(&mut self, controller: usize) {
        let device = &mut self.field.controllers[controller];
        if device.busy_until <= self.now {
            let queues = device.queues.iter_mut().rev();
            let heads: Vec<_> =
                queues.filter_map(|(&socket, queue)| Some((socket, queue.pop_front()?))).collect();
            device.queues.retain(|_, queue| !queue.is_empty());
            for (socket, (arrived, segment)) in heads {
                self.carry_out(socket, arrived, &segment);
            }
        }
        if !self.field.controllers[controller].queues.is_empty() {
            self.await_scan(controller);
        }
    }

    fn carry_out(&mut self, socket: usize, arrived: Time, segment: &Segment) {
        let Segment { sent, stalled, write, .. } = *segment;
        let request = Frame::parse(&segment.frame).ok().flatten().expect("it is a whole frame");
        let service_time = self.service_time() * u32::from(!self.settings.side_by_side);
        let now = self.now;
        let controller = self.field.sockets[socket].controller;
        let device = &mut self.field.controllers[controller];
        device.busy_until = device.busy_until.max(now) + service_time;
        let is_broadcast = self.settings.broadcasts && request.unit == 0;
        let (done, answers) = (device.busy_until, now >= device.silent_until && !is_broadcast);
        let mut answer = answers.then(|| self.compose_answer(request.pdu));
        if self.settings.watch {
            self.use_registers(controller, request.pdu, &mut answer);
        }
        if let Some(pdu) = &answer {
            let mut frame = Vec::new();
            let transaction = if self.settings.lacks_ids { 0 } else { request.transaction };
            Frame { pdu, transaction, ..request }.encode(&mut frame);
            let delivery = self.history.deliveries.len();
            self.at(done, Action::Field(FieldAction::Reply { socket, frame, delivery }));
        }
        trace!(self, "plc{controller} receives {:02x?} {write:?}", request.pdu);
        let (cell, pdu) = (self.settings.cell_of(controller), request.pdu.into());
        let delivery = Delivery {
            sent,
            arrived,
            ran: now,
            answered_at: done,
            returned_at: None,
            was_given_up: false,
            stalled,
            controller,
            socket,
            is_shared: self.field.sockets[socket].is_shared,
            cell,
            write,
            pdu,
            answer,
        };
        self.history.deliveries.push(delivery);
    }

    fn service_time(&mut self) -> std::time::Duration {
        let most = self.settings.service_time;
        if self.settings.is_service_steady { most } else { self.about(most) }
    }

    /// Carries out a request on a controller's registers, and gives a poll their values.
    fn use_registers(&mut self, controller: usize, request: &[u8], answer: &mut Option<Arc<[u8]>>) {
        let change = self.chance(0.01).then(|| (self.rng.u16(..40), self.rng.u16(0x8000..)));
        let registers = &mut self.field.controllers[controller].registers;
        if let Some((register, value)) = change {
            registers.insert(register, value);
            self.history.panel_changes.push((controller, register, value));
        }
        let is_refused = answer.as_deref().and_then(Exception::of_reply).is_some();
        if let Some(write) = Write::decode(request).filter(|_| !is_refused) {
            registers.extend((write.span.start..).zip(write.values().map(|it| it as u16)));
        } else if let (Some(read), Some(answer)) = (Span::read_by(request), answer) {
            let values = (read.start..=read.last).map(|it| *registers.entry(it).or_default());
            let head = [request[0], 2 * request[4]];
            *answer = head.into_iter().chain(values.flat_map(u16::to_be_bytes)).collect();
        }
    }

    /// An echo or an exception for a plain write. Any other answer is unlike all others.
    fn compose_answer(&mut self, request: &[u8]) -> Arc<[u8]> {
        match request[0] {
            _ if self.settings.oddities.is_some() => crate::odd::answer(&mut self.rng, request),
            function @ (6 | 16) if self.chance(0.05) => [function | 0x80, 2].into(),
            6 | 16 => request[..request.len().min(5)].into(),
            // A reply that is lost or has no id is known by its size, which must therefore be true.
            function @ 1..=4 if self.settings.lacks_ids || self.settings.repairs => {
                let serial = self.history.deliveries.len().to_le_bytes();
                let len = if function < 3 { request[4].div_ceil(8) } else { 2 * request[4] };
                let data = serial.into_iter().cycle().take(len.into());
                [function, len].into_iter().chain(data).collect()
            }
            function => {
                let serial = self.history.deliveries.len().to_be_bytes();
                [&[function, 8], &serial[..]].concat().into()
            }
        }
    }
}
