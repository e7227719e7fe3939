//! What the last write to each address has left there, kept in runs of addresses that are alike.

use std::net::{IpAddr, SocketAddr};

use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};

use super::filter::Filter;
use crate::unread::digest;
use crate::write::Write;

const ALL_BITS: u16 = u16::MAX;

/// Some addresses of one unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Place {
    /// A digest of the controller's name.
    pub(super) controller: u64,
    pub(super) unit: u8,
    pub(super) span: Span,
}

/// A write to known addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Change {
    pub(super) index: u64,
    pub(super) place: Place,
    /// Those that it sets in each address, which is all of them unless it has masks.
    bits: u16,
    /// A digest of its PDU, or 0 if its addresses weren't followed.
    pub(super) command: u64,
    pub(super) writer: Writer,
}

/// The connection by which a write came.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Writer {
    /// The incarnation of the process that would take its station's next write.
    pub(super) process: u64,
    /// A digest of the station's address and port.
    station: u64,
    pub(super) way: Way,
}

/// Whether a station's later writes may have been lost without a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Way {
    Whole,
    /// The record at this index moved its floating address, and the new holder hasn't vouched for it.
    Moved(u64),
    /// It has been broken since the record at this index.
    Broken(u64),
    /// Its connection has answered no probe since the record at this index.
    Silent(u64),
}

/// What a write's outcome means for its addresses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    Confirmed,
    /// It has had no answer so far.
    Doubted,
    Failed,
    /// It was dropped as a possible repeat.
    Repeated,
}

/// What is known of one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Mark {
    /// These four are of its last write.
    pub(super) index: u64,
    bits: u16,
    command: u64,
    pub(super) writer: Writer,
    /// The bits that any write has set.
    written: u16,
    /// Those that may not be as they were last sent.
    missing: u16,
    /// The same, unless the last write turns out to have been confirmed.
    doubted: u16,
    /// The index from which on it has had some of those two kinds.
    pub(super) lacking_since: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Marks {
    /// Sorted, and no two overlap.
    runs: Vec<(Place, Mark)>,
    filter: Filter,
}

impl Place {
    fn at(&self, address: u16) -> (u64, u8, Table, u16) {
        (self.controller, self.unit, self.span.table, address)
    }
}

impl Change {
    #[inline]
    pub(super) fn of(index: u64, record: &Write<'_>) -> Option<Self> {
        let write = qgate_modbus::Write::decode(record.pdu)?;
        let (process, station) = (record.origin.incarnation, station_digest(record.station));
        let (controller, unit) = (digest(record.controller), record.unit);
        Some(Self {
            index,
            place: Place { controller, unit, span: write.span },
            bits: write.masks().map_or(ALL_BITS, |(kept, _)| !kept),
            command: 0,
            writer: Writer { process, station, way: Way::Whole },
        })
    }

    /// Stands for writes of which only the note at `index` tells.
    pub(super) fn unlogged(index: u64, controller: u64, unit: u8, span: Span) -> Self {
        let writer = Writer { process: 0, station: 0, way: Way::Broken(index) };
        Self { index, place: Place { controller, unit, span }, bits: ALL_BITS, command: 0, writer }
    }

    /// The mark that it leaves in place of `old`.
    fn mark(&self, old: Option<Mark>, effect: Effect) -> Option<Mark> {
        let Self { index, bits, command, writer, .. } = *self;
        match (old, effect) {
            (None, Effect::Repeated) => return None,
            // Its station has shown anew that it wants this value.
            (Some(old), Effect::Repeated) if old.command == command && old.index < index => {
                return Some(Mark { writer, ..old });
            }
            // Outcomes can come in any order, and the later write has the last word on its own bits.
            (Some(old), _) if old.index > index => {
                let lost = if effect == Effect::Confirmed { 0 } else { bits & !old.bits };
                let written = old.written | bits;
                return Some(Mark { written, missing: old.missing | lost, ..old });
            }
            _ => {}
        }
        let lacking = old.map_or(0, |old| match old.writer.way {
            Way::Whole => old.missing | old.doubted,
            _ => old.written,
        });
        let if_so = |is_so: bool| if is_so { bits } else { 0 };
        Some(Mark {
            index,
            bits,
            command,
            writer,
            written: old.map_or(0, |it| it.written) | bits,
            missing: lacking & !bits | if_so(matches!(effect, Effect::Failed | Effect::Repeated)),
            doubted: if_so(effect == Effect::Doubted),
            lacking_since: old.map_or(index, |old| match old.writer.way {
                _ if old.is_lacking() => old.lacking_since,
                Way::Moved(at) | Way::Broken(at) | Way::Silent(at) => at,
                Way::Whole => index,
            }),
        })
    }
}

impl Writer {
    pub(super) fn is_at(&self, station: SocketAddr) -> bool {
        self.station == station_digest(station)
    }

