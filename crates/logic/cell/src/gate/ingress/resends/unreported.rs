//! The writes that a lost node had not reported, and what is known of their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use qgate_chain::{Origin, Record, Write, WriteRef};
use qgate_consensus::{Instant, Log, PeerIndex, RESEND_WINDOW, micros};

use super::key::{Key, Sender, digest};
use crate::wire::{Handing, UnreportedWrite};

/// Twice what a node can have under way in one cell. Past it, the oldest are forgotten.
const UNREPORTED_MAX: usize = 1 << 15;
/// Writes that were not under way at the loss are listed only up to here, so they crowd none out.
const LATER_MAX: usize = 1 << 10;
/// A frame is compared with only the newest so many writes that are alike. Modbus allows an id once
/// among a connection's open requests, and a flood that ignores this must not slow the leader.
pub(super) const ALIKE_MAX: usize = 8;
/// A link that is reset looks like the end of a process, which has this long to come back.
const RETURN_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct UnreportedWrites {
    by_index: BTreeMap<WriteRef, Unreported>,
    /// The process and sequence of each.
    by_origin: BTreeSet<(u64, u64, WriteRef)>,
    /// By sender and PDU.
    by_frame: Groups,
    /// By sender, those that haven't been replaced.
    by_sender: Groups,
    /// By the process and sequence of its last resend.
    by_resend: BTreeSet<(u64, u64, WriteRef)>,
}

/// Writes by a digest of what they share, and then by that of their controller's name.
#[derive(Default)]
struct Groups(BTreeSet<(u64, u64, WriteRef)>);

impl Groups {
    /// The newest of one group and one name, newest first.
    fn newest(&self, group: u64, name: u64) -> impl Iterator<Item = WriteRef> {
        let places = (group, name, *at_index(0).start())..=(group, name, *at_index(u64::MAX).end());
        self.0.range(places).rev().take(ALIKE_MAX).map(|it| it.2)
    }

    /// Each name in one group, with its newest write.
    fn names(&self, group: u64) -> impl Iterator<Item = (u64, WriteRef)> {
        let before = move |end| self.0.range(..end).next_back().filter(|it| it.0 == group);
        let last = before((group, u64::MAX, *at_index(u64::MAX).end()));
        let all = successors(last, move |it| before((group, it.1, *at_index(0).start())));
        all.map(|&(_, name, write)| (name, write))
    }
}

pub(super) struct Unreported {
    pub(super) body: Box<[u8]>,
    pub(super) origin: Origin,
    /// The controller's, once the log has it.
    pub(super) answer: Option<Box<[u8]>>,
    pub(super) handing: Handing,
    /// It was under way at the loss, so its node's later report doesn't show that its station was
    /// still there. A write that came afterwards shows only that one link was cut.
    pub(super) was_under_way: bool,
    /// This node has come upon its record in its own log.
    pub(super) is_in_log: bool,
    /// Its host has since sent its controller other bytes under its id.
    pub(super) is_replaced: bool,
    pub(super) until: Instant,
    pub(super) last_resend: Option<Resent>,
    /// The index of its newest `Resend` record whose answer was withheld, or 0.
    pub(super) unheard: u64,
    /// That of its newest whose node was lost before it had reported the reply, or 0.
    pub(super) unreported_resend: u64,
    /// This node may have missed its `Resend` records before this index. None until it has looked.
    pub(super) seen_from: Option<u64>,
    /// Whether each peer has been told all this.
    pub(super) is_told: [bool; 2],
}

/// A `Resend` record.
#[derive(Clone, Copy)]
pub(super) struct Resent {
    pub(super) index: u64,
    pub(super) origin: Origin,
    /// When this node came upon it.
    pub(super) seen_at: Instant,
}

impl Resent {
    fn place(self, write: WriteRef) -> (u64, u64, WriteRef) {
        (self.origin.incarnation, self.origin.sequence, write)
    }
}

impl UnreportedWrites {
    pub(super) fn is_empty(&self) -> bool {
        self.by_index.is_empty()
    }

    pub(super) fn get(&self, write: WriteRef) -> Option<&Unreported> {
        self.by_index.get(&write)
    }

    pub(super) fn get_mut(&mut self, write: WriteRef) -> Option<&mut Unreported> {
        self.by_index.get_mut(&write)
    }

    /// Those from `index` on, in the order of the log.
    pub(super) fn from(&self, index: u64) -> impl Iterator<Item = (WriteRef, &Unreported)> {
        self.by_index.range(WriteRef { index, tag: 0 }..).map(|(&write, it)| (write, it))
    }

    /// The digest of each controller's name that a sender has a write for, with its newest. Replaced
    /// ones are left out.
    pub(super) fn controllers_of(
        &self,
        sender: Sender,
    ) -> impl Iterator<Item = (u64, WriteRef, &Unreported)> {
        self.by_sender.names(digest(sender)).map(|(name, it)| (name, it, &self.by_index[&it]))
    }

