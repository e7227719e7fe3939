//! The file `level`, by which a folder refuses the programs that an upgrade has left behind.
//! They would take its newer records for damage.

use std::path::Path;

use qgate_chain::level;

use crate::error::Error;
use crate::folder::{read_if_present, replace};

const FILE: &str = "level";

/// The level that a data folder or an archive is marked with. Fails if this program is too old for it.
pub fn confirmed_level(dir: &Path) -> Result<u16, Error> {
    let found = read_if_present(&dir.join(FILE))?;
    // A damaged file stops nothing, since the chains' own levels put it back.
    let stated = found.and_then(|bytes| str::from_utf8(&bytes).ok()?.trim().parse().ok());
    match stated.unwrap_or(0).max(level::OLDEST) {
        level if level > level::newest() => Err(Error::Upgraded { dir: dir.into(), level }),
        level => Ok(level),
    }
}

/// Marks a folder with `level`, durably.
pub fn confirm_level(dir: &Path, level: u16) -> Result<(), Error> {
    replace(&dir.join(FILE), format!("{level}\n").as_bytes())
}
