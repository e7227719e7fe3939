//! Copies sealed segments to an archive, checks the copies, and only then lets local ones go.
//!
//! A node never changes a sealed segment's records, so this is safe beside a running one. All nodes
//! cut a chain alike, so they can share one archive, which then holds each record once. A segment that
//! is slow to fill is also copied in parts as it grows.
//!
//! Nothing is added to an archive before its hashes show that it holds the same chain.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use qgate_chain::{Hash, Record, WallTime};
use qgate_config::keys::{Marks, Roster};
use qgate_config::{Plant, PublicKeys};
use qgate_history::{
    Block, Damage, FileName, Flaw, Folder, Outline, Part, Parts, Records, SEGMENT_RECORDS,
    SignedHead, Snapshot, Storage, block_of, segment_of, start_among,
};

use crate::chain::Chain;
use crate::error::{Error, at};
use crate::location::Location;
use crate::log::Utc;
use crate::mounts::{self, ARCHIVE_MARK, Share};
use crate::prune::Start;
use crate::revisions::StoredRevisions;
use crate::search::{Remote, Standing};
use crate::signers::{SIGNERS_MIN, Signers, are_recent, claimed_heads, reach, signed_part};
use crate::source::{self, Source};
use crate::witness;

/// A younger draft in the archive may be one that another node is writing.
const DRAFT_AGE_MAX: Duration = Duration::from_hours(12);
/// A cell that fills a segment sooner needs no parts, which would double the room that it takes.
const PARTS_AFTER: Duration = Duration::from_hours(12);
/// An end that is unsigned for longer awaits a node that is down, and mustn't fail every run.
const SIGNED_WITHIN: Duration = Duration::from_secs(60);

/// How many of a cell's archived segments each run reads again. All of them could take days.
const RECHECKED_SEGMENTS: usize = 4;

/// What a node's write-ahead log may grow to while the node catches up under load.
pub const WORKING_ROOM_MIB: u64 = 100;

/// Archives the cells of one node's folder.
pub struct Archiver<'a> {
    plant: &'a Plant,
    keys: PublicKeys,
    data: &'a Path,
    source: Source,
    /// Each cell's newest heads from before `source` read the log. A running node soon replaces them
    /// by heads for records that this reading lacks.
    heads: BTreeMap<String, Vec<SignedHead>>,
    archive: &'a Location,
    /// An empty file in the node's folder, whose name says that the archive's folder has been used.
    used_mark: Option<PathBuf>,
    /// The archive's folder, unless it is in a bucket.
    share: Option<Share>,
    /// The node's own account of where its cells are.
    roster: Roster,
    /// The last run in which the node took part, as of before `source` read the log.
    last_run: Option<u64>,
    /// Whether each cell's quorum has this folder's chain, if it has said.
    confirmed: BTreeMap<String, bool>,
    needs_quorum: bool,
}

/// What was done for one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Archived {
    /// How many segments were copied.
    pub copied: u64,
    /// How many records of the growing segment were copied.
    pub recent: u64,
    /// How many segments were deleted from the node's folder.
    pub released: u64,
    /// Why the oldest records that the folder still holds weren't released.
    pub kept: Kept,
}

/// Why records stay in a node's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say what each variant is")]
pub enum Kept {
    #[error("only full segments are released, and the newest has {0} of {SEGMENT_RECORDS} records")]
    Unsealed(u64),
    #[error("this copy lacks two nodes' signatures near record {0}, where a segment ends")]
    Unsigned(u64),
    #[error("the oldest segment has a record from {}, which is too recent", Utc(*.0))]
    Recent(WallTime),
    #[error("nothing is released without --keep-days")]
    NotAsked,
    #[error("the archive may be a bare mount point")]
    Unproven,
    #[error("the cell has left this node, so only its present nodes add to the archive")]
    Moved,
    #[error("this copy doesn't reach the record at which the pruned archive begins")]
    Behind,
    #[error(
        "only retired keys vouch for the archive's starting point, and this copy lacks its note"
    )]
    Unnoted,
}

/// Why one cell wasn't archived.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say what each variant is")]
pub enum Failure {
    #[error(
        "{place} holds other records before record {len} than this node; after an accepted loss it may have their only copy, so move it to a safe place and make an empty folder for it"
    )]
    OtherChain { place: String, len: u64 },
    #[error(
        "{place}/{} has signatures of another chain, such as one from before a restore; move that file to a safe place, and run this again",
        FileName::Heads(*.first)
    )]
    OtherHeads { place: String, first: u64 },
    #[error(
        "{place} lacks the records before {first}, which this node no longer holds; mount the archive, or copy the cell's files there from the earlier one"
    )]
    Gap { place: String, first: u64 },
    #[error(
        "{place} had other records from {first} on than the cell's chain; they may be of a chain that was given up, and are now in its folder `damaged`; run this again"
    )]
    SetAside { place: String, first: u64 },
    #[error(
        "{place} still had records from {first} on, which the archive has pruned; no hash shows that they are of the cell's chain, so they are now in its folder `damaged`; delete them there unless they are evidence, and run this again"
    )]
    PrunedLeftover { place: String, first: u64 },
    #[error(
        "{place} was damaged at {damage}, and now has the archive's copy of that segment; the damaged one is in its folder `damaged`; check the disk, and run this again"
    )]
    Mended { place: String, damage: Damage },
    #[error(
        "{cell} has left this node, whose copy of it differs from {place}; after an accepted loss this may be the only copy of some records, so move history/{cell} out of the data folder to a safe place"
    )]
    Superseded { cell: String, place: String },
    #[error(
        "{place} holds another chain than this node, and that one went on after a loss which this node has missed; keep the archive, and see what `qgate status` says of the running node"
    )]
    MissedLoss { place: String },
    #[error(
        "this node has halted in {cell}, since its peers hold another chain, so its copy is not archived; `qgate status` says what to do"
    )]
    Halted { cell: String },
    #[error(
        "{cell} or this node has gone on without this data folder, so it may hold a chain that was given up; start the node on it first, or archive it to an empty place with --without-quorum"
    )]
    Outdated { cell: String },
    #[error(
        "no quorum of {cell} confirms this data folder, so its newer records are not archived; run this again once two nodes are up, or add --without-quorum if you know that the cell hasn't gone on without it"
    )]
    Unconfirmed { cell: String },
    #[error(
        "{place} begins at record {first}, which this node's copy doesn't reach, so nothing was archived; if the node is catching up, run this again, but if the cell has begun afresh, move that folder to a safe place and make an empty one"
    )]
    BeforeStart { place: String, first: u64 },
    #[error("the last records of the removed cell {cell} aren't signed yet; run this again")]
    Unfinished { cell: String },
    #[error(transparent)]
    Other(#[from] Error),
}

