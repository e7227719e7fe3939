//! The writes that a controller received late, by where their time went.

use std::fmt::{self, Formatter};

use serde::{Deserialize, Serialize};

use super::Distribution;

/// Each late write is in one of `way_in`, `way_out` and `left_late`: the worst that it may be in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LateWrites {
    /// Provably received within the deadline of their arrival at the node.
    pub way_in: u64,
    /// Left the node in time, but may have been received over a deadline after their arrival.
    pub way_out: u64,
    /// Of those, the ones that would be in `way_in` if a record's time were the exact arrival.
    pub way_out_doubted: u64,
    /// How long the gate had held each in `way_out`, as the log has it.
    pub way_out_in_gate: Distribution,
    /// The most that each can have taken from its arrival to the controller's receipt.
    pub way_out_from_arrival: Distribution,
    /// Left the node late, or at a time that no log has.
    pub left_late: u64,
    /// Of all three classes, the ones that the log itself marks as late.
    pub marked: u64,
}

impl LateWrites {
    pub(super) fn merge(&mut self, other: &Self) {
        self.way_in += other.way_in;
        self.way_out += other.way_out;
        self.way_out_doubted += other.way_out_doubted;
        self.way_out_in_gate.merge(&other.way_out_in_gate);
        self.way_out_from_arrival.merge(&other.way_out_from_arrival);
        self.left_late += other.left_late;
        self.marked += other.marked;
    }
}

impl fmt::Display for LateWrites {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { way_in, way_out, way_out_doubted, left_late, .. } = self;
        writeln!(
            f,
            "Late         {way_in} on the way in: received within the deadline of reaching the node"
        )?;
        writeln!(
            f,
            "{:13}{way_out} on the way out: left in time, but not shown to be received within it",
            ""
        )?;
        if *way_out > 0 {
            let held = [("least", 0.0), ("p10", 0.1), ("p50", 0.5), ("p90", 0.9), ("most", 1.0)];
            let held = held.map(|(name, quantile)| {
                let held_ms = self.way_out_in_gate.quantile_ms(quantile).unwrap_or(f64::INFINITY);
                format!("{name} {held_ms:.1}")
            });
            let worst_ms = self.way_out_from_arrival.slowest_ms();
            writeln!(f, "{:15}the gate held them, in ms: {}", "", held.join(", "))?;
            writeln!(f, "{:15}the worst took at most {worst_ms:.1} ms from its arrival", "")?;
            writeln!(
                f,
                "{:15}{way_out_doubted} would count as the way in if the log's times were exact",
                ""
            )?;
        }
        writeln!(f, "{:13}{left_late} left the node late, or at a time that is not logged", "")?;
        writeln!(f, "{:13}{} of them all are marked as late in the log", "", self.marked)
    }
}
