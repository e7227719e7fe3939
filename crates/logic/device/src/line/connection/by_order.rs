//! What a connection does where replies carry no ids. [`ByOrder`] says whose they are.

use qgate_modbus::{Frame, Length, may_confirm_itself};

use super::DeviceConnection;
use crate::acknowledged::is_acknowledgement;
use crate::line::codec::{self, Codec, Garbled, Parsed};
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::profile::{ByOrder, Fit, Lead, Next, Profile, Ruling, Stray, Withheld};
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_USUAL, READ_LIFE_MAX};

/// What has come for a request that is still in flight.
#[derive(Default)]
pub(crate) struct Doubt {
    /// Whether a serial adapter has sent its bytes back.
    pub(super) is_echoed: bool,
    /// A reply with the wrong size or address, which is its own unless a better one comes in time.
    pub(crate) odd_reply: Option<Vec<u8>>,
    /// That reply may be a copy of the one before, so time alone doesn't make it its own.
    pub(crate) needs_proof: bool,
}

/// What has become known of a reply that may have been a copy.
enum Finding<'a> {
    /// The unit has answered a later request, and so owes no other.
    Own,
    /// This one has come after it.
    Better(&'a [u8]),
    Unknown,
}

impl Doubt {
    pub(crate) fn keep(&mut self, reply: &[u8], needs_proof: bool) {
        (self.odd_reply, self.needs_proof) = (Some(reply.to_vec()), needs_proof);
    }
}

impl DeviceConnection {
    /// Notes a request that is about to be sent.
    pub(super) fn stage_by_order(step: &mut Step<'_>, flight: &mut Flight) {
        let Profile { by_order: Some(order), settings, .. } = step.profile else { return };
        // If this process is paused, a read must not come out among a successor's.
        if !flight.job.is_write() {
            flight.leaves_by = step.now + settings.timeout.clamp(ACK_DELAY_USUAL, READ_LIFE_MAX);
        }
        order.adapter.note_request(flight.sent_at);
        if !flight.is_broadcast {
            order.debts.meet(flight.job.unit());
        }
    }

