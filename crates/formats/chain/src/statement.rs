//! The list in an outcomes record.

use crate::bytes::{DecodeError, Reader};
use crate::outcome::Outcome;
use crate::receipt::{Receipt, Receipts};

/// The list in an outcomes record. As an iterator it gives pairs of a write's index and its
/// outcome, and passes over the other [statements](Self::statements).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcomes<'a>(pub(crate) &'a [u8]);

/// One thing that an outcomes record says of earlier writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement<'a> {
    /// What became of the write at this index.
    Outcome(u64, Outcome<&'a [u8]>),
    /// The leader judged a write to repeat another. Its outcome says what the station got.
    Repeat {
        /// The index of the repeat.
        write: u64,
        /// The index of the write that it repeats.
        of: u64,
    },
    /// These writes are settled.
    Receipts(Receipts),
}

/// The lower codes are those of outcomes.
const REPEAT: u8 = 6;
const FIRST_RECEIPT: u8 = 16;

impl<'a> Outcomes<'a> {
    /// Checks a list made by [`Statement::encode`] or [`Outcome::encode`].
    pub fn parse(list: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader(list);
        while !reader.0.is_empty() {
            Statement::decode(&mut reader)?;
        }
        Ok(Self(list))
    }

    /// All that it says, in order.
    pub fn statements(mut self) -> impl Iterator<Item = Statement<'a>> {
        std::iter::from_fn(move || self.next_statement())
    }

    /// Pairs of a write's index and its receipt.
    pub fn receipts(self) -> impl Iterator<Item = (u64, Receipt)> {
        let groups = self.statements().filter_map(|statement| match statement {
            Statement::Receipts(group) => Some(group),
            _ => None,
        });
        groups.flat_map(|group| group.indexes().map(move |index| (index, group.receipt)))
    }

    #[inline]
    fn next_statement(&mut self) -> Option<Statement<'a>> {
        let mut reader = Reader(self.0);
        // `parse` has checked the list, so the only error is its end.
        let statement = Statement::decode(&mut reader).ok()?;
        self.0 = reader.0;
        Some(statement)
    }
}

impl<'a> Iterator for Outcomes<'a> {
    type Item = (u64, Outcome<&'a [u8]>);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Statement::Outcome(index, outcome) = self.next_statement()? {
                return Some((index, outcome));
            }
        }
    }
}

impl<'a> Statement<'a> {
    /// The index of the write that it's about, or of the first of them.
    pub fn write(&self) -> u64 {
        match *self {
            Self::Outcome(write, _) | Self::Repeat { write, .. } => write,
            Self::Receipts(group) => group.first,
        }
    }

    /// The lowest record format that has this statement.
    pub fn version(&self) -> u16 {
        match self {
            Self::Outcome(_, outcome) => outcome.version(),
            Self::Repeat { .. } | Self::Receipts(_) => 5,
        }
    }

    /// Adds it to a list, for [`Outcomes::parse`].
    pub fn encode(&self, list: &mut Vec<u8>) {
        match *self {
            Self::Outcome(write, outcome) => outcome.encode(write, list),
            Self::Repeat { write, of } => {
                list.extend(write.to_be_bytes());
                list.push(REPEAT);
                list.extend(of.to_be_bytes());
            }
            Self::Receipts(Receipts { receipt, first, others }) => {
                list.extend(first.to_be_bytes());
                list.push(FIRST_RECEIPT + receipt as u8);
                list.extend(others.to_be_bytes());
            }
        }
    }

    #[inline]
    fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let write = reader.u64()?;
        Ok(match reader.u8()? {
            REPEAT => Self::Repeat { write, of: reader.u64()? },
            code @ FIRST_RECEIPT.. => {
                let receipt = Receipt::ALL.get(usize::from(code - FIRST_RECEIPT));
                let receipt = *receipt.ok_or(DecodeError::Invalid("receipt"))?;
                Self::Receipts(Receipts { receipt, first: write, others: reader.u32()? })
            }
            code => Self::Outcome(write, Outcome::decode(code, reader)?),
        })
    }
}
