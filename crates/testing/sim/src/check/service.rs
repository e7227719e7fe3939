//! Whether a cell that nothing disturbs keeps its leader and serves its stations.

use std::collections::HashMap;
use std::time::Duration;

use qgate_chain::{DropReason, Outcome};

use super::gate::RECOVERY_MAX;
use super::{Evidence, Finding, ensure};
use crate::clock::ms;

/// A node that has handed the lead over and got it back keeps it for 2 s, less the clocks' drift
/// and the time that an election takes.
const HANDOVER_GAP: Duration = ms(1_900);
/// The elections that a fault has caused are over this long after its end, and a node that is
/// stopped by plan hands over this long before it exits.
const ELECTED_WITHIN: Duration = ms(400);

pub(super) fn steady_leader(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    for cell in 0..history.cells.len() {
        let mut deposed = HashMap::new();
        for (old, at) in evidence.changes_of_leader(cell) {
            let Some(before) = deposed.insert(old, at) else { continue };
            ensure!(
                at >= before + HANDOVER_GAP
                    || history
                        .is_disturbed(before.saturating_sub(ELECTED_WITHIN)..at + ELECTED_WITHIN),
                "{old} lost the lead at {before:?} and at {at:?}, with no fault"
            );
        }
    }
    Ok(())
}

/// A node that has served a controller, and has had time to get over the last fault, has a quorum,
/// a leader and a way there. Its writes can then be dropped only for a lack of time.
pub(super) fn stays_in_service(evidence: &Evidence<'_>) -> Finding {
    let (history, mut served) = (evidence.history, HashMap::new());
    for (number, request) in history.requests.iter().enumerate().filter(|(_, it)| it.is_write) {
        let (Some(logged), Some(&(replied, _))) =
            (evidence.write_of(number), request.replies.first())
        else {
            continue;
        };
        let place = (request.process, request.controller);
        if request.answer().is_some() {
            served.entry(place).or_insert(replied);
        }
        let Some(&Outcome::Dropped(reason)) = logged.outcomes.last() else { continue };
        let cell = &history.cells[history.cell_of(number)];
        let needs_a_fault = match reason {
            DropReason::Held => {
                let excuses = |why, applies| evidence.excuses(why, number, applies);
                !(excuses(
                    "hold: it followed a broadcast (bug 1082)",
                    evidence.follows_a_broadcast(request),
                ) || excuses(
                    "hold: a slow device had yet to answer an expired write",
                    evidence.follows_a_slow_write(request),
                ))
            }
            DropReason::LeaderLost | DropReason::ControllerDown => true,
            DropReason::NoQuorum => {
                cell.flushed_copies(logged.id, request.arrived + history.deadline / 2) >= 2
            }
            _ => false,
        };
        let is_calm = !history.may_overload
            && served.get(&place).is_some_and(|&since| since < request.arrived)
            && !history.is_disturbed(request.arrived.saturating_sub(RECOVERY_MAX)..replied);
        ensure!(
            !(needs_a_fault && is_calm),
            "request {number} was dropped as {reason:?}, with no fault"
        );
    }
    Ok(())
}
