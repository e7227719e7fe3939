//! Whether the chain is whole, and tells the truth.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use qgate_cell::Reply;
use qgate_chain::{DropReason, Hash, Outcome, Record, Topic, WriteRef};
use qgate_modbus::{Frame, Layouts, function, rtu};

use super::attempts::PIECES_MAX;
use super::evidence::Logged;
use super::keeping::{left_to_heirs, notes_to_heirs};
use super::{Evidence, Finding, ensure};
use crate::NodeIndex;
use crate::clock::Time;
use crate::clock::{ms, us};
use crate::fault::Fault;
use crate::history::{Cell, Delivery, Process, Request};
use crate::settings::controller_name;

/// A device may delay its acknowledgement for nearly this long, so a shorter stall proves nothing.
const ACKNOWLEDGED_WITHIN: Duration = ms(520);
/// The same for a device that usually answers within 4 ms, counted from the deadline.
const PROMPTLY_WITHIN: Duration = ms(10);
/// So many answers show a habit.
const HABIT: usize = 4;
/// How long a late packet may spoil what a node knows of its peer's clock.
const CLOCK_MEMORY: Duration = ms(100);

pub(super) fn one_chain(evidence: &Evidence<'_>) -> Finding {
    for (cell, records) in evidence.history.cells.iter().zip(&evidence.records) {
        ensure!(cell.halted.is_empty(), "nodes {:?} saw two chains", cell.halted);
        well_formed(cell, records)?;
        let (chain, at_rest) = (cell.chain(), evidence.history.agreed_at.is_some());
        ensure!(!at_rest || cell.copies.iter().all(|copy| chain == copy), "the copies differ");
        for commit in &cell.commits {
            let copies = cell.flushed_copies(commit.last, commit.at);
            ensure!(copies >= 2, "{commit:?} rests on {copies} copies");
            ensure!(is_kept(cell, commit.last), "{commit:?} is on no disk at the end");
        }
    }
    for delivery in &evidence.history.deliveries {
        let kept = |write| is_kept(&evidence.history.cells[delivery.cell], write);
        ensure!(delivery.write.is_none_or(kept), "{:?} was forwarded and is gone", delivery.write);
    }
    for logged in evidence.writes.values() {
        ensure!(is_faithful(logged), "record {} isn't what was sent or forwarded", logged.id.index);
    }
    Ok(())
}

pub(super) fn logged_once(evidence: &Evidence<'_>) -> Finding {
    for (number, places) in evidence.places.iter().enumerate() {
        ensure!(places.len() <= 1, "request {number} is logged at {places:?}");
    }
    for records in &evidence.records {
        let mut origins = HashSet::new();
        for origin in records.iter().filter_map(Record::origin) {
            ensure!(origins.insert(origin), "{origin:?} is logged twice");
        }
    }
    Ok(())
}

pub(super) fn true_outcomes(evidence: &Evidence<'_>) -> Finding {
    for (&(cell, _), logged) in &evidence.writes {
        let Logged { id, write, request, delivery, outcomes, .. } = logged;
        let index = id.index;
        let well_ordered = matches!(outcomes[..], [] | [_])
            || matches!(outcomes[..], [Outcome::InDoubt, last] if last.is_final());
        ensure!(well_ordered, "record {index} has the outcomes {outcomes:?}");
        match (outcomes.last(), delivery, request) {
            (Some(Outcome::Dropped(_)), Some(_), _) => {
                return Err(format!("record {index} is marked dropped, and was forwarded"));
            }
            (Some(&Outcome::Dropped(reason)), None, Some((_, sent))) => {
                let is_true = may_be_why(evidence, cell, logged, sent, reason);
                ensure!(is_true, "record {index} can't have been dropped as {reason:?}");
            }
            (Some(Outcome::Forwarded { .. }), None, _) => {
                return Err(format!("record {index} is marked forwarded, and never arrived"));
            }
            (Some(Outcome::Forwarded { waited_us, answer }), Some((_, got)), Some((_, sent))) => {
                let given = got.answer.as_deref();
                let agrees = answer.pdu(write.pdu).is_none_or(|pdu| Some(pdu) == given);
                ensure!(
                    agrees || evidence.is_one_behind(got),
                    "record {index} keeps {answer:?}, but the answer was {given:?}"
                );
                let (stated, waited) = (us((*waited_us).into()), got.sent - sent.arrived);
                let most = waited.mul_f64(1.02) + error_of_wait(evidence, logged, sent, got.sent);
                // A moved write's wait counts from its record's time, which says how late it may be.
                let adoptions = &evidence.history.connections[sent.connection()].adoptions;
                let has_moved = adoptions.iter().any(|it| (sent.sent..got.sent).contains(&it.0));
                let early = ms(write.version.early_ms().into()) * u32::from(has_moved);
                let unsure = sent.stamp_lag.max(early);
                let plausible = waited.saturating_sub(unsure).mul_f64(0.98)
                    ..=most.min(evidence.history.deadline);
                ensure!(
                    plausible.contains(&stated),
                    "record {index} waited {waited:?}, not {stated:?}"
                );
            }
            _ => {}
        }
    }
    Ok(())
}

