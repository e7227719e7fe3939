//! The clock that deadlines are set on, and how a deadline reads on the filter's clock.
//!
//! Deadlines count `CLOCK_MONOTONIC_RAW`, which no time daemon can bend. A filter can only read
//! `CLOCK_MONOTONIC`, whose rate such a daemon changes when it slews.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// `CLOCK_MONOTONIC_RAW` in nanoseconds.
pub fn now_ns() -> u64 {
    qgate_tally::Step::ClockRead.count();
    read_ns(ClockId::MonotonicRaw)
}

/// The most by which slewing can make the other clocks gain or lose over `span`.
///
/// The kernel lets a daemon change the tick's length by 10%, its phase-locked loop can add 12.5%,
/// and the frequency and `adjtime` add 0.05% each. A quarter covers all four at once.
pub fn slew_max(span: Duration) -> Duration {
    span / 4
}

/// A reading that the filter's clock will have reached by `deadline_ns`, however it is slewed.
pub(crate) fn on_filter_clock(deadline_ns: u64) -> u64 {
    // In this order, a pause between the readings only makes the result earlier.
    let filter_ns = filter_now_ns();
    convert(deadline_ns, filter_ns, now_ns())
}

/// A time no later than that at which the filter's clock read `filter_ns`.
pub(crate) fn from_filter_clock(filter_ns: u64) -> u64 {
    // In this order, a pause between the readings only makes the result earlier.
    let raw_ns = now_ns();
    // A clock that loses a quarter shows three quarters of the true span.
    raw_ns.saturating_sub(filter_now_ns().saturating_sub(filter_ns) * 4 / 3)
}

/// A reading of the filter's clock, and no more than what must then be added to get [`now_ns`].
pub(crate) fn filter_offset() -> (u64, u64) {
    let (raw_ns, filter_ns) = (read_ns(ClockId::MonotonicRaw), filter_now_ns());
    (filter_ns, raw_ns.wrapping_sub(filter_ns))
}

pub(crate) fn filter_now_ns() -> u64 {
    read_ns(ClockId::Monotonic)
}

fn convert(deadline_ns: u64, filter_ns: u64, raw_ns: u64) -> u64 {
    let left = Duration::from_nanos(deadline_ns.saturating_sub(raw_ns));
    filter_ns + (left - slew_max(left)).as_nanos() as u64
}

fn read_ns(clock: ClockId) -> u64 {
    let now = clock_gettime(clock);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: u64 = 1_000_000;

    #[test]
    fn no_slew_or_pause_lets_the_filter_pass_a_late_packet() {
        for rate_per_mille in [774, 900, 1000, 1100, 1226] {
            let filter_at = |raw_ns: u64| 7000 * MS + raw_ns * rate_per_mille / 1000;
            for pause_ns in [0, MS, 44 * MS, 300 * MS] {
                let converted = convert(45 * MS, filter_at(0), pause_ns);
                assert!(converted <= filter_at(45 * MS), "{rate_per_mille} {pause_ns}");
            }
        }
    }

    #[test]
    fn most_of_the_time_that_is_left_stays_usable() {
        assert_eq!(convert(140 * MS, 7000 * MS, 100 * MS), 7030 * MS);
    }
}
