//! `qgate move` takes a running cell and its one chain to other nodes.

use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use qgate_admin::{Client, Snapshot};
use qgate_cell::Phase;
use qgate_config::keys::{MoveOrder, MoveStep, Placement, Roster};
use qgate_config::{Edition, Node, Plant};

use crate::rig::{QGATE, Rig, Running, eventually, read, write};

/// A running cell whose plant file now names other nodes, which are running too.
struct Site {
    rig: Rig,
    /// The nodes from number 3 on.
    added: Vec<Option<Running>>,
}

impl Site {
    /// The file replaces the cell's first `count` nodes.
    fn start(count: usize) -> Self {
        Self::start_with(count, |_| {})
    }

    fn start_with(count: usize, edit: impl FnOnce(&mut Plant)) -> Self {
        let mut rig = Rig::start_with(edit);
        rig.station(0, 0).set(1);
        for place in 0..count {
            // The new names sort before the old ones, so order of name isn't order of position.
            let (name, old) = (format!("added{}", 9 - place), rig.plant.nodes[place].clone());
            let (network, _) = old.host.rsplit_once('.').unwrap();
            let host = format!("{network}.{}", 200 + place);
            rig.plant.cells[0].nodes[place].clone_from(&name);
            rig.plant.nodes.push(Node { name, bind: host.parse().unwrap(), host, ..old });
        }
        rig.save();
        let mut site = Self { rig, added: Vec::new() };
        assert_succeeds(site.qgate("init").output().unwrap());
        site.rig.signal_reload();
        site.added = (3..3 + count).map(|node| Some(site.run(node))).collect();
        let digest = site.rig.plant.fingerprint().to_string();
        (0..3 + count)
            .for_each(|node| site.rig.await_snapshot(node, |it| it.plant_digest == digest));
        site
    }

    fn qgate(&self, command: &str) -> Command {
        let (mut qgate, file) = (Command::new(QGATE), self.rig.plant_file());
        qgate.arg(command).arg(&file).env("QGATE_MEMO_DIR", file.with_file_name("memos"));
        qgate
    }

    fn run(&self, node: usize) -> Running {
        let mut run = self.qgate("run");
        run.args(["--node", &self.rig.plant.nodes[node].name, "--data"]).arg(self.data(node));
        Running(run.stderr(Stdio::null()).spawn().unwrap())
    }

    fn data(&self, node: usize) -> PathBuf {
        let added = || self.rig.plant_file().with_file_name(&self.rig.plant.nodes[node].name);
        self.rig.cluster.nodes.get(node).map_or_else(added, |old| old.data.clone())
    }

    fn move_cell(&self) -> Output {
        self.qgate("move").args(["--cell", &self.rig.plant.cells[0].name]).output().unwrap()
    }

    /// Has the plant file name the first node again, where the cell began.
    fn plan_way_back(&mut self) {
        self.rig.plant.cells[0].nodes[0] = self.rig.plant.nodes[0].name.clone();
        self.rig.save();
        assert_succeeds(self.qgate("init").output().unwrap());
        self.rig.signal_reload();
        let digest = self.rig.plant.fingerprint().to_string();
        (0..3).for_each(|node| self.rig.await_snapshot(node, |it| it.plant_digest == digest));
    }

    /// Spoils the first half of a node's history, in place.
    fn damage_tail(&self, node: usize) {
        use std::os::unix::fs::FileExt;
        let tail = self.data(node).join("history").join(&self.rig.plant.cells[0].name).join("tail");
        let file = std::fs::File::options().write(true).open(&tail).unwrap();
        let frames = std::fs::read(&tail).unwrap();
        let starts = (600..frames.len() / 2).step_by(64).filter(|&at| frames[at] != 0);
        starts.for_each(|at| file.write_all_at(&[!frames[at]], at as u64).unwrap());
    }

    fn release(&self, options: &[&str]) -> Output {
        let cell = &self.rig.plant.cells[0].name;
        self.qgate("release").args(["--cell", cell]).args(options).output().unwrap()
    }

    fn accept_loss(&self) {
        eventually(|| {
            let output = self.qgate("accept-loss").arg("--all").output().unwrap();
            output.status.success().then_some(()).ok_or(format!("{output:?}"))
        });
    }

    fn await_cells(&self, node: usize, count: usize) {
        self.rig.await_snapshot(node, |it| {
            it.cells.len() == count && it.cells.iter().all(|cell| cell.status.writable)
        });
    }

