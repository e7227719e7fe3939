//! A node's process: the loop around a real engine, cut into steps so that a pause or a crash can
//! fall between any two.

mod cells;
mod cpu;
mod input;
mod stations;

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use qgate_backlog::NetworkContact;
use qgate_cell::{CellId, Event, Identity, Now, Phase, Restored, Ticket};
use qgate_chain::Members;
use qgate_load::{Intake, Overhead, Pace};

use self::cells::Unadded;
use self::cpu::Work;
pub(crate) use self::input::Input;
use self::stations::StationSocket;
use crate::clock::{Time, ms, us};
use crate::disk::Journal;
use crate::env::{Action, Env, trace};
use crate::fault::{Fault, Interruption, Moment, Trap};
use crate::field::Caller;
use crate::flushes::Flushes;
use crate::history::{Commit, History};
use crate::line::{Line, Step};
use crate::peers::Peers;
use crate::ping::Purpose;

pub(crate) type Engine = qgate_cell::Engine<Journal>;

/// The longest from when a process could run until it does. Inputs gather meanwhile.
const WAKE_LATENCY: Duration = us(40);
/// After this many turns in a row without sleep or input, the engine is spinning.
const IDLE_TURNS_MAX: u32 = 200;

pub(crate) struct Process {
    pub(crate) caller: Caller,
    pub(crate) engine: Engine,
    unadded: Option<Unadded>,
    /// The newest request under each ticket.
    pub(crate) tickets: HashMap<Ticket, usize>,
    pub(crate) flushes: Flushes,
    /// Whether its journal has entries that no flush has taken yet.
    has_open_batch: bool,
    pub(crate) leaving: bool,
    pub(crate) trap: Option<Trap>,
    pub(crate) paused_until: Time,
    /// When the loop next runs, unless it's paused.
    wake_at: Time,
    /// Its last step keeps it busy until then.
    busy_until: Time,
    /// When the turn began, and how soon the next may.
    turn_began: Time,
    rests_until: Time,
    pace: Pace,
    intake: Intake,
    /// By connection.
    sockets: HashMap<usize, StationSocket>,
    /// How many requests await their end.
    outstanding: usize,
    idle_turns: u32,
    stage: Stage,
    /// Whether its last step sent a write.
    has_sent_write: bool,
    /// The clocks as last read, which a pause leaves stale.
    now: Now,
    /// In the sockets.
    unread: VecDeque<Input>,
    /// Read, but not yet handed to the engine.
    read: VecDeque<Input>,
    peers: Peers,
    /// Whether it's leaving one cell, rather than shutting down.
    is_leaving_cell: bool,
    reach: NetworkContact,
    lines: Vec<Line>,
    /// The epoch in which each controller's floating address is served.
    pub(crate) epochs: Vec<Option<u64>>,
    to_attend: Vec<usize>,
    committed: Vec<u64>,
}

/// The next step of a turn, in the order that the engine documents.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Read,
    Handle,
    Stations,
    Time,
    Events,
    Send { line: usize },
    Flush,
    Packets { peer: usize },
    Sleep,
}

impl Process {
    pub(crate) fn new(
        env: &mut Env,
        caller: Caller,
        identity: Identity,
        journal: Journal,
        restored: Vec<Restored>,
        roster: &Members,
    ) -> Self {
        let (settings, now) = (&env.settings, caller.clock.read(env.now));
        let mut process = Self {
            engine: Engine::new(now, identity, settings.timing, journal),
            unadded: Some(Unadded { restored, roster: roster.clone(), inputs: Vec::new() }),
            lines: Vec::new(),
            epochs: vec![None; settings.controllers()],
            to_attend: Vec::new(),
            committed: vec![0; settings.cells],
            reach: NetworkContact::new(now.instant),
            tickets: HashMap::new(),
            flushes: Flushes::default(),
            has_open_batch: false,
            leaving: false,
            is_leaving_cell: false,
            trap: None,
            paused_until: Time::ZERO,
            wake_at: env.now,
            busy_until: Time::ZERO,
            turn_began: env.now,
            rests_until: env.now,
            pace: Pace::new(settings.timing.deadline),
            intake: Intake::new(now.instant, settings.timing.deadline),
            sockets: HashMap::new(),
            outstanding: 0,
            idle_turns: 0,
            stage: Stage::Read,
            has_sent_write: false,
            unread: VecDeque::new(),
            read: VecDeque::new(),
            peers: Peers::default(),
            caller,
            now,
        };
        if settings.cells_added_after.is_zero() {
            process.add_cells(env);
        } else {
            process.peers.connect(&mut process.engine, roster, caller.name);
            let add = Action::Input { process: caller.process, input: Input::AddCells };
            env.after(settings.cells_added_after, add);
        }
        process
    }

