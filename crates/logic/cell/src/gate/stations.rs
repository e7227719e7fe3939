//! The side of the node where a request arrives: taking it in, and passing it to the leader.

use std::collections::BTreeSet;

use qgate_chain::{DropReason, Origin, Record, Topic, WallTime};
use qgate_consensus::wire::{self};
use qgate_consensus::{ClockBound, Consensus, Instant, PEERS, PeerIndex};

use super::Gate;
use super::order::{Release, WaitingWrite};
use super::relay::{Outgoing, Route};
use super::resends::Screening;
use crate::host::Host;
use crate::request::{LoggedResend, Request};
use crate::wire::{Message, Proposal};

/// A note's text is cut to this length.
const NOTE_BYTES_MAX: usize = 1024;

/// What a request asks for, and whether it may.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Poll,
    Write,
    /// A write that is only to be logged, as dropped for this reason.
    Forbidden(DropReason),
}

impl Gate {
    pub(crate) fn handle_request(
        &mut self,
        host: &mut Host,
        access: Access,
        request: &Request<'_>,
    ) {
        let now = host.instant();
        if self.resends.must_screen(access, request) {
            self.resends.wait(now, access, request);
        } else {
            self.admit(host, access, request, now);
        }
    }

    /// Has a note put in the chain, once, as soon as there is a quorum.
    pub(crate) fn note(&mut self, host: &Host, topic: Topic, text: &str) {
        let (node, text) = (&host.identity.name, &text[..text.floor_char_boundary(NOTE_BYTES_MAX)]);
        let time = host.now.wall;
        self.relay.push_record(host, |origin| Record::Note { origin, time, topic, node, text });
    }

    pub(crate) fn share_disk_among(&mut self, cells: u32) {
        self.relay.share_disk_among(cells);
    }

    pub(crate) fn count_refused(&mut self, time: WallTime, writes: u64, polls: u64) {
        self.relay.count_refused(time, writes);
        self.counters.polls += polls;
        self.counters.polls_unanswered += polls;
    }

    /// Keeps an answer for the next resend, on whichever node that arrives.
    pub(crate) fn handle_unheard(&mut self, resend: LoggedResend) {
        self.resends.handle_unheard(resend);
        self.untold.iter_mut().for_each(|it| it.unreported = Some(0));
    }

    /// Notes that the stations have been handed all replies so far, and has the peers told.
    pub(crate) fn handle_replies_sent(&mut self, host: &mut Host, consensus: &Consensus) {
        if self.relay.advance_reported() {
            for peer in PEERS {
                host.report(consensus.peer_id(peer), self.cell.number, self.relay.reported());
            }
        }
    }

    /// Takes a peer's word that it has replied to all its writes before `first_unreported`.
    pub(crate) fn handle_reported(&mut self, peer: PeerIndex, first_unreported: Origin) {
        self.resends.handle_reported(peer, first_unreported);
    }

    /// Above every sequence that this cell has used.
    pub(crate) fn next_sequence(&self) -> u64 {
        self.relay.next_sequence()
    }

    /// Passes on the requests that wait no longer, and logs the records that stay on this node.
    pub(crate) fn serve_stations(&mut self, host: &mut Host, consensus: &mut Consensus) {
        if self.resends.has_waiting() {
            self.screen_waiting(host, consensus);
        }
        loop {
            while let Some((connection, sequence)) = self.relay.poll_ended() {
                self.order.end_write(connection, sequence);
            }
            let (has_leader, sequence) = (self.route().has_leader(), self.relay.next_sequence());
            if let Some(release) = self.order.next(host.instant(), has_leader, sequence) {
                self.handle_release(host, consensus, release);
            } else if let Route::Leader { peer: None, term } = self.route()
                && let Some(Outgoing { deadline, body, condition }) = self.relay.next_outgoing()
            {
                let proposal = Proposal {
                    term,
                    condition,
                    deadline: deadline.at(host.instant()),
                    arrival: deadline.arrival,
                    body: &body,
                };
                self.log_proposal(host, consensus, None, proposal)
                    .expect("this node made the record");
            } else {
                return;
            }
        }
    }

    /// Sends the leader new requests, until `out` has grown to `limit`.
    pub(super) fn write_requests(
        &mut self,
        now: Instant,
        leader: ClockBound,
        term: u64,
        out: &mut Vec<u8>,
        limit: usize,
    ) {
        while out.len() < limit
            && let Some(Outgoing { deadline, body, condition }) = self.relay.next_outgoing()
        {
            let arrival = leader.convert(deadline.arrival);
            let deadline = deadline.at(now).map(|at| leader.convert(at));
            let proposal = Proposal { term, condition, deadline, arrival, body: &body };
            wire::put_message(out, self.cell, &Message::Propose(proposal));
        }
    }

    fn admit(&mut self, host: &mut Host, access: Access, request: &Request<'_>, since: Instant) {
        let (turn, controller) =
            (host.next_turn(), &self.controllers[request.controller.slot].config);
        if access != Access::Poll {
            return self.order.push_write(turn, access, request, since, controller);
        }
        self.counters.polls += 1;
        if !self.order.push_poll(turn, request, controller) {
            self.answer_poll(host, request.ticket, None);
        }
    }

    fn handle_release(&mut self, host: &mut Host, consensus: &Consensus, release: Release) {
        match release {
            Release::Poll(poll) => self.pass_on_poll(host, consensus, poll),
            Release::GivenUp(ticket) => self.answer_poll(host, ticket, None),
            Release::Write(WaitingWrite { access, request, since, .. }) => {
                let request = &request.get();
                let controller = &self.controllers[request.controller.slot].config;
                if let Access::Forbidden(reason) = access {
                    self.relay.push_forbidden(host, request, controller, reason);
                } else {
                    self.relay.push_write(host, request, since, controller);
                }
            }
        }
    }

    fn screen_waiting(&mut self, host: &mut Host, consensus: &Consensus) {
        // A leader that has this node's status has told it of all unreported writes.
        let is_informed = match self.route() {
            Route::Leader { peer: Some(peer), .. } => {
                consensus.member(peer).is_some_and(|status| status.has_yours)
            }
            route => route.has_leader(),
        };
        let mut blocked = BTreeSet::new();
        for mut waiting in self.resends.take_waiting() {
            let Request { ticket, controller, .. } = waiting.request();
            let controller = &self.controllers[controller.slot].config;
            let screening = if blocked.contains(&ticket.connection) {
                Screening::Wait
            } else {
                self.resends.screen(host, consensus.log(), is_informed, controller, &mut waiting)
            };
            let (access, request) = (waiting.access, waiting.request());
            match screening {
                Screening::New => self.admit(host, access, &request, waiting.since),
                Screening::Resend { of, answer } => {
                    self.relay.push_resend(host, &request, controller, of, answer);
                }
                Screening::Wait => {
                    blocked.insert(ticket.connection);
                    self.resends.wait_again(waiting);
                }
            }
        }
    }
}
