//! What `qgate token revoke` and `qgate key retire` have asked for, until a revision carries it out.
//!
//! A key folder can mark only the keys and tokens that it knows as ended, and it may be old. So these
//! commands also note whose they meant, and `qgate apply` stops if the newest revision has others.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Credentials, Folder, KeyError, PUBLIC, Token, if_there, random, read};
use crate::Plant;
use crate::revision::Revision;

const FILE: &str = "edits";
const HEADING: &str = "# What the next revision must end. Delete an entry only if qgate says so.\n";

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Edits {
    edit: Vec<Edit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Edit {
    /// Revisions list it, so that a copy of the key folder doesn't play the edit again.
    id: String,
    ends: Owner,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Owner {
    /// The tokens of this name.
    TokensOf(String),
    /// The keys of this node.
    KeysOf(String),
}

impl Edits {
    pub(crate) fn load(plant: &Plant) -> Result<Self, KeyError> {
        Ok(if_there(read(plant, FILE, |text| toml::from_str(text).ok()))?.unwrap_or_default())
    }

    /// Changes those in the plant's key folder.
    pub(super) fn update(
        plant: &Plant,
        folder: &mut Folder,
        change: impl FnOnce(Self) -> Self,
    ) -> Result<(), KeyError> {
        let before = Self::load(plant)?;
        let edits = change(before.clone());
        if edits == before {
            return Ok(());
        }
        let text = toml::to_string(&edits).expect("edits are TOML values");
        folder.write(FILE, &format!("{HEADING}{text}"), PUBLIC)
    }

    pub(super) fn with(mut self, ends: Owner) -> Self {
        self.edit.push(Edit { id: hex::encode(random::<8>()), ends });
        self
    }

    /// Those that none of `revisions` has carried out.
    pub(crate) fn not_in<'a>(mut self, revisions: impl IntoIterator<Item = &'a Revision>) -> Self {
        revisions.into_iter().for_each(|it| self.edit.retain(|edit| !it.has_edit(&edit.id)));
        self
    }

    pub(super) fn without(mut self, ids: &BTreeSet<String>) -> Self {
        self.edit.retain(|edit| !ids.contains(&edit.id));
        self
    }

    /// Without the retirements whose kept key has since been retired in turn.
    pub(crate) fn not_outdone(mut self, inherited: &Credentials, own: &Credentials) -> Self {
        let is_outdone = |node: &str| {
            let mut theirs = inherited.nodes.get(node).into_iter().flatten();
            own.newest_key(node)
                .is_some_and(|kept| theirs.any(|it| it.retired && it.key == kept.key))
        };
        self.edit.retain(|edit| !matches!(&edit.ends, Owner::KeysOf(node) if is_outdone(node)));
        self
    }

    pub(crate) fn of_keys(mut self) -> Self {
        self.edit.retain(|edit| matches!(edit.ends, Owner::KeysOf(_)));
        self
    }

    pub(super) fn ids(&self) -> BTreeSet<String> {
        self.edit.iter().map(|edit| edit.id.clone()).collect()
    }

    /// Fails if one would end an `inherited` key or token that its command never saw. That may have
    /// been granted before the command or after it, and only its user knows what was meant.
    pub(crate) fn check(&self, inherited: &Credentials, own: &Credentials) -> Result<(), KeyError> {
        let seen = own.all();
        let overtaken = self.edit.iter().find_map(|edit| match &edit.ends {
            Owner::TokensOf(name) => {
                let mut valid =
                    inherited.tokens.iter().filter(|it| it.is_named(name) && !it.revoked);
                valid
                    .any(|it| !seen.contains(&it.sha256))
                    .then(|| format!("token revoke PLANT {name}"))
            }
            Owner::KeysOf(node) => {
                let mut active = inherited.nodes.get(node)?.iter().filter(|it| !it.retired);
                let has_other = active.any(|it| !seen.contains(it.key.as_bytes()));
                has_other.then(|| format!("key retire PLANT --node {node}"))
            }
        });
        overtaken.map_or(Ok(()), |command| Err(KeyError::Overtaken(command)))
    }

    /// Plays them on the `inherited` keys and tokens, and adds the key folder's `own`. What still
    /// works among those was kept on purpose, or was made later.
    pub(crate) fn play(&self, mut inherited: Credentials, own: Credentials) -> Credentials {
        for edit in &self.edit {
            match &edit.ends {
                Owner::TokensOf(name) => {
                    let is_spared = |it: &Token| own.tokens.iter().any(|own| own == it);
                    inherited.tokens.end_if(|it| it.is_named(name) && !is_spared(it));
                }
                Owner::KeysOf(node) => {
                    let spared = own.nodes.get(node).map_or(&[][..], Vec::as_slice);
                    let all = inherited.nodes.get_mut(node).into_iter().flatten();
                    all.for_each(|it| it.retired |= !spared.contains(it));
                }
            }
        }
        inherited.absorb(own);
        inherited
    }
}