    pub(super) fn parse_by_order<'a>(
        &self,
        input: &'a [u8],
        order: &ByOrder,
        profile: &Profile,
    ) -> Result<Parsed<'a>, Garbled> {
        match (self.codec, self.flights.iter().find(|it| !it.is_broadcast)) {
            (Codec::Tcp { .. }, flight) => self.parse_tcp(input, flight),
            (Codec::Rtu, None) => Ok(Parsed::Noise(input.len())),
            (Codec::Rtu, Some(flight)) => {
                let expects_echo = order.echoes(&profile.settings) && !flight.doubt.is_echoed;
                codec::parse_rtu(
                    input,
                    flight.request(),
                    &self.output,
                    expects_echo,
                    order.adapter.padding(),
                )
            }
        }
    }

    /// Notes that an adapter has sent the request back.
    pub(super) fn take_echo(&mut self, step: &mut Step<'_>) {
        if self.flights.iter().any(|flight| !may_confirm_itself(flight.job.pdu())) {
            order_of(step.profile).adapter.note_echo();
        }
        self.flights.iter_mut().for_each(|flight| flight.doubt.is_echoed = true);
    }

    /// Gives the reply that came as `bytes` to the request in flight, or to nobody.
    pub(super) fn take_by_order(&mut self, step: &mut Step<'_>, reply: Frame<'_>, bytes: &[u8]) {
        self.stream.refresh_acknowledged(step.sockets);
        let place = self.flights.iter().position(|it| !it.is_broadcast);
        let arrived = place.filter(|&it| self.flights[it].bytes.end <= self.stream.acknowledged);
        let ruling = arrived.and_then(|place| {
            let (now, cell, flight) = (step.now, &step.cell.details, &mut self.flights[place]);
            Some((
                place,
                step.profile
                    .with_order(|it, profile| it.judge((now, cell, profile), flight, reply))?,
            ))
        });
        match ruling {
            None | Some((_, Ruling::Stray)) => {
                self.unanswered.note_stray_reply(reply.pdu);
                self.discard(step, bytes);
            }
            Some((_, Ruling::Kept)) => {}
            Some((place, Ruling::Unproved(debtor, next))) => {
                let flight = self.flights.take(place);
                self.take_unproved(step, flight, (debtor, next), reply);
            }
            Some((place, ruling @ (Ruling::Confirmation | Ruling::Proof))) => {
                let flight = self.flights.take(place);
                if matches!(ruling, Ruling::Proof) {
                    self.end_doubt(step, Some(flight.job.unit()), Finding::Own);
                }
                self.note_answer(step, &flight, reply.pdu);
                flight.finish_arrived(step, Some(reply.pdu));
            }
        }
        if self.codec == Codec::Rtu && Length::of_reply(reply.pdu) != Length::Open {
            let padding_ends_at = step.now + order_of(step.profile).adapter.note_end(step.now);
            step.profile.quiet_until = step.profile.quiet_until.max(padding_ends_at);
        }
    }

    /// Learns what a request's own answer shows of an adapter, and of what may follow exception 5.
    pub(super) fn note_answer_by_order(
        &self,
        step: &mut Step<'_>,
        flight: &Flight,
        pdu: &[u8],
        had_noise: bool,
    ) {
        let Profile { by_order: Some(order), slow_commands, settings, probe, .. } = step.profile
        else {
            return;
        };
        let job = &flight.job;
        if is_acknowledgement(pdu) {
            let request = Some((job.pdu().into(), job.id()));
            slow_commands.note_exception(settings, step.now, (job.unit(), job.pdu()[0]), request);
        }
        if self.codec == Codec::Rtu
            && !may_confirm_itself(job.pdu())
            && !flight.doubt.is_echoed
            && order.adapter.note_no_echo(had_noise)
        {
            probe.demand();
        }
    }

    /// Looks for the replies that were owed, or that follow exception 5, in bytes that went to no request.
    pub(super) fn take_strays(&mut self, step: &mut Step<'_>, bytes: &[u8]) {
        let strays = step.profile.with_order(|it, profile| it.note_stray(profile, bytes, step.now));
        for Stray { signed, debtor, reply } in strays.into_iter().flatten() {
            let Profile { by_order: Some(order), slow_commands, settings, .. } = step.profile
            else {
                return;
            };
            // A lost request's late reply doesn't show that a slow command is over.
            if (debtor.is_none() || is_acknowledgement(&reply))
                && let Some((request, Some(id))) =
                    slow_commands.note_stray_reply(settings, step.now, signed, &reply)
                && order.shapes.fit(settings.dialect(), signed, &request, &reply) > Fit::Odd
            {
                step.device.pass_on_follow_up(step.cell, step.output, id, &reply);
            }
            self.unanswered.note_stray_reply(&reply);
            if debtor.is_some() {
                self.end_doubt(step, debtor, Finding::Better(&reply));
            }
        }
    }

    /// Concludes what a silence shows, and gives up the declared answers that haven't come.
    pub(super) fn handle_time_by_order(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        let (now, timeout) = (step.now, step.settings().timeout);
        if step.profile.debts().is_some_and(|it| now >= it.due_at()) {
            self.is_readable = true;
            self.receive(step)?;
            let has_probes = step.settings().answers_reads;
            order_of(step.profile).debts.advance(now, timeout, has_probes);
        }
        while let Some((unit, request)) = step.profile.slow_commands.pop_overdue(now) {
            step.note(Trouble::Unfinished { unit, timeout });
            let debts = &mut order_of(step.profile).debts;
            request.inspect(|pdu| debts.enter(unit, pdu));
            debts.probe_next(unit);
        }
        Ok(())
    }

    /// Gives the oldest request, which has timed out, the doubtful reply that came for it, unless
    /// its unit may have owed that. Says whether there was one.
    pub(super) fn take_odd_reply(&mut self, step: &mut Step<'_>) -> bool {
        let Some(reply) = self.flights[0].doubt.odd_reply.clone() else { return false };
        let (flight, dialect) = (self.flights.take(0), step.settings().dialect());
        let (unit, debts) = (flight.job.unit(), &mut order_of(step.profile).debts);
        if debts.is_owing(unit) {
            debts.enter(unit, flight.job.pdu());
            self.withhold(step, flight, unit, Frame { transaction: 0, unit, pdu: &reply });
            return true;
        }
        // A better reply may only be late.
        step.profile.note_lost(&flight.job);
        let shapes = &mut order_of(step.profile).shapes;
        if shapes.fit(dialect, unit, flight.job.pdu(), &reply) == Fit::Odd {
            shapes.note_habit(unit, flight.job.pdu(), &reply);
            step.note(Trouble::OddReply(unit));
        }
        self.note_unproved_reply(step, &flight);
        let order = order_of(step.profile);
        if flight.doubt.needs_proof && order.doubted.is_none() {
            order.doubted = Some(flight);
        } else {
            order.debts.note_odd_reply(unit);
            flight.finish_arrived(step, Some(&reply));
        }
        true
    }

    /// Gives up the doubted write, since its connection ends.
    pub(super) fn close_by_order(&mut self, step: &mut Step<'_>) {
        let Some(order) = &mut step.profile.by_order else { return };
        order.adapter.note_close(step.now);
        self.end_doubt(step, None, Finding::Unknown);
    }

    fn take_unproved(
        &mut self,
        step: &mut Step<'_>,
        flight: Flight,
        (debtor, next): (u8, Next),
        reply: Frame<'_>,
    ) {
        self.unanswered.note_stray_reply(reply.pdu);
        match next {
            Next::Probe => self.note_unproved_reply(step, &flight),
            Next::Serve => {
                step.profile.units.clear(flight.job.unit(), flight.job.pdu());
                step.profile.units.note_answer(&flight.job);
                self.end_unproved(step, flight, Some(reply.pdu));
            }
            Next::Withhold => self.withhold(step, flight, debtor, reply),
        }
    }

    /// Ends `flight` without `reply`, which `debtor` may have owed.
    fn withhold(&mut self, step: &mut Step<'_>, flight: Flight, debtor: u8, reply: Frame<'_>) {
        self.end_doubt(step, Some(flight.job.unit()), Finding::Unknown);
        let Profile { by_order, slow_commands, settings, probe, units, .. } = step.profile;
        let debts = &mut by_order.as_mut().expect("it has no ids").debts;
        let (now, timeout, job) = (step.now, settings.timeout, &flight.job);
        let is_odd = flight.doubt.odd_reply.as_deref() == Some(reply.pdu);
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
        debts.await_silence(withheld, now, timeout);
        if is_acknowledgement(reply.pdu) {
            slow_commands.note_exception(settings, now, (job.unit(), job.pdu()[0]), None);
        }
        if matches!(job, Job::Poll(_)) {
            probe.note_withheld_poll(now, timeout);
            if debts.is_stuck(job.unit())
                && !debts.is_served(job.unit())
                && settings.back_off_dead_units
            {
                units.note_vain_poll(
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
        // The device serves this connection, and a write's confirmation may yet end the debt.
        if order_of(step.profile).debts.is_stuck(flight.job.unit())
            && !step.profile.probe.is_draining()
        {
            step.profile.probe.note_answer(flight.turn, None, step.now);
        }
        self.note_unproved_reply(step, &flight);
        flight.finish_arrived(step, answer);
    }

    fn note_unproved_reply(&mut self, step: &mut Step<'_>, flight: &Flight) {
        self.shift.note_silence(step.profile, &flight.job);
        self.count_reply(step);
        self.note_life(step, flight);
    }

    /// Ends the write whose reply may have been a copy, unless it went to another than this `unit`.
    fn end_doubt(&mut self, step: &mut Step<'_>, unit: Option<u8>, finding: Finding<'_>) {
        let (dialect, order) = (step.settings().dialect(), order_of(step.profile));
        let doubted = order.doubted.take_if(|it| unit.is_none_or(|unit| unit == it.job.unit()));
        let Some(mut flight) = doubted else { return };
        let (unit, kept) = (flight.job.unit(), flight.doubt.odd_reply.take());
        let fits_exactly =
            |reply: &[u8]| order.shapes.fit(dialect, unit, flight.job.pdu(), reply) == Fit::Exact;
        let answer = match finding {
            Finding::Own => kept.as_deref(),
            // Two replies that both fit show that the line is out of step.
            Finding::Better(_) if kept.as_deref().is_some_and(fits_exactly) => None,
            Finding::Better(reply) => Some(reply),
            Finding::Unknown => None,
        };
        if answer.is_none() {
            self.unanswered_write = Some((unit, flight.bytes.end));
        }
        flight.finish_arrived(step, answer);
    }
}

fn order_of(profile: &mut Profile) -> &mut ByOrder {
    profile.by_order.as_mut().expect("only a device without ids gets here")
}
