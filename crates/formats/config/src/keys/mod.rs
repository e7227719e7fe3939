//! The plant's key folder.
//!
//! | file | holds | needed by |
//! | --- | --- | --- |
//! | `plant.id` | a random id, which data folders are tied to | everyone |
//! | `roster` | where each cell's chain is | every node |
//! | `NODE.pub` | the node's Ed25519 public keys, oldest first | everyone |
//! | `NODE.key` | its secret key, for TLS and for signing heads | that node alone |
//! | `NODE.ran` | which cells it has seen running | that node alone, which writes it |
//! | `admin.token`, `read.token` | the keys to the admin port | people and their tools |
//! | `admin.sha256`, `read.sha256` | their hashes | every node |
//! | `tokens` | the named tokens' hashes, and the administrators' public keys | every node |
//! | `admin.signer` | the secret that signs revisions | the administrator |
//! | `public-keys` | in a bundle, the keys of the nodes that have no `.pub` file there | everyone |
//! | `revision` | the newest [revision](crate::revision) that the folder has applied | every node |
//! | `revisions/` | all that it has seen, or in a bundle those that lead to the signer | every node |
//! | `consents` | the cells that it has planned, and may yet let begin | the administrator |
//! | `edits` | what the next revision must end | the administrator |

mod access;
mod births;
mod bundle;
mod consents;
mod credentials;
mod draft;
mod edits;
mod known;
mod marks;
mod node;
mod placed;
mod placement;
mod roster;
pub(crate) mod tokens;

use std::fmt;
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use access::{AccessKeys, Role, own_token, replace_access_key};
pub use bundle::{Bundle, BundleError};
pub use consents::Consents;
pub(crate) use credentials::Credential;
pub use credentials::Credentials;
pub use draft::Draft;
pub use ed25519_dalek::SigningKey;
pub(crate) use edits::Edits;
pub use known::KnownKeys;
pub use marks::Marks;
pub use node::{
    NodeSecret, PublicKey, PublicKeys, make_node_key, replace_node_key, retire_node_keys,
};
pub use placement::{MoveOrder, MoveStep, Placement};
use qgate_durable as durable;
pub use roster::{Admitted, Device, PendingMove, Roster, RosterError};
use serde::{Deserialize, Serialize};
pub use tokens::{Token, TokenError, TokenRole, TokenSecret, Tokens, make_token, revoke_token};

use crate::{Node, Plant, UnknownNode};

/// Makes the keys that are missing, and returns the files that it wrote.
///
/// A secret whose public half is there is taken to be on another machine, and is not made again.
pub fn init(plant: &Plant) -> Result<Vec<PathBuf>, KeyError> {
    init_for(plant, &plant.nodes)
}

/// Like [`init`], but leaves each node to make its own key with [`make_node_key`].
pub fn init_shared(plant: &Plant) -> Result<Vec<PathBuf>, KeyError> {
    init_for(plant, &[])
}

fn init_for(plant: &Plant, nodes: &[Node]) -> Result<Vec<PathBuf>, KeyError> {
    let mut folder = Folder::create(plant)?;
    let is_new_plant = !folder.has(PlantId::FILE);
    if is_new_plant {
        // A new id would disown the data folders of a plant that is already running.
        if plant.nodes.iter().any(|node| folder.has(&node::public_file(&node.name))) {
            return Err(KeyError::LostPlantId(plant.keys.join(PlantId::FILE)));
        }
        folder.write(PlantId::FILE, &format!("{}\n", PlantId(random())), PUBLIC)?;
    }
    PlantId::load(plant)?;
    let listed = node::read_list(plant)?;
    for node in nodes.iter().filter(|node| !listed.contains_key(&node.name)) {
        node::init(plant, &mut folder, &node.name, is_new_plant)?;
    }
    access::init(plant, &mut folder)?;
    Ok(folder.written)
}

/// The plant with only those nodes of which the key folder has a public key.
pub fn with_keyed_nodes(plant: &Plant) -> Plant {
    let (mut keyed, listed) = (plant.clone(), node::read_list(plant).unwrap_or_default());
    let has_file = |node: &str| plant.keys.join(node::public_file(node)).exists();
    keyed.nodes.retain(|node| listed.contains_key(&node.name) || has_file(&node.name));
    keyed
}

/// Whether the key folder is the administrator's own, and no bundle.
pub fn is_administrators(plant: &Plant) -> bool {
    own_folder(plant).join(tokens::SIGNER_FILE).exists()
}

/// Whether a node's key folder has `read.token`, which would outlast that node's key.
pub fn has_stray_token(plant: &Plant) -> bool {
    !is_administrators(plant) && own_folder(plant).join(Role::Read.token_file()).exists()
}

/// The files that may hold the public keys of the plant's nodes.
pub(crate) fn public_key_files(plant: &Plant) -> impl Iterator<Item = PathBuf> {
    let names = plant.nodes.iter().map(|node| node::public_file(&node.name));
    names.chain([node::LIST_FILE.into()]).map(|name| plant.keys.join(name))
}

/// The files that hold the tokens' hashes.
pub(crate) fn token_hash_files(plant: &Plant) -> impl Iterator<Item = PathBuf> {
    let names = [Role::Admin.hash_file(), Role::Read.hash_file(), tokens::FILE];
    names.into_iter().map(|name| plant.keys.join(name))
}

/// Tells one plant's data and nodes from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize, Serialize)]
pub struct PlantId(pub [u8; 16]);

impl PlantId {
    const FILE: &str = "plant.id";

