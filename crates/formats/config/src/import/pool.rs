//! Places cells on a pool of machines.

use std::collections::HashMap;

use super::entry::{Entry, plain_name};
use crate::Plant;
use crate::sheet::{Sheet, SheetError, title_words};

/// A machine that may guard cells.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Machine {
    /// `NAME=HOST`, `HOST`, or the `NAME` of a node that the plant has.
    pub node: String,
    /// If set, it guards only cells of this hall.
    pub hall: Option<String>,
}

impl Machine {
    /// Reads a list with the column `host`, and perhaps `name` and `hall`.
    pub fn read_list(csv: &[u8]) -> Result<Vec<Self>, SheetError> {
        fn alias(words: &str) -> &str {
            match words {
                "ip" | "ip_address" | "address" => "host",
                "node" | "machine" | "hostname" | "node_name" | "machine_name" => "name",
                other => other,
            }
        }
        let Sheet { header, rows, .. } = Sheet::read(csv, &["host"], alias)?.whole()?;
        if rows.is_empty() {
            return Err(header.error("there is no machine under this header".into()));
        }
        let column = |title: &String| Some(alias(&title_words(title)).to_owned());
        let columns: Vec<_> = header.fields.iter().map(column).collect();
        let machine = |entry: Entry<'_>| {
            let host = entry.host("host")?;
            let name = entry.optional("name")?.map(plain_name);
            let node = name.map_or_else(|| host.to_owned(), |name| format!("{name}={host}"));
            Ok(Self { node, hall: entry.optional("hall")?.map(plain_name) })
        };
        let read = |row| Entry::new(&columns, row).and_then(machine).map_err(|why| row.error(why));
        rows.iter().map(read).collect()
    }
}

/// Gives each cell the group of three machines whose busiest member has the fewest controllers.
///
/// Groups are fixed, because a node batches its packets by peer and so is cheapest with few peers.
pub(super) struct Pool {
    by_hall: HashMap<Option<String>, Vec<String>>,
    controllers: HashMap<String, usize>,
}

impl Pool {
    /// `nodes` gives each machine's hall and name. What they guard in `plant` counts as their load.
    pub(super) fn new(plant: &Plant, nodes: Vec<(Option<String>, String)>) -> Self {
        let mut pool = Self { by_hall: HashMap::new(), controllers: HashMap::new() };
        for (hall, node) in nodes {
            pool.by_hall.entry(hall).or_default().push(node);
        }
        plant.cells.iter().for_each(|cell| pool.count(&cell.nodes, cell.controllers.len()));
        pool
    }

    /// Uses the machines of `hall`, or if it has none, those of no hall. There must be three.
    pub(super) fn place(&mut self, hall: &Option<String>, size: usize) -> Option<[String; 3]> {
        let nodes = self.by_hall.get(hall).or(self.by_hall.get(&None)).filter(|n| n.len() >= 3)?;
        // Groups overlap only where that is the one way to use every machine.
        let step = if nodes.len() % 3 == 0 { 3 } else { 1 };
        let group = |first: usize| [0, 1, 2].map(|k| &nodes[(first + k) % nodes.len()]);
        let load = |group: &[&String; 3]| {
            let loads = group.map(|node| self.controllers.get(node).copied().unwrap_or(0));
            (loads.into_iter().max(), loads.into_iter().sum::<usize>())
        };
        let chosen = (0..nodes.len()).step_by(step).map(group).min_by_key(load)?.map(String::clone);
        self.count(&chosen, size);
        Some(chosen)
    }

    fn count(&mut self, nodes: &[String; 3], controllers: usize) {
        for node in nodes {
            *self.controllers.entry(node.clone()).or_default() += controllers;
        }
    }
}
