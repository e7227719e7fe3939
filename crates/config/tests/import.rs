//! Lists of controllers, as spreadsheets save them.

use std::time::Duration;

use qgate_config::import::{ImportError, Imported, import};
use qgate_config::{Plant, Protocol};

const LIST: &str = include_str!("controllers.csv");

fn read(csv: impl AsRef<[u8]>) -> Result<Imported, ImportError> {
    import(csv.as_ref(), Plant::default(), &[])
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
    let imported =
        import(list.as_bytes(), base.clone(), &["c", "b", "a"].map(String::from)).unwrap();
    let [paint, cure] = &imported.plant.cells[..] else { panic!("two cells") };

    let mut expected = base.cells[0].clone();
    expected.controllers[1].address.host = "10.0.2.7".into();
    assert_eq!(*paint, expected);
    assert_eq!((imported.ports_chosen, cure.controllers[0].port), (1, 6003));
    assert_eq!(imported.plant.nodes, base.nodes);
}
