//! Watches every flush that this process makes, by standing in for the C library's two calls.

use std::collections::{BTreeMap, HashMap};
use std::ffi::{OsString, c_int};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use qgate_priority::background::Mutex;

/// Stands in for each flush of a path. An error is what the flush returns.
type Watcher = Arc<Mutex<dyn FnMut(&Path) -> Result<(), c_int> + Send>>;

static WATCHERS: Mutex<Vec<(PathBuf, Watcher)>> = Mutex::new(Vec::new());

/// What a crash leaves of the changes that were not flushed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Crash {
    /// The process is killed: all of them.
    Kill,
    /// The power fails: none.
    PowerCut,
    /// The power fails: the changes to folders, but none to files.
    NamesOnly,
    /// The power fails while the disk writes them, which destroys each 4 KiB sector that they touch.
    TornSectors,
}

const SECTOR_BYTES: usize = 4096;

/// What has been flushed, by inode.
#[derive(Default)]
pub(crate) struct Platter {
    /// The open file keeps its inode from being used again.
    files: HashMap<u64, (File, Vec<u8>)>,
    folders: HashMap<u64, Listing>,
}

/// Each name's inode, and whether it's a folder.
type Listing = BTreeMap<OsString, (u64, bool)>;

/// Replaces all flushes under `root` by calls of `watcher`, one at a time.
pub(crate) fn watch(root: &Path, watcher: impl FnMut(&Path) -> Result<(), c_int> + Send + 'static) {
    let (root, mut watchers) = (root.canonicalize().unwrap(), WATCHERS.lock());
    watchers.retain(|(other, _)| *other != root);
    watchers.push((root, Arc::new(Mutex::new(watcher))));
}

impl Platter {
    pub(crate) fn flush(&mut self, path: &Path) {
        let inode = path.metadata().unwrap().ino();
        if path.is_dir() {
            self.folders.insert(inode, list(path).unwrap());
        } else {
            self.files.insert(inode, (File::open(path).unwrap(), fs::read(path).unwrap()));
        }
    }

    /// Makes `to` what a crash would leave of `from`. Fails if another thread moves a file.
    pub(crate) fn leave(&self, crash: Crash, from: &Path, to: &Path) -> io::Result<()> {
        self.leave_folder(crash, from.metadata()?.ino(), from, to)
    }

    fn leave_folder(&self, crash: Crash, inode: u64, from: &Path, to: &Path) -> io::Result<()> {
        fs::create_dir_all(to)?;
        let listing = match crash {
            Crash::PowerCut | Crash::TornSectors => {
                self.folders.get(&inode).cloned().unwrap_or_default()
            }
            Crash::Kill | Crash::NamesOnly => list(from)?,
        };
        for (name, &(inode, is_folder)) in &listing {
            let (from, to) = (from.join(name), to.join(name));
            match crash {
                _ if is_folder => self.leave_folder(crash, inode, &from, &to)?,
                Crash::Kill => write_sparsely(&to, &fs::read(from)?)?,
                Crash::TornSectors => write_sparsely(&to, &self.torn(inode)?)?,
                _ => write_sparsely(&to, self.files.get(&inode).map_or(&[], |file| &file.1))?,
            }
        }
        Ok(())
    }

    fn torn(&self, inode: u64) -> io::Result<Vec<u8>> {
        let Some((file, flushed)) = self.files.get(&inode) else { return Ok(Vec::new()) };
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let mut flushed = flushed.chunks(SECTOR_BYTES);
        for sector in bytes.chunks_mut(SECTOR_BYTES) {
            if flushed.next() != Some(sector) {
                sector.fill(0xa5);
            }
        }
        Ok(bytes)
    }
}

fn list(dir: &Path) -> io::Result<Listing> {
    let entries = fs::read_dir(dir)?.map(|entry| {
        let (name, found) = entry.and_then(|entry| Ok((entry.file_name(), entry.metadata()?)))?;
        Ok((name, (found.ino(), found.is_dir())))
    });
    entries.collect()
}

fn write_sparsely(path: &Path, bytes: &[u8]) -> io::Result<()> {
    static ZEROS: [u8; 1 << 16] = [0; _];
    let file = File::create(path)?;
    file.set_len(bytes.len() as u64)?;
    let chunks = (0..).step_by(ZEROS.len()).zip(bytes.chunks(ZEROS.len()));
    chunks
        .filter(|(_, chunk)| **chunk != ZEROS)
        .try_for_each(|(at, chunk)| file.write_all_at(chunk, at))
}

#[expect(unsafe_code, reason = "a symbol of the test program hides the C library's")]
mod symbols {
    use super::{WATCHERS, c_int, fs};

    #[unsafe(no_mangle)]
    extern "C" fn fsync(fd: c_int) -> c_int {
        let path = fs::read_link(format!("/proc/self/fd/{fd}")).unwrap();
        let watcher = WATCHERS.lock().iter().find(|(root, _)| path.starts_with(root)).cloned();
        match watcher.map(|(_, watcher)| watcher.lock()(&path)) {
            // SAFETY: the call takes a number, and touches no memory.
            None => unsafe { libc::syscall(libc::SYS_fsync, fd) as c_int },
            Some(Ok(())) => 0,
            Some(Err(code)) => {
                // SAFETY: the pointer is to this thread's own `errno`.
                unsafe { *libc::__errno_location() = code };
                -1
            }
        }
    }

    #[unsafe(no_mangle)]
    extern "C" fn fdatasync(fd: c_int) -> c_int {
        fsync(fd)
    }
}
