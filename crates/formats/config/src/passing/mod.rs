//! The settings for other protocols: `pass` and `may_reach`. `docs/other-protocols.md` is the manual.

mod check;

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::net::{IpAddr, Ipv4Addr};
use std::str::FromStr;

use qgate_chain::Transport;
use serde::{Deserialize, Serialize};

use crate::values::{canonical_host, ip_of};
use crate::{Controller, FLOATING_PORT, Plant, Station, is_name};

/// The ports that the standard gives to Modbus, and to Modbus over TLS.
const STANDARD_MODBUS_PORTS: [u16; 2] = [FLOATING_PORT, crate::entrance::FLOATING_TLS_PORT];

/// A port of TCP or of UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub struct Port {
    pub transport: Transport,
    pub number: u16,
}

/// A port of a controller that some stations may reach at its floating address.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(try_from = "SpelledPass", into = "SpelledPass")]
pub struct Pass {
    /// The same at the floating address and at the device.
    pub port: Port,
    /// Their names.
    pub stations: Vec<String>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields, expecting = "an entry like { tcp = 80, stations = [\"laptop\"] }")]
struct SpelledPass {
    tcp: Option<u16>,
    udp: Option<u16>,
    #[serde(default)]
    stations: Vec<String>,
}

/// Something to which a retrofitted controller may open connections.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub enum Reach {
    /// A port of a host outside the isolated network.
    Server(Ipv4Addr, Port),
    /// The gate of another controller, by its cell's name and its own.
    Neighbour(String, String),
}

impl Port {
    /// One of TCP.
    pub const fn tcp(number: u16) -> Self {
        Self { transport: Transport::Tcp, number }
    }

    /// One of UDP.
    pub const fn udp(number: u16) -> Self {
        Self { transport: Transport::Udp, number }
    }
}

impl Controller {
    /// The address that the device shares with the gate, if it's in a retrofit.
    pub fn retrofit_address(&self) -> Option<Ipv4Addr> {
        let IpAddr::V4(floating) = self.floating_address?.to_canonical() else { return None };
        (ip_of(&self.address.host)? == floating).then_some(floating)
    }

    /// Whether the device may take Modbus on a port of this number, by TCP or by UDP.
    pub fn is_modbus_port(&self, number: u16) -> bool {
        [self.address.port, self.floating_port()].contains(&number)
            || STANDARD_MODBUS_PORTS.contains(&number)
    }

    /// The hosts and ports of [`Self::may_reach`].
    pub fn servers(&self) -> impl Iterator<Item = (Ipv4Addr, Port)> {
        self.may_reach.iter().filter_map(|reach| match *reach {
            Reach::Server(host, port) => Some((host, port)),
            Reach::Neighbour(..) => None,
        })
    }
}

impl Plant {
    /// The other controllers that `controller` may reach.
    pub fn neighbours_of(&self, controller: &Controller) -> impl Iterator<Item = &Controller> {
        controller.may_reach.iter().filter_map(|reach| match reach {
            Reach::Neighbour(cell, name) => self.cell(cell)?.controller(name),
            Reach::Server(..) => None,
        })
    }

    /// The first microsecond of Unix time in which `host` may not use `pass`, if it ever may.
    pub fn passes_until_us(&self, pass: &Pass, host: IpAddr) -> Option<i64> {
        self.stations_of(pass).filter(|it| it.has_host(host)).map(|it| it.until_us()).max()
    }

    /// The cells of `other` that pass a connection which this plant doesn't.
    pub fn cells_passing_less_than(&self, other: &Self) -> BTreeSet<String> {
        let device = |it: &Controller| canonical_host(&it.address.host);
        let mut by_device = HashMap::<_, Vec<_>>::new();
        self.controllers().for_each(|(.., it)| by_device.entry(device(it)).or_default().push(it));
        let has_lost = |old: &Controller| {
            let heirs = by_device.get(&device(old)).into_iter().flatten();
            let keeps = |pass: &Pass| {
                let same = heirs.clone().flat_map(|it| &it.pass).filter(|it| it.port == pass.port);
                let allowed = Vec::from_iter(same.flat_map(|it| self.stations_of(it)));
                other.stations_of(pass).all(|old| {
                    let lasting = allowed.iter().filter(|it| it.until_us() >= old.until_us());
                    let hosts = lasting.flat_map(|it| &it.hosts);
                    old.hosts.iter().all(|block| hosts.clone().any(|it| it.includes(block)))
                })
            };
            let reaches = |reach| heirs.clone().any(|it| it.may_reach.contains(reach));
            !(old.pass.iter().all(keeps) && old.may_reach.iter().all(reaches))
        };
        let cells = other.cells.iter().filter(|cell| cell.controllers.iter().any(has_lost));
        cells.map(|cell| cell.name.clone()).collect()
    }

    fn stations_of(&self, pass: &Pass) -> impl Iterator<Item = &Station> {
        pass.stations.iter().filter_map(|name| self.station(name))
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.transport.name(), self.number)
    }
}

impl TryFrom<SpelledPass> for Pass {
    type Error = &'static str;

    fn try_from(SpelledPass { tcp, udp, stations }: SpelledPass) -> Result<Self, Self::Error> {
        match (tcp, udp) {
            (Some(number @ 1..), None) => Ok(Self { port: Port::tcp(number), stations }),
            (None, Some(number @ 1..)) => Ok(Self { port: Port::udp(number), stations }),
            _ => {
                Err("give each entry of `pass` either `tcp` or `udp`, with a port from 1 to 65535")
            }
        }
    }
}

impl From<Pass> for SpelledPass {
    fn from(Pass { port, stations }: Pass) -> Self {
        let [tcp, udp] = Transport::ALL.map(|it| (port.transport == it).then_some(port.number));
        Self { tcp, udp, stations }
    }
}

impl FromStr for Reach {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || match *Vec::from_iter(text.split_whitespace()) {
            [host, transport, number] => {
                let is_named = |it: &Transport| it.name().eq_ignore_ascii_case(transport);
                let transport = Transport::ALL.into_iter().find(is_named)?;
                let number = number.parse().ok().filter(|&number| number != 0)?;
                Some(Self::Server(host.parse().ok()?, Port { transport, number }))
            }
            [names] => {
                let (cell, name) = names.split_once('/')?;
                (is_name(cell) && is_name(name)).then(|| Self::Neighbour(cell.into(), name.into()))
            }
            _ => None,
        };
        parse().ok_or_else(|| {
            format!(
                "{text:?} is neither a server nor a controller; write an IPv4 address with a port, \
                 like \"10.0.1.50 udp 123\", or a name like \"h1-c01/mixer\""
            )
        })
    }
}

impl fmt::Display for Reach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(host, port) => write!(f, "{host} {port}"),
            Self::Neighbour(cell, name) => write!(f, "{cell}/{name}"),
        }
    }
}

crate::values::spelled_as_text!(Reach);
