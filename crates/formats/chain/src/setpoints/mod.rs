//! Which addresses may lack the value that a station last sent there. An interlock goes by this.
//!
//! The addresses that an interlock lists are *followed*: each has a [`Mark`] of its last write, and of
//! the way by which that came. Any other address has one only while its last write has failed, so
//! that a new interlock knows of the writes that were lost before it.

mod filter;
mod marks;
mod news;

use std::collections::VecDeque;

use qgate_modbus::Span;
use serde::{Deserialize, Serialize};

use self::marks::{Change, Effect, Mark, Marks, Way, Writer};
pub use self::news::{Following, SetpointNews};
use crate::assignments::Holder;
use crate::fields::Origin;
use crate::gap::Gap;
use crate::outcome::{Answer, DropReason, Outcome};
use crate::record::Record;
use crate::topic::Topic;
use crate::unread::digest;
use crate::write::Write;

/// More controllers than a cell has had interlocks on. Beyond this, the oldest is forgotten.
const CONTROLLERS_MAX: usize = 1024;
/// Runs of followed addresses in one cell, which is eight times what one controller may list.
const FOLLOWED_RUNS_MAX: usize = 1 << 15;
/// Runs of other addresses. Every checkpoint has them, so only the newest failures stay.
const OTHER_RUNS_MAX: usize = 64;
/// Room for more open writes than this is given back after a flood.
const OPEN_ROOM_KEPT: usize = 64;

/// The part of a [`Summary`](crate::Summary) that knows this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Setpoints {
    /// The writes to known addresses that have no outcome, in chain order.
    open: VecDeque<Change>,
    marks: Marks,
    followed: Vec<Followed>,
    /// How many runs there were when the oldest were last forgotten.
    tidy_len: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Followed {
    controller: u64,
    following: Following,
    /// The index of the last record that has the refusal of a start, or 0.
    refused_at: u64,
}

/// What may be missing at one controller.
#[derive(Clone, Debug)]
pub struct Survey(Marks);

/// Addresses whose last write may not have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missing {
    /// The unit id of that write.
    pub unit: u8,
    /// The addresses.
    pub span: Span,
    /// The index of the record from which on they have been in doubt.
    pub since: u64,
}

impl Setpoints {
    /// What the chain follows at the controller of this name.
    pub fn following(&self, controller: &str) -> Option<&Following> {
        self.followed.first()?;
        Some(&self.entry(digest(controller))?.following)
    }

    /// The index of the last record which says that an interlock has refused a start there.
    pub fn refused_at(&self, controller: &str) -> Option<u64> {
        Some(self.entry(digest(controller))?.refused_at).filter(|&it| it > 0)
    }

