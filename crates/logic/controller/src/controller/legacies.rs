//! The replies that other leaders' writes are still owed. Without ids, this node may get them.

use std::time::Duration;

use qgate_chain::{Answer, Outcome, WallTime, Write};
use qgate_types::Pdu;

use super::Controller;
use crate::acknowledged::{SEQUEL_WAIT, is_acknowledgement};
use crate::is_unanswered;

/// Fewer than a line remembers of one unit.
const LEGACIES_MAX: usize = 32;

/// Such a write.
pub struct Legacy {
    /// Its unit id.
    pub unit: u8,
    /// Its function code and data.
    pub pdu: Pdu,
    /// Whether it has had exception 5, and not just silence.
    pub is_acknowledged: bool,
}

impl Legacy {
    /// Whether a write with this outcome may yet get a reply.
    pub fn follows(outcome: &Outcome<&[u8]>) -> bool {
        is_unanswered(outcome)
            || matches!(outcome, Outcome::Forwarded { answer: Answer::Pdu(pdu), .. } if is_acknowledgement(pdu))
    }
}

impl Controller {
    /// Takes the outcome of the log's `write` at `index`.
    pub fn note_outcome(&mut self, index: u64, write: &Write<'_>, outcome: &Outcome<&[u8]>) {
        let (unit, legacies) = (write.unit, &mut self.legacies);
        if !self.config.is_serial || unit == 0 && self.config.broadcast_unit_0 {
            return;
        }
        // A unit answers in order.
        if matches!(outcome, Outcome::Forwarded { .. }) && !is_unanswered(outcome) {
            // A slow command is over only once a later one to its address has been taken.
            let is_taken = matches!(outcome, Outcome::Forwarded { answer: Answer::Echo, .. })
                || Legacy::follows(outcome);
            legacies.retain(|(time, it)| {
                let is_replaced = is_taken
                    && it.pdu.get(..3) == write.pdu.get(..3)
                    && write.time.since(*time) >= SEQUEL_WAIT;
                it.unit != unit || it.is_acknowledged && !is_replaced
            });
        }
        if index > self.last_sent && Legacy::follows(outcome) {
            let legacy =
                Legacy { unit, pdu: write.pdu.into(), is_acknowledged: !is_unanswered(outcome) };
            legacies.drain(..(legacies.len() + 1).saturating_sub(LEGACIES_MAX));
            legacies.push((write.time, legacy));
        }
    }

    /// Whether any outcome matters for that.
    pub fn has_legacies(&self) -> bool {
        !self.legacies.is_empty()
    }

    /// The oldest, with its age.
    pub fn take_legacy(&mut self, now: WallTime) -> Option<(Duration, Legacy)> {
        self.has_legacies().then(|| self.legacies.remove(0)).map(|(time, it)| (now.since(time), it))
    }
}
