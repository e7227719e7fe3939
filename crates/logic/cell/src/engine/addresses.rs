//! The addresses that move between a cell's nodes.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use qgate_consensus::{CellId, Instant, Journal, Now, Phase};
use qgate_types::{AddressConfig, AddressStatus, Parcel, Sightings, Standing, WriteSource};

use super::Engine;
use crate::config::ControllerId;
use crate::gate::Route;
use crate::host::Host;
use crate::replica::Replica;

impl<J: Journal> Engine<J> {
    /// Replaces a cell's addresses. Call it straight after giving the cell its controllers.
    pub fn set_addresses(&mut self, now: Now, cell: CellId, config: AddressConfig) {
        self.control(now, cell, |it, host| {
            if let Some(revision) = it.gate.controllers_mut().list_addresses(&config) {
                it.set_revision(host, revision);
            }
            it.gate.addresses.configure(host, &it.gate.egress.controllers, config)
        });
    }

    /// Reports a change in how one of a cell's addresses stands on this node.
    pub fn handle_standing(&mut self, now: Now, cell: CellId, address: IpAddr, standing: Standing) {
        self.control(now, cell, |replica, host| {
            replica.gate.addresses.handle_standing(host, address, standing)
        });
    }

    /// Reports that a station's connection to a controller's floating address has opened or closed.
    /// The next holder resets those that are open.
    pub fn handle_station(
        &mut self,
        now: Now,
        ControllerId { cell, slot }: ControllerId,
        station: SocketAddr,
        is_open: bool,
    ) {
        self.traffic(now, cell.number, |Replica { consensus, gate, .. }, host| {
            gate.addresses.handle_station(host, consensus, slot, station, is_open);
        });
    }

    /// Sends a parcel, whose time is `at`, to the next holder of a controller's floating address.
    pub fn hand_over(&mut self, now: Now, controller: ControllerId, at: Instant, parcel: Parcel) {
        self.traffic(now, controller.cell.number, |Replica { consensus, gate, .. }, host| {
            gate.addresses.hand_over(host, consensus, controller.slot, at, parcel);
        });
    }

    /// Ends an [`Event::Drain`](crate::Event::Drain). If no connection `is_parked`, all go on as before.
    pub fn handle_drained(&mut self, now: Now, controller: ControllerId, is_parked: bool) {
        self.control(now, controller.cell.id, |Replica { consensus, gate, .. }, host| {
            gate.addresses.handle_drained(host, consensus, controller.slot, is_parked);
        });
    }

    /// Whether a write of this node's stations to a controller has yet to end.
    pub fn has_open_write(&self, ControllerId { cell, slot }: ControllerId) -> bool {
        self.cells
            .get(cell.number)
            .is_some_and(|it| it.gate.ingress.has_open_write(&self.host, slot))
    }

    /// Whether the stations of a controller's floating address have been told that it's here.
    pub fn is_announced(&self, ControllerId { cell, slot }: ControllerId) -> bool {
        self.cells.get(cell.number).is_some_and(|it| it.gate.addresses.is_announced(slot))
    }

    /// Reports when each host was last seen that has stopped answering probes at the floating
    /// addresses, and whether those `are_all` their hosts. Call it at each sweep.
    pub fn handle_silent_hosts(&mut self, seen_at: &BTreeMap<IpAddr, Instant>, are_all: bool) {
        let Some(&since) = seen_at.values().max() else { return };
        // The host may be down, so they take turns. All of a node's loops make the same choice.
        let turn = self.host.instant().since(Instant::default()).as_secs() as usize;
        let witness = *seen_at.keys().nth(turn % seen_at.len()).expect("it is in range");
        self.cells.disturb_all(&mut self.host, |Replica { consensus, gate, .. }, host| {
            gate.addresses.handle_silent_hosts(host, consensus, seen_at, witness);
            if are_all {
                gate.addresses.handle_silence(host, since);
            }
        });
    }

    /// How a cell's source address and floating addresses stand on this node.
    pub fn addresses(&self, cell: CellId) -> Vec<AddressStatus> {
        self.cells
            .find(cell)
            .map(|it| it.gate.addresses.statuses(&self.host, &it.consensus, it.gate.controllers()))
            .unwrap_or_default()
    }

    /// Where the cell's nodes hear its controllers, unless this node is out of touch with the chain.
    pub fn sightings(&self, cell: CellId) -> Option<Sightings> {
        let Replica { consensus, gate, .. } = self.cells.find(cell)?;
        let host: &Host = &self.host;
        let (log, chain) = (consensus.log(), consensus.log().applied());
        // Only the leader's link brings the records, and the other may come back first.
        let is_in_touch = match (consensus.term_start(), gate.route()) {
            (Some(first), _) => log.commit_len() > first && consensus.present(host).count() > 0,
            (None, Route::Leader { peer: Some(leader), .. }) => {
                consensus.is_alive(host, leader)
                    && consensus.phase() == Phase::Active
                    && consensus.is_matched()
            }
            _ => false,
        };
        let own_list = gate.controllers().digest();
        is_in_touch.then(|| Sightings {
            len: log.len(),
            may_be_fetching: !consensus.is_leader() && !consensus.is_attached(),
            has_own_list: chain.layout_at(chain.len()).is_none_or(|it| it.digest == own_list),
            isolated: gate.addresses.isolated(host, consensus),
        })
    }

    /// Where a controller's writes must come from. Ask before each turn of its line, since any
    /// commit can change it.
    pub fn write_source(&self, ControllerId { cell, slot }: ControllerId) -> WriteSource {
        let source = |it: &Replica| {
            it.gate.addresses.write_source(&it.consensus, it.gate.controllers(), slot)
        };
        self.cells.get(cell.number).map(source).unwrap_or_default()
    }
}
