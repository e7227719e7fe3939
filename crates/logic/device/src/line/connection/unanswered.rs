//! Shows that a device never answered a write, so that its station's resend may run.
//!
//! A timeout doesn't show that, since the network may have taken the time or the answer. But TCP
//! delivers in order. So once the unit has answered a request that left after the timeout, with no byte
//! missing in between, no answer to the write has been sent. A device with ids may still send one.

use std::collections::VecDeque;

use qgate_chain::WriteRef;
use qgate_modbus::function::EXCEPTION_BIT;

use crate::line::flight::Flight;
use crate::request::Permit;

/// A dead unit never proves anything, so the oldest make room.
const WRITES_MAX: usize = 64;

/// The writes that have timed out on one connection, oldest first.
#[derive(Default)]
pub(crate) struct Unanswered {
    writes: Vec<TimedOut>,
    /// The unit to probe for their sake, unless it answers something else first.
    probe_due: Option<u8>,
    /// The ids of those that were last shown to have had no answer.
    shown: VecDeque<(u16, WriteRef)>,
    /// One of those has had its answer after all, so the order shows nothing here.
    is_unordered: bool,
}

struct TimedOut {
    write: WriteRef,
    transaction: u16,
    unit: u8,
    function: u8,
    /// How much had been written to the connection by its timeout.
    written: u64,
    /// Its unit had seemed alive until then, and so is likely to answer a probe.
    is_worth_a_probe: bool,
}

impl Unanswered {
    pub(super) fn push(
        &mut self,
        (permit, transaction): (&Permit, u16),
        written: u64,
        seemed_alive: bool,
    ) {
        let (write, unit, function) = (permit.write, permit.unit, permit.pdu[0]);
        let is_worth_a_probe = seemed_alive && self.writes.iter().all(|it| it.unit != unit);
        self.writes.drain(..(self.writes.len() + 1).saturating_sub(WRITES_MAX));
        self.writes.push(TimedOut {
            write,
            transaction,
            unit,
            function,
            written,
            is_worth_a_probe,
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Takes the writes that the unit's own answer to `flight` shows to have had none.
    pub(super) fn take_ignored(&mut self, flight: &Flight) -> impl Iterator<Item = WriteRef> {
        let (unit, start) = (flight.job.unit(), flight.bytes.start);
        self.probe_due.take_if(|due| *due == unit);
        let Self { writes, shown, is_unordered, .. } = self;
        let passed = writes.extract_if(.., move |it| it.unit == unit && it.written <= start);
        passed.filter(|_| !*is_unordered).map(|it| {
            shown.truncate(WRITES_MAX - 1);
            shown.push_front((it.transaction, it.write));
            it.write
        })
    }

    /// Takes back the write that a reply under this id answers, if it had been shown to have none.
    pub(super) fn take_answered(&mut self, transaction: u16) -> Option<WriteRef> {
        let (_, write) =
            self.shown.remove(self.shown.iter().position(|it| it.0 == transaction)?)?;
        self.is_unordered = true;
        Some(write)
    }

    /// Forgets those that `reply`, which went to nobody, may have answered.
    pub(crate) fn note_stray_reply(&mut self, reply: &[u8]) {
        self.writes.retain(|it| it.function != reply[0] & !EXCEPTION_BIT);
    }

    /// Has `unit` probed, if that is likely to show anything.
    pub(crate) fn plan_probe(&mut self, unit: u8) {
        let mut own = self.writes.iter_mut().filter(|it| it.unit == unit);
        if own.any(|it| std::mem::take(&mut it.is_worth_a_probe)) {
            self.probe_due = Some(unit);
        }
    }

    pub(crate) fn wants_probe(&self) -> bool {
        self.probe_due.is_some()
    }

    /// The unit to probe, unless that would keep another unit's write waiting.
    pub(crate) fn take_probe(&mut self, written_unit: Option<u8>) -> Option<u8> {
        self.probe_due.take_if(|due| written_unit.is_none_or(|it| it == *due))
    }
}