    /// Its newest for one of those names.
    pub(super) fn sent_under(
        &self,
        sender: Sender,
        name: u64,
    ) -> impl Iterator<Item = (WriteRef, &Unreported)> {
        self.by_sender.newest(digest(sender), name).map(|it| (it, &self.by_index[&it]))
    }

    /// Its newest whose controller's name and PDU have these digests, whether replaced or not.
    pub(super) fn alike(
        &self,
        sender: Sender,
        name: u64,
        pdu: u64,
    ) -> impl Iterator<Item = (WriteRef, &Unreported)> {
        self.by_frame.newest(digest((sender, pdu)), name).map(|it| (it, &self.by_index[&it]))
    }

    /// Notes that a write's host has sent its controller other bytes under its id.
    pub(super) fn replace(&mut self, write: WriteRef) {
        if let Some(known) = self.by_index.get_mut(&write) {
            known.is_replaced = true;
            self.by_sender.0.remove(&known.places(write)[1]);
        }
    }

    /// A peer's word can be about a record that another has since replaced, so there may be several.
    pub(super) fn at(&mut self, index: u64) -> impl Iterator<Item = (WriteRef, &mut Unreported)> {
        self.by_index.range_mut(at_index(index)).map(|(&write, it)| (write, it))
    }

    pub(super) fn set_told(&mut self, peer: PeerIndex, indexes: Range<u64>, is_told: bool) {
        let rest = self.by_index.range_mut(at_index(indexes.start).start()..);
        let those = rest.take_while(|(write, _)| write.index < indexes.end);
        those.for_each(|(_, it)| it.is_told[peer] = is_told);
    }

    pub(super) fn of(&self, process: u64, sequences: Range<u64>) -> Vec<WriteRef> {
        let rest = self.by_origin.range((process, sequences.start, *at_index(0).start())..);
        let its = rest.take_while(|it| it.0 == process && it.1 < sequences.end);
        its.map(|&(_, _, write)| write).collect()
    }

    /// Notes a `Resend` record for the write at index `of`.
    pub(super) fn note_resend(&mut self, of: u64, new: Resent) {
        for (&write, it) in self.by_index.range_mut(at_index(of)) {
            if it.last_resend.is_none_or(|last| new.index > last.index) {
                if let Some(last) = it.last_resend.replace(new) {
                    self.by_resend.remove(&last.place(write));
                }
                self.by_resend.insert(new.place(write));
            }
        }
    }

    /// If a request is the last resend of a write, the indexes of the two.
    pub(super) fn resent_by(&self, Origin { incarnation, sequence }: Origin) -> Option<(u64, u64)> {
        let mut rest = self.by_resend.range((incarnation, sequence, *at_index(0).start())..);
        let &(.., write) = rest.next().filter(|it| (it.0, it.1) == (incarnation, sequence))?;
        Some((self.get(write)?.last_resend?.index, write.index))
    }

    /// Lists a write unless there is no room, and says whether it did.
    pub(super) fn insert(&mut self, write: WriteRef, new: Unreported) -> bool {
        if !new.was_under_way && self.by_index.len() >= LATER_MAX {
            return false;
        }
        if self.by_index.len() == UNREPORTED_MAX {
            self.remove_first_if(|_| true);
        }
        self.by_origin.insert((new.origin.incarnation, new.origin.sequence, write));
        let [frame, sender] = new.places(write);
        self.by_frame.0.insert(frame);
        self.by_sender.0.insert(sender);
        self.by_index.insert(write, new);
        true
    }

    pub(super) fn remove(&mut self, write: WriteRef) {
        if let Some(gone) = self.by_index.remove(&write) {
            self.by_origin.remove(&(gone.origin.incarnation, gone.origin.sequence, write));
            if let Some(last) = gone.last_resend {
                self.by_resend.remove(&last.place(write));
            }
            let [frame, sender] = gone.places(write);
            self.by_frame.0.remove(&frame);
            self.by_sender.0.remove(&sender);
        }
    }

    /// Notes that the log is searched from `base` on, for the new writes or, after a gap, for all.
    pub(super) fn search_from(&mut self, base: u64, has_gap: bool) {
        for it in self.by_index.values_mut().filter(|it| has_gap || it.seen_from.is_none()) {
            it.seen_from = Some(base);
        }
    }

    /// Forgets the writes that were cut from the log for good. Those that a peer has told of may yet
    /// come, and copied history may hold any of them.
    pub(super) fn handle_truncated(&mut self, log: &Log, len: u64) {
        let has_copied_history = log.base() > len;
        let is_gone = |&(_, it): &(WriteRef, &Unreported)| {
            it.answer.is_none() && it.is_in_log && !has_copied_history
        };
        let gone = Vec::from_iter(self.from(len).filter(is_gone).map(|(write, _)| write));
        gone.into_iter().for_each(|write| self.remove(write));
        for (write, it) in &mut self.by_index {
            it.is_in_log &= write.index < len;
            it.is_told = [false; 2];
            if let Some(last) = it.last_resend.take_if(|resend| resend.index >= len) {
                self.by_resend.remove(&last.place(*write));
            }
        }
    }

