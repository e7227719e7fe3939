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
mod recipes;
mod retrofit;
mod takeover;
mod tuning;

use std::path::Path;
use std::time::Duration;

use qgate_admin::ClientError;
use qgate_config::{AccessKeys, Node, Plant, StationTls, Tls};

pub use self::disk::flush_times;
pub use self::finding::{Finding, Verdict};
use self::guards::Guards;
use self::network::in_parallel;
use self::retrofit::Held;
pub use self::tuning::{Setting, tune};

/// Long enough for the resolver to try a second name server.
const NAME_TIME_MAX: Duration = Duration::from_secs(15);

/// Checks a running plant through its nodes, with the read token.
pub fn examine_plant(plant: &Plant) -> Result<Vec<Finding>, ClientError> {
    let mut findings = plant_file(plant);
    findings.extend(in_parallel(|| plant::examine(plant))?);
    Ok(findings)
}

/// Runs every check for `node`, which keeps its data in `data`. This takes a few seconds.
pub fn examine_node(plant: &Plant, node: &Node, data: &Path, files_needed: usize) -> Vec<Finding> {
    qgate_names::learn(plant, &node.name, NAME_TIME_MAX);
    let mut findings = plant_file(plant);
    let tls = AccessKeys::load(plant).and_then(|_| Tls::load(plant, &node.name));
    findings.push(match &tls {
        Ok(_) => Finding::new(Verdict::Pass, "keys", "all that this node needs are here"),
        Err(error) => Finding::new(Verdict::Fail, "keys", error),
    });
    findings.extend(certificate_for_stations(plant, node));
    findings.extend(forwarding(plant, node));
    findings.extend(disk::examine(data, plant.deadline));
    findings.extend(machine::examine(plant, node, files_needed));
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

fn certificate_for_stations(plant: &Plant, node: &Node) -> Option<Finding> {
    let mut controllers = plant.cells_of(&node.name).flat_map(|cell| &cell.controllers);
    let file = StationTls::path_of(plant, &node.name);
    (controllers.any(|it| it.tls_port.is_some()) && !file.exists()).then(|| {
        let detail = format!("without {}, stations see a self-signed certificate", file.display());
        Finding::new(Verdict::Warn, "keys", detail)
    })
}

fn forwarding(plant: &Plant, node: &Node) -> Option<Finding> {
    let controllers = plant.cells_of(&node.name).flat_map(|cell| &cell.controllers);
    let error = qgate_address::check_forwarding(plant, &node.name, controllers).err()?;
    Some(Finding::new(Verdict::Fail, "forwarding", error))
}

fn plant_file(plant: &Plant) -> Vec<Finding> {
    let warning = |detail| Finding::new(Verdict::Warn, "plant file", detail);
    let exposed = plant.cells.iter().filter(|cell| plant.leaves_order_to_chance(cell));
    let exposed = Vec::from_iter(exposed.map(|cell| &*cell.name));
    let order = (!exposed.is_empty()).then(|| {
        let detail = "a long stall of the network can reorder writes; set source_address, or where \
                      the network can't move one, state its longest stall as transit_max_ms";
        Finding::new(Verdict::Fail, &finding::abridged(&exposed), detail)
    });
    let rules = match qgate_config::Rules::load(plant.clone()) {
        Ok(rules) => rules.warnings().into_iter().map(warning).collect(),
        Err(error) => vec![Finding::new(Verdict::Fail, "rules", error)],
    };
    plant.warnings().into_iter().map(warning).chain(order).chain(rules).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_on_a_real_network_needs_a_source_address_or_a_stated_bound_on_stalls() {
        let fails = |top: &str, cell: &str, device: &str| {
            let node = |n| {
                format!(
                    "[[node]]\nname = 'n{n}'\nhost = '10.0.1.{n}'\npeer_port = 1\nadmin_port = 2\n"
                )
            };
            let text = format!(
                "{top}\n{}[[cell]]\nname = 'paint'\nnodes = ['n1', 'n2', 'n3']\n{cell}\n\
                 [[cell.controller]]\nname = 'oven'\naddress = '{device}:502'\nport = 6001",
                [1, 2, 3].map(node).concat()
            );
            // `bundle` writes the file out again, which must keep the statement.
            let text = Plant::parse(&text, "").unwrap().to_toml();
            plant_file(&Plant::parse(&text, "").unwrap())
                .iter()
                .any(|it| it.verdict == Verdict::Fail)
        };
        assert!(fails("", "", "10.0.2.1") && fails("", "", "oven.plant"));
        assert!(!fails("", "", "127.0.0.1"));
        assert!(!fails("", "source_address = '10.0.2.9'", "10.0.2.1"));
        assert!(!fails("transit_max_ms = 1000", "", "10.0.2.1"));
    }

    #[test]
    fn a_node_that_takes_tls_is_warned_until_it_has_a_certificate() {
        let (keys, node) = (tempfile::tempdir().unwrap(), Node::default());
        let mut plant = Plant { keys: keys.path().into(), ..Plant::default() };
        plant.cells.push(qgate_config::Cell::default());
        assert!(certificate_for_stations(&plant, &node).is_none());
        let controller = qgate_config::Controller { tls_port: Some(802), ..Default::default() };
        plant.cells[0].controllers.push(controller);
        assert!(certificate_for_stations(&plant, &node).is_some());
        std::fs::write(keys.path().join(StationTls::file_of(&node.name)), "").unwrap();
        assert!(certificate_for_stations(&plant, &node).is_none());
        // A revision has public keys of its own.
        plant.secrets = Some(std::mem::replace(&mut plant.keys, "revision".into()));
        assert!(certificate_for_stations(&plant, &node).is_none());
    }

    #[test]
    fn a_list_of_tags_that_would_keep_a_node_from_starting_fails() {
        let findings = plant_file(&Plant { tags: Some("missing.csv".into()), ..Plant::default() });
        assert!(
            matches!(&findings[..], [it] if it.verdict == Verdict::Fail && it.detail.contains("missing.csv"))
        );
    }
}
