//! A node's handle on its addresses, and the threads behind it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use mio::{Poll, Token, Waker};
use qgate_config::{Cell, Plant};
use qgate_priority::Mutex;
use qgate_priority::channel::{Sender, channel};
use qgate_types::{CellId, Claim, Readiness};

use crate::knocks::Knocks;
use crate::plan::{addresses_of, listed_addresses};
use crate::responder::{Order, Responder};
use crate::survey::Surveyor;
use crate::{BlockedCounts, State, Trouble, Ways};

/// How often interfaces and routing rules are looked at. The kernel's own reports of a lost carrier can take a second.
const LOOK_GAP: Duration = Duration::from_millis(40);
/// The least time between two surveys for other changes that the kernel reports, such as of routes.
const SURVEY_GAP: Duration = Duration::from_secs(2);

/// How long a stopping node's kernel goes on refusing stations that have yet to hear of its
/// successor. One that met silence instead would try again only after a second.
const LINGER: Duration = Duration::from_millis(250);

/// A node's addresses. Dropping the last handle stops it speaking for them.
#[derive(Clone)]
pub struct Addresses {
    shared: Arc<Shared>,
    claimant: u64,
}

/// One event loop's view of the states.
pub struct Watch {
    board: Arc<Board>,
    seen: u64,
    changed: Changed,
}

/// The addresses whose states have changed since a watcher last asked.
type Changed = Arc<Mutex<BTreeSet<IpAddr>>>;
type Wake = Box<dyn Fn() + Send>;

struct Shared {
    surveyor: Mutex<Surveyor>,
    orders: Sender<Order>,
    waker: Waker,
    board: Arc<Board>,
    claimants: AtomicU64,
    /// These two have locks of their own, since an event loop mustn't wait for a survey.
    sources_in_use: Mutex<BTreeMap<CellId, IpAddr>>,
    listed: Mutex<BTreeSet<IpAddr>>,
}

/// Where the responder posts the states.
#[derive(Default)]
pub(crate) struct Board {
    states: Mutex<BTreeMap<IpAddr, State>>,
    version: AtomicU64,
    pub(crate) ways: Ways,
    pub(crate) blocked: BlockedCounts,
    knocks: Mutex<BTreeMap<IpAddr, Knocks>>,
    watchers: Mutex<Vec<(Changed, Wake)>>,
}

impl Addresses {
    /// Starts with no addresses, which needs no privilege.
    pub fn start() -> io::Result<Self> {
        // The first call may wait for the kernel to load a module, which a takeover must not.
        crate::can_free_ports();
        let (poll, (orders, inbox), board) = (Poll::new()?, channel(), Arc::<Board>::default());
        let waker = Waker::new(poll.registry(), Token(0))?;
        let responder = Responder::new(poll, inbox, board.clone())?;
        let (surveyor, claimants) = (Surveyor::new()?.into(), AtomicU64::new(0));
        let (sources_in_use, listed) = Default::default();
        let shared =
            Arc::new(Shared { surveyor, orders, waker, board, claimants, sources_in_use, listed });
        let weak = Arc::downgrade(&shared);
        thread::Builder::new().name("arp".to_owned()).spawn(|| responder.run())?;
        thread::Builder::new().name("addresses".to_owned()).spawn(move || keep_up(&weak))?;
        Ok(Self { shared, claimant: 0 })
    }

    /// A handle whose claims don't replace those of any other.
    pub fn for_another_claimant(&self) -> Self {
        let claimant = self.shared.claimants.fetch_add(1, Ordering::Relaxed) + 1;
        Self { shared: self.shared.clone(), claimant }
    }

    /// Takes out of the kernel what an earlier process of this node left there and `set_plant` has
    /// not asked for. No such process may still be running.
    pub fn remove_leftovers(&self) {
        let mut surveyor = self.shared.surveyor.lock();
        surveyor.adopt_leftovers();
        self.shared.survey(&mut surveyor);
    }

    /// Blocks forwarding to the controllers from now on. The blocks are saved in the node's `data`
    /// folder, for [`restore_blocks`](crate::restore_blocks) at the next boot.
    pub fn keep_blocks_in(&self, data: &Path) -> io::Result<()> {
        self.shared.surveyor.lock().keep_blocks_in(data)
    }

    /// Prepares the kernel for the addresses that `plant` gives `node`, and gives up all others.
    ///
    /// This waits for the kernel, but for no name server. Once it returns, a plain socket reaches a
    /// controller that shares its address with the gate. What goes wrong with an address is reported in its [`State`].
    pub fn set_plant(&self, plant: &Plant, node: &str) {
        self.shared.set_node(Some((plant.clone(), node.to_owned())));
    }

    /// Notes the source address that a cell's chain has. If the plant file replaces it, and gives it
    /// no other use, it stays among this node's until the next call.
    pub fn set_source_in_use(&self, cell: CellId, address: Option<IpAddr>) {
        let mut sources = self.shared.sources_in_use.lock();
        match address {
            Some(address) => sources.insert(cell, address),
            None => sources.remove(&cell),
        };
    }

