//! When the line must hear from its device before it goes on.
//!
//! A stalled device may hold an unanswered write on an old connection, and run it after newer
//! ones: a reset doesn't take back bytes that wait to be read. An answer to a later read shows
//! that the stall is over. No length of silence shows that, so a demand for a read never lapses.
//!
//! Without ids there is a second danger. A serial gateway may deliver a late reply on the next
//! connection, and only a recognised reply to a later request shows that it can't come any more.

use qgate_config::Controller;
use qgate_modbus::Access;

/// How many probes may fail before polls are risked, if the device is known to answer probes.
const RESYNC_TRIES: u8 = 8;

#[derive(Default)]
pub(crate) struct Probe {
    /// Counts the demands for a read.
    demands: u64,
    /// The last demand that an answer has met.
    met: u64,
    /// The unit of the write that is in question.
    pub(super) suspect: Option<u8>,
    /// Probes that have gone unanswered since the last answer that helped.
    pub(super) failures: u8,
    /// Whether the device has ever answered a probe, once one has been tried.
    has_been_answered: Option<bool>,
    /// The start of a station's request, and of a probe, whose replies may still come.
    lost: [Option<[u8; 5]>; 2],
}

impl Probe {
    /// Holds writes until a read that is sent from now on is answered on their connection.
    pub(crate) fn demand(&mut self, suspect: Option<u8>) {
        self.demands += 1;
        self.suspect = suspect.or(self.suspect);
    }

    /// The number of the latest demand. Only the answer to a read that bears it can meet it.
    pub(crate) fn latest_demand(&self) -> u64 {
        self.demands
    }

    pub(super) fn is_demanded(&self) -> bool {
        self.met < self.demands
    }

    pub(super) fn is_out_of_step(&self) -> bool {
        let tries = if self.has_been_answered == Some(true) { RESYNC_TRIES } else { 1 };
        self.lost != [None; 2] && self.failures < tries
    }

    /// Whether a probe has been tried in vain, so that a station's poll is the better bet.
    pub(crate) fn has_failed(&self) -> bool {
        self.failures > 0
    }

    /// Notes an answer on the write connection, to a request that bore this `demand`.
    pub(crate) fn note_answer(&mut self, demand: u64) {
        self.met = self.met.max(demand);
        self.lost = [None; 2];
        if !self.is_demanded() {
            (self.suspect, self.failures) = (None, 0);
        }
    }

    pub(crate) fn note_success(&mut self) {
        self.has_been_answered = Some(true);
    }

    pub(crate) fn note_failure(&mut self) {
        self.failures = self.failures.checked_add(1).unwrap_or(RESYNC_TRIES);
    }

    /// Notes that a probe has timed out.
    pub(crate) fn note_silence(&mut self) {
        self.has_been_answered.get_or_insert(false);
    }

    pub(super) fn is_ignored(&self) -> bool {
        self.has_been_answered == Some(false)
    }

    /// Notes a request without an id whose connection closed before its reply came.
    pub(crate) fn note_lost(&mut self, pdu: &[u8], was_probe: bool) {
        self.lost[usize::from(was_probe)] = Some(pdu.first_chunk().copied().unwrap_or_default());
    }

    /// The read to send. Its size changes if its reply would look like a lost one.
    pub(crate) fn pdu(&self, controller: &Controller) -> [u8; 5] {
        let usual @ [function, high, low, _, count] = controller.probe_pdu();
        let differs = |&count: &u8| {
            let mut alike = self.lost.iter().flatten().filter(|lost| lost[0] == function);
            // Devices with 32-bit registers make a count look like its double.
            alike.all(|&[.., lost]| {
                let (fewer, more) = (u16::from(count.min(lost)), u16::from(count.max(lost)));
                more != fewer && more != 2 * fewer
            })
        };
        let counts = [count, 1, 3, 5].into_iter().filter(differs);
        let mut reads = counts.map(|count| [function, high, low, 0, count]);
        reads.find(|pdu| controller.classify(pdu) == Ok(Access::Read)).unwrap_or(usual)
    }
}
