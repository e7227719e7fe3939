//! Refuses requests where that is cheapest: before they are read, or as they are.
//!
//! Each turn takes in only so many requests, so a node that falls behind does so in its stations'
//! sockets. The time that a connection waits to be read is then the age of the node's backlog. A
//! burst or a pause leaves a backlog too, but one that drains, so nothing is refused until it has
//! stood for a deadline, and then only on connections that keep waiting.
//!
//! Those lose their polls first. If that isn't enough, some of them are set aside unread, and
//! emptied in one go later. Reading every connection often enough to keep its writes fresh would
//! itself take all the time there is.

use std::time::Duration;

use qgate_cell::Instant;

/// A connection is late once it has waited this fraction of the deadline, which an idle node's
/// sleep never comes to.
const LATE_DIVISOR: u32 = 8;
/// After this fraction, its writes would not get through a busy cell in time.
const HOPELESS_DIVISOR: u32 = 3;
/// A connection stays under suspicion for this many deadlines after it was last late.
const MEMORY_DEADLINES: u32 = 4;

/// What to take from a connection whose turn has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Everything,
    OnlyWrites,
    /// Read it, and refuse all that it holds.
    Nothing,
    /// Set it aside unread.
    Later,
}

/// What the node's last turn left unread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Unread {
    #[default]
    Nothing,
    Something,
    /// So has every turn for a deadline.
    StandingBacklog,
}

/// Since when a condition has held each time that it was looked at.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Streak(Option<Instant>);

/// One connection's part in an overload.
#[derive(Debug, Default)]
pub(super) struct Shedding {
    late: Streak,
    until: Instant,
    /// Until when its next input may have been waiting in the station.
    stale_until: Instant,
}

impl Streak {
    pub(super) fn holds(self) -> bool {
        self.0.is_some()
    }

    /// Notes whether the condition holds, as it has `since`, and says for how long it has in all.
    pub(super) fn update(&mut self, since: Instant, now: Instant, holds: bool) -> Duration {
        self.0 = self.0.or(Some(since)).filter(|_| holds);
        self.0.map_or(Duration::ZERO, |since| now.since(since))
    }
}

impl Shedding {
    /// Judges a connection that has `waited` to be read.
    pub(super) fn judge(
        &mut self,
        now: Instant,
        waited: Duration,
        deadline: Duration,
        unread: Unread,
    ) -> Admission {
        let is_late = waited > deadline / LATE_DIVISOR;
        let has_been_late = self.late.update(now - waited, now, is_late) >= deadline;
        let is_hopeless = waited > deadline / HOPELESS_DIVISOR;
        // Its station may have held requests back for want of an acknowledgement. Emptying the
        // connection set those free, and they look fresh.
        if now < std::mem::take(&mut self.stale_until) && !is_hopeless {
            return Admission::Nothing;
        }
        let begins = unread == Unread::StandingBacklog && has_been_late;
        if unread == Unread::Nothing || now >= self.until && !begins {
            return Admission::Everything;
        }
        if is_late {
            self.prolong(now, deadline);
        }
        if is_hopeless { Admission::Later } else { Admission::OnlyWrites }
    }

    /// Notes that the connection has been emptied after it was set aside.
    pub(super) fn handle_emptied(&mut self, now: Instant, deadline: Duration) {
        self.stale_until = now + deadline;
        self.prolong(now, deadline);
    }

    fn prolong(&mut self, now: Instant, deadline: Duration) {
        self.until = now + deadline * MEMORY_DEADLINES;
    }
}

#[cfg(test)]
mod tests {
    use super::Admission::{Everything, Later, Nothing, OnlyWrites};
    use super::*;

    fn judge(shedding: &mut Shedding, at_ms: u64, waited_ms: u64, unread: Unread) -> Admission {
        let ms = Duration::from_millis;
        shedding.judge(Instant(0) + ms(at_ms), ms(waited_ms), ms(50), unread)
    }

    #[test]
    fn a_backlog_that_drains_costs_nothing_however_old() {
        assert_eq!(judge(&mut Shedding::default(), 1000, 300, Unread::Something), Everything);
    }

    #[test]
    fn a_stall_during_anothers_flood_costs_a_prompt_connection_nothing() {
        let mut shedding = Shedding::default();
        for at_ms in (1000..2000).step_by(40) {
            assert_eq!(judge(&mut shedding, at_ms, 30, Unread::StandingBacklog), Everything);
            assert_eq!(judge(&mut shedding, at_ms + 5, 1, Unread::StandingBacklog), Everything);
        }
    }

    #[test]
    fn no_refusal_outlasts_the_overload() {
        for unread in [Unread::Nothing, Unread::Something, Unread::StandingBacklog] {
            let mut shedding = Shedding::default();
            shedding.handle_emptied(Instant(1_000_000_000), Duration::from_millis(50));
            assert_eq!(judge(&mut shedding, 1200, 1, unread), Everything);
        }
    }

    #[test]
    fn a_standing_backlog_costs_polls_first_and_ends_once_nothing_waits() {
        let mut shedding = Shedding::default();
        assert_eq!(judge(&mut shedding, 1000, 7, Unread::StandingBacklog), Everything);
        assert_eq!(judge(&mut shedding, 1050, 7, Unread::StandingBacklog), OnlyWrites);
        assert_eq!(judge(&mut shedding, 1060, 20, Unread::Something), Later);
        shedding.handle_emptied(Instant(1_060_000_000), Duration::from_millis(50));
        assert_eq!(judge(&mut shedding, 1061, 1, Unread::Nothing), Nothing);
        assert_eq!(judge(&mut shedding, 1070, 20, Unread::Nothing), Everything);
        assert_eq!(judge(&mut shedding, 1080, 1, Unread::Something), OnlyWrites);
        assert_eq!(judge(&mut shedding, 1300, 1, Unread::Something), Everything);
    }
}