    /// That address, if the plant file no longer has it.
    pub fn former_source(&self, cell: CellId) -> Option<IpAddr> {
        let address = self.shared.sources_in_use.lock().get(&cell).copied();
        address.filter(|it| !self.shared.listed.lock().contains(it))
    }

    /// Has these floating addresses answer no ping, as their controllers wouldn't. This blocks.
    pub fn set_silent(&self, addresses: BTreeSet<IpAddr>) {
        let mut surveyor = self.shared.surveyor.lock();
        if surveyor.silent != addresses {
            surveyor.silent = addresses;
            self.shared.survey(&mut surveyor);
        }
    }

    /// Says which floating addresses' controllers have missed their last check of the path.
    pub fn set_missed(&self, addresses: BTreeSet<IpAddr>) {
        self.shared.order(Order::Missed(addresses));
    }

    /// Gives up every address, and takes them out of the kernel. This blocks for a moment.
    pub fn clear(&self) {
        if self.shared.surveyor.lock().has_addresses() {
            thread::sleep(LINGER);
        }
        self.shared.set_node(None);
    }

    /// Says what this node now wants of `address`, without blocking. If it comes to hold it, the
    /// connections of these `stations` to the former holder are reset.
    pub fn claim(&self, address: IpAddr, claim: Claim, stations: Vec<SocketAddr>) {
        self.shared.order(Order::Claim { address, claimant: self.claimant, claim, stations });
    }

    /// Probes a station's `host`, or its router, without blocking. An answer shows in the state of `address`.
    pub fn seek(&self, address: IpAddr, host: IpAddr) {
        self.shared.order(Order::Seek { address, host });
    }

    /// Looks for a retrofitted controller on the isolated side again. An answer shows in its state.
    pub fn confirm_isolation(&self, address: IpAddr) {
        self.shared.order(Order::ConfirmIsolation(address));
    }

    /// Holds no address of these cells, whatever is claimed, and takes up those of all others again.
    /// The kernel's settings stay, so a station that still comes here is refused at once.
    pub fn release<'a>(&self, cells: impl Iterator<Item = &'a Cell>) {
        let addresses = |cell| addresses_of(cell).chain(self.former_source(CellId::of(&cell.name)));
        self.shared.order(Order::Release(cells.flat_map(addresses).collect()));
    }

    /// How this node's own sockets may reach its addresses, now and from now on.
    pub fn ways(&self) -> Ways {
        self.shared.board.ways.clone()
    }

    /// The counts of connections that didn't get through at these addresses.
    pub fn blocked(&self) -> BlockedCounts {
        self.shared.board.blocked.clone()
    }

    /// Has `wake` called, on another thread, whenever a state changes.
    pub fn watch(&self, wake: impl Fn() + Send + 'static) -> Watch {
        let changed = Changed::default();
        self.shared.board.watchers.lock().push((changed.clone(), Box::new(wake)));
        Watch { board: self.shared.board.clone(), seen: u64::MAX, changed }
    }
}

impl Watch {
    /// The addresses whose states have changed since the last call.
    pub fn take_changed(&mut self) -> BTreeSet<IpAddr> {
        let version = self.board.version.load(Ordering::Acquire);
        match std::mem::replace(&mut self.seen, version) == version {
            true => BTreeSet::new(),
            false => std::mem::take(&mut *self.changed.lock()),
        }
    }

    /// How `address` stands.
    pub fn state(&self, address: IpAddr) -> State {
        self.board.states.lock().get(&address).cloned().unwrap_or_default()
    }

    /// What is wrong if this node has listened on `address` without a connection for so long as
    /// `unused_for` says. That is asked only if a station has lately tried twice.
    pub fn blockage(
        &self,
        address: IpAddr,
        unused_for: impl FnOnce() -> Option<Duration>,
    ) -> Option<Trouble> {
        let knocks = self.board.knocks.lock();
        knocks.get(&address)?.turned_away(Instant::now(), unused_for).map(Trouble::Firewalled)
    }
}

/// Sets `node`'s addresses up as a node would, and gives each one's state once it has been probed.
///
/// This claims nothing, so it is safe beside a running node. The settings stay in the kernel, where
/// they do nothing until a node holds an address.
pub fn check(plant: &Plant, node: &str) -> io::Result<Vec<(IpAddr, State)>> {
    let addresses = Addresses::start()?;
    let (wake, woken) = channel();
    let watch = addresses.watch(move || _ = wake.send(()));
    addresses.set_plant(plant, node);
    let plan = addresses.shared.surveyor.lock().plan.clone();
    loop {
        let states = Vec::from_iter(plan.addresses.iter().map(|&(ip, _)| (ip, watch.state(ip))));
        let is_known =
            |it: &State| it.standing.readiness != Readiness::Waiting || it.trouble.is_some();
        if states.iter().all(|(_, state)| is_known(state)) {
            return Ok(states);
        }
        woken.recv().map_err(io::Error::other)?;
    }
}

