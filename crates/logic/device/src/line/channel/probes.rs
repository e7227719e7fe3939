//! What a channel sends while something is in doubt: reads of the line's own, and what its barriers let pass.

use std::time::Duration;

use qgate_chain::DropReason;
use qgate_modbus::Access;
use qgate_modbus::function::RESTART_COMMUNICATIONS;

use super::requests::accept;
use super::{Channel, has_worked};
use crate::line::codec::Codec;
use crate::line::connection::DeviceConnection;
use crate::line::device::Device;
use crate::line::flight::Job;
use crate::line::step::Step;
use crate::line::timing::REACTION_MAX;
use crate::{Accepts, Backlog, Barrier, Demand, WriteResult};

/// Where a connection gets its next request.
pub(super) enum Way {
    Read(Job),
    /// From the queue. If that has none and it `wants_read`, the line sends its own after all.
    Queue {
        accepts: Accepts,
        wants_read: bool,
    },
}

impl Channel {
    #[cold]
    pub(super) fn find_way(
        &self,
        step: &mut Step<'_>,
        connection: &DeviceConnection,
        offered: Accepts,
    ) -> Option<Way> {
        if !self.carries_writes() {
            // A device may accept more connections than it serves, and no poll is risked on that.
            if connection.answers == 0 && step.device.can_vet_connections() {
                let is_first = connection.requests == 0 && self.batch.is_empty();
                return probe(step).filter(|_| is_first).map(Way::Read);
            }
            if step.device.keeps_polls_with_writes()
                || matches!(offered, Accepts::Onlookers(_)) && !step.device.can_vet_connections()
            {
                return None;
            }
        }
        let wants_read = self.needs_read(step, connection);
        let read = probe_for_debts(step);
        if let Some(read) =
            read.or_else(|| (wants_read && !step.device.probe.has_failed()).then(|| probe(step))?)
        {
            return Some(Way::Read(read));
        }
        let accepts =
            self.barrier(step.device, connection).map_or(Some(offered), |it| it.narrow(offered))?;
        Some(Way::Queue { accepts, wants_read })
    }

    fn barrier(&self, device: &Device, connection: &DeviceConnection) -> Option<Barrier> {
        // A poll may be the read-back of a write that lies on an earlier connection.
        let stops_polls = device.probe.is_draining()
            && !device.probe.has_failed()
            && !connection.has_unanswered_write();
        match device.holds_writes() {
            true if stops_polls => Some(Barrier::Unread),
            true => Some(Barrier::Unproven),
            false => self.was_turned_away.then_some(Barrier::TurnedAway),
        }
    }

    /// The command that wakes a device which has been told to only listen, if it is waiting.
    ///
    /// Such a device answers no read, so none is waited for. It would ignore any other write.
    pub(super) fn restart(
        &self,
        step: &mut Step<'_>,
        connection: &mut DeviceConnection,
        offered: Accepts,
    ) -> Option<Job> {
        while step.device.only_listens()
            && offered.writes()
            && !(self.was_turned_away && self.was_closed)
            && step.backlog().writes > 0
            && connection.flights().all(|flight| !flight.job.is_write())
            && connection.abandon_reads(step)
            && connection.room(step.now, step.device) > 0
        {
            let dispatch = step.queue.next_request(Accepts::Writes)?;
            match accept(step, connection, dispatch) {
                Some(job) if job.pdu().starts_with(&RESTART_COMMUNICATIONS) => {
                    step.device.probe.forget_failures();
                    return Some(job);
                }
                Some(job) => job.finish(step, WriteResult::NotSent(DropReason::ControllerDown)),
                None => {}
            }
        }
        None
    }

    /// Whether requests wait for an answer that nothing under way would give.
    fn needs_read(&self, step: &Step<'_>, connection: &DeviceConnection) -> bool {
        let probe = &step.device.probe;
        self.carries_writes()
            && step.device.holds_writes()
            && step.now >= probe.next_at
            && (!probe.may_cause_closes(step.now) || has_worked(connection, step.now))
            && (!probe.spoils_polls() || step.backlog().writes > 0)
            && (!probe.is_evaded() || step.backlog().writes + step.backlog().polls > 0)
            && self.batch.iter().all(Job::is_write)
            && !connection.flights().any(|it| it.turn == probe.turn() && !it.job.is_write())
    }
}

