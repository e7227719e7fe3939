//! Settings that are allowed, but will cost writes or weaken a promise.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use qgate_modbus::rtu;

use crate::check::DEADLINE_MS;
use crate::values::{canonical_host, ip_of};
use crate::{Cell, Controller, FencePolicy, Node, Plant, Protocol};

impl Plant {
    /// One sentence for each setting that deserves a second look, with what to do about it.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = [self.shut_controllers(), self.unprotected_connections()].concat();
        if self.fence == FencePolicy::Off {
            warnings.push(
                "fence = \"off\": a write can reach its controller late if a node is paused while \
                 its network is cut; remove the setting and give the nodes the fence's privileges"
                    .to_owned(),
            );
        }
        let unused = [
            ("loops", self.loops),
            ("flush_gap_us", self.flush_gap_us),
            ("packet_gap_us", self.packet_gap_us),
        ];
        warnings.extend(unused.into_iter().filter(|(_, value)| value.is_some()).map(
            |(name, _)| {
                format!(
                    "{name} has no effect, since a node fits its threads and batches to its load; \
                 remove it once every node is upgraded"
                )
            },
        ));
        warnings.extend(self.loopback_clash());
        let mut devices = HashMap::new();
        for (_, cell, controller) in self.controllers() {
            let name = format!("{}/{}", cell.name, controller.name);
            warnings.extend(self.slow_serial_line(controller).map(|why| format!("{name}: {why}")));
            warnings.extend(self.missed_deadline(controller).map(|why| format!("{name}: {why}")));
            warnings.extend(self.late_answers(controller).map(|why| format!("{name}: {why}")));
            if let Some(other) = devices.insert(controller.address.canonical(), name.clone()) {
                warnings.push(format!(
                    "{name} has the same address as {other}, and writes are in order only within \
                     each; list a device once, even if it has several unit ids"
                ));
            }
        }
        for cell in &self.cells {
            let hosts = cell.nodes.iter().filter_map(|name| self.node(name)).map(|node| &node.host);
            let mut seen = HashSet::new();
            if hosts.filter(|host| !is_loopback(host)).any(|h| !seen.insert(canonical_host(h))) {
                warnings.push(format!(
                    "{}: two of its nodes share a host, and can fail together; use three machines",
                    cell.name
                ));
            }
        }
        warnings
    }

    /// One sentence for each controller that gets no requests for want of a setting. Such a file
    /// still loads, since an earlier version may have written it.
    pub fn shut_controllers(&self) -> Vec<String> {
        let shut = self.controllers().filter(|(_, _, it)| it.lacks_echoes());
        shut.map(|(_, cell, it)| format!("{}/{}: {}", cell.name, it.name, Controller::LACKS_ECHOES))
            .collect()
    }

    /// One sentence for each controller whose only connection a lost leader would keep. `init` and
    /// `apply` refuse these. Such a file still loads, since an earlier version may have written it.
    pub fn unprotected_connections(&self) -> Vec<String> {
        let is_at_risk = |cell: &Cell, it: &Controller| {
            it.max_connections == Some(1)
                && it.protocol != Protocol::Udp
                && !(cell.source_address.is_some() && it.uses_source_address())
                && !is_here(&it.address.host)
        };
        let at_risk = self.controllers().filter(|(_, cell, it)| is_at_risk(cell, it));
        let word = |(_, cell, it): (_, &Cell, &Controller)| {
            format!(
                "{}/{}: with max_connections = 1, a leader that is paused or cut off would keep its \
                 only connection, and no other node could write; have it use a source_address of \
                 its cell",
                cell.name, it.name
            )
        };
        at_risk.map(word).collect()
    }

    /// Whether the order of a cell's writes rests on a bound on stalls that nobody has chosen.
    pub fn leaves_order_to_chance(&self, cell: &Cell) -> bool {
        self.transit_max.is_none() && cell.needs_source_address()
    }

    /// A write can wait out a whole gap behind a poll, and must be sent within 90% of the deadline.
    fn missed_deadline(&self, controller: &Controller) -> Option<String> {
        let deadline = self.deadline_of(controller);
        let (gap_ms, deadline_ms) = (controller.gap.as_millis(), deadline.as_millis());
        (controller.gap >= deadline * 9 / 10).then(|| {
            format!(
                "gap_ms = {gap_ms} makes deadline_ms = {deadline_ms} unreachable for a write that \
                 closely follows another request, and such writes are dropped; lower gap_ms, or \
                 give this controller deadline_ms = {}",
                Controller::deadline_for(controller.gap).as_millis()
            )
        })
    }

    /// A station without ids gets no answer after four fifths of its timeout, by default 500 ms.
    fn late_answers(&self, controller: &Controller) -> Option<String> {
        const ANSWER_TIME_MAX: Duration = Duration::from_millis(400);
        // A serial device gets a long deadline because its requests queue for so long.
        let is_serial = controller.protocol == Protocol::RtuOverTcp;
        let queue = if is_serial { self.deadline_of(controller) } else { Duration::ZERO };
        let wait = queue.max(controller.settle).max(controller.gap);
        let is_stated = controller.station_timeout.is_some()
            || self.stations.iter().any(|it| it.station_timeout.is_some());
        (wait > ANSWER_TIME_MAX && !is_stated).then(|| {
            format!(
                "a request may wait for {} ms, and a station without transaction ids gets no \
                 answer that takes over 400; state how long the stations wait, as in \
                 station_timeout_ms = {}",
                wait.as_millis(),
                (2 * wait).as_millis()
            )
        })
    }

    /// A write can also wait out a poll on a serial line, even one of a modest size.
    fn slow_serial_line(&self, controller: &Controller) -> Option<String> {
        const REGISTERS: u32 = 20;
        let baud = controller.baud?;
        let poll = rtu::line_time(8 + 5 + 2 * REGISTERS, baud) + controller.gap;
        (poll >= self.deadline_of(controller) * 9 / 10).then(|| {
            format!(
                "at {baud} baud a read of {REGISTERS} registers takes {} ms, and a write behind it \
                 is dropped; give this controller deadline_ms = {}",
                poll.as_millis(),
                Controller::deadline_for(poll).as_millis()
            )
        })
    }

    /// Nodes on loopback share a machine, where only one can listen on a port of all addresses.
    fn loopback_clash(&self) -> Option<String> {
        let local = |node: &Node| is_loopback(&node.host);
        let listens_everywhere = |node: &&Node| local(node) && node.bind.is_unspecified();
        let mut candidates = self.nodes.iter().filter(listens_everywhere);
        let node = candidates.find(|node| self.peers_of(&node.name).any(local))?;
        Some(format!(
            "node {} shares this machine with a peer, and their ports will clash; give each node \
             a bind address equal to its host",
            node.name
        ))
    }
}

