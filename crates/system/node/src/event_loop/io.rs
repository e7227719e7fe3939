//! The node's side of [`Io`].

use std::net::SocketAddr;
use std::time::Duration;

use qgate_cell::{ControllerId, Event, Instant, Now, Urgency};
use qgate_device::Sockets;
use qgate_load::CoreUse;
use qgate_shard::{Io, Progress, Ready};
use qgate_store::Notice;
use qgate_tally::Step;

use super::{Shard, System};
use crate::journal::MeteredLog;
use crate::stations::{self, StationSockets};
use crate::{Engine, Error, clock};

/// How long the answer to a ping is awaited, at least.
const PING_TIME_MAX: Duration = Duration::from_millis(250);

impl Io<MeteredLog> for System {
    type Error = Error;
    type Network = StationSockets;

    fn now(&self) -> Now {
        clock::now()
    }

    fn instant(&self) -> Instant {
        clock::instant()
    }

    fn rest(&mut self, span: Duration) {
        std::thread::sleep(span);
    }

    fn wait(&mut self, timeout: Duration) -> Result<(), Error> {
        Ok(self.await_sockets(timeout)?)
    }

    fn take_news(&mut self, ready: &mut Vec<Ready>) -> bool {
        ready.append(&mut self.news);
        std::mem::take(&mut self.has_events)
    }

    fn cores(&self) -> CoreUse {
        self.cores.latest()
    }

    fn set_real_time(&mut self, is_real_time: bool) {
        self.is_real_time = is_real_time;
    }

    fn take_notices(&mut self, engine: &mut Engine) -> Result<Progress, Error> {
        let Some(notice) = engine.journal().poll_notice() else { return Ok(Progress::Done) };
        let now = clock::now();
        match notice {
            Notice::Flushed(_) => engine.handle_flushed(now),
            Notice::Sealed { cell, len } => engine.handle_sealed(now, cell, len),
            Notice::Installed { cell, summary, .. } => {
                engine.handle_installed(now, cell, summary);
            }
            Notice::Contradicted { cell, len, by_both } => {
                engine.handle_contradicted(now, cell, len, by_both)
            }
            Notice::Note { cell, topic, text } => engine.handle_note(now, cell, topic, &text),
            Notice::Failed(error) => return Err(Error::DiskFailed(error)),
        }
        Ok(Progress::More)
    }

    fn take_commands(&mut self, shard: &mut Shard) -> Result<Progress, Error> {
        let Ok(command) = self.inbox.try_recv() else {
            self.advance_snapshot(shard);
            return Ok(Progress::Done);
        };
        self.handle_command(shard, command)?;
        Ok(Progress::More)
    }

    fn take_standings(&mut self, engine: &mut Engine) {
        self.addresses.report(engine);
    }

    fn flush(&mut self, journal: &mut MeteredLog, urgency: Urgency, wait_max: Duration) {
        journal.flush(urgency, wait_max);
    }

    fn read_peers(&mut self, engine: &mut Engine) -> (bool, Progress) {
        (self.peers.read(engine), Progress::Done)
    }

    fn write_peers(&mut self, engine: &mut Engine) -> Progress {
        self.peers.write(engine, clock::now());
        Progress::Done
    }

    fn peers_due_at(&self, engine: &Engine) -> Instant {
        self.peers.wake_at(engine)
    }

    fn handle_event(&mut self, engine: &mut Engine, event: Event) {
        match event {
            Event::Claim { address, claim, stations } => {
                self.addresses.claim(address, claim, stations);
            }
            Event::Seek { address, host } => self.addresses.holder.seek(address, host),
            Event::Source { cell, address } => {
                self.addresses.follow_chain(engine, clock::now(), cell, address);
            }
            Event::FetchHistory { cell, from } => {
                self.history.fetch(cell, self.peers.name_of(from));
            }
            Event::Changed(cell) => {
                self.cells.entry(cell).and_modify(|guarded| guarded.changed = true);
            }
            Event::Halted { cell, peer, index } => {
                let cell = self.cells.get(&cell).map(|guarded| guarded.cell.name.as_str());
                let peer = self.peers.name_of(peer);
                let cure = "keep all three data folders and run `qgate verify` on them";
                tracing::error!(cell, peer, index, "the peer holds a different chain; {cure}");
            }
            _ => unreachable!("the shard acts on {event:?} itself"),
        }
    }

    fn sweep(&mut self, engine: &Engine, now: Instant) {
        if cfg!(debug_assertions) {
            let [turns, clock_reads, late_reads, locks] =
                [Step::Turn, Step::ClockRead, Step::LateRead, Step::Lock].map(Step::take);
            tracing::debug!(turns, clock_reads, late_reads, locks, "tally");
        }
        stations::watch_wall_clock();
        self.pings.forget_before(now - PING_TIME_MAX);
        // Changes are logged here and not as they happen, when a failover is racing the deadline.
        for (&id, guarded) in self.cells.iter_mut().filter(|(_, guarded)| guarded.changed) {
            if guarded.change_log.admit(now).is_some()
                && let Some(status) = engine.cell_status(id)
            {
                guarded.changed = false;
                self.history.note_phase(id, status.phase);
                let (cell, leader) =
                    (&guarded.cell.name, status.leader.as_deref().unwrap_or("none"));
                let (phase, lost) = (status.phase, status.lost.as_deref());
                tracing::info!(%cell, %leader, status.term, ?phase, lost, "cell changed");
            }
        }
    }

    fn open_line(&mut self, line: usize, _: ControllerId) {
        self.lines.open(line);
    }

    fn close_line(&mut self, line: usize) {
        self.lines.close(line);
    }

    fn line(&mut self, line: usize) -> &mut impl Sockets {
        self.lines.of(line)
    }

    fn ping(&mut self, now: Instant, stations: &[SocketAddr]) {
        self.peers.ping_all(&mut self.pings, now, stations);
    }
}
