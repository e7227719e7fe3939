//! Who may read, and who may write what.

use qgate_config::{Attempt, Caller, Draft, Node, Plant, PlantError, RuleMode, Rules};
use qgate_modbus::{Span, Table};

const PLANT: &str = include_str!("plant.toml");
const STATIONS: &str = r#"
[[station]]
name = "batch"
hosts = ["10.0.3.7", "10.0.4.0/24"]
write = ["paint/oven holding 40-59", "paint/oven holding 65530-65535", "*/mixer unit 3"]

[[station]]
name = "historian"
hosts = ["10.0.3.8", "fd00::/64"]

[[station]]
name = "engineer"
hosts = ["10.0.4.9"]
write = ["paint/*"]
"#;
const READ: &[u8] = &[3, 0, 0, 0, 1];
const VENDOR: &[u8] = &[90, 0, 40];

fn parse(stations: &str) -> Result<Plant, PlantError> {
    Plant::parse(&format!("{PLANT}{stations}"), "plant.toml")
}

fn rules(plant: &Plant) -> Rules {
    Rules::new(plant.clone(), None).unwrap()
}

fn attempt(unit: u8, pdu: &[u8]) -> Attempt<'_> {
    Attempt { unit, pdu, time_us: 0 }
}

fn admits(plant: &Plant, host: &str, (name, unit): (&str, u8), pdu: &[u8]) -> bool {
    let controller = plant.cells[0].controller(name).unwrap();
    let grant = rules(plant).grant(Caller::Host(host.parse().unwrap()), "paint", name);
    grant.judge(controller, controller.classify(pdu).unwrap(), attempt(unit, pdu)).is_ok()
}

#[test]
fn a_node_needs_probes_unless_its_writers_are_on_its_machine_or_listed() {
    let needs = |host: &str, listed: &[&str], stations| {
        let mut plant = parse(stations).unwrap();
        plant.unprobed_hosts = listed.iter().map(|it| it.parse().unwrap()).collect();
        plant.needs_probes(&Node { host: host.into(), ..Node::default() })
    };
    assert!(needs("10.0.0.1", &[], "") && needs("node-a.plant", &[], STATIONS));
    assert!(!needs("127.0.1.1", &[], STATIONS) && !needs("localhost", &[], ""));
    assert!(needs("10.0.0.1", &["10.0.3.7", "10.0.4.9"], STATIONS));
    assert!(!needs("10.0.0.1", &["10.0.3.7", "10.0.4.0/23"], STATIONS));
    assert!(!needs("10.0.0.1", &["10.0.3.7"], ""));
}

#[test]
fn a_plant_is_asked_for_timeouts_until_each_controller_or_each_writer_states_one() {
    let is_asked = |top: &str, stations: &str| {
        let plant = Plant::parse(&format!("{top}\n{PLANT}{stations}"), "plant.toml").unwrap();
        plant.question_about_timeouts().is_some()
    };
    let stated = |count| STATIONS.replacen("write =", "station_timeout_ms = 900\nwrite =", count);
    assert!(is_asked("", "") && is_asked("", &stated(1)));
    assert!(!is_asked("station_timeout_ms = 500", "") && !is_asked("", &stated(2)));
}

#[test]
fn a_stations_own_on_failover_overrides_the_plants_and_a_disagreement_resets() {
    use qgate_config::OnFailover::{Keep, Reset};
    let parse = |top: &str, stations: &[(&str, &str)]| {
        let mut text = format!("on_failover = {top:?}\n{PLANT}");
        for (number, (hosts, own)) in stations.iter().enumerate() {
            text += &format!("[[station]]\nname = 's{number}'\nhosts = [{hosts:?}]\n");
            text += &format!("on_failover = {own:?}\n");
        }
        Plant::parse(&text, "plant.toml")
    };
    let of = |top, stations| {
        let host = qgate_config::Caller::Host([10, 0, 3, 7].into());
        parse(top, stations).unwrap().on_failover(host)
    };
    assert_eq!([of("keep", &[]), of("reset", &[])], [Keep, Reset]);
    assert_eq!(of("reset", &[("10.0.3.7", "keep")]), Keep);
    assert_eq!(of("keep", &[("10.0.3.8", "reset")]), Keep);
    assert_eq!(of("keep", &[("10.0.3.7", "keep"), ("10.0.3.0/24", "reset")]), Reset);
    assert!(parse("hold", &[]).unwrap_err().to_string().contains("keep"));
}

