//! Reads an export back into a chain.

use std::io;
use std::ops::Range;

use qgate_chain::{Category, Hash, Record, WallTime};
use qgate_history::{Flaw, SignedHead};
use rayon::prelude::*;

use super::{Context, FORMATS, Manifest};
use crate::chain::Chain;
use crate::error::{Error, at};
use crate::log::{RawLine, Window, printable};
use crate::search::{Gap, InForce, Kinds, Request};
use crate::signers::{SIGNERS_MIN, Signers, reach};

/// So much text is parsed at once, on all cores. Its records are then compressed.
const BATCH_BYTES: usize = 16 << 20;

const ALWAYS: Range<WallTime> = WallTime(i64::MIN)..WallTime(i64::MAX);

/// An export that has been read. Its links are checked, but not its signatures.
pub(crate) struct Export {
    pub(crate) signers: Signers,
    pub(crate) heads: Vec<SignedHead>,
    /// It has tags or old values, as formats 3 and 4 may. Nobody has signed those, so none is used.
    pub(crate) has_extras: bool,
    /// Its first line is as its format prescribes.
    pub(crate) is_well_formed: bool,
    asked: Window,
    /// Two nodes' signatures over the rest of its first line.
    pub(crate) seal: Option<[SignedHead; 2]>,
    /// All its records.
    pub(crate) chain: Chain,
    /// Without the last ones, which only one node vouches for and which only lead to its head.
    signed: Chain,
    /// Whether the records agree with the first two heads.
    fits_heads: bool,
}

