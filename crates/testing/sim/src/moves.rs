//! An operator who moves the plant's one cell to other nodes, with the steps of `qgate move`.
//!
//! Any order may be lost, which stands for a command that is interrupted and run again.

use std::time::Duration;

use fastrand::Rng;
use qgate_cell::{KeptKey, Parting, Phase};
use qgate_chain::Members;

use crate::clock::{Time, ms};
use crate::disk::Disk;
use crate::env::{Action, trace};
use crate::history::Stop;
use crate::machine::Machine;
use crate::name::Name;
use crate::process::Input;
use crate::world::World;
use crate::{NODES, NodeIndex, others};

const ORDER_GAP: Duration = ms(8);
/// After this long, a node that has left is told to take its place again.
const STEP_TIME_MAX: Duration = ms(250);
/// The share of orders that are lost.
const INTERRUPTIONS: f64 = 0.3;

/// What a former member has kept of the cell.
pub(crate) type Bequest = Vec<(KeptKey, Box<[u8]>)>;

pub(crate) struct Operator {
    /// The nodes that the plant file names.
    wanted: [Name; 3],
    /// The newest members that any node has told of.
    known: Members,
    /// The node that is being replaced, and when that is given up.
    step: Option<(NodeIndex, Time)>,
    /// The old node's last word, on its way to the new one.
    parting: Option<(Name, Parting)>,
    /// Until then the command isn't running, so it retires no node.
    away_until: Time,
    /// Those that old nodes go on offering.
    bequests: Vec<Bequest>,
}

/// The members of a cell that has never moved.
pub(crate) fn first_members() -> Members {
    Members { nodes: NODES.map(|node| Name::first(node).to_string()), since: 0 }
}

/// A copy of one of the plant's first machines, with its first roster.
pub struct Image(NodeIndex, Disk);

impl World {
    /// Copies a machine before any move.
    pub fn take_image(&self, node: NodeIndex) -> Image {
        Image(node, self.machines[node].disk.clone())
    }

    /// Starts a machine that has since been replaced, from a copy that knows of no move.
    pub fn start_image(&mut self, Image(node, disk): Image) {
        let mut old = Machine::new(Name::first(node), &mut self.env);
        old.disk = disk;
        old.start(&mut self.env);
        self.machines.push(old);
    }

    /// Has an operator replace `node` by a new one, after any others that wait for that.
    pub fn begin_move(&mut self, node: NodeIndex) {
        assert_eq!(self.env.settings.cells, 1, "a process guards all the cells or none");
        trace!(self.env, "MOVE {}", self.machines[node].name);
        if self.operator.is_none() {
            self.env.after(Duration::ZERO, Action::Operate);
        }
        let new = || Operator {
            wanted: NODES.map(Name::first),
            known: first_members(),
            step: None,
            parting: None,
            away_until: Time::ZERO,
            bequests: Vec::new(),
        };
        let name = self.machines[node].name;
        self.operator.get_or_insert_with(new).wanted[node] = name.successor().unwrap_or(name);
    }

    /// Has the operator's word of the move reach the replaced machines that are awake.
    pub fn tell_replaced_of_move(&mut self) {
        let known = self.operator.as_ref().expect("a move has begun").known.clone();
        for machine in NODES.len()..self.machines.len() {
            self.give_to_machine(machine, Input::Members(known.clone()));
        }
    }

    /// Has the move under way retire no node for `span`, as if each try were interrupted.
    pub fn interrupt_move(&mut self, span: Duration) {
        self.operator.as_mut().expect("a move has begun").away_until = self.env.now + span;
    }

    /// Whether a running node has heard, from its log or the operator, that a move is committed.
    pub fn knows_of_move(&self, node: NodeIndex) -> bool {
        let engine = self.machines[node].process.as_ref().map(|it| &it.shard.engine);
        engine.and_then(|it| it.members(self.env.cell_ids[0])).is_some_and(|it| it.since > 0)
    }

    /// Whether the cell is on the nodes that the operator wants, and each is a full member.
    pub fn has_moved(&self) -> bool {
        self.operator.as_ref().is_none_or(|operator| {
            let is_done = |name: &Name| self.machines[name.node].name == *name;
            operator.wanted.iter().all(is_done) && self.is_writable()
        })
    }

