//! What a node keeps of one request until it ends.

use std::sync::Arc;

use qgate_chain::DropReason;

use crate::request::Ticket;
use crate::time::Instant;

pub(super) struct Pending {
    /// Taken when the station gets its reply. The node's own records have none.
    pub(super) ticket: Option<Ticket>,
    pub(super) connection: u64,
    pub(super) reply_by: Instant,
    /// The term in which it last went to a leader. A poll takes an answer from that term only.
    pub(super) sent_in: Option<u64>,
    /// Whether it ever went to another node.
    pub(super) has_left: bool,
    pub(super) awaits: Awaits,
    pub(super) payload: Payload,
}

/// What ends a pending request.
pub(super) enum Awaits {
    /// The outcome of a write to the controller in `slot`, which is past by `over_at`.
    Outcome {
        slot: usize,
        over_at: Instant,
    },
    /// The commit of a resend. If the leader logged it as one, the station gets this answer.
    Resend(Box<[u8]>),
    /// The commit of a record that no station waits for.
    Commit,
    PollReply,
}

#[derive(Clone)]
pub(in crate::gate) enum Payload {
    Record { deadline: Deadline, body: Arc<[u8]>, condition: Condition },
    Poll { slot: usize, unit: u8, pdu: Arc<[u8]> },
}

/// What the leader must look up in its log before it appends a write.
#[derive(Clone, Copy)]
pub(in crate::gate) enum Condition {
    None,
    /// It came by a floating address in this `epoch`, and is dropped if that has moved since.
    Floating {
        epoch: u64,
    },
    /// It becomes the `Resend` record of the write at index `of`, or is dropped if there is one.
    Resend {
        of: u64,
    },
}

/// When a write may last be sent, and why it's dropped if that passes on this node.
#[derive(Clone, Copy)]
pub(in crate::gate) struct Deadline {
    pub(super) cutoff: Instant,
    pub(super) reason: DropReason,
}

impl Deadline {
    /// For a record that is never sent to a controller.
    pub(super) const NONE: Self = Self { cutoff: Instant(0), reason: DropReason::Late };

    pub(in crate::gate) fn at(self, now: Instant) -> Result<Instant, DropReason> {
        if self.cutoff > now { Ok(self.cutoff) } else { Err(self.reason) }
    }
}

impl Payload {
    /// A record that is only to be logged.
    pub(super) fn note(body: Arc<[u8]>) -> Self {
        Self::Record { deadline: Deadline::NONE, body, condition: Condition::None }
    }
}
