//! `qgate prune`: deletes an archive's oldest segments, once the chain has noted where it will begin.
//!
//! Each step can be repeated, and none deletes anything before the starting point and the values at
//! that point are durable. `journal/pruning.md` has the reasons.

mod age;
mod start;

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::sync::Arc;

use jiff::Timestamp;
use qgate_chain::{Hash, Record, WallTime};
use qgate_config::{Plant, PublicKeys};
use qgate_history::{
    FileName, Flaw, Folder, Outline, SEGMENT_RECORDS, SignedHead, Snapshot, Storage, segment_of,
};
use serde::{Deserialize, Serialize};

use self::age::{Steps, check_clocks, is_older};
pub use self::start::{NewStart, Start};
use crate::archive::latest_time;
use crate::chain::Chain;
use crate::error::Error;
use crate::location::Location;
use crate::log::fields;
use crate::outline::recall_at;
use crate::proof;
use crate::revisions::StoredRevisions;
use crate::search::{Item, Kinds, Remote, Request, Searcher};
use crate::signers::{Hex, Signers};
use crate::source::{Source, histories};

/// Far more than the values of a segment take.
const VALUES_BYTES_MAX: u64 = 256 << 20;

/// One cell's folder in an archive.
pub struct Pruner<'a> {
    plant: &'a Plant,
    signers: Signers,
    storage: Arc<dyn Storage>,
    chain: Chain,
    /// Where an earlier run had it begin.
    start: Option<Start>,
    keep_days: u16,
}

/// What a run would do. The dry run prints this, and the real one deletes no more.
pub enum Plan {
    /// No segment is old enough.
    Nothing,
    /// The archive is to begin later.
    Begin(NewStart),
    /// An earlier run was cut short, and has left files from before record `first`.
    Finish {
        /// Where that run had the archive begin.
        first: u64,
        /// The latest time in those files, unless they have no segment.
        until: Option<WallTime>,
    },
    /// The same, but some of those records are too recent for this run.
    Spare {
        /// Where that run had the archive begin.
        first: u64,
        /// It has deleted nothing, so the archive would be whole without its starting point.
        is_reversible: bool,
    },
}

/// What the running nodes are asked, with an administrator's token.
pub trait CellNodes {
    /// The time on each of the cell's nodes that answers.
    fn clocks(&self) -> Result<Vec<(String, WallTime)>, Error>;

    /// Returns once the chain has committed the note on `start`.
    fn note(&self, start: &NewStart) -> Result<(), Error>;

    /// Their chains.
    fn remote(&self) -> Result<Remote, Error>;
}

/// Asks a node for the outline with the values at a segment's start.
#[derive(Serialize, Deserialize)]
struct ValuesQuestion {
    cell: String,
    first: u64,
}

impl<'a> Pruner<'a> {
    /// Refuses a folder whose present starting point is false.
    pub fn open(
        plant: &'a Plant,
        archive: &Location,
        cell: &str,
        keep_days: u16,
    ) -> Result<Self, Error> {
        let (keys, _) = StoredRevisions::of([archive]).keys_since(plant)?;
        let (signers, storage) = (Signers::of(plant, &keys, cell), archive.storage(cell));
        let chain = Chain::new(cell, archive.to_string(), Snapshot::of_archive(storage.clone())?);
        let chain = chain.trusting(Some(signers.clone()));
        let first = chain.snapshot().pruned().map_or(0, |it| it.0);
        // Nothing is deleted on the word of retired keys, but the nodes may note a new start.
        let start = chain.start(&signers)?.filter(|it| !matches!(it, Err(proof::Failure::Retired)));
        let start = start.transpose();
        let start = start.map_err(|_| chain.damaged(Flaw::Corrupt("starting point").at(first)))?;
        Ok(Self { plant, signers, storage, chain, start, keep_days })
    }

