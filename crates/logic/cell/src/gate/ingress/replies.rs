//! Puts the end of each request in its session's entry, and takes the verdicts on the answers.

use qgate_chain::{Answer, Outcome};
use qgate_consensus::{Consensus, PEERS};
use qgate_station::{EndedPoll, Header, LateAt, Verdict};
use qgate_types::{Delivery, EntryId, Reply};

use super::Ingress;
use super::relay::WriteEnd;
use crate::host::Host;
use crate::sessions::{Milestone, TimedWrite};
use crate::wire::{Message, Relayed};

/// What is left of a request that has ended with exception 5, which says that another reply follows.
pub(super) struct Unfinished {
    request: Relayed,
    connection: u64,
    header: Header,
    late_at: LateAt,
}

impl Ingress {
    /// Takes the end of a request from the node that it went to.
    pub(in crate::gate) fn handle_reply(&mut self, host: &mut Host, reply: Message<'_>) {
        match reply {
            Message::WriteReply { sequence, write, outcome, worked_us, .. } => {
                self.excuse_write(host, sequence, outcome, worked_us);
                self.relay.end_write(host, sequence, write.map(|it| it.index), outcome, true);
                self.take_ended_writes(host);
            }
            Message::MayHaveRun { sequence } => self.relay.handle_earlier_try(sequence),
            Message::GivenUp { index } => self.relay.handle_given_up(index),
            Message::Withdrawn { sequence } => self.relay.withdraw(sequence),
            Message::PollReply { route, connection, turn, answer, worked_us, is_ignored } => {
                let silence = if is_ignored { &Reply::Ignored } else { &Reply::Silence };
                self.end_poll(host, route, (connection, turn), answer.ok_or(silence), worked_us)
            }
            Message::Sequel { of, pdu, worked_us } => {
                self.handle_late_reply(host, of, pdu, worked_us)
            }
            _ => unreachable!("it's no reply"),
        }
    }

    /// Takes a session's word on what has become of its writes' answers, which gives them their receipts.
    pub(crate) fn handle_verdicts(&mut self, host: &mut Host, consensus: &Consensus, id: u64) {
        while let Some(Verdict { number, delivery }) = host.sessions[id].next_verdict() {
            self.handle_delivery(host, consensus, EntryId { connection: id, number }, delivery);
        }
    }

    pub(super) fn handle_delivery(
        &mut self,
        host: &Host,
        consensus: &Consensus,
        write: EntryId,
        mut delivery: Delivery,
    ) {
        let is_astray = |peer| {
            host.link(consensus.peer_id(peer)).liveness.may_be_astray(host.instant(), &host.timing)
        };
        // Such a peer may have drawn the station's packets and reset it, so that it resets us.
        if delivery == Delivery::Reset && PEERS.into_iter().any(is_astray) {
            delivery = Delivery::Undelivered;
        }
        self.relay.receipts.handle_delivery(self.relay.times(host), write, delivery);
    }

    /// Puts the replies to the writes that the relay has ended in their entries.
    pub(super) fn take_ended_writes(&mut self, host: &mut Host) {
        while let Some(WriteEnd { entry, reply, waited, late_at, has_run, .. }) =
            self.relay.poll_ended()
        {
            let EntryId { connection, number } = entry;
            host.sessions.note(connection, number, || Milestone::Ended(reply.clone()));
            let member =
                host.sessions.get(connection).expect("it stays until its requests have ended");
            let (arrival, admitted) = member.session.end_write(number, (reply, late_at), has_run);
            if member.session.holds_back() {
                self.agenda.list(connection, member);
            }
            let timed = waited.map(|waited| TimedWrite { connection, arrival, admitted, waited });
            host.sessions.timed_writes.extend(timed);
            host.sessions.handle_reply(connection, false);
        }
    }

    /// Notes that a write, and the requests behind it, have waited so long for their controller.
    fn excuse_write(
        &mut self,
        host: &mut Host,
        sequence: u64,
        outcome: Outcome<&[u8]>,
        worked_us: u32,
    ) {
        let now = host.instant();
        let Some((entry, late_at)) = self.relay.excuse(now, sequence, worked_us) else { return };
        let (connection, request) = (entry.connection, Relayed::Write { sequence });
        let session = &mut host.sessions.get(connection).expect("its write has yet to end").session;
        session.excuse_waiting(now, worked_us);
        if let Outcome::Forwarded { answer: Answer::Pdu(pdu), .. } = outcome {
            self.acknowledged.note(pdu, || {
                let header = session.header(entry.number).expect("it has yet to end");
                Unfinished { request, connection, header, late_at }
            });
        }
    }

    /// Takes the end of a poll that went down the `route` with this number.
    fn end_poll(
        &mut self,
        host: &mut Host,
        route: u32,
        (connection, turn): (u64, u64),
        mut answer: Result<&[u8], &Reply>,
        worked_us: u32,
    ) {
        let (now, number) = (host.instant(), turn as u32);
        let Some(member) =
            host.sessions.get(connection).filter(|it| it.controller.cell == self.cell)
        else {
            return;
        };
        let session = &mut member.session;
        if route != self.routes
            && !(answer.is_ok() && session.takes_old_answer(number, route >= self.server.1))
        {
            return;
        }
        let ended = session.end_poll(now, number, answer, worked_us);
        if session.holds_back() {
            self.agenda.list(connection, member);
        }
        let Some(EndedPoll { header, late_at }) = ended else { return };
        if let Ok(pdu) = answer {
            let request = Relayed::Poll { turn };
            self.acknowledged.note(pdu, || Unfinished { request, connection, header, late_at });
            if late_at.has_come(now) {
                self.relay.count_withheld();
                answer = Err(&Reply::Silence);
            }
        }
        self.agenda.len -= 1;
        self.polls_unanswered += u64::from(answer.is_err());
        let reply = || answer.map_or_else(Reply::clone, |pdu| Reply::Answer(pdu.into()));
        host.sessions.note(connection, number, || Milestone::Ended(reply()));
        host.sessions.handle_reply(connection, answer.is_ok());
    }

    /// Gives a station the answer that follows exception 5. The gate may delay it no more than a first one.
    fn handle_late_reply(&mut self, host: &mut Host, of: Relayed, pdu: &[u8], worked_us: u32) {
        let now = host.instant();
        let pass_on = |it: &mut Unfinished| {
            it.late_at.excuse(now, worked_us);
            if let Some(member) =
                host.sessions.get(it.connection).filter(|_| !it.late_at.has_come(now))
            {
                member.session.handle_late_reply(it.header, pdu);
                host.sessions.handle_reply(it.connection, false);
            }
        };
        self.acknowledged.follow(pdu, |it| it.request == of, pass_on);
    }
}
