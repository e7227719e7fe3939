//! The system calls that let a station's connection outlive its node.

#[cfg(test)]
mod tests;
mod voice;

use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::path::Path;
use std::sync::{Once, OnceLock};
use std::time::Duration;

use qgate_address::Position;
use qgate_cell::{Instant, SocketState};
use qgate_config::{OnFailover, Plant};
use qgate_device_io::tcp_info;
use qgate_fence::{Guard, Guards, Peers, Pulse, Withheld};
use socket2::SockRef;

use self::voice::Voice;
use super::tcp::TcpSocket;

/// The filter for this node's kept connections, or why it has none.
pub(super) struct Filter(Result<Guards, qgate_fence::Error>);

/// A station's bytes, after the incarnation that has dated them and that date.
pub(super) type Copied = (Option<(u64, Instant)>, Vec<u8>);

static FILTER: OnceLock<Filter> = OnceLock::new();

/// Loads the filter that all loops share, for the node that has this data folder.
pub(crate) fn start_filter(folder: &Path) {
    FILTER.get_or_init(|| Filter::start(folder));
}

/// Tells the filter which peers get copies, if they aren't the `known` ones.
pub(crate) fn follow_peers(plant: &Plant, node: &str, known: &mut Peers) {
    let mut stated =
        plant.stations.iter().filter_map(|it| it.on_failover).chain([plant.on_failover]);
    let keeps = stated.any(|it| it == OnFailover::Keep);
    let ip_of = |name: &String| {
        let peer = plant.node(name).filter(|_| name != node)?;
        Some(qgate_names::known(&peer.address(peer.peer_port)).ok()?.ip().to_canonical())
    };
    let mut peers = Peers::new();
    for cell in plant.cells_of(node).filter(|_| keeps) {
        let others = Vec::from_iter(cell.nodes.iter().filter_map(ip_of));
        for controller in &cell.controllers {
            if let Some(IpAddr::V4(own)) = controller.floating_address.map(|it| it.to_canonical()) {
                peers.insert(own, others.clone());
            }
        }
    }
    if let Some(Filter(Ok(guards))) = filter().filter(|_| peers != *known) {
        guards.set_peers(peers.clone());
        *known = peers;
    }
}

pub(super) fn filter() -> Option<&'static Filter> {
    FILTER.get()
}

/// What a guarded or inherited connection has beside its socket.
pub(super) struct Kept {
    pub(super) voice: Voice,
    guard: Option<Guard>,
}

impl Filter {
    fn start(folder: &Path) -> Self {
        let folder = folder.canonicalize().unwrap_or_else(|_| folder.into());
        Self(Guards::start(folder.as_os_str().as_encoded_bytes()))
    }

    pub(super) fn pulse(&self) -> Option<Pulse> {
        self.0.as_ref().ok().map(Guards::pulse)
    }

    /// Lets a connection that comes back to this node speak again.
    pub(super) fn forget(&self, own: SocketAddr, station: SocketAddr) {
        if let (Ok(guards), Ok([own, station])) = (&self.0, ends(own, station)) {
            guards.forget(own, station);
        }
    }

    /// A node that keeps no connection doesn't miss the filter, so only now is its lack reported.
    fn guards(&self) -> io::Result<&Guards> {
        static WARNING: Once = Once::new();
        self.0.as_ref().map_err(|error| {
            WARNING.call_once(|| {
                tracing::warn!(
                    %error,
                    "this node's connections will be reset if it fails; to keep them it needs \
                     Linux 5.12 and CAP_BPF"
                );
            });
            io::ErrorKind::Unsupported.into()
        })
    }
}

impl TcpSocket {
    pub(super) fn guard(
        &mut self,
        filter: &Filter,
        pulse: Option<&Pulse>,
    ) -> io::Result<SocketState> {
        let (guards, own) = (filter.guards()?, self.stream.local_addr()?);
        let ends = ends(own, self.stream.peer_addr()?)?;
        let pulse = pulse.expect("each loop has one if the filter is loaded");
        let described = qgate_address::park(&self.stream, &tcp_info(&self.stream));
        let socket = SockRef::from(&self.stream);
        socket.set_keepalive(true)?;
        let state = described?;
        qgate_address::unpark(&self.stream)?;
        let guard = match self.kept.as_mut().and_then(|it| it.guard.take()) {
            Some(guard) => guard,
            None => guards.guard(ends[0], ends[1], state.sequences[0], pulse)?,
        };
        socket.set_linger(Some(Duration::ZERO))?;
        self.kept = Some(Box::new(Kept { voice: Voice::new(own, &state), guard: Some(guard) }));
        Ok(state)
    }

    pub(super) fn allow(&mut self, end: u32, acknowledges: bool) -> Option<Instant> {
        let Kept { voice, guard } = self.kept.as_deref_mut()?;
        let withheld = guard.as_mut()?.allow(end);
        if acknowledges && withheld != Withheld::Nothing {
            // If it's lost, the station repeats its bytes, and the kernel answers those.
            _ = voice.acknowledge(&self.stream, end);
        }
        if let Withheld::Since(at) = withheld { Some(Instant(at)) } else { None }
    }

    pub(super) fn unguard(&mut self) {
        let Some(Kept { voice, guard }) = self.kept.as_deref_mut() else { return };
        let is_owed = guard.take().is_some_and(|it| it.is_withholding());
        if !self.is_reset {
            _ = SockRef::from(&self.stream).set_linger(None);
        }
        if is_owed && let Ok(position) = Position::of(&self.stream, &tcp_info(&self.stream), 0) {
            _ = voice.acknowledge(&self.stream, position.expected);
        }
    }

    pub(super) fn abandon(&mut self) {
        if let Some(guard) = self.kept.take().and_then(|it| it.guard) {
            guard.abandon();
        }
        _ = qgate_address::silence(&self.stream);
    }

    /// Takes note that the socket has just been made from a lost holder's `state`.
    pub(super) fn inherit(&mut self, state: &SocketState) -> io::Result<()> {
        let voice = Voice::new(self.stream.local_addr()?, state);
        self.kept = Some(Box::new(Kept { voice, guard: None }));
        Ok(())
    }

    pub(super) fn remind(&self, state: &SocketState, missing: Option<[u32; 2]>) {
        let Some(Kept { voice, .. }) = self.kept.as_deref() else { return };
        // The heir asks again, and in the end resets.
        _ = match missing {
            None => voice.repeat(&self.stream, state),
            Some(range) => voice.ask_for(&self.stream, range),
        };
    }

    pub(super) fn overheard(&self, filter: &Filter, from: u32) -> Vec<Copied> {
        let ends = self.stream.local_addr().and_then(|own| ends(own, self.stream.peer_addr()?));
        let (Ok(guards), Ok([own, station])) = (&filter.0, ends) else { return Vec::new() };
        let copies = guards.copies(own, station, from).into_iter();
        copies.map(|it| (it.date.map(|(tag, at)| (tag.into(), Instant(at))), it.bytes)).collect()
    }

    pub(super) fn disown(mut self, station: SocketAddr) {
        let ends = self.stream.local_addr().and_then(|own| ends(own, station));
        self.reset_on_close();
        drop(self);
        // The station ignores that reset if it has had bytes which this node knows nothing of.
        _ = ends.and_then(|[own, station]| qgate_address::tickle(own, station));
    }
}

/// Only IPv4 addresses float by themselves.
fn ends(own: SocketAddr, station: SocketAddr) -> io::Result<[SocketAddrV4; 2]> {
    match (own, station) {
        (SocketAddr::V4(own), SocketAddr::V4(station)) => Ok([own, station]),
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}
