//! What reached the controllers, and whether the plant kept going.

use std::collections::HashMap;
use std::time::Duration;

use super::{Evidence, Finding, ensure};
use crate::clock::ms;

/// How soon after the last fault every node must take writes again. A node that needs a peer's
/// history asks once a second.
const RECOVERY_MAX: Duration = ms(2_500);
/// What an engine at rest may hold for each cell.
const HEAP_BYTES_PER_CELL_MAX: u64 = 2 << 20;

pub(super) fn flushed_first(evidence: &Evidence<'_>) -> Finding {
    for delivery in &evidence.history.deliveries {
        let Some(write) = delivery.write else {
            ensure!(matches!(delivery.pdu[0], 3 | 4), "{delivery:02x?} passed as a poll");
            continue;
        };
        let copies = evidence.history.cells[delivery.cell].flushed_copies(write, delivery.sent);
        ensure!(copies >= 2, "{write:?} was sent at {:?} with {copies} copies", delivery.sent);
    }
    Ok(())
}

pub(super) fn never_late(evidence: &Evidence<'_>) -> Finding {
    for (number, request, delivery) in evidence.forwarded() {
        let took = delivery.arrived - request.arrived;
        ensure!(took <= evidence.history.deadline, "request {number} arrived after {took:?}");
    }
    Ok(())
}

pub(super) fn chain_order(evidence: &Evidence<'_>) -> Finding {
    let mut newest = HashMap::new();
    for delivery in &evidence.history.deliveries {
        let Some(write) = delivery.write else { continue };
        let (controller, index) = (delivery.controller, write.index);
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
    ensure!(took <= Some(RECOVERY_MAX), "writes were served again only after {took:?}");
    ensure!(history.agreed_at.is_some(), "the nodes never came to rest");
    Ok(())
}

pub(super) fn bounded_memory(evidence: &Evidence<'_>) -> Finding {
    let limit = HEAP_BYTES_PER_CELL_MAX * evidence.history.cells.len() as u64;
    let most = evidence.history.processes.iter().filter_map(|process| process.heap_bytes).max();
    ensure!(most <= Some(limit), "an engine holds {most:?} bytes");
    Ok(())
}