    pub(crate) fn operate(&mut self) {
        let is_done = self.has_moved();
        if !is_done {
            self.env.history.moves.push(self.env.now..self.env.now + ORDER_GAP);
        }
        let mut operator = self.operator.take().expect("only a move schedules this");
        // A replaced node that ran on hands over what it has kept once it has stopped.
        for old in self.machines.iter_mut().filter(|it| it.owes_bequest && it.process.is_none()) {
            old.owes_bequest = false;
            let restored = old.disk.open(&self.env.cell_ids, &mut Rng::with_seed(0)).remove(0);
            operator.bequests.push(restored.kept);
        }
        let is_idle = is_done
            && operator.bequests.is_empty()
            && self.machines.iter().all(|it| !it.owes_bequest);
        let gap = self.env.about(if is_idle { STEP_TIME_MAX } else { ORDER_GAP });
        self.env.after(gap, Action::Operate);
        self.retire_old_node(&mut operator);
        self.share_members(&mut operator.known);
        for (node, name) in operator.known.nodes.iter().enumerate() {
            let name = Name::parse(name).expect("the operator chose the name");
            if self.machines[node].name != name {
                operator.bequests.push(self.bring_in(name));
                operator.step = None;
            }
        }
        let is_due = |(name, _): &mut (Name, _)| {
            let new = &self.machines[name.node];
            new.name == *name && new.is_awake(self.env.now)
        };
        if let Some((name, parting)) = operator.parting.take_if(is_due) {
            self.give_to_machine(name.node, Input::Inherit(parting));
        }
        self.take_step(&mut operator);
        operator.bequests.retain(|bequest| self.offer(bequest));
        self.operator = Some(operator);
    }

    /// Gives a bequest to a member that can log it, and says whether the chain still lacks any of it.
    fn offer(&mut self, bequest: &Bequest) -> bool {
        let can_log = |&node: &NodeIndex| {
            self.machines[node].is_awake(self.env.now)
                && self.status(node, 0).is_some_and(|it| it.writable)
        };
        let Some(heir) = NODES.into_iter().find(can_log) else { return true };
        let engine = &self.machines[heir].process.as_ref().expect("it is awake").shard.engine;
        let is_lacking = !engine.has_logged_kept(self.env.cell_ids[0], bequest);
        if is_lacking {
            self.give_to_machine(heir, Input::TakeOver(bequest.clone()));
        }
        is_lacking
    }

    /// Has the node that has left do so for good, once the record is committed or is overdue.
    fn retire_old_node(&mut self, operator: &mut Operator) {
        let Some((node, until)) = operator.step else { return };
        let (old, now) = (&self.machines[node], self.env.now);
        if !old.has_left || now < operator.away_until {
            return;
        }
        // A cell that can't commit never drains, so its node leaves in the end without that.
        if until <= now && old.is_awake(now) && self.logged_move(node, 0).is_some() {
            self.stop(node, Stop::Killed, Duration::ZERO);
            self.machines[node].has_left = true;
        }
        let Some(parting) = self.machines[node].parting else { return };
        let Some((members, is_committed)) = self.logged_move(node, parting.term) else { return };
        if !is_committed
            && (now < until
                || self.could_go_on_without(node, &members)
                || self.env.chance(INTERRUPTIONS))
        {
            return;
        }
        let new = Name::parse(&members.nodes[node]).expect("the operator chose the name");
        let old = &mut self.machines[node];
        (old.roster, old.parting) = (members.clone(), None);
        operator.parting = Some((new, parting));
        if members.since > operator.known.since {
            operator.known = members;
        }
    }

    /// Whether a sound node that stays lacks the record of `members`, and may yet need `old`.
    fn could_go_on_without(&self, old: NodeIndex, members: &Members) -> bool {
        let (now, cell) = (self.env.now, self.env.cell_ids[0]);
        others(old).into_iter().map(|stayer| &self.machines[stayer]).any(|machine| {
            let logged =
                machine.process.as_ref().and_then(|it| it.shard.engine.logged_members(cell));
            let is_sound = machine.is_awake(now) && machine.stalled_until <= now;
            is_sound && logged.is_none_or(|it| it.0 != *members)
        })
    }

