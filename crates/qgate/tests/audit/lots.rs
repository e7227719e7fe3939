//! A lot is the widest span that the evidence allows.

use qgate_chain::Purpose::{Begin, End};
use qgate_chain::{Answer, Observed, Outcome, Record, Topic, Write};

use crate::guard::at;
use crate::modelled::{closed, opened};
use crate::records::{CONFIRMED, ORIGIN, SECOND, after, command, settle};
use crate::report::{TAGS, assert_says, event, remark, set_lot, site_with, words};
use crate::revised::{Revised, begun};
use crate::site::{Bodies, Site};
use crate::state::set;

#[track_caller]
pub(crate) fn assert_runs(site: &Site, lot: &str, [from, to]: [u8; 2]) -> String {
    let page = words(site, &format!("--lot {lot}"));
    assert_says(&page, &[&format!("09:00:{from} JST to 2027-01-01 09:00:{to} JST")]);
    assert!(!page.contains("had not ended"), "{page}");
    page
}

fn write_id(
    bodies: &mut Bodies,
    (controller, unit, address): (&str, u8, u8),
    second: i64,
    id: &[u8; 6],
) {
    let pdu = [&[16, 0, address, 0, 3, 6][..], id].concat();
    settle(bodies, Write { unit, ..command(controller, second * SECOND, &pdu) }, CONFIRMED);
}

#[test]
fn a_lot_may_have_begun_in_any_lapse_since_its_tag_last_held_another_id() {
    let text = &format!("released since {}", at(20));
    let lapses = [
        (20, vec![event(20, Topic::Released, text), event(30, Topic::Resumed, text)]),
        (20, vec![opened(20 * SECOND).to_body(), closed(4, 30 * SECOND).to_body()]),
        (10, vec![event(30, Topic::LossAccepted, "")]),
    ];
    for (start, records) in lapses {
        let mut bodies = begun();
        set_lot(&mut bodies, 10, b"B-4710", CONFIRMED);
        bodies.extend(records);
        for (second, id) in [(40, b"B-4711"), (50, b"B-4712"), (55, b"B-4713")] {
            set_lot(&mut bodies, second, id, CONFIRMED);
        }
        let site = site_with(&bodies);
        assert_says(&assert_runs(&site, "B-4711", [start, 50]), &["may have begun", "Not guarded"]);
        assert_says(
            &assert_runs(&site, "B-4712", [50, 55]),
            &["JST . Guard The gate ran throughout"],
        );
    }
}

#[test]
fn a_lot_that_a_poll_shows_has_the_observed_changes_since_the_last_id_was_seen() {
    let mut bodies = begun();
    set(&mut bodies, 5, 40, 2600);
    set_lot(&mut bodies, 10, b"B-4710", CONFIRMED);
    let polls =
        [(25, 24, 40, 2600u16.to_be_bytes(), 1800u16.to_be_bytes()), (30, 20, 2, *b"10", *b"11")];
    for (second, since, address, expected, seen) in polls {
        let (origin, time, since) = (ORIGIN, after(second * SECOND), after(since * SECOND));
        let (controller, unit, are_coils, expected, seen) =
            ("oven", 1, false, &[expected], &[seen]);
        let poll =
            Observed { origin, time, since, controller, unit, are_coils, address, expected, seen };
        bodies.push(Record::Observed(poll).to_body());
    }
    set_lot(&mut bodies, 40, b"B-4712", CONFIRMED);
    assert_says(&assert_runs(&site_with(&bodies), "B-4711", [20, 40]), &["260.0 °C → 180.0 °C"]);
}

#[test]
fn a_lot_begins_at_its_write_though_its_tag_was_marked_later() {
    let mut chain = Revised::new();
    chain.apply_tags(1, &TAGS.replace("yes", ""));
    set_lot(&mut chain.bodies, 10, b"B-4711", CONFIRMED);
    chain.apply_tags(20, TAGS);
    set_lot(&mut chain.bodies, 30, b"B-4712", CONFIRMED);
    let site = chain.site();
    assert_runs(&site, "B-4711", [10, 30]);
    let part = assert_runs(&site, &format!("B-4711 --from {}", at(25)), [25, 30]);
    assert_says(&part, &["The lot had begun before then."]);
}

#[test]
fn an_odd_answer_or_another_unit_id_ends_no_lot_and_another_name_begins_one() {
    let mut bodies = begun();
    set_lot(&mut bodies, 5, b"B-4710", CONFIRMED);
    write_id(&mut bodies, ("twin", 1, 0), 10, b"B-4711");
    set_lot(&mut bodies, 20, b"B-4711", CONFIRMED);
    let odd = Outcome::Forwarded { waited_us: 5, answer: Answer::Pdu(&[16, 0, 0, 0, 1][..]) };
    set_lot(&mut bodies, 30, b"B-4712", odd);
    write_id(&mut bodies, ("oven", 255, 0), 40, b"B-4712");
    set_lot(&mut bodies, 50, b"B-4712", CONFIRMED);
    assert_runs(&site_with(&bodies).with_controller("twin", "127.0.0.9:5020"), "B-4711", [10, 50]);
}

#[test]
fn a_lot_follows_its_tag_to_another_address_or_device_and_the_old_address_begins_none() {
    for (controller, host) in [("oven", "9:5020"), ("kiln", "8:5020")] {
        let mut chain = Revised::new();
        chain.apply_tags(1, TAGS);
        set_lot(&mut chain.bodies, 10, b"B-4711", CONFIRMED);
        let plant = chain.plant.replace("oven", controller).replace("9:5020", host);
        chain.apply(15, &plant, &TAGS.replace("oven,0", "oven,60").replace("oven", controller));
        write_id(&mut chain.bodies, (controller, 1, 0), 20, b"B-4713");
        for (second, id) in [(30, b"B-4712"), (40, b"B-4713"), (50, b"B-4714")] {
            write_id(&mut chain.bodies, (controller, 1, 60), second, id);
        }
        let site = chain.site();
        assert_runs(&site, "B-4711", [10, 30]);
        assert_runs(&site, "B-4713", [40, 50]);
    }
}

