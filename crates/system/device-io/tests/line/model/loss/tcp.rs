//! One end of a TCP connection, with just the rules that decide how a loss is repaired.

use std::ops::Range;
use std::time::Duration;

use qgate_cell::Instant;

use crate::model::clock::now;

const ACK_DELAY: Duration = Duration::from_millis(40);

/// When a TCP repeats a segment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stack {
    timer: Duration,
    /// Whether it goes by selective acknowledgements, and not by three duplicates.
    has_sack: bool,
    /// Whether it sends nothing new while a segment is unacknowledged.
    pub(super) has_nagle: bool,
}

/// As before version 6.15.
pub(super) const LINUX: Stack =
    Stack { timer: Duration::from_millis(204), has_sack: true, has_nagle: false };
pub(super) const LWIP: Stack =
    Stack { timer: Duration::from_millis(1500), has_sack: false, has_nagle: false };
pub(super) const NAGLE: Stack = Stack { has_nagle: true, ..LINUX };

#[derive(Clone, Debug)]
pub(super) struct Packet {
    pub(super) start: u64,
    pub(super) bytes: Vec<u8>,
    pub(super) acknowledged: u64,
    /// Its sender has bytes that lie behind a gap.
    pub(super) has_sack: bool,
    /// It has one byte from before `start`.
    pub(super) is_question: bool,
}

pub(super) struct Tcp {
    stack: Stack,
    pub(super) written: Vec<u8>,
    pub(super) departed: u64,
    pub(super) acknowledged: u64,
    repeat_at: Instant,
    duplicates: u8,
    arrived: Vec<Option<u8>>,
    pub(super) received: u64,
    pub(super) read: u64,
    acknowledge_at: Instant,
}

impl Packet {
    pub(super) fn new(start: u64, bytes: &[u8], acknowledged: u64) -> Self {
        Self { start, bytes: bytes.to_vec(), acknowledged, has_sack: false, is_question: false }
    }

    pub(super) fn place(&self) -> Range<u64> {
        self.start..self.start + self.bytes.len() as u64
    }
}

impl Tcp {
    pub(super) fn new(stack: Stack) -> Self {
        Self {
            stack,
            written: Vec::new(),
            departed: 0,
            acknowledged: 0,
            repeat_at: Instant::NEVER,
            duplicates: 0,
            arrived: Vec::new(),
            received: 0,
            read: 0,
            acknowledge_at: Instant::NEVER,
        }
    }

    /// The next segment that is due. One with data stays in the socket unless it `passes_data`.
    pub(super) fn output(&mut self, passes_data: bool) -> Option<Packet> {
        let is_waiting = self.acknowledged < self.departed;
        let has_news = self.departed < self.written.len() as u64;
        let place = if passes_data && now() >= self.repeat_at {
            self.repeat_at = now() + self.stack.timer;
            self.acknowledged..self.departed
        } else if passes_data && has_news && !(is_waiting && self.stack.has_nagle) {
            self.repeat_at = self.repeat_at.min(now() + self.stack.timer);
            std::mem::replace(&mut self.departed, self.written.len() as u64)..self.departed
        } else if now() >= self.acknowledge_at {
            self.departed..self.departed
        } else {
            return None;
        };
        self.acknowledge_at = Instant::NEVER;
        let bytes = &self.written[place.start as usize..place.end as usize];
        let has_sack = self.arrived.len() as u64 > self.received;
        Some(Packet { has_sack, ..Packet::new(place.start, bytes, self.received) })
    }

    pub(super) fn input(&mut self, packet: &Packet) {
        assert!(packet.acknowledged <= self.departed, "it acknowledges what was never sent");
        let is_bare = packet.bytes.is_empty() && !packet.is_question;
        if packet.acknowledged > self.acknowledged {
            (self.acknowledged, self.duplicates) = (packet.acknowledged, 0);
            let is_waiting = self.acknowledged < self.departed;
            self.repeat_at = if is_waiting { now() + self.stack.timer } else { Instant::NEVER };
        } else if is_bare && packet.acknowledged == self.acknowledged {
            self.duplicates = self.duplicates.saturating_add(1);
        }
        let is_told = if self.stack.has_sack { packet.has_sack } else { self.duplicates == 3 };
        if is_told && is_bare && self.acknowledged < self.departed {
            self.repeat_at = now();
        }
        if !is_bare {
            self.take(packet);
        }
    }

    /// Takes up to `most` of the bytes that have come in order.
    pub(super) fn read(&mut self, most: usize) -> Vec<u8> {
        let unread = &self.arrived[self.read as usize..self.received as usize];
        let bytes = Vec::from_iter(unread.iter().flatten().copied().take(most));
        self.read += bytes.len() as u64;
        bytes
    }

    fn take(&mut self, packet: &Packet) {
        let is_usual = !packet.is_question
            && packet.start == self.received
            && self.arrived.len() as u64 == self.received;
        let delay = if is_usual { ACK_DELAY } else { Duration::ZERO };
        self.acknowledge_by(now() + delay);
        self.arrived.resize(self.arrived.len().max(packet.place().end as usize), None);
        for (slot, &byte) in self.arrived[packet.start as usize..].iter_mut().zip(&packet.bytes) {
            slot.get_or_insert(byte);
        }
        let in_order = self.arrived[self.received as usize..].iter().map_while(|&it| it).count();
        self.received += in_order as u64;
    }

    pub(super) fn acknowledge_by(&mut self, at: Instant) {
        self.acknowledge_at = self.acknowledge_at.min(at);
    }
}
