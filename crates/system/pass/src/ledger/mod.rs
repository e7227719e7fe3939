//! Which records one cell's chain is owed, and the leases that they give. This has no I/O and reads no clock.
//!
//! A lease counts from before its record was asked for, and is given only once that is committed.
//! Whoever has seen the record for longer than the lease therefore knows that it has run out.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use qgate_cell::Instant;
use qgate_chain::Origin;

use crate::errand::{Ending, Entry, Opening, Report};
use crate::flow::FlowId;

/// The pause between two errands while a station waits for a record, and while none does.
const HASTY_GAP: Duration = Duration::from_millis(2);
const CALM_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Ledger {
    accounts: BTreeMap<FlowId, Account>,
    /// The connection of each entry in the errand that is under way. A renewal has none.
    errand: Option<Vec<Option<FlowId>>>,
    /// When the last errand left.
    sent_at: Instant,
    /// The renewal that awaits its commit.
    renewal: Option<Offer>,
    /// An errand is due even if it has no record to take.
    pub(crate) wants_report: bool,
}

struct Account {
    stage: Stage,
    ending: Option<Ending>,
}

enum Stage {
    New(Opening),
    Offered(Offer),
    Logged { index: u64, opened: Offer, leased_at: Option<Instant> },
}

/// A record that the engine has taken, and a time before it was asked to.
#[derive(Clone, Copy)]
struct Offer {
    id: Origin,
    at: Instant,
}

impl Ledger {
    pub(crate) fn open(&mut self, flow: FlowId, opening: Opening) {
        self.accounts.insert(flow, Account { stage: Stage::New(opening), ending: None });
    }

    /// Notes that no more of a connection's bytes can leave.
    pub(crate) fn close(&mut self, flow: FlowId, ending: Ending) {
        self.accounts.entry(flow).and_modify(|it| it.ending = Some(ending));
    }

    /// Whether the engine has all that it's owed.
    pub(crate) fn is_settled(&self) -> bool {
        self.accounts.is_empty() && self.errand.is_none() && !self.wants_report
    }

    /// When [`Self::start_errand`] is next due.
    pub(crate) fn due_at(&self, lease: Duration) -> Instant {
        let due_at = |account: &Account| match (&account.stage, account.ending) {
            (&Stage::Logged { leased_at: Some(at), .. }, None) => {
                renewal_due_at(at, lease).max(self.sent_at + CALM_GAP)
            }
            (Stage::Offered(_), Some(_)) => self.sent_at + CALM_GAP,
            _ => self.sent_at + HASTY_GAP,
        };
        let all =
            self.accounts.values().map(due_at).chain(self.wants_report.then_some(self.sent_at));
        all.take_while(|_| self.errand.is_none()).min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn start_errand(&mut self, now: Instant, lease: Duration) -> Vec<Entry> {
        assert!(self.errand.is_none(), "one errand is under way at a time");
        self.accounts.retain(|_, it| it.ending.is_none() || !matches!(it.stage, Stage::New(_)));
        let mut wants_renewal = false;
        let entry = |(&flow, account): (_, &Account)| match (&account.stage, account.ending) {
            (Stage::New(opening), _) => Some((Some(flow), Entry::Opened(opening.clone()))),
            (&Stage::Logged { index: of, .. }, Some(ending)) => {
                Some((Some(flow), Entry::Closed { of, ending }))
            }
            (&Stage::Logged { leased_at, .. }, None) => {
                wants_renewal |= leased_at.is_some_and(|at| renewal_due_at(at, lease) <= now);
                None
            }
            (Stage::Offered(_), _) => None,
        };
        let mut entries = Vec::from_iter(self.accounts.iter().filter_map(entry));
        entries.extend((wants_renewal && self.renewal.is_none()).then_some((None, Entry::Renewed)));
        let (flows, entries) = entries.into_iter().unzip();
        (self.errand, self.sent_at, self.wants_report) = (Some(flows), now, false);
        entries
    }

    /// Takes the errand's answer, and gives each new lease with the time from which it counts.
    pub(crate) fn handle_report(&mut self, report: &Report) -> Vec<(FlowId, Instant)> {
        let flows = self.errand.take().expect("an errand was under way");
        for (flow, &id) in flows.into_iter().zip(&report.ids) {
            let Some(offer) = id.map(|id| Offer { id, at: self.sent_at }) else { continue };
            let Some(flow) = flow else {
                self.renewal = Some(offer);
                continue;
            };
            match &mut self.accounts.get_mut(&flow).expect("it outlasts its errand").stage {
                stage @ Stage::New(_) => *stage = Stage::Offered(offer),
                _ => drop(self.accounts.remove(&flow)),
            }
        }
        let renewal = self.renewal.take_if(|it| report.has_committed(it.id));
        let open =
            HashMap::<_, _>::from_iter(report.passages.iter().map(|it| (it.origin, it.index)));
        let mut leases = Vec::new();
        self.accounts.retain(|&flow, Account { stage, .. }| {
            if let Stage::Offered(opened) = *stage {
                // A leader may have closed it already, if this process was paused.
                let Some(&index) = open.get(&opened.id) else {
                    return !report.has_committed(opened.id);
                };
                *stage = Stage::Logged { index, opened, leased_at: None };
            }
            if let Stage::Logged { opened, leased_at, .. } = stage
                && report.has_revision
                && open.contains_key(&opened.id)
            {
                let newest =
                    renewal.filter(|it| it.id.sequence > opened.id.sequence).unwrap_or(*opened);
                if Some(newest.at) > *leased_at {
                    leases.push((flow, *leased_at.insert(newest.at)));
                }
            }
            true
        });
        leases
    }
}

/// Two thirds of a lease are left for an election.
fn renewal_due_at(leased_at: Instant, lease: Duration) -> Instant {
    leased_at + lease / 3
}

#[cfg(test)]
mod tests;
