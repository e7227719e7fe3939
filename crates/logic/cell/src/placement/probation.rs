//! How long a node must stay sound before it's given work by choice.
//!
//! A node that has just started can't know that it keeps failing, so its peers keep the count.

use std::time::Duration;

use qgate_consensus::{Instant, PATIENCE};

use super::Trust;

/// The probations after one failure. Each further one doubles them.
const TERMS: [(Trust, Duration); 2] = [(Trust::Addresses, ADDRESS_TERM), (Trust::Lead, PATIENCE)];
const ADDRESS_TERM: Duration = Duration::from_secs(5);
/// No probation is longer, and each such time without a failure forgives one.
const TERM_MAX: Duration = Duration::from_secs(600);
/// With these, every probation is the longest.
const FAILURES_MAX: u32 = 13;

#[derive(Clone, Copy, Default)]
pub(crate) struct Probation {
    sound_since: Option<Instant>,
    failures: u32,
    /// A node that is sound by then has started with this one, unless it has been sound before.
    start_ends_at: Instant,
}

/// How a node is doing.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Conduct {
    Sound,
    /// It's stopping by plan, starting, or unfit in a way that takes no work from it.
    Unready,
    /// Any work that it had has been taken from it.
    Failed,
}

impl Probation {
    /// As a node keeps it that starts `now`.
    pub(crate) fn new(now: Instant) -> Self {
        Self { start_ends_at: now + ADDRESS_TERM, ..Self::default() }
    }

    pub(crate) fn observe(&mut self, now: Instant, conduct: Conduct) {
        if conduct == Conduct::Sound {
            self.sound_since.get_or_insert(now);
            return;
        }
        // A fault that comes and goes before the node has been given anything is one fault.
        let is_new = conduct == Conduct::Failed && self.trust(now) > Trust::Nothing;
        if let Some(since) = self.sound_since.take() {
            self.start_ends_at = Instant::default();
            let forgiven = now.since(since).div_duration_f32(TERM_MAX) as u32;
            self.failures =
                FAILURES_MAX.min(self.failures.saturating_sub(forgiven) + u32::from(is_new));
        }
    }

    pub(crate) fn forgive(&mut self) {
        self.failures = 0;
    }

    pub(crate) fn trust(&self, now: Instant) -> Trust {
        let Some(since) = self.sound_since else { return Trust::Nothing };
        let factor = 1 << self.failures.saturating_sub(1);
        let is_served =
            |&(_, term): &(_, Duration)| now.since(since) >= TERM_MAX.min(term * factor);
        TERMS.into_iter().find(is_served).map_or(Trust::Nothing, |(trust, _)| trust)
    }

    /// The same for a cell's home, which needs only the shortest if it has started with this node,
    /// or if it has not failed and `is_missed` by a node that is full.
    pub(crate) fn trust_at_home(&self, now: Instant, is_missed: bool) -> Trust {
        let has_started_along = self.sound_since.is_some_and(|it| it < self.start_ends_at);
        match self.trust(now) {
            Trust::Lead if has_started_along || is_missed && self.failures == 0 => Trust::Addresses,
            trust => trust,
        }
    }
}
