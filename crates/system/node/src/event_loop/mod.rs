//! A thread that owns an engine, and all the sockets of its cells.

mod commands;
mod waiting;

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Waker};
use qgate_address::Addresses;
use qgate_cell::{CellId, Event, Identity, Instant, Now};
use qgate_config::Cell;
use qgate_fence::Fence;
use qgate_load::{Gaps, Pace};
use qgate_paths::Paths;
use qgate_priority::Precedence;
use qgate_priority::channel::Receiver;
use qgate_store::{Notice, Store};
use qgate_tally::Step;

use crate::addresses::CellAddresses;
use crate::clock;
use crate::command::{Command, LoopHandle};
use crate::cores::CoreWatch;
use crate::history::HistoryServices;
use crate::journal::MeteredLog;
use crate::lines::Lines;
use crate::peers::Peers;
use crate::pings::Pings;
use crate::placement::Lane;
use crate::setup::SharedSetup;
use crate::source::EventSource;
use crate::stations::{Room, StationChange, Stations};
use crate::throttle::Throttle;
use crate::{Engine, Error};

/// Readiness events fetched by one call.
const EVENTS_MAX: usize = 1024;
/// How long one turn may serve controllers. It bounds what heartbeats and commits wait for.
const SERVING_TIME_MAX: Duration = Duration::from_millis(2);
/// How often the loop looks for what has no timer of its own.
const SWEEP_GAP: Duration = Duration::from_millis(250);

/// What the event loop shares with the node's other threads.
#[derive(Clone)]
pub(crate) struct Surroundings {
    pub(crate) setup: SharedSetup,
    pub(crate) store: Store,
    pub(crate) addresses: Addresses,
    pub(crate) fence: Fence,
    pub(crate) history: HistoryServices,
    pub(crate) cores: CoreWatch,
}

pub(crate) struct EventLoop {
    poll: Poll,
    events: Events,
    pace: Pace,
    cores: CoreWatch,
    precedence: Precedence,
    /// `epoll` has reported everything that happened before this.
    quiet_at: Now,
    /// Requests may be dated from before a sleep, so each is short beside every controller's deadline.
    sleep_max: Duration,
    /// The next turn starts no earlier, unless this one leaves work undone.
    rests_until: Instant,
    /// The most requests that were left ready for a controller which had just answered.
    longest_queue: usize,
    /// Events have been taken from `epoll` that only the next turn will act on.
    has_events: bool,
    sweep_at: Instant,

    engine: Engine,
    stations: Stations,
    peers: Peers,
    pings: Pings,
    lines: Lines,
    addresses: CellAddresses,
    fence: Fence,
    history: HistoryServices,
    inbox: Receiver<Command>,
    cells: BTreeMap<CellId, Guarded>,
    /// Set once the node is told to stop, to when it stops even with work in hand.
    leave_by: Option<Instant>,
    paths: Arc<Paths>,
}

/// A cell that this loop runs.
struct Guarded {
    cell: Cell,
    is_released: bool,
    change_log: Throttle,
    /// Its leader or phase has changed since the log last said what they are.
    changed: bool,
}

impl EventLoop {
    /// A loop without cells, and the way to reach it.
    pub(crate) fn new(
        lane: Lane,
        Surroundings { setup, store, addresses, fence, history, cores }: Surroundings,
        room: Room,
    ) -> io::Result<(Self, LoopHandle)> {
        let (poll, now) = (Poll::new()?, clock::now());
        let registry = poll.registry();
        let (handle, inbox) = LoopHandle::new(Waker::new(registry, EventSource::Wakeup.into())?);
        let waker = handle.clone();
        let log = store.log(move || waker.wake());
        let waker = handle.clone();
        let addresses = CellAddresses::new(addresses, move || waker.wake());
        let (name, timing) = (setup.current().name.clone(), setup.current().timing());
        let incarnation = getrandom::u64().map_err(io::Error::other)?;
        let identity = Identity { name, incarnation, boot: store.boot() };
        let event_loop = Self {
            events: Events::with_capacity(EVENTS_MAX),
            pace: Pace::new(timing.deadline),
            cores,
            precedence: Precedence::default(),
            quiet_at: now,
            rests_until: now.instant,
            longest_queue: 0,
            has_events: false,
            sweep_at: now.instant,
            engine: Engine::new(now, identity, timing, MeteredLog::new(log)),
            stations: Stations::new(registry.try_clone()?, timing.deadline, room),
            peers: Peers::new(lane, registry.try_clone()?, handle.clone(), setup),
            pings: Pings::new(registry.try_clone()?),
            lines: Lines::new(registry.try_clone()?, fence.clone(), addresses.holder.ways()),
            fence,
            addresses,
            history,
            inbox,
            cells: BTreeMap::new(),
            leave_by: None,
            sleep_max: Duration::MAX,
            paths: Arc::default(),
            poll,
        };
        Ok((event_loop, handle))
    }

