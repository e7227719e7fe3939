//! Passes an engine's claims to the node's addresses, and their standings back to the engine.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::net::{IpAddr, SocketAddr};

use qgate_address::{Addresses, Watch};
use qgate_cell::{AddressConfig, AddressStatus, CellId, Claim, ControllerId, Now, Standing};
use qgate_config::Cell;

use crate::Engine;
use crate::stations::Stations;

/// The addresses of one event loop's cells.
pub(crate) struct CellAddresses {
    pub(crate) holder: Addresses,
    watch: Watch,
    configs: BTreeMap<CellId, AddressConfig>,
    /// Each floating address with one of its controllers, and that one's ports there and on the device.
    ports: BTreeSet<(IpAddr, Option<ControllerId>, [u16; 2])>,
    /// Each address's cell, and what that was last told.
    told: BTreeMap<IpAddr, (CellId, Standing)>,
}

impl CellAddresses {
    pub(crate) fn new(holder: Addresses, wake: impl Fn() + Send + 'static) -> Self {
        Self {
            watch: holder.watch(wake),
            holder: holder.for_another_claimant(),
            configs: BTreeMap::new(),
            ports: BTreeSet::new(),
            told: BTreeMap::new(),
        }
    }

    /// Gives the engine the addresses of exactly these cells, which it must have already.
    pub(crate) fn set_cells<'a>(
        &mut self,
        engine: &mut Engine,
        now: Now,
        cells: impl Iterator<Item = &'a Cell> + Clone,
    ) {
        let (earlier, mut renewed) = (std::mem::take(&mut self.ports), BTreeSet::new());
        for (cell, it) in cells.clone().flat_map(|cell| repeat(cell).zip(&cell.controllers)) {
            let Some(address) = it.floating_address.map(|it| it.to_canonical()) else { continue };
            let id = engine.controller(CellId::of(&cell.name), &it.name);
            let port = (address, id, [it.floating_port(), it.address.port]);
            renewed.extend(id.filter(|_| !earlier.contains(&port)));
            self.ports.insert(port);
        }
        // A new port serves no epoch until it's told, so the engine must meet its controller afresh.
        for (&id, config) in &mut self.configs {
            let is_renewed =
                |name: &str| engine.controller(id, name).is_some_and(|it| renewed.contains(&it));
            if config.floating.extract_if(.., |it| is_renewed(&it.1)).count() > 0 {
                engine.set_addresses(now, id, config.clone());
            }
        }
        self.configs = cells.map(|cell| (CellId::of(&cell.name), config_of(cell))).collect();
        self.configure(engine, now);
    }

    /// Notes the source address that a cell's chain now has.
    pub(crate) fn follow_chain(
        &mut self,
        engine: &mut Engine,
        now: Now,
        cell: CellId,
        address: Option<IpAddr>,
    ) {
        self.holder.set_source_in_use(cell, address);
        let is_outdated = |it: &AddressConfig| it.former_source != former(&self.holder, cell, it);
        if self.configs.get(&cell).is_some_and(is_outdated) {
            self.configure(engine, now);
        }
    }

    fn configure(&mut self, engine: &mut Engine, now: Now) {
        let earlier = std::mem::take(&mut self.told);
        for (&id, config) in &mut self.configs {
            config.former_source = former(&self.holder, id, config);
            let floating = config.floating.iter().map(|(address, _)| *address);
            let addresses =
                Vec::from_iter(floating.chain(config.source).chain(config.former_source));
            engine.set_addresses(now, id, config.clone());
            for address in addresses {
                let standing = self.watch.state(address).standing;
                engine.handle_standing(now, id, address, standing);
                self.told.insert(address, (id, standing));
            }
        }
        for (address, (cell, _)) in earlier {
            if self.told.get(&address).is_none_or(|(new, _)| *new != cell) {
                self.holder.claim(address, Claim::None, Vec::new());
            }
        }
    }

    /// Passes on a claim, unless the address has left this loop's cells since it was made.
    pub(crate) fn claim(&self, address: IpAddr, claim: Claim, stations: Vec<SocketAddr>) {
        if self.told.contains_key(&address) {
            self.holder.claim(address, claim, stations);
        }
    }

    /// Tells the engine of each standing that has changed.
    pub(crate) fn report(&mut self, engine: &mut Engine) {
        for address in self.watch.take_changed() {
            let Some((cell, told)) = self.told.get_mut(&address) else { continue };
            let standing = self.watch.state(address).standing;
            if std::mem::replace(told, standing) != standing {
                engine.handle_standing(crate::clock::now(), *cell, address, standing);
            }
        }
    }

    /// What the engine and the machine know of a cell's addresses.
    pub(crate) fn statuses(
        &self,
        engine: &Engine,
        stations: &Stations,
        cell: CellId,
    ) -> Vec<AddressStatus> {
        let explain = |status: AddressStatus| {
            let trouble = self.watch.state(status.address).trouble.or_else(|| {
                self.watch.blockage(status.address, || {
                    stations.unused_for(engine.controller(cell, status.controller.as_deref()?)?)
                })
            });
            let awaits_cable = trouble == Some(qgate_address::Trouble::AwaitsCable);
            let trouble = trouble.map(|it| it.to_string()).or(status.trouble);
            AddressStatus { trouble, awaits_cable, ..status }
        };
        engine.addresses(cell).into_iter().map(explain).collect()
    }
}

/// The address that a cell's new one replaces, until its chain has given that up.
fn former(holder: &Addresses, cell: CellId, config: &AddressConfig) -> Option<IpAddr> {
    config.source.and(holder.former_source(cell))
}

fn config_of(cell: &Cell) -> AddressConfig {
    let floating = cell.controllers.iter().filter_map(|controller| {
        Some((controller.floating_address?.to_canonical(), controller.name.clone()))
    });
    let source = cell.source_address.map(|address| address.to_canonical());
    let exempt = cell.controllers.iter().filter(|it| !it.uses_source_address());
    let exempt = exempt.map(|controller| controller.name.clone()).collect();
    AddressConfig { source, former_source: None, exempt, floating: floating.collect() }
}
