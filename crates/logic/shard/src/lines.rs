//! Which of a shard's devices to drive, and when. The cells own them, and the shard lends the sockets.
//!
//! Talking to controllers is most of a shard's work. So lines get a time budget in each turn, and
//! those whose writes are closest to their deadline go first. Those with only polls are *deferred*
//! once the turn is long, which is how a leader slows down the polls that its peers relay.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use foldhash::HashSet;
use qgate_cell::{ControllerId, Engine, Instant, Journal, Now};
use qgate_config::Controller;
use qgate_device::SocketId;
use slab::Slab;

use crate::{Io, Progress};

/// How long one pass may serve controllers. It bounds what heartbeats and commits wait for.
pub(crate) const SERVING_TIME_MAX: Duration = Duration::from_millis(2);
/// However long the turn is, a pass serves so many lines that have only polls.
const POLLED_LINES_MIN: usize = 4;
/// A line looks at the clock itself before it sends a write, so the shard's time can be a little old.
const DRIVES_PER_CLOCK_READ: usize = 8;

/// What is due on a shard's lines. A *slot* is the number of a line's sockets.
#[derive(Default)]
pub(crate) struct Lines {
    lines: Slab<LineSlot>,
    /// The slot of each controller's line, by its [position](ControllerId::position).
    slots: Vec<Vec<Option<usize>>>,
    /// When each line is next due, by slot. Kept apart, so that looking through them is quick.
    timers: Vec<Instant>,
    /// No line's timer is due before this.
    timers_from: Instant,
    /// What the sockets have reported, and their lines have yet to hear.
    news: Vec<(usize, (SocketId, bool))>,
    /// The lines that have been found to need a drive since the last pass.
    ready: Vec<usize>,
    /// The lines that are waiting to be driven, most urgent first.
    to_drive: BinaryHeap<Reverse<(Instant, usize)>>,
    /// Those that have only polls, in their order. One that gets a write is in both queues.
    deferred: VecDeque<usize>,
    pass: Option<Pass>,
    /// The most requests that were left ready for a controller which had just answered.
    pub(crate) longest_queue: usize,
}

/// A pass over the lines that is under way.
#[derive(Clone, Copy)]
struct Pass {
    began: Instant,
    now: Now,
    /// How many lines it has served, and how many of those had only polls.
    served: usize,
    polled: usize,
}

struct LineSlot {
    controller: ControllerId,
    is_queued: bool,
    is_deferred: bool,
    /// A socket has had news since the line was last driven or found to be idle.
    has_input: bool,
}

impl Lines {
    /// Keeps lines for exactly these controllers from now on.
    pub(crate) fn set_controllers<J: Journal>(
        &mut self,
        io: &mut impl Io<J>,
        engine: &mut Engine<J>,
        controllers: &[(ControllerId, &Controller)],
    ) {
        assert!(self.pass.is_none(), "lines change only between two passes");
        let kept = HashSet::from_iter(controllers.iter().map(|&(id, _)| id));
        let removed = self.lines.iter().filter(|(_, it)| !kept.contains(&it.controller));
        for slot in Vec::from_iter(removed.map(|(slot, _)| slot)) {
            let controller = self.lines.remove(slot).controller;
            self.set_slot(controller, None);
            self.timers[slot] = Instant::NEVER;
            engine.close_line(io.now(), controller, io.line(slot));
            io.close_line(slot);
            self.news.retain(|news| news.0 != slot);
            self.deferred.retain(|&queued| queued != slot);
            self.ready.retain(|&queued| queued != slot);
            self.to_drive.retain(|&Reverse((_, queued))| queued != slot);
        }
        for &(controller, settings) in controllers {
            let slot = self.slot_of(controller).unwrap_or_else(|| {
                let slot = self.lines.insert(LineSlot {
                    controller,
                    is_queued: false,
                    is_deferred: false,
                    has_input: false,
                });
                io.open_line(slot, controller);
                self.set_slot(controller, Some(slot));
                self.timers.resize(self.timers.len().max(slot + 1), Instant::NEVER);
                slot
            });
            engine.set_line(controller, settings.clone(), io.line(slot));
            self.queue(slot);
        }
    }

    pub(crate) fn handle_ready(&mut self, slot: usize, socket: SocketId, is_ending: bool) {
        self.news.extend(self.lines.contains(slot).then_some((slot, (socket, is_ending))));
    }

    /// Notes that the engine has something new for a controller.
    pub(crate) fn attend(&mut self, controller: ControllerId) {
        self.slot_of(controller).inspect(|&slot| self.queue(slot));
    }

    /// Notes which lines' timers are due.
    pub(crate) fn handle_time(&mut self, now: Instant) {
        if now < self.timers_from {
            return;
        }
        self.timers_from = Instant::NEVER;
        for slot in 0..self.timers.len() {
            match self.timers[slot] {
                due if due <= now => self.queue(slot),
                later => self.timers_from = self.timers_from.min(later),
            }
        }
    }

