//! Requests in, replies out.

mod moving;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use qgate_chain::{DropReason, IdStyle};
use qgate_modbus::{Access, Dialect, Exception, Frame, Layouts, RequestLength};
use qgate_types::{Delivery, Instant, Now, Pdu, Reply, TIMEOUT_MIN, Ticket, Timing};

use crate::deliveries::Write;
use crate::input::{Dated, Framing, Input};
use crate::presence::Presence;
use crate::replies::Replies;
use crate::ring::{Entered, Incoming, Told, digest};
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
    /// When it began, which may have been on another node.
    opened_at: Instant,
    /// When a request last came.
    active_at: Instant,
    replies: Replies,
    /// Requests that await their end.
    outstanding: usize,
    has_written: bool,
}

/// What the plant file says of a session's controller.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Whether it speaks RTU, and so the station may too.
    pub takes_rtu: bool,
    /// The forms of request that it understands.
    pub dialect: Dialect,
    /// The lengths of its vendor's requests, if any are declared.
    pub request_lengths: Option<Arc<[RequestLength]>>,
    /// How long a write may take to reach it.
    pub deadline: Duration,
    /// Whether a request that is dropped gets an exception, and not silence.
    pub tells_of_drops: bool,
    /// Whether one that is forbidden or malformed gets its exception in any case.
    pub tells_of_denials: bool,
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
    /// Nothing proves when it was sent.
    pub is_undated: bool,
    /// By how much the record's time may be too late, if that is enough to mislead a search.
    pub early_ms: u32,
    /// What its connection's ids show of it.
    pub style: IdStyle,
    /// Set if it will get no reply. A write must then only be logged, as dropped for this reason.
    pub barred: Option<DropReason>,
    /// News of earlier writes, which must go ahead of it.
    pub deliveries: &'a [(Ticket, Delivery)],
}

/// What the caller has done with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taken {
    /// It only reads, and will end with [`Session::handle_reply`].
    Poll,
    /// It is logged, and will end in the same way.
    Write,
    /// The same, at a `run_once` address.
    RunOnce,
    /// It goes no further. A station that is told of drops gets this exception.
    Refused(Option<Exception>),
}

impl Session {
    /// Begins on a socket that is in this `state`, and can have received nothing before `empty_at`.
    /// No other session of the process may ever have its `id`.
    pub fn new(now: Instant, id: u64, settings: Settings, state: &TcpState, empty_at: Now) -> Self {
        let mut replies = Replies::default();
        if state.repeats == 0 {
            replies.deliveries.brief_until =
                now + TIMEOUT_MIN - state.since_sent - state.round_trip;
        }
        Self {
            freshness: Freshness::new(now, state),
            id,
            settings,
            input: Input::new(empty_at),
            presence: Presence::new(empty_at.instant),
            opened_at: now - state.since_sent,
            active_at: empty_at.instant,
            replies,
            outstanding: 0,
            has_written: false,
        }
    }

    /// Follows a change of the plant file.
    pub fn adapt_to(&mut self, settings: Settings) {
        self.settings = settings;
    }

    /// The times that follow from its controller's deadline.
    pub fn timing(&self) -> Timing {
        Timing::new(self.settings.deadline)
    }

    /// Notes that bytes have come since `quiet_at`, or that the station has `hung_up`.
    pub fn handle_readable(&mut self, quiet_at: Now, hung_up: bool) {
        self.input.hung_up |= hung_up;
        self.input.handle_readable(quiet_at);
    }

    /// Notes that it has been reset, and whether its address `is_floating`.
    pub fn handle_reset(&mut self, is_floating: bool) {
        self.replies.deliveries.handle_reset(if is_floating {
            Delivery::Reset
        } else {
            Delivery::Closed
        });
    }

    /// Whether it has input, and has kept up with its replies well enough to be given more.
    pub fn wants_read(&self) -> bool {
        let owed = self.outstanding + self.replies.waiting();
        self.input.is_readable() && owed < OUTSTANDING_MAX && !self.must_send()
    }

