//! What `qgate status --can-stop` makes of the nodes' answers.

use qgate_admin::{Client, FenceMode, LoopTime, Path, Snapshot};
use qgate_cell::{AddressStatus, Phase};

use crate::rig::{NODES, Rig, healthy};

type Edit = fn(&mut Snapshot);

/// Waits until the first cell's objection to a stop of its leader `a` is `wanted`.
#[track_caller]
fn await_objection(rig: &Rig, wanted: &str) {
    await_objection_while(rig, wanted, |_| {});
}

/// The same while `befall` keeps happening to node `b`.
#[track_caller]
fn await_objection_while(rig: &Rig, wanted: &str, befall: Edit) {
    let (client, mut found) = (Client::new(&rig.plant).unwrap(), String::new());
    let is_wanted = |_| {
        rig.edit(1, befall);
        let objections = client.objections_to_stop("a").into_iter();
        found = objections.filter(|(cell, _)| cell == "c1").map(|(_, why)| why).collect();
        std::thread::sleep(std::time::Duration::from_millis(50));
        found == wanted
    };
    assert!((0..600).any(is_wanted), "found {found:?} in place of {wanted:?}");
}

/// Makes all nodes healthy and this `busy`, and then edits those that would remain.
fn set(rig: &Rig, busy_percent: u64, edits: [Edit; 2]) {
    for (node, edit) in [|_: &mut Snapshot| {}, edits[0], edits[1]].into_iter().enumerate() {
        rig.edit(node, |snapshot| {
            *snapshot = healthy(&rig.plant, NODES[node]);
            snapshot.loops = vec![LoopTime { busy_us: busy_percent, available_us: 100 }];
            snapshot.cores = 1;
            snapshot.cells[0].controllers[0].path = Path::Open;
            edit(snapshot);
        });
    }
}

fn source_trouble(node: &mut Snapshot) {
    node.cells[0].addresses = vec![AddressStatus {
        address: [10, 0, 0, 9].into(),
        controller: None,
        is_held: false,
        trouble: Some("is on no network of this node".into()),
        awaits_cable: false,
        was_held: false,
    }];
}

#[test]
fn a_node_can_stop_only_if_the_other_two_would_take_its_cells_writes() {
    let mut rig = Rig::start();
    let well: Edit = |_| {};
    let cut: Edit = |it| it.cells[0].controllers[0].path = Path::Cut;
    let cases: [([Edit; 2], &str); 11] = [
        ([well, well], ""),
        ([|it| it.leaving = true, well], "b is stopping"),
        ([well, |it| it.cells[0].status.phase = Phase::Recovering], "c is catching up"),
        ([well, |it| it.cells[0].flushing_ms = 5_000], "c has a stalled disk"),
        ([|it| it.cells[0].status.silent = vec!["c".into()], well], "b doesn't hear c"),
        ([well, |it| it.cells[0].status.slow_links = vec!["b".into()]], "c has a slow link to b"),
        ([|it| _ = it.cells.remove(0), well], "b lacks the cell"),
        ([cut, well], ""),
        ([cut, cut], "b doesn't reach oven, and c doesn't reach oven"),
        ([well, source_trouble], ""),
        (
            [|it| it.fence = FenceMode::Off, source_trouble],
            "the fence of b is down, and c can't use the source address",
        ),
    ];
    for (edits, objection) in cases {
        set(&rig, 10, edits);
        await_objection(&rig, objection);
    }
    set(&rig, 10, [well; 2]);
    rig.edit(0, |it| it.cells[0].status.behind = vec!["b".into()]);
    await_objection(&rig, "b is catching up");
    rig.servers[2] = None;
    await_objection(&rig, "c doesn't answer");
}

#[test]
fn nor_while_one_of_them_is_starved_of_cores() {
    let rig = Rig::start();
    set(&rig, 10, [|_| {}; 2]);
    await_objection_while(&rig, "b is being kept off its cores", |it| {
        it.lost_time.starved_ms += 25
    });
    await_objection(&rig, "");
}

#[test]
fn nor_while_their_link_keeps_losing_packets() {
    let rig = Rig::start();
    set(&rig, 10, [|_| {}; 2]);
    await_objection_while(&rig, "b keeps losing packets to c", |it| {
        it.peers.iter_mut().for_each(|peer| peer.packets.lost += 5);
    });
}

#[test]
fn nor_if_they_would_lack_the_capacity() {
    let rig = Rig::start();
    await_objection(&rig, "b has yet to measure its load");
    set(&rig, 70, [|_| {}; 2]);
    await_objection(&rig, "b may lack the capacity for the present load");
}
