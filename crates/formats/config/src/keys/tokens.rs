//! Tokens that have a name and a role. An administrator's token also signs revisions.

use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::str::FromStr;

use ed25519_dalek::{SigningKey, VerifyingKey};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::edits::Owner;
use super::{
    Credential, Edits, Folder, KeyError, PUBLIC, PublicKey, SECRET, if_there, random, read,
    read_own,
};
use crate::{Plant, is_name};

pub(crate) const FILE: &str = "tokens";
/// The secrets with which the holder of `admin.token` signs, oldest first.
pub(super) const SIGNER_FILE: &str = "admin.signer";
/// What the holder of `admin.token` is called.
pub(super) const SHARED_ADMIN: &str = "admin";
/// The same for `read.token`.
pub(super) const SHARED_READER: &str = "read";
/// Begins a comment, since 0.5.0 must read this file during an upgrade, and refuses unknown settings.
const UNBUNDLED: &str = "# No bundle has held ";
const HEADING: &str = "# The plant's named tokens. qgate keeps this file; don't edit it.\n";
const PREFIX: &str = "qgate_";
const ADMIN_PREFIX: &str = "qgate_admin_";

/// What the holder of a token may do. A greater role includes the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TokenRole {
    /// Sees the plant's state and its metrics.
    Viewer,
    /// Also reads the chains and the revisions.
    Auditor,
    /// Also puts notes into the chains.
    Recorder,
    /// Also releases and moves cells, and accepts losses.
    Operator,
    /// Also signs revisions.
    Admin,
}

/// All that nodes know of one token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    /// The person or program that holds it.
    pub name: String,
    /// What it allows.
    pub role: TokenRole,
    /// The one hall whose cells it may read and command.
    pub hall: Option<String>,
    /// When it stops working.
    pub expires: Option<Timestamp>,
    /// Whether it has been ended for good.
    #[serde(default)]
    pub revoked: bool,
    /// The hash of what its holder presents.
    #[serde(with = "hex")]
    pub(crate) sha256: [u8; 32],
    /// Verifies an administrator's revisions.
    key: Option<PublicKey>,
}

/// Every named token that a plant has had. The list only grows, so any two copies merge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tokens {
    /// The hashes of the shared tokens that have been replaced, in hex.
    pub(super) replaced: BTreeSet<String>,
    /// The same for each `read.token` that no bundle has held. Before version 0.6.0, all did.
    #[serde(skip)]
    pub(super) unbundled: BTreeSet<String>,
    #[serde(rename = "token")]
    list: Vec<Token>,
}

/// A token as its holder has it.
#[derive(Clone)]
pub struct TokenSecret(String);

/// Why a token can't be made or revoked.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum TokenError {
    #[error("{0:?} is no name; use up to 64 letters, digits, hyphens, underscores and dots")]
    BadName(String),
    #[error("{0} is the name of a shared token, which `qgate key replace-{0}` ends")]
    Shared(String),
    #[error("{0} has a token already; revoke that first")]
    Exists(String),
    #[error("this key folder has no token named {0:?}; `qgate token list` shows them")]
    Unknown(String),
    #[error("no cell of the plant is in a hall named {0:?}; `qgate status` lists the halls")]
    UnknownHall(String),
    #[error("a revision covers the whole plant, so an administrator can't be limited to a hall")]
    AdminOfHall,
    #[error("that time has passed")]
    Expired,
    #[error(transparent)]
    Key(#[from] KeyError),
}

/// Adds a token to the key folder, which keeps only its hash. Its name must be free among `all`
/// the plant's tokens.
pub fn make_token(
    (plant, all): (&Plant, &Tokens),
    name: &str,
    role: TokenRole,
    hall: Option<String>,
    expires: Option<Timestamp>,
) -> Result<TokenSecret, TokenError> {
    check_name(name)?;
    match &hall {
        Some(_) if role == TokenRole::Admin => return Err(TokenError::AdminOfHall),
        Some(name) if plant.cells.iter().all(|cell| cell.hall != hall) => {
            return Err(TokenError::UnknownHall(name.clone()));
        }
        _ if expires.is_some_and(|end| end <= Timestamp::now()) => return Err(TokenError::Expired),
        _ => {}
    }
    let (mut folder, secret) = (Folder::lock(plant)?, TokenSecret::new(role));
    let mut tokens = Tokens::load(plant)?;
    let mut known = tokens.clone();
    known.merge(all.clone());
    if known.iter().any(|it| it.is_named(name) && it.is_valid_at(Timestamp::now())) {
        return Err(TokenError::Exists(name.into()));
    }
    tokens.insert(Token { hall, expires, ..secret.token(name, role) });
    tokens.save(&mut folder)?;
    Ok(secret)
}

