//! Tries new rules on the writes of the past.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use super::breaches::{Breaches, times};
use super::effect::Effect;
use super::rule::Function;
use super::{Attempt, CellRules, Refusal, Rules};
use crate::Caller;

/// The logged writes that old rules allow and new ones forbid.
#[derive(Debug)]
pub struct Trial {
    rules: [Arc<Rules>; 2],
    judges: HashMap<Arc<str>, [CellRules; 2]>,
    denied: BTreeMap<String, u64>,
    breaches: Breaches,
    /// The writes under a name that the old rules no longer have.
    untried: BTreeMap<String, u64>,
}

impl Trial {
    /// One that has seen no write.
    pub fn new(old: Arc<Rules>, new: Arc<Rules>) -> Self {
        let (judges, denied, breaches, untried) = Default::default();
        Self { rules: [old, new], judges, denied, breaches, untried }
    }

    /// Judges a write by both.
    pub fn add_write<'a>(
        &mut self,
        caller: impl Into<Caller<&'a str>>,
        cell: &Arc<str>,
        controller: &str,
        attempt: Attempt<'_>,
    ) {
        let caller = caller.into();
        let judges = || self.rules.clone().map(|rules| CellRules::new(rules, cell));
        let [old, new] = self.judges.entry(cell.clone()).or_insert_with(judges);
        let Some(settings) = self.rules[0].cell(cell).and_then(|it| it.controller(controller))
        else {
            *self.untried.entry(format!("{cell}/{controller}")).or_default() += 1;
            return;
        };
        let names = self.rules[1].names_for(cell, settings);
        let Some(renamed) =
            names.into_iter().find(|it| new.judge(caller, it, attempt).enforced().is_some())
        else {
            return;
        };
        let Some(refusal) = new.judge(caller, renamed, attempt).enforced() else { return };
        let before = old.judge(caller, controller, attempt);
        let station = match before.station {
            _ if before.enforced().is_some() => return,
            "" => caller.to_string(),
            name => name.to_owned(),
        };
        if let Refusal::OutOfRange { breach, .. } = refusal {
            return self.breaches.add(format!("{cell}/{controller}: {station}"), breach);
        }
        let span = Effect::of(settings, attempt.pdu).reach(settings, attempt.pdu);
        let what = span.map_or_else(|| Function::of(attempt.pdu).to_string(), |it| it.to_string());
        *self.denied.entry(format!("{cell}: {station} loses {controller} {what}")).or_default() +=
            1;
    }

    /// A sentence for each kind of write that would be refused. Each ends with its count.
    pub fn findings(&self) -> impl Iterator<Item = String> {
        let denied = self.denied.iter();
        let denied =
            denied.map(|(what, &count)| format!("{what}, which it wrote {}", times(count)));
        let breaches = self.breaches.in_words("would have broken");
        let untried = self.untried.iter().map(|(name, &count)| {
            format!(
                "no rule was tried on the former name {name}, which was written {}",
                times(count)
            )
        });
        denied
            .chain(untried)
            .chain(breaches.map(|(what, count)| format!("{what}, {}", times(count))))
    }
}
