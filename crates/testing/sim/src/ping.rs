//! Connection attempts by which a node learns whether another machine's kernel answers.

use crate::env::{Action, Env};
use crate::field::Caller;
use crate::process::Input;
use crate::world::World;
use crate::{NodeIndex, others};

/// A ping of a node's machine, or the answer to one.
#[derive(Debug)]
pub(crate) struct Ping {
    from: Caller,
    to: NodeIndex,
    is_answered: bool,
}

impl Ping {
    /// The nodes that it's now passing from and to.
    fn ends(&self) -> (NodeIndex, NodeIndex) {
        if self.is_answered { (self.to, self.from.node) } else { (self.from.node, self.to) }
    }
}

impl Env {
    /// Pings the machines of both peers, and a station's.
    pub(crate) fn ping_surroundings(&mut self, from: Caller) {
        for to in others(from.node) {
            self.send_ping(Ping { from, to, is_answered: false });
        }
        if self.network.stations_reach(from.node, self.now) {
            let input = Input::PingAnswered;
            self.after(self.settings.links.latency, Action::Input { process: from.process, input });
        }
    }

    fn send_ping(&mut self, ping: Ping) {
        let (from, to) = ping.ends();
        if !self.network.is_cut(from, to, self.now) {
            let arrival = self.now + self.about(self.settings.links.latency);
            self.at(arrival.max(self.network.held_until(from, to)), Action::Ping(ping));
        }
    }
}

impl World {
    /// A kernel answers for as long as it has power, whatever has become of the node's process.
    pub(crate) fn deliver_ping(&mut self, ping: Ping) {
        let (from, to) = ping.ends();
        let (now, stall_end) = (self.env.now, self.env.network.cable_stalled_until[to]);
        if self.env.network.is_cut(from, to, now) || now < self.machines[to].off_until {
            return;
        }
        if now < stall_end {
            self.env.at(stall_end, Action::Ping(ping));
        } else if ping.is_answered {
            self.give(ping.from.process, Input::PingAnswered);
        } else {
            self.env.send_ping(Ping { is_answered: true, ..ping });
        }
    }
}
