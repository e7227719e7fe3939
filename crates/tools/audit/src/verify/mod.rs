//! `qgate verify`: recomputes every link of every copy, and holds the copies against the nodes'
//! signatures, a witness and each other.

mod finding;
mod judge;
mod kept_heads;
mod seconds;
mod stretch;
mod summaries;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

pub use finding::{AcceptedLoss, Finding, Problem, Report, Shortfall, Verdict};
use qgate_config::{Plant, PublicKeys};
use qgate_history::{SEGMENT_RECORDS, SignedHead};
use qgate_store::Owner;
use rayon::prelude::*;

use self::stretch::Stretch;
use crate::chain::Chain;
use crate::error::Error;
use crate::export::Export;
use crate::location::Location;
use crate::outline::OutlineCheck;
use crate::revisions::StoredRevisions;
use crate::signers::{Signers, are_recent, reach};
use crate::source::{self, Source};
use crate::witness::WitnessedHeads;

/// What to check, beyond the places.
#[derive(Default)]
pub struct Options {
    /// Where the nodes' released segments are.
    pub archive: Option<Location>,
    /// Accept folders that have released segments, and check only what they still hold.
    pub skip_archived: bool,
    /// What a witness has seen. Read it before the places, or it may be ahead of them.
    pub witness: WitnessedHeads,
    /// Check only these cells, unless there are none.
    pub cells: Vec<String>,
    /// The hash of a revision in the places, whose keys are known to be the plant's.
    pub accepted_revision: Option<[u8; 32]>,
    /// Accept an export without a seal, which proves its records and nothing else.
    pub records_only: bool,
}

/// How far a check has come. Another thread may watch it.
#[derive(Debug, Default)]
pub struct Progress {
    done: AtomicU64,
    total: AtomicU64,
}

/// Checks every chain in `places`.
pub fn verify(
    plant: &Plant,
    places: &[Location],
    options: &Options,
    progress: &Progress,
) -> Result<Report, Error> {
    let stored = StoredRevisions::of(places.iter().chain(&options.archive));
    let (later, revision) = stored.keys_since(plant)?;
    let check = |keys| verify_with(plant, keys, places, options, progress);
    let Some(revision) = revision else { return check(&later) };
    let hash = Some(revision.id().hash);
    let unaccepted_revision = hash.filter(|_| options.accepted_revision != hash);
    let own = PublicKeys::load(plant)?;
    if unaccepted_revision.is_some()
        && let report = check(&own)?
        && report.is_intact()
        && report.is_proved()
    {
        return Ok(report);
    }
    Ok(Report { keys_of: Some(revision.heading()), unaccepted_revision, ..check(&later)? })
}

fn verify_with(
    plant: &Plant,
    keys: &PublicKeys,
    locations: &[Location],
    options: &Options,
    progress: &Progress,
) -> Result<Report, Error> {
    let opened = locations.par_iter().map(|location| Place::open(plant, keys, location, options));
    let places = opened.collect::<Result<Vec<_>, Error>>()?;
    let mut names: BTreeSet<&String> = places.iter().flat_map(|place| &place.cells).collect();
    if let Some(unknown) = options.cells.iter().find(|cell| !names.contains(cell)) {
        return Err(Error::Refused(format!("none of the places holds a cell named {unknown:?}")));
    }
    let is_wanted = |name: &&String| options.cells.is_empty() || options.cells.contains(name);
    let unchecked = options.witness.cells().filter(is_wanted).filter(|it| !names.contains(it));
    let unchecked = unchecked.cloned().collect();
    // An archive may be that of one hall, or older than a cell, so this is no finding.
    let listed = plant.cells.iter().filter(|_| places.iter().any(|it| it.source.is_archive()));
    let unarchived =
        listed.map(|cell| &cell.name).filter(is_wanted).filter(|it| !names.contains(it));
    let unarchived = unarchived.cloned().collect();
    names.retain(is_wanted);
    let has_witness = options.witness.cells().next().is_some();
    let unwitnessed = names.iter().filter(|it| has_witness && options.witness.of(it).is_empty());
    let unwitnessed = unwitnessed.map(|&it| it.clone()).collect();
    let cells = names.into_par_iter().map(|name| {
        let holders = places.iter().filter(|place| place.cells.contains(name));
        let copies = holders.map(|place| place.copy(name, options)).collect::<Result<_, _>>()?;
        let (signers, witnessed) = (Signers::of(plant, keys, name), options.witness.of(name));
        Ok(Cell { signers, copies, witnessed })
    });
    let cells = cells.collect::<Result<Vec<_>, Error>>()?;
    let mut report = Report { records_only: options.records_only, ..check(&cells, progress)? };
    for (cell, verdicts) in cells.iter().zip(report.copies.chunk_by_mut(|a, b| a.cell == b.cell)) {
        seconds::weigh(cell, verdicts, |source| {
            let place = places.iter().find(|it| std::ptr::eq(&it.source, source));
            place.expect("each copy is of a place").read_later()
        })?;
    }
    // A prune may have deleted what was being read.
    let was_pruned = |verdict: &Verdict| {
        let mut own = places.iter().filter(|place| place.source.to_string() == verdict.place);
        let chain = own.find_map(|place| place.source.chain_or_empty(&verdict.cell).ok());
        chain.is_some_and(|it| it.range().start > verdict.records.start)
    };
    if report.copies.iter().filter(|it| it.finding.is_some()).any(was_pruned) {
        return verify_with(plant, keys, locations, options, progress);
    }
    report.unwitnessed = unwitnessed;
    let stored = StoredRevisions::of(locations.iter().chain(&options.archive));
    report.damaged_revisions = stored.damaged(usize::MAX)?;
    let present = stored.ids()?;
    let archives = places.iter().filter(|it| it.source.is_archive());
    let archives = Vec::from_iter(archives.map(|it| it.source.to_string()));
    for copy in report.copies.iter_mut().filter(|it| archives.contains(&it.place)) {
        let missing = copy.revisions.iter().find(|(_, id)| !present.contains(id));
        let lack = missing.map(|(index, id)| Problem::NoRevision(id.number).at(*index));
        copy.finding = copy.finding.take().or(lack);
    }
    for Place { source, .. } in &places {
        match source.log().and_then(|log| Some((log.damage?, log.is_partial))) {
            Some((_, true)) => report.partial_logs.push(source.to_string()),
            Some((damage, false)) => report.damaged_logs.push((source.to_string(), damage)),
            None => {}
        }
    }
    Ok(Report { unchecked, unarchived, ..report })
}

