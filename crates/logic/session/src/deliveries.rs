//! Says once for each write whether its station has had the answer.
//!
//! The only evidence is TCP's acknowledgement. A further request is none, since a station whose
//! replies are being lost may go on sending. The kernel's counts are read for the probes anyway, and
//! one reading judges every answer so far.
//!
//! A station that closes has no cause to retry, unless a timeout made it close. So a close settles
//! the open writes only if the station's [`Wait`] began less than any timeout ago.

use qgate_types::{DELAY_MAX, Delivery, Fifo, Instant, TIMEOUT_MIN, Ticket};

use crate::{Socket, TcpState};

/// With this many answers to judge, the next read asks the kernel. That bounds the search for a repeat.
const SENT_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Deliveries {
    /// The writes whose answers have not left.
    awaited: Fifo<Awaited>,
    sent: Fifo<Sent>,
    /// How many segments the kernel had repeated at the last look.
    repeats: u32,
    /// A bit for each function code that a write has had, which spares most polls any search.
    functions: u64,
    wait: Wait,
    has_hung_up: bool,
    /// If the station has reset the connection, the verdict for having done so promptly.
    pub(crate) reset: Option<Delivery>,
    /// A repeat waits for the verdicts on the answers up to this count of bytes.
    hurried_until: u64,
    /// The station has been made to acknowledge those up to this one.
    nudged_until: u64,
    /// Until the caller takes them.
    pub(crate) verdicts: Vec<(Ticket, Delivery)>,
}

/// The time since the station last had a reply to each of its requests. One that never gets a reply
/// makes that last for good, since nothing shows when the station gives it up.
#[derive(Default)]
struct Wait {
    since: Instant,
    /// A count of the connection's bytes that ends with the replies before it.
    replied_until: u64,
    /// How many frames have no reply, broadcasts aside.
    unreplied: u64,
    has_one_request: bool,
}

struct Awaited {
    ticket: Ticket,
    digest: u64,
    came_from: Instant,
}

struct Sent {
    ticket: Ticket,
    digest: u64,
    /// A count of the connection's bytes that ends with the answer.
    end: u64,
    answered_at: Instant,
    overdue_at: Instant,
    /// The kernel had repeated at least this many segments before it left.
    repeats: u32,
}

impl Deliveries {
    /// Notes any frame, which comes when the replies so far take up `replied_until` bytes.
    pub(crate) fn handle_frame(&mut self, since: Instant, replied_until: u64, is_broadcast: bool) {
        match self.lacks_reply() || self.has_awaited() {
            false => self.wait = Wait { since, replied_until, unreplied: 0, has_one_request: true },
            true => self.wait.has_one_request = false,
        }
        self.wait.unreplied += u64::from(!is_broadcast);
    }

    /// Notes that a frame's reply leaves.
    pub(crate) fn handle_replied(&mut self) {
        self.wait.unreplied -= 1;
    }

    /// Whether the station may be waiting for a reply.
    pub(crate) fn lacks_reply(&self) -> bool {
        self.wait.unreplied > 0
    }

    /// Carries on from another node, where the station may have been left to wait.
    pub(crate) fn resume(&mut self, lacks_reply: bool) {
        self.wait = Wait { unreplied: lacks_reply.into(), ..Wait::default() };
    }

