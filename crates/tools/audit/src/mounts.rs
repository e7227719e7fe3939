//! Tells a share from the bare folder that it should be mounted on.

use std::path::{Path, PathBuf};
use std::{fs, io};

use qgate_durable::if_present;

const MOUNTED: &str = "/proc/self/mounts";

/// Whether something is mounted right on `path`, which has no symbolic links.
pub(crate) fn is_mount_point(path: &Path) -> io::Result<bool> {
    Ok(points_in(MOUNTED)?.iter().any(|point| point == path))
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
        Some(fields.next()?.replace(r"\040", " ").into())
    };
    Ok(String::from_utf8_lossy(&bytes).lines().filter_map(point).collect())
}
