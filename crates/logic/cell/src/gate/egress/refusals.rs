//! Shows every node's [`Commands`] the other leaders' writes that may get exception 10, so that it
//! can give that exception when it leads.

use qgate_chain::{Attempt, AttemptState, Origin};
use qgate_consensus::{Instant, Log, Now};
use qgate_repeats::{Commands, latest_instant};

use super::{Controllers, Egress};
use crate::config::DeviceId;

/// How far a node has followed its log for such writes.
#[derive(Default)]
pub(super) struct TryReader {
    /// How many records it has looked at.
    len: u64,
    /// How many the log had as this process began.
    first_len: Option<u64>,
    written_at: Option<Instant>,
    /// The controllers that give the exception. The others' writes cost nothing here.
    telling: Vec<(String, DeviceId)>,
}

impl TryReader {
    pub(super) fn configure(&mut self, controllers: &Controllers, commands: &mut Commands) {
        let all = controllers.slots().map(|slot| &controllers[slot].config);
        let telling = all.filter(|it| it.repeats.tells_of_drops);
        let telling = Vec::from_iter(telling.map(|it| (it.name.to_string(), it.id)));
        if let Some(at) = self.written_at
            && telling.iter().any(|it| !self.telling.contains(it))
        {
            commands.handle_gap(at);
        }
        self.telling = telling;
    }

    /// Passes over the write that this node has just appended.
    pub(super) fn skip_own(&mut self, now: Instant, index: u64) {
        (self.len, self.written_at) = (index + 1, Some(now));
    }

    pub(super) fn handle_truncated(&mut self, len: u64) {
        self.len = self.len.min(len);
    }
}

impl Egress {
    /// Takes the writes among the first `len` records that aren't this node's to refuse.
    pub(in crate::gate) fn follow_tries(&mut self, clocks: Now, log: &Log, len: u64) {
        let (now, mut tries) = (clocks.instant, Vec::new());
        let (reader, commands) = (&mut self.repeats.reader, &mut self.repeats.commands);
        if reader.len < log.base() {
            commands.handle_unread(clocks, log.applied().recent_drops());
            let unsettled = log.applied().unsettled().into_iter().flat_map(|it| it.attempts());
            let open = unsettled.map(|it| it.0).filter(|it| it.state == AttemptState::Pending);
            tries.extend(open.filter(|it| it.index < log.base()).filter_map(|attempt| {
                let is_its = |&slot: &usize| {
                    let config = &self.controllers[slot].config;
                    config.repeats.tells_of_drops && attempt.is_for(&config.name)
                };
                let at = latest_instant(attempt.earliest, clocks);
                Some((attempt, self.controllers.slots().find(is_its)?, at, log.expires_at(0)))
            }));
            reader.len = log.base();
        }
        let first_len = *reader.first_len.get_or_insert(log.len());
        let unread = (reader.len..len).zip(log.since(reader.len));
        reader.len = reader.len.max(len);
        for (index, entry) in unread.filter(|it| Origin::of_write(it.1.body).is_some()) {
            reader.written_at = Some(now);
            if reader.telling.is_empty() {
                return;
            }
            let (_, write) = log.write_at(index).expect("it has a write's origin");
            // One that its leader didn't queue has no time of expiry.
            let mut at = Some(entry.expires).filter(|&it| Instant::default() < it && it < now);
            if index < first_len {
                // Its name may since have gone to another device, and only the wall clock dates it.
                commands.handle_gap(now);
                at = Some(latest_instant(write.time, clocks));
            }
            let slot = self.controllers.slot_of_logged(index, write.controller);
            match slot.zip(Attempt::of(index, &write)) {
                Some((slot, attempt)) if self.controllers[slot].config.repeats.tells_of_drops => {
                    tries.push((attempt, slot, at.unwrap_or(now), entry.expires));
                }
                Some(_) => {}
                None => commands.handle_gap(now),
            }
        }
        if !tries.is_empty() {
            commands.push_foreign_tries(tries);
        }
    }
}
