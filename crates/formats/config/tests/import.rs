//! Lists of controllers, as spreadsheets save them.

use std::time::Duration;

use qgate_config::import::{Imported, Machine, Options, import};
use qgate_config::sheet::SheetError;
use qgate_config::{Plant, Protocol};

const LIST: &str = include_str!("controllers.csv");

fn read(csv: impl AsRef<[u8]>) -> Result<Imported, SheetError> {
    import(csv.as_ref(), Plant::default(), &Options::default())
}

fn pool(nodes: impl IntoIterator<Item = impl ToString>) -> Options {
    let machine = |node: String| Machine { node, hall: None };
    let pool = nodes.into_iter().map(|node| machine(node.to_string())).collect();
    Options { pool, ..Options::default() }
}

/// The controller that a list of one row gives.
fn one(titles: &str, fields: &str) -> Result<qgate_config::Controller, String> {
    let list = format!("cell,controller,{titles}\npaint,oven,{fields}\n");
    let imported = import(list.as_bytes(), Plant::default(), &pool(["a1", "b1", "c1"]));
    Ok(imported.map_err(|error| error.message)?.plant.cells[0].controllers[0].clone())
}

/// Two halls of twelve cells, with a controller each.
fn two_halls() -> Vec<u8> {
    let row = |n| format!("h{0},c{n},oven,10.{0}.2.{1}\n", 1 + n / 12, n + 1);
    ["hall,cell,name,ip\n".to_owned()]
        .into_iter()
        .chain((0..24).map(row))
        .collect::<String>()
        .into()
}

#[test]
fn a_list_becomes_a_plant_file() {
    let imported = read(LIST).unwrap();
    assert_eq!(imported.ignored_columns, ["Notes"]);
    let plant = Plant::parse(&imported.plant.to_toml(), "plant.toml").unwrap();
    assert_eq!((plant.nodes.len(), plant.cells.len()), (3, 2));
    let [oven, mixer] = &plant.cells[0].controllers[..] else { panic!("two controllers") };
    assert_eq!((&*oven.name, oven.port), ("Oven-1", 6001));
    assert_eq!(oven.address.to_string(), "10.0.2.1:502");
    assert_eq!(oven.timeout, Duration::from_millis(1500));
    assert_eq!((mixer.address.port, mixer.protocol), (5020, Protocol::RtuOverTcp));
}

#[test]
fn the_way_it_was_saved_makes_no_difference() {
    let utf16 = format!("\u{feff}{}", LIST.replace(',', "\t"));
    let variants = [
        format!("\u{feff}{}", LIST.replace('\n', "\r\n")).into_bytes(),
        format!("Controllers;;\n\n{}\n;;;\n", LIST.replace(',', ";")).into_bytes(),
        LIST.replace(",6001,", ", 6001.0 ,").replace(",tcp,", ",TCP,").into_bytes(),
        LIST.replace("Rührwerk", "\"Two\r\n\"\"lines\"\", a, b\"").into_bytes(),
        utf16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        LIST.chars().map(|latin_1| latin_1 as u8).collect(),
    ];
    for variant in variants {
        assert_eq!(read(variant).unwrap().plant, read(LIST).unwrap().plant);
    }
}

#[test]
fn each_mistake_names_its_line_and_its_cure() {
    let cases = [
        ("IP address", "Where", 1, "add that header"),
        ("Notes", "Device", 1, "a second column for the controller"),
        ("Station port", "Port", 2, "device_port or station_port"),
        ("Nodes", "Gates", 2, "this cell has no nodes"),
        ("1500", "1.000", 2, "timeout_ms can't be \"1.000\""),
        ("10.0.2.1,", "10.0.2.010,", 2, "not a host and a port"),
        ("Mixer", "Oven 1", 3, "line 2 already lists Oven-1"),
        ("Rührwerk", "a,b", 3, "more fields than the header"),
        ("Rührwerk", "\"12 inch", 3, "a quotation mark"),
        ("h1,h1-c02", "H\u{fffd},h1-c02", 4, "save the sheet as CSV in UTF-8"),
        ("h1,h1-c02", "\n\nh1,", 6, "this row has no cell"),
        ("h1-c02", "h1-c01", 4, "is already on"),
        ("6003", "6001", 4, "already used by h1-c01/Oven-1"),
    ];
    for (from, to, line, cure) in cases {
        let error = read(LIST.replacen(from, to, 1)).expect_err(to);
        assert!(error.line == line && error.message.contains(cure), "{to}: {error}");
    }
}

#[test]
fn an_unclosed_quotation_mark_hides_no_row_wherever_it_stands() {
    // The quoted field in the first controller's row ends whatever was opened before it.
    for (from, to) in [("Notes", "\"Notes"), ("Zone A, north\"", "Zone A")] {
        let list = LIST.replace(from, to).replace("Rührwerk", "\"Stirs\"");
        let error = read(list).expect_err(to);
        assert!(error.message.contains("a quotation mark"), "{to}: {error}");
    }
}

