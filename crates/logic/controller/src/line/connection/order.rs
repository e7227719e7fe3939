//! Whose reply it is, where replies carry no ids. [`Debts`](crate::line::device::Debts) has the rule.

use qgate_modbus::function::sets_addresses;
use qgate_modbus::{Exception, Frame};

use super::DeviceConnection;
use super::sequels::Claim;
use crate::acknowledged::is_acknowledgement;
use crate::line::codec::Codec;
use crate::line::device::{Fit, Lead, PROMPT_PART, Withheld};
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::step::Step;
use crate::line::timing::ACK_POLL;

/// What has become known of a reply that may have been a copy.
pub(super) enum Verdict<'a> {
    /// The unit has answered a later request, and so owes no other.
    Own,
    /// This one has come after it.
    Better(&'a [u8]),
    Unknown,
}

impl DeviceConnection {
    /// Gives `reply` to the request in flight, or to nobody. Says whether it went to the request.
    pub(super) fn take_in_order(&mut self, step: &mut Step<'_>, reply: Frame<'_>) -> bool {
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
        let is_second_copy = self.pass_echo_check(step, reply, fit);
        let claim = self.sequels.claim(step, &self.flights[place].job, fit, reply);
        match claim {
            Claim::InFlight => {}
            Claim::Sequel => return false,
            _ => {
                self.keep_possible_sequel(step, place, claim, reply);
                return true;
            }
        }
        let (flight, device) = (&mut self.flights[place], &mut *step.device);
        device.debts.meet(reply.unit);
        if flight.job.is_write()
            && fit == Fit::Exact
            && device.owes_only_reads()
            && sets_addresses(reply.pdu[0])
        {
            device.debts.rule_out_unknown(asked);
        }
        let fits = |unit, pdu: &[u8]| device.shapes.fit(dialect, unit, pdu, reply.pdu) > Fit::Odd;
        let debtor = device.debts.debtor(asked, reply.unit, fits);
        if may_be_copy {
            // A unit that clamps to the value of the last write confirms with these very bytes.
            if debtor.is_none() && !device.debts.is_owing(asked) {
                if device.settings.answers_reads && !device.is_single_use() {
                    let wait = (device.settings.timeout / 2).max(device.speed.answer_patience());
                    flight.timeout_at = flight.timeout_at.min(step.now + wait);
                    flight.needs_proof = true;
                }
                flight.odd_reply = Some(reply.pdu.to_vec());
            }
            return false;
        }
        if fit == Fit::Odd {
            if debtor.is_none_or(|it| it == asked && device.debts.has_unknown(it)) {
                (flight.odd_reply, flight.needs_proof) = (Some(reply.pdu.to_vec()), false);
            }
            return false;
        }
        device.shapes.note_reply(reply, fit);
        let flight = self.flights.take(place);
        let now = step.now;
        let pace = device.speed.answer_patience().max(now.since(flight.sent_at));
        device.debts.note_reply(asked, now, pace, device.settings.timeout);
        let has_size = flight.job.is_probe() && Exception::of_reply(reply.pdu).is_none();
        let can_ask_again = has_size || !flight.job.is_probe() && device.settings.answers_reads;
        let is_proof = debtor.is_none() && !(can_ask_again && device.debts.take_doubt(asked));
        if debtor.is_none() && has_size && fit == Fit::Exact {
            device.debts.note_proof(asked, flight.job.pdu(), device.settings.probe_pdu());
        }
        if is_proof {
            device.debts.clear(asked);
            self.end_doubt(step, asked, Verdict::Own);
            let device = &mut *step.device;
            if device.probes_for_echo()
                && device.adapter.is_unknown()
                && reply.pdu == flight.job.pdu()
            {
                self.begin_echo_check(step, flight, reply.pdu, is_second_copy);
                return true;
            }
            self.note_answer(step, &flight, reply.pdu);
            flight.finish_arrived(step, Some(reply.pdu));
            return true;
        }
        self.unanswered.note_stray_reply(reply.pdu);
        match debtor {
            Some(other) if other != asked => device.note_lost(&flight.job),
            _ => device.debts.enter(asked, flight.job.pdu()),
        }
        // An exception, or a station's reply, is too much like what an earlier leader may be owed.
        // So is any reply that comes after a stall.
        let is_prompt_probe = has_size && !device.debts.has_ignored_probe(asked);
        let is_struck_off = debtor.is_none()
            || (is_prompt_probe || !device.debts.is_unsure(asked))
                && device.strike_off([reply.unit, asked], reply.pdu) == Some(asked);
        // Each such answer shortens the list, until one size is missing from it.
        if has_size && is_struck_off && fit == Fit::Exact && device.debts.hurry(asked) {
            self.shift.note_silence(device, &flight.job);
            self.note_life(step, &flight);
        } else {
            self.withhold(step, flight, debtor.unwrap_or(asked), reply);
        }
        true
    }

