//! One station's connection to one controller's port, and the requests outstanding on it.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use qgate_modbus::Frame;
use rustix::event::epoll::EventFlags;
use socket2::{Domain, Socket, Type};

use super::{CONNECT_TIMEOUT, Ledger, RECONNECT};
use crate::clock::{MICROSECOND, MILLISECOND, now_ns};
use crate::poller::Poller;
use crate::records::{Blockage, Sent};
use crate::sys::unacknowledged_len;
use crate::traffic::{Request, UNIT};

/// After this long without an answer, the station looks at whether its node has the request.
const OVERDUE_NS: u64 = 30 * MILLISECOND;
/// Keeps outstanding transaction ids unique.
const PENDING_MAX: usize = 60_000;

pub(super) struct Link {
    /// The position of its cell among the thread's cells.
    pub(super) cell: usize,
    token: u64,
    address: SocketAddr,
    controller_number: usize,
    state: State,
    input: Vec<u8>,
    output: Vec<u8>,
    /// The bytes that this connection's socket has taken.
    written_len: u64,
    /// In order of transaction id. The last `unsent` are still in `output`.
    pending: VecDeque<Pending>,
    unsent: usize,
    /// How many of those are neither answered nor timed out.
    open: usize,
    /// The writes and the polls that wait for room in the window, with their PDUs.
    backlog: [VecDeque<(Pending, Box<[u8]>)>; 2],
    /// Counts every request; its low 16 bits are the next transaction id.
    requests: u64,
    blockage: Option<Blockage>,
}

/// A request, until it and all before it are answered or timed out.
pub(super) struct Pending {
    pub(super) record: Sent,
    pub(super) is_write: bool,
    pub(super) request: Request,
    /// When its timeout began.
    pub(super) since_ns: u64,
    /// Where it ends in the connection's stream of bytes.
    pub(super) end: u64,
}

enum State {
    Down { retry_ns: u64 },
    Connecting { stream: TcpStream, until_ns: u64 },
    Up(TcpStream),
}

impl Link {
    pub(super) fn new(cell: usize, token: u64, address: SocketAddr, controller: usize) -> Self {
        Self {
            cell,
            token,
            address,
            controller_number: controller,
            state: State::Down { retry_ns: 0 },
            input: Vec::new(),
            output: Vec::new(),
            written_len: 0,
            pending: VecDeque::new(),
            unsent: 0,
            open: 0,
            backlog: Default::default(),
            requests: 0,
            blockage: None,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.backlog.iter().all(VecDeque::is_empty)
    }

    /// Queues a request for [`Link::flush`], or records it as unsent.
    pub(super) fn push(&mut self, pending: Pending, pdu: &[u8], ledger: &mut Ledger) {
        if !matches!(self.state, State::Up(_)) || self.pending.len() == PENDING_MAX {
            ledger.close(&pending);
        } else if self.open < ledger.window {
            self.open_request(pending, pdu);
        } else {
            self.backlog[usize::from(!pending.is_write)].push_back((pending, pdu.into()));
        }
    }

    /// Sends as much of the backlog as the window now has room for.
    fn refill(&mut self, now_ns: u64, ledger: &mut Ledger) {
        while self.open < ledger.window
            && let Some((pending, pdu)) = self.backlog.iter_mut().find_map(VecDeque::pop_front)
        {
            self.open_request(Pending { since_ns: now_ns, ..pending }, &pdu);
        }
        self.flush(ledger);
    }

    fn open_request(&mut self, mut pending: Pending, pdu: &[u8]) {
        Frame { transaction: self.requests as u16, unit: UNIT, pdu }.encode(&mut self.output);
        pending.end = self.written_len + self.output.len() as u64;
        self.pending.push_back(pending);
        self.requests += 1;
        self.unsent += 1;
        self.open += 1;
    }

    pub(super) fn flush(&mut self, ledger: &mut Ledger) {
        let (State::Up(stream), false) = (&mut self.state, self.output.is_empty()) else { return };
        let before_ns = now_ns();
        let len = match stream.write(&self.output) {
            Ok(len) => len,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return,
            Err(_) => return self.disconnect(ledger),
        };
        let after_ns = now_ns();
        self.output.drain(..len);
        self.written_len += len as u64;
        let unsent = self.pending.range_mut(self.pending.len() - self.unsent..);
        for Pending { record, .. } in unsent.take_while(|p| p.end <= self.written_len) {
            record.fate = Sent::UNANSWERED;
            record.send_us = record.offset_us(before_ns);
            record.sent_us = record.offset_us(after_ns);
            self.unsent -= 1;
        }
    }

    pub(super) fn handle_ready(&mut self, poller: &Poller, buffer: &mut [u8], ledger: &mut Ledger) {
        match std::mem::replace(&mut self.state, State::Down { retry_ns: 0 }) {
            State::Connecting { stream, .. } => {
                let connected = stream.peer_addr().and(poller.watch_reads(&stream, self.token));
                self.state = connected.map_or_else(|_| State::down(), |()| State::Up(stream));
            }
            State::Up(mut stream) => {
                let read = stream.read(buffer);
                self.state = State::Up(stream);
                match read {
                    Ok(len) if len > 0 => self.receive(&buffer[..len], ledger),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    _ => self.disconnect(ledger),
                }
            }
            down @ State::Down { .. } => self.state = down,
        }
    }

    /// Reconnects, retries a full socket, and times requests out.
    pub(super) fn sweep(&mut self, poller: &Poller, now_ns: u64, ledger: &mut Ledger) {
        let (expired_ns, mut is_dead) = (now_ns.saturating_sub(ledger.timeout_ns), false);
        match &self.state {
            State::Down { retry_ns: at_ns } | State::Connecting { until_ns: at_ns, .. } => {
                if now_ns >= *at_ns {
                    self.state = self.connect(poller).unwrap_or_else(|_| State::down());
                }
                return;
            }
            State::Up(stream) => {
                let overdue_ns = now_ns.saturating_sub(OVERDUE_NS.min(ledger.timeout_ns));
                let is_overdue = |it: &Pending| it.since_ns < overdue_ns;
                let mut stuck = None;
                if self.pending.front().is_some_and(is_overdue) {
                    let unacknowledged = unacknowledged_len(stream).unwrap_or(0);
                    let acknowledged = self.written_len.saturating_sub(unacknowledged);
                    let newest = self.pending.iter_mut().rev();
                    for Pending { record, since_ns, .. } in
                        newest.take_while(|p| p.end > acknowledged)
                    {
                        record.unacknowledged_us = record.offset_us(now_ns);
                        is_dead |= *since_ns < expired_ns;
                        stuck = Some(*record).filter(|_| *since_ns < overdue_ns);
                    }
                }
                self.note_blockage(stuck, now_ns, ledger);
            }
        }
        if is_dead {
            // The node's kernel has not taken a request for a whole timeout.
            return self.disconnect(ledger);
        }
        self.retire(expired_ns, ledger);
        self.give_up_backlog(expired_ns, ledger);
        self.refill(now_ns, ledger);
    }

    /// Records as unsent what has waited in the station since before `expired_ns`.
    fn give_up_backlog(&mut self, expired_ns: u64, ledger: &mut Ledger) {
        for queue in &mut self.backlog {
            while let Some((pending, _)) = queue.pop_front_if(|it| it.0.since_ns < expired_ns) {
                ledger.close(&pending);
            }
        }
    }

    /// Takes the oldest request that is both overdue and unacknowledged.
    fn note_blockage(&mut self, stuck: Option<Sent>, now_ns: u64, ledger: &mut Ledger) {
        let Some(Sent { station, controller, scheduled_ns, send_us, .. }) = stuck else {
            let ended = self.blockage.take().map(|it| Blockage { until_ns: now_ns, ..it });
            return ledger.totals.blockages.extend(ended);
        };
        let from_ns = scheduled_ns + u64::from(send_us) * MICROSECOND;
        self.blockage.get_or_insert(Blockage { station, controller, from_ns, until_ns: now_ns });
    }

    fn connect(&self, poller: &Poller) -> io::Result<State> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        // A request that the station has given up on must not be delivered afterwards.
        socket.set_linger(Some(Duration::ZERO))?;
        match socket.connect(&self.address.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
            _ => poller.add(&socket, self.token, EventFlags::OUT)?,
        }
        Ok(State::Connecting {
            stream: socket.into(),
            until_ns: now_ns() + CONNECT_TIMEOUT.as_nanos() as u64,
        })
    }

