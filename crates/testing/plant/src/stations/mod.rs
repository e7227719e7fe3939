//! Simulated stations: they send on a schedule, as far as their windows allow, and check every answer.

mod link;
mod schedule;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use qgate_modbus::PDU_LEN_MAX;
use serde::{Deserialize, Serialize};

use self::link::{Link, Pending};
use self::schedule::{Schedule, Shares};
use crate::clients;
use crate::clock::{self, MILLISECOND, SECOND, now_ns};
use crate::error::Result;
use crate::layout::{Cell, Controller, resolve};
use crate::poller::{self, Poller};
use crate::records::{LostPoll, Recorder, Sent, StationTotals};
use crate::scenario::Scenario;
use crate::traffic::{Request, WriteId};

/// How long a station waits before it tries to connect again.
pub(crate) const RECONNECT: Duration = Duration::from_millis(20);
/// Well below TCP's one second, so that a lost SYN does not lengthen an outage.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_millis(250);
const SWEEP_NS: u64 = 10 * MILLISECOND;
/// Requests sent in one turn of the loop, so that a thread that is behind still reads answers.
const TURN_MAX: usize = 1024;

/// The stations of one host, or of the whole plant.
pub struct Stations<'a> {
    /// The plant and its load.
    pub scenario: &'a Scenario,
    /// Whose stations to run; `None` runs all.
    pub host: Option<&'a str>,
    /// The folder for their records.
    pub records: &'a Path,
    /// When the load starts. The stations connect at once.
    pub start_ns: u64,
    /// Connect straight to the controllers, and not to the nodes.
    pub direct: bool,
}

/// The writes that have been answered or given up on so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Whole seconds since the load started.
    pub second: u64,
    /// Writes that the controller answered.
    pub answered: u64,
    /// All other writes.
    pub unanswered: u64,
}

/// One thread's cells.
struct Worker<'a> {
    poller: Poller,
    cells: Vec<CellStations<'a>>,
    links: Vec<Link>,
    /// When each cell next sends, counted from the start.
    agenda: BinaryHeap<Reverse<(u64, usize)>>,
    start_ns: u64,
    end_ns: u64,
    progress: &'a [AtomicU64; 2],
}

struct CellStations<'a> {
    schedule: Schedule<'a>,
    ledger: Ledger,
    /// Its links follow this one, by station and then by controller.
    first_link: usize,
    controllers: usize,
    sequence: u32,
}

/// Where one cell's finished requests go.
struct Ledger {
    recorder: Recorder<Sent>,
    lost_polls: Recorder<LostPoll>,
    totals: StationTotals,
    timeout_ns: u64,
    /// How many requests a connection may have open.
    window: usize,
    /// Unanswered and answered writes that the progress does not have yet.
    unreported: [u64; 2],
}

impl Progress {
    /// One line of JSON.
    pub fn to_json(self) -> String {
        serde_json::json!(self).to_string()
    }
}

impl Stations<'_> {
    /// Sends the load until its end or an interrupt, and reports progress once a second.
    pub fn run(&self, report: impl FnMut(Progress)) -> Result<()> {
        let mut cells = self.scenario.layout.cells_on(self.host);
        cells.retain(|_| self.scenario.spec.clients.any());
        thread::scope(|scope| {
            let start = |cell| scope.spawn(move || clients::run(self, cell));
            let clients: Vec<_> = cells.into_iter().map(start).collect();
            self.send_schedule(report)?;
            clients.into_iter().try_for_each(|cell| cell.join().expect("clients do not panic"))
        })
    }

    /// Where a station reaches one of its cell's controllers.
    pub(crate) fn address(
        &self,
        cell: &Cell,
        station: u8,
        controller: &Controller,
    ) -> Result<SocketAddr> {
        match controller.floating_address {
            _ if self.direct => resolve(&cell.load_host, controller.port),
            Some(address) => Ok(address.into()),
            None => self.scenario.layout.gate_address(cell.node_of_station(station), controller),
        }
    }

    fn send_schedule(&self, mut report: impl FnMut(Progress)) -> Result<()> {
        let (shares, progress) = (Shares::new(self.scenario), Default::default());
        let hands = self.scenario.cells_by_thread(self.host);
        let workers = hands.iter().map(|cells| self.worker(cells, &shares, &progress));
        let mut reported = 0;
        poller::run_threads(workers.collect::<Result<_>>()?, Worker::run, || {
            let second = now_ns().saturating_sub(self.start_ns) / SECOND;
            if std::mem::replace(&mut reported, second) < second {
                let [unanswered, answered] = progress.each_ref().map(|n| n.load(Ordering::Relaxed));
                report(Progress { second, answered, unanswered });
            }
        })
    }

    fn worker<'a>(
        &'a self,
        cells: &[&Cell],
        shares: &Shares,
        progress: &'a [AtomicU64; 2],
    ) -> Result<Worker<'a>> {
        let spec = &self.scenario.spec;
        let mut worker = Worker {
            poller: Poller::new()?,
            cells: Vec::new(),
            links: Vec::new(),
            agenda: BinaryHeap::new(),
            start_ns: self.start_ns,
            end_ns: self.start_ns + clock::from_seconds(spec.load.seconds),
            progress,
        };
        for (position, cell) in cells.iter().enumerate() {
            let schedule = Schedule::new(self.scenario, shares, cell);
            worker.agenda.push(Reverse((schedule.next_ns(), position)));
            let ledger = Ledger {
                recorder: Recorder::create(self.records, &cell.name)?,
                lost_polls: Recorder::create(self.records, &cell.name)?,
                totals: StationTotals { tag: fastrand::u32(1..), ..Default::default() },
                timeout_ns: u64::from(spec.load.timeout_ms) * MILLISECOND,
                window: spec.load.window.map_or(usize::MAX, usize::from),
                unreported: [0; 2],
            };
            let (first_link, controllers) = (worker.links.len(), cell.controllers.len());
            worker.cells.push(CellStations {
                schedule,
                ledger,
                first_link,
                controllers,
                sequence: 0,
            });
            for station in 0..spec.shape.stations {
                for controller in &cell.controllers {
                    let address = self.address(cell, station, controller)?;
                    let token = worker.links.len() as u64;
                    worker.links.push(Link::new(position, token, address, controller.number));
                }
            }
        }
        Ok(worker)
    }
}

