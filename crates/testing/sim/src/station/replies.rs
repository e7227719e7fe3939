//! What a station makes of the bytes that it gets, and of a connection's end.

use qgate_modbus::{Frame, rtu};

use super::Ids;
use crate::clock::{Time, between, ms, us};
use crate::env::{Action, Env, trace};
use crate::history::Seen;

impl Env {
    /// Takes what a node has sent in one call.
    pub(crate) fn handle_replies(&mut self, connection: usize, written_at: Time, mut bytes: &[u8]) {
        let ids = self.history.connections[connection].ids;
        while !bytes.is_empty() {
            let frame = match ids {
                Ids::Rtu => rtu::Frame::parse_reply(bytes)
                    .ok()
                    .flatten()
                    .map(|it| (0, it.pdu, it.wire_len())),
                _ => Frame::parse(bytes)
                    .ok()
                    .flatten()
                    .map(|it| (it.transaction, it.pdu, it.wire_len())),
            };
            let Some((transaction, pdu, len)) = frame else {
                let is_garbled =
                    self.settings.links.garbled > 0.0 || self.settings.oddities.is_some();
                return assert!(is_garbled, "connection {connection} got {bytes:02x?}");
            };
            let request = self.match_reply(connection, transaction, pdu[0]);
            trace!(self, "connection {connection} takes {pdu:02x?} for request {request:?}");
            let seen = Seen { at: self.now, written_at, transaction, pdu: pdu.into(), request };
            if let Some(request) = request {
                self.history.requests[request].heard = !seen.is_refusal();
            }
            self.history.connections[connection].replies.push(seen);
            bytes = &bytes[len..];
        }
    }

    /// Has a station learn that the node has closed or reset a connection.
    pub(crate) fn handle_end(&mut self, connection: usize) {
        let state = &mut self.connections[connection];
        if std::mem::take(&mut state.is_read) {
            self.history.connections[connection].broken_at = Some(self.now);
        }
        self.stations[state.station].leave(connection);
        let awaited = state.awaited.clone();
        if !awaited.is_empty() {
            let noticed = self.now + between(&mut self.rng, us(100), ms(10));
            awaited.into_iter().for_each(|request| self.at(noticed, Action::GiveUp { request }));
        }
    }

    /// The request that a station takes a reply for, which it then awaits no longer.
    fn match_reply(&mut self, connection: usize, transaction: u16, function: u8) -> Option<usize> {
        let awaited = &mut self.connections[connection].awaited;
        let tickets = || awaited.iter().map(|&it| self.history.requests[it].ticket);
        let place = match self.history.connections[connection].ids {
            Ids::ByOrder | Ids::Rtu => 0,
            // Only a script has such a station keep two requests open under one id.
            _ => tickets()
                .position(|it| (it.transaction, it.function) == (transaction, function & 0x7f))
                .or_else(|| tickets().position(|it| it.transaction == transaction))?,
        };
        awaited.remove(place)
    }
}
