//! When the line must hear from its device before it sends a write.
//!
//! A stalled device may hold an unanswered write on an old connection, and run it after newer
//! ones: a reset doesn't take back bytes that wait to be read. Many devices serve one request on
//! each connection in each scan, so an answered read shows only that one of the old requests is
//! gone. It takes one read after another for each that the old connection may hold. No length of
//! silence shows anything, so a demand for reads never lapses while a write is in question.
//!
//! Where no write is known, the device may just be one that ignores reads. Unlike a stalled one, it
//! closes a connection once it has read its end, and each such close counts like an answer.

use std::cmp::Reverse;
use std::time::Duration;

use qgate_config::Controller;
use qgate_modbus::Exception;
use qgate_modbus::function::{READ_COILS, READ_HOLDING_REGISTERS, READ_INPUT_REGISTERS};
use qgate_types::Instant;

use crate::line::timing::{ACK_DELAY_USUAL, RETEST_AFTER};

/// After this many failures every unit that might answer has been tried.
const ROUND: u8 = 4;
/// How often the wait for a station's poll may double.
const DOUBLINGS_MAX: u8 = 5;

#[derive(Default)]
pub(crate) struct Probe {
    /// How many more reads must be answered.
    owed: usize,
    /// Moves on with each demand and each answer that counts.
    turn: u64,
    /// Whether they are owed because of a write that may lie unread.
    is_draining: bool,
    /// Nothing shows that there is such a write, so after a round of failures a close will do.
    is_precaution: bool,
    /// The unit of that write, if it's known.
    pub(super) suspect: Option<u8>,
    /// Probes that have gone unanswered since the last answer that helped.
    pub(super) failures: u8,
    /// The unit that has answered the last probe, and so gets the next.
    pub(super) proven: Option<u8>,
    /// A whole round of probes has been [evaded](Self::is_evaded_by).
    is_evaded: bool,
    /// Polls that have lost their replies since probes began to fail.
    withheld_polls: u8,
    /// No probe is sent before this, since it would be turned away or keep a better read waiting.
    pub(crate) next_at: Instant,
    /// The only read that is owed follows a commander's loss, and so waits for a station's request.
    pub(crate) is_put_off: bool,
    /// Whether the device has ever answered a probe.
    has_been_answered: bool,
    /// How many in a row it has passed over while at work. One may have met its start.
    passed_over: u8,
    /// Since when the device has answered nothing, and has closed each connection under a probe.
    closing_since: Option<Instant>,
}

impl Probe {
    /// Holds writes until a read that is sent from now on is answered on their connection.
    pub(crate) fn demand(&mut self) {
        (self.owed, self.turn) = (self.owed.max(1), self.turn + 1);
        (self.is_precaution, self.is_put_off) = (false, false);
    }

    /// Holds them for this many `reads`, since a write to `suspect` may lie unread in the device.
    pub(crate) fn demand_drain(&mut self, suspect: Option<u8>, reads: usize) {
        self.demand();
        (self.owed, self.suspect) = (self.owed.max(reads), suspect.or(self.suspect));
        self.is_draining = true;
    }

    /// The same for a device whose past is unknown. It may never answer a read, and must not be shut out.
    pub(crate) fn suggest_drain(&mut self, reads: usize) {
        let is_precaution = !self.is_demanded();
        self.demand_drain(None, reads);
        self.is_precaution = is_precaution;
    }

    pub(crate) fn is_precaution(&self) -> bool {
        self.is_precaution
    }

    /// Only the answer to a read that was sent in the present turn counts.
    pub(crate) fn turn(&self) -> u64 {
        self.turn
    }

    /// Whether an answer would change nothing here.
    pub(super) fn is_at_rest(&self) -> bool {
        !self.is_demanded() && self.failures == 0 && self.closing_since.is_none()
    }

    pub(crate) fn is_demanded(&self) -> bool {
        self.owed > 0
    }

    /// Whether the reads are owed because of a write that may lie unread.
    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Whether a probe has been tried in vain, so that a station's poll is the better bet.
    pub(crate) fn has_failed(&self) -> bool {
        self.failures > 0 && self.proven.is_none()
    }

