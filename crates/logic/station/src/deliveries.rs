//! Says once for each write whether its station has had the answer in time.
//!
//! A station *gives up* no sooner than its timeout after the write's earliest sending. The answer counts
//! only if TCP has acknowledged it by then. A further request is no evidence, since a station whose
//! replies are being lost may go on sending. The kernel's counts are read for the probes anyway, and
//! one reading judges every answer so far.
//!
//! The kernel ignores what a reset acknowledges. So a reset stands in for that if it promptly follows
//! the one answer that is left, or outside `run_once` if the whole connection was briefer than any
//! timeout. A FIN never does.
//!
//! UDP acknowledges nothing, and what was sent counts as taken, with two exceptions. A write that ends a
//! count of ids takes a next request that differs. At a `run_once` address, that must also come before
//! its station gives up, and the station must send one request at a time.

use std::ops::Range;
use std::time::Duration;

use qgate_types::{
    Carrier, DATAGRAM_AGE_MAX, DELAY_MAX, Delivery, Fifo, Instant, TIMEOUT_MIN, Ticket,
};

use crate::{Socket, TcpState};

/// With this many answers to judge, the next read asks the kernel. That bounds the search for a repeat.
const SENT_MAX: usize = 32;
/// The longest step of the clock by which Linux times a connection.
const TICK_MAX: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Deliveries {
    /// The writes whose answers have not left.
    awaited: Fifo<Awaited>,
    sent: Fifo<Sent>,
    /// The answered datagram that ends a count, with its digest.
    last_counted: Option<(Ticket, u64)>,
    /// How long its station waits for a reply.
    pub(crate) patience: Duration,
    /// How many segments the kernel had repeated at the last look.
    repeats: u32,
    /// [`TcpState::busy`] at that look.
    busy: Duration,
    /// A bit for each function code that a write has had, which spares most polls any search.
    functions: u64,
    /// How many frames have had no reply, broadcasts aside.
    unreplied: u64,
    /// When the newest of those came, unless a reply has left since.
    asked_at: Option<Instant>,
    /// If the newest frame is a datagram, it was sent between these times.
    datagram: Range<Instant>,
    /// The digest of the newest write, which may be a read that the plant logs.
    pub(crate) last_write: Option<u64>,
    /// A reply was late or repeated, so the station may read that one in place of the next.
    may_be_behind: bool,
    /// That was so as the last reply left.
    was_behind: bool,
    /// The station has sent a frame without waiting for the last one's reply.
    is_pipeline: bool,
    /// Until then its station can't have timed out, since it had hardly begun to connect.
    pub(crate) brief_until: Instant,
    has_hung_up: bool,
    was_brief: bool,
    /// An answer had left when the reset came, and may have drawn it.
    is_reset_drawn: bool,
    /// If the station has reset the connection, the verdict for having done so promptly.
    pub(crate) reset: Option<Delivery>,
    /// A repeat waits for the verdicts on the answers up to this count of bytes.
    hurried_until: u64,
    /// The station has been made to acknowledge those up to this one.
    nudged_until: u64,
    /// Until the caller takes them.
    pub(crate) verdicts: Vec<(Ticket, Delivery)>,
}

/// A write, as far as the rules care.
#[derive(Clone, Copy)]
pub(crate) struct Write {
    pub(crate) ticket: Ticket,
    pub(crate) digest: u64,
    /// It came no earlier than this.
    pub(crate) came_from: Instant,
    /// It was sent no earlier than this, unless it is undated.
    pub(crate) sent_from: Option<Instant>,
    pub(crate) runs_once: bool,
    /// Its id continues a count.
    pub(crate) is_counted: bool,
}

struct Awaited {
    write: Write,
    given_up_at: Instant,
}

