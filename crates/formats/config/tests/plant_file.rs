//! What a plant file means, and what its author is told about each mistake.

use qgate_config::{Plant, PlantError};
use qgate_modbus::Access;

const PLANT: &str = include_str!("plant.toml");

fn edited(from: &str, to: &str) -> Result<Plant, PlantError> {
    assert!(PLANT.contains(from));
    Plant::parse(&PLANT.replacen(from, to, 1), "site/plant.toml")
}

fn plant() -> Plant {
    edited("", "").unwrap()
}

#[test]
fn a_device_with_keep_alive_reads_has_no_commander_whose_loss_ends_its_connection() {
    for (line, count) in
        [("", None), ("commanded_by = []", Some(0)), ("keep_alive_ms = 9", Some(0))]
    {
        let plant = edited("6002", &format!("6002\n{line}")).unwrap();
        let controller = &plant.cells[0].controllers[1];
        assert_eq!(plant.commanders(controller).map(Iterator::count), count, "{line}");
    }
}

#[test]
fn each_mistake_names_its_line_and_its_cure() {
    let cases = [
        ("deadline_ms", "deadline", 1, "unknown key `deadline`, expected one of `deadline_ms`"),
        ("= 50", "= 0", 1, "use a number from 5 to 10000"),
        ("= 50", "= \"50\"", 1, "in plain digits, without quotes"),
        ("= 50", "= 50\nfence = \"no\"", 2, "expected one of `auto`, `on`, `off`"),
        ("name = \"b\"", "name = \"A\"", 10, "duplicate name"),
        ("name = \"b\"", "name = \"../b\"", 10, "can't be a name"),
        ("name = \"b\"", "name = b", 10, "must be quoted"),
        ("host = \"10.0.1.2\"\n", "", 9, "`host` is missing"),
        ("10.0.1.2", "10.0.1.2:7400", 11, "with no port"),
        ("10.0.1.2", "10.0.1.010", 11, "give its IP address or name"),
        ("10.0.1.2", "10.0.1.1", 12, "already used by the peer_port of a"),
        ("10.0.1.2", "10.0.1.0x2", 11, "give its IP address or name"),
        ("10.0.1.2", "Gate-C.example.", 18, "already used by the peer_port of b"),
        ("7401", "74010", 7, "up to 65535"),
        ("6002", "6002\ntls_port = 6802", 35, "put station_ca ="),
        ("6002", "6002\nwatchdog_ms = 900", 35, "name the station that feeds it"),
        ("6002", "6002\ntls_port = 6001", 35, "already used by paint/oven"),
        ("6002", "6002\nmax_in_flight = 2\nprotocol = \"udp\"", 35, "over UDP, one request"),
        ("[[cell]]", "[cell]", 21, "needs double brackets"),
        (", \"c\"]", "]", 24, "list exactly three"),
        (", \"c\"]", ", \"c\", \"d\"]", 24, "list exactly three"),
        ("\"c\"]", "\"a\"]", 24, "three different nodes"),
        ("\"c\"]", "\"d\"]", 24, "no node is named \"d\""),
        ("\"mixer\"", "\"oven\"", 32, "another controller in this cell"),
        ("10.0.2.2:502", "10.0.2.2", 33, "write it like \"10.0.2.1:502\""),
        ("10.0.2.2:502", "10.0.1.2:6001", 33, "give the real device's address"),
        ("10.0.2.2:502", "GATE-C.example:6001", 33, "give the real device's address"),
        ("10.0.2.2:502", "[::ffff:10.0.1.2]:6001", 33, "give the real device's address"),
        ("10.0.2.2:502", "localhost:6002", 33, "give the real device's address"),
        ("10.0.2.2:502", "0.0.0.0:7401", 33, "give the real device's address"),
        ("10.0.2.2:502", "[fe80::1%2]:502", 33, "without a zone"),
        ("6002", "6001", 34, "already used by paint/oven on node a"),
        ("6002", "7401", 34, "already used by the admin_port of a"),
        ("6002", "6002\nport = 6003", 35, "set twice"),
        ("6002", "6002\nfixed_transaction = 0\nmax_in_flight = 2", 36, "set max_in_flight = 1"),
        ("6002", "6002\nfloating_address = \"10.0.2.1\"", 35, "not free"),
        ("6002", "502\nfloating_address = \"10.0.3.1\"", 35, "already listens on port 502"),
        ("= 50", "= 50\ntransit_max_ms = 0", 2, "use a number from 1 to"),
        ("6002", "6002\ndeadline_ms = 4", 35, "use a number from 5 to 10000"),
        ("6002", "6002\ncommanded_by = [\"bach\"]", 35, "no station is named \"bach\""),
        ("6002", "6002\nkeep_alive_ms = 9\nidle_close_ms = 5", 36, "remove one"),
        ("hall = \"h1\"", "source_address = \"10.0.2.2\"", 23, "not free"),
        ("hall = \"h1\"", "source_address = \"10.0.1.1\"", 23, "not free"),
        ("hall = \"h1\"", "source_address = \"fd00::9\"", 23, "use IPv4 for both"),
        ("port = 6002", "port\u{a0}= 6002", 34, "column 5 holds a non-breaking"),
        ("\"mixer\"", "\u{201c}mixer\u{201d}", 32, "a curly quotation mark"),
        ("\"mixer\"", "\"mixer\u{200b}\"", 32, "an invisible character"),
        ("6002", "6001 # \u{a0}", 34, "already used"),
        ("input 100-119", "input 119-100", 35, "like \"holding 40\""),
        ("input 100-119", "holding 0", 35, "set probe to a harmless address"),
    ];
    for (from, to, line, cure) in cases {
        let message = edited(from, to).expect_err(to).to_string();
        assert!(message.starts_with(&format!("site/plant.toml, line {line}: ")), "{to}: {message}");
        assert!(message.contains(cure), "{to}: {message}");
    }
    assert!(Plant::parse("", "plant.toml").unwrap_err().to_string().contains("add a [[cell]]"));
}

