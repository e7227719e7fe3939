//! A cell's controllers: their queues and holds, and which of them this node should connect to.

mod identity;
mod listings;

use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

use qgate_chain::{DropReason, Outcome};
use qgate_consensus::{
    CellKey, Consensus, ControllerSet, InlineFifo, Instant, Log, PEERS, Phase, Timing,
};
use qgate_prefetch::prefetch;

use self::identity::FormerName;
use self::listings::Listings;
use super::holds::{Holds, is_unanswered};
use super::queue::{Queue, QueuedWrite};
use super::reach::Reach;
use super::work::WorkClock;
use crate::config::{ControllerConfig, ControllerId};
use crate::dispatch::Backlog;
use crate::gate::route::Route;
use crate::host::Host;
use crate::request::{DELAY_MAX, Event};
use crate::wire::{Transit, UnansweredWrite};

/// Indexed by *slot*. Slots are never reused, so that a number given out stays good.
pub(crate) struct Controllers {
    cell: CellKey,
    slots: Vec<Controller>,
    former_names: Vec<FormerName>,
    listings: Box<Listings>,
    /// That of the present list's [`Layout`](qgate_chain::Layout).
    digest: u64,
    /// Those of the earlier lists in which every name meant the device that it means now.
    digests_alike: Vec<u64>,
    /// The index and slot of each queued write whose record isn't committed.
    uncommitted: InlineFifo<(u64, usize), 3>,
    /// The slots that have been given out for a change, by bit, since their work was announced.
    /// All from 63 on share the last bit.
    touched: u64,
    /// The same, of those that had holds or an unanswered write at that time.
    troubled: u64,
    /// The same, of those that had holds or waiting requests.
    occupied: u64,
    /// The leader is leaving, and takes no new write for those that may be slow.
    pub(crate) are_winding_down: bool,
}

pub(crate) struct Controller {
    pub(in crate::gate) config: ControllerConfig,
    pub(super) queue: Queue,
    pub(in crate::gate) holds: Holds,
    /// When it was last seen to have a hold that is [to blame](Holds::is_to_blame) for drops.
    pub(super) held_at: Instant,
    pub(super) work: WorkClock,
    /// What that clock read at `held_at`.
    pub(super) worked_until_held: Duration,
    pub(in crate::gate) reach: Reach,
    pub(super) permits_out: u32,
    /// How many writes in a row it has answered sooner than a successor would cut them off.
    pub(super) quick_answers: u8,
    /// Its last write took longer, from its arrival, than a successor may wait.
    pub(super) has_lagged: bool,
    /// It took so long that a station without ids might lose an answer by waiting for the like.
    pub(super) was_long: bool,
    /// How long it took over the last write that it answered.
    pub(super) write_time: Duration,
    /// When it was last given a write while it had none, or ended one.
    pub(super) busy_since: Instant,
    /// The writes before this index may have come from another source port than the present one.
    pub(super) same_port_from: u64,
    /// Its place in the plant file, or none once it has been removed.
    place: Option<usize>,
    /// Whether this node should hold a connection to it.
    is_wanted: bool,
}

impl Controller {
    fn new(config: ControllerConfig) -> Self {
        Self {
            config,
            queue: Queue::default(),
            holds: Holds::default(),
            reach: Reach::default(),
            held_at: Instant::default(),
            work: WorkClock::default(),
            worked_until_held: Duration::ZERO,
            permits_out: 0,
            quick_answers: 0,
            has_lagged: false,
            was_long: false,
            write_time: Duration::ZERO,
            busy_since: Instant::default(),
            same_port_from: 0,
            place: None,
            is_wanted: false,
        }
    }

    /// Whether it has been at one write since `limit`, or for longer than a successor would wait.
    fn is_overdue(&self, now: Instant, limit: Option<Instant>) -> bool {
        let longest = now - self.config.timing().bearable_hold();
        self.permits_out > 0 && self.busy_since <= limit.map_or(longest, |it| it.max(longest))
    }

