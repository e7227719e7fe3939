//! The admin port. It runs on threads of its own, at a low priority, and reaches the event loop
//! only through [`Backend`].

mod access;
mod audit;
mod connections;
mod console;
mod counts;
mod currency;
mod earlier_revisions;
mod fetching;
mod identity;
mod listener;
mod monitor;
mod orders;
mod refusal;
mod remarks;
mod revisions;
mod routes;
mod search;
mod shared;
mod sign_ins;
mod stops;
mod survey;
mod unread;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use qgate_config::Plant;
use tokio::sync::{mpsc, watch};

use crate::Backend;
pub use connections::CONNECTIONS_MAX;
use identity::Identity;
pub use identity::{NodeKeys, StartError};
use monitor::Monitor;
use shared::Shared;
pub(crate) use stops::StopRequest;

/// A tenth of the event loop's share of a busy core: enough to answer health checks during a flood.
const NICE_HTTP: i32 = 10;
/// A query can keep a core busy for minutes, so it gets only what nothing else wants.
const NICE_QUERY: i32 = 19;
/// For calls into the backend.
const BLOCKING_THREADS_MAX: usize = 16;

/// A running admin port. Dropping it closes the port.
pub struct Server {
    // Closing this channel stops the thread.
    identity: Option<watch::Sender<Arc<Identity>>>,
    thread: Option<JoinHandle<()>>,
    further_ports: mpsc::UnboundedSender<TcpListener>,
    node: String,
}

/// A plant file and its keys, which a [`Server`] can take up without fail.
pub struct Reload(Identity);

impl Reload {
    /// Fails if no server could run on these.
    pub fn new(plant: Arc<Plant>, node: &str, keys: NodeKeys) -> Result<Self, StartError> {
        Identity::new(plant, node, keys).map(Self)
    }
}

impl Server {
    /// Opens `node`'s admin port.
    pub fn start(
        plant: Arc<Plant>,
        node: &str,
        keys: NodeKeys,
        backend: Arc<dyn Backend>,
    ) -> Result<Self, StartError> {
        let identity = Identity::new(plant, node, keys)?;
        let address = identity.node.listen_address(identity.node.admin_port);
        let (sender, identity) = watch::channel(Arc::new(identity));
        let (further_ports, ports) = mpsc::unbounded_channel();
        let thread = spawn(address, ports, identity, backend)
            .map_err(|cause| StartError::Open(address, cause))?;
        Ok(Self {
            identity: Some(sender),
            thread: Some(thread),
            further_ports,
            node: node.to_owned(),
        })
    }

    /// Makes ready for a changed plant file or changed keys, and changes nothing yet. This doesn't
    /// belong on the event loop.
    pub fn prepare(&self, plant: Arc<Plant>, keys: NodeKeys) -> Result<Reload, StartError> {
        Reload::new(plant, &self.node, keys)
    }

    /// Answers on another port as well.
    pub fn serve_too(&self, socket: TcpListener) -> io::Result<()> {
        socket.set_nonblocking(true)?;
        self.further_ports.send(socket).map_err(io::Error::other)
    }

    /// Takes up a changed plant file or changed keys, except for the port's own address.
    pub fn reload(&self, Reload(identity): Reload) {
        self.identity.as_ref().expect("only dropping takes it").send_replace(Arc::new(identity));
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.identity = None;
        if let Some(thread) = self.thread.take() {
            // A panic there has already been reported.
            let _ = thread.join();
        }
    }
}

fn spawn(
    address: SocketAddr,
    mut further_ports: mpsc::UnboundedReceiver<TcpListener>,
    mut identity: watch::Receiver<Arc<Identity>>,
    backend: Arc<dyn Backend>,
) -> io::Result<JoinHandle<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .thread_name("admin-call")
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .build()?;
    let socket = TcpListener::bind(address)?;
    socket.set_nonblocking(true)?;
    let socket = runtime.block_on(async { tokio::net::TcpListener::from_std(socket) })?;
    let shared = Arc::new(Shared {
        identity: identity.clone(),
        monitor: Monitor::start(&runtime, backend.clone()),
        backend,
        survey: survey::Survey::default(),
        counter: counts::Counter::default(),
        currency: currency::Currency::default(),
        reservations: stops::Reservations::default(),
        rooms: audit::Rooms::new(),
        tags: Arc::default(),
        is_starting: watch::Sender::new(true),
        sign_ins: sign_ins::RefusedSignIns::default(),
    });
    thread::Builder::new().name("admin".into()).spawn(move || {
        qgate_priority::lower(NICE_HTTP);
        let serve_further = async {
            while let Some(socket) = further_ports.recv().await {
                match tokio::net::TcpListener::from_std(socket) {
                    Ok(socket) => drop(tokio::spawn(listener::serve(socket, shared.clone()))),
                    Err(error) => tracing::error!("can't answer on the new admin port: {error}"),
                }
            }
        };
        runtime.block_on(async {
            tokio::select! {
                () = serve_further => {}
                () = listener::serve(socket, shared.clone()) => {}
                () = shared.monitor.keep_trends() => {}
                () = fetching::keep_up(&shared) => {}
                () = sign_ins::keep_telling(&shared) => {}
                () = async { while identity.changed().await.is_ok() {} } => {}
            }
        });
        // A call into a stuck backend must not hold up the node's exit.
        runtime.shutdown_background();
    })
}
