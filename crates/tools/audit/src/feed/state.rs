//! The file in which a feed keeps its place.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qgate_durable as durable;
use serde::{Deserialize, Serialize};

use crate::error::{Error, at};
use crate::signers::Hex;

const FORMAT: &str = "qgate feed 1";

pub(super) struct State {
    path: PathBuf,
    contents: Contents,
    /// Locked against a second feed. The state file itself is replaced at each change.
    lock: File,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    format: String,
    cells: BTreeMap<String, Cursor>,
}

/// A feed's place in one chain.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    /// The destination has received all lines below this index.
    pub(super) delivered: u64,
    /// The chain's hash at that length.
    pub(super) head: Option<Hex<32>>,
    /// It may have received those below this index.
    pub(super) attempted: u64,
    /// It has been told that no node is left to read the cell from.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_abandoned: bool,
    /// It has no place yet, and is to skip what was logged before this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) begins_at: Option<jiff::Timestamp>,
}

impl State {
    pub(super) fn open(path: &Path) -> Result<Self, Error> {
        let (path, place) =
            (std::path::absolute(path).map_err(at(path.display()))?, path.display());
        let lock = File::create(path.with_added_extension("lock")).map_err(at(&place))?;
        if lock.try_lock().is_err() {
            return Err(Error::Refused(format!("another feed is using {place}")));
        }
        let contents = match durable::if_present(fs::read(&path)).map_err(at(&place))? {
            None => Contents { format: FORMAT.into(), cells: BTreeMap::new() },
            Some(bytes) => {
                let contents = serde_json::from_slice::<Contents>(&bytes).ok();
                let problem = || Error::Refused(format!("{place} is not a feed's state file"));
                contents.filter(|contents| contents.format == FORMAT).ok_or_else(problem)?
            }
        };
        Ok(Self { path, contents, lock })
    }

    pub(super) fn is_new(&self) -> bool {
        self.contents.cells.is_empty()
    }

    pub(super) fn cursor(&self, cell: &str) -> Cursor {
        self.contents.cells.get(cell).copied().unwrap_or_default()
    }

    /// The cells in which it has a place, and that it hasn't given up.
    pub(super) fn followed(&self) -> impl Iterator<Item = String> {
        let cells = self.contents.cells.iter().filter(|(_, cursor)| !cursor.is_abandoned);
        cells.map(|(cell, _)| cell.clone())
    }

    /// Changes the cursors of some cells, on disk and then in memory.
    pub(super) fn update<'a>(
        &mut self,
        names: impl Iterator<Item = &'a Arc<str>>,
        change: impl Fn(&str, &mut Cursor),
    ) -> Result<(), Error> {
        let mut cells = self.contents.cells.clone();
        names.for_each(|cell| change(cell, cells.entry(cell.to_string()).or_default()));
        if cells != self.contents.cells {
            let contents = Contents { format: FORMAT.into(), cells };
            let text = serde_json::to_vec(&contents).expect("it has only plain fields");
            let saved =
                durable::replace(&self.path, durable::ORDINARY, |file| file.write_all(&text));
            saved.map_err(at(self.path.display()))?;
            self.contents = contents;
        }
        Ok(())
    }
}

impl Drop for State {
    /// Closing alone wouldn't do while a child process that is just starting shares the file.
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}
