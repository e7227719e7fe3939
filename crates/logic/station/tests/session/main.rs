//! Drives sessions with real bytes, on a socket and a clock that the tests control.

mod costs;
mod deliveries;
mod frames;
mod ids;
mod moves;
mod notes;
mod order;
mod pairing;
mod replies;
mod rig;
mod snapshots;
