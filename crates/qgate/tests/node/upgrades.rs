//! Patching, upgrading and going back, with a test build that acts as the earlier program.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use qgate_cell::Phase;
use qgate_chain::FORMAT_VERSION as LEVEL;
use qgate_chain::earlier_level::VARIABLE;

use crate::office::{Office, Ran};
use crate::rig::{QGATE, Running, eventually};

const NEW: bool = true;
const EARLIER: bool = false;

impl Office {
    /// A plant that the earlier program has begun.
    fn start_earlier() -> Self {
        let mut office = Self::plan("--cells 1 --controllers 1", |_| {});
        (0..3).for_each(|node| office.restart_and_wait(node, EARLIER));
        office.qgate("status plant.toml");
        office.rig.cluster.wait_until_ready().unwrap();
        office.write_through_each_node(0);
        office
    }

    /// Stops a node, and starts it on the new program or the earlier one.
    fn restart_on(&mut self, node: usize, is_new: bool) -> UnixDatagram {
        let path = self.folder.join("notify");
        _ = fs::remove_file(&path);
        let manager = UnixDatagram::bind(&path).unwrap();
        manager.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let node = &mut self.rig.cluster.nodes[node];
        node.stop().unwrap();
        node.environment.retain(|(name, _)| ![VARIABLE, "NOTIFY_SOCKET"].contains(name));
        node.environment.push(("NOTIFY_SOCKET", path.into()));
        node.environment.extend((!is_new).then(|| (VARIABLE, "1".into())));
        node.start().unwrap();
        manager
    }

    /// The same, and waits as `systemctl restart` does.
    fn restart_and_wait(&mut self, node: usize, is_new: bool) {
        await_news(&self.restart_on(node, is_new), "READY=1");
    }

    fn earlier_program(&self, words: &str) -> Ran {
        Ran::of(self.command(words).env(VARIABLE, "1"))
    }

    /// Waits until a command exits with `code` and prints `words`.
    fn await_answer(&self, command: &str, code: i32, words: &str) {
        eventually(|| {
            let ran = self.qgate(command);
            (ran.code == code && ran.out.contains(words)).then_some(()).ok_or(format!("{ran:?}"))
        });
    }

    fn await_refusal(&self, command: &str, words: &str) {
        eventually(|| {
            let ran = self.qgate(command);
            assert_ne!(ran.code, 0, "{ran:?}");
            ran.err.contains(words).then_some(()).ok_or(format!("{ran:?}"))
        });
    }

    fn write_through_each_node(&self, first: u16) {
        (0..3).for_each(|node| self.rig.station(node, 0).set(first + node as u16));
    }

