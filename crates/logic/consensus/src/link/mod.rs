//! The link to one peer, shared by all the cells that the two nodes have in common.
//!
//! It turns packets that may be lost, repeated or reordered into *sessions*. Within a session,
//! messages arrive once and in order. A receiver that sees a gap, or a new incarnation of its
//! peer, changes its nonce, and ignores all messages until they quote the new one. Both ends then
//! *resynchronise*: they forget what the other had told them, and tell it their whole state.
//!
//! A process that has died can't quote a nonce drawn after its successor was heard, so nothing
//! from an earlier incarnation is accepted once a later one is known.

mod clock;
mod lease;
mod liveness;
mod losses;
mod names;
mod outbox;
mod round_trips;
mod stream;

use std::collections::VecDeque;
use std::time::Duration;

pub use self::clock::ClockBound;
use qgate_types::{CellKey, CellNumber, Instant, Timing};
use serde::Serialize;

use self::lease::Lease;
use self::liveness::Liveness;
use self::losses::Losses;
use self::names::Names;
use self::outbox::Outbox;
use self::round_trips::RoundTrips;
pub(crate) use self::round_trips::Speed;
pub use self::stream::Awaited;
use self::stream::{IncomingStream, OutgoingStream};
use crate::priority::Priority;
use crate::stalls::Stalls;
use crate::wire::{self, Header, LinkMessage, Nonce};

/// A node counts as full for this long after its stations' requests had to wait for it.
pub const FULL_FOR: Duration = Duration::from_secs(1);

/// The sessions with one peer. Within a session, messages arrive once and in order.
pub struct Link {
    /// The peer's name.
    pub name: String,
    /// Whether the peer is there.
    pub liveness: Liveness,
    /// Until when each may send its leased writes.
    pub lease: Lease,
    /// Cells that have something to say, each at most once.
    pub listed: VecDeque<CellNumber>,
    /// The peer's numbers for its cells.
    pub names: Names,
    /// The stream of the cells that this node leads.
    pub outgoing: OutgoingStream,
    /// The stream of those that the peer leads.
    pub incoming: IncomingStream,
    /// When the peer last said that it's [full](wire::LinkMessage::Full).
    pub full_at: Option<Instant>,
    /// Those that the peer has [told of](wire::LinkMessage::Stalled).
    pub stalls: Stalls,
    losses: Losses,
    round_trips: RoundTrips,
    /// It goes before whatever the listed cells have to say.
    outbox: Outbox,
    /// Something waiting can't wait for the beat.
    urgent: bool,
    /// When the last packet of that kind left.
    urgent_at: Instant,
    /// A poll or its answer waits for the next.
    has_polls: bool,
    /// The peer is timing a round trip. A packet for that alone leaves the beats in step.
    owes_echo: bool,
    sent_at: Instant,
    serial: u64,
    position: u64,
    nonce: Nonce,
    expected_position: u64,
    remote: Option<Remote>,
}

struct Remote {
    nonce: Nonce,
    serial: u64,
    clock: ClockBound,
}

/// What a header means for the rest of its packet.
#[derive(Default)]
pub struct Reception {
    /// An incarnation of the peer that has ended.
    pub ended: Option<u64>,
    pub starts_session: bool,
    pub is_accepted: bool,
}

impl Link {
    pub(crate) fn new(name: &str, incarnation: u64) -> Self {
        Self {
            name: name.to_owned(),
            liveness: Liveness::default(),
            lease: Lease::default(),
            listed: VecDeque::new(),
            names: Names::default(),
            outgoing: OutgoingStream::default(),
            incoming: IncomingStream::default(),
            full_at: None,
            stalls: Stalls::default(),
            losses: Losses::default(),
            round_trips: RoundTrips::default(),
            outbox: Outbox::default(),
            urgent: true,
            urgent_at: Instant::default(),
            has_polls: false,
            owes_echo: false,
            sent_at: Instant::default(),
            serial: 0,
            position: 0,
            nonce: Nonce { incarnation, session: 0 },
            expected_position: 0,
            remote: None,
        }
    }

    /// The peer's process, once it has been heard.
    pub fn incarnation(&self) -> Option<u64> {
        self.remote.as_ref().map(|remote| remote.nonce.incarnation)
    }

    /// What is known of the peer's clock.
    pub fn clock(&self) -> ClockBound {
        self.remote.as_ref().map_or(ClockBound::UNKNOWN, |remote| remote.clock)
    }

    /// Whether a new write could rely on the peer's lease. A process that has ended leaves one that
    /// looks fresh, but its successor's first packet takes that back.
    pub fn has_fresh_lease(&self, now: Instant, timing: &Timing) -> bool {
        self.liveness.hears() && self.lease.is_fresh(now, timing)
    }

