//! What a line needs from whoever decides the order of requests.

use qgate_cell::{
    Accepts, ControllerId, Dispatch, Engine, Instant, Journal, Now, Permit, Poll, Timing,
    WriteResult,
};

/// The source of a line's requests: the [`Engine`] in a node, and a script in tests.
///
/// Each method means what the engine's method of the same name does.
#[expect(missing_docs, reason = "the engine documents them")]
pub trait Queue {
    /// Names a controller.
    type Key: Copy;
    /// The right to send one write.
    type Permit: Request;
    /// A read.
    type Poll: Request;

    fn timing(&self) -> Timing;
    fn wants_line(&self, key: Self::Key) -> bool;
    fn next_request(&mut self, now: Now, key: Self::Key, accepts: Accepts) -> Option<Work<Self>>;
    fn handle_write_result(&mut self, now: Now, permit: Self::Permit, result: WriteResult<'_>);
    fn handle_poll_result(&mut self, now: Now, poll: Self::Poll, answer: Option<&[u8]>);
    fn handle_reach(&mut self, now: Now, key: Self::Key, reached: bool);
}

/// What is to be sent.
pub trait Request {
    /// The unit id.
    fn unit(&self) -> u8;
    /// The function code and its data.
    fn pdu(&self) -> &[u8];
}

/// A [`Dispatch`] from any queue.
pub enum Work<Q: Queue + ?Sized> {
    /// A write, and the time after which no byte of it may leave.
    Write(Q::Permit, Instant),
    /// A read.
    Poll(Q::Poll),
    /// Take no write until the device has answered a read sent from now on.
    Probe {
        /// The unit to ask.
        unit: u8,
    },
}

impl<J: Journal> Queue for Engine<J> {
    type Key = ControllerId;
    type Permit = Permit;
    type Poll = Poll;

    fn timing(&self) -> Timing {
        self.timing()
    }

    fn wants_line(&self, key: ControllerId) -> bool {
        self.wants_line(key)
    }

    fn next_request(
        &mut self,
        now: Now,
        key: ControllerId,
        accepts: Accepts,
    ) -> Option<Work<Self>> {
        Some(match self.next_request(now, key, accepts)? {
            Dispatch::Write(permit) => {
                let deadline = permit.deadline();
                Work::Write(permit, deadline)
            }
            Dispatch::Poll(poll) => Work::Poll(poll),
            Dispatch::Reconnect => return Queue::next_request(self, now, key, accepts),
            Dispatch::Probe { unit } => Work::Probe { unit },
        })
    }

    fn handle_write_result(&mut self, now: Now, permit: Permit, result: WriteResult<'_>) {
        self.handle_write_result(now, permit, result);
    }

    fn handle_poll_result(&mut self, now: Now, poll: Poll, answer: Option<&[u8]>) {
        self.handle_poll_result(now, poll, answer);
    }

    fn handle_reach(&mut self, now: Now, key: ControllerId, reached: bool) {
        self.handle_reach(now, key, reached);
    }
}

impl Request for Permit {
    fn unit(&self) -> u8 {
        self.unit()
    }

    fn pdu(&self) -> &[u8] {
        self.pdu()
    }
}

impl Request for Poll {
    fn unit(&self) -> u8 {
        self.unit()
    }

    fn pdu(&self) -> &[u8] {
        self.pdu()
    }
}
