//! Asks the device's TCP what has become of an overdue request, and repeats one that was lost.
//!
//! TCP waits 200 ms or more before it repeats a lone segment, which is four deadlines. But it
//! acknowledges an old byte at once, and that acknowledgement says how much it has received and how
//! much it has sent. So one round trip tells a lost request, a busy device and a lost answer apart.
//! `lost_answers` deals with the last.

use std::io::ErrorKind;
use std::time::Duration;

use qgate_types::Instant;

use super::lost_answers::Gap;
use super::{Arrival, DeviceConnection};
use crate::line::flight::{Flight, Job};
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::{Overheard, Segment};
use crate::line::step::Step;
use crate::line::timing::ACK_POLL;

/// A small stack answers a question only between its other tasks.
const LAST_QUESTION_WAIT: Duration = Duration::from_millis(40);

/// What has been heard since a request became overdue.
#[derive(Default)]
pub(super) struct Inquiry {
    /// When the first question was asked that the device has sent no empty segment since.
    unanswered_since: Option<Instant>,
    /// When the latest question was sent, and whether copies of all requests have followed it.
    asked_at: Instant,
    has_copied: bool,
    /// The furthest start and end of the device's segments.
    pub(super) furthest: (u64, u64),
    pub(super) gap: Option<Gap>,
}

/// What is known of one request's packets.
pub(crate) struct Trail {
    /// When to ask about it next.
    pub(super) ask_at: Instant,
    /// Whether a question has followed it.
    was_asked_about: bool,
    /// Whether a lost packet has held it up, so that its time says nothing of the device.
    pub(crate) is_delayed: bool,
    /// Its time is up, and it waits only for the answer to a last question, which leaves then.
    last_question_at: Instant,
    /// That answer has come.
    is_vouched_for: bool,
    /// The device has answered it by this place in its stream, but the answer has yet to come.
    pub(super) answered_by: Option<u64>,
    /// It's a read behind one that is to be asked again, and must not get older values than that.
    pub(super) goes_again: bool,
}

impl Trail {
    const NEW: Self = Self {
        ask_at: Instant::NEVER,
        was_asked_about: false,
        is_delayed: false,
        last_question_at: Instant::NEVER,
        is_vouched_for: false,
        answered_by: None,
        goes_again: false,
    };

    /// Whether the device may still have the request in hand, or be about to get it.
    pub(crate) fn is_open(&self) -> bool {
        self.answered_by.is_none()
    }
}

impl DeviceConnection {
    pub(super) fn new_trail(&self, job: &Job, sent_at: Instant, profile: &Profile) -> Trail {
        let patience = || profile.link.patience(job.is_write(), self.round_trip);
        Trail {
            ask_at: if self.can_interject { sent_at + patience() } else { Instant::NEVER },
            ..Trail::NEW
        }
    }

    /// Corrects the trail of a request that isn't an ordinary one by TCP, or that follows a lost answer.
    pub(super) fn amend_trail(&self, flight: &mut Flight, profile: &Profile) {
        // Nothing comes back for a broadcast even if all is well.
        if !self.can_interject || flight.is_broadcast && !profile.link.is_lossy() {
            flight.trail.ask_at = match profile.speaks_udp() {
                true => super::datagrams::repeat_at(&flight.job, flight.sent_at, profile),
                false => Instant::NEVER,
            };
        }
        flight.trail.is_delayed = self.gap().is_some();
    }

    pub(super) fn ask_at(&self) -> Instant {
        self.flights.iter().map(|it| it.trail.ask_at).fold(Instant::NEVER, Instant::min)
    }

    /// Does what is due about lost packets. A request that is answered in time costs nothing here.
    pub(crate) fn repair(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        if self.inquiry.is_none() && step.now < self.ask_at() {
            return Ok(());
        } else if step.profile.speaks_udp() {
            return self.repeat_read(step);
        }
        // By now the device may have a successor's connection from this address and port.
        if step.cell.is_deposed || !self.can_interject {
            self.flights.iter_mut().for_each(|it| it.trail.ask_at = Instant::NEVER);
        } else {
            self.inquire(step)?;
            if self.flights.iter().any(|it| it.trail.was_asked_about || it.trail.is_delayed) {
                return Ok(());
            }
        }
        if self.inquiry.take().is_some() {
            step.sockets.stop_overhearing(self.stream.socket);
        }
        Ok(())
    }

    fn inquire(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        let now = step.now;
        let told = self.overhear(step);
        // Only what is still missing after that can have been lost.
        self.is_readable = true;
        self.receive(step)?;
        self.stream.refresh_acknowledged(step.sockets);
        let lacks_request = self
            .inquiry
            .as_ref()
            .filter(|_| self.oldest_asked_about().zip(told).is_some_and(|(end, told)| told < end));
        match lacks_request {
            // Only a reset gets it out of the socket. But a queue may have kept the answer to an
            // earlier question until now, unless a ping has come through behind the request.
            Some(it) if it.asked_at >= self.fence_limit() && self.is_path_clear() => {
                return Err(Trouble::Unacknowledged);
            }
            Some(it) if !it.has_copied => self.copy(step, self.stream.written)?,
            _ => {}
        }
        self.recover_answers(step)?;
        if !step.settings().answers_reads {
            self.date_arrivals(step.sockets);
            self.plan_last_question(now, step.settings().timeout);
        }
        if now >= self.ask_at() {
            // The last question, or its answer, may have been lost too. So may everything, and then
            // one copy is waste enough.
            let unheard_of = self.oldest_asked_about();
            self.ask(step);
            if let Some(end) = unheard_of {
                self.copy(step, end)?;
            }
        }
        Ok(())
    }

