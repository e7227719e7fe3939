//! A node's part in `qgate release`, which takes a cell out of its stations' way.
//!
//! That must work without a quorum, so the order lives in a file of each node, and not in the chain.
//! The cell goes on replicating, and the chain is told as soon as it can commit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use qgate_admin::{Author, BackendError, ReleaseOrder};
use qgate_audit::ReleaseFile;
use qgate_audit::log::Utc;
use qgate_cell::{CellId, Now};
use qgate_chain::{
    Action, ENDED_BY_REMOVAL, Origin, RELEASE_REMINDER_SECONDS, Record, Topic, WallTime,
};
use qgate_history::Snapshot;

use super::Supervisor;
use super::bequests::has_left;
use super::drain::drain;
use super::owed_notes::{Note, offer, own_notes};
use crate::loops::Loops;
use crate::{Engine, clock};

const REMINDER_GAP: Duration = Duration::from_secs(RELEASE_REMINDER_SECONDS as u64);
/// How long the note that ends a release may take to commit.
const COMMIT_TIME_MAX: Duration = Duration::from_secs(3);
/// A node that has just taken up a release reaches no leader for one deadline.
const ADOPTION_TIME_MAX: Duration = Duration::from_millis(500);
/// How long a release waits for the answers that the cell owes. The command gives it 4 s in all.
const DRAIN_TIME_MAX: Duration = Duration::from_millis(3500);
/// A smaller step of the wall clock doesn't move a release's start.
const STEP_MIN_US: i64 = 1_000_000;
/// How long `qgate release` may take to reach all of a cell's nodes.
const ORDER_TIME_MAX_US: i64 = 15_000_000;
/// The first record format whose summaries have releases.
const SUMMED_UP_FORMAT: u16 = 4;
const COMMIT_CHECK_GAP: Duration = Duration::from_millis(50);

/// The cells that an operator has released on this node.
pub(crate) struct Releases {
    file: ReleaseFile,
    reminded_at: Option<Instant>,
    /// A moment of this process, by a clock that doesn't step and by the wall clock as it is now.
    anchor: (Instant, WallTime),
    /// The cells whose starts this process has dated. An earlier one may have had another clock.
    dated: BTreeSet<String>,
}

impl Releases {
    pub(crate) fn load(data: &Path) -> io::Result<Self> {
        Ok(Self {
            file: ReleaseFile::load(data)?,
            reminded_at: None,
            dated: BTreeSet::new(),
            anchor: (Instant::now(), clock::now().wall),
        })
    }

    pub(crate) fn contains(&self, cell: &str) -> bool {
        self.file.since.contains_key(cell)
    }

    pub(crate) fn since(&self, cell: &str) -> Option<WallTime> {
        self.file.since.get(cell).copied()
    }

    /// The time by which the nodes know the release of `cell`, and its start.
    pub(super) fn times(&self, cell: &str) -> Option<[WallTime; 2]> {
        self.since(cell).map(|since| [since, self.start(cell, since).0])
    }

    /// Forgets the releases of the cells that have left this node.
    pub(super) fn forget(&mut self, has_left: impl Fn(&str) -> bool) {
        let before = self.file.since.len();
        self.file.since.retain(|cell, _| !has_left(cell));
        if self.file.since.len() < before
            && let Err(error) = self.file.save()
        {
            tracing::warn!("can't forget the release of a cell that has left this node: {error}");
        }
    }

    /// When the release that the nodes know by the time `since` began, by today's clock.
    fn start(&self, cell: &str, since: WallTime) -> Utc {
        Utc(self.file.starts.get(cell).copied().unwrap_or(since))
    }

