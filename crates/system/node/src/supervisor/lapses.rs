//! Tells each chain when one of its devices was not guarded: it was out of the plant file, or
//! stations reached it past the gate.
//!
//! Neither needs a quorum, and the node may stop before it has one. So its lists, the open lapses
//! and the unlogged notes are kept in the data folder.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::io::{self, Write as _};
use std::path::Path;
use std::sync::{Arc, Weak};

use qgate_address::{State, Watch};
use qgate_audit::{ABSENT, Source};
use qgate_cell::{CellId, DeviceId, Readiness};
use qgate_chain::{Origin, RELEASE_REMINDER_SECONDS, Record, Topic, WallTime};
use qgate_config::{Cell, Plant};
use qgate_durable as durable;
use qgate_history::BLOCK_RECORDS;

use super::Supervisor;
use crate::clock;
use crate::setup::Setup;

const FILE: &str = "guarded";
const BYPASSED: &str = "on the stations' network, past the gate, or another host had its address";
const BACK: &str = "guarded again";
/// So many of the longest names fit in a record.
const NAMES_PER_NOTE: usize = 50;
const SECOND: i64 = 1_000_000;
/// A leader has logged its new list within this, or has lost its quorum.
const LIST_LOGGED_WITHIN: i64 = 2 * SECOND;
/// The end of an absence that only this node's list has ended.
const NOT_YET: WallTime = WallTime(i64::MAX);

#[derive(Default)]
pub(super) struct Lapses {
    cells: BTreeMap<String, Account>,
    /// The one whose lists the accounts have.
    setup: Weak<Setup>,
    addresses: Option<Watch>,
    started_at: WallTime,
    /// A bypass may have begun this many microseconds before the node sees it.
    seen_within: i64,
    is_unsaved: bool,
}

#[derive(Default)]
struct Account {
    /// Each controller's address, by its name.
    listed: BTreeMap<String, String>,
    absences: Vec<Absence>,
    /// Since when each controller is bypassed, and when that was last noted.
    bypasses: BTreeMap<String, (WallTime, WallTime)>,
    /// When this process last ended a lapse.
    ended_at: WallTime,
    owed: Vec<Note>,
    has_changed: bool,
}

struct Absence {
    name: String,
    address: String,
    since: WallTime,
    /// When this node listed it again. That counts once the chain has the same list.
    until: Option<WallTime>,
    stage: Stage,
}

