//! The peers' side of the event loop, and the threads that make its connections.

mod dialer;
mod peer;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use mio::Registry;
use mio::event::Event;
use qgate_admin::PeerSnapshot;
use qgate_cell::{CellId, Instant, Now, PeerId};

use self::dialer::Dialer;
use self::peer::Peer;
use crate::command::LoopHandle;
use crate::pace::Pace;
use crate::probes::{Probe, Probes};
use crate::setup::{Setup, SharedSetup};
use crate::source::Source;
use crate::transport::Channel;
use crate::transport::handshake::Lane;
use crate::{Engine, clock, placement};

const READ_BYTES_MAX: usize = 64 << 10;

/// The links to the nodes that share a cell with this one.
pub(crate) struct Peers {
    registry: Registry,
    handle: LoopHandle,
    /// For the dialers. The loop itself takes no lock, and uses `setup`.
    shared_setup: SharedSetup,
    setup: Arc<Setup>,
    links: BTreeMap<PeerId, Peer>,
    /// The engine's numbers for the lanes after a peer's first, whether or not they are in use.
    further_lanes: BTreeMap<(String, u16), PeerId>,
    scratch: Vec<u8>,
    outgoing: Vec<u8>,
}

impl Peers {
    pub(crate) fn new(registry: Registry, handle: LoopHandle, shared_setup: SharedSetup) -> Self {
        Self {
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

    /// Keeps links to exactly the nodes in `names` from now on, under the keys of `setup`.
    pub(crate) fn apply(
        &mut self,
        engine: &mut Engine,
        setup: Arc<Setup>,
        names: &BTreeSet<&str>,
    ) -> io::Result<()> {
        self.links.retain(|_, link| names.contains(link.name.as_str()));
        self.links.values_mut().for_each(|link| link.apply(engine, &setup));
        if setup.secret.signing_key() != self.setup.secret.signing_key() {
            self.links.values_mut().for_each(|link| link.renew(engine));
        }
        self.setup = setup;
        for &name in names {
            self.open_lanes(engine, name, self.lane_count(name).max(1))?;
        }
        Ok(())
    }

    pub(crate) fn name_of(&self, peer: PeerId) -> &str {
        self.links.get(&peer).map_or("a former peer", |link| &link.name)
    }

    /// Takes a connection from a dialer or the peer port. It's closed if there is no such peer.
    pub(crate) fn handle_connected(
        &mut self,
        engine: &mut Engine,
        peer: &str,
        lane: Lane,
        mut channel: Box<Channel>,
    ) -> io::Result<()> {
        match self.lane_count(peer) {
            0 => return Ok(()),
            count if count == lane.count => {}
            _ => self.open_lanes(engine, peer, lane.count)?,
        }
        let id = self.id_of(engine, peer, lane.index);
        let link = self.links.get_mut(&id).expect("each lane is open");
        let registered = channel.register(&self.registry, Source::Peer(id.0).into());
        link.handle_connected(clock::instant(), registered.map(|()| channel));
        link.apply(engine, &self.setup);
        Ok(())
    }

    pub(crate) fn handle_unreachable(&mut self, peer: &str, error: String) {
        if let Some(link) = self.links.values_mut().find(|link| link.name == peer) {
            link.handle_unreachable(clock::instant(), error);
        }
    }

    pub(crate) fn handle_event(&mut self, slot: usize, event: &Event) {
        if let Some(link) = self.links.get_mut(&PeerId(slot)) {
            link.handle_event(event);
        }
    }

    /// Hands the engine what the peers have sent, and says whether there was anything.
    pub(crate) fn read(&mut self, engine: &mut Engine) -> bool {
        let read = |peer: &mut Peer| peer.read(engine, &self.setup, &mut self.scratch);
        self.links.values_mut().map(read).fold(false, std::ops::BitOr::bitor)
    }

    /// Probes a peer's machine.
    pub(crate) fn probe(&self, probes: &mut Probes, now: Instant, peer: PeerId) {
        if let Some(address) = self.links.get(&peer).and_then(|link| link.address(&self.setup)) {
            probes.send(self.setup.node().bind, address, Probe { peer: Some(peer), sent_at: now });
        }
    }

    /// Probes all the peers' machines, and these `others`.
    pub(crate) fn probe_all(&self, probes: &mut Probes, now: Instant, others: &[SocketAddr]) {
        self.links.keys().for_each(|&peer| self.probe(probes, now, peer));
        for &address in others {
            probes.send(self.setup.node().bind, address, Probe { peer: None, sent_at: now });
        }
    }

    /// Sends the packets that are due, and dials where a connection is missing or silent.
    pub(crate) fn write(&mut self, engine: &mut Engine, now: Now, pace: &mut Pace) {
        for link in self.links.values_mut() {
            link.write(engine, now, pace, &mut self.outgoing);
            link.handle_time(now.instant, self.setup.patience());
        }
    }

    /// The round trip to the nearest peer, which is the one that commits.
    pub(crate) fn least_round_trip(&self) -> Duration {
        self.links.values().filter_map(Peer::least_round_trip).min().unwrap_or_default()
    }

    pub(crate) fn wake_at(&self, engine: &Engine) -> Instant {
        self.links.values().map(|link| link.wake_at(engine)).min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn snapshot(&self, now: Instant) -> Vec<PeerSnapshot> {
        let mut all =
            Vec::from_iter(self.links.values().map(|link| link.snapshot(now, &self.setup)));
        // Of a peer's lanes, the worst is shown.
        all.sort_by(|one, other| (&one.name, one.connected).cmp(&(&other.name, other.connected)));
        all.dedup_by(|one, other| one.name == other.name);
        all
    }

    fn lane_count(&self, peer: &str) -> u16 {
        self.links.values().filter(|link| link.name == peer).count() as u16
    }

    /// Keeps `count` links to a peer, and has each cell use the one on which the peer expects it.
    fn open_lanes(&mut self, engine: &mut Engine, peer: &str, count: u16) -> io::Result<()> {
        let had_several = self.lane_count(peer) > 1;
        self.links.retain(|_, link| link.name != peer || link.lane < count);
        let ids = Vec::from_iter((0..count).map(|index| self.id_of(engine, peer, index)));
        for (index, &id) in (0..).zip(&ids) {
            if let Entry::Vacant(entry) = self.links.entry(id) {
                let (setup, lane) = (self.shared_setup.clone(), Lane { index, count });
                let spawn = || Dialer::spawn(setup, peer.into(), lane, self.handle.clone());
                let dialer = (self.setup.name.as_str() < peer).then(spawn).transpose()?;
                entry.insert(Peer::new(peer.into(), index, id, dialer));
            }
        }
        if had_several || count > 1 {
            let cells = self.setup.plant.cells_of(&self.setup.name);
            for cell in cells.filter(|cell| cell.nodes.iter().any(|node| node == peer)) {
                let lane = placement::lane_of(&cell.name, ids.len());
                engine.set_link(clock::now(), CellId::of(&cell.name), ids[lane]);
            }
        }
        Ok(())
    }

    fn id_of(&mut self, engine: &mut Engine, peer: &str, lane: u16) -> PeerId {
        if lane == 0 {
            return engine.add_peer(peer);
        }
        *self.further_lanes.entry((peer.into(), lane)).or_insert_with(|| engine.add_link(peer))
    }
}
