//! The path of a poll, once its [connection's order](super::order) has released it. It isn't
//! logged, so it needs only the way to the leader and its controller's queue.

use qgate_chain::Origin;
use qgate_consensus::{Consensus, PeerId};

use super::Gate;
use super::order::OpenPoll;
use super::relay::Route;
use crate::config::ControllerId;
use crate::dispatch::{Asker, Poll, Requester};
use crate::host::Host;
use crate::request::{Event, Pdu, Reply, Ticket};
use crate::wire::{Message, RelayedPoll};

impl Gate {
    pub(crate) fn handle_poll_result(
        &mut self,
        host: &mut Host,
        poll: Poll,
        answer: Option<&[u8]>,
    ) {
        let slot = poll.controller.slot;
        self.controllers[slot].queue.handle_poll_ended(host.instant(), &poll);
        while let Some(asker) = self.controllers[slot].queue.pop_served(&poll) {
            self.reply_to_poll(host, asker, answer);
        }
    }

    /// Sends a poll of this node's own station down the route. If that leads nowhere, the poll is
    /// released again when the route changes.
    pub(super) fn pass_on_poll(&mut self, host: &mut Host, consensus: &Consensus, poll: OpenPoll) {
        let OpenPoll { turn, ticket: Ticket { connection, unit, .. }, slot, .. } = poll;
        let config = &self.controllers[slot].config;
        let term = match self.route() {
            Route::Leader { peer: Some(leader), term } => {
                let (controller, pdu) = (&config.name, &poll.pdu);
                let poll =
                    RelayedPoll { term, turn, host: poll.host, connection, controller, unit, pdu };
                let link = host.link_mut(consensus.peer_id(leader));
                return link.post(self.cell, &Message::Poll(poll));
            }
            Route::Leader { peer: None, term } if consensus.is_open_in(term) => term,
            Route::Direct if config.polls_without_leader => 0,
            _ => return,
        };
        let requester = Requester { peer: None, origin: host.origin(turn) };
        let asker = Asker { requester, host: poll.host, connection, term };
        self.queue_poll(host, slot, unit, poll.pdu, asker);
    }

    pub(super) fn handle_relayed_poll(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        peer: PeerId,
        poll: RelayedPoll<'_>,
    ) {
        let RelayedPoll { term, turn, connection, controller, unit, pdu, .. } = poll;
        let incarnation = host.link(peer).incarnation().expect("it has been heard");
        let requester =
            Requester { peer: Some(peer), origin: Origin { incarnation, sequence: turn } };
        let asker = Asker { requester, host: poll.host, connection, term };
        match self.controllers.slot_of(controller) {
            _ if !consensus.is_open_in(term) => {}
            None => self.reply_to_poll(host, asker, None),
            Some(slot) => self.queue_poll(host, slot, unit, Pdu::from_slice(pdu), asker),
        }
    }

    pub(super) fn reply_to_poll(&mut self, host: &mut Host, asker: Asker, answer: Option<&[u8]>) {
        let Asker { requester: Requester { peer, origin }, connection, term, .. } = asker;
        let Origin { incarnation, sequence: turn } = origin;
        match peer {
            None => self.end_poll(host, term, connection, turn, answer),
            Some(peer) => {
                let reply = Message::PollReply { term, connection, turn, answer };
                host.link_mut(peer).reply(incarnation, self.cell, &reply);
            }
        }
    }

    /// Ends a poll of this node's own station, unless it has gone another way since `term`.
    pub(super) fn end_poll(
        &mut self,
        host: &mut Host,
        term: u64,
        connection: u64,
        turn: u64,
        answer: Option<&[u8]>,
    ) {
        if self.route().term() == Some(term)
            && let Some(ticket) =
                self.order.end_poll(connection, turn, answer.map(|_| host.instant()))
        {
            self.answer_poll(host, ticket, answer);
        }
    }

    pub(super) fn answer_poll(&mut self, host: &mut Host, ticket: Ticket, answer: Option<&[u8]>) {
        self.counters.polls_unanswered += u64::from(answer.is_none());
        let reply = answer.map_or(Reply::Silence, |pdu| Reply::Answer(pdu.into()));
        host.events.push_back(Event::Reply { ticket, reply });
    }

    fn queue_poll(&mut self, host: &mut Host, slot: usize, unit: u8, pdu: Pdu, asker: Asker) {
        let (controller, turn) = (ControllerId { cell: self.cell, slot }, host.next_turn());
        let poll = Poll { controller, unit, pdu, asker, turn };
        let controller = &mut self.controllers[slot];
        let expires = host.instant() + controller.config.timeout;
        if let Some(refused) = controller.queue.push_poll(poll, expires) {
            self.reply_to_poll(host, refused, None);
        }
    }
}
