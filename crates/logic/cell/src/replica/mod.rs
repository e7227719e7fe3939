//! One cell on this node: its consensus, its gate, and the placement of its lead.
//!
//! An input only changes state. [`Replica::advance`] later works out all that follows from it, and
//! [`Replica::write_to`] tells a peer what it hasn't been told. A cell is *steady* while nothing is
//! under way but traffic. The much shorter [`Replica::follow_traffic`] then stands in for the advance,
//! and committed records wait to be applied by the next sweep.

mod devices;
mod idle;
mod placing;
mod release;
mod report;

use qgate_chain::{Members, Topic, WallTime};
use qgate_consensus::wire::{self, PacketError, SHARE_BYTES};
use qgate_consensus::{
    CONNECT_TIME, CellKey, Change, Connectivity, Consensus, Fitness, Health, Instant, PEERS,
    PeerId, PeerIndex, Phase, Priority, RETRY_GAP, Restored, Status, TRAIL_KEY, third,
};
use qgate_tally::Step;

use self::release::Release;
use crate::config::CellConfig;
use crate::gate::{Gate, Route};
use crate::host::{Host, Sequel};
use crate::placement::{Load, Probation};
use crate::request::Event;
use crate::wire::Message;

/// How long a slow node goes without a leader before it says so.
const BRIDGE_SLOW_AFTER: std::time::Duration = std::time::Duration::from_secs(2);

pub(crate) struct Replica {
    key: CellKey,
    pub(crate) consensus: Consensus,
    pub(crate) gate: Gate,
    release: Release,
    /// The start of a release that ended before format 4, of which no summary knows.
    dismissed_release: Option<WallTime>,
    /// The newest status sent to each peer in this session.
    told: [Option<Status>; 2],
    /// Whether the status may have changed since.
    owes_status: [bool; 2],
    /// Whether each peer may have spoken of the cell before this node listened, and must start again.
    has_missed: [bool; 2],
    /// Whether the cell is on each link's list of those with something to say.
    is_listed: [bool; 2],
    load: Load,
    /// When the load was last measured, and how many requests had arrived by then.
    measured: (Instant, u64),
    /// How many floating addresses each node has, and since when.
    addresses_held: ([usize; 3], Instant),
    /// The phase and leader when the node was last told of a change.
    announced: (Phase, Option<Option<PeerIndex>>),
    /// Nothing is under way but traffic, which can change neither a role nor a status.
    is_steady: bool,
    outcomes_logged_at: Instant,
    /// The log's length, and when it was first seen to have that.
    last_growth: (u64, Instant),
    terms_led: u64,
    handovers: u64,
    handed_over_at: Instant,
    leaving_since: Option<Instant>,
    slow_since: Option<Instant>,
    /// By [`NodeIndex`](crate::placement::NodeIndex).
    probations: [Probation; 3],
    /// What [`Host::slept`] was when those were last brought up to date.
    slept: std::time::Duration,
}

impl Replica {
    pub(crate) fn new(
        host: &mut Host,
        key: CellKey,
        CellConfig { name, members, controllers }: CellConfig,
        restored: &Restored,
        first_sequence: u64,
    ) -> Self {
        let mut gate = Gate::new(key, host.instant(), controllers, first_sequence);
        let deadline_max = gate.controllers().deadline_max(host);
        let consensus = Consensus::new(host, key, name, members, restored, deadline_max);
        gate.follow_log(host, consensus.log());
        gate.egress.recall(consensus.log(), &restored.notes);
        let mut kept = restored.kept.clone();
        kept.retain(|(key, _)| *key != TRAIL_KEY);
        let release = Release::recall(&mut kept);
        gate.ingress.recall(host, &kept);
        for peer in PEERS.map(|peer| consensus.peer_id(peer)) {
            host.link_mut(peer).introduce(key);
        }
        Self {
            key,
            consensus,
            gate,
            release,
            dismissed_release: None,
            told: [None; 2],
            owes_status: [true; 2],
            has_missed: [true; 2],
            is_listed: [false; 2],
            load: Load::default(),
            measured: (host.instant(), 0),
            addresses_held: Default::default(),
            announced: (Phase::Recovering, None),
            is_steady: false,
            outcomes_logged_at: Instant::default(),
            last_growth: (0, host.instant()),
            terms_led: 0,
            handovers: 0,
            handed_over_at: Instant::default(),
            leaving_since: None,
            slow_since: None,
            probations: [Probation::new(host.instant()); 3],
            slept: host.slept,
        }
    }

