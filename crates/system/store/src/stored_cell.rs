//! One cell's history, and how records get there from the log.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use qgate_cell::{CellId, Restored};
use qgate_chain::{Hash, Summary, Topic};
use qgate_history::{Folder, History, SignedHead, Snapshot, segment_of};
use qgate_priority::background::Mutex;

use crate::error::Error;
use crate::folder;
use crate::format::{Checkpoint, LogEntry, RecordBuffer};
use crate::notice::{Inbox, Notice, Notifier};
use crate::schedule::Demand;
use crate::services::Network;
use crate::shared::Shared;
use crate::turns::Place;
use crate::vouching;

pub(crate) struct StoredCell {
    pub(crate) cell: CellId,
    pub(crate) name: String,
    pub(crate) path: PathBuf,
    pub(crate) history: Mutex<History>,
    /// The records that have left the log's state, and that the history's files may not show yet.
    sealing: Mutex<Option<Arc<RecordBuffer>>>,
    /// Stored heads whose records this disk has lost.
    lost_heads: Mutex<Vec<SignedHead>>,
    /// How many records two nodes have signed, copied here so that `status` needs no lock.
    pub(crate) signed: AtomicU64,
    /// Which turn this node has for sealing, once the cell's peers are known.
    pub(crate) place: Mutex<Option<Place>>,
    /// Where the history starts, as far as the chain has been told.
    first: AtomicU64,
    /// The length in the newest [`Notice::Sealed`].
    announced: AtomicU64,
    /// Whether the engine has the cell.
    is_guarded: AtomicBool,
    notifier: Arc<Notifier>,
    /// Damage that has been found and not yet put right.
    findings: Mutex<BTreeMap<FindingKind, String>>,
}

/// What a trouble is about, worst first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FindingKind {
    /// This peer has signed another chain.
    Fork(String),
    /// This peer offered a history that no other node has signed.
    Unvouched(String),
    /// The segment that starts at this index is damaged.
    Segment(u64),
}

impl StoredCell {
    /// Opens the history, and says what was wrong with it.
    pub(crate) fn open(shared: &Shared, name: &str) -> Result<(Self, Option<String>), Error> {
        let path = shared.folder.histories().join(name);
        let (mut history, damage) = History::open(&path)?;
        let damage = damage.or(history.mend_released()?);
        for first in history.set_aside_later_segments()? {
            tracing::warn!(
                cell = name,
                "the segment from record {first} on lies beyond the history's end, as after a restore, \
                 and is now in the folder `damaged`; it may be the only copy of lost records"
            );
        }
        if let Some(network) = shared.network.get() {
            check_signers(&**network, name, &path, &history)?;
            let node = shared.flushed().state.owner.node.clone();
            vouching::hand_keys(network, name, &node, &mut history);
        }
        let stored = Self {
            cell: CellId::of(name),
            name: name.to_owned(),
            first: Folder(path.clone()).released()?.into(),
            path,
            history: Mutex::new(history),
            sealing: Mutex::default(),
            lost_heads: Mutex::default(),
            is_guarded: AtomicBool::new(false),
            notifier: Arc::clone(&shared.notifier),
            signed: AtomicU64::default(),
            place: Mutex::default(),
            announced: AtomicU64::default(),
            findings: Mutex::default(),
        };
        Ok((stored, damage.map(|damage| format!("history is damaged at {damage}"))))
    }

    /// Joins the history and the log, for the engine.
    pub(crate) fn restore(&self, shared: &Shared) -> Result<Restored, Error> {
        let mut history = self.history.lock();
        let is_believed = self.believe(shared, &mut history)?;
        history.sync()?;
        self.is_guarded.store(true, Ordering::Release);
        let is_contradicted = self.contradicts_log(shared, &history);
        let (committed, logged, signed, is_news, restored) = {
            let mut flushed = shared.flushed();
            let Checkpoint { owner, cells, .. } = &mut flushed.state;
            let log = cells.entry(self.cell).or_default();
            // A node stores a head only once its records are flushed, and signs only what its log
            // has held. So this log has lost its end, or this history was made elsewhere.
            let is_proof = |head: &&SignedHead| {
                head.len > log.records.end()
                    && (head.node == owner.node || head.len > history.summary().len())
            };
            let signed = history.newest_heads().iter().filter(is_proof).map(|head| head.len).max();
            let signed = signed.filter(|_| !log.damaged);
            let is_news = !is_believed && !log.damaged;
            log.damaged |= signed.is_some() || is_contradicted || !is_believed;
            (
                log.committed,
                log.records.end(),
                signed,
                is_news,
                log.restore(history.summary().clone()),
            )
        };
        *self.lost_heads.lock() =
            history.heads_beyond(restored.base.len() + restored.records.len() as u64)?;
        if logged < restored.base.len() && !restored.damaged {
            self.log_restart(shared, restored.base.len());
        }
        if let Some(signed) = signed {
            self.report(format!("the log ends after {logged} records, but {signed} were signed"));
        }
        if is_news {
            let len = restored.base.len();
            self.report(format!(
                "no node has signed the last of the history's {len} records; run `qgate verify`"
            ));
        }
        self.announced.store(restored.base.len(), Ordering::Relaxed);
        if restored.committed < committed || is_contradicted {
            // The checkpoint has the records that no longer join on, and is about to lose them.
            let evidence = shared.folder.evidence(&self.name)?;
            folder::link(&shared.folder.checkpoint(), &evidence.join("checkpoint"))?;
            let (kept, place) = (restored.committed, evidence.display());
            self.report(match is_contradicted {
                true => format!("the history contradicts the log's committed records; see {place}"),
                false => {
                    format!("only {kept} of {committed} committed records are left; see {place}")
                }
            });
        }
        Ok(restored)
    }

