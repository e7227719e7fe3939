//! Why a write's station has no cause to send it again that the gate could have given it.

use serde::{Deserialize, Serialize};

/// What settles a write that wasn't dropped. The numbers are part of the record format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Receipt {
    /// Its station's TCP took the answer, which had left in time.
    Delivered = 0,
    /// It was a broadcast, which has no answer.
    Broadcast = 1,
    /// Its station closed the connection sooner than any timeout.
    Closed = 2,
    /// Its controller let `timeout_ms` pass while it was in reach, or a gateway gave exception 11.
    TimedOut = 3,
    /// A leader has found it without one after a minute, so its station may have had no answer.
    Lapsed = 4,
}

/// One receipt for several writes that lie close together in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts {
    /// What settles them.
    pub receipt: Receipt,
    /// The index of the first.
    pub first: u64,
    /// Bit `n` is set if the write at `first + 1 + n` is among them.
    pub others: u32,
}

impl Receipt {
    /// Every receipt, in the order of its number.
    pub const ALL: [Self; 5] =
        [Self::Delivered, Self::Broadcast, Self::Closed, Self::TimedOut, Self::Lapsed];

    /// The word in logs.
    pub fn name(self) -> &'static str {
        match self {
            Self::Delivered => "delivered",
            Self::Broadcast => "broadcast",
            Self::Closed => "closed",
            Self::TimedOut => "timed_out",
            Self::Lapsed => "lapsed",
        }
    }

    /// Whether the station had all the answer that it waited for.
    pub fn satisfies(self) -> bool {
        !matches!(self, Self::TimedOut | Self::Lapsed)
    }
}

impl Receipts {
    /// The receipt of the write at `index` alone.
    pub fn of(index: u64, receipt: Receipt) -> Self {
        Self { receipt, first: index, others: 0 }
    }

    /// Groups the receipts of writes. The fewest groups result if their indexes rise.
    pub fn group(receipts: impl Iterator<Item = (u64, Receipt)>) -> impl Iterator<Item = Self> {
        let mut rest = receipts.peekable();
        std::iter::from_fn(move || {
            let mut group = rest.next().map(|(index, receipt)| Self::of(index, receipt))?;
            while rest.next_if(|&(index, receipt)| group.add(index, receipt)).is_some() {}
            Some(group)
        })
    }

    /// The indexes of the writes, rising.
    pub fn indexes(self) -> impl Iterator<Item = u64> {
        let mut bits = u64::from(self.others) << 1 | 1;
        std::iter::from_fn(move || {
            let step = (bits != 0).then(|| bits.trailing_zeros())?;
            bits &= bits - 1;
            self.first.checked_add(step.into())
        })
    }

    fn add(&mut self, index: u64, receipt: Receipt) -> bool {
        let step = index.saturating_sub(self.first);
        let fits = receipt == self.receipt
            && (1..=u32::BITS.into()).contains(&step)
            && self.others >> (step - 1) == 0;
        if fits {
            self.others |= 1 << (step - 1);
        }
        fits
    }
}
