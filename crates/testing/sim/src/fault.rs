//! All that can go wrong with a plant.

use std::ops::Range;
use std::time::Duration;

use crate::clock::{Time, ms};
use crate::disk::Disk;
use crate::env::{Action, trace};
use crate::field::Controller;
use crate::history::Stop;
use crate::machine::Machine;
use crate::moves::first_members;
use crate::network::{Link, LinkQuality, REORDERED_BY_MAX};
use crate::process::Input;
use crate::world::World;
use crate::{NODES, NodeIndex, others};

/// One fault. It lasts for the span given to [`World::inject`].
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The process stops running, while its kernel goes on.
    Pause(NodeIndex, Moment),
    /// The process dies, tearing any flush. The boot memo survives.
    Kill(NodeIndex, Moment),
    /// The machine dies, tearing any flush. The boot memo and the monotonic clock are lost.
    PowerCut(NodeIndex, Moment),
    /// The process hands over and exits when it's drained.
    Shutdown(NodeIndex),
    /// Flushes don't return.
    StallDisk(NodeIndex),
    /// The node comes back on an empty disk.
    Wipe(NodeIndex),
    /// The node comes back on a copy made by [`World::back_up`], or on an empty disk.
    RollBack(NodeIndex),
    /// The node comes back with a bit of its log flipped.
    Corrupt(NodeIndex),
    /// A new machine takes the node's name. The old one was only paused, and wakes for a while.
    /// If a second node is given, it then talks only to the old one, and the third to the new.
    Replace(NodeIndex, Option<NodeIndex>),
    /// An operator keeps telling the other two nodes that this one is lost.
    DeclareLost(NodeIndex),
    /// The wall clock jumps by so many seconds.
    StepWall(NodeIndex, i64),
    /// The time daemon makes the clock run fast or slow by so many millionths.
    Slew(NodeIndex, i64),
    /// Packets from the first node to the second vanish.
    CutOneWay(NodeIndex, NodeIndex),
    /// Packets between two nodes vanish.
    CutLink(NodeIndex, NodeIndex),
    /// No packet passes between this node and any node or controller.
    Isolate(NodeIndex),
    /// The same, and none between it and the stations.
    Unplug(NodeIndex),
    /// No packet passes between this node and the stations.
    CutStations(NodeIndex),
    /// All packets to and from this node lie in its cable, and arrive in order at the end.
    StallCable(NodeIndex),
    /// Packets from the first node to the second all arrive at the end.
    HoldLink(NodeIndex, NodeIndex),
    /// Both ends see their connection break, and can't send until it's back.
    ResetLink(NodeIndex, NodeIndex),
    /// This node's packets to and from its peers take so much longer.
    Delay(NodeIndex, Duration),
    /// This node's copy of a peer's history doesn't end.
    StallHistory(NodeIndex),
    /// All links lose, repeat, delay and reorder packets.
    Degrade(LinkQuality),
    /// A controller takes requests in, but works on them only at the end.
    StallController(usize),
    /// A controller carries out requests without answering.
    MuteController(usize),
    /// No packet passes between a node and a controller.
    CutController(NodeIndex, usize),
    /// So many in 100 of the packets to and from each controller are lost.
    LosePackets(u8),
    /// The same for the packets to and from each station.
    LoseStationPackets(u8),
    /// The same as [`Self::StallCable`], for the packets between this node and the controllers.
    StallPath(NodeIndex),
    /// The same, for all packets to and from a controller.
    StallSide(usize),
    /// A controller resets its connections.
    HangUp(usize),
    /// A node reloads a plant file that lacks a controller, and the true one at the end.
    Unlist(NodeIndex, usize),
}

/// Where in a process's loop a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// At once.
    Now,
    /// After so many more steps.
    AfterSteps(u32),
    /// Between taking the next write's permit and sending it.
    BeforeWrite,
    /// Just after sending the next write.
    AfterWrite,
}

/// An interruption that waits for its moment.
pub(crate) struct Trap {
    pub(crate) moment: Moment,
    pub(crate) interruption: Interruption,
}

