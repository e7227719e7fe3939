//! A process's connection to one controller: the least that honours the engine's contract.

use std::sync::Arc;
use std::time::Duration;

use qgate_cell::{Accepts, ControllerId, Dispatch, Instant, Now, Permit, Poll, WriteResult};
use qgate_chain::DropReason;

use crate::clock::{Time, ms};
use crate::env::{Env, trace};
use crate::field::Caller;
use crate::process::Engine;
use crate::settings::NODE_NAMES;

const CONNECT_TIMEOUT: Duration = ms(40);
const RECONNECT_DELAY: Duration = ms(5);
/// After failing for this long, the controller is reported as out of reach.
const REACH_PATIENCE: Duration = ms(60);

pub(crate) struct Line {
    pub(crate) id: ControllerId,
    controller: usize,
    caller: Caller,
    state: State,
    /// Taken from the engine, and not yet sent.
    in_hand: Option<Job>,
    flights: Vec<Flight>,
    /// The unit that must answer a read before the next write.
    probe: Option<u8>,
    failing_since: Option<Time>,
}

/// What a controller's socket tells its process.
#[derive(Debug)]
pub(crate) enum LineNews {
    Connected,
    Reset,
    Answer { number: usize, pdu: Arc<[u8]> },
}

/// What a line needs of its process for one step.
pub(crate) struct Step<'a> {
    pub(crate) env: &'a mut Env,
    pub(crate) engine: &'a mut Engine,
    pub(crate) now: Now,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Closed,
    Resting { until: Time },
    Opening { socket: usize, until: Time },
    Open { socket: usize },
}

enum Job {
    Write(Permit),
    Poll(Poll),
    Probe,
}

struct Flight {
    job: Job,
    number: usize,
    sent_at: Instant,
    until: Time,
}

impl Line {
    pub(crate) fn new(id: ControllerId, controller: usize, caller: Caller) -> Self {
        Self {
            id,
            controller,
            caller,
            state: State::Closed,
            in_hand: None,
            flights: Vec::new(),
            probe: None,
            failing_since: None,
        }
    }

    pub(crate) fn socket(&self) -> Option<usize> {
        match self.state {
            State::Opening { socket, .. } | State::Open { socket } => Some(socket),
            State::Closed | State::Resting { .. } => None,
        }
    }

    pub(crate) fn holds_write(&self) -> bool {
        matches!(self.in_hand, Some(Job::Write(_)))
    }

    /// When [`Self::time_out`] is due.
    pub(crate) fn due(&self) -> Time {
        match self.state {
            State::Resting { until } | State::Opening { until, .. } => until,
            _ => self.flights.first().map_or(Time::MAX, |flight| flight.until),
        }
    }

    pub(crate) fn time_out(&mut self, step: &mut Step<'_>) {
        match self.state {
            State::Resting { .. } => self.state = State::Closed,
            _ => self.fail(step),
        }
    }

    pub(crate) fn hear(&mut self, step: &mut Step<'_>, socket: usize, news: LineNews) {
        if self.socket() != Some(socket) {
            return;
        }
        match news {
            LineNews::Connected => {
                self.state = State::Open { socket };
                self.failing_since = None;
                self.report_reach(step, true);
            }
            LineNews::Reset => self.fail(step),
            LineNews::Answer { number, pdu } => {
                let at = self.flights.iter().position(|flight| flight.number == number);
                let Flight { job, sent_at, .. } = self.flights.remove(at.expect("it was asked"));
                if matches!(job, Job::Probe) {
                    self.probe = None;
                }
                self.finish(step, job, WriteResult::Answered { sent_at, pdu: &pdu });
            }
        }
    }

    /// Opens or closes as the engine wishes, and says whether it took something to send.
    pub(crate) fn attend(&mut self, step: &mut Step<'_>) -> bool {
        match (self.state, step.engine.wants_line(self.id)) {
            (State::Closed, true) => {
                let socket = step.env.connect(self.caller, self.controller);
                self.state = State::Opening { socket, until: step.env.now + CONNECT_TIMEOUT };
            }
            (State::Open { socket }, false) if self.flights.is_empty() => {
                step.env.disconnect(socket, Duration::ZERO);
                self.state = State::Closed;
            }
            (State::Open { .. }, true) if self.flights.len() < step.env.settings.window => {
                self.in_hand = self.next_job(step);
            }
            (State::Closed, false) => self.failing_since = None,
            _ => {}
        }
        self.in_hand.is_some()
    }

