//! Changes to files and folders that survive a power cut. Each is on disk when its call returns.

#![forbid(unsafe_code)]

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{self, Path};
use std::time::Duration;

/// A disk rewrites this much at once, however little was changed, and a power cut can destroy all of
/// it. So nothing is ever added to a sector that holds flushed data.
pub const SECTOR_BYTES: usize = 4096;

/// The mode of a file that only the umask keeps anyone from.
pub const ORDINARY: u32 = 0o666;
/// The mode of a file that only its owner can open.
pub const PRIVATE: u32 = 0o600;

/// Starts the name of a file that is still being written.
const DRAFT_PREFIX: &str = ".draft";

/// Creates or replaces a file with what `fill` writes, and returns it open for reading and
/// appending. A reader finds the old contents or the new. So does a crash, which may also leave a
/// draft for [`remove_drafts`].
pub fn replace(
    path: &Path,
    mode: u32,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<File> {
    let path = path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut draft = tempfile::Builder::new().prefix(DRAFT_PREFIX).make_in(folder, |draft| {
        File::options().read(true).append(true).create_new(true).mode(mode).open(draft)
    })?;
    fill(draft.as_file_mut())?;
    draft.as_file().sync_all()?;
    let file = draft.persist(&path)?;
    sync(folder)?;
    Ok(file)
}

/// Removes the drafts in `folder` that nothing has written to for `idle`. If one was still in use,
/// its [`replace`] fails and changes nothing.
pub fn remove_drafts(folder: &Path, idle: Duration) -> io::Result<()> {
    for entry in if_present(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX)
            && let Some(metadata) = if_present(entry.metadata())?
            && metadata.modified()?.elapsed().unwrap_or_default() >= idle
        {
            if_present(fs::remove_file(entry.path()))?;
        }
    }
    Ok(())
}

/// Creates a folder, and any that are missing above it.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(sync)
}

/// Flushes a file, or the names in a folder.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Turns "no such file" into `None`.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_failed_replacement_leaves_the_old_contents_and_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        replace(&path, ORDINARY, |file| file.write_all(b"old")).unwrap();
        let fail = |file: &mut File| file.write_all(b"new").and(Err(io::Error::other("full")));
        replace(&path, ORDINARY, fail).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }

    #[test]
    fn only_idle_drafts_are_removed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let sweeping = |idle| replace(&path, ORDINARY, |_| remove_drafts(folder.path(), idle));
        sweeping(Duration::from_secs(3600)).unwrap();
        sweeping(Duration::ZERO).unwrap_err();
        assert!(path.exists());
    }
}
