//! A break casts doubt back to the last record before it, so a quiet cell shows that it runs.

use qgate_chain::{IDLE_NOTE_GAP, Topic};

use super::Replica;
use crate::host::Host;

impl Replica {
    pub(super) fn note_idleness(&mut self, host: &mut Host) {
        let (len, now) = (self.consensus.log().len(), host.instant());
        if len != self.last_growth.0 {
            self.last_growth = (len, now);
        } else if now.since(self.last_growth.1) >= IDLE_NOTE_GAP
            && self.consensus.is_open_in(self.consensus.term())
        {
            self.last_growth.1 = now;
            self.gate.ingress.note(
                host,
                Topic::Idle,
                "the cell is running, and has nothing to log",
            );
        }
    }
}
