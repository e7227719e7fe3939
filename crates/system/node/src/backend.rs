//! The node as its admin port sees it.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use qgate_admin::{
    Author, Backend, BackendError, CellSnapshot, Declaration, Disk, FenceMode, LostTime,
    MoveAnswer, Offer, ReleaseOrder, Snapshot, Taken,
};
use qgate_audit::prune::NewStart;
use qgate_audit::{NewRemark, Source};
use qgate_cell::{CellId, Now};
use qgate_chain::{Action, Origin, Topic};
use qgate_config::keys::{MoveOrder, MoveStep, Placement, Roster};
use qgate_config::revision::{Revision, Shelf};
use qgate_config::{Honoured, StationTrust};
use qgate_fence::Mode;
use qgate_priority::Mutex;
use qgate_priority::channel::{Receiver, Sender, channel};
use qgate_store::Network;

use crate::clock;
use crate::command::{Command, LoopSnapshot};
use crate::event_loop::Surroundings;
use crate::fitness;
use crate::loops::Loops;
use crate::order::Order;
use crate::{Engine, revisions, roster, thread_times};

const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);
/// An order to leave a cell waits for its handover, and the end of a release for a commit.
const ORDER_TIME_MAX: Duration = Duration::from_secs(4);
/// A revision may bring hundreds of new cells.
const OFFER_TIME_MAX: Duration = Duration::from_secs(15);
const NO_ROOM_FOR_NOTE: &str = "this node doesn't guard the cell, or has no room for the note";

pub(crate) struct AdminBackend {
    surroundings: Surroundings,
    loops: Loops,
    supervisor: Sender<Order>,
    started_ms: u64,
    started: std::time::Instant,
    cores: usize,
    /// Until the loop has its cells, the node would look as if none of them were recovering.
    is_open: AtomicBool,
    has_heard_other: Arc<AtomicBool>,
    reload_error: Mutex<Option<String>>,
    move_error: Mutex<Option<String>>,
}

impl AdminBackend {
    pub(crate) fn new(surroundings: Surroundings, loops: Loops, supervisor: Sender<Order>) -> Self {
        let started_ms = clock::now().wall.0 as u64 / 1000;
        let (is_open, reload_error, move_error) = Default::default();
        let has_heard_other = surroundings.setup.current().has_heard_other.clone();
        Self {
            surroundings,
            loops,
            supervisor,
            started_ms,
            started: std::time::Instant::now(),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            is_open,
            has_heard_other,
            reload_error,
            move_error,
        }
    }

    pub(crate) fn open(&self) {
        self.is_open.store(true, Ordering::Release);
    }

    pub(crate) fn set_reload_error(&self, error: Option<String>) {
        *self.reload_error.lock() = error;
    }

    pub(crate) fn set_move_error(&self, error: Option<String>) {
        *self.move_error.lock() = error;
    }

    fn snapshot_loops(&self) -> Result<LoopSnapshot, BackendError> {
        let mut all = LoopSnapshot::default();
        let asked = Vec::from_iter(self.loops.ask_all(Command::Snapshot));
        for one in &asked {
            let LoopSnapshot { leaving, flushes, lost_time, loops, peers, cells } = answer(one)?;
            all.leaving |= leaving;
            all.flushes += &flushes;
            for (mean, time) in all.lost_time.iter_mut().zip(lost_time) {
                *mean += time / asked.len() as u32;
            }
            all.loops.extend(loops);
            all.peers.extend(peers);
            all.cells.extend(cells);
        }
        // Of the links to one peer, the worst is shown.
        all.peers
            .sort_by(|one, other| (&one.name, one.connected).cmp(&(&other.name, other.connected)));
        all.peers.dedup_by(|next, worst| worst.absorb(next));
        Ok(all)
    }

    fn unbriefed(&self, cells: &[CellSnapshot]) -> Result<Vec<String>, BackendError> {
        let asked = Vec::from_iter(cells.iter().filter(|it| !it.status.writable).map(|cell| {
            let (id, event_loop) = (CellId::of(&cell.name), self.loops.of(&cell.name));
            (&cell.name, event_loop.with_engine(move |it, _| it.may_have_missed_revision(id)))
        }));
        let mut names = Vec::new();
        for (name, asked) in asked {
            names.extend(answer(&asked)?.then(|| name.clone()));
        }
        Ok(names)
    }

