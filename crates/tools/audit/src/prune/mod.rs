//! `qgate prune`: deletes an archive's oldest segments, once the chain has noted where it will begin.
//!
//! Each step can be repeated, and none deletes anything before the starting point and the values at
//! that point are durable. `journal/pruning.md` has the reasons.

mod start;

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::sync::Arc;

use jiff::{SignedDuration, Timestamp};
use qgate_chain::WallTime;
use qgate_config::Plant;
use qgate_history::{FileName, Flaw, Folder, Outline, SEGMENT_RECORDS, Snapshot, Storage};
use serde::{Deserialize, Serialize};

pub use self::start::{NewStart, Start};
use crate::archive::latest_time;
use crate::chain::Chain;
use crate::error::Error;
use crate::location::Location;
use crate::log::fields;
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
    /// Where an earlier run had it begin, or 0.
    first: u64,
}

/// Asks a node for the outline with the values at a segment's start.
#[derive(Serialize, Deserialize)]
struct ValuesQuestion {
    cell: String,
    first: u64,
}

impl<'a> Pruner<'a> {
    /// Refuses a folder whose present starting point is false.
    pub fn open(plant: &'a Plant, archive: &Location, cell: &str) -> Result<Self, Error> {
        let (keys, _) = StoredRevisions::of([archive]).keys_since(plant)?;
        let (signers, storage) = (Signers::of(plant, &keys, cell), archive.storage(cell));
        let chain = Chain::new(cell, archive.to_string(), Snapshot::of_archive(storage.clone())?);
        let chain = chain.trusting(Some(signers.clone()));
        let first = chain.snapshot().pruned().map_or(0, |it| it.0);
        if let Some(Err(_)) = chain.start(&signers)? {
            return Err(chain.damaged(Flaw::Corrupt("starting point").at(first)));
        }
        Ok(Self { plant, signers, storage, chain, first })
    }

    /// Where it would begin, if it has segments that are all older than `keep_days`. The last full
    /// one always stays, since a restore and the archiver go on from it.
    pub fn plan(&self, keep_days: u16, reason: &str) -> Result<Option<NewStart>, Error> {
        let before = Timestamp::now() - SignedDuration::from_hours(24 * i64::from(keep_days));
        let (chain, before) = (&self.chain, WallTime(before.as_microsecond()));
        let (mut first, mut until) = (self.first, None);
        while first + 2 * SEGMENT_RECORDS <= chain.snapshot().blocks_end()
            && let Some(latest) = latest_time(chain, first)?.filter(|it| *it < before)
        {
            (first, until) = (first + SEGMENT_RECORDS, until.max(Some(latest)));
        }
        let Some(until) = until else { return Ok(None) };
        // Those times came from the segments' indexes, which nobody has signed.
        for segment in [first - SEGMENT_RECORDS, first] {
            chain.snapshot().check(segment, || ()).map_err(|error| chain.locate(error))?;
        }
        if self.signers.prove(chain, first + 1)?.first().is_none_or(|head| head.len <= first) {
            return Err(Error::Unsigned { cell: chain.cell().into(), place: chain.place().into() });
        }
        let (cell, prev) = (chain.cell().to_owned(), Hex(chain.run(first)?.prev().0));
        Ok(Some(NewStart { cell, first, prev, until, keep_days, reason: reason.to_owned() }))
    }

    /// Gives the archive a new starting point. `note` returns once the chain has committed its note.
    pub fn begin_at(
        &mut self,
        start: &NewStart,
        remote: &mut Remote,
        note: impl FnOnce() -> Result<(), Error>,
    ) -> Result<(), Error> {
        let cell = &*start.cell;
        let standing = remote.standings(&[cell]).remove(cell).unwrap_or_default();
        let nodes = standing.candidates.iter().map(|it| &*it.node);
        self.keep_values(start.first, nodes.filter_map(|it| values_on(remote, it, start)))?;
        note()?;
        let index = find_note(remote, start, standing.owed)?;
        let proof = proof::fetch(remote, self.plant, cell, index)?;
        self.storage.add(FileName::Start(start.first), (proof.to_json() + "\n").as_bytes())?;
        let stored = Start::read(&*self.storage, start.first, &self.signers)?;
        if !stored.is_ok_and(|it| it.prev.0 == start.prev.0) {
            return Err(self.chain.damaged(Flaw::Corrupt("starting point").at(start.first)));
        }
        self.first = start.first;
        Ok(())
    }

    /// Deletes all that lies before its starting point, oldest first, and counts the segments.
    pub fn delete(&self) -> Result<usize, Error> {
        let mut names = self.storage.list()?;
        names.retain(|name| name.first().is_some_and(|first| first < self.first));
        in_order_of_deletion(&names).try_for_each(|name| self.storage.remove(name))?;
        Ok(names.iter().filter(|name| matches!(name, FileName::Segment(_))).count())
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
                 try again once they have read it"
            ))
        })
    }
}

impl Chain {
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

/// A node's side. Its outlines stay after their segments have been offloaded.
pub(crate) fn answer_values(
    source: &Source,
    query: &str,
    out: &mut dyn Write,
) -> Result<(), Error> {
    let ValuesQuestion { cell, first } = fields(query, |_| true)?;
    let data = source.location().path().expect("a node has a folder");
    let folder = Folder(histories(data).join(source.named_cell(&cell)?));
    Ok(out.write_all(&folder.read(FileName::Values(first))?.unwrap_or_default())?)
}

/// The index of the note on `start`, which lies at `from` or later.
fn find_note(remote: &mut Remote, start: &NewStart, from: u64) -> Result<u64, Error> {
    let cells = [(start.cell.clone(), (from..u64::MAX).into())].into();
    for item in remote.search(&Request { cells, kinds: Kinds::Events, ..Request::default() })? {
        if let Item::Entry(entry) = item?
            && let Some(noted) = Start::noted_in(entry.index, &entry.record())
            && (noted.first, noted.prev.0) == (start.first, start.prev.0)
        {
            return Ok(entry.index);
        }
    }
    Err(Error::Refused("no node shows the note yet; run this again".into()))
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
