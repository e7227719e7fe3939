//! Decides how many sending threads the load calls for.

use std::time::Duration;

/// The share of a core that one thread should fill at most. Queues grow quickly beyond it.
const LOAD_PER_THREAD: f64 = 0.6;
/// A flood must find its threads at once, but a lull mustn't send them away.
const PEAK_HALF_LIFE: Duration = Duration::from_millis(500);

/// Follows the CPU time that the event loop and its sending threads use. Time spent waiting for a
/// core doesn't count, since more threads would only wait too.
#[derive(Debug, Default)]
pub struct Headcount {
    cpu_time: Duration,
    /// The recent peak of the load, in cores.
    peak: f64,
}

impl Headcount {
    /// Takes [`Senders::cpu_time`](crate::Senders::cpu_time), `elapsed` after the last reading, and
    /// says how many sending threads to use.
    pub fn update(&mut self, elapsed: Duration, cpu_time: Duration) -> usize {
        let used = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let decay = 0.5f64.powf(elapsed.div_duration_f64(PEAK_HALF_LIFE));
        self.peak = used.div_duration_f64(elapsed).max(self.peak * decay);
        (self.peak / LOAD_PER_THREAD) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_come_at_once_and_go_slowly() {
        let (mut headcount, mut cpu_time) = (Headcount::default(), Duration::ZERO);
        let mut after = |ms: u64, load: f64| {
            cpu_time += Duration::from_millis(ms).mul_f64(load);
            headcount.update(Duration::from_millis(ms), cpu_time)
        };
        assert_eq!([after(10, 0.3), after(10, 1.0), after(10, 1.5)], [0, 1, 2]);
        assert_eq!([after(50, 0.1), after(2000, 0.1)], [2, 0]);
    }
}
