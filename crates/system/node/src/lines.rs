//! The controllers' side of the event loop: which line to drive, and when.
//!
//! Talking to controllers is most of a loop's work, and the only part that can wait without harm:
//! a controller's queue gives up polls before it loses a write. So lines get a time budget in
//! each turn, and those whose writes are closest to their deadline go first.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use mio::Registry;
use mio::event::Event;
use qgate_address::Ways;
use qgate_cell::{ControllerId, Instant};
use qgate_config::Controller;
use qgate_device::{Line, Report, SocketId};
use qgate_device_io::TcpSockets;
use qgate_fence::Fence;
use qgate_prefetch::prefetch;
use slab::Slab;

use crate::source::EventSource;
use crate::{Engine, clock};

/// A line looks at the clock itself before it sends a write, so the loop's time can be a little old.
const DRIVES_PER_CLOCK_READ: u32 = 8;

/// The node's connections to controllers.
pub(crate) struct Lines {
    registry: Arc<Registry>,
    fence: Fence,
    ways: Ways,
    lines: Slab<Box<DrivenLine>>,
    /// The slot of each controller's line, by its [position](ControllerId::position).
    slots: Vec<Vec<Option<usize>>>,
    /// When each line is next due, by slot. Kept apart, so that looking through them is quick.
    timers: Vec<Instant>,
    /// The lines that have had news since the last turn.
    ready: Vec<usize>,
    /// The lines that are waiting to be driven, most urgent first.
    to_drive: BinaryHeap<Reverse<(Instant, usize)>>,
    /// No line's timer is due before this.
    timers_from: Instant,
}

struct DrivenLine {
    controller: ControllerId,
    line: Line<Engine>,
    sockets: TcpSockets,
    queued: bool,
    /// A socket has had news since the line was last driven.
    has_input: bool,
}

impl Lines {
    pub(crate) fn new(registry: Registry, fence: Fence, ways: Ways) -> Self {
        let (lines, slots, timers, ready, to_drive) = Default::default();
        let registry = Arc::new(registry);
        Self {
            registry,
            fence,
            ways,
            lines,
            slots,
            timers,
            ready,
            to_drive,
            timers_from: Instant::NEVER,
        }
    }

    /// Keeps lines for exactly these controllers from now on.
    pub(crate) fn set_controllers(
        &mut self,
        engine: &mut Engine,
        controllers: &HashMap<ControllerId, &Controller>,
    ) {
        let removed = self.lines.iter().filter(|(_, it)| !controllers.contains_key(&it.controller));
        for slot in Vec::from_iter(removed.map(|(slot, _)| slot)) {
            let DrivenLine { controller, mut line, mut sockets, .. } = *self.lines.remove(slot);
            self.set_slot(controller, None);
            self.timers[slot] = Instant::NEVER;
            line.close(clock::now(), &mut sockets, engine);
            self.ready.retain(|&queued| queued != slot);
            self.to_drive.retain(|&Reverse((_, queued))| queued != slot);
        }
        for (&id, &settings) in controllers {
            if let Some(slot) = self.slot_of(id) {
                self.lines[slot].line.reconfigure(settings.clone());
            } else {
                let first = self.lines.vacant_key() * SocketId::COUNT_MAX;
                let token_of = move |SocketId(socket)| EventSource::Line(first + socket).into();
                let mut sockets =
                    TcpSockets::new(self.fence.clone(), self.registry.clone(), token_of)
                        .with_ways(self.ways.clone());
                let line = Line::new(id, settings.clone(), &mut sockets);
                engine.handle_new_line(id);
                let entry =
                    DrivenLine { controller: id, line, sockets, queued: false, has_input: false };
                let slot = self.lines.insert(Box::new(entry));
                self.set_slot(id, Some(slot));
                self.timers.resize(self.timers.len().max(slot + 1), Instant::NEVER);
            }
            self.attend(id);
        }
    }

