//! The requests in flight on one socket.
//!
//! | module | its one job |
//! | --- | --- |
//! | this one | Sending |
//! | `replies` | What comes back, and what an answer shows |
//! | `by_id`, `by_order` | Whose reply it is |
//! | `shifts` | Whether the device may have left part of a request unread |
//! | `second_request` | Whether the device serves one at all |
//! | `arrival` | By when a write has arrived |
//! | `timers`, `overdue`, `timeouts` | When something should have come, and what to do without an acknowledgement or an answer |
//! | `unanswered` | Whether the device never answered a write that has timed out |
//! | `inquiry`, `lost_answers` | Repairing lost packets |
//! | `datagrams` | What differs by UDP |
//! | `carrying` | Going on at another node |
//! | `closing` | Ending all the requests at once |

mod arrival;
mod by_id;
mod by_order;
mod carrying;
mod closing;
mod datagrams;
mod inquiry;
mod lost_answers;
mod overdue;
mod replies;
mod second_request;
mod shifts;
mod timeouts;
mod timers;
mod unanswered;

use std::time::Duration;

use qgate_chain::DropReason;
use qgate_modbus::function::LISTEN_ONLY;
use qgate_modbus::{FRAME_LEN_MAX, Frame, rtu};
use qgate_types::{Fifo, Instant};

pub(crate) use self::arrival::Arrival;
use self::by_id::ById;
pub(crate) use self::by_order::Doubt;
use self::inquiry::Inquiry;
pub(crate) use self::inquiry::Trail;
use self::lost_answers::{HELD_BACK_MAX, Repeats};
use self::overdue::Overdue;
use self::second_request::SecondRequest;
pub(crate) use self::shifts::Shift;
use self::unanswered::Unanswered;
use crate::barriers::Barrier;
use crate::line::codec::Codec;
use crate::line::flight::{Flight, Job};
use crate::line::health::{Circumstance, Trouble};
use crate::line::profile::{BROADCASTS_MAX, Debts, Profile};
use crate::line::sockets::{SocketId, SocketPath, Sockets};
use crate::line::step::Step;
use crate::line::stream::SocketStream;
use crate::line::timing::{ACK_POLL, REACTION_MAX, TURNAROUND, UNREACHABLE_AFTER, part};
use crate::request::WriteResult;

/// The pause after a broadcast to a TCP device, which keeps it and the next request out of one read.
const TCP_TURNAROUND: Duration = part(TURNAROUND, 20);
const BAUD_USUAL: u32 = 9_600;

/// An established connection. After any error it must be given to [`Self::close`].
pub(crate) struct DeviceConnection {
    pub(crate) stream: SocketStream,
    pub(crate) opened_at: Instant,
    /// A device that keeps it open for this long has not turned it away.
    pub(crate) probation: Duration,
    /// When a request was last sent or answered.
    pub(crate) active_at: Instant,
    pub(crate) first_answer_at: Option<Instant>,
    /// Once our half has been closed, until when the device may take to close its own.
    pub(crate) closes_by: Option<Instant>,
    /// How many requests have been sent, and how many answered.
    pub(crate) requests: u64,
    pub(crate) answers: u64,
    pub(crate) has_written: bool,
    codec: Codec,
    /// No ping can be answered sooner than this.
    round_trip: Duration,
    /// Oldest first.
    flights: Fifo<Flight>,
    /// The end in the stream of the requests whose time of sending is final.
    dated: u64,
    /// The start in the stream of the last send that had a write, which the kernel times.
    timed_from: u64,
    /// What was last sent.
    output: Vec<u8>,
    input: Vec<u8>,
    is_readable: bool,
    /// The socket reported its end, so a short read doesn't mean that there is nothing more.
    is_ending: bool,
    /// How many bytes of padding the last reply may still be followed by.
    padding: usize,
    /// When a reply that is short by its own layout is passed on as it is.
    short_reply_at: Instant,
    acknowledgements_checked_at: Instant,
    /// When to [tend](Sockets::tend) it, if it is idle.
    tend_at: Instant,
    overdue: Option<Overdue>,
    /// Requests that have timed out, and are newer than the last that was answered.
    silences: u32,
    by_id: ById,
    /// Bytes since the last answer that belonged to no request.
    stray_bytes: usize,
    /// The unit and the end in the stream of the last write that was given up, until a later
    /// request is answered.
    unanswered_write: Option<(u8, u64)>,
    pub(crate) unanswered: Unanswered,
    pub(crate) shift: Shift,
    can_interject: bool,
    /// There is one while a request is overdue, and the device's segments are overheard.
    inquiry: Option<Box<Inquiry>>,
    repeats: Repeats,
    second_request: SecondRequest,
}

