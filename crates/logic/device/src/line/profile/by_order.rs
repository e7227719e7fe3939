//! Whose reply it is, where replies carry no ids. One request is in flight at a time, on one
//! connection, and [`Debts`] has the rule.

use qgate_config::{AfterException5, Controller};
use qgate_modbus::function::sets_addresses;
use qgate_modbus::{Access, Exception, Frame, rtu};
use qgate_types::Instant;

use super::adapter::Adapter;
use super::strays::Strays;
use super::{Debts, Fit, Profile, Shapes};
use crate::acknowledged::is_acknowledgement;
use crate::border::CellDetails;
use crate::line::codec::Codec;
use crate::line::flight::{Flight, Job};

/// All that it takes to match replies by their order. A late reply may come on any later
/// connection, so this outlives them all.
#[derive(Default)]
pub(crate) struct ByOrder {
    pub(crate) debts: Debts,
    pub(crate) shapes: Shapes,
    pub(crate) adapter: Adapter,
    strays: Strays,
    /// A write whose only reply may be a copy of the one before. A probe is to show whether
    /// another is coming.
    pub(crate) doubted: Option<Flight>,
}

/// What a reply is to the request in flight.
pub(crate) enum Ruling {
    /// It isn't that request's, or not unless no better one comes.
    Stray,
    /// It's kept with the request, which ends only once a probe has shown that no other follows.
    Kept,
    /// It can only be that write's confirmation, though the unit may still owe others.
    Confirmation,
    /// It's the request's own, and so shows that the unit owes nothing more.
    Proof,
    /// It may be one that this unit owed.
    Unproved(u8, Next),
}

/// What follows a reply that proves nothing.
pub(crate) enum Next {
    /// Another probe, at once.
    Probe,
    /// The poll gets it, since all that it could answer is that very read.
    Serve,
    /// Nobody gets it.
    Withhold,
}

/// A reply that went to no request.
pub(crate) struct Stray {
    /// The unit id that it bore.
    pub(crate) signed: u8,
    /// The unit that owed it, if that is certain.
    pub(crate) debtor: Option<u8>,
    pub(crate) reply: Vec<u8>,
}

impl ByOrder {
    /// Rules on a reply that came for `flight`, which has arrived.
    pub(crate) fn judge(
        &mut self,
        (now, cell, profile): (Instant, &CellDetails, &Profile),
        flight: &mut Flight,
        reply: Frame<'_>,
    ) -> Ruling {
        let (Self { debts, shapes, .. }, settings) = (&mut *self, &profile.settings);
        let (asked, dialect) = (flight.job.unit(), settings.dialect());
        let fit = shapes.fit(dialect, asked, flight.job.pdu(), reply.pdu);
        let may_be_copy = fit < Fit::Exact && shapes.is_repeat(reply);
        if fit == Fit::None || fit == Fit::Odd && may_be_copy {
            return Ruling::Stray;
        }
        debts.meet(reply.unit);
        let fits = |unit, pdu: &[u8]| shapes.fit(dialect, unit, pdu, reply.pdu) > Fit::Odd;
        // The chain has every earlier leader's writes, and no read's reply looks like a confirmation.
        if (debts.has_unknown(asked) || debts.is_unsure(asked))
            && fit == Fit::Exact
            && sets_addresses(reply.pdu[0])
            && !cell.owing_units.contains(&asked)
            && !debts.requests(asked).any(|(unit, pdu)| fits(unit, pdu))
            && !debts.rule_out_unknown(asked, flight.sent_at)
        {
            return Ruling::Confirmation;
        }
        let debtor = debts.debtor(asked, reply.unit, fits);
        if may_be_copy {
            // A unit that clamps to the value of the last write confirms with these very bytes.
            if debtor.is_none() && !debts.is_owing(asked) {
                if settings.answers_reads && !profile.is_single_use() {
                    let wait = (settings.timeout / 2).max(profile.speed.answer_patience());
                    flight.timeout_at = flight.timeout_at.min(now + wait);
                    flight.doubt.needs_proof = true;
                }
                flight.doubt.odd_reply = Some(reply.pdu.to_vec());
            }
            return Ruling::Stray;
        }
        if fit == Fit::Odd {
            if debtor.is_none_or(|it| it == asked && debts.has_unknown(it)) {
                flight.doubt.keep(reply.pdu, false);
            }
            return Ruling::Stray;
        }
        // That write may have come in after the unit's probes, and then this one's own reply follows.
        // An exception 5 that an answer may follow is noted at once, which holds up the next write.
        let is_final = !is_acknowledgement(reply.pdu)
            || settings.after_exception_5 == Some(AfterException5::Nothing);
        if flight.job.is_write()
            && is_final
            && !debts.is_owing(asked)
            && profile.can_vet_connections()
            && cell.inherited_units.contains(&asked)
        {
            flight.doubt.keep(reply.pdu, true);
            flight.timeout_at = now;
            return Ruling::Kept;
        }
        shapes.note_reply(reply, fit);
        let pace = profile.speed.answer_patience().max(now.since(flight.sent_at));
        debts.note_reply(asked, now, pace, settings.timeout);
        self.settle_debts(profile, &flight.job, (reply, fit), debtor)
    }

    /// Notes a request that has had no reply, or one that may have been another unit's.
    pub(super) fn note_unsure(&mut self, settings: &Controller, last_heard: Option<u8>, job: &Job) {
        let is_unsigned = Codec::of(settings) != Codec::Rtu || job.unit() > *rtu::UNITS.end();
        self.debts.note_lost(job.unit(), job.pdu(), is_unsigned, last_heard);
        if job.is_probe() {
            self.debts.note_lost_probe(job.unit(), job.pdu() == settings.probe_pdu());
        }
        self.shapes.forget_replies();
    }