#[test]
fn a_note_ends_a_lot_whose_id_a_tag_still_holds() {
    let mut bodies = begun();
    set_lot(&mut bodies, 10, b"B-4711", CONFIRMED);
    bodies.push(remark(20, "B-4711", End, ""));
    let mut reworked = bodies.clone();
    set_lot(&mut reworked, 25, b"B-4711", CONFIRMED);
    set_lot(&mut reworked, 30, b"B-4712", CONFIRMED);
    assert_runs(&site_with(&reworked), "B-4711", [10, 30]);
    set_lot(&mut bodies, 30, b"B-4712", CONFIRMED);
    assert_runs(&site_with(&bodies), "B-4711", [10, 20]);
    set_lot(&mut bodies, 40, b"B-4711", CONFIRMED);
    set_lot(&mut bodies, 50, b"B-4713", CONFIRMED);
    assert_runs(&site_with(&bodies), "B-4711", [10, 50]);
}

#[test]
fn neither_a_late_end_nor_another_case_cuts_off_a_lots_second_run() {
    for again in ["ÖL-7", "öl-7"] {
        let mut bodies = begun();
        let notes = [(10, "ÖL-7", Begin), (21, "ÖL-7", End), (30, again, Begin), (20, "ÖL-7", End)];
        bodies.extend(notes.map(|(second, lot, purpose)| remark(second, lot, purpose, "")));
        set(&mut bodies, 40, 40, 2600);
        bodies.push(remark(50, "B", Begin, ""));
        assert_runs(&site_with(&bodies), "ÖL-7", [10, 50]);
    }
}

#[test]
fn an_idle_unit_keeps_no_other_units_lot_open() {
    let mut bodies = begun();
    let ids = [
        (3, 5, b"B-4700"),
        (1, 10, b"B-4711"),
        (255, 12, b"B-4711"),
        (1, 30, b"B-4712"),
        (255, 32, b"B-4712"),
    ];
    for (unit, second, id) in ids {
        write_id(&mut bodies, ("oven", unit, 0), second, id);
    }
    set(&mut bodies, 40, 40, 1);
    let site = site_with(&bodies);
    assert_runs(&site, "B-4711", [10, 32]);
    assert_runs(&site, &format!("B-4711 --from {}", at(20)), [20, 32]);
}

#[test]
fn neither_another_unit_nor_a_rename_moves_a_lots_beginning() {
    let (mut chain, text) = (Revised::new(), &format!("released since {}", at(2)));
    chain.apply_tags(1, TAGS);
    chain.bodies.extend([event(2, Topic::Released, text), event(3, Topic::Resumed, text)]);
    set_lot(&mut chain.bodies, 10, b"B-4710", CONFIRMED);
    let mut shared = chain.bodies.clone();
    chain.apply(20, &chain.plant.replace("oven", "kiln"), &TAGS.replace("oven", "kiln"));
    write_id(&mut chain.bodies, ("kiln", 1, 0), 30, b"B-4711");
    write_id(&mut chain.bodies, ("kiln", 1, 0), 40, b"B-4712");
    let late = format!("B-4710 --from {}", at(25));
    assert_runs(&chain.site(), "B-4711", [30, 40]);
    assert_runs(&chain.site(), &late, [25, 30]);

    write_id(&mut shared, ("oven", 2, 0), 15, b"other ");
    set_lot(&mut shared, 30, b"B-4711", CONFIRMED);
    chain.bodies = shared;
    assert_runs(&chain.site(), &late, [25, 30]);
}

fn with_pump(plant: &str) -> String {
    format!("{plant}[[cell.controller]]\nname='pump'\naddress='127.0.0.11:5020'\nport=6002\n")
}

#[test]
fn a_removed_neighbours_register_is_no_lot() {
    let mut chain = Revised::new();
    let plant = chain.plant.clone();
    chain.apply(1, &with_pump(&plant), TAGS);
    write_id(&mut chain.bodies, ("pump", 1, 0), 10, b"B-4711");
    chain.apply(20, &plant, TAGS);
    for (second, id) in [(30, b"B-4710"), (40, b"B-4711"), (50, b"B-4712")] {
        set_lot(&mut chain.bodies, second, id, CONFIRMED);
    }
    assert_runs(&chain.site(), "B-4711", [40, 50]);
}

#[test]
fn a_revision_that_leaves_the_tag_in_place_hides_no_lapse_in_which_the_first_lot_may_have_begun() {
    for name in ["oven", "kiln"] {
        let (mut chain, text) = (Revised::new(), &format!("released since {}", at(10)));
        chain.apply_tags(1, TAGS);
        chain.bodies.extend([event(10, Topic::Released, text), event(20, Topic::Resumed, text)]);
        let plant = with_pump(&chain.plant).replace("oven", name);
        chain.apply(30, &plant, &TAGS.replace("oven", name));
        write_id(&mut chain.bodies, (name, 1, 0), 40, b"B-4711");
        write_id(&mut chain.bodies, (name, 1, 0), 50, b"B-4712");
        let page = assert_runs(&chain.site(), "B-4711", [10, 50]);
        assert_says(&page, &["may have begun", "Not guarded"]);
    }
}
