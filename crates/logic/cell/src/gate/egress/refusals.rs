//! Keeps every node's [`Tries`] in step with its log, so that it can give exception 10 when it leads.

use std::time::Duration;

use qgate_chain::Origin;
use qgate_consensus::{Instant, Log, Now};
use qgate_repeats::{Tries, Try};

use super::{Controllers, Egress};
use crate::config::DeviceId;

/// It allows for wall clocks that differ by this much.
const CLOCK_ERROR: Duration = Duration::from_secs(5);
/// Tidying looks at every command of the last minute.
const TIDY_GAP: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::gate) struct Refusals {
    pub(super) tries: Tries,
    /// How many records it has looked at.
    len: u64,
    /// How many the log had as this process began.
    first_len: Option<u64>,
    written_at: Option<Instant>,
    /// The controllers that give the exception. The others' writes cost nothing here.
    telling: Vec<(String, DeviceId)>,
    tidy_at: Instant,
}

impl Refusals {
    pub(super) fn configure(&mut self, controllers: &Controllers) {
        let all = controllers.slots().map(|slot| &controllers[slot].config);
        let telling = all.filter(|it| it.repeats.tells_of_drops);
        let telling = Vec::from_iter(telling.map(|it| (it.name.to_string(), it.id)));
        if let Some(at) = self.written_at
            && telling.iter().any(|it| !self.telling.contains(it))
        {
            self.tries.handle_gap(at);
        }
        self.telling = telling;
    }

    fn follow(
        &mut self,
        Now { instant: now, wall }: Now,
        log: &Log,
        len: u64,
        controllers: &Controllers,
    ) {
        if self.len < log.base() {
            self.tries.handle_gap(now);
            self.len = log.base();
        }
        let first_len = *self.first_len.get_or_insert(log.len());
        for (index, entry) in (self.len..len).zip(log.since(self.len)) {
            if Origin::of_write(entry.body).is_none() {
                continue;
            }
            self.written_at = Some(now);
            if self.telling.is_empty() {
                break;
            }
            let (_, write) = log.write_at(index).expect("it has a write's origin");
            // One that its leader didn't queue has no time of expiry.
            let mut at = Some(entry.expires).filter(|&it| Instant::default() < it && it < now);
            if index < first_len {
                // Its name may since have gone to another device, and only the wall clock dates it.
                self.tries.handle_gap(now);
                at = Some(now - wall.since(write.time).saturating_sub(CLOCK_ERROR));
            }
            match controllers.slot_of_logged(index, write.controller) {
                Some(slot) if controllers[slot].config.repeats.tells_of_drops => {
                    self.tries.push(index, Try::new(&write, slot, at.unwrap_or(now)), false);
                }
                Some(_) => {}
                None => self.tries.handle_gap(now),
            }
        }
        self.len = self.len.max(len);
    }

    /// Takes the write that this node has just appended, and its try if its controller gives the exception.
    pub(super) fn push(&mut self, now: Instant, index: u64, write: Option<Try>) {
        (self.len, self.written_at) = (index + 1, Some(now));
        write.into_iter().for_each(|it| self.tries.push(index, it, true));
    }

    pub(super) fn handle_truncated(&mut self, len: u64) {
        self.len = self.len.min(len);
        self.tries.handle_truncated(len);
    }

    pub(super) fn sweep(&mut self, now: Instant, deadline_max: Duration) {
        if self.tidy_at <= now {
            self.tidy_at = now + TIDY_GAP;
            self.tries.tidy(now, deadline_max);
        }
    }
}

impl Egress {
    /// Takes the writes among the first `len` records that aren't this node's to refuse.
    pub(in crate::gate) fn follow_tries(&mut self, now: Now, log: &Log, len: u64) {
        self.refusals.follow(now, log, len, &self.controllers);
    }
}
