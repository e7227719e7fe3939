//! Nodes' Ed25519 keys.
//!
//! A key is replaced in two steps, so that no link is ever refused: the new key is added beside the
//! old one, and the old one is retired once the node has switched.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::{fmt, fs};

use ed25519_dalek::pkcs8::spki::der::pem::LineEnding;
use ed25519_dalek::pkcs8::{DecodePrivateKey, EncodePrivateKey};
use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::edits::Owner;
use super::{
    Edits, Folder, KeyError, PUBLIC, Placement, PlantId, Roster, SECRET, from_hex, if_there,
    random, read, read_own, roster,
};
use crate::Plant;
use crate::revision::Revision;

/// Comes before the PEM text of an added node's secret, which RFC 7468 allows.
const ADDED: &str = "This node needs the key folder's roster.\n";

/// Has the keys of many nodes, since a file for each in every bundle would fill a disk.
pub(super) const LIST_FILE: &str = "public-keys";

/// By node.
pub(super) type KeyList = BTreeMap<String, Vec<PublicKey>>;

/// One line of a `NODE.pub` file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey {
    /// Verifies the node's signatures.
    pub key: VerifyingKey,
    /// A retired key still verifies old history, but no longer identifies a peer.
    pub retired: bool,
}

impl PublicKey {
    /// Reads `ed25519 HEX`, perhaps followed by `retired`.
    fn parse(line: &str) -> Option<Self> {
        let (hex, retired) = match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["ed25519", hex] => (hex, false),
            ["ed25519", hex, "retired"] => (hex, true),
            _ => return None,
        };
        Some(Self { key: VerifyingKey::from_bytes(&from_hex(hex)?).ok()?, retired })
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state = if self.retired { " retired" } else { "" };
        write!(f, "ed25519 {}{state}", hex::encode(self.key))
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Self::parse(&String::deserialize(input)?).ok_or_else(|| de::Error::custom("not a key"))
    }
}

/// The plant's id and every public key in its folder, those of removed nodes included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicKeys {
    plant_id: PlantId,
    by_node: BTreeMap<String, Vec<PublicKey>>,
    roster: Box<Roster>,
}

impl PublicKeys {
    /// Reads the public files of the plant's key folder. It needs no secret.
    pub fn load(plant: &Plant) -> Result<Self, KeyError> {
        let plant_id = PlantId::load(plant)?;
        let mut listed = read_list(plant)?;
        let nodes = plant.nodes.iter().map(|node| &node.name);
        let mut names = BTreeSet::from_iter(nodes.chain(listed.keys()).cloned());
        for entry in fs::read_dir(&plant.keys).map_err(KeyError::io(&plant.keys))? {
            let file = entry.map_err(KeyError::io(&plant.keys))?.file_name();
            let name = file.to_str().and_then(|file| file.strip_suffix(".pub"));
            names.extend(name.filter(|name| !name.starts_with('.')).map(str::to_owned));
        }
        let mut by_node = BTreeMap::new();
        for name in names {
            let keys = read_beside(plant, &name, listed.remove(&name))?;
            by_node.insert(name, keys);
        }
        let roster = Box::new(Roster::load(&plant.keys)?.unwrap_or_default());
        let keys = Self { plant_id, by_node, roster };
        keys.check_unshared().map(|()| keys)
    }

    /// Takes in the keys and the cells' places that `revision` has, and says whether any was new.
    pub fn learn(&mut self, revision: &Revision) -> Result<bool, KeyError> {
        let (count, before) = (self.iter().count(), self.roster.clone());
        self.learn_keys(revision)?;
        let theirs = Roster::from_text(&revision.key_file(roster::FILE)).unwrap_or_default();
        *self.roster = before.clone().merge(theirs);
        Ok(self.iter().count() > count || self.roster.cells().ne(before.cells()))
    }

    /// Takes in only its keys.
    pub fn learn_keys(&mut self, revision: &Revision) -> Result<(), KeyError> {
        for (name, theirs) in parse_list(&revision.key_file(LIST_FILE)).unwrap_or_default() {
            let own = self.by_node.entry(name).or_default();
            *own = merged(theirs, own);
        }
        self.check_unshared()
    }

    /// One key under two names would count as two nodes' votes and signatures.
    fn check_unshared(&self) -> Result<(), KeyError> {
        let mut owners = HashMap::new();
        self.iter().try_for_each(|(name, public)| match owners.insert(public.key, name) {
            Some(other) => Err(KeyError::Shared(other.into(), name.into())),
            None => Ok(()),
        })
    }

