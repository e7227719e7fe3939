//! Crashes before every flush of a node's life, and failures of the disk.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use qgate_cell::CellId;
use qgate_chain::Hash;
use qgate_history::{Block, Segment, Snapshot};
use qgate_priority::background::Mutex;
use qgate_store::{Demand, Notice, Store, history_of, read_tail};

use crate::disk::{Crash, Platter, watch};
use crate::rig::{Chain, Machine, Node, chain, copy_dir, eventually};

const CELLS: [&str; 2] = ["busy", "quiet"];

/// Checks what each kind of crash would leave of a machine.
struct Examiner {
    machine: Arc<Machine>,
    chains: [Box<Chain>; 2],
    /// How many records of each cell were reported as flushed.
    promised: [AtomicUsize; 2],
    /// The boot number, once there is one.
    boot: Mutex<Option<u64>>,
    findings: Mutex<Vec<String>>,
    flushed_paths: Mutex<BTreeSet<String>>,
}

impl Examiner {
    /// Examines before each flush. The disk only pretends to do those that `is_skipped` picks.
    fn attach(chains: [usize; 2], is_skipped: fn(&Path) -> bool) -> Arc<Self> {
        let examiner = Arc::new(Self {
            machine: Arc::new(Machine::new("a")),
            chains: [0, 1].map(|cell| chain(CELLS[cell], chains[cell], 1).into()),
            promised: Default::default(),
            boot: Mutex::default(),
            findings: Mutex::default(),
            flushed_paths: Mutex::default(),
        });
        let (weak, mut platter) = (Arc::downgrade(&examiner), Platter::default());
        fs::create_dir(examiner.machine.data()).unwrap();
        watch(&examiner.machine.data(), move |path| {
            let examiner = weak.upgrade().unwrap();
            let is_first = examiner.flushed_paths.lock().insert(path.display().to_string());
            let is_being_filled = path.extension() == Some("wal".as_ref())
                && path.metadata().unwrap().len() < 4 << 20;
            if is_first || !is_being_filled {
                for crash in [Crash::Kill, Crash::PowerCut, Crash::NamesOnly, Crash::TornSectors] {
                    let finding = examiner.examine(&platter, crash).err();
                    let finding =
                        finding.map(|finding| format!("{crash:?} before {path:?}: {finding}"));
                    examiner.findings.lock().extend(finding);
                }
            }
            if !is_skipped(path) {
                platter.flush(path);
            }
            Ok(())
        });
        examiner
    }

    fn examine(&self, platter: &Platter, crash: Crash) -> Result<(), String> {
        let promised = self.promised.each_ref().map(|len| len.load(SeqCst));
        let (wreck, boot) = (Machine::new("a"), *self.boot.lock());
        watch(wreck.root.path(), |_| Ok(()));
        if boot.is_some() {
            // A memo that outlives the cut is the harder test: the disk must bear it out.
            copy_dir(&self.machine.memo_dir(), &wreck.memo_dir());
        }
        while platter.leave(crash, &self.machine.data(), &wreck.data()).is_err() {
            fs::remove_dir_all(wreck.data()).unwrap();
        }
        if let Some(damage) = read_tail(&wreck.data()).ok().and_then(|tail| tail.damage) {
            return Err(format!("a reader finds that {damage}"));
        }
        let node = Node::on(Store::open(wreck.options()).map_err(|error| error.to_string())?);
        if boot.is_some_and(|boot| boot != node.store.boot()) {
            return Err("the memo no longer vouches".into());
        }
        for ((cell, chain), promised) in CELLS.iter().zip(&self.chains).zip(promised) {
            let found = node.store.restore(cell).map_err(|error| error.to_string())?;
            let len = found.base.len() as usize + found.records.len();
            let head = found.records.iter().fold(found.base.head(), |head, body| head.link(body));
            let is_prefix = head == chain[..len].last().map_or(Hash::ZERO, |last| last.0);
            if found.damaged || !is_prefix || found.committed < promised as u64 {
                return Err(format!("{cell} has {len} of {promised} records"));
            }
            let history = Snapshot::open(&history_of(&wreck.data(), cell)).unwrap();
            let mut segments = history.segments().map(|first| history.segment(first));
            let is_sound = |segment: Segment| {
                // Unpacking them all at each flush would take minutes.
                segment.scopes().all(|(index, _)| segment.block(index).is_ok_and(has_its_checksum))
            };
            if !segments.all(|segment| segment.is_ok_and(is_sound)) {
                return Err(format!("{cell} has a damaged block"));
            }
        }
        Ok(())
    }

    fn start(&self) -> Node {
        let node = self.machine.start();
        *self.boot.lock() = Some(node.store.boot());
        CELLS.iter().for_each(|cell| drop(node.restore(cell)));
        node
    }

