//! `qgate state` gives what the controllers held, or says that it is uncertain.

use std::collections::BTreeMap;
use std::fs;

use qgate_audit::log::Utc;
use qgate_chain::{Answer, Outcome, Outcomes, Record, Write};
use serde_json::Value;

use crate::modelled::{Modelled, closed, opened};
use crate::records::{CONFIRMED, DROPPED, SECOND, after, command, outcome, settle};
use crate::site::{Bodies, Site, traffic};

/// The lines for a time, as node `a` gives them when a quorum vouches for its copy.
pub(crate) fn state_at(site: &Site, after_us: i64) -> Vec<Value> {
    let answer = site.serve("state", &format!("cell=paint&at={}", Utc(after(after_us)))).unwrap();
    let mut answer: Value = answer.parse().unwrap();
    assert_eq!(answer["gaps"], serde_json::json!([]));
    serde_json::from_value(answer["lines"].take()).unwrap()
}

/// Holds the state at a time against the model, and counts its lines by their doubts.
pub(crate) fn check(
    site: &Site,
    run: &Modelled,
    time: i64,
    counts: &mut BTreeMap<String, u32>,
) -> Result<(), String> {
    let mut missing =
        Vec::from_iter(run.confirmed.iter().filter(|it| *it.1 <= time).map(|it| *it.0));
    for line in state_at(site, time) {
        let controller = if line["controller"] == "oven" { "oven" } else { "gateway" };
        let [unit, address] = ["unit", "address"].map(|it| line[it].as_u64().unwrap());
        let register = (controller, unit as u8, address as u16);
        missing.retain(|it| *it != register);
        let kind = match line["uncertain"].as_str().unwrap_or("certain") {
            "straggler" => kind_of_straggler(run, &line)?,
            other => other,
        };
        *counts.entry(kind.into()).or_default() += 1;
        assert_eq!(line["value"].is_null(), line["uncertain"].is_string(), "{line}");
        let truth = run.value(register, time).map(f64::from);
        if !line["value"].is_null() && line["value"].as_f64() != truth {
            return Err(format!("at {} it held {truth:?}: {line}", Utc(after(time))));
        }
    }
    missing.first().map_or(Ok(()), |it| Err(format!("{it:?} is missing at {}", Utc(after(time)))))
}

/// It is "unended" if it went to another unit id, or was answered at last. A write that was
/// answered at once is no straggler.
fn kind_of_straggler(run: &Modelled, line: &Value) -> Result<&'static str, String> {
    let index = line["why_index"].as_u64().unwrap();
    let Ok(Record::Write(write)) = Record::decode(&run.bodies[index as usize]) else {
        return Err(format!("no write is behind {line}"));
    };
    let lists = run.bodies[index as usize..].iter().filter_map(|it| Outcomes::of_valid(it));
    let mut ends = lists.flatten().filter(|it| it.0 == index).map(|it| it.1);
    let is_answer =
        |it| matches!(it, Outcome::Forwarded { answer: Answer::Echo | Answer::Pdu(_), .. });
    let first = ends.next();
    if line["controller"] != write.controller || first.is_some_and(is_answer) {
        return Err(format!("the write behind {line} had ended"));
    }
    let is_amended = first == Some(Outcome::InDoubt) && ends.next().is_some_and(is_answer);
    Ok(if line["unit"] != write.unit || is_amended { "unended" } else { "straggler" })
}

#[test]
fn after_every_kind_of_fault_a_value_is_right_or_uncertain() {
    let mut counts = BTreeMap::new();
    let seeds = std::env::var("QGATE_STATE_SEEDS").map_or(2, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (run, mut rng) = (Modelled::new(seed, 140_000), fastrand::Rng::with_seed(seed));
        let site = Site::honest(&["a"], &run.bodies);
        site.outline("a");
        // Half of the times are near an event, where the cases are.
        let records = run.bodies.iter().map(|body| Record::decode(body).unwrap());
        let events = records
            .filter(|it| !matches!(it, Record::Write(_)))
            .filter_map(|it| Some((it.kind(), it.time()?)));
        let mut by_kind = BTreeMap::<_, Vec<_>>::new();
        events.for_each(|(kind, time)| by_kind.entry(kind).or_default().push(time.0 - after(0).0));
        for (turn, times) in by_kind.values().flat_map(|it| [it; 2]).enumerate() {
            let near = times[rng.usize(..times.len())]
                + [-SECOND / 4, rng.i64(-2 * SECOND..SECOND)][turn % 2];
            for time in [near, rng.i64(0..run.now)] {
                check(&site, &run, time, &mut counts)
                    .unwrap_or_else(|it| panic!("seed {seed}: {it}"));
            }
        }
    }
    println!("{counts:?}");
    // That doubt is named only if there is no other, and the model's faults come every few seconds.
    let undoubted = counts["certain"] + counts["unended"];
    assert!(counts["straggler"] < undoubted / 4, "{counts:?}");
    assert!(4 * (undoubted + counts["straggler"]) > counts.values().sum(), "{counts:?}");
    // Its broadcasts are never answered, and come many times a minute.
    assert!(counts["unended"] < counts["certain"], "{counts:?}");
    for doubt in "in_doubt under_way no_answer exception odd_answer masked read other_unit released lost passed changing".split(' ') {
        assert!(counts.contains_key(doubt), "no case of {doubt} in {counts:?}");
    }
}

