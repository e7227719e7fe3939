//! All the keys and tokens of a revision or a key folder, and how one set differs from another.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;

use super::node::{self, KeyList, LIST_FILE};
use super::tokens::SHARED_ADMIN;
use super::{
    Folder, KeyError, PUBLIC, PublicKey, PublicKeys, Role, Token, Tokens, if_there, tokens,
    with_keyed_nodes,
};
use crate::revision::Revision;
use crate::{Fingerprint, Plant};

/// A public key, or the hash of a token.
pub(crate) type Credential = [u8; 32];

/// Who may connect, read, command and sign, and who no longer may.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Credentials {
    pub(super) nodes: KeyList,
    /// The named tokens.
    pub tokens: Tokens,
    /// The hashes of the shared tokens.
    shared: BTreeMap<Role, Credential>,
}

impl Credentials {
    /// Those that `revision` has.
    pub fn of(revision: &Revision) -> Self {
        let hash = |role: Role| Some((role, role.hash_in(revision)?));
        Self {
            nodes: node::parse_list(&revision.key_file(LIST_FILE)).unwrap_or_default(),
            tokens: revision.tokens(),
            shared: Role::BOTH.into_iter().filter_map(hash).collect(),
        }
    }

    /// Those in the plant's key folder.
    pub fn load(plant: &Plant) -> Result<Self, KeyError> {
        let keys = PublicKeys::load(&with_keyed_nodes(plant))?;
        let hash = |role: Role| role.load_hash(plant).map(|hash| (role, hash));
        Ok(Self {
            nodes: keys.by_node().map(|(node, keys)| (node.to_owned(), keys.to_vec())).collect(),
            tokens: Tokens::load(plant)?,
            shared: Role::BOTH.into_iter().map(hash).collect::<Result<_, _>>()?,
        })
    }

    /// The newest of `node`'s keys that isn't retired.
    pub fn newest_key(&self, node: &str) -> Option<&PublicKey> {
        self.nodes.get(node)?.iter().rfind(|it| !it.retired)
    }

    /// Whether `read.token` is so old that the nodes' bundles have held it.
    pub fn has_bundled_token(&self) -> bool {
        self.shared
            .get(&Role::Read)
            .is_some_and(|it| !self.tokens.unbundled.contains(&hex::encode(it)))
    }

    /// One sentence for each that works in only one of these and those `before`.
    pub fn changes_from(&self, before: &Self) -> BTreeSet<String> {
        let [old, new] = [before, self].map(Self::working);
        let ended = old.iter().filter(|it| !new.contains_key(it.0)).map(|it| (it.1, "ends"));
        let begun = new.iter().filter(|it| !old.contains_key(it.0)).map(|it| (it.1, "begins"));
        ended.chain(begun).map(|(name, change)| format!("{name} {change}")).collect()
    }

