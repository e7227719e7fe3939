//! Time as the caller reports it. The engine reads no clock.

use std::ops::{Add, Sub};
use std::time::Duration;

use qgate_chain::WallTime;
use serde::{Deserialize, Serialize};

/// Nanoseconds on one machine's `CLOCK_MONOTONIC_RAW`, which nothing slews or steps.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Instant(pub u64);

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Decides deadlines.
    pub instant: Instant,
    /// Labels records.
    pub wall: WallTime,
}

impl Instant {
    /// Later than any real time.
    pub const NEVER: Self = Self(u64::MAX);

    /// The time since `earlier`, or zero if that is later.
    #[inline]
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Now {
    /// What both clocks read at an `earlier` moment.
    pub fn back_at(self, earlier: Instant) -> Self {
        let age = self.instant.since(earlier);
        Self { instant: self.instant - age, wall: WallTime(self.wall.0 - age.as_micros() as i64) }
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    #[inline]
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(nanos(span)))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    #[inline]
    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(nanos(span)))
    }
}

/// The most by which two nodes' clocks may disagree over `span`: 1%, a hundred times a cheap crystal's error.
#[inline]
pub fn drift(span: Duration) -> Duration {
    Duration::from_nanos(nanos(span).div_ceil(100))
}

/// Whole microseconds, rounded up.
#[inline]
pub fn micros(span: Duration) -> u32 {
    u32::try_from(nanos(span).div_ceil(1000)).unwrap_or(u32::MAX)
}

/// Whole milliseconds, rounded up.
#[inline]
pub fn millis_up(span: Duration) -> u32 {
    u32::try_from(nanos(span).div_ceil(1_000_000)).unwrap_or(u32::MAX)
}

/// Saturates, without the 128 bits that [`Duration::as_nanos`] takes.
#[inline]
pub(crate) fn nanos(span: Duration) -> u64 {
    const SECOND: u64 = 1_000_000_000;
    match span.as_secs() {
        seconds if seconds < u64::MAX / SECOND => seconds * SECOND + u64::from(span.subsec_nanos()),
        _ => u64::MAX,
    }
}