    /// The id of the plant that these keys belong to.
    pub fn plant_id(&self) -> PlantId {
        self.plant_id
    }

    /// Every key that `node` has had, oldest first.
    pub fn of(&self, node: &str) -> &[PublicKey] {
        self.by_node.get(node).map_or(&[], Vec::as_slice)
    }

    /// Rises with each change to the key folder's roster. It's 0 if there is none.
    pub fn revision(&self) -> u64 {
        self.roster.revision
    }

    /// The nodes that have held a cell's chain, as far as the key folder's roster knows.
    pub fn placement(&self, cell: &str) -> Option<&Placement> {
        self.roster.placement(cell)
    }

    /// The same, for a name whose letters may have another case.
    pub fn placement_in_any_case(&self, cell: &str) -> Option<&Placement> {
        let alike = || self.roster.cells().find(|(name, _)| name.eq_ignore_ascii_case(cell));
        self.placement(cell).or_else(|| Some(alike()?.1))
    }

    pub(super) fn by_node(&self) -> impl Iterator<Item = (&str, &[PublicKey])> {
        self.by_node.iter().map(|(name, keys)| (&**name, &**keys))
    }

    /// Every key with the name of its node.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &PublicKey)> {
        self.by_node.iter().flat_map(|(name, keys)| keys.iter().map(move |key| (&**name, key)))
    }
}

/// A node's own secret key.
#[derive(Clone, Debug)]
pub struct NodeSecret(SigningKey);

impl NodeSecret {
    /// Reads `node`'s secret, and checks that its peers will accept it.
    pub fn load(plant: &Plant, node: &str) -> Result<Self, KeyError> {
        plant.named_node(node)?;
        let secret = read_secret(plant, node)?;
        let active = PublicKey { key: secret.verifying_key(), retired: false };
        if !read_public(plant, node)?.contains(&active) {
            return Err(KeyError::Mismatch(node.to_owned()));
        }
        Ok(Self(secret))
    }

    /// Signs heads. TLS 1.3 uses the same key on messages that start with 64 spaces, so what is
    /// signed with this must start with a label of its own.
    pub fn signing_key(&self) -> &SigningKey {
        &self.0
    }
}

/// Makes `node`'s first key on its own machine, and returns the path of the public half.
pub fn make_node_key(plant: &Plant, node: &str) -> Result<PathBuf, KeyError> {
    plant.named_node(node)?;
    let mut folder = Folder::create(plant)?;
    if folder.has(&public_file(node)) && !folder.has(&secret_file(node)) {
        return Err(KeyError::Exists(node.to_owned()));
    }
    // Nothing on this machine says whether the plant is already running.
    init(plant, &mut folder, node, false)?;
    Ok(plant.keys.join(public_file(node)))
}

/// Gives `node` a new secret, beside whose public key the old ones stay active.
pub fn replace_node_key(plant: &Plant, node: &str) -> Result<Vec<PathBuf>, KeyError> {
    plant.named_node(node)?;
    let mut folder = Folder::lock(plant)?;
    let secret = SigningKey::from_bytes(&random());
    let mut keys = read_public(plant, node)?;
    keys.push(PublicKey { key: secret.verifying_key(), retired: false });
    // In this order, a crash in between leaves the old secret working.
    write_public(&mut folder, node, &keys)?;
    write_secret(&mut folder, node, "", &secret)?;
    Ok(folder.written)
}

/// Retires all but the newest of `node`'s keys, and returns the files that it wrote.
pub fn retire_node_keys(plant: &Plant, node: &str) -> Result<Vec<PathBuf>, KeyError> {
    plant.named_node(node)?;
    let mut folder = Folder::lock(plant)?;
    let mut keys = read_public(plant, node)?;
    let newest = keys.iter().rposition(|public| !public.retired);
    let older = newest.ok_or_else(|| KeyError::AllRetired(node.to_owned()))?;
    if folder.has(&secret_file(node))
        && read_secret(plant, node)?.verifying_key() != keys[older].key
    {
        return Err(KeyError::NotReplaced(node.to_owned()));
    }
    Edits::update(plant, &mut folder, |edits| edits.with(Owner::KeysOf(node.into())))?;
    if keys[..older].iter().any(|public| !public.retired) {
        keys[..older].iter_mut().for_each(|public| public.retired = true);
        write_public(&mut folder, node, &keys)?;
    }
    Ok(folder.written)
}

