//! Reads a connection, and gives each reply to its own request or to none.

use std::io::ErrorKind;
use std::mem;
use std::time::Duration;

use qgate_modbus::{Exception, Frame, HEADER_LEN, Length, may_confirm_itself, reply_length};
use qgate_types::Instant;

use super::DeviceConnection;
use super::follow_ups;
use super::order::Verdict;
use crate::border::RequestEvent;
use crate::line::codec::{self, Codec, Garbled, Parsed};
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_USUAL, FRAME_GAP, HANDSHAKE_WAIT};

/// Far more than the late answers that a device can owe.
const STRAY_BYTES_MAX: usize = 64 << 10;
/// More would pass for a garbled header while they stand alone.
const PADDING_MAX: usize = 4;
/// A gateway that gives up on a unit faster than this holds nobody up.
const COSTLY: Duration = HANDSHAKE_WAIT;

impl DeviceConnection {
    pub(crate) fn handle_ready(&mut self, is_ending: bool) {
        self.is_ending |= is_ending;
        self.is_readable = true;
    }

    /// Reads what has arrived. Each round uses up a request or stray bytes, so the work is bounded.
    pub(crate) fn receive(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        let socket = self.stream.socket;
        while self.is_readable {
            let room = self.input.capacity() - self.input.len();
            let received = self.stream.receive(step.now, step.sockets, &mut self.input);
            // The answer's request needs its final time of sending.
            self.date_requests(step.sockets);
            self.date_arrivals_if_due(step.sockets);
            match received {
                Ok(0) => return self.take_short_reply(step).and(Err(Trouble::Closed)),
                // A short read has drained the socket, which saves the call that would say so.
                Ok(len) => self.is_readable = self.is_ending || len == room,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return self.take_short_reply(step).and(Err(error.into())),
            }
            self.take_input(step, false)?;
            if self.stray_bytes > STRAY_BYTES_MAX {
                return Err(Trouble::Babbling);
            }
            if !self.input.is_empty() || self.flights.front().is_some_and(|it| it.is_echoed) {
                // The device may be holding back the rest of a frame until this part is acknowledged.
                step.sockets.acknowledge(socket)?;
            }
            if !self.input.is_empty() && !self.is_readable {
                step.profile.link.note_oddity();
            }
        }
        self.is_readable = false;
        Ok(())
    }

    /// Stops waiting for the rest of a reply that its header calls complete.
    pub(super) fn take_short_reply(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        self.take_input(step, true)
    }

    fn take_input(&mut self, step: &mut Step<'_>, is_all: bool) -> Result<(), Trouble> {
        self.short_reply_at = Instant::NEVER;
        let mut input = mem::take(&mut self.input);
        let used = self.take_frames(step, &input, is_all);
        input.drain(..used.inspect_err(|_| step.profile.health.bad_answers += 1)?);
        self.input = input;
        Ok(())
    }

    /// Handles the whole frames in `input`, and says how many bytes are done with.
    fn take_frames(
        &mut self,
        step: &mut Step<'_>,
        input: &[u8],
        is_all: bool,
    ) -> Result<usize, Garbled> {
        let mut rest = input;
        while !rest.is_empty() {
            // With nothing owed, padding or noise can't be the start of anything.
            let is_owed = !self.flights.is_empty()
                || !self.abandoned.is_empty()
                || self.follow_ups.may_begin(rest);
            let length = match self.parse(rest, step.profile) {
                Ok(Parsed::Reply { frame, length, padding }) => {
                    // A frame that was cut short ends with the start of the next, and garbage follows.
                    let is_next_owed = self.flights.len() + self.abandoned.len() > 1;
                    let behind = &rest[length..];
                    if self.codec == Codec::Ids
                        && is_next_owed
                        && padding == 0
                        && self.padding_before_next(behind, Some(frame.transaction)).is_none()
                    {
                        Frame::parse(behind)?;
                    }
                    self.padding = padding;
                    self.take_reply(step, frame, &rest[..length])
                }
                Ok(Parsed::Short { frame, length }) if is_all => {
                    self.take_reply(step, frame, &rest[..length])
                }
                Ok(Parsed::Short { .. }) => {
                    let wait = if self.codec == Codec::Rtu { FRAME_GAP } else { ACK_DELAY_USUAL };
                    self.short_reply_at = step.now + wait;
                    break;
                }
                Ok(Parsed::Echo(length)) => {
                    if self.flights.iter().any(|flight| !may_confirm_itself(flight.job.pdu())) {
                        step.profile.adapter.note_echo();
                    }
                    self.flights.iter_mut().for_each(|flight| flight.is_echoed = true);
                    length
                }
                Ok(Parsed::Noise(length)) => self.discard(step, &rest[..length]),
                Ok(Parsed::Incomplete) | Err(_) if !is_owed => self.discard(step, rest),
                Ok(Parsed::Incomplete) => break,
                Err(garbled) => return Err(garbled),
            };
            rest = &rest[length..];
        }
        Ok(input.len() - rest.len())
    }

