//! What `pass` and `may_reach` accept, and that neither can name a way round the gate.

use qgate_config::{Plant, PlantError, Port};

/// The line on which the oven's further settings begin.
const LINE: usize = 14;

fn with(settings: &str) -> Result<Plant, PlantError> {
    let node = |n| format!("{{name='n{n}',host='10.0.1.{n}',peer_port=7400,admin_port=7401}}");
    let nodes = [1, 2, 3].map(node).join(",");
    let text = format!(
        "node = [{nodes}]
        station = [
            {{ name = 'laptop', hosts = ['10.0.1.60'], until = 2027-02-01T18:00:00Z }},
            {{ name = 'nms', hosts = ['10.0.1.64/28'] }},
        ]
        [[cell]]
        name = 'paint'
        nodes = ['n1', 'n2', 'n3']
        [[cell.controller]]
        name = 'oven'
        address = '10.0.1.11:5020'
        floating_address = '10.0.1.11'
        port = 6001
        {settings}
        [[cell.controller]]
        name = 'mixer'
        address = '10.0.1.12:502'
        floating_address = '10.0.1.12'
        port = 6002
        [[cell]]
        name = 'press'
        nodes = ['n1', 'n2', 'n3']
        source_address = '10.0.2.100'
        controller = [
            {{ name = 'ram', address = '10.0.2.1:502', floating_address = '10.0.1.13', port = 6003 }},
        ]"
    );
    Plant::parse(&text, "plant.toml")
}

#[test]
fn the_settings_read_back_the_same_and_name_who_may_pass() {
    let plant = with(
        "pass = [{ tcp = 80, stations = ['laptop'] }, { udp = 161, stations = ['nms'] }]
        may_reach = ['10.0.1.50  UDP 123', 'paint/mixer']",
    )
    .unwrap();
    assert_eq!(Plant::parse(&plant.to_toml(), "plant.toml").unwrap(), plant);
    let oven = &plant.cells[0].controllers[0];
    assert!(oven.servers().eq([([10, 0, 1, 50].into(), Port::udp(123))]));
    assert!(plant.neighbours_of(oven).map(|it| &it.name).eq(["mixer"]));
    let until =
        |entry: usize, host| plant.passes_until_us(&oven.pass[entry], [10, 0, 1, host].into());
    assert_eq!([until(0, 60), until(0, 65)], [Some(1_801_504_800_000_000), None]);
    assert_eq!([until(1, 60), until(1, 65)], [None, Some(i64::MAX)]);
}

#[test]
fn a_node_with_a_withdrawn_entry_honours_something_revoked() {
    let whole = "pass = [{ tcp = 80, stations = ['laptop', 'nms'] }]
        may_reach = ['10.0.1.50 udp 123', 'paint/mixer']";
    let before = with(whole).unwrap();
    let edited = |old, new| with(&whole.replace(old, new)).unwrap();
    let changed = |change: fn(&mut Plant)| {
        let mut plant = before.clone();
        change(&mut plant);
        plant
    };
    let narrower = [
        with("").unwrap(),
        edited("'laptop', ", ""),
        edited("tcp = 80", "udp = 80"),
        edited("udp 123", "udp 124"),
        edited(", 'paint/mixer'", ""),
        changed(|it| it.stations[1].hosts = vec!["10.0.1.64/29".parse().unwrap()]),
        changed(|it| it.stations[1].until = it.stations[0].until),
        changed(|it| _ = it.cells[0].controllers.remove(0)),
    ];
    for (case, after) in narrower.iter().enumerate() {
        assert_eq!(Vec::from_iter(after.cells_passing_less_than(&before)), ["paint"], "{case}");
    }
    let no_narrower = [
        edited("}]", "}, { udp = 161, stations = ['nms'] }]"),
        changed(|it| it.stations[0].until = None),
        changed(|it| it.cells[0].controllers[0].name = "kiln".into()),
    ];
    assert!(no_narrower.iter().all(|after| after.cells_passing_less_than(&before).is_empty()));
}

#[test]
fn each_mistake_names_its_line_and_its_cure() {
    let pass = |port: &str| format!("pass = [{{ {port}, stations = ['nms'] }}]");
    let reach = |what: &str| format!("may_reach = ['{what}']");
    let mut cases = vec![
        (pass("tcp = 80, udp = 80"), "either `tcp` or `udp`"),
        (pass("tcp = 7401"), "node n1 already listens on port 7401"),
        (pass("tcp = 0"), "from 1 to 65535"),
        (pass("tcp = 80, stations = ['nms'] }, { tcp = 80"), "passed twice"),
        ("pass = [80]".into(), "an entry like { tcp = 80"),
        ("pass = [{ tcp = 80 }]".into(), "nobody may use tcp 80"),
        ("pass = [{ tcp = 80, stations = ['nsm'] }]".into(), "no station is named \"nsm\""),
        (reach("10.0.1.50:123"), "like \"10.0.1.50 udp 123\""),
        (reach("paint/mixxer"), "no controller is named"),
        (reach("paint/oven"), "is this device"),
        (reach("press/ram"), "only in a retrofit; give ram"),
        (reach("10.0.1.12 tcp 502"), "write \"paint/mixer\""),
        (reach("10.0.2.1 udp 502"), "write \"press/ram\""),
        (reach("10.0.1.13 tcp 80"), "write \"press/ram\""),
        (reach("10.0.1.2 tcp 6002"), "is node n2"),
        (reach("127.0.0.1 tcp 6002"), "no server's address"),
        (reach("0.0.0.0 tcp 6002"), "no server's address"),
        (reach("255.255.255.255 udp 502"), "no server's address"),
        (reach("10.0.2.100 tcp 80"), "no server's address"),
        (reach(&["paint/mixer"; 33].join("','")), "the limit is 32"),
    ];
    for port in ["tcp = 502", "udp = 502", "tcp = 802", "tcp = 5020", "udp = 5020"] {
        cases.push((pass(port), "may be a Modbus port of paint/oven"));
    }
    for (settings, cure) in cases {
        let message = with(&settings).expect_err(&settings).to_string();
        assert!(message.starts_with(&format!("plant.toml, line {LINE}: ")), "{message}");
        assert!(message.contains(cure), "{settings}: {message}");
    }
}

#[test]
fn the_ports_of_one_device_share_its_address_and_none_of_them_can_be_passed() {
    let second = |settings: &str, port: u16| {
        with(&format!(
            "{settings}
            [[cell.controller]]
            name = 'second'
            address = '10.0.1.11:{port}'
            floating_address = '10.0.1.11'
            port = 6009"
        ))
    };
    let ports = |plant: Plant| {
        Vec::from_iter(
            plant.cells.iter().flat_map(|it| &it.controllers).map(|it| it.floating_port()),
        )
    };
    assert_eq!(ports(second("", 5021).unwrap()), [5020, 5021, 502, 502]);
    assert_eq!(ports(second("floating_port = 502", 5021).unwrap()), [502, 5021, 502, 502]);
    for (settings, port, cure) in [
        ("", 5020, "oven already has tcp 5020"),
        ("pass = [{ udp = 5021, stations = ['nms'] }]", 5021, "Modbus port of paint/second"),
        ("[[cell]]\nname = 'other'\nnodes = ['n1', 'n2', 'n3']", 5021, "into one cell"),
    ] {
        let message = second(settings, port).unwrap_err().to_string();
        assert!(message.contains(cure), "{message}");
    }
}