    /// Starts loading the line that has the socket with this number.
    pub(crate) fn prefetch_socket(&self, number: usize) {
        self.lines.get(number / SocketId::COUNT_MAX).inspect(|line| prefetch(&***line));
    }

    /// Starts loading a controller's line.
    pub(crate) fn prefetch(&self, controller: ControllerId) {
        self.slot_of(controller).inspect(|&slot| prefetch(&*self.lines[slot]));
    }

    pub(crate) fn handle_event(&mut self, number: usize, event: &Event) {
        let (slot, socket) = (number / SocketId::COUNT_MAX, SocketId(number % SocketId::COUNT_MAX));
        if let Some(entry) = self.lines.get_mut(slot) {
            entry.line.handle_ready(socket, event.is_read_closed() || event.is_error());
            entry.has_input = true;
            entry.queue(slot, &mut self.ready);
        }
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

    /// Takes the answers that have come on the connections for writes, and sends nothing yet.
    pub(crate) fn receive(&mut self, engine: &mut Engine) {
        if self.ready.is_empty() {
            return;
        }
        self.prefetch_ready(engine);
        let now = clock::now();
        for &slot in &self.ready {
            let DrivenLine { line, sockets, .. } = &mut *self.lines[slot];
            line.receive(now, sockets, engine);
        }
    }

    /// Drives the lines that have something to do, for no longer than `budget`.
    ///
    /// Returns the most requests that are left ready for a controller which has just answered.
    pub(crate) fn drive(&mut self, engine: &mut Engine, budget: Duration) -> usize {
        if self.ready.is_empty() && self.to_drive.is_empty() {
            return 0;
        }
        let (mut now, mut longest_queue) = (clock::now(), 0);
        self.prefetch_ready(engine);
        for slot in self.ready.drain(..) {
            let due_at = engine.serve_by(now, self.lines[slot].controller);
            self.to_drive.push(Reverse((due_at, slot)));
        }
        let stop_at = now.instant + budget;
        for driven in 1_u32.. {
            let Some(Reverse((_, slot))) = self.to_drive.pop() else { break };
            let entry = &mut self.lines[slot];
            entry.queued = false;
            entry.line.set_write_source(engine.write_source(entry.controller));
            entry.line.drive(now, &mut entry.sockets, engine);
            self.timers[slot] = entry.line.wake_at();
            self.timers_from = self.timers_from.min(self.timers[slot]);
            if std::mem::take(&mut entry.has_input) && entry.line.is_full() {
                longest_queue = engine.ready_requests(entry.controller).max(longest_queue);
            }
            if driven.is_multiple_of(DRIVES_PER_CLOCK_READ) {
                now = clock::now();
            }
            if now.instant >= stop_at {
                break;
            }
        }
        longest_queue
    }

    /// Whether the last turn's budget left lines undriven.
    pub(crate) fn is_behind(&self) -> bool {
        !self.to_drive.is_empty()
    }

    pub(crate) fn wake_at(&self) -> Instant {
        if self.ready.is_empty() { self.timers_from } else { Instant::default() }
    }

    pub(crate) fn report(&self, controller: ControllerId) -> Report {
        let report = |slot: usize| self.lines[slot].line.report(clock::instant());
        self.slot_of(controller).map(report).unwrap_or_default()
    }

    /// Each pass follows one more pointer than the last.
    fn prefetch_ready(&self, engine: &Engine) {
        let ready = || self.ready.iter().map(|&slot| &self.lines[slot]);
        for DrivenLine { controller, line, sockets, .. } in ready().map(AsRef::as_ref) {
            engine.prefetch_cell(*controller);
            line.prefetch();
            sockets.prefetch();
        }
        for it in ready() {
            engine.prefetch_for_line(it.controller);
            it.line.prefetch_buffers();
        }
        ready().for_each(|it| engine.prefetch_queue(it.controller));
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
    fn queue(&mut self, slot: usize, ready: &mut Vec<usize>) {
        if !std::mem::replace(&mut self.queued, true) {
            ready.push(slot);
        }
    }
}
