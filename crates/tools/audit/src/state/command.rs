//! A record that may change values, kept until the chain says what became of it.

use std::rc::Rc;

use qgate_chain::{Observed, Outcome, WallTime};
use qgate_modbus::{Span, Table};
use serde::{Deserialize, Serialize};

use super::device::Address;
use super::doubt::Doubt;
use super::slot::{Bits, Cause};
use crate::search::Resolution;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Command {
    pub(crate) cause: Rc<Cause>,
    /// The place of its controller in the ledger.
    pub(crate) controller: usize,
    pub(crate) unit: u8,
    pub(crate) deed: Deed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Deed {
    /// A station's PDU, and what became of it.
    Write(Vec<u8>, Option<Outcome>),
    Seen(Box<Poll>),
}

/// What an [`Observed`] record says of its addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Poll {
    are_coils: bool,
    start: u16,
    pub(super) seen: Vec<u16>,
    pub(super) expected: Vec<u16>,
    /// Its leader didn't know what the chain gives.
    pub(super) is_first: bool,
    #[serde(skip)]
    pub(super) since: Since,
}

/// When its addresses were last known to hold what the chain gives. No outline stores or compares it.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub(super) struct Since(pub(super) Option<WallTime>);

impl PartialEq for Since {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// What a command did to its addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Nothing,
    Done,
    Perhaps(Doubt),
}

impl Verdict {
    pub(crate) fn of(pdu: &[u8], resolution: &Resolution) -> Self {
        Self::Perhaps(match resolution.outcome {
            _ if resolution.had_no_effect(pdu) => return Self::Nothing,
            None => Doubt::Pending,
            Some(Outcome::InDoubt) => Doubt::InDoubt,
            _ if resolution.answer(pdu).is_none() => Doubt::NoAnswer,
            _ if resolution.exception(pdu).is_some() => Doubt::Exception,
            _ if resolution.odd_answer(pdu).is_some() => Doubt::OddAnswer,
            _ => return Self::Done,
        })
    }
}

impl Poll {
    pub(crate) fn of(it: &Observed<'_>) -> Self {
        let [seen, expected] = [it.seen, it.expected]
            .map(|all| Vec::from_iter(all.iter().copied().map(u16::from_be_bytes)));
        let is_first = it.since == Observed::NEVER;
        let since = Since((!is_first).then_some(it.since));
        Self { are_coils: it.are_coils, start: it.address, seen, expected, is_first, since }
    }

    pub(crate) fn span(&self) -> Span {
        let table = if self.are_coils { Table::Coils } else { Table::HoldingRegisters };
        Span::new(table, self.start, self.seen.len() as u16)
    }

    /// What it showed at each address.
    pub(super) fn values(&self, unit: u8) -> impl Iterator<Item = (Address, u16)> {
        let Span { table, start, last } = self.span();
        let addresses = (start..=last).map(move |number| Address { unit, table, number });
        addresses.zip(self.seen.iter().copied())
    }
}

impl Deed {
    pub(crate) fn seen(seen: &Observed<'_>) -> Self {
        Self::Seen(Poll::of(seen).into())
    }

    /// Whether its registers have 32 bits.
    pub(crate) fn is_wide(&self) -> bool {
        matches!(self, Self::Write(pdu, _) if qgate_modbus::Write::decode(pdu).is_some_and(|it| it.is_wide()))
    }

    pub(crate) fn is_pending(&self) -> bool {
        matches!(self, Self::Write(_, None))
    }

    pub(crate) fn verdict(&self) -> Verdict {
        let Self::Write(pdu, _) = self else { return Verdict::Done };
        Verdict::of(pdu, &self.resolution())
    }

    pub(super) fn resolution(&self) -> Resolution {
        let outcome = if let Self::Write(_, outcome) = self { outcome.clone() } else { None };
        Resolution { outcome, ..Resolution::default() }
    }

    /// What it leaves at an address, unless it leaves that alone. That is `None` within if it may
    /// be anything.
    pub(crate) fn leaves_at(&self, table: Table, number: u16) -> Option<Option<Bits>> {
        let covers = |span: Span| span.overlaps(&Span::new(table, number, 1));
        match (self.effect(), self.read()) {
            (_, Some(read)) if covers(read) => Some(None),
            (Some((span, bits_at)), _) => covers(span).then(|| bits_at(number)),
            (None, read) => read.is_none().then_some(None),
        }
    }

    /// The addresses that it sets, and what it leaves at each unless that may be anything.
    pub(crate) fn effect(&self) -> Option<(Span, impl Fn(u16) -> Option<Bits>)> {
        let (span, write, seen) = match *self {
            Self::Write(ref pdu, _) => {
                let write = qgate_modbus::Write::decode(pdu)?;
                (write.span, Some(write), &[][..])
            }
            Self::Seen(ref poll) => (poll.span(), None, &poll.seen[..]),
        };
        let bits_at = move |address| match write {
            None => seen.get(usize::from(address - span.start)).map(|&it| Bits::whole(it.into())),
            Some(write) if let Some((and, or)) = write.masks() => {
                Some(Bits { value: (or & !and).into(), mask: !u32::from(and) })
            }
            Some(write) => write.left_at(address).map(Bits::whole),
        };
        Some((span, bits_at))
    }

    /// The addresses that it reads, which may clear them.
    pub(super) fn read(&self) -> Option<Span> {
        let Self::Write(pdu, _) = self else { return None };
        Span::read_after_write(pdu).or_else(|| Span::read_by(pdu))
    }
}
