//! What a node keeps on its own disk, because the chain lacks it and a restart must not lose it.
//!
//! Those are the writes that it took or refused without a quorum, and its count of forbidden ones,
//! until they are logged. The encoding is part of the data folder's format.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qgate_chain::{DropReason, Origin, Record, WallTime};
use qgate_consensus::{Instant, KeptKey, Log, wire};
use serde::{Deserialize, Serialize};

use super::Ingress;
use crate::host::Host;
use crate::wire::Condition;

/// The kinds of key. A refusal is named by its origin, and a count by its process. Older
/// releases used 2 and 3 for their notes on resends, which are deleted unread.
const REFUSAL: u8 = 0;
const COUNT: u8 = 1;

/// The earlier processes whose refusals go to the leader at a time. The chain knows which records
/// it has only of its last 64 processes, and a leader would log the others' again.
const INHERITED_PROCESSES_MAX: usize = 8;
/// A host that may not write costs the disk a flush this often at most.
const FORBIDDEN_COUNT_GAP: Duration = Duration::from_millis(200);
/// A handover that takes longer may be cut short.
const HANDOVER_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize, Deserialize)]
enum Kept<'a> {
    /// A record that is to be logged. If it's a write, it was dropped for this reason.
    Refusal {
        reason: DropReason,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
    /// The same for a write whose end wasn't known yet, since a leader had it or might still get it.
    Unreported {
        reason: DropReason,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
    /// Either, for a write that an heir of its connection may log once this `epoch` has ended.
    Noted {
        epoch: u64,
        is_unreported: bool,
        reason: DropReason,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
}

/// How a kept write is to be logged, and the epoch in which it was noted.
type Fate = (Condition, DropReason, Option<u64>);

impl<'a> Kept<'a> {
    fn of(noted_in: Option<u64>, is_unreported: bool, reason: DropReason, body: &'a [u8]) -> Self {
        match noted_in {
            Some(epoch) => Self::Noted { epoch, is_unreported, reason, body },
            None if is_unreported => Self::Unreported { reason, body },
            None => Self::Refusal { reason, body },
        }
    }
}

/// What is on the disk.
#[derive(Default)]
pub(super) struct OnDisk {
    /// The records to forget once the chain has them.
    refusals: Vec<(KeptKey, Origin)>,
    /// Those of earlier processes that the relay has yet to be given, in the order of their ids.
    inherited: Vec<(Origin, Fate, Box<[u8]>)>,
    /// This process's refusals before this sequence have been kept.
    refusals_until: u64,
    /// The sequences of those that are kept as [`Kept::Unreported`].
    unreported: Vec<u64>,
    /// The record that stands for this process's count of refusals.
    count: Option<Vec<u8>>,
    /// The same for its forbidden writes, and when that may next change.
    forbidden: (Option<Record<'static>>, Instant),
    leaving_since: Option<Instant>,
}

impl OnDisk {
    pub(super) fn has_kept_until(&self, sequence: u64) -> bool {
        sequence <= self.refusals_until
    }

    pub(super) fn is_slow_to_leave(&mut self, now: Instant, is_leaving: bool) -> bool {
        is_leaving && now.since(*self.leaving_since.get_or_insert(now)) > HANDOVER_TIME
    }
}

impl Ingress {
    /// Takes up what an earlier process kept.
    pub(crate) fn recall(&mut self, host: &mut Host, kept: &[(KeptKey, Box<[u8]>)]) {
        for &(key, ref value) in kept {
            match read(key, value) {
                Some((origin, fate, body)) => {
                    self.on_disk.refusals.push((key, origin));
                    self.on_disk.inherited.push((origin, fate, body.into()));
                }
                None => host.keep(self.cell.id, key, None),
            }
        }
        // A leader takes a process's records only in their order, and doubts those that are older
        // than a process which it has forgotten.
        let time = |body| Record::decode(body).ok()?.time();
        let times = self.on_disk.inherited.iter().map(|it| (it.0.incarnation, time(&it.2)));
        let times: BTreeMap<u64, Option<WallTime>> = times.collect();
        self.on_disk.inherited.sort_by_key(|&(Origin { incarnation, sequence }, ..)| {
            (times[&incarnation], incarnation, sequence)
        });
        self.pass_on_inherited();
    }

    /// Takes up what a former member kept. That one keeps it until the chain has it.
    pub(crate) fn take_over(&mut self, host: &mut Host, kept: &[(KeptKey, Box<[u8]>)]) {
        let known = BTreeSet::from_iter(self.on_disk.refusals.iter().map(|it| it.0));
        let new =
            kept.iter().filter(|(key, value)| !known.contains(key) && read(*key, value).is_some());
        self.recall(host, &Vec::from_iter(new.cloned()));
    }

    /// Whether `log` has committed every record among `kept`.
    pub(crate) fn has_logged(&self, log: &Log, kept: &[(KeptKey, Box<[u8]>)]) -> bool {
        let chain = log.applied();
        self.on_disk.inherited.is_empty()
            && kept
                .iter()
                .filter_map(|(key, value)| read(*key, value))
                .all(|it| chain.accounts_for(it.0))
    }

    /// Keeps the count of forbidden writes while it waits for its budget, and then has it logged.
    pub(super) fn keep_forbidden_count(&mut self, host: &mut Host, is_leaving: bool) {
        let Some((count, is_final)) = self.relay.forbidden_count(host, is_leaving) else { return };
        let (kept, change_at) = self.on_disk.forbidden;
        if !is_final && (kept == Some(count) || host.instant() < change_at) {
            return;
        }
        let (origin, body) = (count.origin().expect("a count has one"), &count.to_body());
        let (key, reason) = ((REFUSAL, origin.incarnation, origin.sequence), DropReason::Denied);
        if kept.and_then(|it| it.origin()) != Some(origin) {
            self.on_disk.refusals.push((key, origin));
        }
        self.put(host, key, Some(Kept::Refusal { reason, body }));
        // All of a node's cells share one flush.
        let next = (host.instant().0 + 1).next_multiple_of(FORBIDDEN_COUNT_GAP.as_nanos() as u64);
        self.on_disk.forbidden = (Some(count), Instant(next));
        if is_final {
            self.relay.inherit(origin, (Condition::Refused, reason, None), body);
        }
    }

    /// Gives the relay the refusals of a few more processes.
    fn pass_on_inherited(&mut self) {
        let processes = self.on_disk.inherited.chunk_by(|a, b| a.0.incarnation == b.0.incarnation);
        let len: usize = processes.take(INHERITED_PROCESSES_MAX).map(<[_]>::len).sum();
        for (origin, fate, body) in self.on_disk.inherited.drain(..len) {
            self.relay.inherit(origin, fate, &body);
        }
        self.on_disk.inherited.shrink_to_fit();
    }

    /// Brings the disk up to date. A node that `has_quorum` logs its refusals soon enough.
    pub(super) fn keep(&mut self, host: &mut Host, log: &Log, has_quorum: bool) {
        let cell = self.cell.id;
        for (key, _) in self.on_disk.refusals.extract_if(.., |it| log.applied().accounts_for(it.1))
        {
            host.keep(cell, key, None);
        }
        if !self.on_disk.inherited.is_empty() && self.relay.inherited().next().is_none() {
            self.pass_on_inherited();
            host.advance_soon();
        }
        for sequence in std::mem::take(&mut self.on_disk.unreported) {
            match self.relay.record(sequence) {
                Some((_, true)) => self.on_disk.unreported.push(sequence),
                Some((record, false)) => {
                    // It has expired, and no leader can have it.
                    let (reason, body) = (record.deadline.reason, &record.body);
                    let key = (REFUSAL, host.identity.incarnation, sequence);
                    self.put(host, key, Some(Kept::of(record.noted_in, false, reason, body)));
                }
                None => {}
            }
        }
        if !has_quorum {
            let refusals = self.relay.refusals_from(&mut self.on_disk.refusals_until);
            for (sequence, record, is_open) in refusals {
                let (origin, reason, body) =
                    (host.origin(sequence), record.deadline.reason, &record.body);
                if log.applied().has_reached(origin) {
                    continue;
                }
                let key = (REFUSAL, origin.incarnation, origin.sequence);
                self.on_disk.refusals.push((key, origin));
                self.on_disk.unreported.extend(is_open.then_some(origin.sequence));
                self.put(host, key, Some(Kept::of(record.noted_in, is_open, reason, body)));
            }
        }
        if !has_quorum || self.on_disk.count.is_some() {
            let count = self.relay.count_so_far(host).map(|record| record.to_body());
            if count != self.on_disk.count {
                let reason = DropReason::NoQuorum;
                let kept = count.as_deref().map(|body| Kept::Refusal { reason, body });
                let key = (COUNT, host.identity.incarnation, 0);
                self.put(host, key, kept);
                self.on_disk.count = count;
            }
        }
        if self.on_disk.refusals.is_empty() {
            self.on_disk.refusals.shrink_to_fit();
        }
    }

    fn put(&self, host: &mut Host, key: KeptKey, kept: Option<Kept<'_>>) {
        let [value, _] = &mut host.buffers;
        value.clear();
        kept.iter().for_each(|kept| wire::put(value, kept));
        host.base.keep(self.cell.id, key, kept.map(|_| &value[..]));
    }
}

fn read((kind, ..): KeptKey, mut value: &[u8]) -> Option<(Origin, Fate, &[u8])> {
    let (fate, body) =
        match wire::take(&mut value).ok().filter(|_| matches!(kind, REFUSAL | COUNT))? {
            Kept::Refusal { reason, body } => ((Condition::Refused, reason, None), body),
            Kept::Unreported { reason, body } => ((Condition::Unreported, reason, None), body),
            Kept::Noted { epoch, is_unreported, reason, body } => {
                let condition =
                    if is_unreported { Condition::Unreported } else { Condition::Refused };
                ((condition, reason, Some(epoch)), body)
            }
        };
    Some((Record::decode(body).ok()?.origin()?, fate, body))
}

#[test]
fn kept_refusals_keep_their_bytes() {
    qgate_examples::freeze_postcard!("kept-refusal", Kept<'_>);
}
