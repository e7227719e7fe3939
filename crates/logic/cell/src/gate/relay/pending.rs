//! What a node keeps of one record until it ends.

use qgate_chain::DropReason;
use qgate_consensus::Instant;
use smallvec::SmallVec;

use crate::request::Ticket;
use crate::wire::Condition;

/// An encoded record, which needs no allocation unless it has more than about twenty registers.
pub(super) type Body = SmallVec<[u8; 112]>;

pub(super) struct Pending {
    pub(super) sequence: u64,
    /// Taken when the station gets its reply. The node's own records have none.
    pub(super) ticket: Option<Ticket>,
    pub(super) reply_by: Instant,
    /// How many times it has gone to a leader that may yet forward it.
    pub(super) proposals: u32,
    pub(super) awaits: Awaits,
    pub(super) record: Outgoing,
}

/// What ends a pending request.
pub(super) enum Awaits {
    /// The outcome of a write to the controller in `slot`.
    Outcome { slot: usize },
    /// The commit of a resend. If the leader logged it as one, the station gets this answer.
    Resend { connection: u64, answer: Box<[u8]> },
    /// The commit of a record that no station waits for.
    Commit,
}

/// A record to propose.
#[derive(Clone)]
pub(in crate::gate) struct Outgoing {
    pub(in crate::gate) deadline: Deadline,
    pub(in crate::gate) body: Body,
    pub(in crate::gate) condition: Condition,
}

/// When a write may last be sent, and why it's dropped if that passes on this node.
#[derive(Clone, Copy)]
pub(in crate::gate) struct Deadline {
    pub(super) cutoff: Instant,
    /// When it most likely arrived. The cutoff counts from the earliest that it can have.
    pub(in crate::gate) arrival: Instant,
    pub(super) reason: DropReason,
}

impl Deadline {
    /// For a record that is never sent to a controller.
    pub(super) const NONE: Self =
        Self { cutoff: Instant(0), arrival: Instant(0), reason: DropReason::Late };

    pub(in crate::gate) fn at(self, now: Instant) -> Result<Instant, DropReason> {
        if self.cutoff > now { Ok(self.cutoff) } else { Err(self.reason) }
    }
}

impl Outgoing {
    /// A record that is only to be logged.
    pub(super) fn note(body: Body) -> Self {
        Self { deadline: Deadline::NONE, body, condition: Condition::None }
    }
}
