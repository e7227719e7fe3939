//! How long a controller takes for each request, as far as this node has seen.

use std::time::Duration;

use crate::time::Instant;
use crate::timing::PATIENCE;

#[derive(Default)]
pub(super) struct ServiceTime {
    in_flight: u32,
    /// Since when the controller has been working on the next result.
    busy_since: Instant,
    /// A moving average. With several requests in flight, it's the time between results.
    per_request: Duration,
}

impl ServiceTime {
    pub(super) fn sent(&mut self, now: Instant) {
        if self.in_flight == 0 {
            self.busy_since = now;
        }
        self.in_flight += 1;
    }

    pub(super) fn finished(&mut self, now: Instant) {
        self.in_flight = self.in_flight.saturating_sub(1);
        // A request that took longer was a failure, and says little about the next.
        let sample = now.since(std::mem::replace(&mut self.busy_since, now)).min(PATIENCE / 5);
        self.per_request = (self.per_request * 7 + sample) / 8;
    }

    /// A generous estimate of the time for this many requests.
    pub(super) fn time_for(&self, requests: u32) -> Duration {
        self.per_request * requests * 3 / 2
    }
}
