//! What the event loop does between two turns: it rests, sleeps, and asks which sockets are ready.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use qgate_cell::Instant;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use super::{EVENTS_MAX, EventLoop};
use crate::clock;
use crate::source::EventSource;

/// A rest is broken this often for a controller with a long queue. Most take one request at a time.
const REST_STEP: Duration = Duration::from_micros(200);
/// A shorter queue is gone after the next two turns.
const LONG_QUEUE: usize = 4;

impl EventLoop {
    /// Returns once there is something to do, having told each ready socket's owner.
    pub(super) fn wait(&mut self) -> io::Result<()> {
        let (reads, mut sleep, mut has_rested) = (self.leave_by.is_none(), Duration::ZERO, false);
        if !(self.lines.is_behind() || reads && self.stations.is_behind()) {
            has_rested = self.rest()?;
            if !(self.has_events || reads && self.stations.has_input()) {
                sleep = self.wake_at().since(clock::instant()).min(self.sleep_max);
            }
        }
        self.await_sockets(sleep)?;
        self.pace.begin_turn(has_rested || !sleep.is_zero());
        self.has_events = false;
        Ok(())
    }

    /// Ignores the sockets until the next turn is due. Whoever sends to a resting loop doesn't pay
    /// for waking it. Says whether there was any time left.
    fn rest(&mut self) -> io::Result<bool> {
        let mut left = self.rests_until.since(clock::instant());
        let has_time = !left.is_zero();
        while self.longest_queue >= LONG_QUEUE && left > REST_STEP * 3 / 2 {
            std::thread::sleep(REST_STEP);
            self.poll_sockets()?;
            self.serve_controllers();
            left = self.rests_until.since(clock::instant());
        }
        std::thread::sleep(left);
        Ok(has_time)
    }

    fn wake_at(&self) -> Instant {
        // An engine asks to be woken for every beat, which one without cells can do without.
        if self.cells.is_empty() {
            return self.sweep_at;
        }
        let timers = [
            self.engine.wake_at(),
            self.peers.wake_at(&self.engine),
            self.lines.wake_at(),
            self.stations.wake_at(),
        ];
        timers.into_iter().fold(self.sweep_at, Instant::min)
    }

    /// Hands out all the events that `epoll` has.
    pub(super) fn poll_sockets(&mut self) -> io::Result<()> {
        self.await_sockets(Duration::ZERO)
    }

    /// The same, but if there are none it waits for one, for no longer than `sleep`.
    fn await_sockets(&mut self, sleep: Duration) -> io::Result<()> {
        // The timeout of `epoll` has only whole milliseconds, so a shorter sleep takes a call of its own.
        let mut timeout = Duration::from_millis(sleep.as_millis() as u64);
        if timeout.is_zero() && !sleep.is_zero() {
            let (epoll, timeout) = (self.poll.registry().as_fd(), sleep.try_into().ok());
            match poll(&mut [PollFd::new(&epoll, PollFlags::IN)], timeout.as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        loop {
            let now = clock::now();
            match self.poll.poll(&mut self.events, Some(std::mem::take(&mut timeout))) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            let count = self.note_readiness();
            self.has_events |= count > 0;
            if count < EVENTS_MAX {
                self.quiet_at = now;
                return Ok(());
            }
        }
    }

    fn note_readiness(&mut self) -> usize {
        for event in &self.events {
            match event.token().into() {
                EventSource::Station(slot) => self.stations.prefetch_slot(slot),
                EventSource::Line(number) => self.lines.prefetch_socket(number),
                _ => {}
            }
        }
        for event in &self.events {
            match event.token().into() {
                EventSource::Wakeup => {}
                EventSource::Port(slot) => self.stations.handle_port_event(slot, self.quiet_at),
                EventSource::Station(slot) => {
                    self.stations.handle_event(slot, event, self.quiet_at)
                }
                EventSource::Peer(slot) => self.peers.handle_event(slot, event),
                EventSource::Line(slot) => self.lines.handle_event(slot, event),
                EventSource::Ping(slot) => {
                    if self.pings.is_answered(slot) {
                        self.stations.handle_ping_answered(clock::instant());
                    }
                }
            }
        }
        self.events.iter().count()
    }
}
