//! What a process does about its engine's events.

use qgate_cell::{CellId, Event};

use super::Process;
use super::cpu::Work;
use crate::clock::ms;
use crate::env::{Action, Env, trace};
use crate::fault::Fault;
use crate::history::Sighting;

impl Process {
    pub(super) fn handle_event(&mut self, env: &mut Env, event: Event) {
        match event {
            Event::Reply { ticket, reply, waited } => self.handle_reply(env, ticket, reply, waited),
            Event::Offer(offer) => {
                let is_open = env.connections[offer.ticket.connection as usize].is_open();
                let reply = self.engine.settle_offer(self.now, &offer, is_open);
                self.handle_reply(env, offer.ticket, reply, offer.waited);
            }
            Event::Claim { address, claim, stations } => {
                env.claim(self.caller.process, address, claim, stations);
            }
            Event::Source { .. } => {}
            Event::Serve { controller, epoch } => {
                let controller = self.lines.iter().position(|line| line.id == controller);
                let controller = controller.expect("it was configured");
                self.epochs[controller] = epoch;
                env.reset_floating(self.caller.process, controller);
            }
            Event::Adopt { .. } => unreachable!("no connection is handed over here"),
            Event::Attend(id) => {
                let line = self.lines.iter().position(|line| line.id == id);
                line.into_iter().for_each(|line| self.agenda.attend(line));
            }
            Event::FetchHistory { cell, from } => {
                if let Some(from) = self.peers.name_of(from) {
                    let (process, cell) = (self.caller.process, env.cell_number(cell));
                    let copy_time = env.about(ms(20));
                    env.after(copy_time, Action::Fetched { process, cell, from });
                }
            }
            Event::Changed(cell) => {
                trace!(env, "{}", self.describe(env, cell));
                self.work(env, Work::Change);
                self.record_end_of_loss(env, cell);
                self.record_leader(env, cell);
                for new in self.peers.follow(&mut self.engine, cell, self.caller.name) {
                    // The node that was replaced has fallen silent to this one.
                    let fault = Fault::CutLink(self.caller.node, new.node);
                    env.history.faults.push((fault, env.now..env.now));
                }
                env.changed = Some(self.caller.node);
            }
            Event::Halted { cell, .. } => {
                let cell = env.cell_number(cell);
                env.history.cells[cell].halted.push(self.caller.node);
            }
        }
    }

    fn record_leader(&self, env: &mut Env, cell: CellId) {
        let leader = self.engine.cell_status(cell).and_then(|it| it.leader);
        let (cell, own) = (env.cell_number(cell), &mut env.history.processes[self.caller.process]);
        let last = own.leaders.iter().rfind(|it| it.cell == cell);
        if last.and_then(|it| it.leader.as_ref()) != leader.as_ref() {
            own.leaders.push(Sighting { at: env.now, cell, leader });
        }
    }

    fn describe(&self, env: &Env, cell: CellId) -> String {
        let status = self.engine.cell_status(cell).expect("it guards the cell");
        let (name, cell, leader) = (self.caller.name, env.cell_number(cell), status.leader);
        let (phase, term, leader) =
            (status.phase, status.term, leader.as_deref().unwrap_or("none"));
        format!("{name} sees cell{cell}: {phase:?}, term {term}, leader {leader}")
    }
}
