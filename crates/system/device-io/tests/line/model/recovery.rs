//! After random faults have ended, every kind of controller is served again with nobody's help.
//! `loss::recovery` and `udp` have the faults.

use std::time::Duration;

use qgate_device::Demand;

use super::clock::now;
use crate::rig::{Dispatch, Fate, MS, Network, Rig};

/// So many exchanges in a row show that the service is back.
const ROUNDS: u32 = 5;

impl<N: Network> Rig<N> {
    /// Has a station write, and poll if it `reads`. Says whether it got its answers.
    pub(super) fn exchange(&mut self, reads: bool, patience: Duration) -> bool {
        let write = self.queue_write(1, patience);
        let poll = reads.then(|| self.queue_poll(1, 2));
        self.run(patience, |rig| rig.queue.waiting.is_empty());
        let is_unsent = |order| {
            self.queue.waiting.iter().any(|it| match it {
                Dispatch::Write(permit) => permit.0 == order,
                Dispatch::Poll(poll) => *poll == order,
                Dispatch::Demand(_) => false,
            })
        };
        let sent = [Some(write), poll].map(|order| order.filter(|it| !is_unsent(it.clone())));
        // A cell's queue gives up what has waited too long, and wants a probe after a lost answer.
        self.queue.waiting.retain(|it| matches!(it, Dispatch::Demand(_)));
        let [write, poll] = sent.map(|order| order.map(|it| self.fate(&it)));
        if matches!(write, Some(Fate::Delivered | Fate::Unknown)) {
            self.queue.waiting.push_back(Dispatch::Demand(Demand::Probe { unit: 1 }));
        }
        self.run_for(10 * MS);
        write == Some(Fate::Answered) && poll == reads.then_some(Fate::Answered)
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
