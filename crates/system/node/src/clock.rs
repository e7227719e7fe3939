//! The clock of deadlines, and the time of day.
//!
//! The time of day is the machine's *raw* clock, plus a correction while its peers [outvote](vote) it.

pub(crate) mod peers;
mod vote;

use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use qgate_cell::{Instant, Now};
use qgate_chain::WallTime;
use qgate_priority::Mutex;
use rustix::time::{ClockId, clock_gettime};

use self::vote::{Clock, TOLERANCE_US};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

static OWN: LazyLock<Mutex<Clock>> =
    LazyLock::new(|| Mutex::new(Clock { raw: 0, told: 0, is_settled: false }));
/// What [`OWN`] adds to the raw clock.
static CORRECTION_US: AtomicI64 = AtomicI64::new(0);
/// How far the raw clock was ahead of [`instant`] when that was worked out.
static RAW_LEAD_US: AtomicI64 = AtomicI64::new(0);

/// Reads both clocks. The monotonic one is read first, so a pause between the two readings can
/// only make a wall-clock time look earlier when it's converted.
pub(crate) fn now() -> Now {
    loop {
        // In this order, a correction that is newer than the reading never meets an older lead.
        let (lead_us, correction_us) = (RAW_LEAD_US.load(Ordering::SeqCst), correction_us());
        let raw = Now { instant: instant(), wall: raw_time() };
        if (offset_us(raw) - lead_us).abs() <= TOLERANCE_US {
            return Now { wall: WallTime(raw.wall.0 + correction_us), ..raw };
        }
        revise(|it| it);
    }
}

/// The time of day, as tokens have it.
pub(crate) fn timestamp() -> jiff::Timestamp {
    jiff::Timestamp::from_microsecond(now().wall.0).unwrap_or(jiff::Timestamp::MAX)
}

/// Like [`now`], but on `CLOCK_MONOTONIC`, which is slewed along with the wall clock. Only a step
/// moves those two apart.
pub(crate) fn slewed_now() -> Now {
    Now { instant: slewed_instant(), wall: WallTime(raw_time().0 + correction_us()) }
}

pub(crate) fn slewed_instant() -> Instant {
    qgate_tally::Step::ClockRead.count();
    let now = clock_gettime(ClockId::Monotonic);
    Instant(now.tv_sec as u64 * NANOS_PER_SECOND + now.tv_nsec as u64)
}

/// What this machine's own clock says.
pub(crate) fn raw_time() -> WallTime {
    qgate_tally::Step::ClockRead.count();
    WallTime(read_us(ClockId::Realtime))
}

/// What is added to the raw clock.
pub(crate) fn correction_us() -> i64 {
    CORRECTION_US.load(Ordering::SeqCst)
}

/// It is slewed along with the raw clock, runs on while the machine sleeps, and never steps.
fn since_boot_us() -> i64 {
    read_us(ClockId::Boottime)
}

fn read_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

/// Takes in any step of the raw clock, and then has `change` set this node's time.
fn revise(change: impl FnOnce(Clock) -> Clock) -> Clock {
    let mut own = OWN.lock();
    // A pause between two readings only ever adds to their difference, so the least is truest.
    let readings = [(); 3].map(|()| {
        let (instant_us, boot_us) = ((instant().0 / 1000) as i64, since_boot_us());
        let raw_us = read_us(ClockId::Realtime);
        (raw_us - instant_us, raw_us - boot_us)
    });
    let (lead_us, raw) = readings.into_iter().fold(readings[0], Ord::min);
    *own = change(own.stepped_to(raw));
    CORRECTION_US.store(own.told - own.raw, Ordering::SeqCst);
    RAW_LEAD_US.store(lead_us, Ordering::SeqCst);
    *own
}

/// Reads the clock that deadlines are set on, which nothing slews.
pub(crate) fn instant() -> Instant {
    Instant(qgate_fence::now_ns())
}

/// Converts the kernel's form of a wall-clock time.
pub(crate) fn wall_time(seconds: i64, nanos: i64) -> WallTime {
    WallTime(seconds * 1_000_000 + nanos / 1000 + correction_us())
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
