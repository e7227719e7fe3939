//! Figures for operators.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crate::error::{Context, Error};
use crate::shared::Shared;

/// How a store has been doing since it was opened.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    /// The file system's size.
    pub total_bytes: u64,
    /// What the node may still use of it.
    pub free_bytes: u64,
    /// How long that lasts, if the disk is filling.
    pub days_left: Option<f64>,
    /// Each cell's history, by the cell's name.
    pub cells: BTreeMap<String, CellStats>,
    /// What scrubbing has done.
    pub scrubs: Scrubs,
}

/// The state of one cell's history.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CellStats {
    /// How many records lie under two nodes' signatures.
    pub signed: u64,
    /// Damage that is not yet repaired.
    pub trouble: Option<String>,
}

/// Counts of a node's checks of its own history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scrubs {
    /// Passes over all the cells that have finished.
    pub passes: u64,
    /// Segments checked.
    pub checked: u64,
    /// Files found damaged.
    pub damaged: u64,
    /// Of those, how many are whole again.
    pub repaired: u64,
}

/// The file system's free space, now and over the last day.
#[derive(Default)]
pub(crate) struct DiskUsage {
    total_bytes: u64,
    free_bytes: u64,
    samples: VecDeque<(Instant, u64)>,
}

const SAMPLE_INTERVAL: Duration = Duration::from_secs(60);
/// A plant's load repeats daily, so a day's growth is the fair measure.
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

impl Stats {
    pub(crate) fn of(shared: &Shared) -> Self {
        let cells = shared.cells().into_iter().map(|stored| {
            let signed = stored.signed.load(Ordering::Relaxed);
            (stored.name.clone(), CellStats { signed, trouble: stored.trouble() })
        });
        let cells = cells.collect();
        let usage = shared.usage.lock();
        Self {
            total_bytes: usage.total_bytes,
            free_bytes: usage.free_bytes,
            days_left: usage.days_left(),
            cells,
            scrubs: *shared.scrubs.lock(),
        }
    }
}

impl DiskUsage {
    pub(crate) fn sample(shared: &Shared) -> Result<(), Error> {
        let dir = &shared.folder.0;
        let found = rustix::fs::statvfs(dir).context("measure", dir)?;
        let mut usage = shared.usage.lock();
        usage.total_bytes = found.f_blocks * found.f_frsize;
        usage.record(Instant::now(), found.f_bavail * found.f_frsize);
        Ok(())
    }

    fn record(&mut self, now: Instant, free_bytes: u64) {
        self.free_bytes = free_bytes;
        if self.samples.back().is_none_or(|&(then, _)| now - then >= SAMPLE_INTERVAL) {
            self.samples.push_back((now, free_bytes));
            self.samples.pop_front_if(|&mut (then, _)| now - then > DAY);
        }
    }

    /// Counts all that fills the disk, ours or not, less what archiving frees. The first minutes
    /// are too short to tell a trend from the log's files being made.
    fn days_left(&self) -> Option<f64> {
        const SAMPLES_MIN: usize = 10;
        const PARTS: usize = 5;
        let steps = self.samples.len().checked_sub(1).filter(|it| it + 1 >= SAMPLES_MIN)?;
        let rate = |from: usize, to: usize| {
            let ((start, before), (end, after)) = (self.samples[from], self.samples[to]);
            before.saturating_sub(after) as f64 * DAY.div_duration_f64(end - start)
        };
        // One large file is no trend, and leaves the median as it is.
        let mut rates: [_; PARTS] =
            std::array::from_fn(|it| rate(it * steps / PARTS, (it + 1) * steps / PARTS));
        rates.sort_by(f64::total_cmp);
        let used_a_day = rate(0, steps).min(rates[PARTS / 2]);
        (used_a_day > 0.0).then(|| self.free_bytes as f64 / used_a_day)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn days_left(minutes: u32, free_at: impl Fn(u64) -> u64) -> Option<f64> {
        let (start, mut usage) = (Instant::now(), DiskUsage::default());
        (0..=minutes).for_each(|n| usage.record(start + n * SAMPLE_INTERVAL, free_at(n.into())));
        usage.days_left()
    }

    #[test]
    fn days_left_follow_the_last_day() {
        let faster_later = |minute: u64| 1440 * 40 - minute - 2 * minute.saturating_sub(1440);
        assert_eq!(days_left(1440, faster_later), Some(39.0));
        assert_eq!(days_left(2880, faster_later), Some(12.0));
    }

    #[test]
    fn a_short_or_flat_record_gives_no_forecast() {
        assert_eq!(days_left(3, |minute| 1000 - minute), None);
        assert_eq!(days_left(100, |_| 1000), None);
        assert_eq!(days_left(9, |minute| 1000 - 5 * minute.min(2)), None);
        assert_eq!(days_left(100, |minute| 1000 + minute), None);
    }
}
