//! A feed against nodes that fail at chosen moments, and receivers that do.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::TcpListener;
use std::sync::Arc;
use std::{fs, thread};

use qgate_audit::Error;
use qgate_audit::feed::{Destination, Feed, Format, Kind, Round, check_halls};
use qgate_audit::log::Labels;
use qgate_audit::search::{Account, Nodes, Remote};
use qgate_chain::{Answer, DropReason, Observed, Origin, Outcome, Record, WallTime};
use qgate_config::Plant;
use serde_json::{Value, json};

use crate::nodes::FolderNodes;
use crate::records::{CONFIRMED, DROPPED, command, note, settle, write};
use crate::site::{NODES, Site, traffic};

/// A site, and its folders as nodes.
pub(crate) struct Folders {
    pub(crate) site: Site,
    pub(crate) nodes: Arc<FolderNodes>,
}

pub(crate) fn folders(bodies: &[Vec<u8>]) -> Arc<Folders> {
    let site = Site::honest(&NODES, bodies);
    Arc::new(Folders { nodes: FolderNodes::of(&site), site })
}

pub(crate) fn open(folders: &Folders, to: Destination, format: Format) -> Feed {
    Feed::open(&folders.site.path("state"), to, format).unwrap()
}

pub(crate) fn round(feed: &mut Feed, folders: &Arc<Folders>) -> Result<Round, Error> {
    feed.round(&mut folders.nodes.remote(), &Labels::default())
}

