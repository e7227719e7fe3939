//! Tells each chain when stations reached one of its controllers past the gate.
//!
//! One node's sighting begins such a *bypass*, and only two nodes' evidence ends it. A node may stop
//! before it has a quorum, so what it has seen is kept in the data folder until the chain has its end.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::{self, Write as _};
use std::net::IpAddr;
use std::path::Path;
use std::time::Instant;

use qgate_address::{State, Watch};
use qgate_audit::Source;
use qgate_cell::{CellId, Sightings};
use qgate_chain::{
    BYPASSED, OpenBypass, Origin, RELEASE_REMINDER_SECONDS, Record, Topic, WallTime,
};
use qgate_config::{Cell, Plant};
use qgate_durable as durable;
use qgate_history::BLOCK_RECORDS;

use super::{STEP_CHECK_GAP, Supervisor};
use crate::clock;
use crate::path_checks::Misses;

const FILE: &str = "guarded";
const BACK: &str = "guarded again";
const SECOND: i64 = 1_000_000;
/// A node that has missed much reads it in steps, so that it goes on taking orders.
const RECORDS_AT_ONCE: u64 = 64 * BLOCK_RECORDS;

#[derive(Default)]
pub(super) struct Lapses {
    cells: BTreeMap<String, Account>,
    addresses: Option<Watch>,
    pub(super) misses: Misses,
    /// The last sighting at each address that has been taken into account.
    heard: BTreeMap<IpAddr, Instant>,
    started_at: WallTime,
    /// What the file has.
    saved: String,
    /// The last try to change that has failed.
    is_unsaved: bool,
}

#[derive(Default)]
struct Account {
    /// By the controller's name.
    bypasses: BTreeMap<String, Bypass>,
    /// The last beginning that the chain has of each controller's bypass, as far as it has been read.
    begun: BTreeMap<String, WallTime>,
    ended: BTreeMap<String, WallTime>,
    /// The next record to read for other nodes' notes.
    read_to: u64,
    /// When it last looked, and how many records the log had, if the node was in touch.
    looked: Option<(Instant, u64)>,
    owed: Vec<Note>,
    /// Its part of the file. That stays as it was while notes are owed, since only the chain can tell
    /// the next run whether they were logged.
    lines: String,
}

#[derive(Clone, Copy)]
struct Bypass {
    address: Option<IpAddr>,
    /// The earliest that it may have begun.
    since: WallTime,
    first_seen: WallTime,
    last_seen: WallTime,
    noted_at: Option<WallTime>,
    /// No other node's end of it lies before this index.
    from: u64,
    /// Set while only other nodes have seen it. The chain's summary keeps it, so the file needn't.
    adopted_at: Option<Instant>,
}

#[derive(Clone)]
struct Note {
    topic: Topic,
    time: WallTime,
    text: String,
    offered: Option<Origin>,
}

/// Call this about once a second.
pub(super) fn follow(node: &mut Supervisor) {
    let (mut lapses, setup, now) =
        (std::mem::take(&mut node.lapses), node.setup(), clock::now().wall);
    // Its new nodes answer for a cell that has moved.
    lapses.cells.retain(|cell, _| {
        setup.plant.cell(cell).is_some_and(|it| it.has_node(&setup.name))
            || setup.file.cell(cell).is_none()
    });
    let mut open = open_bypasses(node);
    for cell in setup.plant.cells_of(&setup.name) {
        lapses.take_sightings(node, cell, now);
        for bypass in open.remove(&CellId::of(&cell.name)).unwrap_or_default() {
            let listed = retrofitted(cell).find(|it| it.0 == bypass.controller);
            let account = lapses.cells.entry(cell.name.clone()).or_default();
            account.adopt(bypass, listed.map(|it| it.1));
        }
        let Some(account) = lapses.cells.get_mut(&cell.name) else { continue };
        account.update_lines(&cell.name);
        if !account.bypasses.is_empty()
            && let Some((mut sightings, hears_all)) = account.catch_up(node, &cell.name)
        {
            // A node that didn't see a bypass begin still has the controller's answer from before it.
            for bypass in account.bypasses.values() {
                if let (Some(address), Some(watch)) = (bypass.address, &lapses.addresses)
                    && watch.state(address).confirmed_at < bypass.adopted_at
                {
                    node.surroundings.addresses.confirm_isolation(address);
                    sightings.isolated.retain(|&it| it != address);
                }
                // If the controller never left, the witness heard a spare, which two nodes may not hear.
                let has_left = |it| lapses.misses.lock().get(it) >= Some(&bypass.since);
                if bypass.adopted_at.is_some() && !hears_all {
                    let stayed = bypass.address.as_ref().filter(|it| !has_left(*it));
                    sightings.isolated.retain(|it| Some(it) != stayed);
                }
            }
            account.judge(&BTreeMap::from_iter(retrofitted(cell)), &sightings, now);
        }
        account.send(node, &cell.name);
    }
    // A failure is tried again at the next call.
    let saved = lapses.save(node.store().dir());
    if let (false, Err(error)) = (std::mem::replace(&mut lapses.is_unsaved, saved.is_err()), saved)
    {
        tracing::warn!("can't save what it knows of bypasses, which a restart would lose: {error}");
    }
    node.lapses = lapses;
}

