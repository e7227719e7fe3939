//! Halls, functions, reads and `until`; wrong rules; and which changes take a right away.

use qgate_config::{Attempt, Plant};

use crate::limits::TAGS;
use crate::{DENIED, PASSES, rules, set, station, to, try_rules, verdict, verdict_in};

const READ: &[u8] = &[3, 0, 40, 0, 2];

#[test]
fn a_rule_for_a_hall_covers_its_cells() {
    let rules = rules(&station("hmi", &["hall h1/* holding 0-9"]), "");
    let verdict = |cell| verdict_in(&rules, cell, to(1, &set(9, &[1])));
    assert_eq!(["c1", "c2", "c3"].map(verdict), [PASSES, PASSES, DENIED]);
}

#[test]
fn a_rule_for_a_function_allows_only_that() {
    let hmi = station("hmi", &["*/* function 8/0", "c1/oven unit 1 function 90"]);
    let [rules, bounded] = ["", TAGS].map(|tags| rules(&hmi, tags));
    for (pdu, expected) in [
        (&[8, 0, 0, 1, 2][..], PASSES),
        (&[8, 0, 4, 0, 0], DENIED),
        (&[90, 1], PASSES),
        (&[91, 1], DENIED),
        (&set(0, &[0]), DENIED),
    ] {
        assert_eq!(verdict(&rules, pdu), expected, "{pdu:?}");
    }
    for pdu in [&[90, 1][..], &[8, 0, 0, 0, 0, 0, 6, 1, 6, 0, 40, 39, 15]] {
        assert!(verdict(&bounded, pdu).contains("can't be checked"));
    }
    assert!(rules.warnings().is_empty());
    assert!(bounded.warnings()[0].contains("function 90\" is refused at c1/oven"));
    assert_eq!(verdict_in(&rules, "c1", to(2, &[90, 1])), DENIED);
}

#[test]
fn a_list_of_reads_binds_every_function_that_returns_values() {
    let read =
        "read = [\"c1/oven holding 30-40\", \"c1/oven tag 'fan'\", 'c1/* function 17', 'c2/*']";
    let rules = rules(&(station("hmi", &["*/*"]) + read), TAGS);
    for (pdu, expected) in [
        (READ, PASSES),
        (&[3, 0, 40, 0, 3], DENIED),
        (&[4, 0, 40, 0, 1], DENIED),
        (&[17], PASSES),
        (&[43, 14, 1, 0], DENIED),
        (&[23, 0, 40, 0, 2, 0, 0, 0, 1, 2, 0, 0], PASSES),
        (&[23, 0, 40, 0, 3, 0, 0, 0, 1, 2, 0, 0], DENIED),
        (&[24, 0, 40], DENIED),
        (&[20, 7, 6, 0, 1, 0, 0, 0, 1], DENIED),
    ] {
        assert_eq!(verdict(&rules, pdu), expected, "{pdu:?}");
        assert_eq!(["c2", "c3"].map(|cell| verdict_in(&rules, cell, to(1, pdu))), [PASSES, DENIED]);
    }
}

#[test]
fn a_stations_rights_end_at_its_time() {
    for until in ["1970-01-01T01:00:09+01:00", "'1970-01-01 00:00:09Z'"] {
        let rules =
            rules(&format!("{}until = {until}\nread = ['*/*']", station("laptop", &["*/*"])), "");
        for pdu in [READ, &set(0, &[0])] {
            let at = |time_us| verdict_in(&rules, "c1", Attempt { time_us, ..to(1, pdu) });
            assert_eq!([8_999_999, 9_000_000].map(at), [PASSES, DENIED]);
        }
        assert_eq!(Plant::parse(&rules.plant().to_toml(), "plant.toml").unwrap(), **rules.plant());
        assert!(rules.warnings()[0].contains("laptop ended at 1970-01-01T00:00:09Z"));
    }
    for until in ["2027-02-01", "2027-02-01T18:00:00", "'tomorrow'", "5"] {
        let error =
            try_rules(&format!("{}until = {until}", station("laptop", &["*/*"])), "").unwrap_err();
        assert!(error.contains("line 45: ") && error.contains("with a time and a zone"), "{error}");
    }
}