    fn is_occupied(&self) -> bool {
        self.queue.has_writes() || self.queue.has_polls() || !self.holds.is_empty()
    }
}

impl Controllers {
    pub(super) fn new(cell: CellKey, configs: Vec<ControllerConfig>) -> Self {
        let mut controllers = Self {
            cell,
            slots: Vec::new(),
            former_names: Vec::new(),
            listings: Box::default(),
            digest: 0,
            digests_alike: Vec::new(),
            uncommitted: InlineFifo::default(),
            touched: 0,
            troubled: 0,
            occupied: 0,
            are_winding_down: false,
        };
        controllers.configure(configs, 0);
        controllers
    }

    pub(crate) fn prefetch(&self, slot: usize) {
        self.slots.get(slot).inspect(|&it| prefetch(it));
    }

    pub(crate) fn prefetch_config(&self, slot: usize) {
        self.slots.get(slot).inspect(|&it| prefetch(&it.config));
    }

    pub(crate) fn prefetch_queue(&self, slot: usize) {
        self.slots.get(slot).inspect(|it| it.queue.prefetch());
    }

    /// The longest deadline that any write of the cell has.
    pub(crate) fn deadline_max(&self, host: &Host) -> Duration {
        self.slots.iter().map(|it| it.config.deadline).fold(host.timing.deadline, Duration::max)
    }

    pub(crate) fn wants_line(&self, slot: usize) -> bool {
        self.slots[slot].is_wanted
    }

    pub(crate) fn timing(&self, slot: usize) -> Timing {
        self.slots[slot].config.timing()
    }

    pub(crate) fn backlog(&self, slot: usize) -> Backlog {
        let Controller { queue, config, .. } = &self.slots[slot];
        Backlog { transit_max: config.transit_max, ..queue.backlog() }
    }

    pub(crate) fn ready_requests(&self, slot: usize, log: &Log) -> usize {
        self.slots[slot].queue.ready_requests(log.commit_len())
    }

    pub(crate) fn next_deadline(&self, slot: usize) -> Option<Instant> {
        self.slots[slot].queue.next_deadline()
    }

    pub(crate) fn handle_answer_time(&mut self, slot: usize, time: Duration) {
        self.slots[slot].queue.set_answer_time(time);
    }

    pub(crate) fn handle_working(&mut self, host: &Host, slot: usize, is_working: bool) {
        self.slots[slot].work.set_running(host, is_working);
    }

    pub(crate) fn handle_path(&mut self, slot: usize, is_cut: bool) {
        self.slots[slot].reach.report_path(is_cut);
    }

    /// Whether only traffic can change which connections are wanted.
    pub(crate) fn are_steady(&self, is_leader: bool) -> bool {
        self.busy().all(|it| it.holds.is_empty() && (is_leader || !it.queue.has_writes()))
    }

    /// Tells the node which queues may have something new.
    pub(crate) fn announce_work(&mut self, host: &mut Host) {
        self.troubled &= !self.touched;
        self.occupied &= !self.touched;
        for slot in slots_in(std::mem::take(&mut self.touched), self.slots.len()) {
            let controller = &mut self.slots[slot];
            self.troubled |= if controller.holds.has_trouble() { bit(slot) } else { 0 };
            self.occupied |= if controller.is_occupied() { bit(slot) } else { 0 };
            if controller.queue.take_wakeup() {
                host.events.push_back(Event::Attend(ControllerId { cell: self.cell, slot }));
            }
        }
    }

    /// Queues a write that has just been appended, if there is room.
    pub(super) fn push_write(&mut self, slot: usize, write: QueuedWrite) -> Result<(), DropReason> {
        let index = write.write.index;
        self[slot].queue.push_write(write)?;
        self.uncommitted.push_back((index, slot));
        Ok(())
    }