    /// Whether anything shows that a node put all the records into `history`, which it then vouches for.
    fn believe(&self, shared: &Shared, history: &mut History) -> Result<bool, Error> {
        let Some(network) = shared.network.get().filter(|_| !history.is_vouched()) else {
            return Ok(true);
        };
        let (node, log) = {
            let state = &shared.flushed().state;
            (state.owner.node.clone(), state.cells.get(&self.cell).cloned().unwrap_or_default())
        };
        if vouching::has_other_evidence(&**network, (&self.name, &node), &self.path, history, &log)
        {
            history.vouch()?;
        }
        Ok(history.is_vouched())
    }

    /// Whether the log holds other committed records than those of `history` that supersede them.
    fn contradicts_log(&self, shared: &Shared, history: &History) -> bool {
        let last = shared.flushed().state.cells.get(&self.cell).and_then(|log| {
            let len = log.committed.min(history.summary().len());
            Some((len, log.records.get(len.checked_sub(1)?)?.0))
        });
        last.is_some_and(|(len, hash)| self.sealed_hash(history, len).is_some_and(|it| it != hash))
    }

    /// The hash of the first `len` records of `history`, if it can be read.
    fn sealed_hash(&self, history: &History, len: u64) -> Option<Hash> {
        if history.summary().len() == len {
            return Some(history.summary().head());
        }
        Snapshot::open(&self.path).and_then(|snapshot| snapshot.hash_at(len)).ok().flatten()
    }

    /// Has the log go on from the history, which a crash during a catch-up leaves ahead of it. The
    /// node is about to sign those records, and its next start would take that for a loss.
    fn log_restart(&self, shared: &Shared, len: u64) {
        let mut payload = Vec::new();
        LogEntry::RestartAt { len }.encode(self.cell, &mut payload);
        shared.queue.push(&payload, Demand::AT_ONCE, &Inbox::new(|| ()).0);
    }

    /// Sets aside the heads whose records were lost, once a ballot has recorded that loss. If the cell
    /// goes on without those records, the heads would contradict its chain.
    pub(crate) fn retire_lost_heads(&self, shared: &Shared) -> Result<(), Error> {
        if self.lost_heads.lock().is_empty() {
            return Ok(());
        }
        let mut history = self.history.lock();
        if shared.flushed().state.cells.get(&self.cell).is_some_and(|log| !log.damaged) {
            history.retire_heads(&std::mem::take(&mut *self.lost_heads.lock()))?;
        }
        Ok(())
    }

    /// Has the history go on from `start`, and keeps what it can't be checked against as evidence.
    pub(crate) fn skip_to(&self, shared: &Shared, start: Summary) -> Result<(), Error> {
        let (mut history, first) = (self.history.lock(), start.len());
        // Another peer's copy may have got there first.
        if history.summary().len() >= first {
            return Ok(());
        }
        let evidence = match history.summary().is_empty() {
            true => PathBuf::new(),
            false => shared.folder.evidence(&self.name)?,
        };
        history.skip_to(start, &evidence)?;
        drop(history);
        self.note_archived(first);
        Ok(())
    }

    pub(crate) fn release(&self) {
        self.is_guarded.store(false, Ordering::Release);
    }

    pub(crate) fn is_guarded(&self) -> bool {
        self.is_guarded.load(Ordering::Acquire)
    }

    /// Moves all the committed records from the log's state into the history, durably.
    pub(crate) fn seal(&self, shared: &Shared) -> Result<(), Error> {
        let mut history = self.history.lock();
        let (committed, accepts_loss, records) = {
            let mut flushed = shared.flushed();
            let log = flushed.state.cells.entry(self.cell).or_default();
            let records = Arc::clone(self.sealing.lock().insert(log.take_committed().into()));
            (log.committed, log.ballot.owes_loss_note(), records)
        };
        let (start, head) = (history.summary().len(), history.summary().head());
        if start < committed {
            if records.get(start).is_none_or(|(hash, body)| head.link(body) != hash) {
                // The log could only grow. A restart keeps the evidence, and recovers the cell.
                return Err(Error::Unsealable { cell: self.name.clone(), index: start });
            }
            history.append_linked(records.range(start..committed))?;
        } else if accepts_loss {
            // An operator has said to go on from what is left, and the chain will show that.
            history.vouch()?;
        }
        history.sync()?;
        *self.sealing.lock() = None;
        self.announce(committed);
        Ok(())
    }

