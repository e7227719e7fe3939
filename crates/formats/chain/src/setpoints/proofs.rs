//! What a chain of level 8 knows besides the marks, and how its notes prove connections whole.

use std::collections::BTreeSet;
use std::net::IpAddr;

use qgate_modbus::Span;
use serde::{Deserialize, Serialize};

use super::marks::{Change, Effect, Marks};
use super::starts::{Recipe, Start, Starts, Word};
use super::trimmed::Trimmed;
use super::writers::{Connection, State, Writer, host_digest};
use super::{SetpointNews, Setpoints};

/// A start asks after no more connections, and is refused if it needs more.
const ASKED_MAX: usize = 32;
/// Every checkpoint has these lists, so only their newest entries stay.
const LISTED_MAX: usize = 64;

/// The part of the summary that level 8 adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Proofs {
    /// The digest of each followed name, with that of its device.
    pub(super) devices: Vec<(u64, u64)>,
    pub(super) starts: Starts,
    pub(super) trimmed: Trimmed,
    /// The denied setpoints of hosts that have had no part in a recipe so far.
    denied: Vec<Change>,
    pub(super) unseen: Vec<Unseen>,
    /// Those that have written setpoints, so that they can be named.
    pub(super) hosts: Vec<IpAddr>,
    pub(super) has_had_writes: bool,
}

/// Addresses that may have been written before they were followed. They count as written by a closed
/// connection of every host, up to their first start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Unseen {
    pub(super) controller: u64,
    pub(super) span: Span,
    /// The index of the first loss since.
    pub(super) until: u64,
}

impl Setpoints {
    /// The open connections, other than its `own`, whose writes a start would go by.
    pub fn others(&self, name: &str, recipe: &Recipe, own: Option<Connection>) -> Vec<Connection> {
        let all = self.writes(self.key(name)).filter(|it| recipe.needs(&it.0) && it.1.is_open());
        let all = BTreeSet::from_iter(all.filter_map(|it| it.1.connection()));
        all.into_iter().filter(|&it| Some(it) != own).take(ASKED_MAX).collect()
    }

    /// Whether a start there has yet to hear of a connection.
    pub fn awaits_word(&self, name: &str) -> bool {
        let starts = self.proofs.iter().flat_map(|it| it.starts.of(self.key(name)));
        starts.filter(|it| !it.is_refused).flat_map(|it| &it.asks).any(|it| it.1 == Word::Awaited)
    }

    /// Whether a write of a `host`, or of any, could yet serve a start by being closed.
    pub fn has_unused(&self, name: &str, host: Option<IpAddr>) -> bool {
        let (controller, host) = (self.key(name), host.map(host_digest));
        let mut unused = self.writes(controller).filter(|it| it.1.until() == u64::MAX);
        let mut unseen = self.proofs.iter().flat_map(|it| &it.unseen);
        unused.any(|it| host.is_none_or(|host| it.1.host() == host))
            || unseen.any(|it| (it.controller, it.until) == (controller, u64::MAX))
    }

    /// Takes the news of a connection that a `process` has noted at `index`, in this `term`.
    pub(super) fn prove(&mut self, controller: u64, news: SetpointNews, by: (u64, u64), term: u64) {
        let (Some(proofs), (process, index)) = (&mut self.proofs, by) else { return };
        match news {
            SetpointNews::Started { recipe, asks, .. } => {
                proofs.unseen.retain(|it| {
                    let is_needed = recipe.spans.iter().any(|span| span.includes(&it.span));
                    !(it.controller == controller && is_needed && it.until == u64::MAX)
                });
                let (index, asks) = (index + 1, asks.into_iter().map(|it| (it, Word::Awaited)));
                let (asks, sender, is_refused) = (asks.collect(), None, false);
                let start =
                    Start { index, controller, recipe: recipe.clone(), sender, asks, is_refused };
                proofs.starts.push(start);
                self.reroute(controller, |place, it| {
                    recipe.needs(&place).then(|| it.limit_to(index));
                });
            }
            SetpointNews::Shown { number, start, term: its } if its == term => {
                let earlier = proofs.starts.open(controller).filter(|it| it.index <= start);
                earlier.for_each(|it| it.hear(Some(Connection { process, number }), Word::Shown));
            }
            SetpointNews::Closed { number } => self.reroute(controller, |_, it| {
                let is_its = it.connection() == Some(Connection { process, number });
                is_its.then(|| it.end(State::Closed));
            }),
            SetpointNews::Carried { from, number } => {
                let to = Connection { process, number };
                let asks = proofs.starts.open(controller).flat_map(|it| &mut it.asks);
                asks.filter(|it| it.0 == from).for_each(|it| it.0 = to);
                self.reroute(controller, |_, it| {
                    (it.connection() == Some(from)).then(|| it.carry(to));
                });
            }
            SetpointNews::Broken(station) => {
                self.limit(controller, Some(host_digest(station.ip())), index);
                self.reroute(controller, |_, it| {
                    (it.process == process && it.is_at(station)).then(|| it.end(State::Lost));
                });
            }
            SetpointNews::Silent(station) => {
                self.limit(controller, Some(host_digest(station.ip())), index)
            }
            SetpointNews::CutOff | SetpointNews::Returned | SetpointNews::NodeLost => {
                self.limit(controller, None, index)
            }
            _ => {}
        }
    }

