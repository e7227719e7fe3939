//! Changing a plant's files, as `doctor --write` and `import --onto` do.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use qgate_config::import::{Machine, Options, import};
use qgate_config::{Plant, PlantFiles};
use tempfile::TempDir;

const MAIN: &str = "\
# The coatings plant. Ask Jürgen before you change it.
timeout_ms = 3_000   # our gateways are slow
include = [ 'hall.toml' ]

node = [
  { name = 'a', host = '10.0.1.1', peer_port = 7400, admin_port = 7401 },
  { name = 'b', host = '10.0.1.2', peer_port = 7400, admin_port = 7401 },
  { name = 'c', host = '10.0.1.3', peer_port = 7400, admin_port = 7401 },
]

[[cell]]
name  = 'paint'
nodes = ['a', 'b', 'c']
gap_ms = 5
run_once = [
  'coil 7', # the doser
]

  # The old oven
  [[cell.controller]]
  name = 'oven'
  address = '10.0.2.1:502'
  deadline_ms   =  100 # by trial
  port = 6001
  # port = 6002

[[station]]
name = 'hmi'
hosts = ['10.0.3.1']

# That's all.
";
const HALL: &str = "\
[[cell]] # by the gate
name = 'mix'
nodes = ['a', 'b', 'c']
controller = [{ name = 'mixer', address = '10.0.2.2:502', port = 6002 }]
";

fn folder_with(main: &[u8]) -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("plant.toml");
    fs::write(&path, main).unwrap();
    fs::write(path.with_file_name("hall.toml"), HALL).unwrap();
    (folder, path)
}

/// Gives the first controller of the cell at this position the `settings`, without saving them.
fn tuned(path: &Path, cell: usize, settings: &str) -> (PlantFiles, Vec<String>) {
    let mut files = PlantFiles::load(path).unwrap();
    let mut wanted = files.plant().clone();
    let controller = &mut wanted.cells[cell].controllers[0];
    *controller = controller.with(settings).unwrap();
    let changes = files.update(&wanted).unwrap();
    assert_eq!(*files.plant(), wanted);
    (files, changes.iter().map(|it| it.setting.clone().unwrap()).collect())
}

fn imported(path: &Path, list: &str) -> PlantFiles {
    let mut files = PlantFiles::load(path).unwrap();
    let pool = ["a", "b", "c"].map(|node| Machine { node: node.into(), hall: None }).into();
    let options = Options { pool, defaults: files.defaults(), ..Options::default() };
    let wanted = import(list.as_bytes(), files.plant().clone(), &options).unwrap().plant;
    files.update(&wanted).unwrap();
    assert_eq!(files.plant().fingerprint(), wanted.fingerprint());
    files
}

#[test]
fn only_the_lines_of_the_settings_change_however_the_file_was_saved() {
    let utf16 = |text: &str| Vec::from_iter(format!("\u{feff}{text}").encode_utf16());
    type Way<'a> = &'a dyn Fn(&str) -> Vec<u8>;
    let ways: [Way<'_>; 6] = [
        &|text| text.into(),
        &|text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into(),
        &|text| text.chars().map(|latin_1| latin_1 as u8).collect(),
        &|text| utf16(text).into_iter().flat_map(u16::to_le_bytes).collect(),
        &|text| utf16(text).into_iter().flat_map(u16::to_be_bytes).collect(),
        &|text| text.trim_end().into(),
    ];
    let settings = "deadline_ms = 250\ntimeout_ms = 1000\ngap_ms = 5";
    let expected = MAIN.replace("100 #", "250 #").replace("6001\n", "6001\n  timeout_ms = 1000\n");
    for saved in ways {
        let (_folder, path) = folder_with(&saved(MAIN));
        let (files, changes) = tuned(&path, 0, settings);
        assert_eq!(changes, ["deadline_ms = 250 (was 100)", "timeout_ms = 1000 (was 3000)"]);
        files.save().unwrap();
        assert_eq!(fs::read(&path).unwrap(), saved(&expected));
        assert_eq!(tuned(&path, 0, settings).1, [""; 0]);
    }
}