    /// Wakes the queues that have a write among the first `len` records.
    pub(super) fn handle_committed(&mut self, host: &Host, len: u64) {
        while let Some((index, slot)) = self.uncommitted.pop_front_if(|(index, _)| *index < len) {
            let Controller { queue, work, .. } = &mut self[slot];
            queue.handle_committed(index, work.read(host));
        }
    }

    pub(in crate::gate) fn handle_truncated(&mut self, len: u64) {
        self.uncommitted.retain(|&mut (index, _)| index < len);
    }

    /// Whether such an outcome could change any controller's holds.
    pub(in crate::gate) fn may_resolve(&self, outcome: &Outcome<&[u8]>) -> bool {
        let mut suspects = slots_in(self.touched | self.troubled, self.slots.len());
        is_unanswered(outcome) || suspects.any(|slot| self.slots[slot].holds.has_trouble())
    }

    /// Decides which controllers this node should be connected to, which is none if it `is_barred`.
    pub(crate) fn choose_lines(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        route: Route,
        is_barred: bool,
    ) {
        let now = host.instant();
        let has_quorum = consensus.present(host).next().is_some();
        let all_are_alive = PEERS.into_iter().all(|peer| consensus.is_alive(host, peer));
        let leader_lacks = leader_lacks(host, consensus);
        for (slot, it) in self.slots.iter_mut().enumerate() {
            let is_lacked = it.place.is_some_and(|place| leader_lacks.contains(place));
            let is_on_trial = it.reach.advance_trial(now, is_lacked);
            // A device may evict the old leader's connection for a new one, so one that is still
            // there gets to finish its writes first.
            let may_connect = it.is_wanted || !it.holds.is_contested(now, &it.config);
            let is_needed = if consensus.is_leader() {
                if has_quorum {
                    it.reach.lead(now);
                }
                may_connect || !all_are_alive
            } else {
                let fails_over = consensus.is_candidate() && !all_are_alive;
                let finishes = it.queue.has_writes() && may_connect;
                let polls = route == Route::Direct
                    && it.config.polls_without_leader
                    && (it.is_wanted || it.queue.has_polls());
                fails_over || finishes || polls || is_on_trial
            };
            let is_listed = || it.place.is_some() && !self.listings.is_outvoted(it.config.id);
            let is_wanted = is_needed && !is_barred && is_listed();
            if !is_wanted {
                it.reach.disconnect();
            }
            if std::mem::replace(&mut it.is_wanted, is_wanted) != is_wanted {
                host.events.push_back(Event::Attend(ControllerId { cell: self.cell, slot }));
            }
        }
    }

    /// Whether this node might reach every controller that its leader does.
    pub(crate) fn could_bridge(&self, host: &Host, consensus: &Consensus) -> bool {
        let excused = leader_lacks(host, consensus);
        let failed = self.slots.iter().filter(|it| it.reach.has_just_failed(host.instant()));
        failed.filter_map(|it| it.place).all(|place| excused.contains(place))
    }

    pub(crate) fn has_just_failed(&self, now: Instant) -> bool {
        self.slots.iter().any(|it| it.reach.has_just_failed(now))
    }

    pub(crate) fn unreached(&self, now: Instant) -> ControllerSet {
        self.slots.iter().filter(|it| it.reach.has_failed(now)).filter_map(|it| it.place).collect()
    }

    pub(crate) fn unreached_names(&self, now: Instant) -> Vec<String> {
        let unreached = self.slots.iter().filter(|it| it.reach.has_failed(now));
        unreached.map(|controller| controller.config.name.to_string()).collect()
    }

    /// A controller that this node connects to as a follower, though it couldn't as the leader.
    pub(in crate::gate) fn refusing_leaders(&self) -> Option<&str> {
        self.slots.iter().find(|it| it.reach.refuses_leaders()).map(|it| it.config.name.as_str())
    }

    /// The controllers that this node has connected to in the leader's stead.
    pub(crate) fn reached(&self) -> ControllerSet {
        self.slots
            .iter()
            .filter(|it| it.reach.has_passed_trial())
            .filter_map(|it| it.place)
            .collect()
    }

