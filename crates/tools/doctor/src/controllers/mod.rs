//! The controllers: whether each answers its probe, and which settings its speed calls for.
//!
//! Many devices take one connection, and evict the old one for a new one. So while any node of a
//! cell is running, its controllers are asked through that node, and never directly. The exception
//! is a retrofit's controller whose cable has yet to be moved, which no node can reach.

mod clients;
mod fit;
mod floating;
mod gateway;
mod ports;
mod survey;

use std::collections::HashMap;
use std::time::Duration;

use qgate_admin::{ControllerSnapshot, Overview, Reports};
use qgate_config::{Address, Cell, Controller, Node, Plant, RuleMode};
use rayon::prelude::*;

use self::fit::judge;
use self::survey::{Survey, Way, survey};
use crate::finding::{Finding, Verdict};
use crate::guards::Guards;
use crate::network::connect;
use crate::retrofit::{Held, towards_stations};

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
pub(crate) fn examine_through(
    plant: &Plant,
    guards: &Guards<'_>,
    held: &Held,
    reports: &Reports,
) -> Vec<Finding> {
    let cells = Vec::from_iter(plant.cells.iter().filter(|cell| guards.may_run(cell)));
    let findings = examine_cells(plant, cells.clone(), guards, held);
    cells.into_par_iter().for_each(|cell| gateway::let_leader_time(cell, guards, held, reports));
    findings
}

/// Judges the controllers that were `read` through the gate, with the help of their leaders.
pub(crate) fn judge_by_leaders(
    plant: &Plant,
    overview: &Overview,
    reports: &Reports,
    read: &[Finding],
) -> Vec<Finding> {
    let read_times: HashMap<_, _> =
        read.iter().filter_map(|it| Some((&it.subject, it.read_time?))).collect();
    let mut findings = Vec::new();
    for (cell, state) in plant.cells.iter().zip(&overview.cells) {
        let leader = state.leader.as_ref().and_then(|it| reports.get(it)?.as_ref().ok());
        let Some(leader) = leader else { continue };
        for view in leader.snapshot.cell(&cell.name).into_iter().flat_map(|it| &it.controllers) {
            let Some(device) = cell.controller(&view.name) else { continue };
            let subject = format!("{}/{}", cell.name, device.name);
            let deadline = plant.deadline_of(device);
            // A node that was short of CPU may take its own slowness for the device's.
            let read_time = read_times.get(&subject).filter(|_| !leader.was_behind());
            findings.extend(
                read_time.and_then(|&it| judge_speed(&subject, it, view, device, deadline)),
            );
            let dead_unit = view.dead_unit_us.map(Duration::from_micros);
            if dead_unit.is_some() || !state.controllers_down.contains(&view.name) {
                findings.extend(gateway::judge(&subject, dead_unit, device, deadline));
            }
        }
    }
    findings
}

/// Our own `read_time` includes the queue, and the leader's includes any stall, so the shorter counts.
fn judge_speed(
    subject: &str,
    read_time: Duration,
    leader: &ControllerSnapshot,
    device: &Controller,
    deadline: Duration,
) -> Option<Finding> {
    let busy = read_time.min(Duration::from_micros(leader.answer_us) + device.gap);
    let found =
        judge(subject, " from its leader", Survey { busy, ..Survey::default() }, device, deadline);
    // It needn't fail, since the leader may have given the writes a connection of their own.
    (found.verdict != Verdict::Pass).then_some(Finding { verdict: Verdict::Warn, ..found })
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
                Some(findings) => {
                    let ports = ports::examine(cell, controller, towards_stations(plant, cell));
                    Some(findings.into_iter().chain(ports).collect())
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
fn examine_in_place(plant: &Plant, cell: &Cell, device: &Controller) -> Option<Vec<Finding>> {
    let interface = towards_stations(plant, cell);
    let survey = survey(device, Way::BesideStations(interface)).ok()?;
    let (subject, deadline) = (format!("{}/{}", cell.name, device.name), plant.deadline_of(device));
    let speed = judge(&subject, " on the stations' network", survey, device, deadline);
    Some(
        [speed]
            .into_iter()
            .chain(gateway::examine(&subject, device, interface, deadline))
            .collect(),
    )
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
    let dead_unit = (survey.is_ok() && gate.is_none())
        .then(|| gateway::examine(&subject, device, None, plant.deadline_of(device)));
    let finding = match (survey, gate) {
        (Ok(survey), None) => judge(&subject, "", survey, device, plant.deadline_of(device)),
        // This time includes the wait behind other stations' polls. The leader knows the device's own.
        (Ok(Survey { busy, .. }), Some(Node { name, .. })) => {
            let detail = format!("a read through {name} takes {:.2} ms", busy.as_secs_f64() * 1e3);
            Finding { read_time: Some(busy), ..Finding::new(Verdict::Pass, &subject, detail) }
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
    Some([finding].into_iter().chain(floating).chain(dead_unit.flatten()).collect())
}

/// The settings with which to read `device` through the gate at `address`.
fn as_station(device: &Controller, address: Address) -> Controller {
    let Controller { timeout, probe, probe_unit, gap, .. } = *device;
    Controller { address, timeout, probe, probe_unit, gap, ..Controller::default() }
}
