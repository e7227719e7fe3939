//! One cell, pieced together from its three nodes' views.

use qgate_config::{Cell, Controller};

use super::{CellOverview, Health, Reports};
use crate::report::SAMPLE_SPAN;
use crate::{Activity, CellSnapshot, ControllerSnapshot, LineState, Path, Snapshot};

/// Why committed writes can't arrive at a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outage {
    /// The leader has no path to it, though another node has.
    LeaderCutOff,
    /// No node is known to have a path to it.
    Unreachable,
    /// Its writes must come from the cell's source address, which the leader can't use.
    NoSource,
    /// Its machine answers, but the leader gets no connection.
    NoConnection,
    /// It takes requests and answers none.
    Hung,
    /// It is a gateway, and says that it can't reach the device behind it.
    BehindGateway,
}

/// What the nodes' answers show about the writes to one controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delivery<'a> {
    /// The leader itself says that it can commit a write and send it there.
    Works,
    /// The leader's view of the controller says why it can't.
    Fails(Outage, &'a ControllerSnapshot),
    /// The leader, or any running node if none leads, has no such controller, or has it at another address or port.
    NotLoaded,
    /// No leader vouches for it.
    Unknown,
}

/// What those of a cell's nodes that answered say about it.
pub(super) struct Views<'a> {
    pub(super) cell: &'a Cell,
    pub(super) by_node: Vec<(&'a str, &'a CellSnapshot)>,
    pub(super) latest: Activity,
    pub(super) minute: Activity,
}

impl<'a> Views<'a> {
    pub(super) fn of(cell: &'a Cell, reports: &'a Reports) -> Self {
        Self::found_by(Snapshot::cell, cell, reports)
    }

    /// The same, even where the cell has been removed.
    pub(super) fn of_chain(cell: &'a Cell, reports: &'a Reports) -> Self {
        Self::found_by(Snapshot::chain, cell, reports)
    }

    fn found_by(
        find: fn(&'a Snapshot, &str) -> Option<&'a CellSnapshot>,
        cell: &'a Cell,
        reports: &'a Reports,
    ) -> Self {
        let none = Activity::default();
        let mut views = Self { cell, by_node: Vec::new(), latest: none, minute: none };
        for node in &cell.nodes {
            let Some(Ok(report)) = reports.get(node) else { continue };
            views.by_node.extend(find(&report.snapshot, &cell.name).map(|view| (&**node, view)));
            if let Some(recent) = report.recent.get(&cell.name) {
                views.latest += &recent.latest;
                views.minute += &recent.minute;
            }
        }
        views
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &'a CellSnapshot> {
        self.by_node.iter().map(|&(_, view)| view)
    }

    /// Whether two nodes or more know of no chain, nor of one that may have been lost.
    pub(super) fn is_unborn(&self) -> bool {
        self.by_node.len() > 1
            && self.iter().all(|it| it.status.len == 0 && it.status.term == 0)
            && (self.incomplete_disks().is_empty() || self.iter().all(|it| it.is_past_unknown))
    }

    /// Whether a write could commit.
    pub(super) fn has_quorum(&self) -> bool {
        // Nodes find out that too few disks flush only once a write has waited for them.
        let stalled = |node: &&String| self.of_node(node).is_some_and(CellSnapshot::is_stalled);
        let silent = self.leaders_view().map_or(&[][..], |view| &view.status.silent);
        let useless = self.cell.nodes.iter().filter(|node| stalled(node) || silent.contains(node));
        self.iter().any(|view| view.status.writable) && useless.count() < 2
    }

    /// The running nodes that lack the cell, while its other two take writes.
    pub(super) fn absentees(&self, reports: &Reports) -> impl Iterator<Item = &'a str> {
        let is_running = |node: &str| reports.get(node).is_some_and(Result::is_ok);
        let nodes = self.cell.nodes.iter().map(String::as_str);
        nodes.filter(move |node| {
            self.of_node(node).is_none() && is_running(node) && self.has_quorum()
        })
    }

