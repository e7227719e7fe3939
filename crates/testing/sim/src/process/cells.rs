//! Gives a process its cells, at its start or once it's already talking to its peers.

use qgate_cell::{Restored, Tenure};
use qgate_chain::{Members, Topic};

use super::{Input, Process};
use crate::env::{Action, Env};
use crate::field::Caller;
use crate::line::Line;
use crate::settings::controller_name;

/// The cells that a process has yet to guard.
pub(super) struct Unadded {
    pub(super) restored: Vec<Restored>,
    pub(super) roster: Members,
    /// What has come for them meanwhile, other than from peers.
    pub(super) inputs: Vec<Input>,
}

impl Process {
    pub(super) fn add_cells(&mut self, env: &mut Env) {
        let Unadded { restored, roster, inputs } = self.unadded.take().expect("it's done once");
        let (settings, engine, caller, now) =
            (&env.settings, &mut self.engine, self.caller, self.now);
        for (cell, restored) in restored.into_iter().enumerate() {
            let id = engine.add_cell(now, settings.cell_config(cell, &roster.nodes), restored);
            engine.set_members(now, id, roster.clone(), rank(caller, cell));
            self.peers.follow(engine, id, caller.name);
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
            self.lines.push(Line::new(env, id, number, caller));
            engine.handle_new_line(id);
            self.agenda.attend(number);
        }
        inputs.into_iter().for_each(|input| self.handle(env, input));
    }
}

/// Cell `n` prefers node `n % 3`, and then the next ones.
pub(super) fn rank(caller: Caller, cell: usize) -> u8 {
    ((caller.node + 3 - cell % 3) % 3) as u8
}
