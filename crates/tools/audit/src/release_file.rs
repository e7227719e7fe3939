//! The file in which a node keeps the cells that an operator has released.
//!
//! A release needs no quorum, so a search may find it here long before the chain has a note of it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use qgate_chain::WallTime;
use qgate_durable as durable;

const FILE: &str = "released";
/// Begins the line of a cell in [`ReleaseFile::dormant`].
const DORMANT: &str = "removed ";
/// Begins the line of a cell in [`ReleaseFile::starts`].
const START: &str = "began ";

/// The cells that an operator has released on one node.
#[derive(Default)]
pub struct ReleaseFile {
    path: PathBuf,
    /// The time by which the cell's nodes know each release. It is from the clock that took the order.
    pub since: BTreeMap<String, WallTime>,
    /// When each began on this node, by its present clock.
    pub starts: BTreeMap<String, WallTime>,
    /// Those that have left the plant file, and whose chains say that this ended the release. It
    /// holds again if they return, since no cable need have been moved back.
    pub dormant: BTreeSet<String>,
}

impl ReleaseFile {
    /// Reads that of the data folder `data`.
    pub fn load(data: &Path) -> io::Result<Self> {
        let path = data.join(FILE);
        match durable::read_either(&path, |bytes| Self::parse(&path, str::from_utf8(bytes).ok()?)) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                let cure = "delete it, and run `qgate release` again for each released cell";
                Err(io::Error::other(format!("{} is damaged; {cure}", path.display())))
            }
            read => Ok(read?.unwrap_or(Self { path, ..Self::default() })),
        }
    }

    fn parse(path: &Path, text: &str) -> Option<Self> {
        let entry = |line: &str| {
            let (micros, cell) = line.split_once(' ').filter(|it| qgate_config::is_name(it.1))?;
            Some((cell.to_owned(), WallTime(micros.parse().ok()?)))
        };
        let dormant = text.lines().filter_map(|line| line.strip_prefix(DORMANT));
        let dormant = dormant.map(String::from).collect();
        let entries =
            text.lines().filter(|line| !line.starts_with(DORMANT) && !line.starts_with(START));
        let starts = text.lines().filter_map(|line| line.strip_prefix(START));
        let starts = starts.map(entry).collect::<Option<_>>()?;
        let since = entries.map(entry).collect::<Option<_>>()?;
        Some(Self { path: path.into(), since, starts, dormant })
    }

    /// Replaces the file, durably.
    pub fn save(&self) -> io::Result<()> {
        let lines = self.since.iter().map(|(cell, since)| format!("{} {cell}\n", since.0));
        let dormant = self.dormant.iter().map(|cell| format!("{DORMANT}{cell}\n"));
        let starts = self
            .starts
            .iter()
            .filter(|(cell, it)| self.since.get(*cell).is_some_and(|own| own != *it));
        let starts = starts.map(|(cell, start)| format!("{START}{} {cell}\n", start.0));
        let text = String::from_iter(lines.chain(starts).chain(dormant));
        durable::keep_twice(&self.path, durable::ORDINARY, text.as_bytes(), |_| Ok(()))
    }

    /// Since when writes may have been passing the gate of `cell`, if they still may.
    pub(crate) fn open_since(&self, cell: &str) -> Option<WallTime> {
        let since = self.since.get(cell).map(|since| self.starts.get(cell).unwrap_or(since));
        since.copied().filter(|_| !self.dormant.contains(cell))
    }
}
