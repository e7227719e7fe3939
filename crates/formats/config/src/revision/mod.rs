//! A *revision*: all that a plant's nodes share, signed by an administrator.
//!
//! It is one zstd frame of a line with the signatures in hex, a header in TOML, an empty line, and
//! the files that the header lists, end to end. Its hash is the SHA-256 of all after the first line.
//!
//! A node takes a revision if that [follows](Revision::follows) the one that it runs, and an
//! administrator of the one that it runs has signed it, or has let its signer in. Whoever holds
//! several keys signs with all, since each node knows only those of its own day.

mod claims;
pub(crate) mod files;
mod line;
mod lineage;
mod shelf;

use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

pub use claims::Backing;
use ed25519_dalek::{Signature, Signer, SigningKey};
pub use files::Files;
use jiff::Timestamp;
pub use lineage::{Lineage, Repute};
use qgate_durable as durable;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
pub use shelf::Shelf;

use self::files::{KEYS, PLANT_FILE, stays_inside};
use crate::keys::{Tokens, tokens};
use crate::{
    Fingerprint, KeyError, Plant, PlantError, PlantId, PublicKey, Rules, RulesError, is_name,
};

/// The size of a revision, packed or not.
pub const BYTES_MAX: usize = 32 << 20;
/// The length of a reason, which must fit in a record.
pub const REASON_BYTES_MAX: usize = 500;
/// Format 1 had one signature, and no `edits`, `plant_wide` or `tried_on`.
const FORMAT: u16 = 2;
/// Comes before the hash in what is signed.
const LABEL: &[u8] = b"qgate revision 1";

/// Names one revision. Two administrators can give the same number to different ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RevisionId {
    /// Counts from 1.
    pub number: u64,
    /// Covers all but the signature.
    #[serde(with = "hex")]
    pub hash: [u8; 32],
}

/// Who made a revision, when and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heading {
    /// Which revision it is.
    #[serde(flatten)]
    pub id: RevisionId,
    /// When it was signed, by its signer's clock.
    pub time: Timestamp,
    /// The name of the signer's token.
    pub by: String,
    /// In the signer's words.
    pub reason: String,
    /// The key of the signer's token. A node that has yet to be upgraded doesn't say.
    pub key: Option<PublicKey>,
    /// The hash of the revision that it was made from, or zeros.
    #[serde(default, with = "hex")]
    pub parent: [u8; 32],
    /// As for [`Revision::is_plant_wide`].
    #[serde(default)]
    pub plant_wide: bool,
}

/// What a signer may add to a revision.
#[derive(Debug, Default)]
pub struct Extras {
    /// The signer's other keys, for the nodes that know only one of those.
    pub other_keys: Vec<SigningKey>,
    /// The ids of the key folder's edits that it carries out.
    pub edits: BTreeSet<String>,
    /// Whether it is meant for every node, and is no trial in one hall.
    pub is_plant_wide: bool,
    /// The nodes of that hall, if it is one.
    pub tried_on: BTreeSet<String>,
}

/// A revision whose signatures match the keys that it names. [`Self::check`] says whose those are.
#[derive(Clone, Debug)]
pub struct Revision {
    header: Header,
    hash: [u8; 32],
    files: Files,
    packed: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Header {
    format: u16,
    #[serde(with = "hex")]
    plant: [u8; 16],
    number: u64,
    /// Zero in the first revision.
    #[serde(with = "hex")]
    parent: [u8; 32],
    time: Timestamp,
    by: String,
    reason: String,
    key: PublicKey,
    #[serde(default)]
    other_keys: Vec<PublicKey>,
    #[serde(default)]
    plant_wide: bool,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    tried_on: BTreeSet<String>,
    /// The ids of all edits that it and those before it have carried out.
    #[serde(default)]
    edits: BTreeSet<String>,
    /// The [`mark`] of every revision that this one takes the place of.
    follows: Vec<String>,
    /// Each one's path and length.
    files: Vec<(PathBuf, usize)>,
}

/// Why a revision is refused.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RevisionError {
    #[error("it is damaged, or no revision that this version can read")]
    Damaged,
    #[error("it is larger than the limit of {} MiB", BYTES_MAX >> 20)]
    TooLarge,
    #[error("its signature doesn't match, so it has been altered")]
    Altered,
    #[error("it belongs to another plant")]
    Foreign,
    #[error("revision {offered} is older than {running}, which is in force")]
    Old { offered: RevisionId, running: RevisionId },
    #[error("revision {offered} was made without regard to {running}, which is in force")]
    Rival { offered: RevisionId, running: RevisionId },
    #[error("the key that signed it as {0} is no administrator's")]
    UnknownSigner(String),
    #[error("the token with which {0} signed it has been revoked, or has expired")]
    EndedSigner(String),
    #[error("it would leave the plant without a lasting administrator")]
    LocksOut,
    #[error("its number or its parent doesn't fit the revisions that it follows")]
    OutOfSequence,
    #[error("it would add a second admin.signer; run `qgate key replace-admin`, and apply that")]
    SecondSigner,
    #[error("give a reason of one line, with 1 to {REASON_BYTES_MAX} bytes")]
    BadReason,
    #[error(transparent)]
    Plant(#[from] PlantError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("can't use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
}

/// Checks that `reason` can stand in a record and in a list.
pub fn check_reason(reason: &str) -> Result<(), RevisionError> {
    let fits = (1..=REASON_BYTES_MAX).contains(&reason.len()) && !reason.trim().is_empty();
    (fits && !reason.contains(char::is_control)).then_some(()).ok_or(RevisionError::BadReason)
}

impl Revision {
    /// Its name in a key folder.
    pub(crate) const FILE: &str = "revision";

