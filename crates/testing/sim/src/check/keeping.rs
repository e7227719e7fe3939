//! Whether connections outlive their nodes, and at what price.

use std::collections::HashSet;
use std::time::Duration;

use qgate_chain::Record;

use super::run_once::has_repeated;
use super::{Evidence, Finding, ensure};
use crate::clock::{Time, ms};
use crate::fault::Fault;
use crate::history::{Connection, History, Request};

/// A fault that began this long before another's end may still have the cell in disorder.
const AFTERMATH: Duration = ms(3_000);
/// By then a holder has told its peers of a connection, and an heir has given up on one.
const NOTED_WITHIN: Duration = ms(300);
const JUDGED_WITHIN: Duration = ms(500);
/// A station shows that it counts its ids only after so many.
const RECENT_IDS: u32 = 16;

/// No write runs late to save a connection. Its deadline counts from when it would have reached a
/// node, if that hadn't failed and no filter had kept it in its station.
pub(super) fn kept_in_time(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    for (number, request, got) in evidence.forwarded() {
        let connection = &history.connections[request.connection()];
        let Some(&left) = connection.departures.get(request.earlier as usize) else { continue };
        let is_inherited = connection.inheritances.iter().any(|&at| left <= at && at <= got.sent);
        if is_inherited {
            evidence.count("an heir ran a write that was sent before the takeover", number);
        }
        // The holder can't know when such a write was sent, whether or not it then fails.
        let has_delayed = |(fault, during): (Fault, &std::ops::Range<Time>)| match fault {
            Fault::LoseStationPackets(_) | Fault::CutStations(_) => true,
            Fault::Unplug(_) | Fault::StallCable(_) => {
                !connection.inheritances.iter().any(|at| during.contains(at))
            }
            _ => false,
        };
        let took = got.sent - left;
        ensure!(
            took <= history.deadline
                || evidence.excuses(
                    "deadline of a kept connection: the stations' network had delayed it",
                    number,
                    history
                        .faults_in(left.saturating_sub(AFTERMATH)..request.arrived)
                        .any(has_delayed)
                ),
            "request {number} ran {took:?} after it could leave its station"
        );
    }
    Ok(())
}

/// The texts of the notes that stand for a former holder's writes.
pub(super) fn notes_to_heirs<'a>(evidence: &Evidence<'a>) -> impl Iterator<Item = &'a str> {
    evidence.records.iter().flatten().filter_map(|record| match *record {
        Record::Note { text, .. } => text.ends_with("its connection's next node").then_some(text),
        _ => None,
    })
}

/// A poll's answer, unless a former holder got it only once its station had gone on to the heir.
pub(super) fn answer_to<'a>(history: &History, poll: &'a Request) -> Option<&'a [u8]> {
    let is_inherited = !history.connections[poll.connection()].inheritances.is_empty();
    poll.answer().filter(|_| !is_inherited || history.delivered(poll).is_some())
}

/// The writes without a record for which the chain has a note that quotes them. Each note stands for one.
pub(super) fn left_to_heirs(evidence: &Evidence<'_>) -> HashSet<usize> {
    let (history, mut quoted) = (evidence.history, HashSet::new());
    for text in notes_to_heirs(evidence) {
        let is_quoted = |&number: &usize| {
            let it = &history.requests[number];
            let start = String::from_iter(it.pdu.iter().take(12).map(|byte| format!("{byte:02x}")));
            let can_be_kept = !history.connections[it.connection()].departures.is_empty();
            can_be_kept
                && text.contains(&format!("from {} to", it.source))
                && text.contains(&format!("({start}"))
        };
        let unlogged = (0..history.requests.len()).filter(|&it| {
            history.requests[it].taken && evidence.places[it].is_empty() && !quoted.contains(&it)
        });
        let number = { unlogged }.find(is_quoted);
        quoted.extend(number);
    }
    quoted
}

/// A connection with ids and timestamps outlives a lone fault of its holder.
pub(super) fn survival(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    let firsts = history.requests.iter().enumerate().filter(|(_, it)| it.earlier == 0);
    for (number, first) in firsts {
        let connection = &history.connections[first.connection()];
        let Connection { inheritances, broken_at, closed_at, ids, has_timestamps, .. } = connection;
        let broken_at = broken_at.filter(|&at| closed_at.is_none_or(|it| at < it));
        if let Some(&last) = inheritances.last() {
            match broken_at.is_some_and(|at| at < last + JUDGED_WITHIN) {
                true => evidence.count("an inherited connection was reset", number),
                false => evidence.count("an inherited connection lived on", number),
            }
        }
        let Some(at) = broken_at.filter(|_| *has_timestamps && !ids.are_reused()) else { continue };
        let mut faults = history.faults_in(at.saturating_sub(AFTERMATH)..at);
        let (Some((fault, during)), None) = (faults.next(), faults.next()) else { continue };
        let is_loss = matches!(
            fault,
            Fault::Pause(..) | Fault::Kill(..) | Fault::PowerCut(..) | Fault::Unplug(_)
        );
        // Its TCP repeats a lost request only after 200 ms.
        let is_patient = history.station_timeout >= ms(500);
        let was_served =
            history.delivered_at(first).is_some_and(|it| it + NOTED_WITHIN < during.start);
        // An heir could give it no receipts, so it isn't kept.
        let needs_receipts = has_repeated(history, first, at);
        let is_owed =
            is_loss && was_served && is_patient && history.moves.is_empty() && !needs_receipts;
        // No heir can know which ids such a request has spent.
        let is_missed = |it: &Request| {
            it.connection() == first.connection()
                && it.replies.first().is_some_and(|reply| reply.0 < during.start + ms(10))
                && it.answer().is_none()
                && (it.earlier < RECENT_IDS + 1 || history.tells_of_drops)
        };
        // Nothing waits for a peer, so a reply can reach its station while its note is cut off.
        let last_moment = during.start.saturating_sub(history.link_latency)..=during.start;
        let has_outrun = connection.replies.iter().any(|it| last_moment.contains(&it.at));
        ensure!(
            !is_owed
                || evidence.excuses("reset: a reply had outrun its note", number, has_outrun)
                || evidence.excuses("reset: overload", number, history.may_overload)
                || evidence.excuses(
                    "reset: an earlier request had had no answer",
                    number,
                    history.requests.iter().any(is_missed)
                ),
            "connection {} broke at {at:?}, for {fault:?} alone",
            first.connection()
        );
    }
    Ok(())
}
