//! The options that describe a plant and its load.

use std::fmt;
use std::str::FromStr;

use clap::{Args, Parser, ValueEnum};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::traffic::{BLOCKS_MAX, REGISTERS_MAX, REGISTERS_MIN};

/// A plant and its load. The preset gives the defaults, and each option overrides one.
#[derive(Clone, Debug, PartialEq, Parser, Serialize, Deserialize)]
pub struct Spec {
    /// The plant and load that the other options start from
    #[arg(long, value_enum, default_value_t = Preset::Small)]
    pub preset: Preset,
    /// The size of the plant.
    #[command(flatten)]
    pub shape: Shape,
    /// How the controllers behave.
    #[command(flatten)]
    pub devices: Devices,
    /// What the stations send.
    #[command(flatten)]
    pub load: Load,
    /// The stations that have no schedule.
    #[command(flatten)]
    #[serde(default)]
    pub clients: Clients,
}

/// A named plant and load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Preset {
    /// 3 cells on 3 nodes; 500 writes and 1,000 polls a second
    Small,
    /// 42 cells on 3 nodes; 16,600 writes and 66,400 polls a second
    HallFlood,
    /// 380 cells on 27 nodes; 25,000 writes and 100,000 polls a second
    PlantNormal,
    /// 380 cells on 27 nodes; 150,000 writes and 600,000 polls a second
    PlantFlood,
}

/// The size of the plant, and settings for its plant file.
#[derive(Clone, Debug, PartialEq, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Plant")]
pub struct Shape {
    /// Cells in the plant
    #[arg(long, default_value = "3", default_value_ifs = by_preset("42", "380", "380"))]
    pub cells: usize,
    /// Halls that the cells are divided among
    #[arg(long, default_value = "1", default_value_ifs = by_preset("1", "9", "9"))]
    pub halls: usize,
    /// Groups of three nodes [default: one a hall, or one for every three hosts]
    #[arg(long)]
    pub groups: Option<usize>,
    /// Controllers in each cell
    #[arg(long, default_value_t = 4)]
    pub controllers: u8,
    /// Stations in each cell; each connects to every controller through one node
    #[arg(long, default_value_t = 3)]
    pub stations: u8,
    /// Which nodes a cell's stations connect to
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub layout: Spread,
    /// Give each cell addresses of its own. The plant then runs in network namespaces, as root
    #[arg(long, value_enum, default_value_t)]
    #[serde(default)]
    pub addresses: Addresses,
    /// The gate's deadline
    #[arg(long, default_value_t = 50)]
    pub deadline_ms: u32,
    /// The deadline of each controller's writes, while the plant keeps its own
    #[arg(long)]
    #[serde(default)]
    pub controller_deadline_ms: Option<u32>,
    /// A line for the top of the plant file, such as 'fence = "off"'
    #[arg(long = "setting", value_name = "TOML")]
    pub settings: Vec<String>,
    /// A line for each controller in the plant file
    #[arg(long = "controller-setting", value_name = "TOML")]
    pub controller_settings: Vec<String>,
}

/// Which nodes a cell's stations connect to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Spread {
    /// The three nodes in turn
    #[default]
    Spread,
    /// One node, which differs from cell to cell
    Together,
}

/// The addresses that a cell's nodes move between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Addresses {
    /// Stations and controllers see the nodes' own addresses
    #[default]
    None,
    /// Each cell has a `source_address`
    Source,
    /// Each controller has a `floating_address`, and its stations know no other
    Floating,
    /// Both of those
    Both,
}

/// How the simulated controllers behave.
#[derive(Clone, Debug, PartialEq, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Controllers")]
pub struct Devices {
    /// Time to serve one request, drawn evenly from this range
    #[arg(long, default_value = "50-150", value_name = "MIN-MAX")]
    pub service_us: Between,
    /// Serve one request on each connection at the end of each scan, in place of --service-us
    #[arg(long, value_name = "MS")]
    #[serde(default)]
    pub scan_ms: Option<u32>,
    /// Requests that a controller serves at once; also its `max_in_flight`. It gets at most this
    /// many in each round trip from its leader, however quickly it serves them
    #[arg(long, default_value_t = 1)]
    pub pipeline: u16,
    /// Connections that a controller accepts; also its `max_connections` [default: any number]
    #[arg(long)]
    pub max_connections: Option<u16>,
    /// What a controller does with one connection too many
    #[arg(long, value_enum, default_value_t = WhenFull::Refuse)]
    pub when_full: WhenFull,
}

/// What a controller does with one connection too many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WhenFull {
    /// Reset the new connection
    Refuse,
    /// Reset the oldest connection
    Evict,
}

