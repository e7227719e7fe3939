//! The replies that a device without ids may still send.
//!
//! A gateway may deliver a late reply on any later connection, even another node's. So a reply goes
//! to a request only if no owed reply could look like it. A unit answers in order, so such an answer
//! also shows that it owes nothing more.
//!
//! Any other reply goes to nobody. It is struck off as the oldest that it could be, with all before
//! that, so the list never lacks a reply that is still to come. Silence proves nothing, since a
//! stall can be of any length. So a station's request that has had no reply stays owed for good.
//! A unit that ignores the probes can't end that, so its poll takes a reply that can only be to that
//! very read. After a timeout one reply is first withheld, and a silence lets any older ones out.
//!
//! Silence stands in for proof only where the manual states that as an assumption: on a device that
//! gets no probes, and for a unit that has replied to every station's request of this leader. That
//! one is in doubt only for what an earlier leader or another unit may be owed, or for an ignored probe.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use qgate_types::Instant;

use super::Lead;

/// For how many timeouts after a takeover a unit that we have never asked is likely to owe a reply.
const TAKEOVER_TIMEOUTS: u32 = 3;
/// Beyond this many requests, any reply of the unit is taken to be owed.
const REQUESTS_MAX: usize = 64;
/// Where silence must do, it takes so many in a row.
const SILENCES: u8 = 3;
/// More probes in a row than this make no progress, or little.
const HURRIED_MAX: u8 = 6;
/// A slow unit's backlog may prolong a pause to so many times its length.
const DRAIN_TIMES_MAX: u32 = 6;

#[derive(Default)]
pub(crate) struct Debts {
    by_unit: BTreeMap<u8, Owed>,
    /// What has led each unit to answer a probe of another size.
    proofs: BTreeMap<u8, Lead>,
    /// The last unit that has done so.
    prover: Option<u8>,
    takeover: Option<Takeover>,
    /// The units that were asked or heard in the last takeover or have been polled since, if there was one.
    met: Option<BTreeSet<u8>>,
    silence: Option<Silence>,
    /// The units that were first polled after the takeover's end, and have had no silence or second
    /// reply since. Each has the time of its first.
    unheard: BTreeMap<u8, Option<Instant>>,
    drain: Drain,
    probe_due: Option<u8>,
    /// The units whose probe waits for their next request.
    put_off: BTreeSet<u8>,
}

#[derive(Default)]
struct Owed {
    /// Oldest first.
    requests: VecDeque<Vec<u8>>,
    unknown: Unknown,
    /// The replies to `requests` may bear any unit's id, until another unit has been heard.
    is_unsigned: bool,
    /// How often in a row a withheld reply was all that came.
    silences: u8,
    /// Each request has had a reply, and only a better one might follow.
    had_odd_reply: bool,
    /// How many probes have followed a withheld one at once, since the last silence.
    hurried: u8,
    /// A probe other than the usual one has gone unanswered since then.
    has_ignored_probe: bool,
    /// A station's request has had no reply at all, or any request has had a late one.
    needs_proof: bool,
    /// A reply has been withheld since a station's request last went unanswered.
    is_alive: bool,
    /// It has since ignored a probe, and so may never prove anything.
    is_stuck: bool,
    /// Its last reply has gone to a poll all the same, or was withheld only since it `may_lag`.
    is_served: bool,
    /// A request has timed out since its last silence, so its next reply may be that one's.
    may_lag: bool,
    /// The last silence was a refused probe's, and another probe has followed it.
    has_followed_up: bool,
    /// That of the last withheld reply.
    lead: Lead,
}

/// Whether there may be further requests before the known ones, such as an earlier leader's.
#[derive(Clone, Copy, Default, PartialEq)]
enum Unknown {
    #[default]
    No,
    /// Any reply may be theirs.
    Likely,
    /// A silence has passed. If that was a stall, they may have a probe like ours among them.
    Unlikely,
    /// One probe has been answered since then, so the next can only be ours.
    Tested,
}

