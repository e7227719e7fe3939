//! Which of a cell's controllers reach one device. Records have only their names.

use std::collections::BTreeMap;

use qgate_config::{Address, Cell};
use qgate_modbus::may_be_one_unit;

use super::device::Device;

/// The address of each controller of one cell.
#[derive(Clone, Debug, Default)]
pub(crate) struct Wiring(BTreeMap<String, Address>);

impl Wiring {
    pub(crate) fn of(cell: &Cell) -> Self {
        Self(cell.controllers.iter().map(|it| (it.name.clone(), it.address.canonical())).collect())
    }

    /// Lists of tags may spell a controller in any case.
    pub(crate) fn address_of(&self, controller: &str) -> Option<&Address> {
        self.0.iter().find(|it| it.0.eq_ignore_ascii_case(controller)).map(|it| it.1)
    }

    /// Whether writes to both reach the same registers.
    pub(crate) fn share_device(&self, one: &str, other: &str) -> bool {
        one == other || self.0.get(one).is_some_and(|it| self.0.get(other) == Some(it))
    }

    /// Whether a connection that is passed to one, on whichever port, reaches the other too.
    pub(crate) fn share_host(&self, one: &str, other: &str) -> bool {
        let host = |name| self.0.get(name).map(|it| &it.host);
        one == other || host(one).is_some_and(|it| host(other) == Some(it))
    }

    /// The other places among `devices`, each with a unit id, under which writes may have reached
    /// a controller's `unit`.
    pub(crate) fn aliases<'a>(
        &'a self,
        devices: &'a [Device],
        (controller, unit): (&'a str, u8),
    ) -> impl Iterator<Item = (usize, u8)> {
        let same =
            devices.iter().enumerate().filter(|it| self.share_device(controller, &it.1.name));
        same.flat_map(move |(place, device)| {
            let is_own = move |other| other == unit && device.name == controller;
            let units = device.units().filter(move |&it| may_be_one_unit(it, unit) && !is_own(it));
            units.map(move |unit| (place, unit))
        })
    }
}
