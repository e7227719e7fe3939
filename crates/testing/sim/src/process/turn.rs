//! One turn of a process's loop, cut into steps so that a pause or a crash can fall between any two.

use std::time::Duration;

use qgate_load::CoreUse;

use super::Process;
use super::cpu::Work;
use super::input::Source;
use crate::clock::{Time, us};
use crate::env::{Env, trace};
use crate::fault::{Fault, Interruption, Moment};

/// The longest from when a process could run until it does. Inputs gather meanwhile.
pub(super) const WAKE_LATENCY: Duration = us(40);
/// A rest is broken this often for a controller with a queue of at least `LONG_QUEUE`.
const REST_STEP: Duration = us(200);
const LONG_QUEUE: usize = 4;
/// After this many turns in a row without sleep or input, the engine is spinning.
const IDLE_TURNS_MAX: u32 = 200;

/// The order of the node's `EventLoop::turn`. A change to either belongs in both.
const TURN: [Stage; 20] = [
    Stage::Wake,
    Stage::Take(Source::Readiness),
    Stage::ServeBusy,
    Stage::Take(Source::Store),
    Stage::Take(Source::Commands),
    Stage::Take(Source::Peers),
    Stage::Answers,
    Stage::Stations,
    Stage::SetAside,
    Stage::Take(Source::Addresses),
    Stage::Time,
    Stage::Flush,
    Stage::Events,
    Stage::Packets,
    Stage::PollBusy,
    Stage::Serve,
    Stage::Events,
    Stage::Replies,
    Stage::Rest,
    Stage::Sleep,
];

#[derive(Clone, Copy)]
enum Stage {
    /// Asks which sockets are ready.
    Wake,
    /// Hands on what has come from one source.
    Take(Source),
    /// Reads the controllers' answers to writes.
    Answers,
    /// Reads new requests.
    Stations,
    /// Empties connections whose writes would be refused.
    SetAside,
    Time,
    Flush,
    Events,
    Packets,
    /// Drives the lines.
    Serve,
    /// The same, if a controller had a queue.
    ServeBusy,
    /// Asks again which lines are ready, if a controller had a queue.
    PollBusy,
    /// Writes to the stations.
    Replies,
    /// Serves controllers with long queues until the next turn is nearly due.
    Rest,
    Sleep,
}

/// Where a process is in one step of a rest.
#[derive(Clone, Copy)]
pub(super) enum Rest {
    Due,
    Asleep,
    Serving,
}

impl Process {
    /// Runs to the end of the turn, until a step has taken time, or until a trap springs.
    pub(crate) fn run(&mut self, env: &mut Env) -> Option<Interruption> {
        if env.now == self.busy_until {
            self.now = self.caller.clock.read(env.now);
        }
        loop {
            let holds_write = self.agenda.sending.is_some_and(|it| self.lines[it].holds_write());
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
            self.step(env);
            self.has_open_batch = !self.engine.journal().batch.is_empty();
            if self.place == 0 || self.busy_until > env.now {
                return None;
            }
        }
    }

    fn step(&mut self, env: &mut Env) {
        if let Some(line) = self.agenda.sending.take() {
            self.lines[line].send(env, &self.caller.clock);
            return self.work(env, Work::Send);
        }
        if !self.go_on(env, TURN[self.place]) {
            self.place = (self.place + 1) % TURN.len();
            // A pause can still fall between this and its use.
            self.now = self.caller.clock.read(env.now);
        }
    }

    /// Takes one step of a stage, and says whether the stage has more.
    fn go_on(&mut self, env: &mut Env, stage: Stage) -> bool {
        match stage {
            Stage::Wake => self.wake(env),
            Stage::Take(source) => return self.take(env, source),
            Stage::Answers => {
                let has_more = self.receive_from_line(env);
                if !has_more && self.reads_stations() {
                    self.intake.begin_turn(self.now.instant);
                }
                return has_more;
            }
            Stage::Stations => return self.reads_stations() && self.read_station(env),
            Stage::SetAside => return self.reads_stations() && self.empty_station(env),
            Stage::Time => {
                self.set_pace(env);
                self.engine.handle_time(self.now);
                self.attend_due_lines(env);
                self.note_commits(env);
            }
            Stage::Flush => self.flush(env),
            Stage::Events => {
                let event = self.engine.poll_event();
                self.links_to_write = 0..self.peers.len();
                return event.map(|event| self.handle_event(env, event)).is_some();
            }
            Stage::Packets => return self.send_packet(env),
            Stage::Serve => return self.drive_line(env),
            Stage::ServeBusy => return self.serves_busy && self.drive_line(env),
            Stage::PollBusy if self.serves_busy => self.poll_sockets(env),
            Stage::PollBusy => {}
            Stage::Replies if self.write_reply(env) => return true,
            Stage::Replies => self.engine.handle_replies_sent(),
            Stage::Rest => return self.rest(env),
            Stage::Sleep => self.sleep(env),
        }
        false
    }

