//! What each of a node's event loops wants of each address.
//!
//! Loops take up a reload side by side. So the one that loses an address may withdraw its claim
//! after the one that gains it has made its own.

use std::collections::BTreeMap;
use std::net::IpAddr;

use qgate_types::Claim;

/// The claims that stand, by address, and oldest first.
#[derive(Default)]
pub(crate) struct Claims(BTreeMap<IpAddr, Vec<(u64, Claim)>>);

impl Claims {
    /// Replaces `claimant`'s claim, and gives the node's: the newest that stands.
    pub(crate) fn set(&mut self, address: IpAddr, claimant: u64, claim: Claim) -> Claim {
        let claims = self.0.entry(address).or_default();
        claims.retain(|&(former, _)| former != claimant);
        claims.extend((claim != Claim::None).then_some((claimant, claim)));
        claims.last().map_or(Claim::None, |&(_, newest)| newest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_withdraws_only_its_own_claim() {
        let (mut claims, address) = (Claims::default(), IpAddr::from([10, 0, 0, 1]));
        let [old, new] = [7, 2].map(|epoch| Claim::Holder { epoch });
        assert_eq!(claims.set(address, 0, old), old);
        assert_eq!(claims.set(address, 1, new), new);
        assert_eq!(claims.set(address, 0, Claim::None), new);
        assert_eq!(claims.set(address, 1, Claim::None), Claim::None);
    }
}