    pub(crate) fn runs_at(&self) -> Time {
        self.wake_at.max(self.paused_until).max(self.busy_until)
    }

    pub(crate) fn give(&mut self, env: &mut Env, input: Input) {
        self.unread.push_back(input);
        self.wake_at = self.wake_at.min(self.rests_until.max(env.now) + env.about(WAKE_LATENCY));
    }

    /// Whether a request under this ticket still waits for its reply.
    pub(crate) fn owes(&self, ticket: Ticket, history: &History) -> bool {
        self.tickets.get(&ticket).is_some_and(|&number| history.requests[number].replies.is_empty())
    }

    /// Whether it's leaving, and has nothing left in hand.
    pub(crate) fn is_drained(&mut self, env: &Env) -> bool {
        self.leaving
            && self.stage == Stage::Read
            && (!self.is_leaving_cell || self.engine.leave_cell(self.now, env.cell_ids[0]))
            && self.engine.is_drained()
    }

    /// Whether all that its engine has written is on the disk.
    pub(crate) fn is_flushed(&self) -> bool {
        !self.has_open_batch && self.flushes.current.batches == 0
    }

    pub(crate) fn sockets(&self) -> impl Iterator<Item = usize> {
        self.lines.iter().flat_map(Line::sockets)
    }

    pub(crate) fn record_counters(&self, env: &mut Env) {
        let views = env.cell_ids.iter().filter_map(|&cell| self.engine.cell_status(cell));
        env.history.processes[self.caller.process].counters =
            views.map(|view| view.counters).collect();
    }

    /// Runs to the end of the turn, until a step has taken time, or until a trap springs.
    pub(crate) fn run(&mut self, env: &mut Env) -> Option<Interruption> {
        if env.now == self.busy_until {
            self.now = self.caller.clock.read(env.now);
        }
        loop {
            let holds_write =
                matches!(self.stage, Stage::Send { line } if self.lines[line].holds_write());
            let sprung = self.trap.take_if(|trap| match &mut trap.moment {
                Moment::Now | Moment::AfterSteps(0) => true,
                Moment::AfterSteps(left) => std::mem::replace(left, *left - 1) == 0,
                Moment::BeforeWrite => holds_write,
                Moment::AfterWrite => self.has_sent_write,
            });
            if let Some(trap) = sprung {
                return Some(trap.interruption);
            }
            self.has_sent_write = holds_write;
            self.stage = self.step(env);
            self.has_open_batch = !self.engine.journal().batch.is_empty();
            if self.stage == Stage::Read || self.busy_until > env.now {
                return None;
            }
        }
    }

