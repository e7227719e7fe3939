//! Gives effect to what a step has done on the stations' sockets, and records each request's fate.

use qgate_cell::{Milestone, Reply, Sessions};
use qgate_chain::DropReason;
use qgate_shard::{Ready, StationNews};

use super::cpu::Work;
use super::sockets::Call;
use super::{Input, System};
use crate::env::trace;

impl System<'_> {
    /// What the kernel reports of a connection that has news, unless the shard has closed or emptied it.
    pub(super) fn news_of(&self, connection: usize) -> Option<Ready> {
        let end = self.env.connections[connection].end_in(self.caller.process)?.borrow();
        let (hung_up, is_broken) = (end.has_ended() || end.is_broken, end.is_broken);
        let slot = end.slot.filter(|_| hung_up || !end.inbox.is_empty())?;
        Some(Ready::Station(slot, StationNews { is_readable: true, hung_up, is_broken }))
    }

    pub(super) fn follow_calls(&mut self, sessions: &mut Sessions) {
        let calls = std::mem::take(&mut self.host.kernel.borrow_mut().calls);
        for call in calls {
            self.host.idle_turns = 0;
            match call {
                Call::Accept(connection) => self.host.unread.push_back(Input::Station(connection)),
                Call::Adopt(end) => self.env.move_connection(self.caller.process, end),
                Call::Inject(end, stragglers) => {
                    end.borrow_mut().inject(self.env.now, self.caller.clock, stragglers);
                    self.host.unread.push_back(Input::Station(end.borrow().connection));
                }
                Call::Read(connection, read) => {
                    self.work(Work::Read);
                    self.note_read(connection, read);
                }
                Call::Send(connection) => {
                    self.work(Work::Reply);
                    self.record_endings(Some(connection));
                    self.env.send_to_station(connection);
                }
                Call::Probe(connection) => self.env.probe_station(connection),
                Call::Close(connection) => {
                    trace!(self.env, "{} closes connection {connection}", self.caller.name);
                    self.env.history.connections[connection].dropped_at = Some(self.env.now);
                    self.env.send_to_station(connection);
                }
            }
        }
        for (entry, milestone) in sessions.trace.iter_mut().flat_map(|it| it.drain(..)) {
            let connection = self.host.kernel.borrow().ends[&entry.connection].borrow().connection;
            let (number, _) = self.env.connections[connection].requests[entry.number as usize];
            self.host.idle_turns = 0;
            self.record_milestone(number, milestone);
        }
    }

    /// Records the engine's replies on one connection or on all, once the node has acted on them.
    pub(super) fn record_endings(&mut self, connection: Option<usize>) {
        let requests = &self.env.history.requests;
        let is_due =
            |it: &mut (usize, _)| connection.is_none_or(|c| requests[it.0].connection() == c);
        for (number, reply) in Vec::from_iter(self.host.endings.extract_if(.., is_due)) {
            self.record_reply(number, reply);
        }
    }

    /// The kernel keeps only the timestamp of the newest bytes.
    fn note_read(&mut self, connection: usize, read: u64) {
        let state = &mut self.env.connections[connection];
        let received_at = state.end.borrow().received_at;
        while let Some(&(number, _)) = state.requests.get(state.read).filter(|it| it.1 <= read) {
            state.read += 1;
            let request = &mut self.env.history.requests[number];
            request.stamp_lag = received_at - request.arrived;
        }
    }

    fn record_milestone(&mut self, number: usize, milestone: Milestone) {
        let request = &mut self.env.history.requests[number];
        request.process = self.caller.process;
        match milestone {
            Milestone::Taken { time, epoch } => {
                (request.taken, request.dated, request.epoch) = (true, Some(time), epoch);
                self.work(Work::Admit);
            }
            Milestone::Refused { is_in_time } => {
                request.taken = true;
                let reply = match request.is_write && is_in_time {
                    true => Reply::Dropped(DropReason::Overload),
                    false => Reply::Silence,
                };
                self.work(Work::Refuse);
                self.record_reply(number, reply);
            }
            Milestone::Ended(Reply::Ignored) => self.host.endings.push((number, Reply::Silence)),
            Milestone::Ended(reply) => self.host.endings.push((number, reply)),
        }
    }

    fn record_reply(&mut self, number: usize, reply: Reply) {
        trace!(self.env, "{} replies to request {number}: {reply:02x?}", self.caller.name);
        self.env.history.requests[number].replies.push((self.env.now, reply));
    }
}
