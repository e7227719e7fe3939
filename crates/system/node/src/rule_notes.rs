//! Words each change to the station rules for the chains, even one made while the node was stopped.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use qgate_chain::Topic;
use qgate_config::Plant;
use qgate_durable as durable;

/// The plant file as the node last ran it.
const FILE: &str = "rules.toml";
/// The engine would cut a much longer note short, and the chain would never seem to have it.
const NOTE_BYTES_MAX: usize = 1000;
/// For one change to one cell.
const NOTES_MAX: usize = 64;
const SEPARATOR: &str = "; ";
/// Begins a note that states rules, and tells of no change.
const STATEMENT: &str = "begins with these rules: ";

/// The rules that a node's chains last heard of.
pub(crate) struct NotedRules(Option<Arc<Plant>>);

impl NotedRules {
    /// If the file is missing or damaged, the notes state all rules afresh.
    pub(crate) fn load(data: &Path) -> Self {
        Self(Plant::load(data.join(FILE)).ok().map(Arc::new))
    }

    /// The notes that bring `cell`'s chain up to date with `plant`. Only a node that remembers
    /// other rules for the cell can say that they changed.
    pub(crate) fn notes(&self, plant: &Plant, cell: &str) -> Vec<String> {
        let Some((noted, before)) = self.0.as_ref().and_then(|it| Some((it, it.cell(cell)?)))
        else {
            let notes = pack(&plant.rules_in_words(cell));
            return notes.iter().map(|rules| format!("{STATEMENT}{rules}")).collect();
        };
        let mut changes = plant.rule_changes(noted, cell);
        let mode = plant.cell(cell).map(|it| it.rules).unwrap_or_default();
        changes.splice(..0, mode.change_from(before.rules).map(str::to_owned));
        pack(&changes)
    }

    /// Remembers that the notes for `plant` have been made. The supervisor keeps them until they commit.
    pub(crate) fn replace(&mut self, data: &Path, plant: &Arc<Plant>) -> io::Result<()> {
        let noted = self.0.replace(plant.clone());
        if noted.is_some_and(|it| it.stations == plant.stations && it.cells == plant.cells) {
            return Ok(());
        }
        let fill = |file: &mut std::fs::File| file.write_all(plant.to_toml().as_bytes());
        durable::replace(&data.join(FILE), durable::ORDINARY, fill).map(drop)
    }
}

/// The topic of one of [`NotedRules::notes`].
pub(crate) fn topic_of(note: &str) -> Topic {
    if note.starts_with(STATEMENT) { Topic::Started } else { Topic::RulesChanged }
}

/// Joins sentences into as few notes as hold them.
fn pack(changes: &[String]) -> Vec<String> {
    let mut notes: Vec<String> = Vec::new();
    for (told, change) in changes.iter().enumerate() {
        let is_full = notes.len() == NOTES_MAX;
        match notes.last_mut() {
            Some(note) if note.len() + SEPARATOR.len() + change.len() <= NOTE_BYTES_MAX => {
                note.extend([SEPARATOR, change]);
            }
            _ if is_full => {
                notes.push(format!("and {} more changes", changes.len() - told));
                break;
            }
            _ => notes.push(change[..change.floor_char_boundary(NOTE_BYTES_MAX)].to_owned()),
        }
    }
    notes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_change_is_told_whole_or_counted() {
        let notes = pack(&vec!["x".repeat(400); 2 * NOTES_MAX + 5]);
        assert!(notes[..NOTES_MAX].iter().all(|note| note.len() == 802));
        assert_eq!(notes[NOTES_MAX..], ["and 5 more changes"]);
    }
}
