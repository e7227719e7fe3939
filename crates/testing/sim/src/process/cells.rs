//! Gives a process its cells, at its start or once it's already talking to its peers.

use std::sync::Arc;

use qgate_cell::{Restored, Tenure};
use qgate_chain::{Members, Topic};
use qgate_config::{Controller, OnDrop, OnFailover, Plant, Protocol};
use qgate_shard::{Listener, PortPlan};

use super::{Input, Shard, System};
use crate::env::Action;
use crate::field::Caller;
use crate::settings::{cell_name, controller_name};
use crate::station::Ids;

/// The cells that a process has yet to guard.
pub(super) struct Unadded {
    pub(super) restored: Vec<Restored>,
    pub(super) roster: Members,
    /// What has come for them meanwhile, other than from peers.
    pub(super) inputs: Vec<Input>,
}

impl System<'_> {
    pub(super) fn add_cells(&mut self, shard: &mut Shard) {
        let Unadded { restored, roster, inputs } =
            self.host.unadded.take().expect("it's done once");
        let (now, caller, env) = (self.read_clocks(), self.caller, &mut *self.env);
        let (settings, engine) = (&env.settings, &mut shard.engine);
        engine.set_restart_with_two_after(settings.restart_with_two_after);
        for (cell, restored) in restored.into_iter().enumerate() {
            let id = engine.add_cell(now, settings.cell_config(cell, &roster.nodes), restored);
            engine.run_files(now, id, Box::new(crate::Revision::FILES));
            engine.set_members(now, id, roster.clone(), rank(caller, cell));
            self.host.peers.follow(engine, id, caller.name);
            engine.set_addresses(now, id, settings.address_config(cell));
            engine.handle_note(now, id, Topic::Started, &format!("process {}", caller.process));
        }
        for address in settings.addresses() {
            let standing = env.addresses.standing(caller.node, address, Tenure::None);
            engine.handle_standing(
                now,
                env.cell_ids[address.cell(settings)],
                address.ip(),
                standing,
            );
        }
        if settings.addresses().next().is_some() {
            env.at(env.now, Action::Speak { process: caller.process, repeats: true });
        }
        for number in 0..env.settings.controllers() {
            let cell = env.cell_ids[env.settings.cell_of(number)];
            let id = engine.controller(cell, &controller_name(number)).expect("it was configured");
            self.host.controllers.push(id);
        }
        let settings = env.settings.line_settings();
        let lines = Vec::from_iter(self.host.controllers.iter().map(|&id| (id, &settings)));
        shard.set_lines(self, &lines);
        shard.stations.set_ports(&mut shard.engine, self.ports()).expect("no call fails");
        inputs.into_iter().rev().for_each(|input| self.host.unread.push_front(input));
    }

    fn ports(&self) -> Vec<PortPlan<usize>> {
        let (settings, count) = (&self.env.settings, self.env.settings.controllers());
        let all_hosts = (!settings.probes_stations).then(|| "0.0.0.0/0".parse().expect("a subnet"));
        let (deadline, unprobed_hosts) = (settings.timing.deadline, Vec::from_iter(all_hosts));
        let on_failover =
            if settings.keeps_connections { OnFailover::Keep } else { OnFailover::Reset };
        let plant = Arc::new(Plant { deadline, unprobed_hosts, on_failover, ..Plant::default() });
        let plan = |port: usize| {
            let (number, is_floating) = (port % count, port >= count);
            let mut stations = self.env.stations.iter().filter(|it| it.controller == number);
            // Only the port hears of RTU. The line goes on speaking Modbus TCP.
            let takes_rtu = stations.any(|it| it.ids == Ids::Rtu);
            PortPlan {
                listener: Arc::new(Listener {
                    socket: port,
                    is_floating,
                    opened_at: self.host.started_at,
                }),
                cell: cell_name(settings.cell_of(number)),
                controller: self.host.controllers[number],
                settings: Controller {
                    name: controller_name(number),
                    deadline: settings.controller_deadline,
                    protocol: if takes_rtu { Protocol::RtuOverTcp } else { Protocol::Tcp },
                    on_drop: if settings.tells_of_drops {
                        OnDrop::Exception
                    } else {
                        OnDrop::Silence
                    },
                    ..settings.line_settings()
                },
                plant: plant.clone(),
                rules: Arc::default(),
                is_released: false,
            }
        };
        (0..count * if settings.floating_addresses { 2 } else { 1 }).map(plan).collect()
    }
}

/// Cell `n` prefers node `n % 3`, and then the next ones.
pub(super) fn rank(caller: Caller, cell: usize) -> u8 {
    ((caller.node + 3 - cell % 3) % 3) as u8
}
