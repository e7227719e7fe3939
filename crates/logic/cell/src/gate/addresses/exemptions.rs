//! The devices that an operator has exempted from the source address.
//!
//! No handshake ends the connections that such a device still has from the source address. So
//! its writes wait, after the exemption has been committed, until nothing can be in transit on them.

use std::collections::BTreeMap;

use qgate_chain::{Exemption, Outcome, Outcomes, Summary};
use qgate_consensus::{Consensus, Instant, Log};
use qgate_types::WriteSource;

use crate::gate::Controllers;
use crate::host::Host;

#[derive(Default)]
pub(super) struct Exemptions {
    /// The slots of those that the plant file exempts.
    pub(super) wanted: Vec<usize>,
    /// By the index of its record, when each committed exemption takes effect, unless it has.
    waits: BTreeMap<u64, Option<Instant>>,
}

impl Exemptions {
    /// On the leader, each device on which the chain and the plant file differ, and what the file says.
    pub(super) fn decide<'a>(
        &self,
        consensus: &Consensus,
        controllers: &'a Controllers,
    ) -> Vec<(&'a str, bool)> {
        let Some(tip) = consensus.tip() else { return Vec::new() };
        let differs = |slot| {
            let device = controllers[slot].config.device.as_str();
            let is_wanted = self.wanted.contains(&slot);
            (latest(tip, device).is_some_and(|it| it.is_exempt) != is_wanted)
                .then_some((device, is_wanted))
        };
        controllers
            .slots()
            .filter(|&slot| controllers[slot].place.is_some())
            .filter_map(differs)
            .collect()
    }

    /// Follows the committed chain, and says whether any line must look at its source again.
    pub(super) fn advance(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        controllers: &Controllers,
    ) -> bool {
        let committed = consensus.log().applied().exemptions().iter().filter(|it| it.is_exempt);
        let wait = |exemption: &Exemption| {
            let from_now = || {
                Some(host.instant() + controllers.deadline_max(host) + controllers.transit_max())
            };
            let until = self.waits.get(&exemption.since).copied().unwrap_or_else(from_now);
            (
                exemption.since,
                until.filter(|&until| {
                    !host.has_come(until)
                        && !has_taken_effect(consensus.log(), controllers, exemption)
                }),
            )
        };
        let waits = committed.map(wait).collect();
        std::mem::replace(&mut self.waits, waits) != self.waits
    }

    pub(super) fn write_source(&self, exemption: &Exemption) -> WriteSource {
        match self.waits.get(&exemption.since) {
            Some(None) => WriteSource::Own,
            _ => WriteSource::Pending,
        }
    }
}

/// Whether a leader is seen to have forwarded a write under it. A process that starts long after the
/// record need then not wait again.
fn has_taken_effect(log: &Log, controllers: &Controllers, exemption: &Exemption) -> bool {
    const LOOKED_AT_MAX: u64 = 256;
    let is_its = |index| {
        let ((_, write), layout) = log.write_at(index).zip(log.applied().layout_at(index))?;
        Some(
            controllers[controllers.slot_under(layout, write.controller)?].config.device
                == exemption.device,
        )
    };
    let latest = log.since(log.len().saturating_sub(LOOKED_AT_MAX).max(log.base()));
    latest.filter_map(|entry| Outcomes::of_valid(entry.body)).flatten().any(|(index, outcome)| {
        matches!(outcome, Outcome::Forwarded { .. })
            && index > exemption.since
            && is_its(index) == Some(true)
    })
}

/// What `chain` last said of `device`.
pub(super) fn latest<'a>(chain: &'a Summary, device: &str) -> Option<&'a Exemption> {
    chain.exemptions().iter().find(|exemption| exemption.device == device)
}