    /// When the newest packet left that the peer is known to have heard.
    pub(crate) fn echo(&self) -> Option<Instant> {
        self.round_trips.echo()
    }

    pub(crate) fn speed(&self) -> Speed {
        self.round_trips.speed()
    }

    /// Takes a packet's header.
    pub fn receive(&mut self, now: Instant, timing: &Timing, header: &Header) -> Reception {
        let mut reception = Reception::default();
        let mut clock = ClockBound { theirs: header.sent_at, ours: now };
        match &self.remote {
            Some(remote) if remote.nonce.incarnation == header.from.incarnation => {
                if header.serial <= remote.serial {
                    return reception;
                }
                clock = remote.clock.update(clock, timing.clock_memory());
            }
            _ => {
                reception.ended = self.incarnation();
                self.names = Names::default();
                self.lease.handle_new_peer();
                reception.starts_session = true;
                self.end_session();
            }
        }
        if self.remote.as_ref().is_none_or(|remote| remote.nonce != header.from) {
            reception.starts_session = true;
            self.position = 0;
            self.outbox.clear();
            self.urgent = true;
        }
        // A stray packet from an earlier incarnation makes the peer count from 0 again under the
        // same nonce, so a matching position alone doesn't prove that nothing was lost.
        let follows = header.position == 0
            || self
                .remote
                .as_ref()
                .is_some_and(|remote| header.serial.wrapping_sub(remote.serial) == 1);
        self.remote = Some(Remote { nonce: header.from, serial: header.serial, clock });

        let addressed = header.to.is_some_and(|to| to.incarnation == self.nonce.incarnation);
        self.urgent |= !self.liveness.hears();
        self.liveness.heard(now, timing, addressed && header.hears_you);
        let held_until = if addressed { header.leased_until } else { Instant::default() };
        self.urgent |= self.lease.handle_packet(now, timing, header.sent_at, held_until);
        self.owes_echo |= self.round_trips.is_timed_by_peer(header.sent_at);
        // A lease counts from the sending of the packet that renewed it.
        if held_until != Instant::default() {
            let counts = self.full_at.is_none_or(|at| now >= at + FULL_FOR);
            self.round_trips.handle_echo(now, timing, now.min(held_until - timing.lease()), counts);
        }

        if header.to == Some(self.nonce) {
            if header.position == self.expected_position && follows {
                self.expected_position += 1;
                reception.is_accepted = true;
            } else {
                reception.starts_session = true;
                self.end_session();
            }
        }
        reception
    }

    /// Refuses all further messages until the peer has resynchronised.
    pub fn end_session(&mut self) {
        self.nonce.session += 1;
        self.expected_position = 0;
        self.urgent = true;
    }

    /// Forgets the records that were under way when a session ended.
    pub fn restart_streams(&mut self) {
        self.outgoing.clear();
        self.incoming.clear();
    }

    /// Gives back the room that a flood took.
    pub fn shrink(&mut self) {
        self.outgoing.shrink();
        self.incoming.shrink();
    }

    /// Whether the peer is keeping up, so that news may be posted as it happens.
    pub fn is_flowing(&self) -> bool {
        self.liveness.is_alive() && self.outbox.has_room() && self.outgoing.has_room()
    }

    /// Acknowledges the streamed records that the flushes up to `flushed` have made durable.
    pub fn handle_flushed(&mut self, flushed: u64) {
        while let Some((range, priority)) = self.incoming.pop_flushed(flushed) {
            self.post_item(priority, &LinkMessage::Flushed { from: range.start, until: range.end });
        }
    }

    /// Lets the peer forget a streamed record that no cell has taken. A later range does that too.
    pub fn refuse(&mut self, number: u64) {
        if self.incoming.is_empty() {
            let until = number.saturating_add(1);
            self.post_item(Priority::Lazy, &LinkMessage::Flushed { from: until, until });
        }
    }

    /// Tells the peer what this node's number for a cell means.
    pub fn introduce(&mut self, cell: CellKey) {
        self.post_item(Priority::Lazy, &LinkMessage::Name(cell.number, cell.id));
    }

    /// Has a message sent at once.
    pub fn post(&mut self, cell: CellKey, message: &impl Serialize) {
        wire::put_message(self.outbox(Priority::Urgent), cell, message);
    }

    /// Has a poll or its answer sent [soon](Timing::relay_gap).
    pub fn post_poll(&mut self, cell: CellKey, message: &impl Serialize) {
        wire::put_message(self.outbox(Priority::Lazy), cell, message);
        self.has_polls = true;
    }

