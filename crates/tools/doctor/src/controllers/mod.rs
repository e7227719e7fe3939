//! The controllers: whether each answers its probe, and which settings its speed calls for.
//!
//! Many devices take one connection, and evict the old one for a new one. So while any node of a
//! cell is running, its controllers are asked through that node, and never directly. The exception
//! is a retrofit's controller whose cable has yet to be moved, which no node can reach.

mod clients;
mod floating;
mod ports;
mod survey;

use std::time::Duration;

use qgate_config::{Address, Cell, Controller, Node, Plant, RuleMode};
use qgate_device::allows_further_connections;
use rayon::prelude::*;

use self::survey::{Connections, Survey, Way, survey};
use crate::finding::{Finding, Verdict};
use crate::guards::Guards;
use crate::network::connect;
use crate::retrofit::{Held, towards_stations};

/// The share of its deadline that a write can wait, as a node's own advice has it.
const WAIT_SHARE_MAX: f64 = 0.8;

/// Reads the controllers of `node`.
pub(crate) fn examine(
    plant: &Plant,
    node: &Node,
    guards: &Guards<'_>,
    held: &Held,
) -> Vec<Finding> {
    examine_cells(plant, plant.cells_of(&node.name).collect(), guards, held)
}

/// Reads every controller that a running node guards.
pub(crate) fn examine_through(plant: &Plant, guards: &Guards<'_>, held: &Held) -> Vec<Finding> {
    let cells = plant.cells.iter().filter(|cell| guards.may_run(cell));
    examine_cells(plant, cells.collect(), guards, held)
}

fn examine_cells(
    plant: &Plant,
    cells: Vec<&Cell>,
    guards: &Guards<'_>,
    held: &Held,
) -> Vec<Finding> {
    let examine_cell = |cell: &Cell| -> Vec<_> {
        let examine = |controller: &Controller| {
            // A read would show nothing, and hold up the stations' writes.
            if !controller.answers_reads {
                let subject = format!("{}/{}", cell.name, controller.name);
                let detail = "not read, since it has answers_reads = false";
                return Some(vec![Finding::new(Verdict::Pass, &subject, detail)]);
            }
            let in_place =
                held.awaits(controller).then(|| examine_in_place(plant, cell, controller));
            match in_place.flatten() {
                Some(finding) => {
                    let ports = ports::examine(cell, controller, towards_stations(plant, cell));
                    Some([finding].into_iter().chain(ports).collect())
                }
                None => {
                    examine_one(plant, cell, controller, guards.gate(cell, controller.port), held)
                }
            }
        };
        cell.controllers.par_iter().map(examine).collect()
    };
    let results: Vec<_> = cells.into_par_iter().flat_map(examine_cell).collect();
    let skipped = results.iter().any(Option::is_none).then(|| {
        let detail = "not read, as this machine belongs to no [[station]]; list it to time them";
        Finding::new(Verdict::Warn, "controllers", detail)
    });
    results.into_iter().flatten().flatten().chain(skipped).collect()
}

/// Gives `None` if the controller doesn't answer on the stations' network.
fn examine_in_place(plant: &Plant, cell: &Cell, device: &Controller) -> Option<Finding> {
    let survey = survey(device, Way::BesideStations(towards_stations(plant, cell))).ok()?;
    let subject = format!("{}/{}", cell.name, device.name);
    Some(judge(&subject, " on the stations' network", survey, device, plant.deadline_of(device)))
}

/// Gives `None` if the station rules don't let this machine read through `gate`.
fn examine_one(
    plant: &Plant,
    cell: &Cell,
    device: &Controller,
    gate: Option<&Node>,
    held: &Held,
) -> Option<Vec<Finding>> {
    let subject = format!("{}/{}", cell.name, device.name);
    let settings = match gate {
        None => device.clone(),
        Some(node) => {
            let address = node.address(device.port);
            let own = connect(&address).and_then(|stream| stream.local_addr());
            if cell.rules == RuleMode::Enforce
                && own.is_ok_and(|own| !plant.lets_read(own.ip(), cell, device))
            {
                return None;
            }
            as_station(device, address)
        }
    };
    let survey = survey(&settings, gate.map_or(Way::Direct, |_| Way::ThroughGate));
    let floating = survey.is_ok().then(|| floating::examine(plant, cell, device, held)).flatten();
    let finding = match (survey, gate) {
        (Ok(survey), None) => judge(&subject, "", survey, device, plant.deadline_of(device)),
        // This time includes the wait behind other stations' polls. The leader knows the device's own.
        (Ok(Survey { busy, .. }), Some(Node { name, .. })) => {
            let detail = format!("a read through {name} takes {:.2} ms", busy.as_secs_f64() * 1e3);
            Finding::new(Verdict::Pass, &subject, detail)
        }
        (Err(_), Some(Node { name, .. })) => {
            let detail =
                format!("a read through {name} got no answer; `qgate status` gives the cause");
            Finding::new(Verdict::Fail, &subject, detail)
        }
        (Err(why), None) => {
            Finding::new(Verdict::Fail, &subject, format!("reading from {}: {why}", device.address))
        }
    };
    Some([finding].into_iter().chain(floating).collect())
}

