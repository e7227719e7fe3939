//! What is left of a process once a [`Summary`](crate::Summary) has forgotten its sequence.

use serde::{Deserialize, Serialize};

use crate::fields::{Origin, WallTime};

/// Far more nodes than a cell moves through while one of them is away.
const NODES_MAX: usize = 64;

/// The latest time among the writes, logged or counted, of each process and node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Writers {
    /// By the incarnation of each process that is remembered.
    remembered: Vec<(u64, WallTime)>,
    /// By node, for its forgotten processes.
    forgotten: Vec<(u64, WallTime)>,
}

impl Writers {
    pub(crate) fn note(&mut self, origin: Origin, time: WallTime) {
        raise(&mut self.remembered, origin.incarnation, time);
    }

    pub(crate) fn latest(&self, process: Origin) -> Option<WallTime> {
        self.remembered.iter().find(|it| it.0 == process.incarnation).map(|it| it.1)
    }

    pub(crate) fn forget(&mut self, process: Origin) {
        if let Some(place) = self.remembered.iter().position(|it| it.0 == process.incarnation) {
            raise(&mut self.forgotten, process.node(), self.remembered.remove(place).1);
            self.forgotten.drain(..self.forgotten.len().saturating_sub(NODES_MAX));
        }
    }

    /// Whether a write of this id and time could be that of a forgotten process.
    pub(crate) fn may_have_forgotten(&self, origin: Origin, time: WallTime) -> bool {
        self.forgotten.iter().any(|&(node, latest)| node == origin.node() && time <= latest)
            && self.latest(origin).is_none()
    }
}

fn raise(times: &mut Vec<(u64, WallTime)>, key: u64, time: WallTime) {
    match times.iter_mut().rfind(|it| it.0 == key) {
        Some((_, latest)) => *latest = time.max(*latest),
        None => times.push((key, time)),
    }
}
