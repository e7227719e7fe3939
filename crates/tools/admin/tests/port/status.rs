//! What `qgate status` makes of the nodes' answers.

use std::net::TcpListener;

use qgate_admin::{Client, FenceMode, Health, LineState, NodeState, Overview, Path, Snapshot};
use qgate_cell::{AddressStatus, Phase};
use qgate_config::{FencePolicy, Plant};
use serde_json::{Value, json};

use crate::rig::{NODES, Rig, healthy};

fn overview(rig: &Rig) -> Overview {
    Client::new(&rig.plant).unwrap().overview()
}

/// An admin port has a low priority, so on a busy machine it can miss the 1.5 s that `status` allows.
fn overview_of_all(rig: &Rig) -> Overview {
    let is_late =
        |it: &Overview| it.problems.iter().any(|it| it.title.contains("no answer in time"));
    (0..20).map(|_| overview(rig)).find(|it| !is_late(it)).expect("the nodes answer within 30 s")
}

fn fields(list: &Value, names: &[&str]) -> Value {
    let pick = |item: &Value| names.iter().map(|&name| item[name].clone()).collect::<Value>();
    list.as_array().unwrap().iter().map(pick).collect()
}

#[test]
fn the_json_names_each_cells_leader_and_each_nodes_state() {
    let mut rig = Rig::start();
    assert!(overview(&rig).is_writable());
    assert!(overview(&rig).problems.is_empty());

    // A paused node's kernel accepts connections, and then nothing happens.
    rig.servers[2] = None;
    let _paused = TcpListener::bind(rig.address(2)).unwrap();
    for node in [0, 1] {
        rig.edit(node, |node| {
            (node.cells[1].status.writable, node.cells[1].status.leader) = (false, None);
        });
    }
    rig.edit(1, |node| node.cells[1].status.phase = Phase::Recovering);

    let overview = overview(&rig);
    assert!(!overview.is_writable());
    assert!(overview.problems[0].advice.contains("qgate declare-lost"));
    let json = serde_json::to_value(overview).unwrap();
    assert_eq!(
        fields(&json["cells"], &["name", "leader", "writable", "commit_index"]),
        json!([["c1", "a", true, 17], ["c2", null, false, 17]])
    );
    assert_eq!(
        fields(&json["nodes"], &["name", "state"]),
        json!([["a", "up"], ["b", "recovering"], ["c", "unreachable"]])
    );
}

#[test]
fn a_node_is_not_up_while_it_copies_a_removed_cell_that_has_a_chain() {
    for (len, state) in [(18, NodeState::Recovering), (0, NodeState::Up)] {
        let rig = Rig::start();
        for index in 0..3 {
            rig.edit(index, |node| {
                let mut view = node.cells[0].clone();
                (view.name, view.status.len) = ("gone".into(), len);
                if index == 2 {
                    (view.status.phase, view.status.len) = (Phase::Recovering, 0);
                }
                node.removed_cells.push(view);
            });
        }
        let overview = overview(&rig);
        assert_eq!((overview.nodes[1].state, overview.nodes[2].state), (NodeState::Up, state));
        assert_eq!(overview.problems.iter().any(|it| it.cells.contains("gone")), len > 0);
    }
}

#[test]
fn a_node_is_not_up_while_a_cell_runs_without_it() {
    let rig = Rig::start();
    rig.edit(2, |node| drop(node.cells.remove(0)));
    let overview = overview(&rig);
    assert_eq!(overview.nodes[2].state, NodeState::Recovering);
    assert_eq!((overview.cells[0].health, overview.cells[1].health), (Health::Warning, Health::Ok));
    assert!(overview.problems[0].advice.contains("bundle"), "{:?}", overview.problems);
}

#[test]
fn a_node_that_is_cut_off_does_not_name_the_leader() {
    let rig = Rig::start();
    rig.edit(2, |node| {
        let status = &mut node.cells[0].status;
        (status.writable, status.term, status.leader) = (false, 9, Some("c".into()));
    });
    assert_eq!(overview(&rig).cells[0].leader.as_deref(), Some("a"));
}

