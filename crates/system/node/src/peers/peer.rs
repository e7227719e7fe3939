//! The link to one peer, across however many connections that takes.
//!
//! Of two nodes, the one whose name sorts first dials. It dials again when the connection breaks,
//! and also when it falls silent, because TCP's back-off would keep a healed link dead for seconds.
//! The old connection stays in use until the new one is ready, so a peer that was only paused
//! carries on at once.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mio::event::Event;
use qgate_admin::{Packets, PeerSnapshot};
use qgate_cell::{Instant, Now, PeerId};
use qgate_config::Fingerprint;

use super::dialer::PeerDialer;
use crate::placement::Lane;
use crate::setup::Setup;
use crate::throttle::Throttle;
use crate::transport::PeerChannel;
use crate::transport::wire::{self, PeerMessage};
use crate::{Engine, clock};

/// How long a replaced connection is still read. The peer uses it until it has the new one too.
const RETIREMENT: Duration = Duration::from_secs(1);
/// How often the engine hears of lost packets.
const COUNT_GAP: Duration = Duration::from_secs(1);
/// No more packets are added to one send once it is this long.
const SEND_BYTES_MAX: usize = 256 << 10;

pub(super) struct Peer {
    pub(super) name: String,
    /// That of the peer's loop at the far end.
    pub(super) lane: Lane,
    id: PeerId,
    dialer: Option<PeerDialer>,
    current: Option<Box<PeerChannel>>,
    /// The connection before `current`, and when to close it.
    retired: Option<(Box<PeerChannel>, Instant)>,
    heard_at: Instant,
    /// The far end of the latest connection, which spares the loop a name lookup.
    remote: Option<SocketAddr>,
    /// The plant file that the peer runs on.
    plant: Option<Fingerprint>,
    error: Option<String>,
    /// Those of the connections before `current`.
    earlier_packets: Packets,
    count_at: Instant,
    down_log: Throttle,
    /// The log says that the link is down, so it should also say when it's up.
    logged_down: bool,
}

impl Peer {
    pub(super) fn new(name: String, lane: Lane, id: PeerId, dialer: Option<PeerDialer>) -> Self {
        Self {
            name,
            lane,
            id,
            dialer,
            current: None,
            retired: None,
            heard_at: Instant::default(),
            remote: None,
            plant: None,
            error: None,
            earlier_packets: Packets::default(),
            count_at: Instant::default(),
            down_log: Throttle::default(),
            logged_down: true,
        }
    }

    /// Takes a new connection, or the reason why it can't be used.
    pub(super) fn handle_connected(&mut self, now: Instant, channel: io::Result<Box<PeerChannel>>) {
        self.dialer.iter_mut().for_each(PeerDialer::handle_connected);
        let channel = match channel {
            Ok(channel) => channel,
            Err(error) => return self.handle_unreachable(now, error.to_string()),
        };
        self.remote = channel.remote().ok().or(self.remote);
        self.earlier_packets = self.packets();
        self.retired = self.current.replace(channel).map(|old| (old, now + RETIREMENT));
        (self.heard_at, self.error) = (now, None);
        if std::mem::take(&mut self.logged_down) {
            tracing::info!(peer = %self.name, "link up");
        }
    }

    pub(super) fn handle_unreachable(&mut self, now: Instant, error: String) {
        if let Some(count) = self.down_log.admit(now) {
            tracing::warn!(peer = %self.name, count, "link down: {error}");
            self.logged_down = true;
        }
        self.error = Some(error);
    }

    /// Both connections share their tokens, so an event may be meant for either.
    pub(super) fn handle_event(&mut self, slot: usize, event: &Event) {
        let retired = self.retired.as_mut().map(|(channel, _)| channel);
        self.current
            .iter_mut()
            .chain(retired)
            .for_each(|channel| channel.handle_event(slot, event));
    }

    /// Cuts off a key that is no longer trusted, and tells the peer which plant file this is.
    pub(super) fn apply(&mut self, engine: &mut Engine, setup: &Setup) {
        self.retired.take_if(|(channel, _)| !channel.is_trusted(&setup.tls, &self.name));
        let Some(channel) = &mut self.current else { return };
        let mut message = Vec::new();
        wire::put_plant(&mut message, setup.fingerprint);
        let result = match channel.is_trusted(&setup.tls, &self.name) {
            true => channel.send(clock::instant(), &message),
            false => Err(io::Error::other("the peer's key is no longer in the key folder")),
        };
        self.check(engine, result);
    }

    /// Moves to this node's new key now, since the peer will cut the link when the old one retires.
    pub(super) fn renew(&mut self, engine: &mut Engine) {
        if let Some(dialer) = &mut self.dialer {
            dialer.dial();
        } else if let Some(channel) = &mut self.current {
            let mut message = Vec::new();
            wire::put_redial(&mut message);
            let result = channel.send(clock::instant(), &message);
            self.check(engine, result);
        }
    }

