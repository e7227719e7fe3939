//! The notes on a floating address's connections, by which they outlive their holder.
//!
//! The holder posts them to both peers. Only the holder of the very next epoch may use them, and only once.
//! It then knows every write of the old epoch that can run, since those precede its own record in the log.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::fast::FixedState;
use qgate_chain::Origin;
use qgate_consensus::{
    CellKey, Consensus, Instant, Log, PATIENCE, PEERS, PeerIndex, Priority, wire,
};
use qgate_modbus::Span;
use qgate_station::{LoggedWrite, NotedConnection, Reading};

use super::{CellPeers, Floating};
use crate::config::ControllerId;
use crate::host::Host;
use crate::request::{Event, HolderClock, Inheritance};
use crate::wire::{Message, Noting};

/// An heir looks for logged writes among so many records. One that is older can't run in any case.
const SEARCHED_MAX: u64 = 1 << 14;
/// The clocks may drift apart by a hundredth of this, which makes a copy seem as much older.
const CLOCK_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Notes {
    /// Each peer's connections, by their slots there.
    kept: [HashMap<u32, Kept, FixedState>; 2],
    /// A peer has missed some of this node's notes, and gets no more until they begin anew.
    is_behind: [bool; 2],
    clocks: [HolderClock; 2],
    /// When this node last told the peers of its own.
    clock_told_at: Instant,
}

struct Kept {
    epoch: u64,
    /// What the records of its writes call it.
    name: (u64, u32),
    notes: NotedConnection,
}

impl Notes {
    pub(super) fn handle_behind(&mut self, peer: PeerIndex) {
        self.is_behind[peer] = true;
    }

    /// Whether a peer has `stations`, and an heir could carry on all of them.
    pub(super) fn has_all(&self, peer: PeerIndex, stations: &BTreeSet<SocketAddr>) -> bool {
        let whole = self.kept[peer].values().filter(|it| it.notes.is_whole());
        let whole = BTreeSet::from_iter(whole.map(|it| it.notes.station()));
        !stations.is_empty() && stations.is_subset(&whole)
    }

    /// Forgets a peer's connections, since some of their notes may be lost.
    pub(super) fn forget(&mut self, peer: PeerIndex) {
        self.kept[peer] = HashMap::default();
    }
}

impl Floating {
    pub(in crate::gate) fn handle_noting(
        &mut self,
        (peer, incarnation): (PeerIndex, u64),
        slot: u32,
        noting: Noting<'_>,
    ) {
        let kept = &mut self.notes.kept[peer];
        match noting {
            Noting::Next(note) => {
                kept.get_mut(&slot).into_iter().for_each(|it| it.notes.follow(note))
            }
            Noting::First { epoch, number, note } => {
                let (name, notes) = ((incarnation, number), NotedConnection::new(*note));
                kept.insert(slot, Kept { epoch, name, notes });
            }
            Noting::Last => _ = kept.remove(&slot),
            Noting::Anew => self.notes.forget(peer),
            Noting::Clock([theirs, ours]) => {
                self.notes.clocks[peer] = HolderClock { incarnation, theirs, ours };
            }
        }
    }

    /// Tells both peers of the connection in `slot`.
    pub(in crate::gate) fn post_noting(
        &mut self,
        host: &mut qgate_consensus::Host,
        (cell, consensus): (CellKey, &Consensus),
        slot: u32,
        noting: &Noting<'_>,
    ) {
        let is_seen = match noting {
            Noting::Next(it) => {
                !it.sent.is_empty() || it.reading.is_some_and(|it| !it.bytes.is_empty())
            }
            // The station may see more at any moment.
            Noting::Last => true,
            _ => false,
        };
        let (now, priority) =
            (host.instant(), if is_seen { Priority::Urgent } else { Priority::Lazy });
        if now >= self.notes.clock_told_at + CLOCK_GAP {
            self.notes.clock_told_at = now;
            self.post_noting(host, (cell, consensus), 0, &Noting::Clock([now; 2]));
        }
        for peer in PEERS {
            let link = host.link_mut(consensus.peer_id(peer));
            self.notes.is_behind[peer] |= !link.is_flowing();
            if self.notes.is_behind[peer] {
                continue;
            }
            let clock = link.clock();
            let noting = match *noting {
                Noting::Next(mut note) => {
                    note.reading.iter_mut().for_each(|Reading { at, .. }| *at = clock.convert(*at));
                    Noting::Next(note)
                }
                Noting::First { epoch, number, ref note } => {
                    let note = Box::new(note.converted(|at| clock.convert(at)));
                    Noting::First { epoch, number, note }
                }
                Noting::Clock([own, _]) => Noting::Clock([own, clock.convert(own)]),
                Noting::Last => Noting::Last,
                Noting::Anew => Noting::Anew,
            };
            let message = Message::Noting { address: self.address, slot, noting };
            wire::put_message(link.outbox(priority), cell, &message);
        }
    }