    /// Reads the id from the plant's key folder.
    pub fn load(plant: &Plant) -> Result<Self, KeyError> {
        read(plant, Self::FILE, from_hex).map(Self)
    }
}

impl fmt::Display for PlantId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Why a key can't be used.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum KeyError {
    #[error(
        "{} is missing; copy it from where `qgate init` ran, or run it for a new plant or node",
        .0.display()
    )]
    Missing(PathBuf),
    #[error("{} is missing from a folder that has keys; copy it from any node", .0.display())]
    LostPlantId(PathBuf),
    #[error("{} is damaged; copy it again from where it was made", .0.display())]
    Damaged(PathBuf),
    #[error("can't use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    UnknownNode(#[from] UnknownNode),
    #[error("{0}.key matches no active key in {0}.pub; copy both from where the key was made")]
    Mismatch(String),
    #[error(
        "{0}.key is not the newest key in {0}.pub; copy it from where it was made, or replace it"
    )]
    NotReplaced(String),
    #[error(
        "every key of node {0} would be retired; run `qgate key replace PLANT --node {0}`, and give \
         the node its new secret"
    )]
    AllRetired(String),
    #[error(
        "nothing changed: another administrator has granted what your `qgate {0}` didn't see; run \
         that again to end this too, or take its entry out of the key folder's file `edits`"
    )]
    Overtaken(String),
    #[error("{0} already has a key, whose secret is elsewhere; use `qgate key replace`")]
    Exists(String),
    #[error("nodes {0} and {1} have the same key; give one its own with `qgate key replace`")]
    Shared(String, String),
    #[error(
        "{node}.pub is older than the one that this node has run with, and would lose a key or \
         bring back a retired one; give it the lines {lines}, also in the key folder where the \
         bundles are made"
    )]
    Outdated { node: String, lines: String },
    #[error(
        "{0}.sha256 would bring back a token that was replaced; run `qgate key replace-{0} PLANT`, \
         and hand out the bundles"
    )]
    ReplacedToken(&'static str),
    #[error("the file `tokens` would bring back a token of {0} that was revoked; use the newest")]
    RevokedToken(String),
    #[error("{} is damaged; check that the key folder is the newest, and delete it", .0.display())]
    Forgotten(PathBuf),
}

impl KeyError {
    /// Whether newer public files would cure it.
    pub fn is_of_old_files(&self) -> bool {
        use KeyError::{Mismatch, Outdated, ReplacedToken, RevokedToken};

        matches!(self, Mismatch(_) | Outdated { .. } | ReplacedToken(_) | RevokedToken(_))
    }

    fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::NotFound => Self::Missing(path.to_owned()),
            io::ErrorKind::InvalidData if cause.get_ref().is_none() => {
                Self::Damaged(path.to_owned())
            }
            _ => Self::Io { path: path.to_owned(), cause },
        }
    }
}

const SECRET: u32 = 0o600;
const PUBLIC: u32 = 0o644;

/// The key folder, locked against other writers.
struct Folder {
    path: PathBuf,
    _lock: File,
    written: Vec<PathBuf>,
}

impl Folder {
    fn create(plant: &Plant) -> Result<Self, KeyError> {
        fs::create_dir_all(&plant.keys).map_err(KeyError::io(&plant.keys))?;
        Self::lock(plant)
    }

    fn lock(plant: &Plant) -> Result<Self, KeyError> {
        let handle = File::open(&plant.keys).map_err(KeyError::io(&plant.keys))?;
        handle.lock().map_err(KeyError::io(&plant.keys))?;
        // A draft that a crash has left may hold a secret.
        durable::remove_drafts(&plant.keys, Duration::ZERO).map_err(KeyError::io(&plant.keys))?;
        Ok(Self { path: plant.keys.clone(), _lock: handle, written: Vec::new() })
    }

    fn has(&self, name: &str) -> bool {
        self.path.join(name).exists()
    }

    /// Replaces a file so that a reader, or a crash, finds it whole or not at all.
    fn write(&mut self, name: &str, text: &str, mode: u32) -> Result<(), KeyError> {
        let path = self.path.join(name);
        let fill = |file: &mut File| {
            file.write_all(text.as_bytes())?;
            file.set_permissions(Permissions::from_mode(mode))
        };
        durable::replace(&path, durable::PRIVATE, fill).map_err(KeyError::io(&path))?;
        self.written.push(path);
        Ok(())
    }
}

fn read<T>(plant: &Plant, name: &str, parse: impl Fn(&str) -> Option<T>) -> Result<T, KeyError> {
    read_file(plant.keys.join(name), parse)
}

/// Like [`read`], for a file that no revision has.
fn read_own<T>(
    plant: &Plant,
    name: &str,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<T, KeyError> {
    read_file(own_folder(plant).join(name), parse)
}

fn own_folder(plant: &Plant) -> &Path {
    plant.secrets.as_ref().unwrap_or(&plant.keys)
}

fn if_there<T>(read: Result<T, KeyError>) -> Result<Option<T>, KeyError> {
    match read {
        Err(KeyError::Missing(_)) => Ok(None),
        read => read.map(Some),
    }
}

fn read_file<T>(path: PathBuf, parse: impl Fn(&str) -> Option<T>) -> Result<T, KeyError> {
    let text = crate::text::read(&path).map_err(KeyError::io(&path))?;
    parse(text.trim()).ok_or(KeyError::Damaged(path))
}

fn from_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
    hex::decode(text).ok()?.try_into().ok()
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel supplies random bytes");
    bytes
}
