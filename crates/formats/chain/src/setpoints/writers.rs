//! The connection by which a setpoint came, and what shows that it has lost no later one.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::session::Transport;
use crate::write::Write;

/// Names a station's TCP connection to one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Connection {
    /// That process's incarnation.
    pub process: u64,
    /// The connection's number in its records.
    pub number: u32,
}

/// Where a write came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Writer {
    /// The incarnation of the process that would take its station's next write.
    pub(super) process: u64,
    /// A digest of the station's address and port.
    station: u64,
    pub(super) way: Way,
}

/// What is known of a write's connection. Each `u64` is the index of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Way {
    /// It was logged at level 7, which names no connection, and no loss has been noted since.
    Whole,
    /// At that level its floating address has moved, and the connection isn't known to have followed.
    Moved(u64),
    /// It serves no later start.
    Broken(u64),
    /// The same, as 0.7.0 has stored it for a connection that answered no probe.
    Silent(u64),
    /// It is named, as every write's is from level 8 on.
    Named {
        number: u32,
        state: State,
        /// The last start that it can serve by being closed.
        until: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum State {
    Open,
    /// Its station has closed it in order.
    Closed,
    /// It has ended otherwise, or a start has asked after it in vain.
    Lost,
    /// There is none. A datagram counts as a connection that is closed.
    Datagram,
}

impl Connection {
    /// The one that a write came by, if any keeps it in order with its neighbours.
    pub fn of(write: &Write<'_>) -> Option<Self> {
        let session = write.session.filter(|it| it.transport == Transport::Tcp)?;
        Some(Self { process: write.origin.incarnation, number: session.number })
    }
}

impl Writer {
    #[inline]
    pub(super) fn of(write: &Write<'_>, is_named: bool) -> Self {
        let way = match Connection::of(write) {
            _ if !is_named => Way::Whole,
            Some(it) => Way::Named { number: it.number, state: State::Open, until: u64::MAX },
            None => Way::Named { number: 0, state: State::Datagram, until: u64::MAX },
        };
        Self { process: write.origin.incarnation, station: station_digest(write.station), way }
    }

    /// Stands for one that only the note at `index` tells of.
    pub(super) fn unknown(index: u64) -> Self {
        Self { process: 0, station: 0, way: Way::Broken(index) }
    }

    pub(super) fn is_at(&self, station: SocketAddr) -> bool {
        self.station == station_digest(station)
    }

    /// The [digest](host_digest) of its host.
    pub(super) fn host(&self) -> u64 {
        self.station >> 16
    }

    pub(super) fn connection(&self) -> Option<Connection> {
        let Way::Named { number, state, .. } = self.way else { return None };
        (state != State::Datagram).then_some(Connection { process: self.process, number })
    }

    /// Whether it came by the connection of a `later` write. Level 7 tells them only by their ends.
    pub(super) fn shares_connection(&self, later: &Self) -> bool {
        let is_alike =
            (self.way, self.process, self.station) == (Way::Whole, later.process, later.station);
        later.connection().is_some() && (is_alike || self.connection() == later.connection())
    }

    pub(super) fn is_open(&self) -> bool {
        matches!(self.way, Way::Named { state: State::Open, .. })
    }

    /// Whether it has a connection that its station hasn't closed in order.
    pub(super) fn is_unclosed(&self) -> bool {
        matches!(self.way, Way::Named { state: State::Open | State::Lost, .. })
    }

    /// The last start that it can serve without a word of its connection.
    pub(super) fn until(&self) -> u64 {
        match self.way {
            Way::Whole => u64::MAX,
            Way::Moved(at) | Way::Broken(at) | Way::Silent(at) | Way::Named { until: at, .. } => at,
        }
    }

    /// Whether it's closed, and serves the start at `index` by that.
    pub(super) fn serves_closed(&self, index: u64) -> bool {
        matches!(self.way, Way::Named { state: State::Closed | State::Datagram, .. })
            && index <= self.until()
    }

    /// Has it serve no start after `index` without a word of its connection.
    pub(super) fn limit_to(&mut self, index: u64) {
        let at = self.until().min(index);
        match &mut self.way {
            Way::Named { until, .. } => *until = at,
            way => *way = Way::Broken(at),
        }
    }

    /// Notes that its connection has ended, if that was open.
    pub(super) fn end(&mut self, end: State) {
        if let Way::Named { state: state @ State::Open, .. } = &mut self.way {
            *state = end;
        }
    }

    pub(super) fn carry(&mut self, to: Connection) {
        if let Way::Named { number, .. } = &mut self.way {
            (self.process, *number) = (to.process, to.number);
        }
    }
}

pub(super) fn host_digest(host: IpAddr) -> u64 {
    station_digest((host, 0).into()) >> 16
}

/// This is part of the stored format.
#[inline]
fn station_digest(station: SocketAddr) -> u64 {
    let host = match station.ip().to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => crate::unread::digest_bytes(&ip.octets()),
    };
    host.rotate_left(16) ^ u64::from(station.port())
}
