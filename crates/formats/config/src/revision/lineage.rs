//! Which revisions a new one must take the place of, and whose keys and tokens it inherits.

use std::collections::{BTreeSet, HashSet};

use ed25519_dalek::VerifyingKey;
use jiff::Timestamp;

use super::{Backing, Revision, RevisionError, RevisionId, Shelf};
use crate::keys::{Credential, Credentials, Edits, Tokens};
use crate::{KeyError, Plant, PlantId};

/// The newest revisions that a key folder knows of.
#[derive(Debug)]
pub struct Lineage {
    /// The one that its files were last applied as, or fetched from.
    pub base: Option<Revision>,
    /// Those that count, with the best parent for the next one first.
    pub heads: Vec<(Revision, Repute)>,
    /// What ousted revisions have granted.
    void: HashSet<Credential>,
}

/// How far a revision's signer is trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Repute {
    /// No line of administrators leads to the signer. Nothing is taken from it.
    Unknown,
    /// A rival revokes the signer, or whoever let the signer in. Only its revocations are taken.
    Ousted,
    /// All is taken from it.
    Sound,
}

/// A revision to which a line of administrators leads.
struct Vouched {
    revision: Revision,
    tokens: Tokens,
    signer: VerifyingKey,
}

impl Lineage {
    /// Judges the revisions in the plant's key folder, of which nodes are `running` some. Two nodes
    /// have named each of the `witnessed`.
    pub fn of(
        plant: &Plant,
        running: &BTreeSet<RevisionId>,
        witnessed: &BTreeSet<RevisionId>,
    ) -> Result<Self, RevisionError> {
        let (base, shelf) = (Revision::of_key_folder(plant)?, Shelf::of(&plant.keys));
        let get = |id| match base.as_ref().filter(|base| base.id() == id) {
            Some(base) => Ok(base.clone()),
            None => shelf.get(id)?.ok_or(RevisionError::Damaged),
        };
        let witnessed = Vec::from_iter(witnessed.iter().filter_map(|&id| get(id).ok()));
        let backing = |revision: &Revision| {
            let is_witnessed = witnessed.iter().any(|it| it.covers(&revision.id()));
            if is_witnessed { Backing::Witnessed } else { Backing::NoneAt(Timestamp::now()) }
        };
        // No node would take a revision that followed any other.
        let can_be_followed = |it: &Revision| {
            backing(it) == Backing::Witnessed || it.is_in_sequence(base.as_ref().map(Revision::id))
        };
        let running = running
            .iter()
            .copied()
            .filter(|&id| get(id).ok().is_none_or(|it| can_be_followed(&it)));
        let in_force = BTreeSet::from_iter(running.chain(base.iter().map(Revision::id)));
        let newest = in_force.iter().map(|&id| get(id)).collect::<Result<Vec<_>, _>>()?;
        let is_settled = |id: &RevisionId| base.is_some() && newest.iter().all(|it| it.follows(id));
        let open = &in_force | &shelf.ids()?.into_iter().filter(|id| !is_settled(id)).collect();
        let open = open.into_iter().filter_map(|id| get(id).ok()).filter(can_be_followed);

        let vouched = vouch(plant, base.as_ref(), open, backing)?;
        // Of two rivals that oust each other, the one that this key folder has more cause to trust wins.
        // Those that have been joined, and that no node runs any more, have had their say.
        let is_last = |id: &RevisionId| !vouched.iter().any(|it| it.revision.follows(id));
        let mut judges = BTreeSet::from_iter(base.iter().map(Revision::id));
        for has_a_say in [&|id: &_| in_force.contains(id), &is_last as &dyn Fn(&_) -> bool] {
            let sound = oust(&vouched, &judges).0.into_iter().map(Revision::id);
            let news = sound.filter(|id| base.as_ref().is_none_or(|base| !base.covers(id)));
            judges.extend(news.filter(has_a_say));
        }
        let (sound, void) = oust(&vouched, &judges);
        let repute = |id| match vouched.iter().any(|it| it.revision.id() == id) {
            _ if sound.iter().any(|it| it.id() == id) => Repute::Sound,
            true => Repute::Ousted,
            false => Repute::Unknown,
        };
        // One that isn't sound counts only while it is in force, so it can't block a key folder.
        let counted = &in_force | &sound.iter().map(|it| it.id()).collect();
        let heads = counted.into_iter().filter(|id| !sound.iter().any(|it| it.follows(id)));
        let mut heads =
            heads.map(|id| get(id).map(|it| (it, repute(id)))).collect::<Result<Vec<_>, _>>()?;
        heads.sort_by_key(|(revision, repute)| std::cmp::Reverse((*repute, revision.id())));
        Ok(Self { base, heads, void })
    }

