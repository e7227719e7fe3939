//! The records of a connection in another protocol, which the gate passes without reading it.
//!
//! A node passes a connection's bytes only under a *lease*, which each committed [`Opened`] or
//! [`Renewed`] record gives it. So the chain bounds a connection even if its node is never seen again.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::bytes::{DecodeError, Reader, put_address, put_counted};
use crate::fields::{Origin, WallTime, origin, put_head, time};
use crate::kind::{CLOSED, OPENED, RENEWED};
use crate::session::Transport;
use crate::unread::digest;

/// This is added to the cause of a [`Closed`] connection that could set no values.
const HARMLESS: u8 = 128;

/// A connection is to be passed. Its first byte waits for this record's commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened<'a> {
    /// The id given by the node that carries it.
    pub origin: Origin,
    /// When that node asked for this record.
    pub time: WallTime,
    /// No byte passes later than this after that time, unless the lease is [`Renewed`].
    pub lease_ms: u32,
    /// What it speaks.
    pub transport: Transport,
    /// Whether the controller opened it, and not the remote end.
    pub is_outbound: bool,
    /// The end that isn't the controller.
    pub remote: SocketAddr,
    /// The controller's port.
    pub port: u16,
    /// What the plant file calls the remote host, in at most 255 bytes.
    pub remote_name: &'a str,
    /// The controller's name.
    pub controller: &'a str,
}

/// A process goes on passing all the connections that it has opened, and that aren't [`Closed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renewed {
    /// That process's id for this record.
    pub origin: Origin,
    /// When it asked for it.
    pub time: WallTime,
    /// As in [`Opened`].
    pub lease_ms: u32,
}

/// A passed connection has ended. The first such record ends it. One from its own node, with the
/// counts, can follow one that says [`CloseCause::NodeLost`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Closed {
    /// The node's id for this record.
    pub origin: Origin,
    /// It had ended by then.
    pub time: WallTime,
    /// The index of its [`Opened`] record.
    pub of: u64,
    /// What ended it.
    pub cause: CloseCause,
    /// What [`may_set_values`] says of its [`Opened`] record, which may lie weeks back.
    pub may_set_values: bool,
    /// How many bytes the controller was sent.
    pub bytes_to_controller: u64,
    /// How many it sent.
    pub bytes_from_controller: u64,
}

/// What ended a passed connection. The numbers are part of the record format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CloseCause {
    /// The remote end closed, reset or refused it.
    Remote = 0,
    /// The controller did.
    Controller = 1,
    /// It carried nothing for too long.
    Idle = 2,
    /// The cell lost its quorum.
    NoQuorum = 3,
    /// The rules allow it no longer.
    Denied = 4,
    /// Its node stopped serving the controller.
    Stopped = 5,
    /// Its lease ran out, at the record's time. The leader logs this, and the counts are unknown and zero.
    NodeLost = 6,
}

/// What a [`Summary`](crate::Summary) keeps of a connection that has no [`Closed`] record yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Passage {
    /// The index of its [`Opened`] record.
    pub index: u64,
    /// That record's id, which names the process that carries it.
    pub origin: Origin,
    /// What it speaks.
    pub transport: Transport,
    /// The index of the record that gave it its latest lease.
    pub leased_at: u64,
    /// The length of that lease.
    pub lease_ms: u32,
    /// When all its leases have run out, by its node's clock.
    pub until: WallTime,
    /// A digest of its controller's name, if it [`may_set_values`].
    reach: Option<u64>,
}

impl Passage {
    /// That of the record at `index`.
    pub fn new(opened: &Opened<'_>, index: u64) -> Self {
        let Opened { origin, time, lease_ms, transport, controller, .. } = *opened;
        Self {
            index,
            origin,
            transport,
            leased_at: index,
            lease_ms,
            until: lease_end(time, lease_ms),
            reach: may_set_values(opened).then(|| digest(controller)),
        }
    }

    /// Whether it may set the values of a controller that had none of these names.
    pub fn reaches_beyond(&self, controllers: &[String]) -> bool {
        self.reach.is_some_and(|own| controllers.iter().all(|it| digest(it) != own))
    }

