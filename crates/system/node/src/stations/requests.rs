//! Reads the stations' requests, and hands the engine those that are admitted.
//!
//! Each connection with input gets one bounded read, and then waits for its next turn. Hosts take
//! turns, and so do each host's ports, so a flood delays others by one read at a time.

use std::time::Duration;

use qgate_cell::{Instant, Now, Request, Ticket};
use qgate_chain::Topic;
use qgate_config::{OnDrop, Protocol};
use qgate_modbus::{Exception, Frame};

use super::Stations;
use super::connection::{Arrived, ReadError};
use super::fair_queue::Queue;
use super::overload::{Admission, Unread};
use super::port::RequestKind;
use crate::{Engine, clock};

/// With this many requests open on a port, only a connection that has none may add a poll. No
/// controller's queue holds more.
const PORT_OUTSTANDING_MAX: usize = 1024;

/// What one turn admits. A node that is behind then queues in its sockets, where refusing is cheap.
const ADMITTED_PER_TURN: usize = 32;
/// One read counts as no more than this, so that a pipeline can't use up others' share.
const COUNTED_PER_READ: usize = 8;
/// Enough to empty a connection that was set aside for a second, at 1,000 requests a second.
const DISCARDING_READS_MAX: usize = 8;

impl Stations {
    /// Whether the last turn's budget left connections unread.
    pub(crate) fn is_behind(&self) -> bool {
        self.behind.holds()
    }

    /// Whether input is waiting, so that the loop must not sleep.
    pub(crate) fn has_input(&self) -> bool {
        !(self.to_read.is_empty() && self.to_accept.is_empty())
    }

    /// Whether several requests are under way at once.
    pub(crate) fn has_overlap(&self) -> bool {
        self.outstanding > 1
    }

    /// Accepts and reads for no longer than `budget`.
    pub(crate) fn read(&mut self, engine: &mut Engine, budget: Duration) {
        let mut now = clock::now();
        let stop_at = now.instant + budget;
        for _ in 0..self.to_accept.len() {
            let Some(slot) = self.to_accept.pop_front_if(|_| now.instant < stop_at) else { break };
            self.accept(slot, now);
            now = clock::now();
        }
        let (stop_at, mut admitted) = (now.instant + budget, 0);
        while admitted < ADMITTED_PER_TURN
            && now.instant < stop_at
            && let Some(entry @ (_, (_, id))) = self.to_read.pop()
        {
            match self.judge(id, now.instant) {
                Admission::Later => self.to_discard.push(entry),
                admission => {
                    admitted +=
                        self.read_connection(engine, id, now, admission).min(COUNTED_PER_READ);
                    self.requeue(id);
                }
            }
            now = clock::now();
        }
        let behind_for = self.behind.update(now.instant, now.instant, !self.to_read.is_empty());
        if let Some((_, (_, id))) = self.to_discard.pop() {
            self.discard(engine, id);
        }
        self.unread = if behind_for >= self.deadline {
            Unread::StandingBacklog
        } else if self.is_behind() || self.is_overloaded() {
            Unread::Something
        } else {
            Unread::Nothing
        };
    }

    /// Whether connections have been set aside.
    pub(crate) fn is_overloaded(&self) -> bool {
        !self.to_discard.is_empty()
    }

    /// Refuses all that a connection holds.
    fn discard(&mut self, engine: &mut Engine, id: u64) {
        for _ in 0..DISCARDING_READS_MAX {
            let Some(slot) = self.slot_of(id) else { return };
            let (connection, now) = (&mut self.connections[slot], clock::now());
            connection.shedding.handle_emptied(now.instant, self.deadline);
            if !connection.wants_read() {
                break;
            }
            self.read_connection(engine, id, now, Admission::Nothing);
        }
        self.requeue(id);
    }

    /// Has a connection that was taken from a queue wait for its next turn, if it needs one.
    fn requeue(&mut self, id: u64) {
        if let Some(slot) = self.slot_of(id) {
            self.connections[slot].queued_to_read = false;
            self.schedule(slot);
        }
    }

    fn judge(&mut self, id: u64, now: Instant) -> Admission {
        let Some(slot) = self.slot_of(id) else { return Admission::Everything };
        let connection = &mut self.connections[slot];
        let waited = connection.waited(now);
        connection.shedding.judge(now, waited, self.deadline, self.unread)
    }

