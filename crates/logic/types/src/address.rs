//! What the engine and the node tell each other about the addresses that move between nodes.
//!
//! The engine decides who should hold each, and makes a [`Claim`]. The node does the holding, and
//! reports its [`Standing`].

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The ports of a source address that writes come from. Linux chooses none of them by itself.
pub const SOURCE_PORTS: std::ops::Range<u16> = 16_384..32_768;

/// A cell's addresses, as the plant file gives them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AddressConfig {
    /// The address from which the leader talks to the controllers.
    pub source: Option<IpAddr>,
    /// The one that it replaces, while the chain still has that and the node may speak for it.
    pub former_source: Option<IpAddr>,
    /// The controllers that get their writes from the leader's own address all the same.
    pub exempt: Vec<String>,
    /// Each floating address, with the name of its controller.
    pub floating: Vec<(IpAddr, String)>,
}

/// What this node wants of an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Claim {
    /// Nothing.
    #[default]
    None,
    /// To hold it if no other node does.
    Fallback {
        /// The node's place in the order of succession. Of two stand-ins, the first stays.
        rank: u8,
    },
    /// To serve the stations that still come, and to draw no others.
    Mute {
        /// That in which it became the holder.
        epoch: u64,
    },
    /// To hold it at once.
    Holder {
        /// Grows from each holder to the next.
        epoch: u64,
    },
}

/// How an address stands on this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Whether the node could hold it.
    pub readiness: Readiness,
    /// Whether it does.
    pub tenure: Tenure,
    /// Whether its kernel lets it hand connections over, and carry them on.
    pub repairs_sockets: bool,
    /// Whether it hears hosts ask for it.
    pub demand: Demand,
    /// Where it hears the controller, in a retrofit.
    pub side: Side,
}

/// Where a node hears a host that has a retrofitted controller's address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// Nowhere, or it has yet to look on both networks.
    #[default]
    Unknown,
    /// Only on the isolated network.
    Isolated,
    /// On the stations' network, past the gate.
    Stations,
}

/// What a node knows of a cell while it is in touch with the cell's leader.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    /// How many records its log has, committed or not.
    pub len: u64,
    /// It has fetched its last record, so more may be on their way.
    pub may_be_fetching: bool,
    /// Whether the chain has this node's list of controllers.
    pub has_own_list: bool,
    /// The floating addresses whose controllers two nodes hear on the isolated side, and none on the other.
    pub isolated: Vec<IpAddr>,
}

/// What a node has lately heard of the questions that hosts broadcast for an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    /// Nothing, or only from hosts that don't hear it.
    #[default]
    None,
    /// Some host has asked.
    Asked,
    /// One keeps asking, and has shown that it hears this node.
    Insistent,
}

impl Demand {
    /// How long a question counts.
    pub const MEMORY: Duration = Duration::from_secs(5);
}

/// Whether a node could hold an address, worst first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Readiness {
    /// Not until an operator acts.
    Unable,
    /// Not at present: it's checking that the address is free, or its cable is out.
    #[default]
    Waiting,
    /// It could.
    Ready,
    /// Other software has assigned the address to its machine, so stations go there anyway.
    Assigned,
}

/// Whether a node holds an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tenure {
    /// It doesn't.
    #[default]
    None,
    /// It claims it, but hears a later holder on the network.
    Outranked,
    /// It has announced it, and some controller has yet to answer.
    Announced,
    /// It holds it.
    Held,
}

/// Where a controller's writes must come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteSource {
    /// The node's own address.
    #[default]
    Own,
    /// The cell's source address, which this node can't use yet. Meanwhile only polls are sent.
    Pending,
    /// The cell's source address and this controller's port. A handshake from there proves that
    /// the controller has dropped every earlier leader's connection from there.
    Shared(SocketAddr),
}

/// One address of a cell, for operators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressStatus {
    /// The address.
    pub address: IpAddr,
    /// Its controller, or none for the source address.
    pub controller: Option<String>,
    /// Whether this node holds it and serves on it.
    pub is_held: bool,
    /// Why this node can't use it, worded to follow the address.
    pub trouble: Option<String>,
    /// In a retrofit, its controller still answers for it on the stations' network.
    #[serde(default)]
    pub awaits_cable: bool,
    /// The chain has named a holder for it, so its controller has been behind the gate.
    #[serde(default)]
    pub was_held: bool,
}
