//! Reads the records that are committed but not sealed, without changing or locking anything.

use std::collections::BTreeMap;
use std::path::Path;

use qgate_cell::CellId;
use qgate_chain::Hash;

use crate::error::Error;
use crate::folder::{DataFolder, Reading, read_if_present};
use crate::format::{CellLog, LogDamage, Owner, RecordBuffer, Signatures};
use crate::lineage::Lineage;

/// What the log of a data folder holds beyond the cells' histories.
#[derive(Clone, Debug)]
pub struct Tail {
    /// Whose folder it is.
    pub owner: Owner,
    /// Set if the log is not intact. The cells then end where the damage begins.
    pub damage: Option<LogDamage>,
    /// That damage is only something that isn't there, as in a copy of a running node's folder.
    pub is_partial: bool,
    /// A node had it open, or died with it.
    pub is_open: bool,
    /// The runs that the folder has been through.
    pub runs: Vec<u64>,
    /// Those that cover the log, unchecked.
    pub signatures: Signatures,
    /// The committed records of every cell that the log knows. Its history reaches the first.
    pub cells: BTreeMap<CellId, RecordBuffer>,
    /// The hashes of the records after those, which other nodes may know to be committed.
    pub uncommitted: BTreeMap<CellId, Vec<Hash>>,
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
            let is_partial = match damage {
                Some(LogDamage::Batch { file, .. }) => {
                    let bytes = read_if_present(&folder.file(file))?.unwrap_or_default();
                    state.position.is_end_of(&bytes, state.alignment)
                }
                other => other.is_some() && !folder.checkpoint().exists(),
            };
            let (owner, signatures) = (owner.unwrap_or_default(), state.signatures);
            let is_open = !folder.file_numbers()?.is_empty();
            return Ok(Tail {
                owner,
                damage,
                is_partial,
                is_open,
                runs: Lineage::read(&folder, state.position.run)?.0,
                signatures,
                uncommitted: uncommitted(&state.cells),
                cells: committed(state.cells),
            });
        }
    }
}

fn uncommitted(cells: &BTreeMap<CellId, CellLog>) -> BTreeMap<CellId, Vec<Hash>> {
    let hashes = |log: &CellLog| log.without_committed().records.iter().map(|it| it.0).collect();
    cells.iter().map(|(&cell, log)| (cell, hashes(log))).collect()
}

fn committed(cells: BTreeMap<CellId, CellLog>) -> BTreeMap<CellId, RecordBuffer> {
    cells.into_iter().map(|(cell, log)| (cell, log.copy_committed())).collect()
}
