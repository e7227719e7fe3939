//! What goes out to a controller, and what the connection to it reports back.

use std::time::Duration;

use qgate_chain::{DropReason, Origin, WriteRef};
use qgate_consensus::{Instant, PeerId, Timing};
use qgate_types::Pdu;
use smallvec::SmallVec;

use crate::station_key::StationKey;

/// What a controller's connection can take at the moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Accepts {
    /// Writes and polls.
    Anything,
    /// Only polls, on the connection with this number. The one for writes has number 0, and takes
    /// only polls until the device has shown that it reads it.
    Polls(usize),
    /// Only writes, because polls have other connections.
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
            Self::Polls(connection) | Self::Onlookers(connection) | Self::Readers(connection) => {
                connection
            }
            Self::Anything | Self::Writes | Self::Commands | Self::Writers => 0,
        }
    }

    /// Whether it takes writes.
    pub fn writes(self) -> bool {
        !matches!(self, Self::Polls(_) | Self::Onlookers(_) | Self::Readers(_))
    }
}

/// What waits for a controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// Writes in its queue.
    pub writes: usize,
    /// Polls in its queue.
    pub polls: usize,
    /// Whether the next of them is one that [`Accepts::Commands`] has refused.
    pub has_onlooker: bool,
    /// Whether a station that may be in command has written, and is still there.
    pub has_writers: bool,
    /// Whether there is one, and the connection for writes isn't about to end for another's loss.
    pub is_commanded: bool,
    /// How many writes have ever run out of time behind other requests.
    pub expired_writes: u64,
    /// The unit of the last that waited in vain.
    pub expired_unit: Option<u8>,
    /// The unit id of the latest request.
    pub last_unit: Option<u8>,
    /// That of the first poll in its queue.
    pub polled_unit: Option<u8>,
    /// That of the first write.
    pub written_unit: Option<u8>,
    /// When to ask again for a request that is being kept back, unless that is past.
    pub due_at: Instant,
}

/// What a line may do. It stays the same while the line is being driven.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Authority {
    /// Whether this node should hold a connection. Once it shouldn't, the line finishes what is in
    /// flight and closes: the device may take only one.
    pub is_wanted: bool,
    /// Whether this node leads, and so may use all the connections that the device allows.
    pub leads: bool,
    /// The times that follow from the controller's own deadline.
    pub timing: Timing,
}

/// What a line must know of the leaders before and after this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Succession {
    /// Whether the cell is past its first term, and so may have had another leader.
    pub has_predecessor: bool,
    /// If this node leads, when its last lease from a peer ends. A successor may be asking from then on.
    pub lease_ends_at: Option<Instant>,
    /// How long a predecessor's lease can outlast this node's election.
    pub overlap: Duration,
    /// How long a request can lie in the network.
    pub transit_max: Duration,
    /// Whether another node may have taken the lead without this one's help.
    pub is_deposed: bool,
}

/// The next thing to send to a controller.
#[derive(Debug)]
pub enum Dispatch {
    /// A committed write. Report its end with [`handle_write_result`](crate::RequestSource::handle_write_result).
    Write(Permit),
    /// A read. Report its end with [`handle_poll_result`](crate::RequestSource::handle_poll_result).
    Poll(Poll),
    /// Something for the line to do first.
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
    /// connection dead, make one and report it with [`handle_handshake`](crate::RequestSource::handle_handshake).
    Reconnect,
    /// A station that may have been in command has gone or hangs. End the connection for writes.
    HangUp {
        /// How long that station stayed after its first write.
        stayed: Duration,
    },
}

/// Which earlier connections a handshake proves dead at the controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Supersedes {
    /// This process's, since it used the same address and port as they did.
    OwnConnections,
    /// Every node's, since it came from the cell's shared source address and port.
    AllConnections,
}

/// The right to send one write, once, before its deadline.
///
/// Only the commit rule makes one, and only in the process that appended the write. It can't be
/// copied, and goes back to the engine with the result.
#[derive(Debug)]
#[must_use = "a permit that isn't handed back leaves its write without an outcome"]
pub struct Permit {
    pub(crate) write: WriteRef,
    pub(crate) deadline: Instant,
    pub(crate) send_by: Instant,
    pub(crate) unit: u8,
    pub(crate) pdu: Pdu,
    pub(crate) has_own_id: bool,
}

/// A read's PDU, which needs no allocation unless it asks for several records of a file.
pub type ReadPdu = SmallVec<[u8; 16]>;

/// A read on its way to a controller. Its answer goes to every station that shares it.
#[derive(Debug)]
#[must_use = "a poll that isn't handed back leaves its station waiting"]
pub struct Poll {
    /// Its number on this node. A poll that goes again after a change of route gets another.
    pub turn: u64,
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
    /// The poll with this turn.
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
    /// What its controller's work clock read when it was queued.
    pub worked: Duration,
    /// Its node takes the answer even if another leads by then.
    pub outlasts_route: bool,
}

/// What a connection knows of a write when it's done with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteResult<'a> {
    /// The controller answered.
    Answered {
        /// When the write was sent.
        sent_at: Instant,
        /// The answer's PDU.
        pdu: &'a [u8],
    },
    /// The controller's TCP stack acknowledged every byte, but no answer came.
    Delivered {
        /// When the write was sent.
        sent_at: Instant,
    },
    /// No byte left this machine, and none ever will.
    NotSent(DropReason),
    /// The connection was reset with the write unacknowledged, so it may still be in transit. The
    /// engine holds the controller's later writes until it can't be.
    Unknown,
}

impl Asker {
    pub(crate) fn shares_connection(&self, other: &Self) -> bool {
        self.connection == other.connection
            && self.requester.origin.incarnation == other.requester.origin.incarnation
    }
}

impl Permit {
    /// Whether its station gave it an id of its own, which tells a retry from a new command.
    pub fn has_own_id(&self) -> bool {
        self.has_own_id
    }

    /// No byte of the write may leave the machine after this.
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// The same, or the end of its leases if that comes first.
    pub fn send_by(&self) -> Instant {
        self.send_by
    }

    /// The write's record.
    pub fn write(&self) -> WriteRef {
        self.write
    }

    /// The unit id.
    pub fn unit(&self) -> u8 {
        self.unit
    }

    /// The PDU.
    pub fn pdu(&self) -> &[u8] {
        &self.pdu
    }
}

impl Poll {
    /// Whether one request can serve both.
    pub(crate) fn is_twin_of(&self, other: &Self) -> bool {
        self.unit == other.unit && self.pdu == other.pdu
    }
}
