//! Which frames were taken for resends, and which for new commands.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use qgate_cell::Reply;
use qgate_chain::{Answer, Outcome};

use super::evidence::Logged;
use super::{Evidence, Finding, ensure};
use crate::clock::{Time, ms};
use crate::history::{History, Request};
use crate::{NodeIndex, others};

/// A write is remembered for this long, give or take the clocks' drift.
const WINDOW: Duration = ms(10_000);
/// A node's peers have heard of a reply after a heartbeat and a trip over the link. They have
/// noticed a node's loss after the longest silence that they tolerate.
const NOTICE: Duration = ms(40);

/// What a resend has in common with its original.
type Key<'a> = (IpAddr, usize, u16, &'a [u8]);

pub(super) fn only_resends_absorbed(evidence: &Evidence<'_>) -> Finding {
    let (history, mut answered_by) = (evidence.history, HashMap::new());
    for (number, request) in history.requests.iter().enumerate() {
        if !evidence.is_absorbed(number) {
            continue;
        }
        let first = evidence.repeated_by(number).and_then(|logged| logged.request);
        let Some((original, first)) = first.filter(|(_, first)| key(first) == key(request)) else {
            return Err(format!("request {number} doesn't repeat the write that answered it"));
        };
        let flaw = if !may_be_resent(first) {
            "which may not be resent"
        } else if request.arrived > first.arrived + WINDOW.mul_f64(1.1) {
            "which is too old"
        } else if !follows_only_repeats(history, number) {
            "though its connection had carried a new request"
        } else if was_reported(evidence, original) {
            "whose answer its node had reported"
        } else if answered_by.insert(original, number).is_some_and(|it| was_given(evidence, it)) {
            "whose answer a resend had been given already"
        } else {
            continue;
        };
        return Err(format!("request {number} was taken for a resend of {original}, {flaw}"));
    }
    Ok(())
}

/// The brief's case: a node is lost before it can answer, and the station sends the write again.
pub(super) fn resends_run_once(evidence: &Evidence<'_>) -> Finding {
    let (history, mut newest) = (evidence.history, HashMap::new());
    for (number, request) in history.requests.iter().enumerate() {
        let Some(original) = newest.insert(key(request), number) else { continue };
        let (Some(first), Some(again)) = (evidence.write_of(original), evidence.write_of(number))
        else {
            continue;
        };
        let sent = &history.requests[original];
        let stopped = history.processes[sent.process].stopped_at;
        let is_resend = may_be_resent(sent)
            && sent.replies.is_empty()
            && stopped.is_some_and(|stopped| stopped + NOTICE < request.arrived)
            && request.arrived < sent.arrived + WINDOW.mul_f64(0.9)
            && request.earlier == 0
            && is_loss_known(history, sent, request);
        ensure!(
            !is_resend || again.delivery.is_none() || !was_answered_before(first, again),
            "request {number} resent request {original}, and was carried out too"
        );
    }
    Ok(())
}

/// Whether one peer ran from before `first` until `again`, with links over which to hear of the
/// first and to tell of it. Only the peers' memory holds how far a lost node had got.
fn is_loss_known(history: &History, first: &Request, again: &Request) -> bool {
    let span = first.arrived.saturating_sub(NOTICE)..again.arrived + history.deadline;
    let faults = || history.faults_in(span.clone()).map(|(fault, _)| fault);
    let has_links = faults().all(|fault| fault.stops().is_some() || !fault.can_silence_a_node());
    let had_started = history.processes[first.process].started_at <= span.start;
    let ran_on = |&peer: &NodeIndex| !faults().any(|fault| fault.stops() == Some(peer));
    has_links && had_started && others(history.processes[first.process].node).iter().any(ran_on)
}

fn key(request: &Request) -> Key<'_> {
    (request.source.ip(), request.controller, request.ticket.transaction, &request.pdu)
}

fn may_be_resent(write: &Request) -> bool {
    write.ticket.transaction != write.first_transaction
}

/// What came between a repeat that was dropped and its next try doesn't count.
fn follows_only_repeats(history: &History, number: usize) -> bool {
    let connection = history.requests[number].connection();
    // A request that was held up can come after its own resend, and then counts as the repeat.
    let others = || history.requests.iter().filter(|it| it.connection() != connection);
    let (mut is_in_run, mut dropped) = (true, Vec::new());
    for own in history.requests[..=number].iter().filter(|it| it.connection() == connection) {
        is_in_run = dropped.contains(&key(own))
            || is_in_run && own.is_write && others().any(|other| key(other) == key(own));
        if is_in_run && matches!(own.replies[..], [(_, Reply::Dropped(_))]) {
            dropped.push(key(own));
        }
    }
    is_in_run
}

/// Whether the chain had the controller's answer to `first` when `again` was logged.
fn was_answered_before(first: &Logged<'_>, again: &Logged<'_>) -> bool {
    let is_answered = matches!(
        first.outcomes[..],
        [.., Outcome::Forwarded { answer, .. }] if answer != Answer::Unknown
    );
    is_answered && first.settled_at < Some(again.id.index)
}

/// Whether a resend's answer went to an open connection, and its node's peers were sure of that.
fn was_given(evidence: &Evidence<'_>, resend: usize) -> bool {
    let request = &evidence.history.requests[resend];
    request.answer().is_some() && !request.found_closed && was_reported(evidence, resend)
}

/// Whether a node replied to a write and to all before it, and its peers were sure to hear so.
fn was_reported(evidence: &Evidence<'_>, number: usize) -> bool {
    let (history, place) = (evidence.history, |it: usize| evidence.places[it].first());
    let (write, cell) = (&history.requests[number], history.cell_of(number));
    // A write that waits for its connection's polls is passed by other connections' writes.
    let is_earlier = |other: usize, request: &Request| match (place(other), place(number)) {
        (Some(its), Some(own)) => its <= own,
        _ => request.is_write && request.arrived <= write.arrived,
    };
    let earlier = history.requests.iter().enumerate().filter(|&(other, request)| {
        request.taken
            && (request.process, history.cell_of(other)) == (write.process, cell)
            && is_earlier(other, request)
    });
    let replies = earlier.map(|(_, request)| request.replies.first().map_or(Time::MAX, |it| it.0));
    let reported = replies.max().unwrap_or(Time::MAX).saturating_add(NOTICE);
    reported < Time::MAX
        && !history.may_have_silence(write.arrived.saturating_sub(NOTICE)..reported)
}
