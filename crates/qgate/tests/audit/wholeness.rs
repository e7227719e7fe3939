//! An answer from the nodes is whole, or says what it lacks, or fails.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use qgate_audit::log::{self, Labels, Query, Utc, Window};
use qgate_audit::search::{Account, Bounds, Gap, Item, Items, Replica, Request, Searcher};
use qgate_audit::witness::Witness;
use qgate_audit::{Error, export};
use qgate_chain::{Record, Topic, WallTime, Write};
use qgate_config::Plant;
use qgate_config::keys::Roster;
use qgate_history::synthetic::Traffic;
use qgate_history::{Folder, History, SEGMENT_RECORDS};
use serde_json::{Value, json};

use crate::feed::{Folders, folders, run_once};
use crate::nodes::{FolderNodes, in_quorum};
use crate::records::{CONFIRMED, ORIGIN, SECOND, after, command, pad, settle};
use crate::site::{Bodies, NODES, Site, traffic};

const SET_40: &[u8] = &[6, 0, 40, 0, 3];

/// The lines of an answer over HTTP, or its refusal.
fn ask(searcher: &mut dyn Searcher, query: &str) -> Result<Vec<Value>, String> {
    let (query, mut out) = (Query::from_url_query(query).unwrap(), Vec::new());
    qgate_audit::answer(searcher, &query, &Labels::default(), &mut out)
        .map_err(|e| e.to_string())?;
    let lines = str::from_utf8(&out).unwrap().lines().filter(|line| !line.is_empty());
    Ok(lines.map(|line| line.parse().unwrap()).collect())
}

/// The refusal of a query, after a check that the same with `partial` has it as a note.
#[track_caller]
fn lack(searcher: &mut dyn Searcher, query: &str) -> String {
    let refusal = ask(searcher, query).unwrap_err();
    let lines = ask(searcher, &format!("{query}&partial=true")).unwrap();
    let mut notes = lines.iter().filter_map(|line| line["note"].as_str());
    assert!(notes.any(|note| refusal.starts_with(note)), "{refusal} {lines:?}");
    refusal
}

/// The plant has 100 writes. Node `a` knows that, and has only 20 records on its disk.
fn with_stalled_disk() -> Arc<Folders> {
    let bodies = traffic(100);
    let folders = folders(&bodies);
    folders.site.fill("a", &bodies[..20], &folders.site.sign(&NODES, &bodies[..20]));
    folders.nodes.say_of_paint("a", in_quorum(bodies.len() as u64));
    folders
}

/// Only node `a` can be asked, and it has no quorum.
fn cut_off() -> Arc<Folders> {
    let folders = folders(&traffic(100));
    folders.nodes.say_of_paint("a", Replica::default());
    ["b", "c"].iter().for_each(|node| folders.nodes.say(node, Account::Failed));
    folders
}

fn plant(site: &Site) -> Plant {
    Plant::load(site.path("plant")).unwrap()
}

fn note(topic: Topic, second: i64, text: &str) -> Vec<u8> {
    Record::Note { origin: ORIGIN, time: after(second * SECOND), topic, node: "a", text }.to_body()
}

#[test]
fn a_copy_counts_by_what_was_read_and_not_by_what_its_node_knows() {
    let folders = with_stalled_disk();
    assert_eq!(ask(&mut folders.nodes.remote(), "").unwrap().len(), 100);
    assert!(lack(&mut folders.nodes.remote().only_on("a"), "cell=paint").contains("only 20 of"));
    for lines in [102, 0, 0] {
        let (round, _) = run_once(&folders);
        assert_eq!((round.lines, round.failures.len()), (lines, 0));
    }
    // With nothing else to read, the feed is held up. It takes that for no loss.
    *folders.nodes.bytes_max.lock().unwrap() = [usize::MAX, 0, 0];
    let (round, _) = run_once(&folders);
    assert_eq!((round.lines, round.failures.len()), (0, 1));
}

