//! The replies that a device without ids may still send.
//!
//! A gateway may deliver a late reply on any later connection, even another node's. So a reply goes
//! to a request only if no owed reply could look like it. A unit answers in order, so such an answer
//! also shows that it owes nothing more.
//!
//! A reply that could be either goes to nobody, and the line then sends nothing until it has been
//! silent for a whole timeout. If that reply was an owed one, the request's own comes meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qgate_cell::Instant;

/// For how many timeouts after a takeover a unit that we have never asked may owe a reply.
const TAKEOVER_TIMEOUTS: u32 = 3;
/// Beyond this many different requests, any reply of the unit is taken to be owed.
const REQUESTS_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct Debts {
    by_unit: BTreeMap<u8, Owed>,
    takeover: Option<Takeover>,
    silence: Option<Silence>,
    probe_due: Option<u8>,
}

#[derive(Default)]
struct Owed {
    requests: Vec<Vec<u8>>,
    /// There may be further requests, such as an earlier leader's.
    has_unknown: bool,
    /// The replies to `requests` may bear any unit's id, until another unit has been heard.
    is_unsigned: bool,
}

struct Takeover {
    /// Set once there is a connection to listen on.
    ends_at: Option<Instant>,
    /// The units whose unknown debt has been entered.
    met: BTreeSet<u8>,
}

struct Silence {
    debtor: u8,
    /// The request whose reply was withheld.
    request: Vec<u8>,
    /// A byte that each of its replies has. A gateway's heartbeat needn't restart the silence.
    mark: u8,
    ends_at: Instant,
}

impl Debts {
    /// Notes that another node may have been asking until now.
    pub(crate) fn take_over(&mut self) {
        self.takeover = Some(Takeover { ends_at: None, met: BTreeSet::new() });
    }

    /// Notes that a request goes to `unit`, or that a reply bears its id.
    pub(crate) fn meet(&mut self, unit: u8) {
        if self.takeover.as_mut().is_some_and(|it| it.met.insert(unit)) {
            self.by_unit.entry(unit).or_default().has_unknown = true;
        }
    }

    /// Notes a request whose reply may yet come. One probe follows, whose answer is unlike it.
    pub(crate) fn note_lost(
        &mut self,
        unit: u8,
        pdu: &[u8],
        is_unsigned: bool,
        last_heard: Option<u8>,
    ) {
        self.probe_due = match self.is_owing(unit) {
            false => Some(unit),
            true => last_heard.filter(|&other| is_unsigned && !self.is_owing(other)),
        };
        let owed = self.by_unit.entry(unit).or_default();
        owed.is_unsigned |= is_unsigned;
        if owed.requests.len() == REQUESTS_MAX {
            owed.has_unknown = true;
        } else if !owed.requests.iter().any(|known| known == pdu) {
            owed.requests.push(pdu.to_vec());
        }
    }

    pub(crate) fn is_owing(&self, unit: u8) -> bool {
        self.by_unit.contains_key(&unit)
    }

    /// The known requests whose replies might bear this unit's id, each with its own unit.
    pub(crate) fn requests(&self, unit: u8) -> impl Iterator<Item = (u8, &[u8])> {
        let all = self.by_unit.iter().filter(move |&(&it, owed)| it == unit || owed.is_unsigned);
        all.flat_map(|(&unit, owed)| owed.requests.iter().map(move |pdu| (unit, &pdu[..])))
    }

    /// Who may have owed a reply that bears the id `signed`, and that came while `asked` had a
    /// request. `fits` says whether it could answer a given request to a given unit.
    pub(crate) fn debtor(
        &self,
        asked: u8,
        signed: u8,
        fits: impl Fn(u8, &[u8]) -> bool,
    ) -> Option<u8> {
        let owes = |unit: &u8| {
            self.by_unit.get(unit).is_some_and(|owed| {
                owed.has_unknown || owed.requests.iter().any(|pdu| fits(*unit, pdu))
            })
        };
        let is_another_s = || self.requests(asked).any(|(unit, pdu)| fits(unit, pdu));
        [signed, asked].into_iter().find(owes).or_else(|| is_another_s().then_some(asked))
    }

    /// Notes that `unit` owes nothing. A gateway that serves one request at a time then doesn't either.
    pub(crate) fn clear(&mut self, unit: u8) {
        self.by_unit.remove(&unit);
        self.by_unit.values_mut().for_each(|owed| owed.is_unsigned = false);
        self.probe_due.take_if(|due| *due == unit);
    }

    /// Clears `debtor` at `ends_at`, unless more of its replies come, each of which has the byte
    /// `mark`. A reply to `request` has just been withheld.
    pub(crate) fn await_silence(&mut self, debtor: u8, request: &[u8], mark: u8, ends_at: Instant) {
        self.silence = Some(Silence { debtor, request: request.to_vec(), mark, ends_at });
    }

    /// Notes bytes that went to no request, after which another reply may take until `until`.
    pub(crate) fn note_stray(&mut self, bytes: &[u8], until: Instant) {
        if let Some(silence) = self.silence.as_mut().filter(|it| bytes.contains(&it.mark)) {
            silence.ends_at = until;
        }
        if let Some(Takeover { ends_at: Some(ends_at), .. }) = &mut self.takeover {
            *ends_at = until.max(*ends_at);
        }
    }

    /// Nothing may be sent before this.
    pub(crate) fn silent_until(&self) -> Instant {
        self.silence.as_ref().map_or(Instant::default(), |it| it.ends_at)
    }

    /// When [`Self::advance`] has something to conclude.
    pub(crate) fn due_at(&self) -> Instant {
        let takeover = self.takeover.as_ref().map(|it| it.ends_at.unwrap_or_default());
        takeover
            .into_iter()
            .chain(self.silence.as_ref().map(|it| it.ends_at))
            .fold(Instant::NEVER, Ord::min)
    }

    /// Call this only when a connection has been read up to `now`.
    pub(crate) fn advance(&mut self, now: Instant, timeout: Duration) {
        self.takeover
            .take_if(|it| now >= *it.ends_at.get_or_insert(now + timeout * TAKEOVER_TIMEOUTS));
        if let Some(silence) = self.silence.take_if(|it| now >= it.ends_at) {
            let was_unknown = self.by_unit.get(&silence.debtor).is_some_and(|it| it.has_unknown);
            self.clear(silence.debtor);
            // A reply is often owed at a takeover, so there a single stall could pass for silence.
            if was_unknown {
                self.note_lost(silence.debtor, &silence.request, false, None);
            }
        }
    }

    /// Has `unit` probed, if nothing else is.
    pub(crate) fn ask_for_probe(&mut self, unit: u8) {
        self.probe_due.get_or_insert(unit);
    }

    /// The unit to probe, so that a station's request needn't lose its answer. `wanted` has been asked for.
    pub(crate) fn take_probe(&mut self, wanted: Option<u8>) -> Option<u8> {
        let is_new = |unit: &u8| self.takeover.as_ref().is_some_and(|it| !it.met.contains(unit));
        self.probe_due.take().or(wanted.filter(is_new))
    }
}
