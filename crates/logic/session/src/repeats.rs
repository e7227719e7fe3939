//! Tells which requests a station has given up, if it uses its transaction ids again and again.
//!
//! Modbus TCP allows an id only once among a connection's open requests. So a station that repeats
//! one has stopped waiting, and would take the old answer for the new one. A pipeline that goes by
//! order alone would take the new answer for the old one. If a pause hides which it is, neither is sent.
//! A request for which a reply has made room in such a pipeline gives up nothing.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use qgate_types::{Instant, TIMEOUT_MIN};

/// Enough for a station that has an id for each message in its table.
const IDS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Repeats {
    /// The ids that were used last, with the newest at the back.
    ids: VecDeque<Id>,
    requests: u64,
    /// Whether the newest request, retries aside, had an id that had been used before.
    pub(crate) has_reused: bool,
    /// The same, of the one before.
    had_reused: bool,
}

struct Id {
    transaction: u16,
    /// The place of its newest request among the connection's, and when that can have come.
    place: u64,
    came: RangeInclusive<Instant>,
    /// That of its bytes.
    digest: u64,
    is_replied: bool,
    /// How many replies have left a pipeline under it, and no request has taken their places.
    room: u16,
    /// Its newest request gets no reply, though its station waits for one.
    is_lost: bool,
    /// Its requests before this place have been given up.
    awaited_from: u64,
    /// One that can have come before this may be in a pipeline that has lost a reply.
    pipelined_until: Instant,
}

impl Id {
    fn keep_back(&mut self) {
        (self.awaited_from, self.pipelined_until) =
            (self.place + 1, *self.came.end() + TIMEOUT_MIN);
    }

    fn is_given_up_at(&self, at: Instant) -> bool {
        self.room == 0 && at.since(*self.came.start()) >= TIMEOUT_MIN
    }
}

impl Repeats {
    /// Takes a request. It `is_behind` if a request with other bytes is still open. Says whether its
    /// id has been used before.
    pub(crate) fn handle_request(
        &mut self,
        transaction: u16,
        came: RangeInclusive<Instant>,
        is_behind: bool,
    ) -> bool {
        let (place, (awaited_from, pipelined_until)) = (self.requests, Default::default());
        let mut new = Id {
            transaction,
            place,
            came,
            digest: 0,
            is_replied: false,
            room: 0,
            is_lost: false,
            awaited_from,
            pipelined_until,
        };
        let known = self.place_of(transaction).and_then(|at| self.ids.remove(at));
        let is_reused = known.is_some();
        if let Some(mut old) = known {
            // A pipeline that has been answered in full is over.
            old.room = if old.is_replied { 0 } else { old.room };
            if old.is_given_up_at(*new.came.end()) {
                old.awaited_from = place;
                if is_behind && !old.is_replied {
                    old.keep_back();
                }
            }
            let is_pipelined = *new.came.start() < old.pipelined_until;
            new.awaited_from = if is_pipelined { place + 1 } else { old.awaited_from };
            (new.pipelined_until, new.room) = (old.pipelined_until, old.room.saturating_sub(1));
        } else if self.ids.len() == IDS_MAX {
            self.ids.pop_front();
        }
        self.ids.push_back(new);
        self.requests += 1;
        is_reused
    }

    /// Whether the newest request with this id had these bytes, and has had no reply.
    pub(crate) fn is_unanswered(&self, transaction: u16, digest: u64) -> bool {
        let id = self.place_of(transaction).map(|at| &self.ids[at]);
        id.is_some_and(|it| it.digest == digest && !it.is_replied)
    }

    /// Notes the bytes of the request that was just taken.
    pub(crate) fn note_digest(&mut self, digest: u64) {
        self.ids.back_mut().expect("a request has come").digest = digest;
    }

    /// Notes whether a request that is no retry had such an id.
    pub(crate) fn note_command(&mut self, is_reused: bool) {
        self.had_reused = std::mem::replace(&mut self.has_reused, is_reused);
    }

