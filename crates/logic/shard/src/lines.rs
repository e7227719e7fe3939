//! The controllers' side of a shard: which line to drive, and when.
//!
//! Talking to controllers is most of a shard's work, and the only part that can wait without harm:
//! a controller's queue gives up polls before it loses a write. So lines get a time budget in
//! each turn, and those whose writes are closest to their deadline go first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use foldhash::HashSet;
use qgate_cell::{ControllerId, Engine, Instant, Journal, Now, Visit};
use qgate_config::Controller;
use qgate_device::{Line, Report, SocketId};
use qgate_prefetch::prefetch;
use slab::Slab;

use crate::{Io, Progress};

/// How long one pass may serve controllers. It bounds what heartbeats and commits wait for.
const SERVING_TIME_MAX: Duration = Duration::from_millis(2);
/// A line looks at the clock itself before it sends a write, so the shard's time can be a little old.
const DRIVES_PER_CLOCK_READ: usize = 8;

/// A shard's connections to controllers.
pub(crate) struct Lines {
    lines: Slab<DrivenLine>,
    /// The slot of each controller's line, by its [position](ControllerId::position).
    slots: Vec<Vec<Option<usize>>>,
    /// When each line is next due, by slot. Kept apart, so that looking through them is quick.
    timers: Vec<Instant>,
    /// What the sockets have reported, and their lines have yet to hear.
    news: Vec<(usize, SocketId, bool)>,
    /// The lines that have been found to need a drive since the last pass.
    ready: Vec<usize>,
    /// The lines that are waiting to be driven, most urgent first.
    to_drive: BinaryHeap<Reverse<(Instant, usize)>>,
    /// No line's timer is due before this.
    timers_from: Instant,
    pass: Option<Pass>,
    /// The most requests that were left ready for a controller which had just answered.
    pub(crate) longest_queue: usize,
}

/// A pass over the lines that is under way.
#[derive(Clone, Copy)]
struct Pass {
    began: Instant,
    now: Now,
    /// How many lines it has served.
    served: usize,
}

struct DrivenLine {
    controller: ControllerId,
    line: Box<Line>,
    queued: bool,
    /// A socket has had news since the line was last driven or found to be idle.
    has_input: bool,
}

