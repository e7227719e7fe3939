//! Where a late write's time went. This explains a finding, and never excuses one.
//!
//! A record's time is on the clock of the station's own node, and is only an estimate of the
//! arrival. It's too late for a write that was read together with a newer request, and too early
//! if the node lost its core between reading the clock and the socket. The logged wait runs from
//! before the arrival until the write left, so the estimate is out by no more than that.

use std::ops::Range;

use super::{Inquiry, Trace};
use crate::clock::{MICROSECOND, SECOND};
use crate::kind::Kind;
use crate::report::Fault;

/// A node's clock is judged by the writes this close to a late one, on either side.
const NEARBY_NS: u64 = SECOND;
/// That many are enough, however high the load.
const NEARBY_WRITES_MAX: usize = 256;

/// How far to trust a record's time.
#[derive(Clone, Copy)]
enum Dating {
    Proven,
    AtFaceValue,
}

impl Inquiry<'_> {
    /// Counts a late write in the worst class that it may belong to.
    pub(super) fn explain_late(
        &mut self,
        trace: &Trace,
        deadline_us: u32,
        captured_us: Option<u32>,
    ) {
        self.report.late.marked += u64::from(trace.logged.is_some_and(|logged| logged.is_late));
        let waited_us = trace.logged.and_then(|logged| logged.waited_us);
        let Some(waited_us) = waited_us.filter(|&waited_us| waited_us <= deadline_us) else {
            self.report.late.left_late += 1;
            return;
        };
        let [at_most_us, likely_us] = [Dating::Proven, Dating::AtFaceValue]
            .map(|dating| captured_us.unwrap_or_else(|| self.arrival_to_receipt_us(trace, dating)));
        let late = &mut self.report.late;
        if at_most_us <= deadline_us {
            late.way_in += 1;
        } else {
            late.way_out += 1;
            late.way_out_doubted += u64::from(likely_us <= deadline_us);
            late.way_out_in_gate.record(Some(waited_us));
            late.way_out_from_arrival.record(Some(at_most_us));
        }
    }

    /// The most that can have passed from the arrival at the node to the controller's receipt.
    fn arrival_to_receipt_us(&self, trace: &Trace, dating: Dating) -> u32 {
        let from_send_us = trace.arrived_us().unwrap_or(0).saturating_sub(trace.sent.send_us);
        let way_in_us = trace.apparent_way_in_us(dating).zip(self.clock_lead_us(trace, dating));
        let way_in_us = way_in_us.map_or(0, |(apparent, lead)| apparent.start - lead);
        // A way in that ends after the receipt shows only that a clock can't be trusted.
        let way_in_us = u32::try_from(way_in_us).ok().filter(|&us| us <= from_send_us);
        from_send_us - way_in_us.unwrap_or(0)
    }

    /// The most by which the node's clock can have led the station's when it dated this write.
    ///
    /// No write arrives before it's sent, so each one nearby bounds the lead. The clock may drift
    /// or step, so the writes before and after are asked apart, and the weaker bound holds.
    fn clock_lead_us(&self, trace: &Trace, dating: Dating) -> Option<i64> {
        let node = self.node_of(trace)?;
        let (sent_ns, received_ns) = (trace.sent.scheduled_ns, trace.arrived_ns?);
        let (from_ns, until_ns) = (sent_ns.saturating_sub(NEARBY_NS), received_ns + NEARBY_NS);
        // A step there and back would show on neither side.
        let steps_clock = |fault: &Fault| {
            fault.known_kind() == Some(Kind::ClockStep)
                && fault.overlaps(from_ns, until_ns)
                && self.nodes_hit_by(fault).contains(&node)
        };
        if self.checker.faults.iter().any(steps_clock) {
            return None;
        }
        let least = |nearest_first: &mut dyn Iterator<Item = &Trace>| {
            nearest_first
                .filter(|other| self.node_of(other) == Some(node))
                .filter_map(|other| Some(other.apparent_way_in_us(dating)?.end))
                .take(NEARBY_WRITES_MAX)
                .min()
        };
        let before = self.traces[self.scheduled_between(from_ns, sent_ns)].iter().rev();
        let mut before = before.filter(|other| other.arrived_ns.is_some_and(|ns| ns < sent_ns));
        let mut after = self.traces[self.scheduled_between(received_ns, until_ns)].iter();
        Some(least(&mut before)?.max(least(&mut after)?))
    }
}

impl Trace {
    /// From the start of a forwarded write's send, by the station's clock, to the earliest and the
    /// latest that it can have arrived, by the node's.
    fn apparent_way_in_us(&self, dating: Dating) -> Option<Range<i64>> {
        let logged = self.logged?;
        let (waited_us, send_us) = (logged.waited_us?, self.at(self.sent.send_us) / MICROSECOND);
        let error_us = match dating {
            Dating::Proven => i64::from(waited_us),
            Dating::AtFaceValue => 0,
        };
        let estimate_us = logged.time_us - send_us as i64;
        Some(estimate_us - error_us..estimate_us + error_us)
    }
}
