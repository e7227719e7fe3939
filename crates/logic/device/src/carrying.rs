//! The connection for writes, on its way from one leader to the next.
//!
//! A leader that hands over *promises* its successor that connection. It *parks* it once every
//! request on it has been answered, which closes its socket in silence, and sends the numbers.
//! The successor *adopts* it in place of a handshake.
//!
//! An adoption ends no hold, so a write whose fate is unknown still costs a new connection.

use std::net::SocketAddr;
use std::time::Duration;

use qgate_types::{Instant, SocketState};
use serde::{Deserialize, Serialize};

use crate::Device;
use crate::line::readers::Vetting;
use crate::queue::CarriedWriter;

/// What two leaders tell each other of a device's connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CarryNews {
    /// The sender is handing over, and will say one of the next two.
    Promised(Vetting),
    /// Here it is.
    Parked(Box<ParkedLine>),
    /// It couldn't be parked.
    Ended,
    /// The successor has adopted it, or is ending it by a handshake.
    Taken,
}

/// All that a successor needs to go on with a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ParkedLine {
    pub(crate) source: SocketAddr,
    pub(crate) socket: SocketState,
    /// The two nodes may run different revisions.
    pub(crate) is_rtu: bool,
    pub(crate) has_ids: bool,
    pub(crate) last_transaction: u16,
    /// The kernel measures none until it has sent a request.
    pub(crate) round_trip: Duration,
    pub(crate) past: Past,
    /// The device must still see the loss of a station that leaves during the move.
    pub(crate) writers: Vec<CarriedWriter>,
}

/// What a connection has been through.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Past {
    pub(crate) open_for: Duration,
    pub(crate) idle_for: Duration,
    pub(crate) answers: u64,
    pub(crate) has_written: bool,
    pub(crate) padding: usize,
}

/// The old leader's side.
#[derive(Default)]
pub(crate) enum Giving {
    #[default]
    Nothing,
    Promised,
    /// The device has yet to hear from the successor.
    Parked(Box<(SocketAddr, SocketState)>),
    /// It never will, and must be told that the connection has ended.
    Unclaimed(Box<(SocketAddr, SocketState)>),
}

/// The successor's side.
#[derive(Default)]
pub(crate) enum Taking {
    #[default]
    Nothing,
    Promised,
    /// It was parked no sooner than this.
    Parked(Instant, Box<ParkedLine>),
}

impl Device {
    /// What a successor must know, if the device has passed or failed the trial of a second connection.
    /// A writer that outlasts this leader would leave it no time for a trial of its own.
    pub fn final_vetting(&self) -> Option<Vetting> {
        self.line.as_ref()?.final_vetting()
    }

    /// Takes that from a leader.
    pub fn take_vetting(&mut self, vetting: Vetting) {
        self.line.iter_mut().for_each(|it| it.take_vetting(vetting));
    }

    /// Promises the connection for writes to a successor, if there is one. Returns what to tell it.
    pub fn promise_connection(&mut self) -> Option<CarryNews> {
        let vetting = self.line.as_ref().and_then(|it| it.vetting_if_carriable());
        self.giving = if vetting.is_some() { Giving::Promised } else { Giving::Nothing };
        vetting.map(CarryNews::Promised)
    }

    /// Whether it has promised a connection that is still open.
    pub fn owes_connection(&self) -> bool {
        self.has_line() && matches!(self.giving, Giving::Promised)
    }

    /// Forgets what only a leader needs. Writers are followed for as long as their connection is open
    /// here, or go along with one that is promised.
    pub fn handle_reroute(&mut self) {
        let is_kept = self.owes_connection() || self.has_written_connection();
        let writers = is_kept.then(|| std::mem::take(&mut self.queue.writers));
        self.watchdog = None;
        self.queue.clear_polls();
        self.queue.writers = writers.unwrap_or_default();
    }

    /// Whether it has been promised one that has yet to come.
    pub fn awaits_connection(&self) -> bool {
        matches!(self.taking, Taking::Promised)
    }

    /// Whether it has promised a connection, and the device may not know what has become of that.
    pub fn is_giving(&self) -> bool {
        self.has_line() && !matches!(self.giving, Giving::Nothing)
    }

    /// Whether it has been promised one that it has yet to adopt.
    pub fn is_taking(&self) -> bool {
        !matches!(self.taking, Taking::Nothing)
    }

    /// Takes what the other leader said no sooner than `at`.
    pub fn handle_carry_news(&mut self, at: Instant, news: CarryNews) {
        match news {
            CarryNews::Promised(vetting) => {
                self.taking = Taking::Promised;
                self.reach.note_promise();
                self.take_vetting(vetting);
            }
            CarryNews::Parked(line) if self.awaits_connection() => {
                self.taking = Taking::Parked(at, line)
            }
            CarryNews::Parked(_) | CarryNews::Ended => self.stop_taking(),
            CarryNews::Taken => self.giving = Giving::Nothing,
        }
    }

    /// Gives up on the successor. The next drive resets a connection that is parked.
    pub fn stop_giving(&mut self) {
        self.giving = match std::mem::take(&mut self.giving) {
            Giving::Parked(it) | Giving::Unclaimed(it) => Giving::Unclaimed(it),
            Giving::Nothing | Giving::Promised => Giving::Nothing,
        }
    }

    /// Gives up on the old leader's connection.
    pub fn stop_taking(&mut self) {
        self.taking = Taking::Nothing;
    }
}