/// By how much a wait may be overstated. A deadline that travels to the leader is moved to the
/// earliest time that it could be there, so a slow link between the two adds its delay.
fn error_of_wait(
    evidence: &Evidence<'_>,
    logged: &Logged<'_>,
    request: &Request,
    sent: Time,
) -> Duration {
    let history = evidence.history;
    let adoptions = &history.connections[request.connection()].adoptions;
    // An heir may give the reply to a write that its former holder had proposed.
    let node = adoptions.iter().find(|it| it.0 >= sent).map_or(history.node_of(request), |it| it.1);
    let span = request.arrived.saturating_sub(CLOCK_MEMORY)..sent;
    // A busy leader reads a packet only in its next turn.
    let unread = if history.may_overload { ms(10) } else { ms(1) };
    let adoptions = adoptions.iter().filter(|it| (request.sent..sent).contains(&it.0));
    // A handover moves it in the same way.
    if adoptions.clone().any(|&(_, former)| history.may_be_parted(former, node, &span)) {
        return history.deadline;
    }
    // The requests that a handover carries all count from the first piece of the first.
    let carried = adoptions.flat_map(|&(at, _)| {
        let own = history.requests.iter().filter(|it| it.connection() == request.connection());
        own.filter(move |it| it.replies.first().is_none_or(|reply| reply.0 >= at))
    });
    let began = carried.map(|it| it.sent.max(it.arrived.saturating_sub(PIECES_MAX)));
    let behind = began.min().map(|it| request.arrived.saturating_sub(it));
    let on_the_way = match logged.appender.filter(|&leader| leader != node) {
        Some(leader) if history.may_be_parted(node, leader, &span) => history.deadline,
        Some(_) => 2 * history.link_latency + unread,
        None => ms(1),
    };
    on_the_way + behind.map_or(Duration::ZERO, |it| it + 2 * history.link_latency + unread)
}

/// Whether what a reason names took place. A queue's length and the way that a write's time was
/// spent can't be seen from outside, and `OnlyRepeatsHeldBack` judges duplicates.
fn may_be_why(
    evidence: &Evidence<'_>,
    cell: usize,
    logged: &Logged<'_>,
    request: &Request,
    reason: DropReason,
) -> bool {
    let is_term = |it: &&Record<'_>| matches!(it, Record::Term { .. });
    let terms = |from: u64| evidence.records[cell][from as usize..].iter().filter(is_term).count();
    match reason {
        DropReason::Denied | DropReason::Revised => {
            let before = &evidence.records[cell][..logged.id.index as usize];
            before.iter().any(|record| matches!(record, Record::Revision(_)))
        }
        DropReason::AddressMoved => request.epoch.is_some(),
        DropReason::LeaderLost => {
            terms(logged.id.index) > 0 || evidence.history.met_a_leaving_node(request)
        }
        DropReason::Held => {
            let history = evidence.history;
            let mut earlier = evidence.writes.range((cell, 0)..(cell, logged.id.index));
            terms(0) > 1
                || !history.faults.is_empty()
                || evidence.follows_a_broadcast(request)
                || evidence.follows_a_slow_write(request)
                || earlier.any(|(_, it)| {
                    let is_recent = |(_, sent): (_, &Request)| {
                        request.arrived
                            < sent.arrived
                                + history.timeout
                                + history.transit_max
                                + 2 * history.deadline
                    };
                    it.write.controller == logged.write.controller
                        && it.outcomes.contains(&Outcome::InDoubt)
                        && it.request.is_some_and(is_recent)
                })
        }
        _ => true,
    }
}

