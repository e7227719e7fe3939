//! Trouble with a cell's quorum, its replicas and the links between them.

use std::collections::BTreeSet;

use qgate_cell::Phase;
use qgate_config::Plant;

use super::{CABLES_FIRST, Found, REPLACE_LAST, may_miss_release};
use crate::CellSnapshot;
use crate::overview::Health::{Critical, Warning};
use crate::overview::{Reports, Views};

/// Twenty-five seconds of a busy cell's flood.
const LAG_RECORDS_MAX: u64 = 10_000;

impl Found {
    pub(super) fn unwritable(&mut self, plant: &Plant, views: &Views<'_>, reports: &Reports) {
        if let nodes @ [_, ..] = views.incomplete_disks() {
            if views.iter().all(|view| view.is_past_unknown && view.status.term == 0) {
                return self.unproven(views, reports);
            }
            let (title, advice) = match views.iter().any(|view| view.status.waits_on_copies) {
                true => (
                    "Writes are refused: the data folders were restored or copied",
                    "Two nodes or more lack their original folders, so the newest records may be \
                     missing. If the originals exist, stop the nodes and start them on \
                     those. Otherwise run `qgate accept-loss PLANT --cell NAME`, and the cell goes \
                     on from the newest copy.",
                ),
                false => (
                    "Writes are refused: two disks are empty or damaged",
                    "Records that only those two disks held would be lost. If either of the \
                     old data folders exists, stop that node and start it on the old folder. \
                     Only if both are destroyed, run `qgate accept-loss PLANT --cell NAME`.",
                ),
            };
            self.add(Critical, title, advice).cell(&views.cell.name).nodes.extend(nodes.to_vec());
            return;
        }
        if self.restart_wait(views) {
            return;
        }
        let answering = |node: &&String| views.by_node.iter().any(|(name, _)| name == node);
        let recovering = views.iter().any(|view| view.status.phase == Phase::Recovering);
        let running = views.cell.nodes.iter().filter(|n| matches!(reports.get(*n), Some(Ok(_))));
        let (title, advice) = match (views.by_node.len(), recovering) {
            (guarding, _) if guarding < running.count() => (
                "Writes are refused: running nodes lack the cell",
                "Bring them the plant file that has it, with `qgate apply PLANT --reason TEXT`.".into(),
            ),
            (0, _) => (
                "No node of the cell answers",
                "Check that the nodes are running, and that this machine reaches their admin ports."
                    .into(),
            ),
            (1, _) => (
                "Two of three nodes don't answer, and the third refuses writes",
                format!(
                    "If it is cut off, the other two may be taking writes: check its network, or ask \
                     from another machine. If they are down, start both on their own data folders, \
                     which may hold records that it lacks. {REPLACE_LAST}"
                ),
            ),
            (2, _) if views.is_unborn() => (
                "Writes are refused: a new cell waits for its third node",
                "A cell begins once all three of its nodes run it. Start the missing one.".into(),
            ),
            _ if views.iter().any(CellSnapshot::is_stalled) => (
                "Writes are refused: a disk has stalled, and no two other nodes can flush",
                "Start any node that is down, and mend the disk that another problem here names."
                    .into(),
            ),
            (2, true) => (
                "Writes are refused: a node can't recover while another is down",
                format!(
                    "Start the missing node on its own data folder. {REPLACE_LAST} If there is no \
                     machine for it, see `qgate declare-lost --help`."
                ),
            ),
            (_, true) => (
                "Writes are refused while nodes recover",
                "Wait for them to catch up. If that stalls, check the links between the nodes."
                    .into(),
            ),
            (_, false) => (
                "Writes are refused: the nodes have no leader, or no two can flush",
                "Check the network between their peer ports, and their disks.".into(),
            ),
        };
        let problem = self.add(Critical, title, &advice).cell(&views.cell.name);
        if views.cell.nodes.iter().any(|node| may_miss_release(plant, node, reports)) {
            problem.advice = format!("{CABLES_FIRST} {advice}");
        }
        problem.nodes.extend(views.cell.nodes.iter().filter(|node| !answering(node)).cloned());
    }

