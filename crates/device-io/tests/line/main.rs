//! A real [`qgate_device::Line`] between a scripted queue and a scripted device.

mod chaos;
mod deadlines;
mod device;
mod failover;
mod lengths;
mod quirks;
mod rig;
mod rtu;
mod senders;
mod slow;
mod stalls;
