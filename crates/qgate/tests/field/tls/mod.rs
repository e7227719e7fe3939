//! Modbus/TCP Security.

mod authority;
mod handshakes;
mod revocations;
mod swaps;

use std::fs;
use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use qgate_config::{Protocol, RuleMode};
use qgate_netlab::Host;
use rustix::process::Signal;
use rustls::{AlertDescription, ClientConfig};
use serde_json::{Value, json};

use self::authority::{Authority, Client, certificate, expiring, role_extension};
use crate::addresses::{FLOATING, GATE, addressed, attach, holder};
use crate::clients::{assert_logged, pymodbus_server, python};
use crate::recorder::{Message, Recorder, receive, send};
use crate::rig::{Lan, NODES, PLANT_FILE, PORT, Rig, eventually, succeeded};
use crate::station::{Station, Verdict, connect, write_pdu};

const TLS_PORT: u16 = 6802;
const HOST: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const CA_FILE: &str = "station-ca.pem";

#[test]
#[ignore = "needs root, pymodbus and openssl"]
fn pymodbus_with_the_manual_s_certificates_works_in_a_retrofit_through_a_kill_and_a_stop() {
    let (lan, plc) = (Lan::new(), Host::new());
    let isolated = lan.isolated_switch();
    attach(&plc, &isolated);
    let _server = plc.run(|| pymodbus_server(GATE, Protocol::Tcp));
    let mut rig = addressed(lan, GATE);
    add_tls(&mut rig);
    let manual = include_str!("../../../../../docs/tls.md");
    let commands = manual.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
    fs::create_dir(rig.folder().join("keys")).unwrap();
    let commands = commands.replace("10.0.1.11", &FLOATING.to_string());
    succeeded(
        Command::new("sh").args(["-ec", &commands]).current_dir(rig.folder()).output().unwrap(),
    );
    rig.start_all();
    let stations = [("TLS_1_2", 1), ("TLS_1_3", 2)].map(|(version, register)| {
        let mut program = python("pymodbus_station.py");
        program.env("TRANSPORT", "tls").env(version, "1").current_dir(rig.folder());
        rig.lan().floor.run(|| Station::program(program, (FLOATING, 802).into(), register))
    });

    for fault in [Rig::kill, Rig::stop] {
        stations.iter().for_each(Station::wait_until_working);
        let node = holder(&rig, FLOATING);
        fault(&mut rig, node);
        stations.iter().for_each(Station::wait_until_working);
        rig.start(node);
        rig.wait_until_healthy();
    }
    for (register, values) in stations.map(|it| (it.register, it.finish())) {
        assert_logged(&rig, register, &values);
    }
    for write in rig.writes(0) {
        assert_eq!(who(&write), json!(["tls", "hmi-7", "operator", "operators"]));
    }
    rig.verify();
}

#[test]
fn a_role_decides_the_rights_and_a_host_adds_none() {
    let mut site = Site::new();
    let (name, write_all) = ("desk".into(), vec!["*/*".parse().unwrap()]);
    let desk = qgate_config::Station {
        name,
        hosts: vec![HOST.into()],
        write: write_all,
        ..Default::default()
    };
    site.rig.plant.stations.push(desk);
    site.start();
    // From now on the leader judges each write again, by its record.
    site.apply();

    let mut operator = site.client("hmi-7", Some("operator"));
    await_service(&mut operator);
    assert_eq!(operator.exchange(&(2, 1, write_pdu(60, 2))).unwrap().2, [0x86, 1]);
    for (value, role) in [(3, Some("Operator")), (4, None)] {
        let mut stranger = site.client("guest", role);
        assert_eq!(stranger.exchange(&(1, 1, vec![3, 0, 0, 0, 1])).unwrap().2, [0x83, 1]);
        assert_eq!(stranger.exchange(&write(value)).unwrap().2, [0x86, 1]);
        let record = site.record_of(value);
        assert_eq!(
            (who(&record), &record["reason"]),
            (json!(["tls", "guest", role.unwrap_or(""), null]), &json!("denied"))
        );
    }
    assert_eq!(who(&site.record_of(2)), json!(["tls", "hmi-7", "operator", "operators"]));
    let mut plain = connect(site.rig.gate(0, PORT));
    send(&mut plain, &write(5)).unwrap();
    assert_eq!(who(&site.record_of(5)), json!([null, null, null, "desk"]));
    assert_eq!(site.values(), [5]);
}

