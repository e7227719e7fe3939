//! One cell's requests, from the stations to the controllers and back.
//!
//! The gate has two sides. On the node where a request arrives, [`stations`] keeps it in its
//! connection's [`order`], and the [`Relay`] then takes a write to the leader.
//! On the leader, [`writes`] and [`polls`] put it in its
//! controller's [`Queue`](queue::Queue), and send the result back.
//!
//! The gate proposes records to [`Consensus`] and reads its log, and changes nothing else of it.

mod addresses;
mod controllers;
mod holds;
mod order;
mod outcomes;
mod polls;
mod queue;
mod reach;
mod relay;
mod resends;
mod stations;
mod unresolved;
mod untold;
mod writes;

use qgate_chain::{Origin, Outcome, Record};
use qgate_consensus::wire::{PacketError, SHARE_BYTES};
use qgate_consensus::{
    CellKey, ClockBound, Consensus, Fifo, Instant, Link, Log, PEERS, PeerId, PeerIndex, Priority,
    third,
};

use self::addresses::{Floating, Source};
pub(crate) use self::controllers::Controllers;
use self::order::ConnectionOrder;
use self::outcomes::KnownOutcomes;
use self::relay::Relay;
pub(crate) use self::relay::Route;
use self::resends::Resends;
pub(crate) use self::stations::Access;
use self::untold::Untold;
use self::writes::DeferredReply;
use crate::config::ControllerConfig;
use crate::host::Host;
use crate::replica::Sequel;
use crate::report::Counters;
use crate::wire::{Message, UnansweredWrite};

pub(crate) struct Gate {
    cell: CellKey,
    order: ConnectionOrder,
    relay: Relay,
    resends: Resends,
    untold: [Untold; 2],
    controllers: Controllers,
    source: Source,
    floating: Vec<Floating>,
    outcomes: KnownOutcomes,
    /// Ends of writes that their stations may hear only once the records have committed.
    deferred: Fifo<DeferredReply>,
    /// How many committed records have been acted on.
    applied: u64,
    /// The terms that this process led, while more of them may commit. It counts what does.
    terms_led: Vec<u64>,
    /// Polls, and what this node did as a leader. The relay counts the rest.
    counters: Counters,
}

impl Gate {
    pub(crate) fn new(
        cell: CellKey,
        now: Instant,
        controllers: Vec<ControllerConfig>,
        first_sequence: u64,
    ) -> Self {
        Self {
            cell,
            order: ConnectionOrder::new(),
            relay: Relay::new(cell, now, first_sequence),
            resends: Resends::default(),
            untold: [Untold::NOTHING; 2],
            controllers: Controllers::new(cell, controllers),
            source: Source::default(),
            floating: Vec::new(),
            outcomes: KnownOutcomes::default(),
            deferred: Fifo::default(),
            applied: 0,
            terms_led: Vec::new(),
            counters: Counters::default(),
        }
    }

    pub(crate) fn controllers(&self) -> &Controllers {
        &self.controllers
    }

    pub(crate) fn controllers_mut(&mut self) -> &mut Controllers {
        &mut self.controllers
    }

    pub(crate) fn route(&self) -> Route {
        self.relay.route()
    }

    pub(crate) fn counters(&self) -> Counters {
        let Counters { polls, polls_unanswered, forwarded, in_doubt, late, overtaken, .. } =
            self.counters;
        Counters {
            polls,
            polls_unanswered,
            forwarded,
            in_doubt,
            late,
            overtaken,
            ..self.relay.counters()
        }
    }

    /// Takes one of the messages that aren't consensus's.
    pub(crate) fn handle_message(
        &mut self,
        host: &mut Host,
        consensus: &mut Consensus,
        peer: PeerIndex,
        message: Message<'_>,
    ) -> Result<Sequel, PacketError> {
        let from = consensus.peer_id(peer);
        match message {
            Message::Propose(proposal) => {
                self.log_proposal(host, consensus, Some(from), proposal)?
            }
            Message::Candidacy { address, candidacy } => {
                let cell = self.cell;
                if let Some(floating) = self.floating_mut(address) {
                    floating.handle_candidacy((host.link_mut(from), cell), peer, candidacy);
                    host.advance_soon();
                }
            }
            Message::Station { address, station, is_open } => {
                if let Some(floating) = self.floating_mut(address) {
                    floating.handle_station(peer, station, is_open);
                }
            }
            Message::Poll(poll) => self.handle_relayed_poll(host, consensus, from, poll),
            Message::WriteReply { sequence, write, outcome } => {
                // Kept in case the sender dies before the outcome is committed.
                if let Some(write) = write {
                    let is_from_leader = self.route().term_at(peer).is_some();
                    self.learn(consensus.log(), write, outcome, !is_from_leader);
                }
                self.relay.end_write(host, sequence, outcome);
            }
            Message::Withdrawn { sequence } => self.relay.withdraw(sequence),
            Message::PollReply { term, connection, turn, answer } => {
                self.end_poll(host, term, connection, turn, answer);
            }
            Message::Outcome { write, outcome } => {
                let is_from_leader = self.route().term_at(peer).is_some();
                let is_routine = is_from_leader && !self.controllers.may_resolve(&outcome);
                self.learn(consensus.log(), write, outcome, !is_from_leader);
                if is_routine {
                    return Ok(Sequel::Sweep);
                }
            }
            Message::Unreported(write) => self.resends.handle_unreported(host.instant(), write)?,
            Message::Unanswered(told) => self.handle_unanswered(host, consensus.log(), told),
            _ => {}
        }
        Ok(Sequel::Traffic)
    }

