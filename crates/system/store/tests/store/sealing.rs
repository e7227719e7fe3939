//! The log under load: sealing, the reuse of files, several cells, and readers at the same time.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use qgate_cell::{Ballot, CellId, Journal, Progress};
use qgate_chain::WriteRef;
use qgate_history::Snapshot;
use qgate_priority::channel::channel;
use qgate_store::Notice;

use crate::disk::watch;
use crate::rig::{Machine, assert_holds, audit, chain, eventually, files_in, hashes};

#[test]
fn a_cell_that_left_the_plant_outlasts_the_reuse_of_files() {
    let (machine, gone, busy) = (Machine::new("a"), chain("gone", 9, 1), chain("busy", 300_000, 2));
    // A ballot's fields are the engine's own, so one that isn't the default is made from bytes.
    let ballot: Ballot = postcard::from_bytes(&[7, 0, 1, 9, 1, 0, 0]).unwrap();
    let mut node = machine.start();
    node.log.ballot(CellId::of("gone"), &ballot);
    node.append("gone", &gone, 0);
    node.log.commit(CellId::of("gone"), 5);
    node.flush();
    drop(node);

    let mut node = machine.start();
    let first_file = machine.log_file();
    // Without spare files the first would just grow, and a fast disk is done before they are ready.
    eventually(|| files_in(&machine.data().join("log")).len() > 3);
    node.restore("busy");
    for len in (1000..=busy.len()).step_by(1000) {
        node.commit("busy", &busy[..len], len - 1000);
    }
    node.wait_for(|notice| matches!(notice, Notice::Sealed { len: 200_000.., .. }).then_some(()));
    // That notice can come while the records are still in the log.
    let history = machine.data().join("history/busy");
    eventually(|| Snapshot::open(&history).unwrap().range().end >= 200_000);
    eventually(|| !first_file.exists());
    assert!(files_in(&machine.data().join("log")).len() <= 16);
    drop(node);

    let node = machine.start();
    let restored = node.restore("gone");
    assert_holds(&restored, &gone);
    assert_eq!((restored.ballot, restored.committed), (ballot, 5));
    let restored = node.restore("busy");
    assert_holds(&restored, &busy);
    assert!(restored.base.len() >= 200_000);
}

#[test]
fn cells_share_the_log_while_a_reader_raises_no_false_alarm() {
    const CELLS: [&str; 3] = ["x", "y", "z"];
    const LEN: usize = 200_000;
    let (machine, chains) = (Machine::new("a"), CELLS.map(|cell| chain(cell, LEN, 3)));
    let mut node = machine.start();
    CELLS.iter().for_each(|cell| drop(node.restore(cell)));
    let (flushed, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for len in (100..=LEN).step_by(100) {
                (0..3).for_each(|cell| node.commit(CELLS[cell], &chains[cell][..len], len - 100));
                flushed.store(len, SeqCst);
            }
        });
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                let from = flushed.load(SeqCst).saturating_sub(60_000);
                let found = audit(&machine.data(), "x", from as u64);
                assert!(found == hashes(&chains[0][from..][..found.len()]));
            }
        });
        let result = writer.join();
        is_over.store(true, SeqCst);
        assert!(result.is_ok());
    });
    for (cell, chain) in CELLS.iter().zip(&chains) {
        let is_own = |id| (id == CellId::of(cell)).then_some(());
        node.wait_for(|notice| match *notice {
            Notice::Sealed { cell, .. } => is_own(cell),
            _ => None,
        });
        assert!(audit(&machine.data(), cell, 0) == hashes(chain));
    }
}

#[test]
fn a_released_cell_comes_back_as_it_left() {
    let (machine, chain, rival) = (Machine::new("a"), chain("c", 20, 1), chain("c", 12, 2));
    let mut node = machine.start();
    node.restore("c");
    node.commit("c", &chain[..2], 0);
    node.append("c", &rival, 2);
    node.log.truncate(CellId::of("c"), 2);
    node.append("c", &chain[..7], 2);
    node.flush();
    let write = WriteRef { index: 6, tag: 1 };
    node.log.note(
        qgate_cell::CellKey { id: CellId::of("c"), ..Default::default() },
        write,
        Progress::Sending,
    );
    node.store.release(CellId::of("c"));
    let restored = node.restore("c");
    assert_eq!(restored.notes, [(write, Progress::Sending)]);
    assert_holds(&restored, &chain[..7]);
    assert_eq!(restored.committed, 2);
}

#[test]
fn a_cell_that_cannot_be_sealed_stops_the_node_and_recovers_at_the_restart() {
    let (machine, ours, rival) = (Machine::new("a"), chain("c", 10, 1), chain("c", 300_000, 2));
    let mut node = machine.start();
    node.restore("c");
    node.commit("c", &ours, 0);
    node.store.close().unwrap();
    drop(node);

    let mut node = machine.start();
    node.restore("c");
    node.commit("c", &rival, ours.len());
    let failure = node.wait_for(|notice| match notice {
        Notice::Failed(error) => Some(error.to_string()),
        _ => None,
    });
    assert!(failure.starts_with("record 10 of cell c"), "{failure}");
    drop(node);

    let restored = machine.start().restore("c");
    assert!(restored.damaged && machine.data().join("evidence").exists());
    assert_holds(&restored, &ours);
}

#[test]
fn the_log_waits_for_a_sealer_that_is_hopelessly_behind() {
    const STEP: usize = 10_000;
    let (machine, chain) = (Machine::new("a"), chain("c", 900_000, 1));
    let mut node = machine.start();
    node.restore("c");
    let (release, held) = channel::<()>();
    watch(&machine.data().join("history"), move |_| held.recv().or(Ok(())));
    let flushed = AtomicUsize::new(0);
    thread::scope(|scope| {
        scope.spawn(|| {
            for len in (STEP..=chain.len()).step_by(STEP) {
                node.commit("c", &chain[..len], len - STEP);
                flushed.store(len, SeqCst);
            }
        });
        // 64 MiB of log hold a little over 700,000 of these records.
        eventually(|| flushed.load(SeqCst) >= 700_000);
        // A log that only slows down, or a slow machine, must not pass for one that waits.
        let mut stuck_at = 0;
        while std::mem::replace(&mut stuck_at, flushed.load(SeqCst)) != stuck_at {
            thread::sleep(Duration::from_secs(1));
        }
        drop(release);
        assert!(stuck_at < 780_000, "{stuck_at}");
    });
    drop(node);
    assert_holds(&machine.start().restore("c"), &chain);
}

#[test]
fn a_nodes_own_reader_finds_the_records_that_wait_for_a_stalled_seal() {
    let (machine, chain) = (Machine::new("a"), chain("x", 40_000, 1));
    let mut node = machine.start();
    node.restore("x");
    let (path, (stalled, stalls), (resume, resumed)) =
        (machine.data().join("history/x"), channel(), channel::<()>());
    watch(&path, move |_| {
        let _ = stalled.send(());
        let _ = resumed.recv();
        Ok(())
    });
    node.commit("x", &chain[..39_000], 0);
    stalls.recv().unwrap();
    node.commit("x", &chain[..39_900], 39_000);
    node.append("x", &chain, 39_900);
    node.flush();

    let tail = node.store.tail(CellId::of("x"));
    drop(resume);
    let found = tail.iter().flat_map(|run| run.iter()).map(|(hash, _)| hash);
    assert!(found.eq(hashes(&chain[..39_900])));
    eventually(|| node.store.tail(CellId::of("x"))[0].first() >= 39_000);
}
