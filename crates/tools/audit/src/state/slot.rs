//! What the log says of one address: the last value that its controller confirmed, and the later
//! commands that may have changed that.

use std::net::SocketAddr;
use std::rc::Rc;

use qgate_chain::WallTime;
use qgate_modbus::Table;
use serde::{Deserialize, Serialize};

use super::addendum::OlderBits;
use super::doubt::Doubt;
use super::stragglers::Stragglers;
use super::unended::Overlap;

/// Beyond this many, a slot's oldest rivals count as one that may have left anything.
pub(super) const RIVALS_MAX: usize = 8;

/// The record behind a value. All the addresses of one write share it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cause {
    pub(crate) index: u64,
    pub(crate) time: WallTime,
    /// It had reached its controller this many microseconds after its time.
    pub(crate) transit_us: u32,
    pub(crate) author: Author,
    /// Its registers have 32 bits.
    pub(crate) is_wide: bool,
    #[serde(skip)]
    pub(crate) overlap: Overlap,
}

#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub(crate) enum Author {
    /// A poll showed a change that nothing in the log explains.
    Stranger,
    Station(Rc<Station>),
    /// A poll showed the value, which contradicts nothing in the log.
    Unknown,
    /// A poll showed another value than was written, which the device may have rounded, or a write in
    /// a break may have replaced.
    Unclear,
}

/// The outlines of earlier versions have a stranger wherever it is unclear.
impl PartialEq for Author {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Station(one), Self::Station(other)) => one == other,
            (Self::Stranger | Self::Unclear, Self::Stranger | Self::Unclear) => true,
            (one, other) => matches!((one, other), (Self::Unknown, Self::Unknown)),
        }
    }
}

/// Where a write came from.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Station {
    pub(crate) address: SocketAddr,
    pub(crate) name: String,
    /// The name in its certificate, or nothing.
    pub(crate) certificate: String,
}

/// Some bits of an address. Those outside `mask` are 0 in `value`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Bits {
    pub(crate) value: u32,
    pub(crate) mask: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub(crate) held: Option<Held>,
    /// In chain order, and all after `held`.
    pub(crate) rivals: Vec<Rival>,
    #[serde(skip)]
    pub(super) stragglers: Stragglers,
}

/// What confirmed writes have left at an address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Held {
    pub(crate) bits: Bits,
    /// The first of the last writes and polls that all left this value,
    pub(crate) since: Rc<Cause>,
    /// and the last of them.
    pub(crate) last: Rc<Cause>,
    /// Some of its bits are from a write before that last one.
    pub(crate) oldest: Option<Rc<Cause>>,
    #[serde(skip)]
    pub(super) older: OlderBits,
}

/// A command that may have changed an address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rival {
    pub(crate) cause: Rc<Cause>,
    pub(crate) doubt: Doubt,
    /// What it left if it ran, unless that may be anything.
    pub(crate) bits: Option<Bits>,
}

impl Cause {
    pub(crate) fn station(&self) -> Option<&Station> {
        if let Author::Station(station) = &self.author { Some(station) } else { None }
    }

    /// The highest among those of a value's registers stands for the value.
    pub(crate) fn rank(&self) -> (u64, bool, bool) {
        let author = &self.author;
        (self.index, matches!(author, Author::Stranger), matches!(author, Author::Unclear))
    }

    pub(crate) fn arrived_by(&self) -> WallTime {
        WallTime(self.time.0.saturating_add(self.transit_us.into()))
    }
}

impl Bits {
    pub(crate) fn whole(value: u32) -> Self {
        Self { value, mask: u32::MAX }
    }

    /// Its value, if it has all the bits in `mask`.
    pub(crate) fn word(self, mask: u32) -> Option<u32> {
        (self.mask & mask == mask).then_some(self.value)
    }

    /// The bits that `other` leaves as they are here.
    fn kept_by(self, other: Option<Self>) -> Self {
        let changed = other.map_or(u32::MAX, |it| it.mask & (it.value ^ self.value));
        Self { value: self.value & !changed, mask: self.mask & !changed }
    }

    /// Whether `other` may change one of those in `mask`.
    pub(crate) fn are_changed_by(self, other: Option<Self>, mask: u32) -> bool {
        self.kept_by(other).mask & mask != self.mask & mask
    }