    pub(in crate::gate) fn slots(&self) -> Range<usize> {
        0..self.slots.len()
    }

    /// The slots that may have holds or waiting requests.
    pub(super) fn busy_slots(&self) -> impl Iterator<Item = usize> + use<> {
        slots_in(self.touched | self.occupied, self.slots.len())
    }

    fn busy(&self) -> impl Iterator<Item = &Controller> {
        self.busy_slots().map(|slot| &self.slots[slot])
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Controller> {
        self.touched = u64::MAX;
        self.slots.iter_mut()
    }

    pub(in crate::gate) fn are_idle(&self) -> bool {
        self.busy().all(|it| !it.queue.has_writes() && !it.queue.has_polls())
    }

    pub(in crate::gate) fn have_writes(&self) -> bool {
        self.busy().any(|it| it.queue.has_writes())
    }

    pub(in crate::gate) fn are_drained(&self) -> bool {
        self.slots.iter().all(|it| {
            !it.queue.has_writes() && it.permits_out == 0 && !it.queue.owes_lasting_answer()
        })
    }

    /// Whether this node has just connected to one of them that its leader couldn't reach.
    pub(in crate::gate) fn has_passed_trial(&self) -> bool {
        self.slots.iter().any(|it| it.reach.has_passed_trial())
    }

    /// Whether a write that this process sent to any of them may still lie in a stalled path.
    pub(super) fn have_stalled_write(&self) -> bool {
        self.slots.iter().any(|it| it.holds.has_own())
    }

    /// The longest that a packet to any of them can lie in the network.
    pub(in crate::gate) fn transit_max(&self) -> Duration {
        self.slots.iter().map(|it| it.config.transit_max).max().unwrap_or_default()
    }

    /// Whether another node may still send a write to any of them.
    pub(in crate::gate) fn are_contested(&self, now: Instant) -> bool {
        self.slots.iter().any(|it| it.holds.is_contested(now, &it.config))
    }

    /// How long the requests can wait that no other node's write keeps back, if there are any.
    pub(in crate::gate) fn bearable_wait(&self, now: Instant) -> Option<Duration> {
        let waiting = self.busy().filter(|it| it.queue.has_writes() || it.queue.has_polls());
        let free = waiting.filter(|it| !it.holds.is_contested(now, &it.config));
        free.map(|it| it.config.timing().bearable_hold()).min()
    }

    /// Whether it has a write to finish that may take longer than a successor would wait. Any may
    /// that has been with its controller for long, or since this node began `leaving`.
    pub(crate) fn have_slow_write(&self, now: Instant, leaving: Option<Instant>) -> bool {
        let listed = self.slots.iter().filter(|it| it.place.is_some() && !it.reach.is_down());
        let mut open = listed.filter(|it| it.queue.has_writes() || it.permits_out > 0);
        open.any(|it| it.is_overdue(now, leaving) || self.is_slow(it))
    }

    /// Whether a successor might hold a controller for so long that answers would be kept back.
    pub(crate) fn have_long_write(&self, now: Instant) -> bool {
        self.slots.iter().filter(|it| !it.reach.is_down()).any(|it| match it.permits_out {
            0 => it.was_long && it.queue.has_writes(),
            _ => it.was_long || now.since(it.busy_since) >= DELAY_MAX / 2,
        })
    }

    /// Whether its deadline is longer than another's, or it hasn't shown itself to be quick.
    pub(super) fn is_slow(&self, controller: &Controller) -> bool {
        const QUICK_ANSWERS_MIN: u8 = 16;
        let mut listed = self.slots.iter().filter(|it| it.place.is_some());
        controller.quick_answers < QUICK_ANSWERS_MIN
            || controller.was_long
            || listed.any(|it| it.config.deadline < controller.config.deadline)
    }

    pub(in crate::gate) fn have_slow_poll(&self, now: Instant, sent_by: Instant) -> bool {
        self.slots.iter().any(|it| it.queue.has_slow_poll(now, sent_by) && !it.reach.is_down())
    }

    pub(in crate::gate) fn attend_all(&self, host: &mut Host) {
        let ids = self.slots().map(|slot| ControllerId { cell: self.cell, slot });
        host.events.extend(ids.map(Event::Attend));
    }

    pub(super) fn clear_polls(&mut self) {
        self.iter_mut().for_each(|controller| controller.queue.clear_polls());
    }

    pub(super) fn shrink(&mut self) {
        for controller in &mut self.slots {
            controller.queue.shrink();
            controller.holds.shrink();
        }
    }

    /// Takes the outcome of the log's write at `index`.
    pub(super) fn resolve(&mut self, log: &Log, index: u64, outcome: &Outcome<&[u8]>) {
        if !self.may_resolve(outcome) {
            return;
        }
        let logged = log.write_at(index);
        let target = logged.and_then(|(_, write)| self.slot_of_logged(index, write.controller));
        for (slot, Controller { queue, holds, .. }) in self.iter_mut().enumerate() {
            holds.resolve(index, outcome);
            match (logged.filter(|_| target == Some(slot)), outcome) {
                (None, _) | (_, Outcome::Dropped(_)) => {}
                (Some((at, write)), _) if is_unanswered(outcome) => {
                    holds.note_unanswered(at, write.unit)
                }
                (Some(_), _) => holds.handle_answered(index),
            }
            queue.wake();
        }
    }

    /// The writes that the controllers haven't answered in time, for a peer.
    pub(super) fn unanswered<'a>(
        &'a self,
        now: Instant,
        log: &'a Log,
    ) -> impl Iterator<Item = UnansweredWrite> {
        let known = self.slots.iter().flat_map(move |Controller { config, holds, .. }| {
            let device = config.id;
            let tell =
                move |(write, unit, transit)| UnansweredWrite { device, write, unit, transit };
            holds.to_tell(now).map(tell)
        });
        // A peer that has restarted knows of these only that they are open. It keeps just the newest
        // for each controller, and a backlog may have thousands.
        let mut newest = vec![None; self.slots.len()];
        for write in log.applied().open().take_while(|write| write.index < log.sealed_len()) {
            if let Some((_, record)) = log.write_at(write.index)
                && let Some(slot) = self.slot_of_logged(write.index, record.controller)
            {
                let (device, unit) = (self.slots[slot].config.id, record.unit);
                let transit = Transit::Unsuspected;
                newest[slot] = Some(UnansweredWrite { device, write, unit, transit });
            }
        }
        known.chain(newest.into_iter().flatten())
    }
}

impl Index<usize> for Controllers {
    type Output = Controller;

    fn index(&self, slot: usize) -> &Controller {
        &self.slots[slot]
    }
}

impl IndexMut<usize> for Controllers {
    fn index_mut(&mut self, slot: usize) -> &mut Controller {
        self.touched |= bit(slot);
        &mut self.slots[slot]
    }
}

fn bit(slot: usize) -> u64 {
    1 << slot.min(63)
}

/// The slots below `count` whose [`bit`] is in `bits`.
fn slots_in(bits: u64, count: usize) -> impl Iterator<Item = usize> {
    let end = if bits >> 63 == 1 { count } else { count.min(64 - bits.leading_zeros() as usize) };
    (bits.trailing_zeros() as usize..end).filter(move |&slot| bits & bit(slot) != 0)
}

/// The controllers that this follower's leader can't reach.
fn leader_lacks(host: &Host, consensus: &Consensus) -> ControllerSet {
    let follows = consensus.phase() == Phase::Active && !consensus.is_leader();
    let leader = consensus.leading_peer(host).filter(|_| follows);
    let status = leader.and_then(|(peer, _)| consensus.member(peer));
    status.map(|status| status.health.unreached).unwrap_or_default()
}
