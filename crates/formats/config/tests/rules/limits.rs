//! What a limit refuses, and in which words.

use crate::{DENIED, PASSES, rules, set, station, to, try_rules, verdict, verdict_in};

pub(crate) const TAGS: &str = "\
Name,Controller,Address,Type,Scale,Units,Min,Max
oven setpoint,oven,40,int16,0.1,°C,150,220
fan,oven,41,uint16,,rpm,,
flow,oven,42,float32,,l/min,,0.1
";

#[test]
fn min_and_max_bind_a_plant_without_stations_and_a_station_that_may_do_everything() {
    let unchecked =
        |what| format!("{what} can't be checked against the limit oven setpoint 150..220 °C");
    for stations in [String::new(), station("engineer", &["*/*", "*/* function 16"])] {
        let rules = rules(&stations, TAGS);
        for (pdu, expected) in [
            (set(40, &[2200, 65_535, 0x3DCC, 0xCCCD]), PASSES),
            (set(40, &[9999]), "oven setpoint 999.9 °C, limit 220"),
            (set(39, &[0, 65_535]), "oven setpoint -0.1 °C, limit 150"),
            (set(42, &[0x7FC0, 0]), "flow NaN l/min, limit ..0.1"),
            (set(42, &[0xFF80, 0]), "flow -inf l/min, limit ..0.1"),
            (
                set(43, &[0]),
                "half of a 32-bit value can't be checked against the limit flow ..0.1 l/min",
            ),
            (vec![22, 0, 40, 255, 255, 0, 0], &unchecked("a mask write or a toggle")),
            (vec![22, 0, 41, 255, 0, 0, 1], PASSES),
            (vec![16, 0, 39, 0, 1, 4, 0, 0, 7, 8], &unchecked("a write with registers of 32 bits")),
            (vec![90, 0], &unchecked("function 90, of unknown effect,")),
            (vec![8, 0, 0, 1, 2], PASSES),
            (vec![24, 0, 40], PASSES),
            (vec![20, 7, 6, 0, 1, 0, 0, 0, 1], PASSES),
        ] {
            assert_eq!(verdict(&rules, &pdu), expected, "{pdu:?}");
        }
    }
}

#[test]
fn a_stations_wider_rule_lifts_no_limit_but_another_station_may_have_none() {
    let hmi = station("hmi", &["c1/*", "*/oven holding 7-8 value -5..5 or 100"]);
    let alone = rules(&hmi, "");
    assert_eq!(verdict(&alone, &set(6, &[999, 65_531, 100, 999])), PASSES);
    assert_eq!(verdict(&alone, &set(7, &[0, 6])), "holding 8 = 6, limit -5..5 or 100");
    let both = rules(&(hmi + &station("chief", &["c1/oven holding 8"])), "");
    assert_eq!(verdict(&both, &set(8, &[6])), PASSES);
    assert_ne!(verdict(&both, &set(7, &[6, 0])), PASSES);
}

#[test]
fn one_write_may_set_several_tags_but_not_two_ranges() {
    let ranges = ["c1/oven holding 20-29", "c1/oven holding 30-39"];
    let tags = ["c1/oven tag 'Oven Setpoint' ..200", "*/* tag 'fan'"];
    let rules = rules(&station("hmi", &[ranges, tags].concat()), TAGS);
    assert_eq!(verdict(&rules, &set(39, &[0, 2000, 9])), PASSES);
    assert_eq!(verdict(&rules, &set(40, &[2001, 9])), "oven setpoint 200.1 °C, limit 200");
    assert_eq!(verdict(&rules, &set(40, &[1499])), "oven setpoint 149.9 °C, limit 150");
    assert_eq!(verdict(&rules, &set(41, &[0, 0, 0])), DENIED);
    assert_eq!(verdict(&rules, &set(29, &[0, 0])), DENIED);
}

#[test]
fn a_limit_binds_every_unit_id_that_is_not_known_to_be_another_device() {
    let tags =
        "name,controller,unit id,address,max\nspeed,oven,3,40,50\nlevel,oven,4,40,\nx,oven,255,9,";
    let hmi =
        station("hmi", &["*/*", "*/* unit 3 holding 40 value 0..50", "*/* unit 4", "*/* unit 0"]);
    for rules in [rules("", tags), rules(&hmi, "")] {
        let verdict = |unit| verdict_in(&rules, "c1", to(unit, &set(40, &[51])));
        assert!(verdict(3).ends_with("51, limit 50"));
        assert_eq!(verdict(4), PASSES);
        for unit in [0, 5, 255] {
            assert!(verdict(unit).ends_with("limit 50 of unit 3, which this unit id may reach"));
        }
    }
}

