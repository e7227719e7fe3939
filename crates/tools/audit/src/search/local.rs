//! Searches a folder, an archive or an export.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use qgate_chain::WallTime;
use qgate_config::{Plant, PublicKeys};
use qgate_history::{BLOCK_RECORDS, segment_of};
use rayon::prelude::*;

use super::item::{Gap, Item};
use super::merge::merge;
use super::pages::Pages;
use super::request::{Bounds, Kinds, Request};
use super::room::Budget;
use super::scan::Scan;
use super::slices::{Reading, Slices};
use super::twins;
use super::unsigned::first_unsigned;
use super::{Items, Searcher};
use crate::chain::Chain;
use crate::error::Error;
use crate::signers::Signers;
use crate::source::{FLUSH_WAIT, Source};
use crate::state::{Calendar, Wiring};

/// Searches the chains in one place.
pub struct Local<'a> {
    source: Arc<Source>,
    /// Whether `source` has been searched, and so must be opened again to show what is new.
    is_stale: bool,
    plant: Option<&'a Plant>,
    keys: Option<PublicKeys>,
    is_on_node: bool,
}

impl<'a> Local<'a> {
    /// Searches on all cores.
    pub fn new(source: Source) -> Self {
        Self {
            source: Arc::new(source),
            is_stale: false,
            plant: None,
            keys: None,
            is_on_node: false,
        }
    }

    /// Has a search by controller note the writes to those that `plant` has no longer. If its
    /// keys are at hand, only signed outlines are used.
    pub fn knowing(self, plant: Option<&'a Plant>) -> Self {
        Self { plant, keys: plant.and_then(|plant| PublicKeys::load(plant).ok()), ..self }
    }

    /// Searches a node's own folder on the calling thread alone, which leaves the node's cores to
    /// its writes. It can check signatures.
    pub(crate) fn on_node(source: Source, plant: &'a Plant) -> Result<Self, Error> {
        let keys = Some(PublicKeys::load(plant)?);
        Ok(Self { plant: Some(plant), keys, is_on_node: true, ..Self::new(source) })
    }

    fn budget(&self, request: &Request) -> Budget {
        match request.kinds {
            _ if self.uses_all_cores() => Budget::default(),
            Kinds::WritesAndEvents => Budget::of_feeds(),
            _ => Budget::of_searches(),
        }
    }

    /// Has each cell owe all that its folder has heads for, and says whether any falls short.
    fn owe_signed_records(&self, request: &mut Request) -> bool {
        let falls_short = |(cell, bounds): (&String, &mut Bounds)| {
            // The scan reports a chain that can't be read.
            let Ok(chain) = self.source.chain(cell) else { return false };
            bounds.owed = bounds.owed.max(chain.signed_len());
            chain.range().end < bounds.owed
        };
        request.cells.par_iter_mut().map(falls_short).reduce(|| false, |one, other| one || other)
    }

