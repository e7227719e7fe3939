//! Tells the engine when stations may have lost writes that no record shows, for the interlocks.

use std::collections::BTreeSet;

use qgate_cell::{ControllerId, Engine, Journal};
use qgate_chain::SetpointNews;
use qgate_station::Socket;

use super::endpoint::Endpoint;
use super::{Network, Stations};

impl<N: Network> Stations<N> {
    /// Reports the end of a connection that has written, unless its station chose that.
    pub(super) fn report_closed(&mut self, engine: &mut Engine<impl Journal>, it: &Endpoint<N>) {
        // A host that may not write must not be able to add records in this way.
        if it.identity.as_ref().is_none_or(|it| it.may_write())
            && !it.socket.carrier().is_udp()
            && !engine.sessions()[it.id].was_closed_in_order()
        {
            let controller = self.ports[it.port].plan.controller;
            engine.handle_way(self.network.now(), controller, &SetpointNews::Broken(it.station));
        }
    }

    /// Reports that the stations of the `chosen` controllers may have tried in vain to connect.
    pub(super) fn report_cut(
        &mut self,
        engine: &mut Engine<impl Journal>,
        chosen: impl Fn(ControllerId) -> bool,
    ) {
        let plans = self.ports.iter().map(|(_, it)| &it.plan);
        let guarded =
            plans.filter(|it| !it.settings.interlocks.is_empty() && chosen(it.controller));
        for controller in BTreeSet::from_iter(guarded.map(|it| it.controller)) {
            engine.handle_way(self.network.now(), controller, &SetpointNews::CutOff);
        }
    }
}
