//! How much of its time a loop loses, and to what.
//!
//! A turn that begins much later than it was meant to is a *stall*. The kernel's account of the thread
//! says whether it spent that time running, waiting for a core, or neither.

use std::time::Duration;

use qgate_types::Instant;

use crate::CoreUse;

/// A shorter delay than this fraction of the deadline is no stall.
const STALLS_PER_DEADLINE: u32 = 5;
/// How often the thread's account is read while there is no stall.
const READING_GAP: Duration = Duration::from_millis(250);

/// What a loop knows of a turn that has ended.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lap {
    /// When it began, plus its rest, which is far shorter than a stall.
    pub at: Instant,
    /// The longest that it meant to sleep first.
    pub wait_max: Duration,
    /// Whether requests have long been waiting to be read.
    pub is_pressed: bool,
    /// How the node's cores are being used.
    pub cores: CoreUse,
}

/// The kernel's account of a thread.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    /// On a core.
    pub ran: Duration,
    /// Ready, and kept off the cores.
    pub waited: Duration,
}

/// The time in which a loop couldn't serve requests promptly.
#[derive(Clone, Debug, Default)]
pub struct LostTime {
    /// Its process or its whole machine stood still.
    pub paused: Duration,
    /// Other work or a quota kept it off its cores.
    pub starved: Duration,
    /// It had more work than its cores could do.
    pub full: Duration,
    stall_min: Duration,
    lap_at: Option<Instant>,
    reading: (Instant, ThreadTimes),
    /// The shares of its time in which it ran and waited, between the last two readings without a stall.
    usual: [f32; 2],
}

impl LostTime {
    /// None yet, in a plant with this deadline.
    pub fn new(deadline: Duration) -> Self {
        Self { stall_min: deadline / STALLS_PER_DEADLINE, ..Self::default() }
    }

    /// Notes that the loop goes on in a thread whose account now stands at `times`.
    pub fn handle_thread(&mut self, now: Instant, times: ThreadTimes) {
        self.reading = (now, times);
    }

    /// Takes a turn, and returns the length of the stall in it, or zero. It seldom has to `read`.
    pub fn handle_lap(&mut self, lap: Lap, read: impl FnOnce() -> ThreadTimes) -> Duration {
        let passed = lap.at.since(self.lap_at.replace(lap.at).unwrap_or(lap.at));
        let late = passed.saturating_sub(lap.wait_max);
        if late >= self.stall_min {
            let (span, times) = self.read(lap.at, read());
            let [has_run, has_waited] = [0, 1].map(|it| {
                times[it] >= span.saturating_sub(late).mul_f32(self.usual[it]) + late / 2
            });
            *match (has_waited, has_run) {
                (true, _) if !lap.cores.is_all_own() => &mut self.starved,
                (false, false) => &mut self.paused,
                _ => &mut self.full,
            } += late;
            return late;
        }
        if lap.is_pressed {
            *if lap.cores.is_crowded() { &mut self.starved } else { &mut self.full } += passed;
        }
        if lap.at >= self.reading.0 + READING_GAP {
            let (span, times) = self.read(lap.at, read());
            self.usual = times.map(|time| time.div_duration_f32(span));
        }
        Duration::ZERO
    }

    /// The time since the last reading, and how much of it the thread ran and waited.
    fn read(&mut self, now: Instant, times: ThreadTimes) -> (Duration, [Duration; 2]) {
        let (then, before) = std::mem::replace(&mut self.reading, (now, times));
        let spent =
            [times.ran.saturating_sub(before.ran), times.waited.saturating_sub(before.waited)];
        (now.since(then), spent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const ROOMY: CoreUse = CoreUse { others: 0.0, idle: 0.5 };

    /// The milliseconds paused, starved and full after one turn that `took` so long, and of which the
    /// thread `ran` and `waited` so much. Before that it ran and waited for a fifth of its time each.
    fn lost([took, ran, waited]: [u32; 3], is_pressed: bool, cores: CoreUse) -> [u128; 3] {
        let (mut lost, mut lap) =
            (LostTime::new(50 * MS), Lap { wait_max: 5 * MS, ..Lap::default() });
        let mut times = ThreadTimes::default();
        for _ in 0..145 {
            (lap.at, times.ran, times.waited) =
                (lap.at + 5 * MS, times.ran + MS, times.waited + MS);
            lost.handle_lap(lap, || times);
        }
        let times = ThreadTimes { ran: times.ran + ran * MS, waited: times.waited + waited * MS };
        lost.handle_lap(Lap { at: lap.at + took * MS, is_pressed, cores, ..lap }, || times);
        [lost.paused, lost.starved, lost.full].map(|it| it.as_millis())
    }

    #[test]
    fn a_stall_goes_to_where_the_thread_spent_it() {
        assert_eq!(lost([14, 0, 9], false, ROOMY), [0, 0, 0]);
        assert_eq!(lost([45, 1, 1], false, ROOMY), [40, 0, 0]);
        assert_eq!(lost([45, 1, 39], false, ROOMY), [0, 40, 0]);
        assert_eq!(lost([45, 39, 1], false, ROOMY), [0, 0, 40]);
    }

    #[test]
    fn a_wait_for_the_nodes_own_threads_is_nobody_elses_fault() {
        assert_eq!(lost([45, 1, 39], true, CoreUse { others: 0.02, idle: 0.0 }), [0, 0, 40]);
    }

    #[test]
    fn a_loop_that_is_behind_is_full_unless_other_work_has_its_cores() {
        assert_eq!(lost([3, 3, 0], true, ROOMY), [0, 0, 3]);
        assert_eq!(lost([3, 1, 2], true, CoreUse { others: 0.6, idle: 0.0 }), [0, 3, 0]);
        assert_eq!(lost([3, 3, 0], true, CoreUse { others: 0.6, idle: 5.0 }), [0, 0, 3]);
    }
}
