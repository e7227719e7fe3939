//! The connection to one controller.
//!
//! A [`Line`] pulls requests from a [`Queue`], which decides their order, and gives each one back
//! with the truth about what became of it. It never blocks, and it heals by itself.
//!
//! | module | its one job |
//! | --- | --- |
//! | `line` | When to connect, what to pull, and what to report |
//! | `dialer` | Finding the device, and the pace of retries |
//! | `forsaken` | Freeing the slot of a connection whose reset was lost |
//! | `connection` | The requests in flight on one socket, and their timers |
//! | `wire` | The socket: the fence's mark, and how far its bytes have got |
//! | `codec` | Framing, and which request an answer belongs to |
//! | `probe` | Holding writes back until a device is known to read this connection |
//! | `units` | Resting a dead unit behind a gateway |
//! | `health` | Counters, and the diagnosis that names a setting |

mod codec;
mod connection;
mod dialer;
mod flight;
mod forsaken;
mod health;
mod line;
mod probe;
mod queue;
mod sys;
mod units;
mod wire;

pub use health::{LineState, Report};
pub use line::Line;
use qgate_cell::Instant;
use qgate_config::{FencePolicy, Plant};
use qgate_fence::{Fence, Policy};
pub use queue::{Queue, Request, Work};
pub use sys::unacknowledged_bytes;

/// Raises the fence on the way to each controller that `node` guards. This blocks.
///
/// A controller whose name doesn't resolve yet is fenced when it does, before it gets any traffic.
pub fn raise_fence(plant: &Plant, node: &str) -> Result<Fence, qgate_fence::Error> {
    let policy = match plant.fence {
        FencePolicy::Auto => Policy::Auto,
        FencePolicy::On => Policy::On,
        FencePolicy::Off => Policy::Off,
    };
    let controllers = plant.cells_of(node).flat_map(|cell| &cell.controllers);
    let addresses = controllers.filter_map(|controller| controller.address.resolve().ok());
    Fence::raise(policy, addresses.map(|address| address.ip()))
}

/// The time at this very moment. The event loop's reading may be from before a pause.
fn fresh_clock() -> Instant {
    Instant(qgate_fence::now_ns())
}
