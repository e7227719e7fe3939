//! Two properties that rest only on what the stations and the controllers saw.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use qgate_modbus::Exception;

use super::resends::key;
use super::{Evidence, Finding, ensure};
use crate::clock::{Time, ms};
use crate::history::{Delivery, History, Request, Seen};

/// No station times out sooner, so what follows within this is neither a retry nor a farewell to one.
const PROMPT: Duration = ms(100);
/// A reply that lies in the node's socket for longer than this may have been given up.
const DELAY_MAX: Duration = ms(300);
/// For how long an unsettled write's repeats are held back,
const WINDOW: Duration = ms(10_000);
/// and for how long if its station had counted so many ids in a row.
const COUNTING: (Duration, u32) = (ms(60_000), 256);

/// Whatever a station takes for a request's reply is true of that request.
pub(super) fn true_confirmations(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    let mut runs = HashMap::<_, Vec<_>>::new();
    for (number, request, got) in evidence.forwarded() {
        runs.entry((request.source.ip(), &*request.pdu)).or_default().push((number, request, got));
    }
    let reads = history.deliveries.iter().filter(|it| it.write.is_none());
    let reads: HashSet<_> = reads.map(|it| (it.controller, &it.pdu, it.answer.as_ref())).collect();
    let (mut claims, mut borrowers) = (HashMap::new(), Vec::new());
    let runs_behind = |request: &'_ Request, seen: &'_ Seen| {
        let alike = runs.get(&(request.source.ip(), &*request.pdu)).into_iter().flatten();
        let behind =
            alike.filter(|it| it.2.ran <= seen.at && it.2.answer.as_ref() == Some(&seen.pdu));
        Vec::from_iter(behind.map(|it| it.0))
    };
    for (number, request, seen) in taken_replies(history) {
        let pdu = &*seen.pdu;
        if pdu == Exception::GATEWAY_NO_PATH.reply_to(request.pdu[0]) {
            let has_run = evidence.write_of(number).is_some_and(|it| it.delivery.is_some());
            ensure!(!has_run, "request {number} ran, and its station was told that it was dropped");
        } else if !request.is_write {
            // `RightReplies` judges the engine's own answer.
            let is_true = request.answer() == Some(pdu)
                || reads.contains(&(request.controller, &request.pdu, Some(&seen.pdu)));
            ensure!(is_true, "a station took {pdu:02x?} for the answer to poll {number}");
        } else {
            let behind = runs_behind(request, seen);
            let own =
                behind.iter().filter(|&&run| history.requests[run].command == request.command);
            match own.max_by_key(|&&run| (claims.contains_key(&run), run == number)) {
                Some(&run) => _ = claims.insert(run, request.command),
                None => borrowers.push((number, request, pdu, behind)),
            }
        }
    }
    // A frame that equals one whose run has confirmed nothing is that one's retry, whatever
    // its station meant by it. So it may have that run, but no other command may then have it.
    borrowers.sort_by_key(|it| it.3.len());
    for (number, request, pdu, behind) in borrowers {
        let mut equal = behind.iter().filter(|&&run| key(&history.requests[run]) == key(request));
        ensure!(
            equal.any(|&run| *claims.entry(run).or_insert(request.command) == request.command),
            "a station took {pdu:02x?} for the answer to request {number}, and no run of it gave that"
        );
    }
    Ok(())
}

/// Each reply that a station took for some request's. The manual assumes that no cut keeps a reply
/// from a station without ids until that has given up, so nothing counts on a connection after that.
fn taken_replies(history: &History) -> impl Iterator<Item = (usize, &Request, &Seen)> {
    history.connections.iter().flat_map(move |connection| {
        let replies = connection.replies.iter();
        let taken =
            replies.filter_map(|it| Some((it.request?, &history.requests[it.request?], it)));
        taken.take_while(|(_, request, seen)| {
            !(connection.ids.are_reused()
                && seen.written_at < request.arrived
                && seen.written_at < seen.at)
        })
    })
}

/// No frame runs while an equal one that has run is unsettled, and inside the window.
pub(super) fn repeats_held_back(evidence: &Evidence<'_>) -> Finding {
    let (history, mut newest) = (evidence.history, HashMap::new());
    for (number, again, got) in evidence.forwarded() {
        let Some((original, first, run)) = newest.insert(key(again), (number, again, got)) else {
            continue;
        };
        let gap = again.arrived.abs_diff(first.arrived);
        let window = if first.counted >= COUNTING.1 { COUNTING.0 } else { WINDOW };
        let is_same_connection = first.connection() == again.connection();
        if gap > window.mul_f64(0.99)
            || is_same_connection && gap < PROMPT.mul_f64(1.01)
            || settled_at(history, first, run) <= got.sent
        {
            continue;
        }
        let what = if first.command == again.command { "a retry" } else { "a new command" };
        let place = if is_same_connection { "the same" } else { "another" };
        let state = match first.replies.first().filter(|it| it.0 <= again.arrived) {
            None if history.processes[first.process].stopped_at.is_some_and(|it| it < got.sent) => {
                "lost with its node"
            }
            None => "still open",
            Some(_) if first.answer().is_some() => "answered in vain",
            Some(_) => "ended in silence",
        };
        let cell = match history.is_disturbed(first.sent.min(again.sent)..got.sent) {
            true => "in a fault",
            false => "with no fault",
        };
        return Err(format!(
            "request {number} ran after request {original}: {what} on {place} connection, with \
             its original {state}, {cell}"
        ));
    }
    Ok(())
}

/// When a write that has run had earned a receipt, or [`Time::MAX`].
fn settled_at(history: &History, write: &Request, run: &Delivery) -> Time {
    let connection = &history.connections[write.connection()];
    let ended = write.replies.first().map(|it| it.0);
    let answered = ended.filter(|_| write.answer().is_some());
    let is_prompt = |&at: &Time| answered.is_some_and(|it| at <= it + DELAY_MAX.mul_f64(1.01));
    let taken = history.delivered_at(write).filter(is_prompt);
    let closed = connection.closed_at.filter(|&at| {
        let is_just_after = |event: Time| event <= at && at <= event + PROMPT.mul_f64(1.01);
        at <= write.arrived || is_just_after(write.arrived) || answered.is_some_and(is_just_after)
    });
    let timed_out = run.sent + history.timeout.mul_f64(0.99);
    let timed_out = Some(timed_out).filter(|&at| run.answer.is_none() || at < run.answered_at);
    [taken, closed, timed_out].into_iter().flatten().min().unwrap_or(Time::MAX)
}
