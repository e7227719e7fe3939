//! Lends each socket to its session for a send, and finds out whether the answers have arrived.

use std::time::Duration;

use qgate_cell::{Engine, Instant, Journal, Sessions, TimedWrite, Timing};

use super::endpoint::{Endpoint, Flow};
use super::{Network, Stations};
use crate::Progress;

/// Replies that stations are slow to take, over all connections. Past it, the slow are closed.
const UNSENT_BYTES_MAX: usize = 8 << 20;
/// How often the kernel is asked for an acknowledgement that a repeat waits for.
const CHASE_GAP: Duration = Duration::from_micros(500);

impl<N: Network> Stations<N> {
    /// Has the answers that have gathered sent, if their time has come.
    pub(crate) fn handle_time(&mut self, sessions: &mut Sessions, now: Instant, timing: Timing) {
        self.now = now;
        sessions.handle_time(now, timing);
    }

    /// When to look again at the hurried connections.
    pub(crate) fn chase_due_at(&self) -> Instant {
        if self.chased.is_empty() { Instant::NEVER } else { self.now + CHASE_GAP }
    }

    /// Sends the next connection's replies in one call, and closes it if it's over.
    pub(crate) fn write(&mut self, engine: &mut Engine<impl Journal>) -> Progress {
        let sessions = engine.sessions();
        self.learn_from_writes(sessions);
        let Some(id) = sessions.next_to_send() else { return Progress::Done };
        let slot = Sessions::slot_in(id);
        let (endpoint, session) = (&mut self.endpoints[slot], &mut sessions[id]);
        let result = session.write(&mut endpoint.socket);
        let unsent = session.unsent_bytes();
        self.unsent_bytes += unsent;
        self.unsent_bytes -= std::mem::replace(&mut endpoint.unsent_bytes, unsent);
        let hoards = unsent > 0 && self.unsent_bytes > UNSENT_BYTES_MAX;
        if result.is_err() || hoards || endpoint.is_finished(session) {
            self.close(engine, slot);
        } else {
            if session.must_hurry() {
                session.hasten();
                self.chased.insert(id);
            }
            self.look_by(sessions[id].reply_due_at(), slot);
            if sessions[id].has_unnoted_replies() {
                self.list_for_note(slot);
            }
            self.schedule_read(sessions, slot);
            self.report_verdicts(engine, id);
        }
        Progress::more_if(engine.sessions().has_to_send())
    }

    /// Finds out what has become of the turn's replies, and of the connections that it closed.
    pub(crate) fn report_replies(&mut self, engine: &mut Engine<impl Journal>) {
        let sessions = engine.sessions();
        // A write that is left without its receipt would stop its station's repeats.
        if self.is_leaving {
            let is_unjudged = |it: &&Endpoint<N>| {
                let session = &sessions[it.id];
                (it.flow != Flow::Open || session.has_ended()) && session.awaits_verdict()
            };
            let unjudged = self.endpoints.iter().map(|(_, it)| it).filter(is_unjudged);
            let unjudged = Vec::from_iter(unjudged.map(|it| it.id));
            sessions.hurried.extend(unjudged);
        }
        self.chase(engine);
        self.report_writers(engine);
    }

    /// Tells a session's cell what has become of its answers, from which they get their receipts.
    pub(super) fn report_verdicts(&mut self, engine: &mut Engine<impl Journal>, id: u64) {
        if let Some(why) = engine.sessions()[id].take_no_receipt()
            && let Some(slot) = self.slot_of(id)
        {
            let Endpoint { port, station, .. } = self.endpoints[slot];
            self.ports[port].without_receipts.note(self.now, station.ip(), why);
        }
        if engine.sessions()[id].has_verdicts() {
            engine.handle_verdicts(self.network.now(), id);
        }
    }

    /// Tells the admission how long writes have taken, before a send can close their connections.
    fn learn_from_writes(&mut self, sessions: &mut Sessions) {
        if sessions.timed_writes.is_empty() {
            return;
        }
        let mut timed_writes = std::mem::take(&mut sessions.timed_writes);
        for TimedWrite { connection, arrival, admitted, waited } in timed_writes.drain(..) {
            if let Some(slot) = self.slot_of(connection) {
                let (timing, write) = (sessions[connection].timing(), (arrival, admitted.at));
                let admission = &mut self.endpoints[slot].admission;
                admission.handle_write(&self.intake, &timing, write, admitted.ahead, waited);
            }
        }
        sessions.timed_writes = timed_writes;
    }

    /// Looks at the connections whose verdicts can't wait for the next sweep.
    fn chase(&mut self, engine: &mut Engine<impl Journal>) {
        while let Some(id) = engine.sessions().hurried.pop() {
            if self.slot_of(id).is_some() {
                engine.sessions()[id].hurry();
                self.chased.insert(id);
            }
        }
        for id in std::mem::take(&mut self.chased) {
            let Some(slot) = self.slot_of(id) else { continue };
            let Endpoint { socket, is_local, .. } = &mut self.endpoints[slot];
            self.chased.extend(engine.sessions()[id].chase(socket, *is_local).then_some(id));
            self.report_verdicts(engine, id);
            self.schedule(engine.sessions(), slot);
        }
    }
}
