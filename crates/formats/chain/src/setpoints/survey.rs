//! Which of a controller's setpoints a start can't rely on.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::IpAddr;

use qgate_modbus::Span;

use super::Setpoints;
use super::marks::{Mark, Marks, Place};
use super::proofs::Unseen;
use super::starts::{Recipe, Word};
use super::trimmed::Trimmed;
use super::writers::{Connection, State, Way, Writer, host_digest};
use crate::outcome::Outcome;
use crate::write::Write;

/// How one controller's addresses stand.
#[derive(Clone, Debug)]
pub struct Survey<'a> {
    setpoints: &'a Setpoints,
    controller: u64,
    marks: Marks,
    trimmed: Trimmed,
    /// What [`Self::is_last_writer`] has found so far, since that takes a pass over all the marks.
    last_writers: RefCell<BTreeMap<(u64, u8), bool>>,
}

/// A start, as far as its proofs depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Starting {
    /// Its record's index.
    pub index: u64,
    /// The process that took it.
    pub process: u64,
    /// The connection that it came by.
    pub connection: Option<Connection>,
    /// The leader has lost no node since this index. A setpoint of level 7 that has come by another
    /// process has no other proof.
    pub calm_from: u64,
}

/// A start that was refused, with no later one of its recipe judged since.
#[derive(Clone, Copy, Debug)]
pub struct Refusal<'a> {
    /// Its unit id and its setpoints, unless the chain is of level 7.
    pub needs: Option<(u8, &'a Recipe)>,
    /// The same start, if it came again now.
    pub again: Starting,
}

/// Addresses whose last write may not have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missing {
    /// The unit id of that write.
    pub unit: u8,
    /// The addresses.
    pub span: Span,
    /// The index of the last write that is known.
    pub index: u64,
    /// The index of the record from which on they have been in doubt.
    pub since: u64,
    /// Why they are.
    pub doubt: Doubt,
    /// Who sent that write, if that is known.
    pub host: Option<IpAddr>,
}

/// Why a setpoint may be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// The controller hasn't confirmed its last write.
    Unconfirmed,
    /// Its connection is open, and nothing shows that it has lost no later write.
    Unanswered,
    /// Its connection has broken, or has failed to show that.
    Broken,
    /// Its connection is closed, and a start, a further download or a fault has followed.
    Spent,
    /// It hasn't been written since its interlock began, and a fault has followed.
    Unseen,
}

impl Starting {
    /// The start `write` at `index`.
    pub fn of(write: &Write<'_>, index: u64, calm_from: u64) -> Self {
        let (process, connection) = (write.origin.incarnation, Connection::of(write));
        Self { index, process, connection, calm_from }
    }
}

impl Setpoints {
    /// How a controller's addresses stand, if its open writes end as `outcome_of` their indexes says.
    /// One for which that gives nothing is left out.
    pub fn survey<'a>(
        &self,
        name: &str,
        outcome_of: impl Fn(u64) -> Option<Outcome<&'a [u8]>>,
    ) -> Survey<'_> {
        let controller = self.key(name);
        let mut marks = self.marks.only(controller);
        let mut trimmed = self.proofs.as_ref().map(|it| it.trimmed.only(controller));
        let refused_at = self.entry(controller).map_or(0, |it| it.refused_at);
        for change in self.open.iter().filter(|it| it.place.controller == controller) {
            let effect = outcome_of(change.index).and_then(|it| self.effect(&marks, change, &it));
            let (Some(effect), is_followed) = (effect, self.follows(&change.place)) else {
                continue;
            };
            match trimmed.as_mut().filter(|_| is_followed) {
                Some(it) => {
                    it.record(&mut marks, (change, effect), refused_at, |it| self.follows(it))
                }
                None => marks.apply(change, effect, is_followed),
            }
        }
        let (trimmed, last_writers) = (trimmed.unwrap_or_default(), RefCell::default());
        Survey { setpoints: self, controller, marks, trimmed, last_writers }
    }

    /// The index of the last record which says that a start was refused there, and those refusals.
    pub fn refusals(&self, name: &str) -> Option<(u64, Vec<Refusal<'_>>)> {
        let controller = self.key(name);
        let refused_at = Some(self.entry(controller)?.refused_at).filter(|&it| it > 0)?;
        let again = Starting { index: u64::MAX, process: 0, connection: None, calm_from: 0 };
        let Some(proofs) = &self.proofs else {
            return Some((refused_at, vec![Refusal { needs: None, again }]));
        };
        let refusals = proofs.starts.of(controller).filter(|it| it.is_refused).filter_map(|it| {
            let (unit, sender) = it.sender?;
            let again =
                Starting { process: sender.process, connection: sender.connection(), ..again };
            Some(Refusal { needs: Some((unit, &it.recipe)), again })
        });
        Some((refused_at, refusals.collect()))
    }
}

