//! Which frames were taken for resends, and which for new commands.

use std::collections::HashMap;
use std::net::IpAddr;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use qgate_cell::Reply;
use qgate_chain::{DropReason, Outcome, Record};

use super::{Evidence, Finding, ensure};
use crate::address::Shared;
use crate::clock::{Time, ms, us};
use crate::fault::Fault;
use crate::history::{History, Process, Request};
use crate::{NodeIndex, others};

/// A write is remembered for this long, give or take the clocks' drift.
const WINDOW: Duration = ms(60_000);
/// A node's peers have heard of a reply after a heartbeat and a trip over the link. They have
/// noticed a node's loss after the longest silence that they tolerate.
const NOTICE: Duration = ms(40);
/// A peer has noted a loss on its disk after this long.
const NOTED_WITHIN: Duration = ms(500);
/// The election that a fault causes is over this long after the fault.
const ELECTED_WITHIN: Duration = ms(500);

/// What a resend has in common with its original.
pub(super) type Key<'a> = (IpAddr, usize, u16, &'a [u8]);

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
            // A frame that waits on its node can be outrun by its own resend, which is then the twin.
            let is_lost = |it| is_lost(evidence, it);
            let is_twin = |(other, it): (usize, &Request)| {
                let [first, second] =
                    if it.arrived <= request.arrived { [other, number] } else { [number, other] };
                // Each request has a `source` of its own, so comparing those would say no more. The
                // manual lets a retry on the same connection be dropped, but only after a loss.
                other != number
                    && key(it) == key(request)
                    && it.arrived.abs_diff(request.arrived) <= WINDOW.mul_f64(1.1)
                    && (is_race(history, first, second)
                        || is_lost(first)
                        || is_lost(other)
                        || was_forgotten(history, it, request))
            };
            ensure!(
                history.requests.iter().enumerate().any(is_twin),
                "request {number} is no duplicate"
            );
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
        } else if !follows_only_repeats(evidence, number) {
            "though its connection had carried a new request"
        } else if !is_lost(evidence, original) {
            "whose answer its node had reported"
        } else if earlier_resends(evidence, number).any(|it| was_given(history, it)) {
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
    // For each connection, how many frames at its start have been due an answer.
    let mut due = HashMap::new();
    let has_run = |number| evidence.write_of(number).is_some_and(|it| it.delivery.is_some());
    for (number, request) in history.requests.iter().enumerate() {
        // A try that was neither run nor answered leaves the station where it was.
        let is_void = !has_run(number) && request.answer().is_none();
        let earlier = newest.get(&key(request)).copied();
        if !is_void {
            newest.insert(key(request), number);
        }
        let is_due = |&original: &usize| {
            let sent = &history.requests[original];
            may_be_resent(history, sent)
                && has_run(original)
                && request.arrived < sent.arrived.saturating_add(WINDOW.mul_f64(0.9))
                && request.taken
                && sent.arrived < request.arrived
                && lost_at(history, sent, request)
                    .is_some_and(|at| is_loss_known(history, sent, request, at))
        };
        let leading = due.entry(request.connection()).or_insert(0);
        let Some(original) = earlier.filter(is_due).filter(|_| request.earlier == *leading) else {
            continue;
        };
        *leading += 1;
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

/// When a write's node was lost with it unanswered, if the node was still away at its repeat.
fn lost_at(history: &History, first: &Request, again: &Request) -> Option<Time> {
    let (process, replied) = (&history.processes[first.process], first.replies.first());
    let silences = history.faults_in(first.arrived..again.arrived).filter(|(fault, during)| {
        matches!(*fault, Fault::Pause(node, _) | Fault::Isolate(node) | Fault::Unplug(node)
            | Fault::StallCable(node) if node == process.node)
            && during.start > process.started_at
            && during.end > again.arrived + history.deadline
            && first.process != again.process
            && !is_mended(history, *fault, during.start..again.arrived + history.deadline)
    });
    let losses = silences.map(|(_, during)| during.start).chain(process.stopped_at);
    losses
        .filter(|&at| at < again.arrived && replied.is_none_or(|(replied, _)| *replied > at))
        .min()
}

/// Whether an isolation that began with `span` ended in it. A link's latest cut says when it is back.
fn is_mended(history: &History, fault: Fault, span: Range<Time>) -> bool {
    let Fault::Isolate(node) = fault else { return false };
    history.faults_in(span.clone()).any(|(cut, during)| {
        matches!(cut, Fault::Isolate(_) | Fault::CutLink(..) | Fault::CutOneWay(..))
            && others(node).into_iter().any(|peer| cut.can_part(node, peer))
            && span.start <= during.start
            && during.end <= span.end
    })
}

/// Whether a write's loss had a witness. Only the peers know which replies a node has made, so one
/// of them must hear it until its loss, run until it has noted that on its disk, and be in touch
/// with the third node until the resend. What befalls the third node itself is no excuse.
fn is_loss_known(history: &History, first: &Request, again: &Request, lost_at: Time) -> bool {
    let (node, from) = (history.node_of(first), first.arrived.min(lost_at).saturating_sub(NOTICE));
    let any =
        |until, test: &dyn Fn(Fault) -> bool| history.faults_in(from..until).any(|it| test(it.0));
    let until = again.arrived + history.deadline;
    let is_witness = |[peer, third]: [NodeIndex; 2]| {
        let is_on_third = |it: Fault| it.can_part(third, node) && !it.can_part(peer, node);
        !any(lost_at.saturating_sub(us(1)), &|it| it.can_part(node, peer))
            && !any(until.min(lost_at + NOTED_WITHIN), &|it| it.stops() == Some(peer))
            && !any(until, &|it| {
                it.can_part(peer, third) && it.stops().is_none() && !is_on_third(it)
            })
    };
    let [one, other] = others(node);
    is_witness([one, other]) || is_witness([other, one])
}

pub(super) fn key(request: &Request) -> Key<'_> {
    (request.source.ip(), request.controller, request.ticket.transaction, &request.pdu)
}

/// This goes by what the station sent, and not by what the engine was told of the connection.
fn may_be_resent(history: &History, write: &Request) -> bool {
    let opening = history.requests.iter().find(|it| it.connection() == write.connection());
    opening.is_some_and(|it| it.ticket.transaction != write.ticket.transaction)
}

/// Whether two frames went through two nodes at the same moment, which is within a deadline. A fault
/// can hold either up on its way to the leader, so it then lasts a deadline beyond the first's reply.
fn is_race(history: &History, first: usize, second: usize) -> bool {
    let [first, second] = [first, second].map(|it| &history.requests[it]);
    let is_recent = |(at, _): &(Time, Reply)| second.arrived <= *at + history.deadline;
    let is_held_up = history.is_disturbed(first.arrived.saturating_sub(NOTICE)..second.arrived)
        && first.replies.first().is_none_or(is_recent);
    first.process != second.process
        && (second.arrived - first.arrived <= history.deadline || is_held_up)
}

/// From just before a request's arrival until its node's peers have heard of the reply.
fn under_way(request: &Request) -> Range<Time> {
    let replied = request.replies.first().map_or(Time::MAX, |(at, _)| *at);
    request.arrived.saturating_sub(NOTICE)..replied.saturating_add(NOTICE)
}

/// Whether a write's node replied to it, and both its peers were sure to hear so. A peer that is
/// down hears nothing, but takes nobody for lost either.
fn was_reported(history: &History, number: usize) -> bool {
    let write = &history.requests[number];
    let (node, span) = (history.node_of(write), under_way(write));
    let faults = || history.faults_in(span.clone()).map(|(fault, _)| fault);
    let misleads = |peer| faults().any(|it| it.can_part(node, peer) && it.stops() != Some(peer));
    !write.replies.is_empty() && !others(node).into_iter().any(misleads)
}

/// Whether a write's node crashed before it had noted the reply on its disk, and a peer that had
/// heard of that reply also stopped before the write's repeat. A disk that is set back, damaged, or
/// stalled from before that note until its node stops, may also name peers that have long gone.
fn was_forgotten(history: &History, write: &Request, again: &Request) -> bool {
    let (Some(&(replied, _)), node) = (write.replies.first(), history.node_of(write)) else {
        return false;
    };
    let stopped_by = |process: &Process, until| {
        process.stopped_at.is_some_and(|at| (replied..until).contains(&at))
    };
    let stopped_at = history.processes[write.process].stopped_at.filter(|&at| at < again.arrived);
    let is_stale = |(fault, during): (Fault, &Range<Time>)| match fault {
        Fault::RollBack(it) | Fault::Corrupt(it) => it == node,
        Fault::StallDisk(it) => {
            it == node
                && during.start < replied + NOTED_WITHIN
                && stopped_at.is_some_and(|at| during.contains(&at))
        }
        _ => false,
    };
    replied < again.arrived && history.faults_in(replied..again.arrived).any(is_stale)
        || stopped_by(&history.processes[write.process], again.arrived.min(replied + NOTED_WITHIN))
            && history.processes.iter().any(|it| it.node != node && stopped_by(it, again.arrived))
}

/// The requests that the chain has, before this one, as resends of the same write.
fn earlier_resends(evidence: &Evidence<'_>, number: usize) -> impl Iterator<Item = usize> {
    let original = |it| evidence.repeated_by(it).map(|logged| logged.id);
    let own = original(number);
    (0..evidence.places.len())
        .filter(move |&it| original(it) == own && evidence.places[it] < evidence.places[number])
}

/// Whether a resend's answer went to an open connection, and its node's peers were sure of that.
fn was_given(history: &History, resend: usize) -> bool {
    history.requests[resend].answer().is_some() && was_reported(history, resend)
}

/// Whether a write's leader was lost and left it unanswered for over a deadline. It is lost if it
/// is parted from the write's node or from both its peers, or if a fault has another take its
/// place. A handover on a healthy cell loses nothing.
fn lost_its_leader(evidence: &Evidence<'_>, number: usize) -> bool {
    let (history, write) = (evidence.history, &evidence.history.requests[number]);
    let Some(logged) = evidence.write_of(number) else { return false };
    let Some(leader) = logged.appender else { return false };
    let (node, span, cell) = (history.node_of(write), under_way(write), history.cell_of(number));
    let is_parted = |peer| history.may_be_parted(leader, peer, &span);
    let mut terms =
        (0..).zip(&evidence.records[cell]).filter(|(_, it)| matches!(it, Record::Term { .. }));
    // The leader that it first went to need not be the one that logged it.
    let is_replaced = terms.any(|(index, _)| {
        let began_at = history.cells[cell].committed_at(index);
        began_at.is_some_and(|at| at < span.end && (index > logged.id.index || at > write.arrived))
    });
    write.replies.first().is_none_or(|(at, _)| *at > write.arrived + history.deadline)
        && (node != leader && is_parted(node)
            || others(leader).into_iter().all(is_parted)
            || is_replaced
                && history.is_disturbed(span.start.saturating_sub(ELECTED_WITHIN)..span.end))
}

/// Whether, by the manual, a repeat of a write may be a resend.
fn is_lost(evidence: &Evidence<'_>, number: usize) -> bool {
    let history = evidence.history;
    !was_reported(history, number)
        || was_kept_back(history, number)
        || lost_its_leader(evidence, number)
        || matches!(history.requests[number].replies[..], [(_, Reply::Silence)])
            && (lost_its_quorum(history, number)
                || saw_another_leader(history, number)
                || lost_its_address(evidence, number)
                || lost_its_answer(evidence, number))
}

/// Whether a line gave up its controller's answers between a write's run and its reply.
fn lost_its_answer(evidence: &Evidence<'_>, number: usize) -> bool {
    let (history, write) = (evidence.history, &evidence.history.requests[number]);
    evidence.write_of(number).and_then(|it| it.delivery).is_some_and(|(_, delivery)| {
        let is_its = |&(at, controller): &(Time, usize)| {
            controller == write.controller && (delivery.ran..=*wait_of(write).end()).contains(&at)
        };
        delivery.answer.is_some() && history.answers_given_up.iter().any(is_its)
    })
}

/// Whether a write's node had its answer, and knew that the station didn't get it. Either a cut
/// caught it, or the station could have taken it for another's, or the node had already dropped the
/// connection. The last includes a station's reset on a healthy cell, which is bug 474.
fn was_kept_back(history: &History, number: usize) -> bool {
    let write = &history.requests[number];
    let (Some(connection), [(given_at, Reply::Answer(_))]) =
        (history.connections.get(write.connection()), &write.replies[..])
    else {
        return false;
    };
    let dropped_at = connection.dropped_at.unwrap_or(Time::MAX);
    let is_rival = |(other, it): (usize, &Request)| {
        other != number
            && (it.source, it.ticket.transaction) == (write.source, write.ticket.transaction)
            && it.sent <= *given_at
            && history.delivered_at(it).is_none_or(|at| write.sent <= at)
    };
    history.delivered_at(write).is_none()
        && (dropped_at <= *given_at
            || history.may_be_cut_from_stations(history.node_of(write), *given_at..dropped_at)
            || connection.ids.are_reused() && history.requests.iter().enumerate().any(is_rival))
}

/// From a request's arrival to its reply.
fn wait_of(request: &Request) -> RangeInclusive<Time> {
    request.arrived..=request.replies.first().map_or(Time::MAX, |(at, _)| *at)
}

/// Whether a write's node had a change of leader while the write waited.
fn saw_another_leader(history: &History, number: usize) -> bool {
    let write = &history.requests[number];
    let mut seen = history.processes[write.process].leaders.iter();
    seen.any(|it| it.cell == history.cell_of(number) && wait_of(write).contains(&it.at))
}

/// Whether a write that its controller answered came by a floating address, which moved meanwhile.
fn lost_its_address(evidence: &Evidence<'_>, number: usize) -> bool {
    let (history, write) = (evidence.history, &evidence.history.requests[number]);
    let (cell, own) = (history.cell_of(number), Shared::Floating { controller: write.controller });
    let is_move = |(index, record): (u64, &Record<'_>)| {
        matches!(*record, Record::Address { address, .. } if address == own.ip())
            && history.cells[cell]
                .committed_at(index)
                .is_some_and(|at| wait_of(write).contains(&at))
    };
    let delivery = evidence.write_of(number).and_then(|it| it.delivery);
    write.epoch.is_some()
        && delivery.is_some_and(|(_, it)| it.answer.is_some())
        && (0..).zip(&evidence.records[cell]).any(is_move)
}

/// Whether two nodes were unable to log at one moment while a write was under way.
fn lost_its_quorum(history: &History, number: usize) -> bool {
    let write = &history.requests[number];
    let disabled = history.faults_in(under_way(write)).filter_map(|(fault, during)| match fault {
        Fault::StallDisk(node) => Some((node, during)),
        _ => Some((fault.stops()?, during)),
    });
    let overlaps = |(node, one): (NodeIndex, &Range<Time>)| {
        disabled.clone().any(|(it, other)| it != node && other.contains(&one.start))
    };
    disabled.clone().any(overlaps)
}

/// What came between a repeat that was dropped and its next try doesn't count. After a leader's
/// loss, a frame may also directly retry one of its own connection.
fn follows_only_repeats(evidence: &Evidence<'_>, number: usize) -> bool {
    let history = evidence.history;
    let connection = history.requests[number].connection();
    // A request that was held up can come after its own resend, and then counts as the repeat.
    let others = || history.requests.iter().filter(|it| it.connection() != connection);
    let (mut is_in_run, mut dropped, mut previous) = (true, Vec::new(), None);
    let so_far = history.requests[..=number].iter().enumerate();
    for (place, own) in so_far.filter(|(_, it)| it.connection() == connection) {
        let is_retry = previous.replace(place).is_some_and(|before| {
            let it: &Request = &history.requests[before];
            key(it) == key(own) && it.counted > 0 && lost_its_leader(evidence, before)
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
