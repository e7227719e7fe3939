//! Refuses the rules that can't mean what their author wanted.

use std::collections::{HashMap, HashSet};

use qgate_modbus::function::sets_addresses;

use super::rule::{Cells, Rule, Subject, Target};
use crate::Plant;
use crate::check::{Checked, Mistake, Section};

impl Plant {
    /// Checks all that doesn't depend on the list of tags.
    pub(crate) fn check_rules(&self) -> Checked {
        let mut known_targets = HashSet::new();
        for (number, station) in self.stations.iter().enumerate() {
            let mut bounded = HashMap::new();
            for (key, rules) in station.lists() {
                for (position, rule) in rules.iter().enumerate() {
                    let fail = |why: &str| Err(mistake((number, key, position), rule, why));
                    let Rule { target, unit, subject, bounds } = rule;
                    if known_targets.insert(target)
                        && let Some(why) = self.lacks(target)
                    {
                        return fail(&why);
                    }
                    let writes =
                        matches!(subject, Subject::Function(it) if sets_addresses(it.code));
                    if key == "read" && (writes || bounds.is_some()) {
                        return fail("a write is described; move it from `read` to `write`");
                    }
                    if let Some(bounds) = bounds
                        && let Some(other) = bounded.insert((target, unit, subject), bounds)
                        && other != bounds
                    {
                        return fail(&format!(
                            "the same value already has the limit {other}; to allow either, write \
                             one rule with {other} or {bounds}"
                        ));
                    }
                }
            }
        }
        Ok(())
    }

    /// A misspelled name would forbid what its author meant to allow, or leave a value unbounded.
    fn lacks(&self, target: &Target) -> Option<String> {
        let first = self.cells.iter().find(|cell| target.covers_cell(cell));
        let is_hall = |name| self.cells.iter().any(|cell| cell.hall.as_ref() == Some(name));
        Some(match (&target.cells, first, &target.controller) {
            (Cells::One(name), None, _) if is_hall(name) => {
                format!("{name} is a hall; begin the rule with \"hall {target}\"")
            }
            (Cells::One(name), None, _) => {
                format!("no cell is named {name:?}; correct it, or write * for all")
            }
            (Cells::Hall(name), None, _) => format!("no cell has hall = {name:?}; correct it"),
            (.., Some(name))
                if !self
                    .cells
                    .iter()
                    .any(|it| target.covers_cell(it) && it.controller(name).is_some()) =>
            {
                format!("no controller there is named {name:?}; correct it, or write * for all")
            }
            _ => return None,
        })
    }
}

/// A mistake in the rule at this position of this list of this station.
pub(super) fn mistake(
    (station, key, position): (usize, &'static str, usize),
    rule: &Rule,
    why: &str,
) -> Mistake {
    let message = format!("in the rule \"{}\", {why}", qgate_text::printable(&rule.to_string()));
    Mistake { section: Section::Station(station), key, entry: Some(position), message }
}
