//! One cell's replicated log, by a protocol of the Raft family.
//!
//! It knows nothing of stations or controllers. Its user proposes records with
//! [`Consensus::propose`], reads [`Consensus::log`], and drains [`Consensus::poll_change`].
//!
//! Inputs only change state. [`Consensus::advance`] then works out the changes of role that follow.

mod birth;
mod election;
mod entries;
mod levels;
mod log;
mod loss;
mod membership;
mod recovery;
mod replication;
mod restart;
mod speed;
mod storage;
mod streaming;
mod succession;
mod warmth;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use qgate_chain::level::Levels;
use qgate_chain::{Members, Summary, Topic};
use qgate_types::{CellKey, Instant, PATIENCE, PEERS, PeerId, PeerIndex, third};

pub use self::entries::Entry;
pub use self::log::Log;
pub(crate) use self::loss::era_of;
pub use self::loss::last_loss;
use self::recovery::Recovery;
use self::replication::{Downstream, Upstream};
use self::restart::Restart;
pub use self::restart::TRAIL_KEY;
use self::storage::Storage;
use self::succession::{Emptied, Inheritance};
use self::warmth::Warmth;
use crate::host::Host;
use crate::journal::{PeerRecoveryId, Restored, Vote};
use crate::report::{Past, Phase};
use crate::status::{DiskState, ForRecovery, Health, LossNote, RecoveryReport, Role, Status};

/// How many of the latest terms' leaders are remembered.
const LEADERS_MAX: usize = 8;

/// One node's part in one cell's log.
pub struct Consensus {
    cell: CellKey,
    name: String,
    /// This node's place in the order of succession.
    rank: u8,
    members: Members,
    /// The link to each peer.
    links: [PeerId; 2],
    peers: [PeerState; 2],
    state: State,
    storage: Storage,
    upstream: Option<Upstream>,
    /// The latest records that came over this link, none of which can be sent without its lease.
    leased: Option<(PeerId, Range<u64>)>,
    /// The latest terms that a peer was seen to lead.
    leaders: VecDeque<(u64, PeerIndex)>,
    /// Elections in a row that this node stood in and that ran out of time.
    timeouts: u32,
    /// How many terms in a row have committed nothing, and what was committed before them.
    barren_terms: (u32, u64),
    recovered_at: Instant,
    /// The nodes without whose records an operator has agreed to go on, as they were shown.
    given_up: Option<Vec<(String, DiskState)>>,
    /// The latest [era](loss) that a peer has been heard in, or that the boot memo knows of.
    era_heard: u64,
    /// What is on record outside the log, if the log's user keeps such a record.
    past: Option<Past>,
    /// This node is about to stop guarding this one cell.
    is_leaving: bool,
    /// It's giving away its work in this cell, for that reason or since it's stopping.
    is_yielding: bool,
    inheritance: Option<Inheritance>,
    emptied: Option<Emptied>,
    restart: Restart,
    warmth: Warmth,
    changes: VecDeque<Change>,
}

/// Something that the log's user must act on before it reads the log again.
#[expect(missing_docs, reason = "each variant names its fields")]
pub enum Change {
    /// The records from this index on were removed. None of them was committed.
    Truncated(u64),
    /// This node has taken the lead, and has appended nothing but its term's first record.
    Elected,
    /// The cell's members have changed.
    Moved,
    /// Another node has taken the position of `peer`, which was reached over `old`.
    Relinked { peer: PeerIndex, old: PeerId },
    /// This node is further behind than `from` keeps in memory, and must fetch that peer's history.
    NeedsHistory { from: PeerId },
    /// `peer` holds another record at `index` than this node has committed.
    Halted { peer: PeerId, index: u64 },
    /// Something happened that the chain should tell.
    Note(Topic, String),
}

#[expect(clippy::large_enum_variant, reason = "a leader's state is on every write's path")]
enum State {
    Recovering(Recovery),
    Follower,
    PreCandidate { since: Instant },
    Candidate { until: Instant },
    Leader(Lead),
    Halted,
}

struct Lead {
    /// The fold of the whole log.
    tip: Summary,
    /// The index of this term's first record.
    first: u64,
    /// When it last had a peer to make a quorum with.
    quorum_at: Instant,
    /// The peer that it's handing over to, and when it stops waiting. It appends nothing more.
    successor: Option<(PeerIndex, Instant)>,
    /// The index of this term's first note of an accepted loss.
    loss_note: Option<u64>,
}

/// What this node knows of one peer in the current session.
#[derive(Default)]
struct PeerState {
    status: Option<Status>,
    /// The answer to its second round of recovery.
    report: Option<RecoveryReport>,
    downstream: Option<Downstream>,
    /// How much of this leader's log it has flushed, in its current recovery id.
    acked: u64,
}

