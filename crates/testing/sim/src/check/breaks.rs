//! Whether a chain shows a break where it must, and nowhere else.

use qgate_chain::Record;

use super::gate::RECOVERY_MAX;
use super::{Evidence, Finding, ensure};
use crate::clock::Time;
use crate::fault::Fault;
use crate::history::Cell;

/// What takes the place of a committed record begins with a break.
pub(super) fn losses_shown(evidence: &Evidence<'_>) -> Finding {
    for (cell, records) in evidence.history.cells.iter().zip(&evidence.records) {
        let is_lost = |index: u64, tag| {
            cell.chain().get(index as usize).is_none_or(|entry| entry.hash.tag() != tag)
        };
        let lost = cell.commits.iter().filter(|it| is_lost(it.last.index, it.last.tag));
        for commit in lost {
            let is_later = |&index: &usize| appended_at(cell, index) > Some(commit.at);
            let next = (0..records.len()).find(is_later).map(|index| &records[index]);
            ensure!(
                matches!(
                    next,
                    None | Some(Record::Genesis { .. } | Record::Term { after_break: true, .. })
                ),
                "{commit:?} is gone, and the chain goes on with {next:?}"
            );
        }
    }
    Ok(())
}

fn nodes_struck(fault: Fault) -> usize {
    match fault {
        Fault::Degrade(_) => 2,
        Fault::StallDisk(_) => 1,
        _ => usize::from([(0, 1), (0, 2), (1, 2)].iter().any(|it| fault.can_part(it.0, it.1))),
    }
}

/// It takes faults of two nodes to make a break.
pub(super) fn true_breaks(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    for (cell, records) in history.cells.iter().zip(&evidence.records) {
        for (index, record) in records.iter().enumerate() {
            let (Record::Term { after_break: true, .. }, Some(at)) =
                (record, appended_at(cell, index))
            else {
                continue;
            };
            // A node that restarts in an outage stays cold until that ends.
            let before = appended_at(cell, index - 1).unwrap_or(at);
            let recent = history.faults_in(before.saturating_sub(RECOVERY_MAX)..at);
            // Nor does a node get over an earlier fault while it is away.
            let absences = recent.filter(|it| nodes_struck(it.0) > 0);
            let since = absences.map(|it| it.1.start).fold(before, Ord::min);
            let lately = since.saturating_sub(RECOVERY_MAX)..at;
            let faults = history.faults_in(lately.clone()).map(|it| nodes_struck(it.0));
            let moves = history.moves.iter().filter(|it| it.start <= at && lately.start <= it.end);
            // No node is warm before the first commit.
            let is_new = cell.commits.first().is_none_or(|first| lately.start < first.at);
            let count = faults.sum::<usize>() + moves.count() + usize::from(is_new);
            ensure!(
                count >= 2,
                "record {index} says that there was a break at {at:?}, after {count} faults"
            );
        }
    }
    Ok(())
}

/// When the chain's record at `index` first reached a disk.
fn appended_at(cell: &Cell, index: usize) -> Option<Time> {
    let id = qgate_chain::WriteRef { index: index as u64, tag: cell.chain()[index].hash.tag() };
    cell.flushes.get(&id)?.iter().flatten().min().copied()
}
