//! The checks themselves.

use std::collections::BTreeSet;

use super::{CellLogs, Inquiry, Rule, Trace};
use crate::clock::{SECOND, from_seconds, to_seconds};
use crate::logs::{Outcome, Unread};
use crate::records::Sent;
use crate::report::Fault;

impl Inquiry<'_> {
    pub(super) fn check_promises(&mut self) {
        let evidence = self.evidence;
        if let Some(logs) = &evidence.logs {
            self.check_chains(logs);
            self.match_log(logs);
        }
        self.match_arrivals();
        self.check_commands();
        self.check_chain_order();
        self.check_source();
        let copied_len = evidence.logs.as_ref().map(CellLogs::copied_len);
        for sequence in 0..self.traces.len() {
            let trace = self.traces[sequence];
            self.check_deadline(evidence.stations.tag, &trace, false);
            if trace.sent.fate == Sent::ANSWERED && trace.arrived_ns.is_none() {
                self.blame(Rule::FakeAnswer, &trace);
            }
            if let Some(rule) = copied_len.and_then(|len| contradicts_log(&trace, len)) {
                self.blame(rule, &trace);
            }
            if self.is_doubted_needlessly(&trace) {
                self.blame(Rule::NeedlessDoubt, &trace);
            }
        }
        self.check_quorum();
        let wrong_answers = evidence.stations.wrong_answers + evidence.clients.wrong_answers;
        for (rule, count, what) in [
            (Rule::WrongAnswer, wrong_answers, "a wrong answer"),
            (Rule::StaleAnswer, evidence.clients.stale_answers, "a stale answer"),
            (Rule::Stray, evidence.controllers.malformed, "a malformed frame"),
        ] {
            (0..count).for_each(|_| self.find(rule, || what.to_owned()));
        }
    }

    /// A node that has passed an answer on amends the outcome, unless it is lost before it can.
    fn is_doubted_needlessly(&self, trace: &Trace) -> bool {
        let (sent_ns, node) = (trace.sent.scheduled_ns, self.node_of(trace));
        let is_in_force = |fault: &Fault| fault.overlaps(sent_ns, sent_ns + SECOND);
        // It can't tell anyone until the cell has got over the faults of that time.
        let calm_ns = self.checker.faults.iter().filter(|it| is_in_force(it)).map(|it| it.end);
        let calm_ns = calm_ns.map(from_seconds).fold(sent_ns, u64::max) + SECOND;
        let may_forget = |fault: &Fault| {
            fault.overlaps(sent_ns, calm_ns)
                && self.nodes_hit_by(fault).iter().any(|&hit| node.is_none_or(|own| own == hit))
        };
        trace.sent.fate == Sent::ANSWERED
            && trace.logged.is_some_and(|logged| logged.outcome == Outcome::InDoubt)
            && !self.checker.faults.iter().any(may_forget)
    }

    fn check_chains(&mut self, logs: &CellLogs) {
        let Some((reference, longest)) = logs.longest() else { return };
        let names = self.cell.nodes.map(|node| &self.checker.scenario.layout.nodes[node].name);
        for ((node, name), chain) in self.cell.nodes.iter().zip(names).zip(&logs.chains) {
            let is_on_node = |fault: &Fault| {
                self.nodes_hit_by(fault).contains(node)
                    && from_seconds(fault.end) >= self.evidence.stations.end_ns
            };
            let chain = match chain {
                Ok(chain) => chain,
                Err(Unread::OutOfReach) if self.checker.faults.iter().any(is_on_node) => {
                    self.report.counts.logs_out_of_reach += 1;
                    continue;
                }
                Err(reason) => {
                    self.find(Rule::Unreadable, || format!("on {name}, {reason}"));
                    continue;
                }
            };
            if let Some(damage) = &chain.damage {
                let index = chain.hashes.len();
                self.find(Rule::BrokenChain, || format!("on {name}, record {index} {damage}"));
            }
            if let Some(index) = chain.hashes.iter().zip(&longest.hashes).position(|(a, b)| a != b)
            {
                let other = names[reference];
                self.find(Rule::Fork, || format!("{name} and {other} differ from record {index}"));
            }
        }
    }

    /// Finds each write in the log, which may also hold those of other runs and clients.
    fn match_log(&mut self, logs: &CellLogs) {
        let Some((_, chain)) = logs.longest() else { return };
        for write in logs.writes.iter().filter(|w| w.id.tag == self.evidence.stations.tag) {
            let as_sent = |trace: &&mut Trace| {
                trace.sent.fate != Sent::UNSENT
                    && write.controller == Some(trace.sent.controller)
                    && chain.hashes.get(write.index as usize) == Some(&write.hash)
            };
            match self.traces.get_mut(write.id.sequence as usize).filter(as_sent) {
                Some(Trace { logged: logged @ None, .. }) => *logged = Some(*write),
                Some(&mut trace) => self.blame(Rule::LoggedTwice, &trace),
                None => self.find(Rule::Mislogged, || format!("record {}", write.index)),
            }
        }
    }

    fn match_arrivals(&mut self) {
        let (evidence, controllers) = (self.evidence, self.cell.controllers.len());
        let mut last_sequence = vec![[None; 256]; controllers];
        for (position, arrival) in evidence.arrivals.iter().enumerate() {
            if self.is_from_client(arrival) {
                continue;
            }
            let as_sent = |trace: &&mut Trace| {
                arrival.id.tag == evidence.stations.tag
                    && trace.sent.fate != Sent::UNSENT
                    && arrival.controller == u64::from(trace.sent.controller)
            };
            let trace = self.traces.get_mut(arrival.id.sequence as usize).filter(as_sent);
            let Some(trace) = trace else {
                let at = to_seconds(arrival.at_ns);
                self.find(Rule::Stray, || format!("{:?} arrived at {at:.6}", arrival.id));
                continue;
            };
            let is_repeat = trace.arrived_ns.is_some();
            trace.arrived_ns.get_or_insert(arrival.at_ns);
            let trace = *trace;
            if is_repeat {
                self.blame(Rule::ForwardedTwice, &trace);
                continue;
            }
            let controller = usize::from(trace.sent.controller);
            self.received.push((position, trace));
            let last = &mut last_sequence[controller][usize::from(trace.sent.station)];
            if last.replace(trace.sent.sequence) > Some(trace.sent.sequence) {
                self.blame(Rule::OutOfStationOrder, &trace);
            }
        }
    }

    fn check_chain_order(&mut self) {
        let mut received = std::mem::take(&mut self.received);
        received.sort_by_key(|(position, _)| *position);
        let mut last_index = vec![None; self.cell.controllers.len()];
        for (position, trace) in received {
            let last = &mut last_index[usize::from(trace.sent.controller)];
            // Of the records that it may have, it gets the first that keeps the order.
            let fitting = self.unclear.get(&position).and_then(|indexes| {
                indexes.iter().find(|&&index| Some(index) > *last).or(indexes.last()).copied()
            });
            let index = trace.logged.map(|logged| logged.index).or(fitting);
            if index.is_some_and(|index| last.replace(index) > Some(index)) {
                self.blame(Rule::OutOfChainOrder, &trace);
            }
        }
    }

    /// The order through a stall rests on the source address, so one write from another is a finding.
    fn check_source(&mut self) {
        let Some(source) = self.cell.source_address else { return };
        for (&sender, count) in &self.evidence.controllers.writes_from {
            if sender != source {
                self.find(Rule::WrongSource, || {
                    format!("{count} came from {sender}, not {source}")
                });
            }
        }
    }

    /// A write that is sent and received while two nodes can't flush was not flushed on two.
    fn check_quorum(&mut self) {
        let mut disabled = Vec::new();
        for fault in self.checker.faults {
            let span = fault.disabled.map(|times| times.map(from_seconds));
            disabled.extend(
                self.nodes_hit_by(fault).into_iter().filter_map(|node| Some((node, span?))),
            );
        }
        let pairs = disabled.iter().flat_map(|one| disabled.iter().map(move |other| (one, other)));
        let both = pairs.filter(|(one, other)| one.0 < other.0);
        let spans: BTreeSet<_> = both
            .map(|((_, one), (_, other))| (one[0].max(other[0]), one[1].min(other[1])))
            .collect();
        for (from_ns, until_ns) in spans {
            for sequence in self.scheduled_between(from_ns, until_ns) {
                let trace = self.traces[sequence];
                let was_sent =
                    trace.sent.fate != Sent::UNSENT && trace.at(trace.sent.send_us) < until_ns;
                self.report.counts.sent_without_quorum += u64::from(was_sent);
                if trace.arrived_ns.is_some_and(|at_ns| at_ns < until_ns) {
                    self.blame(Rule::NoQuorum, &trace);
                }
            }
        }
    }

    pub(super) fn find(&mut self, rule: Rule, example: impl FnOnce() -> String) {
        let finding = self.report.findings.entry(rule).or_default();
        finding.add(|| format!("{}: {}", self.cell.name, example()));
    }

    pub(super) fn blame(&mut self, rule: Rule, trace: &Trace) {
        let (checker, cell, sent, node) =
            (self.checker, self.cell, &trace.sent, self.node_of(trace));
        self.find(rule, || {
            let node = node.map_or("its address", |node| &checker.scenario.layout.nodes[node].name);
            let controller = &cell.controllers[usize::from(sent.controller)].name;
            let at = to_seconds(trace.at(sent.sent_us));
            let mut text =
                format!("write {} to {controller} through {node}, sent at {at:.6}", sent.sequence);
            if let Some(arrived_us) = trace.arrived_us() {
                let after_ms = f64::from(arrived_us.saturating_sub(sent.sent_us)) / 1000.0;
                text += &format!(", received {after_ms:.2} ms later");
            }
            if let Some(logged) = trace.logged {
                text += &format!(", record {} ({:?})", logged.index, logged.outcome);
                let way_ms = logged.time_us as f64 / 1000.0 - at * 1000.0;
                text += &format!(", at the node {way_ms:.2} ms after the send by its clock");
                if let Some(waited_us) = logged.waited_us {
                    text += &format!(
                        " and on its way {:.2} ms after that",
                        f64::from(waited_us) / 1000.0
                    );
                }
            }
            if let Some(fault) = checker.faults.iter().rfind(|f| f.start - 0.1 < at && at < f.end) {
                let after_ms = (at - fault.start) * 1000.0;
                text += &format!(", {after_ms:.1} ms into {} of {:?}", fault.kind, fault.nodes);
            }
            text
        });
    }
}

/// Compares a write's record with what its controller saw. Two nodes hold `copied_len` records.
///
/// The logs are read at the end, since reading them at each write would change the run. So only a
/// fault that takes unflushed data, or the check of the quorum, shows a write that left too soon.
fn contradicts_log(trace: &Trace, copied_len: u64) -> Option<Rule> {
    let arrived = trace.arrived_ns.is_some();
    let Some(logged) = trace.logged else { return arrived.then_some(Rule::Unlogged) };
    match logged.outcome {
        Outcome::Pending => Some(Rule::NoOutcome),
        Outcome::Forwarded if !arrived => Some(Rule::FalseForwarded),
        Outcome::Dropped if arrived => Some(Rule::FalseDropped),
        Outcome::Forwarded if trace.sent.fate == Sent::ANSWERED && !logged.is_confirmed => {
            Some(Rule::Mislogged)
        }
        _ => (arrived && logged.index >= copied_len).then_some(Rule::OneCopy),
    }
}
