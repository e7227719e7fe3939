//! Several administrators, whose key folders are of any age.

mod seeded;

use std::fs;

use qgate_admin::Client;
use qgate_config::Plant;
use qgate_config::keys::{MoveOrder, MoveStep, Placement};

use crate::office::{Office, Ran};

const TWO_HALLS: &str = "--cells 2 --halls 2 --controllers 1";

/// One person's copy of the plant's files, and that person's token unless it's the shared one.
#[derive(Clone, Debug)]
pub(crate) struct Desk {
    pub(crate) folder: String,
    pub(crate) token: String,
}

impl Desk {
    /// The office's own files.
    pub(crate) fn first() -> Self {
        Self { folder: ".".into(), token: String::new() }
    }

    /// Gives `name` a token with this `role`, and the files of the revision that does so.
    pub(crate) fn join(office: &Office, name: &str, role: &str) -> Self {
        let token = Self::first().grant(office, name, role);
        assert!(office.apply("joins").code < 2);
        let list = office.qgate("revisions plant.toml").succeeds().out;
        let newest = list.lines().last().unwrap().split(' ').next().unwrap();
        office.qgate(&format!("revisions plant.toml {newest} --to {name}")).succeeds();
        Self { folder: name.into(), token }
    }

    pub(crate) fn run(&self, office: &Office, words: &str) -> Ran {
        let mut command = office.command(words);
        Ran::of(
            command.current_dir(office.folder.join(&self.folder)).env("QGATE_TOKEN", &self.token),
        )
    }

    /// Applies, with the `--after` that the command may ask for.
    pub(crate) fn apply(&self, office: &Office, options: &str) -> Ran {
        let command = format!("apply plant.toml --reason {options}");
        let first = self.run(office, &command);
        match first.err.rsplit_once("again with") {
            Some((_, after)) => self.run(office, &format!("{command} {after}")),
            None => first,
        }
    }

    fn grant(&self, office: &Office, name: &str, role: &str) -> String {
        self.run(office, &format!("token new plant.toml {name} --role {role}")).succeeds().out
    }
}

/// A client that presents `token`.
fn client(plant: &Plant, token: &str) -> Client {
    let secrets = tempfile::tempdir().unwrap();
    fs::write(secrets.path().join("read.token"), token).unwrap();
    Client::new(&Plant { secrets: Some(secrets.path().into()), ..plant.clone() }).unwrap()
}

/// How many nodes accept `token`.
fn accepting(office: &Office, token: &str) -> usize {
    let client = client(&office.rig.plant, token);
    office.rig.plant.nodes.iter().filter(|node| client.revisions(&node.name).is_ok()).count()
}

#[test]
fn an_old_key_folder_ends_the_signer_that_it_never_knew() {
    let office = Office::start(|_| {});
    let bob = Desk::join(&office, "bob", "admin");
    office.qgate("key replace-admin plant.toml").succeeds();
    office.apply("yearly").succeeds();
    bob.run(&office, "key replace-admin plant.toml").succeeds();
    bob.apply(&office, "stolen").succeeds();
    let stolen = fs::read_to_string(office.folder.join("keys/admin.signer")).unwrap();
    assert!(stolen.lines().all(|signer| accepting(&office, signer) == 0));
    office.set_scale("10");
    office.apply("thief").ends(2, "no administrator's");
}

#[test]
fn an_old_key_folder_retires_the_key_that_it_never_knew() {
    let office = Office::start(|_| {});
    let (bob, node) = (Desk::join(&office, "bob", "admin"), office.name(0));
    let [replace, retire] =
        ["replace", "retire"].map(|it| format!("key {it} plant.toml --node {node}"));
    office.qgate(&replace).succeeds();
    office.apply("second-key").succeeds();
    bob.run(&office, &replace).succeeds();
    bob.run(&office, &retire).succeeds();
    bob.apply(&office, "stolen --force").ends(1, "2 of 3");
    let files = bob.run(&office, "revisions plant.toml 3").out;
    let keys = files.lines().filter(|line| line.ends_with(&format!(" of {node}")));
    assert_eq!(Vec::from_iter(keys.map(|line| line.contains("retired"))), [true, true, false]);
    office.qgate(&retire).ends(2, "lacks the newest key");
}

#[test]
fn a_retirement_that_another_has_outdone_blocks_nothing() {
    let office = Office::start(|_| {});
    let (bob, node) = (Desk::join(&office, "bob", "admin"), office.name(0));
    office.qgate(&format!("key retire plant.toml --node {node}")).succeeds();
    for step in ["replace", "retire"] {
        bob.run(&office, &format!("key {step} plant.toml --node {node}")).succeeds();
    }
    bob.apply(&office, "stolen --force").ends(1, "2 of 3");
    office.apply("routine --force").ends(1, "2 of 3 nodes run revision 2.");
}