    /// The records that are being sealed. Hold the log's state, or more may leave it meanwhile.
    pub(crate) fn sealing(&self) -> Option<Arc<RecordBuffer>> {
        self.sealing.lock().clone()
    }

    /// Lets the engine free the first `len` records, which peers can now fetch from the store.
    pub(crate) fn announce(&self, len: u64) {
        if self.announced.fetch_max(len, Ordering::Relaxed) < len {
            self.post(Notice::Sealed { cell: self.cell, len });
        }
    }

    /// How many records this disk holds as committed.
    pub(crate) fn committed(&self, shared: &Shared) -> u64 {
        shared.flushed().state.cells.get(&self.cell).map_or(0, |log| log.committed)
    }

    /// How many records this node may sign. A history that nothing vouches for counts only once the
    /// cell has committed a record on top of it, for which a peer must have it too.
    pub(crate) fn signable(&self, shared: &Shared) -> u64 {
        let (history, committed) = (self.history.lock(), self.committed(shared));
        if history.is_vouched() || committed > history.summary().len() { committed } else { 0 }
    }

    /// The hash of the first `len` records, if this disk holds them as committed and can read it.
    pub(crate) fn hash_at(&self, shared: &Shared, len: u64) -> Option<Hash> {
        match shared.flushed().state.cells.get(&self.cell) {
            Some(log) if len <= log.committed && len <= log.records.first() => {}
            Some(log) if len <= log.committed => {
                return log.records.get(len - 1).map(|last| last.0);
            }
            _ => return None,
        }
        if let history = self.history.lock()
            && history.summary().len() == len
        {
            return Some(history.summary().head());
        }
        Snapshot::open(&self.path).and_then(|snapshot| snapshot.hash_at(len)).ok().flatten()
    }

    pub(crate) fn trouble(&self) -> Option<String> {
        self.findings.lock().values().next().cloned()
    }

    /// Forgets what was found of any node but `peers`, since nothing could put that right.
    pub(crate) fn keep_findings_of(&self, peers: &[String]) {
        self.findings.lock().retain(|kind, _| match kind {
            FindingKind::Fork(node) | FindingKind::Unvouched(node) => peers.contains(node),
            FindingKind::Segment(_) => true,
        });
    }

    /// Sets what `status` shows of one concern. If it's news, reports it and says so.
    pub(crate) fn set_finding(&self, kind: FindingKind, trouble: Option<String>) -> bool {
        let Some(trouble) = trouble else {
            self.findings.lock().remove(&kind);
            return false;
        };
        let is_news = self.findings.lock().insert(kind, trouble.clone()).is_none();
        if is_news {
            self.report(trouble);
        }
        is_news
    }

    /// Has it noted in the chain if the history now starts later, at record `first`.
    pub(crate) fn note_archived(&self, first: u64) {
        if self.first.fetch_max(first, Ordering::Relaxed) < first {
            let text = format!("the records before {first} are now only in the archive");
            self.post(Notice::Note { cell: self.cell, topic: Topic::Archived, text });
            let is_gone =
                |kind: &FindingKind| matches!(*kind, FindingKind::Segment(at) if at < first);
            self.findings.lock().retain(|kind, _| !is_gone(kind));
        }
    }

    /// Tells the operator about damage, and has it noted in the chain.
    pub(crate) fn report(&self, text: String) {
        tracing::error!(cell = self.name, "{text}");
        self.note(text);
    }

    pub(crate) fn note(&self, text: String) {
        self.post(Notice::Note { cell: self.cell, topic: Topic::Damage, text });
    }

    pub(crate) fn post(&self, notice: Notice) {
        if self.is_guarded() {
            self.notifier.post(notice);
        }
    }
}

/// Refuses a history that was copied from another plant or cell. A signature names both.
fn check_signers(
    network: &dyn Network,
    cell: &str,
    path: &Path,
    history: &History,
) -> Result<(), Error> {
    let mut heads = history.newest_heads().to_vec();
    // An archive that ends with a full segment leaves none in the tail.
    if heads.is_empty()
        && let Some(last) = history.summary().len().checked_sub(1)
    {
        heads = Snapshot::open(path).and_then(|it| it.heads(segment_of(last))).unwrap_or_default();
    }
    if heads.is_empty() || heads.iter().any(|head| network.is_genuine(cell, head)) {
        return Ok(());
    }
    Err(Error::ForeignHistory { dir: path.to_owned(), cell: cell.to_owned() })
}
