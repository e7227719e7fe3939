//! One thread, one engine, and the sockets of its cells.

mod commands;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use mio::{Events, Poll, Waker};
use qgate_address::Addresses;
use qgate_cell::{CellId, Event, Identity, Instant, Now};
use qgate_config::Cell;
use qgate_fence::Fence;
use qgate_paths::Paths;
use qgate_store::{Notice, Store};

use crate::addresses::CellAddresses;
use crate::clock::{self, Alarm};
use crate::command::{Command, LoopHandle};
use crate::history::History;
use crate::journal::MeteredLog;
use crate::lines::Lines;
use crate::pace::Pace;
use crate::peers::Peers;
use crate::probes::{Probe, Probes};
use crate::setup::SharedSetup;
use crate::source::Source;
use crate::stations::{RequestKind, StationChange, Stations};
use crate::throttle::Throttle;
use crate::{Engine, Error};

/// Readiness events fetched by one call.
const EVENTS_MAX: usize = 1024;
/// A shorter sleep costs more than it saves.
const NAP_MIN: Duration = Duration::from_micros(50);
/// A busy loop looks for controllers' answers between the steps of a turn, at most this often.
const GLANCE_GAP: Duration = Duration::from_micros(60);
/// How long controllers are served between the steps of a turn,
const SPELL: Duration = Duration::from_micros(100);
/// and at its end, when the turn's new requests have reached their queues.
const LAST_SPELL: Duration = Duration::from_micros(300);
/// How often the loop looks for what has no timer of its own.
const SWEEP_GAP: Duration = Duration::from_millis(250);

/// What all of a node's loops share.
#[derive(Clone)]
pub(crate) struct Surroundings {
    pub(crate) setup: SharedSetup,
    pub(crate) store: Store,
    pub(crate) addresses: Addresses,
    pub(crate) fence: Fence,
    pub(crate) history: History,
}

pub(crate) struct EventLoop {
    poll: Poll,
    events: Events,
    alarm: Alarm,
    pace: Pace,
    /// `epoll` has reported everything that happened before this.
    quiet_at: Now,
    /// A glance may have taken events from `epoll` that only the next turn will act on.
    has_glanced: bool,
    sweep_at: Instant,

    engine: Engine,
    stations: Stations,
    peers: Peers,
    probes: Probes,
    lines: Lines,
    addresses: CellAddresses,
    fence: Fence,
    history: History,
    inbox: Receiver<Command>,
    cells: BTreeMap<CellId, Guarded>,
    /// Set once the node is told to stop, to when it stops even with work in hand.
    leave_by: Option<Instant>,
    paths: Arc<Paths>,
}

/// A cell that this loop runs.
struct Guarded {
    cell: Cell,
    change_log: Throttle,
    /// Its leader or phase has changed since the log last said what they are.
    changed: bool,
}

impl EventLoop {
    /// A loop without cells, with the ways to reach it from the node and from the store.
    pub(crate) fn new(
        number: usize,
        Surroundings { setup, store, addresses, fence, history }: Surroundings,
        connections_max: usize,
    ) -> io::Result<(Self, LoopHandle, qgate_store::NoticeSender)> {
        let (poll, now) = (Poll::new()?, clock::now());
        let registry = poll.registry();
        let (handle, inbox) = LoopHandle::new(number, Waker::new(registry, Source::Wakeup.into())?);
        let waker = handle.clone();
        let log = store.log(move || waker.wake());
        let waker = handle.clone();
        let addresses = CellAddresses::new(addresses, move || waker.wake());
        let notices = log.notifier();
        let (name, timing) = (setup.current().name.clone(), setup.current().timing());
        let incarnation = getrandom::u64().map_err(io::Error::other)?;
        let identity = Identity { name, incarnation, boot: store.boot() };
        let event_loop = Self {
            events: Events::with_capacity(EVENTS_MAX),
            alarm: Alarm::new(registry, Source::Wakeup.into())?,
            pace: Pace::default(),
            quiet_at: now,
            has_glanced: false,
            sweep_at: now.instant,
            engine: Engine::new(now, identity, timing, MeteredLog::new(log)),
            stations: Stations::new(registry.try_clone()?, connections_max),
            peers: Peers::new(registry.try_clone()?, handle.clone(), setup),
            probes: Probes::new(registry.try_clone()?),
            lines: Lines::new(registry.try_clone()?, fence.clone()),
            fence,
            addresses,
            history,
            inbox,
            cells: BTreeMap::new(),
            leave_by: None,
            paths: Arc::default(),
            poll,
        };
        Ok((event_loop, handle, notices))
    }

