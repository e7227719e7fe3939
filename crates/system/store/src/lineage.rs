//! The runs that a data folder has been through, which show whether it continues a given one.

use crate::error::Error;
use crate::folder::{self, DataFolder};

/// A folder that has been through more since it last took part in a cell only seems older than it is.
const RUNS_MAX: usize = 1024;

/// The numbers of a folder's runs, oldest first.
pub(crate) struct Lineage(pub(crate) Vec<u64>);

impl Lineage {
    /// The runs up to `last`, in which the folder's log ends. A file that is missing, damaged or
    /// of another log names none before it.
    pub(crate) fn read(folder: &DataFolder, last: u64) -> Result<Self, Error> {
        let bytes = folder::read_if_present(&folder.runs())?.unwrap_or_default();
        let mut runs = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        runs.truncate(runs.iter().position(|&run| run == last).unwrap_or(0));
        runs.push(last);
        Ok(Self(runs))
    }

    pub(crate) fn contains(&self, run: u64) -> bool {
        self.0.contains(&run)
    }

    /// Stores it with the run that is about to begin.
    pub(crate) fn extend(mut self, folder: &DataFolder, next: u64) -> Result<(), Error> {
        self.0.retain(|&run| run != 0);
        self.0.push(next);
        let newest = &self.0[self.0.len().saturating_sub(RUNS_MAX)..];
        let bytes = Vec::from_iter(newest.iter().flat_map(|run| run.to_le_bytes()));
        folder::replace(&folder.runs(), &bytes)
    }
}
