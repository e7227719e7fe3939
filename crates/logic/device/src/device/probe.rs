//! When the line must hear from its device before it sends a write.
//!
//! A stalled device may hold an unanswered write on an old connection, and run it after newer
//! ones: a reset doesn't take back bytes that wait to be read. Many devices serve one request on
//! each connection in each scan, so an answered read shows only that one of the old requests is
//! gone. It takes one read after another for each that the old connection may hold. No length of
//! silence shows anything, so a demand for reads never lapses.

use std::time::Duration;

use qgate_cell::Instant;
use qgate_config::Controller;
use qgate_modbus::function::READ_HOLDING_REGISTERS;
use qgate_modbus::{Access, Exception};

use crate::timing::ACK_DELAY_USUAL;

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
    /// The unit of the write that is in question.
    pub(super) suspect: Option<u8>,
    /// Probes that have gone unanswered since the last answer that helped.
    pub(super) failures: u8,
    /// The unit that has answered the last probe, and so gets the next.
    pub(super) proven: Option<u8>,
    /// Polls that have lost their replies since probes began to fail.
    withheld_polls: u8,
    /// No probe is sent before this, since it would be turned away or keep a better read waiting.
    pub(crate) next_at: Instant,
    /// Whether the device has ever answered a probe, once one has been tried.
    has_been_answered: Option<bool>,
}

impl Probe {
    /// Holds writes until a read that is sent from now on is answered on their connection.
    pub(crate) fn demand(&mut self) {
        (self.owed, self.turn) = (self.owed.max(1), self.turn + 1);
    }

    /// Holds them for this many `reads`, since a write to `suspect` may lie unread in the device.
    pub(crate) fn demand_drain(&mut self, suspect: u8, reads: usize) {
        self.demand();
        (self.owed, self.suspect) = (self.owed.max(reads), Some(suspect));
    }

    /// Only the answer to a read that was sent in the present turn counts.
    pub(crate) fn turn(&self) -> u64 {
        self.turn
    }

    pub(super) fn is_demanded(&self) -> bool {
        self.owed > 0
    }

    /// Whether the reads are owed because of a write that may lie unread.
    pub(crate) fn is_draining(&self) -> bool {
        self.suspect.is_some()
    }

    /// Whether a probe has been tried in vain, so that a station's poll is the better bet.
    pub(crate) fn has_failed(&self) -> bool {
        self.failures > 0 && self.proven.is_none()
    }

    /// Whether an answer leaves a write that is in question where it was. These exceptions needn't
    /// come from the task that runs writes.
    pub(crate) fn is_evaded_by(&self, answer: &[u8]) -> bool {
        self.suspect.is_some()
            && matches!(
                Exception::of_reply(answer),
                Some(Exception::BUSY | Exception::GATEWAY_NO_PATH | Exception::GATEWAY_NO_ANSWER)
            )
    }

    /// Notes that a probe got such an answer, and says whether that keeps happening.
    pub(crate) fn note_evasion(&mut self, now: Instant) -> bool {
        self.note_failure();
        if self.failures >= ROUND {
            self.next_at = now + ACK_DELAY_USUAL;
        }
        self.failures >= ROUND
    }

    /// Notes an answer on the write connection, to a request that was sent in this `turn`. If that
    /// was a probe, `probed` is its unit. The next probe would wait until `timeout_at` in vain.
    pub(crate) fn note_answer(&mut self, turn: u64, probed: Option<u8>, timeout_at: Instant) {
        if self.is_demanded() && turn == self.turn {
            (self.owed, self.turn) = (self.owed - 1, turn + 1);
            self.proven = probed.or(self.proven);
            self.next_at = if self.has_failed() { timeout_at } else { Instant::default() };
        }
        if !self.is_demanded() {
            (self.suspect, self.failures, self.proven, self.next_at) = Default::default();
            self.withheld_polls = 0;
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

    pub(crate) fn note_success(&mut self) {
        self.has_been_answered = Some(true);
    }

    pub(crate) fn note_failure(&mut self) {
        (self.failures, self.proven) = (self.failures.checked_add(1).unwrap_or(ROUND), None);
    }

    /// Notes that there is reason to hope for an answer again.
    pub(crate) fn forget_failures(&mut self) {
        self.failures = 0;
    }

    /// Notes that a probe has timed out.
    pub(crate) fn note_silence(&mut self) {
        self.has_been_answered.get_or_insert(false);
    }

    pub(super) fn is_ignored(&self) -> bool {
        self.has_been_answered == Some(false)
    }
}

/// The probe, in a size whose reply is unlike that of any `lost` request if there is one.
pub(crate) fn probe_unlike(controller: &Controller, lost: &[&[u8]]) -> [u8; 5] {
    let usual @ [function, high, low, _, count] = controller.probe_pdu();
    // Bits come in whole bytes.
    let step = if function < READ_HOLDING_REGISTERS { 8 } else { 1 };
    let size = |count: u8| u16::from(count.div_ceil(step));
    let differs = |&count: &u8| {
        // Devices with 32-bit registers make a count look like its double.
        lost.iter().filter(|lost| lost[0] == function).all(|lost| {
            let (fewer, more) = (size(count.min(lost[4])), size(count.max(lost[4])));
            more != fewer && (more != 2 * fewer || step > 1)
        })
    };
    let others = if step > 1 { [1, 9, 17] } else { [1, 3, 5] };
    let counts = [count].into_iter().chain(others).filter(differs);
    let mut reads = counts.map(|count| [function, high, low, 0, count]);
    reads.find(|pdu| controller.classify(pdu) == Ok(Access::Read)).unwrap_or(usual)
}