    /// Whether the newest request's id or the one before it had been used, so that a first write
    /// among such polls counts too.
    pub(crate) fn reuses_ids(&self) -> bool {
        self.has_reused || self.had_reused
    }

    /// Notes the reply to a request with this id, which so many `later` ones have followed.
    pub(crate) fn handle_reply(&mut self, transaction: u16, later: u16) {
        if let Some(at) = self.place_of(transaction) {
            let id = &mut self.ids[at];
            id.is_replied |= id.place + u64::from(later) + 1 == self.requests;
            id.room = id.room.saturating_add((!id.is_replied).into());
        }
    }

    /// Notes that the newest request with this id gets no reply, because the next seems to give it up.
    pub(crate) fn handle_kept_back(&mut self, transaction: u16) {
        if let Some(at) = self.place_of(transaction) {
            self.ids[at].keep_back();
        }
    }

    /// Notes that the newest request with this id gets no reply.
    pub(crate) fn handle_lost(&mut self, transaction: u16) {
        if let Some(at) = self.place_of(transaction) {
            self.ids[at].is_lost = true;
        }
    }

    /// Keeps back the replies to the requests that promptly fill the room in a pipeline which has
    /// lost one. Its station would take the first for the lost one.
    pub(crate) fn mind_gap(&mut self, transaction: u16, now: impl FnOnce() -> Instant) {
        let id = self.place_of(transaction).map(|at| &mut self.ids[at]);
        if let Some(id) = id.filter(|it| it.is_lost && it.room > 0) {
            id.pipelined_until = now() + TIMEOUT_MIN;
        }
    }

    /// Whether a request with this id that came `at` that time would give up the earlier ones.
    pub(crate) fn would_give_up(&self, transaction: u16, at: Instant) -> bool {
        self.place_of(transaction).is_some_and(|it| self.ids[it].is_given_up_at(at))
    }

    /// Whether a request with this id, which so many `later` ones have followed, was given up.
    pub(crate) fn was_given_up(&self, transaction: u16, later: u16) -> bool {
        let awaited_from = self.place_of(transaction).map(|it| self.ids[it].awaited_from);
        awaited_from.is_some_and(|from| self.requests <= from + u64::from(later))
    }