    /// Has the next [`Self::advance`] look at everything. Only traffic may skip this.
    pub(crate) fn disturb(&mut self, host: &mut Host) {
        if std::mem::take(&mut self.is_steady) {
            self.follow_consensus(host);
        }
    }

    pub(crate) fn is_steady(&self) -> bool {
        self.is_steady
    }

    /// Whether a successor may be at work. One that was named a moment ago is still waiting for this
    /// node to let go.
    pub(crate) fn is_deposed(&self, host: &Host) -> bool {
        let hears = |peer| host.link(self.consensus.peer_id(peer)).liveness.hears();
        self.gate.addresses.has_lost_source()
            || !self.consensus.is_leader()
                && PEERS.into_iter().any(hears)
                && host.instant() > self.handed_over_at + host.timing.suspicion()
    }

    /// Does what follows from the inputs to a steady cell.
    pub(crate) fn follow_traffic(&mut self, host: &mut Host) {
        self.gate.serve_stations(host, &mut self.consensus);
        self.gate.controllers_mut().announce_work(host);
        // Whatever a listed cell has to say must go first.
        if let Route::Leader { peer: Some(leader), .. } = self.gate.route()
            && !self.is_listed[leader]
        {
            self.gate.post_news(host, self.consensus.peer_id(leader), leader);
        }
        self.schedule_output(host);
    }

    /// Works out all that follows from the current state.
    pub(crate) fn advance(&mut self, host: &mut Host) {
        Step::Advance.count();
        if self.consensus.accepts_loss() {
            self.gate.handle_possible_loss(host, self.consensus.log());
        }
        self.hear_of_release(host);
        self.consensus.advance(host);
        self.follow_consensus(host);
        // A new leader may lack the chain's revision only because it runs the next.
        self.gate.revisions.advance(host, &mut self.consensus);
        if let Some(leaver) = self.consensus.only_committer(host) {
            self.consensus.hand_over(host, leaver);
        }
        self.place(host);
        let is_stuck = self.is_stuck(host);
        self.gate.choose_route(host, &self.consensus, is_stuck, self.may_relay());
        let Gate { egress, addresses, .. } = &mut self.gate;
        addresses.drop_stranded_writes(host, &self.consensus, egress, self.handed_over_at);
        self.gate.drop_writes_left_behind(host, &self.consensus);
        self.announce(host);
        self.note_idleness(host);
        self.consensus.raise_level(host);
        self.gate.controllers().log_due_layout(host, &mut self.consensus);
        self.gate.log_due_interlocks(host, &mut self.consensus);
        self.log_due_outcomes(host);
        self.gate.serve_stations(host, &mut self.consensus);
        if self.consensus.must_note_loss() && self.consensus.is_open_in(self.consensus.term()) {
            self.gate.ingress.note(host, Topic::LossAccepted, "heard that a loss was accepted");
            self.gate.serve_stations(host, &mut self.consensus);
        }
        let is_slow = self.has_long_been_slow(host);
        self.gate.advance_addresses(host, &mut self.consensus, is_slow);
        self.watch_addresses(host);
        let route = self.gate.route();
        let is_barred = self.may_be_released(host);
        self.gate.controllers_mut().choose_lines(host, &self.consensus, route, is_barred);
        self.is_steady = !is_stuck
            && self.may_relay()
            && self.consensus.is_steady(host)
            && self.gate.is_steady(self.consensus.is_leader());
        if !self.is_steady {
            self.consensus.announce_commit();
        }
        self.owes_status = PEERS.map(|peer| self.untold_status(host, peer).is_some());
        self.gate.controllers_mut().announce_work(host);
        self.schedule_output(host);
    }

    /// Brings the gate up to date with the log. It follows every input to consensus, since no
    /// write may be sent on the strength of a commit that replaced its record.
    pub(crate) fn follow_consensus(&mut self, host: &mut Host) {
        if self.is_steady && !self.consensus.log().has_unapplied_event() {
            self.gate.egress.handle_commit(host, self.consensus.log().commit_len());
        } else {
            self.apply_committed(host);
        }
    }

