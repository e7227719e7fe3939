//! What wakes a process, and what it then tells its engine.

use qgate_cell::{CellId, DeclareError, Parting, Standing};
use qgate_chain::{Members, Summary};
use qgate_device::SocketId;
use qgate_shard::Progress;

use super::cells::rank;
use super::cpu::Work;
use super::{Engine, System};
use crate::address::Shared;
use crate::env::trace;
use crate::name::Name;
use crate::settings::controller_name;

/// What a process can be woken by.
#[derive(Debug)]
pub(crate) enum Input {
    /// A station has connected to the port with this number.
    Port(usize),
    /// The connection with this number has news.
    Station(usize),
    Packet {
        from: Name,
        bytes: Vec<u8>,
    },
    PingAnswered,
    LinkDown {
        peer: Name,
    },
    Losses {
        peer: Name,
        packets: u64,
    },
    Line {
        controller: usize,
        socket: SocketId,
        is_ending: bool,
    },
    Standing {
        address: Shared,
        standing: Standing,
    },
    AddCells,
    Flushed,
    Sealed {
        cell: CellId,
        len: u64,
    },
    Installed {
        cell: CellId,
        summary: Box<Summary>,
    },
    Declare {
        lost: Name,
        accepts_loss: bool,
    },
    AcceptLoss,
    /// The data folder has been marked with this level.
    Confirm(u16),
    Leave,
    LeaveCell,
    Replace {
        old: Name,
        new: Name,
    },
    Members(Members),
    Inherit(Parting),
    TakeOver(crate::moves::Bequest),
    RunRevision(crate::Revision),
    ConsultRevision(crate::Revision),
    Reload {
        without: Option<usize>,
    },
}

/// Where the node finds an input, which decides when in a turn it's taken.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// The kernel's word that a station's, a controller's or a ping's socket is ready.
    Readiness,
    Store,
    Commands,
    Peers,
    Addresses,
}

impl Input {
    /// Whether it must wait until the process has been given its cells.
    pub(super) fn needs_cells(&self) -> bool {
        !matches!(self, Self::AddCells | Self::Packet { .. } | Self::LinkDown { .. })
    }

    fn source(&self) -> Source {
        match self {
            Self::Port(_) | Self::Station(_) | Self::Line { .. } | Self::PingAnswered => {
                Source::Readiness
            }
            Self::Flushed | Self::Sealed { .. } | Self::Installed { .. } => Source::Store,
            Self::AddCells
            | Self::Declare { .. }
            | Self::AcceptLoss
            | Self::Confirm(_)
            | Self::Leave
            | Self::LeaveCell
            | Self::Replace { .. }
            | Self::Members(_)
            | Self::Inherit(_)
            | Self::TakeOver(_)
            | Self::RunRevision(_)
            | Self::ConsultRevision(_)
            | Self::Reload { .. } => Source::Commands,
            Self::Packet { .. } | Self::LinkDown { .. } | Self::Losses { .. } => Source::Peers,
            Self::Standing { .. } => Source::Addresses,
        }
    }
}