    /// Puts off the timeout of a write to a device that can't be probed. Such a device is declared to
    /// answer within `timeout` of a write's arrival or never, so its TCP can then tell which it was.
    fn plan_last_question(&mut self, now: Instant, timeout: Duration) {
        let wait = LAST_QUESTION_WAIT.max(2 * self.question_gap());
        for Flight { trail, timeout_at, arrival: Arrival { arrived_by, .. }, .. } in
            self.flights.iter_mut()
        {
            let has_arrived = *arrived_by != Instant::NEVER && trail.is_open();
            if has_arrived && *timeout_at <= now && trail.last_question_at == Instant::NEVER {
                let at = now.max(*arrived_by + timeout);
                (trail.last_question_at, trail.ask_at, *timeout_at) = (at, at, at + wait);
            }
        }
    }

    /// Whether the last question has shown that the device sent nothing for `write`.
    pub(super) fn is_shown_ignored(&self, write: &Flight) -> bool {
        let has_all = |it: &Inquiry| it.furthest.1 <= self.stream.received();
        write.trail.is_vouched_for
            && self.input.is_empty()
            && self.inquiry.as_deref().is_some_and(has_all)
    }

    /// The end of the oldest unacknowledged request, if a question has followed it.
    fn oldest_asked_about(&self) -> Option<u64> {
        self.unacknowledged().next().filter(|it| it.trail.was_asked_about).map(|it| it.bytes.end)
    }

    /// Takes note of the device's segments. Returns what the last empty one acknowledged.
    fn overhear(&mut self, step: &mut Step<'_>) -> Option<u64> {
        let (now, least_gap, link) = (step.now, self.question_gap(), &mut step.profile.link);
        let (inquiry, mut told) = (self.inquiry.as_mut()?, None);
        while let Some(Overheard { bytes, acknowledged }) =
            step.sockets.overhear(self.stream.socket)
        {
            let (start, end) = inquiry.furthest;
            inquiry.furthest = (start.max(bytes.start), end.max(bytes.end));
            if !bytes.is_empty() {
                continue;
            }
            told = Some(acknowledged);
            let asked_at = inquiry.unanswered_since.take().unwrap_or_default();
            let asked_about = self.flights.iter_mut().filter(|it| it.trail.was_asked_about);
            for Flight { trail, bytes, sent_at, job, timeout_at, .. } in asked_about {
                if acknowledged < bytes.end {
                    if !std::mem::replace(&mut trail.is_delayed, true) {
                        link.note_lost_request();
                    }
                } else if trail.is_open() {
                    // The device is at work on it.
                    let waited = now.since(*sent_at);
                    let gap = if link.is_lossy() { waited / 2 } else { 2 * waited };
                    let due_at = *sent_at + link.answered_within(job.is_write());
                    trail.ask_at = if now < due_at { due_at } else { now + gap.max(least_gap) };
                    if asked_at >= trail.last_question_at {
                        (trail.is_vouched_for, *timeout_at) = (true, now);
                    }
                    trail.ask_at = trail.ask_at.min(trail.last_question_at.max(now + least_gap));
                }
            }
        }
        told
    }

    fn ask(&mut self, step: &mut Step<'_>) {
        let (now, least_gap) = (step.now, self.question_gap());
        let departed = self.stream.departed(step.sockets);
        for flight in self.flights.iter_mut().filter(|it| it.trail.is_open()) {
            flight.trail.was_asked_about |= flight.bytes.end <= departed;
            // So a burst of losses costs a quarter more than it lasts, and a cut few packets.
            let again_at = now + least_gap.max(now.since(flight.sent_at) / 4);
            flight.trail.ask_at = flight.trail.ask_at.max(again_at);
        }
        let inquiry = self.inquiry.get_or_insert_default();
        (inquiry.asked_at, inquiry.has_copied) = (now, false);
        inquiry.unanswered_since.get_or_insert(now);
        self.interject(step, Segment::Question { acknowledged: self.stream.acknowledged });
    }

    /// Repeats the unacknowledged requests up to `end`, each in a segment of its own.
    ///
    /// Only bytes that the kernel has sent are copied, so none that is later called unsent. They
    /// keep their numbers, so the device takes them once. All share the fence's one deadline, since
    /// a late read could release a write that waits behind it in the device.
    fn copy(&mut self, step: &mut Step<'_>, end: u64) -> Result<(), Trouble> {
        let (limit, now) = (self.fence_limit(), step.sockets.now());
        if now >= limit {
            return Ok(());
        }
        self.stream.fence_by(step.sockets, limit, now)?;
        self.inquiry.get_or_insert_default().has_copied = end == self.stream.written;
        let (departed, mut frame) = (self.stream.departed(step.sockets).min(end), Vec::new());
        for place in 0..self.flights.len() {
            let (flight, acknowledged) = (&self.flights[place], self.stream.acknowledged);
            if acknowledged < flight.bytes.end && flight.bytes.end <= departed {
                frame.clear();
                self.codec.encode(flight.request(), &mut frame);
                let start = flight.bytes.start.max(acknowledged);
                let bytes = &frame[(start - flight.bytes.start) as usize..];
                self.interject(step, Segment::Copy { start, bytes });
            }
        }
        Ok(())
    }

    /// A segment that can't be sent is merely lost, unless this node may send none.
    pub(super) fn interject(&mut self, step: &mut Step<'_>, segment: Segment<'_>) {
        let leaves = !matches!(segment, Segment::Filler { .. });
        match step.sockets.interject(self.stream.socket, segment) {
            Ok(()) => step.profile.link.losses.extra_segments += u64::from(leaves),
            Err(error) => self.can_interject &= error.kind() != ErrorKind::Unsupported,
        }
    }

    /// How long a question has to be answered.
    pub(super) fn question_gap(&self) -> Duration {
        ACK_POLL.max(self.round_trip * 3 / 2)
    }
}