    /// Dates each release anew after a step of the wall clock. That gets no note of its own, since the
    /// step may be what makes the clock wrong.
    fn follow_clock(&mut self) {
        let (anchor, shown) = self.anchor;
        // A pause between these readings must not pass for a step.
        let (least, now, most) = (anchor.elapsed(), clock::now().wall, anchor.elapsed());
        let [high, low] = [least, most].map(|it| now.0 - shown.0 - it.as_micros() as i64);
        let step_us = 0.clamp(low, high);
        if step_us.abs() < STEP_MIN_US {
            return;
        }
        self.anchor.1.0 += step_us;
        let own = self.file.starts.iter_mut().filter(|it| self.dated.contains(it.0));
        own.for_each(|(_, start)| start.0 += step_us);

        if !self.file.since.is_empty()
            && let Err(error) = self.file.save()
        {
            tracing::warn!("can't store when the releases began by the clock's new time: {error}");
        }
    }
}

/// Carries out an order, or finishes one that failed.
pub(crate) fn obey(
    node: &mut Supervisor,
    order: &ReleaseOrder,
    by: Author,
) -> Result<(), BackendError> {
    let cell = &order.cell;
    if !node.setup().cell_ids().contains(&CellId::of(cell)) {
        return Err(BackendError::Refused(format!("it doesn't guard a cell {cell}")));
    }
    if order.undo {
        return undo(node, cell, by);
    }
    node.attribute([cell, ""], Action::Release, by);
    release(node, cell, None)
}

/// Brings the releases up to date, and tells the chains of them after a start and now and again.
pub(crate) fn remind(node: &mut Supervisor) {
    forget_departed(node);
    node.releases.follow_clock();
    adopt_heard(node);
    follow_removals(node);
    if node.releases.reminded_at.is_none_or(|at| at.elapsed() >= REMINDER_GAP) {
        node.releases.reminded_at = Some(Instant::now());
        node.releases.file.since.iter().for_each(|(cell, &since)| note_release(node, cell, since));
    }
}

/// A node with a new disk has lost its file, and one that was switched off has missed the order.
fn adopt_heard(node: &mut Supervisor) {
    let asked = node.loops().iter().map(|it| it.with_engine(|engine, _| engine.releases_heard()));
    let heard = BTreeMap::from_iter(asked.flat_map(|answer| answer.recv().unwrap_or_default()));
    let setup = node.setup();
    let cells = setup.plant.cells_of(&setup.name).map(|cell| &cell.name);
    for (cell, &since) in cells.filter_map(|cell| Some((cell, heard.get(&CellId::of(cell))?))) {
        let id = CellId::of(cell);
        let dismiss =
            || node.loops().of(cell).with_engine(move |it, now| it.dismiss_release(now, id));
        if has_ended_in_history(node, cell, since) && dismiss().recv() == Ok(true) {
            continue;
        }
        node.releases.file.dormant.extend(setup.is_removed(cell).then(|| cell.clone()));
        if let Err(error) = release(node, cell, Some(since)) {
            tracing::error!(%cell, "can't release the cell, as its peers have: {error}");
        }
    }
}

/// Whether a record ends the release of `since`. A summary shows no end from before format 4.
fn has_ended_in_history(node: &Supervisor, cell: &str, since: WallTime) -> bool {
    let unsealed = node.store().tail(CellId::of(cell));
    let Ok(history) = Snapshot::open(&qgate_store::history_of(node.store().dir(), cell)) else {
        return false;
    };
    let is_before = |&first: &u64| {
        history.blocks(first).flatten().next().is_some_and(|it| it.scope().latest < since)
    };
    let first = history.segments().rfind(is_before).unwrap_or(history.range().start);
    let (mut releases, mut format) = (qgate_chain::Releases::default(), 0);
    let bodies = unsealed.iter().flat_map(|run| run.iter()).map(|(_, body)| body);
    bodies.flat_map(Record::decode).for_each(|record| releases.apply(&record, 0));
    for block in history.blocks(first).flatten() {
        block.skim(|record| {
            releases.apply(record, 0);
            format = format.max(record.version());
        });
        if format >= SUMMED_UP_FORMAT || releases.ended_at() >= Some(since) {
            break;
        }
    }
    releases.ended_at() >= Some(since)
}

