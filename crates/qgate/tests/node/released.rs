//! The folders, export and plant file of a released version open whole, and its cell goes on.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

use qgate_cell::Phase;
use qgate_chain::Record;
use qgate_config::{Plant, Tls};
use qgate_history::synthetic::Traffic;
use qgate_history::{BLOCK_RECORDS, History, Snapshot};
use rustls::{ServerConnection, StreamOwned};
use serde_json::Value;
use tempfile::TempDir;

use crate::rig::{Device, QGATE, Running, Station, await_snapshot, eventually};

const NODES: [&str; 3] = ["a", "b", "c"];
/// One for each record format.
const COMMITS: [&str; 7] =
    ["36dc325", "b841f23", "49e09ef", "ba558648", "53f97479", "400764ed", "faf3eebb"];

/// What a release left in its folder under `tests/released`.
struct Release {
    commit: &'static str,
    writes: usize,
    fingerprint: &'static str,
    last_record: (usize, &'static str),
    /// Takes up whatever else it left, once the cell has taken another write.
    while_running: fn(&Path),
}

#[test]
fn commit_36dc325_opens_whole_and_takes_more_writes() {
    assert_opens_whole_and_goes_on(&Release {
        commit: "36dc325",
        writes: 2112,
        fingerprint: "bdabb949cee9",
        last_record: (4237, "d2c320e7d3737f16570ac5bca98488e63d2ad1aef26fc86cf92ac78ad2195e4e"),
        while_running: |_| (),
    });
}

#[test]
fn commit_b841f23_opens_whole_and_takes_more_writes() {
    assert_opens_whole_and_goes_on(&Release {
        commit: "b841f23",
        writes: 2311,
        fingerprint: "0c1d8ff7aaad",
        last_record: (4635, "1b4177bef719ff9147352dce3b88e1037a96ddacb1af49f21469240ed925e221"),
        while_running: |_| (),
    });
}

#[test]
fn commit_49e09ef_opens_whole_and_takes_more_writes() {
    assert_opens_whole_and_goes_on(&Release {
        commit: "49e09ef",
        writes: 3414,
        fingerprint: "29d0049a4c63",
        last_record: (4600, "50af61f4dc00adec68b52eafa40668dd46e9ceaba92cdb46b33881ea9165f0cd"),
        while_running: take_up_readers_files,
    });
}

#[test]
fn commit_ba558648_opens_whole_and_takes_more_writes() {
    assert_opens_whole_and_goes_on(&Release {
        commit: "ba558648",
        writes: 4207,
        fingerprint: "c7cf8c42554d",
        last_record: (4245, "84b1d035413f11ec9dcefc660279c9e7de9dbbea5ff073204774a93699114a08"),
        while_running: take_up_readers_files,
    });
}

#[test]
fn commit_53f97479_opens_whole_and_takes_more_writes() {
    assert_opens_whole_and_goes_on(&Release {
        commit: "53f97479",
        writes: 4166,
        fingerprint: "5e6da87233fd",
        last_record: (4213, "545ec6c96431be0dc19f583996c05a0c0c87d36d8da5c528de7d0f708d7f5225"),
        while_running: |dir| {
            take_up_readers_files(dir);
            take_up_revisions(dir);
        },
    });
}

#[test]
fn commit_400764ed_opens_whole_and_takes_more_writes() {
    assert_opens_whole_and_goes_on(&Release {
        commit: "400764ed",
        writes: 4165,
        fingerprint: "f9b95c417a60",
        last_record: (4242, "dd2c6c65ad02e1a76ba256ed32e0fa11fb77810dc0723ecbded432de662a158b"),
        while_running: take_up_everything,
    });
}

#[test]
fn commit_faf3eebb_opens_whole_and_takes_more_writes() {
    assert_opens_whole_and_goes_on(&Release {
        commit: "faf3eebb",
        writes: 4167,
        fingerprint: "0597d03053a9",
        last_record: (4244, "b27f35e0fbb4a2e4e4b8ef30496e397f3bff6ff5233b9b84c9ac778776452926"),
        while_running: take_up_everything,
    });
}

fn take_up_everything(dir: &Path) {
    take_up_readers_files(dir);
    take_up_revisions(dir);
    let lot = output(dir, "report plant.toml --cell paint --lot L1");
    assert!(lot.contains("4159"), "{lot}");
}

fn take_up_revisions(dir: &Path) {
    output(dir, "verify plant.toml released-proof.json");
    let tags = fs::read_to_string(dir.join("tags.csv")).unwrap();
    fs::write(dir.join("tags.csv"), tags.replace("9000", "8000")).unwrap();
    for (person, may_apply) in [("bob", false), ("ann", true)] {
        let token = fs::read_to_string(dir.join(format!("{person}.token"))).unwrap();
        let mut apply = qgate(dir, "apply plant.toml --reason Upgraded");
        let done = apply.env("QGATE_TOKEN", token.trim()).output().unwrap();
        assert_eq!(done.status.success(), may_apply, "{done:?}");
    }
    let listed = output(dir, "revisions plant.toml");
    assert!(["Commissioning", "Revocation", "Upgraded"].iter().all(|it| listed.contains(it)));
}

fn take_up_readers_files(dir: &Path) {
    output(dir, "witness plant.toml witness.jsonl --once");
    output(dir, "verify plant.toml a b c archive --witness witness.jsonl");
    output(dir, "archive plant.toml a --to archive");
    let fed = parse(&output(dir, "feed plant.toml --once --state feed.json"));
    let writes = fed.iter().filter(|line| line["outcome"] == "forwarded");
    assert_eq!(Vec::from_iter(writes.map(|it| &it["values"][0])), [0, 1, 2, 7]);
}

#[test]
fn a_node_that_missed_the_end_of_a_release_before_the_upgrade_does_not_pass_it_on() {
    let copy = copy_of("49e09ef");
    let (dir, file) = (copy.path(), copy.path().join("plant.toml"));
    // Another test runs on the plant's own addresses.
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.84.", "127.37.")).unwrap();
    fs::write(dir.join("c/released"), "1799341005701567 paint\n").unwrap();
    let run = |node| format!("run plant.toml --node {node} --data {node}");
    let _running = NODES.map(|node| Running(qgate(dir, &run(node)).spawn().unwrap()));
    let plant = Plant::load(&file).unwrap();
    await_snapshot(&plant, 0, |it| it.cells.iter().any(|it| it.status.phase == Phase::Active));
    // A node acts on what it has heard within a second.
    for _ in 0..200 {
        thread::sleep(Duration::from_millis(50));
        let released = fs::read_to_string(dir.join("a/released")).unwrap();
        assert_eq!(released, "", "it has taken up a release that had ended");
    }
}

#[test]
fn a_node_that_is_started_beside_peers_of_an_earlier_release_leaves_its_folder_alone() {
    let copy = copy_of("ba558648");
    let (dir, file) = (copy.path(), copy.path().join("plant.toml"));
    // Another test runs on the plant's own addresses.
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.84.", "127.39.")).unwrap();
    let plant = Plant::load(&file).unwrap();
    let listing = || {
        let list =
            "find a -printf '%p %i %s %T@ %C@\\n' | sort; find a -type f | sort | xargs cksum";
        Command::new("sh").args(["-c", list]).current_dir(dir).output().unwrap().stdout
    };
    let start = |node| {
        let log = fs::File::create(dir.join(format!("{node}.log"))).unwrap();
        let mut run = qgate(dir, &format!("run plant.toml --node {node} --data {node}"));
        Running(run.stderr(log).spawn().unwrap())
    };
    let (before, b) = (listing(), &plant.nodes[1]);
    let old_peer = TcpListener::bind(b.listen_address(b.peer_port)).unwrap();
    let mut mistake = start("a");
    // The second greeting shows that the first has not ended the wait.
    let greet = || {
        let tls = ServerConnection::new(Tls::load(&plant, "b").unwrap().server_config()).unwrap();
        let (mut stream, mut greeting) =
            (StreamOwned::new(tls, old_peer.accept().unwrap().0), [0; 6]);
        stream.read_exact(&mut greeting)?;
        greeting[..2].copy_from_slice(&6u16.to_be_bytes());
        stream.write_all(&greeting)
    };
    for _ in 0..2 {
        // On a busy machine the node may give up a handshake, and dial again.
        eventually(|| greet().map_err(|it| it.to_string()));
    }
    eventually(|| {
        let log = fs::read_to_string(dir.join("a.log")).unwrap();
        let says_why =
            log.contains("put the earlier program back") && log.contains("older version");
        says_why.then_some(()).ok_or(log)
    });
    Command::new("kill").arg(mistake.0.id().to_string()).status().unwrap();
    assert!(mistake.0.wait().unwrap().success());
    assert!(listing() == before, "the folder has changed");

    drop(old_peer);
    let _two = ["a", "b"].map(start);
    await_snapshot(&plant, 0, |it| it.peers.iter().any(|peer| peer.connected));
}

#[test]
fn a_plant_file_with_every_setting_of_a_release_keeps_its_meaning() {
    for (commit, fingerprint) in [
        ("36dc325", "bff5d4aeec07"),
        ("b841f23", "e759cd6fe524"),
        ("49e09ef", "1e7d99786c26"),
        ("400764ed", "cd314be908a9"),
        ("faf3eebb", "58044617d642"),
    ] {
        let copy = copy_of(commit);
        let plant = qgate_config::Plant::load(copy.path().join("every-setting.toml")).unwrap();
        assert_eq!(&plant.fingerprint().to_string()[..12], fingerprint);
        // These have a device without ids that answers no reads, and predate `echoes`.
        let is_shut = (2..7).contains(&format_of(commit));
        assert_eq!(plant.shut_controllers().len(), usize::from(is_shut));
    }
}

#[test]
#[ignore = "needs Python with cryptography and zstandard"]
fn the_independent_verifier_accepts_the_exports_of_each_release() {
    for commit in COMMITS {
        let (copy, mut python) = (copy_of(commit), Command::new("python3"));
        python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/verify.py"));
        python.args(["export.jsonl", "--keys", "keys"]).current_dir(copy.path());
        python.args(records_only(commit).split_whitespace());
        assert!(python.status().unwrap().success(), "{commit}");
    }
}

#[test]
fn the_state_of_each_releases_folders_is_that_of_their_last_writes() {
    for commit in COMMITS {
        let copy = copy_of(commit);
        let writes = lines(copy.path(), "a", "jsonl");
        for cut in [writes.len() / 2, writes.len() - 1] {
            let mut last = std::collections::BTreeMap::new();
            for write in writes[..cut].iter().filter(|it| it["outcome"] != "dropped") {
                let addresses = write["address"].as_u64().unwrap_or_default()..;
                for (address, value) in addresses.zip(write["values"].as_array().unwrap()) {
                    let place = format!("{} {} {address}", write["controller"], write["table"]);
                    last.insert(place, value.as_f64());
                }
            }
            let before = &writes[cut]["index"];
            let words = format!("state plant.toml a --cell paint --format jsonl --before {before}");
            let lines = parse(&output(copy.path(), &words));
            assert_eq!(lines.len(), last.len(), "{commit}");
            let certain = Vec::from_iter(lines.iter().filter(|it| it["uncertain"].is_null()));
            assert!(cut == writes.len() - 1 || !certain.is_empty(), "{commit}: {lines:?}");
            for line in certain {
                let place = format!("{} {} {}", line["controller"], line["table"], line["address"]);
                assert_eq!(line["value"].as_f64(), last[&place], "{commit}: {line}");
            }
        }
    }
}

/// A plant is upgraded cell by cell, and `status` must not take the other cells' nodes for dead.
#[test]
fn the_report_of_a_released_node_is_understood() {
    let text = include_str!("../released/b841f23/node-report.json");
    let report: qgate_admin::Report = serde_json::from_str(text).unwrap();
    assert_eq!(report.snapshot.cell("paint").unwrap().addresses.len(), 2);
    let text = include_str!("../released/faf3eebb/node-report.json");
    let report: qgate_admin::Report = serde_json::from_str(text).unwrap();
    assert_eq!(report.snapshot.cell("paint").unwrap().status.phase, Phase::Active);
}

#[test]
fn a_released_segment_grows_without_a_write_to_its_last_sector() {
    let copy = copy_of("b841f23");
    let folder = copy.path().join("c/history/paint");
    let segment = folder.join("0000000000000000.seg");
    let (released, len) = (fs::File::open(&segment).unwrap(), segment.metadata().unwrap().len());
    let (mut history, damage) = History::open(&folder).unwrap();
    history.append(Traffic::new("paint", 5_000, 1)).unwrap();
    history.sync().unwrap();

    assert_eq!((damage, released.metadata().unwrap().len()), (None, len));
    let snapshot = Snapshot::open(&folder).unwrap();
    assert_eq!(snapshot.blocks_end(), 3 * BLOCK_RECORDS);
    snapshot.check(0, || ()).unwrap();
}

#[test]
fn backups_of_a_release_without_stamps_wait_for_an_operator_on_new_machines() {
    let copy = backup_of("ba558648");
    let (dir, file) = (copy.path(), copy.path().join("plant.toml"));
    // Another test runs on the plant's own addresses.
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("127.84.", "127.38.")).unwrap();
    let run = |node| format!("run plant.toml --node {node} --data {node}");
    let _running = NODES.map(|node| Running(qgate(dir, &run(node)).spawn().unwrap()));
    await_snapshot(&Plant::load(&file).unwrap(), 0, |it| {
        let status = &it.cells[0].status;
        assert_eq!(status.phase, Phase::Recovering, "it went on without an operator");
        status.incomplete_disks.len() == 3
    });
}

