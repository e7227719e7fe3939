//! Keeps a node that was started by mistake from converting its data folder.
//!
//! A folder from before this program's oldest level can't be opened without the loss of the way back,
//! and its peers would refuse the node anyway. So the node only greets them, and writes nothing,
//! until one of them speaks its level. Those two are a majority of a cell.

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use qgate_chain::level::{self, Levels};
use qgate_config::revision::Shelf;
use qgate_config::{Node, Plant, Tls};
use qgate_priority::channel::{Receiver, RecvTimeoutError};

use crate::confirmed_level::ConfirmedLevel;
use crate::order::Order;
use crate::transport::handshake::{OwnEnd, Purpose};
use crate::{Error, Options, readiness, revisions};

const WHY: &str = "waiting, since the data folder is from an earlier version, which could never \
    open it again. Nothing in it changes until another node of its cells runs this version too. \
    Restart those on this version, or put the earlier program back here";
/// It takes one connection in this time, which bounds what a flood can cost.
const ACCEPT_GAP: Duration = Duration::from_millis(5);
const DIAL_GAP: Duration = Duration::from_millis(200);

/// What the node has, without writing to its folder, in order to greet its peers.
struct Waiting {
    plant: Plant,
    node: Node,
    tls: Tls,
    levels: Levels,
    is_over: AtomicBool,
}

/// Waits until this program may open the data folder. Returns false if it's told to stop first.
pub(crate) fn await_peer(options: &Options, orders: &Receiver<Order>) -> Result<bool, Error> {
    let levels = ConfirmedLevel::load(&options.data)?.levels();
    if qgate_store::format_of(&options.data)?.is_none_or(|format| format >= level::OLDEST) {
        return Ok(true);
    }
    let waiting = Arc::new(Waiting::load(options, levels)?);
    let peers = Vec::from_iter(waiting.plant.peers_of(&options.node).map(|it| it.name.clone()));
    if peers.is_empty() {
        return Ok(true);
    }
    let address = waiting.node.listen_address(waiting.node.peer_port);
    let port = TcpListener::bind(address);
    let port = port.map_err(|cause| Error::Listen { address, what: "peers".into(), cause })?;
    port.set_nonblocking(true)?;
    tracing::warn!("{WHY}");
    readiness::explain(WHY);
    for peer in peers {
        waiting.spawn(move |it| it.dial(&peer))?;
    }
    while !waiting.is_over.load(Ordering::Relaxed) {
        if let Ok((socket, _)) = port.accept() {
            waiting.spawn(|it| {
                it.is_over.fetch_or(it.end().answer(socket, None).is_ok(), Ordering::Relaxed);
            })?;
        }
        if let Ok(Order::Stop) | Err(RecvTimeoutError::Disconnected) =
            orders.recv_timeout(ACCEPT_GAP)
        {
            return Ok(false);
        }
    }
    tracing::info!("a peer runs this version, so the data folder is converted");
    Ok(true)
}

impl Waiting {
    fn load(options: &Options, levels: Levels) -> Result<Self, Error> {
        let loaded = Plant::load(&options.plant);
        let given =
            loaded.as_ref().map_or_else(|_| revisions::key_folder_of(&options.plant), Plant::clone);
        let mut plant = Shelf::of(&options.data).plant_in_force(given);
        let Some(node) = plant.node(&options.node).cloned() else {
            loaded?;
            return Err(Error::UnknownNode(options.node.clone()));
        };
        // A cell may be on other nodes than the file names.
        if let Some(roster) = qgate_config::keys::Roster::load(&options.data)? {
            roster.locate(&mut plant);
        }
        let tls = Tls::load(&plant, &options.node)?;
        Ok(Self { plant, node, tls, levels, is_over: false.into() })
    }

    fn spawn(self: &Arc<Self>, work: impl FnOnce(&Self) + Send + 'static) -> io::Result<()> {
        let waiting = self.clone();
        thread::Builder::new().name("qgate-greet".into()).spawn(move || work(&waiting)).map(drop)
    }

    fn dial(&self, peer: &str) {
        let mut reported = String::new();
        while !self.is_over.load(Ordering::Relaxed) {
            match self.end().dial(peer, Purpose::Clock).map_err(|error| error.to_string()) {
                Ok(_) => self.is_over.store(true, Ordering::Relaxed),
                Err(error) if error != reported => {
                    tracing::warn!(%peer, "still waiting: {error}");
                    reported = error;
                }
                Err(_) => {}
            }
            thread::sleep(DIAL_GAP);
        }
    }

    fn end(&self) -> OwnEnd<'_> {
        OwnEnd { plant: &self.plant, bind: self.node.bind, tls: &self.tls, levels: self.levels }
    }
}
