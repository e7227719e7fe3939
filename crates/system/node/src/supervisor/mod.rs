//! Starts a node's parts, carries out reloads, and stops the parts in order.
//!
//! Whatever can fail or wait is done here, before the event loop hears of it, so a reload that is refused
//! changes nothing.

pub(crate) mod bequests;
mod births;
mod changes;
mod checks;
mod clock_notes;
mod drain;
mod editions;
mod lapses;
mod moves;
mod owed_notes;
mod own_ports;
mod releases;
mod upgrades;

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use qgate_address::Addresses;
use qgate_cell::CellId;
use qgate_chain::Topic;
use qgate_config::{Cell, Controller, Edition, Entrance, Plant};
use qgate_priority::channel::{Receiver, RecvTimeoutError, Sender};
use qgate_store::Store;

use self::bequests::Bequests;
use self::clock_notes::ClockNotes;
use self::owed_notes::OwedNotes;
use self::releases::Releases;
use crate::backend::AdminBackend;
use crate::births::BirthWatch;
use crate::clock::peers::PeerClocks;
use crate::command::{CellPlan, Command, LoopPlan};
use crate::cores::CoreWatch;
use crate::event_loop::Surroundings;
use crate::history::HistoryServices;
use crate::loops::Loops;
use crate::order::Order;
use crate::passing::Passing;
use crate::rule_notes::NotedRules;
use crate::setup::{Setup, SharedSetup};
use crate::stations::{Greeter, Listener, Room, StationPort};
use crate::{Error, Options, outlines, path_checks, peer_port, readiness, roster};

/// How often the wall clock is checked for steps, and the cells for moves.
const STEP_CHECK_GAP: Duration = Duration::from_secs(1);
/// How long a start waits for host names, so that it can refuse a fence that can't be raised.
const NAME_TIME_MAX: Duration = Duration::from_millis(500);

pub(crate) struct Supervisor {
    options: Options,
    surroundings: Surroundings,
    loops: Loops,
    threads: Vec<JoinHandle<()>>,
    listeners: Listeners,
    /// Those on which it admits peers.
    peer_ports: Vec<u16>,
    admin_ports: Vec<u16>,
    greeter: Greeter,
    room: Room,
    passing: Passing,
    /// The cells that the loop runs.
    cells: HashSet<CellId>,
    /// Why the node can't yet run all of its present setup, which a move has given it.
    move_error: Option<String>,
    pub(crate) releases: Releases,
    clock_notes: ClockNotes,
    noted_rules: NotedRules,
    owed_notes: OwedNotes,
    lapses: lapses::Lapses,
    bequests: Bequests,
    /// This machine's own files, as of the last start or reload.
    given: Edition,
    rehearsed: Option<changes::Rehearsed>,
    tags_seen: editions::TagsSeen,
    /// Those that an event loop may still have. Freeing them there would stall it.
    former_rules: Vec<Arc<qgate_config::Rules>>,
    births: BirthWatch,
    /// It has been, at some time since the start.
    is_of_new_hall: std::cell::Cell<bool>,
    backend: Arc<AdminBackend>,
    admin: qgate_admin::Server,
    _path_checks: qgate_paths::PathWatch,
    _outlines: Sender<()>,
}

type Listeners = HashMap<SocketAddr, Arc<Listener>>;