impl DeviceConnection {
    pub(crate) fn new(socket: SocketId, path: SocketPath, step: &Step<'_>) -> Self {
        let (now, profile) = (step.now, &*step.profile);
        Self {
            stream: SocketStream::new(socket, path),
            opened_at: now,
            // Without reads, only time can show that, and the device may soon close it for being idle.
            probation: match profile.settings.answers_reads {
                true if profile.speaks_udp() => Duration::MAX,
                true => REACTION_MAX,
                false => UNREACHABLE_AFTER,
            },
            active_at: now + profile.settings.settle,
            first_answer_at: None,
            closes_by: None,
            requests: 0,
            answers: 0,
            has_written: false,
            codec: profile.codec(),
            round_trip: profile.ping_time(),
            flights: Fifo::default(),
            dated: 0,
            timed_from: 0,
            output: Vec::new(),
            input: Vec::with_capacity(2 * FRAME_LEN_MAX),
            is_readable: true,
            is_ending: false,
            padding: 0,
            short_reply_at: Instant::NEVER,
            acknowledgements_checked_at: now,
            tend_at: now,
            overdue: None,
            silences: 0,
            by_id: ById::default(),
            stray_bytes: 0,
            unanswered_write: None,
            unanswered: Unanswered::default(),
            shift: Shift::No,
            can_interject: step.sockets.can_interject(socket),
            inquiry: None,
            repeats: Repeats::default(),
            second_request: SecondRequest::default(),
        }
    }

    /// How many more requests may be sent now.
    pub(crate) fn room(&self, now: Instant, profile: &Profile) -> usize {
        if profile.is_steady {
            return profile.speed.window(&profile.settings).saturating_sub(self.flights.len());
        } else if self.barrier(now, profile).is_some() {
            return 0;
        }
        let settings = &profile.settings;
        let is_alone = !profile.has_ids() || !settings.gap.is_zero() || profile.is_single_use();
        let limit = if is_alone { 1 } else { profile.speed.window(settings) };
        if self.is_idle() {
            return limit;
        }
        let takes_room = |flight: &&Flight| !flight.is_broadcast || self.codec == Codec::Rtu;
        // The device is done with a request whose answer is on its way.
        let answered = self.flights.iter().filter(|it| !it.trail.is_open()).count();
        let spare = if profile.has_ids() { answered.min(HELD_BACK_MAX) } else { 0 };
        (limit + spare).saturating_sub(self.flights.iter().filter(takes_room).count())
    }

    pub(crate) fn flights(&self) -> impl Iterator<Item = &Flight> {
        self.flights.iter()
    }

    /// Whether it has served a request, and none is overdue or is to go again.
    pub(crate) fn is_sound(&self) -> bool {
        self.answers > 0
            && self.overdue().is_none()
            && self.inquiry.is_none()
            && self.repeats.is_empty()
            && !self.unanswered.wants_probe()
    }

    /// Whether, beyond that, nothing on it needs a look at each request and answer.
    pub(crate) fn is_plain(&self, now: Instant, profile: &Profile) -> bool {
        let is_plain = |it: &Flight| {
            !it.job.is_probe()
                && profile.is_ordinary(&it.job)
                && it.trail.is_open()
                && !it.trail.goes_again
                && it.arrival.stalled_at.is_none()
        };
        self.is_sound()
            && self.answers >= 2
            && (self.silences, self.stray_bytes, self.repeats.rounds) == (0, 0, 0)
            && self.round_trip == profile.ping_time()
            && self.shift == Shift::No
            && self.input.is_empty()
            && self.closes_by.is_none()
            && self.by_id.stray.is_none()
            && !self.by_id.awaits_follow_up()
            && self.unanswered.is_empty()
            && !self.has_unanswered_write()
            && now >= self.ready_at(profile)
            && self.flights.iter().all(is_plain)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.flights.is_empty()
    }

