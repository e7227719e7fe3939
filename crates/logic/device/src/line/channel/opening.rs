//! Opening a connection, and what its handshake proves about earlier ones.

use std::io::ErrorKind;

use super::{Channel, ChannelMode};
use crate::Supersedes;
use crate::border::LineEvent;
use crate::line::connection::DeviceConnection;
use crate::line::dialer::{End, Goal, Handshake};
use crate::line::pace::Need;
use crate::line::profile::RoundTrips;
use crate::line::sockets::{DialError, SocketPath};
use crate::line::step::Step;
use crate::line::timing::RETEST_AFTER;

impl Channel {
    pub(super) fn goal(&self, mode: ChannelMode) -> Option<Goal> {
        match mode {
            ChannelMode::Serve(_, shared) => Some(Goal::Connect(shared)),
            ChannelMode::Rest => self.dialer.suspects_half_open().then_some(Goal::Ping),
        }
    }

    /// Takes a socket that is established.
    pub(super) fn open(
        &mut self,
        step: &mut Step<'_>,
        path: SocketPath,
        is_shared: bool,
    ) -> &mut DeviceConnection {
        let socket = self.dialer.socket;
        step.profile.round_trips.note(step.sockets.least_round_trip(socket));
        let connection = DeviceConnection::new(socket, path, step);
        self.shared_source = is_shared.then_some(path.source);
        self.is_superseded = false;
        step.profile.health.connects += 1;
        step.profile.connected_at = step.now;
        self.connection.insert(Box::new(connection))
    }

    pub(super) fn dial(&mut self, step: &mut Step<'_>, mode: ChannelMode) {
        if self.adopt(step, mode) {
            return;
        }
        let Some(goal) = self.goal(mode) else { return self.dialer.reset(step.sockets) };
        if self.carries_writes() && std::mem::take(&mut step.profile.must_reconnect) {
            self.dialer.reset(step.sockets);
        }
        // After an outage, the way there may be a slower one.
        if self.carries_writes()
            && self.dialer.failing_since.is_some_and(|at| step.now >= at + RETEST_AFTER)
        {
            step.profile.round_trips = RoundTrips::default();
        }
        self.dialer.need = match (step.queue().has_requests(), step.cell.leads) {
            (true, _) => Need::Request,
            (false, true) => Need::Readiness,
            (false, false) => Need::Trial,
        };
        let wait = step.handshake_wait();
        let Handshake { began_at, path, end } = match self.dialer.advance(
            step.now,
            step.sockets,
            goal,
            wait,
        ) {
            Ok(Some(handshake)) => handshake,
            Ok(None) => return,
            Err(error) => {
                // The device may admit only the shared address, and the lead must not move for that.
                if self.carries_writes() && step.profile.probe.wants_close() {
                    step.profile.probe.forget_failures();
                }
                let is_refused = matches!(&error, DialError::Failed(it) if it.kind() == ErrorKind::ConnectionRefused);
                if is_refused && matches!(goal, Goal::Connect(Some(_))) {
                    step.tell_of_line(LineEvent::Refused);
                }
                return self.note_outage(step, error.into());
            }
        };
        let is_shared = goal == Goal::Connect(Some(path.source));
        if end == End::Connected {
            self.open(step, path, is_shared);
        }
        let superseded = match end {
            End::Refused => None,
            _ if step.profile.speaks_udp() => None,
            _ if is_shared => Some(Supersedes::AllConnections),
            _ => (self.unknown_source == Some(path.source)).then_some(Supersedes::OwnConnections),
        };
        if let Some(superseded) = superseded {
            step.tell_of_line(LineEvent::Handshake(began_at, superseded));
        }
    }
}
