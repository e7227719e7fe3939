//! Recognises a station's resend of a write whose answer was lost with a node.
//!
//! On a healthy cell every frame is a new command, and nothing is kept here. A node tells its peers
//! how far it has handed replies to its stations. When it's lost, its later writes are
//! *unreported*, and only these can be resent.
//!
//! Several frames can be resends of one write at once, on different nodes. The leader gives the
//! answer to the first that it logs, and drops the others. If that frame's connection has closed by
//! the commit, its node tells the peers, and the answer is there for the next resend.

mod peer_writes;
mod screening;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use qgate_chain::{Origin, Outcome, Record, Write, WriteRef, WriteVersion};
use qgate_consensus::wire::PacketError;
use qgate_consensus::{Instant, Log, PeerIndex, RESEND_WINDOW, micros, third};
use qgate_prefetch::{prefetch, prefetch_all};

use self::peer_writes::{PeerWrites, index_before, is_from};
pub(super) use self::screening::Screening;
use self::screening::{NextResend, Waiting};
use crate::request::LoggedResend;
use crate::wire::UnreportedWrite;

/// More than a cell forwards while one write awaits its answer. Past it, the oldest are forgotten.
const UNREPORTED_MAX: usize = 4096;

#[derive(Default)]
pub(in crate::gate) struct Resends {
    peers: [PeerWrites; 2],
    losses: Vec<Loss>,
    unreported: BTreeMap<WriteRef, Unreported>,
    /// This node's connections on which a later frame than the first may be a resend, and until when.
    resending: BTreeMap<u64, (NextResend, Instant)>,
    /// How much of the log has been searched for unreported writes and their outcomes.
    searched: u64,
    /// The lowest index whose answer that search has found since the peers were told.
    first_answered: Option<u64>,
    /// For each peer, whether `unreported` has gained anything since it was last told all of it.
    has_news: [bool; 2],
    /// By connection, a frame that may be a resend, and the requests behind it.
    waiting: BTreeMap<u64, VecDeque<Waiting>>,
}

/// A peer's process that has been lost.
struct Loss {
    /// Its first unreported write.
    first: Origin,
    /// The other peer's process at that time.
    witness: Option<u64>,
    /// When its writes can no longer be resent.
    until: Instant,
}

struct Unreported {
    body: Box<[u8]>,
    /// Saves a search from decoding each body.
    transaction: u16,
    /// The controller's, once the log has it.
    answer: Option<Box<[u8]>>,
    until: Instant,
    /// The index of its newest `Resend` record, or 0.
    last_resend: u64,
    /// When this node came upon that record.
    resent_at: Instant,
    /// The index of its newest `Resend` record whose answer found the connection closed, or 0.
    unheard: u64,
}

impl Resends {
    pub(super) fn prefetch(&self) {
        prefetch_all!(self.waiting, self.resending);
    }

    pub(super) fn prefetch_reports(&self) {
        prefetch(&self.peers);
    }

    pub(super) fn handle_reported(&mut self, peer: PeerIndex, first_unreported: Origin) {
        // A peer that was running all along has seen any true loss, and tells of its writes. A node
        // that comes back from a cut would otherwise take all that it has missed for unreported.
        let process = first_unreported.incarnation;
        if self.peers[peer].is_lost && self.losses.iter().any(|it| it.first.incarnation == process)
        {
            self.losses.retain(|it| it.first.incarnation != process && it.witness != Some(process));
        }
        self.peers[peer].handle_reported(first_unreported);
    }

    /// Finds the unreported writes of a peer's process that has been lost.
    pub(in crate::gate) fn handle_lost(
        &mut self,
        now: Instant,
        log: &Log,
        peer: PeerIndex,
        process: u64,
    ) {
        let witness = self.peers[third(peer)].first_unreported.map(|it| it.incarnation);
        let peer = &mut self.peers[peer];
        if let Some(first) = peer.first_unreported.filter(|it| it.incarnation == process)
            && !std::mem::replace(&mut peer.is_lost, true)
        {
            self.losses.push(Loss { first, witness, until: now + RESEND_WINDOW });
            self.searched = self.searched.min(index_before(log, first, 0));
            self.follow_log(now, log);
        }
    }