/// Has the next revision revoke every token of this name, which `all` the plant's tokens must have.
pub fn revoke_token((plant, all): (&Plant, &Tokens), name: &str) -> Result<(), TokenError> {
    check_name(name)?;
    let mut folder = Folder::lock(plant)?;
    let mut tokens = Tokens::load(plant)?;
    let named = Vec::from_iter(all.iter().filter(|it| it.is_named(name)).cloned());
    if named.is_empty() {
        return Err(TokenError::Unknown(name.into()));
    }
    Edits::update(plant, &mut folder, |edits| edits.with(Owner::TokensOf(name.into())))?;
    named.into_iter().for_each(|token| tokens.insert(token));
    tokens.end_if(|it| it.is_named(name));
    Ok(tokens.save(&mut folder)?)
}

fn check_name(name: &str) -> Result<(), TokenError> {
    match &*name.to_ascii_lowercase() {
        _ if !is_name(name) => Err(TokenError::BadName(name.into())),
        shared @ (SHARED_ADMIN | SHARED_READER) => Err(TokenError::Shared(shared.into())),
        _ => Ok(()),
    }
}

impl Token {
    /// Whether it stands for one person or program, and isn't one that the plant shares.
    pub fn is_personal(&self) -> bool {
        ![SHARED_ADMIN, SHARED_READER].contains(&&*self.name)
    }

    /// Whether it stands for `admin.signer`.
    fn is_signer(&self) -> bool {
        self.name == SHARED_ADMIN && self.key().is_some()
    }

    /// Each stands for its holder's secret.
    fn credentials(&self) -> impl Iterator<Item = Credential> + use<> {
        [self.sha256].into_iter().chain(self.key.map(|it| it.key.to_bytes()))
    }

    pub(super) fn is_named(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name)
    }

    pub(super) fn shared(name: &str, role: TokenRole, sha256: [u8; 32]) -> Self {
        let (hall, expires, revoked, key) = Default::default();
        Self { name: name.into(), role, hall, expires, revoked, sha256, key }
    }

    /// Whether it works at `time`.
    pub fn is_valid_at(&self, time: Timestamp) -> bool {
        !self.revoked && self.expires.is_none_or(|end| time < end)
    }

    /// The key with which it signs, if it's an administrator's.
    pub fn key(&self) -> Option<VerifyingKey> {
        self.key.filter(|_| self.role == TokenRole::Admin).map(|public| public.key)
    }
}

impl Tokens {
    /// Reads them from the plant's key folder. One of an older release has none.
    pub fn load(plant: &Plant) -> Result<Self, KeyError> {
        Ok(if_there(read(plant, FILE, Self::from_text))?.unwrap_or_default())
    }

    /// An entry that no command could have made, or could end, counts as revoked.
    pub(crate) fn from_text(text: &str) -> Option<Self> {
        let Self { replaced, list, .. } = toml::from_str(text).ok()?;
        let unbundled = text.lines().filter_map(|line| line.strip_prefix(UNBUNDLED));
        let unbundled = unbundled.map(String::from).collect();
        let mut tokens = Self { replaced, unbundled, list: Vec::new() };
        list.into_iter().for_each(|token| tokens.insert(token));
        tokens.end_if(|it| !it.is_signer() && check_name(&it.name).is_err());
        Some(tokens)
    }

    /// By name.
    pub fn iter(&self) -> impl Iterator<Item = &Token> {
        self.list.iter()
    }

    /// The same, without those that belong with `admin.token`.
    pub fn personal(&self) -> impl Iterator<Item = &Token> {
        self.iter().filter(|token| token.is_personal())
    }

    /// Takes in every token and every revocation of `other`.
    pub(super) fn merge(&mut self, other: Self) {
        self.replaced.extend(other.replaced);
        self.unbundled.extend(other.unbundled);
        other.list.into_iter().for_each(|token| self.insert(token));
        self.end_twins();
    }

    /// Whether several work as `admin.signer`, and one of them is new since the `earlier` list.
    pub(crate) fn add_a_second_signer_to(&self, earlier: &Self) -> bool {
        let signers = Vec::from_iter(self.iter().filter(|it| it.is_signer() && !it.revoked));
        signers.len() > 1 && signers.iter().any(|it| !earlier.list.contains(it))
    }

    /// Takes in the tokens that `other` hasn't revoked. One that this list revokes stays so.
    pub(crate) fn add_valid(&mut self, other: &Self) {
        other.iter().filter(|it| !it.revoked).for_each(|token| self.insert(token.clone()));
    }

    /// The list as it would be if nothing had been revoked.
    pub(crate) fn unrevoked(mut self) -> Self {
        self.list.iter_mut().for_each(|token| token.revoked = false);
        self
    }

    /// Whether they revoke the administrator who signs with `key`.
    pub(crate) fn revoke(&self, key: &VerifyingKey) -> bool {
        self.iter().any(|it| it.revoked && it.key() == Some(*key))
    }

