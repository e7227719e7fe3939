//! A node's TCP for a connection that may outlive it, with the filters and the raw segments.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qgate_cell::{Instant, Now, SocketState, Stragglers, StreamEnd};
use qgate_station::Position;
use qgate_station::backlog::{KEEPALIVE_INTERVAL, STATION_SILENCE_MAX};

use super::{Copied, Packet, Place, number_of, place_of};
use crate::NodeIndex;
use crate::clock::{Time, ms};
use crate::connection::{RETRANSMIT_AFTER, RETRANSMIT_AFTER_MAX};
use crate::process::End;

/// For this long after a guarded socket's end, its kernel sends nothing for the connection.
const AFTERLIFE: Duration = ms(1_000);
/// The peers get copies once the process hasn't begun a turn for this long.
const STALL: Duration = ms(1);

/// The filter remembers so many segments.
const ENDS: usize = 16;

/// When a process last began a turn, in true time and on its clock, and its incarnation.
pub(crate) type Beat = Rc<Cell<(Time, Instant, u64)>>;

/// What such an [`End`] has beyond any other.
pub(crate) struct Stream {
    pub(crate) process: usize,
    pub(super) node: NodeIndex,
    /// The place of the outbox's first byte.
    acknowledged: Place,
    has_sent_fin: bool,
    /// The segments that have come ahead of a missing one.
    ahead: Vec<Packet>,
    /// By how much its timestamps lead true time, if it has any.
    lead_ms: Option<u32>,
    has_sack: bool,
    pub(super) ack_delay: Duration,
    acknowledge_at: Time,
    repeat_at: Time,
    timeout: Duration,
    asked_at: Time,
    guard: Option<Guard>,
    pub(super) quiet_until: Time,
    /// The last acknowledgement that the filter has kept back, until the record has it.
    pub(super) withheld: Option<Place>,
    /// What has passed the filter.
    pub(super) departed: Vec<Packet>,
}

/// Its entry in the filters.
struct Guard {
    allowed: Place,
    withheld_at: Option<Time>,
    /// The end of all that has come from the station.
    seen: Place,
    /// It has seen the last bytes that were read, and so can tell a repeat.
    tells_repeats: bool,
    /// Where the segments end that have come in order since the last sign of a loss,
    ends: Vec<Place>,
    /// and the most of them that were seen to be unacknowledged at once.
    flight_max: usize,
    /// The last acknowledgement that has left, and what that was when one was first withheld.
    acknowledged: [Place; 2],
    /// A bare one has been dropped.
    is_owed: bool,
    /// The last one that was dropped or lowered.
    withheld: Place,
    /// That and its time, if the last limit fell short of it.
    remainder: Option<(Place, Time)>,
    beat: Beat,
}

impl Stream {
    pub(super) fn new(
        (process, node): (usize, NodeIndex),
        lead_ms: Option<u32>,
        has_sack: bool,
        ack_delay: Duration,
    ) -> Self {
        Self {
            process,
            node,
            acknowledged: 0,
            has_sent_fin: false,
            ahead: Vec::new(),
            lead_ms,
            has_sack,
            ack_delay,
            acknowledge_at: Time::MAX,
            repeat_at: Time::MAX,
            timeout: RETRANSMIT_AFTER,
            asked_at: Time::ZERO,
            guard: None,
            quiet_until: Time::ZERO,
            withheld: None,
            departed: Vec::new(),
        }
    }

    pub(crate) fn has_spoken(&self) -> bool {
        !self.departed.is_empty() || self.withheld.is_some()
    }

    fn timestamp(&self, now: Time) -> Option<u32> {
        self.lead_ms.map(|it| it.wrapping_add(now.as_millis() as u32))
    }

