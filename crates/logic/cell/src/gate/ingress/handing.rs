//! What the nodes tell each other about the replies that they hand to their stations.
//!
//! The [relay](super::relay) knows that of this node's writes, and [`resends`](super::resends) keeps
//! what the peers have said of theirs.

use std::ops::Range;

use qgate_chain::{Origin, Write};
use qgate_consensus::wire::PacketError;
use qgate_consensus::{Consensus, Instant, Log, PEERS, PeerId, PeerIndex};

use super::Ingress;
use crate::gate::Controllers;
use crate::gate::route::Route;
use crate::host::Host;
use crate::request::{Leaving, Offered};
use crate::wire::{Handing, Message, UnreportedWrite};

impl Ingress {
    /// Notes that the stations have been handed all replies so far, and has the peers told.
    pub(crate) fn handle_replies_sent(&mut self, host: &mut Host, consensus: &Consensus) {
        self.resends.handle_replies_sent();
        self.relay.report_replies(|replied| {
            for peer in PEERS {
                host.report(consensus.peer_id(peer), self.cell.number, replied.clone());
            }
        });
        if self.relay.take_report_urgency() {
            PEERS.into_iter().for_each(|peer| host.link_mut(consensus.peer_id(peer)).hurry());
        }
    }

    /// Takes the word of a peer's `process` that it has replied to these writes.
    pub(crate) fn handle_reported(&mut self, peer: PeerIndex, process: u64, replied: Range<u64>) {
        self.resends.handle_reported(peer, process, replied);
    }

    /// Keeps an answer for the next resend, on whichever node that arrives.
    pub(crate) fn handle_withheld(&mut self, now: Instant, subject: Offered) {
        match subject {
            Offered::Write { sequence, index, .. } => self.relay.owe_answer(now, sequence, index),
            Offered::Resend { index, of } => {
                self.resends.handle_unheard(index, of);
                self.untold.rewind(of);
            }
        }
    }

    /// Takes back an answer that its connection hasn't sent. On a healthy cell its station has only
    /// been quicker than its controller, and a repeat runs as it would without a gate.
    pub(crate) fn handle_kept_back(&mut self, host: &mut Host, answer: Leaving) {
        if answer.was_offered || self.relay.was_disturbed(host, answer.arrival) {
            self.handle_withheld(host.instant(), answer.subject);
            host.advance_soon();
        }
    }

    /// Takes back the report of an answer that may not have arrived, unless no fault was seen.
    pub(crate) fn handle_discarded(&mut self, host: &mut Host, answer: Leaving, was_cut: bool) {
        if let Offered::Write { sequence, index, is_counting } = answer.subject
            && (was_cut || answer.was_offered || self.relay.has_lost_peer_since(answer.arrival))
        {
            match is_counting {
                true => self.relay.owe_answer(host.instant(), sequence, index),
                false => self.relay.doubt_answer(
                    host.instant(),
                    (sequence, index),
                    answer.arrival,
                    was_cut,
                ),
            }
            host.advance_soon();
        }
    }

    pub(in crate::gate) fn handle_unreported(
        &mut self,
        host: &mut Host,
        told: UnreportedWrite<'_>,
    ) -> Result<(), PacketError> {
        let own = |write| self.relay.own_handing(host, write);
        self.resends.handle_unreported(host.instant(), told, own)?;
        self.tell_changes(host);
        Ok(())
    }

    /// Whether a leader must drop a write, because it repeats one that may have had no reply.
    pub(in crate::gate) fn may_be_retry(
        &mut self,
        host: &Host,
        log: &Log,
        controllers: &Controllers,
        write: &Write<'_>,
        (arrival, is_awaited): (Instant, bool),
    ) -> bool {
        let own = |write| self.relay.own_handing(host, write);
        // A name that this process has never known may be an earlier one of any controller.
        let is_same_device = |index, name: &str| {
            let slot = controllers.slot_of_logged(index, name);
            slot.is_none() || slot == controllers.slot_of_logged(log.len(), write.controller)
        };
        self.resends.may_be_retry(
            (host.instant(), arrival, is_awaited),
            log,
            write,
            own,
            is_same_device,
        )
    }

    /// Takes a peer's message about one answer.
    pub(in crate::gate) fn handle_handing(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        from: PeerId,
        message: Message<'_>,
    ) {
        let incarnation = host.link(from).incarnation().expect("it has been heard");
        match message {
            Message::Answering { sequence, index } => {
                if let Some(may_go) =
                    self.clear(host.instant(), consensus, Origin { incarnation, sequence }, index)
                {
                    host.link_mut(from).post(self.cell, &Message::Cleared { sequence, may_go });
                }
            }
            Message::Cleared { sequence, may_go } => {
                self.relay.handle_cleared(host, sequence, may_go);
            }
            Message::Owed { sequence, handing } => {
                self.resends.handle_owed(Origin { incarnation, sequence }, handing)
            }
            _ => unreachable!("it's about no answer"),
        }
        self.tell_changes(host);
    }