    /// Acts on the records that have entered the log or been applied since the last call.
    pub(crate) fn follow_log(&mut self, host: &mut Host, log: &Log) {
        self.resends.follow_log(host.instant(), log);
        let (from, applied) = (self.applied.max(log.base()), log.applied().len());
        self.applied = applied;
        for (index, entry) in (from..applied).zip(log.since(from)) {
            if let Some(origin) = Origin::of_write(entry.body) {
                self.relay.handle_committed(host, index, origin, None);
                continue;
            }
            let record = entry.record();
            if self.terms_led.iter().any(|&term| log.term_at(index) == Some(term)) {
                self.count(&record);
            }
            match record {
                Record::Outcomes(list) => {
                    list.for_each(|(write, outcome)| self.apply_outcome(host, log, write, outcome));
                }
                Record::Address { .. } => host.advance_soon(),
                Record::Resend { origin, of, .. } => {
                    self.relay.handle_committed(host, index, origin, Some(of));
                }
                record => {
                    if let Some(origin) = record.origin() {
                        self.relay.handle_committed(host, index, origin, None);
                    }
                }
            }
        }
        self.handle_commit(host, log.commit_len());
    }

    /// Lets the first `len` records' writes go, and the replies that waited for them.
    pub(crate) fn handle_commit(&mut self, host: &mut Host, len: u64) {
        self.controllers.handle_committed(len);
        self.send_deferred(host, len);
    }

    /// Whether only traffic can change anything. A follower's traffic waits for no commit.
    pub(crate) fn is_steady(&self, is_leader: bool) -> bool {
        self.controllers.are_steady(is_leader)
            && !self.is_screening()
            && (is_leader || self.deferred.is_empty())
    }

    /// Whether a request waits until it's known not to be a resend.
    pub(crate) fn is_screening(&self) -> bool {
        self.resends.has_waiting()
    }

    /// Finds where requests go now.
    pub(crate) fn choose_route(&mut self, host: &mut Host, consensus: &Consensus) {
        let old = self.route();
        let has_lost = |peer| {
            let link = host.link(consensus.peer_id(peer));
            link.incarnation().is_some() && !link.liveness.is_alive()
        };
        let new = match (consensus.leading_peer(host), old) {
            _ if consensus.is_leader() => Route::Leader { peer: None, term: consensus.term() },
            (Some((peer, term)), _) => Route::Leader { peer: Some(peer), term },
            // No election can come, and its polls would wait in vain.
            (None, _) if PEERS.into_iter().all(has_lost) => Route::Direct,
            (None, Route::Leader { .. }) => Route::Waiting { since: host.instant() },
            // No sooner, since a second connection can cost a device its first.
            (None, Route::Waiting { since }) if since + host.timing.deadline > host.instant() => {
                old
            }
            (None, _) => Route::Direct,
        };
        if new != old {
            self.reroute(new);
            self.untold = [Untold::ALL; 2];
        }
    }

    /// Starts a new session with a peer, which has forgotten all that it was told.
    pub(crate) fn resynchronise(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        peer: PeerIndex,
    ) {
        if self.route().term_at(peer).is_some() {
            self.reroute(Route::Waiting { since: host.instant() });
        }
        host.report(consensus.peer_id(peer), self.cell.number, self.relay.reported());
        let link = host.link_mut(consensus.peer_id(peer));
        self.floating.iter_mut().for_each(|it| it.resynchronise(link, self.cell, peer));
        self.untold[peer] = Untold::ALL;
    }

    /// Notes that a peer's process has fallen silent or been replaced.
    pub(crate) fn handle_peer_lost(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        peer: PeerIndex,
        incarnation: u64,
    ) {
        self.resends.handle_lost(host.instant(), consensus.log(), peer, incarnation);
        self.untold[third(peer)] = Untold::ALL;
    }

