//! Gives a station the answer that follows exception 5.

use qgate_types::Ticket;

use super::Ingress;
use crate::host::Host;
use crate::request::{Event, LateAt};
use crate::wire::Relayed;

/// What is left of a request that has ended with that exception.
pub(super) struct Unfinished {
    pub(super) request: Relayed,
    pub(super) ticket: Ticket,
    pub(super) late_at: LateAt,
}

impl Ingress {
    /// The gate may delay a sequel no more than a first answer.
    pub(super) fn handle_sequel(
        &mut self,
        host: &mut Host,
        of: Relayed,
        pdu: &[u8],
        worked_us: u32,
    ) {
        self.acknowledged.follow(
            pdu,
            |it| it.request == of,
            |it| {
                it.late_at.excuse(host.instant(), worked_us);
                if !it.late_at.has_come(host.instant()) {
                    host.events.push_back(Event::Sequel { ticket: it.ticket, pdu: pdu.into() });
                }
            },
        );
    }
}
