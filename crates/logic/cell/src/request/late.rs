//! When a reply is too late for a station that may not tell it from the next request's.
//!
//! Such a reply leaves within four fifths of its station's timeout or never, whoever took the time. The
//! rest is for the way there and back. That holds for refusals as much as for answers.

use std::time::Duration;

use qgate_consensus::{Instant, Timing};
use qgate_types::{DELAY_MAX, STATION_TIMEOUT};

use super::Request;

/// From when a request's reply is kept back.
#[derive(Clone, Copy)]
pub(crate) struct LateAt {
    pub(crate) at: Instant,
    /// The controller's own time doesn't count.
    is_excusable: bool,
}

impl LateAt {
    pub(crate) const NEVER: Self = Self { at: Instant::NEVER, is_excusable: false };

    pub(crate) fn of(request: &Request<'_>, timing: &Timing) -> Self {
        let Request { ticket, came_at, station_timeout, style, .. } = *request;
        match (ticket.number, ticket.transaction, station_timeout) {
            _ if style.has_ids() => Self::NEVER,
            // Only its next request will show whether it has ids. Most clients do, and a slow device
            // must serve them with no setting. So the gate limits only what it adds to a cable's delay.
            (0, 1.., None) => {
                Self { at: came_at + DELAY_MAX.max(timing.deadline), is_excusable: true }
            }
            // An RTU request has the id 0.
            _ => {
                let at = came_at + station_timeout.unwrap_or(STATION_TIMEOUT) * 4 / 5;
                Self { at, is_excusable: false }
            }
        }
    }

    /// Whether its station has yet to show that each request has an id of its own.
    pub(crate) fn is_set(self) -> bool {
        self.at != Instant::NEVER
    }

    /// How long the gate may hold up a request that came at `arrival`, if there is a limit.
    pub(crate) fn delay_max(self, arrival: Instant) -> Option<Duration> {
        self.is_set().then(|| self.at.since(arrival))
    }

    /// Puts it off by a span which is the controller's.
    pub(crate) fn excuse(&mut self, now: Instant, worked_us: u32) {
        if self.is_excusable {
            let later = self.at + Duration::from_micros(worked_us.into());
            self.at = self.at.max(later.min(now + DELAY_MAX));
        }
    }

    pub(crate) fn has_come(self, now: Instant) -> bool {
        self.at <= now
    }
}

impl Request<'_> {
    /// Whether its station could take a refusal that left now for the reply to a later request.
    pub fn is_too_late_to_refuse(&self, now: Instant, timing: &Timing) -> bool {
        LateAt::of(self, timing).has_come(now)
    }
}

#[cfg(test)]
mod tests {
    use qgate_chain::IdStyle::{Changing, Counting, Opening, Reused, Rtu};
    use qgate_types::Ticket;

    use super::*;

    #[test]
    fn only_a_request_with_an_id_of_its_own_may_get_a_late_reply() {
        let is_spared = |style| {
            let request = Request {
                ticket: Ticket { connection: 0, number: 2, transaction: 7, unit: 1, function: 3 },
                controller: Default::default(),
                station: ([10, 0, 0, 1], 1).into(),
                station_name: "",
                carrier: &qgate_types::Carrier::Tcp,
                denied: false,
                arrival: Default::default(),
                came_at: Instant(0),
                open_for: Default::default(),
                is_undated: false,
                station_timeout: None,
                early_ms: 0,
                style,
                epoch: None,
                pdu: &[3],
            };
            !LateAt::of(&request, &Timing::new(DELAY_MAX)).is_set()
        };
        assert_eq!([Changing, Counting].map(is_spared), [true; 2]);
        assert_eq!([Opening, Reused, Rtu].map(is_spared), [false; 3]);
    }
}
