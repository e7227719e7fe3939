//! Whether a resend may be given its first answer again.
//!
//! The frame may be a new command with the same id and bytes. The old confirmation is true of that only
//! while no other write has changed its registers.

use std::net::SocketAddr;

use qgate_consensus::Log;
use qgate_modbus::Span;
use qgate_station::Arrived;

use crate::gate::egress::Controllers;

/// A resend that follows more records than this gets silence.
const SEARCHED_MAX: usize = 1 << 14;

/// Whether the `log` shows that the write which a station resends was the last to change its registers.
pub(crate) fn still_stands(
    (log, controllers): (&Log, &Controllers),
    (station, slot): (SocketAddr, usize),
    resend: &Arrived<'_>,
) -> bool {
    // The log may lack an open write, which its station has sent ahead of this one.
    if resend.writes_ahead > 0 {
        return false;
    }
    let controller = &controllers[slot].config;
    let may_share_device = |index, name| {
        let other = controllers.slot_of_logged(index, name);
        other.is_none_or(|it| controllers[it].config.id.address == controller.id.address)
    };
    let (unit, own) = (resend.header.unit, Span::changed_by(resend.pdu));
    let indices = (log.base()..log.len()).rev().take(SEARCHED_MAX);
    for (index, (_, write)) in indices.filter_map(|it| Some((it, log.write_at(it)?))) {
        let is_equal = (write.unit, write.pdu) == (unit, resend.pdu);
        let overlaps = own.zip(Span::changed_by(write.pdu)).is_none_or(|(a, b)| a.overlaps(&b));
        let is_own = write.controller == controller.name && write.station == station;
        if is_own && write.session.map(|it| it.ordinal) == resend.resends {
            return is_equal;
        } else if !is_equal && overlaps && may_share_device(index, write.controller) {
            return false;
        }
    }
    false
}
