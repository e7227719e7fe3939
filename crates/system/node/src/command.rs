//! What other threads ask of the event loop.

use std::sync::Arc;

use mio::Waker;
use qgate_admin::{CellSnapshot, Histogram, PeerSnapshot};
use qgate_cell::{Now, Restored};
use qgate_chain::{Topic, WallTime};
use qgate_config::Cell;
use qgate_paths::Paths;
use qgate_priority::channel::{Receiver, Sender, channel};

use crate::Engine;
use crate::placement::Lane;
use crate::setup::Setup;
use crate::stations::Listener;
use crate::transport::PeerChannel;

pub(crate) enum Command {
    /// A connection to the peer's loop for `lane` is ready.
    Connected {
        peer: String,
        lane: Lane,
        channel: Box<PeerChannel>,
    },
    /// A peer runs another number of loops than was thought.
    PeerLoops {
        peer: String,
        count: u8,
    },
    /// An attempt to connect failed, and differently from the one before.
    Unreachable {
        peer: String,
        error: String,
    },
    /// Run exactly these cells. The answer comes once all that was logged before is on disk.
    Apply(LoopPlan, Sender<()>),
    /// Put a note in every cell's chain.
    Note(Topic, String),
    /// What the checks of the paths to the controllers now say.
    Paths(Arc<Paths>),
    Snapshot(Sender<LoopSnapshot>),
    /// Run this between two turns.
    WithEngine(EngineCall),
    /// Hand over every cell, then stop.
    Leave,
}

type EngineCall = Box<dyn FnOnce(&mut Engine, Now) + Send>;

/// All that the loop is to run. Whatever could fail or wait has been done already.
pub(crate) struct LoopPlan {
    pub(crate) setup: Arc<Setup>,
    pub(crate) cells: Vec<CellPlan>,
}

pub(crate) struct CellPlan {
    pub(crate) cell: Cell,
    /// What the disk holds, if the cell is new to the loop.
    pub(crate) restored: Option<Restored>,
    /// The sockets for each of the cell's controllers.
    pub(crate) listeners: Vec<Vec<Arc<Listener>>>,
    /// It only replicates, with no station's connection and no line.
    pub(crate) released_since: Option<WallTime>,
}

/// The loop's part of the node's state.
#[derive(Default)]
pub(crate) struct LoopSnapshot {
    pub(crate) leaving: bool,
    pub(crate) flushes: Histogram,
    /// In the order of [`qgate_admin::Strain::ALL`].
    pub(crate) lost_time: [std::time::Duration; 3],
    pub(crate) loops: Vec<qgate_admin::LoopTime>,
    pub(crate) peers: Vec<PeerSnapshot>,
    pub(crate) cells: Vec<CellSnapshot>,
}

/// The way to the event loop.
#[derive(Clone)]
pub(crate) struct LoopHandle {
    commands: Sender<Command>,
    waker: Arc<Waker>,
}

impl LoopHandle {
    pub(crate) fn new(waker: Waker) -> (Self, Receiver<Command>) {
        let (commands, inbox) = channel();
        (Self { commands, waker: Arc::new(waker) }, inbox)
    }

    /// Leaves a command, which a loop that has stopped ignores.
    pub(crate) fn send(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            self.wake();
        }
    }

    /// Sends a command that has an answer. A loop that has stopped hangs up instead.
    pub(crate) fn ask<T>(&self, command: impl FnOnce(Sender<T>) -> Command) -> Receiver<T> {
        let (answer, answered) = channel();
        self.send(command(answer));
        answered
    }

    /// Has the loop call `act` on its engine, and answer with the result.
    pub(crate) fn with_engine<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Engine, Now) -> T + Send + 'static,
    ) -> Receiver<T> {
        self.ask(|answer| {
            Command::WithEngine(Box::new(move |engine, now| drop(answer.send(act(engine, now)))))
        })
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().expect("an eventfd can be written");
    }
}
