//! What a write's record says of the connection that it came by.

use serde::{Deserialize, Serialize};

/// A write's place on its station's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Session<'a> {
    /// With the write's incarnation and its station's address, this names the connection.
    pub number: u32,
    /// How many requests came before the write on that connection, polls included.
    pub ordinal: u32,
    /// What the connection had shown of its transaction ids, with this write.
    pub ids: IdStyle,
    /// What carried the write.
    pub transport: Transport,
    /// Whether its connection could not show how long ago it was sent. That needs format 7.
    pub undated: bool,
    /// Who the station proved to be, if it spoke TLS.
    pub certificate: Option<Certificate<'a>>,
}

/// How a station uses transaction ids. The numbers are part of the record format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IdStyle {
    /// Its frames have none.
    Rtu = 0,
    /// The request has the id that opened its connection, as a first request or a fixed id has.
    Opening = 1,
    /// It has lately used an id again, as one does that has an id for each of its messages.
    Reused = 2,
    /// The request has an id of its own, but the station may yet use one again.
    Changing = 3,
    /// It has counted 256 in a row, so it has neither fixed ids nor a counter of one byte.
    Counting = 4,
}

/// The protocol beneath a connection. The numbers are part of the record format.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "the names say it all")]
pub enum Transport {
    Tcp = 0,
    Udp = 1,
}

/// What a station's certificate says. Each field has at most 255 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Certificate<'a> {
    /// The name of its subject.
    pub name: &'a str,
    /// Its role, which is empty if it has none.
    pub role: &'a str,
}

impl Session<'_> {
    /// A place on a plain TCP connection.
    pub fn new(number: u32, ordinal: u32, ids: IdStyle) -> Self {
        Self { number, ordinal, ids, transport: Transport::Tcp, undated: false, certificate: None }
    }
}

impl IdStyle {
    /// Every style, in the order of its number.
    pub const ALL: [Self; 5] =
        [Self::Rtu, Self::Opening, Self::Reused, Self::Changing, Self::Counting];

    /// Whether the station can tell this request's answer from any other by its id.
    pub fn has_ids(self) -> bool {
        matches!(self, Self::Changing | Self::Counting)
    }
}

impl Transport {
    /// Every transport, in the order of its number.
    pub const ALL: [Self; 2] = [Self::Tcp, Self::Udp];

    /// The word in logs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Tcp => "tcp",
            Self::Udp => "udp",
        }
    }
}
