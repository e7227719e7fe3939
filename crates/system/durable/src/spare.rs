//! Small files that are kept twice, so that damage to one costs nothing.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::{if_present, replace, salvage};

/// Stores `bytes` at `path` and in a spare beside it, unless they are there. `finish` gets each new file.
pub fn keep_twice(
    path: &Path,
    mode: u32,
    bytes: &[u8],
    finish: impl Fn(&File) -> io::Result<()>,
) -> io::Result<()> {
    // In this order, the spare is never the older one.
    for path in [&spare_of(path), path] {
        if !fs::read(path).is_ok_and(|stored| stored == bytes) {
            replace(path, mode, |file| file.write_all(bytes).and_then(|()| finish(file)))?;
        }
    }
    Ok(())
}

/// Reads the file at `path` if there is one, and its spare if it is damaged.
/// If neither can be read, the error's kind is [`ErrorKind::InvalidData`].
pub fn read_either<T>(path: &Path, parse: impl Fn(&[u8]) -> Option<T>) -> io::Result<Option<T>> {
    let Some(file) = if_present(salvage(path))? else { return Ok(None) };
    let spare = || parse(&fs::read(spare_of(path)).ok()?);
    let read = match file.whole().as_deref() {
        // It may be rightly empty, and only the spare can tell.
        Some([]) => spare().or_else(|| parse(&[])),
        whole => whole.and_then(&parse).or_else(spare),
    };
    read.map(Some).ok_or(ErrorKind::InvalidData.into())
}

/// Removes the file at `path` and its spare, as far as they are there.
pub fn remove_both(path: &Path) -> io::Result<()> {
    [path, &spare_of(path)].into_iter().try_for_each(|it| if_present(fs::remove_file(it)).map(drop))
}

fn spare_of(path: &Path) -> PathBuf {
    path.with_added_extension("spare")
}
