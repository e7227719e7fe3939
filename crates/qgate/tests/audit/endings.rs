//! A value is certain only if every earlier command to its device is known to have ended.

use qgate_chain::{Answer, Outcome};

use crate::breaks::term;
use crate::records::{CONFIRMED, SECOND, outcome, pad, write};
use crate::report::site_with;
use crate::revised::begun;
use crate::site::Bodies;
use crate::state::{set, values};

/// The registers 41 and 42 once `between` has been logged after a command. It gets that one's index.
fn after_command(pdu: &[u8], between: impl Fn(&mut Bodies, u64)) -> String {
    let mut bodies = begun();
    set(&mut bodies, 5, 42, 7);
    bodies.push(write("oven", 10 * SECOND, pdu));
    let index = bodies.len() as u64 - 1;
    between(&mut bodies, index);
    pad(&mut bodies, 20 * 4096);
    bodies.push(term(900, false));
    let site = site_with(&bodies);
    let read = values(&site, 800);
    site.outline("a");
    assert_eq!(values(&site, 800), read, "an outline changes the answer");
    site.qgate("verify plant a --records-only").expect(0, "");
    read
}

#[test]
fn a_change_of_leader_doubts_only_what_an_unended_write_may_have_undone() {
    for (value, is_told_first, expected) in
        [(1, true, "2 7"), (2, false, "2 7"), (1, false, "straggler 7")]
    {
        let said = after_command(&[6, 0, 41, 0, value], |bodies, index| {
            bodies.push(term(11, false));
            bodies.extend(is_told_first.then(|| outcome(index, CONFIRMED)));
            set(bodies, 12, 41, 2);
            bodies.extend((!is_told_first).then(|| outcome(index, CONFIRMED)));
        });
        assert_eq!(said, expected);
    }
}

#[test]
fn one_leader_keeps_its_order_however_late_it_logs_an_answer() {
    let said = after_command(&[6, 0, 41, 0, 1], |bodies, index| {
        set(bodies, 12, 41, 2);
        bodies.push(outcome(index, CONFIRMED));
    });
    assert_eq!(said, "2 7");
}

#[test]
fn an_unanswered_vendors_command_doubts_the_writes_of_the_next_minute() {
    for (answer, expected) in
        [(Answer::Pdu(&[100, 1][..]), "2 3"), (Answer::Unknown, "straggler 3")]
    {
        let said = after_command(&[100, 1], |bodies, index| {
            bodies.push(outcome(index, Outcome::Forwarded { waited_us: 5, answer }));
            set(bodies, 12, 41, 2);
            set(bodies, 80, 42, 3);
        });
        assert_eq!(said, expected);
    }
}
