//! One controller, as state machines with no I/O, clock or thread of their own.
//!
//! Its cell keeps a [`Controller`], and puts each committed write and each poll in that one's
//! [`Queue`]. Its [`Line`] takes them from there to the device, and gives each back with the truth
//! about what became of it. The cell stands between the two as the [`RequestSource`], since it must
//! note each write before that leaves, and pass each answer on.
//!
//! | module | its one job |
//! | --- | --- |
//! | `controller` | A request from the queue to its end, and the reason for each drop |
//! | `queue` | Which request goes next, and which polls share it |
//! | `barriers` | The one list of what can keep a write waiting |
//! | `holds` | The earlier writes that may still arrive, or lie unread in the device |
//! | `line` | The connections, and what they learn about the device |
//! | `dispatch` | What passes between the queue and the line |
//! | `work` | How much of a request's time is the device's |
//! | `reach`, `lag` | What the placement of the lead must know of the path and of the writes' times |

#![forbid(unsafe_code)]

mod acknowledged;
mod barriers;
mod config;
mod controller;
mod dispatch;
mod holds;
mod lag;
mod line;
mod queue;
mod reach;
mod station_key;
mod traffic;
mod work;

pub use acknowledged::Acknowledged;
pub use barriers::Barrier;
pub use config::{ControllerConfig, DeviceId, Meaning, RepeatRules};
pub use controller::{Controller, Dropped};
pub use dispatch::*;
pub use holds::{Cause, Hold, Holds, Transit, is_unanswered};
pub use lag::Lag;
pub use line::Line;
pub use line::destination::Destination;
pub use line::device::Losses;
pub use line::health::{LineState, Report, SHOWN_FOR};
pub use line::pollers::allows_further_connections;
pub use line::sockets::{
    Dial, DialError, Guard, Lookup, Overheard, Resolution, Segment, SocketId, SocketPath, Sockets,
};
pub use line::source::RequestSource;
pub use line::stream::Void;
pub use queue::{Presence, Queue, QueuedWrite, Readiness, SentWrite};
pub use reach::Reach;
pub use station_key::StationKey;
pub use traffic::Traffic;
pub use work::{Clock, FIRST_REPEAT};