    /// Whether an answer leaves a write that is in question where it was. These exceptions needn't
    /// come from the task that runs writes.
    pub(crate) fn is_evaded_by(&self, answer: &[u8]) -> bool {
        self.is_draining
            && matches!(
                Exception::of_reply(answer),
                Some(Exception::BUSY | Exception::GATEWAY_NO_PATH | Exception::GATEWAY_NO_ANSWER)
            )
    }

    /// Notes that a probe got such an answer, and says whether that keeps happening.
    pub(crate) fn note_evasion(&mut self, now: Instant) -> bool {
        self.note_failure();
        self.is_evaded = self.failures >= ROUND;
        if self.is_evaded {
            self.next_at = now + ACK_DELAY_USUAL;
        }
        self.is_evaded
    }

    /// Whether more probes should wait for a station's request. The device hears them, so an endless
    /// series would feed its watchdog.
    pub(crate) fn is_evaded(&self) -> bool {
        self.is_evaded
    }

    /// Notes an answer on the write connection, to a request that was sent in this `turn`. If that
    /// was a probe, `probed` is its unit. The next probe would wait until `timeout_at` in vain.
    pub(crate) fn note_answer(&mut self, turn: u64, probed: Option<u8>, timeout_at: Instant) {
        if self.is_demanded() && turn == self.turn {
            (self.owed, self.turn) = (self.owed - 1, turn + 1);
            self.proven = probed.or(self.proven);
            self.next_at = if self.has_failed() { timeout_at } else { Instant::default() };
        }
        self.forget_if_done();
    }

    fn forget_if_done(&mut self) {
        if !self.is_demanded() {
            (self.is_precaution, self.is_put_off) = (false, false);
            (self.suspect, self.failures, self.proven, self.next_at) = Default::default();
            (self.withheld_polls, self.is_draining, self.is_evaded) = (0, false, false);
        }
    }

    /// Notes a poll whose reply may have been that of a lost probe. Another probe in vain would
    /// cast the same doubt on the next poll, so each such loss leaves the polls more time.
    pub(crate) fn note_withheld_poll(&mut self, now: Instant, timeout: Duration) {
        if self.is_demanded() && self.has_failed() {
            self.next_at = now + timeout * (1 << self.withheld_polls);
            self.withheld_polls = (self.withheld_polls + 1).min(DOUBLINGS_MAX);
        }
    }

    /// Whether a probe is worth its risk only for a write that waits.
    pub(crate) fn spoils_polls(&self) -> bool {
        self.withheld_polls > 0 && self.has_failed()
    }

    /// Notes any reply.
    pub(crate) fn note_life(&mut self, was_probe: bool) {
        self.closing_since = None;
        self.has_been_answered |= was_probe;
    }

    /// Notes that the device has closed a connection unasked.
    pub(crate) fn note_hang_up(&mut self, now: Instant, was_probing: bool) {
        self.closing_since = self.closing_since.or(Some(now)).filter(|_| was_probing);
    }

    /// Notes that the probe was the cause. The device then serves its connections, which is all
    /// that was to be shown unless a write is in question.
    pub(crate) fn note_caused_close(&mut self) {
        if !self.is_draining {
            self.owed = 0;
            self.forget_if_done();
        }
    }

    /// Whether the probe itself may be why the device closes. The next then waits until its
    /// connection has stayed open, which tells that from a device that turns connections away.
    pub(crate) fn may_cause_closes(&self, now: Instant) -> bool {
        self.closing_since.is_some_and(|since| now >= since + RETEST_AFTER)
    }

    pub(crate) fn note_failure(&mut self) {
        (self.failures, self.proven) = (self.failures.checked_add(1).unwrap_or(ROUND), None);
    }

    /// Whether to end our half of a connection, and see if the device ends its own.
    pub(crate) fn wants_close(&self) -> bool {
        self.is_precaution && self.failures >= ROUND
    }

    /// Notes that it has.
    pub(crate) fn note_close(&mut self) {
        self.owed -= usize::from(self.wants_close());
        self.forget_if_done();
    }