    /// Has the writes of a `host`, or of all, serve no start after `index` by being closed.
    pub(super) fn limit(&mut self, controller: u64, host: Option<u64>, index: u64) {
        self.reroute(controller, |_, it| {
            host.is_none_or(|host| it.host() == host).then(|| it.limit_to(index));
        });
        let unseen = self.proofs.iter_mut().flat_map(|it| &mut it.unseen);
        unseen
            .filter(|it| it.controller == controller)
            .for_each(|it| it.until = it.until.min(index));
    }

    /// Takes a write to a followed controller, before it joins the open ones.
    pub(super) fn prove_write(&mut self, change: &Change, host: IpAddr) {
        let Some(proofs) = &mut self.proofs else { return };
        let (controller, new) = (change.place.controller, change.writer);
        let start = proofs.starts.open(controller).find(|it| it.index == change.index);
        if let Some(start) = start {
            start.sender = Some((change.place.unit, new));
            self.count_denied(controller);
        }
        if change.command != 0 {
            self.prove_setpoint(change, host);
        }
    }

    fn prove_setpoint(&mut self, change: &Change, host: IpAddr) {
        let (controller, new) = (change.place.controller, change.writer);
        let is_elsewhere = |it: &Writer| it.host() == new.host() && !it.shares_connection(&new);
        let open = self.open.iter().filter(|it| it.place.meets(&change.place));
        let marks =
            self.marks.within(&change.place).map(|(_, it)| (it.bits, it.command, it.writer));
        let earlier = Vec::from_iter(marks.chain(open.map(|it| (it.bits, it.command, it.writer))));
        // Its host is sending the next recipe, so it may have lost the last one's start and more.
        if (earlier.iter()).any(|(bits, _, it)| {
            bits & change.bits != 0 && is_elsewhere(it) && it.until() == u64::MAX
        }) {
            self.reroute(controller, |_, it| {
                _ = is_elsewhere(it).then(|| it.limit_to(change.index))
            });
        }
        let refused_at = self.entry(controller).map_or(0, |it| it.refused_at);
        let Some(proofs) = &mut self.proofs else { return };
        // The refusal has named them, and a gap among them will never be written.
        proofs.unseen.retain(|it| it.controller != controller || refused_at < it.until);
        if earlier.is_empty() || earlier.iter().any(|it| it.1 != change.command) {
            let starts = proofs.starts.open(controller).filter(|it| it.recipe.needs(&change.place));
            starts.for_each(|it| it.hear(new.connection(), Word::Overtaken));
        }
        if !proofs.hosts.contains(&host) {
            list(&mut proofs.hosts, host);
        }
    }

    /// Takes the outcome of the write at `index`, in case that is a start.
    pub(super) fn end_start(&mut self, index: u64, is_judged: bool, is_refused: bool) {
        let Some(start) = self.proofs.as_mut().and_then(|it| it.starts.take(index, is_judged))
        else {
            return;
        };
        if is_refused {
            // No later start waits for a connection that this one has waited for in vain.
            self.reroute(start.controller, |_, it| {
                (start.word_of(it) == Some(Word::Awaited)).then(|| it.end(State::Lost));
            });
            let refused = Start { is_refused, ..start };
            self.proofs.as_mut().expect("it had the start").starts.push(refused);
        }
    }

    /// Whether a host has a setpoint in place, or has sent a start. Only then does a write that it
    /// is denied count as lost, or any stranger could hold up the lots.
    pub fn has_part(&self, name: &str, host: IpAddr) -> bool {
        self.takes_part(&self.marks, self.key(name), host_digest(host))
    }

    /// The same by these `marks`.
    pub(super) fn takes_part(&self, marks: &Marks, controller: u64, host: u64) -> bool {
        let mut starts = self.proofs.iter().flat_map(|it| it.starts.of(controller));
        marks.of(controller).any(|(place, it)| it.writer.host() == host && self.follows(&place))
            || starts.any(|it| it.sender.is_some_and(|it| it.1.host() == host))
    }

    pub(super) fn keep_denied(&mut self, change: &Change) {
        self.proofs.iter_mut().for_each(|it| list(&mut it.denied, *change));
    }

    /// Has the denied writes count whose hosts have since taken part.
    fn count_denied(&mut self, controller: u64) {
        let Some(mut denied) = self.proofs.as_mut().map(|it| std::mem::take(&mut it.denied)) else {
            return;
        };
        denied.retain(|it| {
            let counts = it.place.controller == controller
                && self.takes_part(&self.marks, controller, it.writer.host());
            counts.then(|| self.marks.apply(it, Effect::Failed, true));
            !counts
        });
        self.proofs.as_mut().expect("it had the list").denied = denied;
    }
}

fn list<T>(list: &mut Vec<T>, item: T) {
    list.drain(..(list.len() + 1).saturating_sub(LISTED_MAX));
    list.push(item);
}
