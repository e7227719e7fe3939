//! The plant as a whole, and the loop that moves it through time.

use std::time::Duration;

use fastrand::Rng;
use qgate_cell::{CellStatus, Phase};

use crate::clock::{Time, ms, us};
use crate::env::{Action, Env, trace};
use crate::fault::{Fault, Interruption, Moment};
use crate::field::Caller;
use crate::history::{History, Stop};
use crate::machine::Machine;
use crate::moves::Operator;
use crate::name::Name;
use crate::process::{Input, Process};
use crate::settings::Settings;
use crate::{NODES, NodeIndex, others};

/// Three nodes, with their stations and controllers.
pub struct World {
    pub(crate) env: Env,
    /// One for each node, then any that were replaced but still run.
    pub(crate) machines: Vec<Machine>,
    /// Whether the stations are sending.
    pub(crate) loaded: bool,
    /// Whether those at the nodes' own addresses are among them.
    pub(crate) loads_own_addresses: bool,
    /// The one node that a replaced machine talks to. Otherwise chance decides for each packet.
    pub(crate) replaced_peer: Option<NodeIndex>,
    /// Whether an operator will accept a loss of records, should a cell ask for that at the end.
    pub(crate) accepts_loss: bool,
    pub(crate) operator: Option<Operator>,
    outage_since: Option<Time>,
}

impl World {
    /// A new plant on empty disks, with its stations silent.
    pub fn new(settings: Settings, seed: u64) -> Self {
        let mut env = Env::new(settings, Rng::with_seed(seed));
        trace!(env, "{:?}", env.settings);
        let machines = NODES.map(|node| Machine::new(Name::first(node), &mut env)).into();
        let mut world = Self {
            env,
            machines,
            loaded: false,
            loads_own_addresses: true,
            replaced_peer: None,
            accepts_loss: false,
            operator: None,
            outage_since: None,
        };
        NODES.into_iter().for_each(|node| world.start(node));
        (0..world.env.stations.len()).for_each(|station| world.schedule_burst(station));
        world
    }

    /// Starts or stops the stations' own traffic.
    pub fn set_loaded(&mut self, loaded: bool) {
        self.loaded = loaded;
    }

    /// Starts the traffic of the stations at floating addresses alone, as in a retrofitted hall.
    pub fn load_floating_addresses(&mut self) {
        (self.loaded, self.loads_own_addresses) = (true, false);
    }

    /// Changes the mean time between one station's bursts.
    pub fn set_load_gap(&mut self, gap: Duration) {
        self.env.settings.load.gap = gap;
    }

    /// How many connections to controllers the nodes have tried to open so far.
    pub fn connections_dialled(&self) -> usize {
        self.env.field.sockets.len()
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) {
        let end = self.env.now + span;
        loop {
            let running = self.machines.iter().enumerate();
            let turns =
                running.filter_map(|(at, host)| Some((host.process.as_ref()?.runs_at(), at)));
            let turn = turns.min().filter(|&(time, _)| time <= end);
            let action = self.env.next_action(turn.map_or(end, |(time, _)| time));
            match (action, turn) {
                (Some(action), _) => self.perform(action),
                (None, Some((time, machine))) => self.turn(time, machine),
                (None, None) => break,
            }
        }
        self.env.now = end;
    }

