//! What the stations were told.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use qgate_cell::{Reply, TIMEOUT_MIN};

use super::attempts::{at_least, has_id, likeness};
use super::keeping::answer_to;
use super::repeats::COUNTED_MIN;
use super::{Evidence, Finding, ensure};
use crate::clock::{Time, ms};
use crate::fault::Fault;
use crate::history::{Connection, Delivery, Request};

/// How long a fault may go on costing polls, while TCP backs off and the line dials again.
const AFTERMATH: Duration = ms(1_000);
/// The slowest controller here takes a request at least this often while any wait.
const BUSY_GAP: Duration = ms(15);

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
            Reply::Answer(_) if !request.is_write && may_be_one_behind(evidence, number, *at) => {}
            Reply::Answer(_) if own.is_some_and(|(_, got)| is_shifted(evidence, request, got)) => {}
            Reply::Answer(pdu) if request.is_write && own.is_none() => {
                let is_first = |(_, first, got): (_, &Request, &Delivery)| {
                    likeness(first) == likeness(request)
                        && first.connection() == request.connection()
                        && first.counted >= COUNTED_MIN
                        && got.answer.as_deref() == Some(pdu)
                        && got.arrived <= *at
                };
                ensure!(
                    evidence.forwarded().any(is_first),
                    "request {number} got {pdu:02x?}, which isn't its original's answer"
                );
            }
            Reply::Answer(pdu) => {
                let source = own.or(polls.get(&**pdu).copied());
                let is_true = source.is_some_and(|(_, got)| {
                    (got.controller, &got.pdu) == (request.controller, &request.pdu)
                        && got.answer.as_deref() == Some(pdu)
                        && got.arrived <= *at
                });
                ensure!(is_true, "request {number} got {pdu:02x?}, which isn't its answer");
                let is_stale = source.is_some_and(|(_, got)| got.sent < request.arrived);
                ensure!(request.is_write || !is_stale, "poll {number} got an older read's answer");
            }
            Reply::Dropped(_) => {
                ensure!(request.is_write, "poll {number} got a write's reply");
                ensure!(own.is_none(), "request {number} was called dropped, and was forwarded");
            }
            Reply::Silence | Reply::Ignored => {
                let is_excused = request.is_write || may_go_unanswered(evidence, number, *at);
                ensure!(is_excused, "poll {number} got no answer, for no reason");
            }
        }
    }
    Ok(())
}

/// Whether a write that ran got another's answer, in the case that the manual assumes away.
pub(super) fn is_shifted(evidence: &Evidence<'_>, write: &Request, got: &Delivery) -> bool {
    let is_shifted = write.answer() != got.answer.as_deref() && evidence.is_one_behind(got);
    evidence.excuses("answer: a line without ids was one behind", write.command, is_shifted)
}

/// Whether a line without ids met one of the cases in which, by the manual, no node can tell whose
/// reply it has. Each needs a change of leader.
fn may_be_one_behind(evidence: &Evidence<'_>, number: usize, at: Time) -> bool {
    let (history, plc) = (evidence.history, evidence.history.requests[number].controller);
    let has_new_leader = |during: &Range<Time>| {
        evidence.changes_of_leader(history.cell_of(number)).any(|(_, at)| during.contains(&at))
    };
    let confuses = |(fault, during): (Fault, &Range<Time>)| match fault {
        // Bug 19: the successor doesn't know what a device that stalled for two timeouts still owes.
        Fault::StallController(it) | Fault::StallSide(it) => {
            it == plc
                && during.end - during.start > 2 * history.timeout
                && has_new_leader(&(during.start..at))
        }
        // Bug 31: an earlier leader's request lies in the network for longer than is assumed.
        Fault::StallPath(_) | Fault::StallCable(_) => {
            during.end <= at
                && during.end - during.start > history.timeout.max(history.transit_max)
                && has_new_leader(during)
        }
        _ => false,
    };
    let may_be =
        history.lacks_ids && history.faults_in(at.saturating_sub(AFTERMATH)..at).any(confuses);
    evidence.excuses("poll: a line without ids may have been one behind", number, may_be)
}