/// A removed cell has no gate that a write could pass, so its chain mustn't call it released for ever.
fn follow_removals(node: &mut Supervisor) {
    let (setup, mut dormant) = (node.setup(), BTreeSet::new());
    for (cell, &since) in &node.releases.file.since {
        let was_dormant = node.releases.file.dormant.contains(cell);
        if setup.is_removed(cell) {
            let text = format!(
                "{ENDED_BY_REMOVAL} the release that began at {}",
                node.releases.start(cell, since)
            );
            if was_dormant || commit_resumption(node, cell, text).is_ok() {
                dormant.insert(cell.clone());
            }
        } else if was_dormant {
            note_release(node, cell, since);
        }
    }
    if dormant != node.releases.file.dormant {
        node.releases.file.dormant = dormant;
        if let Err(error) = node.releases.file.save() {
            tracing::warn!("can't store which released cells have been removed: {error}");
        }
    }
}

/// No order to undo reaches a node that the cell has left. After a move, the chain is told first.
fn forget_departed(node: &mut Supervisor) {
    let setup = node.setup();
    let is_member = |cell: &str| setup.roster.placement(cell).is_some_and(|it| it.has(&setup.name));
    node.releases.forget(|cell| !is_member(cell) && !has_left(&setup, cell, &setup.name));
}

/// Has the chain tell of the release of a former member, unless it shows that and its end already.
/// Gives the ids of the records that it takes, or nothing if the engine can't take them.
pub(super) fn take_over(
    engine: &mut Engine,
    now: Now,
    cell: CellId,
    node: &str,
    [since, start]: [WallTime; 2],
) -> Option<Vec<Origin>> {
    // The nodes of one release begin it a moment apart.
    let soon_after = WallTime(since.0.saturating_add(ORDER_TIME_MAX_US));
    let is_over = |it: &qgate_chain::Releases| {
        it.ended_at() >= Some(since) && it.overlap(since, soon_after, 0)
    };
    if engine.applied(cell)?.releases().is_some_and(is_over) {
        return Some(Vec::new());
    }
    let end = format!("the cell's move ended the release that began at {}", Utc(start));
    // This note would end any other release too.
    let end = (!engine.is_released_anywhere(cell)?).then_some(Note::Text(Topic::Resumed, end));
    let notes = [Note::Text(Topic::Released, reminder(Utc(start)))].into_iter().chain(end);
    notes.map(|note| offer(engine, now, cell, node, &note)).collect()
}

/// A release that was `heard` of has its time from another clock, and that node notes its own start.
fn release(node: &mut Supervisor, cell: &str, heard: Option<WallTime>) -> Result<(), BackendError> {
    node.releases.follow_clock();
    let now = clock::now().wall;
    if !node.releases.contains(cell) {
        node.releases.file.starts.insert(cell.to_owned(), now);
        node.releases.dated.insert(cell.to_owned());
    }
    let since = *node.releases.file.since.entry(cell.to_owned()).or_insert(heard.unwrap_or(now));
    // A bad disk may be why the operator wants out, so the cell is given up all the same.
    let saved = node.releases.file.save();
    // A station whose write has run unanswered would send it again, past the gate.
    if !drain(node, cell, Duration::ZERO, DRAIN_TIME_MAX, Engine::close_cell) {
        tracing::warn!(%cell, "releasing the cell with requests still in hand");
    }
    note_release(node, cell, since);
    node.follow_releases().map_err(failed)?;
    tracing::warn!(%cell, "an operator released the cell");
    saved.map_err(|error| failed(format!("a restart would end its release: {error}")))
}