    fn receive(&mut self, bytes: &[u8], ledger: &mut Ledger) {
        let mut input = std::mem::take(&mut self.input);
        input.extend_from_slice(bytes);
        let (now_ns, mut used) = (now_ns(), 0);
        while let Some(frame) = Frame::parse(&input[used..]).transpose() {
            let Ok(frame) = frame else {
                ledger.totals.wrong_answers += 1;
                return self.disconnect(ledger);
            };
            used += frame.wire_len();
            ledger.totals.wrong_answers += u64::from(!self.accept(frame, now_ns));
        }
        input.drain(..used);
        self.input = input;
        self.retire(0, ledger);
        self.refill(now_ns, ledger);
    }

    /// Returns whether the frame is a right answer.
    fn accept(&mut self, frame: Frame<'_>, now_ns: u64) -> bool {
        let age = usize::from((self.requests as u16).wrapping_sub(frame.transaction));
        let Some(position) = self.pending.len().checked_sub(age) else {
            // Its request has timed out, if there ever was one.
            return age as u64 <= self.requests;
        };
        let Some(Pending { record, request, .. }) = self.pending.get_mut(position) else {
            return false;
        };
        if record.fate != Sent::UNANSWERED || frame.unit != UNIT {
            return false;
        }
        let Some(fate) = request.fate(frame.pdu, self.controller_number) else { return false };
        self.open -= 1;
        record.fate = fate;
        record.answer_us = record.offset_us(now_ns);
        true
    }

    /// Closes the oldest requests that are answered, or have been open since before `expired_ns`.
    fn retire(&mut self, expired_ns: u64, ledger: &mut Ledger) {
        let is_over = |pending: &mut Pending| match pending.record.fate {
            Sent::UNSENT => false,
            Sent::UNANSWERED => pending.since_ns < expired_ns,
            _ => true,
        };
        while let Some(pending) = self.pending.pop_front_if(is_over) {
            self.open -= usize::from(pending.record.fate == Sent::UNANSWERED);
            ledger.close(&pending);
        }
    }

    fn disconnect(&mut self, ledger: &mut Ledger) {
        ledger.totals.disconnections += 1;
        self.note_blockage(None, now_ns(), ledger);
        self.pending.drain(..).for_each(|pending| ledger.close(&pending));
        self.give_up_backlog(u64::MAX, ledger);
        self.input.clear();
        self.output.clear();
        (self.state, self.written_len, self.unsent, self.open) = (State::down(), 0, 0, 0);
    }
}

impl State {
    fn down() -> Self {
        Self::Down { retry_ns: now_ns() + RECONNECT.as_nanos() as u64 }
    }
}