impl Supervisor {
    /// Starts a node. An event loop that can't go on calls `fail`.
    pub(crate) fn start(
        options: Options,
        orders: Sender<Order>,
        fail: impl FnOnce(Error) + Clone + Send + 'static,
    ) -> Result<Self, Error> {
        let setup = Arc::new(roster::learn_of_moves(Setup::load(&options)?, &options.data)?);
        // What is in the kernel may belong to a process that has the folder.
        let lock = qgate_store::lock(&options.data)?;
        let connections_max = checks::run(&setup, &options.data, None)?;
        let (addresses, fence) = prepare_network(&setup)?;
        drop(lock);
        let cores = thread::available_parallelism()?.get();
        let count = count_loops(&setup, options.loops, cores);
        let is_restored = roster::is_restored(&options.data)?;
        let shared = SharedSetup::new(setup.clone());
        let folder = qgate_store::Options {
            dir: options.data.clone(),
            plant: setup.keys.plant_id().to_string(),
            node: setup.name.clone(),
            memo_dir: None,
            writers: count.into(),
        };
        let store = Store::open_with_keys(folder, shared.clone())?;
        // What a restored folder shows must outlast a start that fails from here on.
        if is_restored {
            setup.save_in(&options.data)?;
        }
        // Nothing is dated before this.
        let (clocks, clock_notes) = (PeerClocks::start(shared.clone())?, ClockNotes::new());
        let releases = Releases::load(&options.data)?;
        let owed_notes = OwedNotes::load(&options.data)?;
        let lapses = lapses::Lapses::load(&options.data)?;
        addresses.keep_blocks_in(&options.data)?;
        crate::stations::start_filter(&options.data);
        let address = setup.node().listen_address(setup.node().peer_port);
        let peer_port = own_ports::listen(address, "peers")?;
        let history = HistoryServices::start(&store, shared.clone());
        // Such a node has cores for its load, whatever else runs beside it.
        let is_large = count > 1 && cores >= 2 * usize::from(count);
        let cores_used = if is_large { CoreWatch::default() } else { CoreWatch::start()? };
        let surroundings = Surroundings {
            setup: shared,
            store,
            addresses,
            fence,
            history,
            clocks,
            cores: cores_used,
        };

        let room = Room::new(count, connections_max);
        let (loops, threads) = Loops::start(count, &surroundings, &room, fail)?;
        let births = BirthWatch::start(&surroundings.setup, loops.clone(), &orders)?;
        let backend = Arc::new(AdminBackend::new(surroundings.clone(), loops.clone(), orders));
        let admin = qgate_admin::Server::start(
            setup.served().clone(),
            &setup.name,
            setup.node_keys(),
            backend.clone(),
        )?;

        let _path_checks = path_checks::start(
            surroundings.setup.clone(),
            surroundings.addresses.clone(),
            loops.clone(),
            lapses.misses.clone(),
        )?;
        let _outlines = outlines::start(surroundings.store.clone(), surroundings.setup.clone())?;
        let (listeners, cells) = Default::default();
        let mut supervisor = Self {
            passing: Passing::new(&surroundings, &loops),
            given: changes::given_files(&options, &setup),
            noted_rules: NotedRules::load(&options.data),
            lapses,
            options,
            surroundings,
            loops,
            threads,
            listeners,
            peer_ports: vec![address.port()],
            admin_ports: vec![setup.node().admin_port],
            greeter: Greeter::default(),
            room,
            cells,
            move_error: None,
            clock_notes,
            releases,
            owed_notes,
            bequests: Bequests::default(),
            rehearsed: None,
            tags_seen: None,
            former_rules: Vec::new(),
            births,
            backend,
            admin,
            _path_checks,
            is_of_new_hall: false.into(),
            _outlines,
        };
        upgrades::tell_cells(&supervisor);
        supervisor.apply(&setup)?;
        supervisor.backend.open();
        let Surroundings { setup: shared, history, fence, store, .. } =
            supervisor.surroundings.clone();
        peer_port::open(peer_port, shared, supervisor.loops.clone(), history, store)?;

        supervisor.announce_start(&setup, fence.mode());
        readiness::announce_when_caught_up(&setup, supervisor.loops.clone())?;
        Ok(supervisor)
    }

    fn announce_start(&mut self, setup: &Setup, fence: qgate_fence::Mode) {
        let (version, plant) = (env!("CARGO_PKG_VERSION"), &setup.edition.plant.digest);
        let revision = setup.revision_id().map(tracing::field::display);
        self.note_start(&format!("qgate {version}, {}", editions::at_start(setup)));
        let (node, cells, count) = (&setup.name, self.cells.len(), self.loops.count());
        tracing::info!(%node, version, cells, loops = count, %plant, revision, ?fence, "started");
    }

