//! The admin port and its client, over real sockets.

mod access;
mod causes;
mod commands;
mod load;
mod losses;
mod metrics;
mod prometheus;
mod reference;
mod rig;
mod status;
mod stops;
