//! No setting can change without a sentence that names it.

use std::collections::BTreeSet;

use qgate_config::Plant;
use toml::{Table, Value};

const PLANT: &str = r#"
station_ca = "ca.pem"
node = [
    { name = "a", host = "10.0.0.1", peer_port = 7400, admin_port = 7401 },
    { name = "b", host = "10.0.0.2", peer_port = 7400, admin_port = 7401 },
    { name = "c", host = "10.0.0.3", peer_port = 7400, admin_port = 7401 },
]
station = [{ name = "hmi", hosts = ["10.0.3.7"] }]
[[cell]]
name = "paint"
nodes = ["a", "b", "c"]
controller = [{ name = "oven", address = "10.0.1.1:502", port = 6001, floating_address = "10.0.1.1" }]
"#;

/// Each setting is tried with all of these.
const VALUES: &str = r#"all = [
    true, false, 0, 2, 70, 9600, 2099-01-01T00:00:00Z, "other", "10.9.9.9", "10.9.9.9:502", "holding 7",
    "/mnt", "off", "report", "exception", "order", "rtu-over-tcp", ["holding 7"], ["paint/oven"],
    ["10.9.9.9"], ["c", "b", "a"], ["10.9.9.9 udp 123"], [{ tcp = 80, stations = ["hmi"] }],
    "keep", "reset", "answer", ["hmi"], [{ begins = [65], bytes = 5 }],
    [{ start = "holding 100 value 1", after = "holding 0-9" }],
]"#;

fn with(section: &[&str], key: &str, value: &Value) -> Result<Plant, String> {
    let mut root: Table = PLANT.parse().unwrap();
    let table = section.iter().fold(&mut root, |it, &name| it[name][0].as_table_mut().unwrap());
    table.insert(key.into(), value.clone());
    if key == "watchdog_ms" && value.as_integer() != Some(0) {
        table.insert("commanded_by".into(), vec!["hmi"].into());
    }
    // A role stands in the place of hosts.
    table.retain(|other, _| (key, other) != ("role", "hosts"));
    Plant::parse(&root.to_string(), "plant.toml").map_err(|error| error.to_string())
}

#[test]
fn every_setting_is_named_when_it_is_made_and_when_it_is_undone() {
    let (plain, values) =
        (Plant::parse(PLANT, "plant.toml").unwrap(), VALUES.parse::<Table>().unwrap());
    let mut untried = BTreeSet::new();
    for section in [&[][..], &["node"], &["cell"], &["cell", "controller"], &["station"]] {
        // The complaint about an unknown key lists all the known ones.
        let complaint = with(section, "unknown", &true.into()).unwrap_err();
        for key in complaint.split('`').skip(3).step_by(2) {
            let name = [section, &[key]].concat().join(".");
            untried.insert(name.clone());
            let plants =
                values["all"].as_array().unwrap().iter().flat_map(|it| with(section, key, it));
            for changed in plants.filter(|it| it.fingerprint() != plain.fingerprint()) {
                let word = match key {
                    "name" if section == ["station"] => "loses host",
                    "name" => "is removed",
                    "hosts" => "gains host",
                    _ => key,
                };
                for said in [changed.changes_from(&plain), plain.changes_from(&changed)] {
                    assert!(said.concat().contains(word), "{section:?} {key}: {said:?}");
                }
                untried.remove(&name);
            }
        }
    }
    // These are headings, paths of other files, and a name that a cell refers to.
    let others = "cell cell.controller include keys node node.name station station_ca tags";
    assert_eq!(
        Vec::from_iter(untried).join(" "),
        others,
        "add a value that suits each new setting"
    );
}

#[test]
fn a_change_says_so_if_it_ends_a_controller_s_connection() {
    let plain = Plant::parse(PLANT, "plant.toml").unwrap();
    let (cell, controller) = (&["cell"][..], &["cell", "controller"][..]);
    for (section, key, value, reconnects) in [
        (controller, "timeout_ms", Value::from(1500), false),
        (controller, "name", "hoist".into(), false),
        (controller, "use_source_address", false.into(), false),
        (controller, "address", "10.0.1.9:502".into(), true),
        (controller, "match_replies", "order".into(), true),
        (cell, "source_address", "10.0.1.200".into(), true),
    ] {
        let said = with(section, key, &value).unwrap().changes_from(&plain).concat();
        assert_eq!(said.contains("paint/oven reconnects"), reconnects, "{key}: {said}");
    }
}
