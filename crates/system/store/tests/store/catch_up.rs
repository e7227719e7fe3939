//! What a node copies from a peer, and what it refuses to.

use std::sync::Weak;
use std::thread;
use std::time::Duration;

use qgate_cell::{CellId, Journal};
use qgate_chain::{Hash, Record, Summary};
use qgate_history::{BLOCK_RECORDS, Folder, SEGMENT_RECORDS, SignedHead, Snapshot};
use qgate_store::Notice;

use crate::rig::{Chain, audit, chain, eventually, files_in, hashes};
use crate::trio::{CELL, Member, Switch, sign, spoil};

/// These records hold a minute of writes, which is too much to pass as not signed yet.
const LONG: usize = 50_000;
/// These hold ten seconds.
const SHORT: usize = 8000;

#[test]
fn an_empty_node_catches_up_across_segments_or_from_where_the_archive_ends() {
    let (switch, chain) = (Switch::default(), chain(CELL, SEGMENT_RECORDS as usize + 5000, 1));
    let end = (chain.len() as u64, chain[chain.len() - 1].0);
    // The signer of the expected heads isn't running, or its newer ones could replace them.
    let good = heads("c", &chain);
    let forged = SignedHead { node: "b".into(), ..sign("a", 5000, chain[4999].0) };
    let stranger = sign("z", 9000, chain[8999].0);
    let stored = [&good[..], &[forged.clone(), stranger.clone()]].concat();
    let a = holding(&switch, "a", &chain, &stored);

    let mut b = Member::with(&switch, "b", &[]);
    b.node.commit(CELL, &chain[..100], 0);
    let summary = b.fetch("a");
    assert_eq!((summary.len(), summary.head()), end);
    assert_eq!(b.snapshot().range(), 0..end.0);
    let kept = [0, SEGMENT_RECORDS].map(|first| b.snapshot().heads(first).unwrap()).concat();
    assert!(good.iter().all(|head| kept.contains(head)));
    assert!(!kept.contains(&forged) && !kept.contains(&stranger));
    assert_eq!(b.fetch("a"), summary, "a repeated request is answered too");
    b.node.log.restart_at(CellId::of(CELL), end.0);
    b.node.flush();
    eventually(|| b.signed()[..2] == [end.0; 2]);

    Folder(a.path()).release(SEGMENT_RECORDS).unwrap();
    let mut c = Member::with(&switch, "c", &[]);
    let rival = crate::rig::chain(CELL, 100, 2);
    c.node.commit(CELL, &rival, 0);
    assert_eq!(c.fetch("a"), summary);
    let evidence = files_in(&c.machine.data().join("evidence")).remove(0);
    assert_eq!(Snapshot::open(&evidence).unwrap().hash_at(100).unwrap(), Some(rival[99].0));
    assert_eq!(c.snapshot().range(), SEGMENT_RECORDS..end.0);
    c.node.wait_for_note("only in the archive");
}

#[test]
fn more_cells_than_workers_each_catch_up_to_their_own_chain() {
    let switch = Switch::default();
    let [mut a, mut b] = ["a", "b"].map(|name| Member::with(&switch, name, &[]));
    let names = Vec::from_iter((0..11).map(|n| format!("cell{n}")));
    let chains = Vec::from_iter((1..).zip(&names).map(|(n, name)| chain(name, 700 * n, n as u64)));
    for (name, chain) in names.iter().zip(&chains) {
        a.node.restore(name);
        a.node.commit(name, chain, 0);
        b.node.restore(name);
    }
    names.iter().for_each(|name| b.services.fetch(CellId::of(name), "a"));
    for (name, chain) in names.iter().zip(&chains) {
        b.node.wait_for(|notice| {
            matches!(notice, Notice::Installed { cell, .. } if *cell == CellId::of(name))
                .then_some(())
        });
        assert_eq!(audit(&b.machine.data(), name, 0), hashes(chain));
    }
}

#[test]
fn catch_up_turns_to_the_other_peer_if_a_copy_is_damaged_or_forked() {
    let (truth, rival) = (chain(CELL, 20_000, 1), chain(CELL, 20_000, 2));
    for is_forked in [false, true] {
        let switch = Switch::default();
        // With a switch of its own, the bad peer can't repair itself first.
        let a = match is_forked {
            true => Member::with(&Switch::default(), "a", &rival),
            false => Member::join(&Switch::default(), "a", &truth, spoil),
        };
        let _a = a.plug_into(&switch);
        let _b = Member::with(&switch, "b", &truth);
        let mut c = Member::with(&switch, "c", &[]);
        c.node.commit(CELL, &truth[..10], 0);
        assert_eq!(c.fetch("a").head(), truth[19_999].0);
    }
}

#[test]
// Open bug 1389.
#[should_panic(expected = "it is stuck at the damage")]
fn catch_up_gets_past_an_old_block_that_both_peers_have_lost() {
    let (switch, truth) = (Switch::default(), chain(CELL, SEGMENT_RECORDS as usize + 5000, 1));
    let _peers = ["a", "b"].map(|name| Member::join(&switch, name, &truth, spoil));
    let c = Member::with(&switch, "c", &[]);
    c.services.fetch(CellId::of(CELL), "a");
    let has_caught_up = (0..50).any(|_| {
        thread::sleep(Duration::from_millis(100));
        c.snapshot().range().end > SEGMENT_RECORDS
    });
    assert!(has_caught_up, "it is stuck at the damage");
}