#[test]
fn a_wrong_rule_is_refused_with_its_place_and_its_cause() {
    for (rule, cause) in [
        ("h1/*", "h1 is a hall; begin the rule with \"hall h1/*\""),
        ("hall h9/*", "no cell has hall = \"h9\""),
        ("c1/oven holding 41 value 1500-2200", "write it like 150..220"),
        ("c1/oven holding 41 1500..2200", "For a limit, write"),
        ("c1/oven holding 41 value 9..1", "write the lower end first"),
        ("c1/oven holding 41 value 5..", "give both ends"),
        ("c1/oven holding 41 value 0..2.5", "name its tag"),
        ("c1/oven holding 41 value -1..40000", "and never 40000"),
        ("c1/oven coil 4 value 2", "a coil holds 0 to 1"),
        ("c1/oven input 4 value 2", "nothing writes to input 4"),
        ("c1/oven value 0..1", "needs an address or a tag"),
        ("c1/oven holding 40 value 9", "write one rule with 0..5 or 9"),
        ("c1/oven function 200", "is not a function"),
        ("c1/oven function 6/1", "is not a function"),
        ("c1/oven tag fan", "needs quotes"),
        ("c1/oven tag 'fan' 0,5..9", "no commas"),
        ("c1/oven tag 'fan' 0..9 step 1", "is not a range of values"),
        ("c1/oven tag 'fan' 0..nan", "is not a range of values"),
        ("c1/oven tag 'fan' value", "is not a range of values"),
        ("c1/oven tag 'fen'", "no tag there is named \"fen\""),
        ("c1/oven tag 'oven setpoint' 1500..22000", "holds -3276.8 to 3276.7"),
    ] {
        let text =
            station("hmi", &["c1/oven holding 40 value 0..5", rule]).replace("\", \"", "\",\n\"");
        let error = try_rules(&text, TAGS).expect_err(rule);
        let has_place =
            error.starts_with("plant.toml, line 45: ") || error.starts_with("station hmi: ");
        assert!(has_place && error.contains(rule) && error.contains(cause), "{error}");
    }
    let error =
        try_rules(&(station("hmi", &["*/*"]) + "read = ['*/* function 6']"), "").unwrap_err();
    assert!(error.contains("move it from `read` to `write`"), "{error}");
}

#[test]
fn each_kind_of_restriction_counts_as_narrower_where_it_bites() {
    let hmi =
        station("hmi", &["hall h1/* holding 0-41", "c2/oven tag 'fan' 0..9", "c3/* function 8"])
            + "read = ['hall h1/*']\nuntil = 2030-01-01T00:00:00Z";
    let before = rules(&hmi, TAGS);
    for (from, to, cells) in [
        ("0..9", "0..8", "c2"),
        ("function 8", "function 8/0", "c3"),
        ("['hall h1/*']", "['c2/*']", "c1"),
        ("2030", "2029", "c1 c2 c3"),
        ("150,220", "150,210", "c1 c2 c3"),
        ("\"c3/*", "\"c1/* holding 3 value 0\", \"c3/*", "c1"),
    ] {
        let after = rules(&hmi.replace(from, to), &TAGS.replace(from, to));
        assert_eq!(Vec::from_iter(after.cells_narrower_than(&before)).join(" "), cells, "{to}");
        assert!(before.cells_narrower_than(&after).is_empty(), "{to}");
    }
    let all = ["*/*", "c1/* unit 3 holding 0 value 0", "c1/* unit 4 coil 0"];
    let [bound, freed] = [&all[..2], &all].map(|write| rules(&station("hmi", write), ""));
    assert_eq!(Vec::from_iter(bound.cells_narrower_than(&freed)), ["c1"]);
    let rescaled = rules(&hmi, &TAGS.replace("uint16,,rpm", "uint16,2,rpm"));
    assert_eq!(Vec::from_iter(rescaled.cells_narrower_than(&before)), ["c2"]);
}

#[test]
fn the_chain_is_told_of_reads_ends_and_halls() {
    let before = rules(&station("hmi", &["hall h1/*"]), "");
    let terms = "read = ['c1/*']\nuntil = 2030-01-01T00:00:00Z";
    let mut after = Plant::clone(rules(&(station("hmi", &["hall h1/*"]) + terms), "").plant());
    after.cells[0].hall = None;
    let expected = [
        "hmi may no longer write hall h1/*",
        "hmi has its rights until 2030-01-01T00:00:00Z",
        "hmi needs a rule to read",
        "hmi may read c1/*",
    ];
    assert_eq!(after.rule_changes(before.plant(), "c1"), expected);
}

#[test]
fn an_exchange_of_ports_narrows_rights_even_if_the_floating_addresses_stay() {
    let [before, after] = [[6008, 6009], [6009, 6008]].map(|ports| {
        let controllers = [(8, ports[0]), (9, ports[1])].map(|(n, port)| {
            format!(
                "[[cell.controller]]\nname = 'fan{n}'\naddress = '10.0.2.{n}:502'\nport = {port}\n\
                 floating_address = '10.0.1.{n}'\n"
            )
        });
        rules(&(controllers.concat() + &station("hmi", &["c3/fan8"])), "")
    });
    assert_eq!(Vec::from_iter(after.cells_narrower_than(&before)), ["c3"]);
}
