//! What the stations were told.

use std::collections::HashMap;
use std::ops::Range;

use qgate_cell::Reply;
use qgate_chain::{Record, Write, WriteVersion};

use super::evidence::Logged;
use super::{Evidence, Finding, ensure};
use crate::history::{Delivery, Request};

/// A node remembers at least this many of a cell's newest writes,
const REMEMBERED_WRITES: usize = 2048;
/// and one that was never sent until this many have followed it.
const REMEMBERED_DROPS: usize = 5600;

pub(super) fn one_reply(evidence: &Evidence<'_>) -> Finding {
    for (number, request) in evidence.history.requests.iter().enumerate() {
        let allowed = usize::from(evidence.is_owed(request))..=1;
        let replies = &request.replies;
        ensure!(allowed.contains(&replies.len()), "request {number} got the replies {replies:?}");
    }
    Ok(())
}

pub(super) fn right_replies(evidence: &Evidence<'_>) -> Finding {
    let polls = answered_polls(evidence);
    for (number, request) in evidence.history.requests.iter().enumerate() {
        let Some((at, reply)) = request.replies.first() else { continue };
        let own = evidence.write_of(number).and_then(|logged| logged.delivery);
        match reply {
            Reply::Answer(pdu) => {
                let first = evidence.repeated_by(number).and_then(|logged| logged.delivery);
                let source = own.or(first).or(polls.get(&**pdu).copied());
                let is_true = source.is_some_and(|(_, got)| {
                    (got.controller, &got.pdu) == (request.controller, &request.pdu)
                        && got.answer.as_deref() == Some(pdu)
                        && got.arrived <= *at
                });
                ensure!(is_true, "request {number} got {pdu:02x?}, which isn't its answer");
            }
            Reply::Dropped(_) => {
                ensure!(request.is_write, "poll {number} got a write's reply");
                ensure!(own.is_none(), "request {number} was called dropped, and was forwarded");
            }
            Reply::Silence => {}
        }
    }
    Ok(())
}

/// A write takes effect when it arrives, and a poll when the read that answered it does.
pub(super) fn connection_order(evidence: &Evidence<'_>) -> Finding {
    let polls = answered_polls(evidence);
    let mut newest = HashMap::new();
    for (number, request) in evidence.history.requests.iter().enumerate() {
        let written = evidence.write_of(number).and_then(|logged| logged.delivery);
        let read = request.answer().and_then(|answer| polls.get(answer).copied());
        let Some((place, _)) = written.or(read) else { continue };
        // Two reads in either order show a station nothing that it could object to.
        let (after_write, after_any) =
            newest.entry(request.ticket.connection).or_insert((None, None));
        let bound = if request.is_write { *after_any } else { *after_write };
        let passed = bound.filter(|&(before, _)| before > place).map(|(_, earlier)| earlier);
        ensure!(passed.is_none(), "request {number} took effect before request {passed:?}");
        *after_any = Some((place, number)).max(*after_any);
        if request.is_write {
            *after_write = *after_any;
        }
    }
    Ok(())
}

pub(super) fn resends(evidence: &Evidence<'_>) -> Finding {
    for (number, request) in evidence.history.requests.iter().enumerate() {
        let Some(&(cell, index)) = evidence.places[number].first() else { continue };
        let (of, absorbed) = match evidence.records[cell][index as usize] {
            Record::Resend { of, .. } => (of, true),
            Record::Write(Write {
                version: WriteVersion::V1 { retry_of: Some(of), .. }, ..
            }) => (of.get(), false),
            _ => continue,
        };
        let first = evidence.writes.get(&(cell, of));
        let Some(first) = first.filter(|first| is_repeat(request, first)) else {
            return Err(format!("request {number} is no repeat of record {of}"));
        };
        if absorbed {
            let advancing = request.ids_advance || first.write.version.ids_advance();
            ensure!(advancing, "request {number} was absorbed, though its ids don't advance");
            ensure!(registers(&request.pdu).is_some(), "request {number} isn't safe to absorb");
            let since =
                evidence.writes.range((cell, of + 1)..(cell, index)).map(|(_, later)| later);
            let mut forwarded = since.filter_map(|later| Some((later.id, later.delivery?.1)));
            let undone = forwarded.find(|(_, later)| may_undo(later, request)).map(|(id, _)| id);
            ensure!(undone.is_none(), "request {number} was absorbed after {undone:?}");
        }
    }
    Ok(())
}

/// Only the plainest case must hold under any fault: the station's ids advance, its node has yet
/// to reply to the first attempt, that attempt is recent enough to be remembered, and no node has
/// had to go by its wall clock after a restart.
pub(super) fn linked_resends(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    if history.processes.iter().any(|process| process.stop.is_some()) {
        return Ok(());
    }
    let mut newest = HashMap::new();
    for (place, later) in evidence.writes.values().enumerate() {
        let Some((number, request)) = later.request else { continue };
        let key = (request.source.ip(), request.ticket.transaction, &request.pdu);
        let Some((before, first, at)) = newest.insert(key, (number, request, place)) else {
            continue;
        };
        let was_sent = evidence.write_of(before).is_some_and(|first| first.delivery.is_some());
        let is_resend = before < number
            && place - at <= if was_sent { REMEMBERED_WRITES } else { REMEMBERED_DROPS }
            && first.ids_advance
            && first.process == request.process
            && first.replies.iter().all(|(at, _)| *at > request.arrived);
        ensure!(
            !is_resend || later.write.version.retry_of().is_some(),
            "request {number} isn't linked to request {before}, which it resent"
        );
    }
    Ok(())
}

/// The delivery behind each answer to a poll. No two such answers are alike.
fn answered_polls<'a>(evidence: &Evidence<'a>) -> HashMap<&'a [u8], (usize, &'a Delivery)> {
    let deliveries = evidence.history.deliveries.iter().enumerate();
    let polls = deliveries.filter(|(_, delivery)| delivery.write.is_none());
    polls.filter_map(|(place, poll)| Some((poll.answer.as_deref()?, (place, poll)))).collect()
}

fn is_repeat(request: &Request, first: &Logged<'_>) -> bool {
    let key = |sent: &Request| (sent.source.ip(), sent.controller, sent.ticket.transaction);
    first.request.is_some_and(|(_, first)| key(first) == key(request) && first.pdu == request.pdu)
}

/// Whether `later` may have changed what `request` set. The same bytes again change nothing.
fn may_undo(later: &Delivery, request: &Request) -> bool {
    let overlap = |(a, b): (Range<u8>, Range<u8>)| a.start < b.end && b.start < a.end;
    later.controller == request.controller
        && later.pdu != request.pdu
        && registers(&later.pdu).zip(registers(&request.pdu)).is_none_or(overlap)
}

/// The registers that a station's write sets, if its function is one of known effect.
fn registers(pdu: &[u8]) -> Option<Range<u8>> {
    match *pdu {
        [6, 0, first, ..] => Some(first..first + 1),
        [16, 0, first, 0, count, ..] => Some(first..first + count),
        _ => None,
    }
}