/// What a release left, with stamps by which the folders count as the originals.
fn copy_of(commit: &str) -> TempDir {
    let copy = backup_of(commit);
    for stamp in NODES.map(|node| copy.path().join(node).join("stamp")) {
        let file = fs::File::create(&stamp).and_then(|it| it.metadata()).unwrap();
        let born = file.created().unwrap().duration_since(UNIX_EPOCH).unwrap();
        fs::write(stamp, format!("{} {} 0\n", file.ino(), born.as_nanos())).unwrap();
    }
    copy
}

fn backup_of(commit: &str) -> TempDir {
    let copy = TempDir::new().unwrap();
    let original = format!("{}/tests/released/{commit}/.", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("cp").args(["-R", &original]).arg(copy.path()).status().unwrap().success()
    );
    // From format 3 on, a log file that lacks its zeros counts as cut.
    let logs = NODES.iter().filter(|_| format_of(commit) >= 3).map(|it| copy.path().join(it));
    for entry in logs.flat_map(|node| fs::read_dir(node.join("log")).unwrap()) {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "wal") {
            fs::File::options().write(true).open(path).unwrap().set_len(4 << 20).unwrap();
        }
    }
    copy
}

fn format_of(commit: &str) -> usize {
    COMMITS.iter().position(|&it| it == commit).unwrap() + 1
}

