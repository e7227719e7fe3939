//! The writes whose fate this process doesn't know: those that it inherits, and those that stall.
//!
//! Such a write is never sent again. It [holds](super::holds) its controller until it's known to
//! be over, and is called in doubt if no outcome turns up.

use qgate_chain::{DropReason, Outcome, Outcomes, Record, Summary, WriteRef};
use qgate_consensus::{Consensus, Instant, Log, PEERS, Progress};
use qgate_device::{Cause, Device, Hold, Supersedes, Transit};

use super::Egress;
use super::marks::mark_in;
use crate::gate::addresses::Source;
use crate::host::Host;
use crate::wire::UnansweredWrite;

impl Egress {
    /// Has the peers, and this node's next process, hold a controller for a write that may lie in a stalled path.
    pub(crate) fn handle_stalled(&mut self, host: &mut Host, write: WriteRef) {
        host.journal.note(self.cell, write, Progress::Settled(Outcome::InDoubt));
        host.advance_soon();
        self.retell(PEERS);
    }

    pub(crate) fn handle_handshake(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        slot: usize,
        began_at: Instant,
        proof: Supersedes,
    ) {
        let log = consensus.log();
        let Device { config, holds, same_port_from, .. } = &mut self.controllers[slot];
        let chain = consensus.tip().unwrap_or(log.applied());
        // Earlier writes went to another address.
        let moved_at = chain.destination(&config.device).map_or(0, |it| it.since);
        let shared_since = Source::in_use_since(chain, &config.device).map(|it| it.max(moved_at));
        let ended = match (proof, shared_since) {
            (Supersedes::OwnConnections, _) => holds.end_own(),
            (Supersedes::AllConnections, None) => return,
            // Only a leader's log shows whether a peer has stopped using the source address.
            (_, Some(since)) => {
                let from = (since + 1).max(*same_port_from);
                let ended = holds.end_shared(began_at, from, consensus.is_leader());
                if consensus.is_leader() && holds.prove_unanswered(from) {
                    self.retell(PEERS);
                }
                ended
            }
        };
        for hold in ended.iter().filter(|hold| hold.cause == Cause::StalledHere) {
            let unit = hold.unit.expect("its permit gave the unit");
            self.controllers[slot].holds.end_proved(hold.write, unit);
            self.retell(PEERS);
        }
        self.doubt_ended_holds(host, log, slot, ended);
    }

    /// Takes a peer's word, which can be older than the write's outcome. Nothing would end that hold.
    pub(in crate::gate) fn handle_unanswered(
        &mut self,
        host: &mut Host,
        log: &Log,
        told: UnansweredWrite,
    ) {
        let is_settled = log.has_final_outcome(told.write)
            || self.outcomes.get(told.write).is_some_and(|outcome| outcome.is_final());
        let Some(slot) = self.controllers.slot_of_device(told.device) else { return };
        let Device { config, holds, .. } = &mut self.controllers[slot];
        let UnansweredWrite { write, unit, .. } = told;
        match told.transit {
            Transit::Unsuspected => holds.note_unanswered(write, unit),
            Transit::Stalled { .. } if is_settled => {}
            Transit::Stalled { remaining_us } => {
                holds.add(Hold::told(host.instant(), write, unit, remaining_us, config));
                host.advance_soon();
            }
            Transit::Over => {
                let ended = holds.end_proved(write, unit);
                self.doubt_ended_holds(host, log, slot, ended);
            }
        }
    }

    /// Asks a controller's new line for the reads that an earlier one may not have seen answered.
    ///
    /// After a restart of all three nodes, only the chain's summary knows of a write that is sealed.
    /// It has only the controller's name, which under another list may have meant any of them.
    pub(crate) fn recall_unanswered(&mut self, log: &Log, slot: usize) {
        let name = self.controllers[slot].config.name.clone();
        for unread in log.applied().unread().filter(|it| log.write_at(it.write.index).is_none()) {
            let layout = log.applied().layout_at(unread.write.index);
            let sure_slot = layout.and_then(|it| self.controllers.slot_under(it, &name));
            if sure_slot.is_none() || unread.is_for(&name) {
                self.controllers[slot].holds.note_unanswered(unread.write, unread.unit);
            }
        }
    }