/// The settings with which to read `device` through the gate at `address`.
fn as_station(device: &Controller, address: Address) -> Controller {
    let Controller { timeout, probe, probe_unit, gap, .. } = *device;
    Controller { address, timeout, probe, probe_unit, gap, ..Controller::default() }
}

/// Says whether writes can meet the deadline, and names the settings that would let them.
fn judge(
    subject: &str,
    way: &str,
    survey: Survey,
    device: &Controller,
    deadline: Duration,
) -> Finding {
    let Survey { busy, connections } = survey;
    let set = device.max_connections;
    let is_unknown = connections.is_none() && set.is_none();
    let may_connect = is_unknown && allows_further_connections(device);
    let longer_deadline = Controller::cure_for_slowness(busy, 1, may_connect);
    // All writes share one connection, so with any number of others one can wait for another.
    let writes_collide = busy > deadline.mul_f64(WAIT_SHARE_MAX);
    let cure = match connections {
        Some(Connections::Exactly(count @ 2..) | Connections::AtLeast(count)) => {
            let deadline = writes_collide.then(|| format!(", and {longer_deadline}"));
            format!("set max_connections = {count}{}", deadline.unwrap_or_default())
        }
        _ => longer_deadline.clone(),
    };
    // On a shared connection, a write can find the device busy with a read and must wait that out.
    let step = format!("a read{way} keeps it busy for");
    let cure = format!("writes that wait behind reads may be dropped, so {cure}");
    let mut finding = Finding::timed(subject, &step, busy, deadline, &cure);
    let has_own_connection = set > Some(1)
        && allows_further_connections(device)
        && !matches!(connections, Some(Connections::Exactly(1) | Connections::InTurn));
    if has_own_connection {
        let found = format!("{step} {:.2} ms", busy.as_secs_f64() * 1e3);
        finding = if writes_collide {
            let detail =
                format!("{found}; a write behind another may be dropped, so {longer_deadline}");
            Finding::new(Verdict::Warn, subject, detail)
        } else {
            Finding::new(
                Verdict::Pass,
                subject,
                format!("{found}, and writes don't wait for reads"),
            )
        };
    }
    let (is_amiss, remark) = match connections {
        None => return finding,
        Some(Connections::InTurn) => (false, "its connections take turns".to_owned()),
        Some(Connections::AtLeast(count)) => {
            (false, format!("it takes {count} connections or more"))
        }
        Some(Connections::Exactly(count)) => {
            // A node takes extra care with a device that it knows to be short of connections.
            let is_amiss = set.map_or(count < 3, |set| set > count);
            (is_amiss, format!("its limit is max_connections = {count}"))
        }
    };
    finding.detail = format!("{}; {remark}", finding.detail);
    if is_amiss && finding.verdict == Verdict::Pass {
        finding = Finding::new(Verdict::Warn, subject, format!("{}, so set that", finding.detail));
    }
    finding
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_millis(50);

    #[test]
    fn a_slow_controller_passes_once_the_advice_is_followed() {
        for (connections, advice, max_connections, deadline) in [
            (Connections::Exactly(4), "= 4, and set deadline_ms = 400", Some(4), 8 * DEADLINE),
            (Connections::AtLeast(12), "set max_connections = 12", Some(12), 8 * DEADLINE),
            (Connections::InTurn, "set deadline_ms = 400", None, 8 * DEADLINE),
            (Connections::Exactly(1), "set deadline_ms = 400", Some(1), 8 * DEADLINE),
        ] {
            let survey = Survey { busy: Duration::from_millis(80), connections: Some(connections) };
            let before = judge("oven", "", survey, &Controller::default(), DEADLINE);
            assert!(before.verdict == Verdict::Fail && before.detail.contains(advice), "{before}");
            let device = Controller { max_connections, ..Controller::default() };
            assert_eq!(judge("oven", "", survey, &device, deadline).verdict, Verdict::Pass);
        }
    }

    #[test]
    fn further_connections_are_enough_only_if_a_write_can_wait_out_another() {
        let device = Controller { max_connections: Some(4), ..Controller::default() };
        let verdicts = [30, 80].map(|ms| {
            let survey = Survey { busy: Duration::from_millis(ms), connections: None };
            judge("oven", "", survey, &device, DEADLINE).verdict
        });
        assert_eq!(verdicts, [Verdict::Pass, Verdict::Warn]);
    }

    #[test]
    fn more_connections_than_the_device_takes_are_warned_of() {
        let survey = Survey { busy: Duration::ZERO, connections: Some(Connections::Exactly(3)) };
        let device = Controller { max_connections: Some(8), ..Controller::default() };
        let finding = judge("oven", "", survey, &device, DEADLINE);
        assert!(finding.verdict == Verdict::Warn && finding.detail.contains("max_connections = 3"));
    }
}