/// A write that the log calls forwarded, though it came out of a stall late, is marked as late.
/// If its sender couldn't see the stall, it's at least marked as maybe late.
pub(super) fn late_writes_marked(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    for (&(cell, index), logged) in &evidence.writes {
        let (Some((_, request)), Some((_, got))) = (logged.request, logged.delivery) else {
            continue;
        };
        let is_paused =
            |(fault, _)| matches!(fault, Fault::Pause(node, _) if Some(node) == logged.appender);
        let is_noticed = got.arrived > got.sent + ACKNOWLEDGED_WITHIN
            || got.arrived > request.arrived + history.deadline + PROMPTLY_WITHIN
                && is_known_to_be_prompt(evidence, logged, got);
        let needs_mark = got.arrived > request.arrived + history.deadline
            && matches!(logged.outcomes.last(), Some(Outcome::Forwarded { .. }));
        let is_sure = || is_noticed && !history.faults_in(got.sent..got.arrived).any(is_paused);
        let is_its_mark = |it: &Record<'_>| match *it {
            Record::Late { of, .. } => of == index,
            Record::MaybeLate { of, .. } => of == index && !is_sure(),
            _ => false,
        };
        ensure!(
            !needs_mark || evidence.records[cell].iter().any(is_its_mark),
            "record {index} arrived after {:?}, and lacks its mark as {}",
            got.arrived - request.arrived,
            if is_sure() { "late" } else { "maybe late" }
        );
    }
    Ok(())
}

/// Whether a write's sender had had time to see that its device answers promptly.
fn is_known_to_be_prompt(evidence: &Evidence<'_>, logged: &Logged<'_>, got: &Delivery) -> bool {
    let earlier = evidence.writes.range((got.cell, 0)..(got.cell, logged.id.index)).rev();
    let earlier = earlier.map(|(_, it)| it).take_while(|it| it.appender == logged.appender);
    let earlier = earlier.filter_map(|it| Some(it.delivery?.1));
    let mut earlier = earlier.filter(|it| it.controller == got.controller && it.sent < got.sent);
    let is_undisturbed = |it: &Delivery| {
        let mut faults = evidence.history.faults_in(it.sent..got.sent);
        faults.all(|(_, during)| during.end >= got.arrived && during.start > it.arrived + ms(4))
    };
    // Writes that were under way together show no more of a habit than one does.
    let Some(newest) = earlier.next() else { return false };
    let mut older = earlier.skip(HABIT - 2);
    let oldest = older.find(|it| it.returned_at.is_none_or(|at| at <= newest.sent));
    evidence.history.has_prompt_devices && oldest.is_some_and(is_undisturbed)
}

pub(super) fn known_outcomes(evidence: &Evidence<'_>) -> Finding {
    for (&(cell, index), logged) in &evidence.writes {
        ensure!(!logged.outcomes.is_empty(), "record {index} has no outcome");
        if logged.outcomes.last() == Some(&Outcome::InDoubt) {
            // After a loss, that this record wasn't sent doesn't show that no lost one was.
            let may_be_lost =
                |node| logged.delivery.is_none() && spans_a_loss(evidence, cell, logged, node);
            let mut memos = evidence.history.cells[cell].remembered.iter();
            ensure!(
                memos.all(|&(node, write)| write != logged.id || may_be_lost(node)),
                "record {index} is in doubt, though a boot memo knows"
            );
            // A relaying node keeps the answer in memory alone, so it must run until it can tell.
            let relayed = |(_, request): (_, &Request)| {
                request.answer().is_some()
                    && (evidence.history.processes[request.process].stop.is_none()
                        || evidence.has_settled(request.process, request.replies[0].0))
            };
            ensure!(
                !logged.request.is_some_and(relayed),
                "record {index} is in doubt, though answered"
            );
        }
    }
    Ok(())
}

/// Whether a write was open, or uncommitted for all that `node` knew, between an operator's
/// accepting a loss and the cell's getting over it.
fn spans_a_loss(
    evidence: &Evidence<'_>,
    cell: usize,
    logged: &Logged<'_>,
    node: NodeIndex,
) -> bool {
    let record = &evidence.history.cells[cell];
    let is_loss = |it: &Record<'_>| matches!(it, Record::Note { topic: Topic::LossAccepted, .. });
    let note = evidence.records[cell].iter().rposition(is_loss);
    let told_at = note.and_then(|index| record.committed_at(index as u64));
    let settled_at = logged.settled_at.and_then(|index| record.committed_at(index));
    let (Some((_, request)), Some(told_at)) = (logged.request, told_at) else { return false };
    let mut own_commits = record.commits.iter().filter(|commit| commit.node == node);
    let seen_at = own_commits.find(|it| it.last.index >= logged.id.index).map(|it| it.at);
    let spans = |it: &Range<Time>| {
        Some(it.start) <= settled_at.max(seen_at) && request.arrived <= told_at.max(it.end)
    };
    record.losses_accepted.iter().any(|(_, span)| spans(span))
}

