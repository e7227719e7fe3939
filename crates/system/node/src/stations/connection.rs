//! One station's connection: requests in, replies out.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use mio::net::TcpStream;
use qgate_address::Parked;
use qgate_backlog::{PathWatch, Round, STATION_SILENCE_MAX};
use qgate_cell::{IdleConnection, Instant, Leaving, Now, Ticket, Timing};
use qgate_config::{Controller, Protocol};
use qgate_device_io::{tcp_info, unacknowledged_bytes};
use qgate_load::Admission;
use qgate_modbus::{Dialect, FRAME_LEN_MAX, Frame, Length};

use super::arrival::{self, Receipt, Stamps};
use super::framing::{BadFraming, Framing, ReadError, count_rtu_frames};
use super::freshness::Freshness;
use super::padding::{PADDING_MAX, Padding};
use super::port::HANDSHAKE_TIME_MAX;
use super::port::StationIdentity;
use super::presence::Presence;
use super::repeats::Repeats;
use super::tries::{Told, Tries, digest};
use crate::clock;

/// A connection isn't read while this many of its requests are open, and its writes then age.
/// So where several share a controller that is full, its queue must refuse polls first.
const OUTSTANDING_MAX: usize = 768;
/// Few stations have more writes under way on one connection.
const ANSWERS_MAX: usize = 16;
/// What one connection may hand in before the next has its turn.
const READ_BYTES_MAX: usize = 2048;
/// Enough for a socket's usual buffer, and an end if the station goes on sending.
const DRAINING_READS_MAX: usize = 256;
/// How long the rest of a frame may take to follow its start.
pub(super) const PARTIAL_FRAME_TIME_MAX: Duration = Duration::from_secs(2);

/// How long an RTU request without a layout must be followed by nothing. A frame whose CRC ends in
/// zero passes it a byte early. A station that sends in pieces gets twice its longest gap.
const FRAME_PAUSE: RangeInclusive<Duration> = Duration::from_millis(5)..=Duration::from_millis(500);

/// A look at a socket that took longer than this was interrupted, and may be out of date.
const GLANCE_MAX: Duration = Duration::from_millis(1);

/// Well over what Linux delays an acknowledgement by on a local network.
const ACK_DELAY_MAX: Duration = Duration::from_millis(100);
/// A record states how uncertain its time is from this much on.
const UNCERTAINTY_MIN: Duration = Duration::from_millis(50);

pub(super) struct Connection {
    /// Never used for another connection.
    pub(super) id: u64,
    /// The slot of the port that it came in on.
    pub(super) port: usize,
    pub(super) station: SocketAddr,
    /// Absent if the plant file has changed since it was worked out.
    pub(super) identity: Option<StationIdentity>,
    /// The station is on this machine, so no cable lies between the two.
    pub(super) is_local: bool,
    /// When the handshake began.
    pub(super) opened_at: Instant,
    /// When a request last came.
    pub(super) active_at: Instant,
    presence: Presence,
    /// The slot of the path to its station's machine, if that is watched.
    pub(super) path: Option<usize>,
    pub(super) freshness: Freshness,
    /// Requests that await their end.
    pub(super) outstanding: usize,
    /// It has a place in the queue of sockets to read.
    pub(super) queued_to_read: bool,
    /// It has a place in the queue of sockets to write.
    pub(super) queued_to_write: bool,
    pub(super) admission: Admission,
    /// Set once it's another node's to carry on.
    parked: Option<Parked>,
    stream: TcpStream,
    input: Input,
    /// The station has sent a FIN or a reset, perhaps behind bytes that are still to be read.
    hung_up: bool,
    /// Every byte that is still to be read arrived after this.
    empty_at: Now,
    /// The start of a frame, and when it was read.
    partial: Vec<u8>,
    partial_since: Instant,
    /// Set while `partial` may hold a whole frame, which mustn't be dated by a later read.
    kept: Option<Box<Kept>>,
    padding: Padding,
    framing: Option<Framing>,
    /// Whether its controller speaks RTU, and so the station may too.
    takes_rtu: bool,
    dialect: Dialect,
    /// How much of its deadline a request may spend in a [`FRAME_PAUSE`].
    pause_max: Duration,
    /// How many frames have come, and the transaction id of the first.
    frames: u32,
    first_transaction: u16,
    /// The newest id, and the run of ids that it ends: see [`qgate_cell::Request::counted`].
    count: Option<(u16, u32)>,
    /// The id and the unit of the newest frame.
    newest: (u16, u8),
    /// It has had requests to several units open at once.
    mixes_units: bool,
    repeats: Repeats,
    tries: Tries,
    unsent: Vec<u8>,
    /// The request whose reply was last added to that.
    replied: Option<Ticket>,
    /// Whether `unsent` is to leave now. Answers to polls may be gathering in it instead.
    must_send: bool,
    /// How many bytes the socket has taken.
    sent: u64,
    /// The newest answers to writes, each with a count of those bytes that includes it.
    answers: VecDeque<(u64, Leaving)>,
    pub(super) is_reset: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Input {
    Empty,
    Readable,
    /// Nothing more will be read. The connection closes when its last reply is out.
    Ended,
}

/// One read: the socket was empty at `empty_at`, and the stream then had `len` bytes.
#[derive(Clone, Copy)]
struct Piece {
    len: usize,
    empty_at: Now,
    receipt: Receipt,
}

struct Kept {
    piece: Piece,
    /// The longest time between two pieces of `partial`.
    gap: Duration,
    /// When an RTU request that passes its CRC counts as whole.
    whole_at: Instant,
}

/// What all connections share for reading.
pub(super) struct ReadState {
    pub(super) stamps: Stamps,
    scratch: Box<[u8]>,
}

impl Default for ReadState {
    fn default() -> Self {
        let scratch = vec![0; PADDING_MAX + FRAME_LEN_MAX + READ_BYTES_MAX].into();
        Self { stamps: Stamps::default(), scratch }
    }
}

/// A whole frame, not yet checked.
pub(super) struct Arrived<'a> {
    pub(super) frame: Frame<'a>,
    /// A time no later than its arrival for the deadline, and one no earlier for the record.
    pub(super) at: Now,
    /// When it most likely came.
    pub(super) came_at: Instant,
    /// By how much the record's time may be too late, if that is enough to mislead a search.
    pub(super) early_ms: u32,
    /// How many frames came before it on its connection.
    pub(super) earlier: u32,
    pub(super) first_transaction: u16,
    pub(super) counted: u32,
    pub(super) reuses_ids: bool,
}

