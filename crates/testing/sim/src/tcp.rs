//! TCP between the nodes and the controllers: the kernels at both ends, the fence, and the wire.
//!
//! A cut loses packets, and a stall holds them beyond the fence. Everything here goes on while a
//! process is paused.

mod carrying;

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_chain::WriteRef;
use qgate_device::{Overheard, Segment as Interjection, SocketId};

use crate::clock::{Time, ms};
use crate::env::{Action, Env, trace};
use crate::field::{Caller, FieldAction};
use crate::process::Input;

/// How soon TCP repeats a segment, unless it's told to hurry.
const RETRANSMIT_USUAL: Duration = ms(200);
/// How long a controller keeps a connection whose reset was lost.
const KEEPALIVE: Duration = ms(1_000);

/// One attempt to connect, as the node's kernel sees it. Its number is never used again.
pub(crate) struct Socket {
    pub(crate) caller: Caller,
    pub(crate) controller: usize,
    pub(crate) port: u16,
    /// Whether it comes from the cell's source address, and not from the node's own.
    pub(crate) is_shared: bool,
    /// Closing it sends no reset.
    pub(crate) is_silenced: bool,
    /// Another node may adopt it.
    is_parked: bool,
    pub(crate) state: State,
    /// No payload leaves from this time on.
    pub(crate) fenced_from: Time,
    /// When the process last gave it a request, on the process's clock.
    pub(crate) sent_at: Option<Instant>,
    /// What has arrived, and the process has yet to read.
    pub(crate) inbox: VecDeque<u8>,
    id: SocketId,
    pub(crate) is_ping: bool,
    /// The requests that the controller has not acknowledged.
    unacknowledged: VecDeque<Segment>,
    acknowledged_bytes: u64,
    /// How many requests the process has sent, and how many of them have passed the fence.
    sent: usize,
    departed: usize,
    retransmit_at: Time,
    retransmits: u32,
    /// How many requests the controller has received. Only its own end reads this.
    received: usize,
    /// Replies that the controller is waiting to repeat, and those that Nagle's rule keeps behind them.
    lost_replies: Vec<u8>,
    /// Places in the stream of replies: where those begin, the end of what the controller has sent,
    /// and the end of what the node has got.
    lost_from: u64,
    replied: u64,
    heard: u64,
    /// How much of that earlier nodes have got. The process counts from there.
    heard_before: u64,
    /// Where each reply ends that the node has yet to get, with the delivery that it answers.
    due: VecDeque<(u64, usize)>,
    /// The controller's segments, while the process listens for them.
    pub(crate) overheard: Option<VecDeque<Overheard>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    Connecting,
    Established,
    Failed(ErrorKind),
    Closed,
}

/// One request in a connection.
#[derive(Clone, Debug)]
pub(crate) struct Segment {
    number: usize,
    pub(crate) sent: Time,
    pub(crate) stalled: bool,
    pub(crate) write: Option<WriteRef>,
    pub(crate) frame: Arc<[u8]>,
}

#[derive(Debug)]
pub(crate) enum Packet {
    Syn,
    Request(Segment),
    /// Asks for an acknowledgement.
    Question,
    /// A duplicate acknowledgement.
    Complaint,
    /// The node's kernel acknowledges replies up to here, though it got only filler.
    Filled(u64),
    /// From the node.
    Reset,
    SynAck,
    /// An older connection from the same port answers a SYN.
    Challenge {
        older: usize,
    },
    /// The node's kernel resets the connection that challenged its SYN.
    ResetOlder {
        older: usize,
    },
    /// Acknowledges so many requests, and may carry replies.
    Reply {
        acknowledged: usize,
        start: u64,
        bytes: Vec<u8>,
    },
    /// From the controller.
    Refusal,
}

#[derive(Debug)]
pub(crate) enum TcpEvent {
    Arrive(Packet),
    Retransmit,
    /// The controller's delayed acknowledgement of so many requests is due.
    Acknowledge(usize),
    RepeatReplies,
    /// The controller finds out that the other end has gone, once it can.
    KeepAlive,
}