    pub(super) fn of_node(&self, name: &str) -> Option<&'a CellSnapshot> {
        self.by_node.iter().find(|&&(node, _)| node == name).map(|&(_, view)| view)
    }

    /// The leader's own view, if it answered and agrees that it leads.
    pub(super) fn leaders_view(&self) -> Option<&'a CellSnapshot> {
        let leader = self.leader()?;
        self.of_node(leader).filter(|view| view.status.leader.as_deref() == Some(leader))
    }

    /// The running nodes whose plant files don't have `controller` as ours has.
    pub(super) fn lacking(&self, controller: &Controller) -> impl Iterator<Item = &'a str> {
        let address = controller.address.canonical();
        let is_same = move |view: &ControllerSnapshot| {
            view.name == controller.name
                && view.address.as_ref().is_none_or(|it| *it == address)
                && view.port.is_none_or(|port| port == controller.port)
        };
        let lacking =
            self.by_node.iter().filter(move |(_, it)| !it.controllers.iter().any(&is_same));
        lacking.map(|&(node, _)| node)
    }

    /// The controllers that work, although not for the stations of some follower.
    pub(super) fn lacked_by_followers(&self) -> impl Iterator<Item = &'a Controller> {
        let lacked = self.cell.controllers.iter().filter(|it| self.lacking(it).next().is_some());
        lacked.filter(|it| self.delivery(it) == Delivery::Works)
    }

    /// Whether all that is known comes from one node, whose peers may be going on without it.
    pub(super) fn may_be_cut_off(&self) -> bool {
        self.by_node.len() == 1 && !self.has_quorum()
    }

    /// Whether the last minute had a fault that explains lost requests better than any setting does.
    pub(super) fn was_disturbed(&self) -> bool {
        self.minute.paused > 0
            || self.minute.elections > 1
            || self.by_node.len() < self.cell.nodes.len()
            || self.cell.controllers.iter().any(|it| self.delivery(it) != Delivery::Works)
    }

    /// The nodes on which an operator has released the cell.
    pub(super) fn released_on(&self) -> impl Iterator<Item = &'a str> {
        self.by_node.iter().filter(|(_, view)| view.released).map(|&(node, _)| node)
    }

    /// Whether it is released on every node that answers.
    pub(super) fn is_released(&self) -> bool {
        !self.by_node.is_empty() && self.iter().all(|view| view.released)
    }

    /// Each node's view of one controller.
    pub(super) fn of_controller(
        &self,
        name: &str,
    ) -> impl Iterator<Item = (&'a str, &'a ControllerSnapshot)> {
        self.by_node.iter().filter_map(move |&(node, view)| {
            Some((node, view.controllers.iter().find(|controller| controller.name == name)?))
        })
    }

    /// Whether a retrofit's controller is still on the stations' network, out of the nodes' reach.
    pub(super) fn awaits_cable(&self, name: &str) -> bool {
        let all = self.iter().flat_map(|view| &view.addresses);
        let own = Vec::from_iter(all.filter(|it| it.controller.as_deref() == Some(name)));
        own.iter().any(|it| it.awaits_cable)
            && !own.iter().any(|it| it.is_held || it.was_held && !self.is_released())
    }

    /// The nodes that have no path to a controller. Silence counts where a peer gets an answer.
    pub(super) fn cut_off_from(&self, name: &str) -> Vec<&'a str> {
        // A firewall may stop the checks and pass Modbus. They then say nothing about any node.
        if self.of_controller(name).any(|(_, view)| view.answering && view.path != Path::Open) {
            return Vec::new();
        }
        let answers_some = self.of_controller(name).any(|(_, view)| view.path == Path::Open);
        let is_cut = |view: &ControllerSnapshot| match view.path {
            Path::Cut => true,
            Path::Silent => answers_some && view.line != LineState::Up,
            Path::Open | Path::Unknown => false,
        };
        self.of_controller(name).filter(|(_, view)| is_cut(view)).map(|(node, _)| node).collect()
    }

    /// Whether writes arrive at a controller. Only the leader's own word shows that they do.
    pub(super) fn delivery(&self, controller: &Controller) -> Delivery<'a> {
        if self.may_be_cut_off() || self.is_released() {
            return Delivery::Unknown;
        } else if self
            .lacking(controller)
            .any(|node| self.leaders_view().is_none() || self.leader() == Some(node))
        {
            return Delivery::NotLoaded;
        }
        let name = &controller.name;
        let Some(leader) = self.leaders_view() else { return Delivery::Unknown };
        let view =
            leader.controllers.iter().find(|it| it.name == *name).expect("it doesn't lack it");
        let has_path = match view.line {
            LineState::Down => view.path == Path::Open,
            _ => view.path != Path::Cut || view.answering,
        };
        let another_has_path = self.of_controller(name).any(|(_, it)| it.path == Path::Open);
        let outage = match (has_path, view.line) {
            (false, _) if another_has_path => Outage::LeaderCutOff,
            (false, _) => Outage::Unreachable,
            (true, _) if view.awaits_source => Outage::NoSource,
            (true, _) if view.hung => Outage::Hung,
            (true, _) if view.gateway_fails => Outage::BehindGateway,
            (true, LineState::Down) => Outage::NoConnection,
            (true, _) if leader.status.writable && self.has_quorum() => return Delivery::Works,
            (true, _) => return Delivery::Unknown,
        };
        Delivery::Fails(outage, view)
    }

    /// The nodes whose empty or damaged disks keep the cell waiting for an operator.
    pub(super) fn incomplete_disks(&self) -> &'a [String] {
        let waiting = self.iter().filter(|_| !self.has_quorum());
        let lists = waiting.map(|view| &*view.status.incomplete_disks);
        lists.max_by_key(|nodes| nodes.len()).unwrap_or_default()
    }

    pub(super) fn leader(&self) -> Option<&'a str> {
        // A node that is cut off may have a higher term, or still name a deposed leader.
        let best = self.iter().map(|view| &view.status).max_by_key(|s| (s.writable, s.term));
        best?.leader.as_deref()
    }

    pub(super) fn lost(&self) -> Option<&'a str> {
        self.iter().find_map(|view| view.status.lost.as_deref())
    }

    pub(super) fn overview(&self, health: Health) -> CellOverview {
        let names = self.cell.controllers.iter().map(|controller| &controller.name);
        let unmoved = names.filter(|name| !self.is_released() && self.awaits_cable(name));
        let deliveries = self.cell.controllers.iter().map(|it| (&it.name, self.delivery(it)));
        let deliveries = Vec::from_iter(deliveries);
        let those = |wanted: fn(&Delivery<'_>) -> bool| {
            let found = deliveries.iter().filter(|(_, it)| wanted(it));
            Vec::from_iter(found.map(|&(name, _)| name.clone()))
        };
        let cut_off = those(|it| {
            matches!(it, Delivery::Fails(Outage::LeaderCutOff | Outage::Unreachable, _))
        });
        let is_cut_off = cut_off.len() == deliveries.len().max(1);
        let committed = self.iter().map(|view| view.status.committed).max().unwrap_or(0);
        CellOverview {
            name: self.cell.name.clone(),
            leader: self.leader().map(str::to_owned),
            writable: self.has_quorum() && !is_cut_off && !self.is_released(),
            released_on: self.released_on().map(str::to_owned).collect(),
            controllers_down: those(|it| matches!(it, Delivery::Fails(..) | Delivery::NotLoaded)),
            controllers_unknown: those(|it| *it == Delivery::Unknown),
            controllers_lacking: self.lacked_by_followers().map(|it| it.name.clone()).collect(),
            answered_by: self.by_node.iter().map(|&(node, _)| node.to_owned()).collect(),
            controllers_unmoved: unmoved.cloned().collect(),
            commit_index: committed.saturating_sub(1),
            addresses: self.addresses().collect(),
            hall: self.cell.hall.clone(),
            health,
            incomplete_disks: self.incomplete_disks().to_vec(),
            lost: self.lost().map(str::to_owned),
            writes_per_second: self.latest.waits.count() as f64 / SAMPLE_SPAN.as_secs_f64(),
            polls_per_second: self.latest.polls as f64 / SAMPLE_SPAN.as_secs_f64(),
            wait_p99_us: self.minute.waits.quantile_us(0.99),
            dropped_last_minute: self.minute.lost(),
            in_doubt_last_minute: self.minute.in_doubt,
        }
    }
}
