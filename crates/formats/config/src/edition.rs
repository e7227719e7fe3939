//! Tells whether two machines have the same files, and whether one honours what the other revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::keys::{self, KnownKeys, Token, Tokens};
use crate::{
    AccessKeys, Fingerprint, KeyError, Plant, PlantError, PublicKey, PublicKeys, Rules, RulesError,
    StationTrust,
};

/// A short account of the files that a machine has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Edition {
    /// The plant file, with the station rules.
    pub plant: Part,
    /// The public keys of the nodes that it lists.
    pub keys: Part,
    /// The tokens' hashes.
    pub tokens: Part,
    /// The list of tags.
    pub tags: Part,
    /// The authorities of the stations' certificates. Its digest is empty in a plant without any.
    pub station_ca: Part,
}

/// One kind of file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Equal on two machines whose files mean the same.
    pub digest: String,
    /// When the files were last written, in seconds of Unix time.
    pub written: u64,
}

/// All that a node lets through, which only a machine with other files needs to know.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Honoured {
    /// The text of its plant file, without comments.
    plant: String,
    /// The keys with which each node may connect.
    keys: BTreeMap<String, Vec<PublicKey>>,
    /// The digests of the shared tokens that it accepts, or has accepted.
    shared_tokens: BTreeSet<String>,
    /// Its named tokens.
    pub tokens: Tokens,
    /// The text of its list of tags.
    tags: String,
    /// The text of its `station_ca`.
    station_ca: Option<String>,
}

/// What a node honours, and should not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revoked {
    /// A node's key that has been retired, or whose node has left the plant.
    pub key: bool,
    /// A token that has been replaced or revoked.
    pub token: bool,
    /// A station's certificate that has been revoked, or whose authority has been removed.
    pub certificate: bool,
    /// The cells in which its rules, `pass` or `may_reach` let a host do more.
    pub rights_in: BTreeSet<String>,
}

impl Edition {
    /// That of `plant` and the files that it names, though not when `plant` itself was written.
    pub fn load(plant: &Plant) -> Result<Self, KeyError> {
        Ok(Self::new(plant, &PublicKeys::load(plant)?, AccessKeys::load(plant).ok().as_ref()))
    }

    /// The same, for keys that have been read. An auditor's key folder may lack the tokens' hashes.
    pub fn new(plant: &Plant, keys: &PublicKeys, access: Option<&AccessKeys>) -> Self {
        let listed = BTreeSet::from_iter(plant.nodes.iter().map(|node| &*node.name));
        let listed = keys.iter().filter(|(node, _)| listed.contains(node));
        let lines: String = listed.map(|(node, key)| format!("{node} {key}\n")).collect();
        let tokens = |access: &AccessKeys| {
            Part::new(digest(access.canonical()), keys::token_hash_files(plant))
        };
        Self {
            plant: Part { digest: plant.fingerprint().to_string(), written: 0 },
            keys: Part::new(digest(lines), keys::public_key_files(plant)),
            tokens: access.map(tokens).unwrap_or_default(),
            tags: Part::of_tags(plant),
            station_ca: Part::of_station_ca(plant),
        }
    }

    /// Dates all parts alike, as a revision does.
    pub fn set_written(&mut self, time: jiff::Timestamp) {
        for part in [
            &mut self.plant,
            &mut self.keys,
            &mut self.tokens,
            &mut self.tags,
            &mut self.station_ca,
        ] {
            part.written = time.as_second().try_into().unwrap_or(0);
        }
    }

    /// Each part, with what people call it.
    pub fn parts(&self) -> [(&'static str, &Part); 5] {
        let Self { plant, keys, tokens, tags, station_ca } = self;
        [
            ("plant", plant),
            ("keys", keys),
            ("tokens", tokens),
            ("tags", tags),
            ("station_ca", station_ca),
        ]
    }

    /// The names of the parts that `other` has otherwise, as far as both sides know them.
    pub fn differences(&self, other: &Self) -> Vec<&'static str> {
        let pairs = self.parts().into_iter().zip(other.parts());
        let known = pairs.filter(|((_, a), (_, b))| !a.digest.is_empty() && !b.digest.is_empty());
        known.filter(|((_, a), (_, b))| a.digest != b.digest).map(|((name, _), _)| name).collect()
    }
}

impl Part {
    /// One that is made of `files`.
    pub fn new(digest: String, files: impl IntoIterator<Item = PathBuf>) -> Self {
        let written = |path: &Path| path.metadata().ok()?.modified().ok();
        let newest = files.into_iter().filter_map(|path| written(&path)).max();
        let since_epoch = newest.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self { digest, written: since_epoch.unwrap_or_default().as_secs() }
    }

    /// Reads the list of tags that `plant` names.
    pub fn of_tags(plant: &Plant) -> Self {
        Self::of_file(plant.tags.as_deref())
    }

    fn of_station_ca(plant: &Plant) -> Self {
        plant.station_ca.as_deref().map(|path| Self::of_file(Some(path))).unwrap_or_default()
    }

    fn of_file(path: Option<&Path>) -> Self {
        let digest = match path.map(crate::read_limited) {
            None => "none".into(),
            Some(Err(_)) => "unreadable".into(),
            // A copy may have had its line ends converted.
            Some(Ok(bytes)) => digest(Vec::from_iter(bytes.into_iter().filter(|&it| it != b'\r'))),
        };
        Self::new(digest, path.map(Path::to_owned))
    }
}

