//! The times, names and queues that the gate's state machines share, so that none of them has to
//! import another for its words.

#![forbid(unsafe_code)]

mod address;
mod fifo;
mod names;
mod parcel;
mod request;
mod time;
mod timing;

pub use address::*;
pub use fifo::*;
pub use names::*;
pub use parcel::*;
pub use request::*;
pub use time::*;
pub use timing::*;