    /// Learns what an earlier process of this node knew when it died.
    pub(crate) fn recall(&mut self, log: &Log, notes: &[(WriteRef, Progress)]) {
        // It may have run another release or another plant file, and so have used other ports.
        self.controllers.iter_mut().for_each(|it| it.same_port_from = log.len());
        for &(write, ref progress) in notes {
            let expires = log.expires_at(write.index);
            match progress {
                Progress::Queued => {
                    self.learn(log, write, Outcome::Dropped(DropReason::LeaderLost), true)
                }
                // Its path may have stalled, and the peers may not have heard so.
                Progress::Sending | Progress::Settled(Outcome::InDoubt) => {
                    self.outcomes.doubt_from(expires + self.controllers.transit_max(), write)
                }
                Progress::Settled(outcome) => self.learn(log, write, outcome.borrowed(), true),
                Progress::Marked(outcome, lateness) => {
                    self.outcomes.marks.learn(write, Some(*lateness));
                    self.learn(log, write, outcome.borrowed(), true);
                }
            }
        }
        // The memo is short, and a new leader may replace the outcomes that aren't committed.
        let write_at = |index| {
            let write = log.get(index).map(|entry| WriteRef { index, tag: entry.hash.tag() });
            write.or_else(|| log.applied().open().find(|it| it.index == index))
        };
        for entry in log.since(log.commit_len()) {
            for (index, outcome) in Outcomes::of_valid(entry.body).into_iter().flatten() {
                if let Some(write) = write_at(index).filter(|_| outcome.is_final()) {
                    self.learn(log, write, outcome, true);
                }
            }
            if let Some((index, lateness)) = mark_in(entry.record())
                && let Some(write) = write_at(index)
            {
                self.outcomes.marks.learn(write, Some(lateness));
            }
        }
    }

    /// Notes that committed records may be lost. A write that this node's chain lacks may then have
    /// been forwarded under such a record, whatever became of it here.
    pub(in crate::gate) fn handle_possible_loss(&mut self, now: Instant, log: &Log) {
        self.outcomes.doubt_drops_from(log.commit_len());
        self.deferred.clear();
        self.repeats.handle_possible_loss(now);
    }

    /// Holds back each controller that an earlier leader may have sent to.
    pub(crate) fn handle_elected(&mut self, host: &mut Host, consensus: &Consensus) {
        self.terms_led.retain(|&term| term >= consensus.log().applied().term());
        self.terms_led.push(consensus.term());
        self.controllers.iter_mut().for_each(|it| it.holds.handle_elected());
        // A line that is already connected must hear that it has been taken over.
        self.controllers.attend_all(host);
        self.inherit(host, consensus, |_| true);
    }

    /// On a leader, puts a hold on each chosen slot that an earlier term's open write may be for.
    pub(super) fn inherit(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        is_chosen: impl Fn(usize) -> bool,
    ) {
        let (Some(tip), Some(first)) = (consensus.tip(), consensus.term_start()) else { return };
        let log = consensus.log();
        let forwarded = self.forwarded_since_restart(log, tip);
        for write in tip.open().take_while(|write| write.index < first) {
            if let Some(outcome) = self.outcomes.get(write) {
                self.controllers.resolve(log, write.index, &outcome);
                continue;
            }
            let appender = consensus.appender_of(write.index);
            let is_leased = consensus.lease_for(write.index) == appender;
            let cause = Cause::Inherited { appender, is_leased };
            let record = log.write_at(write.index).map(|(_, record)| record);
            // Without its record, or under another list of controllers, it may be for any device.
            let target = record.and_then(|it| {
                Some((
                    self.controllers.slot_under(tip.layout_at(write.index)?, it.controller)?,
                    it.unit,
                ))
            });
            let mut expires = log.expires_at(write.index);
            if let Some((slot, _)) = target {
                expires = expires.min(host.instant() + self.controllers[slot].config.deadline);
                // A later leader's hold for it has ended, so it can no longer arrive.
                if forwarded.get(slot).is_some_and(|&term| term > log.term_at(write.index)) {
                    self.outcomes.doubt_from(expires + host.timing.doubt_delay(), write);
                    continue;
                }
            } else if let Some(it) = record
                && let Some(likely) = self.controllers.slot_of_logged(write.index, it.controller)
            {
                self.controllers[likely].holds.note_unanswered(write, it.unit);
            }
            let mut over_at = expires;
            for slot in
                self.controllers.slots().filter(|&it| target.is_none_or(|(its, _)| its == it))
            {
                let Device { config, holds, .. } = &mut self.controllers[slot];
                let hold = Hold::new(write, target.map(|(_, unit)| unit), expires, cause, config);
                over_at = over_at.max(hold.over_at);
                if is_chosen(slot) {
                    holds.add(hold);
                }
            }
            self.outcomes.doubt_from(over_at + host.timing.doubt_delay(), write);
        }
        host.advance_soon();
    }

