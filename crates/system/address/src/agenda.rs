//! The time at which each address is next due for something.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Instant;

#[derive(Default)]
pub(crate) struct Agenda {
    times: BTreeMap<IpAddr, Instant>,
    queue: BTreeSet<(Instant, IpAddr)>,
}

impl Agenda {
    pub(crate) fn set(&mut self, address: IpAddr, time: Option<Instant>) {
        if let Some(former) = self.times.remove(&address) {
            self.queue.remove(&(former, address));
        }
        self.times.extend(time.map(|at| (address, at)));
        self.queue.extend(time.map(|at| (at, address)));
    }

    pub(crate) fn due(&self, now: Instant) -> impl Iterator<Item = IpAddr> {
        self.queue.iter().take_while(move |it| it.0 <= now).map(|it| it.1)
    }

    pub(crate) fn next_at(&self) -> Option<Instant> {
        self.queue.first().map(|it| it.0)
    }
}
