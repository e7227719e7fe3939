//! The writes whose stations may still send them again, which a new leader must know.
//!
//! A write is *unsettled* from its logging until it is dropped or has a receipt.

use std::net::IpAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::fields::WallTime;
use crate::outcome::{Answer, DropReason, Outcome};
use crate::receipt::Receipt;
use crate::session::IdStyle;
use crate::statement::Statement;
use crate::unread::digest;
use crate::write::Write;

/// Room for so many more attempts is kept, by how busy the chain is.
const ROOM_KEPT: RangeInclusive<usize> = 64..=1024;

/// The unsettled writes in chain order, each with a `T`.
///
/// One that is [over](AttemptState::Over) stays until the next [`compact`](Self::compact), so that no write
/// costs an allocation or moves the others.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unsettled<T = ()> {
    attempts: Vec<(Attempt, T)>,
    /// Releases up to 0.6.0 stored the answers that were no echo here. Nothing reads them.
    old_answers: Vec<u8>,
    /// How many attempts have come or ended since the last compaction.
    changes: usize,
}

/// What is needed of a write to know its repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempt {
    /// Its place in the chain.
    pub index: u64,
    /// The first half of the SHA-256 of its host, unit and PDU.
    pub command: [u8; 16],
    /// A digest of its controller's name.
    pub controller: u64,
    /// The process that it came to, its session's number and its station's port.
    pub connection: (u64, u32, u16),
    /// How many requests came before it on that connection.
    pub ordinal: u32,
    /// The station's own transaction id.
    pub transaction: u16,
    /// What the connection had shown of those.
    pub ids: IdStyle,
    /// The earliest that it may have arrived, by that process's wall clock.
    pub earliest: WallTime,
    /// What has become of it.
    pub state: AttemptState,
}

/// How far an [`Attempt`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AttemptState {
    /// It has no outcome yet.
    Pending,
    /// Nothing can tell whether it ran.
    InDoubt,
    /// It ran. Any answer is noted as an echo, since only whether one came matters.
    Forwarded(Answer<(u32, u32)>),
    /// It ran, and has the receipt [`Receipt::TimedOut`].
    TimedOut,
    /// It didn't run, and has an earlier attempt's answer.
    Replayed,
    /// It's settled.
    Over {
        /// It wasn't dropped.
        may_have_run: bool,
    },
}

impl Attempt {
    /// That of the write at `index`. Writes before format 5 get no receipts, and have none.
    pub fn of(index: u64, write: &Write<'_>) -> Option<Self> {
        let session = write.session?;
        let host = match write.station.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let hash = Sha256::new().chain_update(host.octets()).chain_update([write.unit]);
        let hash: [u8; 32] = hash.chain_update(write.pdu).finalize().into();
        Some(Self {
            index,
            command: *hash.first_chunk().expect("it's twice as long"),
            controller: digest(write.controller),
            connection: (write.origin.incarnation, session.number, write.station.port()),
            ordinal: session.ordinal,
            transaction: write.transaction,
            ids: session.ids,
            earliest: write.earliest(),
            state: AttemptState::Pending,
        })
    }

    /// Whether it went to the controller that had this name.
    pub fn is_for(&self, controller: &str) -> bool {
        self.controller == digest(controller)
    }

    /// Whether it's settled.
    pub fn is_over(&self) -> bool {
        matches!(self.state, AttemptState::Over { .. })
    }

    /// Whether it isn't known to have been dropped.
    pub fn may_have_run(&self) -> bool {
        !matches!(self.state, AttemptState::Replayed | AttemptState::Over { may_have_run: false })
    }
}

impl<T> Unsettled<T> {
    /// Its attempts. Each keeps its place until the next compaction.
    pub fn attempts(&self) -> &[(Attempt, T)] {
        &self.attempts
    }

    /// The attempt at `place`, whose index must stay as it is.
    pub fn at_mut(&mut self, place: usize) -> &mut (Attempt, T) {
        &mut self.attempts[place]
    }

    /// The place of the write at `index`.
    pub fn place_of(&self, index: u64) -> Option<usize> {
        let (mut start, mut rest) = (0, &self.attempts[..]);
        // Places differ by no more than indexes do, and seldom by much less. So this leaves only a
        // few neighbours, where halving would load a cold line at each step.
        for _ in 0..2 {
            let behind = rest.last()?.0.index.checked_sub(index)?;
            let skipped = (rest.len() as u64 - 1).saturating_sub(behind) as usize;
            (start, rest) = (start + skipped, &rest[skipped..]);
            let ahead = index.checked_sub(rest[0].0.index)?;
            rest = &rest[..=ahead.min(rest.len() as u64 - 1) as usize];
        }
        Some(start + rest.binary_search_by_key(&index, |it| it.0.index).ok()?)
    }

    /// The index of the oldest write that isn't settled.
    pub fn oldest(&self) -> Option<u64> {
        self.attempts.iter().find(|it| !it.0.is_over()).map(|it| it.0.index)
    }