    fn check_archive_is_read(&self, cell: &str) -> Result<(), BackendError> {
        match self.surroundings.store.has_unread_archive(CellId::of(cell)).map_err(refused)? {
            true => Err(refused("it has not read the archive in its folder; restart the node")),
            false => Ok(()),
        }
    }

    /// The order stands even if the supervisor is too busy to answer, and then logs it later.
    fn attribute(&self, about: [&str; 2], action: Action, by: Author) {
        let about = about.map(String::from);
        _ = self.order(ANSWER_TIME_MAX, |done| Order::Attribute(about, action, by, done));
    }

    fn order<T>(
        &self,
        time_max: Duration,
        order: impl FnOnce(Sender<Result<T, BackendError>>) -> Order,
    ) -> Result<T, BackendError> {
        let (answer, answered) = channel();
        self.supervisor.send(order(answer)).or(Err(BackendError::Unavailable))?;
        answered.recv_timeout(time_max).or(Err(BackendError::Unavailable))?
    }
}

impl Backend for AdminBackend {
    fn snapshot(&self) -> Result<Snapshot, BackendError> {
        if !self.is_open.load(Ordering::Acquire) {
            return Err(BackendError::Unavailable);
        }
        let Surroundings { setup, store, fence, .. } = &self.surroundings;
        let LoopSnapshot { leaving, flushes, lost_time, loops, peers, cells } =
            self.snapshot_loops()?;
        let [paused_ms, starved_ms, full_ms] = lost_time.map(|time| time.as_millis() as u64);
        let (setup, stats) = (setup.current(), store.stats());
        let own = setup.served().cells_of(&setup.name).map(|cell| &cell.name);
        let mut snapshot = Snapshot {
            name: setup.name.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            levels: Some(setup.confirmed_level.levels()),
            started_ms: self.started_ms,
            plant_digest: setup.edition.plant.digest.clone(),
            roster_digest: Some(setup.roster.digest()),
            revision: setup.revision_id(),
            awaits_restart: setup.awaits_restart.map(Into::into),
            edition: setup.edition.clone(),
            reload_error: self.reload_error.lock().clone(),
            move_error: self.move_error.lock().clone().or_else(|| {
                let cell = &setup.given_away().next()?.cell;
                Some(format!(
                    "its files plan cell {cell} anew on other nodes, which may have begun a chain; \
                     start one of those, or give the cell its former nodes in the plant file"
                ))
            }),
            fence: match fence.mode() {
                Mode::On => FenceMode::On,
                Mode::Loopback => FenceMode::Loopback,
                Mode::Off | Mode::Broken => FenceMode::Off,
            },
            disk: Disk {
                total_bytes: stats.total_bytes,
                free_bytes: stats.free_bytes,
                days_left: stats.days_left,
            },
            leaving,
            flushes,
            lost_time: LostTime { paused_ms, starved_ms, full_ms },
            loops,
            threads: thread_times::of_all_but_searches(self.started),
            cores: self.cores,
            peers,
            cells,
            removed_cells: Vec::new(),
            unbriefed: Vec::new(),
            has_read_token: setup.has_read_token,
            clock_error_ms: Some(-clock::correction_us())
                .filter(|error_us| error_us.abs() >= qgate_chain::SKEW_US)
                .map(|error_us| error_us / 1000),
            clock_disputes: self
                .surroundings
                .clocks
                .disputes()
                .into_iter()
                .map(|it| it.0)
                .collect(),
            awaiting_consent: own.filter(|cell| setup.awaits_consent(cell)).cloned().collect(),
            blocked: self.surroundings.addresses.blocked().rows(std::time::Instant::now()),
        };
        for cell in &mut snapshot.cells {
            let history = stats.cells.get(&cell.name).cloned().unwrap_or_default();
            (cell.signed, cell.damage) = (history.signed, Vec::from_iter(history.trouble));
            cell.is_past_unknown = setup.past_of(&cell.name) == qgate_cell::Past::Unknown;
            // Only then is it worth waiting for the disk.
            cell.has_unread_archive = !cell.status.incomplete_disks.is_empty()
                && self.check_archive_is_read(&cell.name).is_err();
            cell.awaited = setup.roster.awaited(&cell.name).into_iter().map(Into::into).collect();
        }
        snapshot.cells.sort_by(|one, other| one.name.cmp(&other.name));
        snapshot.removed_cells =
            snapshot.cells.extract_if(.., |cell| setup.is_removed(&cell.name)).collect();
        snapshot.unbriefed = self.unbriefed(&snapshot.cells)?;
        // A node that shares only removed cells with this one may be switched off for good.
        let served = setup.served();
        let needed = HashSet::<_>::from_iter(served.peers_of(&setup.name).map(|it| &it.name));
        snapshot.peers.retain(|peer| peer.connected || needed.contains(&peer.name));
        Ok(snapshot)
    }

