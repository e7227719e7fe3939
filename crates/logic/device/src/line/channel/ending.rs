//! Closing a connection, and what its end shows about the device.

use std::io::ErrorKind;

use super::probes::{is_hang_up_costly, must_spare};
use super::{Channel, has_worked, is_on_trial};
use crate::Supersedes;
use crate::border::LineEvent;
use crate::line::connection::DeviceConnection;
use crate::line::flight::Job;
use crate::line::health::Trouble;
use crate::line::sockets::{Parting, SocketId};
use crate::line::step::Step;
use crate::line::timing::{ACK_DELAY_USUAL, REACTION_MAX};

/// Why a connection is closed.
pub(super) enum Ending {
    /// It is no longer needed, or must make way for another.
    Retired,
    /// Another node's connection has taken its place.
    Superseded,
    /// The device is done with it: it has had its one request, or has been evicted.
    Spent,
    Failed(Trouble),
}

impl Channel {
    /// Closes the connection, and prepares for the next.
    pub(super) fn end(
        &mut self,
        step: &mut Step<'_>,
        connection: DeviceConnection,
        ending: Ending,
    ) {
        let now = step.now;
        step.profile.is_steady = false;
        let peer_reset = matches!(&ending, Ending::Failed(Trouble::Broke(error))
            if matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe));
        let peer_closed = peer_reset || matches!(ending, Ending::Failed(Trouble::Closed));
        let (source, has_worked) = (connection.stream.path.source, has_worked(&connection, now));
        let waiting_since = connection.flights().next().map(|flight| flight.sent_at);
        let was_probing = connection.flights().any(|flight| flight.job.is_probe());
        let ending = match ending {
            Ending::Failed(_) if peer_closed && connection.closes_by.is_some() => {
                step.profile.probe.note_close();
                Ending::Spent
            }
            Ending::Failed(ref trouble)
                if (peer_closed || matches!(trouble, Trouble::Garbled(_)))
                    && let Some(trouble) = blame_poll(step, &connection) =>
            {
                Ending::Failed(trouble)
            }
            Ending::Failed(trouble) if peer_closed => {
                step.profile.probe.note_hang_up(now, was_probing);
                // A sound device may close on the probe, which matters only if writes wait for that.
                if waiting_since.is_some() && (!was_probing || step.profile.probe.is_draining()) {
                    step.profile.health.note_cut_off();
                }
                explain_close(step, &connection, trouble)
            }
            other => other,
        };
        if matches!(ending, Ending::Failed(Trouble::SingleUse)) {
            step.profile.reuse.note_failure(now);
        }
        // The device may by now hold a successor's connection from this port, and uIP takes any reset.
        let is_cut = matches!(ending, Ending::Failed(Trouble::Unacknowledged));
        if self.shared_source.is_some() && (is_cut || step.cell.is_deposed) {
            step.sockets.silence(connection.stream.socket);
        }
        if has_worked {
            self.dialer.forget_pace();
        }
        let parting = match ending {
            // No connection is left to close, or the next handshake must not wait for it.
            Ending::Superseded | Ending::Failed(Trouble::Unacknowledged) => None,
            _ if peer_reset || self.carries_writes() && step.profile.must_reconnect => None,
            Ending::Retired => Some(Parting::Patient),
            Ending::Spent | Ending::Failed(_) => Some(Parting::Brisk),
        };
        let closed = connection.close(step, peer_reset, parting);
        if !closed.was_reset && self.shared_source.is_some() {
            self.dialer.await_port(now);
        }

