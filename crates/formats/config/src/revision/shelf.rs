//! The revisions in a node's data folder, or in a key folder.
//!
//! Each is a file, named for its number and hash. A node's newest is the one that it runs. That
//! is also unpacked into a folder, which is made again from that file at each start.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use qgate_durable::{self as durable, if_present};

use super::{Header, Heading, Revision, RevisionError, RevisionId, at};
use crate::Plant;

const EXTENSION: &str = "zst";
/// The last revision that the node couldn't run.
const HEEDED: &str = "heeded";

/// The revision that one node runs, and those before it.
#[derive(Clone, Debug)]
pub struct Shelf(PathBuf);

impl Shelf {
    /// Its name in a data folder.
    pub const FOLDER: &str = "revisions";

    /// That in a `data` folder or a key folder.
    pub fn of(data: &Path) -> Self {
        Self(data.join(Self::FOLDER))
    }

    /// What it holds, oldest first.
    pub fn ids(&self) -> Result<Vec<RevisionId>, RevisionError> {
        let id = |path: PathBuf| {
            let name = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?.strip_suffix('.')?;
            let (number, hash) = name.split_once('-')?;
            Some(RevisionId {
                number: number.parse().ok()?,
                hash: hex::FromHex::from_hex(hash).ok()?,
            })
        };
        let mut ids = Vec::from_iter(self.entries()?.into_iter().filter_map(id));
        ids.sort();
        Ok(ids)
    }

    /// The headings of those that can be read.
    pub fn headings(&self) -> Result<Vec<Heading>, RevisionError> {
        let peek = |id| Some(Header::peek(File::open(self.file(id)).ok()?)?.heading(id.hash));
        Ok(self.ids()?.into_iter().filter_map(peek).collect())
    }

    /// Reads one, if it is there.
    pub fn get(&self, id: RevisionId) -> Result<Option<Revision>, RevisionError> {
        Ok(Revision::load(&self.file(id))?.filter(|revision| revision.id() == id))
    }

    /// The steps that lead to the signer of `revision`, as far as they can be read.
    pub fn steps_to(&self, revision: &Revision) -> Result<Vec<Revision>, RevisionError> {
        let ids = revision.steps_among(&self.headings()?).into_iter();
        Ok(ids.filter_map(|id| self.get(id).ok()?).map(Revision::without_documents).collect())
    }

    /// Removes a revision that no node has taken.
    pub fn discard(&self, id: RevisionId) -> Result<(), RevisionError> {
        fs::remove_file(self.file(id)).map_err(at(&self.file(id)))
    }

    /// Where a revision lies in a data folder or a key folder.
    pub fn path_of(id: RevisionId) -> PathBuf {
        Self::of(Path::new("")).file(id)
    }

    /// Stores `revision` durably.
    pub fn keep(&self, revision: &Revision) -> Result<(), RevisionError> {
        let path = self.file(revision.id());
        if fs::read(&path).is_ok_and(|stored| stored == revision.packed) {
            return Ok(());
        }
        durable::create_folder(&self.0).map_err(at(&self.0))?;
        revision.save(&path)
    }

    /// Stores a `revision` that the node can't run, apart from those that it may start on.
    pub fn keep_heeded(&self, revision: &Revision) -> Result<(), RevisionError> {
        let path = self.0.join(HEEDED);
        durable::create_folder(&self.0).map_err(at(&self.0))?;
        durable::keep_twice(&path, durable::ORDINARY, &revision.packed, |_| Ok(()))
            .map_err(at(&path))
    }

    /// What [`Self::keep_heeded`] last stored.
    pub fn heeded(&self) -> Result<Option<Revision>, RevisionError> {
        let path = self.0.join(HEEDED);
        durable::read_either(&path, |bytes| Revision::unpack(bytes.into()).ok()).map_err(at(&path))
    }

    /// Removes that, unless it follows the revision that the node `runs`.
    pub fn drop_overtaken(&self, runs: RevisionId) -> Result<(), RevisionError> {
        let path = self.0.join(HEEDED);
        match self.heeded()? {
            Some(it) if !it.follows(&runs) => durable::remove_both(&path).map_err(at(&path)),
            _ => Ok(()),
        }
    }

    /// Writes out the files of `revision`, and gives its plant with the secrets of the `given` one.
    pub fn unpack(&self, revision: &Revision, given: &Plant) -> Result<Plant, RevisionError> {
        let (plant, folder) = (self.locate(revision, given)?, self.folder(revision.id()));
        durable::create_folder(&self.0).map_err(at(&self.0))?;
        revision.files.write(&folder).map_err(at(&folder))?;
        Ok(plant)
    }

    /// The plant that the node last ran, for a command on its machine. The files that the machine
    /// was `given` grow old, since no revision changes them.
    pub fn plant_in_force(&self, given: Plant) -> Plant {
        let newest = || {
            let id = self.ids().ok()?.pop().filter(|&id| self.folder(id).exists())?;
            let known = Revision::of_key_folder(&given).ok()?.map(|it| it.id());
            let revision = self.get(id).ok()??;
            let is_newer = known.is_none_or(|known| revision.follows(&known))
                && crate::PlantId::load(&given).ok()? == revision.plant_id();
            is_newer.then(|| self.locate(&revision, &given).ok())?
        };
        newest().unwrap_or(given)
    }

    /// Removes the unpacked files of all revisions but those `in_use`.
    pub fn tidy(&self, in_use: &[RevisionId]) -> Result<(), RevisionError> {
        let is_spare = |path: &PathBuf| in_use.iter().all(|&id| self.folder(id) != *path);
        let mut spare = self.entries()?.into_iter().filter(|path| path.is_dir() && is_spare(path));
        spare.try_for_each(|path| fs::remove_dir_all(&path).map_err(at(&path)))
    }

    fn locate(&self, revision: &Revision, given: &Plant) -> Result<Plant, RevisionError> {
        let (plant, folder) = (revision.plant()?, self.folder(revision.id()));
        if plant.tags.iter().chain(&plant.station_ca).any(|it| revision.files.get(it).is_none()) {
            return Err(RevisionError::Damaged);
        }
        let (keys, tags) =
            (folder.join(&plant.keys), plant.tags.as_ref().map(|it| folder.join(it)));
        let secrets = Some(given.secrets.as_ref().unwrap_or(&given.keys).clone());
        let station_ca = plant.station_ca.as_ref().map(|it| folder.join(it));
        Ok(Plant { keys, tags, station_ca, secrets, ..plant })
    }

    fn entries(&self) -> Result<Vec<PathBuf>, RevisionError> {
        let entries = if_present(fs::read_dir(&self.0)).map_err(at(&self.0))?.into_iter().flatten();
        entries.map(|entry| entry.map(|it| it.path()).map_err(at(&self.0))).collect()
    }

    fn folder(&self, id: RevisionId) -> PathBuf {
        self.0.join(id.to_string())
    }

    fn file(&self, RevisionId { number, hash }: RevisionId) -> PathBuf {
        self.0.join(format!("{number:06}-{}.{EXTENSION}", hex::encode(hash)))
    }
}