    /// Those that haven't been ended, each with what people call it.
    fn working(&self) -> BTreeMap<Credential, String> {
        let keys = self.keys().filter(|(_, public)| !public.retired);
        let keys = keys.map(|(node, it)| (it.key.to_bytes(), format!("node {node}'s key")));
        let token = |it: &Token| match it.is_personal() {
            true => (it.sha256, format!("{}'s {} token", it.name, it.role)),
            false => (it.sha256, tokens::SIGNER_FILE.into()),
        };
        let tokens = self.tokens.iter().filter(|it| !it.revoked).map(token);
        let shared = self.shared.iter().map(|(role, hash)| (*hash, role.token_file().into()));
        let all = keys.chain(tokens).chain(shared);
        all.map(|(id, name)| (id, format!("{name} {}", Fingerprint(id)))).collect()
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = (&str, &PublicKey)> {
        self.nodes.iter().flat_map(|(node, keys)| keys.iter().map(move |key| (&**node, key)))
    }

    /// Each one, ended or not.
    pub(crate) fn all(&self) -> HashSet<Credential> {
        let keys = self.keys().map(|it| it.1.key).chain(self.tokens.iter().filter_map(Token::key));
        let hashes = self.tokens.iter().map(|it| it.sha256).chain(self.shared.values().copied());
        keys.map(|key| key.to_bytes()).chain(hashes).collect()
    }

    /// Ends those that are `void`. They stay listed, so that no older copy brings them back.
    pub(crate) fn without(mut self, void: &HashSet<Credential>) -> Self {
        let keys = self.nodes.values_mut().flatten();
        keys.for_each(|it| it.retired |= void.contains(it.key.as_bytes()));
        self.tokens.end_if(|it| void.contains(&it.sha256));
        let shared = self.shared.values().filter(|hash| void.contains(*hash));
        self.tokens.replaced.extend(shared.map(hex::encode));
        self
    }

    /// Retires the keys of each node that `has_left` the plant, and that has a new key in `later`.
    pub(crate) fn retire_where_renewed(&mut self, later: &Self, has_left: impl Fn(&str) -> bool) {
        for (node, keys) in &mut self.nodes {
            let is_new = |new: &PublicKey| keys.iter().all(|it| it.key != new.key);
            if later.newest_key(node).is_some_and(is_new) && has_left(node) {
                keys.iter_mut().for_each(|it| it.retired = true);
            }
        }
    }

    /// Adds what `later` has begun and ended. Of two shared tokens for one role, one is ended.
    pub(crate) fn absorb(&mut self, later: Self) {
        for (node, keys) in later.nodes {
            let own = self.nodes.entry(node).or_default();
            *own = node::merged(std::mem::take(own), &keys);
        }
        let earlier = self.tokens.clone();
        self.tokens.merge(later.tokens.clone());
        for (role, new) in later.shared {
            let Some(old) = self.shared.insert(role, new).filter(|old| *old != new) else {
                continue;
            };
            let (kept, ended, beside) = match self.is_replaced(&new) {
                true => (old, new, &earlier),
                false => (new, old, &later.tokens),
            };
            self.shared.insert(role, kept);
            self.tokens.replaced.insert(hex::encode(ended));
            if role == Role::Admin {
                // A signer ends with its `admin.token`, whoever has made the two.
                self.tokens.end_if(|it| it.name == SHARED_ADMIN && beside.iter().all(|t| t != it));
            }
        }
    }

    fn is_replaced(&self, hash: &Credential) -> bool {
        self.tokens.replaced.contains(&hex::encode(hash))
    }

    /// Fails unless each shared token, and a key of each of the plant's nodes, is left to work.
    pub(super) fn check(&self, plant: &Plant) -> Result<(), KeyError> {
        if let Some((role, _)) = self.shared.iter().find(|(_, hash)| self.is_replaced(hash)) {
            return Err(KeyError::ReplacedToken(role.name()));
        }
        let mut listed = self.nodes.iter().filter(|(node, _)| plant.node(node).is_some());
        let keyless = listed.find(|(_, keys)| keys.iter().all(|it| it.retired));
        keyless.map_or(Ok(()), |(node, _)| Err(KeyError::AllRetired(node.clone())))
    }

    /// The files of a key folder that has these, with all nodes' keys in one.
    pub(super) fn files(&self) -> impl Iterator<Item = (&'static str, String)> {
        let hash =
            |(role, hash): (&Role, _)| (role.hash_file(), format!("{}\n", hex::encode(hash)));
        [(LIST_FILE, node::list_text(self.keys())), (tokens::FILE, self.tokens.to_text())]
            .into_iter()
            .chain(self.shared.iter().map(hash))
    }

    /// Lists all of `node`'s keys in the plant's key folder, so that they can be retired there.
    pub fn save_keys_of(&self, plant: &Plant, node: &str) -> Result<(), KeyError> {
        let Some(keys) = self.nodes.get(node) else { return Ok(()) };
        node::write_public(&mut Folder::lock(plant)?, node, keys)
    }

    /// Makes these the ones in the plant's key folder.
    pub(super) fn save(&self, plant: &Plant, folder: &mut Folder) -> Result<(), KeyError> {
        let has_list = folder.has(LIST_FILE);
        for (name, text) in self.files().filter(|(name, _)| has_list || *name != LIST_FILE) {
            if !fs::read(plant.keys.join(name)).is_ok_and(|stored| stored == text.as_bytes()) {
                folder.write(name, &text, PUBLIC)?;
            }
        }
        for (node, keys) in &self.nodes {
            if if_there(node::read_beside(plant, node, None))?.map_or(!has_list, |it| it != *keys) {
                node::write_public(folder, node, keys)?;
            }
        }
        Ok(())
    }
}