    /// Makes the revision that takes the place of all of `earlier`, the first of which is its parent,
    /// and of the `lost` ones, of which only their ids are left.
    pub fn sign(
        plant: PlantId,
        earlier: (&[Self], &[RevisionId]),
        files: Files,
        signer: (&str, &SigningKey),
        reason: &str,
    ) -> Result<Self, RevisionError> {
        Self::sign_with(plant, earlier, files, signer, reason, Extras::default())
    }

    /// The same, with `extras`.
    pub fn sign_with(
        plant: PlantId,
        (earlier, lost): (&[Self], &[RevisionId]),
        files: Files,
        (by, key): (&str, &SigningKey),
        reason: &str,
        extras: Extras,
    ) -> Result<Self, RevisionError> {
        check_reason(reason)?;
        let Extras { other_keys, mut edits, is_plant_wide, tried_on } = extras;
        edits.extend(earlier.iter().flat_map(|it| it.header.edits.clone()));
        let public = |key: &SigningKey| PublicKey { key: key.verifying_key(), retired: false };
        let ids = earlier.iter().map(Self::id).chain(lost.iter().copied());
        let mut follows = Vec::from_iter(ids.clone().map(|id| mark(&id.hash)));
        follows.extend(earlier.iter().flat_map(|it| it.header.follows.clone()));
        follows.sort();
        follows.dedup();
        let header = Header {
            format: FORMAT,
            plant: plant.0,
            number: ids.map(|id| id.number).max().unwrap_or(0).saturating_add(1),
            parent: earlier.first().map(|it| it.hash).unwrap_or_default(),
            time: Timestamp::from_second(Timestamp::now().as_second()).expect("it's the present"),
            by: by.to_owned(),
            reason: reason.to_owned(),
            key: public(key),
            other_keys: other_keys.iter().map(public).collect(),
            plant_wide: is_plant_wide,
            tried_on,
            edits,
            follows,
            files: files.iter().map(|(path, contents)| (path.to_owned(), contents.len())).collect(),
        };
        let mut signed = toml::to_string(&header).or(Err(RevisionError::Damaged))?.into_bytes();
        signed.push(b'\n');
        files.iter().for_each(|(_, contents)| signed.extend(contents));
        let message = [LABEL, &Sha256::digest(&signed)].concat();
        let keys = [key].into_iter().chain(&other_keys);
        let signatures = Vec::from_iter(keys.flat_map(|key| key.sign(&message).to_bytes()));
        let whole = [hex::encode(signatures).as_bytes(), b"\n", &signed].concat();
        Self::unpack(zstd::bulk::compress(&whole, 9).expect("memory doesn't fail"))
    }

    /// Reads what [`Self::packed`] gave.
    pub fn unpack(packed: Vec<u8>) -> Result<Self, RevisionError> {
        let mut whole = Vec::new();
        decoder(&packed[..])?.read_to_end(&mut whole).or(Err(RevisionError::Damaged))?;
        if whole.len() > BYTES_MAX {
            return Err(RevisionError::TooLarge);
        }
        let (signatures, revision) = Self::parse(&whole, packed).ok_or(RevisionError::Damaged)?;
        let message = [LABEL, &revision.hash].concat();
        let verify =
            |(signer, signature): (PublicKey, _)| signer.key.verify_strict(&message, signature);
        let verified = revision.signers().zip(&signatures).try_for_each(verify);
        verified.map(|()| revision).or(Err(RevisionError::Altered))
    }