    /// Whether the adapter sends each request back before the reply.
    pub(crate) fn echoes(&self, settings: &Controller) -> bool {
        settings.echoes == Some(true) || self.adapter.echoes
    }

    /// Notes bytes that went to no request. Returns the whole replies in them.
    pub(crate) fn note_stray(
        &mut self,
        profile: &mut Profile,
        bytes: &[u8],
        now: Instant,
    ) -> Vec<Stray> {
        let Profile { settings, slow_commands, reuse, .. } = profile;
        let (timeout, is_rtu) = (settings.timeout, Codec::of(settings) == Codec::Rtu);
        self.adapter.note_stray(bytes);
        self.debts.note_stray(bytes, now, timeout);
        let may_be_follow_up = slow_commands.awaits_any();
        if !self.debts.awaits_any() && !may_be_follow_up {
            self.strays = Strays::default();
            return Vec::new();
        }
        self.strays.push(bytes);
        let mut replies = Vec::new();
        while let Some((signed, reply)) =
            self.strays.pop(is_rtu, |it| may_be_follow_up || self.debts.awaits(it))
        {
            // It isn't late, and so doesn't break the silence that such a device needs.
            if !settings.answers_reads && slow_commands.take_declared(settings, signed, &reply) {
                continue;
            }
            let is_unsure = self.debts.is_unsure(signed);
            let debtor =
                if is_unsure { None } else { self.strike_off(settings, [signed; 2], &reply) };
            match debtor {
                Some(_) => reuse.note_late_answer(),
                None => self.note_unexplained(settings, signed, &reply, now),
            }
            self.debts.note_stray_reply(signed, debtor, now, timeout);
            replies.push(Stray { signed, debtor, reply });
        }
        replies
    }

    /// Brings the debts up to date with a reply that fits `job`, and that `debtor` may have owed.
    fn settle_debts(
        &mut self,
        profile: &Profile,
        job: &Job,
        (reply, fit): (Frame<'_>, Fit),
        debtor: Option<u8>,
    ) -> Ruling {
        let (Self { debts, shapes, .. }, settings, asked) =
            (&mut *self, &profile.settings, job.unit());
        let has_size = job.is_probe() && Exception::of_reply(reply.pdu).is_none();
        let can_ask_again = has_size || !job.is_probe() && settings.answers_reads;
        let is_proof = debtor.is_none() && !(can_ask_again && debts.take_doubt(asked));
        if debtor.is_none() && has_size && fit == Fit::Exact {
            debts.note_proof(asked, job.pdu(), settings.probe_pdu());
        }
        if is_proof {
            debts.clear(asked);
            return Ruling::Proof;
        }
        let is_same_read = matches!(job, Job::Poll(_))
            && (reply.unit, fit, Exception::of_reply(reply.pdu)) == (asked, Fit::Exact, None)
            && debts.serve_stuck(asked, job.pdu(), |unit, pdu| {
                settings.classify(pdu) != Ok(Access::Read)
                    || shapes.fit(settings.dialect(), unit, pdu, reply.pdu) > Fit::Odd
            });
        match debtor {
            Some(other) if other != asked => {
                self.note_unsure(settings, profile.units.last_heard, job)
            }
            _ => debts.enter(asked, job.pdu()),
        }
        // An exception, or a station's reply, is too much like what an earlier leader may be owed.
        // So is any reply that comes after a stall.
        let is_prompt_probe = has_size && !self.debts.has_ignored_probe(asked);
        let is_struck_off = debtor.is_none()
            || (is_prompt_probe || !self.debts.is_unsure(asked))
                && self.strike_off(settings, [reply.unit, asked], reply.pdu) == Some(asked);
        // Each such answer shortens the list, until one size is missing from it.
        let next = if has_size && is_struck_off && fit == Fit::Exact && self.debts.hurry(asked) {
            Next::Probe
        } else if is_same_read {
            Next::Serve
        } else {
            Next::Withhold
        };
        Ruling::Unproved(debtor.unwrap_or(asked), next)
    }

    /// Notes a reply that went to nobody, and bore the first of `senders`. Returns the unit that
    /// owed it, if that is certain.
    fn strike_off(&mut self, settings: &Controller, senders: [u8; 2], reply: &[u8]) -> Option<u8> {
        let may_be_echo = self.debts.requests(senders[0]).any(|(_, request)| request == reply);
        if self.echoes(settings) && may_be_echo {
            return None;
        }
        let (dialect, shapes) = (settings.dialect(), &self.shapes);
        self.debts.strike_off(senders, |unit, pdu| shapes.fit(dialect, unit, pdu, reply) > Fit::Odd)
    }

    /// Notes a stray reply that may be an earlier leader's, unless it's a copy.
    fn note_unexplained(&mut self, settings: &Controller, unit: u8, pdu: &[u8], now: Instant) {
        if self.shapes.is_repeat(Frame { transaction: 0, unit, pdu }) {
            return;
        }
        self.debts.note_foreign_reply(now, settings.timeout);
        let fits =
            |(unit, request)| self.shapes.fit(settings.dialect(), unit, request, pdu) > Fit::Odd;
        // Any other may be the odd reply of the request in flight.
        let is_late = now < self.debts.silent_until() || self.debts.requests(unit).any(fits);
        if is_late && self.debts.is_unsure(unit) {
            self.debts.renew_unknown(unit);
        }
    }
}
