//! The keys to the admin port. Nodes hold only their hashes.

use std::path::PathBuf;

use sha2::{Digest, Sha256};

use super::tokens::{SHARED_ADMIN, SHARED_READER};
use super::{
    Folder, KeyError, PUBLIC, SECRET, Token, TokenRole, TokenSecret, Tokens, from_hex, random,
    read, read_own,
};
use crate::Plant;
use crate::revision::Revision;

/// One of the two tokens that a whole plant shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Status, metrics, the console and the audit log.
    Read,
    /// Also commands that change something.
    Admin,
}

impl Role {
    pub(super) const BOTH: [Self; 2] = [Self::Admin, Self::Read];

    /// What its holder is called.
    pub fn name(self) -> &'static str {
        match self {
            Self::Read => SHARED_READER,
            Self::Admin => SHARED_ADMIN,
        }
    }

    /// Reads the key that a client presents for this role.
    pub fn load_token(self, plant: &Plant) -> Result<String, KeyError> {
        read_own(plant, self.token_file(), |text| (!text.is_empty()).then(|| text.to_owned()))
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

    pub(super) fn load_hash(self, plant: &Plant) -> Result<[u8; 32], KeyError> {
        read(plant, self.hash_file(), from_hex)
    }

    pub(super) fn hash_in(self, revision: &Revision) -> Option<[u8; 32]> {
        from_hex(revision.key_file(self.hash_file()).trim())
    }
}

/// What a node checks presented keys against.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccessKeys {
    shared: [(Role, Token); 2],
    named: Tokens,
}

impl AccessKeys {
    /// Reads the hashes from the plant's key folder.
    pub fn load(plant: &Plant) -> Result<Self, KeyError> {
        let [admin, read] = Role::BOTH.map(|role| role.load_hash(plant));
        Ok(Self::new([admin?, read?], Tokens::load(plant)?))
    }

    /// Those of a revision, if it has them all.
    pub fn of_revision(revision: &Revision) -> Option<Self> {
        let [admin, read] = Role::BOTH.map(|role| role.hash_in(revision));
        Some(Self::new([admin?, read?], revision.tokens()))
    }

    fn new([admin, read]: [[u8; 32]; 2], named: Tokens) -> Self {
        // Any node's old disk may have a token that bundles have held.
        let is_bundled = !named.unbundled.contains(&hex::encode(read));
        let reader = if is_bundled { TokenRole::Viewer } else { TokenRole::Auditor };
        let roles = [(Role::Admin, TokenRole::Admin, admin), (Role::Read, reader, read)];
        let shared = roles.map(|(role, may, hash)| (role, Token::shared(role.name(), may, hash)));
        Self { shared, named }
    }

    /// Whether `read.token` is so old that the nodes' bundles have held it. It is then a viewer's.
    pub fn has_bundled_token(&self) -> bool {
        self.shared.iter().any(|(_, token)| token.role == TokenRole::Viewer)
    }

    /// The tokens that have names of their own.
    pub fn named(&self) -> &Tokens {
        &self.named
    }

    pub(crate) fn hashes(&self) -> [(Role, [u8; 32]); 2] {
        self.shared.each_ref().map(|(role, token)| (*role, token.sha256))
    }

    /// Equal for two folders that accept the same tokens.
    pub(crate) fn canonical(&self) -> Vec<u8> {
        [self.hashes().map(|(_, hash)| hash).concat(), self.named.canonical().into()].concat()
    }

    /// The token that was `presented`, even if it has ended. Hashes are compared, so timing tells
    /// nothing about it.
    pub fn find(&self, presented: &str) -> Option<&Token> {
        let hash: [u8; 32] = Sha256::digest(presented).into();
        let mut all = self.shared.iter().map(|(_, token)| token).chain(self.named.iter());
        all.find(|token| token.sha256 == hash)
    }

    /// Which of the two shared tokens this is.
    pub fn role_of(&self, presented: &str) -> Option<Role> {
        let token = self.find(presented)?;
        self.shared.iter().find(|(_, shared)| shared == token).map(|&(role, _)| role)
    }
}

/// The token with which this user reads, if the key folder knows it.
pub fn own_token(plant: &Plant) -> Option<Token> {
    let own =
        TokenSecret::personal().or_else(|| Some(Role::Read.load_token(plant).ok()?.into()))?;
    AccessKeys::load(plant).ok()?.find(&own.bearer()).cloned()
}

/// Makes a new key for `role`, and returns the files that it wrote.
pub fn replace_access_key(plant: &Plant, role: Role) -> Result<Vec<PathBuf>, KeyError> {
    let mut folder = Folder::lock(plant)?;
    let mut tokens = Tokens::load(plant)?;
    tokens.replaced.extend(role.load_hash(plant).map(hex::encode));
    write_token(&mut folder, role)?;
    write_hash(plant, &mut folder, role)?;
    if role == Role::Admin {
        tokens.renew_signer(plant, &mut folder)?;
    } else {
        tokens.unbundled.insert(hex::encode(role.load_hash(plant)?));
    }
    tokens.save(&mut folder)?;
    Ok(folder.written)
}

pub(super) fn init(plant: &Plant, folder: &mut Folder) -> Result<(), KeyError> {
    let had_reader = folder.has(Role::Read.hash_file()) || folder.has(Role::Read.token_file());
    for role in Role::BOTH {
        if folder.has(role.hash_file()) {
            role.load_hash(plant)?;
            continue;
        }
        if !folder.has(role.token_file()) {
            write_token(folder, role)?;
        }
        write_hash(plant, folder, role)?;
    }
    let mut tokens = Tokens::load(plant)?;
    if !had_reader {
        tokens.unbundled.insert(hex::encode(Role::Read.load_hash(plant)?));
        tokens.save(folder)?;
    }
    if folder.has(Role::Admin.token_file()) && tokens.iter().all(|it| it.name != SHARED_ADMIN) {
        tokens.renew_signer(plant, folder)?;
        tokens.save(folder)?;
    }
    Ok(())
}

fn write_token(folder: &mut Folder, role: Role) -> Result<(), KeyError> {
    folder.write(role.token_file(), &format!("{}\n", hex::encode(random::<32>())), SECRET)
}

fn write_hash(plant: &Plant, folder: &mut Folder, role: Role) -> Result<(), KeyError> {
    let hash = Sha256::digest(role.load_token(plant)?);
    folder.write(role.hash_file(), &format!("{}\n", hex::encode(hash)), PUBLIC)
}
