//! Tells the engine which stations that have written are still there, for the drives' watchdogs.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use qgate_cell::{ControllerId, Engine, Instant, Journal};

use super::{Network, Stations};

const ROLL_CALL_GAP: Duration = Duration::from_secs(1);

type Writer = (ControllerId, SocketAddr);

#[derive(Default)]
pub(super) struct Writers {
    /// Those that are gone, until the engine has been told.
    gone: Vec<Writer>,
    /// By their connections' ids, those that left requests behind, and how many have yet to end.
    /// A write among these enters its station as a writer again.
    lingering: BTreeMap<u64, (Writer, usize)>,
    /// Those whose last such request has just ended.
    gone_again: Vec<Writer>,
    roll_call_at: Instant,
}

impl Writers {
    pub(super) fn handle_closed(&mut self, id: u64, writer: Writer, outstanding: usize) {
        self.gone.push(writer);
        self.lingering.extend((outstanding > 0).then_some((id, (writer, outstanding))));
    }

    /// Notes the end of a request whose connection has been closed.
    pub(super) fn handle_orphan(&mut self, id: u64) {
        let Some((writer, outstanding)) = self.lingering.remove(&id) else { return };
        match outstanding - 1 {
            0 => self.gone_again.push(writer),
            rest => _ = self.lingering.insert(id, (writer, rest)),
        }
    }
}

impl<N: Network> Stations<N> {
    pub(super) fn report_writers(&mut self, engine: &mut Engine<impl Journal>) {
        while let Some(writer) = self.writers.gone_again.pop() {
            // It may be back from the same port.
            if self.present_writers().all(|it| it != writer) {
                self.writers.gone.push(writer);
            }
        }
        for (controller, station) in self.writers.gone.drain(..) {
            engine.handle_station_left(self.network.now(), controller, station);
        }
        if self.now >= self.writers.roll_call_at {
            self.writers.roll_call_at = self.now + ROLL_CALL_GAP;
            engine.call_roll(self.network.now(), self.present_writers());
        }
    }

    fn present_writers(&self) -> impl Iterator<Item = Writer> {
        let writing = self.connections.iter().filter(|(_, it)| it.session.has_written());
        writing.map(|(_, it)| (self.ports[it.port].plan.controller, it.station))
    }
}