#[test]
fn an_enron_device_s_wide_registers_cannot_be_checked() {
    let hmi =
        station("hmi", &["*/*", "*/* holding 5001 value 0..9", "*/* holding 3001 value 0..9"]);
    let rules = rules(&format!("enron = true\n{hmi}"), "");
    assert!(verdict_in(&rules, "c3", to(1, &set(5001, &[9, 9]))).contains("registers of 32 bits"));
    assert_eq!(verdict_in(&rules, "c3", to(1, &set(3001, &[9, 9]))), PASSES);
}

#[test]
fn a_row_that_takes_away_a_limit_gets_a_warning() {
    let rules = rules("", "name,cell,controller,address,max\nspeed,,oven,40,50\nlevel,c2,oven,40,");
    let passes = |cell| verdict_in(&rules, cell, to(1, &set(40, &[51]))) == PASSES;
    assert_eq!(["c1", "c2", "c3"].map(passes), [false, true, false]);
    let [warning] = &rules.warnings()[..] else { panic!("{:?}", rules.warnings()) };
    assert!(warning.starts_with("c2/oven: a row without Min and Max takes the place of \"speed\""));
}

#[test]
fn a_limit_that_would_not_hold_is_refused_with_its_line() {
    for (row, cause) in [
        ("t,oven,50,int16,,,9,1", "its Min is above its Max"),
        ("t,oven,50,uint16,,,-5,", "uint16 holds 0 to 65535, and never -5"),
        ("t,oven,50,uint16,0.01,%,0,10000", "holds 0.00 to 655.35, and never 10000"),
        ("t,oven,50,int16,10,,11,19", "has no value in 11..19"),
        ("t,oven,50,int16,,,,220 °C", "is not a number"),
        ("t,oven,50,int16,,,,\"1,500\"", "a decimal or a thousands separator"),
        ("t,oven,50,double,,,0,1", "its Min and Max can't be enforced, since \"double\""),
        ("t,oven,50-59,int16,,,0,1", "can't be enforced, since it is a range"),
        ("t,ovn,50,int16,,,0,1", "the plant has no such controller"),
    ] {
        let error = try_rules("", &format!("{TAGS}{row}")).expect_err(row);
        assert!(error.starts_with("tags.csv, line 5: ") && error.contains(cause), "{error}");
    }
}

#[test]
fn a_mistake_in_a_list_stops_nothing_unless_a_verdict_rests_on_the_list() {
    let list = "name,controller,address\nfan,oven,41\nbroken,oven,far\n";
    assert!(try_rules("", list).is_ok());
    assert!(try_rules(&station("hmi", &["*/* tag 'fan'"]), list).unwrap_err().contains("line 3"));
    assert!(try_rules("", &format!("{TAGS}broken,oven,far")).unwrap_err().contains("line 5"));
    assert!(try_rules("", "name,controller,reference,max\nsensor,oven,30001,9").is_ok());
}

#[test]
fn a_file_is_refused_only_if_a_station_could_get_round_its_limit() {
    let is_refused = |twin: &str, rule: &str, row: &str| {
        let rest =
            twin.to_owned() + &crate::station("hmi", &["c1/oven tag 'setpoint' ..220", rule]);
        let tags = format!("name,cell,controller,address\nsetpoint,c1,oven,40\n{row}");
        let checked = |it: qgate_config::Rules| it.check_understood().map_err(|it| it.to_string());
        crate::try_rules(&rest, &tags).and_then(checked).is_err()
    };
    for (owner, is_unsafe) in
        [("c2,oven", false), ("c1,oven", true), (",oven", true), ("c2,kiln", true)]
    {
        assert_eq!(
            is_refused("", "c1/oven", &format!("setpoint,{owner},50-52")),
            is_unsafe,
            "{owner}"
        );
    }
    let twin = "[[cell.controller]]\nname = 'twin'\naddress = '10.0.2.1:502'\nport = 6009\n";
    for (right, is_unsafe) in
        [("holding 41-49", false), ("holding 30-40", true), ("function 6", true)]
    {
        assert_eq!(is_refused(twin, &format!("c3/twin {right}"), ""), is_unsafe, "{right}");
    }
}
