//! The level that the data folder is marked with.
//!
//! The mark is on the disk before any peer hears of it, and so before any cell of the node is
//! [raised](qgate_chain::level).

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, Ordering};

use qgate_chain::level::Levels;

use crate::Error;

pub(crate) struct ConfirmedLevel {
    data: PathBuf,
    level: AtomicU16,
}

impl ConfirmedLevel {
    /// Fails if this program is too old for the folder.
    pub(crate) fn load(data: &Path) -> Result<Self, Error> {
        Ok(Self { data: data.into(), level: qgate_store::confirmed_level(data)?.into() })
    }

    pub(crate) fn levels(&self) -> Levels {
        Levels::own(self.level.load(Ordering::Acquire))
    }

    /// Only the supervisor calls this.
    pub(crate) fn raise(&self, level: u16) -> Result<(), Error> {
        qgate_store::confirm_level(&self.data, level)?;
        self.level.store(level, Ordering::Release);
        Ok(())
    }
}
