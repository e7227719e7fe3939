//! Probes the stations' connections, and puts those in doubt that go unseen. The rules are in
//! [`qgate_backlog`].

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use foldhash::HashMap;
use qgate_backlog::{PROBE_INTERVAL, Pacing, PathWatch, Round, Sign, UNSEEN_MAX};
use qgate_cell::Instant;
use qgate_session::Socket;
use slab::Slab;

use super::connection::Connection;
use super::{Network, Stations, slot_in};

/// What one turn may do, at a few dozen microseconds each.
const LOOKS_MAX: usize = 16;
/// The machines that one loop watches, and the probes of its rounds while they all answer. Each
/// takes about 0.05% of a core.
const PATHS_MAX: usize = 128;
/// A machine with more connections has one probed for all.
const OWN_PROBES_MAX: usize = 8;
/// The machines without a connection whose answers and lapses are remembered.
const PAST_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Paths {
    all: Slab<Path>,
    by_host: HashMap<IpAddr, usize>,
    /// A station that connects for each job still answers probes, or still dozes.
    past: HashMap<IpAddr, PathWatch>,
    /// When each path's round ends.
    rounds: BTreeSet<(Instant, usize)>,
    /// The connections that are owed a probe, and whether only because their witness is silent.
    /// Those come last, or one dead server would make the probes of all other machines late.
    probes: BTreeSet<(bool, u64)>,
    /// When to go on with the proof of each connection in doubt.
    proofs: BTreeSet<(Instant, u64)>,
}

struct Path {
    host: IpAddr,
    watch: PathWatch,
    /// Their ids, so the oldest comes first.
    connections: BTreeSet<u64>,
    /// Those that answer for themselves in this round.
    probed: BTreeSet<u64>,
    /// The order in which they are probed on a slow link. A newcomer delays none of the others.
    turns: VecDeque<u64>,
    /// The result of those that have closed in it.
    of_closed: Option<Round>,
    /// When it began.
    round_at: Instant,
    /// The shortest that any of its connections has measured, and that connection.
    round_trip: Duration,
    nearest: u64,
}

impl Path {
    fn pacing(&self) -> Pacing {
        Pacing::new(self.round_trip, self.probed.len())
    }
}

impl Paths {
    pub(super) fn watch(&self, path: usize) -> &PathWatch {
        &self.all[path].watch
    }

    /// Takes another node's word that a machine answers probes.
    pub(super) fn note_answer(&mut self, host: IpAddr) {
        match self.by_host.get(&host) {
            Some(&path) => self.all[path].watch.note_answer(),
            None if self.past.len() < PAST_MAX => self.past.entry(host).or_default().note_answer(),
            None => {}
        }
    }

    /// Takes the last that a connection has to tell, as it is closed.
    pub(super) fn remove<N: Network>(&mut self, connection: &mut Connection<N>) {
        let Some(path) = connection.path.map(|path| &mut self.all[path]) else { return };
        path.connections.remove(&connection.id);
        path.probed.remove(&connection.id);
        let round = connection.session.look(connection.socket.instant(), &mut connection.socket);
        path.of_closed = round.into_iter().chain(path.of_closed).reduce(Round::or);
    }

    /// Looks for a machine's first answer, which the node may have been paused too soon to see.
    /// The kernel's repeats don't discredit it then, since they may all have gone into a cut.
    pub(super) fn catch_up<N: Network>(
        &mut self,
        now: Instant,
        path: usize,
        connections: &mut Slab<Connection<N>>,
    ) {
        let Path { watch, probed, of_closed, round_at, .. } = &mut self.all[path];
        let has_report = |&id: &u64| {
            let Connection { session, socket, .. } = &mut connections[slot_in(id)];
            session.freshness.has_report(now, socket)
        };
        if watch.is_blind()
            && now >= *round_at + 2 * watch.pacing().round()
            && (of_closed.is_some_and(|it| it.sign == Sign::Answer)
                || probed.iter().any(has_report))
        {
            watch.note_answer();
        }
    }

    pub(super) fn wake_at(&self) -> Instant {
        let (round, proof) =
            (self.rounds.first().map(|it| it.0), self.proofs.first().map(|it| it.0));
        let probe = self.probes.first().map(|_| Instant::default());
        [round, proof, probe].into_iter().flatten().fold(Instant::NEVER, Instant::min)
    }

    fn probes_each(&self, path: usize) -> bool {
        self.all[path].connections.len() <= OWN_PROBES_MAX.min(PATHS_MAX / self.all.len())
    }

