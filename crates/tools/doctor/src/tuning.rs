//! Gives a plant the settings that the checks advise.

use std::collections::HashMap;

use qgate_config::{Controller, Plant};

use crate::Finding;

/// A line for the section of one controller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting {
    /// As `CELL/NAME`.
    pub controller: String,
    /// Such as `deadline_ms = 250`.
    pub line: String,
}

/// Follows the advice of the `findings`, and returns those that still need a person.
pub fn tune(plant: &mut Plant, findings: Vec<Finding>) -> Vec<Finding> {
    let deadline = plant.deadline;
    let mut controllers = HashMap::new();
    for cell in &mut plant.cells {
        let named =
            cell.controllers.iter_mut().map(|it| (format!("{}/{}", cell.name, it.name), it));
        controllers.extend(named);
    }
    let mut follow = |Setting { controller, line }: &Setting| -> Result<(), String> {
        let old = controllers.get_mut(controller).ok_or("the plant file has no such controller")?;
        let new = old.with(line)?;
        // Each check advises the least that it needs, and another may need more.
        let times = |it: &Controller| [it.deadline.unwrap_or(deadline), it.timeout, it.gap];
        if times(&new) >= times(old) {
            **old = new;
        }
        Ok(())
    };
    let open = findings.into_iter().filter_map(|finding| {
        let refusals = finding.settings.iter().filter_map(|it| follow(it).err());
        match Vec::from_iter(refusals).first() {
            Some(why) => {
                let detail = format!("{}. That can't be written: {why}", finding.detail);
                Some(Finding { detail, ..finding })
            }
            None => (finding.settings.is_empty() || finding.is_live).then_some(finding),
        }
    });
    open.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Verdict;

    #[test]
    fn the_longest_advised_time_counts_and_a_setting_that_clashes_is_left_to_a_person() {
        let mut plant =
            Plant::parse(include_str!("../../../formats/config/tests/plant.toml"), "").unwrap();
        let cell = &mut plant.cells[0];
        cell.controllers[0].keep_alive = std::time::Duration::from_secs(9);
        let subject = format!("{}/{}", cell.name, cell.controllers[0].name);
        let advice = ["deadline_ms = 2550", "idle_close_ms = 500", "deadline_ms = 150"];
        let findings =
            advice.map(|it| Finding::new(Verdict::Fail, &subject, "").advising([it.into()]));
        let open = tune(&mut plant, findings.into());
        assert_eq!(plant.cells[0].controllers[0].deadline.unwrap().as_millis(), 2550);
        assert!(matches!(&open[..], [it] if it.detail.contains("keep_alive_ms")), "{open:?}");
    }
}
