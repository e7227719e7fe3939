//! A node's folder and memo, and a stand-in for its event loop.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use qgate_cell::{CellId, Journal, Restored};
use qgate_chain::Hash;
use qgate_history::Snapshot;
use qgate_history::synthetic::Traffic;
use qgate_priority::channel::{Receiver, channel};
use qgate_store::{Demand, LogWriter, Notice, Options, Store, read_tail};
use tempfile::TempDir;

pub(crate) const PLANT: &str = "test";
const PATIENCE: Duration = Duration::from_secs(60);

/// A record's hash and body.
pub(crate) type Chain = [(Hash, Box<[u8]>)];

pub(crate) struct Machine {
    pub(crate) root: TempDir,
    pub(crate) name: String,
}

pub(crate) struct Node {
    pub(crate) store: Store,
    pub(crate) log: LogWriter,
    woken: Receiver<()>,
    /// The notices so far, less the flushes.
    pub(crate) notices: Vec<Notice>,
}

impl Machine {
    pub(crate) fn new(name: &str) -> Self {
        Self { root: TempDir::new().unwrap(), name: name.into() }
    }

    pub(crate) fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    pub(crate) fn memo_dir(&self) -> PathBuf {
        self.root.path().join("memo")
    }

    pub(crate) fn options(&self) -> Options {
        let (plant, node) = (PLANT.into(), self.name.clone());
        Options { dir: self.data(), plant, node, memo_dir: Some(self.memo_dir()), writers: 1 }
    }

    pub(crate) fn start(&self) -> Node {
        Node::on(Store::open(self.options()).unwrap())
    }

    pub(crate) fn reboot(&self) {
        fs::remove_dir_all(self.memo_dir()).unwrap();
    }

    /// Copies the data folder aside.
    pub(crate) fn back_up(&self) {
        copy_dir(&self.data(), &self.root.path().join("backup"));
    }

    /// Swaps the data folder with the copy.
    pub(crate) fn swap_with_backup(&self) {
        let [backup, aside] = ["backup", "aside"].map(|name| self.root.path().join(name));
        for (from, to) in
            [(self.data(), aside.clone()), (backup.clone(), self.data()), (aside, backup)]
        {
            fs::rename(from, to).unwrap();
        }
    }

    /// The lowest-numbered log file.
    pub(crate) fn log_file(&self) -> PathBuf {
        files_in(&self.data().join("log")).remove(0)
    }
}

impl Node {
    pub(crate) fn on(store: Store) -> Self {
        let (wake, woken) = channel();
        let log = store.log(move || wake.send(()).unwrap_or(()));
        Self { store, log, woken, notices: Vec::new() }
    }

    pub(crate) fn restore(&self, cell: &str) -> Restored {
        self.store.restore(cell).unwrap()
    }

    /// Appends `chain` from `first` on, without a flush.
    pub(crate) fn append(&mut self, cell: &str, chain: &Chain, first: usize) {
        for (index, (hash, body)) in chain.iter().enumerate().skip(first) {
            self.log.append(CellId::of(cell), index as u64, *hash, body);
        }
    }

    /// Appends, commits and flushes `chain` from `first` on.
    pub(crate) fn commit(&mut self, cell: &str, chain: &Chain, first: usize) {
        self.append(cell, chain, first);
        self.log.commit(CellId::of(cell), chain.len() as u64);
        self.flush();
    }

    pub(crate) fn flush(&mut self) {
        self.log.flush(Demand::AT_ONCE);
        loop {
            match self.next_notice() {
                Notice::Flushed(_) => return,
                Notice::Failed(error) => panic!("{error}"),
                other => self.notices.push(other),
            }
        }
    }

    /// Waits for a notice that `pick` takes, and removes it.
    pub(crate) fn wait_for<T>(&mut self, pick: impl Fn(&Notice) -> Option<T>) -> T {
        loop {
            if let Some(place) = self.notices.iter().position(|notice| pick(notice).is_some()) {
                return pick(&self.notices.remove(place)).unwrap();
            }
            let notice = self.next_notice();
            self.notices.push(notice);
        }
    }

    pub(crate) fn wait_for_note(&mut self, words: &str) {
        self.wait_for(|notice| {
            matches!(notice, Notice::Note { text, .. } if text.contains(words)).then_some(())
        });
    }

    fn next_notice(&mut self) -> Notice {
        loop {
            match self.log.poll_notice() {
                Some(notice) => return notice,
                None => self
                    .woken
                    .recv_timeout(PATIENCE)
                    .unwrap_or_else(|_| panic!("only {:?}", self.notices)),
            }
        }
    }
}

/// The first `len` records of a busy cell.
pub(crate) fn chain(cell: &str, len: usize, seed: u64) -> Vec<(Hash, Box<[u8]>)> {
    link(Traffic::new(cell, u64::MAX, seed).take(len))
}

pub(crate) fn link(bodies: impl Iterator<Item = Vec<u8>>) -> Vec<(Hash, Box<[u8]>)> {
    let linked = bodies.scan(Hash::ZERO, |head, body| {
        *head = head.link(&body);
        Some((*head, body.into()))
    });
    linked.collect()
}

/// Asserts that `restored` is exactly `chain`, in the history or after it.
#[track_caller]
pub(crate) fn assert_holds(restored: &Restored, chain: &Chain) {
    let head = restored.records.iter().fold(restored.base.head(), |head, body| head.link(body));
    assert_eq!(restored.base.len() + restored.records.len() as u64, chain.len() as u64);
    assert_eq!(head, chain.last().map_or(Hash::ZERO, |last| last.0));
}

/// The hash of each committed record of a cell from `from` on, as an auditor would read them.
pub(crate) fn audit(dir: &Path, cell: &str, from: u64) -> Vec<Hash> {
    let mut tail = read_tail(dir).unwrap();
    assert_eq!(tail.damage, None);
    let tail = tail.cells.remove(&CellId::of(cell)).unwrap_or_default();
    let snapshot = Snapshot::open(&dir.join("history").join(cell)).unwrap();
    assert!(snapshot.range().end >= tail.first(), "a gap lies between the history and the log");
    let mut hashes = HashMap::new();
    for block in snapshot.blocks(from) {
        hashes.extend(
            block.unwrap().decode().unwrap().iter().map(|linked| (linked.index, linked.hash)),
        );
    }
    hashes.extend((tail.first()..).zip(tail.iter().map(|record| record.0)));
    (from..).map_while(|index| hashes.get(&index).copied()).collect()
}

pub(crate) fn hashes(chain: &Chain) -> Vec<Hash> {
    chain.iter().map(|record| record.0).collect()
}

#[track_caller]
pub(crate) fn eventually(mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE);
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub(crate) fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// The paths in a folder, in order.
pub(crate) fn files_in(dir: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

pub(crate) fn copy_dir(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for path in files_in(from) {
        let target = to.join(path.file_name().unwrap());
        if path.is_dir() {
            copy_dir(&path, &target)
        } else {
            fs::copy(path, target).unwrap();
        }
    }
}
