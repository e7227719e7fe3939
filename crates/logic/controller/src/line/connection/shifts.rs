//! A server that sizes requests by their function leaves the body of an unknown one unread, and takes
//! it for the start of the next frame.

use qgate_modbus::function::EXCEPTION_BIT;

use crate::line::device::Device;
use crate::line::flight::Job;

/// Whether that may have happened on a connection.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Shift {
    No,
    /// A probe to this unit is to show.
    Suspected(u8),
    /// It is in flight.
    Tested,
    /// The connection must end.
    Likely,
}

impl Shift {
    pub(super) fn note_answer(&mut self, device: &mut Device, job: &Job, answer: &[u8]) {
        if *self == Self::Tested && job.is_probe() {
            device.goes_by_headers = answer[0] & !EXCEPTION_BIT == job.pdu()[0];
            *self = if device.goes_by_headers { Self::No } else { Self::Likely };
        } else if device.has_misread(job, answer) {
            // Behind so many bytes, a zero of the probe's header stands where a function would.
            // Behind others, the probe itself could complete a write.
            let is_harmless = matches!(job.pdu()[1..].len(), 0 | 3..=5);
            let can_test = is_harmless && *self == Self::No && device.can_vet_connections();
            *self = if can_test { Self::Suspected(job.unit()) } else { Self::Likely };
        }
    }

    pub(super) fn note_silence(&mut self, device: &Device, job: &Job) {
        if *self == Self::Tested || device.may_misread(job) {
            *self = Self::Likely;
        }
    }

    pub(crate) fn take_probe(&mut self, device: &Device) -> Option<Job> {
        let Self::Suspected(unit) = *self else { return None };
        *self = Self::Tested;
        Some(Job::Probe(unit, device.probe_pdu(unit)))
    }
}