    fn step(&mut self, env: &mut Env) -> Stage {
        match self.stage {
            Stage::Read => {
                // The clock is read second: a packet must not seem older than its sender's stamp.
                std::mem::swap(&mut self.unread, &mut self.read);
                self.now = self.caller.clock.read(env.now);
                self.turn_began = env.now;
                self.work(env, Work::Turn);
                Stage::Handle
            }
            Stage::Handle => {
                let Some(input) = self.read.pop_front() else {
                    self.intake.begin_turn(self.now.instant);
                    return Stage::Stations;
                };
                self.handle(env, input);
                Stage::Handle
            }
            Stage::Stations => {
                if self.read_station(env) {
                    return Stage::Stations;
                }
                self.set_pace(env);
                Stage::Time
            }
            Stage::Time => {
                for number in 0..self.lines.len() {
                    if self.lines[number].due(&self.caller.clock) <= env.now {
                        self.to_attend.push(number);
                    }
                }
                if self.reach.poll_ping(self.now.instant) {
                    env.ping_surroundings(self.caller);
                }
                self.engine.handle_time(self.now);
                self.note_commits(env);
                Stage::Events
            }
            Stage::Events => self.next_event(env),
            Stage::Send { line } => {
                self.lines[line].send(env, &self.caller.clock);
                self.work(env, Work::Send);
                Stage::Events
            }
            Stage::Flush => {
                self.engine.handle_replies_sent();
                let most = &mut env.history.processes[self.caller.process].unflushed_bytes_max;
                *most = (self.engine.journal().batch.len() + self.flushes.bytes()).max(*most);
                if let Some(urgency) = self.engine.poll_flush(self.now) {
                    let batch = std::mem::take(&mut self.engine.journal().batch);
                    self.flushes.push(env, self.caller.process, &batch, urgency);
                }
                Stage::Packets { peer: 0 }
            }
            Stage::Packets { peer } if peer == self.peers.len() => Stage::Sleep,
            Stage::Packets { peer } => {
                let sent = self.peers.send(peer, env, &mut self.engine, self.caller, self.now);
                if let Some(bytes) = sent {
                    self.work(env, Work::Packet(bytes));
                    self.pace.handle_cost(
                        Overhead::Packet,
                        Work::Packet(0).cost() * env.settings.cpu_cost,
                    );
                }
                Stage::Packets { peer: peer + usize::from(sent.is_none()) }
            }
            Stage::Sleep => {
                self.sleep(env);
                Stage::Read
            }
        }
    }

    fn next_event(&mut self, env: &mut Env) -> Stage {
        match self.engine.poll_event() {
            Some(Event::Reply { ticket, reply, waited }) => {
                self.handle_reply(env, ticket, reply, waited)
            }
            Some(Event::Resent(resend)) => {
                if !resend.connection.is_some_and(|it| env.connections[it as usize].is_open()) {
                    self.engine.handle_unheard(self.now, resend);
                }
            }
            Some(Event::PingPeer(id)) => {
                if let Some(peer) = self.peers.name_of(id) {
                    let purpose = Purpose::SilentPeer { peer, sent_at: self.now.instant };
                    env.ping(self.caller, peer.node, purpose);
                }
            }
            Some(Event::Claim { address, claim, stations }) => {
                env.claim(self.caller.process, address, claim, stations);
            }
            Some(Event::Serve { controller, epoch }) => {
                let controller = self.lines.iter().position(|line| line.id == controller);
                let controller = controller.expect("it was configured");
                self.epochs[controller] = epoch;
                env.reset_floating(self.caller.process, controller);
            }
            Some(Event::Adopt { .. }) => unreachable!("no connection is handed over here"),
            Some(Event::Attend(id)) => {
                self.to_attend.extend(self.lines.iter().position(|line| line.id == id));
            }
            Some(Event::FetchHistory { cell, from }) => {
                if let Some(from) = self.peers.name_of(from) {
                    let (process, cell) = (self.caller.process, env.cell_number(cell));
                    let copy_time = env.about(ms(20));
                    env.after(copy_time, Action::Fetched { process, cell, from });
                }
            }
            Some(Event::Changed(cell)) => {
                trace!(env, "{}", self.describe(env, cell));
                self.work(env, Work::Change);
                self.record_end_of_loss(env, cell);
                for new in self.peers.follow(&mut self.engine, cell, self.caller.name) {
                    // The node that was replaced has fallen silent to this one.
                    let fault = Fault::CutLink(self.caller.node, new.node);
                    env.history.faults.push((fault, env.now..env.now));
                }
                env.changed = Some(self.caller.node);
            }
            Some(Event::Halted { cell, .. }) => {
                let cell = env.cell_number(cell);
                env.history.cells[cell].halted.push(self.caller.node);
            }
            None => {
                let Some(line) = self.to_attend.pop() else { return Stage::Flush };
                let sockets = self.lines[line].sockets().count();
                let step =
                    Step { env, engine: &mut self.engine, caller: self.caller, now: self.now };
                let has_output = self.lines[line].drive(step);
                let has_dialled = self.lines[line].sockets().count() != sockets;
                self.work(env, if has_dialled { Work::Dial } else { Work::Drive });
                if has_output {
                    return Stage::Send { line };
                }
            }
        }
        Stage::Events
    }

