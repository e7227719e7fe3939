//! True time, and each machine's imperfect view of it.

use std::time::Duration;

use fastrand::Rng;
use qgate_cell::{Instant, Now};
use qgate_chain::WallTime;

/// True time since the run began. No node can read it.
pub type Time = Duration;

/// Shorthand for milliseconds.
pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Shorthand for microseconds.
pub const fn us(count: u64) -> Duration {
    Duration::from_micros(count)
}

/// A span from `least` to `most`, evenly spread.
pub(crate) fn between(rng: &mut Rng, least: Duration, most: Duration) -> Duration {
    Duration::from_nanos(rng.u64(nanos(least)..=nanos(most)))
}

/// Each clock runs up to 0.4% fast or slow.
const DRIFT_PPM_MAX: u64 = 4_000;
const MILLION: u64 = 1_000_000;
const WALL_ORIGIN_US: i64 = 1_800_000_000_000_000;

/// One machine's clocks, for as long as it stays booted.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// The true time from which the present rates hold.
    since: Time,
    /// What the clocks read then.
    reading: Now,
    /// The rate of the machine's oscillator.
    crystal_ppm: u64,
    rate_ppm: u64,
    wall_rate_ppm: u64,
}

impl Clock {
    /// A clock that has nothing in common with the machine's last one.
    pub(crate) fn boot(now: Time, wall_error: Duration, rng: &mut Rng) -> Self {
        let (slowest, fastest) = (MILLION - DRIFT_PPM_MAX, MILLION + DRIFT_PPM_MAX);
        let uptime_bits = rng.u32(30..56);
        let error_us = (nanos(wall_error) / 1000).cast_signed();
        let crystal_ppm = [slowest, fastest, rng.u64(slowest..=fastest)][rng.usize(..3)];
        let true_us = WALL_ORIGIN_US + (nanos(now) / 1000).cast_signed();
        let reading = Now {
            instant: Instant(rng.u64(1 << 29..1 << uptime_bits)),
            wall: WallTime(true_us + rng.i64(-error_us..error_us)),
        };
        Self { since: now, reading, crystal_ppm, rate_ppm: crystal_ppm, wall_rate_ppm: MILLION }
    }

    pub(crate) fn read(&self, now: Time) -> Now {
        let elapsed_ns = |rate_ppm| nanos(now - self.since) * rate_ppm / MILLION;
        let wall_us = (elapsed_ns(self.wall_rate_ppm) / 1000).cast_signed();
        Now {
            instant: Instant(self.reading.instant.0 + elapsed_ns(self.rate_ppm)),
            wall: WallTime(self.reading.wall.0 + wall_us),
        }
    }

    /// The first true time at which the clock shows `instant`.
    pub(crate) fn when(&self, instant: Instant) -> Time {
        match instant.0.saturating_sub(self.reading.instant.0).checked_mul(MILLION) {
            Some(scaled) => self.since + Duration::from_nanos(scaled.div_ceil(self.rate_ppm)),
            None => Time::MAX,
        }
    }

    pub(crate) fn step_wall(&mut self, seconds: i64) {
        self.reading.wall.0 += seconds * 1_000_000;
    }

    /// Makes the wall clock run fast or slow by `ppm`, and with it the monotonic one unless `raw`.
    pub(crate) fn slew(&mut self, now: Time, ppm: i64, raw: bool) {
        (self.reading, self.since) = (self.read(now), now);
        self.wall_rate_ppm = MILLION.saturating_add_signed(ppm);
        self.rate_ppm = self.crystal_ppm.saturating_add_signed(if raw { 0 } else { ppm });
    }
}

fn nanos(span: Duration) -> u64 {
    u64::try_from(span.as_nanos()).expect("runs are shorter than centuries")
}