#[test]
fn each_request_has_one_length() {
    let with = |list| edited("port = 6001", &format!("port = 6001\nrequest_lengths = [{list}]"));
    let sound = "{ begins = [65, 1], bytes = 3, counted = true }, { begins = [65, 2], bytes = 2 }, \
                 { begins = [8, 0, 0], bytes = 7 }, { begins = [43, 13], bytes = 9 }";
    assert_eq!(with(sound).unwrap().cells[0].controllers[0].request_lengths.len(), 4);
    for (list, cure) in [
        ("{ begins = [], bytes = 1 }", "needs a function code"),
        ("{ begins = [193], bytes = 1 }", "needs a function code"),
        ("{ begins = [6], bytes = 7 }", "a request of the standard"),
        ("{ begins = [43], bytes = 7 }", "add its next byte"),
        ("{ begins = [65], bytes = 1, counted = true }", "from 2 to 253"),
        ("{ begins = [65], bytes = 254 }", "from 1 to 253"),
        ("{ begins = [65], bytes = 4 }, { begins = [65, 1], bytes = 5 }", "tell them apart"),
    ] {
        let message = with(list).expect_err(list).to_string();
        assert!(message.contains(cure), "{list}: {message}");
    }
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let text = format!("\u{feff}{}", PLANT.replace('\n', "\r\n"));
    assert_eq!(Plant::parse(&text, "site/plant.toml").unwrap(), plant());
    let error = Plant::parse(&text.replace("6002", "6001"), "plant.toml").unwrap_err();
    assert!(error.to_string().contains("line 34"));
}

#[test]
fn a_file_in_another_encoding_reads_the_same() {
    let (text, file) = (format!("# Rührwerk\n{PLANT}"), tempfile::NamedTempFile::new().unwrap());
    let utf16 = format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [utf16, Vec::from_iter(text.chars().map(|latin_1| latin_1 as u8))] {
        std::fs::write(&file, bytes).unwrap();
        assert_eq!(Plant::load(&file).unwrap().fingerprint(), plant().fingerprint());
    }
}

#[test]
fn a_node_with_an_ipv6_host_listens_there() {
    let nodes = edited("10.0.1.2", "fd00::2").unwrap().nodes;
    assert_eq!(nodes[0].listen_address(7400).to_string(), "0.0.0.0:7400");
    assert_eq!(nodes[1].listen_address(7400).to_string(), "[::]:7400");
}

#[test]
fn a_device_that_is_listed_twice_is_reported_however_it_is_spelled() {
    let warnings = edited("10.0.2.2:502", "[::ffff:10.0.2.1]:502").unwrap().warnings();
    assert!(warnings[0].starts_with("paint/mixer has the same address as paint/oven"));
}

/// Bug 1384.
#[test]
fn a_device_s_only_connection_needs_a_way_to_be_freed() {
    let count = |cell: &str, controller: &str| {
        let text = PLANT.replacen("6001", &format!("6001\n{controller}"), 1);
        let text = text.replacen("[[cell]]", &format!("[[cell]]\n{cell}"), 1);
        Plant::parse(&text, "plant.toml").unwrap().unprotected_connections().len()
    };
    let (source, one) = ("source_address = '10.0.2.200'", "max_connections = 1");
    assert_eq!(count("", one), 1);
    assert_eq!(count(source, &format!("{one}\nuse_source_address = false")), 1);
    assert_eq!(count(source, one), 0);
    assert_eq!(count("", &format!("{one}\nidle_close_ms = 500")), 1);
    assert_eq!(count("", "max_connections = 2"), 0);
}

