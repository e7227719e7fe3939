//! The record of a station's command, in each of its formats.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroU64};

use crate::bytes::{DecodeError, Reader, put_address, put_counted};
use crate::fields::{LONG_PDU_BYTES_MAX, Origin, PDU_BYTES_MAX, WallTime, origin, put_head, time};
use crate::kind::{WRITE_V1, WRITE_V2, WRITE_V3, WRITE_V5};
use crate::session::{Certificate, IdStyle, Session, Transport};

/// A station's command to a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Write<'a> {
    /// The id given by the node where it arrived.
    pub origin: Origin,
    /// When it arrived there.
    pub time: WallTime,
    /// What is known about resends, which differs between the record formats.
    pub version: WriteVersion,
    /// Its place on its connection. Writes have one from format 5 on.
    pub session: Option<Session<'a>>,
    /// Where it came from.
    pub station: SocketAddr,
    /// The stations that had this host at the time, with commas between them. It has at most 255
    /// bytes, and is empty before format 3.
    pub station_name: &'a str,
    /// The controller's name.
    pub controller: &'a str,
    /// The Modbus unit id.
    pub unit: u8,
    /// The station's own transaction id.
    pub transaction: u16,
    /// The PDU as it came: 1 to [`WriteVersion::pdu_bytes_max`] bytes.
    pub pdu: &'a [u8],
}

/// The fields of a [`Write`] that depend on the record format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum WriteVersion {
    /// Format 1, in which the leader named the attempt that a write repeats.
    V1 {
        /// The index of the first attempt, if the station resent an unanswered write.
        retry_of: Option<NonZeroU64>,
        /// Whether the request before it on the same connection had another transaction id.
        ids_advance: bool,
    },
    /// Later formats, in which readers work out from the chain which attempt a write repeats.
    V2 {
        /// Whether its transaction id differed from that of the first request on its connection.
        resendable: bool,
        /// It may have arrived up to this many milliseconds before its `time`. This is zero
        /// unless the node was held up, and the kernel kept one time stamp for several requests.
        early_ms: u32,
        /// The station rules forbid it, and its cell only reported that. It needs format 3.
        denied: bool,
    },
}

const FLAG_IDS_ADVANCE: u8 = 1;
const FLAG_RETRY: u8 = 2;
const FLAG_RESENDABLE: u8 = 1;
const FLAG_EARLY: u8 = 2;
const FLAG_DENIED: u8 = 4;
/// These three share a byte with the [`IdStyle`].
const FLAG_UNDATED: u8 = 0x20;
const FLAG_UDP: u8 = 0x40;
const FLAG_CERTIFICATE: u8 = 0x80;

impl WriteVersion {
    /// The first attempt that the record itself names. A format 2 record names none.
    pub fn retry_of(self) -> Option<NonZeroU64> {
        match self {
            Self::V1 { retry_of, .. } => retry_of,
            Self::V2 { .. } => None,
        }
    }

    /// Whether the station had been seen to change its transaction id on that connection.
    pub fn ids_advance(self) -> bool {
        match self {
            Self::V1 { ids_advance, .. } => ids_advance,
            Self::V2 { resendable, .. } => resendable,
        }
    }

    /// How many milliseconds before its `time` the write may have arrived.
    pub fn early_ms(self) -> u32 {
        match self {
            Self::V1 { .. } => 0,
            Self::V2 { early_ms, .. } => early_ms,
        }
    }

    /// Whether it was let through although the station rules forbid it.
    pub fn is_denied(self) -> bool {
        matches!(self, Self::V2 { denied: true, .. })
    }

    /// No PDU in a write of this format is longer.
    pub fn pdu_bytes_max(self) -> usize {
        match self {
            Self::V1 { .. } => PDU_BYTES_MAX,
            Self::V2 { .. } => LONG_PDU_BYTES_MAX,
        }
    }

    #[inline(always)]
    fn decode(kind: u8, reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let known = FLAG_RESENDABLE | FLAG_EARLY | flag(kind != WRITE_V2, FLAG_DENIED);
        match (kind, reader.u8()?) {
            (WRITE_V2 | WRITE_V3 | WRITE_V5, flags) if flags & !known == 0 => {
                let early_ms = match flags & FLAG_EARLY {
                    0 => 0,
                    _ => NonZeroU32::new(reader.u32()?)
                        .ok_or(DecodeError::Invalid("early_ms"))?
                        .get(),
                };
                let [resendable, denied] = [FLAG_RESENDABLE, FLAG_DENIED].map(|it| flags & it != 0);
                Ok(Self::V2 { resendable, early_ms, denied })
            }
            (WRITE_V1, flags) if flags & !(FLAG_IDS_ADVANCE | FLAG_RETRY) == 0 => {
                let retry_of = match flags & FLAG_RETRY {
                    0 => None,
                    _ => Some(
                        NonZeroU64::new(reader.u64()?).ok_or(DecodeError::Invalid("retry_of"))?,
                    ),
                };
                Ok(Self::V1 { retry_of, ids_advance: flags & FLAG_IDS_ADVANCE != 0 })
            }
            _ => Err(DecodeError::Invalid("flag")),
        }
    }

