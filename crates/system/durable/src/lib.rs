//! Changes to files and folders that survive a power cut. Each is on disk when its call returns.

#![forbid(unsafe_code)]

mod identity;
mod spare;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{self, Path};
use std::time::Duration;

pub use identity::Identity;
pub use spare::{keep_twice, read_either, remove_both};
use tempfile::NamedTempFile;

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
    let file = draft(folder, mode, fill)?.persist(&path)?;
    sync(folder)?;
    Ok(file)
}

/// Like [`replace`], but a file that exists is left as it is.
pub fn create(
    path: &Path,
    mode: u32,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let path = path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    match draft(folder, mode, fill)?.persist_noclobber(&path) {
        Err(failed) if failed.error.kind() != io::ErrorKind::AlreadyExists => Err(failed.error),
        _ => sync(folder),
    }
}

fn draft(
    folder: &Path,
    mode: u32,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<NamedTempFile> {
    let mut draft = tempfile::Builder::new().prefix(DRAFT_PREFIX).make_in(folder, |draft| {
        File::options().read(true).append(true).create_new(true).mode(mode).open(draft)
    })?;
    fill(draft.as_file_mut())?;
    draft.as_file().sync_all()?;
    Ok(draft)
}

/// Opens a new file or folder to those who share the `folder` that holds it, whatever this process's
/// user and umask are. It gets that folder's owner and group, and what the folder allows its group,
/// or everyone if everyone may write there. Others may read a file, and never write to it.
///
/// Only root can give a file away, and some network shares have no owners, so each step may fail.
pub fn share_like(file: &File, folder: &Path) -> io::Result<()> {
    let (own, like) = (file.metadata()?, folder.metadata()?);
    let sharers = if like.mode() & 0o002 == 0 { 0o070 } else { 0o077 };
    let shared = like.mode() & sharers & if own.is_dir() { 0o077 } else { 0o044 };
    let has_group = own.gid() == like.gid() || fchown(file, None, Some(like.gid())).is_ok();
    let shared = if has_group || sharers == 0o077 { shared } else { 0 };
    if own.mode() & shared != shared {
        let _ = file.set_permissions(PermissionsExt::from_mode(own.mode() & 0o777 | shared));
    }
    if own.uid() != like.uid() {
        let _ = fchown(file, Some(like.uid()), None);
    }
    Ok(())
}

/// What could be read of a file.
#[derive(Debug, Default)]
pub struct Salvaged {
    /// Its contents, with zeros for each sector that the disk can't read.
    pub bytes: Vec<u8>,
    /// Whether there was such a sector.
    pub has_holes: bool,
}

impl Salvaged {
    /// Its contents, unless some are missing.
    pub fn whole(self) -> Option<Vec<u8>> {
        (!self.has_holes).then_some(self.bytes)
    }
}

/// Reads a whole file. A bad sector is damage to be repaired, and no reason to give up the rest.
pub fn salvage(path: &Path) -> io::Result<Salvaged> {
    match fs::read(path) {
        Err(error) if is_bad_sector(&error) => {
            let file = File::open(path)?;
            read_sectors(file.metadata()?.len(), |sector, at| file.read_exact_at(sector, at))
        }
        read => Ok(Salvaged { bytes: read?, has_holes: false }),
    }
}

fn read_sectors(len: u64, read: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<Salvaged> {
    let (mut bytes, mut has_holes) = (vec![0; len as usize], false);
    for (sector, at) in bytes.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES)) {
        match read(sector, at) {
            Err(error) if is_bad_sector(&error) => {
                sector.fill(0);
                has_holes = true;
            }
            other => other?,
        }
    }
    Ok(Salvaged { bytes, has_holes })
}

fn is_bad_sector(error: &io::Error) -> bool {
    const EIO: i32 = 5;
    error.raw_os_error() == Some(EIO)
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
    fn a_bad_sector_reads_as_zeros_and_any_other_error_is_one() {
        let failing_with = |code| {
            read_sectors(2 * SECTOR_BYTES as u64 + 1, move |sector, at| {
                sector.fill(7);
                if at == SECTOR_BYTES as u64 {
                    Err(io::Error::from_raw_os_error(code))
                } else {
                    Ok(())
                }
            })
        };
        let Salvaged { bytes, has_holes } = failing_with(5).unwrap();
        assert!(has_holes && bytes == [&[7; SECTOR_BYTES][..], &[0; SECTOR_BYTES], &[7]].concat());
        failing_with(12).unwrap_err();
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
