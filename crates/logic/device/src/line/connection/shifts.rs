//! A server that sizes requests by their function leaves the body of an unknown one unread, and takes
//! it for the start of the next frame.
//!
//! So only a probe follows such a request, and its answer shows the server to be in step. If even
//! the probe's bytes could complete a command, the connection ends.

use qgate_modbus::function::*;
use qgate_modbus::{Frame, HEADER_LEN};

use crate::line::flight::Job;
use crate::line::profile::Profile;

/// With these bits, neither byte of a transaction id is a function.
const INERT_ID: u16 = u16::from_be_bytes([EXCEPTION_BIT; 2]);
const READ_BODY_LEN: usize = 4;

/// Whether that may have happened on a connection.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Shift {
    No,
    /// This probe is to show. Its answer `clears` requests of that function and length for good.
    Suspected {
        probe: (u8, [u8; 5]),
        clears: Option<(u8, usize)>,
    },
    /// It is in flight.
    Tested {
        clears: Option<(u8, usize)>,
    },
    /// The connection must end.
    Likely,
}

impl Shift {
    pub(super) fn note_answer(&mut self, profile: &mut Profile, job: &Job, answer: &[u8]) {
        if let Self::Tested { clears } = *self
            && job.is_probe()
        {
            let is_whole = answer[0] & !EXCEPTION_BIT == job.pdu()[0];
            profile.read_whole.extend(clears.filter(|_| is_whole));
            *self = if is_whole { Self::No } else { Self::Likely };
        } else if profile.has_misread(job, answer) {
            self.suspect(profile, job);
        }
    }

    pub(super) fn note_silence(&mut self, profile: &Profile, job: &Job) {
        if profile.may_misread(job) && profile.is_broadcast(job.unit()) {
            self.suspect(profile, job);
        } else if self.is_tested() || profile.may_misread(job) {
            *self = Self::Likely;
        }
    }

    fn suspect(&mut self, profile: &Profile, job: &Job) {
        let can_test = *self == Self::No && profile.can_vet_connections();
        if job.pdu().len() > 1 {
            *self = can_test.then(|| test_after(profile, job)).flatten().unwrap_or(Self::Likely);
        }
    }

    pub(crate) fn is_tested(self) -> bool {
        matches!(self, Self::Tested { .. })
    }

    /// Whether the next request must have another id than this.
    pub(super) fn shuns(self, profile: &Profile, transaction: u16) -> bool {
        self.is_tested()
            && profile.settings.fixed_transaction.is_none()
            && transaction & INERT_ID != INERT_ID
    }

    pub(crate) fn take_probe(&mut self) -> Option<Job> {
        let Self::Suspected { probe: (unit, pdu), clears } = *self else { return None };
        *self = Self::Tested { clears };
        Some(Job::Probe(unit, pdu))
    }
}

/// The test for `job`, unless a server that had left its body unread might find a command in that
/// and the probe.
fn test_after(profile: &Profile, job: &Job) -> Option<Shift> {
    let unit =
        if profile.is_broadcast(job.unit()) { profile.probe_unit(None)? } else { job.unit() };
    let (body, pdu) = (&job.pdu()[1..], profile.probe_pdu(unit));
    let transaction = profile.settings.fixed_transaction.unwrap_or(INERT_ID);
    let mut bytes = body.to_vec();
    Frame { transaction, unit, pdu: &pdu }.encode(&mut bytes);

    let mut may_start = vec![false; bytes.len() + READ_BODY_LEN + 1];
    // It may know the function, and have read only as much as that usually has.
    let usual_len = match job.pdu()[0] {
        DIAGNOSTICS => 4,
        READ_FIFO => 2,
        ENCAPSULATED => 3,
        _ => 0,
    };
    may_start[usual_len] = usual_len < body.len();
    may_start[0] = true;
    for (start, &function) in bytes[HEADER_LEN..].iter().enumerate() {
        if !may_start[start] {
            continue;
        }
        let passes_for_probe =
            function == pdu[0] && start != body.len() && !profile.settings.has_ids();
        if passes_for_probe || may_be_command(function, profile) {
            return None;
        }
        let end = start + HEADER_LEN + 1;
        may_start[end] = true;
        may_start[end + READ_BODY_LEN] |= matches!(function, READ_COILS..=READ_INPUT_REGISTERS);
    }
    // Such a server may fall back into step by chance, and would not after another body.
    let clears = (!may_start[body.len()]).then_some((job.pdu()[0], job.pdu().len()));
    Some(Shift::Suspected { probe: (unit, pdu), clears })
}

/// The specification assigns or reserves these codes, or leaves them to vendors.
fn may_be_command(function: u8, profile: &Profile) -> bool {
    match function {
        ..=READ_INPUT_REGISTERS | EXCEPTION_BIT.. => false,
        WRITE_COIL..=READ_FIFO | 41..=43 | 65..=72 | 90 | 91 | 100..=110 | 125..=127 => true,
        _ => profile.familiar & 1 << function != 0,
    }
}