#[test]
fn nothing_is_whole_without_a_quorum_to_say_how_long_it_is() {
    let folders = cut_off();
    for replica in [Replica::default(), in_quorum(0)] {
        folders.nodes.say_of_paint("a", replica);
        assert!(lack(&mut folders.nodes.remote(), "").contains("not part of a quorum"));
        assert_eq!(run_once(&folders).0.failures.len(), 1);
    }
    folders.nodes.say_of_paint("a", Replica { leads: true, ..in_quorum(0) });
    assert_eq!(ask(&mut folders.nodes.remote(), "").unwrap().len(), 100);
}

#[test]
fn a_cell_is_followed_to_nodes_that_this_machine_does_not_expect() {
    let (bodies, mut site) = (traffic(100), Site::new());
    site.add_nodes(&["d", "e"]);
    NODES.iter().for_each(|node| site.fill(node, &bodies[..20], &[]));
    ["d", "e"].iter().for_each(|node| site.fill(node, &bodies, &site.sign(&["d", "e"], &bodies)));
    let folders = Arc::new(Folders { nodes: FolderNodes::of(&site), site });
    NODES.iter().for_each(|node| folders.nodes.say(node, Account::Keeps([].into())));
    assert_eq!(run_once(&folders).0.lines, 102);
    assert!(lack(&mut folders.nodes.remote().only_on("a"), "cell=paint").contains("only 20 of"));
    // A witness trusts no signature of theirs until it has the new roster.
    let mut witness = Witness::open(&folders.site.path("witness")).unwrap();
    let round = witness.round(&plant(&folders.site), &folders.nodes.remote()).unwrap();
    assert!(round.alarms.is_empty() && round.unseen[0].1.contains("has moved"), "{round:?}");

    ["d", "e"].iter().for_each(|node| folders.nodes.say(node, Account::Failed));
    let (round, _) = run_once(&folders);
    assert!(round.lines == 0 && !round.failures.is_empty());
}

#[test]
fn a_removed_cell_is_still_read_and_is_noted_once_its_nodes_have_left() {
    let mut site = Site::honest(&NODES, &traffic(100));
    site.add_nodes(&["d", "e", "f"]);
    let text = fs::read_to_string(site.path("plant")).unwrap();
    let text = text.replace("'paint'\nnodes=['a','b','c']", "'wash'\nnodes=['d','e','f']");
    fs::write(site.path("plant"), &text).unwrap();
    let is_of_paint = |line: &&Value| line["cell"] == "paint";
    let lines = ask(&mut FolderNodes::of(&site).remote(), "partial=true").unwrap();
    assert_eq!(lines.iter().filter(is_of_paint).count(), 100);
    let folders = Arc::new(Folders { nodes: FolderNodes::of(&site), site });
    assert_eq!(run_once(&folders).1.iter().filter(is_of_paint).count(), 102);

    let without_abc = &text[text.find("[[cell]]").unwrap()..];
    fs::write(folders.site.path("plant"), without_abc).unwrap();
    let site = Arc::into_inner(folders).unwrap().site;
    let folders = Arc::new(Folders { nodes: FolderNodes::of(&site), site });
    assert!(lack(&mut folders.nodes.remote(), "").contains("paint: the cell has left"));
    assert_eq!([0, 1].map(|_| run_once(&folders).0.lines), [1, 0]);
}

#[test]
fn a_witness_sees_that_nodes_which_list_no_records_have_lost_a_removed_cell() {
    let mut site = Site::honest(&NODES, &traffic(100));
    site.add_nodes(&["d", "e", "f"]);
    let mut witness = Witness::open(&site.path("witness")).unwrap();
    witness.round(&plant(&site), &FolderNodes::of(&site).remote()).unwrap();
    let text = fs::read_to_string(site.path("plant")).unwrap();
    let text = text.replace("'paint'\nnodes=['a','b','c']", "'wash'\nnodes=['d','e','f']");
    fs::write(site.path("plant"), text).unwrap();
    let alarms = NODES.map(|emptied| {
        site.fill(emptied, &[], &[]);
        let nodes = FolderNodes::of(&site);
        NODES.iter().for_each(|node| nodes.say(node, Account::Keeps([].into())));
        witness.round(&plant(&site), &nodes.remote()).unwrap().alarms.len()
    });
    assert_eq!(alarms, [0, 0, 1]);
}

