//! What a node keeps on its own disk, because the chain lacks it and a restart must not lose it.
//!
//! Those are the writes that it refused without a quorum, until they are logged, the writes of
//! lost nodes, for as long as they can be resent, and how far this node has replied. The encoding is part of the data folder's format.

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_chain::{DropReason, Origin, Record, WallTime, WriteRef};
use qgate_consensus::{Instant, KeptKey, Log, RESEND_WINDOW, micros, wire};
use serde::{Deserialize, Serialize};

use super::Ingress;
use crate::host::Host;
use crate::wire::{Handing, UnreportedWrite};

/// The kinds of key. A refusal is named by its origin, a count by its process, and a write by its record.
const REFUSAL: u8 = 0;
const COUNT: u8 = 1;
const UNREPORTED: u8 = 2;
const PROGRESS_KEY: KeptKey = (3, 0, 0);

/// A list of unreported writes up to this long is compared with the disk's in every sweep.
const SHORT_LIST_MAX: usize = 64;
/// How often a longer one is.
const UNREPORTED_GAP: Duration = Duration::from_millis(100);

/// The earlier processes whose refusals go to the leader at a time. The chain knows which records
/// it has only of its last 64 processes, and a leader would log the others' again.
const INHERITED_PROCESSES_MAX: usize = 8;

/// A process's first unreported write, and the peers' processes that it was telling of its replies.
type Progress = (Origin, [Option<u64>; 2]);

#[derive(Serialize, Deserialize)]
enum Kept<'a> {
    /// A record that is to be logged. If it's a write, it was dropped for this reason.
    Refusal {
        reason: DropReason,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
    },
    Unreported {
        write: WriteRef,
        #[serde(with = "serde_bytes")]
        body: &'a [u8],
        #[serde(borrow, with = "serde_bytes")]
        answer: Option<&'a [u8]>,
        handing: Handing,
        unreported_resend: u64,
        until: WallTime,
    },
    Progress(Progress),
}

/// What is on the disk.
#[derive(Default)]
pub(super) struct OnDisk {
    /// The records to forget once the chain has them.
    refusals: Vec<(KeptKey, Origin)>,
    /// Those of earlier processes that the relay has yet to be given, in the order of their ids.
    inherited: Vec<(Origin, DropReason, Box<[u8]>)>,
    /// This process's refusals before this sequence have been kept.
    refusals_until: u64,
    /// The record that stands for this process's count of refusals.
    count: Option<Vec<u8>>,
    /// Whether each has its answer, and how that stands.
    unreported: BTreeMap<WriteRef, (bool, Handing, u64)>,
    progress: Option<Progress>,
    compare_at: Instant,
}

impl Ingress {
    /// Takes up what an earlier process kept.
    pub(crate) fn recall(&mut self, host: &mut Host, kept: &[(KeptKey, Box<[u8]>)]) {
        for &(key, ref value) in kept {
            match wire::take(&mut &value[..]) {
                Ok(Kept::Refusal { reason, body })
                    if let Some(origin) = Record::decode(body).ok().and_then(|it| it.origin()) =>
                {
                    self.on_disk.refusals.push((key, origin));
                    self.on_disk.inherited.push((origin, reason, body.into()));
                }
                Ok(Kept::Unreported { write, body, answer, handing, unreported_resend, until }) => {
                    self.on_disk
                        .unreported
                        .insert(write, (answer.is_some(), handing, unreported_resend));
                    let remaining_us = micros(until.since(host.now.wall).min(RESEND_WINDOW));
                    // Whether a resend's answer went unheard may have changed since.
                    let (was_under_way, unheard) = (true, 0);
                    let write = UnreportedWrite {
                        write,
                        body,
                        answer,
                        handing,
                        was_under_way,
                        unheard,
                        unreported_resend,
                        remaining_us,
                    };
                    _ = self.resends.handle_unreported(host.instant(), write, |_| None);
                }
                Ok(Kept::Progress(progress)) => {
                    self.on_disk.progress = Some(progress);
                    self.resends.recall(host.now, progress);
                }
                _ => host.keep(self.cell.id, key, None),
            }
        }
        // A leader takes a process's records only in their order.
        self.on_disk.inherited.sort_by_key(|(origin, ..)| (origin.incarnation, origin.sequence));
        self.pass_on_inherited(host);
    }