    /// Sends what [`Self::attend`] took. The process may have been paused in between.
    pub(crate) fn send(&mut self, step: &mut Step<'_>) {
        let (job, socket) = self.in_hand.take().zip(self.socket()).expect("`attend` took a job");
        let sent_at = self.caller.clock.read(step.env.now).instant;
        let number = match &job {
            // A pause may fall before the last look at the clock, or after it.
            Job::Write(permit) if sent_at > permit.deadline() && step.env.rng.bool() => {
                return self.finish(step, job, WriteResult::NotSent(DropReason::ControllerBusy));
            }
            Job::Write(permit) => {
                trace!(step.env, "{} sends {:?}", NODE_NAMES[self.caller.node], permit.write());
                let write = Some((permit.write(), permit.deadline()));
                step.env.send_request(socket, write, permit.pdu())
            }
            Job::Poll(poll) => step.env.send_request(socket, None, poll.pdu()),
            Job::Probe => step.env.send_request(socket, None, &[4, 0, 0, 0, 1]),
        };
        let until = step.env.now + step.env.settings.controller_timeout;
        self.flights.push(Flight { job, number, sent_at, until });
    }

    fn next_job(&mut self, step: &mut Step<'_>) -> Option<Job> {
        let probing = self.flights.iter().any(|flight| matches!(flight.job, Job::Probe));
        let accepts = match self.probe {
            Some(_) if !probing => return Some(Job::Probe),
            Some(_) => Accepts::Polls,
            None => Accepts::Anything,
        };
        Some(match step.engine.next_request(step.now, self.id, accepts)? {
            Dispatch::Write(permit) => {
                assert_eq!(accepts, Accepts::Anything, "a write came during a probe");
                Job::Write(permit)
            }
            Dispatch::Poll(poll) => Job::Poll(poll),
            Dispatch::Reconnect => return self.next_job(step),
            Dispatch::Probe { unit } => {
                self.probe = Some(unit);
                return self.next_job(step);
            }
        })
    }

    fn fail(&mut self, step: &mut Step<'_>) {
        let socket = self.socket().expect("only a connection can fail");
        step.env.disconnect(socket, Duration::ZERO);
        for Flight { job, number, sent_at, .. } in std::mem::take(&mut self.flights) {
            let delivered = step.env.field.is_acknowledged(socket, number);
            let result =
                if delivered { WriteResult::Delivered { sent_at } } else { WriteResult::Unknown };
            self.finish(step, job, result);
        }
        self.state = State::Resting { until: step.env.now + RECONNECT_DELAY };
        if step.env.now - *self.failing_since.get_or_insert(step.env.now) > REACH_PATIENCE {
            self.report_reach(step, false);
        }
    }

    fn finish(&self, step: &mut Step<'_>, job: Job, result: WriteResult<'_>) {
        match (job, result) {
            (Job::Write(permit), _) => {
                let name = NODE_NAMES[self.caller.node];
                trace!(step.env, "{name} learns of {:?}: {result:02x?}", permit.write());
                step.engine.handle_write_result(step.now, permit, result);
            }
            (Job::Poll(poll), WriteResult::Answered { pdu, .. }) => {
                step.engine.handle_poll_result(step.now, poll, Some(pdu));
            }
            (Job::Poll(poll), _) => step.engine.handle_poll_result(step.now, poll, None),
            (Job::Probe, _) => {}
        }
    }

    fn report_reach(&self, step: &mut Step<'_>, reached: bool) {
        let name = NODE_NAMES[self.caller.node];
        trace!(step.env, "{name} reaches plc{}: {reached}", self.controller);
        step.engine.handle_reach(step.now, self.id, reached);
    }
}