    pub(crate) fn handle_write(&mut self, ticket: Ticket, digest: u64, came_from: Instant) {
        self.functions |= bit(ticket.function);
        self.awaited.push_back(Awaited { ticket, digest, came_from });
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

    /// Notes that its answer leaves `now`, and takes the connection's bytes up to `end`.
    pub(crate) fn handle_sent(
        &mut self,
        now: Instant,
        ticket: Ticket,
        overdue_at: Instant,
        end: u64,
    ) {
        if overdue_at <= now {
            self.handle_unanswered(ticket);
        } else if let Some(Awaited { digest, .. }) = self.take(ticket) {
            self.sent.push_back(Sent {
                ticket,
                digest,
                end,
                answered_at: now,
                overdue_at,
                repeats: self.repeats,
            });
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

    /// Whether to ask the kernel before a frame with this digest goes on, which would pass for a retry.
    pub(crate) fn is_urgent_for(&self, digest: u64) -> bool {
        self.sent.len() >= SENT_MAX || self.sent.iter().any(|it| it.digest == digest)
    }

    pub(crate) fn hurry(&mut self) {
        self.hurried_until = self.sent.back().map_or(0, |it| it.end);
    }

    pub(crate) fn is_hurried(&self) -> bool {
        self.sent.front().is_some_and(|it| it.end <= self.hurried_until)
    }

    /// Says once for each hurried answer that its station should be made to acknowledge it.
    pub(crate) fn take_nudge(&mut self) -> bool {
        self.is_hurried()
            && std::mem::replace(&mut self.nudged_until, self.hurried_until) < self.hurried_until
    }

    /// Looks whether a station that may have timed out has closed, before an answer leaves.
    /// Afterwards that close would pass for a prompt one.
    pub(crate) fn mind_earlier_close(&mut self, now: Instant, socket: &mut impl Socket) {
        if self.awaited.front().is_some_and(|it| now.since(it.came_from) >= TIMEOUT_MIN)
            && !socket.state().is_established
        {
            self.handle_hung_up(socket);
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
        self.repeats = state.repeats;
        let mut known = None;
        let mut now = || *known.get_or_insert_with(|| socket.instant());
        while let Some(it) = self.sent.front() {
            let due = it.overdue_at.min(it.answered_at + DELAY_MAX);
            let delivery = match it.end <= state.bytes_acknowledged {
                // What was never repeated arrived at once, however late this node looks.
                true if it.repeats == state.repeats => Delivery::Delivered,
                true if now() - state.since_acknowledged < due => Delivery::Delivered,
                false if now() < due => return,
                _ => Delivery::Undelivered,
            };
            self.verdicts.push((it.ticket, delivery));
            self.sent.pop_front();
        }
    }

    /// Notes that the station has closed.
    pub(crate) fn handle_hung_up(&mut self, socket: &mut impl Socket) {
        // An answer that leaves after this can't be why it closed.
        let is_news = !std::mem::replace(&mut self.has_hung_up, true);
        if !(self.has_sent() || is_news && self.has_awaited()) {
            return;
        }
        let state = socket.state();
        self.handle_state(socket, &state);
        // A FIN that had followed an answer would have acknowledged it. A reset doesn't.
        // But an answer that the gate held up past a timeout may have drawn that reset.
        let last_read = self.sent.back().filter(|it| {
            let delay = (it.answered_at + DELAY_MAX).since(it.overdue_at);
            self.reset.is_some() && self.wait.is_answered() && delay < TIMEOUT_MIN
        });
        let since = last_read.map_or(self.wait.since, |it| it.answered_at.max(self.wait.since));
        if is_news
            && socket.instant().since(since) < TIMEOUT_MIN
            && self.wait.replied_until <= state.bytes_acknowledged
        {
            self.judge_all(self.reset.unwrap_or(Delivery::Closed));
        }
    }

    /// Gives all that are left this verdict.
    pub(crate) fn judge_all(&mut self, verdict: Delivery) {
        let sent = self.sent.drain(..).map(|it| it.ticket);
        let all = sent.chain(self.awaited.drain(..).map(|it| it.ticket));
        self.verdicts.extend(all.map(|it| (it, verdict)));
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        self.awaited.shrink();
        self.sent.shrink();
    }

    fn take(&mut self, ticket: Ticket) -> Option<Awaited> {
        let place = self.awaited.iter().position(|it| it.ticket.number == ticket.number)?;
        Some(self.awaited.take(place))
    }
}

impl Wait {
    /// Whether it was for one request alone, whose reply has left.
    fn is_answered(&self) -> bool {
        self.has_one_request && self.unreplied == 0
    }
}

fn bit(function: u8) -> u64 {
    1 << (function % 64)
}
