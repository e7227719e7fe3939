//! Faults, and what each one cost.

use std::collections::BTreeSet;
use std::path::Path;

use clap::ValueEnum;
use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use crate::clock::{from_seconds, now_ns, to_seconds};
use crate::error::{Context, Result};
use crate::kind::Kind;

/// Something done to some nodes. Times are in seconds since 1970.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What was done, such as `pause`.
    pub kind: String,
    /// The nodes, by name or by host.
    pub nodes: Vec<String>,
    /// When it began.
    pub start: f64,
    /// When the plant had got over it. Writes lost until then count against it.
    pub end: f64,
    /// A time throughout which no cell with two of these nodes can have had a quorum.
    #[serde(default)]
    pub disabled: Option<[f64; 2]>,
    /// A time throughout which it was in force. The checker allows for a cut or a stall only with this.
    #[serde(default)]
    pub lasted: Option<[f64; 2]>,
    /// When it had surely been undone, and any node that it ended was started again.
    #[serde(default)]
    pub mended: Option<f64>,
}

/// What one fault cost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultScore {
    /// The fault.
    pub fault: Fault,
    /// In the cells that one of its nodes led, or whose leader is not known.
    pub led: Harm,
    /// In the cells where its nodes only followed.
    pub followed: Harm,
}

/// What a fault cost in some cells.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Harm {
    /// How many cells.
    pub cells: u64,
    /// For the stations on the other nodes.
    pub survivors: Loss,
    /// For the stations on the fault's nodes.
    pub own: Loss,
    /// For the stations on the last node, while the fault disabled the other two.
    #[serde(default)]
    pub alone: Loss,
    /// The longest that a controller went without a write, from the time that a station on
    /// another node had one for it.
    pub longest_gap_ms: f64,
    /// The longest unbroken run of lost writes to one controller, from the stations on the
    /// fault's nodes or from the others.
    pub outage_ms: f64,
}

/// Some stations' writes during a fault.
#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Loss {
    /// How many were scheduled.
    pub scheduled: u64,
    /// How many no controller received.
    pub lost: u64,
    /// How many the log has as `in_doubt`.
    pub in_doubt: u64,
    /// How many of their polls got no answer.
    pub polls_lost: u64,
}

impl Fault {
    /// A fault that begins now. Its end is still to be set.
    pub fn begin(kind: Kind, nodes: Vec<String>) -> Self {
        let now = to_seconds(now_ns());
        let (disabled, lasted, mended) = Default::default();
        Self { kind: kind.to_string(), nodes, start: now, end: now, disabled, lasted, mended }
    }

    /// Reads a file with one fault a line, in JSON.
    pub fn read_all(path: &Path) -> Result<Vec<Self>> {
        let text = std::fs::read(path).or_cannot_at("read", path)?;
        let faults = serde_json::Deserializer::from_slice(&text).into_iter();
        faults.collect::<Result<_, _>>().or_cannot_at("parse", path)
    }

    /// Its kind, if that is one that a campaign makes.
    pub(crate) fn known_kind(&self) -> Option<Kind> {
        Kind::from_str(&self.kind, false).ok()
    }

    pub(crate) fn was_in_force_at(&self, time: f64) -> bool {
        self.lasted.is_some_and(|[from, until]| (from..until).contains(&time))
    }

    pub(crate) fn overlaps(&self, from_ns: u64, until_ns: u64) -> bool {
        from_seconds(self.start) < until_ns && from_ns < from_seconds(self.end)
    }

    /// Whether the two can be one fault, as two hosts timed it.
    fn coincides_with(&self, other: &Self) -> bool {
        self.kind == other.kind
            && self.start <= other.end
            && other.start <= self.end
            && BTreeSet::from_iter(&self.nodes) == BTreeSet::from_iter(&other.nodes)
    }
}

impl FaultScore {
    /// The writes that stations on surviving nodes lost in `harm`, as milliseconds of their load.
    pub fn lost_ms(&self, harm: &Harm) -> f64 {
        let share = harm.survivors.lost as f64 / harm.survivors.scheduled.max(1) as f64;
        share * (self.fault.end - self.fault.start) * 1000.0
    }

    /// Adds other cells' scores. Two faults that one report tells apart stay apart.
    pub(super) fn merge_all(all: &mut Vec<Self>, others: Vec<Self>) {
        let mut unmatched: BTreeSet<_> = (0..all.len()).collect();
        for other in others {
            let distance = |&known: &usize| (all[known].fault.start - other.fault.start).abs();
            let nearest = (unmatched.iter().copied())
                .filter(|&known| all[known].fault.coincides_with(&other.fault))
                .min_by(|a, b| distance(a).total_cmp(&distance(b)));
            match nearest.and_then(|known| unmatched.take(&known)) {
                Some(known) => all[known].merge(&other),
                None => all.push(other),
            }
        }
    }

    fn merge(&mut self, other: &Self) {
        self.fault.start = self.fault.start.min(other.fault.start);
        self.fault.end = self.fault.end.max(other.fault.end);
        self.led.merge(&other.led);
        self.followed.merge(&other.followed);
    }
}

impl Harm {
    /// For all the stations.
    pub fn all(&self) -> Loss {
        let mut all = self.survivors;
        all += self.own;
        all
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.cells += other.cells;
        self.survivors += other.survivors;
        self.own += other.own;
        self.alone += other.alone;
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        self.outage_ms = self.outage_ms.max(other.outage_ms);
    }
}
