//! One device, as state machines with no I/O, clock or thread of their own.
//!
//! A cell owns a [`Device`] for each of its controllers, and puts each write and each poll in that
//! one's [`Queue`]. A request has one entry there from then until its end. To *drive* the device, the
//! cell lends it its [`Sockets`] and a [`CellState`], and gets back a [`DeviceOutput`] with all that
//! has ended.
//!
//! | module | its one job |
//! | --- | --- |
//! | `border` | What the cell tells a drive, and what it gets back |
//! | `device` | A request from the queue to its end, and the reason for each drop |
//! | `queue` | Which request goes next, and which polls share it |
//! | `barriers` | The one list of what can keep a write waiting |
//! | `holds` | The earlier writes that may still arrive, or lie unread in the device |
//! | `line` | The connections, and what they learn about the device |
//! | `carrying` | The connection for writes, on its way to the next leader |
//! | `request` | What passes between the queue and a connection |
//! | `work` | How much of a request's time is the device's |
//! | `reach`, `lag` | What the placement of the lead must know of the path and of the writes' times |

#![forbid(unsafe_code)]

mod acknowledged;
mod barriers;
mod border;
mod carrying;
mod config;
mod device;
mod holds;
mod lag;
mod line;
mod queue;
mod reach;
mod request;
mod station_key;
mod traffic;
mod work;

pub use acknowledged::Acknowledged;
pub use border::*;
pub use carrying::{CarryNews, ParkedLine};
pub use config::{ControllerConfig, DeviceId, Meaning, RepeatRules};
pub use device::{Device, Drive};
pub use holds::{Cause, Hold, Holds, Transit, is_unanswered};
pub use lag::Lag;
pub use line::destination::Destination;
pub use line::health::{LineState, Report, SHOWN_FOR};
pub use line::pollers::allows_further_connections;
pub use line::profile::Losses;
pub use line::readers::Vetting;
pub use line::sockets::{
    Dial, DialError, Guard, Lookup, Overheard, Parting, Resolution, Segment, SocketId, SocketPath,
    Sockets,
};
pub use line::stream::Void;
pub use queue::{Presence, Queue, QueuedWrite};
pub use reach::Reach;
pub use request::{Asker, Demand, Poll, ReadPdu, RequestId, Requester};
pub use station_key::StationKey;
pub use traffic::Traffic;
pub use work::{Clock, FIRST_REPEAT};
