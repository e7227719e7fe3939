//! How long a dead unit holds a gateway's serial line, and with it the other units' requests.
//!
//! All units are usually alive at commissioning, so this reads one that isn't there. The line is then
//! held once, which would cost writes through the gate. So it is done only before any has passed.

use std::num::NonZeroU32;
use std::time::Duration;

use qgate_admin::Reports;
use qgate_config::{Cell, Controller, Protocol};

use super::as_station;
use super::clients::Clients;
use super::fit::{DeadUnit, judge_dead_unit};
use crate::finding::{Finding, Verdict};
use crate::guards::Guards;
use crate::retrofit::Held;

/// The highest unit id of a serial line. Plants count from 1.
const ABSENT_UNIT: u8 = 247;
/// No deadline is longer.
const WAIT_MAX: Duration = Duration::from_secs(10);

/// Times a gateway that no node has a connection to.
pub(super) fn examine(
    subject: &str,
    device: &Controller,
    interface: Option<NonZeroU32>,
    deadline: Duration,
) -> Option<Finding> {
    let wait = gives_exceptions(device).then(|| time_absent_unit(device.clone(), interface));
    judge(subject, wait.flatten(), device, deadline)
}

/// Lets the leader time each of the cell's gateways that has yet to get a write.
pub(super) fn let_leader_time(cell: &Cell, guards: &Guards<'_>, held: &Held, reports: &Reports) {
    for device in cell.controllers.iter().filter(|it| gives_exceptions(it) && !held.awaits(it)) {
        let is_unused = cell.nodes.iter().all(|node| {
            let view = || {
                let own = reports.get(node)?.as_ref().ok()?.snapshot.cell(&cell.name)?;
                own.controllers.iter().find(|it| it.name == device.name)
            };
            view().is_some_and(|it| {
                it.traffic.forwarded + it.traffic.dropped == 0 && it.dead_unit_us.is_none()
            })
        });
        if let Some(gate) = guards.gate(cell, device.port).filter(|_| is_unused) {
            time_absent_unit(as_station(device, gate.address(device.port)), None);
        }
    }
}

/// Judges a gateway that has been seen to give exception 11 after `wait`, if ever.
pub(super) fn judge(
    subject: &str,
    wait: Option<Duration>,
    device: &Controller,
    deadline: Duration,
) -> Option<Finding> {
    let judge = |wait| judge_dead_unit(subject, wait, device, deadline);
    match wait {
        Some(wait) => Some(judge(DeadUnit::Answered(wait))),
        None if !device.gateway => None,
        None if device.protocol == Protocol::RtuOverTcp => {
            Some(judge(DeadUnit::Silent(device.timeout)))
        }
        // Once it has been timed, its deadline is over half of its timeout.
        None if deadline > device.timeout / 2 => None,
        None => {
            let detail = "it is unknown how long a dead unit would hold its line; multiply the \
                          gateway's own timeout by its tries, and set timeout_ms to twice that, and \
                          deadline_ms to a quarter more than that";
            Some(Finding::new(Verdict::Warn, subject, detail))
        }
    }
}

fn gives_exceptions(device: &Controller) -> bool {
    device.gateway && device.answers_reads && device.protocol != Protocol::RtuOverTcp
}

fn time_absent_unit(settings: Controller, interface: Option<NonZeroU32>) -> Option<Duration> {
    let mut clients = Clients::new(Controller { timeout: WAIT_MAX, ..settings }, interface).ok()?;
    clients.add().ok()?;
    clients.time_dead_unit(ABSENT_UNIT)
}
