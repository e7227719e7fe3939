//! Recognises a station's resend of a write whose answer was lost with a node.
//!
//! On a healthy cell every frame is a new command, and nothing is kept here. A node tells its peers
//! which writes it has replied to. When it's lost, the rest are *unreported*, and can be resent.
//! So can a write that a lost leader has left unanswered.
//!
//! A frame that repeats one is never carried out. It gets the first answer if there is
//! proof that no other command has had that, which [`Handing`] tracks, and silence otherwise.
//!
//! The node of arrival [screens](screening) a frame against its own copy of the log, and the leader
//! [checks](twins) what that copy lacked. It also drops the [repeats](suspects) that screening can't judge.
//!
//! Several frames can be resends of one write at once, on different nodes. The leader gives the
//! answer to the first that it logs, and drops the others. If that frame's connection has closed by
//! the commit, its node withholds the answer and tells the peers, who keep it for the next resend.

mod key;
mod peer_writes;
mod screening;
mod suspects;
mod twins;
mod unreported;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use qgate_chain::{Origin, Outcome, Record, WallTime, Write, WriteRef};
use qgate_consensus::wire::PacketError;
use qgate_consensus::{Instant, Log, Now, PeerIndex, RESEND_WINDOW, micros, third};
use qgate_prefetch::{prefetch, prefetch_all};

use self::key::{Key, digest};
use self::peer_writes::{PeerWrites, Reports, index_before, is_resendable};
pub(super) use self::screening::{Knowledge, Screening};
use self::screening::{Tries, Waiting};
use self::twins::Openers;
use self::unreported::{Resent, Unreported, UnreportedWrites};
use crate::wire::{Handing, UnreportedWrite};

#[derive(Default)]
pub(in crate::gate) struct Resends {
    /// When this process took up the cell.
    began_at: Instant,
    peers: [PeerWrites; 2],
    losses: Vec<Loss>,
    /// The loss of this node's last process, and who can have seen it, until a peer has been heard.
    recalled: Option<Box<(Loss, [Option<u64>; 2])>>,
    unreported: UnreportedWrites,
    /// This node's connections on which a later frame than the first may be a resend.
    resending: BTreeMap<u64, Tries>,
    /// The indexes of this node's own resends whose answers may yet find their connections closed.
    offered: Vec<u64>,
    openers: Openers,
    /// How much of the log has been searched for unreported writes and their outcomes.
    searched: u64,
    /// How long the log was then. `searched` goes back for each write that is listed late.
    followed: u64,
    /// Whether there is such a write.
    has_unsearched: bool,
    /// The lowest index of which more has become known since the peers were told.
    first_changed: Option<u64>,
    /// For each peer, whether `unreported` has gained anything since it was last told all of it.
    has_news: [bool; 2],
    /// Whether [`Self::vouch`] has yet to look at some of the unreported writes.
    may_vouch: bool,
    /// By connection, a frame that may be a resend, and the requests behind it.
    waiting: BTreeMap<u64, VecDeque<Waiting>>,
}

/// A peer's process that has been lost.
struct Loss {
    reports: Reports,
    /// The other peer's process at that time.
    witness: Option<u64>,
    /// Its writes that turn up in the log before this were under way at the loss.
    under_way_until: Instant,
    /// When its writes can no longer be resent.
    until: Instant,
    /// If only the disk tells of it, the time of its oldest write that can still be resent.
    recalled_from: Option<WallTime>,
}

impl Resends {
    pub(super) fn new(began_at: Instant) -> Self {
        Self { began_at, ..Self::default() }
    }

    pub(super) fn prefetch(&self) {
        prefetch_all!(self.waiting, self.resending, self.offered, self.openers);
    }

    pub(super) fn prefetch_reports(&self) {
        prefetch(&self.peers);
        prefetch(&self.unreported);
    }