#[test]
fn a_setting_goes_into_the_included_file_which_keeps_its_link_and_its_mode() {
    let (_folder, path) = folder_with(MAIN.as_bytes());
    let [link, real] = ["hall.toml", "real.toml"].map(|name| path.with_file_name(name));
    fs::rename(&link, &real).and_then(|()| symlink(&real, &link)).unwrap();
    fs::set_permissions(&real, PermissionsExt::from_mode(0o664)).unwrap();
    tuned(&path, 1, "max_connections = 2").0.save().unwrap();
    assert_eq!(Plant::load(&path).unwrap().cells[1].controllers[0].max_connections, Some(2));
    assert_eq!(fs::read_to_string(&path).unwrap(), MAIN);
    assert!(link.is_symlink() && fs::read_to_string(&real).unwrap().contains("# by the gate"));
    assert_eq!(real.metadata().unwrap().permissions().mode() & 0o777, 0o664);
}

#[test]
fn a_file_that_is_read_only_or_has_just_changed_is_left_alone() {
    let (_folder, path) = folder_with(MAIN.as_bytes());
    let (files, _) = tuned(&path, 0, "deadline_ms = 250");
    fs::write(&path, format!("{MAIN}# More.\n")).unwrap();
    assert!(files.save().unwrap_err().to_string().contains("has just been changed"));
    fs::set_permissions(&path, PermissionsExt::from_mode(0o444)).unwrap();
    let (files, _) = tuned(&path, 0, "deadline_ms = 250");
    assert!(files.save().unwrap_err().to_string().contains("read-only"));
    assert!(fs::read_to_string(&path).unwrap().contains("100 # by trial"));
}

#[test]
fn an_unsound_setting_is_refused() {
    let (_folder, path) = folder_with(MAIN.as_bytes());
    let oven = Plant::load(&path).unwrap().cells[0].controllers[0].clone();
    for setting in ["deadline_ms = 20000", "keep_alive_ms = 1\nidle_close_ms = 1", "colour = 1"] {
        assert!(oven.with(setting).is_err(), "{setting}");
    }
}

#[test]
fn new_cells_are_appended_and_inherit_the_defaults_that_their_rows_leave() {
    let (_folder, path) = folder_with(MAIN.as_bytes());
    let list = "cell,name,ip,timeout_ms\ndry,fan,10.0.2.3,\ndry,belt,10.0.2.4,1000\n";
    let added = "
[[cell]]
name = \"dry\"
nodes = [\"a\", \"b\", \"c\"]

[[cell.controller]]
name = \"fan\"
address = \"10.0.2.3:502\"
port = 6003

[[cell.controller]]
name = \"belt\"
address = \"10.0.2.4:502\"
port = 6004
timeout_ms = 1000
";
    let files = imported(&path, list);
    assert_eq!(String::from_utf8(files.main_file()).unwrap(), format!("{MAIN}{added}"));
    assert_eq!(files.plant().cell("dry").unwrap().controllers[0].timeout.as_millis(), 3000);
    files.save().unwrap();
    assert_eq!(imported(&path, list).main_file(), fs::read(&path).unwrap());
}

#[test]
fn a_new_controller_joins_its_cell_in_whichever_file_and_form_that_has() {
    let (_folder, path) = folder_with(MAIN.as_bytes());
    let list = "cell,name,ip,nodes\npaint,fan,10.0.2.3,\nmix,pump,10.0.2.4,\n\
                dry,belt,10.0.2.5,a b d=10.0.1.4\n";
    imported(&path, list).save().unwrap();
    let plant = Plant::load(&path).unwrap();
    let gap_of = |cell, name| plant.cell(cell).unwrap().controller(name).unwrap().gap.as_millis();
    assert_eq!([gap_of("paint", "fan"), gap_of("mix", "pump"), gap_of("dry", "belt")], [5, 0, 0]);
    let text = fs::read_to_string(&path).unwrap();
    let mut lines = text.lines();
    let mut old = MAIN.lines().filter(|it| !it.contains("name = 'c'"));
    assert!(old.all(|old| lines.any(|line| line == old)), "{text}");
}
