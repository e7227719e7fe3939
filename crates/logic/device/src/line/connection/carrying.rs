//! When a connection can go to another node, and how it goes on there.

use qgate_types::Instant;

use super::{DeviceConnection, Shift};
use crate::carrying::Past;
use crate::line::step::Step;

impl DeviceConnection {
    /// Its past, unless a byte on it is unacknowledged or an answer may still come.
    pub(crate) fn past_if_settled(&mut self, step: &Step<'_>) -> Option<Past> {
        self.stream.refresh_acknowledged(step.sockets);
        // An id tells a late answer from the next request's.
        let is_answered =
            if step.profile.has_ids() { self.silences == 0 } else { self.requests == self.answers };
        let is_settled = self.is_idle()
            && self.stream.acknowledged == self.stream.written
            && is_answered
            && self.is_sound()
            && !self.has_unanswered_write()
            && !self.by_id.awaits_follow_up()
            && !self.stream.awaits_filler()
            && self.input.is_empty()
            && self.stray_bytes == 0
            && self.shift == Shift::No
            && self.closes_by.is_none();
        is_settled.then(|| Past {
            open_for: step.now.since(self.opened_at),
            idle_for: step.now.since(self.active_at),
            answers: self.answers,
            has_written: self.has_written,
            padding: self.padding,
        })
    }

    /// Goes on with another node's. It has long settled, and the device has served it.
    pub(crate) fn take_past(&mut self, now: Instant, past: Past) {
        (self.opened_at, self.active_at) = (now - past.open_for, now - past.idle_for);
        self.first_answer_at = Some(self.opened_at);
        // A peer's number must leave room to count on.
        let answers = past.answers.min(u32::MAX.into());
        (self.requests, self.answers) = (answers, answers);
        (self.has_written, self.padding) = (past.has_written, past.padding);
    }
}
