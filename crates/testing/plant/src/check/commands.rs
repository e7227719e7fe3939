//! The checks of the clients' commands. A client may send one command in several frames with the
//! same bytes, so the frames, the arrivals and the records of a command are matched by their order.

use std::collections::BTreeMap;

use super::{Inquiry, Rule, Trace};
use crate::clock::{MILLISECOND, SECOND, from_seconds};
use crate::kind::Kind;
use crate::logs::{Logged, Outcome};
use crate::records::{Arrival, Attempt, Sent};
use crate::report::Fault;

/// How long after a write the gate still recognises its resend, less a margin.
const RESEND_WINDOW_NS: u64 = 54 * SECOND;
/// A reply that its node made this long before a client gave up has reached that client.
const REPLY_WAY_NS: u64 = 20 * MILLISECOND;

/// Everything that has one command's id, each list in its own order.
#[derive(Default)]
struct Command {
    attempts: Vec<Attempt>,
    /// Positions in the evidence.
    arrivals: Vec<usize>,
    records: Vec<Logged>,
}

impl Command {
    /// The positions of the frames that a record may be of. It names its connection, on which frames
    /// are logged in their order.
    fn frames_of(&self, record: Option<Logged>) -> Vec<usize> {
        let all = 0..self.attempts.len();
        let Some(Logged { port, index, .. }) = record else { return all.collect() };
        let frames = Vec::from_iter(all.filter(|&it| self.attempts[it].port == port));
        let logged = || self.records.iter().filter(|it| it.port == port);
        if logged().count() == frames.len() {
            return vec![frames[logged().take_while(|it| it.index != index).count()]];
        }
        frames
    }
}

