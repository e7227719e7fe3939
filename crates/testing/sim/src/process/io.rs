//! The simulator's side of [`Io`].

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use qgate_cell::{ControllerId, Event, Instant, Now, Urgency};
use qgate_device::Sockets;
use qgate_load::CoreUse;
use qgate_shard::{Io, Progress, Ready};

use super::cpu::Work;
use super::input::Source;
use super::sockets::Ports;
use super::steps::WAKE_LATENCY;
use super::{Engine, Input, Shard, System};
use crate::disk::Journal;

impl Io<Journal> for System<'_> {
    type Error = Infallible;
    type Network = Ports;

    fn now(&self) -> Now {
        self.read_clocks()
    }

    fn instant(&self) -> Instant {
        self.read_clocks().instant
    }

    fn rest(&mut self, span: Duration) {
        if !span.is_zero() {
            self.host.wake_at = self.env.now + span + self.env.about(WAKE_LATENCY);
        }
    }

    fn wait(&mut self, timeout: Duration) -> Result<(), Infallible> {
        self.host.timeout = timeout;
        Ok(())
    }

    fn take_news(&mut self, ready: &mut Vec<Ready>) -> bool {
        // Nothing may seem to come from the future.
        self.stale.set(None);
        let has_news = !self.host.unread.is_empty();
        while let Some(input) = self.host.unread.pop_front() {
            self.host.idle_turns = 0;
            match (&mut self.host.unadded, input) {
                (Some(unadded), input) if input.needs_cells() => unadded.inputs.push(input),
                (_, Input::Port(port)) => {
                    ready.extend(self.host.kernel.borrow().listeners[port].slot.map(Ready::Port));
                }
                (_, Input::Station(connection)) => ready.extend(self.news_of(connection)),
                (_, Input::PingAnswered) => ready.push(Ready::PingAnswered),
                (_, Input::Line { controller, socket, is_ending }) => {
                    ready.push(Ready::Line { line: controller, socket, is_ending });
                    self.work(Work::Receive);
                }
                (_, input) => self.host.read.push_back(input),
            }
        }
        has_news
    }

    fn cores(&self) -> CoreUse {
        CoreUse { others: self.env.settings.crowding, idle: 0.0 }
    }

    fn set_real_time(&mut self, _: bool) {}

    fn take_notices(&mut self, engine: &mut Engine) -> Result<Progress, Infallible> {
        Ok(self.take(engine, Source::Store))
    }

    fn take_commands(&mut self, shard: &mut Shard) -> Result<Progress, Infallible> {
        match self.next_input(Source::Commands) {
            None => return Ok(Progress::Done),
            Some(Input::AddCells) => self.add_cells(shard),
            Some(Input::Leave) => {
                self.host.leaving = true;
                shard.begin_leaving(self.read_clocks());
            }
            Some(order) => self.handle(&mut shard.engine, order),
        }
        Ok(Progress::More)
    }

    fn take_standings(&mut self, engine: &mut Engine) {
        while self.take(engine, Source::Addresses) == Progress::More {}
    }

    fn flush(&mut self, journal: &mut Journal, urgency: Urgency, _: Duration) {
        let batch = std::mem::take(&mut journal.batch);
        self.host.flushes.push(self.env, self.caller.process, &batch, urgency);
    }

    fn read_peers(&mut self, engine: &mut Engine) -> (bool, Progress) {
        let Some(input) = self.next_input(Source::Peers) else { return (false, Progress::Done) };
        let is_heard =
            matches!(input, Input::Packet { from, .. } if self.host.peers.id_of(from).is_some());
        self.handle(engine, input);
        (is_heard, Progress::More)
    }

    fn write_peers(&mut self, engine: &mut Engine) -> Progress {
        let now = self.read_clocks();
        let bytes = self.host.peers.send(self.env, engine, self.caller, now);
        Progress::more_if(bytes.inspect(|&bytes| self.work(Work::Packet(bytes))).is_some())
    }

    fn peers_due_at(&self, engine: &Engine) -> Instant {
        self.host.peers.due_at(self.env, engine, self.caller)
    }

    fn handle_event(&mut self, engine: &mut Engine, event: Event) {
        self.act_on(engine, event);
    }

    fn sweep(&mut self, _: &Engine, _: Instant) {}

    fn open_line(&mut self, line: usize, controller: ControllerId) {
        assert_eq!(
            self.host.controllers[line], controller,
            "each line has its controller's number"
        );
    }

    fn close_line(&mut self, _: usize) {
        unreachable!("a line lasts as long as its process");
    }

    fn line(&mut self, line: usize) -> &mut impl Sockets {
        self.stale.set(None);
        self.line = Some(line);
        self
    }

    fn ping(&mut self, _: Instant, _: &[SocketAddr]) {
        self.env.ping_surroundings(self.caller);
    }
}
