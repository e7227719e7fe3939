//! What a node checks before it takes a revision. The signer may have any clock and any program.

use std::collections::HashSet;

use ed25519_dalek::VerifyingKey;
use jiff::Timestamp;

use super::{Header, Revision, RevisionError, RevisionId, mark};
use crate::keys::Tokens;
use crate::{PlantId, PublicKey};

/// How many revisions may have been lost, so that a later one counts them and can't name them.
const LOST_MAX: u64 = 1 << 20;

/// What speaks for a revision, besides its own word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backing {
    /// Nothing, so its signer must be an administrator at this time, which is the present.
    NoneAt(Timestamp),
    /// Two nodes have taken it, or a chain has, and so found it sound in its day.
    Witnessed,
}

impl Revision {
    /// Checks that a node of `plant` may change to this, if it has these `tokens` and is `running`
    /// that revision.
    pub fn check(
        &self,
        plant: PlantId,
        running: Option<RevisionId>,
        tokens: &Tokens,
        backing: Backing,
    ) -> Result<(), RevisionError> {
        if self.header.plant != plant.0 {
            return Err(RevisionError::Foreign);
        }
        if let Some(running) = running.filter(|running| !self.follows(running)) {
            let offered = self.id();
            return Err(match offered.number < running.number {
                true => RevisionError::Old { offered, running },
                false => RevisionError::Rival { offered, running },
            });
        }
        self.signer_among(tokens, backing)?;
        let own = self.tokens();
        if !own.iter().any(|it| it.key().is_some() && it.is_valid_at(Timestamp::MAX)) {
            return Err(RevisionError::LocksOut);
        }
        match backing {
            Backing::Witnessed => Ok(()),
            _ if !self.is_in_sequence(running) => Err(RevisionError::OutOfSequence),
            _ if own.add_a_second_signer_to(tokens) => Err(RevisionError::SecondSigner),
            Backing::NoneAt(_) => Ok(()),
        }
    }

    /// The first of its signers that is an administrator by these `tokens`.
    pub(super) fn signer_among(
        &self,
        tokens: &Tokens,
        backing: Backing,
    ) -> Result<VerifyingKey, RevisionError> {
        let Header { by, time, .. } = &self.header;
        let time = if let Backing::NoneAt(now) = backing { now } else { *time };
        let mut error = RevisionError::UnknownSigner(by.clone());
        for PublicKey { key, .. } in self.signers() {
            match tokens.iter().find(|it| it.key() == Some(key) && it.name == *by) {
                Some(token) if token.is_valid_at(time) => return Ok(key),
                Some(_) => error = RevisionError::EndedSigner(by.clone()),
                None => {}
            }
        }
        Err(error)
    }

    /// Whether its number and its parent fit what it follows. Numbers that leapt could run out.
    pub(super) fn is_in_sequence(&self, earlier: Option<RevisionId>) -> bool {
        let Header { number, parent, follows, .. } = &self.header;
        let count = HashSet::<_>::from_iter(follows).len() as u64;
        number.saturating_sub(count.max(earlier.map_or(0, |it| it.number))) <= LOST_MAX
            && (*parent == [0; 32] || follows.contains(&mark(parent)))
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;

    use super::*;
    use crate::revision::Files;

    const PLANT: PlantId = PlantId([1; 16]);
    const ENDS: &str = "expires = '2999-01-01T00:00:00Z'";
    const LATER: Backing = Backing::NoneAt(Timestamp::constant(40_000_000_000, 0));

    /// An administrator's entry, whose key and hash are made of one byte each.
    fn entry(name: &str, [key, hash]: [u8; 2], more: &str) -> String {
        let key = SigningKey::from([key; 32]).verifying_key();
        let (key, hash) = (PublicKey { key, retired: false }, hex::encode([hash; 32]));
        format!(
            "[[token]]\nname = '{name}'\nrole = 'admin'\nsha256 = '{hash}'\nkey = '{key}'\n{more}\n"
        )
    }

    /// Its list has `admin` with the key 1, and the `entries`.
    fn sign(parent: Option<&Revision>, (by, key): (&str, u8), entries: &[String]) -> Revision {
        let (mut files, earlier) = (Files::default(), Vec::from_iter(parent.cloned()));
        files.insert("keys/tokens", entry("admin", [1, 1], "") + &entries.concat());
        Revision::sign(PLANT, (&earlier, &[]), files, (by, &[key; 32].into()), "why").unwrap()
    }

    fn check(new: &Revision, running: &Revision, steps: &[Revision], backing: Backing) -> String {
        let checked = new.check_line(PLANT, Some(running), &running.tokens(), steps, backing);
        checked.err().map(|it| it.to_string()).unwrap_or_default()
    }

    #[test]
    fn what_an_expired_administrator_has_signed_or_granted_needs_witnesses() {
        let both = [entry("eve", [2, 2], ENDS), entry("heir", [3, 3], "")];
        let first = sign(None, ("admin", 1), &both[..1]);
        let hers = [sign(Some(&first), ("eve", 2), &both)];
        let heirs = sign(Some(&hers[0]), ("heir", 3), &both);
        for new in [&hers[0], &heirs] {
            assert_eq!(check(new, &first, &hers, Backing::NoneAt(Timestamp::now())), "");
            assert_ne!(check(new, &first, &hers, LATER), "");
            assert_eq!(check(new, &first, &hers, Backing::Witnessed), "");
        }
    }

    #[test]
    fn an_earlier_revision_brings_no_token_back() {
        let first = sign(None, ("admin", 1), &[entry("spare", [2, 2], "")]);
        let second = sign(Some(&first), ("admin", 1), &[]);
        let forged = sign(Some(&second), ("spare", 2), &[]);
        assert!(check(&forged, &second, &[first], LATER).contains("no administrator's"));
    }

    #[test]
    fn only_a_token_that_can_be_revoked_works() {
        let revoked = entry("eve", [2, 2], "revoked = true");
        let signs = |name: &str, secret: [u8; 2]| {
            let list =
                sign(None, ("admin", 1), &[revoked.clone(), entry(name, secret, "")]).tokens();
            list.iter().any(|it| it.name == name && it.is_valid_at(Timestamp::now()))
        };
        assert!(signs("spare", [3, 3]));
        assert_eq!(["read", "Admin", "a b", ""].map(|name| signs(name, [3, 3])), [false; 4]);
        assert_eq!([[2, 3], [3, 2]].map(|secret| signs("spare", secret)), [false; 2]);

        let first = sign(None, ("admin", 1), &[]);
        let second = sign(Some(&first), ("admin", 1), &[entry("admin", [2, 2], "")]);
        assert!(check(&second, &first, &[], LATER).contains("a second admin.signer"));
        // An earlier release may have let it in.
        let third = sign(Some(&second), ("admin", 1), &[entry("admin", [2, 2], "")]);
        assert_eq!(check(&third, &second, &[], LATER), "");
    }

    #[test]
    fn a_number_and_a_parent_must_fit() {
        let first = sign(None, ("admin", 1), &[]);
        let fits = |number, parent| {
            let mut next = sign(Some(&first), ("admin", 1), &[]);
            (next.header.number, next.header.parent) = (number, parent);
            check(&next, &first, &[], LATER).is_empty()
        };
        let numbers = [2, 5_000, u64::MAX - 1, u64::MAX];
        assert_eq!(numbers.map(|it| fits(it, first.hash)), [true, true, false, false]);
        assert!(!fits(2, [9; 32]));
    }
}
