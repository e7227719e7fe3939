//! The stations that have written, for which the connection for writes stands.
//!
//! A drive stops when the connection that commands it falls silent or ends. All stations share the
//! gate's, so it does either only when no station depends on it. A station does from its write until
//! it leaves, or until a later writer shows that it has taken over, by keeping on for [`GRACE`].
//!
//! Word of its leaving can be lost, so it also counts as gone once no node vouches for it.

use std::time::Duration;

use qgate_consensus::Instant;
use smallvec::SmallVec;

use super::Queue;
use crate::acknowledged::{Acknowledged, SEQUEL_WAIT};
use crate::dispatch::{Demand, RequestId};
use crate::station_key::StationKey;

/// How much later than on a direct connection a device may learn of that. Stations that write more
/// often cost no second connection and no handshake.
pub(super) const GRACE: Duration = Duration::from_millis(250);
/// A writer has gone after so many roll calls without word of it. Unlike a time, they don't add up
/// while this process is paused.
pub(super) const CALLS_MAX: u8 = 4;
const WRITERS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Writers {
    /// In the order of their latest writes. All but the first have yet to show that they stay.
    present: SmallVec<[Writer; 2]>,
    /// When the latest request of any went to the controller.
    heard_at: Option<Instant>,
    /// When the last one left and how long it had stayed, until the line has been told.
    left: Option<(Instant, Duration)>,
    owed: Acknowledged<OwedSequel>,
}

struct Writer {
    station: StationKey,
    since: Instant,
    missed_calls: u8,
}

struct OwedSequel {
    request: RequestId,
    station: StationKey,
    until: Instant,
}

impl Writers {
    /// Notes that a write of `station` goes to the controller.
    pub(super) fn note_write(&mut self, now: Instant, station: StationKey) {
        let writer =
            self.remove(station).unwrap_or(Writer { station, since: now, missed_calls: 0 });
        if self.present.len() == WRITERS_MAX {
            self.present.remove(1);
        }
        self.present.push(writer);
        self.left = None;
        self.note_request(now, station);
    }

    /// The same for any request.
    pub(super) fn note_request(&mut self, now: Instant, station: StationKey) {
        let Some(place) = self.place_of(station) else { return };
        (self.heard_at, self.present[place].missed_calls) = (Some(now), 0);
        if place > 0 && now >= self.present[place].since + GRACE {
            self.present.drain(..place);
        }
    }

    /// Whether a poll of `station` would feed a watchdog in a writer's place.
    pub(super) fn is_onlooker(&self, now: Instant, station: StationKey) -> bool {
        self.heard_at.is_some_and(|at| now >= at + GRACE) && self.place_of(station).is_none()
    }

    pub(super) fn have_left(&self) -> bool {
        self.left.is_some()
    }

    fn place_of(&self, station: StationKey) -> Option<usize> {
        self.present.iter().position(|it| it.station == station)
    }

    fn remove(&mut self, station: StationKey) -> Option<Writer> {
        self.place_of(station).map(|place| self.present.remove(place))
    }
}

impl Queue {
    /// Notes that the connection of a station that has written has ended.
    pub fn handle_station_left(&mut self, now: Instant, station: StationKey) {
        let queued = self.writes.iter_mut().filter(|it| it.station == station);
        queued.for_each(|it| it.is_farewell = true);
        let writers = &mut self.writers;
        writers.owed.forget(|it| it.station == station);
        if let Some(last) = writers.remove(station).filter(|_| writers.present.is_empty()) {
            writers.left = Some((now, now.since(last.since)));
        }
        self.has_news |= writers.left.is_some();
    }

    /// Notes that its node still has that connection.
    pub fn handle_station_stays(&mut self, station: StationKey) {
        self.writers.place_of(station).inspect(|&it| self.writers.present[it].missed_calls = 0);
    }

    /// Gives up the writers that no node has lately vouched for.
    pub fn call_roll(&mut self, now: Instant) {
        self.writers.present.iter_mut().for_each(|it| it.missed_calls += 1);
        while let Some(gone) = self.writers.present.iter().find(|it| it.missed_calls >= CALLS_MAX) {
            self.handle_station_left(now, gone.station);
        }
    }

    /// Whether any station depends on the connection for writes.
    pub fn has_writers(&self) -> bool {
        !self.writers.present.is_empty()
    }

    /// Keeps the connection for `station`, if more may follow `answer`.
    pub(crate) fn expect_sequel(
        &mut self,
        now: Instant,
        (request, station): (RequestId, StationKey),
        answer: &[u8],
    ) {
        self.writers.owed.note(answer, || OwedSequel {
            request,
            station,
            until: now + SEQUEL_WAIT,
        });
    }

    pub(crate) fn handle_sequel(&mut self, request: RequestId, sequel: &[u8]) {
        self.writers.owed.follow(sequel, |it| it.request == request, |_| {});
        self.has_news |= self.writers.left.is_some();
    }

    pub(super) fn take_hang_up(&mut self, now: Instant) -> Option<Demand> {
        let (left_at, stayed) = self.writers.left?;
        let due_at =
            self.writers.owed.iter().map(|it| it.until).fold(left_at + GRACE, Instant::max);
        if !self.has_come(now, due_at.min(left_at + SEQUEL_WAIT)) {
            return None;
        }
        self.writers.left = None;
        Some(Demand::HangUp { stayed })
    }
}
