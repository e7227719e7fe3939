//! The part of the plant file that says what one node passes.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use qgate_chain::{Hash, Transport};
use qgate_config::{Address, Pass, Plant, Port};
use socket2::{Domain, Socket, Type};

use crate::places::{Places, is_named};

/// A node that loses its quorum goes on passing for up to this long. It outlasts an election.
const LEASE_MIN: Duration = Duration::from_secs(3);
pub(crate) const BACKLOG: i32 = 256;

#[derive(Default)]
pub(crate) struct Plan {
    pub(crate) plant: Arc<Plant>,
    pub(crate) revision: Option<Hash>,
    pub(crate) doors: BTreeMap<DoorId, Door>,
    pub(crate) sockets: BTreeMap<DoorId, Arc<Socket>>,
    /// The devices whose addresses are in a chain, by their cells.
    pub(crate) named: BTreeMap<String, Arc<[String]>>,
}

/// Where connections arrive: at a floating address, or from controllers at a server's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct DoorId {
    pub(crate) host: IpAddr,
    pub(crate) port: Port,
    pub(crate) is_outbound: bool,
}

pub(crate) struct Door {
    /// The one controller behind it, or all that may reach its server.
    devices: Vec<Arc<Device>>,
    pass: Option<Pass>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Device {
    pub(crate) cell: String,
    pub(crate) name: String,
    pub(crate) address: Address,
    /// As for [`qgate_config::Cell::device_of`].
    pub(crate) name_in_chain: String,
    pub(crate) floating: IpAddr,
    pub(crate) mbit_s: u16,
}

pub(crate) fn doors(plant: &Plant, node: &str) -> BTreeMap<DoorId, Door> {
    let mut doors = BTreeMap::new();
    for cell in plant.cells_of(node) {
        for controller in &cell.controllers {
            let Some(floating) = controller.floating_address.map(|it| it.to_canonical()) else {
                continue;
            };
            let (name, address) = (controller.name.clone(), controller.address.clone());
            let device = Arc::new(Device {
                cell: cell.name.clone(),
                name,
                address,
                name_in_chain: cell.device_of(controller),
                floating,
                mbit_s: controller.pass_mbit_s.get(),
            });
            let inbound = controller.pass.iter().map(|it| (floating, it.port, Some(it.clone())));
            let outbound = controller.servers().map(|(host, port)| (host.into(), port, None));
            for (host, port, pass) in inbound.chain(outbound) {
                let id = DoorId { host, port, is_outbound: pass.is_none() };
                let door = doors.entry(id).or_insert(Door { devices: Vec::new(), pass });
                door.devices.push(device.clone());
            }
        }
    }
    doors
}

pub(crate) fn named(plant: &Plant, node: &str) -> BTreeMap<String, Arc<[String]>> {
    let cells = plant.cells_of(node).map(|cell| {
        let named = cell.controllers.iter().filter(|it| is_named(&it.address));
        (cell.name.clone(), Arc::from_iter(named.map(|it| cell.device_of(it))))
    });
    cells.filter(|(_, devices)| !devices.is_empty()).collect()
}

impl Plan {
    pub(crate) fn lease(&self) -> Duration {
        LEASE_MIN.max(5 * self.plant.deadline)
    }

    /// The controller that a connection from `host` concerns, and the microsecond of Unix time at
    /// which its right ends, if it has any.
    pub(crate) fn right(&self, id: DoorId, host: IpAddr) -> Option<(&Arc<Device>, i64)> {
        let Door { devices, pass, .. } = self.doors.get(&id)?;
        match pass {
            Some(pass) => Some((&devices[0], self.plant.passes_until_us(pass, host)?)),
            None => Some((devices.iter().find(|it| it.floating == host)?, i64::MAX)),
        }
    }

    /// Where `device` is, and where a call at its door leads. Bytes pass both ways, so there is no
    /// way if either end may be a guarded Modbus port.
    pub(crate) fn way(
        &self,
        places: &Places,
        (id, device): (DoorId, &Device),
        caller: SocketAddr,
    ) -> Option<(IpAddr, SocketAddr)> {
        let place = places.of(&device.address, &device.name_in_chain)?;
        let target = SocketAddr::new(if id.is_outbound { id.host } else { place }, id.port.number);
        let is_guarded = [caller, target].iter().any(|&it| places.may_take_modbus(&self.plant, it));
        (!is_guarded).then_some((place, target))
    }
}

impl Door {
    pub(crate) fn purpose(&self, DoorId { port, is_outbound, .. }: DoorId) -> String {
        let (Device { cell, name, .. }, key) =
            (&*self.devices[0], if is_outbound { "may_reach" } else { "pass" });
        format!("{port} in the {key} of {cell}/{name}")
    }
}

impl DoorId {
    pub(crate) fn address(self) -> SocketAddr {
        SocketAddr::new(self.host, self.port.number)
    }

    pub(crate) fn is_tcp(self) -> bool {
        self.port.transport == Transport::Tcp
    }

    pub(crate) fn listen(self) -> io::Result<Socket> {
        let socket = self.socket_for(self.address(), self.is_outbound)?;
        socket.set_freebind_v4(true)?; // This also covers IPv6 sockets.
        if self.is_outbound {
            socket.set_ip_transparent_v4(true)?;
        }
        // A time daemon on the node has port 123 of all addresses, and lets others share it.
        socket.set_reuse_address(self.is_tcp() || self.is_outbound)?;
        socket.bind(&self.address().into())?;
        if self.is_tcp() {
            socket.listen(BACKLOG)?;
        }
        Ok(socket)
    }

    /// A socket of its transport. Accepted connections inherit the options.
    pub(crate) fn socket_for(
        self,
        address: SocketAddr,
        faces_controller: bool,
    ) -> io::Result<Socket> {
        let kind = if self.is_tcp() { Type::STREAM } else { Type::DGRAM };
        let socket = Socket::new(Domain::for_address(address), kind.nonblocking(), None)?;
        if self.is_tcp() {
            crate::stream::set_options(&socket, faces_controller)?;
        }
        Ok(socket)
    }
}

#[cfg(test)]
mod tests {
    use qgate_config::{Cell, Controller};

    use super::*;

    #[test]
    fn a_door_never_leads_to_the_modbus_port_of_a_device_with_two_names() {
        let pass = [80, 5020].map(|it| Pass { port: Port::tcp(it), stations: Vec::new() }).into();
        let at =
            |address: &str| Controller { address: address.parse().unwrap(), ..Default::default() };
        let floating_address = Some([10, 0, 1, 11].into());
        let controllers = vec![
            Controller { pass, floating_address, ..at("127.0.0.1:502") },
            at("localhost:5020"),
        ];
        qgate_names::within(&controllers[1].address, Duration::from_secs(30)).unwrap();
        let cell = Cell { controllers, nodes: ["a", "b", "c"].map(Into::into), ..Cell::default() };
        let plant = Plant { cells: vec![cell], ..Plant::default() };
        let plan = Plan { doors: doors(&plant, "a"), plant: plant.into(), ..Plan::default() };
        let targets_of = |caller: &str| {
            let way = |(&id, door): (_, &Door)| {
                plan.way(&Places::default(), (id, &door.devices[0]), caller.parse().unwrap())
            };
            Vec::from_iter(plan.doors.iter().map(|it| Some(way(it)?.1)))
        };
        assert_eq!(targets_of("127.0.0.1:502"), [None, None]);
        let targets = targets_of("10.0.1.20:502");
        assert_eq!(targets, [Some(([127, 0, 0, 1], 80).into()), None]);
    }
}
