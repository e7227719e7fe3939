//! Trouble with the controllers, and with each node's path to them.

use qgate_cell::NoReceipt;
use qgate_chain::DropReason;
use qgate_config::Controller;

use super::{Found, Problem};
use crate::overview::Health::{Critical, Warning};
use crate::overview::Reports;
use crate::overview::views::{Delivery, Outage, Views};
use crate::{ControllerSnapshot, LineState, Moments, Recent, Report};

/// A single cut loses a packet or two for each of a cell's controllers.
const LOST_PER_MINUTE_MAX: u64 = 2;
/// A burst or a change of leader makes writes slow in fewer of a minute's samples.
const SLOW_SAMPLES_MIN: u32 = 3;
const LOSSY: &str = "Trouble on a link that loses packets";

impl Found {
    pub(super) fn controllers(&mut self, views: &Views<'_>, reports: &Reports) {
        for controller in &views.cell.controllers {
            let name = &*controller.name;
            if views.awaits_cable(name) {
                let title = "Retrofit in progress: stations still reach the controller unlogged";
                let advice = "Run `qgate doctor PLANT --write`, and apply any setting that it \
                              writes. Then move the cable to the isolated switch.";
                self.add(Warning, title, advice).controller(views, name);
                continue;
            }
            self.interlock(views, name);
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
                    let advice = "If this file is the newest, run `qgate apply PLANT --reason TEXT`. \
                                  It names any node that refuses the file, and says why.";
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
            if has_slow_writes(views, controller, reports) {
                let title = "Writes to the controller use over half of their deadline";
                let advice = "A little more load would drop them. Run `qgate doctor PLANT --write`. If \
                              that changes nothing, raise its deadline_ms, or have its stations send less.";
                self.add(Warning, title, advice).controller(views, name);
            }
            for (node, view) in views.of_controller(name) {
                let recent =
                    reports[node].as_ref().ok().and_then(|it| it.recent.get(&views.cell.name));
                let is_lossy = view.lost_requests + view.lost_answers > 0
                    && recent.is_some_and(|it| loses_packets(views, it));
                self.line(views, node, view, is_lossy, reports);
            }
        }
    }

    /// The leader has the last word, since a follower's chain may lag.
    fn interlock(&mut self, views: &Views<'_>, name: &str) {
        let view = views.of_controller(name).max_by_key(|it| Some(it.0) == views.leader());
        let Some((_, view)) = view.filter(|it| !it.1.lacking_setpoints.is_empty()) else { return };
        let setpoints = Vec::from_iter(view.lacking_setpoints.iter().map(|it| &*it.0)).join(", ");
        let title = format!("An interlock has refused a start, since {setpoints} may be missing");
        let advice = ["Write these setpoints again, and then the start."].into_iter();
        let advice =
            &Vec::from_iter(advice.chain(view.setpoint_advice.iter().map(|it| &**it))).join(" ");
        self.add(Warning, &title, advice).controller(views, name);
    }

