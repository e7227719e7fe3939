//! How long a controller takes for each request, as far as this node has seen.

use std::time::Duration;

use crate::time::Instant;
use crate::timing::PATIENCE;

/// A controller that answers sooner isn't worth making a poll wait for company.
const SLOW: Duration = PATIENCE.checked_div(64).expect("it isn't zero");

#[derive(Default)]
pub(super) struct ServiceTime {
    in_flight: u32,
    /// Since when the controller has been working on the next result.
    busy_since: Instant,
    /// A moving average. With several requests in flight, it's the time between results.
    per_request: Duration,
    /// A moving average of the time from a request to its answer.
    answer_time: Option<Duration>,
}

impl ServiceTime {
    pub(super) fn sent(&mut self, now: Instant) {
        if self.in_flight == 0 {
            self.busy_since = now;
        }
        self.in_flight += 1;
    }

    /// Notes the end of a request, with the time of its sending if it was answered.
    pub(super) fn finished(&mut self, now: Instant, sent_at: Option<Instant>) {
        if let Some(took) = sent_at.map(|sent_at| now.since(sent_at).min(PATIENCE)) {
            self.answer_time = Some(self.answer_time.map_or(took, |mean| (mean * 7 + took) / 8));
        }
        self.in_flight = self.in_flight.saturating_sub(1);
        // A request that took longer was a failure, and says little about the next.
        let sample = now.since(std::mem::replace(&mut self.busy_since, now)).min(PATIENCE / 5);
        self.per_request = (self.per_request * 7 + sample) / 8;
    }

    /// A generous estimate of the time for this many requests.
    pub(super) fn time_for(&self, requests: u32) -> Duration {
        self.per_request * requests * 3 / 2
    }

    /// The same for requests that each wait for the answer to the one before.
    pub(super) fn time_in_turn(&self, requests: u32) -> Duration {
        self.answer_time.unwrap_or_default() * requests * 3 / 2
    }

    /// How long an answer takes, if the controller is slow.
    pub(super) fn if_slow(&self) -> Option<Duration> {
        self.answer_time.filter(|&answer_time| answer_time >= SLOW)
    }
}