    fn commit(&self, node: &mut Node, cell: usize, len: usize) {
        node.commit(CELLS[cell], &self.chains[cell][..len], self.promised[cell].load(SeqCst));
        self.promised[cell].store(len, SeqCst);
    }
}

fn has_its_checksum(block: Block) -> bool {
    let (prefix, content) = block.as_bytes().split_at(8);
    prefix.ends_with(&crc32fast::hash(content).to_be_bytes())
}

#[test]
fn a_crash_before_any_flush_loses_nothing() {
    const STEP: usize = 32_000;
    let examiner = Examiner::attach([5 * STEP, 6], |_| false);
    let mut node = examiner.start();
    examiner.commit(&mut node, 1, 3);
    // Each step takes most of a file, and starts a round of sealing.
    for step in 1..=4 {
        examiner.commit(&mut node, 0, step * STEP);
        let history = history_of(&examiner.machine.data(), CELLS[0]);
        eventually(|| Snapshot::open(&history).unwrap().range().end == (step * STEP) as u64);
    }
    eventually(|| !examiner.machine.data().join("log/0000000000000003.wal").exists());
    drop(node);
    let mut node = examiner.start();
    examiner.commit(&mut node, 0, 5 * STEP);
    examiner.commit(&mut node, 1, 6);
    node.store.close().unwrap();
    drop(node);
    drop(examiner.start());

    assert_eq!(*examiner.findings.lock(), [""; 0]);
    for step in ["log/.draft", ".wal", ".seg", "busy/.draft", "quiet/tail"] {
        assert!(examiner.flushed_paths.lock().iter().any(|path| path.contains(step)), "{step}");
    }
}

#[test]
fn a_torn_sector_takes_no_record_that_was_flushed_or_sealed() {
    let examiner = Examiner::attach([9_000, 0], |_| false);
    // Small batches that would fit one sector, then more for the tail, then more for the segment.
    for lens in [&[1, 2, 3][..], &[4], &[4_100], &[9_000]] {
        let mut node = examiner.start();
        lens.iter().for_each(|&len| examiner.commit(&mut node, 0, len));
        node.store.close().unwrap();
    }
    assert_eq!(*examiner.findings.lock(), [""; 0]);
}

#[test]
fn the_examiner_notices_a_missing_flush() {
    let skips: [fn(&Path) -> bool; 2] =
        [|path| path.ends_with("log"), |path| path.ends_with("tail")];
    for is_skipped in skips {
        let examiner = Examiner::attach([0, 3], is_skipped);
        let mut node = examiner.start();
        examiner.commit(&mut node, 1, 3);
        node.store.close().unwrap();
        drop(node);
        drop(examiner.start());
        assert!(!examiner.findings.lock().is_empty());
    }
}

/// Has each flush of a file with this `part` in its path fail while `chain` is logged. Gives the message.
fn fail_flushes(part: &'static str, code: i32, chain: &Chain) -> String {
    let machine = Machine::new("a");
    let mut node = machine.start();
    node.restore("c");
    watch(
        &machine.data(),
        move |path| {
            if path.to_string_lossy().contains(part) { Err(code) } else { Ok(()) }
        },
    );
    node.append("c", chain, 0);
    qgate_cell::Journal::commit(&mut node.log, CellId::of("c"), chain.len() as u64);
    node.log.flush(Demand::AT_ONCE);
    let failure = |notice: &Notice| match notice {
        Notice::Failed(error) => Some(error.to_string()),
        _ => None,
    };
    let message = node.wait_for(failure);
    node.notices.retain(|notice| part == ".wal" && matches!(notice, Notice::Flushed(_)));

    watch(&machine.data(), |_| Ok(()));
    node.log.flush(Demand::AT_ONCE);
    assert!(node.store.close().is_err());
    assert!(node.notices.is_empty() && node.log.poll_notice().is_none(), "a flush was reported");
    let boot = node.store.boot();
    drop(node);
    assert_ne!(machine.start().store.boot(), boot, "the memo still vouches");
    message
}

#[test]
fn a_failed_flush_erases_the_memo_and_stops_the_node() {
    let chain = chain("c", 70_000, 1);
    assert!(fail_flushes(".wal", libc::EIO, &chain[..5]).contains("can't flush"));
    assert!(fail_flushes(".wal", libc::ENOSPC, &chain[..5]).starts_with("the disk is full"));
    assert!(fail_flushes("log/.draft", libc::ENOSPC, &chain).starts_with("the disk is full"));
    assert!(fail_flushes(".seg", libc::ENOSPC, &chain).contains("No space left"));
}