#[test]
fn a_revocation_stops_at_a_token_that_was_renewed_unseen_and_is_played_once() {
    let mut office = Office::start(|_| {});
    let renew = |office: &Office| {
        office.qgate("token revoke plant.toml eve").succeeds();
        let token = Desk::first().grant(office, "eve", "operator");
        office.apply("renewed").succeeds();
        token
    };
    Desk::first().grant(&office, "eve", "operator");
    office.copy_to("safe");
    let second = renew(&office);
    office.run_only(0..0);
    office.qgate("token revoke safe/plant.toml eve").succeeds();
    office.shell("cp -r safe backup");
    office.run_only(0..3);
    office.qgate("apply safe/plant.toml --reason left").ends(2, "run that again");
    office.qgate("token list safe/plant.toml").ends(0, "valid");
    assert_eq!(accepting(&office, &second), 3);
    office.qgate("token revoke safe/plant.toml eve").succeeds();
    let told = office.qgate("apply safe/plant.toml --reason left").succeeds();
    assert_eq!(accepting(&office, &second), 0);
    told.ends(0, "eve's operator token");

    let third = renew(&office);
    office.qgate("apply backup/plant.toml --reason again").succeeds();
    assert_eq!(accepting(&office, &third), 3);
}

#[test]
fn what_a_revoked_administrator_grants_in_a_dark_hall_ends_with_the_join() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    let [eve, bob] = ["eve", "bob"].map(|name| Desk::join(&office, name, "admin"));
    office.run_only(0..3);
    office.qgate("token revoke plant.toml eve").succeeds();
    let night = Desk::first().grant(&office, "night", "operator");
    office.apply("eve-left").ends(1, "3 of 6");

    office.run_only(3..6);
    let spare = Desk { token: eve.grant(&office, "spare", "admin"), ..eve.clone() };
    eve.apply(&office, "spare").ends(1, "3 of 6");
    let third = spare.grant(&office, "third", "admin");
    spare.apply(&office, "third").ends(1, "3 of 6");
    bob.run(&office, "token list plant.toml").ends(0, "spare");

    office.run_only(0..6);
    bob.run(&office, "apply plant.toml --reason routine").ends(2, "a rival revokes its signer");
    bob.apply(&office, "routine").ends(0, "6 of 6");
    let tokens = [&eve.token, &spare.token, &third, &night, &bob.token];
    assert_eq!(tokens.map(|token| accepting(&office, token)), [0, 0, 0, 6, 6]);
}

#[test]
fn a_hall_that_lacks_the_earlier_revisions_costs_nobody_a_token() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    office.run_only(0..3);
    let [bob, carl] = ["bob", "carl"].map(|name| Desk::join(&office, name, "admin"));
    let night = carl.grant(&office, "night", "operator");
    carl.apply(&office, "night").ends(1, "3 of 6");
    (3..6).for_each(|node| {
        office.shell(&format!("cp carl/keys/revision etc/{}/keys", office.name(node)))
    });
    office.run_only(0..6);
    bob.apply(&office, "routine").ends(0, "6 of 6");
    assert_eq!([&carl.token, &night].map(|token| accepting(&office, token)), [6, 6]);
}

#[test]
fn the_cure_for_a_tamper_alarm_works_in_three_revisions_that_no_node_takes() {
    let mut office = Office::start(|_| {});
    office.apply("first").succeeds();
    for node in (0..3).map(|node| office.name(node)) {
        office.qgate(&format!("key replace plant.toml --node {node}")).succeeds();
        office.qgate(&format!("key retire plant.toml --node {node}")).succeeds();
    }
    office.apply("keys --force").ends(1, "0 of 3");
    for token in ["admin", "read"] {
        office.qgate(&format!("key replace-{token} plant.toml")).succeeds();
        office.apply("token --force").ends(1, "0 of 3");
    }
    office.run_only(0..0);
    office.qgate("bundle plant.toml --to etc").succeeds();
    office.run_only(0..3);
    office.apply("done").ends(0, "3 of 3 nodes run revision 4.");
}

#[test]
fn a_bundle_or_an_offer_leads_a_node_through_two_new_administrators() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    office.apply("first").succeeds();
    office.run_only(0..3);
    let bob = Desk::join(&office, "bob", "admin");
    let carl = Desk { token: bob.grant(&office, "carl", "admin"), ..bob.clone() };
    bob.apply(&office, "carl").ends(1, "3 of 6");
    carl.grant(&office, "night", "operator");
    carl.apply(&office, "night").ends(1, "3 of 6");
    office.apply("seen").ends(1, "3 of 6 nodes run revision 4.");

    office.qgate(&format!("bundle plant.toml --to etc --node {}", office.name(3))).succeeds();
    office.run_only(3..4);
    office.rig.await_snapshot(3, |it| it.revision.is_some_and(|id| id.number == 4));
    office.run_only(4..5);
    office.apply("offered").ends(1, "1 of 6 nodes run revision 4.");
}