    /// What there is to delete by this machine's clock.
    pub fn plan(&self, reason: &str) -> Result<Plan, Error> {
        let (chain, noted) = (&self.chain, self.start.as_ref().map_or(0, |it| it.first));
        let mut old = self.old_segments(&Steps::default())?;
        if old.is_some() {
            old = self.old_segments(&Steps::of(chain)?)?;
        }
        let (first, until) = match old {
            Some((first, until)) if first > noted => (first, until),
            Some((first, until)) if first == noted => {
                return Ok(Plan::Finish { first, until: Some(until) });
            }
            _ => {
                let left = self.files_before(noted)?;
                let held = chain.range().start;
                let is_reversible = held == 0 || left.contains(&FileName::Start(held));
                return Ok(match left.iter().any(|name| matches!(name, FileName::Segment(_))) {
                    true => Plan::Spare { first: noted, is_reversible },
                    false if left.is_empty() => Plan::Nothing,
                    false => Plan::Finish { first: noted, until: None },
                });
            }
        };
        if self.signers.prove(chain, first + 1)?.first().is_none_or(|head| head.len <= first) {
            return Err(Error::Unsigned { cell: chain.cell().into(), place: chain.place().into() });
        }
        let (cell, prev) = (chain.cell().to_owned(), Hex(chain.run(first)?.prev().0));
        let (keep_days, reason) = (self.keep_days, reason.to_owned());
        Ok(Plan::Begin(NewStart { cell, first, prev, until, keep_days, reason }))
    }

    /// Carries out a plan, and counts the segments that it has deleted.
    pub fn follow(&self, plan: &Plan, nodes: &dyn CellNodes) -> Result<usize, Error> {
        let first = match *plan {
            Plan::Nothing | Plan::Spare { .. } => return Ok(0),
            Plan::Begin(NewStart { first, .. }) | Plan::Finish { first, .. } => first,
        };
        // The plan's times came from the segments' indexes, which nobody has signed.
        for segment in self.chain.segments(first - SEGMENT_RECORDS..first + 1) {
            self.chain.snapshot().check(segment, || ()).map_err(|it| self.chain.locate(it))?;
        }
        match (plan, &self.start) {
            (Plan::Begin(start), _) => self.begin_at(start, nodes)?,
            // The nodes have signed for that age already if the records had it at the note.
            (&Plan::Finish { until: Some(until), .. }, Some(noted)) => {
                if !is_older(until, self.keep_days, noted.time) {
                    check_clocks(&nodes.clocks()?, until, self.keep_days)?;
                }
                self.keep_values(first, std::iter::empty())?;
            }
            _ => {}
        }
        let stored = Start::read(&*self.storage, first, &self.signers)?;
        if stored.ok().map(|it| it.prev) != Some(self.chain.run(first)?.prev()) {
            return Err(self.chain.damaged(Flaw::Corrupt("starting point").at(first)));
        }
        let names = self.files_before(first)?;
        in_order_of_deletion(&names).try_for_each(|name| self.storage.remove(name))?;
        Ok(names.iter().filter(|name| matches!(name, FileName::Segment(_))).count())
    }

    /// Where the segments end that are old enough, if any is, and their latest time. The last full
    /// one always stays, since a restore and the archiver go on from it.
    fn old_segments(&self, steps: &Steps) -> Result<Option<(u64, WallTime)>, Error> {
        let (chain, now) = (&self.chain, WallTime(Timestamp::now().as_microsecond()));
        let is_old = |time: &WallTime| is_older(*time, self.keep_days, now);
        let (mut end, mut until, mut old) = (chain.range().start, WallTime(i64::MIN), None);
        while end + 2 * SEGMENT_RECORDS <= chain.snapshot().blocks_end()
            && let Some(latest) = latest_time(chain, end)?.filter(is_old)
        {
            (end, until) = (end + SEGMENT_RECORDS, until.max(latest));
            // A segment that is surely old shows that all before it are.
            if is_old(&steps.latest(latest, end)) {
                old = Some((end, until));
            }
        }
        Ok(old)
    }

