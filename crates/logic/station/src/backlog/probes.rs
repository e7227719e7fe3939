//! Pairs a connection's probes with their answers.
//!
//! An answer doesn't name its probe, so answers are counted, and each goes to the oldest probe that
//! is owed one. A queue then shows as late answers, and a loss can only make an answer seem older.

use std::collections::VecDeque;

use qgate_types::Instant;

/// No more probes than this are taken to lie in a queue.
const OWED_MAX: usize = 40;

/// A segment that acknowledges more than `sent` bytes left the station after `at`.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Mark {
    pub(crate) at: Instant,
    pub(crate) sent: u64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Probes {
    /// Those that may yet be answered.
    owed: VecDeque<Mark>,
    /// How many have left since the last sign of life.
    pub(crate) unanswered: u32,
    /// When the last one left.
    pub(crate) sent_at: Instant,
    /// Those that are owed were lost if no probe leaves and no answer comes until then.
    pub(crate) lost_at: Option<Instant>,
}

impl Probes {
    pub(crate) fn owed(&self) -> usize {
        self.owed.len()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.owed.len() == OWED_MAX
    }

    /// Whether extra probes could come to crowd out an owed one, whose answer would then pass for a newer one's.
    pub(crate) fn is_crowded(&self) -> bool {
        self.owed.len() >= OWED_MAX / 2
    }

    /// Owes an answer to one more segment, which may have left out of turn.
    pub(crate) fn expect(&mut self, segment: Mark) {
        if self.is_full() {
            self.owed.pop_front();
        }
        self.owed.push_back(segment);
        self.lost_at = None;
    }

    pub(crate) fn handle_sent(&mut self, probe: Mark) {
        self.expect(probe);
        (self.sent_at, self.unanswered) = (probe.at, self.unanswered + 1);
    }

    /// How many of those that are owed an answer had left by then.
    pub(crate) fn owed_by(&self, at: Instant) -> usize {
        self.owed.iter().take_while(|it| it.at <= at).count()
    }

    /// Takes so many `answers`, and says when the newest probe left that has now had one. The
    /// answers to probes that went ahead of `acknowledged` bytes can't be still to come.
    pub(crate) fn handle_answers(&mut self, answers: usize, acknowledged: u64) -> Option<Instant> {
        let passed = self.owed.iter().take_while(|it| it.sent < acknowledged).count();
        self.owed.drain(..answers.clamp(passed, self.owed.len())).next_back().map(|it| it.at)
    }

    /// Gives up the probes that went ahead of `acknowledged` bytes.
    pub(crate) fn forget_passed(&mut self, acknowledged: u64) {
        self.owed.retain(|it| it.sent >= acknowledged);
    }

    /// Gives up the rest, once they have been waited out.
    pub(crate) fn forget_lost(&mut self, now: Instant) {
        if self.lost_at.is_some_and(|at| now >= at) {
            self.owed.clear();
        }
    }
}
