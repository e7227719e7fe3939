//! One event loop's share of a node: an engine with some of the cells, their stations and their
//! lines, and the turn that serves them all.
//!
//! A [`Shard`] has no I/O or clock of its own. It reaches its machine through [`Io`] and
//! [`Network`]. The node implements those with system calls and the simulator with models, so
//! both run the same turn.
//!
//! | module | job |
//! | --- | --- |
//! | `turn` | The stages of a turn, in their order |
//! | `waiting` | The rest and the sleep between two turns |
//! | `timers` | All that can end a sleep |
//! | `lines` | Which controller's line is driven next |
//! | `stations` | The ports and the table of connections, and which request is read next |

#![forbid(unsafe_code)]

pub mod eviction;
mod io;
mod lines;
mod stations;
pub mod throttle;
mod timers;
mod turn;
mod waiting;

use std::time::Duration;

use qgate_cell::{ControllerId, Engine, Instant, Journal, Now};
use qgate_config::Controller;
use qgate_load::Pace;

pub use self::io::{Io, Progress, Ready, StationNews};
use self::lines::Lines;
pub use self::stations::{Advice, Listener, Network, PortPlan, Room, StationCounts, Stations};
pub use self::timers::Timer;
pub use self::turn::Stage;
use self::turn::Turn;
use self::waiting::Waiting;

/// An engine, and all that decides when it gets which input.
pub struct Shard<J: Journal, N: Network> {
    /// Its owner gives it cells and orders, in [`Io::take_commands`] or between two turns.
    pub engine: Engine<J>,
    /// Its owner gives it ports, at the same moments.
    pub stations: Stations<N>,
    lines: Lines,
    pace: Pace,
    turn: Turn,
    waiting: Waiting,
    sweep_at: Instant,
}

impl<J: Journal, N: Network> Shard<J, N> {
    /// A shard without lines or ports. Its stations' connections count against the node's `room`.
    pub fn new(engine: Engine<J>, network: N, room: Room, pace: Pace) -> Self {
        let now = network.now();
        Self {
            stations: Stations::new(network, engine.timing().deadline, room),
            engine,
            lines: Lines::default(),
            pace,
            turn: Turn::default(),
            waiting: Waiting::new(now),
            sweep_at: now.instant,
        }
    }

    /// Keeps lines for exactly these controllers from now on. The engine must have them already,
    /// and must still have the cells of those that go, which hand back what they have in flight.
    pub fn set_lines(
        &mut self,
        io: &mut impl Io<J, Network = N>,
        controllers: &[(ControllerId, &Controller)],
    ) {
        let beats = controllers
            .iter()
            .filter_map(|&(id, _)| Some(self.engine.device(id)?.config.timing().beat()));
        self.waiting.sleep_max = beats.min().unwrap_or(Duration::MAX);
        self.lines.set_controllers(io, &mut self.engine, controllers);
    }

    /// Hands over one cell after another.
    pub fn begin_leaving(&mut self, now: Now) {
        self.engine.begin_leaving(now);
        self.follow_leaving();
    }

    /// Shuts the node's own ports once the last cell's turn has come.
    fn follow_leaving(&mut self) {
        if self.engine.is_leaving() && !self.stations.is_leaving {
            self.stations.begin_leaving(&mut self.engine);
        }
    }

    /// Whether stopping now would cost no request, outcome or answer.
    pub fn is_drained(&self) -> bool {
        self.engine.is_drained() && !self.stations.is_lingering()
    }

    /// Takes the last step before the process ends. The journal must then be flushed, since it has
    /// the writes and the counts that the chains still lack.
    pub fn finish(&mut self, io: &mut impl Io<J, Network = N>) {
        self.stations.finish(&mut self.engine);
        self.engine.hurry_last_packets();
        while io.write_peers(&mut self.engine) == Progress::More {}
        self.engine.keep_the_rest(io.now());
    }
}