struct Sent {
    write: Write,
    given_up_at: Instant,
    /// Where the answer lies among the connection's bytes.
    bytes: Range<u64>,
    answered_at: Instant,
    /// When it had reached the socket.
    left_at: Instant,
    /// Only a further request can show that it has arrived.
    awaits_request: bool,
    /// The connection had been [busy](TcpState::busy) for at least so long before it left.
    busy: Duration,
}

impl Sent {
    /// By when it was acknowledged. The kernel dates only the newest acknowledgement, but it also adds
    /// up for how long any was missing, and that holds however late this node looks.
    fn acknowledged_by(&self, now: Instant, state: &TcpState) -> Instant {
        let missing_for = state.busy.saturating_sub(self.busy) + TICK_MAX;
        (now - state.since_acknowledged).min(self.left_at + missing_for)
    }

    /// Whether the next sweep may come too late to date its acknowledgement.
    fn is_pressing(&self, now: Instant) -> bool {
        self.given_up_at < now + DELAY_MAX
    }
}

impl Deliveries {
    /// Notes any frame.
    pub(crate) fn handle_frame(
        &mut self,
        came: Instant,
        (id, digest): (u16, u64),
        is_broadcast: bool,
    ) {
        self.is_pipeline |= self.asked_at.is_some_and(|at| came < at + DELAY_MAX);
        // A station sends its next datagram once it has a reply, or has given up. So a cut that has
        // kept several can bring them closer together, but only by its timeout for each.
        let Range { start, end } = self.datagram;
        self.datagram = end.min(start + self.patience).max(came - DATAGRAM_AGE_MAX)..came;
        if !is_broadcast {
            (self.unreplied, self.asked_at) = (self.unreplied + 1, Some(came));
        }
        if let Some((ticket, last)) = self.last_counted.take() {
            let is_resend = (ticket.transaction, last) == (id, digest);
            let delivery = if is_resend { Delivery::Undelivered } else { Delivery::Delivered };
            self.verdicts.push((ticket, delivery));
        }
        if let Some(it) = self.sent.back_mut().filter(|it| it.awaits_request) {
            // An equal frame may be its retry, which a queue has kept for less long.
            if it.write.digest == digest {
                it.given_up_at = it.answered_at;
            }
            it.awaits_request =
                self.is_pipeline || !(it.answered_at..it.given_up_at).contains(&came);
        }
    }

    /// Notes that a frame's reply leaves.
    pub(crate) fn handle_replied(&mut self, now: Instant) {
        let is_late = self.asked_at.is_some_and(|at| now >= at + self.patience);
        self.was_behind = std::mem::replace(&mut self.may_be_behind, is_late);
        (self.unreplied, self.asked_at) = (self.unreplied - 1, None);
    }

    /// Whether the station may be waiting for a reply.
    pub(crate) fn lacks_reply(&self) -> bool {
        self.unreplied > 0
    }

    /// Carries on from another node, where the station may have been left to wait.
    pub(crate) fn resume(&mut self, lacks_reply: bool) {
        (self.unreplied, self.is_pipeline) = (lacks_reply.into(), lacks_reply);
        self.brief_until = Instant::default();
    }

    /// Notes that the newest frame is a write.
    pub(crate) fn handle_write(&mut self, write: Write, carrier: &Carrier) {
        self.functions |= bit(write.ticket.function);
        self.last_write = Some(write.digest);
        let sent_from = match write.sent_from {
            _ if write.runs_once && carrier.is_udp() => Some(self.datagram.start),
            None if !write.runs_once => Some(write.came_from),
            sent_from => sent_from,
        };
        let given_up_at = sent_from.map(|at| at + self.patience).unwrap_or_default();
        self.awaited.push_back(Awaited { write, given_up_at });
    }

    /// Whether a write has had this function code, or one with the same bit.
    #[inline]
    pub(crate) fn may_be_write(&self, function: u8) -> bool {
        self.functions & bit(function) != 0
    }

    /// Notes that a request, which may be a write, gets no answer.
    pub(crate) fn handle_unanswered(&mut self, ticket: Ticket) {
        if self.take(ticket).is_some() {
            self.verdicts.push((ticket, Delivery::Undelivered));
        }
    }