#[test]
fn a_rewritten_copy_is_refused_before_any_of_it_is_installed() {
    let truth = chain(CELL, 9000 + LONG, 1);
    let (forgery, true_heads) = (rewritten(&truth, 9000), heads("b", &truth));
    // The rewritten record comes after the last head of its block, so the next block exposes it.
    let cases = [
        (&forgery[..9000 + SHORT], &true_heads[..4], "b signed other records up to record 12788"),
        (&forgery[..], &true_heads[..3], "no other node vouches for it from record 8693 on"),
    ];
    for (copy, kept, complaint) in cases {
        let switch = Switch::default();
        let _a = holding(&switch, "a", copy, &[kept, &heads("a", copy)].concat());
        let mut c = Member::with(&switch, "c", &[]);
        c.services.fetch(CellId::of(CELL), "a");
        c.node.wait_for_note(complaint);
        assert!(c.trouble().unwrap().starts_with("won't copy a's history"));
        assert_eq!(audit(&c.machine.data(), CELL, 0), hashes(&truth[..8192]));

        let _b = holding(&switch, "b", &truth, &heads("a", &truth));
        assert_eq!(c.fetch("b").head(), truth[truth.len() - 1].0);
        assert!(c.trouble().is_none_or(|trouble| trouble.starts_with("a signed")));
    }
}

#[test]
fn the_third_node_exposes_a_rewrite_of_the_newest_records_and_cannot_frame_a_true_copy() {
    let truth = chain(CELL, 9000 + SHORT, 1);
    for (at, source) in [(9000, "a"), (100, "b")] {
        let (switch, forgery) = (Switch::default(), rewritten(&truth, at));
        let _a = holding(&switch, "a", &forgery, &heads("b", &truth[..at]));
        let signed = if source == "a" { truth.len() } else { 9000 };
        let _b = holding(&switch, "b", &truth, &heads("a", &truth[..signed]));
        let mut c = Member::with(&switch, "c", &[]);
        assert_eq!(c.fetch(source).head(), truth[truth.len() - 1].0);
    }
}

#[test]
fn a_claim_that_the_records_are_archived_needs_a_second_node_too() {
    let (switch, truth) = (Switch::default(), chain(CELL, 20, 1));
    let (mut invented, term) = (Summary::default(), Record::decode(&truth[1].1).unwrap());
    (0..SEGMENT_RECORDS).for_each(|_| invented.apply(&term, Hash::ZERO));
    let _a = Member::join(&switch, "a", &[], |history, folder| {
        history.skip_to(invented, &folder.0).unwrap();
        history.append(truth[2..].iter().map(|record| &record.1)).unwrap();
    });
    let mut c = Member::with(&switch, "c", &truth);
    c.services.fetch(CellId::of(CELL), "a");
    c.node.wait_for_note("no other node vouches for it from record 20 on");
    assert_eq!(c.snapshot().range(), 0..20);
}

#[test]
fn missing_heads_are_made_up_for_by_a_later_one_or_by_the_third_node() {
    let truth = chain(CELL, LONG + SHORT, 1);
    let own_old_head = sign("c", LONG as u64, truth[LONG - 1].0);
    for stored in [&[own_old_head][..], &[]] {
        let switch = Switch::default();
        let _a = holding(&Switch::default(), "a", &truth, stored).plug_into(&switch);
        let third = || Member::with(&Switch::default(), "b", &truth).plug_into(&switch);
        let _b = stored.is_empty().then(third);
        let mut c = Member::with(&switch, "c", &[]);
        assert_eq!(c.fetch("a").head(), truth[truth.len() - 1].0);
    }
}

#[test]
fn the_last_survivor_gives_all_that_its_newest_heads_cover() {
    let (switch, truth) = (Switch::default(), chain(CELL, LONG + 10, 1));
    let newest = sign("b", truth.len() as u64, truth[truth.len() - 1].0);
    let mut a = holding(&switch, "a", &truth[..LONG], &[newest]);
    a.node.commit(CELL, &truth, LONG);
    assert_eq!(Member::with(&switch, "c", &[]).fetch("a").len(), truth.len() as u64);
}

#[test]
fn catch_up_waits_for_a_silent_peer_neither_as_its_source_nor_as_the_third_node() {
    let (switch, truth) = (Switch::default(), chain(CELL, SHORT, 1));
    switch.lock().insert("a".into(), Weak::new());
    let _b = Member::with(&switch, "b", &truth);
    let mut c = Member::with(&switch, "c", &[]);
    c.services.fetch(CellId::of(CELL), "a");
    assert_eq!(c.fetch("b").len(), SHORT as u64);
}

/// A head of `node` early in each block of `chain`.
fn heads(node: &str, chain: &Chain) -> Vec<SignedHead> {
    let records = (1..).zip(chain).skip(500).step_by(BLOCK_RECORDS as usize);
    records.map(|(len, (hash, _))| sign(node, len, *hash)).collect()
}

fn holding(switch: &Switch, name: &str, chain: &Chain, heads: &[SignedHead]) -> Member {
    Member::join(switch, name, chain, |history, _| history.add_heads(heads).unwrap())
}

/// `chain` with another record at `index`, and sound links.
fn rewritten(chain: &Chain, index: usize) -> Vec<(Hash, Box<[u8]>)> {
    let mut copy = chain.to_vec();
    copy[index].1 = chain[1].1.clone();
    for at in index..copy.len() {
        copy[at].0 = copy[at - 1].0.link(&copy[at].1);
    }
    copy
}
