//! Tells the engine which stations that have written are still there, for the drives' watchdogs.

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_cell::{ControllerId, Engine, Instant, Journal};
use qgate_config::Caller;
use qgate_device::Presence;
use qgate_station::Socket;

use super::connection::Connection;
use super::{Network, Stations};

const ROLL_CALL_GAP: Duration = Duration::from_secs(1);

type Writer = (ControllerId, Presence);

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
        for (controller, presence) in self.writers.gone.drain(..) {
            let presence = Presence { has_left: true, ..presence };
            engine.handle_writer(self.network.now(), controller, presence);
        }
        if self.now >= self.writers.roll_call_at {
            self.writers.roll_call_at = self.now + ROLL_CALL_GAP;
            let now = self.network.now();
            for (controller, presence) in self.present_writers() {
                engine.handle_writer(now, controller, presence);
            }
            engine.call_roll(now);
        }
    }

    pub(super) fn writer_of(&self, connection: &Connection<N>) -> Writer {
        let (plan, station) = (&self.ports[connection.port].plan, connection.station);
        let caller = Caller::new(station.ip(), connection.socket.carrier().certificate());
        let is_listed = plan
            .plant
            .commanders(&plan.settings)
            .is_none_or(|mut all| all.any(|it| it.has(caller)));
        let may_command = is_listed && connection.identity.as_ref().is_none_or(|it| it.may_write());
        (plan.controller, Presence { station: station.into(), may_command, has_left: false })
    }

    fn present_writers(&self) -> impl Iterator<Item = Writer> {
        let writing = self.connections.iter().filter(|(_, it)| it.session.has_written());
        writing.map(|(_, it)| self.writer_of(it))
    }
}