/// Appends a confirmed write of one of the oven's registers, and gives its index.
pub(crate) fn set(bodies: &mut Bodies, second: i64, register: u8, value: u16) -> u64 {
    let pdu = [&[6, 0, register][..], &value.to_be_bytes()].concat();
    settle(
        bodies,
        Write { station_name: "batch", ..command("oven", second * SECOND, &pdu) },
        CONFIRMED,
    )
}

/// Each line's value or doubt, at so many seconds after the chain began.
pub(crate) fn values(site: &Site, second: i64) -> String {
    summed_up(&state_at(site, second * SECOND))
}

fn summed_up(lines: &[Value]) -> String {
    let word = |it: &Value| it["uncertain"].as_str().or(it["text"].as_str()).unwrap().to_owned();
    Vec::from_iter(lines.iter().map(word)).join(" ")
}

#[test]
fn a_value_is_as_old_as_its_first_write_and_a_doubt_ends_with_its_amendment() {
    let mut bodies = traffic(0);
    let first = set(&mut bodies, 10, 40, 1800);
    let repeat = set(&mut bodies, 20, 40, 1800);
    set(&mut bodies, 20, 41, 1);
    set(&mut bodies, 20, 42, 1);
    let doubt = |bodies: &mut Bodies, pdu: &[u8]| {
        settle(bodies, command("oven", 30 * SECOND, pdu), Outcome::InDoubt)
    };
    let doubts =
        [[6, 0, 40, 7, 8], [6, 0, 41, 0, 2], [6, 0, 42, 0, 2]].map(|it| doubt(&mut bodies, &it));
    let site = Site::honest(&["a"], &bodies);
    assert_eq!([5, 15, 40].map(|it| values(&site, it)), ["", "1800", "1800 in_doubt in_doubt"]);
    let line = &state_at(&site, 25 * SECOND)[0];
    assert_eq!([&line["index"], &line["last_index"]], [first, repeat]);

    bodies.extend([outcome(doubts[1], DROPPED), outcome(doubts[2], CONFIRMED)]);
    let site = Site::honest(&["a"], &bodies);
    assert_eq!([25, 40].map(|it| values(&site, it)), ["1800 1 1", "1800 1 2"]);
}

#[test]
fn a_clock_that_stepped_back_leaves_doubt_and_one_that_was_years_off_does_not() {
    let mut bodies = traffic(0);
    for (second, value) in [(100, 1), (-1_700_000_000, 2), (200, 3), (4000, 4), (400, 5), (5000, 6)]
    {
        set(&mut bodies, second, 40, value);
    }
    set(&mut bodies, 2_000_000_000, 40, 7);
    set(&mut bodies, 6000, 40, 8);
    set(&mut bodies, -1_700_000_000, 41, 9);
    let site = Site::honest(&["a"], &bodies);
    // Either the write of 4 came under a fast clock, or that of 5 under a slow one.
    assert_eq!([300, 1000, 4500].map(|it| values(&site, it)), ["3", "under_way", "under_way"]);
    // The writes with impossible times lie between their neighbours, and nothing says where.
    assert_eq!(
        [150, 5500, 7000].map(|it| values(&site, it)),
        ["under_way", "under_way", "8 under_way"]
    );
    site.qgate("state plant a --cell paint --before 10").expect(0, "holding 40  4 ");
}