    fn work(&mut self, env: &Env, work: Work) {
        if env.settings.cpu_cost > 0 {
            self.busy_until = self.busy_until.max(env.now) + work.cost() * env.settings.cpu_cost;
        }
    }

    /// Sets the gaps as the node does. Where work is free, they would buy nothing.
    fn set_pace(&mut self, env: &mut Env) {
        if env.settings.cpu_cost == 0 {
            return;
        }
        let now = self.now.instant;
        if self.outstanding > 1 {
            self.pace.handle_overlap(now);
        }
        self.pace.handle_cost(Overhead::WakeUp, env.about(WAKE_LATENCY));
        self.pace.handle_round_trip(env.settings.links.latency);
        self.engine.set_packet_gap(self.pace.gap(now, Overhead::Packet));
        let gap = self.pace.gap(now, Overhead::WakeUp);
        self.rests_until = if self.intake.is_behind() { env.now } else { self.turn_began + gap };
    }

    fn sleep(&mut self, env: &mut Env) {
        // Its peers hear nothing during so long a turn. It's no pause, which would excuse more.
        if env.settings.cpu_cost > 0
            && env.now - self.turn_began > env.settings.timing.suspicion() / 2
        {
            trace!(env, "{} ends a turn of {:?}", self.caller.name, env.now - self.turn_began);
            let fault = Fault::Isolate(self.caller.node);
            env.history.faults.push((fault, self.turn_began..env.now));
        }
        let clock = self.caller.clock;
        let packets = [self.peers.due(env, &self.engine, self.caller)];
        let timers = self.lines.iter().map(|line| line.due(&clock)).chain(packets);
        let due =
            timers.fold(clock.when(self.engine.wake_at().min(self.reach.wake_at())), Time::min);
        self.idle_turns =
            if due <= env.now && !self.intake.has_input() { self.idle_turns + 1 } else { 0 };
        assert!(self.idle_turns < IDLE_TURNS_MAX, "{} spins without sleeping", self.caller.name);
        let has_input = !self.unread.is_empty() || self.intake.has_input();
        let due = if has_input { self.rests_until } else { due.max(self.rests_until) };
        self.wake_at = match due <= env.now && env.settings.cpu_cost > 0 {
            true => env.now,
            false => due.max(env.now).saturating_add(env.about(WAKE_LATENCY)),
        };
    }

    fn note_commits(&mut self, env: &mut Env) {
        for (cell, known) in self.committed.iter_mut().enumerate() {
            let Some(last) = self.engine.last_committed(env.cell_ids[cell]) else { continue };
            assert!(last.index + 1 >= *known, "a commit was taken back");
            if std::mem::replace(known, last.index + 1) <= last.index {
                let commit = Commit { at: env.now, node: self.caller.node, last };
                env.history.cells[cell].commits.push(commit);
            }
        }
    }

    fn record_loss(&self, env: &mut Env, cell: CellId) {
        let number = env.cell_number(cell);
        env.history.cells[number].losses_accepted.push((self.caller.node, env.now..Time::MAX));
        self.record_end_of_loss(env, cell);
    }

    fn record_end_of_loss(&self, env: &mut Env, cell: CellId) {
        let number = env.cell_number(cell);
        for (node, span) in &mut env.history.cells[number].losses_accepted {
            let is_active =
                || self.engine.cell_status(cell).is_some_and(|it| it.phase == Phase::Active);
            if *node == self.caller.node && span.end == Time::MAX && is_active() {
                span.end = env.now;
            }
        }
    }

    fn describe(&self, env: &Env, cell: CellId) -> String {
        let status = self.engine.cell_status(cell).expect("it guards the cell");
        let (name, cell, leader) = (self.caller.name, env.cell_number(cell), status.leader);
        let (phase, term, leader) =
            (status.phase, status.term, leader.as_deref().unwrap_or("none"));
        format!("{name} sees cell{cell}: {phase:?}, term {term}, leader {leader}")
    }
}
