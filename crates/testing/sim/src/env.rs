//! What all the parts of a world share: time, chance, the agenda and the record.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use qgate_cell::CellId;
use qgate_chain::WriteRef;

use crate::NodeIndex;
use crate::address::Addresses;
use crate::clock::{Time, between};
use crate::connection::{Connection, StationTcp};
use crate::field::{Caller, Field, FieldAction};
use crate::history::{Cell, History};
use crate::name::Name;
use crate::network::Network;
use crate::ping::Ping;
use crate::process::Input;
use crate::settings::Settings;
use crate::station::Station;
use crate::upgrade::Program;

/// Prints a line of the trace, if the run has one.
macro_rules! trace {
    ($env:expr, $($line:tt)*) => {
        if $env.settings.trace {
            println!("{:>10.3} ms  {}", $env.now.as_secs_f64() * 1e3, format_args!($($line)*));
        }
    };
}
pub(crate) use trace;

/// Everything but the nodes' machines.
pub(crate) struct Env {
    pub(crate) now: Time,
    pub(crate) rng: Rng,
    pub(crate) settings: Settings,
    pub(crate) cell_ids: Vec<CellId>,
    pub(crate) network: Network,
    pub(crate) field: Field,
    pub(crate) addresses: Addresses,
    pub(crate) stations: Vec<Station>,
    pub(crate) connections: Vec<Connection>,
    pub(crate) history: History,
    /// What each node starts.
    pub(crate) programs: [Program; 3],
    /// The last node to see its phase or leader change.
    pub(crate) changed: Option<NodeIndex>,
    /// Ordered by time and then by when it was scheduled.
    agenda: BTreeMap<(Time, u64), Action>,
    scheduled: u64,
}

/// Something that will happen outside the nodes' loops.
#[derive(Debug)]
pub(crate) enum Action {
    /// Something becomes readable for a process, if it still runs.
    Input { process: usize, input: Input },
    /// A packet reaches the far end of its link.
    Packet { from: Caller, to: Name, bytes: Vec<u8> },
    /// A process's flush is done, unless the disk is stalled.
    Flushed { process: usize },
    /// A process's sealer runs.
    Seal { process: usize },
    /// A process has copied a peer's history.
    Fetched { process: usize, cell: usize, from: Name },
    /// A node's program starts, unless it runs already or is still meant to be down.
    Start(NodeIndex),
    /// A replaced machine is switched off for good.
    Scrap { process: usize },
    /// An operator tells the other two that a node is lost, and keeps repeating it.
    Declare { lost: NodeIndex, during: Range<Time> },
    /// A process speaks for the addresses that it claims, and maybe again later.
    Speak { process: usize, repeats: bool },
    /// The operator of a move gives the next orders.
    Operate,
    /// A station sends its next requests.
    Burst { station: usize },
    /// The TCP at either end of a station's connection acts.
    StationTcp(usize, StationTcp),
    /// A ping or its answer reaches a machine.
    Ping(Ping),
    /// A node's clock is no longer slewed.
    EndSlew(NodeIndex),
    /// A station stops waiting for a reply.
    GiveUp { request: usize },
    /// Something happens between the nodes and the controllers.
    Field(FieldAction),
}

impl Env {
    pub(crate) fn new(settings: Settings, mut rng: Rng) -> Self {
        Self {
            programs: [if settings.upgrades { Program::Earlier } else { Program::Confirmed }; 3],
            now: Time::ZERO,
            cell_ids: settings.cell_ids(),
            network: Network::default(),
            field: Field::new(settings.controllers()),
            addresses: Addresses::default(),
            stations: Station::all(&settings, &mut rng),
            connections: Vec::new(),
            history: History {
                may_overload: settings.cpu_cost > 0
                    || settings.load.gap <= Duration::from_millis(2),
                transit_max: settings.transit_max,
                scan: settings.service_time * u32::from(settings.side_by_side),
                timeout: settings.controller_timeout,
                repeat_window: settings.repeat_window,
                station_timeout: settings.load.patience,
                link_latency: settings.links.latency,
                ack_delay: settings.ack_delay,
                has_prompt_devices: !settings.one_connection
                    && 2 * settings.wire_time + settings.service_time * (settings.window as u32)
                        < Duration::from_millis(4),
                lacks_ids: settings.lacks_ids,
                tells_of_drops: settings.tells_of_drops,
                probes_stations: settings.probes_stations,
                controllers_per_cell: settings.controllers_per_cell,
                deadline: settings.controller_deadline.unwrap_or(settings.timing.deadline),
                cells: vec![Cell::default(); settings.cells],
                ..History::default()
            },
            changed: None,
            agenda: BTreeMap::new(),
            scheduled: 0,
            settings,
            rng,
        }
    }

    pub(crate) fn at(&mut self, time: Time, action: Action) {
        self.scheduled += 1;
        self.agenda.insert((time.max(self.now), self.scheduled), action);
    }

    pub(crate) fn after(&mut self, span: Duration, action: Action) {
        self.at(self.now + span, action);
    }

    /// Takes the next action, if it's due by `limit`, and moves time to it.
    pub(crate) fn next_action(&mut self, limit: Time) -> Option<Action> {
        let entry = self.agenda.first_entry().filter(|entry| entry.key().0 <= limit)?;
        self.now = entry.key().0;
        Some(entry.remove())
    }

    pub(crate) fn chance(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.f64() < share
    }

    /// From half of `most` to all of it.
    pub(crate) fn about(&mut self, most: Duration) -> Duration {
        between(&mut self.rng, most / 2, most)
    }

    pub(crate) fn note_flushed(&mut self, node: NodeIndex, cell: usize, record: WriteRef) {
        self.history.cells[cell].flushes.entry(record).or_default()[node].get_or_insert(self.now);
    }

    pub(crate) fn cell_number(&self, id: CellId) -> usize {
        self.cell_ids.iter().position(|&cell| cell == id).expect("a cell of this plant")
    }
}