    /// Where to add whole items that are to be sent with this priority.
    pub fn outbox(&mut self, priority: Priority) -> &mut Vec<u8> {
        if self.outbox.is_overflowing() {
            // The peer sees the gap, and ends the session.
            self.outbox.clear();
            self.position += 1;
        }
        self.urgent |= priority == Priority::Urgent;
        self.outbox.end()
    }

    fn post_item(&mut self, priority: Priority, item: &LinkMessage) {
        wire::put_link_message(self.outbox(priority), item);
    }

    /// Has the next packet sent without waiting for the beat.
    pub fn hurry(&mut self) {
        // Until the peer has been heard, only headers can be sent.
        self.urgent |= self.remote.is_some();
    }

    /// Brings a beat that is nearly due forward to a peer's. Waking is most of what an idle node
    /// does, and nodes that beat in step can share a wake-up.
    pub fn join_beat(&mut self, now: Instant, timing: &Timing) {
        self.urgent |= now >= self.sent_at + timing.early_beat();
    }

    /// Whether something waits that can't wait for the beat.
    pub fn is_urgent(&self) -> bool {
        self.urgent || self.has_polls
    }

    /// When to send the next packet.
    pub fn due_at(&self, timing: &Timing) -> Instant {
        let is_due = self.urgent || self.owes_echo || self.outbox.has_full_piece();
        let due_at = self.sent_at + if is_due { Duration::ZERO } else { timing.beat() };
        if self.has_polls { due_at.min(self.urgent_at + timing.relay_gap) } else { due_at }
    }

    /// Writes a packet's header and posted messages, and says whether more messages may follow.
    pub fn start_packet(&mut self, now: Instant, out: &mut Vec<u8>) -> bool {
        self.serial += 1;
        let header = Header {
            from: self.nonce,
            to: self.remote.as_ref().map(|remote| remote.nonce),
            serial: self.serial,
            position: self.position,
            sent_at: now,
            hears_you: self.liveness.hears(),
            leased_until: self.lease.given_until(),
        };
        wire::put(out, &header);
        let is_empty = self.outbox.take_piece(out);
        self.position += 1;
        if !std::mem::take(&mut self.owes_echo) || self.urgent || self.has_polls {
            self.sent_at = now;
        }
        self.urgent_at = if self.urgent { now } else { self.urgent_at };
        (self.urgent, self.has_polls) = (!is_empty, false);
        is_empty && self.remote.is_some()
    }
}

#[cfg(test)]
mod tests {
    use qgate_types::CellId;

    use super::*;

    fn packet(from: &mut Link) -> Header {
        let mut bytes = Vec::new();
        from.start_packet(Instant(0), &mut bytes);
        wire::take_header(&bytes).unwrap().0
    }

    fn accepts(to: &mut Link, header: Header) -> bool {
        to.receive(Instant(0), &Timing::new(Duration::from_millis(50)), &header).is_accepted
    }

    #[test]
    fn a_poll_waits_for_a_packet_only_just_after_an_urgent_one() {
        let (ms, cell) =
            (Duration::from_millis(1), CellKey { id: CellId(1), number: CellNumber(0) });
        let timing = Timing { relay_gap: 2 * ms, ..Timing::new(50 * ms) };
        let (mut link, start) = (Link::new("b", 1), Instant(0) + 100 * ms);
        link.start_packet(start, &mut Vec::new());
        link.post_poll(cell, &());
        assert_eq!(link.due_at(&timing), start + 2 * ms);
        assert_eq!(link.due_at(&Timing::new(50 * ms)), start);
        link.start_packet(start + 2 * ms, &mut Vec::new());
        assert_eq!(link.due_at(&timing), start + 2 * ms + timing.beat());
        link.post_poll(cell, &());
        assert_eq!(link.due_at(&timing), start + 2 * ms);
    }

    #[test]
    fn a_refusal_acknowledges_nothing() {
        let (mut link, mut packet, mut empty) = (Link::new("b", 1), Vec::new(), Vec::new());
        link.refuse(7);
        link.start_packet(Instant(0), &mut packet);
        let range = LinkMessage::Flushed { from: 8, until: 8 };
        wire::put_link_message(&mut empty, &range);
        assert_eq!(wire::take_header(&packet).unwrap().1, empty);
    }

    #[test]
    fn loss_is_noticed_after_a_stray_packet_from_an_earlier_incarnation() {
        let (mut a, mut b, mut earlier_b) =
            (Link::new("b", 1), Link::new("a", 2), Link::new("a", 3));
        accepts(&mut b, packet(&mut a));
        accepts(&mut a, packet(&mut b));
        assert!(accepts(&mut b, packet(&mut a)));

        accepts(&mut a, packet(&mut earlier_b));
        accepts(&mut a, packet(&mut b));
        let _lost = packet(&mut a);
        assert!(!accepts(&mut b, packet(&mut a)));
    }
}
