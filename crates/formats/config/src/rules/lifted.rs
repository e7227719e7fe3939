//! Finds a limit that is written down, and that some controller would escape in silence.

use std::collections::HashSet;

use qgate_tags::Tag;

use super::Rules;
use super::rule::Subject;

impl Rules {
    pub(super) fn check_no_limit_is_lifted(&self) -> Result<(), String> {
        let rules = self.plant.stations.iter().flat_map(|it| &it.write);
        let bounded = HashSet::<_>::from_iter(rules.filter_map(|rule| match &rule.subject {
            Subject::Tag(name) if rule.bounds.is_some() => Some(name.to_lowercase()),
            _ => None,
        }));
        if let Some((line, _)) = self.tags.skipped_names().find(|it| bounded.contains(it.1)) {
            return Err(format!(
                "line {line} of the tags is skipped, so a station's limit on its name would not hold \
                 there; correct the row, or remove it"
            ));
        }
        let is_limited =
            |tag: &&Tag| tag.limit.is_some() || bounded.contains(&tag.name.to_lowercase());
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
}
