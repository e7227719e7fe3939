//! The writes that a node dated before its peers had set its clock right.

use std::collections::BTreeSet;
use std::ops::Range;

use qgate_chain::{Record, SKEW_US, Topic, WallTime, step_in};
use qgate_history::{BLOCK_RECORDS, Scope};

use crate::chain::Chain;

/// The runs that may hold such writes of `times`. They are logged once their node is back, which
/// may be any time later, and then their run's times overlap those of its neighbours.
pub(super) fn runs_of(scopes: &[(u64, Scope)], times: &Range<WallTime>) -> Vec<u64> {
    let overlaps = |[one, next]: [usize; 2]| {
        let both = scopes.get(one).zip(scopes.get(next));
        both.is_none_or(|(one, next)| one.1.latest.0.saturating_sub(next.1.earliest.0) >= SKEW_US)
    };
    let may_hold = |&place: &usize| {
        let (before, own) = (scopes[place.saturating_sub(1)].1, scopes[place].1);
        own.latest >= times.start
            && (before.latest.min(own.earliest) < times.end
                || overlaps([place.wrapping_sub(1), place])
                || overlaps([place, place + 1]))
    };
    (0..scopes.len()).filter(may_hold).map(|place| scopes[place].0).collect()
}

/// Whether one that came in `times` is dated outside them. The chain remembers any damage.
pub(super) fn hides_write(chain: &Chain, runs: &[u64], times: &Range<WallTime>) -> bool {
    let mut steps = Vec::new();
    crate::guard::visit_events(chain, runs, |index, record| {
        if let Record::Note { topic: Topic::ClockStep, origin, time, text, .. } = *record {
            let step = step_in(text).filter(|it| it.abs() >= SKEW_US);
            steps.extend(step.map(|step| (index, origin, time, step)));
        }
    });
    // If two clocks are set, every node follows them, and none was wrong before.
    let is_alone = |time: WallTime| {
        let near = steps.iter().filter(|it| it.2.0.abs_diff(time.0) < 5 * SKEW_US.unsigned_abs());
        BTreeSet::from_iter(near.map(|it| it.1.incarnation)).len() == 1
    };
    let mut hides = false;
    for &(index, origin, noted_at, step) in steps.iter().filter(|it| is_alone(it.2)) {
        let records = index.saturating_sub(BLOCK_RECORDS).max(chain.range().start)..index;
        _ = chain.skim(records, |_, record| {
            if let Record::Write(write) = record
                && write.origin.incarnation == origin.incarnation
            {
                let came = WallTime(write.time.0.saturating_add(step));
                hides |= came <= noted_at && times.contains(&came) && !times.contains(&write.time);
            }
        });
    }
    hides
}