    /// Takes the first write that an earlier process hadn't reported, and the peers that it was telling.
    pub(super) fn recall(&mut self, now: Now, (first, witnesses): (Origin, [Option<u64>; 2])) {
        let (reports, until) = (Reports::before(first), now.instant + RESEND_WINDOW);
        let recalled_from = Some(WallTime(now.wall.0.saturating_sub(micros(RESEND_WINDOW).into())));
        let loss = Loss { reports, witness: None, under_way_until: until, until, recalled_from };
        self.recalled = Some(Box::new((loss, witnesses)));
    }

    /// The process of each peer that seems well, unless what was recalled may yet be needed.
    pub(super) fn witnesses(&self) -> Option<[Option<u64>; 2]> {
        let of = |peer: &PeerWrites| peer.current().map(|it| it.process);
        self.recalled.is_none().then(|| self.peers.each_ref().map(of))
    }

    /// Takes a peer's word that it has replied to its writes with these sequences.
    pub(super) fn handle_reported(&mut self, peer: PeerIndex, process: u64, replied: Range<u64>) {
        // A peer that has run since before this node's restart knows better than the disk.
        if let Some(recalled) = self.recalled.take().filter(|it| !it.1.contains(&Some(process))) {
            self.losses.push(recalled.0);
            self.searched = 0;
        }
        // A peer that was running all along has seen any true loss, and tells of its writes. A node
        // that comes back from a cut would otherwise take all that it has missed for unreported.
        if self.peers[peer].is_lost && self.losses.iter().any(|it| it.reports.process == process) {
            self.losses.retain(|it| it.reports.process != process && it.witness != Some(process));
        }
        let news = self.peers[peer].handle_reported(process, replied);
        for write in self.unreported.of(process, news) {
            match self.unreported.get(write).is_some_and(|it| it.was_under_way) {
                true => self.learn(write, Handing::Reported),
                false => self.unreported.remove(write),
            }
        }
    }

    /// Notes that a node is about to hand a write's answer to its station.
    pub(in crate::gate) fn handle_answering(&mut self, write: Origin) {
        let of_peers = self.peers.iter_mut().filter_map(|it| it.reports.as_mut());
        let all = of_peers.chain(self.losses.iter_mut().map(|it| &mut it.reports));
        all.for_each(|reports| reports.handle_answering(write));
        self.learn_of(write, Handing::Possible);
    }

    /// Takes a node's word that a repeat of one of its writes is owed the answer, or may be.
    pub(in crate::gate) fn handle_owed(&mut self, write: Origin, handing: Handing) {
        self.learn_of(write, handing);
        // A resend that has timed out may still be committed, when its node is no longer there to say so.
        if let Some((index, of)) = self.unreported.resent_by(write) {
            self.handle_unheard(index, of);
        }
    }

    /// Finds the unreported writes of a peer's process that has been lost.
    pub(in crate::gate) fn handle_lost(
        &mut self,
        (now, deadline): (Instant, Duration),
        log: &Log,
        peer: PeerIndex,
        process: u64,
    ) {
        let witness = self.peers[third(peer)].process();
        let peer = &mut self.peers[peer];
        if let Some(reports) = peer.current().filter(|it| it.process == process).cloned() {
            peer.is_lost = true;
            self.searched = self.searched.min(index_before(log, reports.first_unreported(), 0));
            let (under_way_until, until) = (now + deadline, now + RESEND_WINDOW);
            self.losses.push(Loss {
                reports,
                witness,
                under_way_until,
                until,
                recalled_from: None,
            });
            self.follow_log(now, log);
        }
    }

    /// Lists this node's own write at `index`, as if the node had been lost.
    pub(super) fn list_own(&mut self, now: Instant, log: &Log, index: u64, handing: Handing) {
        if let (Some((at, write)), Some(entry)) = (log.write_at(index), log.get(index)) {
            self.remember(at, Unreported::new(entry.body, &write, true, now + RESEND_WINDOW));
            self.learn(at, handing);
            self.note_changed(index);
            self.searched = self.searched.min(index);
        }
    }

