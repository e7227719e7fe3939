//! All that a node says about itself.
//!
//! It travels as JSON between nodes and commands of different versions, so a new field needs a
//! default. Counts run from the start of the process.

use std::collections::BTreeMap;

use qgate_cell::{AddressStatus, CellStatus, NoReceipt, Traffic};
use qgate_chain::level::Levels;
use qgate_config::revision::RevisionId;
use qgate_config::{Address, Edition};
use qgate_paths::Path;
use serde::{Deserialize, Serialize};

use crate::{Histogram, LoopTime, LostTime};

/// One node at one moment.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Snapshot {
    /// The node's name.
    pub name: String,
    /// The program's version.
    pub version: String,
    /// The levels that it speaks. Versions before 0.7.0 don't say.
    pub levels: Option<Levels>,
    /// When the process started, in milliseconds of Unix time. Counts restart when it changes.
    pub started_ms: u64,
    /// The fingerprint of the plant file that the node runs on, as it is displayed.
    pub plant_digest: String,
    /// All the files that it runs on.
    pub edition: Edition,
    /// Equal on nodes that have the same roster.
    pub roster_digest: Option<String>,
    /// The revision that those files come from, if the plant has had any.
    pub revision: Option<RevisionId>,
    /// A setting of that revision which takes effect only with a restart.
    pub awaits_restart: Option<String>,
    /// Why the node refused the last change to the plant file, until it takes one up.
    pub reload_error: Option<String>,
    /// Why the node can't finish its part in a cell's move, until it has.
    pub move_error: Option<String>,
    /// Whether it is handing over its cells in order to stop.
    pub leaving: bool,
    /// What stops a late write from leaving the machine.
    pub fence: FenceMode,
    /// The disk that holds its data folder.
    pub disk: Disk,
    /// How long each flush of the write-ahead log took, without the node's own stalls.
    pub flushes: Histogram,
    /// The time in which it couldn't serve requests promptly.
    pub lost_time: LostTime,
    /// How each of its event loops has spent its time.
    pub loops: Vec<LoopTime>,
    /// The time of all its threads but those of searches, which give way to the rest.
    pub threads: LoopTime,
    /// How many cores it may use.
    pub cores: usize,
    /// The nodes that share a cell with it.
    pub peers: Vec<PeerSnapshot>,
    /// The cells that it guards.
    pub cells: Vec<CellSnapshot>,
    /// The cells that have left the plant file. It still copies, signs and repairs their chains.
    pub removed_cells: Vec<CellSnapshot>,
    /// The cells that it takes for new, and that no administrator has yet let it begin.
    pub awaiting_consent: Vec<String>,
    /// The cells in which it has heard no peer since its start, and so may have missed a revision.
    pub unbriefed: Vec<String>,
    /// Whether `read.token` lay beside its key when it last took up its files.
    pub has_read_token: bool,
    /// By how much its machine's clock is ahead of the time that it goes by, if its peers outvote it.
    pub clock_error_ms: Option<i64>,
    /// The peers that go by another time than it does, since no third clock decides between them.
    pub clock_disputes: Vec<String>,
    /// The connections that didn't get through at its addresses.
    pub blocked: Vec<qgate_address::Blocked>,
}

impl Snapshot {
    /// Whether it runs a revision of a higher number than `other`.
    pub fn is_ahead_of(&self, other: Option<RevisionId>) -> bool {
        self.revision.map(|id| id.number) > other.map(|id| id.number)
    }

    /// The cell of this name.
    pub fn cell(&self, name: &str) -> Option<&CellSnapshot> {
        self.cells.iter().find(|cell| cell.name == name)
    }

    /// The same, even if it has been removed.
    pub fn chain(&self, name: &str) -> Option<&CellSnapshot> {
        self.cells.iter().chain(&self.removed_cells).find(|cell| cell.name == name)
    }
}

/// What stops a late write from leaving the machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FenceMode {
    /// The kernel drops packets that are past their deadline.
    On,
    /// Every controller is on this machine, where no packet is lost and sent again.
    Loopback,
    /// Only the node's own clock checks and resets. If the plant file wants a fence, it's broken.
    #[default]
    Off,
}

impl FenceMode {
    /// The word in `qgate status` and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::On => "on",
            Self::Loopback => "loopback",
            Self::Off => "off",
        }
    }
}

/// The disk that holds a data folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Disk {
    /// The file system's size.
    pub total_bytes: u64,
    /// What the node may still use of it.
    pub free_bytes: u64,
    /// How long that lasts at the rate that history grows, if it is growing.
    pub days_left: Option<f64>,
}

/// A node's link to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PeerSnapshot {
    /// The other node's name.
    pub name: String,
    /// Whether the link is up.
    pub connected: bool,
    /// Whether the other node runs on a different plant file.
    pub plant_differs: bool,
    /// Why the link is down, if it is and that is known.
    pub error: Option<String>,
    /// What this node has sent on the link since it started.
    pub packets: Packets,
    /// Why the link can't repair lost packets by UDP, if it's up and can't.
    pub udp_error: Option<String>,
}

impl PeerSnapshot {
    /// Takes in another link if it leads to the same node, and says whether it does.
    pub fn absorb(&mut self, other: &Self) -> bool {
        if self.name == other.name {
            self.packets = self.packets + other.packets;
            self.udp_error = self.udp_error.take().or_else(|| other.udp_error.clone());
        }
        self.name == other.name
    }
}

