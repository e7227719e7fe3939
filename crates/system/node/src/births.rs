//! Looks for the evidence on which a cell begins its chain, for as long as any cell lacks one.
//! While a move is pending, it also looks for one that this node has missed.

use std::collections::BTreeSet;
use std::io;
use std::thread::{self, Thread};
use std::time::Duration;

use qgate_cell::CellId;
use qgate_config::Cell;
use qgate_priority::channel::Sender;

use crate::loops::Loops;
use crate::order::Order;
use crate::roster;
use crate::setup::{Setup, SharedSetup};

/// A cell that is ready to begin waits up to this long for its mark.
const LOOK_GAP: Duration = Duration::from_millis(10);
/// The pause between two rounds of asking the nodes that could know of an earlier chain.
const ASK_GAP: Duration = Duration::from_millis(500);
/// The same for the nodes to which a cell is to move. That can be pending for weeks.
const FOLLOW_GAP: Duration = Duration::from_secs(2);

/// Three threads, which sleep while every cell has run and no move is pending.
pub(crate) struct BirthWatch([Thread; 3]);

impl BirthWatch {
    pub(crate) fn start(
        setup: &SharedSetup,
        loops: Loops,
        orders: &Sender<Order>,
    ) -> io::Result<Self> {
        let (to_mark, to_hear) = (orders.clone(), orders.clone());
        // A send fails only when the node has already ended.
        let look = move |setup: &Setup| {
            let begun = begun_cells(setup, &loops);
            if !begun.is_empty() {
                let (done, is_done) = qgate_priority::channel::channel();
                _ = to_mark.send(Order::Mark(begun, done));
                _ = is_done.recv();
            }
        };
        let hear = move |setup: &Setup, nodes: BTreeSet<&str>| {
            for node in nodes.into_iter().filter(|node| *node != setup.name) {
                if let Some(theirs) = roster::ask(setup, node) {
                    _ = to_hear.send(Order::Hear(node.to_owned(), Box::new(theirs)));
                }
            }
        };
        let hear_too = hear.clone();
        let ask = move |setup: &Setup| {
            hear(
                setup,
                unmarked(setup).flat_map(|cell| setup.roster.awaited(&cell.name)).collect(),
            );
        };
        let follow = move |setup: &Setup| {
            hear_too(setup, setup.own_moves().flat_map(|it| &it.to).map(String::as_str).collect());
        };
        let has_unmarked = |setup: &Setup| unmarked(setup).next().is_some();
        Ok(Self([
            repeat(setup, has_unmarked, LOOK_GAP, look)?,
            repeat(setup, has_unmarked, ASK_GAP, ask)?,
            repeat(setup, |setup| setup.own_moves().next().is_some(), FOLLOW_GAP, follow)?,
        ]))
    }

    /// Says that the node may have been given a new cell.
    pub(crate) fn wake(&self) {
        self.0.iter().for_each(Thread::unpark);
    }
}

fn repeat(
    shared: &SharedSetup,
    is_due: fn(&Setup) -> bool,
    gap: Duration,
    step: impl Fn(&Setup) + Send + 'static,
) -> io::Result<Thread> {
    let shared = shared.clone();
    let run = move || {
        loop {
            let setup = shared.current();
            if !is_due(&setup) {
                drop(setup);
                thread::park();
                continue;
            }
            step(&setup);
            thread::sleep(gap);
        }
    };
    Ok(thread::Builder::new().name("qgate-births".into()).spawn(run)?.thread().clone())
}

/// The node's cells that aren't known to have run. A removed one never begins.
fn unmarked(setup: &Setup) -> impl Iterator<Item = &Cell> {
    setup.served().cells_of(&setup.name).filter(|cell| !setup.roster.has_run(&cell.name))
}

fn begun_cells(setup: &Setup, loops: &Loops) -> Vec<String> {
    let cells = Vec::from_iter(unmarked(setup).map(|cell| cell.name.clone()));
    let answers = Vec::from_iter(loops.iter().map(|event_loop| {
        let mut cells = cells.clone();
        event_loop.with_engine(move |engine, _| {
            cells.retain(|cell| engine.has_begun(CellId::of(cell)));
            cells
        })
    }));
    answers.iter().flat_map(|answer| answer.recv().unwrap_or_default()).collect()
}
