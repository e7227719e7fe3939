//! Nodes that run the released program beside nodes that run the [next](qgate_chain::next_level).

use qgate_chain::level::OLDEST;
use qgate_chain::next_level::{self, LEVEL};

use crate::NodeIndex;
use crate::env::{Env, trace};
use crate::process::Input;
use crate::world::World;

/// What is installed in one position of the cells. A machine that takes the position gets the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Program {
    /// The released one.
    #[default]
    Released,
    /// The next, with the way back still open.
    Next,
    /// The next, for good.
    Confirmed,
}

impl Program {
    pub(crate) fn level(self) -> u16 {
        if self == Self::Released { OLDEST } else { LEVEL }
    }

    /// Runs `work` as this program, which can read and write only its own levels.
    pub(crate) fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let outer = next_level::act_as(self.level());
        let result = work();
        next_level::act_as(outer);
        result
    }
}

impl Env {
    /// Lets the disks and the checkers on this thread read whatever a node has written.
    pub(crate) fn read_all_levels() {
        next_level::act_as(LEVEL);
    }
}

impl World {
    /// Has a node start the next program from now on, or the released one, unless it is confirmed.
    pub fn install_program(&mut self, node: NodeIndex, is_next: bool) {
        let installed = &mut self.env.programs[node];
        if *installed != Program::Confirmed {
            *installed = if is_next { Program::Next } else { Program::Released };
            trace!(self.env, "node {node} gets the program {:?}", self.env.programs[node]);
        }
    }

    /// Confirms the upgrade of a node, if that runs the next program, and says whether it does.
    ///
    /// A real node then refuses peers that run the released one. This one goes on talking to them,
    /// so that the leader's own rule is all that protects them.
    pub fn confirm(&mut self, node: NodeIndex) -> bool {
        let machines = self.machines.iter().filter(|it| it.name.node == node);
        let mut running = machines.filter_map(|it| it.process.as_ref());
        let is_next =
            self.machines[node].process.is_some() && running.all(|it| it.program.level() == LEVEL);
        if is_next {
            trace!(self.env, "node {node} is confirmed");
            self.env.programs[node] = Program::Confirmed;
            self.give_to_machine(node, Input::Confirm(LEVEL));
        }
        is_next
    }
}
