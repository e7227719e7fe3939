//! Makes room for all the sockets that a process may open, before any of them is in a hurry.

use std::fs::File;
use std::io;

use qgate_config::{Cell, Entrance, Plant};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::Error;
use crate::setup::Setup;
use crate::{peer_port, stations};

/// Station connections on one node, if the limit on open files allows.
const STATION_CONNECTIONS_MAX: usize = 16_384;
const STATION_CONNECTIONS_MIN: usize = 128;
/// More than a node opens. The kernel keeps eight bytes for each.
const TABLE_LEN_MAX: u64 = 1 << 15;

/// Raises the limit on open files as far as is allowed, and returns it.
///
/// It also grows the kernel's table of descriptors to that size. Linux would otherwise double the
/// table whenever it's full, and each time stop every thread that opens anything for an RCU grace
/// period. That takes tens of milliseconds, and comes just when a new leader dials its controllers.
pub fn make_room_for_files() -> io::Result<usize> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let limit = maximum.unwrap_or(u64::MAX);
    let last = limit.min(TABLE_LEN_MAX) - 1;
    rustix::io::fcntl_dupfd_cloexec(File::open("/")?, last as i32)?;
    Ok(limit as usize)
}

/// The lowest limit on open files under which `node` starts.
pub fn files_needed(plant: &Plant, node: &str) -> usize {
    const RESERVED: usize = 192;
    const RESERVED_PER_CELL: usize = 4;
    const RESERVED_PER_CONTROLLER: usize = 3;

    let per_cell = |cell: &Cell| {
        let entrances =
            cell.controllers.iter().flat_map(|it| plant.node(node).map(|node| it.entrances(node)));
        // TLS has a listener and a doorbell.
        let beside_tcp =
            |it: Entrance| usize::from(it.takes_udp) + 2 * usize::from(it.tls_port.is_some());
        RESERVED_PER_CELL
            + RESERVED_PER_CONTROLLER * cell.controllers.len()
            + entrances.flatten().map(beside_tcp).sum::<usize>()
    };
    let own = RESERVED
        + plant.cells_of(node).map(per_cell).sum::<usize>()
        + qgate_pass::Passer::files_max(plant, node);
    // Any host can hold these, with no key at all.
    let for_tls = plant.station_ca.as_ref().map_or(0, |_| stations::HANDSHAKES_MAX);
    let strangers = qgate_admin::CONNECTIONS_MAX + peer_port::FILES_MAX + for_tls;
    own + strangers + STATION_CONNECTIONS_MIN
}

/// How many station connections a `limit` on open files leaves room for. Stations never get them
/// all, or they could keep the log from opening its next file.
pub(crate) fn room_for_stations(setup: &Setup, limit: usize) -> Result<usize, Error> {
    let needed = files_needed(&setup.plant, &setup.name);
    let spare = limit.checked_sub(needed).ok_or(Error::OpenFiles { needed, limit })?;
    Ok(spare.saturating_add(STATION_CONNECTIONS_MIN).min(STATION_CONNECTIONS_MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_listener_of_udp_or_tls_needs_its_own_files() {
        let needed = |controller| {
            let node = qgate_config::Node { name: "a".into(), ..Default::default() };
            let nodes = ["a", "b", "c"].map(Into::into);
            let cell = Cell { nodes, controllers: vec![controller], ..Default::default() };
            files_needed(&Plant { nodes: vec![node], cells: vec![cell], ..Default::default() }, "a")
        };
        let plain = qgate_config::Controller {
            floating_address: Some([10, 0, 0, 1].into()),
            ..Default::default()
        };
        let full = qgate_config::Controller {
            udp_stations: Some(true),
            tls_port: Some(802),
            ..plain.clone()
        };
        assert_eq!(needed(full), needed(plain) + 6);
    }

    #[test]
    fn the_table_of_descriptors_need_never_grow_again() {
        let limit = make_room_for_files().unwrap() as u64;
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= limit.min(TABLE_LEN_MAX));
    }
}