/// Those of the cells that have a retrofitted controller.
fn open_bypasses(node: &Supervisor) -> BTreeMap<CellId, Vec<OpenBypass>> {
    let setup = node.setup();
    let cells = setup.plant.cells_of(&setup.name).filter(|it| retrofitted(it).next().is_some());
    let cells = Vec::from_iter(cells.map(|it| CellId::of(&it.name)));
    let asked = node.loops().iter().filter(|_| !cells.is_empty()).map(|it| {
        let cells = cells.clone();
        it.with_engine(move |engine, _| {
            let open = |id| Some((id, engine.applied(id)?.open_bypasses().to_vec()));
            Vec::from_iter(cells.into_iter().filter_map(open))
        })
    });
    asked.flat_map(|answer| answer.recv().unwrap_or_default()).collect()
}

impl Lapses {
    /// A line that is damaged is passed over.
    pub(super) fn load(data: &Path) -> io::Result<Self> {
        let file = durable::if_present(durable::salvage(&data.join(FILE)))?.unwrap_or_default();
        let saved = String::from_utf8_lossy(&file.bytes).into_owned();
        let mut all = Self { started_at: clock::now().wall, ..Self::default() };
        for line in saved.lines().filter(|it| !it.contains('\0')) {
            if let [cell, ref fields @ ..] = Vec::from_iter(line.split('\t'))[..] {
                let account = all.cells.entry(cell.into()).or_default();
                account.read(fields);
                _ = writeln!(account.lines, "{line}");
            }
        }
        Ok(Self { saved, ..all })
    }

    fn save(&mut self, data: &Path) -> io::Result<()> {
        let lines = String::from_iter(self.cells.values().map(|it| &*it.lines));
        if lines != self.saved {
            let fill = |it: &mut std::fs::File| it.write_all(lines.as_bytes());
            durable::replace(&data.join(FILE), durable::ORDINARY, fill)?;
            self.saved = lines;
        }
        Ok(())
    }

    /// A controller that the cell has never guarded, or has released, belongs on the stations' network.
    fn take_sightings(&mut self, node: &Supervisor, cell: &Cell, now: WallTime) {
        let watch = self.addresses.get_or_insert_with(|| node.surroundings.addresses.watch(|| ()));
        let mut news = BTreeMap::from_iter(
            retrofitted(cell).filter_map(|(_, it)| Some((it, watch.state(it).stranger_heard_at?))),
        );
        news.retain(|&address, &mut at| self.heard.insert(address, at) != Some(at));
        if news.is_empty() || node.releases.contains(&cell.name) {
            return;
        }
        let id = CellId::of(&cell.name);
        let known = node.loops.of(&cell.name).with_engine(move |engine, _| {
            (engine.addresses(id), engine.applied(id).map_or(0, |chain| chain.len()))
        });
        let (statuses, len) = known.recv().unwrap_or_default();
        for (name, address) in retrofitted(cell) {
            let was_held = statuses.iter().any(|it| it.was_held && it.address == address);
            let Some(heard_at) = news.get(&address).filter(|_| was_held) else { continue };
            let seen = WallTime(now.0 - heard_at.elapsed().as_micros() as i64);
            let since = || {
                let setup = node.setup();
                let since = WallTime(seen.0 - seen_within(&setup.plant, &setup.name));
                let earlier =
                    (since < self.started_at).then(|| last_time_before(node, &cell.name, since));
                earlier.flatten().unwrap_or(since)
            };
            let account = self.cells.entry(cell.name.clone()).or_default();
            account.handle_sighting(
                (name, address),
                since,
                seen,
                len.saturating_sub(BLOCK_RECORDS),
            );
        }
    }
}