    /// The one in the plant's key folder, if the plant has had any.
    pub fn of_key_folder(plant: &Plant) -> Result<Option<Self>, RevisionError> {
        Self::load(&plant.keys.join(Self::FILE))
    }

    /// Those that can be read in a key `folder`: its own, and then all that it has seen, newest first.
    pub fn all_in(folder: &Path) -> impl Iterator<Item = Self> + use<> {
        let (own, shelf) = (folder.join(Self::FILE), Shelf::of(folder));
        let seen = shelf.ids().into_iter().flatten().rev().map(move |id| shelf.get(id));
        std::iter::once_with(move || Self::load(&own)).chain(seen).filter_map(|it| it.ok()?)
    }

    /// Makes this the one in the plant's key folder.
    pub(crate) fn save_in_key_folder(&self, plant: &Plant) -> Result<(), RevisionError> {
        self.save(&plant.keys.join(Self::FILE))
    }

    /// Whether its signer knew of `earlier`, and meant this to take its place.
    pub fn follows(&self, earlier: &RevisionId) -> bool {
        self.header.number > earlier.number && self.header.follows.contains(&mark(&earlier.hash))
    }

    /// Whether all that it follows are among `ids`.
    pub fn follows_only(&self, ids: &[RevisionId]) -> bool {
        let marks = HashSet::<_>::from_iter(ids.iter().map(|id| mark(&id.hash)));
        self.header.follows.iter().all(|earlier| marks.contains(earlier))
    }

    /// Whether it is `other`, or follows it.
    pub fn covers(&self, other: &RevisionId) -> bool {
        self.id() == *other || self.follows(other)
    }

    /// Its number and hash.
    pub fn id(&self) -> RevisionId {
        RevisionId { number: self.header.number, hash: self.hash }
    }

    /// The id of its plant.
    pub fn plant_id(&self) -> PlantId {
        PlantId(self.header.plant)
    }

    /// The hash of the revision that it was made from, or zeros.
    pub fn parent(&self) -> [u8; 32] {
        self.header.parent
    }

    /// The keys that have signed it.
    pub fn signers(&self) -> impl Iterator<Item = PublicKey> {
        [self.header.key].into_iter().chain(self.header.other_keys.iter().copied())
    }

    /// Whether any node may fetch it from any other. Otherwise it spreads only among peers.
    pub fn is_plant_wide(&self) -> bool {
        self.header.plant_wide
    }

    /// Whether it is a trial on other nodes than this one.
    pub fn is_trial_without(&self, node: &str) -> bool {
        !self.header.tried_on.is_empty() && !self.header.tried_on.contains(node)
    }

    /// Frees the plant file and the tags, of a revision that matters only for its keys and tokens.
    pub fn without_documents(self) -> Self {
        let mut files = Files::default();
        let keys = self.files.iter().filter(|(path, _)| path.starts_with(KEYS));
        keys.for_each(|(path, contents)| files.insert(path, contents));
        Self { files, ..self }
    }

    pub(crate) fn has_edit(&self, id: &str) -> bool {
        self.header.edits.contains(id)
    }

    /// Who made it, when and why.
    pub fn heading(&self) -> Heading {
        self.header.heading(self.hash)
    }

    /// The plant file, the tags and the key folder.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// Reads and checks its plant file. The paths in the result are those of [`Self::files`].
    pub fn plant(&self) -> Result<Plant, PlantError> {
        Ok(Plant { keys: KEYS.into(), ..self.plant_as_written()? })
    }

    /// Its plant file with its list of tags.
    pub fn rules(&self) -> Result<Rules, RulesError> {
        let plant = self.plant()?;
        let tags = plant.tags.as_ref().map(|path| self.files.get(path).unwrap_or_default());
        Rules::new(plant, tags)
    }

    /// Makes `folder` a place to work in, as if this revision had been applied from there.
    pub fn write_out(&self, folder: &Path) -> Result<(), RevisionError> {
        let (keys, mut files) = (self.plant_as_written()?.keys, Files::default());
        if !stays_inside(&keys) {
            return Err(RevisionError::Damaged);
        }
        for (path, contents) in self.files.iter() {
            files.insert(
                path.strip_prefix(KEYS).map_or(path.into(), |name| keys.join(name)),
                contents,
            );
        }
        files.insert(keys.join(Self::FILE), self.packed());
        files.write(folder).map_err(at(folder))
    }

