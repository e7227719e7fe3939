//! Recognises a station's resend of a write whose answer was lost with a node.
//!
//! On a healthy cell every frame is a new command, and nothing is kept here. A node tells its peers
//! how far it has handed replies to its stations. When it's lost, its writes beyond that mark are
//! *unreported*, and only these can be resent.
//!
//! Several frames can be resends of one write at once, on different nodes. The leader gives the
//! answer to the first that it logs, and drops the others. If that frame's connection has closed by
//! the commit, its node tells the peers, and the answer is there for the next resend.

mod beyond_mark;
mod screening;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use qgate_chain::{Origin, Outcome, Record, Write, WriteRef, WriteVersion};
use qgate_consensus::wire::PacketError;
use qgate_consensus::{Instant, Log, PeerIndex, RESEND_WINDOW, micros};
use qgate_modbus::function::{WRITE_COIL, WRITE_COILS, WRITE_REGISTER, WRITE_REGISTERS};

use self::beyond_mark::{BeyondMark, first_beyond, is_beyond};
pub(super) use self::screening::Screening;
use self::screening::Waiting;
use crate::request::LoggedResend;
use crate::wire::UnreportedWrite;

/// More than a cell has in flight. Past it, the oldest are forgotten.
const UNREPORTED_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Resends {
    /// Each peer's mark, which is its first write whose reply may not have been handed over.
    marks: [BeyondMark; 2],
    /// Whether each mark's process has been lost since. Its restart is then no second loss.
    is_lost: [bool; 2],
    /// The marks of the lost nodes, each with when its writes can no longer be resent.
    losses: Vec<(Origin, Instant)>,
    unreported: BTreeMap<WriteRef, Unreported>,
    /// How many resends each of this node's connections has carried, while there are unreported writes.
    resent_on: BTreeMap<u64, u32>,
    /// How much of the log has been searched for unreported writes and their outcomes.
    searched: u64,
    /// Frames that may be resends, and the requests behind them on their connections.
    waiting: Vec<Waiting>,
}

struct Unreported {
    body: Box<[u8]>,
    state: State,
    until: Instant,
    /// The index of its newest `Resend` record, or 0.
    last_resend: u64,
    /// The same, of those whose answers found their connections closed.
    unheard: u64,
}

#[derive(PartialEq)]
enum State {
    /// It has no outcome, or is in doubt.
    Open,
    Answered(Box<[u8]>),
    /// A resend had the answer at that time. A frame that arrived sooner is a resend too.
    Resent(Box<[u8]>, Instant),
    /// There is no answer to give.
    Closed,
}

impl Resends {
    pub(super) fn handle_reported(&mut self, peer: PeerIndex, mark: Origin) {
        self.marks[peer].set_mark(mark);
        self.is_lost[peer] = false;
    }

    /// Finds the unreported writes of a peer's process that has been lost.
    pub(super) fn handle_lost(&mut self, now: Instant, log: &Log, peer: PeerIndex, process: u64) {
        let Some(mark) = self.running_mark(peer).filter(|mark| mark.incarnation == process) else {
            return;
        };
        self.is_lost[peer] = true;
        self.losses.push((mark, now + RESEND_WINDOW));
        self.searched = self.searched.min(first_beyond(log, mark, 0));
        self.follow_log(now, log);
    }

    /// Takes a peer's word of an unreported write, which this node's log may lack.
    pub(super) fn handle_unreported(
        &mut self,
        now: Instant,
        told: UnreportedWrite<'_>,
    ) -> Result<(), PacketError> {
        let Record::Write(_) = Record::decode(told.body)? else {
            return Err(PacketError::Misbehaved("only a write can be unreported"));
        };
        let remaining = Duration::from_micros(told.remaining_us.into()).min(RESEND_WINDOW);
        let known = self.remember(told.write, told.body, now + remaining);
        if let (State::Open, Some(answer)) = (&known.state, told.answer) {
            known.state = State::Answered(answer.into());
        }
        known.mark_unheard(told.unheard);
        self.searched = self.searched.min(told.write.index);
        Ok(())
    }