    /// Takes a peer's word of an unreported write, which this node's log may lack.
    pub(in crate::gate) fn handle_unreported(
        &mut self,
        now: Instant,
        told: UnreportedWrite<'_>,
    ) -> Result<(), PacketError> {
        let Record::Write(Write { transaction, .. }) = Record::decode(told.body)? else {
            return Err(PacketError::Misbehaved("only a write can be unreported"));
        };
        let remaining = Duration::from_micros(told.remaining_us.into()).min(RESEND_WINDOW);
        if !self.unreported.contains_key(&told.write) {
            self.searched = self.searched.min(told.write.index);
        }
        let known = self.remember(told.write, told.body, transaction, now + remaining);
        let is_news =
            known.answer.is_none() && told.answer.is_some() || known.unheard < told.unheard;
        known.answer = known.answer.take().or(told.answer.map(Into::into));
        known.unheard = known.unheard.max(told.unheard);
        self.has_news = self.has_news.map(|had| had || is_news);
        Ok(())
    }

    /// Takes back the answer of a resend whose connection had closed.
    pub(super) fn handle_unheard(&mut self, LoggedResend { index, of, .. }: LoggedResend) {
        for (_, it) in self.unreported.range_mut(at_index(of)) {
            it.unheard = it.unheard.max(index);
        }
    }

    /// Whether the log's resends of the write at `index` all went unheard.
    pub(in crate::gate) fn is_still_owed(&mut self, now: Instant, log: &Log, index: u64) -> bool {
        self.follow_log(now, log);
        self.unreported.range(at_index(index)).any(|(_, it)| it.went_unheard())
    }