impl From<qgate_history::Error> for Failure {
    fn from(error: qgate_history::Error) -> Self {
        Self::Other(error.into())
    }
}

impl<'a> Archiver<'a> {
    /// Opens the folder `data`. The archive must exist, and still have some cell's folder if it has
    /// been used from here, so that a share that isn't mounted can't be mistaken for an empty archive.
    pub fn open(plant: &'a Plant, data: &'a Path, archive: &'a Location) -> Result<Self, Error> {
        if !source::is_node_folder(data) {
            return Err(qgate_store::Error::NotAFolder(data.to_owned()).into());
        }
        let share = archive.path().map(Share::open).transpose().map_err(at(archive))?;
        let (folders, mut used_mark) = (archive.folders()?, None);
        if let Some(path) = archive.path() {
            let path = path.canonicalize().map_err(at(archive))?;
            if path.ancestors().any(source::is_node_folder) {
                return Err(Error::Refused(format!("{archive} is inside a node's data folder")));
            }
            if let Some(point) = mounts::find_unmounted(&path).map_err(at(archive))? {
                let point = point.display();
                return Err(Error::Refused(format!("{point} is in /etc/fstab but isn't mounted")));
            }
            let place = Hash::ZERO.link(path.as_os_str().as_encoded_bytes()).tag();
            used_mark = Some(data.join(format!("archived-to-{place:016x}")));
        }
        let (keys, source) = (PublicKeys::load(plant)?, Source::open(&data.into(), None)?);
        source.check_plant(&keys)?;
        if used_mark.as_deref().is_some_and(Path::exists)
            && let Some(cell) = source.cells().first()
            && !source.cells().iter().any(|cell| folders.contains(cell))
        {
            return Err(Error::Refused(format!(
                "{archive} has lost all that was archived there; mount it, or make the folder \
                 {archive}/{cell} to start afresh"
            )));
        }
        archive.path().map(qgate_store::confirmed_level).transpose()?;
        let mut heads = BTreeMap::new();
        for cell in source.cells() {
            // Whatever is wrong with a history is reported when its turn comes.
            if let Ok(snapshot) = Snapshot::open(&source::histories(data).join(cell)) {
                heads.insert(cell.clone(), snapshot.newest_heads().to_vec());
            }
        }
        let marks = source.owner().map(|owner| Marks::of(plant, keys.plant_id(), &owner.node));
        let last_run = marks.and_then(|it| it.last_run());
        let (source, roster) = (source.reopen()?, Roster::load(data)?.unwrap_or_default());
        Ok(Self {
            plant,
            keys,
            data,
            source,
            heads,
            archive,
            used_mark,
            share,
            roster,
            last_run,
            confirmed: BTreeMap::new(),
            needs_quorum: true,
        })
    }

    fn is_proven(&self) -> bool {
        self.share.as_ref().is_none_or(|share| share.is_proven)
    }

    /// Refuses to go on if the archive's folder is no longer the one that the run began with, or
    /// lacks one of these files of `cell`.
    fn check_share(&self, cell: &str, files: &[FileName]) -> Result<(), Error> {
        let is_there = |share: &Share| {
            let has = |name: &FileName| share.has(&Path::new(cell).join(name.to_string()));
            share.is_in_place() && files.iter().all(has)
        };
        self.share.as_ref().is_none_or(is_there).then_some(()).ok_or_else(|| {
            let archive = self.archive;
            Error::Refused(format!(
                "{archive} was unmounted or replaced during this run, so the node keeps its records; \
                 mount it, and run this again"
            ))
        })
    }

    /// Deletes the node's copy of a segment that has just been read back from the archive.
    fn release(&self, chain: &Chain, folder: &Folder, first: u64) -> Result<(), Error> {
        self.check_share(chain.cell(), &[FileName::Segment(first), FileName::Heads(first)])?;
        chain.close_segments();
        Ok(folder.release(first + SEGMENT_RECORDS)?)
    }

    /// Refuses an archive to which nothing is released, since a share may be missing from it.
    pub fn check_proven(&self) -> Result<(), Error> {
        let archive = self.archive;
        self.is_proven().then_some(()).ok_or_else(|| {
            Error::Refused(format!(
                "no share or disk is mounted on {archive}, so nothing is released to it; mount it, or \
                 if that folder is the archive, make an empty file {archive}/{ARCHIVE_MARK}"
            ))
        })
    }