pub(super) fn accounted(evidence: &Evidence<'_>) -> Finding {
    let (requests, quoted) =
        (evidence.history.requests.iter().enumerate(), left_to_heirs(evidence));
    let unlogged: Vec<_> = requests
        .filter(|&(number, request)| request.is_write && evidence.places[number].is_empty())
        .filter(|(number, _)| !quoted.contains(number))
        .collect();
    let count = |record: &Record<'_>| match *record {
        Record::Refused { count, .. } => count as usize,
        _ => 0,
    };
    let counted: usize = evidence.records.iter().flatten().map(count).sum();
    let doubted =
        Vec::from_iter(unconfirmed(evidence).filter(|&it| !evidence.places[it].is_empty()));
    for &number in doubted.iter().take(counted.saturating_sub(unlogged.len())) {
        evidence.excuses("counted twice: a fault in its connection's move", number, true);
    }
    let most = unlogged.len() + unconfirmed(evidence).count();
    ensure!(counted <= most, "{counted} refusals are counted, of {}", unlogged.len());
    let reached = unlogged.iter().filter(|(_, it)| it.is_acknowledged || it.taken);
    let excuse = |request: &Request| match () {
        () if !evidence.had_time_for(request) => Some("unlogged refusal: its node crashed soon"),
        () if is_passed_at_level_7(evidence, request) => {
            Some("unlogged write: its connection moved at level 7")
        }
        () => passes_for_rtu(request).then_some("unlogged write: it was refused as an RTU frame"),
    };
    let excused = reached.clone().filter_map(|&(number, it)| Some((excuse(it)?, number)));
    for (why, number) in excused.take(reached.clone().count().saturating_sub(counted)) {
        evidence.excuses(why, number, true);
    }
    let mut owed = reached.filter(|(_, request)| excuse(request).is_none());
    let uncounted = owed.nth(counted).map(|(number, _)| number);
    ensure!(uncounted.is_none(), "request {uncounted:?} is neither logged nor counted");
    Ok(())
}

/// Whether a connection's first request is a vendor's, and by chance begins with a whole RTU request.
fn passes_for_rtu(request: &Request) -> bool {
    let (crate::history::Ticket { transaction, unit, function, .. }, mut bytes) =
        (request.ticket, Vec::new());
    (request.earlier, request.taken) == (0, false) && function::is_vendor(function) && {
        Frame { transaction, unit, pdu: &request.pdu }.encode(&mut bytes);
        matches!(rtu::Frame::recognise_request(Layouts::STANDARD, &bytes), Ok(Some(_)))
    }
}

/// Whether a move passed a request on while no next holder would say that it had arrived, and none took it.
fn is_passed_at_level_7(evidence: &Evidence<'_>, request: &Request) -> bool {
    let node = evidence.history.processes[request.process].node;
    let is_at_7 = |(cell, records): (&Cell, &Vec<Record<'_>>)| {
        let known = cell.commits.iter().filter(|it| it.node == node && it.at < request.arrived);
        let known = known.map(|it| it.last.index as usize + 1).max().unwrap_or(0);
        let is_raise = |it: &Record<'_>| matches!(it, Record::Note { topic: Topic::Upgraded, .. });
        matches!(records.first(), Some(Record::Genesis { version: 7, .. }))
            && !records.iter().take(known).any(is_raise)
    };
    request.was_parked
        && !request.taken
        && evidence.history.cells.iter().zip(&evidence.records).any(is_at_7)
}

/// The writes that a move has passed on, and whose former holder a fault may have kept from hearing of their arrival.
fn unconfirmed(evidence: &Evidence<'_>) -> impl Iterator<Item = usize> {
    let history = evidence.history;
    let has_met_fault = |it: &Request| {
        let mut faults = history.faults_in(it.arrived..it.arrived + ms(250));
        faults.any(|(fault, _)| !matches!(fault, Fault::Shutdown(_)))
    };
    let passed = history.requests.iter().enumerate().filter(|(_, it)| it.is_write && it.was_parked);
    passed.filter(move |(_, it)| it.taken && has_met_fault(it)).map(|(number, _)| number)
}