    fn forget(&mut self, path: usize) {
        let Path { host, watch, .. } = self.all.remove(path);
        self.by_host.remove(&host);
        if watch.has_past() {
            if let Some(&any) = self.past.keys().next().filter(|_| self.past.len() == PAST_MAX) {
                self.past.remove(&any);
            }
            self.past.insert(host, watch);
        }
    }
}

impl<N: Network> Stations<N> {
    /// Starts to watch the path of a connection, unless no cable or no write of its can matter.
    pub(super) fn watch_path(&mut self, now: Instant, slot: usize) {
        let connection = &mut self.connections[slot];
        let (host, clear_at) = (connection.station.ip(), connection.session.freshness.clear_at());
        let is_shut_out = connection.identity.as_ref().is_some_and(|it| it.is_shut_out());
        if connection.path.is_some() || connection.is_local || host.is_loopback() || is_shut_out {
            return;
        }
        // Only TCP answers a probe, and only TCP keeps what it couldn't deliver.
        if connection.socket.carrier().is_udp() {
            return;
        }
        let Paths { all, by_host, past, rounds, .. } = &mut self.paths;
        if all.len() == PATHS_MAX && !by_host.contains_key(&host) {
            return;
        }
        let path = *by_host.entry(host).or_insert_with(|| {
            let known = past.remove(&host).unwrap_or_default();
            let round_trip = connection.session.freshness.round_trip(&connection.socket.state());
            let watch = known.begin(clear_at, round_trip);
            rounds.insert((now + PROBE_INTERVAL, all.vacant_key()));
            let (connections, probed, of_closed, turns) = Default::default();
            all.insert(Path {
                host,
                watch,
                connections,
                probed,
                of_closed,
                round_at: now,
                turns,
                round_trip,
                nearest: connection.id,
            })
        });
        connection.path = Some(path);
        all[path].connections.insert(connection.id);
        if self.paths.probes_each(path) {
            self.paths.all[path].probed.insert(connection.id);
            self.paths.all[path].turns.push_back(connection.id);
            self.paths.probes.insert((false, connection.id));
        }
        self.paths.catch_up(now, path, &mut self.connections);
        let (connection, Paths { all, proofs, .. }) =
            (&mut self.connections[slot], &mut self.paths);
        // If it waited to be accepted, it missed what the path's other connections were told.
        let watch = all[path].watch.since(clear_at);
        if connection.session.freshness.doubt(now, &watch, &mut connection.socket) {
            proofs.insert((now, connection.id));
        } else {
            // A machine that keeps reconnecting may give no other sign of life than its handshakes.
            self.doubt_path(now, path);
            self.paths.all[path].watch.handle_seen(clear_at);
        }
    }

    /// When a station at any floating address was last seen, if all have stopped answering probes.
    pub(crate) fn floating_silence(&self, now: Instant) -> Option<Instant> {
        let mut shortest = Duration::MAX;
        for (_, it) in &self.connections {
            let path = it.path.filter(|_| self.ports[it.port].plan.listener.is_floating);
            match path.and_then(|path| it.session.freshness.unseen_for(now, self.paths.watch(path)))
            {
                Some(span) if span < UNSEEN_MAX => return None,
                Some(span) => shortest = shortest.min(span),
                None => {}
            }
        }
        (shortest < Duration::MAX).then(|| now - shortest)
    }

    /// Sends the probes that are due.
    pub(crate) fn probe_paths(&mut self, now: Instant) {
        for _ in 0..LOOKS_MAX {
            let Some(path) = pop_due(&mut self.paths.rounds, now) else { break };
            self.end_round(now, path);
        }
        for _ in 0..LOOKS_MAX {
            let Some((_, id)) = self.paths.probes.pop_first() else { break };
            self.probe(now, id);
        }
        for _ in 0..LOOKS_MAX {
            let Some(id) = pop_due(&mut self.paths.proofs, now) else { break };
            self.prove(now, id);
        }
    }