impl Shared {
    fn set_node(&self, node: Option<(Plant, String)>) {
        let mut surveyor = self.surveyor.lock();
        *self.listed.lock() = node.iter().flat_map(|(plant, _)| listed_addresses(plant)).collect();
        self.pass_on_sources(&mut surveyor);
        surveyor.set_node(node);
        self.board.ways.set_planned(surveyor.plan.addresses.iter().map(|&(address, _)| address));
        self.survey(&mut surveyor);
        if surveyor.has_addresses() {
            crate::transfer::prepare();
        }
    }

    /// Says whether any has changed.
    fn pass_on_sources(&self, surveyor: &mut Surveyor) -> bool {
        let sources = self.sources_in_use.lock();
        let is_news = *sources != surveyor.sources_in_use;
        if is_news {
            surveyor.sources_in_use = sources.clone();
        }
        is_news
    }

    fn survey(&self, surveyor: &mut Surveyor) {
        let sites = surveyor.survey();
        self.order(Order::Survey(surveyor.outlook(&sites), sites));
    }

    fn order(&self, order: Order) {
        self.orders.send(order).expect("the responder runs until the last handle is dropped");
        self.waker.wake().expect("an eventfd takes any write");
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        _ = self.orders.send(Order::Stop);
        _ = self.waker.wake();
    }
}

impl Board {
    fn joined(&self) -> BTreeMap<IpAddr, Trouble> {
        let joined = |(&address, state): (&IpAddr, &State)| {
            Some((address, state.trouble.clone().filter(|it| matches!(it, Trouble::Joined(_)))?))
        };
        self.states.lock().iter().filter_map(joined).collect()
    }

    pub(crate) fn note_knock(&self, now: Instant, station: Ipv4Addr, address: Ipv4Addr) {
        if self.states.lock().contains_key(&address.into()) {
            self.knocks.lock().entry(address.into()).or_default().note(now, station);
        }
    }

    /// Posts these states, and removes each address that has none.
    pub(crate) fn publish(&self, mut news: Vec<(IpAddr, Option<State>)>) {
        let mut states = self.states.lock();
        news.retain(|(address, state)| states.get(address) != state.as_ref());
        if news.is_empty() {
            return;
        }
        let (mut new_troubles, addresses) =
            (Vec::new(), Vec::from_iter(news.iter().map(|it| it.0)));
        for (address, state) in news {
            self.ways.set_isolated(address, state.as_ref().and_then(|it| it.isolated_by));
            let former = states.remove(&address).and_then(|it| it.trouble);
            let Some(state) = state else { continue };
            if state.trouble != former {
                new_troubles.extend(state.trouble.clone().map(|it| (address, it)));
            }
            states.insert(address, state);
        }
        drop(states);
        let watchers = self.watchers.lock();
        watchers.iter().for_each(|(changed, _)| changed.lock().extend(&addresses));
        self.version.fetch_add(1, Ordering::Release);
        watchers.iter().for_each(|(_, wake)| wake());
        drop(watchers);
        // One cause often concerns all of a node's addresses.
        let mut troubles = BTreeMap::<String, Vec<_>>::new();
        for (address, trouble) in new_troubles {
            troubles.entry(trouble.to_string()).or_default().push(address);
        }
        for (trouble, addresses) in troubles {
            let (first, others) = (addresses[0], addresses.len() - 1);
            // That is how a retrofit begins, and how a release should end up.
            if trouble == Trouble::AwaitsCable.to_string() {
                tracing::info!(others, "the address {first} {trouble}");
            } else {
                tracing::error!(others, "the address {first} {trouble}");
            }
        }
    }
}

/// Follows changes to interfaces and routes. Netlink calls can wait for a lock of the kernel's, so
/// they get a thread of their own.
fn keep_up(shared: &Weak<Shared>) {
    let (mut surveyed_at, mut names) = (Instant::now(), qgate_names::changes());
    loop {
        thread::sleep(LOOK_GAP);
        let Some(shared) = shared.upgrade() else { return };
        let mut surveyor = shared.surveyor.lock();
        let is_due = surveyed_at.elapsed() >= SURVEY_GAP;
        let has_new_name = std::mem::replace(&mut names, qgate_names::changes()) != names;
        let has_new_source = shared.pass_on_sources(&mut surveyor);
        let has_new_plan = (is_due || has_new_name || has_new_source) && surveyor.follow_names();
        let is_in_use = surveyor.has_addresses() || surveyor.has_controllers();
        let has_news =
            is_in_use && (surveyor.set_joined(shared.board.joined()) || surveyor.is_outdated());
        if has_new_plan || has_news || is_in_use && is_due && surveyor.is_stale {
            shared.survey(&mut surveyor);
        }
        if has_new_plan || has_news || is_due {
            surveyed_at = Instant::now();
            shared.board.blocked.forget_old(surveyed_at);
        }
    }
}
