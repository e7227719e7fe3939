//! How a deadline travels in a socket's 32-bit mark.
//!
//! The top byte is a tag, and the rest is the deadline in ticks of 65.5 µs, rounded down. The ticks
//! wrap around every 18 minutes. The tag is the format's version: a filter ignores other tags.

use std::time::Duration;

use crate::clock::on_filter_clock;

/// The filter takes a deadline further ahead than this for one that has passed and wrapped around.
pub const HORIZON: Duration = Duration::from_nanos((HORIZON_TICKS as u64) << TICK_SHIFT);

/// A value for `SO_MARK`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(u32);

impl Mark {
    /// The mark of a socket whose packets always pass.
    pub const NONE: Self = Self(0);

    /// The mark of a socket whose payload may leave only before `deadline_ns`, as
    /// [`now_ns`](crate::now_ns) counts.
    ///
    /// The mark expires early by the [`slew_max`](crate::slew_max) of the time that is left, so
    /// make it when the socket is about to send.
    ///
    /// A socket must not outlive its deadline by 17 minutes with data unsent, or the mark looks
    /// fresh again. `TCP_USER_TIMEOUT` sees to that.
    pub fn until(deadline_ns: u64) -> Self {
        Self(TAG << TICK_BITS | (on_filter_clock(deadline_ns) >> TICK_SHIFT) as u32 & TICK_MASK)
    }

    /// The number to give the kernel.
    pub const fn bits(self) -> u32 {
        self.0
    }

    /// A mark of ours that equals `value` in the bits of `mask`, if there is one.
    pub(crate) fn matching(value: u32, mask: u32) -> Option<Self> {
        let mark = TAG << TICK_BITS | value & TICK_MASK;
        ((mark ^ value) & mask == 0).then_some(Self(mark))
    }
}

pub(crate) const TAG: u32 = 0xb7;
pub(crate) const TICK_SHIFT: u32 = 16;
pub(crate) const TICK_BITS: u32 = 24;
pub(crate) const TICK_MASK: u32 = (1 << TICK_BITS) - 1;
pub(crate) const HORIZON_TICKS: u32 = 1 << 20;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rule_that_allows_the_tag_can_match() {
        assert_eq!(Mark::matching(0x8_0000, 0xff_0000), Some(Mark(0xb708_0000)));
        assert_eq!(Mark::matching(0x8000_0000, 0x8000_0000), Some(Mark(0xb700_0000)));
        assert_eq!(Mark::matching(0xca6c, u32::MAX), None);
    }
}