/// A poll gives way to a fault, to an overloaded node or controller, and to a later write of its
/// connection that may have changed its registers before it was read. That write first waits for a
/// good part of its deadline.
fn may_go_unanswered(evidence: &Evidence<'_>, number: usize, at: Time) -> bool {
    let (history, poll) = (evidence.history, &evidence.history.requests[number]);
    let has_passed = |write: &Request| {
        write.is_write
            && write.connection() == poll.connection()
            && may_show(&poll.pdu, &write.pdu)
            && write.arrived.saturating_add(history.deadline / 3) <= at
    };
    let is_meanwhile = |it: &&Delivery| {
        it.controller == poll.controller && poll.arrived <= it.ran && it.arrived < at
    };
    // No controller is busy before its cell has begun.
    let began = history.cells[history.cell_of(number)].committed_at(0).filter(|&it| it < at);
    let waited = at - poll.arrived.max(began.unwrap_or_default());
    let served = history.deliveries.iter().filter(is_meanwhile).count() as u32;
    // A slow scan may also be under way as the poll ends.
    let busy_for = (BUSY_GAP + history.scan) * served + history.scan * u32::from(served > 0);
    let is_crowded_out = waited > history.deadline && waited < busy_for;
    // A line without ids serves nobody while an earlier leader's reply may yet come, as at any start.
    let mut changes = evidence.changes_of_leader(history.cell_of(number)).chain([("", Time::ZERO)]);
    let takeover = history.timeout.max(history.transit_max) + 4 * history.timeout;
    let is_handed_over = history.lacks_ids
        && changes.any(|(_, changed)| changed <= at && poll.arrived < changed + takeover);
    // Nor does it while its cell waits for an operator to accept a loss.
    let cell = &history.cells[history.cell_of(number)];
    let lacks_quorum = history.lacks_ids
        && cell.losses_accepted.iter().any(|(_, during)| {
            let wait = poll.arrived..at.max(during.start);
            poll.arrived < during.start && !cell.commits.iter().any(|it| wait.contains(&it.at))
        });
    // Its connection is being closed, since an earlier reply under its id is missing or overdue.
    let breaks_order = |it: &Request| {
        let is_missing = it.answer().is_none() && it.replies.first().is_some_and(|it| it.0 <= at);
        let is_overdue = it.arrived.saturating_add(TIMEOUT_MIN * 4 / 5) < at
            && history.delivered_at(it).is_none_or(|seen| poll.arrived < seen);
        (it.source, it.ticket.transaction) == (poll.source, poll.ticket.transaction)
            && history.connections[poll.connection()].ids.are_reused()
            && (is_missing || is_overdue)
    };
    // So it is once any frame has come under a spent id.
    let sent = || history.requests[..=number].iter().filter(|it| it.source == poll.source);
    let has_spent_id = |next: &Request| {
        let earlier = |it: &&Request| {
            it.earlier < next.earlier && it.ticket.transaction == next.ticket.transaction
        };
        sent().rfind(earlier).is_some_and(|it| {
            let place = history.requests.element_offset(it).expect("it is one of them");
            let is_spared = has_id(history, place) && it.pdu == next.pdu;
            let is_open = !history.was_replied_by(it, Some(next.arrived + next.stamp_lag));
            history.delivered(it).is_none() && !is_spared
                || is_open && it.arrived + TIMEOUT_MIN * 4 / 5 <= next.arrived + next.stamp_lag
        })
    };
    let is_too_late = poll.arrived + at_least(history.stated_timeout() * 4 / 5) <= at;
    // Its station left before it was due. A node that gives up an address also closes a
    // half-closed connection unread.
    let Connection { closed_at, left_at, .. } = history.connections[poll.connection()];
    let is_deserted = poll.dated.is_none()
        && (left_at.is_some_and(|it| it <= at && it < poll.sent + history.station_timeout)
            || closed_at.is_some_and(|it| it <= at) && history.is_disturbed(poll.sent..at));
    let excuses = |why, applies| evidence.excuses(why, number, applies);
    excuses("lost poll: overload", history.may_overload)
        || excuses("lost poll: its node was leaving the cell", history.met_a_leaving_node(poll))
        || excuses("lost poll: its cell had not begun", began.is_none())
        || excuses("lost poll: its station had left", is_deserted)
        || excuses(
            "lost poll: its id was in use",
            poll.dated.is_none()
                && sent()
                    .any(|it| it.earlier < poll.earlier && breaks_order(it) || has_spent_id(it)),
        )
        || excuses("lost poll: a line without ids changed hands", is_handed_over)
        || excuses("lost poll: a line without ids had no leader", lacks_quorum)
        || excuses("lost poll: its controller was busy", is_crowded_out)
        || excuses(
            "lost poll: a fault",
            history.faults_in(poll.sent.saturating_sub(AFTERMATH)..at).next().is_some(),
        )
        || excuses(
            "lost poll: a write passed it",
            history.requests[number..].iter().take_while(|it| it.sent <= at).any(has_passed),
        )
        || excuses(
            "lost poll: too late for a station without ids",
            is_too_late && !has_id(history, number),
        )
}