#[test]
fn a_witness_sees_a_cell_only_through_a_quorum_and_where_the_roster_has_it() {
    let bodies = traffic(100);
    let mut site = Site::honest(&NODES, &bodies);
    site.add_nodes(&["d", "e", "f"]);
    ["d", "e", "f"].iter().for_each(|node| site.open(node).close().unwrap());
    let mut witness = Witness::open(&site.path("witness")).unwrap();
    let mut round = |nodes: &Arc<FolderNodes>| {
        let round = witness.round(&plant(&site), &nodes.remote()).unwrap();
        (round.alarms.len(), round.unseen.len())
    };
    assert_eq!(round(&FolderNodes::of(&site)), (0, 0));
    let text = fs::read_to_string(site.path("plant")).unwrap();
    fs::write(site.path("plant"), text.replace("['a','b','c']", "['d','e','f']")).unwrap();
    let nodes = FolderNodes::of(&site);
    assert_eq!(round(&nodes), (0, 0), "a move is pending");

    // These copies may be old, since their nodes no longer keep the cell.
    let former = FolderNodes::of(&site);
    for node in ["a", "b"] {
        site.fill(node, &bodies[..20], &[]);
        former.say(node, Account::Keeps([].into()));
    }
    former.say("c", Account::Failed);
    assert_eq!(round(&former), (0, 1));

    site.fill("a", &[], &[]);
    ["b", "c"].iter().for_each(|node| nodes.say(node, Account::Failed));
    assert_eq!(round(&nodes), (0, 1));
}

#[test]
fn records_that_one_node_has_archived_are_read_from_another() {
    let mut bodies = traffic(10);
    pad(&mut bodies, SEGMENT_RECORDS as usize + 4096);
    let site = Site::honest(&["a", "c"], &bodies);
    let release =
        |node: &str| Folder(site.path(node).join("history/paint")).release(SEGMENT_RECORDS);
    release("a").unwrap();
    let (nodes, query) = (FolderNodes::of(&site), "cell=paint&before=100");
    assert_eq!(ask(&mut nodes.remote(), query).unwrap().len(), 10);
    release("c").unwrap();
    assert!(lack(&mut nodes.remote(), query).contains("are archived"));
}

#[test]
fn the_newest_lines_stay_in_one_piece_when_another_node_takes_over() {
    let bodies = traffic(3_000);
    let folders = folders(&bodies);
    let (known, older) = (in_quorum(2_000), &bodies[..2_000]);
    folders.site.fill("a", older, &[]);
    NODES.iter().for_each(|node| folders.nodes.say_of_paint(node, known));
    let indexes = || {
        let cells = [("paint".into(), Bounds::default())].into();
        let request = Request { cells, last: Some(500), ..Request::default() };
        let items = folders.nodes.remote().search(&request).unwrap().map(Result::unwrap);
        Vec::from_iter(
            items.filter_map(|it| if let Item::Entry(it) = it { Some(it.index) } else { None }),
        )
    };
    let undisturbed = indexes();
    *folders.nodes.bytes_max.lock().unwrap() = [20_000, usize::MAX, usize::MAX];
    assert_eq!((indexes(), undisturbed.len()), (undisturbed, 500));
}