    /// Gives the relay the refusals of a few more processes.
    fn pass_on_inherited(&mut self, host: &mut Host) {
        let processes = self.on_disk.inherited.chunk_by(|a, b| a.0.incarnation == b.0.incarnation);
        let len: usize = processes.take(INHERITED_PROCESSES_MAX).map(<[_]>::len).sum();
        for (origin, reason, body) in self.on_disk.inherited.drain(..len) {
            self.relay.inherit(host, origin, reason, &body);
        }
        self.on_disk.inherited.shrink_to_fit();
    }

    /// Brings the disk up to date. A node that `has_quorum` logs its refusals soon enough.
    pub(super) fn keep(&mut self, host: &mut Host, log: &Log, has_quorum: bool) {
        let cell = self.cell.id;
        for (key, _) in self.on_disk.refusals.extract_if(.., |it| log.applied().has_reached(it.1)) {
            host.keep(cell, key, None);
        }
        if !self.on_disk.inherited.is_empty() && !self.relay.has_inherited(host) {
            self.pass_on_inherited(host);
            host.advance_soon();
        }
        if !has_quorum {
            let refusals = self.relay.refusals_from(host, &mut self.on_disk.refusals_until);
            for (origin, reason, body) in refusals {
                let key = (REFUSAL, origin.incarnation, origin.sequence);
                self.on_disk.refusals.push((key, origin));
                self.put(host, key, Some(Kept::Refusal { reason, body: &body }));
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
        // A quiet cell may not be swept again for a long time.
        let is_short = self.on_disk.unreported.len() <= SHORT_LIST_MAX;
        if host.instant() >= self.on_disk.compare_at || is_short || host.is_leaving {
            self.resends.forget_settled(host.instant(), log);
            self.on_disk.compare_at = host.instant() + UNREPORTED_GAP;
            self.keep_unreported(host, log);
        }
        self.keep_progress(host);
        if self.on_disk.refusals.is_empty() {
            self.on_disk.refusals.shrink_to_fit();
        }
    }

    fn keep_progress(&mut self, host: &mut Host) {
        let Some(witnesses) = self.resends.witnesses() else { return };
        let first = self.relay.replied().next().map_or(0, |it| it.end);
        // A stop by plan leaves no station waiting.
        let has_left = host.is_leaving && self.is_idle(host);
        let progress = (!has_left).then_some((host.origin(first), witnesses));
        // An old sequence only has more repeats dropped, so it isn't worth a flush of its own.
        let is_due = host.disk.due_at() < Instant::NEVER
            || self.on_disk.progress.map(|it| it.1) != progress.map(|it| it.1);
        if is_due && std::mem::replace(&mut self.on_disk.progress, progress) != progress {
            self.put(host, PROGRESS_KEY, progress.map(Kept::Progress));
        }
    }

    fn keep_unreported(&mut self, host: &mut Host, log: &Log) {
        let key = |write: WriteRef| (UNREPORTED, write.index, write.tag);
        let mut old = std::mem::take(&mut self.on_disk.unreported);
        for it in self.resends.unreported(host.instant(), log).filter(|it| it.was_under_way) {
            let UnreportedWrite { write, body, answer, handing, .. } = it;
            // A later process can't vouch for an answer that went unheard, but must not take it for heard.
            let unreported_resend = it.unreported_resend.max(it.unheard);
            self.on_disk.unreported.insert(write, (answer.is_some(), handing, unreported_resend));
            if old.remove(&write) != Some((answer.is_some(), handing, unreported_resend)) {
                let until = WallTime(host.now.wall.0.saturating_add(it.remaining_us.into()));
                let kept =
                    Kept::Unreported { write, body, answer, handing, unreported_resend, until };
                self.put(host, key(write), Some(kept));
            }
        }
        old.into_keys().for_each(|write| self.put(host, key(write), None));
    }

    fn put(&self, host: &mut Host, key: KeptKey, kept: Option<Kept<'_>>) {
        let [value, _] = &mut host.buffers;
        value.clear();
        kept.iter().for_each(|kept| wire::put(value, kept));
        host.base.keep(self.cell.id, key, kept.map(|_| &value[..]));
    }
}
