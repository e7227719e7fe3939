//! The rules for clients that resend, close and half-close.

use super::*;

const CLIENTS_TAG: u32 = 8;

/// What becomes of one frame of the command.
#[derive(Clone, Copy)]
struct Frame {
    /// Station 0 is on the leader, `g1-a`.
    station: u8,
    is_resend: bool,
    arrives: bool,
    fate: u16,
}

const DONE: Frame = Frame { station: 1, is_resend: false, arrives: true, fate: Sent::ANSWERED };
const UNREPORTED: Frame = Frame { fate: Sent::UNANSWERED, ..DONE };
const RESENT: Frame = Frame { station: 2, is_resend: true, ..DONE };

/// Adds a command to the second controller. Its frames are 100 ms apart from 1.2 s on, and each
/// that arrives is logged.
fn add_command(e: &mut Evidence, frames: &[Frame]) {
    e.clients.tag = CLIENTS_TAG;
    let id = WriteId { tag: CLIENTS_TAG, sequence: 0 };
    for (Frame { station, is_resend, arrives, fate }, number) in frames.iter().copied().zip(0..) {
        let scheduled_ns = (1200 + 100 * number) * MILLISECOND;
        e.attempts.push(Attempt {
            sent: Sent { scheduled_ns, station, controller: 1, fate, ..Sent::default() },
            is_resend: is_resend.into(),
            opens_connection: is_resend.into(),
            has_own_id: (!is_resend).into(),
            ..Attempt::default()
        });
        if arrives {
            e.arrivals.push(Arrival { at_ns: scheduled_ns + MILLISECOND, id, controller: 1 });
            let record = Logged { index: 9 + number, id, controller: Some(1), ..e.writes()[0] };
            e.writes().push(record);
        }
    }
}

fn rules(faults: &[Fault], frames: &[Frame], spoil: impl FnOnce(&mut Evidence)) -> Vec<Rule> {
    let report = check(faults, false, |e| {
        add_command(e, frames);
        spoil(e);
    });
    report.findings.into_keys().collect()
}

fn kill(node: &str) -> [Fault; 1] {
    [Fault { kind: "kill".to_owned(), ..fault(&[node], None) }]
}

#[test]
fn a_command_that_is_repeated_on_purpose_is_carried_out_each_time() {
    assert_eq!(rules(&[], &[DONE, DONE], |_| ()), []);
    let confirmed = Frame { arrives: false, ..DONE };
    assert_eq!(rules(&kill("g1-b"), &[DONE, confirmed], |_| ()), [Rule::FakeAnswer]);
    let unheard = Frame { arrives: false, ..UNREPORTED };
    assert_eq!(rules(&[], &[UNREPORTED, unheard], |_| ()), [Rule::Swallowed]);
}

#[test]
fn two_frames_that_are_under_way_together_each_get_their_own_arrival() {
    let overlap = |e: &mut Evidence| {
        e.attempts[1].sent.scheduled_ns = 1230 * MILLISECOND;
        (e.arrivals[9].at_ns, e.arrivals[10].at_ns) = (1240 * MILLISECOND, 1270 * MILLISECOND);
    };
    assert_eq!(rules(&[], &[UNREPORTED, UNREPORTED], overlap), []);
}

/// Bug 2541.
#[test]
fn a_resend_that_was_held_back_does_not_excuse_a_first_try_that_ran_late() {
    let held_back = Frame { arrives: false, ..RESENT };
    for ports in [[7, 8], [7, 7]] {
        let found = |forwarded: usize| {
            rules(&[], &[UNREPORTED, held_back], |e| {
                // One frame runs just after the resend has left, and the other is dropped.
                e.arrivals[9].at_ns = 1301 * MILLISECOND;
                let record = e.writes().pop().unwrap();
                for (number, port) in ports.into_iter().enumerate() {
                    e.attempts[number].port = port;
                    let outcome =
                        if number == forwarded { Outcome::Forwarded } else { Outcome::Dropped };
                    e.writes().push(Logged { index: 9 + number as u64, port, outcome, ..record });
                }
            })
        };
        assert_eq!([0, 1].map(found), [vec![Rule::Late], vec![]], "{ports:?}");
    }
}

#[test]
fn a_resend_after_its_follower_was_killed_gets_the_first_answer() {
    let recognised = Frame { arrives: false, ..RESENT };
    assert_eq!(rules(&kill("g1-b"), &[UNREPORTED, recognised], |_| ()), []);
    assert_eq!(rules(&kill("g1-b"), &[UNREPORTED, RESENT], |_| ()), [Rule::ResendCarriedOut]);
    let never_arrived = Frame { arrives: false, ..UNREPORTED };
    assert_eq!(rules(&kill("g1-b"), &[never_arrived, recognised], |_| ()), [Rule::FakeAnswer]);
}

