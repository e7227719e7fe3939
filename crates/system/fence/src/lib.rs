//! The fence: an eBPF filter on an interface's egress that drops a write past its deadline.
//!
//! Checking the clock before `send` is not enough. The process can be paused between the check and
//! the call, and TCP retransmits a lost segment long after the call has returned. So a socket
//! carries its deadline in its [`Mark`], and the kernel compares that with its clock each
//! time one of the socket's packets is about to leave. The filter has no state, so one copy serves
//! every node on an interface, and it belongs to the interface, so it outlives them all.
//!
//! A node calls [`Fence::raise`] once, then asks [`Fence::cover`] about each controller.
//! [`installed`] and [`remove`] serve the operator.
//!
//! [`Guards`] has the other filter, which lets a station's connection outlive its node.

mod assembler;
mod check;
mod clock;
mod error;
mod filter;
mod guard;
mod keeper;
mod mark;
mod program;
mod sys;
mod tunnel;

pub use clock::{now_ns, slew_max};
pub use error::Error;
pub use filter::{Installed, installed, remove};
pub use guard::{AFTERLIFE, Copied, Guard, Guards, Peers, Pulse, Withheld};
pub use keeper::{Cover, Fence, Mode, Policy, Route};
pub use mark::{HORIZON, Mark};