#[test]
fn each_bad_certificate_gets_its_alert_and_its_words() {
    let mut site = Site::new();
    site.start();
    let good = || certificate("hmi-7", Some("operator"));
    let (own, other) = (&site.authority, Authority::new("another"));
    let yesterday = SystemTime::now() - Duration::from_secs(86_400);
    let cases = [
        (None, AlertDescription::CertificateRequired, "it has no certificate"),
        (Some((&other, good())), AlertDescription::UnknownCA, "no authority of station_ca"),
        (
            Some((own, expiring(good(), yesterday))),
            AlertDescription::CertificateExpired,
            "its certificate has expired",
        ),
    ];
    for (certificate, alert, words) in cases {
        assert_eq!(site.connect(&own.station_of(certificate)).alert_for(&write(2)), alert);
        site.await_status(words);
    }
    let mut printable = certificate("hmi-7", None);
    printable.custom_extensions.push(role_extension(19, "operator"));
    site.connect(&own.station(printable)).exchange(&write(3)).unwrap_err();
    site.await_status("its role is no UTF8String");
    site.await_status("docs/tls.md");
    let mut plain = connect(site.rig.gate(0, TLS_PORT));
    send(&mut plain, &write(4)).unwrap();
    plain.read_to_end(&mut Vec::new()).unwrap();

    await_service(&mut site.client("hmi-7", Some("operator")));
    assert_eq!(site.values(), [0; 0]);
}

#[test]
fn a_revision_or_an_expiry_ends_a_right_on_an_open_connection_and_on_no_other() {
    let mut site = Site::new();
    let mut fitters = site.rig.plant.stations[0].clone();
    (fitters.name, fitters.role) = ("fitters".into(), Some("fitter".into()));
    site.rig.plant.stations.push(fitters);
    site.start();
    let mut clients = [("kept", "operator"), ("stolen", "operator"), ("moved", "fitter")]
        .map(|(name, role)| site.client(name, Some(role)));
    clients.iter_mut().for_each(await_service);
    let (mut brief, end) = eventually("a brief certificate is used in time", || {
        let end = SystemTime::now() + Duration::from_secs(1);
        let config = site.authority.station(expiring(certificate("brief", Some("operator")), end));
        let mut client = site.connect(&config);
        client.exchange(&(1, 1, vec![3, 0, 0, 0, 1])).ok().map(|_| (client, end))
    });

    site.rig.plant.stations.pop();
    fs::remove_file(site.rig.folder().join(CA_FILE)).unwrap();
    let complaint = String::from_utf8(site.rig.qgate(&["diff", PLANT_FILE]).stderr).unwrap();
    assert!(complaint.contains("can't use") && complaint.contains(CA_FILE), "{complaint}");
    // As a Windows editor would join them.
    let files = [site.authority.pem(), site.authority.revocation_pem("stolen")];
    let files = files.map(|it| format!("\u{feff}{}", it.trim().replace('\n', "\r\n")));
    fs::write(site.rig.folder().join(CA_FILE), files.concat()).unwrap();
    let diff = String::from_utf8(site.rig.qgate(&["diff", PLANT_FILE]).stdout).unwrap();
    assert!(diff.contains("station_ca has other"), "{diff}");
    site.apply();
    let [kept, stolen, moved] = &mut clients;
    await_service(kept);
    stolen.exchange(&write(2)).unwrap_err();
    assert_eq!(moved.exchange(&write(3)).unwrap().2, [0x86, 1]);
    let alert = site.client("stolen", Some("operator")).alert_for(&write(4));
    assert_eq!(alert, AlertDescription::CertificateRevoked);
    eventually("it has expired", || end.elapsed().ok().filter(|it| it.as_secs() > 0));
    brief.exchange(&write(5)).unwrap_err();
    site.await_status("its certificate has expired");
    let doctor = String::from_utf8(site.rig.qgate(&["doctor", PLANT_FILE]).stdout).unwrap();
    let blames_node = |line: &str| line.contains("FAIL") && line.contains("certificate");
    assert!(doctor.contains("certificate") && !doctor.lines().any(blames_node), "{doctor}");
    assert_eq!(kept.exchange(&write(6)).unwrap(), write(6));
    assert_eq!(site.values(), [6]);
}

