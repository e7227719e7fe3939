//! Trouble with a node as a whole: its machine, its disk, its fence and its plant file.

use qgate_config::{FencePolicy, Plant};

use super::{CABLES_FIRST, ELSEWHERE, Found, MOVE_IT, REPLACE_LAST, may_miss_release};
use crate::overview::Health::{Critical, Warning};
use crate::overview::Reports;
use crate::{ClientError, FenceMode, Report};

impl Found {
    pub(super) fn unreachable(
        &mut self,
        plant: &Plant,
        node: &str,
        error: &ClientError,
        reports: &Reports,
    ) {
        let mut title = format!("Node unreachable: {error}");
        let advice = match error {
            ClientError::Distrust(_) => {
                "Make sure that this machine and the node have the same key folder. If they do, \
                 something else is answering at the node's address."
                    .into()
            }
            ClientError::TokenRefused(_) => {
                "The node is running. Check the token in QGATE_TOKEN, or if that isn't set, that \
                 this machine and the node have the same key folder."
                    .into()
            }
            _ if may_miss_release(plant, node, reports) => {
                title += ", and it has a released cell";
                CABLES_FIRST.into()
            }
            _ => format!(
                "It is down, or out of this machine's reach. Start it or mend its network. \
                 {REPLACE_LAST}"
            ),
        };
        let problem = self.add(Warning, &title, &advice).node(node);
        problem.cells.extend(plant.cells_of(node).map(|cell| cell.name.clone()));
    }

    pub(super) fn node(&mut self, plant: &Plant, fingerprint: &str, node: &str, report: &Report) {
        let (snapshot, disk) = (&report.snapshot, &report.snapshot.disk);
        let mut flag = |severity, title: &str, advice: &str| {
            self.add(severity, title, advice).node(node);
        };
        let free = |parts: u64| disk.free_bytes < disk.total_bytes / parts;
        let make_room = "Archive old history with `qgate archive PLANT DIR --to PLACE --keep-days \
                         90`, or enlarge the disk. A node whose disk is full stops.";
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
        if let Some(error_ms) = snapshot.clock_error_ms {
            let way = if error_ms > 0 { "fast" } else { "slow" };
            let title = format!("The machine's clock is {} s {way}", (error_ms.abs() + 500) / 1000);
            let advice = "The node dates its records by its peers' time instead. Have NTP set \
                          the clocks, before a second one goes wrong.";
            flag(Warning, &title, advice);
        }
        if !snapshot.clock_disputes.is_empty() {
            let title =
                format!("Its clock differs from that of {}", snapshot.clock_disputes.join(" and "));
            let advice = "No third clock decides, so the log's times are in doubt. Have NTP set \
                          the clocks, and start any node that is down.";
            flag(Warning, &title, advice);
        }
        if snapshot.has_read_token {
            let advice = "Whoever gets its disk can read the whole plant. Delete keys/read.token \
                          there, run `qgate key replace-read PLANT`, and apply that.";
            flag(Warning, "The node has read.token", advice);
        }
        let has_this_file = snapshot.plant_digest.starts_with(fingerprint);
        if snapshot.fence == FenceMode::Off
            && plant.fence != FencePolicy::Off
            && has_this_file
            && snapshot.awaits_restart.is_none()
        {
            let advice = "The node sends nothing to the controllers that it can't fence. Its log \
                          says what is in the way, and so does \
                          `qgate doctor PLANT --node NAME --data DIR` on its machine.";
            flag(Critical, "The fence is down", advice);
        } else if snapshot.fence == FenceMode::Off {
            let advice = "A paused node could let a late write out. Remove `fence = \"off\"` from \
                          the plant file, and check the node's privileges with \
                          `qgate doctor PLANT --node NAME --data DIR`.";
            flag(Warning, "The fence is off", advice);
        }
        if let Some(error) = &snapshot.reload_error {
            let advice = "The node runs on the file that it had before. Correct the new one.";
            flag(Warning, &format!("A changed plant file was refused: {error}"), advice);
        }
        if let Some(error) = &snapshot.move_error {
            let advice = "The node tries again every second. Until it succeeds, it refuses the \
                          stations of any cell that it has left or has yet to join.";
            flag(Warning, &format!("The node can't finish a move: {error}"), advice);
        }
        if let Some(setting) = &snapshot.awaits_restart {
            let advice =
                "Restart one node of a cell after another. The rest of the revision is in force.";
            flag(Warning, &format!("A change to {setting} awaits a restart"), advice);
        }
        if !has_this_file && snapshot.revision.is_none() {
            let advice = "Give every machine the same file, and have the nodes reload it. Until \
                          then each node applies its own station rules.";
            flag(Warning, "The node's plant file differs from this one", advice);
        }
        let is_elsewhere = |name: &str| plant.cell(name).is_some_and(|cell| !cell.has_node(node));
        for cell in snapshot.cells.iter().filter(|cell| is_elsewhere(&cell.name)) {
            self.add(Critical, ELSEWHERE, MOVE_IT).node(node).cell(&cell.name);
        }
    }
}
