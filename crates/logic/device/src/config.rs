//! What a cell is told about one of its controllers.

use std::time::Duration;

use compact_str::CompactString;
use qgate_chain::{Hash, Write};
use qgate_config::{Commanders, Interlocks};
use qgate_modbus::Span;
use qgate_repeats::Policy;
use qgate_types::Timing;
use serde::{Deserialize, Serialize};

/// One controller of a cell.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ControllerConfig {
    /// The controller's name.
    pub name: CompactString,
    /// What it is on every node, under any name. Its requests, queue and holds go by this.
    pub id: DeviceId,
    /// What its stations mean by it: at a node's own address and at a floating one, without TLS and with it.
    pub meanings: [[Meaning; 2]; 2],
    /// What the chain calls its connection. Its source port goes by this.
    pub device: String,
    /// A write reaches this controller within this time of its arrival, or never.
    pub deadline: Duration,
    /// The longest that a packet may lie in the network on its way there. It's zero on loopback
    /// behind the fence, where nothing lies in transit.
    pub transit_max: Duration,
    /// How long a poll may wait its turn, and how long the device may take to answer.
    pub timeout: Duration,
    /// How many requests it takes at once on a connection, and so in one packet.
    pub max_in_flight: usize,
    /// Whether a node without a leader may poll it over a connection of its own.
    pub polls_without_leader: bool,
    /// Whether it needs pauses or its replies lack ids, so that a change of leader can cost it requests.
    pub is_serial: bool,
    /// Whether a write to unit 0 is a broadcast, which gets no answer.
    pub broadcast_unit_0: bool,
    /// Which of its writes' repeats are held back.
    pub repeats: RepeatRules,
    /// The addresses where a change that no write explains is logged.
    pub watch: Vec<Span>,
    /// The stations whose loss it must see, unless that is every one that writes.
    pub commanders: Option<Commanders>,
    /// The starts that need their setpoints.
    pub interlocks: Option<Box<Interlocks>>,
}

/// What the plant file says of the repeats of one controller's writes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepeatRules {
    /// Its `repeat_window_ms`.
    pub window_max: Option<Duration>,
    /// The addresses where a repeat is one under any transaction id.
    pub run_once: Vec<Span>,
    /// Those where a read has side effects.
    pub logged_reads: Vec<Span>,
    /// Whether a dropped write gets exception 10.
    pub tells_of_drops: bool,
}

/// A digest of the way by which a request came, and of the device that this leads to. A rename leaves
/// it alone.
pub type Meaning = u64;

/// A device, and which of the cell's entries for it is meant if it has several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DeviceId {
    /// A hash of its address.
    pub address: [u8; 6],
    /// The port of the entry's stations.
    pub(crate) port: u16,
}

impl DeviceId {
    /// The entry whose stations use `port`, for the device that every node finds at `address`.
    pub fn new(address: &str, port: u16) -> Self {
        let [a, b, c, d, e, f, ..] = Hash::ZERO.link(address.as_bytes()).0;
        Self { address: [a, b, c, d, e, f], port }
    }

    /// Stands for its address under `name`. The high half of a layout's digest is the XOR of these.
    pub fn tag_with(self, name: &str) -> u32 {
        Hash::ZERO.link(&[&self.address[..], name.as_bytes()].concat()).tag() as u32
    }
}

impl RepeatRules {
    /// The rules for a write with this PDU.
    pub fn policy(&self, pdu: &[u8]) -> Policy {
        let touches = |spans: &[Span], span: Span| spans.iter().any(|it| it.overlaps(&span));
        let touched = || {
            let read = Span::read_after_write(pdu).filter(|&it| touches(&self.logged_reads, it));
            [Span::changed_by(pdu).or_else(|| Span::read_by(pdu)), read].into_iter().flatten()
        };
        let runs_once =
            !self.run_once.is_empty() && touched().any(|it| touches(&self.run_once, it));
        let Self { window_max, tells_of_drops, .. } = *self;
        Policy { window_max, runs_once, is_broadcast: false, tells_of_drops }
    }
}

impl ControllerConfig {
    /// The times that follow from this controller's deadline.
    pub fn timing(&self) -> Timing {
        Timing::new(self.deadline)
    }

    /// Whether it must see the loss of the station that sent `write`.
    pub fn is_commanded_by(&self, write: &Write<'_>) -> bool {
        self.commanders
            .as_ref()
            .is_none_or(|all| all.stations.iter().any(|it| it.has(write.into())))
    }
}

#[cfg(test)]
mod tests {
    use qgate_modbus::Table;

    use super::*;

    /// Bug 1602.
    #[test]
    fn run_once_covers_what_function_23_reads() {
        let run_once = vec![Span::new(Table::HoldingRegisters, 100, 1)];
        for (logged_reads, expected) in [(run_once.clone(), true), (Vec::new(), false)] {
            let rules =
                RepeatRules { run_once: run_once.clone(), logged_reads, ..RepeatRules::default() };
            let exchange = |read| rules.policy(&[23, 0, read, 0, 1, 0, 5, 0, 1, 2, 0, 0]).runs_once;
            assert_eq!([100, 101].map(exchange), [expected, false]);
        }
    }
}
