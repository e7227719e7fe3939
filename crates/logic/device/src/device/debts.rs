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
use qgate_modbus::{FRAME_LEN_MAX, Frame, rtu};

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
    /// The id that its replies bear, if they are RTU frames.
    rtu_unit: Option<u8>,
    /// The latest stray bytes, in which a reply may have begun.
    heard: Vec<u8>,
    ends_at: Instant,
    /// Bytes that make no whole reply can't prolong it past this. They may be a gateway's heartbeat.
    ends_by: Instant,
}

impl Silence {
    fn restart(&mut self, now: Instant, timeout: Duration) {
        (self.ends_at, self.ends_by) = (now + timeout, now + 2 * timeout);
        self.heard.clear();
    }

    fn note_stray(&mut self, bytes: &[u8], now: Instant, timeout: Duration) {
        self.heard.drain(..self.heard.len().saturating_sub(FRAME_LEN_MAX));
        self.heard.extend_from_slice(bytes);
        let starts_with_reply = |bytes: &[u8]| match self.rtu_unit {
            Some(unit) => {
                bytes[0] == unit && matches!(rtu::Frame::parse_padded_reply(bytes, 0), Ok(Some(_)))
            }
            None => matches!(Frame::parse(bytes), Ok(Some(_))),
        };
        // A damaged RTU reply still has its unit's id, and a Modbus TCP header has zeros.
        let may_be_damaged = bytes.contains(&self.rtu_unit.unwrap_or(0));
        if (0..self.heard.len()).any(|at| starts_with_reply(&self.heard[at..])) {
            self.restart(now, timeout);
        } else if may_be_damaged {
            self.ends_at = self.ends_by.min(now + timeout);
        }
    }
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

    pub(crate) fn has_unknown(&self, unit: u8) -> bool {
        self.by_unit.get(&unit).is_some_and(|it| it.has_unknown)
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

    /// Clears `debtor` once none of its replies has come for a `timeout`. A reply to `request` has
    /// just been withheld, which bore the id `rtu_unit` if it was an RTU frame.
    pub(crate) fn await_silence(
        &mut self,
        debtor: u8,
        request: &[u8],
        rtu_unit: Option<u8>,
        now: Instant,
        timeout: Duration,
    ) {
        let (request, heard) = (request.to_vec(), Vec::new());
        let silence = Silence { debtor, request, rtu_unit, heard, ends_at: now, ends_by: now };
        self.silence.insert(silence).restart(now, timeout);
    }

    /// Notes bytes that went to no request, after which another reply may take a `timeout`.
    pub(crate) fn note_stray(&mut self, bytes: &[u8], now: Instant, timeout: Duration) {
        if let Some(silence) = &mut self.silence {
            silence.note_stray(bytes, now, timeout);
        }
        if let Some(Takeover { ends_at: Some(ends_at), .. }) = &mut self.takeover {
            *ends_at = (now + timeout).max(*ends_at);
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
            let was_unknown = self.has_unknown(silence.debtor);
            self.clear(silence.debtor);
            // A reply is often owed at a takeover, so there a single stall could pass for silence.
            if was_unknown {
                self.note_lost(silence.debtor, &silence.request, false, None);
            }
        }
    }

    /// The unit to probe, so that a station's request needn't lose its answer. `wanted` has been asked for.
    pub(crate) fn take_probe(&mut self, wanted: Option<u8>) -> Option<u8> {
        let is_new = |unit: &u8| self.takeover.as_ref().is_some_and(|it| !it.met.contains(unit));
        self.probe_due.take().or(wanted.filter(is_new))
    }
}