    /// Has a leader whose term began at index `from` vouch for the answers that it never cleared.
    /// It has seen the `ended` processes end.
    pub(in crate::gate) fn vouch(&mut self, from: u64, ended: [Option<u64>; 2]) {
        if std::mem::take(&mut self.may_vouch) {
            let is_lost = |write| self.losses.iter().any(|it| it.reports.is_unreported(write));
            let own = self.unreported.from(from).filter(|(_, it)| is_lost(it.origin));
            for (write, origin) in Vec::from_iter(own.map(|(write, it)| (write, it.origin))) {
                let has_ended = ended.contains(&Some(origin.incarnation));
                self.learn(write, if has_ended { Handing::Ended } else { Handing::Uncleared });
            }
        }
    }

    /// Takes a peer's word of an unreported write, which this node's log may lack. `own` says what
    /// this process knows of the write's answer, if the write is its own.
    pub(in crate::gate) fn handle_unreported(
        &mut self,
        now: Instant,
        told: UnreportedWrite<'_>,
        own: impl FnOnce(Origin) -> Option<Handing>,
    ) -> Result<(), PacketError> {
        let Record::Write(write) = Record::decode(told.body)? else {
            return Err(PacketError::Misbehaved("only a write can be unreported"));
        };
        let (origin, own) = (write.origin, own(write.origin));
        let is_known_better = own.is_some()
            || self.peers.iter().filter_map(PeerWrites::current).any(|it| it.is_unreported(origin))
            || self.has_replied(origin);
        if is_known_better && !told.was_under_way {
            return Ok(());
        }
        if self.unreported.get(told.write).is_none() {
            self.searched = self.searched.min(told.write.index);
        }
        let until = now + Duration::from_micros(told.remaining_us.into()).min(RESEND_WINDOW);
        self.remember(told.write, Unreported::new(told.body, &write, told.was_under_way, until));
        let Some(known) = self.unreported.get_mut(told.write) else { return Ok(()) };
        let is_news = known.answer.is_none() && told.answer.is_some()
            || known.unheard < told.unheard
            || known.unreported_resend < told.unreported_resend
            || known.handing < told.handing;
        known.answer = known.answer.take().or(told.answer.map(Into::into));
        known.unheard = known.unheard.max(told.unheard);
        known.unreported_resend = known.unreported_resend.max(told.unreported_resend);
        known.handing = known.handing.max(told.handing);
        known.is_told = known.is_told.map(|was| was && !is_news);
        self.has_news = self.has_news.map(|had| had || is_news);
        self.learn(told.write, own.unwrap_or_default());
        Ok(())
    }

    /// Notes that the answer for this node's resend at `index` is on its way to a socket.
    pub(in crate::gate) fn handle_offered(&mut self, index: u64) {
        self.offered.push(index);
    }

    /// Notes that each of those has left, or has been taken back.
    pub(super) fn handle_replies_sent(&mut self) {
        self.offered.clear();
    }

    /// Takes back the answer of the write at index `of` from the resend at `index`.
    pub(super) fn handle_unheard(&mut self, index: u64, of: u64) {
        self.unreported.at(of).for_each(|(_, it)| it.unheard = it.unheard.max(index));
        self.note_changed(of);
    }

    /// Whether a peer has reported its reply to one of its requests.
    pub(in crate::gate) fn has_replied(&self, request: Origin) -> bool {
        self.reports().any(|it| it.has_replied(request))
    }

    /// Whether a leader may log a resend of the write at `index`, which `is_resent` in its log already.
    pub(in crate::gate) fn is_owed(
        &mut self,
        now: Instant,
        log: &Log,
        index: u64,
        (is_resent, is_own_term): (bool, bool),
    ) -> bool {
        self.follow_log(now, log);
        let mut listed = self.unreported.at(index);
        listed.any(|(_, it)| {
            it.handing.is_owed()
                && (is_own_term || it.handing != Handing::Uncleared)
                && it.is_unspent(is_resent)
        })
    }

