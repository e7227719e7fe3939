//! A simulated drive with a volatile write cache.
//!
//! It is a file served through FUSE, under a loop device, so a real file system runs on it. It has
//! a process of its own, because the kernel still needs it while the campaign's process exits.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, Write};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, INodeNo, LockOwner, OpenFlags, ReplyAttr,
    ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request, WriteFlags,
};
use rustix::mount::{UnmountFlags, unmount};
use serde::{Deserialize, Serialize};

use crate::error::{Context, Result};
use crate::{process, sys};

/// Memory is used only for the parts that get written.
const CAPACITY: usize = 2 << 30;
const SECTOR_LEN: usize = 512;
/// What the drive rewrites at once, however small a write is.
const PHYSICAL_SECTOR_LEN: usize = 4096;
const SUPERBLOCK_END: usize = 4096;
/// How the superblock of ext4's journal starts.
const JOURNAL_SUPERBLOCK: [u8; 8] = [0xc0, 0x3b, 0x39, 0x98, 0, 0, 0, 4];

/// What the campaign tells a drive. Each order is a line of JSON, and gets a line back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Order {
    /// Changes how flushes go from now on.
    Flush(Flushes),
    /// From now on nothing becomes durable, whatever a flush says.
    Mark,
    /// Goes back to the mark. Of what was unflushed then, each sector may or may not survive.
    Revert,
    /// Goes back to the mark, and destroys each 4 KiB sector that was being written then.
    Tear,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Flushes {
    Succeed,
    Take(Duration),
    Hang,
    Fail,
}

struct Medium {
    bytes: Vec<u8>,
    /// The offset and old content of each write that is not durable.
    undo: Vec<(usize, Box<[u8]>)>,
    /// The length of `undo` at the mark.
    mark: Option<usize>,
    flushes: Flushes,
}

#[derive(Clone)]
struct Drive(Arc<(Mutex<Medium>, Condvar)>);

/// Serves a drive, using `file` as a mount point for a moment. Prints its device, obeys the orders
/// on standard input, and returns when nothing uses the device any more.
pub fn serve_drive(file: &Path) -> Result<()> {
    sys::make_mounts_private().or_cannot("make a mount namespace")?;
    File::create(file).or_cannot_at("create", file)?;
    let drive = Drive(Arc::new((Mutex::new(Medium::new(CAPACITY)), Condvar::new())));
    let session = fuser::Session::new(drive.clone(), file, &fuser::Config::default());
    let session = session.or_cannot("mount a FUSE file system")?;
    let server = thread::spawn(move || session.run());
    let device = process::output(Command::new("losetup").args(["--find", "--show"]).arg(file));
    // The loop device now holds the last reference, so detaching it ends the session.
    unmount(file, UnmountFlags::DETACH).or_cannot_at("unmount", file)?;
    let mut answer = device?;
    let mut orders = io::stdin().lock().lines().map_while(Result::ok);
    while io::stdout().write_all(answer.as_bytes()).is_ok()
        && let Some(Ok(order)) = orders.next().map(|line| serde_json::from_str(&line))
    {
        drive.obey(order);
        answer = "done\n".to_owned();
    }
    drive.obey(Order::Flush(Flushes::Succeed));
    server.join().expect("the server does not panic").or_cannot("serve the drive")
}

impl Medium {
    fn new(len: usize) -> Self {
        Self { bytes: vec![0; len], undo: Vec::new(), mark: None, flushes: Flushes::Succeed }
    }

    fn write(&mut self, offset: usize, data: &[u8]) -> Option<()> {
        let target = self.bytes.get_mut(offset..offset + data.len())?;
        self.undo.push((offset, (&*target).into()));
        target.copy_from_slice(data);
        Some(())
    }

    fn flush(&mut self) {
        if self.mark.is_none() {
            self.undo.clear();
        }
    }

    fn revert(&mut self, random: &mut fastrand::Rng) {
        let mark = self.mark.take().unwrap_or(self.undo.len());
        for (position, (offset, old)) in self.undo.drain(..).enumerate().rev() {
            // ext4 counts on the block with its superblock being written whole.
            let unit = if offset < SUPERBLOCK_END { SUPERBLOCK_END } else { SECTOR_LEN };
            for (new, old) in self.bytes[offset..].chunks_mut(unit).zip(old.chunks(unit)) {
                if position >= mark || random.bool() {
                    new[..old.len()].copy_from_slice(old);
                }
            }
        }
    }

