//! Whether a refusal can have crossed its station's next request under that id.
//!
//! The station would then take it for that request's, so a write must not run.

use std::collections::VecDeque;

use crate::Socket;
use crate::ids::RECENT;

/// The last refusals of writes, each until its id comes again.
#[derive(Default)]
pub(crate) struct Refusals(VecDeque<Refusal>);

struct Refusal {
    id: u16,
    /// A count of the connection's bytes that ends with it.
    end: u64,
    /// How many segments the kernel had repeated before it left, unless it was overdue by then.
    repeats: Option<u32>,
}

impl Refusals {
    pub(crate) fn push(&mut self, socket: &mut impl Socket, id: u16, end: u64, is_in_time: bool) {
        self.0.drain(..self.0.len().saturating_sub(RECENT as usize));
        self.0.push_back(Refusal { id, end, repeats: is_in_time.then(|| socket.state().repeats) });
    }

    /// Takes a frame's id, and says whether a refusal under it may have been on its way meanwhile.
    /// A frame that `was_kept` may be older than any.
    pub(crate) fn may_cross(&mut self, socket: &mut impl Socket, id: u16, was_kept: bool) -> bool {
        let place = self.0.iter().position(|it| it.id == id);
        place.and_then(|it| self.0.remove(it)).is_some_and(|it| {
            let state = socket.state();
            was_kept || state.bytes_acknowledged < it.end || it.repeats != Some(state.repeats)
        })
    }
}
