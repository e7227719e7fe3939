//! Keeps each note about the station rules or an operator's order in the data folder, until the
//! chain has it.
//!
//! Both take effect at once, and their note needs a quorum. The node may stop in between.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::{self, Write as _};
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use qgate_admin::Author;
use qgate_audit::Source;
use qgate_cell::{CellId, Now};
use qgate_chain::{Act, Action, Origin, Record, Topic, WallTime};
use qgate_config::is_name;
use qgate_config::revision::check_reason;
use qgate_durable as durable;
use qgate_store::Store;
use serde::{Deserialize, Serialize};

use super::Supervisor;
use crate::loops::Loops;
use crate::rule_notes::topic_of;
use crate::{Engine, clock};

const FILE: &str = "rules.owed";
/// A node that catches up doesn't read all that it has missed. A note further back is logged again.
const SEARCHED_MAX: u64 = 200_000;

/// By cell.
#[derive(Default)]
pub(super) struct OwedNotes(BTreeMap<String, Owed>);

struct Owed {
    /// None of the notes lies before this index.
    from: u64,
    notes: VecDeque<Note>,
    hold: Hold,
}

/// An earlier run may have had a note committed that its own disk doesn't show as such. So the
/// notes wait until the node has read the chain up to a record of this run.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    Starting,
    /// This record has yet to be committed.
    Until(Origin),
    /// This many records have yet to be searched.
    Reading(u64),
    Over,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Note {
    Text(Topic, String),
    /// With its person, subject and reason, and the time of the order.
    Act(Action, [String; 3], WallTime),
}

/// The operators' orders among one cell's notes, for another node to log.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Orders {
    from: u64,
    lines: Vec<String>,
}

impl Orders {
    /// Those that the chain of `cell` doesn't have from `node`.
    pub(super) fn unlogged(
        &self,
        store: &Store,
        node: &str,
        cell: &str,
    ) -> Result<Vec<Note>, qgate_audit::Error> {
        let (logged, _) = own_notes(store, node, cell, self.from)?;
        let notes = self.lines.iter().filter_map(|line| Note::parse(line));
        Ok(notes.filter(|note| !logged.contains(note)).collect())
    }
}

/// Notes for the engine, by cell.
pub(super) type Due = Vec<(String, Vec<Note>)>;

impl Supervisor {
    /// Has the chain of `cell` say who gave an order, and why.
    pub(super) fn attribute(&mut self, [cell, subject]: [&str; 2], action: Action, by: Author) {
        let note = Note::Act(action, [by.person, subject.to_owned(), by.reason], clock::now().wall);
        let store = &self.surroundings.store;
        // A command repeats its order if it hears no answer.
        let owed = self.owed_notes.of(store, cell);
        if !owed.notes.back().is_some_and(|last| last.says(&note)) {
            owed.notes.push_back(note.clone());
            let due = (owed.hold == Hold::Over).then(|| (cell.to_owned(), vec![note]));
            self.owed_notes.save(store.dir());
            send(&self.loops, &self.setup().name, due.into_iter().collect());
        }
    }

    /// Tells each chain that the node has started.
    pub(super) fn note_start(&mut self, text: &str) {
        let setup = self.setup();
        for cell in setup.plant.cells_of(&setup.name).map(|cell| &cell.name) {
            let (id, node, text) = (CellId::of(cell), setup.name.clone(), text.to_owned());
            let offered = self.loops.of(cell).with_engine(move |engine, now| {
                let (time, topic, node, text) = (now.wall, Topic::Started, &node, &text);
                engine.handle_record(now, id, |origin| Record::Note {
                    origin,
                    time,
                    topic,
                    node,
                    text,
                })
            });
            if let Some(owed) =
                self.owed_notes.0.get_mut(cell).filter(|it| it.hold == Hold::Starting)
                && let Ok(Some(start)) = offered.recv()
            {
                owed.hold = Hold::Until(start);
            }
        }
    }
}