impl Cell {
    /// Whether a long stall of the network could reorder its writes, for want of a source address.
    pub fn needs_source_address(&self) -> bool {
        self.source_address.is_none()
            && !self.controllers.iter().all(|it| is_here(&it.address.host))
    }
}

/// Whether a device runs on the nodes' own machine, as in a trial.
fn is_here(host: &str) -> bool {
    is_loopback(host) || host.eq_ignore_ascii_case("localhost")
}

impl Controller {
    /// What to say of one that [lacks that setting](Self::lacks_echoes).
    pub const LACKS_ECHOES: &str = "it has no ids and answers no reads, so it gets no request until \
        the plant file says whether its adapter sends requests back; set echoes = false, or true if it does";

    /// Whether the gate is to take the controller's own address. This may look its name up.
    pub fn is_retrofit(&self) -> bool {
        self.floating_address.is_some_and(|floating| {
            self.address
                .resolve()
                .is_ok_and(|own| own.ip().to_canonical() == floating.to_canonical())
        })
    }

    /// The settings to advise where a write waits for `turns` requests that take `each`. At least
    /// two are allowed for, since one read of a station can be longer than those that were timed.
    pub fn cure_for_slowness(each: Duration, turns: u32, may_connect: bool) -> String {
        let deadline_ms = Self::deadline_for(each.saturating_mul(turns.max(2))).as_millis();
        let other =
            ", and if it serves connections side by side, max_connections = 2 or up to its limit";
        format!("set deadline_ms = {deadline_ms}{}", if may_connect { other } else { "" })
    }

    /// The deadline to advise where a write may wait this long for its turn. It leaves as much
    /// again for a second write, and the usual 50 ms for the commit and the wire.
    pub fn deadline_for(wait: Duration) -> Duration {
        let millis = (2 * wait.as_millis() + 50).next_multiple_of(50).min(*DEADLINE_MS.end());
        Duration::from_millis(millis as u64)
    }
}

fn is_loopback(host: &str) -> bool {
    ip_of(host).is_some_and(|ip| ip.is_loopback())
}