impl Worker<'_> {
    fn run(mut self) -> Result<()> {
        let (mut events, mut buffer, mut touched) = (Vec::new(), vec![0; 64 << 10], Vec::new());
        let mut sweep_ns = 0;
        loop {
            let now_ns = now_ns();
            if now_ns >= sweep_ns {
                self.sweep(now_ns);
                sweep_ns = now_ns + SWEEP_NS;
                if now_ns > self.end_ns
                    && self.next_ns() == u64::MAX
                    && self.links.iter().all(Link::is_idle)
                {
                    return self.finish();
                }
            }
            while self.next_ns() <= now_ns && touched.len() < TURN_MAX {
                touched.push(self.queue_next());
            }
            for link in touched.drain(..) {
                let link = &mut self.links[link];
                link.flush(&mut self.cells[link.cell].ledger);
            }
            for token in self.poller.wait(&mut events, self.next_ns().min(sweep_ns))? {
                let link = &mut self.links[token as usize];
                link.handle_ready(&self.poller, &mut buffer, &mut self.cells[link.cell].ledger);
            }
        }
    }

    /// When the next request is due, or `u64::MAX` after the last.
    fn next_ns(&self) -> u64 {
        let next =
            self.agenda.peek().map(|Reverse((at_ns, _))| at_ns.saturating_add(self.start_ns));
        next.filter(|&at_ns| at_ns < self.end_ns).unwrap_or(u64::MAX)
    }

    /// Queues the next request, and returns its link.
    fn queue_next(&mut self) -> usize {
        let mut next = self.agenda.peek_mut().expect("a request is due");
        let cell = &mut self.cells[next.0.1];
        let due = cell.schedule.take();
        next.0.0 = cell.schedule.next_ns();

        let mut pdu = [0; PDU_LEN_MAX];
        let (request, len) = if due.is_write {
            let id = WriteId { tag: cell.ledger.totals.tag, sequence: cell.sequence };
            id.encode(due.registers, &mut pdu)
        } else {
            let poll = Request::poll(due.start, due.registers);
            pdu[..5].copy_from_slice(&poll.head());
            (poll, 5)
        };
        let record = Sent {
            scheduled_ns: self.start_ns + due.at_ns,
            sequence: cell.sequence,
            station: due.station,
            controller: due.controller,
            fate: Sent::UNSENT,
            ..Default::default()
        };
        cell.sequence += u32::from(due.is_write);
        let link = cell.first_link
            + usize::from(due.station) * cell.controllers
            + usize::from(due.controller);
        let pending = Pending {
            record,
            is_write: due.is_write,
            request,
            since_ns: record.scheduled_ns,
            end: 0,
        };
        self.links[link].push(pending, &pdu[..len], &mut cell.ledger);
        link
    }

    fn sweep(&mut self, now_ns: u64) {
        if clock::interrupted() {
            self.end_ns = self.end_ns.min(now_ns);
        }
        for link in &mut self.links {
            link.sweep(&self.poller, now_ns, &mut self.cells[link.cell].ledger);
        }
        for cell in &mut self.cells {
            for (total, count) in self.progress.iter().zip(&mut cell.ledger.unreported) {
                total.fetch_add(std::mem::take(count), Ordering::Relaxed);
            }
        }
    }

    fn finish(self) -> Result<()> {
        let Self { start_ns, end_ns, cells, .. } = self;
        cells.into_iter().try_for_each(|CellStations { ledger, .. }| {
            ledger.lost_polls.finish(&())?;
            ledger.recorder.finish(&StationTotals { start_ns, end_ns, ..ledger.totals })
        })
    }
}

impl Ledger {
    fn close(&mut self, Pending { record, is_write, .. }: &Pending) {
        let answered = record.fate == Sent::ANSWERED;
        if *is_write {
            self.recorder.push(record);
            self.unreported[usize::from(answered)] += 1;
        } else {
            self.totals.poll_round_trip.record(answered.then_some(record.answer_us));
            if !answered {
                self.lost_polls.push(&LostPoll(*record));
            }
        }
    }
}