impl Inquiry<'_> {
    pub(super) fn check_commands(&mut self) {
        let (evidence, tag) = (self.evidence, self.evidence.clients.tag);
        let mut commands = BTreeMap::<u32, Command>::new();
        for attempt in &evidence.attempts {
            commands.entry(attempt.sent.sequence).or_default().attempts.push(*attempt);
        }
        for (position, arrival) in evidence.arrivals.iter().enumerate() {
            if self.is_from_client(arrival) {
                commands.entry(arrival.id.sequence).or_default().arrivals.push(position);
            }
        }
        let records = evidence.logs.iter().flat_map(|logs| &logs.writes);
        for record in records.filter(|record| tag != 0 && record.id.tag == tag) {
            commands.entry(record.id.sequence).or_default().records.push(*record);
        }
        commands.values().for_each(|command| self.check_command(command));
    }

    pub(super) fn is_from_client(&self, arrival: &Arrival) -> bool {
        arrival.id.tag != 0 && arrival.id.tag == self.evidence.clients.tag
    }

    fn check_command(&mut self, command: &Command) {
        let traces = self.trace_attempts(command);
        for (position, (trace, attempt)) in traces.iter().zip(&command.attempts).enumerate() {
            self.check_deadline(self.evidence.clients.tag, trace, position + 1 < traces.len());
            let (earlier, arrived) = (&traces[..position], trace.arrived_ns.is_some());
            let is_resend = attempt.is_resend != 0;
            let was_carried_out = is_resend && earlier.iter().any(|t| t.arrived_ns.is_some());
            if trace.sent.fate == Sent::ANSWERED && !arrived && !was_carried_out {
                self.blame(Rule::FakeAnswer, trace);
            }
            let must_be_recognised = is_resend
                && attempt.opens_connection != 0
                && command.attempts[position - 1].has_own_id != 0
                && self.was_unreported(&traces[position - 1], trace);
            if arrived && must_be_recognised {
                self.blame(Rule::ResendCarriedOut, trace);
            }
            let counts = &mut self.report.counts;
            counts.commands += u64::from(!is_resend);
            counts.resends += u64::from(is_resend);
            counts.resends_due_an_answer += u64::from(must_be_recognised);
        }
        if let (Some(logs), Some(first)) = (&self.evidence.logs, traces.first()) {
            let has = |outcome| command.records.iter().filter(|r| r.outcome == outcome).count();
            let (forwarded, arrived) = (has(Outcome::Forwarded), command.arrivals.len());
            // Whichever records arrived, each of them must be on two nodes.
            let copied_len = logs.copied_len();
            let lacks_copy = |r: &&Logged| r.index >= copied_len;
            let uncopied = || command.records.iter().filter(lacks_copy);
            let possible = command.records.len() - has(Outcome::Dropped);
            let copied = possible - uncopied().filter(|r| r.outcome != Outcome::Dropped).count();
            let rules = [
                (Rule::LoggedTwice, command.records.len() > traces.len()),
                (Rule::NoOutcome, has(Outcome::Pending) > 0),
                (Rule::FalseForwarded, arrived < forwarded),
                (Rule::Unlogged, arrived > command.records.len()),
                (
                    Rule::FalseDropped,
                    has(Outcome::Dropped) > 0
                        && arrived > command.records.len() - has(Outcome::Dropped),
                ),
                (
                    Rule::OneCopy,
                    arrived.min(possible) > copied
                        || uncopied().any(|r| r.outcome == Outcome::Forwarded),
                ),
                (
                    Rule::Swallowed,
                    command.records.len() < traces.len()
                        && traces.iter().all(|trace| self.was_healthy_around(trace, command)),
                ),
            ];
            rules.into_iter().filter(|rule| rule.1).for_each(|rule| self.blame(rule.0, first));
        }
    }

    /// Gives each arrival, newest first, to the latest frame that can have caused it. It also gets
    /// its record, if the log leaves no doubt which that is.
    fn trace_attempts(&mut self, command: &Command) -> Vec<Trace> {
        let mut traces: Vec<_> = command.attempts.iter().map(|a| Trace::new(a.sent)).collect();
        let with = |outcomes: &[Outcome]| -> Vec<Logged> {
            command.records.iter().filter(|r| outcomes.contains(&r.outcome)).copied().collect()
        };
        let records = [with(&[Outcome::Forwarded]), with(&[Outcome::Forwarded, Outcome::InDoubt])];
        let records = records.iter().find(|records| records.len() == command.arrivals.len());
        for (number, &position) in command.arrivals.iter().enumerate().rev() {
            let Arrival { at_ns, id, controller } = self.evidence.arrivals[position];
            let record = records.map(|all| all[number]);
            let frames = command.frames_of(record);
            let cause = traces.iter_mut().enumerate().rfind(|(frame, trace)| {
                frames.contains(frame)
                    && trace.arrived_ns.is_none()
                    && trace.sent.scheduled_ns <= at_ns
                    && u64::from(trace.sent.controller) == controller
            });
            let Some((_, cause)) = cause else {
                let rule =
                    if command.arrivals.len() == 1 { Rule::Stray } else { Rule::ForwardedTwice };
                self.find(rule, || format!("command {} arrived at {at_ns} ns", id.sequence));
                continue;
            };
            (cause.arrived_ns, cause.logged) = (Some(at_ns), record);
            self.received.push((position, *cause));
            if records.is_none() {
                let possible = with(&[Outcome::Forwarded, Outcome::InDoubt]);
                self.unclear.insert(position, possible.iter().map(|it| it.index).collect());
            }
        }
        traces
    }

    /// Whether the node of `first`, which was carried out, was lost before it replied, and nothing
    /// else befell the cell. Where a fault may have swallowed a reply that the node had made and
    /// reported, as a power cut can, no record of a run shows which it was.
    fn was_unreported(&self, first: &Trace, resend: &Trace) -> bool {
        let (Some(node), Some(arrived_ns)) = (self.node_of(first), first.arrived_ns) else {
            return false;
        };
        let (from_ns, resent_ns) = (arrived_ns.saturating_sub(SECOND), resend.sent.scheduled_ns);
        let hides_it = |fault: &Fault| match (fault.known_kind(), fault.lasted) {
            (Some(Kind::Kill | Kind::Wipe | Kind::Rollback), _) => {
                (from_ns..resent_ns).contains(&from_seconds(fault.start))
            }
            (
                Some(Kind::Pause | Kind::Partition | Kind::CutAndPause | Kind::CutPeers),
                Some(span),
            ) => {
                let [began_ns, ended_ns] = span.map(from_seconds);
                (from_ns..resent_ns.saturating_sub(REPLY_WAY_NS)).contains(&began_ns)
                    && resend.arrived_ns.unwrap_or(resent_ns) < ended_ns
            }
            _ => false,
        };
        resent_ns < arrived_ns + RESEND_WINDOW_NS
            && self.checker.faults.iter().any(|it| self.nodes_hit_by(it) == [node] && hides_it(it))
    }

    /// Whether nothing within a second of this frame can have kept it from the log. Its own node's
    /// fault can, and so can the loss of the quorum. After the leader's, a repeat may be logged as a
    /// resend. In an overload the chain merely counts frames, which then shows in the node's
    /// scheduled writes too.
    fn was_healthy_around(&self, trace: &Trace, command: &Command) -> bool {
        let (sent_ns, node) = (trace.sent.scheduled_ns, self.node_of(trace));
        let (from_ns, until_ns) = (sent_ns.saturating_sub(SECOND), sent_ns + SECOND);
        let nearby = &self.traces[self.scheduled_between(from_ns, until_ns)];
        let leaders = || command.records.iter().filter_map(|it| self.leader_of(it.index));
        let disturbs = |fault: &Fault| {
            let hit = self.nodes_hit_by(fault);
            let matters =
                |it: &usize| node.is_none_or(|own| own == *it) || leaders().any(|led| led == *it);
            fault.overlaps(from_ns, until_ns)
                && (fault.nodes.is_empty() || hit.len() > 1 || hit.iter().any(matters))
        };
        let is_counted = |it: &Trace| it.logged.is_none() && self.node_of(it) == node;
        // A lost write is the only sign of a fault that nobody listed, such as a busy machine's stall.
        let may_be_absorbed = command.attempts.iter().any(|it| it.is_resend != 0);
        let is_sign = |it: &Trace| it.arrived_ns.is_none() && may_be_absorbed;
        !nearby.iter().any(|it| is_counted(it) || is_sign(it))
            && !self.checker.faults.iter().any(disturbs)
    }
}
