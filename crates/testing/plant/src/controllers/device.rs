//! One controller: its connections, its queue and its service time.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::sys::socket::{self, ControlMessageOwned, MsgFlags, sockopt};
use qgate_modbus::{Access, Frame, classify};
use rustix::event::epoll::EventFlags;
use socket2::{Domain, Socket, Type};

use super::registers::Registers;
use super::{Ledger, Scratch};
use crate::clock::{MICROSECOND, MILLISECOND, SECOND, now_ns};
use crate::poller::Poller;
use crate::records::Arrival;
use crate::spec::{Devices, WhenFull};
use crate::traffic::WriteId;

/// Past these limits a request is recorded but gets no answer, and a connection is reset.
const QUEUE_MAX: usize = 100_000;
const OUTPUT_LEN_MAX: usize = 1 << 20;

pub(super) struct Device<'a> {
    /// The position of its cell among the thread's cells.
    pub(super) cell: usize,
    pub(super) busy_ns: u64,
    pub(super) requests: u64,
    /// Its position in its cell.
    position: u64,
    model: &'a Devices,
    listener: TcpListener,
    /// Oldest first.
    connections: Vec<Connection>,
    /// The poller's token for the listener. Connections have later ones, each used once.
    token: u64,
    accepted: u32,
    registers: Registers,
    random: fastrand::Rng,
    /// When each place in the pipeline is next free, soonest first.
    free_ns: VecDeque<u64>,
    /// Where its scans begin, within a scan.
    scan_phase_ns: u64,
}

struct Connection {
    token: u64,
    stream: TcpStream,
    sender: IpAddr,
    input: Vec<u8>,
    output: Vec<u8>,
    /// Answers that wait for their time to come; their bytes are in `answer_bytes`.
    answers: VecDeque<Answer>,
    answer_bytes: VecDeque<u8>,
    /// When its newest answer is due, or was.
    last_due_ns: u64,
}

struct Answer {
    due_ns: u64,
    len: usize,
}

/// Listens with the options that accepted connections inherit.
pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    listener.set_reuse_address(true)?;
    listener.set_tcp_nodelay(true)?;
    listener.set_linger(Some(Duration::ZERO))?;
    socket::setsockopt(&listener, sockopt::ReceiveTimestampns, &true)?;
    listener.bind(&address.into())?;
    listener.listen(128)?;
    Ok(listener.into())
}

impl<'a> Device<'a> {
    pub(super) fn new(
        (cell, position): (usize, usize),
        number: usize,
        model: &'a Devices,
        listener: TcpListener,
        token: u64,
    ) -> Self {
        Self {
            cell,
            busy_ns: 0,
            requests: 0,
            position: position as u64,
            model,
            listener,
            connections: Vec::new(),
            token,
            accepted: 0,
            registers: Registers::new(number),
            random: fastrand::Rng::with_seed(number as u64),
            free_ns: vec![0; model.pipeline.into()].into(),
            scan_phase_ns: fastrand::Rng::with_seed(!(number as u64)).u64(..SECOND),
        }
    }

    pub(super) fn next_answer_ns(&self) -> Option<u64> {
        self.connections.iter().filter_map(|c| Some(c.answers.front()?.due_ns)).min()
    }

    pub(super) fn handle_ready(
        &mut self,
        token: u64,
        poller: &Poller,
        scratch: &mut Scratch,
        ledger: &mut Ledger,
    ) {
        if token == self.token {
            // A connection that fails here is the client's to make again.
            self.accept(poller, scratch, ledger).ok();
        } else if let Some(position) = self.connections.iter().position(|c| c.token == token)
            && self
                .read(position, scratch, ledger)
                .is_err_and(|e| e.kind() != ErrorKind::WouldBlock)
        {
            self.connections.remove(position);
        }
    }

    pub(super) fn send_answers(&mut self, now_ns: u64) {
        // A broken connection stays until it is read to its end, so that no arrival is missed.
        for Connection { stream, output, answers, answer_bytes, .. } in &mut self.connections {
            while let Some(answer) = answers.pop_front_if(|answer| answer.due_ns <= now_ns) {
                output.extend(answer_bytes.drain(..answer.len));
            }
            if !output.is_empty() {
                output.drain(..stream.write(output).unwrap_or(0));
            }
        }
        self.connections.retain(|connection| connection.output.len() <= OUTPUT_LEN_MAX);
    }