impl Account {
    fn read(&mut self, fields: &[&str]) -> Option<()> {
        match *fields {
            // Format 6's folders have only the name and the beginning, and also keep owed notes.
            [bypass] => {
                let fields = Vec::from_iter(bypass.split(' '));
                let time = |place: usize| Some(WallTime(fields.get(place)?.parse().ok()?));
                let since = time(1)?;
                let bypass = Bypass {
                    since,
                    first_seen: time(2).unwrap_or(since),
                    last_seen: time(3).unwrap_or(since),
                    noted_at: time(4),
                    from: fields.get(5).and_then(|it| it.parse().ok()).unwrap_or(u64::MAX),
                    address: fields.get(6).and_then(|it| it.parse().ok()),
                    adopted_at: None,
                };
                self.bypasses.insert(fields[0].into(), bypass);
            }
            [topic, time, text] => {
                let topic =
                    [Topic::Unguarded, Topic::Guarded].into_iter().find(|it| it.name() == topic)?;
                let time = WallTime(time.parse().ok()?);
                self.owed.push(Note { topic, time, text: text.into(), offered: None });
            }
            _ => {}
        }
        Some(())
    }

    fn update_lines(&mut self, cell: &str) {
        let line = |(name, it): (&String, &Bypass)| {
            let [since, first, last] = [it.since, it.first_seen, it.last_seen].map(|it| it.0);
            let noted = it.noted_at.map_or("-".into(), |it| it.0.to_string());
            let address = it.address.map_or("-".into(), |it| it.to_string());
            format!("{cell}\t{name} {since} {first} {last} {noted} {} {address}\n", it.from)
        };
        if self.owed.is_empty() {
            self.lines =
                self.bypasses.iter().filter(|it| it.1.adopted_at.is_none()).map(line).collect();
        }
    }

    fn handle_sighting(
        &mut self,
        (name, address): (&str, IpAddr),
        since: impl FnOnce() -> WallTime,
        seen: WallTime,
        from: u64,
    ) {
        let ended = self.ended.get(name).copied();
        if ended < Some(seen) {
            // Each node notes its own evidence, which may reach further back.
            self.bypasses.retain(|it, bypass| it != name || bypass.adopted_at.is_none());
            let bypass = self.bypasses.entry(name.into()).or_insert_with(|| Bypass {
                address: None,
                // Readers would end it with the last one, if it began before that end.
                since: since().max(WallTime(ended.map_or(i64::MIN, |it| it.0 + 1))),
                first_seen: seen,
                last_seen: seen,
                noted_at: None,
                from,
                adopted_at: None,
            });
            (bypass.address, bypass.last_seen) = (Some(address), seen);
        }
    }

    /// Takes up a bypass that another node has noted, since that node may not be there to end it.
    fn adopt(&mut self, open: OpenBypass, address: Option<IpAddr>) {
        let OpenBypass { controller, since, noted_at, index } = open;
        // This node's own end of it may still be on its way to the chain.
        if self.owed.is_empty() && self.ended.get(&controller).is_none_or(|&end| end < noted_at) {
            self.bypasses.entry(controller).or_insert(Bypass {
                address,
                since,
                first_seen: since,
                last_seen: since,
                noted_at: Some(noted_at),
                from: index,
                adopted_at: Some(Instant::now()),
            });
        }
    }

    /// Reads the other nodes' notes. A node that may lack some must note nothing, since a late note
    /// puts all earlier values in doubt. It also says whether both peers have had their say.
    fn catch_up(&mut self, node: &Supervisor, cell: &str) -> Option<(Sightings, bool)> {
        let (id, looked) = (CellId::of(cell), self.looked.take());
        let sightings = node.loops.of(cell).with_engine(move |engine, _| {
            Some((engine.sightings(id)?, engine.cell_status(id)?.silent.is_empty()))
        });
        let (sightings, hears_all) = sightings.recv().ok()??;
        self.looked = Some((Instant::now(), sightings.len));
        // A look from before a pause, or from an earlier bypass, is too far behind to go by.
        let earlier = looked.filter(|it| it.0.elapsed() < 2 * STEP_CHECK_GAP).map(|it| it.1);
        // A quiet cell streams nothing that would show the end of a fetch.
        if sightings.may_be_fetching && earlier != Some(sightings.len) {
            return None;
        }
        let chain = Source::of_store(node.store()).and_then(|it| it.chain(cell));
        // Damage hides at most an end, and then this node logs another.
        let Ok(chain) = chain else { return Some((sightings, hears_all)) };
        let (held, from) = (chain.range(), self.bypasses.values().map(|it| it.from).min()?);
        let start = from.max(self.read_to).clamp(held.start, held.end);
        let records = start..held.end.min(start + RECORDS_AT_ONCE);
        for run in chain.walk(records.clone()).flatten() {
            let unread = run.iter().filter(|it| records.contains(&it.index));
            unread.for_each(|it| self.handle_record(&it.record()));
        }
        self.read_to = records.end;
        // The folder is always a little behind a busy cell.
        (self.read_to >= earlier.unwrap_or(sightings.len)).then_some((sightings, hears_all))
    }