/// The packets with data that one node has sent another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packets {
    /// All of them.
    pub sent: u64,
    /// Those that had to be sent again.
    pub lost: u64,
}

impl std::ops::Add for Packets {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { sent: self.sent + other.sent, lost: self.lost + other.lost }
    }
}

impl Packets {
    pub(crate) fn since(self, earlier: Self) -> Self {
        Self {
            sent: self.sent.saturating_sub(earlier.sent),
            lost: self.lost.saturating_sub(earlier.lost),
        }
    }
}

/// A node's view of one cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSnapshot {
    /// The cell's name.
    pub name: String,
    /// Its replication and counts.
    pub status: CellStatus,
    /// Whether an operator has released it on this node, which then only replicates it.
    #[serde(default)]
    pub released: bool,
    /// From arrival to sending, for each write that this node forwarded.
    #[serde(default)]
    pub waits: Histogram,
    /// How long the oldest unfinished flush of this node's copy has been under way.
    #[serde(default)]
    pub flushing_ms: u64,
    /// How many records of this node's copy lie under heads that two nodes have signed.
    #[serde(default)]
    pub signed: u64,
    /// Damage that this node has found in its copy and not yet repaired, a sentence each.
    #[serde(default)]
    pub damage: Vec<String>,
    /// The nodes that could show whether the cell is new, while this node doesn't know.
    #[serde(default)]
    pub awaited: Vec<String>,
    /// Whether this node's roster doesn't say if the cell has run.
    #[serde(default)]
    pub is_past_unknown: bool,
    /// Whether it waits for a loss to be accepted, and an archive was copied in since it started.
    #[serde(default)]
    pub has_unread_archive: bool,
    /// Its source address and floating addresses.
    #[serde(default)]
    pub addresses: Vec<AddressStatus>,
    /// Its controllers, in the order of the plant file.
    #[serde(default)]
    pub controllers: Vec<ControllerSnapshot>,
}

impl CellSnapshot {
    /// Whether the node's disk has stopped flushing, so that it counts for no quorum.
    pub fn is_stalled(&self) -> bool {
        self.flushing_ms >= 1000
    }
}

/// A node's view of one controller, and of the stations on that controller's port.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ControllerSnapshot {
    /// The controller's name.
    pub name: String,
    /// Its device's address, by the plant file that the node runs on.
    pub address: Option<Address>,
    /// Its port for stations, by the same file.
    pub port: Option<u16>,
    /// Whether its writes wait until this node can use the cell's source address.
    pub awaits_source: bool,
    /// This node's connection to it.
    pub line: LineState,
    /// This node's path to its machine, which is known without a connection.
    pub path: Path,
    /// Whether it has just answered a request of this node's.
    pub answering: bool,
    /// Whether it has answered none since this node began to need a connection.
    pub is_untried: bool,
    /// Whether requests have gone out for longer than its timeout, and none was answered.
    pub hung: bool,
    /// Whether it answered the latest writes with a gateway's word that the device is out of reach.
    pub gateway_fails: bool,
    /// Whether its connection was lately ended for one station's loss, perhaps at another's cost.
    pub has_hung_up: bool,
    /// The ranges of setpoints for want of which an interlock refuses starts, each with its size.
    pub lacking_setpoints: Vec<(String, u32)>,
    /// Whose they are, why they are in doubt and what to change, in a sentence or two each.
    pub setpoint_advice: Vec<String>,
    /// Whether it takes so long over each request that others may queue for it.
    pub is_slow: bool,
    /// The longest that it has lately taken over a request of this node's.
    pub answer_us: u64,
    /// How long it last took to give exception 11 for a dead unit.
    pub dead_unit_us: Option<u64>,
    /// What is wrong with it at present and what to do, such as the setting to change.
    pub diagnosis: Option<String>,
    /// Whether that rests only on the time of its answers, as this node has measured it.
    pub is_only_slow: bool,
    /// Which station was lately refused TLS at its port, and why.
    pub tls_refusal: Option<String>,
    /// The hosts whose writes were lately dropped, since nothing proved them young.
    pub unproved_hosts: Vec<std::net::IpAddr>,
    /// Those whose `run_once` writes were lately answered, and earned no receipt.
    pub without_receipts: BTreeMap<std::net::IpAddr, NoReceipt>,
    /// Its stations' connections that may write, and that this node can't afford to probe.
    pub past_budget: u64,
    /// What became of its requests while this node led.
    pub traffic: Traffic,
    /// Connections that this node has made to it.
    pub connects: u64,
    /// Requests that it didn't answer in time.
    pub timeouts: u64,
    /// Answers that were malformed, or matched no request.
    pub bad_answers: u64,
    /// Requests that the network lost on their way to it.
    pub lost_requests: u64,
    /// Answers that the network lost on their way back.
    pub lost_answers: u64,
    /// Packets that this node sent it to find or repair a loss.
    pub repair_packets: u64,
    /// Station connections that are open now.
    pub stations: u64,
    /// Malformed frames from stations.
    pub malformed: u64,
    /// Polls that the station rules forbid.
    pub polls_denied: u64,
    /// Requests that the rules forbid, which `rules = "report"` let through.
    pub reported: u64,
}

/// A node's connection to a controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LineState {
    /// The node needs none, as on a follower.
    #[default]
    Idle,
    /// It is connected.
    Up,
    /// It needs one, and can't get it.
    Down,
}
