//! Whether a datagram that the network has kept may be the first try of a command whose retry has run.
//!
//! That retry may well be settled, and the judge then forgets it. So such a write is also compared
//! with the last few seconds of the log, whoever has led.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use qgate_chain::{Outcome, Transport, Write};
use qgate_types::{DATAGRAM_AGE_MAX, Instant};

use crate::judge::{Policy, Verdict};
use crate::series::{Command, connection_of};

/// One write that may have run.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    /// Its command, but for the device.
    command: Command,
    /// Absent if its controller's name is unknown.
    device: Option<usize>,
    connection: u64,
    /// A digest of its transaction id and, for a datagram, its port.
    id: u64,
    /// It arrived no later than this.
    at: Instant,
    is_open: bool,
}

/// A write that may be older than it seems.
#[derive(Clone, Copy, Debug)]
pub struct Kept {
    write: Run,
    /// Its station sent it no earlier than this.
    sent_from: Instant,
    runs_once: bool,
}

/// The recent writes that haven't been dropped.
#[derive(Debug, Default)]
pub struct Runs {
    /// By their commands and indexes.
    runs: BTreeMap<(Command, u64), Run>,
    /// Their indexes and commands, in the order of the log.
    order: VecDeque<(u64, Command)>,
}

impl Run {
    /// A `write` for the device with this number.
    pub fn new(write: &Write<'_>, device: Option<usize>, at: Instant) -> Self {
        let port = is_datagram(write).then_some(write.station.port());
        Self {
            command: Command::at((), write),
            device,
            connection: connection_of(write),
            id: FixedState::default().hash_one((write.transaction, port)),
            at,
            is_open: true,
        }
    }
}

impl Kept {
    /// The `write`, if it may be one.
    pub fn new(write: &Write<'_>, (device, policy): (usize, Policy), at: Instant) -> Option<Self> {
        let Policy { window_max, runs_once, is_broadcast } = policy;
        // Without an id, a datagram that equals a recent one is most likely a heartbeat.
        let may_be_try = is_datagram(write) && (runs_once || write.session?.ids.has_ids());
        let age = window_max.filter(|_| !runs_once).unwrap_or(DATAGRAM_AGE_MAX);
        let age = age.min(DATAGRAM_AGE_MAX);
        (may_be_try && !age.is_zero() && !is_broadcast).then(|| Self {
            write: Run::new(write, Some(device), at),
            sent_from: at - age,
            runs_once,
        })
    }

    /// Whether it must run once at most, and a write that came at that time may be its retry.
    pub fn may_precede(&self, at: Instant) -> bool {
        self.runs_once && self.sent_from < at
    }
}

impl Runs {
    /// Takes the newest write.
    pub fn push(&mut self, index: u64, write: Run) {
        self.order.push_back((index, write.command));
        self.runs.insert((write.command, index), write);
    }

    /// Takes the outcome of the write at `index`. Twice does no harm.
    pub fn end(&mut self, index: u64, outcome: &Outcome<&[u8]>) {
        let Ok(place) = self.order.binary_search_by_key(&index, |it| it.0) else { return };
        let key = (self.order[place].1, index);
        if matches!(outcome, Outcome::Dropped(_)) {
            self.runs.remove(&key);
        } else if let Some(write) = self.runs.get_mut(&key) {
            write.is_open = false;
        }
    }

    /// Judges the write at `index` by the equal ones that came on other connections while it was kept.
    pub fn judge(&self, index: u64, Kept { write, sent_from, runs_once }: Kept) -> Verdict {
        let crossed =
            self.runs.range((write.command, 0)..(write.command, index)).filter(|(_, it)| {
                it.connection != write.connection
                    && sent_from < it.at
                    && (runs_once || it.id == write.id)
                    && (it.device.is_none() || it.device == write.device)
            });
        match crossed.min_by_key(|(_, it)| it.is_open) {
            None => Verdict::New,
            Some((&(_, of), it)) if it.is_open => Verdict::WaitFor(of),
            Some((&(_, of), _)) => Verdict::Ambiguous(of),
        }
    }

    /// Forgets the writes that came before `time`.
    pub fn tidy(&mut self, time: Instant) {
        while let Some(&(index, command)) = self.order.front()
            && self.runs.get(&(command, index)).is_none_or(|it| it.at < time)
        {
            self.order.pop_front();
            self.runs.remove(&(command, index));
        }
        if self.order.capacity() > 4 * self.order.len() {
            self.order.shrink_to(2 * self.order.len());
        }
    }

    /// Whether it remembers none.
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}

fn is_datagram(write: &Write<'_>) -> bool {
    write.session.is_some_and(|it| it.transport == Transport::Udp)
}
