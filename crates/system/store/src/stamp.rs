//! Tells a data folder from a copy of it.
//!
//! The *stamp* is a file that states its own inode number and time of birth. No tool that copies
//! files can keep those. It's made anew with each checkpoint, since a restore such as rsync's
//! leaves alone a file that hasn't changed.

use std::fs::{self, Metadata};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use qgate_durable as durable;

use crate::error::{Context, Error};
use crate::folder::{self, DataFolder};

struct Identity {
    inode: u64,
    /// Zero on a file system that doesn't keep it.
    born_ns: u128,
}

pub(crate) fn renew(folder: &DataFolder) -> Result<(), Error> {
    let path = folder.stamp();
    let written = durable::replace(&path, durable::ORDINARY, |file| {
        let Identity { inode, born_ns } = Identity::of(&file.metadata()?);
        file.write_all(format!("{inode} {born_ns}\n").as_bytes())
    });
    written.map(drop).context("write", &path)
}

/// A folder without a stamp shows nothing, since releases before 0.5.0 made none.
pub(crate) fn shows_copy(folder: &DataFolder) -> Result<bool, Error> {
    let path = folder.stamp();
    let Some(text) = folder::read_if_present(&path)? else { return Ok(false) };
    let found = Identity::of(&fs::metadata(&path).context("read", &path)?);
    // A copy may get the number of its deleted original, but is younger.
    Ok(Identity::parse(&text)
        .is_none_or(|it| found.inode != it.inode || found.born_ns > it.born_ns))
}

impl Identity {
    fn of(file: &Metadata) -> Self {
        let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        // What a crash has left of that time must not stop a cell.
        let born = born.filter(|it| it.as_secs() <= file.ctime().unsigned_abs());
        Self { inode: file.ino(), born_ns: born.unwrap_or_default().as_nanos() }
    }

    fn parse(text: &[u8]) -> Option<Self> {
        let (inode, born_ns) = str::from_utf8(text).ok()?.trim_end().split_once(' ')?;
        Some(Self { inode: inode.parse().ok()?, born_ns: born_ns.parse().ok()? })
    }
}
