//! The way back for the answer that follows exception 5.
//!
//! The exception ends the request, since many devices say no more. So the way back is kept apart.

use std::time::Duration;

use super::Controller;
use crate::acknowledged::is_acknowledgement;
use crate::dispatch::{RequestId, Requester};
use crate::station_key::StationKey;
use crate::work::Clock;

/// One station's part in a request. A shared poll has several.
pub(super) struct WayBack {
    request: RequestId,
    requester: Requester,
    /// What its controller's work clock read at the last reply.
    worked: Duration,
}

impl Controller {
    /// Keeps the way back to `requester`, if more may follow `answer`.
    #[inline]
    pub(super) fn expect_sequel(
        &mut self,
        clock: Clock,
        (request, requester, station): (RequestId, Requester, StationKey),
        answer: &[u8],
    ) {
        if is_acknowledgement(answer) {
            self.queue.expect_sequel(clock.now, (request, station), answer);
            let worked = self.worked(clock);
            self.acknowledged.note(answer, || WayBack { request, requester, worked });
        }
    }

    /// Hands `pass_on` each requester of a sequel, with how long the controller has worked on it.
    pub fn handle_sequel(
        &mut self,
        clock: Clock,
        (request, pdu): (RequestId, &[u8]),
        mut pass_on: impl FnMut(Requester, Duration),
    ) {
        self.queue.handle_sequel(request, pdu);
        let worked = self.worked(clock);
        self.acknowledged.follow(
            pdu,
            |it| it.request == request,
            |it| pass_on(it.requester, worked - std::mem::replace(&mut it.worked, worked)),
        );
    }
}
