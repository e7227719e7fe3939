//! What the interlocks must know of the stations' connections.

use qgate_chain::{Connection, Missing, SetpointNews};
use qgate_consensus::{Journal, Now};
use qgate_types::EntryId;

use super::Engine;
use crate::config::ControllerId;
use crate::replica::Replica;
use crate::request::ConnectionNews;

impl<J: Journal> Engine<J> {
    /// Whether a controller's device has any.
    pub fn has_interlocks(&self, id: ControllerId) -> bool {
        self.device(id).is_some_and(|it| it.config.interlocks.is_some())
    }

    /// The setpoints that must be written again, if a controller's interlock has refused a start.
    pub fn lacking_setpoints(&self, id: ControllerId) -> Option<Vec<Missing>> {
        let Replica { consensus, gate, .. } = self.cells.get(id.cell.number)?;
        gate.egress.lacking_setpoints(consensus, id.slot)
    }

    /// What the chain calls the connection `id`, if that has had a setpoint.
    pub fn name_of(&self, id: u64) -> Option<Connection> {
        let member = self.host.sessions.peek(id).filter(|it| it.has_setpoint)?;
        let chain = self.cells.get(member.controller.cell.number)?.consensus.log().applied();
        let (process, number) = (self.host.identity.incarnation, EntryId::number_of(id));
        (chain.version() >= 8).then_some(Connection { process, number })
    }

    /// Has the chain told the `news` of the connection `id`, if an interlock may go by that. Says no if
    /// it can't yet follow all of that connection's writes.
    pub fn handle_connection(&mut self, now: Now, id: u64, news: ConnectionNews) -> bool {
        let (cell, mut is_told) = (self.host.sessions.lend(id).0.controller.cell, false);
        self.traffic(now, cell.number, |Replica { consensus, gate, .. }, host| {
            let cell = (consensus.log(), &gate.egress.controllers);
            is_told = gate.ingress.note_connection(host, cell, id, news);
        });
        is_told
    }

    /// Has it told that this node has been cut off from a controller's stations, or has returned.
    pub fn handle_cut(&mut self, now: Now, id: ControllerId, news: &SetpointNews) {
        self.traffic(now, id.cell.number, |it, host| {
            it.gate.ingress.note_setpoints(host, &it.gate.egress.controllers[id.slot].config, news)
        });
    }
}