    fn tear(&mut self, random: &mut fastrand::Rng) {
        let unflushed = self.undo.iter().take(self.mark.unwrap_or(usize::MAX));
        let sectors = unflushed.flat_map(|(offset, old)| {
            offset / PHYSICAL_SECTOR_LEN..(offset + old.len()).div_ceil(PHYSICAL_SECTOR_LEN)
        });
        let sectors: BTreeSet<usize> = sectors.collect();
        self.revert(random);
        for start in sectors.into_iter().map(|sector| sector * PHYSICAL_SECTOR_LEN) {
            let sector = &mut self.bytes[start..][..PHYSICAL_SECTOR_LEN];
            // ext4 doesn't mount without its two superblocks, which is no test of a node.
            if start >= SUPERBLOCK_END && !sector.starts_with(&JOURNAL_SUPERBLOCK) {
                random.fill(sector);
            }
        }
    }
}

impl Drive {
    fn medium(&self) -> MutexGuard<'_, Medium> {
        self.0.0.lock().expect("nothing panics under the lock")
    }

    fn obey(&self, order: Order) {
        let mut medium = self.medium();
        match order {
            Order::Flush(flushes) => medium.flushes = flushes,
            Order::Mark => medium.mark = Some(medium.undo.len()),
            Order::Revert => medium.revert(&mut fastrand::Rng::new()),
            Order::Tear => medium.tear(&mut fastrand::Rng::new()),
        }
        self.0.1.notify_all();
    }
}

impl fuser::Filesystem for Drive {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: CAPACITY as u64,
            blocks: (CAPACITY / SECTOR_LEN) as u64,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // A page cache between the device and the medium would outlive a power cut.
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let [start, end] = [offset, offset + u64::from(len)].map(|at| CAPACITY.min(at as usize));
        reply.data(&self.medium().bytes[start..end]);
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.medium().write(offset as usize, data) {
            Some(()) => reply.written(data.len() as u32),
            None => reply.error(Errno::ENOSPC),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let flushes = self.medium().flushes;
        if let Flushes::Take(time) = flushes {
            thread::sleep(time);
        }
        let medium = self.0.1.wait_while(self.medium(), |medium| medium.flushes == Flushes::Hang);
        let mut medium = medium.expect("nothing panics under the lock");
        if medium.flushes == Flushes::Fail {
            return reply.error(Errno::EIO);
        }
        medium.flush();
        reply.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_cut_keeps_what_was_flushed_and_tears_the_rest() {
        let mut medium = Medium::new(SUPERBLOCK_END + 64 * SECTOR_LEN);
        medium.write(SUPERBLOCK_END, &[1; 64 * SECTOR_LEN]);
        medium.flush();
        medium.write(SUPERBLOCK_END, &[2; 64 * SECTOR_LEN]);
        medium.mark = Some(medium.undo.len());
        medium.write(SUPERBLOCK_END, &[3; 64 * SECTOR_LEN]);
        medium.flush();
        medium.revert(&mut fastrand::Rng::with_seed(1));
        let whole =
            |byte| medium.bytes.chunks(SECTOR_LEN).filter(|s| *s == [byte; SECTOR_LEN]).count();
        assert_eq!(whole(1) + whole(2), 64);
        assert!(whole(1) > 0 && whole(2) > 0);
    }

    #[test]
    fn a_torn_write_destroys_the_flushed_data_in_its_sector_and_no_other() {
        let mut medium = Medium::new(65 * PHYSICAL_SECTOR_LEN);
        medium.write(0, &[1; 65 * PHYSICAL_SECTOR_LEN]);
        medium.flush();
        for sector in (0..65).step_by(2) {
            medium.write(sector * PHYSICAL_SECTOR_LEN + SECTOR_LEN, &[2; SECTOR_LEN]);
        }
        medium.tear(&mut fastrand::Rng::with_seed(1));
        let sectors = medium.bytes.chunks(PHYSICAL_SECTOR_LEN).enumerate();
        let destroyed = sectors.filter(|(_, sector)| sector[..SECTOR_LEN] != [1; SECTOR_LEN]);
        let destroyed: Vec<usize> = destroyed.map(|(number, _)| number).collect();
        assert_eq!(destroyed, Vec::from_iter((2..65).step_by(2)));
    }
}