#[test]
fn each_kind_of_trouble_is_named() {
    use Health::{Critical, Warning};
    type Fault = fn(&mut Snapshot);
    let faults: [(Health, &str, Fault); 19] = [
        (Critical, "overtaken", |n| n.cells[0].status.counters.overtaken = 1),
        (Warning, "1 write acknowledged late", |n| n.cells[0].status.counters.late = 1),
        (Critical, "contradict", |n| n.cells[0].status.phase = Phase::Halted),
        (Critical, "segment 3", |n| n.cells[0].damage.push("segment 3".into())),
        (Warning, "2 polls denied", |n| n.cells[0].controllers[0].polls_denied = 2),
        (Warning, "3 polls unanswered", |n| n.cells[0].status.counters.polls_unanswered = 3),
        (Critical, "under 2 days", |n| n.disk.days_left = Some(0.5)),
        (Warning, "full in 9 days", |n| n.disk.days_left = Some(9.0)),
        (Warning, "95% full", |n| n.disk.free_bytes = 3),
        (Critical, "fence is down", |n| n.fence = FenceMode::Off),
        (Warning, "plant file differs", |n| n.plant_digest = "other".into()),
        (Warning, "declared lost", |n| n.cells[0].status.lost = Some("c".into())),
        (Warning, "no link", |n| n.peers[0].connected = false),
        (Warning, "TCP alone: why", |n| n.peers[0].udp_error = Some("why".into())),
        (Warning, "Packets lost", |n| {
            n.peers[0].packets = qgate_admin::Packets { sent: 9000, lost: 90 }
        }),
        (Warning, "far behind", |n| n.cells[0].status.lag[0].1 = 1 << 20),
        (Warning, "Flushes", |n| n.flushes.counts[12] = 1),
        (Warning, "1,200 writes dropped", |n| n.cells[0].status.counters.dropped[3] = 1200),
        (Warning, "1 write in doubt", |n| n.cells[0].status.counters.in_doubt = 1),
    ];
    for (severity, words, fault) in faults {
        let rig = Rig::start();
        rig.edit(0, fault);
        let problems = overview_of_all(&rig).problems;
        assert_eq!(problems.len(), 1, "{problems:?}");
        assert!(problems[0].title.contains(words), "{problems:?}");
        assert_eq!(problems[0].severity, severity, "{problems:?}");
    }
}

/// The overview of a healthy `plant` after `edit` has had each node's snapshot.
fn overview_after(plant: &Plant, edit: impl Fn(&mut Snapshot)) -> Overview {
    let reports = plant.nodes.iter().map(|node| {
        let mut snapshot = healthy(plant, &node.name);
        edit(&mut snapshot);
        (node.name.clone(), Ok(qgate_admin::Report { snapshot, ..Default::default() }))
    });
    Overview::new(plant, &reports.collect())
}

fn problems(plant: &Plant, edit: impl Fn(&mut Snapshot)) -> Vec<(Health, String)> {
    let problems = overview_after(plant, edit).problems;
    problems.into_iter().map(|problem| (problem.severity, problem.title)).collect()
}

#[test]
fn a_fence_that_the_plant_file_turns_off_is_only_a_warning() {
    let plant = Plant { fence: FencePolicy::Off, ..Plant::clone(&Rig::start().plant) };
    let found = problems(&plant, |node| node.fence = FenceMode::Off);
    assert_eq!(found, [(Health::Warning, "The fence is off".into())]);
}

#[test]
fn a_full_disk_is_not_hidden_behind_one_that_fills_as_fast() {
    let found = problems(&Rig::start().plant, |node| {
        node.disk.days_left = Some(9.0);
        node.disk.free_bytes *= u64::from(node.name != "c");
    });
    assert_eq!(found[0], (Health::Critical, "Disk over 99% full".into()));
}

#[test]
fn running_nodes_that_lack_a_new_cell_are_not_called_down() {
    let found = problems(&Rig::start().plant, |node| node.cells.truncate(1));
    assert_eq!(
        found,
        [(Health::Critical, "Writes are refused: running nodes lack the cell".into())]
    );
}

