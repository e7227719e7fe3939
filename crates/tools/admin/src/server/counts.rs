//! The console's counts of writes. They are read from the chains, since a node's own counters
//! start afresh when it does and stand still while it is paused.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use qgate_audit::search::{RunningTallies, Searcher, Tallies};
use qgate_chain::WallTime;

/// A node knows of a write's outcome within this time, so newer samples are left for later.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// Counts begin this many times their duration apart, which bounds what they cost the nodes.
const GAP_FACTOR: u32 = 5;
const GAP_MIN: Duration = Duration::from_micros(Tallies::SAMPLE_US as u64);
/// Older counts aren't shown.
const AGE_MAX: Duration = Duration::from_secs(20);

/// What some cells' chains say about a stretch of time.
pub(super) struct Counts {
    pub(super) samples: Range<i64>,
    /// The cells that could be read.
    pub(super) cells: BTreeMap<String, Tallies>,
}

/// The newest counts for each page, which all open consoles share. The plant's page has no cell.
#[derive(Default)]
pub(super) struct Counter(Mutex<HashMap<Option<String>, Kept>>);

#[derive(Default)]
struct Kept {
    newest: Option<(Instant, Arc<Counts>)>,
    /// When to count again.
    due: Option<Instant>,
    is_counting: bool,
    /// What the next count continues.
    running: Option<RunningTallies>,
}

impl Counter {
    /// The page's recent counts, and whether the caller should now [`count`](Self::count) again.
    pub(super) fn recent(&self, cell: Option<&str>) -> (Option<Arc<Counts>>, bool) {
        let mut pages = self.pages();
        for kept in pages.values_mut() {
            kept.newest.take_if(|(made, _)| made.elapsed() > AGE_MAX);
            // Nobody has had this page open for a while.
            kept.running.take_if(|_| kept.due.is_some_and(|due| due.elapsed() > AGE_MAX));
        }
        let kept = pages.entry(cell.map(str::to_owned)).or_default();
        let is_due = !kept.is_counting && kept.due.is_none_or(|due| due <= Instant::now());
        kept.is_counting |= is_due;
        (kept.newest.as_ref().map(|(_, counts)| counts.clone()), is_due)
    }

    /// Counts the last `samples` of a cell with their waits, or those of every cell without.
    pub(super) fn count(
        &self,
        searcher: Option<impl Searcher>,
        cell: Option<String>,
        samples: i64,
    ) {
        let began = Instant::now();
        let settled = (SystemTime::now() - SETTLING_TIME).duration_since(SystemTime::UNIX_EPOCH);
        let end = Tallies::sample_of(WallTime(settled.unwrap_or_default().as_micros() as i64));
        let running = self.pages().get_mut(&cell).and_then(|kept| kept.running.take());
        let mut running = running.unwrap_or_else(|| RunningTallies::new(cell.is_some()));
        let samples = end - samples..end;
        let counted = searcher.map(|mut searcher| {
            let cells = cell.clone().map_or_else(|| searcher.cells(), |cell| vec![cell]);
            running.count(&mut searcher, cells, samples.clone())
        });
        let counts = Counts { cells: counted.unwrap_or_default(), samples };
        let kept = Kept {
            newest: Some((Instant::now(), Arc::new(counts))),
            due: Some(began + GAP_MIN.max(GAP_FACTOR * began.elapsed())),
            is_counting: false,
            running: Some(running),
        };
        self.pages().insert(cell, kept);
    }

    fn pages(&self) -> MutexGuard<'_, HashMap<Option<String>, Kept>> {
        self.0.lock().expect("no holder panics")
    }
}