    /// Runs until the loop has left its cells, or the disk has failed.
    pub(crate) fn run(mut self) -> Result<(), Error> {
        loop {
            self.turn()?;
            if let Some(leave_by) = self.leave_by {
                if self.engine.is_drained() {
                    return Ok(());
                }
                if clock::instant() >= leave_by {
                    tracing::warn!("stopping without a full handover");
                    return Ok(());
                }
            }
        }
    }

    /// Everything in, then time, then everything out. All that a turn takes in shares one flush,
    /// one packet to each peer and one send to each station.
    fn turn(&mut self) -> Result<(), Error> {
        self.wait()?;
        let is_request = |event: &&mio::event::Event| {
            matches!(event.token().into(), Source::Station(_) | Source::Line(_))
        };
        self.pace.handle_turn(clock::instant(), self.events.iter().filter(is_request).count());
        self.take_input()?;
        let now = clock::now();
        self.addresses.report(&mut self.engine, now);
        while let Some(StationChange { controller, station, is_open }) = self.stations.poll_change()
        {
            self.engine.handle_station(now, controller, station, is_open);
        }
        self.engine.handle_time(now);
        self.lines.handle_time(now.instant);
        self.handle_events();

        // Commits wait for the flush and the packets, so those go first.
        if self.engine.poll_flush(now) {
            self.engine.journal().flush();
        }
        self.peers.write(&mut self.engine, now);
        self.glance()?;
        self.lines.drive(&mut self.engine, LAST_SPELL);
        self.handle_events();
        self.stations.write();
        self.engine.handle_replies_sent();
        if let Some(stations) = self.stations.poll_probes(now.instant) {
            self.peers.probe_all(&mut self.probes, now.instant, &stations);
        }
        if now.instant >= self.sweep_at {
            self.sweep(now.instant);
        }
        Ok(())
    }

    fn wake_at(&self) -> Instant {
        // An engine asks to be woken for every beat, which one without cells can do without.
        if self.cells.is_empty() {
            return self.sweep_at;
        }
        let timers = [
            self.engine.wake_at(),
            self.peers.wake_at(&self.engine),
            self.lines.wake_at(),
            self.stations.wake_at(),
        ];
        timers.into_iter().fold(self.sweep_at, Instant::min)
    }

    /// Sleeps until there is something to do, and notes which sockets are ready.
    fn wait(&mut self) -> io::Result<()> {
        let has_glanced = std::mem::take(&mut self.has_glanced);
        if self.lines.has_work() || self.stations.has_input() && self.leave_by.is_none() {
            return self.poll_sockets(Instant::default());
        }
        let Some(tick) = self.pace.next_tick() else {
            let until = if has_glanced { Instant::default() } else { self.wake_at() };
            return self.poll_sockets(until);
        };
        let rest = tick.since(clock::instant());
        if rest > NAP_MIN {
            std::thread::sleep(rest);
        }
        self.poll_sockets(Instant::default())
    }

    /// Notes which sockets have become ready during a busy turn. Most controllers take one request
    /// at a time, and would otherwise stand idle from their answer until the next turn.
    fn glance(&mut self) -> io::Result<()> {
        if self.pace.is_busy() && clock::instant().since(self.quiet_at.instant) >= GLANCE_GAP {
            self.poll_sockets(Instant::default())?;
            self.has_glanced = true;
        }
        Ok(())
    }

    /// Asks `epoll` for all that is ready. If nothing is, it waits no longer than `until`.
    fn poll_sockets(&mut self, until: Instant) -> io::Result<()> {
        let mut may_sleep = true;
        loop {
            let now = clock::now();
            may_sleep &= until > now.instant;
            if may_sleep {
                self.alarm.ring_by(now.instant, until)?;
            }
            let timeout = (!may_sleep).then_some(Duration::ZERO);
            may_sleep = false;
            match self.poll.poll(&mut self.events, timeout) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            if self.note_readiness() < EVENTS_MAX {
                self.quiet_at = now;
                return Ok(());
            }
        }
    }

