//! Tells each chain when one of its devices was not guarded: it was out of the plant file, or
//! stations reached it past the gate.
//!
//! Neither needs a quorum, and the node may stop before it has one. So its lists, the open lapses
//! and the unlogged notes are kept in the data folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::io::{self, Write as _};
use std::path::Path;
use std::sync::{Arc, Weak};

use qgate_address::{Trouble, Watch};
use qgate_audit::Source;
use qgate_cell::{CellId, DeviceId};
use qgate_chain::{Origin, RELEASE_REMINDER_SECONDS, Record, Topic, WallTime};
use qgate_config::Cell;
use qgate_durable as durable;
use qgate_history::BLOCK_RECORDS;

use super::Supervisor;
use crate::clock;
use crate::setup::Setup;

const FILE: &str = "guarded";
const ABSENT: &str = "not among the cell's controllers";
const BYPASSED: &str = "on the stations' network, past the gate";
const BACK: &str = "guarded again";
/// So many of the longest names fit in a record.
const NAMES_PER_NOTE: usize = 50;
const SECOND: i64 = 1_000_000;
/// A node probes a controller's old place on the network often enough to find it there within this.
const BYPASS_SEEN_WITHIN: i64 = 15 * SECOND;
/// A leader has logged its new list within this, or has lost its quorum.
const LIST_LOGGED_WITHIN: i64 = 2 * SECOND;

#[derive(Default)]
pub(super) struct Lapses {
    cells: BTreeMap<String, Account>,
    /// The one whose lists the accounts have.
    setup: Weak<Setup>,
    addresses: Option<Watch>,
    started_at: WallTime,
    is_unsaved: bool,
}

#[derive(Default)]
struct Account {
    /// Each controller's address, by its name.
    listed: BTreeMap<String, String>,
    absences: Vec<Absence>,
    /// Since when each controller is bypassed, and when that was last noted.
    bypasses: BTreeMap<String, (WallTime, WallTime)>,
    owed: Vec<Note>,
    has_changed: bool,
}

struct Absence {
    name: String,
    address: String,
    since: WallTime,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Unlogged,
    /// The cell went on under another list than this node's.
    Overruled,
    Noted,
}

#[derive(Clone)]
struct Note {
    topic: Topic,
    time: WallTime,
    text: String,
    offered: Option<Origin>,
}

/// Call this about once a second, and after each change of the setup.
pub(super) fn follow(node: &mut Supervisor) {
    let (mut lapses, setup, now) =
        (std::mem::take(&mut node.lapses), node.setup(), clock::now().wall);
    if !lapses.setup.ptr_eq(&Arc::downgrade(&setup)) {
        lapses.take_lists(&setup, now);
    }
    let addresses =
        lapses.addresses.get_or_insert_with(|| node.surroundings.addresses.watch(|| ()));
    for (name, account) in &mut lapses.cells {
        if let Some(cell) = setup.plant.cell(name) {
            let seen_by = WallTime(now.0 - BYPASS_SEEN_WITHIN);
            let since = || match seen_by < lapses.started_at {
                true => last_time_before(node, name, seen_by).unwrap_or(seen_by),
                false => seen_by,
            };
            account.follow_bypasses(&bypassed(node, addresses, cell), since, now);
            account.weigh_absences(node, name, now);
            account.send(node, name);
        }
        lapses.is_unsaved |= std::mem::take(&mut account.has_changed);
    }
    if lapses.is_unsaved {
        lapses.is_unsaved = lapses.save(node.store().dir()).is_err();
    }
    node.lapses = lapses;
}

impl Lapses {
    /// A line that is damaged is passed over.
    pub(super) fn load(data: &Path) -> io::Result<Self> {
        let file = durable::if_present(durable::salvage(&data.join(FILE)))?.unwrap_or_default();
        let mut all = Self { started_at: clock::now().wall, ..Self::default() };
        for line in String::from_utf8_lossy(&file.bytes).lines().filter(|it| !it.contains('\0')) {
            if let [cell, ref fields @ ..] = Vec::from_iter(line.split('\t'))[..] {
                all.cells.entry(cell.into()).or_default().read(fields);
            }
        }
        Ok(all)
    }