    /// What opens the scan of one cell, on any thread.
    fn opener(
        &self,
        request: &Arc<Request>,
        cell: &str,
        deadline: Instant,
    ) -> impl FnOnce() -> Result<Scan, Error> + Send + use<> {
        let signers = self.plant.zip(self.keys.as_ref());
        let signers = signers.map(|(plant, keys)| Signers::of(plant, keys, cell));
        let wiring = Wiring::of(self.plant, cell);
        let threads = if self.uses_all_cores() { rayon::current_num_threads() } else { 0 };
        let batch_len = (4 * threads / request.cells.len()).max(1);
        let (budget, is_on_node) = (self.budget(request), self.is_on_node);
        let archive = self.plant.filter(|_| is_on_node).and_then(|plant| plant.archive.clone());
        let (source, request, cell) = (self.source.clone(), request.clone(), cell.to_owned());
        move || {
            let chain = source.chain_reaching(&cell, request.cells[&cell].owed, deadline)?;
            let (chain, bounds) = (chain.trusting(signers.clone()), &request.cells[&cell]);
            let open = |chain| {
                let signers = signers.clone().filter(|_| request.signed);
                let mut pages = Pages::new(chain, request.clone(), signers, batch_len);
                (pages.wiring, pages.budget) = (wiring.clone(), budget);
                pages.revisions = source.revisions();
                if pages.wiring.is_empty() && request.filter.changes {
                    pages.wiring = twins::newest(&pages.revisions, &pages.resolver.chain)?;
                }
                let place = archive.clone().filter(|_| !request.stops_at_archive);
                pages.archive = place.map(|place| (source.clone(), place));
                if !is_on_node && source.export().is_none() {
                    pages.first_unsigned = Some(first_unsigned(&pages.resolver.chain));
                }
                let end = (!is_on_node && source.is_node_folder())
                    .then(|| end_within(&pages.resolver.chain, &request));
                let mut scan = scan(&source, pages, &request, bounds)?;
                end.flatten().into_iter().for_each(|gap| scan.begin_with(gap));
                Ok(scan)
            };
            if request.stops_at_archive && bounds.records.start < chain.range().start {
                let (gap, pages) =
                    (chain.gap_at_start(), Pages::new(chain, request.clone(), None, 1));
                return Ok(Scan::stopped(pages, gap, bounds.records.start));
            }
            // An archive may be slow, and the newest matches seldom reach it.
            if let Some(archive) = &archive
                && reaches_archive(&chain, bounds.records.start, request.times.as_ref())?
                && (request.last.is_none() || runs_into_archive(open(chain.clone())?))
                && let Some(whole) = source.with_archive(archive, &chain)?
            {
                return open(whole);
            }
            open(chain)
        }
    }
}

impl Searcher for Local<'_> {
    fn cells(&self) -> Vec<String> {
        self.source.cells().to_vec()
    }

    fn named_cell(&self, name: &str) -> Result<String, Error> {
        self.source.named_cell(name)
    }

    fn uses_all_cores(&self) -> bool {
        !self.is_on_node
    }

    fn search(&mut self, request: &Request) -> Result<Items, Error> {
        let mut request = request.clone();
        // A running node may have signed records since its log was read.
        let may_lag = self.source.owner().is_some() && self.owe_signed_records(&mut request);
        if std::mem::replace(&mut self.is_stale, true) || may_lag {
            self.source = Arc::new(self.source.reopen()?);
        }
        let mut gaps = Vec::new();
        if let Some(export) = self.source.export().filter(|it| it.is_signed_by(&it.signers)) {
            let item = |gap| Ok(Item::Gap(export.signers.cell.as_str().into(), gap));
            gaps.extend(export.narrow(&mut request)?.into_iter().map(item));
        }
        let (request, deadline) = (&Arc::new(request), Instant::now() + FLUSH_WAIT);
        let reading = if self.uses_all_cores() { Reading::Ahead } else { Reading::OnDemand };
        let items_of = |cell: &String| -> Items {
            let open = self.opener(request, cell, deadline);
            if request.cells.len() > 1 {
                return Box::new(Slices::new(reading, self.budget(request), open));
            }
            match open() {
                Ok(scan) => Box::new(scan),
                Err(error) => Box::new(iter::once(Err(error))),
            }
        };
        let found = merge(request.cells.keys().map(items_of).collect());
        Ok(Box::new(gaps.into_iter().chain(found)))
    }
}