/// Function 16, with `width` bytes to a register.
fn registers(start: u16, count: u8, width: u8) -> Vec<u8> {
    let ([high, low], bytes) = (start.to_be_bytes(), count * width);
    [vec![16, high, low, 0, count, bytes], vec![0; bytes.into()]].concat()
}

#[test]
fn a_host_gets_what_its_stations_are_given_and_no_more() {
    let (plant, write) = (parse(STATIONS).unwrap(), registers(40, 1, 2));
    for (host, expected) in [
        ("10.0.3.6", [false, false, false]),
        ("10.0.3.8", [true, false, false]),
        ("fd00::5", [true, false, false]),
        ("10.0.4.200", [true, true, false]),
        ("::ffff:10.0.3.7", [true, true, false]),
        ("10.0.4.9", [true, true, true]),
    ] {
        let admitted = [READ, &write, VENDOR].map(|pdu| admits(&plant, host, ("oven", 1), pdu));
        assert_eq!(admitted, expected, "{host}");
    }
    assert!(admits(&parse("").unwrap(), "10.0.3.6", ("oven", 1), VENDOR));
    assert!(admits(&plant, "10.0.3.7", ("mixer", 3), VENDOR));
    assert!(!admits(&plant, "10.0.3.7", ("mixer", 4), &write));
}

#[test]
fn a_range_admits_only_what_lies_wholly_inside_it() {
    let plant = parse(STATIONS).unwrap();
    for (pdu, expected) in [
        (registers(40, 20, 2), true),
        (registers(39, 2, 2), false),
        (registers(59, 2, 2), false),
        (registers(58, 1, 4), true),
        (registers(59, 1, 4), false),
        (registers(65_535, 1, 2), true),
        (registers(65_535, 2, 2), false),
        (vec![22, 0, 59, 0, 0, 0, 0], true),
        (vec![23, 0, 0, 0, 9, 0, 40, 0, 1, 2, 0, 0], true),
        (vec![23, 0, 40, 0, 1, 0, 60, 0, 1, 2, 0, 0], false),
        (vec![5, 0, 40, 0xFF, 0], false),
        (vec![8, 0, 1, 0, 0], false),
    ] {
        assert_eq!(admits(&plant, "10.0.3.7", ("oven", 1), &pdu), expected, "{pdu:?}");
    }
}

#[test]
fn a_read_with_effects_needs_a_rule_like_a_write() {
    let plant = parse(&STATIONS.replace("*/mixer unit 3", "paint/mixer input 100-109")).unwrap();
    let reads = |host, count| admits(&plant, host, ("mixer", 1), &[4, 0, 100, 0, count]);
    assert!(reads("10.0.3.7", 10) && !reads("10.0.3.7", 11) && !reads("10.0.3.8", 1));
}

#[test]
fn a_read_that_wraps_around_into_a_logged_range_needs_a_rule() {
    let mut plant = parse(STATIONS).unwrap();
    let oven = &mut plant.cells[0].controllers[0];
    oven.logged_reads = vec![Span::new(Table::HoldingRegisters, 2, 2)];
    for (count, expected) in [(4, true), (5, false)] {
        let read = [3, 0xff, 0xfe, 0, count];
        let both = [23, 0xff, 0xfe, 0, count, 0, 40, 0, 1, 2, 0, 0];
        assert_eq!(admits(&plant, "10.0.3.8", ("oven", 1), &read), expected);
        assert_eq!(admits(&plant, "10.0.3.7", ("oven", 1), &both), expected);
    }
}

