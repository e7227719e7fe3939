//! What a node keeps for the next nodes of a cell that it leaves.

mod hall;

use qgate_cell::{
    Ballot, CellId, CellKey, Engine, Identity, Journal, KeptKey, Now, Progress, Restored, Timing,
};
use qgate_chain::{Hash, WriteRef};

/// A journal that notes only what it is to keep.
struct Keys(Vec<KeptKey>);

impl Journal for Keys {
    fn append(&mut self, _: CellId, _: u64, _: Hash, _: &[u8]) {}
    fn truncate(&mut self, _: CellId, _: u64) {}
    fn commit(&mut self, _: CellId, _: u64) {}
    fn restart_at(&mut self, _: CellId, _: u64) {}
    fn ballot(&mut self, _: CellId, _: &Ballot) {}
    fn note(&mut self, _: CellKey, _: WriteRef, _: Progress<&[u8]>) {}

    fn keep(&mut self, _: CellId, key: KeptKey, value: Option<&[u8]>) {
        self.0.retain(|&it| it != key);
        self.0.extend(value.map(|_| key));
    }
}

/// Bug 2240. The cell's connections are closed just before it is removed, with no sweep in between.
#[test]
fn count_of_the_writes_that_lay_unread_is_kept() {
    assert_eq!(kept_after_removal(true), 1);
}

/// Bug 2242. A stalled node hears of the move only when it is over.
#[test]
fn count_is_kept_by_a_node_that_was_never_asked_to_leave() {
    assert_eq!(kept_after_removal(false), 1);
}

fn kept_after_removal(was_asked: bool) -> usize {
    let identity = Identity { name: "a".into(), incarnation: 1, boot: 1, secret: [0; 32] };
    let now = Now::default();
    let mut engine = Engine::new(now, identity, Timing::new(hall::DEADLINE), Keys(Vec::new()));
    let cell = engine.add_cell(now, hall::config(0, 1), Restored::default());
    let oven = engine.controller(cell, "oven0").unwrap();
    if was_asked {
        engine.leave_cell(now, cell);
    }
    engine.handle_overload(now, oven, 3, 0);
    engine.remove_cell(cell);
    engine.journal().0.len()
}
