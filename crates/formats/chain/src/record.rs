//! The kinds of record, and their one canonical encoding.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::assignments::Names;
use crate::bytes::{DecodeError, Reader, put_address, put_counted, put_host};
use crate::fields::{Origin, WallTime, origin, put_head, time};
use crate::kind::*;
use crate::level;
use crate::observed::Observed;
use crate::passage::{Closed, Opened, Renewed};
use crate::people::{Act, Remark, Revision};
use crate::session::Session;
use crate::statement::Outcomes;
use crate::topic::Topic;
use crate::write::{Write, WriteVersion};

/// The newest record format. Each format has all the records of those before it.
pub const FORMAT_VERSION: u16 = 8;
/// No body is longer.
pub const BODY_BYTES_MAX: usize = 4096;
/// No name of a cell, node or controller is longer.
pub const NAME_BYTES_MAX: usize = 64;

/// A record's body, taken apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// Record 0, which ties the chain to its cell.
    Genesis {
        /// The record format in use when the chain began.
        version: u16,
        /// The cell's name.
        cell: &'a str,
    },
    /// A node took the lead. It appended all records from here to the next of this kind.
    Term {
        /// Rises with each election.
        term: u64,
        /// When it won.
        time: WallTime,
        /// The node's name.
        leader: &'a str,
        /// Bytes that nobody can guess, for the [`SaltPool`](crate::SaltPool). Format 5 has them.
        seed: Option<[u8; 32]>,
        /// Whether no two nodes ran through the time since the record before. It needs a seed.
        after_break: bool,
    },
    /// A station's command.
    Write(Write<'a>),
    /// What became of earlier writes.
    Outcomes(Outcomes<'a>),
    /// A station sent a confirmed write again. It got the first answer, and nothing was forwarded.
    Resend {
        /// The node's id for the resend.
        origin: Origin,
        /// When it arrived.
        time: WallTime,
        /// Where it came from.
        station: SocketAddr,
        /// The index of the write that it repeats.
        of: u64,
    },
    /// Writes that a node refused and had no room to keep in full.
    Refused {
        /// The node's id for this count.
        origin: Origin,
        /// When the first arrived.
        time: WallTime,
        /// When the last arrived.
        until: WallTime,
        /// How many there were.
        count: u64,
    },
    /// Something that happened to the cell itself.
    Note {
        /// The node's id for the note.
        origin: Origin,
        /// When it happened.
        time: WallTime,
        /// What kind of thing happened.
        topic: Topic,
        /// The name of the node that reports it.
        node: &'a str,
        /// The details, for people to read.
        text: &'a str,
    },
    /// A controller acknowledged a write after the write's deadline.
    Late {
        /// The node's id for this record.
        origin: Origin,
        /// When the node learned of it.
        time: WallTime,
        /// The index of the write.
        of: u64,
        /// How long after the deadline, in microseconds.
        late_us: u32,
        /// Whether a later write may have reached the controller first.
        overtaken: bool,
    },
    /// Nothing shows that a write reached its controller by the deadline, or that it didn't.
    MaybeLate {
        /// The node's id for this record.
        origin: Origin,
        /// When the node learned that it had arrived.
        time: WallTime,
        /// The index of the write.
        of: u64,
        /// It had arrived this long after the deadline, in microseconds.
        within_us: u32,
    },
    /// A floating address moves to another node.
    Address {
        /// The node's id for this record.
        origin: Origin,
        /// When the move was asked for.
        time: WallTime,
        /// The address that stations connect to.
        address: IpAddr,
        /// The name of the node that holds it from here on.
        holder: &'a str,
    },
    /// The cell's nodes change.
    Members {
        /// The node's id for this record.
        origin: Origin,
        /// When the change was asked for.
        time: WallTime,
        /// The names of the cell's nodes from here on.
        nodes: [&'a str; 3],
    },
    /// An operator has exempted a device from the cell's source address, or has ended that.
    Exemption {
        /// The node's id for this record.
        origin: Origin,
        /// When the leader took up the change.
        time: WallTime,
        /// Whether its writes come from the leader's own address from here on.
        is_exempt: bool,
        /// The device's address, as the plant file gives it.
        device: &'a str,
    },
    /// A device that is listed by a host name is sent its writes at this address from here on.
    Destination {
        /// The node's id for this record.
        origin: Origin,
        /// When the leader took up the address.
        time: WallTime,
        /// What the name stands for.
        address: IpAddr,
        /// The device's address, as the plant file gives it.
        device: &'a str,
    },
    /// The writes that follow were appended under another list of controllers.
    Layout {
        /// When the leader took the first of them.
        time: WallTime,
        /// Differs between any two lists that give a name another device or deadline.
        digest: u64,
        /// The longest deadline in the list, in microseconds.
        deadline_us: u32,
        /// What has become of the names of the list before.
        names: Names,
    },
    /// The cell runs another revision of the plant.
    Revision(Revision<'a>),
    /// An operator's order.
    Act(Act<'a>),
    /// A note from a person, a screen or a batch server.
    Remark(Remark<'a>),
    /// A connection in another protocol is to be passed.
    Opened(Opened<'a>),
    /// It is still open.
    Renewed(Renewed),
    /// It has ended.
    Closed(Closed),
    /// A poll showed values that no logged write put there.
    Observed(Observed<'a>),
}

/// What a reader can tell from a body's first byte, and so pass over a record without decoding it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Category {
    /// A [`Record::Write`].
    Write,
    /// A [`Record::Outcomes`].
    Outcomes,
    /// A [`Record::Renewed`], which is no news to a person.
    Renewal,
    /// One of the rare kinds.
    Event,
}

impl Category {
    /// The category of a valid body.
    #[inline]
    pub fn of(body: &[u8]) -> Self {
        match body[0] {
            WRITE_V1 | WRITE_V2 | WRITE_V3 | WRITE_V5 => Self::Write,
            OUTCOMES => Self::Outcomes,
            RENEWED => Self::Renewal,
            _ => Self::Event,
        }
    }
}

impl Origin {
    /// The id of the write in a valid body, if that is one. The rest of it isn't decoded.
    #[inline]
    pub fn of_write(body: &[u8]) -> Option<Self> {
        (Category::of(body) == Category::Write).then(|| origin(&mut Reader(&body[1..])).ok())?
    }

    /// Puts this id in the valid body of a write, in place of the one that it had.
    pub fn set_in_write(self, body: &mut [u8]) {
        assert_eq!(Category::of(body), Category::Write);
        let bytes = [self.incarnation, self.sequence].map(u64::to_be_bytes);
        body[1..=size_of_val(&bytes)].copy_from_slice(bytes.as_flattened());
    }
}

impl<'a> Outcomes<'a> {
    /// The list in a valid body, if it has one. It isn't checked again.
    #[inline]
    pub fn of_valid(body: &'a [u8]) -> Option<Self> {
        (Category::of(body) == Category::Outcomes).then(|| Self(&body[1..]))
    }
}

impl WallTime {
    /// The time since `earlier`, or zero if that is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).try_into().unwrap_or(0))
    }
}

impl<'a> Record<'a> {
    /// Takes a body apart. Encoding the result gives the same bytes.
    pub fn decode(body: &'a [u8]) -> Result<Self, DecodeError> {
        qgate_tally::Step::Decode.count();
        if body.len() > BODY_BYTES_MAX {
            return Err(DecodeError::Invalid("length"));
        }
        let reader = &mut Reader(body);
        let record = match reader.u8()? {
            GENESIS => Self::Genesis { version: reader.u16()?, cell: reader.name()? },
            kind @ (TERM | TERM_V5 | TERM_AFTER_BREAK) => Self::Term {
                term: reader.u64()?,
                time: time(reader)?,
                seed: (kind != TERM).then(|| reader.array()).transpose()?,
                after_break: kind == TERM_AFTER_BREAK,
                leader: reader.name()?,
            },
            kind @ (WRITE_V1 | WRITE_V2 | WRITE_V3 | WRITE_V5) => {
                return Write::decode(kind, reader.rest()).map(Self::Write);
            }
            OUTCOMES => Self::Outcomes(Outcomes::parse(reader.rest())?),
            RESEND => Self::Resend {
                origin: origin(reader)?,
                time: time(reader)?,
                station: reader.address()?,
                of: reader.u64()?,
            },
            REFUSED => Self::Refused {
                origin: origin(reader)?,
                time: time(reader)?,
                until: time(reader)?,
                count: reader.u64()?,
            },
            NOTE => Self::Note {
                origin: origin(reader)?,
                time: time(reader)?,
                topic: Topic::decode(reader.u8()?)?,
                node: reader.name()?,
                text: reader.text()?,
            },
            LATE => Self::Late {
                origin: origin(reader)?,
                time: time(reader)?,
                of: reader.u64()?,
                late_us: reader.u32()?,
                overtaken: reader.bool()?,
            },
            MAYBE_LATE => Self::MaybeLate {
                origin: origin(reader)?,
                time: time(reader)?,
                of: reader.u64()?,
                within_us: reader.u32()?,
            },
            ADDRESS => Self::Address {
                origin: origin(reader)?,
                time: time(reader)?,
                address: reader.host()?,
                holder: reader.name()?,
            },
            MEMBERS => Self::Members {
                origin: origin(reader)?,
                time: time(reader)?,
                nodes: [reader.name()?, reader.name()?, reader.name()?],
            },
            EXEMPTION => Self::Exemption {
                origin: origin(reader)?,
                time: time(reader)?,
                is_exempt: reader.bool()?,
                device: reader.text()?,
            },
            DESTINATION => Self::Destination {
                origin: origin(reader)?,
                time: time(reader)?,
                address: reader.host()?,
                device: reader.text()?,
            },
            LAYOUT => Self::Layout {
                time: time(reader)?,
                digest: reader.u64()?,
                deadline_us: reader.u32()?,
                names: match reader.u8()? {
                    0 => Names::Kept,
                    1 => Names::Changed,
                    2 => Names::Unknown,
                    _ => return Err(DecodeError::Invalid("names")),
                },
            },
            REVISION => Self::Revision(Revision::decode(reader)?),
            ACT => Self::Act(Act::decode(reader)?),
            REMARK => Self::Remark(Remark::decode(reader)?),
            OPENED => Self::Opened(Opened::decode(reader)?),
            RENEWED => Self::Renewed(Renewed::decode(reader)?),
            CLOSED => Self::Closed(Closed::decode(reader)?),
            OBSERVED => Self::Observed(Observed::decode(reader)?),
            _ => return Err(DecodeError::Invalid("kind")),
        };
        record.check_level()?;
        if reader.0.is_empty() { Ok(record) } else { Err(DecodeError::Surplus) }
    }

    #[inline]
    fn check_level(&self) -> Result<(), DecodeError> {
        match level::raised_by(self) {
            Some(level) if level > level::newest() => Err(DecodeError::Newer(level)),
            #[cfg(feature = "earlier-level")]
            _ if self.version() > level::newest() => Err(DecodeError::Invalid("kind")),
            _ => Ok(()),
        }
    }

    /// Appends the body to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Genesis { version, cell } => {
                out.push(GENESIS);
                out.extend(version.to_be_bytes());
                put_counted(out, cell.as_bytes());
            }
            Self::Term { term, time, leader, seed, after_break } => {
                assert!(seed.is_some() || !after_break, "a term after a break has a seed");
                let seeded = if after_break { TERM_AFTER_BREAK } else { TERM_V5 };
                out.push(if seed.is_some() { seeded } else { TERM });
                out.extend(term.to_be_bytes());
                out.extend(time.0.to_be_bytes());
                out.extend(seed.iter().flatten());
                put_counted(out, leader.as_bytes());
            }
            Self::Write(write) => write.encode(out),
            Self::Outcomes(list) => {
                out.push(OUTCOMES);
                out.extend_from_slice(list.0);
            }
            Self::Resend { origin, time, station, of } => {
                put_head(out, RESEND, origin, time);
                put_address(out, station);
                out.extend(of.to_be_bytes());
            }
            Self::Refused { origin, time, until, count } => {
                put_head(out, REFUSED, origin, time);
                out.extend(until.0.to_be_bytes());
                out.extend(count.to_be_bytes());
            }
            Self::Note { origin, time, topic, node, text } => {
                put_head(out, NOTE, origin, time);
                out.push(topic as u8);
                put_counted(out, node.as_bytes());
                out.extend_from_slice(text.as_bytes());
            }
            Self::Late { origin, time, of, late_us, overtaken } => {
                put_head(out, LATE, origin, time);
                out.extend(of.to_be_bytes());
                out.extend(late_us.to_be_bytes());
                out.push(overtaken.into());
            }
            Self::MaybeLate { origin, time, of, within_us } => {
                put_head(out, MAYBE_LATE, origin, time);
                out.extend(of.to_be_bytes());
                out.extend(within_us.to_be_bytes());
            }
            Self::Address { origin, time, address, holder } => {
                put_head(out, ADDRESS, origin, time);
                put_host(out, address);
                put_counted(out, holder.as_bytes());
            }
            Self::Members { origin, time, nodes } => {
                put_head(out, MEMBERS, origin, time);
                nodes.iter().for_each(|node| put_counted(out, node.as_bytes()));
            }
            Self::Exemption { origin, time, is_exempt, device } => {
                put_head(out, EXEMPTION, origin, time);
                out.push(is_exempt.into());
                out.extend(device.as_bytes());
            }
            Self::Destination { origin, time, address, device } => {
                put_head(out, DESTINATION, origin, time);
                put_host(out, address);
                out.extend(device.as_bytes());
            }
            Self::Layout { time, digest, deadline_us, names } => {
                out.push(LAYOUT);
                out.extend(time.0.to_be_bytes());
                out.extend(digest.to_be_bytes());
                out.extend(deadline_us.to_be_bytes());
                out.push(names as u8);
            }
            Self::Revision(revision) => revision.encode(out),
            Self::Act(act) => act.encode(out),
            Self::Remark(remark) => remark.encode(out),
            Self::Opened(opened) => opened.encode(out),
            Self::Renewed(renewed) => renewed.encode(out),
            Self::Closed(closed) => closed.encode(out),
            Self::Observed(observed) => observed.encode(out),
        }
    }

    /// The lowest record format that has this record.
    pub fn version(&self) -> u16 {
        match *self {
            // It tells a chain that no earlier release has ever kept.
            Self::Genesis { version: version @ 4.., .. } => version.min(FORMAT_VERSION),
            Self::Term { after_break: true, .. }
            | Self::Write(Write { session: Some(Session { undated: true, .. }), .. }) => 7,
            Self::Term { seed: Some(_), .. }
            | Self::Write(Write { session: Some(_), .. })
            | Self::Revision(_)
            | Self::Act(_)
            | Self::Remark(_)
            | Self::Opened(_)
            | Self::Renewed(_)
            | Self::Closed(_)
            | Self::Observed(_) => 5,
            Self::Genesis { .. }
            | Self::Term { .. }
            | Self::Write(Write { version: WriteVersion::V1 { .. }, .. })
            | Self::Resend { .. }
            | Self::Refused { .. } => 1,
            Self::Write(write) if write.kind() == WRITE_V3 => 3,
            Self::Write(_) | Self::Late { .. } | Self::Address { .. } | Self::Members { .. } => 2,
            Self::Exemption { .. } => 3,
            Self::Destination { .. } => 6,
            Self::Layout { .. } | Self::MaybeLate { .. } => 4,
            Self::Note { topic, .. } => topic.version().max(level::raised_by(self).unwrap_or(0)),
            Self::Outcomes(outcomes) => {
                outcomes.statements().map(|statement| statement.version()).fold(1, u16::max)
            }
        }
    }

    /// The body, in a buffer of its own.
    pub fn to_body(&self) -> Vec<u8> {
        let mut body = Vec::with_capacity(128);
        self.encode(&mut body);
        body
    }

    /// The `kind` that `qgate log --format raw` prints.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Genesis { .. } => "genesis",
            Self::Term { .. } => "term",
            Self::Write(_) => "write",
            Self::Outcomes(_) => "outcomes",
            Self::Resend { .. } => "resend",
            Self::Refused { .. } => "refused",
            Self::Note { .. } => "note",
            Self::Late { .. } => "late",
            Self::MaybeLate { .. } => "maybe_late",
            Self::Address { .. } => "address",
            Self::Members { .. } => "members",
            Self::Exemption { .. } => "exemption",
            Self::Destination { .. } => "destination",
            Self::Layout { .. } => "layout",
            Self::Revision(_) => "revision",
            Self::Act(_) => "act",
            Self::Remark(_) => "remark",
            Self::Opened(_) => "opened",
            Self::Renewed(_) => "renewed",
            Self::Closed(_) => "closed",
            Self::Observed(_) => "observed",
        }
    }

    /// The id of a record that some node offered to the leader.
    pub fn origin(&self) -> Option<Origin> {
        match *self {
            Self::Write(Write { origin, .. })
            | Self::Resend { origin, .. }
            | Self::Refused { origin, .. }
            | Self::Note { origin, .. }
            | Self::Late { origin, .. }
            | Self::MaybeLate { origin, .. }
            | Self::Address { origin, .. }
            | Self::Exemption { origin, .. }
            | Self::Destination { origin, .. }
            | Self::Members { origin, .. }
            | Self::Act(Act { origin, .. })
            | Self::Remark(Remark { origin, .. })
            | Self::Opened(Opened { origin, .. })
            | Self::Renewed(Renewed { origin, .. })
            | Self::Closed(Closed { origin, .. })
            | Self::Observed(Observed { origin, .. }) => Some(origin),
            Self::Genesis { .. }
            | Self::Term { .. }
            | Self::Outcomes(_)
            | Self::Layout { .. }
            | Self::Revision(_) => None,
        }
    }

    /// The time in the record, if its kind has one.
    pub fn time(&self) -> Option<WallTime> {
        match *self {
            Self::Write(Write { time, .. })
            | Self::Term { time, .. }
            | Self::Resend { time, .. }
            | Self::Refused { time, .. }
            | Self::Note { time, .. }
            | Self::Late { time, .. }
            | Self::MaybeLate { time, .. }
            | Self::Address { time, .. }
            | Self::Exemption { time, .. }
            | Self::Destination { time, .. }
            | Self::Layout { time, .. }
            | Self::Members { time, .. }
            | Self::Revision(Revision { time, .. })
            | Self::Act(Act { time, .. })
            | Self::Remark(Remark { time, .. })
            | Self::Opened(Opened { time, .. })
            | Self::Renewed(Renewed { time, .. })
            | Self::Closed(Closed { time, .. })
            | Self::Observed(Observed { time, .. }) => Some(time),
            Self::Genesis { .. } | Self::Outcomes(_) => None,
        }
    }
}
