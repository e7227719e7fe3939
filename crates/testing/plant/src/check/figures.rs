//! One cell's counts and times.

use super::Inquiry;
use crate::clock::{SECOND, to_seconds};
use crate::logs::Outcome;
use crate::records::Sent;
use crate::report::{CellFigures, Report, Second};

impl Inquiry<'_> {
    pub(super) fn measure(&mut self) {
        let (stations, controllers) = (&self.evidence.stations, &self.evidence.controllers);
        let Report { seconds, counts, times, timeline, cells, .. } = &mut self.report;
        *seconds = to_seconds(stations.end_ns.saturating_sub(stations.start_ns));
        for trace in &self.traces {
            let (sent, arrived_us) = (&trace.sent, trace.arrived_us());
            let (was_sent, answered) = (sent.fate != Sent::UNSENT, sent.fate == Sent::ANSWERED);
            times.from_schedule.record(arrived_us);
            times.round_trip.record(answered.then_some(sent.answer_us));
            if was_sent {
                times.from_send.record(arrived_us.map(|us| us.saturating_sub(sent.send_us)));
                times.generator_lateness.record(Some(sent.send_us));
            }
            if let Some(waited_us) = trace.logged.and_then(|logged| logged.waited_us) {
                times.in_gate.record(Some(waited_us));
            }
            counts.unsent += u64::from(!was_sent);
            counts.answered += u64::from(answered);
            match trace.logged.map(|logged| logged.outcome) {
                Some(Outcome::Forwarded) => counts.forwarded += 1,
                Some(Outcome::Dropped) => counts.dropped += 1,
                Some(Outcome::InDoubt) => counts.in_doubt += 1,
                None if was_sent && self.evidence.logs.is_some() => counts.unlogged += 1,
                Some(Outcome::Pending) | None => {}
            }
            let second = ((sent.scheduled_ns - stations.start_ns) / SECOND) as usize;
            timeline.resize(timeline.len().max(second + 1), Second::default());
            let second = &mut timeline[second];
            second.scheduled += 1;
            second.lost += u64::from(arrived_us.is_none());
            second.slowest_us = second.slowest_us.max(arrived_us.unwrap_or(0));
        }
        (counts.scheduled, counts.lost) =
            (times.from_schedule.count(), times.from_schedule.never());
        counts.received = counts.scheduled - counts.lost;
        counts.disconnections = stations.disconnections;
        counts.requests_served = controllers.requests;
        times.screen_round_trip.merge(&self.evidence.clients.screen_round_trip);
        times.poll_round_trip.merge(&stations.poll_round_trip);
        if let Some((_, chain)) = self.evidence.logs.as_ref().and_then(|logs| logs.longest()) {
            let indexes = self.traces.iter().filter_map(|trace| Some(trace.logged?.index));
            let during = indexes.clone().min().unwrap_or(0)..indexes.max().unwrap_or(0);
            let terms = chain.terms.iter().filter(|(index, _)| during.contains(index));
            (counts.leader_changes, counts.cells_with_logs) = (terms.count() as u64, 1);
        }
        cells.push(CellFigures {
            name: self.cell.name.clone(),
            scheduled: counts.scheduled,
            lost: counts.lost,
            p999_ms: times.from_schedule.quantile_ms(0.999),
            busiest_controller: to_seconds(controllers.busiest_ns) / seconds.max(1e-9),
            busiest_requests_per_second: controllers.busiest_requests as f64 / seconds.max(1e-9),
            connections_peak: controllers.connections_peak,
        });
    }
}
