//! Drafts station rules from the writes that a plant has seen.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use qgate_modbus::{Span, Table};

use crate::{Plant, Station, WriteRule};

/// The narrowest rules that allow a set of writes.
#[derive(Debug, Default)]
pub struct Draft(BTreeMap<IpAddr, BTreeMap<(String, String), Seen>>);

/// What one host has written at one controller.
#[derive(Debug, Default)]
struct Seen {
    /// By unit, table, first and last address.
    spans: BTreeSet<(u8, Table, u16, u16)>,
    /// The units that got a function of unknown effect, which no range can allow.
    whole_units: BTreeSet<u8>,
}

impl Draft {
    /// Adds a write, unless the plant no longer has its controller.
    pub fn add(&mut self, plant: &Plant, host: IpAddr, place: [&str; 2], unit: u8, pdu: &[u8]) {
        let [cell, name] = place;
        let Some(controller) = plant.cell(cell).and_then(|it| it.controller(name)) else { return };
        let seen = self.0.entry(host).or_default().entry((cell.into(), name.into())).or_default();
        match controller.reach(pdu) {
            Some(Span { table, start, last }) => seen.spans.insert((unit, table, start, last)),
            None => seen.whole_units.insert(unit),
        };
    }

    /// One station for each set of hosts that wrote the same.
    pub fn stations(&self) -> Vec<Station> {
        let mut stations: Vec<Station> = Vec::new();
        for (&host, controllers) in &self.0 {
            let rules = controllers.iter().flat_map(|((cell, name), seen)| seen.rules(cell, name));
            let write: Vec<_> = rules.collect();
            match stations.iter_mut().find(|station| station.write == write) {
                Some(station) => station.hosts.push(host.into()),
                None => {
                    let name = format!("host-{host}").replace(':', "-");
                    stations.push(Station { name, hosts: vec![host.into()], write });
                }
            }
        }
        stations
    }

    /// The stations as `[[station]]` sections, with a line for each rule.
    pub fn to_toml(&self) -> String {
        let table = toml::Table::from_iter([(
            "station".to_owned(),
            toml::Value::try_from(self.stations()).expect("stations are TOML values"),
        )]);
        toml::to_string_pretty(&table).expect("a table can be written")
    }
}

impl Seen {
    /// Joins the ranges that overlap or touch.
    fn rules(&self, cell: &str, controller: &str) -> Vec<WriteRule> {
        let mut limits: Vec<_> =
            self.whole_units.iter().map(|&unit| (unit, None::<Span>)).collect();
        for &(unit, table, start, last) in &self.spans {
            match limits.last_mut() {
                _ if self.whole_units.contains(&unit) => {}
                Some((same, Some(span)))
                    if (*same, span.table) == (unit, table)
                        && start <= span.last.saturating_add(1) =>
                {
                    span.last = span.last.max(last);
                }
                _ => limits.push((unit, Some(Span { table, start, last }))),
            }
        }
        let rule = |(unit, span)| WriteRule {
            cell: cell.to_owned(),
            controller: controller.to_owned(),
            unit: Some(unit),
            span,
        };
        limits.into_iter().map(rule).collect()
    }
}