    /// Waits until `verify` finds these nodes' copies intact and signed to their ends.
    fn await_signed(&self, nodes: &[usize]) {
        eventually(|| {
            let folders = nodes.iter().map(|&node| self.data(node));
            let output = self.qgate("verify").args(folders).output().unwrap();
            let text = assert_succeeds(output);
            let signed = text.matches("all signed by two nodes").count();
            if signed == nodes.len() { Ok(()) } else { Err(text) }
        });
    }
}

impl Drop for Site {
    /// A station only sees silence, and the chain says why.
    fn drop(&mut self) {
        if thread::panicking() {
            _ = Command::new(QGATE).args(["log", "--events"]).arg(self.data(1)).status();
        }
    }
}

#[track_caller]
fn assert_succeeds(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_station_on_a_node_that_stays_loses_no_write() {
    let site = Site::start(2);
    let is_moved = AtomicBool::new(false);
    let sent = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut station = site.rig.station(2, 0);
            let values = (2..).take_while(|_| !is_moved.load(Ordering::Relaxed));
            values.inspect(|&value| station.set(value)).last().unwrap()
        });
        let output = site.move_cell();
        is_moved.store(true, Ordering::Relaxed);
        assert_succeeds(output);
        writer.join().unwrap()
    });
    site.rig.station(3, 0).set(sent + 1);
    assert_eq!(site.rig.devices[0].values(), Vec::from_iter(1..=sent + 1));
    [0, 1].into_iter().for_each(|node| site.await_cells(node, 0));
    site.await_signed(&[0, 1, 2, 3, 4]);
}