    /// Takes a reply that may be a sequel as well as that of the request at `place`.
    fn keep_possible_sequel(
        &mut self,
        step: &mut Step<'_>,
        place: usize,
        claim: Claim,
        reply: Frame<'_>,
    ) {
        let flight = &mut self.flights[place];
        if claim == Claim::Unproven && flight.odd_reply.is_none() {
            flight.needs_proof = step.device.can_vet_connections();
            let wait = if flight.needs_proof { ACK_POLL } else { step.settings().timeout / 2 };
            flight.timeout_at = flight.timeout_at.min(step.now + wait);
            flight.odd_reply = Some(reply.pdu.to_vec());
            return;
        }
        let flight = self.flights.take(place);
        let unit = flight.job.unit();
        match claim {
            Claim::Unchecked => {
                self.note_life(step, &flight);
                self.repeats.push(flight.job);
            }
            Claim::Uncheckable => {
                self.note_life(step, &flight);
                step.note(Trouble::Deferred(unit));
                flight.finish_arrived(step, None);
            }
            _ => {
                step.device.debts.enter(unit, flight.job.pdu());
                self.withhold(step, flight, unit, reply);
            }
        }
    }

    /// Ends `flight` without `reply`, which `debtor` may have owed.
    fn withhold(&mut self, step: &mut Step<'_>, flight: Flight, debtor: u8, reply: Frame<'_>) {
        self.end_doubt(step, flight.job.unit(), Verdict::Unknown);
        if flight.checks_echo {
            self.end_any_doubt(step, Verdict::Unknown);
        }
        let (device, job) = (&mut *step.device, &flight.job);
        let (now, timeout) = (step.now, device.settings.timeout);
        let withheld = Withheld {
            debtor,
            lead: Lead::of(job.pdu(), reply.pdu),
            was_probe: job.is_probe(),
            is_odd: flight.odd_reply.as_deref() == Some(reply.pdu),
            is_prompt: debtor == job.unit() && now <= flight.sent_at + timeout / PROMPT_PART,
            is_signed: reply.unit == job.unit(),
            rtu_unit: (self.codec == Codec::Rtu).then_some(reply.unit),
        };
        device.debts.await_silence(withheld, now, timeout);
        if is_acknowledgement(reply.pdu) {
            device.deferred.enter(now, &flight, None, timeout);
        }
        if matches!(job, Job::Poll(_)) {
            device.probe.note_withheld_poll(now, timeout);
        }
        self.shift.note_silence(device, job);
        self.note_life(step, &flight);
        flight.finish_arrived(step, None);
    }

    /// Gives the oldest request, which has timed out, the doubtful reply that came for it, unless
    /// its unit may have owed that. Says whether there was one.
    pub(super) fn take_odd_reply(&mut self, step: &mut Step<'_>) -> bool {
        let Some(reply) = self.flights[0].odd_reply.clone() else { return false };
        let flight = self.flights.take(0);
        let unit = flight.job.unit();
        if step.device.debts.is_owing(unit) {
            step.device.debts.enter(unit, flight.job.pdu());
            self.withhold(step, flight, unit, Frame { transaction: 0, unit, pdu: &reply });
            return true;
        }
        self.shift.note_silence(step.device, &flight.job);
        // A better reply may only be late.
        step.device.note_lost(&flight.job);
        let dialect = step.settings().dialect();
        if step.device.shapes.fit(dialect, unit, flight.job.pdu(), &reply) == Fit::Odd {
            step.device.shapes.note_habit(unit, flight.job.pdu(), &reply);
            step.note(Trouble::OddReply(unit));
        }
        self.note_life(step, &flight);
        match flight.needs_proof && self.doubted.is_none() {
            true => self.doubted = Some(Box::new(flight)),
            false => {
                step.device.debts.note_faint(unit);
                flight.finish_arrived(step, Some(&reply));
            }
        }
        true
    }

    /// Ends the doubted write, whichever unit it went to.
    pub(super) fn end_any_doubt(&mut self, step: &mut Step<'_>, verdict: Verdict<'_>) {
        if let Some(unit) = self.doubted.as_ref().map(|it| it.job.unit()) {
            if matches!(verdict, Verdict::Own) {
                step.device.debts.clear(unit);
            }
            self.end_doubt(step, unit, verdict);
        }
    }

    /// Ends the write whose reply may have been a copy, if there is one to `unit`.
    pub(super) fn end_doubt(&mut self, step: &mut Step<'_>, unit: u8, verdict: Verdict<'_>) {
        let Some(mut flight) = self.doubted.take_if(|it| it.job.unit() == unit) else { return };
        (self.echo_check, step.device.adapter.is_check_due) = (None, false);
        let kept = flight.odd_reply.take();
        let answer = match verdict {
            Verdict::Own => kept.as_deref(),
            // A rejection may have been its own, and what follows a slow command's confirmation.
            Verdict::Better(_) if kept.as_deref().and_then(Exception::of_reply).is_some() => None,
            Verdict::Better(reply) => Some(reply),
            Verdict::Unknown => None,
        };
        if answer.is_none() {
            self.unanswered_write = Some((unit, flight.bytes.end));
        }
        flight.finish_arrived(step, answer);
    }
}
