//! Simulated controllers: they serve Modbus TCP, and record when each write arrived.

mod device;
mod registers;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::path::Path;

use rustix::event::epoll::EventFlags;

use self::device::Device;
use crate::clock::{self, MILLISECOND, now_ns};
use crate::error::{Context, Result};
use crate::layout::{Cell, bind_address};
use crate::poller::{self, Poller};
use crate::records::{Arrival, ControllerTotals, Recorder};
use crate::scenario::Scenario;

/// The controllers of one host, or of the whole plant.
pub struct Controllers<'a>(Vec<Worker<'a>>);

/// One thread's cells.
struct Worker<'a> {
    poller: Poller,
    /// The upper half of a token is a position in here.
    devices: Vec<Device<'a>>,
    ledgers: Vec<Ledger>,
}

/// Where one cell's arrivals go.
struct Ledger {
    recorder: Recorder<Arrival>,
    totals: ControllerTotals,
}

/// Buffers that a thread's devices take turns with.
struct Scratch {
    bytes: Vec<u8>,
    control: Vec<u8>,
    answer: Vec<u8>,
}

impl<'a> Controllers<'a> {
    /// Opens the ports of the controllers on `host`, or of all, and their files in `records`.
    pub fn listen(scenario: &'a Scenario, host: Option<&str>, records: &Path) -> Result<Self> {
        let hands = scenario.cells_by_thread(host);
        let workers = hands.iter().map(|cells| Worker::new(scenario, cells, records));
        workers.collect::<Result<_>>().map(Self)
    }

    /// Serves until an interrupt, then completes the records.
    pub fn run(self) -> Result<()> {
        poller::run_threads(self.0, Worker::run, || ())
    }
}

impl<'a> Worker<'a> {
    fn new(scenario: &'a Scenario, cells: &[&Cell], records: &Path) -> Result<Self> {
        let mut worker = Self { poller: Poller::new()?, devices: Vec::new(), ledgers: Vec::new() };
        for cell in cells {
            for (position, controller) in cell.controllers.iter().enumerate() {
                let address = SocketAddr::new(bind_address(&cell.load_host), controller.port);
                let listener =
                    device::listen(address).or_cannot(&format!("listen on {address}"))?;
                let token = (worker.devices.len() as u64) << 32;
                worker.poller.add(&listener, token, EventFlags::IN).or_cannot("watch a port")?;
                let (place, model) = ((worker.ledgers.len(), position), &scenario.spec.devices);
                worker.devices.push(Device::new(place, controller.number, model, listener, token));
            }
            let recorder = Recorder::create(records, &cell.name)?;
            worker.ledgers.push(Ledger { recorder, totals: ControllerTotals::default() });
        }
        Ok(worker)
    }

    fn run(mut self) -> Result<()> {
        let mut events = Vec::new();
        let mut scratch = Scratch {
            bytes: vec![0; 64 << 10],
            control: nix::cmsg_space!(nix::sys::time::TimeSpec),
            answer: Vec::new(),
        };
        // Holds each device that has answers waiting, once, under the time of its first.
        let mut agenda = BinaryHeap::<Reverse<(u64, usize)>>::new();
        while !clock::interrupted() {
            let now_ns = now_ns();
            while let Some(&Reverse((_, index))) = agenda.peek().filter(|next| next.0.0 <= now_ns) {
                agenda.pop();
                self.devices[index].send_answers(now_ns);
                agenda.extend(self.devices[index].next_answer_ns().map(|at| Reverse((at, index))));
            }
            let idle_ns = now_ns + 20 * MILLISECOND;
            let until_ns = agenda.peek().map_or(idle_ns, |next| next.0.0.min(idle_ns));
            for token in self.poller.wait(&mut events, until_ns)? {
                let index = (token >> 32) as usize;
                let device = &mut self.devices[index];
                let (was_idle, ledger) =
                    (device.next_answer_ns().is_none(), &mut self.ledgers[device.cell]);
                device.handle_ready(token, &self.poller, &mut scratch, ledger);
                if was_idle {
                    agenda.extend(device.next_answer_ns().map(|at| Reverse((at, index))));
                }
            }
        }
        for device in &self.devices {
            let totals = &mut self.ledgers[device.cell].totals;
            totals.busiest_ns = totals.busiest_ns.max(device.busy_ns);
            totals.requests += device.requests;
            totals.busiest_requests = totals.busiest_requests.max(device.requests);
        }
        self.ledgers.into_iter().try_for_each(|ledger| ledger.recorder.finish(&ledger.totals))
    }
}
