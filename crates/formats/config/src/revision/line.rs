//! How a node that has missed a change of administrators comes to trust a revision's signer.
//!
//! The revision travels with its *steps*: earlier ones, each of which names the signer of a later.

use std::collections::{BTreeSet, HashSet};

use super::{Backing, Heading, Revision, RevisionError, RevisionId};
use crate::PlantId;
use crate::keys::Tokens;

impl Revision {
    /// Picks its steps from the `kept` revisions, oldest first: the parent of each signer's first one.
    pub fn steps_among(&self, kept: &[Heading]) -> BTreeSet<RevisionId> {
        let own = self.heading();
        let line = Vec::from_iter(kept.iter().filter(|it| self.follows(&it.id)).chain([&own]));
        let (mut signers, mut steps) = (HashSet::new(), BTreeSet::new());
        for (place, first) in
            line.iter().enumerate().filter(|it| signers.insert(it.1.key.map(|it| it.key)))
        {
            let earlier = line[..place].iter().map(|it| it.id);
            match earlier.clone().find(|id| id.hash == first.parent) {
                Some(parent) => _ = steps.insert(parent),
                None => steps.extend(earlier),
            }
        }
        steps
    }

    /// Like [`Self::check`], for a signer whom the `steps` may have made an administrator.
    pub fn check_line(
        &self,
        plant: PlantId,
        running: Option<&Self>,
        tokens: &Tokens,
        steps: &[Self],
        backing: Backing,
    ) -> Result<(), RevisionError> {
        let mut tokens = tokens.clone();
        // A step that the node has passed could only bring back a token that has left its list.
        let is_ahead = |id| self.follows(&id) && running.is_none_or(|it| !it.covers(&id));
        for step in steps.iter().filter(|it| it.plant_id() == plant && is_ahead(it.id())) {
            // A forger would leave out the steps that revoke him, so only the node's own list counts.
            if step.signer_among(&tokens, backing).is_ok() {
                tokens.add_valid(&step.tokens());
            }
        }
        self.check(plant, running.map(Self::id), &tokens, backing)
    }

    /// Its `steps` and itself, end to end.
    pub fn pack_line(&self, steps: &[Self]) -> Vec<u8> {
        Vec::from_iter(steps.iter().chain([self]).map(Self::packed)).concat()
    }

    /// Reads what [`Self::pack_line`] gave.
    pub fn unpack_line(mut packed: &[u8]) -> Result<(Self, Vec<Self>), RevisionError> {
        let mut steps = Vec::new();
        loop {
            let len = zstd::zstd_safe::find_frame_compressed_size(packed).ok();
            let frame = len.and_then(|len| packed.split_off(..len));
            let revision = Self::unpack(frame.ok_or(RevisionError::Damaged)?.to_vec())?;
            if packed.is_empty() {
                return Ok((revision, steps));
            }
            steps.push(revision.without_documents());
        }
    }
}
