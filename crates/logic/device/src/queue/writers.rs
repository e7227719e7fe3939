//! The stations that have written, for which the connection for writes stands.
//!
//! A drive stops when the connection that commands it falls silent or ends. All stations share the
//! gate's, and nothing says which of them a drive follows. So writers aren't ranked: the connection
//! ends when any that has stayed leaves, or is silent while others use it. Only `commanded_by`
//! keeps a station from counting as a writer.
//!
//! Word of its leaving can be lost, so it also counts as gone once no node vouches for it.

use std::time::Duration;

use qgate_consensus::Instant;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Queue;
use crate::acknowledged::{Acknowledged, FOLLOW_UP_WAIT};
use crate::request::{Demand, RequestId};
use crate::station_key::StationKey;

/// How much later than on a direct connection a device may learn of that. A station that leaves
/// sooner after its first write is only a visitor.
pub(super) const GRACE: Duration = Duration::from_millis(250);
/// A writer is gone, or silent, after so many roll calls without word of it, or from it. Unlike a
/// time, they don't add up while this process is paused.
pub(super) const CALLS_MAX: u8 = 4;

/// What a node says of a connection on which a station has written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The station's end of it.
    pub station: StationKey,
    /// Whether the plant file lets that station be in command.
    pub may_command: bool,
    /// Whether it has ended.
    pub has_left: bool,
}

#[derive(Default)]
pub(crate) struct Writers {
    /// Sorted by station.
    present: SmallVec<[Writer; 2]>,
    /// Those that had stayed and have lately left. A last write of theirs may still come.
    departed: Vec<Writer>,
    /// When the latest request went to the controller that may feed its watchdog.
    heard_at: Option<Instant>,
    /// Whether the connection for writes has carried a request since the last roll call.
    is_used: bool,
    /// What the line has yet to be told.
    loss: Option<Loss>,
    /// For so many more roll calls, a new leader learns who wrote under earlier ones.
    calls_to_enrol: u8,
    owed: Acknowledged<OwedFollowUp>,
}

#[derive(Clone, Copy)]
struct Writer {
    station: StationKey,
    /// Its first write, or long ago if that may have gone by another leader.
    joined_at: Instant,
    /// It has written since the last hang-up, so its polls may feed the watchdog.
    may_feed: bool,
    /// `commanded_by` has changed since it last wrote.
    may_be_relieved: bool,
    /// The roll calls since its node named it, and since its latest request.
    missed_calls: u8,
    silent_calls: u8,
}

/// A writer of a connection that goes to another leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CarriedWriter {
    station: StationKey,
    may_feed: bool,
}

#[derive(Clone, Copy)]
struct Loss {
    at: Instant,
    /// The longest stay among those that were lost.
    stayed: Duration,
}

struct OwedFollowUp {
    request: RequestId,
    station: StationKey,
    until: Instant,
}

impl Writers {
    /// Notes that a write of `station` goes to the controller.
    pub(super) fn note_write(&mut self, now: Instant, station: StationKey) {
        let place = self.enter(now, station);
        let Writer { may_feed, may_be_relieved, .. } = &mut self.present[place];
        (*may_feed, *may_be_relieved, self.heard_at) = (true, false, Some(now));
    }

    /// Notes that `commanded_by` has changed, and may now leave some of them out.
    pub(crate) fn note_new_commanders(&mut self) {
        self.present.iter_mut().for_each(|it| it.may_be_relieved = true);
    }

    /// Notes that a poll of `station` goes to the controller.
    pub(super) fn note_poll(&mut self, now: Instant, station: StationKey) {
        if self.may_feed(station) {
            self.heard_at = Some(now);
        }
    }

    /// Notes that the connection for writes takes any station's request.
    pub(super) fn note_use(&mut self) {
        self.is_used = true;
    }

    /// Notes that a request of `station` has come, however long it then waits.
    pub(super) fn note_request(&mut self, station: StationKey) {
        if let Ok(place) = self.place_of(station) {
            (self.present[place].missed_calls, self.present[place].silent_calls) = (0, 0);
        }
    }

    pub(super) fn have_left(&self) -> bool {
        self.loss.is_some()
    }

    pub(crate) fn are_present(&self) -> bool {
        !self.present.is_empty()
    }

    /// Whether an end of the connection for writes could cost what no hang-up is about to.
    pub(crate) fn are_in_command(&self) -> bool {
        self.are_present() && self.loss.is_none_or(|it| it.stayed < GRACE)
            || self.owed.iter().next().is_some()
    }