impl Note {
    /// Whether the two differ only in their times.
    fn says(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Act(one, words, _), Self::Act(other, same, _)) => (one, words) == (other, same),
            _ => self == other,
        }
    }

    /// Reads one as it is displayed. No note about the rules has a tab.
    fn parse(text: &str) -> Option<Self> {
        let [action, person, subject, reason] = Vec::from_iter(text.splitn(4, '\t'))[..] else {
            return Some(Self::Text(topic_of(text), text.to_owned()));
        };
        // Format 5's folders have no times.
        let (action, time) = action.split_once(' ').unwrap_or((action, ""));
        let time = time.parse().map_or_else(|_| clock::now().wall, WallTime);
        let action = Action::ALL.into_iter().find(|it| it.name() == action)?;
        let fits =
            is_name(person) && subject.len() <= u8::MAX.into() && check_reason(reason).is_ok();
        fits.then(|| Self::Act(action, [person, subject, reason].map(String::from), time))
    }
}

impl fmt::Display for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(_, text) => f.write_str(text),
            Self::Act(action, words, time) => {
                write!(f, "{} {}\t{}", action.name(), time.0, words.join("\t"))
            }
        }
    }
}

impl OwedNotes {
    /// A line that is damaged is passed over.
    pub(super) fn load(data: &Path) -> io::Result<Self> {
        let file = durable::if_present(durable::salvage(&data.join(FILE)))?.unwrap_or_default();
        let mut notes = Self::default();
        for line in String::from_utf8_lossy(&file.bytes).lines().filter(|it| !it.contains('\0')) {
            if let [cell, from, text] = Vec::from_iter(line.splitn(3, ' '))[..]
                && let (Ok(from), Some(note)) = (from.parse(), Note::parse(text))
            {
                let new = Owed { from, notes: VecDeque::new(), hold: Hold::Starting };
                notes.0.entry(cell.to_owned()).or_insert(new).notes.push_back(note);
            }
        }
        Ok(notes)
    }

    /// Keeps each cell's new notes about the rules. It returns them, and for a cell that is being
    /// opened also those that an earlier run left unlogged.
    pub(super) fn keep<'a>(
        &mut self,
        store: &Store,
        node: &str,
        cells: impl Iterator<Item = (&'a str, bool, Vec<String>)>,
    ) -> Due {
        let (mut has_changed, mut due) = (false, Due::new());
        for (cell, is_opened, texts) in cells {
            has_changed |= is_opened && self.strike_logged(store, node, cell);
            let mut notes =
                Vec::from_iter(texts.into_iter().map(|it| Note::Text(topic_of(&it), it)));
            if !notes.is_empty() {
                self.of(store, cell).notes.extend(notes.clone());
                has_changed = true;
            }
            if let Some(owed) = self.0.get(cell).filter(|_| is_opened) {
                notes = owed.notes.clone().into();
            }
            let is_held = self.0.get(cell).is_some_and(|owed| owed.hold != Hold::Over);
            due.extend((!notes.is_empty() && !is_held).then(|| (cell.to_owned(), notes)));
        }
        if has_changed {
            self.save(store.dir());
        }
        due
    }

    pub(super) fn orders(&self, cell: &str) -> Option<Orders> {
        let Owed { from, notes, .. } = self.0.get(cell)?;
        let acts = notes.iter().filter(|note| matches!(note, Note::Act(..)));
        let lines = Vec::from_iter(acts.map(Note::to_string));
        (!lines.is_empty()).then_some(Orders { from: *from, lines })
    }

    /// Forgets `orders`, which another node has logged.
    pub(super) fn forget(&mut self, data: &Path, cell: &str, orders: &Orders) {
        if let Some(owed) = self.0.get_mut(cell) {
            owed.notes.retain(|note| !orders.lines.contains(&note.to_string()));
        }
        self.0.retain(|_, owed| !owed.notes.is_empty());
        self.save(data);
    }

    fn of(&mut self, store: &Store, cell: &str) -> &mut Owed {
        let new =
            || Owed { from: chain_len(store, cell), notes: VecDeque::new(), hold: Hold::Over };
        self.0.entry(cell.to_owned()).or_insert_with(new)
    }

