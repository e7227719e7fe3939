//! Tells a data folder from a copy of it, and from one that was set back.
//!
//! The *stamp* is a file that states its own inode number and time of birth. No tool that copies
//! files can keep those. It's made anew while the log grows, since a restore such as rsync's
//! leaves alone a file that hasn't changed. It also states how far the log had come, in case a
//! restore leaves the stamp out. A backup that is so fresh that it has the same stamp shows by the
//! [reserve] that its log files lack.

use std::fs::{self, Metadata};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use qgate_chain::{Record, WallTime};
use qgate_durable as durable;
use qgate_history::{BLOCK_RECORDS, Snapshot};

use crate::error::{Context, Error};
use crate::file_pool::FILE_BYTES;
use crate::folder::{self, DataFolder};
use crate::format::{Checkpoint, LogPosition};
use crate::lineage::Lineage;
use crate::reserve;

/// A growing log gets a new stamp this often, so only a backup that is as fresh can have the same.
pub(crate) const RENEWAL_GAP: Duration = Duration::from_secs(1);
/// A rename reads the clock for the folder and for the file, and not always in that order.
const RENAMING_NS: i128 = 1_000_000_000;

/// A log of this format or later has always had a stamp beside it.
const STAMPED_FORMAT: u16 = 6;

/// What a stamp of 0.5.0 lacks.
#[derive(Clone, Copy)]
struct Moment {
    /// The run that the log had reached, and its count of batches.
    run: u64,
    batches: u64,
    /// The stamp's time of modification.
    made_ns: i128,
    /// Whether the file system keeps reserves.
    has_reserves: bool,
}

struct Identity {
    inode: u64,
    /// Zero on a file system that doesn't keep it.
    born_ns: u128,
}

/// The log must be durable up to `end`.
pub(crate) fn renew(folder: &DataFolder, end: LogPosition) -> Result<(), Error> {
    let path = folder.stamp();
    let log_has_reserve = find(&folder.file(end.file))?.as_ref().is_some_and(reserve::is_in);
    let written = durable::replace(&path, durable::ORDINARY, |file| {
        // Parity and compression can add to a large file's blocks, so an empty one must agree.
        let reserves = log_has_reserve && reserve::try_on(file).unwrap_or(false);
        let Identity { inode, born_ns } = Identity::of(&file.metadata()?);
        let (LogPosition { run, batches, .. }, found) = (end, file.metadata()?);
        let text =
            format!("{inode} {born_ns} {run} {batches} {} {reserves}\n", modified_ns(&found));
        file.write_all(text.as_bytes())?;
        file.set_modified(found.modified()?)
    });
    written.map(drop).context("write", &path)
}

/// Whether the folder whose log comes to `state` isn't the one that the stamp was made in.
pub(crate) fn shows_copy(
    folder: &DataFolder,
    state: &Checkpoint,
    lineage: &Lineage,
) -> Result<bool, Error> {
    let (path, end) = (folder.stamp(), state.position);
    let Some(text) = folder::read_if_present(&path)? else {
        let checkpoint = folder::read_if_present(&folder.checkpoint())?.unwrap_or_default();
        return Ok(Checkpoint::version_of(&checkpoint) >= Some(STAMPED_FORMAT)
            || is_younger_than_its_records(folder, state)?
            || has_strange_times(folder, end)?);
    };
    let Some((stated, moment)) = parse(&text) else { return Ok(true) };
    let file = metadata(&path)?;
    let found = Identity::of(&file);
    let is_set_back = moment.is_some_and(|Moment { run, batches, .. }| {
        if run == end.run { end.batches < batches } else { !lineage.contains(run) }
    });
    // Stamps take turns among a few inodes, so a number alone doesn't show a restore in place.
    let is_rewritten = moment.is_some_and(|it| it.made_ns != modified_ns(&file));
    if is_rewritten || stated.born_ns == 0 && shows_other_hand(folder, end)? {
        return Ok(true);
    }
    if let Some(Moment { has_reserves, .. }) = moment.filter(|_| state.has_files)
        && lacks_reserve(folder, end)?
        && (has_reserves || has_strange_times(folder, end)?)
    {
        return Ok(true);
    }
    // A copy may get the number of its deleted original, but is younger.
    Ok(found.inode != stated.inode || found.born_ns > stated.born_ns || is_set_back)
}

