//! One copy of one cell's chain, wherever its parts are stored.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use qgate_chain::{Hash, Outcome, Record, Summary, WallTime};
use qgate_history::{
    BLOCK_RECORDS, Block, Damage, Flaw, Records, SEGMENT_RECORDS, Scope, Segment, SignedHead,
    Snapshot, block_of, segment_of,
};
use qgate_store::format::RecordBuffer;
use rayon::prelude::*;

use crate::cache::RunCache;
use crate::error::Error;
use crate::log::Note;
use crate::revisions::StoredRevisions;
use crate::search::{Budget, Gap, InForce};
use crate::signers::Signers;

/// One copy of a chain. It's read in *runs*, which are cut where whole blocks are.
#[derive(Clone)]
pub struct Chain {
    cell: String,
    place: String,
    snapshot: Arc<Snapshot>,
    /// The older runs of an export.
    packed: Vec<Arc<Block>>,
    /// What an export says of releases and losses in its time, whose notes may lie outside it.
    stated_holes: Vec<Gap>,
    /// An export says that its records are of a time in which each break was recorded.
    pub(crate) states_breaks: bool,
    /// What an export says is in force at its first record.
    pub(crate) stated_revision: Option<InForce>,
    /// Since when the node whose copy this is has released the cell, if it has.
    pub(crate) released_since: Option<WallTime>,
    /// Those that lie beside it.
    pub(crate) revisions: StoredRevisions,
    /// Whose outlines count. A reader without keys takes any, and `verify` makes sure that it may.
    pub(crate) outliners: Option<Arc<Signers>>,
    /// What its readers' memory is charged to.
    pub(crate) budget: Budget,
    /// The runs after those or the segments: from the tail and the write-ahead log, or from an export.
    recent: Vec<Arc<Records>>,
    /// The whole copy, if this is only its beginning.
    uncut: Option<Arc<Chain>>,
    /// Heads that the snapshot doesn't hold.
    heads: Vec<SignedHead>,
    /// Why the chain ends where it does, if not because there is no more.
    damage: Option<Damage>,
    open_segments: Arc<Mutex<VecDeque<Arc<Segment>>>>,
    decoded: Arc<RunCache<Records>>,
    /// The first read that its storage failed.
    unread: Arc<OnceLock<String>>,
    /// The first damage that a read has met, even if its reader went on.
    met: Arc<OnceLock<Damage>>,
}

const OPEN_SEGMENTS_MAX: usize = 4;

impl Chain {
    /// The indexes of the records that this copy holds.
    pub fn range(&self) -> Range<u64> {
        let stored = match self.packed.first() {
            Some(first) => first.range(),
            None => self.snapshot.range(),
        };
        match (self.recent.first(), self.recent.last()) {
            (Some(first), Some(last)) if stored.is_empty() => first.range().start..last.range().end,
            (_, Some(last)) => stored.start..last.range().end,
            (_, None) => stored,
        }
    }

    pub(crate) fn new(cell: &str, place: String, snapshot: Snapshot) -> Self {
        let fresh = snapshot.range().end == 0;
        let recent = snapshot.recent().cloned().or_else(|| fresh.then(Records::default));
        Self {
            cell: cell.to_owned(),
            place,
            recent: recent.map(Arc::new).into_iter().collect(),
            packed: Vec::new(),
            stated_holes: Vec::new(),
            states_breaks: false,
            stated_revision: None,
            released_since: None,
            revisions: StoredRevisions::of([]),
            outliners: None,
            budget: Budget::default(),
            uncut: None,
            heads: Vec::new(),
            damage: snapshot.damage().cloned(),
            snapshot: Arc::new(snapshot),
            open_segments: Arc::default(),
            unread: Arc::default(),
            met: Arc::default(),
            decoded: Arc::new(RunCache::new(0)),
        }
    }