#[test]
fn a_large_plant_in_trouble_fits_one_screen() {
    let rig = Rig::start();
    let mut plant = Plant::clone(&rig.plant);
    let (node, cell) = (plant.nodes[0].clone(), plant.cells[0].clone());
    (plant.nodes, plant.cells) = (Vec::new(), Vec::new());
    for hall in 1..=9 {
        let nodes = ["a", "b", "c"].map(|node| format!("h{hall}-{node}"));
        plant.nodes.extend(nodes.clone().map(|name| qgate_config::Node { name, ..node.clone() }));
        plant.cells.extend((1..=42).map(|number| qgate_config::Cell {
            name: format!("h{hall}-c{number:02}"),
            hall: Some(format!("h{hall}")),
            nodes: nodes.clone(),
            ..cell.clone()
        }));
    }
    let reports = plant.nodes.iter().skip(4).map(|node| {
        let mut snapshot = healthy(&plant, &node.name);
        snapshot.reload_error = Some("\x1b[2Jline 3".into());
        (node.name.clone(), Ok(qgate_admin::Report { snapshot, ..Default::default() }))
    });
    let mut text = Vec::new();
    Overview::new(&plant, &reports.collect()).write_text(&mut text, false).unwrap();
    let text = String::from_utf8(text).unwrap();
    assert!(text.lines().count() <= 40);
    assert!(text.lines().next().unwrap().contains("336 of 378 cells writable"));
    assert!(text.lines().nth(2).unwrap().contains("No node of the cell answers"));
    assert!(!text.contains("\x1b[2J"));
}

#[test]
fn no_advice_gives_up_a_disk_that_may_still_exist() {
    let plant = Rig::start().plant;
    for (running, phase) in (0..3).flat_map(|n| [(n, Phase::Active), (n, Phase::Recovering)]) {
        let reports = plant.nodes.iter().take(running).map(|node| {
            let mut snapshot = healthy(&plant, &node.name);
            let status = &mut snapshot.cells[0].status;
            (status.writable, status.phase, status.lost) = (false, phase, Some("c".into()));
            (node.name.clone(), Ok(qgate_admin::Report { snapshot, ..Default::default() }))
        });
        for problem in Overview::new(&plant, &reports.collect()).problems {
            let advice = problem.advice.replace("empty folder only if its disk is destroyed", "");
            assert!(!advice.contains("empty"), "{problem:?}");
        }
    }
}

#[test]
fn a_node_of_an_older_release_knows_fewer_reasons_for_a_drop() {
    let plant = Rig::start().plant;
    let mut report = qgate_admin::Report { snapshot: healthy(&plant, "a"), ..Default::default() };
    report.recent.entry("c1".into()).or_default();
    let mut json = serde_json::to_value(report).unwrap();
    json["snapshot"]["cells"][0]["status"]["counters"]["dropped"] = json!([0, 0, 0, 0, 0, 0, 4]);
    json["recent"]["c1"]["minute"]["dropped"] = json!([0, 0, 0, 0, 0, 0, 4]);
    let report: qgate_admin::Report = serde_json::from_value(json).unwrap();
    assert_eq!(report.recent["c1"].minute.lost(), 4);
}

#[test]
fn a_controller_that_writes_cannot_reach_is_named_with_the_cause() {
    use LineState::{Down, Up};
    use Path::{Cut, Open, Silent};
    // The leader's connection, each node's path, the problem, and whether the cell is writable.
    let cases = [
        (Up, [Silent, Silent, Silent], "", true),
        (Up, [Open, Cut, Cut], "Node has no path", true),
        (Up, [Open, Open, Silent], "Node has no path", true),
        (Up, [Cut, Open, Open], "the leader has no path", false),
        (Down, [Silent, Open, Open], "the leader has no path", false),
        (Down, [Cut, Cut, Cut], "no running node has a path", false),
        (Down, [Open, Open, Open], "though its machine answers", true),
    ];
    let plant = Rig::start().plant;
    for (line, paths, title, is_writable) in cases {
        let overview = overview_after(&plant, |node| {
            let oven = &mut node.cells[0].controllers[0];
            oven.path = paths[NODES.iter().position(|name| *name == node.name).unwrap()];
            oven.line = if node.name == "a" { line } else { oven.line };
        });
        let titles: Vec<_> = overview.problems.iter().map(|problem| &problem.title).collect();
        assert_eq!(titles.len(), usize::from(!title.is_empty()), "{titles:?}");
        assert!(titles.iter().all(|found| found.contains(title)), "{titles:?}");
        assert_eq!(overview.cells[0].writable, is_writable, "{title}");
        assert_eq!(overview.delivers_all(), is_writable && line == Up, "{title}");
        let is_critical = overview.problems.iter().any(|it| it.severity == Health::Critical);
        assert_eq!(is_critical, !overview.delivers_all(), "{title}");
    }
    let firewalled = overview_after(&plant, |node| {
        let oven = &mut node.cells[0].controllers[0];
        (oven.path, oven.answering) = (Cut, node.name == "a");
    });
    assert!(firewalled.delivers_all() && firewalled.problems.is_empty());
    let hung = overview_after(&plant, |node| node.cells[0].controllers[0].hung = node.name == "a");
    assert!(!hung.delivers_all() && hung.problems[0].title.starts_with("Controller hung"));
}

