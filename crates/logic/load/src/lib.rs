//! How a node bends under load. It has no I/O or clock of its own, so the node and the simulator
//! run the same code.
//!
//! | module | job |
//! | --- | --- |
//! | `pace` | How much work a turn and a packet gather |
//! | `intake` | Which connection is read next, and how many in one turn |
//! | `admission` | Which of a connection's requests are taken on |

#![forbid(unsafe_code)]

mod admission;
mod fair_queue;
mod intake;
mod pace;

pub use admission::Admission;
pub use intake::{Intake, Reading};
pub use pace::{CoreUse, Gaps, Pace};
