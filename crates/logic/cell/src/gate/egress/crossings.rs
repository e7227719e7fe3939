//! Reads the last few seconds of the log into [`Runs`], but only once a write needs them. Most cells
//! have no datagram, and then pay nothing.

use std::time::Duration;

use qgate_chain::Record;
use qgate_consensus::{Instant, Log};
use qgate_repeats::{Kept, Run, Runs, Verdict};
use qgate_types::DATAGRAM_AGE_MAX;

use super::Controllers;
use crate::gate::Gate;
use crate::host::Host;

#[derive(Default)]
pub(super) struct Crossings {
    runs: Runs,
    /// How many records it has looked at.
    len: u64,
    /// No write that expired before this can matter.
    from: Instant,
    /// This node has logged a write that came by UDP.
    pub(super) has_datagrams: bool,
}

impl Crossings {
    /// Judges the write at `index` by those that came while the network kept it.
    pub(super) fn judge(
        &mut self,
        log: &Log,
        controllers: &Controllers,
        (index, write): (u64, Kept),
    ) -> Verdict {
        let from = std::mem::replace(&mut self.len, log.len()).max(log.base());
        for (index, entry) in (from..).zip(log.since(from)) {
            let is_recent = self.from <= entry.expires;
            if !is_recent && self.runs.is_empty() {
                continue;
            }
            match entry.record() {
                Record::Write(write) if is_recent => {
                    let slot = controllers.slot_of_logged(index, write.controller);
                    let cutoff = slot.map(|it| controllers[it].config.timing().cutoff());
                    let came = entry.expires - cutoff.unwrap_or_default();
                    self.runs.push(index, Run::new(&write, slot, came));
                }
                Record::Outcomes(list) => list.for_each(|(index, it)| self.runs.end(index, &it)),
                _ => {}
            }
        }
        self.runs.judge(index, write)
    }

    /// Forgets what it has read, since other records may take those places.
    pub(super) fn handle_truncated(&mut self) {
        *self = Self { runs: Runs::default(), len: 0, ..*self };
    }

    /// Forgets what is too old to matter to a write that is `deadline_max` old.
    pub(super) fn sweep(&mut self, now: Instant, deadline_max: Duration) {
        self.from = now - DATAGRAM_AGE_MAX - deadline_max;
        self.runs.tidy(self.from);
    }
}

impl Gate {
    /// How old a write can be as it is judged. The log must keep that much in memory.
    pub(crate) fn write_age_max(&self, host: &Host) -> Duration {
        let controllers = &self.egress.controllers;
        // At such addresses, a follower too must be ready for its first datagram.
        let runs_once = |slot| !controllers[slot].config.repeats.run_once.is_empty();
        let may_be_kept =
            self.egress.repeats.crossings.has_datagrams || controllers.slots().any(runs_once);
        controllers.deadline_max(host) + if may_be_kept { DATAGRAM_AGE_MAX } else { Duration::ZERO }
    }
}
