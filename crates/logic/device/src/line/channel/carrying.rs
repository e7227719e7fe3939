//! Parking the connection for writes, and adopting one. [`crate::carrying`] has the rules.

use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use qgate_types::Instant;

use super::{Channel, ChannelMode};
use crate::border::LineEvent;
use crate::carrying::{CarryNews, Giving, ParkedLine, Past, Taking};
use crate::line::codec::Codec;
use crate::line::connection::DeviceConnection;
use crate::line::sockets::{Segment, SocketId, SocketPath};
use crate::line::step::Step;
use crate::line::timing::ACK_POLL;

/// An adopted socket that takes no request until the device has shown that it stands where the old
/// leader left it. Some devices go on answering to the old machine, and a write must not find that out.
pub(super) struct Adoption {
    path: SocketPath,
    past: Past,
    ask_at: Instant,
    until: Instant,
}

impl Adoption {
    pub(super) fn due_at(&self) -> Instant {
        self.ask_at.min(self.until)
    }
}

impl Channel {
    /// Whether it has a connection that is worth keeping.
    pub(crate) fn is_served(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.answers > 0 && !it.is_stalled())
    }

    pub(crate) fn can_promise(&self) -> bool {
        self.shared_source.is_some() && self.is_served()
    }

    /// Says whether a connection that takes no more requests can be closed now.
    pub(super) fn retire(&self, step: &mut Step<'_>, connection: &mut DeviceConnection) -> bool {
        let is_promised = matches!(step.device.giving, Giving::Promised) && !step.cell.leads;
        if !(self.carries_writes() && is_promised) {
            return connection.flights().all(|flight| flight.job.is_probe());
        }
        if connection.is_idle() {
            self.park(step, connection);
        }
        connection.is_idle()
    }

    /// Sends the successor a connection that is about to be closed, if nothing on it is in doubt.
    fn park(&self, step: &mut Step<'_>, connection: &mut DeviceConnection) {
        let (profile, queue) = (&*step.profile, step.queue());
        // The device is to see the end of this one.
        let is_due_to_end = profile.must_reconnect
            || profile.hangs_up.is_some()
            || profile.is_single_use()
            || queue.owes_hang_up();
        let may_go = !is_due_to_end && !profile.probe.is_draining();
        let Some(source) = self.shared_source.filter(|_| may_go) else { return };
        let Some(past) = connection.past_if_settled(step) else { return };
        let round_trip = step.sockets.least_round_trip(SocketId::WRITES);
        let Ok(socket) = step.sockets.park(SocketId::WRITES) else { return };
        step.device.giving = Giving::Parked(Box::new((source, socket.clone())));
        let line = ParkedLine {
            source,
            socket,
            is_rtu: step.profile.codec() == Codec::Rtu,
            has_ids: step.profile.has_ids(),
            last_transaction: step.profile.last_transaction,
            round_trip,
            past,
            writers: step.device.queue.take_writers(),
        };
        tell(step, CarryNews::Parked(Box::new(line)));
    }

    /// Tells whoever waits for a promised connection that it has ended.
    pub(crate) fn finish_giving(&self, step: &mut Step<'_>) {
        match mem::take(&mut step.device.giving) {
            Giving::Promised if self.shared_source.is_none() => {
                step.device.queue.take_writers();
                tell(step, CarryNews::Ended);
            }
            Giving::Unclaimed(parked) => {
                step.sockets.reset_parked(parked.0, &parked.1);
                tell(step, CarryNews::Ended);
            }
            other => step.device.giving = other,
        }
    }

    /// Takes the next step with the old leader's connection. Says whether that replaces a handshake.
    pub(super) fn adopt(&mut self, step: &mut Step<'_>, mode: ChannelMode) -> bool {
        let (ChannelMode::Serve(_, Some(source)), true) = (mode, self.carries_writes()) else {
            self.abandon_adoption(step);
            return false;
        };
        // This node's own handshake ends whatever it has parked.
        if matches!(step.device.giving, Giving::Parked(_) | Giving::Unclaimed(_)) {
            step.device.giving = Giving::Nothing;
        }
        if step.device.is_taking() {
            tell(step, CarryNews::Taken);
        }
        if let Taking::Parked(at, line) = mem::take(&mut step.device.taking) {
            self.begin_adoption(step, source, step.now.since(at), *line);
        }
        let Some(adoption) = &mut self.adoption else { return false };
        let is_wanted = adoption.path.source == source && !step.profile.must_reconnect;
        match is_wanted.then(|| adoption.ask(step)).flatten() {
            Some(false) => {}
            Some(true) => {
                let Adoption { path, past, .. } = *self.adoption.take().expect("it was asked");
                step.sockets.stop_overhearing(SocketId::WRITES);
                let now = step.now;
                self.open(step, path, true).take_past(now, past);
                self.was_turned_away = false;
            }
            None => self.abandon_adoption(step),
        }
        self.adoption.is_some() || self.connection.is_some()
    }

    /// The reset frees the place of a device that answers only the old machine.
    pub(super) fn abandon_adoption(&mut self, step: &mut Step<'_>) {
        if self.adoption.take().is_some() {
            if step.cell.is_deposed {
                step.sockets.silence(SocketId::WRITES);
            }
            step.sockets.close(SocketId::WRITES);
        }
    }

    fn begin_adoption(
        &mut self,
        step: &mut Step<'_>,
        source: SocketAddr,
        age: Duration,
        line: ParkedLine,
    ) {
        let profile = &mut *step.profile;
        if (line.source, line.is_rtu, line.has_ids)
            != (source, profile.codec() == Codec::Rtu, profile.has_ids())
        {
            return step.sockets.reset_parked(line.source, &line.socket);
        }
        self.abandon_adoption(step);
        self.dialer.reset(step.sockets);
        let state = line.socket.after(age);
        let Ok(path) = step.sockets.adopt(SocketId::WRITES, source, &state, line.round_trip) else {
            return;
        };
        step.profile.last_transaction = line.last_transaction;
        step.device.queue.enrol_carried(step.now, &line.writers);
        // The writes that wait must still have time for a handshake.
        let until = step.now + step.timing().write_hold().max(line.round_trip.saturating_mul(3));
        self.adoption = Some(Box::new(Adoption { path, past: line.past, ask_at: step.now, until }));
    }
}

impl Adoption {
    /// Says whether the device has answered, unless it has done so wrongly or has had its time.
    fn ask(&mut self, step: &mut Step<'_>) -> Option<bool> {
        let socket = SocketId::WRITES;
        if let Some(heard) = step.sockets.overhear(socket) {
            return (heard.bytes == (0..0) && heard.acknowledged == 0).then_some(true);
        }
        if step.now >= self.until || step.sockets.is_established(socket).is_err() {
            return None;
        }
        if step.now >= self.ask_at {
            step.sockets.interject(socket, Segment::Question { acknowledged: 0 }).ok()?;
            self.ask_at = step.now + ACK_POLL;
        }
        Some(false)
    }
}

fn tell(step: &mut Step<'_>, news: CarryNews) {
    step.tell_of_line(LineEvent::Carry(news));
}