#[derive(Clone, Copy)]
pub(crate) enum Interruption {
    Pause(Duration),
    Stop(Stop, Duration),
}

impl Fault {
    /// How long after its end its packets may still arrive.
    fn aftermath(self) -> Duration {
        match self {
            Self::Degrade(_) => REORDERED_BY_MAX,
            Self::Delay(_, delay) => delay,
            Self::Replace(..) => REPLACED_RUNS_FOR,
            _ => Duration::ZERO,
        }
    }

    /// Whether it can make one of these two nodes fall silent to the other.
    pub(crate) fn can_part(self, one: NodeIndex, other: NodeIndex) -> bool {
        match self {
            Self::Pause(node, _)
            | Self::Kill(node, _)
            | Self::PowerCut(node, _)
            | Self::Shutdown(node)
            | Self::Wipe(node)
            | Self::RollBack(node)
            | Self::Corrupt(node)
            | Self::Replace(node, _)
            | Self::DeclareLost(node)
            | Self::Isolate(node)
            | Self::Unplug(node)
            | Self::Delay(node, _)
            | Self::StallCable(node) => node == one || node == other,
            Self::CutOneWay(a, b)
            | Self::CutLink(a, b)
            | Self::HoldLink(a, b)
            | Self::ResetLink(a, b) => [(a, b), (b, a)].contains(&(one, other)),
            Self::Degrade(_) => true,
            Self::StepWall(..)
            | Self::Slew(..)
            | Self::CutStations(_)
            | Self::StallDisk(_)
            | Self::StallHistory(_)
            | Self::StallPath(_)
            | Self::StallSide(_)
            | Self::StallController(_)
            | Self::MuteController(_)
            | Self::CutController(..)
            | Self::LosePackets(_)
            | Self::LoseStationPackets(_)
            | Self::HangUp(_)
            | Self::Unlist(..) => false,
        }
    }
}

/// How long a replaced machine goes on after it wakes.
const REPLACED_RUNS_FOR: Duration = ms(200);

