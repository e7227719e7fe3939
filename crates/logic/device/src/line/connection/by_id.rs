//! Whose reply it is, where the device echoes the line's own transaction ids.
//!
//! Exception 5 ends its request, since many devices say no more. If the real answer follows after
//! all, it bears the same id, and goes to the same station.

use std::collections::VecDeque;

use qgate_modbus::function::EXCEPTION_BIT;
use qgate_modbus::{Frame, HEADER_LEN, Length, reply_length_fits};
use qgate_types::Instant;

use super::DeviceConnection;
use crate::border::RequestEvent;
use crate::line::codec::{self, Garbled, Parsed};
use crate::line::flight::Flight;
use crate::line::health::Trouble;
use crate::line::step::Step;
use crate::{Acknowledged, RequestId};

const ABANDONED_MAX: usize = 16;
/// More would pass for a garbled header while they stand alone.
const PADDING_MAX: usize = 4;

/// The ids that a reply on one connection may bear, besides those in flight.
#[derive(Default)]
pub(super) struct ById {
    /// Those of the latest requests that were given up, with their times and PDUs, newest first.
    abandoned: VecDeque<(u16, Instant, Box<[u8]>)>,
    /// Those of the requests that have had exception 5.
    acknowledged: Acknowledged<(u16, RequestId)>,
    /// The last that came since the last answer, and that we don't recall having sent.
    pub(super) stray: Option<u16>,
    pub(super) has_answered_late: bool,
}

impl ById {
    pub(super) fn abandon(&mut self, flight: &Flight) {
        self.abandoned.truncate(ABANDONED_MAX - 1);
        self.abandoned.push_front((flight.transaction, flight.sent_at, flight.job.pdu().into()));
    }

    pub(super) fn note_answer(&mut self, flight: &Flight, answer: &[u8]) {
        flight.job.id().inspect(|&id| self.acknowledged.note(answer, || (flight.transaction, id)));
    }

    pub(super) fn awaits_follow_up(&self) -> bool {
        self.acknowledged.iter().next().is_some()
    }

    /// Whether a follow-up to exception 5 may begin with these bytes.
    pub(super) fn may_follow_up(&self, bytes: &[u8]) -> bool {
        self.acknowledged.iter().any(|it| codec::may_bear_id(bytes, it.0))
    }

    /// Whether these bytes may begin the reply to a request that has ended.
    pub(super) fn may_be_late(&self, bytes: &[u8]) -> bool {
        !self.abandoned.is_empty() || self.may_follow_up(bytes)
    }
}

