//! When a full node reads each connection.

use qgate_consensus::{Instant, Journal};
use qgate_types::Timetable;

use super::Engine;
use crate::gate::Route;

impl<J: Journal> Engine<J> {
    /// Sets the timetable, which the caller fits to its load.
    pub fn set_timetable(&mut self, timetable: Timetable) {
        self.host.timetable = timetable;
    }

    /// When to read the connection `id`, which has input `now`, if that should wait for the timetable.
    #[inline]
    pub fn reading_time(&self, now: Instant, id: u64) -> Option<Instant> {
        let timetable = Some(self.host.timetable).filter(|it| it.is_in_force())?;
        // Nothing would gather behind the request of a station that waits for each reply.
        let member = self.host.sessions.peek(id).filter(|it| it.session.is_pipeline())?;
        if !timetable.suits(member.session.timing().deadline) {
            return None;
        }
        let cell = member.controller.cell;
        let replica = self.cells.get(cell.number)?;
        let Route::Leader { peer, .. } = replica.gate.route() else { return None };
        let link = peer.map(|it| &self.host.links[replica.consensus.peer_id(it).0]);
        let leaders_time = link.map_or(now, |it| it.clock().convert(now));
        Some(now + timetable.wait_for_reading(leaders_time, cell.id))
    }
}