impl Socket {
    pub(crate) fn unacknowledged_bytes(&self) -> u64 {
        self.unacknowledged.iter().map(|segment| segment.frame.len() as u64).sum()
    }

    pub(crate) fn unsent_bytes(&self) -> u64 {
        let unsent = self.unacknowledged.iter().filter(|segment| segment.number >= self.departed);
        unsent.map(|segment| segment.frame.len() as u64).sum()
    }
}

impl Env {
    /// Starts a handshake from `port`, or else from a new one, and returns the socket's number.
    pub(crate) fn connect(
        &mut self,
        caller: Caller,
        controller: usize,
        id: SocketId,
        port: Option<u16>,
        is_ping: bool,
    ) -> usize {
        let socket = self.field.sockets.len();
        self.field.sockets.push(Socket {
            caller,
            controller,
            port: port.unwrap_or(socket as u16),
            is_shared: false,
            is_silenced: false,
            is_parked: false,
            state: State::Connecting,
            fenced_from: Time::MAX,
            sent_at: None,
            inbox: VecDeque::new(),
            id,
            is_ping,
            unacknowledged: VecDeque::new(),
            acknowledged_bytes: 0,
            sent: 0,
            departed: 0,
            retransmit_at: Time::MAX,
            retransmits: 0,
            received: 0,
            lost_replies: Vec::new(),
            lost_from: 0,
            replied: 0,
            heard: 0,
            heard_before: 0,
            due: VecDeque::new(),
            overheard: None,
        });
        self.cross_wire(socket, Packet::Syn);
        socket
    }

    /// Hands a request to the kernel.
    pub(crate) fn send_request(&mut self, socket: usize, write: Option<WriteRef>, frame: &[u8]) {
        let state = &mut self.field.sockets[socket];
        let (number, frame) = (state.sent, frame.into());
        state.sent += 1;
        state.unacknowledged.push_back(Segment {
            number,
            sent: self.now,
            stalled: false,
            write,
            frame,
        });
        let first = state.departed;
        self.transmit(socket, first);
    }

    /// Resets a connection from the node's end. After a `delay`, no reset is sent, and the
    /// controller has to notice by itself.
    pub(crate) fn disconnect(&mut self, socket: usize, delay: Duration) {
        let was = std::mem::replace(&mut self.field.sockets[socket].state, State::Closed);
        if !delay.is_zero() {
            return self.tcp_after(delay, socket, TcpEvent::KeepAlive);
        }
        if was == State::Established && !self.field.sockets[socket].is_silenced {
            self.cross_wire(socket, Packet::Reset);
        }
        if !self.field.sockets[socket].is_ping {
            self.tcp_after(KEEPALIVE, socket, TcpEvent::KeepAlive);
        }
    }

    /// Resets all of a controller's connections from its own end.
    pub(crate) fn hang_up(&mut self, controller: usize) {
        for socket in std::mem::take(&mut self.field.controllers[controller].connections) {
            self.cross_wire(socket, Packet::Refusal);
        }
    }

    /// Hands a reply to the controller's kernel.
    pub(crate) fn send_reply(&mut self, socket: usize, frame: &[u8], delivery: usize) {
        let Socket { lost_replies, lost_from, due, .. } = &mut self.field.sockets[socket];
        let is_first = lost_replies.is_empty();
        lost_replies.extend(frame);
        due.push_back((*lost_from + lost_replies.len() as u64, delivery));
        if is_first {
            self.transmit_replies(socket);
        }
    }

