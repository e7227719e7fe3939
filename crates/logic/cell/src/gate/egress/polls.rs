//! The path of a poll through the node that serves it. It isn't logged, so it needs only its
//! controller's queue.

use qgate_chain::Origin;
use qgate_consensus::{Consensus, PeerId};

use super::Egress;
use crate::config::ControllerId;
use crate::dispatch::{Asker, Poll, Requester, STANDSTILL_MAX};
use crate::host::Host;
use crate::request::Pdu;
use crate::wire::{Message, RelayedPoll};

impl Egress {
    pub(crate) fn handle_poll_result(
        &mut self,
        host: &mut Host,
        poll: Poll,
        answer: Option<&[u8]>,
    ) {
        let slot = poll.controller.slot;
        if answer.is_none() {
            let controller = &mut self.controllers[slot];
            controller.may_be_shut_until = host.instant() + 4 * controller.config.timeout;
        }
        self.controllers[slot].queue.handle_poll_ended(host.instant(), &poll);
        while let Some(asker) = self.controllers[slot].queue.pop_served(&poll) {
            self.reply_to_poll(host, asker, answer);
        }
    }

    pub(in crate::gate) fn handle_relayed_poll(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        peer: PeerId,
        poll: RelayedPoll<'_>,
    ) {
        let RelayedPoll { term, turn, connection, device, unit, pdu, lacks_ids, .. } = poll;
        let incarnation = host.link(peer).incarnation().expect("it has been heard");
        let requester =
            Requester { peer: Some(peer), origin: Origin { incarnation, sequence: turn } };
        let asker = Asker { requester, host: poll.host, connection, term, lacks_ids };
        match self.controllers.find(device, poll.slot) {
            _ if !consensus.is_open_in(term) => {}
            None => self.reply_to_poll(host, asker, None),
            Some(slot) => self.queue_poll(host, slot, unit, Pdu::from_slice(pdu), asker),
        }
    }

    pub(super) fn reply_to_poll(&self, host: &mut Host, asker: Asker, answer: Option<&[u8]>) {
        let Asker { requester, connection, term, .. } = asker;
        let turn = requester.origin.sequence;
        host.reply(self.cell, requester, &Message::PollReply { term, connection, turn, answer });
    }

    pub(in crate::gate) fn queue_poll(
        &mut self,
        host: &mut Host,
        slot: usize,
        unit: u8,
        pdu: Pdu,
        asker: Asker,
    ) {
        let (controller, turn) = (ControllerId { cell: self.cell, slot }, host.next_turn());
        let poll = Poll { controller, unit, pdu, asker, turn };
        let controller = &mut self.controllers[slot];
        let expires = host.instant() + controller.config.timeout;
        let patience =
            asker.lacks_ids.then(|| (host.instant(), STANDSTILL_MAX + controller.config.gap));
        if let Some(refused) = controller.queue.push_poll(poll, expires, patience) {
            return self.reply_to_poll(host, refused, None);
        }
        let leave_at = host.timing.polls_leave_at(host.instant());
        controller.queue.gather_polls(leave_at, controller.config.max_in_flight);
    }
}
