//! The work on histories that needs peers: catching up, signing heads and scrubbing.
//!
//! It all runs on threads of its own, behind the event loop, over blocking connections.

mod catch_up;
mod fetcher;
mod heads;
mod scrub;
mod server;
mod staging;
mod wire;

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use qgate_cell::CellId;
use qgate_chain::Hash;
use qgate_history::{Folder, SignedHead, sign_jointly};
use qgate_priority::background::{Condvar, Mutex};
use qgate_priority::channel::{Sender, channel};

use crate::shared::Shared;
use crate::store::Store;
use crate::stored_cell::StoredCell;

/// What the services must know of the plant. Answers may change as its file is reloaded.
pub trait Network: Send + Sync + 'static {
    /// The cell's other nodes.
    fn peers(&self, cell: &str) -> Vec<String>;

    /// The index of the record that replaced `node` in the cell, if the cell has moved away from it.
    fn replaced_at(&self, _cell: &str, _node: &str) -> Option<u64> {
        None
    }

    /// The last run in which the node took part in a cell, by a record outside its data folder.
    fn last_run(&self) -> Option<u64> {
        None
    }

    /// Adds to that record, if it can.
    fn note_run(&self, _run: u64) {}

    /// Opens a connection that ends in `peer`'s [`Services::serve`]. Both ends must be
    /// authenticated, and reads and writes must time out.
    fn connect(&self, peer: &str) -> io::Result<Box<dyn Stream>>;

    /// Signs a head with this node's key.
    fn sign(&self, cell: &str, len: u64, hash: Hash) -> SignedHead;

    /// Whether the node that `head` names did sign it.
    fn is_genuine(&self, cell: &str, head: &SignedHead) -> bool;
}

/// A blocking connection.
pub trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// A node's running services. Dropping it asks them to stop.
pub struct Services {
    context: Arc<ServiceState>,
    orders: Sender<(CellId, Order)>,
}

enum Order {
    FetchFrom(String),
    SetHalted(bool),
}

struct ServiceState {
    shared: Arc<Shared>,
    network: Arc<dyn Network>,
    fetches: Mutex<catch_up::Fetches>,
    stopping: Mutex<bool>,
    stop: Condvar,
}

/// Far behind the event loop, yet not starved: these threads take locks that the sealer needs.
const NICENESS: i32 = 10;

impl Services {
    /// Starts signing and scrubbing the cells that have been restored, and any that follow. The
    /// store must have been [opened with keys](Store::open_with_keys).
    pub fn start(store: &Store, network: impl Network) -> Self {
        let context = Arc::new(ServiceState {
            shared: store.shared(),
            network: Arc::new(network),
            fetches: Default::default(),
            stopping: Mutex::new(false),
            stop: Condvar::new(),
        });
        context.spawn("sign", heads::run);
        context.spawn("scrub", scrub::run);
        // A channel, so that no event loop waits for a lock that one of these threads holds.
        let (orders, requests) = channel();
        context.spawn("orders", move |context| {
            requests.iter().try_for_each(|(cell, order)| context.obey(cell, order))
        });
        Self { context, orders }
    }

    /// Has a cell's history copied from `peer`, ending in a
    /// [`Notice::Installed`](crate::Notice::Installed). This doesn't wait, and may be repeated.
    pub fn fetch(&self, cell: CellId, peer: &str) {
        self.order(cell, Order::FetchFrom(peer.to_owned()));
    }

    /// Has a cell's history say whether the node has halted on it. This doesn't wait.
    pub fn set_halted(&self, cell: CellId, is_halted: bool) {
        self.order(cell, Order::SetHalted(is_halted));
    }

    fn order(&self, cell: CellId, order: Order) {
        // The thread ends early only with the store, whose failure stops the node.
        _ = self.orders.send((cell, order));
    }

    /// Answers `peer` until the connection ends. It lowers the calling thread's priority for good.
    pub fn serve(&self, peer: &str, stream: impl Stream) {
        qgate_priority::lower(NICENESS);
        let Err(error) = server::serve(&self.context, peer, wire::HistoryConnection(stream));
        tracing::debug!(peer, "a history connection ended: {error}");
    }
}

impl Drop for Services {
    fn drop(&mut self) {
        *self.context.stopping.lock() = true;
        self.context.stop.notify_all();
    }
}

impl ServiceState {
    /// Starts a thread whose failure is the store's.
    fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Arc<Self>) -> Result<(), crate::Error> + Send + 'static,
    ) -> JoinHandle<()> {
        let context = Arc::clone(self);
        self.shared.spawn(name, move || {
            qgate_priority::lower(NICENESS);
            work(&context)
        })
    }

    fn obey(self: &Arc<Self>, cell: CellId, order: Order) -> Result<(), crate::Error> {
        match order {
            Order::FetchFrom(peer) => {
                catch_up::request(
                    self,
                    &peer,
                    catch_up::FetchJob { cell, is_second_try: false, is_contradicted: false },
                );
            }
            Order::SetHalted(is_halted) => {
                let path = self.shared.cells.lock().get(&cell).map(|it| it.path.clone());
                path.map_or(Ok(()), |path| Folder(path).set_halted(is_halted))?;
            }
        }
        Ok(())
    }

    /// Waits, and says whether to go on.
    fn rest(&self, span: Duration) -> bool {
        let mut stopping = self.stopping.lock();
        self.stop.wait_while_until(&mut stopping, |stopping| !*stopping, Instant::now() + span);
        !*stopping && self.shared.failure().is_none()
    }

    /// The cells that this node guards.
    fn cells(&self) -> impl Iterator<Item = Arc<StoredCell>> {
        self.shared.cells().into_iter().filter(|stored| stored.is_guarded())
    }

    /// A cell that this node guards together with `peer`.
    fn cell_shared_with(&self, peer: &str, cell: CellId) -> Option<Arc<StoredCell>> {
        let stored = self.shared.cells.lock().get(&cell).cloned()?;
        self.network.peers(&stored.name).iter().any(|other| other == peer).then_some(stored)
    }

    /// Signs each cell's length and hash.
    fn sign(&self, heads: &[(Arc<StoredCell>, u64, Hash)]) -> Vec<SignedHead> {
        let heads = heads.iter().map(|(stored, len, hash)| (&*stored.name, *len, *hash));
        sign_jointly(&Vec::from_iter(heads), |cell, len, hash| self.network.sign(cell, len, hash))
    }

    /// This node's name.
    fn node(&self) -> String {
        self.shared.flushed().state.owner.node.clone()
    }

    fn connect(&self, peer: &str) -> io::Result<wire::HistoryConnection<Box<dyn Stream>>> {
        self.network.connect(peer).map(wire::HistoryConnection)
    }
}