    /// Passes a segment through the filter.
    fn emit(&mut self, now: Time, mut packet: Packet) {
        packet.timestamp = self.timestamp(now);
        if let Some(guard) = &mut self.guard {
            if packet.is_reset() {
                self.quiet_until = now + AFTERLIFE;
            }
            if packet.end.is_some() {
                return;
            }
            let (is_beyond, is_bare) =
                (packet.acknowledged > guard.allowed, packet.bytes.is_empty());
            if !(is_beyond && is_bare) {
                guard.acknowledged[0] = packet.acknowledged.min(guard.allowed);
            }
            if is_beyond {
                guard.is_owed |= is_bare;
                guard.withheld = packet.acknowledged;
                if guard.withheld_at.is_none() {
                    guard.acknowledged[1] = guard.acknowledged[0];
                }
                guard.withheld_at.get_or_insert(now);
                self.withheld = Some(std::mem::replace(&mut packet.acknowledged, guard.allowed));
                if packet.bytes.is_empty() {
                    return;
                }
            }
        }
        self.departed.push(packet);
    }
}

/// The system calls.
impl End {
    pub(crate) fn stream(&self) -> &Stream {
        self.stream.as_ref().expect("it goes by segments")
    }

    pub(crate) fn stream_mut(&mut self) -> &mut Stream {
        self.stream.as_mut().expect("it goes by segments")
    }

    /// Fills in the numbers. The third window says which connection it is.
    pub(crate) fn describe(&self, now: Time, state: &mut SocketState) {
        let (stream, read) = (self.stream(), self.received as Place - self.inbox.len() as Place);
        state.sequences = [read, stream.acknowledged].map(number_of);
        state.windows = [number_of(self.announced as Place), 0, self.connection as u32, 0, 0];
        (state.segment_max, state.timestamp) = (1460, stream.timestamp(now));
        state.has_sack = stream.has_sack;
    }

    /// Makes a new end the one that `state` describes.
    pub(crate) fn rebuild(&mut self, now: Time, state: &SocketState) {
        let [read, acknowledged] = state.sequences.map(place_of);
        let lead_ms = state.timestamp.map(|it| it.wrapping_sub(now.as_millis() as u32));
        let mut stream = Stream::new((0, 0), lead_ms, state.has_sack, Duration::ZERO);
        stream.acknowledged = acknowledged;
        self.outbox.clear();
        if !state.unacknowledged.is_empty() {
            self.outbox.push_back((now, state.unacknowledged.clone()));
            // It has yet to measure a round trip.
            stream.repeat_at = now + ms(1_000);
        }
        (self.connection, self.received) = (state.windows[2] as usize, read as u64);
        self.announced = place_of(state.windows[0]).max(0) as u64;
        (self.counts.bytes_acknowledged, self.stream) = (0, Some(stream));
    }

    pub(crate) fn is_small_stack(&self) -> bool {
        self.stream.as_ref().is_some_and(|it| it.lead_ms.is_none() && !it.has_sack)
    }

    pub(crate) fn position(&self) -> Position {
        let [expected, announced] = [self.expected(), self.announced as Place].map(number_of);
        Position { expected, announced }
    }

    /// Sends the outbox's last bytes.
    pub(crate) fn send_newest(&mut self, now: Time) {
        let (written_at, bytes) = self.outbox.back().cloned().expect("it was just given those");
        let start = self.sent() - bytes.len() as Place;
        self.transmit(now, Packet { start, bytes, written_at, ..self.bare() });
    }

    pub(crate) fn hurry_acknowledgement(&mut self, now: Time) {
        if self.stream().acknowledge_at < Time::MAX {
            self.transmit(now, self.bare());
        }
    }

    pub(crate) fn send_probe(&mut self, now: Time, acknowledges: bool) {
        let bare = Packet { start: self.stream().acknowledged, ..self.bare() };
        if acknowledges {
            self.stream_mut().emit(now, bare.clone());
        }
        self.stream_mut().emit(now, Packet { start: bare.start - 1, bytes: vec![0], ..bare });
    }

