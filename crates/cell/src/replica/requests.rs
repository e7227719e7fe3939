//! Stations' requests, on their way to the leader and back.

use qgate_chain::{Origin, Outcome, Record, Topic, WriteRef};

use super::{Replica, Role, SEATS};
use crate::config::ControllerId;
use crate::dispatch::{Poll, Sender};
use crate::host::Host;
use crate::queue::{Earlier, PollGate, QueuedPoll};
use crate::relay::{Outgoing, Payload, Route};
use crate::request::{Delivery, Request};
use crate::time::{Instant, drift};
use crate::wire::{self, Message, Miss, Neighbour, Offer, RelayedPoll};

/// A note's text is cut to this length.
const NOTE_BYTES_MAX: usize = 1024;

impl Replica {
    pub(crate) fn handle_write(&mut self, host: &mut Host, request: &Request<'_>) {
        let config = &self.controllers[request.controller.slot].config;
        let reply_by = request.arrival.instant + host.timing.deadline + config.timeout;
        let kept = self.relay.push_write(host, request, &config.name, reply_by);
        self.counters.writes += 1;
        self.counters.refused += u64::from(!kept);
    }

    pub(crate) fn handle_poll(&mut self, host: &mut Host, request: &Request<'_>) {
        let config = &self.controllers[request.controller.slot].config;
        let reply_by = request.arrival.instant + host.timing.deadline + config.timeout;
        let kept = self.relay.push_poll(host, request, reply_by);
        self.counters.polls += 1;
        self.counters.polls_unanswered += u64::from(!kept);
    }

    pub(crate) fn note(&mut self, host: &Host, topic: Topic, text: &str) {
        self.relay.push_record(&Record::Note {
            origin: host.origin(self.relay.next_sequence()),
            time: host.now.wall,
            topic,
            node: &host.identity.name,
            text: &text[..text.floor_char_boundary(NOTE_BYTES_MAX)],
        });
    }

    /// Tells all three nodes that the station of this node's write may resend it.
    pub(crate) fn handle_undelivered(
        &mut self,
        host: &mut Host,
        sequence: u64,
        delivery: Delivery,
    ) {
        let origin = host.origin(sequence);
        self.resends.undelivered(origin, delivery);
        let message = Message::Missed(Miss::Write(origin, delivery));
        for seat in SEATS {
            host.link_mut(self.seats[seat].peer).post(self.id, &message);
        }
    }

    pub(crate) fn handle_poll_result(
        &mut self,
        host: &mut Host,
        poll: Poll,
        answer: Option<&[u8]>,
    ) {
        if let Some(controller) = self.controllers.get_mut(poll.controller.slot) {
            controller.queue.tempo.finished(host.instant());
        }
        self.reply_to_poll(host, poll.sender, poll.term, answer);
    }

    /// Ends a poll that was never sent.
    pub(super) fn give_up_poll(&mut self, host: &mut Host, poll: Poll) {
        self.reply_to_poll(host, poll.sender, poll.term, None);
    }

    pub(crate) fn next_sequence(&self) -> u64 {
        self.relay.next_sequence()
    }

    /// Finds where requests go now.
    pub(super) fn choose_route(&mut self, host: &mut Host) {
        let old = self.relay.route();
        let new = match (&self.role, self.leading_peer(host), old) {
            (Role::Leader(_), ..) => Route::Leader { seat: None, term: self.ballot.term },
            (_, Some((seat, term)), _) => Route::Leader { seat: Some(seat), term },
            (_, None, Route::Leader { .. }) => Route::Waiting { since: host.instant() },
            // No sooner, since a second connection can cost a device its first.
            (_, None, Route::Waiting { since })
                if since + host.timing.deadline > host.instant() =>
            {
                old
            }
            (_, None, _) => Route::Direct,
        };
        if new != old {
            self.reroute(new);
        }
    }

    /// Serves the requests that stay on this node.
    pub(super) fn serve_locally(&mut self, host: &mut Host) {
        let route = self.relay.route();
        if matches!(route, Route::Leader { seat: None, .. } | Route::Direct) {
            while self.relay.has_outgoing() {
                self.serve_next_locally(host, route);
            }
        }
    }

    pub(super) fn reroute(&mut self, route: Route) {
        // Their senders offer them again, and would ignore answers from here.
        self.controllers.iter_mut().for_each(|controller| controller.queue.clear_polls());
        self.relay.reroute(route);
        self.claims.tell_all();
    }

    pub(super) fn sweep_requests(&mut self, host: &mut Host) {
        for sequence in self.relay.sweep(host, self.log.committed(), &mut self.counters) {
            self.handle_undelivered(host, sequence, Delivery::Missed);
        }
    }

    /// Sends the leader new requests, until `out` has grown to `limit`.
    pub(super) fn write_requests(
        &mut self,
        host: &Host,
        seat: usize,
        term: u64,
        out: &mut Vec<u8>,
        limit: usize,
    ) {
        while out.len() < limit
            && let Some(outgoing) = self.relay.next_outgoing(host)
        {
            let Outgoing { sequence, connection, neighbour, .. } = outgoing;
            let message = match *outgoing.payload {
                Payload::Record { deadline, lapse, ref body } => {
                    let theirs = host.link(self.seats[seat].peer).on_their_clock(deadline);
                    let deadline = if deadline > host.instant() { Ok(theirs) } else { Err(lapse) };
                    Message::Offer(Offer { term, connection, deadline, body })
                }
                Payload::Poll { slot, unit, ref pdu } => {
                    let controller = &self.controllers[slot].config.name;
                    Message::Poll(RelayedPoll {
                        term,
                        sequence,
                        connection,
                        neighbour,
                        controller,
                        unit,
                        pdu,
                    })
                }
            };
            wire::put_message(out, self.id, &message);
        }
    }