impl Lines {
    pub(crate) fn new() -> Self {
        let (lines, slots, timers, news, ready, to_drive, pass, longest_queue) = Default::default();
        let timers_from = Instant::NEVER;
        Self { lines, slots, timers, news, ready, to_drive, timers_from, pass, longest_queue }
    }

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
            let DrivenLine { controller, mut line, .. } = self.lines.remove(slot);
            self.set_slot(controller, None);
            self.timers[slot] = Instant::NEVER;
            let now = io.now();
            engine.attend(now, controller, |cell| line.close(now.instant, io.line(slot), cell));
            io.close_line(slot);
            self.news.retain(|news| news.0 != slot);
            self.ready.retain(|&queued| queued != slot);
            self.to_drive.retain(|&Reverse((_, queued))| queued != slot);
        }
        for &(controller, settings) in controllers {
            if let Some(slot) = self.slot_of(controller) {
                self.lines[slot].line.reconfigure(settings.clone());
            } else {
                let slot = self.lines.vacant_key();
                io.open_line(slot, controller);
                let line = Box::new(Line::new(settings.clone(), io.line(slot)));
                engine.handle_new_line(controller);
                let entry = DrivenLine { controller, line, queued: false, has_input: false };
                self.lines.insert(entry);
                self.set_slot(controller, Some(slot));
                self.timers.resize(self.timers.len().max(slot + 1), Instant::NEVER);
            }
            self.attend(controller);
        }
    }

    /// Starts loading the line in `slot`.
    pub(crate) fn prefetch_slot<J: Journal>(&self, io: &impl Io<J>, slot: usize) {
        if let Some(line) = self.lines.get(slot) {
            prefetch(&*line.line);
            io.prefetch_line(slot);
        }
    }

    /// Starts loading a controller's line.
    pub(crate) fn prefetch<J: Journal>(&self, io: &impl Io<J>, controller: ControllerId) {
        self.slot_of(controller).inspect(|&slot| self.prefetch_slot(io, slot));
    }

    pub(crate) fn handle_ready(&mut self, slot: usize, socket: SocketId, is_ending: bool) {
        self.news.extend(self.lines.contains(slot).then_some((slot, socket, is_ending)));
    }

    /// Notes that the engine has something new for a controller.
    pub(crate) fn attend(&mut self, controller: ControllerId) {
        if let Some(slot) = self.slot_of(controller) {
            self.lines[slot].queue(slot, &mut self.ready);
        }
    }

    /// Notes which lines' timers are due.
    pub(crate) fn handle_time(&mut self, now: Instant) {
        if now < self.timers_from {
            return;
        }
        self.timers_from = Instant::NEVER;
        for (slot, &timer) in self.timers.iter().enumerate() {
            match timer {
                due if due <= now => self.lines[slot].queue(slot, &mut self.ready),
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
        let slots = self.news.iter().map(|news| news.0);
        let mut pass = self.pass.unwrap_or_else(|| self.begin_pass(io, slots));
        let (slot, socket, is_ending) = self.news[pass.served];
        let entry = &mut self.lines[slot];
        entry.handle_ready(socket, is_ending);
        let receive =
            |cell: &mut Visit<'_>| entry.line.receive(pass.now.instant, io.line(slot), cell);
        match engine.attend(pass.now, entry.controller, receive) {
            Some(true) => {
                entry.has_input = false;
                self.set_timer(slot);
            }
            _ => entry.queue(slot, &mut self.ready),
        }
        pass.served += 1;
        if pass.served == self.news.len() {
            self.news.clear();
        }
        self.go_on(pass, !self.news.is_empty())
    }

    /// Drives the most urgent line. The pass ends when none has anything to do, or its time is up.
    pub(crate) fn drive<J: Journal>(
        &mut self,
        io: &mut impl Io<J>,
        engine: &mut Engine<J>,
    ) -> Progress {
        while let Some((slot, socket, is_ending)) = self.news.pop() {
            self.lines[slot].handle_ready(socket, is_ending);
            self.lines[slot].queue(slot, &mut self.ready);
        }
        if self.ready.is_empty() && self.to_drive.is_empty() {
            return Progress::Done;
        }
        let mut pass = self.pass.unwrap_or_else(|| self.begin_pass(io, self.ready.iter().copied()));
        for slot in self.ready.drain(..) {
            let due_at = engine.serve_by(pass.now, self.lines[slot].controller);
            self.to_drive.push(Reverse((due_at, slot)));
        }
        let Reverse((_, slot)) = self.to_drive.pop().expect("some line has something to do");
        let entry = &mut self.lines[slot];
        entry.queued = false;
        engine.attend(pass.now, entry.controller, |cell| {
            entry.line.set_write_source(cell.write_source());
            entry.line.drive(pass.now.instant, io.line(slot), cell);
            if std::mem::take(&mut entry.has_input) && entry.line.is_full() {
                self.longest_queue = cell.ready_requests().max(self.longest_queue);
            }
        });
        self.set_timer(slot);
        pass.served += 1;
        if pass.served.is_multiple_of(DRIVES_PER_CLOCK_READ) {
            pass.now = io.now();
        }
        let has_time = pass.now.instant < pass.began + SERVING_TIME_MAX;
        self.go_on(pass, has_time && !self.to_drive.is_empty())
    }

    /// Whether the last turn's budget left lines undriven.
    pub(crate) fn is_behind(&self) -> bool {
        !self.to_drive.is_empty()
    }

    /// Exact, unlike `timers_from`: an answer calls off its line's timer, which mustn't end a sleep.
    pub(crate) fn wake_at(&self) -> Instant {
        if !self.ready.is_empty() || !self.news.is_empty() {
            return Instant::default();
        }
        self.timers.iter().copied().min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn report(&self, now: Instant, controller: ControllerId) -> Report {
        self.slot_of(controller).map(|slot| self.lines[slot].line.report(now)).unwrap_or_default()
    }

    fn set_timer(&mut self, slot: usize) {
        self.timers[slot] = self.lines[slot].line.wake_at();
        self.timers_from = self.timers_from.min(self.timers[slot]);
    }

    /// Starts loading what the lines in `slots` will use. Each round follows one more pointer.
    fn begin_pass<J: Journal>(
        &self,
        io: &impl Io<J>,
        slots: impl Iterator<Item = usize> + Clone,
    ) -> Pass {
        for slot in slots.clone() {
            self.lines[slot].line.prefetch();
            io.prefetch_line_sockets(slot);
        }
        slots.for_each(|slot| self.lines[slot].line.prefetch_buffers());
        let now = io.now();
        Pass { began: now.instant, now, served: 0 }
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

impl DrivenLine {
    fn handle_ready(&mut self, socket: SocketId, is_ending: bool) {
        self.line.handle_ready(socket, is_ending);
        self.has_input = true;
    }

    fn queue(&mut self, slot: usize, ready: &mut Vec<usize>) {
        if !std::mem::replace(&mut self.queued, true) {
            ready.push(slot);
        }
    }
}