impl World {
    /// Starts a fault that ends by itself after `span`.
    pub fn inject(&mut self, fault: Fault, span: Duration) {
        trace!(self.env, "FAULT {fault:?} for {span:?}");
        let until = self.env.now + span;
        // Pauses and stops are recorded when they strike.
        if !matches!(fault, Fault::Pause(..) | Fault::Kill(..) | Fault::PowerCut(..)) {
            self.env.history.faults.push((fault, self.env.now..until + fault.aftermath()));
        }
        let stop = |how| Interruption::Stop(how, span);
        match fault {
            Fault::Pause(node, moment) => self.set_trap(node, moment, Interruption::Pause(span)),
            Fault::Kill(node, moment) => self.set_trap(node, moment, stop(Stop::Killed)),
            Fault::PowerCut(node, moment) => self.set_trap(node, moment, stop(Stop::PowerCut)),
            Fault::Shutdown(node) => {
                self.machines[node].down_until = until;
                if self.machines[node].process.is_none() {
                    self.env.at(until, Action::Start(node));
                }
                self.give_to_machine(node, Input::Leave);
            }
            Fault::StallDisk(node) => self.machines[node].stalled_until = until,
            Fault::Wipe(node) => self.lose_data(node, span).disk = Disk::default(),
            Fault::RollBack(node) => {
                let backup = self.env.rng.choice(&self.machines[node].backups).cloned();
                self.lose_data(node, span).disk = backup.unwrap_or_default();
            }
            Fault::Corrupt(node) => {
                let mut rng = self.env.rng.fork();
                self.lose_data(node, span).disk.corrupt(&mut rng);
            }
            Fault::Replace(node, peer) => self.replace(node, peer, span),
            Fault::DeclareLost(node) => self.declare(node, self.env.now..until),
            Fault::StepWall(node, seconds) => {
                self.machines[node].adjust_clock(|clock| clock.step_wall(seconds));
            }
            Fault::Slew(node, ppm) => {
                self.slew(node, ppm);
                self.env.at(until, Action::EndSlew(node));
            }
            Fault::CutOneWay(from, to) => self.env.network.link(from, to).cut_until = until,
            Fault::CutLink(a, b) => self.both_ways(a, b, |link| link.cut_until = until),
            Fault::Isolate(node) => {
                for peer in others(node) {
                    self.both_ways(node, peer, |link| link.cut_until = until);
                }
                self.env.field.controllers.iter_mut().for_each(|plc| plc.cut_until[node] = until);
            }
            Fault::Unplug(node) => {
                extend(&mut self.env.network.unplugged_until[node], until);
                self.env.field.controllers.iter_mut().for_each(|plc| plc.cut_until[node] = until);
            }
            Fault::CutStations(node) => {
                extend(&mut self.env.network.stations_cut_until[node], until);
            }
            Fault::StallCable(node) => {
                extend(&mut self.env.network.cable_stalled_until[node], until);
                self.stall_path(node, until);
            }
            Fault::HoldLink(from, to) => self.env.network.link(from, to).held_until = until,
            Fault::ResetLink(a, b) => {
                self.both_ways(a, b, |link| link.full_until = until);
                self.give_to_machine(a, Input::LinkDown { peer: self.machines[b].name });
                self.give_to_machine(b, Input::LinkDown { peer: self.machines[a].name });
            }
            Fault::Delay(node, delay) => {
                for peer in others(node) {
                    self.both_ways(node, peer, |link| link.delay = (delay, until));
                }
            }
            Fault::StallHistory(node) => self.env.network.history_stalled_until[node] = until,
            Fault::Degrade(links) => self.env.network.degraded = Some((links, until)),
            Fault::StallController(plc) => self.env.field.controllers[plc].stall(until),
            Fault::MuteController(plc) => self.env.field.controllers[plc].silent_until = until,
            Fault::LoseStationPackets(percent) => {
                self.env.network.station_loss = (f64::from(percent) / 100.0, until)
            }
            Fault::LosePackets(percent) => {
                self.env.field.loss = (f64::from(percent) / 100.0, until)
            }
            Fault::CutController(node, plc) => {
                self.env.field.controllers[plc].cut_until[node] = until
            }
            Fault::StallPath(node) => self.stall_path(node, until),
            Fault::StallSide(plc) => {
                let paths = &mut self.env.field.controllers[plc].stalled_until;
                paths.iter_mut().for_each(|end| extend(end, until));
            }
            Fault::HangUp(plc) => self.env.hang_up(plc),
            Fault::Unlist(node, plc) => self.unlist(node, plc, span),
        }
    }

    /// Has an operator tell each node to go on without what two incomplete disks held.
    pub fn accept_loss(&mut self) {
        NODES.into_iter().for_each(|node| self.give_to_machine(node, Input::AcceptLoss));
    }

    /// Has an operator tell the other two nodes to go on without `lost`, whatever their disks lack.
    pub fn declare_lost_with_loss(&mut self, lost: NodeIndex) {
        self.tell_survivors(lost, true);
    }

    /// Has a node come back after `span` with its sealed history, and no log.
    pub fn restore_from_archive(&mut self, node: NodeIndex, span: Duration) {
        self.lose_data(node, span).disk.lose_log();
    }

    /// Empties the disk of a node that has been killed. Its boot memo keeps its notes.
    pub fn wipe_without_reboot(&mut self, node: NodeIndex) {
        let machine = &mut self.machines[node];
        (machine.disk, machine.boot) = (Disk::default(), self.env.rng.u64(..));
    }

    /// Copies a node's disk, for [`Fault::RollBack`].
    pub fn back_up(&mut self, node: NodeIndex) {
        let machine = &mut self.machines[node];
        machine.backups.push(machine.disk.clone());
    }

