//! Probes each station's machine, and puts its connections in doubt when it goes unseen. The rules
//! are in [`qgate_backlog`].

use std::collections::BTreeSet;
use std::net::IpAddr;

use foldhash::HashMap;
use qgate_backlog::{Counts, PROBE_INTERVAL, PathWatch};
use qgate_cell::Instant;
use qgate_device_io::tcp_info;
use slab::Slab;

use super::connection::Connection;
use super::freshness::{counts, round_trip};
use super::{Stations, slot_in};
use crate::clock;

/// What one turn may do, at a few dozen microseconds each.
const LOOKS_MAX: usize = 16;
/// The machines that one loop watches. Each takes about 0.05% of a core.
const PATHS_MAX: usize = 128;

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
    probe: Option<Probe>,
}

struct Probe {
    connection: u64,
    sent_at: Instant,
    before: Counts,
    /// Set if its connection has closed since.
    at_close: Option<Counts>,
}

impl Probe {
    fn counts(&self, connections: &Slab<Connection>) -> Counts {
        self.at_close.unwrap_or_else(|| {
            counts(clock::instant(), &tcp_info(connections[slot_in(self.connection)].socket()))
        })
    }
}

impl Paths {
    pub(super) fn watch(&self, path: usize) -> &PathWatch {
        &self.all[path].watch
    }

    /// Takes the last that a connection has to tell, as it is closed.
    pub(super) fn remove(&mut self, connection: &Connection) {
        let Some(path) = connection.path.map(|path| &mut self.all[path]) else { return };
        path.connections.remove(&connection.id);
        if let Some(probe) = path.probe.as_mut().filter(|it| it.connection == connection.id) {
            probe.at_close = Some(counts(clock::instant(), &tcp_info(connection.socket())));
        }
    }

    /// Looks for a machine's first answer, which the node may have been paused too soon to see.
    /// The kernel's repeats don't discredit it then, since they may all have gone into a cut.
    pub(super) fn catch_up(&mut self, now: Instant, path: usize, connections: &Slab<Connection>) {
        let Path { watch, probe, .. } = &mut self.all[path];
        if let Some(probe) =
            probe.as_ref().filter(|it| watch.is_blind() && now >= it.sent_at + 2 * PROBE_INTERVAL)
        {
            watch.note_answer(probe.before, probe.counts(connections));
        }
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
        let Paths { all, by_host, probes, .. } = &mut self.paths;
        if all.len() == PATHS_MAX && !by_host.contains_key(&host) {
            return;
        }
        let path = *by_host.entry(host).or_insert_with(|| {
            let watch = PathWatch::new(clear_at, round_trip(&tcp_info(connection.socket())));
            probes.insert((now, all.vacant_key()));
            all.insert(Path { host, watch, connections: BTreeSet::new(), probe: None })
        });
        connection.path = Some(path);
        all[path].connections.insert(connection.id);
        self.paths.catch_up(now, path, &self.connections);
        let (connection, Paths { all, proofs, .. }) =
            (&mut self.connections[slot], &mut self.paths);
        // If it waited to be accepted, it missed what the path's other connections were told.
        if connection.doubt(now, &all[path].watch.since(clear_at)) {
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
        self.paths.catch_up(now, index, &self.connections);
        self.doubt_path(now, index);
        let Path { host, watch, connections, probe } = &mut self.paths.all[index];
        if connections.is_empty() {
            self.paths.by_host.remove(host);
            self.paths.all.remove(index);
            return;
        }
        self.paths.probes.insert((now + PROBE_INTERVAL, index));
        let mut from = 0;
        if let Some(last) = probe.take() {
            let is_alive =
                watch.handle_probed(last.sent_at, last.before, last.counts(&self.connections));
            // That connection alone may be dead. A distant machine's answer may yet come on it.
            let moves_on = !is_alive && (watch.is_near() || watch.is_overdue(now));
            from = last.connection + u64::from(moves_on);
        }
        let mut in_turn = connections.range(from..).chain(connections.range(..from));
        let Some(&id) = in_turn.find(|&&id| !self.connections[slot_in(id)].has_ended()) else {
            return;
        };
        let connection = &mut self.connections[slot_in(id)];
        let info = tcp_info(connection.socket());
        // Just after a handover the answer would go to the former holder, whose kernel resets it.
        if info.tcpi_segs_in == 0 && now < connection.freshness.clear_at() + 2 * PROBE_INTERVAL {
            return;
        }
        watch.set_round_trip(round_trip(&info));
        *probe = Some(Probe {
            connection: id,
            sent_at: now,
            before: counts(now, &info),
            at_close: None,
        });
        // A node without privileges gets no answer, and so concludes nothing.
        if connection.probe(now, &info).unwrap_or(false) {
            self.paths.proofs.insert((now, id));
        }
    }

    fn prove(&mut self, now: Instant, id: u64) {
        let Some(connection) = self.slot_of(id).map(|slot| &mut self.connections[slot]) else {
            return;
        };
        let Some(path) = connection.path.filter(|_| !connection.has_ended()) else { return };
        if self.paths.watch(path).is_blind() {
            return connection.freshness.give_up();
        }
        let look_at = connection.prove(now).unwrap_or(Some(now + PROBE_INTERVAL));
        self.paths.proofs.extend(look_at.map(|at| (at, id)));
    }
}

fn pop_due<T: Ord>(timers: &mut BTreeSet<(Instant, T)>, now: Instant) -> Option<T> {
    timers.first().filter(|it| it.0 <= now)?;
    timers.pop_first().map(|it| it.1)
}