    /// How a controller's addresses stand, if its open writes end as `outcome_of` their indexes says.
    /// One for which that gives nothing is left out.
    pub fn survey<'a>(
        &self,
        controller: &str,
        outcome_of: impl Fn(u64) -> Option<Outcome<&'a [u8]>>,
    ) -> Survey {
        let controller = digest(controller);
        let mut marks = self.marks.of(controller);
        for change in self.open.iter().filter(|it| it.place.controller == controller) {
            if let Some(effect) = outcome_of(change.index).and_then(|it| self.effect(change, &it)) {
                marks.apply(change, effect, self.follows(change));
            }
        }
        Survey(marks)
    }

    #[inline]
    pub(crate) fn push(&mut self, index: u64, record: &Write<'_>) {
        if let Some(mut change) = Change::of(index, record) {
            if self.follows(&change) {
                change.command = command(record.pdu);
            }
            self.open.push_back(change);
        }
    }

    /// Takes the outcome of the write at `index` from the record at `len`.
    #[inline]
    pub(crate) fn settle(
        &mut self,
        gap: &mut Gap,
        (index, len): (u64, u64),
        outcome: &Outcome<&[u8]>,
    ) {
        if !self.followed.is_empty()
            && let Outcome::Dropped(DropReason::Duplicate | DropReason::Replayed) = outcome
        {
            // A repeat's original is looked for among the open writes.
            gap.close(&mut self.open);
        }
        match gap.take(&mut self.open, index, |it| it.index) {
            Some(it)
                if confirms(outcome) && !self.marks.may_have(&it.place) && !self.follows(&it) => {}
            Some(change) => self.end(&change, outcome, len),
            None if confirms(outcome) => self.marks.amend(index),
            None => {}
        }
    }

    pub(crate) fn close(&mut self, mut gap: Gap) {
        gap.close(&mut self.open);
        if self.open.capacity() > OPEN_ROOM_KEPT.max(4 * self.open.len()) {
            self.open.shrink_to(2 * self.open.len());
        }
    }

    /// Folds in the event at `index`, before which the floating addresses had these `holders`.
    pub(crate) fn apply(&mut self, record: &Record<'_>, index: u64, holders: &[Holder]) {
        match *record {
            Record::Address { address, .. } => {
                let Some(former) = holders.iter().find(|it| it.address == address) else { return };
                let node = node_of(Origin::incarnation_of(&former.node, 0));
                let moved = self.followed.iter().filter(|it| it.following.address == Some(address));
                for controller in Vec::from_iter(moved.map(|it| it.controller)) {
                    self.reroute(controller, |writer| match writer.way {
                        Way::Whole if node_of(writer.process) == node => {
                            writer.way = Way::Moved(index)
                        }
                        Way::Silent(at) if node_of(writer.process) == node => {
                            writer.way = Way::Moved(at)
                        }
                        Way::Moved(at) => writer.way = Way::Broken(at),
                        _ => {}
                    });
                }
            }
            Record::Note { topic: Topic::LossAccepted, .. } => {
                for controller in Vec::from_iter(self.followed.iter().map(|it| it.controller)) {
                    self.reroute(controller, |writer| writer.break_at(index));
                }
            }
            Record::Note { topic: Topic::Setpoints, origin, text, .. } => {
                if let Some((controller, news)) = SetpointNews::parse(text) {
                    self.learn(digest(controller), news, origin.incarnation, index);
                }
            }
            _ => {}
        }
    }

    /// Takes what a `process` has noted at `index`.
    fn learn(&mut self, controller: u64, news: SetpointNews, process: u64, index: u64) {
        match news {
            SetpointNews::Followed(following) => self.follow(controller, following),
            SetpointNews::Unfollowed => self.followed.retain(|it| it.controller != controller),
            SetpointNews::Unlogged { unit, span } => {
                let change = Change::unlogged(index, controller, unit, span);
                self.marks.apply(&change, Effect::Failed, true);
            }
            SetpointNews::Broken(station) => self.reroute(controller, |writer| {
                if writer.process == process && writer.is_at(station) {
                    writer.break_at(index);
                }
            }),
            SetpointNews::Silent(station) => self.reroute(controller, |writer| {
                if writer.process == process && writer.is_at(station) && writer.way == Way::Whole {
                    writer.way = Way::Silent(index);
                }
            }),
            SetpointNews::Heard(station) => self.reroute(controller, |writer| {
                if writer.process == process
                    && writer.is_at(station)
                    && matches!(writer.way, Way::Silent(_))
                {
                    writer.way = Way::Whole;
                }
            }),
            SetpointNews::CutOff | SetpointNews::Returned => {
                let floats =
                    self.entry(controller).is_some_and(|it| it.following.address.is_some());
                let breaks_all = floats && news == SetpointNews::Returned;
                self.reroute(controller, |writer| {
                    if breaks_all || writer.process == process {
                        writer.break_at(index);
                    }
                })
            }
            SetpointNews::Kept(station) => self.reroute(controller, |writer| {
                if writer.is_at(station) && !matches!(writer.way, Way::Broken(_)) {
                    (writer.process, writer.way) = (process, Way::Whole);
                }
            }),
            SetpointNews::HandedOver { from } => self.reroute(controller, |writer| {
                if writer.process == from && matches!(writer.way, Way::Moved(_)) {
                    (writer.process, writer.way) = (process, Way::Whole);
                }
            }),
        }
        self.tidy();
    }

    fn follow(&mut self, controller: u64, following: Following) {
        // A device keeps its marks under a new name, also if two have swapped theirs.
        let former = self.followed.iter().find(|it| it.following.device == following.device);
        if let Some(former) = former.map(|it| it.controller).filter(|&it| it != controller) {
            let swap = |it: &mut u64| match *it {
                name if name == former => *it = controller,
                name if name == controller => *it = former,
                _ => {}
            };
            self.followed.iter_mut().for_each(|it| swap(&mut it.controller));
            self.open.iter_mut().for_each(|it| swap(&mut it.place.controller));
            self.marks.rename(swap);
        }
        let earlier = self.followed.extract_if(.., |it| it.controller == controller).next();
        let refused_at = earlier.map_or(0, |it| it.refused_at);
        self.followed.push(Followed { controller, following, refused_at });
        self.followed.drain(..self.followed.len().saturating_sub(CONTROLLERS_MAX));
    }

    fn reroute(&mut self, controller: u64, change: impl Fn(&mut Writer)) {
        let open = self.open.iter_mut().filter(|it| it.place.controller == controller);
        open.map(|it| &mut it.writer).chain(self.marks.writers(controller)).for_each(change);
    }

    fn end(&mut self, change: &Change, outcome: &Outcome<&[u8]>, len: u64) {
        if let Outcome::Dropped(DropReason::Interlock) = outcome {
            let mut all = self.followed.iter_mut();
            let its = all.find(|it| it.controller == change.place.controller);
            its.into_iter().for_each(|it| it.refused_at = len);
        }
        if let Some(effect) = self.effect(change, outcome) {
            self.marks.apply(change, effect, self.follows(change));
            self.tidy();
        }
    }

    fn effect(&self, change: &Change, outcome: &Outcome<&[u8]>) -> Option<Effect> {
        let broadcasts = || self.entry(change.place.controller).map(|it| it.following.broadcasts);
        Some(match outcome {
            Outcome::Dropped(DropReason::Denied) => return None,
            Outcome::Dropped(DropReason::Duplicate | DropReason::Replayed) => {
                let mut earlier = self.open.iter().take_while(|it| it.index < change.index);
                let is_original =
                    |it: &Change| (it.place, it.command) == (change.place, change.command);
                // That one's own outcome will tell.
                return (change.command != 0 && !earlier.any(is_original))
                    .then_some(Effect::Repeated);
            }
            _ if confirms(outcome) => Effect::Confirmed,
            Outcome::Forwarded { answer: Answer::Unknown, .. }
                if change.place.unit == 0 && broadcasts() == Some(true) =>
            {
                Effect::Confirmed
            }
            Outcome::Forwarded { answer: Answer::Unknown, .. } | Outcome::InDoubt => {
                Effect::Doubted
            }
            Outcome::Forwarded { .. } | Outcome::Dropped(_) => Effect::Failed,
        })
    }

    fn entry(&self, controller: u64) -> Option<&Followed> {
        self.followed.iter().find(|it| it.controller == controller)
    }

    #[inline]
    fn follows(&self, change: &Change) -> bool {
        is_followed(&self.followed, change.place.controller, change.place.span)
    }

    /// Forgets the oldest marks beyond the limits. That takes a pass over all, and so is seldom done.
    fn tidy(&mut self) {
        self.tidy_len = self.tidy_len.min(self.marks.len());
        if self.marks.len() > self.tidy_len + OTHER_RUNS_MAX / 2 {
            let followed = |controller, span| is_followed(&self.followed, controller, span);
            self.marks.keep_newest(FOLLOWED_RUNS_MAX, followed);
            self.marks.keep_newest(OTHER_RUNS_MAX, |controller, span| !followed(controller, span));
            self.tidy_len = self.marks.len();
        }
    }
}