    /// Forgets the notes that `cell`'s chain now has, and says whether there were any.
    fn strike_logged(&mut self, store: &Store, node: &str, cell: &str) -> bool {
        let Some(owed) = self.0.get_mut(cell) else { return false };
        let Ok((logged, end)) = own_notes(store, node, cell, owed.from) else {
            return false;
        };
        let before = owed.notes.len();
        logged.iter().for_each(|note| drop(owed.notes.pop_front_if(|first| first == note)));
        owed.from = owed.from.max(end);
        let left = owed.notes.len();
        if left == 0 {
            self.0.remove(cell);
        }
        left < before
    }

    fn save(&self, data: &Path) {
        let mut lines = String::new();
        for (cell, Owed { from, notes, .. }) in &self.0 {
            notes.iter().for_each(|note| _ = writeln!(lines, "{cell} {from} {note}"));
        }
        let fill = |file: &mut fs::File| file.write_all(lines.as_bytes());
        if let Err(error) = durable::replace(&data.join(FILE), durable::ORDINARY, fill) {
            tracing::warn!("can't keep the notes that the chains lack: {error}");
        }
    }
}

pub(super) fn send(loops: &Loops, node: &str, due: Due) {
    for (cell, notes) in due {
        let (id, node) = (CellId::of(&cell), node.to_owned());
        loops.of(&cell).with_engine(move |engine, now| {
            notes.iter().for_each(|note| _ = offer(engine, now, id, &node, note));
        });
    }
}

/// Has `note` logged in the name of `node`, and gives its id.
pub(super) fn offer(
    engine: &mut Engine,
    now: Now,
    cell: CellId,
    node: &str,
    note: &Note,
) -> Option<Origin> {
    match *note {
        Note::Text(topic, ref text) => engine.handle_note_of(now, cell, node, topic, text),
        Note::Act(action, [ref person, ref subject, ref reason], time) => {
            engine.handle_record(now, cell, |origin| {
                Record::Act(Act { origin, time, action, node, person, subject, reason })
            })
        }
    }
}

/// Forgets the notes that have been committed since the last call, and sends those whose hold ends.
pub(super) fn settle(node: &mut Supervisor) {
    for (cell, owed) in &mut node.owed_notes.0 {
        let (id, Hold::Until(start)) = (CellId::of(cell), owed.hold) else { continue };
        let len = node.loops.of(cell).with_engine(move |engine, _| {
            let has_start = engine.applied(id).is_none_or(|it| it.has_reached(start));
            has_start.then(|| engine.last_committed(id).map_or(0, |newest| newest.index + 1))
        });
        owed.hold = len.recv().ok().flatten().map_or(owed.hold, Hold::Reading);
    }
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
    for (cell, owed) in &mut node.owed_notes.0 {
        // A cell that the node doesn't run gets no record of its start.
        if owed.hold == Hold::Starting
            || matches!(owed.hold, Hold::Reading(len) if len <= owed.from)
        {
            owed.hold = Hold::Over;
            send(&node.loops, &setup.name, vec![(cell.clone(), owed.notes.clone().into())]);
        }
    }
}

/// `node`'s committed notes from index `from` on, and the chain's length.
pub(super) fn own_notes(
    store: &Store,
    node: &str,
    cell: &str,
    from: u64,
) -> Result<(Vec<Note>, u64), qgate_audit::Error> {
    let chain = Source::of_store(store)?.chain(cell)?;
    let (end, mut notes) = (chain.range().end, Vec::new());
    let from = from.max(end.saturating_sub(SEARCHED_MAX)).max(chain.range().start);
    for run in chain.walk(from..end) {
        for linked in run?.iter().filter(|linked| linked.index >= from) {
            match linked.record() {
                Record::Note { topic, node: by, text, .. } if by == node => {
                    notes.push(Note::Text(topic, text.to_owned()));
                }
                Record::Act(Act { action, node: by, person, subject, reason, time, .. })
                    if by == node =>
                {
                    notes.push(Note::Act(
                        action,
                        [person, subject, reason].map(String::from),
                        time,
                    ));
                }
                _ => {}
            }
        }
    }
    Ok((notes, end))
}

fn chain_len(store: &Store, cell: &str) -> u64 {
    let chain = Source::of_store(store).and_then(|source| source.chain(cell));
    chain.map_or(0, |chain| chain.range().end)
}