#[test]
fn so_does_a_resend_after_the_leader_was_killed_or_its_node_was_paused_or_cut_off() {
    let on_leader = [Frame { station: 0, ..UNREPORTED }, RESENT];
    assert_eq!(rules(&kill("g1-a"), &on_leader, |_| ()), [Rule::ResendCarriedOut]);
    for kind in ["pause", "partition"] {
        let found = |until| {
            let lasted = Some([1.2, until]);
            let faults = [Fault { kind: kind.to_owned(), lasted, ..fault(&["g1-b"], None) }];
            rules(&faults, &[UNREPORTED, RESENT], |_| ())
        };
        assert_eq!((found(1.5), found(1.25)), (vec![Rule::ResendCarriedOut], vec![]));
    }
}

#[test]
fn any_other_resend_may_be_a_new_attempt() {
    assert_eq!(rules(&kill("g1-c"), &[UNREPORTED, RESENT], |_| ()), []);
    assert_eq!(rules(&kill("g1-b"), &[UNREPORTED, RESENT], |e| e.attempts[0].has_own_id = 0), []);
}

#[test]
fn commands_are_held_to_the_promises_too() {
    let faults = kill("g1-b");
    assert_eq!(rules(&faults, &[DONE], |e| e.writes().truncate(9)), [Rule::Unlogged]);
    assert_eq!(rules(&faults, &[DONE], |e| e.arrivals[9].at_ns += 60 * MILLISECOND), [Rule::Late]);
    assert_eq!(
        rules(&faults, &[DONE], |e| e.writes()[9].outcome = Outcome::Dropped),
        [Rule::FalseDropped]
    );
    assert_eq!(rules(&faults, &[UNREPORTED], |e| e.arrivals.truncate(9)), [Rule::FalseForwarded]);
    assert_eq!(
        rules(&faults, &[DONE, DONE], |e| e.writes()[10].index = 1),
        [Rule::OutOfChainOrder]
    );
    let twice = rules(&faults, &[DONE], |e| e.arrivals.push(e.arrivals[9]));
    assert_eq!(twice, [Rule::Unlogged, Rule::ForwardedTwice]);
}

#[test]
fn only_its_own_nodes_fault_or_its_leaders_excuses_a_missing_record() {
    let frames = [UNREPORTED, Frame { arrives: false, ..UNREPORTED }];
    assert_eq!(rules(&kill("g1-a"), &frames, |_| ()), []);
    assert_eq!(rules(&kill("g1-b"), &frames, |_| ()), []);
    assert_eq!(rules(&kill("g1-c"), &frames, |_| ()), [Rule::Swallowed]);
    assert_eq!(rules(&[], &frames, |e| e.lose(4, Outcome::Dropped)), [Rule::Swallowed]);
    assert_eq!(rules(&kill("g2-c"), &frames, |_| ()), [Rule::Swallowed]);
}

#[test]
fn a_fault_that_nobody_listed_excuses_no_missing_record() {
    let frames = [UNREPORTED, Frame { arrives: false, ..UNREPORTED }];
    let found = rules(&[], &frames, |e| {
        e.lose(4, Outcome::Dropped);
        e.stations.disconnections = 1;
    });
    assert_eq!(found, [Rule::Swallowed]);
}

#[test]
fn a_command_needs_two_copies_even_if_it_is_unclear_which_record_arrived() {
    let doubt_both = |copied_len: usize| {
        move |e: &mut Evidence| {
            e.arrivals.pop();
            for (record, index) in e.writes()[9..].iter_mut().zip(10..) {
                (record.index, record.outcome) = (index, Outcome::InDoubt);
            }
            (0..2).for_each(|node| e.chain(node).hashes.truncate(copied_len));
        }
    };
    assert_eq!(rules(&kill("g1-c"), &[UNREPORTED; 2], doubt_both(11)), []);
    assert_eq!(rules(&kill("g1-c"), &[UNREPORTED; 2], doubt_both(10)), [Rule::OneCopy]);
}

#[test]
fn a_command_keeps_the_order_even_if_it_is_unclear_which_record_arrived() {
    let doubt_both = |later_index: u64| {
        move |e: &mut Evidence| {
            e.arrivals.pop();
            e.writes()[9..].iter_mut().for_each(|record| record.outcome = Outcome::InDoubt);
            // Another command reaches that controller first.
            let id = WriteId { tag: CLIENTS_TAG, sequence: 1 };
            let sent = Sent { sequence: 1, ..e.attempts[0].sent };
            e.attempts.push(Attempt { sent, ..e.attempts[0] });
            e.arrivals.insert(9, Arrival { id, ..e.arrivals[9] });
            let record = Logged { id, index: later_index, ..e.writes()[0] };
            e.writes().push(record);
            (0..3).for_each(|node| e.chain(node).hashes.push([0; 8]));
        }
    };
    assert_eq!(rules(&[], &[UNREPORTED; 2], doubt_both(8)), []);
    assert_eq!(rules(&[], &[UNREPORTED; 2], doubt_both(11)), [Rule::OutOfChainOrder]);
}
