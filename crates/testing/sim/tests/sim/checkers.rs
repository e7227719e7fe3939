//! Each checker must fail when the history of a clean run is altered to break its promise.

use std::sync::{Arc, LazyLock};

use qgate_cell::Reply;
use qgate_chain::{Answer, DropReason, Outcome, Outcomes, Record, WallTime, WriteRef};
use qgate_sim::check::Promise;
use qgate_sim::history::{Commit, Entry, Process, Stop};
use qgate_sim::{Fault, History, Moment, Settings, ms};

use crate::{A, B, C, logged, passes, plant, write};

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
pub(crate) fn append(history: &mut History, body: Vec<u8>) {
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
    breaks(Promise::LateWritesMarked, |history| {
        history.deliveries[0].arrived = history.requests[0].arrived + ms(600);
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
    breaks(Promise::OneChain, |history| drop(history.cells[0].copies[1].pop()));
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
        history.deliveries[0].stalled = true;
        history.deliveries[0].arrived += history.transit_max * 9 / 10;
        history.deliveries.swap(0, 1);
    });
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
fn polls_out_of_order() {
    breaks(Promise::PollOrder, |history| history.requests[2..].reverse());
}

#[test]
fn connection_out_of_order() {
    breaks(Promise::ConnectionOrder, |history| history.requests.swap(0, 1));
}

#[test]
fn write_that_lay_through_a_cut() {
    for (cut, span) in [(Fault::Unplug(B), ms(300)), (Fault::CutStations(B), ms(3_000))] {
        breaks(Promise::NoStaleBacklog, |history| {
            let sent = history.requests[0].sent;
            history.requests[0].arrived = sent + span;
            history.faults.push((cut, sent..sent + span));
        });
    }
}

#[test]
fn write_counted_twice_or_never() {
    breaks(Promise::CountedOnce, |history| history.processes[B].counters[0].refused += 1);
    breaks(Promise::CountedOnce, |history| history.processes[A].counters[0].forwarded -= 1);
}

#[test]
fn log_that_piles_up() {
    assert!(CLEAN.processes.iter().all(|process| process.unflushed_bytes_max > 0));
    breaks(Promise::BoundedLog, |history| history.processes[A].unflushed_bytes_max = 10 << 20);
}

#[test]
fn write_unaccounted_for() {
    breaks(Promise::Accounted, |history| history.requests[0].source.set_port(u16::MAX));
    // Its node's TCP has acknowledged it, and the process has never read it.
    breaks(Promise::Accounted, |history| {
        history.requests[0].source.set_port(u16::MAX);
        (history.requests[0].taken, history.requests[0].replies) = (false, Vec::new());
    });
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
    for (extra, is_allowed) in [(512, true), (513, false)] {
        let mut history = CLEAN.clone();
        relabel(&mut history, &[Outcome::InDoubt]);
        history.processes[0].heap_bytes = Some(((history.cells.len() as u64) << 21) + extra);
        assert_eq!(Promise::BoundedMemory.check(&history).is_ok(), is_allowed);
    }
}

/// Kills a node's process once the cell has had two seconds of peace since request 0.
fn kill_much_later(history: &mut History, node: usize) {
    let at = history.requests[0].arrived + ms(2_000);
    let commits = &mut history.cells[0].commits;
    let last = *commits.last().unwrap();
    commits.extend((1..20).map(|step| Commit { at: last.at + ms(100) * step, node, ..last }));
    let process = &mut history.processes[node];
    (process.stop, process.stopped_at) = (Some(Stop::Killed), Some(at));
    history.faults.push((Fault::Kill(node, Moment::Now), at..at + ms(10)));
}

#[test]
fn crash_long_afterwards_excuses_nothing() {
    breaks(Promise::OneReply, |history| {
        kill_much_later(history, B);
        history.requests[0].replies.clear();
    });
    breaks(Promise::Accounted, |history| {
        kill_much_later(history, B);
        history.requests[0].source.set_port(u16::MAX);
    });
    breaks(Promise::KnownOutcomes, |history| {
        kill_much_later(history, B);
        relabel(history, &[Outcome::InDoubt]);
        history.cells[0].remembered.clear();
    });
    breaks(Promise::LateWritesMarked, |history| {
        kill_much_later(history, A);
        history.deliveries[0].arrived = history.requests[0].arrived + ms(560);
    });
}

#[test]
fn one_nodes_crash_excuses_no_other_nodes_counter() {
    breaks(Promise::CountedOnce, |history| {
        kill_much_later(history, B);
        history.processes[A].counters[0].forwarded -= 1;
    });
}

#[test]
fn drop_for_a_reason_that_never_arose() {
    use DropReason::{AddressMoved, Denied, Held, LeaderLost};
    for reason in [AddressMoved, Denied, Held, LeaderLost] {
        breaks(Promise::TrueOutcomes, |history| {
            history.deliveries.remove(0);
            relabel(history, &[Outcome::Dropped(reason)]);
        });
    }
}

#[test]
fn poll_lost_on_a_healthy_cell() {
    breaks(Promise::RightReplies, |history| {
        let last = history.requests.iter().rposition(|it| !it.is_write).unwrap();
        *reply(history, last) = Reply::Silence;
        // A write behind it could excuse that.
        history.requests.truncate(last + 1);
    });
}

#[test]
fn overtaken_write_that_lay_for_less_than_the_transit_time() {
    breaks(Promise::ChainOrder, |history| {
        let first = &mut history.deliveries[0];
        (first.stalled, first.sent) = (true, history.requests[0].arrived + ms(44));
        first.arrived = first.sent + history.transit_max - ms(1);
        history.deliveries.swap(0, 1);
    });
}

#[test]
fn write_that_lay_through_a_cut_in_which_its_node_paused_briefly() {
    breaks(Promise::NoStaleBacklog, |history| {
        let sent = history.requests[0].sent;
        history.requests[0].arrived = sent + ms(310);
        history.faults.push((Fault::Unplug(B), sent..sent + ms(310)));
        history.faults.push((Fault::Pause(B, Moment::Now), sent..sent + ms(10)));
    });
}

#[test]
fn wait_that_is_overstated() {
    let answer = Answer::Unknown;
    breaks(Promise::TrueOutcomes, |history| {
        relabel(history, &[Outcome::Forwarded { waited_us: 20_000, answer }]);
    });
}

#[test]
fn prompt_devices_write_that_was_a_little_late_has_no_mark() {
    breaks(Promise::LateWritesMarked, |history| {
        let last = history.deliveries.iter_mut().rfind(|it| it.write.is_some()).unwrap();
        last.arrived += ms(70);
    });
}

#[test]
fn lead_that_swings_with_no_fault() {
    breaks(Promise::SteadyLeader, |history| {
        for (term, leader) in (2..).zip(["b", "a", "b"]) {
            append(
                history,
                Record::Term { term, time: WallTime(0), seed: None, leader, after_break: false }
                    .to_body(),
            );
        }
        let cell = &mut history.cells[0];
        let mut last = *cell.commits.last().unwrap();
        last.last.index = cell.chain().len() as u64;
        cell.commits.push(last);
    });
}

#[test]
fn write_that_is_held_or_finds_no_quorum_on_a_cell_in_service() {
    for reason in [DropReason::Held, DropReason::NoQuorum, DropReason::ControllerDown] {
        breaks(Promise::StaysInService, |history| {
            let (mut list, (index, _)) = (Vec::new(), logged(history, 1).unwrap());
            Outcome::<&[u8]>::Dropped(reason).encode(index, &mut list);
            append(history, Record::Outcomes(Outcomes::parse(&list).unwrap()).to_body());
            *reply(history, 1) = Reply::Dropped(reason);
        });
    }
}

#[test]
fn poll_gets_anothers_answer_on_a_line_without_ids() {
    let (stall, hang_up) = (Fault::StallController(0), Fault::HangUp(0));
    for (faults, span, has_new_leader, is_excused) in [
        (&[stall][..], ms(700), true, false),
        (&[stall], ms(900), false, false),
        (&[stall], ms(900), true, true),
        (&[hang_up], ms(900), true, false),
        (&[hang_up, Fault::Isolate(A)], ms(900), true, false),
    ] {
        let mut history = History { lacks_ids: true, ..CLEAN.clone() };
        history.faults.extend(faults.iter().map(|&fault| (fault, ms(0)..span)));
        if has_new_leader {
            append(
                &mut history,
                Record::Term {
                    term: 2,
                    time: WallTime(0),
                    seed: None,
                    leader: "b",
                    after_break: false,
                }
                .to_body(),
            );
            let cell = &mut history.cells[0];
            let last = WriteRef { index: cell.chain().len() as u64, tag: 0 };
            cell.commits.push(Commit { at: history.requests[1].arrived, node: B, last });
        }
        let is_poll =
            |&at: &usize| !history.requests[at].is_write && history.requests[at].controller == 0;
        let polls = Vec::from_iter((0..history.requests.len()).filter(is_poll));
        *reply(&mut history, *polls.last().unwrap()) = reply(&mut history, polls[0]).clone();
        assert_eq!(Promise::RightReplies.check(&history).is_ok(), is_excused);
    }
}

#[test]
fn poll_that_was_never_released_before_its_station_timed_out() {
    for (is_timeout, is_excused) in [(true, false), (false, true)] {
        let mut history = History { station_timeout: ms(30), ..CLEAN.clone() };
        let last = history.requests.iter().rposition(|it| !it.is_write).unwrap();
        history.requests.truncate(last + 1);
        let poll = &mut history.requests[last];
        let left_at = poll.sent + if is_timeout { ms(30) } else { ms(1) };
        (poll.dated, poll.replies) = (None, vec![(left_at, Reply::Silence)]);
        history.connections[poll.connection()].left_at = Some(left_at);
        assert_eq!(Promise::RightReplies.check(&history).is_ok(), is_excused);
    }
}

#[test]
fn old_write_that_a_flood_did_not_leave_undated() {
    breaks(Promise::NoStaleBacklog, |history| {
        (history.probes_stations, history.may_overload) = (true, true);
        history.requests[0].arrived = history.requests[0].sent + history.stated_timeout();
    });
}

#[test]
fn wait_that_is_overstated_across_a_handover() {
    for (faults, is_excused) in [(&[][..], false), (&[Fault::Pause(C, Moment::Now)], true)] {
        let mut history = CLEAN.clone();
        let (at, connection) = (history.requests[0].arrived, history.requests[0].connection());
        history.connections[connection].adoptions.push((at, C));
        history.faults.extend(faults.iter().map(|&fault| (fault, at - ms(10)..at)));
        relabel(&mut history, &[Outcome::Forwarded { waited_us: 20_000, answer: Answer::Unknown }]);
        assert_eq!(Promise::TrueOutcomes.check(&history).is_ok(), is_excused);
    }
}

#[test]
fn new_command_that_takes_the_answer_of_an_equal_one() {
    // Only one that could be the resend of an unanswered request with an id may do so.
    for (first, gap, was_heard, is_excused) in [
        (1, ms(120), false, true),
        (0, ms(120), false, false),
        (1, ms(60), false, false),
        (1, ms(120), true, false),
    ] {
        let mut world = plant(Settings::default(), 0);
        (0..first).for_each(|_| _ = write(&mut world, B));
        write(&mut world, B);
        world.run_for(gap - ms(60));
        let again = world.repeat(first).unwrap();
        let mut history = passes(world);
        let pdu = history.requests[again].pdu.clone();
        let run = history.deliveries.iter().rposition(|it| it.pdu == pdu).unwrap();
        history.deliveries.remove(run);
        history.requests[again].ticket.transaction = history.requests[first].ticket.transaction;
        history.requests[first].heard = was_heard;
        let replies = &mut history.connections[history.requests[first].connection()].replies;
        replies[again].pdu = replies[first].pdu.clone();
        let verdict = Promise::TrueConfirmations.check(&history);
        assert_eq!(verdict.is_ok(), is_excused, "{verdict:?}");
    }
}

/// Bug 4361.
#[test]
fn planned_stop_excuses_a_lost_count_only_on_a_machine_that_was_just_replaced() {
    for (stop, replaced, is_excused) in
        [(10, None, false), (10, Some(20), false), (10, Some(5), true), (2_000, Some(1_995), false)]
    {
        let mut history = CLEAN.clone();
        let arrived = history.requests[0].arrived;
        kill_much_later(&mut history, B);
        history.requests[0].source.set_port(u16::MAX);
        let old = &mut history.processes[B];
        (old.stop, old.stopped_at) = (Some(Stop::Drained), Some(arrived + ms(stop)));
        let new = replaced.map(|at| Process { started_at: arrived + ms(at), ..old.clone() });
        history.processes.extend(new);
        assert_eq!(Promise::Accounted.check(&history).is_ok(), is_excused, "{stop}, {replaced:?}");
    }
}
