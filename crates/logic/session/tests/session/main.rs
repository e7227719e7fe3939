//! Drives sessions with real bytes, on a socket and a clock that the tests control.

mod frames;
mod ids;
mod replies;
mod rig;