impl Survey<'_> {
    /// The addresses that may be missing for a `start`.
    pub fn missing(&self, start: Starting) -> impl Iterator<Item = Missing> {
        let proofs = self.setpoints.proofs.as_deref();
        let asked =
            proofs.and_then(|it| it.starts.of(self.controller).find(|it| it.index == start.index));
        let marks = self.marks.of(self.controller).chain(self.trimmed.of(self.controller));
        let marks = marks.filter_map(move |(Place { unit, span, .. }, mark): (_, &Mark)| {
            let Mark { index, writer, .. } = *mark;
            let (doubt, since) = match doubt(mark, start, asked.and_then(|it| it.word_of(&writer)))
            {
                _ if mark.is_lacking() => (Doubt::Unconfirmed, mark.lacking_since),
                Some(doubt) if writer.until() < u64::MAX => (doubt, writer.until()),
                doubt => (doubt?, index),
            };
            Some(Missing { unit, span, index, since, doubt, host: self.host_of(&writer) })
        });
        let unseen = proofs.into_iter().flat_map(|it| &it.unseen);
        let unseen =
            unseen.filter(move |it| it.controller == self.controller && it.until < start.index);
        marks.chain(unseen.map(|&Unseen { span, until, .. }| {
            // Any unit may have had them.
            Missing { unit: 0, span, index: 0, since: until, doubt: Doubt::Unseen, host: None }
        }))
    }

    /// Whether a later write to an address of `missing` went to `unit`, and was confirmed. Another host's
    /// is a trim, and makes up for no write that may have been lost after it.
    pub fn is_overwritten(&self, missing: &Missing, address: u16, unit: u8) -> bool {
        let span = Span::new(missing.span.table, address, 1);
        let mut marks = self.marks.within(&Place { controller: self.controller, unit, span });
        let refused_at = self.setpoints.entry(self.controller).map_or(0, |it| it.refused_at);
        let is_trim = |it: &Mark| {
            missing.doubt != Doubt::Unconfirmed
                && !(missing.index..it.index).contains(&refused_at)
                && (missing.host.map(host_digest))
                    .is_some_and(|host| host != it.writer.host() && self.is_last_writer(host, unit))
        };
        marks.any(|(_, it)| it.index > missing.index && it.is_whole() && !is_trim(it))
    }

    /// Whether a `host` has a setpoint in place that no write to `unit` has replaced.
    fn is_last_writer(&self, host: u64, unit: u8) -> bool {
        *self.last_writers.borrow_mut().entry((host, unit)).or_insert_with(|| {
            let its = self.marks.of(self.controller).filter(|it| it.1.writer.host() == host);
            its.filter(|it| self.setpoints.follows(&it.0)).any(|(place, mark)| {
                let later = self.marks.within(&Place { unit, ..place });
                let len = |it: Place| usize::from(it.span.last - it.span.start) + 1;
                later.filter(|it| it.1.index > mark.index).map(|it| len(it.0)).sum::<usize>()
                    < len(place)
            })
        })
    }

    fn host_of(&self, writer: &Writer) -> Option<IpAddr> {
        let hosts = &self.setpoints.proofs.as_ref()?.hosts;
        hosts.iter().copied().find(|&it| host_digest(it) == writer.host())
    }
}

/// This is the rule: a write serves a start only by one of three proofs.
fn doubt(Mark { index, writer, .. }: &Mark, start: Starting, word: Option<Word>) -> Option<Doubt> {
    let Way::Named { state, .. } = writer.way else {
        let is_calm = writer.process == start.process || *index >= start.calm_from;
        return (start.index > writer.until() || !is_calm).then_some(Doubt::Broken);
    };
    let is_own = start.connection.is_some() && start.connection == writer.connection();
    match (word, state) {
        _ if is_own => None,
        (Some(Word::Shown), _) => None,
        (Some(Word::Overtaken), _) => Some(Doubt::Broken),
        _ if writer.serves_closed(start.index) => None,
        (_, State::Open) => Some(Doubt::Unanswered),
        (_, State::Lost) => Some(Doubt::Broken),
        (_, State::Closed | State::Datagram) => Some(Doubt::Spent),
    }
}
