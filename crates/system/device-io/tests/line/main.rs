//! A real [`qgate_device::Device`] between a scripted cell and a scripted controller.
//!
//! What the line decides is tested in `model`, on virtual time. `kernel` has the tests that need
//! real sockets, and none of those may depend on how fast this machine is.

mod kernel;
mod model;
mod requests;
mod rig;