    /// An empty part of a chain, whose first record will be `first`.
    pub(crate) fn starting_at(cell: &str, place: String, first: u64, prev: Hash) -> Self {
        let recent = vec![Arc::new(Records::new(first, prev))];
        Self { recent, ..Self::new(cell, place, Snapshot::default()) }
    }

    /// Its first `len` records, of which it must hold the last.
    pub(crate) fn cut_at(&self, len: u64) -> Result<Self, Error> {
        let run = self.run(len - 1)?;
        let recent = vec![Arc::new(Records::new(run.range().start, run.prev()))];
        let mut cut = Self { recent, uncut: Some(Arc::new(self.clone())), ..self.clone() };
        run.iter().filter(|it| it.index < len).for_each(|it| cut.push(it.index, it.body, it.hash));
        Ok(cut)
    }

    /// With any records that were cut off, which lead to its longest head.
    pub(crate) fn uncut(&self) -> &Self {
        self.uncut.as_deref().unwrap_or(self)
    }

    /// Where the records end that it reads from segments.
    pub(crate) fn blocks_end(&self) -> u64 {
        match self.recent.first() {
            Some(run) if self.uncut.is_some() => run.range().start,
            _ => self.snapshot.blocks_end(),
        }
    }

    /// The start of the hash of the first `len` records, if this copy shows it. Damage there is an
    /// error only for a reader that gets to it.
    pub fn tag_at(&self, len: u64) -> Option<u64> {
        Some(self.hash_at(len).ok()??.tag())
    }

    /// Keeps up to `capacity` runs once they are decoded, for a reader that looks at each again.
    pub(crate) fn keeping_runs(self, capacity: usize) -> Self {
        Self { decoded: Arc::new(RunCache::new(capacity)), ..self }
    }

    /// Ignores the outlines that none of `signers` has signed.
    pub(crate) fn trusting(self, signers: Option<Signers>) -> Self {
        Self { outliners: signers.map(Arc::new), ..self }
    }

    /// Makes room for a reader that has gone back to earlier runs.
    pub(crate) fn forget_runs(&self) {
        self.decoded.clear();
    }

    /// A deleted file keeps its room for as long as it is open.
    pub(crate) fn close_segments(&self) {
        self.open_segments.lock().expect("no holder panics").clear();
    }

    /// Adds the records of the write-ahead log that the history doesn't hold yet.
    pub(crate) fn extend(&mut self, log: &RecordBuffer) {
        let len = self.range().end;
        if log.first() > len || self.recent.is_empty() {
            self.damage.get_or_insert(Flaw::Missing.at(len));
        }
        for (index, (hash, body)) in (len..).map_while(|index| Some((index, log.get(index)?))) {
            self.push(index, body, hash);
        }
    }

    /// Adds a record that was stored with its index and hash, unless the chain is damaged by now.
    pub(crate) fn push(&mut self, index: u64, body: &[u8], hash: Hash) {
        let (Some(last), None) = (self.recent.last(), &self.damage) else { return };
        let (run, head) = (last.range(), last.head());
        if index != run.end {
            self.damage = Some(Flaw::Misplaced.at(run.end));
        } else {
            if index == block_of(index) && !run.is_empty() {
                self.recent.push(Arc::new(Records::new(index, head)));
            }
            let last = self.recent.last_mut().expect("there is a run");
            self.damage = Arc::make_mut(last).push_stored(body, hash).err();
        }
    }

    /// Compresses all but the last run of an export, so that a long one fits in memory.
    pub(crate) fn pack(&mut self) {
        let whole = Vec::from_iter(self.recent.drain(..self.recent.len().saturating_sub(1)));
        self.packed.par_extend(whole.par_iter().map(|run| Arc::new(Block::encode(run))));
    }

    pub(crate) fn state_holes(&mut self, holes: Vec<Gap>) {
        self.stated_holes = holes;
    }

    pub(crate) fn is_export(&self) -> bool {
        self.stated_revision.is_some()
    }

