//! What `draft-rules` and `diff` make of logged writes.

use std::sync::Arc;

use qgate_config::{Attempt, Caller, Draft, Rules, Trial};

use crate::limits::TAGS;
use crate::{DENIED, HOST, PASSES, rules, set, station, to, verdict, verdict_in};

/// The writes come a minute apart.
fn draft<'a>(rules: &'a Rules, writes: &[Vec<u8>]) -> Draft<'a> {
    let mut draft = Draft::new(rules);
    for (minute, pdu) in (0..).zip(writes) {
        let attempt = Attempt { time_us: minute * 60_000_000, ..to(1, pdu) };
        draft.add_write(Caller::Host(HOST.parse().unwrap()), ["c1", "oven"], attempt, 1);
    }
    draft
}

#[test]
fn a_draft_shows_counts_times_and_ranges_and_names_a_diagnostic_by_its_function() {
    let open = rules("", TAGS);
    let writes = [set(38, &[3, 3, 1800]), set(38, &[65_533, 65_533, 1825]), vec![8, 0, 0, 1, 2]];
    let mut draft = draft(&open, &writes);
    draft.add_reader("c2", &Draft::reader_note(Caller::Host(HOST.parse().unwrap()), "oven", None));
    let expected = r#"[[station]]
name = "host-10.0.3.7"
hosts = ["10.0.3.7"]
write = [
    "c1/oven unit 1 function 8/0",  # once, at 1970-01-01T00:02Z
    "c1/oven unit 1 holding 38-40",  # 2 times, from 1970-01-01T00:00Z to 1970-01-01T00:01Z
    # "c1/oven unit 1 holding 38-39 value -3..3",
    # "c1/oven unit 1 tag 'oven setpoint' 180..182.5",  # °C
]
# read = [
#     "c2/oven",
# ]
"#;
    assert_eq!(draft.to_toml(false), expected);
    let [loose, tight] = [false, true].map(|is_tight| rules(&draft.to_toml(is_tight), TAGS));
    assert_eq!(verdict(&loose, &set(41, &[0])), DENIED);
    assert_eq!(verdict(&loose, &set(40, &[1826])), PASSES);
    assert_eq!(verdict(&tight, &set(40, &[1826])), "oven setpoint 182.6 °C, limit 182.5");
    assert_eq!(verdict(&tight, &[3, 0, 0, 0, 1]), DENIED);
}

#[test]
fn a_draft_lifts_no_limit_no_end_and_no_list_of_reads() {
    let hmi =
        station("hmi", &["c1/oven tag 'fan' 0..9"]) + "read = []\nuntil = 1970-01-01T00:03:00Z\n";
    let before = rules(&hmi, TAGS);
    let writes = [set(41, &[10]), set(41, &[99]), set(40, &[1800, 5]), set(41, &[1])];
    let (mut draft, read) = (draft(&before, &writes), [3, 0, 5, 0, 2]);
    let note = Draft::reader_note(Caller::Host(HOST.parse().unwrap()), "oven", Some(to(1, &read)));
    draft.add_reader("c1", &note);
    let expected = [
        "c1/oven: 10.0.3.7 broke the limit fan 0..9 rpm with 10 rpm to 99 rpm",
        "c1/oven: 10.0.3.7 wrote after its rights had ended",
    ];
    assert_eq!(draft.objections(), expected);

    let after = rules(&(hmi + &draft.to_toml(false)), TAGS);
    assert_eq!([&writes[2][..], &read].map(|pdu| verdict(&after, pdu)), [PASSES; 2]);
    assert_eq!(verdict(&after, &set(40, &[1800, 10])), "fan 10 rpm, limit 9");
    assert_eq!(verdict(&after, &[3, 0, 5, 0, 3]), DENIED);
    assert_eq!(
        verdict_in(&after, "c1", Attempt { time_us: 180_000_000, ..to(1, &writes[2]) }),
        DENIED
    );
    let mut again = self::draft(&after, &writes);
    again.add_reader("c1", &note);
    assert_eq!(again.to_toml(false), "");
}

#[test]
fn a_trial_counts_what_a_new_limit_would_have_refused() {
    let [old, new] = [TAGS, &TAGS.replace("220", "200")].map(|tags| Arc::new(rules("", tags)));
    let mut trial = Trial::new(old, new);
    for value in [1800, 2001, 2150, 2100, 9999] {
        trial.add_write(
            Caller::Host(HOST.parse().unwrap()),
            &"c1".into(),
            "oven",
            to(1, &set(40, &[value])),
        );
    }
    let expected = "c1/oven: 10.0.3.7 would have broken the limit oven setpoint 150..200 °C with \
                    200.1 °C to 215.0 °C, 3 times";
    assert_eq!(Vec::from_iter(trial.findings()), [expected]);
}

#[test]
fn a_draft_gives_back_no_right_that_has_ended() {
    let ended =
        station("guest", &["c1/oven holding 7-9 value 1..5"]) + "until = 1969-01-01T00:00:00Z\n";
    let stations = station("viewers", &[""; 0]) + &ended;
    let text = draft(&rules(&stations, TAGS), &[set(6, &[0, 1])]).to_toml(false);
    let after = rules(&(stations + &text), TAGS);
    assert_eq!(verdict(&after, &set(6, &[0, 1])), PASSES);
    assert_ne!(verdict(&after, &set(7, &[6])), PASSES);
    assert_eq!(verdict(&after, &set(8, &[1])), DENIED);
}

#[test]
fn a_tight_draft_allows_what_it_saw_of_two_tags_with_one_name() {
    let tags = "Name,Controller,Address\nspare,oven,40\nSpare,oven,41\n";
    let writes = [set(40, &[1800]), set(41, &[600])];
    let after = rules(&draft(&rules("", tags), &writes).to_toml(true), tags);
    assert_eq!(writes.map(|pdu| verdict(&after, &pdu)), [PASSES; 2]);
}

#[test]
fn a_trial_finds_the_rights_that_go_with_a_hall_or_a_name() {
    let changes: [(_, fn(&mut qgate_config::Cell)); 2] = [
        ("hall h1/*", |cell| cell.hall = Some("h9".into())),
        ("*/oven", |cell| cell.controllers[0].name = "kiln".into()),
    ];
    for (rule, change) in changes {
        let old = rules(&station("hmi", &[rule]), "Name,Controller,Address\nt,oven,1\n");
        let mut plant = (**old.plant()).clone();
        change(&mut plant.cells[0]);
        let new = Rules::new(plant, Some(old.tags_text().as_bytes())).unwrap();
        assert!(new.cells_narrower_than(&old).contains("c1"), "{rule}");
        let (mut trial, pdu) = (Trial::new(old.into(), new.into()), set(40, &[1]));
        trial.add_write(Caller::Host(HOST.parse().unwrap()), &"c1".into(), "oven", to(1, &pdu));
        assert!(trial.findings().eq(["c1: hmi loses oven holding 40, which it wrote once"]));
    }
}
