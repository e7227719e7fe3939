//! The path of a poll through the node that serves it. It isn't logged, so it needs only its
//! controller's queue.

use std::time::Duration;

use qgate_chain::Origin;
use qgate_consensus::{CellKey, Consensus, PeerId, micros};
use qgate_device::{Asker, Meaning, Poll, ReadPdu, RequestId, Requester};

use super::Egress;
use crate::gate::revisions::Revisions;
use crate::host::Host;
use crate::wire::{Message, Relayed, RelayedPoll};

impl Egress {
    pub(crate) fn handle_poll_result(
        &mut self,
        host: &mut Host,
        slot: usize,
        poll: &Poll,
        answer: Option<&[u8]>,
    ) {
        for (asker, worked) in self.controllers[slot].end_poll(host.clock(), poll, answer) {
            let end = answer.map_or(PollEnd::Ignored, |pdu| PollEnd::Answered(pdu, worked));
            reply_to_poll(host, self.cell, asker, end);
        }
    }

    /// Takes the answer that follows exception 5 back to where its request arrived, even a write's.
    pub(crate) fn handle_sequel(
        &mut self,
        host: &mut Host,
        slot: usize,
        request: RequestId,
        pdu: &[u8],
    ) {
        self.controllers[slot].handle_sequel(host.clock(), (request, pdu), |requester, worked| {
            let of = match (request, requester.origin.sequence) {
                (RequestId::Write(_), sequence) => Relayed::Write { sequence },
                (RequestId::Poll(_), turn) => Relayed::Poll { turn },
            };
            host.reply(
                self.cell,
                requester,
                &Message::Sequel { of, pdu, worked_us: micros(worked) },
            );
        });
    }

    pub(in crate::gate) fn handle_relayed_poll(
        &mut self,
        host: &mut Host,
        chain @ (consensus, _): (&Consensus, &Revisions),
        peer: PeerId,
        poll: RelayedPoll<'_>,
        outlasts_route: bool,
    ) {
        let RelayedPoll { route, turn, connection, device, unit, pdu, .. } = poll;
        let incarnation = host.link(peer).incarnation().expect("it has been heard");
        let requester =
            Requester { peer: Some(peer), origin: Origin { incarnation, sequence: turn } };
        let asker = Asker {
            requester,
            station: poll.station,
            connection,
            route,
            worked: Duration::ZERO,
            outlasts_route,
        };
        match self.controllers.find(device, poll.slot) {
            _ if !consensus.is_open_in(consensus.term()) => {}
            None => reply_to_poll(host, self.cell, asker, PollEnd::Lost),
            Some(slot) => self.queue_poll(host, chain, (slot, poll.meaning), unit, pdu, asker),
        }
    }

    pub(in crate::gate) fn queue_poll(
        &mut self,
        host: &mut Host,
        (consensus, revisions): (&Consensus, &Revisions),
        (slot, meaning): (usize, Meaning),
        unit: u8,
        pdu: impl AsRef<[u8]>,
        asker: Asker,
    ) {
        if revisions.awaits_peers(host, consensus)
            || !revisions.passes_poll(consensus, meaning, pdu.as_ref())
        {
            return reply_to_poll(host, self.cell, asker, PollEnd::Lost);
        }
        let poll = Poll { turn: host.next_turn(), unit, pdu: ReadPdu::from_slice(pdu.as_ref()) };
        if let Some(refused) =
            self.controllers[slot].push_poll(host.clock(), &host.timing, poll, asker)
        {
            reply_to_poll(host, self.cell, refused, PollEnd::Lost);
        }
    }
}

pub(super) enum PollEnd<'a> {
    /// With the time for which its controller was at work.
    Answered(&'a [u8], Duration),
    /// Its controller gave no answer.
    Ignored,
    /// The gate gave it up.
    Lost,
}

pub(super) fn reply_to_poll(host: &mut Host, cell: CellKey, asker: Asker, end: PollEnd<'_>) {
    let (answer, worked_us, is_ignored) = match end {
        PollEnd::Answered(pdu, worked) => (Some(pdu), micros(worked), false),
        PollEnd::Ignored => (None, 0, true),
        PollEnd::Lost => (None, 0, false),
    };
    let Asker { requester, connection, route, .. } = asker;
    let turn = requester.origin.sequence;
    let reply = Message::PollReply { route, connection, turn, answer, worked_us, is_ignored };
    host.reply(cell, requester, &reply);
}