    pub(crate) fn guard(&mut self, beat: Beat) {
        // The filter has seen nothing yet of what lies unread.
        let allowed = self.received as Place - self.inbox.len() as Place;
        let guard = Guard {
            allowed,
            withheld_at: None,
            seen: allowed - 1,
            tells_repeats: false,
            ends: Vec::new(),
            flight_max: 0,
            acknowledged: [allowed; 2],
            is_owed: false,
            withheld: allowed,
            remainder: None,
            beat,
        };
        self.stream_mut().guard.get_or_insert(guard);
    }

    pub(crate) fn allow(&mut self, now: Time, end: u32, acknowledges: bool) -> Option<Time> {
        let (guard, acknowledged) = (self.stream.as_mut()?.guard.as_mut()?, place_of(end));
        guard.allowed = acknowledged;
        guard.tells_repeats |= guard.seen == acknowledged;
        let (newer, older) = (guard.withheld_at.take(), guard.remainder.take());
        let withheld_at = older.map(|it| it.1).or(newer)?;
        if guard.withheld > acknowledged {
            let since = older.filter(|it| it.0 > acknowledged).map(|it| it.1).or(newer);
            guard.remainder = since.map(|it| (guard.withheld, it));
        }
        let known = &guard.ends[guard.ends.len().saturating_sub(ENDS)..];
        let [at_least, at_most] =
            guard.acknowledged.map(|it| known.iter().filter(|&&end| end > it).count());
        let may_be_held = at_most == known.len() || at_most >= guard.flight_max;
        guard.flight_max = guard.flight_max.max(at_least);
        let is_owed = std::mem::take(&mut guard.is_owed) || older.is_some();
        if (is_owed || may_be_held) && acknowledges {
            let packet = Packet { acknowledged, ..self.bare() };
            self.stream_mut().emit(now, packet);
        }
        may_be_held.then_some(withheld_at)
    }

    pub(crate) fn unguard(&mut self, now: Time) {
        let packet = self.bare();
        let guard = self.stream_mut().guard.take();
        if guard.is_some_and(|it| it.withheld_at.is_some() || it.remainder.is_some()) {
            self.stream_mut().emit(now, packet);
        }
    }

    pub(crate) fn abandon(&mut self, now: Time) {
        self.is_parked = true;
        let stream = self.stream_mut();
        if stream.guard.is_some() {
            stream.quiet_until = now + AFTERLIFE;
        }
    }

    pub(crate) fn remind(&mut self, now: Time, state: &SocketState, missing: Option<[u32; 2]>) {
        let ([acknowledged, start], has_sack) = (state.sequences.map(place_of), state.has_sack);
        let packets = match missing {
            None => {
                let bytes = state.unacknowledged.clone();
                vec![Packet { start, acknowledged, bytes, written_at: now, ..Packet::default() }]
            }
            Some([from, _]) => {
                let acknowledged = place_of(from);
                let packet = Packet { acknowledged, tells_of_gap: has_sack, ..self.bare() };
                vec![packet; if has_sack { 1 } else { 4 }]
            }
        };
        packets.into_iter().for_each(|it| self.stream_mut().emit(now, it));
    }

    /// Takes bytes that the process has made into a segment.
    pub(super) fn take_stragglers(&mut self, now: Time, stamp: Now, late: Stragglers) {
        let (start, acknowledged) =
            (place_of(late.origin.wrapping_add(late.offset)), self.stream().acknowledged);
        let packet = Packet { start, acknowledged, bytes: late.bytes, ..Packet::default() };
        self.take(now, stamp, &packet);
        if late.end.is_some() {
            let last =
                Packet { start: packet.limit(), end: late.end, acknowledged, ..Packet::default() };
            self.take(now, stamp, &last);
        }
    }
}

