//! A client that sends one command after another, with a habit that real Modbus programs have.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use super::{Connection, Site, connect};
use crate::clock::now_ns;
use crate::error::Result;
use crate::layout::Controller;
use crate::records::{Attempt, Sent};
use crate::traffic::{Pdu, REGISTERS_MIN, Request, WriteId};

/// How often a client sends a command before it gives up.
const TRIES: usize = 3;

#[derive(Clone, Copy)]
enum Habit {
    /// Keeps its connection. If that fails or an answer doesn't come, it closes it, and sends the
    /// same frame on a new one, to the cell's next node.
    Reconnects,
    /// Keeps its connection through timeouts, and sends the same frame on it again.
    Retries,
    /// For each command it connects, reads, writes, waits for the answer and closes.
    Closes,
    /// The same, but it shuts down its side of the connection before it waits.
    HalfCloses,
    /// The same, but it doesn't wait.
    Leaves,
}

const HABITS: [Habit; 5] =
    [Habit::Reconnects, Habit::Retries, Habit::Closes, Habit::HalfCloses, Habit::Leaves];

struct Writer<'a> {
    site: &'a Site<'a>,
    habit: Habit,
    controller: &'a Controller,
    /// It connects where the station with this number does.
    station: u8,
    connection: Option<Connection>,
    transaction: u16,
    random: fastrand::Rng,
    attempts: Vec<Attempt>,
    wrong_answers: u64,
}

/// Returns every frame that it sent, and how many answers were wrong.
pub(super) fn run(site: &Site<'_>, client: u8) -> Result<(Vec<Attempt>, u64)> {
    let (cell, spec) = (site.cell, &site.stations.scenario.spec);
    let controller = &cell.controllers[usize::from(client) % cell.controllers.len()];
    let mut writer = Writer {
        site,
        habit: HABITS[usize::from(client) % HABITS.len()],
        controller,
        station: client % 3,
        connection: None,
        transaction: 0,
        random: fastrand::Rng::with_seed(
            spec.load.seed << 32 ^ (cell.index as u64) << 8 ^ u64::from(client),
        ),
        attempts: Vec::new(),
        wrong_answers: 0,
    };
    while !site.is_over() {
        let id = WriteId { tag: site.tag, sequence: site.sequence.fetch_add(1, Ordering::Relaxed) };
        match writer.habit {
            Habit::Reconnects | Habit::Retries => writer.send_until_answered(id)?,
            Habit::Closes | Habit::HalfCloses | Habit::Leaves => writer.send_twice(id)?,
        }
    }
    Ok((writer.attempts, writer.wrong_answers))
}

impl Writer<'_> {
    fn send_until_answered(&mut self, id: WriteId) -> Result<()> {
        self.pause();
        self.transaction = self.transaction.wrapping_add(1);
        for attempt in 0..TRIES {
            if !self.connect()? {
                break;
            }
            match self.write(id, attempt > 0) {
                Ok(()) => return Ok(()),
                Err(error)
                    if error.kind() == ErrorKind::WouldBlock
                        && matches!(self.habit, Habit::Retries) => {}
                Err(_) => self.disconnect(),
            }
        }
        self.connection = None;
        Ok(())
    }

    /// Gives the command twice on purpose, with the same bytes, as a script that is run twice does.
    fn send_twice(&mut self, id: WriteId) -> Result<()> {
        for _ in 0..2 {
            self.pause();
            if self.connect()? && self.read().is_ok() {
                self.transaction = 2;
                self.write(id, false).ok();
            }
            self.connection = None;
        }
        Ok(())
    }

    fn pause(&mut self) {
        let pause_ms = self.site.stations.scenario.spec.clients.pause_ms.draw(&mut self.random);
        thread::sleep(Duration::from_millis(pause_ms.into()));
    }

    /// Returns whether it has a connection, which it has unless the load is over.
    fn connect(&mut self) -> Result<bool> {
        while self.connection.is_none() && !self.site.is_over() {
            let address = self.site.stations.address(self.site.cell, self.station, self.controller);
            self.connection = connect(address?);
            if self.connection.is_none() {
                self.disconnect();
            }
        }
        Ok(!self.site.is_over())
    }

    fn disconnect(&mut self) {
        self.connection = None;
        if matches!(self.habit, Habit::Reconnects) {
            self.station = (self.station + 1) % 3;
        }
    }

    fn read(&mut self) -> io::Result<()> {
        let poll = Request::poll(0, REGISTERS_MIN);
        self.transaction = 1;
        self.connection.as_mut().ok_or(ErrorKind::NotConnected)?.send(1, &poll.head())?;
        self.await_answer(poll).map(drop)
    }

    /// Sends the write and records what came of it.
    fn write(&mut self, id: WriteId, is_resend: bool) -> io::Result<()> {
        let connection = self.connection.as_mut().ok_or(ErrorKind::NotConnected)?;
        let mut pdu: Pdu = [0; _];
        let (request, len) = id.encode(REGISTERS_MIN, &mut pdu);
        let mut sent = Sent {
            scheduled_ns: now_ns(),
            sequence: id.sequence,
            station: self.station,
            controller: self.site.cell.position_of(self.controller),
            fate: Sent::UNANSWERED,
            ..Sent::default()
        };
        let (first, port) = (connection.first_transaction(), connection.port());
        let result = connection.send(self.transaction, &pdu[..len]);
        sent.sent_us = sent.offset_us(now_ns());
        let result = result.and_then(|()| {
            match self.habit {
                Habit::Leaves => return Ok(()),
                Habit::HalfCloses => self.connection.iter().try_for_each(Connection::half_close)?,
                _ => {}
            }
            sent.fate = self.await_answer(request)?;
            sent.answer_us = sent.offset_us(now_ns());
            Ok(())
        });
        self.attempts.push(Attempt {
            sent,
            is_resend: is_resend.into(),
            opens_connection: first.is_none().into(),
            has_own_id: first.is_some_and(|first| first != self.transaction).into(),
            padding: [0; _],
            port,
        });
        result
    }

    /// Returns the request's fate, which is one of the constants of [`Sent`].
    fn await_answer(&mut self, request: Request) -> io::Result<u16> {
        let connection = self.connection.as_mut().ok_or(ErrorKind::NotConnected)?;
        let fate = connection.receive(self.transaction, self.site.timeout()).and_then(|answer| {
            request.fate(&answer, self.controller.number).ok_or(ErrorKind::InvalidData.into())
        });
        fate.inspect_err(|e| self.wrong_answers += u64::from(e.kind() == ErrorKind::InvalidData))
    }
}
