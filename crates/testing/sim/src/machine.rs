//! A node's machine: what outlives its process.

use std::collections::BTreeMap;

use qgate_cell::{CellId, Identity, Parting};
use qgate_chain::{Members, Record, WriteRef};

use crate::clock::{Clock, Time, ms};
use crate::disk::{Disk, Journal, Notes, appended};
use crate::env::{Action, Env, trace};
use crate::field::Caller;
use crate::flushes::Flush;
use crate::history::{self, Stop};
use crate::moves::first_members;
use crate::name::Name;
use crate::process::{Input, Process};

/// How long a controller keeps a connection whose other end lost power.
const KEEPALIVE: Time = ms(150);

pub(crate) struct Machine {
    pub(crate) name: Name,
    /// Where the node believes that the cells are.
    pub(crate) roster: Members,
    /// Whether it has been told to leave its cell, which a crash makes it forget.
    pub(crate) has_left: bool,
    /// It was still running as it was replaced.
    pub(crate) owes_bequest: bool,
    /// Its last word, if it was a full member as it left. It counts only while `has_left` holds.
    pub(crate) parting: Option<Parting>,
    pub(crate) clock: Clock,
    pub(crate) disk: Disk,
    /// Copies of the disk at earlier times.
    pub(crate) backups: Vec<Disk>,
    /// The boot memo's number, which changes whenever the memo can't vouch for the disk.
    pub(crate) boot: u64,
    /// The boot memo's notes, while no process has them.
    pub(crate) notes: Notes,
    noted_eras: BTreeMap<CellId, u64>,
    pub(crate) stalled_until: Time,
    /// Until then, its program isn't started.
    pub(crate) down_until: Time,
    /// Until then, it has no power.
    pub(crate) off_until: Time,
    pub(crate) process: Option<Process>,
}

impl Machine {
    /// A new machine with an empty disk.
    pub(crate) fn new(name: Name, env: &mut Env) -> Self {
        Self {
            name,
            roster: first_members(),
            has_left: false,
            owes_bequest: false,
            parting: None,
            clock: Clock::boot(env.now, env.settings.wall_error, &mut env.rng),
            disk: Disk::default(),
            backups: Vec::new(),
            boot: env.rng.u64(..),
            notes: Notes::new(),
            noted_eras: BTreeMap::new(),
            stalled_until: Time::ZERO,
            down_until: Time::ZERO,
            off_until: Time::ZERO,
            process: None,
        }
    }

    pub(crate) fn is_member(&self) -> bool {
        self.roster.nodes[self.name.node] == self.name.as_str()
    }

