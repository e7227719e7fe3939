//! Reads the records that are committed but not sealed, without changing or locking anything.

use std::collections::BTreeMap;
use std::path::Path;

use qgate_cell::CellId;
use qgate_chain::Hash;

use crate::error::Error;
use crate::folder::{DataFolder, Reading};
use crate::format::{Checkpoint, LogDamage, Owner};

/// What the log of a data folder holds beyond the cells' histories.
#[derive(Clone, Debug)]
pub struct Tail {
    /// Whose folder it is.
    pub owner: Owner,
    /// Set if the log is not intact. The cells then end where the damage begins.
    pub damage: Option<LogDamage>,
    /// Every cell that the log knows.
    pub cells: BTreeMap<CellId, CellTail>,
}

/// The newest committed records of one cell.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CellTail {
    /// The index of the first. The cell's history reaches at least this far.
    pub first: u64,
    /// Each record's hash as stored, and its body.
    pub records: Vec<(Hash, Box<[u8]>)>,
}

/// Readings after which one that the sealer overtook is accepted, as a slightly older state.
const OVERTAKEN_MAX: usize = 3;

/// Reads the log of a running, stopped or killed node.
///
/// Call it before opening the histories, which only grow, and skip the records that they hold.
pub fn read_tail(dir: &Path) -> Result<Tail, Error> {
    let folder = DataFolder(dir.to_owned());
    let (mut readings, mut previous) = (0, None);
    loop {
        let Reading { owner, start, state, damage } = folder.read()?;
        if owner.is_none() && !folder.checkpoint().exists() {
            return Err(Error::NotAFolder(folder.0));
        }
        readings += 1;
        let was_overtaken = folder.start()? != start;
        let is_repeat = previous.replace((start, damage)) == Some((start, damage));
        // A file that is written or reused while it's read can look damaged, but not twice alike.
        let is_settled = match damage {
            Some(_) => is_repeat && !was_overtaken,
            None => !was_overtaken || readings > OVERTAKEN_MAX,
        };
        if is_settled {
            return Ok(Tail { owner: owner.unwrap_or_default(), damage, cells: committed(&state) });
        }
    }
}

fn committed(state: &Checkpoint) -> BTreeMap<CellId, CellTail> {
    let tails = state.cells.iter().map(|(&cell, log)| {
        let first = log.records.first();
        let records = log.committed_from(first).map(|(hash, body)| (hash, body.into())).collect();
        (cell, CellTail { first, records })
    });
    tails.collect()
}