    /// The writes from `index` on that may yet be resent, and that `peer` has not been told.
    pub(super) fn unreported_from<'a>(
        &'a self,
        now: Instant,
        log: &'a Log,
        peer: PeerIndex,
        index: u64,
    ) -> impl Iterator<Item = UnreportedWrite<'a>> {
        let rest = self.unreported.from(index).filter(move |(_, it)| !it.is_told[peer]);
        rest.filter_map(move |(write, it)| it.describe(now, log, write))
    }

    /// All the writes that may yet be resent, for the disk. That lags, so it gets no proof that a
    /// clearance could still undo.
    pub(super) fn unreported<'a>(
        &'a self,
        now: Instant,
        log: &'a Log,
    ) -> impl Iterator<Item = UnreportedWrite<'a>> {
        self.unreported.from(0).filter_map(move |(write, it)| {
            let is_early = it.handing == Handing::Ended && !it.has_ended_for_good(now);
            let handing = if is_early { Handing::Uncleared } else { it.handing };
            Some(UnreportedWrite { handing, ..it.describe(now, log, write)? })
        })
    }

    /// Whether a disk may say that the answer to the write at `index` never left.
    pub(super) fn is_vouched_for(&mut self, now: Instant, index: u64) -> bool {
        self.unreported.at(index).any(|(_, it)| it.has_ended_for_good(now))
    }

    /// Notes whether `peer` knows of the writes at these indexes.
    pub(super) fn set_told(&mut self, peer: PeerIndex, indexes: Range<u64>, is_told: bool) {
        self.unreported.set_told(peer, indexes, is_told);
    }

    /// Looks through the log's new records, while there is anything to look for.
    pub(in crate::gate) fn follow_log(&mut self, now: Instant, log: &Log) {
        let searched = std::mem::replace(&mut self.searched, log.len());
        let followed = std::mem::replace(&mut self.followed, log.len());
        if self.losses.is_empty() && self.unreported.is_empty() {
            return;
        }
        // A restart, or history copied from a peer, hides the resends in between.
        if std::mem::take(&mut self.has_unsearched) || followed < log.base() {
            self.unreported.search_from(log.base(), followed < log.base());
        }
        let from = searched.max(log.base());
        for (index, entry) in (from..).zip(log.since(from)) {
            let loss = Origin::of_write(entry.body)
                .map(|write| self.losses.iter().find(|it| it.reports.is_unreported(write)));
            let at = WriteRef { index, tag: entry.hash.tag() };
            self.unreported.get_mut(at).into_iter().for_each(|it| it.is_in_log = true);
            if let Some(None) = loss {
                continue;
            }
            match (entry.record(), loss.flatten()) {
                (Record::Write(write), Some(loss)) if Some(write.time) >= loss.recalled_from => {
                    let was_under_way = now <= loss.under_way_until;
                    let is_recalled = loss.recalled_from.is_some();
                    let new = Unreported::new(entry.body, &write, was_under_way, loss.until);
                    let new = Unreported { seen_from: Some(index), is_in_log: true, ..new };
                    self.remember(at, new);
                    if is_recalled {
                        self.note_changed(index);
                    }
                }
                (Record::Outcomes(list), _) => list.for_each(|(of, it)| self.settle(log, of, it)),
                (Record::Resend { origin, of, .. }, _) => {
                    let is_lost = self.losses.iter().any(|it| it.reports.is_unreported(origin));
                    let mut is_news = false;
                    for (_, it) in self.unreported.at(of) {
                        if is_lost && it.unreported_resend < index {
                            (it.unreported_resend, is_news) = (index, true);
                        }
                    }
                    self.unreported.note_resend(of, Resent { index, origin, seen_at: now });
                    if is_news {
                        self.note_changed(of);
                    }
                }
                _ => {}
            }
        }
    }

    pub(in crate::gate) fn take_first_changed(&mut self) -> Option<u64> {
        self.first_changed.take()
    }

    pub(in crate::gate) fn take_news(&mut self, peer: PeerIndex) -> bool {
        std::mem::take(&mut self.has_news[peer])
    }

    pub(in crate::gate) fn handle_truncated(&mut self, log: &Log, len: u64) {
        self.has_news = [true; 2];
        self.searched = self.searched.min(len);
        self.peers.iter_mut().for_each(|it| it.handle_truncated(len));
        self.unreported.handle_truncated(log, len);
        self.openers.handle_truncated();
    }

    /// Forgets what can no longer be resent. A lost process that `is_running` again replies to
    /// its later writes itself.
    pub(super) fn sweep(&mut self, now: Instant, is_running: impl Fn(u64) -> bool) {
        self.losses.retain(|it| now < it.until && !is_running(it.reports.process));
        for peer in &mut self.peers {
            peer.is_lost &= !peer.process().is_some_and(&is_running);
        }
        self.unreported.sweep(now);
        self.openers.sweep(now);
        while let Some(first) = self.resending.first_entry().filter(|it| it.get().until <= now) {
            first.remove();
        }
    }

    /// Forgets the writes that the chain shows to be void, and shortens a list that a flood has made long.
    pub(super) fn forget_settled(&mut self, now: Instant, log: &Log) {
        self.follow_log(now, log);
        self.unreported.forget_settled(log);
    }

    pub(super) fn shrink(&mut self) {
        self.peers.iter_mut().for_each(PeerWrites::shrink);
    }

    /// Those of running and of lost processes.
    fn reports(&self) -> impl Iterator<Item = &Reports> {
        let of_peers = self.peers.iter().filter_map(|it| it.reports.as_ref());
        of_peers.chain(self.losses.iter().map(|it| &it.reports))
    }

    /// Whether a write's station is known to have had its answer, so that a repeat which arrived at
    /// that time is a new command.
    fn is_over(&self, now: Instant, log: &Log, write: WriteRef, arrival: Instant) -> bool {
        // The resend's node may be lost too, and not yet be missed.
        let is_unreported = |it: Resent| {
            self.offered.contains(&it.index) || self.reports().any(|of| of.is_unreported(it.origin))
        };
        self.unreported.get(write).is_none_or(|it| {
            it.until <= now
                || it.is_void(log, write)
                || it.was_heard(log, write.index, arrival)
                    && !it.last_resend.is_some_and(is_unreported)
        })
    }

    /// The unreported writes of lost nodes whose answers a resend can have, and that have the same
    /// host, id and bytes as `frame`, oldest first.
    fn lost_twins<'a>(&'a self, frame: Key<'a>) -> impl Iterator<Item = WriteRef> {
        let alike =
            self.unreported.alike(frame.sender(), digest(frame.controller), digest(frame.pdu));
        let twins = alike.filter(|(_, it)| is_resendable(&it.record())).map(|(at, _)| at);
        Vec::from_iter(twins).into_iter().rev()
    }

    /// All such writes of peers that seem well, once they have been searched.
    fn open_twins<'a>(
        &'a self,
        log: &'a Log,
        frame: Key<'a>,
    ) -> impl Iterator<Item = (WriteRef, Write<'a>)> {
        let all = self.peers.iter().flat_map(move |it| it.with_digest(log, digest(frame)));
        all.filter(move |(_, it)| Key::of(it) == frame)
    }

    fn remember(&mut self, write: WriteRef, new: Unreported) {
        let handing = self.reports().map(|it| it.handing(new.origin)).max().unwrap_or_default();
        self.may_vouch = true;
        self.has_unsearched |= new.seen_from.is_none();
        if let Some(known) = self.unreported.get_mut(write) {
            known.was_under_way |= new.was_under_way;
        } else if self.unreported.insert(write, new) {
            self.has_news = [true; 2];
        }
        self.learn(write, handing);
    }

    fn learn_of(&mut self, Origin { incarnation, sequence }: Origin, handing: Handing) {
        for write in self.unreported.of(incarnation, sequence..sequence.saturating_add(1)) {
            self.learn(write, handing);
        }
    }

    fn learn(&mut self, write: WriteRef, handing: Handing) {
        if let Some(known) = self.unreported.get_mut(write).filter(|it| it.handing < handing) {
            // The peers need not hear that an answer which nobody vouched for may have left.
            let is_news = known.handing.is_owed() != handing.is_owed();
            known.handing = handing;
            if is_news {
                self.note_changed(write.index);
            }
        }
    }

    fn note_changed(&mut self, index: u64) {
        self.unreported.at(index).for_each(|(_, it)| it.is_told = [false; 2]);
        self.first_changed = Some(self.first_changed.map_or(index, |it| it.min(index)));
    }

    /// Takes the outcome of the log's write at `index`.
    fn settle(&mut self, log: &Log, index: u64, outcome: Outcome<&[u8]>) {
        let chain = log.applied();
        let is_in_log =
            |write| log.contains(write) || chain.is_open(write) || chain.is_in_doubt(write);
        let Some((write, known)) = self.unreported.at(index).find(|it| is_in_log(it.0)) else {
            return;
        };
        match outcome {
            Outcome::Dropped(_) => self.unreported.remove(write),
            Outcome::Forwarded { answer, .. } if known.answer.is_none() => {
                known.answer = answer.pdu(known.record().pdu).map(Into::into);
                if known.answer.is_some() {
                    self.note_changed(index);
                }
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use qgate_chain::{Answer, Hash, Summary, WallTime, WriteVersion};
    use qgate_modbus::function::WRITE_REGISTER;
    use qgate_tally::Step;

    use super::*;

    /// A resendable write of process 1.
    pub(super) fn write(sequence: u64, transaction: u16) -> Record<'static> {
        Record::Write(Write {
            origin: Origin { incarnation: 1, sequence },
            time: WallTime(0),
            version: WriteVersion::V2 { resendable: true, early_ms: 0, denied: false },
            session: None,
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
        let peers = [(0, 1), (1, 2)];
        peers.into_iter().for_each(|(peer, process)| resends.handle_reported(peer, process, 0..0));
        for (peer, process) in peers {
            resends.handle_lost((now, Duration::ZERO), &Log::of([]), peer, process);
        }
        resends.handle_reported(1, 2, 0..0);
        resends.follow_log(now, &Log::of([write(0, 1), write(1, 2)]));
        assert!(resends.unreported.is_empty());
    }

    #[test]
    fn a_peer_that_started_after_a_loss_does_not_take_it_back_by_returning_from_a_cut() {
        let (mut resends, now) = (Resends::default(), Instant(0));
        resends.handle_reported(1, 2, 0..0);
        for (peer, process) in [(0, 1), (1, 3)] {
            resends.handle_reported(peer, process, 0..0);
            resends.handle_lost((now, Duration::ZERO), &Log::of([]), peer, process);
        }
        resends.handle_reported(1, 3, 0..0);
        resends.follow_log(now, &Log::of([write(0, 1)]));
        assert_eq!(resends.unreported.from(0).count(), 1);
    }

    #[test]
    fn the_work_for_a_frame_does_not_grow_with_the_lost_writes_under_its_id() {
        let decodes = |lost: u16, is_alike: bool| {
            let pdus = Vec::from_iter((0..=lost).map(|it| {
                let [high, low] = if is_alike { [0; 2] } else { it.to_be_bytes() };
                [WRITE_REGISTER, 0, 0, high, low]
            }));
            let write_of = |incarnation, sequence: u16| {
                let Record::Write(write) = write(0, 7) else { unreachable!() };
                let origin = Origin { incarnation, sequence: sequence.into() };
                Write { origin, pdu: &pdus[usize::from(sequence)], ..write }
            };
            let log = Log::of((0..lost).map(|it| Record::Write(write_of(1, it))));
            let (mut resends, time) = (Resends::default(), (Instant(0), Duration::from_secs(1)));
            resends.handle_reported(0, 1, 0..0);
            resends.handle_lost(time, &log, 0, 1);
            let mut check = |sequence, unseen_from| {
                let frame = write_of(2, sequence);
                resends.has_twin(time, &log, &frame, (time.0, unseen_from, false));
                resends.may_be_retry((time.0, time.0, true), &log, &frame, |_| None, |_, _| true);
            };
            // The first loses a race, and the second has the log searched.
            check(0, Some(0));
            check(lost, None);
            Step::Decode.take();
            check(lost, None);
            check(lost, Some(0));
            Step::Decode.take()
        };
        for is_alike in [false, true] {
            assert_eq!(decodes(2_000, is_alike), decodes(200, is_alike));
        }
    }

    #[test]
    fn the_loser_of_a_race_is_no_twin_of_a_later_command() {
        let Record::Write(winner) = write(0, 7) else { unreachable!() };
        let of =
            |incarnation, sequence| Write { origin: Origin { incarnation, sequence }, ..winner };
        let (mut resends, time) = (Resends::default(), (Instant(1), Duration::from_secs(1)));
        resends.note_opener((&winner, 0), time.0, time.0 + time.1);
        let log = Log::of([Record::Write(winner)]);
        assert!(resends.has_twin(time, &log, &of(2, 0), (Instant(0), None, false)));
        let log = Log::of([winner, of(2, 0)].map(Record::Write));
        assert!(!resends.has_twin(time, &log, &of(1, 1), (time.0, None, false)));
    }

    #[test]
    fn an_unheard_answer_is_not_owed_by_a_node_that_may_have_missed_a_later_resend() {
        let write = write(1, 2);
        let (body, mut sealed) = (&write.to_body(), Summary::default());
        (0..5).for_each(|_| sealed.apply(&write, Hash::ZERO.link(body)));
        let log = Log::new(sealed, Instant(0));
        for (unheard, is_owed) in [(3, false), (4, true)] {
            let mut resends = Resends::default();
            let told = UnreportedWrite {
                write: WriteRef { index: 0, tag: 0 },
                body,
                answer: Some(&[WRITE_REGISTER]),
                handing: Handing::Owed,
                was_under_way: true,
                unheard,
                unreported_resend: 0,
                remaining_us: 1_000,
            };
            resends.handle_unreported(Instant(0), told, |_| None).unwrap();
            assert_eq!(resends.is_owed(Instant(0), &log, 0, (true, true)), is_owed);
        }
    }

    #[test]
    fn a_replaced_write_does_not_get_the_answer_of_a_sealed_one_at_its_index() {
        let write = write(1, 2);
        let (body, mut sealed) = (&write.to_body(), Summary::default());
        sealed.apply(&write, Hash::ZERO.link(body));
        let (log, tag) = (Log::new(sealed.clone(), Instant(0)), sealed.head().tag());
        for (tag, is_answered) in [(tag, true), (!tag, false)] {
            let (mut resends, write) = (Resends::default(), WriteRef { index: 0, tag });
            let told = UnreportedWrite {
                write,
                body,
                answer: None,
                handing: Handing::Unknown,
                was_under_way: true,
                unheard: 0,
                unreported_resend: 0,
                remaining_us: 1_000,
            };
            resends.handle_unreported(Instant(0), told, |_| None).unwrap();
            resends.settle(&log, 0, Outcome::Forwarded { waited_us: 0, answer: Answer::Echo });
            assert_eq!(resends.unreported.get(write).unwrap().answer.is_some(), is_answered);
            assert_eq!(resends.take_first_changed(), is_answered.then_some(0));
        }
    }
}