    /// Forgets those that were never committed. If there are many, it also forgets those that are
    /// over and have no answer. Nearly all of them were dropped, in outcomes that this node has only
    /// in its history.
    pub(super) fn forget_settled(&mut self, log: &Log) {
        let are_many = self.by_index.len() > LATER_MAX;
        let all = self.from(0).filter(|&(write, it)| {
            it.is_void(log, write)
                || are_many && it.answer.is_none() && log.has_final_outcome(write)
        });
        Vec::from_iter(all.map(|(write, _)| write)).into_iter().for_each(|it| self.remove(it));
    }

    pub(super) fn sweep(&mut self, now: Instant) {
        // Those further on in the log were mostly found later.
        while self.remove_first_if(|it| it.until <= now) {}
    }

    fn remove_first_if(&mut self, test: impl FnOnce(&Unreported) -> bool) -> bool {
        let first = self.by_index.first_key_value().filter(|(_, it)| test(it));
        first.map(|(&write, _)| write).map(|write| self.remove(write)).is_some()
    }
}

impl Unreported {
    pub(super) fn new(body: &[u8], write: &Write<'_>, was_under_way: bool, until: Instant) -> Self {
        Self {
            body: body.into(),
            origin: write.origin,
            answer: None,
            handing: Handing::Unknown,
            was_under_way,
            is_in_log: false,
            is_replaced: false,
            until,
            last_resend: None,
            unheard: 0,
            unreported_resend: 0,
            seen_from: None,
            is_told: [false; 2],
        }
    }

    /// Whether the chain shows that this record of it will never be committed, and so never be sent.
    /// A leader that was cut off tells of such records.
    pub(super) fn is_void(&self, log: &Log, write: WriteRef) -> bool {
        let chain = log.applied();
        self.answer.is_none()
            && match write.index < chain.len() {
                true => log.get(write.index).is_some() && !log.contains(write),
                false => chain.has_reached(self.origin),
            }
    }

    /// Whether its process has been taken for ended for so long that it may no longer hand over the answer.
    pub(super) fn has_ended_for_good(&self, now: Instant) -> bool {
        self.handing == Handing::Ended && self.until + RETURN_MAX <= now + RESEND_WINDOW
    }

    /// Whether a resend had been given its answer before a frame that arrived at that time.
    pub(super) fn was_given(&self, log: &Log, index: u64, arrival: Instant) -> bool {
        let chain = log.applied();
        // Nobody has been given the answer until the resend's record is committed.
        let is_earlier = |it: Resent| it.index < chain.len() && it.seen_at < arrival;
        chain.is_resent(index) && !self.went_unheard() && self.last_resend.is_none_or(is_earlier)
    }

    /// The same, and that resend's node isn't known to have been lost with the answer.
    pub(super) fn was_heard(&self, log: &Log, index: u64, arrival: Instant) -> bool {
        self.was_given(log, index, arrival) && !self.is_last_resend(self.unreported_resend)
    }

    /// What a peer or a later process must know of it, unless a resend has had its answer.
    pub(super) fn describe(
        &self,
        now: Instant,
        log: &Log,
        write: WriteRef,
    ) -> Option<UnreportedWrite<'_>> {
        (!self.was_heard(log, write.index, Instant::NEVER)).then(|| UnreportedWrite {
            write,
            body: &self.body,
            answer: self.answer.as_deref(),
            handing: self.handing,
            was_under_way: self.was_under_way,
            unheard: self.unheard,
            unreported_resend: self.unreported_resend,
            remaining_us: micros(self.until.since(now)),
        })
    }

    /// Whether no resend can have had the answer, given that the log `is_resent` or not.
    pub(super) fn is_unspent(&self, is_resent: bool) -> bool {
        let has_seen_since =
            self.seen_from.is_some_and(|from| from <= self.unheard.saturating_add(1));
        !is_resent && self.last_resend.is_none() || self.went_unheard() && has_seen_since
    }

    fn went_unheard(&self) -> bool {
        self.is_last_resend(self.unheard)
    }

    fn is_last_resend(&self, index: u64) -> bool {
        index > 0 && self.last_resend.is_none_or(|it| it.index <= index)
    }

    /// Where it stands by frame and by sender.
    fn places(&self, write: WriteRef) -> [(u64, u64, WriteRef); 2] {
        let key = Key::of(&self.record());
        let groups = [digest((key.sender(), digest(key.pdu))), digest(key.sender())];
        groups.map(|group| (group, digest(key.controller), write))
    }

    pub(super) fn record(&self) -> Write<'_> {
        let Ok(Record::Write(write)) = Record::decode(&self.body) else {
            unreachable!("only writes are remembered")
        };
        write
    }
}

fn at_index(index: u64) -> RangeInclusive<WriteRef> {
    WriteRef { index, tag: 0 }..=WriteRef { index, tag: u64::MAX }
}