    fn wake(&mut self, env: &mut Env) {
        self.read.append(&mut self.unread);
        self.serves_busy = std::mem::take(&mut self.agenda.longest_queue) > 0;
        self.turn_began = env.now;
        self.work(env, Work::Turn);
    }

    /// Hands on the next input from `source`, and says whether there was one.
    fn take(&mut self, env: &mut Env, source: Source) -> bool {
        let next = self.read.iter().position(|input| input.source() == source);
        let input = next.and_then(|place| self.read.remove(place));
        input.map(|input| self.handle(env, input)).is_some()
    }

    /// Notes which sockets have become ready since the turn began.
    fn poll_sockets(&mut self, env: &mut Env) {
        // The clock is read second: nothing may seem to come from the future.
        self.now = self.caller.clock.read(env.now);
        for input in std::mem::take(&mut self.unread) {
            match input.source() {
                Source::Readiness => self.handle(env, input),
                _ => self.unread.push_back(input),
            }
        }
    }

    /// A node that is shutting down takes no more requests.
    fn reads_stations(&self) -> bool {
        !self.leaving || self.is_leaving_cell
    }

    fn flush(&mut self, env: &mut Env) {
        let most = &mut env.history.processes[self.caller.process].unflushed_bytes_max;
        *most = (self.engine.journal().batch.len() + self.flushes.bytes()).max(*most);
        if let Some(urgency) = self.engine.poll_flush(self.now) {
            let batch = std::mem::take(&mut self.engine.journal().batch);
            self.flushes.push(env, self.caller.process, &batch, urgency);
        }
    }

    /// Sends the next packet that is due, and says whether there was one.
    fn send_packet(&mut self, env: &mut Env) -> bool {
        for link in self.links_to_write.clone() {
            if let Some(bytes) = self.peers.send(link, env, &mut self.engine, self.caller, self.now)
            {
                self.links_to_write.start = link;
                self.work(env, Work::Packet(bytes));
                return true;
            }
        }
        false
    }

    /// Sets the gaps as the node does. With free work on an idle machine, they would buy nothing.
    fn set_pace(&mut self, env: &mut Env) {
        if env.settings.cpu_cost == 0 && env.settings.crowding == 0.0 {
            return;
        }
        let now = self.now.instant;
        // Its plants are small, and must still meet the long gaps.
        self.pace.handle_busy(now, if self.outstanding > 1 { usize::MAX } else { 0 });
        self.pace.handle_cores(CoreUse { others: env.settings.crowding, idle: 0.0 });
        self.engine.set_poll_gap(self.pace.gaps(now).poll);
        self.rests_until = self.turn_began + self.pace.gaps(now).turn;
    }

    fn is_behind(&self) -> bool {
        self.agenda.is_behind() || self.reads_stations() && self.intake.is_behind()
    }

    fn rest(&mut self, env: &mut Env) -> bool {
        let has_time = !self.is_behind() && env.now + REST_STEP * 3 / 2 < self.rests_until;
        let rest = self.rest;
        self.rest = match rest {
            Rest::Due if has_time && self.agenda.longest_queue >= LONG_QUEUE => {
                self.busy_until = env.now + REST_STEP;
                Rest::Asleep
            }
            Rest::Due => return false,
            Rest::Asleep => {
                self.poll_sockets(env);
                Rest::Serving
            }
            Rest::Serving if self.drive_line(env) => Rest::Serving,
            Rest::Serving => Rest::Due,
        };
        true
    }

    fn sleep(&mut self, env: &mut Env) {
        if self.reach.poll_ping(self.now.instant) {
            env.ping_surroundings(self.caller);
        }
        // Its peers hear nothing during so long a turn. It's no pause, which would excuse more.
        if env.settings.cpu_cost > 0
            && env.now - self.turn_began > env.settings.timing.suspicion() / 2
        {
            trace!(env, "{} ends a turn of {:?}", self.caller.name, env.now - self.turn_began);
            let fault = Fault::Isolate(self.caller.node);
            env.history.faults.push((fault, self.turn_began..env.now));
        }
        if self.is_behind() {
            self.rests_until = env.now;
        }
        let clock = self.caller.clock;
        let packets = [self.peers.due(env, &self.engine, self.caller)];
        let timers = self.lines.iter().map(|line| line.due(&clock)).chain(packets);
        let due =
            timers.fold(clock.when(self.engine.wake_at().min(self.reach.wake_at())), Time::min);
        let due = if self.agenda.is_empty() { due } else { env.now };
        let has_requests = self.reads_stations() && self.intake.has_input();
        self.idle_turns = if due <= env.now && !has_requests { self.idle_turns + 1 } else { 0 };
        assert!(self.idle_turns < IDLE_TURNS_MAX, "{} spins without sleeping", self.caller.name);
        let has_input = !self.unread.is_empty() || has_requests;
        let due = if has_input { self.rests_until } else { due.max(self.rests_until) };
        self.wake_at = match due <= env.now && env.settings.cpu_cost > 0 {
            true => env.now,
            false => due.max(env.now).saturating_add(env.about(WAKE_LATENCY)),
        };
    }
}
