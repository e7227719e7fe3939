//! Keeps a line going when an answer has been lost.
//!
//! If the device has sent just as many bytes as its answers take, it has no request in hand, and may
//! be given the next. The kernel holds back all that follows the gap, though. So the line coaxes
//! the device into repeating itself, and if that would keep a write waiting, gives the answer up.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_modbus::reply_length;
use qgate_types::Instant;

use super::DeviceConnection;
use crate::line::codec::Codec;
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::Segment;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_USUAL, ACK_POLL};
use crate::request::WriteResult;

/// The most answers that may wait behind a gap. A small device has little room for them.
pub(super) const HELD_BACK_MAX: usize = 4;
/// Three duplicates make TCP repeat a segment. The first may count as news, and one may be lost.
const COMPLAINTS: usize = 5;
const COMPLAINT_ROUNDS: u8 = 2;
/// How long a waiting write lets the coaxing go on, unless the next answer takes longer.
const COAXING: Duration = ACK_POLL.saturating_mul(3);
/// How long other requests do. By then Linux has repeated an answer by itself.
const COAXING_MAX: Duration = ACK_DELAY_USUAL.saturating_mul(5);
/// How often in a row reads are asked again. A path may lose one answer every time.
const REPEATS_MAX: u8 = 3;
const EXCEPTION_LEN: usize = 2;

/// Bytes that the device has sent, and that haven't come.
#[derive(Clone, Copy)]
pub(super) struct Gap {
    start: u64,
    found_at: Instant,
    complaint_rounds: u8,
}

/// Reads to send again, in their first order.
#[derive(Default)]
pub(super) struct Repeats {
    reads: VecDeque<Job>,
    /// How many have come since one last left. Those that are left over from then follow them.
    fresh: usize,
    /// How often answers have been given up for that since a request last got one.
    pub(super) rounds: u8,
}

impl Repeats {
    pub(super) fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub(super) fn push(&mut self, read: Job) {
        self.reads.insert(self.fresh, read);
        self.fresh += 1;
    }
}

impl DeviceConnection {
    pub(super) fn gap(&self) -> Option<Gap> {
        self.inquiry.as_ref()?.gap.filter(|gap| gap.start == self.stream.received())
    }

    pub(crate) fn has_repeat(&self) -> bool {
        !self.repeats.is_empty()
    }

    /// A read whose answer was given up. It goes before any other station's request.
    pub(crate) fn take_repeat(&mut self) -> Option<Job> {
        self.repeats.fresh = 0;
        self.repeats.reads.pop_front()
    }

    pub(super) fn drop_repeats(&mut self, step: &mut Step<'_>) {
        self.repeats.fresh = 0;
        self.repeats.reads.drain(..).for_each(|read| read.finish(step, WriteResult::Unknown));
    }

    /// When [`Self::recover_answers`] next has something to do, given that it has run at `now`.
    pub(super) fn recover_at(&self, now: Instant, profile: &Profile) -> Instant {
        let Some(gap) = self.gap() else { return Instant::NEVER };
        let times = self.give_up_times(gap, profile).into_iter().chain([self.complain_at(gap)]);
        times.filter(|&at| at > now).fold(Instant::NEVER, Instant::min)
    }

    pub(super) fn recover_answers(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        // Once one gap is closed, another may show behind it.
        while let Some(gap) = self.find_gap(step) {
            self.count_answers(step);
            match self.flights.front().and_then(|it| it.trail.answered_by) {
                Some(end) if self.should_give_up(step, gap, end) => self.give_up(step, end)?,
                _ => {
                    self.complain(step, gap);
                    break;
                }
            }
        }
        Ok(())
    }