    fn accept(
        &mut self,
        poller: &Poller,
        scratch: &mut Scratch,
        ledger: &mut Ledger,
    ) -> io::Result<()> {
        let (stream, sender) = self.listener.accept()?;
        stream.set_nonblocking(true)?;
        self.accepted += 1;
        let token = self.token + u64::from(self.accepted);
        poller.add(&stream, token, EventFlags::IN)?;
        let (input, output, answers, answer_bytes, last_due_ns) = Default::default();
        self.connections.push(Connection {
            token,
            stream,
            sender: sender.ip(),
            input,
            output,
            answers,
            answer_bytes,
            last_due_ns,
        });

        let limit = self.model.max_connections.map_or(usize::MAX, usize::from);
        if self.connections.len() > limit {
            let victim = if self.model.when_full == WhenFull::Evict { 0 } else { limit };
            // What its kernel has acknowledged has arrived, and must be recorded.
            while self.read(victim, scratch, ledger).is_ok() {}
            self.connections.remove(victim);
        }
        ledger.totals.connections_peak = ledger.totals.connections_peak.max(self.connections.len());
        Ok(())
    }

    fn read(
        &mut self,
        position: usize,
        scratch: &mut Scratch,
        ledger: &mut Ledger,
    ) -> io::Result<()> {
        let connection = &mut self.connections[position];
        let (len, at_ns) = receive(&connection.stream, scratch)?;
        let mut input = std::mem::take(&mut connection.input);
        input.extend_from_slice(&scratch.bytes[..len]);
        let (sender, mut used) = (connection.sender, 0);
        while let Some(frame) = Frame::parse(&input[used..]).transpose() {
            let Some((frame, access)) = frame.ok().and_then(|f| Some((f, classify(f.pdu).ok()?)))
            else {
                ledger.totals.malformed += 1;
                return Err(ErrorKind::InvalidData.into());
            };
            used += frame.wire_len();
            if access != Access::Read {
                let id = WriteId::of(frame.pdu);
                ledger.recorder.push(&Arrival { at_ns, id, controller: self.position });
                *ledger.totals.writes_from.entry(sender).or_default() += 1;
            }
            self.serve(frame, position, at_ns, scratch);
        }
        input.drain(..used);
        self.connections[position].input = input;
        Ok(())
    }

    /// Service starts at the arrival, not at the `read`, so a late thread does not slow the device.
    fn serve(
        &mut self,
        request: Frame<'_>,
        position: usize,
        arrival_ns: u64,
        scratch: &mut Scratch,
    ) {
        if self.connections[position].answers.len() == QUEUE_MAX {
            return;
        }
        self.requests += 1;
        let due_ns = match self.model.scan_ms {
            Some(ms) => {
                self.next_scan_ns(ms, arrival_ns.max(self.connections[position].last_due_ns))
            }
            None => self.service_end_ns(arrival_ns),
        };
        self.registers.execute(request.pdu, arrival_ns, &mut scratch.answer);
        let (answer, connection) =
            (Frame { pdu: &scratch.answer, ..request }, &mut self.connections[position]);
        connection.answer_bytes.extend(answer.header().iter().chain(answer.pdu));
        connection.answers.push_back(Answer { due_ns, len: answer.wire_len() });
        connection.last_due_ns = due_ns;
    }

    /// Gives a request the next free place in the pipeline.
    fn service_end_ns(&mut self, arrival_ns: u64) -> u64 {
        let service_ns = u64::from(self.model.service_us.draw(&mut self.random)) * MICROSECOND;
        self.busy_ns += service_ns / u64::from(self.model.pipeline);
        let start_ns = self.free_ns.pop_front().unwrap_or(0).max(arrival_ns);
        let due_ns = (start_ns + service_ns).max(self.free_ns.back().copied().unwrap_or(0));
        self.free_ns.push_back(due_ns);
        due_ns
    }

    fn next_scan_ns(&self, scan_ms: u32, after_ns: u64) -> u64 {
        let scan_ns = u64::from(scan_ms) * MILLISECOND;
        after_ns + scan_ns - (after_ns + self.scan_phase_ns) % scan_ns
    }
}

/// Reads once. Returns the length, and when the kernel received the newest of those bytes.
fn receive(stream: &TcpStream, scratch: &mut Scratch) -> io::Result<(usize, u64)> {
    let mut buffers = [IoSliceMut::new(&mut scratch.bytes)];
    let control = Some(&mut scratch.control[..]);
    let message =
        socket::recvmsg::<()>(stream.as_raw_fd(), &mut buffers, control, MsgFlags::empty())?;
    if message.bytes == 0 {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    let stamp = message.cmsgs()?.find_map(|control| match control {
        ControlMessageOwned::ScmTimestampns(time) => Some(Duration::from(time).as_nanos() as u64),
        _ => None,
    });
    Ok((message.bytes, stamp.unwrap_or_else(now_ns)))
}