#[test]
fn a_node_that_lacks_a_revision_runs_the_writes_of_just_the_certificates_that_it_admits() {
    let (mut site, former) = (Site::new(), Authority::new("former"));
    site.start();
    let ca_file = site.rig.folder().join(CA_FILE);
    fs::write(&ca_file, site.authority.pem() + &former.pem()).unwrap();
    site.apply();
    let [mut kept, stolen] = ["kept", "stolen"].map(|name| site.client(name, Some("operator")));
    let orphan = site.authority.station_of(Some((&former, certificate("a", Some("operator")))));
    let mut barred = [(2, stolen), (3, site.connect(&orphan))];
    barred.iter_mut().for_each(|(_, client)| await_service(client));
    await_service(&mut kept);

    // The stations' node runs a rival, and so takes nothing from the revision.
    let others = [1, 2].map(|step| (site.node + step) % 3);
    others.iter().for_each(|&node| site.rig.pause(node));
    let copy =
        "mkdir rival && cp -r keys plant.toml station-ca.pem rival && echo >> rival/plant.toml";
    succeeded(
        Command::new("sh").args(["-c", copy]).current_dir(site.rig.folder()).output().unwrap(),
    );
    site.rig.qgate(&["apply", "rival/plant.toml", "--reason", "a rival"]);
    site.rig.pause(site.node);
    others.iter().for_each(|&node| site.rig.signal(node, Signal::CONT));
    fs::write(&ca_file, site.authority.pem() + &site.authority.revocation_pem("stolen")).unwrap();
    site.rig.qgate(&["apply", PLANT_FILE, "--reason", "a theft"]);
    site.rig.signal(site.node, Signal::CONT);
    eventually("the chain has the revision", || {
        let events = site.rig.qgate(&["log", "--plant", PLANT_FILE, "--events"]).stdout;
        String::from_utf8(events).unwrap().contains("a theft").then_some(())
    });
    await_service(&mut kept);
    for (value, client) in &mut barred {
        client.send(&write(*value)).unwrap();
        assert_eq!(site.record_of(*value)["reason"], "revised");
    }
    assert_eq!(kept.exchange(&write(4)).unwrap(), write(4));
    assert_eq!(site.values(), [4]);
}

#[test]
fn an_authority_that_expires_takes_its_own_stations_along() {
    let mut site = Site::new();
    site.start();
    let mut kept = site.client("kept", Some("operator"));
    await_service(&mut kept);
    let mut lives = (2..).map(Duration::from_secs);
    let (config, mut open, end) = eventually("a brief authority is used in time", || {
        let end = SystemTime::now() + lives.next()?;
        // Its name doesn't tell it from its successor.
        let brief = Authority::ending("plant", end);
        fs::write(site.rig.folder().join(CA_FILE), brief.pem() + &site.authority.pem()).unwrap();
        site.apply();
        let config = site.authority.station_of(Some((&brief, certificate("a", Some("operator")))));
        let mut client = site.connect(&config);
        client.exchange(&(1, 1, vec![3, 0, 0, 0, 1])).ok().map(|_| (config, client, end))
    });
    eventually("it has expired", || end.elapsed().ok().filter(|it| it.as_secs() > 0));
    open.exchange(&write(2)).unwrap_err();
    site.connect(&config).exchange(&write(3)).unwrap_err();
    site.await_status("the authority of its certificate has expired");
    await_service(&mut kept);
    assert_eq!(site.values(), [0; 0]);
}

#[test]
fn status_fails_while_a_node_admits_a_certificate_that_these_files_don_t() {
    let mut site = Site::new();
    site.start();
    let (own, other) = (site.authority.pem(), Authority::new("another").pem());
    let revoked = own.clone() + &site.authority.revocation_pem("stolen");
    for (text, is_narrower) in [(own + &other, false), (other, true), (revoked, true)] {
        fs::write(site.rig.folder().join(CA_FILE), text).unwrap();
        eventually("status says so", || {
            let done = site.rig.qgate(&["status", PLANT_FILE]);
            let text = String::from_utf8(done.stdout).unwrap();
            let verdict = (done.status.success(), text.contains("accepts a station's certificate"));
            (verdict == (!is_narrower, is_narrower) && text.contains("station_ca")).then_some(())
        });
    }
}

