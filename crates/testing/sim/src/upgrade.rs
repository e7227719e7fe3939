//! Nodes that run this program beside nodes that run the [earlier](qgate_chain::earlier_level) one.

use qgate_chain::level::OLDEST;
use qgate_chain::{FORMAT_VERSION, earlier_level};

use crate::NodeIndex;
use crate::env::trace;
use crate::process::Input;
use crate::world::World;

/// What is installed in one position of the cells. A machine that takes the position gets the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Program {
    /// That of the level before.
    Earlier,
    /// This one, with the way back still open.
    Unconfirmed,
    /// This one, for good.
    Confirmed,
}

impl Program {
    pub(crate) fn level(self) -> u16 {
        if self == Self::Earlier { OLDEST } else { FORMAT_VERSION }
    }

    /// Runs `work` as this program, which can read and write only its own levels.
    pub(crate) fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = earlier_level::act_as(self.level());
        let result = work();
        earlier_level::act_as(outer);
        result
    }
}

impl World {
    /// Has a node start the new program from now on, or the earlier one, unless it is confirmed.
    pub fn install_program(&mut self, node: NodeIndex, is_new: bool) {
        let installed = &mut self.env.programs[node];
        if *installed != Program::Confirmed {
            *installed = if is_new { Program::Unconfirmed } else { Program::Earlier };
            trace!(self.env, "node {node} gets the program {:?}", self.env.programs[node]);
        }
    }

    /// Confirms the upgrade of a node, if that runs the new program, and says whether it does.
    ///
    /// A real node then refuses peers that run the earlier one. This one goes on talking to them,
    /// so that the leader's own rule is all that protects them.
    pub fn confirm(&mut self, node: NodeIndex) -> bool {
        let machines = self.machines.iter().filter(|it| it.name.node == node);
        let mut running = machines.filter_map(|it| it.process.as_ref());
        let is_new = self.machines[node].process.is_some()
            && running.all(|it| it.program != Program::Earlier);
        if is_new {
            trace!(self.env, "node {node} is confirmed");
            self.env.programs[node] = Program::Confirmed;
            self.give_to_machine(node, Input::Confirm(FORMAT_VERSION));
        }
        is_new
    }
}