    pub(crate) fn is_awake(&self, now: Time) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused_until <= now)
    }

    pub(crate) fn adjust_clock(&mut self, change: impl FnOnce(&mut Clock)) {
        change(&mut self.clock);
        self.process.iter_mut().for_each(|process| process.caller.clock = self.clock);
    }

    pub(crate) fn start(&mut self, env: &mut Env) {
        self.parting = None;
        let (node, number) = (self.name.node, env.history.processes.len());
        env.history.processes.push(history::Process {
            node,
            name: self.name.as_str(),
            started_at: env.now,
            ..Default::default()
        });
        let mut restored = self.disk.open(&env.cell_ids, &mut env.rng);
        for ((cell, write), progress) in &self.notes {
            restored[env.cell_number(*cell)].notes.push((*write, progress.clone()));
        }
        for (&cell, &era) in &self.noted_eras {
            restored[env.cell_number(cell)].noted_era = era;
        }
        for (cell, found) in restored.iter().enumerate() {
            let (sealed, logged) = (found.base.len(), found.records.len());
            let damage = if found.damaged { ", damaged" } else { "" };
            trace!(env, "{} starts: cell{cell} has {sealed}+{logged} records{damage}", self.name);
            // Start-up flushes whatever it finds.
            let mut head = found.base.head();
            for (index, body) in (sealed..).zip(&found.records) {
                head = head.link(body);
                env.note_flushed(node, cell, WriteRef { index, tag: head.tag() });
            }
        }
        let name = self.name.to_string();
        let identity =
            Identity { name, incarnation: env.rng.u64(..), boot: self.boot, secret: [0; 32] };
        let (notes, noted_eras) = (std::mem::take(&mut self.notes), self.noted_eras.clone());
        let journal = Journal { notes, noted_eras, ..Journal::default() };
        let caller = Caller { process: number, node, name: self.name, clock: self.clock };
        self.process = Some(Process::new(env, caller, identity, journal, restored, &self.roster));
        let first_seal = env.about(env.settings.seal_every);
        env.after(first_seal, Action::Seal { process: number });
    }

    /// Ends the process, if there is one, and for a power cut the boot too.
    pub(crate) fn stop(&mut self, env: &mut Env, how: Stop) {
        let was_leaving = self.has_left;
        self.has_left &= how == Stop::Drained;
        self.parting = None;
        if let Some(mut process) = self.process.take() {
            trace!(env, "{} stops: {how:?}", self.name);
            let record = &mut env.history.processes[process.caller.process];
            (record.stop, record.stopped_at) = (Some(how), Some(env.now));
            process.record_counters(env);
            self.notes = std::mem::take(&mut process.shard.engine.journal().notes);
            self.noted_eras = std::mem::take(&mut process.shard.engine.journal().noted_eras);
            if was_leaving {
                process.shard.engine.remove_cell(env.cell_ids[0]);
                self.parting = process.shard.engine.take_parting(env.cell_ids[0], u64::MAX);
            }
            if how == Stop::Drained {
                // A real node flushes what it has kept for its next process, or the cell's next nodes.
                let open_batch = process.shard.engine.journal().batch.clone();
                self.disk.flush(&[process.host.flushes.unflushed(), open_batch].concat());
            } else {
                self.disk.tear(&process.host.flushes.current.payload, &mut env.rng);
            }
            for socket in process.sockets() {
                env.disconnect(socket, if how == Stop::PowerCut { KEEPALIVE } else { Time::ZERO });
            }
        }
        if how == Stop::PowerCut {
            self.clock = Clock::boot(env.now, env.settings.wall_error, &mut env.rng);
            self.boot = env.rng.u64(..);
            self.notes.clear();
            self.noted_eras.clear();
        }
    }

    pub(crate) fn finish_flush(&mut self, env: &mut Env) {
        let process = self.process.as_mut().expect("the flush was this process's");
        if env.now < self.stalled_until {
            return env.after(ms(2), Action::Flushed { process: process.caller.process });
        }
        let Flush { payload, batches } = process.host.flushes.finish(env, process.caller.process);
        self.disk.flush(&payload);
        for (cell, record, body) in appended(&payload) {
            trace!(env, "{} flushed {}: {}", self.name, record.index, describe(body));
            env.note_flushed(self.name.node, env.cell_number(cell), record);
        }
        (0..batches).for_each(|_| process.give(env, Input::Flushed));
    }

    pub(crate) fn seal(&mut self, env: &mut Env) {
        let process = self.process.as_mut().expect("the sealer is this process's");
        env.after(env.settings.seal_every, Action::Seal { process: process.caller.process });
        if env.now < self.stalled_until {
            return;
        }
        for cell in 0..env.settings.cells {
            if let Some(len) = self.disk.seal(env.cell_ids[cell]) {
                process.give(env, Input::Sealed { cell: env.cell_ids[cell], len });
            }
        }
        if env.rng.u8(..4) == 0 {
            self.disk.recycle();
        }
    }
}

fn describe(body: &[u8]) -> String {
    match Record::decode(body) {
        Ok(Record::Write(write)) => {
            let ordinal = write.session.map_or(0, |session| session.ordinal);
            format!("write {}#{ordinal}", write.station)
        }
        Ok(Record::Outcomes(list)) => format!("{:?}", list.collect::<Vec<_>>()),
        Ok(Record::Term { term, leader, .. }) => format!("term {term} led by {leader}"),
        Ok(Record::Note { node, text, .. }) => format!("note by {node}: {text}"),
        other => format!("{other:?}"),
    }
}
