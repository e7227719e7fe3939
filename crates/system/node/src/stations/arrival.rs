//! Reads a station's socket, and works out when what it held arrived.
//!
//! A request arrives when the kernel has its last byte, which may be long before the node reads it.
//! Two things bound that moment from below:
//!
//! - When the socket was last seen empty. That is free, and tight while the loop is busy.
//! - The kernel's receive timestamp. TCP merges segments and keeps the newest one's, so it speaks
//!   only for the last byte received, and not even for that once a FIN has been merged in.

use std::cell::RefCell;
use std::io;
use std::time::Duration;

use mio::net::TcpStream;
use qgate_cell::{Instant, Now};
use qgate_chain::WallTime;
use qgate_station::Received;

use super::stamped::{self, Stamped};
use crate::clock;

/// A bound that is this close is good enough for a deadline.
const TIGHT: Duration = Duration::from_millis(2);

thread_local! {
    /// Each event loop watches the wall clock for all its connections.
    pub(super) static STAMPS: RefCell<Stamps> = RefCell::default();
}

/// Reads from a socket that was empty at `empty_at`.
pub(super) fn receive(
    stamps: &mut Stamps,
    socket: &TcpStream,
    buffer: &mut [u8],
    empty_at: Now,
    now: Now,
) -> io::Result<Received> {
    Ok(date(stamps, stamped::read(socket, buffer)?, buffer.len(), empty_at, now))
}

/// Dates a read that had so much `room`.
pub(super) fn date(
    stamps: &mut Stamps,
    Stamped { len, stamp, may_be_fin }: Stamped,
    room: usize,
    empty_at: Now,
    now: Now,
) -> Received {
    let is_tight = now.instant.since(empty_at.instant) <= TIGHT;
    // It may have come since `now` was read. A stamp that is further off has met a step, or the
    // node was held up since then. Only the clocks can tell which.
    if is_tight && stamp.is_some_and(|it| empty_at.wall <= it && it.since(now.wall) <= TIGHT) {
        return Received { len, last_byte: empty_at.instant, time: dated(stamp, now) };
    }
    qgate_tally::Step::LateRead.count();
    let after = clock::now();
    let placed =
        stamp.and_then(|stamp| stamps.place(stamp, empty_at.instant, after, wall_offset()));
    let exact = placed.filter(|_| !is_tight && len < room && !may_be_fin);
    let last_byte = exact.unwrap_or(empty_at.instant);
    // A segment that waited behind a lost one is stamped before the one that has now filled the gap.
    let stamp = placed.and(stamp).map(|stamp| stamp.max(empty_at.wall));
    Received { len, last_byte, time: dated(stamp, after) }
}

/// The moment of `stamp` on both clocks, or else `now`.
fn dated(stamp: Option<WallTime>, now: Now) -> Now {
    let wall = stamp.unwrap_or(now.wall);
    Now { instant: now.instant + wall.since(now.wall) - now.wall.since(wall), wall }
}

/// Moves the kernel's timestamps, which are on the wall clock, to the clock of deadlines.
#[derive(Debug, Default)]
pub(super) struct Stamps {
    /// The bounds within which [`wall_offset`] has stayed since the wall clock last stepped.
    offset_us: (i64, i64),
    /// That step came before this.
    stepped_by: Instant,
    /// A stamp that is older than the clock's correction is converted wrongly, as after a step.
    correction_us: i64,
}

impl Stamps {
    /// Looks for a step of the wall clock, so that an old one doesn't discredit later stamps.
    pub(super) fn watch(&mut self) {
        let offset_us = wall_offset();
        self.note_offset(clock::instant(), offset_us);
    }