    /// Since when it has had nothing to do, or [`Instant::NEVER`].
    pub(crate) fn idle_since(&self) -> Instant {
        if self.is_idle() { self.active_at } else { Instant::NEVER }
    }

    /// The oldest request, if it's not known to have arrived.
    pub(crate) fn oldest_unacknowledged(&self) -> Option<&Flight> {
        self.flights.front().filter(|it| it.bytes.end > self.stream.acknowledged)
    }

    /// Whether the newest write that has had no answer is on this connection.
    pub(crate) fn has_unanswered_write(&self) -> bool {
        self.unanswered_write.is_some()
    }

    /// Whether a request has timed out before the device has answered any.
    pub(crate) fn is_unserved(&self) -> bool {
        self.answers == 0 && self.silences > 0
    }

    /// Sends all of `jobs` in one system call, except for writes with too little time left.
    pub(crate) fn send(&mut self, step: &mut Step<'_>, jobs: &mut Vec<Job>) -> Result<(), Trouble> {
        if jobs.is_empty() {
            return Ok(());
        }
        self.date_requests(step.sockets);
        if jobs.iter().any(Job::is_write) {
            step.sockets.time_next_send(self.stream.socket);
            self.timed_from = self.stream.written;
        }
        let sent_at = step.sockets.now();
        // The queue has left them the whole of that time, and they needn't be dropped for using some.
        let leaves_at = sent_at + step.timing().send_time() / 2;
        self.output.clear();
        for job in jobs.drain(..) {
            match leaves_at < job.send_by() {
                true => self.stage(step, job, sent_at),
                false => job.finish(step, WriteResult::NotSent(DropReason::Late)),
            }
        }
        if !self.output.is_empty() {
            self.stream.fence_by(step.sockets, self.fence_limit(), sent_at)?;
            self.stream.send(sent_at, step.sockets, &self.output)?;
            self.active_at = sent_at;
            step.note_traffic(sent_at);
        }
        Ok(())
    }

    /// Corrects the times of the latest requests. The process may have been paused between its look
    /// at the clock and the system call.
    pub(crate) fn date_requests(&mut self, sockets: &dyn Sockets) {
        if self.dated < self.stream.written
            && !self.is_idle()
            && let Some(sent_at) = sockets.sent_at(self.stream.socket)
        {
            for flight in self.flights.iter_mut().rev().take_while(|it| it.bytes.end > self.dated) {
                flight.timeout_at = flight.timeout_at + sent_at.since(flight.sent_at);
                (flight.sent_at, flight.arrival.has_missed_fence) =
                    (sent_at, self.stream.may_stop(sent_at));
            }
            self.dated = self.stream.written;
        }
    }

    fn stage(&mut self, step: &mut Step<'_>, job: Job, sent_at: Instant) {
        let profile = &mut *step.profile;
        let mut transaction = self.codec.next_transaction(profile.last_transaction);
        while !profile.is_steady
            && (self.by_id.may_follow_up(&transaction.to_be_bytes())
                || self.shift.shuns(profile, transaction))
        {
            transaction = self.codec.next_transaction(transaction);
        }
        profile.last_transaction = transaction;
        let start = self.stream.written + self.output.len() as u64;
        self.codec
            .encode(Frame { transaction, unit: job.unit(), pdu: job.pdu() }, &mut self.output);
        let mut flight = Flight {
            leaves_by: job.send_by(),
            transaction,
            bytes: start..self.stream.written + self.output.len() as u64,
            sent_at,
            timeout_at: sent_at + profile.timeout_of(&job),
            turn: profile.probe.turn(),
            is_broadcast: profile.is_broadcast(job.unit()),
            circumstance: self.circumstance(sent_at, profile),
            arrival: Arrival::UNSEEN,
            doubt: Doubt::default(),
            trail: self.new_trail(&job, sent_at, profile),
            job,
        };
        if !flight.is_broadcast {
            profile.health.silent_since.get_or_insert(sent_at);
        }
        if !flight.job.is_probe() {
            profile.units.note_request(flight.job.unit(), flight.job.is_write(), sent_at);
        }
        if !profile.is_steady {
            self.stage_with_care(step, &mut flight);
        }
        (self.requests, self.has_written) =
            (self.requests + 1, self.has_written || flight.job.is_write());
        self.flights.push_back(flight);
    }