    /// The record that replaces `node`, in a log that ends in `term` or later, and whether that
    /// log's node knows it to be committed.
    fn logged_move(&self, node: NodeIndex, term: u64) -> Option<(Members, bool)> {
        let (old, cell) = (&self.machines[node], self.env.cell_ids[0]);
        let new = old.name.successor()?;
        others(node).into_iter().find_map(|stayer| {
            let machine = Some(&self.machines[stayer]).filter(|it| it.is_awake(self.env.now))?;
            let engine = &machine.process.as_ref()?.shard.engine;
            let (members, last) = engine.logged_members(cell)?;
            let is_next = members.since >= old.roster.since && members.nodes[node] == new.as_str();
            let is_committed = engine.members(cell) == Some(&members);
            (is_next && last >= term).then_some((members, is_committed))
        })
    }

    fn share_members(&mut self, known: &mut Members) {
        for node in NODES {
            let machine = &self.machines[node];
            let is_up = machine.down_until <= self.env.now
                && (machine.process.is_none() || machine.is_awake(self.env.now));
            if !is_up || self.env.chance(INTERRUPTIONS) {
                continue;
            }
            self.follow_engine(node);
            let roster = &mut self.machines[node].roster;
            if roster.since > known.since {
                known.clone_from(roster);
            } else if roster.since < known.since {
                roster.clone_from(known);
                self.give_to_machine(node, Input::Members(known.clone()));
                self.follow_engine(node);
                self.start(node);
            }
        }
    }

    fn take_step(&mut self, operator: &mut Operator) {
        let now = self.env.now;
        let has_given_up = operator.step.take_if(|(_, until)| *until <= now).is_some();
        for node in NODES.into_iter().filter(|&node| operator.step.is_none_or(|it| it.0 != node)) {
            self.machines[node].has_left = false;
            self.start(node);
        }
        if has_given_up {
            return;
        }
        let is_ready = |node| {
            self.status(node, 0).is_some_and(|view| view.phase == Phase::Active && view.writable)
        };
        let are_linked = |[one, other]: [NodeIndex; 2]| {
            let name = self.machines[other].name.to_string();
            self.status(one, 0).is_some_and(|view| !view.silent.contains(&name))
        };
        // Like the command, it sends no node away for a record that the cell has gone on without.
        let is_logged = |node| {
            operator.away_until <= now
                && self.logged_move(node, 0).is_some_and(|(_, is_committed)| {
                    is_committed || !others(node).into_iter().any(is_ready)
                })
        };
        let is_next = |&node: &NodeIndex| {
            self.machines[node].name != operator.wanted[node]
                && (others(node).map(is_ready) == [true; 2] && are_linked(others(node))
                    || is_logged(node))
        };
        let next = || NODES.into_iter().find(is_next).map(|node| (node, now + STEP_TIME_MAX));
        operator.step = operator.step.or_else(next);
        let Some((node, _)) = operator.step else { return };
        if self.machines[node].is_awake(now) && !self.env.chance(INTERRUPTIONS) {
            self.machines[node].has_left = true;
            self.give_to_machine(node, Input::LeaveCell);
        }
        let (old, new) = (self.machines[node].name, operator.wanted[node]);
        for stayer in others(node) {
            self.give_to_machine(stayer, Input::Replace { old, new });
        }
    }

    /// The old machine may never hear that it was replaced, and start again as if it weren't.
    /// Otherwise it hands over what it has kept.
    fn bring_in(&mut self, name: Name) -> Bequest {
        let new = Machine::new(name, &mut self.env);
        let mut old = std::mem::replace(&mut self.machines[name.node], new);
        if old.process.is_none() && old.is_member() && self.env.rng.bool() {
            old.start(&mut self.env);
        }
        if old.process.is_some() {
            old.owes_bequest = true;
            self.machines.push(old);
            return Bequest::new();
        }
        old.disk.open(&self.env.cell_ids, &mut Rng::with_seed(0)).remove(0).kept
    }

    /// Notes in a machine's roster what its engine knows, and stops a node that was replaced.
    pub(crate) fn follow_engine(&mut self, machine: usize) {
        let host = &mut self.machines[machine];
        let Some(process) = host.process.as_ref().filter(|_| self.env.settings.cells == 1) else {
            return;
        };
        let Some(members) = process.shard.engine.members(self.env.cell_ids[0]) else { return };
        // With altered packets, an engine can be told any names.
        let is_sound = members
            .nodes
            .iter()
            .enumerate()
            .all(|(node, name)| Name::parse(name).is_some_and(|name| name.node == node));
        if is_sound && members.since > host.roster.since {
            host.roster.clone_from(members);
        }
        if !host.is_member() {
            self.stop(machine, Stop::Killed, Duration::ZERO);
        }
    }
}