/// A write takes effect when it runs, and a poll when the read that answered it does. Polls go
/// on beside a write that lies in a stall, once it's too late for that write to leave its node.
pub(super) fn connection_order(evidence: &Evidence<'_>) -> Finding {
    let (history, polls) = (evidence.history, answered_polls(evidence));
    let mut newest = HashMap::new();
    for (number, request) in history.requests.iter().enumerate() {
        let written = evidence.write_of(number).filter(|logged| !evidence.defeats_order(logged));
        let written = written.and_then(|logged| logged.delivery);
        let read = answer_to(history, request).and_then(|answer| polls.get(answer).copied());
        let Some((place, got)) = written.or(read) else { continue };
        // Two reads in either order show a station nothing that it could object to.
        let (for_polls, earlier) = newest.entry(request.connection()).or_insert((None, Vec::new()));
        let effect = (got.ran, place);
        let passed = match request.is_write {
            true => earlier.iter().rev().take_while(|&&(_, _, latest)| latest > effect).find_map(
                |&(at, it, _)| {
                    let other: &Request = &history.requests[it];
                    (at > effect && (other.is_write || may_show(&other.pdu, &request.pdu)))
                        .then_some(it)
                },
            ),
            // A write in a stall holds up only the polls of its registers, while its station waits.
            false => {
                for_polls.filter(|&(before, _)| before > effect).map(|(_, it)| it).or_else(|| {
                    let later = earlier.iter().rev().take_while(|&&(_, _, latest)| latest > effect);
                    later.filter(|&&(at, ..)| at > effect).map(|&(_, it, _)| it).find(|&it| {
                        let write: &Request = &history.requests[it];
                        write.is_write
                            && write.answer().is_some()
                            && may_show(&request.pdu, &write.pdu)
                    })
                })
            }
        };
        ensure!(passed.is_none(), "request {number} took effect before request {passed:?}");
        let latest = earlier.last().map_or(effect, |&(_, _, latest)| effect.max(latest));
        earlier.push((effect, number, latest));
        if request.is_write {
            // After a pause, its node counts from when it last saw the socket empty.
            let pauses = history.faults_in(request.arrived..request.arrived).filter(
                |it| matches!(it.0, Fault::Pause(node, _) if node == history.node_of(request)),
            );
            let came = pauses.map(|it| it.1.start).min().unwrap_or(request.arrived);
            // A write that counted from sooner than this would not have left.
            let came = came.max(got.sent.saturating_sub(history.deadline));
            let expired = came + history.deadline * 4 / 5;
            let over_at =
                if got.stalled || got.ran > got.arrived { got.ran.min(expired) } else { got.ran };
            *for_polls = Some(((over_at, place), number)).max(*for_polls);
        }
    }
    Ok(())
}

/// A connection's polls of the same registers are read in their order, unless a fault has cost the
/// earlier one its first read's answer, and its node has asked again.
pub(super) fn poll_order(evidence: &Evidence<'_>) -> Finding {
    let (history, reads, mut newest) = (evidence.history, answered_polls(evidence), HashMap::new());
    for (number, poll) in history.requests.iter().enumerate() {
        let Some(&read) = answer_to(history, poll).and_then(|it| reads.get(it)) else { continue };
        if let Some((other, earlier)) =
            newest.insert((poll.connection(), &poll.pdu), (read, number))
        {
            ensure!(
                other.0 <= read.0
                    || evidence.excuses(
                        "order of polls: a fault",
                        number,
                        history.is_disturbed(history.requests[earlier].arrived..other.1.ran)
                    ),
                "poll {number} was read before poll {earlier}, with no fault"
            );
        }
    }
    Ok(())
}

/// Whether a station's poll reads a register that its write may set.
pub(super) fn may_show(poll: &[u8], write: &[u8]) -> bool {
    let read = poll[2]..poll[2] + poll[4];
    match *write {
        [6, _, register, ..] => read.contains(&register),
        [16, _, first, _, count, ..] => (first..first + count).any(|it| read.contains(&it)),
        _ => true,
    }
}

pub(super) fn one_holder(evidence: &Evidence<'_>) -> Finding {
    let mut newest = HashMap::new();
    for (number, request, _) in evidence.forwarded() {
        let Some(epoch) = request.epoch else { continue };
        let before = newest.insert(request.controller, epoch);
        ensure!(before <= Some(epoch), "request {number} of epoch {epoch} ran after {before:?}");
    }
    Ok(())
}

/// The delivery behind each answer to a poll. No two such answers are alike.
fn answered_polls<'a>(evidence: &Evidence<'a>) -> HashMap<&'a [u8], (usize, &'a Delivery)> {
    let deliveries = evidence.history.deliveries.iter().enumerate();
    let polls = deliveries.filter(|(_, delivery)| delivery.write.is_none());
    polls.filter_map(|(place, poll)| Some((poll.answer.as_deref()?, (place, poll)))).collect()
}