    /// Sends a segment beside the kernel's.
    pub(crate) fn interject(&mut self, socket: usize, interjection: Interjection<'_>) {
        let stalled = self.now < self.stall_end(socket);
        let state = &mut self.field.sockets[socket];
        state.overheard.get_or_insert_default();
        let packet = match interjection {
            Interjection::Question { .. } => Packet::Question,
            Interjection::Complaint { .. } => Packet::Complaint,
            Interjection::Copy { .. } if self.now >= state.fenced_from => return,
            Interjection::Copy { bytes, .. } => {
                let original = state.unacknowledged.iter().find(|it| *it.frame == *bytes);
                Packet::Request(Segment { stalled, ..original.expect("it's a copy").clone() })
            }
            Interjection::Filler { void, .. } => {
                self.history.answers_given_up.push((self.now, state.controller));
                let end = state.heard_before + void.bytes().end;
                state.inbox.extend((state.heard..end).map(|_| u8::MAX));
                state.heard = state.heard.max(end);
                while let Some((_, answered)) = state.due.pop_front_if(|it| it.0 <= state.heard) {
                    self.history.deliveries[answered].was_given_up = true;
                }
                Packet::Filled(state.heard)
            }
        };
        trace!(self, "{} interjects {packet:?}", self.field.sockets[socket].caller.name);
        self.cross_wire(socket, packet);
    }

    pub(crate) fn handle_tcp(&mut self, socket: usize, event: TcpEvent) {
        let state = &mut self.field.sockets[socket];
        match event {
            TcpEvent::Arrive(Packet::Syn) => self.handle_syn(socket),
            TcpEvent::Arrive(Packet::Request(segment)) => self.handle_request(socket, segment),
            TcpEvent::Arrive(Packet::Question) => {
                let received = state.received;
                match self.is_accepted(socket) {
                    true => self.acknowledge(socket, received),
                    false => self.cross_wire(socket, Packet::Refusal),
                }
            }
            // Some stacks can be coaxed, and some can't.
            TcpEvent::Arrive(Packet::Complaint) => {
                if !state.lost_replies.is_empty() && self.chance(0.05) {
                    self.transmit_replies(socket);
                }
            }
            TcpEvent::Arrive(Packet::Filled(end)) if end > state.lost_from => {
                assert!(end <= state.replied, "filler stands only for bytes that were sent");
                state.lost_replies.drain(..(end - state.lost_from) as usize);
                state.lost_from = end;
                self.transmit_replies(socket);
            }
            TcpEvent::Arrive(Packet::Reset) => self.forget(socket),
            TcpEvent::Arrive(Packet::ResetOlder { older }) => self.forget(older),
            TcpEvent::Arrive(packet) => self.handle_at_node(socket, packet),
            TcpEvent::Retransmit if state.retransmit_at == self.now => {
                (state.retransmit_at, state.retransmits) = (Time::MAX, state.retransmits + 1);
                self.transmit(socket, 0);
            }
            TcpEvent::Retransmit => {}
            TcpEvent::Acknowledge(count) if !state.unacknowledged.is_empty() => {
                self.acknowledge(socket, count);
            }
            TcpEvent::Acknowledge(_) => {}
            TcpEvent::RepeatReplies => self.transmit_replies(socket),
            TcpEvent::KeepAlive if state.state == State::Established => {}
            TcpEvent::KeepAlive if !self.is_accepted(socket) => {}
            TcpEvent::KeepAlive => match self.loses(socket, true) {
                true => self.tcp_after(RETRANSMIT_USUAL, socket, TcpEvent::KeepAlive),
                false => self.carry(socket, true, Packet::Reset),
            },
        }
    }

    /// Sends the unacknowledged requests from number `first` on, if the fence lets them pass.
    fn transmit(&mut self, socket: usize, first: usize) {
        let stalled = self.now < self.stall_end(socket);
        let state = &mut self.field.sockets[socket];
        if state.state != State::Established || state.unacknowledged.is_empty() {
            return;
        }
        let due = state.unacknowledged.iter().filter(|segment| segment.number >= first);
        let due: Vec<_> = due.map(|segment| Segment { stalled, ..segment.clone() }).collect();
        let is_fenced = self.now >= state.fenced_from;
        if !is_fenced {
            state.departed = state.sent;
        }
        if state.retransmit_at == Time::MAX {
            let first_wait = self.settings.retransmit_after.unwrap_or(RETRANSMIT_USUAL);
            let wait = (first_wait + 2 * self.settings.wire_time) * (1 << state.retransmits.min(8));
            state.retransmit_at = self.now + wait;
            self.tcp_after(wait, socket, TcpEvent::Retransmit);
        }
        for segment in due {
            match is_fenced {
                true => trace!(self, "the fence stops {:?}", segment.write),
                false => self.cross_wire(socket, Packet::Request(segment)),
            }
        }
    }

