//! Reads an export back into a chain.

use std::io;

use qgate_chain::{Hash, Record};
use qgate_history::{Flaw, SignedHead};
use rayon::prelude::*;

use super::{FORMATS, Manifest};
use crate::chain::Chain;
use crate::error::{Error, at};
use crate::log::RawLine;
use crate::search::{Values, span_of};
use crate::signers::{Signers, reach};
use crate::tags::ListedTag;

/// So much text is parsed at once, on all cores. Its records are then compressed.
const BATCH_BYTES: usize = 16 << 20;

/// An export that has been read. Its links are checked, but not its signatures.
pub(crate) struct Export {
    pub(crate) signers: Signers,
    pub(crate) heads: Vec<SignedHead>,
    pub(crate) tags: Vec<ListedTag>,
    /// All its records.
    pub(crate) chain: Chain,
    /// Without the last ones, which only one node vouches for and which only lead to its head.
    pub(crate) shown: Chain,
}

impl Export {
    pub(crate) fn read(
        place: &str,
        mut lines: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> Result<Self, Error> {
        let first_line = lines.next().transpose().map_err(at(place))?.unwrap_or_default();
        let manifest = serde_json::from_slice::<Manifest>(&first_line).ok();
        let manifest = manifest.filter(|m| FORMATS.contains(&&*m.format) && m.first < 1 << 62);
        let Manifest { format, signers, first, heads, tags } =
            manifest.ok_or(Error::NoChains(place.to_owned()))?;

        let start = |prev| Chain::starting_at(&signers.cell, place.to_owned(), first, prev);
        let heads: Vec<SignedHead> = heads.into_iter().map(Into::into).collect();
        let signed_len = reach(heads.iter().map(|head| head.len));
        let (mut chain, mut head, mut shown) = (start(Hash::ZERO), None, None);
        let mut earlier = Values::default();
        while let Some(batch) = next_batch(&mut lines).map_err(at(place))? {
            for raw in batch {
                let Some(raw) = raw else {
                    chain.spoil(Flaw::Corrupt("line"));
                    break;
                };
                match head.replace(raw.hash) {
                    None => chain = start(Hash(raw.prev.0)),
                    Some(head) if head != raw.prev => chain.spoil(Flaw::Unlinked),
                    Some(_) => {}
                }
                if let Err(flaw) = take_unhashed_fields(&raw, &mut earlier) {
                    chain.spoil(flaw);
                }
                chain.push(raw.index, &raw.body, Hash(raw.hash.0));
                if chain.range().end == signed_len {
                    shown.get_or_insert_with(|| chain.clone());
                }
            }
            if chain.damage().is_some() {
                break;
            }
            chain.pack();
        }
        heads.iter().for_each(|head| chain.add_head(head.clone()));
        let mut shown = shown.unwrap_or_else(|| {
            let mut cut = chain.clone();
            cut.spoil(Flaw::Missing);
            cut
        });
        if !FORMATS[..2].contains(&&*format) {
            shown.state_values(earlier);
        }
        Ok(Self { signers, heads, tags, chain, shown })
    }
}

/// The next lines, each parsed if it can be, unless there are no more.
fn next_batch(
    lines: &mut impl Iterator<Item = io::Result<Vec<u8>>>,
) -> io::Result<Option<Vec<Option<RawLine>>>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(line) = lines.next().transpose()?
    {
        bytes += line.len();
        batch.push(line);
    }
    let parsed = batch.par_iter().map(|line| serde_json::from_slice(line).ok()).collect();
    Ok((bytes > 0).then_some(parsed))
}

/// Checks that a line's kind and earlier values fit its body, and keeps those values.
fn take_unhashed_fields(raw: &RawLine, earlier: &mut Values) -> Result<(), Flaw> {
    // The chain finds a bad body by itself.
    let Ok(record) = Record::decode(&raw.body) else { return Ok(()) };
    if record.kind() != raw.kind {
        return Err(Flaw::Changed);
    }
    let (Some(values), Record::Write(write)) = (&raw.earlier_values, record) else { return Ok(()) };
    let span = span_of(&write).filter(|span| span.count() as usize == values.len());
    let span = span.ok_or(Flaw::Corrupt("line"))?;
    earlier.fill(&write, span, |address| values[usize::from(address - span.start)]);
    Ok(())
}
