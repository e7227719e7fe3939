//! Requests in, replies out.

use std::io;
use std::time::Duration;

use qgate_backlog::{PathWatch, Round};
use qgate_chain::DropReason;
use qgate_modbus::{Dialect, Exception, Frame};
use qgate_types::{IdleConnection, Instant, Now, Reply, Ticket};

use crate::input::{Dated, Framing, Input};
use crate::presence::Presence;
use crate::repeats::Repeats;
use crate::tries::{Told, Tries, digest};
use crate::{Freshness, ReadError, Scratch, Socket, TcpState};

/// A connection isn't read while this many of its requests are open, and its writes then age.
/// So where several share a controller that is full, its queue must refuse polls first.
pub const OUTSTANDING_MAX: usize = 768;
/// Enough for a socket's usual buffer, and an end if the station goes on sending.
const DRAINING_READS_MAX: usize = 256;

/// One station's connection.
pub struct Session {
    /// Whether its writes can be taken for new.
    pub freshness: Freshness,
    id: u64,
    settings: Settings,
    input: Input,
    presence: Presence,
    /// When a request last came.
    active_at: Instant,
    ids: Ids,
    /// Requests that await their end.
    outstanding: usize,
    has_written: bool,
    unsent: Vec<u8>,
    /// The request whose reply was last added to that.
    replied: Option<Ticket>,
    /// Whether `unsent` is to leave now. Answers to polls may be gathering in it instead.
    must_send: bool,
    /// How many bytes the socket has taken.
    sent: u64,
    kept_back: Vec<Ticket>,
}

/// What the plant file says of a session's controller.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Whether it speaks RTU, and so the station may too.
    pub takes_rtu: bool,
    /// How long its requests are.
    pub dialect: Dialect,
    /// How much of its deadline an RTU request may wait to see whether another byte follows.
    pub pause_max: Duration,
    /// Whether a request that is dropped gets an exception, and not silence.
    pub tells_of_drops: bool,
    /// Whether a write to unit 0 is a broadcast, which gets no answer.
    pub broadcasts: bool,
}

/// A whole request, not yet checked.
#[derive(Clone, Copy, Debug)]
pub struct Arrived<'a> {
    /// What its reply must name.
    pub ticket: Ticket,
    /// Its PDU, which isn't empty.
    pub pdu: &'a [u8],
    /// A time no later than its arrival for the deadline, and one no earlier for the record.
    pub at: Now,
    /// When it most likely came.
    pub came_at: Instant,
    /// By how much the record's time may be too late, if that is enough to mislead a search.
    pub early_ms: u32,
    /// How many frames came before it on its connection.
    pub earlier: u32,
    /// The transaction id of the first.
    pub first_transaction: u16,
    /// The length of the run of ids that it ends.
    pub counted: u32,
    /// Its station has lately used an id again.
    pub reuses_ids: bool,
}

/// What the caller has done with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taken {
    /// It only reads, and will end with [`Session::handle_reply`].
    Poll,
    /// It is logged, and will end in the same way.
    Write,
    /// It goes no further. A station that is told of drops gets this exception.
    Refused(Option<Exception>),
}

#[derive(Default)]
struct Ids {
    /// How many frames have come, and the transaction id of the first.
    frames: u32,
    first_transaction: u16,
    /// The newest id, and the run of ids that it ends.
    count: Option<(u16, u32)>,
    /// The id and the unit of the newest frame.
    newest: (u16, u8),
    /// It has had requests to several units open at once.
    mixes_units: bool,
    repeats: Repeats,
    tries: Tries,
}

impl Session {
    /// Begins on a socket that is in this `state`, and can have received nothing before `empty_at`.
    /// No other session of the process may ever have its `id`.
    pub fn new(now: Instant, id: u64, settings: Settings, state: &TcpState, empty_at: Now) -> Self {
        Self {
            freshness: Freshness::new(now, state),
            id,
            settings,
            input: Input::new(empty_at),
            presence: Presence::new(empty_at.instant),
            active_at: empty_at.instant,
            ids: Ids::default(),
            outstanding: 0,
            has_written: false,
            unsent: Vec::new(),
            replied: None,
            must_send: false,
            sent: 0,
            kept_back: Vec::new(),
        }
    }