    fn apply_committed(&mut self, host: &mut Host) {
        self.consensus.apply_committed(host);
        while let Some(change) = self.consensus.poll_change() {
            match change {
                Change::Moved => {
                    self.is_steady = false;
                    self.told = [None; 2];
                    host.events.push_back(Event::Changed(self.key.id));
                }
                Change::Relinked { peer, old } => {
                    host.link_mut(old).post(self.key, &members_message(self.consensus.members()));
                    self.follow_link(host, peer, old);
                }
                Change::Truncated(len) => {
                    self.gate.handle_truncated(host, self.consensus.log(), len)
                }
                Change::Elected => {
                    self.terms_led += 1;
                    self.gate.handle_elected(host, &self.consensus);
                }
                Change::NeedsHistory { from } => {
                    host.events.push_back(Event::FetchHistory { cell: self.key.id, from });
                }
                Change::Halted { peer, index } => {
                    host.events.push_back(Event::Halted { cell: self.key.id, peer, index });
                }
                Change::Note(topic, text) => self.gate.ingress.note(host, topic, &text),
            }
        }
        self.gate.follow_log(host, self.consensus.log());
        self.gate.egress.watches.follow(host.instant(), self.consensus.log());
    }

    /// Deals with all that has run out of time.
    pub(crate) fn sweep(&mut self, host: &mut Host) {
        self.apply_committed(host);
        self.gate.sweep(host, &self.consensus);
        self.log_due_outcomes(host);
        self.consensus.announce_commit();
        self.consensus.free_sealed(host.instant());
        if host.instant().since(self.measured.0) >= RETRY_GAP {
            self.gate.tidy(host, self.consensus.log());
            self.measure_load(host);
        }
    }

    /// When to sweep, after an input.
    pub(crate) fn sweep_soon_at(&self, host: &Host) -> Instant {
        match self.is_steady {
            true => host.instant() + host.timing.outcome_gap(),
            false => self.outcomes_due_at(host).min(host.instant() + host.timing.sweep_gap()),
        }
        .min(self.gate.ingress.release_due_at())
    }

    /// When to sweep again, after a sweep.
    pub(crate) fn sweep_again_at(&self, host: &Host) -> Instant {
        match self.is_steady && self.gate.is_idle() {
            true => Instant::NEVER,
            false => self.sweep_soon_at(host).min(self.gate.next_expiry(host)),
        }
        .min(self.outcomes_due_at(host))
    }

    fn log_due_outcomes(&mut self, host: &mut Host) {
        if host.instant() >= self.outcomes_due_at(host) {
            self.outcomes_logged_at = host.instant();
            self.gate.log_outcomes(host, &mut self.consensus);
        }
    }

    /// When this node must log the outcomes that its log lacks. While it has holds it logs them
    /// sooner, since other nodes' holds may wait for them.
    fn outcomes_due_at(&self, host: &Host) -> Instant {
        if !self.gate.has_untold_statements() || !self.consensus.is_open_in(self.consensus.term()) {
            return Instant::NEVER;
        }
        let is_calm = self.gate.controllers().are_steady(true);
        self.outcomes_logged_at
            + if is_calm { host.timing.outcome_gap() } else { host.timing.urgent_outcome_gap() }
    }

    pub(crate) fn index_of(&self, peer: PeerId) -> Option<PeerIndex> {
        PEERS.into_iter().find(|&index| self.consensus.peer_id(index) == peer)
    }

    pub(crate) fn handle_log_message(
        &mut self,
        host: &mut Host,
        peer: PeerIndex,
        message: wire::LogMessage<'_>,
    ) -> Result<Sequel, PacketError> {
        if !matches!(message, wire::LogMessage::Streamed(_)) {
            Step::Message.count();
        }
        if !matches!(message, wire::LogMessage::Streamed(_) | wire::LogMessage::Commit { .. }) {
            self.disturb(host);
        }
        self.consensus.handle_message(host, peer, message)?;
        let is_routine = self.is_steady && !self.consensus.log().has_unapplied_event();
        if is_routine && self.consensus.is_attached() {
            return Ok(Sequel::Sweep);
        }
        self.follow_consensus(host);
        Ok(Sequel::Traffic)
    }

    /// Has `count` tell consensus that a node has flushed more of the log.
    pub(crate) fn handle_copy(
        &mut self,
        host: &mut Host,
        count: impl FnOnce(&mut Consensus, &mut Host),
    ) -> Sequel {
        let committed = self.consensus.log().commit_len();
        count(&mut self.consensus, host);
        // Only the second of a record's three copies commits it.
        let is_idle_copy = self.consensus.log().commit_len() == committed;
        if is_idle_copy && self.is_steady && self.consensus.is_leader() {
            return Sequel::Sweep;
        }
        self.follow_consensus(host);
        Sequel::Traffic
    }