    fn unproven(&mut self, views: &Views<'_>, reports: &Reports) {
        let mut nodes = views.cell.nodes.iter().filter_map(|node| reports.get(node)?.as_ref().ok());
        if nodes.any(|node| node.snapshot.awaiting_consent.contains(&views.cell.name)) {
            let title =
                "Writes are refused: the disks are empty, and the cell awaits an administrator";
            let advice = "A new cell begins when an administrator runs `qgate status PLANT` with \
                          the key folder that planned it, and not with a copy. If the cell has run \
                          before, start the nodes on their old data folders, or if those are \
                          destroyed, run `qgate accept-loss PLANT --cell NAME`. If it has never run, \
                          use `qgate init PLANT --forget NAME`, and then apply the change.";
            self.add(Critical, title, advice).cell(&views.cell.name);
            return;
        }
        if views.iter().all(|view| view.awaited.is_empty()) {
            let title =
                "Writes are refused: the disks are empty, and nothing says that the cell is new";
            let advice = "An older version planned it. If it has never run, use `qgate init PLANT \
                          --forget NAME`, and then apply the change. Otherwise start the nodes \
                          on their old data folders, or if those are destroyed, run `qgate \
                          accept-loss PLANT --cell NAME`.";
            self.add(Critical, title, advice).cell(&views.cell.name);
            return;
        }
        let title = "Writes are refused: the cell may have run on other nodes";
        let advice = "These nodes would know, and haven't answered. Start one of them, and apply \
                      the plant file. If none can be started, see that they stay off, and run \
                      `qgate accept-loss PLANT --cell NAME`.";
        let awaited = BTreeSet::from_iter(views.iter().flat_map(|view| view.awaited.clone()));
        self.add(Critical, title, advice).cell(&views.cell.name).nodes.extend(awaited);
    }

    pub(super) fn release(&mut self, views: &Views<'_>) {
        const UNDO: &str = "`qgate release PLANT --cell NAME --undo`";
        if views.is_released() && views.by_node.len() < views.cell.nodes.len() {
            let title = "Released, but a node that doesn't answer may still serve stations";
            let advice = format!(
                "If the release missed it, keep it switched off or unplugged from the stations' \
                 switch while any controller is cabled there. Once it is back, run `qgate release \
                 PLANT --cell NAME` again, or move the cables back and run {UNDO}."
            );
            let missed = views.cell.nodes.iter().filter(|node| views.of_node(node).is_none());
            self.add(Critical, title, &advice).cell(&views.cell.name).nodes.extend(missed.cloned());
        } else if views.is_released() {
            let advice = format!("To guard it again, move its cables back and run {UNDO}.");
            let title = "Released: the gate serves no station, and direct writes aren't logged";
            self.add(Critical, title, &advice).cell(&views.cell.name);
        } else {
            let advice = format!("Run `qgate release PLANT --cell NAME` again, or {UNDO}.");
            let problem = self.add(Critical, "Released on only some of its nodes", &advice);
            problem.cell(&views.cell.name).nodes.extend(views.released_on().map(str::to_owned));
        }
    }

    pub(super) fn replica(&mut self, node: &str, view: &CellSnapshot) {
        let (cell, status) = (&*view.name, &view.status);
        match status.phase {
            Phase::Active => {}
            Phase::Recovering => {
                let advice = "It rejoins by itself once both peers have answered and it has caught \
                              up. Leave the other two running until then.";
                self.add(Warning, "Node recovering", advice).node(node).cell(cell);
            }
            Phase::Halted => {
                let advice = "If a loss was accepted while the node was away, stop it, keep a copy \
                              of its whole data folder, remove history/CELL there, and start it. \
                              Otherwise this may be tampering. Copy the three data folders as \
                              evidence, and run `qgate verify PLANT DIR...` on them.";
                self.add(Critical, "Chains contradict each other", advice).node(node).cell(cell);
            }
        }
        if view.is_stalled() {
            let advice = "Its cells have no spare, so stop none of their other nodes. Find what \
                          holds the disk up, or replace the node.";
            self.add(Warning, "A disk has stopped flushing", advice).node(node).cell(cell);
        }
        if status.keeps_stalling {
            let advice = "Its peers take its leads and addresses until that has ended. Find what \
                          takes its cores away, such as other work, a CPU quota or a hypervisor.";
            self.add(Warning, "Node keeps stalling", advice).node(node).cell(cell);
        }
        if status.is_distant {
            let advice = "Its round trips to both peers take too much of the deadline, so they take \
                          its leads and addresses. Check its network, and its load.";
            self.add(Warning, "Node is slow to reach", advice).node(node).cell(cell);
        }
        for damage in &view.damage {
            let advice = "The node keeps the evidence and repairs itself if a peer has a sound \
                          copy. Check its disk, and run `qgate verify PLANT DIR...` on the cell's \
                          folders. While no node has one, a new node can't catch up.";
            self.add(Critical, &format!("History at fault: {damage}"), advice)
                .node(node)
                .cell(cell);
        }
        if let Some(lost) = &status.lost {
            let advice = format!("Its cells have no spare until it runs again. {REPLACE_LAST}");
            self.add(Warning, "Node declared lost", &advice).node(lost).cell(cell);
        }
        for (peer, lag) in &status.lag {
            if *lag > LAG_RECORDS_MAX && !status.silent.contains(peer) {
                let advice = "Unless it is catching up after a stop, check its disk and network.";
                self.add(Warning, "Node far behind its leader", advice).node(peer).cell(cell);
            }
        }
    }
}
