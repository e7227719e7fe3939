//! The first byte of each kind of record.

pub(crate) const GENESIS: u8 = 0;
pub(crate) const TERM: u8 = 1;
pub(crate) const WRITE_V1: u8 = 2;
pub(crate) const OUTCOMES: u8 = 3;
pub(crate) const RESEND: u8 = 4;
pub(crate) const REFUSED: u8 = 5;
pub(crate) const NOTE: u8 = 6;
pub(crate) const WRITE_V2: u8 = 7;
pub(crate) const LATE: u8 = 8;
pub(crate) const ADDRESS: u8 = 9;
pub(crate) const MEMBERS: u8 = 10;
pub(crate) const EXEMPTION: u8 = 11;
pub(crate) const WRITE_V3: u8 = 12;
pub(crate) const LAYOUT: u8 = 13;
pub(crate) const MAYBE_LATE: u8 = 14;
pub(crate) const TERM_V5: u8 = 15;
pub(crate) const WRITE_V5: u8 = 16;
pub(crate) const REVISION: u8 = 17;
pub(crate) const ACT: u8 = 18;
pub(crate) const REMARK: u8 = 19;
pub(crate) const OPENED: u8 = 20;
pub(crate) const CLOSED: u8 = 21;
pub(crate) const OBSERVED: u8 = 22;
pub(crate) const RENEWED: u8 = 23;
pub(crate) const DESTINATION: u8 = 26;
pub(crate) const TERM_AFTER_BREAK: u8 = 27;
