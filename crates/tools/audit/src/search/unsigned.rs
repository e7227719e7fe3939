//! Which of a folder's or an archive's lines may rest on records that two nodes haven't signed.

use qgate_chain::Record;
use qgate_history::BLOCK_RECORDS;

use crate::chain::Chain;
use crate::error::Error;
use crate::signers::{claimed_heads, reach};

/// The first record that is unsigned, or is a write of which an unsigned record speaks. Such a
/// record can change that write's outcome, and so the old values of all the writes after it.
pub(super) fn first_unsigned(chain: &Chain) -> u64 {
    // What can't be read vouches for nothing.
    try_first_unsigned(chain).unwrap_or(0)
}

fn try_first_unsigned(chain: &Chain) -> Result<u64, Error> {
    let signed_len = reach(claimed_heads(chain)?.iter().map(|head| head.len));
    let mut first = signed_len;
    for segment in chain.segments(signed_len..u64::MAX).filter(|_| signed_len > 0) {
        let scopes = chain.scopes(segment)?.into_iter().filter(|&(run, _)| run >= signed_len);
        first = scopes.map(|(_, scope)| scope.settles_from).fold(first, u64::min);
    }
    for run in chain.walk(signed_len..signed_len.next_multiple_of(BLOCK_RECORDS)) {
        for linked in run?.iter().filter(|linked| linked.index >= signed_len) {
            first = match linked.record() {
                Record::Outcomes(outcomes) => outcomes.map(|(of, _)| of).fold(first, u64::min),
                Record::Late { of, .. } => first.min(of),
                _ => first,
            };
        }
    }
    Ok(first)
}
