//! The engine: routes each input to its cell, and keeps the time for all of them.

mod controllers;
mod peers;

use std::collections::VecDeque;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use qgate_chain::{Summary, Topic};

use crate::config::{CellConfig, CellId, ControllerConfig, ControllerId, PeerId, Timing};
use crate::disk::Disk;
use crate::host::{Host, Identity};
use crate::journal::{Journal, Restored};
use crate::link::Link;
use crate::replica::Replica;
use crate::report::{CellStatus, DeclareError};
use crate::request::{Delivery, Event, Request, RequestId};
use crate::time::{Instant, Now};

/// Overdue requests are looked for every this many beats. Nothing that must be on time waits for it.
const SWEEP_BEATS: u32 = 2;
/// The same while no cell has a request.
const SWEEP_BEATS_AT_REST: u32 = 10;

/// All the cells of one event loop, and its links to their other nodes.
pub struct Engine<J> {
    cells: IndexMap<CellId, Box<Replica>, FixedState>,
    /// The cells whose state has changed since they were last advanced.
    touched: Vec<CellId>,
    ticked_at: Instant,
    swept_at: Instant,
    /// No cell had anything under way at the last sweep, or has had any input since.
    is_at_rest: bool,
    /// Above every sequence that a removed cell used, in case it's added again.
    first_sequence: u64,
    host: Host<J>,
}

impl<J: Journal> Engine<J> {
    /// An engine without cells.
    pub fn new(now: Now, identity: Identity, timing: Timing, journal: J) -> Self {
        let host = Host {
            now,
            identity,
            timing,
            links: Vec::new(),
            disk: Disk::default(),
            events: VecDeque::new(),
            leaving: false,
            alarm: Instant::NEVER,
            lives_drawn: 0,
            journal,
        };
        Self {
            cells: IndexMap::default(),
            touched: Vec::new(),
            ticked_at: now.instant,
            swept_at: now.instant,
            is_at_rest: false,
            first_sequence: 1,
            host,
        }
    }

    /// The deadline, and the times that follow from it.
    pub fn timing(&self) -> Timing {
        self.host.timing
    }

    /// The journal, for the caller to flush.
    pub fn journal(&mut self) -> &mut J {
        &mut self.host.journal
    }

    /// The number of the node with this name, added if it's new. Numbers count up from 0.
    pub fn add_peer(&mut self, name: &str) -> PeerId {
        let links = &mut self.host.links;
        PeerId(links.iter().position(|link| link.name == name).unwrap_or_else(|| {
            links.push(Link::new(name, self.host.identity.incarnation));
            links.len() - 1
        }))
    }

    /// Starts guarding a cell. Its other members are added as peers.
    pub fn add_cell(&mut self, now: Now, config: CellConfig, restored: Restored) -> CellId {
        self.set_time(now);
        let id = CellId::of(&config.name);
        let mut names = config.members.to_vec();
        names.retain(|name| *name != self.host.identity.name);
        names.sort();
        assert!(names.len() == 2 && names[0] != names[1], "a cell is this node and two others");
        let peers = [self.add_peer(&names[0]), self.add_peer(&names[1])];
        let replica = Replica::new(&mut self.host, config, peers, restored, self.first_sequence);
        assert!(self.cells.insert(id, Box::new(replica)).is_none(), "a cell is added once");
        self.touch(id);
        id
    }

    /// Replaces a cell's list of controllers. What is queued for a removed one runs out of time.
    pub fn set_controllers(&mut self, cell: CellId, controllers: Vec<ControllerConfig>) {
        if let Some((replica, _)) = self.touch(cell) {
            replica.set_controllers(controllers);
        }
    }

    /// Stops guarding a cell, at once.
    pub fn remove_cell(&mut self, cell: CellId) {
        if let Some(replica) = self.cells.shift_remove(&cell) {
            self.first_sequence = self.first_sequence.max(replica.next_sequence());
            replica.depart(&mut self.host);
        }
    }

