//! The stations' own traffic: bursts, timeouts and retries. Unlike a script, a station knows only
//! what its own socket has shown it, and whether a process is running.

use std::sync::Arc;

use qgate_cell::TIMEOUT_MIN;

use super::{Ids, Parting, Sending, Station, WRITE_REGISTERS};
use crate::clock::{between, ms, us};
use crate::env::{Action, trace};
use crate::settings::{Load, Settings, pick};
use crate::world::World;

const WRITE_REGISTER: u8 = 6;
const VENDOR_FUNCTION: u8 = 0x41;
/// Each connection has a source port of its own, and the end of a run needs some too.
const OWN_CONNECTIONS_MAX: u16 = 65_000;

impl World {
    pub(crate) fn schedule_burst(&mut self, station: usize) {
        let wait = self.env.settings.load.gap.mul_f64(-(1.0 - self.env.rng.f64()).ln());
        self.env.after(wait, Action::Burst { station });
    }

    pub(crate) fn burst(&mut self, station: usize) {
        self.schedule_burst(station);
        if !self.is_sending(station) {
            return;
        }
        let (Station { ids, parting, connection, .. }, most) =
            (&self.env.stations[station], self.env.settings.load.burst);
        let (parting, mut last) = (*parting, None);
        let awaits_its_first = connection
            .map(|it| &self.env.connections[it])
            .is_some_and(|it| it.requests.len() == 1 && !it.awaited.is_empty());
        let sizes = match ids {
            // By the manual, a station that has not shown a pipeline sends nothing on a timer.
            Ids::ByOrder if awaits_its_first => return,
            Ids::Constant | Ids::ByMessage | Ids::Rtu => 1..=1,
            Ids::ByOrder => 2..=most.max(2),
            _ => 1..=most,
        };
        for _ in 0..self.env.rng.usize(sizes) {
            let pdu = self.draw_pdu(station);
            last = self.send_own(station, None, pdu).or(last);
        }
        last.into_iter().for_each(|request| self.part(request, parting));
    }

    /// Has a station stop waiting for a reply, if it still does, and perhaps try again.
    pub(crate) fn give_up(&mut self, request: usize) {
        let connection = self.env.history.requests[request].connection();
        let station = self.station_of(request);
        if !self.is_sending(station) || !self.env.connections[connection].awaited.contains(&request)
        {
            return;
        }
        let ids = self.env.stations[station].ids;
        let awaited = &mut self.env.connections[connection].awaited;
        // One that goes by order can't tell which reply is missing.
        let (given_up, kept) =
            awaited.iter().partition(|&&it| it == request || ids == Ids::ByOrder);
        *awaited = kept;
        trace!(self.env, "connection {connection} gives up the requests {given_up:?}");
        let keeps_id = !self.env.chance(self.env.settings.load.new_ids);
        // By the manual, such a station closes, and so does one that reuses an open id very soon.
        let is_hasty = self.env.settings.load.patience < TIMEOUT_MIN * 11 / 10;
        let id = self.env.history.requests[request].ticket.transaction;
        // A count that has begun afresh has yet to reach the id of a retry.
        let comes_again = ids.are_reused() || self.env.stations[station].transaction < id;
        let must_close = ids == Ids::ByOrder || is_hasty && (keeps_id || comes_again);
        let partings = [Parting::Closes, Parting::Resets, Parting::Stays, Parting::Stays];
        let parting = pick(&mut self.env.rng, &partings[..if must_close { 2 } else { 4 }]);
        let record = &mut self.env.history.connections[connection];
        if parting != Parting::Stays && record.closed_at.is_none() {
            record.timed_out_on = Some(request);
        }
        self.part(request, parting);
        if !self.env.chance(self.env.settings.load.resends) {
            return;
        }
        for request in given_up {
            let first = self.env.history.requests[request].clone();
            if first.is_write
                && let id = keeps_id.then_some(first.ticket.transaction)
                && let Some(again) = self.send_own(station, id, first.pdu)
            {
                self.env.history.requests[again].command = first.command;
            }
        }
    }

    /// If the request's id is still in use, the station holds it back, or opens another connection.
    fn send_own(&mut self, station: usize, id: Option<u16>, pdu: Arc<[u8]>) -> Option<usize> {
        let (state, requests) = (&self.env.stations[station], &self.env.history.requests);
        if let Some(current) = state.connection {
            let open = &self.env.connections[current];
            let transaction = id.unwrap_or(state.next_id(&pdu));
            let is_in_use = state.ids != Ids::ByOrder
                && open.awaited.iter().any(|&it| requests[it].ticket.transaction == transaction);
            let is_gone = match state.is_floating {
                true => self.process(open.process).is_none() && open.kept.is_none(),
                false => !self.takes_requests(open.process),
            };
            if is_in_use && !is_gone && id.is_none() && self.env.rng.bool() {
                return None;
            }
            if is_in_use || is_gone {
                self.leave(current, Parting::HalfCloses);
            }
        }
        let in_pieces = self.env.chance(self.env.settings.load.pieces);
        let gap = in_pieces.then(|| between(&mut self.env.rng, us(1), ms(3)));
        self.send_as(station, Sending { id, gap }, pdu)
    }

    fn is_sending(&self, station: usize) -> bool {
        let Station { port, is_floating, .. } = self.env.stations[station];
        self.loaded && port < OWN_CONNECTIONS_MAX && (is_floating || self.loads_own_addresses)
    }

    /// Writes fall on a few registers, so that some overlap and some don't, and often repeat.
    fn draw_pdu(&mut self, station: usize) -> Arc<[u8]> {
        let serial = self.serial();
        if self.env.settings.oddities.is_some() && self.env.rng.bool() {
            return crate::odd::request(&mut self.env.rng);
        }
        if self.env.chance(self.env.settings.load.polls) {
            return self.poll_pdu();
        }
        let (register, kind) = (self.env.rng.u8(..40), self.env.rng.u8(..10));
        let Load { padding, repeats, .. } = self.env.settings.load;
        // Each of those makes a watch forget all values.
        let has_vendor_functions = !self.env.settings.watch || register == 0;
        let Settings { interlocks, floating_addresses, .. } = &self.env.settings;
        let Station { last_write, ids, home, is_floating, .. } = &mut self.env.stations[station];
        let has_recipes =
            !interlocks.is_empty() && if *floating_addresses { *is_floating } else { *home == 0 };
        let pdu = match (kind, &*last_write) {
            (_, Some(last)) if matches!(ids, Ids::ByMessage | Ids::Wrapping) => last.clone(),
            (_, Some(last)) if kind < repeats => last.clone(),
            (_, last) if has_recipes => {
                let later = Settings::RECIPE
                    .into_iter()
                    .find(|&it| Some(it) > last.as_ref().map(|it| it[2]));
                let register = later.unwrap_or(Settings::RECIPE[0]);
                [&[WRITE_REGISTERS, 0, register, 0, 2, 4], &serial[..]].concat().into()
            }
            // In RTU, only a guess can say where such a frame ends.
            (2, _) if *ids != Ids::Rtu && has_vendor_functions => {
                [&[VENDOR_FUNCTION], &serial[..], &vec![0; padding]].concat().into()
            }
            (3..6, _) => [WRITE_REGISTER, 0, register, serial[2], serial[3]].into(),
            _ => [&[WRITE_REGISTERS, 0, register, 0, 2, 4], &serial[..]].concat().into(),
        };
        last_write.insert(pdu).clone()
    }
}
