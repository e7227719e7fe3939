//! What a peer's numbers for its cells mean here.

use qgate_types::{CellId, CellNumber};

use crate::wire::PacketError;

/// A process that has added more cells than this, over its whole life, is broken.
const NUMBERS_MAX: usize = 1 << 20;

/// Indexed by the peer's number. While a plant file is being changed, the peer may have cells that
/// this node lacks.
#[derive(Default)]
pub struct Names(Vec<(Option<CellId>, Option<CellNumber>)>);

impl Names {
    pub fn define(
        &mut self,
        theirs: CellNumber,
        id: CellId,
        ours: Option<CellNumber>,
    ) -> Result<(), PacketError> {
        let place = theirs.0 as usize;
        if place >= NUMBERS_MAX {
            return Err(PacketError::Misbehaved("a cell has an impossible number"));
        }
        self.0.resize(self.0.len().max(place + 1), (None, None));
        self.0[place] = (Some(id), ours);
        Ok(())
    }

    /// Notes that this node has added a cell.
    pub fn handle_added(&mut self, id: CellId, ours: CellNumber) {
        self.0.iter_mut().filter(|it| it.0 == Some(id)).for_each(|it| it.1 = Some(ours));
    }

    pub fn ours(&self, theirs: CellNumber) -> Option<CellNumber> {
        self.0.get(theirs.0 as usize)?.1
    }
}