    /// How many MiB the node's disk has free, if that is less than a busy node needs.
    pub fn scarce_room(&self) -> Option<u64> {
        let disk = rustix::fs::statvfs(self.data).ok()?;
        Some((disk.f_bavail * disk.f_frsize) >> 20).filter(|&free| free < WORKING_ROOM_MIB)
    }

    /// A node that a cell has left would never hear that its copy was given up in a loss.
    fn has_left(&self, cell: &str) -> bool {
        let known = self.roster.placement(cell).zip(self.source.owner());
        known.is_some_and(|(placement, owner)| !placement.has(&owner.node))
    }

    /// The name of the node whose folder this is.
    pub fn node(&self) -> Option<&str> {
        Some(&self.source.owner()?.node)
    }

    /// Has it add records that no quorum has confirmed, as those of a last survivor. A lost machine
    /// that has come back looks the same, so only a person can ask for this.
    #[must_use]
    pub fn without_quorum(self) -> Self {
        Self { needs_quorum: false, ..self }
    }

    /// Holds the folder against each cell that has a quorum.
    pub fn consult(&mut self, remote: &Remote) {
        let cells = Vec::from_iter(self.cells().iter().map(String::as_str));
        let confirms = |cell: &str, standing: &Standing| {
            standing.doubt.is_none().then_some(())?;
            let mut fit = standing.candidates.iter().filter(|it| it.is_fit && it.keeps);
            // All nodes of a removed cell have answered, and none has anything to add to it.
            let has_ended = standing.is_removed && fit.clone().next().is_none();
            if has_ended || fit.clone().any(|it| Some(&*it.node) == self.node()) {
                return Some(true);
            }
            let chain = self.source.chain(cell).ok()?;
            let len = chain.range().end.min(standing.owed);
            let theirs = fit.find_map(|it| witness::hash_on(remote, &it.node, cell, len))?;
            Some(chain.hash_at(len).ok()?? == theirs)
        };
        let standings = remote.standings(&cells).into_iter();
        let words = standings.filter_map(|(cell, it)| confirms(&cell, &it).map(|it| (cell, it)));
        self.confirmed = words.collect();
    }

    /// Whether the marks in the key folder name a run that this data folder hasn't been through.
    fn is_outdated(&self) -> bool {
        self.last_run.zip(self.source.log()).is_some_and(|(run, log)| !log.runs.contains(&run))
    }

    /// The cells in the folder.
    pub fn cells(&self) -> &[String] {
        self.source.cells()
    }

    /// Copies the plant's revisions, whose keys and tags a reader of the archive needs. It reads a few
    /// again, and names those that are damaged there.
    pub fn archive_revisions(&self) -> Result<Vec<String>, Error> {
        let own = self.source.revisions();
        own.copy_to(self.archive)?;
        match own.ids()?.is_empty() {
            true => Ok(Vec::new()),
            false => StoredRevisions::of([self.archive]).damaged(RECHECKED_SEGMENTS),
        }
    }

    /// Copies the cell's sealed segments that two nodes have signed, and a slow segment's new
    /// records. With `release_before`, it deletes the oldest whose records are all older than that.
    pub fn archive(
        &self,
        cell: &str,
        release_before: Option<Timestamp>,
    ) -> Result<Archived, Failure> {
        self.check_share(cell, &[])?;
        let storage = self.archive.storage(cell);
        let mut names = storage.list()?;
        let archived = loop {
            let archived = self.copy_and_release(cell, &names, release_before);
            let Err(Failure::Other(_)) = archived else { break archived };
            self.check_share(cell, &[])?;
            // A prune may have deleted what this run was reading.
            match storage.list() {
                Ok(newer) if start_among(&newer) > start_among(&names) => names = newer,
                _ => break archived,
            }
        };
        let archived = archived.map_err(|failure| {
            let Failure::Other(Error::Damaged { damage, .. }) = &failure else { return failure };
            self.mend(cell, damage.segment()).ok().flatten().unwrap_or(failure)
        });
        if let Some((mark, place)) = self.used_mark.as_ref().zip(self.archive.path())
            && place.join(cell).exists()
        {
            // Whoever can't write to the node's folder can't release anything from it either.
            let _ = File::create_new(mark).and_then(|mark| mark.sync_all());
            self.mark_level(place)?;
        }
        archived
    }

    /// An earlier program would take a confirmed node's records for damage.
    fn mark_level(&self, place: &Path) -> Result<(), Error> {
        let level = qgate_store::confirmed_level(self.data)?;
        if level > qgate_store::confirmed_level(place)? {
            qgate_store::confirm_level(place, level)?;
        }
        Ok(())
    }

    /// Replaces the node's segment if it's damaged and the archive's leads to the node's next record.
    /// The node asks only its peers, which may have released theirs.
    fn mend(&self, cell: &str, first: u64) -> Result<Option<Failure>, Error> {
        let (chain, storage) = (self.source.chain(cell)?, self.archive.storage(cell));
        let (name, end) = (FileName::Segment(first), first + SEGMENT_RECORDS);
        if !chain.range().contains(&first) || !chain.range().contains(&end) {
            return Ok(None);
        }
        let Err(qgate_history::Error::Damaged(damage)) = chain.snapshot().check(first, || ())
        else {
            return Ok(None);
        };
        checked_copy(cell, &storage, first, Some(chain.run(end)?.prev()))?;
        let Some(file) = storage.read(name)? else { return Ok(None) };
        let folder = Folder(source::histories(self.data).join(cell));
        folder.keep_as_evidence(name)?;
        folder.put(name, &file)?;
        Ok(Some(Failure::Mended { place: folder.to_string(), damage }))
    }

