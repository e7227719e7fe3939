//! What the queue gives to a connection, and what that reports back.

use std::time::Duration;

use qgate_chain::{DropReason, Origin, WriteRef};
use qgate_consensus::{Instant, PeerId};
use qgate_types::Pdu;
use smallvec::SmallVec;

use crate::station_key::StationKey;

/// What a controller's connection can take at the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Accepts {
    /// Writes and polls.
    Anything,
    /// Only polls, on the connection for writes, until the device has shown that it reads that.
    Polls,
    /// Only writes.
    Writes,
    /// Anything but the polls that would hide the silence of the stations that write.
    Commands,
    /// Only those polls, on the connection with this number, and only in their turn.
    Onlookers(usize),
    /// Writes, and the polls of the stations that have written.
    Writers,
    /// Only the other stations' polls, on the connection with this number.
    Readers(usize),
}

impl Accepts {
    pub(crate) fn connection(self) -> usize {
        match self {
            Self::Onlookers(connection) | Self::Readers(connection) => connection,
            Self::Anything | Self::Polls | Self::Writes | Self::Commands | Self::Writers => 0,
        }
    }

    /// Whether it takes writes.
    pub(crate) fn writes(self) -> bool {
        !matches!(self, Self::Polls | Self::Onlookers(_) | Self::Readers(_))
    }
}

/// The next thing for a connection to do.
#[derive(Debug)]
pub(crate) enum Dispatch {
    Write(Permit),
    Poll(Poll),
    /// This comes before any request.
    Demand(Demand),
}

/// What a queue can ask of its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// An earlier leader may have left a write unread in the device. Accept no write until
    /// reads that are sent from now on show that it is gone.
    Probe {
        /// The unit id of that write.
        unit: u8,
    },
    /// The same, where the write told this unit to only listen. It answers no read until it's restarted.
    ProbeListener {
        /// The unit id of that write.
        unit: u8,
    },
    /// The same, where nothing is known of the write, not even that there is one.
    ProbeAny,
    /// Another node's write may still be in transit. If a new handshake would prove that node's
    /// connection dead, make one.
    Reconnect,
    /// A station that may have been in command has gone or hangs. End the connection for writes.
    HangUp {
        /// How long that station stayed after its first write.
        stayed: Duration,
    },
}

/// The right to send one write, once, before its deadline.
///
/// Only the commit rule makes one, and only in the process that appended the write. It can't be
/// copied, and goes back to its queue with the result.
#[derive(Debug)]
#[must_use = "a permit that isn't handed back leaves its write without an outcome"]
pub(crate) struct Permit {
    pub(crate) write: WriteRef,
    /// No byte of the write may leave the machine after this.
    pub(crate) deadline: Instant,
    /// The same, or the end of its leases if that comes first.
    pub(crate) send_by: Instant,
    pub(crate) unit: u8,
    pub(crate) pdu: Pdu,
    /// Whether its station gave it an id of its own, which tells a retry from a new command.
    pub(crate) has_own_id: bool,
}

/// A read's PDU, which needs no allocation unless it asks for several records of a file.
pub type ReadPdu = SmallVec<[u8; 16]>;

/// A read on its way to a controller. Its answer goes to every station that shares it.
#[derive(Clone, Debug)]
pub struct Poll {
    /// Its number in its queue.
    pub number: u64,
    /// The unit id.
    pub unit: u8,
    /// The function code and its data.
    pub pdu: ReadPdu,
}

/// Names a request that has gone to a controller, even after it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestId {
    /// The write with this record.
    Write(WriteRef),
    /// The poll with this number.
    Poll(u64),
}

/// Where a request's answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Requester {
    /// The peer that relayed it, or none for this node's own station.
    pub peer: Option<PeerId>,
    /// That node's id for it. A poll's sequence is its turn.
    pub origin: Origin,
}

/// Who waits for a poll's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    /// Where the answer goes.
    pub requester: Requester,
    /// The station's end of its connection.
    pub station: StationKey,
    /// Its node's number for that connection.
    pub connection: u64,
    /// How often its node's route had changed when it was sent.
    pub route: u32,
    /// Its node takes the answer even if another leads by then.
    pub outlasts_route: bool,
    /// A write of its connection waits for it.
    pub is_awaited: bool,
}

/// What a connection knows of a write when it's done with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteResult<'a> {
    /// The device answered with this PDU.
    Answered { sent_at: Instant, pdu: &'a [u8] },
    /// Its TCP stack acknowledged every byte, but no answer came.
    Delivered { sent_at: Instant },
    /// No byte left this machine, and none ever will.
    NotSent(DropReason),
    /// The connection was reset with the write unacknowledged, so it may still be in transit. It
    /// holds the device's later writes until it can't be.
    Unknown,
}

impl Asker {
    pub(crate) fn shares_connection(&self, other: &Self) -> bool {
        self.connection == other.connection
            && self.requester.origin.incarnation == other.requester.origin.incarnation
    }
}

impl Poll {
    /// Whether one request can serve both.
    pub(crate) fn is_twin_of(&self, other: &Self) -> bool {
        self.unit == other.unit && self.pdu == other.pdu
    }
}
