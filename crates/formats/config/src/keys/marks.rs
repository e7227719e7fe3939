//! A node's *marks*: which of its cells have run, and where to they have moved.
//!
//! They lie in the key folder, beside the roster that let the cells begin, so they outlast the data
//! folder. No bundle has the file, so none replaces it. A service may not create files there, so
//! lines are only ever added, and one that is damaged is added again.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;

use qgate_durable::{self as durable, if_present};

use super::{Placement, PlantId, Roster};
use crate::Plant;

/// Ends a line, so that one which was cut short names no other node.
const END: &str = ";";

/// One node's file of marks.
#[derive(Clone, Debug)]
pub struct Marks {
    /// Where it is.
    pub path: PathBuf,
    plant: String,
    node: String,
}

impl Marks {
    /// Those of `node`, in the plant with this `id`.
    pub fn of(plant: &Plant, id: PlantId, node: &str) -> Self {
        let path = super::own_folder(plant).join(format!("{node}.ran"));
        Self { path, plant: id.to_string(), node: node.to_owned() }
    }

    /// Adds what `roster` knows of the node's cells that have run.
    pub fn add(&self, roster: &Roster) -> io::Result<()> {
        let has_part = |it: &Placement| it.has(&self.node) || it.former.contains_key(&self.node);
        let cells = roster.cells().filter(|(cell, it)| roster.has_run(cell) && has_part(it));
        let line = |(cell, Placement { nodes, since, .. }): (&str, &Placement)| {
            let forgotten = roster.forgotten_at(cell).unwrap_or(0);
            format!("{} {cell} {forgotten} {since} {} {END}\n", self.plant, nodes.join(" "))
        };
        let text = self.read()?;
        let missing: String = cells.map(line).filter(|line| !text.contains(line)).collect();
        if missing.is_empty() {
            return Ok(());
        }
        self.append(&text, &missing)
    }

    /// The number of the last run in which the node took part in a cell.
    pub fn last_run(&self) -> Option<u64> {
        let run = |line: &str| {
            let (_, own) = line.rsplit_once(&self.plant)?;
            let ["run", run, END] = Vec::from_iter(own.split_whitespace())[..] else { return None };
            run.parse().ok()
        };
        self.read().ok()?.lines().rev().find_map(run)
    }

    /// Notes such a run. A data folder that hasn't been through it is an older one.
    pub fn add_run(&self, run: u64) -> io::Result<()> {
        self.append(&self.read()?, &format!("{} run {run} {END}\n", self.plant))
    }

    /// Adds `lines` to the file, which has `text` so far.
    fn append(&self, text: &str, lines: &str) -> io::Result<()> {
        let gap = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        file.write_all(format!("{gap}{lines}").as_bytes())?;
        file.sync_all()?;
        durable::sync(&self.path.with_file_name("."))
    }

    /// What the marks say, as a roster. A file that can't be read says nothing, which
    /// [`add`](Self::add) reports.
    pub(super) fn load(&self) -> Roster {
        let mut all = Roster::default();
        let text = self.read().unwrap_or_default();
        for (cell, mark) in text.lines().filter_map(|line| self.parse(line)) {
            all.merge_cell(&mark, cell);
        }
        all
    }

    fn parse<'a>(&self, line: &'a str) -> Option<(&'a str, Roster)> {
        let (_, own) = line.rsplit_once(&self.plant)?;
        let [cell, forgotten, since, a, b, c, END] = Vec::from_iter(own.split_whitespace())[..]
        else {
            return None;
        };
        let (forgotten, mut mark) = (forgotten.parse().ok()?, Roster::default());
        mark.note_placement(cell, Placement::new([a, b, c].map(String::from), since.parse().ok()?));
        mark.note_run(cell);
        mark.forgotten.extend((forgotten > 0).then(|| (cell.to_owned(), forgotten)));
        Some((cell, mark))
    }

    fn read(&self) -> io::Result<String> {
        let file = if_present(durable::salvage(&self.path))?.unwrap_or_default();
        Ok(String::from_utf8_lossy(&file.bytes).into_owned())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_line_that_was_cut_short_says_nothing_and_is_added_again() {
        let folder = tempfile::tempdir().unwrap();
        let plant = Plant { keys: folder.path().into(), ..Plant::default() };
        let marks = Marks::of(&plant, PlantId([7; 16]), "a");
        let mut roster = Roster::default();
        roster.note_placement("paint", Placement::new(["a", "b", "cc"].map(String::from), 0));
        roster.note_run("paint");
        marks.add(&roster).unwrap();
        let whole = fs::read(&marks.path).unwrap();
        marks.add(&roster).unwrap();
        assert_eq!(fs::read(&marks.path).unwrap(), whole);
        assert_eq!(Marks::of(&plant, PlantId([8; 16]), "a").load(), Roster::default());

        for len in 0..whole.len() - 1 {
            fs::write(&marks.path, &whole[..len]).unwrap();
            assert_eq!(marks.load(), Roster::default());
            marks.add(&roster).unwrap();
            assert_eq!(marks.load(), roster);
        }
    }
}