    fn declare_lost(&self, declaration: &Declaration, by: Author) -> Result<(), BackendError> {
        let Declaration { cell, node, accept_loss, rehearsal } = declaration.clone();
        if accept_loss {
            self.check_archive_is_read(&cell)?;
        }
        answer(&self.loops.of(&declaration.cell).with_engine(move |engine, now| {
            let id = CellId::of(&cell);
            if engine.members(id).is_none() {
                return Err(refused(format!("this node doesn't guard a cell {cell}")));
            } else if rehearsal {
                return engine.check_lost(id, &node, accept_loss).map_err(refused);
            }
            engine.declare_lost(now, id, &node, accept_loss).map_err(refused)?;
            tracing::warn!(%cell, %node, accept_loss, "an operator declared a node lost");
            Ok(())
        }))??;
        if !rehearsal {
            self.attribute([&declaration.cell, &declaration.node], Action::DeclareLost, by);
        }
        Ok(())
    }

    fn accept_loss(&self, cell: &str, by: Author) -> Result<(), BackendError> {
        self.check_archive_is_read(cell)?;
        let id = CellId::of(cell);
        answer(&self.loops.of(cell).with_engine(move |engine, now| engine.accept_loss(now, id)))?
            .map_err(refused)?;
        tracing::warn!(%cell, "an operator accepted that committed records may be lost");
        self.attribute([cell, ""], Action::AcceptLoss, by);
        Ok(())
    }

    fn consent(&self, cells: Vec<String>) -> Result<(), BackendError> {
        self.order(ORDER_TIME_MAX, |answer| Order::Consent(cells, answer))
    }

    fn confirm_level(&self, level: u16, by: Author) -> Result<(), BackendError> {
        self.order(ORDER_TIME_MAX, |answer| Order::Confirm(level, by, answer))
    }

    fn move_cell(&self, order: &MoveOrder, by: Author) -> Result<MoveAnswer, BackendError> {
        // This waits for the disk and the network, which the supervisor must not.
        let Surroundings { setup, store, .. } = &self.surroundings;
        match order.step {
            MoveStep::Prove { ref peers } => {
                fitness::prove(&setup.current(), store.dir(), peers).map_err(refused)?;
            }
            MoveStep::Compare { len, tag } => {
                fitness::compare_copy(store, &order.cell, len, tag).map_err(refused)?;
            }
            _ => {}
        }
        let confirmed = roster::confirm(&setup.current(), &order.cell, &order.placement);
        let checked = Box::new((order.clone(), confirmed));
        let answer = self.order(ORDER_TIME_MAX, |answer| Order::Move(checked, by, answer))?;
        let old_copy = match order.step {
            MoveStep::Prepare => fitness::end_of_copy(store, &order.cell).map_err(refused)?,
            _ => None,
        };
        Ok(MoveAnswer { old_copy, ..answer })
    }

    fn logged_members(&self, cell: &str) -> Result<Option<(Placement, u64)>, BackendError> {
        let id = CellId::of(cell);
        let logged = answer(&self.loops.of(cell).with_engine(move |it, _| it.logged_members(id)))?;
        Ok(logged.map(|(it, term)| (Placement::new(it.nodes, it.since), term)))
    }

    fn roster(&self) -> Result<Roster, BackendError> {
        Ok(self.surroundings.setup.current().roster.clone())
    }

    fn honoured(&self) -> Result<Honoured, BackendError> {
        Ok(self.surroundings.setup.current().honoured())
    }

    fn shelf(&self) -> Result<Shelf, BackendError> {
        Ok(Shelf::of(self.surroundings.store.dir()))
    }

    fn time(&self) -> jiff::Timestamp {
        crate::clock::timestamp()
    }

    fn newest_revision(&self) -> Option<Arc<Revision>> {
        let setup = self.surroundings.setup.current();
        setup.heeded.clone().or_else(|| setup.revision.clone())
    }

    fn consider(&self, offer: Offer) -> Result<Taken, BackendError> {
        self.order(OFFER_TIME_MAX, |answer| Order::Consider(offer, answer))
    }

