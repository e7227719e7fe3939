//! The leader's check for repeats that may be retries and may be new commands.
//!
//! A client that reuses its ids sends the same bytes in both cases, and so does one that has polled
//! since it connected. Screening gives such a frame no answer, since that could confirm a command
//! that never ran. The leader doesn't run it either, unless the station is known to have moved on.

use std::time::Duration;

use qgate_chain::{Origin, Write};
use qgate_consensus::{Instant, Log, RESEND_WINDOW};

use super::{Key, Resends};
use crate::wire::Handing;

/// How long after a loss such a repeat is dropped. That outlasts a client's usual retries, and one
/// that reuses its ids has no other way to get the command through.
const SILENCE_MAX: Duration = Duration::from_secs(10);

impl Resends {
    /// Whether a write that is about to be logged repeats one whose station may have had no reply.
    /// `own` says what this process knows of a write's answer, if the write is its own.
    /// `is_same_device` says whether the controller in the record at some index may be this write's.
    pub(in crate::gate) fn may_be_retry(
        &mut self,
        (now, arrival): (Instant, Instant),
        log: &Log,
        write: &Write<'_>,
        own: impl Fn(Origin) -> Option<Handing>,
        is_same_device: impl Fn(u64, &str) -> bool,
    ) -> bool {
        if self.losses.is_empty() && self.unreported.is_empty() {
            return false;
        }
        self.follow_log(now, log);
        let (frame, mut replaced) = (Key::of(write), Vec::new());
        let alike = self.unreported.sent_under(frame.sender()).filter(|(_, it)| !it.is_replaced);
        let alike = alike.filter(|(at, it)| is_same_device(at.index, it.record().controller));
        let alike = Vec::from_iter(alike);
        for &(at, lost) in &alike {
            let other = lost.record();
            // A write that is proposed again, or that was logged out of turn, follows nothing.
            let is_earlier = lost.origin.incarnation != write.origin.incarnation
                || lost.origin.sequence < write.origin.sequence;
            // Only the leader of that time saw a command of a later loss take its id.
            let was_replaced = alike.last().is_some_and(|(_, last)| {
                last.origin.incarnation != lost.origin.incarnation && last.record().pdu != other.pdu
            });
            // Under a new name even a sure resend comes here, and has the whole window.
            let has_lapsed = other.controller == frame.controller
                && lost.until + SILENCE_MAX <= now + RESEND_WINDOW;
            if !is_earlier || was_replaced || has_lapsed {
                continue;
            }
            let handing = lost.handing.max(own(lost.origin).unwrap_or_default());
            if other.pdu != frame.pdu {
                replaced.push(at);
            } else if lost.was_under_way
                && handing != Handing::Possible
                && !self.is_over(now, log, at, arrival)
            {
                return true;
            }
        }
        // Their station has given their id to another command, and may have no way to tell more.
        for at in replaced {
            self.unreported.get_mut(at).into_iter().for_each(|it| it.is_replaced = true);
        }
        false
    }
}