impl Consensus {
    /// A write in `restored` whose deadline the chain doesn't give is taken to have `deadline_max`.
    pub fn new(
        host: &mut Host,
        cell: CellKey,
        name: String,
        succession: [String; 3],
        restored: &Restored,
        deadline_max: Duration,
    ) -> Self {
        let (storage, is_intact) = Storage::restore(cell, restored, host.instant(), deadline_max);
        let rank = succession.iter().position(|member| *member == host.identity.name);
        let rank = rank.expect("a node guards only its own cells") as u8;
        let logged = storage.log().applied().members();
        let (members, links) = membership::first_members(host, logged, succession);
        let mut consensus = Self {
            cell,
            name,
            rank,
            members,
            links,
            peers: Default::default(),
            state: State::Follower,
            storage,
            upstream: None,
            leased: None,
            leaders: VecDeque::new(),
            timeouts: 0,
            barren_terms: (0, 0),
            recovered_at: host.instant(),
            given_up: None,
            era_heard: restored.noted_era,
            past: None,
            is_leaving: false,
            is_yielding: false,
            inheritance: None,
            emptied: None,
            restart: Restart::recall(&restored.kept),
            warmth: Warmth::default(),
            changes: VecDeque::new(),
        };
        if !is_intact || restored.ballot.recovered_in != Some(host.identity.boot) {
            consensus.begin_recovery(host, is_intact);
        }
        consensus
    }

    /// Works out the changes of role that follow from the current state.
    pub fn advance(&mut self, host: &mut Host) {
        self.choose_sole_witness(host);
        self.advance_recovery(host);
        self.advance_restart(host);
        self.advance_loss(host);
        self.advance_warmth(host);
        self.advance_election(host);
        self.choose_upstream(host);
    }

    /// The next thing that the log's user must act on.
    pub fn poll_change(&mut self) -> Option<Change> {
        self.changes.pop_front()
    }

    /// Takes a peer's newest status.
    pub fn handle_status(&mut self, host: &mut Host, peer: PeerIndex, status: Status) {
        self.peers[peer].status = Some(status);
        self.era_heard = self.era_heard.max(era_of(status.term));
        self.heed_recovery_ids(host, peer, &status);
        if self.member(peer).is_some() {
            self.observe_term(host, status.term);
        }
        if status.loss_note == Some(LossNote::Owed) {
            self.owe_loss_note(host);
        }
        if status.role.is_leader() && !self.leaders.contains(&(status.term, peer)) {
            self.leaders.truncate(LEADERS_MAX - 1);
            self.leaders.push_front((status.term, peer));
        }
    }

    /// Forgets all that was said to and by a peer, at the start of a session.
    pub fn resynchronise(&mut self, peer: PeerIndex) {
        self.peers[peer] = PeerState::default();
        self.forget_upstream(peer);
        self.recheck_recovery(peer);
    }

    /// Reaches `peer` over another link from now on. A new session must follow.
    pub fn set_link(&mut self, peer: PeerIndex, link: PeerId) {
        self.links[peer] = link;
    }

    /// What to tell `peer` of this node.
    pub fn status_for(&self, host: &Host, peer: PeerIndex, health: Health) -> Status {
        let ballot = self.storage.ballot();
        let for_recovery = ForRecovery {
            report: self.peers[peer].report,
            vacancy: self.vacancy_for(peer),
            joined_in: self.joined_without(peer),
        };
        Status {
            levels: Levels::own(host.confirmed_level),
            recovery_id: ballot.recovery_id,
            term: ballot.term,
            role: self.role_for(peer),
            has_yours: self.peers[peer].status.is_some(),
            your_recovery_id: self.flushed_recovery_id(peer),
            thirds_recovery_id: match ballot.peer_recovery_ids[third(peer)] {
                PeerRecoveryId::Is(recovery_id) => Some(recovery_id),
                _ => None,
            },
            third_is_lost: self.flushed_recovery_id(third(peer)) == PeerRecoveryId::Revoked,
            disk: self.disk_state(),
            accepts_loss: self.accepts_loss(),
            past: self.past(),
            loss_note: self.loss_note(),
            for_recovery: Some(for_recovery).filter(|it| *it != ForRecovery::default()),
            evidence: self.evidence_for(peer),
            is_warm: self.is_warm(),
            health,
        }
    }

    /// This node's copy.
    pub fn log(&self) -> &Log {
        self.storage.log()
    }

    /// The highest term seen.
    pub fn term(&self) -> u64 {
        self.storage.ballot().term
    }

    /// This node's place in the order of succession.
    pub fn rank(&self) -> u8 {
        self.rank
    }

    /// Whether this node is a full member.
    pub fn phase(&self) -> Phase {
        match self.state {
            State::Recovering(_) => Phase::Recovering,
            State::Halted => Phase::Halted,
            _ => Phase::Active,
        }
    }

    /// Whether this node is standing for election.
    pub fn is_candidate(&self) -> bool {
        matches!(self.state, State::Candidate { .. })
    }

    /// On the leader, the fold of its whole log, committed or not.
    pub fn tip(&self) -> Option<&Summary> {
        self.lead().map(|lead| &lead.tip)
    }

    /// On the leader, the index of its term's first record.
    pub fn term_start(&self) -> Option<u64> {
        self.lead().map(|lead| lead.first)
    }

    /// Whether this node takes itself for the leader.
    pub fn is_leader(&self) -> bool {
        self.lead().is_some()
    }

