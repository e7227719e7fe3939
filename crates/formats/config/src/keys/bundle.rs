//! The files that one node needs, gathered for copying to its machine.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use qgate_durable::if_present;

use super::node::{LIST_FILE, list_text, public_file, public_text, secret_file};
use super::{
    KeyError, NodeSecret, PUBLIC, PlantId, PublicKeys, Role, Roster, SECRET, Tokens, roster, tokens,
};
use crate::revision::files::{KEYS, PLANT_FILE, stays_inside, write_file};
use crate::revision::{Files, Revision, RevisionError, Shelf};
use crate::{CertificateFileError, Plant, PlantError, StationTls, StationTrust};

const PRIVATE_FOLDER: u32 = 0o700;

/// What all nodes of a plant are given, checked and ready to be signed, or written for each.
#[derive(Debug)]
pub struct Bundle {
    plant: Plant,
    /// The key folder's place in a bundle.
    keys: PathBuf,
    public: PublicKeys,
    /// The plant file, and those that it names.
    documents: Files,
    /// The public files of the key folder, apart from the nodes' keys.
    key_files: Vec<(&'static str, Vec<u8>)>,
    /// The key folder's revision, and whether it has these very files.
    revision: Option<(Revision, bool)>,
    /// The revisions that lead to its signer.
    steps: Vec<Revision>,
}

/// Why no bundle can be made.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum BundleError {
    #[error(transparent)]
    Plant(#[from] PlantError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Certificates(#[from] CertificateFileError),
    #[error("the plant file has changed since `qgate init` last ran; run that first")]
    NotInitialised,
    #[error("the files have changed since revision {0}; run `qgate apply` first")]
    NotApplied(u64),
    #[error(
        "revision {1} is a trial in another hall, and no earlier one suits {0}; first run `qgate \
         apply` for the whole plant, or name other nodes with --node"
    )]
    InTrial(String, u64),
    #[error(transparent)]
    Revision(#[from] RevisionError),
    #[error("can't use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
}

impl Bundle {
    /// Reads the plant file at `path`, and the files beside it that are no secret.
    pub fn gather(path: &Path) -> Result<Self, BundleError> {
        Self::gather_for(Plant::load(path)?, path)
    }

    /// The same, with the key folder of `plant`.
    pub(super) fn gather_for(plant: Plant, path: &Path) -> Result<Self, BundleError> {
        let mut written = Plant::load_as_written(path)?;
        let public = PublicKeys::load(&plant)?;
        Roster::load(&plant.keys)?.ok_or(BundleError::NotInitialised)?;
        StationTrust::load(&plant)?;

        // The file is copied with its comments, unless it points outside its own folder.
        let mut documents = Files::default();
        let mut named = std::iter::once(&written.keys)
            .chain(&written.tags)
            .chain(&written.station_ca)
            .chain(&written.include);
        if named.all(|path| stays_inside(path) && !path.ends_with(PLANT_FILE)) {
            for name in &written.include {
                documents.insert(name, read(&path.with_file_name(name))?);
            }
            documents.insert(PLANT_FILE, read(path)?);
        } else {
            written.keys = KEYS.into();
            written.tags = written.tags.map(|_| "tags.csv".into());
            written.station_ca = written.station_ca.map(|_| "station-ca.pem".into());
            documents.insert(PLANT_FILE, written.to_toml());
        }
        let named = [
            plant.tags.as_ref().zip(written.tags),
            plant.station_ca.as_ref().zip(written.station_ca),
        ];
        for (from, to) in named.into_iter().flatten() {
            documents.insert(to, read(from)?);
        }
        let mut key_files = vec![(tokens::FILE, Tokens::load(&plant)?.to_text().into_bytes())];
        for name in [PlantId::FILE, roster::FILE, Role::Admin.hash_file(), Role::Read.hash_file()] {
            key_files.push((name, read(&plant.keys.join(name))?));
        }
        let mut bundle = Self {
            plant,
            keys: written.keys,
            public,
            documents,
            key_files,
            revision: None,
            steps: Vec::new(),
        };
        if let Some(revision) = Revision::of_key_folder(&bundle.plant)? {
            bundle.steps = Shelf::of(&bundle.plant.keys).steps_to(&revision)?;
            let is_current = *revision.files() == bundle.files();
            bundle.revision = Some((revision, is_current));
        }
        // An earlier version may have signed a roster that this one would add to.
        if !bundle.is_signed() {
            check_roster(&bundle.plant)?;
        }
        Ok(bundle)
    }

    /// The plant that it was gathered from.
    pub fn plant(&self) -> &Plant {
        &self.plant
    }

    /// What a revision of it holds.
    pub fn files(&self) -> Files {
        let mut files = self.documents.clone();
        let list = (LIST_FILE, list_text(self.public.iter()).into_bytes());
        for (name, contents) in self.key_files.iter().cloned().chain([list]) {
            files.insert(Path::new(KEYS).join(name), contents);
        }
        files
    }