    fn find_gap(&mut self, step: &mut Step<'_>) -> Option<Gap> {
        let (received, known) = (self.stream.received(), self.gap());
        // Those bytes have come, and were something else.
        for flight in self.flights.iter_mut() {
            flight.trail.answered_by.take_if(|end| *end <= received);
        }
        let inquiry = self.inquiry.as_mut()?;
        // A segment is overheard a moment before it can be read, so only its start shows a gap.
        inquiry.gap = (inquiry.furthest.0 > received).then(|| {
            known.unwrap_or_else(|| {
                step.profile.link.note_lost_answer();
                self.flights.iter_mut().for_each(|it| it.trail.is_delayed = true);
                Gap { start: received, found_at: step.now, complaint_rounds: 0 }
            })
        });
        inquiry.gap
    }

    /// Finds the requests whose answers add up to all that the device has sent.
    fn count_answers(&mut self, step: &mut Step<'_>) {
        let (now, profile) = (step.now, &mut *step.profile);
        let Some((_, sent)) = self.inquiry.as_ref().map(|it| it.furthest) else { return };
        let first = self.flights.iter().take_while(|it| !it.trail.is_open()).count();
        let is_plain =
            self.flights.iter().all(|it| profile.link.answers_plainly(it.job.is_write()));
        // The missing bytes may be an earlier request's answer.
        let may_owe = self.silences > 0
            || self.by_id.awaits_follow_up()
            || profile.slow_commands.awaits_any();
        if may_owe || !profile.has_ids() && !is_plain {
            return;
        }
        let counted = self.flights.iter().filter_map(|it| it.trail.answered_by).max();
        let mut end = counted.unwrap_or(self.stream.received() - self.input.len() as u64);
        for place in first..self.flights.len() {
            let flight = &self.flights[place];
            if flight.is_broadcast || flight.bytes.end > self.stream.acknowledged {
                return;
            }
            let Some(len) = reply_length(flight.job.pdu()) else { return };
            end += self.wire_len(flight, len, profile);
            let is_exception = |it: &Flight| {
                let data = reply_length(it.job.pdu()).map(|len| (len - EXCEPTION_LEN) as u64);
                data == end.checked_sub(sent)
            };
            // The first piece of an answer may be as long as an exception, or as another answer.
            let adds_up = match is_plain {
                true => sent == end || self.flights.range(first..=place).any(is_exception),
                false => sent == end && place + 1 == self.flights.len(),
            };
            if adds_up {
                for flight in self.flights.range_mut(first..=place) {
                    (flight.trail.answered_by, flight.trail.ask_at) = (Some(sent), Instant::NEVER);
                }
                profile.quiet_until = profile.quiet_until.max(now + profile.settings.gap);
                return;
            }
        }
    }

    /// How many bytes are still to come for `flight`, if its answer's PDU has this length.
    fn wire_len(&self, flight: &Flight, pdu_len: usize, profile: &Profile) -> u64 {
        let echoes = profile.by_order.as_ref().is_some_and(|it| it.echoes(&profile.settings));
        let awaits_echo = self.codec == Codec::Rtu && echoes && !flight.doubt.is_echoed;
        let echo = if awaits_echo { flight.bytes.end - flight.bytes.start } else { 0 };
        echo + (self.codec.overhead() + pdu_len) as u64
    }

    fn should_give_up(&self, step: &Step<'_>, gap: Gap, end: u64) -> bool {
        let (now, queue) = (step.now, step.queue());
        let [for_write, for_any, for_none] = self.give_up_times(gap, step.profile);
        let holds_back_others = self.flights.iter().any(|it| it.trail.answered_by != Some(end));
        let is_due = self.can_repeat(step.profile)
            || now >= for_write && queue.has_writes() && self.room(now, step.profile) == 0
            || now >= for_any && (holds_back_others || queue.has_requests())
            || now >= for_none;
        // The gate would have to run its retry, or else stop the station's like commands for a while.
        let is_needed = |it: &Flight| {
            it.trail.answered_by == Some(end)
                && matches!(&it.job, Job::Write(permit, _) if !permit.has_own_id)
        };
        // A firewall may have stopped the last filler.
        is_due && !self.flights.iter().any(is_needed) && !self.stream.awaits_filler()
    }

