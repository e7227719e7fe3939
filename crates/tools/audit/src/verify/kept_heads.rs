//! The state of a copy's older heads. The newest prove all the records, but these locate a rewrite.

use std::ops::Range;

use qgate_history::{BLOCK_RECORDS, Damage, block_of};
use rayon::prelude::*;

use crate::chain::Chain;
use crate::error::Error;
use crate::signers::span_at_most;

/// A cell that fills several blocks a second signs only some of them, and lacks nothing.
const GAP_SECONDS_MAX: usize = 5;

/// The first heads file that has changed since it was written.
pub(super) fn damage(chain: &Chain) -> Result<Option<Damage>, Error> {
    let segments: Vec<u64> = chain.segments(0..u64::MAX).collect();
    let check = |&first: &u64| chain.snapshot().check_heads(first).transpose();
    Ok(segments.par_iter().find_map_first(check).transpose()?)
}

/// The longest run of whole blocks below `signed_len` that have no head, if they should have some.
/// A power cut or an outage can leave such a gap, so it's no proof of tampering.
pub(super) fn gap(chain: &Chain, signed_len: u64) -> Result<Option<Range<u64>>, Error> {
    let segments: Vec<u64> = chain.segments(0..signed_len).collect();
    let signed_blocks = segments.par_iter().map(|&first| {
        let blocks =
            chain.heads(first)?.into_iter().map(|head| block_of(head.len.saturating_sub(1)));
        let mut blocks: Vec<u64> = blocks.collect();
        blocks.dedup();
        Ok(blocks)
    });
    let signed_blocks = signed_blocks.collect::<Result<Vec<_>, Error>>()?;
    let (mut start, mut longest) = (chain.range().start, 0..0);
    for block in signed_blocks.into_iter().flatten() {
        if block.saturating_sub(start) > longest.end - longest.start {
            longest = start..block;
        }
        start = block + BLOCK_RECORDS;
    }
    Ok((!span_at_most(chain, longest.clone(), GAP_SECONDS_MAX)?).then_some(longest))
}
