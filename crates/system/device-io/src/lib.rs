//! The kernel's sockets, for a [`Device`](qgate_device::Device).
//!
//! [`DeviceSockets`] makes the system calls and decides nothing. The line's logic is all in
//! `qgate-device`, which the simulator runs too.

mod departure;
mod keepalive;
mod repair;
mod resolver;
mod sockets;
mod sys;
mod transports;
mod udp;

use std::net::IpAddr;

use qgate_config::{FencePolicy, Plant};
use qgate_fence::{Fence, Policy};
pub use sockets::TcpSockets;
pub use sys::{set_handshake_retries, tcp_info, unacknowledged_bytes};
pub use transports::DeviceSockets;

/// Raises the fence on the way to each controller that `node` guards. This blocks.
///
/// A controller whose name doesn't resolve yet is fenced when it does, before it gets any traffic.
pub fn raise_fence(plant: &Plant, node: &str) -> Result<Fence, qgate_fence::Error> {
    let policy = match plant.fence {
        FencePolicy::Auto => Policy::Auto,
        FencePolicy::On => Policy::On,
        FencePolicy::Off => Policy::Off,
    };
    Fence::raise(policy, known_controllers(plant, node))
}

/// Extends `fence` to the addresses that the names of `node`'s controllers have come to stand for.
pub fn follow_names(fence: &Fence, plant: &Plant, node: &str) {
    known_controllers(plant, node).for_each(|address| drop(fence.cover(address)));
}

fn known_controllers<'a>(plant: &'a Plant, node: &'a str) -> impl Iterator<Item = IpAddr> + 'a {
    let controllers = plant.cells_of(node).flat_map(|cell| &cell.controllers);
    controllers.filter_map(|it| Some(qgate_names::known(&it.address).ok()?.ip()))
}