    /// Writes `node`'s files into `folder`, and says whether its secret key is among them.
    pub fn write(&self, node: &str, folder: &Path) -> Result<bool, BundleError> {
        self.plant.named_node(node).map_err(KeyError::from)?;
        let before_trial = self.before_trial(node)?;
        let shared = before_trial.as_ref().unwrap_or(self);
        let (public, secrets) = (shared.public_files(node)?, self.secret_files(node)?);
        let mut private = DirBuilder::new();
        private.recursive(true).mode(PRIVATE_FOLDER).create(folder).map_err(at(folder))?;
        if folder.join(&self.keys).canonicalize().ok() == self.plant.keys.canonicalize().ok() {
            return Err(at(folder)(io::Error::other("it holds the plant's own key folder")));
        }
        // An earlier bundle's secret would replace one that the node has since made itself, and its
        // token would outlast the node's key.
        let secret = secret_file(node);
        for name in [&secret, Role::Read.token_file()] {
            if_present(fs::remove_file(folder.join(&self.keys).join(name))).map_err(at(folder))?;
        }
        shared.documents.write(folder).map_err(at(folder))?;
        for (files, mode) in [(&public, PUBLIC), (&secrets, SECRET)] {
            for (name, contents) in files.iter() {
                let path = self.keys.join(name);
                write_file(folder, &path, contents, mode).map_err(at(&folder.join(&path)))?;
            }
        }
        Ok(secrets.get(secret).is_some())
    }

    /// Whether its files are just those of the key folder's revision.
    pub fn is_signed(&self) -> bool {
        matches!(self.revision, Some((_, true)))
    }

    /// During a trial in another hall, the files that `node` is meant to run. Its peers would fetch the trial.
    fn before_trial(&self, node: &str) -> Result<Option<Self>, BundleError> {
        let Some((trial, true)) = self.revision.as_ref().filter(|it| it.0.is_trial_without(node))
        else {
            return Ok(None);
        };
        let refusal = || BundleError::InTrial(node.into(), trial.id().number);
        let is_meant = |it: &Revision| trial.follows(&it.id()) && !it.is_trial_without(node);
        let earlier = Revision::all_in(&self.plant.keys).find(is_meant).ok_or_else(refusal)?;
        let folder = tempfile::tempdir().map_err(at(&std::env::temp_dir()))?;
        earlier.write_out(folder.path())?;
        let steps = Shelf::of(&self.plant.keys).steps_to(&earlier)?;
        let bundle = Self::gather(&folder.path().join(PLANT_FILE))?;
        let suits = bundle.keys == self.keys && bundle.public.of(node) == self.public.of(node);
        let bundle = Self { steps, revision: Some((earlier, true)), ..bundle };
        suits.then_some(Some(bundle)).ok_or_else(refusal)
    }

    /// The node and its peers get `.pub` files, and all other nodes share one list.
    fn public_files(&self, node: &str) -> Result<Files, BundleError> {
        let mut files = Files::default();
        self.key_files.iter().for_each(|(name, contents)| files.insert(name, &contents[..]));
        let near = BTreeSet::from_iter(self.plant.peers_of(node).map(|it| &*it.name).chain([node]));
        near.iter().for_each(|it| files.insert(public_file(it), public_text(self.public.of(it))));
        files.insert(LIST_FILE, list_text(self.public.iter().filter(|(it, _)| !near.contains(it))));
        self.steps.iter().for_each(|it| files.insert(Shelf::path_of(it.id()), it.packed()));
        match &self.revision {
            Some((revision, true)) => files.insert(Revision::FILE, revision.packed()),
            Some((revision, false)) => return Err(BundleError::NotApplied(revision.id().number)),
            None => {}
        }
        Ok(files)
    }

    fn secret_files(&self, node: &str) -> Result<Files, BundleError> {
        let (plant, mut files) = (&self.plant, Files::default());
        let secret = plant.keys.join(secret_file(node));
        if secret.exists() {
            NodeSecret::load(plant, node)?;
            files.insert(secret_file(node), read(&secret)?);
        }
        let for_stations = StationTls::file_of(node);
        if plant.keys.join(&for_stations).exists() {
            StationTls::check_file(plant, node)?;
            files.insert(&for_stations, read(&plant.keys.join(&for_stations))?);
        }
        Ok(files)
    }
}

/// Checks that the roster belongs with the plant file.
fn check_roster(plant: &Plant) -> Result<(), BundleError> {
    let stored = Roster::load(&plant.keys)?.ok_or(BundleError::NotInitialised)?;
    if !stored.has_admitted(plant) {
        return Err(BundleError::NotInitialised);
    }
    Ok(())
}

fn read(path: &Path) -> Result<Vec<u8>, BundleError> {
    fs::read(path).map_err(at(path))
}

fn at(path: &Path) -> impl Fn(io::Error) -> BundleError {
    move |cause| BundleError::Io { path: path.to_owned(), cause }
}
