//! What a node keeps on its own disk, because the chain lacks it and a restart must not lose it.
//!
//! Those are the writes that it took or refused without a quorum, until they are logged. The encoding is
//! part of the data folder's format.

use qgate_chain::{DropReason, Origin, Record};
use qgate_consensus::{KeptKey, Log, wire};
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

#[derive(Serialize, Deserialize)]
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
}

/// How a kept write is to be logged.
type Fate = (Condition, DropReason);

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
}

impl Ingress {
    /// Takes up what an earlier process kept.
    pub(crate) fn recall(&mut self, host: &mut Host, kept: &[(KeptKey, Box<[u8]>)]) {
        for &(key, ref value) in kept {
            match wire::take(&mut &value[..]) {
                Ok(kept @ (Kept::Refusal { reason, body } | Kept::Unreported { reason, body }))
                    if let Some(origin) = Record::decode(body).ok().and_then(|it| it.origin()) =>
                {
                    self.on_disk.refusals.push((key, origin));
                    let condition = match kept {
                        Kept::Refusal { .. } => Condition::Refused,
                        Kept::Unreported { .. } => Condition::Unreported,
                    };
                    self.on_disk.inherited.push((origin, (condition, reason), body.into()));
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
        for (origin, fate, body) in self.on_disk.inherited.drain(..len) {
            self.relay.inherit(host, origin, fate, &body);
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
        for sequence in std::mem::take(&mut self.on_disk.unreported) {
            match self.relay.pending_write(host, sequence) {
                Some(write) if write.awaits_outcome => self.on_disk.unreported.push(sequence),
                Some(write) => {
                    // It has expired, and no leader can have it.
                    let (reason, body) = (write.record.deadline.reason, write.record.body.clone());
                    let key = (REFUSAL, host.identity.incarnation, sequence);
                    self.put(host, key, Some(Kept::Refusal { reason, body: &body }));
                }
                None => {}
            }
        }
        if !has_quorum {
            let refusals = self.relay.refusals_from(host, &mut self.on_disk.refusals_until);
            for (origin, reason, body, is_open) in
                refusals.into_iter().filter(|it| !log.applied().has_reached(it.0))
            {
                let key = (REFUSAL, origin.incarnation, origin.sequence);
                self.on_disk.refusals.push((key, origin));
                self.on_disk.unreported.extend(is_open.then_some(origin.sequence));
                let kept = match is_open {
                    true => Kept::Unreported { reason, body: &body },
                    false => Kept::Refusal { reason, body: &body },
                };
                self.put(host, key, Some(kept));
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
