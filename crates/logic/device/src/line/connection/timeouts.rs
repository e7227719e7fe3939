//! What a connection does when an acknowledged request gets no answer.

use std::time::Duration;

use super::{DeviceConnection, Shift};
use crate::border::RequestEvent;
use crate::line::flight::Job;
use crate::line::health::Trouble;
use crate::line::step::Step;
use crate::line::timing::{REACTION_MAX, SILENCES_MAX};

impl DeviceConnection {
    /// Whether one poll is all that its device may have yet to read.
    pub(crate) fn has_lone_poll(&self) -> bool {
        self.silences == 0 && self.flights.len() == 1 && matches!(self.flights[0].job, Job::Poll(_))
    }

    /// Whether a request has timed out since the last that was answered.
    pub(crate) fn may_answer_late(&self) -> bool {
        self.silences > 0
    }

    /// The oldest request has been acknowledged, but not answered in time.
    pub(super) fn time_out_oldest(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        if self.take_odd_reply(step) {
            return Ok(());
        }
        self.silences += 1;
        let flight = &self.flights[0];
        step.profile.speed.note_timeout(flight.sent_at, flight.timeout_at);
        let is_hung = self.silences >= SILENCES_MAX && !self.by_id.has_answered_late;
        let has_stopped = !step.profile.has_ids()
            && self.silences == 1
            && self.answers == 1
            && step.profile.units.last_heard == Some(flight.job.unit())
            && step.profile.reuse.note_stop();
        if self.answers == 1 && (step.profile.is_single_use() || is_hung || has_stopped) {
            return Err(Trouble::SingleUse);
        }
        let (now, unit, timeout) = (step.now, flight.job.unit(), step.settings().timeout);
        match &flight.job {
            Job::Write(permit, _) if self.is_shown_ignored(flight) => {
                step.output.requests.push(RequestEvent::Ignored(permit.write));
            }
            Job::Write(permit, _) => {
                let seemed_alive = !step.profile.units.is_failing(unit);
                self.unanswered.push(
                    (permit, flight.transaction),
                    self.stream.written,
                    seemed_alive,
                );
            }
            _ => {}
        }
        step.profile.units.has_timed_out |= matches!(flight.job, Job::Poll(_));
        let backs_off = Self::note_unit_failure(step, flight);
        let is_ignored = matches!(flight.job, Job::Poll(_))
            && step.settings().back_off_dead_units
            && step.profile.units.note_ignored(unit, flight.job.pdu(), now, timeout);
        let is_new = step.profile.health.answered_at.is_none();
        let circumstance = step.profile.health.blame(now, flight.circumstance);
        let trouble = match self.by_id.stray {
            _ if !self.input.is_empty() => Trouble::CutShort { timeout },
            Some(got) if got != flight.transaction => Trouble::WrongId(got),
            _ if flight.job.is_probe() && is_new => Trouble::never_answered(step.settings()),
            _ if flight.job.is_probe() => Trouble::ProbeIgnored,
            _ if unit == 0 && step.profile.units.last_heard != Some(0) => Trouble::SilentUnitZero,
            _ if is_ignored => Trouble::poll_ignored(unit, flight.job.pdu()),
            _ if backs_off => Trouble::UnitDown(unit),
            _ => Trouble::silence(unit, circumstance, step.settings()),
        };
        let is_owed = !flight.job.is_probe() && step.profile.units.last_heard == Some(unit);
        step.profile.health.note_timeout(is_owed && !is_ignored);
        // Without ids, most devices then send the late answer to nobody.
        let is_spoilt = !step.profile.has_ids()
            && (self.unanswered.is_empty()
                || step.profile.is_single_use()
                || !step.settings().answers_reads);
        if is_spoilt || !self.input.is_empty() || self.silences >= SILENCES_MAX {
            return Err(trouble);
        }
        if step.profile.speaks_udp() {
            let is_of_a_unit =
                matches!(trouble, Trouble::UnitDown(_) | Trouble::PollIgnored { .. });
            return Err(if is_of_a_unit { trouble } else { Trouble::NoDatagram(unit) });
        }
        step.profile.note_lost(&flight.job);
        step.note(trouble);
        self.abandon(step, 0);
        Ok(())
    }

    /// Stops waiting for the reads whose answers are overdue, and says whether nothing is left.
    pub(crate) fn abandon_reads(&mut self, step: &mut Step<'_>) -> bool {
        self.stream.refresh_acknowledged(step.sockets);
        while let Some(oldest) = self.flights.front()
            && !oldest.job.is_write()
            && oldest.bytes.end <= self.stream.acknowledged
            && step.now >= oldest.sent_at + step.profile.speed.answer_patience()
        {
            step.profile.note_lost(&oldest.job);
            self.silences += 1;
            self.abandon(step, 0);
        }
        self.is_idle()
    }

    /// Stops waiting for the answer to an acknowledged request.
    pub(super) fn abandon(&mut self, step: &mut Step<'_>, position: usize) {
        let flight = self.flights.take(position);
        assert!(flight.bytes.end <= self.stream.acknowledged, "the fence must keep covering it");
        if step.profile.has_ids() {
            self.by_id.abandon(&flight);
        }
        self.shift.note_silence(step.profile, &flight.job);
        if flight.is_broadcast && self.shift == Shift::Likely {
            // The reset would take it along if it were still unread, as behind an earlier broadcast.
            let earlier = if self.has_unanswered_write() { REACTION_MAX } else { Duration::ZERO };
            let read_by = step.now + earlier + 2 * step.profile.speed.longer_answer_time();
            step.profile.quiet_until = step.profile.quiet_until.max(read_by);
        }
        if flight.job.is_write() {
            self.unanswered_write = Some((flight.job.unit(), flight.bytes.end));
            step.profile.has_unread_broadcast |= flight.is_broadcast;
        } else if flight.job.is_probe() {
            step.profile.probe.note_failure();
            // A device that answers nothing may only be starting up.
            if step.profile.health.answered_at > Some(flight.sent_at) {
                step.profile.probe.note_silence();
            }
        }
        flight.finish_arrived(step, None);
    }
}