#[test]
fn an_export_through_the_nodes_is_whole_or_says_what_it_lacks() {
    let fetch = |folders: &Folders| {
        let (remote, plant) = (folders.nodes.remote(), plant(&folders.site));
        let window = Window::default();
        export::fetch(&remote, &plant, "paint", &window, &mut Vec::new()).unwrap()
    };
    let whole = fetch(&with_stalled_disk());
    assert!(whole.report.copies[0].writes == 100 && whole.notes.is_empty() && whole.unsigned == 0);
    assert!(fetch(&cut_off()).notes[0].to_string().contains("quorum"));

    let bodies = traffic(100);
    let folders = folders(&bodies);
    folders.site.fill("a", &bodies, &folders.site.sign(&NODES, &bodies[..bodies.len() - 7]));
    assert!(fetch(&folders).unsigned > 0);
}

/// A write in second 1, `event`, and the same write in second 30.
fn around(event: Vec<u8>) -> Site {
    let mut bodies: Bodies = traffic(0);
    settle(&mut bodies, command("oven", SECOND, SET_40), CONFIRMED);
    settle(&mut bodies, command("oven", 5 * SECOND, &[6, 0, 1, 0, 1]), CONFIRMED);
    bodies.push(event);
    settle(&mut bodies, command("oven", 30 * SECOND, SET_40), CONFIRMED);
    Site::honest(&NODES, &bodies)
}

fn seconds(from: i64, to: i64) -> String {
    format!("from={}&to={}", Utc(after(from * SECOND)), Utc(after(to * SECOND)))
}

#[test]
fn a_search_that_may_reach_an_accepted_loss_says_so() {
    let site = around(note(Topic::LossAccepted, 20, ""));
    let remote = &mut FolderNodes::of(&site).remote();
    for (from, to) in [(0, 40), (10, 15), (15, 25)] {
        assert!(lack(remote, &seconds(from, to)).contains("accepted a loss"));
    }
    assert_eq!([(0, 4), (21, 40)].map(|(a, b)| ask(remote, &seconds(a, b)).unwrap().len()), [1, 1]);
    let changes = ask(remote, &format!("{}&changes=true", seconds(21, 40))).unwrap();
    assert_eq!(changes[0]["old_values"], json!([null]));
}

#[test]
fn a_release_is_noted_from_its_start_though_it_was_logged_later() {
    let text = format!("released since {}, so writes may pass", Utc(after(10 * SECOND)));
    let site = around(note(Topic::Released, 20, &text));
    let remote = &mut FolderNodes::of(&site).remote();
    for (from, to) in [(0, 40), (11, 15), (21, 25)] {
        assert!(lack(remote, &seconds(from, to)).contains("was released"));
    }
    assert_eq!(ask(remote, &seconds(0, 9)).unwrap().len(), 2);
}

#[test]
fn a_folder_that_ends_before_its_own_heads_is_not_searched_in_silence() {
    let (bodies, site) = (traffic(100), Site::new());
    site.fill("a", &bodies[..20], &site.sign(&NODES, &bodies));
    site.qgate("log a").expect(0, "has only 20 of");
}

#[test]
fn following_tells_of_a_lost_quorum_and_of_lost_records() {
    /// Changes the plant before each round.
    struct Unlucky(Arc<Folders>, u32);
    impl Searcher for Unlucky {
        fn cells(&self) -> Vec<String> {
            vec!["paint".into()]
        }

        fn named_cell(&self, name: &str) -> Result<String, Error> {
            Ok(name.into())
        }

        fn search(&mut self, request: &Request) -> Result<Items, Error> {
            let (Folders { site, nodes }, short) = (&*self.0, traffic(1));
            self.1 += 1;
            for node in NODES {
                match self.1 {
                    1 => {}
                    2 | 3 => nodes.say_of_paint(node, Replica::default()),
                    4 => {
                        site.fill(node, &short, &[]);
                        nodes.say_of_paint(node, in_quorum(short.len() as u64));
                    }
                    _ => panic!("it follows a chain that is gone"),
                }
            }
            nodes.remote().search(request)
        }
    }
    let (query, mut notes) = (Query { follow: true, ..Query::default() }, Vec::new());
    let (searcher, labels) = (&mut Unlucky(folders(&traffic(10)), 0), Labels::default());
    let end = log::print(searcher, &query, &labels, &mut Vec::new(), &mut |it| notes.push(it.gap));
    assert!(end.unwrap_err().to_string().contains("no longer the one that was read"));
    assert_eq!(notes, [Gap::NoQuorum]);
}