    /// Serves until it's told to stop, and then hands over the cells and closes the data folder.
    pub(crate) fn obey(mut self, orders: &Receiver<Order>) -> Result<(), Error> {
        let mut peers = qgate_fence::Peers::new();
        loop {
            self.births.wake();
            self.passing.watch_leases();
            releases::remind(&mut self);
            owed_notes::settle(&mut self);
            bequests::hand_over(&mut self);
            lapses::follow(&mut self);
            editions::follow_tags(&mut self);
            upgrades::follow_chains(&self);
            let setup = self.setup();
            qgate_device_io::follow_names(&self.surroundings.fence, &setup.plant, &setup.name);
            crate::stations::follow_peers(&setup.plant, &setup.name, &mut peers);
            match orders.recv_timeout(STEP_CHECK_GAP) {
                Ok(Order::Reload) => {
                    let error = changes::reload(&mut self).err().map(|error| error.to_string());
                    if let Some(error) = &error {
                        tracing::error!(
                            "reload refused, so the node carries on as it was: {error}"
                        );
                    }
                    self.backend.set_reload_error(error);
                }
                Ok(Order::Move(order, by, answer)) => {
                    drop(answer.send(moves::obey(&mut self, *order, by)))
                }
                Ok(Order::Release(order, by, answer)) => {
                    drop(answer.send(releases::obey(&mut self, &order, by)))
                }
                Ok(Order::Consider(offer, answer)) => {
                    drop(answer.send(changes::consider(&mut self, offer)))
                }
                Ok(Order::Attribute([cell, subject], action, by, done)) => {
                    self.attribute([&cell, &subject], action, by);
                    _ = done.send(Ok(()));
                }
                Ok(Order::Mark(cells, _done)) => births::mark(&self, &cells),
                Ok(Order::Consent(cells, answer)) => {
                    drop(answer.send(births::consent(&self, cells)))
                }
                Ok(Order::Confirm(level, by, answer)) => {
                    drop(answer.send(upgrades::confirm(&self, level, by)))
                }
                Ok(Order::Hear(peer, roster)) => births::hear(&mut self, &peer, &roster),
                Ok(Order::Stop) | Err(RecvTimeoutError::Disconnected) => return self.stop(),
                Err(RecvTimeoutError::Timeout) => moves::follow_engine(&mut self),
            }
            clock_notes::follow(&mut self);
        }
    }

    pub(crate) fn setup(&self) -> Arc<Setup> {
        self.surroundings.setup.current()
    }

    pub(crate) fn loops(&self) -> &Loops {
        &self.loops
    }

    pub(crate) fn store(&self) -> &Store {
        &self.surroundings.store
    }

    /// Has the loop serve exactly the cells that aren't released.
    pub(crate) fn follow_releases(&mut self) -> Result<(), Error> {
        let (plan, listeners) = self.plan(&self.setup())?;
        self.run_plan(plan, listeners);
        Ok(())
    }

    /// Checks that the node could open the ports of a cell that it doesn't guard yet.
    pub(crate) fn check_ports(&self, setup: &Setup, cell: &str) -> Result<(), Error> {
        let Some(cell) = setup.file.cell(cell) else { return Ok(()) };
        let mut plant = Plant::clone(&setup.plant);
        plant.cells.retain(|other| other.name != cell.name);
        plant.cells.push(cell.clone());
        plant.check_placement(Some(&setup.name))?;
        let open = |it| {
            listen((&self.listeners, &self.greeter), setup, cell, it, &mut Listeners::new())
                .map(drop)
        };
        cell.controllers.iter().try_for_each(open)
    }

    pub(crate) fn move_error(&self) -> Option<&str> {
        self.move_error.as_deref()
    }

    pub(crate) fn set_move_error(&mut self, error: Option<String>) {
        if let Some(error) = error.as_ref().filter(|_| error != self.move_error) {
            tracing::error!("can't finish its part in a move, and keeps trying: {error}");
        }
        self.backend.set_move_error(error.clone());
        self.move_error = error;
    }

    /// Has the running node change over to `new`, which a move has led to.
    ///
    /// Unlike a reload, a move can't be refused: a cell that has left this node would take
    /// requests here and answer none. So if `new` fails, the node still closes the cells that it
    /// has lost, and opens no new one. [`Self::move_error`] then says why.
    pub(crate) fn take_up_move(&mut self, new: Setup) {
        let new = Arc::new(new);
        let Err(error) = self.take_up(&new) else { return };
        self.set_move_error(Some(error.to_string()));
        let reduced = Arc::new(new.with_only(&self.cells));
        let current = self.setup();
        if reduced.roster != current.roster || reduced.left != current.left {
            match self.plan(&reduced) {
                Ok((plan, listeners)) => self.run_plan(plan, listeners),
                Err(error) => self.set_move_error(Some(error.to_string())),
            }
        }
    }

