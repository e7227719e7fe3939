//! Time and interruption.
//!
//! Every record is in nanoseconds of the wall clock, because the kernel stamps packets with it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use crate::error::{Context, Error, Result};

pub(crate) const MICROSECOND: u64 = 1_000;
pub(crate) const MILLISECOND: u64 = 1_000_000;
pub(crate) const SECOND: u64 = 1_000_000_000;

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Nanoseconds since the Unix epoch.
pub fn now_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// Makes SIGINT, SIGTERM and SIGHUP end the run in order, so that it cleans up after itself.
pub fn catch_interrupts() -> Result<()> {
    for signal in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
        signal_hook::flag::register(signal, INTERRUPTED.clone()).or_cannot("catch signals")?;
    }
    Ok(())
}

pub(crate) fn interrupted() -> bool {
    INTERRUPTED.load(Ordering::Relaxed)
}

pub(crate) fn from_seconds(seconds: f64) -> u64 {
    (seconds * SECOND as f64) as u64
}

pub(crate) fn to_seconds(ns: u64) -> f64 {
    ns as f64 / SECOND as f64
}

pub(crate) fn sleep(duration: Duration) -> Result<()> {
    sleep_until(now_ns() + duration.as_nanos() as u64)
}

pub(crate) fn sleep_until(time_ns: u64) -> Result<()> {
    loop {
        if interrupted() {
            return Err(Error::Interrupted);
        }
        match time_ns.saturating_sub(now_ns()) {
            0 => return Ok(()),
            left => std::thread::sleep(Duration::from_nanos(left.min(50 * MILLISECOND))),
        }
    }
}

/// Calls `attempt` until it yields a value.
pub(crate) fn wait_for<T>(
    what: &str,
    limit: Duration,
    mut attempt: impl FnMut() -> Result<Option<T>>,
) -> Result<T> {
    let started = Instant::now();
    loop {
        if let Some(value) = attempt()? {
            return Ok(value);
        }
        if started.elapsed() > limit {
            return Err(Error::TimedOut(format!("{what} after {limit:?}")));
        }
        sleep(Duration::from_millis(25))?;
    }
}
