//! Whether each reply that a station took for a request's was true of it.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use qgate_cell::Reply;

use super::attempts::{Likeness, likeness};
use super::stations::is_shifted;
use super::{Evidence, Finding, ensure};
use crate::clock::{Time, ms};
use crate::history::{Delivery, History, Request, Seen};
use crate::station::Ids;

/// Without a fault, the last piece of a burst arrives within this.
const PIECES_MAX: Duration = ms(20);

/// Whatever a station takes for a request's reply is true of that request.
pub(super) fn true_confirmations(evidence: &Evidence<'_>) -> Finding {
    let (history, mut runs) = (evidence.history, Runs::of(evidence));
    let reads = history.deliveries.iter().filter(|it| it.write.is_none());
    let reads: HashSet<_> = reads.map(|it| (it.controller, &it.pdu, it.answer.as_ref())).collect();
    for (number, request, seen) in taken_replies(history) {
        let pdu = &*seen.pdu;
        if seen.is_refusal() {
            let has_run = evidence.write_of(number).is_some_and(|it| it.delivery.is_some());
            // The manual assumes that no retry crosses an earlier try's refusal.
            let was_dropped = |it: &Request| {
                (it.source, it.command, likeness(it))
                    == (request.source, request.command, likeness(request))
                    && matches!(it.replies[..], [(at, Reply::Dropped(_))] if at <= seen.written_at)
                    && (has_crossed(request, seen)
                        || was_kept(it) && seen.written_at <= request.arrived)
            };
            let is_excused = || history.requests[..number].iter().any(was_dropped);
            ensure!(
                !has_run || is_excused(),
                "request {number} ran, and its station was told that it was dropped"
            );
        } else if request.is_write {
            let own = evidence.write_of(number).and_then(|it| it.delivery);
            let is_the_lines = request.answer() == Some(pdu)
                && own.is_some_and(|(_, got)| is_shifted(evidence, request, got));
            ensure!(
                is_the_lines || runs.confirm(request, seen),
                "a station took {pdu:02x?} for the answer to request {number}, and no run of it gave that"
            );
        } else {
            // `RightReplies` judges the engine's own answer. A pipeline must get no other.
            let is_true = request.answer() == Some(pdu)
                || history.connections[request.connection()].ids != Ids::ByOrder
                    && reads.contains(&(request.controller, &request.pdu, Some(&seen.pdu)));
            ensure!(is_true, "a station took {pdu:02x?} for the answer to poll {number}");
        }
    }
    Ok(())
}

/// Gives each confirmed command a run that confirms no other. That is the run of one of its tries,
/// or of a frame that equals one, since no gate can tell those apart.
#[derive(Default)]
struct Runs<'a> {
    /// Each run is named by the number of its request.
    by_command: HashMap<usize, Vec<(usize, &'a Delivery)>>,
    by_frame: HashMap<Likeness<'a>, Vec<(usize, &'a Delivery)>>,
    /// The confirmation that each run stands for so far.
    claims: HashMap<usize, (&'a Request, &'a Seen)>,
}

impl<'a> Runs<'a> {
    fn of(evidence: &Evidence<'a>) -> Self {
        let mut runs = Self::default();
        for (number, request, got) in evidence.forwarded() {
            runs.by_command.entry(request.command).or_default().push((number, got));
            runs.by_frame.entry(likeness(request)).or_default().push((number, got));
        }
        runs
    }

    fn confirm(&mut self, request: &'a Request, seen: &'a Seen) -> bool {
        self.claim(request, seen, &mut HashSet::new())
    }

    /// Takes a free run, or else one whose confirmation can move to another that isn't `tried`.
    fn claim(&mut self, request: &'a Request, seen: &'a Seen, tried: &mut HashSet<usize>) -> bool {
        let runs = self
            .by_command
            .get(&request.command)
            .into_iter()
            .chain(self.by_frame.get(&likeness(request)));
        let fits = |got: &Delivery| got.ran <= seen.at && got.answer.as_ref() == Some(&seen.pdu);
        let runs = runs.flatten().filter(|(_, got)| fits(got)).map(|&(run, _)| run);
        let is_free =
            |run: &usize| self.claims.get(run).is_none_or(|it| it.0.command == request.command);
        let run = match runs.clone().find(|run| is_free(run) && !tried.contains(run)) {
            Some(free) => Some(free),
            None => Vec::from_iter(runs).into_iter().find(|&run| {
                let (other, seen) = self.claims[&run];
                tried.insert(run) && self.claim(other, seen, tried)
            }),
        };
        run.inspect(|&run| _ = self.claims.insert(run, (request, seen))).is_some()
    }
}

/// Each reply that a station took for some request's, until its connection broke one of the manual's
/// assumptions about stations without ids.
pub(super) fn taken_replies(history: &History) -> impl Iterator<Item = (usize, &Request, &Seen)> {
    let mut sent = vec![Vec::new(); history.connections.len()];
    history.requests.iter().for_each(|it| sent[it.connection()].push(it));
    history.connections.iter().zip(sent).flat_map(move |(connection, sent)| {
        let replies = connection.replies.iter();
        let taken =
            replies.filter_map(|it| Some((it.request?, &history.requests[it.request?], it)));
        taken.take_while(move |&(_, request, seen)| {
            !(has_reused_an_id_in_a_cut(history, &sent, request, seen)
                || connection.ids == Ids::ByOrder && was_dropped_alone(&sent, request))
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
pub(super) fn has_crossed(request: &Request, seen: &Seen) -> bool {
    seen.written_at < request.arrived && (seen.written_at < seen.at || was_kept(request))
}

fn was_kept(request: &Request) -> bool {
    request.sent + PIECES_MAX < request.arrived
}

/// Whether a request got no answer before its node had ever had two of its connection open. To the
/// node, its station then sends on a timer.
fn was_dropped_alone(sent: &[&Request], request: &Request) -> bool {
    let awaited = sent.iter().filter(|it| !it.is_broadcast);
    let mut pairs =
        awaited.clone().zip(awaited.skip(1)).take_while(|it| it.0.earlier <= request.earlier);
    request.answer().is_none()
        && pairs.all(|(one, next)| one.replies.first().is_some_and(|(at, _)| *at < next.arrived))
}
