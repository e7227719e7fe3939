//! Revisions of the plant, whose rules follow from their numbers.

use qgate_cell::{CellRevision, Meaning, RevisionRef, Rulebook, Verdict};
use qgate_chain::{Hash, WallTime, Write};

use crate::process::Input;
use crate::{NodeIndex, World};

/// The revision with this number. Each follows all with lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revision(pub u64);

impl Revision {
    /// Stands for the plant file before the first, which lists no stations.
    pub(crate) const FILES: Self = Self(0);
    /// It allows everything, so that a run can end on it.
    pub const LAST: Self = Self(12);

    /// What it calls every station, and what it says of `write`. Neighbours differ in both.
    pub fn ruling(self, write: &Write<'_>) -> (&'static str, Verdict) {
        let verdict = match (u64::from(write.transaction) + self.0) % 5 {
            _ if self == Self::FILES => return ("", Verdict::Allowed),
            0 if self != Self::LAST => Verdict::Denied,
            1 => Verdict::Reported,
            _ => Verdict::Allowed,
        };
        (["even", "odd"][self.0 as usize % 2], verdict)
    }
}

impl CellRevision for Revision {
    fn record(&self, time: WallTime) -> qgate_chain::Revision<'_> {
        let (hash, parent) = (Hash([self.0 as u8; 32]), Hash([self.0 as u8 - 1; 32]));
        qgate_chain::Revision { time, number: self.0, hash, parent, person: "admin", reason: "" }
    }

    fn follows(&self, earlier: RevisionRef) -> bool {
        earlier.number < self.0
    }
}

/// Every fourth revision opens one more port, at which no station comes. None changes a controller,
/// or has an authority for certificates.
impl Rulebook for Revision {
    fn admits(&self, _pedigree: &[u8]) -> bool {
        false
    }

    fn controllers(&self) -> usize {
        1
    }

    fn open_ports(&self) -> &[Meaning] {
        &[0, 1, 2, 3][..=self.0 as usize / 4]
    }

    fn lists(&self, _: Meaning, _controller: &str) -> bool {
        true
    }

    fn passes_poll(&self, _: Meaning, _pdu: &[u8]) -> bool {
        true
    }

    fn judge(&mut self, write: &Write<'_>) -> (&str, Verdict) {
        self.ruling(write)
    }
}

impl World {
    /// Has a node's process run a revision, if it has one. The next process must be told again.
    pub fn run_revision(&mut self, node: NodeIndex, revision: Revision) {
        self.give_to_machine(node, Input::RunRevision(revision));
    }

    /// Has it fetch one only to judge by.
    pub fn consult_revision(&mut self, node: NodeIndex, revision: Revision) {
        self.give_to_machine(node, Input::ConsultRevision(revision));
    }
}