struct Takeover {
    /// An earlier leader may send until then, and a gateway might mix up its replies and ours.
    alone_at: Instant,
    /// Its last request may be on its way until then, and come in behind any of ours.
    arrived_by: Instant,
    /// Set once there is a connection to listen on.
    ends_at: Option<Instant>,
}

/// A reply that has gone to nobody.
pub(crate) struct Withheld {
    /// Who may have owed it.
    pub(crate) debtor: u8,
    pub(crate) lead: Lead,
    /// Whether the request was a probe. Another would only keep the stations' requests waiting.
    pub(crate) was_probe: bool,
    /// Whether it bore the id of the unit that was asked.
    pub(crate) is_signed: bool,
    /// The id that it bore, if it was an RTU frame.
    pub(crate) rtu_unit: Option<u8>,
}

/// After a withheld reply, the request's own may be on its way, and a serial line has no room for more.
struct Silence {
    withheld: Withheld,
    ends_at: Instant,
    /// Bytes that make no whole reply can't prolong it past this. They may be a gateway's heartbeat.
    ends_by: Instant,
    /// A second reply has come.
    was_broken: bool,
}

/// A unit whose stall has just ended sends all that it owes, unasked and at its usual pace. So the
/// first two replies of one that has had no silence are each followed by a pause, in which any others
/// come out. Only the second shows that pace, since the first may come at any time.
#[derive(Default)]
struct Drain {
    length: Duration,
    ends_at: Instant,
    /// Noise can't prolong it past this.
    ends_by: Instant,
}

impl Silence {
    fn restart(&mut self, now: Instant, timeout: Duration) {
        (self.ends_at, self.ends_by) = (now + timeout, now + 2 * timeout);
    }
}

impl Debts {
    /// Notes that another node may have been asking until `alone_at`.
    pub(crate) fn take_over(&mut self, alone_at: Instant, transit_max: Duration) {
        let arrived_by = alone_at + transit_max;
        self.takeover = Some(Takeover { alone_at, arrived_by, ends_at: None });
        self.met = Some(BTreeSet::new());
    }

    /// Notes that a request goes to `unit`, or that a reply bears its id.
    pub(crate) fn meet(&mut self, unit: u8) {
        if self.takeover.is_some() && self.met.as_mut().is_some_and(|it| it.insert(unit)) {
            self.by_unit.entry(unit).or_default().unknown = Unknown::Likely;
        }
    }