    /// Adds or removes any attempts, and puts them in chain order again.
    pub fn rearrange(&mut self, change: impl FnOnce(&mut Vec<(Attempt, T)>)) {
        change(&mut self.attempts);
        self.attempts.sort_by_key(|it| it.0.index);
        self.changes = self.attempts.len();
    }

    /// Adds the newest write.
    pub fn push(&mut self, attempt: Attempt, detail: T) {
        // A long table would keep twice its room until the next compaction, which an idle cell never has.
        if self.attempts.len() == self.attempts.capacity() {
            self.attempts.reserve_exact(
                self.attempts.len().min(*ROOM_KEPT.end()).max(self.attempts.len() / 8).max(4),
            );
        }
        self.attempts.push((attempt, detail));
        self.changes += 1;
    }

    /// Takes a statement. Twice does no harm.
    pub fn learn(&mut self, statement: Statement<'_>) {
        match statement {
            Statement::Outcome(index, outcome) => self.end(index, outcome),
            Statement::Receipts(all) => all.indexes().for_each(|it| self.settle(it, all.receipt)),
            Statement::Repeat { .. } => {}
        }
    }

    /// Whether enough has changed to pay for a compaction.
    pub fn is_cluttered(&self) -> bool {
        self.changes > self.attempts.len() / 2
    }

    /// Forgets the attempts that are over, unless one `is_needed`.
    pub fn compact(&mut self, is_needed: impl Fn(&Attempt, &T) -> bool) {
        self.attempts.retain(|(it, detail)| !it.is_over() || is_needed(it, detail));
        // Moving a long table costs no more than the pass that it has just had.
        self.shrink();
        (self.changes, self.old_answers) = Default::default();
    }

    /// Gives back the room that the changes since the last compaction don't call for.
    pub fn shrink(&mut self) {
        let room = (8 * self.changes).clamp(*ROOM_KEPT.start(), *ROOM_KEPT.end());
        if self.attempts.capacity() > self.attempts.len() + room {
            self.attempts.shrink_to(self.attempts.len() + *ROOM_KEPT.start());
        }
    }

    fn end(&mut self, index: u64, outcome: Outcome<&[u8]>) {
        let Some(place) = self.place_of(index) else { return };
        let state = &mut self.attempts[place].0.state;
        *state = match outcome {
            _ if !matches!(state, AttemptState::Pending | AttemptState::InDoubt) => return,
            Outcome::Forwarded { answer: Answer::Unknown, .. } => {
                AttemptState::Forwarded(Answer::Unknown)
            }
            Outcome::Forwarded { .. } => AttemptState::Forwarded(Answer::Echo),
            Outcome::InDoubt => AttemptState::InDoubt,
            Outcome::Dropped(DropReason::Replayed) => AttemptState::Replayed,
            Outcome::Dropped(_) => {
                self.changes += 1;
                AttemptState::Over { may_have_run: false }
            }
        };
    }

    fn settle(&mut self, index: u64, receipt: Receipt) {
        let Some(place) = self.place_of(index) else { return };
        let (earlier, [(attempt, _), ..]) = self.attempts.split_at_mut(place) else { return };
        attempt.state = match (attempt.state, receipt) {
            (AttemptState::Over { .. }, _) => return,
            (AttemptState::Replayed, _) => {
                // A close may only mean that a cut has delivered the repeat along with its FIN.
                let frame = |it: &Attempt| (it.command, it.controller, it.transaction);
                let mut originals = earlier.iter_mut().map(|it| &mut it.0).filter(|it| {
                    matches!(it.state, AttemptState::Forwarded(_)) && frame(it) == frame(attempt)
                });
                if let Some(it) = originals.next_back().filter(|_| receipt == Receipt::Delivered) {
                    it.state = AttemptState::Over { may_have_run: true };
                }
                AttemptState::Over { may_have_run: false }
            }
            (_, Receipt::TimedOut) => AttemptState::TimedOut,
            _ => AttemptState::Over { may_have_run: true },
        };
        self.changes += 1;
    }
}

impl<T> Default for Unsettled<T> {
    fn default() -> Self {
        Self { attempts: Vec::new(), old_answers: Vec::new(), changes: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_attempt_is_found_and_no_other_whatever_the_gaps() {
        let attempt = |index| Attempt {
            index,
            command: [0; 16],
            controller: 0,
            connection: (0, 0, 0),
            ordinal: 0,
            transaction: 0,
            ids: IdStyle::Counting,
            earliest: WallTime(0),
            state: AttemptState::Pending,
        };
        for set in 0..1 << 12 {
            let indexes = Vec::from_iter((0..12).filter(|bit| set >> bit & 1 == 1));
            let mut unsettled = Unsettled::default();
            indexes.iter().for_each(|&index| unsettled.push(attempt(index), ()));
            for index in (0..13).chain([u64::MAX]) {
                assert_eq!(unsettled.place_of(index), indexes.binary_search(&index).ok());
            }
        }
    }
}