    /// Runs until the loop has left its cells, or the disk has failed.
    pub(crate) fn run(mut self) -> Result<(), Error> {
        // A rest should end on time.
        rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN)).map_err(io::Error::from)?;
        loop {
            self.turn()?;
            if let Some(leave_by) = self.leave_by {
                if self.engine.is_drained() {
                    break;
                }
                if clock::instant() >= leave_by {
                    tracing::warn!("stopping without a full handover");
                    break;
                }
            }
        }
        self.engine.hurry_last_packets();
        self.peers.write(&mut self.engine, clock::now());
        Ok(())
    }

    /// Everything in, then time, then everything out. All that a turn takes in shares one flush,
    /// one packet to each peer, and one send to each controller and each station.
    fn turn(&mut self) -> Result<(), Error> {
        self.wait()?;
        Step::Turn.count();
        let began = clock::instant();
        // A busy controller would otherwise stand idle from its answer until the next turn.
        let has_busy_controller = std::mem::take(&mut self.longest_queue) > 0;
        if has_busy_controller {
            self.serve_controllers();
        }
        self.take_input()?;

        let now = clock::now();
        let gaps = self.set_pace(now.instant);
        self.engine.handle_time(now);
        self.lines.handle_time(now.instant);
        if let Some(urgency) = self.engine.poll_flush(now) {
            self.engine.journal().flush(urgency, gaps.flush);
        }
        // A peer must get a leaving node's connections along with its word that it has left.
        self.handle_events();
        // Writes wait for the peers several times, and for a controller once.
        self.peers.write(&mut self.engine, clock::now());
        if has_busy_controller {
            self.poll_sockets()?;
        }
        self.serve_controllers();
        self.handle_events();
        self.stations.write();
        while let Some(ticket) = self.stations.poll_kept_back() {
            self.engine.handle_kept_back(clock::now(), ticket);
        }
        self.stations.note_answers(self.engine.leaving());
        while let Some((answer, was_cut)) = self.stations.poll_discarded() {
            self.engine.handle_discarded(clock::now(), answer, was_cut);
        }
        self.engine.handle_replies_sent();

        self.rests_until = began + gaps.turn;
        self.keep_house(now.instant);
        Ok(())
    }

    /// Fits the turn to how the cores are being used.
    fn set_pace(&mut self, now: Instant) -> Gaps {
        self.pace.handle_busy(now, self.stations.busy());
        self.pace.handle_cores(self.cores.latest());
        self.precedence.set(self.pace.is_real_time());
        let gaps = self.pace.gaps(now);
        self.engine.set_poll_gap(gaps.poll);
        self.stations.handle_time(now, self.engine.timing());
        gaps
    }

    fn serve_controllers(&mut self) {
        let queue = self.lines.drive(&mut self.engine, SERVING_TIME_MAX);
        self.longest_queue = self.longest_queue.max(queue);
    }

    /// Commits and answers come first, and new requests last.
    fn take_input(&mut self) -> Result<(), Error> {
        while let Some(notice) = self.engine.journal().poll_notice() {
            self.handle_notice(notice)?;
        }
        while let Ok(command) = self.inbox.try_recv() {
            self.handle_command(command)?;
        }
        if self.peers.read(&mut self.engine) {
            self.stations.handle_peer_heard(clock::instant());
        }
        self.lines.receive(&mut self.engine);
        // A node that is leaving takes no more requests, or it would never be rid of them.
        if self.leave_by.is_none() {
            self.stations.read(&mut self.engine);
        }
        let now = clock::now();
        self.addresses.report(&mut self.engine, now);
        while let Some(StationChange { controller, station, is_open }) = self.stations.poll_change()
        {
            self.engine.handle_station(now, controller, station, is_open);
        }
        Ok(())
    }

    fn keep_house(&mut self, now: Instant) {
        if let Some(stations) = self.stations.poll_pings(now) {
            self.peers.ping_all(&mut self.pings, now, &stations);
        }
        self.stations.probe_paths(clock::instant());
        if now >= self.sweep_at {
            self.sweep(now);
        }
    }

    fn handle_notice(&mut self, notice: Notice) -> Result<(), Error> {
        let now = clock::now();
        match notice {
            Notice::Flushed(_) => self.engine.handle_flushed(now),
            Notice::Sealed { cell, len } => self.engine.handle_sealed(now, cell, len),
            Notice::Installed { cell, summary, .. } => {
                self.engine.handle_installed(now, cell, summary);
            }
            Notice::Contradicted { cell, len, by_both } => {
                self.engine.handle_contradicted(now, cell, len, by_both)
            }
            Notice::Note { cell, topic, text } => self.engine.handle_note(now, cell, topic, &text),
            Notice::Failed(error) => return Err(Error::DiskFailed(error)),
        }
        Ok(())
    }

    fn handle_events(&mut self) {
        self.prefetch_for_events();
        while let Some(event) = self.engine.poll_event() {
            match event {
                Event::Reply { ticket, reply, waited } => {
                    self.stations.reply(ticket, &reply, waited)
                }
                Event::Offer(offer) => {
                    let connection = offer.ticket.connection;
                    // A holder that leaves by plan reads no more, but keeps the address for its answers.
                    let is_open = self.stations.is_open(connection)
                        || (self.stations.waits_at_floating_address(connection))
                            .is_some_and(|controller| self.engine.is_handing_over(controller));
                    let reply = self.engine.settle_offer(clock::now(), &offer, is_open);
                    self.stations.reply(offer.ticket, &reply, offer.waited);
                }
                Event::Claim { address, claim, stations } => {
                    self.addresses.claim(address, claim, stations);
                }
                Event::Source { cell, address } => {
                    self.addresses.follow_chain(&mut self.engine, clock::now(), cell, address);
                }
                Event::Serve { controller, epoch } => {
                    if self.engine.is_handing_over(controller) {
                        for connection in self.stations.park(controller) {
                            self.engine.hand_over(clock::now(), controller, connection);
                        }
                    }
                    self.stations.serve(controller, epoch);
                }
                Event::Adopt { controller, connection } => {
                    if let Err(error) = self.stations.adopt(controller, &connection) {
                        let station = connection.station;
                        tracing::warn!(%station, "can't carry on a peer's connection: {error}");
                    }
                }
                Event::Attend(controller) => self.lines.attend(controller),
                Event::FetchHistory { cell, from } => {
                    self.history.fetch(cell, self.peers.name_of(from));
                }
                Event::Changed(cell) => {
                    self.cells.entry(cell).and_modify(|guarded| guarded.changed = true);
                }
                Event::Halted { cell, peer, index } => {
                    let cell = self.cells.get(&cell).map(|guarded| guarded.cell.name.as_str());
                    let peer = self.peers.name_of(peer);
                    let cure = "keep all three data folders and run `qgate verify` on them";
                    tracing::error!(cell, peer, index, "the peer holds a different chain; {cure}");
                }
            }
        }
    }

    fn prefetch_for_events(&self) {
        for event in self.engine.peek_events() {
            match *event {
                Event::Reply { ticket, .. } => self.stations.prefetch(ticket.connection),
                Event::Attend(controller) => self.lines.prefetch(controller),
                _ => {}
            }
        }
        for event in self.engine.peek_events() {
            if let Event::Reply { ticket, .. } = event {
                self.stations.prefetch_for_reply(ticket.connection);
            }
        }
    }

    fn sweep(&mut self, now: Instant) {
        self.sweep_at = now + SWEEP_GAP;
        if cfg!(debug_assertions) {
            let [turns, clock_reads, late_reads, locks] =
                [Step::Turn, Step::ClockRead, Step::LateRead, Step::Lock].map(Step::take);
            tracing::debug!(turns, clock_reads, late_reads, locks, "tally");
        }
        self.stations.sweep(now);
        self.pings.forget_before(now - SWEEP_GAP);
        // Changes are logged here and not as they happen, when a failover is racing the deadline.
        for (&id, guarded) in self.cells.iter_mut().filter(|(_, guarded)| guarded.changed) {
            if guarded.change_log.admit(now).is_some()
                && let Some(status) = self.engine.cell_status(id)
            {
                guarded.changed = false;
                self.history.note_phase(id, status.phase);
                let (cell, leader) =
                    (&guarded.cell.name, status.leader.as_deref().unwrap_or("none"));
                tracing::info!(%cell, %leader, status.term, phase = ?status.phase, "cell changed");
            }
        }
    }
}
