//! This machine's own path to the controllers, which a read through a running node doesn't test.

use qgate_config::{Node, Plant};
use qgate_paths::{PING_PORT, PingResult, ping};

use crate::finding::{Finding, Verdict, abridged};
use crate::network::NETWORK_TIMEOUT;
use crate::retrofit::Held;

pub(crate) fn examine(plant: &Plant, node: &Node, held: &Held) -> Option<Finding> {
    let controllers = plant.cells_of(&node.name).flat_map(|cell| &cell.controllers);
    let controllers = controllers.filter(|controller| !held.awaits(controller));
    let addresses = controllers.filter_map(|controller| controller.address.resolve().ok());
    let mut hosts: Vec<_> =
        addresses.map(|it| it.ip()).filter(|&ip| !qgate_netlink::stays_on_loopback(ip)).collect();
    hosts.sort();
    hosts.dedup();
    if hosts.is_empty() || plant.path_check.is_zero() {
        return None;
    }
    let replies = match ping(&hosts, NETWORK_TIMEOUT) {
        Ok(replies) => replies,
        Err(error) => return Some(Finding::new(Verdict::Warn, "paths", error)),
    };
    let those_with = |wanted| {
        let found = hosts.iter().zip(&replies).filter(|&(_, &reply)| reply == wanted);
        let names: Vec<_> = found.map(|(host, _)| host.to_string()).collect();
        (!names.is_empty()).then(|| abridged(&names))
    };
    let (verdict, detail) = match (those_with(PingResult::NoRoute), those_with(PingResult::Nothing))
    {
        (Some(hosts), _) => {
            (Verdict::Fail, format!("no route to {hosts}; check this machine's cable and routes"))
        }
        (None, Some(hosts)) => {
            let cure = format!("check the cable, and let any firewall pass TCP port {PING_PORT}");
            (Verdict::Warn, format!("no answer from {hosts}; {cure}"))
        }
        (None, None) => (Verdict::Pass, "every controller's machine answers this one".into()),
    };
    Some(Finding::new(verdict, "paths", detail))
}