/// Checks an export against the keys that it carries, and returns those too. They prove nothing
/// until they have been compared with the plant's.
pub fn verify_export(source: &Source) -> Result<(Report, Signers), Error> {
    let signers = export_in(source)?.signers.clone();
    Ok((check_export(source, signers.clone())?, signers))
}

pub(crate) fn check_export(source: &Source, signers: Signers) -> Result<Report, Error> {
    let export = export_in(source)?;
    let copy = Copy { chain: export.chain.clone(), source, reached: &export.heads };
    check(&[Cell { signers, copies: vec![copy], witnessed: &[] }], &Progress::default())
}

fn export_in(source: &Source) -> Result<&Export, Error> {
    source.export().ok_or_else(|| Error::Refused(format!("{source} is not an export")))
}

impl Progress {
    /// How many records have been checked, and how many there are.
    pub fn records(&self) -> (u64, u64) {
        (self.done.load(Ordering::Relaxed), self.total.load(Ordering::Relaxed))
    }

    fn advance(&self, records: u64) {
        self.done.fetch_add(records, Ordering::Relaxed);
    }
}

struct Place {
    source: Source,
    /// The cells that it holds or should hold.
    cells: BTreeSet<String>,
    /// Heads that were read before the records, which therefore must reach them.
    reached: BTreeMap<String, Vec<SignedHead>>,
    later: OnceLock<Source>,
}

/// All that is known of one cell.
struct Cell<'a> {
    signers: Signers,
    copies: Vec<Copy<'a>>,
    witnessed: &'a [SignedHead],
}

struct Copy<'a> {
    chain: Chain,
    source: &'a Source,
    reached: &'a [SignedHead],
}

impl Place {
    fn open(
        plant: &Plant,
        keys: &PublicKeys,
        location: &Location,
        options: &Options,
    ) -> Result<Self, Error> {
        // A node that has just caught up asks its peers for signatures within a second.
        const SIGNATURES_WAIT: Duration = Duration::from_secs(3);
        let give_up_at = Instant::now() + SIGNATURES_WAIT;
        loop {
            let place = Self::read(plant, keys, location, options)?;
            let may_change = location.path().is_some_and(source::may_be_running);
            if !may_change || Instant::now() >= give_up_at || !place.awaits_signatures() {
                return Ok(place);
            }
            thread::sleep(SIGNATURES_WAIT / 6);
        }
    }

    /// Whether this is a node's folder whose heads are too far behind its records to pass alone.
    /// Whatever else is wrong with it is left for the check to find.
    fn awaits_signatures(&self) -> bool {
        self.reached.iter().any(|(cell, heads)| {
            let unsigned = reach(heads.iter().map(|head| head.len))..u64::MAX;
            let chain = self.source.chain_or_empty(cell);
            matches!(chain.and_then(|chain| are_recent(&chain, unsigned)), Ok(false))
        })
    }

    fn read(
        plant: &Plant,
        keys: &PublicKeys,
        location: &Location,
        options: &Options,
    ) -> Result<Self, Error> {
        let reached = source::newest_heads(location)?;
        let source = Source::open(location, options.archive.as_ref())?;
        source.check_plant(keys)?;
        let mut cells = BTreeSet::from_iter(source.cells().iter().cloned());
        if let Some(Owner { node, .. }) = source.owner() {
            cells.extend(plant.cells_of(node).map(|cell| cell.name.clone()));
            // A removed cell's chain stays on its last nodes.
            let has_held = |cell: &&String| match keys.placement(cell) {
                Some(placement) => placement.has(node),
                None => options.witness.of(cell).iter().any(|head| head.node == *node),
            };
            cells.extend(options.witness.cells().filter(has_held).cloned());
        }
        Ok(Self { source, cells, reached, later: OnceLock::new() })
    }

