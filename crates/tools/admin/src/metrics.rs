//! A snapshot in Prometheus's text format. `docs/reference/metrics.md` is made from it.

use std::collections::BTreeMap;

use prometheus::TextEncoder;
use prometheus::proto::{self, LabelPair, Metric, MetricFamily, MetricType};
use qgate_cell::{AddressStatus, Phase, Traffic};
use qgate_chain::DropReason;
use qgate_config::Plant;

use crate::{
    CellSnapshot, ControllerSnapshot, Histogram, LineState, Load, Path, Snapshot, Strain, headroom,
};

/// `loads` has the node's own, and those of the peers that have answered.
pub(crate) fn render(
    snapshot: &Snapshot,
    plant: &Plant,
    loads: &BTreeMap<String, Load>,
    refused_sign_ins: u64,
) -> String {
    let mut families = BTreeMap::new();
    let mut node = Scope { families: &mut families, labels: vec![("node", &snapshot.name)] };
    of_node(&mut node, snapshot);
    if let Some(load) = loads.get(&snapshot.name) {
        let without = load.headroom_without_peers(plant, &snapshot.name, |it| loads.get(it));
        of_headroom(&mut node, load.headroom(), headroom::least(&without));
    }
    let help = "Requests to the admin port with an unknown, revoked or expired token.";
    node.counter("sign_ins_refused_total", help, refused_sign_ins);
    for cell in &snapshot.cells {
        let mut scope = node.with("cell", &cell.name);
        of_replica(&mut scope, &snapshot.name, cell);
        of_traffic(&mut scope, cell);
        let controllers = plant.cell(&cell.name).into_iter().flat_map(|it| &it.controllers);
        let deadline = controllers.map(|it| plant.deadline_of(it)).max().unwrap_or(plant.deadline);
        let help = "The longest deadline of the cell's controllers.";
        scope.gauge("cell_deadline_seconds", help, deadline.as_secs_f64());
        let mut seen = std::collections::HashSet::new();
        cell.addresses.iter().for_each(|it| of_address(&mut scope, it, seen.insert(it.address)));
        for controller in &cell.controllers {
            of_controller(&mut scope.with("controller", &controller.name), controller);
        }
    }
    for cell in &snapshot.removed_cells {
        of_history(&mut node.with("cell", &cell.name), cell);
    }
    let families: Vec<_> = families.into_values().collect();
    TextEncoder.encode_to_string(&families).expect("each family has a name and a metric")
}

fn of_node<'a>(m: &mut Scope<'_, 'a>, node: &'a Snapshot) {
    m.with("version", &node.version).with("plant", &node.plant_digest).flag(
        "info",
        "The program's version and the plant file's fingerprint.",
        true,
    );
    for (name, part) in node.edition.parts().into_iter().filter(|it| !it.1.digest.is_empty()) {
        let help = "When the files that the node runs on were written.";
        let written = part.written as f64;
        m.with("part", name).with("digest", &part.digest).gauge(
            "files_time_seconds",
            help,
            written,
        );
    }
    m.gauge("start_time_seconds", "When the process started.", node.started_ms as f64 / 1e3);
    m.with("mode", node.fence.name()).flag("fence_info", "What stops late writes.", true);
    let failed = node.reload_error.is_some();
    m.flag("reload_failed", "Whether the last change to the plant file was refused.", failed);
    m.histogram("flush_seconds", "Flushes of the write-ahead log.", &node.flushes);
    for strain in Strain::ALL {
        let help = "Time in which the node couldn't serve requests promptly.";
        let seconds = node.lost_time.of(strain) as f64 / 1e3;
        m.with("cause", strain.name()).total("lost_seconds_total", help, seconds);
    }

    let disk = &node.disk;
    m.gauge("disk_size_bytes", "The size of the data folder's disk.", disk.total_bytes as f64);
    m.gauge("disk_free_bytes", "The free space on the data folder's disk.", disk.free_bytes as f64);
    if let Some(days) = disk.days_left {
        m.gauge(
            "disk_left_seconds",
            "The time until the disk is full, as history grows.",
            days * 86_400.0,
        );
    }
    for peer in &node.peers {
        let mut m = m.with("peer", &peer.name);
        m.flag("peer_connected", "Whether the link to a peer is up.", peer.connected);
        m.flag("peer_plant_differs", "Whether a peer has another plant file.", peer.plant_differs);
        m.flag(
            "peer_udp_blocked",
            "Whether a peer's link is up without UDP.",
            peer.udp_error.is_some(),
        );
        m.counter("peer_packets_total", "Packets with data sent to a peer.", peer.packets.sent);
        m.counter("peer_packets_lost_total", "Packets sent to a peer again.", peer.packets.lost);
    }
}

