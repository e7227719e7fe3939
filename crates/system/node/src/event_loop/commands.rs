//! What the event loop does for other threads.

use std::io;
use std::time::Duration;

use foldhash::HashMap;
use qgate_cell::{CellConfig, CellId, ControllerConfig, ControllerId, Now, RepeatRules};
use qgate_chain::Members;
use qgate_config::keys::Placement;
use qgate_config::{Cell, Controller, Plant};
use qgate_device::allows_further_connections;
use qgate_fence::Fence;
use qgate_paths::Path;
use qgate_shard::PortPlan;
use qgate_shard::throttle::Throttle;

use super::{Guarded, Shard, System};
use crate::command::{CellPlan, Command, LoopPlan};
use crate::{Engine, clock, placement, revisions};

impl System {
    pub(super) fn handle_command(&mut self, shard: &mut Shard, command: Command) -> io::Result<()> {
        let now = clock::now();
        // An answer that can't be sent is one that the asker has stopped waiting for.
        match command {
            Command::Connected { peer, lane, channel } => {
                self.peers.handle_connected(&mut shard.engine, &peer, lane, channel)?;
            }
            Command::PeerLoops { peer, count } => {
                self.peers.handle_loops(&mut shard.engine, &peer, count)?
            }
            Command::Unreachable { peer, error } => self.peers.handle_unreachable(&peer, error),
            Command::Apply(plan, done) => {
                // A snapshot shows one plan.
                while !self.snapshots.is_empty() {
                    self.advance_snapshot(shard);
                }
                self.apply(shard, now, plan)?;
                shard.engine.journal().flush_for(done);
            }
            Command::Note(topic, text) => {
                self.cells.keys().for_each(|&id| shard.engine.handle_note(now, id, topic, &text));
            }
            Command::Paths(paths) => {
                self.paths = paths;
                self.report_paths(shard, now);
            }
            Command::Snapshot(answer) => self.begin_snapshot(shard, answer),
            Command::WithEngine(act) => act(&mut shard.engine, now),
            Command::Leave => shard.begin_leaving(now),
        }
        Ok(())
    }

    fn apply(
        &mut self,
        shard: &mut Shard,
        now: Now,
        LoopPlan { setup, mut cells }: LoopPlan,
    ) -> io::Result<()> {
        let mut removed = std::mem::take(&mut self.cells);
        let mut cells_on = HashMap::<&String, u32>::default();
        for node in setup.plant.cells.iter().flat_map(|cell| &cell.nodes) {
            *cells_on.entry(node).or_default() += 1;
        }
        // A node on another machine would reach even a loopback controller over a wire.
        let mut hosts = setup.plant.nodes.iter().filter_map(|node| node.host.parse().ok());
        let local_fence = hosts.all(qgate_netlink::is_own).then(|| self.fence.clone());
        let restart_after = setup.plant.restart_with_two_after_s.map(Duration::from_secs);
        shard.engine.set_restart_with_two_after(restart_after);
        for CellPlan { cell, restored, released_since, .. } in &mut cells {
            let id = CellId::of(&cell.name);
            let configure = |it| engine_controller(&setup.plant, local_fence.as_ref(), cell, it);
            let controllers = cell.controllers.iter().map(configure).collect();
            let members = placement::succession(&cell.name, cell.nodes.clone());
            let rank = members.iter().position(|member| *member == setup.name).unwrap_or(0) as u8;
            match restored.take() {
                Some(restored) => {
                    let name = cell.name.clone();
                    shard.engine.add_cell(now, CellConfig { name, members, controllers }, restored);
                }
                None => shard.engine.set_controllers(id, controllers),
            }
            let most_cells = cell.nodes.iter().map(|node| cells_on[node]).max();
            shard.engine.share_disk_among(id, most_cells.unwrap_or(1));
            if let Some(Placement { nodes, since, .. }) =
                setup.roster.placement(&cell.name).cloned()
            {
                shard.engine.set_members(now, id, Members { nodes, since }, rank);
            }
            shard.engine.set_revision(now, id, setup.keys.revision());
            revisions::run(&mut shard.engine, now, &setup, &cell.name);
            shard.engine.set_past(now, id, setup.past_of(&cell.name));
            shard.engine.set_released(now, id, *released_since);
            let changed = removed.remove(&id).is_some_and(|before| before.changed);
            let change_log = Throttle::default();
            let (cell, is_released) = (cell.clone(), released_since.is_some());
            self.cells.insert(id, Guarded { cell, is_released, change_log, changed });
        }

        let (mut controllers, mut ports) = (Vec::new(), Vec::new());
        for &CellPlan { ref cell, ref listeners, released_since, .. } in &cells {
            let is_released = released_since.is_some();
            for (settings, listeners) in cell.controllers.iter().zip(listeners) {
                let controller = controller_id(&shard.engine, cell, settings);
                controllers.extend((!is_released).then_some((controller, settings)));
                ports.extend(listeners.iter().map(|listener| PortPlan {
                    listener: listener.clone(),
                    cell: cell.name.clone(),
                    controller,
                    settings: settings.clone(),
                    plant: setup.plant.clone(),
                    rules: setup.rules.clone(),
                    is_released,
                }));
            }
        }
        // A cell that is removed below could no longer count the writes that lie unread.
        shard.stations.set_ports(&mut shard.engine, ports)?;
        self.addresses.set_cells(&mut shard.engine, now, cells.iter().map(|plan| &plan.cell));
        // Lines go before their cells, so that they can hand back what they have in flight.
        shard.set_lines(self, &controllers);
        self.report_paths(shard, now);
        removed.into_keys().for_each(|id| shard.engine.remove_cell(id));

        self.peers.apply(&mut shard.engine, setup)
    }

