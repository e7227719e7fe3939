//! Where every node, cell and controller of a simulated plant lives.

use std::collections::HashMap;
use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use clap::Args;
use serde::{Deserialize, Serialize};

use crate::error::{Context, Error, Result};
use crate::spec::{Spec, Spread};

// All ports lie below Linux's ephemeral range, so no outgoing connection can take one.
const PEER_PORT: u16 = 5400;
const ADMIN_PORT: u16 = 5401;
pub(crate) const LOG_PORT: u16 = 5402;
const STATION_PORTS: u16 = 6001;
const CONTROLLER_PORTS: u16 = 11001;
const PORTS_MAX: usize = 5000;
/// The cells' own addresses count up from these, in the subnet of a plant in namespaces.
const SOURCE_ADDRESSES: Ipv4Addr = Ipv4Addr::new(10, 0, 1, 1);
const FLOATING_ADDRESSES: Ipv4Addr = Ipv4Addr::new(10, 0, 64, 1);
const FLOATING_PORT: u16 = 502;

/// The machines of a plant.
#[derive(Clone, Debug, Default, PartialEq, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Machines")]
pub struct Hosts {
    /// One host for each node, three to a group [default: addresses on loopback]
    #[arg(long = "hosts", value_delimiter = ',', value_name = "HOST,...")]
    pub nodes: Vec<String>,
    /// Hosts for the stations and controllers [default: they share the nodes' hosts]
    #[arg(long = "load-hosts", value_delimiter = ',', value_name = "HOST,...")]
    pub load: Vec<String>,
}

/// The nodes and cells of a plant.
#[derive(Clone, Debug)]
pub struct Layout {
    /// Every node; each three in a row are a group.
    pub nodes: Vec<Node>,
    /// Every cell.
    pub cells: Vec<Cell>,
}

/// One node's place.
#[derive(Clone, Debug)]
pub struct Node {
    /// Its name in the plant file.
    pub name: String,
    /// Where peers and stations reach it.
    pub host: String,
}

/// One cell's place.
#[derive(Clone, Debug)]
pub struct Cell {
    /// Its position in [`Layout::cells`].
    pub index: usize,
    /// Its name in the plant file.
    pub name: String,
    /// Its hall, counted from 0.
    pub hall: usize,
    /// Its nodes, as positions in [`Layout::nodes`].
    pub nodes: [usize; 3],
    /// The host of its stations and controllers, which so share a clock.
    pub load_host: String,
    /// The address from which its leader talks to its controllers.
    pub source_address: Option<Ipv4Addr>,
    /// Which of its nodes its stations use.
    pub spread: Spread,
    /// Its controllers.
    pub controllers: Vec<Controller>,
}

/// One controller's place.
#[derive(Clone, Debug)]
pub struct Controller {
    /// Its name in the plant file.
    pub name: String,
    /// Its number in the whole plant.
    pub number: usize,
    /// The port that stations use, on any of the cell's nodes.
    pub gate_port: u16,
    /// The port that it listens on.
    pub port: u16,
    /// Where stations reach it on whichever node holds the address.
    pub floating_address: Option<SocketAddrV4>,
}

impl Hosts {
    /// Takes loopback addresses in turn from a random start, so that many plants can run on one
    /// machine.
    pub(crate) fn on_loopback(spec: &Spec) -> Self {
        /// The blocks of 256 addresses from 127.85.0.0 to 127.249.255.0. Tests keep those below.
        const BLOCKS: u32 = 165 * 256;
        // Of 40 separate draws, two would be the same once in 55 runs.
        static NEXT: LazyLock<AtomicU32> = LazyLock::new(|| fastrand::u32(..BLOCKS).into());
        let groups = spec.shape.groups.unwrap_or(spec.shape.halls).min(10_000) as u32;
        let block = NEXT.fetch_add((4 * groups + 1).div_ceil(256), Relaxed) % BLOCKS;
        let base = Ipv4Addr::new(127, 85, 0, 1).to_bits() + 256 * block;
        let mut addresses = (base..).map(|bits| Ipv4Addr::from_bits(bits).to_string());
        let nodes = addresses.by_ref().take(3 * groups as usize).collect();
        Self { nodes, load: addresses.take(groups as usize).collect() }
    }
}