    /// Notes that its answer leaves `now`, as these `bytes` of the connection.
    pub(crate) fn handle_sent(
        &mut self,
        now: Instant,
        ticket: Ticket,
        bytes: Range<u64>,
        carrier: &Carrier,
    ) {
        let Some(Awaited { write, given_up_at }) = self.take(ticket) else { return };
        if given_up_at <= now || self.was_behind && write.runs_once {
            return self.verdicts.push((ticket, Delivery::Undelivered));
        } else if carrier.is_udp() && write.is_counted && !write.runs_once {
            let earlier = self.last_counted.replace((ticket, write.digest));
            return self.verdicts.extend(earlier.map(|it| (it.0, Delivery::Delivered)));
        }
        let sent = Sent {
            write,
            given_up_at,
            bytes,
            answered_at: now,
            left_at: now,
            awaits_request: write.runs_once && carrier.is_udp(),
            busy: self.busy,
        };
        // Its station may delay the acknowledgement.
        if sent.is_pressing(now) && !carrier.is_udp() {
            self.hurried_until = sent.bytes.end;
        }
        self.sent.push_back(sent);
    }

    /// Notes that the socket has just taken bytes from this count on. A pause may have come before that.
    pub(crate) fn handle_left(&mut self, socket: &mut impl Socket, from: u64) {
        let mut now = None;
        for it in self.sent.iter_mut().rev().take_while(|it| from < it.bytes.end) {
            it.left_at = *now.get_or_insert_with(|| socket.instant());
        }
    }

