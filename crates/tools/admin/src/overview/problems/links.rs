//! Trouble on the network between a cell's nodes.

use super::Found;
use crate::overview::Health::Warning;
use crate::overview::{Reports, Views};
use crate::{Moments, PeerSnapshot, Report};

/// The title and the advice for one kind of trouble, if a node's link to this peer has it.
type Check = fn(&Report, &PeerSnapshot) -> Option<(String, &'static str)>;

impl Found {
    /// A peer that doesn't answer us either is already listed.
    pub(super) fn links(&mut self, views: &Views<'_>, node: &str, reports: &Reports) {
        for check in [broken as Check, lossy, without_udp] {
            let troubled = |node: &str| {
                reports[node].iter().flat_map(move |report| {
                    let peers = report.snapshot.peers.iter();
                    peers
                        .filter(|peer| views.of_node(&peer.name).is_some())
                        .filter_map(move |peer| Some((&peer.name, check(report, peer)?)))
                })
            };
            for (peer, (title, advice)) in troubled(node) {
                let problem = self.add(Warning, &title, advice).cell(&views.cell.name);
                // A node that has the trouble on both of its links is its cause.
                let ends = [node, peer].map(|end| (end, troubled(end).count()));
                let has_both = |&(_, links): &(&str, usize)| links == 2;
                let blamed = ends.iter().filter(|end| has_both(end) || !ends.iter().any(has_both));
                problem.nodes.extend(blamed.map(|&(end, _)| end.to_owned()));
            }
        }
    }
}

/// When a node's links to the cell's other nodes had trouble that was not the fault of either end.
/// If only other nodes had that on both of their links, it was theirs.
pub(super) fn troubled_at(views: &Views<'_>, node: &str, reports: &Reports) -> Moments {
    let of_link = |node: &str, peer: &str| {
        let (here, there) = (reports.get(node)?.as_ref().ok()?, reports.get(peer)?.as_ref().ok()?);
        let of_ends = here.started_at | here.strained_at | there.started_at | there.strained_at;
        Some(here.link_troubled_at.get(peer)?.apart_from(of_ends)).filter(|it| it.0 != 0)
    };
    let links_of =
        |node| Vec::from_iter(views.cell.nodes.iter().filter_map(|it| of_link(node, it)));
    let has_both = |node| links_of(node).len() == 2;
    let is_own = has_both(node) || !views.cell.nodes.iter().any(|it| has_both(it));
    links_of(node).into_iter().filter(|_| is_own).collect()
}

/// A moment's silence is not trouble, so this goes by the connection.
fn broken(_: &Report, peer: &PeerSnapshot) -> Option<(String, &'static str)> {
    let cause = peer.error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
    let advice = "Check the network at their peer ports, and their key folders.";
    (!peer.connected).then(|| (format!("Running nodes have no link{cause}"), advice))
}

fn lossy(report: &Report, peer: &PeerSnapshot) -> Option<(String, &'static str)> {
    let advice = "Check the cables and switch ports between the nodes named here. If only one is \
                  named, check its own.";
    report
        .is_lossy_to(&peer.name)
        .then(|| ("Packets lost between nodes in the last minute".into(), advice))
}

fn without_udp(_: &Report, peer: &PeerSnapshot) -> Option<(String, &'static str)> {
    let advice = "Let UDP through to and from their peer ports, as for TCP. They work without it, \
                  but a lost packet then costs writes.";
    Some((format!("Nodes are linked by TCP alone: {}", peer.udp_error.as_ref()?), advice))
}
