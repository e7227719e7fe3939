//! Every span of time that the engine uses.
//!
//! Those on a write's path are fractions of the deadline. The others are multiples of
//! [`PATIENCE`], and decide only how soon something is retried or trusted again.

use std::time::Duration;

use crate::time::{Instant, nanos};

/// How long a condition must last before the engine takes it for more than a glitch.
pub const PATIENCE: Duration = Duration::from_millis(250);
/// How long to wait before trying again what has failed, and how often to tidy up.
pub const RETRY_GAP: Duration = PATIENCE.saturating_mul(4);
/// How long a failure is held against a node.
pub const MEMORY: Duration = RETRY_GAP.saturating_mul(60);

/// How long a connection may take to open and show that it works.
pub const CONNECT_TIME: Duration = PATIENCE.saturating_mul(2);
/// A node that has led without reaching a controller gets no other chance for this long.
pub const FAILED_LEAD_PAUSE: Duration = RETRY_GAP.saturating_mul(3);
/// A rival that claims a leader's address for this long is no deposed leader of the same cell.
pub const RIVAL_PATIENCE: Duration = RETRY_GAP.saturating_mul(4);
/// The longest that a record which nothing waits for stays unflushed.
pub const LAZY_FLUSH_WAIT: Duration = PATIENCE.checked_div(10).expect("not by zero");
/// How long a link that broke soon after coming up must last before it's trusted again.
pub const FLAPPING_PROBATION: Duration = RETRY_GAP.saturating_mul(2);
/// A datagram can wait so long for ARP, unseen. Over TCP, probes drop a write far sooner.
pub const DATAGRAM_AGE_MAX: Duration = Duration::from_secs(3);

/// A deadline, and the times that follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// A write reaches its controller within this time of its arrival, or never.
    pub deadline: Duration,
    /// The longest that a poll, or its answer, waits for others to share its packet.
    pub poll_gap: Duration,
    /// Up to so long after a write's packet to a peer, they wait to go along with the next.
    pub relay_gap: Duration,
}

impl Timing {
    /// The times under `deadline`, with no gap for polls.
    #[inline]
    pub fn new(deadline: Duration) -> Self {
        Self { deadline, poll_gap: Duration::ZERO, relay_gap: Duration::ZERO }
    }

    /// When the polls and answers that have gathered by `now` leave. All of a node's leave together,
    /// so that the answers from several controllers can share a packet too.
    #[inline]
    pub fn polls_leave_at(&self, now: Instant) -> Instant {
        Instant(now.0.checked_next_multiple_of(nanos(self.poll_gap)).unwrap_or(now.0))
    }

    /// The part of the deadline that is left for the wire to the controller.
    #[inline]
    pub fn wire_margin(&self) -> Duration {
        share(self.deadline, 1, 10)
    }

    /// How long after its arrival a write may still leave a node: all but that margin.
    #[inline]
    pub fn cutoff(&self) -> Duration {
        share(self.deadline, 9, 10)
    }

    /// How long a packet lets its receiver send leased writes: two margins less again. A successor's hold
    /// then ends in time for a write that arrived just as the old leader fell silent.
    #[inline]
    pub fn lease(&self) -> Duration {
        share(self.deadline, 7, 10)
    }

    /// A write with less time left than this isn't worth sending. If the fence stops it after all,
    /// only a reset of the connection gets it out of the socket.
    #[inline]
    pub fn send_time(&self) -> Duration {
        share(self.deadline, 1, 25).min(Duration::from_millis(2))
    }

    /// How much sooner than the cutoff a write must leave for a controller that is this far away.
    ///
    /// The wire gets a whole round trip, half for the way and half for delays. It never gets over
    /// half the deadline, so that one slow handshake can't stop the requests that would correct it.
    #[inline]
    pub fn head_start(&self, round_trip: Duration) -> Duration {
        round_trip.min(share(self.deadline, 1, 2)).saturating_sub(self.wire_margin())
    }

    /// How long after its arrival a write waits for its connection's earlier polls of other registers.
    #[inline]
    pub fn wait_for_other_polls(&self) -> Duration {
        share(self.deadline, 1, 10)
    }

    /// The same, for those of its own registers.
    #[inline]
    pub fn wait_for_polls(&self) -> Duration {
        share(self.cutoff(), 3, 5)
    }

    /// A write that is dropped after it had this much time left is its controller's fault.
    #[inline]
    pub fn fair_chance(&self) -> Duration {
        share(self.cutoff(), 1, 2)
    }