    /// Has the running node change over to `new`, or else leaves it as it is.
    fn take_up(&mut self, new: &Arc<Setup>) -> Result<(), Error> {
        let connections_max = checks::without_ports(new)?;
        // Dropping this fence leaves its filters in place. It shows that each can be raised.
        qgate_device_io::raise_fence(&new.plant, &new.name)?;
        let admin = self.admin.prepare(new.served().clone(), new.node_keys())?;
        own_ports::follow(self, new)?;
        self.close_forgotten_cells(new)?;
        self.apply(new)?;
        self.set_move_error(None);
        self.admin.reload(admin);
        self.room.set_max(connections_max);
        Ok(())
    }

    /// A running cell changes its nodes only by a record, so one that `new` puts on other nodes
    /// without any is closed first.
    fn close_forgotten_cells(&mut self, new: &Setup) -> Result<(), Error> {
        let old = self.setup();
        let is_kept = |cell: &&Cell| {
            let place = new.roster.placement(&cell.name);
            place.is_some_and(|it| it.since > 0 || cell.nodes.iter().all(|node| it.has(node)))
                && old.roster.forgotten_at(&cell.name) == new.roster.forgotten_at(&cell.name)
        };
        let kept = old.plant.cells_of(&old.name).filter(is_kept);
        let kept: HashSet<_> = kept.map(|cell| CellId::of(&cell.name)).collect();
        if !self.cells.is_subset(&kept) {
            let (plan, listeners) = self.plan(&Arc::new(old.with_only(&kept)))?;
            self.run_plan(plan, listeners);
        }
        Ok(())
    }

    /// Has the loop run `setup`, or else leaves it as it is.
    fn apply(&mut self, setup: &Arc<Setup>) -> Result<(), Error> {
        upgrades::confirm_if_new(self, setup);
        let pin = |planned| {
            setup.save_in(&self.options.data)?;
            Ok::<_, Error>(planned)
        };
        let (plan, listeners) = self.plan(setup).and_then(pin).inspect_err(|_| {
            let store = &self.surroundings.store;
            setup.cell_ids().difference(&self.cells).for_each(|&cell| store.release(cell));
        })?;
        self.run_plan(plan, listeners);
        if let Err(error) = self.noted_rules.replace(&self.options.data, setup.served()) {
            tracing::warn!(
                "can't remember the station rules, so they will be noted again: {error}"
            );
        }
        setup.served().warnings().iter().for_each(|warning| tracing::warn!("{warning}"));
        setup.moves.iter().for_each(|pending| tracing::warn!("{pending}"));
        Ok(())
    }

    /// Gives the loop a plan, and closes what the plan leaves out.
    fn run_plan(&mut self, plan: LoopPlan, listeners: Listeners) {
        let Surroundings { setup, addresses, store, .. } = &self.surroundings;
        let (noted, new) = (&self.noted_rules, plan.setup.clone());
        let notes = plan.cells.iter().map(|CellPlan { cell, restored, .. }| {
            let notes = match new.is_removed(&cell.name) {
                true => Vec::new(),
                false => noted.notes(new.served(), &cell.name),
            };
            (&*cell.name, restored.is_some(), notes)
        });
        let due = self.owed_notes.keep(store, &plan.setup.name, notes);
        let wanted = plan.setup.cell_ids();
        self.greeter.trust(plan.setup.station_tls.as_ref());
        setup.replace(plan.setup.clone());
        addresses
            .release(plan.cells.iter().filter(|it| it.released_since.is_some()).map(|it| &it.cell));
        addresses.set_plant(&plan.setup.plant, &plan.setup.name);
        self.passing.run(&plan.setup);
        self.listeners.values().for_each(|it| it.socket.bar_unless_among(&listeners));
        self.loops.apply(plan, || owed_notes::send(&self.loops, &new.name, due));
        self.cells.difference(&wanted).for_each(|&cell| store.release(cell));
        (self.cells, self.listeners) = (wanted, listeners);
    }

