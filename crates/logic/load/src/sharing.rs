//! When a node's loops share one thread.
//!
//! At a light load most of a turn's cost is the waking, and the cold caches that follow a sleep.
//! Loops on one thread pay that once between them. They part as soon as the thread runs short of time.

use std::time::Duration;

use qgate_types::Instant;

/// A loop's use of its own thread is judged over this long.
const SPAN: Duration = Duration::from_millis(250);
/// A shared thread may spend so many fifths of its time in turns,
const FIFTHS_MAX: u32 = 4;
/// and this much more. Turns that follow each other at once use that up in 5 ms.
const EXCESS_MAX: Duration = Duration::from_millis(1);

/// The time that a loop spends in turns while it has a thread to itself.
#[derive(Debug)]
pub struct OwnThread {
    loops: u32,
    since: Instant,
    busy: Duration,
    is_light: bool,
}

impl OwnThread {
    /// For one of a node's so many `loops`.
    pub fn new(now: Instant, loops: u8) -> Self {
        Self { loops: loops.into(), since: now, busy: Duration::ZERO, is_light: false }
    }

    /// Takes a turn that has just ended, and says whether one thread could run all loops if each were as busy.
    pub fn handle_turn(&mut self, now: Instant, took: Duration) -> bool {
        self.busy += took;
        let (passed, all) = (now.since(self.since), self.busy * self.loops);
        if passed >= SPAN {
            (self.since, self.busy, self.is_light) = (now, Duration::ZERO, all < passed);
        }
        self.is_light
    }
}

/// The time that several loops spend in turns on one thread.
#[derive(Debug)]
pub struct SharedThread {
    at: Instant,
    excess: Duration,
}

impl SharedThread {
    /// For loops that have just come together.
    pub fn new(now: Instant) -> Self {
        Self { at: now, excess: Duration::ZERO }
    }

    /// Takes a turn that has just ended, and says whether the thread still has time to spare.
    pub fn handle_turn(&mut self, now: Instant, took: Duration) -> bool {
        let slept = now.since(std::mem::replace(&mut self.at, now)).saturating_sub(took);
        let left = self.excess.saturating_sub(slept * FIFTHS_MAX / 5);
        self.excess = left + took * (5 - FIFTHS_MAX) / 5;
        self.excess <= EXCESS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Instant = Instant(1_000_000_000);
    const US: Duration = Duration::from_micros(1);

    /// The ends and lengths of a second's turns, one in every 100 µs.
    fn turns(percent: u32) -> impl Iterator<Item = (Instant, Duration)> {
        (1..=10_000).map(move |turn| (START + 100 * turn * US, percent * US))
    }

    #[test]
    fn loops_come_together_only_if_one_thread_could_run_them_all() {
        let light_after = |(loops, percent)| {
            let mut thread = OwnThread::new(START, loops);
            let first = turns(percent).find(|&(now, took)| thread.handle_turn(now, took));
            first.map(|(now, _)| now.since(START).as_millis())
        };
        let all = [(2, 45), (2, 55), (4, 20), (4, 30)].map(light_after);
        assert_eq!(all, [Some(250), None, Some(250), None]);
    }

    #[test]
    fn they_part_the_sooner_the_fuller_their_thread_is() {
        let full_after = |percent| {
            let mut thread = SharedThread::new(START);
            let first = turns(percent).find(|&(now, took)| !thread.handle_turn(now, took));
            first.map(|(now, _)| now.since(START).as_millis())
        };
        assert_eq!([75, 90, 100].map(full_after), [None, Some(10), Some(5)]);
    }

    #[test]
    fn a_long_sleep_earns_no_long_turn() {
        let mut thread = SharedThread::new(START);
        assert!(!thread.handle_turn(START + Duration::from_secs(1), 6000 * US));
    }
}
