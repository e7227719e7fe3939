//! Which answers at `run_once` addresses may earn a receipt, and which must, by what their stations saw.

use std::time::Duration;

use super::attempts::{PROMPT, at_least, command, given_up_at};
use crate::clock::{Time, ms};
use crate::fault::Fault;
use crate::history::{History, Request};

/// A station has outlived an answer if its connection is still open so much later.
const OUTLIVED_AFTER: Duration = ms(300);
/// A node looks at each connection at least this often.
const SWEEP_GAP: Duration = ms(260);

/// Whether nothing but the time of its own answer stands between a `write` and its receipt. No earlier
/// reply may have come after its timeout, and the station may not have reset right behind the answer.
pub(super) fn may_count_as_read(history: &History, write: &Request) -> bool {
    let Some(answer) = history.delivered(write) else { return false };
    let connection = &history.connections[write.connection()];
    let is_stale = |it: &Request| {
        history.delivered(it).is_some_and(|reply| {
            reply.written_at < answer.written_at && given_up_at(history, it) <= reply.at
        })
    };
    let reset_at = connection.close_came_at.filter(|_| connection.was_reset);
    let is_cut_short = reset_at.is_some_and(|reset_at| {
        let has_gone_on = |it: &Request| match it.connection() == write.connection() {
            true => it.earlier > write.earlier && it.arrived <= reset_at,
            false => command(it) == command(write) && it.arrived <= reset_at,
        };
        reset_at < answer.written_at + at_least(OUTLIVED_AFTER)
            && !history.requests.iter().any(has_gone_on)
            && !may_be_given_up_by_its_node(history, write, reset_at)
    });
    !is_cut_short && !beside(history, write).any(is_stale)
}

/// Whether the manual lets a `repeat` run, given that the answer to its `write` came in time. All replies
/// on that connection so far were prompt, and its station has stayed or has closed behind the last one.
pub(super) fn must_count_as_read(history: &History, write: &Request, repeat: &Request) -> bool {
    let Some(answer) = history.delivered(write) else { return false };
    let connection = &history.connections[write.connection()];
    let judged_by = (repeat.arrived + history.deadline).min(answer.at + OUTLIVED_AFTER + SWEEP_GAP);
    let is_prompt = |it: &Request, at: Time| {
        at + PROMPT / 5 < it.sent + history.stated_timeout() * 3 / 5
            && !may_lack_proof(history, it, at)
    };
    let mut given = beside(history, write).filter(|it| history.was_replied_by(it, Some(judged_by)));
    let mut seen = connection.replies.iter().filter(|it| it.written_at <= judged_by);
    let is_in_step = given.all(|it| is_prompt(it, it.replies[0].0))
        && seen.all(|it| it.request.is_some_and(|of| is_prompt(&history.requests[of], it.at)))
        && connection.inheritances.iter().all(|&at| judged_by < at);
    let has_outlived = connection.closed_at.filter(|&at| at <= judged_by).is_none_or(|closed_at| {
        let next_sendings = beside(history, write).skip(1).map(|it| it.sent).chain([closed_at]);
        let is_in_turn = |(it, next): (&Request, Time)| {
            it.is_broadcast
                || connection.replies.iter().any(|reply| {
                    reply.at <= next
                        && reply.request.is_some_and(|of| std::ptr::eq(&history.requests[of], it))
                })
        };
        !connection.was_reset && beside(history, write).zip(next_sendings).all(is_in_turn)
    });
    is_in_step && has_outlived
}

/// Whether a connection had repeated a `run_once` command by some time.
pub(super) fn has_repeated(history: &History, first: &Request, by: Time) -> bool {
    let doses = || beside(history, first).filter(|it| it.runs_once && it.arrived <= by);
    doses().any(|it| doses().any(|other| other.earlier < it.earlier && other.pdu == it.pdu))
}

/// The requests of its connection.
fn beside<'a>(history: &'a History, request: &'a Request) -> impl Iterator<Item = &'a Request> {
    history.requests.iter().filter(|it| it.connection() == request.connection())
}

/// Whether a fault may have kept its node from proving a request young, or its reply, which came `at`, timely.
fn may_lack_proof(history: &History, request: &Request, at: Time) -> bool {
    let (node, span) =
        (history.node_of(request), request.sent.saturating_sub(history.stated_timeout())..at);
    let is_its_pause = |(fault, _): (Fault, _)| matches!(fault, Fault::Pause(it, _) if it == node);
    history.may_be_cut_from_stations(node, span.clone())
        || history.faults_in(span).any(is_its_pause)
}

/// A node that gives a connection up takes a station that is still there to have outlived its answers.
fn may_be_given_up_by_its_node(history: &History, write: &Request, by: Time) -> bool {
    write.epoch.is_some()
        || history.connections[write.connection()].dropped_at.is_some_and(|at| at < by)
        || history.processes[write.process].leaving_since.is_some_and(|at| at <= by)
        || history.faults_in(write.sent..by).any(|it| matches!(it.0, Fault::Shutdown(_)))
}