    /// Looks up a controller.
    pub fn controller(&self, cell: CellId, name: &str) -> Option<ControllerId> {
        Some(ControllerId { cell, slot: self.cells.get(&cell)?.slot_of(name)? })
    }

    /// Takes a request that must be logged.
    pub fn handle_write(&mut self, now: Now, request: Request<'_>) {
        self.with(now, request.controller.cell, |replica, host| {
            replica.handle_write(host, &request)
        });
    }

    /// Takes a read.
    pub fn handle_poll(&mut self, now: Now, request: Request<'_>) {
        self.with(now, request.controller.cell, |replica, host| {
            replica.handle_poll(host, &request)
        });
    }

    /// Reports that a write's answer may not have reached its station.
    pub fn handle_undelivered(&mut self, now: Now, write: RequestId, delivery: Delivery) {
        self.with(now, write.cell, |replica, host| {
            replica.handle_undelivered(host, write.sequence, delivery)
        });
    }

    /// Has a note put in a cell's chain, once, as soon as there is a quorum. The engine itself
    /// notes recoveries and declarations of loss.
    pub fn handle_note(&mut self, now: Now, cell: CellId, topic: Topic, text: &str) {
        self.with(now, cell, |replica, host| replica.note(host, topic, text));
    }

    /// Says whether to start flushing all that the journal has been given so far. If so, it says
    /// no until [`Self::handle_flushed`].
    pub fn poll_flush(&mut self, now: Now) -> bool {
        self.set_time(now);
        self.advance();
        if self.host.disk.due_at() > now.instant {
            return false;
        }
        for cell in self.host.disk.start(now.instant).to_vec() {
            if let Some(replica) = self.cells.get_mut(&cell) {
                replica.flush_started(&mut self.host);
            }
        }
        true
    }

    /// Reports that the flush is on disk, and in the boot memo.
    pub fn handle_flushed(&mut self, now: Now) {
        for cell in self.host.disk.finish() {
            self.with(now, cell, Replica::flush_finished);
        }
    }

    /// Reports that a cell's first `len` records are durable in its history, where peers can
    /// fetch them. The engine frees them from memory soon after.
    pub fn handle_sealed(&mut self, now: Now, cell: CellId, len: u64) {
        self.with(now, cell, |replica, host| replica.handle_sealed(host, len));
    }

    /// Reports that history fetched from a peer is durable here, up to `summary`. For
    /// `last_sealed`, see [`Restored::last_sealed`].
    pub fn handle_installed(
        &mut self,
        now: Now,
        cell: CellId,
        summary: Summary,
        last_sealed: &[Box<[u8]>],
    ) {
        self.with(now, cell, |replica, host| replica.handle_installed(host, summary, last_sealed));
    }

    /// Lets time pass, and works out what follows from this turn's inputs.
    pub fn handle_time(&mut self, now: Now) {
        self.set_time(now);
        let (now, timing) = (now.instant, self.host.timing);
        // A running engine is woken at least once a beat.
        let pause = now.since(self.ticked_at + timing.beat());
        self.ticked_at = now;
        self.host.disk.watch(now, &timing, pause);

        let beats = if self.is_at_rest { SWEEP_BEATS_AT_REST } else { SWEEP_BEATS };
        let mut sweep = self.host.alarm.min(self.swept_at + timing.beat() * beats) <= now;
        for peer in 0..self.host.links.len() {
            let link = &mut self.host.links[peer];
            link.liveness.excuse(now, pause);
            if link.liveness.judge(now, &timing) {
                sweep = true;
                if let Some(incarnation) = link.incarnation().filter(|_| !link.liveness.is_alive())
                {
                    // A peer that stopped hearing this node took this long to say so.
                    let heard_at = link.liveness.heard_at().min(now - timing.suspicion());
                    self.mourn(incarnation, heard_at);
                }
            }
        }
        if sweep {
            self.swept_at = now;
            self.host.alarm = Instant::NEVER;
            self.for_each(Replica::sweep);
            self.advance();
            self.is_at_rest = self.cells.values().all(|replica| replica.is_at_rest());
        }
        self.advance();
    }

