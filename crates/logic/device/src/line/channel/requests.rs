//! What a channel sends next: the queue's requests, and reads of the line's own.

use qgate_chain::DropReason;
use qgate_modbus::Exception;
use qgate_modbus::function::EXCEPTION_BIT;
use qgate_types::Instant;

use super::Channel;
use super::probes::{Way, is_premature, may_probe, obey, probe, probe_for_debts};
use crate::Demand;
use crate::line::connection::DeviceConnection;
use crate::line::flight::Job;
use crate::line::health::Trouble;
use crate::line::profile::Profile;
use crate::line::sockets::SocketId;
use crate::line::step::Step;
use crate::request::{Accepts, Dispatch, WriteResult};

impl Channel {
    /// How many requests `connection` may be given, the line's own included.
    pub(super) fn room(&self, step: &mut Step<'_>, connection: &mut DeviceConnection) -> usize {
        if !step.is_hushed() || connection.has_repeat() {
            return connection.room(step.now, step.profile);
        }
        // A hang-up feeds nothing, and may be just what the device watches for.
        if self.carries_writes()
            && let Some(demand) = step.device.queue.take_hang_up(step.now)
        {
            obey(step, connection, demand);
        }
        0
    }

    /// Takes as many requests as the connection has room for.
    pub(super) fn fill_batch(
        &mut self,
        step: &mut Step<'_>,
        connection: &mut DeviceConnection,
        offered: Accepts,
    ) {
        let room = self.room(step, connection).saturating_sub(step.profile.in_flight_elsewhere);
        while self.batch.len() < room
            && let Some(job) = self.next_job(step, connection, offered)
        {
            step.profile.is_steady &= step.profile.is_ordinary(&job);
            if step.profile.is_steady {
                self.batch.push(job);
            } else if !self.admit(step, connection, job) {
                break;
            }
        }
        if self.batch.is_empty()
            && room > 0
            && step.now >= keep_alive_at(connection, step.profile)
            && may_probe(step)
        {
            let unit = step.profile.probe_unit(None).unwrap_or(1);
            let read = Job::Probe(unit, step.profile.probe_pdu(unit));
            self.batch.extend(Some(read).filter(|it| !step.profile.refuses(it)));
        }
    }

    /// Adds `job` to the batch, or ends it unsent. Says whether another may follow it.
    fn admit(&mut self, step: &mut Step<'_>, connection: &DeviceConnection, job: Job) -> bool {
        let is_broadcast = step.profile.is_broadcast(job.unit());
        let (is_skipped, units, now) = (is_skipped(step, &job), &step.profile.units, step.now);
        let is_held_back = units.ignores(job.unit(), job.pdu(), now);
        let reason = if step.profile.refuses(&job) {
            if job.is_probe() {
                return false;
            }
            DropReason::Undeclared
        } else if (is_skipped || is_held_back && !units.may_end_connection(job.unit(), job.pdu()))
            && matches!(job, Job::Poll(_))
            && step.profile.health.dead_unit_time.is_some()
        {
            // The station would wait out its timeout, and ask no other unit meanwhile.
            let pdu = &[job.pdu()[0] | EXCEPTION_BIT, Exception::GATEWAY_NO_ANSWER.0];
            job.finish(step, WriteResult::Answered { sent_at: now, pdu });
            return true;
        } else if is_held_back && !job.is_probe() {
            if units.may_end_connection(job.unit(), job.pdu()) {
                step.note(Trouble::poll_ends_connection(job.unit(), job.pdu()));
            }
            DropReason::ControllerDown
        } else if is_skipped && !job.is_probe() || is_broadcast && !job.is_write() {
            DropReason::ControllerDown
        } else if is_premature(step, &job) {
            DropReason::ControllerBusy
        } else {
            let is_last =
                is_broadcast || connection.shift.is_tested() || step.profile.goes_last(&job);
            self.batch.push(job);
            return !is_last;
        };
        job.finish(step, WriteResult::NotSent(reason));
        true
    }