    /// Whether this node takes proposals and relayed polls that were sent in `term`.
    pub fn is_open_in(&self, term: u64) -> bool {
        self.lead().is_some_and(|lead| lead.successor.is_none()) && term == self.term()
    }

    /// The peer that appended the record at `index`, if it's known to have been one.
    pub fn appender_of(&self, index: u64) -> Option<PeerId> {
        let term = self.log().term_at(index)?;
        self.leaders.iter().find(|(led, _)| *led == term).map(|&(_, peer)| self.peer_id(peer))
    }

    /// The link whose lease the appender of the write at `index` needs to send it, if it needs one.
    pub fn lease_for(&self, index: u64) -> Option<PeerId> {
        self.leased.as_ref().filter(|(_, records)| records.contains(&index)).map(|it| it.0)
    }

    /// Whether no change of role is under way, so that only traffic can change anything.
    pub fn is_steady(&self, host: &Host) -> bool {
        let has_leader = match &self.state {
            State::Leader(lead) => lead.successor.is_none(),
            State::Follower if PEERS.iter().any(|&peer| self.served(peer).is_some()) => false,
            State::Follower => self.leading_peer(host).is_some_and(|(peer, _)| {
                self.member(peer).is_some_and(|it| it.role == Role::Leader { succeed_at: None })
            }),
            _ => false,
        };
        // The commit of a loss's note changes the status, and ends the need for a new era.
        let ballot = self.storage.ballot();
        has_leader && self.storage.flushed_ballot() == ballot && !ballot.flags.owes_loss_note
    }

    /// The link that leads to `peer`.
    pub fn peer_id(&self, peer: PeerIndex) -> PeerId {
        self.links[peer]
    }

    /// The name of the node at `peer`.
    pub fn peer_name<'a>(&self, host: &'a Host, peer: PeerIndex) -> &'a str {
        &host.link(self.peer_id(peer)).name
    }

    /// Whether packets get through to `peer` and back.
    pub fn is_alive(&self, host: &Host, peer: PeerIndex) -> bool {
        host.link(self.peer_id(peer)).liveness.is_alive()
    }

    /// A peer's status, unless it comes from a recovery id that this node doesn't accept.
    pub fn known(&self, peer: PeerIndex) -> Option<&Status> {
        let accepted = self.storage.ballot().peer_recovery_ids[peer];
        self.peers[peer]
            .status
            .as_ref()
            .filter(|status| accepted == PeerRecoveryId::Is(status.recovery_id))
    }

    /// The status of a peer whose votes and acknowledgements count.
    pub fn member(&self, peer: PeerIndex) -> Option<&Status> {
        self.known(peer).filter(|status| status.role.is_active())
    }

    /// The peers that count and can be reached.
    pub fn present<'a>(
        &'a self,
        host: &'a Host,
    ) -> impl Iterator<Item = (PeerIndex, &'a Status)> + Clone {
        let alive = PEERS.into_iter().filter(|&peer| self.is_alive(host, peer));
        alive.filter_map(|peer| Some((peer, self.member(peer)?)))
    }

    /// The same, with those that have been silent only for a moment.
    pub fn lately_present<'a>(
        &'a self,
        host: &'a Host,
    ) -> impl Iterator<Item = (PeerIndex, &'a Status)> + Clone {
        let is_about = |&peer: &PeerIndex| {
            let since = host.link(self.peer_id(peer)).liveness.absent_since();
            since.is_none_or(|it| it != Instant::default() && host.instant() < it + PATIENCE)
        };
        PEERS.into_iter().filter(is_about).filter_map(|peer| Some((peer, self.member(peer)?)))
    }

    /// Whether a peer that is in touch says that it's in no quorum, as one does that is recovering.
    /// What it says as a link returns may be from the start of the cut.
    pub fn hears_of_no_quorum(&self, host: &Host) -> bool {
        let alive_for = |peer| host.link(self.peer_id(peer)).liveness.alive_for(host.instant());
        let in_touch = PEERS.into_iter().filter(|&peer| alive_for(peer) >= PATIENCE);
        in_touch.filter_map(|peer| self.known(peer)).any(|it| !it.may_be_in_a_quorum())
    }

    fn lead(&self) -> Option<&Lead> {
        if let State::Leader(lead) = &self.state { Some(lead) } else { None }
    }

    fn role_for(&self, peer: PeerIndex) -> Role {
        let end = self.log().end();
        match &self.state {
            State::Recovering(step) => step.role(),
            State::Follower => Role::Follower { votes_for_you: self.has_cast(Vote::For(peer)) },
            State::PreCandidate { .. } => Role::PreCandidate(end),
            State::Candidate { .. } => Role::Candidate(end),
            State::Leader(lead) => {
                let is_successor = lead.successor.is_some_and(|(successor, _)| successor == peer);
                Role::Leader { succeed_at: is_successor.then_some(end) }
            }
            State::Halted => Role::Halted,
        }
    }
}

impl State {
    /// Whether the node takes records from a leader, or would if there were one.
    fn follows(&self) -> bool {
        matches!(self, Self::Follower | Self::PreCandidate { .. })
    }
}
