//! Modbus as a proxy needs it: framing, classifying and decoding, with no I/O and no allocation.
//!
//! ```
//! use qgate_modbus::{Access, Frame, Table, Write, classify};
//!
//! let stream = [0, 7, 0, 0, 0, 6, 1, 6, 0, 40, 0, 3];
//! let frame = Frame::parse(&stream)?.expect("the frame is complete");
//! assert_eq!(classify(frame.pdu), Ok(Access::Write));
//!
//! let write = Write::decode(frame.pdu).expect("function 6 has a known effect");
//! assert_eq!((write.span.table, write.span.start), (Table::HoldingRegisters, 40));
//! assert!(write.values().eq([3]));
//! # Ok::<(), qgate_modbus::FramingError>(())
//! ```

#![forbid(unsafe_code)]
// These bytes come from anybody, and a panic stops every cell of the node.
#![deny(clippy::indexing_slicing)]

mod effect;
mod exception;
pub mod function;
mod layout;
mod mbap;
mod reading;
mod request;
pub mod rtu;
mod unit;

pub use effect::{Span, Table, Write};
pub use exception::Exception;
pub use layout::{
    Layouts, Length, RequestLength, is_usual_answer, may_confirm_itself, reply_length,
    reply_length_fits,
};
pub use mbap::{FRAME_LEN_MAX, Frame, FramingError, HEADER_LEN, LONG_PDU_LEN_MAX, PDU_LEN_MAX};
pub use reading::Reading;
pub use request::{Access, Dialect, Malformed, classify};
pub use unit::{is_wildcard_unit, may_be_one_unit};

/// The big-endian word at `offset`, if `bytes` reach that far.
#[inline]
pub fn word(bytes: &[u8], offset: usize) -> Option<u16> {
    bytes.get(offset..)?.first_chunk().copied().map(u16::from_be_bytes)
}