    pub(crate) fn stated_holes(&self) -> &[Gap] {
        &self.stated_holes
    }

    /// Ends the chain here, unless it has ended already.
    pub(crate) fn spoil(&mut self, flaw: Flaw) {
        let len = self.range().end;
        self.damage.get_or_insert(flaw.at(len));
    }

    pub(crate) fn add_head(&mut self, head: SignedHead) {
        self.heads.push(head);
    }

    pub(crate) fn cell(&self) -> &str {
        &self.cell
    }

    pub(crate) fn place(&self) -> &str {
        &self.place
    }

    pub(crate) fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// The damage at which the chain ends, if any.
    pub fn damage(&self) -> Option<&Damage> {
        self.damage.as_ref()
    }

    /// The first index of the block of each run that has records in `range`.
    pub(crate) fn runs(&self, range: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        self.cuts(range, BLOCK_RECORDS)
    }

    /// The runs before that of record `index`, as far as `records` reach back, newest first.
    pub(crate) fn runs_before(
        &self,
        index: u64,
        records: u64,
    ) -> impl DoubleEndedIterator<Item = u64> + use<> {
        let block = block_of(index);
        Vec::from_iter(self.runs(block.saturating_sub(records)..block)).into_iter().rev()
    }

    /// The first index of each segment, written or not, that has records in `range`.
    pub(crate) fn segments(&self, range: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        self.cuts(range, SEGMENT_RECORDS)
    }

    /// The checked run that holds record `index`.
    pub(crate) fn run(&self, index: u64) -> Result<Arc<Records>, Error> {
        if index < self.blocks_end() {
            return self.decoded.get(block_of(index), || {
                self.segment(segment_of(index))?.records(index).map_err(|error| self.locate(error))
            });
        }
        if let Some(block) =
            self.packed.get(self.packed.partition_point(|it| it.range().end <= index))
        {
            return self
                .decoded
                .get(block_of(index), || block.decode().map_err(|it| self.damaged(it)));
        }
        let run = self.recent.get(self.recent.partition_point(|run| run.range().end <= index));
        run.cloned().ok_or_else(|| self.damaged(Flaw::Missing.at(index)))
    }

