//! The peers' side of an event loop, and the threads that make its connections.

mod dialer;
mod peer;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use mio::Registry;
use mio::event::Event;
use qgate_admin::PeerSnapshot;
use qgate_cell::{Instant, Now, PeerId};

use self::dialer::Dialer;
use self::peer::Peer;
use crate::command::LoopHandle;
use crate::probes::{Probe, Probes};
use crate::setup::{Setup, SharedSetup};
use crate::source::Source;
use crate::transport::Channel;
use crate::{Engine, clock};

const READ_BYTES_MAX: usize = 64 << 10;

/// One event loop's links to the nodes that share its cells.
pub(crate) struct Peers {
    registry: Registry,
    handle: LoopHandle,
    /// For the dialers. The loop itself takes no lock, and uses `setup`.
    shared_setup: SharedSetup,
    setup: Arc<Setup>,
    links: BTreeMap<PeerId, Peer>,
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
        for &name in names {
            let id = engine.add_peer(name);
            if self.links.contains_key(&id) {
                continue;
            }
            let spawn =
                || Dialer::spawn(self.shared_setup.clone(), name.into(), self.handle.clone());
            let dialer = (setup.name.as_str() < name).then(spawn).transpose()?;
            self.links.insert(id, Peer::new(name.into(), id, dialer));
        }
        self.setup = setup;
        Ok(())
    }

    pub(crate) fn name_of(&self, peer: PeerId) -> &str {
        self.links.get(&peer).map_or("a former peer", |link| &link.name)
    }

    /// Takes a connection from the dialer or the peer port. It's closed if this loop has no such peer.
    pub(crate) fn handle_connected(
        &mut self,
        engine: &mut Engine,
        peer: &str,
        mut channel: Box<Channel>,
    ) {
        let Some((id, link)) = self.links.iter_mut().find(|(_, link)| link.name == peer) else {
            return;
        };
        engine.handle_link_up(clock::now(), *id, channel.version());
        let registered = channel.register(&self.registry, Source::Peer(id.0).into());
        link.handle_connected(clock::instant(), registered.map(|()| channel));
        link.apply(engine, &self.setup);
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
}
