//! A node's process: the loop around a real engine, cut into steps so that a pause or a crash can
//! fall between any two.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use qgate_backlog::Reach;
use qgate_cell::{
    CellId, Event, Identity, Now, Reply, Request, Restored, Standing, Tenure, Ticket,
};
use qgate_chain::{Members, Summary, Topic, WriteRef};
use qgate_device::SocketId;

use crate::address::Shared;
use crate::clock::{Time, ms, us};
use crate::disk::Journal;
use crate::env::{Action, Env, trace};
use crate::fault::{Interruption, Moment, Trap};
use crate::field::Caller;
use crate::history::{Commit, History};
use crate::line::{Line, Step};
use crate::name::Name;
use crate::peers::Peers;
use crate::probe::Purpose;
use crate::settings::controller_name;

pub(crate) type Engine = qgate_cell::Engine<Journal>;

/// The longest from when a process could run until it does. Inputs gather meanwhile.
const WAKE_LATENCY: Duration = us(40);
/// After this many turns in a row without sleep or input, the engine is spinning.
const IDLE_TURNS_MAX: u32 = 200;

pub(crate) struct Process {
    pub(crate) caller: Caller,
    pub(crate) engine: Engine,
    /// The newest request under each ticket.
    pub(crate) tickets: HashMap<Ticket, usize>,
    /// The batch that is on its way to the disk.
    pub(crate) flushing: Option<Vec<u8>>,
    pub(crate) leaving: bool,
    pub(crate) trap: Option<Trap>,
    pub(crate) paused_until: Time,
    /// When the loop next runs, unless it's paused.
    wake_at: Time,
    idle_turns: u32,
    stage: Stage,
    /// The clocks as last read, which a pause leaves stale.
    now: Now,
    /// In the sockets.
    unread: VecDeque<Input>,
    /// Read, but not yet handed to the engine.
    read: VecDeque<Input>,
    peers: Peers,
    /// Whether it's leaving one cell, rather than shutting down.
    is_leaving_cell: bool,
    reach: Reach,
    lines: Vec<Line>,
    /// The epoch in which each controller's floating address is served.
    pub(crate) epochs: Vec<Option<u64>>,
    to_attend: Vec<usize>,
    committed: Vec<u64>,
}

/// What a process can be woken by.
#[derive(Debug)]
pub(crate) enum Input {
    Request { number: usize, arrival: Now },
    Packet { from: Name, bytes: Vec<u8> },
    ProbeAnswered(Purpose),
    LinkDown { peer: Name },
    Line { controller: usize, socket: SocketId, is_ending: bool },
    Standing { address: Shared, standing: Standing },
    Accepted { connection: usize, controller: usize },
    Flushed,
    Sealed { cell: CellId, len: u64 },
    Installed { cell: CellId, summary: Summary },
    Declare { lost: Name },
    AcceptLoss,
    Leave,
    LeaveCell,
    Replace { old: Name, new: Name },
    Members(Members),
    Reload { without: Option<usize> },
}

