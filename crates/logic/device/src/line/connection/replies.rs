//! Reads a connection, splits what comes into replies, and learns from each answer.

use std::io::ErrorKind;
use std::mem;

use qgate_modbus::{Exception, Frame, reply_length};
use qgate_types::Instant;

use super::DeviceConnection;
use crate::border::RequestEvent;
use crate::line::codec::{self, Codec, Garbled, Parsed};
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_USUAL, COSTLY_WAIT, FRAME_GAP};

/// Far more than the late answers that a device can owe.
const STRAY_BYTES_MAX: usize = 64 << 10;

impl DeviceConnection {
    pub(crate) fn handle_ready(&mut self, is_ending: bool) {
        (self.is_readable, self.is_ending) = (true, self.is_ending || is_ending);
    }

    /// Reads what has arrived. Each round uses up a request or stray bytes, so the work is bounded.
    pub(crate) fn receive(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        while mem::take(&mut self.is_readable) {
            let room = self.input.capacity() - self.input.len();
            let received = self.stream.receive(step.now, step.sockets, &mut self.input);
            // The answer's request needs its final time of sending.
            self.date_requests(step.sockets);
            self.date_arrivals_if_due(step.sockets);
            match received {
                Ok(0) => return self.take_input(step, true).and(Err(Trouble::Closed)),
                // A short read has drained the socket, which saves the call that would say so.
                Ok(len) => self.is_readable = self.is_ending || len == room,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return self.take_input(step, true).and(Err(error.into())),
            }
            self.take_input(step, false)?;
            if !(step.profile.is_steady && self.input.is_empty()) {
                self.handle_leftovers(step)?;
            }
        }
        Ok(())
    }

    /// Takes the whole frames that have come. If that `is_all`, a reply that its header calls
    /// complete waits for no more.
    pub(super) fn take_input(&mut self, step: &mut Step<'_>, is_all: bool) -> Result<(), Trouble> {
        self.short_reply_at = Instant::NEVER;
        let (mut input, mut used) = (mem::take(&mut self.input), 0);
        while used < input.len() {
            match self.take_frame(step, &input[used..], is_all) {
                Ok(0) => break,
                Ok(length) => used += length,
                Err(garbled) => {
                    step.profile.health.bad_answers += 1;
                    return Err(garbled.into());
                }
            }
        }
        input.drain(..used);
        self.input = input;
        Ok(())
    }

