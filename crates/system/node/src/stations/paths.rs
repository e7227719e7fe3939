//! Probes each station's machine, and puts its connections in doubt when it goes unseen. The rules
//! are in [`qgate_backlog`].

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use foldhash::HashMap;
use qgate_backlog::{Echoes, PROBE_INTERVAL, PathWatch};
use qgate_cell::Instant;
use qgate_device_io::tcp_info;
use slab::Slab;

use super::freshness::{echoes, round_trip};
use super::{Stations, slot_in};

/// What one turn may do, at a few dozen microseconds each.
const LOOKS_MAX: usize = 16;
/// How long a machine without connections is remembered for having missed probes.
const LAPSE_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Paths {
    all: Slab<Path>,
    by_host: HashMap<IpAddr, usize>,
    /// When to probe each path next.
    probes: BTreeSet<(Instant, usize)>,
    /// When to go on with the proof of each connection in doubt.
    proofs: BTreeSet<(Instant, u64)>,
}

struct Path {
    host: IpAddr,
    watch: PathWatch,
    /// Their ids, so the oldest comes first.
    connections: BTreeSet<u64>,
    /// The last probe's connection, its time, and that connection's counts then.
    probe: Option<(u64, Instant, Echoes)>,
    used_at: Instant,
}

impl Paths {
    pub(super) fn watch(&self, path: usize) -> &PathWatch {
        &self.all[path].watch
    }

    pub(super) fn remove(&mut self, path: usize, connection: u64) {
        self.all[path].connections.remove(&connection);
    }

    pub(super) fn wake_at(&self) -> Instant {
        let (probe, proof) =
            (self.probes.first().map(|it| it.0), self.proofs.first().map(|it| it.0));
        probe.into_iter().chain(proof).fold(Instant::NEVER, Instant::min)
    }
}

impl Stations {
    /// Starts to watch the path of a connection, unless no cable or no write of its can matter.
    pub(super) fn watch_path(&mut self, now: Instant, slot: usize) {
        let connection = &mut self.connections[slot];
        let (host, clear_at) = (connection.station.ip(), connection.freshness.clear_at());
        let is_shut_out = connection.identity.as_ref().is_some_and(|it| it.is_shut_out());
        if connection.path.is_some() || connection.is_local || host.is_loopback() || is_shut_out {
            return;
        }
        let Paths { all, by_host, probes, proofs } = &mut self.paths;
        let watch = PathWatch::new(clear_at, round_trip(&tcp_info(connection.socket())));
        let path = *by_host.entry(host).or_insert_with(|| {
            let (watch, connections) = (watch.clone(), BTreeSet::new());
            probes.insert((now + PROBE_INTERVAL, all.vacant_key()));
            all.insert(Path { host, watch, connections, probe: None, used_at: now })
        });
        connection.path = Some(path);
        all[path].connections.insert(connection.id);
        // If it waited to be accepted, it missed what the path's other connections were told.
        if !all[path].watch.is_blind() && connection.doubt(now, &watch) {
            proofs.insert((now, connection.id));
        } else {
            // A machine that keeps reconnecting may give no other sign of life than its handshakes.
            self.doubt_path(now, path);
            self.paths.all[path].watch.handle_seen(clear_at);
        }
    }

    /// Sends the probes that are due.
    pub(crate) fn probe_paths(&mut self, now: Instant) {
        for _ in 0..LOOKS_MAX {
            let Some(path) = pop_due(&mut self.paths.probes, now) else { break };
            self.probe_path(now, path);
        }
        for _ in 0..LOOKS_MAX {
            let Some(id) = pop_due(&mut self.paths.proofs, now) else { break };
            self.prove(now, id);
        }
    }

    /// Puts the connection in `slot` in doubt, if a cut may have hit it.
    fn doubt(&mut self, now: Instant, slot: usize) {
        let connection = &mut self.connections[slot];
        if connection.path.is_some_and(|path| connection.doubt(now, self.paths.watch(path))) {
            self.paths.proofs.insert((now, connection.id));
        }
    }

    fn doubt_path(&mut self, now: Instant, path: usize) {
        let Path { watch, connections, .. } = &self.paths.all[path];
        if watch.is_overdue(now) {
            for id in Vec::from_iter(connections.iter().copied()) {
                self.doubt(now, slot_in(id));
            }
        }
    }

    fn probe_path(&mut self, now: Instant, index: usize) {
        self.doubt_path(now, index);
        let Path { host, watch, connections, probe, used_at } = &mut self.paths.all[index];
        if !connections.is_empty() {
            *used_at = now;
        } else if !watch.has_lapsed() || now.since(*used_at) > LAPSE_MEMORY {
            self.paths.by_host.remove(host);
            self.paths.all.remove(index);
            return;
        }
        self.paths.probes.insert((now + PROBE_INTERVAL, index));
        let mut from = 0;
        if let Some((id, sent_at, before)) = probe.take().filter(|it| connections.contains(&it.0)) {
            let after = echoes(&tcp_info(self.connections[slot_in(id)].socket()));
            // That connection alone may be dead.
            let is_suspect = !watch.handle_probed(sent_at, before, after) && watch.is_overdue(now);
            from = id + u64::from(is_suspect);
        }
        let mut in_turn = connections.range(from..).chain(connections.range(..from));
        let Some(&id) = in_turn.find(|&&id| !self.connections[slot_in(id)].has_ended()) else {
            return;
        };
        let connection = &mut self.connections[slot_in(id)];
        let info = tcp_info(connection.socket());
        watch.set_round_trip(round_trip(&info));
        *probe = Some((id, now, echoes(&info)));
        match connection.probe(now, &info) {
            Ok(true) => _ = self.paths.proofs.insert((now, id)),
            Err(error) if is_forbidden(&error) => watch.handle_forbidden(),
            _ => {}
        }
    }

    fn prove(&mut self, now: Instant, id: u64) {
        let Some(connection) = self.slot_of(id).map(|slot| &mut self.connections[slot]) else {
            return;
        };
        let Some(path) = connection.path.filter(|_| !connection.has_ended()) else { return };
        let watch = &mut self.paths.all[path].watch;
        let look_at = connection.prove(now).unwrap_or_else(|error| {
            if is_forbidden(&error) {
                watch.handle_forbidden();
            }
            Some(now + PROBE_INTERVAL)
        });
        match watch.is_blind() {
            true => connection.freshness.give_up(),
            false => self.paths.proofs.extend(look_at.map(|at| (at, id))),
        }
    }
}

fn pop_due<T: Ord>(timers: &mut BTreeSet<(Instant, T)>, now: Instant) -> Option<T> {
    timers.first().filter(|it| it.0 <= now)?;
    timers.pop_first().map(|it| it.1)
}

fn is_forbidden(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
}
