//! Keeps each note about the station rules in the data folder, until the chain has it.
//!
//! New rules apply at once, and their note needs a quorum. The node may stop in between.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Write as _;
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use qgate_audit::Source;
use qgate_cell::CellId;
use qgate_chain::{Record, Topic};
use qgate_durable as durable;
use qgate_store::Store;

use super::Supervisor;
use crate::command::LoopPlan;

const FILE: &str = "rules.owed";
/// A node that catches up doesn't read all that it has missed. A note further back is logged again.
const SEARCHED_MAX: u64 = 200_000;

/// By cell.
#[derive(Default)]
pub(super) struct OwedNotes(BTreeMap<String, Owed>);

struct Owed {
    /// None of the notes lies before this index.
    from: u64,
    texts: VecDeque<String>,
}

impl OwedNotes {
    /// A line that is damaged is passed over.
    pub(super) fn load(data: &Path) -> io::Result<Self> {
        let file = durable::if_present(durable::salvage(&data.join(FILE)))?.unwrap_or_default();
        let mut notes = Self::default();
        for line in String::from_utf8_lossy(&file.bytes).lines().filter(|it| !it.contains('\0')) {
            if let [cell, from, text] = Vec::from_iter(line.splitn(3, ' '))[..]
                && let Ok(from) = from.parse()
            {
                let new = Owed { from, texts: VecDeque::new() };
                notes.0.entry(cell.to_owned()).or_insert(new).texts.push_back(text.to_owned());
            }
        }
        Ok(notes)
    }

    /// Keeps the notes of `plan`, and adds those that an earlier run of a cell left unlogged.
    pub(super) fn keep(&mut self, store: &Store, plan: &mut LoopPlan) {
        let mut has_changed = false;
        for cell in &mut plan.cells {
            let (name, is_opened) = (&cell.cell.name, cell.restored.is_some());
            has_changed |= is_opened && self.strike_logged(store, &plan.setup.name, name);
            if !cell.rule_notes.is_empty() {
                let new = || Owed { from: chain_len(store, name), texts: VecDeque::new() };
                self.0
                    .entry(name.clone())
                    .or_insert_with(new)
                    .texts
                    .extend(cell.rule_notes.clone());
                has_changed = true;
            }
            if let Some(owed) = self.0.get(name).filter(|_| is_opened) {
                cell.rule_notes = owed.texts.clone().into();
            }
        }
        if has_changed {
            self.save(store.dir());
        }
    }

    /// Forgets the notes that `cell`'s chain now has, and says whether there were any.
    fn strike_logged(&mut self, store: &Store, node: &str, cell: &str) -> bool {
        let Some(owed) = self.0.get_mut(cell) else { return false };
        let topics = [Topic::Started, Topic::RulesChanged];
        let Ok((logged, end)) = own_notes(store, node, cell, &topics, owed.from) else {
            return false;
        };
        let before = owed.texts.len();
        logged.iter().for_each(|text| drop(owed.texts.pop_front_if(|first| first == text)));
        owed.from = owed.from.max(end);
        let left = owed.texts.len();
        if left == 0 {
            self.0.remove(cell);
        }
        left < before
    }

    fn save(&self, data: &Path) {
        let mut lines = String::new();
        for (cell, Owed { from, texts }) in &self.0 {
            texts.iter().for_each(|text| _ = writeln!(lines, "{cell} {from} {text}"));
        }
        let fill = |file: &mut fs::File| file.write_all(lines.as_bytes());
        if let Err(error) = durable::replace(&data.join(FILE), durable::ORDINARY, fill) {
            tracing::warn!("can't keep the notes about the station rules: {error}");
        }
    }
}

/// Forgets the notes that have been committed since the last call.
pub(super) fn settle(node: &mut Supervisor) {
    let has_grown = |(cell, owed): (&String, &Owed)| {
        let id = CellId::of(cell);
        let newest = node.loops().of(cell).with_engine(move |engine, _| engine.last_committed(id));
        newest.recv().ok()?.filter(|newest| newest.index >= owed.from).map(|_| cell.clone())
    };
    let grown = Vec::from_iter(node.owed_notes.0.iter().filter_map(has_grown));
    let (store, setup, mut has_changed) = (node.store().clone(), node.setup(), false);
    for cell in grown {
        has_changed |= node.owed_notes.strike_logged(&store, &setup.name, &cell);
    }
    if has_changed {
        node.owed_notes.save(store.dir());
    }
}

/// The texts of `node`'s committed notes on `topics` from index `from` on, and the chain's length.
pub(super) fn own_notes(
    store: &Store,
    node: &str,
    cell: &str,
    topics: &[Topic],
    from: u64,
) -> Result<(Vec<String>, u64), qgate_audit::Error> {
    let chain = Source::of_store(store)?.chain(cell)?;
    let (end, mut texts) = (chain.range().end, Vec::new());
    let from = from.max(end.saturating_sub(SEARCHED_MAX)).max(chain.range().start);
    for run in chain.walk(from..end) {
        for linked in run?.iter().filter(|linked| linked.index >= from) {
            if let Record::Note { topic, node: by, text, .. } = linked.record()
                && topics.contains(&topic)
                && by == node
            {
                texts.push(text.to_owned());
            }
        }
    }
    Ok((texts, end))
}

fn chain_len(store: &Store, cell: &str) -> u64 {
    let chain = Source::of_store(store).and_then(|source| source.chain(cell));
    chain.map_or(0, |chain| chain.range().end)
}