    fn transmit_replies(&mut self, socket: usize) {
        if !self.is_accepted(socket) {
            return;
        }
        let state = &mut self.field.sockets[socket];
        state.replied = state.lost_from + state.lost_replies.len() as u64;
        if self.loses(socket, false) {
            let wait = self.about(RETRANSMIT_USUAL);
            return self.tcp_after(wait, socket, TcpEvent::RepeatReplies);
        }
        let state = &mut self.field.sockets[socket];
        let (acknowledged, bytes) = (state.received, std::mem::take(&mut state.lost_replies));
        let start = std::mem::replace(&mut state.lost_from, state.replied);
        self.carry(socket, false, Packet::Reply { acknowledged, start, bytes });
    }

    fn acknowledge(&mut self, socket: usize, acknowledged: usize) {
        let start = self.field.sockets[socket].replied;
        self.cross_wire(socket, Packet::Reply { acknowledged, start, bytes: Vec::new() });
    }

    fn handle_syn(&mut self, socket: usize) {
        // A handshake whose answer is lost never becomes a connection.
        if self.is_wire_cut(socket) {
            return;
        }
        let (sockets, new) = (&self.field.sockets, &self.field.sockets[socket]);
        let connections = &mut self.field.controllers[new.controller].connections;
        let tuple =
            |socket: &Socket| ((!socket.is_shared).then_some(socket.caller.node), socket.port);
        let answer = match connections.iter().find(|&&it| tuple(&sockets[it]) == tuple(new)) {
            Some(&older) => Packet::Challenge { older },
            None if self.settings.one_connection && !connections.is_empty() => Packet::Refusal,
            None => {
                connections.extend((!new.is_ping).then_some(socket));
                Packet::SynAck
            }
        };
        // A SYN can lie in a stalled path for longer than the keepalive that its close began.
        if self.field.sockets[socket].state == State::Closed && self.is_accepted(socket) {
            self.tcp_after(KEEPALIVE, socket, TcpEvent::KeepAlive);
        }
        self.cross_wire(socket, answer);
    }

    fn handle_request(&mut self, socket: usize, segment: Segment) {
        if !self.is_accepted(socket) {
            return self.cross_wire(socket, Packet::Refusal);
        }
        let state = &mut self.field.sockets[socket];
        let is_next = segment.number == state.received;
        state.received += usize::from(is_next);
        // A segment that is repeated or out of order is acknowledged at once.
        let delay = if is_next { self.settings.ack_delay } else { Duration::ZERO };
        let acknowledge = TcpEvent::Acknowledge(state.received);
        self.tcp_after(delay, socket, acknowledge);
        if is_next {
            self.deliver(socket, &segment);
        }
    }