fn undo(node: &mut Supervisor, cell: &str, by: Author) -> Result<(), BackendError> {
    // A release that the node has only just heard of would otherwise begin after its end.
    adopt_heard(node);
    let give_up_at = Instant::now() + ADOPTION_TIME_MAX;
    while node.releases.contains(cell)
        && !is_writable(node.loops(), cell)
        && Instant::now() < give_up_at
    {
        thread::sleep(COMMIT_CHECK_GAP);
    }
    let Some(since) = node.releases.file.since.remove(cell) else { return Ok(()) };
    node.attribute([cell, ""], Action::Resume, by);
    let text =
        format!("an operator ended the release that began at {}", node.releases.start(cell, since));
    let ended = commit_resumption(node, cell, text)
        .and_then(|()| node.releases.file.save().map_err(failed))
        .and_then(|()| node.follow_releases().map_err(failed));
    match ended {
        Ok(()) => tracing::info!(%cell, "an operator ended the cell's release"),
        Err(_) => {
            // The other note may yet commit, and mustn't be the last word.
            node.releases.file.since.insert(cell.to_owned(), since);
            note_release(node, cell, since);
            node.releases.file.save().map_err(failed)?;
        }
    }
    ended
}

pub(super) fn is_writable(loops: &Loops, cell: &str) -> bool {
    let id = CellId::of(cell);
    let status = loops.of(cell).with_engine(move |engine, _| engine.cell_status(id));
    status.recv().ok().flatten().is_some_and(|status| status.writable)
}

fn note_release(node: &Supervisor, cell: &str, since: WallTime) {
    if node.setup().is_removed(cell) {
        return;
    }
    let text = reminder(node.releases.start(cell, since));
    let id = CellId::of(cell);
    node.loops().of(cell).with_engine(move |engine, now| {
        engine.handle_note(now, id, Topic::Released, &text);
    });
}

fn reminder(start: Utc) -> String {
    format!("released since {start}, so writes may pass the gate unlogged")
}

/// Returns once the chain shows the end of the release, so that no restart can lose it.
fn commit_resumption(node: &Supervisor, cell: &str, text: String) -> Result<(), BackendError> {
    let id = CellId::of(cell);
    let asked = node.loops().of(cell).with_engine(move |engine, now| {
        let status = engine.cell_status(id).filter(|status| status.writable)?;
        engine.handle_note(now, id, Topic::Resumed, &text);
        Some(status.committed)
    });
    let no_quorum =
        || BackendError::Refused("it has no quorum to log the end of the release".into());
    let from = asked.recv().or(Err(BackendError::Unavailable))?.ok_or_else(no_quorum)?;
    let started = Instant::now();
    while !has_resumption(node, cell, from).map_err(failed)? {
        if started.elapsed() >= COMMIT_TIME_MAX {
            return Err(no_quorum());
        }
        thread::sleep(COMMIT_CHECK_GAP);
    }
    Ok(())
}

fn has_resumption(node: &Supervisor, cell: &str, from: u64) -> Result<bool, qgate_audit::Error> {
    let (notes, _) = own_notes(node.store(), &node.setup().name, cell, from)?;
    Ok(notes.iter().any(|note| matches!(note, Note::Text(Topic::Resumed, _))))
}

fn failed(error: impl ToString) -> BackendError {
    BackendError::Failed(error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_clock_moves_the_start_of_a_release_for_good() {
        const DAY_US: i64 = 86_400_000_000;
        let (data, since) = (tempfile::tempdir().unwrap(), WallTime(0));
        let mut releases = Releases::load(data.path()).unwrap();
        releases.file.since.insert("paint".into(), since);
        releases.file.starts.insert("paint".into(), since);
        releases.dated.insert("paint".into());
        releases.anchor.1.0 -= 700 * DAY_US + DAY_US / 2;
        releases.follow_clock();
        let restarted = Releases::load(data.path()).unwrap();
        assert_eq!(restarted.start("paint", since).0.0 / DAY_US, 700);
        assert_eq!(restarted.since("paint"), Some(since));
    }
}
