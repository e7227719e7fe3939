//! How much of a request's time is its controller's, and not the gate's.
//!
//! A station without ids takes a late answer for that of its next request. Its timeout allows for
//! the device, but not for the gate's faults. So each reply says for how long the controller was at
//! work meanwhile, and the station's node keeps the answer back if the rest of its age is too long.

use std::time::Duration;

use qgate_consensus::Instant;

use crate::host::Host;

/// A clock that runs while a controller's line is in working order and this process is awake.
#[derive(Default)]
pub(crate) struct WorkClock {
    before: Duration,
    running_since: Option<Instant>,
}

impl WorkClock {
    pub(crate) fn read(&self, host: &Host) -> Duration {
        self.before + self.running_since.map_or(Duration::ZERO, |it| host.time_awake().since(it))
    }

    pub(crate) fn set_running(&mut self, host: &Host, is_running: bool) {
        (self.before, self.running_since) =
            (self.read(host), is_running.then(|| host.time_awake()));
    }
}