    /// Reads once, and hands each whole request to `take`. An error ends the input.
    pub fn read(
        &mut self,
        now: Now,
        socket: &mut impl Socket,
        scratch: &mut Scratch,
        mut take: impl FnMut(Arrived<'_>) -> Taken,
    ) -> Result<(), ReadError> {
        let Self { input, replies, settings, .. } = self;
        let mut has_looked = false;
        replies.deliveries.patience = self.freshness.patience();
        let result = input.read(now, (socket, scratch), settings, |socket, dated| {
            let Dated { frame: Frame { transaction, unit, pdu }, framing, at, came_at, early_ms } =
                dated;
            let digest = digest(unit, pdu);
            let is_write = settings.dialect.classify(pdu) == Ok(Access::Write);
            let is_broadcast = unit == 0 && settings.broadcasts && is_write;
            replies.deliveries.handle_frame(came_at, (transaction, digest), is_broadcast);
            if !has_looked && replies.deliveries.is_urgent_for(came_at, pdu[0], digest) {
                has_looked = true;
                replies.deliveries.look(socket);
            }
            // That takes in the reads that a plant has logged.
            let is_logged = is_write || replies.deliveries.last_write == Some(digest);
            let frame = Incoming {
                id: (framing == Framing::Mbap).then_some(transaction),
                digest,
                kind: [unit, pdu[0]],
                came: at.instant..=came_at,
                may_be_resend: is_logged,
                was_rejected: false,
                is_write: is_logged,
                follows_loss: replies.deliveries.last_write == Some(digest)
                    && replies.deliveries.has_awaited()
                    && socket.state().has_reordered,
                is_broadcast,
            };
            let Entered { number, style, barred, .. } = replies.handle_frame(frame);
            let ticket =
                Ticket { connection: self.id, number, transaction, unit, function: pdu[0] };
            let sent_from = self.freshness.earliest_sending(came_at);
            let deliveries = &replies.deliveries.verdicts;
            let taken = take(Arrived {
                ticket,
                pdu,
                at,
                came_at,
                is_undated: sent_from.is_none(),
                early_ms,
                style,
                barred,
                deliveries,
            });
            replies.deliveries.verdicts.clear();
            match taken {
                Taken::Poll => self.outstanding += 1,
                Taken::Write | Taken::RunOnce => {
                    (self.outstanding, self.has_written) = (self.outstanding + 1, true);
                    let write = Write {
                        ticket,
                        digest,
                        came_from: at.instant,
                        sent_from,
                        runs_once: taken == Taken::RunOnce,
                        is_counted: replies.ring.ids.has_count() && style.has_ids(),
                    };
                    replies.deliveries.handle_write(write, socket.carrier());
                }
                Taken::Refused(Some(exception)) if settings.tells_of(exception) => {
                    replies.push(Instant::NEVER, ticket, Told::Denial, refusal(exception, ticket));
                    replies.send_soon();
                }
                Taken::Refused(_) => replies.ring.handle_silence(ticket),
            }
        });
        self.mind_hang_up(socket);
        if let Some(last_byte) = result.inspect_err(|_| self.input.end())? {
            self.active_at = now.instant;
            self.presence.handle_heard(last_byte);
            self.freshness.handle_read(now.instant, self.replies.sent);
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
        let mut verdicts = Vec::new();
        for _ in 0..DRAINING_READS_MAX {
            if self.input.is_readable() {
                // An error ends the input.
                _ = self.read(now, socket, scratch, |arrived| {
                    verdicts.extend_from_slice(arrived.deliveries);
                    take(arrived);
                    Taken::Refused(None)
                });
            }
        }
        self.replies.deliveries.verdicts.append(&mut verdicts);
    }

    /// Reads no more. The session is finished when its last reply is out.
    pub fn end_input(&mut self) {
        self.input.end();
    }

    /// Judges the answers that have left, and ends the input if a frame has stayed unfinished for
    /// too long.
    pub fn sweep(&mut self, now: Instant, socket: &mut impl Socket) -> Result<(), ReadError> {
        self.replies.deliveries.sweep(now, socket);
        self.replies.shrink();
        self.input.end_passage(now, socket);
        self.input.check_partial_frame(now)
    }

    /// Takes the end of a request. A reply that hasn't left by `late_at` is kept back.
    pub fn handle_reply(&mut self, late_at: Instant, ticket: Ticket, reply: Reply) {
        self.outstanding -= 1;
        match reply {
            // A station that has sent its FIN still gets it, in case it only half closed.
            Reply::Answer(pdu) => self.replies.push(late_at, ticket, Told::Answer, pdu),
            Reply::Dropped(reason) if self.settings.tells_of(exception_for(reason)) => {
                let exception = exception_for(reason);
                let is_refusal = exception == Exception::GATEWAY_NO_PATH;
                let told = if is_refusal { Told::Refusal } else { Told::Denial };
                self.replies.push(late_at, ticket, told, refusal(exception, ticket));
            }
            Reply::Dropped(_) | Reply::Silence => self.replies.handle_silence(ticket),
            Reply::Ignored => {
                self.replies.ring.handle_ignored(ticket);
                self.replies.handle_silence(ticket);
            }
        }
    }

    /// Takes a second answer to a request that has had its reply. It leaves unless the station
    /// could take it for a later request's.
    pub fn handle_sequel(&mut self, ticket: Ticket, pdu: &[u8]) {
        self.replies.push(Instant::NEVER, ticket, Told::Sequel, pdu.into());
        self.send_soon();
    }

    /// Has its replies so far leave with the next [`Self::write`].
    pub fn send_soon(&mut self) {
        self.replies.send_soon();
    }

    /// Whether it has replies that are to leave now.
    pub fn must_send(&self) -> bool {
        self.replies.must_send
    }

    /// Sends as much as the socket takes, in one call.
    pub fn write(&mut self, socket: &mut impl Socket) -> io::Result<()> {
        self.replies.write(socket, &mut self.input)
    }

    /// Whether an answer has left that isn't yet known to have arrived.
    pub fn awaits_verdict(&self) -> bool {
        self.replies.deliveries.has_sent()
    }

    /// Whether such a verdict can't wait for the next sweep.
    pub fn must_hurry(&self) -> bool {
        (self.has_hung_up() || self.has_ended()) && self.awaits_verdict()
            || self.replies.deliveries.is_hurried()
    }

    /// Has the answers so far judged as soon as they can be, by [`Self::chase`].
    pub fn hurry(&mut self) {
        self.replies.deliveries.hurry();
    }

    /// Looks whether those have arrived, and says whether to do so again in a moment. Nothing is
    /// lost on the way to a station that `is_local`. Any other is made to acknowledge them at once.
    pub fn chase(&mut self, socket: &mut impl Socket, is_local: bool) -> bool {
        let deliveries = &mut self.replies.deliveries;
        let mut state = socket.state();
        if is_local && state.is_established && !self.input.hung_up {
            state.bytes_acknowledged = state.bytes_acknowledged.max(self.replies.sent);
        }
        deliveries.handle_state(socket, &state);
        if deliveries.take_nudge() {
            // Without the privilege to probe, the station's delayed acknowledgement must do.
            _ = self.freshness.nudge(socket, self.replies.sent);
        }
        deliveries.is_hurried()
    }

    /// Gives its last verdicts, before the socket is closed.
    pub fn close(&mut self, socket: &mut impl Socket) {
        match self.input.hung_up {
            true => self.mind_hang_up(socket),
            false => self.replies.deliveries.look(socket),
        }
        self.replies.close();
    }

    /// Takes what has become of its writes' answers. Each [`Taken::Write`] gets exactly one verdict,
    /// here or in [`Arrived::deliveries`].
    pub fn deliveries(&mut self) -> impl Iterator<Item = (Ticket, Delivery)> {
        self.replies.deliveries.verdicts.drain(..)
    }

    /// Whether [`Self::deliveries`] has any.
    pub fn has_deliveries(&self) -> bool {
        !self.replies.deliveries.verdicts.is_empty()
    }

    /// Says so of every [`Taken::Write`], and of few polls.
    pub fn may_be_write(&self, ticket: Ticket) -> bool {
        self.replies.deliveries.may_be_write(ticket.function)
    }

    /// How many bytes of replies it holds, apart from those that wait for an earlier one.
    pub fn unsent_bytes(&self) -> usize {
        self.replies.unsent_bytes()
    }

    /// How many requests await their end.
    pub fn outstanding(&self) -> usize {
        self.outstanding
    }

    /// When a request last came.
    pub fn active_at(&self) -> Instant {
        self.active_at
    }

    /// When it began, which may have been on another node.
    pub fn opened_at(&self) -> Instant {
        self.opened_at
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
    #[inline]
    pub fn is_finished(&self) -> bool {
        (self.is_broken() || self.has_ended()) && self.has_wound_up()
    }

    fn has_wound_up(&self) -> bool {
        // The answers ahead of a break must first arrive, or a reset could destroy them. The writes
        // behind it must first end, or their retries could reach the log before them.
        let Replies { ring, deliveries, .. } = &self.replies;
        let is_over = ring.is_over() && !deliveries.has_sent() && !deliveries.has_awaited();
        // Whoever has ended the input, the station still acknowledges its last answers.
        let may_confirm = deliveries.reset.is_none() && self.awaits_verdict();
        (is_over || self.has_ended() && self.outstanding == 0 && !may_confirm)
            && self.replies.is_empty()
    }

    /// Whether its newest request, retries aside, had no [id of its own](IdStyle::has_ids).
    pub fn lacks_ids(&self) -> bool {
        !self.replies.ring.ids.are_usable
    }

    /// Whether it must close, because the replies under one of its ids can't keep their order.
    pub fn is_broken(&self) -> bool {
        self.replies.ring.is_broken()
    }

    /// Whether its station has closed it, and may have done so before a lost segment was repeated.
    pub fn was_left_behind(&self, socket: &mut impl Socket) -> bool {
        self.input.hung_up && socket.state().has_reordered
    }

    /// Whether the station's machine has been silent for too long. Ask a few times a second.
    pub fn is_out_of_reach(&mut self, now: Instant, socket: &mut impl Socket) -> bool {
        self.presence.is_in_doubt(now) && self.presence.is_lost(now, socket)
    }

    /// Works on the proof that its next write is young, and says when to go on.
    pub fn prove(&mut self, now: Instant, socket: &mut impl Socket) -> io::Result<Instant> {
        let state = socket.state();
        self.replies.deliveries.handle_state(socket, &state);
        let is_drained = || self.input.cut_if_drained();
        self.freshness.prove(now, (socket, &state), self.replies.sent, is_drained)
    }

    /// Starts loading what a reply uses beyond the session itself.
    pub fn prefetch_for_reply(&self) {
        self.replies.prefetch();
    }

    fn mind_hang_up(&mut self, socket: &mut impl Socket) {
        if self.input.hung_up {
            self.replies.deliveries.handle_hung_up(socket);
        }
    }
}

impl Settings {
    pub(crate) fn layouts(&self) -> Layouts<'_> {
        let declared = self.request_lengths.as_deref().unwrap_or_default();
        Layouts { dialect: self.dialect, declared }
    }

    fn tells_of(&self, exception: Exception) -> bool {
        self.tells_of_drops || self.tells_of_denials && exception != Exception::GATEWAY_NO_PATH
    }
}

fn exception_for(reason: DropReason) -> Exception {
    match reason {
        DropReason::Denied => Exception::ILLEGAL_FUNCTION,
        DropReason::OutOfRange => Exception::ILLEGAL_VALUE,
        _ => Exception::GATEWAY_NO_PATH,
    }
}

fn refusal(exception: Exception, ticket: Ticket) -> Pdu {
    Pdu::from_slice(&exception.reply_to(ticket.function))
}
