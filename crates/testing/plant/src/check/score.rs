//! What each fault cost one cell.

use std::ops::Range;

use super::{Inquiry, Trace};
use crate::clock::{MILLISECOND, from_seconds};
use crate::logs::Outcome;
use crate::records::Sent;
use crate::report::{Fault, FaultScore, Harm, Loss};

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
            let mut harm = self.harm(&self.traces[during], &hit, fault);
            let polls = &self.evidence.lost_polls;
            let first_at = |ns| polls.partition_point(|poll| poll.0.scheduled_ns < ns);
            let end = first_at(from_seconds(fault.end).max(earliest_ns));
            for poll in &polls[first_at(earliest_ns)..end] {
                self.loss_of(&mut harm, &Trace::new(poll.0), &hit).polls_lost += 1;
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
            let loss = self.loss_of(&mut harm, trace, hit);
            loss.scheduled += u64::from(scheduled_ns >= from_seconds(fault.start));
            loss.lost += u64::from(trace.arrived_ns.is_none());
            loss.in_doubt += u64::from(trace.logged.is_some_and(|l| l.outcome == Outcome::InDoubt));
            if !self.is_on(trace, hit) {
                let times = &arrivals[usize::from(trace.sent.controller)];
                let next = times.get(times.partition_point(|&at_ns| at_ns < scheduled_ns));
                let gap_ns = next.map_or(from_seconds(fault.end), |&at_ns| at_ns) - scheduled_ns;
                harm.longest_gap_ms = harm.longest_gap_ms.max(gap_ns as f64 / MILLISECOND as f64);
            }
        }
        harm.outage_ms = self.longest_outage_ns(traces, hit) as f64 / MILLISECOND as f64;
        harm
    }

    /// The longest run of lost writes to one controller, from the fault's nodes or from the others.
    fn longest_outage_ns(&self, traces: &[Trace], hit: &[usize]) -> u64 {
        let mut began_ns = vec![[None; 2]; self.cell.controllers.len()];
        let outages = traces.iter().map(|trace| {
            let Sent { controller, scheduled_ns, .. } = trace.sent;
            let began_ns =
                &mut began_ns[usize::from(controller)][usize::from(self.is_on(trace, hit))];
            *began_ns = began_ns.or(Some(scheduled_ns)).filter(|_| trace.arrived_ns.is_none());
            began_ns.map_or(0, |began_ns| scheduled_ns - began_ns)
        });
        outages.max().unwrap_or(0)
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
