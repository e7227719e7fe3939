//! What can go wrong with a data folder.

use std::io;
use std::path::{Path, PathBuf};

use crate::format::{CheckpointError, Owner};

/// Why a store can't open or can't go on. Each message names the cure.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say what each field is")]
pub enum Error {
    #[error("{} is in use by another qgate process; stop it, or give this node its own --data", .0.display())]
    InUse(PathBuf),
    #[error("{0} is already running on this machine with another data folder; stop it first")]
    AlreadyRunning(Owner),
    #[error("{} belongs to {found}, not to {wanted}; give this node its own folder or an empty one", dir.display())]
    Foreign { dir: PathBuf, found: Owner, wanted: Owner },
    #[error("{} isn't the history of cell {cell} of this plant, since none of the plant's keys signed it as that; move it away, and restore the cell from its own archive", dir.display())]
    ForeignHistory { dir: PathBuf, cell: String },
    #[error("{} wasn't written with any key of this node, so it may hold invented records; if its key is missing from the key folder put that back, and otherwise keep the data folder as evidence and give the node an empty one", .0.display())]
    UnsignedLog(PathBuf),
    #[error("{} is not a qgate data folder; name the folder given to `qgate run --data`", .0.display())]
    NotAFolder(PathBuf),
    #[error("{}: {cause}; use the version of qgate that wrote it", dir.display())]
    Format { dir: PathBuf, cause: CheckpointError },
    #[error("{} has been upgraded to level {level} for good, so it needs a newer version of qgate than this", dir.display())]
    Upgraded { dir: PathBuf, level: u16 },
    #[error("the boot memo {} is open to other users; remove it, or set {} to a private folder in memory", .0.display(), crate::MEMO_DIR_VARIABLE)]
    MemoExposed(PathBuf),
    #[error(
        "record {index} of cell {cell} doesn't follow from the cell's history; restart the node, which recovers from its peers, and run `qgate verify`"
    )]
    Unsealable { cell: String, index: u64 },
    #[error("the disk is full: can't {action} {}; free some space, then restart the node", path.display())]
    Full { action: &'static str, path: PathBuf },
    #[error("can't {action} {}: {cause}; check the disk and the folder's permissions, then restart the node", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error(
        "can't keep the history: {0}; check the disk's free space and health, then restart the node"
    )]
    History(#[from] qgate_history::Error),
}

/// Says what was being done to which file.
pub(crate) trait Context<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> Context<T> for Result<T, E> {
    fn context(self, action: &'static str, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| {
            let (cause, path): (io::Error, _) = (cause.into(), path.to_owned());
            match cause.kind() {
                io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                    Error::Full { action, path }
                }
                _ => Error::Io { action, path, cause },
            }
        })
    }
}
