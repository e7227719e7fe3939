//! This node's part in one cell.
//!
//! Inputs only change state. [`Replica::advance`] then works out all that follows from the new
//! state, and [`Replica::write_to`] tells a peer whatever it hasn't been told. Each file here
//! holds one concern:
//!
//! | file | concern |
//! | --- | --- |
//! | `requests` | stations' requests, on their way to the leader and back |
//! | `gate` | logging an offered write, and what becomes of it |
//! | `controllers` | which connections this node should hold |
//! | `replication` | copying the log, and the commit rule |
//! | `storage` | what is written to the journal, and what is known to be flushed |
//! | `election` | terms, votes, and the start of a term |
//! | `handover` | giving up the lead by plan |
//! | `recovery` | coming back with a disk that may be old |
//! | `peers` | messages in and out |
//! | `report` | the operator's view |

mod controllers;
mod election;
mod gate;
mod handover;
mod peers;
mod recovery;
mod replication;
mod report;
mod requests;
mod storage;

use std::collections::VecDeque;
use std::time::Duration;

use qgate_chain::Summary;

use self::controllers::Controller;
use self::gate::Deferred;
use self::recovery::Recovery;
use self::replication::{Downstream, Upstream};
use self::storage::Storage;
use crate::claims::Claims;
use crate::config::{CellConfig, CellId, PeerId};
use crate::host::Host;
use crate::journal::{Ballot, Life, Restored};
use crate::log::Log;
use crate::relay::{Relay, Route};
use crate::report::{Counters, Phase};
use crate::request::Event;
use crate::resends::Resends;
use crate::status::{Report, Stance, Status};
use crate::time::Instant;

/// The two peers of a cell sit in seats 0 and 1, in the order of their names.
const SEATS: [usize; 2] = [0, 1];
/// How often to do the housekeeping that takes time in proportion to what is remembered.
const PRUNE_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Replica {
    id: CellId,
    name: String,
    /// This node's place in the order of succession.
    rank: u8,
    seats: [Seat; 2],
    role: Role,
    ballot: Ballot,
    log: Log,
    storage: Storage,
    upstream: Option<Upstream>,
    controllers: Vec<Controller>,
    relay: Relay,
    claims: Claims,
    resends: Resends,
    /// Ends of writes that their stations may hear only once the records have committed.
    deferred: VecDeque<Deferred>,
    counters: Counters,
    /// Elections in a row that this node stood in and that ran out of time.
    timeouts: u32,
    started_at: Instant,
    recovered_at: Instant,
    pruned_at: Instant,
    /// The phase and leader when the node was last told of a change.
    announced: (Phase, Option<Option<usize>>),
    /// Nothing is under way but traffic, which can change neither a role nor a status. Every
    /// input other than traffic clears this, and so does each sweep.
    is_calm: bool,
    /// Whether the engine has this cell on its list to advance.
    pub(crate) touched: bool,
}

enum Role {
    Recovering(Recovery),
    Follower {
        /// Since when it has had neither a leader nor a candidate to wait for.
        seeking_since: Option<Instant>,
    },
    Candidate {
        until: Instant,
    },
    Leader(Lead),
    Halted,
}

struct Lead {
    /// The fold of the whole log.
    tip: Summary,
    /// The index of this term's first record.
    first: u64,
    /// When it last had a peer to make a quorum with.
    accompanied_at: Instant,
    /// The seat that it's handing over to, and when it stops waiting. It appends nothing more.
    successor: Option<(usize, Instant)>,
}

/// What this node knows of one peer, in one cell.
struct Seat {
    peer: PeerId,
    /// Its newest status in this session.
    status: Option<Status>,
    /// The newest status sent to it in this session.
    told: Option<Status>,
    /// The answer to its second round of recovery.
    report: Option<Report>,
    downstream: Option<Downstream>,
    /// How much of this leader's log it has flushed, in its current life.
    acked: u64,
    /// Whether the cell is on the link's list of those with something to say.
    waiting: bool,
}

impl Replica {
    pub(crate) fn new(
        host: &mut Host,
        config: CellConfig,
        peers: [PeerId; 2],
        restored: Restored,
        first_sequence: u64,
    ) -> Self {
        let id = CellId::of(&config.name);
        let rank = config.members.iter().position(|member| *member == host.identity.name);
        let (log, is_intact) = storage::restore_log(host, &restored);
        let mut replica = Self {
            id,
            name: config.name,
            rank: rank.expect("a node guards only its own cells") as u8,
            seats: peers.map(Seat::new),
            role: Role::Follower { seeking_since: None },
            ballot: restored.ballot,
            storage: Storage::new(&log, restored.ballot),
            log,
            upstream: None,
            controllers: Vec::new(),
            relay: Relay::new(id, host.instant(), first_sequence),
            claims: Claims::default(),
            resends: Resends::new(&host.timing),
            deferred: VecDeque::new(),
            counters: Counters::default(),
            timeouts: 0,
            started_at: host.instant(),
            recovered_at: host.instant(),
            pruned_at: host.instant(),
            announced: (Phase::Recovering, None),
            is_calm: false,
            touched: false,
        };
        replica.set_controllers(config.controllers);
        replica.recall(restored.notes);
        replica.recall_recent_writes(host, &restored.last_sealed);
        replica.ballot.whole &= is_intact;
        if !is_intact || replica.ballot.recovered_in != Some(host.identity.boot) {
            replica.begin_recovery(host);
        }
        replica
    }

