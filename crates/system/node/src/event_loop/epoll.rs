//! Asks the kernel which of an event loop's sockets have news.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use qgate_shard::{Ready, StationNews};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use super::{EVENTS_MAX, System};
use crate::lines::LineSockets;
use crate::source::EventSource;

impl System {
    /// Gathers all the events that `epoll` has. If there are none, it waits for one for up to `sleep`.
    pub(super) fn await_sockets(&mut self, sleep: Duration) -> io::Result<()> {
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
            match self.poll.poll(&mut self.events, Some(std::mem::take(&mut timeout))) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            let count = self.note_readiness();
            self.has_events |= count > 0;
            if count < EVENTS_MAX {
                return Ok(());
            }
        }
    }

    fn note_readiness(&mut self) -> usize {
        for event in &self.events {
            match event.token().into() {
                EventSource::Wakeup => {}
                EventSource::Port(slot) => self.news.push(Ready::Port(slot)),
                EventSource::Station(slot) => {
                    let news = StationNews {
                        is_readable: event.is_readable(),
                        hung_up: event.is_read_closed(),
                        is_broken: event.is_error(),
                        is_urgent: event.is_priority(),
                    };
                    self.news.push(Ready::Station(slot, news));
                }
                // An ICMP error says too little of its station to count as a reset.
                EventSource::Datagrams(slot) => {
                    let news = StationNews { is_readable: true, ..StationNews::default() };
                    self.news.push(Ready::Station(slot, news));
                }
                EventSource::Peer(slot) => self.peers.handle_event(slot, event),
                EventSource::Line(number) => self.news.push(LineSockets::news(number, event)),
                EventSource::Ping(slot) => {
                    if self.pings.is_answered(slot) {
                        self.news.push(Ready::PingAnswered);
                    }
                }
            }
        }
        self.events.iter().count()
    }
}
