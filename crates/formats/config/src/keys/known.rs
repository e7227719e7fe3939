//! What a node remembers of its key folder, so that an older folder can't undo a replacement.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use qgate_durable as durable;
use serde::{Deserialize, Serialize};

use super::{AccessKeys, Credentials, KeyError, PUBLIC, PublicKey, PublicKeys};

const FILE: &str = "known-keys";
const HEADING: &str =
    "# The keys that this node has run with. qgate keeps this file; don't edit it.\n";

/// Every public key and token that a node has run with. It keeps them in its data folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct KnownKeys {
    plant: String,
    /// The lines of each `NODE.pub`.
    nodes: BTreeMap<String, Vec<PublicKey>>,
    /// The hashes of each role's tokens, by their file. All but the last have been replaced.
    tokens: BTreeMap<String, Vec<String>>,
    /// The hashes of the named tokens that have been revoked.
    revoked: BTreeSet<String>,
}

impl KnownKeys {
    /// Adds a key folder's keys to those that the node with the folder `data` knows. It refuses a
    /// key folder that has lost a node's key, or brings back a key or a token that was ended.
    pub fn admit(data: &Path, keys: &PublicKeys, access: &AccessKeys) -> Result<Self, KeyError> {
        let plant = keys.plant_id().to_string();
        let stored = Self::load(data)?.filter(|known| known.plant == plant);
        let mut known = stored.unwrap_or(Self { plant, ..Self::default() });
        known.admit_nodes(keys.by_node())?;
        known.admit_tokens(access)?;
        Ok(known)
    }

    /// The same for the keys and tokens of a `later` revision, which isn't in a key folder.
    pub fn and(mut self, later: &Credentials, access: &AccessKeys) -> Result<Self, KeyError> {
        self.admit_nodes(later.nodes.iter().map(|(node, keys)| (&**node, &**keys)))?;
        self.admit_tokens(access)?;
        Ok(self)
    }

    /// Replaces the file in a node's data folder.
    pub fn save_in(&self, data: &Path) -> Result<(), KeyError> {
        let (path, text) = (data.join(FILE), toml::to_string(self).expect("keys are TOML values"));
        let text = format!("{HEADING}{text}");
        durable::keep_twice(&path, PUBLIC, text.as_bytes(), |_| Ok(())).map_err(KeyError::io(&path))
    }

    /// In hex.
    pub(crate) fn token_hashes(&self) -> impl Iterator<Item = &String> {
        self.tokens.values().flatten()
    }

    fn load(data: &Path) -> Result<Option<Self>, KeyError> {
        let path = data.join(FILE);
        let parse =
            |bytes: &[u8]| toml::from_slice(bytes).ok().filter(|it: &Self| !it.tokens.is_empty());
        match durable::read_either(&path, parse).map_err(KeyError::io(&path)) {
            Err(KeyError::Damaged(path)) => Err(KeyError::Forgotten(path)),
            read => read,
        }
    }

    fn admit_nodes<'a>(
        &mut self,
        keys: impl Iterator<Item = (&'a str, &'a [PublicKey])>,
    ) -> Result<(), KeyError> {
        let retired = self.nodes.values().flatten().filter(|public| public.retired);
        let retired: HashSet<_> = retired.map(|public| public.key).collect();
        for (node, given) in keys {
            let known = self.nodes.entry(node.to_owned()).or_default();
            let is_in = |list: &[PublicKey], it: &PublicKey| list.iter().any(|k| k.key == it.key);
            let is_revived = |it: &PublicKey| !it.retired && retired.contains(&it.key);
            if given.iter().any(is_revived) || !known.iter().all(|it| is_in(given, it)) {
                let all = known.iter().chain(given.iter().filter(|it| !is_in(known, it)));
                let line = |it: &PublicKey| {
                    let is_ended = given.contains(&PublicKey { retired: true, ..*it });
                    let retired = is_ended || retired.contains(&it.key);
                    format!("\"{}\"", PublicKey { retired, ..*it })
                };
                let lines = Vec::from_iter(all.map(line)).join(", ");
                return Err(KeyError::Outdated { node: node.to_owned(), lines });
            }
            *known = given.to_vec();
        }
        Ok(())
    }

    fn admit_tokens(&mut self, access: &AccessKeys) -> Result<(), KeyError> {
        for token in access.named().iter() {
            if token.revoked {
                self.revoked.insert(hex::encode(token.sha256));
            } else if self.revoked.contains(&hex::encode(token.sha256)) {
                return Err(KeyError::RevokedToken(token.name.clone()));
            }
        }
        for (role, hash) in access.hashes() {
            let (file, hash) = (role.hash_file(), hex::encode(hash));
            let known = self.tokens.entry(file.to_owned()).or_default();
            if !known.contains(&hash) {
                known.push(hash);
            } else if known.last() != Some(&hash) {
                return Err(KeyError::ReplacedToken(role.name()));
            }
        }
        Ok(())
    }
}
