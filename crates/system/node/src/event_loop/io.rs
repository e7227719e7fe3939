//! The node's side of [`Io`].

use std::time::Duration;

use qgate_cell::{ControllerId, Event, Instant, Now, Timing, Urgency};
use qgate_device::Sockets;
use qgate_load::CoreUse;
use qgate_shard::{Io, Progress, Ready};
use qgate_store::Notice;
use qgate_tally::Step;

use super::{Shard, System};
use crate::journal::MeteredLog;
use crate::stations::StationChange;
use crate::{Engine, Error, clock};

/// How long the answer to a ping is awaited, at least.
const PING_TIME_MAX: Duration = Duration::from_millis(250);

impl Io<MeteredLog> for System {
    type Error = Error;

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
        self.precedence.set(is_real_time);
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
        let Ok(command) = self.inbox.try_recv() else { return Ok(Progress::Done) };
        self.handle_command(shard, command)?;
        Ok(Progress::More)
    }

    fn take_standings(&mut self, engine: &mut Engine, now: Now) {
        self.addresses.report(engine, now);
        while let Some(StationChange { controller, station, is_open }) = self.stations.poll_change()
        {
            engine.handle_station(now, controller, station, is_open);
        }
    }

    fn flush(&mut self, journal: &mut MeteredLog, urgency: Urgency, wait_max: Duration) {
        journal.flush(urgency, wait_max);
    }

    fn read_peers(&mut self, engine: &mut Engine) -> (bool, Progress) {
        let has_heard = self.peers.read(engine);
        if has_heard {
            self.stations.handle_peer_heard(clock::instant());
        }
        (has_heard, Progress::Done)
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
            Event::Reply { ticket, reply, waited } => self.stations.reply(ticket, &reply, waited),
            Event::Offer(offer) => {
                let connection = offer.ticket.connection;
                // A holder that leaves by plan reads no more, but keeps the address for its answers.
                let is_open = self.stations.is_open(connection)
                    || (self.stations.waits_at_floating_address(connection))
                        .is_some_and(|controller| engine.is_handing_over(controller));
                let reply = engine.settle_offer(clock::now(), &offer, is_open);
                self.stations.reply(offer.ticket, &reply, offer.waited);
            }
            Event::Sequel { ticket, pdu } => self.stations.reply_again(ticket, &pdu),
            Event::Claim { address, claim, stations } => {
                self.addresses.claim(address, claim, stations);
            }
            Event::Source { cell, address } => {
                self.addresses.follow_chain(engine, clock::now(), cell, address);
            }
            Event::Serve { controller, epoch } => {
                if engine.is_handing_over(controller) {
                    for connection in self.stations.park(controller) {
                        engine.hand_over(clock::now(), controller, connection);
                    }
                }
                self.stations.serve(controller, epoch);
            }
            Event::Adopt { controller, connection } => {
                if let Err(error) = self.stations.adopt(controller, &connection) {
                    let station = connection.station;
                    tracing::warn!(%station, "can't carry on a peer's connection: {error}");
                }
            }
            Event::Attend(_) => unreachable!("the shard acts on {event:?} itself"),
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
        }
    }

    fn sweep(&mut self, engine: &Engine, now: Instant) {
        if cfg!(debug_assertions) {
            let [turns, clock_reads, late_reads, locks] =
                [Step::Turn, Step::ClockRead, Step::LateRead, Step::Lock].map(Step::take);
            tracing::debug!(turns, clock_reads, late_reads, locks, "tally");
        }
        self.stations.sweep(now);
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
                tracing::info!(%cell, %leader, status.term, phase = ?status.phase, "cell changed");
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

    fn prefetch_line(&self, line: usize) {
        self.lines.prefetch(line);
    }

    fn prefetch_line_sockets(&self, line: usize) {
        self.lines.prefetch_sockets(line);
    }

    fn read_stations(&mut self, engine: &mut Engine) -> Progress {
        self.stations.read(engine);
        Progress::Done
    }

    fn write_stations(&mut self, engine: &mut Engine) -> Progress {
        self.stations.write();
        while let Some(ticket) = self.stations.poll_kept_back() {
            engine.handle_kept_back(clock::now(), ticket);
        }
        self.stations.note_answers(engine.leaving());
        while let Some((answer, was_cut)) = self.stations.poll_discarded() {
            engine.handle_discarded(clock::now(), answer, was_cut);
        }
        Progress::Done
    }

    fn time_stations(&mut self, now: Instant, timing: Timing) {
        self.stations.handle_time(now, timing);
    }

    fn watch_stations(&mut self, now: Instant) {
        if let Some(stations) = self.stations.poll_pings(now) {
            self.peers.ping_all(&mut self.pings, now, &stations);
        }
        self.stations.probe_paths(clock::instant());
    }

    fn busy_stations(&self) -> usize {
        self.stations.busy()
    }

    fn station_input(&self) -> (bool, bool) {
        (self.stations.is_behind(), self.stations.has_input())
    }

    fn stations_due_at(&self) -> Instant {
        self.stations.wake_at()
    }

    fn prefetch_replies(&self, engine: &Engine) {
        let connections = || {
            engine.peek_events().filter_map(|event| match event {
                Event::Reply { ticket, .. } => Some(ticket.connection),
                _ => None,
            })
        };
        connections().for_each(|id| self.stations.prefetch(id));
        connections().for_each(|id| self.stations.prefetch_for_reply(id));
    }
}