    fn report_paths(&self, shard: &mut Shard, now: Now) {
        for &Guarded { ref cell, is_released, .. } in self.cells.values() {
            for settings in &cell.controllers {
                let id = controller_id(&shard.engine, cell, settings);
                let is_cut = is_released || self.paths.to(settings) == Path::Cut;
                shard.engine.handle_path(now, id, is_cut);
                // It must leave the lead to a node that still serves the cell.
                if is_released {
                    shard.engine.handle_reach(now, id, false);
                }
            }
        }
    }
}

pub(super) fn controller_id(engine: &Engine, cell: &Cell, controller: &Controller) -> ControllerId {
    let id = engine.controller(CellId::of(&cell.name), &controller.name);
    id.expect("the engine has been given the controller")
}

fn engine_controller(
    plant: &Plant,
    local_fence: Option<&Fence>,
    cell: &Cell,
    controller: &Controller,
) -> ControllerConfig {
    let is_fenced_loopback = local_fence
        .zip(controller.address.host.parse().ok())
        .is_some_and(|(it, ip)| it.is_fenced_loopback(ip));
    ControllerConfig {
        name: controller.name.as_str().into(),
        id: revisions::device_id(controller),
        meanings: revisions::meanings(controller),
        device: cell.device_of(controller),
        deadline: plant.deadline_of(controller),
        transit_max: if is_fenced_loopback { Duration::ZERO } else { plant.transit_max() },
        timeout: controller.timeout,
        max_in_flight: controller.max_in_flight,
        polls_without_leader: takes_two_nodes(controller),
        is_serial: !allows_further_connections(controller),
        broadcast_unit_0: controller.broadcast_unit_0,
        repeats: RepeatRules {
            window_max: controller.repeat_window,
            run_once: controller.run_once.clone(),
            logged_reads: controller.logged_reads.clone(),
            tells_of_drops: controller.on_drop == qgate_config::OnDrop::Exception,
        },
        watch: controller.watch.clone(),
        interlocks: qgate_config::Interlocks::of(controller, &cell.controllers).map(Box::new),
        commanders: plant.commanders(controller).map(|all| qgate_config::Commanders {
            stations: all.cloned().collect(),
            watchdog: controller.watchdog,
        }),
    }
}

/// Two nodes would keep no pause between their requests, and without ids would mix up the replies.
fn takes_two_nodes(controller: &Controller) -> bool {
    controller.max_connections != Some(1) && allows_further_connections(controller)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_that_needs_a_pause_is_polled_only_by_its_leader() {
        let with_gap = |ms| Controller { gap: Duration::from_millis(ms), ..Controller::default() };
        assert_eq!([0, 100].map(|ms| takes_two_nodes(&with_gap(ms))), [true, false]);
    }
}
