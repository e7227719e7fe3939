//! Modbus/TCP Security: the frames of Modbus TCP, inside TLS with a certificate at each end.
//!
//! One thread, the [`Greeter`], accepts the connections and makes their handshakes. An event loop
//! gets only those whose stations have proved a certificate.

mod greeter;
mod handshake;
mod hello;
mod peer;
mod port;
mod records;
mod station;
mod vigil;

pub(crate) use self::greeter::{Greeter, HANDSHAKES_MAX};
pub(super) use self::port::{Doorbell, TlsPort};
pub(super) use self::station::TlsStation;