#[test]
fn importing_onto_a_plant_never_moves_a_port() {
    let base = Plant::parse(include_str!("plant.toml"), "plant.toml").unwrap();
    let list = "cell,name,ip,port\ncure,lamp,10.0.2.9,502\npaint,mixer,10.0.2.7,502\n";
    let imported = import(list.as_bytes(), base.clone(), &pool(["c", "b", "a"])).unwrap();
    let [paint, cure] = &imported.plant.cells[..] else { panic!("two cells") };

    let mut expected = base.cells[0].clone();
    expected.controllers[1].address.host = "10.0.2.7".into();
    assert_eq!(*paint, expected);
    assert_eq!((imported.ports_chosen, cure.controllers[0].port), (1, 6003));
    assert_eq!(imported.plant.nodes, base.nodes);
}

#[test]
fn a_column_that_may_be_a_setting_is_read_or_refused() {
    assert_eq!(one("ip,TCP port", "10.0.2.1,5020").unwrap().address.port, 5020);
    for (title, field, meant) in [
        ("Port no.", "5021", "device_port"),
        ("Anschluss", "5020", "device_port"),
        ("Anschluss", "10502", "device_port"),
        ("Zeitlimit", "3000 ms", "timeout_ms"),
        ("Délai", "2.5 s", "timeout_ms"),
        ("Slave response time (ms)", "2500", "timeout_ms"),
        ("Serial speed", "1200", "title it"),
        ("Nr", "10502", "device_port"),
        ("Serial device", "4001", "device_port"),
        ("", "5020", "device_port"),
        ("Timeout (s)", "3", "timeout_ms"),
        ("Max. TCP connections", "1", "title it"),
        ("Übertragung", "RTU over TCP", "protocol"),
    ] {
        let error = one(&format!("ip,{title}"), &format!("10.0.2.1,{field}")).unwrap_err();
        assert!(error.contains(meant) && error.contains("--ignore"), "{title}: {error}");
    }
    assert!(one("ip,Serial no.,Slave ID,Asset tag", "10.0.2.1,4711,7,3").is_ok());
    assert!(one("ip,Support,Year,Port (old)", "10.0.2.1,Acme,2009,").is_ok());

    let options = Options { ignore: vec!["switch port".into()], ..pool(["a1", "b1", "c1"]) };
    let list = b"cell,name,ip,Switch port\npaint,oven,10.0.2.1,12\n";
    assert!(import(list, Plant::default(), &options).is_ok());
}

#[test]
fn a_later_list_without_ports_keeps_the_devices_ports() {
    let (base, list) = (read(LIST).unwrap().plant, b"cell,name,ip\nh1-c01,Mixer,10.0.2.8\n");
    let plant = import(list, base, &Options::default()).unwrap().plant;
    assert_eq!(plant.cells[0].controllers[1].address.to_string(), "10.0.2.8:5020");
}

#[test]
fn a_placeholder_is_not_an_address() {
    for word in ["TBD", "DHCP", "n/a", "t.b.d.", "-", "10.0.2.x", "10.0.2.1O", "xxx.xxx.xxx.xxx"] {
        assert!(one("ip", word).unwrap_err().contains("is not an address"), "{word}");
    }
    for host in ["plc7", "oven.paint.example", "oven:502", "fd00::7"] {
        assert!(one("ip", host).is_ok(), "{host}");
    }
}

#[test]
fn protocols_are_read_as_manuals_spell_them() {
    let protocol = |text| one("ip,protocol", &format!("10.0.2.1,{text}")).map(|it| it.protocol);
    for text in ["Modbus TCP", "Modbus/TCP", "ModbusTCP", "Modbus TCP/IP"] {
        assert_eq!(protocol(text), Ok(Protocol::Tcp));
    }
    assert_eq!(protocol("Modbus RTU over TCP"), Ok(Protocol::RtuOverTcp));
    assert!(protocol("Modbus RTU").unwrap_err().contains("`rtu-over-tcp`"));
}

#[test]
fn names_are_respelled_but_never_merged() {
    let list = LIST.replace("Mixer", "Kühler").replace("Oven 1", "Oven #1 (north)");
    let imported = read(&list).unwrap();
    let names = imported.plant.cells[0].controllers.iter().map(|controller| &controller.name);
    assert!(names.eq(["Oven-1-north", "Kuhler"]));
    assert_eq!(imported.respelled["Kühler"], "Kuhler");
    let error = read(list.replace("h1-c02", "h1/c01")).unwrap_err();
    assert!(error.message.contains("would both be cell h1-c01"), "{error}");
}

#[test]
fn cells_spread_evenly_over_a_pool_with_few_peers_each() {
    for (machines, peers_max) in [(6, 2), (8, 4)] {
        let options = pool((1..=machines).map(|n| format!("10.0.1.{n}")));
        let plant = import(&two_halls(), Plant::default(), &options).unwrap().plant;
        assert_eq!(plant.nodes.len(), machines);
        for node in &plant.nodes {
            assert!(plant.cells_of(&node.name).count().abs_diff(72 / machines) <= 1);
            assert!(plant.peers_of(&node.name).count() <= peers_max);
        }
    }
}

