//! Which of a cell's controllers and unit ids reach one device. Records have only their names.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use qgate_config::{Address, Cell, Controller, Plant, Protocol};
use qgate_modbus::may_be_one_unit;

/// The controllers of one cell, by name.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Wiring {
    wires: Arc<BTreeMap<String, Wire>>,
    /// It stands in for that of a revision which can't be had.
    is_guess: bool,
}

#[derive(Clone, Debug, PartialEq)]
struct Wire {
    address: Address,
    /// Its unit ids name separate devices.
    is_gateway: bool,
    /// The other ports of its host lead to other devices.
    is_separate: bool,
    /// The other controllers that may be its device.
    twins: Vec<String>,
    /// Another cell lists its address, or passes connections to its host.
    is_reached_elsewhere: bool,
    /// Another cell lists a port of its host that isn't known to be a separate device.
    has_twin_elsewhere: bool,
}

/// The controllers of a plant with their cells' names, by host.
type Hosts<'a> = HashMap<String, Vec<(&'a str, &'a Controller)>>;

impl Wire {
    /// Whether another cell may change its device, and log that in its own chain.
    fn is_shared(&self) -> bool {
        self.is_reached_elsewhere || self.has_twin_elsewhere && !self.is_separate
    }
}

impl Wiring {
    /// That of one of a plant's cells. It is empty if there is no such cell.
    pub(crate) fn of(plant: Option<&Plant>, cell: &str) -> Self {
        let Some((plant, own)) = plant.and_then(|it| Some((it, it.cell(cell)?))) else {
            return Self::default();
        };
        // Only a host name or an IPv6 address has several spellings, and those take long to compare.
        let hosts =
            HashSet::<_>::from_iter(own.controllers.iter().map(|it| it.address.canonical().host));
        let may_be_own = |it: &Address| {
            it.host.bytes().any(|it| !matches!(it, b'.' | b'0'..=b'9')) || hosts.contains(&it.host)
        };
        Self::of_cell(own, &hosts_of(plant, may_be_own))
    }

    /// Those of all of a plant's cells, by name.
    pub(crate) fn all(plant: &Plant) -> impl Iterator<Item = (String, Self)> {
        let hosts = hosts_of(plant, |_| true);
        plant.cells.iter().map(move |it| (it.name.clone(), Self::of_cell(it, &hosts)))
    }

    fn of_cell(cell: &Cell, hosts: &Hosts<'_>) -> Self {
        let is_gateway = |it: &Controller| it.gateway || it.protocol == Protocol::RtuOverTcp;
        let is_separate = |it: &Controller| is_gateway(it) || it.separate_device;
        let wires = cell.controllers.iter().map(|it| {
            let address = it.address.canonical();
            let on_host = hosts.get(&address.host).into_iter().flatten();
            let mut elsewhere = on_host.filter(|it| it.0 != cell.name).map(|it| it.1);
            let reaches = |other: &Controller| {
                other.address.port == address.port
                    || !other.pass.is_empty()
                    || !other.may_reach.is_empty()
            };
            let wire = Wire {
                is_gateway: is_gateway(it),
                is_separate: is_separate(it),
                twins: Vec::new(),
                is_reached_elsewhere: elsewhere.clone().any(reaches),
                has_twin_elsewhere: elsewhere.any(|other| !is_separate(other)),
                address,
            };
            (it.name.clone(), wire)
        });
        Self { wires: Arc::new(wires.collect()), is_guess: false }.paired()
    }

    /// Finds the twins. All the ports of a host may lead to one device, unless the plant file parts them.
    fn paired(mut self) -> Self {
        let separate = self.wires.values().filter(|it| it.is_separate).map(|it| it.address.clone());
        let separate = HashSet::<_>::from_iter(separate);
        let device = |Wire { address, .. }: &Wire| {
            (address.host.clone(), separate.contains(address).then_some(address.port))
        };
        let mut names = HashMap::<_, Vec<_>>::new();
        self.wires.iter().for_each(|it| names.entry(device(it.1)).or_default().push(it.0.clone()));
        for (name, wire) in Arc::make_mut(&mut self.wires) {
            wire.twins = names[&device(wire)].iter().filter(|&it| it != name).cloned().collect();
        }
        self
    }

