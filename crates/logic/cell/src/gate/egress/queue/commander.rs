//! The station that wrote last, for which the connection for writes stands.
//!
//! A drive stops when the connection that commands it falls silent or ends. All stations share the
//! gate's, so other stations' polls keep off it while this one is silent, and it ends when this
//! one's does.

use std::time::Duration;

use qgate_consensus::Instant;

use super::Queue;
use crate::dispatch::Dispatch;
use crate::station_key::StationKey;

/// How much later than on a direct connection a device may learn of that. Stations that write more
/// often cost no second connection and no handshake.
pub(super) const GRACE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub(super) struct Commander {
    station: StationKey,
    since: Instant,
    /// When its latest request went to the controller.
    heard_at: Instant,
    /// When its connection ended, until the line has been told.
    left_at: Option<Instant>,
}

impl Queue {
    /// Notes that a write of `station` goes to the controller.
    pub(super) fn note_command(&mut self, now: Instant, station: StationKey) {
        let known = self.commander.filter(|it| it.station == station);
        let since = known.map_or(now, |it| it.since);
        self.commander = Some(Commander { station, since, heard_at: now, left_at: None });
    }

    /// The same for a poll.
    pub(super) fn note_poll(&mut self, now: Instant, station: StationKey) {
        if let Some(commander) = self.commander.as_mut().filter(|it| it.station == station) {
            commander.heard_at = now;
        }
    }

    /// Whether a poll of `station` would feed a watchdog in the commander's place.
    pub(super) fn is_onlooker(&self, now: Instant, station: StationKey) -> bool {
        self.commander
            .as_ref()
            .is_some_and(|it| now >= it.heard_at + GRACE && it.station != station)
    }

    /// Notes that the connection of a station that has written has ended.
    pub(in crate::gate) fn handle_station_left(&mut self, now: Instant, station: StationKey) {
        if let Some(last) = self.writes.iter_mut().rfind(|it| it.station == station) {
            last.is_farewell = true;
        } else if let Some(commander) = self.commander.as_mut().filter(|it| it.station == station) {
            commander.left_at = Some(now);
            self.has_news = true;
        }
    }

    pub(super) fn take_hang_up(&mut self, now: Instant) -> Option<Dispatch> {
        let left_at = self.commander.as_ref()?.left_at?;
        if !self.has_come(now, left_at + GRACE) {
            return None;
        }
        let commander = self.commander.as_mut()?;
        commander.left_at = None;
        Some(Dispatch::HangUp { stayed: left_at.since(commander.since) })
    }
}
