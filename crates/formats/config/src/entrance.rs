//! Where stations reach a controller, and by which transports.

use std::net::{IpAddr, SocketAddr};

use crate::{Address, Cell, Controller, FLOATING_PORT, Node, Port};

/// Where stations reach a floating address by Modbus/TCP Security.
pub(crate) const FLOATING_TLS_PORT: u16 = 802;

/// One address at which a node takes Modbus for a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entrance {
    /// With the port for TCP.
    pub address: SocketAddr,
    /// Whether it moves between the nodes.
    pub is_floating: bool,
    /// Whether the same port takes UDP.
    pub takes_udp: bool,
    /// The port for Modbus/TCP Security.
    pub tls_port: Option<u16>,
}

impl Entrance {
    /// Each of its ports.
    pub fn ports(self) -> impl Iterator<Item = Port> {
        let number = self.address.port();
        [Port::tcp(number)]
            .into_iter()
            .chain(self.takes_udp.then_some(Port::udp(number)))
            .chain(self.tls_port.map(Port::tcp))
    }
}

impl Cell {
    /// What the chain calls a controller's connection, which is its device's address. Controllers that
    /// share one have a connection each, so all but the first are told apart by their stations' port.
    pub fn device_of(&self, controller: &Controller) -> String {
        let address = controller.address.canonical();
        let comes_first =
            |it: &Controller| it.port < controller.port && it.address.canonical() == address;
        match self.controllers.iter().any(comes_first) {
            true => format!("{address}/{}", controller.port),
            false => address.to_string(),
        }
    }

    /// Those of all its controllers.
    pub fn meanings(&self) -> impl Iterator<Item = (Option<IpAddr>, u16, Address)> {
        self.controllers.iter().flat_map(Controller::meanings)
    }
}

impl Controller {
    /// Each number of a port that leads to it, at its floating address or else at the nodes' own,
    /// with its device. UDP is never open without TCP, so it adds none.
    pub fn meanings(&self) -> impl Iterator<Item = (Option<IpAddr>, u16, Address)> {
        let own = [self.port].into_iter().chain(self.tls_port).map(|port| (None, port));
        let floating =
            self.floating_ports().into_iter().map(|it| (self.floating_address, it.number));
        own.chain(floating).map(|(host, port)| (host, port, self.address.canonical()))
    }

    /// That of the node's own address, and then that of the floating one.
    pub fn entrances(&self, node: &Node) -> impl Iterator<Item = Entrance> {
        let (address, takes_udp) = (node.listen_address(self.port), self.takes_udp());
        [Entrance { address, is_floating: false, takes_udp, tls_port: self.tls_port }]
            .into_iter()
            .chain(self.floating_entrance())
    }

    /// The port for plain Modbus at the floating address. A retrofit keeps the device's own.
    pub fn floating_port(&self) -> u16 {
        let usual = || self.retrofit_address().map_or(FLOATING_PORT, |_| self.address.port);
        self.floating_port.map_or_else(usual, Into::into)
    }

    /// The ports on which the gate takes Modbus at the floating address.
    pub fn floating_ports(&self) -> Vec<Port> {
        self.floating_entrance().into_iter().flat_map(Entrance::ports).collect()
    }

    fn floating_entrance(&self) -> Option<Entrance> {
        let address = (self.floating_address?, self.floating_port()).into();
        let tls_port = self.tls_port.and(Some(FLOATING_TLS_PORT));
        Some(Entrance { address, is_floating: true, takes_udp: self.takes_udp(), tls_port })
    }
}
