//! The stations that have written, for which the connection for writes stands.
//!
//! A drive stops when the connection that commands it falls silent or ends. All stations share the
//! gate's, and nothing says whether a drive follows its first writer or its last. So the connection
//! ends with any station that may be in command. Only another's steady writes show that one isn't,
//! and not even those while it writes steadily itself.
//!
//! Word of its leaving can be lost, so it also counts as gone once no node vouches for it.

use std::cmp::Reverse;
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
/// A station writes steadily once it has done so for this long, with no pause of this length.
pub(super) const STEADY: Duration = Duration::from_secs(3);
const WRITERS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Writers {
    /// In the order of their latest writes.
    present: SmallVec<[Writer; 2]>,
    /// When the latest request went to the controller that may feed its watchdog.
    heard_at: Option<Instant>,
    /// Who has left and when, until the line has been told.
    left: Option<(Writer, Instant)>,
    /// For so many more roll calls, a new leader learns who wrote under earlier ones.
    calls_to_enrol: u8,
    owed: Acknowledged<OwedSequel>,
}

#[derive(Clone, Copy)]
struct Writer {
    station: StationKey,
    /// Its first write.
    joined_at: Instant,
    /// The first and the last of its writes since its latest pause.
    run_from: Instant,
    wrote_at: Instant,
    /// Its latest request of any kind.
    asked_at: Instant,
    /// It has written steadily, now or earlier.
    is_regular: bool,
    turn: Turn,
    /// Its leaving must be shown even if other writers stay.
    may_command: bool,
    missed_calls: u8,
}

/// Whether a writer's polls may feed the watchdog.
#[derive(Clone, Copy, PartialEq)]
enum Turn {
    /// They may since this write. A request [`GRACE`] later ends the earlier writers' turns.
    Since(Instant),
    /// They may, since nothing says which of an earlier leader's writers was the last.
    Inherited,
    Over,
}

struct OwedSequel {
    request: RequestId,
    station: StationKey,
    until: Instant,
}

impl Writer {
    fn new(station: StationKey, at: Instant) -> Self {
        Self {
            station,
            joined_at: at,
            run_from: at,
            wrote_at: at,
            asked_at: at,
            is_regular: false,
            turn: Turn::Since(at),
            may_command: false,
            missed_calls: 0,
        }
    }

    fn is_steady(&self) -> bool {
        self.wrote_at >= self.run_from + STEADY
    }

    /// Whether it may be `other` on a new connection.
    fn succeeds(&self, other: &Self) -> bool {
        self.station.host() == other.station.host() && self.joined_at >= other.wrote_at
    }

    /// Whether its steady writes show that `other` isn't in command.
    fn relieves(&self, other: &Self) -> bool {
        match other.is_regular {
            // Silence is no evidence, since that is how a loss begins.
            true => other.asked_at >= other.wrote_at + STEADY || self.succeeds(other),
            false => self.joined_at <= other.joined_at,
        }
    }
}

impl Writers {
    /// Notes that a write of `station` goes to the controller.
    pub(super) fn note_write(&mut self, now: Instant, station: StationKey) {
        let mut writer = self.remove(station).unwrap_or(Writer::new(station, now));
        if now >= std::mem::replace(&mut writer.wrote_at, now) + STEADY {
            writer.run_from = now;
        }
        if !matches!(writer.turn, Turn::Since(_)) {
            writer.turn = Turn::Since(now);
        }
        if writer.is_steady() {
            writer.is_regular = true;
            self.present.retain(|it| it.is_regular || now < it.wrote_at + STEADY);
            for other in self.present.iter_mut().filter(|it| writer.relieves(it)) {
                (other.turn, other.may_command) = (Turn::Over, false);
            }
        }
        writer.may_command |= writer.is_regular;
        self.left.take_if(|(gone, _)| !gone.is_regular || writer.succeeds(gone));
        if self.present.len() == WRITERS_MAX {
            let visitor = (1..WRITERS_MAX).find(|&it| !self.present[it].may_command);
            self.present.remove(visitor.unwrap_or(1));
        }
        self.present.push(writer);
        self.note_request(now, station);
    }