    pub(super) fn handle_relayed_poll(
        &mut self,
        host: &mut Host,
        seat: usize,
        poll: RelayedPoll<'_>,
    ) {
        let RelayedPoll { term, sequence, connection, neighbour, controller, unit, pdu } = poll;
        let Some(incarnation) = host.link(self.seats[seat].peer).incarnation() else { return };
        let sender =
            Sender { seat: Some(seat), origin: Origin { incarnation, sequence }, connection };
        if !self.is_open_in(term) {
            return;
        }
        let Some(slot) = self.slot_of(controller) else {
            return self.reply_to_poll(host, sender, term, None);
        };
        let controller = ControllerId { cell: self.id, slot };
        let gate = self.leaders_gate(sender, neighbour);
        self.queue_poll(
            host,
            Poll { controller, unit, pdu: pdu.into(), sender, term },
            neighbour,
            gate,
        );
    }

    pub(super) fn handle_polled(
        &mut self,
        host: &mut Host,
        term: u64,
        sequence: u64,
        answer: Option<&[u8]>,
    ) {
        let ended = self.relay.settle_poll(host, term, sequence, answer);
        self.counters.polls_unanswered += u64::from(ended && answer.is_none());
    }

    pub(super) fn reply_to_write(
        &mut self,
        host: &mut Host,
        sender: Sender,
        write: Option<WriteRef>,
        outcome: Outcome<&[u8]>,
    ) {
        let sequence = sender.origin.sequence;
        match sender.seat {
            None => self.relay.settle_write(host, sequence, outcome),
            Some(seat) => {
                self.reply(host, seat, sender, &Message::Settled { sequence, write, outcome })
            }
        }
    }

    fn reply_to_poll(&mut self, host: &mut Host, sender: Sender, term: u64, answer: Option<&[u8]>) {
        let sequence = sender.origin.sequence;
        match sender.seat {
            None => self.handle_polled(host, term, sequence, answer),
            Some(seat) => {
                self.reply(host, seat, sender, &Message::Polled { term, sequence, answer })
            }
        }
    }

    fn reply(&self, host: &mut Host, seat: usize, sender: Sender, message: &Message<'_>) {
        let link = host.link_mut(self.seats[seat].peer);
        // In a later incarnation, the same sequence is another station's request.
        if link.incarnation() == Some(sender.origin.incarnation) {
            link.post(self.id, message);
        }
    }

    fn serve_next_locally(&mut self, host: &mut Host, route: Route) {
        let Some(outgoing) = self.relay.next_outgoing(host) else { return };
        let Outgoing { sequence, connection, neighbour, neighbour_over_at, .. } = outgoing;
        let sender = Sender { seat: None, origin: host.origin(sequence), connection };
        match (outgoing.payload.clone(), route) {
            (Payload::Record { deadline, lapse, ref body }, Route::Leader { term, .. }) => {
                let deadline = if deadline > host.instant() { Ok(deadline) } else { Err(lapse) };
                self.handle_offer(host, None, Offer { term, connection, deadline, body })
                    .expect("this node made the record");
            }
            (Payload::Poll { slot, unit, pdu }, Route::Leader { term, .. })
                if self.is_open_in(term) =>
            {
                let controller = ControllerId { cell: self.id, slot };
                let gate = self.leaders_gate(sender, neighbour);
                self.queue_poll(
                    host,
                    Poll { controller, unit, pdu, sender, term },
                    neighbour,
                    gate,
                );
            }
            (Payload::Poll { slot, unit, pdu }, Route::Direct)
                if self.controllers[slot].config.polls_without_leader =>
            {
                let controller = ControllerId { cell: self.id, slot };
                let gate = matches!(neighbour, Neighbour::None | Neighbour::WriteBefore)
                    .then_some(PollGate::Until(neighbour_over_at));
                self.queue_poll(
                    host,
                    Poll { controller, unit, pdu, sender, term: 0 },
                    neighbour,
                    gate,
                );
            }
            _ => {}
        }
    }

    /// What a poll must wait for on the leader. There is no gate if it's too late for the poll: a
    /// write sent after it on its connection may already have taken effect.
    fn leaders_gate(&self, sender: Sender, neighbour: Neighbour) -> Option<PollGate> {
        match neighbour {
            Neighbour::None => Some(PollGate::Open),
            Neighbour::Overtaken => None,
            Neighbour::WriteAfter if self.has_logged(sender.origin) => None,
            Neighbour::WriteBefore | Neighbour::WriteAfter => Some(PollGate::Holds),
        }
    }

    fn queue_poll(
        &mut self,
        host: &mut Host,
        poll: Poll,
        neighbour: Neighbour,
        gate: Option<PollGate>,
    ) {
        // Without a leader nothing commits, and the gate alone keeps the order.
        let mut committed = if poll.term == 0 { 0 } else { self.awaited_by(poll.sender) };
        if let (Some(PollGate::Holds), Role::Leader(lead)) = (gate, &self.role) {
            // Until this term commits, a write that its log lacks may yet go out from another node.
            committed = committed.max(lead.first + 1);
        }
        let controller = &mut self.controllers[poll.controller.slot];
        let expires = host.instant() + controller.config.timeout;
        let over_at = match neighbour {
            // Waiting out a later write is no help, since it may have been forwarded meanwhile.
            Neighbour::WriteAfter => Instant::NEVER,
            _ => host.instant() + host.timing.deadline + drift(host.timing.deadline),
        };
        let earlier = Earlier { committed, over_at };
        let refused = match gate {
            Some(gate) => controller.queue.push_poll(QueuedPoll { poll, expires, gate, earlier }),
            None => Some(poll),
        };
        if let Some(poll) = refused {
            self.give_up_poll(host, poll);
        }
    }
}
