//! Stations that wait for each answer, as real programs do: screens that poll, and clients that
//! write. Each has a thread, since there are few of them and none is fast.

mod connection;
mod screen;
mod writer;

use std::sync::atomic::AtomicU32;
use std::thread;
use std::time::Duration;

use self::connection::Connection;
use crate::clock::{self, from_seconds, now_ns};
use crate::error::Result;
use crate::layout::Cell;
use crate::records::{Attempt, ClientTotals, Recorder};
use crate::stations::{RECONNECT, Stations};

/// What the screens and clients of one cell share.
struct Site<'a> {
    stations: &'a Stations<'a>,
    cell: &'a Cell,
    /// The tag of their writes' ids, and the sequence of the next.
    tag: u32,
    sequence: AtomicU32,
}

/// Runs a cell's screens and clients until the load ends, and writes their records.
pub(crate) fn run(stations: &Stations<'_>, cell: &Cell) -> Result<()> {
    let site = &Site { stations, cell, tag: fastrand::u32(1..), sequence: AtomicU32::new(0) };
    let model = &stations.scenario.spec.clients;
    let mut recorder = Recorder::<Attempt>::create(stations.records, &cell.name)?;
    let mut totals = ClientTotals { tag: site.tag, ..ClientTotals::default() };
    clock::sleep_until(stations.start_ns).ok();
    thread::scope(|scope| {
        let screens = cell.controllers.iter().flat_map(|controller| {
            (0..model.screens).map(move |n| scope.spawn(move || screen::run(site, controller, n)))
        });
        let writers = (0..model.writers()).map(|n| scope.spawn(move || writer::run(site, n)));
        let (screens, writers): (Vec<_>, Vec<_>) = (screens.collect(), writers.collect());
        for screen in screens {
            totals.merge(&screen.join().expect("screens do not panic")?);
        }
        for writer in writers {
            let (attempts, wrong_answers) = writer.join().expect("clients do not panic")?;
            attempts.iter().for_each(|attempt| recorder.push(attempt));
            totals.wrong_answers += wrong_answers;
        }
        recorder.finish(&totals)
    })
}

impl Site<'_> {
    fn is_over(&self) -> bool {
        let seconds = self.stations.scenario.spec.load.seconds;
        clock::interrupted() || now_ns() >= self.stations.start_ns + from_seconds(seconds)
    }

    fn timeout(&self) -> Duration {
        Duration::from_millis(self.stations.scenario.spec.load.timeout_ms.into())
    }
}

/// Makes one try, and after a failure waits until the next is due.
fn connect(address: std::net::SocketAddr) -> Option<Connection> {
    Connection::open(address).inspect_err(|_| thread::sleep(RECONNECT)).ok()
}