    /// Whether a process of this node carries it.
    pub fn is_carried_by(&self, node: &str) -> bool {
        Origin::incarnation_of(node, self.origin.incarnation) == self.origin.incarnation
    }

    /// Takes the lease of the record at `index`, if that is from its own process.
    pub fn renew(&mut self, &Renewed { origin, time, lease_ms }: &Renewed, index: u64) {
        if origin.incarnation == self.origin.incarnation {
            let until = self.until.max(lease_end(time, lease_ms));
            *self = Self { leased_at: index, lease_ms, until, ..*self };
        }
    }

    /// The record with which a leader ends it once its lease has run out.
    pub fn lost(&self, origin: Origin) -> Closed {
        let (time, of, cause) = (self.until, self.index, CloseCause::NodeLost);
        Closed {
            origin,
            time,
            of,
            cause,
            may_set_values: self.reach.is_some(),
            bytes_to_controller: 0,
            bytes_from_controller: 0,
        }
    }
}

fn lease_end(from: WallTime, lease_ms: u32) -> WallTime {
    WallTime(from.0.saturating_add(i64::from(lease_ms) * 1000))
}

impl CloseCause {
    /// Every cause, in the order of its number.
    pub const ALL: [Self; 7] = [
        Self::Remote,
        Self::Controller,
        Self::Idle,
        Self::NoQuorum,
        Self::Denied,
        Self::Stopped,
        Self::NodeLost,
    ];

    /// The word in logs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Remote => "remote",
            Self::Controller => "controller",
            Self::Idle => "idle",
            Self::NoQuorum => "no_quorum",
            Self::Denied => "denied",
            Self::Stopped => "stopped",
            Self::NodeLost => "node_lost",
        }
    }
}

/// Whether a passed connection may change a controller's values. One that it opens itself may fetch a
/// recipe or carry a remote session, unless its protocol has no room for either.
pub fn may_set_values(opened: &Opened<'_>) -> bool {
    /// DNS, NTP, SNMP traps and syslog.
    const HOUSEKEEPING_PORTS: [u16; 4] = [53, 123, 162, 514];
    let is_housekeeping =
        opened.transport == Transport::Udp && HOUSEKEEPING_PORTS.contains(&opened.remote.port());
    !(opened.is_outbound && is_housekeeping)
}

impl<'a> Opened<'a> {
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            origin: origin(reader)?,
            time: time(reader)?,
            lease_ms: reader.u32()?,
            transport: reader.one_of(&Transport::ALL, "transport")?,
            is_outbound: reader.bool()?,
            remote: reader.address()?,
            port: reader.u16()?,
            remote_name: reader.name()?,
            controller: reader.name()?,
        })
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_head(out, OPENED, self.origin, self.time);
        out.extend(self.lease_ms.to_be_bytes());
        out.extend([self.transport as u8, self.is_outbound.into()]);
        put_address(out, self.remote);
        out.extend(self.port.to_be_bytes());
        put_counted(out, self.remote_name.as_bytes());
        put_counted(out, self.controller.as_bytes());
    }
}

impl Renewed {
    /// When its lease runs out, by its node's clock.
    pub fn lease_end(&self) -> WallTime {
        lease_end(self.time, self.lease_ms)
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { origin: origin(reader)?, time: time(reader)?, lease_ms: reader.u32()? })
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_head(out, RENEWED, self.origin, self.time);
        out.extend(self.lease_ms.to_be_bytes());
    }
}

impl Closed {
    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (origin, time, of, code) =
            (origin(reader)?, time(reader)?, reader.u64()?, reader.u8()?);
        let cause = CloseCause::ALL.get(usize::from(code & !HARMLESS));
        Ok(Self {
            origin,
            time,
            of,
            cause: *cause.ok_or(DecodeError::Invalid("cause"))?,
            may_set_values: code & HARMLESS == 0,
            bytes_to_controller: reader.u64()?,
            bytes_from_controller: reader.u64()?,
        })
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_head(out, CLOSED, self.origin, self.time);
        out.extend(self.of.to_be_bytes());
        out.push(self.cause as u8 | if self.may_set_values { 0 } else { HARMLESS });
        out.extend(self.bytes_to_controller.to_be_bytes());
        out.extend(self.bytes_from_controller.to_be_bytes());
    }
}
