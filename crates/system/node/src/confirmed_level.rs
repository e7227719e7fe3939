//! The file `level`, by which a data folder refuses the programs that an upgrade has left behind.
//!
//! It is on the disk before any peer hears that the node is confirmed, and so before any cell of
//! the node is [raised](qgate_chain::level).

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, Ordering};

use qgate_chain::level::{self, Levels};
use qgate_durable as durable;

use crate::Error;

const FILE: &str = "level";

pub(crate) struct ConfirmedLevel {
    file: PathBuf,
    level: AtomicU16,
}

impl ConfirmedLevel {
    /// Fails if this program is too old for the folder.
    pub(crate) fn load(data: &Path) -> Result<Self, Error> {
        let file = data.join(FILE);
        let found = durable::if_present(durable::salvage(&file));
        let found = found.map_err(|cause| Error::Level { file: file.clone(), cause })?;
        // A damaged file stops nothing, since the chains' own levels put it back.
        let stated = found.and_then(|it| str::from_utf8(&it.bytes).ok()?.trim().parse().ok());
        match stated.unwrap_or(0).max(level::OLDEST) {
            level if level > level::newest() => Err(Error::Confirmed { data: data.into(), level }),
            level => Ok(Self { file, level: level.into() }),
        }
    }

    pub(crate) fn levels(&self) -> Levels {
        Levels::own(self.level.load(Ordering::Acquire))
    }

    /// Only the supervisor calls this.
    pub(crate) fn raise(&self, level: u16) -> Result<(), Error> {
        let write = |file: &mut std::fs::File| writeln!(file, "{level}");
        let failed = |cause: io::Error| Error::Level { file: self.file.clone(), cause };
        durable::replace(&self.file, durable::ORDINARY, write).map_err(failed)?;
        self.level.store(level, Ordering::Release);
        Ok(())
    }
}