/// `paint` has left the file, and its nodes have no quorum. They hold this many of its records.
fn stranded(bodies: &Bodies, lens: [usize; 3], has_run: bool) -> Arc<Folders> {
    let mut site = Site::honest(&NODES, bodies);
    site.add_nodes(&["d", "e", "f"]);
    let mut witness = Witness::open(&site.path("witness")).unwrap();
    assert!(witness.round(&plant(&site), &FolderNodes::of(&site).remote()).unwrap().kept > 0);
    if has_run {
        Roster::update(&plant(&site), |roster| {
            roster.note_run("paint");
            Ok(())
        })
        .unwrap();
    }
    let text = fs::read_to_string(site.path("plant")).unwrap();
    let text = text.replace("'paint'\nnodes=['a','b','c']", "'wash'\nnodes=['d','e','f']");
    fs::write(site.path("plant"), text).unwrap();
    let nodes = FolderNodes::of(&site);
    for (node, len) in NODES.into_iter().zip(lens) {
        site.fill(node, &bodies[..len], &site.sign(&NODES, &bodies[..len]));
        nodes.say_of_paint(node, Replica { has_quorum: false, ..in_quorum(len as u64) });
    }
    Arc::new(Folders { nodes, site })
}

/// The witness's alarms, whether it has failed to see `paint`, and whether it finds that gone.
fn witnessed(Folders { site, nodes }: &Folders) -> (usize, bool, bool) {
    let mut witness = Witness::open(&site.path("witness")).unwrap();
    let round = witness.round(&plant(site), &nodes.remote()).unwrap();
    let is_unseen = round.unseen.iter().any(|(cell, _)| cell == "paint");
    (round.alarms.len(), is_unseen, round.gone == ["paint"])
}

#[test]
fn a_removed_cell_without_a_quorum_is_read_from_its_longest_copy() {
    let bodies = traffic(100);
    let len = bodies.len() as u64;
    let folders = stranded(&bodies, [0, 20, bodies.len()], true);
    assert_eq!(ask(&mut folders.nodes.remote(), "cell=paint").unwrap().len(), 100);
    assert_eq!(witnessed(&folders), (0, false, false));
    let (round, _) = run_once(&folders);
    assert_eq!(round.lines, 102);
    assert!(round.failures.iter().all(|it| !it.to_string().contains("paint")), "{round:?}");

    folders.nodes.say_of_paint("c", Replica { committed: len, len: len + 1, ..Replica::default() });
    assert!(lack(&mut folders.nodes.remote(), "cell=paint").contains("confirm the last ones"));
    assert_eq!([0, 1].map(|_| run_once(&folders).0.lines), [1, 0]);

    // A node that is down may have more.
    folders.nodes.say("c", Account::Failed);
    assert!(lack(&mut folders.nodes.remote(), "cell=paint").contains("not part of a quorum"));
    assert_eq!(witnessed(&folders), (0, true, false));

    assert_eq!(witnessed(&stranded(&bodies, [20; 3], true)).0, 1, "a cut chain is an alarm");
}

#[test]
fn a_removed_cell_with_empty_copies_is_an_alarm_if_witnessed_and_a_gap_if_it_ran() {
    for has_run in [false, true] {
        let folders = stranded(&traffic(100), [0; 3], has_run);
        assert_eq!(witnessed(&folders), (1, false, false));
        fs::remove_file(folders.site.path("witness")).unwrap();
        assert_eq!(witnessed(&folders), (0, false, false));
        let (round, _) = run_once(&folders);
        assert_eq!(round.lines, u64::from(has_run));
        assert!(round.failures.iter().all(|it| !it.to_string().contains("paint")), "{round:?}");
    }
}

