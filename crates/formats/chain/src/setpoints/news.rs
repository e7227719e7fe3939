//! The notes on [`Topic::Setpoints`](crate::Topic::Setpoints). Their words are part of the record format.

use std::net::{IpAddr, SocketAddr};

use qgate_modbus::Span;
use serde::{Deserialize, Serialize};

/// What the chain must know of a controller with interlocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Following {
    /// What it is under any name, in one word.
    pub device: String,
    /// The setpoints of all its interlocks.
    pub spans: Vec<Span>,
    /// Its floating address.
    pub address: Option<IpAddr>,
    /// Whether a write to unit 0 gets no answer.
    pub broadcasts: bool,
}

/// What such a note says of one controller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SetpointNews {
    /// It has interlocks from here on, or other ones.
    Followed(Following),
    /// It has none any more.
    Unfollowed,
    /// The note's process has refused writes that it could only count.
    Unlogged {
        /// Their unit id.
        unit: u8,
        /// They went to these addresses, or to some of them.
        span: Span,
    },
    /// This station's connection to that process has ended by a fault.
    Broken(SocketAddr),
    /// It is no longer proved that this station holds no write back, and it may be about to give up.
    Silent(SocketAddr),
    /// That is proved again.
    Heard(SocketAddr),
    /// That process has been cut off from its stations.
    CutOff,
    /// Its cable is back. It may have drawn the floating address's stations from a later holder, and reset them.
    Returned,
    /// That process carries on this station's connection, with every byte.
    Kept(SocketAddr),
    /// It has been handed the floating address by plan, with every connection.
    HandedOver {
        /// The incarnation of the former holder.
        from: u64,
    },
}

const FOLLOWED: &str = "interlocks follow ";
const UNFOLLOWED: &str = "no interlocks";
const UNLOGGED: &str = "only counted a write to unit ";
const BROKEN: &str = "lost the connection from ";
const SILENT: &str = "heard nothing on the connection from ";
const HEARD: &str = "heard again on the connection from ";
const CUT_OFF: &str = "was cut off from the stations";
const RETURNED: &str = "came back from a cut";
const KEPT: &str = "kept the connection from ";
const HANDED_OVER: &str = "took over the connections of process ";
const BROADCASTS: &str = " with broadcasts";

impl SetpointNews {
    /// The text of its note.
    pub fn text(&self, controller: &str) -> String {
        let words = match self {
            Self::Followed(Following { device, spans, address, broadcasts }) => {
                let spans = Vec::from_iter(spans.iter().map(Span::to_string)).join(", ");
                let address = address.map(|it| format!(" at {it}")).unwrap_or_default();
                let broadcasts = if *broadcasts { BROADCASTS } else { "" };
                format!("{FOLLOWED}{spans} of {device}{address}{broadcasts}")
            }
            Self::Unfollowed => UNFOLLOWED.into(),
            Self::Unlogged { unit, span } => format!("{UNLOGGED}{unit} {span}"),
            Self::Broken(station) => format!("{BROKEN}{station}"),
            Self::Silent(station) => format!("{SILENT}{station}"),
            Self::Heard(station) => format!("{HEARD}{station}"),
            Self::CutOff => CUT_OFF.into(),
            Self::Returned => RETURNED.into(),
            Self::Kept(station) => format!("{KEPT}{station}"),
            Self::HandedOver { from } => format!("{HANDED_OVER}{from:016x}"),
        };
        format!("{controller}: {words}")
    }

    pub(super) fn parse(text: &str) -> Option<(&str, Self)> {
        let (controller, words) = text.split_once(": ")?;
        let news = if let Some(rest) = words.strip_prefix(FOLLOWED) {
            let (spans, rest) = rest.split_once(" of ")?;
            let (rest, broadcasts) =
                rest.strip_suffix(BROADCASTS).map_or((rest, false), |rest| (rest, true));
            let (device, address) = match rest.split_once(" at ") {
                Some((device, address)) => (device, Some(address.parse().ok()?)),
                None => (rest, None),
            };
            let spans = spans.split(", ").map(Span::parse).collect::<Option<_>>()?;
            Self::Followed(Following { device: device.into(), spans, address, broadcasts })
        } else if let Some(rest) = words.strip_prefix(UNLOGGED) {
            let (unit, span) = rest.split_once(' ')?;
            Self::Unlogged { unit: unit.parse().ok()?, span: Span::parse(span)? }
        } else if let Some(station) = words.strip_prefix(BROKEN) {
            Self::Broken(station.parse().ok()?)
        } else if let Some(station) = words.strip_prefix(SILENT) {
            Self::Silent(station.parse().ok()?)
        } else if let Some(station) = words.strip_prefix(HEARD) {
            Self::Heard(station.parse().ok()?)
        } else if let Some(station) = words.strip_prefix(KEPT) {
            Self::Kept(station.parse().ok()?)
        } else if let Some(from) = words.strip_prefix(HANDED_OVER) {
            Self::HandedOver { from: u64::from_str_radix(from, 16).ok()? }
        } else {
            match words {
                UNFOLLOWED => Self::Unfollowed,
                CUT_OFF => Self::CutOff,
                RETURNED => Self::Returned,
                _ => return None,
            }
        };
        Some((controller, news))
    }
}