/// The next step of a turn, in the order that the engine documents.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Read,
    Handle,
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
        let mut engine = Engine::new(now, identity, settings.timing, journal);
        let mut peers = Peers::default();
        for (cell, restored) in restored.into_iter().enumerate() {
            let id = engine.add_cell(now, settings.cell_config(cell, &roster.nodes), restored);
            engine.set_members(now, id, roster.clone(), rank(caller, cell));
            peers.follow(&mut engine, id, caller.name);
            engine.set_addresses(now, id, settings.address_config(cell));
            let text = format!("process {}", caller.process);
            engine.handle_note(now, id, Topic::Started, &text);
        }
        let (controllers, cells) = (0..settings.controllers(), settings.cells);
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
        let line = |number| {
            let cell = env.cell_ids[env.settings.cell_of(number)];
            let id = engine.controller(cell, &controller_name(number)).expect("it was configured");
            Line::new(env, id, number, caller)
        };
        Self {
            lines: controllers.clone().map(line).collect(),
            epochs: vec![None; controllers.len()],
            to_attend: controllers.collect(),
            committed: vec![0; cells],
            reach: Reach::new(now.instant),
            tickets: HashMap::new(),
            flushing: None,
            leaving: false,
            is_leaving_cell: false,
            trap: None,
            paused_until: Time::ZERO,
            wake_at: env.now,
            idle_turns: 0,
            stage: Stage::Read,
            unread: VecDeque::new(),
            read: VecDeque::new(),
            caller,
            engine,
            now,
            peers,
        }
    }

    pub(crate) fn runs_at(&self) -> Time {
        self.wake_at.max(self.paused_until)
    }

    pub(crate) fn give(&mut self, env: &mut Env, input: Input) {
        self.unread.push_back(input);
        self.wake_at = self.wake_at.min(env.now + env.about(WAKE_LATENCY));
    }

    /// Whether a request under this ticket still waits for its reply.
    pub(crate) fn owes(&self, ticket: Ticket, history: &History) -> bool {
        self.tickets.get(&ticket).is_some_and(|&number| history.requests[number].replies.is_empty())
    }

    /// Whether it's leaving, and has nothing left in hand.
    pub(crate) fn is_drained(&mut self, env: &Env) -> bool {
        self.leaving
            && (!self.is_leaving_cell || self.engine.leave_cell(self.now, env.cell_ids[0]))
            && self.engine.is_drained()
    }

    pub(crate) fn sockets(&self) -> impl Iterator<Item = usize> {
        self.lines.iter().flat_map(Line::sockets)
    }

    pub(crate) fn record_counters(&self, env: &mut Env) {
        let views = env.cell_ids.iter().filter_map(|&cell| self.engine.cell_status(cell));
        env.history.processes[self.caller.process].counters =
            views.map(|view| view.counters).collect();
    }

    /// Runs to the end of the turn, or until a trap springs.
    pub(crate) fn run(&mut self, env: &mut Env) -> Option<Interruption> {
        let mut sent_write = false;
        loop {
            let holds_write =
                matches!(self.stage, Stage::Send { line } if self.lines[line].holds_write());
            let sprung = self.trap.take_if(|trap| match &mut trap.moment {
                Moment::Now | Moment::AfterSteps(0) => true,
                Moment::AfterSteps(left) => std::mem::replace(left, *left - 1) == 0,
                Moment::BeforeWrite => holds_write,
                Moment::AfterWrite => sent_write,
            });
            if let Some(trap) = sprung {
                return Some(trap.interruption);
            }
            sent_write = holds_write;
            self.stage = self.step(env);
            if self.stage == Stage::Read {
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
                Stage::Handle
            }
            Stage::Handle => self.read.pop_front().map_or(Stage::Time, |input| {
                self.handle(env, input);
                Stage::Handle
            }),
            Stage::Time => {
                for number in 0..self.lines.len() {
                    if self.lines[number].due(&self.caller.clock) <= env.now {
                        self.to_attend.push(number);
                    }
                }
                if self.reach.poll_probe(self.now.instant) {
                    env.probe_surroundings(self.caller);
                }
                self.engine.handle_time(self.now);
                self.note_commits(env);
                Stage::Events
            }
            Stage::Events => self.next_event(env),
            Stage::Send { line } => {
                self.lines[line].send(env, &self.caller.clock);
                Stage::Events
            }
            Stage::Flush => {
                self.engine.handle_replies_sent();
                let most = &mut env.history.processes[self.caller.process].unflushed_bytes_max;
                *most = self.engine.journal().batch.len().max(*most);
                if self.engine.poll_flush(self.now) {
                    let batch = std::mem::take(&mut self.engine.journal().batch);
                    assert!(self.flushing.replace(batch).is_none(), "two flushes at once");
                    let flush_time = env.about(env.settings.flush_time);
                    env.after(flush_time, Action::Flushed { process: self.caller.process });
                }
                Stage::Packets { peer: 0 }
            }
            Stage::Packets { peer } if peer == self.peers.len() => Stage::Sleep,
            Stage::Packets { peer } => {
                let has_sent = self.peers.send(peer, env, &mut self.engine, self.caller, self.now);
                Stage::Packets { peer: peer + usize::from(!has_sent) }
            }
            Stage::Sleep => {
                self.sleep(env);
                Stage::Read
            }
        }
    }

    fn handle(&mut self, env: &mut Env, input: Input) {
        self.idle_turns = 0;
        let (now, name) = (self.now, self.caller.name);
        match input {
            Input::Request { number, arrival } => self.take_request(env, number, arrival),
            Input::ProbeAnswered(Purpose::OwnCable) => self.reach.handle_heard(now.instant),
            Input::ProbeAnswered(Purpose::SilentPeer { peer, sent_at }) => {
                env.history.probes.push((peer.node, env.now));
                self.reach.handle_heard(now.instant);
                let id = self.peers.id_of(peer).expect("the engine asked for the probe");
                self.engine.handle_peer_probed(now, id, sent_at);
            }
            Input::Packet { from, bytes } => {
                let Some(peer) = self.peers.id_of(from) else { return };
                if self.reach.handle_peer_heard(now.instant) {
                    (0..env.connections.len()).for_each(|open| self.reset_if_suspect(env, open));
                }
                let result = self.engine.handle_packet(now, peer, &bytes);
                let garbled = env.settings.links.garbled > 0.0;
                assert!(result.is_ok() || garbled, "{name} refused a true packet: {result:?}");
            }
            Input::LinkDown { peer } => {
                self.peers
                    .id_of(peer)
                    .into_iter()
                    .for_each(|id| self.engine.handle_link_down(now, id));
            }
            Input::Line { controller, socket, is_ending } => {
                self.lines[controller].handle_ready(socket, is_ending);
                self.to_attend.push(controller);
            }
            Input::Standing { address, standing } => {
                let cell = env.cell_ids[address.cell(&env.settings)];
                self.engine.handle_standing(now, cell, address.ip(), standing);
            }
            Input::Accepted { connection, controller } => {
                let station = env.address_of(connection);
                self.engine.handle_station(now, self.lines[controller].id, station, true);
            }
            Input::Flushed => self.engine.handle_flushed(now),
            Input::Sealed { cell, len } => self.engine.handle_sealed(now, cell, len),
            Input::Installed { cell, summary } => {
                trace!(env, "{name} installs history of {} records", summary.len());
                self.engine.handle_installed(now, cell, summary);
            }
            Input::Declare { lost } => {
                for &cell in &env.cell_ids {
                    let result = self.engine.declare_lost(now, cell, lost.as_str(), false);
                    trace!(env, "{name} is told that {lost} is lost: {result:?}");
                }
            }
            Input::AcceptLoss => {
                for &cell in &env.cell_ids {
                    let result = self.engine.accept_loss(now, cell);
                    trace!(env, "{name} is told to accept a loss: {result:?}");
                }
            }
            Input::Leave => {
                self.leaving = true;
                self.engine.begin_leaving(now);
            }
            Input::LeaveCell => {
                (self.leaving, self.is_leaving_cell) = (true, true);
                self.engine.leave_cell(now, env.cell_ids[0]);
            }
            Input::Replace { old, new } => {
                let result =
                    self.engine.replace_member(now, env.cell_ids[0], old.as_str(), new.as_str());
                trace!(env, "{name} is told to replace {old} by {new}: {result:?}");
            }
            Input::Members(members) => {
                self.engine.set_members(now, env.cell_ids[0], members, rank(self.caller, 0));
            }
            Input::Reload { without } => {
                for (number, &cell) in env.cell_ids.iter().enumerate() {
                    let mut listed = env.settings.controller_configs(number);
                    listed.retain(|plc| without.map(controller_name).as_ref() != Some(&plc.name));
                    self.engine.set_controllers(cell, listed);
                }
            }
        }
    }

    fn take_request(&mut self, env: &mut Env, number: usize, arrival: Now) {
        self.reach.handle_heard(self.now.instant);
        let connection = env.history.requests[number].connection();
        if env.history.requests[number].is_write {
            self.reset_if_suspect(env, connection);
        }
        // The engine ignores them, and the node will close their connections.
        env.connections[connection].is_reset |= self.is_leaving_cell;
        if env.connections[connection].is_reset {
            return;
        }
        let sent = &mut env.history.requests[number];
        sent.taken = true;
        let request = Request {
            ticket: sent.ticket,
            controller: self.lines[sent.controller].id,
            station: sent.source,
            arrival,
            early_ms: 0,
            earlier: sent.earlier,
            first_transaction: sent.first_transaction,
            epoch: sent.epoch,
            pdu: &sent.pdu,
        };
        if sent.is_write {
            self.engine.handle_write(self.now, request);
        } else {
            self.engine.handle_poll(self.now, request);
        }
    }

    fn reset_if_suspect(&self, env: &mut Env, connection: usize) {
        let open = &mut env.connections[connection];
        open.is_reset |=
            open.process == self.caller.process && self.reach.is_suspect(open.opened_at);
    }

    fn next_event(&mut self, env: &mut Env) -> Stage {
        match self.engine.poll_event() {
            Some(Event::Reply { ticket, reply }) => self.reply(env, ticket, reply),
            Some(Event::ProbePeer(id)) => {
                if let Some(peer) = self.peers.name_of(id) {
                    let purpose = Purpose::SilentPeer { peer, sent_at: self.now.instant };
                    env.probe(self.caller, peer.node, purpose);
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
                self.peers.follow(&mut self.engine, cell, self.caller.name);
                env.changed = Some(self.caller.node);
            }
            Some(Event::Halted { cell, .. }) => {
                let cell = env.cell_number(cell);
                env.history.cells[cell].halted.push(self.caller.node);
            }
            None => {
                let Some(line) = self.to_attend.pop() else { return Stage::Flush };
                let step =
                    Step { env, engine: &mut self.engine, caller: self.caller, now: self.now };
                if self.lines[line].drive(step) {
                    return Stage::Send { line };
                }
            }
        }
        Stage::Events
    }

    fn reply(&mut self, env: &mut Env, ticket: Ticket, reply: Reply) {
        let number = *self.tickets.get(&ticket).expect("a reply bears some request's ticket");
        trace!(env, "{} replies to request {number}: {reply:02x?}", self.caller.name);
        let request = &mut env.history.requests[number];
        if matches!(reply, Reply::Answer(_)) {
            let open = &env.connections[request.connection()];
            let is_cut = env.network.are_stations_cut(self.caller.node, env.now);
            request.heard = open.is_read && !open.is_reset && !is_cut;
        }
        request.replies.push((env.now, reply));
    }

    fn sleep(&mut self, env: &mut Env) {
        let clock = self.caller.clock;
        let packets = [self.peers.due(env, &self.engine, self.caller)];
        let timers = self.lines.iter().map(|line| line.due(&clock)).chain(packets);
        let due =
            timers.fold(clock.when(self.engine.wake_at().min(self.reach.wake_at())), Time::min);
        self.idle_turns = if due <= env.now { self.idle_turns + 1 } else { 0 };
        assert!(self.idle_turns < IDLE_TURNS_MAX, "{} spins without sleeping", self.caller.name);
        let due = if self.unread.is_empty() { due.max(env.now) } else { env.now };
        self.wake_at = due.saturating_add(env.about(WAKE_LATENCY));
    }

    fn note_commits(&mut self, env: &mut Env) {
        for (cell, known) in self.committed.iter_mut().enumerate() {
            let summary = self.engine.committed(env.cell_ids[cell]).expect("it guards the cell");
            assert!(summary.len() >= *known, "a commit was taken back");
            if std::mem::replace(known, summary.len()) < summary.len() {
                let last = WriteRef { index: summary.len() - 1, tag: summary.head().tag() };
                let commit = Commit { at: env.now, node: self.caller.node, last };
                env.history.cells[cell].commits.push(commit);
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

/// Cell `n` prefers node `n % 3`, and then the next ones.
fn rank(caller: Caller, cell: usize) -> u8 {
    ((caller.node + 3 - cell % 3) % 3) as u8
}
