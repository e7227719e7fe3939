//! What `watch` accepts.

use qgate_config::{Plant, PlantError};

fn with(settings: &str) -> Result<Plant, PlantError> {
    let node = |n| format!("{{name='n{n}',host='10.0.1.{n}',peer_port=7400,admin_port=7401}}");
    let nodes = [1, 2, 3].map(node).join(",");
    let text = format!(
        "node = [{nodes}]
        [[cell]]
        name = 'paint'
        nodes = ['n1', 'n2', 'n3']
        [[cell.controller]]
        name = 'oven'
        address = '10.0.1.11:502'
        port = 6001
        {settings}"
    );
    Plant::parse(&text, "plant.toml")
}

#[test]
fn only_a_list_with_addresses_shows_in_the_file_and_its_fingerprint() {
    let [bare, empty, watched] =
        ["", "watch = []", "watch = ['holding 0-1022', 'coil 7']"].map(|it| with(it).unwrap());
    assert!(!empty.to_toml().contains("watch"));
    assert_eq!(empty.fingerprint(), bare.fingerprint());
    assert_ne!(watched.fingerprint(), bare.fingerprint());
    assert_eq!(Plant::parse(&watched.to_toml(), "plant.toml").unwrap(), watched);
}

#[test]
fn addresses_that_can_not_be_watched_are_refused() {
    let twin = "[[cell.controller]]\nname = 'burner'\naddress = '10.0.1.11:502'\nport = 6002";
    for (settings, words) in [
        ("watch = ['holding 0-1023', 'coil 7']", "the limit is 1024 watched addresses"),
        ("watch = ['input 3']", "no write can set input 3"),
        ("watch = ['holding 5-9']\nlogged_reads = ['holding 9']", "holding 5-9 overlaps"),
        (&format!("watch = ['coil 7']\n{twin}"), "writes to burner reach this device too"),
    ] {
        let error = with(settings).unwrap_err().to_string();
        assert!(error.contains(words) && error.contains("line 9"), "{error}");
    }
}