#[test]
fn a_cell_that_runs_where_the_file_does_not_put_it_is_critical() {
    let plant = Rig::start().plant;
    let mut edited = Plant::clone(&plant);
    edited.cells[1].nodes[2] = "d".into();
    let found = problems(&edited, |node| node.cells = healthy(&plant, &node.name).cells);
    assert!(found[0].0 == Health::Critical && found[0].1.contains("runs on other nodes"));
}

/// Gives the first controller a floating address, and returns a node's view of it.
fn float(plant: &mut Plant) -> impl Fn(bool) -> Vec<AddressStatus> + use<> {
    let address = [10, 0, 1, 11].into();
    plant.cells[0].controllers[0].floating_address = Some(address);
    move |is_held| {
        vec![AddressStatus {
            address,
            controller: Some("oven".into()),
            is_held,
            awaits_cable: false,
            was_held: false,
            trouble: None,
        }]
    }
}

#[test]
fn a_floating_address_that_nobody_holds_fails_the_status() {
    let mut plant = Plant::clone(&Rig::start().plant);
    let view = float(&mut plant);
    for (holder, delivers) in [("b", true), ("nobody", false)] {
        let overview =
            overview_after(&plant, |node| node.cells[0].addresses = view(node.name == holder));
        assert_eq!((overview.delivers_all(), overview.problems.is_empty()), (delivers, delivers));
    }
}

#[test]
fn a_node_that_may_be_cut_off_claims_nothing_about_the_rest() {
    let mut plant = Plant::clone(&Rig::start().plant);
    let view = float(&mut plant);
    let mut snapshot = healthy(&plant, "a");
    for cell in &mut snapshot.cells {
        (cell.status.writable, cell.controllers[0].path) = (false, Path::Cut);
    }
    snapshot.cells[0].addresses = view(false);
    let report = qgate_admin::Report { snapshot, ..Default::default() };
    let problems = Overview::new(&plant, &[("a".into(), Ok(report))].into()).problems;
    let critical = Vec::from_iter(problems.iter().filter(|it| it.severity == Health::Critical));
    assert_eq!(critical.len(), 1, "{problems:#?}");
    assert!(critical[0].advice.contains("the other two may be taking writes"), "{problems:#?}");
    assert!(problems.iter().all(|it| !it.title.contains("down")), "{problems:#?}");
}

#[test]
fn the_status_passes_only_on_the_leaders_word_for_each_controller() {
    type Fault = fn(&mut Snapshot);
    let faults: [(&str, &str, Fault); 7] = [
        ("a", "lack the controller", |n| n.cells[0].controllers.clear()),
        ("b", "lack the controller", |n| n.cells[0].controllers.clear()),
        ("a", "lack the controller", |n| n.cells[0].controllers[0].port = Some(9)),
        ("a", "lack the controller", |n| {
            n.cells[0].controllers[0].address = "127.0.9.9:502".parse().ok();
        }),
        ("a", "source_address", |n| n.cells[0].controllers[0].awaits_source = true),
        ("a", "no leader vouches", |n| n.cells[0].status.writable = false),
        ("a", "no leader vouches", |n| drop(n.cells.remove(0))),
    ];
    let plant = Rig::start().plant;
    for (faulty, words, fault) in faults {
        let overview = overview_after(&plant, |node| {
            if node.name == faulty {
                fault(node);
            }
        });
        let worst = overview.problems.first().expect(words);
        assert!(worst.severity == Health::Critical && worst.title.contains(words), "{worst:?}");
        assert!(!overview.delivers_all(), "{words}");
    }
    let follows =
        |node: &mut Snapshot| node.cells[0].controllers[0].awaits_source = node.name != "a";
    assert!(overview_after(&plant, follows).delivers_all());
}

