//! One station's connection. The crate has no I/O, clock or randomness of its own, so the node and
//! the simulator run the same code. Whatever needs the kernel takes a [`Socket`].
//!
//! # Driving a session
//!
//! 1. Call [`Session::handle_readable`] when the socket has news, and [`Session::read`] for as long
//!    as [`Session::wants_read`]. Each whole request is handed to the caller.
//! 2. End each request that was taken with [`Session::handle_reply`], and call
//!    [`Session::send_soon`] unless its reply may wait for others.
//! 3. Call [`Session::write`] if [`Session::must_send`].
//! 4. Call [`Session::sweep`] a few times a second, and [`Session::close`] once [`Session::is_finished`].
//!
//! After each of those steps, drain [`Session::deliveries`].

#![forbid(unsafe_code)]

mod deliveries;
mod freshness;
mod ids;
mod input;
mod presence;
mod replies;
mod ring;
mod session;
mod socket;

pub use freshness::{Dating, Freshness, HANDSHAKE_TIME_MAX};
pub use input::{BadFraming, ReadError, Scratch};
pub use session::{Arrived, OUTSTANDING_MAX, Session, Settings, Taken};
pub use socket::{Position, Received, Socket, TcpState};