impl Honoured {
    /// What a node with these files honours.
    pub fn new(
        rules: &Rules,
        keys: &PublicKeys,
        known: &KnownKeys,
        tokens: &Tokens,
        trust: Option<&StationTrust>,
    ) -> Self {
        let plant = rules.plant();
        let active = |node: &str| keys.of(node).iter().filter(|it| !it.retired).copied().collect();
        Self {
            plant: plant.to_toml(),
            keys: plant.nodes.iter().map(|node| (node.name.clone(), active(&node.name))).collect(),
            shared_tokens: known.token_hashes().map(digest).collect(),
            tokens: tokens.clone(),
            tags: rules.tags_text().to_owned(),
            station_ca: trust.map(|it| it.text().to_owned()),
        }
    }

    /// The node's plant file.
    pub fn plant(&self) -> Result<Plant, PlantError> {
        // Whatever it includes, no file of this machine is read.
        Plant::load_with(Path::new("plant.toml"), &|_| Ok(self.plant.clone()))
    }

    /// The same, with its list of tags.
    pub fn rules(&self) -> Result<Rules, RulesError> {
        let plant = self.plant()?;
        let tags = plant.tags.is_some().then_some(self.tags.as_bytes());
        Rules::new(plant, tags)
    }

    /// One sentence for each key, token and tag that `plant` and its key folder have otherwise.
    pub fn changes_to(&self, plant: &Plant) -> Result<Vec<String>, KeyError> {
        let (keys, access) = (PublicKeys::load(plant)?, AccessKeys::load(plant)?);
        let mut changes = Vec::new();
        for (node, theirs) in self.keys.iter().filter(|(node, _)| plant.node(node).is_some()) {
            if keys.of(node).iter().any(|own| !own.retired && !theirs.contains(own)) {
                changes.push(format!("node {node} gets a new key"));
            }
            if theirs.iter().any(|it| keys.of(node).contains(&PublicKey { retired: true, ..*it })) {
                changes.push(format!("an old key of node {node} is retired"));
            }
        }
        for (role, _) in access.hashes().into_iter().filter(|&(_, hash)| self.has_missed(hash)) {
            changes.push(format!("{} is replaced", role.token_file()));
        }
        for token in access.named().personal() {
            match (self.tokens.iter().find(|it| it.sha256 == token.sha256), token.revoked) {
                (None, false) => {
                    changes.push(format!("{} gets a token as {}", token.name, token.role))
                }
                (Some(theirs), true) if !theirs.revoked => {
                    changes.push(format!("the token of {} is revoked", token.name));
                }
                _ => {}
            }
        }
        let trust = StationTrust::load(plant).ok().flatten();
        if self.station_ca.as_deref() != trust.as_ref().map(StationTrust::text) {
            changes.push("station_ca has other authorities or revocations".into());
            let theirs = self.station_ca.clone().and_then(|it| StationTrust::parse(it).ok());
            changes.extend(trust.zip(theirs).into_iter().flat_map(|it| it.0.changes_from(&it.1)));
        }
        let own = tags_text(plant);
        let [old, new] = [&self.tags, &own].map(|text| BTreeSet::from_iter(text.lines()));
        changes.extend(old.difference(&new).map(|row| format!("the tags lose the row {row}")));
        changes.extend(new.difference(&old).map(|row| format!("the tags gain the row {row}")));
        if old == new && self.tags.lines().ne(own.lines()) {
            changes.push("the tags have the same rows in another order".into());
        }
        Ok(changes)
    }

    /// The part of it that `plant` and its key folder have revoked.
    pub fn revoked_by(&self, plant: &Plant) -> Result<Revoked, KeyError> {
        let keys = PublicKeys::load(plant)?;
        let is_ended = |node: &str, theirs: &PublicKey| {
            let own = keys.of(node).iter().find(|own| own.key == theirs.key);
            own.is_some_and(|own| own.retired || plant.node(node).is_none())
        };
        let accepts =
            |own: &Token| self.tokens.iter().any(|it| it.sha256 == own.sha256 && !it.revoked);
        let rules = Rules::load(plant.clone()).ok().zip(self.rules().ok());
        let their_trust = self.station_ca.clone().and_then(|it| StationTrust::parse(it).ok());
        let trust = StationTrust::load(plant).ok().zip(their_trust);
        Ok(Revoked {
            key: self.keys.iter().any(|(node, keys)| keys.iter().any(|it| is_ended(node, it))),
            token: AccessKeys::load(plant).is_ok_and(|own| {
                own.hashes().into_iter().any(|(_, hash)| self.has_missed(hash))
                    || own.named().iter().any(|token| token.revoked && accepts(token))
            }),
            certificate: trust
                .is_some_and(|(own, theirs)| own.is_none_or(|it| it.is_narrower_than(&theirs))),
            rights_in: rules
                .map(|(own, theirs)| {
                    &own.cells_narrower_than(&theirs)
                        | &plant.cells_passing_less_than(theirs.plant())
                })
                .unwrap_or_default(),
        })
    }

    /// A node that has had this shared token and replaced it is ahead, and has missed nothing.
    fn has_missed(&self, hash: [u8; 32]) -> bool {
        !self.shared_tokens.contains(&digest(hex::encode(hash)))
    }
}

fn tags_text(plant: &Plant) -> String {
    plant.tags.as_deref().and_then(|path| crate::text::read(path).ok()).unwrap_or_default()
}

fn digest(bytes: impl AsRef<[u8]>) -> String {
    Fingerprint(Sha256::digest(bytes).into()).to_string()
}
