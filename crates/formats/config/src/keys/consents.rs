//! An administrator's *consent* that a cell may begin its chain.
//!
//! Machines that were installed afresh from old bundles look just as they did on the first day, so
//! no file of theirs can allow that. A key folder gives each consent once, and a node keeps it only
//! in its data folder, where it is lost with the chain.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use qgate_durable::{self as durable, if_present};

use super::{KeyError, PlantId, Roster, roster};
use crate::revision::Revision;

const FILE: &str = "consents";

/// Those that a key folder has given, or that a node has been given.
#[derive(Clone, Debug)]
pub struct Consents {
    path: PathBuf,
    plant: PlantId,
    lines: String,
}

impl Consents {
    /// Reads those in a key folder or a data folder.
    pub fn load(folder: &Path, plant: PlantId) -> Result<Self, KeyError> {
        let path = folder.join(FILE);
        let file = if_present(durable::salvage(&path)).map_err(KeyError::io(&path))?;
        let lines = String::from_utf8_lossy(&file.unwrap_or_default().bytes).into_owned();
        Ok(Self { path, plant, lines })
    }

    /// Whether there has been one for `cell` since `roster` last forgot it.
    pub fn has(&self, roster: &Roster, cell: &str) -> bool {
        self.lines.contains(&self.line(roster, cell))
    }

    /// Adds one for each cell that `give` returns. That isn't called if the file can't be opened.
    pub fn add(
        &mut self,
        roster: &Roster,
        give: impl FnOnce() -> Vec<String>,
    ) -> Result<(), KeyError> {
        let at = KeyError::io(&self.path);
        let mut file = File::options().append(true).create(true).open(&self.path).map_err(&at)?;
        let lines = String::from_iter(give().iter().map(|cell| self.line(roster, cell)));
        let written = file.write_all(lines.as_bytes()).and_then(|()| file.sync_all());
        written.and_then(|()| durable::sync(&self.path.with_file_name("."))).map_err(at)?;
        self.lines += &lines;
        Ok(())
    }

    /// Keeps a key `folder` that is made from `revision` from consenting for its cells. They may have
    /// begun since it was signed.
    pub fn spend_all(folder: &Path, revision: &Revision) -> Result<(), KeyError> {
        let roster = Roster::from_text(&revision.key_file(roster::FILE)).unwrap_or_default();
        let cells = || roster.cells().map(|(cell, _)| cell.to_owned()).collect();
        Self::load(folder, revision.plant_id())?.add(&roster, cells)
    }

    fn line(&self, roster: &Roster, cell: &str) -> String {
        format!("{} {cell} {}\n", self.plant, roster.forgotten_at(cell).unwrap_or(0))
    }
}