    fn confirm_revision(&self) -> Result<(), BackendError> {
        let setup = self.surroundings.setup.current();
        let cells = setup.plant.cells_of(&setup.name).map(|cell| &cell.name);
        // `apply` doesn't wait for the other nodes of a cell that has yet to run.
        for cell in cells.filter(|cell| setup.roster.has_run(cell)) {
            let id = CellId::of(cell);
            self.loops.of(cell).with_engine(move |engine, now| engine.confirm_revision(now, id));
        }
        Ok(())
    }

    fn consult(&self, revision: Arc<Revision>) -> Result<(), BackendError> {
        let (setup, rules) =
            (self.surroundings.setup.current(), Arc::new(revision.rules().map_err(refused)?));
        let trust = StationTrust::pedigrees_in(&revision, rules.plant()).map_err(refused)?;
        revisions::consult(&self.loops, &setup, &revision, &rules, &trust);
        Ok(())
    }

    fn has_heard_of_other_files(&self) -> bool {
        self.has_heard_other.swap(false, Ordering::Relaxed)
    }

    fn release(&self, order: &ReleaseOrder, by: Author) -> Result<(), BackendError> {
        self.order(ORDER_TIME_MAX, |answer| Order::Release(order.clone(), by, answer))
    }

    fn remark(&self, remark: NewRemark, person: String) -> Result<Origin, BackendError> {
        let (id, event_loop) = (CellId::of(&remark.cell), self.loops.of(&remark.cell));
        let offer = move |it: &mut Engine, now| {
            it.handle_record(now, id, |origin| remark.record(origin, now.wall, &person))
        };
        answer(&event_loop.with_engine(offer))?.ok_or_else(|| refused(NO_ROOM_FOR_NOTE))
    }

    fn note_pruning(&self, start: NewStart, person: String) -> Result<Origin, BackendError> {
        let (id, event_loop) = (CellId::of(&start.cell), self.loops.of(&start.cell));
        let (node, text) = (self.surroundings.setup.current().name.clone(), start.text(&person));
        let offer = move |it: &mut Engine, now: Now| {
            start.check(clock::raw_time())?;
            let offered = it
                .handle_record(now, id, |origin| NewStart::record(origin, now.wall, &node, &text));
            offered.ok_or_else(|| refused(NO_ROOM_FOR_NOTE))
        };
        answer(&event_loop.with_engine(offer))?
    }

    fn has_committed(&self, cell: &str, record: Origin) -> Result<bool, BackendError> {
        let id = CellId::of(cell);
        let look =
            move |it: &mut Engine, _| it.applied(id).is_some_and(|it| it.has_reached(record));
        answer(&self.loops.of(cell).with_engine(look))
    }

    fn note_refused_sign_ins(&self, text: String) -> Result<(), BackendError> {
        // One chain is enough to bring it to the feed.
        let setup = self.surroundings.setup.current();
        let cell = &setup.plant.cells_of(&setup.name).next().ok_or(BackendError::Unavailable)?.name;
        let id = CellId::of(cell);
        let note = move |it: &mut Engine, now| it.handle_note(now, id, Topic::SignInRefused, &text);
        answer(&self.loops.of(cell).with_engine(note))
    }

    fn audit(&self, route: &str, query: &str, out: &mut dyn io::Write) -> Result<(), BackendError> {
        use qgate_audit::Error::{Refused, UnknownCell};

        let setup = self.surroundings.setup.current();
        let sign = |subject: &str, len, hash| self.surroundings.setup.sign(subject, len, hash);
        let serve = |source| match route {
            "proof" => qgate_audit::proof::answer(&source, &setup.plant, query, &sign, out),
            "seal" => qgate_audit::export::answer_seal(&source, query, &sign, out),
            "values" => qgate_audit::prune::answer_values(&source, &setup.plant, query, &sign, out),
            _ => qgate_audit::serve(source, &setup.plant, route, query, out),
        };
        Source::of_store(&self.surroundings.store).and_then(serve).map_err(|error| match error {
            Refused(_) | UnknownCell { .. } => refused(error),
            _ => BackendError::Failed(error.to_string()),
        })
    }
}

fn answer<T>(answered: &Receiver<T>) -> Result<T, BackendError> {
    answered.recv_timeout(ANSWER_TIME_MAX).or(Err(BackendError::Unavailable))
}

fn refused(why: impl ToString) -> BackendError {
    BackendError::Refused(why.to_string())
}
