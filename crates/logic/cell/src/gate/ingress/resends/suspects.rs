//! The leader's check for repeats that may be retries and may be new commands.
//!
//! A client that reuses its ids sends the same bytes in both cases, and so does one that has polled
//! since it connected. Screening gives such a frame no answer, since that could confirm a command
//! that never ran. The leader doesn't run it either, unless the station is known to have moved on.

use std::time::Duration;

use qgate_chain::{Origin, Write, WriteRef};
use qgate_consensus::{Instant, Log, RESEND_WINDOW};

use super::unreported::Unreported;
use super::{Key, Resends, digest};
use crate::wire::Handing;

/// How long after a loss such a repeat is dropped. That outlasts a client's usual retries, and one
/// that reuses its ids has no other way to get the command through.
const SILENCE_MAX: Duration = Duration::from_secs(10);

impl Resends {
    /// Whether a write that is about to be logged repeats one whose station may have had no reply.
    /// One that `is_awaited` no longer is dropped anyway, and only shows that its station has moved on.
    /// `own` says what this process knows of a write's answer, if the write is its own.
    /// `is_same_device` says whether the controller in the record at some index may be this write's.
    pub(in crate::gate) fn may_be_retry(
        &mut self,
        (now, arrival, is_awaited): (Instant, Instant, bool),
        log: &Log,
        write: &Write<'_>,
        own: impl Fn(Origin) -> Option<Handing>,
        is_same_device: impl Fn(u64, &str) -> bool,
    ) -> bool {
        if self.losses.is_empty() && self.unreported.is_empty() {
            return false;
        }
        self.follow_log(now, log);
        let frame = Key::of(write);
        let (sender, own_name, pdu) = (frame.sender(), digest(frame.controller), digest(frame.pdu));
        // An overloaded leader has thousands of these, and must get through them.
        if !is_awaited && self.unreported.alike(sender, own_name, pdu).next().is_some() {
            return false;
        }
        let is_on_device =
            |at: WriteRef, it: &Unreported| is_same_device(at.index, it.record().controller);
        let names = self.unreported.controllers_of(sender);
        let names = Vec::from_iter(
            names.filter(|&(name, at, it)| name == own_name || is_on_device(at, it)),
        );
        let newest = names.iter().filter(|it| is_on_device(it.1, it.2)).max_by_key(|it| it.1);
        let is_suspect = |at: WriteRef, lost: &Unreported| {
            let other = lost.record();
            // A write that is proposed again, or that was logged out of turn, follows nothing.
            let is_earlier = lost.origin.incarnation != write.origin.incarnation
                || lost.origin.sequence < write.origin.sequence;
            // Only the leader of that time saw a command of a later loss take its id.
            let was_replaced = newest.is_some_and(|(.., last)| {
                last.origin.incarnation != lost.origin.incarnation && last.record().pdu != other.pdu
            });
            // Under a new name even a sure resend comes here, and has the whole window.
            let has_lapsed = other.controller == frame.controller
                && lost.until + SILENCE_MAX <= now + RESEND_WINDOW;
            is_earlier && !was_replaced && !has_lapsed && is_on_device(at, lost)
        };
        let mut alike = names.iter().flat_map(|it| self.unreported.alike(sender, it.0, pdu));
        let is_retry = alike.any(|(at, lost)| {
            lost.was_under_way
                && !lost.is_replaced
                && lost.handing != Handing::Reported
                && is_suspect(at, lost)
                && (lost.handing > Handing::Reported || own(lost.origin) != Some(Handing::Reported))
                && !self.is_over(now, log, at, arrival)
                && !(lost.handing == Handing::Discarded && has_successor(log, at, &lost.record()))
        });
        drop(alike);
        if !is_retry {
            // Their station has given their id to another command, and may have no way to tell more.
            let sent = names.iter().flat_map(|it| self.unreported.sent_under(sender, it.0));
            let others =
                sent.filter(|&(at, it)| it.record().pdu != frame.pdu && is_suspect(at, it));
            for at in Vec::from_iter(others.map(|(at, _)| at)) {
                self.unreported.replace(at);
            }
        }
        is_retry && is_awaited
    }
}

/// Whether the station of a write that was listed late had by then sent other bytes under its id,
/// through another node.
fn has_successor(log: &Log, at: WriteRef, write: &Write<'_>) -> bool {
    let mut later = ((at.index + 1).max(log.base())..log.len()).filter_map(|it| log.write_at(it));
    later.any(|(_, it)| {
        it.origin.incarnation != write.origin.incarnation
            && it.pdu != write.pdu
            && Key { pdu: write.pdu, ..Key::of(&it) } == Key::of(write)
    })
}
