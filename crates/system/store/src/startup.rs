//! Turns whatever the folder holds into the checkpoint of a new run.

use std::path::PathBuf;
use std::sync::Arc;

use qgate_cell::CellId;

use crate::error::Error;
use crate::folder::{self, DataFolder, Reading};
use crate::format::{Alignment, Checkpoint, LogDamage, LogPosition, Owner};
use crate::lineage::Lineage;
use crate::memo::{MemoCheck, MemoPlace};
use crate::services::Network;
use crate::{stamp, vouching};

pub(crate) struct Start {
    /// Durable, with no batch after it.
    pub(crate) state: Checkpoint,
    pub(crate) memo: MemoPlace,
    pub(crate) boot: u64,
    /// What was wrong with the log, for the chains.
    pub(crate) report: Option<String>,
}

pub(crate) fn start(
    folder: &DataFolder,
    owner: Owner,
    memo_dir: PathBuf,
    writers: usize,
    keys: Option<&Arc<dyn Network>>,
) -> Result<Start, Error> {
    // After a crash of the process, what can be read may not be durable yet.
    for name in folder::names_in(&folder.log())? {
        folder::sync(&folder.log().join(name))?;
    }
    let Reading { owner: found, mut state, damage, start } = folder.read()?;
    let damage = damage.or(folder.find_missing_file(start, &state)?);
    if let Some(found) = found.filter(|found| *found != owner) {
        return Err(Error::Foreign { dir: folder.0.clone(), found, wanted: owner });
    }
    let mut place = MemoPlace::open(memo_dir, owner.clone(), writers)?;
    let memo = place.current();
    // Without its checkpoint, nothing of the log is used.
    if let Some(keys) = keys.filter(|_| state.owner == owner) {
        vouching::check_log(keys, folder, &state, memo.was_signed(state.position))?;
    }
    let lineage = Lineage::read(folder, state.position.run)?;
    // The log may have lost all that it knew of a cell, which must not pass for a new one.
    let histories = folder::names_in(&folder.histories())?;
    let mut damaged = Vec::from_iter(histories.iter().map(|name| CellId::of(name)));
    damaged.extend(state.cells.keys());
    let last_run = keys.and_then(|keys| keys.last_run());
    let is_superseded =
        last_run.is_some_and(|run| !lineage.accounts_for(run)) && !state.cells.is_empty();
    let (vouched, damage) = match (damage, memo.check(state.position)) {
        (Some(damage), _) => (None, Some(damage)),
        // A run by hand has a memo of its own, so this one may not know of it.
        (None, MemoCheck::Vouched(boot)) => ((!is_superseded).then_some(boot), None),
        (None, _) if state.cells.is_empty() => (None, None),
        (None, MemoCheck::Behind) => (None, Some(LogDamage::Behind)),
        (None, MemoCheck::Unknown) => {
            damaged.retain(|&cell| place.is_behind_in(cell, state.position, &lineage));
            (None, (!damaged.is_empty()).then_some(LogDamage::Behind))
        }
    };

    let is_touched = stamp::shows_other_hand(folder, state.position)?;
    folder.claim(&owner)?;
    let report = damage.map(|damage| folder.keep_log(damage)).transpose()?;
    if damage.is_some() {
        damaged.into_iter().for_each(|cell| state.cells.entry(cell).or_default().damaged = true);
    }
    if vouched.is_none() && (is_superseded || stamp::shows_copy(folder, &state, &lineage)?) {
        tracing::warn!(
            "the data folder is a copy, or not the node's last one, so it may lack the newest records"
        );
        state.cells.values_mut().for_each(|log| log.ballot.mark_copy());
    } else if vouched.is_none() && is_touched {
        state.cells.values_mut().for_each(|log| log.ballot.mark_touched());
    }
    // Nothing is ever written after a torn tail, so no part of one can come back to life.
    let file = folder.file_numbers()?.into_iter().fold(state.position.file, u64::max) + 1;
    let next = LogPosition { run: random(), file, offset: 0, batches: 0 };
    lineage.extend(folder, next.run, last_run)?;
    if let Some(boot) = vouched {
        memo.vouch(boot, state.position);
        memo.expect(next);
    }
    (state.owner, state.position, state.alignment) = (owner, next, Alignment::Sector);
    state.has_files = false;
    folder.save(&state, keys)?;
    let boot = vouched.unwrap_or_else(random);
    place.begin(boot, next, keys.is_some());
    let members = state.cells.iter().filter(|(_, log)| log.ballot.has_recovered_in(boot));
    members.for_each(|(&cell, _)| place.promise(cell));
    Ok(Start { state, memo: place, boot, report })
}

/// Never zero, which the memo takes for no number.
fn random() -> u64 {
    getrandom::u64().expect("the kernel gives random numbers").max(1)
}