impl DeviceConnection {
    pub(super) fn parse_by_id<'a>(&self, input: &'a [u8]) -> Result<Parsed<'a>, Garbled> {
        let mut awaited = self.flights.iter().filter(|it| !it.is_broadcast);
        let flight =
            awaited.find(|it| input.len() < 2 || codec::may_bear_id(input, it.transaction));
        if flight.is_none()
            && !self.is_padding(input, None)
            && let Some(length) = self.padding_before_next(input, None)
        {
            return Ok(Parsed::Noise(length));
        }
        let parsed = self.parse_tcp(input, flight)?;
        if let Parsed::Reply { frame, length, padding } = parsed
            && self.flights.len() + self.by_id.abandoned.len() > 1
        {
            // A frame that was cut short ends with the start of the next, and garbage may follow.
            if self.hides_another_reply(input, length) {
                return Err(Garbled::CutShort);
            }
            if padding == 0
                && length < input.len()
                && self.padding_before_next(&input[length..], Some(frame.transaction)).is_none()
            {
                Frame::parse(&input[length..])?;
            }
        }
        Ok(parsed)
    }

    /// Whether an awaited reply begins within the first `length` bytes, and not behind them.
    ///
    /// Any 32-bit number from 3 to 255 looks like the end of a header, and the register before it like
    /// an id. So the reply must also fit its request, and only another frame may follow it.
    fn hides_another_reply(&self, input: &[u8], length: usize) -> bool {
        let in_flight = self.flights.iter().map(|it| (it.transaction, it.job.pdu()));
        let awaited = in_flight.chain(self.by_id.abandoned.iter().map(|it| (it.0, &*it.2)));
        let is_behind = |it| (length..input.len()).any(|at| begins_reply(&input[at..], it));
        // Few places have a header's three zeros and its length, so the requests are seldom looked at.
        let headers = input.windows(6).take(length).enumerate().skip(HEADER_LEN);
        headers.filter(|(_, it)| matches!(it, [_, _, 0, 0, 0, 3..=255])).any(|(at, header)| {
            let end = at + header.len() + usize::from(header[5]);
            (end >= length || codec::starts_frame(&input[end..]))
                && awaited.clone().any(|it| begins_reply(&input[at..], it) && !is_behind(it))
        })
    }

    /// Gives `reply` to the request with its id, and says whether there is one. The unit id is no
    /// help: devices fill it in at whim.
    pub(super) fn take_by_id(&mut self, step: &mut Step<'_>, reply: Frame<'_>) -> bool {
        let Some(position) = self.flights.iter().position(|it| it.transaction == reply.transaction)
        else {
            return self.take_late_reply(step, reply);
        };
        if position > 0 {
            step.profile.link.note_oddity();
        }
        let flight = self.flights.take(position);
        // The id came back, so the request and all before it have arrived.
        self.stream.acknowledged = self.stream.acknowledged.max(flight.bytes.end);
        self.note_answer(step, &flight, reply.pdu);
        match flight.trail.goes_again {
            true => self.repeats.push(flight.job),
            false => flight.finish_arrived(step, Some(reply.pdu)),
        }
        true
    }

    /// The same for a request that has ended. Only one that has had exception 5 takes it.
    #[cold]
    fn take_late_reply(&mut self, step: &mut Step<'_>, reply: Frame<'_>) -> bool {
        let ById { abandoned, acknowledged, stray, has_answered_late } = &mut self.by_id;
        step.profile.is_steady = false;
        match abandoned.iter().position(|it| it.0 == reply.transaction) {
            Some(newer) => {
                let (_, sent_at, _) = abandoned.remove(newer).expect("it has just been found");
                // The newer ones may still lie in the device.
                (self.silences, *has_answered_late) = (self.silences.min(newer as u32), true);
                let took = step.now.since(sent_at);
                step.profile.health.note_gateway_time(reply.pdu, took);
                if !step.profile.is_broadcast(reply.unit) {
                    step.note(Trouble::Late { took });
                }
            }
            None => *stray = Some(reply.transaction),
        }
        self.unanswered.note_stray_reply(reply.pdu);
        let answered = self.unanswered.take_answered(reply.transaction);
        step.output.requests.extend(answered.map(RequestEvent::AnsweredLate));
        let mut owner = None;
        acknowledged.follow(reply.pdu, |it| it.0 == reply.transaction, |it| owner = Some(it.1));
        owner
            .inspect(|&id| step.device.pass_on_follow_up(step.cell, step.output, id, reply.pdu))
            .is_some()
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
}

/// Whether `input` begins with a reply that fits `request`, as far as its function code at least.
fn begins_reply(input: &[u8], (transaction, request): (u16, &[u8])) -> bool {
    let Some((&[high, low, 0, 0, 0, stated @ 3..=255, _], pdu @ &[function, ..])) =
        input.split_first_chunk::<HEADER_LEN>()
    else {
        return false;
    };
    let stated = usize::from(stated) - 1;
    [high, low] == transaction.to_be_bytes()
        && function & !EXCEPTION_BIT == request[0]
        && (function != request[0] || reply_length_fits(request, stated) != Some(false))
        && !matches!(Length::of_reply(pdu), Length::Known(it) if it != stated)
}