    /// By slot, the latest term with a forwarded write. It is empty unless a write from before this
    /// process began is still open, whose hold no handshake of this process would end.
    fn forwarded_since_restart(&self, log: &Log, tip: &Summary) -> Vec<Option<u64>> {
        let began = self.controllers.slots().map(|it| self.controllers[it].same_port_from).max();
        let Some(oldest) = tip.open().next().filter(|it| Some(it.index) < began) else {
            return Vec::new();
        };
        let mut terms = vec![None; self.controllers.slots().len()];
        let lists = log.since(oldest.index).filter_map(|entry| Outcomes::of_valid(entry.body));
        for (index, outcome) in lists.flatten() {
            if matches!(outcome, Outcome::Forwarded { .. })
                && let Some(((_, write), layout)) = log.write_at(index).zip(tip.layout_at(index))
                && let Some(slot) = self.controllers.slot_under(layout, write.controller)
            {
                terms[slot] = terms[slot].max(log.term_at(index));
            }
        }
        terms
    }

    /// Calls in doubt the writes whose holds have ended with no outcome known.
    pub(super) fn doubt_ended_holds(
        &mut self,
        host: &Host,
        log: &Log,
        slot: usize,
        ended: Vec<Hold>,
    ) {
        for Hold { write, unit, expires, cause, .. } in ended {
            self.controllers[slot].queue.wake();
            match cause {
                Cause::StalledHere if self.is_on_a_sound_line(write) => {
                    self.doubt_later(host, write)
                }
                Cause::StalledHere => {
                    self.repeats.learn_outcome(log, write, Outcome::InDoubt);
                    self.outcomes.learn(log, write, Outcome::InDoubt, true);
                }
                // A write whose device is unknown holds other controllers too.
                _ if unit.is_none() || log.write_at(write.index).is_none() => {}
                _ => self.outcomes.doubt_from(expires + host.timing.doubt_delay(), write),
            }
        }
    }

    /// Whether a connection of this process still carries `write` over a path that works, and so
    /// will soon tell its fate.
    pub(super) fn is_on_a_sound_line(&self, write: WriteRef) -> bool {
        let mut all = self.controllers.slots().map(|slot| &self.controllers[slot]);
        all.any(|it| it.queue.is_in_flight(write) && !it.reach.is_down())
    }

    /// Looks at such a write again in a while, since the path may yet turn out to be cut.
    pub(super) fn doubt_later(&mut self, host: &Host, write: WriteRef) {
        self.outcomes.doubt_from(host.instant() + host.timing.doubt_delay(), write);
    }

    /// Whether a later leader has forwarded a write to the controller of the one at `index`.
    pub(in crate::gate) fn was_overtaken(&self, log: &Log, index: u64) -> bool {
        let slot_at = |at| self.controllers.slot_of_logged(at, log.write_at(at)?.1.controller);
        let Some(slot) = slot_at(index) else { return true };
        let is_rival =
            |other| log.term_at(other) > log.term_at(index) && slot_at(other) == Some(slot);
        let was_sent = |outcome: Outcome<&[u8]>| !matches!(outcome, Outcome::Dropped(_));
        (index..).zip(log.since(index)).any(|(at, entry)| match entry.record() {
            Record::Outcomes(mut list) => list.any(|(of, it)| was_sent(it) && is_rival(of)),
            Record::Write(_) => {
                let known = self.outcomes.get(WriteRef { index: at, tag: entry.hash.tag() });
                known.is_some_and(was_sent) && is_rival(at)
            }
            _ => false,
        })
    }
}
