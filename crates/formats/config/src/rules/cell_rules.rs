//! Judges a cell's writes by one plant file, whichever connection they came by.

use std::net::IpAddr;
use std::sync::Arc;

use foldhash::HashMap;
use qgate_modbus::Access;

use super::{Attempt, Grant, Refusal, Rules};
use crate::{Caller, Controller, RuleMode};

/// With more hosts than this, the judge starts afresh.
const HOSTS_KEPT_MAX: usize = 1024;

/// The station rules and the limits of one cell.
#[derive(Debug)]
pub struct CellRules {
    rules: Arc<Rules>,
    cell: String,
    /// Its place in the plant, unless it has been removed.
    place: Option<usize>,
    mode: RuleMode,
    /// The plant has no station, and the cell no limit.
    is_open: bool,
    hosts: HashMap<IpAddr, Known>,
    roles: HashMap<String, Known>,
}

/// What the rules say of one write.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ruling<'a> {
    /// As [`crate::Plant::station_name`] gives it.
    pub station: &'a str,
    /// Why they forbid it, if they do.
    pub refusal: Option<Refusal<'a>>,
    /// What the cell does then.
    pub mode: RuleMode,
}

/// A host or a role that has written.
#[derive(Debug)]
struct Known {
    station: String,
    /// By the name of each controller that it has written to.
    grants: Vec<(String, Grant)>,
}

impl CellRules {
    /// Those of `cell`.
    pub fn new(rules: Arc<Rules>, cell: &str) -> Self {
        let (place, layouts) = rules.cells.get(cell).map(|(place, it)| (*place, it)).unzip();
        let is_open = rules.stations.is_empty()
            && layouts.into_iter().flatten().all(|&layout| rules.limits[layout].is_empty());
        let mode = rules.cell(cell).map(|it| it.rules).unwrap_or_default();
        let (hosts, roles) = Default::default();
        Self { rules, cell: cell.to_owned(), place, mode, is_open, hosts, roles }
    }

    /// The cell's controllers.
    pub fn controllers(&self) -> &[Controller] {
        self.place.map_or(&[], |place| &self.rules.plant.cells[place].controllers)
    }

    /// Allocates only for a caller's first write to a controller.
    pub fn judge<'a>(
        &mut self,
        caller: impl Into<Caller<&'a str>>,
        controller: &str,
        attempt: Attempt<'_>,
    ) -> Ruling<'_> {
        let (rules, mode) = (&self.rules, self.mode);
        if self.is_open {
            return Ruling { station: "", refusal: None, mode };
        } else if self.hosts.len() + self.roles.len() > HOSTS_KEPT_MAX {
            self.roles.clear();
            self.hosts.clear();
        }
        let caller = caller.into();
        let meet = || Known { station: rules.plant.station_name(caller), grants: Vec::new() };
        let Known { station, grants } = match caller {
            Caller::Host(host) => self.hosts.entry(host).or_insert_with(meet),
            Caller::Role(role) if self.roles.contains_key(role) => {
                self.roles.get_mut(role).expect("it is there")
            }
            Caller::Role(role) => self.roles.entry(role.into()).or_insert_with(meet),
        };
        let known = grants.iter().position(|(name, _)| name == controller).unwrap_or_else(|| {
            grants.push((controller.to_owned(), rules.grant(caller, &self.cell, controller)));
            grants.len() - 1
        });
        let grant = &grants[known].1;
        let judge = |settings: &Controller| grant.judge(settings, Access::Write, attempt).err();
        let settings = self.place.and_then(|place| rules.plant.cells[place].controller(controller));
        let refusal = settings.map_or_else(|| judge(&Controller::default()), judge);
        Ruling { station, refusal, mode }
    }
}

impl<'a> Ruling<'a> {
    /// Why the write is kept from its controller, if it is.
    pub fn enforced(self) -> Option<Refusal<'a>> {
        self.refusal.filter(|_| self.mode == RuleMode::Enforce)
    }
}
