//! What a line needs from whoever decides the order of requests.

use std::time::Duration;

use qgate_chain::{PutOff, PutOffNews, WriteRef};
use qgate_types::Instant;

use crate::dispatch::{
    Accepts, Authority, Backlog, Dispatch, Permit, Poll, RequestId, Succession, Supersedes,
    WriteResult,
};
use crate::{Destination, Resolution};

/// The source of a line's requests: its cell in a node, and a script in the doctor and in tests.
/// Only a cell needs the reports that have a default.
pub trait RequestSource {
    /// What the line may do.
    fn authority(&self) -> Authority;

    /// What it must know of other leaders.
    fn succession(&self) -> Succession {
        Succession::default()
    }

    /// Where the controller is, if it's listed by a host name.
    fn destination(&self) -> Destination {
        Destination::Unnamed
    }

    /// Reports what that name stands for on this node.
    fn handle_resolution(&mut self, _: Resolution) {}

    /// Whether `unit` may yet confirm a write that has ended, or that an earlier leader sent.
    fn may_owe_write(&self, _unit: u8) -> bool {
        false
    }

    /// Whether that write is an earlier leader's, and so may still be on its way.
    fn inherits_write(&self, _unit: u8) -> bool {
        false
    }

    /// The functions that the chain says to be refused since the device has given exception 5.
    fn put_off(&self) -> Vec<PutOff> {
        Vec::new()
    }

    /// Reports a change in that.
    fn handle_put_off(&mut self, _: PutOffNews, _unit: u8, _function: u8) {}

    /// What waits for it.
    fn backlog(&self) -> Backlog;

    /// Whether [`Self::next_request`] can have nothing until the line is called again.
    fn is_idle(&self) -> bool {
        false
    }

    /// The next thing to send. Ask only when it can be sent at once.
    fn next_request(&mut self, accepts: Accepts) -> Option<Dispatch>;

    /// Takes back a permit, with what became of its write.
    fn handle_write_result(&mut self, permit: Permit, result: WriteResult<'_>);

    /// Takes back a poll, with the answer's PDU if one came.
    fn handle_poll_result(&mut self, poll: Poll, answer: Option<&[u8]>);

    /// Reports each new connection, and each time that the controller stays unreachable for longer
    /// than a reconnection takes. The lead moves to a node that reaches more controllers.
    fn handle_reach(&mut self, reached: bool);

    /// Reports that a write which was sent is still unacknowledged at its deadline. The peers are
    /// told at once, so that they keep its controller held even if this process stops.
    fn handle_unacknowledged(&mut self, _: &Permit) {}

    /// Reports that the controller acknowledged a write this long after its deadline.
    fn handle_late(&mut self, _: &Permit, _late_by: Duration) {}

    /// Reports that the first sign of a write's arrival came this long after its deadline. A device
    /// may have delayed that, so the chain says only that it may have been late.
    fn handle_maybe_late(&mut self, _: &Permit, _within: Duration) {}

    /// Reports proof that the device never answered a write that has ended as
    /// [delivered](WriteResult::Delivered). No answer was lost on the way, so a resend may run.
    fn handle_ignored(&mut self, _: WriteRef) {}

    /// Reports a further reply to a request that ended with exception 5.
    fn handle_sequel(&mut self, _of: RequestId, _pdu: &[u8]) {}

    /// Reports proof that earlier connections are dead at the controller, from a handshake whose
    /// first SYN left at that time. A reset from the controller proves as much of one's own.
    fn handle_handshake(&mut self, _began_at: Instant, _: Supersedes) {}

    /// Reports that a handshake from the shared address and port was refused. A firewall may have
    /// done that, so it ends no hold.
    fn handle_refusal(&mut self) {}

    /// Reports from when the controller counts as silent, unless it first acknowledges or answers
    /// the request that keeps its writes waiting. That is [`Instant::NEVER`] if there is none.
    fn handle_silence(&mut self, _from: Instant) {}

    /// Reports a change in whether the line is in working order. While it is, a request waits only
    /// for what it would wait for without a gate.
    fn handle_working(&mut self, _is_working: bool) {}

    /// Reports that the line's own read has kept requests waiting for so long, and got no answer.
    fn handle_vain_probe(&mut self, _wait: Duration) {}

    /// Reports how long the controller now takes to answer. A quick one's changes aren't reported.
    fn handle_answer_time(&mut self, _: Duration) {}
}