    /// Reads once, and says how many requests the engine was given.
    fn read_connection(
        &mut self,
        engine: &mut Engine,
        id: u64,
        now: Now,
        admission: Admission,
    ) -> usize {
        let Some(slot) = self.slot_of(id) else { return 0 };
        let connection = &mut self.connections[slot];
        let (port, station) = (&mut self.ports[connection.port], connection.station);
        let (controller, epoch) = (port.plan.controller, port.epoch);
        let identity = connection.identity.take().unwrap_or_else(|| port.identify(station));
        connection.takes_rtu = port.plan.settings.protocol == Protocol::RtuOverTcp;
        connection.dialect = port.plan.settings.dialect();
        let is_suspect = !connection.is_local && self.reach.is_suspect(connection.opened_at);
        let (was_outstanding, mut admitted, mut has_backlog) = (connection.outstanding, 0, false);
        let (mut refusals, mut shed_writes, mut shed_polls) = (Vec::new(), 0, 0);

        let take = |arrived: Arrived<'_>| {
            let Arrived { frame, at, came_at, early_ms, earlier, first_transaction } = arrived;
            let Frame { transaction, unit, pdu } = frame;
            let ticket = Ticket { connection: id, transaction, unit, function: pdu[0] };
            let arrival = at;
            let request = Request {
                ticket,
                controller,
                station,
                station_name: &identity.name,
                denied: false,
                arrival,
                came_at,
                early_ms,
                earlier,
                first_transaction,
                epoch,
                pdu,
            };
            // The request may have arrived after `now` was read.
            let now = clock::later(now, at);
            let is_crowded =
                port.outstanding >= PORT_OUTSTANDING_MAX && was_outstanding + admitted > 0;
            let refusal = match port.judge(now.instant, station, &identity, frame) {
                Ok(RequestKind::Poll) if is_crowded || admission != Admission::Everything => {
                    shed_polls += 1;
                    return false;
                }
                Ok(RequestKind::Write | RequestKind::ReportedWrite) if is_suspect => {
                    has_backlog = true;
                    return false;
                }
                Ok(RequestKind::Write | RequestKind::ReportedWrite)
                    if admission == Admission::Nothing =>
                {
                    shed_writes += 1;
                    Exception::GATEWAY_NO_PATH
                }
                Ok(kind) => {
                    if kind == RequestKind::Poll
                        && let Some(text) = port.reader_note(now.instant, station.ip(), &identity)
                    {
                        engine.handle_note(now, controller.cell(), Topic::Reader, &text);
                    }
                    submit(engine, now, kind, request);
                    (admitted, port.outstanding) = (admitted + 1, port.outstanding + 1);
                    return true;
                }
                Err(exception) => exception,
            };
            if port.plan.settings.on_drop == OnDrop::Exception {
                refusals.push((ticket, refusal.reply_to(ticket.function)));
            }
            false
        };
        let result = connection.read(now, &mut self.reader, take);

        connection.identity = Some(identity);
        self.outstanding += admitted;
        if shed_writes + shed_polls > 0 {
            engine.handle_overload(now, controller, shed_writes, shed_polls);
            // No reply will carry the acknowledgement, and the station may be waiting for one.
            connection.acknowledge();
        }
        for (Ticket { transaction, unit, .. }, pdu) in refusals {
            let frame = Frame { transaction, unit, pdu: &pdu };
            self.unsent_bytes += connection.push_reply(frame);
        }
        match result {
            _ if has_backlog => self.reset(now.instant, slot),
            Err(ReadError::Io(_)) => self.close(slot),
            Err(error) => {
                port.count_unreadable(now.instant, station, error);
                self.schedule(slot);
            }
            Ok(()) => self.schedule(slot),
        }
        admitted
    }
}

fn submit(engine: &mut Engine, now: Now, kind: RequestKind, request: Request<'_>) {
    match kind {
        RequestKind::Poll => engine.handle_poll(now, request),
        RequestKind::Write => engine.handle_write(now, request),
        RequestKind::ReportedWrite => engine.handle_write(now, Request { denied: true, ..request }),
        RequestKind::DeniedWrite => engine.handle_denied(now, request),
    }
}
