//! The store's flush thread: it takes all the batches that have gathered, one flush at a time.

use std::time::Duration;

use qgate_cell::Urgency;

use crate::clock::Time;
use crate::env::{Action, Env};

#[derive(Default)]
pub(crate) struct Flushes {
    /// What is on its way to the disk.
    pub(crate) current: Flush,
    next: Flush,
    /// Until then, batches still join `current`.
    gathers_until: Time,
}

#[derive(Default)]
pub(crate) struct Flush {
    pub(crate) payload: Vec<u8>,
    pub(crate) batches: usize,
}

impl Flushes {
    pub(crate) fn push(&mut self, env: &mut Env, process: usize, batch: &[u8], urgency: Urgency) {
        if self.current.batches == 0 {
            self.begin(env, process, urgency);
        }
        let flush = if env.now <= self.gathers_until { &mut self.current } else { &mut self.next };
        flush.payload.extend(batch);
        flush.batches += 1;
    }

    /// Returns what has been flushed, and goes on with the rest.
    pub(crate) fn finish(&mut self, env: &mut Env, process: usize) -> Flush {
        if self.next.batches > 0 {
            self.begin(env, process, Urgency::Cell);
        }
        std::mem::replace(&mut self.current, std::mem::take(&mut self.next))
    }

    /// All that it has been given and hasn't flushed.
    pub(crate) fn unflushed(&self) -> Vec<u8> {
        [&self.current.payload[..], &self.next.payload].concat()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.current.payload.len() + self.next.payload.len()
    }

    fn begin(&mut self, env: &mut Env, process: usize, urgency: Urgency) {
        let wait_max = env.settings.flush_wait;
        let wait = if urgency == Urgency::Cell { Duration::ZERO } else { env.about(wait_max) };
        self.gathers_until = env.now + wait;
        let flush_time = env.about(env.settings.flush_time);
        env.after(wait + flush_time, Action::Flushed { process });
    }
}
