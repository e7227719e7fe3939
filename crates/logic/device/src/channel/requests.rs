//! What a channel sends next: the queue's requests, and reads of the line's own.

use qgate_cell::{Accepts, Dispatch, Instant, WriteResult};
use qgate_chain::DropReason;

use super::Channel;
use crate::connection::DeviceConnection;
use crate::device::Device;
use crate::flight::Job;
use crate::source::{RequestSource, Sendable};
use crate::step::Step;

impl<Q: RequestSource> Channel<Q> {
    /// Takes as many requests as the connection has room for.
    pub(super) fn fill_batch(
        &mut self,
        step: &mut Step<'_, Q>,
        connection: &mut DeviceConnection<Q>,
        offered: Accepts,
    ) {
        let room = connection.room(step.instant(), step.device);
        while self.batch.len() < room {
            let Some(job) = self.next_job(step, connection, offered) else { break };
            let is_broadcast = step.device.is_broadcast(job.unit());
            let backs_off = step.device.units.backs_off(job.unit(), job.is_write(), step.instant());
            if backs_off && !job.is_probe() || is_broadcast && !job.is_write() {
                job.finish(step, WriteResult::NotSent(DropReason::ControllerDown));
                continue;
            }
            self.batch.push(job);
            if is_broadcast {
                break;
            }
        }
        let is_stale = step.instant() >= keep_alive_at(connection, step.device);
        if room > 0 && self.batch.is_empty() && is_stale {
            let unit = step.device.probe_unit(None).unwrap_or(1);
            self.batch.push(Job::Probe(unit, step.settings().probe_pdu()));
        }
    }

    fn next_job(
        &self,
        step: &mut Step<'_, Q>,
        connection: &mut DeviceConnection<Q>,
        offered: Accepts,
    ) -> Option<Job<Q>> {
        loop {
            // A device may accept more connections than it serves, and no poll is risked on that.
            if !self.carries_writes()
                && connection.answers == 0
                && step.device.can_vet_connections()
            {
                return (connection.requests == 0 && self.batch.is_empty()).then(|| probe(step))?;
            }
            let needs_read = self.needs_read(step.device, connection);
            let holds_polls = step.device.holds_polls();
            if needs_read
                && (holds_polls || !step.device.probe.has_failed())
                && let Some(probe) = probe(step)
            {
                return Some(probe);
            }
            let takes_writes = !step.device.holds_writes() && !self.was_turned_away;
            let accepts = if takes_writes { offered } else { Accepts::Polls(self.dialer.socket.0) };
            match (!holds_polls).then(|| step.queue.next_request(step.now, step.key, accepts))? {
                Some(Dispatch::Write(permit)) => {
                    let timing = step.queue.timing_of(step.key);
                    let head_start = connection.stream.head_start(step.sockets, &timing);
                    let send_by = permit.send_by() - head_start;
                    return Some(Job::Write(permit, send_by));
                }
                Some(Dispatch::Poll(poll)) => return Some(Job::Poll(poll)),
                // Requests that are in hand were ordered before this, so they can't meet it.
                Some(Dispatch::Probe { unit }) => step.device.probe.demand(Some(unit)),
                Some(Dispatch::Reconnect) => {
                    step.device.must_reconnect = true;
                    return None;
                }
                None => return needs_read.then(|| probe(step))?,
            }
        }
    }

    /// Whether requests wait for an answer that nothing under way would give.
    fn needs_read(&self, device: &Device, connection: &DeviceConnection<Q>) -> bool {
        let latest = device.probe.latest_demand();
        self.carries_writes()
            && (device.holds_writes() || device.holds_polls())
            && self.batch.iter().all(Job::is_write)
            && !connection.flights().any(|it| it.demand == latest && !it.job.is_write())
    }
}

pub(super) fn probe<Q: RequestSource>(step: &Step<'_, Q>) -> Option<Job<Q>> {
    let unit = step.device.probe_unit(step.backlog().last_unit)?;
    Some(Job::Probe(unit, step.device.probe.pdu(step.settings())))
}

pub(super) fn keep_alive_at<Q: RequestSource>(
    connection: &DeviceConnection<Q>,
    device: &Device,
) -> Instant {
    let interval = device.settings.keep_alive;
    if interval.is_zero() { Instant::NEVER } else { connection.idle_since() + interval }
}