    pub(super) fn over(self, old: Self) -> Self {
        Self { value: self.value | old.value & !self.mask, mask: self.mask | old.mask }
    }
}

impl Slot {
    pub(crate) fn is_empty(&self) -> bool {
        self.held.is_none() && self.rivals.is_empty()
    }

    /// The newest command that may have changed one of the bits in `mask`.
    pub(crate) fn rival_for(&self, mask: u32) -> Option<&Rival> {
        let held = self.held.as_ref().map(|held| held.bits);
        self.rivals.iter().rfind(|it| held.is_none_or(|bits| bits.are_changed_by(it.bits, mask)))
    }

    /// Takes in a write that is known to have left `bits`. If the slot `is_stale`, something else
    /// may have changed it since its last write.
    pub(super) fn confirm(
        &mut self,
        cause: &Rc<Cause>,
        (bits, table): (Bits, Table),
        is_stale: bool,
    ) {
        self.stragglers.follow(cause, bits, &self.rivals);
        // A coil has no bits that could be older than itself.
        let kept =
            |old: Bits| if table == Table::Coils { 0 } else { old.kept_by(Some(bits)).mask as u16 };
        // Nearly every write is a whole one, after which no doubt is left to end.
        if let (Some(held @ Held { oldest: None, .. }), [], u32::MAX) =
            (&mut self.held, &self.rivals[..], bits.mask)
        {
            if is_stale || held.bits != bits {
                held.older.outlast(if is_stale { 0 } else { kept(held.bits) }, &held.since);
                (held.bits, held.since) = (bits, Rc::clone(cause));
            }
            return held.last = Rc::clone(cause);
        }
        let held = self.held.take().filter(|_| !is_stale);
        let mut old = held.as_ref().map_or(Bits::default(), |it| it.bits);
        if !self.rivals.is_empty() {
            let earlier = self.rivals.extract_if(.., |it| it.cause.index <= cause.index);
            old = earlier.fold(old, |old, rival| old.kept_by(rival.bits));
        }
        let (new, last) = (bits.over(old), Rc::clone(cause));
        self.held = Some(match held {
            Some(Held { mut since, last: before, oldest, mut older, .. }) => {
                if new != old {
                    older.outlast(kept(old), &std::mem::replace(&mut since, Rc::clone(cause)));
                }
                let oldest = (new != bits).then(|| oldest.unwrap_or(before));
                Held { bits: new, since, last, oldest, older }
            }
            None => Held {
                bits: new,
                since: Rc::clone(cause),
                last,
                oldest: None,
                older: OlderBits::default(),
            },
        });
    }

    pub(super) fn add_rival(&mut self, rival: Rival) {
        // Only a write in doubt can yet turn out never to have left.
        let is_outdated = |it: &Rival| {
            (it.doubt, it.bits) == (rival.doubt, rival.bits)
                && it.doubt != Doubt::InDoubt
                && it.cause.index <= rival.cause.index
        };
        self.rivals.retain(|it| !is_outdated(it));
        let place = self.rivals.partition_point(|it| it.cause.index <= rival.cause.index);
        self.rivals.insert(place, rival);
        if self.rivals.len() > RIVALS_MAX {
            self.rivals.remove(0);
            (self.rivals[0].doubt, self.rivals[0].bits) = (Doubt::NoAnswer, None);
        }
    }

    /// Forgets that the write at `index` is in doubt, and says whether that still mattered here.
    pub(super) fn end_doubt(&mut self, index: u64) -> bool {
        let is_it = |it: &mut Rival| (it.cause.index, it.doubt) == (index, Doubt::InDoubt);
        self.rivals.extract_if(.., is_it).count() > 0
    }
}

impl Held {
    /// The first write that left the whole value, or the one bit in `mask`, if that is known.
    pub(crate) fn since_for(&self, mask: u32) -> Option<&Cause> {
        let Ok(bit) = u16::try_from(mask) else { return Some(&self.since) };
        Some(self.older.cause_of(bit)?.unwrap_or(&self.since))
    }

    /// The earliest write on which its value rests.
    pub(crate) fn basis(&self) -> &Cause {
        self.oldest.as_ref().unwrap_or(&self.last)
    }
}