    /// Where the peer listens, if it has ever been connected.
    pub(super) fn address(&self, setup: &Setup) -> Option<SocketAddr> {
        let mut address = self.remote?;
        address.set_port(setup.plant.node(&self.name)?.peer_port);
        Some(address)
    }

    /// Hands the engine what the peer has sent, and says whether there was anything.
    pub(super) fn read(&mut self, engine: &mut Engine, setup: &Setup, scratch: &mut [u8]) -> bool {
        let heard_at = self.heard_at;
        let mut take = |message: PeerMessage<'_>| {
            // The peer's stamp is paired with this time, so it mustn't precede the read.
            let now = clock::now();
            self.heard_at = now.instant;
            match message {
                PeerMessage::Packet(packet) => {
                    engine.handle_packet(now, self.id, packet).map_err(io::Error::other)?;
                }
                PeerMessage::Plant(plant) => {
                    let differs = plant != setup.fingerprint;
                    let is_news = self.plant.replace(plant) != Some(plant);
                    setup.has_heard_other.fetch_or(differs || is_news, Ordering::Relaxed);
                    // Revisions reach the nodes one after another, and need nobody's attention.
                    if is_news && differs && setup.revision.is_none() {
                        tracing::warn!(peer = %self.name, "the peer runs on a different plant file");
                    }
                }
                PeerMessage::Redial => self.dialer.iter_mut().for_each(PeerDialer::dial),
            }
            Ok(())
        };
        self.retired.take_if(|(channel, _)| channel.read(scratch, &mut take).is_err());
        if let Some(channel) = &mut self.current {
            let result = channel.read(scratch, take);
            self.check(engine, result);
        }
        self.heard_at != heard_at
    }

    /// Sends the engine's packets, if the connection has room for them.
    pub(super) fn write(&mut self, engine: &mut Engine, now: Now, out: &mut Vec<u8>) {
        self.retired.take_if(|(channel, _)| channel.send(now.instant, &[]).is_err());
        let Some(channel) = &mut self.current else { return };
        if now.instant >= self.count_at {
            self.count_at = now.instant + COUNT_GAP;
            engine.handle_link_losses(
                now.instant,
                self.id,
                (self.earlier_packets + channel.packets()).lost,
            );
        }
        out.clear();
        while channel.has_room()
            && out.len() < SEND_BYTES_MAX
            && wire::put_packet(out, |out| engine.poll_packet(now, self.id, out))
        {}
        let result = channel.send(now.instant, out);
        self.check(engine, result);
    }

    /// Dials if the peer has been silent for `patience`. Call it after [`Self::read`].
    pub(super) fn handle_time(&mut self, now: Instant, patience: Duration) {
        self.retired.take_if(|(_, until)| now >= *until);
        if self.current.is_none() || now.since(self.heard_at) > patience {
            self.dialer.iter_mut().for_each(PeerDialer::dial);
        }
    }

    /// When there is next something to read or send, as far as is known.
    pub(super) fn wake_at(&self, engine: &Engine) -> Instant {
        let Some(channel) = &self.current else { return Instant::NEVER };
        let packet_at = channel.has_room().then(|| engine.packet_due_at(self.id));
        let retired_at = self.retired.as_ref().map(|(channel, _)| channel.wake_at());
        packet_at.into_iter().chain(retired_at).fold(channel.wake_at(), Instant::min)
    }

    pub(super) fn snapshot(&self, now: Instant, setup: &Setup) -> PeerSnapshot {
        let connected = self.current.is_some() && now.since(self.heard_at) <= setup.patience();
        let unexplained = match self.current {
            Some(_) => "the peer has fallen silent",
            None => "the peer has not connected",
        };
        PeerSnapshot {
            name: self.name.clone(),
            connected,
            plant_differs: connected && self.plant.is_some_and(|plant| plant != setup.fingerprint),
            error: (!connected).then(|| self.error.clone().unwrap_or_else(|| unexplained.into())),
            packets: self.packets(),
            udp_error: self
                .current
                .as_ref()
                .filter(|_| connected)
                .and_then(|it| it.datagram_error(now)),
        }
    }

    fn packets(&self) -> Packets {
        self.earlier_packets + self.current.as_ref().map(|it| it.packets()).unwrap_or_default()
    }

    /// Gives up the current connection if `result` is an error.
    fn check(&mut self, engine: &mut Engine, result: io::Result<()>) {
        let Err(error) = result else { return };
        let now = clock::now();
        self.earlier_packets = self.packets();
        (self.current, self.retired) = (None, None);
        engine.handle_link_down(now, self.id);
        self.handle_unreachable(now.instant, error.to_string());
    }
}