        let is_done_with =
            peer_closed || matches!(ending, Ending::Spent | Ending::Failed(Trouble::SingleUse));
        let has_handshakes = !step.profile.speaks_udp();
        if closed.has_unknown_write && has_handshakes {
            self.unknown_source = Some(source);
            if peer_reset {
                step.tell_of_line(LineEvent::Handshake(now, Supersedes::OwnConnections));
            }
        }
        // The shared port is not ours to clear: by then it may be a successor's.
        if self.shared_source.take().is_none()
            && has_handshakes
            && (closed.has_unknown_write || !is_done_with)
        {
            let is_half_open = closed.has_unknown_write || closed.was_unacknowledged;
            self.dialer.reuse(source, closed.was_reset, is_half_open);
        }
        if self.carries_writes() && !is_done_with && step.profile.must_answer_first() {
            demand_probe(step);
        }
        let Ending::Failed(trouble) = ending else { return };
        if matches!(trouble, Trouble::MissedFence) {
            return step.note(trouble);
        }
        // A device may close on a read that it lacks, and take writes all the same.
        let was_precaution = was_probing && step.profile.probe.is_precaution();
        if was_probing && !matches!(trouble, Trouble::SingleUse | Trouble::Unacknowledged) {
            step.profile.probe.note_failure();
        }
        match trouble {
            // Without ids, a probe has more to show.
            Trouble::ClosesOnProbe if step.profile.has_ids() => {
                step.profile.probe.note_caused_close()
            }
            Trouble::Unacknowledged => self.dialer.failing_since = waiting_since,
            Trouble::SingleUse if !step.profile.reuse.is_disproved() => return,
            Trouble::PollEndsConnection { .. } => {}
            _ if has_worked => {}
            // The unit that could have shown the connection to work wasn't asked.
            _ if !peer_closed
                && step.profile.units.last_heard.is_some_and(|it| must_spare(step, it)) => {}
            _ => {
                (self.was_turned_away, self.was_closed) = (true, peer_closed);
                if !has_handshakes {
                    self.dialer.failing_since = self.dialer.failing_since.or(waiting_since);
                }
                self.dialer.back_off(now);
                self.dialer.note_turned_away(now);
                if self.carries_writes() && !was_precaution {
                    step.profile.probe.demand();
                }
            }
        }
        self.note_outage(step, trouble);
    }
}

/// Has the next connection answer a probe. After a hang-up that could feed a watchdog, so it waits for a
/// station's request, unless that could cost a write.
fn demand_probe(step: &mut Step<'_>) {
    let probe = &step.profile.probe;
    let may_wait = step.profile.hangs_up.is_some()
        && (!probe.is_demanded() || probe.is_put_off)
        && !is_hang_up_costly(step);
    step.profile.probe.demand();
    step.profile.probe.is_put_off = may_wait;
}

/// Holds the end of `connection` against the poll that the device was at, if any. Says if that is
/// now held back.
fn blame_poll(step: &mut Step<'_>, connection: &DeviceConnection) -> Option<Trouble> {
    let (profile, job) = (&mut *step.profile, &connection.flights().next()?.job);
    if !(matches!(job, Job::Poll(_)) && profile.settings.back_off_dead_units) {
        return None;
    }
    let (unit, waited) = (job.unit(), profile.settings.timeout + profile.settings.settle);
    let is_again = profile.units.may_end_connection(unit, job.pdu());
    if profile.units.note_ending(unit, job.pdu(), step.now, waited) {
        return Some(Trouble::poll_ends_connection(unit, job.pdu()));
    }
    // Only another answer tells such a poll from a device that fails.
    if is_again && profile.may_witness(unit) && profile.can_vet_connections() {
        profile.units.witness = Some(unit);
    }
    None
}

/// Why the device has ended a connection.
fn explain_close(step: &mut Step<'_>, connection: &DeviceConnection, how: Trouble) -> Ending {
    let now = step.now;
    let idle = now.since(connection.active_at);
    let newest_at = step.profile.connected_at;
    let makes_room = connection.opened_at < newest_at && now < newest_at + ACK_DELAY_USUAL
        || step.profile.has_newcomer && connection.stream.socket == SocketId::WRITES;
    // A close that comes with the answer leaves no time for the trial, and settles it.
    let is_spent = step.profile.is_single_use() && !is_on_trial(connection, now, step.profile);
    Ending::Failed(match connection.first_answer_at {
        None if !has_worked(connection, now) => Trouble::TurnedAway,
        None if step.profile.probe.may_cause_closes(now) => Trouble::ClosesOnProbe,
        Some(_) if is_spent && connection.is_idle() => return Ending::Spent,
        _ if makes_room && !step.profile.is_single_use() => {
            step.profile.has_evicted = true;
            return Ending::Spent;
        }
        Some(at) if now < at + REACTION_MAX || connection.lacks_second_answer() => {
            Trouble::SingleUse
        }
        _ if connection.is_idle() && idle >= connection.probation => {
            // `idle_close_ms` closes nothing while polls go on.
            if step.profile.has_readers && connection.stream.socket == SocketId::WRITES {
                return Ending::Spent;
            }
            // A new connection costs writes only where it has to settle.
            match step.settings().answers_reads && !step.settings().settle.is_zero() {
                true => Trouble::ClosedSettled { idle },
                false => Trouble::ClosedIdle { idle },
            }
        }
        _ => how,
    })
}