#[test]
fn a_flood_of_handshakes_displaces_only_itself() {
    let mut site = Site::new();
    site.rig.plant.cells[0].controllers[0].deadline = Some(Duration::from_secs(10));
    site.start();
    let (gate, flooder) = (site.rig.gate(0, TLS_PORT), IpAddr::from([127, 0, 9, 9]));
    let config = site.authority.station(certificate("hmi-7", Some("operator")));
    let (mut open, mut slow) = (site.connect(&config), site.connect(&config));
    await_service(&mut open);
    let stations = [
        Station::counting(7, move |request| open.exchange(request)),
        Station::counting(8, move |request| Client::new(&config, HOST, gate)?.exchange(request)),
    ];

    let nobody = site.authority.station_of(None);
    let greet = |_| {
        let Client(mut it) = Client::new(&nobody, flooder, gate).unwrap();
        it.conn.write_tls(&mut it.sock).map(|_| it.sock).unwrap()
    };
    let mut flood: Vec<TcpStream> = (0..600).map(greet).collect();
    _ = flood[0].read_to_end(&mut Vec::new());
    site.await_status("127.0.9.9 was refused TLS: too many handshakes");
    assert_eq!(slow.exchange(&write(2)).unwrap(), write(2));
    stations.iter().for_each(Station::wait_until_working);
    assert_eq!(stations.each_ref().map(|it| it.count(Verdict::Failed)), [0; 2]);
}

#[test]
fn nothing_that_follows_a_request_makes_it_fresh_and_nor_does_its_handshake() {
    let mut site = Site::new();
    site.start();
    site.node = (site.rig.wait_until_healthy() + 1) % 3;
    let mut clients = [(); 3].map(|()| site.client("hmi-7", Some("operator")));
    clients[..2].iter_mut().for_each(await_service);
    let Client(greeting) = &mut clients[2];
    greeting.conn.write_tls(&mut greeting.sock).unwrap();
    while greeting.conn.is_handshaking() {
        greeting.conn.read_tls(&mut greeting.sock).unwrap();
        greeting.conn.process_new_packets().unwrap();
    }

    site.rig.pause(site.node);
    clients.iter_mut().zip(2..).for_each(|(it, value)| it.send(&write(value)).unwrap());
    thread::sleep(site.rig.plant.deadline);
    let [Client(rekeying), Client(cut_short), _] = &mut clients;
    rekeying.conn.refresh_traffic_keys().unwrap();
    rekeying.flush().unwrap();
    cut_short.sock.write_all(&[23, 3]).unwrap();
    site.rig.signal(site.node, Signal::CONT);

    for value in 2..5 {
        assert_eq!(site.record_of(value)["reason"], "late");
    }
    assert_eq!(site.values(), [0; 0]);
}

#[test]
fn a_deep_pipeline_gets_every_answer_however_slowly_it_reads() {
    let mut site = Site::new();
    let (read, answer) = (vec![3, 0, 0, 0, 125], [vec![3, 250], vec![7; 250]].concat());
    site.device.answer(&read, &answer);
    site.rig.plant.cells[0].controllers[0].deadline = Some(Duration::from_secs(10));
    site.rig.plant.cells[0].controllers[0].timeout = Duration::from_secs(20);
    site.start();
    let mut client = site.client("hmi-7", Some("operator"));
    await_service(&mut client);
    // One record holds more than a session reads at once.
    let requests = Vec::from_iter(
        (2..400).map(|id| if id % 2 == 0 { write(id) } else { (id, 1, read.clone()) }),
    );
    let mut bytes = Vec::new();
    requests.iter().for_each(|it| send(&mut bytes, it).unwrap());
    client.0.write_all(&bytes).unwrap();
    let mut answers = Vec::from_iter(requests.iter().map(|_| receive(&mut client.0).unwrap()));
    answers.sort();
    for (got, (id, unit, pdu)) in answers.into_iter().zip(requests) {
        assert_eq!(got, (id, unit, if pdu == read { answer.clone() } else { pdu }));
    }
    assert_eq!(site.values(), Vec::from_iter((2..400).step_by(2)));
}

#[test]
fn a_station_ca_that_would_admit_too_much_is_refused() {
    let Site { rig, authority, .. } = Site::new();
    fs::write(rig.folder().join(PLANT_FILE), rig.plant.to_toml()).unwrap();
    for (addition, words) in [
        (authority.issuer().pem(), "could neither expire nor be revoked"),
        (authority.node_pem("a"), "has a private key"),
    ] {
        fs::write(rig.folder().join(CA_FILE), authority.pem() + &addition).unwrap();
        let output = rig.qgate(&["init", PLANT_FILE]);
        let said = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && said.contains(words), "{said}");
    }
}

