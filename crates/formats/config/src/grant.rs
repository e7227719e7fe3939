//! What the station rules let one host do at one controller.

use std::net::IpAddr;

use qgate_modbus::{Access, Span, Write, function};

use crate::{Controller, Plant};

/// What one host may do at one controller. It is worked out once for each connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Grant {
    /// The host belongs to no station.
    Nothing,
    /// It may read, and write what any one of these allows.
    Limited(Vec<Scope>),
    /// It may send anything.
    Everything,
}

/// The limits of one [`crate::WriteRule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    unit: Option<u8>,
    span: Option<Span>,
}

impl Plant {
    /// What `host` may do at a controller: all that any of its stations may.
    pub fn grant(&self, host: IpAddr, cell: &str, controller: &str) -> Grant {
        let mut stations = self.stations.iter().filter(|station| station.has_host(host)).peekable();
        if stations.peek().is_none() {
            return if self.stations.is_empty() { Grant::Everything } else { Grant::Nothing };
        }
        let rules = stations.flat_map(|it| &it.write).filter(|rule| rule.covers(cell, controller));
        let scopes: Vec<_> = rules.map(|rule| Scope { unit: rule.unit, span: rule.span }).collect();
        if scopes.contains(&Scope { unit: None, span: None }) {
            return Grant::Everything;
        }
        Grant::Limited(scopes)
    }
}

impl Grant {
    /// Whether a request may pass, which [`Controller::classify`] has found to be `access`.
    pub fn admits(&self, controller: &Controller, access: Access, unit: u8, pdu: &[u8]) -> bool {
        match (self, access) {
            (Self::Nothing, _) => false,
            (Self::Everything, _) | (Self::Limited(_), Access::Read) => true,
            (Self::Limited(scopes), Access::Write) => {
                let scopes = scopes.iter().filter(|scope| scope.unit.is_none_or(|it| it == unit));
                let reach = controller.reach(pdu);
                let holds = |span: Span| reach.is_some_and(|reach| lies_within(reach, span));
                scopes.map(|scope| scope.span).any(|span| span.is_none_or(holds))
            }
        }
    }
}

impl Controller {
    /// All the addresses that a gated request can affect, or `None` if that can't be known.
    pub fn reach(&self, pdu: &[u8]) -> Option<Span> {
        let word = |offset: usize| Some(u16::from_be_bytes(*pdu.get(offset..)?.first_chunk()?));
        let (span, count) = match Write::decode(pdu).map(|write| write.span) {
            None => (Span::read_by(pdu)?, word(3)?),
            // With four bytes to a register, a device that goes by the bytes writes twice as many.
            Some(span) => match pdu[0] {
                function::WRITE_COILS => (span, word(3)?),
                function::WRITE_REGISTER => (span, (pdu.len() as u16 - 3) / 2),
                function::WRITE_REGISTERS => (span, u16::from(pdu[5]) / 2),
                function::WRITE_READ_REGISTERS => {
                    if self.logs_read(span.table, pdu) {
                        return None;
                    }
                    (span, u16::from(pdu[9]) / 2)
                }
                _ => (span, 1),
            },
        };
        // A device may wrap around at the end of a table.
        Some(Span { last: span.start.checked_add(count.checked_sub(1)?)?, ..span })
    }
}

pub(crate) fn lies_within(inner: Span, outer: Span) -> bool {
    inner.table == outer.table && outer.contains(inner.start) && outer.contains(inner.last)
}