    /// The next thing for the node to act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        if self.host.events.is_empty() {
            self.advance();
        }
        self.host.events.pop_front()
    }

    /// When to call [`Self::handle_time`] and [`Self::poll_flush`] next; it may be in the past.
    /// Wake earlier for [`Self::packet_due_at`] of each peer that can be sent to.
    pub fn wake_at(&self) -> Instant {
        let host = &self.host;
        if !self.touched.is_empty() || !host.events.is_empty() {
            return host.now.instant;
        }
        let suspicions = host.links.iter().map(|link| link.liveness.suspect_at(&host.timing));
        let own = host.alarm.min(host.disk.due_at()).min(self.ticked_at + host.timing.beat());
        suspicions.fold(own, Instant::min)
    }

    /// Starts handing over every cell that this node leads, in order to shut down.
    pub fn begin_leaving(&mut self, now: Now) {
        self.set_time(now);
        self.host.leaving = true;
        self.for_each(|replica, _| replica.unsettle());
    }

    /// Whether stopping now would cost no write, outcome or answer.
    pub fn is_drained(&self) -> bool {
        let has_news = |link: &Link| link.liveness.is_alive() && link.is_urgent();
        !self.host.links.iter().any(has_news)
            && self.host.events.is_empty()
            && self.cells.values().all(|replica| replica.is_drained(&self.host))
    }

    /// Says whether [`Self::declare_lost`] would succeed, and changes nothing.
    pub fn check_lost(
        &self,
        cell: CellId,
        node: &str,
        accept_loss: bool,
    ) -> Result<(), DeclareError> {
        let replica =
            self.cells.get(&cell).ok_or_else(|| DeclareError::NotAPeer(node.to_owned()))?;
        replica.check_lost(&self.host, node, accept_loss).map(drop)
    }

    /// Accepts an operator's word that a peer is gone for good. Both survivors must be told.
    pub fn declare_lost(
        &mut self,
        now: Now,
        cell: CellId,
        node: &str,
        accept_loss: bool,
    ) -> Result<(), DeclareError> {
        self.with(now, cell, |replica, host| replica.declare_lost(host, node, accept_loss))
            .unwrap_or_else(|| Err(DeclareError::NotAPeer(node.to_owned())))
    }

    /// This node's view of a cell.
    pub fn cell_status(&self, cell: CellId) -> Option<CellStatus> {
        Some(self.cells.get(&cell)?.status(&self.host))
    }

    /// The fold of the records of a cell that this node knows to be committed.
    pub fn committed(&self, cell: CellId) -> Option<&Summary> {
        Some(self.cells.get(&cell)?.committed())
    }

    fn advance(&mut self) {
        for cell in self.touched.drain(..) {
            if let Some(replica) = self.cells.get_mut(&cell) {
                replica.touched = false;
                replica.advance(&mut self.host);
            }
        }
    }

    fn set_time(&mut self, now: Now) {
        self.host.now = Now { instant: now.instant.max(self.host.now.instant), ..now };
    }

    fn with<T>(
        &mut self,
        now: Now,
        cell: CellId,
        act: impl FnOnce(&mut Replica, &mut Host) -> T,
    ) -> Option<T> {
        self.set_time(now);
        self.touch(cell).map(|(replica, host)| act(replica, host))
    }

    /// Gives out a cell to be changed, and lists it to be advanced.
    fn touch(&mut self, cell: CellId) -> Option<(&mut Replica, &mut Host)> {
        let replica = self.cells.get_mut(&cell)?;
        self.is_at_rest = false;
        if !std::mem::replace(&mut replica.touched, true) {
            self.touched.push(cell);
        }
        Some((replica, &mut self.host))
    }

    fn for_each(&mut self, mut act: impl FnMut(&mut Replica, &mut Host)) {
        self.is_at_rest = false;
        for (&cell, replica) in &mut self.cells {
            if !std::mem::replace(&mut replica.touched, true) {
                self.touched.push(cell);
            }
            act(replica, &mut self.host);
        }
    }
}