    pub(crate) fn guessed(self) -> Self {
        Self { is_guess: true, ..self }
    }

    /// A device that the plant file calls a gateway or separate `today` was so before the file said so.
    pub(crate) fn with_gateways_of(mut self, today: &Self) -> Self {
        let mut is_changed = false;
        for (name, new) in today.wires.iter().filter(|it| it.1.is_separate) {
            let lacks_it = |it: &Wire| !it.is_separate || new.is_gateway && !it.is_gateway;
            if self.wires.get(name).is_some_and(|it| lacks_it(it) && it.address == new.address) {
                Arc::make_mut(&mut self.wires)
                    .entry(name.clone())
                    .and_modify(|it| (it.is_separate, it.is_gateway) = (true, new.is_gateway));
                is_changed = true;
            }
        }
        if is_changed { self.paired() } else { self }
    }

    /// Whether two controllers may be one device for all that it can say.
    pub(crate) fn cant_tell(&self, one: &str, other: &str) -> bool {
        self.is_guess && one != other && [one, other].iter().any(|&it| !self.wires.contains_key(it))
    }

    pub(crate) fn has_twins(&self) -> bool {
        self.wires.values().any(|it| !it.twins.is_empty())
    }

    /// The controllers whose devices another cell may change.
    pub(crate) fn shared(&self) -> impl Iterator<Item = &str> {
        self.wires.iter().filter(|it| it.1.is_shared()).map(|it| &**it.0)
    }

    /// Whether another cell may write to a controller's device.
    pub(crate) fn is_shared(&self, controller: &str) -> bool {
        let mut names = self.twins(controller).iter().map(|it| &**it).chain([controller]);
        names.any(|it| self.wires.get(it).is_some_and(Wire::is_shared))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.wires.is_empty()
    }

    /// Each controller's name and address.
    pub(crate) fn devices(&self) -> impl Iterator<Item = (&str, &Address)> {
        self.wires.iter().map(|(name, wire)| (&**name, &wire.address))
    }

    /// Whether the cell has controllers, and none of this name.
    pub(crate) fn lacks(&self, controller: &str) -> bool {
        !self.is_empty() && !self.wires.contains_key(controller)
    }

    /// Lists of tags may spell a controller in any case.
    pub(crate) fn find(&self, controller: &str) -> Option<(&str, &Address)> {
        self.devices().find(|it| it.0.eq_ignore_ascii_case(controller))
    }

    /// The other controllers whose writes may reach the same registers.
    pub(crate) fn twins(&self, controller: &str) -> &[String] {
        self.wires.get(controller).map_or(&[], |it| &it.twins)
    }

    /// The one name by which all of a device's controllers are known.
    pub(crate) fn first_name<'a>(&'a self, controller: &'a str) -> &'a str {
        self.twins(controller).iter().map(String::as_str).fold(controller, Ord::min)
    }

    /// The controllers whose passed connections can't reach this one.
    pub(crate) fn apart_from(&self, controller: &str) -> Vec<String> {
        self.wires.keys().filter(|it| !self.may_share_host(controller, it)).cloned().collect()
    }

    /// Whether a connection that was passed to `other`, on whichever port, may reach `one`. A name
    /// that the cell no longer has may have meant any device.
    pub(crate) fn may_share_host(&self, one: &str, other: &str) -> bool {
        let host = |name| self.wires.get(name).map(|it| &it.address.host);
        host(one).zip(host(other)).is_none_or(|(one, other)| one == other)
    }

    pub(crate) fn is_gateway(&self, controller: &str) -> bool {
        self.wires.get(controller).is_some_and(|it| it.is_gateway)
    }

    /// Whether two unit ids of a controller may reach the same registers.
    pub(crate) fn may_be_one_unit(&self, controller: &str, [one, other]: [u8; 2]) -> bool {
        may_be_one_unit(one, other) || !self.is_gateway(controller)
    }
}

fn hosts_of(plant: &Plant, is_wanted: impl Fn(&Address) -> bool) -> Hosts<'_> {
    let mut hosts = Hosts::new();
    for cell in &plant.cells {
        for it in cell.controllers.iter().filter(|it| is_wanted(&it.address)) {
            hosts.entry(it.address.canonical().host).or_default().push((&cell.name, it));
        }
    }
    hosts
}
