//! A server that sizes requests by their function leaves the body of an unknown one unread, and takes
//! it for the start of the next frame.

use qgate_modbus::function::EXCEPTION_BIT;

use crate::line::device::Device;
use crate::line::flight::Job;

/// Whether that may have happened on a connection.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Shift {
    No,
    /// A probe to that unit is to show.
    Suspected {
        unit: u8,
        function: u8,
    },
    /// It is in flight.
    Tested {
        function: u8,
    },
    /// The connection must end.
    Likely,
}

impl Shift {
    pub(super) fn note_answer(&mut self, device: &mut Device, job: &Job, answer: &[u8]) {
        if let Self::Tested { function } = *self
            && job.is_probe()
        {
            let is_whole = answer[0] & !EXCEPTION_BIT == job.pdu()[0];
            device.read_whole |= u128::from(is_whole) << (function % EXCEPTION_BIT);
            *self = if is_whole { Self::No } else { Self::Likely };
        } else if device.has_misread(job, answer) && job.pdu().len() > 1 {
            // Behind so many bytes, a zero of the probe's header stands where a function would.
            // Behind others, the probe itself could complete a write.
            let is_harmless = matches!(job.pdu()[1..].len(), 3..=5);
            let can_test = is_harmless && *self == Self::No && device.can_vet_connections();
            let (unit, function) = (job.unit(), job.pdu()[0]);
            *self = if can_test { Self::Suspected { unit, function } } else { Self::Likely };
        }
    }

    pub(crate) fn is_tested(self) -> bool {
        matches!(self, Self::Tested { .. })
    }

    pub(super) fn note_silence(&mut self, device: &Device, job: &Job) {
        if self.is_tested() || device.may_misread(job) {
            *self = Self::Likely;
        }
    }

    pub(crate) fn take_probe(&mut self, device: &Device) -> Option<Job> {
        let Self::Suspected { unit, function } = *self else { return None };
        *self = Self::Tested { function };
        Some(Job::Probe(unit, device.probe_pdu(unit)))
    }
}
