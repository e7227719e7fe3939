//! Which of a process's lines is driven next, by the node's rules.

use std::collections::BTreeSet;
use std::time::Duration;

use qgate_cell::Instant;
use qgate_device::SocketId;

use super::Process;
use super::cpu::Work;
use crate::clock::ms;
use crate::env::Env;
use crate::line::Step;

/// How long one pass may serve controllers.
const SERVING_TIME_MAX: Duration = ms(2);

#[derive(Default)]
pub(super) struct LineAgenda {
    /// The lines that have had news since the last pass.
    ready: Vec<usize>,
    /// The lines that wait to be driven, most urgent first.
    to_drive: BTreeSet<(Instant, usize)>,
    /// The lines in either.
    queued: BTreeSet<usize>,
    /// Those whose sockets have had news.
    with_input: BTreeSet<usize>,
    /// How many of the ready ones have been read in this turn.
    received: usize,
    /// When the pass that is under way must end.
    stop_at: Option<Instant>,
    /// The most requests that were left ready for a controller which had just answered.
    pub(super) longest_queue: usize,
    /// The line whose outbox the next step hands to the kernel.
    pub(super) sending: Option<usize>,
}

impl LineAgenda {
    pub(super) fn attend(&mut self, line: usize) {
        if self.queued.insert(line) {
            self.ready.push(line);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    /// Whether the last pass ran out of time.
    pub(super) fn is_behind(&self) -> bool {
        !self.to_drive.is_empty()
    }
}

impl Process {
    pub(super) fn handle_line_ready(&mut self, line: usize, socket: SocketId, is_ending: bool) {
        self.lines[line].handle_ready(socket, is_ending);
        self.agenda.with_input.insert(line);
        self.agenda.attend(line);
    }

    pub(super) fn attend_due_lines(&mut self, env: &Env) {
        for (number, line) in self.lines.iter().enumerate() {
            if line.due(&self.caller.clock) <= env.now {
                self.agenda.attend(number);
            }
        }
    }

    /// Takes the answers to one line's writes, and says whether there was a line to read.
    pub(super) fn receive_from_line(&mut self, env: &mut Env) -> bool {
        let Some(&line) = self.agenda.ready.get(self.agenda.received) else {
            self.agenda.received = 0;
            return false;
        };
        self.agenda.received += 1;
        let step = Step { env, engine: &mut self.engine, caller: self.caller, now: self.now };
        self.lines[line].receive(step);
        true
    }

    /// Drives the most urgent line, and says whether there was one and time for it.
    pub(super) fn drive_line(&mut self, env: &mut Env) -> bool {
        let (agenda, now) = (&mut self.agenda, self.now);
        let stop_at = *agenda.stop_at.get_or_insert(now.instant + SERVING_TIME_MAX);
        for line in agenda.ready.drain(..) {
            agenda.to_drive.insert((self.engine.serve_by(now, self.lines[line].id), line));
        }
        let next = if now.instant < stop_at { agenda.to_drive.pop_first() } else { None };
        let Some((_, number)) = next else {
            agenda.stop_at = None;
            return false;
        };
        agenda.queued.remove(&number);
        let line = &mut self.lines[number];
        let sockets = line.sockets().count();
        let has_output =
            line.drive(Step { env, engine: &mut self.engine, caller: self.caller, now });
        agenda.sending = has_output.then_some(number);
        if agenda.with_input.remove(&number) && line.is_full() {
            agenda.longest_queue = agenda.longest_queue.max(self.engine.ready_requests(line.id));
        }
        let has_dialled = line.sockets().count() != sockets;
        self.work(env, if has_dialled { Work::Dial } else { Work::Drive });
        true
    }
}