    /// Takes back the answer of a resend whose connection had closed.
    pub(super) fn handle_unheard(&mut self, LoggedResend { index, of, .. }: LoggedResend) {
        self.unreported.range_mut(at_index(of)).for_each(|(_, it)| it.mark_unheard(index));
    }

    /// Whether the log's resends of the write at `index` all went unheard.
    pub(super) fn is_still_owed(&mut self, now: Instant, log: &Log, index: u64) -> bool {
        self.follow_log(now, log);
        self.unreported.range(at_index(index)).any(|(_, it)| it.is_still_owed())
    }

    /// The writes that may yet be resent, for a peer.
    pub(super) fn unreported(&self, now: Instant) -> impl Iterator<Item = UnreportedWrite<'_>> {
        self.unreported.iter().filter_map(
            move |(write, Unreported { body, state, until, unheard, .. })| {
                let answer = match state {
                    State::Open => None,
                    State::Answered(answer) => Some(&**answer),
                    State::Resent(..) | State::Closed => return None,
                };
                let remaining_us = micros(until.since(now));
                Some(UnreportedWrite {
                    write: *write,
                    body,
                    answer,
                    unheard: *unheard,
                    remaining_us,
                })
            },
        )
    }

    /// Looks through the log's new records, while there is anything to look for.
    pub(super) fn follow_log(&mut self, now: Instant, log: &Log) {
        let from = std::mem::replace(&mut self.searched, log.len()).max(log.base());
        if self.losses.is_empty() && self.unreported.is_empty() {
            return;
        }
        for (index, entry) in (from..).zip(log.since(from)) {
            match entry.record() {
                Record::Write(write) => {
                    if let Some(until) = self.resendable_until(&write) {
                        self.remember(WriteRef { index, tag: entry.hash.tag() }, entry.body, until);
                    }
                }
                Record::Outcomes(list) => list.for_each(|(of, it)| self.settle(log, of, it)),
                Record::Resend { of, .. } => {
                    for (_, it) in self.unreported.range_mut(at_index(of)) {
                        if index > it.unheard {
                            it.last_resend = it.last_resend.max(index);
                            it.mark_resent(now);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    pub(super) fn handle_truncated(&mut self, len: u64) {
        self.searched = self.searched.min(len);
        self.marks.iter_mut().for_each(|it| it.handle_truncated(len));
        self.unreported.retain(|write, it| write.index < len || it.state != State::Open);
    }

    /// Forgets what can no longer be resent. A lost process that `is_running` again replies to
    /// its later writes itself.
    pub(super) fn sweep(&mut self, now: Instant, is_running: impl Fn(u64) -> bool) {
        self.losses.retain(|&(mark, until)| now < until && !is_running(mark.incarnation));
        for (is_lost, beyond) in self.is_lost.iter_mut().zip(&self.marks) {
            *is_lost &= !beyond.mark().is_some_and(|mark| is_running(mark.incarnation));
        }
        // Those further on in the log were mostly found later.
        while let Some(first) = self.unreported.first_entry().filter(|it| it.get().until <= now) {
            first.remove();
        }
        if self.unreported.is_empty() {
            self.resent_on.clear();
        }
    }

    pub(super) fn shrink(&mut self) {
        self.marks.iter_mut().for_each(BeyondMark::shrink);
    }

    fn running_mark(&self, peer: PeerIndex) -> Option<Origin> {
        self.marks[peer].mark().filter(|_| !self.is_lost[peer])
    }

    fn resendable_until(&self, write: &Write<'_>) -> Option<Instant> {
        self.losses.iter().find(|&&(mark, _)| is_resendable(write, mark)).map(|&(_, until)| until)
    }

    fn remember(&mut self, write: WriteRef, body: &[u8], until: Instant) -> &mut Unreported {
        if self.unreported.len() == UNREPORTED_MAX && !self.unreported.contains_key(&write) {
            self.unreported.pop_first();
        }
        let anew = || Unreported {
            body: body.into(),
            state: State::Open,
            until,
            last_resend: 0,
            unheard: 0,
        };
        self.unreported.entry(write).or_insert_with(anew)
    }

    /// Takes the outcome of the log's write at `index`.
    fn settle(&mut self, log: &Log, index: u64, outcome: Outcome<&[u8]>) {
        for (&write, known) in self.unreported.range_mut(at_index(index)) {
            // A peer's word can be about a record that another has since replaced.
            let chain = log.committed();
            let is_in_chain =
                log.contains(write) || chain.is_open(write) || chain.is_in_doubt(write);
            let answer = match outcome {
                _ if matches!(known.state, State::Resent(..) | State::Closed) => continue,
                _ if !is_in_chain && index < log.base() && known.state != State::Open => continue,
                _ if !is_in_chain => None,
                // It may yet be amended.
                Outcome::InDoubt => continue,
                Outcome::Forwarded { answer, .. } => answer.pdu(known.record().pdu),
                Outcome::Dropped(_) => None,
            };
            known.state = answer.map_or(State::Closed, |answer| State::Answered(answer.into()));
        }
    }
}

impl Unreported {
    fn mark_resent(&mut self, now: Instant) {
        self.state = match std::mem::replace(&mut self.state, State::Closed) {
            State::Answered(answer) => State::Resent(answer, now),
            State::Open => State::Closed,
            over => over,
        };
    }

    fn mark_unheard(&mut self, index: u64) {
        if index <= self.unheard {
            return;
        }
        self.unheard = index;
        if let State::Resent(answer, _) = &mut self.state
            && self.last_resend <= index
        {
            self.state = State::Answered(std::mem::take(answer));
        }
    }

    fn is_still_owed(&self) -> bool {
        self.unheard > 0 && self.last_resend <= self.unheard
    }

    fn record(&self) -> Write<'_> {
        let Ok(Record::Write(write)) = Record::decode(&self.body) else {
            unreachable!("only writes are remembered")
        };
        write
    }
}

fn at_index(index: u64) -> RangeInclusive<WriteRef> {
    WriteRef { index, tag: 0 }..=WriteRef { index, tag: u64::MAX }
}

/// Whether a write lies beyond its node's `mark`, and a repeat of it can be told from a new command.
fn is_resendable(write: &Write<'_>, mark: Origin) -> bool {
    // A client that starts its ids afresh repeats the first id in new commands.
    matches!(write.version, WriteVersion::V2 { resendable: true, .. })
        && is_idempotent(write.pdu)
        && is_beyond(write.origin, mark)
}

/// Whether carrying the write out twice in a row leaves the same values as once.
fn is_idempotent(pdu: &[u8]) -> bool {
    matches!(pdu[0], WRITE_COIL | WRITE_REGISTER | WRITE_COILS | WRITE_REGISTERS)
}

#[cfg(test)]
mod tests {
    use qgate_chain::{Answer, Hash, Summary, WallTime};

    use super::*;

    /// A resendable write of process 1.
    pub(super) fn write(sequence: u64, transaction: u16) -> Record<'static> {
        Record::Write(Write {
            origin: Origin { incarnation: 1, sequence },
            time: WallTime(0),
            version: WriteVersion::V2 { resendable: true, early_ms: 0, denied: false },
            station_name: "",
            station: ([10, 0, 0, 1], 1).into(),
            controller: "oven",
            unit: 1,
            transaction,
            pdu: &[WRITE_REGISTER, 0, 0, 0, 1],
        })
    }

    #[test]
    fn a_replaced_write_does_not_get_the_answer_of_a_sealed_one_at_its_index() {
        let write = write(1, 2);
        let (body, mut sealed) = (&write.to_body(), Summary::default());
        sealed.apply(&write, Hash::ZERO.link(body));
        let (log, tag) = (Log::new(sealed.clone(), Instant(0)), sealed.head().tag());
        for (tag, is_answered) in [(tag, true), (!tag, false)] {
            let (mut resends, write) = (Resends::default(), WriteRef { index: 0, tag });
            let told =
                UnreportedWrite { write, body, answer: None, unheard: 0, remaining_us: 1_000 };
            resends.handle_unreported(Instant(0), told).unwrap();
            resends.settle(&log, 0, Outcome::Forwarded { waited_us: 0, answer: Answer::Echo });
            assert_eq!(resends.unreported(Instant(0)).any(|it| it.answer.is_some()), is_answered);
        }
    }
}
