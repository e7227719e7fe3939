//! Whose reply it is, where replies carry no ids. [`Debts`](crate::line::profile::Debts) has the rule.

use qgate_config::AfterException5;
use qgate_modbus::function::sets_addresses;
use qgate_modbus::{Access, Exception, Frame};

use super::DeviceConnection;
use crate::acknowledged::is_acknowledgement;
use crate::line::codec::Codec;
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::profile::{Fit, Lead, Profile, Withheld};
use crate::line::step::Step;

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
        let (flight, profile) = (&mut self.flights[place], &mut *step.profile);
        let (asked, dialect) = (flight.job.unit(), profile.settings.dialect());
        let fit = profile.shapes.fit(dialect, asked, flight.job.pdu(), reply.pdu);
        let may_be_copy = fit < Fit::Exact && profile.shapes.is_repeat(reply);
        if flight.bytes.end > self.stream.acknowledged
            || fit == Fit::None
            || fit == Fit::Odd && may_be_copy
        {
            return false;
        }
        profile.debts.meet(reply.unit);
        let fits = |unit, pdu: &[u8]| profile.shapes.fit(dialect, unit, pdu, reply.pdu) > Fit::Odd;
        // The chain has every earlier leader's writes, and no read's reply looks like a confirmation.
        if (profile.debts.has_unknown(asked) || profile.debts.is_unsure(asked))
            && fit == Fit::Exact
            && sets_addresses(reply.pdu[0])
            && !step.cell.details.owing_units.contains(&asked)
            && !profile.debts.requests(asked).any(|(unit, pdu)| fits(unit, pdu))
            && !profile.debts.rule_out_unknown(asked, flight.sent_at)
        {
            let flight = self.flights.take(place);
            self.note_answer(step, &flight, reply.pdu);
            flight.finish_arrived(step, Some(reply.pdu));
            return true;
        }
        let debtor = profile.debts.debtor(asked, reply.unit, fits);
        if may_be_copy {
            // A unit that clamps to the value of the last write confirms with these very bytes.
            if debtor.is_none() && !profile.debts.is_owing(asked) {
                if profile.settings.answers_reads && !profile.is_single_use() {
                    let wait = (profile.settings.timeout / 2).max(profile.speed.answer_patience());
                    flight.timeout_at = flight.timeout_at.min(step.now + wait);
                    flight.needs_proof = true;
                }
                flight.odd_reply = Some(reply.pdu.to_vec());
            }
            return false;
        }
        if fit == Fit::Odd {
            if debtor.is_none_or(|it| it == asked && profile.debts.has_unknown(it)) {
                (flight.odd_reply, flight.needs_proof) = (Some(reply.pdu.to_vec()), false);
            }
            return false;
        }
        // That write may have come in after the unit's probes, and then this one's own reply follows.
        // An exception 5 that an answer may follow is noted at once, which holds up the next write.
        let is_final = !is_acknowledgement(reply.pdu)
            || profile.settings.after_exception_5 == Some(AfterException5::Nothing);
        if flight.job.is_write()
            && is_final
            && !profile.debts.is_owing(asked)
            && profile.can_vet_connections()
            && step.cell.details.inherited_units.contains(&asked)
        {
            (flight.odd_reply, flight.needs_proof) = (Some(reply.pdu.to_vec()), true);
            flight.timeout_at = step.now;
            return true;
        }
        profile.shapes.note_reply(reply, fit);
        let flight = self.flights.take(place);
        let now = step.now;
        let pace = profile.speed.answer_patience().max(now.since(flight.sent_at));
        profile.debts.note_reply(asked, now, pace, profile.settings.timeout);
        let has_size = flight.job.is_probe() && Exception::of_reply(reply.pdu).is_none();
        let can_ask_again = has_size || !flight.job.is_probe() && profile.settings.answers_reads;
        let is_proof = debtor.is_none() && !(can_ask_again && profile.debts.take_doubt(asked));
        if debtor.is_none() && has_size && fit == Fit::Exact {
            profile.debts.note_proof(asked, flight.job.pdu(), profile.settings.probe_pdu());
        }
        if is_proof {
            profile.debts.clear(asked);
            self.end_doubt(step, asked, Verdict::Own);
            self.note_answer(step, &flight, reply.pdu);
            flight.finish_arrived(step, Some(reply.pdu));
            return true;
        }
        let is_same_read = matches!(flight.job, Job::Poll(_))
            && (reply.unit, fit, Exception::of_reply(reply.pdu)) == (asked, Fit::Exact, None)
            && profile.debts.serve_stuck(asked, flight.job.pdu(), |unit, pdu| {
                profile.settings.classify(pdu) != Ok(Access::Read)
                    || profile.shapes.fit(dialect, unit, pdu, reply.pdu) > Fit::Odd
            });
        self.unanswered.note_stray_reply(reply.pdu);
        match debtor {
            Some(other) if other != asked => profile.note_unsure(&flight.job),
            _ => profile.debts.enter(asked, flight.job.pdu()),
        }
        // An exception, or a station's reply, is too much like what an earlier leader may be owed.
        // So is any reply that comes after a stall.
        let is_prompt_probe = has_size && !profile.debts.has_ignored_probe(asked);
        let is_struck_off = debtor.is_none()
            || (is_prompt_probe || !profile.debts.is_unsure(asked))
                && profile.strike_off([reply.unit, asked], reply.pdu) == Some(asked);
        // Each such answer shortens the list, until one size is missing from it.
        if has_size && is_struck_off && fit == Fit::Exact && profile.debts.hurry(asked) {
            self.shift.note_silence(profile, &flight.job);
            self.note_life(step, &flight);
        } else if is_same_read {
            profile.units.note_answer(asked, flight.job.pdu());
            self.end_unproved(step, flight, Some(reply.pdu));
        } else {
            self.withhold(step, flight, debtor.unwrap_or(asked), reply);
        }
        true
    }

    /// Ends `flight` without `reply`, which `debtor` may have owed.
    fn withhold(&mut self, step: &mut Step<'_>, flight: Flight, debtor: u8, reply: Frame<'_>) {
        self.end_doubt(step, flight.job.unit(), Verdict::Unknown);
        let (profile, job) = (&mut *step.profile, &flight.job);
        let (now, timeout) = (step.now, profile.settings.timeout);
        let is_odd = flight.odd_reply.as_deref() == Some(reply.pdu);
        let withheld = Withheld {
            debtor,
            lead: if is_odd && job.is_probe() {
                Lead::Exception
            } else {
                Lead::of(job.pdu(), reply.pdu)
            },
            was_probe: job.is_probe(),
            is_signed: reply.unit == job.unit(),
            rtu_unit: (self.codec == Codec::Rtu).then_some(reply.unit),
        };
        profile.debts.await_silence(withheld, now, timeout);
        if is_acknowledgement(reply.pdu) {
            let Profile { slow_commands, settings, .. } = profile;
            slow_commands.note_exception(settings, now, (job.unit(), job.pdu()[0]), None);
        }
        if matches!(job, Job::Poll(_)) {
            profile.probe.note_withheld_poll(now, timeout);
            if profile.debts.is_stuck(job.unit()) && profile.settings.back_off_dead_units {
                profile.units.note_vain_poll(
                    job.unit(),
                    now,
                    2 * timeout,
                    step.device.queue.expired_writes,
                );
            }
        }
        self.end_unproved(step, flight, None);
    }

    /// Ends `flight`, whose reply has left its unit in debt.
    fn end_unproved(&mut self, step: &mut Step<'_>, flight: Flight, answer: Option<&[u8]>) {
        let profile = &mut *step.profile;
        // The device serves this connection, and a write's confirmation may yet end the debt.
        if profile.debts.is_stuck(flight.job.unit()) && !profile.probe.is_draining() {
            profile.probe.note_answer(flight.turn, None, step.now);
        }
        self.shift.note_silence(profile, &flight.job);
        self.note_life(step, &flight);
        flight.finish_arrived(step, answer);
    }

    /// Gives the oldest request, which has timed out, the doubtful reply that came for it, unless
    /// its unit may have owed that. Says whether there was one.
    pub(super) fn take_odd_reply(&mut self, step: &mut Step<'_>) -> bool {
        let Some(reply) = self.flights[0].odd_reply.clone() else { return false };
        let flight = self.flights.take(0);
        let unit = flight.job.unit();
        if step.profile.debts.is_owing(unit) {
            step.profile.debts.enter(unit, flight.job.pdu());
            self.withhold(step, flight, unit, Frame { transaction: 0, unit, pdu: &reply });
            return true;
        }
        self.shift.note_silence(step.profile, &flight.job);
        // A better reply may only be late.
        step.profile.note_lost(&flight.job);
        let dialect = step.settings().dialect();
        if step.profile.shapes.fit(dialect, unit, flight.job.pdu(), &reply) == Fit::Odd {
            step.profile.shapes.note_habit(unit, flight.job.pdu(), &reply);
            step.note(Trouble::OddReply(unit));
        }
        self.note_life(step, &flight);
        match flight.needs_proof && self.doubted.is_none() {
            true => self.doubted = Some(Box::new(flight)),
            false => {
                step.profile.debts.note_faint(unit);
                flight.finish_arrived(step, Some(&reply));
            }
        }
        true
    }

    /// Gives up the doubted write, whichever unit it went to.
    pub(super) fn give_up_doubt(&mut self, step: &mut Step<'_>) {
        if let Some(unit) = self.doubted.as_ref().map(|it| it.job.unit()) {
            self.end_doubt(step, unit, Verdict::Unknown);
        }
    }

    /// Ends the write whose reply may have been a copy, if there is one to `unit`.
    pub(super) fn end_doubt(&mut self, step: &mut Step<'_>, unit: u8, verdict: Verdict<'_>) {
        let Some(mut flight) = self.doubted.take_if(|it| it.job.unit() == unit) else { return };
        let kept = flight.odd_reply.take();
        let Profile { shapes, settings, .. } = &*step.profile;
        let fits_exactly = |reply: &[u8]| {
            shapes.fit(settings.dialect(), unit, flight.job.pdu(), reply) == Fit::Exact
        };
        let answer = match verdict {
            Verdict::Own => kept.as_deref(),
            // Two replies that both fit show that the line is out of step.
            Verdict::Better(_) if kept.as_deref().is_some_and(fits_exactly) => None,
            Verdict::Better(reply) => Some(reply),
            Verdict::Unknown => None,
        };
        if answer.is_none() {
            self.unanswered_write = Some((unit, flight.bytes.end));
        }
        flight.finish_arrived(step, answer);
    }
}
