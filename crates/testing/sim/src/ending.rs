//! The end of a run: the faults stop, the plant must come back, and the evidence is gathered.

use std::time::Duration;

use qgate_cell::Progress;

use crate::NODES;
use crate::check::{self, Violation};
use crate::clock::ms;
use crate::disk::Journal;
use crate::env::trace;
use crate::history::{History, Request};
use crate::process::Process;
use crate::station::Station;
use crate::world::World;

/// How long each stage of coming back may take before the run is given up.
const PATIENCE: Duration = ms(5_000);
/// An engine remembers a refused command for 10 s, and then forgets it with its next tidying.
const REFUSALS_FORGOTTEN: Duration = ms(13_000);
/// A run with more requests than this was a flood.
const FLOOD: usize = 1_000;

impl World {
    /// Ends all faults, waits for the plant to serve writes and agree, and returns its history.
    pub fn finish(mut self) -> History {
        self.loaded = false;
        self.heal();
        self.await_operator();
        self.env.history.served_at = self.serve().then_some(self.env.now);
        self.await_agreement();
        for node in NODES {
            for cell in 0..self.env.settings.cells {
                trace!(
                    self.env,
                    "{} ends with {:?}",
                    self.machines[node].name,
                    self.status(node, cell)
                );
            }
        }
        self.gather();
        // Amendments are logged at leisure, and a flood takes a while to leave memory. Most runs
        // have neither, and can end here.
        if check::at_rest(&self.env.history).is_err() || self.env.history.requests.len() > FLOOD {
            let is_large = self.env.history.requests.len() > 5 * FLOOD;
            self.run_for(if is_large { REFUSALS_FORGOTTEN } else { PATIENCE });
            if self.env.history.agreed_at.is_some() {
                self.await_agreement();
            }
            self.gather();
        }
        for mut process in self.machines.into_iter().filter_map(|machine| machine.process) {
            process.record_counters(&mut self.env);
            *process.shard.engine.journal() = Journal::default();
            process.shard.engine.sessions().trace = None;
            let engine = process.shard.engine;
            let freed = allocation_counter::measure(|| drop(engine)).bytes_current.unsigned_abs();
            self.env.history.processes[process.caller.process].heap_bytes = Some(freed);
        }
        self.env.history
    }

    /// Finishes the run, and returns its history if every checker passes it.
    pub fn verdict(self) -> Result<History, Violation> {
        let (has_trace, history) = (self.env.settings.trace, self.finish());
        if has_trace {
            check::print_writes(&history);
        }
        check::all(&history).map(|census| History { census, ..history })
    }

    /// The time that a cell waits for its operator doesn't count against it.
    fn await_operator(&mut self) {
        let end = self.env.now + 2 * PATIENCE;
        let is_done = |world: &Self| world.has_moved() && world.is_writable();
        while (self.accepts_loss || self.operator.is_some()) && self.env.now < end {
            if self.run_until(ms(400), is_done) {
                self.scrap_replaced();
                return self.env.history.healed_at = self.env.now;
            }
            if self.accepts_loss {
                self.accept_loss();
            }
        }
    }

    /// Waits until one write through each node to each controller is answered.
    fn serve(&mut self) -> bool {
        let (settings, end) = (&self.env.settings, self.env.now + PATIENCE);
        // After so many drops, a restarted leader holds the older connections of unprobed hosts.
        let lost =
            self.env.history.requests.iter().filter(|it| it.is_write && it.answer().is_none());
        if settings.tells_of_drops && !settings.probes_stations && lost.count() > FLOOD {
            self.env.stations.iter_mut().for_each(Station::leave_any);
        }
        while self.env.now < end && self.run_until(end - self.env.now, Self::is_writable) {
            let controllers = 0..self.env.settings.controllers();
            let mut places =
                Vec::from_iter(controllers.clone().flat_map(|plc| NODES.map(|it| (Some(it), plc))));
            if self.env.settings.floating_addresses {
                places.extend(controllers.map(|plc| (None, plc)));
            }
            // No write can wait out another's slow scan.
            let (at_once, wait) = match self.env.settings.side_by_side {
                true => {
                    places.sort_by_key(|&(node, _)| node.unwrap_or(NODES.len()));
                    (self.env.settings.controllers(), ms(60) + self.env.settings.service_time)
                }
                false => (places.len(), ms(60)),
            };
            let is_served = places.chunks(at_once).all(|places| {
                let writes =
                    Vec::from_iter(places.iter().map(|&(node, plc)| self.write_aside(node, plc)));
                self.run_until(wait, |world| {
                    let is_answered = |it: usize| world.history().requests[it].answer().is_some();
                    writes.iter().all(|write| write.is_some_and(is_answered))
                })
            });
            if is_served {
                return true;
            }
        }
        false
    }

    /// Whether every node is a full member of every cell, and says that it can take writes.
    pub fn is_writable(&self) -> bool {
        NODES.into_iter().all(|node| {
            let writable = |cell| self.status(node, cell).is_some_and(|view| view.writable);
            self.is_active(node) && (0..self.env.settings.cells).all(writable)
        })
    }

    fn await_agreement(&mut self) {
        self.env.history.agreed_at = self.run_until(PATIENCE, Self::agrees).then_some(self.env.now);
    }

    fn agrees(&self) -> bool {
        let processes = || self.machines.iter().filter_map(|machine| machine.process.as_ref());
        let settled = |cell: usize| {
            let chains =
                processes().map(|running| running.shard.engine.applied(self.env.cell_ids[cell]));
            let heads: Vec<_> =
                chains.flatten().map(|chain| (chain.head(), chain.open().count())).collect();
            let nothing_pending =
                |node| self.status(node, cell).is_some_and(|view| view.len == view.committed);
            heads.iter().all(|&head| head == (heads[0].0, 0))
                && NODES.into_iter().all(nothing_pending)
        };
        let at_rest = |running: &Process| running.is_flushed() && !running.host.leaving;
        let replied = |request: &Request| {
            let is_unread =
                !request.taken && self.env.connections[request.connection()].has_lost(request);
            !request.replies.is_empty() || is_unread || self.process(request.process).is_none()
        };
        processes().all(at_rest)
            && (0..self.env.settings.cells).all(settled)
            && self.env.history.requests.iter().all(replied)
    }

    fn gather(&mut self) {
        self.track_outage();
        for (cell, &id) in self.env.history.cells.iter_mut().zip(&self.env.cell_ids) {
            cell.copies = NODES.map(|node| self.machines[node].disk.copy(id));
            cell.remembered.clear();
            for process in self.machines.iter_mut().filter_map(|machine| machine.process.as_mut()) {
                let (node, notes) =
                    (process.caller.node, process.shard.engine.journal().notes.iter());
                let knows = notes.filter(|((cell, _), progress)| *cell == id && is_known(progress));
                cell.remembered.extend(knows.map(|((_, write), _)| (node, *write)));
            }
        }
    }
}

fn is_known(progress: &Progress) -> bool {
    match progress {
        Progress::Queued => true,
        Progress::Sending => false,
        Progress::Settled(outcome) | Progress::Marked(outcome, _) => outcome.is_final(),
    }
}
