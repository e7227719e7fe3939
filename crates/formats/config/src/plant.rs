//! The settings of a plant file. Each struct's `Default` gives the defaults of its optional ones.
//!
//! The first paragraph of each comment is the text of `docs/reference/settings.md`.

use std::collections::HashSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use qgate_modbus::{Access, Dialect, Malformed, RequestLength, Span, Table};
use serde::{Deserialize, Serialize};

use crate::values::{Address, ip_of, millis, optional_millis, span, spans};
use crate::{Interlock, Pass, Reach, Station, Subnet};

/// The longest name of a node, cell, hall or controller, in bytes.
pub const NAME_LEN_MAX: usize = 64;
/// Where stations usually reach a controller at its floating address.
pub const FLOATING_PORT: u16 = 502;

/// A whole plant. [`Plant::load`] and [`Plant::parse`] return only plants that make sense.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Plant {
    /// A write leaves its node within this time of its arrival, or never. It can be from 5 to 10,000.
    #[serde(rename = "deadline_ms", with = "millis")]
    pub deadline: Duration,
    /// The longest that a packet may lie in the network, and so how long a new leader may have to
    /// wait past an earlier write's deadline. Without it, that is 1000.
    ///
    /// [`Self::transit_max()`] gives the time in force.
    #[serde(rename = "transit_max_ms", with = "optional_millis")]
    pub transit_max: Option<Duration>,
    /// How often each node checks its path to each controller. 0 turns that off.
    #[serde(rename = "path_check_ms", with = "millis")]
    pub path_check: Duration,
    /// After a power cut, two nodes wait this long for the third, from 1 to 86,400, and then go on
    /// if their disks seem current. Never use it where disks are snapshotted.
    ///
    /// It is off by default, since a restored snapshot can pass for current. It suits an unattended
    /// plant that makes none. See `journal/restart-with-two.md`.
    pub restart_with_two_after_s: Option<u64>,
    /// Hosts or subnets whose writes can't be dated, such as `["10.0.3.9"]`. Their writes run as over
    /// a cable, however long they were held up, and are logged as undated.
    pub unprobed_hosts: Vec<Subnet>,
    /// What becomes of a station's connection to a floating address when its node fails.
    ///
    /// With `"keep"`, a stock client sees a short delay in place of a broken connection. It is off by
    /// default, since no run of 500 mixed faults has been clean with it, and a full node can run a write just
    /// late (bug 3127). It also costs a busy node a tenth more CPU. Turn it on for stations that are slow to
    /// connect again. See `journal/kept-connections-by-default.md`.
    pub on_failover: OnFailover,
    /// The key folder, relative to the plant file.
    ///
    /// [`Plant::load`] joins the two, here and below.
    pub keys: PathBuf,
    /// The folder of this machine's secrets, if [`Self::keys`] holds only the files of a revision.
    #[serde(skip)]
    pub secrets: Option<PathBuf>,
    /// A list that gives registers names, types and scales, relative to the plant file.
    pub tags: Option<PathBuf>,
    /// Where the nodes can read archived records: a whole path, or `s3://BUCKET/PREFIX`.
    pub archive: Option<String>,
    /// The zone of the times in reports, such as `"Europe/Berlin"`.
    pub time_zone: Option<String>,
    /// The authorities that sign stations' certificates, relative to the plant file.
    pub station_ca: Option<PathBuf>,
    /// Further files, relative to this one, that hold only nodes, cells and stations.
    #[serde(skip_serializing)]
    pub include: Vec<PathBuf>,
    /// Where the fence is used, which is the kernel filter that stops late writes.
    pub fence: FencePolicy,
    /// It is ignored, since a node fits its threads to its load.
    pub loops: Option<u64>,
    /// It is ignored, since a node fits its batches to its load.
    pub flush_gap_us: Option<u64>,
    /// It is ignored for the same reason.
    pub packet_gap_us: Option<u64>,
    /// The machines that guard the cells.
    #[serde(rename = "node")]
    pub nodes: Vec<Node>,
    /// The groups of controllers, each with its own chain.
    #[serde(rename = "cell")]
    pub cells: Vec<Cell>,
    /// Who may read and write. While there is none, every host may.
    #[serde(rename = "station")]
    pub stations: Vec<Station>,
}

