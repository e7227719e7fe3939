//! Whose reply it is, where replies carry no ids. [`Debts`](crate::device::Debts) has the rule.

use qgate_modbus::Frame;

use super::DeviceConnection;
use crate::codec::Codec;
use crate::device::Fit;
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
        if flight.bytes.end > self.stream.acknowledged
            || fit == Fit::None
            || fit < Fit::Exact && device.shapes.is_repeat(reply)
        {
            return false;
        }
        device.debts.meet(reply.unit);
        let fits = |unit, pdu: &[u8]| device.shapes.fit(dialect, unit, pdu, reply.pdu) > Fit::Odd;
        let debtor = device.debts.debtor(asked, reply.unit, fits);
        if fit == Fit::Odd {
            if debtor.is_none() {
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
        // An RTU frame starts with its unit's id, and a Modbus TCP header has zeros.
        let mark = if self.codec == Codec::Rtu { reply.unit } else { 0 };
        let ends_at = step.now.instant + device.settings.timeout;
        device.debts.await_silence(debtor, flight.job.pdu(), mark, ends_at);
        self.note_life(step, &flight);
        flight.finish_arrived(step, None);
        true
    }

    /// Gives the oldest request, which has timed out, the reply of the wrong size or address that
    /// came for it. Says whether it did.
    pub(super) fn take_odd_reply(&mut self, step: &mut Step<'_, Q>) -> bool {
        let unit = self.flights[0].job.unit();
        let Some(reply) = self.flights[0].odd_reply.take() else { return false };
        if step.device.debts.is_owing(unit) {
            if !self.flights[0].job.is_probe() {
                step.device.debts.ask_for_probe(unit);
            }
            return false;
        }
        let flight = self.flights.remove(0).expect("it has timed out");
        // A better reply may only be late.
        step.device.note_lost(&flight.job);
        step.device.shapes.note_habit(unit, flight.job.pdu(), &reply);
        step.note(Trouble::OddReply(unit));
        self.note_life(step, &flight);
        flight.finish_arrived(step, Some(&reply));
        true
    }
}