    fn chain(&self, cell: &str) -> Result<Chain, Error> {
        let mut chain = self.source.chain(cell)?;
        for head in self.heads.get(cell).into_iter().flatten() {
            if !chain.heads(head.segment())?.contains(head) {
                chain.add_head(head.clone());
            }
        }
        Ok(chain)
    }

    fn copy_and_release(
        &self,
        cell: &str,
        names: &[FileName],
        release_before: Option<Timestamp>,
    ) -> Result<Archived, Failure> {
        let (mut chain, storage) = (self.chain(cell)?, self.archive.storage(cell));
        let folder = Folder(source::histories(self.data).join(cell));
        let signers = Signers::of(self.plant, &self.keys, cell);
        storage.remove_drafts(DRAFT_AGE_MAX)?;
        let mut present = BTreeSet::from_iter(names.iter().copied());
        // What a prune has yet to delete still counts, since that prune may be called off.
        let (pruned_len, _) = start_among(names);
        let (start, mut cold) = match start_of(cell, &storage, &present, &signers) {
            // Only a deletion rests on its word.
            Err(error) if error.is_cold() => {
                let is_needed = release_before.is_some() && chain.range().start < pruned_len;
                (None, is_needed.then_some(error))
            }
            start => (start?, None),
        };
        present.retain(|name| name.first() >= Some(pruned_len));
        let has_left = self.has_left(cell);
        check_may_archive((&chain, &folder), has_left, &storage, &present)?;
        // A node that the cell has left adds no records anyway.
        if !has_left {
            self.check_confirmed(&chain, &storage, &present)?;
        }
        // No hash can then show whether this is the archive's chain.
        if !has_left && (1..=pruned_len).contains(&chain.range().end) {
            return Err(Failure::BeforeStart { place: storage.to_string(), first: pruned_len });
        }
        let last_archived = segments_in(&present).last().copied();
        let (mut copied, mut released) = (0, 0);
        if release_before.is_some() && self.is_proven() {
            let release = |first| self.release(&chain, &folder, first);
            released = release_leftovers(&chain, &folder, &storage, &present, release)?;
            set_aside_pruned(&folder, start.as_ref().map_or(0, |_| pruned_len), &chain)?;
        }
        let (mut kept, mut archived_len) = (None, chain.range().start);
        if let Some(start) = &start {
            (archived_len, kept) =
                self.release_pruned((&chain, &folder), (start, pruned_len), release_before)?;
            released += (archived_len - chain.range().start) / SEGMENT_RECORDS;
            chain = self.chain(cell)?;
        }
        for first in chain.segments(pruned_len..archivable_len(&chain)?) {
            let end = first + SEGMENT_RECORDS;
            if has_left && Some(first) > last_archived {
                break;
            }
            kept = kept.or(self.why_kept(&chain, first, release_before)?);
            let absent = !present.contains(&FileName::Segment(first));
            let has_heads = present.contains(&FileName::Heads(first));
            let stays = kept.is_some() || cold.is_some();
            if !absent && has_heads && stays {
                continue;
            }
            if signers.prove(&chain, end)?.first().is_none_or(|shorter| shorter.len < end) {
                break;
            }
            self.check_share(cell, &[])?;
            if !has_heads {
                copy_heads(&chain, &*storage, first)?;
            }
            if absent {
                copy_segment(&chain, &folder, &*storage, first)?;
                copied += 1;
            }
            let copy = match checked_copy(cell, &storage, first, chain.hash_at(end)?) {
                // It can't be released unread, but the newer records must still be copied.
                Err(error) if error.is_cold() => {
                    cold = Some(error);
                    continue;
                }
                copy => copy?,
            };
            check_whole_heads((&chain, &copy), &*storage, first)?;
            if absent || !stays {
                copy_outlines(
                    &chain.clone().trusting(Some(signers.clone())),
                    &folder,
                    &*storage,
                    first,
                )?;
            }
            if !stays {
                check_same_heads(&chain, &storage, first)?;
                self.release(&chain, &folder, first)?;
                (released, archived_len) = (released + 1, end);
            }
        }
        let is_removed = self.plant.cells.iter().all(|listed| listed.name != cell);
        let rest = if archived_len > chain.range().start { &self.chain(cell)? } else { &chain };
        let adds_nothing = has_left || chain.snapshot().blocks_end() < pruned_len;
        let recent =
            if adds_nothing { 0 } else { copy_part(rest, &signers, &storage, is_removed)? };
        let turn = recheck(&chain, &storage, &present)?;
        unless_cold(keep_values(&folder, &storage, &signers, turn))?;
        self.check_share(cell, &[])?;
        cold.map_or(Ok(()), Err)?;
        if is_removed && !adds_nothing && awaits_signatures(rest, &storage)? {
            return Err(Failure::Unfinished { cell: cell.to_owned() });
        }
        let kept = kept.unwrap_or(match archived_len + SEGMENT_RECORDS {
            _ if has_left => Kept::Moved,
            end if end <= chain.snapshot().blocks_end() => Kept::Unsigned(end),
            _ => Kept::Unsealed(chain.range().end - archived_len),
        });
        Ok(Archived { copied, recent, released, kept })
    }

    /// Refuses a folder that the cell has gone on without, or may have.
    fn check_confirmed(
        &self,
        chain: &Chain,
        storage: &Arc<dyn Storage>,
        present: &BTreeSet<FileName>,
    ) -> Result<(), Failure> {
        let cell = chain.cell().to_owned();
        let confirmed = self.confirmed.get(&cell).copied();
        if !present.is_empty() && (self.is_outdated() || confirmed == Some(false)) {
            return Err(Failure::Outdated { cell });
        }
        if self.needs_quorum && confirmed != Some(true) {
            let signed_len = reach(claimed_heads(chain)?.iter().map(|head| head.len));
            if signed_len > archived_len_of(storage, present) {
                return Err(Failure::Unconfirmed { cell });
            }
        }
        Ok(())
    }

