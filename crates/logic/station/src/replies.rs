//! Takes a connection's replies from the ends of their requests to its socket.
//!
//! A reply is framed only as it leaves. Until then a further request can still take it back.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::io;

use qgate_chain::DropReason;
use qgate_modbus::{Exception, Frame, HEADER_LEN};
use qgate_types::{Delivery, Instant, Pdu, Ticket};

use crate::Socket;
use crate::deliveries::Deliveries;
use crate::ids::RECENT;
use crate::input::{Framing, Input};
use crate::ring::{Entered, Fate, Incoming, Ring, Told, Unread, digest};

#[derive(Default)]
pub(crate) struct Replies {
    pub(crate) ring: Ring,
    pub(crate) deliveries: Deliveries,
    ready: Vec<Ready>,
    /// The ids and replies of the last writes, for a resend on this connection.
    given: VecDeque<(u16, Pdu)>,
    /// About how many bytes those have that have come since the last write.
    ready_bytes: usize,
    /// What the socket has yet to take.
    unsent: Vec<u8>,
    /// How many bytes it has taken.
    pub(crate) sent: u64,
    /// Whether replies are to leave now. Answers to polls may be gathering instead.
    pub(crate) must_send: bool,
}

struct Ready {
    ticket: Ticket,
    told: Told,
    pdu: Pdu,
    /// From then on it's kept back, since its station could take it for another request's.
    late_at: Instant,
}

impl Replies {
    /// Enters a frame. If it resends a write that this connection has had answered, it gets that answer.
    pub(crate) fn handle_frame(&mut self, mut frame: Incoming) -> Entered {
        let id = frame.id.filter(|&id| frame.may_be_resend && !self.ring.ids.is_next(id));
        let given = id.and_then(|id| self.given.iter().rfind(|it| it.0 == id));
        frame.may_be_resend = id.is_some();
        frame.was_rejected =
            given.is_some_and(|it| Exception::of_reply(&it.1).is_some_and(Exception::is_rejection));
        let mut entered = self.ring.handle_frame(&frame);
        if let Some(&(transaction, ref pdu)) = given.filter(|_| entered.is_resend) {
            Framing::Mbap.encode(Frame { transaction, unit: frame.kind[0], pdu }, &mut self.unsent);
            (self.must_send, entered.barred) = (true, Some(DropReason::Replayed));
            self.deliveries.handle_replied(*frame.came.end());
        }
        entered
    }

    pub(crate) fn push(&mut self, late_at: Instant, ticket: Ticket, told: Told, pdu: Pdu) {
        self.ready_bytes += HEADER_LEN + pdu.len();
        self.ready.push(Ready { ticket, told, pdu, late_at });
    }

    pub(crate) fn handle_silence(&mut self, ticket: Ticket) {
        self.ring.handle_silence(ticket);
        self.deliveries.handle_unanswered(ticket);
    }

    pub(crate) fn send_soon(&mut self) {
        self.must_send = !self.is_empty();
    }

    /// Sends the replies whose turn has come, as far as the socket takes them in one call.
    pub(crate) fn write(&mut self, socket: &mut impl Socket, input: &mut Input) -> io::Result<()> {
        if !self.ready.is_empty() {
            self.release(socket, input);
        }
        if !self.unsent.is_empty() {
            let sent = match socket.send(&self.unsent) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            self.unsent.drain(..sent);
            self.deliveries.handle_left(socket, self.sent);
            self.sent += sent as u64;
        }
        self.must_send = !self.unsent.is_empty();
        Ok(())
    }

    /// Gives up on all that has not left.
    pub(crate) fn close(&mut self) {
        self.ready.clear();
        self.deliveries.judge_all(|_| Delivery::Undelivered);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.unsent.is_empty()
    }

    /// How many replies have yet to be framed.
    pub(crate) fn waiting(&self) -> usize {
        self.ready.len()
    }

    pub(crate) fn unsent_bytes(&self) -> usize {
        self.ready_bytes + self.unsent.len()
    }

    /// Gives back the room that a flood took.
    pub(crate) fn shrink(&mut self) {
        self.ready.shrink_to(32);
        self.unsent.shrink_to(4096);
        self.ring.shrink();
        self.deliveries.shrink();
    }

    pub(crate) fn prefetch(&self) {
        qgate_prefetch::prefetch_end(&self.ready);
        qgate_prefetch::prefetch_end(&self.unsent);
        self.ring.prefetch();
    }

    fn release(&mut self, socket: &mut impl Socket, input: &mut Input) {
        let (now, framing) = (socket.instant(), input.framing.expect("a request has come"));
        let Self { ring, deliveries, ready, unsent, given, .. } = self;
        deliveries.mind_earlier_close(now, socket);
        let mut unread = None;
        if ring.goes_by_order() {
            ready.sort_unstable_by_key(|it| {
                (Reverse(ring.age(it.ticket.number)), it.told == Told::Sequel)
            });
        }
        ready.retain_mut(|&mut Ready { ticket, told, ref pdu, ref mut late_at }| {
            if *late_at <= now {
                ring.handle_silence(ticket);
                deliveries.handle_unanswered(ticket);
                return false;
            }
            let Ticket { transaction, unit, .. } = ticket;
            let look = |digest| {
                let bytes = unread.get_or_insert_with(|| input.unread(socket));
                find_unread(framing, bytes, transaction, digest)
            };
            let fate = ring.handle_reply(now, (ticket, told), look);
            let start = self.sent + unsent.len() as u64;
            if fate == Fate::Leaves {
                framing.encode(Frame { transaction, unit, pdu }, unsent);
                input.handle_reply(now);
                if told != Told::Sequel {
                    deliveries.handle_replied(now);
                }
                if deliveries.may_be_write(ticket.function) {
                    given.drain(..given.len().saturating_sub(RECENT as usize));
                    given.push_back((transaction, pdu.clone()));
                }
            }
            match (fate, told) {
                // The request ahead of it decides whether that wait is the device's.
                (Fate::Waits, _) => {
                    *late_at = Instant::NEVER;
                    return true;
                }
                _ if !deliveries.may_be_write(ticket.function) => return false,
                (Fate::Leaves, Told::Answer) => {
                    let bytes = start..self.sent + unsent.len() as u64;
                    deliveries.handle_sent(now, ticket, bytes, socket.carrier());
                    return false;
                }
                _ => {}
            }
            deliveries.handle_unanswered(ticket);
            false
        });
        self.ready_bytes = 0;
    }
}

/// What `bytes` hold under an id, compared with a request of the `wanted` digest.
fn find_unread(framing: Framing, mut bytes: &[u8], id: u16, wanted: u64) -> Unread {
    let mut unread = Unread::default();
    if framing == Framing::Rtu {
        return Unread { has_other: !bytes.is_empty(), ..unread };
    }
    while let Ok(Some(frame)) = Frame::parse(bytes) {
        if frame.transaction == id {
            let is_equal = digest(frame.unit, frame.pdu) == wanted;
            unread.equal += u16::from(is_equal);
            unread.has_other |= !is_equal;
        }
        bytes = &bytes[frame.wire_len()..];
    }
    let begun = &bytes[..bytes.len().min(2)];
    Unread { has_partial: !begun.is_empty() && id.to_be_bytes().starts_with(begun), ..unread }
}