    /// Runs the manual's loop, and does what its `ssh` asks for.
    fn patch_by_the_manual(&mut self, is_new: bool) {
        let manual = include_str!("../../../../docs/changes.md");
        let (_, section) = manual.split_once("## Patching").unwrap();
        let script = section.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
        let names = Vec::from_iter((0..3).map(|node| self.name(node)));
        let script = script.replace("h1-a h1-b h1-c", &names.join(" "));
        let script =
            format!("ssh() {{ echo \"ssh $*\"; [ $2 = apt-get ] || read -r _; }}\n{script}");
        let programs = Path::new(QGATE).parent().unwrap().display();
        let mut shell = Command::new("sh");
        shell.args(["-c", &script]).current_dir(&self.folder);
        shell.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
        let mut shell =
            Running(shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let (mut restarted, mut refusals) = (Vec::new(), 0);
        for line in BufReader::new(shell.0.stdout.take().unwrap()).lines().map(Result::unwrap) {
            refusals += u32::from(line.contains("must not stop"));
            assert!(refusals < 60, "{line}");
            let Some((_, name)) = line.split_once("systemctl restart qgate@") else { continue };
            self.restart_and_wait(names.iter().position(|it| it == name).unwrap(), is_new);
            let value = self.rig.devices[0].values().len() as u16;
            self.write_through_each_node(value);
            restarted.push(name.to_owned());
            writeln!(shell.0.stdin.as_ref().unwrap()).unwrap();
        }
        assert_eq!(restarted, names);
    }
}

/// Returns all that the node has told its service manager up to `words`.
fn await_news(manager: &UnixDatagram, words: &str) -> String {
    let (mut news, mut buffer) = (String::new(), [0; 1024]);
    while !news.contains(words) {
        let len = manager.recv(&mut buffer).unwrap_or_else(|it| panic!("{it}, after {news:?}"));
        news += str::from_utf8(&buffer[..len]).unwrap();
    }
    news
}

#[test]
fn the_manuals_loop_takes_a_hall_to_the_new_program_and_back() {
    let mut office = Office::start_earlier();
    office.patch_by_the_manual(NEW);
    office.await_answer("upgrade plant.toml", 0, "can still be put back");
    office.patch_by_the_manual(EARLIER);
    assert_eq!(office.rig.devices[0].values(), Vec::from_iter(0..21));
    let folders = String::from_iter((0..3).map(|node| format!(" data/{}", office.name(node))));
    office.qgate(&format!("verify plant.toml{folders}")).ends(0, "Intact");
}

#[test]
fn a_confirmed_upgrade_raises_the_cell_and_ends_the_way_back() {
    let mut office = Office::start_earlier();
    let (last, data) = (office.name(2), office.rig.cluster.nodes[2].data.clone());
    (0..2).for_each(|node| office.restart_and_wait(node, NEW));
    office.await_answer("upgrade plant.toml --confirm", 1, &format!("Upgrade {last} before"));
    assert!(office.rig.cluster.nodes.iter().all(|node| !node.data.join("level").exists()));

    office.restart_and_wait(2, NEW);
    office.await_answer("upgrade plant.toml --confirm --reason MOC-7", 0, "nothing is left");
    office.write_through_each_node(3);
    let events = format!("log data/{last} --events");
    for words in ["admin confirmed level 8: MOC-7", "upgraded"] {
        office.await_answer(&events, 0, words);
    }
    let first = office.name(0);
    office.qgate(&format!("verify plant.toml data/{first} data/{last}")).ends(0, "Intact");
    // An old reader must not call the chain damaged, there or in an archive.
    office.shell("mkdir shelf && touch shelf/qgate-archive");
    office.await_answer(&format!("archive plant.toml data/{first} --to shelf"), 0, "");
    for place in [&format!("data/{first}"), "shelf"] {
        office.earlier_program(&format!("verify plant.toml {place}")).ends(2, "level 8 for good");
    }

    office.restart_on(2, EARLIER);
    eventually(|| match office.rig.cluster.nodes[2].ensure_alive() {
        Err(error) if error.to_string().contains("upgraded to level 8 for good") => Ok(()),
        other => Err(format!("{other:?}")),
    });

    // A new machine from an old image is refused, and harms nobody.
    office.rig.cluster.nodes[2].kill();
    fs::remove_dir_all(&data).unwrap();
    office.restart_on(2, EARLIER);
    office.await_answer("upgrade plant.toml", 0, "the old program is refused");
    office.await_answer("status plant.toml", 0, "older version of qgate");
    office.rig.station(0, 0).set(6);

    office.restart_and_wait(2, NEW);
    office.rig.await_snapshot(2, |it| it.levels.is_some_and(|it| it.confirmed == LEVEL));
    office.write_through_each_node(7);
    assert_eq!(office.rig.devices[0].values(), Vec::from_iter(0..10));
}

#[test]
fn a_new_plant_needs_no_confirming() {
    let office = Office::start(|_| {});
    office.await_answer("upgrade plant.toml", 0, "nothing is left");
}

#[test]
fn a_new_hall_is_not_confirmed_beside_an_old_node() {
    let mut office = Office::plan("--cells 1 --controllers 1", |_| {});
    (0..3).for_each(|node| office.restart_and_wait(node, node < 2));
    let has_both = |it: &qgate_admin::Snapshot| it.cells[0].status.silent.is_empty();
    (0..2).for_each(|node| office.rig.await_snapshot(node, has_both));
    office.qgate("status plant.toml");
    office.rig.cluster.wait_until_ready().unwrap();
    office.restart_and_wait(2, EARLIER);
    office.write_through_each_node(0);
    assert!(office.rig.cluster.nodes.iter().all(|node| !node.data.join("level").exists()));
}

#[test]
fn a_node_on_a_new_disk_leaves_the_way_back_open() {
    let mut office = Office::start_earlier();
    office.rig.cluster.nodes[2].kill();
    fs::remove_dir_all(&office.rig.cluster.nodes[2].data).unwrap();
    office.restart_and_wait(2, NEW);
    office.write_through_each_node(3);
    office.restart_and_wait(2, EARLIER);
    office.write_through_each_node(6);
}

#[test]
fn a_cell_that_takes_the_place_of_a_removed_one_leaves_the_way_back_open() {
    let mut office = Office::start_earlier();
    (0..3).for_each(|node| office.restart_and_wait(node, NEW));
    let cell = &mut office.rig.plant.cells[0];
    cell.name = "successor".into();
    cell.controllers[0].address.port += 1;
    cell.controllers[0].port += 1;
    office.save();
    office.qgate("init plant.toml").succeeds();
    office.apply("Change").succeeds();
    office.qgate("status plant.toml");
    let has_begun =
        |it: &qgate_admin::Snapshot| it.cell("successor").is_some_and(|it| it.status.level > 0);
    (0..3).for_each(|node| office.rig.await_snapshot(node, has_begun));
    assert!(office.rig.cluster.nodes.iter().all(|node| !node.data.join("level").exists()));
}

#[test]
fn a_restore_on_the_earlier_program_is_not_accepted_by_the_new_one() {
    let mut office = Office::start_earlier();
    for node in &mut office.rig.cluster.nodes {
        node.kill();
        node.lose_memo().unwrap();
        fs::remove_dir_all(&node.data).unwrap();
    }
    office.rig.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    office.await_refusal("accept-loss plant.toml --all", "runs an earlier version");
    office.earlier_program("accept-loss plant.toml --all").succeeds();
}

#[test]
fn no_cell_moves_between_a_confirmed_hall_and_an_open_upgrade() {
    let mut office = Office::plan("--halls 2 --cells 2 --controllers 1", |_| {});
    (0..6).for_each(|node| office.restart_and_wait(node, node < 3));
    office.qgate("status plant.toml");
    office.rig.cluster.wait_until_ready().unwrap();
    office.restart_and_wait(3, NEW);
    office.rig.plant.cells[0].nodes[2] = office.name(3);
    office.rig.plant.cells[1].nodes[2] = office.name(0);
    office.rig.plant.cells[0].controllers[0].port += 1;
    office.save();
    office.qgate("init plant.toml").succeeds();
    office.apply("Change").succeeds();
    for (cell, words) in
        office.rig.plant.cells.iter().zip(["and its hall first", "for this hall first"])
    {
        office.await_refusal(&format!("move plant.toml --cell {}", cell.name), words);
    }
    assert!(!office.rig.cluster.nodes[3].data.join("level").exists());
}

#[test]
fn a_rebooted_node_is_ready_only_once_it_has_caught_up_and_no_other_can_stop_before() {
    let mut office = Office::start(|_| {});
    let [a, b, c] = [0, 1, 2].map(|node| office.name(node));
    let can_stop = |node: &str| format!("status plant.toml --can-stop {node}");
    office.await_answer(&can_stop(&a), 0, "can stop");
    office.write_through_each_node(0);

    office.rig.cluster.nodes[2].kill();
    office.await_answer(&can_stop(&a), 1, &format!("{c} doesn't answer"));
    office.await_answer(&can_stop(&c), 0, "can stop");

    office.rig.cluster.nodes[1].stop().unwrap();
    office.rig.cluster.nodes[1].lose_memo().unwrap();
    let manager = office.restart_on(1, NEW);
    let news = await_news(&manager, "STATUS=catching up");
    office.rig.await_snapshot(1, |it| it.cells[0].status.phase == Phase::Recovering);
    office.await_answer(&can_stop(&c), 1, "must not stop");
    manager.set_nonblocking(true).unwrap();
    assert!(!news.contains("READY") && manager.recv(&mut [0; 64]).is_err(), "{b} is ready early");

    manager.set_nonblocking(false).unwrap();
    office.rig.cluster.nodes[2].start().unwrap();
    await_news(&manager, "READY=1");
    office.await_answer(&can_stop(&a), 0, "can stop");
    office.qgate(&can_stop("nobody")).ends(2, "nobody");
}

#[test]
fn the_first_init_asks_whether_two_nodes_should_go_on_after_a_power_cut() {
    let mut office = Office::plan("--cells 1 --controllers 1", |_| {});
    let asks =
        |it: &Office| it.qgate("init plant.toml").succeeds().out.contains("restart_with_two");
    assert!(!asks(&office));
    office.shell("rm -r keys");
    assert!(asks(&office));
    office.shell("rm -r keys");
    office.rig.plant.restart_with_two_after_s = Some(300);
    office.save();
    assert!(!asks(&office));
}

#[test]
fn the_first_node_of_a_new_plant_is_ready_without_its_peers() {
    Office::plan("--cells 1 --controllers 1", |_| {}).restart_and_wait(0, NEW);
}