    fn encode(self, out: &mut Vec<u8>) {
        match self {
            Self::V1 { retry_of, ids_advance } => {
                out.push(
                    flag(ids_advance, FLAG_IDS_ADVANCE) | flag(retry_of.is_some(), FLAG_RETRY),
                );
                if let Some(first) = retry_of {
                    out.extend(first.get().to_be_bytes());
                }
            }
            Self::V2 { resendable, early_ms, denied } => {
                let flags = flag(resendable, FLAG_RESENDABLE) | flag(denied, FLAG_DENIED);
                out.push(flags | flag(early_ms != 0, FLAG_EARLY));
                if early_ms != 0 {
                    out.extend(early_ms.to_be_bytes());
                }
            }
        }
    }
}

impl<'a> Write<'a> {
    /// The earliest that it may have arrived.
    pub fn earliest(&self) -> WallTime {
        WallTime(self.time.0.saturating_sub(i64::from(self.version.early_ms()) * 1000))
    }

    /// Takes all of a body after its `kind`. Inlined, it keeps its place in a register, and builds only
    /// the fields that its caller reads.
    #[inline(always)]
    pub(crate) fn decode(kind: u8, fields: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader(fields);
        let write = Self {
            origin: origin(reader)?,
            time: time(reader)?,
            version: WriteVersion::decode(kind, reader)?,
            session: if kind == WRITE_V5 { Some(decode_session(reader)?) } else { None },
            station: reader.address()?,
            station_name: match kind {
                WRITE_V3 | WRITE_V5 => str::from_utf8(reader.counted()?)
                    .map_err(|_| DecodeError::Invalid("station name"))?,
                _ => "",
            },
            controller: reader.name()?,
            unit: reader.u8()?,
            transaction: reader.u16()?,
            pdu: reader.rest(),
        };
        if write.kind() != kind {
            return Err(DecodeError::Invalid("station name"));
        }
        let fits = (1..=write.version.pdu_bytes_max()).contains(&write.pdu.len());
        fits.then_some(write).ok_or(DecodeError::Invalid("PDU length"))
    }

    /// The oldest kind of record that can hold it.
    pub(crate) fn kind(&self) -> u8 {
        match self.version {
            WriteVersion::V1 { .. } => WRITE_V1,
            WriteVersion::V2 { .. } if self.session.is_some() => WRITE_V5,
            WriteVersion::V2 { denied: false, .. } if self.station_name.is_empty() => WRITE_V2,
            WriteVersion::V2 { .. } => WRITE_V3,
        }
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let kind = self.kind();
        put_head(out, kind, self.origin, self.time);
        self.version.encode(out);
        if let Some(session) = &self.session {
            assert_eq!(kind, WRITE_V5, "format 1 has no sessions");
            encode_session(session, out);
        }
        put_address(out, self.station);
        if let WRITE_V3 | WRITE_V5 = kind {
            put_counted(out, self.station_name.as_bytes());
        }
        put_counted(out, self.controller.as_bytes());
        out.push(self.unit);
        out.extend(self.transaction.to_be_bytes());
        out.extend_from_slice(self.pdu);
    }
}

#[inline(always)]
fn decode_session<'a>(reader: &mut Reader<'a>) -> Result<Session<'a>, DecodeError> {
    let (number, ordinal, style) = (reader.u32()?, reader.u32()?, reader.u8()?);
    let ids = IdStyle::ALL.get(usize::from(style & !(FLAG_UNDATED | FLAG_UDP | FLAG_CERTIFICATE)));
    Ok(Session {
        number,
        ordinal,
        ids: *ids.ok_or(DecodeError::Invalid("style of ids"))?,
        transport: if style & FLAG_UDP == 0 { Transport::Tcp } else { Transport::Udp },
        undated: style & FLAG_UNDATED != 0,
        certificate: match style & FLAG_CERTIFICATE {
            0 => None,
            _ => Some(Certificate { name: reader.name()?, role: reader.name()? }),
        },
    })
}

fn encode_session(session: &Session<'_>, out: &mut Vec<u8>) {
    let Session { number, ordinal, ids, transport, undated, certificate } = *session;
    out.extend(number.to_be_bytes());
    out.extend(ordinal.to_be_bytes());
    let flags =
        flag(transport == Transport::Udp, FLAG_UDP) | flag(certificate.is_some(), FLAG_CERTIFICATE);
    out.push(ids as u8 | flag(undated, FLAG_UNDATED) | flags);
    if let Some(Certificate { name, role }) = certificate {
        put_counted(out, name.as_bytes());
        put_counted(out, role.as_bytes());
    }
}

fn flag(is_set: bool, flag: u8) -> u8 {
    if is_set { flag } else { 0 }
}