    fn place_of(&self, transaction: u16) -> Option<usize> {
        self.ids.iter().rposition(|it| it.transaction == transaction)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_repeat_after_a_wait_gives_up_the_requests_before_it() {
        let given_up = |requests: &[(u16, u64)]| {
            let mut repeats = Repeats::default();
            for &(id, ms) in requests {
                let at = Instant::default() + Duration::from_millis(ms);
                repeats.handle_request(id, at..=at, true);
            }
            let newest_first = (0..).zip(requests.iter().rev());
            Vec::from_iter(newest_first.map(|(later, it)| repeats.was_given_up(it.0, later)))
        };
        assert_eq!(given_up(&[(0, 0), (0, 500)]), [false, true]);
        assert_eq!(given_up(&[(0, 0), (0, 1), (0, 500), (0, 501)]), [false, false, true, true]);
        assert_eq!(given_up(&[(0, 0), (0, 1), (0, 2)]), [false; 3]);
        assert_eq!(given_up(&[(1, 0), (2, 500), (2, 1000)]), [false, true, false]);
        assert_eq!(given_up(&[(2, 0), (1, 500), (2, 1000)]), [false, false, true]);
    }

    #[test]
    fn a_request_that_takes_the_place_of_an_answered_one_gives_up_nothing() {
        let (mut repeats, mut at) = (Repeats::default(), Instant::default());
        (0..3).for_each(|_| _ = repeats.handle_request(0, at..=at, true));
        [2, 1].into_iter().for_each(|later| repeats.handle_reply(0, later));
        let is_given_up = [1, 2, 3].map(|later| {
            at = at + 2 * TIMEOUT_MIN;
            repeats.handle_request(0, at..=at, true);
            repeats.was_given_up(0, later)
        });
        assert_eq!(is_given_up, [false, false, true]);
    }

    #[test]
    fn a_pipeline_that_has_had_all_its_replies_has_no_places_left() {
        let (mut repeats, start) = (Repeats::default(), Instant::default());
        (0..3).for_each(|_| _ = repeats.handle_request(0, start..=start, true));
        [2, 1, 0].into_iter().for_each(|later| repeats.handle_reply(0, later));
        for at in [start, start + 2 * TIMEOUT_MIN] {
            repeats.handle_request(0, at..=at, false);
        }
        assert!(repeats.was_given_up(0, 1));
    }

    #[test]
    fn a_station_with_an_id_for_each_message_is_told_from_one_that_counts() {
        let reuses = |ids: [u16; 5]| {
            let (mut repeats, at) = (Repeats::default(), Instant::default());
            ids.map(|id| {
                let is_reused = repeats.handle_request(id, at..=at, false);
                repeats.note_command(is_reused);
                repeats.reuses_ids()
            })
        };
        assert_eq!(reuses([1, 2, 3, 4, 5]), [false; 5]);
        assert_eq!(reuses([1, 1, 2, 1, 2]), [false, true, true, true, true]);
        assert_eq!(reuses([1, 1, 2, 3, 4]), [false, true, true, false, false]);
    }

    #[test]
    fn an_id_that_is_used_again_after_its_reply_loses_nothing_to_a_pause() {
        let (mut repeats, start) = (Repeats::default(), Instant::default());
        [1, 2].into_iter().for_each(|id| _ = repeats.handle_request(id, start..=start, true));
        repeats.handle_reply(1, 1);
        repeats.handle_request(1, start..=start + 2 * TIMEOUT_MIN, true);
        assert!(!repeats.was_given_up(1, 0));
    }

    #[test]
    fn the_last_reply_of_a_pipeline_is_not_given_up_by_the_request_that_follows_the_first() {
        let (mut repeats, start) = (Repeats::default(), Instant::default());
        (0..2).for_each(|_| _ = repeats.handle_request(0, start..=start, true));
        [1, 0].into_iter().for_each(|later| repeats.handle_reply(0, later));
        let at = start + 2 * TIMEOUT_MIN;
        assert!(!repeats.would_give_up(0, at));
        repeats.handle_request(0, at..=at, false);
        assert!(repeats.would_give_up(0, at + TIMEOUT_MIN));
    }

    #[test]
    fn a_request_that_promptly_fills_a_pipeline_with_a_gap_gets_no_reply() {
        for (open, ms, is_given_up) in [(2, 1, true), (2, 500, false), (1, 1, false)] {
            let (mut repeats, start) = (Repeats::default(), Instant::default());
            (0..open).for_each(|_| _ = repeats.handle_request(0, start..=start, true));
            repeats.handle_lost(0);
            (1..open).for_each(|later| repeats.handle_reply(0, later));
            let replied_at = start + 2 * TIMEOUT_MIN;
            repeats.mind_gap(0, || replied_at);
            let at = replied_at + Duration::from_millis(ms);
            repeats.handle_request(0, at..=at, false);
            assert_eq!(repeats.was_given_up(0, 0), is_given_up);
        }
    }

    #[test]
    fn a_reply_that_was_kept_back_takes_the_rest_of_its_pipeline_with_it() {
        for (ms, is_given_up) in [(1, true), (500, false)] {
            let (mut repeats, start) = (Repeats::default(), Instant::default());
            repeats.handle_request(0, start..=start, false);
            repeats.handle_kept_back(0);
            let at = start + Duration::from_millis(ms);
            repeats.handle_request(0, at..=at, false);
            assert_eq!(repeats.was_given_up(0, 0), is_given_up);
        }
    }
}
