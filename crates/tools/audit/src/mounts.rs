//! Tells a share from the bare folder that it should be mounted on.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use qgate_durable::if_present;
use rustix::fs::{AtFlags, statat};

/// An operator makes this file in a folder to say that it is the archive. A bare mount point lacks it.
pub(crate) const ARCHIVE_MARK: &str = "qgate-archive";

const MOUNTED: &str = "/proc/self/mounts";

/// An archive's folder, held open so that a plain `umount` fails and any other shows.
pub(crate) struct Share {
    path: PathBuf,
    folder: File,
    /// Whether it is known not to be a bare mount point.
    pub(crate) is_proven: bool,
}

impl Share {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let share = Self { path: path.to_owned(), folder: File::open(path)?, is_proven: false };
        let is_proven = share.has(Path::new(ARCHIVE_MARK))
            || is_mount_point(&path.canonicalize()?)? && share.is_in_place();
        Ok(Self { is_proven, ..share })
    }

    /// Whether its path still leads to it.
    pub(crate) fn is_in_place(&self) -> bool {
        let identity = |it: io::Result<fs::Metadata>| it.ok().map(|it| (it.dev(), it.ino()));
        let held = identity(self.folder.metadata());
        held.is_some() && held == identity(fs::metadata(&self.path))
    }

    /// Whether this very folder has a file, wherever its path may lead by now.
    pub(crate) fn has(&self, file: &Path) -> bool {
        statat(&self.folder, file, AtFlags::empty()).is_ok()
    }
}

/// Whether a whole share or disk is mounted right on `path`, which has no symbolic links. A folder
/// that is bound there, as a container's volume is, may itself be a bare mount point.
fn is_mount_point(path: &Path) -> io::Result<bool> {
    let table = fs::read("/proc/self/mountinfo")?;
    // By proc_pid_mountinfo(5), the fourth field is the mount's root, and the fifth its point.
    let is_whole = |line: &str| {
        let mut fields = line.split(' ').skip(3);
        let (root, point) = (fields.next()?, unescaped(fields.next()?));
        (point == path).then_some(root == "/")
    };
    Ok(String::from_utf8_lossy(&table).lines().rev().find_map(is_whole) == Some(true))
}

fn unescaped(field: &str) -> PathBuf {
    field.replace(r"\040", " ").into()
}

/// A folder at or above `path` that the machine means to mount something on, and hasn't.
pub(crate) fn find_unmounted(path: &Path) -> io::Result<Option<PathBuf>> {
    let (meant, mounted) = (points_in("/etc/fstab")?, points_in(MOUNTED)?);
    let is_above = |point: &PathBuf| point.parent().is_some() && path.starts_with(point);
    let unmounted = meant.into_iter().filter(|point| !mounted.contains(point));
    // The table may name a folder through a symbolic link.
    let resolved = unmounted.filter_map(|point| point.canonicalize().ok());
    Ok(resolved.filter(is_above).find(|point| !mounted.contains(point)))
}

/// The mount points in a table of the form that fstab(5) describes.
fn points_in(table: &str) -> io::Result<Vec<PathBuf>> {
    let bytes = if_present(fs::read(table))?.unwrap_or_default();
    let point = |line: &str| {
        let mut fields = line.split_ascii_whitespace();
        fields.next().filter(|source| !source.starts_with('#'))?;
        fields.next().map(unescaped)
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(point).collect())
}
