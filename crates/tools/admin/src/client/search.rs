//! Lets a command search the plant's chains.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use qgate_audit::search::{Nodes, Replica};

use super::Client;
use crate::replicas;

impl Nodes for Client {
    fn replicas(&self, cells: &[&str]) -> BTreeMap<String, Vec<Replica>> {
        let nodes = cells.iter().filter_map(|cell| self.plant.cell(cell)).flat_map(|c| &c.nodes);
        let nodes = BTreeSet::from_iter(nodes.map(String::as_str));
        let reports = self.runtime.block_on(self.dialer.get_all(nodes.into_iter(), "/api/node"));
        self.runtime.block_on(replicas::rank(&self.plant, cells, &reports, &self.dialer))
    }

    fn ask(&self, node: &str, route: &str, query: &str) -> Result<Box<dyn Read + Send>, String> {
        let answer = self.audit(node, route, query).map_err(|error| error.to_string())?;
        Ok(Box::new(answer))
    }
}