/// How many event loops a node with this many cells and cores runs, unless it's told. Each loop has
/// links of its own, and is worth their packets only with some twenty cells. Those that have
/// `floating` addresses count twice, since their stations all move to two nodes when the third fails.
pub fn default_loops(cells: usize, floating: usize, cores: usize) -> u8 {
    ((cells + floating) / 20).min(cores).clamp(1, 4) as u8
}

impl Plant {
    /// Whether some cell's leader talks to its controllers from `address`.
    pub fn is_source_address(&self, address: IpAddr) -> bool {
        let mut sources = self.cells.iter().filter_map(|cell| cell.source_address);
        sources.any(|source| source.to_canonical() == address.to_canonical())
    }

    /// The node of this name.
    pub fn node(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Like [`Self::node`], for a name that a person typed.
    pub fn named_node(&self, name: &str) -> Result<&Node, UnknownNode> {
        self.node(name).ok_or_else(|| UnknownNode(name.to_owned()))
    }

    /// The cell of this name.
    pub fn cell(&self, name: &str) -> Option<&Cell> {
        self.cells.iter().find(|cell| cell.name == name)
    }

    /// The station of this name.
    pub fn station(&self, name: &str) -> Option<&Station> {
        self.stations.iter().find(|station| station.name == name)
    }

    /// How long after its arrival a write may still reach `controller`.
    pub fn deadline_of(&self, controller: &Controller) -> Duration {
        controller.deadline.unwrap_or(self.deadline)
    }

    /// The longest that a packet may lie in the network.
    pub fn transit_max(&self) -> Duration {
        self.transit_max.unwrap_or(Duration::from_secs(1))
    }

    /// The cells that `node` guards.
    pub fn cells_of<'a>(&'a self, node: &'a str) -> impl Iterator<Item = &'a Cell> {
        self.cells.iter().filter(move |cell| cell.has_node(node))
    }

    /// The other nodes that share a cell with `node`.
    pub fn peers_of<'a>(&'a self, node: &'a str) -> impl Iterator<Item = &'a Node> {
        let members: HashSet<_> = self.cells_of(node).flat_map(|cell| &cell.nodes).collect();
        self.nodes.iter().filter(move |peer| peer.name != node && members.contains(&peer.name))
    }
}

impl Default for Plant {
    fn default() -> Self {
        Self {
            deadline: Duration::from_millis(50),
            transit_max: None,
            path_check: Duration::from_secs(1),
            restart_with_two_after_s: None,
            unprobed_hosts: Vec::new(),
            on_failover: OnFailover::Reset,
            keys: "keys".into(),
            secrets: None,
            tags: None,
            station_ca: None,
            archive: None,
            time_zone: None,
            include: Vec::new(),
            fence: FencePolicy::Auto,
            loops: None,
            flush_gap_us: None,
            packet_gap_us: None,
            nodes: Vec::new(),
            cells: Vec::new(),
            stations: Vec::new(),
        }
    }
}

/// A name that no node of the plant has.
#[derive(Debug, thiserror::Error)]
#[error("the plant file has no node named {0:?}; use the name of one of its [[node]] sections")]
pub struct UnknownNode(pub String);

/// Where the kernel filter that stops late writes is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum FencePolicy {
    /// Towards every controller, but a node without the privilege may serve those on loopback.
    Auto,
    /// Towards every controller.
    On,
    /// Nowhere.
    Off,
}

/// What becomes of a station's connection when its node fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum OnFailover {
    /// The address's next holder resets it.
    Reset,
    /// That node carries it on, if it can prove where the connection stands.
    Keep,
}

