//! Defaults for controllers, and included files.

use std::fs;

use qgate_config::Plant;
use tempfile::TempDir;

const PLANT: &str = include_str!("plant.toml");
const HALL: &str = "[[cell]]\nname = 'far'\nnodes = ['a', 'b', 'c']\n";
const PRESS: &str = "[[cell.controller]]\nname = 'press'\naddress = '10.0.9.1:502'\nport = 6100\n";

fn load(top: &str, hall: impl AsRef<[u8]>) -> Result<Plant, String> {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("h2.toml"), hall).unwrap();
    let text = format!("{top}\n{PLANT}");
    Plant::parse(&text, folder.path().join("plant.toml")).map_err(|error| error.to_string())
}

#[test]
fn the_nearest_default_counts_and_means_the_same_as_spelling_it_out() {
    let top = "include = ['h2.toml']\ntimeout_ms = 700\nsettle_ms = 5\ngap_ms = 3";
    let plant =
        load(top, format!("{HALL}settle_ms = 6\ngap_ms = 4\ndeadline_ms = 90\n{PRESS}gap_ms = 0"))
            .unwrap();
    let times = |cell: usize| {
        let it = &plant.cells[cell].controllers[0];
        [it.timeout, it.settle, it.gap, plant.deadline_of(it)].map(|time| time.as_millis())
    };
    assert_eq!([0, 1].map(times), [[700, 5, 3, 50], [700, 6, 0, 90]]);
    let flat = Plant::parse(&plant.to_toml(), "elsewhere/plant.toml").unwrap();
    assert_eq!(flat.fingerprint(), plant.fingerprint());
}

#[test]
fn an_included_file_may_be_saved_as_windows_does() {
    let text = format!("\u{feff}{HALL}{PRESS}").replace('\n', "\r\n");
    let wide = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.as_bytes(), &wide] {
        assert_eq!(load("include = ['h2.toml']", bytes).unwrap().cells.len(), 2);
    }
}

#[test]
fn a_mistake_is_named_in_the_file_and_line_where_it_was_made() {
    const TOP: &str = "include = ['h2.toml']";
    let whole = format!("{HALL}{PRESS}");
    let cases = [
        (TOP, whole.replace("6100", "7400"), "h2.toml, line 7: port 7400"),
        (TOP, whole.replace("port", "prot"), "h2.toml, line 7: unknown key `prot`"),
        (TOP, format!("gap_ms = 5\n{whole}"), "h2.toml, line 1: an included file may only"),
        (TOP, format!("{TOP}\n{whole}"), "h2.toml, line 1: an included file may only"),
        (TOP, PRESS.into(), "h2.toml, line 1: an included file may only"),
        (TOP, format!("{whole}probe = ["), "h2.toml, line 8"),
        ("\ninclude = ['h3.toml']", whole.clone(), "plant.toml, line 2: can't read \"h3.toml\""),
        ("include = ['h2.toml', 'h2.toml']", whole.clone(), "would be read twice"),
        ("include = ['plant.toml']", whole.clone(), "would be read twice"),
        ("include = 'h2.toml'", whole.clone(), "line 1: found string"),
        ("\non_drop = 'shout'", whole.clone(), "plant.toml, line 2: unknown choice"),
        ("\nmax_in_flight = 0", whole.clone(), "plant.toml, line 2: "),
        ("\nport = 6000", whole.clone(), "plant.toml, line 2: unknown key `port`"),
    ];
    for (top, hall, expected) in cases {
        let error = load(top, hall).unwrap_err();
        assert!(error.contains(expected), "{error}, and not {expected}");
    }
}
