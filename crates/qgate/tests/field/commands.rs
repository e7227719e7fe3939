//! The commands that prepare a plant.

use std::net::{SocketAddr, TcpListener};
use std::time::Duration;
use std::{fs, io, thread};

use qgate_config::{AfterException5, MatchReplies, Node, Plant};

use crate::recorder::{Recorder, receive, send};
use crate::rig::{PLANT_FILE, PORT, Rig, controller, eventually, spare_address};
use crate::station::{connect, write_pdu};

#[test]
fn import_gives_a_new_cell_on_a_real_network_a_source_address_unless_told_not_to() {
    let rig = Rig::on_loopback(Recorder::new().address);
    let import = |device: &str, options: &[&str]| {
        fs::write(rig.folder().join("list.csv"), format!("cell,name,ip\npaint,oven,{device}\n"))
            .unwrap();
        let output = rig.qgate(&[&["import", "list.csv", "--nodes", "a1,b1,c1"], options].concat());
        let [text, message] =
            [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        if output.status.success() { Ok(text) } else { Err(message) }
    };
    for device in ["10.0.2.1", "oven.plant"] {
        assert!(import(device, &[]).unwrap_err().contains("--source-addresses FIRST-LAST"));
        let text = import(device, &["--source-addresses", "10.0.2.200-10.0.2.250"]).unwrap();
        assert!(text.contains("source_address = \"10.0.2.200\""), "{text}");
    }
    assert!(!import("127.0.0.1", &[]).unwrap().contains("source_address"));
    let without = import("10.0.2.1", &["--no-source-address"]).unwrap();
    fs::write(rig.folder().join("old.toml"), &without).unwrap();
    assert_eq!(import("10.0.2.1", &["--onto", "old.toml"]), Ok(without));
}

#[test]
fn import_and_doctor_ask_for_the_stations_timeout_until_it_is_stated() {
    let rig = Rig::on_loopback(Recorder::new().address);
    fs::write(rig.folder().join("list.csv"), "cell,name,ip\npaint,oven,127.0.0.10\n").unwrap();
    let nodes = "a=127.0.0.1,b=127.0.0.2,c=127.0.0.3";
    let text = rig.succeed(&["import", "list.csv", "--nodes", nodes]);
    for (setting, is_asked) in [("", true), ("station_timeout_ms = 1000\n", false)] {
        fs::write(rig.folder().join(PLANT_FILE), format!("{setting}{text}")).unwrap();
        rig.succeed(&["init", PLANT_FILE]);
        let import = rig.qgate(&["import", "list.csv", "--nodes", nodes, "--onto", PLANT_FILE]);
        assert!(import.status.success(), "{import:?}");
        for said in [import.stderr, rig.qgate(&["doctor", PLANT_FILE, "--all"]).stdout] {
            let said = String::from_utf8(said).unwrap();
            assert_eq!(said.contains("for how long do the stations wait"), is_asked, "{said}");
        }
    }
}

/// Bug 1500.
#[test]
fn a_write_only_device_without_ids_must_declare_its_echo_but_an_older_file_passes_the_check() {
    let rig = Rig::on_loopback(Recorder::new().address);
    fs::write(rig.folder().join("list.csv"), "Cell;Name;IP\npaint;oven;10.0.2.1\n").unwrap();
    let nodes = "a=127.0.0.1,b=127.0.0.2,c=127.0.0.3";
    let text = rig.succeed(&["import", "list.csv", "--nodes", nodes, "--no-source-address"]);
    let init = |echoes: &str, options: &[&str]| {
        let text = format!("{text}protocol = \"rtu-over-tcp\"\nanswers_reads = false\n{echoes}");
        fs::write(rig.folder().join(PLANT_FILE), text).unwrap();
        let output = rig.qgate(&[&["init", PLANT_FILE], options].concat());
        (output.status.success(), String::from_utf8_lossy(&output.stderr).contains("echoes = "))
    };
    assert_eq!(init("", &[]), (false, true));
    assert_eq!(init("echoes = false", &[]), (true, false));
    assert_eq!(init("", &["--check"]), (true, true));
}

#[test]
fn the_check_names_a_device_without_ids_that_has_given_exception_5_until_that_is_declared() {
    let (device, slow) = (Recorder::new(), write_pdu(7, 1));
    device.answer(&slow, &[0x86, 5]);
    let mut rig = Rig::on_loopback(device.address);
    rig.plant.cells[0].controllers[0].match_replies = MatchReplies::Order;
    rig.start_all();
    let is_named = |rig: &Rig| {
        let output = rig.qgate(&["init", "--check", PLANT_FILE]);
        assert!(output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("unit 1 has given exception 5")
    };
    assert!(!is_named(&rig));
    let mut transaction = 0;
    eventually("the check names it", || {
        transaction += 1;
        let mut station = connect(rig.gate(0, PORT));
        _ = send(&mut station, &(transaction, 1, slow.clone()))
            .and_then(|()| receive(&mut station));
        is_named(&rig).then_some(())
    });
    rig.plant.cells[0].controllers[0].after_exception_5 = Some(AfterException5::Nothing);
    rig.init();
    assert!(!is_named(&rig));
}

#[test]
fn an_imported_list_passes_init_and_a_mistake_gets_one_line() {
    let rig = Rig::on_loopback(Recorder::new().address);
    fs::write(rig.folder().join("list.csv"), "Cell;Name;IP\npaint;oven;10.0.2.1\n").unwrap();
    let nodes = "a=10.0.1.1,b=10.0.1.2,c=gate-c";
    let text = rig.succeed(&["import", "list.csv", "--nodes", nodes, "--no-source-address"]);
    fs::write(rig.folder().join(PLANT_FILE), &text).unwrap();
    assert!(!rig.qgate(&["init", "--check", PLANT_FILE]).status.success());
    assert!(rig.succeed(&["init", PLANT_FILE]).contains("Nodes: 3, cells: 1, controllers: 1"));
    assert!(rig.succeed(&["init", PLANT_FILE]).contains("No key was missing"));

    fs::write(rig.folder().join(PLANT_FILE), text.replace("6001", "7400")).unwrap();
    let output = rig.qgate(&["init", PLANT_FILE]);
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!((output.status.code(), message.lines().count()), (Some(2), 1));
    assert!(message.starts_with("error: plant.toml, line 26: port 7400"), "{message}");
}

#[test]
fn doctor_names_what_would_stop_a_new_node() {
    let mut rig = Rig::on_loopback(Recorder::new().address);
    let unplugged = SocketAddr::new(spare_address(), 5020);
    rig.plant.cells[0].controllers.push(controller("mixer", unplugged, 6002));
    rig.init();
    let _squatter = TcpListener::bind(rig.gate(0, PORT)).unwrap();

    let (code, report) = doctor(&rig, "/dev/shm/data");
    assert_eq!(code, Some(1));
    for (verdict, subject, detail) in [
        ("ok", "keys", ""),
        ("FAIL", "disk", "is in memory"),
        ("FAIL", "ports", "stop the program that has it"),
        ("WARN", "peer b", "start the node"),
        ("", "paint/oven", "a read keeps it busy"),
        ("FAIL", "paint/mixer", "check its address"),
    ] {
        let matches =
            |line: &str| [verdict, subject, detail].iter().all(|part| line.contains(part));
        assert!(report.lines().any(matches), "no {verdict} for {subject} in\n{report}");
    }
}

#[test]
fn doctor_checks_a_running_cell_through_its_nodes() {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    rig.start_all();
    let (_, report) = doctor(&rig, "a");
    for expected in ["the keys match", "a read through a takes", "holds them"] {
        assert!(report.contains(expected), "{report}");
    }

    // The peers have not been reloaded, so they would refuse this key.
    rig.succeed(&["key", "replace", PLANT_FILE, "--node", "a"]);
    let (_, report) = doctor(&rig, "a");
    assert_eq!(report.matches("has other keys").count(), 2, "{report}");
}

#[test]
fn import_changes_an_included_file_only_with_write() {
    let rig = Rig::on_loopback(Recorder::new().address);
    let (main, hall) = ("include = ['hall.toml'] # All is there.\r\n", rig.plant.to_toml());
    let (cells, list) =
        (&hall[hall.find("[[node]]").unwrap()..], "cell,name,ip\npaint,fan,127.0.0.9\n");
    for (name, text) in [(PLANT_FILE, main), ("hall.toml", cells), ("list.csv", list)] {
        fs::write(rig.folder().join(name), text).unwrap();
    }
    let import = ["import", "list.csv", "--onto", PLANT_FILE];
    let refused = rig.qgate(&import);
    assert!(
        refused.stdout.is_empty() && String::from_utf8_lossy(&refused.stderr).contains("--write")
    );
    assert_eq!(rig.succeed(&[&import[..], &["--write"]].concat()), "");
    let hall = fs::read_to_string(rig.folder().join("hall.toml")).unwrap();
    assert!(hall.starts_with(cells) && hall.contains("fan"), "{hall}");
    assert_eq!(rig.succeed(&import), main);
}

/// A gateway whose units take 150 ms, and which gives exception 11 for a dead one after 1.2 s.
fn gateway() -> SocketAddr {
    let listener = TcpListener::bind((spare_address(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    let serve = |mut stream| -> io::Result<()> {
        loop {
            let (transaction, unit, pdu) = receive(&mut stream)?;
            let (ms, exception) = if unit == 1 { (150, 2) } else { (1200, 11) };
            thread::sleep(Duration::from_millis(ms));
            send(&mut stream, &(transaction, unit, vec![pdu[0] | 0x80, exception]))?;
        }
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(thread::spawn(move || serve(it))))
    });
    address
}

#[test]
fn doctor_writes_settings_that_survive_a_dead_unit_before_the_nodes_run_and_through_them() {
    for is_running in [false, true] {
        let mut rig = Rig::on_loopback(gateway());
        rig.plant.cells[0].controllers[0].gateway = true;
        let mut words = vec!["doctor", PLANT_FILE, "--write"];
        if is_running {
            rig.start_all();
        } else {
            rig.init();
            words.extend(["--node", "a", "--data", "a"]);
        }
        let file = rig.folder().join(PLANT_FILE);
        let before = format!("# Ours\n{}", fs::read_to_string(&file).unwrap());
        fs::write(&file, &before).unwrap();
        let mut said = String::new();
        let is_tuned = || {
            said += str::from_utf8(&rig.qgate(&words).stdout).unwrap();
            let plant = Plant::load(&file).unwrap();
            let device = &plant.cells[0].controllers[0];
            let outlasts = [device.timeout / 2, plant.deadline_of(device) * 9 / 10];
            outlasts.iter().all(|it| it.as_millis() >= 1200).then_some(())
        };
        eventually("doctor tunes the gateway", is_tuned);
        assert!(said.contains("set   plant.toml: paint/oven: deadline_ms = "), "{said}");
        assert!(fs::read_to_string(&file).unwrap().starts_with(&before));
        // A stall of this machine may pass for a longer wait.
        eventually("doctor is content", || {
            let before = fs::read(&file).unwrap();
            let said = String::from_utf8(rig.qgate(&words).stdout).unwrap();
            (said.contains("No file was changed") && fs::read(&file).unwrap() == before)
                .then_some(())
        });
    }
}

fn doctor(rig: &Rig, data: &str) -> (Option<i32>, String) {
    let output = rig.qgate(&["doctor", PLANT_FILE, "--node", "a", "--data", data]);
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

#[test]
fn doctor_checks_a_whole_plant_from_a_bundle_and_fails_for_a_dead_node() {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    rig.start_all();
    rig.succeed(&["bundle", PLANT_FILE, "--to", "bundles"]);
    let doctor = |rig: &Rig| {
        let output = rig.qgate(&["doctor", "bundles/b/plant.toml", "--all"]);
        (output.status.code(), String::from_utf8(output.stdout).unwrap())
    };
    let (_, report) = doctor(&rig);
    for expected in ["a read through a takes", "its clock agrees", "any host may write"] {
        assert!(report.contains(expected), "{report}");
    }

    rig.kill(0);
    let (code, report) = doctor(&rig);
    assert_eq!(code, Some(1));
    assert!(report.lines().any(|line| line.starts_with("FAIL  a ")), "{report}");
}

#[test]
fn doctor_on_a_moves_new_machine_reads_through_the_old_ones() {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    rig.start_all();
    let new = ["d", "e", "f"].map(String::from);
    for name in new.clone() {
        let bind = spare_address();
        let node = Node { name, host: bind.to_string(), bind, ..rig.plant.nodes[0].clone() };
        rig.plant.nodes.push(node);
    }
    rig.plant.cells[0].nodes = new;
    rig.init();
    let report = rig.qgate(&["doctor", PLANT_FILE, "--node", "d", "--data", "d"]).stdout;
    let report = String::from_utf8(report).unwrap();
    assert!(report.contains("a read through a takes"), "{report}");
}

#[test]
fn doctor_does_not_read_a_controller_that_answers_no_reads() {
    let device = Recorder::new();
    let mut rig = Rig::on_loopback(device.address);
    rig.plant.cells[0].controllers[0].answers_reads = false;
    rig.init();
    assert!(doctor(&rig, "a").1.contains("answers_reads = false"));
    rig.start_all();
    let report = String::from_utf8(rig.qgate(&["doctor", PLANT_FILE, "--all"]).stdout).unwrap();
    assert!(
        report.contains("answers_reads = false") && !report.contains("a read through"),
        "{report}"
    );
}
