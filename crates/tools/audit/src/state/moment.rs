//! A cell's values at one moment, with all that later records say of that moment.

use std::collections::BTreeMap;
use std::ops::Range;

use qgate_chain::{Releases, WallTime};
use qgate_history::SEGMENT_RECORDS;
use qgate_modbus::may_be_one_unit;

use super::calendar::Calendar;
use super::device::{Address, Device};
use super::doubt::Doubt;
use super::ledger::Ledger;
use super::polls::{Place, changing};
use super::slot::{Bits, Cause, Slot};
use super::wiring::Wiring;
use crate::chain::Chain;
use crate::error::Error;
use crate::log::Utc;
use crate::search::{Gap, holes_noted, reaches_archive, releases_from};

/// A stretch of doubt that is longer than this would take long to read, and show little.
const STRETCH_MAX: u64 = 4 * SEGMENT_RECORDS;

/// What the chain says of one moment.
pub(crate) struct Moment {
    pub(crate) ledger: Ledger,
    time: WallTime,
    /// It is given by its time, and not by its place, so writes may have been on their way.
    is_timed: bool,
    /// The ledger's records from this index on may have come after the moment.
    sure_len: u64,
    /// Why the controllers may have had writes just then that the chain lacks.
    hole: Option<Doubt>,
    releases: Releases,
    /// The addresses that a later poll found changed, perhaps by then.
    changing: BTreeMap<Place, Reason>,
}

/// What is known of one address.
#[derive(Clone, Copy)]
pub(crate) struct Finding<'a> {
    /// What confirmed writes last left there, the first write that did, and the last.
    pub(crate) held: Option<(Bits, &'a Cause, &'a Cause)>,
    /// Why the bits that were asked about may have been others.
    pub(crate) reason: Option<Reason>,
}

/// A doubt, and the record behind it if there is a single one.
#[derive(Clone, Copy)]
pub(crate) struct Reason(pub(crate) Doubt, pub(crate) Option<(u64, WallTime)>);

impl Moment {
    pub(crate) fn at(calendar: &Calendar, time: WallTime) -> Result<Self, Error> {
        let Range { start, end } = Self::place(calendar, time)?;
        Ok(Self { is_timed: true, sure_len: start, ..Self::before(calendar, end, time)? })
    }

    /// Where `time` lies, if the copy can say.
    pub(crate) fn place(calendar: &Calendar, time: WallTime) -> Result<Range<u64>, Error> {
        let chain = calendar.chain();
        if reaches_archive(chain, 0, Some(&(time..WallTime(i64::MAX))))? {
            return Err(chain.archived());
        }
        let place = calendar.place_of(time)?;
        if place.end - place.start > STRETCH_MAX {
            return Err(Error::Refused(format!(
                "by the nodes' clocks, {} lies both at record {} and at record {} of {}. See which \
                 is right with `qgate log`, and give it as --before",
                Utc(time),
                place.start,
                place.end,
                chain.cell()
            )));
        }
        Ok(place)
    }

    /// The moment just before the record at `len`, which is at about `time`.
    pub(crate) fn before(calendar: &Calendar, len: u64, time: WallTime) -> Result<Self, Error> {
        let ledger = calendar.concluded(calendar.ledger_before(len)?)?;
        Self::of_ledger(calendar.chain(), ledger, time)
    }

    /// The moment at the end of a [concluded](Calendar::concluded) ledger, which is at about `time`.
    pub(crate) fn of_ledger(chain: &Chain, ledger: Ledger, time: WallTime) -> Result<Self, Error> {
        let holes = holes_noted(chain, time..WallTime(time.0.saturating_add(1)), &chain.range());
        let hole =
            holes.first().map(|&it| if it == Gap::Lost { Doubt::Lost } else { Doubt::Released });
        let (releases, changing) = (releases_from(chain, 0), changing(chain, &ledger, time)?);
        Ok(Self { time, is_timed: false, sure_len: ledger.len, hole, releases, changing, ledger })
    }

