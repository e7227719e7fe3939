//! The data folder's layout, and the durable steps that change it.
//!
//! ```text
//! owner                  the plant and node, for people and as a second copy
//! runs                   the runs that the log has been through
//! stamp                  what tells the folder from a copy of it
//! level                  the level that an upgrade has confirmed, if any
//! log/checkpoint         the state that the log files continue
//! log/NUMBER.wal         batches, or room for them
//! history/CELL/          sealed segments and signed heads
//! evidence/TIME-WHAT/    whatever was found damaged, or was given up
//! ```

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qgate_durable::{self as durable, if_present};

use crate::error::{Context, Error};
use crate::file_pool::FILE_BYTES;
use crate::format::{Alignment, Checkpoint, CheckpointError, LogDamage, LogPosition, Owner};
use crate::services::Network;
use crate::{stamp, vouching};

/// The place of a data folder.
#[derive(Clone, Debug)]
pub(crate) struct DataFolder(pub(crate) PathBuf);

/// What a reading of the log found.
#[derive(Default)]
pub(crate) struct Reading {
    /// Unknown if the folder is new, or both its copies of the name are damaged.
    pub(crate) owner: Option<Owner>,
    /// The checkpoint's own position.
    pub(crate) start: LogPosition,
    /// The state after the last good batch.
    pub(crate) state: Checkpoint,
    pub(crate) damage: Option<LogDamage>,
}

impl DataFolder {
    pub(crate) fn log(&self) -> PathBuf {
        self.0.join("log")
    }

    pub(crate) fn checkpoint(&self) -> PathBuf {
        self.log().join("checkpoint")
    }

    pub(crate) fn file(&self, number: u64) -> PathBuf {
        self.log().join(format!("{number:016x}.wal"))
    }

    pub(crate) fn runs(&self) -> PathBuf {
        self.0.join("runs")
    }

    pub(crate) fn stamp(&self) -> PathBuf {
        self.0.join("stamp")
    }

    pub(crate) fn histories(&self) -> PathBuf {
        self.0.join("history")
    }

    /// Makes the folder if need be, and keeps other processes out for as long as the result lives.
    pub(crate) fn lock(&self) -> Result<File, Error> {
        create_dir(&self.0)?;
        let lock = File::open(&self.0).context("open", &self.0)?;
        if try_lock(&lock, &self.0)? { Ok(lock) } else { Err(Error::InUse(self.0.clone())) }
    }

    pub(crate) fn claim(&self, Owner { plant, node }: &Owner) -> Result<(), Error> {
        create_dir(&self.log())?;
        create_dir(&self.histories())?;
        for dir in [&self.0, &self.log()] {
            durable::remove_drafts(dir, Duration::ZERO).context("tidy", dir)?;
        }
        replace(&self.0.join("owner"), format!("plant {plant}\nnode {node}\n").as_bytes())
    }

    /// Replaces the checkpoint, durably. A node signs it with its `keys`.
    pub(crate) fn save(
        &self,
        state: &Checkpoint,
        keys: Option<&Arc<dyn Network>>,
    ) -> Result<(), Error> {
        let sign = |digest| keys.map(|keys| vouching::sign_digest(&**keys, digest));
        replace(&self.checkpoint(), &state.encode_signed(sign))?;
        // Only now does the checkpoint hold what the old stamp showed.
        stamp::renew(self, state.position)
    }

    /// Where the checkpoint says that the log goes on.
    pub(crate) fn start(&self) -> Result<LogPosition, Error> {
        Ok(self.read_checkpoint()?.unwrap_or_default().position)
    }

    /// Replays the log, with few of its files in memory at a time.
    pub(crate) fn read(&self) -> Result<Reading, Error> {
        let Some(mut state) = self.read_checkpoint()? else {
            let owner = self.read_owner()?;
            let damage = self.was_used()?.then_some(LogDamage::Checkpoint);
            return Ok(Reading { owner, damage, ..Reading::default() });
        };
        let (start, mut files, mut damage) = (state.position, BTreeMap::new(), None);
        for number in self.file_numbers()?.into_iter().filter(|&number| number >= start.file) {
            files.insert(number, read_if_present(&self.file(number))?.unwrap_or_default());
            damage = state.replay(&files).err();
            if damage.is_some() {
                break;
            }
            files.retain(|&number, _| number == state.position.file);
        }
        Ok(Reading { owner: Some(state.owner.clone()), start, state, damage })
    }

    /// Looks for a log file that is gone or cut short, where replay from `start` has ended in `state`.
    /// The log must not be open, since files then come and go.
    pub(crate) fn find_missing_file(
        &self,
        start: LogPosition,
        state: &Checkpoint,
    ) -> Result<Option<LogDamage>, Error> {
        // Files are made in order and without gaps, and have their full size before their first batch.
        let LogPosition { file, offset, .. } = state.position;
        let size = |number| {
            let path = self.file(number);
            if_present(fs::metadata(&path)).map(|it| it.map(|it| it.len())).context("read", &path)
        };
        if state.has_files {
            for number in [file, file + 1] {
                if size(number)?.is_none_or(|size| size < FILE_BYTES) {
                    return Ok(Some(LogDamage::File(number)));
                }
            }
        }
        let least = if state.alignment == Alignment::Sector { FILE_BYTES } else { offset };
        if offset > 0 && size(file)?.is_none_or(|size| size < least) {
            return Ok(Some(LogDamage::File(file)));
        }
        let numbers = self.file_numbers()?.into_iter().filter(|&number| number >= start.file);
        let gap = (start.file..).zip(numbers).find(|(expected, found)| expected != found);
        let may_hold_batches = |&missing: &u64| missing <= file + 1 && start.file > 0;
        Ok(gap.map(|(missing, _)| missing).filter(may_hold_batches).map(LogDamage::File))
    }

