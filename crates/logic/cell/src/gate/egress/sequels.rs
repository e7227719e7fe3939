//! Takes the answer that follows exception 5 back to the node where its request arrived.
//!
//! The exception ends the request, since many devices say no more. So the way back is kept apart.

use std::time::Duration;

use qgate_consensus::micros;

use super::Egress;
use crate::dispatch::{RequestId, Requester};
use crate::host::Host;
use crate::station_key::StationKey;
use crate::wire::{Message, Relayed};

/// One station's part in a request. A shared poll has several.
pub(super) struct WayBack {
    request: RequestId,
    requester: Requester,
    /// What its controller's work clock read at the last reply.
    worked: Duration,
}

impl Egress {
    /// Keeps the way back to `requester`, if more may follow `answer`.
    pub(super) fn expect_sequel(
        &mut self,
        host: &Host,
        slot: usize,
        (request, requester, station): (RequestId, Requester, StationKey),
        answer: &[u8],
    ) {
        self.controllers[slot].queue.expect_sequel(host.instant(), (request, station), answer);
        let work = &self.controllers[slot].work;
        self.acknowledged.note(answer, || WayBack { request, requester, worked: work.read(host) });
    }

    pub(crate) fn handle_sequel(
        &mut self,
        host: &mut Host,
        slot: usize,
        request: RequestId,
        pdu: &[u8],
    ) {
        self.controllers[slot].queue.handle_sequel(request, pdu);
        let worked = self.controllers[slot].work.read(host);
        self.acknowledged.follow(
            pdu,
            |it| it.request == request,
            |it| {
                let of = match (request, it.requester.origin.sequence) {
                    (RequestId::Write(_), sequence) => Relayed::Write { sequence },
                    (RequestId::Poll(_), turn) => Relayed::Poll { turn },
                };
                let worked_us = micros(worked - std::mem::replace(&mut it.worked, worked));
                host.reply(self.cell, it.requester, &Message::Sequel { of, pdu, worked_us });
            },
        );
    }
}