fn of_headroom(m: &mut Scope<'_, '_>, now: Option<f64>, peer_lost: Option<f64>) {
    if let Some(now) = now {
        m.gauge(
            "headroom_ratio",
            "The share of the node's capacity that is free, at the least.",
            now,
        );
    }
    if let Some(peer_lost) = peer_lost {
        let help =
            "The node's headroom if it lost its busiest peer. Below 0, it may not carry that load.";
        m.gauge("headroom_peer_lost_ratio", help, peer_lost);
    }
}

/// What matters for a removed cell too.
fn of_history(m: &mut Scope<'_, '_>, cell: &CellSnapshot) {
    let is_halted = cell.status.phase == Phase::Halted;
    m.flag("cell_halted", "Whether the node saw a contradicting chain.", is_halted);
    m.flag("cell_damaged", "Whether the history has unrepaired damage.", !cell.damage.is_empty());
}

fn of_replica<'a>(m: &mut Scope<'_, 'a>, node: &str, cell: &'a CellSnapshot) {
    let status = &cell.status;
    m.flag("cell_writable", "Whether a write sent to this node could commit.", status.writable);
    m.flag("cell_leader", "Whether this node leads.", status.leader.as_deref() == Some(node));
    m.flag(
        "cell_recovering",
        "Whether this node is catching up.",
        status.phase == Phase::Recovering,
    );
    of_history(m, cell);
    m.flag("cell_released", "Whether an operator has released the cell.", cell.released);
    m.flag("cell_peer_lost", "Whether a peer is declared lost.", status.lost.is_some());
    m.flag(
        "cell_flush_stalled",
        "Whether a flush has gone on for over a second.",
        cell.is_stalled(),
    );
    m.gauge("cell_committed_records", "Records known to be committed.", status.committed as f64);
    m.gauge("cell_signed_records", "Records under two nodes' signatures.", cell.signed as f64);
    for (peer, lag) in &status.lag {
        let help = "On the leader, records that a peer has yet to acknowledge.";
        m.with("peer", peer).gauge("cell_lag_records", help, *lag as f64);
    }
    m.counter("leader_changes_total", "Times this node took the lead.", status.counters.terms_led);
    m.counter("handovers_total", "Planned handovers of the lead.", status.counters.handovers);
}

fn of_traffic(m: &mut Scope<'_, '_>, cell: &CellSnapshot) {
    let counts = &cell.status.counters;
    m.counter("writes_total", "Writes from this node's stations.", counts.writes);
    m.counter("writes_forwarded_total", "Writes that reached a controller.", counts.forwarded);
    m.counter("writes_in_doubt_total", "Writes whose fate is unknown.", counts.in_doubt);
    m.counter("writes_late_total", "Writes acknowledged after their deadline.", counts.late);
    let help = "Late writes that a later write may have overtaken. The log also gives that mark to \
                unanswered writes, which don't count here.";
    m.counter("writes_overtaken_total", help, counts.overtaken);
    m.counter("resends_total", "Resent writes answered from the log.", counts.resends);
    let reasons = DropReason::ALL.map(DropReason::name).into_iter().zip(counts.dropped);
    for (reason, count) in reasons.chain([("refused", counts.refused)]) {
        let help = "Writes that certainly never reached a controller.";
        m.with("reason", reason).counter("writes_dropped_total", help, count);
    }
    m.histogram("write_wait_seconds", "From a write's arrival until it was sent.", &cell.waits);
    m.counter("polls_total", "Polls from this node's stations.", counts.polls);
    m.counter("polls_unanswered_total", "Polls that got no answer.", counts.polls_unanswered);
}

fn of_address(m: &mut Scope<'_, '_>, status: &AddressStatus, is_first: bool) {
    let address = status.address.to_string();
    let kind = status.controller.as_ref().map_or("source", |_| "floating");
    let labels = [&m.labels[..], &[("address", &address), ("kind", kind)]].concat();
    let mut m = Scope { families: m.families, labels };
    // A gateway's ports share one address.
    if is_first {
        m.flag("address_held", "Whether this node holds the address.", status.is_held);
        m.flag(
            "address_unusable",
            "Whether this node can't use the address.",
            status.trouble.is_some(),
        );
    }
    let help = "Whether the controller still has the address, in a retrofit.";
    let controller = status.controller.as_deref().unwrap_or_default();
    let mut m = m.with("controller", controller);
    m.flag("address_awaits_cable", help, status.awaits_cable && !status.was_held);
    let help = "Whether a controller that has been guarded is back on the stations' network.";
    m.flag("address_bypassed", help, status.awaits_cable && status.was_held);
}

/// Each is a series of its own, so the others show as these are written.
const SETPOINT_RANGES_MAX: usize = 16;

