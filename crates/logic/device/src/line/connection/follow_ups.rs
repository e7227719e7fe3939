//! The answer that follows exception 5, with which a device acknowledges a slow command.
//!
//! The exception ends its request, since many devices say no more. If the real answer comes after
//! all, it goes to the same station. Without ids it may come on any connection, so the device's
//! [`SlowCommands`](crate::line::profile::SlowCommands) keep those requests.

use qgate_modbus::Frame;

use crate::acknowledged::is_acknowledgement;
use crate::line::codec::may_bear_id;
use crate::line::flight::Flight;
use crate::line::profile::{Fit, Profile, Stray};
use crate::line::step::Step;
use crate::{Acknowledged, RequestId};

/// The requests on one connection that may yet get a follow-up, each with its transaction id.
#[derive(Default)]
pub(super) struct FollowUps(Acknowledged<(u16, RequestId)>);

impl FollowUps {
    pub(super) fn awaits_any(&self) -> bool {
        self.0.iter().next().is_some()
    }

    /// Whether a follow-up with an id may begin with these bytes.
    pub(super) fn may_begin(&self, bytes: &[u8]) -> bool {
        self.0.iter().any(|it| may_bear_id(bytes, it.0))
    }

    pub(super) fn note_answer(&mut self, step: &mut Step<'_>, flight: &Flight, answer: &[u8]) {
        let (job, Profile { slow_commands, settings, .. }) = (&flight.job, &mut *step.profile);
        if settings.has_ids() {
            job.id().inspect(|&id| self.0.note(answer, || (flight.transaction, id)));
        } else if is_acknowledgement(answer) {
            let request = Some((job.pdu().into(), job.id()));
            slow_commands.note_exception(settings, step.now, (job.unit(), job.pdu()[0]), request);
        }
    }

    /// Passes on a reply that no request in flight has taken if its id is a follow-up's, and says whether it is.
    pub(super) fn take(&mut self, step: &mut Step<'_>, reply: Frame<'_>) -> bool {
        let mut owner = None;
        self.0.follow(reply.pdu, |it| it.0 == reply.transaction, |it| owner = Some(it.1));
        owner
            .inspect(|&id| step.device.pass_on_follow_up(step.cell, step.output, id, reply.pdu))
            .is_some()
    }
}

/// The same for a reply that has no id.
pub(super) fn take_without_id(step: &mut Step<'_>, stray: &Stray) {
    let (unit, reply) = (stray.signed, &stray.reply[..]);
    // A lost request's late reply doesn't show that a slow command is over.
    if stray.debtor.is_some() && !is_acknowledgement(reply) {
        return;
    }
    let Profile { slow_commands, settings, shapes, .. } = &mut *step.profile;
    if let Some((request, Some(id))) =
        slow_commands.note_stray_reply(settings, step.now, unit, reply)
        && shapes.fit(settings.dialect(), unit, &request, reply) > Fit::Odd
    {
        step.device.pass_on_follow_up(step.cell, step.output, id, reply);
    }
}
