//! The times that a cell's clocks have shown twice, as the notes of their steps say.
//!
//! Records from before a step back are dated after later ones. So a reader of a chain's end needs
//! these to know whether its earlier part may have records of some time.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fields::WallTime;
use crate::record::Record;
use crate::topic::Topic;

/// Sound clocks differ by less than this.
pub const SKEW_US: i64 = 1_000_000;
/// For as long as two nodes' times differ by more, and no third clock decides, they note it this often.
pub const DISPUTE_NOTE_GAP: Duration = Duration::from_secs(60);

const STEPPED_BY: &str = "the wall clock stepped by ";
const DIFFER_BY: &str = "two nodes' clocks differ by ";
/// Beyond this many spans, the earliest two become one.
const SPANS_MAX: usize = 16;
/// A clock that was years ahead has shown only the end of that time, as it was wrong for at most this long.
const SPAN_MAX_US: i64 = 366 * 86_400 * 1_000_000;

/// The first and the last time of each span, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StepsBack(Vec<(i64, i64)>);

impl StepsBack {
    pub(crate) fn apply(&mut self, record: &Record<'_>) {
        let Record::Note { topic: Topic::ClockStep, time: WallTime(time), text, .. } = *record
        else {
            return;
        };
        let Some(step_us @ ..0) = step_in(text) else { return };
        let until = time.saturating_sub(step_us);
        self.0.push((time.max(until.saturating_sub(SPAN_MAX_US)), until));
        self.0.sort_unstable();
        if self.0.len() > SPANS_MAX {
            self.0[1].0 = self.0[0].0;
        }
        self.0.dedup_by(|next, it| (next.0 <= it.1).then(|| it.1 = it.1.max(next.1)).is_some());
    }

    pub(crate) fn overlap(&self, start: WallTime, end: WallTime) -> bool {
        self.0.iter().any(|&(from, until)| from < end.0 && start.0 <= until)
    }
}

/// The text of a note on a clock's step of so many microseconds.
pub fn step_in_words(step_us: i64) -> String {
    format!("{STEPPED_BY}{:+.3} s", step_us as f64 / 1e6)
}

/// The step that such a text gives, in microseconds.
pub fn step_in(text: &str) -> Option<i64> {
    micros_in(text.strip_prefix(STEPPED_BY)?)
}

/// The text of a note on two clocks that are so many microseconds apart. Either may be the wrong one.
pub fn dispute_in_words(apart_us: i64) -> String {
    format!("{DIFFER_BY}{:.3} s", apart_us as f64 / 1e6)
}

/// The difference that such a text gives, in microseconds.
pub fn dispute_in(text: &str) -> Option<i64> {
    micros_in(text.strip_prefix(DIFFER_BY)?)
}

/// The times of the notes on a dispute that put a true time from `first` to `last` in doubt.
///
/// Both nodes note a dispute, so one note has the true time. Either may be a look late.
pub fn dispute_notes_on(first: WallTime, last: WallTime) -> RangeInclusive<WallTime> {
    let (gap, late) = (DISPUTE_NOTE_GAP.as_micros() as i64, 2 * SKEW_US);
    WallTime(first.0.saturating_sub(gap + late))..=WallTime(last.0.saturating_add(late))
}

fn micros_in(seconds: &str) -> Option<i64> {
    seconds.strip_suffix(" s")?.replace('.', "").parse::<i64>().ok()?.checked_mul(1000)
}