    /// Has the notes begin anew for a peer that has missed some, and drops those that no heir can use.
    pub(super) fn follow_notes(&mut self, CellPeers { host, consensus, cell }: &mut CellPeers) {
        let oldest = self.taking.former.map_or(self.epoch, |it| it.0);
        for peer in PEERS {
            self.notes.kept[peer].retain(|_, it| it.epoch >= oldest);
            let link = host.link_mut(consensus.peer_id(peer));
            if self.notes.is_behind[peer] && link.is_flowing() {
                self.notes.is_behind[peer] = false;
                let (address, noting) = (self.address, Noting::Anew);
                let message = Message::Noting { address, slot: 0, noting };
                wire::put_message(link.outbox(Priority::Lazy), *cell, &message);
                host.events.push_back(Event::Renote(ControllerId { cell: *cell, slot: self.slot }));
            }
        }
    }

    /// Hands the shard the former holder's connections, as this node begins to serve. Returns their
    /// stations, since those must not be reset.
    pub(super) fn inherit(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        controller: ControllerId,
    ) -> Vec<SocketAddr> {
        let Some((epoch, Some(peer))) = self.taking.former.take() else { return Vec::new() };
        // Unlike the peer's liveness, this makes no allowance for a pause of this node.
        let heard_at = host.link(consensus.peer_id(peer)).lease.ends_at() - host.timing.lease();
        let heard_at = heard_at.min(host.instant());
        let kept = self.notes.kept[peer].extract_if(|_, it| it.epoch == epoch).map(|it| it.1);
        let mut kept = Vec::from_iter(kept.filter(|it| it.notes.is_whole()));
        // A station that has timed out would take the answer for that of its next request.
        if kept.is_empty() || host.instant() >= heard_at + PATIENCE {
            return Vec::new();
        }
        kept.sort_unstable_by_key(|it| it.name);
        let (stations, logged) = (
            kept.iter().map(|it| it.notes.station()).collect(),
            find_logged(consensus.log(), &kept),
        );
        for (Kept { notes, name: (process, number), .. }, logged) in kept.into_iter().zip(logged) {
            let (holder, clock) = (consensus.peer_id(peer), self.notes.clocks[peer]);
            let name = qgate_chain::Connection { process, number };
            let inheritance =
                Box::new(Inheritance { name, notes, holder, heard_at, logged, clock });
            host.events.push_back(Event::Inherit { controller, inheritance });
        }
        stations
    }
}

/// For each of these connections, which are sorted by name, its writes from its oldest open request on.
fn find_logged(log: &Log, kept: &[Kept]) -> Vec<Vec<LoggedWrite>> {
    let mut found = vec![Vec::new(); kept.len()];
    let from = log.base().max(log.len().saturating_sub(SEARCHED_MAX));
    for (index, entry) in (from..).zip(log.since(from)) {
        if Origin::of_write(entry.body).is_some_and(|it| it.incarnation == kept[0].name.0)
            && let Some((_, write)) = log.write_at(index)
            && let Some(session) = write.session
            && let Ok(place) = kept.binary_search_by_key(&session.number, |it| it.name.1)
            && let notes = &kept[place].notes
            && write.station == notes.station()
            && session.ordinal.wrapping_sub(notes.first_open()).cast_signed() >= 0
        {
            let (number, changes) = (session.ordinal, Span::changed_by(write.pdu));
            found[place].push(LoggedWrite { number, index, unit: write.unit, changes });
        }
    }
    found
}