    /// The same for any request.
    pub(super) fn note_request(&mut self, now: Instant, station: StationKey) {
        let Some(place) = self.place_of(station) else { return };
        let writer = &mut self.present[place];
        (writer.asked_at, writer.missed_calls) = (now, 0);
        if writer.turn != Turn::Over {
            self.heard_at = Some(now);
        }
        if matches!(writer.turn, Turn::Since(since) if now >= since + GRACE) {
            writer.may_command = true;
            self.present[..place].iter_mut().for_each(|earlier| earlier.turn = Turn::Over);
        }
    }

    /// Whether a poll of `station` would feed a watchdog in a writer's place.
    pub(super) fn is_onlooker(&self, now: Instant, station: StationKey) -> bool {
        self.heard_at.is_some_and(|at| now >= at + GRACE)
            && self.place_of(station).is_none_or(|it| self.present[it].turn == Turn::Over)
    }

    fn note_leaving(&mut self, now: Instant, station: StationKey) {
        self.owed.forget(|it| it.station == station);
        let Some(gone) = self.remove(station) else { return };
        let was_first = self.present.iter().all(|it| it.joined_at > gone.joined_at);
        let is_missed = gone.may_command
            || was_first && !gone.is_regular && now >= gone.joined_at + GRACE
            || gone.turn != Turn::Over && self.present.iter().all(|it| it.turn == Turn::Over);
        // A visitor that leaves just then must not hide the loss of its senior.
        let rank = |it: Writer| (it.is_regular, Reverse(it.joined_at));
        if is_missed && self.left.is_none_or(|(other, _)| rank(gone) > rank(other)) {
            self.left = Some((gone, now));
        }
    }

    fn enrol(&mut self, station: StationKey) {
        let has_room = self.calls_to_enrol > 0 && self.present.len() < WRITERS_MAX;
        if has_room && self.place_of(station).is_none() {
            let long_ago = Writer::new(station, Instant::default());
            self.present.insert(0, Writer { turn: Turn::Inherited, may_command: true, ..long_ago });
        }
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
        self.writers.note_leaving(now, station);
        self.has_news |= self.writers.have_left();
    }

    /// Notes that this node has become the leader in another's place.
    pub fn handle_takeover(&mut self) {
        let owed = std::mem::take(&mut self.writers.owed);
        self.writers = Writers { calls_to_enrol: CALLS_MAX - 1, owed, ..Writers::default() };
    }

    /// Notes that the node of a station that has written still has its connection.
    pub fn handle_station_stays(&mut self, station: StationKey) {
        self.writers.enrol(station);
        self.writers.place_of(station).inspect(|&it| self.writers.present[it].missed_calls = 0);
    }

    /// Gives up the writers that no node has lately vouched for.
    pub fn call_roll(&mut self, now: Instant) {
        let writers = &mut self.writers;
        // Whoever hasn't been named by now only looks on, even if all writers were lost meanwhile.
        if writers.calls_to_enrol == 1 {
            writers.heard_at.get_or_insert(now);
        }
        writers.calls_to_enrol = writers.calls_to_enrol.saturating_sub(1);
        writers.present.iter_mut().for_each(|it| it.missed_calls += 1);
        while let Some(gone) = self.writers.present.iter().find(|it| it.missed_calls >= CALLS_MAX) {
            self.handle_station_left(now, gone.station);
        }
    }

    /// Whether any station may depend on the connection for writes.
    pub fn has_writers(&self) -> bool {
        !self.writers.present.is_empty() || self.writers.calls_to_enrol > 0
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
        let (gone, left_at) = self.writers.left?;
        let due_at =
            self.writers.owed.iter().map(|it| it.until).fold(left_at + GRACE, Instant::max);
        if !self.has_come(now, due_at.min(left_at + SEQUEL_WAIT)) {
            return None;
        }
        self.writers.left = None;
        // They would feed a watchdog that goes by the address, on the next connection too.
        self.writers.present.iter_mut().for_each(|it| it.turn = Turn::Over);
        Some(Demand::HangUp { stayed: left_at.since(gone.joined_at) })
    }
}
