//! Which frames were taken for resends, and which for new commands.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use qgate_cell::Reply;
use qgate_chain::{DropReason, Outcome};

use super::{Evidence, Finding, ensure};
use crate::clock::ms;
use crate::history::{History, Request};
use crate::{NodeIndex, others};

/// A write is remembered for this long, give or take the clocks' drift.
const WINDOW: Duration = ms(60_000);
/// A node's peers have heard of a reply after a heartbeat and a trip over the link. They have
/// noticed a node's loss after the longest silence that they tolerate.
const NOTICE: Duration = ms(40);

/// What a resend has in common with its original.
type Key<'a> = (IpAddr, usize, u16, &'a [u8]);

pub(super) fn only_resends_absorbed(evidence: &Evidence<'_>) -> Finding {
    let (history, mut confirmed) = (evidence.history, HashMap::new());
    for (number, request) in history.requests.iter().enumerate() {
        let repeated = evidence.repeated_by(number).and_then(|logged| logged.request);
        if request.is_write && request.heard {
            let run = repeated.map_or(number, |(original, _)| original);
            let other = *confirmed.entry(run).or_insert(number);
            ensure!(
                history.requests[other].command == request.command,
                "requests {other} and {number} are two commands, and one run confirmed both"
            );
        }
        if is_dropped_as_duplicate(evidence, number) {
            // Without a lost node, only two frames that race each other to the leader are one command.
            let is_twin = |it: &Request| {
                let apart = it.arrived.abs_diff(request.arrived);
                it.source != request.source
                    && apart <= WINDOW.mul_f64(1.1)
                    && (apart <= history.deadline || may_have_lost_a_node(evidence, it, request))
            };
            let has_twin = history.requests.iter().any(|it| key(it) == key(request) && is_twin(it));
            ensure!(has_twin, "request {number} is no duplicate");
        }
        if !evidence.is_absorbed(number) {
            continue;
        }
        let Some((original, first)) = repeated.filter(|(_, first)| key(first) == key(request))
        else {
            return Err(format!("request {number} doesn't repeat the write that answered it"));
        };
        let flaw = if !may_be_resent(history, first) {
            "which may not be resent"
        } else if request.arrived > first.arrived + WINDOW.mul_f64(1.1) {
            "which is too old"
        } else if !may_have_lost_a_node(evidence, first, request) {
            "though no node was lost"
        } else if !follows_only_repeats(history, number) {
            "though its connection had carried a new request"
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
    let has_run = |number| evidence.write_of(number).is_some_and(|it| it.delivery.is_some());
    for (number, request) in history.requests.iter().enumerate() {
        // A try that was neither run nor answered leaves the station where it was.
        let is_void = !has_run(number) && request.answer().is_none();
        let earlier = newest.get(&key(request)).copied();
        if !is_void {
            newest.insert(key(request), number);
        }
        let Some(original) = earlier else { continue };
        let sent = &history.requests[original];
        let stopped = history.processes[sent.process].stopped_at;
        let is_resend = may_be_resent(history, sent)
            && sent.replies.is_empty()
            && stopped.is_some_and(|stopped| stopped < request.arrived)
            && request.arrived < sent.arrived.saturating_add(WINDOW.mul_f64(0.9))
            && request.taken
            && request.earlier == 0;
        if !is_resend || !has_run(original) || !is_loss_known(history, sent, request) {
            continue;
        }
        ensure!(
            !has_run(number),
            "request {number} resent request {original}, and was carried out too"
        );
        ensure!(
            !matches!(request.replies[..], [(_, Reply::Dropped(_))]),
            "request {number} resent request {original}, which was carried out, and was refused"
        );
    }
    Ok(())
}

fn is_dropped_as_duplicate(evidence: &Evidence<'_>, number: usize) -> bool {
    let outcomes = evidence.write_of(number).map_or(&[][..], |logged| &logged.outcomes);
    outcomes.contains(&Outcome::Dropped(DropReason::Duplicate))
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

/// This goes by what the station sent, and not by what the engine was told of the connection.
fn may_be_resent(history: &History, write: &Request) -> bool {
    let opening = history.requests.iter().find(|it| it.connection() == write.connection());
    opening.is_some_and(|it| it.ticket.transaction != write.ticket.transaction)
}

/// Whether a node stopped, fell silent or lost the lead between a write and its repeat.
fn may_have_lost_a_node(evidence: &Evidence<'_>, first: &Request, again: &Request) -> bool {
    let history = evidence.history;
    let (from, until) = (first.arrived.min(again.arrived), first.arrived.max(again.arrived));
    let answered = again.replies.first().map_or(until + history.deadline, |(at, _)| *at);
    let span = from.saturating_sub(NOTICE)..answered.max(until);
    history.faults_in(span).any(|(fault, _)| fault.can_silence_a_node())
}

/// What came between a repeat that was dropped and its next try doesn't count. A frame may also
/// directly retry one of its own connection that got no prompt answer.
fn follows_only_repeats(history: &History, number: usize) -> bool {
    let connection = history.requests[number].connection();
    // A request that was held up can come after its own resend, and then counts as the repeat.
    let others = || history.requests.iter().filter(|it| it.connection() != connection);
    let (mut is_in_run, mut dropped, mut previous) = (true, Vec::new(), None);
    for own in history.requests[..=number].iter().filter(|it| it.connection() == connection) {
        let is_retry = previous.replace(own).is_some_and(|it: &Request| {
            key(it) == key(own)
                && it.counted > 0
                && it.replies.first().is_none_or(|(at, reply)| {
                    *at > it.arrived + history.deadline || !matches!(reply, Reply::Answer(_))
                })
        });
        is_in_run = is_retry
            || dropped.contains(&key(own))
            || is_in_run && own.is_write && others().any(|other| key(other) == key(own));
        if is_in_run && own.answer().is_none() {
            dropped.push(key(own));
        }
    }
    is_in_run
}
