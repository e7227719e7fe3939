//! Signatures in a run that may be short, or end in a power cut.

use std::time::{Duration, Instant};

use qgate_history::Snapshot;
use qgate_priority::channel::channel;

use crate::disk::watch;
use crate::rig::{chain, eventually};
use crate::trio::{CELL, Member, Switch};

#[test]
fn a_node_gathers_signatures_in_its_first_second() {
    let (switch, chain) = (Switch::default(), chain(CELL, 20, 1));
    let _peer = Member::with(&switch, "b", &chain);
    // A busy machine can spoil a try, but nothing can make one early.
    let is_prompt = |_| {
        let began = Instant::now();
        let a = Member::with(&switch, "a", &chain);
        eventually(|| a.signed() == [20, 20, 0]);
        began.elapsed() < Duration::from_secs(1)
    };
    assert!((0..30).any(is_prompt));
}

#[test]
fn a_peers_first_signature_is_flushed_long_before_the_first_thorough_round() {
    let (switch, chain) = (Switch::default(), chain(CELL, 20, 1));
    let a = Member::with(&switch, "a", &chain);
    let (path, (flush, flushes)) = (a.path(), channel());
    watch(&a.path(), move |_| {
        let heads = Snapshot::open(&path).map(|snapshot| snapshot.newest_heads().len());
        let _ = flush.send(heads.unwrap_or(0));
        Ok(())
    });
    let _peer = Member::with(&switch, "b", &chain);
    while flushes.recv_timeout(Duration::from_secs(15)).unwrap() < 2 {}
}
