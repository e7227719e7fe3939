//! The address that each controller's host name stands for.
//!
//! Nodes look names up at different times, and a handshake with one address ends no connection to
//! another. So the chain says where a device is, and its leader changes that only between writes.

use std::collections::BTreeMap;
use std::net::IpAddr;

use qgate_chain::{Summary, WriteRef};
use qgate_consensus::{Consensus, Instant};
use qgate_device::{Destination, Device, Resolution};

use super::Source;
use crate::gate::Controllers;
use crate::host::Host;

/// By slot, for the controllers whose names have resolved.
#[derive(Default)]
pub(crate) struct Destinations(BTreeMap<usize, Name>);

struct Name {
    device: String,
    resolution: Resolution,
    asked_at: Instant,
    /// The index of the device's newest record, and when this process first saw that.
    seen: Option<(u64, Instant)>,
    /// An unanswered write whose device has since accepted or refused the source address and port.
    superseded: Option<WriteRef>,
    /// The name no longer lists the chain's address.
    is_outdated: bool,
    /// This leader sends it no more writes at the chain's address.
    is_leaving: bool,
    /// What its line was last told to go by.
    told: Destination,
}

impl Destinations {
    /// Takes a look-up's result, and says whether it may call for a record.
    pub(crate) fn handle_resolution(
        &mut self,
        (now, chain): (Instant, &Summary),
        (slot, device): (usize, &str),
        resolution: Resolution,
    ) -> bool {
        let is_news = chain.destination(device).is_none_or(|it| it.address != resolution.chosen);
        let asked_at = now - resolution.age;
        let name = match self.0.remove(&slot).filter(|it| it.device == device) {
            Some(known) => Name { resolution, asked_at, ..known },
            None => Name {
                device: device.to_owned(),
                resolution,
                asked_at,
                seen: None,
                superseded: None,
                is_outdated: false,
                is_leaving: false,
                told: Destination::Unnamed,
            },
        };
        let name = self.0.entry(slot).or_insert(name);
        is_news || name.is_leaving || name.is_outdated
    }

    pub(crate) fn handle_handshake(&mut self, slot: usize, controller: &Device) {
        if let Some(name) = self.0.get_mut(&slot).filter(|_| !controller.is_held()) {
            name.superseded = controller.holds.unanswered();
        }
    }

    pub(crate) fn of(&self, consensus: &Consensus, slot: usize, device: &str) -> Destination {
        destination(consensus, device, self.0.get(&slot))
    }

    /// Follows the chain, and gives the records that a leader should append.
    pub(super) fn advance<'a>(
        &mut self,
        host: &mut Host,
        consensus: &Consensus,
        controllers: &'a Controllers,
    ) -> Vec<(&'a str, IpAddr)> {
        let mut due = Vec::new();
        self.0.retain(|&slot, name| {
            controllers[slot].place.is_some() && controllers[slot].config.device == name.device
        });
        for (&slot, name) in &mut self.0 {
            let controller = &controllers[slot];
            let chain = consensus.tip().unwrap_or(consensus.log().applied());
            name.is_leaving = name.should_move(host.instant(), chain, controller)
                && consensus.is_open_in(consensus.term());
            if name.is_leaving && (controller.is_sending() || controller.is_held()) {
                // The end of a write is mere traffic, and wouldn't bring the cell back here.
                let again_at = host.instant() + host.timing.beat() / 5;
                host.advance_at(again_at);
            } else if name.is_leaving {
                due.push((controller.config.device.as_str(), name.resolution.chosen));
            }
            let present = destination(consensus, &name.device, Some(name));
            if std::mem::replace(&mut name.told, present) != present {
                controllers.attend_all(host);
            }
        }
        due
    }
}

impl Name {
    fn should_move(&mut self, now: Instant, chain: &Summary, controller: &Device) -> bool {
        let Some(present) = chain.destination(&self.device) else { return true };
        self.seen.take_if(|(since, _)| *since != present.since);
        let (_, seen_at) = *self.seen.get_or_insert((present.since, now));
        // An older answer may be all that this node has had since its name server failed.
        let is_fresher = self.asked_at > seen_at || present.since < controller.same_port_from;
        self.is_outdated = is_fresher && !self.resolution.listed.contains(&present.address);
        if !is_fresher || self.resolution.chosen == present.address {
            return false;
        }
        // A hold also ends when its time is up, which proves nothing.
        let may_be_stalled = |write| {
            (chain.is_open(write) || chain.is_in_doubt(write))
                && self.superseded != Some(write)
                && !controller.holds.is_proved(write)
                && Source::in_use_since(chain, &self.device).is_some()
        };
        self.is_outdated
            || controller.reach.is_down()
                && !controller.is_held()
                && !controller.holds.unanswered().is_some_and(may_be_stalled)
    }
}

fn destination(consensus: &Consensus, device: &str, name: Option<&Name>) -> Destination {
    let Some(committed) = consensus.log().applied().destination(device) else {
        return Destination::Unnamed;
    };
    let is_replaced = consensus.tip().is_some_and(|it| it.destination(device) != Some(committed));
    match name.is_some_and(|it| it.is_leaving) || is_replaced {
        // Without a quorum no record will come, and polls go on.
        _ if name.is_some_and(|it| it.is_outdated) && !consensus.is_leader() => {
            Destination::Unnamed
        }
        true => Destination::Leaving(committed.address),
        false => Destination::At(committed.address),
    }
}