    /// The numbers of the log files, in order.
    pub(crate) fn file_numbers(&self) -> Result<Vec<u64>, Error> {
        let number = |name: &String| u64::from_str_radix(name.strip_suffix(".wal")?, 16).ok();
        Ok(names_in(&self.log())?.iter().filter_map(number).collect())
    }

    /// Makes a new folder for damaged or abandoned files, which nothing ever removes.
    pub(crate) fn evidence(&self, what: &str) -> Result<PathBuf, Error> {
        let time = jiff::Timestamp::now().strftime("%Y%m%dT%H%M%S%.6fZ");
        let dir = self.0.join("evidence").join(format!("{time}-{what}"));
        create_dir(&dir).map(|()| dir)
    }

    /// Links the log's files into a folder of evidence, and reports that.
    pub(crate) fn keep_log(&self, damage: LogDamage) -> Result<String, Error> {
        let evidence = self.evidence("log")?;
        for name in names_in(&self.log())? {
            link(&self.log().join(&name), &evidence.join(&name))?;
        }
        let report = format!("{damage}; the files are kept in {}", evidence.display());
        tracing::error!("{report}");
        Ok(report)
    }

    /// Whether anything was ever logged here. If so, there must be a checkpoint.
    fn was_used(&self) -> Result<bool, Error> {
        Ok(self.checkpoint().exists()
            || !self.file_numbers()?.is_empty()
            || !names_in(&self.histories())?.is_empty())
    }

    fn read_owner(&self) -> Result<Option<Owner>, Error> {
        Ok(read_if_present(&self.0.join("owner"))?.and_then(|bytes| {
            let lines = str::from_utf8(&bytes).ok()?.strip_prefix("plant ")?.strip_suffix('\n')?;
            let (plant, node) = lines.split_once("\nnode ")?;
            Some(Owner { plant: plant.into(), node: node.into() })
        }))
    }

    fn read_checkpoint(&self) -> Result<Option<Checkpoint>, Error> {
        match read_if_present(&self.checkpoint())?.as_deref().map(Checkpoint::decode) {
            Some(Ok(checkpoint)) => Ok(Some(checkpoint)),
            None | Some(Err(CheckpointError::Damaged)) => Ok(None),
            Some(Err(cause)) => Err(Error::Format { dir: self.0.clone(), cause }),
        }
    }
}

/// Where the data folder `dir` keeps the history of `cell`.
pub fn history_of(dir: &Path, cell: &str) -> PathBuf {
    DataFolder(dir.to_owned()).histories().join(cell)
}

/// The format that the log in the data folder `dir` claims, if there is one. This changes nothing.
pub fn format_of(dir: &Path) -> Result<Option<u16>, Error> {
    let checkpoint = read_if_present(&DataFolder(dir.to_owned()).checkpoint())?;
    Ok(checkpoint.and_then(|bytes| Checkpoint::version_of(&bytes)))
}

/// Keeps any node from opening the data folder `dir`, until the result is dropped.
pub fn lock(dir: &Path) -> Result<File, Error> {
    DataFolder(std::path::absolute(dir).context("find", dir)?).lock()
}

/// Says whether this process now has `file` to itself.
pub(crate) fn try_lock(file: &File, path: &Path) -> Result<bool, Error> {
    match file.try_lock() {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(cause)) => Err(cause).context("lock", path),
    }
}

/// Gives `path` new contents, durably, and so that a crash leaves the old ones or the new.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> Result<(), Error> {
    durable::replace(path, durable::ORDINARY, |file| file.write_all(bytes))
        .map(drop)
        .context("write", path)
}

/// Gives a file a second name, durably.
pub(crate) fn link(from: &Path, to: &Path) -> Result<(), Error> {
    fs::hard_link(from, to).context("link", from)?;
    sync_parent(to)
}

/// Makes a folder and its parents, durably.
pub(crate) fn create_dir(dir: &Path) -> Result<(), Error> {
    durable::create_folder(dir).context("create", dir)
}

pub(crate) fn sync(path: &Path) -> Result<(), Error> {
    durable::sync(path).context("flush", path)
}

pub(crate) fn sync_parent(path: &Path) -> Result<(), Error> {
    path.parent().map_or(Ok(()), sync)
}

/// The names in a folder, in order. A missing folder has none.
pub(crate) fn names_in(dir: &Path) -> Result<Vec<String>, Error> {
    let entries = if_present(fs::read_dir(dir)).context("list", dir)?.into_iter().flatten();
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names: Vec<String> = names.collect::<io::Result<_>>().context("list", dir)?;
    names.sort_unstable();
    Ok(names)
}

/// A sector that can't be read is given as zeros, and fails its checksum like any other damage.
pub(crate) fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    Ok(if_present(durable::salvage(path)).context("read", path)?.map(|file| file.bytes))
}
