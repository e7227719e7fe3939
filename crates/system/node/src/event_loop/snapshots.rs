//! The loop's part of the node's state, which it gathers a few cells in each turn.
//!
//! Two hundred cells take 5 to 10 ms, and that is half the silence for which peers depose a node.

use std::time::Duration;

use foldhash::HashMap;
use qgate_admin::{CellSnapshot, ControllerSnapshot, LineState, setpoints};
use qgate_cell::{CellId, ControllerId, WriteSource};
use qgate_config::{Cell, Controller};
use qgate_priority::channel::Sender;
use qgate_shard::StationCounts;

use super::commands::controller_id;
use super::{Guarded, Shard, System};
use crate::clock;
use crate::command::LoopSnapshot;

/// They take about half a millisecond.
const CELLS_PER_TURN: usize = 16;
/// An answer shows that a controller is reached for this long, which is less than the path checks
/// take to find a cut.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(2);

/// A snapshot that is being taken.
pub(super) struct PartialSnapshot {
    answer: Sender<LoopSnapshot>,
    stations: HashMap<ControllerId, StationCounts>,
    cells: Vec<CellSnapshot>,
}

impl System {
    pub(super) fn begin_snapshot(&mut self, shard: &Shard, answer: Sender<LoopSnapshot>) {
        let (stations, cells) = (shard.stations.counts(), Vec::with_capacity(self.cells.len()));
        self.snapshots.push_back(PartialSnapshot { answer, stations, cells });
    }

    /// Adds the next cells to the oldest snapshot, and sends it once it has them all.
    pub(super) fn advance_snapshot(&mut self, shard: &mut Shard) {
        let Some(mut it) = self.snapshots.pop_front() else { return };
        for (&id, guarded) in self.cells.iter().skip(it.cells.len()).take(CELLS_PER_TURN) {
            it.cells.push(self.cell_snapshot(shard, id, guarded, &it.stations));
        }
        let is_partial = it.cells.len() < self.cells.len();
        if is_partial || !self.snapshots.is_empty() {
            self.handle.wake();
        }
        if is_partial {
            return self.snapshots.push_front(it);
        }
        // The asker may have stopped waiting.
        _ = it.answer.send(LoopSnapshot {
            leaving: shard.engine.is_stopping(),
            flushes: shard.engine.journal().flush_times(),
            lost_time: [self.lost_time.paused, self.lost_time.starved, self.lost_time.full],
            loops: vec![self.busy_time.read(&self.lost_time, self.cores.latest())],
            peers: self.peers.snapshot(clock::instant()),
            cells: it.cells,
        });
    }

    fn cell_snapshot(
        &self,
        shard: &mut Shard,
        id: CellId,
        Guarded { cell, is_released, .. }: &Guarded,
        stations: &HashMap<ControllerId, StationCounts>,
    ) -> CellSnapshot {
        CellSnapshot {
            name: cell.name.clone(),
            status: shard.engine.cell_status(id).expect("the engine has the cell"),
            waits: shard
                .engine
                .cell_key(id)
                .map(|key| shard.engine.journal().waits(key))
                .unwrap_or_default(),
            released: *is_released,
            flushing_ms: shard.engine.journal().flushing_for().as_millis() as u64,
            signed: 0,
            damage: Vec::new(),
            awaited: Vec::new(),
            is_past_unknown: false,
            has_unread_archive: false,
            addresses: self.addresses.statuses(&shard.engine, &shard.stations, id),
            controllers: Vec::from_iter(
                cell.controllers
                    .iter()
                    .map(|settings| self.controller_snapshot(shard, cell, settings, stations)),
            ),
        }
    }

    fn controller_snapshot(
        &self,
        shard: &Shard,
        cell: &Cell,
        settings: &Controller,
        stations: &HashMap<ControllerId, StationCounts>,
    ) -> ControllerSnapshot {
        let id = controller_id(&shard.engine, cell, settings);
        let device = shard.engine.device(id).expect("its cell is guarded");
        let (report, stations) = (device.report(clock::instant()), &stations[&id]);
        let lacking = shard.engine.lacking_setpoints(id).unwrap_or_default();
        ControllerSnapshot {
            name: settings.name.clone(),
            address: Some(settings.address.canonical()),
            port: Some(settings.port),
            awaits_source: shard.engine.write_source(id) == WriteSource::Pending,
            line: match report.state {
                qgate_device::LineState::Idle => LineState::Idle,
                qgate_device::LineState::Up => LineState::Up,
                qgate_device::LineState::Down => LineState::Down,
            },
            path: self.paths.to(settings),
            answering: report.answered_ago.is_some_and(|ago| ago < ANSWER_AGE_MAX),
            is_untried: report.is_untried,
            hung: report.diagnosis.is_some() && report.silent_for > Some(settings.timeout),
            is_slow: report.is_slow,
            answer_us: report.answer_time.as_micros() as u64,
            dead_unit_us: report.dead_unit_time.map(|time| time.as_micros() as u64),
            is_only_slow: report.is_only_slow && stations.advice.is_none(),
            gateway_fails: report.gateway_fails,
            has_hung_up: report.has_hung_up,
            lacking_setpoints: lacking.iter().map(setpoints::range).collect(),
            setpoint_advice: setpoints::advice(&lacking),
            diagnosis: report
                .diagnosis
                .into_iter()
                .chain(stations.advice.as_ref().map(ToString::to_string))
                .reduce(|a, b| format!("{a}; {b}")),
            tls_refusal: stations.tls_refusal.clone(),
            unproved_hosts: stations.unproved_hosts.iter().copied().collect(),
            without_receipts: stations.without_receipts.clone(),
            past_budget: stations.past_budget,
            traffic: device.traffic,
            connects: report.connects,
            timeouts: report.timeouts,
            bad_answers: report.bad_answers,
            lost_requests: report.losses.requests,
            lost_answers: report.losses.answers,
            repair_packets: report.losses.extra_segments,
            stations: stations.connections,
            malformed: stations.malformed,
            polls_denied: stations.polls_denied,
            reported: stations.reported,
        }
    }
}
