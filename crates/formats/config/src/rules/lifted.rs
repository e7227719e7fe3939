//! Finds a limit that is written down, and that some controller would escape in silence.

use std::collections::{HashMap, HashSet};

use qgate_tags::{SkippedName, Tag};

use super::Rules;
use super::rule::{Subject, Target};

impl Rules {
    pub(super) fn check_no_limit_is_lifted(&self) -> Result<(), String> {
        let rules = self.plant.stations.iter().flat_map(|it| &it.write);
        let mut bounded = HashMap::<_, HashSet<_>>::new();
        for rule in rules.filter(|rule| rule.bounds.is_some()) {
            if let Subject::Tag(name) = &rule.subject {
                bounded.entry(name.to_lowercase()).or_default().insert(&rule.target);
            }
        }
        let escapes = |row: &&SkippedName| {
            bounded.get(&row.name).is_some_and(|targets| self.may_be_among(row, targets))
        };
        if let Some(SkippedName { line, .. }) = self.tags.skipped_names().iter().find(escapes) {
            return Err(format!(
                "line {line} of the tags is skipped, so a station's limit on its name would not hold \
                 there; correct the row, or remove it"
            ));
        }
        let is_limited =
            |tag: &&Tag| tag.limit.is_some() || bounded.contains_key(&tag.name.to_lowercase());
        let (mut layouts, mut placed) = (HashSet::new(), HashSet::new());
        for (_, cell, controller) in self.plant.controllers() {
            let (cell, name) = (&cell.name, &controller.name);
            if !layouts.insert(self.place(cell, name).layout) {
                continue;
            }
            let tags = self.tags.of(cell, name);
            for tag in tags.iter().filter(is_limited) {
                placed.insert(tag.line);
                if !tags.units_taken_from(tag, |it| !it.can_be_limited()).is_empty() {
                    return Err(format!(
                        "line {} of the tags: its limit would not hold at {cell}/{name}, where a row \
                         that can't have one takes its place: {tag}; remove that row, or give this one \
                         its cells and unit ids",
                        tag.line
                    ));
                }
            }
        }
        let orphan = self.tags.iter().filter(is_limited).find(|it| !placed.contains(&it.line));
        orphan.map_or(Ok(()), |tag| {
            Err(format!(
                "line {} of the tags: the plant has no such controller, so a station's limit on this \
                 tag would not hold: {tag}; correct its cell and controller, or remove the row",
                tag.line
            ))
        })
    }

    /// A row for no controller of the plant may be meant for any, as after a rename.
    fn may_be_among(&self, row: &SkippedName, targets: &HashSet<&Target>) -> bool {
        let controllers = self.plant.controllers();
        let own =
            Vec::from_iter(controllers.filter(|(_, cell, it)| row.is_of(&cell.name, &it.name)));
        own.is_empty()
            || own.into_iter().any(|(_, cell, controller)| {
                targets.iter().any(|it| it.covers_cell(cell) && it.covers_controller(controller))
            })
    }
}