    /// How long after a write's arrival polls are kept off its connection while it commits.
    #[inline]
    pub fn wait_for_commit(&self) -> Duration {
        share(self.cutoff(), 1, 5)
    }

    /// How long a write may be held behind a failover, and still have time to be sent.
    #[inline]
    pub fn bearable_hold(&self) -> Duration {
        share(self.deadline, 1, 2)
    }

    /// How long a write is held back so that its connection can move to another node. It must still
    /// have time for two commits.
    #[inline]
    pub fn write_hold(&self) -> Duration {
        share(self.deadline, 1, 5)
    }

    /// The same for a poll.
    #[inline]
    pub fn poll_hold(&self) -> Duration {
        share(self.deadline, 2, 1).min(PATIENCE)
    }

    /// How long a new leader lets an old one finish its writes, if that one is cut from a controller.
    #[inline]
    pub fn wait_for_old_leader(&self) -> Duration {
        share(self.suspicion(), 1, 2)
    }

    /// The longest that a flush waits for more writes to join it.
    #[inline]
    pub fn flush_wait(&self) -> Duration {
        share(self.deadline, 1, 16).min(Duration::from_millis(3))
    }

    /// The longest that it waits where many nodes' flushes queue for one core.
    #[inline]
    pub fn queued_flush_wait(&self) -> Duration {
        share(self.deadline, 1, 10).min(Duration::from_millis(5))
    }

    /// The longest that a link stays silent. Outcomes wait for a packet too, hence the cap.
    #[inline]
    pub fn beat(&self) -> Duration {
        share(self.deadline, 1, 10).min(PATIENCE / 5)
    }

    /// From this long after a beat, the next goes early if that puts it in step with a peer's.
    #[inline]
    pub fn early_beat(&self) -> Duration {
        share(self.beat(), 2, 3)
    }

    /// The silence after which another connection to a peer is tried.
    #[inline]
    pub fn redial_after(&self) -> Duration {
        share(self.deadline, 2, 1)
    }

    /// How long sealed records stay in memory.
    #[inline]
    pub fn sealed_retention(&self) -> Duration {
        self.deadline.max(PATIENCE) * 2
    }

    /// The silence after which a peer is taken for lost. It leaves half the deadline for an
    /// election and a commit, so a write that arrived as its leader died is still forwarded.
    #[inline]
    pub fn suspicion(&self) -> Duration {
        share(self.deadline, 2, 5)
    }

    /// The most that false alarms add to that. A longer stall costs writes even without an election.
    #[inline]
    pub fn allowance_max(&self) -> Duration {
        share(self.beat(), 4, 1)
    }

    /// How long a bound on a peer's clock is kept. It must outlast a stall, after which all packets
    /// are old and give loose bounds.
    #[inline]
    pub fn clock_memory(&self) -> Duration {
        self.deadline
    }

    /// A flush or a commit that takes this long has stalled. A leader's slow disk costs nothing
    /// while both followers are well, so there is no hurry to decide.
    #[inline]
    pub fn stall(&self) -> Duration {
        share(self.deadline, 4, 1)
    }

    /// How long after its deadline an inherited write is called in doubt. By then a leader that
    /// only paused or restarted has said what became of it.
    #[inline]
    pub fn doubt_delay(&self) -> Duration {
        share(self.deadline, 8, 1)
    }

    /// How often a steady cell's outcomes are chained: every four beats. Peers hear of each at once.
    #[inline]
    pub fn outcome_gap(&self) -> Duration {
        share(self.deadline, 4, 10).min(PATIENCE / 5)
    }

    /// The same while other nodes' holds may wait for them.
    #[inline]
    pub fn urgent_outcome_gap(&self) -> Duration {
        share(self.beat(), 1, 5)
    }

    /// How often a cell that isn't steady looks for what is overdue.
    #[inline]
    pub fn sweep_gap(&self) -> Duration {
        share(self.beat(), 2, 1)
    }

    /// How often a steady cell weighs its health and the placement of its lead again.
    #[inline]
    pub fn review_gap(&self) -> Duration {
        share(self.beat(), 10, 1).max(PATIENCE)
    }
}

/// So many `parts` in a `whole` of `span`. A request asks for dozens, and dividing a [`Duration`] is slow.
#[inline]
fn share(span: Duration, parts: u64, whole: u64) -> Duration {
    Duration::from_nanos((nanos(span) / whole).saturating_mul(parts))
}
