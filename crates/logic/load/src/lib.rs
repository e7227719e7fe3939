//! How a node bends under load. It has no I/O or clock of its own, so the node and the simulator
//! run the same code.
//!
//! | module | job |
//! | --- | --- |
//! | `pace` | How much work a turn and a packet gather |
//! | `sharing` | When several loops share one thread |
//! | `intake` | Which connection is read next, how many in one turn, and when polls wait |
//! | `admission` | Which writes a lasting overload refuses |
//! | `lost_time` | How long the loop was paused, starved or full |

#![forbid(unsafe_code)]

mod admission;
mod fair_queue;
mod intake;
mod lost_time;
mod pace;
mod sharing;

pub use admission::Admission;
pub use intake::{Intake, Source, Task};
pub use lost_time::{Lap, LostTime, ThreadTimes};
pub use pace::{CoreUse, Gaps, Pace};
pub use sharing::{OwnThread, SharedThread};
