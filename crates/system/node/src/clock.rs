//! The machine's two clocks.

use std::time::Duration;

use qgate_cell::{Instant, Now};
use qgate_chain::WallTime;
use rustix::time::{ClockId, clock_gettime};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

/// Reads both clocks. The monotonic one is read first, so a pause between the two readings can
/// only make a wall-clock time look earlier when it's converted.
pub(crate) fn now() -> Now {
    with_wall_time(instant())
}

/// Like [`now`], but on `CLOCK_MONOTONIC`, which is slewed along with the wall clock. Only a step
/// moves those two apart.
pub(crate) fn slewed_now() -> Now {
    with_wall_time(slewed_instant())
}

pub(crate) fn slewed_instant() -> Instant {
    qgate_tally::Step::ClockRead.count();
    let now = clock_gettime(ClockId::Monotonic);
    Instant(now.tv_sec as u64 * NANOS_PER_SECOND + now.tv_nsec as u64)
}

fn with_wall_time(instant: Instant) -> Now {
    qgate_tally::Step::ClockRead.count();
    let wall = clock_gettime(ClockId::Realtime);
    Now { instant, wall: wall_time(wall.tv_sec, wall.tv_nsec) }
}

/// Reads the clock that deadlines are set on, which nothing slews.
pub(crate) fn instant() -> Instant {
    Instant(qgate_fence::now_ns())
}

/// Converts the kernel's form of a wall-clock time.
pub(crate) fn wall_time(seconds: i64, nanos: i64) -> WallTime {
    WallTime(seconds * 1_000_000 + nanos / 1000)
}

/// How long this thread has run.
pub(crate) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it isn't negative")
}

/// Notices when the wall clock jumps, given readings of [`slewed_now`].
pub(crate) struct StepWatch {
    last: Now,
}

impl StepWatch {
    /// Smaller differences can come from a pause between the two readings.
    const STEP_MIN: Duration = Duration::from_millis(100);

    pub(crate) fn new(now: Now) -> Self {
        Self { last: now }
    }

    /// The step since the last call in microseconds, if there was one.
    pub(crate) fn step_us(&mut self, mut read_clocks: impl FnMut() -> Now) -> Option<i64> {
        // A pause between the two readings only ever adds to the offset, so the lesser is truer.
        let readings = [read_clocks(), read_clocks()];
        let now = readings.into_iter().min_by_key(|now| offset_us(*now))?;
        let step = offset_us(now) - offset_us(std::mem::replace(&mut self.last, now));
        (u128::from(step.unsigned_abs()) >= Self::STEP_MIN.as_micros()).then_some(step)
    }
}

fn offset_us(now: Now) -> i64 {
    now.wall.0 - (now.instant.0 / 1000) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(instant_ms: u64, wall_ms: i64) -> Now {
        Now { instant: Instant(instant_ms * 1_000_000), wall: WallTime(wall_ms * 1000) }
    }

    #[test]
    fn a_step_is_reported_once() {
        let mut watch = StepWatch::new(at(0, 5000));
        assert_eq!(watch.step_us(|| at(1000, 6000)), None);
        assert_eq!(watch.step_us(|| at(2000, 4000)), Some(-3_000_000));
        assert_eq!(watch.step_us(|| at(3000, 5000)), None);
    }

    #[test]
    fn a_pause_between_two_readings_is_no_step() {
        let mut watch = StepWatch::new(at(0, 5000));
        let mut readings = [at(1000, 6300), at(1300, 6300)].into_iter();
        assert_eq!(watch.step_us(|| readings.next().unwrap()), None);
    }
}
