//! Each checker must fail when the history of a clean run is altered to break its promise.

use std::sync::{Arc, LazyLock};

use qgate_cell::Reply;
use qgate_chain::{Answer, DropReason, Outcome, Outcomes, Record};
use qgate_sim::check::Promise;
use qgate_sim::history::{Entry, Request};
use qgate_sim::{Fault, History, Moment, Settings, ms};

use crate::{A, B, logged, passes, plant, write};

/// Requests 0 and 1 are writes on one connection, and the first two deliveries.
static CLEAN: LazyLock<History> = LazyLock::new(|| {
    let mut world = plant(Settings::default(), 0);
    assert_eq!([write(&mut world, B), write(&mut world, B)], [0, 1]);
    world.set_loaded(true);
    world.run_for(ms(100));
    let history = passes(world);
    assert!(history.deliveries[..2].iter().all(|delivery| delivery.write.is_some()));
    history
});

#[track_caller]
fn breaks(promise: Promise, alter: impl FnOnce(&mut History)) {
    let mut history = CLEAN.clone();
    alter(&mut history);
    assert!(promise.check(&history).is_err(), "{promise:?} saw nothing wrong");
}

/// Adds a record to every copy of the chain, with a true link.
fn append(history: &mut History, body: Vec<u8>) {
    let mut chain = history.cells[0].chain().to_vec();
    chain.push(Entry { hash: chain.last().unwrap().hash.link(&body), body: body.into() });
    history.cells[0].copies.fill(chain);
}

/// Cuts the chain after request 0's record, and gives it these outcomes.
fn relabel(history: &mut History, labels: &[Outcome]) {
    let (index, mut list) = (logged(history, 0).unwrap().0, Vec::new());
    history.cells[0].copies.iter_mut().for_each(|copy| copy.truncate(index as usize + 1));
    labels.iter().for_each(|outcome| outcome.encode(index, &mut list));
    append(history, Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body());
}

fn reply(history: &mut History, request: usize) -> &mut Reply {
    &mut history.requests[request].replies[0].1
}

#[test]
fn write_sent_with_one_copy() {
    breaks(Promise::FlushedFirst, |history| {
        let (write, sent) = (history.deliveries[0].write.unwrap(), history.deliveries[0].sent);
        let flushes = [Some(sent), Some(sent + ms(1)), None];
        history.cells[0].flushes.insert(write, flushes);
    });
    breaks(Promise::FlushedFirst, |history| history.deliveries[0].write = None);
}

#[test]
fn late_write() {
    breaks(Promise::NeverLate, |history| {
        history.deliveries[0].arrived = history.requests[0].arrived + ms(51);
    });
}

#[test]
fn without_the_fence_a_paused_leader_sends_late() {
    let is_late = |fence, seed| {
        let mut world = plant(Settings { fence, ..Settings::default() }, seed);
        world.inject(Fault::Pause(A, Moment::BeforeWrite), ms(100));
        world.write(A, 0);
        world.run_for(ms(200));
        Promise::NeverLate.check(&world.finish()).is_err()
    };
    assert!((0..16).any(|seed| is_late(false, seed)));
    assert!(!(0..16).any(|seed| is_late(true, seed)));
}

#[test]
fn forked_cut_or_altered_chain() {
    breaks(Promise::OneChain, |history| history.cells[0].copies[1][2].hash.0[0] ^= 1);
    breaks(Promise::OneChain, |history| relabel(history, &[]));
    breaks(Promise::OneChain, |history| history.cells[0].halted.push(A));
    breaks(Promise::OneChain, |history| history.cells[0].commits[0].at = ms(0));
    breaks(Promise::OneChain, |history| history.deliveries[0].pdu = Arc::new([6, 0, 0, 0, 0]));
    breaks(Promise::OneChain, |history| {
        history.cells[0].copies.iter_mut().for_each(|copy| drop(copy.remove(2)));
    });
}

#[test]
fn writes_out_of_order_or_twice() {
    breaks(Promise::ChainOrder, |history| history.deliveries.swap(0, 1));
    breaks(Promise::ChainOrder, |history| {
        history.deliveries.insert(0, history.deliveries[0].clone())
    });
}