    fn save(&self, data: &Path) -> io::Result<()> {
        let mut lines = String::new();
        for (cell, Account { listed, absences, bypasses, owed, .. }) in &self.cells {
            for (name, (since, _)) in bypasses {
                _ = writeln!(lines, "{cell}\t{name} {}", since.0);
            }
            for (name, address) in listed {
                _ = writeln!(lines, "{cell}\t{name}\t{address}");
            }
            for Absence { name, address, since, stage } in absences {
                _ = writeln!(lines, "{cell}\t{name}\t{address}\t{}\t{stage:?}", since.0);
            }
            for Note { topic, time, text, .. } in owed {
                _ = writeln!(lines, "{cell}\t{}\t{}\t{text}", topic.name(), time.0);
            }
        }
        durable::replace(&data.join(FILE), durable::ORDINARY, |it| it.write_all(lines.as_bytes()))
            .map(drop)
    }

    fn take_lists(&mut self, setup: &Arc<Setup>, now: WallTime) {
        // Its new nodes answer for a cell that has moved.
        self.cells.retain(|cell, _| {
            let stays = setup.plant.cell(cell).is_some_and(|it| it.has_node(&setup.name))
                || setup.file.cell(cell).is_none();
            self.is_unsaved |= !stays;
            stays
        });
        for cell in setup.plant.cells_of(&setup.name) {
            self.cells.entry(cell.name.clone()).or_default();
        }
        for (cell, account) in &mut self.cells {
            let all = setup.plant.cell(cell).into_iter().flat_map(|it| &it.controllers);
            let list = all.map(|it| (it.name.clone(), it.address.canonical().to_string()));
            account.take_list(list.collect(), now);
        }
        self.setup = Arc::downgrade(setup);
    }
}

impl Account {
    fn read(&mut self, fields: &[&str]) -> Option<()> {
        match *fields {
            [bypass] => {
                let (name, since) = bypass.split_once(' ')?;
                self.bypasses.insert(name.into(), [WallTime(since.parse().ok()?); 2].into());
            }
            [name, address] => _ = self.listed.insert(name.into(), address.into()),
            [topic, time, text] => {
                let topic =
                    [Topic::Unguarded, Topic::Guarded].into_iter().find(|it| it.name() == topic)?;
                let time = WallTime(time.parse().ok()?);
                self.owed.push(Note { topic, time, text: text.into(), offered: None });
            }
            [name, address, since, stage] => {
                let stages = [Stage::Unlogged, Stage::Overruled, Stage::Noted];
                let stage = stages.into_iter().find(|it| format!("{it:?}") == stage)?;
                let since = WallTime(since.parse().ok()?);
                self.absences.push(Absence {
                    name: name.into(),
                    address: address.into(),
                    since,
                    stage,
                });
            }
            _ => {}
        }
        Some(())
    }

    /// A device is absent from when its address leaves the list, until that or its name returns.
    fn take_list(&mut self, new: BTreeMap<String, String>, now: WallTime) {
        self.has_changed |= new != self.listed;
        let addresses = BTreeSet::from_iter(new.values());
        let is_back = |Absence { name, address, .. }: &mut Absence| {
            addresses.contains(&*address)
                || new.contains_key(name) && !self.listed.contains_key(name)
        };
        let mut back = Vec::from_iter(self.absences.extract_if(.., is_back));
        // A device that got a new address was never away if another inherits the old one.
        let has_moved = |it: &Absence| {
            self.listed.contains_key(&it.name) && new.get(&it.name) != Some(&it.address)
        };
        back.retain(|it| it.stage != Stage::Overruled && !has_moved(it));
        for some in back.chunk_by(|one, other| one.since == other.since) {
            let names = Vec::from_iter(some.iter().map(|it| &*it.name));
            note_lapse(&mut self.owed, &names, ABSENT, some[0].since, Some(now));
        }
        for (name, address) in std::mem::take(&mut self.listed) {
            if !addresses.contains(&address) {
                self.absences.push(Absence { name, address, since: now, stage: Stage::Unlogged });
            }
        }
        self.listed = new;
    }