impl Export {
    pub(crate) fn read(
        place: &str,
        mut lines: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> Result<Self, Error> {
        let first_line = lines.next().transpose().map_err(at(place))?.unwrap_or_default();
        let manifest = serde_json::from_slice::<Manifest>(&first_line).ok();
        let manifest =
            manifest.filter(|it| FORMATS.contains(&&*it.format) && it.context.first < 1 << 62);
        let manifest = manifest.ok_or(Error::NoChains(place.to_owned()))?;
        let Manifest { format, signers, heads, context, seal, extras } = manifest;
        let heads: Vec<SignedHead> = heads.into_iter().map(Into::into).collect();
        let seal = seal.map(|both| both.map(SignedHead::from));
        let end = heads.iter().min_by_key(|it| it.len).map(|it| (it.len, context.digest(it.hash)));
        let holes = context.holes();
        let Context { first, asked, revision, records_breaks, .. } = context;
        let (may_have_extras, mut has_extras) =
            (FORMATS[2..4].contains(&&*format), !extras.is_empty());
        let is_well_formed = heads.len() <= SIGNERS_MIN
            && seal.iter().flatten().all(|it| Some((it.len, it.hash)) == end)
            && seal.iter().flatten().all(|it| signers.of_seals().is_genuine(it))
            && qgate_config::is_name(&signers.cell)
            && extras.keys().all(|field| may_have_extras && field == "tags");

        let start = |prev| Chain::starting_at(&signers.cell, place.to_owned(), first, prev);
        let signed_len = reach(heads.iter().map(|head| head.len));
        let (mut chain, mut head, mut signed) = (start(Hash::ZERO), None, None);
        let mut fitting = 0;
        while let Some(batch) = next_batch(&mut lines).map_err(at(place))? {
            for raw in batch {
                let Ok(raw) = raw.inspect_err(|&flaw| chain.spoil(flaw)) else { break };
                match head.replace(raw.hash) {
                    None => chain = start(Hash(raw.prev.0)),
                    Some(head) if head != raw.prev => chain.spoil(Flaw::Unlinked),
                    Some(_) => {}
                }
                has_extras |= raw.earlier_values.is_some();
                // A sound export ends exactly at its longer head.
                if heads.len() == SIGNERS_MIN && heads.iter().all(|it| it.len <= chain.range().end)
                {
                    chain.spoil(Flaw::Added);
                }
                // The chain finds a bad body by itself.
                if Record::decode(&raw.body).is_ok_and(|record| record.kind() != raw.kind) {
                    chain.spoil(Flaw::Changed);
                } else if raw.earlier_values.is_some() && !may_have_extras {
                    chain.spoil(Flaw::Corrupt("line"));
                }
                chain.push(raw.index, &raw.body, Hash(raw.hash.0));
                let len = chain.range().end;
                if chain.damage().is_some() {
                    break;
                } else if len == signed_len {
                    signed.get_or_insert_with(|| chain.clone());
                }
                let fits = |head: &&SignedHead| (head.len, head.hash.0) == (len, raw.hash.0);
                fitting += heads.iter().take(SIGNERS_MIN).filter(fits).count();
            }
            if chain.damage().is_some() {
                break;
            }
            chain.pack();
        }
        heads.iter().for_each(|head| chain.add_head(head.clone()));
        let mut signed = signed.unwrap_or_else(|| chain.clone());
        signed.state_holes(holes);
        signed.states_breaks = records_breaks;
        signed.stated_revision = Some(revision.map(InForce::Revision).unwrap_or_default());
        let fits_heads = fitting == SIGNERS_MIN;
        Ok(Self {
            signers,
            heads,
            has_extras,
            is_well_formed,
            asked,
            seal,
            chain,
            signed,
            fits_heads,
        })
    }

    /// Whether it has a head of each of two nodes among `signers`, and no other, and its records
    /// lead to both. Only then does the shorter head say which records are signed. Any seal must be
    /// that of two such nodes too.
    pub(crate) fn is_signed_by(&self, signers: &Signers) -> bool {
        self.fits_heads
            && self.is_well_formed
            && signers.are_two(&self.heads)
            && self.seal.as_ref().is_none_or(|seal| signers.of_seals().are_two(seal))
    }

    /// Gives a search each end of the export's own range that it leaves open. Nobody has signed that
    /// range, so the gaps say how much it hides.
    pub(crate) fn narrow(&self, request: &mut Request) -> Result<Vec<Gap>, Error> {
        let (wide, cell) = (request.clone(), &self.signers.cell);
        let (Some(bounds), Kinds::Writes | Kinds::Events) =
            (request.cells.get_mut(cell), wide.kinds)
        else {
            return Ok(Vec::new());
        };
        let (mut times, own_times) =
            (wide.times.clone().unwrap_or(ALWAYS), self.asked.times().unwrap_or(ALWAYS));
        if (bounds.records.start, times.start) == (0, ALWAYS.start) {
            let start = self.asked.indexes().start.min(bounds.records.end);
            (bounds.records.start, times.start) = (start, own_times.start);
        }
        if (bounds.records.end, times.end) == (u64::MAX, ALWAYS.end) {
            let end = self.asked.indexes().end.max(bounds.records.start);
            (bounds.records.end, times.end) = (end, own_times.end);
        }
        request.times = Some(times).filter(|times| *times != ALWAYS);

        let shown = if wide.kinds == Kinds::Writes { Category::Write } else { Category::Event };
        let mut count = 0;
        for run in self.signed.walk(wide.cells[cell].records.clone()) {
            for linked in run?.iter().filter(|linked| Category::of(linked.body) == shown) {
                let is_in = |it: &Request| {
                    it.cells[cell].records.contains(&linked.index)
                        && it.covers_time_of(&linked.record())
                };
                count += u64::from(is_in(&wide) && !is_in(request));
            }
        }
        let stated = self
            .signed
            .stated_revision
            .and_then(InForce::revision)
            .filter(|_| wide.kinds == Kinds::Writes && self.seal.is_none());
        let gaps = [
            stated.map(|id| Gap::StatedRevision { revision: id.number }),
            (count > 0).then_some(Gap::Outside { count }),
            self.has_extras.then_some(Gap::Extras),
        ];
        Ok(gaps.into_iter().flatten().collect())
    }

    /// The records that two of `signers` vouch for. This is all that a reader is shown.
    pub(crate) fn signed_by(&self, signers: &Signers) -> Result<Chain, Error> {
        if self.is_signed_by(signers) {
            return Ok(self.signed.clone());
        }
        let place = self.chain.place().to_owned();
        Err(Error::Unsigned { cell: printable(&self.signers.cell), place })
    }
}

/// The next lines, each parsed if it can be, unless there are no more.
fn next_batch(
    lines: &mut impl Iterator<Item = io::Result<Vec<u8>>>,
) -> io::Result<Option<Vec<Result<RawLine, Flaw>>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(line) = lines.next().transpose()?
    {
        bytes += line.len();
        batch.push(line);
    }
    let parsed = batch.par_iter().map(|line| parse(line)).collect();
    Ok((bytes > 0).then_some(parsed))
}

fn parse(line: &[u8]) -> Result<RawLine, Flaw> {
    serde_json::from_slice(line).map_err(|error| {
        let is_cut_short = error.is_eof() && !line.ends_with(b"\n");
        if is_cut_short { Flaw::Missing } else { Flaw::Corrupt("line") }
    })
}