    /// Whether a write's answer has yet to leave.
    pub(crate) fn has_awaited(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether an answer that has left awaits its verdict.
    pub(crate) fn has_sent(&self) -> bool {
        !self.sent.is_empty()
    }

    /// Whether to ask the kernel before a frame goes on. An equal one would pass for a retry, and the
    /// reply to any other would blur the time of an acknowledgement.
    pub(crate) fn is_urgent_for(&self, came: Instant, function: u8, digest: u64) -> bool {
        self.sent.front().is_some_and(|it| it.is_pressing(came))
            || self.may_be_write(function)
                && (self.sent.len() >= SENT_MAX
                    || self.sent.iter().any(|it| it.write.digest == digest))
    }

    pub(crate) fn hurry(&mut self) {
        self.hurried_until = self.sent.back().map_or(0, |it| it.bytes.end);
    }

    pub(crate) fn is_hurried(&self) -> bool {
        self.sent.front().is_some_and(|it| it.bytes.end <= self.hurried_until)
    }

    /// Says once for each hurried answer that its station should be made to acknowledge it.
    pub(crate) fn take_nudge(&mut self) -> bool {
        self.is_hurried()
            && std::mem::replace(&mut self.nudged_until, self.hurried_until) < self.hurried_until
    }

    /// Looks whether a station that may have timed out has closed, before an answer leaves.
    /// Afterwards that close would pass for a prompt one. Where a write runs once, any close counts.
    pub(crate) fn mind_earlier_close(&mut self, now: Instant, socket: &mut impl Socket) {
        if self.awaited.front().is_some_and(|it| now.since(it.write.came_from) >= TIMEOUT_MIN)
            || self.awaited.iter().any(|it| it.write.runs_once)
        {
            let state = socket.state();
            self.note_counts(&state);
            if !state.is_established {
                self.handle_hung_up(socket);
            }
        }
    }

    /// The same with no cause for haste. A datagram is left until its node can know of a cut that lost it.
    pub(crate) fn sweep(&mut self, now: Instant, socket: &mut impl Socket) {
        let is_young = self.sent.back().is_some_and(|it| now < it.answered_at + TIMEOUT_MIN)
            && self.sent.front().is_some_and(|it| now < it.answered_at + DELAY_MAX);
        if !(is_young && socket.carrier().is_udp()) {
            self.look(socket);
        }
    }

    /// Asks the kernel, if any answer awaits its verdict.
    pub(crate) fn look(&mut self, socket: &mut impl Socket) {
        if self.has_sent() {
            let state = socket.state();
            self.handle_state(socket, &state);
        }
    }

    /// Takes the counts that the kernel has just given.
    pub(crate) fn handle_state(&mut self, socket: &mut impl Socket, state: &TcpState) {
        self.note_counts(state);
        let mut known = None;
        let mut now = || *known.get_or_insert_with(|| socket.instant());
        while let Some(it) = self.sent.front() {
            let due = it.given_up_at.min(it.answered_at + DELAY_MAX + state.round_trip_min);
            let delivery = match it.bytes.end <= state.bytes_acknowledged && !it.awaits_request {
                true if it.acknowledged_by(now(), state).max(it.left_at) < it.given_up_at => {
                    Delivery::Delivered
                }
                false if now() < due => return,
                _ => Delivery::Undelivered,
            };
            self.verdicts.push((it.write.ticket, delivery));
            self.sent.pop_front();
        }
    }

    fn note_counts(&mut self, state: &TcpState) {
        self.may_be_behind |= std::mem::replace(&mut self.repeats, state.repeats) != state.repeats;
        self.busy = state.busy;
    }

    /// Notes a reset, with the verdict that a prompt one earns.
    pub(crate) fn handle_reset(&mut self, verdict: Delivery) {
        self.is_reset_drawn |= self.reset.replace(verdict).is_none() && self.has_sent();
    }

    /// Notes that the station has closed.
    pub(crate) fn handle_hung_up(&mut self, socket: &mut impl Socket) {
        let is_news = !std::mem::replace(&mut self.has_hung_up, true);
        self.was_brief |= is_news && socket.instant() < self.brief_until;
        if !(self.has_sent() || self.has_awaited()) {
            return;
        }
        let state = socket.state();
        self.handle_state(socket, &state);
        let Some(verdict) = self.reset else { return };
        let now = socket.instant();
        let was_read = self.sent.back().is_some_and(|it| {
            // The timeout of a request without a reply may have caused that reset, unless the station
            // had sat it out.
            let may_wait = self.is_pipeline || it.write.runs_once;
            is_news
                && !self.has_awaited()
                && !(self.lacks_reply() && may_wait)
                && it.bytes.start <= state.bytes_acknowledged
                && now < it.given_up_at.min(it.answered_at + TIMEOUT_MIN)
        });
        // A reset that no timely answer has drawn may end the wait of a station that had only half closed.
        let is_drawn =
            self.is_reset_drawn && self.sent.front().is_some_and(|it| now < it.given_up_at);
        if was_read {
            self.judge_all(|_| verdict);
        } else if self.was_brief && (now < self.brief_until || is_drawn) {
            // That shows no answer to have been read, which a `run_once` address demands.
            self.judge_all(|runs_once| if runs_once { Delivery::Undelivered } else { verdict });
        }
    }

    /// Gives all that are left a verdict, by whether they run once.
    pub(crate) fn judge_all(&mut self, verdict: impl Fn(bool) -> Delivery) {
        self.verdicts.extend(self.last_counted.take().map(|it| (it.0, Delivery::Undelivered)));
        let sent = self.sent.drain(..).map(|it| it.write);
        let all = sent.chain(self.awaited.drain(..).map(|it| it.write));
        self.verdicts.extend(all.map(|it| (it.ticket, verdict(it.runs_once))));
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        self.awaited.shrink();
        self.sent.shrink();
    }

    fn take(&mut self, ticket: Ticket) -> Option<Awaited> {
        let place = self.awaited.iter().position(|it| it.write.ticket.number == ticket.number)?;
        Some(self.awaited.take(place))
    }
}

fn bit(function: u8) -> u64 {
    1 << (function % 64)
}