    /// Whether a read may be asked again. One that a write has followed must not see that write.
    fn can_repeat(&self, profile: &Profile) -> bool {
        self.flights.iter().all(|it| !it.job.is_write())
            && self.repeats.rounds < REPEATS_MAX
            && !profile.is_single_use()
    }

    /// When to give the oldest answer up if a write can't be sent for it, if any request waits for
    /// it, and if none does.
    fn give_up_times(&self, gap: Gap, profile: &Profile) -> [Instant; 3] {
        let Some((oldest, newest)) = self.flights.front().zip(self.flights.back()) else {
            return [Instant::NEVER; 3];
        };
        let answered_at = newest.sent_at + profile.link.answered_within(newest.job.is_write());
        let coaxed_at = answered_at.max(gap.found_at + COAXING) + self.question_gap();
        [coaxed_at, gap.found_at + COAXING_MAX, oldest.timeout_at]
    }

    /// Closes the gap up to `end`, and ends the requests whose answers lay there.
    fn give_up(&mut self, step: &mut Step<'_>, end: u64) -> Result<(), Trouble> {
        let repeated = self.repeats.fresh;
        while let Some(flight) = self.flights.pop_front_if(|it| it.trail.answered_by == Some(end)) {
            self.shift.note_silence(step.profile, &flight.job);
            // The missing bytes may have been noise of just that length.
            let (job, can_repeat) = (&flight.job, self.can_repeat(step.profile));
            if let Some(order) = &mut step.profile.by_order {
                order.debts.enter(job.unit(), job.pdu());
                if can_repeat {
                    order.debts.probe_next(job.unit());
                } else {
                    self.drop_repeats(step);
                }
                if can_repeat && job.is_probe() {
                    self.repeats.rounds += 1;
                    continue;
                }
            }
            if !flight.job.is_write() && self.can_repeat(step.profile) {
                self.repeats.push(flight.job);
                self.flights.iter_mut().for_each(|later| later.trail.goes_again = true);
                continue;
            }
            if flight.job.is_write() {
                self.unanswered_write = Some((flight.job.unit(), flight.bytes.end));
            }
            flight.finish_arrived(step, None);
        }
        self.repeats.rounds += u8::from(self.repeats.fresh > repeated);
        self.input.clear();
        self.unanswered = Default::default();
        (self.padding, self.short_reply_at, self.active_at) = (0, Instant::NEVER, step.now);
        step.profile.by_order.iter_mut().for_each(|it| it.shapes.forget_replies());
        let (acknowledged, void) = (self.stream.acknowledged, self.stream.make_void(end));
        self.interject(step, Segment::Filler { acknowledged, void });
        // By Nagle's rule, the device keeps its next answer until this one is acknowledged.
        if !self.is_idle() {
            step.sockets.acknowledge(self.stream.socket)?;
        }
        self.is_readable = true;
        self.receive(step)
    }

    /// Duplicate acknowledgements move small stacks. Linux wants to hear that a later segment has
    /// come, which the kernel tells it once the next request is answered.
    fn complain(&mut self, step: &mut Step<'_>, gap: Gap) {
        if step.now >= self.complain_at(gap) {
            let gap = Gap { complaint_rounds: gap.complaint_rounds + 1, ..gap };
            self.inquiry.get_or_insert_default().gap = Some(gap);
            let departed = self.stream.departed(step.sockets);
            (0..COMPLAINTS).for_each(|_| self.interject(step, Segment::Complaint { departed }));
        }
    }

    fn complain_at(&self, gap: Gap) -> Instant {
        match gap.complaint_rounds {
            rounds @ ..COMPLAINT_ROUNDS => gap.found_at + self.question_gap() * rounds.into(),
            _ => Instant::NEVER,
        }
    }
}
