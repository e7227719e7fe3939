//! What counts as trouble, and what to do about each kind.

use std::collections::{BTreeMap, BTreeSet};

use qgate_cell::Phase;
use qgate_chain::DropReason;
use qgate_config::{FencePolicy, Plant};
use serde::Serialize;

use super::Health::{self, Critical, Warning};
use super::text::counted;
use super::{Reports, Views};
use crate::{Activity, CellSnapshot, ClientError, FenceMode, LineState, Report};

/// Twenty-five seconds of a busy cell's flood.
const LAG_RECORDS_MAX: u64 = 10_000;
const ELECTIONS_PER_MINUTE_MAX: u64 = 5;

/// One kind of trouble, with everything that has it.
#[derive(Clone, Debug, Serialize)]
pub struct Problem {
    /// Critical, or a warning.
    pub severity: Health,
    /// What is wrong.
    pub title: String,
    /// What to do.
    pub advice: String,
    /// The nodes at fault.
    pub nodes: BTreeSet<String>,
    /// The cells that suffer.
    pub cells: BTreeSet<String>,
    /// The controllers at fault, each as `CELL/NAME`.
    pub controllers: BTreeSet<String>,
}

/// The plant's problems, worst first.
pub(super) fn find(plant: &Plant, reports: &Reports, cells: &[Views<'_>]) -> Vec<Problem> {
    let mut found = Found::default();
    for views in cells.iter().filter(|views| !views.is_writable()) {
        found.unwritable(views, reports);
    }
    let fingerprint = plant.fingerprint().to_string();
    for node in plant.nodes.iter().map(|node| &*node.name) {
        match reports.get(node) {
            Some(Ok(report)) => found.node(plant, &fingerprint, node, report),
            Some(Err(error)) => found.unreachable(plant, node, error),
            None => found.unreachable(plant, node, &ClientError::Silent),
        }
    }
    for views in cells {
        for &(node, view) in &views.by_node {
            found.replica(node, view);
            found.controllers(node, view);
            found.links(views, node, reports);
        }
    }
    found.losses(cells);
    found.problems.sort_by_key(|problem| problem.severity);
    found.problems
}

#[derive(Default)]
struct Found {
    problems: Vec<Problem>,
    by_title: BTreeMap<String, usize>,
}

impl Found {
    fn add(&mut self, severity: Health, title: &str, advice: &str) -> &mut Problem {
        let index = *self.by_title.entry(title.to_owned()).or_insert(self.problems.len());
        if index == self.problems.len() {
            let (title, advice) = (title.to_owned(), advice.to_owned());
            let (nodes, cells, controllers) = Default::default();
            self.problems.push(Problem { severity, title, advice, nodes, cells, controllers });
        }
        &mut self.problems[index]
    }

    fn unwritable(&mut self, views: &Views<'_>, reports: &Reports) {
        let answering = |node: &&String| views.by_node.iter().any(|(name, _)| name == node);
        let recovering = views.iter().any(|view| view.status.phase == Phase::Recovering);
        let running = views.cell.nodes.iter().filter(|n| matches!(reports.get(*n), Some(Ok(_))));
        let (title, advice) = match (views.by_node.len(), recovering) {
            (guarding, _) if guarding < running.count() => (
                "Writes are refused: running nodes lack the cell",
                "Give them the plant file that has it, and have them reload it.",
            ),
            (0, _) => (
                "No node of the cell answers",
                "Check that the nodes are running, and that this machine reaches their admin ports.",
            ),
            (1, _) => (
                "Writes are refused: two of three nodes are down",
                "Start one of them. If its disk is gone, start both, each on an empty folder.",
            ),
            (2, true) => (
                "Writes are refused: a node can't recover while another is down",
                "Start the missing node, on an empty folder if need be. If it is gone for good, \
                 run `qgate declare-lost PLANT --node NAME`.",
            ),
            (_, true) => (
                "Writes are refused while nodes recover",
                "Wait for them to catch up. If that stalls, check the links between their peer ports.",
            ),
            (_, false) => (
                "Writes are refused: the nodes have no leader, or no two can flush",
                "Check the network between their peer ports, and their disks.",
            ),
        };
        let problem = self.add(Critical, title, advice).cell(&views.cell.name);
        problem.nodes.extend(views.cell.nodes.iter().filter(|node| !answering(node)).cloned());
    }

    fn unreachable(&mut self, plant: &Plant, node: &str, error: &ClientError) {
        let advice = match error {
            ClientError::Distrust(_) => {
                "Make sure that this machine and the node have the same key folder. If they do, \
                 something else is answering at the node's address."
            }
            _ => {
                "Start the node or mend its network, since its cells have no spare. To \
                 replace a dead machine, start the same name on an empty folder."
            }
        };
        let problem = self.add(Warning, &format!("Node unreachable: {error}"), advice).node(node);
        problem.cells.extend(plant.cells_of(node).map(|cell| cell.name.clone()));
    }

    fn node(&mut self, plant: &Plant, fingerprint: &str, node: &str, report: &Report) {
        let (snapshot, disk) = (&report.snapshot, &report.snapshot.disk);
        let mut flag = |severity, title: &str, advice: &str| {
            self.add(severity, title, advice).node(node);
        };
        let free = |parts: u64| disk.free_bytes < disk.total_bytes / parts;
        let make_room = "Archive old history with `qgate archive`, or enlarge the disk. A node \
                         whose disk is full stops.";
        // Nodes are listed together by title, so each title has one severity.
        match disk.days_left {
            Some(..2.0) => flag(Critical, "Disk full in under 2 days", make_room),
            _ if free(100) => flag(Critical, "Disk over 99% full", make_room),
            Some(days @ ..14.0) => {
                flag(Warning, &format!("Disk full in {days:.0} days"), make_room)
            }
            _ if free(20) => flag(Warning, "Disk over 95% full", make_room),
            _ => {}
        }
        let slow = |us: u64| u128::from(us) > plant.deadline.as_micros() * 2 / 5;
        if report.recent_flushes.quantile_us(0.99).is_some_and(slow) {
            let advice = "Find what else is using the disk, or replace it. Writes are safe while \
                          the other two nodes flush quickly.";
            flag(Warning, "Flushes take much of the deadline", advice);
        }
        let has_this_file = snapshot.plant_digest.starts_with(fingerprint);
        if snapshot.fence == FenceMode::Off && plant.fence != FencePolicy::Off && has_this_file {
            let advice = "The node sends nothing to the controllers that it can't fence. Its log \
                          says what is in the way, and so does `qgate doctor` on its machine.";
            flag(Critical, "The fence is down", advice);
        } else if snapshot.fence == FenceMode::Off {
            let advice = "A paused node could let a late write out. Remove `fence = \"off\"` from \
                          the plant file, and check the node's privileges with `qgate doctor`.";
            flag(Warning, "The fence is off", advice);
        }
        if let Some(error) = &snapshot.reload_error {
            let advice = "The node runs on the file that it had before. Correct the new one.";
            flag(Warning, &format!("A changed plant file was refused: {error}"), advice);
        }
        if !has_this_file {
            let advice = "Give every machine the same file, and have the nodes reload it.";
            flag(Warning, "The node's plant file differs from this one", advice);
        }
    }

    fn replica(&mut self, node: &str, view: &CellSnapshot) {
        let (cell, status) = (&*view.name, &view.status);
        match status.phase {
            Phase::Active => {}
            Phase::Recovering => {
                let advice = "It rejoins by itself once both peers have answered and it has caught \
                              up. Leave the other two running until then.";
                self.add(Warning, "Node recovering", advice).node(node).cell(cell);
            }
            Phase::Halted => {
                let advice = "This may be tampering. Copy the three data folders as evidence, and \
                              run `qgate verify` on them.";
                self.add(Critical, "Chains contradict each other", advice).node(node).cell(cell);
            }
        }
        for damage in &view.damage {
            let advice = "The node keeps the evidence and repairs itself from a peer. Check its \
                          disk, and run `qgate verify` on the cell's three folders.";
            self.add(Critical, &format!("History at fault: {damage}"), advice)
                .node(node)
                .cell(cell);
        }
        if let Some(lost) = &status.lost {
            let advice = "Its cells have no spare. Start the same name on an empty folder.";
            self.add(Warning, "Node declared lost", advice).node(lost).cell(cell);
        }
        for (peer, lag) in &status.lag {
            if *lag > LAG_RECORDS_MAX && !status.silent.contains(peer) {
                let advice = "Unless it is catching up after a stop, check its disk and network.";
                self.add(Warning, "Node far behind its leader", advice).node(peer).cell(cell);
            }
        }
    }

    /// A peer that doesn't answer us either is already listed. A moment's silence is not trouble,
    /// so this goes by the connection.
    fn links(&mut self, views: &Views<'_>, node: &str, reports: &Reports) {
        let answers = |peer: &str| views.by_node.iter().any(|&(name, _)| name == peer);
        let peers = reports[node].iter().flat_map(|report| &report.snapshot.peers);
        for peer in peers.filter(|peer| !peer.connected && answers(&peer.name)) {
            let cause = peer.error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
            let title = format!("Running nodes have no link{cause}");
            let advice = "Check the network between their peer ports, and their key folders.";
            self.add(Warning, &title, advice).node(node).node(&peer.name).cell(&views.cell.name);
        }
    }

    fn controllers(&mut self, node: &str, view: &CellSnapshot) {
        let leads = view.status.leader.as_deref() == Some(node);
        for controller in &view.controllers {
            let diagnosis = controller.diagnosis.as_deref();
            let problem = match (controller.line, diagnosis) {
                (LineState::Down, _) if leads => {
                    let advice = "Check the device's power and cable, and its address in the \
                                  plant file. The cell's page in the console has the last error.";
                    self.add(Critical, "Controller unreachable", advice)
                }
                (LineState::Up, Some(diagnosis)) => {
                    let advice = "See docs/devices.md for the controller's settings.";
                    self.add(Warning, &format!("Controller misbehaving: {diagnosis}"), advice)
                }
                _ => continue,
            };
            problem
                .cell(&view.name)
                .controllers
                .insert(format!("{}/{}", view.name, controller.name));
        }
    }

    fn losses(&mut self, cells: &[Views<'_>]) {
        let mut tally = |noun: &str, what: &str, advice: &str, count: &dyn Fn(&Activity) -> u64| {
            let total = cells.iter().map(|views| count(&views.minute)).sum();
            for views in cells.iter().filter(|views| count(&views.minute) > 0) {
                let title = format!("{} {what}", counted(total, noun));
                self.add(Warning, &title, advice).cell(&views.cell.name);
            }
        };
        let advice = "Find them with `qgate log --outcome in_doubt`, and check those registers on \
                      the controller. They are never sent again.";
        tally("write", "in doubt in the last minute", advice, &|minute| minute.in_doubt);
        for reason in DropReason::ALL {
            let (cause, advice) = explain(reason);
            let what = format!("dropped in the last minute: {cause}");
            tally("write", &what, advice, &|minute| minute.dropped[reason as usize]);
        }
        let advice = "The cell had no quorum, or its node was overloaded. Stations saw timeouts.";
        tally("write", "refused in the last minute", advice, &|minute| minute.refused);
        let advice = "None was forwarded. The nodes' logs name the stations that sent them.";
        tally("malformed frame", "in the last minute", advice, &|minute| minute.malformed);

        for views in cells.iter().filter(|v| v.minute.elections > ELECTIONS_PER_MINUTE_MAX) {
            let title = format!("Over {ELECTIONS_PER_MINUTE_MAX} leaders in a minute");
            let advice = "Look for a lossy link, or a machine that is short of CPU.";
            self.add(Warning, &title, advice).cell(&views.cell.name);
        }
    }
}

fn explain(reason: DropReason) -> (&'static str, &'static str) {
    let failover = "This follows the loss of a leader. If it goes on, check the nodes' links.";
    match reason {
        DropReason::Late => {
            ("too late for the leader", "Look for a node that is short of CPU, or a slow link.")
        }
        DropReason::NoQuorum => {
            ("not on two disks in time", "Check the nodes' flush times with `qgate doctor`.")
        }
        DropReason::Held => ("held for an earlier leader", failover),
        DropReason::ControllerBusy => (
            "the controller was busy",
            "Poll it less often, or raise its `max_in_flight` if it can take more.",
        ),
        DropReason::ControllerDown => {
            ("the controller was unreachable", "Check the device and its network.")
        }
        DropReason::Overload => (
            "a queue was full",
            "Find the station that floods, or spread the cells over more nodes.",
        ),
        DropReason::LeaderLost => ("the leader was lost", failover),
        DropReason::Denied => (
            "the rules forbid the write",
            "Find the station with `qgate log --outcome dropped`, and check its rules.",
        ),
        DropReason::AddressMoved => ("the address had moved to another node", failover),
    }
}

impl Problem {
    fn node(&mut self, name: &str) -> &mut Self {
        self.nodes.insert(name.to_owned());
        self
    }

    fn cell(&mut self, name: &str) -> &mut Self {
        self.cells.insert(name.to_owned());
        self
    }
}
