//! Packets to and from the other nodes.

use std::ops::Range;
use std::time::Duration;

use qgate_consensus::wire::{self, LinkMessage, PACKET_BYTES_AMPLE, PacketError, Subject};
use qgate_consensus::{
    Awaited, CellId, CellNumber, Instant, Journal, Link, Now, PeerId, PeerIndex, Priority,
};
use qgate_device::FIRST_REPEAT;

use super::Engine;
use crate::host::{Host, Sequel};
use crate::placement::FULL_FOR;
use crate::replica::Replica;

impl<J: Journal> Engine<J> {
    /// Takes one whole packet from an authenticated peer. Packets may be lost, repeated or
    /// reordered.
    ///
    /// `now` must be read after the packet was: it bounds when the peer's clock stamped it.
    pub fn handle_packet(
        &mut self,
        now: Now,
        peer: PeerId,
        packet: &[u8],
    ) -> Result<(), PacketError> {
        self.set_time(now);
        let (header, messages) = wire::take_header(packet)?;
        let now = self.host.now;
        let reception =
            self.host.base.links[peer.0].receive(now.instant, &self.host.base.timing, &header);
        if reception.ended.is_some() {
            self.lose(peer);
        }
        if reception.starts_session {
            self.resynchronise(peer);
        }
        if !reception.is_accepted {
            return Ok(());
        }
        if messages.is_empty() {
            let timing = &self.host.base.timing;
            self.host.base.links.iter_mut().for_each(|link| link.join_beat(now.instant, timing));
        }
        self.handle_messages(peer, messages).inspect_err(|_| {
            // The rest of the packet is lost, which is a gap like any other.
            self.host.base.links[peer.0].end_session();
            self.resynchronise(peer);
        })
    }

    /// Adds a further link to the node `name`. A node with several event loops runs an engine in each,
    /// with some of its cells and a link of its own.
    pub fn add_link(&mut self, name: &str) -> PeerId {
        self.host.add_link(name)
    }

    /// Has a cell use `link` for the member that it leads to.
    pub fn set_link(&mut self, now: Now, cell: CellId, link: PeerId) {
        self.control(now, cell, |replica, host| replica.set_link(host, link));
    }

    /// Reports that the connection to a peer broke, which saves waiting for its silence.
    pub fn handle_link_down(&mut self, now: Now, peer: PeerId) {
        self.set_time(now);
        self.host.base.links[peer.0].liveness.lose();
        self.review_all();
    }

    /// Reports, once a second, how many packets have so far been lost on the way to a peer.
    pub fn handle_link_losses(&mut self, now: Instant, peer: PeerId, packets: u64) {
        self.host.link_mut(peer).handle_losses(now, packets);
    }

    /// Appends a packet for `peer` to `out` if one is due, and says whether it did. Call it
    /// whenever the connection is up and has room; what isn't asked for stays in the engine.
    pub fn poll_packet(&mut self, now: Now, peer: PeerId, out: &mut Vec<u8>) -> bool {
        self.set_time(now);
        let host: &mut Host = &mut self.host;
        self.cells.advance(host);
        if host.link(peer).due_at(&host.timing) > now.instant {
            return false;
        }
        let limit = out.len() + PACKET_BYTES_AMPLE;
        if host.link_mut(peer).start_packet(now.instant, out) {
            while out.len() < limit
                && let Some(cell) = host.link_mut(peer).listed.pop_front()
            {
                if let Some(replica) = self.cells.get_mut(cell)
                    && let Some(index) = replica.index_of(peer)
                {
                    replica.write_to(host, index, out);
                    replica.schedule_output(host);
                }
            }
            if !host.link(peer).listed.is_empty() {
                host.link_mut(peer).hurry();
            }
        }
        true
    }

    /// When a packet for `peer` is next due.
    pub fn packet_due_at(&self, peer: PeerId) -> Instant {
        self.host.base.links[peer.0].due_at(&self.host.base.timing)
    }

    /// Reports that the stations' requests have long been waiting for this node. It's then given no
    /// lead or address by choice.
    pub fn handle_pressure(&mut self) {
        let now = self.host.instant();
        if self.host.full_at.is_none_or(|at| now >= at + FULL_FOR / 2) {
            self.host.full_at = Some(now);
            for link in self.host.links.iter_mut().filter(|it| it.liveness.is_alive()) {
                wire::put_link_message(link.outbox(Priority::Lazy), &LinkMessage::Full);
            }
        }
    }