    /// Waits for stalled links to deliver, ends every other fault, and starts the nodes that are down.
    pub fn heal(&mut self) {
        let stalls = self.env.field.controllers.iter().flat_map(|plc| plc.stalled_until);
        self.run_for(stalls.max().unwrap_or_default().saturating_sub(self.env.now));
        for (fault, during) in &mut self.env.history.faults {
            during.end = during.end.min(self.env.now + fault.aftermath());
        }
        trace!(self.env, "ALL FAULTS END");
        self.env.history.healed_at = self.env.now;
        self.scrap_replaced();
        self.env.network.heal(self.env.now + self.env.settings.links.latency);
        self.env.field.controllers.iter_mut().for_each(Controller::heal);
        self.env.field.loss = Default::default();
        for node in NODES {
            let machine = &mut self.machines[node];
            (machine.stalled_until, machine.down_until, machine.off_until) = Default::default();
            if let Some(process) = &mut machine.process {
                (process.trap, process.paused_until) = (None, Time::ZERO);
                process.give(&mut self.env, Input::Reload { without: None });
            }
            self.start(node);
        }
    }

    pub(crate) fn scrap_replaced(&mut self) {
        while self.machines.len() > 3 {
            self.stop(self.machines.len() - 1, Stop::PowerCut, Duration::ZERO);
            self.machines.pop();
        }
    }

    pub(crate) fn scrap(&mut self, process: usize) {
        if let Some(replaced) = self.host_of(process) {
            self.stop(replaced, Stop::PowerCut, Duration::ZERO);
        }
    }

    pub(crate) fn declare(&mut self, lost: NodeIndex, during: Range<Time>) {
        if self.env.now < during.end && self.env.history.healed_at < during.start {
            self.tell_survivors(lost, false);
            self.env.after(ms(15), Action::Declare { lost, during });
        }
    }

    fn tell_survivors(&mut self, lost: NodeIndex, accepts_loss: bool) {
        let name = self.machines[lost].name;
        for node in others(lost) {
            self.give_to_machine(node, Input::Declare { lost: name, accepts_loss });
        }
    }

    pub(crate) fn slew(&mut self, node: NodeIndex, ppm: i64) {
        let (now, raw) = (self.env.now, self.env.settings.raw_clock);
        self.machines[node].adjust_clock(|clock| clock.slew(now, ppm, raw));
    }

    fn stall_path(&mut self, node: NodeIndex, until: Time) {
        for plc in &mut self.env.field.controllers {
            extend(&mut plc.stalled_until[node], until);
        }
    }

    fn unlist(&mut self, node: NodeIndex, plc: usize, span: Duration) {
        let Some(running) = &self.machines[node].process else { return };
        let process = running.caller.process;
        self.give(process, Input::Reload { without: Some(plc) });
        self.env.after(span, Action::Input { process, input: Input::Reload { without: None } });
    }

    fn set_trap(&mut self, node: NodeIndex, moment: Moment, interruption: Interruption) {
        match &mut self.machines[node].process {
            Some(process) if moment != Moment::Now => {
                process.trap = Some(Trap { moment, interruption });
            }
            _ => self.interrupt(node, interruption),
        }
    }

    /// Stops a node so that its disk can be changed. The boot memo no longer vouches for it.
    fn lose_data(&mut self, node: NodeIndex, span: Duration) -> &mut Machine {
        let how = if self.env.rng.bool() { Stop::Killed } else { Stop::PowerCut };
        self.stop(node, how, span);
        self.machines[node].boot = self.env.rng.u64(..);
        // The roster is on that disk, and the key folder's may be as old as the plant.
        self.machines[node].roster = first_members();
        &mut self.machines[node]
    }

    fn replace(&mut self, node: NodeIndex, peer: Option<NodeIndex>, span: Duration) {
        self.replaced_peer = peer;
        self.interrupt(node, Interruption::Pause(span));
        let new = Machine::new(self.machines[node].name, &mut self.env);
        let mut replaced = std::mem::replace(&mut self.machines[node], new);
        if let Some(process) = &mut replaced.process {
            process.trap = None;
            self.env
                .after(span + REPLACED_RUNS_FOR, Action::Scrap { process: process.caller.process });
            self.machines.push(replaced);
        }
        self.start(node);
    }

    fn both_ways(&mut self, a: NodeIndex, b: NodeIndex, change: impl Fn(&mut Link)) {
        change(self.env.network.link(a, b));
        change(self.env.network.link(b, a));
    }
}

fn extend(end: &mut Time, until: Time) {
    *end = until.max(*end);
}
