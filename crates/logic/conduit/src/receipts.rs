//! Which of the latest datagrams have arrived.

#[derive(Clone, Copy, Default)]
pub(crate) struct Receipts {
    /// The highest number that has arrived, or 0.
    pub(crate) latest: u64,
    /// Bit `n` stands for the number `latest - n`.
    pub(crate) bits: u64,
}

impl Receipts {
    pub(crate) fn contains(self, number: u64) -> bool {
        self.bits & self.bit(number) != 0
    }

    /// Whether it has certainly not arrived before.
    pub(crate) fn is_new(self, number: u64) -> bool {
        number > self.latest || !self.bits & self.bit(number) != 0
    }

    pub(crate) fn insert(&mut self, number: u64) {
        if number > self.latest {
            (self.latest, self.bits) = (number, shifted(self.bits, number - self.latest));
        }
        self.bits |= self.bit(number);
    }

    fn bit(self, number: u64) -> u64 {
        self.latest.checked_sub(number).map_or(0, |age| shifted(1, age))
    }
}

fn shifted(bits: u64, by: u64) -> u64 {
    bits.unbounded_shl(by.try_into().unwrap_or(u32::MAX))
}