    fn handle_record(&mut self, record: &Record<'_>) {
        let &Record::Note { topic, time, text, .. } = record else { return };
        let names = text.split_once(": ").into_iter().flat_map(|it| it.0.split(' '));
        match topic {
            Topic::Unguarded => self.begun.extend(names.map(|name| (name.into(), time))),
            Topic::Guarded => names.for_each(|name| self.handle_end(name, time)),
            _ => {}
        }
    }

    /// Takes an end that the chain has. It holds for this node too, unless that has seen more.
    fn handle_end(&mut self, name: &str, end: WallTime) {
        let ended = self.ended.entry(name.into()).or_insert(end);
        *ended = end.max(*ended);
        let Some(bypass) = self.bypasses.get_mut(name).filter(|it| it.since <= end) else { return };
        let is_covered = self.begun.get(name).is_some_and(|&it| it <= bypass.first_seen);
        if bypass.noted_at.is_none() && !is_covered {
            note_lapse(&mut self.owed, name, bypass.since, Some(end));
        }
        (bypass.since, bypass.noted_at) = (WallTime(end.0 + 1), None);
        if bypass.last_seen <= end {
            self.bypasses.remove(name);
        }
    }

    /// Notes each bypass, or its end. `listed` are the cell's retrofitted controllers. Silence ends
    /// none, since the controller may be switched off.
    fn judge(&mut self, listed: &BTreeMap<&str, IpAddr>, sightings: &Sightings, now: WallTime) {
        let has_ended = |name: &str| match listed.get(name) {
            Some(address) => sightings.isolated.contains(address),
            None => sightings.has_own_list,
        };
        for (name, bypass) in Vec::from_iter(self.bypasses.extract_if(.., |it, _| has_ended(it))) {
            note_lapse(&mut self.owed, &name, bypass.since, Some(now));
            // It goes on under the device's new name.
            let is_heir = |it: &(&&str, &IpAddr)| Some(*it.1) == bypass.address;
            for (&heir, _) in listed.iter().filter(is_heir).filter(|_| !listed.contains_key(&*name))
            {
                let (since, last_seen, noted_at) = (now, now, None);
                self.bypasses.entry(heir.into()).or_insert(Bypass {
                    since,
                    last_seen,
                    noted_at,
                    ..bypass
                });
            }
            self.ended.insert(name, now);
        }
        let reminder_gap = i64::from(RELEASE_REMINDER_SECONDS) * SECOND;
        for (name, bypass) in &mut self.bypasses {
            if bypass.noted_at.is_none_or(|at| (now.0 - at.0).abs() >= reminder_gap) {
                note_lapse(&mut self.owed, name, bypass.since, None);
                note_lapse(&mut self.owed, name, now, None);
                (bypass.noted_at, bypass.from) = (Some(now), self.read_to);
            }
        }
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
            self.owed = left;
        }
    }
}

/// The note of an end comes with that of the beginning again, so that a reader of any time between
/// finds both among the later records.
fn note_lapse(owed: &mut Vec<Note>, name: &str, since: WallTime, until: Option<WallTime>) {
    let note =
        |topic, time, words| Note { topic, time, text: format!("{name}: {words}"), offered: None };
    owed.push(note(Topic::Unguarded, since, BYPASSED));
    owed.extend(until.map(|time| note(Topic::Guarded, time, BACK)));
}

/// How many microseconds before a node sees it a bypass may have begun. The node probes its
/// addresses in turn. Each controller may have one, and each cell two of its own.
fn seen_within(plant: &Plant, node: &str) -> i64 {
    let addresses = plant.cells_of(node).map(|it| it.controllers.len() as u32 + 2);
    State::age_max(addresses.sum()).as_micros() as i64
}