#[test]
fn a_list_without_machines_is_refused_as_such() {
    let error = Machine::read_list(b"Name,Host\n").unwrap_err();
    assert!(error.line == 1 && error.message.contains("no machine"), "{error}");
}

#[test]
fn a_halls_cells_get_its_machines_and_its_addresses() {
    let row = |n| format!("gate {n};10.0.1.{n};h{}\n", 1 + n % 2);
    let machines = format!("Name;IP;Hall\n{}", (1..=6).map(row).collect::<String>());
    let ranges = ["10.1.2.1-10.1.2.40", "10.2.2.100-10.2.2.111"];
    let mut options = Options {
        pool: Machine::read_list(machines.as_bytes()).unwrap(),
        source_addresses: ranges.map(|range| range.parse().unwrap()).into(),
        keep_addresses: true,
        ..Options::default()
    };
    let plant = import(&two_halls(), Plant::default(), &options).unwrap().plant;
    let (first, last) = (&plant.cells[0], &plant.cells[23]);
    assert_eq!(first.nodes, ["gate-2", "gate-4", "gate-6"]);
    assert_eq!(last.nodes, ["gate-1", "gate-3", "gate-5"]);
    assert_eq!(first.source_address, "10.1.2.13".parse().ok());
    assert_eq!(last.source_address, "10.2.2.111".parse().ok());
    assert_eq!(last.controllers[0].floating_address, "10.2.2.24".parse().ok());

    options.source_addresses[1] = "10.2.2.100-10.2.2.110".parse().unwrap();
    let error = import(&two_halls(), Plant::default(), &options).unwrap_err();
    assert!(error.line == 25 && error.message.contains("no address left"), "{error}");
}

#[test]
fn only_new_cells_learn_their_rules() {
    use qgate_config::RuleMode::{Enforce, Report};
    let (list, options) = ("cell,controller,address\nc1,oven,10.0.2.1\n", pool(["a1", "b1", "c1"]));
    let first = import(list.as_bytes(), Plant::default(), &options).unwrap().plant;
    let (list, options) = (format!("{list}c2,oven,10.0.2.2"), Options { rules: Report, ..options });
    let plant = import(list.as_bytes(), first, &options).unwrap().plant;
    assert_eq!(Vec::from_iter(plant.cells.iter().map(|cell| cell.rules)), [Enforce, Report]);
}

/// Imports `rows` onto a plant whose cells are at 10.0.2.1 and 10.0.3.1, with addresses to give out.
fn with_addresses(rows: &str) -> (Plant, Plant) {
    let nodes = pool(["a1", "b1", "c1"]);
    let first = b"cell,name,ip\nnear,oven,10.0.2.1\nfar,oven,10.0.3.1\n";
    let base = import(first, Plant::default(), &nodes).unwrap().plant;
    let source_addresses = vec!["10.0.2.200-10.0.2.250".parse().unwrap()];
    let options = Options { source_addresses, keep_addresses: true, ..nodes };
    let list = format!("cell,name,ip\n{rows}");
    (base.clone(), import(list.as_bytes(), base, &options).unwrap().plant)
}

#[test]
fn a_later_list_changes_nothing_that_it_does_not_name() {
    let (base, plant) = with_addresses("new,mixer,10.0.2.9\n");
    assert_eq!(plant.cells[..2], base.cells);
    assert_eq!(plant.cells[2].source_address, "10.0.2.200".parse().ok());
    assert_eq!(plant.cells[2].controllers[0].floating_address, "10.0.2.9".parse().ok());

    let (base, plant) = with_addresses("near,mixer,10.0.2.9\n");
    assert_eq!(plant.cells[0].controllers[0], base.cells[0].controllers[0]);
}

#[test]
fn a_cell_that_may_be_running_gets_no_source_address_of_another_network() {
    let (_, plant) = with_addresses("near,oven,10.0.2.1\nfar,oven,10.0.3.1\n");
    let sources = Vec::from_iter(plant.cells.iter().map(|cell| cell.source_address));
    assert_eq!(sources, ["10.0.2.200".parse().ok(), None]);
}

#[test]
fn a_retrofit_with_a_new_address_does_not_keep_the_old_one_unasked() {
    let (_, base) = with_addresses("near,oven,10.0.2.1\n");
    let list = b"cell,name,ip\nnear,oven,10.0.2.7\n";
    let error = import(list, base.clone(), &Options::default()).unwrap_err();
    assert!(error.line == 2 && error.message.contains("its old address, 10.0.2.1"), "{error}");
    let options = Options { keep_addresses: true, ..Options::default() };
    let plant = import(list, base, &options).unwrap().plant;
    assert_eq!(plant.cells[0].controllers[0].floating_address, "10.0.2.7".parse().ok());
}