impl OnFailover {
    /// Its value in a plant file.
    pub fn name(self) -> &'static str {
        match self {
            Self::Reset => "reset",
            Self::Keep => "keep",
        }
    }
}

/// One proxy process.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Node {
    /// The name for `qgate run --node`, which is unique in the plant.
    pub name: String,
    /// The address or host name where peers and stations reach it.
    pub host: String,
    /// The address that it listens on. Set it to `host` if nodes share a machine, or to `"::"` if
    /// `host` is a name with only IPv6 addresses.
    pub bind: IpAddr,
    /// The port for the other nodes, which use mutual TLS.
    pub peer_port: u16,
    /// The port for status, metrics and the console.
    pub admin_port: u16,
}

impl Node {
    /// Where others reach `port` of this node.
    pub fn address(&self, port: u16) -> Address {
        Address { host: self.host.clone(), port }
    }

    /// Where this node listens for `port`. `0.0.0.0` would leave out a host that is IPv6.
    pub fn listen_address(&self, port: u16) -> SocketAddr {
        if self.bind.is_unspecified() && ip_of(&self.host).is_some_and(|host| host.is_ipv6()) {
            return (Ipv6Addr::UNSPECIFIED, port).into();
        }
        SocketAddr::new(self.bind, port)
    }
}

impl Default for Node {
    fn default() -> Self {
        Self {
            name: String::new(),
            host: String::new(),
            bind: Ipv4Addr::UNSPECIFIED.into(),
            peer_port: 0,
            admin_port: 0,
        }
    }
}

/// Controllers that share one chain and three nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cell {
    /// The chain is kept under this name, which is unique in the plant.
    pub name: String,
    /// A name that groups cells in reports and in station rules.
    pub hall: Option<String>,
    /// Three different nodes, which choose their leader themselves. A node may guard hundreds of
    /// cells.
    #[serde(deserialize_with = "crate::values::three_nodes")]
    pub nodes: [String; 3],
    /// The address from which the cell's leader talks to its controllers. Set it wherever you can.
    pub source_address: Option<IpAddr>,
    /// What becomes of a request that the station rules forbid.
    pub rules: RuleMode,
    /// The devices behind the gate.
    #[serde(rename = "controller")]
    pub controllers: Vec<Controller>,
}

impl Cell {
    /// Whether `node` is one of its three.
    pub fn has_node(&self, node: &str) -> bool {
        self.nodes.iter().any(|name| name == node)
    }

    /// The controller of this name.
    pub fn controller(&self, name: &str) -> Option<&Controller> {
        self.controllers.iter().find(|controller| controller.name == name)
    }
}

