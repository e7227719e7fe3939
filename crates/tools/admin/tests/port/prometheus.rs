//! A real Prometheus scrapes the admin ports as the manual says, and fires the packaged alerts.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use qgate_cell::AddressStatus;
use qgate_config::Role;

use crate::rig::{Rig, request};

/// What the feed and the witness write to their metrics files.
pub(crate) const TASK_METRIC: &str = "qgate_task_last_success_timestamp_seconds";
/// A time that is never five minutes ago.
const FUTURE: u64 = 1 << 40;

pub(crate) fn address(host: u8, is_held: bool) -> AddressStatus {
    let (address, controller) = ([10, 0, 0, host].into(), Some("oven".to_owned()));
    AddressStatus {
        address,
        controller,
        is_held,
        trouble: None,
        awaits_cable: false,
        was_held: false,
    }
}

#[test]
#[ignore = "needs Prometheus"]
fn prometheus_fires_for_addresses_denied_polls_stopped_traffic_and_dead_tasks() {
    let (rig, last_success) = (Rig::start(), Arc::new(AtomicU64::new(FUTURE)));
    rig.edit(0, |node| node.cells[0].addresses = vec![address(1, true), address(2, true)]);
    let prometheus = Prometheus::start(&rig, export_tasks(Arc::clone(&last_success)));
    until(|| {
        rig.edit(0, |node| node.cells[0].status.counters.polls += 100);
        prometheus.query("qgate:cell_requests:rate5m>1").contains("c1")
            && prometheus.query(TASK_METRIC).contains("witness")
    });
    assert_eq!(prometheus.firing(), BTreeSet::new());

    last_success.store(0, Ordering::SeqCst);
    rig.edit(1, |node| node.cells[0].addresses = vec![address(2, true)]);
    rig.edit(0, |node| {
        node.cells[0].controllers[0].polls_denied += 1;
        node.cells[0].addresses[0] =
            AddressStatus { trouble: Some("is in use".into()), ..address(1, false) };
    });
    let expected = "AddressUnheld AddressHeldTwice AddressUnusable PollsDenied TrafficStopped \
                    FeedStopped WitnessStopped";
    let expected: BTreeSet<_> = expected.split(' ').map(|name| format!("Qgate{name}")).collect();
    until(|| prometheus.firing().is_superset(&expected));
    assert_eq!(prometheus.firing(), expected);
}

/// Stands in for node_exporter's textfile collector.
fn export_tasks(last_success: Arc<AtomicU64>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let time = last_success.load(Ordering::SeqCst);
            let lines = ["feed", "witness"]
                .map(|task| format!("{TASK_METRIC}{{task=\"{task}\"}} {time}\n"));
            let head = "HTTP/1.0 200 OK\r\nContent-Type: text/plain; version=0.0.4\r\n\r\n";
            write!(stream, "{head}{}", lines.concat()).ok();
        }
    });
    address
}

struct Prometheus {
    process: Child,
    address: SocketAddr,
}

impl Prometheus {
    fn start(rig: &Rig, exporter: SocketAddr) -> Self {
        // The rules as packaged, but with seconds for their minutes.
        let rules = include_str!("../../../../../packaging/alerts.yml");
        let rules = rules.replace("for: 30s", "for: 1s").replace("for: 1m", "for: 1s");
        let targets =
            [0, 1, 2].map(|node| rig.address(node)).map(|(host, port)| format!("{host}:{port}"));
        let config = format!(
            "global: {{ scrape_interval: 1s, evaluation_interval: 1s }}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: qgate
    scheme: https
    tls_config: {{ ca_file: qgate-ca.pem }}
    authorization: {{ credentials_file: read.token }}
    static_configs: [{{ targets: {targets:?} }}]
  - job_name: node
    static_configs: [{{ targets: ['{exporter}'] }}]"
        );
        for (name, text) in [
            ("alerts.yml", rules.replace("[5m]", "[10s]")),
            ("prometheus.yml", config),
            ("qgate-ca.pem", [0, 1, 2].map(|node| rig.authority(node)).concat()),
            ("read.token", rig.key(Role::Read)),
        ] {
            fs::write(rig.folder.path().join(name), text).unwrap();
        }
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
        command.arg(format!("--web.listen-address={address}")).current_dir(rig.folder.path());
        Self { process: command.stderr(Stdio::null()).spawn().unwrap(), address }
    }

    /// The answer's JSON, which is empty until the server is up.
    fn query(&self, expression: &str) -> String {
        let line = format!("GET /api/v1/query?query={}", expression.replace('>', "%3E"));
        let answer = TcpStream::connect(self.address).and_then(|stream| request(stream, &line, ""));
        answer.map(|(_, body)| body).unwrap_or_default()
    }

    fn firing(&self) -> BTreeSet<String> {
        let answer: serde_json::Value = serde_json::from_str(&self.query("ALERTS")).unwrap();
        let alerts = answer["data"]["result"].as_array().unwrap().iter().map(|it| &it["metric"]);
        let firing = alerts.filter(|alert| alert["alertstate"] == "firing");
        firing.map(|alert| alert["alertname"].as_str().unwrap().to_owned()).collect()
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[track_caller]
fn until(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(90));
        thread::sleep(Duration::from_millis(200));
    }
}