    /// Gives the archive a new starting point.
    fn begin_at(&self, start: &NewStart, nodes: &dyn CellNodes) -> Result<(), Error> {
        check_clocks(&nodes.clocks()?, start.until, start.keep_days)?;
        let (cell, remote) = (&*start.cell, &mut nodes.remote()?);
        // The archive lags, and a clock may have been put right since.
        let mut steps = Steps::of(&self.chain)?;
        visit_events(remote, cell, self.chain.range().end, |index, it| steps.add(index, it))?;
        if self.old_segments(&steps)?.is_none_or(|(end, _)| end < start.first) {
            return Err(Error::Refused(format!(
                "a node's clock has lately been set forward, or may have been while the nodes were \
                 off, so the records may be younger than {} days; run this again once `qgate \
                 archive` has copied the record of that",
                start.keep_days
            )));
        }
        let standing = remote.standings(&[cell]).remove(cell).unwrap_or_default();
        let holders = standing.candidates.iter().map(|it| &*it.node);
        self.keep_values(start.first, holders.filter_map(|it| values_on(remote, it, start)))?;
        nodes.note(start)?;
        let index = find_note(remote, start, standing.owed)?;
        let proof = proof::fetch(remote, self.plant, cell, index)?;
        Ok(self.storage.add(FileName::Start(start.first), (proof.to_json() + "\n").as_bytes())?)
    }

    fn files_before(&self, first: u64) -> Result<Vec<FileName>, Error> {
        let mut names = self.storage.list()?;
        names.retain(|name| name.first().is_some_and(|its| its < first));
        Ok(names)
    }

    /// Sees to it that the archive has the values at `first`, which nothing could work out later.
    fn keep_values(
        &self,
        first: u64,
        mut offers: impl Iterator<Item = Vec<u8>>,
    ) -> Result<(), Error> {
        let name = FileName::Values(first);
        let is_whole = |file: &Vec<u8>| self.chain.begins_whole(first, &Outline::parse(name, file));
        let is_kept = || Ok::<_, Error>(self.storage.read(name)?.as_ref().is_some_and(is_whole));
        if !is_kept()?
            && let Some(file) = offers.find(is_whole)
        {
            self.storage.remove(name)?;
            self.storage.add(name, &file)?;
        }
        is_kept()?.then_some(()).ok_or_else(|| {
            Error::Refused(format!(
                "neither the archive nor a running node has the values at record {first}, so \
                 `qgate state` would lose the older ones; give the nodes the setting `archive`, and \
                 run this again, since they read more of it each time"
            ))
        })
    }
}

impl Chain {
    /// Where its archive was pruned to, unless that has all the values as of there.
    pub(crate) fn lacking_first_values(&self) -> Result<Option<u64>, Error> {
        let Some((first, archive)) = self.snapshot().pruned() else { return Ok(None) };
        let name = FileName::Values(first);
        let values = Outline::parse(name, &archive.read(name)?.unwrap_or_default());
        Ok((self.range().contains(&first) && !self.begins_whole(first, &values)).then_some(first))
    }

    /// The starting point of its archive, if that was pruned.
    pub(crate) fn start(
        &self,
        signers: &Signers,
    ) -> Result<Option<Result<Start, proof::Failure>>, Error> {
        let Some((first, archive)) = self.snapshot().pruned() else { return Ok(None) };
        Ok(Some(match Start::read(archive, first, signers)? {
            Ok(start) if self.range().contains(&first) && self.run(first)?.prev() != start.prev => {
                Err("it is that of another chain".into())
            }
            Ok(start) if start.needs_note => {
                let is_vouched =
                    start.is_noted_in(self)? && signers.currently_sign(self, start.index + 1)?;
                is_vouched.then_some(start).ok_or(proof::Failure::Retired)
            }
            other => other,
        }))
    }
}