    pub(super) fn to_text(&self) -> String {
        let unbundled = self.unbundled.iter().map(|hash| format!("{UNBUNDLED}{hash}\n"));
        self.canonical() + &String::from_iter(unbundled)
    }

    /// The part of that text which says who has access.
    pub(super) fn canonical(&self) -> String {
        format!("{HEADING}{}", toml::to_string(self).expect("tokens are TOML values"))
    }

    pub(super) fn save(&self, folder: &mut Folder) -> Result<(), KeyError> {
        folder.write(FILE, &self.to_text(), PUBLIC)
    }

    /// Gives the holder of `admin.token` a new secret to sign with, and revokes the earlier ones.
    /// Those stay in their file, since only they can sign the revision that brings in the new one.
    pub(super) fn renew_signer(&mut self, plant: &Plant, to: &mut Folder) -> Result<(), KeyError> {
        let secret = TokenSecret::new(TokenRole::Admin);
        let earlier = if_there(read(plant, SIGNER_FILE, |text| Some(format!("{text}\n"))))?;
        to.write(SIGNER_FILE, &format!("{}{secret}\n", earlier.unwrap_or_default()), SECRET)?;
        self.end_if(|it| it.name == SHARED_ADMIN);
        self.insert(secret.token(SHARED_ADMIN, TokenRole::Admin));
        Ok(())
    }

    /// Revokes those for which `ends` holds.
    pub(crate) fn end_if(&mut self, ends: impl Fn(&Token) -> bool) {
        self.list.iter_mut().for_each(|token| token.revoked |= ends(token));
        self.end_twins();
    }

    /// A secret that has ended under one name has ended under all.
    fn end_twins(&mut self) {
        let revoked = self.iter().filter(|it| it.revoked).flat_map(Token::credentials);
        let replaced = self.replaced.iter().filter_map(|it| super::from_hex(it));
        let mut ended = HashSet::<Credential>::from_iter(revoked.chain(replaced));
        while let Some(twin) = (self.list.iter_mut())
            .find(|it| !it.revoked && it.credentials().any(|it| ended.contains(&it)))
        {
            twin.revoked = true;
            ended.extend(twin.credentials());
        }
    }

    fn insert(&mut self, token: Token) {
        let order = |it: &Token| (&it.name, it.sha256).cmp(&(&token.name, token.sha256));
        match self.list.binary_search_by(order) {
            Ok(place) => self.list[place].revoked |= token.revoked,
            Err(place) => self.list.insert(place, token),
        }
    }
}

impl TokenSecret {
    /// Holds the token with which commands speak for a person.
    pub const VARIABLE: &str = "QGATE_TOKEN";

    /// The token in [`Self::VARIABLE`], if there is one.
    pub fn personal() -> Option<Self> {
        let text = std::env::var(Self::VARIABLE).ok()?;
        Some(Self(text.trim().to_owned())).filter(|it| !it.0.is_empty())
    }

    /// Those with which this user might sign, newest first.
    pub fn signers(plant: &Plant) -> Result<Vec<Self>, KeyError> {
        let all =
            |text: &str| Some(text.split_whitespace().rev().map(|it| Self(it.into())).collect());
        Self::personal().map_or_else(|| read_own(plant, SIGNER_FILE, all), |own| Ok(vec![own]))
    }

    /// What its holder presents to a node. No node ever learns what an administrator signs with.
    pub fn bearer(&self) -> String {
        self.derive("bearer").map_or_else(|| self.0.clone(), hex::encode)
    }

    /// The key with which it signs, if it's an administrator's.
    pub fn signing_key(&self) -> Option<SigningKey> {
        self.derive("signer").map(|seed| SigningKey::from_bytes(&seed))
    }

    fn new(role: TokenRole) -> Self {
        let prefix = if role == TokenRole::Admin { ADMIN_PREFIX } else { PREFIX };
        Self(format!("{prefix}{}", hex::encode(random::<32>())))
    }

    fn token(&self, name: &str, role: TokenRole) -> Token {
        let key =
            self.signing_key().map(|it| PublicKey { key: it.verifying_key(), retired: false });
        Token { key, ..Token::shared(name, role, Sha256::digest(self.bearer()).into()) }
    }

    fn derive(&self, purpose: &str) -> Option<[u8; 32]> {
        let seed = self.0.strip_prefix(ADMIN_PREFIX)?;
        Some(Sha256::digest(format!("qgate {purpose} {seed}")).into())
    }
}

impl From<String> for TokenSecret {
    fn from(text: String) -> Self {
        Self(text)
    }
}

impl FromStr for TokenRole {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        let role = Self::deserialize(toml::Value::from(word));
        role.or(Err("write viewer, auditor, recorder, operator or admin"))
    }
}

impl fmt::Display for TokenRole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for TokenSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
