//! The files that one node needs, gathered for copying to its machine.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use qgate_durable::if_present;

use super::node::{public_file, secret_file};
use super::{AccessKeys, KeyError, NodeSecret, PUBLIC, PlantId, PublicKeys, Role, Roster, SECRET};
use crate::{Plant, PlantError};

const PLANT_FILE: &str = "plant.toml";
/// The service reads its key folder as a user of its own.
const SHARED_FOLDER: u32 = 0o755;
const PRIVATE_FOLDER: u32 = 0o700;

/// What all nodes of a plant are given, checked and ready to be written for each.
#[derive(Debug)]
pub struct Bundle {
    plant: Plant,
    /// The key folder's place in a bundle.
    keys: PathBuf,
    files: Vec<Member>,
}

#[derive(Debug)]
struct Member {
    path: PathBuf,
    contents: Vec<u8>,
    mode: u32,
}

/// Why no bundle can be made.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum BundleError {
    #[error(transparent)]
    Plant(#[from] PlantError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("the plant file has changed since `qgate init` last ran; run that first")]
    NotInitialised,
    #[error("{} doesn't match read.sha256; copy both from where the token was made", .0.display())]
    StaleToken(PathBuf),
    #[error("can't use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
}

impl Bundle {
    /// Reads the plant file at `path`, and the files beside it that are not one node's secret.
    pub fn gather(path: &Path) -> Result<Self, BundleError> {
        let (plant, mut written) = (Plant::load(path)?, Plant::load_as_written(path)?);
        let public = PublicKeys::load(&plant)?;
        check_is_current(&plant)?;

        // The file is copied with its comments, unless it points outside its own folder.
        let mut files = Vec::new();
        if [&written.keys].into_iter().chain(&written.tags).all(|path| stays_inside(path)) {
            files.push(Member::read(path, PLANT_FILE.into(), PUBLIC)?);
        } else {
            written.keys = Plant::default().keys;
            written.tags = written.tags.map(|_| "tags.csv".into());
            let contents = written.to_toml().into_bytes();
            files.push(Member { path: PLANT_FILE.into(), contents, mode: PUBLIC });
        }
        if let Some((from, to)) = plant.tags.as_ref().zip(written.tags) {
            files.push(Member::read(from, to, PUBLIC)?);
        }
        let mut names: Vec<_> = public.iter().map(|(node, _)| public_file(node)).collect();
        names.dedup();
        let hashes = [Role::Admin, Role::Read].map(Role::hash_file);
        names.extend(
            [PlantId::FILE, super::roster::FILE].into_iter().chain(hashes).map(String::from),
        );
        let token = (Role::Read.token_file().to_owned(), SECRET);
        for (name, mode) in names.into_iter().map(|name| (name, PUBLIC)).chain([token]) {
            files.push(Member::read(&plant.keys.join(&name), written.keys.join(&name), mode)?);
        }
        Ok(Self { plant, keys: written.keys, files })
    }

    /// The plant that it was gathered from.
    pub fn plant(&self) -> &Plant {
        &self.plant
    }

    /// Writes `node`'s files into `folder`, and says whether its secret key is among them.
    pub fn write(&self, node: &str, folder: &Path) -> Result<bool, BundleError> {
        self.plant.named_node(node).map_err(KeyError::from)?;
        let name = secret_file(node);
        let (secret, place) = (self.plant.keys.join(&name), self.keys.join(&name));
        let has_secret = secret.exists();
        if has_secret {
            NodeSecret::load(&self.plant, node)?;
        }
        let secret =
            has_secret.then(|| Member::read(&secret, place.clone(), SECRET)).transpose()?;

        let mut private = DirBuilder::new();
        private.recursive(true).mode(PRIVATE_FOLDER).create(folder).map_err(at(folder))?;
        if folder.join(&self.keys).canonicalize().ok() == self.plant.keys.canonicalize().ok() {
            return Err(at(folder)(io::Error::other("it holds the plant's own key folder")));
        }
        // An earlier bundle's secret would replace one that the node has since made itself.
        if_present(fs::remove_file(folder.join(place))).map_err(at(folder))?;
        for file in self.files.iter().chain(&secret) {
            file.write(folder).map_err(at(&folder.join(&file.path)))?;
        }
        Ok(has_secret)
    }
}

impl Member {
    fn read(from: &Path, path: PathBuf, mode: u32) -> Result<Self, BundleError> {
        Ok(Self { path, contents: fs::read(from).map_err(at(from))?, mode })
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        let mut path = folder.to_owned();
        for part in self.path.parent().into_iter().flatten().filter(|part| *part != ".") {
            path.push(part);
            if !path.is_dir() {
                fs::create_dir(&path)?;
                fs::set_permissions(&path, Permissions::from_mode(SHARED_FOLDER))?;
            }
        }
        let mut options = File::options();
        options.write(true).create(true).truncate(true).mode(self.mode);
        let mut file = options.open(folder.join(&self.path))?;
        file.set_permissions(Permissions::from_mode(self.mode))?;
        file.write_all(&self.contents)
    }
}

/// Checks that the roster and the read token belong with the rest of the key folder.
fn check_is_current(plant: &Plant) -> Result<(), BundleError> {
    let stored = Roster::load(&plant.keys)?.ok_or(BundleError::NotInitialised)?;
    let mut admitted = stored.clone();
    if admitted.admit(&mut plant.clone(), None).is_err() || admitted != stored {
        return Err(BundleError::NotInitialised);
    }
    if AccessKeys::load(plant)?.role_of(&Role::Read.load_token(plant)?) != Some(Role::Read) {
        return Err(BundleError::StaleToken(plant.keys.join(Role::Read.token_file())));
    }
    Ok(())
}

fn stays_inside(path: &Path) -> bool {
    path.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
}

fn at(path: &Path) -> impl Fn(io::Error) -> BundleError {
    move |cause| BundleError::Io { path: path.to_owned(), cause }
}
