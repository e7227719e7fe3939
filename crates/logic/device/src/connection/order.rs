//! Whose reply it is, where replies carry no ids. [`Debts`](crate::device::Debts) has the rule.

use qgate_modbus::Frame;

use super::DeviceConnection;
use crate::codec::Codec;
use crate::device::Fit;
use crate::flight::{Flight, Job};
use crate::health::Trouble;
use crate::source::RequestSource;
use crate::step::Step;

impl<Q: RequestSource> DeviceConnection<Q> {
    /// Gives `reply` to the request in flight, or to nobody. Says whether it went to the request.
    pub(super) fn take_in_order(&mut self, step: &mut Step<'_, Q>, reply: Frame<'_>) -> bool {
        let Some(place) = self.flights.iter().position(|it| !it.is_broadcast) else { return false };
        self.stream.refresh_acknowledged(step.sockets);
        let (flight, device) = (&mut self.flights[place], &mut *step.device);
        let (asked, dialect) = (flight.job.unit(), device.settings.dialect());
        let fit = device.shapes.fit(dialect, asked, flight.job.pdu(), reply.pdu);
        let may_be_copy = fit < Fit::Exact && device.shapes.is_repeat(reply);
        if flight.bytes.end > self.stream.acknowledged
            || fit == Fit::None
            || fit == Fit::Odd && may_be_copy
        {
            return false;
        }
        device.debts.meet(reply.unit);
        let fits = |unit, pdu: &[u8]| device.shapes.fit(dialect, unit, pdu, reply.pdu) > Fit::Odd;
        let debtor = device.debts.debtor(asked, reply.unit, fits);
        if may_be_copy {
            // A unit that clamps to the value of the last write confirms with these very bytes.
            if debtor.is_none() && !device.debts.is_owing(asked) {
                let wait = (device.settings.timeout / 2).max(device.speed.answer_patience());
                flight.timeout_at = flight.timeout_at.min(step.now.instant + wait);
                flight.odd_reply = Some(reply.pdu.to_vec());
            }
            return false;
        }
        if fit == Fit::Odd {
            if debtor.is_none_or(|it| it == asked && device.debts.has_unknown(it)) {
                flight.odd_reply = Some(reply.pdu.to_vec());
            }
            return false;
        }
        device.shapes.note_reply(reply, fit);
        let flight = self.flights.remove(place).expect("it has just been found");
        let Some(debtor) = debtor else {
            device.debts.clear(asked);
            self.note_answer(step, &flight, reply.pdu);
            flight.finish_arrived(step, Some(reply.pdu));
            return true;
        };
        if debtor != asked {
            device.note_lost(&flight.job);
        }
        self.withhold(step, flight, debtor, reply.unit);
        true
    }

    /// Ends `flight` without the reply that bore the id `signed`, which `debtor` may have owed.
    fn withhold(&mut self, step: &mut Step<'_, Q>, flight: Flight<Q>, debtor: u8, signed: u8) {
        let (device, job) = (&mut *step.device, &flight.job);
        let rtu_unit = (self.codec == Codec::Rtu).then_some(signed);
        let (now, timeout) = (step.now.instant, device.settings.timeout);
        device.debts.await_silence(debtor, job.pdu(), rtu_unit, now, timeout);
        if matches!(job, Job::Poll(_)) {
            device.probe.note_withheld_poll(now, timeout);
        }
        self.note_life(step, &flight);
        flight.finish_arrived(step, None);
    }

    /// Gives the oldest request, which has timed out, the doubtful reply that came for it, unless
    /// its unit may have owed that. Says whether there was one.
    pub(super) fn take_odd_reply(&mut self, step: &mut Step<'_, Q>) -> bool {
        let unit = self.flights[0].job.unit();
        let Some(reply) = self.flights[0].odd_reply.take() else { return false };
        let flight = self.flights.remove(0).expect("it has timed out");
        if step.device.debts.is_owing(unit) {
            self.withhold(step, flight, unit, unit);
            return true;
        }
        // A better reply may only be late.
        step.device.note_lost(&flight.job);
        let dialect = step.settings().dialect();
        if step.device.shapes.fit(dialect, unit, flight.job.pdu(), &reply) == Fit::Odd {
            step.device.shapes.note_habit(unit, flight.job.pdu(), &reply);
            step.note(Trouble::OddReply(unit));
        }
        self.note_life(step, &flight);
        flight.finish_arrived(step, Some(&reply));
        true
    }
}