    pub(crate) fn handle_message(
        &mut self,
        host: &mut Host,
        peer: PeerIndex,
        message: Message<'_>,
    ) -> Result<Sequel, PacketError> {
        message.check()?;
        if !matches!(message, Message::Outcome { .. }) {
            Step::Message.count();
        }
        match message {
            Message::Status(status) => {
                self.disturb(host);
                self.told[peer].take_if(|_| !status.has_yours);
                if self.consensus.tells_of_loss(&status) {
                    self.gate.handle_possible_loss(host, self.consensus.log());
                }
                self.consensus.handle_status(host, peer, status);
            }
            Message::Gone => self.resynchronise(host, peer),
            Message::Load(load) => self.load.handle_report(peer, load),
            Message::Members { nodes, since } => {
                self.disturb(host);
                self.consensus
                    .handle_members(host, Members { nodes: nodes.map(Into::into), since });
            }
            Message::Listing(listing) => {
                self.disturb(host);
                self.gate.revisions.hear(peer, listing.runs);
                self.gate.controllers_mut().handle_listing(peer, listing);
            }
            _ => return self.gate.handle_message(host, &mut self.consensus, peer, message),
        }
        self.follow_consensus(host);
        Ok(Sequel::Traffic)
    }

    /// Forgets all that was said to and by a peer, at the start of a session.
    pub(crate) fn resynchronise(&mut self, host: &mut Host, peer: PeerIndex) {
        self.disturb(host);
        (self.told[peer], self.has_missed[peer]) = (None, false);
        (self.load.peers[peer], self.load.reported[peer]) = (0, 0);
        host.link_mut(self.consensus.peer_id(peer)).introduce(self.key);
        self.consensus.resynchronise(peer);
        self.gate.resynchronise(host, &self.consensus, peer);
        if self.load.own > 0 {
            host.link_mut(self.consensus.peer_id(peer))
                .post(self.key, &Message::Load(self.load.own));
        }
    }

    /// Notes how new the files are that gave the cell its controllers, and tells the peers.
    pub(crate) fn set_revision(&mut self, host: &mut Host, revision: u64) {
        self.gate.controllers_mut().set_revision(revision);
        self.post_listing(host);
    }

    pub(crate) fn post_listing(&self, host: &mut Host) {
        for peer in PEERS.into_iter().filter(|&peer| self.told[peer].is_some()) {
            if let Some(listing) = self.gate.controllers().listing(self.gate.revisions.own()) {
                let link = host.link_mut(self.consensus.peer_id(peer));
                link.post(self.key, &Message::Listing(listing));
            }
        }
    }

    /// Moves the cell to another link to the same node, unless that is no longer a member.
    pub(crate) fn set_link(&mut self, host: &mut Host, link: PeerId) {
        let is_that_node = |&peer: &_| self.consensus.peer_name(host, peer) == host.link(link).name;
        let Some(peer) = PEERS.into_iter().find(is_that_node) else { return };
        let old = self.consensus.peer_id(peer);
        if old != link {
            self.consensus.set_link(peer, link);
            self.follow_link(host, peer, old);
        }
    }

    /// Tells the peers that this node no longer guards the cell. Returns a sequence above every one
    /// that it has used.
    pub(crate) fn depart(mut self, host: &mut Host) -> u64 {
        for peer in PEERS {
            let link = host.link_mut(self.consensus.peer_id(peer));
            link.listed.retain(|&cell| cell != self.key.number);
            link.incoming.detach(self.key.number);
            link.post(self.key, &Message::Gone);
        }
        self.gate.ingress.keep_the_rest(host, self.consensus.log());
        self.gate.ingress.unused_sequence()
    }

    /// Writes the next of what a peer hasn't been told, and changes no log. The cell has been taken
    /// off the link's list, and goes back on it if there is more.
    pub(crate) fn write_to(&mut self, host: &mut Host, peer: PeerIndex, out: &mut Vec<u8>) {
        let (now, limit) = (host.instant(), out.len() + SHARE_BYTES);
        self.is_listed[peer] = false;
        if std::mem::take(&mut self.has_missed[peer]) {
            wire::put_message(out, self.key, &Message::Gone);
        }
        self.gate.write_trouble(now, self.consensus.log(), peer, out);
        // A peer takes writes once it knows who leads, so its first status comes after all that.
        if self.told[peer].is_none() && self.gate.has_untold_trouble(peer) {
            return;
        }
        if std::mem::take(&mut self.owes_status[peer])
            && let Some(status) = self.untold_status(host, peer)
        {
            if self.told[peer].replace(status).is_none()
                && let Some(listing) = self.gate.controllers().listing(self.gate.revisions.own())
            {
                wire::put_message(out, self.key, &Message::Listing(listing));
            }
            let members = self.consensus.members();
            // A peer whose disk is old must not recover from a node that has been replaced.
            if members.since > 0 {
                wire::put_message(out, self.key, &members_message(members));
            }
            wire::put_message(out, self.key, &Message::Status(status));
        }
        self.consensus.write_upstream(now, peer, out);
        self.gate.write_to(host, (peer, self.consensus.peer_id(peer)), out, limit);
        self.consensus.write_downstream(now, peer, out, limit.saturating_sub(out.len()));
    }

