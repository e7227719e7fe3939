//! Whether a resend may be given its first answer again.
//!
//! The frame may be a new command with the same id and bytes. The old confirmation is true of that only
//! while no other write has changed its registers.

use std::net::SocketAddr;

use qgate_consensus::Log;
use qgate_modbus::Span;
use qgate_station::Arrived;

/// A resend that follows more records than this gets silence.
const SEARCHED_MAX: usize = 1 << 14;

/// Whether the `log` shows that the write which a station resends was the last to change its registers.
pub(crate) fn still_stands(
    log: &Log,
    (station, controller): (SocketAddr, &str),
    resend: &Arrived<'_>,
) -> bool {
    let (unit, own) = (resend.header.unit, Span::changed_by(resend.pdu));
    let indices = (log.base()..log.len()).rev().take(SEARCHED_MAX);
    for (_, write) in indices.filter_map(|index| log.write_at(index)) {
        let is_equal = (write.unit, write.pdu) == (unit, resend.pdu);
        let overlaps = own.zip(Span::changed_by(write.pdu)).is_none_or(|(a, b)| a.overlaps(&b));
        if write.controller != controller {
            continue;
        } else if write.station == station && write.session.map(|it| it.ordinal) == resend.resends {
            return is_equal;
        } else if !is_equal && overlaps {
            return false;
        }
    }
    false
}
