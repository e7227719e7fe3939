//! The stations whose reads go the same way as their writes.
//!
//! A device may keep something for each client, such as the number of a record that was just selected.
//! A client is a connection or an address to it. So a connection that has written keeps its polls with
//! the writes, and so does its whole host where further connections come from another address.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::writers::CALLS_MAX;
use crate::station_key::StationKey;

/// Beyond so many hosts, all count as having written.
const HOSTS_MAX: usize = 1024;
/// Beside a drive, a screen's polls must have left the writes before they can hide a commander's silence.
const CALLS_BESIDE_A_DRIVE: u8 = CALLS_MAX / 2;

#[derive(Default)]
pub(crate) struct Ways {
    /// Sorted, and each with the roll calls since it wrote or was named.
    connections: SmallVec<[(StationKey, u8); 2]>,
    hosts: BTreeSet<[u8; 3]>,
    /// Writes come from the cell's source address, and other connections from the node's own.
    pub(crate) differ_by_address: bool,
    /// The plant file names the stations that command the device.
    pub(crate) has_commanders: bool,
}

impl Ways {
    pub(super) fn note_write(&mut self, station: StationKey) {
        match self.place_of(station) {
            Ok(place) => self.connections[place].1 = 0,
            Err(place) => {
                self.connections.insert(place, (station, 0));
                self.hosts.extend((self.hosts.len() < HOSTS_MAX).then(|| station.host()));
            }
        }
    }

    /// Takes a node's word of a connection that has written, which `may_be_new` to this leader.
    pub(super) fn note_presence(&mut self, station: StationKey, may_be_new: bool) {
        if !self.has_commanders && (may_be_new || self.place_of(station).is_ok()) {
            self.note_write(station);
        }
    }

    /// Whether the polls of `station` must go on the connection for writes.
    pub(super) fn has(&self, station: StationKey) -> bool {
        match (self.differ_by_address, self.has_commanders) {
            (false, _) => self.place_of(station).is_ok(),
            (true, true) => self.connections.iter().any(|it| it.0.shares_host(station)),
            (true, false) => self.hosts.contains(&station.host()) || self.hosts.len() == HOSTS_MAX,
        }
    }

    pub(super) fn call_roll(&mut self) {
        let calls_max = if self.has_commanders { CALLS_BESIDE_A_DRIVE } else { CALLS_MAX };
        self.connections.iter_mut().for_each(|it| it.1 += 1);
        self.connections.retain(|it| it.1 < calls_max);
    }

    /// Notes the end of the connection for writes, and of whatever the device kept for it.
    pub(super) fn forget_connections(&mut self) {
        self.connections.clear();
    }

    pub(super) fn has_connections(&self) -> bool {
        !self.connections.is_empty()
    }

    fn place_of(&self, station: StationKey) -> Result<usize, usize> {
        self.connections.binary_search_by_key(&station, |it| it.0)
    }
}