/// Whether the file in which the log ends at `end` has lost its reserve, and not by growing.
fn lacks_reserve(folder: &DataFolder, end: LogPosition) -> Result<bool, Error> {
    let last = find(&folder.file(end.file))?;
    Ok(last.is_some_and(|it| it.len() == FILE_BYTES && !reserve::is_in(&it)))
}

/// A node makes its folder before it logs its start, so an original is older than some record.
fn is_younger_than_its_records(folder: &DataFolder, state: &Checkpoint) -> Result<bool, Error> {
    let logged = state.cells.values().flat_map(|log| log.records.iter());
    let mut newest = logged.filter_map(|(_, body)| Record::decode(body).ok()?.time()).max();
    for name in folder::names_in(&folder.histories())? {
        // Damage is found, and reported, when the cell is opened.
        let Ok(history) = Snapshot::open(&folder.histories().join(name)) else { continue };
        let last = history.blocks(history.range().end.saturating_sub(BLOCK_RECORDS)).flatten();
        newest = newest.max(last.map(|block| block.scope().latest).max());
    }
    let born = WallTime((Identity::of(&metadata(&folder.log())?).born_ns / 1_000) as i64);
    Ok(newest.is_some_and(|newest| newest < born))
}

/// Whether anything but the node may have changed the folder, if only its owner. That counts where
/// two nodes would go on by themselves.
pub(crate) fn shows_other_hand(folder: &DataFolder, end: LogPosition) -> Result<bool, Error> {
    let is_whole = find(&folder.stamp())?.and(find(&folder.checkpoint())?).is_some();
    Ok(!is_whole || has_strange_times(folder, end)?)
}

/// Whether the checkpoint, or the file in which the log ends at `end`, has a change time that none
/// of the node's own writes and renames explains. No tool can set that time, so this shows a restore
/// in place. It shows a change of owner too, and so marks a copy only for want of a stamp, a time of
/// birth or a reserve.
fn has_strange_times(folder: &DataFolder, end: LogPosition) -> Result<bool, Error> {
    let Some(checkpoint) = find(&folder.checkpoint())? else { return Ok(false) };
    // After a power cut btrfs makes the latest renames again, which dates the folder anew too.
    let renamed_ns = modified_ns(&metadata(&folder.log())?) + RENAMING_NS;
    // A write sets both times alike. A tool that puts back the old one doesn't.
    let last = find(&folder.file(end.file))?.filter(|it| modified_ns(it) != changed_ns(it));
    Ok(last.iter().chain([&checkpoint]).any(|file| changed_ns(file) > renamed_ns))
}

fn find(path: &Path) -> Result<Option<Metadata>, Error> {
    durable::if_present(fs::metadata(path)).context("read", path)
}

fn metadata(path: &Path) -> Result<Metadata, Error> {
    fs::metadata(path).context("read", path)
}

fn changed_ns(file: &Metadata) -> i128 {
    i128::from(file.ctime()) * 1_000_000_000 + i128::from(file.ctime_nsec())
}

fn modified_ns(file: &Metadata) -> i128 {
    i128::from(file.mtime()) * 1_000_000_000 + i128::from(file.mtime_nsec())
}

fn parse(text: &[u8]) -> Option<(Identity, Option<Moment>)> {
    let words = Vec::from_iter(str::from_utf8(text).ok()?.split_whitespace());
    let moment = match words[..] {
        [_, _, _] => None,
        [_, _, run, batches, made, ref reserves @ ..] => Some(Moment {
            run: run.parse().ok()?,
            batches: batches.parse().ok()?,
            made_ns: made.parse().ok()?,
            has_reserves: reserves == ["true"],
        }),
        _ => return None,
    };
    Some((Identity { inode: words[0].parse().ok()?, born_ns: words[1].parse().ok()? }, moment))
}

impl Identity {
    fn of(file: &Metadata) -> Self {
        let born = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        // What a crash has left of that time must not stop a cell.
        let born = born.filter(|it| it.as_secs() <= file.ctime().unsigned_abs());
        Self { inode: file.ino(), born_ns: born.unwrap_or_default().as_nanos() }
    }
}