#[test]
fn rivals_are_joined_although_one_has_replaced_the_signer_of_the_other() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    office.apply("first").succeeds();
    office.copy_to("other");
    office.run_only(0..3);
    office.qgate("key replace-admin plant.toml").succeeds();
    office.apply("ours").ends(1, "3 of 6");
    office.run_only(3..6);
    office.shell("sed -i s/0.1/10/ other/tags.csv");
    office.qgate("apply other/plant.toml --reason theirs").ends(1, "3 of 6");
    office.run_only(0..6);
    Desk::first().apply(&office, "joined").ends(0, "6 of 6 nodes run revision 3.");
}

#[test]
fn rivals_that_each_replace_the_signer_are_joined_with_both_secrets() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    office.apply("first").succeeds();
    office.copy_to("other");
    for (folder, nodes) in [(".", 0..3), ("other", 3..6)] {
        office.run_only(nodes);
        office.qgate(&format!("key replace-admin {folder}/plant.toml")).succeeds();
        office.qgate(&format!("apply {folder}/plant.toml --reason new")).ends(1, "3 of 6");
    }
    office.run_only(0..6);
    Desk::first().apply(&office, "joined").ends(1, "3 of 6");
    office.shell("cat other/keys/admin.signer >> keys/admin.signer");
    office.set_scale("10");
    office.apply("both").ends(0, "6 of 6");
}

#[test]
fn a_dark_hall_fetches_a_revocation_from_behind_another_halls_trial() {
    let mut office = Office::start_for(TWO_HALLS, |_| {});
    office.run_only(0..3);
    office.qgate("key replace-read plant.toml").succeeds();
    office.apply("leaked").ends(1, "3 of 6");
    office.set_scale("10");
    office.apply("trial --hall h1").succeeds();
    office.run_only(0..6);
    office.await_revisions(&[2, 2, 2, 1, 1, 1]);
}

#[test]
fn the_check_before_an_upgrade_fails_if_the_nodes_refuse_to_be_asked() {
    let office = Office::start(|_| {});
    let stranger = Desk { token: "wrong".into(), ..Desk::first() };
    stranger.run(&office, "init plant.toml --check").ends(2, "can't be asked which files");
    office.qgate("key replace-read plant.toml").succeeds();
    office.qgate("init plant.toml --check").succeeds();
    stranger.run(&office, &format!("init etc/{}/plant.toml --check", office.name(0))).succeeds();
}

#[test]
fn no_node_takes_an_operators_word_for_where_a_cell_is() {
    let office = Office::start_for(TWO_HALLS, |_| {});
    let otto = Desk::join(&office, "otto", "operator");
    let [own, other] = [0, 1].map(|cell| office.rig.plant.cells[cell].clone());
    let client = Client::admin(&office.rig.plant).unwrap();
    let order = |node: usize, nodes: &[String; 3], since, step| {
        let (cell, placement) = (own.name.clone(), Placement::new(nodes.clone(), since));
        let answer = client.move_cell(&office.name(node), &MoveOrder { cell, placement, step });
        answer.unwrap_err().to_string()
    };
    for node in 0..6 {
        for nodes in [&other.nodes, &own.nodes, &[3, 1, 2].map(|node| office.name(node))] {
            for step in [MoveStep::Stay, MoveStep::Retire { logged_term: 9 }] {
                assert!(order(node, nodes, 999, step).contains("no node that knows of a move"));
            }
        }
        let step = MoveStep::Replace { old: office.name(0), new: office.name(3) };
        assert!(order(node, &own.nodes, 0, step).contains("its plant file doesn't move"));
    }
    office.rig.station(0, 0).set(1);
    office.qgate("token revoke plant.toml otto").succeeds();
    office.apply("left").succeeds();
    assert_eq!(accepting(&office, &otto.token), 0);
}

#[test]
fn a_node_retires_from_a_pending_move_only_on_a_record_that_a_member_has() {
    let mut office = Office::start_for(TWO_HALLS, |plant| plant.cells.truncate(1));
    office.rig.plant.cells[0].nodes[0] = office.name(3);
    office.apply("move").succeeds();
    let (cell, client) = (&office.rig.plant.cells[0], Client::admin(&office.rig.plant).unwrap());
    let order = |placement, step| {
        client.move_cell(&office.name(0), &MoveOrder { cell: cell.name.clone(), placement, step })
    };
    let present = Placement::new([0, 1, 2].map(|node| office.name(node)), 0);
    order(present.clone(), MoveStep::Leave).unwrap();
    let invented = Placement::new(cell.nodes.clone(), 999);
    order(invented, MoveStep::Retire { logged_term: 999 }).expect_err("no record names that step");
    assert_eq!(order(present.clone(), MoveStep::Stay).unwrap().placement, present);
    office.qgate(&format!("move plant.toml --cell {}", cell.name)).succeeds();
}
