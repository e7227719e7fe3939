//! The node's event loops, as its other threads see them.

use std::sync::Arc;
use std::thread::JoinHandle;

use qgate_priority::channel::{Receiver, Sender};

use crate::Error;
use crate::command::{Command, LoopHandle, LoopPlan};
use crate::event_loop::{EventLoop, Surroundings, threads};
use crate::placement::Lane;
use crate::stations::Room;

/// Their number is fixed at the start.
#[derive(Clone)]
pub(crate) struct Loops(Arc<[LoopHandle]>);

impl Loops {
    /// Starts `count` loops without cells. One that can't go on calls `fail`.
    pub(crate) fn start(
        count: u8,
        surroundings: &Surroundings,
        room: &Room,
        fail: impl FnOnce(Error) + Clone + Send + 'static,
    ) -> Result<(Self, Vec<JoinHandle<()>>), Error> {
        let new = |index| EventLoop::new(Lane { index, count }, surroundings.clone(), room.clone());
        let (mut loops, handles): (Vec<_>, Vec<_>) =
            (0..count).map(new).collect::<Result<_, _>>()?;
        let threads = threads::spawn((loops.remove(0), handles[0].clone()), loops, fail)?;
        Ok((Self(handles.into()), threads))
    }

    pub(crate) fn count(&self) -> u8 {
        self.0.len() as u8
    }

    pub(crate) fn get(&self, index: u8) -> &LoopHandle {
        &self.0[usize::from(index)]
    }

    /// The loop that runs `cell`, if the node guards it.
    pub(crate) fn of(&self, cell: &str) -> &LoopHandle {
        self.get(Lane::of(cell, self.count()).index)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &LoopHandle> {
        self.0.iter()
    }

    pub(crate) fn send_all(&self, command: impl Fn() -> Command) {
        self.iter().for_each(|handle| handle.send(command()));
    }

    pub(crate) fn ask_all<T>(&self, command: impl Fn(Sender<T>) -> Command) -> Vec<Receiver<T>> {
        self.iter().map(|handle| handle.ask(&command)).collect()
    }

    /// Gives each loop its part of `plan`, has `follow` send what must come next, and waits
    /// until all run the plan.
    pub(crate) fn apply(&self, LoopPlan { setup, mut cells }: LoopPlan, follow: impl FnOnce()) {
        let ask = |index| {
            let own =
                cells.extract_if(.., |it| Lane::of(&it.cell.name, self.count()).index == index);
            let plan = LoopPlan { setup: setup.clone(), cells: own.collect() };
            self.get(index).ask(|done| Command::Apply(plan, done))
        };
        let answers = Vec::from_iter((0..self.count()).map(ask));
        follow();
        // A loop that hangs up instead has failed, and says so itself.
        answers.iter().for_each(|done| _ = done.recv());
    }
}