#[test]
fn enron_s_function_6_with_four_bytes_counts_as_two_registers() {
    let mut plant = parse(STATIONS).unwrap();
    plant.cells[0].controllers[0].enron = true;
    let writes = |address| admits(&plant, "10.0.3.7", ("oven", 1), &[6, 0, address, 1, 2, 3, 4]);
    assert!(writes(58) && !writes(59));
}

#[test]
fn a_mistake_in_a_rule_is_refused_with_its_line() {
    for (from, to, line, cure) in [
        ("10.0.4.0/24", "10.0.4.7/24", 39, "write \"10.0.4.7\" or \"10.0.4.0/24\""),
        ("10.0.3.7", "10.0.3.07", 39, "not an IP address"),
        ("10.0.3.7", "batch.example", 39, "not an IP address"),
        ("paint/oven", "paint/Oven", 40, "no controller there is named \"Oven\""),
        ("paint/oven", "pain/oven", 40, "no cell is named"),
        ("paint/oven", "oven", 40, "is not a rule"),
        ("40-59", "40 59", 40, "not a range"),
        ("unit 3", "unit 300", 40, "is not a rule"),
        ("hosts = [\"10.0.4.9\"]", "hosts = []", 48, "missing or empty"),
        ("engineer", "Batch", 47, "duplicate name"),
    ] {
        let message = parse(&STATIONS.replacen(from, to, 1)).expect_err(to).to_string();
        assert!(message.contains(&format!("line {line}:")) && message.contains(cure), "{message}");
    }
}

#[test]
fn rules_are_written_back_and_fingerprinted() {
    let plant = parse(STATIONS).unwrap();
    assert_eq!(Plant::parse(&plant.to_toml(), "plant.toml").unwrap(), plant);
    assert_ne!(parse(&STATIONS.replace("-59", "-60")).unwrap().fingerprint(), plant.fingerprint());
}

#[test]
fn a_change_is_told_to_the_cells_that_it_concerns() {
    let before = parse(STATIONS).unwrap();
    let after = parse(&STATIONS.replace("-59", "-60").replace("3.8", "3.9")).unwrap();
    let hosts = ["historian loses host 10.0.3.8", "historian gains host 10.0.3.9"];
    let rules = ["no longer write paint/oven holding 40-59", "write paint/oven holding 40-60"]
        .map(|change| format!("batch may {change}"));
    assert_eq!(after.rule_changes(&before, "cure"), hosts);
    assert_eq!(after.rule_changes(&before, "paint"), [&rules[0], hosts[0], &rules[1], hosts[1]]);
    assert!(after.rule_changes(&after, "paint").is_empty());
    let lifted = parse("").unwrap().rule_changes(&before, "paint");
    assert_eq!(lifted, ["every host may now read and write"]);
}

#[test]
fn a_cell_that_only_reports_is_not_said_to_keep_anyone_out() {
    let (before, mut after) = (parse("").unwrap(), parse(STATIONS).unwrap());
    after.cells[0].rules = RuleMode::Report;
    let [paint, cure] = ["paint", "cure"].map(|cell| after.rule_changes(&before, cell).remove(0));
    assert_eq!(paint, "hosts of no listed station are reported");
    assert_eq!(cure, "only listed stations get through");
    assert!(after.rules_in_words("paint").contains(&paint));
}

