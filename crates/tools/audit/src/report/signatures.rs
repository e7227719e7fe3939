//! Finds the signatures over a report's records.

use std::time::Instant;

use qgate_history::SignedHead;

use crate::chain::Chain;
use crate::error::Error;
use crate::inquiry::Inquiry;
use crate::signers::SIGNATURES_WAIT;

/// A node gives a period that has just ended a moment to get its signatures.
pub(super) fn signatures(
    inquiry: &Inquiry<'_>,
    len: u64,
    is_open: bool,
) -> Result<Vec<SignedHead>, Error> {
    let Inquiry { source, chain, .. } = inquiry;
    let signers = chain.outliners.as_ref().expect("an inquiry has the plant's keys");
    // A reader gets only an export's signed records, which end before the longer of its heads.
    if let Some(export) = source.export() {
        return Ok(if export.is_signed_by(signers) { export.heads.clone() } else { Vec::new() });
    }
    let is_whole = |heads: &[SignedHead]| heads.first().is_some_and(|head| head.len >= len);
    let heads = signers.prove(chain, len)?;
    if is_whole(&heads) || is_open {
        return Ok(heads);
    }
    let is_signed = |chain: &Chain| Ok(is_whole(&signers.prove(chain, len)?));
    let longer = source.await_chain(chain.cell(), Instant::now() + SIGNATURES_WAIT, is_signed)?;
    longer.check_tag(len, chain.tag_at(len))?;
    signers.prove(&longer, len)
}
