//! Decides how many sending threads the load calls for.

use std::time::Duration;

/// A thread is added when the threads so far are fuller than this, in cores each.
const LOAD_MAX: f64 = 0.8;
/// One is sent away when the others would be no fuller than this.
const LOAD_MIN: f64 = 0.7;
/// A flood or a failover must find its threads before it has built a backlog.
const SHORT_MEMORY: Duration = Duration::from_millis(4);
/// They go by the load over about this long, so that a stall changes nothing.
const LONG_MEMORY: Duration = Duration::from_millis(200);

/// Follows the CPU time that the event loop and its sending threads use. Time spent waiting for a
/// core doesn't count, since more threads would only wait too.
#[derive(Debug, Default)]
pub struct Headcount {
    cpu_time: Duration,
    /// Moving averages, in cores.
    short_load: f64,
    long_load: f64,
    threads: usize,
}

impl Headcount {
    /// How often to call [`Self::update`].
    pub const INTERVAL: Duration = SHORT_MEMORY.checked_div(2).unwrap();

    /// Takes [`Senders::cpu_time`](crate::Senders::cpu_time), `elapsed` after the last reading, and
    /// says how many sending threads to use.
    pub fn update(&mut self, elapsed: Duration, cpu_time: Duration) -> usize {
        let used = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let follow = |average: &mut f64, memory| {
            let weight = elapsed.div_duration_f64(memory).min(1.0);
            *average += weight * (used.div_duration_f64(elapsed) - *average);
        };
        follow(&mut self.short_load, SHORT_MEMORY);
        follow(&mut self.long_load, LONG_MEMORY);
        if self.short_load > LOAD_MAX * (self.threads + 1) as f64 {
            self.long_load = self.short_load;
        }
        let needed = |load_each: f64| (self.long_load / load_each) as usize;
        self.threads = self.threads.clamp(needed(LOAD_MAX), needed(LOAD_MIN));
        self.threads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_follow_a_flood_at_once_and_outlast_a_stall() {
        let (mut headcount, mut cpu_time) = (Headcount::default(), Duration::ZERO);
        let steps = [(200, 0.3), (2, 1.0), (4, 1.0), (20, 0.0), (200, 1.7), (200, 1.5), (200, 0.5)];
        let threads = steps.map(|(ms, load)| {
            cpu_time += Duration::from_millis(ms).mul_f64(load);
            headcount.update(Duration::from_millis(ms), cpu_time)
        });
        assert_eq!(threads, [0, 0, 1, 1, 2, 2, 0]);
    }
}