/// One device, or one gateway with its units.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Controller {
    /// It must be unique in its cell.
    pub name: String,
    /// The real device, as `"HOST:PORT"`. List a gateway once, however many units it has.
    pub address: Address,
    /// Stations reach the controller on this port of any of the cell's nodes.
    pub port: u16,
    /// Stations also reach it at this address, which moves between the nodes.
    /// It may be the device's own address, if stations and controllers are on separate networks.
    pub floating_address: Option<IpAddr>,
    /// Their port at that address. Without it, that is 502, or the device's port if both have one
    /// IP address.
    ///
    /// [`Self::floating_port()`] gives the one in force.
    pub floating_port: Option<std::num::NonZeroU16>,
    /// Stations reach it by Modbus/TCP Security on this port, and on port 802 of a floating
    /// address.
    pub tls_port: Option<u16>,
    /// Whether stations may also use UDP, at the same ports. Without it, they may if `protocol` is
    /// `"udp"`.
    ///
    /// See [`Self::takes_udp`].
    pub udp_stations: Option<bool>,
    /// Turn it off if the device can't be reached from the cell's `source_address`.
    ///
    /// See [`Self::uses_source_address`].
    pub use_source_address: bool,
    /// How the device frames its messages.
    pub protocol: Protocol,
    /// How many requests may be outstanding on a connection. Raise it only for a device that runs
    /// them in order.
    pub max_in_flight: usize,
    /// How many connections the device serves side by side. Without it, a healthy cell holds one,
    /// and tries a second on a slow device. Set 1 if the device takes no second. Some watchdogs need
    /// 2 or more.
    pub max_connections: Option<usize>,
    /// It takes the place of the plant's deadline. Raise it for a slow controller.
    ///
    /// [`Plant::deadline_of`] gives the one in force.
    #[serde(rename = "deadline_ms", with = "optional_millis")]
    pub deadline: Option<Duration>,
    /// How long to wait for the device's answer, and how long a poll may wait for its turn.
    #[serde(rename = "timeout_ms", with = "millis")]
    pub timeout: Duration,
    /// Set it if the device loses requests for this long after a connection opens.
    #[serde(rename = "settle_ms", with = "millis")]
    pub settle: Duration,
    /// Set it if the device needs this pause between an answer and the next request.
    #[serde(rename = "gap_ms", with = "millis")]
    pub gap: Duration,
    /// It keeps a connection open on a device that closes idle ones. The node reads `probe` after
    /// this much idleness, and shows the device no station's loss, so don't set it if that has a
    /// watchdog. 0 means never.
    #[serde(rename = "keep_alive_ms", with = "millis")]
    pub keep_alive: Duration,
    /// Set it if the device needs its connection back after this much idleness. It excludes
    /// `keep_alive_ms`. 0 means never.
    #[serde(rename = "idle_close_ms", with = "millis")]
    pub idle_close: Duration,
    /// The read by which a node sees whether the device answers. Change it if the device ignores
    /// this one, or if it has effects.
    #[serde(with = "span")]
    pub probe: Span,
    /// The unit id for `probe`. Without it, the node takes one that has answered, or 1.
    pub probe_unit: Option<u8>,
    /// Turn it off if the device ignores every read, or all but those of its stations. It then gets
    /// no `probe`, and must answer within `timeout_ms` or never.
    pub answers_reads: bool,
    /// Whether the device's serial adapter sends each request back. A device without ids gets no
    /// request without this, if `answers_reads` is off.
    pub echoes: Option<bool>,
    /// What a device without ids sends after exception 5. Without it, a unit that gives that
    /// exception gets no request of the same function until an answer has followed.
    pub after_exception_5: Option<AfterException5>,
    /// The stations whose loss ends the device's connection for writes, so that its watchdog trips.
    /// Without it, that is every station that has written. Set `[]` if the device has no watchdog.
    pub commanded_by: Option<Vec<String>>,
    /// Set it to the time of a watchdog that goes by the writer's address, which other stations'
    /// requests would feed. Once the host in `commanded_by` has been silent for this long, the device
    /// gets no other host's request for as long again. 0 means never.
    #[serde(rename = "watchdog_ms", with = "millis")]
    pub watchdog: Duration,
    /// If the device serves only one request on each connection, turning it off saves the requests
    /// by which the node would learn that.
    pub reuse_connections: bool,
    /// Turn it off if a gateway's units must get every poll, even while they don't answer.
    pub back_off_dead_units: bool,
    /// Turn it on if the device speaks Enron Modbus. An RTU station's function 6 then has 32 bits
    /// at registers 5001-5999 and 7001-7999.
    pub enron: bool,
    /// The lengths of the vendor's requests that RTU stations send, such as `[{ begins = [65], bytes = 5 }]`.
    /// `bytes` takes in the function code. Add `counted = true` if the last of them counts further bytes.
    pub request_lengths: Vec<RequestLength>,
    /// The speed of the serial line behind a gateway that passes RTU frames, which spaces
    /// broadcasts. Without it, that is 9600.
    pub baud: Option<u32>,
    /// How an answer is paired with its request. Change it if the device answers with the wrong
    /// transaction id.
    pub match_replies: MatchReplies,
    /// Set it if the device accepts only this transaction id.
    pub fixed_transaction: Option<u16>,
    /// Turn it on if the device treats unit 0 as a broadcast, and never answers it.
    pub broadcast_unit_0: bool,
    /// Turn it on if its unit ids name separate devices. Otherwise the auditor's answers allow that
    /// they are all one, unless `protocol` is `"rtu-over-tcp"`.
    pub gateway: bool,
    /// Turn it on if the other ports of its host lead to other devices, as behind a router that
    /// forwards ports. Otherwise the auditor's answers allow that they are one, but for a gateway's.
    pub separate_device: bool,
    /// Ranges where reading has effects, such as `["input 100-119"]`. Such a read is treated as a
    /// write.
    #[serde(with = "spans")]
    pub logged_reads: Vec<Span>,
    /// The longest that the repeats of an unsettled write are held back. It can only shorten the
    /// usual minute, or 10 s for a station without ids, and not at `run_once` addresses. 0 suits a
    /// heartbeat, and lets any other retry run again.
    #[serde(rename = "repeat_window_ms", with = "optional_millis")]
    pub repeat_window: Option<Duration>,
    /// Addresses of commands that must not run twice, such as `["holding 100", "coil 7"]`. There, a
    /// retry is held back under any transaction id. It doesn't cover vendors' functions.
    #[serde(with = "spans")]
    pub run_once: Vec<Span>,
    /// Starts that are dropped while one of their setpoints may be missing, such as `[{ start =
    /// "holding 100 value 1", after = "holding 0-9" }]`. Without a value, every write there is a
    /// start. `after` may be a list, and each range may begin with `unit 3`.
    pub interlocks: Vec<Interlock>,
    /// The shortest time for which its stations wait for an answer, by default 500. A write is dropped
    /// unless it is proved younger than four fifths of it, and a later answer may have been missed.
    #[serde(rename = "station_timeout_ms", with = "optional_millis")]
    pub station_timeout: Option<Duration>,
    /// Setpoints, such as `["holding 40-59", "coil 7"]`, where the log gets an `observed` event if a
    /// station's poll shows a change that no logged write explains. List at most 1,024 addresses.
    #[serde(with = "spans")]
    pub watch: Vec<Span>,
    /// What a station gets for a write that certainly never reached the device.
    pub on_drop: OnDrop,
    /// Its ports for other protocols that stations may reach, such as `[{ tcp = 80, stations =
    /// ["laptop"] }]`. Each connection is logged.
    pub pass: Vec<Pass>,
    /// What the device itself may connect to, in a retrofit.
    pub may_reach: Vec<Reach>,
    /// The most that `pass` and `may_reach` carry together, with their packets' headers. Keep it
    /// under half the speed of the device's cable.
    pub pass_mbit_s: std::num::NonZeroU16,
}