    fn next_job(
        &self,
        step: &mut Step<'_>,
        connection: &mut DeviceConnection,
        offered: Accepts,
    ) -> Option<Job> {
        if !step.profile.is_steady
            && let Some(read) = own_read(step, connection)
        {
            return Some(read);
        }
        loop {
            let (accepts, wants_read) = match step.profile.is_steady || self.is_clear(step.profile)
            {
                true => (offered, false),
                false => match self.find_way(step, connection, offered)? {
                    Way::Read(read) => return Some(read),
                    Way::Queue { accepts, wants_read } => (accepts, wants_read),
                },
            };
            match step.next_request(accepts) {
                Some(Dispatch::Demand(demand)) => {
                    obey(step, connection, demand);
                    if demand == Demand::Reconnect
                        || self.carries_writes() && step.profile.hangs_up.is_some()
                    {
                        return None;
                    }
                }
                Some(request) => return accept(step, connection, request),
                None => return wants_read.then(|| probe(step))?,
            }
        }
    }

    /// Whether it has no [barrier](Self::barrier), and no cause for a read of its own.
    pub(crate) fn is_clear(&self, profile: &Profile) -> bool {
        self.carries_writes()
            && !self.was_turned_away
            && !profile.probe.is_demanded()
            && profile.has_ids()
    }
}

/// Whether `job` is for a dead unit, and not to be sent.
fn is_skipped(step: &mut Step<'_>, job: &Job) -> bool {
    let (now, profile) = (step.now, &mut *step.profile);
    let is_told_in_time =
        profile.health.dead_unit_time.is_some_and(|it| it < profile.timeout_of(job));
    let may_defer = matches!(job, Job::Poll(_)) && is_told_in_time && profile.has_ids();
    profile.units.backs_off(job, now)
        || may_defer && profile.units.defer_try(job.unit(), job.pdu(), now)
}

/// The read that must go before any request of the queue's, if there is one.
fn own_read(step: &mut Step<'_>, connection: &mut DeviceConnection) -> Option<Job> {
    if let Some(probe) = connection.shift.take_probe() {
        return Some(probe);
    } else if connection.has_repeat() {
        return probe_for_debts(step).or_else(|| connection.take_repeat());
    }
    let may_witness = !step.queue().has_writes() && may_probe(step);
    if may_witness && let Some(read) = connection.take_second_request(step.now) {
        return Some(read);
    }
    if may_witness
        && connection.stream.socket == SocketId::WRITES
        && let Some((unit, pdu)) = step.profile.units.take_retry(step.now)
    {
        return Some(Job::Probe(unit, pdu));
    }
    let unit = step.profile.units.witness.take_if(|_| may_witness).or_else(|| {
        let written_unit = step.queue().written_unit();
        (!step.profile.holds_writes()).then(|| connection.unanswered.take_probe(written_unit))?
    })?;
    Some(Job::Probe(unit, step.profile.probe_pdu(unit)))
}

/// Turns what the queue has given out into a job, or notes what it asks for.
pub(super) fn accept(
    step: &mut Step<'_>,
    connection: &mut DeviceConnection,
    dispatch: Dispatch,
) -> Option<Job> {
    match dispatch {
        Dispatch::Write(permit) => {
            let timing = step.timing();
            let send_by = permit.send_by - connection.stream.head_start(step.sockets, &timing);
            Some(Job::Write(permit, send_by))
        }
        Dispatch::Poll(poll) => Some(Job::Poll(poll)),
        Dispatch::Demand(demand) => {
            obey(step, connection, demand);
            None
        }
    }
}

pub(super) fn keep_alive_at(connection: &DeviceConnection, profile: &Profile) -> Instant {
    let interval = profile.settings.keep_alive;
    if interval.is_zero() { Instant::NEVER } else { connection.idle_since() + interval }
}