    fn may_feed(&self, station: StationKey) -> bool {
        self.place_of(station).is_ok_and(|place| self.present[place].may_feed)
    }

    fn enter(&mut self, now: Instant, station: StationKey) -> usize {
        self.place_of(station).unwrap_or_else(|place| {
            let earlier = self.departed.iter().find(|it| it.station == station);
            let joined_at = match self.calls_to_enrol {
                0 => earlier.map_or(now, |it| it.joined_at),
                _ => Instant::default(),
            };
            let writer = Writer {
                station,
                joined_at,
                may_feed: true,
                may_be_relieved: false,
                missed_calls: 0,
                silent_calls: 0,
            };
            self.present.insert(place, writer);
            place
        })
    }

    fn note_leaving(&mut self, now: Instant, station: StationKey) {
        self.owed.forget(|it| it.station == station);
        let Some(gone) = self.remove(station) else { return };
        let stayed = now.since(gone.joined_at);
        if stayed >= GRACE {
            self.departed.push(Writer { missed_calls: 0, ..gone });
        }
        self.note_loss(now, stayed);
    }

    /// A visitor's loss gives way to any later one, so a series of them costs one hang-up.
    fn note_loss(&mut self, now: Instant, stayed: Duration) {
        let earlier = self.loss.filter(|it| it.stayed >= GRACE);
        let loss = self.loss.insert(earlier.unwrap_or(Loss { at: now, stayed }));
        loss.stayed = loss.stayed.max(stayed);
    }

    /// Notes the loss of those whose silence the device can't have seen. A station that `is_named` is
    /// one commander, however many connections it writes on.
    fn note_silences(&mut self, now: Instant, is_named: bool) {
        let is_used = std::mem::take(&mut self.is_used);
        let is_heard = |writer: &Writer| {
            writer.silent_calls < CALLS_MAX
                || self.owed.iter().any(|it| it.station == writer.station && now < it.until)
        };
        let is_host_heard = |station: StationKey| {
            self.present.iter().any(|it| it.station.shares_host(station) && is_heard(it))
        };
        let silent = self.present.iter().filter(|it| {
            is_used && it.may_feed && !is_heard(it) && !(is_named && is_host_heard(it.station))
        });
        if let Some(joined_at) = silent.map(|it| it.joined_at).min() {
            self.note_loss(now, now.since(joined_at));
        }
    }

    fn place_of(&self, station: StationKey) -> Result<usize, usize> {
        self.present.binary_search_by_key(&station, |it| it.station)
    }

    fn remove(&mut self, station: StationKey) -> Option<Writer> {
        self.place_of(station).ok().map(|place| self.present.remove(place))
    }
}

impl Queue {
    /// Whether a poll of `station` would feed a watchdog in a writer's place.
    pub(super) fn is_onlooker(&self, now: Instant, station: StationKey) -> bool {
        self.writers.heard_at.is_some_and(|at| now >= at + GRACE) && self.only_reads(station)
    }

    /// Whether the polls of `station` are known to be free of the connection for writes. A new leader
    /// first needs a whole roll call.
    pub(super) fn is_reader(&self, station: StationKey) -> bool {
        self.writers.calls_to_enrol < CALLS_MAX - 2 && self.only_reads(station)
    }

    fn only_reads(&self, station: StationKey) -> bool {
        !self.writers.may_feed(station) && !self.ways.has(station)
    }

    /// Takes a node's word of a station that has written.
    pub fn handle_presence(&mut self, now: Instant, word: Presence) {
        let (Presence { station, may_command, has_left }, writers) = (word, &mut self.writers);
        self.ways.note_presence(station, writers.calls_to_enrol > 0);
        let known = writers.place_of(station).ok().map(|place| writers.present[place]);
        // A station that has only lost its right to write may still have a drive running.
        if !may_command && known.is_some_and(|it| it.may_be_relieved) {
            writers.remove(station);
        } else if known.is_some() || may_command && writers.calls_to_enrol > 0 {
            let place = writers.enter(now, station);
            writers.present[place].missed_calls = 0;
        }
        if has_left {
            self.handle_station_left(now, station);
        }
    }

    pub(super) fn handle_station_left(&mut self, now: Instant, station: StationKey) {
        let queued = self.writes.waiting_mut().filter(|it| it.write.station == station);
        queued.for_each(|it| it.has_station_left = true);
        self.writers.note_leaving(now, station);
        self.has_news |= self.writers.have_left();
    }

