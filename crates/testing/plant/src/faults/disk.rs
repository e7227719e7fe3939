//! A node's disk: ext4 on a simulated drive.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

use super::drive::{Flushes, Order};
use crate::clock;
use crate::cluster::Cluster;
use crate::error::{Context, Error, Result};
use crate::{process, sys};

const MKFS_OPTIONS: &str = "-q -m 0 -N 65536 -J size=16 -E nodiscard,lazy_itable_init=0";

pub(crate) struct Disk {
    /// Where it is mounted.
    dir: PathBuf,
    drive: Child,
    answers: BufReader<ChildStdout>,
    device: PathBuf,
    /// The kernel detaches the loop device once this is closed and the disk unmounted.
    holder: Option<File>,
}

impl Cluster {
    /// Moves each node's data to a simulated drive whose flushes take `flush_time`. It needs root.
    pub fn use_slow_disks(&mut self, flush_time: Duration) -> Result<()> {
        self.use_simulated_disks()?;
        self.disks
            .iter_mut()
            .try_for_each(|disk| disk.order(Order::Flush(Flushes::Take(flush_time))))
    }

    /// The disks are mounted only for this thread and what it starts.
    pub(super) fn use_simulated_disks(&mut self) -> Result<()> {
        // The drives start outside the mount namespace, which they would otherwise keep alive.
        for node in &self.nodes {
            self.disks.push(Disk::create(&self.setup.simulator, node.data.clone())?);
        }
        sys::make_mounts_private().or_cannot("make a mount namespace, which needs root")?;
        for (node, disk) in self.nodes.iter_mut().zip(&self.disks) {
            disk.mount()?;
            node.move_data(disk.dir.join("data"));
        }
        Ok(())
    }
}

impl Disk {
    /// Makes an empty file system, and doesn't mount it.
    fn create(simulator: &Path, dir: PathBuf) -> Result<Self> {
        fs::create_dir_all(&dir).or_cannot_at("create", &dir)?;
        let mut command = Command::new(simulator);
        command.args(["plant", "drive"]).arg(dir.with_added_extension("drive")).process_group(0);
        // The FUSE library logs each optional call that a drive leaves out.
        command.env("QGATE_LOG_LEVEL", "off");
        let drive = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut drive = drive.or_cannot("start a simulated drive")?;
        let answers = BufReader::new(drive.stdout.take().expect("it was piped"));
        let mut disk = Self { dir, drive, answers, device: PathBuf::new(), holder: None };
        disk.device = disk.answer()?.trim().into();
        disk.holder = Some(File::open(&disk.device).or_cannot_at("open", &disk.device)?);
        // While the device is open, this only asks for it to be detached after its last use.
        process::output(Command::new("losetup").arg("--detach").arg(&disk.device))?;
        process::output(Command::new("mkfs.ext4").args(MKFS_OPTIONS.split(' ')).arg(&disk.device))?;
        Ok(disk)
    }

    fn mount(&self) -> Result<()> {
        mount(&self.device, &self.dir, "ext4", MountFlags::NOATIME, None)
            .or_cannot_at("mount", &self.device)
    }

    pub(super) fn order(&mut self, order: Order) -> Result<()> {
        let orders = self.drive.stdin.as_mut().expect("it is open until the drop");
        writeln!(orders, "{}", serde_json::json!(order)).or_cannot("reach a simulated drive")?;
        self.answer().map(drop)
    }

    /// Comes back as it was at the mark, by [`Order::Revert`] or [`Order::Tear`]. Nothing may have files open on it.
    pub(super) fn revert(&mut self, how: Order) -> Result<()> {
        self.order(Order::Flush(Flushes::Succeed))?;
        unmount(&self.dir, UnmountFlags::empty()).or_cannot_at("unmount", &self.dir)?;
        self.order(how)?;
        self.mount()
    }

    /// Takes all the free space.
    pub(super) fn fill(&self) -> Result<()> {
        let filler = File::create(self.filler()).or_cannot("create a file to fill a disk")?;
        let (mut len, mut step) = (0, 1 << 30);
        while step >= 1024 {
            match fallocate(&filler, FallocateFlags::empty(), len, step) {
                Ok(()) => len += step,
                Err(_) => step /= 4,
            }
        }
        Ok(())
    }

    pub(super) fn free(&self) -> Result<()> {
        fs::remove_file(self.filler()).or_cannot("free a full disk")?;
        // Freed blocks can be used only once the journal has committed.
        File::open(&self.dir).and_then(|dir| dir.sync_all()).or_cannot("flush a freed disk")
    }

    fn filler(&self) -> PathBuf {
        self.dir.join("filler")
    }

    fn answer(&mut self) -> Result<String> {
        let mut line = String::new();
        match self.answers.read_line(&mut line).or_cannot("hear from a simulated drive")? {
            0 => Err(Error::Invalid("a simulated drive has ended".to_owned())),
            _ => Ok(line),
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // The end of its orders also ends a hang.
        self.drive.stdin = None;
        unmount(&self.dir, UnmountFlags::DETACH).ok();
        self.holder = None;
        let ended = || self.drive.try_wait().or_cannot("wait for a drive");
        clock::wait_for("a drive to end", Duration::from_secs(5), ended).ok();
    }
}
