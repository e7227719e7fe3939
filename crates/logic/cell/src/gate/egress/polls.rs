//! The path of a poll through the node that serves it. It isn't logged, so it needs only its
//! controller's queue.

use qgate_chain::Origin;
use qgate_consensus::{Consensus, PeerId, micros};
use qgate_device::{Asker, FollowUp, Meaning, PollEnd, RequestId, Requester};

use super::Egress;
use crate::gate::revisions::Revisions;
use crate::host::Host;
use crate::wire::{Message, Relayed, RelayedPoll};

impl Egress {
    /// Tells a poll's node of its end. An answer is a range of `answers`.
    pub(crate) fn reply_to_poll(
        &self,
        host: &mut Host,
        asker: Asker,
        end: PollEnd,
        answers: &[u8],
    ) {
        let (answer, worked_us, is_ignored) = match end {
            PollEnd::Answered(answer, worked) => (Some(&answers[answer]), micros(worked), false),
            PollEnd::Ignored => (None, 0, true),
            PollEnd::Lost => (None, 0, false),
        };
        let Asker { requester, connection, route, .. } = asker;
        let turn = requester.origin.sequence;
        let reply = Message::PollReply { route, connection, turn, answer, worked_us, is_ignored };
        host.reply(self.cell, requester, &reply);
        if let Some(peer) = requester.peer.filter(|_| asker.is_awaited) {
            host.link_mut(peer).hurry();
        }
    }

    /// Takes the answer that follows exception 5 back to where its request arrived, even a write's.
    pub(crate) fn pass_on_follow_up(&self, host: &mut Host, follow_up: FollowUp, answers: &[u8]) {
        let FollowUp { of, requester, answer, worked } = follow_up;
        let of = match (of, requester.origin.sequence) {
            (RequestId::Write(_), sequence) => Relayed::Write { sequence },
            (RequestId::Poll(_), turn) => Relayed::Poll { turn },
        };
        let reply = Message::Sequel { of, pdu: &answers[answer], worked_us: micros(worked) };
        host.reply(self.cell, requester, &reply);
    }

    pub(in crate::gate) fn handle_relayed_poll(
        &mut self,
        host: &mut Host,
        chain @ (consensus, _): (&Consensus, &Revisions),
        peer: PeerId,
        poll: RelayedPoll<'_>,
        (outlasts_route, is_awaited): (bool, bool),
    ) {
        let RelayedPoll { route, turn, connection, device, station, unit, pdu, .. } = poll;
        let incarnation = host.link(peer).incarnation().expect("it has been heard");
        let requester =
            Requester { peer: Some(peer), origin: Origin { incarnation, sequence: turn } };
        let asker = Asker { requester, station, connection, route, outlasts_route, is_awaited };
        match self.controllers.find(device, poll.slot) {
            _ if !consensus.is_open_in(consensus.term()) => {}
            None => self.reply_to_poll(host, asker, PollEnd::Lost, &[]),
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
            || !self.controllers.admits_poll(host.clock().now, slot, asker.station)
        {
            return self.reply_to_poll(host, asker, PollEnd::Lost, &[]);
        }
        if let Some(refused) = self.controllers[slot].push_poll(
            host.clock(),
            &host.timing,
            (unit, pdu.as_ref()),
            asker,
        ) {
            self.reply_to_poll(host, refused, PollEnd::Lost, &[]);
        }
    }
}