    /// The name under which `key` may sign the next revision, and the place of a head that says so.
    pub fn administrator(&self, key: &VerifyingKey) -> Option<(String, usize)> {
        let best = self.heads.first()?.1;
        let heads = self.heads.iter().take_while(|(_, repute)| *repute == best);
        let lists = Vec::from_iter(heads.map(|(head, _)| head.tokens()));
        if self.void.contains(key.as_bytes()) || lists.iter().any(|it| it.revoke(key)) {
            return None;
        }
        lists.iter().enumerate().find_map(|(place, tokens)| {
            let token = tokens.iter().find(|it| it.key() == Some(*key))?;
            token.is_valid_at(Timestamp::now()).then(|| (token.name.clone(), place))
        })
    }

    /// The heads' keys and tokens, with the key folder's edits played on them, and any reason why
    /// those can't be applied yet.
    pub(crate) fn credentials(
        &self,
        plant: &Plant,
    ) -> Result<(Credentials, Option<KeyError>), RevisionError> {
        let known = self.heads.iter().filter(|(_, repute)| *repute > Repute::Unknown);
        let mut inherited = Credentials::default();
        for (head, _) in known.clone().rev() {
            inherited.absorb(Credentials::of(head).without(&self.void));
        }
        let own = Credentials::load(plant)?.without(&self.void);
        // The machine that had a removed node's name may be anywhere by now.
        let has_left = |node: &str| {
            known.clone().all(|(head, _)| head.plant().is_ok_and(|it| it.node(node).is_none()))
        };
        inherited.retire_where_renewed(&own, has_left);
        let edits = Edits::load(plant)?.not_in(known.map(|(head, _)| head));
        let edits = edits.not_outdone(&inherited, &own);
        let objection = edits.check(&inherited, &own).err();
        // A token that its revocation didn't see stays valid until that is run again.
        let mut credentials = edits.of_keys().play(inherited, own);
        // Whoever checks an archive has only the signer's word for a revision's date.
        credentials.tokens.end_if(|it| it.key().is_some() && !it.is_valid_at(Timestamp::now()));
        Ok((credentials, objection))
    }
}

/// Those of the `open` revisions, oldest first, whose signers the key folder has cause to trust.
/// Otherwise one machine could slip a key of its own into the next revision.
fn vouch(
    plant: &Plant,
    base: Option<&Revision>,
    open: impl Iterator<Item = Revision>,
    backing: impl Fn(&Revision) -> Backing,
) -> Result<Vec<Vouched>, RevisionError> {
    let id = PlantId::load(plant)?;
    let mut known = base.map_or_else(|| Tokens::load(plant), |base| Ok(base.tokens()))?.unrevoked();
    let mut vouched = Vec::<Vouched>::new();
    for revision in open.filter(|it| it.plant_id() == id).map(Revision::without_documents) {
        let had_ended = |signer: &VerifyingKey| {
            let mut earlier = vouched.iter().filter(|it| it.tokens.revoke(signer));
            earlier.any(|it| revision.follows(&it.revision.id()))
        };
        let signer = match base.is_some_and(|base| base.covers(&revision.id())) {
            true => Some(revision.header.key.key),
            false => {
                revision.signer_among(&known, backing(&revision)).ok().filter(|it| !had_ended(it))
            }
        };
        if let Some(signer) = signer {
            let tokens = revision.tokens();
            known.add_valid(&tokens);
            vouched.push(Vouched { revision, tokens, signer });
        }
    }
    Ok(vouched)
}

/// The revisions that none of the `judges` ousts, and the keys and tokens that only the others have granted.
fn oust<'a>(
    vouched: &'a [Vouched],
    judges: &BTreeSet<RevisionId>,
) -> (Vec<&'a Revision>, HashSet<Credential>) {
    let judges = Vec::from_iter(vouched.iter().filter(|it| judges.contains(&it.revision.id())));
    let (mut sound, mut granted, mut void) = (Vec::new(), HashSet::new(), HashSet::new());
    for Vouched { revision, signer, .. } in vouched {
        let ousts =
            |it: &&&Vouched| it.tokens.revoke(signer) && !it.revision.covers(&revision.id());
        let all = Credentials::of(revision).all();
        if let Some(judge) = judges.iter().find(ousts) {
            // What both sides have is from before they parted.
            granted.extend(&all & &Credentials::of(&judge.revision).all());
        } else if !void.contains(signer.as_bytes()) {
            granted.extend(&all - &void);
            sound.push(revision);
        }
        void.extend(&all - &granted);
    }
    (sound, void)
}