/// What the stations send. Arrivals are Poisson, and every time counts from the scheduled send.
#[derive(Clone, Debug, PartialEq, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Load")]
pub struct Load {
    /// How long the load lasts
    #[arg(long, default_value_t = 10.0)]
    pub seconds: f64,
    /// Writes a second, over the whole plant
    #[arg(long, default_value = "500", default_value_ifs = by_preset("16600", "25000", "150000"))]
    pub writes: u32,
    /// Polls a second, over the whole plant
    #[arg(long, default_value = "1000", default_value_ifs = by_preset("66400", "100000", "600000"))]
    pub polls: u32,
    /// The skew of the load over the controllers; 0 is even
    #[arg(long, default_value_t = 0.3)]
    pub zipf: f64,
    /// Registers in each write and poll, from 4 to 123
    #[arg(long, default_value = "4-16", value_name = "MIN-MAX")]
    pub registers: Between,
    /// The same seed gives the same schedule
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Multiplies the writes once, such as 10:30:6 for six times as many from 10 s to 40 s
    #[arg(long, value_name = "AT:SECONDS:FACTOR")]
    pub flood: Option<Surge>,
    /// Multiplies the writes again and again, such as 1:0.05:10 for 50 ms of every second
    #[arg(long, value_name = "EVERY:SECONDS:FACTOR")]
    pub burst: Option<Surge>,
    /// Multiplies the first hall's weight for a time; the plant's total stays the same
    #[arg(long, value_name = "AT:SECONDS:FACTOR")]
    pub hot_hall: Option<Surge>,
    /// Every cell downloads a recipe to one controller on this tick
    #[arg(long)]
    pub recipe_every_ms: Option<u32>,
    /// Full-size frames in a recipe
    #[arg(long, default_value_t = 8)]
    pub recipe_frames: u16,
    /// Stations scan on this common tick, so all the polls of one period are due at its start
    #[arg(long, value_name = "MS")]
    #[serde(default)]
    pub tick_ms: Option<u32>,
    /// Multiplies the polls once, such as 2:3:3 for three times as many from 2 s to 5 s
    #[arg(long, value_name = "AT:SECONDS:FACTOR")]
    #[serde(default)]
    pub poll_flood: Option<Surge>,
    /// Requests that a station keeps open on a connection. The others wait in the station, with
    /// writes first, and are given up after --timeout-ms [default: any number]
    #[arg(long, value_name = "REQUESTS")]
    #[serde(default)]
    pub window: Option<u16>,
    /// How long a station waits for an answer
    #[arg(long, default_value_t = 1000)]
    pub timeout_ms: u32,
    /// Threads for the stations, and as many for the controllers [default: by the load]
    #[arg(long)]
    pub threads: Option<usize>,
}

/// The stations that have no schedule. They come on top of the scheduled load.
#[derive(Clone, Debug, PartialEq, Args, Serialize, Deserialize)]
#[command(next_help_heading = "Screens and clients")]
pub struct Clients {
    /// Screens on each controller. Each polls again as soon as it has an answer
    #[arg(long, default_value_t = Self::default().screens)]
    pub screens: u8,
    /// Whether a controller's screens poll the same blocks of registers
    #[arg(long, value_enum, default_value_t = Self::default().blocks)]
    pub blocks: Blocks,
    /// Blocks that a screen polls in turn
    #[arg(long, default_value_t = Self::default().blocks_per_screen)]
    pub blocks_per_screen: u8,
    /// Clients in each cell that write, and resend, close or half-close; five have all the habits
    /// [default: 5 for `faults`, and otherwise 0]
    #[arg(long)]
    pub clients: Option<u8>,
    /// How long a client waits before each command
    #[arg(long, default_value_t = Self::default().pause_ms, value_name = "MIN-MAX")]
    pub pause_ms: Between,
}

/// Whether a controller's screens poll the same blocks of registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Blocks {
    /// They all poll the same
    Same,
    /// No two poll the same
    Different,
}

/// A range that includes both ends, written `MIN-MAX` or as one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Between {
    /// The lowest value.
    pub min: u32,
    /// The highest value.
    pub max: u32,
}

/// A time of higher load.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surge {
    /// Seconds until it starts; for a burst, also until it starts again.
    pub at: f64,
    /// How long it lasts.
    pub seconds: f64,
    /// What it multiplies the load by.
    pub factor: f64,
}