impl Controller {
    /// The forms of request that the device understands.
    pub fn dialect(&self) -> Dialect {
        if self.enron { Dialect::Enron } else { Dialect::Standard }
    }

    /// Whether a reply is known by its transaction id.
    pub fn has_ids(&self) -> bool {
        self.protocol != Protocol::RtuOverTcp
            && (self.match_replies, self.fixed_transaction) == (MatchReplies::Id, None)
    }

    /// Whether it gets no requests, since nothing tells a confirmation from an adapter's echo.
    pub fn lacks_echoes(&self) -> bool {
        !self.answers_reads && self.echoes.is_none() && !self.has_ids()
    }

    /// Whether stations may use UDP. They do by default where the device does.
    pub fn takes_udp(&self) -> bool {
        self.udp_stations.unwrap_or(self.protocol == Protocol::Udp)
    }

    /// Whether its writes come from the cell's source address, if the cell has one. That is of use
    /// only for the sake of TCP's handshake.
    pub fn uses_source_address(&self) -> bool {
        self.use_source_address && self.protocol != Protocol::Udp
    }

    /// Like [`qgate_modbus::classify`], but a read of [`Self::logged_reads`] counts as a write.
    pub fn classify(&self, pdu: &[u8]) -> Result<Access, Malformed> {
        let access = self.dialect().classify(pdu)?;
        let is_logged = !self.logged_reads.is_empty()
            && Span::read_by(pdu).is_some_and(|read| self.logs_read(read.table, pdu));
        Ok(if is_logged { Access::Write } else { access })
    }

