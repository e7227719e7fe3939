//! Trouble with the controllers, and with each node's path to them.

use super::{Found, Problem};
use crate::overview::Health::{Critical, Warning};
use crate::overview::Reports;
use crate::overview::views::{Delivery, Outage, Views};
use crate::{ControllerSnapshot, LineState};

/// A single cut loses a packet or two for each of a cell's controllers.
const LOST_PER_MINUTE_MAX: u64 = 2;

impl Found {
    pub(super) fn controllers(&mut self, views: &Views<'_>, reports: &Reports) {
        for controller in &views.cell.controllers {
            let name = &*controller.name;
            if views.awaits_cable(name) {
                let title = "Retrofit in progress: stations still reach the controller unlogged";
                let advice = "Run `qgate doctor PLANT`, and give the controller any setting that it \
                              prints. Then move its cable to the isolated switch.";
                self.add(Warning, title, advice).controller(views, name);
                continue;
            }
            let cut_off = views.cut_off_from(name);
            match views.delivery(controller) {
                Delivery::Fails(outage, leader) => {
                    let problem = self.outage(outage, leader).controller(views, name);
                    if outage == Outage::LeaderCutOff {
                        problem.nodes.extend(cut_off.into_iter().map(str::to_owned));
                    }
                    continue;
                }
                Delivery::NotLoaded => {
                    let title =
                        "Writes can't arrive: nodes lack the controller as this plant file has it";
                    let advice = "Run `qgate init PLANT`, hand out the bundles, and reload these \
                                  nodes. If one refuses the file, another problem here says why. \
                                  Mend that, and reload it again.";
                    let problem = self.add(Critical, title, advice).controller(views, name);
                    problem.nodes.extend(views.lacking(controller).map(str::to_owned));
                    continue;
                }
                Delivery::Unknown if views.has_quorum() => {
                    let title = "Unknown whether writes arrive: no leader vouches for them";
                    let advice = "Only the leader knows its controllers. Let this machine reach \
                                  its admin port, or ask from another. If it answers, check its \
                                  disk and its links.";
                    let problem = self.add(Critical, title, advice).cell(&views.cell.name);
                    problem.nodes.extend(views.leader().map(str::to_owned));
                }
                Delivery::Unknown | Delivery::Works => {}
            }
            if !cut_off.is_empty() {
                let advice = "Check these nodes' cables and routes to the controllers' network. \
                              Writes get through now, but these nodes can't take over.";
                let problem = self.add(Warning, "Node has no path to its controllers", advice);
                problem.controller(views, name).nodes.extend(cut_off.into_iter().map(Into::into));
            }
            for (node, view) in views.of_controller(name) {
                self.line(views, node, view, loses_packets(views, node, view, reports));
            }
        }
    }

    fn line(&mut self, views: &Views<'_>, node: &str, view: &ControllerSnapshot, is_lossy: bool) {
        if is_lossy {
            let title = "Packets lost between nodes and controllers in the last minute";
            let advice = "The nodes repair most of that. Check the cables, ports and switches that \
                          these have in common.";
            self.add(Warning, title, advice).controller(views, &view.name).node(node);
        }
        // A node without a line may still have advice about its stations' requests.
        if let Some(diagnosis) = view.diagnosis.as_ref().filter(|_| view.line != LineState::Down) {
            let (subject, advice) = match is_lossy {
                true => (
                    "Trouble on a link that loses packets",
                    "Mend the link first, and change a setting only if this goes on.",
                ),
                false => {
                    ("Controller misbehaving", "See docs/devices.md for the controller's settings.")
                }
            };
            self.add(Warning, &format!("{subject}: {diagnosis}"), advice)
                .controller(views, &view.name);
        }
    }

    fn outage(&mut self, outage: Outage, leader: &ControllerSnapshot) -> &mut Problem {
        let cause = leader.diagnosis.as_ref().map(|text| format!(": {text}")).unwrap_or_default();
        let (title, advice) = match outage {
            Outage::LeaderCutOff => (
                "Writes can't arrive: the leader has no path to the controller".into(),
                "Check these nodes' cables and routes to the controllers' network. Another node \
                 has a path, and takes over if it is healthy.",
            ),
            Outage::Unreachable => (
                "Controller unreachable: no running node has a path to it".into(),
                "Check the device's power and cable, these cells' cables to the controllers' \
                 network, and the address in the plant file.",
            ),
            Outage::NoSource => (
                "Writes can't arrive: they wait for the cell's source_address".into(),
                "After a change to it, this passes within seconds. Otherwise another problem here \
                 says why the leader can't use it. If another host has it, give that host or this \
                 cell another address.",
            ),
            Outage::NoConnection => (
                format!("Controller unreachable, though its machine answers{cause}"),
                "Check its port in the plant file, that its Modbus server runs, and that no other \
                 client holds its connections.",
            ),
            Outage::BehindGateway => (
                "Writes can't arrive: a gateway answers that its device doesn't".into(),
                "Check the device behind the gateway, its serial line and its unit id. The log shows \
                 these writes with exception 10 or 11.",
            ),
            Outage::Hung => (
                format!("Controller hung, though it is connected{cause}"),
                "Check the device, and restart it if need be. If it has never answered, check its \
                 protocol and unit ids.",
            ),
        };
        self.add(Critical, &title, advice)
    }
}

fn loses_packets(
    views: &Views<'_>,
    node: &str,
    view: &ControllerSnapshot,
    reports: &Reports,
) -> bool {
    let recent = reports.get(node).and_then(|it| it.as_ref().ok()?.recent.get(&views.cell.name));
    let most = LOST_PER_MINUTE_MAX * views.cell.controllers.len() as u64;
    view.lost_requests + view.lost_answers > 0
        && recent.is_some_and(|it| it.minute.lost_packets > most)
}

impl Problem {
    fn controller(&mut self, views: &Views<'_>, name: &str) -> &mut Self {
        self.controllers.insert(format!("{}/{name}", views.cell.name));
        self.cell(&views.cell.name)
    }
}