    /// Deletes the segments that the archive is meant to lack, with their outlines, which tell of
    /// values and stations. It says where the node's records then begin, and why if any of those stay.
    fn release_pruned(
        &self,
        (chain, folder): (&Chain, &Folder),
        (start, pruned_len): (&Start, u64),
        release_before: Option<Timestamp>,
    ) -> Result<(u64, Option<Kept>), Error> {
        let (mut len, mut kept) = (chain.range().start, None);
        let doubt = match len < pruned_len {
            true if chain.hash_at(start.first)? != Some(start.prev) => Some(Kept::Behind),
            true if start.needs_note && !start.is_noted_in(chain)? => Some(Kept::Unnoted),
            _ => None,
        };
        while len < pruned_len && kept.is_none() {
            kept = self.why_kept(chain, len, release_before)?.or(doubt);
            if kept.is_none() {
                len += SEGMENT_RECORDS;
                chain.close_segments();
                folder.release(len)?;
            }
        }
        if release_before.is_some() && self.is_proven() {
            for first in (0..len.min(pruned_len)).step_by(SEGMENT_RECORDS as usize) {
                folder.remove(FileName::Contents(first))?;
                folder.remove(FileName::Values(first))?;
            }
        }
        Ok((len, kept))
    }

    /// Why a segment may not leave the node, even if the archive needs nothing more of it.
    fn why_kept(
        &self,
        chain: &Chain,
        first: u64,
        release_before: Option<Timestamp>,
    ) -> Result<Option<Kept>, Error> {
        let latest = latest_time(chain, first)?;
        Ok(match release_before {
            None => Some(Kept::NotAsked),
            Some(_) if !self.is_proven() => Some(Kept::Unproven),
            Some(before) => latest.filter(|t| t.0 >= before.as_microsecond()).map(Kept::Recent),
        })
    }
}

/// Refuses a copy that may be of another chain than the cell's, or than the archive's.
fn check_may_archive(
    (chain, folder): (&Chain, &Folder),
    has_left: bool,
    storage: &Arc<dyn Storage>,
    present: &BTreeSet<FileName>,
) -> Result<(), Failure> {
    let cell = chain.cell().to_owned();
    if !has_left && folder.is_halted()? {
        return Err(Failure::Halted { cell });
    }
    check_same_chain(chain, storage, present).map_err(|failure| match failure {
        Failure::OtherChain { place, .. } | Failure::MissedLoss { place } if has_left => {
            Failure::Superseded { cell, place }
        }
        other => other,
    })?;
    // A run that was cut short leaves a segment's heads without it.
    for name in present.iter().filter(|_| !has_left) {
        if let FileName::Heads(first) = *name
            && !present.contains(&FileName::Segment(first))
        {
            check_same_heads(chain, storage, first)?;
        }
    }
    Ok(())
}

/// The starting point of an archive that has been pruned.
fn start_of(
    cell: &str,
    storage: &Arc<dyn Storage>,
    present: &BTreeSet<FileName>,
    signers: &Signers,
) -> Result<Option<Start>, Error> {
    let mut starts = present.iter().filter(|name| matches!(name, FileName::Start(_)));
    let Some(first) = starts.next_back().and_then(|name| name.first()) else { return Ok(None) };
    let (cell, place) = (cell.to_owned(), storage.to_string());
    let damaged =
        |_| Error::Damaged { cell, place, damage: Flaw::Corrupt("starting point").at(first) };
    Start::read(&**storage, first, signers)?.map(Some).map_err(damaged)
}

/// A time by which all of a segment had been logged. One in the future came from a wrong clock, so
/// the next block that has none speaks for it.
pub(crate) fn latest_time(chain: &Chain, first: u64) -> Result<Option<WallTime>, Error> {
    let (now, mut latest, mut unexplained) = (Timestamp::now().as_microsecond(), None, None);
    for segment in chain.segments(first..chain.range().end) {
        for (_, scope) in chain.scopes(segment)? {
            if segment > first && unexplained.is_none() {
                return Ok(latest);
            }
            unexplained = Some(scope.latest).filter(|time| time.0 > now);
            latest = latest.max(Some(scope.latest).filter(|time| time.0 <= now));
        }
    }
    Ok(latest.max(unexplained))
}

fn sealed_len_of(present: &BTreeSet<FileName>) -> u64 {
    segments_in(present).last().map_or(0, |last| last + SEGMENT_RECORDS)
}

fn archived_len_of(storage: &Arc<dyn Storage>, present: &BTreeSet<FileName>) -> u64 {
    let names = Vec::from_iter(present.iter().copied());
    Parts::among(&names, Arc::clone(storage), sealed_len_of(present)).end()
}