fn retrofitted(cell: &Cell) -> impl Iterator<Item = (&str, IpAddr)> {
    let all = cell.controllers.iter().filter(|it| it.is_retrofit());
    all.filter_map(|it| Some((&*it.name, it.floating_address?.to_canonical())))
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

    const OVEN: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 10));

    impl Account {
        fn see(&mut self, seen: i64) {
            self.handle_sighting(("oven", OVEN), || WallTime(seen - 15), WallTime(seen), 0);
        }

        fn judge_as(&mut self, name: &str, isolated: &[IpAddr], now: i64) {
            let sightings =
                Sightings { has_own_list: true, isolated: isolated.into(), ..Sightings::default() };
            self.judge(&[(name, OVEN)].into(), &sightings, WallTime(now));
        }

        fn hear_of(&mut self, [since, until]: [i64; 2]) {
            let mut notes = Vec::new();
            note_lapse(&mut notes, "oven", WallTime(since), Some(WallTime(until)));
            for &Note { topic, time, ref text, .. } in &notes {
                let origin = Origin { incarnation: 1, sequence: 1 };
                self.handle_record(&Record::Note { origin, time, topic, node: "b", text });
            }
        }

        /// The times of its owed notes, with those of ends negative.
        fn take_times(&mut self) -> Vec<i64> {
            let time = |it: Note| if it.topic == Topic::Guarded { -it.time.0 } else { it.time.0 };
            self.owed.drain(..).map(time).collect()
        }
    }

    #[test]
    fn a_bypass_is_noted_as_it_is_seen_too_and_ends_after_a_restart() {
        let (data, mut lapses) = (tempfile::tempdir().unwrap(), Lapses::default());
        lapses.cells.entry("paint".into()).or_default().see(20);
        let mut times = Vec::new();
        for (isolated, now) in [(&[][..], 20), (&[], 25), (&[OVEN], 30)] {
            let account = lapses.cells.get_mut("paint").unwrap();
            account.judge_as("oven", isolated, now);
            times.extend(account.take_times());
            account.update_lines("paint");
            lapses.save(data.path()).unwrap();
            lapses = Lapses::load(data.path()).unwrap();
        }
        assert_eq!(times, [5, 20, 5, -30]);
    }

    #[test]
    fn a_bypass_that_an_earlier_release_left_open_is_taken_up() {
        let data = tempfile::tempdir().unwrap();
        let lines = "paint\toven 5\npaint\toven\tx\npaint\tfan\ty\t3\tNoted\n";
        let fill = |it: &mut std::fs::File| it.write_all(lines.as_bytes());
        durable::replace(&data.path().join(FILE), durable::ORDINARY, fill).unwrap();
        let mut account = Lapses::load(data.path()).unwrap().cells.remove("paint").unwrap();
        account.judge_as("oven", &[OVEN], 30);
        assert_eq!(account.take_times(), [5, -30]);
    }

    #[test]
    fn a_second_bypass_counts_from_the_end_of_the_first() {
        let mut account = Account::default();
        account.see(20);
        account.judge_as("oven", &[OVEN], 30);
        account.see(40);
        account.judge_as("oven", &[], 40);
        assert_eq!(account.take_times(), [5, -30, 31, 40]);
    }

    #[test]
    fn the_chains_end_holds_for_all_that_a_node_saw_in_its_time() {
        for (seen, lapse, times) in [
            (&[20, 25][..], [6, 30], &[][..]),
            (&[20, 35], [6, 30], &[31, 50]),
            (&[20], [22, 30], &[5, -30]),
            (&[20], [1, 3], &[5, 50]),
        ] {
            let mut account = Account::default();
            seen.iter().for_each(|&it| account.see(it));
            account.hear_of(lapse);
            account.judge_as("oven", &[], 50);
            assert_eq!(account.take_times(), times, "{seen:?}, {lapse:?}");
        }
    }

    #[test]
    fn a_peers_bypass_is_ended_once_and_noted_only_on_this_nodes_own_evidence() {
        let (since, noted_at) = (WallTime(6), WallTime(21));
        let open = || OpenBypass { controller: "oven".into(), since, noted_at, index: 0 };
        for (seen, times) in [(None, &[6, -30][..]), (Some(22), &[7, 25, 7, -30])] {
            let mut account = Account::default();
            account.adopt(open(), Some(OVEN));
            seen.inspect(|&it| account.see(it));
            account.judge_as("oven", &[], 25);
            account.judge_as("oven", &[OVEN], 30);
            assert_eq!(account.take_times(), times);
            account.adopt(open(), Some(OVEN));
            assert!(account.bypasses.is_empty());
        }
    }

    #[test]
    fn one_nodes_list_ends_no_bypass() {
        let mut account = Account::default();
        account.see(20);
        account.judge(&BTreeMap::new(), &Sightings::default(), WallTime(30));
        assert_eq!(account.take_times(), [5, 30]);
    }

    #[test]
    fn a_silent_controllers_bypass_goes_on_under_its_new_name() {
        let mut account = Account::default();
        account.see(20);
        account.judge_as("kiln", &[], 30);
        assert_eq!(account.owed.last().unwrap().text, format!("kiln: {BYPASSED}"));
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
}
