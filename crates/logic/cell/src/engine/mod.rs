//! The engine: routes each input to its cell, and keeps the time for all of them.

mod addresses;
mod administration;
mod cells;
mod devices;
pub(crate) mod leaving;
mod membership;
mod notes;
mod operator;
mod passages;
mod peers;
mod setpoints;
mod stations;
pub(crate) mod unread;
mod upgrades;

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_chain::{Summary, Topic};
use qgate_consensus::{
    CellId, CellNumber, Fitness, Identity, Instant, Journal, Now, Parting, PeerId, Restored,
    Timing, Urgency,
};

use qgate_types::TIMEOUT_MIN;

use self::cells::Cells;
use self::leaving::Turns;
use crate::config::{CellConfig, ControllerConfig};
use crate::host::Host;
use crate::replica::Replica;
use crate::request::Event;

/// All the cells of one node, and its links to their other nodes.
pub struct Engine<J> {
    cells: Cells,
    ticked_at: Instant,
    /// Nobody notices a shorter pause. Under a long deadline, a station gives up much sooner than the peers do.
    pause_min: Duration,
    /// What the cells were last told of this node.
    fitness: Fitness,
    /// Above every sequence that a removed cell used, in case it's added again.
    first_sequence: u64,
    /// The last words on the cells that have been removed, and not added again.
    partings: BTreeMap<CellId, Parting>,
    /// While it's leaving, the cells that it has yet to hand over.
    turns: Option<Turns>,
    host: Host<J>,
}

impl<J: Journal> Engine<J> {
    /// An engine without cells.
    pub fn new(now: Now, identity: Identity, timing: Timing, journal: J) -> Self {
        let incarnation = qgate_chain::Origin::incarnation_of(&identity.name, identity.incarnation);
        let identity = Identity { incarnation, ..identity };
        Self {
            cells: Cells::default(),
            ticked_at: now.instant,
            pause_min: timing.suspicion().min(TIMEOUT_MIN),
            fitness: Fitness::Fit,
            first_sequence: 1,
            partings: BTreeMap::new(),
            turns: None,
            host: Host::new(qgate_consensus::Host::new(now, identity, timing, journal)),
        }
    }

    /// The plant's deadline, and the times that follow from it.
    pub fn timing(&self) -> Timing {
        self.host.base.timing
    }

    /// Sets [`Timing::poll_gap`] and [`Timing::relay_gap`], which the caller fits to its load.
    pub fn set_gaps(&mut self, poll_gap: Duration, relay_gap: Duration) {
        self.host.base.timing = Timing { poll_gap, relay_gap, ..self.host.base.timing };
    }

    /// The journal, for the caller to flush.
    pub fn journal(&mut self) -> &mut J {
        &mut self.host.journal
    }

    /// The number of the node with this name, added if it's new. Numbers count up from 0.
    pub fn add_peer(&mut self, name: &str) -> PeerId {
        self.host.peer(name)
    }

    /// Starts guarding a cell. Its other members are added as peers. If it has ever moved, follow
    /// this with [`Self::set_members`].
    pub fn add_cell(&mut self, now: Now, config: CellConfig, restored: Restored) -> CellId {
        self.set_time(now);
        let key = self.cells.key_for(CellId::of(&config.name));
        self.partings.remove(&key.id);
        let replica = Replica::new(&mut self.host, key, config, &restored, self.first_sequence);
        self.host
            .base
            .links
            .iter_mut()
            .for_each(|link| link.names.handle_added(key.id, key.number));
        self.cells.insert(&mut self.host, key, replica);
        key.id
    }

    /// Replaces a cell's list of controllers. A renamed one keeps its number and its state. What
    /// is queued for a removed one runs out of time.
    pub fn set_controllers(&mut self, cell: CellId, controllers: Vec<ControllerConfig>) {
        self.control(self.host.now, cell, |it, host| {
            let before = it.gate.controllers().digest();
            it.gate.egress.configure(host, &it.consensus, controllers);
            if it.gate.controllers().digest() != before {
                it.consensus.handle_list_changed(host);
            }
        });
    }

    /// Stops guarding a cell, at once.
    pub fn remove_cell(&mut self, cell: CellId) {
        if let Some(mut replica) = self.cells.remove(cell) {
            self.partings.extend(replica.consensus.parting().map(|it| (cell, it)));
            replica.gate.addresses.forget_holders(&mut self.host);
            self.first_sequence = self.first_sequence.max(replica.depart(&mut self.host));
            self.host.sessions.forget_cell(cell);
        }
    }

    /// Has a note put in a cell's chain, once, as soon as there is a quorum. The engine itself
    /// notes recoveries and declarations of loss.
    pub fn handle_note(&mut self, now: Now, cell: CellId, topic: Topic, text: &str) {
        self.traffic_by_id(now, cell, |replica, host| replica.gate.ingress.note(host, topic, text));
    }