/// Checks that the archive reaches the node's first record, and that one's chain begins the other's.
fn check_same_chain(
    chain: &Chain,
    storage: &Arc<dyn Storage>,
    present: &BTreeSet<FileName>,
) -> Result<(), Failure> {
    let (sealed_len, archived_len) = (sealed_len_of(present), archived_len_of(storage, present));
    let (place, held) = (storage.to_string(), chain.range());
    if archived_len < held.start {
        return Err(Failure::Gap { place, first: held.start });
    }
    let len = archived_len.min(held.end);
    // A segment that was moved away as damaged is compared once it has been copied again.
    let is_archived =
        len > sealed_len || len > 0 && present.contains(&FileName::Segment(segment_of(len - 1)));
    if !is_archived || held.is_empty() {
        return Ok(());
    }
    let copy = archived(chain.cell(), storage)?;
    if let Some(damage) = copy.damage().filter(|_| copy.range().end < len) {
        return Err(copy.damaged(damage.clone()).into());
    }
    let own = if len == held.start { Some(chain.run(len)?.prev()) } else { chain.hash_at(len)? };
    if copy.hash_at(len)? != own {
        return Err(match last_loss_in(&copy)? > last_loss_in(chain)? {
            true => Failure::MissedLoss { place },
            false => Failure::OtherChain { place, len },
        });
    }
    Ok(())
}

/// Checks that the archive's heads of a segment fit the node's chain, as far as it holds that.
fn check_same_heads(chain: &Chain, storage: &Arc<dyn Storage>, first: u64) -> Result<(), Failure> {
    if !chain.range().contains(&first) {
        return Ok(());
    }
    let archived = Snapshot::of_storage(Arc::clone(storage), first..first + SEGMENT_RECORDS);
    let own = chain.heads(first)?;
    for head in archived.heads(first)?.iter().filter(|head| !own.contains(head)) {
        if chain.hash_at(head.len)?.is_some_and(|hash| hash != head.hash) {
            return Err(Failure::OtherHeads { place: storage.to_string(), first });
        }
    }
    Ok(())
}

/// The era of the latest accepted loss in a chain that isn't empty.
fn last_loss_in(chain: &Chain) -> Result<Option<u64>, Error> {
    let end = chain.range().end;
    let first = segment_of(chain.snapshot().blocks_end().min(end - 1));
    let mut term = if first == 0 { 0 } else { chain.snapshot().summary_at(first)?.term() };
    for run in chain.walk(first..end) {
        for linked in run?.iter() {
            if let Record::Term { term: next, .. } = linked.record() {
                term = next;
            }
        }
    }
    Ok(qgate_cell::last_loss(term))
}

/// Reads the archive's parts again, and a few of its segments. Hourly runs take them all in turn.
/// Returns those whose turn it was.
fn recheck(
    chain: &Chain,
    storage: &Arc<dyn Storage>,
    present: &BTreeSet<FileName>,
) -> Result<Vec<u64>, Error> {
    let segments = segments_in(present);
    // Those that the node still holds have just been copied again.
    let successors = segments.iter().rev().skip(1).map(|first| first + SEGMENT_RECORDS);
    let mut released = successors.filter(|&first| first < chain.range().start);
    if let Some(first) = released.find(|&first| !present.contains(&FileName::Segment(first))) {
        let (cell, place) = (chain.cell().to_owned(), storage.to_string());
        return Err(Error::Damaged { cell, place, damage: Flaw::Missing.at(first) });
    }
    let turn = turn_among(&segments, RECHECKED_SEGMENTS);
    for &first in &turn {
        // The node may have released this segment, or not have reached its end.
        let end = first + SEGMENT_RECORDS;
        let is_held = chain.range().contains(&first) && chain.snapshot().blocks_end() >= end;
        let head = match is_held.then(|| chain.hash_at(end)) {
            Some(Ok(head)) => head,
            Some(Err(Error::Archived { .. })) | None => None,
            Some(Err(error)) => return Err(error),
        };
        unless_cold(checked_copy(chain.cell(), storage, first, head).map(drop))?;
        // The node repairs itself only from its peers, which may have released this one.
        if head.is_some() {
            match chain.snapshot().check(first, || ()) {
                Ok(()) | Err(qgate_history::Error::Archived(_)) => {}
                Err(error) => return Err(chain.locate(error)),
            }
        }
    }
    let snapshot = Snapshot::of_archive(Arc::clone(storage))?;
    let parts = segment_of(snapshot.range().end)..snapshot.range().end;
    let copy = Chain::new(chain.cell(), storage.to_string(), snapshot);
    copy.damage().map_or(Ok(()), |damage| Err(copy.damaged(damage.clone())))?;
    unless_cold(copy.walk(parts).try_for_each(|run| run.map(drop)))?;
    Ok(turn)
}

/// Adds the values at these `segments` and at a pruned archive's start, if it lacks them and the node
/// has worked them out since. Those at the start must then be sound, since no record could rebuild them.
fn keep_values(
    folder: &Folder,
    storage: &Arc<dyn Storage>,
    signers: &Signers,
    segments: Vec<u64>,
) -> Result<(), Error> {
    if segments.is_empty() {
        return Ok(());
    }
    let snapshot = Snapshot::of_archive(Arc::clone(storage))?;
    let copy =
        Chain::new(&signers.cell, storage.to_string(), snapshot).trusting(Some(signers.clone()));
    for first in segments.into_iter().chain(copy.snapshot().pruned().map(|it| it.0)) {
        let name = FileName::Values(first);
        if let Some(file) = folder.read(name)?
            && storage.open(name)?.is_none()
            && copy.begins_whole(first, &Outline::parse(name, &file))
        {
            storage.add(name, &file)?;
        }
    }
    match copy.lacking_first_values()? {
        Some(first) => {
            Err(copy.damaged(Flaw::Corrupt("file .values at the starting point").at(first)))
        }
        None => Ok(()),
    }
}

/// So many of `all` that hourly runs take each in turn.
pub(crate) fn turn_among<T: Copy>(all: &[T], count_max: usize) -> Vec<T> {
    let (hour, count) = ((Timestamp::now().as_second() / 3600) as usize, count_max.min(all.len()));
    let start = (hour * count).checked_rem(all.len()).unwrap_or(0);
    all.iter().copied().cycle().skip(start).take(count).collect()
}