    /// The earliest moment, between `empty_at` and `now`, at which the wall clock can have read
    /// `stamp`. After a step in that time there is no telling.
    fn place(
        &mut self,
        stamp: WallTime,
        empty_at: Instant,
        now: Now,
        offset_us: (i64, i64),
    ) -> Option<Instant> {
        self.note_offset(now.instant, offset_us);
        // A slew slows the wall clock by a quarter at most, and stamps are rounded.
        let age = (now.wall.since(stamp) + Duration::from_micros(1)) * 4 / 3;
        let is_sound = self.stepped_by < empty_at && stamp <= now.wall;
        is_sound.then(|| (now.instant - age).max(empty_at))
    }

    fn note_offset(&mut self, now: Instant, (least, most): (i64, i64)) {
        self.offset_us = (self.offset_us.0.max(least), self.offset_us.1.min(most));
        let before = std::mem::replace(&mut self.correction_us, clock::correction_us());
        if self.offset_us.0 > self.offset_us.1 || before != self.correction_us {
            (self.offset_us, self.stepped_by) = ((least, most), now);
        }
    }
}

/// Bounds on how many microseconds the wall clock is ahead of `CLOCK_MONOTONIC`. The two are slewed
/// alike, so only a step changes that.
fn wall_offset() -> (i64, i64) {
    let (first, second) = (clock::slewed_now(), clock::slewed_instant());
    let offset_from = |instant: Instant| first.wall.0 - (instant.0 / 1000) as i64;
    (offset_from(second) - 1, offset_from(first.instant) + 1)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{Shutdown, TcpListener};
    use std::thread::sleep;

    use proptest::prelude::*;
    use qgate_station::{Arrived, Scratch, Session, Settings, Socket, Taken};

    use super::*;
    use crate::stations::tcp::TcpSocket;

    const PAUSE: Duration = Duration::from_millis(60);

    /// A connected pair, and a moment at which the node's end was empty.
    fn pair() -> (std::net::TcpStream, TcpStream, Now) {
        let listener = crate::stations::listen("127.0.0.1:0".parse().unwrap(), false).unwrap();
        let station = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let empty_at = clock::now();
        sleep(PAUSE);
        let (node, _) = TcpListener::accept(&listener).unwrap();
        node.set_nonblocking(true).unwrap();
        (station, TcpStream::from_std(node), empty_at)
    }

    fn last_byte(node: &TcpStream, empty_at: Now) -> Instant {
        let mut stamps = Stamps { offset_us: wall_offset(), ..Stamps::default() };
        receive(&mut stamps, node, &mut [0; 64], empty_at, clock::now()).unwrap().last_byte
    }

    #[test]
    fn a_request_that_waited_is_dated_by_the_kernel() {
        let (mut station, node, empty_at) = pair();
        let before = clock::instant();
        station.write_all(b"request").unwrap();
        sleep(PAUSE / 2);
        let received_by = clock::instant();
        sleep(PAUSE);
        let arrival = last_byte(&node, empty_at);
        assert!(before - clock::instant().since(before) / 2 < arrival && arrival <= received_by);
    }

    #[test]
    fn a_fresh_request_is_timed_by_the_kernel_and_not_by_the_loop() {
        let (mut station, node, _) = pair();
        let empty_at = clock::now();
        let before = clock::now().wall;
        station.write_all(b"request").unwrap();
        let (sent, mut stamps) = (before..=clock::now().wall, Stamps::default());
        let soon = Now { instant: empty_at.instant + TIGHT, wall: WallTime(sent.end().0 + 900) };
        let receipt = receive(&mut stamps, &node, &mut [0; 64], empty_at, soon).unwrap();
        assert!(sent.contains(&receipt.time.wall));
        assert_eq!(soon.instant.since(receipt.time.instant), soon.wall.since(receipt.time.wall));
    }

    #[test]
    fn a_request_that_came_during_a_pause_in_the_turn_is_not_dated_by_the_turn() {
        let (mut station, node, _) = pair();
        let mut stamps = Stamps { offset_us: wall_offset(), ..Stamps::default() };
        let turn = clock::now();
        sleep(PAUSE);
        let before = clock::now().wall;
        station.write_all(b"request").unwrap();
        let sent = before..=clock::now().wall;
        sleep(PAUSE);
        let receipt = receive(&mut stamps, &node, &mut [0; 64], turn, turn).unwrap();
        assert!(sent.contains(&receipt.time.wall));
        assert_eq!(receipt.last_byte, turn.instant);
    }

    /// So it is when the last segment has waited behind a lost one.
    #[test]
    fn a_stamp_from_before_the_socket_was_empty_does_not_date_a_request() {
        let (mut station, node, _) = pair();
        station.write_all(b"request").unwrap();
        sleep(PAUSE);
        let empty_at = clock::now();
        sleep(PAUSE);
        let mut stamps = Stamps { offset_us: wall_offset(), ..Stamps::default() };
        let receipt = receive(&mut stamps, &node, &mut [0; 64], empty_at, clock::now()).unwrap();
        assert_eq!(receipt.time.wall, empty_at.wall);
    }

    #[test]
    fn a_fin_does_not_make_an_old_request_fresh() {
        let (mut station, node, empty_at) = pair();
        station.write_all(b"request").unwrap();
        sleep(PAUSE / 2);
        let received_by = clock::instant();
        sleep(PAUSE);
        station.shutdown(Shutdown::Write).unwrap();
        assert!(last_byte(&node, empty_at) <= received_by);
    }

    /// The kernel merges the three segments, and keeps only the last one's timestamp.
    #[test]
    fn the_recorded_span_of_each_request_in_a_backlog_holds_its_arrival() {
        STAMPS.with_borrow_mut(Stamps::watch);
        let (mut station, node, empty_at) = pair();
        let mut sent = [1, 2, 3]
            .map(|id| {
                sleep(Duration::from_millis(150));
                let before = clock::now().wall;
                station.write_all(&[0, id, 0, 0, 0, 6, 1, 6, 0, 0, 0, 1]).unwrap();
                (before, clock::now().wall)
            })
            .into_iter();
        let check = |&Arrived { at, early_ms, .. }: &Arrived<'_>| {
            let (before, after) = sent.next().unwrap();
            assert!(before <= at.wall && at.wall.since(after).as_millis() <= early_ms.into());
            Taken::Write(Default::default())
        };
        let settings = Settings {
            takes_rtu: false,
            dialect: qgate_config::Controller::default().dialect(),
            request_lengths: None,
            deadline: PAUSE,
            tells_of_drops: false,
            tells_of_denials: false,
            broadcasts: false,
            has_run_once: false,
        };
        let mut socket = TcpSocket::new(node);
        let mut session = Session::new(clock::instant(), settings, &socket.state(), empty_at);
        let io = (&mut socket, &mut Scratch::default());
        session.read(clock::now(), io, &Default::default(), check).unwrap();
        assert_eq!(session.outstanding(), 3);
    }

    proptest! {
        #[test]
        fn no_slew_or_step_of_the_wall_clock_makes_an_arrival_later(
            (idle_us, waited_us) in (1..1_000_000i64, 0..1_000_000i64),
            (rate_before, rate_after) in (750..=1250i64, 750..=1250i64),
            step_us in prop_oneof![Just(0), -2_000_000..2_000_000i64],
            stepped_before_arrival: bool,
        ) {
            let slewed_us = idle_us * rate_before / 1000;
            let stamp = WallTime(slewed_us + if stepped_before_arrival { step_us } else { 0 });
            let at = |us: i64| Instant((1 + us as u64) * 1000);
            let wall = WallTime(slewed_us + waited_us * rate_after / 1000 + step_us);
            let now = Now { instant: at(idle_us + waited_us), wall };
            let placed = Stamps::default().place(stamp, at(0), now, (step_us, step_us));
            prop_assert_eq!(placed.is_some(), step_us == 0);
            prop_assert!(placed.is_none_or(|placed| placed <= at(idle_us)));
        }
    }
}
