//! Reads an export back into a chain.

use std::io;

use qgate_chain::{Hash, Record};
use qgate_history::{Flaw, SignedHead};
use rayon::prelude::*;

use super::{FORMATS, Manifest};
use crate::chain::Chain;
use crate::error::{Error, at};
use crate::log::{RawLine, printable};
use crate::search::{Values, span_of};
use crate::signers::{SIGNERS_MIN, Signers, reach};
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
        let manifest = manifest.filter(|m| FORMATS.contains(&&*m.format) && m.first < 1 << 62);
        let manifest = manifest.ok_or(Error::NoChains(place.to_owned()))?;
        let holes = manifest.holes();
        let Manifest { format, signers, first, heads, tags, .. } = manifest;

        let start = |prev| Chain::starting_at(&signers.cell, place.to_owned(), first, prev);
        let heads: Vec<SignedHead> = heads.into_iter().map(Into::into).collect();
        let signed_len = reach(heads.iter().map(|head| head.len));
        let (mut chain, mut head, mut signed) = (start(Hash::ZERO), None, None);
        let mut fitting = 0;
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
        if !FORMATS[..2].contains(&&*format) {
            signed.state_values(earlier);
        }
        signed.state_holes(holes);
        let fits_heads = fitting == SIGNERS_MIN;
        Ok(Self { signers, heads, tags, chain, signed, fits_heads })
    }

    /// Whether it has a head of each of two nodes among `signers`, and no other, and its records
    /// lead to both. Only then does the shorter head say which records are signed.
    pub(crate) fn is_signed_by(&self, signers: &Signers) -> bool {
        let [one, other] = &self.heads[..] else { return false };
        let keys = |head: &SignedHead| signers.keys.get(&head.node).into_iter().flatten();
        self.fits_heads
            && qgate_config::is_name(&self.signers.cell)
            && self.heads.iter().all(|head| signers.signed(head))
            && !keys(one).any(|key| keys(other).any(|it| it == key))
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