/// Where a controller whose own address the cell serves was last heard.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Stations,
    Isolated,
    Unknown,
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
            let seen_by = WallTime(now.0 - lapses.seen_within);
            let since = || match seen_by < lapses.started_at {
                true => last_time_before(node, name, seen_by).unwrap_or(seen_by),
                false => seen_by,
            };
            account.follow_bypasses(&sides(node, addresses, cell), since, now);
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
            for Absence { name, address, since, until, stage } in absences {
                let until = until.map(|it| format!(" {}", it.0)).unwrap_or_default();
                _ = writeln!(lines, "{cell}\t{name}\t{address}\t{}{until}\t{stage:?}", since.0);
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
        self.seen_within = seen_within(&setup.plant, &setup.name);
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
            [name, address, times, stage] => {
                let stages = [Stage::Unlogged, Stage::Overruled, Stage::Noted];
                let stage = stages.into_iter().find(|it| format!("{it:?}") == stage)?;
                let mut times = times.split(' ').map_while(|it| it.parse().ok()).map(WallTime);
                self.absences.push(Absence {
                    name: name.into(),
                    address: address.into(),
                    since: times.next()?,
                    until: times.next(),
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
        self.absences.retain_mut(|it| {
            let (was_listed, address) = (self.listed.contains_key(&it.name), new.get(&it.name));
            let is_back = addresses.contains(&it.address) || address.is_some() && !was_listed;
            if it.until.is_some() {
                it.until.take_if(|_| !is_back && address.is_none());
                return true;
            }
            it.until = is_back.then_some(now);
            // A device that got a new address was never away if another inherits the old one.
            let has_moved = was_listed && address != Some(&it.address);
            !is_back || it.stage != Stage::Overruled && !has_moved
        });
        // The beginning of one that an outage has kept from the chain must be the first thing that a
        // quorum logs. Only its end can wait for the chain's list.
        let is_due = |it: &&mut Absence| it.until.is_some() && it.stage == Stage::Unlogged;
        let mut due = Vec::from_iter(self.absences.iter_mut().filter(is_due));
        for some in due.chunk_by(|one, other| one.since == other.since) {
            let names = Vec::from_iter(some.iter().map(|it| &*it.name));
            note_lapse(&mut self.owed, &names, ABSENT, some[0].since, None);
        }
        due.iter_mut().for_each(|it| it.stage = Stage::Noted);
        for (name, address) in std::mem::take(&mut self.listed) {
            let is_known = |it: &Absence| it.until.is_none() && it.address == address;
            if !addresses.contains(&address) {
                if !self.absences.iter().any(is_known) {
                    let stage = Stage::Unlogged;
                    self.absences.push(Absence { name, address, since: now, until: None, stage });
                }
            } else if self.bypasses.contains_key(&name) {
                // A bypass goes on under the device's new name, of which a note is due at once.
                for (heir, _) in new.iter().filter(|it| *it.1 == address) {
                    self.bypasses.entry(heir.clone()).or_insert((now, WallTime(0)));
                }
            }
        }
        self.listed = new;
    }

    fn weigh_absences(&mut self, node: &Supervisor, cell: &str, now: WallTime) {
        if self.absences.iter().all(|it| it.stage == Stage::Noted && it.until.is_none()) {
            return;
        }
        let id = CellId::of(cell);
        let logged = node.loops.of(cell).with_engine(move |engine, _| {
            let chain = engine.cell_status(id).filter(|it| it.writable).and(engine.applied(id))?;
            Some(chain.layout_at(chain.len()).map(|it| it.digest >> 32))
        });
        if let Ok(Some(logged)) = logged.recv() {
            self.compare_lists(logged, now);
        }
    }

    /// Notes who has left or returned once the chain has this node's list. Neither counts while the
    /// cell takes writes under another.
    fn compare_lists(&mut self, logged: Option<u64>, now: WallTime) {
        let tags =
            self.listed.iter().map(|(name, address)| DeviceId::new(address, 0).tag_with(name));
        if logged.is_none_or(|it| it == u64::from(tags.fold(0, |all, tag| all ^ tag))) {
            let back = Vec::from_iter(self.absences.extract_if(.., |it| it.until.is_some()));
            for some in back.chunk_by(|a, b| (a.since, a.until) == (b.since, b.until)) {
                let names = Vec::from_iter(some.iter().map(|it| &*it.name));
                let until = some[0].until.map(|it| it.min(now));
                note_lapse(&mut self.owed, &names, ABSENT, some[0].since, until);
                self.ended_at = self.ended_at.max(until.unwrap_or_default());
            }
            let mut open =
                Vec::from_iter(self.absences.iter_mut().filter(|it| it.stage != Stage::Noted));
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
        let is_overdue = |time: WallTime| (now.0 - time.0).abs() > LIST_LOGGED_WITHIN;
        for absence in &mut self.absences {
            match absence.until {
                Some(until) if until != NOT_YET && is_overdue(until) => {
                    (absence.until, self.has_changed) = (Some(NOT_YET), true);
                }
                None if absence.stage != Stage::Noted && is_overdue(absence.since) => {
                    self.has_changed |= absence.stage != Stage::Overruled;
                    (absence.stage, absence.since) = (Stage::Overruled, now);
                }
                _ => {}
            }
        }
    }

    /// Silence ends no bypass, since the controller may be switched off or this node cut off.
    fn follow_bypasses(
        &mut self,
        sides: &BTreeMap<&str, Side>,
        since: impl Fn() -> WallTime,
        now: WallTime,
    ) {
        let before = (self.owed.len(), self.bypasses.len());
        let has_ended = |name: &str| sides.get(name).is_none_or(|&it| it == Side::Isolated);
        for (name, (since, _)) in self.bypasses.extract_if(.., |name, _| has_ended(name)) {
            // An absence takes its place, which an end would end too.
            if sides.contains_key(&*name) || !self.absences.iter().any(|it| it.name == name) {
                note_lapse(&mut self.owed, &[&name], BYPASSED, since, Some(now));
                self.ended_at = now;
            }
        }
        for (&name, _) in sides.iter().filter(|it| *it.1 == Side::Stations) {
            self.bypasses.entry(name.into()).or_insert_with(|| (since(), WallTime(0)));
        }
        for (name, (since, noted_at)) in &mut self.bypasses {
            if (now.0 - noted_at.0).abs() >= i64::from(RELEASE_REMINDER_SECONDS) * SECOND {
                // An earlier lapse may have ended after `since`, and readers would end this one there too.
                let after_end = Some(WallTime(self.ended_at.0 + 1)).filter(|it| it > since);
                for time in [*since].into_iter().chain(after_end).chain([now]) {
                    note_lapse(&mut self.owed, &[name], BYPASSED, time, None);
                }
                *noted_at = now;
            }
        }
        self.has_changed |= (self.owed.len(), self.bypasses.len()) != before;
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

/// A node probes its addresses in turn. Each controller may have one, and each cell two of its own.
fn seen_within(plant: &Plant, node: &str) -> i64 {
    let addresses = plant.cells_of(node).map(|it| it.controllers.len() as u32 + 2);
    State::age_max(addresses.sum()).as_micros() as i64
}

/// The side of each retrofitted controller. One that the cell has never guarded, or has released,
/// belongs on the stations' network.
fn sides<'a>(node: &Supervisor, addresses: &Watch, cell: &'a Cell) -> BTreeMap<&'a str, Side> {
    let id = CellId::of(&cell.name);
    let statuses = LazyCell::new(|| {
        let all = node.loops.of(&cell.name).with_engine(move |engine, _| engine.addresses(id));
        all.recv().unwrap_or_default()
    });
    let side = |address| {
        let state = addresses.state(address);
        let was_held = || statuses.iter().any(|it| it.was_held && it.address == address);
        let is_isolated =
            state.isolated_by.is_some() && state.standing.readiness >= Readiness::Ready;
        match state.has_stranger {
            true if !node.releases.contains(&cell.name) && was_held() => Side::Stations,
            false if is_isolated => Side::Isolated,
            _ => Side::Unknown,
        }
    };
    let retrofitted = cell.controllers.iter().filter(|it| it.is_retrofit());
    retrofitted.filter_map(|it| Some((&*it.name, side(it.floating_address?)))).collect()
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

    const TODAY: i64 = 1_800_000_000 * SECOND;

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
        let mut account = Lapses::load(data.path()).unwrap().cells.remove("paint").unwrap();
        account.compare_lists(None, WallTime(100));
        account.owed.into_iter().map(|it| (it.time.0, it.text)).collect()
    }

    #[test]
    fn a_device_that_returns_was_absent_under_whatever_name_or_address() {
        for (between, last) in
            [("", "oven=x"), ("", "kiln=x"), ("", "oven=y"), ("oven=y", "oven=x")]
        {
            let began = (1, format!("oven: {ABSENT}"));
            let wanted = [began.clone(), began, (2, format!("oven: {BACK}"))];
            assert_eq!(notes_after(&["oven=x", between, last]), wanted, "{between}, {last}");
        }
    }

    #[test]
    fn a_bypass_is_noted_as_it_is_seen_too_and_ends_after_a_restart() {
        let (data, mut lapses) = (tempfile::tempdir().unwrap(), Lapses::default());
        let at = |time| WallTime(TODAY + time);
        for (side, now) in [(Side::Stations, 20), (Side::Unknown, 25), (Side::Isolated, 30)] {
            let account = lapses.cells.entry("paint".into()).or_default();
            account.follow_bypasses(&[("oven", side)].into(), || at(5), at(now));
            lapses.save(data.path()).unwrap();
            lapses = Lapses::load(data.path()).unwrap();
        }
        let notes =
            lapses.cells["paint"].owed.iter().map(|it| (it.topic.name(), it.time.0 - TODAY));
        let wanted = [("unguarded", 5), ("unguarded", 20), ("unguarded", 5), ("guarded", 30)];
        assert_eq!(Vec::from_iter(notes), wanted);
    }

    #[test]
    fn a_second_bypass_counts_from_the_end_of_the_first() {
        let (mut account, at) = (Account::default(), |time| WallTime(TODAY + time));
        for (side, now) in [(Side::Stations, 20), (Side::Isolated, 30), (Side::Stations, 40)] {
            account.follow_bypasses(&[("oven", side)].into(), || at(now - 15), at(now));
        }
        assert!(account.owed.iter().any(|it| (it.topic, it.time) == (Topic::Unguarded, at(31))));
    }

    #[test]
    fn taking_a_bypassed_controller_off_the_list_ends_no_lapse() {
        let (mut account, now) = (Account::default(), WallTime(TODAY));
        account.take_list([("oven".into(), "x".into())].into(), now);
        account.follow_bypasses(&[("oven", Side::Stations)].into(), || now, now);
        account.take_list(BTreeMap::new(), now);
        account.follow_bypasses(&BTreeMap::new(), || now, now);
        assert!(account.owed.iter().all(|it| it.topic == Topic::Unguarded));
    }

    #[test]
    fn a_larger_hall_dates_a_bypass_further_back() {
        let mut plant = Plant::default();
        let (nodes, controllers) = (["a", "b", "c"].map(String::from), vec![Default::default(); 4]);
        plant.cells.push(Cell { nodes, controllers, ..Cell::default() });
        assert_eq!(seen_within(&plant, "a"), 15 * SECOND);
        plant.cells = vec![plant.cells[0].clone(); 40];
        assert!(seen_within(&plant, "a") > 160 * SECOND / 4);
    }

    #[test]
    // Open bug 1361.
    #[should_panic(expected = "a false lapse")]
    fn a_new_controller_at_a_renamed_ones_former_address_is_no_return() {
        let notes = notes_after(&["oven=x", "oven=y", "kiln=y", "kiln=y pump=x"]);
        assert_eq!(notes, [], "a false lapse");
    }

    #[test]
    // Open bug 1361.
    #[should_panic(expected = "a false lapse")]
    fn a_cut_off_node_with_an_old_list_notes_no_absence() {
        // The other two served the oven throughout, and this node had no quorum.
        assert_eq!(notes_after(&["oven=x", "", "oven=x"]), [], "a false lapse");
    }

    #[test]
    fn an_absence_ends_only_when_the_chain_lists_the_device_again() {
        let (mut account, at) = (Account::default(), |second| WallTime(second * SECOND));
        let whole = || BTreeMap::from([("oven".into(), "x".into())]);
        for (list, second) in [(whole(), 0), (BTreeMap::new(), 10), (whole(), 20)] {
            account.take_list(list, at(second));
            account.compare_lists(Some(0), at(second + 5));
        }
        account.compare_lists(Some(DeviceId::new("x", 0).tag_with("oven").into()), at(40));
        let ends = account.owed.iter().filter(|it| it.topic == Topic::Guarded);
        assert_eq!(Vec::from_iter(ends.map(|it| it.time)), [at(40)]);
    }

    #[test]
    fn a_silent_controllers_bypass_goes_on_under_its_new_name() {
        let (mut account, now) = (Account::default(), WallTime(TODAY));
        for (name, side) in [("oven", Side::Stations), ("kiln", Side::Unknown)] {
            account.take_list([(name.into(), "x".into())].into(), now);
            account.follow_bypasses(&[(name, side)].into(), || now, now);
        }
        assert_eq!(account.owed.last().unwrap().text, format!("kiln: {BYPASSED}"));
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