    pub(super) fn break_at(&mut self, index: u64) {
        self.way = match self.way {
            Way::Whole => Way::Broken(index),
            Way::Moved(at) | Way::Broken(at) | Way::Silent(at) => Way::Broken(at),
        };
    }
}

impl Mark {
    pub(super) fn is_lacking(&self) -> bool {
        self.missing | self.doubted != 0
    }

    /// Whether its last write has set all of it.
    pub(super) fn is_whole(&self) -> bool {
        self.bits == ALL_BITS && !self.is_lacking()
    }
}

impl Marks {
    pub(super) fn len(&self) -> usize {
        self.runs.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Place, &Mark)> {
        self.runs.iter().map(|(place, mark)| (*place, mark))
    }

    pub(super) fn of(&self, controller: u64) -> Self {
        let runs = self.runs.iter().filter(|it| it.0.controller == controller).copied().collect();
        Self { runs, filter: self.filter.clone() }
    }

    pub(super) fn writers(&mut self, controller: u64) -> impl Iterator<Item = &mut Writer> {
        let its = self.runs.iter_mut().filter(move |it| it.0.controller == controller);
        its.map(|it| &mut it.1.writer)
    }

    #[inline]
    pub(super) fn may_have(&self, place: &Place) -> bool {
        !self.runs.is_empty() && self.filter.may_have(place)
    }

    /// Takes a write's outcome. Unless its addresses are `followed`, only a lack is remembered.
    pub(super) fn apply(&mut self, change: &Change, effect: Effect, is_followed: bool) {
        let (place, Span { start, last, .. }) = (change.place, change.place.span);
        let from = self.runs.partition_point(|(it, _)| it.at(it.span.last) < place.at(start));
        let overlaps = |(it, _): &&(Place, Mark)| it.at(it.span.start) <= place.at(last);
        let until = from + self.runs[from..].iter().take_while(overlaps).count();
        if from == until && !is_followed && effect == Effect::Confirmed {
            return;
        }
        let mut pieces: Vec<(Place, Mark)> = Vec::new();
        // Each piece ends before `end`.
        let mut put = |start: u32, end: u32, mark: Option<Mark>| {
            let Some(mark) = mark.filter(|_| start < end) else { return };
            let span = Span { start: start as u16, last: (end - 1) as u16, ..place.span };
            match pieces.last_mut() {
                Some((it, its)) if *its == mark && it.span.last + 1 == span.start => {
                    it.span.last = span.last
                }
                _ => pieces.push((Place { span, ..place }, mark)),
            }
        };
        let new = |old| change.mark(old, effect).filter(|it| is_followed || it.is_lacking());
        let (mut next, end) = (u32::from(start), u32::from(last) + 1);
        for &(Place { span, .. }, old) in &self.runs[from..until] {
            let (its_start, its_end) = (u32::from(span.start), u32::from(span.last) + 1);
            put(its_start, next, Some(old));
            put(next, its_start, new(None));
            put(next.max(its_start), end.min(its_end), new(Some(old)));
            put(end, its_end, Some(old));
            next = its_end;
        }
        put(next, end, new(None));
        let is_cleared = pieces.is_empty() && from < until;
        pieces.iter().for_each(|it| self.filter.add(&it.0));
        self.runs.splice(from..until, pieces);
        if is_cleared {
            self.renew_filter();
        }
    }

    fn renew_filter(&mut self) {
        self.filter = Filter::of(self.runs.iter().map(|it| &it.0));
    }

    /// Notes that the write at `index`, which was in doubt, has been confirmed.
    pub(super) fn amend(&mut self, index: u64) {
        self.runs.iter_mut().filter(|it| it.1.index == index).for_each(|it| it.1.doubted = 0);
    }

    pub(super) fn rename(&mut self, rename: impl Fn(&mut u64)) {
        self.runs.iter_mut().for_each(|it| rename(&mut it.0.controller));
        self.runs.sort_by_key(|it| it.0.controller);
        self.renew_filter();
    }

    /// Of the runs that are `chosen` by their controllers and addresses, keeps about `count`.
    pub(super) fn keep_newest(&mut self, count: usize, chosen: impl Fn(u64, Span) -> bool) {
        let is_chosen = |it: &(Place, Mark)| chosen(it.0.controller, it.0.span);
        let mut indexes =
            Vec::from_iter(self.runs.iter().filter(|it| is_chosen(it)).map(|it| it.1.index));
        if let Some(excess) = indexes.len().checked_sub(count + 1) {
            let newest_gone = *indexes.select_nth_unstable(excess).1;
            self.runs.retain(|it| it.1.index > newest_gone || !is_chosen(it));
            self.renew_filter();
        }
    }
}

/// This is part of the stored format.
#[inline]
fn station_digest(station: SocketAddr) -> u64 {
    let host = match station.ip().to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => crate::unread::digest_bytes(&ip.octets()),
    };
    host.rotate_left(16) ^ u64::from(station.port())
}