    /// Says whether to have all that the journal has been given so far flushed, and what waits for
    /// that batch. Earlier batches may still await their flush.
    pub fn poll_flush(&mut self, now: Now) -> Option<Urgency> {
        self.set_time(now);
        self.cells.advance(&mut self.host);
        self.host.base.disk.poll_batch(self.host.base.now.instant)
    }

    /// Reports that the oldest of those batches is on disk, and in the boot memo.
    pub fn handle_flushed(&mut self, now: Now) {
        self.set_time(now);
        let flushed = self.host.base.disk.finish(now.instant);
        self.host.base.links.iter_mut().for_each(|link| link.handle_flushed(flushed));
        while let Some(cell) = self.host.base.disk.poll_flushed_cell() {
            if let Some(replica) = self.cells.get_mut(cell) {
                let sequel =
                    replica.handle_copy(&mut self.host, |it, host| it.flush_finished(host));
                self.cells.follow(&mut self.host, cell, sequel);
            }
        }
    }

    /// Reports that a cell's first `len` records are durable in its history, where peers can
    /// fetch them. The engine frees them from memory soon after.
    pub fn handle_sealed(&mut self, now: Now, cell: CellId, len: u64) {
        self.traffic_by_id(now, cell, |Replica { consensus, gate, .. }, host| {
            consensus.handle_sealed(host, len, gate.write_age_max(host));
        });
    }

    /// Reports that history fetched from a peer is durable here, up to `summary`.
    pub fn handle_installed(&mut self, now: Now, cell: CellId, summary: Summary) {
        self.control(now, cell, |Replica { consensus, gate, .. }, host| {
            let deadline_max = gate.controllers().deadline_max(host);
            consensus.handle_installed(host, summary, deadline_max);
        });
    }

    /// Reports that one peer's history, or both, contradict the first `len` records of this node's.
    pub fn handle_contradicted(&mut self, now: Now, cell: CellId, len: u64, by_both: bool) {
        self.control(now, cell, |it, host| it.consensus.handle_contradicted(host, len, by_both));
    }

    /// Lets time pass, and works out what follows from this turn's inputs.
    pub fn handle_time(&mut self, now: Now) {
        self.set_time(now);
        let (now, timing) = (now.instant, self.host.base.timing);
        // A running engine is woken at least once a beat.
        let pause = now.since(self.ticked_at + timing.beat());
        self.ticked_at = now;
        self.host.base.disk.watch(now, &timing, pause);
        self.judge_peers(now, pause);
        self.take_turns();
        let fitness = self.host.fitness();
        if std::mem::replace(&mut self.fitness, fitness) != fitness {
            self.review_all();
        }
        self.cells.handle_time(&mut self.host);
        self.cells.advance(&mut self.host);
    }

    /// The next thing for the node to act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        if self.host.events.is_empty() {
            self.cells.advance(&mut self.host);
        }
        self.host.events.pop_front()
    }

    /// When to call [`Self::handle_time`] and [`Self::poll_flush`] next; it may be in the past.
    /// Wake earlier for [`Self::packet_due_at`] of each peer that can be sent to.
    pub fn wake_at(&self) -> Instant {
        let host = &self.host;
        if !host.events.is_empty() || host.sessions.has_news() {
            return host.now.instant;
        }
        let suspicions = host.links.iter().map(|link| link.liveness.suspect_at(&host.timing));
        let own =
            self.cells.wake_at().min(host.disk.due_at()).min(self.ticked_at + host.timing.beat());
        suspicions.fold(own, Instant::min).max(host.now.instant)
    }

    fn set_time(&mut self, now: Now) {
        // A running engine is woken at least once a beat.
        let gap = now.instant.since(self.host.now.instant);
        self.host.now = Now { instant: now.instant.max(self.host.now.instant), ..now };
        if gap > self.pause_min {
            self.host.slept += gap;
            if gap > self.host.timing.suspicion() {
                self.host.woke_at = now.instant;
                self.host.handle_stall();
            }
        }
    }

    /// Has every cell look at everything, because something that they share has changed.
    fn review_all(&mut self) {
        self.cells.disturb_all(&mut self.host, |_, host| host.advance_soon());
    }

    /// Gives a cell an input that can change neither a role nor a status.
    fn traffic<T>(
        &mut self,
        now: Now,
        cell: CellNumber,
        act: impl FnOnce(&mut Replica, &mut Host) -> T,
    ) -> Option<T> {
        self.set_time(now);
        self.cells.visit(&mut self.host, cell, act)
    }

    fn traffic_by_id<T>(
        &mut self,
        now: Now,
        cell: CellId,
        act: impl FnOnce(&mut Replica, &mut Host) -> T,
    ) -> Option<T> {
        self.traffic(now, self.cells.number_of(cell)?, act)
    }

    /// Gives a cell any other input.
    fn control<T>(
        &mut self,
        now: Now,
        cell: CellId,
        act: impl FnOnce(&mut Replica, &mut Host) -> T,
    ) -> Option<T> {
        self.traffic_by_id(now, cell, |replica, host| {
            replica.disturb(host);
            let result = act(replica, host);
            replica.follow_consensus(host);
            result
        })
    }
}