#[test]
fn a_removed_cell_that_its_nodes_hold_and_do_not_list_is_no_alarm() {
    let bodies = traffic(100);
    for (lens, alarms) in [([0, 0, bodies.len()], 0), ([0; 3], 1)] {
        let folders = stranded(&bodies, lens, true);
        NODES.iter().for_each(|node| folders.nodes.say(node, Account::Keeps(BTreeMap::new())));
        assert_eq!(witnessed(&folders), (alarms, false, false));
    }
}

#[test]
fn a_removed_cell_whose_nodes_have_left_is_no_alarm() {
    let site = Arc::into_inner(stranded(&traffic(100), [0; 3], true)).unwrap().site;
    let text = fs::read_to_string(site.path("plant")).unwrap();
    fs::write(site.path("plant"), &text[text.find("[[cell]]").unwrap()..]).unwrap();
    assert_eq!(witnessed(&Folders { nodes: FolderNodes::of(&site), site }), (0, false, true));
}

#[test]
fn a_search_of_the_time_after_a_cell_was_retired_does_not_miss_it() {
    let site = Arc::into_inner(stranded(&traffic(1), [0; 3], true)).unwrap().site;
    let misses_paint = |site: &Site, from| {
        let (cells, times) =
            ([("paint".into(), Bounds::default())].into(), from..WallTime(i64::MAX));
        let request = Request { cells, times: Some(times), ..Request::default() };
        let mut items = FolderNodes::of(site).remote().search(&request).unwrap();
        items.any(|item| matches!(item, Ok(Item::Gap(_, Gap::Removed))))
    };
    let init = || {
        let admit = |roster: &mut Roster| roster.admit(&mut plant(&site), None).map(drop);
        Roster::update(&plant(&site), admit).unwrap()
    };
    let text = fs::read_to_string(site.path("plant")).unwrap();
    let text = text.replace("127.0.0.9", "127.0.0.8");
    let without_nodes = &text[text.find("[[cell]]").unwrap()..];
    fs::write(site.path("plant"), without_nodes).unwrap();
    let (before, later) = (WallTime(0), WallTime(i64::MAX / 2));
    init();
    assert!(!init());
    assert!(misses_paint(&site, later), "its nodes may still run it");
    for text in [&text, without_nodes] {
        fs::write(site.path("plant"), text).unwrap();
        init();
    }
    assert_eq!([before, later].map(|from| misses_paint(&site, from)), [true, false]);
    assert!(!init());

    // Another cell has one write from before the retirement, and two from long after.
    let mut bodies = Vec::from_iter(Traffic::new("wash", 0, 1));
    for time in [before, later, later] {
        settle(&mut bodies, Write { time, ..command("oven", 0, SET_40) }, CONFIRMED);
    }
    for node in ["d", "e", "f"] {
        site.open(node).close().unwrap();
        let (mut history, _) = History::open(&site.path(node).join("history/wash")).unwrap();
        history.append(&bodies).and_then(|()| history.sync()).unwrap();
    }
    let remote = &mut FolderNodes::of(&site).remote();
    assert_eq!(ask(remote, "last=2").unwrap().len(), 2);
    assert!(lack(remote, "last=3").contains("has left the plant"));
}

#[test]
fn neither_followers_nor_a_deposed_leader_vouch_for_less_than_a_log_holds() {
    let bodies = traffic(100);
    let (site, len) = (Site::honest(&NODES, &bodies), bodies.len() as u64);
    let nodes = FolderNodes::of(&site);
    nodes.say("c", Account::Failed);
    nodes.say_of_paint("b", Replica { term: 2, len: len + 1, ..in_quorum(len) });
    for leads in [false, true] {
        nodes.say_of_paint("a", Replica { term: 1, leads, ..in_quorum(len) });
        assert!(lack(&mut nodes.remote(), "cell=paint").contains("quorum"));
    }
    nodes.say_of_paint("a", Replica { term: 2, leads: true, ..in_quorum(len) });
    assert_eq!(ask(&mut nodes.remote(), "cell=paint").unwrap().len(), 100);
}
