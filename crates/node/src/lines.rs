//! The controllers' side of an event loop: which line to drive, and when.

use foldhash::HashMap;
use mio::Registry;
use mio::event::Event;
use qgate_cell::{ControllerId, Instant};
use qgate_config::Controller;
use qgate_device::{Line, Report};
use qgate_fence::Fence;
use slab::Slab;

use crate::pace::{Pace, Streak};
use crate::source::Source;
use crate::{Engine, clock};

/// One event loop's connections to controllers.
pub(crate) struct Lines {
    registry: Registry,
    fence: Fence,
    lines: Slab<Entry>,
    slots: HashMap<ControllerId, usize>,
    to_drive: Vec<usize>,
    /// No line's timer is due before this.
    timers_from: Instant,
}

struct Entry {
    line: Line<Engine>,
    queued: bool,
    /// Kept if the device takes one request at a time.
    streak: Option<Streak>,
}

impl Lines {
    pub(crate) fn new(registry: Registry, fence: Fence) -> Self {
        let (lines, slots, to_drive) = Default::default();
        Self { registry, fence, lines, slots, to_drive, timers_from: Instant::NEVER }
    }

    /// Keeps lines for exactly these controllers from now on.
    pub(crate) fn set_controllers(
        &mut self,
        engine: &mut Engine,
        controllers: &HashMap<ControllerId, &Controller>,
    ) {
        for (_, slot) in self.slots.extract_if(|id, _| !controllers.contains_key(id)) {
            self.lines.remove(slot).line.close(clock::now(), engine);
            self.to_drive.retain(|queued| *queued != slot);
        }
        for (&id, &settings) in controllers {
            if let Some(&slot) = self.slots.get(&id) {
                self.lines[slot].line.reconfigure(settings.clone());
            } else {
                let token = Source::Line(self.lines.vacant_key()).into();
                let line = Line::new(id, settings.clone(), self.fence.clone(), token);
                self.slots
                    .insert(id, self.lines.insert(Entry { line, queued: false, streak: None }));
            }
            self.lines[self.slots[&id]].streak =
                (settings.max_in_flight == 1).then(Streak::default);
            self.attend(id);
        }
    }

    pub(crate) fn handle_event(&mut self, slot: usize, event: &Event, pace: &mut Pace) {
        if let Some(entry) = self.lines.get_mut(slot) {
            entry.line.note_event(event);
            entry.streak.iter_mut().for_each(|streak| pace.handle_answer(streak));
            entry.queue(slot, &mut self.to_drive);
        }
    }

    /// Notes that the engine has something new for a controller.
    pub(crate) fn attend(&mut self, controller: ControllerId) {
        if let Some(&slot) = self.slots.get(&controller) {
            self.lines[slot].queue(slot, &mut self.to_drive);
        }
    }

    /// Notes which lines' timers are due.
    pub(crate) fn handle_time(&mut self, now: Instant) {
        if now < self.timers_from {
            return;
        }
        self.timers_from = Instant::NEVER;
        for (slot, entry) in &mut self.lines {
            match entry.line.wake_at() {
                due if due <= now => entry.queue(slot, &mut self.to_drive),
                later => self.timers_from = self.timers_from.min(later),
            }
        }
    }

    /// Drives each line that has something to do, and says whether there was one.
    pub(crate) fn drive(&mut self, engine: &mut Engine) -> bool {
        let any = !self.to_drive.is_empty();
        for slot in self.to_drive.drain(..) {
            let entry = &mut self.lines[slot];
            entry.queued = false;
            entry.line.drive(clock::now(), &self.registry, engine);
            self.timers_from = self.timers_from.min(entry.line.wake_at());
        }
        any
    }

    pub(crate) fn wake_at(&self) -> Instant {
        if self.to_drive.is_empty() { self.timers_from } else { Instant::default() }
    }

    pub(crate) fn report(&self, controller: ControllerId) -> Report {
        self.lines[self.slots[&controller]].line.report()
    }
}

impl Entry {
    fn queue(&mut self, slot: usize, to_drive: &mut Vec<usize>) {
        if !std::mem::replace(&mut self.queued, true) {
            to_drive.push(slot);
        }
    }
}
