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
    booted: Time,
    reading_at_boot_ns: u64,
    rate_ppm: u64,
    wall_offset_us: i64,
}

impl Clock {
    /// A clock that has nothing in common with the machine's last one.
    pub(crate) fn boot(now: Time, wall_error: Duration, rng: &mut Rng) -> Self {
        let (slowest, fastest) = (MILLION - DRIFT_PPM_MAX, MILLION + DRIFT_PPM_MAX);
        let uptime_bits = rng.u32(30..56);
        let error_us = (nanos(wall_error) / 1000).cast_signed();
        Self {
            booted: now,
            reading_at_boot_ns: rng.u64(1 << 29..1 << uptime_bits),
            rate_ppm: [slowest, fastest, rng.u64(slowest..=fastest)][rng.usize(..3)],
            wall_offset_us: WALL_ORIGIN_US + rng.i64(-error_us..error_us),
        }
    }

    pub(crate) fn read(&self, now: Time) -> Now {
        let elapsed_ns = nanos(now - self.booted) * self.rate_ppm / MILLION;
        Now {
            instant: Instant(self.reading_at_boot_ns + elapsed_ns),
            wall: WallTime(self.wall_offset_us + (nanos(now) / 1000).cast_signed()),
        }
    }

    /// The first true time at which the clock shows `instant`.
    pub(crate) fn when(&self, instant: Instant) -> Time {
        match instant.0.saturating_sub(self.reading_at_boot_ns).checked_mul(MILLION) {
            Some(scaled) => self.booted + Duration::from_nanos(scaled.div_ceil(self.rate_ppm)),
            None => Time::MAX,
        }
    }

    pub(crate) fn step_wall(&mut self, seconds: i64) {
        self.wall_offset_us += seconds * 1_000_000;
    }
}

fn nanos(span: Duration) -> u64 {
    u64::try_from(span.as_nanos()).expect("runs are shorter than centuries")
}