/// What the kernel does by itself.
impl End {
    /// Takes a station's segment, and says whether the process has news.
    pub(super) fn take(&mut self, now: Time, stamp: Now, packet: &Packet) -> bool {
        if self.is_broken {
            return false;
        }
        self.counts.bare_segments += u32::from(packet.bytes.is_empty());
        if packet.is_reset() {
            self.is_broken = packet.start == self.expected();
            if packet.start > self.expected() {
                self.transmit(now, self.bare());
            }
            return self.is_broken;
        }
        let is_bare = packet.start == packet.limit();
        if packet.acknowledged > self.sent() || is_bare && packet.start < self.expected() {
            return false;
        }
        if packet.limit() >= self.expected() {
            self.follow(now, packet);
        }
        if is_bare {
            return false;
        }
        if packet.start > self.expected() || packet.limit() <= self.expected() {
            let is_ahead = packet.start > self.expected();
            self.counts.reordered += u32::from(is_ahead);
            self.stream_mut().ahead.extend(is_ahead.then(|| packet.clone()));
            let tells_of_gap = self.stream().has_sack && !self.stream().ahead.is_empty();
            self.transmit(now, Packet { tells_of_gap, ..self.bare() });
            return false;
        }
        if self.is_closed && !packet.bytes.is_empty() {
            self.break_off(now);
            return false;
        }
        self.append(packet);
        let mut ahead = std::mem::take(&mut self.stream_mut().ahead);
        let is_urgent = self.has_fin || !ahead.is_empty();
        ahead.sort_by_key(|it| it.start);
        ahead.retain(|it| !self.append(it));
        if !packet.bytes.is_empty() {
            (self.received_at, self.stamp) = (now, stamp);
        }
        let stream = self.stream_mut();
        (stream.ahead, stream.acknowledge_at) =
            (ahead, stream.acknowledge_at.min(now + stream.ack_delay));
        if is_urgent || stream.ack_delay.is_zero() {
            self.transmit(now, self.bare());
        }
        true
    }

    /// What the filter on incoming segments would send to the peers.
    pub(super) fn copy(&mut self, now: Time, packet: &Packet) -> Option<Copied> {
        let is_listed = !self.is_broken || now < self.stream().quiet_until;
        let guard =
            self.stream_mut().guard.as_mut().filter(|_| is_listed && !packet.bytes.is_empty())?;
        let is_first = guard.tells_repeats && packet.start == guard.seen;
        match packet.start == guard.seen {
            true => guard.ends.push(packet.start + packet.bytes.len() as Place),
            false => (guard.ends, guard.flight_max) = (Vec::new(), 0),
        }
        guard.seen = guard.seen.max(packet.start + packet.bytes.len() as Place);
        let (beat_at, instant, incarnation) = guard.beat.get();
        // The filter's clock may be slewed by a quarter.
        let date = is_first
            .then_some((incarnation & u64::from(u32::MAX), instant + (now - beat_at) * 3 / 4));
        (now >= beat_at + STALL).then(|| Copied {
            start: packet.start,
            bytes: packet.bytes.clone(),
            date,
        })
    }

    /// Acts on the process's close. Only a kernel with power tells the station.
    pub(super) fn finish(&mut self, now: Time, has_power: bool) {
        self.is_closed = true;
        if !has_power {
            self.stream_mut().quiet_until = Time::ZERO;
        }
        self.is_broken |= self.is_parked || !has_power;
        if self.is_broken || self.stream().has_sent_fin {
            return;
        }
        if self.resets_on_close || !self.inbox.is_empty() || self.stream().guard.is_some() {
            return self.break_off(now);
        }
        self.transmit(now, Packet { end: Some(StreamEnd::Fin), ..self.bare() });
        self.stream_mut().has_sent_fin = true;
    }

    pub(super) fn due_at(&self) -> Time {
        let stream = self.stream();
        match self.is_broken {
            true => Time::MAX,
            false => stream.acknowledge_at.min(stream.repeat_at).min(self.keep_alive_at()),
        }
    }

    /// Acts on its timers, and says whether it has given the connection up.
    pub(super) fn wake(&mut self, now: Time) -> bool {
        if now < self.due_at() {
            return false;
        }
        if self.heard_at + STATION_SILENCE_MAX <= now {
            self.break_off(now);
            return true;
        }
        if self.stream().repeat_at <= now {
            self.repeat(now);
        }
        if self.stream().acknowledge_at <= now {
            self.transmit(now, self.bare());
        }
        if self.keep_alive_at() <= now {
            let packet = Packet { start: self.stream().acknowledged - 1, ..self.bare() };
            self.stream_mut().asked_at = now;
            self.stream_mut().emit(now, packet);
        }
        false
    }