    /// Puts the connection in `slot` in doubt, if a cut may have hit it.
    fn doubt(&mut self, now: Instant, slot: usize) {
        let Connection { id, path, session, socket, .. } = &mut self.connections[slot];
        if path.is_some_and(|path| session.freshness.doubt(now, self.paths.watch(path), socket)) {
            self.paths.proofs.insert((now, *id));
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

    fn end_round(&mut self, now: Instant, index: usize) {
        self.paths.catch_up(now, index, &mut self.connections);
        self.doubt_path(now, index);
        let probed = std::mem::take(&mut self.paths.all[index].probed);
        let (mut result, mut witness) = (self.paths.all[index].of_closed.take(), None);
        for &id in &probed {
            self.doubt(now, slot_in(id));
            let connection = &mut self.connections[slot_in(id)];
            let Some(round) = connection.session.look(now, &mut connection.socket) else {
                continue;
            };
            result = Some(round.or(result.unwrap_or_default()));
            if !connection.session.has_ended() && witness.is_none_or(|(sign, _)| sign < round.sign)
            {
                witness = Some((round.sign, id));
            }
        }
        let path = &mut self.paths.all[index];
        let length = result.map_or(PROBE_INTERVAL, |it| path.watch.handle_round(it));
        if path.connections.is_empty() {
            return self.paths.forget(index);
        }
        let (witness, probes_each) = (witness.map(|it| it.1), self.paths.probes_each(index));
        let chosen = self.choose_probed(index, witness);
        for &id in probed.difference(&chosen) {
            self.connections[slot_in(id)].session.freshness.stop_probing();
        }
        let witness = witness.or(chosen.first().copied());
        let is_extra = |id| !probes_each && Some(id) != witness;
        self.paths.rounds.insert((now + length, index));
        let path = &mut self.paths.all[index];
        path.turns.retain(|id| chosen.contains(id));
        path.turns.extend(chosen.difference(&probed));
        (path.probed, path.round_at) = (chosen, now);
        let due = path.turns.len().div_ceil(path.pacing().stride() as usize);
        self.paths.probes.extend(path.turns.range(..due).map(|&id| (is_extra(id), id)));
        path.turns.rotate_left(due);
    }

    /// Each connection answers for itself, unless there are too many and a `witness` answers for
    /// them. Its silence says nothing of the others, since machines may share an address.
    fn choose_probed(&self, path: usize, witness: Option<u64>) -> BTreeSet<u64> {
        let Path { watch, connections, .. } = &self.paths.all[path];
        let mut open = connections
            .iter()
            .copied()
            .filter(|&id| !self.connections[slot_in(id)].session.has_ended());
        if self.paths.probes_each(path) || (watch.expects_answers() && watch.is_silent()) {
            open.collect()
        } else {
            witness.or_else(|| open.next()).into_iter().collect()
        }
    }

    fn probe(&mut self, now: Instant, id: u64) {
        let Some(connection) = self.slot_of(id).map(|slot| &mut self.connections[slot]) else {
            return;
        };
        let Some(path) = connection.path.filter(|_| !connection.session.has_ended()) else {
            return;
        };
        if !self.paths.all[path].probed.contains(&id) {
            return;
        }
        let state = connection.socket.state();
        let (path, Connection { session, socket, .. }) = (&mut self.paths.all[path], connection);
        let round_trip = session.freshness.round_trip(&state);
        if round_trip < path.round_trip
            || id == path.nearest
            || !path.probed.contains(&path.nearest)
        {
            (path.round_trip, path.nearest) = (round_trip, id);
        }
        path.watch.set_pacing(Pacing::new(path.round_trip, 1));
        // A node without privileges gets no answer, and so concludes nothing.
        if session
            .freshness
            .probe(now, socket, &state, path.pacing().at(round_trip))
            .unwrap_or(false)
        {
            self.paths.proofs.insert((now, id));
        }
    }

    fn prove(&mut self, now: Instant, id: u64) {
        let Some(connection) = self.slot_of(id).map(|slot| &mut self.connections[slot]) else {
            return;
        };
        let Some(path) = connection.path.filter(|_| !connection.session.has_ended()) else {
            return;
        };
        let (Connection { session, socket, .. }, watch) = (connection, self.paths.watch(path));
        // The station would take it for the reply to its next write, which the doubt drops.
        if session.lacks_ids() && session.freshness.has_stranded_reply(watch, socket) {
            return self.reset(now, slot_in(id));
        }
        let look_at = session.prove(now, watch, socket);
        self.paths.proofs.extend(look_at.unwrap_or(Some(now + PROBE_INTERVAL)).map(|at| (at, id)));
    }
}

fn pop_due<T: Ord>(timers: &mut BTreeSet<(Instant, T)>, now: Instant) -> Option<T> {
    timers.first().filter(|it| it.0 <= now)?;
    timers.pop_first().map(|it| it.1)
}