    /// Takes the answers that have come on one line's connection for writes, and sends nothing yet.
    pub(crate) fn receive<J: Journal>(
        &mut self,
        io: &mut impl Io<J>,
        engine: &mut Engine<J>,
    ) -> Progress {
        if self.news.is_empty() {
            return Progress::Done;
        }
        let mut pass = self.pass.unwrap_or_else(|| Pass::begin(io.now()));
        let (slot, news) = self.news[pass.served];
        let wake_at = engine.receive(pass.now, self.lines[slot].controller, io.line(slot), news);
        self.lines[slot].has_input = wake_at.is_none();
        match wake_at {
            Some(at) => self.set_timer(slot, at),
            None => self.queue(slot),
        }
        pass.served += 1;
        if pass.served == self.news.len() {
            self.news.clear();
        }
        self.go_on(pass, !self.news.is_empty())
    }

    /// Drives the most urgent line. The pass ends when none has anything to do, or its time is up.
    /// Polls have time until `polls_until`.
    pub(crate) fn drive<J: Journal>(
        &mut self,
        io: &mut impl Io<J>,
        engine: &mut Engine<J>,
        polls_until: Instant,
    ) -> Progress {
        while let Some((slot, news)) = self.news.pop() {
            engine.handle_ready(self.lines[slot].controller, news);
            self.lines[slot].has_input = true;
            self.queue(slot);
        }
        if self.ready.is_empty() && !self.is_behind() {
            return Progress::Done;
        }
        let mut pass = self.pass.unwrap_or_else(|| Pass::begin(io.now()));
        self.sort_ready(engine, pass.now);
        let slot = self.pop(&mut pass);
        let line = &mut self.lines[slot];
        let (wake_at, backlog) = engine.drive(pass.now, line.controller, io.line(slot));
        if std::mem::take(&mut line.has_input) {
            self.longest_queue = self.longest_queue.max(backlog);
        }
        self.set_timer(slot, wake_at);
        pass.served += 1;
        if pass.served.is_multiple_of(DRIVES_PER_CLOCK_READ) {
            pass.now = io.now();
        }
        let takes_polls = pass.polled < POLLED_LINES_MIN || pass.now.instant < polls_until;
        let has_more = pass.has_time() && !self.to_drive.is_empty()
            || takes_polls && !self.deferred.is_empty();
        self.go_on(pass, has_more)
    }

    fn sort_ready(&mut self, engine: &Engine<impl Journal>, now: Now) {
        for slot in self.ready.drain(..) {
            let line = &mut self.lines[slot];
            if let Some(due_at) = engine.serve_by(now, line.controller) {
                self.to_drive.push(Reverse((due_at, slot)));
            } else {
                line.is_queued = false;
                self.deferred
                    .extend((!std::mem::replace(&mut line.is_deferred, true)).then_some(slot));
            }
        }
    }

    /// The next line to drive. There must be one.
    fn pop(&mut self, pass: &mut Pass) -> usize {
        if pass.has_time()
            && let Some(Reverse((_, slot))) = self.to_drive.pop()
        {
            self.lines[slot].is_queued = false;
            return slot;
        }
        let slot = self.deferred.pop_front().expect("some line has something to do");
        (self.lines[slot].is_deferred, pass.polled) = (false, pass.polled + 1);
        slot
    }

    /// Whether the last turn's budget left lines undriven.
    pub(crate) fn is_behind(&self) -> bool {
        !(self.to_drive.is_empty() && self.deferred.is_empty())
    }

    /// Exact, unlike `timers_from`: an answer calls off its line's timer, which mustn't end a sleep.
    pub(crate) fn wake_at(&self) -> Instant {
        if !self.ready.is_empty() || !self.news.is_empty() {
            return Instant::default();
        }
        self.timers.iter().copied().min().unwrap_or(Instant::NEVER)
    }

    fn queue(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.lines[slot].is_queued, true) {
            self.ready.push(slot);
        }
    }

    fn set_timer(&mut self, slot: usize, at: Instant) {
        (self.timers[slot], self.timers_from) = (at, self.timers_from.min(at));
    }

    fn go_on(&mut self, pass: Pass, has_more: bool) -> Progress {
        self.pass = has_more.then_some(pass);
        Progress::more_if(has_more)
    }

    fn slot_of(&self, controller: ControllerId) -> Option<usize> {
        let (cell, place) = controller.position();
        *self.slots.get(cell)?.get(place)?
    }

    fn set_slot(&mut self, controller: ControllerId, slot: Option<usize>) {
        let (cell, place) = controller.position();
        self.slots.resize(self.slots.len().max(cell + 1), Vec::new());
        let slots = &mut self.slots[cell];
        slots.resize(slots.len().max(place + 1), None);
        slots[place] = slot;
    }
}

impl Pass {
    fn begin(now: Now) -> Self {
        Self { began: now.instant, now, served: 0, polled: 0 }
    }

    fn has_time(&self) -> bool {
        self.now.instant < self.began + SERVING_TIME_MAX
    }
}
