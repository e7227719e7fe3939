//! The limits of what a line does of its own accord.
//!
//! A probe, a trial or a further connection changes no station's answer, feeds no watchdog and never
//! exceeds `max_connections`.
//!
//! | limit | what asks first |
//! | --- | --- |
//! | [`Step::is_hushed`] | `Channel::room`, before any request is put on any connection |
//! | [`Connections::free_slots`] | `pollers` and `onlookers`, before either adds a connection |
//! | [`Readers::holds_first`](super::readers::Readers::holds_first) | The review, before a station's request can meet a trial's |

use qgate_types::Instant;

use super::Connections;
use super::step::Step;

impl Step<'_> {
    /// Whether the device must hear nothing, since its watchdog may be waiting for silence. Only a
    /// request that its queue has let in comes before that.
    pub(crate) fn is_hushed(&self) -> bool {
        !self.queue().has_requests()
            && (self.profile.probe.is_put_off || self.hushed_until() != Instant::NEVER)
    }

    /// When the silence for `watchdog_ms` ends, if there is one.
    pub(crate) fn hushed_until(&self) -> Instant {
        let watchdog = self.device.watchdog.as_ref();
        watchdog.and_then(|it| it.silent_until(self.now)).unwrap_or(Instant::NEVER)
    }

    /// Notes a request or a reply, from which such a silence counts.
    pub(crate) fn note_traffic(&mut self, at: Instant) {
        self.device.watchdog.iter_mut().for_each(|it| it.note_traffic(at));
    }
}

impl Connections {
    /// How many more connections `max_connections` allows. The one for writes always counts, and any
    /// other from its dial to its close.
    pub(super) fn free_slots(&self, step: &Step<'_>) -> usize {
        let taken = 1 + self.polls.slots() + usize::from(self.onlookers.has_slot());
        step.settings().max_connections.unwrap_or(1).saturating_sub(taken)
    }
}
