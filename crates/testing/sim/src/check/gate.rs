//! What reached the controllers, and whether the plant kept going.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use qgate_chain::Outcome;

use super::{Evidence, Finding, ensure};
use crate::clock::{Time, ms};
use crate::fault::Fault;

/// How soon after the last fault every node must take writes again. A node that needs a peer's
/// history asks once a second.
pub(super) const RECOVERY_MAX: Duration = ms(2_500);
/// What an engine at rest may hold for each cell.
const HEAP_BYTES_PER_CELL_MAX: u64 = 2 << 20;
/// A write that stays in doubt is remembered for as long as it can be resent.
const HEAP_BYTES_PER_DOUBT_MAX: u64 = 512;
/// How much log may wait for a slow disk: the engine's 8 MiB, and what one turn adds.
const UNFLUSHED_BYTES_MAX: usize = 9 << 20;
/// The budget of a loop for probes serves so many connections even at the shortest timeout.
const PROBED_MIN: usize = 160;
/// No command outlives a cut of its node's own cable that lasts this long,
const CABLE_CUT: Duration = ms(300);
/// or a cut anywhere that lasts this long.
const ANY_CUT: Duration = ms(3_000);

pub(super) fn flushed_first(evidence: &Evidence<'_>) -> Finding {
    for delivery in &evidence.history.deliveries {
        let Some(write) = delivery.write else {
            ensure!(matches!(delivery.pdu[0], 1..=4), "{delivery:02x?} passed as a poll");
            continue;
        };
        let copies = evidence.history.cells[delivery.cell].flushed_copies(write, delivery.sent);
        ensure!(copies >= 2, "{write:?} was sent at {:?} with {copies} copies", delivery.sent);
    }
    Ok(())
}

pub(super) fn never_late(evidence: &Evidence<'_>) -> Finding {
    for (number, request, delivery) in evidence.forwarded() {
        // Nothing can call back a packet that lies in a stalled link.
        let is_late = delivery.arrived - request.arrived > evidence.history.deadline;
        let is_excused = evidence.excuses(
            "deadline: it lay in a stalled link",
            number,
            is_late && delivery.stalled,
        );
        let end = if is_excused { delivery.sent } else { delivery.arrived };
        let took = end - request.arrived;
        ensure!(took <= evidence.history.deadline, "request {number} arrived after {took:?}");
    }
    Ok(())
}

pub(super) fn no_stale_backlog(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    for (number, request, _) in evidence.forwarded().filter(|(_, it, _)| it.sent < it.arrived) {
        let age = request.arrived - request.sent;
        let session = evidence.write_of(number).and_then(|it| it.write.session);
        let is_past_budget = history.may_overload
            && history.connections.len() > PROBED_MIN
            && session.is_some_and(|it| it.undated);
        ensure!(
            !history.probes_stations
                || age < history.stated_timeout()
                || evidence.excuses("backlog: it was logged as undated", number, is_past_budget),
            "request {number} ran although it came {age:?} after it was sent"
        );
        // The cuts that count are those of the node that it reached, which may have handed it over.
        let adoptions = &history.connections[request.connection()].adoptions;
        let (before, after) =
            adoptions.split_at(adoptions.partition_point(|it| it.0 < request.arrived));
        let held_since = before.last().map_or(Time::ZERO, |it| it.0);
        let own = after.first().map_or(history.node_of(request), |it| it.1);
        // A paused process can't ping, so that part of a cut goes unnoticed. This is a known issue.
        let paused_in = |cut: &Range<Time>| {
            let pauses = history.faults_in(cut.clone());
            let pauses = pauses.filter(|it| matches!(it.0, Fault::Pause(node, _) if node == own));
            pauses.map(|(_, it)| it.end.min(cut.end) - it.start.max(cut.start)).sum::<Duration>()
        };
        for (fault, cut) in history.faults_in(request.sent..request.arrived) {
            let least = match fault {
                Fault::Unplug(node) | Fault::StallCable(node) if node == own => {
                    ANY_CUT.min(CABLE_CUT + paused_in(cut))
                }
                Fault::CutStations(node) if node == own => ANY_CUT,
                _ => continue,
            };
            let is_stale = cut.end.saturating_sub(cut.start.max(held_since)) >= least
                && request.sent < cut.end
                && cut.start < request.arrived;
            ensure!(!is_stale, "request {number} ran after lying through {fault:?} in {cut:?}");
        }
    }
    Ok(())
}

pub(super) fn chain_order(evidence: &Evidence<'_>) -> Finding {
    let (mut newest, mut seen) = (HashMap::new(), HashSet::new());
    for delivery in &evidence.history.deliveries {
        let Some(write) = delivery.write else { continue };
        let (controller, index) = (delivery.controller, write.index);
        ensure!(seen.insert((controller, index)), "plc{controller} got record {index} twice");
        let logged = evidence.writes.get(&(delivery.cell, index));
        if logged.is_some_and(|logged| evidence.defeats_order(logged)) {
            continue;
        }
        let before = newest.insert(controller, index);
        ensure!(before < Some(index), "plc{controller} got record {index} after {before:?}");
    }
    Ok(())
}

pub(super) fn needs_quorum(evidence: &Evidence<'_>) -> Finding {
    for (number, request, delivery) in evidence.forwarded() {
        let mut outages = evidence.history.outages.iter();
        let within = outages.find(|span| span.start < request.arrived && delivery.sent < span.end);
        ensure!(within.is_none(), "request {number} came and went during the outage {within:?}");
    }
    Ok(())
}

pub(super) fn progress(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    let took = history.served_at.map(|served| served - history.healed_at);
    ensure!(took.is_some(), "writes were never served again");
    // Without ids, a lead's return to its first choice costs the wait for old requests once more.
    // All cells must serve at one moment, and their leads return one after the other.
    let is_meanwhile = |(_, at)| history.healed_at < at && Some(at) < history.served_at;
    let waits_again =
        |&cell: &usize| history.lacks_ids && evidence.changes_of_leader(cell).any(is_meanwhile);
    let waits = (0..history.cells.len()).filter(waits_again).count() as u32;
    let wait = history.transit_max.saturating_sub(history.timeout) * waits;
    ensure!(took <= Some(RECOVERY_MAX + wait), "writes were served again only after {took:?}");
    ensure!(history.agreed_at.is_some(), "the nodes never came to rest");
    Ok(())
}

pub(super) fn bounded_log(evidence: &Evidence<'_>) -> Finding {
    let most = evidence.history.processes.iter().map(|process| process.unflushed_bytes_max).max();
    ensure!(most <= Some(UNFLUSHED_BYTES_MAX), "{most:?} bytes of log waited for a disk");
    Ok(())
}

pub(super) fn bounded_memory(evidence: &Evidence<'_>) -> Finding {
    let outcomes = evidence.writes.values().map(|write| write.outcomes.last());
    let doubts = outcomes.filter(|&it| it == Some(&Outcome::InDoubt)).count() as u64;
    let limit = HEAP_BYTES_PER_CELL_MAX * evidence.history.cells.len() as u64
        + HEAP_BYTES_PER_DOUBT_MAX * doubts;
    let most = evidence.history.processes.iter().filter_map(|process| process.heap_bytes).max();
    ensure!(most <= Some(limit), "an engine holds {most:?} bytes, with {doubts} writes in doubt");
    Ok(())
}