    /// Opens the sockets and the cells that are new in `setup`.
    fn plan(&self, setup: &Arc<Setup>) -> Result<(LoopPlan, Listeners), Error> {
        let mut plan = LoopPlan { setup: setup.clone(), cells: Vec::new() };
        let mut open = Listeners::new();
        // Opening a cell makes its folder, so every port must be had before the first cell is.
        self.passing.check(setup)?;
        let mut listening = Vec::new();
        for cell in setup.plant.cells_of(&setup.name) {
            let ports = |controller| {
                listen((&self.listeners, &self.greeter), setup, cell, controller, &mut open)
            };
            listening.push((cell, cell.controllers.iter().map(ports).collect::<Result<_, _>>()?));
        }
        let new = listening.iter().map(|(cell, _)| cell.name.as_str());
        self.surroundings
            .store
            .prepare(new.filter(|name| !self.cells.contains(&CellId::of(name))))?;
        for (cell, listeners) in listening {
            let restore = || self.surroundings.store.restore(&cell.name);
            let is_new = !self.cells.contains(&CellId::of(&cell.name));
            let restored = is_new.then(restore).transpose()?;
            let (cell, released_since) = (cell.clone(), self.releases.since(&cell.name));
            plan.cells.push(CellPlan { cell, restored, listeners, released_since });
        }
        Ok((plan, open))
    }

    fn note(&self, topic: Topic, text: &str) {
        self.loops.send_all(|| Command::Note(topic, text.into()));
    }

    fn stop(self) -> Result<(), Error> {
        tracing::info!("handing over");
        drop(self.listeners);
        self.passing.stop();
        self.loops.send_all(|| Command::Leave);
        self.threads.into_iter().for_each(|it| it.join().expect("a panic stops the process"));
        self.surroundings.addresses.clear();
        self.surroundings.store.close().map_err(Error::DiskFailed)?;
        tracing::info!("stopped");
        Ok(())
    }
}

/// The sockets on which stations reach `controller`, which are added to `open` too.
fn listen(
    (present, greeter): (&Listeners, &Greeter),
    setup: &Setup,
    cell: &Cell,
    controller: &Controller,
    open: &mut Listeners,
) -> Result<Vec<Arc<Listener>>, Error> {
    let mut listeners = Vec::new();
    for entrance @ Entrance { address, .. } in controller.entrances(setup.node()) {
        let listener = StationPort::open(entrance, present, greeter);
        let listener = listener.map_err(|(address, cause)| {
            let what = format!("{} of cell {}", controller.name, cell.name);
            Error::Listen { address, what, cause }
        })?;
        if open.insert(address, listener.clone()).is_some() {
            return Err(Error::SharedPort(address));
        }
        listeners.push(listener);
    }
    Ok(listeners)
}

/// Sets up what the kernel must hold before any request is taken.
fn prepare_network(setup: &Setup) -> Result<(Addresses, qgate_fence::Fence), Error> {
    qgate_names::learn(&setup.plant, &setup.name, NAME_TIME_MAX);
    // This comes first, since it adds the routes to controllers that share a floating address.
    let addresses = Addresses::start()?;
    addresses.set_plant(&setup.plant, &setup.name);
    addresses.remove_leftovers();
    let fence = qgate_device_io::raise_fence(&setup.plant, &setup.name)?;
    Ok((addresses, fence))
}

/// How many event loops to run, if so many were `asked` for.
fn count_loops(setup: &Setup, asked: Option<u8>, cores: usize) -> u8 {
    let cells = setup.plant.cells_of(&setup.name).count();
    let floats = |cell: &&Cell| cell.controllers.iter().any(|it| it.floating_address.is_some());
    let floating = setup.plant.cells_of(&setup.name).filter(floats).count();
    let wanted = asked.unwrap_or(qgate_config::default_loops(cells, floating, cores));
    // Loops that share a core only wait for each other, and send more packets.
    let count = usize::from(wanted).min(cores) as u8;
    if count < wanted {
        tracing::warn!(wanted, cores, "running only one event loop for each core");
    }
    count
}