    fn handle_at_node(&mut self, socket: usize, packet: Packet) {
        let state = &mut self.field.sockets[socket];
        match (state.state, packet) {
            (State::Connecting, Packet::SynAck) => state.state = State::Established,
            (State::Connecting, Packet::Challenge { older }) => {
                self.cross_wire(socket, Packet::ResetOlder { older });
                return self.cross_wire(socket, Packet::Syn);
            }
            (State::Connecting, Packet::Refusal) => {
                state.state = State::Failed(ErrorKind::ConnectionRefused);
            }
            (State::Established, Packet::Refusal) => {
                state.state = State::Failed(ErrorKind::ConnectionReset);
            }
            (State::Established, Packet::Reply { acknowledged, start, bytes }) => {
                while let Some(it) =
                    state.unacknowledged.pop_front_if(|it| it.number < acknowledged)
                {
                    state.acknowledged_bytes += it.frame.len() as u64;
                    state.retransmits = 0;
                }
                if state.unacknowledged.is_empty() {
                    state.retransmit_at = Time::MAX;
                }
                let (end, acknowledged) = (start + bytes.len() as u64, state.acknowledged_bytes);
                match &mut state.overheard {
                    Some(heard) => {
                        let bytes = |start| start..end - state.heard_before;
                        let bytes = start.checked_sub(state.heard_before).map(bytes);
                        heard.extend(bytes.map(|bytes| Overheard { bytes, acknowledged }));
                    }
                    None if bytes.is_empty() => return,
                    None => {}
                }
                let news = bytes.get(state.heard.saturating_sub(start) as usize..).unwrap_or(&[]);
                state.heard += news.len() as u64;
                state.inbox.extend(news);
                while let Some((_, answered)) = state.due.pop_front_if(|it| it.0 <= state.heard) {
                    self.history.deliveries[answered].returned_at = Some(self.now);
                }
            }
            (State::Closed, Packet::SynAck) => return self.cross_wire(socket, Packet::Reset),
            _ => return,
        }
        let is_ending = matches!(state.state, State::Failed(_));
        let input = Input::Line { controller: state.controller, socket: state.id, is_ending };
        let process = state.caller.process;
        self.after(Duration::ZERO, Action::Input { process, input });
    }

    fn cross_wire(&mut self, socket: usize, packet: Packet) {
        let is_outbound = !matches!(
            packet,
            Packet::SynAck | Packet::Challenge { .. } | Packet::Reply { .. } | Packet::Refusal
        );
        if !self.loses(socket, is_outbound) {
            self.carry(socket, is_outbound, packet);
        }
    }

    fn loses(&mut self, socket: usize, is_outbound: bool) -> bool {
        let Socket { caller, controller, is_shared, .. } = self.field.sockets[socket];
        // The controller sends it to the node that it last heard claim the address.
        let goes_astray = is_shared
            && !is_outbound
            && self.addresses.source_at.get(&controller) != Some(&caller.node);
        let (share, until) = self.field.loss;
        self.is_wire_cut(socket) || goes_astray || self.now < until && self.chance(share)
    }

    fn carry(&mut self, socket: usize, is_outbound: bool, packet: Packet) {
        let Socket { caller, controller, .. } = self.field.sockets[socket];
        let wire_time = self.settings.wire_time;
        let flight = if is_outbound { self.about(wire_time) } else { wire_time / 2 };
        let arrival = (self.now + flight).max(self.stall_end(socket));
        let last_arrivals = &mut self.field.controllers[controller].last_arrival[caller.node];
        let last_arrival = &mut last_arrivals[usize::from(is_outbound)];
        *last_arrival = arrival.max(*last_arrival);
        let in_order = *last_arrival;
        self.tcp_after(in_order - self.now, socket, TcpEvent::Arrive(packet));
    }

    fn tcp_after(&mut self, span: Duration, socket: usize, event: TcpEvent) {
        self.after(span, Action::Field(FieldAction::Tcp { socket, event }));
    }

    fn forget(&mut self, socket: usize) {
        let controller = self.field.sockets[socket].controller;
        self.field.controllers[controller].connections.retain(|&other| other != socket);
    }

    fn is_accepted(&self, socket: usize) -> bool {
        self.field.controllers[self.field.sockets[socket].controller].connections.contains(&socket)
    }

    fn stall_end(&self, socket: usize) -> Time {
        let Socket { caller, controller, .. } = self.field.sockets[socket];
        self.field.controllers[controller].stalled_until[caller.node]
    }

    fn is_wire_cut(&self, socket: usize) -> bool {
        let Socket { caller, controller, .. } = self.field.sockets[socket];
        self.now < self.field.controllers[controller].cut_until[caller.node]
    }
}
