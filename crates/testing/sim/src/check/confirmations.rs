//! Whether each reply that a station took for a request's was true of it.

use std::collections::{HashMap, HashSet};

use qgate_cell::TIMEOUT_MIN;

use super::attempts::{PIECES_MAX, at_least, has_id, likeness};
use super::stations::{is_shifted, may_show};
use super::{Evidence, Finding, ensure};
use crate::clock::Time;
use crate::history::{Delivery, History, Request, Seen};
use crate::station::Ids;

const LIKE_A_RESEND: &str = "reply: a new request looked just like a resend";

/// Whatever a station takes for a request's reply is true of that request.
pub(super) fn true_confirmations(evidence: &Evidence<'_>) -> Finding {
    let (history, mut runs) = (evidence.history, HashMap::<_, Vec<_>>::new());
    evidence.forwarded().for_each(|(_, it, got)| runs.entry(it.command).or_default().push(got));
    let reads = history.deliveries.iter().filter(|it| it.write.is_none());
    let reads: HashSet<_> = reads.map(|it| (it.controller, &it.pdu, it.answer.as_ref())).collect();
    let (mut twins, mut doubles) = (HashSet::new(), HashSet::new());
    for (number, request, seen) in taken_replies(evidence) {
        let pdu = &*seen.pdu;
        if seen.is_refusal() {
            let has_run = evidence.write_of(number).is_some_and(|it| it.delivery.is_some());
            ensure!(!has_run, "request {number} ran, and its station was told that it was dropped");
        } else if request.is_write {
            let own = evidence.write_of(number).and_then(|it| it.delivery);
            let is_the_lines = request.answer() == Some(pdu)
                && own.is_some_and(|(_, got)| is_shifted(evidence, request, got));
            let gave_it =
                |got: &&Delivery| got.ran <= seen.at && got.answer.as_deref() == Some(pdu);
            // Two equal frames of a pipeline may share one reply. No command is then confirmed without a run.
            let is_twin = |(twin, it, got): (usize, &Request, &Delivery)| {
                it.connection() == request.connection()
                    && likeness(it) == likeness(request)
                    && !it.heard
                    && gave_it(&got)
                    && twins.insert(twin)
            };
            // A new command looks just like the resend of an unanswered one that has an id.
            let is_its_double = |(first, it, got): (usize, &Request, &Delivery)| {
                looks_like_a_resend(it, request)
                    && has_id(history, first)
                    && !it.heard
                    && it.answer() == Some(pdu)
                    && gave_it(&got)
                    && doubles.insert(first)
            };
            ensure!(
                is_the_lines
                    || runs.get(&request.command).is_some_and(|it| it.iter().any(gave_it))
                    || evidence.excuses(
                        "reply: an equal frame of its pipeline ran instead",
                        number,
                        history.connections[request.connection()].ids == Ids::ByOrder
                            && evidence.forwarded().any(is_twin)
                    )
                    || evidence.excuses(
                        LIKE_A_RESEND,
                        number,
                        evidence.forwarded().any(is_its_double)
                    ),
                "a station took {pdu:02x?} for the answer to request {number}, and no run of it gave that"
            );
        } else {
            // `RightReplies` judges the engine's own answer. A pipeline must get no other.
            let is_true = request.answer() == Some(pdu)
                || history.connections[request.connection()].ids != Ids::ByOrder
                    && reads.contains(&(request.controller, &request.pdu, Some(&seen.pdu)));
            // A later equal poll's answer is true of it, unless that shows a write which followed it.
            let may_change_it = |it: &Request| {
                it.is_write
                    && it.connection() == request.connection()
                    && may_show(&request.pdu, &it.pdu)
            };
            let mut later = history.requests[number..].iter().take_while(|it| !may_change_it(it));
            let is_its_double =
                |it: &Request| looks_like_a_resend(request, it) && it.answer() == Some(pdu);
            ensure!(
                is_true || evidence.excuses(LIKE_A_RESEND, number, later.any(is_its_double)),
                "a station took {pdu:02x?} for the answer to poll {number}"
            );
        }
    }
    Ok(())
}

/// Whether a frame has the bytes and id of a `first` on its connection, and came late
/// enough to follow a timeout.
fn looks_like_a_resend(first: &Request, again: &Request) -> bool {
    first.connection() == again.connection()
        && (first.ticket.transaction, &first.pdu) == (again.ticket.transaction, &again.pdu)
        && first.sent + at_least(TIMEOUT_MIN) <= again.arrived
        && first.earlier < again.earlier
}

/// Each reply that a station took for some request's, unless it broke one of the manual's assumptions
/// about stations without ids.
pub(super) fn taken_replies<'a>(
    evidence: &Evidence<'a>,
) -> impl Iterator<Item = (usize, &'a Request, &'a Seen)> {
    let history = evidence.history;
    let mut sent = vec![Vec::new(); history.connections.len()];
    history.requests.iter().for_each(|it| sent[it.connection()].push(it));
    history.connections.iter().zip(sent).flat_map(move |(connection, sent)| {
        let replies = connection.replies.iter();
        let taken =
            replies.filter_map(|it| Some((it.request?, &history.requests[it.request?], it)));
        taken.filter(move |&(number, request, seen)| {
            let is_reused = has_reused_an_id_in_a_cut(history, &sent, request, seen);
            !evidence.excuses("reply: its id was reused in a cut", number, is_reused)
        })
    })
}

/// Whether a station had given up another command under this request's id, while TCP kept either
/// of the two or this reply. One that goes by order gives up nothing without closing.
fn has_reused_an_id_in_a_cut(
    history: &History,
    sent: &[&Request],
    request: &Request,
    seen: &Seen,
) -> bool {
    let connection = &history.connections[request.connection()];
    let was_given_up = |it: &&Request| {
        let is_its_reply = |reply: &Seen| {
            reply.at <= request.sent
                && reply.request.is_some_and(|own| history.requests[own].name() == it.name())
        };
        it.ticket.transaction == request.ticket.transaction
            && it.command != request.command
            && (seen.written_at < seen.at || was_kept(it) || has_crossed(request, seen))
            && !connection.replies.iter().any(is_its_reply)
    };
    // It took a first try's reply for its retry's, which is therefore still to come.
    let leaves_a_reply_over = |reply: &Seen| {
        reply.request.is_some_and(|number| {
            let retry = &history.requests[number];
            retry.command != number
                && retry.ticket.transaction == request.ticket.transaction
                && has_crossed(retry, reply)
                && reply.at <= request.sent
                && retry.replies.first().is_some_and(|it| request.sent <= it.0)
        })
    };
    connection.ids != Ids::ByOrder
        && history.may_be_cut_from_stations(history.node_of(request), Time::ZERO..seen.at)
        && (sent[..request.earlier as usize].iter().any(was_given_up)
            || connection.ids.are_reused() && connection.replies.iter().any(leaves_a_reply_over))
}

/// Whether a reply left before the request that it was taken for had come, because TCP kept either.
fn has_crossed(request: &Request, seen: &Seen) -> bool {
    seen.written_at < request.arrived && (seen.written_at < seen.at || was_kept(request))
}

fn was_kept(request: &Request) -> bool {
    request.sent + PIECES_MAX < request.arrived
}
