//! The path of a poll through the node that serves it.
//!
//! A poll isn't logged, but it must take effect in its connection's order, even when a write
//! beside it is in an earlier leader's hands.

use std::sync::Arc;

use qgate_chain::Origin;

use super::Gate;
use super::addresses::Source;
use super::controllers::Controller;
use super::queue::{Earlier, PollBarrier, QueuedPoll};
use super::relay::{Outgoing, Payload, Route};
use crate::config::{ControllerId, PeerId};
use crate::consensus::Consensus;
use crate::dispatch::{Poll, Requester};
use crate::host::Host;
use crate::time::{Instant, drift};
use crate::wire::{Message, Neighbour, RelayedPoll};

impl Gate {
    pub(crate) fn handle_poll_result(
        &mut self,
        host: &mut Host,
        poll: Poll,
        answer: Option<&[u8]>,
    ) {
        let slot = poll.controller.slot;
        // A cell that was removed and added again can get back a poll of its earlier self.
        if !self.controllers.slots().contains(&slot) {
            return;
        }
        self.controllers[slot].queue.handle_poll_ended(host.instant(), &poll, answer.is_some());
        while let Some(served) = self.controllers[slot].queue.pop_served(&poll) {
            self.reply_to_poll(host, served.requester, served.term, answer);
        }
    }

    pub(super) fn handle_relayed_poll(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        peer: PeerId,
        poll: RelayedPoll<'_>,
        is_behind_write: bool,
    ) {
        let RelayedPoll { term, sequence, connection, neighbour, controller, unit, pdu } = poll;
        let incarnation = host.link(peer).incarnation().expect("it has been heard");
        let origin = Origin { incarnation, sequence };
        let requester = Requester { peer: Some(peer), origin, connection };
        match self.controllers.slot_of(controller) {
            _ if !consensus.is_open_in(term) => {}
            None => self.reply_to_poll(host, requester, term, None),
            Some(slot) => {
                let poll = self.poll(slot, unit, pdu.into(), requester, term);
                self.queue_on_leader(host, consensus, poll, neighbour, is_behind_write);
            }
        }
    }

    /// Queues a poll of this node's own station, on the leader or for lack of one.
    pub(super) fn queue_own_poll(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        route: Route,
        requester: Requester,
        Outgoing { payload, neighbour, neighbour_over_at, is_behind_write, .. }: Outgoing,
    ) {
        let Payload::Poll { slot, unit, pdu } = payload else { return };
        match route {
            Route::Leader { term, .. } if consensus.is_open_in(term) => {
                let poll = self.poll(slot, unit, pdu, requester, term);
                self.queue_on_leader(host, consensus, poll, neighbour, is_behind_write);
            }
            // Nothing commits, so only the time keeps the order.
            Route::Direct if self.controllers[slot].config.polls_without_leader => {
                let device = &self.controllers[slot].config.device;
                let over_at = match Source::in_use_since(consensus.log().committed(), device) {
                    _ if !is_behind_write => neighbour_over_at,
                    // Such a cell assumes no limit on transit, and only a leader has the handshake.
                    Some(_) => Instant::NEVER,
                    None => neighbour_over_at + self.controllers[slot].config.transit_max,
                };
                let barrier = matches!(neighbour, Neighbour::None | Neighbour::WriteBefore)
                    .then_some(PollBarrier::Until(over_at));
                let poll = self.poll(slot, unit, pdu, requester, 0);
                self.queue_poll(host, poll, barrier, Earlier::default());
            }
            _ => {}
        }
    }

    pub(super) fn reply_to_poll(
        &mut self,
        host: &mut Host,
        requester: Requester,
        term: u64,
        answer: Option<&[u8]>,
    ) {
        let Origin { incarnation, sequence } = requester.origin;
        match requester.peer {
            None => self.relay.end_poll(host, term, sequence, answer),
            Some(peer) => {
                let reply = Message::PollReply { term, sequence, answer };
                host.link_mut(peer).reply(incarnation, self.cell, &reply);
            }
        }
    }

    fn poll(&self, slot: usize, unit: u8, pdu: Arc<[u8]>, requester: Requester, term: u64) -> Poll {
        Poll::new(ControllerId { cell: self.cell, slot }, unit, pdu, requester, term)
    }

    fn queue_on_leader(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        poll: Poll,
        neighbour: Neighbour,
        is_behind_write: bool,
    ) {
        let barrier = match neighbour {
            Neighbour::None => Some(PollBarrier::None),
            Neighbour::Overtaken => None,
            Neighbour::WriteAfter if consensus.has_logged(poll.requester.origin) => None,
            _ if is_behind_write => Some(PollBarrier::Holds),
            Neighbour::WriteBefore | Neighbour::WriteAfter => Some(PollBarrier::InheritedWrites),
        };
        let mut committed = self.awaited_by(poll.requester);
        if let Some(first) = consensus.term_start().filter(|_| neighbour != Neighbour::None) {
            // Until this term commits, a write that its log lacks may yet go out from another node.
            committed = committed.max(first + 1);
        }
        let deadline = self.controllers[poll.controller.slot].config.deadline;
        let over_at = match neighbour {
            // Waiting out a later write is no help, since it may have been forwarded meanwhile.
            Neighbour::WriteAfter => Instant::NEVER,
            _ => host.instant() + deadline + drift(deadline),
        };
        self.queue_poll(host, poll, barrier, Earlier { committed, over_at });
    }

    /// Without a `barrier` it's too late for the poll: a write sent after it on its connection may
    /// already have taken effect.
    fn queue_poll(
        &mut self,
        host: &mut Host,
        poll: Poll,
        barrier: Option<PollBarrier>,
        earlier: Earlier,
    ) {
        let Controller { config, queue, .. } = &mut self.controllers[poll.controller.slot];
        let expires = host.instant() + config.timeout;
        let refused = match barrier {
            Some(barrier) => queue.push_poll(QueuedPoll { poll, expires, barrier, earlier }),
            None => Some(poll),
        };
        if let Some(poll) = refused {
            self.reply_to_poll(host, poll.requester, poll.term, None);
        }
    }
}
