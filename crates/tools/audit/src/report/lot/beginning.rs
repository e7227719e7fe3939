//! The first sight of a lot's id is its beginning only if the tag surely held another until then.

use qgate_chain::{Observed, Purpose, Record, WallTime};

use super::by_tag::Past;
use super::holder::Reach;
use super::{BEGUN_UNSEEN, Extent, Mark, Search};
use crate::error::Error;
use crate::guard::{Guard, Lapse, Period};
use crate::state::Doubt;

impl Search<'_> {
    /// Where a loss or a break begins that may have taken a lot's first note, if the next is at `index`.
    pub(super) fn loss_just_before(&self, index: u64) -> Result<Option<Mark>, Error> {
        let (calendar, ledger) = (self.calendar, self.calendar.ledger_before(index)?);
        let losses =
            ledger.breaks.iter().filter(|it| matches!(it.doubt, Doubt::Lost | Doubt::Unvouched));
        let Some(loss) = losses.max_by_key(|it| it.index) else { return Ok(None) };
        let mut has_other_lot = false;
        calendar.chain().skim_events(loss.index..index, |_, record| {
            has_other_lot |= matches!(record, Record::Remark(it) if it.purpose != Purpose::Comment);
        })?;
        let start = match calendar.last_sent_before(calendar.chain().loss_at(loss.index)?)? {
            _ if loss.doubt == Doubt::Unvouched => (loss.index, calendar.time_reached(loss.index)?),
            Some((last, time)) => (last + 1, time),
            None => (loss.index, calendar.first_time()?.unwrap_or(loss.time)),
        };
        Ok((!has_other_lot).then_some(start))
    }

    /// The extent of a lot whose id is first met at `sight`. If a poll shows it, `seen_until` is
    /// when the last id was last seen. Nothing before the record at `floor` is of interest.
    pub(super) fn begin(
        &mut self,
        reach: Reach<'_>,
        sight: Mark,
        seen_until: Option<WallTime>,
        floor: u64,
    ) -> Result<Extent, Error> {
        let (calendar, first) = (self.calendar, self.calendar.chain().range().start);
        let extent = |start, caveat| Extent { start, caveat, repeated: sight, end: None };
        // The tag may have had the id before a revision marked it as the lot's.
        let (mut start, mut past) = (sight, self.past(sight.0, reach)?);
        while let Some(since) =
            past.since.filter(|_| self.holds_lot(&reach.stretch.tag, &past.words))
        {
            start = since;
            if start.0 < floor.max(first) {
                return Ok(extent(start, None));
            }
            past = self.past(start.0, reach)?;
        }

        let Past { last, is_obscured, is_whole, .. } = past;
        // What a part of the chain shows first may be a repeat.
        if last.is_none() && !is_whole {
            return Err(calendar.chain().archived());
        }
        let (index, time) = match (last, reach.stretch.listed_since) {
            (Some(last), _) => last,
            // Before this revision, the tag lay elsewhere or held no lot.
            (None, listed) if floor < listed && listed < start.0 => {
                (listed, calendar.time_before(listed + 1)?)
            }
            (None, _) => (first, calendar.first_time()?.unwrap_or(start.1)),
        };
        let seen_until = seen_until.filter(|_| start == sight);
        let sure_until = seen_until.map_or(time, |it| it.max(time)).min(start.1);
        if seen_until.is_some() {
            let is_recent = seen_until != Some(Observed::NEVER);
            let caveat = (!is_recent).then_some(BEGUN_UNSEEN);
            return Ok(extent((start.0, sure_until), caveat));
        } else if is_obscured {
            return Ok(extent((index + 1, time), Some(BEGUN_UNSEEN)));
        }

        let records = (index + 1).max(first).min(start.0)..start.0;
        let ledger = calendar.concluded(calendar.ledger_before(records.start)?)?;
        let period = Period { records: records.clone(), times: sure_until..start.1 };
        let wiring = &reach.stretch.wiring;
        let reaches = |it: &Lapse| {
            it.controller
                .as_ref()
                .is_none_or(|other| wiring.may_share_host(reach.controller, other))
        };
        let guard = Guard::of(self.inquiry, calendar, &ledger, period)?;
        let first_of = |it: Lapse| {
            (it.records.map_or(start.0, |it| it.start.max(records.start)), it.times.start)
        };
        let lapses = guard.lapses().filter(reaches).map(first_of);
        Ok(match lapses.reduce(|one, other| (one.0.min(other.0), one.1.min(other.1))) {
            Some((index, time)) => extent((index.min(start.0), time), Some(BEGUN_UNSEEN)),
            None => extent(start, None),
        })
    }
}
