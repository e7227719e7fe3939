//! Gives effect to what a step has done on the stations' sockets, and records each request's fate.

use qgate_cell::{Milestone, Reply, Sessions};
use qgate_chain::DropReason;
use qgate_shard::{Ready, StationNews};

use super::cpu::Work;
use super::sockets::Call;
use super::{Input, System};
use crate::clock::Time;
use crate::env::trace;

impl System<'_> {
    /// What the kernel reports of a connection that has news, unless the shard has closed or emptied it.
    pub(super) fn news_of(&self, connection: usize) -> Option<Ready> {
        let end = self.env.connections[connection].end_in(self.caller.process)?.borrow();
        let (hung_up, is_broken) = (end.has_ended() || end.is_broken, end.is_broken);
        let slot = end.slot.filter(|_| hung_up || !end.inbox.is_empty())?;
        Some(Ready::Station(
            slot,
            StationNews { is_readable: true, hung_up, is_broken, is_urgent: false },
        ))
    }

    pub(super) fn follow_calls(&mut self, sessions: &mut Sessions) {
        let calls = std::mem::take(&mut self.host.kernel.borrow_mut().calls);
        for call in calls {
            self.host.idle_turns = 0;
            match call {
                Call::Accept(connection) => self.host.unread.push_back(Input::Station(connection)),
                Call::Adopt(end) if end.borrow().stream.is_some() => {
                    self.env.add_end(self.caller.process, end, false);
                }
                Call::Inherit(end) => self.env.add_end(self.caller.process, end, true),
                Call::Speak(connection) => self.env.flush(connection),
                Call::Tickle(connection) => self.env.tickle(self.caller.node, connection),
                Call::Inject(end, late) if end.borrow().stream.is_some() => {
                    self.env.inject(&end, self.caller.clock.read(self.env.now), late);
                    self.host.unread.push_back(Input::Station(end.borrow().connection));
                }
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
                Call::Park(connection) => {
                    let requests = self.env.connections[connection].requests.iter();
                    for &(number, _) in requests {
                        let request = &mut self.env.history.requests[number];
                        request.was_parked |= !request.taken && request.arrived != Time::MAX;
                    }
                }
                Call::Close(connection) => {
                    trace!(self.env, "{} closes connection {connection}", self.caller.name);
                    self.env.history.connections[connection].dropped_at = Some(self.env.now);
                    if self.env.connections[connection].kept.is_some() {
                        self.env.close_ends(connection, self.caller.process, None);
                    }
                    self.env.send_to_station(connection);
                }
            }
        }
        for (entry, milestone) in sessions.trace.iter_mut().flat_map(|it| it.drain(..)) {
            let connection = self.host.kernel.borrow().ends[&entry.connection].borrow().connection;
            self.host.idle_turns = 0;
            let sent = self.env.connections[connection].requests.get(entry.number as usize);
            let Some(&(number, _)) = sent else {
                // Without a length in it, one odd frame can pass for two.
                let is_rtu = self.env.history.connections[connection].ids == crate::Ids::Rtu;
                assert!(is_rtu && self.env.settings.oddities.is_some(), "nobody sent {entry:?}");
                continue;
            };
            if self.takes_over(number) {
                self.record_milestone(number, milestone);
            }
        }
    }

    /// Records the engine's replies on one connection or on all, once the node has acted on them.
    pub(super) fn record_endings(&mut self, connection: Option<usize>) {
        let requests = &self.env.history.requests;
        let is_due =
            |it: &mut (usize, _)| connection.is_none_or(|c| requests[it.0].connection() == c);
        for (number, reply) in Vec::from_iter(self.host.endings.extract_if(.., is_due)) {
            if self.takes_over(number) {
                self.record_reply(number, reply);
            }
        }
    }

    /// Whether the record of a request follows this process. Of those that have had it on a kept
    /// connection, that is the latest. The station's own record has whatever any of them has sent.
    fn takes_over(&mut self, number: usize) -> bool {
        let (request, own) = (&mut self.env.history.requests[number], self.caller.process);
        let Some(kept) = &mut self.env.connections[request.connection()].kept else { return true };
        let rank =
            |process| kept.ends.iter().rposition(|it| it.borrow().stream().process == process);
        if rank(own) != rank(request.process)
            && !self.env.history.connections[request.connection()].inheritances.is_empty()
        {
            self.env.history.shared_requests.insert(number);
        }
        if request.taken && rank(own) < rank(request.process) {
            return false;
        }
        if std::mem::replace(&mut request.process, own) != own {
            kept.former_replies.extend(request.replies.drain(..).map(|(at, it)| (number, at, it)));
        }
        true
    }

    /// The kernel keeps only the timestamp of the newest bytes.
    fn note_read(&mut self, connection: usize, read: u64) {
        let state = &mut self.env.connections[connection];
        let received_at =
            state.end_in(self.caller.process).expect("it has read").borrow().received_at;
        while let Some(&(number, _)) = state.requests.get(state.read).filter(|it| it.1 <= read) {
            state.read += 1;
            let request = &mut self.env.history.requests[number];
            request.stamp_lag = received_at.saturating_sub(request.arrived);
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
        let request = &mut self.env.history.requests[number];
        // The station can't tell an heir's answer from the same one that the former holder has sent.
        let former = self.env.connections[request.connection()]
            .kept
            .iter()
            .flat_map(|it| &it.former_replies);
        let same = former
            .filter(|it| it.0 == number && it.2 == reply && matches!(reply, Reply::Answer(_)));
        request.replies.push((same.map(|it| it.1).min().unwrap_or(self.env.now), reply));
    }
}