    /// Notes that there is reason to hope for an answer again.
    pub(crate) fn forget_failures(&mut self) {
        self.failures = 0;
    }

    /// Notes that a probe has timed out, while the device answered something else.
    pub(crate) fn note_silence(&mut self) {
        self.passed_over = self.passed_over.saturating_add((!self.has_been_answered).into());
    }

    /// Notes a probe's answer. After exception 5 the device is still at work on it, so a poll would
    /// wait behind it on a new connection just as if it had been ignored.
    pub(crate) fn note_own_answer(&mut self, answer: &[u8]) {
        let is_put_off = Exception::of_reply(answer) == Some(Exception::ACKNOWLEDGE);
        self.passed_over = if is_put_off { self.passed_over.saturating_add(1) } else { 0 };
    }

    pub(super) fn is_ignored(&self) -> bool {
        self.passed_over > 1
    }
}

/// The read whose reply is the least like those of the `lost` requests, which are oldest first.
/// Each comes with whether it went to the same unit.
pub(super) fn probe_unlike(
    controller: &Controller,
    lost: &[(bool, &[u8])],
    lead: Lead,
    is_allowed: impl Fn(&[u8; 5]) -> bool,
) -> Option<[u8; 5]> {
    let usual = controller.probe_pdu();
    let base @ [function, high, low, _, count] = match lead {
        Lead::Read(read) if !controller.dialect().may_read_records(&read) => read,
        _ => usual,
    };
    // Bits come in whole bytes.
    let step = if function < READ_HOLDING_REGISTERS { 8 } else { 1 };
    let size = |count: u16| count.div_ceil(step);
    let first_alike = |read: &[u8; 5]| {
        let is_alike = |lost: &[u8]| {
            let [lost_function, _, _, high, low, ..] = *lost else { return false };
            let (own, other) = (size(read[4].into()), size(u16::from_be_bytes([high, low])));
            // Devices with 32-bit registers make a count look like its double.
            let is_double = step == 1 && own.max(other) == 2 * own.min(other);
            lost_function == read[0] && (lead == Lead::Exception || own == other || is_double)
        };
        // No answer of this unit strikes off another's request.
        match lost.iter().any(|&(is_own, pdu)| !is_own && is_alike(pdu)) {
            true => None,
            false => Some(lost.iter().position(|&(_, pdu)| is_alike(pdu)).unwrap_or(usize::MAX)),
        }
    };
    let sized = |count| [function, high, low, 0, count];
    let reads = match lead {
        // Functions 1 and 2 read bits, and 3 and 4 read registers.
        Lead::Exception => {
            Vec::from_iter((0..4).map(|it| [((function - 1) ^ it) + 1, high, low, 0, count]))
        }
        _ => {
            let counts = if step > 1 { [1, 9, 17] } else { [1, 3, 5] };
            // Two sizes are enough for one unit, and the device may have no room for a third.
            let sizes = if lost.iter().all(|&(is_own, _)| is_own) { 2 } else { 3 };
            let others = counts.map(sized).into_iter().filter(|&it| lead != Lead::Read(it));
            (base == usual).then_some(usual).into_iter().chain(others.take(sizes)).collect()
        }
    };
    reads.into_iter().filter(is_allowed).min_by_key(|read| Reverse(first_alike(read)))
}

/// What a unit's replies say about the reads that it would answer unmistakably.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Lead {
    /// Nothing, so it gets the usual probe in some size.
    #[default]
    None,
    /// It answers this poll, and so perhaps one that differs only in size.
    Read([u8; 5]),
    /// It has sent an exception, or ignored the size that it was asked for. Only another function can differ from it.
    Exception,
}

impl Lead {
    pub(crate) fn of(request: &[u8], reply: &[u8]) -> Self {
        match *request {
            _ if Exception::of_reply(reply).is_some() => Self::Exception,
            [function @ READ_COILS..=READ_INPUT_REGISTERS, high, low, many, count] => {
                Self::Read([function, high, low, many, count])
            }
            _ => Self::None,
        }
    }
}