    /// Follows a change of the plant file.
    pub fn adapt_to(&mut self, settings: Settings) {
        self.settings = settings;
    }

    /// Notes that bytes have come since `quiet_at`, or that the station has `hung_up`.
    pub fn handle_readable(&mut self, quiet_at: Now, hung_up: bool) {
        self.input.hung_up |= hung_up;
        self.input.handle_readable(quiet_at);
    }

    /// When to call [`Self::end_pause`], or [`Instant::NEVER`].
    pub fn pauses_until(&self) -> Instant {
        self.input.pauses_until()
    }

    /// Has it read again, to see whether anything has followed an RTU request that it has kept.
    pub fn end_pause(&mut self) {
        self.input.look_again();
    }

    /// Whether it has input, and has kept up with its replies well enough to be given more.
    pub fn wants_read(&self) -> bool {
        self.input.is_readable() && self.outstanding < OUTSTANDING_MAX && !self.must_send
    }

    /// Reads once, and hands each whole request to `take`. An error ends the input.
    pub fn read(
        &mut self,
        now: Now,
        socket: &mut impl Socket,
        scratch: &mut Scratch,
        mut take: impl FnMut(Arrived<'_>) -> Taken,
    ) -> Result<(), ReadError> {
        let mut refusals = Vec::new();
        let result = self.input.read(now, (socket, scratch), &self.settings, |_, dated| {
            let has_open = self.outstanding > 0;
            let arrived = self.ids.note(self.id, dated, has_open, !self.unsent.is_empty());
            match take(arrived) {
                Taken::Refused(it) => refusals.extend(it.map(|it| (arrived.ticket, it))),
                taken => {
                    self.outstanding += 1;
                    self.has_written |= taken == Taken::Write;
                }
            }
        });
        for (ticket, exception) in refusals {
            if self.settings.tells_of_drops {
                self.push_reply(
                    now.instant,
                    ticket,
                    Told::Refusal,
                    &exception.reply_to(ticket.function),
                );
                self.send_soon();
            }
        }
        if let Some(last_byte) = result.inspect_err(|_| self.input.end())? {
            self.active_at = now.instant;
            self.presence.handle_heard(last_byte);
            self.freshness.handle_read(now.instant);
        }
        Ok(())
    }

    /// Hands `take` the requests that lie unread, none of which will get a reply.
    pub fn drain(
        &mut self,
        now: Now,
        socket: &mut impl Socket,
        scratch: &mut Scratch,
        mut take: impl FnMut(Arrived<'_>),
    ) {
        self.input.look_again();
        for _ in 0..DRAINING_READS_MAX {
            if self.input.is_readable() {
                // An error ends the input.
                _ = self.read(now, socket, scratch, |arrived| {
                    take(arrived);
                    Taken::Refused(None)
                });
            }
        }
    }

    /// Reads no more. The session is finished when its last reply is out.
    pub fn end_input(&mut self) {
        self.input.end();
    }

    /// Ends the input if a frame has stayed unfinished for too long.
    pub fn check_partial_frame(&mut self, now: Instant) -> Result<(), ReadError> {
        self.input.check_partial_frame(now)
    }

    /// Takes the end of a request.
    pub fn handle_reply(&mut self, now: Instant, ticket: Ticket, reply: Reply) {
        self.outstanding -= 1;
        let refusal = match reply {
            Reply::Dropped(DropReason::Denied) => Exception::ILLEGAL_FUNCTION,
            _ => Exception::GATEWAY_NO_PATH,
        };
        let refusal = refusal.reply_to(ticket.function);
        let pdu = match &reply {
            Reply::Answer(pdu) => Some((Told::Answer, &pdu[..])),
            Reply::Dropped(_) if self.settings.tells_of_drops => {
                Some((Told::Refusal, &refusal[..]))
            }
            Reply::Dropped(_) | Reply::Silence => None,
        };
        if let Some((told, pdu)) = pdu {
            // A station that has sent its FIN still gets the answer, in case it only half closed.
            let later = self.ids.later_than(ticket);
            if !self.push_reply(now, ticket, told, pdu) && !self.ids.tries.has_answered(later) {
                self.kept_back.push(ticket);
            }
        } else if ticket.unit != 0 || !self.settings.broadcasts {
            self.handle_silence(now, ticket);
        }
    }

    /// Takes a second answer to a request that has had its reply. It leaves unless the station
    /// could take it for a later request's.
    pub fn handle_sequel(&mut self, ticket: Ticket, pdu: &[u8]) {
        let (Ticket { transaction, unit, .. }, later) = (ticket, self.ids.later_than(ticket));
        if let Some(framing) = self.input.framing.filter(|_| later == 0 || !self.lacks_ids()) {
            framing.encode(Frame { transaction, unit, pdu }, &mut self.unsent);
            self.send_soon();
        }
    }

    /// Has its replies so far leave with the next [`Self::write`].
    pub fn send_soon(&mut self) {
        self.must_send = !self.unsent.is_empty();
    }

    /// Whether it has bytes that are to leave now.
    pub fn must_send(&self) -> bool {
        self.must_send
    }

    /// Sends as much as the socket takes, in one call.
    pub fn write(&mut self, socket: &mut impl Socket) -> io::Result<()> {
        if self.unsent.is_empty() {
            return Ok(());
        }
        if self.is_reply_given_up(socket) {
            (self.unsent, self.must_send) = (Vec::new(), false);
            self.ids.tries.take_back();
            self.replied.inspect(|it| self.ids.repeats.handle_kept_back(it.transaction));
            self.kept_back.extend(self.replied);
            return Ok(());
        }
        if self.input.framing == Some(Framing::Rtu) {
            self.input.handle_rtu_reply(socket.instant());
        }
        let sent = match socket.send(&self.unsent) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            result => result?,
        };
        self.unsent.drain(..sent);
        self.sent += sent as u64;
        self.unsent.shrink_to(4096);
        self.must_send = !self.unsent.is_empty();
        Ok(())
    }

    /// A request whose reply was not sent, because its station had stopped waiting.
    pub fn poll_kept_back(&mut self) -> Option<Ticket> {
        self.kept_back.pop()
    }

    /// How many bytes of replies it holds.
    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// How many bytes the socket has taken.
    pub fn sent_bytes(&self) -> u64 {
        self.sent
    }

    /// How many requests await their end.
    pub fn outstanding(&self) -> usize {
        self.outstanding
    }

    /// When a request last came.
    pub fn active_at(&self) -> Instant {
        self.active_at
    }

    /// Whether it has carried a write.
    pub fn has_written(&self) -> bool {
        self.has_written
    }

    /// Whether its station has sent a FIN or a reset.
    pub fn has_hung_up(&self) -> bool {
        self.input.hung_up
    }

    /// Whether nothing more will be read.
    pub fn has_ended(&self) -> bool {
        self.input.has_ended()
    }

    /// Whether nothing is left to read, to wait for or to send.
    pub fn is_finished(&self) -> bool {
        self.has_ended() && self.outstanding == 0 && self.unsent.is_empty()
    }

    /// Whether neither end has begun to close it. The kernel may know more than the caller has said.
    pub fn is_open(&self, socket: &mut impl Socket) -> bool {
        !self.has_ended() && socket.state().is_established
    }

    /// Whether its station hasn't begun to close it, and can tell an answer from any that it has
    /// asked for since.
    pub fn is_station_waiting(&self, socket: &mut impl Socket) -> bool {
        socket.state().is_established && (!self.lacks_ids() || self.input.unread(socket).is_empty())
    }

    /// Whether it speaks RTU, or its next request may have the id of an earlier one.
    pub fn lacks_ids(&self) -> bool {
        // Few clients count from 0, and a first request can show no more.
        self.input.framing != Some(Framing::Mbap)
            || self.ids.repeats.reuses_ids()
            || self.ids.first_transaction == 0 && self.ids.count == Some((0, 0))
    }

    /// Whether its station has closed it, and may have done so before a lost segment was repeated.
    pub fn was_left_behind(&self, socket: &mut impl Socket) -> bool {
        self.input.hung_up && socket.state().has_reordered
    }

    /// Whether the station's machine has been silent for too long. Ask a few times a second.
    pub fn is_out_of_reach(&mut self, now: Instant, socket: &mut impl Socket) -> bool {
        self.presence.is_in_doubt(now) && self.presence.is_lost(now, socket)
    }

    /// Ends a round, if it is being probed.
    pub fn look(&mut self, now: Instant, socket: &mut impl Socket) -> Option<Round> {
        let state = self.freshness.is_probed().then(|| socket.state())?;
        self.freshness.look(now, &state)
    }

    /// Works on ending a [doubt](Freshness::doubt), and says when to go on.
    pub fn prove(
        &mut self,
        now: Instant,
        path: &PathWatch,
        socket: &mut impl Socket,
    ) -> io::Result<Option<Instant>> {
        self.freshness.prove(now, path, socket, self.input.cut_if_drained())
    }

    /// Whether it has nothing under way, so that another node can carry it on.
    pub fn is_idle(&self, socket: &mut impl Socket) -> bool {
        self.outstanding == 0
            && !self.input.has_partial_frame()
            && self.unsent.is_empty()
            && !self.freshness.is_in_doubt()
            && self.is_open(socket)
            && socket.unacknowledged() == 0
    }

    /// Adds what its requests have shown to the kernel's description.
    pub fn describe(&mut self, socket: &mut impl Socket, idle: IdleConnection) -> IdleConnection {
        IdleConnection {
            requests: self.ids.frames,
            first_transaction: self.ids.first_transaction,
            count: self.ids.count,
            has_reused_id: self.ids.repeats.has_reused,
            is_rtu: self.input.framing.map(|framing| framing == Framing::Rtu),
            silence: self.presence.silence(socket.instant(), socket),
            ..idle
        }
    }

    /// Takes that over from another node.
    pub fn resume(&mut self, now: Instant, idle: &IdleConnection) {
        let ids = &mut self.ids;
        (ids.frames, ids.first_transaction) = (idle.requests, idle.first_transaction);
        (ids.count, ids.repeats.has_reused) = (idle.count, idle.has_reused_id);
        self.presence = Presence::resumed(now - idle.silence);
        self.input.framing =
            idle.is_rtu.map(|is_rtu| if is_rtu { Framing::Rtu } else { Framing::Mbap });
    }

    /// Starts loading what a reply uses beyond the session itself.
    pub fn prefetch_for_reply(&self) {
        qgate_prefetch::prefetch_end(&self.unsent);
    }

    /// Adds a reply to what is unsent, and says whether it did.
    ///
    /// An RTU station takes any reply for that of its newest request, and so gets no other.
    fn push_reply(&mut self, now: Instant, ticket: Ticket, told: Told, pdu: &[u8]) -> bool {
        let framing = self.input.framing.expect("a request has come");
        let (later, Ids { tries, repeats, .. }) = (self.ids.later_than(ticket), &mut self.ids);
        let is_awaited = |later| match framing {
            Framing::Mbap => !repeats.was_given_up(ticket.transaction, later),
            Framing::Rtu => later == 0,
        };
        let is_added = tries.admit(later, told, is_awaited);
        if is_added {
            self.replied = Some(ticket);
            repeats.handle_reply(ticket.transaction, later);
            repeats.mind_gap(ticket.transaction, || now);
            let Ticket { transaction, unit, .. } = ticket;
            framing.encode(Frame { transaction, unit, pdu }, &mut self.unsent);
            // Nothing more is read until it has left, so only the socket can hold a newer request.
            self.must_send |= framing == Framing::Rtu;
        }
        is_added
    }

    /// Notes that a request gets no reply. A pipeline that goes by order would take the next for it.
    fn handle_silence(&mut self, now: Instant, ticket: Ticket) {
        let (Ticket { transaction, unit, .. }, later) = (ticket, self.ids.later_than(ticket));
        let ids = &mut self.ids;
        // A station that asks several units may go by those.
        if self.input.framing == Some(Framing::Mbap)
            && !ids.tries.is_retried(later)
            && ids.newest == (transaction, unit)
            && !ids.repeats.was_given_up(transaction, later)
        {
            if later > 0 {
                ids.repeats.handle_kept_back(transaction);
            } else if !ids.mixes_units {
                ids.repeats.handle_lost(transaction);
                ids.repeats.mind_gap(transaction, || now);
            }
        }
    }

    /// Whether a request that lies unread shows that nobody awaits the reply which is about to leave.
    fn is_reply_given_up(&mut self, socket: &mut impl Socket) -> bool {
        if self.input.framing == Some(Framing::Rtu) {
            return !self.input.unread(socket).is_empty();
        }
        // Only a whole frame can be left out.
        let Ok(Some(reply)) = Frame::parse_long(&self.unsent) else { return false };
        if reply.wire_len() != self.unsent.len()
            || !self.ids.repeats.would_give_up(reply.transaction, socket.instant())
        {
            return false;
        }
        let unread = self.input.unread(socket);
        let mut rests = std::iter::successors(Some(&unread[..]), |rest| {
            Some(&rest[Frame::parse(rest).ok()??.wire_len()..])
        });
        rests.any(|rest| rest.starts_with(&reply.transaction.to_be_bytes()))
            && !self.ids.tries.answers(&unread)
    }
}

impl Ids {
    /// How many requests have followed this one.
    fn later_than(&self, ticket: Ticket) -> u16 {
        (self.frames as u16).wrapping_sub(ticket.number).wrapping_sub(1)
    }

