//! A network that loses packets on the way to a controller.

use qgate_admin::Client;

use crate::rig::Rig;

#[test]
fn a_lossy_way_is_named_by_its_two_ends_and_a_single_cut_is_not() {
    let rig = Rig::start();
    let problems_after = |lost_answers| {
        rig.edit(1, |node| node.cells[0].controllers[0].lost_answers = lost_answers);
        Client::new(&rig.plant).unwrap().overview().problems
    };
    assert!(problems_after(2).is_empty());
    let [problem] = &problems_after(30)[..] else { panic!("there should be one problem") };
    assert!(problem.title.contains("Packets lost") && problem.controllers.len() == 1);
    assert_eq!(Vec::from_iter(&problem.nodes), ["b"]);

    rig.edit(1, |node| node.cells[0].controllers[0].diagnosis = Some("it was slow".into()));
    assert!(problems_after(30)[1].advice.starts_with("Mend the link first"));
}