    /// Works out all that follows from the current state.
    pub(crate) fn advance(&mut self, host: &mut Host) {
        if !self.is_calm {
            self.advance_roles(host);
        }
        self.serve_locally(host);
        if !self.is_calm {
            self.choose_lines(host);
            self.is_calm = self.has_settled(host);
        }
        self.attend_controllers(host);
        self.schedule_output(host);
    }

    /// Has the next [`Self::advance`] look at everything.
    pub(crate) fn unsettle(&mut self) {
        self.is_calm = false;
    }

    fn advance_roles(&mut self, host: &mut Host) {
        self.advance_recovery(host);
        self.advance_election(host);
        self.advance_handover(host);
        self.choose_upstream(host);
        self.choose_route(host);

        let leader = match self.relay.route() {
            Route::Leader { seat, .. } => Some(seat),
            Route::Waiting { .. } | Route::Direct => None,
        };
        let state = (self.phase(), leader);
        if std::mem::replace(&mut self.announced, state) != state {
            host.events.push_back(Event::Changed(self.id));
        }
    }

    fn has_settled(&self, host: &Host) -> bool {
        let is_steady = match (&self.role, self.relay.route()) {
            (Role::Leader(lead), _) => {
                lead.successor.is_none() && !self.controllers.iter().any(|c| c.queue.is_held())
            }
            (Role::Follower { .. }, Route::Leader { seat: Some(seat), .. }) => {
                let stays = Stance::Leading { succeed_at: None };
                self.member(seat).is_some_and(|leader| leader.stance == stays)
                    && !self.controllers.iter().any(|c| c.queue.has_writes())
            }
            _ => false,
        };
        is_steady
            && *self.storage.flushed_ballot() == self.ballot
            && SEATS.into_iter().all(|seat| self.has_told_status(host, seat))
    }

    /// Whether it holds no request that could run out of time.
    pub(crate) fn is_at_rest(&self) -> bool {
        let is_empty = |it: &Controller| !it.queue.has_writes() && !it.queue.has_polls();
        self.is_calm && self.relay.is_idle() && self.controllers.iter().all(is_empty)
    }

    /// Deals with all that has run out of time.
    pub(crate) fn sweep(&mut self, host: &mut Host) {
        self.is_calm = false;
        let now = host.instant();
        self.sweep_queues(host);
        self.sweep_requests(host);
        self.log.free_sealed(now);
        let prune = now.since(self.pruned_at) >= PRUNE_EVERY;
        if prune || self.claims.has_doubts() {
            self.sweep_claims(now);
        }
        if prune {
            self.resends.prune(now);
            self.controllers.iter_mut().for_each(|controller| controller.queue.shrink());
            self.claims.shrink();
            crate::queue::shrink(&mut self.deferred);
            crate::queue::shrink(&mut host.events);
            self.pruned_at = now;
        }
    }

    pub(crate) fn seat_of(&self, peer: PeerId) -> Option<usize> {
        self.seats.iter().position(|seat| seat.peer == peer)
    }

    pub(crate) fn committed(&self) -> &Summary {
        self.log.committed()
    }

    fn phase(&self) -> Phase {
        match self.role {
            Role::Recovering(_) => Phase::Recovering,
            Role::Halted => Phase::Halted,
            Role::Follower { .. } | Role::Candidate { .. } | Role::Leader(_) => Phase::Active,
        }
    }

    fn is_alive(&self, host: &Host, seat: usize) -> bool {
        host.link(self.seats[seat].peer).liveness.is_alive()
    }

    /// A peer's status, unless it comes from a life that this node has disowned.
    fn known(&self, seat: usize) -> Option<&Status> {
        let status = self.seats[seat].status.as_ref();
        status.filter(|status| self.ballot.lives[seat] == Life::Is(status.life))
    }

    /// The status of a peer whose votes and acknowledgements count.
    fn member(&self, seat: usize) -> Option<&Status> {
        self.known(seat).filter(|status| status.stance.is_active())
    }

    /// The peers that count and can be reached, with their seats.
    fn present<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = (usize, &'a Status)> + Clone {
        let alive = SEATS.into_iter().filter(|&seat| self.is_alive(host, seat));
        alive.filter_map(|seat| Some((seat, self.member(seat)?)))
    }
}

impl Seat {
    fn new(peer: PeerId) -> Self {
        Self {
            peer,
            status: None,
            told: None,
            report: None,
            downstream: None,
            acked: 0,
            waiting: false,
        }
    }
}

/// The seat of the third node, seen from the link to `seat`.
fn other(seat: usize) -> usize {
    1 - seat
}