#[test]
fn keys_are_found_beside_the_file() {
    assert_eq!(plant().keys.to_str(), Some("site/keys"));
    assert_eq!(edited("", "keys = \"/etc/k\"\n").unwrap().keys.to_str(), Some("/etc/k"));
}

#[test]
fn the_fingerprint_follows_meaning_not_spelling() {
    let fingerprint = plant().fingerprint();
    for (from, to) in [
        ("deadline_ms = 50", "# The default deadline.\nkeys = \"elsewhere\""),
        ("6001", "6_001\ntimeout_ms = 1000"),
    ] {
        assert_eq!(edited(from, to).unwrap().fingerprint(), fingerprint);
    }
    for (from, to) in [("= 50", "= 51"), ("6001", "6003"), ("\"a\", \"b\"", "\"b\", \"a\"")] {
        assert_ne!(edited(from, to).unwrap().fingerprint(), fingerprint);
    }
    let reread = Plant::parse(&plant().to_toml(), "plant.toml").unwrap();
    assert_eq!(reread, plant());
}

/// Nodes of different releases compare fingerprints during an upgrade.
#[test]
fn a_file_of_release_0_1_keeps_its_fingerprint() {
    assert_eq!(plant().fingerprint().to_string(), "122995693112");
}

#[test]
fn a_floating_address_may_be_the_devices_own() {
    assert!(edited("6002", "6002\nfloating_address = \"10.0.2.2\"").is_ok());
}

#[test]
fn a_controller_may_have_its_own_deadline() {
    let plant = edited("6002", "6002\ndeadline_ms = 400").unwrap();
    let deadlines = plant.cells[0].controllers.iter().map(|c| plant.deadline_of(c).as_millis());
    assert!(deadlines.eq([50, 400]));
    assert_eq!(Plant::parse(&plant.to_toml(), "site/plant.toml").unwrap().cells, plant.cells);
}

#[test]
fn a_read_with_side_effects_is_gated() {
    let mixer = &plant().cells[0].controllers[1];
    assert_eq!(mixer.classify(&[4, 0, 90, 0, 10]), Ok(Access::Read));
    assert_eq!(mixer.classify(&[4, 0, 90, 0, 11]), Ok(Access::Write));
    assert_eq!(mixer.classify(&[3, 0, 90, 0, 11]), Ok(Access::Read));
}

#[test]
fn a_gap_that_outlasts_the_deadline_is_reported() {
    assert!(edited("6001", "6001\ngap_ms = 10").unwrap().warnings().is_empty());
    let warnings = edited("6001", "6001\nbaud = 9600").unwrap().warnings();
    assert!(warnings[0].ends_with("give this controller deadline_ms = 200"), "{warnings:?}");
    assert!(edited("6001", "6001\nbaud = 9600\ndeadline_ms = 200").unwrap().warnings().is_empty());
    let warnings = edited("6001", "6001\ngap_ms = 50").unwrap().warnings();
    assert!(warnings[0].starts_with("paint/oven: gap_ms = 50 makes deadline_ms = 50 unreachable"));
}

#[test]
fn a_controller_whose_answers_may_be_late_is_told_to_state_its_stations_timeout() {
    for slow in ["settle_ms = 500", "protocol = 'rtu-over-tcp'\ndeadline_ms = 500"] {
        let warnings = |more| edited("6001", &format!("6001\n{slow}\n{more}")).unwrap().warnings();
        assert!(warnings("")[0].ends_with("station_timeout_ms = 1000"), "{:?}", warnings(""));
        assert!(warnings("station_timeout_ms = 1000").is_empty());
    }
}

#[test]
fn a_plant_past_a_limit_is_refused_by_that_limit() {
    let with_cells = |count| {
        let cell = |n| format!("[[cell]]\nname = 'c{n}'\nnodes = ['a', 'b', 'c']\n");
        Plant::parse(&(PLANT.to_owned() + &(1..count).map(cell).collect::<String>()), "plant.toml")
    };
    assert!(with_cells(2048).is_ok());
    assert!(with_cells(2049).unwrap_err().to_string().contains("2048 cells on a node"));
    assert!(with_cells(25_000).unwrap_err().to_string().contains("4096 cells in a plant"));
    let dense = Plant::parse(&format!("cell = [{}]", "{},".repeat(1_000_000)), "plant.toml");
    assert!(dense.unwrap_err().to_string().contains("300000 headings, settings and list entries"));
    let endless = Plant::load("/dev/zero").unwrap_err().to_string();
    assert!(endless.contains("the limit of 4 MiB"), "{endless}");
}