    /// Tells each socket's owner of its event, and counts them.
    fn note_readiness(&mut self) -> usize {
        for event in &self.events {
            match event.token().into() {
                Source::Wakeup => {}
                Source::Port(slot) => self.stations.handle_port_event(slot, self.quiet_at),
                Source::Station(slot) => self.stations.handle_event(slot, event, self.quiet_at),
                Source::Peer(slot) => self.peers.handle_event(slot, event),
                Source::Line(slot) => self.lines.handle_event(slot, event, &mut self.pace),
                Source::Probe(slot) => {
                    if let Some(Probe { peer, sent_at }) = self.probes.handle_event(slot) {
                        let now = clock::now();
                        self.stations.handle_probe_answered(now.instant);
                        if let Some(peer) = peer {
                            self.engine.handle_peer_probed(now, peer, sent_at);
                        }
                    }
                }
            }
        }
        self.events.iter().count()
    }

    /// Controllers are served before and after each other source, so that none of them idles.
    fn take_input(&mut self) -> Result<(), Error> {
        self.lines.drive(&mut self.engine, SPELL);
        while let Some(notice) = self.engine.journal().poll_notice() {
            self.handle_notice(notice)?;
        }
        while let Ok(command) = self.inbox.try_recv() {
            self.handle_command(command)?;
        }
        if self.peers.read(&mut self.engine) {
            self.stations.handle_peer_heard(clock::instant());
        }
        self.glance()?;
        self.lines.drive(&mut self.engine, SPELL);
        // A node that is leaving takes no more requests, or it would never be rid of them.
        if self.leave_by.is_none() {
            self.stations.read(|now, kind, request| match kind {
                RequestKind::Poll => self.engine.handle_poll(now, request),
                RequestKind::Write => self.engine.handle_write(now, request),
                RequestKind::DeniedWrite => self.engine.handle_denied(now, request),
            });
        }
        self.glance()?;
        self.lines.drive(&mut self.engine, SPELL);
        Ok(())
    }

    fn handle_notice(&mut self, notice: Notice) -> Result<(), Error> {
        let now = clock::now();
        match notice {
            Notice::Flushed => self.engine.handle_flushed(now),
            Notice::Sealed { cell, len } => self.engine.handle_sealed(now, cell, len),
            Notice::Installed { cell, summary, .. } => {
                self.engine.handle_installed(now, cell, summary);
            }
            Notice::Note { cell, topic, text } => self.engine.handle_note(now, cell, topic, &text),
            Notice::Failed(error) => return Err(Error::DiskFailed(error)),
        }
        Ok(())
    }

    fn handle_events(&mut self) {
        while let Some(event) = self.engine.poll_event() {
            match event {
                Event::Reply { ticket, reply } => self.stations.reply(ticket, &reply),
                Event::ProbePeer(peer) => {
                    self.peers.probe(&mut self.probes, clock::instant(), peer)
                }
                Event::Claim { address, claim, stations } => {
                    self.addresses.holder.claim(address, claim, stations);
                }
                Event::Serve { controller, epoch } => self.stations.serve(controller, epoch),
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

    fn sweep(&mut self, now: Instant) {
        self.sweep_at = now + SWEEP_GAP;
        self.stations.sweep(now);
        self.probes.forget_before(now - SWEEP_GAP);
        // Changes are logged here and not as they happen, when a failover is racing the deadline.
        for (&id, guarded) in self.cells.iter_mut().filter(|(_, guarded)| guarded.changed) {
            if guarded.change_log.admit(now).is_some()
                && let Some(status) = self.engine.cell_status(id)
            {
                guarded.changed = false;
                let (cell, leader) =
                    (&guarded.cell.name, status.leader.as_deref().unwrap_or("none"));
                tracing::info!(%cell, %leader, status.term, phase = ?status.phase, "cell changed");
            }
        }
    }
}
