//! What an engine is told about its plant, and the names by which callers refer to its parts.

use std::time::Duration;

use qgate_chain::Hash;
use serde::{Deserialize, Serialize};

/// Names a cell in the engine, on the wire and on disk. It derives from the cell's name, so it
/// doesn't change when other cells come and go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Another node, as numbered by [`Engine::add_peer`](crate::Engine::add_peer).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub usize);

/// One controller, as numbered by [`Engine::controller`](crate::Engine::controller). The number
/// stays the same for as long as its cell is in the engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ControllerId {
    /// The cell that it belongs to.
    pub cell: CellId,
    pub(crate) slot: usize,
}

/// One cell of the plant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellConfig {
    /// The cell's name.
    pub name: String,
    /// Its three nodes, this one among them, in order of succession. The first leads when all is
    /// well, so rotate the order from cell to cell to spread the work.
    pub members: [String; 3],
    /// Its controllers.
    pub controllers: Vec<ControllerConfig>,
}

/// One controller of a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ControllerConfig {
    /// The controller's name.
    pub name: String,
    /// How long a poll may wait its turn, and how long the device may take to answer.
    pub timeout: Duration,
    /// Whether a node without a leader may poll it over a connection of its own.
    pub polls_without_leader: bool,
}

/// The plant's deadline, and the times that follow from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// A write reaches its controller within this time of its arrival, or never.
    pub deadline: Duration,
    /// The least time from the start of one flush to the start of the next.
    pub flush_gap: Duration,
    /// The least time between two packets to one peer.
    pub packet_gap: Duration,
}

impl CellId {
    /// The id of the cell with this name.
    pub fn of(name: &str) -> Self {
        Self(Hash::ZERO.link(name.as_bytes()).tag())
    }
}

impl Timing {
    /// Self-clocking flushes and packets under `deadline`.
    pub fn new(deadline: Duration) -> Self {
        Self { deadline, flush_gap: Duration::ZERO, packet_gap: Duration::ZERO }
    }

    /// The part of the deadline that is left for the wire to the controller.
    pub fn wire_margin(&self) -> Duration {
        self.deadline / 10
    }

    /// How long after its arrival a write may still leave a node.
    pub fn cutoff(&self) -> Duration {
        self.deadline - self.wire_margin()
    }

    /// How much sooner than the cutoff a write must leave for a controller that is this far away.
    ///
    /// The wire gets a whole round trip, half for the way and half for delays. It never gets over
    /// half the deadline, so that one slow handshake can't stop the requests that would correct it.
    pub fn head_start(&self, round_trip: Duration) -> Duration {
        round_trip.min(self.deadline / 2).saturating_sub(self.wire_margin())
    }

    /// The longest silence that is put down to a stall of the network, and not to a fault.
    pub fn stall_max(&self) -> Duration {
        self.deadline * 4
    }

    /// The longest that a link stays silent. Outcomes wait for it too, hence the cap.
    pub fn beat(&self) -> Duration {
        (self.deadline / 10).min(Duration::from_millis(50))
    }

    /// The silence after which a peer is taken for lost. It leaves half the deadline for an
    /// election and a commit, so a write that arrived as its leader died is still forwarded.
    pub fn suspicion(&self) -> Duration {
        self.deadline * 2 / 5
    }
}
