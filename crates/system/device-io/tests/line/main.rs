//! A real [`qgate_device::Line`] between a scripted queue and a scripted device.
//!
//! What the line decides is tested in `model`, on virtual time. `kernel` has the tests that need
//! real sockets, and none of those may depend on how fast this machine is.

mod kernel;
mod model;
mod requests;
mod rig;