#[test]
fn a_controller_that_only_a_follower_lacks_is_not_down() {
    let overview = overview_after(&Rig::start().plant, |node| {
        if node.name == "b" {
            node.cells[0].controllers.clear();
        }
    });
    let cell = &overview.cells[0];
    assert_eq!((cell.controllers_down.len(), &*cell.controllers_lacking[0]), (0, "oven"));
    assert_eq!(Vec::from_iter(&overview.problems[0].nodes), ["b"]);
}

#[test]
fn a_new_cell_that_waits_for_its_third_node_leaves_the_other_two_up() {
    let plant = Rig::start().plant;
    let reports = ["a", "b"].map(|node| {
        let mut snapshot = healthy(&plant, node);
        let status = &mut snapshot.cells[1].status;
        (status.phase, status.leader, status.writable) =
            (qgate_cell::Phase::Recovering, None, false);
        (status.term, status.committed, status.len) = (0, 0, 0);
        (node.to_owned(), Ok(qgate_admin::Report { snapshot, ..Default::default() }))
    });
    let Overview { nodes, problems, .. } = Overview::new(&plant, &reports.into());
    assert!(nodes[..2].iter().all(|it| it.state == qgate_admin::NodeState::Up), "{nodes:?}");
    assert!(problems[0].title.contains("a new cell waits for its third node"), "{problems:#?}");
}

#[test]
fn a_floating_address_on_a_node_that_has_lost_the_quorum_is_not_served() {
    let mut plant = Plant::clone(&Rig::start().plant);
    let view = float(&mut plant);
    let overview = overview_after(&plant, |node| {
        node.cells[0].addresses = view(node.name == "b");
        node.cells[0].status.writable = node.name != "b";
    });
    assert!(!overview.delivers_all());
}

#[test]
fn a_stalled_disk_is_named_and_counts_for_no_quorum() {
    let plant = Rig::start().plant;
    let stall =
        |node: &mut Snapshot| node.cells[0].flushing_ms = 70_000 * u64::from(node.name == "b");
    let overview = overview_after(&plant, stall);
    assert!(overview.delivers_all() && overview.problems[0].title.contains("stopped flushing"));
    assert_eq!(overview.nodes[1].state, NodeState::Recovering);

    let overview = overview_after(&plant, |node| {
        stall(node);
        node.cells[0].status.silent.push("c".into());
    });
    assert!(!overview.is_writable() && overview.problems[0].title.contains("a disk has stalled"));
}

#[test]
fn a_node_that_is_cut_from_both_peers_is_named_alone() {
    let overview = overview_after(&Rig::start().plant, |node| {
        let is_cut = node.name == "c";
        node.peers.iter_mut().for_each(|peer| peer.connected = !is_cut && peer.name != "c");
    });
    assert_eq!(Vec::from_iter(&overview.problems[0].nodes), ["c"]);
}

#[test]
fn a_release_is_not_called_complete_while_a_node_is_silent() {
    let mut rig = Rig::start();
    (0..2).for_each(|node| rig.edit(node, |node| node.cells[0].released = true));
    rig.servers[2] = None;
    let problems = overview(&rig).problems;
    assert!(problems[0].title.contains("may still serve") && problems[0].nodes.contains("c"));
    assert!(problems[1].advice.contains("before you start it"), "{problems:?}");
}

#[test]
fn an_outage_that_ends_within_a_handover_is_worth_a_second_look() {
    let plant = Rig::start().plant;
    assert!(!overview_after(&plant, |_| ()).may_show_a_handover());
    // The node that the others still name has just passed the lead on.
    let overview = overview_after(&plant, |node| {
        if node.name == "a" {
            node.cells[0].status.leader = None;
            node.cells[0].controllers[0].line = LineState::Down;
        }
    });
    assert!(overview.may_show_a_handover() && overview.cells[0].controllers_down.is_empty());
}