    /// Lets time pass until `done`, and says whether that happened within `limit`.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.env.now + limit;
        while !done(self) {
            if self.env.now >= end {
                return false;
            }
            self.run_for(ms(2));
        }
        true
    }

    /// Lets time pass until just after some node sees its phase or leader change, and returns that
    /// node, unless `limit` runs out first.
    pub fn run_until_change(&mut self, limit: Duration) -> Option<NodeIndex> {
        let end = self.env.now + limit;
        self.env.changed = None;
        while self.env.changed.is_none() && self.env.now < end {
            self.run_for(us(20));
        }
        self.env.changed
    }

    /// The true time.
    pub fn now(&self) -> Time {
        self.env.now
    }

    /// What has happened so far. [`Self::finish`] completes it.
    pub fn history(&self) -> &History {
        &self.env.history
    }

    /// A node's view of a cell, if the node is running.
    pub fn status(&self, node: NodeIndex, cell: usize) -> Option<CellStatus> {
        self.machines[node].process.as_ref()?.shard.engine.cell_status(self.env.cell_ids[cell])
    }

    /// The leader that a cell has in the highest term known to any node.
    pub fn leader(&self, cell: usize) -> Option<NodeIndex> {
        let views = NODES.into_iter().filter_map(|node| self.status(node, cell));
        let leader = views.max_by_key(|view| (view.term, view.leader.is_some()))?.leader?;
        Name::parse(&leader).map(|name| name.node)
    }

    /// Whether a node is running, and a full member of every cell with no peer declared lost.
    pub fn is_active(&self, node: NodeIndex) -> bool {
        (0..self.env.settings.cells).all(|cell| {
            let view = self.status(node, cell);
            view.is_some_and(|view| view.phase == Phase::Active && view.lost.is_none())
        })
    }

    pub(crate) fn process(&self, number: usize) -> Option<&Process> {
        self.machines[self.host_of(number)?].process.as_ref()
    }

    pub(crate) fn give(&mut self, process: usize, input: Input) {
        if let Some(host) = self.host_of(process) {
            self.give_to_machine(host, input);
        }
    }

    pub(crate) fn give_to_machine(&mut self, machine: usize, input: Input) {
        if let Some(process) = &mut self.machines[machine].process {
            process.give(&mut self.env, input);
        }
    }

    pub(crate) fn start(&mut self, node: NodeIndex) {
        let machine = &mut self.machines[node];
        let has_cells = machine.is_member() && !machine.has_left;
        if has_cells && machine.process.is_none() && machine.down_until <= self.env.now {
            self.track_outage();
            self.machines[node].start(&mut self.env);
        }
    }

    /// Stops a machine's process for `span`. Its peers see their connections close, unless the
    /// power failed or the link is cut.
    pub(crate) fn stop(&mut self, machine: usize, how: Stop, span: Duration) {
        let host = &mut self.machines[machine];
        let (node, stopped) = (host.name.node, host.process.as_ref().map(|running| running.caller));
        host.stop(&mut self.env, how);
        stopped.inspect(|stopped| self.env.end_connections(stopped.process, how));
        host.down_until = host.down_until.max(self.env.now + span);
        self.env.at(host.down_until, Action::Start(node));
        let fault = if how == Stop::PowerCut { Fault::PowerCut } else { Fault::Kill };
        self.env.history.faults.push((fault(node, Moment::Now), self.env.now..host.down_until));
        if how == Stop::PowerCut {
            return host.off_until = host.down_until;
        }
        let Some(stopped) = stopped else { return };
        for peer in others(node) {
            if let Some(process) = &self.machines[peer].process
                && !self.env.network.is_cut(node, peer, self.env.now)
            {
                let (process, input) =
                    (process.caller.process, Input::LinkDown { peer: stopped.name });
                let arrival = self.env.now + self.env.settings.links.latency;
                let arrival = arrival.max(self.env.network.held_until(node, peer));
                self.env.at(arrival, Action::Input { process, input });
            }
        }
    }

    pub(crate) fn interrupt(&mut self, machine: usize, interruption: Interruption) {
        match interruption {
            Interruption::Stop(how, span) => self.stop(machine, how, span),
            Interruption::Pause(span) => {
                trace!(self.env, "machine {machine} pauses for {span:?}");
                if let Some(process) = &mut self.machines[machine].process {
                    process.paused_until = process.paused_until.max(self.env.now + span);
                    let fault = Fault::Pause(process.caller.node, Moment::Now);
                    self.env.history.faults.push((fault, self.env.now..process.paused_until));
                }
            }
        }
    }

    /// Notes where spans without a quorum begin and end. Call it before time has any effect.
    pub(crate) fn track_outage(&mut self) {
        let now = self.env.now;
        // A paused node counts, since two can take turns through their sockets' buffers.
        let mut running = [false; 3];
        for machine in &self.machines {
            running[machine.name.node] |= machine.process.is_some();
        }
        let cut = |from, to| self.env.network.is_cut(from, to, now);
        let linked = |[a, b]: [NodeIndex; 2]| running[a] && running[b] && !(cut(a, b) && cut(b, a));
        if NODES.map(others).into_iter().any(linked) {
            self.env.history.outages.extend(self.outage_since.take().map(|since| since..now));
        } else {
            self.outage_since.get_or_insert(now);
        }
    }

    fn turn(&mut self, time: Time, machine: usize) {
        self.env.now = self.env.now.max(time);
        self.track_outage();
        let process = self.machines[machine].process.as_mut().expect("only a process has turns");
        if let Some(interruption) = process.run(&mut self.env) {
            self.interrupt(machine, interruption);
        } else if process.is_drained(&self.env) {
            process.finish(&mut self.env);
            self.stop(machine, Stop::Drained, ms(5));
        }
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Input { process, input } => self.give(process, input),
            Action::Packet { from, to, bytes } => self.deliver(from, to, bytes),
            Action::Flushed { process } => self.on_host(process, Machine::finish_flush),
            Action::Seal { process } => {
                self.on_host(process, Machine::seal);
                self.host_of(process).into_iter().for_each(|machine| self.follow_engine(machine));
            }
            Action::Operate => self.operate(),
            Action::Fetched { process, cell, from } => self.install(process, cell, from),
            Action::Start(node) => self.start(node),
            Action::Scrap { process } => self.scrap(process),
            Action::Declare { lost, during } => self.declare(lost, during),
            Action::Speak { process, repeats } => self.speak(process, repeats),
            Action::Burst { station } => self.burst(station),
            Action::StationTcp(connection, event) => self.handle_station_tcp(connection, event),
            Action::Ping(ping) => self.deliver_ping(ping),
            Action::EndSlew(node) => self.slew(node, 0),
            Action::GiveUp { request } => self.give_up(request),
            Action::Field(action) => self.env.handle_field(action),
        }
    }

    fn deliver(&mut self, sender: Caller, to: Name, bytes: Vec<u8>) {
        let stall_end = self.env.network.cable_stalled_until[to.node];
        if self.env.now < stall_end {
            return self.env.at(stall_end, Action::Packet { from: sender, to, bytes });
        }
        if let Some(machine) = self.receiver(sender, to)
            && !self.env.network.is_cut(sender.node, to.node, self.env.now)
        {
            self.give_to_machine(machine, Input::Packet { from: sender.name, bytes });
        }
    }

    /// The machine that gets a packet. While two have one name, each peer may hear only one.
    fn receiver(&mut self, sender: Caller, to: Name) -> Option<usize> {
        let has_twin = |&at: &usize| {
            let machine = &self.machines[at];
            machine.is_awake(self.env.now) && self.machines[machine.name.node].name == machine.name
        };
        if let Some(replaced) = (3..self.machines.len()).find(has_twin) {
            let (name, peer) = (self.machines[replaced].name, self.replaced_peer);
            let is_from_replaced = self.host_of(sender.process) == Some(replaced);
            if sender.name == name && peer.is_some_and(|it| (it == to.node) != is_from_replaced) {
                return None;
            }
            if to == name && peer.map_or_else(|| self.env.rng.bool(), |only| only == sender.node) {
                return Some(replaced);
            }
        }
        self.machine_named(to)
    }

    fn machine_named(&self, name: Name) -> Option<usize> {
        self.machines.iter().position(|machine| machine.name == name)
    }

    fn install(&mut self, process: usize, cell: usize, source: Name) {
        let (Some(host), Some(from)) = (self.host_of(process), self.machine_named(source)) else {
            return;
        };
        let (node, cell) = (self.machines[host].name.node, self.env.cell_ids[cell]);
        let cut = |from, to| self.env.network.is_cut(from, to, self.env.now);
        if self.machines[from].process.is_none() || cut(node, source.node) || cut(source.node, node)
        {
            return;
        }
        let theirs = self.machines[from].disk.history(cell).to_vec();
        if let Some(summary) = self.machines[host].disk.install(cell, &theirs) {
            self.env.history.processes[process].has_installed = true;
            self.give_to_machine(host, Input::Installed { cell, summary: summary.into() });
        }
    }

    fn on_host(&mut self, process: usize, act: fn(&mut Machine, &mut Env)) {
        if let Some(host) = self.host_of(process) {
            act(&mut self.machines[host], &mut self.env);
        }
    }

    pub(crate) fn host_of(&self, process: usize) -> Option<usize> {
        self.machines.iter().position(|machine| {
            machine.process.as_ref().is_some_and(|running| running.caller.process == process)
        })
    }
}