    /// Notes the absences once the chain has this node's list. They don't count while the cell
    /// takes writes under another.
    fn weigh_absences(&mut self, node: &Supervisor, cell: &str, now: WallTime) {
        let mut open =
            Vec::from_iter(self.absences.iter_mut().filter(|it| it.stage != Stage::Noted));
        if open.is_empty() {
            return;
        }
        let id = CellId::of(cell);
        let logged = node.loops.of(cell).with_engine(move |engine, _| {
            let chain = engine.cell_status(id).filter(|it| it.writable).and(engine.applied(id))?;
            Some(chain.layout_at(chain.len()).map(|it| it.digest >> 32))
        });
        let Ok(Some(logged)) = logged.recv() else { return };
        let tags =
            self.listed.iter().map(|(name, address)| DeviceId::new(address, 0).tag_with(name));
        if logged.is_none_or(|it| it == u64::from(tags.fold(0, |all, tag| all ^ tag))) {
            for some in open.chunk_by(|one, other| one.since == other.since) {
                let mut names = Vec::from_iter(some.iter().map(|it| &*it.name));
                // Such a device has only got a new address, unless the old one comes back.
                names.retain(|&it| !self.listed.contains_key(it));
                note_lapse(&mut self.owed, &names, ABSENT, some[0].since, None);
            }
            open.iter_mut().for_each(|it| it.stage = Stage::Noted);
            self.has_changed = true;
            return;
        }
        for absence in open.into_iter().filter(|it| (now.0 - it.since.0).abs() > LIST_LOGGED_WITHIN)
        {
            self.has_changed |= absence.stage != Stage::Overruled;
            (absence.stage, absence.since) = (Stage::Overruled, now);
        }
    }

    fn follow_bypasses(&mut self, names: &[String], since: impl Fn() -> WallTime, now: WallTime) {
        let owed = self.owed.len();
        for (name, (since, _)) in self.bypasses.extract_if(.., |name, _| !names.contains(name)) {
            note_lapse(&mut self.owed, &[&name], BYPASSED, since, Some(now));
        }
        for name in names {
            let since = match self.bypasses.get(name) {
                None => {
                    let since = since();
                    note_lapse(&mut self.owed, &[name], BYPASSED, since, None);
                    since
                }
                Some(&(since, noted_at))
                    if (now.0 - noted_at.0).abs()
                        >= i64::from(RELEASE_REMINDER_SECONDS) * SECOND =>
                {
                    since
                }
                Some(_) => continue,
            };
            // An earlier lapse may have ended after `since`, and readers would end this one there too.
            note_lapse(&mut self.owed, &[name], BYPASSED, now, None);
            self.bypasses.insert(name.clone(), (since, now));
        }
        self.has_changed |= self.owed.len() > owed;
    }

    /// Offers the new notes, and forgets those that the chain has.
    fn send(&mut self, node: &Supervisor, cell: &str) {
        if self.owed.is_empty() {
            return;
        }
        let (id, name, mut notes) =
            (CellId::of(cell), node.setup().name.clone(), self.owed.clone());
        let left = node.loops.of(cell).with_engine(move |engine, now| {
            notes.retain_mut(|&mut Note { topic, time, ref text, ref mut offered }| {
                let record = |origin| Record::Note { origin, time, topic, node: &name, text };
                *offered = offered.or_else(|| engine.handle_record(now, id, record));
                !offered.zip(engine.applied(id)).is_some_and(|(it, chain)| chain.has_reached(it))
            });
            notes
        });
        if let Ok(left) = left.recv() {
            self.has_changed |= left.len() < self.owed.len();
            self.owed = left;
        }
    }
}

/// The note of an end comes with that of the beginning again, so that a reader of any time between
/// finds both among the later records.
fn note_lapse(
    owed: &mut Vec<Note>,
    names: &[&str],
    cause: &str,
    since: WallTime,
    until: Option<WallTime>,
) {
    for names in names.chunks(NAMES_PER_NOTE).map(|it| it.join(" ")) {
        let note = |topic, time, words| Note {
            topic,
            time,
            text: format!("{names}: {words}"),
            offered: None,
        };
        owed.push(note(Topic::Unguarded, since, cause));
        owed.extend(until.map(|time| note(Topic::Guarded, time, BACK)));
    }
}

