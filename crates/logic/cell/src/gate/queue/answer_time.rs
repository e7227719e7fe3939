//! How long a controller takes to answer, as far as this node has seen.

use std::time::Duration;

use qgate_consensus::PATIENCE;

/// A controller that answers sooner isn't worth making a poll wait for company.
const SLOW: Duration = Duration::from_millis(4);

/// A moving average.
#[derive(Default)]
pub(super) struct AnswerTime(Option<Duration>);

impl AnswerTime {
    pub(super) fn record(&mut self, took: Duration) {
        let took = took.min(PATIENCE);
        self.0 = Some(self.0.map_or(took, |mean| (mean * 7 + took) / 8));
    }

    /// How long an answer takes, if the controller is slow.
    pub(super) fn if_slow(&self) -> Option<Duration> {
        self.0.filter(|&mean| mean >= SLOW)
    }
}
