//! Decides how many sending threads the load calls for.

use std::time::Duration;

/// A thread is added when the threads so far are fuller than this, in cores each.
const LOAD_MAX: f64 = 0.8;
/// One is sent away when the others would be no fuller than this.
const LOAD_MIN: f64 = 0.6;
/// The load is averaged over about this long. A flood must find its threads within a deadline.
const MEMORY: Duration = Duration::from_millis(20);

/// Follows the CPU time that the event loop and its sending threads use. Time spent waiting for a
/// core doesn't count, since more threads would only wait too.
#[derive(Debug, Default)]
pub struct Headcount {
    cpu_time: Duration,
    /// In cores.
    load: f64,
    threads: usize,
}

impl Headcount {
    /// Takes [`Senders::cpu_time`](crate::Senders::cpu_time), `elapsed` after the last reading, and
    /// says how many sending threads to use.
    pub fn update(&mut self, elapsed: Duration, cpu_time: Duration) -> usize {
        let used = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let weight = elapsed.div_duration_f64(MEMORY).min(1.0);
        self.load += weight * (used.div_duration_f64(elapsed) - self.load);
        let needed = |load_each: f64| (self.load / load_each) as usize;
        self.threads = self.threads.clamp(needed(LOAD_MAX), needed(LOAD_MIN));
        self.threads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_follow_a_flood_and_neither_a_spike_nor_a_wobble() {
        let (mut headcount, mut cpu_time) = (Headcount::default(), Duration::ZERO);
        let steps = [(20, 0.3), (5, 1.0), (20, 1.0), (20, 0.7), (20, 1.7), (20, 1.3), (20, 0.5)];
        let threads = steps.map(|(ms, load)| {
            cpu_time += Duration::from_millis(ms).mul_f64(load);
            headcount.update(Duration::from_millis(ms), cpu_time)
        });
        assert_eq!(threads, [0, 0, 1, 1, 2, 2, 0]);
    }
}