    /// Whether the run of record `index` is worth reading for a record that `is_wanted`. Finding that
    /// out costs less than reading it, since no link is checked.
    pub(crate) fn may_have(
        &self,
        index: u64,
        is_wanted: impl Fn(&Record<'_>) -> bool,
    ) -> Result<bool, Error> {
        if index >= self.blocks_end() {
            return Ok(true);
        }
        let mut has_one = false;
        let is_sound = self.block(index)?.skim(|record| has_one = has_one || is_wanted(record));
        Ok(has_one || !is_sound)
    }

    /// Shows `visit` each of `records` with its index. Only checksums vouch for those in segments.
    pub(crate) fn skim(
        &self,
        records: Range<u64>,
        mut visit: impl FnMut(u64, &Record<'_>),
    ) -> Result<(), Error> {
        let mut visit = |index, record: &Record<'_>| {
            if records.contains(&index) {
                visit(index, record);
            }
        };
        for first in self.runs(records.clone()) {
            if first >= self.blocks_end() {
                self.run(first)?.iter().for_each(|linked| visit(linked.index, &linked.record()));
                continue;
            }
            let (block, mut index) = (self.block(first)?, first);
            if !block.skim(|record| {
                visit(index, record);
                index += 1;
            }) {
                return Err(self.damaged(Flaw::Corrupt("block").within(block.range())));
            }
        }
        Ok(())
    }

    /// The stored block of a segment that holds record `index`.
    pub(crate) fn block(&self, index: u64) -> Result<Block, Error> {
        self.segment(segment_of(index))?.block(index).map_err(|error| self.locate(error))
    }

    /// A run, for a reader of several copies. A block with the very bytes of one that is in
    /// `checked` isn't decoded again.
    pub(crate) fn shared_run(
        &self,
        index: u64,
        checked: &mut Vec<(Block, Arc<Records>)>,
    ) -> Result<Arc<Records>, Error> {
        if index >= self.blocks_end() {
            return self.run(index);
        }
        let block = self.block(index)?;
        if let Some((_, run)) = checked.iter().find(|(other, _)| *other == block) {
            return Ok(Arc::clone(run));
        }
        let run = Arc::new(block.decode().map_err(|damage| self.damaged(damage))?);
        checked.push((block, Arc::clone(&run)));
        Ok(run)
    }

    /// The runs that have records in `range`, each checked to follow from the one before.
    pub fn walk(&self, range: Range<u64>) -> impl Iterator<Item = Result<Arc<Records>, Error>> {
        let mut head = None;
        self.runs(range).map(move |index| {
            let run = self.run(index)?;
            match head.replace(run.head()) {
                Some(head) if head != run.prev() => Err(self.damaged(Flaw::Unlinked.at(index))),
                _ => Ok(run),
            }
        })
    }

    /// The block and the scope of each run in the segment that starts at `first`.
    pub(crate) fn scopes(&self, first: u64) -> Result<Vec<(u64, Scope)>, Error> {
        let mut scopes = Vec::new();
        if first < self.blocks_end() {
            scopes.extend(self.segment(first)?.scopes().filter(|it| it.0 < self.blocks_end()));
        }
        let packed = self.packed.iter().map(|block| (block_of(block.range().start), block.scope()));
        scopes.extend(packed.filter(|&(run, _)| segment_of(run) == first));
        let recent = self.recent.iter().filter(|run| segment_of(run.range().start) == first);
        let recent = recent.filter(|run| !run.range().is_empty());
        scopes.extend(recent.map(|run| (block_of(run.range().start), Scope::of(run))));
        Ok(scopes)
    }

    /// The hash of the first `len` records, if this copy shows it.
    pub(crate) fn hash_at(&self, len: u64) -> Result<Option<Hash>, Error> {
        match len.checked_sub(1).filter(|last| self.range().contains(last)) {
            Some(last) => Ok(self.run(last)?.head_at(len)),
            None => Ok(None),
        }
    }

    /// Refuses a copy whose first `len` records are not those that the cell's quorum gave `tag` for.
    pub(crate) fn check_tag(&self, len: u64, tag: Option<u64>) -> Result<(), Error> {
        match tag.and_then(|tag| Some(self.tag_at(len)? == tag)) {
            Some(false) => Err(Error::Refused(format!(
                "its copy of {} is not the chain that the cell's quorum has; read another node's",
                self.cell
            ))),
            _ => Ok(()),
        }
    }

    /// The time, if any, whose forwarded writes are all among `records`, by the nodes' clocks.
    pub(crate) fn period(
        &self,
        records: Range<u64>,
    ) -> Result<Option<(WallTime, WallTime)>, Error> {
        let Some(from) = self.start_of_period(records.clone())? else { return Ok(None) };
        let from = WallTime(from.0.saturating_add(self.longest_earlier_wait(&records)?.into()));
        // No record is logged before its time.
        for run in Vec::from_iter(self.runs(records.clone())).into_iter().rev() {
            let run = self.run(run)?;
            let held = run.iter().filter(|linked| records.contains(&linked.index));
            if let Some(last) = held.filter_map(|linked| linked.record().time()).last() {
                return Ok(Some((from, last.max(from))));
            }
        }
        Ok(None)
    }

    /// How long a write from before `records` waited at most, if its outcome is among them. It may
    /// have been sent that long after it was logged.
    fn longest_earlier_wait(&self, records: &Range<u64>) -> Result<u32, Error> {
        let mut longest = 0;
        for first in self.segments(records.clone()).filter(|_| records.start > 0) {
            for (run, scope) in self.scopes(first)? {
                if scope.settles_from >= records.start || run < block_of(records.start) {
                    continue;
                }
                for linked in self.run(run)?.iter().filter(|it| records.contains(&it.index)) {
                    let Record::Outcomes(outcomes) = linked.record() else { continue };
                    for (_, outcome) in outcomes.filter(|(of, _)| *of < records.start) {
                        if let Outcome::Forwarded { waited_us, .. } = outcome {
                            longest = longest.max(waited_us);
                        }
                    }
                }
            }
        }
        Ok(longest)
    }

    /// A moment by which all the records before `records` had been logged. A refused write or a note
    /// may be logged long after its time, so only a new leader or the sending of a write shows one.
    fn start_of_period(&self, records: Range<u64>) -> Result<Option<WallTime>, Error> {
        let mut arrivals = BTreeMap::new();
        for run in self.walk(records.clone()) {
            for linked in run?.iter().filter(|linked| records.contains(&linked.index)) {
                match linked.record() {
                    Record::Term { time, .. } => return Ok(Some(time)),
                    Record::Write(write) => _ = arrivals.insert(linked.index, write.time),
                    Record::Outcomes(outcomes) => {
                        for (of, outcome) in outcomes {
                            if let (Some(time), Outcome::Forwarded { waited_us, .. }) =
                                (arrivals.remove(&of), outcome)
                            {
                                return Ok(Some(WallTime(time.0.saturating_add(waited_us.into()))));
                            }
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(None)
    }

    /// The stored heads that end in the segment that starts at `first`, shortest first.
    pub(crate) fn heads(&self, first: u64) -> Result<Vec<SignedHead>, Error> {
        let mut heads = self.snapshot.heads(first).map_err(|error| self.locate(error))?;
        heads.extend(self.heads.iter().filter(|head| head.segment() == first).cloned());
        heads.sort_by_key(|head| head.len);
        Ok(heads)
    }

    /// How many records the longest of a folder's newest heads covers, unchecked.
    pub(crate) fn signed_len(&self) -> u64 {
        self.snapshot.newest_heads().iter().map(|head| head.len).max().unwrap_or(0)
    }

    /// The index of the first write without an outcome, or else the chain's length.
    pub(crate) fn settled_len(&self) -> Result<u64, Error> {
        if !self.snapshot.has_tail() {
            return Ok(self.range().end);
        }
        let mut summary = self.snapshot.summary_at(self.blocks_end())?;
        for linked in self.recent.iter().flat_map(|run| run.iter()) {
            summary.apply(&linked.record(), linked.hash);
        }
        Ok(summary.open().next().map_or(summary.len(), |write| write.index))
    }

    /// The newest summary that is stored, which is an empty one in an export.
    pub(crate) fn last_summary(&self) -> Result<Summary, Error> {
        let len = match self.snapshot.range().end.min(self.range().end) {
            _ if self.snapshot.has_tail() => self.blocks_end(),
            0 => return Ok(Summary::default()),
            end => segment_of(end - 1),
        };
        self.snapshot.summary_at(len).map_err(|error| self.locate(error))
    }

    /// The runs from record `first` on that are worth reading for a record that `is_wanted`.
    pub(crate) fn runs_with(
        &self,
        first: u64,
        is_wanted: impl Fn(&Record<'_>) -> bool + Copy,
    ) -> impl Iterator<Item = Result<Arc<Records>, Error>> {
        self.runs(first..u64::MAX).filter_map(move |run| {
            self.may_have(run, is_wanted)
                .and_then(|has| has.then(|| self.run(run)).transpose())
                .transpose()
        })
    }

    /// Where the writes begin that may have followed the loss which is noted at index `len`. Before
    /// format 6, such writes could precede its note, but no outcome could.
    pub(crate) fn loss_at(&self, len: u64) -> Result<u64, Error> {
        for run in Vec::from_iter(self.runs(0..len)).into_iter().rev() {
            let mut last = None;
            self.skim(run..len.min(block_of(run) + BLOCK_RECORDS), |index, record| {
                last = matches!(record, Record::Outcomes(_)).then_some(index).or(last);
            })?;
            if let Some(index) = last {
                return Ok(index);
            }
        }
        Ok(self.range().start)
    }

    /// The newest format of its records, if it is a node's own copy.
    pub(crate) fn version(&self) -> u16 {
        self.recent.iter().map(|run| run.version()).fold(self.snapshot.version(), u16::max)
    }

    /// Says that the records before this copy's first are needed.
    pub(crate) fn archived(&self) -> Error {
        match self.gap_at_start() {
            gap @ Gap::Pruned { .. } => Error::Refused(Note::new(&self.cell, gap).to_string()),
            _ => self.locate(qgate_history::Error::Archived(self.range().start)),
        }
    }

    /// Where the records before this copy's first are.
    pub(crate) fn gap_at_start(&self) -> Gap {
        match self.snapshot.pruned() {
            Some(_) => Gap::Pruned { pruned_before: self.range().start },
            None => Gap::Archived { archived_before: self.range().start },
        }
    }

    /// Says which copy of which chain has this damage, and remembers it.
    pub(crate) fn damaged(&self, damage: Damage) -> Error {
        self.met.get_or_init(|| damage.clone());
        Error::Damaged { cell: self.cell.clone(), place: self.place.clone(), damage }
    }

    /// Says which copy of which chain an error is about.
    pub(crate) fn locate(&self, error: qgate_history::Error) -> Error {
        match error {
            qgate_history::Error::Damaged(damage) => self.damaged(damage),
            qgate_history::Error::Archived(first) => {
                Error::Archived { cell: self.cell.clone(), place: self.place.clone(), first }
            }
            other => {
                // A file may have been offloaded meanwhile.
                let has_failed = matches!(&other, qgate_history::Error::Io { cause, .. } if cause.kind() != ErrorKind::NotFound);
                let error = Error::from(other);
                if has_failed && !error.is_cold() {
                    _ = self.unread.set(error.to_string());
                }
                error
            }
        }
    }

    /// Fails if any read has. A reader passes over damage outside its range, but a busy store may
    /// have kept it from a release or a revision there.
    pub(crate) fn check_reads(&self) -> Result<(), Error> {
        let failure = |why: &String| Error::File {
            place: self.cell.clone(),
            cause: io::Error::other(why.clone()),
        };
        self.unread.get().map(failure).map_or(Ok(()), Err)
    }

    /// What an answer must say if its reader has passed over damage, where any note may lie.
    pub(crate) fn passed_damage(&self) -> Option<Gap> {
        self.met.get().map(|it| Gap::Damaged { from: it.records.start })
    }

    /// Fails if any read has, or has met damage. It ends an answer that can't bear such a note.
    pub(crate) fn check_whole(&self) -> Result<(), Error> {
        self.check_reads()?;
        self.met.get().map_or(Ok(()), |it| Err(self.damaged(it.clone())))
    }

    fn cuts(&self, range: Range<u64>, size: u64) -> impl Iterator<Item = u64> + use<> {
        let held = self.range();
        let (start, end) = (range.start.max(held.start), range.end.min(held.end));
        let start = if start < end { start - start % size } else { end };
        (start..end).step_by(size as usize)
    }

    pub(crate) fn segment(&self, first: u64) -> Result<Arc<Segment>, Error> {
        let open = || self.open_segments.lock().expect("no holder panics");
        if let Some(segment) = open().iter().find(|segment| segment.range().start == first) {
            return Ok(Arc::clone(segment));
        }
        let segment = Arc::new(self.snapshot.segment(first).map_err(|error| self.locate(error))?);
        let mut open = open();
        open.truncate(OPEN_SEGMENTS_MAX - 1);
        open.push_front(Arc::clone(&segment));
        Ok(segment)
    }
}
