//! The runs that a data folder has been through, which show whether it continues a given one.

use crate::error::Error;
use crate::folder::{self, DataFolder};

/// A folder that has been through more since it last took part in a cell only seems older than it is.
const RUNS_MAX: usize = 1024;

/// The numbers of a folder's runs, oldest first. A noted run that it began without stands there with
/// its bits inverted.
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

    /// Whether the folder has been through `run`, or has started in the knowledge that it hadn't.
    /// Each ballot then says that its cell may be behind, until that has recovered.
    pub(crate) fn accounts_for(&self, run: u64) -> bool {
        self.contains(run) || self.contains(!run)
    }

    /// Stores it with the run that is about to begin. No number of failed starts pushes out `noted`.
    pub(crate) fn extend(
        mut self,
        folder: &DataFolder,
        next: u64,
        noted: Option<u64>,
    ) -> Result<(), Error> {
        self.0.retain(|&run| run != 0 && Some(!run) != noted);
        self.0.extend(noted.filter(|&run| !self.contains(run)).map(|run| !run));
        self.0.push(next);
        let (older, newest) = self.0.split_at(self.0.len().saturating_sub(RUNS_MAX));
        let kept = older.iter().filter(|&&run| Some(run) == noted).chain(newest);
        let bytes = Vec::from_iter(kept.flat_map(|run| run.to_le_bytes()));
        folder::replace(&folder.runs(), &bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_number_of_failed_starts_pushes_out_the_noted_run() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, last) = (DataFolder(dir.path().into()), 2 * RUNS_MAX as u64);
        Lineage((1..last).collect()).extend(&folder, last, Some(2)).unwrap();
        let kept = Lineage::read(&folder, last).unwrap();
        assert!(kept.contains(2) && !kept.contains(1) && kept.contains(last - 1));
    }
}