fn of_controller<'a>(m: &mut Scope<'_, 'a>, controller: &'a ControllerSnapshot) {
    let is_up = controller.line == LineState::Up && !controller.hung && !controller.gateway_fails;
    if controller.line != LineState::Idle && !(is_up && controller.is_untried) {
        let help = "Whether the controller is connected and takes writes, on a node that needs a \
                    connection. It is absent until the controller has answered that node, or has failed.";
        m.flag("controller_up", help, is_up);
    }
    if controller.path != Path::Unknown {
        let help = "Whether the controller's machine answers this node's path checks.";
        m.flag("controller_path_open", help, controller.path == Path::Open);
    }
    let help = "Setpoints that must be written again, since an interlock has refused a start for want of them.";
    for (setpoints, count) in controller.lacking_setpoints.iter().take(SETPOINT_RANGES_MAX) {
        m.with("setpoints", setpoints).gauge(
            "interlock_missing_setpoints",
            help,
            f64::from(*count),
        );
    }
    let Traffic { forwarded, waited_us, slow, dropped, polls } = controller.traffic;
    m.counter(
        "controller_writes_forwarded_total",
        "Writes that reached the controller.",
        forwarded,
    );
    let help = "The sum of its forwarded writes' waits, from arrival to sending.";
    m.total("controller_write_wait_seconds_total", help, waited_us as f64 / 1e6);
    let help = "Its forwarded writes that waited for over half of their deadline.";
    m.counter("controller_writes_slow_total", help, slow);
    let help = "Writes to the controller that this node logged and dropped.";
    m.counter("controller_writes_dropped_total", help, dropped);
    m.counter("controller_polls_total", "Polls sent to the controller.", polls);
    m.counter(
        "controller_connects_total",
        "Connections made to the controller.",
        controller.connects,
    );
    m.counter(
        "controller_timeouts_total",
        "Requests that the controller didn't answer.",
        controller.timeouts,
    );
    let help = "Answers that were malformed or matched no request.";
    m.counter("controller_bad_answers_total", help, controller.bad_answers);
    let help = "Requests and answers that the network lost on the controller's link.";
    for (kind, count) in
        [("request", controller.lost_requests), ("answer", controller.lost_answers)]
    {
        m.with("kind", kind).counter("controller_lost_packets_total", help, count);
    }
    let help = "Packets sent to the controller to find or repair a loss.";
    m.counter("controller_repair_packets_total", help, controller.repair_packets);
    m.gauge("station_connections", "Open connections of stations.", controller.stations as f64);
    m.counter("malformed_frames_total", "Malformed frames from stations.", controller.malformed);
    m.counter("polls_denied_total", "Polls that the rules forbid.", controller.polls_denied);
    let help = "Requests that the rules forbid, and that were let through.";
    m.counter("requests_reported_total", help, controller.reported);
}

/// Adds metrics that all have the same labels.
struct Scope<'f, 'a> {
    families: &'f mut BTreeMap<&'static str, MetricFamily>,
    labels: Vec<(&'static str, &'a str)>,
}

impl<'a> Scope<'_, 'a> {
    fn with(&mut self, name: &'static str, value: &'a str) -> Scope<'_, 'a> {
        Scope { families: self.families, labels: [&self.labels[..], &[(name, value)]].concat() }
    }

    fn flag(&mut self, name: &'static str, help: &str, value: bool) {
        self.gauge(name, help, f64::from(value));
    }

    fn gauge(&mut self, name: &'static str, help: &str, value: f64) {
        let mut gauge = proto::Gauge::default();
        gauge.set_value(value);
        self.add(name, help, MetricType::GAUGE).set_gauge(gauge);
    }

    fn counter(&mut self, name: &'static str, help: &str, value: u64) {
        self.total(name, help, value as f64);
    }

    fn total(&mut self, name: &'static str, help: &str, value: f64) {
        let mut counter = proto::Counter::default();
        counter.set_value(value);
        self.add(name, help, MetricType::COUNTER).set_counter(counter);
    }

    fn histogram(&mut self, name: &'static str, help: &str, value: &Histogram) {
        let mut below = 0;
        let buckets =
            Histogram::BOUNDS_US.into_iter().zip(value.counts).map(|(bound_us, count)| {
                below += count;
                let mut bucket = proto::Bucket::default();
                bucket.set_upper_bound(bound_us as f64 / 1e6);
                bucket.set_cumulative_count(below);
                bucket
            });
        let mut histogram = proto::Histogram::default();
        histogram.set_bucket(buckets.collect());
        histogram.set_sample_count(value.count());
        histogram.set_sample_sum(value.sum_us() as f64 / 1e6);
        self.add(name, help, MetricType::HISTOGRAM).set_histogram(histogram);
    }

    fn add(&mut self, name: &'static str, help: &str, kind: MetricType) -> &mut Metric {
        let family = self.families.entry(name).or_insert_with(|| {
            let mut family = MetricFamily::default();
            family.set_name(format!("qgate_{name}"));
            family.set_help(help.to_owned());
            family.set_field_type(kind);
            family
        });
        let labels = self.labels.iter().map(|&(name, value)| {
            let mut label = LabelPair::default();
            label.set_name(name.to_owned());
            label.set_value(value.to_owned());
            label
        });
        family.mut_metric().push_mut(Metric::from_label(labels.collect()))
    }
}