    /// Puts the cell on the list of each link that it has something to say on.
    pub(crate) fn schedule_output(&mut self, host: &mut Host) {
        for peer in PEERS {
            let priority = if self.owes_status[peer] {
                Some(Priority::Urgent)
            } else {
                self.gate.priority(peer).max(self.consensus.priority(host.instant(), peer))
            };
            let Some(priority) = priority else { continue };
            let link = host.link_mut(self.consensus.peer_id(peer));
            if !std::mem::replace(&mut self.is_listed[peer], true) {
                link.listed.push_back(self.key.number);
            }
            if priority == Priority::Urgent {
                link.hurry();
            }
        }
    }

    /// Starts afresh with `peer`, which consensus no longer reaches over `old`.
    fn follow_link(&mut self, host: &mut Host, peer: PeerIndex, old: PeerId) {
        self.gate.handle_peer_lost(host, &self.consensus, peer);
        host.link_mut(old).listed.retain(|&cell| cell != self.key.number);
        self.is_listed[peer] = false;
        self.resynchronise(host, peer);
        self.has_missed[peer] = true;
    }

    fn announce(&mut self, host: &mut Host) {
        let leader = match self.gate.route() {
            Route::Leader { peer, .. } => Some(peer),
            Route::Waiting { .. } | Route::Direct => None,
        };
        let state = (self.consensus.phase(), leader);
        if std::mem::replace(&mut self.announced, state) != state {
            host.events.push_back(Event::Changed(self.key.id));
        }
    }

    fn untold_status(&self, host: &Host, peer: PeerIndex) -> Option<Status> {
        let status = self.consensus.status_for(host, peer, self.health_for(host, peer));
        (self.told[peer] != Some(status)).then_some(status)
    }

    fn health_for(&self, host: &Host, peer: PeerIndex) -> Health {
        let (now, fitness, route) =
            (host.instant(), self.consensus.fitness(host), self.gate.route());
        let links = PEERS.map(|peer| &host.link(self.consensus.peer_id(peer)).liveness);
        let connectivity = if !links.iter().all(|link| link.is_alive()) {
            Connectivity::Partial
        } else if fitness == Fitness::Fit
            && !self.consensus.doubts_links(host)
            && PEERS.iter().all(|&it| self.has_steady_link(host, it))
        {
            Connectivity::Steady
        } else {
            Connectivity::Both
        };
        // A node that has just come back may lack its leader only because that link is slower to open.
        let third_is_stranded = links[third(peer)].alive_for(now) >= CONNECT_TIME
            && self.consensus.known(third(peer)).is_some_and(|third| !third.health.has_leader);
        // A slow node keeps losing its leader for a moment, whichever leads, so that asks for no bridge.
        let is_slow = self.is_slow(host);
        let is_brief =
            self.gate.ingress.stranded_since().is_none_or(|it| now < it + BRIDGE_SLOW_AFTER);
        let controllers = self.gate.controllers();
        Health {
            rank: self.consensus.rank(),
            fitness,
            connectivity,
            cable: self.consensus.cable(host),
            is_slow,
            has_leader: route.has_leader() || is_slow && is_brief,
            bridges: third_is_stranded
                && route.term_at(peer).is_some()
                && controllers.could_bridge(host, &self.consensus),
            lacks_source: self.gate.addresses.lacks_source(),
            released_since: self.release.since(),
            release_noted_since: self.release_noted_since(),
            release_ended_at: self.release_ended_at(),
            unreached: controllers.unreached(now),
            reached: controllers.reached(),
        }
    }
}

fn members_message(Members { nodes, since }: &Members) -> Message<'_> {
    Message::Members { nodes: nodes.each_ref().map(String::as_str), since: *since }
}
