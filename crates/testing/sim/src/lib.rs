//! A seeded simulator of one plant: three real engines, with virtual clocks, disks, links,
//! stations and controllers around them.
//!
//! A [`World`] runs the plant and suffers [`Fault`]s. It judges nothing, but writes down what
//! happened in a [`History`], which each checker in [`check`] then reads on its own. All chance
//! comes from one seed, so [`run_seed`] replays a failure exactly.
//!
//! Apart from all that, [`model`] searches every course of a simplified protocol.

#![forbid(unsafe_code)]

mod address;
pub mod check;
pub mod history;
pub mod model;

mod clock;
mod connection;
mod disk;
mod ending;
mod env;
mod fault;
mod field;
mod flushes;
mod kept;
mod machine;
mod moves;
mod name;
mod nemesis;
mod network;
mod odd;
mod peers;
mod ping;
mod process;
mod revision;
mod settings;
mod station;
mod tcp;
mod upgrade;
mod world;

pub use clock::{Time, ms, us};
pub use fault::{Fault, Moment};
pub use history::History;
pub use nemesis::{
    Failure, fuzz_seed, gateway_seed, healthy_seed, interlock_seed, keep_seed, lossy_seed,
    mixed_seed, odd_seed, repeat_seed, run_seed, scan_seed, slow_seed, watched_seed,
};
pub use network::LinkQuality;
pub use revision::Revision;
pub use settings::{Load, Settings};
pub use station::{Ids, Parting};
pub use world::World;

/// One of the three nodes, from 0 to 2. It stands for a position in the cells, which
/// outlives the processes, machines and names that hold it.
pub type NodeIndex = usize;

/// Every node.
pub const NODES: [NodeIndex; 3] = [0, 1, 2];

/// The two nodes other than `node`.
pub fn others(node: NodeIndex) -> [NodeIndex; 2] {
    [(node + 1) % 3, (node + 2) % 3]
}
