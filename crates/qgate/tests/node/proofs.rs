//! Proofs from running nodes.

use std::fs;

use serde_json::Value;

use crate::office::Office;

#[test]
fn any_two_nodes_prove_a_new_write_and_one_does_not() {
    let mut office = Office::start(|_| {});
    let cell = office.rig.plant.cells[0].name.clone();
    office.rig.station(office.rig.leader(), 0).set(1800);
    let log = office.qgate(&format!("log --plant plant.toml --cell {cell} --format jsonl"));
    let write: Value = serde_json::from_str(log.succeeds().out.lines().last().unwrap()).unwrap();
    let prove = format!("prove plant.toml --cell {cell} --index {}", write["index"]);
    for node in 0..2 {
        fs::write(office.folder.join("proof"), &office.qgate(&prove).succeeds().out).unwrap();
        let said = office.qgate("verify plant.toml proof");
        let line: Value =
            serde_json::from_str(said.succeeds().out.lines().nth(1).unwrap()).unwrap();
        assert_eq!((&line["pdu"], &line["time"]), (&write["pdu"], &write["time"]));
        assert_eq!(line["outcome"], "forwarded");
        office.rig.cluster.nodes[node].kill();
    }
    let alone = office.qgate(&prove);
    assert!(alone.out.is_empty() && alone.err.contains("takes two nodes"), "{}", alone.err);
}
