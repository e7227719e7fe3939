//! Checks that a machine, its peers and its controllers can meet the plant's deadline.

#![forbid(unsafe_code)]

mod controllers;
mod disk;
mod finding;
mod guards;
mod machine;
mod network;
mod paths;
mod peers;
mod plant;
mod retrofit;
mod takeover;

use std::path::Path;
use std::time::Duration;

use qgate_admin::ClientError;
use qgate_config::{AccessKeys, Node, Plant, Tls};

pub use self::disk::flush_times;
pub use self::finding::{Finding, Verdict};
use self::guards::Guards;
use self::network::in_parallel;
use self::retrofit::Held;

/// Long enough for the resolver to try a second name server.
const NAME_TIME_MAX: Duration = Duration::from_secs(15);

/// Checks a running plant through its nodes, with the read token.
pub fn examine_plant(plant: &Plant) -> Result<Vec<Finding>, ClientError> {
    let mut findings = plant_file(plant);
    findings.extend(in_parallel(|| plant::examine(plant))?);
    Ok(findings)
}

/// Runs every check for `node`, which keeps its data in `data`. This takes a few seconds.
pub fn examine_node(plant: &Plant, node: &Node, data: &Path) -> Vec<Finding> {
    qgate_names::learn(plant, &node.name, NAME_TIME_MAX);
    let mut findings = plant_file(plant);
    let tls = AccessKeys::load(plant).and_then(|_| Tls::load(plant, &node.name));
    findings.push(match &tls {
        Ok(_) => Finding::new(Verdict::Pass, "keys", "all that this node needs are here"),
        Err(error) => Finding::new(Verdict::Fail, "keys", error),
    });
    findings.extend(disk::examine(data, plant.deadline));
    findings.extend(machine::examine(plant, node));
    let guards = in_parallel(|| Guards::around(plant, node));
    let overview = plant::overview_around(plant, &guards);
    let held = overview.as_ref().map(Held::of).unwrap_or_default();
    in_parallel(|| {
        findings.extend(tls.iter().flat_map(|tls| peers::examine(plant, node, tls)));
        findings.extend(paths::examine(plant, node, &held));
        findings.extend(controllers::examine(plant, node, &guards, &held));
        findings.extend(takeover::examine(plant, node, &guards));
    });
    // The leaders have now timed the reads, and name the settings that a slow controller needs.
    let overview = overview.and_then(|_| plant::overview_around(plant, &guards));
    findings.extend(overview.iter().flat_map(|it| plant::problems_of(plant, it, node)));
    findings
}

fn plant_file(plant: &Plant) -> Vec<Finding> {
    let warning = |detail| Finding::new(Verdict::Warn, "plant file", detail);
    plant.warnings().into_iter().map(warning).collect()
}
