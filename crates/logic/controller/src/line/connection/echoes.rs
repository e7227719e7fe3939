//! Whether a write's copy is its confirmation or an adapter's echo, if the device answers no read.
//!
//! A dead line echoes nothing, so only a read that follows the copy can tell. The write is confirmed
//! once a later request has been answered or the device has hung up, with no echo of that read before.
//! If neither happens, silence must do.

use std::time::Duration;

use qgate_modbus::{Exception, Frame};
use qgate_types::Instant;

use super::DeviceConnection;
use super::order::Verdict;
use crate::line::device::{Device, Fit};
use crate::line::flight::Flight;
use crate::line::health::Trouble;
use crate::line::step::Step;
use crate::line::timing::{ACK_POLL, FRAME_GAP, TURNAROUND};

/// A gateway may keep the read until its unit has answered, so this is as long as it can be. After
/// 300 ms, a confirmation no longer settles a `run_once` write.
const SILENCE: Duration = Duration::from_millis(270);
/// So much noise may be a damaged echo of the read.
const NOISE_MIN: usize = 4;

/// There is one while a confirmation is kept back for that.
#[derive(Clone, Copy)]
pub(super) struct EchoCheck {
    ends_at: Instant,
    /// The write before had the same bytes, and this copy may have been its confirmation.
    is_second: bool,
}

impl DeviceConnection {
    pub(crate) fn checks_echo(&self) -> bool {
        self.echo_check.is_some()
    }

    /// When the check next needs attention, given that it has had some at `now`.
    pub(super) fn echo_check_due_at(&self, now: Instant, device: &Device) -> Instant {
        let read = self.flights.front().filter(|it| it.checks_echo);
        let free_at = read.map(|it| it.sent_at + FRAME_GAP).filter(|&at| at > now);
        free_at
            .or(self.echo_check.map(|it| it.ends_at.max(now + ACK_POLL)))
            .or(self.retest_at(device).filter(|&at| at > now))
            .unwrap_or(Instant::NEVER)
    }

    /// A gateway may discard reads while it awaits a unit, so one more follows when it can't be doing that.
    fn retest_at(&self, device: &Device) -> Option<Instant> {
        (device.adapter.needs_retest && self.is_idle())
            .then(|| self.active_at + device.settings.timeout)
    }

    /// Keeps back the `copy` that has come for `write`.
    pub(super) fn begin_echo_check(
        &mut self,
        step: &mut Step<'_>,
        write: Flight,
        copy: &[u8],
        is_second: bool,
    ) {
        self.note_life(step, &write);
        self.end_any_doubt(step, Verdict::Unknown);
        step.device.adapter.is_check_due = true;
        step.device.debts.enter(write.job.unit(), copy);
        let ends_at = (write.sent_at + SILENCE).max(step.now + step.settings().gap + TURNAROUND);
        self.doubted = Some(Box::new(Flight { odd_reply: Some(copy.to_vec()), ..write }));
        self.echo_check = Some(EchoCheck { ends_at, is_second });
    }

    /// Frees the line for other requests, and ends the check when its time is up.
    pub(super) fn advance_echo_check(&mut self, step: &mut Step<'_>) -> Result<(), Trouble> {
        if self.retest_at(step.device).is_some_and(|at| step.now >= at) && !self.checks_echo() {
            (step.device.adapter.needs_retest, step.device.adapter.is_check_due) = (false, true);
        }
        if !self.checks_echo() && !self.flights.front().is_some_and(|it| it.checks_echo) {
            return Ok(());
        }
        let ends_at = self.echo_check.map_or(Instant::NEVER, |it| it.ends_at);
        // If this process was paused, the echo may have come with no event seen yet.
        self.is_readable = true;
        self.receive(step)?;
        self.stream.refresh_acknowledged(step.sockets);
        let (now, backlog) = (step.now, step.backlog());
        if now >= ends_at && step.device.adapter.is_check_due {
            self.end_any_doubt(step, Verdict::Unknown);
        } else if now >= ends_at && !self.oldest_unacknowledged().is_some_and(|it| it.checks_echo) {
            self.end_echo_check(step, true);
        }
        let is_in_the_way = |it: &Flight| it.checks_echo && now >= it.sent_at + FRAME_GAP;
        if self.flights.front().is_some_and(is_in_the_way)
            && self.input.is_empty()
            && (backlog.writes + backlog.polls > 0 || !self.checks_echo())
        {
            self.end_echo_test(step);
        }
        Ok(())
    }

    /// Notes a reply that has this `fit` to a later request. Says whether it's another copy of the write.
    pub(super) fn pass_echo_check(
        &mut self,
        step: &mut Step<'_>,
        reply: Frame<'_>,
        fit: Fit,
    ) -> bool {
        let Some((check, write)) = self.echo_check.zip(self.doubted.as_ref()) else { return false };
        let is_copy = (write.job.unit(), write.job.pdu()) == (reply.unit, reply.pdu);
        if fit == Fit::Exact && Exception::of_reply(reply.pdu).is_none() {
            self.end_echo_check(step, !is_copy || check.is_second);
        }
        is_copy
    }

    /// Confirms the write, unless anything has come that may be the read's echo.
    pub(crate) fn end_echo_check(&mut self, step: &mut Step<'_>, is_proof: bool) {
        if !self.checks_echo() {
            return;
        }
        let is_silent = self.stray_bytes + self.input.len() < NOISE_MIN;
        if is_silent && is_proof {
            step.device.adapter.note_proof();
            step.device.adapter.needs_retest = true;
        }
        self.end_any_doubt(step, if is_silent { Verdict::Own } else { Verdict::Unknown });
    }

    /// Stops waiting for a read that was sent only for its echo.
    pub(super) fn end_echo_test(&mut self, step: &mut Step<'_>) {
        let flight = self.flights.take(0);
        if std::mem::take(&mut self.stray_bytes) < NOISE_MIN && !flight.is_echoed {
            step.device.adapter.note_no_echo(false);
        } else {
            self.end_any_doubt(step, Verdict::Unknown);
        }
        step.device.note_lost(&flight.job);
    }
}