/// A segment goes before its outlines, since the oldest one that is left needs its values. No list has
/// the outlines, so they go while the segment's heads still lead to them.
fn in_order_of_deletion(listed: &[FileName]) -> impl Iterator<Item = FileName> {
    let firsts = BTreeSet::from_iter(listed.iter().filter_map(|name| name.first()));
    firsts.into_iter().flat_map(move |first| {
        let own = listed.iter().copied().filter(move |name| name.first() == Some(first));
        let (heads, rest): (BTreeSet<_>, _) = own.partition(|it| matches!(it, FileName::Heads(_)));
        rest.into_iter().chain([FileName::Contents(first), FileName::Values(first)]).chain(heads)
    })
}

fn values_on(remote: &Remote, node: &str, start: &NewStart) -> Option<Vec<u8>> {
    let question = ValuesQuestion { cell: start.cell.clone(), first: start.first };
    let answer = remote.nodes().ask(node, "values", &serde_urlencoded::to_string(question).ok()?);
    let mut file = Vec::new();
    answer.ok()?.take(VALUES_BYTES_MAX).read_to_end(&mut file).ok()?;
    Some(file)
}

/// Answers `GET /audit/values?cell=NAME&first=N` with the outline of the values at that segment.
pub fn answer_values(
    source: &Source,
    plant: &Plant,
    query: &str,
    sign: &dyn Fn(&str, u64, Hash) -> SignedHead,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let ValuesQuestion { cell, first } = fields(query, |_| true)?;
    let (cell, name) = (source.named_cell(&cell)?, FileName::Values(segment_of(first)));
    let data = source.location().path().expect("a node has a folder");
    let folder = Folder(histories(data).join(&cell));
    let signers = Signers::of(plant, &PublicKeys::load(plant)?, &cell);
    let own = source.chain(&cell)?.trusting(Some(signers));
    // A node's outlines stay after their segments have been offloaded, but a new disk never had them.
    if let Some(archive) = &plant.archive
        && first < own.range().start
        && folder.open(name)?.is_none()
    {
        recall_at((&own, &folder), archive, segment_of(first), sign)?;
    }
    Ok(out.write_all(&folder.read(name)?.unwrap_or_default())?)
}

/// The index of the note on `start`, which lies at `from` or later.
fn find_note(remote: &mut Remote, start: &NewStart, from: u64) -> Result<u64, Error> {
    let mut found = None;
    visit_events(remote, &start.cell, from, |index, record| {
        let is_wanted = |it: &Start| (it.first, it.prev.0) == (start.first, start.prev.0);
        found = found.or(Start::noted_in(index, record).filter(is_wanted).map(|_| index));
    })?;
    found.ok_or_else(|| Error::Refused("no node shows the note yet; run this again".into()))
}

/// Shows `visit` each of a cell's events from index `from` on.
fn visit_events(
    remote: &mut Remote,
    cell: &str,
    from: u64,
    mut visit: impl FnMut(u64, &Record<'_>),
) -> Result<(), Error> {
    let cells = [(cell.to_owned(), (from..u64::MAX).into())].into();
    for item in remote.search(&Request { cells, kinds: Kinds::Events, ..Request::default() })? {
        if let Item::Entry(entry) = item? {
            visit(entry.index, &entry.record());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use FileName::{Contents, Heads, Segment, Start, Values};

    use super::*;

    #[test]
    fn a_run_that_is_cut_short_leaves_each_segment_whole_and_each_outline_in_reach() {
        let (first, next) = (SEGMENT_RECORDS, 2 * SEGMENT_RECORDS);
        let listed = [Heads(next), Start(first), Heads(first), Segment(first), Segment(next)];
        let outlines = [Contents(first), Values(first), Contents(next), Values(next)];
        let mut left = BTreeSet::from_iter(listed.into_iter().chain(outlines));
        for name in in_order_of_deletion(&listed) {
            left.remove(&name);
            let needs = |one, other| !left.contains(&one) || left.contains(&other);
            assert!(needs(Segment(first), Start(first)), "{left:?}");
            for it in [first, next] {
                assert!(needs(Segment(it), Values(it)), "{left:?}");
                assert!(needs(Values(it), Heads(it)) && needs(Contents(it), Heads(it)), "{left:?}");
            }
        }
        assert_eq!(left, BTreeSet::new());
    }
}