    /// Deals with all that has run out of time.
    pub(crate) fn sweep(&mut self, host: &mut Host, consensus: &Consensus) {
        let (now, log) = (host.instant(), consensus.log());
        for slot in self.controllers.busy_slots() {
            self.expire(host, consensus, slot);
            self.controllers[slot].queue.wake();
        }
        self.order.sweep(now);
        let is_leaving = host.is_leaving || consensus.is_leaving();
        self.relay.sweep(host, log.applied(), is_leaving);
        let is_running = |incarnation| {
            let mut links = PEERS.into_iter().map(|peer| host.link(consensus.peer_id(peer)));
            links.any(|link| link.liveness.is_alive() && link.incarnation() == Some(incarnation))
        };
        self.resends.sweep(now, is_running);
        for write in self.outcomes.take_due_doubts(now) {
            self.learn(log, write, Outcome::InDoubt, true);
        }
    }

    /// Does what takes time in proportion to what is remembered, and gives back the room that a
    /// flood took.
    pub(crate) fn tidy(&mut self, host: &mut Host, log: &Log) {
        self.order.tidy(host.instant());
        self.outcomes.tidy(log);
        self.controllers.shrink();
        self.resends.shrink();
        self.relay.shrink();
        self.deferred.shrink();
        host.events.shrink();
        host.links.iter_mut().for_each(Link::shrink);
    }

    /// How soon this node has something of the gate's to tell `peer`.
    pub(crate) fn priority(&self, peer: PeerIndex) -> Option<Priority> {
        let has_news = || self.outcomes.has_untold() || self.relay.has_outgoing();
        (self.has_untold_trouble(peer) || self.route().term_at(peer).is_some() && has_news())
            .then_some(Priority::Urgent)
    }

    /// Writes the next of what `peer` hasn't been told, until `out` has grown to about `limit`.
    pub(crate) fn write_to(
        &mut self,
        now: Instant,
        clock: ClockBound,
        peer: PeerIndex,
        out: &mut Vec<u8>,
        limit: usize,
    ) {
        if let Some(term) = self.route().term_at(peer) {
            self.outcomes.write_untold(self.cell, out);
            self.write_requests(now, clock, term, out, limit);
        }
    }

    /// Posts the same on `link`, if that keeps up.
    pub(crate) fn post_news(&mut self, host: &mut Host, link: PeerId, peer: PeerIndex) {
        let Some(priority) = self.priority(peer) else { return };
        let (now, link) = (host.instant(), host.link_mut(link));
        if link.is_flowing() && !self.has_untold_trouble(peer) {
            let (clock, out) = (link.clock(), link.outbox(priority));
            self.write_to(now, clock, peer, out, out.len() + SHARE_BYTES);
        }
    }

    /// When time alone may release a request.
    pub(crate) fn release_due_at(&self) -> Instant {
        self.order.due_at()
    }

    /// When, after `now`, the next write runs out of time.
    pub(crate) fn next_expiry(&self, now: Instant) -> Instant {
        let deadlines =
            self.controllers.busy_slots().filter_map(|it| self.controllers.next_deadline(it));
        deadlines
            .chain(self.relay.next_cutoff(now))
            .filter(|&at| at > now)
            .min()
            .unwrap_or(Instant::NEVER)
    }

    /// Whether it holds no request that could run out of time.
    pub(crate) fn is_idle(&self) -> bool {
        self.owes_no_reply() && self.controllers.are_idle()
    }

    /// Whether it has no write to send or in transit, and no reply to give.
    pub(crate) fn is_drained(&self) -> bool {
        self.owes_no_reply()
            && self.deferred.is_empty()
            && self.controllers.are_drained()
            // The peers may not have heard of the stall, and would take an exit for its end.
            && !self.controllers.have_stalled_write()
    }

    /// Whether it knows an outcome that the leader's log may lack.
    pub(crate) fn has_untold_outcomes(&self) -> bool {
        self.outcomes.has_untold()
    }

    fn owes_no_reply(&self) -> bool {
        self.order.is_idle() && self.relay.is_idle() && !self.resends.has_waiting()
    }

    /// A peer's word can be older than the write's outcome, and nothing would end that hold.
    fn handle_unanswered(&mut self, host: &mut Host, log: &Log, told: UnansweredWrite<'_>) {
        let is_settled = log.has_final_outcome(told.write)
            || self.outcomes.get(told.write).is_some_and(|outcome| outcome.is_final());
        if !is_settled || told.in_transit_us == 0 {
            self.controllers.handle_unanswered(host, told);
        }
    }

    fn count(&mut self, record: &Record<'_>) {
        match *record {
            Record::Outcomes(list) => {
                self.counters.in_doubt += list.filter(|(_, it)| !it.is_final()).count() as u64;
            }
            Record::Late { overtaken, .. } => self.counters.overtaken += u64::from(overtaken),
            _ => {}
        }
    }

    fn reroute(&mut self, route: Route) {
        // Their senders relay them again, and would ignore answers from here.
        self.controllers.clear_polls();
        self.order.reroute();
        self.relay.reroute(route);
        self.outcomes.tell_all();
    }
}
