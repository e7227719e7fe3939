//! What a node that can't run the newest revision answers over HTTP.

use std::net::UdpSocket;

use qgate_config::Role;

use crate::office::Office;
use crate::rig::eventually;
use crate::stolen::{as_command, ask};

/// The whole answer, with its head.
fn get(office: &Office, node: usize, path: &str) -> String {
    let token = Role::Read.load_token(&office.rig.plant).unwrap();
    let request = format!("GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
    ask(as_command(office, node), &request)
}

fn await_words(office: &Office, node: usize, path: &str, words: &[&str]) {
    eventually(|| {
        let answer = get(office, node, path);
        words.iter().all(|it| answer.contains(it)).then_some(()).ok_or(answer)
    });
}

/// The second revision adds a cell to `hall`, and the nodes that `refuse` it stay on the first.
fn with_a_cell_added(hall: &str, refuse: &[usize]) -> (Office, Vec<UdpSocket>) {
    let mut later = None;
    let mut office = Office::plan("--cells 2 --halls 2 --controllers 2", |plant| {
        std::fs::remove_file(plant.keys.join("roster")).unwrap();
        later = plant.cells.pop();
    });
    office.run_only(0..6);
    office.apply("first").succeeds();
    let mut cell = later.unwrap();
    (cell.hall, cell.controllers[0].name) = (Some(hall.into()), "kiln".into());
    office.rig.plant.cells.push(cell);
    office.copy_to("old");
    let taken = office.block(refuse);
    office.apply("added --force").ends(1, "lack it");
    (office, taken)
}

#[test]
fn a_name_that_only_a_later_revision_may_have_is_not_denied() {
    let (office, _taken) = with_a_cell_added("h2", &[0]);
    let words = ["That goes by revision 1, and the plant has revision 2"];
    for question in ["log?controller=kiln", "log?station=panel", "log?tag=heat", "state?hall=h2"] {
        await_words(&office, 0, &format!("/api/{question}"), &words);
    }
    office.qgate("log --plant old/plant.toml --controller kiln").ends(2, words[0]);
    let typo = get(&office, 1, "/api/log?controller=kilm");
    assert!(typo.contains("has no controller") && !typo.contains("That goes by"), "{typo}");
}

#[test]
fn a_search_names_its_revision_and_the_cells_of_one_that_the_node_has_refused() {
    let (mut office, _taken) = with_a_cell_added("h2", &[0, 1, 2]);
    office.run_only(0..3);
    let words = ["qgate-revision: 1", "h2-c02", "has added the cell"];
    await_words(&office, 0, "/api/log?format=jsonl&partial=true", &words);
}

/// Bug 2201.
#[test]
fn a_halls_state_names_a_cell_that_a_later_revision_has_added() {
    let words = ["h2-c02", "has added the cell"];
    for refuse in [&[0][..], &[0, 1, 2]] {
        let (office, _taken) = with_a_cell_added("h1", refuse);
        await_words(&office, 0, "/api/state?hall=h1", &words);
        let current = get(&office, 3, "/api/state?hall=h1");
        assert!(current.contains("200 OK") && !current.contains(words[1]), "{current}");
        if refuse.len() == 1 {
            office.qgate("state old/plant.toml --hall h1").ends(0, words[1]);
        }
    }
}

#[test]
fn a_state_has_the_tags_of_the_chain_whichever_node_lacks_them() {
    let mut office = Office::start(|_| {});
    office.apply("first").succeeds();
    for node in 0..3 {
        let _taken = office.block(&[node]);
        office.set_scale(&format!("{}", node + 2));
        office.apply("scaled --force").ends(1, "2 of 3");
        office.rig.station(node, 1).set(1);
        office.rig.station((node + 1) % 3, 0).set(100);
        let text = format!("\"text\":\"{}\"", 100 * (node + 2));
        await_words(&office, node, "/api/state?cell=h1-c01&tagged=true", &[&text]);
    }
}