impl Connection {
    /// Wraps a socket that can have received nothing before `empty_at`.
    pub(super) fn new(
        id: u64,
        port: usize,
        (socket, station): (TcpStream, SocketAddr),
        empty_at: Now,
    ) -> io::Result<Self> {
        let (info, now) = (tcp_info(&socket), clock::instant());
        // A station may take the connection for open while its last ACK is being lost, and have a
        // backlog for it. A repeated SYN-ACK leaves only a bound on how long that has gone on.
        let round_trip = Duration::from_micros(info.tcpi_rtt.into());
        let handshake = if info.tcpi_total_retrans > 0 { HANDSHAKE_TIME_MAX } else { round_trip };
        if round_trip >= STATION_SILENCE_MAX {
            reset_on_close(&socket);
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(Self {
            id,
            port,
            // A listener on `::` sees IPv4 stations under mapped addresses.
            station: SocketAddr::new(station.ip().to_canonical(), station.port()),
            is_local: socket.local_addr()?.ip() == station.ip(),
            opened_at: now - handshake,
            active_at: empty_at.instant,
            presence: Presence::new(empty_at.instant),
            path: None,
            freshness: Freshness::new(now, &info),
            identity: None,
            outstanding: 0,
            queued_to_read: false,
            queued_to_write: false,
            admission: Admission::default(),
            parked: None,
            stream: socket,
            input: Input::Readable,
            hung_up: false,
            empty_at,
            partial: Vec::new(),
            partial_since: Instant::NEVER,
            kept: None,
            padding: Padding::default(),
            framing: None,
            takes_rtu: false,
            dialect: Dialect::Standard,
            pause_max: Duration::MAX,
            frames: 0,
            first_transaction: 0,
            count: None,
            newest: (0, 0),
            mixes_units: false,
            repeats: Repeats::default(),
            tries: Tries::default(),
            unsent: Vec::new(),
            replied: None,
            must_send: false,
            sent: 0,
            answers: VecDeque::new(),
            is_reset: false,
        })
    }

    /// Has it read requests as they are framed for this controller.
    pub(super) fn adapt_to(&mut self, controller: &Controller, timing: Timing) {
        self.takes_rtu = controller.protocol == Protocol::RtuOverTcp;
        (self.dialect, self.pause_max) = (controller.dialect(), timing.cutoff() / 2);
    }

    /// Notes that something has come since `quiet_at`, when `epoll` had nothing to report.
    pub(super) fn handle_readable(&mut self, quiet_at: Now, hung_up: bool) {
        self.hung_up |= hung_up;
        self.parked = None;
        if self.input == Input::Empty {
            self.input = Input::Readable;
            self.empty_at = clock::later(self.empty_at, quiet_at);
        }
    }

    /// When an RTU request that it has kept counts as whole, or [`Instant::NEVER`].
    pub(super) fn pauses_until(&self) -> Instant {
        self.kept.as_ref().map_or(Instant::NEVER, |it| it.whole_at)
    }

    /// Has it read again, to see whether anything has followed that request.
    pub(super) fn end_pause(&mut self) {
        if self.input == Input::Empty {
            self.input = Input::Readable;
        }
    }

    /// Has the kernel send the acknowledgement that it's delaying.
    pub(super) fn acknowledge(&self) {
        // If the connection has broken, the next read says so.
        _ = socket2::SockRef::from(&self.stream).set_tcp_quickack(true);
    }

    /// Whether it has input, and has kept up with its replies well enough to be given more.
    pub(super) fn wants_read(&self) -> bool {
        self.input == Input::Readable && self.outstanding < OUTSTANDING_MAX && !self.must_send
    }

    /// Reads once, and hands each whole frame to `take`, which says whether a reply will follow.
    pub(super) fn read(
        &mut self,
        now: Now,
        reader: &mut ReadState,
        take: impl FnMut(Arrived<'_>) -> bool,
    ) -> Result<(), ReadError> {
        let result = self.read_frames(now, reader, take);
        if result.is_err() {
            self.end_input();
        }
        result
    }

    /// Hands `take` the frames that lie unread, none of which will get a reply.
    pub(super) fn drain(
        &mut self,
        now: Now,
        reader: &mut ReadState,
        mut take: impl FnMut(Arrived<'_>),
    ) {
        if self.input == Input::Empty {
            self.input = Input::Readable;
        }
        for _ in 0..DRAINING_READS_MAX {
            if self.input == Input::Readable {
                // An error ends the input.
                _ = self.read(now, reader, |arrived| {
                    take(arrived);
                    false
                });
            }
        }
    }

    /// Ends the input if a frame has stayed unfinished for too long.
    pub(super) fn check_partial_frame(&mut self, now: Instant) -> Result<(), ReadError> {
        if self.input == Input::Empty && now.since(self.partial_since) > PARTIAL_FRAME_TIME_MAX {
            let error = self.explain_partial_frame();
            self.end_input();
            return Err(error);
        }
        Ok(())
    }

    fn explain_partial_frame(&self) -> ReadError {
        let is_rtu = self.framing.is_none() && count_rtu_frames(&self.partial) > 0;
        if is_rtu { BadFraming::UnexpectedRtu.into() } else { ReadError::Unfinished }
    }

    /// Whether the station's machine has been silent for too long.
    pub(super) fn is_out_of_reach(&mut self, now: Instant) -> bool {
        self.presence.is_in_doubt(now) && self.presence.is_lost(now, &self.stream)
    }

    /// Puts it in doubt if a cut of `path` may have hit it, and says whether that is news.
    pub(super) fn doubt(&mut self, now: Instant, path: &PathWatch) -> bool {
        self.freshness.doubt(now, path, &self.stream)
    }

    /// Ends a round, if it is being probed.
    pub(super) fn look(&mut self, now: Instant) -> Option<Round> {
        self.freshness.look(now, &self.stream)
    }

    /// Sends the probe of a round, and says whether earlier answers have now put it in doubt.
    pub(super) fn probe(&mut self, now: Instant, info: &libc::tcp_info) -> io::Result<bool> {
        self.freshness.probe(now, &self.stream, info)
    }

    /// Works on ending that doubt, and says when to go on.
    pub(super) fn prove(&mut self, now: Instant, path: &PathWatch) -> io::Result<Option<Instant>> {
        let is_drained = self.input == Input::Empty && self.partial.is_empty();
        if is_drained {
            // The proof would vouch for a request that began with it.
            self.padding.clear();
        }
        self.freshness.prove(now, path, &self.stream, is_drained)
    }

    /// Whether it speaks RTU, or its next request may have the id of an earlier one.
    pub(super) fn lacks_ids(&self) -> bool {
        // Few clients count from 0, and a first request can show no more.
        self.framing != Some(Framing::Mbap)
            || self.repeats.reuses_ids()
            || self.first_transaction == 0 && self.count == Some((0, 0))
    }

    /// Whether its station has closed it, and may have done so before a lost segment was repeated.
    pub(super) fn was_left_behind(&self) -> bool {
        self.hung_up && tcp_info(&self.stream).tcpi_rcv_ooopack > 0
    }

    pub(super) fn has_ended(&self) -> bool {
        self.input == Input::Ended
    }

    pub(super) fn socket(&self) -> &TcpStream {
        &self.stream
    }

    /// Has the connection end with a reset, which empties the station's side too.
    pub(super) fn reset_on_close(&mut self) {
        self.is_reset = true;
        reset_on_close(&self.stream);
    }

    pub(super) fn prefetch_for_reply(&self) {
        qgate_prefetch::prefetch_end(&self.unsent);
        self.admission.prefetch();
    }

    /// Adds a reply to what is unsent, and returns by how many bytes that has grown.
    ///
    /// An RTU station takes any reply for that of its newest request, and so gets no other.
    pub(super) fn push_reply(&mut self, ticket: Ticket, told: Told, pdu: &[u8]) -> usize {
        let (before, framing) = (self.unsent.len(), self.framing.expect("a request has come"));
        let later = self.later_than(ticket);
        let is_awaited = |later| match framing {
            Framing::Mbap => !self.repeats.was_given_up(ticket.transaction, later),
            Framing::Rtu => later == 0,
        };
        if self.tries.admit(later, told, is_awaited) {
            self.replied = Some(ticket);
            self.repeats.handle_reply(ticket.transaction, later);
            self.repeats.mind_gap(ticket.transaction, clock::instant);
            let Ticket { transaction, unit, .. } = ticket;
            framing.encode(Frame { transaction, unit, pdu }, &mut self.unsent);
            // Nothing more is read until it has left, so only the socket can hold a newer request.
            self.must_send |= framing == Framing::Rtu;
        }
        self.unsent.len() - before
    }

    /// Notes that a request gets no reply. A pipeline that goes by order would take the next for it.
    pub(super) fn handle_silence(&mut self, ticket: Ticket) {
        let (Ticket { transaction, unit, .. }, later) = (ticket, self.later_than(ticket));
        // A station that asks several units may go by those.
        if self.framing == Some(Framing::Mbap)
            && !self.tries.is_retried(later)
            && self.newest == (transaction, unit)
            && !self.repeats.was_given_up(transaction, later)
        {
            if later > 0 {
                self.repeats.handle_kept_back(transaction);
            } else if !self.mixes_units {
                self.repeats.handle_lost(transaction);
                self.repeats.mind_gap(transaction, clock::instant);
            }
        }
    }

    /// Notes that its replies so far include this answer.
    pub(super) fn note_answer(&mut self, answer: Leaving) {
        if self.answers.len() == ANSWERS_MAX {
            self.answers.pop_front();
        }
        self.answers.push_back((self.sent + self.unsent.len() as u64, answer));
    }

    /// Those of them that its station's TCP has not acknowledged.
    pub(super) fn unacknowledged_answers(&self) -> impl Iterator<Item = Leaving> {
        let acknowledged = self.sent.saturating_sub(unacknowledged_bytes(&self.stream));
        self.answers.iter().filter(move |it| it.0 > acknowledged).map(|it| it.1)
    }

    /// Whether its station has had the answer to some try of this request.
    pub(super) fn has_answered(&mut self, ticket: Ticket) -> bool {
        self.tries.has_answered(self.later_than(ticket))
    }

    /// How many requests have followed this one.
    fn later_than(&self, ticket: Ticket) -> u16 {
        (self.frames as u16).wrapping_sub(ticket.number).wrapping_sub(1)
    }

    /// Sends as much as the socket takes, in one call. Returns a request whose reply it has kept back.
    pub(super) fn write(&mut self) -> io::Result<Option<Ticket>> {
        if self.unsent.is_empty() {
            return Ok(None);
        }
        if self.is_reply_given_up() && !self.has_only_retries() {
            (self.unsent, self.must_send) = (Vec::new(), false);
            self.tries.take_back();
            self.replied.inspect(|it| self.repeats.handle_kept_back(it.transaction));
            return Ok(self.replied);
        }
        if self.framing == Some(Framing::Rtu) {
            self.padding.handle_reply(clock::instant());
        }
        let sent = match self.stream.write(&self.unsent) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            result => result?,
        };
        self.unsent.drain(..sent);
        self.sent += sent as u64;
        self.unsent.shrink_to(4096);
        self.must_send = !self.unsent.is_empty();
        Ok(None)
    }

    /// Has its replies so far leave with the next [`Self::write`].
    pub(super) fn send_soon(&mut self) {
        self.must_send = !self.unsent.is_empty();
    }

    pub(super) fn must_send(&self) -> bool {
        self.must_send
    }

    pub(super) fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// Whether neither end has begun to close it. The kernel may know more than `epoll` has said.
    pub(super) fn is_open(&self) -> bool {
        self.input != Input::Ended && self.is_established()
    }

    /// Whether its station hasn't begun to close it, and can tell an answer from any that it has
    /// asked for since.
    pub(super) fn is_station_waiting(&self) -> bool {
        self.is_established() && !(self.lacks_ids() && self.has_newer_request())
    }

    fn is_established(&self) -> bool {
        const TCP_ESTABLISHED: u8 = 1;
        tcp_info(&self.stream).tcpi_state == TCP_ESTABLISHED
    }

    /// Whether nothing is left to read, to wait for or to send.
    pub(super) fn is_finished(&self) -> bool {
        self.input == Input::Ended
            && self.outstanding == 0
            && self.unsent.is_empty()
            && !self.is_parked()
    }

    /// Reads no more, and describes it for another node, if it has nothing under way. Should the
    /// station send to this node after all, the connection is reset.
    pub(super) fn park(&mut self) -> Option<IdleConnection> {
        let is_idle = self.outstanding == 0
            && self.partial.is_empty()
            && self.unsent.is_empty()
            && !self.freshness.is_in_doubt()
            && self.is_open()
            && unacknowledged_bytes(&self.stream) == 0;
        let parked = is_idle.then(|| qgate_address::park(&self.stream, &tcp_info(&self.stream)));
        let (parked, idle) = parked?.ok()?;
        (self.parked, self.input) = (Some(parked), Input::Ended);
        let silence = self.presence.silence(clock::instant(), &self.stream);
        Some(self.describe(IdleConnection { silence, ..idle }))
    }

    /// Takes over what a connection's earlier requests have shown another node.
    pub(super) fn resume(&mut self, idle: &IdleConnection) {
        (self.frames, self.first_transaction) = (idle.requests, idle.first_transaction);
        (self.count, self.repeats.has_reused) = (idle.count, idle.has_reused_id);
        self.presence = Presence::resumed(clock::instant() - idle.silence);
        self.framing = idle.is_rtu.map(|is_rtu| if is_rtu { Framing::Rtu } else { Framing::Mbap });
    }

    /// Adds that to the kernel's description.
    fn describe(&self, idle: IdleConnection) -> IdleConnection {
        IdleConnection {
            requests: self.frames,
            first_transaction: self.first_transaction,
            count: self.count,
            has_reused_id: self.repeats.has_reused,
            is_rtu: self.framing.map(|framing| framing == Framing::Rtu),
            ..idle
        }
    }

    pub(super) fn is_parked(&self) -> bool {
        self.parked.is_some()
    }

    fn read_frames(
        &mut self,
        now: Now,
        reader: &mut ReadState,
        take: impl FnMut(Arrived<'_>) -> bool,
    ) -> Result<(), ReadError> {
        let ReadState { stamps, scratch } = reader;
        let padding = self.padding.bytes(now.instant);
        let before = padding.len() + self.partial.len();
        let (kept, room) = scratch.split_at_mut(before);
        kept[..padding.len()].copy_from_slice(padding);
        kept[padding.len()..].copy_from_slice(&self.partial);
        // More could take a lone station past the room in its controller's queue.
        let room = &mut room[..READ_BYTES_MAX];
        let empty_at = self.empty_at;
        let receipt = match arrival::receive(stamps, &self.stream, room, empty_at, now) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                (self.input, self.empty_at) = (Input::Empty, now);
                return self.take_paused(now.instant, take);
            }
            result => result?,
        };
        if receipt.len == 0 {
            self.hung_up = true;
            self.input = Input::Ended;
            self.take_paused(Instant::NEVER, take)?;
            return if self.partial.is_empty() {
                Ok(())
            } else {
                Err(self.explain_partial_frame())
            };
        }

        // A short read empties a stream socket, which saves the call that would say so.
        let is_drained = receipt.len < room.len();
        if is_drained && !self.hung_up {
            (self.input, self.empty_at) = (Input::Empty, now);
        }
        self.active_at = now.instant;
        self.presence.handle_heard(receipt.last_byte);
        self.freshness.handle_read(now.instant);

        let stream = self.padding.strip(self.dialect, &scratch[..before + receipt.len]);
        if self.framing.is_none() {
            self.framing = Framing::choose_in(self.dialect, stream, self.takes_rtu)?;
        }
        let piece = Piece { len: stream.len(), empty_at, receipt };
        let since_last = |it: &Kept| receipt.time.instant.since(it.piece.receipt.time.instant);
        let gap = self.kept.as_deref().map_or(Duration::ZERO, |it| it.gap.max(since_last(it)));
        let pause = (2 * gap).clamp(*FRAME_PAUSE.start(), *FRAME_PAUSE.end());
        let pause_ends = receipt.time.instant + pause.min(self.pause_max);
        let mut rest = match self.framing {
            Some(framing) => {
                self.take_frames(framing, stream, piece, now.instant < pause_ends, take)?
            }
            None => stream,
        };
        if !rest.is_empty() {
            // Nagle's algorithm may be holding the rest back until this part is acknowledged.
            self.acknowledge();
        }
        if self.framing == Some(Framing::Rtu)
            && self.padding.admits(rest.len(), receipt.time.instant)
        {
            self.padding.keep(now.instant, receipt.time.instant, std::mem::take(&mut rest));
        }
        // Until the framing is known, a whole Modbus TCP frame may be the start of an RTU one.
        if self.framing.is_some() || !matches!(Frame::parse(&self.partial), Ok(Some(_))) {
            // A request keeps its own time while the one behind it comes in pieces.
            let first =
                self.kept.as_deref().map(|it| it.piece).filter(|it| {
                    rest.len() == stream.len() && count_rtu_frames(&rest[..it.len]) == 1
                });
            self.kept = (!rest.is_empty() && self.framing != Some(Framing::Mbap)).then(|| {
                let is_paused = self.framing.is_some() && count_rtu_frames(rest) == 1;
                let whole_at = if is_paused { pause_ends } else { Instant::NEVER };
                let gap = if rest.len() == stream.len() { gap } else { Duration::ZERO };
                let latest = Piece { len: rest.len(), ..piece };
                let piece = first.filter(|_| !is_paused).unwrap_or(latest);
                Box::new(Kept { piece, gap, whole_at })
            });
        }
        rest.clone_into(&mut self.partial);
        if !rest.is_empty() {
            self.partial_since = self.partial_since.min(now.instant);
        }
        Ok(())
    }

    /// Whether a request that lies unread shows that nobody awaits the reply which is about to leave.
    fn is_reply_given_up(&self) -> bool {
        if self.framing == Some(Framing::Rtu) {
            return self.has_newer_request();
        }
        // Only a whole frame can be left out.
        let Ok(Some(reply)) = Frame::parse_long(&self.unsent) else { return false };
        reply.wire_len() == self.unsent.len()
            && self.repeats.would_give_up(reply.transaction, clock::instant())
            && self.has_newer_request()
            && self.has_unread(reply.transaction)
    }

    /// Whether a request with this id has begun to come.
    fn has_unread(&self, transaction: u16) -> bool {
        let mut bytes = [0; READ_BYTES_MAX];
        let len = self.stream.peek(&mut bytes).unwrap_or(0);
        let bytes = [&self.partial, &bytes[..len]].concat();
        let mut rests = std::iter::successors(Some(&bytes[..]), |rest| {
            Some(&rest[Frame::parse(rest).ok()??.wire_len()..])
        });
        rests.any(|rest| rest.starts_with(&transaction.to_be_bytes()))
    }

    /// Whether all that lies unread are further tries of the request whose answer is about to leave.
    fn has_only_retries(&mut self) -> bool {
        let mut unread = [0; READ_BYTES_MAX];
        let len = self.stream.peek(&mut unread).unwrap_or(unread.len());
        self.partial.is_empty() && len < unread.len() && self.tries.answers(&unread[..len])
    }

    /// Whether any of a further request has come, as of a moment ago.
    fn has_newer_request(&self) -> bool {
        loop {
            let asked_at = clock::instant();
            let unread = self.stream.peek(&mut [0; PADDING_MAX + 1]).unwrap_or(0);
            let has_input =
                !self.partial.is_empty() || unread > 0 && !self.is_padding(unread, asked_at);
            // A pause most often begins as a system call returns, and reading the clock makes none.
            if has_input || clock::instant().since(asked_at) < GLANCE_MAX {
                return has_input;
            }
        }
    }

    /// Whether the few bytes that lie `unread` are only what an adapter has added to an RTU request.
    fn is_padding(&self, unread: usize, now: Instant) -> bool {
        let age = || Duration::from_millis(tcp_info(&self.stream).tcpi_last_data_recv.into());
        self.framing == Some(Framing::Rtu) && self.padding.admits(unread, now - age())
    }

    /// Hands on an RTU request that nothing has followed until `now`.
    fn take_paused(
        &mut self,
        now: Instant,
        take: impl FnMut(Arrived<'_>) -> bool,
    ) -> Result<(), ReadError> {
        if let Some(kept) =
            self.kept.take_if(|it| it.whole_at <= now && it.whole_at < Instant::NEVER)
        {
            let stream = std::mem::take(&mut self.partial);
            self.take_frames(Framing::Rtu, &stream, kept.piece, false, take)?;
        }
        Ok(())
    }

    /// Hands on the whole frames in `all`, which ends with `latest`, and returns the rest. If it
    /// `may_go_on`, that includes a last frame whose only end is its CRC.
    fn take_frames<'a>(
        &mut self,
        framing: Framing,
        all: &'a [u8],
        latest: Piece,
        may_go_on: bool,
        mut take: impl FnMut(Arrived<'_>) -> bool,
    ) -> Result<&'a [u8], BadFraming> {
        let (mut stream, mut is_first) = (all, true);
        while let Some((frame, length)) = framing.parse(self.dialect, stream)? {
            let is_open = framing == Framing::Rtu && Length::of_request(frame.pdu) == Length::Open;
            if may_go_on && is_open && length == stream.len() {
                break;
            }
            stream = &stream[length..];
            let end = all.len() - stream.len();
            let kept = self.kept.as_deref().filter(|_| end <= self.partial.len());
            let Piece { len, empty_at, receipt: Receipt { last_byte, time, .. } } =
                kept.map_or(latest, |it| it.piece);
            let is_dated = end == len && last_byte > empty_at.instant;
            // The frames before it lay unacknowledged, which may have held it up in the station.
            let held = if std::mem::take(&mut is_first) { Duration::ZERO } else { ACK_DELAY_MAX };
            let (instant, early) = match is_dated {
                true => (empty_at.instant.max(last_byte - held), Duration::ZERO),
                false => (empty_at.instant, time.wall.since(empty_at.wall)),
            };
            let at = Now { instant, wall: time.wall };
            let came_at = time.instant.max(instant);
            let early_ms = if early < UNCERTAINTY_MIN { 0 } else { early.as_millis() + 1 };
            let early_ms = early_ms.try_into().unwrap_or(u32::MAX);

            self.padding.handle_request(came_at);

            let earlier = self.frames;
            if earlier == 0 {
                self.first_transaction = frame.transaction;
            }
            // Past its greatest value, the count goes on in its low half.
            self.frames = earlier.checked_add(1).unwrap_or(u32::MAX << 16);
            let first_transaction = self.first_transaction;
            let counted = match self.count {
                Some((last, run)) if last.wrapping_add(1) == frame.transaction => {
                    run.saturating_add(1)
                }
                // A counter of one byte comes round to 0, and its run must stay under 256.
                Some((last, _)) => u32::from(![last, 0].contains(&frame.transaction)),
                None => 0,
            };
            self.count = Some((frame.transaction, counted));
            self.mixes_units |= self.outstanding > 0 && self.newest.1 != frame.unit;
            self.newest = (frame.transaction, frame.unit);
            let has_own_id = framing == Framing::Mbap && (earlier == 0 || counted > 0);
            let is_after_timeout = self.repeats.would_give_up(frame.transaction, came_at);
            // In a pipeline, other requests lie between the tries of one.
            let is_try = self.tries.handle_request(frame, has_own_id, is_after_timeout)
                || is_after_timeout && self.repeats.is_unanswered(frame.transaction, digest(frame));
            let is_behind = !is_try && (self.outstanding > 0 || !self.unsent.is_empty());
            let is_reused =
                self.repeats.handle_request(frame.transaction, instant..=came_at, is_behind);
            self.repeats.note_digest(digest(frame));
            // Clients that count also keep the id for a retry.
            if !is_try {
                self.repeats.note_command(is_reused);
            }
            let reuses_ids = self.repeats.reuses_ids();
            let arrived = Arrived {
                frame,
                at,
                came_at,
                early_ms,
                earlier,
                first_transaction,
                counted,
                reuses_ids,
            };
            self.outstanding += usize::from(take(arrived));
            self.partial_since = Instant::NEVER;
        }
        Ok(stream)
    }

    pub(super) fn end_input(&mut self) {
        self.input = Input::Ended;
        (self.partial, self.kept) = (Vec::new(), None);
    }
}

fn reset_on_close(socket: &TcpStream) {
    let linger = socket2::SockRef::from(socket).set_linger(Some(Duration::ZERO));
    linger.expect("every TCP socket has this option");
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use super::*;

    const REQUEST: [u8; 12] = [0, 1, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1];

    fn pair() -> (std::net::TcpStream, Connection) {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let station = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, address) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let accepted = (TcpStream::from_std(socket), address);
        (station, Connection::new(0, 0, accepted, clock::now()).unwrap())
    }