impl Layout {
    pub(crate) fn new(spec: &Spec, hosts: &Hosts) -> Result<Self> {
        let shape = &spec.shape;
        let groups = shape.groups.unwrap_or((hosts.nodes.len() / 3).min(shape.cells));
        if !(1..=shape.cells).contains(&groups) || hosts.nodes.len() < 3 * groups {
            return Err(Error::Invalid(
                "a plant needs from 1 to --cells groups, and three --hosts for each".to_owned(),
            ));
        }
        let node = |index: usize| Node {
            name: format!("g{}-{}", index / 3 + 1, ['a', 'b', 'c'][index % 3]),
            host: hosts.nodes[index].clone(),
        };
        let mut layout = Self { nodes: (0..3 * groups).map(node).collect(), cells: Vec::new() };
        let mut gate_ports = vec![0; groups];
        let mut ports: HashMap<&String, usize> = HashMap::new();
        for index in 0..shape.cells {
            let share = |parts: usize| index * parts / shape.cells;
            let (hall, group) = (share(shape.halls), share(groups));
            let load_host = match hosts.load.len() {
                0 => &hosts.nodes[3 * group + index % 3],
                count => &hosts.load[share(count)],
            };
            let mut controllers = Vec::new();
            for position in 0..usize::from(shape.controllers) {
                let number = index * usize::from(shape.controllers) + position;
                let floating = SocketAddrV4::new(nth(FLOATING_ADDRESSES, number), FLOATING_PORT);
                controllers.push(Controller {
                    name: format!("plc{}", position + 1),
                    number,
                    floating_address: shape.addresses.has_floating().then_some(floating),
                    gate_port: take_port(STATION_PORTS, &mut gate_ports[group])?,
                    port: take_port(CONTROLLER_PORTS, ports.entry(load_host).or_default())?,
                });
            }
            layout.cells.push(Cell {
                index,
                name: format!("h{}-c{:02}", hall + 1, index + 1),
                hall,
                nodes: [0, 1, 2].map(|member| 3 * group + member),
                load_host: load_host.clone(),
                source_address: shape.addresses.has_source().then(|| nth(SOURCE_ADDRESSES, index)),
                spread: shape.layout,
                controllers,
            });
        }
        Ok(layout)
    }

    /// The cells whose stations and controllers run on `host`, or all of them.
    pub fn cells_on(&self, host: Option<&str>) -> Vec<&Cell> {
        self.cells.iter().filter(|cell| host.is_none_or(|host| cell.load_host == host)).collect()
    }

    /// Where a station reaches `controller` through `node`.
    pub fn gate_address(&self, node: usize, controller: &Controller) -> Result<SocketAddr> {
        resolve(&self.nodes[node].host, controller.gate_port)
    }

    pub(crate) fn plant_file(&self, spec: &Spec) -> Result<String, std::fmt::Error> {
        let mut text = format!("deadline_ms = {}\n", spec.shape.deadline_ms);
        for line in &spec.shape.settings {
            writeln!(text, "{line}")?;
        }
        for Node { name, host } in &self.nodes {
            writeln!(text, "\n[[node]]\nname = {name:?}\nhost = {host:?}")?;
            writeln!(text, "bind = \"{}\"", bind_address(host))?;
            writeln!(text, "peer_port = {PEER_PORT}\nadmin_port = {ADMIN_PORT}")?;
        }
        for cell in &self.cells {
            writeln!(text, "\n[[cell]]\nname = {:?}\nhall = \"h{}\"", cell.name, cell.hall + 1)?;
            writeln!(text, "nodes = {:?}", cell.nodes.map(|node| &self.nodes[node].name))?;
            if let Some(address) = cell.source_address {
                writeln!(text, "source_address = \"{address}\"")?;
            }
            for Controller { name, gate_port, port, floating_address, .. } in &cell.controllers {
                writeln!(text, "\n[[cell.controller]]\nname = {name:?}")?;
                writeln!(text, "address = \"{}:{port}\"\nport = {gate_port}", cell.load_host)?;
                if let Some(address) = floating_address {
                    writeln!(text, "floating_address = \"{}\"", address.ip())?;
                }
                writeln!(text, "max_in_flight = {}", spec.devices.pipeline)?;
                if let Some(limit) = spec.devices.max_connections {
                    writeln!(text, "max_connections = {limit}")?;
                }
                if let Some(deadline_ms) = spec.shape.controller_deadline_ms {
                    writeln!(text, "deadline_ms = {deadline_ms}")?;
                }
                for line in &spec.shape.controller_settings {
                    writeln!(text, "{line}")?;
                }
            }
        }
        Ok(text)
    }
}

impl Cell {
    /// The node that a station connects to.
    pub fn node_of_station(&self, station: u8) -> usize {
        let offset = if self.spread == Spread::Spread { station.into() } else { 0 };
        self.nodes[(self.index + offset) % 3]
    }

    pub(crate) fn position_of(&self, controller: &Controller) -> u8 {
        (controller.number - self.controllers[0].number) as u8
    }
}

fn nth(first: Ipv4Addr, number: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(first.to_bits() + number as u32)
}

/// A host given as an address listens on just that; one given by name listens on all.
pub(crate) fn bind_address(host: &str) -> IpAddr {
    host.parse().unwrap_or(Ipv4Addr::UNSPECIFIED.into())
}

pub(crate) fn resolve(host: &str, port: u16) -> Result<SocketAddr> {
    let mut found = (host, port).to_socket_addrs().or_cannot(&format!("resolve {host}"))?;
    found.find(SocketAddr::is_ipv4).ok_or(Error::Invalid(format!("{host} has no IPv4 address")))
}

fn take_port(first: u16, taken: &mut usize) -> Result<u16> {
    if *taken == PORTS_MAX {
        let cure = "add --groups or --load-hosts";
        return Err(Error::Invalid(format!("over {PORTS_MAX} controllers on one host: {cure}")));
    }
    *taken += 1;
    Ok(first + *taken as u16 - 1)
}