    /// The place as it is once all places have been read.
    fn read_later(&self) -> Result<&Source, Error> {
        match self.later.get() {
            Some(source) => Ok(source),
            None => self.source.reopen().map(|it| self.later.get_or_init(|| it)),
        }
    }

    fn copy(&self, cell: &str, options: &Options) -> Result<Copy<'_>, Error> {
        let chain = self.source.chain_or_empty(cell)?;
        let first = chain.range().start;
        let is_excused = options.skip_archived || chain.snapshot().pruned().is_some();
        if first > 0 && self.source.owner().is_some() && !is_excused {
            return Err(chain.locate(qgate_history::Error::Archived(first)));
        }
        let heads = self.source.export().map(|export| &export.heads).or(self.reached.get(cell));
        let reached = heads.map_or(&[][..], Vec::as_slice);
        Ok(Copy { chain, source: &self.source, reached })
    }
}

impl Cell<'_> {
    /// The length of the longest copy.
    fn len(&self) -> u64 {
        self.copies.iter().map(|copy| copy.chain.range().end).max().unwrap_or(0)
    }

    /// The witnessed heads that no copy reaches, newest first, with their signatures unchecked.
    fn unreached(&self) -> impl Iterator<Item = &SignedHead> {
        let len = self.len();
        self.witnessed.iter().rev().filter(move |head| head.len > len)
    }

    /// What it means that a head of a copy fits none of its node's keys. A head doesn't name its key,
    /// so it may have a newer one, unless the copy lists the keys or another node has made it.
    fn misfit(&self, copy: &Copy<'_>, head: &SignedHead) -> Problem {
        let Signers { cell, keys, .. } = &self.signers;
        let export = copy.source.export().filter(|it| it.heads.contains(head));
        let is_false = export.is_some_and(|it| !it.signers.is_genuine(head))
            || keys.values().flatten().any(|key| self.signers.fits(key, cell, head));
        (if is_false { Problem::Forged } else { Problem::UnknownKey })(head.node.clone())
    }

    fn shortfall(&self) -> Option<Shortfall> {
        let head = self.unreached().find(|head| self.signers.signed(head))?;
        Some(Shortfall {
            cell: self.signers.cell.clone(),
            records: self.len()..head.len,
            is_of_folders: self.copies.iter().any(|copy| copy.source.is_node_folder()),
        })
    }

    /// Holds the outlines of each copy whose records are sound against those records.
    fn with_outlines(&self, mut verdicts: Vec<Verdict>) -> Vec<Verdict> {
        let mut check = OutlineCheck::default();
        for (copy, verdict) in self.copies.iter().zip(&mut verdicts) {
            if verdict.finding.as_ref().is_none_or(Finding::is_lack)
                && let Some(found) = check.finding(&copy.chain)
                && (verdict.finding.is_none() || !found.is_lack())
            {
                verdict.finding = Some(found);
            }
        }
        verdicts
    }

    fn check(&self, progress: &Progress) -> Result<Vec<Verdict>, Error> {
        /// Enough to keep every core busy, and few enough to stop soon at a false length.
        const SEGMENTS_AT_ONCE: u64 = 64;
        let mut wholes: Vec<Stretch> = self.copies.iter().map(|_| Stretch::default()).collect();
        let mut next = 0;
        loop {
            let sound =
                self.copies.iter().zip(&wholes).filter(|(_, whole)| whole.finding.is_none());
            let wanted = sound.filter_map(|(copy, _)| copy.chain.segments(next..u64::MAX).next());
            let Some(first) = wanted.min() else {
                return Ok(self.with_outlines(judge::verdicts(self, &wholes)?));
            };
            next = self
                .len()
                .next_multiple_of(SEGMENT_RECORDS)
                .min(first + SEGMENTS_AT_ONCE * SEGMENT_RECORDS);
            let batch: Vec<u64> = (first..next).step_by(SEGMENT_RECORDS as usize).collect();
            let parts = batch.par_iter().map(|&first| stretch::check(self, first, progress));
            for parts in parts.collect::<Result<Vec<_>, _>>()? {
                wholes.iter_mut().zip(parts).for_each(|(whole, part)| whole.join(part));
            }
        }
    }
}

fn check(cells: &[Cell<'_>], progress: &Progress) -> Result<Report, Error> {
    let ranges = cells.iter().flat_map(|cell| &cell.copies).map(|copy| copy.chain.range());
    let total = ranges.map(|range| range.end - range.start).fold(0, u64::saturating_add);
    progress.done.store(0, Ordering::Relaxed);
    progress.total.store(total, Ordering::Relaxed);
    let verdicts = cells.par_iter().map(|cell| cell.check(progress));
    let copies = verdicts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect();
    let shortfalls = cells.iter().filter_map(Cell::shortfall).collect();
    Ok(Report { copies, shortfalls, ..Report::default() })
}
