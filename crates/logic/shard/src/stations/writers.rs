//! Tells the engine which stations that have written are still there, for the drives' watchdogs.

use std::collections::BTreeMap;
use std::time::Duration;

use qgate_cell::{ControllerId, Engine, Instant, Journal, Sessions};
use qgate_config::Caller;
use qgate_device::Presence;
use qgate_station::Socket;

use super::endpoint::Endpoint;
use super::{Network, Stations};

const ROLL_CALL_GAP: Duration = Duration::from_secs(1);

type Writer = (ControllerId, Presence);

#[derive(Default)]
pub(super) struct Writers {
    /// Those that are gone, until the engine has been told.
    gone: Vec<Writer>,
    /// By their connections' ids, those that left open requests behind. A write among these enters its
    /// station as a writer again.
    lingering: BTreeMap<u64, Writer>,
    roll_call_at: Instant,
}

impl Writers {
    pub(super) fn handle_closed(&mut self, id: u64, writer: Writer, lingers: bool) {
        self.gone.push(writer);
        self.lingering.extend(lingers.then_some((id, writer)));
    }
}

impl<N: Network> Stations<N> {
    pub(super) fn report_writers(&mut self, engine: &mut Engine<impl Journal>) {
        while let Some(id) = engine.sessions().wound_up.pop() {
            // It may be back from the same port.
            if let Some(writer) = self.writers.lingering.remove(&id)
                && !self.present_writers(engine.sessions()).contains(&writer)
            {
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
            for (controller, presence) in self.present_writers(engine.sessions()) {
                engine.handle_writer(now, controller, presence);
            }
            engine.call_roll(now);
        }
    }

    pub(super) fn writer_of(&self, endpoint: &Endpoint<N>) -> Writer {
        let (plan, station) = (&self.ports[endpoint.port].plan, endpoint.station);
        let caller = Caller::new(station.ip(), endpoint.socket.carrier().certificate());
        let is_listed = plan
            .plant
            .commanders(&plan.settings)
            .is_none_or(|mut all| all.any(|it| it.has(caller)));
        let may_command = is_listed && endpoint.identity.may_write();
        (plan.controller, Presence { station: station.into(), may_command, has_left: false })
    }

    fn present_writers(&self, sessions: &Sessions) -> Vec<Writer> {
        let writing = self.endpoints.iter().filter(|(_, it)| sessions[it.id].has_written());
        writing.map(|(_, it)| self.writer_of(it)).collect()
    }
}