#[cold]
pub(super) fn obey(step: &mut Step<'_>, connection: &mut DeviceConnection, demand: Demand) {
    match demand {
        // Requests that are in hand were ordered before this, so they can't meet it.
        Demand::Probe { unit } | Demand::ProbeListener { unit } => {
            if matches!(demand, Demand::ProbeListener { .. }) {
                step.device.listener.get_or_insert((unit, step.now));
            }
            // No later request passes one on its own connection.
            let is_here = connection.has_unanswered_write();
            let reads = if is_here { 1 } else { step.device.backlog_max() };
            step.device.probe.demand_drain(Some(unit), reads);
            // Without ids, the unit's debt has it probed.
            if step.settings().has_ids() && step.device.can_vet_connections() {
                connection.unanswered.plan_probe(unit);
            }
        }
        Demand::ProbeAny => step.device.probe.suggest_drain(step.device.backlog_max()),
        Demand::Reconnect => step.device.must_reconnect = true,
        Demand::HangUp { stayed } => hang_up(step, stayed),
    }
}

/// A write that comes just as the connection ends may expire before the next is ready. That price
/// isn't paid for a station that only called in.
fn hang_up(step: &mut Step<'_>, stayed: Duration) {
    let (timing, has_writers, device) =
        (step.timing(), step.backlog().has_writers, &mut *step.device);
    let mut wait = device.round_trips.least().unwrap_or_default() + device.settings.settle;
    if device.must_answer_first() {
        wait += device.speed.answer_time() + device.settings.gap;
    }
    let is_costly = wait > timing.cutoff() - timing.wire_margin();
    if is_costly && (stayed < wait + REACTION_MAX || device.speaks_udp()) {
        return;
    }
    device.hangs_up = Some(stayed);
    if is_costly || has_writers {
        device.health.hung_up_at = Some(step.now);
    }
}

pub(super) fn probe(step: &Step<'_>) -> Option<Job> {
    let choices =
        [Some(step.device.probe_unit(step.backlog().last_unit)?), step.device.units.last_heard];
    let unit = choices.into_iter().flatten().find(|&it| !must_spare(step, it))?;
    may_probe(step).then(|| Job::Probe(unit, step.device.probe_pdu(unit)))
}

/// Whether a probe could feed the watchdog of `unit`, for the sake of another unit's requests.
pub(super) fn must_spare(step: &Step<'_>, unit: u8) -> bool {
    let Backlog { writes, last_unit, polled_unit, .. } = step.backlog();
    step.device.units.is_left_alone(unit, step.now)
        && !step.device.probe.is_draining()
        && writes == 0
        && ![last_unit, polled_unit].contains(&Some(unit))
}

fn can_probe_debts(step: &Step<'_>) -> bool {
    step.device.codec() != Codec::Ids && step.settings().answers_reads && may_probe(step)
}

/// The probe that would bring a unit without ids back into step, if one is due.
pub(super) fn probe_for_debts(step: &mut Step<'_>) -> Option<Job> {
    if !can_probe_debts(step) {
        return None;
    }
    let Backlog { written_unit, polled_unit, last_unit, .. } = step.backlog();
    let [written, polled, last] = [written_unit, polled_unit, last_unit]
        .map(|it| it.filter(|&unit| !step.device.is_broadcast(unit)));
    // A confirmation names its address, so only an earlier write's can pass for it.
    let rewritten =
        written.filter(|&it| step.device.debts.is_new(it) && step.queue.may_owe_write(it));
    let debts = &mut step.device.debts;
    let put_off = debts.take_put_off([written, polled]);
    let unit =
        put_off.or_else(|| debts.take_probe([written, polled, last], [rewritten, polled]))?;
    // One that was only read has no watchdog to feed, and without its probe other units lose answers.
    if must_spare(step, unit) && step.device.units.was_written(unit) {
        step.device.debts.put_probe_off(unit);
        return None;
    }
    Some(Job::Probe(unit, step.device.probe_pdu(unit)))
}

/// Whether `job` is a write that has got ahead of the probes by which its unit must first be tested.
/// If so, they are now due.
pub(super) fn is_premature(step: &mut Step<'_>, job: &Job) -> bool {
    let (unit, debts) = (job.unit(), &step.device.debts);
    let is_premature = job.is_write()
        && debts.is_new(unit)
        && !step.device.is_broadcast(unit)
        && can_probe_debts(step)
        && (debts.must_probe(unit)
            || step.queue.may_owe_write(unit)
            || step.settings().dialect().classify(job.pdu()) == Ok(Access::Read));
    if is_premature {
        step.device.debts.test(unit);
    }
    is_premature
}

/// Without ids, the leader could take the reply to another node's probe for its own.
pub(super) fn may_probe(step: &Step<'_>) -> bool {
    step.device.codec() == Codec::Ids || step.authority.leads
}