    /// Sends `bytes`, reads until they are in, and returns the frames that are handed on, with their times.
    fn feed(pair: &mut (std::net::TcpStream, Connection), bytes: &[u8]) -> Vec<(Vec<u8>, Instant)> {
        let ((station, node), mut frames) = (pair, Vec::new());
        let (mut reader, before) = (ReadState::default(), (node.frames, node.partial.len()));
        station.write_all(bytes).unwrap();
        while before == (node.frames, node.partial.len()) {
            node.handle_readable(clock::now(), false);
            let take = |it: Arrived<'_>| {
                frames.push((it.frame.pdu.to_vec(), it.at.instant));
                true
            };
            node.read(clock::now(), &mut reader, take).unwrap();
        }
        frames
    }

    #[test]
    fn a_first_write_that_might_have_begun_an_rtu_frame_keeps_its_own_time() {
        let pair = &mut pair();
        pair.1.takes_rtu = true;
        assert!(feed(pair, &[0, 16, 0, 0, 0, 6, 12, 6, 0, 40, 7, 8]).is_empty());
        let came_by = clock::instant();
        sleep(Duration::from_millis(20));
        let frames = feed(pair, &[0, 17, 0, 0, 0, 6, 12, 3, 0, 40, 0, 1]);
        assert!(frames[0].1 <= came_by && came_by < frames[1].1);
    }

    #[test]
    fn an_rtu_station_s_vendor_command_waits_for_a_last_byte_of_zero() {
        let (pair, pdu, mut bytes) = (&mut pair(), [65, 1, 0, 0x50], Vec::new());
        qgate_modbus::rtu::Frame { unit: 1, pdu: &pdu }.encode(&mut bytes);
        let ((station, node), mut reader) = (&mut *pair, ReadState::default());
        node.framing = Some(Framing::Rtu);
        station.write_all(&bytes[..bytes.len() - 1]).unwrap();
        // This thread may be held up, so the node is told that no time has passed.
        let start = node.empty_at;
        while node.partial.is_empty() {
            node.handle_readable(start, false);
            node.read(start, &mut reader, |it| panic!("{:?} is a byte short", it.frame)).unwrap();
        }
        let mut frames = feed(pair, &[0]);
        if frames.is_empty() {
            frames = feed(pair, &[]);
        }
        assert_eq!(frames[0].0, pdu);
    }

    /// Has a node to which no time seems to pass read `bytes`, and returns the PDUs that it hands on.
    fn feed_at_once(pair: &mut (std::net::TcpStream, Connection), bytes: &[u8]) -> Vec<Vec<u8>> {
        pair.0.write_all(bytes).unwrap();
        while pair.1.stream.peek(&mut [0]).is_err() {}
        read_once(&mut pair.1)
    }

    fn read_once(node: &mut Connection) -> Vec<Vec<u8>> {
        let (start, mut pdus) = (node.empty_at, Vec::new());
        node.handle_readable(start, false);
        let take = |it: Arrived<'_>| {
            pdus.push(it.frame.pdu.to_vec());
            true
        };
        node.read(start, &mut ReadState::default(), take).unwrap();
        pdus
    }

    fn rtu(unit: u8, pdu: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        qgate_modbus::rtu::Frame { unit, pdu }.encode(&mut bytes);
        bytes
    }

    #[test]
    fn an_rtu_station_s_vendor_command_ends_where_its_next_request_begins() {
        for (command, unit) in [([65, 1, 2, 3], 1), ([65, 1, 2, 3], 0), ([65, 1, 0, 0x50], 1)] {
            let (pair, next) = (&mut pair(), [6, 0, 5, 0, 1]);
            pair.1.framing = Some(Framing::Rtu);
            assert!(feed_at_once(pair, &rtu(1, &command)).is_empty());
            assert!(feed_at_once(pair, &rtu(unit, &next)[..3]).is_empty());
            assert_eq!(feed_at_once(pair, &rtu(unit, &next)[3..]), [&command[..], &next]);
        }
    }

    #[test]
    fn a_reply_is_not_sent_once_a_late_repeat_of_its_id_lies_unread() {
        for (next_ids, is_sent) in [(&[7][..], false), (&[8], true), (&[8, 7], false)] {
            let (pair, mut next) = (&mut pair(), Vec::new());
            feed(pair, &[0, 7, 0, 0, 0, 6, 1, 3, 0, 117, 0, 1]);
            let ticket = Ticket { connection: 0, number: 0, transaction: 7, unit: 1, function: 3 };
            pair.1.push_reply(ticket, Told::Answer, &[3, 2, 0, 117]);
            sleep(Duration::from_millis(150));
            for &transaction in next_ids {
                Frame { transaction, unit: 1, pdu: &[3, 0, 118, 0, 1] }.encode(&mut next);
            }
            pair.0.write_all(&next).unwrap();
            while pair.1.stream.peek(&mut [0]).is_err() {}
            assert_eq!(pair.1.is_reply_given_up(), !is_sent);
        }
    }

    /// A write under this id.
    fn command(transaction: u16, value: u8) -> Vec<u8> {
        [&transaction.to_be_bytes(), &REQUEST[2..11], &[value]].concat()
    }

    /// A connection that has had a write under `opening_id`, and then two tries of one under id 7.
    fn retried(opening_id: Option<u16>, is_read: bool) -> (std::net::TcpStream, Connection) {
        let mut pair = pair();
        if let Some(id) = opening_id {
            feed(&mut pair, &command(id, 0));
            assert!(is_sent(&mut pair.1, 0, Told::Answer));
        }
        feed(&mut pair, &command(7, 1));
        sleep(Duration::from_millis(150));
        if is_read {
            feed(&mut pair, &command(7, 1));
        } else {
            pair.0.write_all(&command(7, 1)).unwrap();
            while pair.1.stream.peek(&mut [0]).is_err() {}
        }
        pair
    }

    fn is_sent(node: &mut Connection, number: u16, told: Told) -> bool {
        let ticket = Ticket { connection: 0, number, transaction: 7, unit: 1, function: 6 };
        node.push_reply(ticket, told, &REQUEST[7..]) > 0 && node.write().unwrap().is_none()
    }

    #[test]
    fn the_first_answer_does_for_a_retry_unless_its_station_has_one_id_for_everything() {
        for (opening_id, will_do) in [(None, true), (Some(6), true), (Some(7), false)] {
            for is_read in [true, false] {
                let (pair, first) =
                    (&mut retried(opening_id, is_read), opening_id.is_some().into());
                assert_eq!(is_sent(&mut pair.1, first, Told::Answer), will_do);
                if !is_read {
                    feed(pair, &[]);
                }
                assert_eq!(is_sent(&mut pair.1, first + 1, Told::Answer), !will_do);
            }
        }
    }

    #[test]
    fn a_retry_is_refused_only_once_every_try_is() {
        for opening_id in [6, 7] {
            let (_station, mut node) = retried(Some(opening_id), true);
            assert!(!is_sent(&mut node, 2, Told::Refusal));
            for is_read in [true, false] {
                let pair = &mut retried(Some(opening_id), is_read);
                assert!(!is_sent(&mut pair.1, 1, Told::Refusal));
                if !is_read {
                    feed(pair, &[]);
                }
                assert!(is_sent(&mut pair.1, 2, Told::Refusal));
            }
        }
    }

    #[test]
    fn a_retry_s_own_answer_is_not_taken_for_the_next_request_s() {
        let pair = &mut retried(None, true);
        assert!(is_sent(&mut pair.1, 0, Told::Answer));
        feed(pair, &command(7, 2));
        assert!(!is_sent(&mut pair.1, 1, Told::Answer));
        assert!(is_sent(&mut pair.1, 2, Told::Answer));
    }

    #[test]
    fn the_last_answer_of_a_pipeline_that_a_pause_has_held_up_is_not_sent_in_the_first_s_place() {
        let pair = &mut pair();
        pair.1.empty_at = clock::now();
        pair.1.input = Input::Readable;
        sleep(Duration::from_millis(150));
        feed(pair, &[command(7, 1), command(7, 2)].concat());
        assert_eq!([0, 1].map(|it| is_sent(&mut pair.1, it, Told::Answer)), [false; 2]);
        sleep(Duration::from_millis(150));
        feed(pair, &command(7, 3));
        assert!(is_sent(&mut pair.1, 2, Told::Answer));
    }

    #[test]
    fn a_request_that_gets_silence_takes_the_rest_of_its_pipeline_with_it() {
        for (transaction, unit, is_answered) in [(7, 1, false), (6, 1, true), (7, 2, true)] {
            let (pair, mut first) = (&mut pair(), command(transaction, 1));
            first[6] = unit;
            feed(pair, &[first, command(7, 2)].concat());
            // This thread may have been held up, so the two are dated afresh.
            let now = clock::instant();
            pair.1.repeats = Repeats::default();
            _ = [transaction, 7].map(|id| pair.1.repeats.handle_request(id, now..=now, true));
            pair.1.handle_silence(Ticket {
                connection: 0,
                number: 0,
                transaction,
                unit,
                function: 6,
            });
            assert_eq!(is_sent(&mut pair.1, 1, Told::Answer), is_answered);
        }
    }

    #[test]
    fn a_dropped_retry_leaves_no_gap_that_the_next_write_would_fill() {
        let pair = &mut retried(None, true);
        let retry = Ticket { connection: 0, number: 1, transaction: 7, unit: 1, function: 6 };
        pair.1.handle_silence(retry);
        assert!(is_sent(&mut pair.1, 0, Told::Answer));
        feed(pair, &command(7, 2));
        assert!(is_sent(&mut pair.1, 2, Told::Answer));
    }

    /// This is a known issue, bug 460.
    #[test]
    #[should_panic(expected = "the live unit's answer was kept back")]
    fn a_dead_unit_s_silence_spares_the_other_units_of_its_batch() {
        let (pair, mut dead) = (&mut pair(), command(7, 1));
        dead[6] = 9;
        feed(pair, &[&dead[..], &command(7, 2), &dead].concat());
        // This thread may have been held up, so they are dated afresh.
        let now = clock::instant();
        pair.1.repeats = Repeats::default();
        (0..3).for_each(|_| _ = pair.1.repeats.handle_request(7, now..=now, true));
        pair.1.handle_silence(Ticket {
            connection: 0,
            number: 0,
            transaction: 7,
            unit: 9,
            function: 6,
        });
        assert!(is_sent(&mut pair.1, 1, Told::Answer), "the live unit's answer was kept back");
    }

    #[test]
    fn an_rtu_reply_is_not_sent_once_a_newer_request_lies_unread() {
        let (pair, mut reply) = (&mut pair(), [0; 7]);
        pair.1.framing = Some(Framing::Rtu);
        let ticket =
            |number| Ticket { connection: 0, number, transaction: 0, unit: 1, function: 3 };
        feed(pair, &rtu(1, &[3, 0, 117, 0, 1]));
        pair.1.push_reply(ticket(0), Told::Answer, &[3, 2, 0, 117]);
        pair.0.write_all(&rtu(1, &[3, 0, 118, 0, 1])).unwrap();
        while pair.1.stream.peek(&mut [0]).is_err() {}
        pair.1.write().unwrap();

        feed(pair, &[]);
        pair.1.push_reply(ticket(1), Told::Answer, &[3, 2, 0, 118]);
        pair.1.write().unwrap();
        io::Read::read_exact(&mut pair.0, &mut reply).unwrap();
        assert_eq!(reply[..], rtu(1, &[3, 2, 0, 118]));
    }

    #[test]
    fn a_stray_byte_behind_an_rtu_request_is_no_newer_request_unlike_one_that_comes_later() {
        for comes_later in [false, true] {
            let (pair, request) = (&mut pair(), rtu(1, &[3, 0, 117, 0, 1]));
            pair.1.framing = Some(Framing::Rtu);
            match comes_later {
                true => {
                    feed(pair, &request);
                    sleep(Duration::from_millis(150));
                    pair.0.write_all(&[0]).unwrap();
                    while pair.1.stream.peek(&mut [0]).is_err() {}
                    assert!(pair.1.has_newer_request());
                    feed(pair, &[]);
                }
                false => _ = feed(pair, &[&request[..], &[0]].concat()),
            }
            assert_eq!(pair.1.has_newer_request(), comes_later);
        }
    }

    #[test]
    fn stray_bytes_in_segments_of_their_own_cost_neither_the_reply_nor_the_next_request() {
        let (pdu, ticket) = (
            [6, 0, 117, 0, 1],
            Ticket { connection: 0, number: 0, transaction: 0, unit: 1, function: 6 },
        );
        for strays in [&[0][..], &[0xff], b"\r\n"] {
            for is_read in [true, false] {
                let pair = &mut pair();
                pair.1.framing = Some(Framing::Rtu);
                feed(pair, &rtu(1, &pdu));
                // This thread may be held up, so the request is dated ahead.
                pair.1.padding.handle_request(clock::instant() + Duration::from_secs(600));
                for &byte in strays {
                    pair.0.write_all(&[byte]).unwrap();
                    while pair.1.stream.peek(&mut [0]).is_err() {}
                    if is_read {
                        assert!(read_once(&mut pair.1).is_empty());
                    }
                }
                pair.1.push_reply(ticket, Told::Answer, &pdu);
                assert!(pair.1.write().unwrap().is_none(), "{strays:?}");
                if is_read {
                    assert_eq!(feed_at_once(pair, &rtu(1, &pdu)), [pdu]);
                }
            }
        }
    }

    #[test]
    fn the_checksum_tells_stray_bytes_from_the_start_of_the_next_rtu_request() {
        let pdu = [6, 0, 117, 0, 1];
        let request = rtu(1, &pdu);
        let strays = [&[0][..], &[0xff], &[0, 0]].map(|it| (it, &request[..]));
        for (behind, next) in strays.into_iter().chain([1, 2].map(|at| request.split_at(at))) {
            for split in 1..=next.len() {
                let pair = &mut pair();
                pair.1.framing = Some(Framing::Rtu);
                assert_eq!(feed_at_once(pair, &[&request, behind].concat()), [pdu]);
                let pieces = next.chunks(split).flat_map(|piece| feed_at_once(pair, piece));
                assert_eq!(Vec::from_iter(pieces), [pdu], "{behind:?} in pieces of {split}");
            }
        }
    }

    #[test]
    fn a_vendor_command_in_slow_pieces_does_not_spend_its_deadline_on_the_pause() {
        let (pair, bytes) = (&mut pair(), rtu(1, &[65, 1, 2, 3]));
        (pair.1.framing, pair.1.pause_max) = (Some(Framing::Rtu), Duration::from_millis(20));
        feed(pair, &bytes[..3]);
        sleep(Duration::from_millis(100));
        let is_kept = feed(pair, &bytes[3..]).is_empty();
        assert!(!is_kept || pair.1.pauses_until() <= clock::instant() + pair.1.pause_max);
    }

    #[test]
    fn a_station_with_an_id_for_each_message_lacks_ids_unlike_one_that_counts() {
        let lacks_ids = |ids: &[u16]| {
            let pair = &mut pair();
            ids.iter().for_each(|&id| _ = feed(pair, &command(id, 0)));
            pair.1.lacks_ids()
        };
        assert_eq!([&[1, 1][..], &[1, 1, 2], &[1, 2, 1]].map(lacks_ids), [true; 3]);
        assert_eq!([&[1][..], &[1, 2, 3], &[1, 1, 2, 3]].map(lacks_ids), [false; 3]);
    }

    #[test]
    fn a_first_id_of_zero_is_no_id() {
        let pair = &mut pair();
        let lacks_ids = [0, 1].map(|id| {
            feed(pair, &command(id, 0));
            pair.1.lacks_ids()
        });
        assert_eq!(lacks_ids, [true, false]);
    }

    #[test]
    fn a_retry_shows_nothing_new_of_a_station_s_ids() {
        for (opening_id, lacks_ids) in [(None, false), (Some(6), false), (Some(7), true)] {
            let pair = &mut retried(opening_id, true);
            assert_eq!(pair.1.lacks_ids(), lacks_ids);
            feed(pair, &command(8, 2));
            assert_eq!(pair.1.lacks_ids(), lacks_ids);
        }
    }

    #[test]
    fn only_a_repeated_id_counts_as_no_step_and_only_steps_of_one_make_a_run() {
        let ((mut station, mut node), mut counts) = (pair(), Vec::new());
        for id in [10, 12, 14, 15, 15] {
            station.write_all(&[&[0, id], &REQUEST[2..]].concat()).unwrap();
        }
        while counts.len() < 5 {
            node.handle_readable(clock::now(), false);
            let take = |it: Arrived<'_>| {
                counts.push(it.counted);
                true
            };
            node.read(clock::now(), &mut ReadState::default(), take).unwrap();
        }
        assert_eq!(counts, [0, 1, 1, 2, 0]);
    }

    #[test]
    fn a_flood_is_read_in_small_turns_and_not_while_its_replies_are_owed_or_untaken() {
        let ((mut station, mut node), mut reader) = (pair(), ReadState::default());
        let turn_max = (FRAME_LEN_MAX + READ_BYTES_MAX).div_ceil(REQUEST.len());
        station.write_all(&REQUEST.repeat(2 * OUTSTANDING_MAX)).unwrap();
        while node.outstanding < OUTSTANDING_MAX {
            let before = node.outstanding;
            node.handle_readable(clock::now(), false);
            node.read(clock::now(), &mut reader, |_| true).unwrap();
            assert!(node.outstanding - before <= turn_max);
        }
        node.handle_readable(clock::now(), false);
        assert!(!node.wants_read());

        node.outstanding = 0;
        assert!(node.wants_read());
        while node.unsent_bytes() == 0 {
            let ticket = Ticket { connection: 0, number: 0, transaction: 1, unit: 1, function: 3 };
            node.push_reply(ticket, Told::Answer, &[3; 252]);
            node.write().unwrap();
        }
        assert!(!node.wants_read());
    }

    #[test]
    fn a_connection_that_is_handed_over_keeps_what_its_ids_have_shown_and_its_framing() {
        let read = |(station, node): &mut (std::net::TcpStream, Connection), frame: [u8; 12]| {
            let mut seen = None;
            station.write_all(&frame).unwrap();
            node.takes_rtu = true;
            while seen.is_none() {
                let take = |it: Arrived<'_>| {
                    seen =
                        Some((it.frame.transaction, it.earlier, it.first_transaction, it.counted));
                    false
                };
                node.handle_readable(clock::now(), false);
                node.read(clock::now(), &mut ReadState::default(), take).unwrap();
            }
            seen
        };
        let (mut old, mut new) = (pair(), pair());
        assert_eq!(read(&mut old, REQUEST), Some((1, 0, 1, 0)));
        new.1.resume(&old.1.describe(IdleConnection {
            station: old.1.station,
            sequences: [0; 2],
            segment_max: 0,
            windows: [0; 5],
            scales: None,
            timestamp: None,
            has_sack: false,
            requests: 0,
            first_transaction: 0,
            count: None,
            has_reused_id: false,
            is_rtu: None,
            silence: Duration::ZERO,
        }));
        // Its first eight bytes are also an RTU read of unit 12.
        let write = [12, 3, 0, 0, 0, 6, 0xc4, 0xd5, 0, 0, 0, 1];
        assert_eq!(read(&mut new, write), Some((0x0c03, 1, 1, 1)));
    }

    /// The kernel merges the three segments, and keeps only the last one's timestamp.
    #[test]
    fn the_recorded_span_of_each_request_in_a_backlog_holds_its_arrival() {
        let listener = crate::stations::listen("127.0.0.1:0".parse().unwrap(), false).unwrap();
        let (mut reader, empty_at) = (ReadState::default(), clock::now());
        reader.stamps.watch();
        let mut station = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let sent = [(); 3].map(|()| {
            sleep(Duration::from_millis(150));
            let before = clock::now().wall;
            station.write_all(&REQUEST).unwrap();
            (before, clock::now().wall)
        });
        let (socket, address) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let accepted = (TcpStream::from_std(socket), address);
        let mut node = Connection::new(0, 0, accepted, empty_at).unwrap();

        let mut sent = sent.into_iter();
        let check = |Arrived { at, early_ms, .. }: Arrived<'_>| {
            let (before, after) = sent.next().unwrap();
            assert!(before <= at.wall && at.wall.since(after).as_millis() <= early_ms.into());
            true
        };
        node.read(clock::now(), &mut reader, check).unwrap();
        assert_eq!(node.outstanding, 3);
    }
}
