//! What a channel sends while something is in doubt: reads of the line's own, and what its barriers let pass.

use std::time::Duration;

use qgate_chain::DropReason;
use qgate_modbus::Access;
use qgate_modbus::function::RESTART_COMMUNICATIONS;

use super::requests::accept;
use super::{Channel, has_worked};
use crate::Demand;
use crate::barriers::Barrier;
use crate::line::connection::DeviceConnection;
use crate::line::flight::Job;
use crate::line::profile::{Debts, Profile};
use crate::line::step::Step;
use crate::line::timing::REACTION_MAX;
use crate::request::{Accepts, WriteResult};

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
            if connection.answers == 0 && step.profile.can_vet_connections() {
                let is_first = connection.requests == 0 && self.batch.is_empty();
                return probe(step).filter(|_| is_first).map(Way::Read);
            }
            if step.profile.keeps_polls_with_writes()
                || matches!(offered, Accepts::Onlookers(_)) && !step.profile.can_vet_connections()
            {
                return None;
            }
        }
        let wants_read = self.needs_read(step, connection);
        let read = probe_for_debts(step);
        if let Some(read) = read
            .or_else(|| (wants_read && !step.profile.probe.has_failed()).then(|| probe(step))?)
        {
            return Some(Way::Read(read));
        }
        let accepts = self
            .barrier(step.profile, connection)
            .map_or(Some(offered), |it| it.narrow(offered))?;
        Some(Way::Queue { accepts, wants_read })
    }

    fn barrier(&self, profile: &Profile, connection: &DeviceConnection) -> Option<Barrier> {
        // A poll may be the read-back of a write that lies on an earlier connection.
        let stops_polls = profile.probe.is_draining()
            && !profile.probe.has_failed()
            && !connection.has_unanswered_write();
        match profile.holds_writes() {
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
        while step.profile.only_listens()
            && offered.writes()
            && !self.was_closed()
            && step.queue().has_writes()
            && connection.flights().all(|flight| !flight.job.is_write())
            && connection.abandon_reads(step)
            && connection.room(step.now, step.profile) > 0
        {
            let dispatch = step.next_request(Accepts::Writes)?;
            match accept(step, connection, dispatch) {
                Some(job) if job.pdu().starts_with(&RESTART_COMMUNICATIONS) => {
                    step.profile.probe.forget_failures();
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
        let probe = &step.profile.probe;
        self.carries_writes()
            && step.profile.holds_writes()
            && step.now >= probe.next_at
            && (!probe.may_cause_closes(step.now) || has_worked(connection, step.now))
            && (!probe.spoils_polls() || step.queue().has_writes())
            && (!probe.is_evaded() || step.queue().has_requests())
            && self.batch.iter().all(Job::is_write)
            && !connection.flights().any(|it| it.turn == probe.turn() && !it.job.is_write())
    }
}

#[cold]
pub(super) fn obey(step: &mut Step<'_>, connection: &mut DeviceConnection, demand: Demand) {
    step.profile.is_steady = false;
    match demand {
        // Requests that are in hand were ordered before this, so they can't meet it.
        Demand::Probe { unit } | Demand::ProbeListener { unit } => {
            if matches!(demand, Demand::ProbeListener { .. }) {
                step.profile.listener.get_or_insert((unit, step.now));
            }
            // No later request passes one on its own connection.
            let is_here = connection.has_unanswered_write();
            let reads = if is_here { 1 } else { step.profile.backlog_max() };
            step.profile.probe.demand_drain(Some(unit), reads);
            // Without ids, the unit's debt has it probed.
            if step.profile.has_ids() && step.profile.can_vet_connections() {
                connection.unanswered.plan_probe(unit);
            }
        }
        Demand::ProbeAny => step.profile.probe.suggest_drain(step.profile.backlog_max()),
        Demand::Reconnect => step.profile.must_reconnect = true,
        Demand::HangUp { stayed } => hang_up(step, stayed),
    }
}

/// A write that comes just as the connection ends may expire before the next is ready. That price
/// isn't paid for a station that only called in.
fn hang_up(step: &mut Step<'_>, stayed: Duration) {
    let (has_writers, is_costly) = (step.queue().writers.are_present(), is_hang_up_costly(step));
    let profile = &mut *step.profile;
    let wait = time_to_reconnect(profile);
    if is_costly && (stayed < wait + REACTION_MAX || profile.speaks_udp()) {
        return;
    }
    profile.hangs_up = Some(stayed);
    if is_costly || has_writers {
        profile.health.hung_up_at = Some(step.now);
    }
}

/// Whether a write couldn't wait for the next connection.
pub(super) fn is_hang_up_costly(step: &Step<'_>) -> bool {
    time_to_reconnect(step.profile) > step.timing().cutoff() - step.timing().wire_margin()
}

fn time_to_reconnect(profile: &Profile) -> Duration {
    let probe_time = profile.speed.answer_time() + profile.settings.gap;
    let wait = profile.round_trips.least().unwrap_or_default() + profile.settings.settle;
    if profile.must_answer_first() { wait + probe_time } else { wait }
}

pub(super) fn probe(step: &Step<'_>) -> Option<Job> {
    let choices =
        [Some(step.profile.probe_unit(step.queue().last_unit)?), step.profile.units.last_heard];
    let unit = choices.into_iter().flatten().find(|&it| !must_spare(step, it))?;
    may_probe(step).then(|| Job::Probe(unit, step.profile.probe_pdu(unit)))
}

/// Whether a probe could feed the watchdog of `unit`, for the sake of another unit's requests.
pub(super) fn must_spare(step: &Step<'_>, unit: u8) -> bool {
    let queue = step.queue();
    step.profile.units.is_left_alone(unit, step.now)
        && !step.profile.probe.is_draining()
        && !queue.has_writes()
        && ![queue.last_unit, queue.polled_unit()].contains(&Some(unit))
}

/// The debts of a device without ids, if this node may probe it for them.
fn debts_to_probe<'a>(step: &'a mut Step<'_>) -> Option<&'a mut Debts> {
    let can_probe = step.settings().answers_reads && may_probe(step);
    step.profile.by_order.as_mut().filter(|_| can_probe).map(|it| &mut it.debts)
}

/// The probe that would bring a unit without ids back into step, if one is due.
pub(super) fn probe_for_debts(step: &mut Step<'_>) -> Option<Job> {
    let (queue, owing_units) = (step.queue(), &step.cell.details.owing_units);
    let [written, polled, last] = [queue.written_unit(), queue.polled_unit(), queue.last_unit]
        .map(|it| it.filter(|&unit| !step.profile.is_broadcast(unit)));
    let debts = debts_to_probe(step)?;
    // A confirmation names its address, so only an earlier write's can pass for it.
    let rewritten = written.filter(|it| debts.is_new(*it) && owing_units.contains(it));
    let put_off = debts.take_put_off([written, polled]);
    let unit =
        put_off.or_else(|| debts.take_probe([written, polled, last], [rewritten, polled]))?;
    // One that was only read has no watchdog to feed, and without its probe other units lose answers.
    if must_spare(step, unit) && step.profile.units.was_written(unit) {
        debts_to_probe(step)?.put_probe_off(unit);
        return None;
    }
    Some(Job::Probe(unit, step.profile.probe_pdu(unit)))
}

/// Whether `job` is a write that has got ahead of the probes by which its unit must first be tested.
/// If so, they are now due.
pub(super) fn is_premature(step: &mut Step<'_>, job: &Job) -> bool {
    let unit = job.unit();
    if !job.is_write() || step.profile.is_broadcast(unit) {
        return false;
    }
    let is_at_risk = step.cell.details.owing_units.contains(&unit)
        || step.settings().dialect().classify(job.pdu()) == Ok(Access::Read);
    let debts =
        debts_to_probe(step).filter(|it| it.is_new(unit) && (it.must_probe(unit) || is_at_risk));
    debts.map(|it| it.test(unit)).is_some()
}

/// Without ids, the leader could take the reply to another node's probe for its own.
pub(super) fn may_probe(step: &Step<'_>) -> bool {
    step.profile.has_ids() || step.cell.leads
}