    fn parse<'a>(&self, input: &'a [u8], profile: &Profile) -> Result<Parsed<'a>, Garbled> {
        let mut awaited = self.flights.iter().filter(|flight| !flight.is_broadcast);
        let flight = match (self.codec, input) {
            (Codec::Ids, &[high, low, ..]) => {
                awaited.find(|flight| flight.transaction == u16::from_be_bytes([high, low]))
            }
            _ => awaited.next(),
        };
        let starts_reply = || {
            codec::starts_frame(input)
                || flight.is_some_and(|it| codec::starts_reply_to(it.job.pdu(), input))
        };
        match (self.codec, flight) {
            (Codec::Rtu, None) => Ok(Parsed::Noise(input.len())),
            (Codec::Rtu, Some(flight)) => {
                let expects_echo = profile.echoes() && !flight.is_echoed;
                codec::parse_rtu(
                    input,
                    flight.request(),
                    &self.output,
                    expects_echo,
                    profile.adapter.padding(),
                )
            }
            _ if self.padding > 0 && !starts_reply() => Ok(Parsed::Noise(1)),
            (Codec::Ids, None) if let Some(length) = self.padding_before_next(input, None) => {
                Ok(Parsed::Noise(length))
            }
            _ => codec::parse_tcp(input, flight.map(|flight| flight.job.pdu())),
        }
    }

    /// How many bytes of `input` lie before the reply that is due next, if a few do. That is the
    /// oldest request's, unless that has just been `answered`.
    fn padding_before_next(&self, input: &[u8], answered: Option<u16>) -> Option<usize> {
        let next =
            self.flights.iter().find(|it| !it.is_broadcast && Some(it.transaction) != answered)?;
        (1..=PADDING_MAX.min(input.len().saturating_sub(HEADER_LEN + 1))).find(|&at| {
            codec::may_bear_id(&input[at..], next.transaction)
                && codec::starts_reply_to(next.job.pdu(), &input[at..])
        })
    }

    /// Gives the frame that came as `bytes` to its request, if it has one, and returns its length.
    fn take_reply(&mut self, step: &mut Step<'_>, reply: Frame<'_>, bytes: &[u8]) -> usize {
        let is_taken = match self.codec {
            Codec::Ids => self.take_by_id(step, reply),
            Codec::Order(_) | Codec::Rtu => self.take_in_order(step, reply),
        };
        if !is_taken {
            self.unanswered.note_stray_reply(reply.pdu);
        }
        if !is_taken && !self.follow_ups.take(step, reply) {
            self.discard(step, bytes);
        }
        if self.codec == Codec::Rtu && Length::of_reply(reply.pdu) != Length::Open {
            let (now, profile) = (step.now, &mut *step.profile);
            profile.quiet_until = profile.quiet_until.max(now + profile.adapter.note_end(now));
        }
        bytes.len()
    }

    /// Says whether a request in flight has the reply's id. The unit id is no help: devices fill it
    /// in at whim.
    fn take_by_id(&mut self, step: &mut Step<'_>, reply: Frame<'_>) -> bool {
        let position = self.flights.iter().position(|it| it.transaction == reply.transaction);
        if position.is_some_and(|it| it > 0) {
            step.profile.link.note_oddity();
        }
        if let Some(flight) = position.map(|position| self.flights.take(position)) {
            // The id came back, so the request and all before it have arrived.
            self.stream.acknowledged = self.stream.acknowledged.max(flight.bytes.end);
            self.note_answer(step, &flight, reply.pdu);
            match flight.trail.goes_again {
                true => self.repeats.push(flight.job),
                false => flight.finish_arrived(step, Some(reply.pdu)),
            }
            return true;
        }
        match self.abandoned.iter().position(|&(id, _)| id == reply.transaction) {
            Some(newer) => {
                let (_, sent_at) = self.abandoned.remove(newer).expect("it has just been found");
                // The newer ones may still lie in the device.
                (self.silences, self.has_answered_late) = (self.silences.min(newer as u32), true);
                if !step.profile.is_broadcast(reply.unit) {
                    step.note(Trouble::Late { took: step.now.since(sent_at) });
                    step.profile.health.note_dead_unit(reply.pdu, step.now.since(sent_at));
                }
            }
            None => self.stray_transaction = Some(reply.transaction),
        }
        false
    }

    /// Learns what a reply shows even if it may be another request's: the device serves this connection.
    pub(super) fn note_life(&mut self, step: &mut Step<'_>, flight: &Flight) {
        let (now, profile) = (step.now, &mut *step.profile);
        self.answers += 1;
        if !flight.trail.goes_again {
            self.repeats.rounds = 0;
        }
        self.active_at = now;
        self.first_answer_at.get_or_insert(now);
        (self.silences, self.stray_bytes, self.stray_transaction) = (0, 0, None);
        (profile.health.answered_at, profile.health.has_timed_out) = (Some(now), false);
        profile.health.silent_since = self.flights.front().map(|_| now);
        profile.probe.note_life(flight.job.is_probe());
        if self.answers == 2 {
            profile.reuse.note_second_answer();
        }
        if !profile.settings.gap.is_zero() {
            profile.quiet_until =
                profile.quiet_until.max(step.sockets.now() + profile.settings.gap);
        }
    }

    /// Learns all that a request's own answer shows about the connection and the device.
    pub(super) fn note_answer(&mut self, step: &mut Step<'_>, flight: &Flight, pdu: &[u8]) {
        let (now, job, had_noise) = (step.now, &flight.job, self.stray_bytes > 0);
        self.note_life(step, flight);
        self.follow_ups.note_answer(step, flight, pdu);
        self.shift.note_answer(step.profile, job, pdu);
        if job.is_probe() {
            step.profile.probe.note_own_answer(pdu);
        }
        self.unanswered_write.take_if(|&mut (_, end)| end <= flight.bytes.start);
        if self.stream.socket == SocketId::WRITES {
            Self::count_for_probe(step, flight, pdu);
            step.profile.has_unread_broadcast &= self.unanswered_write.is_some();
        }
        let profile = &mut *step.profile;
        profile.health.note_answer(now, job.unit(), job.is_write(), pdu);
        profile.health.note_answered_in(flight.circumstance);
        if self.codec == Codec::Rtu
            && !may_confirm_itself(job.pdu())
            && !flight.is_echoed
            && profile.adapter.note_no_echo(had_noise)
        {
            profile.probe.demand();
        }
        if reply_length(job.pdu()).is_some_and(|usual| pdu.len() > usual)
            || Exception::of_reply(pdu) == Some(Exception::ACKNOWLEDGE)
        {
            profile.link.note_oddity();
        }
        let took = now.since(flight.sent_at);
        profile.round_trips.note_answer(took, flight.stalled_at.is_some());
        self.round_trip = profile.ping_time();
        if Exception::of_reply(pdu) == Some(Exception::GATEWAY_NO_ANSWER) {
            profile.health.note_dead_unit(pdu, took);
            if took > COSTLY && Self::note_unit_failure(step, flight) {
                step.note(Trouble::UnitDown(job.unit()));
            }
            return;
        }
        if Exception::of_reply(pdu) != Some(Exception::GATEWAY_NO_PATH) {
            self.unanswered
                .take_ignored(flight)
                .for_each(|it| step.output.requests.push(RequestEvent::Ignored(it)));
        }
        profile.units.note_answer(job.unit(), job.pdu());
        if job.is_probe() {
            profile.units.last_probed = Some(job.unit());
        }
        profile.listener.take_if(|&mut (unit, since)| {
            (unit == job.unit() || unit == 0) && since <= flight.sent_at
        });
        if flight.stalled_at.is_none() && !flight.trail.is_delayed {
            profile.link.note_answer(took, job.is_write());
            let (was_slow, speed) = (profile.speed.is_slow(), &mut profile.speed);
            speed.note_answer(now, took, job.is_write());
            speed.note_acknowledgement(took, flight.was_ack_delayed, job.is_write());
            if was_slow || speed.is_slow() {
                step.device.queue.set_answer_time(speed.answer_time());
            }
        }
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

    /// Notes that a unit has held the line in vain, and says whether the line now backs off.
    pub(super) fn note_unit_failure(step: &mut Step<'_>, flight: &Flight) -> bool {
        let (now, job) = (step.now, &flight.job);
        let waited = now.since(flight.sent_at).min(step.settings().timeout);
        let (queue, profile) = (&step.device.queue, &mut *step.profile);
        if !profile.settings.back_off_dead_units {
            return false;
        }
        let backs_off = profile.units.note_failure(job.unit(), job.is_write(), now, waited);
        // A write that expires behind such polls never gets to show that its own unit is alive.
        let has_cost_a_write =
            mem::replace(&mut profile.units.expired_writes, queue.expired_writes)
                < queue.expired_writes;
        if has_cost_a_write && !backs_off && matches!(job, Job::Poll(_)) {
            profile.units.witness =
                queue.expired_unit.filter(|&it| it != job.unit() && profile.may_witness(it));
        }
        backs_off
    }

    /// Returns the length of `bytes`.
    fn discard(&mut self, step: &mut Step<'_>, bytes: &[u8]) -> usize {
        let profile = &mut *step.profile;
        self.stray_bytes += bytes.len();
        profile.link.note_oddity();
        profile.health.bad_answers += u64::from(self.padding == 0);
        self.padding = self.padding.saturating_sub(bytes.len());
        for stray in profile.note_stray(bytes, step.now) {
            follow_ups::take_without_id(step, &stray);
            self.unanswered.note_stray_reply(&stray.reply);
            stray.debtor.inspect(|&unit| self.end_doubt(step, unit, Verdict::Better(&stray.reply)));
        }
        bytes.len()
    }
}