/// Starts a feed into the file `out`, makes one round, and gives all the lines so far.
pub(crate) fn run_once(folders: &Arc<Folders>) -> (Round, Vec<Value>) {
    let out = folders.site.path("out");
    let round = round(&mut open(folders, Destination::File(out.clone()), Format::Jsonl), folders);
    let text = fs::read_to_string(out).unwrap_or_default();
    (round.unwrap(), text.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
}

fn writes(lines: &[Value]) -> Vec<(&Value, &Value)> {
    let writes = lines.iter().filter(|line| line["pdu"].is_string());
    writes.map(|line| (&line["hash"], &line["outcome"])).collect()
}

/// Nodes whose answers first go through a function.
struct Meddling<F>(Arc<FolderNodes>, F);

impl<F: Fn(&mut String) + Send + Sync> Nodes for Meddling<F> {
    fn accounts(&self, nodes: &[&str]) -> BTreeMap<String, Account> {
        self.0.accounts(nodes)
    }

    fn ask(&self, node: &str, route: &str, query: &str) -> Result<Box<dyn Read + Send>, String> {
        let mut answer = io::read_to_string(self.0.ask(node, route, query)?).unwrap();
        self.1(&mut answer);
        Ok(Box::new(io::Cursor::new(answer)))
    }
}

#[test]
fn a_node_that_hangs_up_on_a_slow_reader_is_asked_again() {
    let folders = folders(&traffic(500));
    let plant = Plant::load(folders.site.path("plant")).unwrap();
    let nodes = Meddling(folders.nodes.clone(), |answer: &mut String| answer.truncate(20_000));
    let mut remote = Remote::new(&plant, Arc::new(nodes)).unwrap();
    let mut feed = open(&folders, Destination::File(folders.site.path("out")), Format::Jsonl);
    let round = feed.round(&mut remote, &Labels::default()).unwrap();
    assert_eq!((round.lines, round.failures.len()), (502, 0));
}

#[test]
fn nodes_that_fail_in_mid_answer_and_restarts_leave_no_gap_and_no_repeat() {
    let mut bodies = traffic(12_000);
    let waiting = bodies.len() as u64;
    bodies.push(write("oven", 0, &[6, 0, 1, 0, 1]));
    let folders = folders(&bodies);
    *folders.nodes.bytes_max.lock().unwrap() = [700_001, 0, 1_300_000];
    let (first, lines) = run_once(&folders);
    assert!(matches!(first.failures[..], [Error::Unanswered { .. }]));
    assert!((2_000..10_000).contains(&lines.len()), "{}", lines.len());

    *folders.nodes.bytes_max.lock().unwrap() = [99_999, usize::MAX, 0];
    let (second, lines) = run_once(&folders);
    assert!(second.failures.is_empty() && lines.iter().all(|line| line["repeat"] == false));
    let logged = folders.site.qgate("log a --format jsonl").json();
    assert_eq!(writes(&lines), writes(&logged[..12_000]), "the last one has no outcome yet");
    assert_eq!((&lines[1]["kind"], &lines[1]["event"]), (&"event".into(), &"term".into()));

    bodies.push(crate::records::outcome(waiting, CONFIRMED));
    NODES.iter().for_each(|node| folders.site.fill(node, &bodies, &[]));
    assert_eq!(run_once(&folders).0.lines, 1);
    assert_eq!(run_once(&folders).0.lines, 0);
}

#[test]
fn a_batch_that_a_receiver_did_not_read_to_the_end_comes_again_and_is_marked() {
    let folders = folders(&traffic(50));
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    let to = Destination::Tcp(receiver.local_addr().unwrap().to_string());
    let received = thread::spawn(move || {
        receiver.accept().unwrap().0.read_exact(&mut [0; 100]).unwrap();
        io::read_to_string(receiver.accept().unwrap().0).unwrap()
    });
    round(&mut open(&folders, to.clone(), Format::Syslog), &folders).unwrap_err();
    let mut feed = open(&folders, to.clone(), Format::Syslog);
    assert!(Feed::open(&folders.site.path("state"), to, Format::Syslog).is_err());
    assert_eq!(round(&mut feed, &folders).unwrap().lines, 52);
    let text = received.join().unwrap();
    assert_eq!(text.lines().filter(|line| line.contains("\"repeat\":true")).count(), 52);
    let term = "<109>1 2027-01-01T00:00:00.000000Z paint qgate - term - {\"kind\":\"event\"";
    assert!(text.lines().nth(1).unwrap().starts_with(term), "{text}");
}

#[test]
fn a_chain_that_lost_records_is_reported_and_sent_again() {
    for new_writes in [1, 200] {
        let folders = folders(&traffic(50));
        assert_eq!(run_once(&folders).0.lines, 52);
        let mut bodies = traffic(0);
        for time in 0..new_writes {
            settle(&mut bodies, command("new", time, &[6, 0, 1, 0, 1]), CONFIRMED);
        }
        NODES.iter().for_each(|node| folders.site.fill(node, &bodies, &[]));
        let lines = run_once(&folders).1;
        assert_eq!(lines[52]["kind"], "gap");
        assert_eq!(writes(&lines[53..]).len() as i64, new_writes);
    }
}

#[test]
fn only_a_new_feed_skips_history() {
    let mut bodies = traffic(50);
    let folders = folders(&bodies);
    for expected in [0, 1] {
        let mut feed = open(&folders, Destination::File(folders.site.path("out")), Format::Jsonl);
        feed.skip_history(&mut folders.nodes.remote()).unwrap();
        assert_eq!(round(&mut feed, &folders).unwrap().lines, expected);
        settle(&mut bodies, command("oven", 0, &[6, 0, 1, 0, 1]), CONFIRMED);
        NODES.iter().for_each(|node| folders.site.fill(node, &bodies, &[]));
    }
}

#[test]
fn a_feed_of_changes_leaves_out_only_confirmed_repeats_even_after_a_failure() {
    let (mut bodies, mut expected) = (traffic(0), Vec::new());
    let steps = [
        ("oven", 1, CONFIRMED, Some(None)),
        ("oven", 1, CONFIRMED, None),
        ("kiln", 1, CONFIRMED, Some(None)),
        ("oven", 1, DROPPED, Some(Some(1))),
        ("oven", 2, DROPPED, Some(Some(1))),
        ("oven", 2, CONFIRMED, Some(Some(1))),
        ("oven", 3, Outcome::InDoubt, Some(Some(2))),
        ("oven", 2, CONFIRMED, Some(None)),
        ("oven", 2, CONFIRMED, None),
    ];
    // The second pass follows a release, in which anything may have been written.
    for _ in 0..2 {
        for (controller, value, end, old) in steps {
            // A write in doubt can't run a minute later.
            let (time, pdu) = (bodies.len() as i64 * 30_000_000, [6, 0, 1, 0, value]);
            let index = settle(&mut bodies, command(controller, time, &pdu), end);
            expected.extend(old.map(|old: Option<u8>| json!([index, [old]])));
        }
        expected.push(json!([bodies.len(), null]));
        bodies.push(crate::report::event(
            bodies.len() as i64 * 30,
            qgate_chain::Topic::Released,
            "",
        ));
    }
    bodies.pop().and(expected.pop());
    let folders = folders(&bodies);
    let out = folders.site.path("missing/out");
    let mut feed = open(&folders, Destination::File(out.clone()), Format::Jsonl);
    feed.keep_to_changes();
    round(&mut feed, &folders).unwrap_err();
    fs::create_dir(out.parent().unwrap()).unwrap();
    round(&mut feed, &folders).unwrap();
    let text = fs::read_to_string(out).unwrap();
    let lines = text.lines().skip(2).map(|line| line.parse::<Value>().unwrap());
    assert_eq!(Vec::from_iter(lines.map(|it| json!([it["index"], it["old_values"]]))), expected);
    assert_eq!(round(&mut feed, &folders).unwrap().lines, 0);
}

/// What one round of a new feed writes to a file.
fn fed(folders: &Arc<Folders>, format: Format, set_up: impl FnOnce(&mut Feed)) -> String {
    let folder = tempfile::tempdir().unwrap();
    let [state, out] = ["state", "out"].map(|name| folder.path().join(name));
    let mut feed = Feed::open(&state, Destination::File(out.clone()), format).unwrap();
    set_up(&mut feed);
    assert!(round(&mut feed, folders).unwrap().failures.is_empty());
    assert_eq!(round(&mut feed, folders).unwrap().lines, 0);
    fs::read_to_string(out).unwrap_or_default()
}

#[test]
fn a_feed_keeps_to_the_kinds_that_it_is_asked_for() {
    let mut bodies = traffic(0);
    let ends = [
        CONFIRMED,
        DROPPED,
        Outcome::Dropped(DropReason::Denied),
        Outcome::Forwarded { waited_us: 5, answer: Answer::Unknown },
        Outcome::Forwarded { waited_us: 5, answer: Answer::of(&[6], &[0x86, 2]) },
    ];
    let [fine, dropped, denied, doubted, refused] =
        ends.map(|end| settle(&mut bodies, command("oven", 0, &[6, 0, 1, 0, 1]), end));
    let (observed, time) = (bodies.len() as u64, WallTime(0));
    let change = Observed {
        origin: Origin { incarnation: 9, sequence: 0 },
        time,
        since: time,
        controller: "oven",
        unit: 1,
        are_coils: false,
        address: 1,
        expected: &[[0, 1]],
        seen: &[[0, 2]],
    };
    bodies.push(Record::Observed(change).to_body());
    let folders = folders(&bodies);
    let cases: [(&[Kind], &[u64]); 6] = [
        (&[Kind::Observed], &[observed]),
        (&[Kind::Writes], &[fine, dropped, denied, doubted, refused]),
        (&[Kind::Dropped, Kind::Denied], &[dropped, denied]),
        (&[Kind::Denied, Kind::Events, Kind::InDoubt], &[0, 1, denied, doubted, observed]),
        (&[Kind::Exceptions], &[refused]),
        (&[Kind::Late], &[]),
    ];
    for (kinds, expected) in cases {
        let text = fed(&folders, Format::Jsonl, |feed| feed.keep_to(kinds.to_vec()));
        let indices = text.lines().map(|line| line.parse::<Value>().unwrap()["index"].as_u64());
        assert_eq!(Vec::from_iter(indices.flatten()), expected, "{kinds:?}");
    }
}

#[test]
fn a_feed_keeps_to_its_halls() {
    let folders = folders(&traffic(3));
    let mut plant = Plant::load(folders.site.path("plant")).unwrap();
    plant.cells[0].hall = Some("north".into());
    let lines = |hall: &str| {
        let text =
            fed(&folders, Format::Jsonl, |feed| feed.keep_to_halls(&plant.cells, &[hall.into()]));
        text.lines().count()
    };
    assert_eq!(["north", "south"].map(lines), [5, 0]);
    let error = check_halls(&plant, &["North".into()]).unwrap_err().to_string();
    assert_eq!(error, "the plant has no hall named \"North\"; it has: north");
}

#[test]
fn a_note_stays_text_in_cef_and_a_long_one_is_cut() {
    let mut bodies = traffic(0);
    settle(&mut bodies, command("oven", 1_500, &[6, 0, 1, 0, 9]), DROPPED);
    bodies.extend([note("x src=1.2.3.4\nCEF:0|\\ \u{1b}"), note(&"é".repeat(900))]);
    let text = fed(&folders(&bodies), Format::Cef, |_| ());
    let [_, _, write, forged, long] = Vec::from_iter(text.lines())[..] else { panic!("{text}") };
    let expected = "|write|write dropped|7|rt=1798761600001 src=10.0.0.7 spt=50122 externalId=2 \
                    dhost=oven act=dropped reason=no_quorum cn1=1 cn1Label=unit ";
    assert!(write.starts_with("CEF:0|") && write.contains(expected), "{write}");
    assert!(write.contains(" cs3=0600010009 cs3Label=pdu cs4=[9] cs4Label=values "), "{write}");
    assert!(forged.contains(" msg=x src\\=1.2.3.4\\nCEF:0|\\\\ \u{fffd} cs1=paint "), "{forged}");
    assert!(long.contains(&format!(" msg={}... ", "é".repeat(510))), "{long}");
}

#[test]
fn a_cell_that_is_down_at_the_start_skips_only_what_was_logged_before() {
    let mut bodies = traffic(0);
    // Whatever today's date is, the first two records lie long before it.
    bodies[1] =
        Record::Term { term: 1, time: WallTime(0), leader: "a", seed: None, after_break: false }
            .to_body();
    let folders = folders(&bodies);
    let down = FolderNodes::of(&folders.site);
    NODES.iter().for_each(|node| down.say(node, Account::Failed));
    let mut feed = open(&folders, Destination::File(folders.site.path("out")), Format::Jsonl);
    feed.skip_history(&mut down.remote()).unwrap();
    assert!(!feed.round(&mut down.remote(), &Labels::default()).unwrap().failures.is_empty());
    drop(feed);

    let time = WallTime(jiff::Timestamp::now().as_microsecond());
    let write = qgate_chain::Write { time, ..command("oven", 0, &[6, 0, 1, 0, 1]) };
    let index = settle(&mut bodies, write, CONFIRMED);
    NODES.iter().for_each(|node| folders.site.fill(node, &bodies, &[]));
    assert_eq!(Vec::from_iter(run_once(&folders).1.iter().map(|it| it["index"].clone())), [index]);
}

#[test]
fn an_accepted_loss_is_a_gap_under_any_filter() {
    let (mut bodies, origin) = (traffic(0), crate::records::ORIGIN);
    let topic = qgate_chain::Topic::LossAccepted;
    bodies.push(Record::Note { origin, time: WallTime(0), topic, node: "a", text: "" }.to_body());
    let text = fed(&folders(&bodies), Format::Jsonl, |feed| feed.keep_to(vec![Kind::Writes]));
    assert!(text.contains(r#""kind":"gap""#), "{text}");
}

/// Nodes that read their first segment from an archive. Its first write is dropped, and so are its
/// last, whose outcome begins the next segment, and one more.
fn offloaded() -> Arc<Folders> {
    let mut bodies = traffic(0);
    for len in [2, qgate_history::SEGMENT_RECORDS as usize - 1, 0] {
        let len = len.max(bodies.len());
        crate::records::pad(&mut bodies, len);
        settle(&mut bodies, command("oven", 0, &[6, 0, 1, 0, 1]), DROPPED);
    }
    let mut site = Site::honest(&NODES, &bodies);
    site.offload("a");
    for node in ["b", "c"] {
        site.qgate(&format!("archive plant {node} --to archive --keep-days 0")).expect(0, "");
    }
    assert!(!site.qgate("log a --events").expect(0, "").out.contains("amended"));
    site.add_setting(&format!("archive={:?}", site.path("archive")));
    Arc::new(Folders { nodes: FolderNodes::of(&site), site })
}

/// Makes rounds until no archive is awaited, and gives the kinds of all the lines so far.
fn kinds_once_caught_up(feed: &mut Feed, remote: &mut Remote, site: &Site) -> Vec<Value> {
    let mut is_caught_up = |_| {
        assert!(feed.round(remote, &Labels::default()).unwrap().failures.is_empty());
        feed.awaits_archive().is_none()
    };
    assert!((0..40).any(&mut is_caught_up));
    let text = fs::read_to_string(site.path("out")).unwrap();
    text.lines().map(|line| line.parse::<Value>().unwrap()["kind"].clone()).collect()
}

#[test]
fn damage_in_the_archive_is_a_gap_and_the_feed_goes_on_behind_it() {
    let folders = offloaded();
    folders.site.flip("archive/paint/0000000000000000.seg", 500_000);
    let mut feed = open(&folders, Destination::File(folders.site.path("out")), Format::Jsonl);
    feed.keep_to(vec![Kind::Dropped]);
    let kinds = kinds_once_caught_up(&mut feed, &mut folders.nodes.remote(), &folders.site);
    assert_eq!(kinds, ["write", "gap", "write", "write"]);
}

#[test]
fn no_round_waits_for_an_archive_that_hangs_and_nothing_of_it_is_skipped() {
    let (folders, archive) = (offloaded(), Arc::new(std::sync::Mutex::new(())));
    let shared = archive.clone();
    let nodes = Arc::new(Meddling(folders.nodes.clone(), move |answer: &mut String| {
        if !answer.contains("archived_before") {
            drop(shared.lock());
        }
    }));
    let mut remote = Remote::new(folders.site.plant(), nodes).unwrap();
    let mut feed = open(&folders, Destination::File(folders.site.path("out")), Format::Jsonl);
    feed.keep_to(vec![Kind::Dropped]);
    let hang = archive.lock();
    assert_eq!(feed.round(&mut remote, &Labels::default()).unwrap().lines, 0);
    assert_eq!(feed.awaits_archive(), Some("paint"));
    drop(hang);
    assert_eq!(kinds_once_caught_up(&mut feed, &mut remote, &folders.site), ["write"; 3]);
}
