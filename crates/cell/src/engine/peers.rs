//! Packets to and from the other nodes.

use super::Engine;
use crate::config::{CellId, PeerId};
use crate::journal::Journal;
use crate::time::{Instant, Now};
use crate::wire::{self, Message, PACKET_BYTES_MAX, PacketError};

impl<J: Journal> Engine<J> {
    /// Takes one whole packet from an authenticated peer. Packets may be lost, repeated or
    /// reordered, so a new connection needs no announcement.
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
        let link = &mut self.host.links[peer.0];
        let heard_at = link.liveness.heard_at();
        let verdict = link.receive(now.instant, &self.host.timing, &header);
        if let Some(incarnation) = verdict.ended {
            self.mourn(incarnation, heard_at);
        }
        if verdict.resynchronise {
            self.resynchronise(peer);
        }
        if !verdict.accept {
            return Ok(());
        }
        if messages.is_empty() {
            let timing = &self.host.timing;
            self.host.links.iter_mut().for_each(|link| link.join_beat(now.instant, timing));
        }
        self.handle_messages(peer, messages).inspect_err(|_| {
            // The rest of the packet is lost, which is a gap like any other.
            self.host.links[peer.0].end_session();
            self.resynchronise(peer);
        })
    }

    /// Reports that the connection to a peer broke, which saves waiting for its silence.
    pub fn handle_link_down(&mut self, now: Now, peer: PeerId) {
        self.set_time(now);
        self.host.links[peer.0].liveness.lose();
        self.host.alarm = now.instant;
    }

    /// Appends a packet for `peer` to `out` if one is due, and says whether it did. Call it
    /// whenever the connection is up and has room; what isn't asked for stays in the engine.
    pub fn poll_packet(&mut self, now: Now, peer: PeerId, out: &mut Vec<u8>) -> bool {
        self.set_time(now);
        self.advance();
        if self.packet_due_at(peer) > now.instant {
            return false;
        }
        // A cell may overshoot its share, but by far less than the other half.
        let limit = out.len() + PACKET_BYTES_MAX / 2;
        if self.host.links[peer.0].start_packet(now.instant, out) {
            while out.len() < limit
                && let Some(cell) = self.host.links[peer.0].waiting.pop_front()
            {
                if let Some((replica, host)) = self.touch(cell)
                    && let Some(seat) = replica.seat_of(peer)
                {
                    replica.write_to(host, seat, out);
                }
            }
            let link = &mut self.host.links[peer.0];
            if !link.waiting.is_empty() {
                link.hurry();
            }
            self.advance();
        }
        true
    }

    /// When a packet for `peer` is next due.
    pub fn packet_due_at(&self, peer: PeerId) -> Instant {
        self.host.links[peer.0].due_at(&self.host.timing)
    }

    fn handle_messages(&mut self, peer: PeerId, mut bytes: &[u8]) -> Result<(), PacketError> {
        while !bytes.is_empty() {
            let (cell, message): (CellId, Message<'_>);
            ((cell, message), bytes) = postcard::take_from_bytes(bytes)?;
            // While a plant file is being changed, a peer may speak of a cell that isn't here.
            if let Some((replica, host)) = self.touch(cell)
                && let Some(seat) = replica.seat_of(peer)
            {
                replica.handle_message(host, seat, message)?;
            }
        }
        Ok(())
    }

    fn resynchronise(&mut self, peer: PeerId) {
        self.for_each(|replica, host| {
            if let Some(seat) = replica.seat_of(peer) {
                replica.resynchronise(host, seat);
            }
        });
    }

    /// Notes that a peer's process has lost touch or been replaced.
    pub(super) fn mourn(&mut self, incarnation: u64, heard_at: Instant) {
        let since = heard_at - self.host.timing.deadline;
        self.for_each(|replica, host| replica.handle_peer_lost(host, incarnation, since));
    }
}
