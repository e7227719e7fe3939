//! A node's process: a real shard, and a model of all that it asks of its machine.

mod cells;
mod cpu;
mod events;
mod input;
mod io;
mod line;
mod sockets;
mod stations;
mod steps;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use qgate_cell::{CellId, ControllerId, Identity, Instant, Now, Phase, Reply, Restored};
use qgate_chain::Members;
use qgate_load::Pace;
use qgate_shard::Room;

use self::cells::Unadded;
use self::cpu::Work;
pub(crate) use self::input::Input;
use self::line::{LineSockets, Outbox};
pub(crate) use self::sockets::{End, SharedEnd};
use self::sockets::{Kernel, Ports};
use self::steps::WAKE_LATENCY;
use crate::clock::Time;
use crate::disk::Journal;
use crate::env::{Action, Env};
use crate::fault::Trap;
use crate::field::Caller;
use crate::flushes::Flushes;
use crate::history::Commit;
use crate::peers::Peers;
use crate::upgrade::Program;

pub(crate) type Engine = qgate_cell::Engine<Journal>;
type Shard = qgate_shard::Shard<Journal, Ports>;

/// Its plants are small, and must still meet the long gaps of a crowded machine.
const MANY_CONNECTIONS: usize = 2;

pub(crate) struct Process {
    pub(crate) caller: Caller,
    pub(crate) program: Program,
    pub(crate) shard: Shard,
    pub(crate) host: Host,
    pub(crate) trap: Option<Trap>,
    pub(crate) paused_until: Time,
    /// The clocks at its last step.
    last_ran: Now,
    /// Whether that step sent a write.
    has_sent_write: bool,
    /// Whether it ended a turn.
    is_between_turns: bool,
    /// Whether its journal has entries that no flush has taken yet.
    has_open_batch: bool,
}

/// What the kernel and the other threads hold for a process's shard.
pub(crate) struct Host {
    started_at: Now,
    unadded: Option<Unadded>,
    /// The engine's name for each controller.
    controllers: Vec<ControllerId>,
    pub(crate) flushes: Flushes,
    pub(crate) leaving: bool,
    /// Whether it's leaving one cell, rather than shutting down.
    pub(crate) is_leaving_cell: bool,
    /// The cells in which it holds a peer to be lost.
    bereft: BTreeSet<CellId>,
    /// The shard rests or sleeps until then.
    wake_at: Time,
    /// Whether an input wakes it sooner.
    is_asleep: bool,
    /// For how long it last offered to wait.
    timeout: Duration,
    /// Its last step keeps it busy until then.
    busy_until: Time,
    turn_began: Time,
    idle_turns: u32,
    /// The time of the timer that kept it from sleeping after its last turn.
    was_due_at: Option<Instant>,
    /// What has come since the shard last asked for news.
    unread: VecDeque<Input>,
    /// What came before that, and is still to be taken.
    read: VecDeque<Input>,
    peers: Peers,
    /// By controller.
    lines: Vec<LineSockets>,
    outbox: Outbox,
    /// The length of each cell's chain, as last recorded.
    committed: Vec<u64>,
    pub(crate) kernel: Rc<RefCell<Kernel>>,
    /// The engine's replies that the shard has yet to act on, each after its request.
    endings: Vec<(usize, Reply)>,
}

