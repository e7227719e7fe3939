//! A lost disk has come back with a chain that its cell has abandoned.

use qgate_audit::export;
use qgate_audit::log::Window;
use qgate_audit::search::{Account, Bounds, Gap, Item, Remote, Replica, Request, Searcher};
use qgate_chain::Hash;
use qgate_config::Plant;
use qgate_history::synthetic::Traffic;

use crate::nodes::{FolderNodes, in_quorum};
use crate::site::{Bodies, NODES, Site, traffic};

/// How many writes a search finds, unless it fails.
fn found(mut remote: Remote) -> Option<usize> {
    let cells = [("paint".into(), Bounds::default())].into();
    let items = remote.search(&Request { cells, ..Request::default() }).ok()?;
    let items: Vec<Item> = items.collect::<Result<_, _>>().ok()?;
    Some(items.iter().filter(|item| matches!(item, Item::Entry(_))).count())
}

#[test]
fn an_abandoned_chain_is_never_read_in_place_of_the_cells() {
    let (bodies, abandoned): (_, Bodies) = (traffic(10), Traffic::new("paint", 50, 2).collect());
    let site = Site::honest(&["b", "c"], &bodies);
    site.fill("a", &abandoned, &site.sign(&NODES, &abandoned));
    let (plant, nodes) = (Plant::load(site.path("plant")).unwrap(), FolderNodes::of(&site));
    let tag = Some(bodies.iter().fold(Hash::ZERO, |hash, body| hash.link(body)).tag());
    // The sound nodes have found that their peer signed another chain.
    let sound = Replica { is_damaged: true, tag, ..in_quorum(bodies.len() as u64) };
    let longer = in_quorum(abandoned.len() as u64);
    nodes.say_of_paint("a", Replica { has_quorum: false, is_halted: true, ..longer });
    ["b", "c"].iter().for_each(|node| nodes.say_of_paint(node, sound));
    let exported = || {
        let (window, out) = (Window::default(), &mut Vec::new());
        let fetched = export::fetch(&nodes.remote(), &plant, "paint", &window, out);
        fetched.ok().map(|fetched| fetched.report.copies[0].writes)
    };
    assert_eq!((found(nodes.remote()), exported()), (Some(10), Some(10)));
    assert_eq!(found(nodes.remote().only_on("a")), None);

    // Not even if it is the only copy that can be read.
    nodes.say_of_paint("a", Replica { has_quorum: false, ..longer });
    ["b", "c"].iter().for_each(|node| std::fs::remove_dir_all(site.path(node)).unwrap());
    assert_eq!((found(nodes.remote()), exported()), (None, None));

    // Without a quorum, a node that has not halted comes first.
    site.fill("b", &bodies, &[]);
    nodes.say_of_paint("a", Replica { has_quorum: false, is_halted: true, ..longer });
    nodes.say_of_paint("b", Replica { has_quorum: false, ..sound });
    nodes.say("c", Account::Failed);
    assert_eq!(found(nodes.remote()), Some(10));
}

#[test]
fn a_chain_that_may_be_abandoned_is_read_with_a_note_that_says_so() {
    let bodies = traffic(10);
    let site = Site::honest(&["a"], &bodies);
    let nodes = FolderNodes::of(&site);
    ["b", "c"].iter().for_each(|node| nodes.say(node, Account::Failed));
    let notes = |is_halted| {
        let alone = Replica { has_quorum: false, is_halted, ..in_quorum(bodies.len() as u64) };
        nodes.say_of_paint("a", alone);
        let cells = [("paint".into(), Bounds::default())].into();
        let items = nodes.remote().search(&Request { cells, ..Request::default() }).unwrap();
        let gap = |item| if let Ok(Item::Gap(_, gap)) = item { Some(gap) } else { None };
        Vec::from_iter(items.filter_map(gap))
    };
    assert_eq!(notes(false), [Gap::NoQuorum]);
    assert_eq!(notes(true), [Gap::Contested]);
}
