//! What the holder of a floating address sends the next, so that the stations' connections go along.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Covers the clocks' drift, and a stall of the new node while it makes the socket.
const TIMESTAMP_LEAD: Duration = Duration::from_millis(30);
/// A connection takes along about this much of each: held requests, stragglers and unacknowledged
/// replies. Two of those must fit one packet between peers.
pub const CARRIED_BYTES_MAX: usize = 32 << 10;

/// One part of a handover.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Parcel {
    /// A connection that has no request under way.
    Connection(ParkedConnection),
    /// What has come on one since.
    Stragglers(Stragglers),
    /// A connection that has had a setpoint, with its name in the chain. It needs level 8.
    Named(ParkedConnection, qgate_chain::Connection),
}

/// All that another node needs to carry on a station's connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ParkedConnection {
    /// The kernel's part.
    pub socket: SocketState,
    /// The session's part.
    pub session: Snapshot,
    /// How long ago its next byte can have been sent at the earliest, unless its writes are undated.
    pub unseen_for: Option<Duration>,
}

/// What a kernel knows of a connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SocketState {
    /// Its far end.
    pub station: SocketAddr,
    /// If the station uses UDP, none of the rest means anything.
    pub is_udp: bool,
    /// The sequence numbers of the first unread byte, and of the first unacknowledged one.
    pub sequences: [u32; 2],
    /// What the station may still lack.
    pub unacknowledged: Vec<u8>,
    /// The longest segment that the station takes.
    pub segment_max: u32,
    /// The kernel's five numbers about the two windows.
    pub windows: [u32; 5],
    /// The station's and the node's window scales, if they use any.
    pub scales: Option<[u8; 2]>,
    /// The node's timestamp, if they use any.
    pub timestamp: Option<u32>,
    /// Whether they use selective acknowledgements.
    pub has_sack: bool,
}

impl SocketState {
    /// That of a station which uses UDP.
    pub fn of_udp(station: SocketAddr) -> Self {
        Self {
            station,
            is_udp: true,
            sequences: [0; 2],
            unacknowledged: Vec::new(),
            segment_max: 0,
            windows: [0; 5],
            scales: None,
            timestamp: None,
            has_sack: false,
        }
    }

    /// The same after at most `age`. A station refuses a timestamp that is older than one it has had.
    /// But one that is far ahead would make the first round trip seem as long.
    pub fn after(&self, age: Duration) -> Self {
        // Linux keeps a flag in the lowest bit.
        let lead_ms = ((age + TIMESTAMP_LEAD).as_millis() as u32).next_multiple_of(2);
        Self { timestamp: self.timestamp.map(|it| it.wrapping_add(lead_ms)), ..self.clone() }
    }
}

/// The state of a station's session, which only another session can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot(pub Box<[u8]>);

/// Bytes that a station has sent to a parked connection, before it heard of the move.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stragglers {
    /// The connection's far end.
    pub station: SocketAddr,
    /// Whether that is a UDP port.
    pub is_udp: bool,
    /// The sequence number at which it was parked.
    pub origin: u32,
    /// How many bytes lie between that and these.
    pub offset: u32,
    /// The bytes, which may be none.
    pub bytes: Vec<u8>,
    /// How the stream ends behind them, if it does.
    pub end: Option<StreamEnd>,
}

/// How a station has ended its side of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum StreamEnd {
    /// In good order.
    Fin,
    /// In any other way, after which it may send its commands again.
    Reset,
}
