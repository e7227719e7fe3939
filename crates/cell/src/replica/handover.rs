//! Giving up the lead by plan.
//!
//! The leader stops appending and names a successor, which stands as soon as it has the whole log.
//! No write is lost: the old leader goes on sending those that it appended, the new one holds each
//! controller until they are settled, and those that weren't appended are offered again.

use std::cmp::Reverse;

use super::{Replica, Role, SEATS, other};
use crate::host::Host;
use crate::status::{Company, Fitness, Stance, Status};
use crate::wire::{Message, Miss};

/// A peer that has flushed all but this many records can take over at once.
const LAG_MAX: u64 = 2048;

impl Replica {
    pub(super) fn advance_handover(&mut self, host: &mut Host) {
        let Role::Leader(lead) = &self.role else { return };
        if let Some((_, until)) = lead.successor {
            // Offers were ignored meanwhile, so only a new term can go on.
            if host.has_come(until) {
                self.step_down();
            }
            return;
        }
        let is_ready = |&(seat, status): &(usize, &Status)| {
            let acked = self.seats[seat].acked;
            matches!(status.stance, Stance::Following { .. })
                && status.fitness == Fitness::Fit
                && acked > lead.first
                && self.log.len() - acked <= LAG_MAX
        };
        let successor = self
            .present(host)
            .filter(is_ready)
            .filter(|&(seat, status)| self.would_lead_better(host, seat, status))
            .max_by_key(|(_, status)| (status.company.min(Company::Both), Reverse(status.rank)))
            .map(|(seat, _)| seat);
        if let (Some(seat), Role::Leader(lead)) = (successor, &mut self.role) {
            let until = host.instant() + host.timing.suspicion();
            host.advance_at(until);
            lead.successor = Some((seat, until));
            self.counters.handovers += 1;
            self.tell_misses(host, seat);
        }
    }

    /// The successor may have been away when the others heard of these.
    fn tell_misses(&self, host: &mut Host, seat: usize) {
        let (committed, latest) = (self.log.committed().len(), self.incarnations(host, SEATS));
        let loose_ends = self.resends.loose_ends(host.instant(), committed, &latest);
        let doubts = self.resends.doubts().map(|(id, delivery)| Miss::Write(id, delivery));
        let link = host.link_mut(self.seats[seat].peer);
        for miss in doubts.chain(loose_ends.into_iter().map(Miss::Loose)) {
            link.post(self.id, &Message::Missed(miss));
        }
    }

    /// Whether this node takes offers and relayed polls that were sent in `term`.
    pub(super) fn is_open_in(&self, term: u64) -> bool {
        matches!(&self.role, Role::Leader(lead) if lead.successor.is_none())
            && term == self.ballot.term
    }

    fn would_lead_better(&self, host: &Host, seat: usize, peer: &Status) -> bool {
        let reaches_stranded = peer.bridges && !self.is_alive(host, other(seat));
        if host.leaving || reaches_stranded {
            return true;
        }
        let unreached = self.unreached(host.instant());
        if peer.unreached.len() > unreached.len() {
            return false;
        }
        let reaches_more =
            peer.reached.intersects(unreached) && peer.unreached.len() < unreached.len();
        let has_better_disk = host.fitness() == Fitness::SlowDisk && peer.company >= Company::Both;
        // A peer that has just started can't know that it keeps failing.
        let is_steady = peer.company == Company::Steady
            && host.link(self.seats[seat].peer).liveness.is_steady(host.instant());
        let is_first = peer.rank == 0 && self.rank != 0 && is_steady;
        reaches_more || has_better_disk || is_first
    }
}