    fn keep_alive_at(&self) -> Time {
        let next = self.heard_at.max(self.stream().asked_at) + KEEPALIVE_INTERVAL;
        if self.is_parked { Time::MAX } else { next.min(self.heard_at + STATION_SILENCE_MAX) }
    }

    fn repeat(&mut self, now: Time) {
        self.counts.repeats += 1;
        let stream = self.stream_mut();
        stream.timeout = RETRANSMIT_AFTER_MAX.min(stream.timeout * 2);
        stream.repeat_at = now + stream.timeout;
        let mut start = stream.acknowledged;
        for (written_at, bytes) in self.outbox.clone() {
            let packet = Packet { start, bytes, written_at, ..self.bare() };
            start = packet.limit();
            self.transmit(now, packet);
        }
        if self.stream().has_sent_fin {
            self.transmit(now, Packet { start, end: Some(StreamEnd::Fin), ..self.bare() });
        }
    }

    /// Acts on a segment's acknowledgement, as on its number.
    fn follow(&mut self, now: Time, packet: &Packet) {
        let mut gain = packet.acknowledged - self.stream().acknowledged;
        if gain < 0 {
            return;
        }
        self.heard_at = now;
        if gain > 0 || packet.start > self.announced as Place {
            self.announced = packet.start as u64;
        }
        if gain == 0 {
            return;
        }
        // The kernel forgets a closed connection once that's all acknowledged.
        let (is_all, busy) = (packet.acknowledged == self.sent(), self.busy_for(now));
        self.is_broken |= is_all && self.stream().has_sent_fin;
        while let Some((_, bytes)) = self.outbox.front_mut().filter(|_| gain > 0) {
            let len = bytes.drain(..bytes.len().min(gain as usize)).count();
            self.counts.bytes_acknowledged += len as u64;
            gain -= len as Place;
            self.outbox.pop_front_if(|it| it.1.is_empty());
        }
        self.counts.busy += busy - self.busy_for(now);
        let stream = self.stream_mut();
        (stream.acknowledged, stream.timeout) = (packet.acknowledged, RETRANSMIT_AFTER);
        stream.repeat_at = if is_all { Time::MAX } else { now + stream.timeout };
    }

    /// Adds what is new in a segment, unless it leaves a gap.
    fn append(&mut self, packet: &Packet) -> bool {
        let Ok(old) = usize::try_from(self.received as Place - packet.start) else { return false };
        let news = packet.bytes.get(old..).unwrap_or_default();
        self.inbox.extend(news);
        self.received += news.len() as u64;
        self.has_fin |= packet.end == Some(StreamEnd::Fin);
        true
    }

    fn break_off(&mut self, now: Time) {
        self.transmit(now, Packet { end: Some(StreamEnd::Reset), ..self.bare() });
        self.is_broken = true;
    }

    /// The kernel takes the segment for sent, whatever the filter does.
    fn transmit(&mut self, now: Time, packet: Packet) {
        let stream = self.stream_mut();
        stream.acknowledge_at = Time::MAX;
        if packet.start < packet.limit() {
            stream.repeat_at = stream.repeat_at.min(now + stream.timeout);
        }
        stream.emit(now, packet);
    }

    fn bare(&self) -> Packet {
        Packet { start: self.sent(), acknowledged: self.expected(), ..Packet::default() }
    }

    fn expected(&self) -> Place {
        self.received as Place + Place::from(self.has_fin)
    }

    fn sent(&self) -> Place {
        let (stream, unacknowledged) = (self.stream(), self.outbox.iter().map(|it| it.1.len()));
        stream.acknowledged
            + unacknowledged.sum::<usize>() as Place
            + Place::from(stream.has_sent_fin)
    }
}