    /// Reads a Modbus TCP reply that seems to be for `flight`.
    pub(super) fn parse_tcp<'a>(
        &self,
        input: &'a [u8],
        flight: Option<&Flight>,
    ) -> Result<Parsed<'a>, Garbled> {
        match self.padding > 0 && self.is_padding(input, flight) {
            true => Ok(Parsed::Noise(1)),
            false => codec::parse_tcp(input, flight.map(|it| it.job.pdu())),
        }
    }

    /// Whether `input` begins with padding that the last reply's header has promised.
    pub(super) fn is_padding(&self, input: &[u8], flight: Option<&Flight>) -> bool {
        self.padding > 0
            && !codec::starts_frame(input)
            && !flight.is_some_and(|it| codec::starts_reply_to(it.job.pdu(), input))
    }

    /// Learns all that a request's own answer shows about the connection and the device.
    pub(super) fn note_answer(&mut self, step: &mut Step<'_>, flight: &Flight, pdu: &[u8]) {
        let (job, mut took) = (&flight.job, step.now.since(flight.sent_at));
        let is_long = reply_length(job.pdu()).is_some_and(|usual| pdu.len() > usual);
        step.profile.is_steady &= pdu[0] == job.pdu()[0] && !is_long && took >= self.round_trip;
        self.count_reply(step);
        let is_the_units = step.profile.is_steady || self.review_answer(step, flight, pdu, is_long);
        let profile = &mut *step.profile;
        profile.health.count_answer(flight.circumstance);
        if !is_the_units {
            return;
        }
        profile.units.note_answer(job);
        if flight.arrival.stalled_at.is_none() && !flight.trail.is_delayed {
            if profile.may_scan() && self.stream.socket == SocketId::WRITES {
                took = profile.scan.note_answer(step.now, flight.sent_at, job.is_write());
                step.device.queue.polls_wait_until =
                    profile.scan.plan(&step.device.config.timing());
            }
            profile.link.note_answer(took, job.is_write());
            let (was_slow, speed) = (profile.speed.is_slow(), &mut profile.speed);
            speed.note_answer(step.now, took, job.is_write());
            speed.note_acknowledgement(took, flight.arrival.was_ack_delayed, job.is_write());
            if was_slow || speed.is_slow() {
                step.device.queue.set_answer_time(speed.answer_time());
                step.device.queue.longest_answer_time = speed.longest_answer_time();
            }
        }
    }

    /// Counts a reply, even if it may be another request's.
    pub(super) fn count_reply(&mut self, step: &mut Step<'_>) {
        (self.answers, self.active_at) = (self.answers + 1, step.now);
        step.note_traffic(step.now);
        step.profile.health.answered_at = Some(step.now);
        step.profile.health.silent_since = (!self.is_idle()).then_some(step.now);
    }

    /// Ends the doubts that any reply ends, since the device serves this connection.
    pub(super) fn note_life(&mut self, step: &mut Step<'_>, flight: &Flight) {
        let profile = &mut *step.profile;
        if !flight.trail.goes_again {
            self.repeats.rounds = 0;
        }
        self.first_answer_at.get_or_insert(step.now);
        (self.silences, self.stray_bytes, self.by_id.stray) = (0, 0, None);
        profile.health.has_timed_out = false;
        profile.probe.note_life(flight.job.is_probe());
        if self.answers == 2 {
            profile.reuse.note_second_answer();
        }
        if !profile.settings.gap.is_zero() {
            profile.quiet_until =
                profile.quiet_until.max(step.sockets.now() + profile.settings.gap);
        }
    }

    /// Notes that a unit has held the line in vain, and says whether the line now backs off.
    pub(super) fn note_unit_failure(step: &mut Step<'_>, flight: &Flight) -> bool {
        let (now, job) = (step.now, &flight.job);
        let waited = now.min(flight.timeout_at).since(flight.sent_at);
        let (queue, profile) = (&step.device.queue, &mut *step.profile);
        if !profile.settings.back_off_dead_units {
            return false;
        }
        let backs_off = profile.units.note_failure(job, now, waited);
        // A write that expires behind such polls never gets to show that its own unit is alive.
        let has_cost_a_write =
            mem::replace(&mut profile.units.expired_writes, queue.expired_writes)
                < queue.expired_writes;
        if has_cost_a_write && !backs_off && matches!(job, Job::Poll(_)) {
            profile.units.witness = (queue.last_expired.map(|it| it.0))
                .filter(|&it| it != job.unit() && profile.may_witness(it));
        }
        backs_off
    }

    /// Throws away bytes that belong to no request, and says how many.
    pub(super) fn discard(&mut self, step: &mut Step<'_>, bytes: &[u8]) -> usize {
        let profile = &mut *step.profile;
        (profile.is_steady, self.stray_bytes) = (false, self.stray_bytes + bytes.len());
        profile.link.note_oddity();
        profile.health.bad_answers += u64::from(self.padding == 0);
        self.padding = self.padding.saturating_sub(bytes.len());
        self.take_strays(step, bytes);
        bytes.len()
    }

    /// Handles what `input` begins with, and says how many bytes are done with.
    fn take_frame(
        &mut self,
        step: &mut Step<'_>,
        input: &[u8],
        is_all: bool,
    ) -> Result<usize, Garbled> {
        let parsed = match &step.profile.by_order {
            None => self.parse_by_id(input),
            Some(order) => self.parse_by_order(input, order, step.profile),
        };
        Ok(match parsed {
            Ok(Parsed::Reply { frame, length, padding }) => {
                self.padding = padding;
                self.take_reply(step, frame, &input[..length])
            }
            Ok(Parsed::Short { frame, length }) if is_all => {
                self.take_reply(step, frame, &input[..length])
            }
            Ok(Parsed::Short { .. }) => {
                let wait = if self.codec == Codec::Rtu { FRAME_GAP } else { ACK_DELAY_USUAL };
                self.short_reply_at = step.now + wait;
                0
            }
            Ok(Parsed::Echo(length)) => {
                self.take_echo(step);
                length
            }
            Ok(Parsed::Noise(length)) => self.discard(step, &input[..length]),
            // With nothing owed, padding or noise can't be the start of anything.
            _ if self.is_idle() && !self.by_id.may_be_late(input) => self.discard(step, input),
            Ok(Parsed::Incomplete) => 0,
            Err(garbled) => return Err(garbled),
        })
    }

    /// Gives the frame that came as `bytes` to its request, if it has one, and returns its length.
    fn take_reply(&mut self, step: &mut Step<'_>, reply: Frame<'_>, bytes: &[u8]) -> usize {
        if !step.profile.has_ids() {
            self.take_by_order(step, reply, bytes);
        } else if !self.take_by_id(step, reply) {
            self.discard(step, bytes);
        }
        bytes.len()
    }

    /// Deals with what a read has left, besides whole replies.
    fn handle_leftovers(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        step.profile.is_steady = false;
        if self.stray_bytes > STRAY_BYTES_MAX {
            return Err(Trouble::Babbling);
        }
        if !self.input.is_empty() || self.flights.front().is_some_and(|it| it.doubt.is_echoed) {
            // The device may be holding back the rest of a frame until this part is acknowledged.
            step.sockets.acknowledge(self.stream.socket)?;
        }
        if !self.input.is_empty() && !self.is_readable {
            step.profile.link.note_oddity();
        }
        Ok(())
    }

    /// Learns what an answer shows beyond its time. Says whether it's the unit's, and not a
    /// gateway's word that the unit gave none.
    fn review_answer(
        &mut self,
        step: &mut Step<'_>,
        flight: &Flight,
        pdu: &[u8],
        is_long: bool,
    ) -> bool {
        let (now, job, exception) = (step.now, &flight.job, Exception::of_reply(pdu));
        let had_noise = self.stray_bytes > 0;
        self.note_life(step, flight);
        self.shift.note_answer(step.profile, job, pdu);
        self.plan_second_request(step, flight, pdu);
        if job.is_probe() {
            step.profile.probe.note_own_answer(pdu);
        }
        self.unanswered_write.take_if(|&mut (_, end)| end <= flight.bytes.start);
        if self.stream.socket == SocketId::WRITES {
            Self::count_for_probe(step, flight, pdu);
            step.profile.has_unread_broadcast &= self.unanswered_write.is_some();
        }
        match step.profile.has_ids() {
            true => self.by_id.note_answer(flight, pdu),
            false => self.note_answer_by_order(step, flight, pdu, had_noise),
        }
        let (profile, took) = (&mut *step.profile, now.since(flight.sent_at));
        profile.health.note_answer(now, job.unit(), job.is_write(), pdu);
        profile.health.note_gateway_time(pdu, took);
        if is_long || exception == Some(Exception::ACKNOWLEDGE) {
            profile.link.note_oddity();
        }
        profile.round_trips.note_answer(took, flight.arrival.stalled_at.is_some());
        self.round_trip = profile.ping_time();
        if exception == Some(Exception::GATEWAY_NO_ANSWER) {
            // The gateway is well, and a second try would cost another unit a second write.
            let has_cost = |(unit, at)| unit != job.unit() && at > flight.sent_at;
            if profile.settings.back_off_dead_units
                && !job.is_write()
                && step.device.queue.last_expired.is_some_and(has_cost)
            {
                profile.units.blame(job.unit());
            }
            let is_ignored = took > COSTLY_WAIT
                && matches!(job, Job::Poll(_))
                && profile.settings.back_off_dead_units
                && profile.units.note_ignored(job.unit(), job.pdu(), now, took);
            if took > COSTLY_WAIT && Self::note_unit_failure(step, flight) {
                step.note(Trouble::UnitDown(job.unit()));
            } else if is_ignored {
                step.note(Trouble::poll_ignored(job.unit(), job.pdu()));
            }
            return false;
        }
        if exception != Some(Exception::GATEWAY_NO_PATH) {
            step.output
                .requests
                .extend(self.unanswered.take_ignored(flight).map(RequestEvent::Ignored));
        }
        profile.units.clear(job.unit(), job.pdu());
        match job {
            Job::Write(..) => profile.units.note_write(now),
            Job::Probe(unit, _) => profile.units.last_probed = Some(*unit),
            Job::Poll(_) => {}
        }
        profile.listener.take_if(|&mut (unit, since)| {
            (unit == job.unit() || unit == 0) && since <= flight.sent_at
        });
        true
    }

    fn count_for_probe(step: &mut Step<'_>, Flight { job, turn, .. }: &Flight, pdu: &[u8]) {
        let probe = &mut step.profile.probe;
        if !probe.is_evaded_by(pdu) {
            let timeout_at = step.now + step.profile.settings.timeout;
            probe.note_answer(*turn, job.is_probe().then(|| job.unit()), timeout_at);
        } else if job.is_probe() && probe.note_evasion(step.now) {
            step.note(Trouble::ProbeIgnored);
        }
    }
}
