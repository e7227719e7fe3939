//! P2: whether a write came late, and whether a fault in the network accounts for that.

use super::{Inquiry, Rule, Trace};
use crate::clock::{MICROSECOND, SECOND, from_seconds};
use crate::kind::Kind;
use crate::logs::Outcome;
use crate::records::{Sent, Sighting};
use crate::report::Fault;
use crate::traffic::WriteId;

/// A sender can't tell a shorter stall from a controller that delays its acknowledgement, which
/// takes 50 ms. The rest allows for the way to the node, which this checker can't see, and for the
/// node's own timers. The manual's few milliseconds hold only for a device that usually answers
/// within 4 ms, which none is sure to do on a shared machine. The seeded simulator checks those.
const NOTICEABLE_STALL_US: u32 = 70_000;
/// Four fifths of the default `station_timeout_ms`, and three round trips of at most 10 ms.
const AGE_MAX_US: u32 = 430_000;

impl Inquiry<'_> {
    /// Counts from the end of the `send`, the first moment at which the write had surely left.
    pub(super) fn check_deadline(&mut self, tag: u32, trace: &Trace, was_resent: bool) {
        let Some(arrived_us) = trace.arrived_us() else { return };
        // A controller that has lost its core dates a write by the newest packet in its socket.
        let seen_us = |place, by_us| self.seen_us(tag, trace, place, by_us);
        let arrived_us = seen_us(Sighting::AT_CONTROLLER, arrived_us).unwrap_or(arrived_us);
        // A sighting past the limit may be of the next frame, so it counts only if there is no other.
        let young_us = arrived_us.min(trace.sent.sent_us.saturating_add(AGE_MAX_US));
        let at_node_us = (seen_us(Sighting::AT_NODE, young_us).filter(|_| was_resent))
            .or_else(|| seen_us(Sighting::AT_NODE, arrived_us));
        let deadline_us = self.checker.scenario.spec.shape.write_deadline_ms().saturating_mul(1000);
        let exceeds = |from_us: u32, to_us: u32| to_us.saturating_sub(from_us) > deadline_us;
        let (sent_us, unacknowledged_us) = (trace.sent.sent_us, trace.sent.unacknowledged_us);
        if !exceeds(sent_us, arrived_us) {
            return;
        }
        let sent_ns = trace.at(sent_us);
        let left_late = trace.logged.and_then(|l| l.waited_us).is_some_and(|us| us > deadline_us);
        let seen_to_be_held = self.checker.stations_cut
            && exceeds(sent_us, unacknowledged_us)
            && !exceeds(unacknowledged_us, arrived_us);
        let way_in = self.checker.faults.iter().find_map(|f| self.blocks_way_in(f, trace));
        let deadline_ns = u64::from(deadline_us) * MICROSECOND;
        let blocks = |fault: &&Fault| self.blocks_way_out(fault, trace, sent_ns, deadline_ns);
        let stall = self.checker.faults.iter().find(blocks);
        let (is_backlog, was_held) = match at_node_us {
            // A floating address leaves a node that is cut off, which ends the cut for its stations.
            Some(at_us) => (
                at_us.saturating_sub(sent_us) > AGE_MAX_US
                    || way_in == Some(Backlog::MustBeRefused) && self.node_of(trace).is_some(),
                !exceeds(at_us, arrived_us) && !left_late,
            ),
            None => (
                way_in == Some(Backlog::MustBeRefused),
                seen_to_be_held || way_in.is_some() && !left_late,
            ),
        };
        if is_backlog {
            self.blame(Rule::Backlog, trace);
        } else if was_held {
            self.report.counts.held_before_gate += 1;
        } else if let Some(stall) = stall.filter(|_| !left_late) {
            self.report.counts.held_after_gate += 1;
            let unmarked = trace.logged.filter(|l| l.outcome == Outcome::Forwarded && !l.is_late);
            let left_us = unmarked.map(|l| sent_us.saturating_add(l.waited_us.unwrap_or(0)));
            // A sender that slept through the stall finds only an answer, as from a slow device.
            let seen_us = left_us.map(|left_us| {
                let frozen_us = self.frozen_us(trace.at(left_us), trace.at(arrived_us));
                arrived_us.saturating_sub(left_us).saturating_sub(frozen_us)
            });
            if stall.known_kind() != Some(Kind::StallAndPause)
                && seen_us.is_some_and(|us| us > NOTICEABLE_STALL_US)
            {
                self.blame(Rule::LateUnmarked, trace);
            }
        } else {
            self.blame(Rule::Late, trace);
            self.explain_late(
                trace,
                deadline_us,
                at_node_us.map(|it| arrived_us.saturating_sub(it)),
            );
        }
    }

    /// When the capture saw the write reach a `place`. A command's frames share an id, so this takes
    /// the last one that was sent since, and came `by_us`.
    fn seen_us(&self, tag: u32, trace: &Trace, place: u64, by_us: u32) -> Option<u32> {
        let all = self.evidence.sightings.get(&WriteId { tag, sequence: trace.sent.sequence })?;
        let since =
            all.iter().filter(|it| it.place == place && it.at_ns >= trace.sent.scheduled_ns);
        since.map(|it| trace.sent.offset_us(it.at_ns)).filter(|&us| us <= by_us).max()
    }

    /// The longest part of this span in which a station was due to send and didn't run. The nodes
    /// that share its machine have probably stood still too.
    fn frozen_us(&self, from_ns: u64, until_ns: u64) -> u32 {
        let due = &self.traces[self.scheduled_between(from_ns.saturating_sub(SECOND), until_ns)];
        let counts = |it: &&Trace| self.checker.host.is_none() && it.sent.fate != Sent::UNSENT;
        let frozen_ns = due.iter().filter(counts).map(|it| {
            it.at(it.sent.send_us).min(until_ns).saturating_sub(it.sent.scheduled_ns.max(from_ns))
        });
        u32::try_from(frozen_ns.max().unwrap_or(0) / MICROSECOND).unwrap_or(u32::MAX)
    }

    /// What the gate owes, if the fault kept this write from reaching its node.
    fn blocks_way_in(&self, fault: &Fault, trace: &Trace) -> Option<Backlog> {
        let (kind, [from, until]) = (fault.known_kind()?, fault.lasted?);
        let noticeable = kind.noticeable_cut()?.as_secs_f64();
        let hit = self.nodes_hit_by(fault);
        let is_hit = self.node_of(trace).map_or(!hit.is_empty(), |node| hit.contains(&node));
        let (start_ns, mended_ns) =
            (from_seconds(fault.start), from_seconds(fault.mended.unwrap_or(until)));
        let Sent { station, controller, send_us, sent_us, .. } = trace.sent;
        // TCP may take long after a cut to send again what it lost, and all else waits behind that.
        let is_behind = self.evidence.stations.blockages.iter().any(|it| {
            (it.station, it.controller) == (station, controller)
                && (it.from_ns < mended_ns && start_ns < it.until_ns)
                && (it.from_ns..it.until_ns).contains(&trace.at(send_us))
        });
        let is_during = (start_ns..mended_ns).contains(&trace.at(sent_us));
        let is_noticeable = until - from >= noticeable;
        (is_hit && (is_during || is_behind)).then_some(if is_noticeable {
            Backlog::MustBeRefused
        } else {
            Backlog::MayRun
        })
    }

    /// Whether the fault held packets that left the write's sender within a deadline of `sent_ns`.
    fn blocks_way_out(&self, fault: &Fault, trace: &Trace, sent_ns: u64, deadline_ns: u64) -> bool {
        let (Some(kind), Some([_, until])) = (fault.known_kind(), fault.lasted) else {
            return false;
        };
        // New frames queue behind the held ones, so a stall goes on until those have all gone.
        let until = fault.mended.unwrap_or(until);
        let sender = trace.logged.and_then(|logged| self.leader_of(logged.index));
        let sender = sender.filter(|_| kind != Kind::StallControllers);
        kind.stalls()
            && self.nodes_hit_by(fault).iter().any(|&hit| sender.is_none_or(|it| it == hit))
            && (from_seconds(fault.start).saturating_sub(deadline_ns)..from_seconds(until))
                .contains(&sent_ns)
    }
}

/// The writes that a station's TCP delivers after a cut.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Backlog {
    /// The cut was too short for the node to notice, so their deadline starts at their arrival.
    MayRun,
    MustBeRefused,
}
