//! A station's TCP, as Linux has it where a proof or a date could depend on that.

use std::collections::VecDeque;
use std::time::Duration;

use qgate_cell::StreamEnd;

use super::{Packet, Place};
use crate::clock::{Time, ms};
use crate::connection::{RETRANSMIT_AFTER, RETRANSMIT_AFTER_MAX};

/// So many segments may await their acknowledgement.
const WINDOW: usize = 10;
/// How long it waits before it stops believing a selective acknowledgement.
const RENEGING: Duration = ms(10);
/// It answers an empty segment that doesn't fit only once in this time.
const COMPLAINT_GAP: Duration = ms(500);

pub(super) struct StationEnd {
    written: Vec<u8>,
    is_closed: bool,
    pub(super) acknowledged: Place,
    /// The end of all that it has ever sent.
    pub(super) sent: Place,
    /// Where each unacknowledged segment ends.
    flight: VecDeque<Place>,
    /// It has repeated the first of those. The others follow this long after its acknowledgement.
    rest_after: Option<Duration>,
    duplicates: u8,
    pub(super) repeat_at: Time,
    timeout: Duration,
    /// The next byte of the replies.
    expected: Place,
    /// The newest timestamp of those. It discards a segment with an older one.
    newest: Option<u32>,
    complains_from: Time,
    has_sack: bool,
    /// It keeps new bytes back while any are unacknowledged.
    has_nagle: bool,
    round_trip: Duration,
    pub(super) is_over: bool,
    pub(super) departed: Vec<Packet>,
}

impl StationEnd {
    pub(super) fn new(has_sack: bool, has_nagle: bool, round_trip: Duration) -> Self {
        Self {
            written: Vec::new(),
            is_closed: false,
            acknowledged: 0,
            sent: 0,
            flight: VecDeque::new(),
            rest_after: None,
            duplicates: 0,
            repeat_at: Time::MAX,
            timeout: RETRANSMIT_AFTER,
            expected: 0,
            newest: None,
            complains_from: Time::ZERO,
            has_sack,
            has_nagle,
            round_trip,
            is_over: false,
            departed: Vec::new(),
        }
    }

    pub(super) fn write(&mut self, now: Time, bytes: &[u8]) {
        self.written.extend_from_slice(bytes);
        self.push(now);
    }

    pub(super) fn close(&mut self, now: Time) {
        self.is_closed = true;
        self.push(now);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.flight.is_empty()
    }

    pub(super) fn abort(&mut self) {
        if !self.is_over {
            self.departed.push(Packet { end: Some(StreamEnd::Reset), ..self.bare() });
            self.give_up();
        }
    }

    fn acknowledge(&mut self) {
        self.departed.extend((!self.is_over).then(|| self.bare()));
    }

    pub(super) fn wake(&mut self, now: Time) {
        if now < self.repeat_at {
            return;
        }
        if self.rest_after == Some(Duration::ZERO) {
            (self.rest_after, self.repeat_at) = (None, now + self.timeout);
            self.send(self.acknowledged, self.sent);
            return self.push(now);
        }
        self.timeout = RETRANSMIT_AFTER_MAX.min(self.timeout * 2);
        self.repeat_first(now, self.round_trip);
    }

    /// Takes a node's segment, and gives what is new to its program.
    pub(super) fn take<'a>(
        &mut self,
        now: Time,
        packet: &'a Packet,
        is_read: bool,
    ) -> (&'a [u8], Option<StreamEnd>) {
        let nothing = (&[][..], None);
        if self.is_over {
            self.departed.extend(packet.refusal());
            return nothing;
        }
        if packet.is_reset() && packet.start == self.expected {
            self.give_up();
            return (&[], packet.end);
        }
        let is_old = |(its, newest): (u32, u32)| its.wrapping_sub(newest).cast_signed() < 0;
        if packet.is_reset()
            || packet.limit() < self.expected
            || packet.acknowledged > self.sent
            || packet.timestamp.zip(self.newest).is_some_and(is_old)
        {
            let is_bare = packet.limit() == packet.start;
            let is_ignored = packet.is_reset() && packet.start < self.expected;
            if !(is_ignored || is_bare && now < self.complains_from) {
                self.complains_from =
                    if is_bare { now + COMPLAINT_GAP } else { self.complains_from };
                self.acknowledge();
            }
            return nothing;
        }
        let is_news = packet.start <= self.expected && self.expected < packet.limit();
        let news = match is_news {
            true => (&packet.bytes[(self.expected - packet.start) as usize..], packet.end),
            false => nothing,
        };
        if !(is_read || news.0.is_empty()) {
            self.abort();
            return nothing;
        }
        if packet.start <= self.expected {
            self.newest = packet.timestamp.or(self.newest);
            self.expected = self.expected.max(packet.limit());
        }
        if packet.start < packet.limit() {
            self.acknowledge();
        }
        self.follow(now, packet);
        news
    }

    /// Acts on a segment's acknowledgement.
    fn follow(&mut self, now: Time, packet: &Packet) {
        if packet.acknowledged > self.acknowledged {
            (self.acknowledged, self.duplicates) = (packet.acknowledged, 0);
            self.flight.retain(|&it| it > packet.acknowledged);
            self.timeout = RETRANSMIT_AFTER;
            self.repeat_at = match (self.flight.is_empty(), &mut self.rest_after) {
                (true, rest) => (Time::MAX, *rest = None).0,
                (false, Some(wait)) => now + std::mem::take(wait),
                (false, None) => now + self.timeout,
            };
            return self.push(now);
        }
        if packet.acknowledged == self.acknowledged && packet.start == packet.limit() {
            self.duplicates = self.duplicates.saturating_add(1);
            let seems_lost = if self.has_sack { packet.tells_of_gap } else { self.duplicates >= 3 };
            // Nothing can have come behind a lone segment.
            if seems_lost && self.flight.len() > 1 && self.rest_after.is_none() {
                self.repeat_first(now, if self.has_sack { RENEGING } else { self.round_trip });
            }
        }
    }

    fn repeat_first(&mut self, now: Time, rest_after: Duration) {
        (self.rest_after, self.repeat_at) = (Some(rest_after), now + self.timeout);
        self.send(self.acknowledged, self.flight[0]);
    }

    fn push(&mut self, now: Time) {
        let limit = self.written.len() as Place + Place::from(self.is_closed);
        let room = if self.has_nagle && !self.is_closed { 1 } else { WINDOW };
        if self.sent < limit
            && self.flight.len() < room
            && self.rest_after.is_none()
            && !self.is_over
        {
            self.send(self.sent, limit);
            self.flight.push_back(limit);
            (self.sent, self.repeat_at) = (limit, self.repeat_at.min(now + self.timeout));
        }
    }

    fn send(&mut self, start: Place, limit: Place) {
        let len = self.written.len();
        let bytes = self.written[start as usize..len.min(limit as usize)].to_vec();
        let end = (limit as usize > len).then_some(StreamEnd::Fin);
        self.departed.push(Packet { start, bytes, end, ..self.bare() });
    }

    fn bare(&self) -> Packet {
        Packet { start: self.sent, acknowledged: self.expected, ..Packet::default() }
    }

    fn give_up(&mut self) {
        (self.is_over, self.repeat_at) = (true, Time::MAX);
    }
}
