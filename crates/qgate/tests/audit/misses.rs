//! A state and a report mark each value whose latest write didn't run.

use qgate_chain::{Answer, Outcome};

use crate::guard::at;
use crate::records::{CONFIRMED, DROPPED, SECOND, command, outcome, pad, settle};
use crate::report::{assert_says, set_lot, site_with, words};
use crate::revised::begun;
use crate::site::{Bodies, Site};
use crate::state::set;

const REJECTED: Outcome<&[u8]> =
    Outcome::Forwarded { waited_us: 5, answer: Answer::Pdu(&[0x86, 3]) };

fn ask(bodies: &mut Bodies, second: i64, value: u16, end: Outcome<&[u8]>) -> u64 {
    let pdu = [[6, 0, 40].as_slice(), &value.to_be_bytes()].concat();
    settle(bodies, command("oven", second * SECOND, &pdu), end)
}

/// What a state says of the setpoint's latest write.
fn mark(site: &Site, second: i64) -> String {
    let state =
        site.qgate(&format!("state plant a --cell paint --format jsonl --at {}", at(second)));
    let line = state.json().into_iter().find(|it| it["tag"] == "setpoint");
    line.and_then(|it| Some(it["missed"].as_str()?.replace("its latest write, of ", "")))
        .unwrap_or_default()
}

#[test]
fn a_lot_that_ran_on_the_last_lots_setpoint_says_so_wherever_the_drop_was_logged() {
    for is_logged_late in [false, true] {
        let mut bodies = begun();
        set(&mut bodies, 10, 40, 1600);
        set_lot(&mut bodies, 11, b"B-4710", CONFIRMED);
        let mut index = (!is_logged_late).then(|| ask(&mut bodies, 20, 2050, DROPPED));
        pad(&mut bodies, 20 * 4096);
        set_lot(&mut bodies, 21, b"B-4711", CONFIRMED);
        set_lot(&mut bodies, 40, b"B-4712", CONFIRMED);
        pad(&mut bodies, 22 * 4096);
        let index = index.get_or_insert_with(|| ask(&mut bodies, 20, 2050, DROPPED));
        let site = site_with(&bodies);
        site.outline("a");
        site.qgate("verify plant a").expect(0, "");
        let warning = format!("its latest write, of 205.0 °C, was dropped (record {index})");
        let page = words(&site, "--lot B-4711");
        assert_says(&page, &[&warning, "the latest write to 1 value had not been carried out"]);
        let state = format!("state plant a --cell paint --at {}", at(30));
        site.qgate(&state).expect(0, "160.0 °C").expect(0, &warning);
        site.qgate(&format!("{state} --format csv")).expect(0, "205.0 °C, was dropped");
    }
}

#[test]
fn the_mark_is_that_of_the_latest_write_by_then_unless_that_would_have_changed_nothing() {
    let mut bodies = begun();
    ask(&mut bodies, 5, 10, DROPPED);
    set(&mut bodies, 10, 40, 10);
    ask(&mut bodies, 20, 20, DROPPED);
    ask(&mut bodies, 30, 30, REJECTED);
    ask(&mut bodies, 40, 10, DROPPED);
    let doubted = ask(&mut bodies, 50, 50, Outcome::InDoubt);
    bodies.push(outcome(doubted, DROPPED));
    set(&mut bodies, 60, 40, 60);
    // A node that was cut off logs this after the write that replaced it.
    ask(&mut bodies, 58, 58, DROPPED);
    set(&mut bodies, 90, 41, 1);
    let site = site_with(&bodies);
    let dropped = |value| format!("{value} °C, was dropped");
    let (none, rejected) = (String::new, "3.0 °C, was rejected".into());
    assert_eq!(
        [2, 7, 15, 25, 35, 45, 55, 59, 65].map(|second| mark(&site, second)),
        [
            none(),
            dropped("1.0"),
            none(),
            dropped("2.0"),
            rejected,
            none(),
            dropped("5.0"),
            dropped("5.8"),
            none()
        ]
    );
}

#[test]
fn a_write_of_another_bit_leaves_the_mark() {
    let mut bodies = begun();
    set(&mut bodies, 5, 40, 0);
    for (second, bit, end) in [(10, 1, DROPPED), (20, 2, CONFIRMED), (30, 1, CONFIRMED)] {
        settle(&mut bodies, command("oven", second * SECOND, &[22, 0, 40, 255, !bit, 0, bit]), end);
    }
    set(&mut bodies, 90, 41, 1);
    let site = site_with(&bodies);
    assert_eq!([25, 35].map(|second| mark(&site, second)), ["0.3 °C, was dropped", ""]);
}
