//! The *consent* without which a cell doesn't begin its chain.
//!
//! Machines that were installed afresh from old bundles look just as they did on the first day, so
//! no file of theirs can allow that. The key folder that plans a cell gets one consent, and gives it
//! away to the cell's data folders, where it is lost with the chain. No copy of a folder has any.
//!
//! A copy may also be older than a cell that it plans. So it gets only a *claim*, which becomes a
//! consent once a node has shown that the cell is new.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use qgate_durable::{self as durable, Identity, if_present};

use super::{KeyError, PlantId, Roster, own_folder};
use crate::Plant;

const FILE: &str = "consents";
/// The line by which a copy still knows that it is one, once it has written the file itself.
const COPY: &str = "copy";

/// Those that a key folder or a data folder has.
#[derive(Clone, Debug)]
pub struct Consents {
    path: PathBuf,
    plant: PlantId,
    lines: BTreeSet<String>,
}

impl Consents {
    /// Reads those in the plant's own key folder.
    pub fn of_key_folder(plant: &Plant) -> Result<Self, KeyError> {
        Self::load(own_folder(plant), PlantId::load(plant)?)
    }

    /// Reads those in any `folder`.
    pub fn load(folder: &Path, plant: PlantId) -> Result<Self, KeyError> {
        let path = folder.join(FILE);
        let file = if_present(durable::salvage(&path)).map_err(KeyError::io(&path))?;
        let text = String::from_utf8_lossy(&file.unwrap_or_default().bytes).into_owned();
        let mut lines = text.lines();
        let identities = lines.next().and_then(parse_identity).zip(fs::metadata(&path).ok());
        let is_original = identities.is_some_and(|(stated, it)| Identity::of(&it).is_still(stated));
        let lines = match is_original {
            true => lines.map(String::from).collect(),
            false => BTreeSet::from_iter(path.exists().then(|| COPY.into())),
        };
        Ok(Self { path, plant, lines })
    }

    /// Whether another key folder may have gone on from this one, whose `roster` that is.
    pub fn is_copy(&self, roster: &Roster) -> bool {
        self.lines.contains(COPY) || !self.path.exists() && roster.cells().next().is_some()
    }

    /// Whether there is a claim for `cell`.
    pub fn has_claim(&self, roster: &Roster, cell: &str) -> bool {
        self.lines.contains(&claim(&self.line(roster, cell)))
    }

    /// Stores a claim for each of these `cells`, in a folder that is a copy.
    pub fn claim(&mut self, roster: &Roster, cells: &[impl AsRef<str>]) -> Result<(), KeyError> {
        let claims =
            self.lines_for(roster, cells).into_iter().flat_map(|it| [claim(&it), COPY.into()]);
        self.save(&self.lines | &claims.collect())
    }

    /// Whether there is one for `cell`, from after `roster` last forgot it.
    pub fn has(&self, roster: &Roster, cell: &str) -> bool {
        self.lines.contains(&self.line(roster, cell))
    }

    /// Stores one for each of these `cells`, in the place of any claim.
    pub fn add(&mut self, roster: &Roster, cells: &[impl AsRef<str>]) -> Result<(), KeyError> {
        let added = self.lines_for(roster, cells);
        self.save(&(&self.lines | &added) - &added.iter().map(|it| claim(it)).collect())
    }

    /// Takes those of these `cells` out of the folder.
    pub fn remove(&mut self, roster: &Roster, cells: &[impl AsRef<str>]) -> Result<(), KeyError> {
        self.save(&self.lines - &self.lines_for(roster, cells))
    }

    /// Each version is a new file, so that an older one can't be written back over it.
    fn save(&mut self, lines: BTreeSet<String>) -> Result<(), KeyError> {
        let fill = |file: &mut File| {
            let Identity { inode, born_ns } = Identity::of(&file.metadata()?);
            let text = String::from_iter(lines.iter().flat_map(|line| [line, "\n"]));
            write!(file, "{inode} {born_ns}\n{text}")
        };
        if lines != self.lines {
            self.empty_other_links().map_err(KeyError::io(&self.path))?;
            durable::replace(&self.path, durable::ORDINARY, fill)
                .map_err(KeyError::io(&self.path))?;
        }
        self.lines = lines;
        Ok(())
    }

    /// A copy that is made of hard links has the original file, and would keep what this one spends.
    fn empty_other_links(&self) -> io::Result<()> {
        match if_present(fs::metadata(&self.path))? {
            Some(file) if file.nlink() > 1 => File::create(&self.path)?.sync_all(),
            _ => Ok(()),
        }
    }

    fn lines_for(&self, roster: &Roster, cells: &[impl AsRef<str>]) -> BTreeSet<String> {
        cells.iter().map(|cell| self.line(roster, cell.as_ref())).collect()
    }

    fn line(&self, roster: &Roster, cell: &str) -> String {
        format!("{} {cell} {}", self.plant, roster.forgotten_at(cell).unwrap_or(0))
    }
}

fn claim(consent: &str) -> String {
    format!("claim {consent}")
}

fn parse_identity(line: &str) -> Option<Identity> {
    let (inode, born_ns) = line.split_once(' ')?;
    Some(Identity { inode: inode.parse().ok()?, born_ns: born_ns.parse().ok()? })
}