#[test]
fn what_reaches_a_device_under_another_controllers_name_leaves_doubt() {
    let mut bodies = traffic(0);
    for controller in ["twin", "beside", "far"] {
        settle(&mut bodies, command(controller, SECOND, &[6, 0, 40, 0, 5]), CONFIRMED);
    }
    let of = set(&mut bodies, 10, 40, 6) + 2;
    bodies.extend([opened(20 * SECOND), closed(of, 30 * SECOND)].map(|it| it.to_body()));
    let others = [("twin", "9:5020"), ("beside", "9:5021"), ("far", "8:5020")];
    let add =
        |site: Site, (name, address)| site.with_controller(name, &format!("127.0.0.{address}"));
    let site = others.into_iter().fold(Site::honest(&["a"], &bodies), add);
    let at = |second| values(&site, second);
    // The lines are those of beside, far, oven and twin.
    assert_eq!(at(15), "other_unit 5 6 other_unit");
    assert_eq!([25, 35].map(at), ["passed 5 passed passed"; 2]);
}

#[test]
fn tags_of_every_kind_are_read_and_users_text_stays_text() {
    let mut bodies = traffic(0);
    let mut block = |address: u8, bytes: &[u8]| {
        let pdu = [&[16, 0, address, 0, bytes.len() as u8 / 2, bytes.len() as u8], bytes].concat();
        settle(&mut bodies, command("oven", SECOND, &pdu), CONFIRMED);
    };
    block(0, b"B-4711  ");
    block(4, b"1=\x1b+");
    block(10, &u64::MAX.to_be_bytes());
    block(14, &[0, 0, 0, 0, 0, 0, 0x40, 0x04]);
    block(20, &[0, 1, 0, 9, 0, 7]);
    settle(&mut bodies, command("oven", SECOND, &[22, 0, 30, 0xfb, 0xff, 0x04, 0]), CONFIRMED);
    let mut site = Site::honest(&["a"], &bodies);
    let list = "Name,Controller,Address,Type,Word order,States,Lot\n\
                lot,oven,0,string(8),,,yes\nrecipe,oven,4,STRING[4],low byte first\n\
                total,oven,10,uint64\nratio,oven,14,lreal,low first\n\
                mode,oven,20,,,0=off; 1=auto\nstep,oven,21,,,0=idle\nhalf,oven,22,uint32\n\
                fan,oven,30 bit 10,bool\ndoor,oven,30 bit 3,bool\n";
    fs::write(site.path("tags.csv"), list).unwrap();
    let own_form = site.qgate("tags tags.csv --csv").expect(0, "").out;
    site.add_setting("tags='tags.csv'");
    for list in [list, &own_form] {
        fs::write(site.path("tags.csv"), list).unwrap();
        let lines = site.qgate("state plant a --cell PAINT --tagged --format jsonl").json();
        let pairs =
            lines.iter().map(|it| format!("{} {}", it["tag"].as_str().unwrap(), it["value"]));
        assert_eq!(
            Vec::from_iter(pairs).join(", "),
            r#"lot "B-4711", recipe "=1+\u001b", total 18446744073709551615, ratio 2.5, mode 1.0, step 9.0, half null, door null, fan 1.0"#
        );
    }
    let table = site.qgate("state plant a --cell paint").expect(0, "auto (1)");
    assert!(!table.out.contains('\x1b') && table.out.contains("only some of its registers"));
    site.qgate("state plant a --cell paint --format csv").expect(0, ",recipe,'=1+");
    let log = site.qgate("log a --plant plant").expect(0, "lot \"B-4711\"");
    log.expect(0, "mode auto (1), step 9, holding 22 = 7").expect(0, "fan 1, holding 30 masked");
}

#[test]
fn a_question_that_has_no_answer_is_refused() {
    let site = Site::honest(&["a"], &traffic(100));
    for (words, problem) in [
        ("--cell pant", "no cell named \"pant\""),
        ("--hall h9", "no hall named \"h9\""),
        ("--cell paint --controller ovn", "no controller named \"ovn\""),
        ("--cell paint --at 2999-01-01", "still to come"),
        ("--cell paint --before 5000", "the chain has only"),
    ] {
        site.qgate(&format!("state plant a {words}")).expect(2, problem);
    }
    let export = site.qgate("export plant a --cell paint --start 50").expect(0, "").out;
    fs::write(site.path("export"), export).unwrap();
    site.qgate("state plant export --cell paint")
        .expect(0, "last written before this copy's first");
    site.qgate("state plant export --cell paint --at 2027-01-01T01:00:00Z")
        .expect(2, "covers only");
}
