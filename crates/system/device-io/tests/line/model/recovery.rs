//! After random faults have ended, every kind of controller is served again with nobody's help.
//! `loss::recovery` and `udp` have the faults.

use std::time::Duration;

use super::clock::now;
use crate::rig::{Fate, MS, Network, Rig};

/// So many exchanges in a row show that the service is back.
const ROUNDS: u32 = 5;

impl<N: Network> Rig<N> {
    /// Has a station write, and poll if it `reads`. Says whether it got its answers.
    pub(super) fn exchange(&mut self, reads: bool, patience: Duration) -> bool {
        let write = self.queue_write(1, patience);
        let poll = reads.then(|| self.queue_poll(1, 2));
        self.run(patience, |rig| !rig.has_waiting());
        self.drop_waiting();
        let (write, poll) = (self.fate(&write), poll.map(|it| self.fate(&it)));
        self.run_for(10 * MS);
        write == Fate::Answered && poll == reads.then_some(Fate::Answered)
    }

    /// How long it takes until exchanges succeed for good, or else a little over `limit`.
    pub(super) fn outage(&mut self, reads: bool, patience: Duration, limit: Duration) -> Duration {
        let start = now();
        loop {
            let outage = now().since(start);
            if outage > limit || (0..ROUNDS).all(|_| self.exchange(reads, patience)) {
                return outage;
            }
        }
    }
}
