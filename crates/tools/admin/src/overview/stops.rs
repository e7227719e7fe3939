//! Whether a node can be stopped. Whatever the reports don't show counts against it.

use std::collections::BTreeSet;

use qgate_cell::Phase;
use qgate_config::{Controller, FencePolicy, Plant};

use super::views::{Delivery, Views};
use super::{Overview, Reports};
use crate::{CellSnapshot, FenceMode, Report, Snapshot, Strain};

/// How many samples of 2 s a node must have run, so that their being calm says something.
const SAMPLES_MIN: u32 = 5;

/// One of the two nodes that would be left to a cell.
#[derive(Clone, Copy)]
struct Remaining<'a> {
    report: &'a Report,
    node: &'a Snapshot,
    view: &'a CellSnapshot,
}

impl Overview {
    /// Each cell of `node` that might not go on taking its writes without it, with the reason.
    pub(crate) fn objections_to_stop(
        &self,
        plant: &Plant,
        reports: &Reports,
        node: &str,
    ) -> Vec<(String, String)> {
        let objection = |cell| {
            let views = Views::of(cell, reports);
            let remaining = remaining(&views, reports, node)?;
            check_quorum(&views, remaining)?;
            unfit_to_lead(plant, &views, remaining[0])
                .zip(unfit_to_lead(plant, &views, remaining[1]))
                .map_or(Ok(()), |(one, other)| Err(format!("{one}, and {other}")))?;
            check_floating_addresses(&views, remaining)?;
            remaining.iter().try_for_each(|it| check_pace(it.report))?;
            remaining.iter().try_for_each(|it| self.check_capacity(&it.node.name, node))?;
            let new = remaining.iter().find(|it| it.report.started_at.are_within(SAMPLES_MIN));
            new.map_or(Ok(()), |it| Err(format!("{} has only just started", it.node.name)))
        };
        let cells = plant.cells_of(node);
        cells.filter_map(|cell| Some((cell.name.clone(), objection(cell).err()?))).collect()
    }

    fn check_capacity(&self, remaining: &str, stopped: &str) -> Result<(), String> {
        let node = self.nodes.iter().find(|it| it.name == remaining);
        match node.and_then(|it| it.headroom_without.get(stopped)) {
            Some(0.0..) => Ok(()),
            Some(_) => Err(format!("{remaining} may lack the capacity for the present load")),
            None => Err(format!("{remaining} has yet to measure its load")),
        }
    }
}

fn remaining<'a>(
    views: &Views<'a>,
    reports: &'a Reports,
    stopped: &str,
) -> Result<[Remaining<'a>; 2], String> {
    let of_node = |name: &String| {
        let report = reports.get(name).and_then(|it| it.as_ref().ok());
        let report = report.ok_or_else(|| format!("{name} doesn't answer"))?;
        let view = views.of_node(name).ok_or_else(|| format!("{name} lacks the cell"))?;
        Ok::<_, String>(Remaining { report, node: &report.snapshot, view })
    };
    let others = Vec::from_iter(views.cell.nodes.iter().filter(|it| *it != stopped));
    Ok([of_node(others[0])?, of_node(others[1])?])
}

fn check_quorum(views: &Views<'_>, [one, other]: [Remaining<'_>; 2]) -> Result<(), String> {
    for (Remaining { report, node, view }, peer) in
        [(one, &other.node.name), (other, &one.node.name)]
    {
        let keeps_losing = report.is_lossy_to(peer)
            && report.link_troubled_at.get(peer).is_some_and(|it| it.may_recur());
        let state = match view.status.phase {
            _ if node.leaving => "is stopping",
            Phase::Halted => "has halted",
            Phase::Recovering => "is catching up",
            _ if view.released => "has released the cell",
            _ if view.is_stalled() => "has a stalled disk",
            _ if view.status.silent.contains(peer) => &format!("doesn't hear {peer}"),
            _ if view.status.slow_links.contains(peer) => &format!("has a slow link to {peer}"),
            _ if keeps_losing => &format!("keeps losing packets to {peer}"),
            _ if !view.status.writable => "takes no writes",
            Phase::Active => continue,
        };
        return Err(format!("{} {state}", node.name));
    }
    let leader = views.leaders_view().ok_or("no leader answers")?;
    let behind = [one, other].into_iter().find(|it| leader.status.behind.contains(&it.node.name));
    behind.map_or(Ok(()), |it| Err(format!("{} is catching up", it.node.name)))
}

/// Every write would wait for both nodes. Headroom leaves out the time that a node has lost.
fn check_pace(report: &Report) -> Result<(), String> {
    let trouble = match report.recent_lost_time.worst() {
        _ if !report.strained_at.may_recur() && !report.flushed_slowly_at.may_recur() => {
            return Ok(());
        }
        _ if !report.strained_at.may_recur() => "flushes too slowly",
        Strain::Paused => "keeps being paused",
        Strain::Starved => "is being kept off its cores",
        Strain::Full => "is full",
    };
    Err(format!("{} {trouble}", report.snapshot.name))
}

/// Why a node couldn't send the writes that arrive at present.
fn unfit_to_lead(plant: &Plant, views: &Views<'_>, remaining: Remaining<'_>) -> Option<String> {
    let Remaining { node: Snapshot { name, fence, .. }, view, .. } = remaining;
    let is_missed = |controller: &&Controller| {
        views.lacking(controller).chain(views.cut_off_from(&controller.name)).any(|it| it == name)
            || view.status.unreached.contains(&controller.name)
    };
    let is_working = |it: &&Controller| views.delivery(it) == Delivery::Works;
    let source = view.addresses.iter().find(|it| it.controller.is_none());
    if views.leader() == Some(name) {
        None
    } else if let Some(missed) = views.cell.controllers.iter().filter(is_working).find(is_missed) {
        Some(format!("{name} doesn't reach {}", missed.name))
    } else if source.is_some_and(|it| it.trouble.is_some()) {
        Some(format!("{name} can't use the source address"))
    } else if view.status.wanted_revision.is_some() {
        Some(format!("{name} lacks the cell's revision"))
    } else {
        let is_down = *fence == FenceMode::Off && plant.fence != FencePolicy::Off;
        is_down.then(|| format!("the fence of {name} is down"))
    }
}

fn check_floating_addresses(views: &Views<'_>, nodes: [Remaining<'_>; 2]) -> Result<(), String> {
    let all = nodes.iter().flat_map(|it| &it.view.addresses);
    let usable = BTreeSet::from_iter(all.filter(|it| it.trouble.is_none()).map(|it| it.address));
    let mut held = views.addresses().filter(|it| it.controller.is_some() && it.holder.is_some());
    let stranded = held.find(|it| !usable.contains(&it.address));
    stranded.map_or(Ok(()), |it| Err(format!("no other node can hold {}", it.address)))
}