    /// Notes a reply that fits a request to `unit`, whose next would take up to `pace`.
    pub(crate) fn note_reply(&mut self, unit: u8, now: Instant, pace: Duration, timeout: Duration) {
        let Some(first_at) = self.unheard.get_mut(&unit) else { return };
        let length = match first_at.replace(now) {
            None => pace.min(timeout / 4),
            Some(first_at) => {
                self.unheard.remove(&unit);
                timeout.min(now.since(first_at) * 3 / 2)
            }
        };
        let ends_by = now + timeout.max(length * DRAIN_TIMES_MAX);
        self.drain = Drain { length, ends_at: now + length, ends_by };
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
            // One that ignored the probe would be in debt too, so a unit that has answered one goes first.
            true => {
                [last_heard.filter(|it| self.proofs.contains_key(it)).or(self.prover), last_heard]
                    .into_iter()
                    .flatten()
                    .find(|&other| is_unsigned && !self.is_owing(other))
            }
        };
        self.enter(unit, pdu);
        let owed = self.by_unit.entry(unit).or_default();
        (owed.is_unsigned, owed.had_odd_reply) = (owed.is_unsigned || is_unsigned, false);
    }

    pub(super) fn note_lost_probe(&mut self, unit: u8, was_usual: bool) {
        let owed = self.by_unit.entry(unit).or_default();
        owed.has_ignored_probe |= !was_usual;
        owed.is_stuck |= owed.is_alive && owed.needs_proof;
    }

    /// Notes that a station's request has had no reply in time.
    pub(super) fn note_lost_request(&mut self, unit: u8) {
        let owed = self.by_unit.entry(unit).or_default();
        (owed.needs_proof, owed.is_alive, owed.is_stuck) = (true, false, owed.is_served);
        owed.may_lag = true;
    }

    /// Whether `unit` replies, but ignores the probes that would end its debt.
    pub(crate) fn is_stuck(&self, unit: u8) -> bool {
        self.by_unit.get(&unit).is_some_and(|it| it.is_stuck)
    }

    /// Whether its polls get its replies all the same.
    pub(crate) fn is_served(&self, unit: u8) -> bool {
        self.by_unit.get(&unit).is_some_and(|it| it.is_served)
    }

    /// Such a unit whose last reply has gone to nobody.
    pub(crate) fn unserved(&self) -> Option<u8> {
        self.by_unit.iter().find(|it| it.1.is_stuck && !it.1.is_served).map(|it| *it.0)
    }

    /// Says whether a stuck unit's reply may go to `poll`, since each owed request that `matters` is
    /// that very read. The debt stays, as the reply may be an earlier one's.
    pub(crate) fn serve_stuck(
        &mut self,
        unit: u8,
        poll: &[u8],
        matters: impl Fn(u8, &[u8]) -> bool,
    ) -> bool {
        let is_same = self.requests(unit).all(|it| it == (unit, poll) || !matters(it.0, it.1));
        let Some(owed) = self.by_unit.get_mut(&unit) else { return false };
        owed.is_served = is_same && owed.is_stuck && owed.unknown == Unknown::No;
        owed.is_served && !owed.may_lag
    }

    pub(crate) fn has_ignored_probe(&self, unit: u8) -> bool {
        self.by_unit.get(&unit).is_some_and(|it| it.has_ignored_probe)
    }

    /// Notes that the one request which `unit` owes has been given an odd reply.
    pub(crate) fn note_odd_reply(&mut self, unit: u8) {
        self.by_unit.entry(unit).and_modify(|owed| owed.had_odd_reply = true);
    }

    /// Notes a request that has had a reply which may have been another's.
    pub(crate) fn enter(&mut self, unit: u8, pdu: &[u8]) {
        let owed = self.by_unit.entry(unit).or_default();
        if owed.requests.len() == REQUESTS_MAX {
            owed.requests.clear();
            owed.unknown = Unknown::Likely;
        }
        owed.requests.push_back(pdu.to_vec());
    }

    pub(crate) fn is_owing(&self, unit: u8) -> bool {
        self.by_unit.contains_key(&unit)
    }

    /// Whether a stray reply could tell anything.
    pub(crate) fn awaits_any(&self) -> bool {
        !self.by_unit.is_empty() || self.silence.is_some() || self.takeover.is_some()
    }

    /// Whether one with this id could.
    pub(super) fn awaits(&self, signed: u8) -> bool {
        self.takeover.is_some()
            || self.by_unit.iter().any(|(&unit, owed)| unit == signed || owed.is_unsigned)
            || self.silence.as_ref().is_some_and(|it| it.withheld.rtu_unit == Some(signed))
    }

    pub(crate) fn has_unknown(&self, unit: u8) -> bool {
        self.by_unit.get(&unit).is_some_and(|it| it.unknown == Unknown::Likely)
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
                owed.unknown == Unknown::Likely || owed.requests.iter().any(|pdu| fits(*unit, pdu))
            })
        };
        let is_another_s = || self.requests(asked).any(|(unit, pdu)| fits(unit, pdu));
        [signed, asked].into_iter().find(owes).or_else(|| is_another_s().then_some(asked))
    }

    /// Strikes off a reply that went to nobody, if only one of these units, or of those that don't
    /// sign, can have sent it. Returns that unit.
    pub(super) fn strike_off(
        &mut self,
        senders: [u8; 2],
        fits: impl Fn(u8, &[u8]) -> bool,
    ) -> Option<u8> {
        let suspects =
            self.by_unit.iter().filter(|(unit, owed)| senders.contains(unit) || owed.is_unsigned);
        let mut found = suspects.filter_map(|(&unit, owed)| match owed.unknown {
            Unknown::Likely => Some((unit, None)),
            _ => Some((unit, Some(owed.requests.iter().position(|pdu| fits(unit, pdu))?))),
        });
        match (found.next(), found.next()) {
            (Some((unit, Some(place))), None) => {
                let owed = self.by_unit.get_mut(&unit)?;
                owed.requests.drain(..=place);
                if owed.requests.is_empty() && owed.unknown == Unknown::No {
                    self.by_unit.remove(&unit);
                }
                Some(unit)
            }
            _ => None,
        }
    }

    /// Whether `unit` has only had a silence to show that it owes nothing to unknown requests.
    pub(crate) fn is_unsure(&self, unit: u8) -> bool {
        let unknown = self.by_unit.get(&unit).map(|it| it.unknown);
        matches!(unknown, Some(Unknown::Unlikely | Unknown::Tested))
    }

    /// Notes a late reply of such a unit, which shows that the silence was a stall.
    pub(super) fn renew_unknown(&mut self, unit: u8) {
        self.by_unit.entry(unit).and_modify(|owed| owed.unknown = Unknown::Likely);
    }

    /// Notes a reply that can be no unknown request's, to one that was sent at `sent_at`. The unit
    /// answers in order, so they are over unless one may have arrived after it. Says whether they are.
    pub(crate) fn rule_out_unknown(&mut self, unit: u8, sent_at: Instant) -> bool {
        let are_over = self.takeover.as_ref().is_none_or(|it| it.arrived_by <= sent_at);
        if are_over {
            self.by_unit.entry(unit).and_modify(|owed| owed.unknown = Unknown::No);
        }
        are_over
    }

    /// Says whether an unmistakable answer leaves room for doubt. It does so once.
    pub(crate) fn take_doubt(&mut self, unit: u8) -> bool {
        let doubted = self.by_unit.get_mut(&unit).filter(|it| it.unknown == Unknown::Unlikely);
        doubted.map(|it| it.unknown = Unknown::Tested).is_some()
    }

    /// Notes that `unit` has answered a `probe`, which may be the `usual` one in another size.
    pub(crate) fn note_proof(&mut self, unit: u8, probe: &[u8], usual: [u8; 5]) {
        match self.lead(unit) {
            _ if probe == usual => {}
            _ if probe[..3] == usual[..3] => _ = self.proofs.insert(unit, Lead::None),
            lead @ Lead::Read(_) => _ = self.proofs.insert(unit, lead),
            Lead::None | Lead::Exception => {}
        }
        if self.proofs.contains_key(&unit) {
            self.prover = Some(unit);
        }
    }

    /// Notes that `unit` owes nothing. A gateway that serves one request at a time then doesn't either.
    pub(crate) fn clear(&mut self, unit: u8) {
        self.by_unit.remove(&unit);
        self.by_unit.values_mut().for_each(|owed| owed.is_unsigned = false);
        self.probe_due.take_if(|due| *due == unit);
        self.put_off.remove(&unit);
    }

    /// Keeps the probe that is due for `unit` until a station asks for that unit.
    pub(crate) fn put_probe_off(&mut self, unit: u8) {
        self.put_off.insert(unit);
    }

    /// The one among the `asked` units whose probe was put off.
    pub(crate) fn take_put_off(&mut self, asked: [Option<u8>; 2]) -> Option<u8> {
        asked.into_iter().flatten().find(|it| self.put_off.remove(it))
    }

    pub(crate) fn probe_next(&mut self, unit: u8) {
        self.probe_due = Some(unit);
    }

    /// Has another probe follow at once, if that is likely to help. Says whether it will.
    pub(crate) fn hurry(&mut self, unit: u8) -> bool {
        let is_worth =
            |it: &&mut Owed| it.hurried < HURRIED_MAX && !it.had_odd_reply && !it.has_ignored_probe;
        let Some(owed) = self.by_unit.get_mut(&unit).filter(is_worth) else { return false };
        owed.hurried += 1;
        self.probe_due = Some(unit);
        true
    }

    /// Sends nothing until none of the debtor's replies has come for a `timeout`.
    pub(crate) fn await_silence(&mut self, withheld: Withheld, now: Instant, timeout: Duration) {
        if let Some(owed) = self.by_unit.get_mut(&withheld.debtor) {
            owed.is_served &= std::mem::take(&mut owed.may_lag);
            owed.is_alive = true;
            owed.lead = match (withheld.lead, owed.lead) {
                (Lead::Read(_), Lead::Exception) if withheld.was_probe => Lead::None,
                (Lead::Read(_), earlier) if withheld.was_probe => earlier,
                (lead, _) => lead,
            };
        }
        // What once passed for its answer to such a probe must have been another request's.
        if withheld.was_probe && withheld.lead == Lead::Exception {
            self.proofs.remove(&withheld.debtor);
        }
        self.unheard.remove(&withheld.debtor);
        let silence = Silence { withheld, ends_at: now, ends_by: now, was_broken: false };
        self.silence.insert(silence).restart(now, timeout);
    }

    /// Notes bytes that went to no request, after which another reply may take a `timeout`.
    pub(super) fn note_stray(&mut self, bytes: &[u8], now: Instant, timeout: Duration) {
        if now < self.drain.ends_at {
            self.drain.ends_at = self.drain.ends_by.min(now + self.drain.length);
        }
        // A damaged RTU reply still has its unit's id, and a Modbus TCP header has zeros.
        if let Some(it) = &mut self.silence
            && bytes.contains(&it.withheld.rtu_unit.unwrap_or(0))
        {
            it.ends_at = it.ends_by.min(now + timeout);
        }
    }

    /// Notes a stray reply that an earlier leader may have been owed, and that others may follow.
    pub(super) fn note_foreign_reply(&mut self, now: Instant, timeout: Duration) {
        if let Some(Takeover { ends_at: Some(ends_at), .. }) = &mut self.takeover {
            *ends_at = (now + timeout).max(*ends_at);
        }
    }

    /// Notes that they made a whole reply with the id `signed`, which `debtor` owed.
    pub(super) fn note_stray_reply(
        &mut self,
        signed: u8,
        debtor: Option<u8>,
        now: Instant,
        timeout: Duration,
    ) {
        if let Some(owed) = debtor.and_then(|unit| self.by_unit.get_mut(&unit)) {
            (owed.silences, owed.needs_proof) = (0, true);
        }
        let silence =
            self.silence.as_mut().filter(|it| it.withheld.rtu_unit.is_none_or(|it| it == signed));
        if let Some(silence) = silence {
            silence.restart(now, timeout);
            silence.was_broken |= debtor.is_some();
        }
    }

    /// Nothing may be sent before this.
    pub(crate) fn silent_until(&self) -> Instant {
        let alone_at = self.takeover.as_ref().map(|it| it.alone_at);
        self.silence_ends_at().max(alone_at).unwrap_or_default().max(self.drain.ends_at)
    }

    /// A silence shows nothing while an earlier leader's request may still be on its way.
    fn silence_ends_at(&self) -> Option<Instant> {
        let arrived_by = self.takeover.as_ref().map(|it| it.arrived_by).unwrap_or_default();
        self.silence.as_ref().map(|it| it.ends_at.max(arrived_by))
    }

    /// When [`Self::advance`] has something to conclude.
    pub(crate) fn due_at(&self) -> Instant {
        let takeover = self.takeover.as_ref().map(|it| it.ends_at.unwrap_or_default());
        takeover.into_iter().chain(self.silence_ends_at()).fold(Instant::NEVER, Ord::min)
    }

    /// Call this only when a connection has been read up to `now`.
    pub(crate) fn advance(&mut self, now: Instant, timeout: Duration, has_probes: bool) {
        self.takeover.take_if(|it| {
            let first_ends_at = it.arrived_by.max(now + timeout);
            now >= *it.ends_at.get_or_insert(first_ends_at + timeout * (TAKEOVER_TIMEOUTS - 1))
        });
        let is_over = self.silence_ends_at().is_some_and(|at| now >= at);
        let Some(silence) = self.silence.take_if(|_| is_over) else { return };
        let Withheld { debtor: unit, lead, was_probe, is_signed, .. } = silence.withheld;
        // A dead unit never proves anything, and mustn't keep the others in doubt.
        self.by_unit.values_mut().for_each(|owed| owed.is_unsigned &= !is_signed);
        let Some(owed) = self.by_unit.get_mut(&unit) else { return };
        (owed.hurried, owed.has_ignored_probe) = (0, false);
        if owed.unknown == Unknown::Likely {
            (owed.unknown, owed.silences) = (Unknown::Unlikely, 0);
        } else {
            owed.silences = owed.silences.saturating_add((!silence.was_broken).into());
            // Until then its list can only grow.
            if owed.silences >= SILENCES - 1 {
                owed.unknown = Unknown::No;
            }
            let needs_proof = has_probes && (owed.needs_proof || self.proofs.contains_key(&unit));
            if owed.silences >= SILENCES && !needs_proof || owed.silences > 0 && owed.had_odd_reply
            {
                return self.clear(unit);
            }
            // A refused probe is followed by one of another function, and then stations get a turn.
            let follows_up = was_probe && lead == Lead::Exception && !owed.has_followed_up;
            owed.has_followed_up = follows_up;
            if was_probe && !follows_up || owed.is_served {
                return;
            }
        }
        self.probe_due = Some(unit);
    }

    /// What to go by in choosing a probe for `unit`.
    pub(super) fn lead(&self, unit: u8) -> Lead {
        let proof = self.proofs.get(&unit).copied();
        proof.or(self.by_unit.get(&unit).map(|it| it.lead)).unwrap_or_default()
    }

    /// Whether it has yet to be tested since the last takeover.
    pub(crate) fn is_new(&self, unit: u8) -> bool {
        self.met.as_ref().is_some_and(|it| !it.contains(&unit))
    }

    /// Whether the next reply of `unit` is its first in a takeover, and so goes to nobody.
    pub(crate) fn must_probe(&self, unit: u8) -> bool {
        self.takeover.is_some() && self.is_new(unit)
    }

    /// The unit to probe, so that a station's request needn't lose its answer. Those in `wanted`
    /// have been asked for, and an earlier leader's reply could pass for that of one in `at_risk`.
    pub(crate) fn take_probe(
        &mut self,
        wanted: [Option<u8>; 3],
        at_risk: [Option<u8>; 2],
    ) -> Option<u8> {
        if self.probe_due.is_some() || self.takeover.is_some() {
            let due = self.probe_due.take();
            return due.or(wanted.into_iter().flatten().find(|&it| self.must_probe(it)));
        }
        let unit = at_risk.into_iter().flatten().find(|&it| self.is_new(it))?;
        self.test(unit);
        self.probe_due.take()
    }

    /// Has a [new](Self::is_new) unit show that it owes nothing to an earlier leader.
    pub(crate) fn test(&mut self, unit: u8) {
        self.probe_due = Some(unit);
        if self.takeover.is_some() {
            return;
        }
        // The takeover has been its silence.
        self.met.get_or_insert_default().insert(unit);
        self.unheard.insert(unit, None);
        let owed = self.by_unit.entry(unit).or_default();
        if owed.unknown == Unknown::No {
            owed.unknown = Unknown::Unlikely;
        }
    }
}