fn scan(source: &Source, pages: Pages, request: &Request, bounds: &Bounds) -> Result<Scan, Error> {
    let (chain, Bounds { records: wanted, prev, .. }) = (&pages.resolver.chain, bounds);
    chain.check_tag(bounds.owed, bounds.owed_tag)?;
    let head = prev.map(|_| chain.hash_at(wanted.start)).transpose()?.flatten();
    if prev.zip(head).is_some_and(|(prev, head)| prev.0 != head.0) {
        return Ok(Scan::diverged(pages));
    }
    let len = if request.settled { chain.settled_len()? } else { chain.range().end };
    let records = wanted.start..len.min(wanted.end);
    let damage = (len < wanted.end).then(|| damage(source, chain)).flatten();
    let (mut archived, mut excerpt) = (None, None);
    if !source.is_node_folder() {
        excerpt = Some(excerpt_of(chain));
    } else if reaches_archive(chain, wanted.start, request.times.as_ref())? {
        archived = Some(chain.gap_at_start());
    }
    let (held, owed) = (chain.range().end, bounds.owed.max(bounds.read_before()));
    let behind = (held < owed).then_some(Gap::Behind { held, owed });
    // The newest matches seldom reach the archive, and the search says so if they do.
    let lack = behind.or(archived.filter(|_| request.last.is_none()));
    if let Some(gap) = lack.filter(|_| bounds.may_decline) {
        return Ok(Scan::declined(pages, gap));
    }
    let mut scan = Scan::new(pages, records, request.last, archived, damage)?;
    let exported =
        (source.export().is_some() && request.kinds == Kinds::Writes).then_some(Gap::Exported);
    excerpt.into_iter().chain(behind).chain(exported).for_each(|gap| scan.begin_with(gap));
    Ok(if bounds.may_decline { scan.declined_if_damaged() } else { scan })
}

/// Says where a folder ends, if a search names a later time.
fn end_within(chain: &Chain, request: &Request) -> Option<Gap> {
    let times = request.times.as_ref().filter(|_| !request.settled)?;
    let named = if times.end.0 == i64::MAX { times.start } else { times.end };
    // Damage is an error only for a search that reads it.
    let until = Calendar::of_last_segments(chain).ok()?.last_time().ok()?;
    (until < named).then_some(Gap::Ends { until })
}

/// Whether a search for the newest matches finds too few in its copy, which it says before any entry.
fn runs_into_archive(scan: Scan) -> bool {
    let mut items = scan.map_while(Result::ok).take_while(|item| !matches!(item, Item::Entry(_)));
    items.any(|item| matches!(item, Item::Gap(_, Gap::Archived { .. })))
}

/// Says which time an export or an archive covers.
pub(crate) fn excerpt_of(chain: &Chain) -> Gap {
    // Damage at either end is an error only for a search that reads it.
    let period = chain.period(chain.range()).unwrap_or(None);
    period.map_or(Gap::Untimed, |(from, until)| Gap::Excerpt { from, until })
}

/// Why `chain` ends where it does, if not because there is no more.
pub(crate) fn damage(source: &Source, chain: &Chain) -> Option<Error> {
    let in_log = |damage| Error::DamagedLog { place: source.to_string(), damage };
    let in_chain = chain.damage().map(|damage| chain.damaged(damage.clone()));
    in_chain.or_else(|| source.log_damage().map(in_log))
}

/// Whether records from index `start` on that lie in `times` may have left `chain`.
pub(crate) fn reaches_archive(
    chain: &Chain,
    start: u64,
    times: Option<&Range<WallTime>>,
) -> Result<bool, Error> {
    let first = chain.range().start;
    let (true, Some(times)) = (start < first, times) else { return Ok(start < first) };
    if !chain.is_export() {
        let summary = chain.snapshot().summary_at(first).map_err(|it| chain.locate(it))?;
        if summary.has_stepped_back_over(times.start, times.end) {
            return Ok(true);
        }
    }
    let Some(&(_, oldest)) = chain.scopes(segment_of(first))?.first() else { return Ok(true) };
    if oldest.earliest < times.start && times.start <= oldest.latest {
        // The nodes' clocks differ, so each one's archived records end at a time of its own.
        let mut held_since = BTreeMap::new();
        for run in chain.walk(first..first + BLOCK_RECORDS) {
            for record in run?.iter().map(|linked| linked.record()) {
                if let (Some(origin), Some(time)) = (record.origin(), record.time()) {
                    held_since.entry(origin.incarnation).or_insert(time);
                }
            }
        }
        return Ok(held_since.into_values().any(|since| times.start <= since));
    }
    Ok(times.start <= oldest.earliest)
}