/// Counters never exceed the truth. They fall short of it only by the writes of a process that
/// stopped, or if a node never learned a write's end because that is in doubt or in history that it skipped over.
pub(super) fn counted_once(evidence: &Evidence<'_>) -> Finding {
    let history = evidence.history;
    let counters = || history.processes.iter().flat_map(|process| &process.counters);
    let drops = counters().map(|it| it.refused + it.dropped.iter().sum::<u64>()).sum::<u64>();
    // Each holds all such writes, and then those whose counting process ran to the end.
    let [mut forwarded, mut resends, mut dropped] = [[0, 0]; 3];
    let writes = history.requests.iter().enumerate().filter(|(_, it)| it.is_write && it.taken);
    // A former holder counts what it has passed on, unless it hears that it has arrived.
    let unopened = history.requests.iter().filter(|it| it.is_write && it.was_parked && !it.taken);
    dropped[0] += (unopened.count() + unconfirmed(evidence).count()) as u64;
    for (number, request) in writes {
        let own = Some(&history.processes[request.process]);
        let logged = evidence.write_of(number);
        let (tally, counter) = match logged.and_then(|it| Some((it.appender, it.delivery?.1))) {
            Some((sender, got)) => {
                let is_sender = |it: &&Process| Some(it.node) == sender && it.started_at < got.sent;
                let running = history.processes.iter().filter(is_sender);
                let running = running.filter(|it| it.stopped_at.is_none_or(|at| at >= got.sent));
                (&mut forwarded, running.max_by_key(|it| it.stop.is_some()))
            }
            // A leader can be lost between giving the first answer and logging that.
            None if evidence.is_replayed(number) || request.answer().is_some() => {
                (&mut resends, own)
            }
            None => (&mut dropped, own),
        };
        tally[0] += 1;
        tally[1] += u64::from(counter.is_some_and(|it| it.stop.is_none()));
    }
    let doubts = evidence.writes.values().filter(|it| it.outcomes.contains(&Outcome::InDoubt));
    let doubts = doubts.count() as u64;
    let is_skipped = |write: &&Request| {
        history.processes[write.process].has_installed
            && matches!(write.replies[..], [(_, Reply::Silence)])
    };
    let skipped = history.requests.iter().filter(is_skipped).count() as u64;
    let has_installed = history.processes.iter().any(|process| process.has_installed);
    let is_exact = history.processes.iter().all(|process| process.stop.is_none());
    // A former holder may have counted such a write as dropped, whatever its heir then made of it.
    let shared = history.shared_requests.iter().filter(|&&it| history.requests[it].is_write);
    let left = (notes_to_heirs(evidence).count() + shared.count()) as u64;
    dropped = [dropped[0] + left, dropped[1].saturating_sub(left)];
    for (name, counted, [truth, owed], unsure) in [
        ("forwarded writes", counters().map(|it| it.forwarded).sum(), forwarded, doubts),
        ("resends", counters().map(|it| it.resends).sum(), resends, skipped),
        ("drops", drops, dropped, doubts + skipped),
        (
            "doubts",
            counters().map(|it| it.in_doubt).sum(),
            [doubts, if is_exact { doubts } else { 0 }],
            if has_installed { doubts } else { 0 },
        ),
    ] {
        let least = owed.saturating_sub(unsure);
        ensure!((least..=truth).contains(&counted), "{counted} {name} are counted, of {truth}");
    }
    Ok(())
}

fn well_formed(cell: &Cell, records: &[Record<'_>]) -> Finding {
    ensure!(records.len() == cell.chain().len(), "record {} can't be decoded", records.len());
    let (mut head, mut newest_term) = (Hash::ZERO, 0);
    for (index, (entry, record)) in cell.chain().iter().zip(records).enumerate() {
        head = head.link(&entry.body);
        ensure!(head == entry.hash, "the link of record {index} is wrong");
        let is_genesis = matches!(record, Record::Genesis { .. });
        ensure!(is_genesis == (index == 0), "record {index} is {record:?}");
        if let Record::Term { term, .. } = *record {
            ensure!(term > newest_term, "term {term} follows term {newest_term}");
            newest_term = term;
        }
    }
    Ok(())
}

fn is_kept(cell: &Cell, record: WriteRef) -> bool {
    let mut entries = cell.copies.iter().filter_map(|copy| copy.get(record.index as usize));
    entries.any(|entry| entry.hash.tag() == record.tag)
}

/// Whether the record, the station's request and what the controller got are one and the same.
fn is_faithful(Logged { write, request, delivery, .. }: &Logged<'_>) -> bool {
    request.is_some_and(|(_, sent)| {
        *sent.pdu == *write.pdu
            && (sent.ticket.unit, sent.ticket.transaction) == (write.unit, write.transaction)
            && controller_name(sent.controller) == write.controller
            && delivery
                .is_none_or(|(_, got)| got.pdu == sent.pdu && got.controller == sent.controller)
    })
}
