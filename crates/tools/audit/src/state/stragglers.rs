//! The unanswered writes to an address that a device may have run after a later, confirmed one.
//!
//! A device with a thread for each connection keeps no order between them, and no record says when
//! such a write can no longer run.

use std::rc::Rc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::doubt::Doubt;
use super::slot::{Bits, Cause, RIVALS_MAX, Rival};

/// No device keeps a write for longer. A leader's watch on polls allows as much.
pub(crate) const DELAY_MAX: Duration = Duration::from_secs(60);

/// Nearly every address has none, and then this takes no more room than a pointer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stragglers(Option<Box<List>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct List {
    /// It goes on from an outline that had no such list.
    is_partial: bool,
    /// In chain order.
    writes: Vec<Rival>,
}

impl Stragglers {
    /// Those of an outline that has no list of them.
    pub(super) fn unknown() -> Self {
        Self(Some(Box::new(List { is_partial: true, writes: Vec::new() })))
    }

    /// If it goes on from such an outline, any write may have come just before the `last` of those.
    pub(super) fn presume_before(&mut self, last: &Rc<Cause>) {
        if let Some(List { is_partial: true, writes }) = self.0.as_deref_mut()
            && writes.is_empty()
            && last.station().is_some()
        {
            writes.push(Rival { cause: Rc::clone(last), doubt: Doubt::NoAnswer, bits: None });
        }
    }

    pub(super) fn is_partial(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.is_partial)
    }

    /// Takes in a confirmed write or a poll that left `bits`, and the `rivals` which it follows.
    pub(super) fn follow(&mut self, confirmed: &Cause, bits: Bits, rivals: &[Rival]) {
        if self.0.is_none() && rivals.is_empty() {
            return;
        }
        let List { is_partial, writes } = &mut **self.0.get_or_insert_default();
        let is_unanswered =
            |it: &&Rival| it.doubt.is_unanswered() && it.cause.index < confirmed.index;
        writes.extend(rivals.iter().filter(is_unanswered).cloned());
        // A watched address would get another record if one of them ran after a poll.
        let is_poll = confirmed.station().is_none();
        let is_recent = |it: &Rival| confirmed.time.since(it.cause.time) < DELAY_MAX;
        writes.retain(|it| !is_poll && (bits.mask != u32::MAX || is_recent(it)));
        if writes.len() > RIVALS_MAX {
            writes.drain(..writes.len() - RIVALS_MAX);
            (writes[0].doubt, writes[0].bits) = (Doubt::NoAnswer, None);
        }
        if writes.is_empty() && !*is_partial {
            self.0 = None;
        }
    }

    /// Forgets the write at `index` if it was in doubt, since it has been dropped or answered.
    pub(super) fn settle(&mut self, index: u64) {
        if let Some(list) = &mut self.0 {
            list.writes.retain(|it| (it.cause.index, it.doubt) != (index, Doubt::InDoubt));
        }
    }

    pub(super) fn writes(&self) -> &[Rival] {
        self.0.as_ref().map_or(&[], |it| &it.writes)
    }
}

/// A partial list may lack any write, so it contradicts no other.
impl PartialEq for Stragglers {
    fn eq(&self, other: &Self) -> bool {
        self.is_partial() || other.is_partial() || self.writes() == other.writes()
    }
}
