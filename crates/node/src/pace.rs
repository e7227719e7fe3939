//! Lets a busy event loop gather its work into fewer, fuller turns.
//!
//! Going to sleep and being woken costs more than serving a request. A loop that wakes for every
//! socket therefore fills its core whatever the load, and sends its peers many small packets. So
//! once work overlaps, the loop turns on a tick instead. A lone request is never held back.

use std::time::Duration;

use qgate_cell::Instant;

/// The least time from one turn to the next, while the loop is paced.
const TICK: Duration = Duration::from_micros(200);
/// A turn that finds this many sockets ready has the next few paced.
const CROWDED_SOCKETS: usize = 3;
const PACED_TURNS: u32 = 8;
/// A device that takes one request at a time gets none while the loop sleeps. If this many answers
/// in a row come within a few ticks of each other, the tick is what limits it, and is suspended.
const STREAK_MAX: u32 = 16;
const SUSPENSION: Duration = Duration::from_millis(10);

static QT: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| std::env::var("QTICK").map_or(TICK, |v| Duration::from_micros(v.parse().unwrap())));
static QC: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("QC").map_or(CROWDED_SOCKETS, |v| v.parse().unwrap()));
/// Decides when a loop's next turn may start.
#[derive(Debug, Default)]
pub(crate) struct Pace {
    turned_at: Instant,
    paced_turns: u32,
    suspended_until: Instant,
}

/// One device's run of answers that came close together.
#[derive(Debug, Default)]
pub(crate) struct Streak {
    answered_at: Instant,
    len: u32,
}

impl Pace {
    /// When the next turn is, if the loop is to sleep through whatever happens before.
    pub(crate) fn next_tick(&self) -> Option<Instant> {
        let is_paced = self.is_busy() && self.turned_at >= self.suspended_until;
        is_paced.then(|| self.turned_at + *QT)
    }

    /// Whether work has overlapped in the last few turns.
    pub(crate) fn is_busy(&self) -> bool {
        self.paced_turns > 0
    }

    /// Notes the start of a turn, and how many stations' and controllers' sockets were ready.
    pub(crate) fn handle_turn(&mut self, now: Instant, sockets: usize) {
        self.turned_at = now;
        self.paced_turns = match sockets {
            n if n >= *QC => PACED_TURNS,
            _ => self.paced_turns.saturating_sub(1),
        };
    }

    /// Notes an answer from a device that takes one request at a time.
    pub(crate) fn handle_answer(&mut self, streak: &mut Streak) {
        let now = self.turned_at;
        let is_close = now.since(streak.answered_at) <= 3 * *QT;
        *streak = Streak {
            answered_at: now,
            len: if is_close { streak.len.saturating_add(1) } else { 0 },
        };
        if streak.len >= STREAK_MAX {
            self.suspended_until = now + SUSPENSION;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tick(number: u32) -> Instant {
        Instant(0) + Duration::from_secs(1) + number * TICK
    }

    #[test]
    fn only_overlapping_work_is_paced() {
        let mut pace = Pace::default();
        let mut is_paced_after = |sockets| {
            pace.handle_turn(tick(0), sockets);
            pace.next_tick() == Some(tick(1))
        };
        assert!(!is_paced_after(2));
        assert!(is_paced_after(3));
        assert_eq!((0..20).filter(|_| is_paced_after(1)).count(), 7);
    }

    #[test]
    fn a_device_that_waits_for_every_tick_suspends_it() {
        for (ticks_per_answer, stays_paced) in [(1, false), (2, false), (5, true)] {
            let (mut pace, mut streak) = (Pace::default(), Streak::default());
            for answer in 0..100 {
                pace.handle_turn(tick(answer * ticks_per_answer), 9);
                pace.handle_answer(&mut streak);
            }
            assert_eq!(pace.next_tick().is_some(), stays_paced);
        }
    }
}