    /// Does what only an unusual request or device needs.
    fn stage_with_care(&self, step: &mut Step<'_>, flight: &mut Flight) {
        let (profile, sent_at) = (&mut *step.profile, flight.sent_at);
        // A trial of a used connection keeps stations waiting, so it gets no more time than usual.
        if self.requests > 0 && profile.is_single_use() {
            flight.timeout_at = flight.timeout_at.min(sent_at + profile.speed.answer_patience());
        }
        if flight.is_broadcast {
            self.pause_after_broadcast(flight, sent_at, profile);
        }
        if flight.job.pdu().starts_with(&LISTEN_ONLY) {
            profile.listener = Some((flight.job.unit(), sent_at));
        }
        self.amend_trail(flight, profile);
        Self::stage_by_order(step, flight);
    }

    fn circumstance(&self, now: Instant, profile: &Profile) -> Circumstance {
        if self.flights.iter().any(|it| it.trail.is_open()) {
            Circumstance::Pipelined
        } else if self.answers == 0 {
            Circumstance::FreshConnection
        } else if self.silences == 0 && now < self.active_at + profile.settings.gap + TURNAROUND {
            Circumstance::BackToBack
        } else {
            Circumstance::Ordinary
        }
    }

    /// Keeps the line quiet until the units have had a broadcast that reached the device `at`.
    fn pause_after_broadcast(&self, flight: &Flight, at: Instant, profile: &mut Profile) {
        let pause = match self.codec {
            Codec::Rtu => {
                let bytes = (flight.bytes.end - flight.bytes.start) as u32;
                let on_the_line =
                    rtu::line_time(bytes, profile.settings.baud.unwrap_or(BAUD_USUAL));
                on_the_line + TURNAROUND.max(profile.settings.gap)
            }
            Codec::Tcp { .. } => TCP_TURNAROUND.max(profile.settings.gap),
        };
        profile.quiet_until = profile.quiet_until.max(at + pause);
    }

    fn barrier(&self, now: Instant, profile: &Profile) -> Option<Barrier> {
        let broadcasts = || self.flights.iter().filter(|it| it.is_broadcast).count();
        if now < self.ready_at(profile) {
            Some(Barrier::Pause)
        } else if self.flights.back()?.trail.goes_again {
            Some(Barrier::Repeat)
        } else if self.shift.is_tested() || profile.goes_last(&self.flights.back()?.job) {
            Some(Barrier::Unfamiliar)
        } else if self.fence_limit() <= now + ACK_POLL {
            Some(Barrier::Expiry)
        } else {
            (profile.settings.broadcast_unit_0 && broadcasts() >= BROADCASTS_MAX)
                .then_some(Barrier::Broadcasts)
        }
    }

    /// Nothing is sent before this.
    fn ready_at(&self, profile: &Profile) -> Instant {
        let ready_at = profile.quiet_until.max(self.opened_at + profile.settings.settle);
        let silent_until = profile.debts().map(Debts::silent_until).unwrap_or_default();
        ready_at.max(silent_until).max(profile.slow_commands.awaited_until())
    }

    fn unacknowledged(&self) -> impl Iterator<Item = &Flight> {
        self.flights.iter().filter(|flight| flight.bytes.end > self.stream.acknowledged)
    }

    /// The earliest deadline of a request that TCP might still send, or [`Instant::NEVER`].
    fn fence_limit(&self) -> Instant {
        self.unacknowledged().map(|flight| flight.leaves_by).min().unwrap_or(Instant::NEVER)
    }
}