#[test]
fn rules_are_drafted_for_a_role() {
    let mut site = Site::new();
    site.rig.plant.cells[0].rules = RuleMode::Report;
    site.start();
    await_service(&mut site.client("hmi-7", Some("shift \"lead\"")));
    let draft = eventually("the draft has the write", || {
        let output = site.rig.qgate(&["draft-rules", PLANT_FILE]);
        String::from_utf8(output.stdout).ok().filter(|it| it.contains("holding 50"))
    });
    let path = site.rig.folder().join(PLANT_FILE);
    let plant = qgate_config::Plant::parse(&(fs::read_to_string(&path).unwrap() + &draft), &path);
    assert_eq!(plant.unwrap().stations[1].role.as_deref(), Some("shift \"lead\""));
}

#[test]
fn rules_are_drafted_for_each_role_that_reads_from_one_host() {
    let mut site = Site::new();
    site.rig.plant.cells[0].rules = RuleMode::Report;
    site.start();
    let roles = ["screen", "historian"];
    eventually("the draft has both", || {
        let poll = (1, 1, vec![3, 0, 0, 0, 1]);
        roles.iter().for_each(|it| drop(site.client(it, Some(it)).exchange(&poll)));
        let draft = String::from_utf8(site.rig.qgate(&["draft-rules", PLANT_FILE]).stdout).unwrap();
        roles.iter().all(|it| draft.contains(it)).then_some(())
    });
}

/// A cell on loopback whose operators may write.
struct Site {
    rig: Rig,
    device: Recorder,
    authority: Authority,
    /// The one that stations connect to.
    node: usize,
}

impl Site {
    fn new() -> Self {
        let device = Recorder::new();
        let mut rig = Rig::on_loopback(device.address);
        add_tls(&mut rig);
        Self { rig, device, authority: Authority::new("plant"), node: 0 }
    }

    fn start(&mut self) {
        fs::write(self.rig.folder().join(CA_FILE), self.authority.pem()).unwrap();
        self.rig.init();
        for (name, node) in NODES.iter().zip(&self.rig.plant.nodes) {
            let path = self.rig.folder().join(format!("keys/{name}.tls.pem"));
            fs::write(path, self.authority.node_pem(&node.host)).unwrap();
        }
        self.rig.start_all();
    }

    fn apply(&self) {
        self.rig.init();
        self.rig.succeed(&["apply", PLANT_FILE, "--reason", "a test"]);
    }

    fn client(&self, name: &str, role: Option<&str>) -> Client {
        self.connect(&self.authority.station(certificate(name, role)))
    }

    fn connect(&self, config: &Arc<ClientConfig>) -> Client {
        Client::new(config, HOST, self.rig.gate(self.node, TLS_PORT)).unwrap()
    }

    /// What the controller has got of [`write`].
    fn values(&self) -> Vec<u16> {
        let value = |(_, _, pdu): Message| {
            Some(u16::from_be_bytes(pdu.strip_prefix(&[6, 0, 1])?.try_into().ok()?))
        };
        self.device.received().into_iter().filter_map(value).collect()
    }

    fn record_of(&self, value: u16) -> Value {
        let is_it = |it: &Value| it["values"][0] == value && it["outcome"] != "pending";
        eventually("the write has an outcome", || self.rig.writes(0).into_iter().find(is_it))
    }

    #[track_caller]
    fn await_status(&self, words: &str) {
        let status = || String::from_utf8(self.rig.qgate(&["status", PLANT_FILE, "--json"]).stdout);
        eventually(words, || status().unwrap().contains(words).then_some(()));
    }
}

fn add_tls(rig: &mut Rig) {
    rig.plant.station_ca = Some(CA_FILE.into());
    rig.plant.cells[0].controllers[0].tls_port = Some(TLS_PORT);
    rig.plant.stations = vec![qgate_config::Station {
        name: "operators".into(),
        role: Some("operator".into()),
        write: vec!["*/oven holding 0-59".parse().unwrap()],
        ..Default::default()
    }];
}

/// Its id is its value.
fn write(value: u16) -> Message {
    (value, 1, write_pdu(1, value))
}

/// Writes to a register that the tests don't look at. The read behind it ends the wait after a drop.
fn await_service(client: &mut Client) {
    eventually("a write is confirmed", || {
        let id = fastrand::u16(10_000..60_000);
        let request = (id, 1, write_pdu(50, id));
        client.send(&request).unwrap();
        let first = client.exchange(&(id + 1, 1, vec![3, 0, 50, 0, 1])).unwrap();
        (first.0 == id).then(|| receive(&mut client.0).unwrap()).filter(|_| first == request)
    });
}

fn who(write: &Value) -> Value {
    ["transport", "certificate", "role", "station_name"].map(|key| write[key].clone()).into()
}