    fn note<'a>(
        &mut self,
        connection: u64,
        Dated { frame, framing, at, came_at, early_ms }: Dated<'a>,
        has_open: bool,
        has_unsent: bool,
    ) -> Arrived<'a> {
        let (Frame { transaction, unit, pdu }, earlier) = (frame, self.frames);
        if earlier == 0 {
            self.first_transaction = transaction;
        }
        // Past its greatest value, the count goes on in its low half.
        self.frames = earlier.checked_add(1).unwrap_or(u32::MAX << 16);
        let counted = match self.count {
            Some((last, run)) if last.wrapping_add(1) == transaction => run.saturating_add(1),
            // A counter of one byte comes round to 0, and its run must stay under 256.
            Some((last, _)) => u32::from(![last, 0].contains(&transaction)),
            None => 0,
        };
        self.count = Some((transaction, counted));
        self.mixes_units |= has_open && self.newest.1 != unit;
        self.newest = (transaction, unit);
        let has_own_id = framing == Framing::Mbap && (earlier == 0 || counted > 0);
        let is_after_timeout = self.repeats.would_give_up(transaction, came_at);
        // In a pipeline, other requests lie between the tries of one.
        let is_try = self.tries.handle_request(frame, has_own_id, is_after_timeout)
            || is_after_timeout && self.repeats.is_unanswered(transaction, digest(frame));
        let is_behind = !is_try && (has_open || has_unsent);
        let is_reused = self.repeats.handle_request(transaction, at.instant..=came_at, is_behind);
        self.repeats.note_digest(digest(frame));
        // Clients that count also keep the id for a retry.
        if !is_try {
            self.repeats.note_command(is_reused);
        }
        let number = earlier as u16;
        Arrived {
            ticket: Ticket { connection, number, transaction, unit, function: pdu[0] },
            pdu,
            at,
            came_at,
            early_ms,
            earlier,
            first_transaction: self.first_transaction,
            counted,
            reuses_ids: self.repeats.reuses_ids(),
        }
    }
}
