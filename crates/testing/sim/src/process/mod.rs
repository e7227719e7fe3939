//! A node's process: a real engine, and the loop around it.

mod cells;
mod cpu;
mod events;
mod input;
mod lines;
mod stations;
mod turn;

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::ops::Range;

use qgate_backlog::NetworkContact;
use qgate_cell::{CellId, Identity, Now, Phase, Reply, Restored, Ticket};
use qgate_chain::Members;
use qgate_load::{Intake, Pace};

use self::cells::Unadded;
use self::cpu::Work;
pub(crate) use self::input::Input;
use self::lines::LineAgenda;
use self::stations::StationSocket;
use self::turn::{Rest, WAKE_LATENCY};
use crate::clock::Time;
use crate::disk::Journal;
use crate::env::{Action, Env};
use crate::fault::Trap;
use crate::field::Caller;
use crate::flushes::Flushes;
use crate::history::{Commit, History};
use crate::line::Line;
use crate::peers::Peers;

pub(crate) type Engine = qgate_cell::Engine<Journal>;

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
    rest: Rest,
    pace: Pace,
    intake: Intake,
    /// By connection.
    sockets: HashMap<usize, StationSocket>,
    /// For each controller, the connections with unread input, each after its station.
    ports: Vec<BTreeSet<(usize, usize)>>,
    /// How many requests await their end.
    outstanding: usize,
    idle_turns: u32,
    /// Where its next step is in the turn.
    place: usize,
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
    agenda: LineAgenda,
    /// Whether a controller had a queue as the turn began.
    serves_busy: bool,
    /// The links that are still to be asked for a packet in this turn.
    links_to_write: Range<usize>,
    /// What the stations get at the end of the turn, by request.
    replies: VecDeque<(usize, Reply)>,
    committed: Vec<u64>,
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
            agenda: LineAgenda::default(),
            serves_busy: false,
            links_to_write: 0..0,
            replies: VecDeque::new(),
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
            rest: Rest::Due,
            pace: Pace::new(settings.timing.deadline),
            intake: Intake::new(now.instant, settings.timing.deadline),
            sockets: HashMap::new(),
            ports: vec![BTreeSet::new(); settings.controllers()],
            outstanding: 0,
            idle_turns: 0,
            place: 0,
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
            && self.place == 0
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

    fn work(&mut self, env: &Env, work: Work) {
        if env.settings.cpu_cost > 0 {
            self.busy_until = self.busy_until.max(env.now) + work.cost() * env.settings.cpu_cost;
        }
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
}