    /// Notes that this node has become the leader in another's place.
    pub fn handle_takeover(&mut self) {
        let owed = std::mem::take(&mut self.writers.owed);
        self.writers = Writers { owed, ..Writers::default() };
        self.enrol_writers();
    }

    /// Has the next roll calls add those that have written under other leaders.
    pub(crate) fn enrol_writers(&mut self) {
        self.writers.calls_to_enrol = CALLS_MAX - 1;
    }

    /// Forgets them, since their connection is no longer here.
    pub(crate) fn take_writers(&mut self) -> Vec<CarriedWriter> {
        let carried = |it: &Writer| CarriedWriter { station: it.station, may_feed: it.may_feed };
        std::mem::take(&mut self.writers).present.iter().map(carried).collect()
    }

    /// Has the roll calls look for these too, since no node names one that has left during the move.
    pub(crate) fn enrol_carried(&mut self, now: Instant, carried: &[CarriedWriter]) {
        for &CarriedWriter { station, may_feed } in carried {
            if self.writers.departed.iter().all(|it| it.station != station) {
                let place = self.writers.enter(now, station);
                self.writers.present[place].may_feed &= may_feed;
            }
        }
    }

    /// Whether the line has yet to hear of a lost writer for which it must hang up.
    pub(crate) fn owes_hang_up(&self) -> bool {
        self.writers.loss.is_some_and(|it| it.stayed >= GRACE || !self.writers.are_present())
    }

    /// Gives up the writers that no node has lately vouched for, and those that seem to hang.
    pub fn call_roll(&mut self, now: Instant) {
        let writers = &mut self.writers;
        // Whoever hasn't been named by now only looks on, even if all writers were lost meanwhile.
        if writers.calls_to_enrol == 1 {
            writers.heard_at.get_or_insert(now);
        }
        writers.calls_to_enrol = writers.calls_to_enrol.saturating_sub(1);
        for it in writers.present.iter_mut().chain(&mut writers.departed) {
            it.missed_calls += 1;
            it.silent_calls = it.silent_calls.saturating_add(1);
        }
        writers.departed.retain(|it| it.missed_calls < CALLS_MAX);
        writers.note_silences(now, self.ways.has_commanders);
        self.ways.call_roll();
        while let Some(gone) = self.writers.present.iter().find(|it| it.missed_calls >= CALLS_MAX) {
            self.handle_station_left(now, gone.station);
        }
        self.has_news |= self.writers.have_left();
    }

    /// Whether a roll call has anybody to look for.
    pub fn has_writers(&self) -> bool {
        let Writers { present, departed, calls_to_enrol, .. } = &self.writers;
        !present.is_empty()
            || !departed.is_empty()
            || *calls_to_enrol > 0
            || self.ways.has_connections()
    }

    /// Keeps the connection for `station`, if more may follow `answer`.
    pub(crate) fn expect_follow_up(
        &mut self,
        now: Instant,
        (request, station): (RequestId, StationKey),
        answer: &[u8],
    ) {
        self.writers.owed.note(answer, || OwedFollowUp {
            request,
            station,
            until: now + FOLLOW_UP_WAIT,
        });
    }

    pub(crate) fn handle_follow_up(&mut self, request: RequestId, follow_up: &[u8]) {
        self.writers.owed.follow(follow_up, |it| it.request == request, |_| {});
        self.has_news |= self.writers.have_left();
    }

    pub(crate) fn take_hang_up(&mut self, now: Instant) -> Option<Demand> {
        let Loss { at, stayed } = self.writers.loss?;
        // The lost station's own writes go first, and no stream of later ones puts it off.
        if self.first_write().is_some_and(|it| it.arrival <= at) {
            return None;
        }
        if stayed < GRACE && !self.writers.present.is_empty() {
            self.writers.loss = None;
            return None;
        }
        let due_at = self.writers.owed.iter().map(|it| it.until).fold(at + GRACE, Instant::max);
        if !self.has_come(now, due_at.min(at + FOLLOW_UP_WAIT)) {
            return None;
        }
        self.writers.loss = None;
        // They would feed a watchdog that goes by the address, on the next connection too.
        self.writers.present.iter_mut().for_each(|it| it.may_feed = false);
        self.ways.forget_connections();
        Some(Demand::HangUp { stayed })
    }
}
