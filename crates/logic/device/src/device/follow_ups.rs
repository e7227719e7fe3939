//! The way back for the answer that follows exception 5.
//!
//! The exception ends the request, since many devices say no more. So the way back is kept apart.

use std::time::Duration;

use super::Device;
use crate::acknowledged::is_acknowledgement;
use crate::border::{CellState, DeviceOutput, FollowUp, RequestEvent};
use crate::request::{RequestId, Requester};
use crate::station_key::StationKey;
use crate::work::Clock;

/// One station's part in a request. A shared poll has several.
pub(super) struct WayBack {
    request: RequestId,
    requester: Requester,
    /// What its controller's work clock read at the last reply.
    worked: Duration,
}

impl Device {
    /// Keeps the way back to `requester`, if more may follow `answer`.
    #[inline]
    pub(super) fn expect_follow_up(
        &mut self,
        clock: Clock,
        (request, requester, station): (RequestId, Requester, StationKey),
        answer: &[u8],
    ) {
        if is_acknowledgement(answer) {
            self.queue.expect_follow_up(clock.now, (request, station), answer);
            let worked = self.work.read(clock);
            self.acknowledged.note(answer, || WayBack { request, requester, worked });
        }
    }

    /// Passes a further reply to `request` on to each station that waits for it.
    pub(crate) fn pass_on_follow_up(
        &mut self,
        cell: &CellState<'_>,
        output: &mut DeviceOutput,
        of: RequestId,
        pdu: &[u8],
    ) {
        self.queue.handle_follow_up(of, pdu);
        let (now, answer) = (self.work.read(cell.clock), output.keep(pdu));
        let pass_on = |it: &mut WayBack| {
            let worked = now - std::mem::replace(&mut it.worked, now);
            let follow_up =
                FollowUp { of, requester: it.requester, answer: answer.clone(), worked };
            output.requests.push(RequestEvent::FollowUp(follow_up));
        };
        self.acknowledged.follow(pdu, |it| it.request == of, pass_on);
    }
}