/// Passes over a second reading of files that have gone to cold storage since the first.
fn unless_cold(check: Result<(), Error>) -> Result<(), Error> {
    check.or_else(|error| if error.is_cold() { Ok(()) } else { Err(error) })
}

fn segments_in(names: &BTreeSet<FileName>) -> Vec<u64> {
    let firsts = names.iter().filter_map(|name| match *name {
        FileName::Segment(first) if first < 1 << 62 => Some(first),
        _ => None,
    });
    firsts.collect()
}

/// Where the last sealed segment ends whose own heads come close to its end. A node that was down
/// has none for that time, and an archive that ended there couldn't be verified on its own.
fn archivable_len(chain: &Chain) -> Result<u64, Error> {
    let sealed_len = segment_of(chain.snapshot().blocks_end());
    for first in chain.snapshot().segments().rev().filter(|&first| first < sealed_len) {
        let heads = chain.heads(first)?;
        let last: BTreeMap<_, _> = heads.iter().map(|head| (&head.node, head.len)).collect();
        let (signed_len, end) = (reach(last.into_values()), first + SEGMENT_RECORDS);
        if signed_len > first && are_recent(chain, signed_len..end)? {
            return Ok(end);
        }
    }
    Ok(0)
}

/// Checks that the archive's file of heads is nothing but heads. In a node's folder a hole or a short
/// end may come from a power cut, but this file was written whole.
fn check_whole_heads(
    (own, copy): (&Chain, &Chain),
    storage: &dyn Storage,
    first: u64,
) -> Result<(), Error> {
    let mut file = Vec::new();
    copy.heads(first)?.iter().for_each(|head| head.put(&mut file));
    let size = storage.open(FileName::Heads(first))?.map(|blob| blob.size());
    if size != Some(file.len() as u64) || file.is_empty() && !own.heads(first)?.is_empty() {
        return Err(
            copy.damaged(Flaw::Corrupt("heads file").within(first..first + SEGMENT_RECORDS))
        );
    }
    Ok(())
}

fn copy_heads(chain: &Chain, storage: &dyn Storage, first: u64) -> Result<(), Error> {
    let mut file = Vec::new();
    chain.heads(first)?.iter().for_each(|head| head.put(&mut file));
    Ok(storage.add(FileName::Heads(first), &file)?)
}

fn copy_segment(
    chain: &Chain,
    folder: &Folder,
    storage: &dyn Storage,
    first: u64,
) -> Result<(), Error> {
    chain.snapshot().check(first, || ()).map_err(|error| chain.locate(error))?;
    let name = FileName::Segment(first);
    let file = folder.read(name)?.ok_or_else(|| chain.damaged(Flaw::Missing.at(first)))?;
    Ok(storage.add(name, &file)?)
}

/// Without them, a question about an archived time would read all that came before it.
fn copy_outlines(
    chain: &Chain,
    folder: &Folder,
    storage: &dyn Storage,
    first: u64,
) -> Result<(), Error> {
    for name in chain.whole_outlines(first) {
        if let Some(file) = folder.read(name)? {
            storage.add(name, &file)?;
        }
    }
    Ok(())
}

/// Copies the signed records of the growing segment that the archive lacks, and counts them.
/// That of a removed cell will never fill. Of one that fills fast, it copies only those that lead to
/// its first heads, which prove the end of the segment before it.
fn copy_part(
    chain: &Chain,
    signers: &Signers,
    storage: &Arc<dyn Storage>,
    is_removed: bool,
) -> Result<u64, Error> {
    let names = storage.list()?;
    let sealed = segments_in(&names.iter().copied().collect());
    let first = sealed.last().map_or(0, |last| last + SEGMENT_RECORDS);
    if !chain.range().contains(&first) {
        return Ok(0);
    }
    let from = Parts::among(&names, Arc::clone(storage), first).end();
    let began = chain.scopes(first)?.first().map(|(_, scope)| scope.earliest.0);
    let is_slow = began.is_some_and(|us| us < (Timestamp::now() - PARTS_AFTER).as_microsecond());
    let is_growing = first == segment_of(chain.snapshot().blocks_end());
    let wanted = match is_growing && (first == 0 || is_slow || is_removed) {
        true => chain.range().end,
        false if first > 0 && from == first => first + 1,
        false => from,
    };
    let [shorter, longer] = &signers.prove(chain, wanted)?[..] else { return Ok(0) };
    let (start, end) = (block_of(from), longer.len);
    if wanted <= from || end <= from {
        return copy_late_heads(chain, signers, storage, from).map(|()| 0);
    }
    if segment_of(end) != first || !are_recent(chain, shorter.len..end)? {
        return Ok(0);
    }
    let mut blocks = Vec::new();
    for run in chain.walk(start..end) {
        let run = run?;
        let mut records = Records::new(run.range().start, run.prev());
        for linked in run.iter().take_while(|linked| linked.index < end) {
            records.push(linked.body).map_err(|damage| chain.damaged(damage))?;
        }
        blocks.push(Block::encode(&records));
    }
    let mut heads = chain.heads(first)?;
    heads.retain(|head| (start + 1..=end).contains(&head.len));
    Part { start: chain.snapshot().summary_at(first)?, blocks, heads }.put(&**storage)?;

    let copy = archived(chain.cell(), storage)?;
    if let Some(damage) = copy.damage() {
        return Err(copy.damaged(damage.clone()));
    }
    let mut runs = copy.walk(start.saturating_sub(1).max(first)..end);
    unless_cold(runs.try_for_each(|run| run.map(drop)))?;
    if copy.hash_at(end)? != Some(longer.hash) {
        return Err(copy.damaged(Flaw::Changed.within(start..end)));
    }
    Ok(end - from)
}