    /// Decides which peers are alive, leaving out a `pause` of this process.
    pub(super) fn judge_peers(&mut self, now: Instant, pause: Duration) {
        for peer in 0..self.host.base.links.len() {
            let link = &mut self.host.base.links[peer];
            link.liveness.excuse(now, pause);
            if link.liveness.judge(now, &self.host.base.timing) {
                let is_lost = link.incarnation().is_some() && !link.liveness.is_alive();
                self.review_all();
                if is_lost {
                    self.lose(PeerId(peer));
                }
            }
        }
        let last = self.host.links.iter().map(|it| &it.liveness).max_by_key(|it| it.heard_at());
        let since = last.filter(|it| !it.has_ended()).map(|it| it.heard_at());
        if let Some(since) = since.filter(|&it| it + FIRST_REPEAT <= now) {
            self.host.cut_off = since..now;
        }
    }

    fn handle_messages(&mut self, peer: PeerId, mut bytes: &[u8]) -> Result<(), PacketError> {
        while !bytes.is_empty() {
            match wire::take(&mut bytes)? {
                Subject::Link => self.handle_link_message(peer, wire::take(&mut bytes)?)?,
                subject @ Subject::Log(cell) => {
                    let batch = wire::take_batch(subject, &mut bytes);
                    self.handle_batch(peer, cell, batch, Replica::handle_log_message, refuse)?;
                }
                subject @ Subject::User(cell) => {
                    let batch = wire::take_batch(subject, &mut bytes);
                    self.handle_batch(peer, cell, batch, Replica::handle_message, |_, _| {})?;
                }
            }
        }
        Ok(())
    }

    fn handle_link_message(
        &mut self,
        peer: PeerId,
        message: LinkMessage,
    ) -> Result<(), PacketError> {
        match message {
            LinkMessage::Name(theirs, id) => {
                let ours = self.cells.number_of(id);
                self.host.link_mut(peer).names.define(theirs, id, ours)?;
            }
            LinkMessage::Flushed { from, until } => self.handle_stream_flushed(peer, from..until),
            LinkMessage::Full => self.host.link_mut(peer).full_at = Some(self.host.instant()),
            LinkMessage::Stalled => {
                self.host.base.links[peer.0].stalls.add(self.host.base.now.instant)
            }
        }
        Ok(())
    }

    /// Has the cell that `peer` means by its own number `handle` each message, and follows it up once.
    /// While a plant file is being changed that cell may not be here, and the link must `discard` them.
    fn handle_batch<M>(
        &mut self,
        peer: PeerId,
        theirs: CellNumber,
        mut batch: impl Iterator<Item = Result<M, PacketError>>,
        handle: impl Fn(&mut Replica, &mut Host, PeerIndex, M) -> Result<Sequel, PacketError>,
        discard: impl Fn(&mut Link, M),
    ) -> Result<(), PacketError> {
        let host: &mut Host = &mut self.host;
        let cell = host.link(peer).names.ours(theirs);
        let Some((cell, replica)) = cell.and_then(|it| Some((it, self.cells.get_mut(it)?))) else {
            return batch.try_for_each(|it| it.map(|it| discard(host.link_mut(peer), it)));
        };
        let mut sequel = Sequel::Sweep;
        let result = batch.try_for_each(|message| {
            // Any message may show that the peer has been replaced.
            match replica.index_of(peer) {
                Some(index) => {
                    if handle(replica, host, index, message?)? == Sequel::Traffic {
                        sequel = Sequel::Traffic;
                    }
                }
                None => discard(host.link_mut(peer), message?),
            }
            replica.gate.take_own_replies(host);
            Ok(())
        });
        self.cells.follow(host, cell, sequel);
        result
    }

    fn handle_stream_flushed(&mut self, peer: PeerId, flushed: Range<u64>) {
        while let Some(Awaited { cell, term, len }) =
            self.host.base.links[peer.0].outgoing.pop(&flushed)
        {
            if let Some(replica) = self.cells.get_mut(cell)
                && let Some(index) = replica.index_of(peer)
            {
                let sequel = replica
                    .handle_copy(&mut self.host, |it, host| it.count_ack(host, index, term, len));
                self.cells.follow(&mut self.host, cell, sequel);
            }
        }
    }

    fn resynchronise(&mut self, peer: PeerId) {
        self.host.base.links[peer.0].restart_streams();
        self.cells.disturb_all(&mut self.host, |replica, host| {
            if let Some(index) = replica.index_of(peer) {
                replica.resynchronise(host, index);
            }
        });
    }

    /// Notes that a peer's process has fallen silent or been replaced.
    fn lose(&mut self, peer: PeerId) {
        self.cells.disturb_all(&mut self.host, |it, host| {
            if let Some(index) = it.index_of(peer) {
                it.gate.handle_peer_lost(host, &it.consensus, index);
            }
        });
    }
}

/// Lets the peer forget a streamed record that no cell here takes.
fn refuse(link: &mut Link, message: wire::LogMessage<'_>) {
    if let wire::LogMessage::Streamed(streamed) = message {
        link.refuse(streamed.number);
    }
}
