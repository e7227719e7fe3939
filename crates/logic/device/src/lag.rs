//! How long a controller's writes have been taking, which decides when the lead can move without
//! costing one.

use std::time::Duration;

use qgate_types::{DELAY_MAX, Instant, Timing};

use crate::request::WriteResult;

const QUICK_ANSWERS_MIN: u8 = 16;

/// The times of one controller's latest writes.
#[derive(Default)]
pub struct Lag {
    /// When it was last given a write while it had none, or ended one.
    pub(crate) busy_since: Instant,
    /// How many writes in a row it has answered sooner than a successor would cut them off.
    quick_answers: u8,
    /// When its last write had arrived at the gate, and when that ended.
    last: (Instant, Instant),
    /// How long it took over the last write that it answered.
    write_time: Duration,
}

impl Lag {
    pub(crate) fn note_end(
        &mut self,
        now: Instant,
        timing: &Timing,
        arrival: Instant,
        result: WriteResult<'_>,
    ) {
        (self.busy_since, self.last) = (now, (arrival, now));
        self.quick_answers = match result {
            WriteResult::NotSent(_) => self.quick_answers,
            WriteResult::Answered { sent_at, .. } => {
                self.write_time = now.since(sent_at);
                let is_quick = self.write_time < timing.bearable_hold();
                if is_quick { self.quick_answers.saturating_add(1) } else { 0 }
            }
            WriteResult::Delivered { .. } | WriteResult::Unknown => 0,
        };
    }

    /// Whether it has shown itself to be quick.
    pub fn is_quick(&self) -> bool {
        self.quick_answers >= QUICK_ANSWERS_MIN && !self.was_long()
    }

    /// Whether its last write took so long that a station without ids might lose an answer by
    /// waiting for the like.
    pub fn was_long(&self) -> bool {
        self.took() >= DELAY_MAX / 2
    }

    /// When a write must leave to be answered by `end`, if the last took longer than is `bearable`.
    pub fn start_by(&self, end: Instant, bearable: Duration) -> Option<Instant> {
        (self.took() >= bearable).then(|| end - self.write_time * 5 / 4)
    }

    fn took(&self) -> Duration {
        self.last.1.since(self.last.0)
    }
}
