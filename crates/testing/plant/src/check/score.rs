//! What each fault cost one cell.

use std::ops::Range;

use super::{Inquiry, Rule, Trace};
use crate::clock::{MILLISECOND, SECOND, from_seconds};
use crate::kind::Kind;
use crate::logs::Outcome;
use crate::records::Sent;
use crate::report::{Fault, FaultScore, Harm, Loss};

/// The longest that one failed node may keep the others' stations from a controller, besides the
/// deadline. It allows for a hold of the default `transit_max_ms`, and for a station's timeout.
const OUTAGE_MAX_NS: u64 = 2 * SECOND;

impl Inquiry<'_> {
    pub(super) fn score_faults(&mut self) {
        let deadline_ns =
            u64::from(self.checker.scenario.spec.shape.write_deadline_ms()) * MILLISECOND;
        let mut explained = vec![false; self.traces.len()];
        for fault in self.checker.faults {
            let hit = self.nodes_hit_by(fault);
            if hit.is_empty() {
                continue;
            }
            // A fault also catches the writes that were under way when it began.
            let start_ns = from_seconds(fault.start);
            let earliest_ns = start_ns.saturating_sub(deadline_ns);
            let during = self.scheduled_between(earliest_ns, from_seconds(fault.end));
            explained[during.clone()].fill(true);
            let mut harm = self.harm(&self.traces[during.clone()], &hit, fault);
            let [survivors_ns, own_ns] = self.longest_outages_ns(&self.traces[during], &hit);
            harm.outage_ms = survivors_ns.max(own_ns) as f64 / MILLISECOND as f64;
            if survivors_ns > OUTAGE_MAX_NS + deadline_ns {
                self.check_outage(fault, survivors_ns);
            }
            for poll in self.polls_lost_between(earliest_ns, from_seconds(fault.end)) {
                self.loss_of(&mut harm, &poll, &hit).polls_lost += 1;
            }
            if let (Some([_, until]), 2) = (fault.disabled, hit.len()) {
                harm.alone = self.loss_alone(earliest_ns, from_seconds(until), &hit);
            }
            let (led, followed) = match self.leader_at(start_ns) {
                Some(leader) if !hit.contains(&leader) => (Harm::default(), harm),
                _ => (harm, Harm::default()),
            };
            self.report.faults.push(FaultScore { fault: fault.clone(), led, followed });
        }
        let outside = &mut self.report.times.outside_faults;
        for (trace, _) in self.traces.iter().zip(explained).filter(|(_, explained)| !explained) {
            outside.record(trace.arrived_us());
        }
        self.report.counts.lost_outside_faults = outside.never();
    }

    fn polls_lost_between(&self, from_ns: u64, until_ns: u64) -> impl Iterator<Item = Trace> {
        let polls = &self.evidence.lost_polls;
        let first_at = |ns| polls.partition_point(|poll| poll.0.scheduled_ns < ns);
        let range = first_at(from_ns)..first_at(until_ns.max(from_ns));
        polls[range].iter().map(|poll| Trace::new(poll.0))
    }

    /// What the stations lost that use the own address of the one node that wasn't `hit`.
    fn loss_alone(&self, from_ns: u64, until_ns: u64, hit: &[usize]) -> Loss {
        let is_there = |trace: &Trace| self.node_of(trace).is_some_and(|it| !hit.contains(&it));
        let polls = self.polls_lost_between(from_ns, until_ns).filter(is_there);
        let mut loss = Loss { polls_lost: polls.count() as u64, ..Loss::default() };
        let writes = self.traces[self.scheduled_between(from_ns, until_ns)].iter();
        writes.filter(|it| is_there(it)).for_each(|write| loss.count(write, from_ns));
        loss
    }

    fn check_outage(&mut self, fault: &Fault, outage_ns: u64) {
        let is_survivable = fault.known_kind().is_some_and(Kind::must_be_survived);
        let hit = self.nodes_hit_by(fault);
        let fells_another = |it: &Fault| {
            it.lasted.is_some_and(|[from, _]| fault.was_in_force_at(from))
                && self.nodes_hit_by(it).iter().any(|node| !hit.contains(node))
        };
        if is_survivable && hit.len() == 1 && !self.checker.faults.iter().any(fells_another) {
            let (Fault { kind, nodes, start, .. }, ms) = (fault, outage_ns / MILLISECOND);
            self.find(Rule::Outage, || {
                format!("for {ms} ms, in {kind} of {nodes:?} at {start:.3}")
            });
        }
    }

    /// The fault's nodes that are this cell's.
    pub(super) fn nodes_hit_by(&self, fault: &Fault) -> Vec<usize> {
        let is_hit = |&node: &usize| {
            let node = &self.checker.scenario.layout.nodes[node];
            fault.nodes.contains(&node.name) || fault.nodes.contains(&node.host)
        };
        self.cell.nodes.into_iter().filter(is_hit).collect()
    }

    pub(super) fn scheduled_between(&self, from_ns: u64, until_ns: u64) -> Range<usize> {
        let first_at = |ns| self.traces.partition_point(|trace| trace.sent.scheduled_ns < ns);
        first_at(from_ns)..first_at(until_ns.max(from_ns))
    }

    fn harm(&self, traces: &[Trace], hit: &[usize], fault: &Fault) -> Harm {
        let mut harm = Harm { cells: 1, ..Harm::default() };
        let mut arrivals = vec![Vec::new(); self.cell.controllers.len()];
        for trace in traces {
            arrivals[usize::from(trace.sent.controller)].extend(trace.arrived_ns);
        }
        arrivals.iter_mut().for_each(|times| times.sort_unstable());
        for trace in traces {
            let scheduled_ns = trace.sent.scheduled_ns;
            self.loss_of(&mut harm, trace, hit).count(trace, from_seconds(fault.start));
            if !self.is_on(trace, hit) {
                let times = &arrivals[usize::from(trace.sent.controller)];
                let next = times.get(times.partition_point(|&at_ns| at_ns < scheduled_ns));
                let gap_ns = next.map_or(from_seconds(fault.end), |&at_ns| at_ns) - scheduled_ns;
                harm.longest_gap_ms = harm.longest_gap_ms.max(gap_ns as f64 / MILLISECOND as f64);
            }
        }
        harm
    }

    /// The longest runs of lost writes to one controller: from other nodes, and from the fault's.
    fn longest_outages_ns(&self, traces: &[Trace], hit: &[usize]) -> [u64; 2] {
        let (mut began_ns, mut longest_ns) = (vec![[None; 2]; self.cell.controllers.len()], [0; 2]);
        for trace in traces {
            let Sent { controller, scheduled_ns, .. } = trace.sent;
            let side = usize::from(self.is_on(trace, hit));
            let began_ns = &mut began_ns[usize::from(controller)][side];
            *began_ns = began_ns.or(Some(scheduled_ns)).filter(|_| trace.arrived_ns.is_none());
            longest_ns[side] =
                longest_ns[side].max(scheduled_ns - began_ns.unwrap_or(scheduled_ns));
        }
        longest_ns
    }

    fn is_on(&self, trace: &Trace, nodes: &[usize]) -> bool {
        self.node_of(trace).is_some_and(|node| nodes.contains(&node))
    }

    fn loss_of<'h>(&self, harm: &'h mut Harm, trace: &Trace, hit: &[usize]) -> &'h mut Loss {
        if self.is_on(trace, hit) { &mut harm.own } else { &mut harm.survivors }
    }

    /// The node that logged the last write to arrive before `time_ns`.
    fn leader_at(&self, time_ns: u64) -> Option<usize> {
        let mut earlier = self.traces[self.scheduled_between(0, time_ns)].iter();
        let write = earlier.rfind(|trace| trace.arrived_ns.is_some_and(|at_ns| at_ns < time_ns))?;
        self.leader_of(write.logged?.index)
    }

    /// The node that appended a record.
    pub(super) fn leader_of(&self, index: u64) -> Option<usize> {
        let (_, chain) = self.evidence.logs.as_ref()?.longest()?;
        let (_, term) = chain.terms.iter().rfind(|(term_index, _)| *term_index < index)?;
        self.cell.nodes.into_iter().find(|&node| {
            let name = self.checker.scenario.layout.nodes[node].name.as_bytes();
            term.windows(name.len()).any(|window| window == name)
        })
    }
}

impl Loss {
    /// A write from before `start_ns` may be lost to the fault, but is no part of the load during it.
    fn count(&mut self, write: &Trace, start_ns: u64) {
        self.scheduled += u64::from(write.sent.scheduled_ns >= start_ns);
        self.lost += u64::from(write.arrived_ns.is_none());
        self.in_doubt += u64::from(write.logged.is_some_and(|it| it.outcome == Outcome::InDoubt));
    }
}
