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

/// The room for answers that are no echo.
const ANSWER_BYTES_MAX: usize = 256 << 10;
/// Room for so many more attempts is kept, by how busy the chain is.
const ROOM_KEPT: RangeInclusive<usize> = 64..=1024;

/// The unsettled writes in chain order, each with a `T`.
///
/// One that is [over](Fate::Over) stays until the next [`compact`](Self::compact), so that no write
/// costs an allocation or moves the others.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Unsettled<T = ()> {
    attempts: Vec<(Attempt, T)>,
    answers: Vec<u8>,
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
    pub fate: Fate,
}

/// How far an [`Attempt`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fate {
    /// It has no outcome yet.
    Pending,
    /// Nothing can tell whether it ran.
    InDoubt,
    /// It ran.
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
            fate: Fate::Pending,
        })
    }

    /// Whether it went to the controller that had this name.
    pub fn is_for(&self, controller: &str) -> bool {
        self.controller == digest(controller)
    }

    /// Whether it's settled.
    pub fn is_over(&self) -> bool {
        matches!(self.fate, Fate::Over { .. })
    }
}

impl<T> Unsettled<T> {
    /// Its attempts. Each keeps its place until the next compaction.
    pub fn attempts(&self) -> &[(Attempt, T)] {
        &self.attempts
    }

    /// The `T` of the attempt at `place`.
    pub fn detail_mut(&mut self, place: usize) -> &mut T {
        &mut self.attempts[place].1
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

    /// The answer of one of its attempts, if it had one and there was room for that.
    pub fn answer(&self, attempt: &Attempt) -> Option<Answer<&[u8]>> {
        match attempt.fate {
            Fate::Forwarded(Answer::Echo) => Some(Answer::Echo),
            Fate::Forwarded(Answer::Pdu((from, until))) => {
                self.answers.get(from as usize..until as usize).map(Answer::Pdu)
            }
            _ => None,
        }
    }

    /// The index of the oldest write that isn't settled.
    pub fn oldest(&self) -> Option<u64> {
        self.attempts.iter().find(|it| !it.0.is_over()).map(|it| it.0.index)
    }

    /// A copy in which each attempt has another detail.
    pub fn with<U>(&self, mut detail: impl FnMut(&Attempt) -> U) -> Unsettled<U> {
        let attempts = self.attempts.iter().map(|(it, _)| (*it, detail(it))).collect();
        Unsettled { attempts, answers: self.answers.clone(), changes: self.changes }
    }

    /// Adds the newest write.
    pub fn push(&mut self, attempt: Attempt, detail: T) {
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
        if self.attempts.capacity()
            > 4 * self.attempts.len()
                + (8 * self.changes).clamp(*ROOM_KEPT.start(), *ROOM_KEPT.end())
        {
            self.attempts.shrink_to(2 * self.attempts.len());
        }
        self.changes = 0;
        if self.answers.is_empty() {
            return;
        }
        let old = std::mem::take(&mut self.answers);
        for place in 0..self.attempts.len() {
            if let Fate::Forwarded(Answer::Pdu((from, until))) = self.attempts[place].0.fate {
                let answer = old.get(from as usize..until as usize);
                self.forward(place, answer.map_or(Answer::Unknown, Answer::Pdu));
            }
        }
    }

    fn end(&mut self, index: u64, outcome: Outcome<&[u8]>) {
        let Some(place) = self.place_of(index) else { return };
        let Attempt { fate: fate @ (Fate::Pending | Fate::InDoubt), .. } =
            &mut self.attempts[place].0
        else {
            return;
        };
        *fate = match outcome {
            Outcome::InDoubt => Fate::InDoubt,
            Outcome::Dropped(DropReason::Replayed) => Fate::Replayed,
            Outcome::Dropped(_) => {
                self.changes += 1;
                Fate::Over { may_have_run: false }
            }
            Outcome::Forwarded { answer, .. } => return self.forward(place, answer),
        };
    }

    fn forward(&mut self, place: usize, answer: Answer<&[u8]>) {
        let from = self.answers.len();
        self.attempts[place].0.fate = Fate::Forwarded(match answer {
            Answer::Echo => Answer::Echo,
            Answer::Pdu(pdu) if from + pdu.len() <= ANSWER_BYTES_MAX => {
                self.answers.extend_from_slice(pdu);
                Answer::Pdu((from as u32, self.answers.len() as u32))
            }
            _ => Answer::Unknown,
        });
    }

    fn settle(&mut self, index: u64, receipt: Receipt) {
        let Some(place) = self.place_of(index) else { return };
        let (earlier, [(attempt, _), ..]) = self.attempts.split_at_mut(place) else { return };
        attempt.fate = match (attempt.fate, receipt) {
            (Fate::Over { .. }, _) => return,
            (Fate::Replayed, _) => {
                // A close may only mean that a cut has delivered the repeat along with its FIN.
                let frame = |it: &Attempt| (it.command, it.controller, it.transaction);
                let mut originals = earlier.iter_mut().map(|it| &mut it.0).filter(|it| {
                    matches!(it.fate, Fate::Forwarded(_)) && frame(it) == frame(attempt)
                });
                if let Some(it) = originals.next_back().filter(|_| receipt == Receipt::Delivered) {
                    it.fate = Fate::Over { may_have_run: true };
                }
                Fate::Over { may_have_run: false }
            }
            (_, Receipt::TimedOut) => Fate::TimedOut,
            _ => Fate::Over { may_have_run: true },
        };
        self.changes += 1;
    }
}

impl<T> Default for Unsettled<T> {
    fn default() -> Self {
        Self { attempts: Vec::new(), answers: Vec::new(), changes: 0 }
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
            fate: Fate::Pending,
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
