//! What a process does about its engine's events.

use qgate_cell::{CellId, Event};

use super::cpu::Work;
use super::{Engine, System};
use crate::clock::ms;
use crate::env::{Action, trace};
use crate::fault::Fault;
use crate::history::Sighting;

impl System<'_> {
    pub(super) fn act_on(&mut self, engine: &mut Engine, event: Event) {
        match event {
            Event::Claim { address, claim, stations } => {
                self.env.claim(self.caller.process, address, claim, stations);
            }
            Event::Seek { address, .. } => self.env.seek(self.caller.process, address),
            Event::Source { .. } => {}
            Event::FetchHistory { cell, from } => {
                if let Some(from) = self.host.peers.name_of(from) {
                    let (process, cell) = (self.caller.process, self.env.cell_number(cell));
                    let copy_time = self.env.about(ms(20));
                    if self.env.network.history_stalled_until[self.caller.node] <= self.env.now {
                        self.env.after(copy_time, Action::Fetched { process, cell, from });
                    }
                }
            }
            Event::Changed(cell) => {
                trace!(self.env, "{}", self.describe(engine, cell));
                self.work(Work::Change);
                self.record_end_of_loss(engine, cell);
                self.record_leader(engine, cell);
                for new in self.host.peers.follow(engine, cell, self.caller.name) {
                    // The node that was replaced has fallen silent to this one.
                    let fault = Fault::CutLink(self.caller.node, new.node);
                    self.env.history.faults.push((fault, self.env.now..self.env.now));
                }
                self.env.changed = Some(self.caller.node);
            }
            Event::Halted { cell, .. } => {
                let cell = self.env.cell_number(cell);
                self.env.history.cells[cell].halted.push(self.caller.node);
            }
            _ => unreachable!("the shard acts on {event:?} itself"),
        }
    }

    fn record_leader(&mut self, engine: &Engine, cell: CellId) {
        let leader = engine.cell_status(cell).and_then(|it| it.leader);
        let (cell, own) =
            (self.env.cell_number(cell), &mut self.env.history.processes[self.caller.process]);
        let last = own.leaders.iter().rfind(|it| it.cell == cell);
        if last.and_then(|it| it.leader.as_ref()) != leader.as_ref() {
            own.leaders.push(Sighting { at: self.env.now, cell, leader });
        }
    }

    fn describe(&self, engine: &Engine, cell: CellId) -> String {
        let status = engine.cell_status(cell).expect("it guards the cell");
        let (name, cell, leader) = (self.caller.name, self.env.cell_number(cell), status.leader);
        let (phase, term, leader) =
            (status.phase, status.term, leader.as_deref().unwrap_or("none"));
        format!("{name} sees cell{cell}: {phase:?}, term {term}, leader {leader}")
    }
}
