//! What an engine is told about its plant, and the names by which callers refer to its parts.

use qgate_consensus::{CellId, CellKey};
pub use qgate_device::{ControllerConfig, DeviceId, Meaning, RepeatRules};

/// One controller, as numbered by [`Engine::controller`](crate::Engine::controller). The number
/// stays the same for as long as its cell is in the engine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ControllerId {
    pub(crate) cell: CellKey,
    pub(crate) slot: usize,
}

/// One cell of the plant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellConfig {
    /// The cell's name.
    pub name: String,
    /// Its three nodes, this one among them, in order of succession. The first leads when nothing
    /// speaks for another, so rotate the order from cell to cell to spread the work.
    pub members: [String; 3],
    /// Its controllers.
    pub controllers: Vec<ControllerConfig>,
}

impl ControllerId {
    /// The cell that it belongs to.
    pub fn cell(self) -> CellId {
        self.cell.id
    }

    /// Its cell's place in the engine, and its own in the cell. Both count up from 0.
    pub fn position(self) -> (usize, usize) {
        (self.cell.number.0 as usize, self.slot)
    }
}