/// The controllers that the cell has guarded, and that answer on the stations' network again.
fn bypassed(node: &Supervisor, addresses: &Watch, cell: &Cell) -> Vec<String> {
    let is_outside = |address| addresses.state(address).trouble == Some(Trouble::AwaitsCable);
    let mut floating = cell.controllers.iter().filter_map(|it| it.floating_address);
    if !floating.any(is_outside) || node.releases.contains(&cell.name) {
        return Vec::new();
    }
    let id = CellId::of(&cell.name);
    let all = node.loops.of(&cell.name).with_engine(move |engine, _| engine.addresses(id));
    let all = all.recv().unwrap_or_default().into_iter();
    all.filter(|it| it.was_held && is_outside(it.address)).filter_map(|it| it.controller).collect()
}

/// The latest time before `limit` that the newest records of `cell` show a node to have run.
fn last_time_before(node: &Supervisor, cell: &str, limit: WallTime) -> Option<WallTime> {
    let chain = Source::of_store(node.store()).ok()?.chain(cell).ok()?;
    let end = chain.range().end;
    let runs = chain.walk(end.saturating_sub(BLOCK_RECORDS)..end).flatten();
    runs.filter_map(|run| {
        run.iter().filter_map(|it| it.record().time()).filter(|&it| it < limit).max()
    })
    .max()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The notes that a node owes after these lists, if it restarts between any two.
    fn notes_after(lists: &[&str]) -> Vec<(i64, String)> {
        let data = tempfile::tempdir().unwrap();
        for (list, time) in lists.iter().zip(0..) {
            let list = list.split(' ').filter_map(|it| it.split_once('='));
            let list = list.map(|(name, address)| (name.into(), address.into())).collect();
            let mut lapses = Lapses::load(data.path()).unwrap();
            lapses.cells.entry("paint".into()).or_default().take_list(list, WallTime(time));
            lapses.save(data.path()).unwrap();
        }
        let owed = Lapses::load(data.path()).unwrap().cells.remove("paint").unwrap().owed;
        owed.into_iter().map(|it| (it.time.0, it.text)).collect()
    }

    #[test]
    fn a_device_that_returns_was_absent_under_whatever_name_or_address() {
        for (between, last) in
            [("", "oven=x"), ("", "kiln=x"), ("", "oven=y"), ("oven=y", "oven=x")]
        {
            let wanted = [(1, format!("oven: {ABSENT}")), (2, format!("oven: {BACK}"))];
            assert_eq!(notes_after(&["oven=x", between, last]), wanted, "{between}, {last}");
        }
    }

    #[test]
    fn a_bypass_is_noted_as_it_is_seen_too_and_ends_after_a_restart() {
        let (data, mut lapses) = (tempfile::tempdir().unwrap(), Lapses::default());
        for (names, now) in [(&["oven".into()][..], 20), (&[], 30)] {
            let account = lapses.cells.entry("paint".into()).or_default();
            account.follow_bypasses(names, || WallTime(5), WallTime(now));
            lapses.save(data.path()).unwrap();
            lapses = Lapses::load(data.path()).unwrap();
        }
        let notes = lapses.cells["paint"].owed.iter().map(|it| (it.topic.name(), it.time.0));
        let wanted = [("unguarded", 5), ("unguarded", 20), ("unguarded", 5), ("guarded", 30)];
        assert_eq!(Vec::from_iter(notes), wanted);
    }

    #[test]
    fn a_rename_or_a_new_address_is_no_absence() {
        for lists in [
            ["oven=x", "kiln=x", "oven=x"],
            ["oven=x belt=y", "oven=y belt=x", "oven=x belt=y"],
            ["oven=x", "oven=y", "oven=y pump=x"],
        ] {
            assert_eq!(notes_after(&lists), [], "{lists:?}");
        }
    }
}
