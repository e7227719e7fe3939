//! The operator's view of one cell.

use super::{Replica, Role, SEATS, other};
use crate::host::Host;
use crate::journal::Life;
use crate::relay::Route;
use crate::report::{CellStatus, Phase};
use crate::status::{Fitness, Status};
use crate::time::Instant;

/// A cell takes no writes if one is still uncommitted this many deadlines after its own.
const STUCK_DEADLINES: u32 = 3;

impl Replica {
    pub(crate) fn status(&self, host: &Host) -> CellStatus {
        let name = |seat: usize| host.link(self.seats[seat].peer).name.clone();
        let (leader, writable) = match (self.relay.route(), &self.role) {
            (_, Role::Leader(lead)) => {
                let has_quorum = self.present(host).next().is_some();
                (
                    Some(host.identity.name.clone()),
                    has_quorum && self.committed().len() > lead.first,
                )
            }
            (Route::Leader { seat: Some(seat), .. }, _) => {
                let has_quorum = self.phase() == Phase::Active
                    || self.present(host).any(|(present, _)| present == other(seat));
                (Some(name(seat)), has_quorum)
            }
            _ => (None, false),
        };
        let followers = SEATS.into_iter().filter(|_| matches!(self.role, Role::Leader(_)));
        let unreached = self.controllers.iter().filter(|c| c.is_unreached(host.instant()));
        CellStatus {
            phase: if self.lacks_history() { Phase::Recovering } else { self.phase() },
            leader,
            writable: writable && !self.is_stuck(host),
            term: self.ballot.term,
            committed: self.committed().len(),
            len: self.log.len(),
            lag: followers
                .map(|seat| (name(seat), self.log.len() - self.seats[seat].acked))
                .collect(),
            silent: SEATS
                .into_iter()
                .filter(|&seat| !self.is_alive(host, seat))
                .map(name)
                .collect(),
            lost: SEATS
                .into_iter()
                .find(|&seat| self.ballot.lives[seat] == Life::Revoked)
                .map(name),
            unreached: unreached.map(|controller| controller.config.name.clone()).collect(),
            counters: self.counters,
        }
    }

    /// Whether a record has waited far too long to commit, as when two disks have stalled.
    fn is_stuck(&self, host: &Host) -> bool {
        let uncommitted = self.committed().len()..self.log.urgent_len();
        let mut expiries = uncommitted.filter_map(|index| Some(self.log.get(index)?.expires));
        let first = expiries.find(|&expires| expires != Instant::default());
        first.is_some_and(|at| host.instant().since(at) > host.timing.deadline * STUCK_DEADLINES)
    }

    /// Whether stopping now would cost no write, outcome or answer.
    pub(crate) fn is_drained(&self, host: &Host) -> bool {
        let has_writes = self.controllers.iter().any(|c| c.queue.has_writes() || c.permits_out > 0);
        // Without both peers the cell stops with this node, so there is no one to hand over to.
        let stays = |(_, peer): (_, &Status)| peer.fitness != Fitness::Leaving;
        let has_heir = self.present(host).count() == 2 && self.present(host).any(stays);
        let is_needed = match self.relay.route() {
            Route::Leader { seat: None, .. } => has_heir || self.claims.has_untold(),
            Route::Leader { .. } => self.claims.has_untold(),
            // The wait ends within a deadline, and the next leader may lack an outcome.
            Route::Waiting { .. } => has_heir || self.claims.has_untold(),
            Route::Direct => false,
        };
        !has_writes && !is_needed && self.relay.is_idle() && self.deferred.is_empty()
    }
}
