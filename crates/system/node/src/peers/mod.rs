//! The peers' side of the event loop, and the threads that make its connections.

mod dialer;
mod peer;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use mio::Registry;
use mio::event::Event;
use qgate_admin::PeerSnapshot;
use qgate_cell::{CellId, Instant, Now, PeerId};

use self::dialer::PeerDialer;
use self::peer::Peer;
use crate::command::LoopHandle;
use crate::pings::Pings;
use crate::placement::Lane;
use crate::setup::{Setup, SharedSetup};
use crate::transport::{PeerChannel, SLOTS_PER_LINK};
use crate::{Engine, clock};

const READ_BYTES_MAX: usize = 64 << 10;

/// One loop's links: one to each loop of another node that runs any of the same cells.
pub(crate) struct Peers {
    lane: Lane,
    registry: Registry,
    handle: LoopHandle,
    /// For the dialers. The loop itself takes no lock, and uses `setup`.
    shared_setup: SharedSetup,
    setup: Arc<Setup>,
    links: BTreeMap<PeerId, Peer>,
    /// The engine's numbers for the lanes after a peer's first, whether or not they are in use.
    further_lanes: BTreeMap<(String, u8), PeerId>,
    /// How many loops each peer runs, once it has said. Until then it's taken to have as many as this node.
    loops: BTreeMap<String, u8>,
    scratch: Vec<u8>,
    outgoing: Vec<u8>,
}

impl Peers {
    pub(crate) fn new(
        lane: Lane,
        registry: Registry,
        handle: LoopHandle,
        shared_setup: SharedSetup,
    ) -> Self {
        Self {
            lane,
            loops: BTreeMap::new(),
            registry,
            handle,
            setup: shared_setup.current(),
            shared_setup,
            links: BTreeMap::new(),
            further_lanes: BTreeMap::new(),
            scratch: vec![0; READ_BYTES_MAX],
            outgoing: Vec::new(),
        }
    }

    /// Keeps the links that this loop's cells in `setup` need from now on, under its keys.
    pub(crate) fn apply(&mut self, engine: &mut Engine, setup: Arc<Setup>) -> io::Result<()> {
        let is_new_key = setup.secret.signing_key() != self.setup.secret.signing_key();
        self.setup = setup;
        self.open_links(engine)?;
        for link in self.links.values_mut() {
            link.apply(engine, &self.setup);
            if is_new_key {
                link.renew(engine);
            }
        }
        Ok(())
    }

    /// Notes how many loops a peer runs.
    pub(crate) fn handle_loops(
        &mut self,
        engine: &mut Engine,
        peer: &str,
        count: u8,
    ) -> io::Result<()> {
        let known = self.loops.insert(peer.into(), count).unwrap_or(self.lane.count);
        if known == count { Ok(()) } else { self.open_links(engine) }
    }

    pub(crate) fn name_of(&self, peer: PeerId) -> &str {
        self.links.get(&peer).map_or("a former peer", |link| &link.name)
    }

    /// Takes a connection from a dialer or the peer port. It's closed if no cell needs it.
    pub(crate) fn handle_connected(
        &mut self,
        engine: &mut Engine,
        peer: &str,
        lane: Lane,
        mut channel: Box<PeerChannel>,
    ) -> io::Result<()> {
        self.handle_loops(engine, peer, lane.count)?;
        let found = self.links.iter_mut().find(|(_, link)| link.name == peer && link.lane == lane);
        let Some((id, link)) = found else { return Ok(()) };
        let registered = channel.register(&self.registry, *id);
        link.handle_connected(clock::instant(), registered.map(|()| channel));
        link.apply(engine, &self.setup);
        Ok(())
    }

    pub(crate) fn handle_unreachable(&mut self, peer: &str, error: String) {
        for link in self.links.values_mut().filter(|link| link.name == peer) {
            link.handle_unreachable(clock::instant(), error.clone());
        }
    }

    pub(crate) fn handle_event(&mut self, slot: usize, event: &Event) {
        if let Some(link) = self.links.get_mut(&PeerId(slot / SLOTS_PER_LINK)) {
            link.handle_event(slot, event);
        }
    }

    /// Hands the engine what the peers have sent, and says whether there was anything.
    pub(crate) fn read(&mut self, engine: &mut Engine) -> bool {
        let read = |peer: &mut Peer| peer.read(engine, &self.setup, &mut self.scratch);
        self.links.values_mut().map(read).fold(false, std::ops::BitOr::bitor)
    }

    /// Pings all the peers' machines, and these `others`.
    pub(crate) fn ping_all(&self, pings: &mut Pings, now: Instant, others: &[SocketAddr]) {
        let peers = self.links.values().filter_map(|link| link.address(&self.setup));
        for address in peers.chain(others.iter().copied()) {
            pings.send(self.setup.node().bind, address, now);
        }
    }

    /// Sends the packets that are due, and dials where a connection is missing or silent.
    pub(crate) fn write(&mut self, engine: &mut Engine, now: Now) {
        for link in self.links.values_mut() {
            link.write(engine, now, &mut self.outgoing);
            link.handle_time(now.instant, self.setup.patience());
        }
    }

    pub(crate) fn wake_at(&self, engine: &Engine) -> Instant {
        self.links.values().map(|link| link.wake_at(engine)).min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn snapshot(&self, now: Instant) -> Vec<PeerSnapshot> {
        self.links.values().map(|link| link.snapshot(now, &self.setup)).collect()
    }

    /// Has each cell use the links on which its peers expect it, and closes the others.
    fn open_links(&mut self, engine: &mut Engine) -> io::Result<()> {
        let (setup, own, mut wanted) = (self.setup.clone(), self.lane, BTreeSet::new());
        let cells = setup.plant.cells_of(&setup.name);
        for cell in cells.filter(|cell| Lane::of(&cell.name, own.count) == own) {
            for peer in cell.nodes.iter().filter(|node| **node != setup.name) {
                let lane = Lane::of(&cell.name, self.loops.get(peer).copied().unwrap_or(own.count));
                let id = self.id_of(engine, peer, lane.index);
                if self.links.get(&id).is_none_or(|link| link.lane != lane) {
                    let (shared, handle) = (self.shared_setup.clone(), self.handle.clone());
                    let spawn = || PeerDialer::spawn(shared, peer.clone(), (own, lane), handle);
                    let dialer = (setup.name < *peer).then(spawn).transpose()?;
                    self.links.insert(id, Peer::new(peer.clone(), lane, id, dialer));
                }
                engine.set_link(clock::now(), CellId::of(&cell.name), id);
                wanted.insert(id);
            }
        }
        self.links.retain(|id, _| wanted.contains(id));
        Ok(())
    }

    fn id_of(&mut self, engine: &mut Engine, peer: &str, lane: u8) -> PeerId {
        // The engine takes its first link to a node for that node's first lane.
        let first = engine.add_peer(peer);
        if lane == 0 {
            return first;
        }
        *self.further_lanes.entry((peer.into(), lane)).or_insert_with(|| engine.add_link(peer))
    }
}