/// Adds two nodes' heads at the archive's `end`, if it has only one's. No new record may ever bring them.
fn copy_late_heads(
    chain: &Chain,
    signers: &Signers,
    storage: &Arc<dyn Storage>,
    end: u64,
) -> Result<(), Error> {
    let mut heads = signers.prove(chain, end)?;
    heads.retain(|head| head.len == end);
    if heads.len() < SIGNERS_MIN || end == segment_of(end) {
        return Ok(());
    }
    let add = || {
        let archived = archived(chain.cell(), storage)?.heads(segment_of(end))?;
        if archived.iter().filter(|head| head.len == end).count() < SIGNERS_MIN {
            let mut file = Vec::new();
            heads.iter().for_each(|head| head.put(&mut file));
            storage.add(FileName::LateHeads(end), &file)?;
        }
        Ok(())
    };
    unless_cold(add())
}

/// Whether the archive lacks the end of a chain, which is so new that its nodes may still sign it.
fn awaits_signatures(chain: &Chain, storage: &Arc<dyn Storage>) -> Result<bool, Error> {
    let Some(last) = chain.range().last() else { return Ok(false) };
    let since = (Timestamp::now() - SIGNED_WITHIN).as_microsecond();
    Ok(latest_time(chain, segment_of(last))?.is_some_and(|it| it.0 > since)
        && signed_part(archived(chain.cell(), storage)?).range().end <= last)
}

/// All that an archive holds of a cell.
fn archived(cell: &str, storage: &Arc<dyn Storage>) -> Result<Chain, Error> {
    Ok(Chain::new(cell, storage.to_string(), Snapshot::of_archive(Arc::clone(storage))?))
}

/// Deletes the segments that lie before the start of the history, and counts them. A crash leaves
/// such segments, and so does catching up from a peer that has released more. That peer's word isn't
/// enough: the archive must hold every record from theirs to the history's first.
fn release_leftovers(
    chain: &Chain,
    folder: &Folder,
    storage: &Arc<dyn Storage>,
    archived: &BTreeSet<FileName>,
    release: impl Fn(u64) -> Result<(), Error>,
) -> Result<u64, Failure> {
    let mut end = chain.range().start;
    let mut leftovers: BTreeSet<FileName> = folder.list()?.into_iter().collect();
    leftovers.retain(|name| matches!(*name, FileName::Segment(first) if first < end));
    if leftovers.is_empty() || chain.range().is_empty() {
        return Ok(0);
    }
    let (mut head, mut released) = (Some(chain.run(end)?.prev()), 0);
    while !leftovers.is_empty() && archived.contains(&FileName::Segment(end - SEGMENT_RECORDS)) {
        let first = end - SEGMENT_RECORDS;
        let copy = checked_copy(chain.cell(), storage, first, head)?;
        if leftovers.remove(&FileName::Segment(first)) {
            let own = Snapshot::of_storage(Arc::new(folder.clone()), first..end).hash_at(end);
            let differs = own.as_ref().is_ok_and(|own| *own != head);
            match own {
                Ok(own) if own == head => {}
                // The archive leads up to the node's chain, so this is damaged, unfinished, or of a
                // chain that the cell has abandoned. It may be the only copy.
                Ok(_) | Err(qgate_history::Error::Damaged(_)) => {
                    folder.keep_as_evidence(FileName::Segment(first))?;
                    folder.keep_as_evidence(FileName::Heads(first))?;
                }
                Err(error) => return Err(error.into()),
            }
            release(first)?;
            if differs {
                return Err(Failure::SetAside { place: folder.to_string(), first });
            }
            released += 1;
        }
        head = Some(copy.run(first)?.prev());
        end = first;
    }
    Ok(released)
}

/// Moves the segments before `end` out of a history that has gone on without them, as that of a node
/// does which was down while they were pruned. They may be the only copy of a chain that was given up.
fn set_aside_pruned(folder: &Folder, end: u64, chain: &Chain) -> Result<(), Failure> {
    let mut leftovers = segments_in(&folder.list()?.into_iter().collect());
    leftovers.retain(|&first| first < end.min(chain.range().start));
    for &first in &leftovers {
        folder.keep_as_evidence(FileName::Segment(first))?;
        folder.keep_as_evidence(FileName::Heads(first))?;
        folder.release(first + SEGMENT_RECORDS)?;
    }
    let place = folder.to_string();
    leftovers.first().map_or(Ok(()), |&first| Err(Failure::PrunedLeftover { place, first }))
}

/// Reads the archive's segment and its heads back, and recomputes every link. It must end in `head`,
/// if that is known.
fn checked_copy(
    cell: &str,
    storage: &Arc<dyn Storage>,
    first: u64,
    head: Option<Hash>,
) -> Result<Chain, Error> {
    let end = first + SEGMENT_RECORDS;
    let copy =
        Chain::new(cell, storage.to_string(), Snapshot::of_storage(storage.clone(), first..end));
    copy.snapshot().check(first, || ()).map_err(|error| copy.locate(error))?;
    if head.is_some() && copy.hash_at(end)? != head {
        return Err(copy.damaged(Flaw::Changed.within(first..end)));
    }
    copy.snapshot().check_heads(first)?.map_or(Ok(()), |damage| Err(copy.damaged(damage)))?;
    Ok(copy)
}