pub(super) fn init(
    plant: &Plant,
    folder: &mut Folder,
    node: &str,
    is_new_plant: bool,
) -> Result<(), KeyError> {
    let preamble = if is_new_plant { "" } else { ADDED };
    match (folder.has(&public_file(node)), folder.has(&secret_file(node))) {
        (true, true) => return NodeSecret::load(plant, node).map(drop),
        (true, false) => return read_public(plant, node).map(drop),
        (false, true) => {}
        (false, false) => write_secret(folder, node, preamble, &SigningKey::from_bytes(&random()))?,
    }
    let key = read_secret(plant, node)?.verifying_key();
    write_public(folder, node, &[PublicKey { key, retired: false }])
}

/// Whether `node` was added to a plant that may have been running. Only a roster can tell such a
/// node which of its cells have a chain elsewhere, and its secret is the one file sure to reach it.
pub(super) fn was_added(plant: &Plant, node: &str) -> Result<bool, KeyError> {
    read_own(plant, &secret_file(node), |text| Some(text.starts_with(ADDED.trim_end())))
}

pub(super) fn public_file(node: &str) -> String {
    format!("{node}.pub")
}

pub(super) fn secret_file(node: &str) -> String {
    format!("{node}.key")
}

fn read_secret(plant: &Plant, node: &str) -> Result<SigningKey, KeyError> {
    read_own(plant, &secret_file(node), |pem| SigningKey::from_pkcs8_pem(pem).ok())
}

fn write_secret(
    folder: &mut Folder,
    node: &str,
    preamble: &str,
    secret: &SigningKey,
) -> Result<(), KeyError> {
    let pem = secret.to_pkcs8_pem(LineEnding::LF).expect("an Ed25519 key has a PKCS #8 form");
    folder.write(&secret_file(node), &format!("{preamble}{}", *pem), SECRET)
}

/// Reads at least one key.
fn read_public(plant: &Plant, node: &str) -> Result<Vec<PublicKey>, KeyError> {
    // Checking every other node's key would take most of the time.
    let own = |text: &str| {
        parse_list(&Vec::from_iter(text.lines().filter(|it| it.ends_with(node))).join("\n"))
    };
    let listed = if_there(read(plant, LIST_FILE, own))?.and_then(|mut list| list.remove(node));
    read_beside(plant, node, listed)
}

/// The keys in `node`'s own file, together with those that are `listed` for it.
pub(super) fn read_beside(
    plant: &Plant,
    node: &str,
    listed: Option<Vec<PublicKey>>,
) -> Result<Vec<PublicKey>, KeyError> {
    let own = read(plant, &public_file(node), |text| {
        let keys = text.lines().filter(|line| !line.trim().is_empty()).map(PublicKey::parse);
        keys.collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty())
    });
    match listed {
        None => own,
        Some(listed) => Ok(merged(listed, &if_there(own)?.unwrap_or_default())),
    }
}

/// Every key of either list, and retired if either says so.
pub(super) fn merged(mut keys: Vec<PublicKey>, more: &[PublicKey]) -> Vec<PublicKey> {
    for public in more {
        match keys.iter_mut().find(|known| known.key == public.key) {
            Some(known) => known.retired |= public.retired,
            None => keys.push(*public),
        }
    }
    keys
}

pub(super) fn read_list(plant: &Plant) -> Result<KeyList, KeyError> {
    Ok(if_there(read(plant, LIST_FILE, parse_list))?.unwrap_or_default())
}

pub(super) fn parse_list(text: &str) -> Option<KeyList> {
    let mut list = KeyList::new();
    for line in text.lines() {
        let (key, node) = line.split_once(" of ")?;
        list.entry(node.to_owned()).or_default().push(PublicKey::parse(key)?);
    }
    Some(list)
}

pub(super) fn list_text<'a>(keys: impl Iterator<Item = (&'a str, &'a PublicKey)>) -> String {
    keys.map(|(node, key)| format!("{key} of {node}\n")).collect()
}

pub(super) fn write_public(
    folder: &mut Folder,
    node: &str,
    keys: &[PublicKey],
) -> Result<(), KeyError> {
    folder.write(&public_file(node), &public_text(keys), PUBLIC)
}

pub(super) fn public_text(keys: &[PublicKey]) -> String {
    keys.iter().map(|public| format!("{public}\n")).collect()
}
