//! The plant as it is, which differs from its file while a move is pending or a cell is removed.

use std::path::{Path, PathBuf};

use super::{Roster, RosterError};
use crate::{Cell, Plant};

impl Roster {
    /// Whether nothing shows that a cell's chain is on other nodes than the plant file names.
    pub fn is_as_planned(&self, cell: &Cell) -> bool {
        self.members(&cell.name).into_iter().flatten().all(|member| cell.has_node(member))
    }

    /// Puts each cell on the nodes that hold its chain, even if `plant` lacks one of them.
    pub fn locate(&self, plant: &mut Plant) {
        for cell in plant.cells.iter_mut().filter(|cell| !self.is_as_planned(cell)) {
            self.members(&cell.name).into_iter().for_each(|nodes| cell.nodes.clone_from(nodes));
        }
    }
}

impl Plant {
    /// The setting `keys` of a plant `file`, whatever mistakes its other lines have.
    pub fn keys_named_in(file: &Path) -> PathBuf {
        let setting =
            |line: &str| Some(line.parse::<toml::Table>().ok()?.get("keys")?.as_str()?.into());
        let text = crate::text::read(file).unwrap_or_default();
        text.lines().find_map(setting).unwrap_or(Self::default().keys)
    }

    /// Puts each cell on the nodes that hold its chain, by the key folder's roster.
    pub fn placed(mut self) -> Result<Self, RosterError> {
        Roster::load(&self.keys)?.unwrap_or_default().locate(&mut self);
        Ok(self)
    }

    /// Checks that the cells can share their nodes, now that some aren't where the file has them.
    /// Given a `node`, only its cells count, since its roster may be old for others.
    pub fn check_placement(&self, node: Option<&str>) -> Result<(), RosterError> {
        let mut plant = self.clone();
        plant.cells.retain(|cell| node.is_none_or(|node| cell.has_node(node)));
        plant.check_sharing().map_err(|mistake| RosterError::Clash(mistake.message))
    }
}
