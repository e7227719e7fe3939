//! How many bytes may be under way in datagrams.
//!
//! A full link loses fewer packets if fewer are sent, and a bad cable doesn't. So the window yields
//! as TCP's does while it's large, and below that only to heavy loss.

pub(crate) const BYTES_MAX: u64 = 128 << 10;
/// Enough for a flood between two crowded nodes.
const BYTES_MODEST: u64 = 32 << 10;
const BYTES_MIN: u64 = 4 << 10;
/// Each byte that arrives adds half a byte, so the allowance shrinks where over a ninth is lost.
const LOSS_WEIGHT: u64 = 4;

/// The lesser of two limits.
pub(crate) struct Window {
    /// Any loss halves it, down to [`BYTES_MODEST`].
    share: u64,
    /// Each lost byte takes [`LOSS_WEIGHT`] from it, down to [`BYTES_MIN`].
    allowance: u64,
}

impl Window {
    pub(crate) const FIRST: Self = Self { share: BYTES_MODEST, allowance: BYTES_MAX };

    pub(crate) fn bytes(&self) -> u64 {
        self.share.min(self.allowance)
    }

    /// Notes how many bytes one receipt has shown to have arrived, and to be lost.
    pub(crate) fn handle_receipt(&mut self, arrived: u64, lost: u64) {
        let share = if lost > 0 { self.share / 2 } else { self.share + arrived / 2 };
        self.share = share.clamp(BYTES_MODEST, BYTES_MAX);
        let allowance = (self.allowance + arrived / 2).saturating_sub(LOSS_WEIGHT * lost);
        self.allowance = allowance.clamp(BYTES_MIN, BYTES_MAX);
    }
}