    fn line(
        &mut self,
        views: &Views<'_>,
        node: &str,
        view: &ControllerSnapshot,
        is_lossy: bool,
        reports: &Reports,
    ) {
        if is_lossy {
            let title = "Packets lost between nodes and controllers in the last minute";
            let advice = "The nodes repair most of that. Check the cables, ports and switches that \
                          these have in common.";
            self.add(Warning, title, advice).controller(views, &view.name).node(node);
        }
        if view.has_hung_up {
            let title = "Connection ended, since a station that had written left or fell silent";
            let advice = "That stops a drive, and can cost a write. If the device has no watchdog, \
                          set commanded_by = []. Otherwise list the stations that command it, as in \
                          commanded_by = [\"NAME\"], and if they pause for 3 s while screens poll, \
                          set max_connections = 2.";
            self.add(Warning, title, advice).controller(views, &view.name);
        }
        if let Some(refusal) = &view.tls_refusal {
            let advice = "If it should have access, see docs/tls.md for the certificates it needs.";
            // The node is not at fault, and `doctor` would fail one that is named.
            self.add(Warning, refusal, advice).controller(views, &view.name);
        }
        for host in &view.unproved_hosts {
            let title = format!("Writes from {host} were dropped, since they may have been old");
            let advice = format!(
                "That is right after a cut of its link. If it dozes or its link is slow, set \
                 station_timeout_ms to the time for which it waits, such as station_timeout_ms = \
                 3000. If this goes on, put unprobed_hosts = [\"{host}\"] at the top of the plant \
                 file, and its writes run however old they are."
            );
            self.add(Warning, &title, &advice).controller(views, &view.name);
        }
        // A station that never repeats a command needs no receipts.
        let has_repeats = views.minute.dropped[DropReason::Duplicate as usize] > 0;
        for (host, &why) in view.without_receipts.iter().filter(|_| has_repeats) {
            let (cause, advice) = explain(why);
            let title = format!("{host} can't repeat a run_once command for a minute: {cause}");
            self.add(Warning, &title, advice).controller(views, &view.name);
        }
        if view.past_budget > 0 {
            let title = "Too many connections for a node or a slow link to probe, so some writes are undated";
            let advice = "Those earn no run_once receipt. Raise station_timeout_ms to the time for \
                          which the stations wait, and give each host that only reads a \
                          [[station]] without `write`.";
            self.add(Warning, title, advice).controller(views, &view.name);
        }
        // A node without a line may still have advice about its stations' requests.
        if let Some(diagnosis) =
            diagnosis(node, view, reports).filter(|_| view.line != LineState::Down)
        {
            let (subject, advice) = match is_lossy {
                true => (LOSSY, "Mend the link first, and change a setting only if this goes on."),
                false => (
                    "Controller misbehaving",
                    "See docs/will-it-work.md for the controller's settings.",
                ),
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

/// What a node says of a controller, unless it may have taken its own slowness for the device's.
fn diagnosis<'a>(node: &str, view: &'a ControllerSnapshot, reports: &Reports) -> Option<&'a str> {
    let is_doubtful = view.is_only_slow && reports[node].as_ref().is_ok_and(Report::was_behind);
    view.diagnosis.as_deref().filter(|_| !is_doubtful)
}

/// Whether its writes were slow again and again, while no node, disk or link of the cell was.
fn has_slow_writes(views: &Views<'_>, controller: &Controller, reports: &Reports) -> bool {
    let reports = views.cell.nodes.iter().filter_map(|node| reports.get(node)?.as_ref().ok());
    let slow_at =
        |it: &Report| it.recent.get(&views.cell.name)?.slow_at.get(&controller.name).copied();
    // Those troubles are measured against the plant's deadline, and a longer one outlasts them.
    let troubled_at = reports.clone().filter(|_| controller.deadline.is_none()).flat_map(|it| {
        it.link_troubled_at.values().copied().chain([it.strained_at, it.flushed_slowly_at])
    });
    let slow_at: Moments = reports.filter_map(slow_at).collect();
    slow_at.apart_from(troubled_at.collect()).0.count_ones() >= SLOW_SAMPLES_MIN
}

pub(super) fn has_diagnosis(views: &Views<'_>, reports: &Reports) -> bool {
    let mut all = views.cell.controllers.iter().flat_map(|it| views.of_controller(&it.name));
    all.any(|(node, view)| diagnosis(node, view, reports).is_some())
}

pub(super) fn loses_packets(views: &Views<'_>, recent: &Recent) -> bool {
    recent.minute.lost_packets > LOST_PER_MINUTE_MAX * views.cell.controllers.len() as u64
}

impl Problem {
    /// The settings that it advises for its controllers with no "if" or "or", as `key = value`.
    pub fn settings(&self) -> impl Iterator<Item = &str> {
        let clauses = self.title.split("; ").filter(|_| !self.title.starts_with(LOSSY));
        let advised = clauses.filter_map(|it| it.strip_prefix("set ")?.split(", and if ").next());
        advised.filter(|it| matches!(Vec::from_iter(it.split(' '))[..], [_, "=", _]))
    }

    fn controller(&mut self, views: &Views<'_>, name: &str) -> &mut Self {
        self.controllers.insert(format!("{}/{name}", views.cell.name));
        self.cell(&views.cell.name)
    }
}

fn explain(why: NoReceipt) -> (&'static str, &'static str) {
    match why {
        NoReceipt::LateReply => (
            "a reply on its connection was late",
            "It may be reading each reply in place of the next. That is right after a fault, and a \
             new connection ends it. If replies can take over three fifths of station_timeout_ms, \
             have the station wait longer and state that, as in station_timeout_ms = 1000.",
        ),
        NoReceipt::Reset => (
            "its connection was reset",
            "The answer may not have been read. Have the station keep its connection, or close it \
             without a reset, which takes reading all replies and leaving SO_LINGER off.",
        ),
        NoReceipt::EarlyClose => (
            "it closed while a request may have been open",
            "The answer may not have been read. Have the station keep its connection, or send one \
             request at a time and close only after the last reply.",
        ),
        NoReceipt::Datagram => (
            "it uses UDP",
            "Nothing shows that a datagram was read. Have the station use TCP for these commands.",
        ),
    }
}
