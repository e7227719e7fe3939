//! Drafts station rules from the requests that a plant has seen.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use qgate_modbus::{Access, Span, Table};

use crate::{Plant, Station, WriteRule};

/// How often a cell that only reports notes again that a host of no station reads.
pub const READER_NOTE_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// The narrowest rules that a plant must add to allow some writes and readers.
#[derive(Debug)]
pub struct Draft<'a> {
    plant: &'a Plant,
    hosts: BTreeMap<IpAddr, BTreeMap<(String, String), Seen>>,
}

/// What one host has written at one controller.
#[derive(Debug, Default)]
struct Seen {
    /// By unit, table, first and last address.
    spans: BTreeSet<(u8, Table, u16, u16)>,
    /// The units that got a function of unknown effect, which no range can allow.
    whole_units: BTreeSet<u8>,
}

impl<'a> Draft<'a> {
    /// A draft that adds nothing to `plant`.
    pub fn new(plant: &'a Plant) -> Self {
        Self { plant, hosts: BTreeMap::new() }
    }

    /// Adds a host that reads, unless a station has it.
    pub fn add_reader(&mut self, host: IpAddr) {
        if !self.plant.stations.iter().any(|station| station.has_host(host)) {
            self.hosts.entry(host.to_canonical()).or_default();
        }
    }

    /// Adds a write, unless a station's rule allows it or the plant no longer has its controller.
    pub fn add_write(&mut self, host: IpAddr, [cell, name]: [&str; 2], unit: u8, pdu: &[u8]) {
        let plant = self.plant;
        let Some(controller) = plant.cell(cell).and_then(|it| it.controller(name)) else { return };
        if !plant.stations.is_empty()
            && plant.grant(host, cell, name).admits(controller, Access::Write, unit, pdu)
        {
            return;
        }
        let places = self.hosts.entry(host.to_canonical()).or_default();
        let seen = places.entry((cell.into(), name.into())).or_default();
        match controller.reach(pdu) {
            Some(Span { table, start, last }) => seen.spans.insert((unit, table, start, last)),
            None => seen.whole_units.insert(unit),
        };
    }

    /// One station for each set of hosts that wrote the same.
    pub fn stations(&self) -> Vec<Station> {
        let mut stations: Vec<Station> = Vec::new();
        for (&host, controllers) in &self.hosts {
            let rules = controllers.iter().flat_map(|((cell, name), seen)| seen.rules(cell, name));
            let write: Vec<_> = rules.collect();
            match stations.iter_mut().find(|station| station.write == write) {
                Some(station) => station.hosts.push(host.into()),
                None => {
                    let name = self.free_name(host);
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

    fn free_name(&self, host: IpAddr) -> String {
        let plain = format!("host-{host}").replace(':', "-");
        let mut names = [plain.clone()].into_iter().chain((2..).map(|n| format!("{plain}-{n}")));
        let stations = &self.plant.stations;
        let is_free = |name: &String| !stations.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        names.find(is_free).expect("there is no end of names")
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