    /// Those of the ledger's records that may have come after the moment.
    pub(crate) fn stretch(&self) -> Range<u64> {
        self.sure_len..self.ledger.len
    }

    /// Whether the moment may lie before a write reached its controller.
    fn may_precede(&self, cause: &Cause) -> bool {
        cause.index >= self.sure_len || self.is_timed && self.time < cause.arrived_by()
    }

    /// What is known of the bits in `mask` at an address, unless no command may have set it.
    pub(crate) fn find<'a>(
        &'a self,
        (device, wiring): (&'a Device, &Wiring),
        at: Address,
        mask: u32,
    ) -> Option<Finding<'a>> {
        let slot = device.slot(at)?;
        let of = |doubt, cause: &Cause| Reason(doubt, Some((cause.index, cause.time)));
        let Some(held) = &slot.held else {
            let reason = slot.rivals.last().map(|it| of(it.doubt, &it.cause));
            return Some(Finding { held: None, reason });
        };
        let (basis, mut since) = (held.basis(), &*held.since);
        let changes = |bits| held.bits.are_changed_by(bits, mask);
        let rival = slot.rival_for(mask);

        let (devices, mut alias) = (&self.ledger.devices, None);
        for (place, unit) in wiring.aliases(devices, (&device.name, at.unit)) {
            let other = &devices[place];
            for (cause, bits) in other.slot(Address { unit, ..at }).into_iter().flat_map(deeds) {
                // Only the writes to one controller arrive in chain order.
                let may_follow = cause.index > basis.index
                    || other.name != device.name && cause.arrived_by() > basis.time;
                if may_follow && (changes(bits) || self.may_precede(cause)) {
                    alias = Some(of(Doubt::OtherUnit, cause));
                } else if cause.index > since.index && changes(bits) {
                    since = &held.last;
                }
            }
        }

        let on_host = || devices.iter().filter(|it| wiring.share_host(&device.name, &it.name));
        let breaks = on_host().filter_map(|it| match wiring.share_device(&device.name, &it.name) {
            true => it.last_break(&self.ledger.breaks, at.unit),
            false => it.breaks.iter().find(|it| it.doubt == Doubt::Passed).copied(),
        });
        let last_break = breaks.max_by_key(|it| it.index);
        let passage = on_host().filter_map(|it| it.passages.first_key_value()).min();
        let passage = passage.map(|(&index, &time)| (index, time));
        let changing = self.changing.iter().find(|((place, other), _)| {
            Address { unit: at.unit, ..*other } == at
                && may_be_one_unit(other.unit, at.unit)
                && devices[*place].name == device.name
        });
        // A release needs no quorum, so its note may come any time later.
        let was_released = self.releases.overlap(basis.time, self.time, self.ledger.len);
        let reasons = [
            self.hole.map(|doubt| Reason(doubt, None)),
            was_released.then_some(Reason(Doubt::Released, None)),
            last_break
                .filter(|it| it.index > basis.index)
                .map(|it| Reason(it.doubt, Some((it.index, it.time)))),
            passage.map(|_| Reason(Doubt::Passed, passage)),
            rival.map(|it| of(it.doubt, &it.cause)),
            self.may_precede(since).then(|| of(Doubt::UnderWay, since)),
            alias,
            changing.map(|it| *it.1),
            (held.bits.mask & mask != mask).then(|| of(Doubt::Masked, &held.last)),
        ];
        let reason = reasons.into_iter().flatten().next();
        Some(Finding { held: Some((held.bits, since, &held.last)), reason })
    }
}

/// The commands that a slot still knows of, and what each may have left. One that has set only some
/// bits stands for the earlier ones too.
fn deeds(slot: &Slot) -> impl Iterator<Item = (&Cause, Option<Bits>)> {
    let held =
        slot.held.iter().map(|it| (&*it.last, Some(it.bits).filter(|it| it.mask == u32::MAX)));
    held.chain(slot.rivals.iter().map(|it| (&*it.cause, it.bits)))
}