/// All that a running shard can reach.
struct System<'a> {
    env: &'a mut Env,
    caller: Caller,
    host: &'a mut Host,
    /// What the next look at the clocks shows, if a pause is to follow it.
    stale: Cell<Option<Now>>,
    /// The line whose sockets this step uses.
    line: Option<usize>,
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
        let program = env.programs[caller.node];
        if program == Program::Confirmed {
            engine.set_confirmed_level(now, program.level());
        }
        let kernel =
            Kernel::new(env.now, caller.clock, settings.controllers(), settings.probes_stations);
        let kernel = Rc::new(RefCell::new(kernel));
        let pace = Pace::new(settings.timing.deadline).with_many(MANY_CONNECTIONS);
        let mut shard = Shard::new(engine, Ports(kernel.clone()), Room::new(1, 1 << 20), pace);
        shard.engine.sessions().trace = Some(Vec::new());
        let mut host = Host {
            started_at: now,
            unadded: Some(Unadded { restored, roster: roster.clone(), inputs: Vec::new() }),
            lines: vec![[None; _]; settings.controllers()],
            committed: vec![0; settings.cells],
            controllers: Default::default(),
            flushes: Default::default(),
            leaving: Default::default(),
            is_leaving_cell: Default::default(),
            bereft: Default::default(),
            wake_at: Default::default(),
            is_asleep: Default::default(),
            timeout: Default::default(),
            busy_until: Default::default(),
            turn_began: Default::default(),
            idle_turns: Default::default(),
            was_due_at: None,
            unread: Default::default(),
            read: Default::default(),
            peers: Default::default(),
            outbox: Default::default(),
            kernel,
            endings: Default::default(),
        };
        if settings.cells_added_after.is_zero() {
            program.run(|| System::new(env, caller, &mut host).add_cells(&mut shard));
        } else {
            host.peers.connect(&mut shard.engine, roster, caller.name);
            let add = Action::Input { process: caller.process, input: Input::AddCells };
            env.after(settings.cells_added_after, add);
        }
        Self {
            caller,
            program,
            shard,
            host,
            trap: None,
            paused_until: Time::ZERO,
            last_ran: now,
            has_sent_write: false,
            is_between_turns: false,
            has_open_batch: false,
        }
    }

    pub(crate) fn runs_at(&self) -> Time {
        self.host.runs_at().max(self.paused_until)
    }

    pub(crate) fn give(&mut self, env: &mut Env, input: Input) {
        self.host.unread.push_back(input);
        if std::mem::take(&mut self.host.is_asleep) {
            self.host.wake_at = self.host.wake_at.min(env.now + env.about(WAKE_LATENCY));
        }
    }

    /// Whether it's leaving, and has nothing left in hand.
    pub(crate) fn is_drained(&mut self, env: &Env) -> bool {
        self.host.leaving
            && self.is_between_turns
            && (!self.host.is_leaving_cell
                || self.shard.engine.leave_cell(self.last_ran, env.cell_ids[0]))
            && self.shard.is_drained()
            // A real node that leaves a cell finishes its turn.
            && !(self.host.is_leaving_cell && self.shard.engine.sessions().has_to_send())
    }

    /// Whether all that its engine has written is on the disk.
    pub(crate) fn is_flushed(&self) -> bool {
        !self.has_open_batch && self.host.flushes.current.batches == 0
    }

    pub(crate) fn sockets(&self) -> impl Iterator<Item = usize> {
        self.host.lines.iter().flatten().flatten().copied()
    }

    pub(crate) fn record_counters(&self, env: &mut Env) {
        let views = env.cell_ids.iter().filter_map(|&cell| self.shard.engine.cell_status(cell));
        env.history.processes[self.caller.process].counters =
            views.map(|view| view.counters).collect();
    }
}

impl Host {
    /// When the shard takes its next step, unless it's paused.
    fn runs_at(&self) -> Time {
        self.wake_at.max(self.busy_until)
    }
}

impl<'a> System<'a> {
    fn new(env: &'a mut Env, caller: Caller, host: &'a mut Host) -> Self {
        let mut kernel = host.kernel.borrow_mut();
        (kernel.now, kernel.clock) = (env.now, caller.clock);
        drop(kernel);
        Self { env, caller, host, stale: Cell::new(None), line: None }
    }

    fn read_clocks(&self) -> Now {
        self.stale.take().unwrap_or_else(|| self.caller.clock.read(self.env.now))
    }

    fn note_unflushed(&mut self, journal: &Journal) {
        let most = &mut self.env.history.processes[self.caller.process].unflushed_bytes_max;
        *most = (journal.batch.len() + self.host.flushes.bytes()).max(*most);
    }

    fn work(&mut self, work: Work) {
        if self.env.settings.cpu_cost > 0 {
            self.host.busy_until =
                self.host.busy_until.max(self.env.now) + work.cost() * self.env.settings.cpu_cost;
        }
    }

    /// Records the losses that the node has accepted by itself, like those that an operator orders.
    fn note_restarts(&mut self, engine: &Engine) {
        for cell in self.env.cell_ids.clone() {
            match engine.cell_status(cell).and_then(|status| status.lost) {
                Some(_) if self.host.bereft.insert(cell) => self.record_loss(engine, cell),
                Some(_) => {}
                None => _ = self.host.bereft.remove(&cell),
            }
        }
    }

    fn note_commits(&mut self, engine: &Engine) {
        if self.env.settings.restart_with_two_after.is_some() {
            self.note_restarts(engine);
        }
        for (cell, known) in self.host.committed.iter_mut().enumerate() {
            let Some(last) = engine.last_committed(self.env.cell_ids[cell]) else { continue };
            assert!(last.index + 1 >= *known, "a commit was taken back");
            if std::mem::replace(known, last.index + 1) <= last.index {
                let commit = Commit { at: self.env.now, node: self.caller.node, last };
                self.env.history.cells[cell].commits.push(commit);
            }
        }
    }

    fn record_loss(&mut self, engine: &Engine, cell: CellId) {
        let number = self.env.cell_number(cell);
        self.env.history.cells[number]
            .losses_accepted
            .push((self.caller.node, self.env.now..Time::MAX));
        self.record_end_of_loss(engine, cell);
    }

    fn record_end_of_loss(&mut self, engine: &Engine, cell: CellId) {
        let number = self.env.cell_number(cell);
        for (node, span) in &mut self.env.history.cells[number].losses_accepted {
            let is_active = || engine.cell_status(cell).is_some_and(|it| it.phase == Phase::Active);
            if *node == self.caller.node && span.end == Time::MAX && is_active() {
                span.end = self.env.now;
            }
        }
    }
}