    /// The writes from `index` on that may yet be resent, for a peer.
    pub(super) fn unreported_from<'a>(
        &'a self,
        now: Instant,
        log: &'a Log,
        index: u64,
    ) -> impl Iterator<Item = UnreportedWrite<'a>> {
        let rest = self.unreported.range(WriteRef { index, tag: 0 }..);
        let may_be_resent = |&(&write, it): &(_, &Unreported)| {
            it.is_owed(log, write, Instant::NEVER) || log.applied().is_in_doubt(write)
        };
        rest.filter(may_be_resent).map(move |(&write, it)| UnreportedWrite {
            write,
            body: &it.body,
            answer: it.answer.as_deref(),
            unheard: it.unheard,
            remaining_us: micros(it.until.since(now)),
        })
    }

    /// Looks through the log's new records, while there is anything to look for.
    pub(in crate::gate) fn follow_log(&mut self, now: Instant, log: &Log) {
        let from = std::mem::replace(&mut self.searched, log.len()).max(log.base());
        if self.losses.is_empty() && self.unreported.is_empty() {
            return;
        }
        for (index, entry) in (from..).zip(log.since(from)) {
            match entry.record() {
                Record::Write(write) => {
                    if let Some(until) = self.resendable_until(&write) {
                        let at = WriteRef { index, tag: entry.hash.tag() };
                        self.remember(at, entry.body, write.transaction, until);
                    }
                }
                Record::Outcomes(list) => list.for_each(|(of, it)| self.settle(log, of, it)),
                Record::Resend { of, .. } => {
                    for (_, it) in self.unreported.range_mut(at_index(of)) {
                        if index > it.last_resend {
                            (it.last_resend, it.resent_at) = (index, now);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    pub(in crate::gate) fn take_first_answered(&mut self) -> Option<u64> {
        self.first_answered.take()
    }

    pub(in crate::gate) fn take_news(&mut self, peer: PeerIndex) -> bool {
        std::mem::take(&mut self.has_news[peer])
    }

    pub(in crate::gate) fn handle_truncated(&mut self, len: u64) {
        self.has_news = [true; 2];
        self.searched = self.searched.min(len);
        self.peers.iter_mut().for_each(|it| it.handle_truncated(len));
        self.unreported.retain(|write, it| write.index < len || it.answer.is_some());
        for it in self.unreported.values_mut().filter(|it| it.last_resend >= len) {
            it.last_resend = 0;
        }
    }

    /// Forgets what can no longer be resent. A lost process that `is_running` again replies to
    /// its later writes itself.
    pub(super) fn sweep(&mut self, now: Instant, is_running: impl Fn(u64) -> bool) {
        self.losses.retain(|it| now < it.until && !is_running(it.first.incarnation));
        for peer in &mut self.peers {
            peer.is_lost &= !peer.first_unreported.is_some_and(|it| is_running(it.incarnation));
        }
        // Those further on in the log were mostly found later.
        while let Some(first) = self.unreported.first_entry().filter(|it| it.get().until <= now) {
            first.remove();
        }
        while let Some(first) = self.resending.first_entry().filter(|it| it.get().1 <= now) {
            first.remove();
        }
    }

    pub(super) fn shrink(&mut self) {
        self.peers.iter_mut().for_each(PeerWrites::shrink);
    }

    fn resendable_until(&self, write: &Write<'_>) -> Option<Instant> {
        self.losses.iter().find(|it| is_resendable(write, it.first)).map(|it| it.until)
    }

    fn remember(
        &mut self,
        write: WriteRef,
        body: &[u8],
        transaction: u16,
        until: Instant,
    ) -> &mut Unreported {
        if !self.unreported.contains_key(&write) {
            self.has_news = [true; 2];
            if self.unreported.len() == UNREPORTED_MAX {
                self.unreported.pop_first();
            }
        }
        let anew = || Unreported {
            body: body.into(),
            transaction,
            answer: None,
            until,
            last_resend: 0,
            resent_at: Instant::default(),
            unheard: 0,
        };
        self.unreported.entry(write).or_insert_with(anew)
    }

    /// Takes the outcome of the log's write at `index`.
    fn settle(&mut self, log: &Log, index: u64, outcome: Outcome<&[u8]>) {
        // A peer's word can be about a record that another has since replaced.
        let chain = log.applied();
        let is_in_log =
            |write| log.contains(write) || chain.is_open(write) || chain.is_in_doubt(write);
        let mut listed = self.unreported.range_mut(at_index(index));
        let Some((&write, known)) = listed.find(|it| is_in_log(*it.0)) else { return };
        match outcome {
            Outcome::Dropped(_) => _ = self.unreported.remove(&write),
            Outcome::Forwarded { answer, .. } if known.answer.is_none() => {
                known.answer = answer.pdu(known.record().pdu).map(Into::into);
                if known.answer.is_some() {
                    self.first_answered =
                        Some(self.first_answered.map_or(index, |it| it.min(index)));
                }
            }
            _ => {}
        }
    }
}

impl Unreported {
    /// Whether a frame that arrived at that time may have this write's answer, if there is one.
    fn is_owed(&self, log: &Log, write: WriteRef, arrival: Instant) -> bool {
        let chain = log.applied();
        let may_have_answer = self.answer.is_some() || log.lacks(write, &Outcome::<&[u8]>::InDoubt);
        // Nobody has been given the answer until the resend's record is committed.
        let was_given = chain.is_resent(write.index) && self.last_resend < chain.len();
        may_have_answer && (!was_given || self.went_unheard() || arrival <= self.resent_at)
    }

    fn went_unheard(&self) -> bool {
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

/// Whether a write is `first` or a later one of that process, and a repeat of it can be told from a new command.
fn is_resendable(write: &Write<'_>, first: Origin) -> bool {
    // A client that starts its ids afresh repeats the first id in new commands.
    matches!(write.version, WriteVersion::V2 { resendable: true, .. })
        && is_from(write.origin, first)
}

#[cfg(test)]
mod tests {
    use qgate_chain::{Answer, Hash, Summary, WallTime};
    use qgate_modbus::function::WRITE_REGISTER;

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
    fn a_node_that_was_cut_off_takes_nothing_that_it_missed_for_unreported() {
        let (mut resends, now) = (Resends::default(), Instant(0));
        let first = |incarnation| Origin { incarnation, sequence: 0 };
        let peers = [(0, 1), (1, 2)];
        peers.into_iter().for_each(|(peer, process)| resends.handle_reported(peer, first(process)));
        for (peer, process) in peers {
            resends.handle_lost(now, &Log::of([]), peer, process);
        }
        resends.handle_reported(1, first(2));
        resends.follow_log(now, &Log::of([write(0, 1), write(1, 2)]));
        assert!(resends.unreported.is_empty());
    }

    #[test]
    fn a_peer_that_started_after_a_loss_does_not_take_it_back_by_returning_from_a_cut() {
        let (mut resends, now) = (Resends::default(), Instant(0));
        let first = |incarnation| Origin { incarnation, sequence: 0 };
        resends.handle_reported(1, first(2));
        for (peer, process) in [(0, 1), (1, 3)] {
            resends.handle_reported(peer, first(process));
            resends.handle_lost(now, &Log::of([]), peer, process);
        }
        resends.handle_reported(1, first(3));
        resends.follow_log(now, &Log::of([write(0, 1)]));
        assert_eq!(resends.unreported.len(), 1);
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
            assert_eq!(resends.unreported[&write].answer.is_some(), is_answered);
            assert_eq!(resends.take_first_answered(), is_answered.then_some(0));
        }
    }
}
