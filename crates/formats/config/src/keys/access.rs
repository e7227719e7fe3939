//! The keys to the admin port. Nodes hold only their hashes.

use std::path::PathBuf;

use sha2::{Digest, Sha256};

use super::{Folder, KeyError, PUBLIC, SECRET, from_hex, random, read};
use crate::Plant;

/// What the holder of a key may do. A greater role includes the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Status, metrics, the console and the audit log.
    Read,
    /// Also commands that change something.
    Admin,
}

impl Role {
    /// Reads the key that a client presents for this role.
    pub fn load_token(self, plant: &Plant) -> Result<String, KeyError> {
        read(plant, self.token_file(), |text| (!text.is_empty()).then(|| text.to_owned()))
    }

    /// The name of the file in the key folder that holds the key.
    pub fn token_file(self) -> &'static str {
        match self {
            Self::Read => "read.token",
            Self::Admin => "admin.token",
        }
    }

    pub(super) fn hash_file(self) -> &'static str {
        match self {
            Self::Read => "read.sha256",
            Self::Admin => "admin.sha256",
        }
    }
}

/// What a node checks presented keys against.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccessKeys([(Role, [u8; 32]); 2]);

impl AccessKeys {
    /// Reads the hashes from the plant's key folder.
    pub fn load(plant: &Plant) -> Result<Self, KeyError> {
        let entry = |role: Role| read(plant, role.hash_file(), from_hex).map(|hash| (role, hash));
        Ok(Self([entry(Role::Admin)?, entry(Role::Read)?]))
    }

    pub(crate) fn hashes(&self) -> [(Role, [u8; 32]); 2] {
        self.0
    }

    /// Equal for two folders that accept the same tokens.
    pub(crate) fn canonical(&self) -> Vec<u8> {
        self.0.map(|(_, hash)| hash).concat()
    }

    /// The role that `token` grants. Hashes are compared, so timing tells nothing about the key.
    pub fn role_of(&self, token: &str) -> Option<Role> {
        let presented: [u8; 32] = Sha256::digest(token).into();
        self.0.iter().find(|(_, hash)| *hash == presented).map(|&(role, _)| role)
    }
}

/// Makes a new key for `role`, and returns the files that it wrote.
pub fn replace_access_key(plant: &Plant, role: Role) -> Result<Vec<PathBuf>, KeyError> {
    let mut folder = Folder::lock(plant)?;
    write_token(&mut folder, role)?;
    write_hash(plant, &mut folder, role)?;
    Ok(folder.written)
}

pub(super) fn init(plant: &Plant, folder: &mut Folder, role: Role) -> Result<(), KeyError> {
    if folder.has(role.hash_file()) {
        return read(plant, role.hash_file(), from_hex::<32>).map(drop);
    }
    if !folder.has(role.token_file()) {
        write_token(folder, role)?;
    }
    write_hash(plant, folder, role)
}

fn write_token(folder: &mut Folder, role: Role) -> Result<(), KeyError> {
    folder.write(role.token_file(), &format!("{}\n", hex::encode(random::<32>())), SECRET)
}

fn write_hash(plant: &Plant, folder: &mut Folder, role: Role) -> Result<(), KeyError> {
    let hash = Sha256::digest(role.load_token(plant)?);
    folder.write(role.hash_file(), &format!("{}\n", hex::encode(hash)), PUBLIC)
}
