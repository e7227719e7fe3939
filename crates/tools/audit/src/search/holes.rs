//! The times in which the controllers may have had writes that the chain lacks: a release, a break
//! or an accepted loss. The record that says so is logged when it can be, which may be after that time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use qgate_chain::{
    Outcome, RELEASE_REMINDER_SECONDS, Record, Releases, Topic, WallTime, release_start_in,
};
use qgate_history::BLOCK_RECORDS;

use super::item::Gap;
use crate::chain::Chain;

pub(crate) const REMINDER_GAP_MAX: Duration =
    Duration::from_secs(2 * RELEASE_REMINDER_SECONDS as u64);

/// The gap that a record speaks of, if any.
pub(super) fn hole_in(record: &Record<'_>) -> Option<Gap> {
    match record {
        Record::Note { topic: Topic::Released | Topic::Resumed, .. } => Some(Gap::Released),
        Record::Note { topic: Topic::LossAccepted, .. } => Some(Gap::Lost),
        Record::Term { after_break: true, .. } => Some(Gap::Break),
        _ => None,
    }
}

/// Whether a note from index `first` on, wherever it lies, says that the cell was released in `times`.
///
/// Summaries have such notes only from format 4 on. The functions below find the earlier ones.
pub(super) fn is_released_in(chain: &Chain, times: &Range<WallTime>, first: u64) -> bool {
    releases_from(chain, first).overlap(times.start, times.end, first)
}

/// Whether the copy's node has had the cell released since before `end`, though the chain may not
/// say so yet. A node that was away may only have missed the end of that release.
pub(crate) fn is_still_released(chain: &Chain, end: Option<WallTime>) -> bool {
    chain.released_since.is_some_and(|since| {
        end.is_none_or(|end| since < end) && releases_from(chain, 0).ended_at() < Some(since)
    })
}

/// What the notes from index `first` on say of releases, with those in the chain's last summary.
pub(crate) fn releases_from(chain: &Chain, first: u64) -> Releases {
    // Damage is an error only for a search that covers it.
    let summary = chain.last_summary().unwrap_or_default();
    let mut releases = summary.releases().cloned().unwrap_or_default();
    for run in chain.runs_with(summary.len().max(first), Releases::heeds).flatten() {
        run.iter().for_each(|linked| releases.apply(&linked.record(), linked.index));
    }
    releases
}

/// Whether the cell was released at `start`. Such a cell logs little but hourly reminders, so one of
/// those is in `runs`, which are the last before that time, newest first.
pub(super) fn is_released_at(
    chain: &Chain,
    runs: &[u64],
    records: &Range<u64>,
    start: WallTime,
) -> bool {
    // Damage out here is an error only for a search that covers it.
    let last_word = |&index: &u64| {
        let may_have = chain.may_have(index, Releases::heeds);
        let run = chain.run(may_have.ok()?.then_some(index)?).ok()?;
        let read = run.iter().filter(|linked| linked.index >= records.start);
        // One that is dated later came before that time too, if a clock then stepped back to it.
        let mut latest = None;
        let notes = read.filter_map(|linked| match linked.record() {
            Record::Note { topic: topic @ (Topic::Released | Topic::Resumed), time, .. } => {
                latest = Some(topic);
                // One from a clock that was far behind would have had a reminder since.
                let is_current = topic == Topic::Resumed || start.since(time) <= REMINDER_GAP_MAX;
                latest.filter(|_| time < start && is_current)
            }
            Record::Note { topic: Topic::ClockStep, time, .. } => latest.filter(|&it| {
                it == Topic::Released && time < start && start.since(time) <= REMINDER_GAP_MAX
            }),
            _ => None,
        });
        notes.last()
    };
    runs.iter().find_map(last_word) == Some(Topic::Released)
}

/// The holes that began before `end` and are noted after it, in `runs`. It reads only until a later
/// write has been forwarded, since the cell had a quorum by then, and had logged what it owed.
pub(super) fn noted_after(
    chain: &Chain,
    runs: &[u64],
    records: &Range<u64>,
    end: WallTime,
) -> Vec<Gap> {
    let (mut gaps, mut later_writes) = (Vec::new(), BTreeSet::new());
    let runs = runs.iter().filter(|&run| run + BLOCK_RECORDS > records.start);
    for run in runs.map_while(|&index| chain.run(index).ok()) {
        for linked in run.iter().filter(|linked| records.contains(&linked.index)) {
            let record = linked.record();
            let is_later = record.time().is_some_and(|time| time >= end);
            match record {
                Record::Write(_) if is_later => _ = later_writes.insert(linked.index),
                Record::Outcomes(mut outcomes) => {
                    let is_sent = |outcome| matches!(outcome, Outcome::Forwarded { .. });
                    if outcomes.any(|(of, outcome)| later_writes.contains(&of) && is_sent(outcome))
                    {
                        return gaps;
                    }
                }
                Record::Note { topic, text, .. } if is_later => {
                    let reaches_back = topic == Topic::LossAccepted
                        || release_start_in(text).is_some_and(|start| start < end);
                    gaps.extend(hole_in(&record).filter(|gap| reaches_back && !gaps.contains(gap)));
                }
                _ => {}
            }
        }
    }
    gaps
}