impl System<'_> {
    /// The next of the inputs from `source` that had come when the kernel was last asked.
    pub(super) fn next_input(&mut self, source: Source) -> Option<Input> {
        let place = self.host.read.iter().position(|input| input.source() == source)?;
        self.host.read.remove(place)
    }

    /// Hands that to the engine.
    pub(super) fn take(&mut self, engine: &mut Engine, source: Source) -> Progress {
        Progress::more_if(self.next_input(source).map(|it| self.handle(engine, it)).is_some())
    }

    pub(super) fn handle(&mut self, engine: &mut Engine, input: Input) {
        let (now, name) = (self.read_clocks(), self.caller.name);
        match input {
            Input::AddCells
            | Input::Leave
            | Input::Port(_)
            | Input::Station(_)
            | Input::PingAnswered
            | Input::Line { .. } => unreachable!("{input:?} is for the shard"),
            Input::Packet { from, bytes } => self.take_packet(engine, from, &bytes),
            Input::LinkDown { peer } => {
                self.host
                    .peers
                    .id_of(peer)
                    .into_iter()
                    .for_each(|id| engine.handle_link_down(now, id));
            }
            Input::Losses { peer, packets } => {
                let link = self.host.peers.id_of(peer);
                link.into_iter().for_each(|id| engine.handle_link_losses(now.instant, id, packets));
            }
            Input::Standing { address, standing } => {
                let cell = self.env.cell_ids[address.cell(&self.env.settings)];
                engine.handle_standing(now, cell, address.ip(), standing);
            }
            Input::Confirm(level) => engine.set_confirmed_level(now, level),
            Input::Flushed => engine.handle_flushed(now),
            Input::Sealed { cell, len } => engine.handle_sealed(now, cell, len),
            Input::Installed { cell, summary } => {
                trace!(self.env, "{name} installs history of {} records", summary.len());
                engine.handle_installed(now, cell, *summary);
            }
            Input::Declare { lost, accepts_loss } => {
                for cell in self.env.cell_ids.clone() {
                    // This operator knows that no disk was swapped for an older copy.
                    let check = engine.check_lost(cell, lost.as_str(), false);
                    let accepts = accepts_loss || matches!(check, Err(DeclareError::Unvouched(_)));
                    let result = engine.declare_lost(now, cell, lost.as_str(), accepts);
                    if accepts && result.is_ok() {
                        self.record_loss(engine, cell);
                    }
                    trace!(self.env, "{name} is told that {lost} is lost: {result:?}");
                }
            }
            Input::AcceptLoss => {
                for cell in self.env.cell_ids.clone() {
                    let result = engine.accept_loss(now, cell);
                    if result.is_ok() {
                        self.record_loss(engine, cell);
                    }
                    trace!(self.env, "{name} is told to accept a loss: {result:?}");
                }
            }
            Input::LeaveCell => {
                (self.host.leaving, self.host.is_leaving_cell) = (true, true);
                self.env.history.processes[self.caller.process]
                    .leaving_since
                    .get_or_insert(self.env.now);
                engine.leave_cell(now, self.env.cell_ids[0]);
            }
            Input::Replace { old, new } => {
                let result =
                    engine.replace_member(now, self.env.cell_ids[0], old.as_str(), new.as_str());
                trace!(self.env, "{name} is told to replace {old} by {new}: {result:?}");
            }
            Input::Members(members) => {
                engine.set_members(now, self.env.cell_ids[0], members, rank(self.caller, 0));
            }
            Input::Inherit(parting) => engine.inherit(now, self.env.cell_ids[0], parting),
            Input::TakeOver(kept) => engine.take_over_kept(now, self.env.cell_ids[0], &kept),
            Input::RunRevision(revision) => {
                for &cell in &self.env.cell_ids {
                    // Only a node with a roster tells its peers what it runs.
                    engine.set_revision(now, cell, 1);
                    engine.run_revision(now, cell, Box::new(revision));
                }
            }
            Input::ConsultRevision(revision) => {
                for &cell in &self.env.cell_ids {
                    engine.consult_revision(now, cell, Box::new(revision));
                }
            }
            Input::Reload { without } => {
                for (number, &cell) in self.env.cell_ids.iter().enumerate() {
                    let mut listed = self.env.settings.controller_configs(number);
                    listed.retain(|plc| without.map(controller_name).as_deref() != Some(&plc.name));
                    engine.set_controllers(cell, listed);
                    if without.is_none() {
                        engine.set_addresses(now, cell, self.env.settings.address_config(number));
                    }
                }
            }
        }
    }

    fn take_packet(&mut self, engine: &mut Engine, from: Name, bytes: &[u8]) {
        let Some(peer) = self.host.peers.id_of(from) else { return };
        self.work(Work::Packet(bytes.len()));
        let result = engine.handle_packet(self.read_clocks(), peer, bytes);
        let (name, garbled) = (self.caller.name, self.env.settings.links.garbled > 0.0);
        assert!(result.is_ok() || garbled, "{name} refused a true packet: {result:?}");
    }
}