    /// Whether a well-formed request with function 1 to 4 or 23 reads any of [`Self::logged_reads`].
    /// A device may wrap around at the end of a table.
    pub(crate) fn logs_read(&self, table: Table, pdu: &[u8]) -> bool {
        let [Some(start), Some(count)] = [1, 3].map(|at| qgate_modbus::word(pdu, at)) else {
            return false;
        };
        let (last, wraps) = start.overflowing_add(count.saturating_sub(1));
        let wrapped = wraps.then_some(Span { table, start: 0, last });
        let mut parts = [Span::new(table, start, count)].into_iter().chain(wrapped);
        parts.any(|part| self.logged_reads.iter().any(|logged| logged.overlaps(&part)))
    }

    /// The request that reads [`Self::probe`].
    pub fn probe_pdu(&self) -> [u8; 5] {
        let [start_high, start_low] = self.probe.start.to_be_bytes();
        let [.., count_high, count_low] = self.probe.count().to_be_bytes();
        [self.probe.table.read_function(), start_high, start_low, count_high, count_low]
    }
}

impl Default for Controller {
    fn default() -> Self {
        Self {
            name: String::new(),
            address: Address::default(),
            port: 0,
            floating_address: None,
            floating_port: None,
            tls_port: None,
            udp_stations: None,
            protocol: Protocol::Tcp,
            max_in_flight: 1,
            max_connections: None,
            deadline: None,
            timeout: Duration::from_secs(1),
            settle: Duration::ZERO,
            gap: Duration::ZERO,
            keep_alive: Duration::ZERO,
            idle_close: Duration::ZERO,
            probe: Span::new(Table::HoldingRegisters, 0, 1),
            probe_unit: None,
            answers_reads: true,
            echoes: None,
            after_exception_5: None,
            commanded_by: None,
            watchdog: Duration::ZERO,
            reuse_connections: true,
            back_off_dead_units: true,
            use_source_address: true,
            enron: false,
            request_lengths: Vec::new(),
            baud: None,
            match_replies: MatchReplies::Id,
            fixed_transaction: None,
            broadcast_unit_0: false,
            gateway: false,
            separate_device: false,
            logged_reads: Vec::new(),
            repeat_window: None,
            run_once: Vec::new(),
            interlocks: Vec::new(),
            station_timeout: None,
            watch: Vec::new(),
            on_drop: OnDrop::Silence,
            pass: Vec::new(),
            may_reach: Vec::new(),
            pass_mbit_s: std::num::NonZeroU16::new(4).expect("it isn't zero"),
        }
    }
}

/// How a device frames its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Protocol {
    /// Modbus TCP.
    Tcp,
    /// Serial frames with their CRC, carried over TCP by a gateway.
    RtuOverTcp,
    /// The frames of Modbus TCP, each in a UDP datagram.
    Udp,
}

/// How an answer is paired with its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum MatchReplies {
    /// By the transaction id that the device echoes.
    Id,
    /// The next answer belongs to the oldest open request.
    Order,
}

/// What a device without ids sends after exception 5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum AfterException5 {
    /// The request's answer, within `timeout_ms`. The whole line waits for it.
    Answer,
    /// Nothing, so the exception is the answer.
    Nothing,
}

/// What a cell does with a request that the station rules forbid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum RuleMode {
    /// It denies the request.
    #[default]
    Enforce,
    /// It lets the request through, and says so in the log.
    Report,
}

/// What a station gets for a write that certainly never reached the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum OnDrop {
    /// Nothing, so it times out.
    Silence,
    /// Exception 10, or 1 or 3 for a malformed request.
    Exception,
}