#[test]
fn writes_that_the_old_leader_has_no_time_to_send_are_marked_as_dropped() {
    const WRITES: u16 = 40;
    let site = Site::start_with(1, |plant| {
        plant.cells[0].controllers[0].deadline = Some(Duration::from_secs(10));
    });
    let mut station = site.rig.station(0, 0);
    // Its polls draw the lead to the node that is to leave.
    eventually(|| {
        (0..200).for_each(|_| _ = station.ask(&read(0)));
        (site.rig.leader() == 0).then_some(()).ok_or("it doesn't lead".into())
    });
    site.rig.devices[0].set_write_time(Duration::from_millis(250));
    (0..WRITES).for_each(|value| _ = station.send(&write(100 + value)));
    station.receive();
    assert_succeeds(site.move_cell());
    eventually(|| {
        let mut log = Command::new(QGATE);
        let log = assert_succeeds(
            log.args(["log", "--format", "jsonl"]).arg(site.data(1)).output().unwrap(),
        );
        let count = |outcome| log.matches(&format!(r#""outcome":"{outcome}""#)).count();
        let (forwarded, dropped) = (count("forwarded"), count("dropped"));
        let is_true = forwarded == site.rig.devices[0].values().len();
        (is_true && forwarded + dropped == 1 + usize::from(WRITES)).then_some(()).ok_or(log)
    });
}

#[test]
fn the_new_nodes_carry_the_chain_on_without_the_old() {
    let mut site = Site::start(3);
    site.await_signed(&[0, 1, 2]);
    assert_succeeds(site.move_cell());

    // A former node stays out, even on the plant file that gave it the cell.
    let moved = site.rig.plant.clone();
    site.rig.plant.cells[0].nodes = std::array::from_fn(|node| moved.nodes[node].name.clone());
    site.rig.save();
    site.rig.cluster.nodes[0].kill();
    site.rig.cluster.nodes[0].start().unwrap();
    site.rig.await_snapshot(0, |it| it.cells.is_empty() && !it.plant_digest.is_empty());

    site.rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    site.rig.plant = moved.clone();
    site.rig.plant.nodes.drain(..3);
    site.rig.save();
    site.rig.plant = moved;
    site.added.clear();
    std::fs::remove_dir_all(site.data(5)).unwrap();
    site.added = (3..6).map(|node| Some(site.run(node))).collect();
    (3..6).for_each(|node| site.await_cells(node, 1));
    site.rig.station(5, 0).set(2);
    assert_eq!(site.rig.devices[0].values(), [1, 2]);
    site.await_signed(&[0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_cell_moves_away_from_a_dead_node_and_back_to_it() {
    let mut site = Site::start(1);
    site.rig.cluster.nodes[0].kill();
    assert_succeeds(site.move_cell());
    site.rig.station(3, 0).set(2);

    site.rig.plant.cells[0].nodes[0] = site.rig.plant.nodes[0].name.clone();
    site.rig.save();
    site.rig.signal_reload();
    site.rig.cluster.nodes[0].start().unwrap();
    site.added[0] = None;
    let digest = site.rig.plant.fingerprint().to_string();
    (0..3).for_each(|node| site.rig.await_snapshot(node, |it| it.plant_digest == digest));
    assert_succeeds(site.move_cell());
    site.rig.station(0, 0).set(3);
    assert_eq!(site.rig.devices[0].values(), [1, 2, 3]);
    site.await_signed(&[0, 1, 2]);
}

#[test]
fn a_move_that_was_cut_short_goes_on() {
    let mut site = Site::start(1);
    let (plant, client) = (&site.rig.plant, Client::admin(&site.rig.plant).unwrap());
    let (cell, name) = (&plant.cells[0].name, |node: usize| plant.nodes[node].name.clone());
    let placement = Roster::load(&plant.keys).unwrap().unwrap().placement(cell).unwrap().clone();
    let order = |node, step| {
        let order = MoveOrder { cell: cell.clone(), placement: placement.clone(), step };
        client.move_cell(&name(node), &order).map_err(|error| error.to_string())
    };
    let replace = |node| order(node, MoveStep::Replace { old: name(0), new: name(3) });
    assert!(replace(1).is_err() && replace(2).is_err(), "the old node must leave first");
    order(0, MoveStep::Leave).unwrap();
    site.await_cells(0, 0);
    // It hears no more, so it comes back by itself.
    site.await_cells(0, 1);
    order(0, MoveStep::Leave).unwrap();
    eventually(|| replace(1).or_else(|_| replace(2)).map(drop));
    site.rig.station(1, 0).set(2);

    // Neither the new node, the old one nor the key folder has heard of the record.
    site.rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    site.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    site.await_cells(1, 1);
    site.rig.station(1, 0).set(3);
    assert_succeeds(site.move_cell());
    site.await_cells(0, 0);
    site.rig.station(3, 0).set(4);
    assert_eq!(site.rig.devices[0].values(), [1, 2, 3, 4]);
    site.await_signed(&[0, 1, 2, 3]);
}

#[test]
fn a_cell_outlasts_a_node_that_fails_under_the_record_of_a_move() {
    let mut site = Site::start(1);
    let (plant, client) = (site.rig.plant.clone(), Client::admin(&site.rig.plant).unwrap());
    let (cell, name) = (&plant.cells[0].name, |node: usize| plant.nodes[node].name.clone());
    let placement = Roster::load(&plant.keys).unwrap().unwrap().placement(cell).unwrap().clone();
    let order = |node, step| {
        let order = MoveOrder { cell: cell.clone(), placement: placement.clone(), step };
        client.move_cell(&name(node), &order).map_err(|error| error.to_string())
    };
    // Node 1 then has the longer log, so it leads, and the command asks it before the silent one.
    site.rig.keep_two_nodes();
    site.rig.station(1, 0).set(2);
    order(0, MoveStep::Leave).unwrap();
    site.rig.cluster.nodes[2].start().unwrap();
    let (leader, follower) = append_step(&site, (0, 3), true);
    // The old node will vote in a new term, while the command waits for the silent one.
    site.rig.await_snapshot(leader, |it| {
        // It would come back by itself, and keep the leader in its term.
        _ = order(0, MoveStep::Leave);
        it.cells[0].status.leader.is_none()
    });

    let moving = site.qgate("move").args(["--cell", cell]).stderr(Stdio::null()).spawn().unwrap();
    let _moving = Running(moving);
    site.await_cells(3, 1);
    site.rig.await_snapshot(3, |it| it.cells[0].status.phase == Phase::Active);
    site.rig.station(3, 0).set(3);

    site.rig.cluster.nodes[follower].kill();
    site.rig.cluster.nodes[follower].start().unwrap();
    assert_succeeds(site.move_cell());
    site.rig.cluster.nodes[leader].kill();
    let has_new_leader = |it: &Snapshot| {
        it.cells[0].status.writable && it.cells[0].status.leader != Some(name(leader))
    };
    site.rig.await_snapshot(follower, has_new_leader);
    site.rig.station(follower, 0).set(4);
    assert_eq!(site.rig.devices[0].values(), [1, 2, 3, 4]);
    site.await_signed(&[follower, 3]);
}

/// Has a leader append the record that replaces `old` by `new` among the first four nodes, and
/// returns it and its follower. The follower is paused just before, if it `hangs`.
fn append_step(site: &Site, (old, new): (usize, usize), hangs: bool) -> (usize, usize) {
    let (plant, client) = (&site.rig.plant, Client::admin(&site.rig.plant).unwrap());
    let (cell, name) = (&plant.cells[0].name, |node: usize| plant.nodes[node].name.clone());
    let placement = Roster::load(&plant.keys).unwrap().unwrap().placement(cell).unwrap().clone();
    let order = |node, step| {
        let order = MoveOrder { cell: cell.clone(), placement: placement.clone(), step };
        client.move_cell(&name(node), &order).map(drop).map_err(|error| error.to_string())
    };
    let mut roles = (1, 2);
    eventually(|| {
        order(old, MoveStep::Leave)?;
        (1..3).for_each(|node| site.await_cells(node, 1));
        let leader = client.report(&name(1)).unwrap().snapshot.cells[0].status.leader.clone();
        roles = if leader == Some(name(1)) { (1, 2) } else { (2, 1) };
        let follower = &site.rig.cluster.nodes[roles.1];
        if hangs {
            // Its leader takes it for alive for a while yet, and it flushes nothing more.
            follower.pause();
        }
        order(roles.0, MoveStep::Replace { old: name(old), new: name(new) })
            .inspect_err(|_| follower.resume())
    });
    roles
}

#[test]
fn a_second_run_vouches_for_a_node_that_had_the_cell_before() {
    let mut site = Site::start(1);
    assert_succeeds(site.move_cell());
    site.rig.plant.cells[0].nodes[0] = site.rig.plant.nodes[0].name.clone();
    site.rig.save();
    assert_succeeds(site.qgate("init").output().unwrap());
    site.rig.signal_reload();
    let digest = site.rig.plant.fingerprint().to_string();
    (0..3).for_each(|node| site.rig.await_snapshot(node, |it| it.plant_digest == digest));
    let (leader, follower) = append_step(&site, (3, 0), false);
    let new = site.rig.plant.nodes[0].name.clone();
    site.rig.await_snapshot(leader, |it| it.cells[0].status.lag.iter().any(|it| it.0 == new));
    site.rig.cluster.nodes[follower].kill();

    let mut moving = site.qgate("move");
    moving.args(["--cell", &site.rig.plant.cells[0].name]).stderr(Stdio::null());
    let _moving = Running(moving.spawn().unwrap());
    site.rig.await_snapshot(leader, |it| {
        let status = &it.cells[0].status;
        status.writable && status.lag.iter().any(|it| *it == (new.clone(), 0))
    });
    site.rig.station(leader, 0).set(2);
}

#[test]
fn a_node_that_joins_one_peer_alone_takes_up_its_release() {
    let mut site = Site::start(1);
    let (leader, follower) = append_step(&site, (0, 3), false);
    let new = site.rig.plant.nodes[3].name.clone();
    site.rig.await_snapshot(leader, |it| it.cells[0].status.lag.iter().any(|it| it.0 == new));
    site.rig.cluster.nodes[follower].kill();
    site.added[0] = None;
    site.release(&[]);
    site.rig.await_snapshot(leader, |it| it.cells[0].released);
    site.added[0] = Some(site.run(3));
    site.rig.await_snapshot(3, |it| !it.plant_digest.is_empty());

    let mut moving = site.qgate("move");
    moving.args(["--cell", &site.rig.plant.cells[0].name]).stderr(Stdio::null());
    let _moving = Running(moving.spawn().unwrap());
    site.rig.await_snapshot(3, |it| it.cells.iter().any(|it| it.status.phase == Phase::Active));
    site.rig.await_snapshot(3, |it| it.cells[0].released);
}

#[test]
fn no_node_retires_on_a_record_that_a_sound_node_lacks() {
    let mut site = Site::start(1);
    let (leader, follower) = append_step(&site, (0, 3), true);
    // The follower comes back without the record, on a file with which it can't reach the leader.
    site.rig.cluster.nodes[follower].kill();
    let mut astray = site.rig.plant.clone();
    [leader, follower].into_iter().for_each(|node| astray.nodes[node].peer_port += 50);
    std::fs::write(site.rig.plant_file(), astray.to_toml()).unwrap();
    site.rig.cluster.nodes[follower].start().unwrap();
    site.rig.await_snapshot(follower, |it| !it.cells.is_empty());
    site.rig.save();

    let output = site.move_cell();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && !said.contains("is on added9"), "{said}");
    site.rig.await_snapshot(0, |it| it.cells.len() == 1);
}

#[test]
fn a_move_takes_up_no_token_that_a_reload_has_not() {
    let site = Site::start(1);
    let (plant, client) = (&site.rig.plant, Client::admin(&site.rig.plant).unwrap());
    assert_succeeds(
        Command::new(QGATE)
            .args(["key", "replace-admin"])
            .arg(site.rig.plant_file())
            .output()
            .unwrap(),
    );
    let cell = plant.cells[0].name.clone();
    let placement = Roster::load(&plant.keys).unwrap().unwrap().placement(&cell).unwrap().clone();
    for step in [MoveStep::Leave, MoveStep::Stay] {
        let order = MoveOrder { cell: cell.clone(), placement: placement.clone(), step };
        client.move_cell(&plant.nodes[0].name, &order).unwrap();
    }
    assert!(Client::admin(plant).unwrap().report(&plant.nodes[0].name).is_err());
}

#[test]
fn nothing_moves_to_a_node_that_is_not_ready() {
    let mut site = Site::start(1);
    let port = site.rig.address(3, site.rig.plant.cells[0].controllers[0].port);
    let _taken = std::net::TcpListener::bind(port).unwrap();
    for cause in ["can't take the cell", "asking added9"] {
        let output = site.move_cell();
        assert_eq!(output.status.code(), Some(1));
        assert!(String::from_utf8_lossy(&output.stderr).contains(cause), "{output:?}");
        site.added[0] = None;
    }
    site.rig.station(0, 0).set(2);
}

#[test]
fn a_node_that_cannot_save_its_roster_turns_stations_away_and_says_why() {
    let site = Site::start(1);
    let roster = site.data(0).join("roster");
    std::fs::remove_file(&roster).unwrap();
    std::fs::create_dir(&roster).unwrap();
    site.move_cell();
    site.await_cells(0, 0);
    let port = site.rig.address(0, site.rig.plant.cells[0].controllers[0].port);
    eventually(|| std::net::TcpStream::connect(port).map_or(Ok(()), |_| Err("it's open".into())));
    let status = String::from_utf8(site.qgate("status").output().unwrap().stdout).unwrap();
    assert!(status.contains("can't finish a move") && status.contains("roster"), "{status}");
    site.rig.station(1, 0).set(2);

    std::fs::remove_dir(&roster).unwrap();
    site.rig.await_snapshot(0, |it| it.move_error.is_none());
    assert_succeeds(site.move_cell());
    let saved = Roster::load(&site.data(0)).unwrap().unwrap();
    let placement = saved.placement(&site.rig.plant.cells[0].name).unwrap();
    assert!(!placement.has(&site.rig.plant.nodes[0].name));
    site.rig.station(3, 0).set(3);
    assert_eq!(site.rig.devices[0].values(), [1, 2, 3]);
}

/// Orders such a move. On a slow machine the new node may refuse to answer before it comes to that.
fn move_to_an_unreachable_node() -> Option<Site> {
    let site = Site::start(1);
    // It shows its peers a key that they haven't been given, once they have vouched for its tokens.
    let client = Client::new(&site.rig.plant).unwrap();
    eventually(|| client.revisions("added9").map(drop).map_err(|it| it.to_string()));
    let mut replace = Command::new(QGATE);
    replace.args(["key", "replace", "--node", "added9"]).arg(site.rig.plant_file());
    assert_succeeds(replace.output().unwrap());
    let pid = site.added[0].as_ref().unwrap().0.id().to_string();
    let keys = Edition::load(&site.rig.plant).unwrap().keys.digest;
    assert_succeeds(Command::new("kill").args(["-HUP", &pid]).output().unwrap());
    site.rig.await_snapshot(3, |it| it.edition.keys.digest == keys);
    let output = site.move_cell();
    let said = String::from_utf8_lossy(&output.stderr);
    if said.contains("missed a revocation") {
        return None;
    }
    assert!(said.contains("gets no link"), "{output:?}");
    Some(site)
}

#[test]
fn no_node_leaves_for_one_that_its_peers_cannot_reach() {
    let mut site = (0..4).find_map(|_| move_to_an_unreachable_node()).expect("no move was tried");
    site.rig.cluster.nodes[2].kill();
    let name = site.rig.plant.nodes[2].name.clone();
    site.rig.await_snapshot(0, |it| {
        it.cells[0].status.writable && it.cells[0].status.leader.as_ref() != Some(&name)
    });
    site.rig.station(0, 0).set(2);
}

#[test]
fn a_loss_can_be_accepted_while_a_move_is_pending() {
    let mut site = Site::start(3);
    site.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    for node in &mut site.rig.cluster.nodes[..2] {
        std::fs::remove_dir_all(&node.data).unwrap();
        node.start().unwrap();
    }
    site.accept_loss();
    site.await_cells(2, 1);
    site.rig.station(2, 0).set(2);
}

#[test]
fn a_node_that_awaits_its_replacement_can_be_declared_lost() {
    let mut site = Site::start(1);
    site.rig.cluster.nodes[0].kill();
    let lost = &site.rig.plant.nodes[0].name;
    eventually(|| {
        let output = site.qgate("declare-lost").args(["--node", lost]).output().unwrap();
        let is_done = String::from_utf8_lossy(&output.stdout).contains("is declared lost");
        is_done.then_some(()).ok_or(format!("{output:?}"))
    });
}

#[test]
fn a_cell_that_was_restored_to_before_its_move_can_move_again() {
    let mut site = Site::start(1);
    site.await_signed(&[1]);
    let cell = site.rig.plant.cells[0].name.clone();
    let archive = tempfile::tempdir().unwrap();
    let mut command = site.qgate("archive");
    assert_succeeds(command.arg(site.data(1)).arg("--to").arg(archive.path()).output().unwrap());
    let mut station = site.rig.station(1, 0);
    (2..200).for_each(|value| station.set(value));
    assert_succeeds(site.move_cell());

    site.added[0] = None;
    site.rig.cluster.nodes.iter_mut().for_each(|node| node.kill());
    for node in 0..4 {
        std::fs::remove_dir_all(site.data(node)).unwrap();
    }
    for histories in (1..4).map(|node| site.data(node).join("history")) {
        std::fs::create_dir_all(&histories).unwrap();
        let mut copy = Command::new("cp");
        assert_succeeds(
            copy.arg("-r").arg(archive.path().join(&cell)).arg(histories).output().unwrap(),
        );
    }
    site.rig.plant.cells[0].nodes[0] = site.rig.plant.nodes[0].name.clone();
    site.rig.save();
    site.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    site.added[0] = Some(site.run(3));
    site.accept_loss();
    site.await_cells(0, 0);
    assert_succeeds(site.move_cell());
    site.rig.station(0, 0).set(200);
    site.await_signed(&[0, 1, 2]);
}

#[test]
fn changes_to_the_roster_that_run_side_by_side_all_count() {
    let rig = Rig::prepare();
    let cells = Vec::from_iter((0..16).map(|number| format!("c{number}")));
    thread::scope(|scope| {
        for (cell, plant) in cells.iter().zip(std::iter::repeat(&rig.plant)) {
            let placement = Placement::new(plant.cells[0].nodes.clone(), 1);
            let note = move |roster: &mut Roster| {
                roster.note_placement(cell, placement);
                Ok(())
            };
            scope.spawn(move || Roster::update(plant, note).unwrap());
        }
    });
    let roster = Roster::load(&rig.plant.keys).unwrap().unwrap();
    assert!(cells.iter().all(|cell| roster.placement(cell).is_some()));
}

#[test]
fn a_cell_is_released_on_the_nodes_that_hold_it() {
    let site = Site::start(3);
    assert_succeeds(site.release(&[]));
    (0..3).for_each(|node| site.rig.await_snapshot(node, |it| it.cells[0].released));
}

#[test]
fn a_release_finds_a_cell_that_has_moved_since_its_roster_was_copied() {
    let mut site = Site::start(1);
    let roster = site.rig.plant.keys.join("roster");
    let stale = std::fs::read(&roster).unwrap();
    assert_succeeds(site.move_cell());
    std::fs::write(&roster, stale).unwrap();
    assert_succeeds(site.release(&[]));
    (1..4).for_each(|node| site.rig.await_snapshot(node, |it| it.cells[0].released));

    site.rig.plant.nodes.remove(0);
    site.rig.save();
    assert_succeeds(site.release(&[]));
}

#[test]
fn a_node_that_missed_the_end_of_a_release_can_take_the_cell_back() {
    let mut site = Site::start(1);
    assert_succeeds(site.release(&[]));
    site.rig.cluster.nodes[0].kill();
    eventually(|| {
        let said = String::from_utf8(site.release(&["--undo"]).stdout).unwrap();
        (said.matches("again").count() == 2).then_some(()).ok_or(said)
    });
    assert_succeeds(site.move_cell());

    site.rig.plant.cells[0].nodes[0] = site.rig.plant.nodes[0].name.clone();
    site.rig.save();
    site.rig.signal_reload();
    site.rig.cluster.nodes[0].start().unwrap();
    site.added[0] = None;
    let digest = site.rig.plant.fingerprint().to_string();
    (0..3).for_each(|node| site.rig.await_snapshot(node, |it| it.plant_digest == digest));
    assert_succeeds(site.move_cell());
    site.rig.station(0, 0).set(2);
}

#[test]
fn no_node_leaves_while_one_that_stays_cannot_flush() {
    let site = Site::start(1);
    std::fs::create_dir(site.data(1).join("flush-test")).unwrap();
    let output = site.move_cell();
    assert!(String::from_utf8_lossy(&output.stderr).contains("takes no write"), "{output:?}");
    site.rig.station(0, 0).set(2);
}

#[test]
fn files_from_before_a_move_still_pass_the_check_of_a_reload() {
    let site = Site::start(1);
    let (file, keys) = (site.rig.plant_file(), &site.rig.plant.keys);
    let first_roster = std::fs::read(keys.join("roster")).unwrap();
    assert_succeeds(site.move_cell());

    // A node that had no part in the move has kept its bundle.
    let mut first = site.rig.plant.clone();
    first.nodes.pop();
    first.cells[0].nodes[0].clone_from(&first.nodes[0].name);
    std::fs::write(file, first.to_toml()).unwrap();
    let check = || site.qgate("init").arg("--check").output().unwrap();
    assert!(!check().status.success(), "the folder's own roster contradicts the file");
    std::fs::write(keys.join("roster"), first_roster).unwrap();
    assert_succeeds(check());
    assert!(!site.qgate("init").output().unwrap().status.success());
    std::fs::remove_file(keys.join("roster")).unwrap();
    assert_succeeds(check());
}

#[test]
fn a_former_node_adds_no_lost_records_to_the_archive() {
    let mut site = Site::start(1);
    site.await_signed(&[1]);
    let (cell, archive) = (site.rig.plant.cells[0].name.clone(), tempfile::tempdir().unwrap());
    let archive_from = |site: &Site, node| {
        site.qgate("archive").arg(site.data(node)).arg("--to").arg(archive.path()).output().unwrap()
    };
    assert_succeeds(archive_from(&site, 1));
    site.rig.station(0, 0).set(2);
    site.await_signed(&[0]);
    assert_succeeds(site.move_cell());
    site.await_cells(0, 0);

    site.added[0] = None;
    site.rig.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    for data in (1..4).map(|node| site.data(node)) {
        std::fs::remove_dir_all(&data).unwrap();
        std::fs::create_dir_all(data.join("history")).unwrap();
        let mut copy = Command::new("cp");
        copy.arg("-r").arg(archive.path().join(&cell)).arg(data.join("history"));
        assert_succeeds(copy.output().unwrap());
    }
    site.rig.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    site.added[0] = Some(site.run(3));
    site.accept_loss();
    site.await_cells(1, 1);
    let mut station = site.rig.station(1, 0);
    (3..30).for_each(|value| station.set(value));
    site.await_signed(&[1]);

    assert_succeeds(archive_from(&site, 0));
    assert_succeeds(archive_from(&site, 1));
    let output = archive_from(&site, 0);
    assert!(String::from_utf8_lossy(&output.stderr).contains("has left this node"), "{output:?}");

    // Nor does a sound node leave to make room for that copy.
    site.plan_way_back();
    for is_damaged in [false, true] {
        if is_damaged {
            site.damage_tail(0);
        }
        let output = site.move_cell();
        let refusal = String::from_utf8_lossy(&output.stderr);
        assert!(refusal.contains(&format!("move history/{cell} out")), "{output:?}");
        site.await_cells(3, 1);
    }
}

#[test]
fn an_old_copy_that_a_crash_left_in_the_log_goes_with_the_history() {
    let mut site = Site::start(1);
    let cell = site.rig.plant.cells[0].name.clone();
    let (data, away) = (site.data(0), site.data(0).with_extension("away"));
    let (leader, _) = site.rig.keep_two_nodes();
    let mut station = site.rig.station(leader, 0);
    (2..100).for_each(|value| station.set(value));
    site.await_signed(&[0]);
    site.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    std::fs::rename(&data, &away).unwrap();
    std::fs::remove_dir_all(site.data(1)).unwrap();
    site.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    site.accept_loss();
    (0..3).for_each(|node| site.await_cells(node, 1));
    assert_succeeds(site.move_cell());
    site.rig.cluster.nodes[0].kill();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&away, &data).unwrap();
    site.rig.cluster.nodes[0].start().unwrap();
    site.await_cells(0, 0);

    site.plan_way_back();
    let output = site.move_cell();
    let refusal = String::from_utf8_lossy(&output.stderr);
    assert!(refusal.contains(&format!("move history/{cell} out")), "{output:?}");
    site.rig.cluster.nodes[0].stop().unwrap();
    std::fs::rename(data.join("history").join(&cell), &away).unwrap();
    site.rig.cluster.nodes[0].start().unwrap();
    site.await_cells(0, 0);
    assert_succeeds(site.move_cell());
    site.await_signed(&[0, 1, 2]);
}

#[test]
fn an_export_of_lost_records_is_only_unproved_after_a_move() {
    let mut site = Site::start(2);
    let (leader, _) = site.rig.keep_two_nodes();
    let mut station = site.rig.station(leader, 0);
    (2..200).for_each(|value| station.set(value));
    site.await_signed(&[0]);
    let (cell, file) = (&site.rig.plant.cells[0].name, site.data(0).with_extension("export"));
    let export = site.qgate("export").arg(site.data(0)).args(["--cell", cell]).output().unwrap();
    std::fs::write(&file, assert_succeeds(export)).unwrap();
    for node in &mut site.rig.cluster.nodes[..2] {
        node.kill();
        std::fs::remove_dir_all(&node.data).unwrap();
    }
    site.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    site.accept_loss();
    (0..3).for_each(|node| site.await_cells(node, 1));
    assert_succeeds(site.move_cell());
    let output = site.qgate("verify").arg(file).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("NOT PROVED") && said.contains("had left the cell"), "{said}");
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn damage_on_a_node_that_stays_contradicts_no_old_copy() {
    let mut site = Site::start(1);
    let mut station = site.rig.station(0, 0);
    (2..100).for_each(|value| station.set(value));
    site.await_signed(&[0, 1]);
    assert_succeeds(site.move_cell());
    site.await_cells(0, 0);
    site.await_signed(&[1]);
    site.plan_way_back();
    site.damage_tail(1);
    let output = site.move_cell();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("contradicts"), "{output:?}");
}

#[test]
fn a_halted_node_takes_its_alarms_along_when_it_is_moved_out() {
    let mut site = Site::start(1);
    let (data, away) = (site.data(0), site.data(0).with_extension("away"));
    let (leader, _) = site.rig.keep_two_nodes();
    let mut station = site.rig.station(leader, 0);
    (2..100).for_each(|value| station.set(value));
    site.await_signed(&[0]);
    site.rig.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    std::fs::rename(&data, &away).unwrap();
    std::fs::remove_dir_all(site.data(1)).unwrap();
    site.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    site.accept_loss();
    (0..3).for_each(|node| site.await_cells(node, 1));
    site.rig.cluster.nodes[0].kill();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&away, &data).unwrap();
    site.rig.cluster.nodes[0].start().unwrap();
    site.rig.await_snapshot(1, |it| !it.cells[0].damage.is_empty());
    assert_succeeds(site.move_cell());
    (1..4).for_each(|node| site.rig.await_snapshot(node, |it| it.cells[0].damage.is_empty()));
}

#[test]
fn a_node_that_missed_its_replacement_finds_out_by_itself() {
    let mut site = Site::start(1);
    let roster = site.rig.plant.keys.join("roster");
    let stale = std::fs::read(&roster).unwrap();
    site.rig.cluster.nodes[0].kill();
    assert_succeeds(site.move_cell());
    std::fs::write(&roster, stale).unwrap();
    site.rig.cluster.nodes[0].start().unwrap();
    site.await_cells(0, 0);
}