#[test]
fn write_forwarded_during_an_outage() {
    breaks(Promise::NeedsQuorum, |history| history.outages.push(ms(0)..history.healed_at));
}

#[test]
fn write_logged_twice() {
    breaks(Promise::LoggedOnce, |history| {
        let mut write = logged(history, 0).unwrap().1;
        write.origin.sequence = u64::MAX;
        let body = Record::Write(write).to_body();
        append(history, body);
    });
}

#[test]
fn false_outcomes() {
    let forwarded = |waited_us, answer| Outcome::Forwarded { waited_us, answer };
    let dropped = Outcome::Dropped(DropReason::Late);
    breaks(Promise::TrueOutcomes, |history| relabel(history, std::slice::from_ref(&dropped)));
    breaks(Promise::TrueOutcomes, |history| drop(history.deliveries.remove(0)));
    breaks(Promise::TrueOutcomes, |history| relabel(history, &[forwarded(0, Answer::Unknown)]));
    breaks(Promise::TrueOutcomes, |history| {
        relabel(history, &[forwarded(9_000, Answer::Pdu([1].into()))]);
    });
    breaks(Promise::TrueOutcomes, |history| {
        relabel(history, &[dropped, forwarded(9_000, Answer::Unknown)]);
    });
}

#[test]
fn missing_outcome_or_needless_doubt() {
    breaks(Promise::KnownOutcomes, |history| relabel(history, &[]));
    breaks(Promise::KnownOutcomes, |history| {
        relabel(history, &[Outcome::InDoubt]);
        *reply(history, 0) = Reply::Silence;
    });
    breaks(Promise::KnownOutcomes, |history| {
        relabel(history, &[Outcome::InDoubt]);
        history.cells[0].remembered.clear();
    });
}

#[test]
fn wrong_replies() {
    breaks(Promise::RightReplies, |history| *reply(history, 0) = Reply::Dropped(DropReason::Late));
    breaks(Promise::RightReplies, |history| {
        let mut polls = (0..history.requests.len()).filter(|&at| !history.requests[at].is_write);
        let (first, second) = (polls.next().unwrap(), polls.next().unwrap());
        *reply(history, first) = reply(history, second).clone();
    });
}

#[test]
fn no_reply_or_two() {
    breaks(Promise::OneReply, |history| history.requests[0].replies.clear());
    breaks(Promise::OneReply, |history| history.requests[0].replies.push((ms(0), Reply::Silence)));
}

#[test]
fn connection_out_of_order() {
    breaks(Promise::ConnectionOrder, |history| history.requests.swap(0, 1));
}

#[test]
fn new_command_taken_for_a_resend() {
    // The first has another transaction id. The second repeats request 0 after request 1 undid it.
    for repeated in [1, 0] {
        breaks(Promise::Resends, |history| {
            let mut again = Request { ids_advance: true, ..history.requests[repeated].clone() };
            again.source.set_port(u16::MAX);
            let (of, first) = logged(history, 0).unwrap();
            let resend = Record::Resend {
                origin: first.origin,
                time: first.time,
                station: again.source,
                of,
            };
            append(history, resend.to_body());
            history.requests.push(again);
        });
    }
}

#[test]
fn resend_taken_for_a_new_command() {
    breaks(Promise::LinkedResends, |history| {
        history.requests[0].ids_advance = true;
        let mut again = history.requests[0].clone();
        again.source.set_port(u16::MAX);
        let (_, first) = logged(history, 0).unwrap();
        let write = Record::Write(qgate_chain::Write { station: again.source, ..first });
        append(history, write.to_body());
        history.requests.push(again);
    });
}

#[test]
fn write_unaccounted_for() {
    breaks(Promise::Accounted, |history| history.requests[0].source.set_port(u16::MAX));
}

#[test]
fn plant_that_does_not_come_back() {
    breaks(Promise::Progress, |history| history.served_at = None);
    breaks(Promise::Progress, |history| history.served_at = Some(history.healed_at + ms(4_000)));
    breaks(Promise::Progress, |history| history.agreed_at = None);
}

#[test]
fn engine_that_hoards() {
    assert!(CLEAN.processes.iter().all(|process| process.heap_bytes > Some(1_000)));
    breaks(Promise::BoundedMemory, |history| history.processes[0].heap_bytes = Some(64 << 20));
}