    /// Acts on what the relay has to say of its answers.
    pub(in crate::gate) fn tell_of_answers(&mut self, host: &mut Host, consensus: &Consensus) {
        if !self.relay.has_news_of_answers() {
            return;
        }
        let links = PEERS.map(|peer| consensus.peer_id(peer));
        while let Route::Leader { peer: leader, .. } = self.route()
            && let Some((sequence, index)) = self.relay.next_to_clear()
        {
            // The other peer may be the next to lead, and may have an earlier leader's word.
            for link in links {
                host.link_mut(link).post(self.cell, &Message::Answering { sequence, index });
            }
            let verdict = self.clear(host.instant(), consensus, host.origin(sequence), index);
            if let (None, Some(may_go)) = (leader, verdict) {
                self.relay.handle_cleared(host, sequence, may_go);
            }
        }
        while let Some((index, handing)) = self.relay.next_unlisted() {
            self.resends.list_own(host.instant(), consensus.log(), index, handing);
        }
        while let Some((sequence, handing)) = self.relay.next_owed() {
            for link in links {
                host.link_mut(link).post(self.cell, &Message::Owed { sequence, handing });
            }
            self.resends.handle_owed(host.origin(sequence), handing);
        }
        while let Some((ticket, pdu, earlier)) = self.relay.next_duplicate() {
            self.resends.handle_duplicate(host.instant(), ticket, &pdu, earlier);
        }
        self.tell_changes(host);
    }

    /// Lists this node's own writes that a lost leader has left without an answer.
    pub(super) fn list_orphans(&mut self, host: &mut Host, log: &Log) {
        let now = host.instant();
        while let Some((index, write)) = self.relay.next_orphan(host, log) {
            self.resends.list_own(now, log, index, Handing::Unknown);
            if let Some(ticket) = write.ticket.filter(|_| write.style.has_ids()) {
                self.resends.expect_retry(now, ticket, write.pdu(), write.earlier);
            }
        }
        self.tell_changes(host);
    }

    /// Has a leader vouch for the answers that a lost peer never asked it to clear.
    pub(in crate::gate) fn vouch(&mut self, host: &mut Host, consensus: &Consensus) {
        // One that hears nobody may have a successor, which clears answers in its place.
        if let Some(from) = consensus.term_start()
            && PEERS.into_iter().any(|peer| consensus.is_alive(host, peer))
        {
            let links = PEERS.map(|peer| host.link(consensus.peer_id(peer)));
            let ended = links.map(|link| link.incarnation().filter(|_| link.liveness.has_ended()));
            self.resends.vouch(from, ended);
        }
        self.tell_changes(host);
    }

    /// Looks through the log's new records for unreported writes and their answers.
    pub(in crate::gate) fn follow_log(&mut self, host: &mut Host, log: &Log) {
        self.resends.follow_log(host.instant(), log);
        // A peer that catches up from sealed history never reads those outcomes.
        self.tell_changes(host);
    }

    /// Tells all again to a peer that has begun a new session on `link`.
    pub(in crate::gate) fn resynchronise(
        &mut self,
        host: &mut Host,
        link: PeerId,
        peer: PeerIndex,
    ) {
        self.relay.replied().for_each(|replied| host.report(link, self.cell.number, replied));
        for (sequence, handing) in self.relay.owed() {
            host.link_mut(link).post(self.cell, &Message::Owed { sequence, handing });
        }
        self.resends.set_told(peer, 0..u64::MAX, false);
        self.untold.restart([peer]);
    }

    /// Tells `peer` of some more of the unreported writes.
    pub(in crate::gate) fn write_unreported(
        &mut self,
        now: Instant,
        log: &Log,
        peer: PeerIndex,
        out: &mut Vec<u8>,
    ) {
        let from = self.untold.first(peer);
        self.untold.write(self.cell, peer, out, |from| {
            let rest = self.resends.unreported_from(now, log, peer, from);
            rest.map(|it| (it.write.index, Message::Unreported(it)))
        });
        self.resends.set_told(peer, from..self.untold.first(peer), true);
    }

    /// Notes that the answer to the write at `index` is about to leave. A leader says if it may.
    fn clear(
        &mut self,
        now: Instant,
        consensus: &Consensus,
        write: Origin,
        index: u64,
    ) -> Option<bool> {
        let is_vouched_for = self.resends.is_vouched_for(now, index);
        self.resends.handle_answering(write);
        consensus.tip().map(|tip| !tip.is_resent(index) && !is_vouched_for)
    }

    fn tell_changes(&mut self, host: &mut Host) {
        if let Some(index) = self.resends.take_first_changed() {
            self.untold.rewind(index);
            host.advance_soon();
        }
    }
}
