//! Runs a process's shard one step at a time, so that a pause or a crash can fall between any two.

use std::cell::Cell;
use std::time::Duration;

use qgate_shard::{Progress, Stage};

use super::cpu::Work;
use super::{Process, Shard, System};
use crate::clock::us;
use crate::env::{Env, trace};
use crate::fault::{Fault, Interruption, Moment};

/// The longest from when a process could run until it does. Inputs gather meanwhile.
pub(super) const WAKE_LATENCY: Duration = us(40);
/// After this many turns in a row without sleep or input, the shard is spinning.
const IDLE_TURNS_MAX: u32 = 200;
const REST_MIN: Duration = us(200);

impl Process {
    /// Runs until the shard sleeps, a step has taken time, a trap springs, or the process may exit.
    pub(crate) fn run(&mut self, env: &mut Env) -> Option<Interruption> {
        self.program.run(|| self.run_steps(env))
    }

    /// Takes the shard's last step, as it exits or leaves its cell.
    pub(crate) fn finish(&mut self, env: &mut Env) {
        self.program.run(|| {
            let mut system = System::new(env, self.caller, &mut self.host);
            self.shard.finish(&mut system);
            system.follow_calls(self.shard.engine.sessions());
        });
    }

    fn run_steps(&mut self, env: &mut Env) -> Option<Interruption> {
        // The worst place for a pause is just after a look at the clock.
        let stale = Cell::new((env.now == self.paused_until).then_some(self.last_ran));
        self.last_ran = self.caller.clock.read(env.now);
        self.host.is_asleep = false;
        let mut system = System { stale, ..System::new(env, self.caller, &mut self.host) };
        loop {
            let holds_write = system.host.outbox.holds_write();
            let sprung = self.trap.take_if(|trap| match &mut trap.moment {
                Moment::Now | Moment::AfterSteps(0) => true,
                Moment::AfterSteps(left) => std::mem::replace(left, *left - 1) == 0,
                Moment::BeforeWrite => holds_write,
                Moment::AfterWrite => self.has_sent_write,
            });
            if let Some(trap) = sprung {
                return Some(trap.interruption);
            }
            self.has_sent_write = holds_write;
            let progress = system.step(&mut self.shard);
            // Asking whether a cell has been left gives the engine work, so the shard sleeps first.
            self.is_between_turns = match system.host.is_leaving_cell {
                true => self.shard.stage() == Stage::Wake,
                false => progress == Progress::Done,
            };
            self.has_open_batch = !self.shard.engine.journal().batch.is_empty();
            let System { host, env, .. } = &system;
            if self.is_between_turns && host.leaving || host.runs_at() > env.now {
                return None;
            }
        }
    }
}

impl System<'_> {
    fn step(&mut self, shard: &mut Shard) -> Progress {
        if self.host.outbox.send(self.env, &self.caller.clock) {
            self.stale.set(None);
            self.work(Work::Send);
            return Progress::More;
        }
        let stage = shard.stage();
        let Ok(progress) = shard.step(self);
        self.stale.set(None);
        self.host.outbox.note_writes(&mut shard.engine.journal().sending);
        if self.line.take().is_some() && stage != Stage::Answers {
            self.work(Work::Drive);
        }
        self.follow_calls(shard.engine.sessions());
        match stage {
            Stage::Receipts => self.record_endings(None),
            Stage::Sleep => self.sleep(shard),
            Stage::Wake => {
                self.host.turn_began = self.env.now;
                self.work(Work::Turn);
            }
            Stage::Time => {
                self.note_commits(&shard.engine);
                self.note_unflushed(shard.engine.journal());
            }
            Stage::KeepHouse => self.note_long_turn(),
            _ => {}
        }
        progress
    }

    /// Its peers hear nothing during so long a turn. It's no pause, which would excuse more.
    fn note_long_turn(&mut self) {
        let (env, began) = (&mut *self.env, self.host.turn_began);
        if env.settings.cpu_cost > 0 && env.now - began > env.settings.timing.suspicion() / 2 {
            trace!(env, "{} ends a turn of {:?}", self.caller.name, env.now - began);
            env.history.faults.push((Fault::Isolate(self.caller.node), began..env.now));
        }
    }

    /// Puts off the next step for as long as the shard has asked to wait.
    fn sleep(&mut self, shard: &Shard) {
        let timeout = self.host.timeout;
        let due_at = timeout.is_zero().then(|| shard.next_timer(self).0);
        // A node that rests between its turns can find a fresh timer due after each.
        let was_due_at = std::mem::replace(&mut self.host.was_due_at, due_at);
        let is_stuck = due_at.zip(was_due_at).is_some_and(|(at, before)| at < before + REST_MIN);
        self.host.idle_turns = if is_stuck { self.host.idle_turns + 1 } else { 0 };
        assert!(
            self.host.idle_turns < IDLE_TURNS_MAX,
            "{} spins without sleeping, and its first timer is {:?}",
            self.caller.name,
            shard.next_timer(self).1
        );
        let (host, env, clock) = (&mut *self.host, &mut *self.env, self.caller.clock);
        host.is_asleep = !timeout.is_zero() && host.unread.is_empty();
        if host.is_asleep {
            let due = clock.when(clock.read(env.now).instant + timeout);
            host.wake_at = due.saturating_add(env.about(WAKE_LATENCY));
        } else if env.settings.cpu_cost == 0 {
            // Even where work is free, a turn takes some time.
            host.wake_at = env.now + env.about(WAKE_LATENCY);
        }
    }
}
