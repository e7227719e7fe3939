//! Whether two nodes ran through the time before a term.
//!
//! A node is *warm* once its process has been in a quorum, and until it has been without one for
//! long. So is one that has run since before its chain began. Every commit includes one of any two
//! nodes, and a running process forgets none. So a term that begins with two warm nodes has lost
//! nothing. Any other follows a *break*, and says so in its own record, which no later record can
//! commit without.

use std::time::Duration;

use qgate_types::{Instant, PEERS};

use super::{Consensus, State};
use crate::host::Host;
use crate::report::Phase;

/// How long a node stays warm without a quorum.
const COOLING: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) enum Warmth {
    /// Before `doubts_until`, what it knows of its peers may be from before a stall.
    Cold {
        doubts_until: Instant,
    },
    /// It was in a quorum when it last looked.
    InQuorum {
        at: Instant,
    },
    Cooling {
        until: Instant,
    },
    /// It has seen the chain empty, and no quorum yet. The first term needs no word of that.
    Founding {
        until: Instant,
    },
}

impl Default for Warmth {
    fn default() -> Self {
        Self::Cold { doubts_until: Instant::default() }
    }
}

impl Consensus {
    /// Takes the news that this node's list of controllers has changed. Unless a leader can log that
    /// in the time of a failover, the chain will misdate it or never show it.
    pub fn handle_list_changed(&mut self, host: &Host) {
        if let Warmth::Cooling { until } | Warmth::Founding { until } = &mut self.warmth {
            *until = (*until).min(host.instant() + host.timing.deadline);
        }
    }

    pub(super) fn is_warm(&self) -> bool {
        match self.warmth {
            Warmth::Cold { .. } => false,
            Warmth::Founding { .. } => self.term() > 1,
            Warmth::InQuorum { .. } | Warmth::Cooling { .. } => true,
        }
    }

    pub(super) fn advance_warmth(&mut self, host: &mut Host) {
        // A running node looks at each cell once in every review gap.
        let (now, cooling) = (host.instant(), COOLING.max(2 * host.timing.review_gap()));
        self.warmth = match self.warmth {
            Warmth::InQuorum { at } if now.since(at) > cooling => {
                // If its peers stalled too, none has missed it, and only a new term can show that.
                if self.is_leader() {
                    self.state = State::Follower;
                }
                Warmth::Cold { doubts_until: now + host.timing.deadline }
            }
            cold @ Warmth::Cold { doubts_until } if !host.has_come(doubts_until) => cold,
            _ if self.is_in_quorum(host) => Warmth::InQuorum { at: now },
            Warmth::InQuorum { at } => Warmth::Cooling { until: at + cooling },
            // A member without a record has acknowledged none, so it has none to forget.
            _ if self.phase() == Phase::Active && self.log().len() == 0 => {
                Warmth::Founding { until: now + cooling }
            }
            other => other,
        };
        if let Warmth::Cooling { until } | Warmth::Founding { until } = self.warmth
            && host.has_come(until)
        {
            self.warmth = Warmth::default();
        }
    }

    /// Whether the term that this node has just won follows a break.
    pub(super) fn follows_break(&self, host: &Host) -> bool {
        let is_warm = |&peer: &_| {
            self.member(peer).is_some_and(|status| {
                status.is_warm && (status.term == self.term() || self.is_alive(host, peer))
            })
        };
        let warm = PEERS.iter().filter(|it| is_warm(it)).count() + usize::from(self.is_warm());
        self.log().len() > 0 && warm < 2
    }

    /// Whether this node has a leader, and knows that one's first record to be committed. A break
    /// could be truncated until then.
    pub fn is_in_quorum(&self, host: &Host) -> bool {
        let last = self.log().commit_len().checked_sub(1);
        self.phase() == Phase::Active
            && (self.is_leader() || self.leading_peer(host).is_some())
            && last.and_then(|it| self.log().term_at(it)) == Some(self.term())
    }
}
