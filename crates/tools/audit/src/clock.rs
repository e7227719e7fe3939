//! What time it is for a reader. On a node, that is the time by which its records are dated.

use std::sync::OnceLock;

use jiff::Timestamp;
use qgate_chain::WallTime;

static CLOCK: OnceLock<fn() -> WallTime> = OnceLock::new();

/// Has this process's readers go by `clock`, and not by the machine's own.
pub fn use_clock(clock: fn() -> WallTime) {
    CLOCK.get_or_init(|| clock);
}

pub(crate) fn now() -> Timestamp {
    let told = CLOCK.get().and_then(|clock| Timestamp::from_microsecond(clock().0).ok());
    told.unwrap_or_else(Timestamp::now)
}
