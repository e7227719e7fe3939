//! Which of a cell's controllers and unit ids reach one device. Records have only their names.

use std::collections::BTreeMap;
use std::sync::Arc;

use qgate_config::{Address, Cell, Protocol};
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
    /// The other controllers that have its address.
    twins: Vec<String>,
}

impl Wiring {
    pub(crate) fn of(cell: &Cell) -> Self {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for it in &cell.controllers {
            names.entry(it.address.canonical().to_string()).or_default().push(&it.name);
        }
        let wires = cell.controllers.iter().map(|it| {
            let address = it.address.canonical();
            let twins = names[&address.to_string()].iter().filter(|&&name| *name != it.name);
            let twins = twins.map(|&name| name.clone()).collect();
            let is_gateway = it.gateway || it.protocol == Protocol::RtuOverTcp;
            (it.name.clone(), Wire { address, is_gateway, twins })
        });
        Self { wires: Arc::new(wires.collect()), is_guess: false }
    }

    pub(crate) fn guessed(self) -> Self {
        Self { is_guess: true, ..self }
    }

    /// A device that the plant file calls a gateway `today` was one before the file said so.
    pub(crate) fn with_gateways_of(mut self, today: &Self) -> Self {
        for (name, new) in today.wires.iter().filter(|it| it.1.is_gateway) {
            if self.wires.get(name).is_some_and(|it| !it.is_gateway && it.address == new.address) {
                Arc::make_mut(&mut self.wires)
                    .entry(name.clone())
                    .and_modify(|it| it.is_gateway = true);
            }
        }
        self
    }

    /// Whether two controllers may be one device for all that it can say.
    pub(crate) fn cant_tell(&self, one: &str, other: &str) -> bool {
        self.is_guess && one != other && [one, other].iter().any(|&it| !self.wires.contains_key(it))
    }

    pub(crate) fn has_twins(&self) -> bool {
        self.wires.values().any(|it| !it.twins.is_empty())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.wires.is_empty()
    }

    /// Each controller's name and address.
    pub(crate) fn devices(&self) -> impl Iterator<Item = (&str, &Address)> {
        self.wires.iter().map(|(name, wire)| (&**name, &wire.address))
    }

    /// Whether a controller has this name, or this address.
    pub(crate) fn has(&self, name: &str, address: &Address) -> bool {
        self.wires.contains_key(name) || self.devices().any(|it| it.1 == address)
    }

    /// Whether the cell has controllers, and none of this name.
    pub(crate) fn lacks(&self, controller: &str) -> bool {
        !self.is_empty() && !self.wires.contains_key(controller)
    }

    /// Lists of tags may spell a controller in any case.
    pub(crate) fn find(&self, controller: &str) -> Option<(&str, &Address)> {
        self.devices().find(|it| it.0.eq_ignore_ascii_case(controller))
    }

    /// The other controllers whose writes reach the same registers.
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
