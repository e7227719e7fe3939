//! The key folder as the next revision would leave it. The real one changes only once that is made.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use tempfile::TempDir;

use super::{Bundle, BundleError, Credentials, Edits, Folder, KeyError, PlantId, Roster};
use crate::Plant;
use crate::revision::{Files, Lineage, Repute, Revision, RevisionError};

/// A key folder without secrets, which goes away with this.
#[derive(Debug)]
pub struct Draft {
    /// The plant with this key folder, and with the secrets of the real one.
    pub plant: Plant,
    /// The keys and tokens in it.
    pub credentials: Credentials,
    /// The ids of the edits that have been played on those.
    pub edits: BTreeSet<String>,
    objection: Option<KeyError>,
    _folder: TempDir,
}

impl Draft {
    /// Plays the plant's key folder on the heads of `lineage`.
    pub fn new(plant: &Plant, lineage: &Lineage) -> Result<Self, RevisionError> {
        let _lock = Folder::lock(plant)?;
        let (id, (credentials, objection)) = (PlantId::load(plant)?, lineage.credentials(plant)?);
        let folder = TempDir::new().map_err(KeyError::io(&std::env::temp_dir()))?;
        for (name, text) in credentials.files() {
            let path = folder.path().join(name);
            fs::write(&path, text).map_err(KeyError::io(&path))?;
        }
        let from = plant.keys.join(PlantId::FILE);
        fs::copy(&from, folder.path().join(PlantId::FILE)).map_err(KeyError::io(&from))?;
        if let Some(mut own) = Roster::load(&plant.keys)? {
            let sound = lineage.heads.iter().filter(|(_, repute)| *repute == Repute::Sound);
            sound
                .filter_map(|(head, _)| Roster::of_revision(head))
                .for_each(|it| own.learn_from(it));
            own.save_in(folder.path(), id)?;
        }
        let (keys, secrets) = (folder.path().into(), Some(plant.keys.clone()));
        let edits = Edits::load(plant)?.ids();
        Ok(Self {
            plant: Plant { keys, secrets, ..plant.clone() },
            credentials,
            edits,
            objection,
            _folder: folder,
        })
    }

    /// What a revision of it and of the plant `file` holds.
    pub fn files(&mut self, file: &Path) -> Result<Files, BundleError> {
        self.objection.take().map_or(Ok(()), Err)?;
        self.credentials.check(&self.plant)?;
        Ok(Bundle::gather_for(self.plant.clone(), file)?.files())
    }

    /// Makes `revision`, which has its files, the one in the real key folder of `plant`.
    pub fn adopt(&self, plant: &Plant, revision: &Revision) -> Result<(), RevisionError> {
        let mut folder = Folder::lock(plant)?;
        // Another command may have edited the folder meanwhile.
        let later = Edits::load(plant)?.without(&self.edits);
        later
            .play(Credentials::of(revision), Credentials::load(plant)?)
            .save(plant, &mut folder)?;
        let roster = Roster::of_revision(revision).ok_or(RevisionError::Damaged)?;
        roster.save_in(&plant.keys, revision.plant_id())?;
        revision.save_in_key_folder(plant)?;
        Ok(Edits::update(plant, &mut folder, |_| later)?)
    }
}