impl Spec {
    /// Reads options as the command line has them, such as `"--cells 1 --seconds 2"`.
    pub fn from_options(options: &str) -> Result<Self> {
        Self::try_parse_from(["spec"].into_iter().chain(options.split_whitespace()))
            .map_err(|error| Error::Invalid(error.to_string()))
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { shape, devices, load, clients, .. } = self;
        let blocks = u16::from(clients.screens) * u16::from(clients.blocks_per_screen);
        let screens = usize::from(clients.screens) * usize::from(shape.controllers);
        let threads = shape.cells.saturating_mul(screens + usize::from(clients.writers()));
        let registers = u32::from(REGISTERS_MIN)..=u32::from(REGISTERS_MAX);
        let writes_a_cell = f64::from(load.writes) * load.seconds / shape.cells as f64;
        let rules = [
            ((1..=10_000).contains(&shape.cells), "--cells must be from 1 to 10000"),
            ((1..=shape.cells).contains(&shape.halls), "--halls must be from 1 to --cells"),
            (shape.controllers > 0, "--controllers must be at least 1"),
            (shape.stations > 0, "--stations must be at least 1"),
            (devices.pipeline > 0, "--pipeline must be at least 1"),
            (devices.max_connections != Some(0), "--max-connections must be at least 1"),
            (load.seconds > 0.0 && load.seconds <= 1e6, "--seconds must be above 0, up to 1e6"),
            (writes_a_cell < 1e9, "a run is limited to a billion writes a cell"),
            ((0.0..=10.0).contains(&load.zipf), "--zipf must be from 0 to 10"),
            (
                registers.contains(&load.registers.min) && registers.contains(&load.registers.max),
                "--registers must be from 4 to 123",
            ),
            (load.burst.is_none_or(|b| b.seconds < b.at), "a burst must end before the next"),
            (load.recipe_every_ms != Some(0), "--recipe-every-ms must be at least 1"),
            (load.tick_ms != Some(0), "--tick-ms must be at least 1"),
            (load.window != Some(0), "--window must be at least 1"),
            (load.timeout_ms > 0, "--timeout-ms must be at least 1"),
            (devices.scan_ms != Some(0), "--scan-ms must be at least 1"),
            (clients.blocks_per_screen > 0, "--blocks-per-screen must be at least 1"),
            (blocks <= BLOCKS_MAX, "a controller's screens can poll 2048 blocks"),
            (threads <= 20_000, "a plant can have 20000 screens and clients"),
            (load.threads != Some(0), "--threads must be at least 1"),
        ];
        match rules.iter().find(|(holds, _)| !holds) {
            Some((_, message)) => Err(Error::Invalid((*message).to_owned())),
            None => Ok(()),
        }
    }
}

impl Shape {
    /// The deadline that writes are held to.
    pub(crate) fn write_deadline_ms(&self) -> u32 {
        self.controller_deadline_ms.unwrap_or(self.deadline_ms)
    }
}

impl Addresses {
    pub(crate) fn has_source(self) -> bool {
        matches!(self, Self::Source | Self::Both)
    }

    pub(crate) fn has_floating(self) -> bool {
        matches!(self, Self::Floating | Self::Both)
    }
}

impl Clients {
    pub(crate) fn writers(&self) -> u8 {
        self.clients.unwrap_or(0)
    }

    pub(crate) fn any(&self) -> bool {
        self.screens > 0 || self.writers() > 0
    }
}

impl Default for Clients {
    fn default() -> Self {
        let (blocks, pause_ms) = (Blocks::Different, Between { min: 0, max: 100 });
        Self { screens: 0, blocks, blocks_per_screen: 1, clients: None, pause_ms }
    }
}

impl Between {
    pub(crate) fn draw(self, random: &mut fastrand::Rng) -> u32 {
        random.u32(self.min..=self.max)
    }
}

impl FromStr for Between {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (min, max) = text.split_once('-').unwrap_or((text, text));
        match (min.parse(), max.parse()) {
            (Ok(min), Ok(max)) if min <= max => Ok(Self { min, max }),
            _ => Err("expected a whole number, or a range such as 50-150"),
        }
    }
}

impl fmt::Display for Between {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.min, self.max)
    }
}

impl FromStr for Surge {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |part: &str| part.parse().ok().filter(|n| (0.0..=1e6).contains(n));
        match text.split(':').map(number).collect::<Vec<_>>()[..] {
            [Some(at), Some(seconds), Some(factor)] if seconds >= 1e-6 && factor > 0.0 => {
                Ok(Self { at, seconds, factor })
            }
            _ => Err("expected two times in seconds and a factor, such as 10:30:6"),
        }
    }
}

fn by_preset(
    hall_flood: &'static str,
    plant_normal: &'static str,
    plant_flood: &'static str,
) -> [(&'static str, &'static str, &'static str); 3] {
    [
        ("preset", "hall-flood", hall_flood),
        ("preset", "plant-normal", plant_normal),
        ("preset", "plant-flood", plant_flood),
    ]
}
