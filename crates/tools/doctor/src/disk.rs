//! The data folder's disk: how fast it flushes, whether it keeps anything, and its free space.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{self, Path};
use std::time::{Duration, Instant};

use crate::finding::{Finding, Verdict};

const FLUSHES: usize = 200;
const FLUSHING_TIME_MAX: Duration = Duration::from_secs(2);
const BLOCK: [u8; 4096] = [0x5A; 4096];
const FREE_GIB_MIN: f64 = 1.0;
const FREE_GIB_COMFORTABLE: f64 = 10.0;
/// `TMPFS_MAGIC` and `RAMFS_MAGIC`, from statfs(2).
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58F6];

pub(crate) fn examine(data: &Path, deadline: Duration) -> Vec<Finding> {
    measure(data, deadline).unwrap_or_else(|error| {
        let detail = format!("can't write in {}: {error}; check its owner", data.display());
        vec![Finding::new(Verdict::Fail, "disk", detail)]
    })
}

fn measure(data: &Path, deadline: Duration) -> io::Result<Vec<Finding>> {
    let data = path::absolute(data)?;
    let folder = data.ancestors().find(|folder| folder.exists()).expect("the root exists");
    let file_system = rustix::fs::statfs(folder)?;
    if MEMORY_FILE_SYSTEMS.contains(&(file_system.f_type as u32)) {
        let detail =
            format!("{} is in memory, and lost with the power; use a disk", data.display());
        return Ok(vec![Finding::new(Verdict::Fail, "disk", detail)]);
    }

    let times = flush_times(folder)?;
    let (median, slow) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    let step = format!("flushes take {:.2} ms, and 1 in 100 takes", median.as_secs_f64() * 1e3);
    let cure = "use an SSD that nothing else writes to";
    let flush = Finding::timed("disk flush", &step, slow, deadline, cure);

    let gib = file_system.f_bavail as f64 * file_system.f_bsize as f64 / f64::from(1 << 30);
    let (verdict, cure) = match gib {
        ..FREE_GIB_MIN => (Verdict::Fail, "; a node stops when its disk is full, so make room"),
        ..FREE_GIB_COMFORTABLE => (Verdict::Warn, "; archive old history, or add space"),
        _ => (Verdict::Pass, ""),
    };
    Ok(vec![flush, Finding::new(verdict, "disk space", format!("{gib:.1} GiB free{cure}"))])
}

/// Times flushes in `folder` for at most two seconds, and returns the times in rising order.
///
/// It overwrites a file that has its blocks already, as the write-ahead log does.
pub fn flush_times(folder: &Path) -> io::Result<Vec<Duration>> {
    let mut file = tempfile::tempfile_in(folder)?;
    file.write_all(&vec![0; FLUSHES * BLOCK.len()])?;
    file.sync_all()?;
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.len() < FLUSHES && began.elapsed() < FLUSHING_TIME_MAX {
        let start = Instant::now();
        file.write_all_at(&BLOCK, (times.len() * BLOCK.len()) as u64)?;
        file.sync_data()?;
        times.push(start.elapsed());
    }
    times.sort();
    Ok(times)
}