    fn plant_as_written(&self) -> Result<Plant, PlantError> {
        let read = |path: &Path| {
            let missing = || io::Error::new(io::ErrorKind::NotFound, "the revision lacks it");
            self.files.text(path).ok_or_else(missing)
        };
        Plant::load_with(Path::new(PLANT_FILE), &read)
    }

    /// Its named tokens.
    pub fn tokens(&self) -> Tokens {
        Tokens::from_text(&self.key_file(tokens::FILE)).unwrap_or_default()
    }

    /// The form in which it is stored and sent.
    pub fn packed(&self) -> &[u8] {
        &self.packed
    }

    pub(crate) fn key_file(&self, name: &str) -> String {
        self.files.text(Path::new(KEYS).join(name)).unwrap_or_default()
    }

    fn parse(whole: &[u8], packed: Vec<u8>) -> Option<(Vec<Signature>, Self)> {
        let (signatures, signed) = split_at(whole, b"\n")?;
        let (header, mut rest) = split_at(signed, b"\n\n")?;
        let (header, mut files) = (Header::parse(header)?, Files::default());
        for (path, len) in &header.files {
            files.insert(Some(path).filter(|it| stays_inside(it))?, rest.split_off(..*len)?);
        }
        let signatures = hex::decode(signatures).ok()?;
        let signatures = signatures.chunks(Signature::BYTE_SIZE).map(Signature::from_slice);
        let signatures = signatures.collect::<Result<Vec<_>, _>>().ok()?;
        let is_whole = rest.is_empty() && signatures.len() == 1 + header.other_keys.len();
        let hash = Sha256::digest(signed).into();
        is_whole.then_some((signatures, Self { header, hash, files, packed }))
    }

    fn load(path: &Path) -> Result<Option<Self>, RevisionError> {
        let packed = durable::if_present(std::fs::read(path)).map_err(at(path))?;
        packed.map(Self::unpack).transpose().map_err(|cause| at(path)(io::Error::other(cause)))
    }

    fn save(&self, path: &Path) -> Result<(), RevisionError> {
        let saved = durable::replace(path, durable::ORDINARY, |file| file.write_all(&self.packed));
        saved.map(drop).map_err(at(path))
    }
}

impl Header {
    fn parse(text: &[u8]) -> Option<Self> {
        let header: Self = toml::from_slice(text).ok()?;
        let is_sound = is_name(&header.by) && check_reason(&header.reason).is_ok();
        ((1..=FORMAT).contains(&header.format) && is_sound).then_some(header)
    }

    /// Reads no more of a revision than it must, and so checks no signature.
    fn peek(packed: impl Read) -> Option<Self> {
        let lines = BufReader::new(decoder(packed).ok()?).lines().map_while(Result::ok);
        let lines = Vec::from_iter(lines.skip(1).take_while(|line| !line.is_empty()));
        Self::parse(lines.join("\n").as_bytes())
    }

    fn heading(&self, hash: [u8; 32]) -> Heading {
        let id = RevisionId { number: self.number, hash };
        let (by, reason) = (self.by.clone(), self.reason.clone());
        Heading {
            id,
            time: self.time,
            by,
            reason,
            key: Some(self.key),
            parent: self.parent,
            plant_wide: self.plant_wide,
        }
    }
}

impl fmt::Display for RevisionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.number, Fingerprint(self.hash)))
    }
}

impl fmt::Display for Heading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "revision {} by {} at {}: {}", self.id, self.by, self.time, self.reason)
    }
}

fn decoder(packed: impl Read) -> Result<impl Read, RevisionError> {
    Ok(zstd::Decoder::new(packed).or(Err(RevisionError::Damaged))?.take(BYTES_MAX as u64 + 1))
}

/// Enough of a hash to tell a plant's revisions apart.
fn mark(hash: &[u8; 32]) -> String {
    hex::encode(&hash[..8])
}

fn split_at<'a>(bytes: &'a [u8], gap: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    let end = bytes.windows(gap.len()).position(|found| found == gap)?;
    Some((&bytes[..end], &bytes[end + gap.len()..]))
}

fn at(path: &Path) -> impl Fn(io::Error) -> RevisionError {
    move |cause| RevisionError::Io { path: path.to_owned(), cause }
}