/// The option for an export from before 0.6.0, which has no seal.
fn records_only(commit: &str) -> &'static str {
    if format_of(commit) >= 6 { "" } else { " --records-only" }
}

fn assert_opens_whole_and_goes_on(release: &Release) {
    let copy = copy_of(release.commit);
    let dir = copy.path();
    assert!(output(dir, "init plant.toml --check").contains(release.fingerprint));
    let verify = format!("verify plant.toml a b c export.jsonl{}", records_only(release.commit));
    output(dir, &format!("export --check export.jsonl{}", records_only(release.commit)));
    output(dir, &verify);
    assert_holds_the_released_chain(dir, release);

    let plant = Plant::load(dir.join("plant.toml")).unwrap();
    let devices = Vec::from_iter(plant.cells[0].controllers.iter().map(Device::start));
    let (controller, device) = (&plant.cells[0].controllers[0], &devices[0]);
    let start = |node| {
        let mut run = qgate(dir, &format!("run plant.toml --node {node} --data {node}"));
        Running(run.spawn().unwrap())
    };
    let running = NODES.map(start);
    eventually(|| {
        let status = qgate(dir, "status plant.toml").output().unwrap();
        if status.status.success() { Ok(()) } else { Err(format!("{status:?}")) }
    });
    // The names are logged before any write, so that a restart can't change them unseen.
    eventually(|| {
        let raw = lines(dir, "a", "raw");
        raw.iter().any(|line| line["kind"] == "layout").then_some(()).ok_or("no layout".into())
    });
    Station::connect(plant.nodes[0].address(controller.port).resolve().unwrap()).set(7);
    assert_eq!(device.values(), [7]);
    let reads = device.received().iter().take_while(|pdu| pdu[0] == 3).count();
    // Format 4 lists the writes that may lie unread.
    assert!(
        reads >= 3 || format_of(release.commit) >= 4,
        "an unread write from before the upgrade could pass after {reads} reads"
    );
    for node in NODES {
        eventually(|| match &lines(dir, node, "jsonl")[release.writes..] {
            [write] if write["outcome"] == "forwarded" => Ok(()),
            other => Err(format!("{other:?}")),
        });
    }
    // The upgrade is a break.
    let change = parse(&output(dir, "log a --cell paint --changes --last 1 --format jsonl"));
    assert_eq!(change[0]["old_values"].to_string(), "[null]");
    let term = lines(dir, "a", "raw").into_iter().rfind(|line| line["kind"] == "term");
    let body = hex::decode(term.unwrap()["body"].as_str().unwrap()).unwrap();
    assert!(matches!(Record::decode(&body), Ok(Record::Term { seed: Some(_), .. })));
    let old = lines(dir, "a", "jsonl").swap_remove(release.writes - 1);
    // An old bundle asks the nodes with the old token.
    if dir.join("bundles").exists() {
        output(dir, "init bundles/a/plant.toml --check");
    }
    replace_bundled_token(dir, &running);
    let proof = output(dir, &format!("prove plant.toml --cell paint --index {}", old["index"]));
    fs::write(dir.join("proof.json"), proof).unwrap();
    assert!(output(dir, "verify plant.toml proof.json").contains(&old["pdu"].to_string()));
    // From format 7 on, the folders come with a break of their own.
    let breaks = output(dir, "log a --cell paint --events").matches("after a break").count();
    assert_eq!(breaks, 1 + usize::from(format_of(release.commit) >= 7));
    (release.while_running)(dir);
    drop(running);

    output(dir, &verify);
    assert_holds_the_released_chain(dir, release);
    assert!(NODES.iter().all(|node| !dir.join(node).join("evidence").exists()));
}