#[test]
fn a_draft_allows_what_was_seen_and_nothing_beside_it() {
    let open = rules(&parse("").unwrap());
    let mut draft = Draft::new(&open);
    let writes =
        [registers(40, 10, 2), registers(42, 1, 2), registers(50, 2, 2), registers(53, 1, 2)];
    for host in ["10.0.3.1", "10.0.3.2"] {
        for pdu in &writes {
            draft.add_write(
                Caller::Host(host.parse().unwrap()),
                ["paint", "oven"],
                attempt(1, pdu),
                1,
            );
        }
    }
    draft.add_write(
        Caller::Host("fd00::1".parse().unwrap()),
        ["paint", "mixer"],
        attempt(2, VENDOR),
        1,
    );
    draft.add_write(
        Caller::Host("10.0.3.3".parse().unwrap()),
        ["paint", "removed"],
        attempt(1, VENDOR),
        1,
    );

    let plant = parse(&draft.to_toml(false)).unwrap();
    assert_eq!(plant.stations.iter().map(|it| it.hosts.len()).collect::<Vec<_>>(), [2, 1]);
    assert_eq!(plant.stations[0].write.len(), 2);
    assert!(writes.iter().all(|pdu| admits(&plant, "10.0.3.2", ("oven", 1), pdu)));
    assert!(!admits(&plant, "10.0.3.2", ("oven", 1), &registers(52, 1, 2)));
    assert!(admits(&plant, "fd00::1", ("mixer", 2), VENDOR));
    assert!(!admits(&plant, "fd00::1", ("mixer", 1), VENDOR));
}

#[test]
fn rules_are_narrower_only_if_some_host_loses_something() {
    let with = |stations: &[(&str, &str)]| {
        let section = |(n, (hosts, write)): (usize, &(&str, &str))| {
            format!("[[station]]\nname = 's{n}'\nhosts = ['{hosts}']\nwrite = [{write}]\n")
        };
        let sections: String = stations.iter().enumerate().map(section).collect();
        rules(&parse(&format!("\n{sections}")).unwrap())
    };
    let before = with(&[("10.0.3.7", "'*/* unit 1 holding 5-9'"), ("10.0.4.0/24", "")]);
    let cases: [(&[_], _); 7] = [
        (&[], false),
        (&[("10.0.0.0/16", "'*/* holding 0-9'")], false),
        (&[("10.0.4.0/24", ""), ("10.0.3.7", "'*/*'")], false),
        (&[("10.0.0.0/16", "'*/* holding 6-9'")], true),
        (&[("10.0.0.0/16", "'*/* unit 2'")], true),
        (&[("10.0.0.0/16", "'*/oven'")], true),
        (&[("10.0.3.7", "'*/*'"), ("10.0.4.0/25", "")], true),
    ];
    for (stations, is_narrower) in cases {
        let cells = with(stations).cells_narrower_than(&before);
        assert_eq!(!cells.is_empty(), is_narrower, "{stations:?}");
    }
    assert!(!before.cells_narrower_than(&with(&[])).is_empty());
}

#[test]
fn a_role_has_the_rights_of_its_stations_and_its_loss_is_a_narrowing() {
    let with = |role: &str| {
        let station = format!("[[station]]\nname = 'shift'\nwrite = ['paint/*']\n{role}\n");
        Plant::parse(&format!("station_ca = 'ca.pem'\n{PLANT}{STATIONS}{station}"), "plant.toml")
    };
    let [named, empty] = ["role = 'operator'", "role = ''"].map(|it| rules(&with(it).unwrap()));
    let known = |rules: &Rules| {
        ["operator", "Operator", ""]
            .map(|it| !rules.grant(Caller::Role(it), "paint", "oven").is_nothing())
    };
    assert_eq!([known(&named), known(&empty)], [[true, false, false], [false, false, true]]);
    assert!(empty.cells_narrower_than(&named).contains("paint"));
    let changes = empty.plant().rule_changes(named.plant(), "paint");
    assert_eq!(changes, ["shift loses role \"operator\"", "shift gains role \"\""]);

    let both = with("role = 'operator'\nhosts = ['10.0.3.1']").unwrap_err();
    assert!(both.to_string().contains("make two stations"));
    let without_authority = parse("[[station]]\nname = 'shift'\nrole = 'operator'").unwrap_err();
    assert!(without_authority.to_string().contains("put station_ca ="));
}
