//! What wakes a process, and what it then tells its engine.

use qgate_cell::{CellId, DeclareError, Now, Parting, Standing};
use qgate_chain::{Members, Summary};
use qgate_device::SocketId;

use super::Process;
use super::cells::rank;
use super::cpu::Work;
use crate::address::Shared;
use crate::env::{Env, trace};
use crate::name::Name;
use crate::settings::controller_name;

/// What a process can be woken by.
#[derive(Debug)]
pub(crate) enum Input {
    Request { number: usize, arrival: Now },
    Packet { from: Name, bytes: Vec<u8> },
    PingAnswered,
    LinkDown { peer: Name },
    Line { controller: usize, socket: SocketId, is_ending: bool },
    Standing { address: Shared, standing: Standing },
    Accepted { connection: usize, controller: usize },
    AddCells,
    Flushed,
    Sealed { cell: CellId, len: u64 },
    Installed { cell: CellId, summary: Summary },
    Declare { lost: Name, accepts_loss: bool },
    AcceptLoss,
    Leave,
    LeaveCell,
    Replace { old: Name, new: Name },
    Members(Members),
    Inherit(Parting),
    Reload { without: Option<usize> },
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
    pub(super) fn source(&self) -> Source {
        match self {
            Self::Request { .. } | Self::Line { .. } | Self::PingAnswered => Source::Readiness,
            Self::Flushed | Self::Sealed { .. } | Self::Installed { .. } => Source::Store,
            Self::AddCells
            | Self::Declare { .. }
            | Self::AcceptLoss
            | Self::Leave
            | Self::LeaveCell
            | Self::Replace { .. }
            | Self::Members(_)
            | Self::Inherit(_)
            | Self::Reload { .. } => Source::Commands,
            Self::Packet { .. } | Self::LinkDown { .. } => Source::Peers,
            Self::Standing { .. } | Self::Accepted { .. } => Source::Addresses,
        }
    }
}

impl Process {
    pub(super) fn handle(&mut self, env: &mut Env, input: Input) {
        self.idle_turns = 0;
        let (now, name) = (self.now, self.caller.name);
        if let Some(unadded) = &mut self.unadded
            && !matches!(input, Input::AddCells | Input::Packet { .. } | Input::LinkDown { .. })
        {
            return unadded.inputs.push(input);
        }
        match input {
            Input::AddCells => self.add_cells(env),
            Input::Request { number, arrival } => self.handle_readable(env, number, arrival),
            Input::PingAnswered => self.reach.handle_heard(now.instant),
            Input::Packet { from, bytes } => self.take_packet(env, from, &bytes),
            Input::LinkDown { peer } => {
                self.peers
                    .id_of(peer)
                    .into_iter()
                    .for_each(|id| self.engine.handle_link_down(now, id));
            }
            Input::Line { controller, socket, is_ending } => {
                self.handle_line_ready(controller, socket, is_ending);
                self.work(env, Work::Receive);
            }
            Input::Standing { address, standing } => {
                let cell = env.cell_ids[address.cell(&env.settings)];
                self.engine.handle_standing(now, cell, address.ip(), standing);
            }
            Input::Accepted { connection, controller } => {
                let station = env.address_of(connection);
                self.engine.handle_station(now, self.lines[controller].id, station, true);
            }
            Input::Flushed => self.engine.handle_flushed(now),
            Input::Sealed { cell, len } => self.engine.handle_sealed(now, cell, len),
            Input::Installed { cell, summary } => {
                trace!(env, "{name} installs history of {} records", summary.len());
                self.engine.handle_installed(now, cell, summary);
            }
            Input::Declare { lost, accepts_loss } => {
                for cell in env.cell_ids.clone() {
                    // This operator knows that no disk was swapped for an older copy.
                    let check = self.engine.check_lost(cell, lost.as_str(), false);
                    let accepts = accepts_loss || matches!(check, Err(DeclareError::Unvouched(_)));
                    let result = self.engine.declare_lost(now, cell, lost.as_str(), accepts);
                    if accepts && result.is_ok() {
                        self.record_loss(env, cell);
                    }
                    trace!(env, "{name} is told that {lost} is lost: {result:?}");
                }
            }
            Input::AcceptLoss => {
                for cell in env.cell_ids.clone() {
                    let result = self.engine.accept_loss(now, cell);
                    if result.is_ok() {
                        self.record_loss(env, cell);
                    }
                    trace!(env, "{name} is told to accept a loss: {result:?}");
                }
            }
            Input::Leave => {
                self.leaving = true;
                self.engine.begin_leaving(now);
            }
            Input::LeaveCell => {
                (self.leaving, self.is_leaving_cell) = (true, true);
                self.engine.leave_cell(now, env.cell_ids[0]);
            }
            Input::Replace { old, new } => {
                let result =
                    self.engine.replace_member(now, env.cell_ids[0], old.as_str(), new.as_str());
                trace!(env, "{name} is told to replace {old} by {new}: {result:?}");
            }
            Input::Members(members) => {
                self.engine.set_members(now, env.cell_ids[0], members, rank(self.caller, 0));
            }
            Input::Inherit(parting) => self.engine.inherit(now, env.cell_ids[0], parting),
            Input::Reload { without } => {
                for (number, &cell) in env.cell_ids.iter().enumerate() {
                    let mut listed = env.settings.controller_configs(number);
                    listed.retain(|plc| without.map(controller_name).as_deref() != Some(&plc.name));
                    self.engine.set_controllers(cell, listed);
                    if without.is_none() {
                        self.engine.set_addresses(now, cell, env.settings.address_config(number));
                    }
                }
            }
        }
    }

    fn take_packet(&mut self, env: &mut Env, from: Name, bytes: &[u8]) {
        let Some(peer) = self.peers.id_of(from) else { return };
        if self.reach.handle_peer_heard(self.now.instant) {
            (0..env.connections.len()).for_each(|open| self.reset_if_suspect(env, open));
        }
        self.work(env, Work::Packet(bytes.len()));
        let result = self.engine.handle_packet(self.now, peer, bytes);
        let (name, garbled) = (self.caller.name, env.settings.links.garbled > 0.0);
        assert!(result.is_ok() || garbled, "{name} refused a true packet: {result:?}");
    }
}