/// A step of the upgrade, without which `read.token` reads no log.
fn replace_bundled_token(dir: &Path, nodes: &[Running]) {
    if !output(dir, "status plant.toml").contains("replace-read") {
        return;
    }
    output(dir, "key replace-read plant.toml");
    if dir.join("keys/revision").exists() {
        output(dir, "apply plant.toml --reason Token");
    }
    for Running(node) in nodes {
        Command::new("kill").args(["-HUP", &node.id().to_string()]).status().unwrap();
    }
    eventually(|| {
        let status = qgate(dir, "status plant.toml").output().unwrap();
        let is_done = String::from_utf8_lossy(&status.stdout).contains("3 of 3 nodes up");
        (is_done && status.status.success()).then_some(()).ok_or(format!("{status:?}"))
    });
}

/// Each field that the release printed still has its value.
fn assert_holds_the_released_chain(dir: &Path, release: &Release) {
    let Release { writes: count, last_record: (index, hash), .. } = *release;
    let expected = parse(&fs::read_to_string(dir.join("last-writes.jsonl")).unwrap());
    for node in NODES {
        assert_eq!(lines(dir, node, "raw")[index]["hash"], hash);
        let writes = lines(dir, node, "jsonl");
        for (found, expected) in writes[count - expected.len()..count].iter().zip(&expected) {
            for (field, value) in expected.as_object().unwrap() {
                assert_eq!(found[field], *value, "{field} of {expected}");
            }
        }
    }
}

fn lines(dir: &Path, node: &str, format: &str) -> Vec<Value> {
    parse(&output(dir, &format!("log {node} --cell paint --format {format}")))
}

fn parse(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[track_caller]
fn output(dir: &Path, line: &str) -> String {
    let output = qgate(dir, line).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn qgate(dir: &Path, line: &str) -> Command {
    let mut qgate = Command::new(QGATE);
    qgate.args(line.split(' ')).current_dir(dir).env("QGATE_MEMO_DIR", "memos");
    qgate
}
