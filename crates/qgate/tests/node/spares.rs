//! A node keeps its small files twice.

use crate::office::Office;

#[test]
fn a_node_with_damaged_small_files_starts_and_has_forgotten_nothing() {
    let mut office = Office::start(|_| {});
    let node = office.name(2);
    office.shell(&format!("cp -r etc/{node} old"));
    office.qgate("release plant.toml --cell h1-c01 --reason fire").succeeds();
    office.qgate("key replace-read plant.toml").succeeds();
    office.qgate("bundle plant.toml --to etc").succeeds();
    for damage in [
        "true",
        "for file in roster known-keys released; do echo damage > $file; done",
        ": > released",
    ] {
        office.run_only(0..0);
        office.shell(&format!("cd data/{node} && {damage}"));
        office.run_only(2..3);
    }
    office.rig.await_snapshot(2, |it| it.cells[0].released);
    office.run_only(0..0);
    office.shell(&format!("cd data/{node} && cmp roster roster.spare && : > known-keys"));
    let run = format!("run old/plant.toml --node {node} --data data/{node}");
    office.qgate(&run).ends(2, "would bring back a token");
}