impl Survey {
    /// The addresses that may be missing for a start at `index`, by unit and address. A way that has
    /// broken since then can't have cost that start a setpoint. `is_in_touch` says whether all that
    /// a process has taken from its stations is known.
    pub fn missing(
        &self,
        index: u64,
        is_in_touch: impl Fn(u64) -> bool,
    ) -> impl Iterator<Item = Missing> {
        self.0.iter().filter_map(move |(place, mark): (_, &Mark)| {
            let since = match mark.writer.way {
                _ if mark.is_lacking() => mark.lacking_since,
                Way::Moved(at) | Way::Broken(at) | Way::Silent(at) if at < index => at,
                _ if is_in_touch(mark.writer.process) => return None,
                _ => mark.index,
            };
            Some(Missing { unit: place.unit, span: place.span, since })
        })
    }

    /// Whether the last write to an address of `missing` went to `unit`, and was confirmed.
    pub fn is_overwritten(&self, missing: &Missing, address: u16, unit: u8) -> bool {
        let span = Span::new(missing.span.table, address, 1);
        let at = |unit| self.0.iter().find(|it| it.0.unit == unit && it.0.span.includes(&span));
        at(unit)
            .zip(at(missing.unit))
            .is_some_and(|((_, new), (_, old))| new.index > old.index && new.is_whole())
    }
}

/// Exception 5 says that the device has accepted the request.
#[inline]
fn confirms(outcome: &Outcome<&[u8]>) -> bool {
    match outcome {
        Outcome::Forwarded { answer: Answer::Echo, .. } => true,
        Outcome::Forwarded { answer: Answer::Pdu(pdu), .. } => {
            matches!(pdu, [0..0x80, ..] | [_, 5, ..])
        }
        _ => false,
    }
}

#[inline]
fn is_followed(all: &[Followed], controller: u64, span: Span) -> bool {
    let its = all.iter().find(|it| it.controller == controller);
    its.is_some_and(|it| it.following.spans.iter().any(|followed| followed.overlaps(&span)))
}

fn node_of(incarnation: u64) -> u64 {
    Origin { incarnation, sequence: 0 }.node()
}

/// What a write has in common with its repeats. It's never 0.
fn command(pdu: &[u8]) -> u64 {
    crate::unread::digest_bytes(pdu) | 1
}
